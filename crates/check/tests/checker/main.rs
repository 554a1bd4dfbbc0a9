//! The checker must accept an honest run, and reject it once any one promise is broken in it.

mod archive;
mod clocks;
mod copies;
mod excursions;
mod harsh;
mod holes;
mod honest;
mod late;
mod lost_disks;
mod richer;
mod timing;
mod waivers;

use std::ops::Range;
use std::sync::LazyLock;

use honest::{Run, at};
use tiertrack_check::Ms;
use tiertrack_check::api::{Row, Source};
use tiertrack_check::faults::{Fault, Outage};
use tiertrack_check::observer::Event;
use tiertrack_check::record::Form;
use tiertrack_check::sent::Reading;
use tiertrack_check::throttling::Excuses;
use tiertrack_check::violation::Kind::{self, *};

static HONEST: LazyLock<Run> = LazyLock::new(Run::honest);
/// The place of the closing snapshot among the frames.
const LAST: usize = 151;

/// The kinds of violation found in the honest run after `doctor` has been at it.
fn found(doctor: impl FnOnce(&mut Run)) -> Vec<Kind> {
    let mut run = HONEST.clone();
    doctor(&mut run);
    let violations = run.judge().violations;
    print!("{violations}");
    violations.counts().into_keys().collect()
}

fn shift(row: &mut Row, by: f64) {
    for number in [&mut row.value, &mut row.low, &mut row.high].into_iter().flatten() {
        *number += by;
    }
}

#[test]
fn accepts_the_honest_run_and_measures_it() {
    assert_eq!(found(|_| {}), []);
    let verdict = HONEST.judge();
    assert!(verdict.snapshots_checked >= 20 && verdict.snapshots_during_faults > 0);
    assert_eq!(verdict.readings, 8 * 150 - 20 - 2 * 4);
    // A reading logged 10 ms after one second is covered by the answer that comes 5 ms after the next but one.
    assert_eq!(verdict.timing.lag.quantile(0.5), Some(1995));
    assert_eq!(verdict.timing.lag.quantile(1.0), Some(7995), "the held row is the slowest");
    let recoveries: Vec<_> = verdict.timing.recoveries.into_values().collect();
    assert_eq!(recoveries, [[(1, 2005)], [(3, 3005)]]);
}

#[test]
fn rejects_a_lost_reading() {
    let extra = Reading { sensor: 0, time: at(33) + 1, value: -5.0 };
    assert_eq!(found(|run| run.sent[0].batches[33].taken.push(extra)), [Count, Bound]);
}

#[test]
fn rejects_a_reading_lost_from_the_rows_but_not_from_the_count() {
    assert_eq!(found(|run| run.sent[2].batches[33].taken[0].value += 0.01), [Bound]);
}

#[test]
fn rejects_a_double_count_in_one_change() {
    assert!(found(|run| run.frames[62].sources[1].readings += 1).contains(&Count));
}

#[test]
fn rejects_a_double_count_in_one_settled_window() {
    assert_eq!(found(|run| run.rows("openings", LAST..=LAST).take(1).for_each(|row| shift(row, 1.0))), [Bound]);
}

#[test]
fn rejects_readings_that_never_come_to_count() {
    assert_eq!(found(|run| run.sent[0].batches[149].logged_at = Some(at(200))).first(), Some(&Count));
}

#[test]
fn a_count_that_is_short_at_the_close_is_only_late_if_its_coverage_says_so() {
    let mut sent = HONEST.sent.clone();
    sent[0].batches[149].logged_at = Some(at(200));
    let mut run = Run::of(sent);
    let harms = |run: &Run| Vec::from_iter(run.judge().violations.by_harm().into_values());
    assert_eq!((found(|it| *it = run.clone()), harms(&run)), (vec![CountLate], vec![0, 1, 0]));
    run.frames[LAST].sources[0].readings += 1;
    assert_eq!((found(|it| *it = run.clone()), harms(&run)), (vec![Count, CountLate], vec![1, 1, 0]));
}

