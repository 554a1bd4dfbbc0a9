//! From a row to its units, and from a unit to its history.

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
