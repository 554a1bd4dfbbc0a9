//! Relabelling, moving and bringing back, and the columns of a fleet.

use tiertrack_query::{Catalog, Fleet, Profile, Queries};

use crate::catalog::catalog;
use crate::{DEPOTS, SENSORS, exact, fleet};

/// Each sensor that a depot has had, with the versions that added and retired it.
fn sensors(catalog: &Catalog, depot: usize) -> Vec<(&str, u32, Option<u32>)> {
    catalog.depots[depot].sensors.iter().map(|it| (&*it.name, it.added, it.retired)).collect()
}

/// The group and the sensors of each of a depot's measures.
fn members(catalog: &Catalog, depot: u32) -> Vec<(String, Vec<u16>)> {
    let layout = catalog.compiler().layout(depot);
    let feeds = layout.measures.iter().flat_map(|it| it.feeds.iter().map(|feed| (feed.cell, it.sensors.to_vec())));
    feeds.map(|(cell, sensors)| (catalog.queries[&cell.query].groups[cell.group as usize].join(" "), sensors)).collect()
}

fn with_column(mut fleet: Fleet, name: &str, values: &[&str]) -> Fleet {
    fleet.sensor_labels.push(name.into());
    fleet.sensors.iter_mut().zip(values).for_each(|(sensor, &value)| sensor.labels.push(value.into()));
    fleet
}

#[test]
fn a_relabelled_or_moved_sensor_is_a_new_one_and_the_old_one_keeps_its_labels() {
    let mut catalog = catalog(&["SELECT count(*) FROM readings GROUP BY region, line"]);
    let diff = catalog.apply(&fleet(&DEPOTS, &["s1 d1 temperature meat", "s2 d2 door dairy"]), 0).unwrap();
    assert_eq!((diff.version, &*diff.sensors_relabelled[0], &*diff.sensors_moved[0].2), (1, "s1", "d2"));
    let diff = catalog.apply(&fleet(&["d1 h1 west", DEPOTS[1]], &["s1 d1 temperature meat", SENSORS[2]]), 0).unwrap();
    assert_eq!((diff.version, &*diff.depots_relabelled[0], &*diff.sensors_brought_back[0]), (2, "d1", "s3"));

    assert_eq!(sensors(&catalog, 0), [("s1", 0, Some(1)), ("s2", 0, Some(1)), ("s1", 1, Some(2)), ("s1", 2, None)]);
    assert_eq!(sensors(&catalog, 1), [("s3", 0, Some(1)), ("s2", 1, Some(2)), ("s3", 2, None)]);
    let groups = [("north dairy", vec![0, 1]), ("north meat", vec![2]), ("west meat", vec![3])];
    assert_eq!(members(&catalog, 0), groups.map(|(group, sensors)| (group.to_owned(), sensors)));
}

#[test]
fn a_new_query_has_a_retired_sensor_only_while_that_may_have_readings_for_it() {
    let mut catalog = catalog(&[]);
    catalog.apply(&fleet(&DEPOTS[..1], &["s1 d1 temperature meat"]), 0).unwrap();
    let groups = |catalog: &mut Catalog, name: &str, now| {
        let id = catalog.put_query(name, &exact("SELECT count(*) FROM readings GROUP BY depot, line"), now).unwrap();
        catalog.queries[&id].groups.concat().join(" ")
    };
    assert_eq!(groups(&mut catalog, "unheard", 0), "d1 dairy d1 meat");
    catalog.note_coverage(0, 1, 15_000);
    assert_eq!(groups(&mut catalog, "dated ahead", 0), "d1 dairy d1 meat");
    assert_eq!(groups(&mut catalog, "heard", 10_000), "d1 meat");
    assert_eq!(members(&catalog, 0).len(), 5);

    // It may have been offline, and logging, all the time that it was retired.
    let diff = catalog.apply(&fleet(&DEPOTS, &["s1 d1 temperature meat"]), 0).unwrap();
    assert_eq!((diff.depots_brought_back, diff.hubs_brought_back), (vec!["d2".into()], vec!["h2".into()]));
    assert_eq!(members(&catalog, 1).len(), 3);
}

