//! A late reading, under every kind of aggregate in every kind of window. It must be judged, or be said to be too late for that.

use std::sync::Arc;

use serde_json::{Value, json};
use tiertrack_protocol::Tuning;
use tiertrack_protocol::time::Mono;
use tiertrack_query::{
    Catalog, Evaluator, Fleet, FleetDepot, FleetHub, FleetSensor, Floor, Key, Log, MemoryLog, Reading, Time,
};

use super::expired::Expired;
use super::{Trouble, Verdicts};
use crate::{Command, LeaderClock, State};

/// A second into a window of 10 s.
const NOW: Time = 1_800_000_001_000;
const DAY: Time = 86_400_000;

/// A reading of 30 puts each of them above a half.
const SELECTED: [&str; 12] = [
    "count(*)",
    "count(DISTINCT sensor)",
    "sum(value)",
    "avg(value)",
    "min(value)",
    "max(value)",
    "mkt(value)",
    "avg(value > 8)",
    "percentile_disc(value, 0.5)",
    "sum(value < 0) + sum(value > 8)",
    "max(value) AS peak, count(*) AS readings",
    "mkt(value) AS heat, max(value) AS peak",
];

/// The state once a reading that is this old has been entered.
fn after_reading(selected: &str, window: (&str, Option<&str>), age: Time) -> State {
    after_reading_under((json!({"above": 0.5}), NOW), selected, window, age)
}

/// The network was founded, and its depot first covered, at `born`.
fn after_reading_under(
    (alarm, born): (Value, Time),
    selected: &str,
    (every, over): (&str, Option<&str>),
    age: Time,
) -> State {
    let sql = format!("SELECT {selected} FROM readings WHERE value BETWEEN -50 AND 50");
    let text = json!({"sql": sql, "every": every, "over": over, "within": 1, "alarm": alarm});
    let fleet = Fleet {
        hubs: vec![FleetHub { name: "h".into(), address: None }],
        depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: vec![] }],
        sensors: vec![FleetSensor { name: "s".into(), depot: "d".into(), labels: vec![] }],
        ..Fleet::default()
    };
    let catalog = Catalog::found(&fleet, &[("q".into(), serde_json::from_value(text).unwrap())].into()).unwrap();
    let (mut state, mut log, layout) = (State::default(), MemoryLog::new(), Arc::new(catalog.compiler().layout(0)));
    state.apply(Command::Found { catalog: catalog.into(), tuning: Tuning::default(), admin: [0; 32], time: born });
    state.timeline.covered(0, born);
    let clock = LeaderClock { epoch: 1, mono: Mono::ZERO };
    state.apply(Command::Tick { clock, root: 1, time: NOW, is_behind: false, lacks_time: false });
    state.apply(Command::Alarms(Verdicts { time: NOW, judged: state.unjudged_windows(), ..Verdicts::default() }));

    let mut evaluator = Evaluator::at(&log, layout.clone(), Floor::NONE, NOW - 1).unwrap();
    log.append(NOW, 1, &[Reading { sensor: 0, time: NOW - age, value: 30_000 }]).unwrap();
    let mut expired = Expired::default();
    for (key, span) in evaluator.advance(&log, NOW, usize::MAX, u64::MAX).unwrap().entries {
        for feed in &layout.measures[key.id as usize].feeds {
            let key = Key { id: feed.cell, window: key.window };
            state.enter(key, span);
            state.judge_if_expired(key, span, &mut expired);
        }
    }
    state.raise_expired(expired);
    state
}

fn has_alarm(state: &State) -> bool {
    state.alarms.latest.keys().any(|it| matches!(it, Trouble::TooLate(_) | Trouble::Breached(_)))
}

/// A refusal lists them all.
#[test]
fn every_aggregate_is_in_the_table() {
    let text = serde_json::from_value(json!({"sql": "SELECT nonsense(value) FROM latest", "within": 0})).unwrap();
    let refusal = Catalog::default().put_query("q", &text, NOW).unwrap_err().0.concat();
    let names = Vec::from_iter(refusal.split("; use ").nth(1).unwrap().split(' ').filter_map(|it| it.split_once('(')));
    assert!(names.len() >= 9, "{refusal}");
    for (name, _) in names {
        assert!(SELECTED.iter().any(|it| it.starts_with(&format!("{name}("))), "{name}");
    }
}

