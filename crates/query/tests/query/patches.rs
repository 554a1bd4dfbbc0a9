//! Changes that name only what differs, and a running fleet's own files.

use std::fs;

use proptest::collection::btree_map;
use proptest::prelude::*;
use tiertrack_query::{Catalog, Fleet, FleetPatch, Founding, Queries, WrittenFleet};

use crate::{DEPOTS, SENSORS, exact, fleet};

/// Each column may be missing, and each text empty.
fn any_fleet() -> impl Strategy<Value = Fleet> {
    let (depots, sensors) = (btree_map(0..3, "h[12] [ab]?", 1..4), btree_map(0..40, (0..3_usize, "[ab] [ab]?"), 0..40));
    (depots, sensors, any::<[bool; 2]>()).prop_map(|(depots, sensors, [has_region, has_line])| {
        let names = Vec::from_iter(depots.keys());
        let sensors = sensors.iter().map(|(no, (at, labels))| format!("s{no} d{} {labels}", names[at % names.len()]));
        let depots = Vec::from_iter(depots.iter().map(|(no, rest)| format!("d{no} {rest}")));
        let mut fleet = fleet(&depots, &Vec::from_iter(sensors));
        let of_depots = fleet.depots.iter_mut().map(|it| &mut it.labels).chain([&mut fleet.depot_labels]);
        let of_sensors = fleet.sensors.iter_mut().map(|it| &mut it.labels).chain([&mut fleet.sensor_labels]);
        of_depots.filter(|_| !has_region).chain(of_sensors.filter(|_| !has_line)).for_each(|row| drop(row.pop()));
        fleet
    })
}

proptest! {
    #[test]
    fn a_difference_makes_the_same_catalog_as_the_whole_fleet(fleets in proptest::collection::vec(any_fleet(), 2..6)) {
        let queries = Queries::from([("q".into(), exact("SELECT count(*) FROM latest GROUP BY kind, depot"))]);
        let mut whole = Catalog::found(&fleets[0], &queries).unwrap();
        let mut patched = whole.clone();
        for fleet in &fleets[1..] {
            let (_, diff) = patched.apply_patch(patched.patch_to(fleet).unwrap(), 7).unwrap();
            // That release looked every row up by its name.
            let mut by_name = whole.clone();
            by_name.set_edition(tiertrack_query::Edition::Release0_5);
            if diff.columns_added.is_empty() {
                prop_assert_eq!(&diff, &by_name.diff(fleet).unwrap());
            }
            prop_assert_eq!(diff, whole.apply(fleet, 7).unwrap());
            prop_assert_eq!(postcard::to_stdvec(&patched).unwrap(), postcard::to_stdvec(&whole).unwrap());
        }
    }
}

fn with_periods(mut fleet: Fleet) -> Fleet {
    fleet.sensor_labels.push("period".into());
    fleet.sensors.iter_mut().for_each(|sensor| sensor.labels.push("15m".into()));
    fleet
}

#[test]
fn a_depots_row_carries_its_sensors_with_it() {
    let mut catalog = Catalog::found(&with_periods(fleet(&DEPOTS, &SENSORS)), &Queries::new()).unwrap();
    let after = with_periods(fleet(&["d1 h1 west"], &SENSORS[..2]));
    let (depot_labels, depots) = (Some(after.depot_labels.clone()), after.depots.clone());
    let retired_nodes = ["d2".into(), "h2".into()].into();
    let patch = FleetPatch { depot_labels, depots, retired_nodes, ..FleetPatch::default() };
    let (_, diff) = catalog.apply_patch(patch.clone(), 0).unwrap();
    assert_eq!([diff.depots_relabelled, diff.sensors_retired], [["d1"], ["s3"]]);
    assert!(catalog.diff(&after).unwrap().is_empty());
    assert!(catalog.apply_patch(patch, 0).unwrap().1.is_empty(), "sending it again changes nothing");
}

#[test]
fn a_depot_that_is_not_named_keeps_its_stale_after() {
    let mut quiet = fleet(&["d1 h1 north 5m", "d2 h2 south 1m"], &SENSORS);
    quiet.depot_labels.push("stale_after".into());
    let mut catalog = Catalog::found(&quiet, &Queries::new()).unwrap();
    let patch = FleetPatch { depot_labels: Some(vec!["region".into()]), ..FleetPatch::default() };
    assert!(catalog.apply_patch(patch, 0).unwrap().1.is_empty());
}

