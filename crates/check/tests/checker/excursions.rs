//! Promise 7, on the honest run's readings with two rules and a list that is worked out the plainest way.
//! The sensor that has late readings is left to `late`.

use tiertrack_check::Ms;
use tiertrack_check::excursions::{Acknowledged, Excursions, Listed, Listing, Rule, Unless};
use tiertrack_check::sent::Reading;
use tiertrack_check::violation::Kind::{self, *};

use crate::honest::{Run, T2, at, covered, covered_to, fleet};
use crate::{HONEST, found};

/// Each rule's name, its condition in SQL and in Rust, and its `for`.
type Written = (&'static str, &'static str, fn(&Reading, Option<f64>) -> bool, Ms);
const RULES: [Written; 2] = [
    ("warm", "value > 2", |reading, _| reading.value > 2.0, 5000),
    ("was_cool", "previous < 12", |_, previous| previous.is_some_and(|it| it < 12.0), 8000),
];

fn list(run: &Run, second: Ms) -> Vec<Listed> {
    let (fleet, mut list) = (fleet(), Vec::<Listed>::new());
    for (sensor, (rule, _, holds, held_for)) in
        (0..fleet.sensors.len()).filter(|&it| it != T2).flat_map(|it| RULES.map(|rule| (it, rule)))
    {
        let depot = fleet.sensors[sensor].depot;
        let (name, mut open) = (fleet.sensors[sensor].name(), None::<(Listed, Ms)>);
        let mut close = |open: Option<(Listed, Ms)>, end: Option<Ms>| {
            list.extend(open.filter(|(it, last)| last - it.start >= held_for).map(|(it, _)| Listed { end, ..it }));
        };
        let rows = covered(&run.sent[depot], covered_to(depot, second));
        for (_, reading, previous) in rows.into_iter().filter(|row| row.1.sensor == sensor) {
            if !holds(&reading, previous.map(|it| it.value)) {
                close(open.take(), Some(reading.time));
                continue;
            }
            let Reading { time: start, value, .. } = reading;
            let (id, depot) = (format!("{rule}{name}{start}"), fleet.depots[depot].name.clone());
            let (rule, sensor, acknowledged, acknowledgements) = (rule.into(), name.into(), None, Vec::new());
            let first = Listed {
                id,
                rule,
                sensor,
                depot,
                start,
                end: None,
                cut: false,
                min: value,
                max: value,
                acknowledged,
                acknowledgements,
                explained: false,
                withdrawn: false,
            };
            let (listed, last) = open.get_or_insert((first, start));
            (listed.min, listed.max, *last) = (listed.min.min(value), listed.max.max(value), start);
        }
        close(open, None);
    }
    list.sort_by_key(|listed| -listed.start);
    list
}

/// A list every ten seconds, each of which `doctor` may change. Every excursion had its alert 2.5 s after `for`.
fn record(run: &Run, doctor: impl Fn(Ms, &mut Vec<Listed>)) -> Excursions {
    let rules = RULES.map(|(name, when, _, held_for)| Rule {
        unless: None,
        name: name.into(),
        when: format!("sensor <> 't2' AND {when}"),
        held_for,
    });
    let mut record = Excursions::of(rules.into());
    for second in (10..=150).step_by(10) {
        let mut list = list(run, second);
        doctor(second, &mut list);
        let covered = (0..4).map(|depot| (Some(covered_to(depot, second)), Some(covered_to(depot, second))));
        record.observe(Listing::new(at(second) + 10, covered.collect()), list);
    }
    let alerted = |it: Listed| (it.id, it.start + 2500 + if it.rule == "warm" { RULES[0].3 } else { RULES[1].3 });
    record.alerts = Some(list(run, 150).into_iter().map(alerted).collect());
    record
}

/// What is found once the oldest excursion that has ended is doctored in every list that has it.
fn found_after(doctor: impl Fn(&mut Vec<Listed>, usize)) -> Vec<Kind> {
    let id = list(&HONEST, 150).into_iter().rfind(|it| it.end.is_some()).unwrap().id;
    let place = |list: &[Listed]| list.iter().position(|it| it.id == id && it.end.is_some());
    found(|run| run.excursions = record(run, |_, list| place(list).into_iter().for_each(|place| doctor(list, place))))
}

#[test]
fn accepts_the_honest_lists_and_times_their_alerts() {
    let closing = list(&HONEST, 150);
    assert!(closing.len() > 20 && closing.iter().any(|it| it.end.is_none()));
    let verdict = Run { excursions: record(&HONEST, |_, _| {}), ..HONEST.clone() }.judge();
    assert_eq!(verdict.violations.total(), 0, "{}", verdict.violations);
    assert_eq!(
        (verdict.excursions.checked, verdict.excursions.alert_delays.quantile(0.5)),
        (closing.len(), Some(2490))
    );
}

