//! Roots that are restored without a vault begin an epoch. This is how an operator sees that, and accepts it.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};

use super::rolling_forward::{accept_epoch, restore_with};
use crate::common::{Network, SENSORS, eventually, refusal, succeeded, until, write_fleet};

/// Every depot is covered past the backup. Also returns how far.
fn backed_up() -> (Network, i64) {
    let network = Network::start_without_vault();
    network.await_value("total", network.log("d3", "t3", 1.0));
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
fn answers_alone_wait_until_an_operator_lets_coverage_go_back() {
    let (mut network, covered) = backed_up();
    let version = network.snapshot().unwrap()["version"].as_u64();
    network.kill("d3");
    restore_with(&mut network, &[]);
    await_refusal(&network, "report again: d3.");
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
    assert!(alarm.contains("`tiertrack migrate --call-it-a-restore`"), "{alarm}");
    succeeded(network.cli("r1", &["migrate", "--call-it-a-restore"]));
    assert_eq!(first_answer_covers(&network, covered), [true, true, false]);
    assert!(network.snapshot().unwrap()["version"].as_u64() > version);
    let audit = network.api("r1").get("/api/v1/audit").unwrap().to_string();
    assert!(audit.contains("began an epoch") && audit.contains("accepted the epoch"), "{audit}");

    // One acceptance covers one epoch, even in a backup.
    succeeded(network.cli("r1", &["backup", "saved"]));
    restore_with(&mut network, &[]);
    await_refusal(&network, "an epoch has begun");
}

#[test]
fn a_migrated_backup_from_while_the_hubs_ran_begins_an_epoch() {
    let (mut network, covered) = backed_up();
    network.kill("d3");
    network.wipe("r1");
    let (data, tls) = (network.node("r1").data.to_str().unwrap(), network.node("r1").tls.to_str().unwrap());
    succeeded(network.cli("r1", &["migrate", "saved", "--name", "r1", "--data", data, "--tls", tls]));
    network.restart("r1");
    await_refusal(&network, "report again: d3.");
    network.restart("d3");
    await_refusal(&network, "Every depot has reported again");
    succeeded(network.cli("r1", &["migrate", "--call-it-a-restore"]));
    assert_eq!(first_answer_covers(&network, covered), [true; 3]);
}

#[test]
fn readings_count_and_excursions_are_listed_meanwhile_though_a_hub_is_away() {
    let (mut network, _) = backed_up();
    network.api("r1").put("/api/v1/rules/warm", &json!({"when": "value > 80", "for": "5s"})).unwrap();
    network.kill("h2");
    restore_with(&mut network, &[]);
    until("the excursion is listed", || {
        network.log("d3", "t3", 90.0);
        network.api("r1").get("/api/v1/excursions").is_ok_and(|list| list["excursions"][0]["sensor"] == "t3")
    });
    assert_eq!(refusal(network.api("r1").get("/api/v1/answers")), 503);
}

#[test]
fn an_old_disk_that_is_trusted_begins_an_epoch_that_undoes_no_change() {
    for options in [&["--no-sensors", "--no-vault"][..], &["--no-sensors"]] {
        let mut network = Network::start_with(write_fleet, options);
        network.await_value("total", network.log("d3", "t3", 1.0));
        network.kill("r1");
        let (data, image) = (network.node("r1").data.clone(), network.path("image"));
        assert!(Command::new("cp").arg("-a").args([&data, &image]).status().unwrap().success());
        network.restart("r1");
        let later = json!({"sql": "SELECT count(*) FROM latest", "within": 0});
        until("the query is put", || network.api("r1").put("/api/v1/queries/later", &later).is_ok());
        network.kill("r1");
        fs::remove_dir_all(&data).and_then(|()| fs::rename(&image, &data)).unwrap();
        network.empty_vault();
        network.node_mut("r1").command.push("--trust-disk".into());
        network.restart("r1");
        await_refusal(&network, "an epoch has begun");
        accept_epoch(&network);
        assert_eq!(network.await_value("later", network.log("d1", "t1", 1.0)), Some(2.0));
    }
}

#[test]
fn an_export_from_before_an_epoch_undoes_no_change_that_has_one_of_its_versions() {
    let (mut network, _) = backed_up();
    let history = network.node("r1").tls.join("history");
    let early = fs::read(&history).unwrap();
    for name in ["first", "second"] {
        let query = json!({"sql": "SELECT count(*) FROM latest", "within": 0});
        network.api("r1").put(&format!("/api/v1/queries/{name}"), &query).unwrap();
    }
    succeeded(network.cli("r1", &["fleet", "export", "export"]));
    network.kill("r1");
    fs::write(&history, early).unwrap();
    restore_with(&mut network, &["--let-coverage-go-back"]);
    fs::write(network.path("fleet/sensors.csv"), format!("{SENSORS}new,d3,temperature\n")).unwrap();
    until("the sensor is added", || {
        network.cli("r1", &["catalog", "give-up", "h1", "h2"]);
        network.cli("r1", &["fleet", "apply", "fleet", "--yes"]).status.success()
    });
    let said = network.cli("r1", &["fleet", "apply", "export", "--yes"]).stderr;
    assert!(String::from_utf8_lossy(&said).contains("nothing was changed: sensor new"), "{}", said.escape_ascii());
}

#[test]
fn an_export_with_a_renamed_column_undoes_no_later_change_of_a_text_in_it() {
    let network = Network::start_without_vault();
    let apply = |folder: &str| network.cli("r1", &["fleet", "apply", folder, "--yes"]);
    let edit = |folder: &str, old: &str, new: &str| {
        let file = network.path(folder).join("sensors.csv");
        fs::write(&file, fs::read_to_string(&file).unwrap().replacen(old, new, 1)).unwrap();
    };
    let rows = SENSORS.lines().zip(["owner"].into_iter().chain(std::iter::repeat("acme")));
    fs::write(
        network.path("fleet/sensors.csv"),
        String::from_iter(rows.map(|(row, owner)| format!("{row},{owner}\n"))),
    )
    .unwrap();
    succeeded(apply("fleet"));
    succeeded(network.cli("r1", &["fleet", "export", "export"]));
    edit("fleet", "acme", "bolt");
    succeeded(apply("fleet"));
    edit("export", "owner", "customer");
    assert!(String::from_utf8_lossy(&apply("export").stderr).contains("exported before changes"));
}
