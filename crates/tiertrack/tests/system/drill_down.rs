//! From a row to its units, and from a unit to its history.

use std::thread;
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::common::{Network, now, refusal, write_fleet};

const NORTH: &str = "/api/v1/units?query=warm_units&group=%7B%22region%22%3A%22north%22%7D";

fn sensors(units: &Value) -> Vec<&str> {
    units["units"].as_array().unwrap().iter().map(|unit| unit["sensor"].as_str().unwrap()).collect()
}

#[test]
fn every_root_names_a_rows_units_and_the_depots_that_it_cannot_reach() {
    let mut network = Network::start_with(write_fleet, &["--roots", "3", "--no-sensors"]);
    network.log("d1", "t1", 9.5);
    network.log("d3", "t3", 20.0);
    let logged_at = network.log("d2", "t2", 11.0);
    network.await_value("total", logged_at);
    for root in ["r1", "r2", "r3"] {
        let units = network.api(root).get(NORTH).unwrap();
        assert_eq!((sensors(&units), &units["unreachable"]), (vec!["t2", "t1"], &json!([])));
        assert_eq!(units["units"][0]["value"], 11.0);
    }

    let sql = "SELECT region, percentile_disc(value, 1) FROM latest WHERE value BETWEEN 0 AND 50 GROUP BY region";
    network.api("r1").put("/api/v1/queries/top", &json!({"sql": sql, "within": 1})).unwrap();
    network.await_value("top", logged_at);
    assert_eq!(sensors(&network.api("r1").get(&NORTH.replace("warm_units", "top")).unwrap()), ["t2", "t1"]);

    network.kill("d2");
    let units = network.api("r1").get(NORTH).unwrap();
    assert_eq!((sensors(&units), &units["unreachable"]), (vec!["t1"], &json!(["d2"])));
    assert_eq!(refusal(network.api("r1").get("/api/v1/units?query=readings")), 400);
    assert_eq!(refusal(network.api("r1").get("/api/v1/units?query=warm_units")), 404);
}

#[test]
fn a_history_keeps_the_extremes_of_each_stretch() {
    let mut network = Network::start();
    let from = now() - 100_000;
    let reading = |i: i64| json!({"sensor": "t1", "time": from + i * 1000, "value": if i == 70 { -3 } else { i }});
    let receipt = network.api("d1").post("/api/v1/readings", &(0..100).map(reading).collect()).unwrap();
    network.await_value("total", receipt["logged_at"].as_i64().unwrap());

    let url = format!("/api/v1/history?sensor=t1&from={from}&to={}&points=2", from + 99_999);
    let points = json!([{"time": from, "min": 0.0, "max": 49.0}, {"time": from + 50_000, "min": -3.0, "max": 99.0}]);
    assert_eq!(network.api("r1").get(&url).unwrap(), json!({"depot": "d1", "points": points, "unreachable": []}));
    network.kill("d1");
    assert_eq!(network.api("r1").get(&url).unwrap()["unreachable"], json!(["d1"]));
}

/// The hub is silent, so the question waits out all of its time. The roots' pause holds up the check of the token.
#[test]
fn a_pause_of_the_roots_does_not_add_to_a_drill_downs_time() {
    let network = Network::start_with(write_fleet, &["--roots", "3", "--no-sensors"]);
    network.await_value("total", network.log("d1", "t1", 9.5));
    let client = network.api("r1");
    ["h1", "h2", "r2", "r3"].into_iter().for_each(|node| network.pause(node));
    let asker = thread::spawn(move || {
        let started = Instant::now();
        (client.get("/api/v1/history?sensor=t1"), started.elapsed())
    });
    thread::sleep(Duration::from_millis(900));
    ["r2", "r3"].into_iter().for_each(|root| network.resume(root));
    let (reply, took) = asker.join().unwrap();
    // A busy machine may be late to reply, and may keep the root from being sure in time.
    assert!(took < Duration::from_millis(7700), "it took {took:?}");
    match reply {
        Ok(history) => assert_eq!(history["unreachable"], json!(["d1"])),
        refused => assert_eq!(refusal(refused), 503),
    }
}