#[test]
fn a_column_that_comes_back_relabels_only_the_sensors_whose_text_differs() {
    let (mut catalog, plain) = (catalog(&[]), fleet(&DEPOTS, &SENSORS));
    let room = |catalog: &Catalog, no| catalog.labels(0, no).find(|it| it.0 == "room").unwrap().1.to_owned();
    catalog.apply(&with_column(plain.clone(), "room", &["a", "b", "c"]), 0).unwrap();
    catalog.apply(&plain, 0).unwrap();
    let back = with_column(plain.clone(), "room", &["z", "b", "c"]);
    assert_eq!(catalog.apply(&back, 0).unwrap().sensors_relabelled, ["s1"]);
    assert_eq!([0, 1, 2].map(|no| room(&catalog, no)), ["a", "b", "z"]);

    let mut of_depots = plain;
    of_depots.depot_labels.push("room".into());
    of_depots.depots.iter_mut().for_each(|depot| depot.labels.push("b".into()));
    assert_eq!(catalog.apply(&of_depots, 0).unwrap().sensors_relabelled, ["s1", "s3"]);
    assert_eq!([0, 1, 2, 3].map(|no| room(&catalog, no)), ["a", "b", "z", "b"]);
    assert!(catalog.apply(&of_depots, 0).unwrap().is_empty());
}

#[test]
fn adding_and_dropping_columns_restarts_no_sensor() {
    let mut catalog = catalog(&["SELECT count(*) FROM latest GROUP BY line"]);
    let before = catalog.compiler().layout(0);
    let mut changed = with_column(fleet(&DEPOTS, &SENSORS), "room", &["a", "b", "c"]);
    changed.sensor_labels[0] = "type".into();
    let diff = catalog.apply(&changed, 0).unwrap();
    assert_eq!((diff.columns_added.join(" "), diff.columns_dropped.join(" ")), ("type room".into(), "kind".into()));
    let after = catalog.compiler().layout(0);
    assert_eq!((after.fleet, after.sensors, after.measures), (1, before.sensors, before.measures));

    catalog.put_query("old", &exact("SELECT count(*) FROM latest GROUP BY kind"), 0).unwrap_err();
    let id = catalog.put_query("new", &exact("SELECT count(*) FROM latest WHERE type = 'door' GROUP BY room"), 0);
    assert_eq!(catalog.queries[&id.unwrap()].groups.concat(), ["b"]);
}

#[test]
fn periods_and_valid_ranges_are_not_labels_and_change_in_place() {
    let profiled = |period, min, max| {
        let fleet = with_column(fleet(&DEPOTS, &SENSORS), "period", &[period, "", ""]);
        with_column(with_column(fleet, "valid_min", &[min, "", ""]), "Valid_Max", &[max, "", ""])
    };
    let mut catalog = catalog(&[]);
    let diff = catalog.apply(&profiled("15m", "-40.0005", "1.001"), 0).unwrap();
    assert!(diff.sensors_reconfigured == ["s1"] && diff.columns_added.is_empty(), "{diff:?}");
    let profile =
        Profile { period: Some(900_000), uploads_every: None, valid_min: Some(-40_000), valid_max: Some(1001) };
    assert_eq!(Vec::from_iter(catalog.depots[0].sensors.iter().map(|it| it.profile())), [profile, Profile::default()]);
    catalog.put_query("q", &exact("SELECT count(*) FROM latest GROUP BY period"), 0).unwrap_err();

    for wrong in [profiled("15", "", ""), profiled("0s", "", ""), profiled("", "nan", ""), profiled("", "2", "1")] {
        assert!(Catalog::found(&wrong, &Queries::new()).unwrap_err().to_string().starts_with("sensor `s1`"));
    }
}

#[test]
fn a_depot_is_sent_its_own_mappings() {
    let mut catalog = catalog(&[]);
    let mappings = "a.preset = 'chirpstack'\nb = { preset = 'zigbee2mqtt', depots = ['d2'] }".to_owned();
    let mut mapped = Fleet { mappings, ..fleet(&DEPOTS, &SENSORS) };
    assert_eq!(catalog.apply(&mapped, 0).unwrap().mappings_changed, ["a", "b"]);
    assert_eq!([0, 1].map(|depot| catalog.compiler().layout(depot).mappings.len()), [1, 2]);
    mapped.mappings += " # a comment";
    assert!(catalog.apply(&mapped, 0).unwrap().is_empty());
}
