//! Hubs' disks are full from 90 s, so d4's last three covered batches go with its disk. Its log then begins after a break.

use tiertrack_check::faults::Fault;
use tiertrack_check::sent::Reading;
use tiertrack_check::violation::Kind::{self, *};

use crate::harsh::outage;
use crate::honest::{RESET_AT, Run, at, log_without};
use crate::{HONEST, found};

fn found_after_a_break(doctor: impl FnOnce(&mut Run)) -> Vec<Kind> {
    found(|run| {
        *run = Run::breaking_at(HONEST.sent.clone(), Some(RESET_AT + 1));
        run.outages.push(outage("h2", Fault::FullStore, 90, 96));
        run.sent[3].log = Some(log_without(&run.sent[3], 0..=94));
        for source in run.frames.iter_mut().map(|frame| &mut frame.sources[3]) {
            source.copied_to = Some(source.covered_to.map(|to| if to > RESET_AT { to } else { to.min(at(91)) }));
        }
        doctor(run);
    })
}

#[test]
fn what_had_counted_before_a_break_still_does_and_stays_begin_afresh() {
    assert_eq!(found_after_a_break(|_| {}), []);
    let forgets = |run: &mut Run| run.frames[100..].iter_mut().for_each(|frame| frame.sources[3].readings -= 2);
    assert_eq!(found_after_a_break(forgets), [Count]);
    let carries_on = |run: &mut Run| {
        run.frames.iter_mut().zip(&HONEST.frames).for_each(|(own, it)| own.answers = it.answers.clone())
    };
    assert_eq!(found_after_a_break(carries_on), [Bound]);
    assert_eq!(found_after_a_break(|run| _ = run.sent[3].log.as_mut().unwrap().remove(20)), [Count, Bound]);
}

#[test]
fn rejects_a_break_unless_full_disks_had_kept_covered_log_from_being_copied() {
    assert!(found_after_a_break(|run| _ = run.outages.pop()).contains(&Reset));
    let all_copied =
        |run: &mut Run| run.frames[97..100].iter_mut().for_each(|it| it.sources[3].copied_to = Some(Some(RESET_AT)));
    assert_eq!(found_after_a_break(all_copied), [Reset]);
}

#[test]
fn only_a_reading_that_the_hole_may_have_stays_pending_and_must_be_shown() {
    let sent_late = |second, pending| {
        found_after_a_break(|run| {
            let batch = &mut run.sent[3].batches[100];
            batch.taken.push(Reading { time: at(second) + 1, ..batch.taken[0] });
            batch.has_pending = true;
            run.frames[105..].iter_mut().for_each(|frame| frame.sources[3].pending = pending);
        })
    };
    assert_eq!([sent_late(92, 1), sent_late(92, 0), sent_late(92, 2)], [vec![], vec![Count], vec![CountLate]]);
    assert!(sent_late(96, 1).contains(&Count));
}
