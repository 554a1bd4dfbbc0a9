//! Line protocol, sent the ways that InfluxDB's clients send it.

use std::io::Write;
use std::net::TcpStream;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::json;

use super::{gzip, logged, post};
use crate::common::{Network, SENSORS, now, until, write_fleet};

#[test]
fn each_kind_of_client_can_write() {
    let with_probe = |folder: &std::path::Path| {
        write_fleet(folder);
        std::fs::write(folder.join("sensors.csv"), format!("{SENSORS}probe,d1,temperature\n")).unwrap();
    };
    let network = Network::start_with(with_probe, &["--no-sensors"]);
    let (token, s) = (&network.token, now() / 1000 - 10);
    assert!(network.api("d1").get("/ping").is_ok());

    // Telegraf's influxdb_v2 output, twice as after a lost reply.
    let lines =
        gzip(format!("temp,host=a,sensor=probe value=4.5 {s}000000000\nmodbus door1=true {s}000000000\n").as_bytes());
    let headers = [("authorization", &*format!("Token {token}")), ("content-encoding", "gzip")];
    for _ in 0..2 {
        assert_eq!(post(&network, "/api/v2/write?bucket=b&org=o", &headers, &lines).0, 204);
    }
    // Its influxdb output, and then Node-RED's InfluxDB 1 node.
    let basic = format!("Basic {}", BASE64_STANDARD.encode(format!("telegraf:{token}")));
    let line = format!("t1 value=5i,battery=90 {}", s + 1);
    assert_eq!(post(&network, "/write?db=d&precision=s", &[("authorization", &basic)], line.as_bytes()).0, 204);
    let line = format!("t1 value=6 {}001", s + 1);
    assert_eq!(post(&network, &format!("/write?db=d&u=u&p={token}&precision=ms&rp="), &[], line.as_bytes()).0, 204);

    let (status, reply) = post(&network, &format!("/write?p={token}"), &[], b"t2 value=1\nt1 value=7\nnonsense");
    assert!(status == 201 && reply.contains("partial write: reading 1:") && reply.contains("dropped=2"), "{reply}");
    assert_eq!(post(&network, &format!("/write?p={token}"), &[], b"t2 value=1\nnonsense").0, 400);
    assert_eq!(post(&network, &format!("/write?p={token}&precision=fortnights"), &[], b"door1 value=8").0, 400);
    assert_eq!(post(&network, "/write?p=guess", &[], b"door1 value=8").0, 401);
    assert_eq!(post(&network, "/api/v2/write", &[("authorization", "Token guess")], b"door1 value=8").0, 401);

    let mut rows = logged(&network);
    assert!(rows.pop().unwrap().ends_with(",7"));
    let next = s + 1;
    assert_eq!(
        rows,
        [format!("probe,{s}000,4.5"), format!("door1,{s}000,1"), format!("t1,{next}000,5"), format!("t1,{next}001,6")]
    );
}

/// One reading that is sent twice and two equal readings are the same bytes.
#[test]
fn a_line_with_no_time_and_no_key_counts_each_time_that_it_is_sent() {
    let network = Network::start();
    for _ in 0..2 {
        assert_eq!(post(&network, &format!("/write?p={}", network.token), &[], b"t1 value=4").0, 204);
    }
    assert_eq!(logged(&network).len(), 2);
}

#[test]
fn influxdb_3s_path_takes_timestamps_in_any_unit() {
    let network = Network::start();
    let headers = [("authorization", &*format!("Bearer {}", network.token))];
    let lines = b"t1 value=1 1700000001\nt1 value=2 1700000002000000000";
    assert_eq!(post(&network, "/api/v3/write_lp?db=d&no_sync=true", &headers, lines).0, 204);
    assert_eq!(
        post(&network, "/api/v3/write_lp?db=d&precision=millisecond", &headers, b"t1 value=3 1700000003000").0,
        204
    );
    assert_eq!(logged(&network), [1, 2, 3].map(|n| format!("t1,170000000{n}000,{n}")));
}

/// Telegraf takes a 201 for done without reading it, and sends a batch again after a 503.
#[test]
fn a_history_that_is_too_wide_for_one_batch_is_asked_for_again_until_all_is_logged() {
    let network = Network::start();
    // Each of these may make an entry for each window, and a batch may make a million.
    for limit in 10..35 {
        let query =
            json!({"sql": format!("SELECT count(*) FROM readings WHERE value > {limit}"), "every": "10s", "within": 0});
        network.api("r1").put(&format!("/api/v1/queries/over{limit}"), &query).unwrap();
    }
    // A token that was made after the queries comes in the same config as they do, or a later one.
    let made = network.api("r1").post("/api/v1/tokens", &json!({"name": "later", "role": "admin"})).unwrap();
    let path = format!("/write?precision=s&p={}", made["token"].as_str().unwrap());
    until("the depot has the queries", || post(&network, &path, &[], b"").0 == 204);
    let lines = String::from_iter((0..50_000).map(|n| format!("t1 value=4 {}\n", 1_700_000_000 + n * 10)));
    assert_eq!([(); 2].map(|()| post(&network, &path, &[], lines.as_bytes()).0), [503, 204]);
    assert_eq!(logged(&network).len(), 50_000);
    assert_eq!(network.api("d1").get("/api/v1/rejections").unwrap()["reasons"], json!([]));
}

/// Telegraf's `influxdb` output drops its batch at a 429.
#[test]
fn a_depot_that_is_busy_with_large_batches_answers_503() {
    let network = Network::start();
    let (address, size) = (network.node("d1").http.trim_start_matches("http://").to_owned(), 32 << 20);
    let _uploads = [(); 2].map(|()| {
        let mut stream = TcpStream::connect(&address).unwrap();
        let head = format!("POST /write?p={} HTTP/1.1\r\nhost: d\r\ncontent-length: {size}\r\n\r\n", network.token);
        stream.write_all(&[head.as_bytes(), &vec![b'#'; size - 1]].concat()).unwrap();
        stream
    });
    let mut status = 204;
    until("it is refused", || {
        status = post(&network, &format!("/write?p={}", network.token), &[], &vec![b'\n'; 1 << 20]).0;
        status != 204
    });
    assert_eq!(status, 503);
}
