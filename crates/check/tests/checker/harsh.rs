//! Damage, trimming, restores, clones and wrong years: what each allows, and that it allows nothing more.

use tiertrack_check::Ms;
use tiertrack_check::api::{Frame, Source};
use tiertrack_check::faults::{Fault, Outage};
use tiertrack_check::losses::Damage;
use tiertrack_check::observer::Event;
use tiertrack_check::sent::{Loss, Reading};
use tiertrack_check::violation::Kind::{self, *};

use super::honest::{Run, at, log_without};
use super::{HONEST, LAST, found, found_in_events, shift};

const YEAR: Ms = 365 * 86_400_000;

pub fn outage(node: &str, fault: Fault, from: Ms, to: Ms) -> Outage {
    Outage { node: node.into(), fault, from: at(from), to: at(to) }
}

/// From one second on, the answers leave out some of a depot's batches, and its source lists them as lost.
fn lose(run: &mut Run, depot: usize, batches: std::ops::RangeInclusive<usize>, from_second: usize) {
    let gone: Vec<_> = run.sent[depot].batches[batches.clone()].iter().filter_map(|batch| batch.logged_at).collect();
    run.sent[depot].log = Some(log_without(&run.sent[depot], batches));
    run.frames[from_second..].clone_from_slice(&Run::of(run.sent.clone()).frames[from_second..]);
    list(run, depot, &[(gone[0], gone[gone.len() - 1])], from_second);
}

fn list(run: &mut Run, depot: usize, lost: &[(Ms, Ms)], from_second: usize) {
    run.frames[from_second..].iter_mut().for_each(|frame| frame.sources[depot].lost = lost.into());
}

/// While d2 is cut off, and covered to 39 s, a bit flips in the file that holds its log from 30 s to 50 s.
fn damage(run: &mut Run) {
    run.sent[1].damage = Some(Damage { at: at(55), batches: 55, after: Some(at(30)), until: Some(at(50)) });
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
    assert_eq!(found_after_damage(|run| list(run, 1, &[], 0)), [Count]);
    assert_eq!(found_after_damage(|run| run.frames[77].sources[1].lost.clear()), [Lost], "in one answer");
    assert_eq!(found_after_damage(|run| list(run, 1, &[(at(46), at(50))], 62)), [Count], "in part");
}

#[test]
fn rejects_readings_that_are_listed_as_lost_and_still_count() {
    let only_listed = |run: &mut Run| {
        damage(run);
        list(run, 1, &[(at(45), at(50))], 62);
    };
    assert_eq!(found(only_listed), [Lost]);
}

#[test]
fn rejects_a_loss_that_is_wider_than_the_damaged_file_or_has_no_cause() {
    let with = |change: fn(&mut Damage)| found_after_damage(|run| change(run.sent[1].damage.as_mut().unwrap()));
    assert_eq!(with(|file| file.until = Some(at(49) + 10)), []);
    assert_eq!(with(|file| file.until = Some(at(49) + 9)), [Lost]);
    assert_eq!(with(|file| file.after = Some(at(45) + 9)), []);
    assert_eq!(with(|file| file.after = Some(at(45) + 10)), [Lost]);
    assert_eq!(with(|file| (file.at, file.batches) = (at(70), 70)), [Lost], "listed too early");
    assert_eq!(found_after_damage(|run| run.sent[1].damage = None), [Lost]);
}

