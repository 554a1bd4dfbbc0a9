//! The column `sent_by`.

use tiertrack_mapping::Mappings;
use tiertrack_query::{Catalog, Edition, Fleet, FleetDepot, FleetHub, FleetSensor, Queries};

/// Each row is a sensor, its depot and its device. `d1` is in this region.
fn fleet(region: &str, rows: &[[&str; 3]]) -> Fleet {
    let depot =
        |name: &str, region: &str| FleetDepot { name: name.into(), hub: "h".into(), labels: vec![region.into()] };
    let sensor = |&[name, depot, device]: &[&str; 3]| FleetSensor {
        name: name.into(),
        depot: depot.into(),
        labels: vec![device.into()],
    };
    Fleet {
        hubs: vec![FleetHub { name: "h".into(), address: None }],
        depot_labels: vec!["region".into()],
        depots: vec![depot("d1", region), depot("d2", "south")],
        sensor_labels: vec!["sent_by".into()],
        sensors: rows.iter().map(sensor).collect(),
        mappings: "lora.preset = 'chirpstack'".into(),
        ..Fleet::default()
    }
}

/// As `DEPOT SENSOR=DEVICE`.
fn senders(catalog: &Catalog) -> Vec<String> {
    let at = |(depot, layout): (&str, &std::sync::Arc<tiertrack_query::Layout>)| {
        let (mappings, problems) = Mappings::load(layout.mappings.iter().map(|it| &**it));
        assert!(problems.is_empty() && mappings.webhook("lora").is_some());
        Vec::from_iter(
            ["a", "b"].into_iter().filter_map(|it| Some(format!("{depot} {it}={}", mappings.device_of(it)?))),
        )
    };
    ["d1", "d2"].into_iter().zip(&catalog.layouts()).flat_map(at).collect()
}

#[test]
fn it_is_no_label_and_follows_its_sensor_whole_in_patches_and_in_the_history() {
    let mut catalog = Catalog::found(&fleet("north", &[["a", "d1", "x"], ["b", "d1", "y"]]), &Queries::new()).unwrap();
    assert_eq!(senders(&catalog), ["d1 a=x", "d1 b=y"]);
    let steps: [(_, &[_], &[_]); 4] = [
        ("north", &[["a", "d1", "z"], ["b", "d1", "y"]], &["d1 a=z", "d1 b=y"]),
        ("east", &[["a", "d1", "z"], ["b", "d1", "y"]], &["d1 a=z", "d1 b=y"]),
        ("east", &[["a", "d2", "z"], ["b", "d1", ""]], &["d2 a=z"]),
        ("east", &[["b", "d1", ""]], &[]),
    ];
    for (region, rows, expected) in steps {
        let (fleet, mut patched, mut replayed) = (fleet(region, rows), catalog.clone(), catalog.clone());
        patched.apply_patch(catalog.patch_to(&fleet).unwrap(), 0).unwrap();
        let diff = catalog.apply(&fleet, 0).unwrap();
        assert!(
            diff.sensors_relabelled.is_empty()
                && diff.mappings_changed.is_empty()
                && !catalog.columns().contains("sent_by")
        );
        let edit = catalog.edit_of(fleet.clone(), &diff);
        assert!(edit.rests_on_edition());
        replayed.apply_edit(&edit, 0).unwrap();
        [&catalog, &patched, &replayed].into_iter().for_each(|it| assert_eq!(senders(it), expected));
        assert!(catalog.diff(&fleet).unwrap().is_empty());
    }
}

#[test]
fn it_is_exported_and_outlasts_a_patch_that_only_relabels_its_depot() {
    let mut catalog = Catalog::found(&fleet("north", &[["a", "d1", "x"]]), &Queries::new()).unwrap();
    let Fleet { depot_labels, depots, .. } = fleet("east", &[]);
    catalog
        .apply_patch(tiertrack_query::FleetPatch { depot_labels: Some(depot_labels), depots, ..Default::default() }, 0)
        .unwrap();
    assert_eq!(senders(&catalog), ["d1 a=x"]);
    let files = catalog.files().map(|(_, bytes)| String::from_utf8(bytes).unwrap());
    assert!(files[2] == "sensor,depot,sent_by\na,d1,x\n" && !files[5].contains("sent_by"), "{files:?}");
}

#[test]
fn a_label_of_that_name_from_an_earlier_release_stays_one_and_so_do_its_presets() {
    let (with, mut catalog) =
        (fleet("north", &[["a", "d1", "x"]]), Catalog::found(&fleet("north", &[]), &Queries::new()).unwrap());
    let mut replayed = catalog.clone();
    catalog.set_edition(Edition::Release0_5);
    let diff = catalog.apply(&with, 0).unwrap();
    assert!(!catalog.layouts()[0].mappings[0].contains("devEui"));
    replayed.apply_edit(&catalog.edit_of(with.clone(), &diff), 0).unwrap();
    catalog.set_edition(Edition::Present);
    assert_eq!(catalog.apply(&with, 0).unwrap().mappings_changed, ["lora"]);
    assert!([catalog, replayed].iter().all(|it| it.columns().contains("sent_by") && senders(it).is_empty()));
}