#[test]
fn rejects_an_excursion_that_is_missing_doubled_or_moved() {
    let id = list(&HONEST, 150).pop().unwrap().id;
    assert_eq!(found(|run| run.excursions = record(run, |_, list| list.retain(|it| it.id != id))), [Excursion]);
    assert_eq!(found_after(|list, place| list.insert(place, list[place].clone())), [Excursion]);
    assert!(
        found_after(|list, at| list.insert(at, Listed { id: "twin".into(), ..list[at].clone() })).contains(&Excursion)
    );
    assert_eq!(found_after(|list, place| list[place].start -= 1), [Excursion]);
    assert_eq!(found_after(|list, place| list[place].end = list[place].end.map(|end| end + 1000)), [Excursion]);
    assert_eq!(found_after(|list, place| list[place].sensor = "o3".into()), [Excursion]);
    assert_eq!(found_after(|list, place| list[place].depot = "d9".into()), [Excursion]);
}

#[test]
fn rejects_a_wrong_ending_or_extreme_or_a_changed_id() {
    assert_eq!(found_after(|list, place| list[place].end = None), [Excursion]);
    assert_eq!(found_after(|list, place| list[place].cut = true), [Excursion]);
    assert_eq!(found_after(|list, place| list[place].max = list[place].min), [Excursion]);
    let renamed = |second, list: &mut Vec<Listed>| list.iter_mut().filter(|_| second == 80).for_each(|it| it.id += "x");
    assert_eq!(found(|run| run.excursions = record(run, renamed)), [Excursion]);
}

#[test]
fn rejects_a_list_that_lags_its_coverage_a_lost_acknowledgement_and_a_missing_alert() {
    let lagging = |second, shown: &mut Vec<Listed>| *shown = list(&HONEST, second - Ms::from(second == 80) * 5);
    assert_eq!(found(|run| run.excursions = record(run, lagging)), [Excursion]);
    let noted_once = |second, list: &mut Vec<Listed>| {
        note(list, if second == 80 { &["seen"] } else { &[] });
    };
    assert_eq!(found(|run| run.excursions = record(run, noted_once)), [Excursion]);
    let unpaged = |run: &mut Run| {
        run.excursions = record(run, |_, _| {});
        run.excursions.alerts.as_mut().unwrap().remove(&list(&HONEST, 150)[0].id);
    };
    assert_eq!(found(unpaged), [Alarm]);
}

/// Each warm spell explains its own excursion, if it may last for long enough.
#[test]
fn rejects_an_explanation_that_no_spell_bears_out() {
    let found_with = |cause: Option<(&str, Ms, Ms)>| {
        found(|run| {
            run.excursions = record(run, |_, list| list.iter_mut().for_each(|it| it.explained = it.rule == "warm"));
            run.excursions.rules[0].unless =
                cause.map(|(when, at_most, grace)| Unless { when: when.into(), same: "sensor".into(), grace, at_most });
        })
    };
    assert_eq!(found_with(Some(("value > 2", 3_600_000, 0))), []);
    assert_eq!(found_with(Some(("value > 2", 4000, 3_600_000))), []);
    assert_eq!(found_with(Some(("value > 2", 4000, 0))), [Excursion]);
    assert_eq!(found_with(Some(("value <= 2", 3_600_000, 0))), [Excursion]);
    assert_eq!(found_with(None), [Excursion]);
}

/// Gives the oldest excursion these notes.
fn note(list: &mut [Listed], notes: &[&str]) {
    let Some(oldest) = list.last_mut() else { return };
    oldest.acknowledgements = notes.iter().map(|&note| Acknowledged { note: note.into() }).collect();
    oldest.acknowledged = oldest.acknowledgements.last().cloned();
}

#[test]
fn rejects_a_note_that_is_replaced_doubled_or_moved() {
    let found_with = |later: &'static [&str]| {
        let noted = |second, list: &mut Vec<Listed>| match second {
            ..80 => {}
            80 => note(list, &["seen"]),
            _ => note(list, later),
        };
        found(|run| run.excursions = record(run, noted))
    };
    assert_eq!(found_with(&["seen", "mended"]), []);
    assert_eq!(found_with(&["saw it at the depot", "seen"]), []);
    for wrong in [&["mended"][..], &["seen", "mended", "seen"], &["mended", "seen"]] {
        assert_eq!(found_with(wrong), [Excursion], "{wrong:?}");
    }
}
