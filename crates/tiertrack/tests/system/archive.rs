//! Readings reach the archive through real depots and hubs, and outlast both.

use std::fs;
use std::process::{Command, Output};

use serde_json::{Value, json};
use tiertrack::utc::rfc3339;

use crate::common::{DEPOTS, Flow, Network, PROGRAM, S3, SENSORS, eventually, now, succeeded, until, write_fleet};
use crate::corrections::{applied, await_fleet, send};
use crate::fleet_changes::without;

pub const QUICK: [&str; 3] = ["--no-sensors", "--tune", "archive=1"];
const DAY: i64 = 86_400_000;

/// Logs a reading every `step` from `start`, with values that hardly compress. Returns `logged_at`, and their record.
fn log_noise(network: &Network, sensor: &str, start: i64, step: i64, count: i64) -> (i64, String) {
    let readings = || (0..count).map(|at| (start + at * step, (at * at * 7919 % 100_003) as f64 / 1000.0));
    let batch = readings().map(|(time, value)| json!({"sensor": sensor, "time": time, "value": value})).collect();
    let receipt = network.api(&sensor.replace('t', "d")).post("/api/v1/readings", &batch).unwrap();
    assert_eq!(receipt["accepted"], count);
    let record = readings().map(|(time, value)| format!("{},{value}\n", rfc3339(time))).collect();
    (receipt["logged_at"].as_i64().unwrap(), record)
}

pub fn await_past(network: &Network, depot: &str, field: &str, time: i64) -> Value {
    network.await_source(depot, &format!("has {field} past {time}"), |source| source[field].as_i64() >= Some(time))
}

fn await_alarm(network: &Network, kind: &str) -> String {
    eventually(&format!("there is an alarm {kind}"), || {
        let alarms = network.api("r1").get("/api/v1/alarms").ok()?;
        Some(alarms["active"].as_array()?.iter().find(|alarm| alarm["kind"] == kind)?["reason"].as_str()?.into())
    })
}

pub fn with_archive(network: &Network, args: &[&str]) -> Output {
    let url = network.folder().network().unwrap().unwrap().archive.unwrap();
    network.cli("r1", &[args, &["--archive", &url]].concat())
}

#[test]
fn a_sensors_record_and_history_outlast_its_depots_disk_and_every_hub() {
    let mut network = Network::start_with(write_fleet, &QUICK);
    let start = now() - 2 * DAY;
    let (logged_at, first) = log_noise(&network, "t1", start, 1, 30_000);
    await_past(&network, "d1", "archived_to", logged_at);
    let path = format!("/api/v1/history?sensor=t1&from={start}&to={}&points=20", start + 59_999);
    let history = |network: &Network| network.api("r1").get(&path).unwrap_or_default();
    let points = eventually("the depot gives its history", || history(&network)["points"][9].as_object().cloned());

    network.wipe("d1");
    for hub in ["h1", "h2"] {
        network.restart(hub);
    }
    until("the archive answers for the dead depot", || history(&network)["points"][9].as_object() == Some(&points));
    assert_eq!(history(&network)["unreachable"], json!(["d1"]));

    network.restart("d1");
    network.await_ready("d1");
    assert!(await_alarm(&network, "readings_lost").contains("its disk was lost"));
    let (logged_at, second) = log_noise(&network, "t1", start + 30_000, 3000, 10);
    await_past(&network, "d1", "archived_to", logged_at);
    let whole = eventually("both answer", || Some(history(&network)).filter(|it| it["unreachable"] == json!([])));
    assert_eq!((whole["points"].as_array().unwrap().len(), &whole["incomplete"]), (20, &Value::Null));
    succeeded(with_archive(&network, &["archive", "verify"]));

    network.nodes.clone().iter().for_each(|node| network.kill(&node.name));
    assert!(succeeded(with_archive(&network, &["record", "t1"])) == format!("time,value\n{first}{second}"));
}

#[test]
fn an_outage_of_s3_delays_no_answer_and_is_caught_up_with_rclone() {
    let mut s3 = S3::start();
    let options = [&QUICK[..], &["--archive", S3::URL]].concat();
    let mut network = Network::start_in(s3.environment().into(), PROGRAM, write_fleet, &options);
    let (logged_at, first) = log_noise(&network, "t1", now() - DAY, 10, 20_000);
    await_past(&network, "d1", "archived_to", logged_at);

    s3.stop();
    let (logged_at, second) = log_noise(&network, "t1", now() - 5000, 10, 100);
    await_past(&network, "d1", "covered_to", logged_at + 4000);
    // The hub dies with the piece in its memory.
    network.kill("h1");
    let source = await_past(&network, "d1", "covered_to", now() + 2000);
    assert!(source["archived_to"].as_i64() < Some(logged_at) && source["stale"] == false, "{source}");

    s3.restart();
    await_past(&network, "d1", "archived_to", now());
    assert!(succeeded(s3.tiertrack(&["record", "t1"])) == format!("time,value\n{first}{second}"));
    succeeded(s3.tiertrack(&["archive", "verify", "--network", network.path("network").to_str().unwrap()]));
}

