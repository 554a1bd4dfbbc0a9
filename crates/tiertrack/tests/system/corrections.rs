//! Relabelling, moving and bringing back on a running network.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::common::{DEPOTS, Flow, Network, SENSORS, eventually, now, succeeded};
use crate::fleet_changes::{apply, without};

/// Applies a fleet, and returns its version.
pub fn applied(network: &Network, depots: &str, sensors: &str) -> u64 {
    let said = succeeded(apply(network, depots, sensors, &["--yes"]));
    said.split_whitespace().last().unwrap().parse().unwrap()
}

pub fn await_fleet(network: &Network, depot: &str, version: u64) -> Value {
    network.await_source(depot, "has the new fleet", |source| source["fleet"] == version)
}

pub fn send(network: &Network, depot: &str, sensor: &str, time: i64, value: f64) -> Value {
    network.api(depot).post("/api/v1/readings", &json!([{"sensor": sensor, "time": time, "value": value}])).unwrap()
}

/// Adds a query with windows of ten seconds, and returns the start of the first.
fn put_windowed(network: &Network, name: &str, sql: &str) -> i64 {
    let query = json!({"sql": sql, "every": "10s", "within": 0});
    network.api("r1").put(&format!("/api/v1/queries/{name}"), &query).unwrap()["since"].as_i64().unwrap()
}

/// Each group's total over all windows, once those up to `until` have settled. Zeros are left out.
fn totals(network: &Network, query: &str, until: i64) -> BTreeMap<String, i64> {
    eventually("the windows have settled", || {
        let answers = network.api("r1").get(&format!("/api/v1/answers?query={query}&from=0")).unwrap();
        let (rows, mut totals) = (answers["answers"][0]["rows"].as_array().unwrap(), BTreeMap::new());
        rows.iter().find(|row| row["window"].as_i64() > Some(until))?;
        for row in rows.iter().filter(|row| row["window"].as_i64() <= Some(until)) {
            let group = row["group"].as_object().unwrap().values().map(|label| label.as_str().unwrap());
            *totals.entry(Vec::from_iter(group).join(" ")).or_default() +=
                row["value"].as_i64().filter(|_| row["settled"] == true)?;
        }
        totals.retain(|_, total| *total != 0);
        Some(totals)
    })
}

#[test]
fn readings_keep_the_labels_that_they_were_logged_under_even_at_a_depot_that_was_offline() {
    const SUMS: &str = "SELECT depot, kind, sum(value) FROM readings GROUP BY depot, kind";
    let mut network = Network::start();
    put_windowed(&network, "sums", SUMS);
    let relays = network.relay("d1", ["h1", "h2"]);
    network.await_ready("d1");
    relays.iter().for_each(|relay| relay.set(Flow::Cut));

    let sensors = SENSORS.replace("t1,d1,temperature", "t1,d1,freezer").replace("door1,d1", "door1,d2");
    let version = applied(&network, DEPOTS, &sensors);
    // So that the readings are dated after the move.
    std::thread::sleep(std::time::Duration::from_secs(2));
    // This query is newer than the change, and the old labels are still in use.
    let time = put_windowed(&network, "later", SUMS);
    await_fleet(&network, "d2", version);
    assert_eq!(send(&network, "d1", "t1", time, 1.0)["fleet"], 0);
    assert_eq!(send(&network, "d1", "door1", time, 10.0)["accepted"], 1);
    assert_eq!(send(&network, "d2", "door1", time + 1, 100.0)["fleet"], version);
    network.restart("d1");
    network.await_ready("d1");

    relays.iter().for_each(|relay| relay.set(Flow::Open));
    assert_eq!(await_fleet(&network, "d1", version)["silent"], json!({"t1": null}));
    assert_eq!(network.await_value("total", now()), Some(0.0));
    // Sending again is still safe, and a late reading counts under the labels that it is logged under.
    assert_eq!(send(&network, "d1", "t1", time, 1.0)["duplicate"], 1);
    assert_eq!(send(&network, "d1", "door1", time, 10.0)["accepted"], 0);
    network.await_source("d2", "has been passed the door's reading", |source| source["readings"] == 2);
    assert_eq!(send(&network, "d2", "door1", time, 10.0)["duplicate"], 1);
    assert_eq!(send(&network, "d1", "t1", time, 2.0)["accepted"], 0);
    assert_eq!(send(&network, "d1", "door1", time + 2, 3.0)["accepted"], 0);
    assert_eq!(send(&network, "d1", "t1", time + 2, 1000.0)["fleet"], version);
    assert_eq!(send(&network, "d1", "t1", time + 1, 2000.0)["accepted"], 1);

    let expected = [("d1 temperature", 1), ("d2 door", 110), ("d1 freezer", 3000)];
    let expected = BTreeMap::from(expected.map(|(group, total)| (group.to_owned(), total)));
    assert_eq!([totals(&network, "sums", time), totals(&network, "later", time)], [expected.clone(), expected]);
    let history = network.api("r1").get(&format!("/api/v1/history?sensor=t1&from={time}&to={}", time + 9)).unwrap();
    assert_eq!(history["points"].as_array().unwrap().len(), 3, "{history}");
}

#[test]
fn a_column_restarts_nothing_and_a_relabelled_depot_starts_afresh() {
    let network = Network::start();
    network.log("d1", "t1", 1.0);
    network.log("d3", "t3", 20.0);
    let sensors = SENSORS.replace("kind\n", "kind,room\n").replace("ure\n", "ure,cold\n").replace("door\n", "door,\n");
    let version = applied(&network, DEPOTS, &sensors);
    let query = json!({"sql": "SELECT sum(value) FROM latest WHERE room = 'cold'", "within": 0});
    network.api("r1").put("/api/v1/queries/cold", &query).unwrap();
    await_fleet(&network, "d1", version);
    assert_eq!(network.await_value("cold", now()), Some(21.0));

    let refused = apply(&network, DEPOTS, SENSORS, &["--yes"]);
    assert!(String::from_utf8(refused.stderr).unwrap().contains("because query `cold` uses it"));
    await_fleet(&network, "d3", applied(&network, &DEPOTS.replace("south", "east"), &sensors));
    assert_eq!(network.await_value("cold", now()), Some(1.0));
}

#[test]
fn rows_that_were_left_out_by_mistake_can_be_brought_back() {
    let network = Network::start();
    network.log("d1", "t1", 1.0);
    assert_eq!(network.await_value("total", network.log("d3", "t3", 20.0)), Some(21.0));
    applied(&network, &without(DEPOTS, "d3"), &without(&without(SENSORS, "d3"), "t1"));
    network.await_snapshot("d3 has left", |snapshot| snapshot["retired"][0]["depot"] == "d3");

    let said = succeeded(apply(&network, DEPOTS, SENSORS, &["--dry-run"]));
    assert_eq!(said, "+ bring back hubs: h2\n+ bring back depots: d3\n+ bring back sensors: t1, t3, door3\n");
    let version = applied(&network, DEPOTS, SENSORS);
    await_fleet(&network, "d1", version);
    assert_eq!(await_fleet(&network, "d3", version)["readings"], 1);
    network.log("d1", "t1", 300.0);
    assert_eq!(network.await_value("total", network.log("d3", "t3", 4000.0)), Some(4300.0));
    network.await_source("d3", "is home", |source| source["hub"] == "h2" && source["readings"] == 2);
}
