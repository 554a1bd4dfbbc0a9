//! What one command costs, in counts of work, as a depot's history grows tenfold.

use tiertrack_protocol::{Selector, Tuning};
use tiertrack_query::{
    Catalog, Evaluator, Fleet, FleetDepot, FleetHub, FleetSensor, Floor, MemoryLog, QueryText, RuleText, RunEnd,
    RunProof,
};

use super::*;
use crate::{Change, Command};

const T: Time = 1_800_000_000_000;
const NOW: Time = T + 100_000;

fn assert_linear(size: usize, cost: impl Fn(usize) -> usize) {
    let [small, large] = [size, 10 * size].map(cost);
    println!("{small} at {size}, and {large} at ten times that");
    assert!(small >= size && large <= 15 * small);
}

fn rule(held_for: &str) -> RuleText {
    RuleText { when: "value > 8".into(), held_for: held_for.into(), ..RuleText::default() }
}

fn fleet(sensors: usize, kind: &str) -> Fleet {
    let sensor = |no| FleetSensor { name: format!("s{no}"), depot: "d".into(), labels: vec![kind.into()] };
    Fleet {
        hubs: vec![FleetHub { name: "h".into(), address: None }],
        depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: vec![] }],
        sensor_labels: vec!["kind".into()],
        sensors: (0..sensors).map(sensor).collect(),
        ..Fleet::default()
    }
}

fn founded(sensors: usize) -> State {
    let catalog = Catalog::found(&fleet(sensors, "fridge"), &Default::default()).unwrap();
    let (mut state, catalog) = (State::default(), catalog.with_rules(&[("r".into(), rule("1m"))].into()).unwrap());
    state.apply(Command::Found { catalog: catalog.into(), tuning: Tuning::default(), admin: [0; 32], time: T });
    state.ticked_at = Some(NOW);
    state
}

fn change(state: &mut State, change: Change) {
    state.apply(Command::Admin { who: "shift".into(), time: NOW, change });
}

/// Returns its cost.
fn report(state: &mut State, events: impl Iterator<Item = ExcursionEvent>) -> usize {
    let (before, version) = (state.cursor(0), state.catalog.version);
    let cursor = &mut state.depots[0].reported.cursor;
    (cursor.time, cursor.fleet, cursor.version) = (before.time.max(NOW) + 1000, version, version);
    work::take();
    state.take_excursions(0, before, &Vec::from_iter(events));
    work::take()
}

fn event(rule: RuleId, stage: Stage) -> ExcursionEvent {
    ExcursionEvent { rule, at: T + 1000, stage, extremes: Some(Extremes::of(9000)), ..ExcursionEvent::default() }
}

/// A restatement for each of so many quarters of an hour, long ago.
fn restated(rule: RuleId, count: usize, has_run: bool) -> impl Iterator<Item = ExcursionEvent> {
    (0..count as Time).map(|no| T / 2 + 900_000 * no).flat_map(move |start| {
        let run = Stage::Run { start, end: RunEnd::At(start + 300_000), proof: RunProof::Sure };
        let heading = Stage::Restated { from: start, to: start + 600_000, is_split: false };
        [heading].into_iter().chain(has_run.then_some(run)).map(move |stage| event(rule, stage))
    })
}

fn standing(state: &State) -> impl Iterator<Item = &Excursion> {
    state.excursions.newest_first(None, false).map(|it| it.1).filter(|it| !it.is_withdrawn())
}

#[test]
fn withdrawing_excursions_and_bringing_them_back_costs_no_more_than_their_number() {
    assert_linear(200, |count| {
        let mut state = founded(1);
        let costs = [true, false, true].map(|has_run| {
            let cost = report(&mut state, restated(0, count, has_run));
            assert_eq!(standing(&state).count(), if has_run { count } else { 0 });
            cost
        });
        costs.into_iter().sum()
    });
}

#[test]
fn excursions_from_before_a_break_are_not_passed_over_for_each_later_one() {
    assert_linear(200, |count| {
        let mut state = founded(1);
        report(&mut state, restated(0, count, true));
        state.depots[0].reported.cursor.broke_at = Some(T);
        report(&mut state, restated(0, count, false))
    });
}

/// Both versions of the rule tell of every run.
fn backlog_under_an_edit(count: usize, is_history: bool) -> usize {
    let mut state = founded(1);
    change(&mut state, Change::PutRule { name: "r".into(), text: rule("2m") });
    let of_rule = |rule| restated(rule, count, true).chain(is_history.then(|| event(rule, Stage::History)));
    let cost = report(&mut state, of_rule(0).chain(of_rule(1)));
    assert_eq!(Vec::from_iter(standing(&state).map(|it| it.is_imported)), vec![is_history; count]);
    cost
}

