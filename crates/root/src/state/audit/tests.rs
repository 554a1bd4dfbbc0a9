use serde_json::{from_value, json};
use tiertrack_protocol::Tuning;
use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor};

use super::*;
use crate::{Change, Outcome};

/// Each sensor has a depot, a `limit` and a `valid_max`.
fn fleet(depots: usize, sensors: impl IntoIterator<Item = (String, usize, &'static str, &'static str)>) -> Fleet {
    let depot = |no| FleetDepot { name: format!("d{no}"), hub: "h".into(), labels: Vec::new() };
    let sensor = |(name, depot, limit, max): (String, usize, &str, &str)| FleetSensor {
        name,
        depot: format!("d{depot}"),
        labels: vec![limit.into(), max.into()],
    };
    Fleet {
        hubs: vec![FleetHub { name: "h".into(), address: None }],
        depots: (0..depots).map(depot).collect(),
        sensor_labels: vec!["limit".into(), "valid_max".into()],
        sensors: sensors.into_iter().map(sensor).collect(),
        ..Fleet::default()
    }
}

fn founded(fleet: &Fleet) -> State {
    let (mut state, catalog) = (State::default(), Catalog::found(fleet, &Default::default()).unwrap().into());
    state.apply(Command::Found { catalog, tuning: Tuning::default(), admin: [0; 32], time: 1 });
    state
}

fn change(state: &mut State, change: Change, reason: &str) {
    let command = Command::Admin { who: "admin".into(), time: 2, change }.into();
    let outcome =
        state.apply(Command::Vetted { token: [0; 32], tried_on: None, command, reason: reason.into() }).outcome;
    assert!(matches!(outcome, Outcome::Fleet(_) | Outcome::Rule { .. } | Outcome::Done), "{outcome:?}");
}

fn rows(state: &State) -> Vec<String> {
    let of = |it: &Arc<AuditRecord>| {
        Vec::from_iter(it.parts().flatten().map(|row| format!("{}|{}", row.join("|"), it.reason)))
    };
    state.audit().flat_map(of).collect()
}

#[test]
fn each_field_that_changed_has_a_row_with_its_reason_and_a_restore_keeps_them() {
    let of = |sensors: [(&str, _, _, _); 4]| fleet(2, sensors.map(|it| (it.0.into(), it.1, it.2, it.3)));
    let mut state = founded(&of([("a", 0, "8", ""), ("b", 1, "8", ""), ("c", 1, "8", ""), ("e", 1, "8", "")]));
    let mut backup = state.duplicate();
    let mut edited = of([("a", 0, "12", "50"), ("b", 0, "8", ""), ("c", 1, "8", ""), ("f", 1, "", "")]);
    edited.depot_labels.push("region".into());
    edited.depots.iter_mut().zip(["", "north"]).for_each(|(depot, region)| depot.labels.push(region.into()));
    change(&mut state, Change::ApplyFleet(edited.clone().into()), "new stock");
    change(&mut state, Change::ApplyFleet(edited.into()), "it changes nothing");
    for (when, reason) in [("value > 8", ""), ("value > 12", "ticket 7")] {
        let text = from_value(json!({"when": when, "for": "5s"})).unwrap();
        change(&mut state, Change::PutRule { name: "warm".into(), text }, reason);
    }
    let expected = [
        "add column|region|name||region|new stock",
        "change depot|d1|region||north|new stock",
        "change sensor|a|limit|8|12|new stock",
        "change sensor|a|valid_max||50|new stock",
        "change sensor|b|depot|d1|d0|new stock",
        "add sensor|f|depot||d1|new stock",
        "remove sensor|e|depot|d1||new stock",
        "remove sensor|e|limit|8||new stock",
        "add rule|warm|for||5s|",
        "add rule|warm|when||value > 8|",
        "change rule|warm|when|value > 8|value > 12|ticket 7",
    ];
    assert_eq!(rows(&state), expected);
    assert!(backup.roll_forward(state.history()));
    assert_eq!(rows(&backup), expected);
}

#[test]
fn an_edit_of_100_000_sensors_is_whole_in_little_room_and_only_older_fields_give_way() {
    let with = |limit| fleet(500, (0..100_000).map(|no| (format!("sensor-{no:06}"), no % 500, limit, "")));
    let mut state = founded(&with("8"));
    for limit in ["12", "9"] {
        change(&mut state, Change::ApplyFleet(with(limit).into()), "why");
    }
    let bytes = state.audit().map(|it| it.what.len() + it.fields.bytes()).max().unwrap();
    assert!(bytes < 800_000, "{bytes}");
    state.access.audit.bound_fields(0);
    let mut found = rows(&state);
    assert!(found.remove(0).ends_with("dropped, for room)|why"));
    found.sort();
    assert!(found.into_iter().eq((0..100_000).map(|no| format!("change sensor|sensor-{no:06}|limit|12|9|why"))));
}

#[test]
fn a_flood_by_staff_takes_bounded_room_and_pushes_out_only_its_own() {
    let mut log = AuditLog::default();
    let add = |log: &mut AuditLog, time, who: &str, what: String| {
        log.record(AuditEntry { time, who: who.into(), what }, FieldChanges::default());
    };
    (0..MOST_CHANGES).for_each(|_| add(&mut log, 0, "admin", "deleted query q".into()));
    add(&mut log, 0, "ann", "acknowledged 1-0-0-0 (warm of t1): stock destroyed".into());
    for time in 1..=80 {
        let kind = if time % 2 == 0 { "acknowledged" } else { "added maintenance" };
        add(&mut log, time, "thief", format!("{kind} {}", "x".repeat(1 << 20)));
        log.trim();
    }
    let times = |who| Vec::from_iter(log.0.iter().filter(|it| it.who == who).map(|it| it.time));
    assert_eq!((times("admin").len(), times("ann").len()), (MOST_CHANGES, 1));
    assert_eq!(times("thief"), Vec::from_iter(50..=80));
}