#[test]
fn accepts_a_row_at_its_bound_and_rejects_one_just_outside() {
    let off_by = |query, error: fn(f64) -> f64| {
        found(|run| {
            for row in run.rows(query, 2..=LAST) {
                row.value = row.value.map(|truth| truth + error(truth));
                row.high = row.value;
            }
        })
    };
    assert_eq!(off_by("hottest", |_| 0.5), []);
    assert_eq!(off_by("hottest", |_| 0.50001), [Bound]);
    assert_eq!(off_by("total", |truth| truth * 0.01), []);
    assert_eq!(off_by("total", |truth| truth * 0.010001), [Bound]);
}

#[test]
fn rejects_low_and_high_that_miss_the_truth_or_are_too_wide() {
    assert_eq!(found(|run| run.rows("hottest", 0..=LAST).for_each(|row| shift(row, 0.1))), [Bound]);
    assert_eq!(found(|run| run.rows("warm", 0..=LAST).for_each(|row| row.high = row.high.map(|it| it + 2.0))), [Bound]);
}

#[test]
fn rejects_a_number_for_null() {
    let zero = |row: &mut Row| (row.value, row.low, row.high) = (Some(0.0), Some(0.0), Some(0.0));
    assert_eq!(found(|run| run.rows("rare", 0..=LAST).for_each(zero)), [Bound]);
}

#[test]
fn rejects_a_held_row_that_hides_its_coverage() {
    assert_eq!(found(|run| run.rows("hottest", 51..=56).for_each(|row| row.coverage.clear())), [Bound]);
}

#[test]
fn rejects_a_row_that_misstates_its_coverage_or_is_missing() {
    assert_eq!(found(|run| run.rows("warm", 45..=45).for_each(|row| row.covered_to = Some(at(44)))), [Coverage]);
    assert_eq!(found(|run| drop(run.frames[30].answers[3].rows.pop())), [Coverage]);
}

#[test]
fn rejects_going_backward_in_a_stream_or_between_requests() {
    for second in [33, 110] {
        let replay = |run: &mut Run| {
            let (old, now) = (run.frames[second - 2].clone(), &mut run.frames[second]);
            (now.sources, now.answers) = (old.sources, old.answers);
        };
        assert_eq!(found(replay), [Backward]);
        assert_eq!(found(|run| run.frames[second].version -= 2), [Backward]);
    }
}

#[test]
fn rejects_one_row_going_backward() {
    let fall = |row: &mut Row| row.coverage.extend([("d3".into(), Some(at(48)))]);
    assert!(found(|run| run.rows("hottest", 54..=54).for_each(fall)).contains(&Backward));
}

#[test]
fn rejects_hidden_staleness() {
    assert_eq!(found(|run| run.frames[50].sources[1].stale = false), [HiddenStale]);
    assert_eq!(found(|run| run.rows("total", 58..=58).for_each(|row| row.stale_sources = 0)), [HiddenStale]);
    let hide_silence = |run: &mut Run| {
        run.frames[85].sources[2].silent.clear();
        run.frames[85].answers.iter_mut().flat_map(|answer| &mut answer.rows).for_each(|row| row.stale_sources = 0);
    };
    assert_eq!(found(hide_silence), [HiddenStale]);
}

#[test]
fn a_depot_is_judged_by_its_own_stale_after() {
    let with = |stale_after, stated, is_hidden: bool| {
        let mut run = HONEST.clone();
        run.stale_after = stale_after;
        for source in run.frames.iter_mut().map(|frame| &mut frame.sources[1]) {
            (source.stale_after, source.stale) = (Some(stated), source.stale && !is_hidden);
        }
        run.judge().violations.to_string()
    };
    assert!(with(12_000, 12_000, true).contains("d2 is not stale"));
    assert!(!with(60_000, 60_000, true).contains("d2"));
    assert!(with(60_000, 60_000, false).contains("d2"), "it is stale too soon");
    assert!(with(60_000, 30_000, true).contains("stale_after"));
}

/// Gives the answer of one second a new `time`, and shows no depot as stale and no sensor as silent in it.
fn all_current(run: &mut Run, second: usize, time: Ms) {
    let frame = &mut run.frames[second];
    frame.time = time;
    frame.sources.iter_mut().for_each(|source| (source.stale, source.silent) = (false, Default::default()));
    frame.answers.iter_mut().flat_map(|answer| &mut answer.rows).for_each(|row| row.stale_sources = 0);
}

