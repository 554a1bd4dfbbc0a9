//! A root with no vault is restored from before some changes, or is founded anew, and gets them back from the catalog's history.

use std::fs;
use std::io::read_to_string;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::Path;

use serde_json::{Value, json};
use tiertrack::client::Client;

use crate::common::{Network, SENSORS, eventually, free_address, now, refusal, succeeded, until};

/// Makes these the only added sensors.
fn add(network: &Network, depot: &str, added: &[&str]) {
    let lines: String = added.iter().map(|name| format!("{name},{depot},temperature\n")).collect();
    fs::write(network.path("fleet/sensors.csv"), format!("{SENSORS}{lines}")).unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
}

/// The same for `d3`, and then waits until that depot knows the last of them.
fn apply(network: &Network, added: &[&str]) {
    add(network, "d3", added);
    let version = network.api("r1").get("/api/v1/catalog").unwrap()["version"].clone();
    network.await_source("d3", "knows the sensor", |source| source["fleet"] == version);
}

pub fn restore_with(network: &mut Network, options: &[&str]) {
    network.wipe("r1");
    let (data, tls) = (network.node("r1").data.to_str().unwrap(), network.node("r1").tls.to_str().unwrap());
    succeeded(
        network.cli("r1", &[&["restore", "saved", "--name", "r1", "--data", data, "--tls", tls], options].concat()),
    );
    network.restart("r1");
    network.await_ready("r1");
}

/// Stops a node, and leaves it with no history.
fn lose_history(network: &mut Network, node: &str) {
    network.kill(node);
    fs::remove_file(network.node(node).tls.join("history")).unwrap();
}

/// As on a new machine, which is given a hub's history.
fn restore(network: &mut Network) {
    network.kill("r1");
    let files = ["h1", "h2"].map(|hub| fs::read(network.node(hub).tls.join("history")).unwrap());
    fs::write(network.node("r1").tls.join("history"), files.iter().max_by_key(|it| it.len()).unwrap()).unwrap();
    restore_with(network, &["--let-coverage-go-back"]);
}

pub fn accept_epoch(network: &Network) {
    until("the epoch is accepted", || {
        network.api("r1").post("/api/v1/migration/restore", &json!({})).is_ok_and(|reply| reply["epoch"] == true)
    });
}

pub(super) fn awaited(network: &Network) -> Value {
    eventually("r1 answers", || network.api("r1").get("/api/v1/catalog").ok())["awaited"].take()
}

fn await_hubs(network: &Network) {
    until("every hub has been heard", || awaited(network) == json!([]));
}

/// Only the superuser can give files away, so for any other it shows nothing.
#[test]
fn what_the_superuser_restores_belongs_to_the_owner_of_the_roots_keys() {
    let mut network = Network::start_without_vault();
    succeeded(network.cli("r1", &["backup", "saved"]));
    let (data, tls) = (network.node("r1").data.clone(), network.node("r1").tls.clone());
    chown(&tls, Some(65_534), Some(65_534)).ok();
    restore_with(&mut network, &[]);
    let owner = |path: &Path| path.metadata().unwrap().uid();
    assert_eq!([data.join("group"), data.join("group/log.redb")].map(|path| owner(&path)), [owner(&tls); 2]);
}

fn readings_in_windows(network: &Network) -> f64 {
    let windows = network.api("r1").get("/api/v1/answers?query=readings&from=0").unwrap();
    windows["answers"][0]["rows"].as_array().unwrap().iter().map(|row| row["value"].as_f64().unwrap()).sum()
}

/// Makes a change of every kind. Returns a token that it made, and one that it revoked.
fn change_everything(network: &Network) -> [String; 2] {
    let root = network.api("r1");
    root.put(
        "/api/v1/queries/hottest",
        &json!({"sql": "SELECT max(value) FROM readings", "every": "10s", "within": 0}),
    )
    .unwrap();
    root.delete("/api/v1/queries/warm_units").unwrap();
    root.put("/api/v1/rules/warm", &json!({"when": "value > 80", "for": "5s"})).unwrap();
    let made =
        ["stayer", "leaver"].map(|name| root.post("/api/v1/tokens", &json!({"name": name, "role": "view"})).unwrap());
    root.delete("/api/v1/tokens/leaver").unwrap();
    root.post("/api/v1/revocations", &json!({"serial": 77})).unwrap();
    apply(network, &["t4"]);
    made.map(|made| made["token"].as_str().unwrap().to_owned())
}

