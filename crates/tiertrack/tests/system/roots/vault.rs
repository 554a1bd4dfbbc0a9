//! Every root is lost, and the vault brings them back. Or the vault fails, and they go on without it.

mod stores;
mod vouching;

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::{Value, json};

use super::watch::Watch;
use super::{ROOTS, start};
use crate::common::{Flow, Network, RUNTIME, Relay, S3, eventually, free_address, now, succeeded, until, write_fleet};

const PROMISED: Duration = Duration::from_secs(30);

pub fn await_vault(network: &Network, root: &str, standing: &str) -> Value {
    eventually(&format!("the vault is {standing}"), || {
        network.api(root).get("/api/v1/status").ok().filter(|status| status["vault"] == standing)
    })
}

fn await_alarm(network: &Network, stands: bool) {
    until("the alarm `vault` has changed", || {
        let has = |alarms: Value| alarms["active"].as_array().unwrap().iter().any(|it| it["kind"] == "vault");
        network.api("r1").get("/api/v1/alarms").is_ok_and(|alarms| has(alarms) == stands)
    });
}

fn await_refusal(network: &Network, words: &str) {
    until(&format!("r1 says {words:?}"), || {
        network.api("r1").get("/api/v1/answers").expect_err("it answers").to_string().contains(words)
    });
}

fn roots_of(network: &Network) -> Vec<&'static str> {
    ROOTS.into_iter().filter(|root| network.nodes.iter().any(|node| node.name == *root)).collect()
}

/// Nothing is left of them but their keys.
fn destroy_roots(network: &mut Network) {
    roots_of(network).into_iter().for_each(|root| network.kill(root));
    for root in roots_of(network) {
        network.wipe(root);
        ["witness", "history"].into_iter().for_each(|file| drop(fs::remove_file(network.node(root).tls.join(file))));
    }
}

fn restore(network: &Network, options: &[&str]) {
    let (data, tls) = (network.node("r1").data.to_str().unwrap(), network.node("r1").tls.to_str().unwrap());
    let args = [&["restore", "saved", "--name", "r1", "--data", data, "--tls", tls], options].concat();
    succeeded(network.cli("r1", &args));
}

fn start_roots(network: &mut Network) {
    roots_of(network).into_iter().for_each(|root| network.restart(root));
}

fn objects(network: &Network, folder: &str) -> Vec<PathBuf> {
    let files = fs::read_dir(network.path("network/vault").join(folder)).unwrap().map(|it| it.unwrap().path());
    let mut files = Vec::from_iter(files.filter(|it| !it.to_string_lossy().contains('#')));
    files.sort();
    files
}

/// What must stand, whichever roots are asked.
fn lasting(network: &Network) -> [Value; 5] {
    ["queries", "rules", "tokens", "revocations", "excursions"].map(|part| {
        let mut all = eventually("r1 answers", || network.api("r1").get(&format!("/api/v1/{part}")).ok());
        if part == "excursions" { all["excursions"].take() } else { all }
    })
}

/// Makes an excursion that is over, with a note, and a change of each kind.
fn change_everything(network: &Network) {
    let root = network.api("r1");
    root.put("/api/v1/rules/open", &json!({"when": "kind = 'door' AND value = 1", "for": "5s"})).unwrap();
    root.put("/api/v1/queries/top", &json!({"sql": "SELECT max(value) FROM latest", "within": 0})).unwrap();
    root.post("/api/v1/tokens", &json!({"name": "newcomer", "role": "view"})).unwrap();
    root.post("/api/v1/revocations", &json!({"serial": 77})).unwrap();
    let newest = || network.api("r1").get("/api/v1/excursions").unwrap()["excursions"][0].clone();
    let id = eventually("the door is listed", || {
        network.log("d3", "door3", 1.0);
        newest()["id"].as_str().map(String::from)
    });
    network.log("d3", "door3", 0.0);
    until("it has ended", || newest()["end"].is_i64());
    root.post(&format!("/api/v1/excursions/{id}/acknowledge"), &json!({"note": "shut it"})).unwrap();
}

#[test]
fn restored_or_founded_anew_under_load_the_roots_take_nothing_back() {
    let mut network = start();
    succeeded(network.cli("r1", &["backup", "saved"]));
    let watch = Watch::start(&network);
    for has_backup in [true, false] {
        watch.await_progress(&ROOTS);
        await_vault(&network, "r1", "whole");
        destroy_roots(&mut network);
        if has_backup {
            restore(&network, &["--trust-backup", "--let-coverage-go-back"]);
        }
        start_roots(&mut network);
    }
    watch.await_progress(&ROOTS);
    watch.finish(&network);
}

