//! What changes while a client is part way through a request, or through the pages of a list.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use serde_json::{Value, json};
use tiertrack::client::Client;

use crate::common::{Network, now, succeeded, until};
use crate::on_site::{await_excursion, fleet_with_defrosts, warm_up};

fn start() -> Network {
    Network::start_with(fleet_with_defrosts, &["--no-sensors"])
}

fn next_status(connection: &mut BufReader<TcpStream>) -> String {
    connection.lines().find_map(|line| Some(line.unwrap().strip_prefix("HTTP/1.1 ")?[..3].to_owned())).unwrap()
}

#[test]
fn a_token_that_a_depot_hears_is_revoked_cannot_finish_what_it_has_begun() {
    let network = start();
    warm_up(&network);
    let id = await_excursion(&network, "d1", "")["id"].take();
    let token = succeeded(network.cli("r1", &["token", "create", "leaver", "--role", "admin"]));
    let (token, url) = (token.trim(), &network.node("d1").http);
    let is_known = || Client::new(url, token).get("/api/v1/whoami").is_ok();
    until("the depot has the token", is_known);
    let requests = [
        ("api/v1/readings", json!([{"sensor": "door1", "time": now(), "value": 1}]).to_string()),
        ("write", "door1 value=1".into()),
        ("api/v1/excursions/acknowledge", json!({"ids": [id], "note": "all is well"}).to_string()),
    ];
    let begun = requests.map(|(path, body)| {
        let mut connection = BufReader::new(TcpStream::connect(url.trim_start_matches("http://")).unwrap());
        let headers =
            format!("Authorization: Bearer {token}\r\nContent-Length: {}\r\nExpect: 100-continue", body.len());
        write!(connection.get_mut(), "POST /{path} HTTP/1.1\r\nHost: depot\r\n{headers}\r\n\r\n").unwrap();
        assert_eq!(next_status(&mut connection), "100");
        (connection, body)
    });
    succeeded(network.cli("r1", &["token", "revoke", "leaver"]));
    until("the depot has heard", || !is_known());
    for (mut connection, body) in begun {
        connection.get_mut().write_all(body.as_bytes()).unwrap();
        assert_eq!(next_status(&mut connection), "401", "{body}");
    }
}

#[test]
fn late_readings_between_two_pages_make_the_second_skip_nothing() {
    let (network, base) = (start(), now() - 3_600_000);
    let patch = network.path("fleet").join("sensors.csv");
    let sensors = std::fs::read_to_string(&patch).unwrap();
    let row = sensors.lines().find(|it| it.starts_with("t1,")).unwrap().replacen("t1", "truck", 1);
    std::fs::write(patch, format!("{}\n{row}\n", sensors.trim_end())).unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", network.path("fleet").to_str().unwrap(), "--yes"]));
    until("the depot has heard", || {
        network.api("d1").get("/api/v1/sensors").is_ok_and(|it| it.to_string().contains("truck"))
    });
    let send = |sensor: &str, readings: &[(i64, i64)]| {
        let batch =
            readings.iter().map(|(at, value)| json!({"sensor": sensor, "time": base + at * 1000, "value": value}));
        network.api("d1").post("/api/v1/readings", &Value::from_iter(batch)).unwrap();
    };
    let await_start = |sensor: &str, at: i64| {
        let has = |node| await_excursion(&network, node, &format!("sensor={sensor}"))["start"] == base + at * 1000;
        until("both have its start", || has("r1") && has("d1"));
    };
    send("t1", &[(100, 15), (110, 15), (120, 4)]);
    send("truck", &[(2000, 15), (2010, 15), (2020, 4)]);
    await_start("t1", 100);
    let mut cursors = Vec::new();
    for (start, earlier) in [(2000, 1000), (1000, 0)] {
        await_start("truck", start);
        let next = |node| network.api(node).get("/api/v1/excursions?limit=1").unwrap()["next"].take();
        cursors.extend(["r1", "d1"].map(|node| (node, next(node))));
        send("truck", &[(earlier, 15)]);
    }
    await_start("truck", 0);
    for (node, next) in cursors {
        let page = network.api(node).get(&format!("/api/v1/excursions?after={}", next.as_str().unwrap())).unwrap();
        assert_eq!(page["excursions"][0]["sensor"], "t1", "{node} after {next}");
    }
}