fn catalog(network: &Network) -> [Value; 5] {
    ["catalog", "queries", "rules", "tokens", "revocations"]
        .map(|part| eventually("r1 answers", || network.api("r1").get(&format!("/api/v1/{part}")).ok()))
}

/// Changes everything after a backup, has the root `go_back`, and demands that nothing is undone.
fn loses_no_change(go_back: impl FnOnce(&mut Network)) {
    let mut network = Network::start_without_vault();
    network.await_value("total", network.log("d3", "t3", 1.0));
    succeeded(network.cli("r1", &["backup", "saved"]));
    let (tokens, before) = (change_everything(&network), catalog(&network));
    assert_eq!(network.await_value("total", network.log("d3", "t4", 50.0)), Some(51.0));

    go_back(&mut network);
    let mut after = catalog(&network);
    // The epoch is in the history too.
    after[0]["changes"] = before[0]["changes"].clone();
    assert_eq!(after, before);
    let [stayer, leaver] = tokens.map(|token| Client::new(&network.node("r1").http, &token).get("/api/v1/queries"));
    assert_eq!((stayer.is_ok(), refusal(leaver)), (true, 401));
    assert_eq!(network.await_value("total", network.log("d3", "t3", 2.0)), Some(52.0));
    assert_eq!(network.await_source("d3", "is listed", |_| true)["readings"], 3);
}

fn empty_the_hubs(network: &mut Network) {
    network.kill("r1");
    ["h1", "h2"].into_iter().for_each(|hub| lose_history(network, hub));
    ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
}

fn found_anew(network: &mut Network) {
    network.wipe("r1");
    fs::remove_file(network.node("r1").tls.join("witness")).unwrap();
    network.restart("r1");
    network.await_ready("r1");
}

#[test]
fn a_restore_undoes_no_change_that_the_root_itself_holds() {
    loses_no_change(|network| {
        empty_the_hubs(network);
        restore_with(network, &["--let-coverage-go-back"]);
    });
}

/// These are the steps of the control room's guide.
#[test]
fn a_hub_that_has_more_is_named_and_a_restore_with_its_history_undoes_no_change() {
    loses_no_change(|network| {
        network.kill("r1");
        lose_history(network, "h1");
        network.wipe("h2");
        ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
        lose_history(network, "r1");
        restore_with(network, &["--trust-backup"]);
        until("h2 is named", || awaited(network) == json!([{"hub": "h2", "differs": true}]));
        assert_eq!(refusal(network.api("r1").delete("/api/v1/queries/total")), 503);
        assert!(succeeded(network.cli("r1", &["catalog", "status"])).contains("h2, which has more of the history"));
        assert_eq!(refusal(network.api("r1").post("/api/v1/catalog/gone", &json!({"hubs": ["h2", "h9"]}))), 400);

        network.kill("r1");
        fs::copy(network.node("h2").tls.join("history"), network.node("r1").tls.join("history")).unwrap();
        restore_with(network, &["--let-coverage-go-back"]);
        // It has been given the history of the roots in between.
        until("h1 is named", || awaited(network) == json!([{"hub": "h1", "differs": true}]));
        succeeded(network.cli("r1", &["catalog", "give-up", "h1"]));
    });
}

#[test]
fn a_root_that_is_founded_anew_takes_up_its_own_history() {
    loses_no_change(|network| {
        empty_the_hubs(network);
        found_anew(network);
        accept_epoch(network);
    });
}

