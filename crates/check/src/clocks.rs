//! A receipt's `logged_at` and an answer's `time` lie within their requests, unless a wrong clock explains it.

use std::collections::BTreeSet;

use super::faults::{Faults, Node, Outage, clear_of, may_be_mistimed};
use super::record::{Answered, Sighting, Watched};
use super::sent::Sent;
use super::violation::{Kind, Violations};
use super::{GRACE, Ms, STALE_AFTER, WORST_TIME_ERROR};

/// "While most roots' clocks have been true, `time` is within 5 s of the truth."
const TIME_WITHIN: Ms = 5000;

pub fn check_receipts(
    name: &str,
    depot: usize,
    sent: &Sent,
    watched: &Watched,
    faults: &Faults,
    found: &mut Violations,
) {
    let wrong_clocks = faults.wrong_clocks(Some(depot));
    for &(at, logged_at) in &sent.mistimed {
        let kind = if (logged_at - at).abs() > WORST_TIME_ERROR {
            Kind::Clock
        } else if may_be_mistimed(&wrong_clocks, at, logged_at > at) {
            continue;
        } else if logged_at > at {
            Kind::Clock
        } else {
            let Some(kind) = judge_slow_log(depot, at, watched, faults) else { continue };
            kind
        };
        found.add(kind, at, || format!("{name} logged at {logged_at}, outside its request"));
    }
}

/// A log that starts while its depot's clock is wrong goes by that clock, or by the roots' word, however late that comes. Only a timely
/// word can tell it whether its clock was wrong before the next step, or after it. So there is no violation if it has had no path for one.
fn judge_slow_log(depot: usize, at: Ms, watched: &Watched, faults: &Faults) -> Option<Kind> {
    let ended = || faults.of(Node::Depot(depot)).filter(|it| it.to <= at);
    let start = ended().filter(|it| it.fault.kills()).map(|it| it.to).max();
    let wrong = ended().filter(|it| it.fault.is_clock() && Some(it.to) >= start).max_by_key(|it| it.to);
    let Some(&Outage { from, to, .. }) = wrong else { return Some(Kind::Clock) };
    let is_heard =
        |seen: &Sighting| !seen.source.stale && seen.source.covered_to > Some(to) && seen.from <= at - STALE_AFTER;
    if start < Some(from) || watched.depots[depot].sightings.iter().any(is_heard) {
        return Some(Kind::Clock);
    }
    (to + GRACE..at + 1).step_by(100).any(|time| faults.is_owed(depot, time)).then_some(Kind::ClockLate)
}

/// Roots are held to the slack of a log time, but for the promise's while one has a wrong clock, or all have just started. The middle one of
/// their clocks may then be a true one whose heartbeat was late, and so seems slow.
pub fn check_answers(watched: &Watched, faults: &Faults, found: &mut Violations) {
    let wrong_clocks = faults.wrong_clocks(None);
    for &Answered { received, time, .. } in watched.answers.iter().filter(|it| it.time != it.moment) {
        let is_recent = |it: &&Outage| it.from <= received && received - GRACE < it.to;
        let recent = || faults.of(Node::Root).filter(is_recent);
        let started = BTreeSet::from_iter(recent().filter(|it| it.fault.kills()).map(|it| &it.node));
        let allowed = if !clear_of(&wrong_clocks, received - GRACE, received) {
            WORST_TIME_ERROR
        } else if started.len() == faults.roots_out.len() || recent().any(|it| it.fault.is_clock()) {
            TIME_WITHIN
        } else {
            0
        };
        if (time - received).abs() > allowed {
            found.add(Kind::Clock, received, || format!("an answer's `time` is off by {} ms", time - received));
        }
    }
}