#[test]
fn only_the_root_shows_that_the_newest_objects_are_missing() {
    let mut network = Network::start_with(write_fleet, &QUICK);
    await_past(&network, "d3", "archived_to", network.log("d3", "t3", 1.0));
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    for hub in fs::read_dir(network.path("network/archive/incoming")).unwrap() {
        fs::remove_dir_all(hub.unwrap().path()).unwrap();
    }
    let verdict = with_archive(&network, &["archive", "verify"]);
    assert!(!verdict.status.success() && String::from_utf8_lossy(&verdict.stdout).contains("what d3 logged up to"));
}

#[test]
fn with_no_archive_a_lost_disks_covered_readings_come_back_from_its_hub() {
    let mut network = Network::start_with(write_fleet, &["--no-sensors", "--no-archive"]);
    let time = now();
    await_past(&network, "d1", "covered_to", log_noise(&network, "t1", time, 1, 1).0);
    network.wipe("d1");
    network.restart("d1");
    assert!(await_alarm(&network, "readings_lost").contains("its disk was lost"));
    assert_eq!(await_past(&network, "d1", "covered_to", now()).get("archived_to"), Some(&Value::Null));
    let history = || network.api("r1").get(&format!("/api/v1/history?sensor=t1&from={time}")).unwrap_or_default();
    until("its history is said to be incomplete", || history()["incomplete"] == true);
    assert_eq!(history()["points"].as_array().map(Vec::len), Some(1), "{}", history());
    assert!(!network.path("network/archive").exists());
}

#[test]
fn an_exported_window_with_no_readings_is_not_a_zero() {
    let fleet = |folder: &std::path::Path| {
        write_fleet(folder);
        let sql = "SELECT depot, count(*) FROM readings WHERE kind = 'temperature' AND value > 8 GROUP BY depot";
        fs::write(folder.join("queries.toml"), format!("[warm]\nsql = \"{sql}\"\nevery = \"1m\"\nwithin = 0\n"))
            .unwrap();
    };
    let network = Network::start_with(fleet, &["--no-sensors"]);
    let window = now() / 60_000 * 60_000 - 3_600_000;
    for (depot, sensor, value) in [("d1", "t1", 9), ("d2", "t2", 4), ("d3", "door3", 1)] {
        let batch = json!([{"sensor": sensor, "time": window, "value": value}]);
        let logged_at = network.api(depot).post("/api/v1/readings", &batch).unwrap()["logged_at"].as_i64().unwrap();
        await_past(&network, depot, "covered_to", logged_at);
    }
    let (from, to) = (window.to_string(), (window + 1).to_string());
    let csv = succeeded(network.cli("r1", &["export", "windows", "warm", "--from", &from, "--to", &to]));
    let values: Vec<_> = csv.lines().skip(1).map(|line| line.splitn(3, ',').last().unwrap()).collect();
    assert_eq!(values, ["d1,1,", "d2,0,", "d3,,"]);
}

#[test]
fn an_export_says_that_percentiles_are_not_exact_and_that_old_windows_are_not_kept() {
    let fleet = |folder: &std::path::Path| {
        write_fleet(folder);
        let query = |name, of| {
            format!(
                "[{name}]\nsql = \"SELECT {of} FROM readings WHERE value BETWEEN 0 AND 9\"\nevery = \"10s\"\nwithin = 1\n"
            )
        };
        let queries = query("middle", "percentile_disc(value, 0.5)") + &query("peak", "max(value)");
        fs::write(folder.join("queries.toml"), queries).unwrap();
    };
    let network = Network::start_with(fleet, &["--no-sensors"]);
    let logged_at = send(&network, "d1", "t1", now() - 600_000, 4.0)["logged_at"].as_i64().unwrap();
    for depot in ["d1", "d2", "d3"] {
        await_past(&network, depot, "covered_to", logged_at);
    }
    let remarks = |query, hours: i64| {
        let from = (now() - hours * 3_600_000).to_string();
        String::from_utf8(network.cli("r1", &["export", "windows", query, "--from", &from]).stderr).unwrap()
    };
    let (old, recent) = (remarks("middle", 30), remarks("peak", 1));
    assert!(old.contains("no longer kept") && old.contains("not exact"), "{old}");
    assert!(
        recent.contains("Wrote") && !recent.contains("no longer kept") && !recent.contains("not exact"),
        "{recent}"
    );

    let to = (now() - 30 * 3_600_000).to_string();
    let expired = String::from_utf8(network.cli("r1", &["export", "windows", "peak", "--to", &to]).stderr).unwrap();
    assert!(expired.contains("no longer kept"), "{expired}");

    let query = json!({"sql": "SELECT min(value) FROM readings", "every": "10s", "within": 0});
    network.api("r1").put("/api/v1/queries/peak", &query).unwrap();
    assert!(!recent.contains("no windows from before") && remarks("peak", 1).contains("no windows from before"));
}

