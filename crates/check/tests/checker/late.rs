//! t2 is warm from 67 s to 77 s. Only the first three of those readings come in order, and the others from 80 s, newest first.

use std::sync::LazyLock;

use tiertrack_check::Ms;
use tiertrack_check::excursions::{Excursions, Listed, Listing, Rule};
use tiertrack_check::sent::Batch;
use tiertrack_check::violation::Kind::{self, *};

use crate::honest::{Run, T2, at, covered_to, log_without};
use crate::{HONEST, LAST, found};

static WARM: LazyLock<Run> = LazyLock::new(|| {
    let mut sent = HONEST.sent.clone();
    let readings = sent[1].batches.iter_mut().flat_map(|batch| &mut batch.taken);
    readings.filter(|it| it.sensor == T2 && (at(67)..at(78)).contains(&it.time)).for_each(|it| it.value = 20.0);
    Run::of(sent)
});

fn listed_from(second: Ms) -> Listed {
    let run = serde_json::json!({"id": "a", "rule": "warm", "sensor": "t2", "depot": "d2", "start": at(second), "end": at(78),
                                 "cut": false, "min": 20, "max": 20});
    serde_json::from_value(run).unwrap()
}

fn under(when: &str) -> Excursions {
    Excursions::of(vec![Rule { name: "warm".into(), when: when.into(), held_for: 5000, unless: None }])
}

fn observe(excursions: &mut Excursions, second: Ms, list: Vec<Listed>) {
    let covered = (0..4).map(|depot| (Some(covered_to(depot, second)), Some(covered_to(depot, second))));
    excursions.observe(Listing::new(at(second) + 10, covered.collect()), list);
}

/// `doctor` is given the list of each tenth second from 70 s.
fn found_with(doctor: impl Fn(Ms, &mut Vec<Listed>, Listed)) -> Vec<Kind> {
    let (run, mut excursions) = (listed_from(67), under("value > 15"));
    for second in (70..=150).step_by(10) {
        let mut list = Vec::from_iter((second > 80).then(|| run.clone()));
        doctor(second, &mut list, run.clone());
        observe(&mut excursions, second, list);
    }
    found(|run| *run = Run { excursions, ..WARM.clone() })
}

#[test]
fn a_run_that_late_readings_complete_is_listed_once_and_not_before_they_come() {
    assert_eq!(found_with(|_, _, _| {}), []);
    assert_eq!(found_with(|_, list, _| list.clear()), [Excursion]);
    assert_eq!(found_with(|second, list, _| list.retain(|_| second > 90)), [Excursion]);
    assert_eq!(found_with(|second, list, run| list.extend((second == 80).then_some(run))), [Excursion]);
    let in_two = |_, list: &mut Vec<Listed>, run: Listed| {
        if !list.is_empty() {
            *list = vec![Listed { id: "b".into(), start: at(73), ..run.clone() }, Listed { end: Some(at(73)), ..run }];
        }
    };
    assert_eq!(found_with(in_two), [Excursion]);
}

/// All but 71 s are warm. That comes late, when the readings on each side of it have been listed as one run.
#[test]
fn a_run_that_a_late_reading_splits_must_be_corrected() {
    let mut sent = WARM.sent.clone();
    let readings = sent[1].batches.iter_mut().flat_map(|batch| &mut batch.taken);
    readings.filter(|it| it.sensor == T2 && it.time == at(71)).for_each(|it| it.value = 3.0);
    let honest = Run::of(sent);
    let found_with = |list: Vec<Listed>| {
        let mut excursions = under("value > 15");
        observe(&mut excursions, 150, list);
        found(|run| *run = Run { excursions, ..honest.clone() })
    };
    let withdrawn = |second| Listed { id: "b".into(), withdrawn: true, end: Some(at(second)), ..listed_from(second) };
    assert_eq!(found_with(vec![listed_from(72), withdrawn(67)]), []);
    assert_eq!(found_with(vec![listed_from(67)]), [Excursion]);
    assert_eq!(found_with(vec![withdrawn(67)]), [Excursion]);
    assert_eq!(found_with(vec![listed_from(72), withdrawn(60)]), [Excursion]);
}

/// The live reading of 78 s makes a run from 67 s. That of 70 s disproves it, and is logged in the same millisecond.
#[test]
fn a_run_may_be_withdrawn_in_the_millisecond_that_listed_it_but_only_if_its_readings_came_first() {
    for (place, expected) in [(79, &[][..]), (78, &[Excursion])] {
        let mut sent = HONEST.sent.clone();
        let own = &mut sent[1];
        let readings = own.batches.iter_mut().flat_map(|batch| &mut batch.taken).filter(|it| it.sensor == T2);
        readings.filter(|it| [67, 68, 69, 78].map(at).contains(&it.time)).for_each(|it| it.value = 20.0);
        let taken = own.batches[87].taken.extract_if(.., |it| it.time == at(70)).collect();
        own.batches.insert(place, Batch { taken, ..own.batches[78].clone() });
        own.log = Some(log_without(own, usize::MAX..=usize::MAX));
        let (honest, mut excursions) = (Run::of(sent), under("value > 15"));
        observe(&mut excursions, 150, vec![Listed { withdrawn: true, end: Some(at(67)), ..listed_from(67) }]);
        assert_eq!(found(|run| *run = Run { excursions, ..honest }), expected);
    }
}

/// The run is from 72 s to 77 s. Its first reading comes at 85 s, and the one before that at 86 s.
#[test]
fn a_run_is_due_just_when_a_late_previous_makes_its_first_reading_hold() {
    let mut sent = HONEST.sent.clone();
    for it in sent[1].batches.iter_mut().flat_map(|batch| &mut batch.taken) {
        if it.sensor == T2 && (at(71)..at(78)).contains(&it.time) {
            it.value = if it.time == at(71) { 14.5 } else { 20.0 };
        }
    }
    let honest = Run::of(sent);
    let found_if_listed_from = |first: Ms| {
        let mut excursions = under("value > 15 AND NOT previous < 14");
        for second in (84..90).chain([150]) {
            observe(&mut excursions, second, Vec::from_iter((second >= first).then(|| listed_from(72))));
        }
        found(|run| *run = Run { excursions, ..honest.clone() })
    };
    assert_eq!(found_if_listed_from(88), []);
    assert_eq!(found_if_listed_from(89), [Excursion]);
}

#[test]
fn rejects_such_a_run_with_an_end_or_an_extreme_that_was_never_read() {
    assert_eq!(found_with(|_, list, _| list.iter_mut().for_each(|it| it.start -= 1)), [Excursion]);
    assert_eq!(found_with(|_, list, _| list.iter_mut().for_each(|it| it.end = Some(at(78) + 1))), [Excursion]);
    assert_eq!(found_with(|_, list, _| list.iter_mut().for_each(|it| it.end = None)), [Excursion]);
    assert_eq!(found_with(|_, list, _| list.iter_mut().for_each(|it| it.max = 21.0)), [Excursion]);
}

#[test]
fn only_an_extreme_that_reads_previous_may_be_superseded_and_its_proved_end_must_hold() {
    let superseded = |query, error: f64| {
        found(|run| {
            for row in run.rows(query, LAST..=LAST) {
                (row.superseded, row.settled, row.high, row.low) = (true, false, None, row.low.map(|low| low + error));
            }
        })
    };
    assert_eq!(superseded("coldest", -1.0), []);
    assert_eq!(superseded("coldest", 0.1), [Bound]);
    assert_eq!(superseded("openings", 0.0), [Bound]);
}
