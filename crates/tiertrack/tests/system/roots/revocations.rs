//! Roots are restored from before some tokens and keys were revoked.

use std::fs;
use std::process::Output;

use serde_json::json;
use tiertrack::client::Client;
use tiertrack::pki::Peer;

use crate::common::{Network, eventually, refusal, succeeded, until, write_fleet};

fn create_admin(network: &Network, name: &str) -> String {
    let made = eventually("a token is made", || {
        network.api("r1").delete(&format!("/api/v1/tokens/{name}")).ok();
        network.api("r1").post("/api/v1/tokens", &json!({"name": name, "role": "admin"})).ok()
    });
    made["token"].as_str().unwrap().to_owned()
}

fn status_for(network: &Network, token: &str) -> u16 {
    let client = Client::new(&network.node("r1").http, token);
    eventually("r1 answers", || {
        let outcome = client.get("/api/v1/tokens");
        Some(if outcome.is_ok() { 200 } else { refusal(outcome) }).filter(|&status| status != 503)
    })
}

fn restore(network: &Network, more: &[&str]) -> Output {
    let (data, tls) = (network.node("r1").data.to_str().unwrap(), network.node("r1").tls.to_str().unwrap());
    network.cli("r1", &[&["restore", "saved", "--name", "r1", "--data", data, "--tls", tls], more].concat())
}

#[track_caller]
fn assert_refused(output: Output, complaint: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(complaint), "{said}");
}

#[test]
fn a_restore_revives_no_revoked_token_or_key_and_no_invitation() {
    let mut network = Network::start_without_vault();
    let (leaver, stayer) = (create_admin(&network, "leaver"), create_admin(&network, "stayer"));
    let invitation = succeeded(network.cli("r1", &["invite", "d1"]));
    succeeded(network.cli("r1", &["backup", "saved"]));
    succeeded(network.cli("r1", &["join", invitation.trim(), "--dir", "box", "--timeout", "30s"]));
    network.api("r1").delete("/api/v1/tokens/leaver").unwrap();
    network.api("r1").post("/api/v1/revocations", &json!({"serial": 77})).unwrap();

    network.wipe("r1");
    succeeded(restore(&network, &[]));
    network.restart("r1");
    network.await_ready("r1");
    assert_eq!([&leaver, &stayer].map(|token| status_for(&network, token)), [401, 200]);
    let revoked = eventually("r1 answers", || network.api("r1").get("/api/v1/revocations").ok());
    assert_eq!(revoked, json!([{"serial": 77}]));
    let again = network.cli("r1", &["join", invitation.trim(), "--dir", "other", "--timeout", "60s"]);
    assert_refused(again, "did not make that invitation");
}

/// Restores the one root that was down when a token was revoked, and starts none. Also returns that token.
fn restore_a_root_that_missed_a_revocation(also_down: &[&str]) -> (Network, String) {
    let mut network = Network::start_with(write_fleet, &["--no-sensors", "--roots", "3", "--no-vault"]);
    let leaver = create_admin(&network, "leaver");
    until("a depot knows it", || {
        Client::new(&network.node("d1").http, &leaver).stream("/api/v1/readings?sensor=t1").is_ok()
    });
    until("a backup is taken", || network.cli("r1", &["backup", "saved"]).status.success());
    ["r1"].iter().chain(also_down).for_each(|node| network.kill(node));
    let record = network.node("r2").tls.join("history");
    let before = eventually("r2 has a record", || fs::read(&record).ok());
    until("r2 records the revocation", || {
        network.api("r3").delete("/api/v1/tokens/leaver").ok();
        fs::read(&record).unwrap() != before
    });

    let depot = Client::new(&network.node("d1").http, &leaver);
    until("a depot has heard of it", || depot.stream("/api/v1/readings?sensor=t1").is_err());

    ["r1", "r2", "r3"].into_iter().for_each(|root| network.wipe(root));
    succeeded(restore(&network, &[]));
    (network, leaver)
}

