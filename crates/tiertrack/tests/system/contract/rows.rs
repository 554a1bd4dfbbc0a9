//! Which rows there are, and what they hold.

use std::thread::sleep;
use std::time::Duration;

use serde_json::{Value, json};

use super::{answer, covering, list, log, rows, source, start};
use crate::common::{DEPOTS, Network, SENSORS, Sensors, events, now, refusal, succeeded};

/// Each row's group and value, in an order that does not depend on the root's.
fn values(snapshot: &Value, query: &str) -> Vec<(Value, Option<f64>)> {
    let rows = rows(snapshot, query).iter();
    let mut values: Vec<_> = rows.map(|row| (row["group"].clone(), row["value"].as_f64())).collect();
    values.sort_by_key(|(group, _)| group.to_string());
    values
}

fn query(name: &str, sql: &str, within: &str) -> String {
    format!("[{name}]\nsql = '''{sql} '''\nwithin = {within}\n")
}

#[test]
fn a_snapshot_spells_out_every_field_even_when_it_is_null_or_empty() {
    let snapshot = covering(&Network::start(), now());
    let has = |object: &Value, fields: &str| {
        assert!(fields.split(' ').all(|field| object.get(field).is_some()), "{object} lacks one of: {fields}");
    };
    has(&snapshot, "version time throttled sources answers");
    assert_eq!(list(&snapshot["sources"]).len(), 3);
    has(source(&snapshot, "d1"), "depot hub covered_to readings stale silent reset_at");
    for name in ["total", "warm_units", "readings"] {
        assert_eq!(answer(&snapshot, name).get("since"), Some(&Value::Null));
        for row in rows(&snapshot, name) {
            has(row, "group window value low high settled covered_to stale_sources coverage");
        }
    }
}

#[test]
fn over_no_readings_a_count_or_sum_is_zero_and_the_others_are_null() {
    let aggregates = ["count(*)", "sum(value)", "avg(value)", "min(value)", "max(value)"];
    let sql = |aggregate| format!("SELECT {aggregate} FROM latest WHERE value > 8");
    let queries: String = aggregates.iter().map(|it| query(&it[..3], &sql(it), "'1%'")).collect();
    let network = start(DEPOTS, SENSORS, &queries);
    let empty = [Some(0.0), Some(0.0), None, None, None];
    let shown = |time| {
        let snapshot = covering(&network, time);
        aggregates.map(|aggregate| rows(&snapshot, &aggregate[..3])[0]["value"].as_f64())
    };
    assert_eq!(shown(now()), empty);
    assert!(shown(network.log("d1", "t1", 9.0)).iter().all(|value| *value > Some(0.9)));
    assert_eq!(shown(network.log("d1", "t1", 8.0)), empty);
}

#[test]
fn sums_are_exact_and_a_relative_bound_gives_zero_exactly() {
    let sum = "SELECT sum(value) FROM latest";
    let network = start(DEPOTS, SENSORS, &(query("exact", sum, "0") + &query("relative", sum, "'50%'")));
    let time = now();
    log(&network, "d1", &[("t1", time, 1e9), ("door1", time, 0.1004)]);
    log(&network, "d2", &[("t2", time, 999_999_999.999), ("door2", time, 0.1996)]);
    let snapshot = covering(&network, log(&network, "d3", &[("t3", time, -1e9)]));
    assert_eq!(rows(&snapshot, "exact")[0]["value"], 1_000_000_000.299);

    log(&network, "d1", &[("door1", time + 1, -0.199)]);
    let snapshot = covering(&network, log(&network, "d3", &[("door3", time, -1e9)]));
    for name in ["exact", "relative"] {
        assert_eq!(["low", "value", "high"].map(|field| rows(&snapshot, name)[0][field].as_f64()), [Some(0.0); 3]);
    }
}

