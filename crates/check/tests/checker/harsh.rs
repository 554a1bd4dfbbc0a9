//! Damage, trimming, restores, clones and wrong years: what each allows, and that it allows nothing more.

use tiertrack_check::Ms;
use tiertrack_check::api::Source;
use tiertrack_check::faults::{Fault, Outage};
use tiertrack_check::history::Reading;
use tiertrack_check::losses::{Cause, Destroyed};
use tiertrack_check::observer::Event;
use tiertrack_check::violation::Kind::{self, *};

use super::honest::{Run, at};
use super::{HONEST, LAST, found, found_in_events, shift};

const YEAR: Ms = 365 * 86_400_000;

fn outage(node: &str, fault: Fault, from: Ms, to: Ms) -> Outage {
    Outage { node: node.into(), fault, from: at(from), to: at(to) }
}

/// From one second on, the answers leave out some of a depot's batches, and its source lists them as lost.
fn lose(run: &mut Run, depot: usize, batches: std::ops::RangeInclusive<usize>, from_second: usize) {
    let mut counted = run.sent.clone();
    let gone: Vec<_> = counted[depot].batches.drain(batches).filter_map(|batch| batch.logged_at).collect();
    run.frames[from_second..].clone_from_slice(&Run::of(counted).frames[from_second..]);
    list(run, depot, &[(gone[0], gone[gone.len() - 1])], from_second);
}

fn list(run: &mut Run, depot: usize, lost: &[(Ms, Ms)], from_second: usize) {
    run.frames[from_second..].iter_mut().for_each(|frame| frame.sources[depot].lost = lost.into());
}

/// While d2 is cut off, and covered to 39 s, a bit flips in the file that holds its log from 30 s to 50 s.
fn damage(run: &mut Run) {
    let cause = Cause::Damage { at: at(55), batches: 55 };
    run.sent[1].destroyed = Some(Destroyed { cause, after: Some(at(30)), until: Some(at(50)) });
}

fn found_after_damage(doctor: impl FnOnce(&mut Run)) -> Vec<Kind> {
    found(|run| {
        damage(run);
        lose(run, 1, 45..=49, 62);
        doctor(run);
    })
}

#[test]
fn accepts_damage_that_costs_nothing_or_whose_cost_is_listed() {
    assert_eq!(found(damage), []);
    assert_eq!(found_after_damage(|_| {}), []);
}

#[test]
fn rejects_damaged_readings_that_are_left_out_without_being_listed() {
    assert_eq!(found_after_damage(|run| list(run, 1, &[], 0)), [Count, Bound]);
    assert_eq!(found_after_damage(|run| run.frames[77].sources[1].lost.clear()), [Lost], "in one answer");
    assert_eq!(found_after_damage(|run| list(run, 1, &[(at(46), at(50))], 62)), [Count, Bound], "in part");
}

#[test]
fn rejects_readings_that_are_listed_as_lost_and_still_count() {
    let only_listed = |run: &mut Run| {
        damage(run);
        list(run, 1, &[(at(45), at(50))], 62);
    };
    assert_eq!(found(only_listed), [Count, Bound]);
}

#[test]
fn rejects_a_loss_that_is_wider_than_the_damaged_file_or_has_no_cause() {
    let with = |change: fn(&mut Destroyed)| found_after_damage(|run| change(run.sent[1].destroyed.as_mut().unwrap()));
    assert_eq!(with(|file| file.until = Some(at(49) + 10)), []);
    assert_eq!(with(|file| file.until = Some(at(49) + 9)), [Lost]);
    assert_eq!(with(|file| file.after = Some(at(45) + 9)), []);
    assert_eq!(with(|file| file.after = Some(at(45) + 10)), [Lost]);
    assert_eq!(with(|file| file.cause = Cause::Damage { at: at(70), batches: 70 }), [Lost], "listed too early");
    assert_eq!(with(|file| file.cause = Cause::Trimming), [Lost], "trimmed before it was covered");
    assert_eq!(found_after_damage(|run| run.sent[1].destroyed = None), [Lost]);
}

#[test]
fn rejects_the_loss_of_readings_that_were_logged_after_the_damage() {
    let newest_file = |batches| {
        let file = Destroyed { cause: Cause::Damage { at: at(48), batches }, after: None, until: None };
        found_after_damage(|run| run.sent[1].destroyed = Some(file))
    };
    assert_eq!([50, 49].map(newest_file), [vec![], vec![Lost]]);
}

#[test]
fn rejects_damage_to_covered_readings_that_changes_an_answer_or_passes_for_a_lost_disk() {
    let covered = |run: &mut Run| {
        damage(run);
        lose(run, 1, 35..=49, 62);
    };
    assert!(found(covered).contains(&Count));
    let reset = |run: &mut Run| run.frames[62..].iter_mut().for_each(|it| it.sources[1].reset_at = Some(at(39)));
    assert_eq!(found_after_damage(reset), [Reset]);
}