#[test]
fn a_backlog_under_two_versions_of_a_rule_costs_no_more_than_its_excursions() {
    assert_linear(200, |count| backlog_under_an_edit(count, false));
}

#[test]
fn an_import_under_two_versions_of_a_rule_costs_no_more_than_its_excursions() {
    assert_linear(100, |count| backlog_under_an_edit(count, true));
}

/// Each sensor has one excursion, in a spell of its own. Under an edit, those wait for the end of the report.
#[test]
fn spells_that_are_told_once_explain_each_sensors_excursions_and_cost_no_more_than_those() {
    for is_edited in [false, true] {
        assert_linear(50, |size| {
            let (mut state, spell) = (founded(size), |no: SensorNo| T / 2 + 900_000 * Time::from(no));
            is_edited.then(|| change(&mut state, Change::PutRule { name: "r".into(), text: rule("2m") }));
            let (sensors, of) = (0..size as SensorNo, |sensor, stage| ExcursionEvent { sensor, ..event(0, stage) });
            let runs = sensors.clone().flat_map(|sensor| {
                restated(0, size, true).skip(2 * usize::from(sensor)).take(2).map(move |it| of(sensor, it.stage))
            });
            let explained = |from| of(0, Stage::Explained { from, to: from + 1000, until: from + 400_000 });
            let others = sensors.clone().skip(1).map(|sensor| of(sensor, Stage::Likewise(size as u32)));
            let cost = report(&mut state, runs.chain(sensors.clone().map(spell).map(explained)).chain(others));
            let expected = sensors.rev().map(|no| (Some(spell(no) + 400_000), true));
            assert!(standing(&state).map(|it| (it.explained_until, it.is_explained)).eq(expected));
            cost
        });
    }
}

/// Each of so many sensors has ten alerts, and only those of the first lie within a maintenance.
fn settling(sensors: usize, window: impl Fn(usize) -> (Selector, Time)) -> usize {
    let mut state = founded(sensors);
    let first = (Selector::from_iter([("sensor", "s0")]), T);
    for (no, (labels, from)) in (1..sensors).map(window).chain([first]).enumerate() {
        let (id, note, by) = (no.to_string(), "x".into(), String::new());
        let window = MaintenanceWindow { id, labels, from, to: from + 200_000, note, by, at: 0 };
        change(&mut state, Change::Maintain(Maintenance::Add(window.into())));
    }
    let found = |no: Time| event(0, Stage::Found { start: T + 100 * no, end: RunEnd::At(T + 100 * no + 50) });
    let of_sensor = |sensor| (0..10).map(move |no| ExcursionEvent { sensor, ..found(no) });
    report(&mut state, (0..sensors as SensorNo).flat_map(of_sensor));
    state.tidy_excursions(NOW);
    let cost = work::take();
    assert_eq!(state.pages().owed(NOW).count(), 10 * (sensors - 1));
    cost
}

#[test]
fn an_alert_is_matched_only_against_its_own_sensors_maintenances() {
    let labels = |no| Selector::from_iter([("kind", "fridge"), ("sensor", &*format!("s{no}"))]);
    assert_linear(100, |sensors| settling(sensors, |no| (labels(no), NOW - 1000)));
}

#[test]
fn an_alert_is_not_matched_against_maintenances_that_are_yet_to_come() {
    let nightly = |no| (Selector::from_iter([("kind", "fridge")]), NOW + 86_400_000 * no as Time);
    assert_linear(100, |sensors| settling(sensors, nightly));
}

#[test]
fn compiling_a_rule_or_a_query_costs_no_more_than_the_relabels() {
    assert_linear(20, |relabels| {
        let mut state = founded(3);
        (0..relabels).for_each(|no| change(&mut state, Change::ApplyFleet(fleet(3, ["a", "b"][no % 2]).into())));
        let text = RuleText { when: "kind <> 'c' AND value > 8".into(), ..rule("1m") };
        change(&mut state, Change::PutRule { name: "other".into(), text });
        let sql = "SELECT kind, count(*) FROM readings WHERE previous = 0 GROUP BY kind".into();
        let text = QueryText { sql, every: Some("1h".into()), ..QueryText::default() };
        change(&mut state, Change::PutQuery { name: "q".into(), text });
        work::take();
        let layout = state.catalog.compiler().layout(0);
        assert!(layout.sensors.len() == 3 * (relabels + 1) && !layout.measures.is_empty());
        Evaluator::at(&MemoryLog::new(), layout.into(), Floor::NONE, T).unwrap();
        work::take()
    });
}