#[test]
fn rejects_stale_or_silent_that_is_a_millisecond_late_in_one_answer() {
    let late = |second, time| found(|run| all_current(run, second, time));
    // d2 is covered to 39 s, and its sensors last logged 990 ms before that.
    assert_eq!(late(48, at(48) + 10), []);
    assert_eq!(late(48, at(48) + 11), [HiddenStale]);
    // t3 last logged 10 ms after 69 s, while its depot stays current.
    assert_eq!(late(79, at(79) + 10), []);
    assert_eq!(late(79, at(79) + 11), [HiddenStale]);

    let with_sensors_listed = |time| {
        let mut run = HONEST.clone();
        all_current(&mut run, 49, time);
        run.frames[49].sources[1].silent.extend(["t2", "u2"].map(|sensor| (sensor.into(), Some(at(38) + 10))));
        run.judge().violations.to_string().contains("d2 is not stale")
    };
    assert_eq!([at(49), at(49) + 1].map(with_sensors_listed), [false, true]);
}

#[test]
fn rejects_a_depot_that_is_never_stale_because_its_log_time_is_ahead() {
    let hidden = |cut_until| {
        let run = ahead_and_cut_off(&[(110, cut_until)], |_| false);
        run.judge().violations.counts().contains_key(&HiddenStale)
    };
    assert_eq!([120, 130].map(hidden), [false, true]);
}

/// A run in which d1's log time is ahead, so that its state is the same from 110 s to 140 s, and it is silenced for
/// each of `cuts`. It is shown as stale in the seconds for which `stale` holds.
fn ahead_and_cut_off(cuts: &[(Ms, Ms)], stale: impl Fn(usize) -> bool) -> Run {
    let mut run = HONEST.clone();
    let ahead = run.frames[140].sources[0].clone();
    for (second, frame) in run.frames.iter_mut().enumerate().take(140).skip(110) {
        frame.sources[0] = ahead.clone();
        frame.sources[0].stale = stale(second);
    }
    let cut = |&(from, to)| Outage { node: "d1".into(), fault: Fault::Cut, from: at(from), to: at(to) };
    run.outages.extend(cuts.iter().map(cut));
    run
}

fn hides_the_cut(run: &Run) -> bool {
    run.judge().violations.to_string().contains("d1 is gone since")
}

#[test]
fn rejects_a_depot_that_turns_current_again_while_it_is_cut_off() {
    let hidden = |stale: fn(usize) -> bool| hides_the_cut(&ahead_and_cut_off(&[(110, 135)], stale));
    assert!(!hidden(|second| (120..135).contains(&second)));
    assert!(hidden(|second| (120..123).contains(&second)), "for the rest of the cut");
    assert!(hidden(|second| (120..135).contains(&second) && second != 127), "in one answer");
}

#[test]
fn an_answer_that_came_after_a_cut_is_not_dated_within_it_by_a_clock_that_is_behind() {
    let hidden = |stale: Range<usize>| {
        let mut run = ahead_and_cut_off(&[(111, 135)], |second| stale.contains(&second));
        run.outages.push(Outage { node: "r1".into(), fault: Fault::Clock, from: at(100), to: at(145) });
        // One stream is open throughout, so none of its changes is too old to have waited in it.
        let fall_behind = |events: &mut Vec<Event>| {
            let during = at(101)..at(145);
            events.retain(|it| match it {
                Event::Asking { at, .. } => !during.contains(at),
                Event::Received { at, form, .. } => !during.contains(at) || *form == Form::Change,
                _ => true,
            });
            for event in events {
                if let Event::Received { at, frame, .. } = event {
                    frame.time -= if during.contains(at) { 1500 } else { 0 };
                }
            }
        };
        run.judge_events(1, fall_behind).violations.to_string().contains("d1 is gone since")
    };
    assert_eq!([123..135, 124..135, 123..134].map(hidden), [false, true, true]);
}

#[test]
fn rejects_a_cut_that_only_one_root_shows() {
    let mut run = ahead_and_cut_off(&[(110, 135)], |second| (120..135).contains(&second));
    run.second_root = run.frames[105..145].to_vec();
    assert!(!hides_the_cut(&run));
    run.second_root.iter_mut().for_each(|frame| frame.sources[0].stale = false);
    assert!(hides_the_cut(&run));
}

#[test]
fn rejects_a_depot_shown_as_current_through_two_short_cuts_that_make_a_long_one() {
    let hidden = |second_from| hides_the_cut(&ahead_and_cut_off(&[(110, 118), (second_from, 126)], |_| false));
    assert_eq!([117, 118, 119].map(hidden), [true, true, false]);
}

