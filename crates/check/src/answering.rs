//! Checks that working roots keep answering.
//!
//! Every other check looks at the answers that came, so a root or a stream that says nothing would pass them all.

use std::collections::BTreeSet;

use super::faults::{Fault, Faults, Node, clear_of};
use super::record::{Answered, Form, Watched};
use super::violation::{Kind, Violations};
use super::{GRACE, Ms, STALE_AFTER};

/// How long one working root may go without an answer in each form. Roots take turns to be asked for a reply.
const PATIENCE: [(Form, Ms); 2] = [(Form::Change, STALE_AFTER), (Form::Reply, GRACE)];

pub fn check(watched: &Watched, faults: &Faults, found: &mut Violations) {
    for [from, to] in silences(watched, |_| true, STALE_AFTER, |from, to| faults.roots_work(from, to)) {
        found.add(Kind::Progress, from, || format!("no root answered for {} ms", to - from));
    }
    for (root, out) in faults.roots_out.iter().enumerate() {
        for (form, patience) in PATIENCE {
            let counts = |answer: &Answered| (answer.root, answer.form) == (root, form);
            for [from, to] in silences(watched, counts, patience, |from, to| clear_of(out, from, to)) {
                found.add(Kind::Progress, from, || format!("root {} sent no {form:?} for {} ms", root + 1, to - from));
            }
        }
    }
    check_restores(watched, faults, found);
}

/// Restored roots answer within 30 s, whichever depots are away.
fn check_restores(watched: &Watched, faults: &Faults, found: &mut Violations) {
    let restores = faults.of(Node::Root).filter(|it| it.fault == Fault::Restore);
    for end in BTreeSet::from_iter(restores.map(|it| it.to)) {
        let answered = watched.answers.iter().map(|it| it.received).find(|&at| at > end).unwrap_or(watched.end);
        if (end..answered - GRACE).any(|from| faults.roots_can_resume(from, from + GRACE)) {
            found.add(Kind::Progress, end, || format!("restored roots gave no answer for {} ms", answered - end));
        }
    }
}

/// The gaps between answers that count, if they went on for over `patience` after the sender had worked for 30 s.
fn silences(
    watched: &Watched,
    counts: impl Fn(&Answered) -> bool,
    patience: Ms,
    works: impl Fn(Ms, Ms) -> bool,
) -> Vec<[Ms; 2]> {
    let received = watched.answers.iter().filter(|answer| counts(answer)).map(|answer| answer.received);
    let times: Vec<Ms> = [watched.start].into_iter().chain(received).chain([watched.end]).collect();
    let too_long =
        |&[from, to]: &[Ms; 2]| (from + patience + 1..=to).any(|until| works(until - patience - GRACE, until));
    times.array_windows().copied().filter(too_long).collect()
}