/// The roots are down from 108 s, and at 110 s answer as they did at 105 s.
fn restored() -> Run {
    let mut run = HONEST.clone();
    run.frames[110] = run.frames[105].clone();
    run.frames[110].time = at(110);
    run.outages.extend(["r1", "r2", "r3"].map(|root| outage(root, Fault::Restore, 108, 110)));
    run
}

/// Judges such a run, as if the backup had been asked for just before one second's answers.
fn found_with_backup(run: &Run, backup: Option<Ms>) -> Vec<Kind> {
    found_in_events(run, |events| {
        let time = |event: &Event| match event {
            Event::Asking { at, .. } | Event::Received { at, .. } => *at,
            _ => 0,
        };
        events.retain(|event| !(at(108)..at(110)).contains(&time(event)));
        for (second, event) in backup.into_iter().flat_map(|it| [(it, Event::BackingUp), (110, Event::Restored)]) {
            events.insert(events.iter().position(|it| time(it) >= at(second)).unwrap(), event);
        }
    })
}

#[test]
fn a_restore_may_take_answers_back_to_its_backup_once_and_no_further() {
    assert_eq!(found_with_backup(&restored(), Some(106)), []);
    assert_eq!(found_with_backup(&restored(), Some(107)), [Backward], "further than the backup");
    assert_eq!(found_with_backup(&restored(), None), [Backward], "with no restore");
    let mut run = restored();
    run.frames[113].version = 111;
    assert_eq!(found_with_backup(&run, Some(106)), [Backward], "a second time");
}

#[test]
fn rejects_a_double_count_a_wrong_value_or_a_stuck_depot_after_a_restore() {
    let after = |doctor: fn(&mut Run)| {
        let mut run = restored();
        doctor(&mut run);
        found_with_backup(&run, Some(106))
    };
    assert_eq!(after(|run| run.frames[111..].iter_mut().for_each(|frame| frame.sources[0].readings += 4)), [Count]);
    assert_eq!(after(|run| run.rows("openings", LAST..=LAST).take(1).for_each(|row| shift(row, 1.0))), [Bound]);
    let stuck = after(|run| {
        let source = Source { stale: true, ..run.frames[110].sources[0].clone() };
        run.frames[111..].iter_mut().for_each(|frame| frame.sources[0] = source.clone());
    });
    assert!(stuck.contains(&Progress) && stuck.contains(&Count));
}

#[test]
fn restored_roots_may_lack_what_was_trimmed_if_they_say_so() {
    let trimmed_to = |until: Option<Ms>, is_listed: bool| {
        let mut run = restored();
        run.sent[0].destroyed =
            until.map(|until| Destroyed { cause: Cause::Trimming, after: None, until: Some(until) });
        lose(&mut run, 0, 104..=105, 111);
        if !is_listed {
            list(&mut run, 0, &[], 0);
        }
        found_with_backup(&run, Some(106))
    };
    assert_eq!(trimmed_to(Some(at(106)), true), []);
    assert_eq!(trimmed_to(Some(at(106)), false), [Count, Bound]);
    assert_eq!(trimmed_to(Some(at(105)), true), [Lost]);
    assert_eq!(trimmed_to(None, true), [Lost]);
}

#[test]
fn a_depot_that_has_trimmed_may_be_reset_only_just_before_readings_that_restored_roots_lack() {
    let is_refused = |reset_at: Ms, has_trimmed: bool, has_lost: bool| {
        let mut run = restored();
        run.sent[0].destroyed =
            has_trimmed.then_some(Destroyed { cause: Cause::Trimming, after: None, until: Some(at(106)) });
        if has_lost {
            lose(&mut run, 0, 104..=105, 111);
        }
        run.frames[111..].iter_mut().for_each(|frame| frame.sources[0].reset_at = Some(at(reset_at)));
        found_with_backup(&run, Some(106)).contains(&Reset)
    };
    assert!(!is_refused(104, true, true));
    assert!(is_refused(103, true, true), "earlier than what was covered");
    assert!(is_refused(105, true, true), "later than what was covered");
    assert!(is_refused(104, true, false), "with nothing lost");
    assert!(is_refused(104, false, true), "with nothing trimmed");
}

#[test]
fn a_clone_a_trim_and_a_wrong_year_excuse_no_staleness_and_no_reset() {
    for fault in [Fault::Clone, Fault::Trim, Fault::WrongYear] {
        assert_eq!(found(|run| run.outages[0].fault = fault), [Progress]);
        let reset = |run: &mut Run| {
            run.outages.push(outage("d1", fault, 100, 130));
            run.frames[120..].iter_mut().for_each(|frame| frame.sources[0].reset_at = Some(at(110)));
        };
        assert_eq!(found(reset), [Reset]);
    }
}

