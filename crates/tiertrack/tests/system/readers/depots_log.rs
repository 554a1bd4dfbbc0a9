//! `export readings` and `export windows`, which read a running network.

use serde_json::json;

use super::past::assert_has;
use crate::common::{DEPOTS, Network, SENSORS, now, succeeded, write_fleet};
use crate::corrections::{applied, await_fleet};

#[test]
fn an_export_of_a_depots_log_counts_the_pending_readings_that_it_leaves_out() {
    let mut network = Network::start_with(write_fleet, &["--no-sensors"]);
    network.await_source("d1", "is current", |source| source["stale"] == false);
    network.kill("d1");
    let earlier = now() - 60_000;
    await_fleet(&network, "d2", applied(&network, DEPOTS, &SENSORS.replace("t1,d1", "t1,d2")));
    let batch = (0..3).map(|step| json!({"sensor": "t1", "time": earlier + step, "value": 30})).collect();
    assert_eq!(network.api("d2").post("/api/v1/readings", &batch).unwrap()["pending"], 3);
    for (sensor, is_named) in [("t1", true), ("t2", false)] {
        let output = network.cli("d2", &["export", "readings", sensor]);
        let remarks = String::from_utf8_lossy(&output.stderr).into_owned();
        assert_eq!(remarks.contains(&format!("3 readings of {sensor} are pending")), is_named, "{remarks}");
        assert_eq!(succeeded(output).lines().count(), 1);
    }
    network.await_source("d2", "shows them", |source| source["pending"] == 3);
    assert_has(&remarks(&network, "r1", &["windows", "readings"]), &["3 readings are pending at d2"]);
}

fn remarks(network: &Network, node: &str, export: &[&str]) -> String {
    let output = network.cli(node, &[&["export"], export].concat());
    let remarks = String::from_utf8_lossy(&output.stderr).into_owned();
    succeeded(output);
    remarks
}

#[test]
fn exports_name_a_stay_elsewhere_a_closed_depot_and_a_lost_disk() {
    let mut network = Network::start_with(write_fleet, &["--no-sensors"]);
    let logged_at = network.log("d1", "t1", 30.0);
    network.await_value("total", logged_at);
    assert_eq!(remarks(&network, "d2", &["readings", "t2"]), "");

    let closed = applied(&network, &DEPOTS.replace("d1,h1,north\n", ""), &SENSORS.replace(",d1,", ",d2,"));
    await_fleet(&network, "d2", closed);
    assert_has(&remarks(&network, "d2", &["readings", "t1"]), &["t1 has also been at another depot"]);

    network.await_snapshot("d1 has left", |answers| answers["retired"][0]["depot"] == "d1");
    let query = json!({"sql": "SELECT max(value) FROM readings", "every": "10s", "within": 0, "from": logged_at});
    network.api("r1").put("/api/v1/queries/most", &query).unwrap();
    assert_has(&remarks(&network, "r1", &["windows", "most"]), &["d1 has left the fleet"]);

    network.wipe("d2");
    network.restart("d2");
    network.await_source("d2", "is back", |source| source["reset_at"].is_i64() && source["stale"] == false);
    assert_has(&remarks(&network, "d2", &["readings", "t2"]), &["What this depot logged from", "may be lost"]);
}
