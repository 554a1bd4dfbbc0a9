use serde_json::{Value, json};
use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor, Fold, Rule, Scale};

use super::*;
use crate::Verdicts;

const ABOVE: Alarm = Alarm { above: Some(5.0), below: None };
const BELOW: Alarm = Alarm { above: None, below: Some(5.0) };

fn behaviour(Rule { fold, every, .. }: Rule, may_match_none: bool) -> Behaviour {
    let drift = match fold {
        Fold::Count | Fold::Max => Drift::UP,
        Fold::Min => Drift::DOWN,
        Fold::Sum | Fold::Mean => Drift::EITHER_WAY,
    };
    let without_readings = matches!(fold, Fold::Count | Fold::Sum).then_some(0.0);
    Behaviour { every, drift, reads_previous: false, may_match_none, without_readings }
}

fn living(times: std::ops::Range<Time>) -> Lifetime {
    Lifetime { presence: Presence { times, absences: Vec::new() }, ..ALWAYS }
}

/// A current row, covered to 25 s, with some of its fields replaced.
fn row(low: i64, high: i64, changes: Value) -> Row {
    let mut row = json!({"group": {}, "window": null, "value": low, "low": low, "high": high, "settled": false,
                         "covered_to": 25_000, "stale_sources": 0, "coverage": {}});
    row.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    serde_json::from_value(row).unwrap()
}

const ALWAYS: Lifetime = Lifetime {
    presence: Presence { times: Time::MIN..Time::MAX, absences: Vec::new() },
    trails_to: Time::MAX,
    latest_end: 27_000,
    awaits_relabel: false,
};

/// What a count's rows say of a certain breach, and of a possible one.
fn signs(alarm: Alarm, rows: &[Row]) -> [&'static str; 2] {
    let rule = Rule {
        fold: Fold::Count,
        scale: Scale::Flat,
        every: rows[0].window.map(|_| tiertrack_query::Every::of(10_000)),
    };
    [true, false].map(|certainly| {
        match (Test { alarm, behaviour: behaviour(rule, false), certainly, life: &ALWAYS }).sign(&Vec::from_iter(rows))
        {
            Sign::Present { patience: 0, .. } => "yes",
            Sign::Present { .. } | Sign::Several { .. } => "in time",
            Sign::Absent(_) => "no",
            Sign::Eased | Sign::Unknown => "unknown",
        }
    })
}

#[test]
fn the_ends_of_the_interval_decide_and_the_limit_itself_is_no_breach() {
    for (low, high, above, below) in [
        (6, 8, ["yes", "yes"], ["no", "no"]),
        (5, 7, ["no", "yes"], ["no", "no"]),
        (4, 6, ["no", "yes"], ["no", "yes"]),
        (3, 5, ["no", "no"], ["no", "yes"]),
        (2, 4, ["no", "no"], ["yes", "yes"]),
    ] {
        let rows = [row(low, high, json!({}))];
        assert_eq!([signs(ABOVE, &rows), signs(BELOW, &rows)], [above, below], "{low} to {high}");
    }
}

#[test]
fn a_sliding_row_is_judged_as_it_stands_and_is_not_too_low_until_it_is_full() {
    let rule = Rule { fold: Fold::Count, scale: Scale::Flat, every: None };
    let life = living(0..Time::MAX);
    for (alarm, window, count, is_raised) in
        [(ABOVE, -50_000, 6, true), (BELOW, -50_000, 4, false), (BELOW, 10_000, 4, true)]
    {
        let sign = Test { alarm, behaviour: behaviour(rule, false), certainly: true, life: &life }.sign(&[&row(
            count,
            count,
            json!({"window": window}),
        )]);
        assert_eq!(matches!(sign, Sign::Present { patience: 0, .. }), is_raised, "{alarm:?} from {window}");
    }
}

#[test]
fn a_window_that_has_just_begun_is_not_too_low_because_a_log_is_ahead() {
    let window = |start: Time, count| row(count, count, json!({"window": start, "covered_to": 3_600_000}));
    assert_eq!(signs(BELOW, &[window(10_000, 9), window(20_000, 0)]), ["no"; 2]);
}

