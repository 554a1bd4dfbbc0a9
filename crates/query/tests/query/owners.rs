//! Whatever becomes of the column that names a sensor's owner, no number has the name of one owner and the readings of another.
//!
//! The judge knows only whose each sensor was while each of its numbers was working.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use tiertrack_query::{Catalog, Edition, Fleet, Queries};

use crate::fleet;

const OWNERS: [&str; 3] = ["acme", "bolt", "cole"];
const NAMES: [&str; 4] = ["owner", "customer", "Customer", "client"];

/// Sensors are `s0`, `s1` and so on. Depots and sensors each have a place in [`OWNERS`].
#[derive(Clone, Debug)]
struct Business {
    depots: [usize; 2],
    /// Depot, owner and kind.
    sensors: Vec<(usize, usize, usize)>,
    /// The columns of owners, and whether each is in `depots.csv`.
    columns: Vec<(&'static str, bool)>,
}

impl Business {
    fn owner(&self, sensor: usize) -> &'static str {
        let (depot, own, _) = self.sensors[sensor];
        OWNERS[if self.columns.iter().any(|it| it.1) { self.depots[depot] } else { own }]
    }

    /// Each owner also keeps a depot and a sensor throughout, as in any real fleet.
    fn fleet(&self) -> Fleet {
        let depots = ["d0", "d1", "acme", "bolt", "cole"].map(|name| format!("{name} h1 north"));
        let sensors = self.sensors.iter().enumerate().map(|(no, (depot, _, kind))| format!("s{no} d{depot} k{kind} x"));
        let mut fleet = fleet(&depots, &Vec::from_iter(sensors.chain(OWNERS.map(|it| format!("{it}-s {it} k0 x")))));
        for &(name, is_of_depots) in &self.columns {
            if is_of_depots {
                fleet.depot_labels.push(name.into());
                let owners = self.depots.map(|it| OWNERS[it]).into_iter().chain(OWNERS);
                fleet.depots.iter_mut().zip(owners).for_each(|(row, owner)| row.labels.push(owner.into()));
            } else {
                fleet.sensor_labels.push(name.into());
                let owners = (0..self.sensors.len()).map(|it| self.owner(it)).chain(OWNERS);
                fleet.sensors.iter_mut().zip(owners).for_each(|(row, owner)| row.labels.push(owner.into()));
            }
        }
        fleet
    }
}

fn any_business(least_columns: usize) -> impl Strategy<Value = Business> {
    let sensors = proptest::collection::vec((0..2_usize, 0..3_usize, 0..2_usize), 2..4);
    let columns = proptest::collection::vec((0..NAMES.len(), any::<bool>()), least_columns..3);
    ([0..3_usize, 0..3_usize], sensors, columns).prop_map(|(depots, sensors, columns)| {
        let columns =
            BTreeMap::from_iter(columns.into_iter().map(|(no, at)| (NAMES[no].to_lowercase(), (NAMES[no], at))));
        Business { depots, sensors, columns: columns.into_values().collect() }
    })
}

/// The columns of owners that a number has, with their texts.
fn owners_of(catalog: &Catalog, depot: u32, no: u16) -> impl Iterator<Item = (&str, &str)> {
    catalog.labels(depot, no).filter(|(column, text)| NAMES.contains(column) && !text.is_empty())
}

