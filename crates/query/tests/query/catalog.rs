//! Groups, bounds, twins, and changes to queries and to the fleet.

use tiertrack_query::{
    AlarmText, Catalog, Fleet, FleetDiff, FleetPatch, MAX_FLEET_DEPOTS, MAX_GROUPS, MAX_LOCAL_GROUPS, Queries,
    QueryText, Scale, Within,
};

use crate::{DEPOTS, SENSORS, exact, fleet};

pub fn catalog(sqls: &[&str]) -> Catalog {
    let queries = sqls.iter().enumerate().map(|(n, sql)| (n.to_string(), exact(sql))).collect();
    Catalog::found(&fleet(&DEPOTS, &SENSORS), &queries).unwrap()
}

#[test]
fn a_group_exists_if_some_reading_could_count_in_it() {
    let groups = |filter: &str| {
        catalog(&[&format!("SELECT count(*), Sensor FROM latest WHERE {filter} GROUP BY SENSOR")]).queries[&0]
            .groups
            .concat()
    };
    assert_eq!(groups("kind = 'door' OR value > 8"), ["s1", "s2", "s3"]);
    assert_eq!(groups("kind = 'door' OR value > 8 AND value < 8.001"), ["s2"]);
    assert_eq!(groups("region = 'south' OR previous IS NULL AND NOT previous = 1"), ["s3"]);
    assert!(groups("value NOT IN (1, NULL)").is_empty());
    assert_eq!(catalog(&["SELECT count(*) FROM latest WHERE kind = 'none'"]).queries[&0].groups[..], [[""; 0]]);
}

#[test]
fn bounds_round_down_to_the_units_of_a_span() {
    let allowance = |aggregate: &str, within| {
        let mut catalog = catalog(&[]);
        let id = catalog.put_query("q", &QueryText { within, ..exact(&format!("SELECT {aggregate} FROM latest")) }, 0);
        let query = &catalog.queries[&id.unwrap()];
        (query.rule.scale, query.allowance)
    };
    assert_eq!(allowance("count(*)", Within::Absolute(2.9)), (Scale::Flat, 4));
    assert_eq!(allowance("sum(value)", Within::Absolute(1.001)), (Scale::Flat, 2_002));
    assert_eq!(allowance("max(value)", Within::Absolute(0.0009)), (Scale::Flat, 0));
    assert_eq!(allowance("avg(value)", Within::Absolute(0.1)), (Scale::PerReading, 200));
    assert_eq!(allowance("avg(value)", Within::Text("0.57%".into())), (Scale::Relative, 11_400));
    assert_eq!(allowance("sum(value)", Within::Text("900%".into())), (Scale::Relative, 2_000_000));
    assert_eq!(allowance("sum(value)", Within::Absolute(1e300)), (Scale::Flat, 2_000_000_000_000));
}

#[test]
fn twins_share_a_measure_and_a_new_query_only_appends() {
    let mut catalog = catalog(&[
        "SELECT count(*) FROM latest WHERE kind = 'temperature' AND value > 8",
        "SELECT count(*) FROM latest WHERE NOT (value < 8.001 OR kind = 'door') GROUP BY line",
        "SELECT count(*) FROM readings",
    ]);
    let before = catalog.compiler().layout(0);
    assert_eq!(before.measures.iter().map(|measure| measure.feeds.len()).collect::<Vec<_>>(), [2, 1]);

    catalog.put_query("later", &exact("SELECT count(*) FROM readings"), 20_000).unwrap();
    let after = catalog.compiler().layout(0);
    assert_eq!(after.measures[..2], before.measures);
    assert_eq!((after.version, after.measures[2].since), (1, Some(30_000)));
}

#[test]
fn a_changed_query_gets_a_new_id_unless_only_its_alarm_changed() {
    let mut catalog = catalog(&["SELECT count(*) FROM latest"]);
    let mut text = catalog.queries[&0].text();
    assert_eq!((catalog.put_query("0", &text, 0), catalog.version), (Ok(0), 0));
    text.alarm = Some(AlarmText { above: Some(1.0), below: None });
    assert_eq!(catalog.put_query("0", &text, 0), Ok(0));
    assert_eq!(catalog.queries[&0].text(), text);
    text.within = Within::Absolute(1.0);
    assert_eq!((catalog.put_query("0", &text, 0), catalog.queries.len()), (Ok(1), 1));
    assert_eq!(catalog.delete_query("0"), Some(1));
    assert_eq!((catalog.put_query("0", &text, 0), catalog.version), (Ok(2), 4));
}