#[test]
fn labels_are_any_text_and_there_is_a_row_for_each_group_that_could_count() {
    let depots = "depot,hub,site name\nLeeds 1,north,\"a, \"\"b\"\"\"\nsüd,south,\nempty,south,none\n";
    let sensors = "sensor,depot,order\ns 1,Leeds 1,10\nit's,Leeds 1,9\n°/?&,süd,\n";
    let queries = [
        query("by_site", "SELECT \"site name\", count(*) FROM latest WHERE value > 8 GROUP BY \"site name\"", "0"),
        query("as_text", "SELECT sensor, max(value) FROM latest WHERE \"order\" < '9' GROUP BY sensor", "0"),
        query("unlabelled", "SELECT sum(value) FROM latest WHERE \"order\" = '' OR sensor IN ('it''s')", "0"),
        query("impossible", "SELECT depot, count(*) FROM latest WHERE value > 8 AND value < 2 GROUP BY depot", "0"),
    ];
    let network = start(depots, sensors, &queries.concat());
    log(&network, "Leeds 1", &[("s 1", now(), 9.0), ("it's", now(), 20.0)]);
    let snapshot = covering(&network, network.log("süd", "°/?&", -3.0));

    let sites = [(json!({"site name": ""}), Some(0.0)), (json!({"site name": "a, \"b\""}), Some(2.0))];
    assert_eq!(values(&snapshot, "by_site"), sites);
    let sensors = [(json!({"sensor": "s 1"}), Some(9.0)), (json!({"sensor": "°/?&"}), Some(-3.0))];
    assert_eq!(values(&snapshot, "as_text"), sensors);
    assert_eq!(values(&snapshot, "unlabelled"), [(json!({}), Some(17.0))]);
    assert_eq!(values(&snapshot, "impossible"), []);
    network.await_source("empty", "confirms in with no sensors", |source| source["stale"] == false);
}

#[test]
fn latest_is_the_last_reading_however_old_and_previous_is_null_for_the_first() {
    let rose = "SELECT sum(value) FROM latest WHERE NOT previous > 5";
    let network =
        start(DEPOTS, SENSORS, &(query("all", "SELECT sum(value) FROM latest", "0") + &query("rose", rose, "0")));
    let shown = |time| {
        let snapshot = covering(&network, time);
        ["all", "rose"].map(|name| rows(&snapshot, name)[0]["value"].as_f64().unwrap())
    };
    assert_eq!(shown(log(&network, "d1", &[("t1", tiertrack_protocol::YEAR_2000, 3.0)])), [3.0, 0.0]);
    assert_eq!(shown(network.log("d1", "t1", 7.0)), [7.0, 7.0]);
    assert_eq!(shown(log(&network, "d1", &[("t1", now() + 50_000, 1.0)])), [1.0, 0.0]);
}

#[test]
fn a_query_with_five_thousand_groups_is_answered() {
    let sensors: String = (0..5000).map(|n| format!("s{n},d{}\n", n % 3 + 1)).collect();
    let each = query("each", "SELECT sensor, max(value) FROM latest GROUP BY sensor", "0");
    let network = start(DEPOTS, &format!("sensor,depot\n{sensors}"), &each);
    let snapshot = covering(&network, network.log("d2", "s4999", 4.0));
    let values = values(&snapshot, "each");
    assert_eq!(values.len(), 5000);
    assert!(values.iter().filter(|(_, value)| value.is_some()).eq([&(json!({"sensor": "s4999"}), Some(4.0))]));
}

/// Every beat changes megabytes of rows, so a screen that stops reading soon fills its socket.
#[test]
fn a_screen_that_reads_slowly_gets_fewer_changes_and_misses_nothing() {
    let sensors: String = (0..5000).map(|n| format!("s{n},d{}\n", n % 3 + 1)).collect();
    let each = |name| query(name, &format!("SELECT sensor, {name}(value) FROM latest GROUP BY sensor"), "0");
    let network = start(DEPOTS, &format!("sensor,depot\n{sensors}"), &["min", "max"].map(each).concat());
    let stream = network.api("r1").stream("/api/v1/answers/stream").unwrap();
    sleep(Duration::from_secs(12));
    network.log("d2", "s4999", 4.0);
    sleep(Duration::from_secs(6));

    let mut times = Vec::new();
    let has_reading = events(stream).take(600).any(|(_, change)| {
        times.push(change["time"].as_i64().unwrap());
        list(&change["answers"]).iter().flat_map(|answer| list(&answer["rows"])).any(|row| row["value"] == 4)
    });
    assert!(has_reading);
    assert!(times.windows(2).any(|pair| pair[1] - pair[0] > 3000), "no changes were merged: {times:?}");
}