#[test]
fn rejects_a_row_that_stays_behind_in_one_stream_while_all_is_well() {
    let held_until = |end: usize| {
        found(|run| {
            run.second_root = run.frames[130..=end].to_vec();
            let mut held = run.frames[130].answers[2].clone();
            let coverage = |source: &Source| (source.depot.clone(), source.covered_to);
            held.rows[0].coverage = run.frames[130].sources.iter().map(coverage).collect();
            for frame in &mut run.second_root {
                held.rows[0].stale_sources = if frame.time > at(139) { 4 } else { 0 };
                frame.answers[2] = held.clone();
            }
        })
    };
    assert_eq!([139, 141].map(held_until), [vec![], vec![Progress]]);
}

#[test]
fn rejects_an_old_window_that_is_wrong_or_unsettled_at_a_second_root() {
    let closing_with = |doctor: fn(&mut Row)| {
        found(|run| {
            run.second_root = vec![run.frames[LAST].clone()];
            doctor(&mut run.second_root[0].answers[3].rows[0]);
        })
    };
    assert_eq!(closing_with(|_| {}), []);
    assert_eq!(closing_with(|row| shift(row, 1.0)), [Bound]);
    assert_eq!(closing_with(|row| row.settled = false), [Progress]);
}

#[test]
fn rejects_a_depot_shown_as_current_while_nothing_can_come_from_it() {
    assert_eq!(found(|run| run.outages[0].from = at(20)), [HiddenStale]);
}

#[test]
fn rejects_a_live_sensor_shown_as_silent() {
    assert!(
        found(|run| run.frames[33].sources[2].silent.extend([("o3".into(), Some(at(31) + 10))]))
            .contains(&WronglyStale)
    );
}

#[test]
fn so_it_does_in_a_log_that_is_an_hour_ahead_of_its_readings() {
    const LEAD: i64 = 3_600_000;
    let wrongly_stale = |is_silent: bool| {
        let mut run = HONEST.clone();
        run.frames[33].sources[2].silent.extend(is_silent.then(|| ("o3".into(), Some(at(31) + 10))));
        let sources = run.frames.iter_mut().map(|frame| &mut frame.sources[2]);
        let shown = sources.flat_map(|it| it.silent.values_mut().chain([&mut it.covered_to]));
        shown.chain(run.sent[2].batches.iter_mut().map(|it| &mut it.logged_at)).flatten().for_each(|it| *it += LEAD);
        run.judge().violations.counts().get(&WronglyStale).copied()
    };
    assert!(wrongly_stale(true) > wrongly_stale(false));
}

#[test]
fn rejects_staleness_with_no_fault_to_excuse_it() {
    assert_eq!(found(|run| drop(run.outages.remove(0))), [Progress]);
}

#[test]
fn rejects_a_window_that_never_settles_or_settles_early() {
    assert_eq!(found(|run| run.rows("mean", LAST..=LAST).take(1).for_each(|row| row.settled = false)), [Progress]);
    assert_eq!(found(|run| run.rows("mean", 0..=LAST).for_each(|row| row.settled = true)), [Bound]);
}

#[test]
fn rejects_a_window_that_settles_late_while_all_is_well() {
    let unsettle = |seconds| found(|run| run.rows("mean", seconds).for_each(|row| row.settled = false));
    assert_eq!(unsettle(130..=135), [Progress]);
    assert_eq!(unsettle(100..=110), [], "d4 has not been back for 30 s");
}

#[test]
fn rejects_a_good_reading_that_was_refused_and_a_log_time_that_falls() {
    let good = Reading { sensor: 0, time: at(33) + 1, value: 1.0 };
    assert_eq!(found(|run| run.sent[0].batches[33].rejected.push(good)), [Receipt]);
    assert!(found(|run| run.sent[0].batches[33].logged_at = Some(at(32))).contains(&Backward));
}

#[test]
fn rejects_a_since_on_a_first_query_and_a_row_off_its_window() {
    assert_eq!(found(|run| run.frames.iter_mut().for_each(|frame| frame.answers[3].since = Some(0))), [Coverage]);
    assert!(found(|run| run.rows("mean", 33..=33).for_each(|row| row.window = Some(1))).contains(&Malformed));
}