#[test]
fn missing_data_can_show_a_breach_but_never_its_absence() {
    for missing in [json!({"stale_sources": 1}), json!({"held": true}), json!({"covered_to": null})] {
        assert_eq!(signs(ABOVE, &[row(0, 0, missing.clone())]), ["unknown"; 2], "{missing}");
        assert_eq!(signs(ABOVE, &[row(9, 9, missing.clone())]), ["yes"; 2], "{missing}");
    }
    assert_eq!(signs(ABOVE, &[row(0, 0, json!({"value": null, "low": null, "high": null}))]), ["unknown"; 2]);
    assert_eq!(signs(BELOW, &[row(0, 0, json!({"stale_sources": 1}))]), ["in time"; 2]);
    assert_eq!(signs(BELOW, &[row(0, 0, json!({"covered_to": null}))]), ["unknown", "in time"]);
}

#[test]
fn a_new_group_by_clears_an_alarm_only_on_current_data() {
    let group = [("region".to_owned(), "north".to_owned())].into();
    let (old, mut record) = (Trouble::Breached(RowName { group, ..RowName::whole("q") }), AlarmRecord::default());
    record.latest.insert(old.clone(), Default::default());
    let sign = |stale: [u32; 2]| {
        let rows = ["north", "south"].into_iter().zip(stale).map(|(region, stale)| {
            row(0, 0, json!({"group": {"region": region, "kind": "t"}, "stale_sources": stale}))
        });
        let answer = json!({"query": "q", "id": 1, "since": null, "rows": Vec::from_iter(rows)});
        let (answer, rule) =
            (&serde_json::from_value(answer).unwrap(), Rule { fold: Fold::Max, scale: Scale::Flat, every: None });
        let mut signs = Signs { time: 25_000, of: Default::default(), waiting: Vec::new() };
        let lifetimes = vec![ALWAYS, ALWAYS];
        let table = Table { answer, alarm: ABOVE, behaviour: behaviour(rule, false), lifetimes, first_end: None };
        table.read_current(&record, true, &mut signs);
        signs.of.remove(&old)
    };
    assert_eq!([sign([1, 0]), sign([0, 1])], [Some(Sign::Unknown), Some(Sign::Absent(25_000))]);
}

const BOTH: Alarm = Alarm { above: Some(8.0), below: Some(2.0) };

/// Windows are judged so while one of their depots is away.
#[test]
fn an_overdue_window_past_the_other_limit_pages_though_it_adjoins_a_breach() {
    let (rule, mut record) = (
        Rule { fold: Fold::Mean, scale: Scale::Flat, every: Some(tiertrack_query::Every::of(10_000)) },
        AlarmRecord::default(),
    );
    let rows = [9, 0, 0]
        .into_iter()
        .zip(0..)
        .map(|(value, no)| row(value, value, json!({"window": no * 10_000, "covered_to": 5})));
    let alerts = (1..=3).map(|count| {
        let answer = json!({"query": "q", "id": 1, "since": null, "rows": Vec::from_iter(rows.clone().take(count))});
        let (answer, lifetimes) = (&serde_json::from_value(answer).unwrap(), vec![ALWAYS]);
        let table = Table { answer, alarm: BOTH, behaviour: behaviour(rule, false), lifetimes, first_end: None };
        let breaches = table.read_overdue(&record, |_, _| true);
        record.apply(Verdicts { time: count as Time, breaches, ..Verdicts::default() });
        let certain =
            record.alerts().filter(|(trouble, it)| matches!(trouble, Trouble::Breached(_)) && it.alert.is_owed);
        Vec::from_iter(certain.map(|(_, it)| Side::named_in(&it.reason) == Some(Side::Above)))
    });
    assert_eq!(Vec::from_iter(alerts), [vec![true], vec![true, false], vec![true, false]]);
}

