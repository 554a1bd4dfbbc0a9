//! Line protocol, sent the ways that InfluxDB's clients send it.

use base64::prelude::{BASE64_STANDARD, Engine};

use super::{gzip, logged, post};
use crate::common::{Network, now};

#[test]
fn each_kind_of_client_can_write() {
    let network = Network::start();
    let (token, s) = (&network.token, now() / 1000 - 10);
    assert!(network.api("d1").get("/ping").is_ok());

    // Telegraf's influxdb_v2 output, twice as after a lost reply.
    let lines =
        gzip(format!("temp,host=a,sensor=t1 value=4.5 {s}000000000\nmodbus door1=true {s}000000000\n").as_bytes());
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
        [format!("t1,{s}000,4.5"), format!("door1,{s}000,1"), format!("t1,{next}000,5"), format!("t1,{next}001,6")]
    );
}

#[test]
#[should_panic(expected = "a line that was sent again counts twice")]
fn known_issue_a_reading_without_a_time_counts_twice_if_it_is_sent_again() {
    let network = Network::start();
    for _ in 0..2 {
        assert_eq!(post(&network, &format!("/write?p={}", network.token), &[], b"t1 value=4").0, 204);
    }
    assert_eq!(logged(&network).len(), 1, "a line that was sent again counts twice");
}
