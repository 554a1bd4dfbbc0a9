//! A rule is changed while its depot has yet to tell all of the one before.

use tiertrack_protocol::{Cursor, Tuning};
use tiertrack_query::{
    Catalog, ExcursionEvent, Extremes, Fleet, FleetDepot, FleetHub, FleetSensor, RuleId, RuleText, RunEnd, Stage, Time,
};

use crate::{Change, Command, State};

/// Rules 0 and 1 are put under one name, by versions 1 and 2.
fn edited() -> State {
    let fleet = Fleet {
        hubs: vec![FleetHub { name: "h".into(), address: None }],
        depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: vec![] }],
        sensors: vec![FleetSensor { name: "s".into(), depot: "d".into(), labels: vec![] }],
        ..Fleet::default()
    };
    let (mut state, catalog) = (State::default(), Catalog::found(&fleet, &[].into()).unwrap().into());
    state.apply(Command::Found { catalog, tuning: Tuning::default(), admin: [0; 32], time: 0 });
    for (time, when) in [(20_000, "value > 8"), (40_000, "value > 7")] {
        let text = RuleText { when: when.into(), held_for: "5s".into(), ..RuleText::default() };
        state.apply(Command::Admin { who: String::new(), time, change: Change::PutRule { name: "hot".into(), text } });
    }
    state
}

fn at(time: Time) -> Cursor {
    Cursor { time, version: 2, ..Cursor::default() }
}

/// Takes a report of open runs, each with its rule, its start and the log time that confirmed it. Returns each listed rule, start and cut.
fn report(state: &mut State, cursor: Cursor, runs: &[(RuleId, Time, Time)]) -> Vec<(RuleId, Time, bool)> {
    let event = |&(rule, start, at): &(RuleId, Time, Time)| {
        let (stage, extremes) = (Stage::Found { start, end: RunEnd::Open }, Some(Extremes::of(9000)));
        ExcursionEvent { rule, sensor: 0, at, stage, extremes }
    };
    let before = std::mem::replace(&mut state.depots[0].reported.cursor, cursor);
    state.take_excursions(0, before, &Vec::from_iter(runs.iter().map(event)));
    state.excursions.newest_first(None, false).map(|(id, it)| (id.rule, it.start(id), it.is_cut)).collect()
}

#[test]
fn a_cut_run_is_no_repeat_of_one_whose_start_may_yet_move() {
    let mut state = edited();
    report(&mut state, Cursor { looking_back: Some(0), ..at(50_000) }, &[(1, 10_000, 45_000)]);
    report(&mut state, Cursor { looking_back: Some(1), ..at(52_000) }, &[(0, 10_000, 21_000)]);
    assert_eq!(report(&mut state, at(54_000), &[(1, 5000, 45_000)]), [(0, 10_000, true), (1, 5000, false)]);
}

/// Its disk was full when it first said so, and it logged that it had heard only at 60 s.
#[test]
fn a_rule_lists_nothing_from_after_the_end_that_its_depot_reported_during_the_look_back() {
    let mut state = edited();
    for time in [42_000, 60_000] {
        report(&mut state, Cursor { looking_back: Some(0), ..at(time) }, &[]);
    }
    assert_eq!(report(&mut state, at(62_000), &[(0, 10_000, 60_000)]), []);
}

#[test]
fn a_run_that_is_first_told_of_under_a_former_id_waits_for_the_cut_of_its_twin() {
    let (mut state, runs) = (edited(), [(0, 10_000, 21_000), (1, 30_000, 39_000), (1, 10_000, 39_000)]);
    assert_eq!(report(&mut state, Cursor { ending: Some(2), ..at(39_500) }, &runs), [(0, 10_000, false)]);
    assert_eq!(report(&mut state, at(42_000), &[]), [(1, 10_000, false), (0, 10_000, true)]);
    assert_eq!(Vec::from_iter(state.excursions.open().map(|id| id.start)), [30_000]);
}

/// Restored roots get in one report what had come in two. The later rule's `for` is met sooner.
#[test]
fn a_run_that_a_rule_confirmed_while_in_force_is_listed_under_it_whatever_its_replacement_finds_sooner() {
    let runs = [(1, 30_000, 35_000), (0, 30_000, 36_000)];
    assert_eq!(report(&mut edited(), at(50_000), &runs), [(1, 30_000, false), (0, 30_000, true)]);
}

#[test]
fn a_run_that_outlasts_two_edits_and_ends_in_one_report_has_its_ids_in_the_order_of_the_edits() {
    let mut state = edited();
    let text = RuleText { when: "value > 6".into(), held_for: "5s".into(), ..RuleText::default() };
    let change = Change::PutRule { name: "hot".into(), text };
    state.apply(Command::Admin { who: String::new(), time: 60_000, change });
    let events =
        [(35_000, Stage::Confirmed(30_000), 0..3), (70_000, Stage::Ended(70_000), 2..3)].map(|(at, stage, rules)| {
            rules.map(move |rule| ExcursionEvent { rule, sensor: 0, at, stage, extremes: Some(Extremes::of(9000)) })
        });
    let before = std::mem::replace(&mut state.depots[0].reported.cursor, Cursor { version: 3, ..at(80_000) });
    state.take_excursions(0, before, &Vec::from_iter(events.into_iter().flatten()));
    let listed = state.excursions.newest_first(None, false).map(|(id, it)| (id.rule, it.ordinal, it.is_cut));
    assert_eq!(Vec::from_iter(listed), [(2, 2, false), (1, 1, true), (0, 0, true)]);
}

/// A run outlasts two edits under an earlier release, and then ends. Its depot sends all that again, and may be past the end of the
/// earlier rules only in its next report. Returns each listed rule with its ordinal.
fn ordinals_after_two_edits(ending: Option<tiertrack_query::Version>) -> Vec<(RuleId, u32)> {
    let mut state = edited();
    state.place_rules_by_time(&[40_000]);
    let text = RuleText { when: "value > 6".into(), held_for: "5s".into(), ..RuleText::default() };
    let change = Change::PutRule { name: "hot".into(), text };
    state.apply(Command::Admin { who: String::new(), time: 60_000, change });
    state.place_rules_by_time(&[60_000]);
    let event = |rule, at, stage| ExcursionEvent { rule, sensor: 0, at, stage, extremes: Some(Extremes::of(20_000)) };
    let confirmed = (0..).zip([35_000, 40_001, 60_001]).map(|(rule, at)| event(rule, at, Stage::Confirmed(30_000)));
    let events = Vec::from_iter(confirmed.chain((0..3).map(|rule| event(rule, 70_000, Stage::Ended(70_000)))));
    for (time, ending, events) in [(80_000, ending, &events[..]), (82_000, None, &[])] {
        let cursor = Cursor { version: 3, ending, ..at(time) };
        let before = std::mem::replace(&mut state.depots[0].reported.cursor, cursor);
        state.take_excursions(0, before, events);
    }
    state.excursions.newest_first(None, false).map(|(id, it)| (id.rule, it.ordinal)).collect()
}

#[test]
fn a_run_that_outlasted_two_edits_of_an_earlier_release_keeps_its_ids_if_one_report_has_it_all() {
    assert_eq!(ordinals_after_two_edits(None), [(2, 2), (1, 1), (0, 0)]);
}

#[test]
fn an_upgrade_keeps_the_ids_of_a_run_that_outlasted_two_edits() {
    let listed = ordinals_after_two_edits(Some(2));
    assert_eq!(listed.len(), 3);
    assert_eq!(listed, [(2, 2), (1, 1), (0, 0)], "their ids are swapped");
}