#[test]
fn a_revocation_that_the_restored_root_missed_comes_back_from_the_hubs() {
    let (mut network, leaver) = restore_a_root_that_missed_a_revocation(&[]);
    network.restart("r1");
    network.await_ready("r1");
    assert_eq!(status_for(&network, &leaver), 401, "a revoked token works again");
}

#[test]
fn a_revocation_that_the_restored_root_missed_is_made_again_by_another() {
    let (mut network, leaver) = restore_a_root_that_missed_a_revocation(&[]);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    ["r1", "r2"].into_iter().for_each(|root| network.restart(root));
    network.await_ready("r1");
    until("the token is revoked again", || status_for(&network, &leaver) == 401);
}

#[test]
fn a_restored_root_that_may_have_missed_a_revocation_takes_no_token_until_another_node_is_heard() {
    let (mut network, leaver) = restore_a_root_that_missed_a_revocation(&[]);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    network.restart("r1");
    network.await_ready("r1");
    assert_eq!(refusal(Client::new(&network.node("r1").http, &leaver).get("/api/v1/tokens")), 503);
    network.restart("r2");
    assert_eq!(status_for(&network, &leaver), 401);
}

#[test]
fn a_restored_root_takes_no_token_on_the_word_of_a_hub_that_may_have_missed_its_revocation_too() {
    let (mut network, leaver) = restore_a_root_that_missed_a_revocation(&["h2"]);
    network.kill("h1");
    ["r1", "h2"].into_iter().for_each(|node| network.restart(node));
    let client = Client::new(&network.node("r1").http, &leaver);
    until("h2 has been heard", || {
        assert!(client.get("/api/v1/tokens").is_err(), "a revoked token works again");
        network.is_ready("h2")
    });
    assert_eq!(refusal(client.get("/api/v1/tokens")), 503);
    network.restart("h1");
    assert_eq!(status_for(&network, &leaver), 401, "a revoked token works again");
}

#[test]
fn a_revoked_token_does_not_work_though_most_roots_have_lost_their_history_and_the_first_hub_missed_it_too() {
    let (mut network, leaver) = restore_a_root_that_missed_a_revocation(&["h2"]);
    network.kill("h1");
    ["r2", "r3"].into_iter().for_each(|root| fs::remove_file(network.node(root).tls.join("history")).unwrap());
    ["r1", "r2", "r3", "h2"].into_iter().for_each(|node| network.restart(node));
    ["r1", "r2", "r3", "h2"].into_iter().for_each(|node| network.await_ready(node));
    assert_eq!(refusal(Client::new(&network.node("r1").http, &leaver).get("/api/v1/tokens")), 503);
    network.restart("h1");
    assert_eq!(status_for(&network, &leaver), 401, "a revoked token works again");
}

#[test]
fn a_second_restore_keeps_a_revocation_that_no_hub_has_heard_of_though_the_root_had_no_history() {
    let mut network = Network::start_without_vault();
    succeeded(network.cli("r1", &["backup", "saved"]));
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    for expected in [json!([]), json!([{"serial": 77}])] {
        network.wipe("r1");
        if expected == json!([]) {
            fs::remove_file(network.node("r1").tls.join("history")).unwrap();
        }
        succeeded(restore(&network, &["--trust-backup"]));
        network.restart("r1");
        assert_eq!(eventually("r1 answers", || network.api("r1").get("/api/v1/revocations").ok()), expected);
        until("it is revoked", || network.api("r1").post("/api/v1/revocations", &json!({"serial": 77})).is_ok());
    }
}

