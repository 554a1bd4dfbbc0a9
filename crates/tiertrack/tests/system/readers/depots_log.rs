//! `export readings`, which reads a running depot.

use serde_json::json;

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
}
