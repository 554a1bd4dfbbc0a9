//! Some of d4's covered batches go with its disk, at 95 s.

use tiertrack_check::Ms;
use tiertrack_check::api::{Source, Unarchived};
use tiertrack_check::archive::Archive;
use tiertrack_check::faults::Fault;
use tiertrack_check::sent::Reading;
use tiertrack_check::violation::Kind::{self, *};

use crate::archive::with_archive;
use crate::harsh::outage;
use crate::honest::{RESET_AT, Run, at, log_without};
use crate::{HONEST, found};

/// Hubs' disks are full from 90 s, so those are its last three. Its log then begins after a break.
fn found_after_a_break(doctor: impl FnOnce(&mut Run)) -> Vec<Kind> {
    found(|run| {
        *run = Run::breaking_at(HONEST.sent.clone(), Some(RESET_AT + 1));
        run.outages.push(outage("h2", Fault::FullStore, 90, 96));
        run.sent[3].log = Some(log_without(&run.sent[3], 0..=94));
        for source in run.frames.iter_mut().map(|frame| &mut frame.sources[3]) {
            source.copied_to = Some(source.covered_to.map(|to| if to > RESET_AT { to } else { to.min(at(91)) }));
            source.hole = source.broke_at.map(|at| (0, at));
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

#[test]
fn a_depot_that_must_break_may_wait_for_the_archive_and_no_other_may() {
    let waits = |run: &mut Run, is_away: bool| {
        let waiting = Source { stale: true, ..run.frames[99].sources[3].clone() };
        run.frames[100..135].iter_mut().for_each(|frame| frame.sources[3] = waiting.clone());
        let outages = Vec::from_iter(is_away.then_some(at(80)..at(130)));
        run.archive = Some(Archive { outages, ..Archive::default() });
    };
    let is_late = |kinds: Vec<Kind>| kinds.contains(&Progress);
    assert!(!is_late(found_after_a_break(|run| waits(run, true))));
    assert!(is_late(found_after_a_break(|run| waits(run, false))) && is_late(found(|run| waits(run, true))));
}

/// Both hubs lose what they had of one second's batch, ten seconds later. The depot's totals are from after that, so there is no break.
fn found_with_a_hole(second: Ms, doctor: impl FnOnce(&mut Run)) -> Vec<Kind> {
    found(|run| {
        with_archive(run);
        run.outages.push(outage("h2", Fault::Wipe, second + 10, second + 11));
        run.outages.push(outage("h1", Fault::Damage, second + 12, second + 13));
        run.sent[3].log.as_mut().unwrap().retain(|line| line.logged_at > at(second + 1));
        unarchive(run, second);
        for source in run.frames[100..].iter_mut().map(|frame| &mut frame.sources[3]) {
            source.hole = Some((0, at(second + 1)));
            source.unarchived = Some(Unarchived { from: at(second), to: at(second + 1) });
        }
        doctor(run);
    })
}

fn unarchive(run: &mut Run, second: Ms) {
    let holdings = run.sent[3].archived.as_mut().unwrap();
    holdings.sensors.iter_mut().for_each(|sensor| sensor.1.retain(|reading| reading.0 != at(second)));
    holdings.log_times.values_mut().for_each(|times| _ = times.remove(&at(second)));
}

#[test]
fn what_a_hole_with_no_break_held_still_counts_and_its_source_must_name_it() {
    assert_eq!(found_with_a_hole(80, |_| {}), []);
    let hidden = |hide: fn(&mut Source)| {
        found_with_a_hole(80, |run| run.frames[100..].iter_mut().for_each(|frame| hide(&mut frame.sources[3])))
    };
    assert_eq!(hidden(|it| it.readings -= 2), [Count]);
    assert_eq!(hidden(|it| it.unarchived = None), [Kind::Archive]);
    assert!(hidden(|it| it.hole = None).contains(&Count));
    assert_eq!(found_with_a_hole(80, |run| unarchive(run, 79)), [Kind::Archive]);
}

#[test]
fn rejects_a_hole_unless_every_copy_was_struck_too_lately_to_be_made_again() {
    let is_rejected = |kinds: Vec<Kind>| kinds.contains(&Copy) && kinds.contains(&Kind::Archive);
    assert!(is_rejected(found_with_a_hole(80, |run| _ = run.outages.pop())));
    assert!(is_rejected(found_with_a_hole(80, |run| _ = run.outages.remove(2))));
    assert!(is_rejected(found_with_a_hole(60, |_| {})), "it had been archived");
    let unarchived = |run: &mut Run| {
        run.frames[..96]
            .iter_mut()
            .for_each(|it| it.sources[3].archived_to = it.sources[3].archived_to.min(Some(at(30))))
    };
    assert_eq!(found_with_a_hole(60, unarchived), []);
    assert!(is_rejected(found_with_a_hole(45, unarchived)), "hubs had 37 s to ask the depot");
}
