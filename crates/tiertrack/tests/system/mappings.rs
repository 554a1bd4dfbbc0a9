//! Messages in a gateway's own shape.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};

use crate::common::{Network, refusal, succeeded, tiertrack, write_fleet};

pub const MAPPINGS: &str = "[zigbee]\npreset = 'zigbee2mqtt'\ndepots = ['d1']\n[lora]\npreset = 'chirpstack'\n";

/// An event that ChirpStack's own package made.
pub fn chirpstack(event: &str) -> Value {
    serde_json::from_str::<Value>(include_str!("../../../mapping/tests/samples/chirpstack.json")).unwrap()[event].take()
}

pub fn write_mapped_fleet(folder: &Path) {
    write_fleet(folder);
    let sensors = "sensor,depot,kind\nfridge/temperature,d1,temperature\nfreezer7/temperature,d1,temperature\n";
    fs::write(folder.join("sensors.csv"), sensors).unwrap();
    fs::write(folder.join("mappings.toml"), MAPPINGS).unwrap();
}

#[test]
fn a_mapping_can_be_tried_on_a_sample() {
    let folder = tempfile::tempdir().unwrap();
    write_mapped_fleet(folder.path());
    let dir = folder.path().to_str().unwrap();
    let attempt = |more: &[&str]| tiertrack([&["mapping", "try", dir, "--topic", "zigbee2mqtt/fridge"], more].concat());

    let shown = succeeded(attempt(&[r#"{"temperature": 4.3, "battery": 90}"#]));
    assert!(shown.contains("fridge/temperature  on arrival    4.3  accepted"), "{shown}");
    assert!(shown.contains("not in sensors.csv: fridge/battery") && shown.contains("count twice"), "{shown}");
    for wrong in
        [&[r#"{"temperature": "warm"}"#][..], &[r#"{"temperature": 1, "last_seen": 5}"#], &["{}", "--depot=d2"]]
    {
        assert!(!attempt(wrong).status.success(), "{wrong:?}");
    }

    fs::write(folder.path().join("mappings.toml"), MAPPINGS.replace("chirpstack", "chirp")).unwrap();
    let complaint = String::from_utf8(tiertrack(["check", dir]).stderr).unwrap();
    assert!(complaint.contains("mappings.toml:4: mapping `lora`: there is no preset"), "{complaint}");
}

#[test]
fn a_webhook_logs_an_uplink_once_and_ignores_other_events() {
    let network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let post =
        |event: &str| network.api("d1").post(&format!("/api/v1/webhooks/lora?event={event}"), &chirpstack(event));
    let (first, again, join) = (post("up").unwrap(), post("up").unwrap(), post("join").unwrap());
    assert_eq!([&first["accepted"], &again["duplicate"], &join["accepted"]], [1, 1, 0]);
    assert_eq!(network.await_value("total", first["logged_at"].as_i64().unwrap()), Some(-18.7));
    let seen = network.api("d1").get("/api/v1/rejections").unwrap();
    assert_eq!((&seen["reasons"], &seen["unused_fields"][0]["name"]), (&json!([]), &json!("freezer7/BatV")));

    assert_eq!(refusal(post("up_without_codec")), 400);
    assert_eq!(refusal(network.api("d1").post("/api/v1/webhooks/zigbee", &json!({}))), 404);
    let unsigned = crate::common::bare_client().post(format!("{}/api/v1/webhooks/lora", network.node("d1").http));
    assert_eq!(unsigned.json(&chirpstack("up")).send().unwrap().status(), 401);
    network.await_source("d1", "shows the refusals", |source| source["rejecting"] == json!(["malformed"]));
}

#[test]
fn a_retired_sensors_reading_is_rejected_in_a_line_with_others_and_in_a_webhook() {
    let network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    fs::write(network.path("fleet/sensors.csv"), "sensor,depot,kind\nfridge/temperature,d1,temperature\n").unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    network.await_source("d1", "has the fleet", |source| source["fleet"].as_u64() > Some(0));
    let url = format!("{}/write?p={}", network.node("d1").http, network.token);
    let line = "modbus fridge/temperature=4,freezer7/temperature=5,battery=90";
    let reply = crate::common::bare_client().post(url).body(line).send().unwrap().text().unwrap();
    assert!(reply.contains("this sensor is retired") && reply.contains("dropped=1"), "{reply}");
    let receipt = network.api("d1").post("/api/v1/webhooks/lora", &chirpstack("up")).unwrap();
    assert_eq!(receipt["rejected"].as_array().unwrap().len(), 1, "{receipt}");
}