/// Each later business is drawn whole, or has only its columns drawn. One with no column of owners changes nothing else, since no file could say whose a sensor is.
fn first_leak(first: Business, later: Vec<(Business, bool)>, edition: Edition) -> Option<String> {
    let (mut catalog, mut business) = (Catalog::found(&first.fleet(), &Queries::new()).unwrap(), first);
    catalog.set_edition(edition);
    let (mut patched, mut read_for) = (catalog.clone(), BTreeMap::<_, BTreeSet<_>>::new());
    let mut owners = Vec::from_iter((0..business.sensors.len()).map(|it| business.owner(it)));
    for (next, is_whole) in later {
        for (depot, id) in catalog.depots.iter().zip(0..2) {
            for (sensor, no) in depot.sensors.iter().zip(0..).filter(|it| it.0.retired.is_none()) {
                read_for.entry((id, no)).or_default().insert(owners[sensor.name[1..].parse::<usize>().unwrap()]);
            }
        }
        business =
            if is_whole && !next.columns.is_empty() { next } else { Business { columns: next.columns, ..business } };
        if !business.columns.is_empty() {
            owners = (0..business.sensors.len()).map(|it| business.owner(it)).collect();
        }
        let (fleet, mut replayed) = (business.fleet(), catalog.clone());
        let (rows, diff) = patched.apply_patch(patched.patch_to(&fleet).unwrap(), 7).unwrap();
        assert_eq!(catalog.apply(&fleet, 7).unwrap(), diff);
        assert!(catalog.diff(&fleet).unwrap().is_empty(), "every working number has the labels of its row");
        if !diff.is_empty() {
            replayed.apply_edit(&patched.edit_of(rows, &diff), 7).unwrap();
        }
        for &(id, no) in read_for.keys() {
            let [whole, others @ ..] = [&catalog, &patched, &replayed].map(|it| Vec::from_iter(it.labels(id, no)));
            assert_eq!(others, [whole.clone(), whole], "a patch and the history give the same as the files");
        }
        for (&(id, no), all) in &read_for {
            if let Some(label) = owners_of(&catalog, id, no).find(|it| all.iter().any(|owner| *owner != it.1)) {
                return Some(format!("number {no} of d{id} read for {all:?}, and has {label:?}"));
            }
        }
    }
    None
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]
    #[test]
    fn no_number_gets_a_later_owners_name(
        first in any_business(1),
        later in proptest::collection::vec((any_business(0), any::<bool>()), 1..7),
    ) {
        prop_assert_eq!(first_leak(first, later, Edition::Present), None);
    }
}

