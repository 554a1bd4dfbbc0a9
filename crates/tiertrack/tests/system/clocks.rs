//! Nodes that boot with their clocks years out. Five years is past the end of every certificate.

use serde_json::json;

use crate::common::wrong_clock::{YEAR, unset};
use crate::common::{Network, now, refusal};

/// Logs a reading, and waits for an answer that covers it. All times must be true.
fn assert_current(network: &Network) {
    network.await_ready("d1");
    let before = now();
    let logged_at = network.log("d1", "t1", 1.0);
    assert!((logged_at - before).abs() < 600_000, "logged at {logged_at}");
    let snapshot = network.await_snapshot("d1 is covered and fresh", |snapshot| {
        let source = &snapshot["sources"][0];
        source["covered_to"].as_i64() >= Some(logged_at) && source["stale"] == false
    });
    assert!((snapshot["time"].as_i64().unwrap() - now()).abs() < 600_000, "{snapshot}");
}

#[test]
fn a_depot_whose_clock_does_not_fit_its_log_waits_for_a_hub_and_then_keeps_true_time() {
    let mut network = Network::start();
    for error in [5 * YEAR, unset()] {
        ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
        network.restart_with_clock("d1", error);
        let (api, batch) = (network.api("d1"), json!([{ "sensor": "t1", "time": now(), "value": 1 }]));
        assert_eq!(refusal(api.post("/api/v1/readings", &batch)), 503);
        assert_eq!(refusal(api.post("/write", &json!("no date can be given"))), 503);
        assert!(!network.is_ready("d1"));
        network.restart("h1");
        assert_current(&network);

        // A sensor on the same machine has the same wrong clock, and must not shut out its own later readings.
        let batch = json!([{ "sensor": "door1", "time": now() + error, "value": 1 }]);
        assert_eq!(api.post("/api/v1/readings", &batch).unwrap()["accepted"], 0);
        network.log("d1", "door1", 0.0);
    }
    network.restart("d1");
    assert_current(&network);
}

#[test]
fn a_root_that_boots_years_out_takes_the_time_from_its_hubs() {
    let mut network = Network::start();
    for error in [5 * YEAR, unset()] {
        network.restart_with_clock("r1", error);
        assert_current(&network);
    }
}

#[test]
fn roots_that_boot_years_out_take_the_time_from_their_leader() {
    let mut network = Network::start_with(crate::common::write_fleet, &["--no-sensors", "--roots", "3"]);
    for (root, error) in [("r1", 5 * YEAR), ("r2", unset()), ("r3", -2 * YEAR)] {
        network.restart_with_clock(root, error);
        let answers = crate::common::eventually("it answers", || network.api(root).get("/api/v1/answers").ok());
        assert!((answers["time"].as_i64().unwrap() - now()).abs() < 600_000, "{answers}");
    }
    assert_current(&network);
}

#[test]
fn a_hub_that_boots_years_out_carries_on() {
    let mut network = Network::start();
    network.kill("h2");
    for error in [5 * YEAR, unset()] {
        network.restart_with_clock("h1", error);
        assert_current(&network);
    }
}

#[test]
fn a_root_that_boots_an_hour_fast_is_overruled_by_its_hubs_before_any_log_follows() {
    let mut network = Network::start();
    network.restart_with_clock("r1", 3_600_000);
    network.await_snapshot("its time is true", |snapshot| (snapshot["time"].as_i64().unwrap() - now()).abs() < 600_000);
    assert_current(&network);
}
