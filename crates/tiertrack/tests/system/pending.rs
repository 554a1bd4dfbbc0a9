//! A moved logger's dump, and what an operator can see and do while it is pending.

use serde_json::{Value, json};
use tiertrack::client::Client;

use crate::common::{DEPOTS, Network, SENSORS, now, refusal, succeeded, until};
use crate::corrections::{applied, await_fleet};

/// Some time in the past.
const T: i64 = 1_700_000_000_000;

fn dump(network: &Network, depot: &str, count: i64) -> Value {
    let batch = Value::from_iter((0..count).map(|n| json!({"sensor": "t3", "time": T + n * 1000, "value": n})));
    network.api(depot).post("/api/v1/readings", &batch).unwrap()
}

/// `t3` has dumped three readings at `d3`, which is now off, and so many at `d1`.
pub fn with_a_pending_dump(count: i64) -> Network {
    let mut network = Network::start();
    dump(&network, "d3", 3);
    network.kill("d3");
    await_fleet(&network, "d1", applied(&network, DEPOTS, &SENSORS.replace("t3,d3", "t3,d1")));
    let receipt = dump(&network, "d1", count);
    assert_eq!((&receipt["accepted"], &receipt["pending"]), (&json!(0), &json!(count)));
    network.await_source("d1", "shows them", |source| source["pending"] == count);
    network
}

#[test]
fn a_move_has_a_time_and_the_old_depot_then_names_the_new_one() {
    let network = Network::start();
    std::fs::write(network.path("fleet/sensors.csv"), SENSORS.replace("t3,d3", "t3,d1")).unwrap();
    let (asked_at, said) = (now(), succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"])));
    let moved_at: i64 = said.split_once("moved_at is ").unwrap().1.split(' ').next().unwrap().parse().unwrap();
    assert!((asked_at..now() + 2000).contains(&moved_at) && !said.contains("someone else"), "{said}");
    ["d1", "d3"].into_iter().for_each(|depot| drop(await_fleet(&network, depot, 1)));
    let batch = json!([moved_at, moved_at + 1].map(|time| json!({"sensor": "t3", "time": time, "value": 1})));
    let [old, new] = ["d3", "d1"].map(|depot| network.api(depot).post("/api/v1/readings", &batch).unwrap());
    assert!(old["rejected"][1]["reason"].as_str().unwrap().ends_with("moved to depot d1"), "{old}");
    assert_eq!((&new["accepted"], &new["pending"]), (&json!(1), &json!(1)));
    network.await_source("d1", "counts both", |source| source["readings"] == 2 && source["pending"] == 0);
}

#[test]
fn an_alarm_stands_while_a_dump_waits_for_a_depot_that_is_off() {
    let mut network = with_a_pending_dump(10);
    let has_alarm = |network: &Network| succeeded(network.cli("r1", &["alarms"])).contains("tiertrack pending list d1");
    assert!(!has_alarm(&network));
    std::thread::sleep(std::time::Duration::from_secs(55));
    until("it is raised", || has_alarm(&network));
    network.restart("d3");
    network.await_source("d1", "counts the rest", |source| source["readings"] == 7 && source["pending"] == 0);
    until("it clears", || !has_alarm(&network));
}

#[test]
fn an_operator_lists_accepts_and_discards_them_on_the_audit_log() {
    let network = with_a_pending_dump(40_000);
    let pending =
        |args: &str| succeeded(network.cli("r1", &Vec::from_iter(["pending"].into_iter().chain(args.split(' ')))));
    assert!(pending("list").lines().any(|line| line.split_whitespace().eq(["d1", "40000"])));
    let listed = pending("list d1 --sensor t3");
    assert!(listed.contains("0 to 39999") && listed.contains("has come from"), "{listed}");

    let made = network.api("r1").post("/api/v1/tokens", &json!({"name": "screen", "role": "view"})).unwrap();
    let viewer = Client::new(&network.node("r1").http, made["token"].as_str().unwrap());
    // A depot answers nothing while it takes up a new token.
    let list = crate::common::eventually("the depot answers", || viewer.get("/api/v1/pending?depot=d1").ok());
    assert_eq!(list["groups"][0]["reason"], "moved_here");
    assert_eq!(refusal(viewer.post("/api/v1/pending/discard?depot=d1", &json!({}))), 403);
    for query in ["depot=d9", "depot=d1&sensor=t2", "depot=d1&from=2&to=1", "depot=d1&sensors=t1"] {
        assert_eq!(refusal(network.api("r1").post(&format!("/api/v1/pending/discard?{query}"), &json!({}))), 400);
    }

    assert_eq!(pending(&format!("discard d1 --to {}", T + 2000)), "3 discarded.\n39997 pending, of which 0 match.\n");
    assert!(pending("accept d1 --sensor t3").starts_with("39997 accepted.\n0 pending."));
    network.await_source("d1", "counts those", |source| source["readings"] == 39_997 && source["pending"] == 0);
    let audit = network.api("r1").get("/api/v1/audit").unwrap().to_string();
    assert!(audit.contains(&format!("told d1 to discard its pending readings up to {}", T + 2000)), "{audit}");
    assert!(audit.contains("told d1 to accept its pending readings of t3") && !audit.contains("d9"), "{audit}");
}

#[test]
fn a_depot_that_is_cut_off_is_said_to_be_so() {
    let mut network = with_a_pending_dump(3);
    network.kill("d1");
    let message = crate::common::eventually("it has been silent for long enough", || {
        let message = String::from_utf8(network.cli("r1", &["pending", "list", "d1"]).stderr).unwrap();
        message.contains("d1 is stale").then_some(message)
    });
    assert!(!message.contains("traffic limit"), "{message}");
}