#[test]
fn a_window_with_no_readings_is_not_shown_as_a_plain_zero() {
    let fleet = |folder: &std::path::Path| {
        write_fleet(folder);
        let query = "[all]\nsql = \"SELECT count(*) FROM readings\"\nevery = \"10s\"\nwithin = 0\n";
        fs::write(folder.join("queries.toml"), query).unwrap();
    };
    let network = Network::start_with(fleet, &["--no-sensors"]);
    eventually("a window says so", || {
        succeeded(network.cli("r1", &["answers", "all"])).contains("settled, NO READINGS").then_some(())
    });
}

/// Moves `t1` to `d3` once the archive has a reading of it from `d1`, and after doing `then`. Returns that reading's time.
fn move_after(network: &mut Network, then: impl FnOnce(&mut Network)) -> i64 {
    let start = now();
    await_past(network, "d1", "archived_to", send(network, "d1", "t1", start, 4.0)["logged_at"].as_i64().unwrap());
    then(network);
    await_fleet(network, "d3", applied(network, DEPOTS, &SENSORS.replace("t1,d1", "t1,d3")));
    start
}

#[test]
fn a_record_says_that_the_depot_which_its_sensor_has_moved_to_is_not_archived() {
    let mut network = Network::start_with(write_fleet, &QUICK);
    let from = move_after(&mut network, |_| ()).to_string();
    network.kill("d3");
    let to = now() + 2000;
    await_past(&network, "d1", "archived_to", to);
    let period = ["--from", &from, "--to", &to.to_string()];
    let said = with_archive(&network, &[&["record", "t1"], &period[..]].concat()).stderr;
    assert!(String::from_utf8_lossy(&said).contains("What d3 logged"));
    let report = succeeded(with_archive(&network, &[&["report", "--sensor", "t1"], &period[..]].concat()));
    assert!(report.contains("not archived yet"));
}

/// Both depots are archived equally far, as they are for most of each minute.
#[test]
fn a_history_is_incomplete_while_the_depot_that_its_sensor_has_left_is_not_archived() {
    let mut network = Network::start_with(write_fleet, &QUICK);
    let from = move_after(&mut network, |network| {
        // A folder in which `h2` cannot store.
        let folder = network.path("network/archive/incoming/h2");
        until("h2 is kept out", || {
            fs::remove_dir_all(&folder).ok();
            fs::write(&folder, "").is_ok()
        });
        await_past(network, "d1", "archived_to", now());
        network.kill("d1");
    });
    let path = format!("/api/v1/history?sensor=t1&from={from}&to={}", now() + 5000);
    let is_answered = |it: &Value| it["unreachable"] == json!([]) && it["points"][0].is_object();
    let history = eventually("both answer", || network.api("r1").get(&path).ok().filter(is_answered));
    assert_eq!(history["incomplete"], true);
}