fn one_sensor(owner: usize, columns: &[(&'static str, bool)]) -> Business {
    Business { depots: [owner; 2], sensors: vec![(0, owner, 0)], columns: columns.into() }
}

/// A log or a history of that release must still give the catalog that it gave.
#[test]
fn the_judge_finds_each_leak_of_release_0_6() {
    let [owner, customer, capital] = [0, 1, 2].map(|it| (NAMES[it], false));
    let stories: [&[(usize, &[_])]; 5] = [
        &[(1, &[owner]), (0, &[customer])],
        &[(1, &[owner]), (0, &[owner]), (0, &[owner, customer])],
        &[(1, &[("owner", true)]), (0, &[("owner", true)]), (0, &[customer])],
        &[(1, &[customer]), (1, &[]), (0, &[capital])],
        &[(1, &[owner]), (1, &[]), (0, &[customer])],
    ];
    for story in stories {
        let steps = || story[1..].iter().map(|&(owner, columns)| (one_sensor(owner, columns), true)).collect();
        let leak = |edition| first_leak(one_sensor(story[0].0, story[0].1), steps(), edition);
        assert!(leak(Edition::Release0_6).is_some() && leak(Edition::Present).is_none(), "{story:?}");
    }
}

#[test]
fn an_owner_keeps_its_own_past_through_every_way_of_renaming() {
    let [owner, customer, capital] = [0, 1, 2].map(|it| (NAMES[it], false));
    let ways: [&[&[_]]; 5] = [
        &[&[customer]],
        &[&[owner, customer], &[customer]],
        &[&[], &[customer]],
        &[&[("client", true)]],
        &[&[], &[capital]],
    ];
    for way in ways {
        let mut business = one_sensor(1, &[owner]);
        let mut catalog = Catalog::found(&business.fleet(), &Queries::new()).unwrap();
        for sensor in [(0, 1, 1), (1, 1, 1)] {
            business.sensors[0] = sensor;
            catalog.apply(&business.fleet(), 0).unwrap();
        }
        for columns in way {
            business.columns = columns.to_vec();
            assert_eq!(catalog.apply(&business.fleet(), 0).unwrap().sensors_relabelled, [""; 0], "{way:?}");
        }
        for (depot, no) in [(0, 0), (0, 1), (1, 0)] {
            assert_eq!(Vec::from_iter(owners_of(&catalog, depot, no).map(|it| it.1)), ["bolt"], "{way:?}");
        }
    }
}

#[test]
fn a_first_column_of_owners_goes_back_to_the_last_relabel_or_move() {
    let mut business = one_sensor(0, &[]);
    let mut catalog = Catalog::found(&business.fleet(), &Queries::new()).unwrap();
    business.sensors[0] = (0, 0, 1);
    catalog.apply(&business.fleet(), 0).unwrap();
    business.columns = vec![("owner", false)];
    assert!(catalog.apply(&business.fleet(), 0).unwrap().sensors_relabelled.is_empty());
    assert_eq!([0, 1].map(|no| owners_of(&catalog, 0, no).count()), [0, 1]);
}

#[test]
fn a_depots_row_alone_relabels_the_sensors_that_it_takes_from_another_owner() {
    let mut catalog = Catalog::found(&one_sensor(1, &[("owner", false)]).fleet(), &Queries::new()).unwrap();
    let fleet = one_sensor(0, &[("customer", true)]).fleet();
    let patch = tiertrack_query::FleetPatch { sensors: Vec::new(), ..catalog.patch_to(&fleet).unwrap() };
    assert_eq!(catalog.apply_patch(patch, 0).unwrap().1.sensors_relabelled, ["s0"]);
    assert_eq!([0, 1].map(|no| owners_of(&catalog, 0, no).next()), [None, Some(("customer", "acme"))]);
}

#[test]
fn the_audit_log_has_the_owner_that_a_sensor_loses_as_its_column_goes() {
    for column in [("owner", true), ("customer", false)] {
        let old = Catalog::found(&one_sensor(1, &[("owner", false)]).fleet(), &Queries::new()).unwrap();
        let (mut new, fleet, mut lost) = (old.clone(), one_sensor(0, &[column]).fleet(), Vec::new());
        let diff = new.apply(&fleet, 0).unwrap();
        new.each_edited_row(&old, (&new.edit_of(fleet, &diff), &diff), |row| {
            let texts = row.columns.iter().zip(row.before.into_iter().flatten()).filter(|it| it.0 == "owner");
            lost.extend(texts.filter(|_| row.name == "s0").map(|it| it.1));
        });
        assert_eq!(lost, ["bolt"]);
    }
}

/// Acme has carried every sensor's goods, and `unit` has passed to it from bolt.
#[test]
fn a_copy_of_the_column_of_owners_is_not_taken_for_another_that_has_the_same_names() {
    let with = |columns: &[(&str, [&str; 2])]| {
        let mut fleet = fleet(&["d0 h1 north"], &["unit d0 k x", "other d0 k x"]);
        for (name, texts) in columns {
            fleet.sensor_labels.push((*name).into());
            fleet.sensors.iter_mut().zip(texts).for_each(|(row, text)| row.labels.push((*text).into()));
        }
        fleet
    };
    let (carrier, owners) = (("carrier", ["acme"; 2]), ["acme", "cole"]);
    for is_dropped_first in [true, false] {
        let mut catalog = Catalog::found(&with(&[("owner", ["bolt", "cole"]), carrier]), &Queries::new()).unwrap();
        catalog.apply(&with(&[("owner", owners), carrier]), 0).unwrap();
        if is_dropped_first {
            catalog.apply(&with(&[("owner", owners)]), 0).unwrap();
        }
        catalog.apply(&with(&[("owner", owners), ("customer", owners)]), 0).unwrap();
        let customer = |no| catalog.labels(0, no).find(|it| it.0 == "customer").unwrap().1;
        assert_eq!([0, 2].map(customer), ["", "acme"]);
        assert!(customer(1) == "cole" || !is_dropped_first);
    }
}

#[test]
fn one_equal_cell_does_not_make_a_first_column_of_owners_a_copy() {
    let of_kind =
        |kind: &str| fleet(&["d0 h1 north"], &[&*format!("unit d0 {kind} acme"), "b d0 k acme", "c d0 k acme"]);
    let (mut catalog, mut owned) = (Catalog::found(&of_kind("old"), &Queries::new()).unwrap(), of_kind("new"));
    catalog.apply(&owned, 0).unwrap();
    owned.sensor_labels.push("customer".into());
    owned.sensors.iter_mut().zip(OWNERS).for_each(|(row, owner)| row.labels.push(owner.into()));
    assert!(catalog.apply(&owned, 0).unwrap().sensors_relabelled.is_empty());
    assert_eq!([0, 3].map(|no| owners_of(&catalog, 0, no).count()), [0, 1]);
}
