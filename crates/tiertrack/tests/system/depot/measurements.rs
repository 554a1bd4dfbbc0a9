//! Lines whose sensor is named by a tag, which several measurements may share.

use std::fs;
use std::path::Path;

use serde_json::json;

use super::{logged, post};
use crate::common::{Network, succeeded, tiertrack, write_fleet};

/// Some time in the past, in seconds.
const T: i64 = 1_700_000_000;

fn write_probes(folder: &Path) {
    write_fleet(folder);
    let sensors = "sensor,depot,kind,valid_max\nfridge,d1,temperature,60\ncellar,d1,temperature,60\n\
        cellar/humidity,d1,humidity,\ndoor,d1,door,\n";
    fs::write(folder.join("sensors.csv"), sensors).unwrap();
}

/// Sends lines that are all dated `second` seconds after `T`.
fn write(network: &Network, second: i64, lines: &[&str]) -> (u16, String) {
    let body = String::from_iter(lines.iter().map(|line| format!("{line} {}\n", T + second)));
    post(network, &format!("/write?precision=s&p={}", network.token), &[], body.as_bytes())
}

pub fn values(network: &Network) -> Vec<String> {
    let brief = |row: String| format!("{}={}", row.split(',').next().unwrap(), row.rsplit(',').next().unwrap());
    let mut values = Vec::from_iter(logged(network).into_iter().map(brief));
    values.sort();
    values
}

pub fn apply_mappings(network: &Network, text: &str) {
    let before = network.await_source("d1", "has reported", |source| source["fleet"].is_u64())["fleet"].as_u64();
    fs::write(network.path("fleet/mappings.toml"), text).unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    network.await_source("d1", "has the fleet", |source| source["fleet"].as_u64() > before);
}

fn unused(network: &Network) -> String {
    network.api("d1").get("/api/v1/rejections").unwrap()["unused_fields"].to_string()
}

#[test]
fn a_second_measurement_under_one_tag_is_left_out_and_named_after_a_restart_too() {
    let mut network = Network::start_with(write_probes, &["--no-sensors"]);
    assert_eq!(write(&network, 0, &["humidity,sensor=cellar value=55", "temperature,sensor=cellar value=9"]).0, 204);
    assert_eq!(write(&network, 0, &["temperature,sensor=fridge value=4"]).0, 204);
    network.restart("d1");
    network.await_ready("d1");
    let (status, reply) = write(&network, 1, &["humidity,sensor=fridge value=55"]);
    assert!(status == 400 && reply.contains("fridge has come as `temperature`, so `humidity` is left out"), "{reply}");
    assert_eq!(write(&network, 2, &["humidity,sensor=fridge value=56", "temperature,sensor=fridge value=5"]).0, 201);
    assert_eq!(write(&network, 3, &["temperature,sensor=fridge battery=40i"]).0, 204);

    assert_eq!(values(&network), ["cellar/humidity=55", "cellar=9", "fridge=4", "fridge=5"]);
    assert!(unused(&network).contains("fridge/battery"));
    network.await_source("d1", "is rejecting", |source| source["rejecting"] == json!(["two_measurements"]));
    // A depot that has just restarted may be changing hubs, and cannot be asked meanwhile.
    let ask = || {
        Some(network.cli("r1", &["rejections", "d1"]))
            .filter(|it| !String::from_utf8_lossy(&it.stderr).contains("HTTP 504"))
    };
    let shown = succeeded(crate::common::eventually("it is within reach", ask));
    assert!(shown.contains("`temperature`") && shown.contains("`humidity`"), "{shown}");
}

#[test]
fn a_line_that_is_rejected_does_not_give_its_measurement_the_sensor() {
    let mut network = Network::start_with(write_probes, &["--no-sensors"]);
    assert_eq!(write(&network, -T, &["humidity,sensor=fridge value=55"]).0, 400);
    network.restart("d1");
    network.await_ready("d1");
    assert_eq!(write(&network, 0, &["humidity,sensor=fridge value=85", "temperature,sensor=fridge value=4"]).0, 201);
    assert_eq!(values(&network), ["fridge=4"]);
}

#[test]
fn a_mapping_says_which_measurement_is_meant_even_if_the_other_came_first() {
    let meant = "measurement = 'temperature'\nvalues = [{ path = 'fields.value', sensor = '{tags.sensor}' }]";
    let other = "measurement = 'humidity'\nvalues = [{ path = 'fields.value', sensor = '{tags.sensor}/rh', known_only = true }]";
    for (mapping, name) in [(meant, "fridge/humidity"), (other, "fridge/rh")] {
        let network = Network::start_with(write_probes, &["--no-sensors"]);
        let lines =
            ["humidity,sensor=fridge value=55", "temperature,sensor=fridge value=4", "state,sensor=door open=t"];
        assert_eq!(write(&network, 0, &lines).0, 201);
        apply_mappings(&network, &format!("[probes]\n{mapping}"));
        for (second, line) in (1..).zip([lines[0], lines[1], lines[0], lines[2]]) {
            assert_eq!(write(&network, second, &[line]), (204, String::new()), "{mapping}");
        }
        assert_eq!(values(&network), ["door=1", "door=1", "fridge=4", "fridge=55"]);
        assert!(unused(&network).contains(name));
    }
}

#[test]
fn home_assistants_entities_are_read_by_their_ids_and_a_change_of_unit_is_not_read_as_a_thaw() {
    let network = Network::start_with(write_probes, &["--no-sensors"]);
    apply_mappings(&network, "[hass]\npreset = 'home-assistant'");
    let lines = [
        r#"°C,domain=sensor,entity_id=fridge value=3.5,friendly_name_str="Dairy fridge""#,
        "W,domain=sensor,entity_id=kettle value=2000",
        r#"°C,domain=sensor,entity_id=cellar state="unavailable""#,
        "door value=1",
    ];
    assert_eq!(write(&network, 0, &lines).0, 204);
    assert_eq!(write(&network, 1, &["°F,domain=sensor,entity_id=fridge value=38.3"]).0, 400);
    assert_eq!(values(&network), ["door=1", "fridge=3.5"]);
    assert!(["kettle", "fields.state"].iter().all(|name| unused(&network).contains(name)));

    let fleet = network.path("fleet");
    let shown = succeeded(tiertrack(["mapping", "try", fleet.to_str().unwrap(), "--lines", lines[0]]));
    assert!(shown.contains("fridge  on arrival    3.5  accepted"), "{shown}");
}

#[test]
fn a_body_whose_lines_end_in_carriage_returns_is_refused_though_it_starts_with_a_comment() {
    let network = Network::start_with(write_probes, &["--no-sensors"]);
    let send = |body: &str| post(&network, &format!("/write?p={}", network.token), &[], body.as_bytes());
    for start in ["# exported\r", "\r  # exported\r# today\r\r", ""] {
        let (status, said) = send(&format!("{start}fridge value=4\rcellar value=9\r"));
        assert!(status == 400 && said.contains("carriage return"), "{start:?}: {status} {said}");
    }
    assert_eq!(send("# exported\r# today\r\r\n\r\nfridge value=4\r\n").0, 204);
    assert_eq!(values(&network), ["fridge=4"]);
}
