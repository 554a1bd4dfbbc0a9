//! Replies that are too large to hold whole, and clients that do not read them.

use std::fs;
use std::io::Read;
use std::path::Path;

use serde_json::json;

use crate::common::{Network, SENSORS, eventually, now, refusal, write_fleet};

const MINUTE: i64 = 60_000;
/// With the small fleet's own six.
const GROUPS: usize = 100;

/// Two queries with a row for each sensor in each minute, and one reading so many minutes ago.
fn network_with_history(minutes: i64) -> (Network, i64) {
    let fleet = |folder: &Path| {
        write_fleet(folder);
        let more: String = (6..GROUPS).map(|number| format!("s{number},d1,door\n")).collect();
        fs::write(folder.join("sensors.csv"), format!("{SENSORS}{more}")).unwrap();
        let rest = "sql = 'SELECT sensor, count(*) FROM readings GROUP BY sensor'\nevery = '1m'\nwithin = 0";
        fs::write(folder.join("queries.toml"), format!("[a]\n{rest}\n[b]\n{rest}\n")).unwrap();
    };
    let network = Network::start_with(fleet, &["--no-sensors", "--tune", "limit=100"]);
    let first = (now() / MINUTE - minutes) * MINUTE;
    network.api("d1").post("/api/v1/readings", &json!([{"sensor": "t1", "time": first, "value": 1}])).unwrap();
    network.await_source("d1", "is covered", |source| source["readings"] == 1);
    (network, first)
}

#[test]
fn a_long_history_comes_whole_as_a_snapshot_and_is_refused_as_a_stream() {
    let (network, first) = network_with_history(700);
    let (root, range) = (network.api("r1"), format!("?from=0&to={}", first + 599 * MINUTE));
    let snapshot = root.get(&format!("/api/v1/answers{range}")).unwrap();
    assert_eq!(snapshot["sources"].as_array().unwrap().len(), 3);
    for (answer, name) in snapshot["answers"].as_array().unwrap().iter().zip(["a", "b"]) {
        let rows = answer["rows"].as_array().unwrap();
        assert_eq!((&answer["query"], rows.len()), (&json!(name), 600 * GROUPS));
        assert!((0..).zip(rows).all(|(at, row)| row["window"] == first + at / GROUPS as i64 * MINUTE));
        assert_eq!(rows.iter().filter_map(|row| row["value"].as_u64()).sum::<u64>(), 1);
    }
    assert_eq!(root.get("/api/v1/answers?from=0&to=0").unwrap()["answers"][1]["rows"], json!([]));
    assert_eq!(refusal(root.stream(&format!("/api/v1/answers/stream{range}")).map(drop)), 400);
}

#[test]
fn clients_that_do_not_read_are_cut_off_oldest_first_and_the_newest_is_served() {
    let (network, _) = network_with_history(900);
    let root = network.api("r1");
    // Each holds a frame of 90,000 rows and its JSON, which is far more than a socket's buffers take.
    let open = || eventually("a stream opens", || root.stream("/api/v1/answers/stream?query=a&from=0").ok());
    let mut streams: Vec<_> = (0..12).map(|_| open()).collect();
    let (name, newest) = crate::common::events(streams.pop().unwrap()).next().unwrap();
    assert!(name == "snapshot" && newest["answers"][0]["rows"].as_array().unwrap().len() > 900 * GROUPS);

    let mut text = String::new();
    let whole = newest.to_string().len() as u64;
    let outcome = streams.remove(0).take(whole).read_to_string(&mut text);
    assert!(outcome.is_err(), "the root kept the oldest reply, and sent {} bytes of it", text.len());
}