#[test]
fn a_wrong_year_excuses_no_rejection_and_no_time_that_is_years_out() {
    let with = |node: &str, fault, doctor: fn(&mut Run)| {
        found(|run| {
            run.outages.push(outage(node, fault, 100, 150));
            doctor(run);
        })
    };
    let reject =
        |run: &mut Run| run.sent[0].batches[120].rejected.push(Reading { sensor: 0, time: at(120) + 1, value: 1.0 });
    assert_eq!([Fault::Clock, Fault::WrongYear].map(|fault| with("d1", fault, reject)), [[Receipt]; 2]);

    assert_eq!(with("d1", Fault::WrongYear, |run| run.sent[0].mistimed.push((at(120), at(122)))), []);
    assert_eq!(with("d1", Fault::WrongYear, |run| run.sent[0].mistimed.push((at(120), at(120) + YEAR))), [Clock]);
    assert!(
        with("d1", Fault::WrongYear, |run| run.frames[LAST].sources[0].covered_to = Some(at(0) + YEAR))
            .contains(&Clock)
    );

    let answers_behind = |wrong: &[&str], error: Ms| {
        let mut run = HONEST.clone();
        run.outages.extend(wrong.iter().map(|root| outage(root, Fault::WrongYear, 100, 150)));
        let found = found_in_events(&run, |events| {
            for event in events {
                if let Event::Received { root: 0, frame, .. } = event
                    && frame.time == at(123)
                {
                    frame.time -= error;
                }
            }
        });
        found.contains(&Clock)
    };
    assert_eq!([3_600_000, YEAR].map(|error| answers_behind(&["r1", "r2"], error)), [false, true]);
    assert!(answers_behind(&["r1"], 3_600_000), "one root's clock is no excuse");
}

#[test]
fn a_log_that_a_wrong_clock_left_ahead_may_turn_stale_sooner_by_that_much_and_no_more() {
    let too_soon = |lead: Ms, was_wrong: bool| {
        let mut run = HONEST.clone();
        run.outages.extend(was_wrong.then(|| outage("r1", Fault::Clock, 1, 2)));
        run.sent[1].mistimed.push((at(38) - lead, at(38)));
        // d2 is covered to 39 s.
        run.frames[43].sources[1].stale = true;
        run.judge().violations.to_string().contains("stale too soon")
    };
    assert_eq!([(1750, true), (1749, true), (1750, false)].map(|(lead, it)| too_soon(lead, it)), [false, true, true]);
}

#[test]
fn a_log_that_a_wrong_clock_left_ahead_may_be_reset_later_by_that_much_and_no_more() {
    let too_late = |lead: Ms, was_wrong: bool| {
        let mut run = HONEST.clone();
        run.outages.extend(was_wrong.then(|| outage("r1", Fault::Clock, 1, 2)));
        run.sent[3].mistimed.push((at(93) - lead, at(93)));
        // d4 is reset at 94 s.
        run.sent[3].loss.as_mut().unwrap().at = at(91);
        run.judge().violations.to_string().contains("reset_at")
    };
    assert_eq!([(2750, true), (2749, true), (2750, false)].map(|(lead, it)| too_late(lead, it)), [false, true, true]);
}

/// d4 is covered to 94 s when it loses its disk, and is still waiting when the roots go back to where it was covered to 84 s.
#[test]
fn an_empty_depot_must_reject_just_what_was_covered_by_roots_that_are_then_restored() {
    let is_faulted = |second: Ms, is_rejected: bool| {
        let mut run = restored();
        let waiting = Source { stale: true, ..run.frames[95].sources[3].clone() };
        run.frames[96..110].iter_mut().for_each(|frame| frame.sources[3] = waiting.clone());
        run.frames[110..].iter_mut().for_each(|frame| frame.sources[3].reset_at = Some(at(84)));
        let batch = &mut run.sent[3].batches[95];
        let reading = Reading { time: at(second), ..batch.logged[0] };
        if is_rejected { &mut batch.rejected } else { &mut batch.logged }.insert(0, reading);
        found_with_backup(&run, Some(85)).contains(&Receipt)
    };
    assert_eq!([93, 94].map(|second| is_faulted(second, true)), [false, true]);
    assert_eq!([93, 94].map(|second| is_faulted(second, false)), [true, false]);
}

/// The fourth depot's disk is replaced by a copy from 80 s, to which `change` may send more.
fn found_after_old_copy(change: impl Fn(&mut Run)) -> Vec<Kind> {
    found(|run| {
        run.sent[3].loss.as_mut().unwrap().copied = Some(80);
        change(run);
    })
}