#[test]
fn a_limit_more_or_less_clears_an_alarm_only_on_current_data() {
    for (limit, alarm) in [(None, BOTH), (Some(Side::Above), ABOVE)] {
        let (old, mut record) = (Trouble::Breached(RowName { limit, ..RowName::whole("q") }), AlarmRecord::default());
        record.latest.insert(old.clone(), Default::default());
        let signs = [1, 0].map(|stale| {
            let answer =
                json!({"query": "q", "id": 1, "since": null, "rows": [row(4, 4, json!({"stale_sources": stale}))]});
            let (answer, rule) =
                (&serde_json::from_value(answer).unwrap(), Rule { fold: Fold::Max, scale: Scale::Flat, every: None });
            let mut signs = Signs { time: 25_000, of: Default::default(), waiting: Vec::new() };
            let table =
                Table { answer, alarm, behaviour: behaviour(rule, false), lifetimes: vec![ALWAYS], first_end: None };
            table.read_current(&record, true, &mut signs);
            signs.of.remove(&old)
        });
        assert_eq!(signs, [Some(Sign::Unknown), Some(Sign::Absent(25_000))]);
    }
}

#[test]
fn an_edited_sliding_query_clears_no_alarm_before_its_first_window_has_ended() {
    let signs = [(20_000, 25_000), (30_000, 25_000), (30_000, 3_600_000)].map(|(first_end, covered_to)| {
        let rows = [row(0, 0, json!({"window": 0, "covered_to": covered_to}))];
        let answer = &serde_json::from_value(json!({"query": "q", "id": 1, "since": 0, "rows": rows})).unwrap();
        let (rule, first_end) = (Rule { fold: Fold::Count, scale: Scale::Flat, every: None }, Some(first_end));
        let table =
            Table { answer, alarm: ABOVE, behaviour: behaviour(rule, true), lifetimes: vec![ALWAYS], first_end };
        let mut signs = Signs { time: 25_000, of: Default::default(), waiting: Vec::new() };
        table.read_current(&AlarmRecord::default(), true, &mut signs);
        signs.of.into_values().next().unwrap()
    });
    assert_eq!(signs, [Sign::Absent(25_000), Sign::Eased, Sign::Eased]);
}

/// The sign at 25 s of a query with windows of 20 s, which an edit has started afresh at `since`.
fn sign_after_edit(fold: Fold, alarm: Alarm, since: Time, row: Row) -> Sign {
    let answer = &serde_json::from_value(json!({"query": "q", "id": 1, "since": since, "rows": [row]})).unwrap();
    let (rule, first_end) = (Rule { fold, scale: Scale::Flat, every: None }, Some(since + 20_000));
    let lifetimes = vec![living(since..Time::MAX)];
    let mut signs = Signs { time: 25_000, of: Default::default(), waiting: Vec::new() };
    let table = Table { answer, alarm, behaviour: behaviour(rule, false), lifetimes, first_end };
    table.read_current(&AlarmRecord::default(), true, &mut signs);
    signs.of.into_values().next().unwrap()
}

#[test]
fn the_old_alarm_of_an_edited_sliding_query_hides_no_new_breach() {
    let null = || row(0, 0, json!({"window": 0, "value": null, "low": null, "high": null}));
    let sign = |since, row| sign_after_edit(Fold::Max, ABOVE, since, row);
    assert_eq!(sign(20_000, row(4, 4, json!({"window": 0}))), Sign::Eased);
    assert_eq!(sign(20_000, row(4, 4, json!({"window": 0, "stale_sources": 1}))), Sign::Eased);
    assert_eq!([sign(40_000, null()), sign(20_000, null())], [Sign::Eased, Sign::Unknown]);
}

#[test]
fn an_edited_sliding_count_that_is_still_too_low_does_not_clear_while_it_fills() {
    let sign = |count| sign_after_edit(Fold::Count, BELOW, 0, row(count, count, json!({"window": -40_000})));
    assert_eq!([sign(4), sign(5)], [Sign::Eased, Sign::Absent(25_000)]);
}