#[test]
fn a_record_has_each_reading_once_across_a_relabel_a_move_and_a_bring_back() {
    let mut network = Network::start_with(write_fleet, &QUICK);
    let (start, mut expected) = (now() - 60_000, String::from("time,value\n"));
    // Each batch repeats the reading before it, as a gateway would that missed a receipt.
    let mut log = |network: &Network, depot: &str, step: i64| {
        if step > 0 {
            send(network, depot, "t1", start + step - 1, (step - 1) as f64);
        }
        let receipt = send(network, depot, "t1", start + step, step as f64);
        // They are all dated before the move.
        assert_eq!(receipt[if depot == "d1" && step < 5 { "accepted" } else { "pending" }], 1, "{receipt}");
        expected += &format!("{},{step}\n", rfc3339(start + step));
    };
    log(&network, "d1", 0);
    let relabelled = SENSORS.replace("t1,d1,temperature", "t1,d1,freezer");
    await_fleet(&network, "d1", applied(&network, DEPOTS, &relabelled));
    log(&network, "d1", 1);

    // The old depot is cut off, so it goes on logging for a sensor that has moved, and both have some of its readings.
    let relays = network.relay("d1", ["h1", "h2"]);
    network.await_ready("d1");
    relays.iter().for_each(|relay| relay.set(Flow::Cut));
    let moved = relabelled.replace("t1,d1", "t1,d3");
    let version = applied(&network, DEPOTS, &moved);
    await_fleet(&network, "d3", version);
    for (depot, step) in [("d1", 2), ("d3", 3), ("d1", 4), ("d3", 5)] {
        log(&network, depot, step);
    }
    relays.iter().for_each(|relay| relay.set(Flow::Open));
    await_fleet(&network, "d1", version);

    await_fleet(&network, "d3", applied(&network, DEPOTS, &without(&moved, "t1")));
    await_fleet(&network, "d3", applied(&network, DEPOTS, &moved));
    log(&network, "d3", 6);

    // Its depot leaves the fleet with a reading that is covered, but cannot have been archived.
    let archive = network.path("network/archive");
    let aside = archive.with_extension("aside");
    fs::rename(&archive, &aside).unwrap();
    fs::write(&archive, "").unwrap();
    log(&network, "d3", 7);
    await_past(&network, "d3", "covered_to", now());
    network.await_source("d3", "has judged them all", |source| source["pending"] == 0);
    applied(&network, &without(DEPOTS, "d3"), &without(&moved, "d3"));
    network.await_snapshot("d3 has left", |snapshot| snapshot["retired"][0]["depot"] == "d3");
    network.restart("h2");
    fs::remove_file(&archive).unwrap();
    fs::rename(&aside, &archive).unwrap();
    await_fleet(&network, "d3", applied(&network, DEPOTS, &moved));
    log(&network, "d3", 8);

    await_fleet(&network, "d1", applied(&network, DEPOTS, SENSORS));
    log(&network, "d1", 9);
    for depot in ["d3", "d1"] {
        await_past(&network, depot, "covered_to", now());
        network.await_source(depot, "has judged them all", |source| source["pending"] == 0);
    }
    let time = now();
    ["d1", "d3"].into_iter().for_each(|depot| drop(await_past(&network, depot, "archived_to", time)));
    succeeded(with_archive(&network, &["archive", "verify"]));
    assert_eq!(succeeded(with_archive(&network, &["record", "t1"])), expected);
}

#[test]
fn every_reader_names_an_upload_that_is_not_archived_yet() {
    let network = Network::start_with(write_fleet, &QUICK);
    await_past(&network, "d1", "archived_to", network.log("d1", "t1", 4.0));
    // The archive as it stays until a hub stores the upload.
    let copy = network.path("copy");
    until("the archive is copied", || {
        fs::remove_dir_all(&copy).ok();
        Command::new("cp").arg("-r").args([&network.path("network/archive"), &copy]).status().unwrap().success()
    });
    let url = format!("file://{}", copy.display());
    let start = now() - 2 * DAY;
    await_past(&network, "d1", "covered_to", log_noise(&network, "t1", start, 60_000, 1440).0);
    let run = |command: &[&str], from: i64| {
        let period = ["--from".into(), from.to_string(), "--to".into(), (from + DAY - 1).to_string()];
        let output =
            network.cli("r1", &[command, &["--archive", &url], &period.each_ref().map(String::as_str)].concat());
        (String::from_utf8_lossy(&output.stderr).contains("are not archived yet"), succeeded(output))
    };
    let (has_remark, report) = run(&["report", "--sensor", "t1"], start);
    assert!(
        has_remark && report.contains("which are not archived yet") && !report.contains("logged nothing"),
        "{report}"
    );
    assert!(run(&["record", "t1"], start).0);
    let lake = network.path("lake");
    let ask = ["ask", "SELECT count(*) FROM readings"];
    let (rule, export) =
        (["rules", "test", "--when", "value > 8", "--for", "5m"], ["export", "parquet", lake.to_str().unwrap()]);
    for command in [&ask[..], &rule, &export] {
        assert!(run(command, start).0 && !run(command, start - DAY).0, "{command:?}");
    }
    let (has_remark, report) = run(&["report", "--sensor", "t1"], start - DAY);
    assert!(!has_remark && report.contains("logged nothing") && !report.contains("behind"), "{report}");
}