#[test]
fn a_restore_with_no_record_of_revocations_keeps_no_token_unless_it_is_told_to() {
    let mut network = Network::start_without_vault();
    let leaver = create_admin(&network, "leaver");
    succeeded(network.cli("r1", &["backup", "saved"]));
    for (option, status) in [(&["--trust-backup"][..], 200), (&["--new-admin-token", "new.token"], 401)] {
        network.wipe("r1");
        fs::remove_file(network.node("r1").tls.join("history")).unwrap();
        assert_refused(restore(&network, &[]), "Copy that file from another root");
        succeeded(restore(&network, option));
        network.restart("r1");
        network.await_ready("r1");
        assert_eq!(status_for(&network, &leaver), status);
        until("it has heard the hubs", || network.node("r1").tls.join("history").exists());
    }
    assert_eq!(status_for(&network, fs::read_to_string(network.path("new.token")).unwrap().trim()), 200);

    // The history now revokes every token of the backup, and has the new one.
    network.wipe("r1");
    succeeded(restore(&network, &[]));
    network.restart("r1");
    network.await_ready("r1");
    let new = fs::read_to_string(network.path("new.token")).unwrap();
    assert_eq!([&leaver, &network.token, new.trim()].map(|token| status_for(&network, token)), [401, 401, 200]);
}

#[test]
fn the_record_of_a_network_that_was_founded_anew_does_not_pass_for_the_backups() {
    let mut network = Network::start_without_vault();
    let leaver = create_admin(&network, "leaver");
    succeeded(network.cli("r1", &["backup", "saved"]));
    network.api("r1").delete("/api/v1/tokens/leaver").unwrap();
    let record = network.node("r1").tls.join("history");
    let found_anew = |network: &mut Network| {
        fs::remove_file(network.node("r1").tls.join("witness")).unwrap();
        network.restart("r1");
        network.await_ready("r1");
        create_admin(network, "newcomer");
        network.api("r1").delete("/api/v1/tokens/newcomer").unwrap();
        network.wipe("r1");
    };

    // A machine that has kept its history carries on with it.
    network.wipe("r1");
    found_anew(&mut network);
    succeeded(restore(&network, &[]));

    // So would this one, if it heard a hub.
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    network.wipe("r1");
    fs::remove_file(&record).unwrap();
    found_anew(&mut network);
    assert!(record.exists());
    assert_refused(restore(&network, &[]), "Copy that file from another root");
    succeeded(restore(&network, &["--new-admin-token", "new.token"]));
    network.restart("r1");
    network.await_ready("r1");
    assert_eq!(status_for(&network, &leaver), 401);
}

#[test]
fn a_machine_that_joined_after_the_backup_is_revoked_by_name_even_once_its_depot_is_retired() {
    let mut network = Network::start_without_vault();
    let join = |network: &Network, folder: &str| {
        let invitation = succeeded(network.cli("r1", &["invite", "d3"]));
        succeeded(network.cli("r1", &["join", invitation.trim(), "--dir", folder, "--timeout", "30s"]));
        Peer::from_folder(&network.path(folder).join("tls")).unwrap().serial
    };
    let first = join(&network, "first");
    succeeded(network.cli("r1", &["backup", "saved"]));
    let second = join(&network, "second");
    network.wipe("r1");
    succeeded(restore(&network, &[]));
    network.restart("r1");
    network.await_ready("r1");

    let revoke = || {
        eventually("r1 answers", || {
            let output = network.cli("r1", &["cert", "revoke", "--joined", "d3"]);
            let is_refused = String::from_utf8_lossy(&output.stderr).contains("no machine has joined");
            (output.status.success() || is_refused).then_some(output)
        })
    };
    let expected = format!("revoked serial {first}\nrevoked serial {second}\n");
    assert_eq!(succeeded(revoke()), expected);
    let fleet = network.path("smaller");
    fs::create_dir(&fleet).unwrap();
    write_fleet(&fleet);
    for file in ["depots.csv", "sensors.csv"].map(|name| fleet.join(name)) {
        let text = fs::read_to_string(&file).unwrap();
        fs::write(file, String::from_iter(text.split_inclusive('\n').filter(|line| !line.contains("d3")))).unwrap();
    }
    succeeded(network.cli("r1", &["fleet", "apply", "smaller", "--yes"]));
    assert_eq!(succeeded(revoke()), expected);
}