#[test]
fn a_depot_that_has_never_reported_does_not_let_an_alarm_hide_the_next_breach() {
    let sign = |fold, alarm, changes| {
        let rule = Rule { fold, scale: Scale::Flat, every: None };
        Test { alarm, behaviour: behaviour(rule, false), certainly: true, life: &ALWAYS }.sign(&[&row(4, 4, changes)])
    };
    assert_eq!(sign(Fold::Max, ABOVE, json!({"covered_to": null})), Sign::Eased);
    assert_eq!(sign(Fold::Count, BELOW, json!({"covered_to": null})), Sign::Unknown, "it is past its limit");
    let null = json!({"covered_to": null, "value": null, "low": null, "high": null});
    assert_eq!(sign(Fold::Max, ABOVE, null), Sign::Unknown);
}

/// After how long a row of 87 is a certain breach, and a possible one.
fn patience(selected: &str, windows: Value, start: Time) -> [Option<Millis>; 2] {
    let mut text = json!({"sql": format!("SELECT {selected} FROM readings WHERE value > 8"), "within": 0});
    text.as_object_mut().unwrap().extend(windows.as_object().unwrap().clone());
    let queries = [("q".into(), serde_json::from_value(text).unwrap())].into();
    let fleet = Fleet {
        hubs: vec![FleetHub { name: "h".into(), address: None }],
        depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: vec![] }],
        sensors: vec![FleetSensor { name: "s".into(), depot: "d".into(), labels: vec![] }],
        ..Fleet::default()
    };
    let catalog = Catalog::found(&fleet, &queries).unwrap();
    [true, false].map(|certainly| {
        let test = Test { alarm: ABOVE, behaviour: Behaviour::of(&catalog, 0), certainly, life: &ALWAYS };
        let sign = test.sign(&[&row(87, 87, json!({"window": start}))]);
        if let Sign::Present { patience, .. } = sign { Some(patience) } else { None }
    })
}

#[test]
fn an_open_window_raises_at_once_whatever_can_only_rise() {
    for selected in ["count(DISTINCT sensor)", "count(*) / 60", "sum(value - 8)", "max(value) - min(value)"] {
        assert_eq!(patience(selected, json!({"every": "1d"}), 0), [Some(0); 2], "{selected}");
    }
    assert_eq!(patience("avg(value)", json!({"every": "1d"}), 0), [None; 2]);
}

#[test]
fn a_breach_that_a_backlog_could_undo_is_only_possible_until_it_has_stood_or_its_window_has_ended() {
    for selected in ["sum(elapsed)", "sum(elapsed) / 60", "sum(elapsed * (value > 9))", "max(value - previous)"] {
        for windows in [json!({"every": "1d"}), json!({"every": "10s", "over": "1h"})] {
            assert_eq!(patience(selected, windows, 0), [Some(AMENDED_WITHIN), Some(0)], "{selected}");
        }
        assert_eq!(patience(selected, json!({"every": "10s"}), 10_000), [Some(0); 2], "{selected}");
    }
}

#[test]
fn no_aggregate_rings_for_readings_that_were_missing_before_its_sensors_existed() {
    let rule = Rule { fold: Fold::Mean, scale: Scale::Flat, every: Some(tiertrack_query::Every::of(10_000)) };
    let life = &living(4000..Time::MAX);
    let rings = |alarm, without_readings, value| {
        let behaviour = Behaviour { without_readings, ..behaviour(rule, false) };
        let test = Test { alarm, behaviour, certainly: true, life };
        [0, 10_000].map(|window| test.overdue_breach(&row(value, value, json!({"window": window})), |_| true).is_some())
    };
    assert_eq!(rings(BELOW, Some(0.0), 2), [false, true]);
    assert_eq!(rings(ABOVE, Some(10.0), 8), [false, true]);
    assert_eq!(rings(ABOVE, Some(0.0), 8), [true, true]);
    assert_eq!(rings(BELOW, None, 2), [true, true]);
}