#[test]
fn two_roots_take_nothing_back_when_each_reboots_while_the_third_is_down() {
    let mut network = start();
    let watch = Watch::start(&network);
    watch.await_progress(&ROOTS);
    await_vault(&network, "r1", "whole");
    network.kill("r3");
    for (root, other) in [("r1", "r2"), ("r2", "r1")] {
        until("the other holds its pledge", || network.metrics(other).contains("root_holds_pledge 1"));
        network.kill(root);
        fs::remove_file(network.node(root).tls.join("witness")).unwrap();
        network.restart(root);
        watch.await_progress(&["r1", "r2"]);
    }
    network.restart("r3");
    watch.await_progress(&ROOTS);
    watch.finish(&network);
}

fn loses_nothing_and_awaits_no_depot(mut network: Network) {
    succeeded(network.cli("r1", &["backup", "saved"]));
    change_everything(&network);
    let (before, shown) = (lasting(&network), network.snapshot().unwrap());
    await_vault(&network, "r1", "whole");
    network.kill("d3");
    destroy_roots(&mut network);
    restore(&network, &["--new-admin-token", "new.token", "--trust-backup"]);
    start_roots(&mut network);

    let began = Instant::now();
    let first = network.await_snapshot("the roots answer", |_| true);
    assert!(began.elapsed() < PROMISED && first["version"].as_u64() > shown["version"].as_u64());
    assert!(first["sources"][2]["covered_to"].as_i64() >= shown["sources"][2]["covered_to"].as_i64());
    network.token = fs::read_to_string(network.path("new.token")).unwrap().trim().into();
    let mut after = lasting(&network);
    after[2]["tokens"]
        .as_array_mut()
        .unwrap()
        .retain(|token| !token["name"].as_str().unwrap().starts_with("restored-"));
    assert_eq!(after, before);
    await_vault(&network, "r1", "whole");
}

#[test]
fn every_change_note_and_id_stands_and_no_depot_is_awaited() {
    loses_nothing_and_awaits_no_depot(Network::start());
}

/// With the vault at this endpoint, and keys that only the root has.
fn start_at(s3: &S3, endpoint: String) -> Network {
    let mut network = Network::start_without_vault();
    let settings = s3.environment().map(|(name, value)| format!("{name}={value}"));
    let command = &mut network.node_mut("r1").command;
    command.splice(..0, ["env".to_owned()].into_iter().chain(settings).chain([format!("AWS_ENDPOINT_URL={endpoint}")]));
    command.extend(["--vault".into(), S3::URL.into()]);
    network.restart("r1");
    network
}

#[test]
fn the_same_holds_on_s3_with_minio() {
    let s3 = S3::start_minio();
    let network = start_at(&s3, format!("http://{}", s3.address));
    await_vault(&network, "r1", "whole");
    loses_nothing_and_awaits_no_depot(network);
}

#[test]
fn a_store_that_overwrites_is_refused_at_the_start_with_rclone() {
    let (s3, mut network) = (S3::start(), Network::start_without_vault());
    network.kill("r1");
    let command = &network.node("r1").command;
    let mut root = Command::new("timeout");
    let output = root.arg("60").args(command).args(["--vault", S3::URL]).envs(s3.environment()).output().unwrap();
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("overwrites an object") && output.status.code() == Some(1)
    );
}

/// Fails if a depot turns stale before `has_ended`.
fn stays_current(network: &Network, mut has_ended: impl FnMut() -> bool) {
    until("it has ended", || {
        let answers = network.api("r1").get("/api/v1/answers").unwrap();
        assert!(answers["sources"].as_array().unwrap().iter().all(|it| it["stale"] == false), "{answers}");
        has_ended()
    });
}

fn is(network: &Network, standing: &str) -> bool {
    network.api("r1").get("/api/v1/status").unwrap()["vault"] == standing
}

#[test]
fn a_store_that_hangs_makes_no_depot_stale_and_is_whole_after_its_return_with_minio() {
    let s3 = S3::start_minio();
    let relay = {
        let _runtime = RUNTIME.enter();
        Relay::open(s3.address.clone()).unwrap()
    };
    let network = start_at(&s3, format!("http://{}", relay.address()));
    await_vault(&network, "r1", "whole");
    network.await_value("total", now());
    relay.set(Flow::Stalled);
    stays_current(&network, || is(&network, "behind"));
    await_alarm(&network, true);
    relay.set(Flow::Open);
    stays_current(&network, || is(&network, "whole"));
    await_alarm(&network, false);
}

/// Answers every request as a proxy might whose store is down: with 200, a tag, and nothing else.
fn say_yes_to_everything() -> String {
    let listener = TcpListener::bind(free_address()).unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let mut request = BufReader::new(&stream);
            let head = Vec::from_iter(request.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
            let length = head.iter().find_map(|it| it.to_lowercase().strip_prefix("content-length: ")?.parse().ok());
            request.read_exact(&mut vec![0; length.unwrap_or(0)]).ok();
            (&stream)
                .write_all(b"HTTP/1.1 200 OK\r\nETag: \"1\"\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
                .ok();
        }
    });
    endpoint
}

