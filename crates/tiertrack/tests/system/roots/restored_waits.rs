//! What restored roots wait for, and how an operator sees that and ends it.

use serde_json::{Value, json};

use super::rolling_forward::{awaited, restore_with};
use crate::common::{Network, eventually, refusal, succeeded, until};

/// Every depot is covered past the backup. Also returns how far.
fn backed_up() -> (Network, i64) {
    let network = Network::start_without_vault();
    network.await_value("total", network.log("d3", "t3", 1.0));
    until("the root knows every node's certificate", || {
        let nodes = network.api("r1").get("/api/v1/nodes");
        nodes.is_ok_and(|nodes| !nodes.to_string().contains(r#""serial_tag":null"#))
    });
    succeeded(network.cli("r1", &["backup", "saved"]));
    let logged_at = network.log("d3", "t3", 2.0);
    network.await_value("total", logged_at);
    (network, logged_at)
}

/// Fails if the root answers meanwhile.
fn await_refusal(network: &Network, words: &str) {
    until(&format!("r1 says {words:?}"), || {
        network.api("r1").get("/api/v1/answers").expect_err("coverage has moved back").to_string().contains(words)
    });
}

fn await_alarm(network: &Network, kind: &str) -> String {
    eventually(&format!("the alarm `{kind}` stands"), || {
        let alarms = network.api("r1").get("/api/v1/alarms").ok()?;
        alarms["active"].as_array()?.iter().find(|it| it["kind"] == kind).map(Value::to_string)
    })
}

/// By depot, whether the first answer covers this time.
fn first_answer_covers(network: &Network, time: i64) -> [bool; 3] {
    let answers = eventually("r1 answers", || network.api("r1").get("/api/v1/answers").ok());
    [0, 1, 2].map(|no| answers["sources"][no]["covered_to"].as_i64() >= Some(time))
}

#[test]
fn answers_alone_wait_for_a_depot_that_is_away_until_an_operator_lets_its_coverage_go_back() {
    let (mut network, covered) = backed_up();
    network.kill("d3");
    restore_with(&mut network, &[]);
    await_refusal(&network, "migration: d3.");
    assert_eq!(refusal(network.api("r1").get("/api/v1/sources")), 503);
    for path in ["excursions", "queries", "status"] {
        until(path, || network.api("r1").get(&format!("/api/v1/{path}")).is_ok());
    }
    let status = network.cli("r1", &["status"]);
    let [shown, said] = [&status.stdout, &status.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(shown.contains("r1 (leads)") && shown.contains("h2") && said.contains("d3"), "{shown}{said}");
    let export = network.cli("r1", &["excursions", "export"]);
    assert!(String::from_utf8_lossy(&export.stderr).contains("d3"), "the export does not name what it lacks");
    let alarm = await_alarm(&network, "coverage");
    assert!(alarm.contains("d3") && alarm.contains("`tiertrack migrate --call-it-a-restore`"), "{alarm}");
    succeeded(network.cli("r1", &["migrate", "--call-it-a-restore"]));
    assert_eq!(first_answer_covers(&network, covered), [true, true, false]);
}

#[test]
fn a_migrated_backup_from_while_the_hubs_ran_waits_for_a_depot_that_is_away() {
    let (mut network, covered) = backed_up();
    network.kill("d3");
    network.wipe("r1");
    let (data, tls) = (network.node("r1").data.to_str().unwrap(), network.node("r1").tls.to_str().unwrap());
    succeeded(network.cli("r1", &["migrate", "saved", "--name", "r1", "--data", data, "--tls", tls]));
    network.restart("r1");
    await_refusal(&network, "migration: d3.");
    network.restart("d3");
    assert_eq!(first_answer_covers(&network, covered), [true; 3]);
}

#[test]
fn nothing_counts_until_a_hub_that_is_away_is_given_up() {
    let (mut network, covered) = backed_up();
    network.kill("h2");
    restore_with(&mut network, &[]);
    until("only h2 is awaited", || awaited(&network) == json!([{"hub": "h2", "differs": false}]));
    until("its alarm says what to do", || await_alarm(&network, "catalog").contains("`tiertrack catalog give-up h2`"));
    await_refusal(&network, "migration: d1, d2, d3.");
    succeeded(network.cli("r1", &["catalog", "give-up", "h2"]));
    assert_eq!(first_answer_covers(&network, covered), [true; 3]);
}

#[test]
fn a_depot_and_a_hub_that_have_been_revoked_are_not_awaited() {
    let (mut network, covered) = backed_up();
    for node in ["d3", "h2"] {
        succeeded(network.cli("r1", &["cert", "revoke", "--tls", network.node(node).tls.to_str().unwrap()]));
    }
    restore_with(&mut network, &[]);
    assert_eq!(first_answer_covers(&network, covered), [true, true, false]);
}
