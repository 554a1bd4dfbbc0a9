//! `report`, `record` and a history claim no more than a real network's archive has.

mod moves;

use std::fs;
use std::process::Command;

use serde_json::{Value, json};

use crate::archive::{QUICK, await_past, with_archive};
use crate::common::{DEPOTS, Flow, Network, SENSORS, eventually, now, succeeded, write_fleet};
use crate::corrections::{applied, await_fleet, send};
use crate::fleet_changes::without;
use crate::roots::rolling_forward::accept_epoch;

const MINUTE: i64 = 60_000;

/// Logs 4 °C now, and waits until that is archived. Returns its time and its log time.
fn archived(network: &Network, depot: &str, sensor: &str) -> (i64, i64) {
    let time = now();
    let logged_at = send(network, depot, sensor, time, 4.0)["logged_at"].as_i64().unwrap();
    await_past(network, depot, "archived_to", logged_at.max(time));
    (time, logged_at)
}

/// The report's words, without its markup. Readings may be an hour apart.
fn report(network: &Network, sensor: &str, from: i64, to: i64) -> String {
    let (from, to) = (from.to_string(), to.to_string());
    let args = ["report", "--sensor", sensor, "--max", "8", "--gap", "1h", "--from", &from, "--to", &to];
    let page = succeeded(with_archive(network, &args));
    let words = page.split('<').filter_map(|part| part.split_once('>')).flat_map(|it| it.1.split_whitespace());
    words.collect::<Vec<_>>().join(" ")
}

/// What `record` says on standard error.
fn remarks(network: &Network, sensor: &str, from: i64, to: i64) -> String {
    let output = with_archive(network, &["record", sensor, "--from", &from.to_string(), "--to", &to.to_string()]);
    String::from_utf8(output.stderr).unwrap()
}

fn history(network: &Network, sensor: &str, from: i64, to: i64) -> Value {
    let path = format!("/api/v1/history?sensor={sensor}&from={from}&to={to}");
    eventually("the depot answers", || network.api("r1").get(&path).ok().filter(|it| it["unreachable"] == json!([])))
}

#[test]
fn a_report_counts_the_reading_that_stood_as_its_period_began() {
    let network = Network::start_with(write_fleet, &QUICK);
    let start = now() - 120 * MINUTE;
    send(&network, "d1", "t1", start - 1000, 14.0);
    let logged_at = send(&network, "d1", "t1", start + 50 * MINUTE, 4.0)["logged_at"].as_i64().unwrap();
    await_past(&network, "d1", "archived_to", logged_at);
    let text = report(&network, "t1", start, start + 60 * MINUTE);
    assert!(text.contains("Time above 8 50 min") && text.contains("Greatest 14") && text.contains("100.00%"), "{text}");
}

#[test]
fn a_report_names_the_readings_that_the_depot_rejected() {
    let fleet = |folder: &std::path::Path| {
        write_fleet(folder);
        let sensors = fs::read_to_string(folder.join("sensors.csv")).unwrap();
        let limited =
            sensors.lines().zip(0..).map(|(line, no)| format!("{line},{}\n", if no == 0 { "valid_max" } else { "10" }));
        fs::write(folder.join("sensors.csv"), String::from_iter(limited)).unwrap();
    };
    let (network, start) = (Network::start_with(fleet, &QUICK), now() - 180 * MINUTE);
    send(&network, "d1", "t1", start, 4.0);
    let warm = (1..=15).map(|no| json!({"sensor": "t1", "time": start + no * 5 * MINUTE, "value": 13 + no % 2}));
    let receipt = network.api("d1").post("/api/v1/readings", &Value::from_iter(warm)).unwrap();
    assert_eq!(receipt["rejected"].as_array().unwrap().len(), 15);
    send(&network, "d1", "t1", start + 120 * MINUTE, 4.0);
    await_past(&network, "d1", "archived_to", now() + 5000);
    let text = report(&network, "t1", start, start + 120 * MINUTE);
    for expected in ["The depot rejected readings of that time", "no figure above: 15", "15 13 to 14 values outside"] {
        assert!(text.contains(expected), "{expected} is not in {text}");
    }
}

