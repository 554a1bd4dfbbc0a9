//! Holders of real tokens who ask for too much, and input at the documented limits.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use serde_json::json;

use crate::common::{Network, eventually, refusal, succeeded, until, write_fleet};

fn new_token(network: &Network, name: &str, role: &str) -> String {
    let made = network.api("r1").post("/api/v1/tokens", &json!({ "name": name, "role": role })).unwrap();
    made["token"].as_str().unwrap().into()
}

fn with_one_large_depot(sensors: usize) -> Network {
    let fleet = |folder: &std::path::Path| {
        write_fleet(folder);
        let sensors: String = (0..sensors).map(|no| format!("s{no},d1,door\n")).collect();
        fs::write(folder.join("sensors.csv"), format!("sensor,depot,kind\nt2,d2,temperature\n{sensors}")).unwrap();
    };
    Network::start_with(fleet, &["--no-sensors", "--tune", "limit=100"])
}

#[test]
fn a_request_that_was_open_when_its_token_was_revoked_changes_nothing() {
    let network = Network::start();
    let invite = || network.api("r1").post("/api/v1/invitations", &json!({ "depot": "d1" }));
    until("the root knows a hub's address to invite to", || invite().is_ok());
    let token = new_token(&network, "leaver", "admin");
    let requests = [
        ("POST /api/v1/tokens", json!({ "name": "back-door", "role": "admin" })),
        ("POST /api/v1/invitations", json!({ "depot": "d1" })),
        ("POST /api/v1/excursions/1-0-0-0/acknowledge", json!({ "note": "seen" })),
        ("PUT /api/v1/queries/total", json!({ "sql": "SELECT max(value) FROM latest", "within": 0 })),
    ];
    let open = requests.map(|(route, body)| {
        let (mut stream, body) =
            (TcpStream::connect(&network.node("r1").http["http://".len()..]).unwrap(), body.to_string());
        let head = format!("Authorization: Bearer {token}\r\nContent-Length: {}\r\nExpect: 100-continue", body.len());
        write!(stream, "{route} HTTP/1.1\r\nHost: root\r\n{head}\r\n\r\n").unwrap();
        // The root asks for the body only once it has accepted the token.
        let mut go_on = [0; 25];
        stream.read_exact(&mut go_on).unwrap();
        assert_eq!(&go_on, b"HTTP/1.1 100 Continue\r\n\r\n");
        (stream, body)
    });
    succeeded(network.cli("r1", &["token", "revoke", "leaver"]));
    new_token(&network, "leaver", "admin");
    for (mut stream, body) in open {
        stream.write_all(body.as_bytes()).unwrap();
        let mut status = [0; 12];
        stream.read_exact(&mut status).unwrap();
        assert_eq!(String::from_utf8_lossy(&status), "HTTP/1.1 401", "{body}");
    }
}

/// The simulation shows that the gap between changes is enough for the traffic limit. This shows that a root keeps to it.
#[test]
fn changes_are_kept_apart_and_further_while_the_budget_is_short() {
    let mut network = Network::start();
    let api = network.api("r1");
    let put =
        |no: usize| api.put("/api/v1/queries/q", &json!({ "sql": "SELECT max(value) FROM latest", "within": no }));
    let create = |no: usize| api.post("/api/v1/tokens", &json!({ "name": format!("t{no}"), "role": "view" }));
    let (changes, mut numbers): ([&dyn Fn(usize) -> _; 2], _) = ([&put, &create], 0..);
    let mut time = |change: &dyn Fn(usize) -> Result<_, _>, count| {
        let started = Instant::now();
        numbers.by_ref().take(count).all(|no| change(no).is_ok()).then(|| started.elapsed())
    };
    for change in changes {
        assert!(eventually("all are made", || time(change, 21)) >= 20 * Duration::from_millis(50));
    }
    for change in changes {
        until("they are a second apart", || {
            // Handshakes use up the budget.
            ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
            ["h1", "h2"].into_iter().for_each(|hub| network.await_ready(hub));
            time(change, 3) >= Some(Duration::from_secs(2))
        });
    }
}

#[test]
fn absurd_requests_are_refused_and_the_root_carries_on() {
    let network = with_one_large_depot(40_000);
    let (api, length) = (network.api("r1"), "18446744073709551615s 1000ms");
    let query = json!({ "sql": "SELECT count(*) FROM readings", "within": 0, "every": length });
    assert_eq!(refusal(api.put("/api/v1/queries/long", &query)), 400);
    assert_eq!(refusal(api.post("/api/v1/invitations", &json!({ "depot": "d1", "valid_for": length }))), 400);
    assert_eq!(refusal(api.get(&format!("/api/v1/sensors?search={}", ["t"; 15_000].join("+")))), 400);
    let sql = "SELECT percentile_disc(value, 0.95) FROM latest WHERE value BETWEEN -50 AND 50";
    assert!([400, 422].contains(&refusal(api.put("/api/v1/queries/wide", &json!({ "sql": sql, "within": 0.1 })))));
    assert_eq!(network.await_value("total", network.log("d2", "t2", 4.0)), Some(4.0));
}

#[test]
fn a_depot_may_have_as_many_sensors_as_the_documents_say() {
    let network = with_one_large_depot(65_535);
    let logged_at = network.log("d1", "s65534", 1.0);
    network.await_source("d1", "is covered", |source| source["covered_to"].as_i64() >= Some(logged_at));
    until("the depot has told of its last sensor", || {
        let latest = network.api("r1").get("/api/v1/latest?depot=d1");
        latest.is_ok_and(|latest| latest["units"][0]["sensor"] == "s65534")
    });
}