#[test]
fn rejects_a_reset_that_is_hidden_or_invented() {
    let hide = |run: &mut Run| run.frames[100..120].iter_mut().for_each(|frame| frame.sources[3].reset_at = None);
    assert_eq!(found(hide), [Reset]);
    assert_eq!(found(|run| run.frames[120].sources[0].reset_at = Some(at(100))), [Reset]);
}

#[test]
fn rejects_a_system_that_answers_nothing_or_stops_answering() {
    assert!(found(|run| run.frames.clear()).contains(&Progress));
    assert!(found(|run| drop(run.frames.drain(120..140))).contains(&Progress));
}

#[test]
fn rejects_a_silence_of_the_roots_even_if_it_ends_in_their_failure() {
    let silence = |run: &mut Run| {
        run.frames.drain(110..140);
        run.outages.push(Outage { node: "r1".into(), fault: Fault::Kill, from: at(135), to: at(139) });
    };
    assert!(found(silence).contains(&Progress));
}

/// The kinds of violation in what three roots' clients got, after `doctor` has been at it.
fn found_in_events(run: &Run, doctor: impl FnOnce(&mut Vec<Event>)) -> Vec<Kind> {
    let violations = run.judge_events(3, doctor).violations;
    print!("{violations}");
    violations.counts().into_keys().collect()
}

/// The same, if r2 sends nothing in one form during some seconds.
fn found_without(run: &Run, missing: Form, seconds: Range<Ms>) -> Vec<Kind> {
    let during = at(seconds.start)..at(seconds.end);
    found_in_events(run, |events| {
        events.retain(
            |it| !matches!(it, Event::Received { root: 1, form, at, .. } if *form == missing && during.contains(at)),
        );
    })
}

#[test]
fn rejects_a_stream_that_carries_only_keep_alives_while_other_requests_are_answered() {
    assert_eq!(found_without(&HONEST, Form::Change, 0..151), [Progress]);
    assert_eq!([112, 113].map(|until| found_without(&HONEST, Form::Change, 103..until)), [vec![], vec![Progress]]);
}

#[test]
fn rejects_a_root_that_streams_but_gives_no_reply() {
    assert_eq!([120, 130].map(|until| found_without(&HONEST, Form::Reply, 100..until)), [vec![], vec![Progress]]);
}

#[test]
fn a_silent_root_is_excused_only_by_its_own_fault_or_a_lost_majority() {
    let with = |fault, nodes: &[&str]| {
        let mut run = HONEST.clone();
        run.outages.extend(nodes.iter().map(|&node| Outage { node: node.into(), fault, from: at(100), to: at(110) }));
        found_without(&run, Form::Change, 101..130)
    };
    assert_eq!(with(Fault::Pause, &["r2"]), []);
    assert_eq!(with(Fault::Pause, &["r1", "r3"]), []);
    assert_eq!(with(Fault::Pause, &["r1"]), [Progress]);
    assert_eq!(with(Fault::Clock, &["r2"]), [Progress]);
}

#[test]
fn rejects_a_stream_whose_events_are_misnamed() {
    for (right, wrong) in [(Form::Snapshot, Form::Change), (Form::Change, Form::Snapshot)] {
        let misname = |events: &mut Vec<Event>| {
            let mut forms = events.iter_mut().filter_map(|event| match event {
                Event::Received { form, .. } => Some(form),
                _ => None,
            });
            *forms.find(|form| **form == right).unwrap() = wrong;
        };
        assert_eq!(found_in_events(&HONEST, misname), [Malformed]);
    }
}

#[test]
fn rejects_any_refusal_but_503() {
    let refused =
        |status| found_in_events(&HONEST, |events| events.push(Event::Refused { at: at(9), root: 0, status }));
    assert_eq!([503, 500, 401].map(refused), [vec![], vec![Malformed], vec![Malformed]]);
}

#[test]
fn rejects_a_change_of_queries_that_no_root_ever_takes() {
    assert_eq!(
        found_in_events(&HONEST, |events| events.insert(0, Event::Changing { name: "warm".into() })),
        [Progress]
    );
}

