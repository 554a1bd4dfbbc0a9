//! `/api/v1/readings`.

use std::io::Write;
use std::net::TcpStream;

use serde_json::{Value, json};
use tiertrack::client::Client;

use super::{READINGS, export, gzip, logged, post, reading};
use crate::common::{Network, eventually, now, refusal, write_fleet};

#[test]
fn a_batch_is_judged_item_by_item_and_comes_back_as_csv() {
    let network = Network::start();
    let (api, t) = (network.api("d1"), now() - 1000);
    let batch = json!([
        reading("t1", t, 4.2505),
        reading("door1", t, 1),
        reading("t1", t, 4.251),
        reading("t1", t, 5),
        reading("t2", t, 5),
        reading("t1", t + 600_000, 5),
        reading("t1", t + 1, "5"),
        reading("t1", t + 1, 2e9),
        7,
        reading("t1", t + 1, -0.05),
    ]);
    let before = now();
    let receipt = api.post(READINGS, &batch).unwrap();
    let first = receipt["logged_at"].as_i64().unwrap();
    assert!((before - 250..=now() + 250).contains(&first));
    assert_eq!((&receipt["accepted"], &receipt["duplicate"]), (&json!(3), &json!(1)));
    let rejected = receipt["rejected"].as_array().unwrap();
    assert!(rejected.iter().map(|item| &item["index"]).eq(&[3, 4, 5, 6, 7, 8]), "{receipt}");
    assert!(rejected.iter().all(|item| item["reason"].is_string()));

    let again = api.post(READINGS, &batch).unwrap();
    assert_eq!((&again["logged_at"], &again["accepted"], &again["duplicate"]), (&Value::Null, &json!(0), &json!(4)));
    let empty = api.post(READINGS, &json!([])).unwrap();
    let (log, through) = (&receipt["log"], &empty["through"]);
    let nothing = json!({ "logged_at": null, "log": log, "through": through, "fleet": 0, "accepted": 0, "duplicate": 0, "pending": 0, "rejected": [] });
    assert_eq!(empty, nothing);

    network.await_source("d1", "has three readings covered", |source| source["readings"] == 3);
    let second = api.post(READINGS, &json!([reading("door1", t + 2, 0)])).unwrap()["logged_at"].clone();
    let header = "logged_at,sensor,time,value\n";
    let rows = format!("{first},t1,{t},4.251\n{first},door1,{t},1\n{first},t1,{},-0.05\n", t + 1);
    assert_eq!(export(&network, &format!("?from={first}&to={first}")), format!("{header}{rows}"));
    let doors = format!("{header}{first},door1,{t},1\n{second},door1,{},0\n", t + 2);
    assert_eq!(export(&network, &format!("?from=0&to={second}&sensor=door1")), doors);
    assert_eq!(export(&network, &format!("?from=0&to={}", first - 1)), header);
    assert_eq!(refusal(api.get("/api/v1/readings?from=yesterday")), 400);
    assert!(network.metrics("d1").contains("tiertrack_depot_readings_accepted_total 4\n"));
}

#[test]
fn large_batches_are_logged_once_and_survive_a_kill() {
    let mut network = Network::start();
    let start = now() - 1_000_000;
    let batch = |from: i64| (from..from + 100_000).map(|n| reading("t1", start + n, n % 97)).collect::<Value>();
    for from in [0, 100_000] {
        assert_eq!(network.api("d1").post(READINGS, &batch(from)).unwrap()["accepted"], 100_000);
    }
    network.restart("d1");
    network.await_ready("d1");
    let receipt = network.api("d1").post(READINGS, &batch(50_000)).unwrap();
    assert_eq!((&receipt["accepted"], &receipt["duplicate"]), (&json!(0), &json!(100_000)));
    assert!(logged(&network).into_iter().eq((0..200_000).map(|n| format!("t1,{},{}", start + n, n % 97))));
    network.await_source("d1", "has every reading covered", |source| source["readings"] == 200_000);
}

#[test]
fn bad_bodies_are_refused_and_stalled_ones_delay_nobody() {
    let network = Network::start();
    let bearer = format!("Bearer {}", network.token);
    let stall = |_| {
        let mut stream = TcpStream::connect(network.node("d1").http.trim_start_matches("http://")).unwrap();
        write!(stream, "POST {READINGS} HTTP/1.1\r\nauthorization: {bearer}\r\ncontent-length: 30000000\r\n\r\n[")
            .unwrap();
        stream
    };
    let _stalled: Vec<_> = (0..20).map(stall).collect();

    let huge = vec![b' '; 33 << 20];
    let many = format!("[{}0]", "0,".repeat(250_000));
    let padded = format!("[{}{}]", " ".repeat(1 << 20), reading("t1", now(), 1));
    let cases = [
        ("identity", &b"[{\"sensor\""[..], 400),
        ("identity", b"{}", 400),
        ("identity", b"[\"\xff\"]", 400),
        ("identity", &huge, 413),
        ("identity", many.as_bytes(), 413),
        ("gzip", &gzip(&huge), 413),
        ("gzip", b"[]", 400),
        ("br", b"[]", 415),
        ("identity", padded.as_bytes(), 200),
    ];
    for (encoding, body, expected) in cases {
        let (status, reply) =
            post(&network, READINGS, &[("authorization", &bearer), ("content-encoding", encoding)], body);
        assert_eq!(status, expected, "{reply}");
        assert_eq!(serde_json::from_str::<Value>(&reply).unwrap()["error"].is_string(), status != 200);
    }
    assert_eq!(logged(&network).len(), 1);
}

