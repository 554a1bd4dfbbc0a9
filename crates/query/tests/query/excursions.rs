//! Excursions, against their definition written out over whole runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use tiertrack_query::{
    Batch, Catalog, Evaluator, Events, ExcursionEvent, ExcursionFinder, Extremes, Floor, Layout, Log, Logged, LookBack,
    MemoryLog, Monitor, Queries, Reading, Record, Relabels, RuleText, RunEnd, RunProof, STRETCH, Sensor, SensorNo,
    Stage, Time,
};

use crate::random::{self, History, SENSORS_EACH};
use crate::{DEPOTS, SENSORS, fleet, look_back};

/// By sensor and start: the end, and the extremes.
type Found = BTreeMap<(SensorNo, Time), (Option<Time>, Extremes)>;

fn rule(when: &str, held_for: &str) -> RuleText {
    RuleText { when: when.into(), held_for: held_for.into(), ..RuleText::default() }
}

fn catalog() -> Catalog {
    Catalog::found(&fleet(&DEPOTS, &SENSORS), &Queries::new()).unwrap()
}

/// The events up to `time` of monitors that are new to a depot.
fn backfill(log: &dyn Log, monitors: &[Monitor], floor: Floor, time: Time, aim: u64) -> Vec<ExcursionEvent> {
    let (sensors, mut monitors) = (vec![Sensor::default(); SENSORS_EACH], monitors.to_vec());
    monitors.iter_mut().for_each(|monitor| monitor.terms.born = 1);
    let layout = Arc::new(Layout { version: 1, sensors: sensors.into(), monitors, ..Layout::default() });
    let present = Evaluator::at(log, layout.looked_back_to(0), floor, time).unwrap();
    look_back::finish(&mut LookBack::new(log, &present, &layout, 0).unwrap(), log, (&present, &layout), aim).1
}

fn monitor() -> impl Strategy<Value = Monitor> {
    let when = select(&["value > 0", "value <> 1", "previous >= 0", "value BETWEEN -3 AND 8 OR previous > 8"][..]);
    (
        when,
        select(&["5s", "12s", "70s"][..]),
        any::<bool>(),
        select(&[None, None, Some(1000), Some(30_000)][..]),
        proptest::option::of(random::time()),
    )
        .prop_map(|(when, held_for, is_periodic, uploads_every, since)| {
            let mut monitor =
                catalog().with_rules(&[("r".into(), rule(when, held_for))].into()).unwrap().monitors(0).remove(0);
            monitor.terms.since = since;
            Monitor { is_periodic, uploads_every, sensors: (0..SENSORS_EACH as SensorNo).collect(), ..monitor }
        })
}

fn by_definition(history: &History, monitor: &Monitor, floor: Floor, time: Time) -> Found {
    let held_for = monitor.terms.held_for;
    let mut found = Found::new();
    for &sensor in &monitor.sensors {
        let all = history.0.iter().flat_map(|(logged_at, batch)| batch.iter().map(move |it| (*logged_at, it)));
        let own = all.filter(|(at, it)| it.sensor == sensor && *at <= time && floor.admits(*at, it.time));
        let own: Vec<_> = own.map(|(logged_at, it)| Logged { logged_at, time: it.time, value: it.value }).collect();
        let holds = |at: &usize| monitor.predicate.holds(own[*at], at.checked_sub(1).map(|at| own[at]));
        let places: Vec<_> = (0..own.len()).filter(holds).collect();
        for run in places.chunk_by(|a, b| a + 1 == *b) {
            let (first, last, end) = (own[run[0]], own[run[run.len() - 1]], own.get(run[run.len() - 1] + 1));
            let deadline = first.logged_at + held_for;
            let due = |at: usize| monitor.uploads_every.map_or(deadline, |wait| deadline.max(own[at].logged_at) + wait);
            let due = |at: usize| due(at).max(monitor.terms.since.map_or(Time::MIN, |since| since + 1));
            let shows_it = |it: &Logged| it.time - first.time >= held_for && Some(it.logged_at) > monitor.terms.since;
            // After one of its readings, nothing more is logged until it has stood for long enough.
            let is_left_standing =
                |&at: &usize| own.get(at + 1).map_or(time >= due(at), |next| next.logged_at > due(at));
            let has_stood = end.is_some_and(shows_it) || run.iter().any(is_left_standing);
            let goes_on_after = |since| end.map_or(time > since, |end| end.logged_at > since + 1);
            let awaited_upload = monitor.uploads_every.and(monitor.terms.since).is_some_and(goes_on_after);
            if shows_it(&last)
                || awaited_upload && last.time - first.time >= held_for
                || monitor.is_periodic && has_stood && end.is_none_or(|end| end.time - first.time >= held_for)
            {
                let extremes = run.iter().map(|&at| Extremes::of(own[at].value)).reduce(Extremes::merge).unwrap();
                found.insert((sensor, first.time), (end.map(|end| end.time), extremes));
            }
        }
    }
    found
}

