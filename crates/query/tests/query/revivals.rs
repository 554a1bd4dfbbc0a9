//! Retired sensors that newer queries take in after all.

use std::collections::BTreeSet;
use std::ops::Range;

use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor, QueryText, SensorNo, Time, Within};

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

/// So many sensors, each of a kind of its own, are relabelled as one kind. A median of 501 buckets and a count are then added.
fn relabelled(sensors: SensorNo) -> Catalog {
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
    catalog
}

fn revive(catalog: &mut Catalog, sensors: Range<SensorNo>, newest: Time) -> bool {
    catalog.revive(0, &Vec::from_iter(sensors.map(|no| (no, newest))))
}

/// How many of the old kinds the depot feeds in a query, and how many it is crowded out of. Each has a group either way.
fn old_kinds(catalog: &Catalog, name: &str) -> (usize, usize) {
    let (id, query) = catalog.query(name).unwrap();
    let layout = &catalog.layouts()[0];
    let cells = layout.measures.iter().flat_map(|it| it.feeds.iter()).filter(|it| it.cell.query == id);
    let fed = BTreeSet::from_iter(cells.map(|it| it.cell.group as usize / query.cells_per_group()));
    for (no, group) in query.groups.iter().enumerate() {
        let named = catalog.crowded_out_of(query, &[("kind".into(), group[0].clone())].into());
        assert_eq!(named.is_empty(), fed.contains(&no), "of {group:?}");
    }
    (fed.len() - 1, query.groups.len() - fed.len())
}

#[test]
fn old_labels_are_revived_beside_a_percentile_that_has_over_the_usual_number_of_buckets() {
    let mut catalog = relabelled(90);
    assert!(!revive(&mut catalog, 0..90, 900_000));
    assert_eq!([old_kinds(&catalog, "count"), old_kinds(&catalog, "median")], [(90, 0), (90, 0)]);
}

#[test]
fn a_percentile_that_would_outgrow_its_depot_keeps_old_labels_out_of_no_other_query() {
    let mut catalog = relabelled(110);
    assert!(revive(&mut catalog, 0..110, 900_000));
    assert_eq!([old_kinds(&catalog, "count"), old_kinds(&catalog, "median")], [(110, 0), (0, 110)]);
}

#[test]
fn a_later_revival_neither_crowds_a_group_out_nor_lets_one_back_in() {
    let mut catalog = relabelled(110);
    revive(&mut catalog, 50..110, 900_000);
    revive(&mut catalog, 0..45, 900_000);
    assert_eq!(old_kinds(&catalog, "median"), (60, 45));
    assert!(!revive(&mut catalog, 0..110, 1_800_000));
    assert_eq!([old_kinds(&catalog, "count"), old_kinds(&catalog, "median")], [(110, 0), (65, 45)]);
}
