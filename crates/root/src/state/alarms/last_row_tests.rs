//! Whole rounds of the judge, for a sliding row whose only sensor leaves.

use serde_json::{Value, json};
use tiertrack_protocol::Tuning;
use tiertrack_query::{Catalog, Cell, Fleet, FleetDepot, FleetHub, FleetSensor, Key, Millis, QueryText, Span, Time};

use super::{ALARM_MEMORY, Trouble, Verdicts};
use crate::alarms::{Judge, Sign, StateAccess, Surroundings};
use crate::{Change, Command, ReadSnapshot, Selection, SelectionError, State};

const DAY: Millis = 86_400_000;
const START: Time = 20_000 * DAY;

struct Leader {
    state: State,
    time: Time,
}

impl StateAccess for Leader {
    fn read<T>(&self, look: impl FnOnce(&State) -> T) -> T {
        look(&self.state)
    }

    fn snapshot(&self, state: &State, selection: &Selection) -> Result<ReadSnapshot, SelectionError> {
        state.read_snapshot(selection, self.time, &[])
    }

    fn time(&self) -> Time {
        self.time
    }
}

struct Story {
    leader: Leader,
    judge: Judge,
    aggregate: &'static str,
    critical_alarms: usize,
}

fn fleet(sensors: &[&str]) -> Fleet {
    let sensor = |&name: &&str| FleetSensor { name: name.into(), depot: "d".into(), labels: vec![] };
    Fleet {
        hubs: vec![FleetHub { name: "h".into(), address: None }],
        depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: vec![] }],
        sensors: sensors.iter().map(sensor).collect(),
        ..Fleet::default()
    }
}

fn query(aggregate: &str, alarm: Value) -> QueryText {
    let sql = format!("SELECT sensor, {aggregate}(value) FROM readings GROUP BY sensor");
    serde_json::from_value(json!({"sql": sql, "every": "1d", "over": "30d", "within": 0, "alarm": alarm})).unwrap()
}

impl Story {
    fn new(aggregate: &'static str, alarm: Value) -> Story {
        let catalog = Catalog::found(&fleet(&["s"]), &[("q".into(), query(aggregate, alarm))].into()).unwrap().into();
        let (mut state, time) = (State::default(), START - 100 * DAY);
        state.apply(Command::Found { catalog, tuning: Tuning::default(), admin: [0; 32], time });
        state.timeline.covered(0, time);
        Story { leader: Leader { state, time: START }, judge: Judge::default(), aggregate, critical_alarms: 0 }
    }

    /// One reading is entered for a day, counted from the start.
    fn enter(&mut self, day: i64, degrees: i128) {
        let (value, count) = (degrees * 1000, (self.aggregate == "avg").into());
        let key = Key { id: Cell { query: 0, group: 0 }, window: Some(START + day * DAY) };
        self.leader.state.enter(key, Span { low: value, high: value, count });
    }

    fn change(&mut self, change: Change) {
        self.leader.state.apply(Command::Admin { who: String::new(), time: self.leader.time, change });
    }

    fn retire(&mut self) {
        self.leader.time += 1000;
        self.change(Change::ApplyFleet(fleet(&[]).into()));
    }

    /// Judges for longer than any patience, from this much later. Returns how many critical alarms there have been.
    fn judge_after(&mut self, wait: Millis) -> usize {
        self.leader.time += wait;
        for _ in 0..15 {
            self.leader.time += 5000;
            self.round();
        }
        self.critical_alarms
    }

    fn round(&mut self) {
        let (name, roots, clocks) = Default::default();
        let around = Surroundings { name, roots, clocks, certificate_warning: 0, undelivered: Sign::Unknown };
        let verdicts = self.judge.round(&self.leader, &around).unwrap();
        self.critical_alarms += verdicts.raise.iter().filter(|it| matches!(it.0, Trouble::Breached(_))).count();
        let paged = self.leader.state.alarms.alerts().map(|(it, episode)| (it.clone(), episode.alert.noticed_at));
        self.leader.state.take_verdicts(Verdicts { paged: paged.collect(), ..verdicts });
    }
}

#[test]
fn a_breach_that_is_entered_after_its_sensor_has_left_is_raised_once() {
    for aggregate in ["avg", "sum", "max"] {
        let mut story = Story::new(aggregate, json!({"above": 5}));
        story.retire();
        assert_eq!(story.judge_after(0), 0);
        story.enter(-1, 9);
        assert_eq!([0, DAY, 2 * ALARM_MEMORY].map(|wait| story.judge_after(wait)), [1; 3], "{aggregate}");
        assert!(
            story.leader.state.alarms.latest.keys().all(|it| !matches!(it, Trouble::Breached(_))),
            "it is forgotten"
        );
    }
}

#[test]
fn a_mean_that_passes_its_limit_only_as_its_readings_slide_away_raises_nothing() {
    let mut story = Story::new("avg", json!({"above": 5}));
    story.enter(-28, -9);
    story.enter(-1, 9);
    story.retire();
    assert_eq!([0, 5 * DAY].map(|wait| story.judge_after(wait)), [0; 2]);
}

#[test]
fn an_alarm_that_stands_when_its_sensor_leaves_is_not_raised_again_however_much_is_forgotten() {
    let mut story = Story::new("max", json!({"above": 5}));
    story.enter(-1, 9);
    assert_eq!(story.judge_after(0), 1);
    story.retire();
    assert_eq!(story.judge_after(0), 1);
    story.leader.state.alarms.history.clear();
    assert_eq!([2 * ALARM_MEMORY, ALARM_MEMORY].map(|wait| story.judge_after(wait)), [1; 2]);
}

#[test]
fn nor_is_it_after_an_upgrade() {
    let mut story = Story::new("max", json!({"above": 5}));
    story.enter(-1, 9);
    story.judge_after(0);
    story.retire();
    story.judge_after(0);
    story.leader.state.alarms.reported.clear();
    story.leader.state.end_release_0_5();
    assert_eq!(story.judge_after(0), 1);
}

#[test]
fn nor_is_it_if_the_sensor_leaves_during_a_round() {
    let mut story = Story::new("max", json!({"above": 5}));
    story.enter(-1, 9);
    assert_eq!(story.judge_after(0), 1);
    story.retire();
    story.leader.time -= 100;
    story.round();
    assert_eq!(story.judge_after(0), 1);
}

#[test]
fn an_alarm_whose_row_has_since_been_within_its_limit_hides_no_late_breach() {
    let mut story = Story::new("avg", json!({"above": 5}));
    story.enter(-2, 9);
    assert_eq!(story.judge_after(0), 1);
    story.enter(-1, -9);
    assert_eq!(story.judge_after(0), 1);
    story.retire();
    assert_eq!(story.judge_after(0), 1);
    story.enter(0, 30);
    assert_eq!(story.judge_after(0), 2);
}

#[test]
fn another_number_of_limits_raises_no_alarm_again_but_one_for_the_other_side_tells_nothing() {
    let (above, both, below) = (json!({"above": 5}), json!({"above": 5, "below": 2}), json!({"below": 10}));
    for (old, new, expected) in [(&above, &both, 1), (&both, &above, 1), (&below, &both, 2)] {
        let mut story = Story::new("max", old.clone());
        story.enter(-1, 9);
        story.judge_after(0);
        story.retire();
        story.judge_after(0);
        story.change(Change::PutQuery { name: "q".into(), text: query("max", new.clone()) });
        assert_eq!(story.judge_after(0), expected, "from {old} to {new}");
    }
}