#[test]
fn what_a_lost_disk_logged_during_an_outage_is_shown_as_lost() {
    let mut network = Network::start_with(write_fleet, &QUICK);
    let relays = network.relay("d1", ["h1", "h2"]);
    let (first, _) = archived(&network, "d1", "t1");
    relays.iter().for_each(|relay| relay.set(Flow::Cut));
    // By then its last report is well before the reading.
    network.await_source("d1", "is stale", |source| source["stale"] == true);
    let warm = now();
    assert_eq!(send(&network, "d1", "t1", warm, 25.0)["accepted"], 1);
    network.wipe("d1");
    relays.iter().for_each(|relay| relay.set(Flow::Open));
    network.restart("d1");
    network.await_ready("d1");
    await_past(&network, "d1", "covered_to", warm + 1000);
    let (last, _) = archived(&network, "d1", "t1");

    let text = report(&network, "t1", first, last);
    assert!(text.contains("log was lost") && !text.contains("100.00%") && !text.contains("logged nothing"), "{text}");
    assert!(remarks(&network, "t1", warm, warm).contains("was lost"));
    assert_eq!(history(&network, "t1", warm, warm + 1)["incomplete"], true);
    assert_eq!(history(&network, "t1", first, last)["incomplete"], true);
    assert_eq!(history(&network, "t1", first - MINUTE, first)["incomplete"], Value::Null);
}

/// A root that loses its disk then knows of no coverage.
fn without_vault() -> Network {
    Network::start_with(write_fleet, &[&QUICK[..], &["--no-vault"]].concat())
}

/// The second time, it is an empty disk that meets those roots, and only its hubs know that there was another.
#[test]
fn roots_that_never_covered_a_depot_do_not_erase_its_loss_from_the_archive() {
    let mut network = without_vault();
    let relays = network.relay("d1", ["h1", "h2"]);
    let (first, _) = archived(&network, "d1", "t1");
    relays.iter().for_each(|relay| relay.set(Flow::Cut));
    network.await_source("d1", "is stale", |source| source["stale"] == true);
    let warm = network.log("d1", "t1", 25.0);
    network.wipe("d1");
    relays.iter().for_each(|relay| relay.set(Flow::Open));
    network.restart("d1");
    await_past(&network, "d1", "covered_to", warm + 1000);
    archived(&network, "d1", "t1");
    let listed = remarks(&network, "t1", first, warm);
    assert!(listed.contains("was lost"));

    network.node_mut("r1").command.push("--trust-disk".into());
    // The second lost disk may have had late uploads too, of any time up to the period's end.
    let ends = Vec::from_iter(listed.split(" to ").skip(1).filter_map(|rest| rest.split(' ').next()));
    let with_second_loss = listed.replacen(&format!("{} may", ends[0]), &format!("{} may", ends[1]), 1);
    for (lost_disks, listed) in [(&["r1"][..], &listed), (&["r1", "d1"], &with_second_loss)] {
        lost_disks.iter().for_each(|node| network.wipe(node));
        lost_disks.iter().for_each(|node| network.restart(node));
        accept_epoch(&network);
        await_past(&network, "d1", "archived_to", now());
        assert_eq!(remarks(&network, "t1", first, warm), *listed, "after {lost_disks:?}");
    }
}

#[test]
fn nor_do_they_if_it_came_back_from_an_old_copy() {
    let mut network = without_vault();
    let relays = network.relay("d1", ["h1", "h2"]);
    let (data, image) = (network.node("d1").data.clone(), network.path("image"));
    archived(&network, "d1", "t1");
    network.kill("d1");
    succeeded(Command::new("cp").arg("-a").args([&data, &image]).output().unwrap());
    network.restart("d1");
    await_past(&network, "d1", "covered_to", now());
    archived(&network, "d1", "t1");
    relays.iter().for_each(|relay| relay.set(Flow::Cut));
    network.await_source("d1", "is stale", |source| source["stale"] == true);
    let warm = network.log("d1", "t1", 25.0);
    network.kill("d1");
    fs::remove_dir_all(&data).unwrap();
    fs::rename(&image, &data).unwrap();
    relays.iter().for_each(|relay| relay.set(Flow::Open));
    network.restart("d1");
    await_past(&network, "d1", "covered_to", warm + 1000);
    let (last, _) = archived(&network, "d1", "t1");
    let listed = remarks(&network, "t1", warm - MINUTE, last);
    assert!(listed.contains("was lost"));

    network.node_mut("r1").command.push("--trust-disk".into());
    network.wipe("r1");
    network.restart("r1");
    accept_epoch(&network);
    await_past(&network, "d1", "archived_to", now());
    assert_eq!(remarks(&network, "t1", warm - MINUTE, last), listed);
}