#[test]
fn a_root_that_is_founded_anew_on_a_new_machine_is_shown_the_earlier_founding_and_takes_up_a_hubs_history() {
    loses_no_change(|network| {
        lose_history(network, "r1");
        found_anew(network);
        until("both hubs are named", || awaited(network).as_array().unwrap().len() == 2);
        assert_eq!(refusal(network.api("r1").get("/api/v1/answers")), 503);
        network.kill("r1");
        fs::copy(network.node("h2").tls.join("history"), network.node("r1").tls.join("history")).unwrap();
        found_anew(network);
        accept_epoch(network);
    });
}

#[test]
fn a_sensor_that_is_added_after_a_restore_inherits_no_readings_of_an_earlier_one() {
    let mut network = Network::start_without_vault();
    network.await_value("total", network.log("d3", "t3", 1.0));
    succeeded(network.cli("r1", &["backup", "saved"]));
    apply(&network, &["t4"]);
    assert_eq!(network.await_value("total", network.log("d3", "t4", 50.0)), Some(51.0));

    restore(&mut network);
    assert_eq!(network.await_value("total", network.log("d3", "t3", 2.0)), Some(52.0));
    network.restart("d3");
    network.await_ready("d3");
    await_hubs(&network);
    apply(&network, &["t5"]);
    assert_eq!(network.await_value("total", network.log("d3", "t3", 3.0)), Some(3.0));
    network.await_source("d3", "has never heard t5", |source| source["silent"].get("t5") == Some(&Value::Null));
    assert_eq!(network.await_value("total", network.log("d3", "t5", 400.0)), Some(403.0));

    apply(&network, &["t5", "t4"]);
    // It is brought back, so it starts afresh, and what it logged before has counted in its windows.
    assert_eq!(network.await_value("total", network.log("d3", "t3", 4.0)), Some(404.0));
    network.await_source("d3", "has not heard t4 since", |source| source["silent"].get("t4") == Some(&Value::Null));
    assert_eq!(readings_in_windows(&network), 6.0);
    assert_eq!(network.await_value("total", network.log("d3", "t4", 40.0)), Some(444.0));
    let root = network.api("r1");
    let units = root.get("/api/v1/units?query=total").unwrap();
    assert_eq!([0, 1, 2].map(|place| &units["units"][place]["sensor"]), ["t5", "t4", "t3"]);
    let history =
        root.get(&format!("/api/v1/history?sensor=t4&from={}&to={}&points=1", now() - 3_600_000, now())).unwrap();
    assert_eq!(history["points"][0]["max"], 50.0);
    let log = read_to_string(network.api("d3").stream("/api/v1/readings?sensor=t4").unwrap()).unwrap();
    assert!(log.lines().count() == 3 && log.contains(",50\n") && log.ends_with(",40\n"), "{log}");
}

#[test]
fn a_newer_sensor_misses_no_window_though_the_hubs_are_away_at_the_restore() {
    let mut network = Network::start_without_vault();
    network.await_value("total", network.log("d3", "t3", 1.0));
    succeeded(network.cli("r1", &["backup", "saved"]));
    apply(&network, &["t4"]);
    network.await_value("total", network.log("d3", "t4", 50.0));

    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    restore_with(&mut network, &["--let-coverage-go-back"]);
    let logged_at = network.log("d3", "t4", 60.0);
    ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
    assert_eq!(network.await_value("total", logged_at), Some(61.0));
    assert_eq!(readings_in_windows(&network), 3.0);
    await_hubs(&network);
}