#[test]
fn a_new_or_changed_query_starts_from_no_coverage() {
    let network = Network::start();
    network.log("d1", "t1", 1.0);
    covering(&network, network.log("d3", "t3", 20.0));
    network.pause("d3");
    let highest = json!({"sql": "SELECT max(value) FROM latest", "within": 0});
    for name in ["added", "total"] {
        network.api("r1").put(&format!("/api/v1/queries/{name}"), &highest).unwrap();
        let snapshot = network.await_snapshot("the others are covered", |it| rows(it, name)[0]["value"] == 1);
        let row = &rows(&snapshot, name)[0];
        assert_eq!((row["coverage"].get("d3"), &row["covered_to"]), (Some(&Value::Null), &Value::Null), "{row}");
        assert!(row["stale_sources"].as_u64() > Some(0));
    }
    network.resume("d3");
    assert_eq!(network.await_value("total", now()), Some(20.0));
    assert_eq!(network.await_value("added", now()), Some(20.0));

    let put = |table, every| {
        let body = json!({"sql": format!("SELECT count(*) FROM {table}"), "within": 0, "every": every});
        network.api("r1").put("/api/v1/queries/windowed", &body)
    };
    for (table, every) in [("latest", Some("10s")), ("readings", None), ("readings", Some("7m"))] {
        assert_eq!(refusal(put(table, every)), 400, "{table} {every:?}");
    }
    put("latest", None).unwrap();
}

#[test]
fn a_depot_is_a_source_of_a_row_only_while_it_has_a_sensor_in_it() {
    let network = Network::start();
    let (_sensors, root) = (Sensors::start(&network), network.api("r1"));
    let apply = |sensors: String| {
        std::fs::write(network.path("fleet/sensors.csv"), sensors).unwrap();
        succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    };
    let put = |name: &str, kind: &str| {
        let sql = format!("SELECT max(value) FROM latest WHERE kind = '{kind}' AND sensor <> 'door3'");
        root.put(&format!("/api/v1/queries/{name}"), &json!({"sql": sql, "within": 0})).unwrap();
    };
    put("warmest", "temperature");
    apply(SENSORS.replace("t3,d3,temperature", "t3,d3,spare"));
    network.await_source("d3", "has heard of it", |source| source["fleet"].as_u64() > Some(0));
    network.pause("d3");
    network.await_snapshot("the row is current without d3", |it| {
        let row = &rows(it, "warmest")[0];
        source(it, "d3")["stale"] == true && row["stale_sources"] == 0
    });

    // It never hears of this query, nor of the sensor that it is then given for it.
    put("doors", "door");
    apply(SENSORS.replace("t3,d3,temperature", "t3,d3,door"));
    let snapshot = root.get("/api/v1/answers").unwrap();
    assert_eq!(rows(&snapshot, "doors")[0]["coverage"].get("d3"), None);
}

#[test]
fn a_window_that_was_open_when_a_disk_was_lost_does_not_say_that_nothing_was_read() {
    let sql = "SELECT count(*) FROM readings WHERE sensor = 't1' AND value > 8";
    let mut network = start(DEPOTS, SENSORS, &(query("warm", sql, "0") + "every = '10s'\n"));
    // Its window is the next but one, and so is still open when the disk is lost.
    let window = now() / 10_000 * 10_000 + 20_000;
    let reading = json!([{"sensor": "t1", "time": window, "value": 4}]);
    assert_eq!(network.api("d1").post("/api/v1/readings", &reading).unwrap()["accepted"], 1);
    network.await_source("d1", "has reported it", |source| source["readings"] == 1);
    network.wipe("d1");
    network.restart("d1");
    network.await_source("d1", "is past the window", |it| it["covered_to"].as_i64() > Some(window + 12_000));
    let snapshot = network.api("r1").get(&format!("/api/v1/answers?from={}", window - 10_000)).unwrap();
    let row = rows(&snapshot, "warm").iter().find(|row| row["window"] == window).unwrap();
    assert_eq!((&row["value"], row.get("no_readings")), (&json!(0), None));
}