#[test]
fn only_a_token_for_this_depot_may_send() {
    let network = Network::start();
    let url = &network.node("d1").http;
    let issue = |name: &str, role: Value| {
        let issued = network.api("r1").post("/api/v1/tokens", &json!({ "name": name, "role": role })).unwrap();
        Client::new(url, issued["token"].as_str().unwrap())
    };
    let (neighbour, viewer) = (issue("neighbour", json!({ "send": "d2" })), issue("viewer", json!("view")));
    let sender = issue("sender", json!({ "send": "d1" }));
    eventually("the newest token has reached the depot", || sender.post(READINGS, &json!([])).ok());

    assert_eq!(post(&network, READINGS, &[], b"[]").0, 401);
    for stranger in [neighbour, Client::new(url, "guess")] {
        assert_eq!(refusal(stranger.post(READINGS, &json!([]))), 401);
        assert_eq!(refusal(stranger.get(READINGS)), 401);
        assert_eq!(refusal(stranger.get("/api/v1/mqtt/unusable")), 401);
    }
    assert_eq!(refusal(viewer.post(READINGS, &json!([]))), 403);
    assert!(viewer.stream(READINGS).is_ok() && sender.stream(READINGS).is_ok());
}

#[test]
fn the_description_covers_the_readings_api() {
    let description = Network::start().api("d1").get("/api/v1/openapi.json").unwrap();
    let methods = &description["paths"][READINGS];
    assert!(methods["post"]["responses"]["507"].is_object());
    assert!(methods["get"]["parameters"].as_array().unwrap().iter().map(|it| &it["name"]).eq(["from", "to", "sensor"]));
    assert!(description["components"]["schemas"]["Receipt"]["properties"]["logged_at"].is_object());
}

#[test]
fn a_batch_with_more_windows_than_a_report_can_hold_is_cut_short() {
    let query =
        |no| format!("[q{no}]\nsql = 'SELECT count(*) FROM readings WHERE value > -{no}'\nevery = '10s'\nwithin = 0\n");
    let fleet = |folder: &std::path::Path| {
        write_fleet(folder);
        std::fs::write(folder.join("queries.toml"), (1..=500).map(query).collect::<String>()).unwrap();
    };
    let network = Network::start_with(fleet, &["--no-sensors"]);
    let start = now() - 5000 * 10_000;
    let batch: Vec<Value> = (0..5000).map(|window| reading("t1", start + window * 10_000, 1)).collect();
    let receipt = network.api("d1").post(READINGS, &json!(batch)).unwrap();
    assert_eq!((&receipt["accepted"], &receipt["rejected"][0]["index"]), (&json!(2000), &json!(2000)));
}

#[test]
fn a_batch_that_was_logged_is_not_answered_429_when_its_receipt_does_not_fit() {
    use std::io::Write;

    let network = Network::start();
    let address = network.node("d1").http.trim_start_matches("http://");
    let hold = |bytes: usize| {
        let mut stream = std::net::TcpStream::connect(address).unwrap();
        let (token, length) = (&network.token, 32 << 20);
        let head = format!("POST {READINGS} HTTP/1.1\r\nHost: d1\r\nAuthorization: Bearer {token}\r\n");
        write!(stream, "{head}Content-Length: {length}\r\n\r\n{}", " ".repeat(bytes - 1)).unwrap();
        stream
    };
    let _uploads = [hold(32 << 20), hold(31 << 20)];
    // The depot may not have read all of those uploads yet.
    crate::common::until("a receipt does not fit", || {
        let before = logged(&network).len();
        let batch = Vec::from_iter([reading("t1", now(), 1)].into_iter().chain(vec![json!(0); 15_000]));
        let outcome = network.api("d1").post(READINGS, &json!(batch));
        let is_logged = logged(&network).len() > before;
        outcome.is_err() && is_logged && {
            assert_eq!(refusal(outcome), 503);
            true
        }
    });
}

#[test]
fn a_receipt_says_when_its_batch_has_counted_and_a_restart_changes_its_log() {
    let mut network = Network::start();
    let t = now() - 1000;
    let newest_first = json!([reading("t1", t, 3), reading("t1", t - 1, 2), reading("t1", t - 2, 1)]);
    let await_count = |network: &Network, batch: &Value| {
        let receipt = network.api("d1").post(READINGS, batch).unwrap();
        let is_covered = |source: &Value| source["covered_to"].as_i64() >= receipt["through"].as_i64();
        network
            .await_source("d1", "covers the receipt", |source| source["log"] == receipt["log"] && is_covered(source));
        receipt
    };
    let first = await_count(&network, &newest_first);
    assert_eq!((&first["accepted"], &first["through"]), (&json!(3), &first["logged_at"]));
    let again = await_count(&network, &newest_first);
    assert_eq!((&again["duplicate"], &again["log"]), (&json!(3), &first["log"]));
    network.await_source("d1", "has counted them once", |source| source["readings"] == 3);

    network.kill("d1");
    network.restart("d1");
    network.await_ready("d1");
    assert_ne!(await_count(&network, &newest_first)["log"], first["log"]);
}