/// The root takes what `d1` says that it had from the dead hub's part, which `d2` keeps alive.
#[test]
fn a_sensor_from_after_the_backup_is_subtracted_once_when_its_depot_moves() {
    let mut network = Network::start_without_vault();
    network.log("d2", "t2", 10.0);
    network.await_value("total", network.log("d1", "t1", 1.0));
    succeeded(network.cli("r1", &["backup", "saved"]));
    add(&network, "d1", &["t4"]);
    network.await_source("d1", "knows the sensor", |source| source["fleet"] != 0);
    assert_eq!(network.await_value("total", network.log("d1", "t4", 50.0)), Some(61.0));

    restore(&mut network);
    assert_eq!(network.await_value("total", network.log("d1", "t1", 2.0)), Some(62.0));
    network.await_snapshot("d1 and d2 are at home", |all| [0, 1].iter().all(|&no| all["sources"][no]["hub"] == "h1"));
    ["d2", "h1"].into_iter().for_each(|node| network.kill(node));
    network.await_source("d1", "has moved", |source| source["hub"] == "h2");
    let logged_at = network.log("d1", "t4", 60.0);
    network.await_source("d1", "is covered", |source| source["covered_to"].as_i64() >= Some(logged_at));
    assert_eq!(network.await_value("total", 0), Some(72.0));
}

#[test]
fn a_sensors_history_is_asked_of_the_depot_that_it_moved_to_before_a_restore() {
    let mut network = Network::start_without_vault();
    add(&network, "d1", &["t4"]);
    network.await_source("d1", "knows the sensor", |source| source["fleet"] != 0);
    succeeded(network.cli("r1", &["backup", "saved"]));
    apply(&network, &["t4"]);
    network.log("d3", "t3", 50.0);

    restore(&mut network);
    network.await_value("total", network.log("d3", "t3", 1.0));
    let history = network.api("r1").get(&format!("/api/v1/history?sensor=t4&from={}", now() - 60_000)).unwrap();
    assert_eq!(history["depot"], "d3");
}

fn is_held(network: &Network) -> bool {
    let alarms = eventually("r1 lists the alarms", || network.api("r1").get("/api/v1/alarms").ok());
    alarms["active"].as_array().unwrap().iter().any(|it| it["kind"] == "held" && it["depot"] == "d3")
}

/// Restores the root with no copy of the changes since its backup.
fn hold(network: &mut Network) {
    network.kill("r1");
    ["h1", "h2"].into_iter().for_each(|hub| lose_history(network, hub));
    network.restart("h2");
    lose_history(network, "r1");
    restore_with(network, &["--trust-backup", "--let-coverage-go-back"]);

    until("d3 is held", || is_held(network));
    network.restart("h1");
}

/// Its last steps are those of the operations guide.
#[test]
fn a_held_depots_remedy_keeps_its_notes_and_the_readings_of_sensors_that_have_left() {
    let mut network = Network::start_without_vault();
    network.api("r1").put("/api/v1/rules/warm", &json!({"when": "value > 80", "for": "5s"})).unwrap();
    apply(&network, &["gone", "van"]);
    succeeded(network.cli("r1", &["backup", "saved"]));
    apply(&network, &["gone", "van", "t4"]);
    hold(&mut network);

    let send = |readings: &[(&str, i64, i64)]| {
        let batch = Vec::from_iter(readings.iter().map(|it| json!({"sensor": it.0, "time": it.1, "value": it.2})));
        assert_eq!(network.api("d3").post("/api/v1/readings", &json!(batch)).unwrap()["accepted"], readings.len());
    };
    let start = now() - 6000;
    send(&[("t4", start, 90), ("t4", start + 6000, 90), ("gone", start + 6000, 1), ("van", start + 6000, 1)]);
    send(&[("t4", start + 3000, 90), ("gone", start, 1)]);
    let listed =
        |network: &Network, node| network.api(node).get("/api/v1/excursions").unwrap()["excursions"][0].clone();
    let id = eventually("d3 lists the run", || listed(&network, "d3")["id"].as_str().map(String::from));
    network.api("d3").post(&format!("/api/v1/excursions/{id}/acknowledge"), &json!({"note": "door shut"})).unwrap();

    fs::write(
        network.path("fleet/sensors.csv"),
        format!("{SENSORS}t5,d3,door\nt4,d3,temperature\nvan,d1,temperature\n"),
    )
    .unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    send(&[("van", now() + 5000, 1)]);
    let from = network.await_source("d3", "is listed", |_| true)["covered_to"].to_string();
    network.kill("d3");
    let (data, aside) = (network.node("d3").data.clone(), network.path("aside"));
    let dump = succeeded(network.cli("r1", &["log", "dump", data.to_str().unwrap(), "--from", &from]));
    fs::write(network.path("held.csv"), dump).unwrap();
    fs::rename(&data, &aside).and_then(|()| fs::create_dir(&data)).unwrap();
    fs::copy(aside.join("excursions"), data.join("excursions")).unwrap();
    network.restart("d3");
    network.await_source("d3", "is current", |source| source["stale"] == false);
    succeeded(network.cli("d3", &["log", "send", "held.csv"]));
    succeeded(network.cli("r1", &["pending", "accept", "d3", "--sensor", "gone"]));

    network.await_source("d1", "has the van's readings", |source| source["readings"] == 2);
    network.await_source("d3", "has the rest", |source| source["readings"] == 5);
    until("the roots have the note", || listed(&network, "r1")["acknowledged"]["note"] == "door shut");
    until("each is in a window", || readings_in_windows(&network) == 7.0);
}