#[test]
fn a_patch_that_cannot_be_meant_is_refused() {
    let mut catalog = Catalog::found(&fleet(&DEPOTS, &SENSORS), &Queries::new()).unwrap();
    let rows = |row: &str| {
        let Fleet { sensor_labels, sensors, .. } = fleet(&[], &[row]);
        FleetPatch { sensor_labels: Some(sensor_labels), sensors, ..FleetPatch::default() }
    };
    for (patch, reason) in [
        (FleetPatch { sensor_labels: None, ..rows("s1 d1 a b") }, "list its columns in `sensor_labels`"),
        (rows("s1 d9 a b"), "no such depot as `d9`"),
        (FleetPatch { retired_sensors: ["s1".into()].into(), ..rows("s1 d1 a b") }, "has a row and is also retired"),
        (FleetPatch { retired_sensors: ["s9".into()].into(), ..FleetPatch::default() }, "has never had it"),
        (FleetPatch { retired_nodes: ["h1".into()].into(), ..FleetPatch::default() }, "has no such hub as `h1`"),
    ] {
        let problems = catalog.apply_patch(patch, 0).unwrap_err().to_string();
        assert!(problems.contains(reason) && catalog.version == 0, "{problems}");
    }
}

#[test]
fn a_catalogs_own_files_found_the_same_fleet_and_change_nothing() {
    let presets = tiertrack_mapping::PRESETS.map(|(name, _)| format!("[{name}]\npreset = '{name}'\ndepots = ['d1']\n"));
    let sensors = "sensor,depot,kind,period,valid_min,uploads_every\n\
                   \"a,\"\"b\"\"\",d1,=1+1,1h 30m,-40.125,366d\nfrigo é,d2,,1500ms,,\nfrigo è,d2,x;y,,0,\n";
    let [first, second] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    for (name, text) in [
        ("hubs.csv", "hub,address\nspare,spare.example:7000\n"),
        ("depots.csv", "depot,hub,region,stale_after\nd1,h1,north,\nd2,h1,,5m\n"),
        ("sensors.csv", sensors),
        ("queries.toml", "['a b']\nsql = 'SELECT max(value) FROM latest'\nwithin = '1%'\nalarm = { above = 8 }\n"),
        ("rules.toml", "[hot]\nwhen = \"kind = '' AND value > 8\"\nfor = '5m'\nunit = '°C'\n"),
        ("mappings.toml", &presets.into_iter().rev().collect::<String>()),
    ] {
        fs::write(first.path().join(name), text).unwrap();
    }
    let founded = Founding::read(first.path()).unwrap();
    let catalog: Catalog = postcard::from_bytes(&postcard::to_stdvec(&founded.catalog).unwrap()).unwrap();
    catalog.files().into_iter().for_each(|(name, text)| fs::write(second.path().join(name), text).unwrap());
    let again = Founding::read(second.path()).unwrap();
    assert_eq!((again.catalog.layouts(), again.queries), (founded.catalog.layouts(), founded.queries));
    let written = WrittenFleet::read(second.path()).unwrap();
    assert!(written.compare(&catalog, (&Queries::new(), &Default::default()), false).unwrap().diff.is_empty());
}

#[test]
fn a_depots_column_that_comes_back_with_another_text_relabels_its_sensors() {
    let with = crate::fleet(&["d1 h1 north"], &["s1 d1 temperature dairy"]);
    let (mut catalog, mut without) = (Catalog::found(&with, &[].into()).unwrap(), with.clone());
    (without.depot_labels, without.depots[0].labels) = (Vec::new(), Vec::new());
    catalog.apply_verbatim(&without, 0).unwrap();
    let depots = crate::fleet(&["d1 h1 south"], &[]).depots;
    let patch = FleetPatch { depot_labels: Some(with.depot_labels), depots, ..FleetPatch::default() };
    catalog.apply_patch(patch, 0).unwrap();
    assert_eq!(Vec::from_iter(catalog.depots[0].sensors.iter().map(|it| it.retired.is_some())), [true, false]);
}