#[test]
fn a_proxy_that_says_yes_to_everything_is_never_taken_for_a_whole_vault() {
    let mut network = Network::start_without_vault();
    let settings = [format!("AWS_ENDPOINT_URL={}", say_yes_to_everything()), "AWS_ACCESS_KEY_ID=a".into()];
    let command = &mut network.node_mut("r1").command;
    command.splice(..0, ["env".to_owned(), "AWS_SECRET_ACCESS_KEY=b".into()].into_iter().chain(settings));
    command.extend(["--vault".into(), S3::URL.into()]);
    network.restart("r1");
    until("the vault has failed", || {
        let status = network.api("r1").get("/api/v1/status").unwrap_or_default();
        assert_ne!(status["vault"], "whole");
        status["vault_failure"].is_string()
    });
    network.await_value("total", network.log("d1", "t1", 1.0));
}

#[test]
fn a_folder_that_is_away_is_not_made_again_and_restored_roots_wait_for_it() {
    let mut network = Network::start();
    let (vault, away) = (network.path("network/vault"), network.path("away"));
    succeeded(network.cli("r1", &["backup", "saved"]));
    await_vault(&network, "r1", "whole");
    network.await_value("total", now());
    fs::rename(&vault, &away).unwrap();
    stays_current(&network, || is(&network, "behind"));
    assert!(succeeded(network.cli("r1", &["status"])).contains("vault is not a folder"));
    fs::rename(&away, &vault).unwrap();
    await_vault(&network, "r1", "whole");

    network.await_value("total", network.log("d1", "t1", 7.0));
    destroy_roots(&mut network);
    fs::rename(&vault, &away).unwrap();
    restore(&network, &["--trust-backup"]);
    start_roots(&mut network);
    await_refusal(&network, "cannot load the vault at file://");
    network.kill("d1");
    fs::rename(&away, &vault).unwrap();
    assert_eq!(network.await_value("total", 0), Some(7.0));
}

#[test]
fn a_damaged_or_missing_object_is_named_and_waited_for() {
    let mut network = Network::start();
    await_vault(&network, "r1", "whole");
    network.await_value("total", network.log("d1", "t1", 7.0));
    until("the log is longer", || objects(&network, "log").len() > 12);
    destroy_roots(&mut network);
    let object = objects(&network, "log").into_iter().nth_back(6).unwrap();
    let (name, bytes) = (object.file_name().unwrap().to_str().unwrap(), fs::read(&object).unwrap());
    fs::write(&object, &bytes[..bytes.len() - 1]).unwrap();
    start_roots(&mut network);
    await_refusal(&network, &format!("{name} is damaged"));
    fs::remove_file(&object).unwrap();
    await_refusal(&network, &format!("{name} is missing"));
    network.kill("d1");
    fs::write(&object, bytes).unwrap();
    assert_eq!(network.await_value("total", 0), Some(7.0));
}

#[test]
fn a_vault_that_failed_before_the_roots_did_is_not_taken_for_whole() {
    let mut network = Network::start();
    let (vault, away) = (network.path("network/vault"), network.path("away"));
    await_vault(&network, "r1", "whole");
    network.await_value("total", now());
    fs::rename(&vault, &away).unwrap();
    await_vault(&network, "r1", "behind");
    network.await_value("total", network.log("d3", "t3", 7.0));
    network.kill("d3");
    destroy_roots(&mut network);
    fs::rename(&away, &vault).unwrap();
    start_roots(&mut network);
    await_refusal(&network, "--call-it-a-restore");
    assert!(network.api("r1").get("/api/v1/audit").unwrap().to_string().contains("began an epoch"));
}

#[test]
fn a_clean_stop_leaves_the_last_state_in_the_vault() {
    let mut network = Network::start();
    await_vault(&network, "r1", "whole");
    network.await_value("total", network.log("d1", "t1", 7.0));
    network.down(Signal::TERM);
    let state = objects(&network, "state").pop().unwrap().file_name().unwrap().to_owned();
    let later = objects(&network, "log").into_iter().filter(|it| it.file_name().unwrap() > &*state).count();
    assert!(later <= 3, "{later} objects are at or after {state:?}");
}

#[test]
fn up_writes_the_vault_in_nodes_json_and_keeps_it_from_the_archive() {
    let network = Network::start_with(write_fleet, &["--no-sensors"]);
    let vault = network.folder().network().unwrap().unwrap().vault.unwrap();
    assert_eq!(vault, format!("file://{}", network.path("network/vault").display()));
    let options = ["--archive", "s3://bucket/all", "--vault", "s3://bucket/all/vault"];
    let refused = network.cli("r1", &[&["up", "--fleet", "fleet", "--data", "other"], &options[..]].concat());
    assert!(String::from_utf8_lossy(&refused.stderr).contains("one within the other"));
}