#[test]
fn only_a_change_of_meaning_is_more_than_a_rewording() {
    let sql = "SELECT max(value) FROM latest WHERE kind IN ('a', 'b') AND value BETWEEN 1 AND 8 GROUP BY line, depot";
    let reordered = "select MAX(value) from latest where (value <= 8.0 and (kind = 'b' or kind = 'a')) and value >= 1 \
                     group by depot, line -- as before\n";
    let changes = [("max", "min"), ("'b'", "'B'"), ("'b'", "'b '"), ("8", "8.001"), (", depot", ""), (") AND", ") OR")];
    let changed = changes.map(|(old, new)| (sql.replace(old, new), None));
    for (sql_now, kept) in [(format!("{sql}\n"), Some(0)), (reordered.into(), Some(0))].into_iter().chain(changed) {
        let mut catalog = catalog(&[sql]);
        let old = catalog.queries[&0].text();
        let mut new = old.clone();
        new.sql = sql_now;
        assert_eq!(catalog.reword_query("0", &new), kept, "{}", new.sql);
        assert_eq!(catalog.queries[&0].text(), if kept.is_some() { new.clone() } else { old });
        new.within = Within::Absolute(0.0001);
        assert_eq!(catalog.reword_query("0", &new), None);
    }
}

#[test]
fn a_condition_that_is_rearranged_is_a_rewording_only_if_it_holds_for_the_same_readings() {
    let factored = "line = 'x' AND (kind = 'a' OR depot = 'd1')";
    for (old, new, is_same) in [
        (factored, "line = 'x' AND kind = 'a' OR line = 'x' AND depot = 'd1'", true),
        (factored, "line = 'x' AND kind = 'a' OR depot = 'd1'", false),
        (factored, "line = 'x' AND kind = 'a' OR line >= 'x' AND depot = 'd1'", false),
        ("kind = 'a' AND (value > 8 OR value < 2)", "kind = 'a' AND value > 8 OR kind = 'a' AND value < 2", true),
        ("kind = 'a' AND (value > 8 OR value < 2)", "kind = 'a' AND value > 8 OR kind = 'a' AND value <= 2", false),
        (
            "value > line AND (kind = 'a' OR value < 2)",
            "value > line AND kind = 'a' OR value > line AND value < 2",
            true,
        ),
        ("value > line AND (kind = 'a' OR value < 2)", "value > line AND kind = 'a' OR value < 2", false),
        ("kind >= 'a'", "kind = 'a' OR kind > 'a'", true),
        // Other texts lie between these, and before them, whether or not a sensor has them today.
        ("kind BETWEEN 'a' AND 'b'", "kind IN ('a', 'b')", false),
        ("kind <= 'a'", "kind = 'a'", false),
    ] {
        let sql = |condition| format!("SELECT max(value) FROM latest WHERE {condition}");
        let mut catalog = catalog(&[&sql(old)]);
        let mut text = catalog.queries[&0].text();
        text.sql = sql(new);
        assert_eq!(catalog.reword_query("0", &text).is_some(), is_same, "{old} to {new}");
    }
}

#[test]
fn a_changed_fleet_keeps_every_number() {
    let mut catalog = catalog(&["SELECT count(*) FROM latest GROUP BY line"]);
    let mut changed = fleet(&["d3 h2 west", "d1 h2 north"], &["s4 d1 door bread", SENSORS[1]]);
    changed.hubs[0].address = Some("h2:1".into());
    let names = |names: &[&str]| names.iter().map(|&name| name.into()).collect();
    let diff = FleetDiff {
        hubs_added: names(&[]),
        hubs_retired: names(&["h1"]),
        hubs_readdressed: names(&["h2"]),
        depots_added: names(&["d3"]),
        depots_retired: names(&["d2"]),
        depots_rehomed: vec![("d1".into(), "h1".into(), "h2".into())],
        sensors_added: names(&["s4"]),
        sensors_retired: names(&["s1", "s3"]),
        version: 1,
        ..FleetDiff::default()
    };
    assert_eq!(catalog.diff(&changed), Ok(diff.clone()));
    assert_eq!(catalog.apply(&changed, 7), Ok(diff));
    assert_eq!(
        (catalog.apply(&changed, 8), catalog.version),
        (Ok(FleetDiff { version: 1, ..FleetDiff::default() }), 1)
    );
    assert_eq!(catalog.depots[1].retired_at, Some(7));
    assert_eq!(catalog.queries[&0].groups.concat(), ["dairy", "meat", "bread"]);

    catalog.note_coverage(0, 1, 5);
    let later = catalog.put_query("later", &exact("SELECT count(*) FROM latest GROUP BY sensor"), 0).unwrap();
    assert_eq!(catalog.queries[&later].groups.concat(), ["s2", "s4"]);
    let layout = catalog.compiler().layout(0);
    let sensors: Vec<_> = layout.sensors.iter().map(|sensor| (&*sensor.name, sensor.added, sensor.retired)).collect();
    assert_eq!(sensors, [("s1", 0, Some(1)), ("s2", 0, None), ("s4", 1, None)]);
    assert_eq!(layout.measures[0].sensors[..], [0, 1]);
}