#[test]
fn rejects_the_loss_of_readings_that_were_logged_after_the_damage() {
    let newest_file = |batches| {
        let file = Damage { at: at(48), batches, after: None, until: None };
        found_after_damage(|run| run.sent[1].damage = Some(file))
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

/// The roots are down from 108 s to 110 s.
fn restored() -> Run {
    let mut run = HONEST.clone();
    run.outages.extend(["r1", "r2", "r3"].map(|root| outage(root, Fault::Restore, 108, 110)));
    run
}

/// Judges such a run, in which no root answers from 108 s until this second.
fn found_if_silent_until(run: &Run, second: Ms) -> Vec<Kind> {
    found_in_events(run, |events| {
        events.retain(|event| match event {
            Event::Asking { at: time, .. } | Event::Received { at: time, .. } => !(at(108)..at(second)).contains(time),
            _ => true,
        });
    })
}

#[test]
fn a_restore_may_not_take_answers_back() {
    let mut run = restored();
    assert_eq!(found_if_silent_until(&run, 110), []);
    run.frames[110] = run.frames[105].clone();
    run.frames[110].time = at(110);
    assert_eq!(found_if_silent_until(&run, 110), [Backward]);
}

/// The same, with an alarm at 109 s. The epoch is accepted at this second, and the roots answer from 120 s with what they had at 105 s.
fn found_in_an_epoch(mut run: Run, accepted: Ms, doctor: fn(&mut Run)) -> Vec<Kind> {
    run.frames[120] = Frame { time: at(120), version: run.frames[120].version, ..run.frames[105].clone() };
    doctor(&mut run);
    found_in_events(&run, |events| {
        let time = |event: &Event| match event {
            Event::Asking { at, .. } | Event::Received { at, .. } | Event::Epoch { at } => *at,
            _ => 0,
        };
        events.retain(|event| !(at(108)..at(120)).contains(&time(event)));
        for (second, event) in [(109, Event::Epoch { at: at(109) }), (accepted, Event::Accepting { at: at(accepted) })]
        {
            events.insert(events.iter().position(|it| time(it) >= at(second)).unwrap(), event);
        }
    })
}

#[test]
fn an_epoch_takes_coverage_back_only_after_a_restore_and_once_it_is_accepted() {
    let goes_back = |run, accepted, doctor| found_in_an_epoch(run, accepted, doctor).contains(&Backward);
    assert!(!goes_back(restored(), 119, |_| {}));
    assert!(goes_back(restored(), 122, |_| {}));
    assert!(goes_back(HONEST.clone(), 119, |_| {}));
    assert!(goes_back(restored(), 119, |run| run.frames[120].version = run.frames[105].version));
    let twice = |run: &mut Run| run.frames[121..].iter_mut().for_each(|frame| frame.sources[0].readings += 4);
    assert!(found_in_an_epoch(restored(), 119, twice).contains(&Count));
}

#[test]
fn restored_roots_answer_within_30_s_of_having_most_hubs_and_a_time() {
    let after_32_s_with = |outages: &[Outage]| {
        let mut run = restored();
        run.outages.extend_from_slice(outages);
        found_if_silent_until(&run, 142)
    };
    assert_eq!(found_if_silent_until(&restored(), 139), []);
    assert_eq!(after_32_s_with(&[]), [Progress]);
    assert_eq!(after_32_s_with(&[outage("d1", Fault::Cut, 109, 115)]), [Progress]);
    assert_eq!(after_32_s_with(&[outage("r1", Fault::Clock, 109, 115)]), [Progress]);
    assert_eq!(after_32_s_with(&["r1", "r2"].map(|root| outage(root, Fault::Clock, 109, 115))), []);
    assert_eq!(after_32_s_with(&[outage("h1", Fault::Cut, 109, 115)]), []);
}

#[test]
fn rejects_a_double_count_a_wrong_value_or_a_stuck_depot_after_a_restore() {
    let after = |doctor: fn(&mut Run)| {
        let mut run = restored();
        doctor(&mut run);
        found_if_silent_until(&run, 110)
    };
    assert_eq!(after(|run| run.frames[111..].iter_mut().for_each(|frame| frame.sources[0].readings += 4)), [Count]);
    assert_eq!(after(|run| run.rows("openings", LAST..=LAST).take(1).for_each(|row| shift(row, 1.0))), [Bound]);
    let stuck = after(|run| {
        let source = Source { stale: true, ..run.frames[110].sources[0].clone() };
        run.frames[111..].iter_mut().for_each(|frame| frame.sources[0] = source.clone());
    });
    assert!(stuck.contains(&Progress) && stuck.contains(&CountLate));
}

/// The copy has all that the disk had, so no `reset_at` shows.
#[test]
fn a_depot_that_was_put_back_to_an_old_copy_is_judged_by_its_whole_log_before_a_restore_too() {
    let with = |doctor: fn(&mut Run)| {
        let mut run = restored();
        run.sent[0].losses.push(Loss { at: at(30), batches: 30, copied: 30 });
        run.sent[0].log = Some(log_without(&run.sent[0], usize::MAX..=usize::MAX));
        doctor(&mut run);
        found_if_silent_until(&run, 110)
    };
    assert_eq!(with(|_| {}), []);
    assert_eq!(with(|run| run.frames[60].sources[0].readings -= 1), [Count]);
}

#[test]
fn restored_roots_may_not_lack_what_was_trimmed() {
    let mut run = restored();
    run.sent[0].trimmed_to = Some(at(106));
    lose(&mut run, 0, 104..=105, 111);
    assert!(found_if_silent_until(&run, 110).contains(&Lost));
}

#[test]
fn a_depot_that_has_trimmed_need_not_list_that_but_must_list_the_rest() {
    let listed_from = |batch: usize| {
        found(|run| {
            run.sent[0].trimmed_to = Some(at(10));
            run.sent[0].log = Some(log_without(&run.sent[0], 0..=batch - 1));
        })
    };
    assert_eq!(listed_from(10), []);
    assert!(listed_from(11).contains(&Count));
}

#[test]
fn a_clone_a_trim_and_a_wrong_year_excuse_no_staleness_and_only_a_clone_a_reset() {
    for fault in [Fault::Clone, Fault::Trim, Fault::WrongYear] {
        assert_eq!(found(|run| run.outages[0].fault = fault), [Progress]);
        let reset = |run: &mut Run| {
            run.outages.push(outage("d1", fault, 100, 130));
            run.frames[120..].iter_mut().for_each(|frame| frame.sources[0].reset_at = Some(at(118)));
        };
        assert_eq!(found(reset), if fault == Fault::Clone { vec![] } else { vec![Reset] });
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
        run.sent[3].losses[0].at = at(91);
        run.judge().violations.to_string().contains("reset_at")
    };
    assert_eq!([(2750, true), (2749, true), (2750, false)].map(|(lead, it)| too_late(lead, it)), [false, true, true]);
}