#[test]
fn a_current_row_that_no_reading_matches_is_well() {
    let rule = Rule { fold: Fold::Max, scale: Scale::Flat, every: None };
    let test = Test { alarm: ABOVE, behaviour: behaviour(rule, true), certainly: true, life: &ALWAYS };
    let null = |stale: u32| row(0, 0, json!({"value": null, "low": null, "high": null, "stale_sources": stale}));
    assert_eq!([0, 1].map(|stale| test.sign(&[&null(stale)])), [Sign::Absent(25_000), Sign::Eased]);
}

#[test]
fn a_new_window_neither_clears_an_alarm_nor_raises_one_by_being_empty() {
    let windows = |counts: [i64; 3]| [0, 1, 2].map(|at| row(counts[at], counts[at], json!({"window": at * 10_000})));
    assert_eq!(signs(ABOVE, &windows([0, 9, 0])), ["yes"; 2]);
    assert_eq!(signs(ABOVE, &windows([0, 0, 9])), ["yes"; 2]);
    assert_eq!(signs(ABOVE, &windows([9, 0, 0])), ["no"; 2]);
    assert_eq!(signs(BELOW, &windows([0, 9, 0])), ["no"; 2]);
    assert_eq!(signs(BELOW, &windows([9, 0, 9])), ["yes"; 2]);
    assert_eq!(signs(ABOVE, &windows([0, 0, 0])[2..]), ["unknown"; 2]);
}

/// Whether an overdue window from 10 s to 20 s is a certain breach, and a possible one.
fn overdue(fold: Fold, alarm: Alarm, value: i64, covered_to: Time, life: Lifetime) -> [bool; 2] {
    overdue_if(true, (fold, alarm), value, covered_to, life)
}

/// The same, given whether some depot has finished it.
fn overdue_if(
    is_finished: bool,
    (fold, alarm): (Fold, Alarm),
    value: i64,
    covered_to: Time,
    life: Lifetime,
) -> [bool; 2] {
    let rule = Rule { fold, scale: Scale::Flat, every: Some(tiertrack_query::Every::of(10_000)) };
    let row = row(value, value, json!({"window": 10_000, "covered_to": covered_to, "stale_sources": 1}));
    [true, false].map(|certainly| {
        Test { alarm, behaviour: behaviour(rule, false), certainly, life: &life }
            .overdue_breach(&row, |_| is_finished)
            .is_some()
    })
}

#[test]
fn an_overdue_window_is_judged_on_the_depots_that_have_finished_it() {
    assert_eq!(overdue(Fold::Mean, ABOVE, 9, 3000, ALWAYS), [true, true]);
    assert_eq!(overdue(Fold::Count, BELOW, 2, 3000, ALWAYS), [false, true]);
    assert_eq!(overdue(Fold::Count, BELOW, 2, 25_000, ALWAYS), [true, true]);
    assert_eq!(overdue_if(false, (Fold::Count, BELOW), 0, 15_000, ALWAYS), [false, false]);
    assert_eq!(overdue_if(false, (Fold::Max, ABOVE), 9, 15_000, ALWAYS), [true, true]);
}

#[test]
fn an_overdue_window_waits_for_a_quiet_depot_unless_that_could_not_undo_its_breach() {
    let trailing = Lifetime { trails_to: 3000, ..ALWAYS };
    assert_eq!(overdue(Fold::Count, BELOW, 2, 3000, trailing.clone()), [false, false]);
    assert_eq!(overdue(Fold::Mean, ABOVE, 9, 3000, trailing.clone()), [false, false]);
    assert_eq!(overdue(Fold::Max, ABOVE, 9, 3000, trailing), [true, true]);
}

#[test]
fn too_few_readings_are_no_breach_in_a_window_that_the_group_was_not_there_for() {
    for times in [12_000..Time::MAX, 0..18_000] {
        let life = living(times);
        assert_eq!(overdue(Fold::Count, BELOW, 2, 25_000, life.clone()), [false, false]);
        assert_eq!(overdue(Fold::Mean, BELOW, 2, 25_000, life), [true, true]);
    }
}