#[test]
fn a_late_reading_has_its_window_judged_again() {
    for selected in SELECTED {
        for (every, age) in [("10s", 60_000), ("1h", DAY), ("1d", 3 * DAY), ("1w", 8 * DAY), ("1mo", 32 * DAY)] {
            let runs = after_reading(selected, (every, None), age).unjudged_windows();
            assert!(runs.iter().any(|it| it.query == 0 && it.times.contains(&(NOW - age))), "{selected} every {every}");
        }
    }
}

#[test]
fn a_reading_that_no_row_can_show_raises_an_alarm() {
    let sliding = [("30s", 22_000), ("30s", 60_000), ("20s", 12_000), ("10s", 22_000), ("1h", 3_592_000)];
    for selected in SELECTED {
        for (over, age) in sliding.map(|(over, age)| (Some(over), age)).into_iter().chain([(None, 2 * DAY)]) {
            assert!(has_alarm(&after_reading(selected, ("10s", over), age)), "{selected} over {over:?}, {age} ms late");
        }
        assert!(!has_alarm(&after_reading(selected, ("10s", Some("30s")), 20_000)), "{selected} has it in its row");
    }
}

#[test]
fn the_usual_end_of_a_rows_only_window_is_too_late_only_if_it_proves_a_breach_that_was_missed() {
    let alarms = ["avg(value < 0)", "max(value)"].map(|it| has_alarm(&after_reading(it, ("10s", Some("10s")), 2000)));
    assert_eq!(alarms, [false, true]);
}

#[test]
fn a_reading_that_puts_a_rows_only_window_past_its_limit_just_after_its_end_raises_an_alarm() {
    for selected in SELECTED {
        assert!(has_alarm(&after_reading(selected, ("10s", Some("10s")), 2000)), "{selected} raised nothing");
    }
}

/// The window ends as usual. It began 11 s ago.
#[test]
fn too_few_readings_are_too_late_only_in_a_window_that_its_sensors_were_there_for() {
    let raises = |selected, alarm: Value| {
        [NOW - 6000, NOW - 60_000]
            .map(|born| has_alarm(&after_reading_under((alarm.clone(), born), selected, ("10s", Some("10s")), 2000)))
    };
    assert_eq!(raises("count(*)", json!({"below": 1})), [false; 2], "it is within its limit");
    assert_eq!(raises("count(*)", json!({"below": 15})), [false, true]);
    assert_eq!(raises("20 - count(*)", json!({"above": 5})), [false, true]);
    assert_eq!(raises("avg(value)", json!({"below": 40})), [true; 2], "no missing reading is the cause");
}

/// The sensor `s` is retired for a minute, and one of this name is then added. Says whether too few readings in that minute would be
/// a breach for any group.
fn is_judged_while_away(name: &str) -> bool {
    let mut state = after_reading_under((json!({"below": 3}), NOW - DAY), "count(*)", ("10s", None), 0);
    let text = json!({"sql": "SELECT sensor, count(*) FROM readings GROUP BY sensor", "every": "10s", "within": 0});
    let change = crate::Change::PutQuery { name: "each".into(), text: serde_json::from_value(text).unwrap() };
    state.apply(Command::Admin { who: String::new(), time: NOW, change });
    for (time, names) in [(NOW + 60_000, &[][..]), (NOW + 120_000, &[name])] {
        let sensor = |&name: &&str| FleetSensor { name: name.into(), depot: "d".into(), labels: vec![] };
        let fleet = Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: vec![] }],
            sensors: names.iter().map(sensor).collect(),
            ..Fleet::default()
        };
        state.apply(Command::Admin { who: String::new(), time, change: crate::Change::ApplyFleet(fleet.into()) });
    }
    let snapshot = crate::Reader::default().snapshot(&state, &Default::default(), NOW + 130_000, &[]).unwrap();
    let lifetimes = snapshot.lifetimes(state.catalog.query("each").unwrap().0);
    let is_judged = |start| lifetimes.iter().any(|it| it.presence.was_there(Some(start), Some(start + 10_000)));
    assert!(is_judged(NOW + 29_000));
    is_judged(NOW + 89_000)
}

#[test]
fn no_group_is_judged_between_one_sensors_retirement_and_anothers_addition() {
    assert!(!is_judged_while_away("another"));
}

#[test]
fn nor_is_a_sensor_that_is_brought_back_judged_for_the_windows_that_it_was_away() {
    assert!(!is_judged_while_away("s"), "its absence is a breach");
}