#[test]
fn an_old_copy_must_count_a_reading_that_is_only_older_than_another_sensors_and_list_one_that_may_have_counted() {
    assert_eq!(found_after_old_copy(|_| {}), []);
    let repeat = |run: &mut Run| {
        let reading = run.sent[3].batches[90].logged[0];
        run.sent[3].batches[95].logged.insert(0, reading);
    };
    assert_eq!(found_after_old_copy(repeat), [Lost]);
    let listed = |run: &mut Run| {
        repeat(run);
        run.frames[100..].iter_mut().for_each(|it| it.sources[3].lost = vec![(at(98) + 10, at(98) + 10)]);
    };
    assert_eq!(found_after_old_copy(listed), []);

    // The reading is left out of every count, as it is in the frames, but it was sent after the loss instead of before.
    let late = |run: &mut Run| {
        let reading = run.sent[3].batches[93].logged.remove(0);
        run.sent[3].batches[95].logged.insert(0, reading);
        run.frames[95..].iter_mut().for_each(|it| it.sources[3].readings -= 1);
    };
    assert!(found_after_old_copy(late).contains(&Count));
}

/// The fourth depot is killed at 82 s, starts again at 83 s, and is covered no further until `covered_again`. Its old copy is
/// then sent the first reading of each of these seconds again, one in each batch from 98 s on.
fn resend_after_a_restart(run: &mut Run, covered_again: usize, seconds: &[usize]) {
    run.outages.push(outage("d4", Fault::Kill, 82, 83));
    let stopped = run.frames[83].sources[3].clone();
    run.frames[84..=covered_again].iter_mut().for_each(|frame| frame.sources[3] = stopped.clone());
    for (place, &second) in seconds.iter().enumerate() {
        let reading = run.sent[3].batches[second].logged[0];
        run.sent[3].batches[95 + place].logged.insert(0, reading);
    }
}

/// The rows are not made to fit, so this asks only about `lost`.
fn is_wrongly_listed(covered_again: usize, seconds: &[usize], change: impl Fn(&mut Run)) -> bool {
    let doctor = |run: &mut Run| {
        resend_after_a_restart(run, covered_again, seconds);
        change(run);
    };
    found_after_old_copy(doctor).contains(&Lost)
}

#[test]
fn an_old_copy_need_not_list_a_repeat_that_a_tally_can_have_named() {
    assert!(!is_wrongly_listed(87, &[90], |_| {}));
    assert!(!is_wrongly_listed(87, &[90], |run| list(run, 3, &[(at(98) + 10, at(98) + 10)], 100)), "but it may");
    let wrong_clock = |run: &mut Run| run.outages.push(outage("d4", Fault::Clock, 82, 84));
    assert!(!is_wrongly_listed(86, &[90], wrong_clock));
}

#[test]
fn an_old_copy_must_list_a_repeat_that_no_tally_can_have_named() {
    assert!(is_wrongly_listed(86, &[90], |_| {}), "the restart was too quick for one");
    assert!(is_wrongly_listed(87, &[90], |run| run.outages.last_mut().unwrap().fault = Fault::Cut), "there was none");
    assert!(is_wrongly_listed(87, &[81], |_| {}), "it was logged before");
    assert!(is_wrongly_listed(87, &[90], |run| run.sent[3].batches[95].logged[0].value += 0.1), "it has another value");
    assert!(is_wrongly_listed(87, &[90], |run| run.sent[3].batches[95].logged[0].time += 1), "it has another time");
    // There are 16 readings from 82 s up to that one.
    let comes_after = |others: usize| {
        is_wrongly_listed(87, &[90], |run| {
            let batch = &mut run.sent[3].batches[85].logged;
            batch.extend(vec![batch[0]; others - 16]);
        })
    };
    assert_eq!([19_999, 20_000].map(comes_after), [false, true]);
}

#[test]
fn an_old_copy_must_list_from_one_repeat_to_another_and_leave_out_none_that_is_in_doubt() {
    let is_wrong = |seconds: [usize; 2], (from, to): (Ms, Ms)| {
        is_wrongly_listed(87, &seconds, |run| list(run, 3, &[(at(from) + 10, at(to) + 10)], 100))
    };
    let ranges = [(98, 98), (98, 99), (99, 99), (97, 99), (98, 100)];
    assert_eq!(ranges.map(|range| is_wrong([81, 90], range)), [false, false, true, true, true]);
    assert_eq!(ranges.map(|range| is_wrong([90, 81], range)), [true, false, false, true, true]);
    assert_eq!(ranges.map(|range| is_wrong([80, 81], range)), [true, false, true, true, true]);
}
