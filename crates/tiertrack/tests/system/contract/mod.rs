//! The promises of `docs/api.md`, sentence by sentence, as an outside check would try them.
//!
//! These tests were written from the documents alone, and their expected values were worked out by hand.

mod any_order;
mod damaged_disks;
mod exactly_once;
mod long_logs;
mod lost_disks;
mod operating;
mod quiet;
mod rows;
mod running;
mod staleness;
mod windows;

use std::fs;

use serde_json::{Value, json};

use crate::common::{Network, eventually};

/// A network of one root with these fleet files, and no simulated sensors.
fn start(depots: &str, sensors: &str, queries: &str) -> Network {
    let write = |folder: &std::path::Path| {
        for (name, text) in [("depots.csv", depots), ("sensors.csv", sensors), ("queries.toml", queries)] {
            fs::write(folder.join(name), text).unwrap();
        }
    };
    Network::start_with(write, &["--no-sensors"])
}

/// Posts readings, each a sensor, a time and a value. Returns the receipt.
#[track_caller]
fn post(network: &Network, depot: &str, readings: &[(&str, i64, f64)]) -> Value {
    let batch = readings.iter().map(|(sensor, time, value)| json!({"sensor": sensor, "time": time, "value": value}));
    network.api(depot).post("/api/v1/readings", &batch.collect()).unwrap()
}

/// Posts readings that must all be accepted. Returns their `logged_at`.
#[track_caller]
fn log(network: &Network, depot: &str, readings: &[(&str, i64, f64)]) -> i64 {
    let receipt = post(network, depot, readings);
    assert_eq!(receipt["accepted"], readings.len(), "{receipt}");
    receipt["logged_at"].as_i64().unwrap()
}

fn list(array: &Value) -> &[Value] {
    array.as_array().unwrap()
}

#[track_caller]
fn source<'a>(snapshot: &'a Value, depot: &str) -> &'a Value {
    list(&snapshot["sources"]).iter().find(|source| source["depot"] == depot).expect("every depot is a source")
}

#[track_caller]
fn answer<'a>(snapshot: &'a Value, query: &str) -> &'a Value {
    list(&snapshot["answers"]).iter().find(|answer| answer["query"] == query).expect("every query is answered")
}

#[track_caller]
fn rows<'a>(snapshot: &'a Value, query: &str) -> &'a [Value] {
    list(&answer(snapshot, query)["rows"])
}

/// Waits for a snapshot whose every row covers `time`.
#[track_caller]
fn covering(network: &Network, time: i64) -> Value {
    network.await_snapshot(&format!("every row covers {time}"), |snapshot| {
        let mut rows = list(&snapshot["answers"]).iter().flat_map(|answer| list(&answer["rows"]));
        rows.all(|row| row["covered_to"].as_i64() >= Some(time))
    })
}

/// Waits until the window of an ungrouped query that begins at `start` is settled and covers `time`. Returns its value.
#[track_caller]
fn settled(network: &Network, query: &str, start: i64, time: i64) -> Option<f64> {
    eventually(&format!("{query} is settled at {start}"), || {
        let snapshot = network.api("r1").get(&format!("/api/v1/answers?query={query}&from={start}")).ok()?;
        let row = rows(&snapshot, query).iter().find(|row| row["window"] == start)?;
        (row["settled"] == true && row["covered_to"].as_i64() >= Some(time)).then(|| row["value"].as_f64())
    })
}