/// Keeps what the root would, and insists that events come in order and once.
fn record(found: &mut Found, events: Vec<ExcursionEvent>, may_repeat: bool) {
    for ExcursionEvent { sensor, stage, extremes, .. } in events {
        let open = found.iter_mut().find(|(key, it)| key.0 == sensor && it.0.is_none()).map(|(_, it)| it);
        match (stage, open) {
            (Stage::Confirmed(start), None) => {
                assert!(found.insert((sensor, start), (None, extremes.unwrap())).is_none())
            }
            // A depot that starts again from its log may not know that it has waited for an upload.
            (Stage::Confirmed(_), Some(open)) if may_repeat => open.1 = open.1.merge(extremes.unwrap()),
            (Stage::Continuing, Some(open)) => open.1 = open.1.merge(extremes.unwrap()),
            (Stage::Ended(end), Some(open)) => *open = (Some(end), open.1.merge(extremes.unwrap())),
            // It is sent in case the sensor has had a period.
            (Stage::Ended(_), None) => {}
            (Stage::Restated { from, .. }, _) => drop(found.remove(&(sensor, from))),
            (Stage::Run { proof: RunProof::IfLonger, .. }, None) => {}
            (Stage::Cut(_), _) => panic!("one log cuts no run"),
            other => panic!("out of turn: {other:?}"),
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    /// At each step the depot may forget everything and start from its log. It hears of a later rule at the first.
    #[test]
    fn every_excursion_is_found_once_however_the_log_is_cut_into_reports(
        history in random::history(),
        monitor in monitor(),
        floor in random::floor(),
        mut steps in vec((random::time(), any::<bool>()), 1..8),
        aim in 1..50_u64,
    ) {
        steps.sort_unstable();
        steps.iter_mut().for_each(|step| step.0 = step.0.max(floor.logged_at));
        steps.push((3_000_000, false));
        let (log, monitors, mut found) = (history.log(), [monitor], Found::new());
        let first = if monitors[0].terms.since.is_some() { steps[0].0 } else { floor.logged_at };
        record(&mut found, backfill(&log, &monitors, floor, first, aim), false);
        let mut finder = ExcursionFinder::at(&log, (&monitors, &Relabels::default()), floor, first, &[])?;
        for (time, forgets) in steps {
            let mut events = Events::default();
            finder.advance(&log, floor, time, u64::MAX, &mut events)?;
            record(&mut found, events.into_list(), monitors[0].uploads_every.is_some());
            finder = ExcursionFinder::at(&log, (&monitors, &Relabels::default()), floor, time, Some(&finder).filter(|_| !forgets).as_slice())?;

            let truth = by_definition(&history, &monitors[0], floor, time);
            prop_assert_eq!(found.keys().collect::<Vec<_>>(), truth.keys().collect::<Vec<_>>());
            for (&(end, extremes), &(true_end, widest)) in found.values().zip(truth.values()) {
                prop_assert_eq!((end, extremes.merge(widest)), (true_end, widest));
                prop_assert!(end.is_none() || extremes == widest);
            }
        }
    }
}

/// One sensor that reads every ten seconds, and is warm from the first of `seconds` until the last.
fn warm_between(seconds: std::ops::Range<Time>) -> (MemoryLog, Vec<Monitor>) {
    let mut log = MemoryLog::new();
    for second in (0..seconds.end + 20).step_by(10) {
        let value = if seconds.contains(&second) { 9000 + second } else { 4000 };
        log.append(second * 1000, 1, &[Reading { sensor: 0, time: second * 1000, value }]).unwrap();
    }
    (log, catalog().with_rules(&[("r".into(), rule("value > 8", "30s"))].into()).unwrap().monitors(0))
}

fn stages(log: &MemoryLog, monitors: &[Monitor], from: Time, to: Time) -> Vec<Stage> {
    let (mut finder, mut events) = (
        ExcursionFinder::at(log, (monitors, &Relabels::default()), Floor::NONE, from, &[]).unwrap(),
        Events::default(),
    );
    finder.advance(log, Floor::NONE, to, u64::MAX, &mut events).unwrap();
    events.into_list().iter().map(|event| event.stage).collect()
}

/// A logger's hourly upload ends on a warm reading, and the next shows that it was warm for five minutes.
#[test]
fn an_upload_that_is_not_yet_due_confirms_no_run() {
    const MINUTE: Time = 60_000;
    let with_next_upload_at = |minute: Time, uploads_every: &str| {
        let mut fleet = fleet(&DEPOTS, &[&format!("logger d1 1h {uploads_every}")]);
        fleet.sensor_labels = vec!["period".into(), "uploads_every".into()];
        let rules = [("r".into(), rule("value > 8", "30m"))].into();
        let monitors = Catalog::found(&fleet, &Queries::new()).unwrap().with_rules(&rules).unwrap().monitors(0);
        let (mut log, at) = (MemoryLog::new(), |minute, value| Reading { sensor: 0, time: minute * MINUTE, value });
        log.append(5 * MINUTE, 1, &[at(0, 4000), at(5, 9000)]).unwrap();
        log.append(minute * MINUTE, 1, &[at(10, 4000), at(15, 4000)]).unwrap();
        stages(&log, &monitors, -1, 1000 * MINUTE).contains(&Stage::Confirmed(5 * MINUTE))
    };
    assert_eq!([65, 95, 96].map(|minute| with_next_upload_at(minute, "1h")), [false, false, true]);
    assert!(with_next_upload_at(65, ""));
}

#[test]
fn a_week_long_excursion_costs_two_events_and_needs_only_the_end_of_the_log() {
    let (mut log, monitors) = warm_between(100..600_000);
    assert_eq!(stages(&log, &monitors, -1, 700_000_000), [Stage::Confirmed(100_000), Stage::Ended(600_000_000)]);
    log.trim(599_000_000).unwrap();
    assert_eq!(stages(&log, &monitors, 599_900_000, 700_000_000), [Stage::Ended(600_000_000)]);
}

#[test]
fn an_excursion_still_ends_if_the_readings_that_confirmed_it_are_damaged() {
    let (mut log, monitors) = warm_between(100..200);
    log.damage(50_000, 180_000);
    assert_eq!(stages(&log, &monitors, 190_000, 300_000), [Stage::Ended(200_000)]);
}

#[test]
fn a_new_rule_looks_back_for_a_day() {
    let (log, mut monitors) = warm_between(100..200_000);
    monitors[0].terms.since = Some(150_000_000);
    let events = backfill(&log, &monitors, Floor::NONE, 150_010_000, STRETCH);
    assert_eq!((events[0].at, events[0].stage), (150_010_000, Stage::Confirmed(150_000_000 - 86_400_000)));
}

#[test]
fn a_new_rules_extremes_are_of_no_reading_before_the_start_that_it_found() {
    const HOUR: Time = 3_600_000;
    let (mut log, mut monitors) = (MemoryLog::new(), warm_between(0..0).1);
    let reading = |hour| Reading { sensor: 0, time: hour * HOUR, value: 9000 + hour };
    // Two days of history are uploaded at once, so all of it was logged since the last checkpoint.
    log.append(48 * HOUR + 1000, 1, &Vec::from_iter((0..48).map(reading))).unwrap();
    log.append(48 * HOUR + 3000, 1, &[reading(48)]).unwrap();
    monitors[0].terms.since = Some(48 * HOUR + 2000);
    let mut found = backfill(&log, &monitors, Floor::NONE, 48 * HOUR + 4000, STRETCH);
    let mut finder =
        ExcursionFinder::at(&log, (&monitors, &Relabels::default()), Floor::NONE, 48 * HOUR + 4000, &[]).unwrap();
    let mut later = Events::default();
    finder.advance(&log, Floor::NONE, 49 * HOUR, u64::MAX, &mut later).unwrap();
    found.extend(later.into_list());
    let found = Vec::from_iter(found.iter().map(|event| (event.stage, event.extremes.unwrap().min)));
    assert_eq!(found, [(Stage::Confirmed(23 * HOUR), 9023), (Stage::Continuing, 9023)]);
}

#[test]
fn a_changed_rule_ends_and_stays_until_it_has_been_reported() {
    let mut catalog = catalog();
    let first = catalog.put_rule("r", &rule("value > 8", "5s"), 100).unwrap();
    let with_unit = RuleText { unit: Some("°C".into()), ..rule("value > 8", "5000ms") };
    assert_eq!(catalog.put_rule("r", &with_unit, 150), Ok(first));
    catalog.put_rule("r", &rule("kind = 'door' AND value = 1", "5s"), 200).unwrap();
    let spans = |catalog: &Catalog| -> Vec<_> {
        catalog.monitors(0).into_iter().map(|it| (it.terms.since, it.terms.ended, it.sensors)).collect()
    };
    assert_eq!(spans(&catalog), [(Some(100), Some(catalog.version), vec![0, 1]), (Some(200), None, vec![1])]);
    catalog.retire_rules(|_, _| false, |_| false);
    assert_eq!(spans(&catalog), [(Some(200), None, vec![1])]);
}

#[test]
fn a_rule_that_matches_no_sensor_is_warned_of() {
    for (when, warnings) in [("line = 'diary' AND value > 8", 1), ("line = 'dairy' AND value > 8", 0)] {
        assert_eq!(catalog().rule_warnings(&rule(when, "5s")).len(), warnings);
    }
}

/// Release 0.4.0 reported past such a run without telling of it.
#[test]
fn a_value_that_has_stood_since_before_its_rule_is_told_of_by_each_sessions_first_step() {
    let mut catalog = catalog();
    catalog.put_rule("r", &rule("value > 0", "5s"), 60_000).unwrap();
    let mut layout = catalog.compiler().layout(0);
    layout.monitors.iter_mut().for_each(|monitor| monitor.is_periodic = true);
    let mut log = MemoryLog::new();
    log.append(1000, 1, &[Reading { sensor: 0, time: 1000, value: 1000 }]).unwrap();
    log.append(61_000, 1, &[Reading { sensor: 1, time: 61_000, value: 1000 }]).unwrap();
    let evaluator = Evaluator::at(&log, layout.into(), Floor::NONE, 90_000).unwrap();
    let told = |is_first| Vec::from_iter(evaluator.events_to_repeat(0, is_first).iter().map(|it| it.stage));
    assert_eq!([true, false].map(told), [vec![Stage::Confirmed(1000)], vec![]]);
}

/// The search for a run in progress takes that reading in, so its value may be among the extremes.
#[test]
fn a_run_that_a_late_reading_shows_begins_with_the_oldest_reading_that_a_gap_leaves() {
    let layout = catalog().with_rules(&[("r".into(), rule("value > 0", "5s"))].into()).unwrap().compiler().layout(0);
    let (mut log, at) = (MemoryLog::new(), |time| Reading { sensor: 0, time, value: 1000 });
    [500, 1000, 10_000, 12_000, 19_000].into_iter().for_each(|time| log.append(time, 1, &[at(time)]).unwrap());
    log.append(19_500, 1, &[Reading { value: -1, ..at(19_500) }]).unwrap();
    log.trim(2000).unwrap();
    let mut evaluator = Evaluator::at(&log, layout.into(), Floor::NONE, 19_500).unwrap();
    let others = vec![Record::Late {
        reading: Reading { value: 2000, ..at(13_000) },
        before: Some(at(12_000)),
        after: at(19_000),
    }];
    log.append_batch(Batch { logged_at: 20_000, boot: 1, readings: Vec::new(), others }).unwrap();
    let events = evaluator.advance(&log, 20_000, usize::MAX, u64::MAX).unwrap().excursions;
    assert_eq!(
        events.last().map(|it| it.stage),
        Some(Stage::Run { start: 1000, end: RunEnd::At(19_500), proof: RunProof::Sure })
    );
}

/// An old disk may still have the log from before its depot's break.
#[test]
fn a_new_rule_reads_no_late_reading_from_before_a_break() {
    let mut catalog = catalog();
    catalog.put_rule("r", &rule("value > 0", "5s"), 25_000).unwrap();
    let (mut log, at) = (MemoryLog::new(), |time| Reading { sensor: 0, time, value: 1000 });
    log.append(9000, 1, &[at(9000)]).unwrap();
    let others = vec![Record::Late { reading: at(8000), before: None, after: at(9000) }];
    log.append_batch(Batch { logged_at: 9500, boot: 1, readings: Vec::new(), others }).unwrap();
    [10_100, 20_000, 30_000].into_iter().for_each(|time| log.append(time, 1, &[at(time)]).unwrap());
    let events = backfill(&log, &catalog.monitors(0), Floor { logged_at: 10_000, time: -1 }, 30_000, STRETCH);
    assert_eq!(events[0].stage, Stage::Confirmed(10_100));
}

#[test]
fn a_new_rule_confirms_a_loggers_run_that_is_long_enough_without_waiting_for_its_next_upload() {
    for is_periodic in [false, true] {
        let mut catalog = catalog();
        catalog.put_rule("r", &rule("value > 0", "5s"), 60_000).unwrap();
        let mut monitor = catalog.compiler().layout(0).monitors.remove(0);
        (monitor.is_periodic, monitor.uploads_every) = (is_periodic, Some(3_600_000));
        let (since, uploaded) = (monitor.terms.since.unwrap(), |time| Logged { logged_at: 9000, time, value: 1000 });
        let confirms = |last, time| monitor.confirms(0, (uploaded(1000), uploaded(last)), time);
        assert_eq!([confirms(6000, since + 1), confirms(5999, since + 1), confirms(6000, since)], [true, false, false]);
    }
}