#[test]
fn a_fleet_that_cannot_be_applied_is_refused_whole() {
    let mut catalog = catalog(&["SELECT count(*) FROM latest WHERE kind = 'door'"]);
    catalog.apply(&fleet(&DEPOTS[..1], &SENSORS[..2]), 0).unwrap();
    let mut renamed = fleet(&DEPOTS[..1], &[]);
    renamed.sensor_labels[0] = "type".into();
    let refused = [
        (fleet(&["h2 h1 north"], &[]), "node `h2` was retired"),
        (fleet(&DEPOTS[..1], &["s9 d1 door"]), "`s9` has 1 labels"),
        (renamed, "column `kind` cannot be dropped or renamed, because query `0` uses it"),
        (Fleet::default(), "there are no depots"),
    ];
    let before = postcard::to_stdvec(&catalog).unwrap();
    for (fleet, reason) in refused {
        let problems = catalog.apply(&fleet, 0).unwrap_err().to_string();
        assert!(problems.contains(reason), "{problems}");
        assert_eq!(postcard::to_stdvec(&catalog).unwrap(), before);
    }
}

#[test]
fn too_many_groups_are_refused_however_they_come() {
    let sized = |n| fleet(&[DEPOTS[0].to_owned()], &(0..n).map(|s| format!("s{s} d1 k{s} dairy")).collect::<Vec<_>>());
    let (text, over) = (exact("SELECT count(*) FROM latest GROUP BY kind"), sized(MAX_GROUPS + 1));
    let ranking = exact("SELECT max(value) FROM latest GROUP BY sensor ORDER BY 1 LIMIT 100");
    assert!(Catalog::found(&over, &[("q".into(), ranking)].into()).is_ok());
    let queries = Queries::from([("q".into(), text.clone())]);
    let refusals = [
        Catalog::found(&over, &queries).unwrap_err(),
        Catalog::found(&over, &Queries::new()).unwrap().put_query("q", &text, 0).unwrap_err(),
        Catalog::found(&sized(MAX_GROUPS), &queries).unwrap().apply(&over, 0).unwrap_err(),
    ];
    assert!(refusals.iter().all(|problems| problems.to_string().contains("query `q`: it would have over 5000 groups")));
}

#[test]
fn any_fleet_can_be_grouped_by_depot_and_up_to_a_higher_limit_by_sensor() {
    let depots = Vec::from_iter((0..MAX_FLEET_DEPOTS).map(|no| DEPOTS[0].replacen("d1", &format!("d{no}"), 1)));
    let sensors = Vec::from_iter(
        (0..=MAX_LOCAL_GROUPS).map(|no| format!("s{no} d{} k{} dairy", no % MAX_FLEET_DEPOTS, no / MAX_FLEET_DEPOTS)),
    );
    let mut catalog = Catalog::found(&fleet(&depots, &sensors), &Queries::new()).unwrap();
    let mut groups = |rest: &str| {
        let text = QueryText { every: Some("1h".into()), ..exact(&format!("SELECT count(*) FROM readings {rest}")) };
        catalog.put_query("q", &text, 0).map(|id| catalog.queries[&id].groups.len())
    };
    assert_eq!(groups("GROUP BY depot"), Ok(MAX_FLEET_DEPOTS));
    assert_eq!(groups("WHERE sensor <> 's0' GROUP BY sensor"), Ok(MAX_LOCAL_GROUPS));
    for rest in ["GROUP BY sensor", "GROUP BY depot, kind"] {
        assert!(groups(rest).unwrap_err().to_string().contains("(200000 by `sensor`"));
    }
    let one_more = fleet(&["another h1 north"], &[]);
    let patch =
        FleetPatch { depots: one_more.depots, depot_labels: Some(one_more.depot_labels), ..FleetPatch::default() };
    assert!(catalog.apply_patch(patch, 0).unwrap_err().to_string().contains("up to 100000 depots"));
}

#[test]
fn a_fleet_has_10_000_queries_at_most() {
    let mut catalog = catalog(&["SELECT count(*) FROM latest"; 10_000]);
    let text = exact("SELECT sum(value) FROM latest");
    assert!(catalog.put_query("more", &text, 0).unwrap_err().to_string().contains("already 10000 queries"));
    catalog.put_query("0", &text, 0).expect("changing one adds none");
}

#[test]
fn a_depot_has_65_535_sensors_at_most_counting_retired_ones() {
    let with = |numbers: std::ops::Range<u32>| {
        fleet(&[DEPOTS[0].to_owned()], &numbers.map(|s| format!("s{s} d1 door dairy")).collect::<Vec<_>>())
    };
    let found = |fleet| Catalog::found(&fleet, &Queries::new());
    let refusals =
        [found(with(0..65_536)).unwrap_err(), found(with(0..65_535)).unwrap().apply(&with(1..65_536), 0).unwrap_err()];
    assert!(refusals.iter().all(|problems| problems.to_string().contains("over 65535 sensors")));
}

#[test]
fn layouts_are_the_same_made_together_or_alone() {
    let rows = |row: fn(usize) -> String| (0..450).map(row).collect::<Vec<_>>();
    let fleet = fleet(&rows(|n| format!("d{n} h r{}", n % 7)), &rows(|n| format!("s{n} d{n} door l{}", n % 3)));
    let text = exact("SELECT sum(value) FROM latest WHERE value > 1 OR line = 'l1' GROUP BY region");
    let catalog = Catalog::found(&fleet, &[("q".into(), text)].into()).unwrap();
    let alone: Vec<_> = (0..450).map(|depot| catalog.compiler().layout(depot).into()).collect();
    assert_eq!(catalog.layouts(), alone);
}