/// The copy has then never been reset, and only its hubs know what it lacks.
#[test]
fn nor_do_they_if_the_same_copy_is_put_back_again_for_them() {
    let mut network = without_vault();
    let relays = network.relay("d1", ["h1", "h2"]);
    let (data, image) = (network.node("d1").data.clone(), network.path("image"));
    let copy = |from, to| succeeded(Command::new("cp").arg("-a").args([from, to]).output().unwrap());
    archived(&network, "d1", "t1");
    network.kill("d1");
    copy(&data, &image);
    network.restart("d1");
    await_past(&network, "d1", "covered_to", now());
    archived(&network, "d1", "t1");
    relays.iter().for_each(|relay| relay.set(Flow::Cut));
    network.await_source("d1", "is stale", |source| source["stale"] == true);
    let warm = network.log("d1", "t1", 25.0);
    network.kill("d1");
    fs::remove_dir_all(&data).unwrap();
    copy(&image, &data);
    relays.iter().for_each(|relay| relay.set(Flow::Open));
    network.restart("d1");
    await_past(&network, "d1", "covered_to", warm + 1000);
    archived(&network, "d1", "t1");
    assert!(remarks(&network, "t1", warm, warm).contains("was lost"));

    network.kill("d1");
    fs::remove_dir_all(&data).unwrap();
    copy(&image, &data);
    network.node_mut("r1").command.push("--trust-disk".into());
    network.wipe("r1");
    network.restart("r1");
    network.restart("d1");
    accept_epoch(&network);
    await_past(&network, "d1", "archived_to", now());
    assert!(remarks(&network, "t1", warm, warm).contains("was lost"), "the loss is erased");
}

#[test]
fn a_late_upload_that_was_lost_is_shown_at_its_own_time() {
    let mut network = Network::start_with(write_fleet, &QUICK);
    let (relays, start) = (network.relay("d1", ["h1", "h2"]), now() - 300 * MINUTE);
    let logged_at = send(&network, "d1", "t1", start, 4.0)["logged_at"].as_i64().unwrap();
    await_past(&network, "d1", "archived_to", logged_at);
    relays.iter().for_each(|relay| relay.set(Flow::Cut));
    assert_eq!(send(&network, "d1", "t1", start + 90 * MINUTE, 25.0)["accepted"], 1);
    network.wipe("d1");
    relays.iter().for_each(|relay| relay.set(Flow::Open));
    network.restart("d1");
    network.await_ready("d1");
    archived(&network, "d1", "t1");

    let end = start + 120 * MINUTE;
    assert!(report(&network, "t1", start, end).contains("unless it came late"));
    assert!(remarks(&network, "t1", start, end).contains("may have been uploaded late"));
    assert_eq!(history(&network, "t1", start, end)["incomplete"], true);
}

#[test]
fn an_object_that_is_missing_at_the_start_of_a_period_is_named() {
    let mut network = Network::start_with(write_fleet, &QUICK);
    let [(first, _), (time, logged_at), (last, _)] = [(); 3].map(|()| archived(&network, "d3", "t3"));
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    assert_eq!(remarks(&network, "t3", logged_at, last), "");
    let hubs = fs::read_dir(network.path("network/archive/incoming")).unwrap();
    let objects = hubs.flat_map(|hub| fs::read_dir(hub.unwrap().path()).unwrap()).map(|it| it.unwrap().path());
    let name = format!("_{time}_{time}_");
    objects.filter(|path| path.to_string_lossy().contains(&name)).for_each(|path| fs::remove_file(path).unwrap());
    assert!(remarks(&network, "t3", logged_at, last).contains("was not found"));
    assert!(report(&network, "t3", first, last).contains("or is missing"));
}

#[test]
fn what_a_depot_logs_while_it_is_away_and_retired_counts_and_is_archived() {
    let mut network = Network::start_with(write_fleet, &QUICK);
    let relays = network.relay("d3", ["h1", "h2"]);
    archived(&network, "d3", "t3");
    relays.iter().for_each(|relay| relay.set(Flow::Cut));
    applied(&network, &without(DEPOTS, "d3"), &without(SENSORS, "d3"));
    let logged_at = network.log("d3", "t3", 25.0);
    relays.iter().for_each(|relay| relay.set(Flow::Open));
    let snapshot =
        network.await_snapshot("it is archived", |it| it["retired"][0]["archived_to"].as_i64() >= Some(logged_at));
    let retired = &snapshot["retired"][0];
    assert_eq!((&retired["readings"], &retired["lost"], &retired["unarchived"]), (&json!(2), &json!([]), &json!(null)));
}