/// Its last steps are those of the operations guide.
#[test]
fn a_depot_whose_sensor_is_in_no_history_is_held_and_then_counts_every_reading_once() {
    let mut network = Network::start_without_vault();
    network.await_value("total", network.log("d3", "t3", 1.0));
    succeeded(network.cli("r1", &["backup", "saved"]));
    apply(&network, &["t4"]);
    network.await_value("total", network.log("d3", "t4", 50.0));
    hold(&mut network);
    // The first gets the number that t4 has in the depot's log, and in its hub's copy.
    add(&network, "d3", &["t5", "t4"]);
    network.log("d3", "t4", 60.0);
    let logged_at = network.log("d1", "t1", 100.0);
    network.await_source("d1", "is covered", |source| source["covered_to"].as_i64() >= Some(logged_at));
    let source = network.await_source("d3", "is listed", |_| true);
    assert_eq!((&source["stale"], &source["readings"], is_held(&network)), (&json!(true), &json!(1), true));

    network.kill("d3");
    let dump = succeeded(network.cli("r1", &["log", "dump", network.node("d3").data.to_str().unwrap()]));
    network.wipe("d3");
    network.restart("d3");
    network.await_source("d3", "is current", |source| source["stale"] == false);
    fs::write(network.path("d3.csv"), dump).unwrap();
    for counts in ["2 accepted, 1 duplicate", "0 accepted, 3 duplicate"] {
        assert_eq!(
            succeeded(network.cli("d3", &["log", "send", "d3.csv"])),
            format!("{counts}, 0 pending, 0 rejected\n")
        );
    }
    assert_eq!(network.await_value("total", network.log("d3", "t3", 2.0)), Some(162.0));
    assert_eq!(readings_in_windows(&network), 5.0);
    until("the alarm has ended", || !is_held(&network));
}

/// These are the steps of the control room's guide.
#[test]
fn a_deleted_querys_windows_are_read_from_a_backup_by_a_root_that_no_hub_knows() {
    let mut network = Network::start_without_vault();
    network.log("d3", "t3", 1.0);
    let export =
        |network: &Network| String::from_utf8(network.cli("r1", &["export", "windows", "readings"]).stdout).unwrap();
    let windows = eventually("its window has settled", || Some(export(&network)).filter(|it| it.contains(",1,")));
    succeeded(network.cli("r1", &["backup", "saved"]));
    network.api("r1").delete("/api/v1/queries/readings").unwrap();

    let listen = network.node("r1").listen.clone().unwrap();
    network
        .node_mut("r1")
        .command
        .iter_mut()
        .filter(|it| **it == listen)
        .for_each(|it| *it = free_address().to_string());
    lose_history(&mut network, "r1");
    restore_with(&mut network, &["--trust-backup", "--let-coverage-go-back"]);
    let again = succeeded(network.cli("r1", &["export", "windows", "readings"]));
    assert!(again.contains(windows.lines().find(|line| line.contains(",1,")).unwrap()), "{again}, and not {windows}");
}
