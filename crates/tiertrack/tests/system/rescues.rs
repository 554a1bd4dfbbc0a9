//! The guides' ways to save a depot's readings, with late and pending ones among them.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};
use tiertrack::client::Error;

use crate::common::{DEPOTS, Flow, Network, SENSORS, eventually, now, succeeded, until};
use crate::fleet_changes::{apply, without};

fn send(network: &Network, depot: &str, sensor: &str, time: i64) -> Value {
    let batch = json!([{ "sensor": sensor, "time": time, "value": 4.5 }]);
    eventually("the depot takes the reading", || {
        network.api(depot).post("/api/v1/readings", &batch).ok().filter(|it| it["rejected"] == json!([]))
    })
}

/// `t1` has moved to `d2`, which keeps a reading from before that since `d1` is off. Returns the sensors and that reading's time too.
fn with_a_pending_reading() -> (Network, String, i64) {
    let (mut network, sensors, time) = (Network::start(), SENSORS.replace("t1,d1", "t1,d2"), now() - 60_000);
    network.kill("d1");
    succeeded(apply(&network, DEPOTS, &sensors, &["--yes"]));
    assert_eq!(send(&network, "d2", "t1", time)["pending"], 1);
    (network, sensors, time)
}

#[test]
fn a_dump_has_the_pending_readings_and_is_sent_only_with_its_header() {
    let (network, _, time) = with_a_pending_reading();
    let (data, later) = (network.node("d2").data.to_str().unwrap(), (now() + 60_000).to_string());
    let dump = succeeded(network.cli("d2", &["log", "dump", data]));
    assert!(dump.lines().count() == 2 && dump.ends_with(&format!(",t1,{time},4.5\n")), "{dump}");
    assert_eq!(succeeded(network.cli("d2", &["log", "dump", data, "--from", &later])), dump);

    let send_file = |text: &str| {
        fs::write(network.path("dump.csv"), text).unwrap();
        network.cli("d2", &["log", "send", "dump.csv", "--url", &network.node("d2").http])
    };
    assert_eq!(succeeded(send_file(&dump)), "0 accepted, 0 duplicate, 1 pending, 0 rejected\n");
    for text in [without(&dump, "logged_at"), String::new()] {
        let refused = send_file(&text);
        assert!(!refused.status.success() && String::from_utf8_lossy(&refused.stderr).contains("header"));
    }
}

#[test]
fn a_retired_depots_pending_readings_can_be_listed_while_it_runs_and_given_up_once_it_is_gone() {
    let (mut network, sensors, _) = with_a_pending_reading();
    succeeded(apply(&network, &without(DEPOTS, "d2"), &without(&sensors, "d2"), &["--yes"]));
    until("d2 refuses tokens", || {
        matches!(network.api("d2").get("/api/v1/uplink"), Err(Error::Refused { status: 403, .. }))
    });
    let list = eventually("d2 answers", || network.api("r1").get("/api/v1/pending?depot=d2").ok());
    assert_eq!(list["pending"], 1);

    network.kill("d2");
    network.await_snapshot("d2 is listed", |it| it["retired"][0]["pending"] == 1);
    let discard = || Some(network.cli("r1", &["pending", "discard", "d2"])).filter(|it| it.status.success());
    assert_eq!(succeeded(eventually("d2 is let go", discard)), "1 discarded.\n0 pending.\n");
    network.await_snapshot("nothing is pending", |it| it["retired"][0]["pending"] == 0);
}

#[test]
fn an_old_data_folder_shows_the_loss_of_a_late_reading_though_the_depot_restarted_first() {
    let mut network = Network::start();
    let relays = network.relay("d1", ["h1", "h2"]);
    let (data, image) = (network.node("d1").data.clone(), network.path("image"));
    let live = send(&network, "d1", "t1", now())["logged_at"].as_i64();
    network.await_source("d1", "is covered", |source| source["covered_to"].as_i64() >= live);
    relays.iter().for_each(|relay| relay.set(Flow::Cut));
    network.kill("d1");
    succeeded(Command::new("cp").arg("-a").args([&data, &image]).output().unwrap());
    network.restart("d1");
    let lost = send(&network, "d1", "t1", now() - 600_000)["logged_at"].as_i64();
    network.restart("d1");
    network.await_ready("d1");

    network.wipe("d1");
    fs::rename(image, data).unwrap();
    relays.iter().for_each(|relay| relay.set(Flow::Open));
    network.restart("d1");
    let next = send(&network, "d1", "t1", now())["logged_at"].as_i64();
    let source = network.await_source("d1", "is covered", |source| source["covered_to"].as_i64() >= next);
    assert!((live..lost).contains(&source["reset_at"].as_i64()), "{source}");
}

#[test]
fn only_an_administrator_rescues_readings_of_a_sensor_that_has_left() {
    let network = Network::start();
    let token = succeeded(network.cli("r1", &["token", "create", "gateway", "--role", "send", "--depot", "d1"]));
    let gateway = tiertrack::client::Client::new(&network.node("d1").http, token.trim());
    succeeded(apply(&network, DEPOTS, &SENSORS.replace("t1,d1", "t1,d2"), &["--yes"]));
    let batch = || json!([{ "sensor": "t1", "time": now(), "value": 4.5 }]);
    until("d1 has let it go", || {
        gateway.post("/api/v1/readings", &batch()).is_ok_and(|it| it["rejected"] != json!([]))
    });
    let rejected = [gateway, network.api("d1")]
        .map(|api| api.post("/api/v1/readings?rescued=true", &batch()).unwrap()["rejected"].as_array().unwrap().len());
    assert_eq!(rejected, [1, 0]);
}

#[test]
fn the_reader_has_a_token_of_its_own_that_only_views() {
    let network = Network::start();
    let token = eventually("it is made", || fs::read_to_string(network.path("network/reader.token")).ok());
    let own = tiertrack::client::Client::new(&network.node("r1").http, token.trim()).get("/api/v1/whoami").unwrap();
    assert_eq!(own["role"], "view");
    let nodes = fs::read_to_string(network.path("network/nodes.json")).unwrap();
    assert!(serde_json::from_str::<Value>(&nodes).unwrap()["reader"]["command"].to_string().contains("reader.token"));
}

#[test]
fn the_chart_of_a_sensor_that_has_come_back_has_what_it_uploads_of_its_first_stay() {
    let (network, start) = (Network::start(), now() - 3_600_000);
    send(&network, "d1", "t1", start + 600_000);
    for sensors in [&without(SENSORS, "t1,"), SENSORS] {
        let before = network.await_source("d1", "is covered", |it| it["fleet"].is_u64())["fleet"].as_u64();
        succeeded(apply(&network, DEPOTS, sensors, &["--yes"]));
        network.await_source("d1", "has heard", |it| it["fleet"].as_u64() > before);
    }
    send(&network, "d1", "t1", start + 1000);
    let path = format!("/api/v1/history?sensor=t1&from={start}&to={}", start + 60_000);
    until("the chart has it", || network.api("d1").get(&path).unwrap()["points"][0]["max"] == 4.5);
}