#[test]
fn rejects_a_row_that_contradicts_itself_in_any_one_answer() {
    for second in 31..=34 {
        assert_eq!(found(|run| run.rows("mean", second..=second).for_each(|row| row.settled = true)), [Bound]);
        assert_eq!(found(|run| run.rows("warm", second..=second).for_each(|row| row.high = Some(99.0))), [Bound]);
    }
}

#[test]
fn rejects_a_hub_that_is_unknown_or_not_given() {
    assert_eq!(found(|run| run.frames[33].throttled = Some(vec!["h9".into()])), [Malformed]);
    assert_eq!(found(|run| run.frames[30].throttled = None), [Malformed]);
    assert!(found(|run| run.frames[33].sources[0].hub = None).contains(&Malformed));
}

#[test]
fn rejects_a_hub_that_the_data_cannot_have_come_through() {
    let without_h1 = |to| {
        found(|run| {
            run.outages.push(Outage { node: "h1".into(), fault: Fault::CutFromRoots, from: at(120), to: at(to) })
        })
    };
    // The answer at 122 s is the first to cover anything that was logged after the cut.
    assert_eq!([122, 123].map(without_h1), [vec![], vec![Coverage]]);
}

#[test]
fn a_wrong_clock_excuses_wrong_times_while_it_lasts_and_never_staleness() {
    assert_eq!(found(|run| run.outages[0].fault = Fault::Clock), [Progress]);
    let logged_early = |second| {
        found(|run| {
            run.outages.push(Outage { node: "d1".into(), fault: Fault::Clock, from: at(40), to: at(50) });
            run.sent[0].mistimed.push((at(second), at(second - 5)));
        })
    };
    assert_eq!([30, 45, 100].map(logged_early), [vec![Clock], vec![], vec![Clock]]);
}

#[test]
fn throttling_excuses_only_its_own_hubs_depots_and_is_counted() {
    let throttle = |hub: &str| {
        let mut run = HONEST.clone();
        run.outages.remove(0);
        run.ingress.fill(80);
        run.frames.iter_mut().for_each(|frame| frame.throttled = Some(vec![hub.into()]));
        run.judge()
    };
    assert_eq!(throttle("h2").violations.total(), 1);
    let verdict = throttle("h1");
    assert_eq!((verdict.violations.total(), verdict.answers_while_well), (0, 0));
    // Progress is owed from 30 s to 151 s, but for 32 s to d4. d2 is stale from 46 s to 61 s.
    assert_eq!(
        verdict.excuses,
        Excuses { owed: 4 * 122 - 32, waived: 2 * 122, unfounded: 0, used: 16, used_by_home: 0 }
    );
}

#[test]
fn the_age_of_coverage_counts_a_wait_that_ends_in_another_fault() {
    let mut run = HONEST.clone();
    run.outages[0].from = at(58);
    assert_eq!(run.judge().timing.coverage_age(), 18_999, "d2 is covered to 39 s until it is cut off");
}

#[test]
fn a_disk_that_is_lost_with_its_hub_excuses_no_wait_for_a_neighbour() {
    let mut run = HONEST.clone();
    let waiting = Source { stale: true, ..run.frames[99].sources[3].clone() };
    run.frames[100..145].iter_mut().for_each(|frame| frame.sources[3] = waiting.clone());
    let kill = |(node, to): (&str, Ms)| Outage { node: node.into(), fault: Fault::Kill, from: at(95), to: at(to) };
    run.outages.extend([("h2", 97), ("d3", 140)].map(kill));
    let verdict = run.judge();
    assert_eq!(verdict.timing.coverage_age(), 51_005, "d4 is covered to 94 s until 145 s");
    assert!(verdict.violations.to_string().contains("d4 of h2 has had a path for 30 s"));
}

#[test]
fn rejects_a_depot_passed_off_as_lost_and_a_count_that_a_lost_one_cannot_have_had() {
    assert_eq!(found(|run| run.sent[0].inferred = true), [HiddenStale]);
    let miscount = |run: &mut Run| (run.sent[1].inferred, run.frames[62].sources[1].readings) = (true, 123);
    assert!(found(miscount).contains(&Count));
}

#[test]
fn rejects_a_system_that_marks_everything_stale() {
    let all_stale =
        |run: &mut Run| run.frames.iter_mut().flat_map(|frame| &mut frame.sources).for_each(|it| it.stale = true);
    let found = found(all_stale);
    assert!(found.contains(&WronglyStale) && found.contains(&Progress));
}
