//! What a restatement does to a page's wait and to an excursion's limit. Times are in seconds.

use tiertrack_query::{Limit, RuleText, RunEnd, RunProof, Stage};

use super::paging_tests::{at, change, event, founded, report};
use super::*;
use crate::Change;

/// Its rule is the second.
fn under(when: &str, held_for: &str) -> State {
    let (mut state, text) =
        (founded(), RuleText { when: when.into(), held_for: held_for.into(), ..RuleText::default() });
    change(&mut state, 1, Change::PutRule { name: "other".into(), text });
    state
}

fn restate(state: &mut State, second: Time, end: RunEnd, proof: RunProof, [min, max]: [i64; 2]) {
    state.ticked_at = Some(at(second));
    let stages =
        [Stage::Restated { from: at(10), to: Time::MAX, is_split: false }, Stage::Run { start: at(10), end, proof }];
    let told = |stage| ExcursionEvent { rule: 1, extremes: Some(Extremes { min, max }), ..event(second, stage) };
    report(state, 0, second, &stages.map(told));
}

/// The first second from this one at which it pages, and the one that its escalation counts from.
fn first_page(state: &State, from: Time) -> (Time, Time) {
    let page = |second| state.pages().owed(at(second)).next().map(|it| (second, (it.2.since - at(0)) / 1000));
    (from..1000).find_map(page).unwrap()
}

#[test]
fn a_thin_run_waits_only_for_what_it_lacks_and_escalates_from_its_first_page() {
    for (proof, due) in [(RunProof::Thin, 320), (RunProof::ThinBy(10), 210), (RunProof::ThinBy(500), 320)] {
        let mut state = under("value > 8", "2m");
        restate(&mut state, 200, RunEnd::Open, proof, [9000; 2]);
        assert_eq!(first_page(&state, 200), (due, due), "{proof:?}");
    }
}

#[test]
fn late_readings_shorten_a_wait_and_never_prolong_it() {
    for (second, proof, due) in [
        (230, RunProof::Sure, 230),
        (230, RunProof::ThinBy(5), 235),
        (250, RunProof::ThinBy(100), 300),
        (400, RunProof::Sure, 300),
    ] {
        let mut state = under("value > 8", "2m");
        restate(&mut state, 200, RunEnd::Open, RunProof::ThinBy(100), [9000; 2]);
        restate(&mut state, second, RunEnd::Open, proof, [9000; 2]);
        assert_eq!(first_page(&state, second), (due.max(second), due), "{proof:?}");
    }
}

#[test]
fn an_excursion_names_a_limit_that_it_is_still_past() {
    let mut state = under("value < 2 OR value > 8", "5s");
    let mut limit_with = |second, extremes| {
        restate(&mut state, second, RunEnd::At(at(90)), RunProof::Sure, extremes);
        state.excursions.newest_first(None, false).next().unwrap().1.limit
    };
    let (above, below) = (Limit { is_upper: true, value: 8000 }, Limit { is_upper: false, value: 2000 });
    assert_eq!(limit_with(100, [-3000, 9000]), Some(above));
    assert_eq!(limit_with(110, [-3000, -3000]), Some(below));
    assert_eq!(limit_with(120, [-3000, 9000]), Some(below));
}
