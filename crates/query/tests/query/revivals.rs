//! Retired sensors that newer queries take in after all.

use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor, QueryText, SensorNo, Within};

fn fleet(kinds: impl Iterator<Item = String>) -> Fleet {
    let sensor = |(no, kind)| FleetSensor { name: format!("s{no}"), depot: "d".into(), labels: vec![kind] };
    Fleet {
        hubs: vec![FleetHub { name: "h".into(), address: None }],
        depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
        sensor_labels: vec!["kind".into()],
        sensors: kinds.enumerate().map(sensor).collect(),
        ..Fleet::default()
    }
}

/// So many sensors, each of a kind of its own, are relabelled as one kind. A median and a count are then added, and readings
/// turn up under the old kinds. Says how many of those the count has a group for.
fn old_kinds_in_a_count(sensors: SensorNo) -> usize {
    let old = fleet((0..sensors).map(|no| format!("old{no}")));
    let mut catalog = Catalog::found(&old, &Default::default()).unwrap();
    catalog.apply(&fleet((0..sensors).map(|_| "new".into())), 0).unwrap();
    catalog.note_coverage(0, catalog.fleet_version, 0);
    for (name, aggregate) in [("median", "percentile_disc(value, 0.5)"), ("count", "count(*)")] {
        let sql = format!("SELECT kind, {aggregate} FROM readings WHERE value BETWEEN 0 AND 1000 GROUP BY kind");
        let (within, every) = (Within::Absolute(1.0), Some("1m".into()));
        let text = QueryText { sql, within, every, ..QueryText::default() };
        catalog.put_query(name, &text, 60_000).unwrap();
    }
    catalog.revive(0, &Vec::from_iter((0..sensors).map(|no| (no, 900_000)))).ok();
    catalog.query("count").unwrap().1.groups.len() - 1
}

#[test]
fn old_labels_are_revived_beside_a_percentile_that_has_over_the_usual_number_of_buckets() {
    assert_eq!(old_kinds_in_a_count(90), 90);
}

#[test]
#[should_panic(expected = "their readings are in no row")]
fn known_issue_a_percentile_that_would_outgrow_its_depot_keeps_old_labels_out_of_newer_queries() {
    assert_eq!(old_kinds_in_a_count(110), 110, "their readings are in no row");
}
