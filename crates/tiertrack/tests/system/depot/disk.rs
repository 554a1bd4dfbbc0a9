//! A depot's disk: how much of it is used, and what happens when it is full, empty, torn or damaged.

use std::collections::BTreeMap;
use std::fs;
use std::process::{Command, Output};

use serde_json::{Value, json};
use tiertrack::client::Client;
use tiertrack::workload::generate::Shape;
use tiertrack::workload::sensors::{Profile, Traces};
use tiertrack_log::DiskLog;
use tiertrack_query::{Log, Reading};

use super::{READINGS, export, logged, reading};
use crate::common::{Network, now, refusal, succeeded, tiertrack, until};

fn offline(network: &Network, command: &str) -> Output {
    tiertrack(["log".as_ref(), command.as_ref(), network.node("d1").data.as_os_str()])
}

#[test]
fn a_full_disk_means_507_and_nothing_logged_until_there_is_room() {
    let mut network = Network::start();
    let start = now() - 100_000;
    let batch = |n: i64| (0..300).map(|i| reading("t1", start + n * 300 + i, n)).collect::<Value>();
    network.limit_file_size("d1", Some(10_000));
    let (fitted, error) = (0..20).find_map(|n| Some((n, network.api("d1").post(READINGS, &batch(n)).err()?))).unwrap();
    assert_eq!(refusal(Err::<(), _>(error)), 507);
    assert_eq!(refusal(network.api("d1").post(READINGS, &batch(fitted))), 507);
    assert!(fitted > 0);
    assert_eq!(logged(&network).len() as i64, fitted * 300);

    network.limit_file_size("d1", None);
    assert_eq!(network.api("d1").post(READINGS, &batch(fitted)).unwrap()["accepted"], 300);
    network.restart("d1");
    network.await_source("d1", "has exactly what it acknowledged", |source| source["readings"] == (fitted + 1) * 300);
}

#[test]
fn what_was_logged_before_the_disk_filled_is_covered_while_it_is_full() {
    let mut network = Network::start();
    network.kill("h1");
    network.kill("h2");
    let logged_at = network.log("d1", "t1", 1.0);
    network.limit_file_size("d1", Some(0));
    until("a report would need a write", || now() > logged_at + 2000);
    network.restart("h1");
    network.await_source("d1", "has its reading covered", |source| source["readings"] == 1);
}

#[test]
fn a_full_disk_takes_a_new_config_so_that_it_reports_and_honours_a_revocation() {
    let mut network = Network::start();
    let made = network.api("r1").post("/api/v1/tokens", &json!({"name": "visitor", "role": "view"})).unwrap();
    let visitor = Client::new(&network.node("d1").http, made["token"].as_str().unwrap());
    until("the token works at the depot", || visitor.stream(READINGS).is_ok());
    network.kill("h1");
    network.kill("h2");
    network.log("d1", "t1", 1.0);
    network.limit_file_size("d1", Some(0));
    network.api("r1").delete("/api/v1/tokens/visitor").unwrap();
    network.restart("h1");
    network.await_source("d1", "has its reading covered", |source| source["readings"] == 1);
    assert_eq!(refusal(visitor.stream(READINGS).map(drop)), 401);

    // The config is saved before anything more is logged.
    network.limit_file_size("d1", None);
    network.log("d1", "t1", 2.0);
    network.kill("h1");
    network.kill("d1");
    network.restart("d1");
    network.await_ready("d1");
    assert_eq!(refusal(visitor.stream(READINGS).map(drop)), 401);
}

#[test]
fn an_empty_depot_answers_503_until_it_has_reached_the_root() {
    let mut network = Network::start();
    network.pause("r1");
    network.wipe("d1");
    network.restart("d1");
    until("the depot is up", || network.api("d1").stream("/-/healthy").is_ok());
    assert_eq!(refusal(network.api("d1").post(READINGS, &json!([reading("t1", now(), 1)]))), 503);
    assert!(!network.is_ready("d1"));
    network.resume("r1");
    network.await_ready("d1");
    network.log("d1", "t1", 1.0);
}

#[test]
fn a_torn_tail_is_cut_off_and_a_flipped_bit_is_named_and_repaired() {
    let mut network = Network::start();
    let start = now() - 1000;
    for n in 0..10 {
        network.api("d1").post(READINGS, &json!([reading("t1", start + n, n)])).unwrap();
    }
    let csv = export(&network, "");
    assert_eq!(succeeded(offline(&network, "dump")), csv);
    network.kill("d1");
    let segment = network.node("d1").data.join("0000000000.log");
    let mut bytes = fs::read(&segment).unwrap();
    fs::write(&segment, [&bytes[..], b"half a frame, or so"].concat()).unwrap();
    assert!(succeeded(offline(&network, "verify")).starts_with("sound: 10 readings"));
    network.restart("d1");
    network.await_ready("d1");
    assert_eq!(export(&network, ""), csv);

    network.kill("d1");
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(&segment, &bytes).unwrap();
    let output = offline(&network, "verify");
    let complaint = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && complaint.contains("0000000000.log, offset "), "{complaint}");
    network.restart("d1");
    network.await_ready("d1");
    assert_eq!(export(&network, ""), csv);
    assert_eq!(fs::read(segment.with_extension("log.damaged")).unwrap(), bytes);
}

#[test]
fn verify_names_a_lost_end_and_dump_takes_it_from_the_mirror_and_neither_changes_the_folder() {
    let mut network = Network::start();
    let start = now() - 1000;
    for n in 0..20 {
        network.api("d1").post(READINGS, &json!([reading("t1", start + n, n)])).unwrap();
    }
    let csv = export(&network, "");
    network.kill("d1");
    let segment = network.node("d1").data.join("0000000000.log");
    let bytes = fs::read(&segment).unwrap();
    let (half, names) = (bytes.len() / 2, || fs::read_dir(segment.parent().unwrap()).unwrap().count());
    let zeroed =
        |range: std::ops::Range<usize>| [&bytes[..range.start], &vec![0; range.len()], &bytes[range.end..]].concat();
    for damaged in [Some(bytes[..half].to_vec()), Some(zeroed(half..bytes.len())), Some(zeroed(half..half + 9)), None] {
        damaged.as_ref().map_or_else(|| fs::remove_file(&segment), |it| fs::write(&segment, it)).unwrap();
        let (before, verdict) = (names(), offline(&network, "verify"));
        assert!(!verdict.status.success() && String::from_utf8_lossy(&verdict.stderr).contains("0000000000.log"));
        assert_eq!(succeeded(offline(&network, "dump")), csv);
        assert_eq!((names(), fs::read(&segment).ok()), (before, damaged));
    }
}

#[test]
fn a_dump_tells_of_damage_to_the_start_of_the_log_and_verify_of_an_end_that_was_once_lost() {
    let mut network = Network::start();
    let (start, data) = (now() - 1000, network.node("d1").data.clone());
    let spoil = |network: &mut Network, times: std::ops::Range<i64>, spoil: fn(&mut Vec<u8>)| {
        ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
        for n in times {
            network.api("d1").post(READINGS, &json!([reading("t1", start + n, n)])).unwrap();
            std::thread::sleep(std::time::Duration::from_millis(2));
        }
        network.kill("d1");
        let mut files = fs::read_dir(&data).unwrap().map(|entry| entry.unwrap().path());
        let mirror = files.find(|path| path.extension().is_some_and(|it| it == "mirror")).unwrap();
        for file in [mirror.with_extension("log"), mirror] {
            let mut bytes = fs::read(&file).unwrap();
            spoil(&mut bytes);
            fs::write(file, bytes).unwrap();
        }
    };
    // A slow start logs more before the first reading, so no fixed number of bytes is sure to reach that.
    spoil(&mut network, 0..20, |bytes| {
        let half = bytes.len() / 2;
        bytes[..half].fill(0);
    });
    let dump = offline(&network, "dump");
    assert!(String::from_utf8_lossy(&dump.stderr).contains("Damage has taken what was logged from 0 to"));
    assert!(succeeded(dump).ends_with(&format!(",t1,{},19\n", start + 19)));

    let come_back = |network: &mut Network| {
        ["d1", "h1", "h2"].into_iter().for_each(|node| network.restart(node));
        let back = now();
        network.await_source("d1", "is covered", |source| source["covered_to"].as_i64() > Some(back))
    };
    come_back(&mut network);
    spoil(&mut network, 20..40, |bytes| bytes.truncate(bytes.len() - 150));
    let lost = come_back(&mut network)["lost"].as_array().unwrap().last().unwrap().clone();
    network.kill("d1");
    let sentence = format!("Damage has taken what was logged from {} to {}.", lost[0], lost[1]);
    assert!(succeeded(offline(&network, "verify")).contains(&sentence));
}

/// Damage takes the last reading of an outage off the segment and its mirror. The depot then boots with a clock that has stood
/// still since before that, and takes another reading before it has a hub.
fn lose_a_reading_and_boot_slow(spares_length: bool) {
    let mut network = Network::start();
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    let (first, data) = (network.log("d1", "t1", 1.0), network.node("d1").data.clone());
    let kept = fs::metadata(data.join("0000000000.log")).unwrap().len() as usize;
    until("some time has passed", || now() > first + 6000);
    let lost = network.log("d1", "t1", 2.0);
    network.kill("d1");
    for file in ["0000000000.log", "0000000000.mirror"].map(|name| data.join(name)) {
        let mut bytes = fs::read(&file).unwrap();
        bytes[kept..].fill(0xAA);
        bytes.extend([0xAA; 30]);
        fs::write(file, bytes).unwrap();
    }
    if !spares_length {
        fs::remove_file(data.join("length")).unwrap();
    }
    network.restart_with_clock("d1", first - now() - 30_000);
    network.await_ready("d1");
    let receipt = network.api("d1").post(READINGS, &json!([reading("t1", first + 1000, 3)])).unwrap();
    assert_eq!(receipt["accepted"], 1);
    network.restart("h1");
    let source = network.await_source("d1", "is covered", |source| source["covered_to"].as_i64() > Some(lost + 3000));
    assert_eq!(source["readings"], 2, "{source}");
    let is_listed = |range: &Value| range[0].as_i64() <= Some(lost) && Some(lost) <= range[1].as_i64();
    assert!(source["lost"].as_array().unwrap().iter().any(is_listed), "the range ends before the loss does");
}

#[test]
fn a_lost_end_is_listed_in_full_though_a_slow_clock_dates_the_next_reading() {
    lose_a_reading_and_boot_slow(true);
}

/// Nothing is left to show how far the log had got.
#[test]
fn a_lost_end_is_listed_in_full_by_a_slow_clock_though_the_note_of_the_logs_length_is_gone_too() {
    lose_a_reading_and_boot_slow(false);
}

#[test]
fn a_depot_does_not_start_on_anothers_folder() {
    let mut network = Network::start();
    let logged_at = network.log("d1", "t1", 4.0);
    network.kill("d1");
    network.kill("d2");
    let [theirs, ours] = ["d1", "d2"].map(|name| network.node(name).data.display().to_string());
    let mistaken: Vec<_> = network.node("d2").command.iter().map(|word| word.replace(&ours, &theirs)).collect();
    let output = Command::new("timeout").arg("10").args(mistaken).output().unwrap();
    let complaint = String::from_utf8(output.stderr).unwrap();
    assert!(complaint.contains("holds the log of depot d1"), "{complaint}");

    network.restart("d1");
    let source = network.await_source("d1", "is covered", |source| source["covered_to"].as_i64() >= Some(logged_at));
    assert!(source["readings"] == 1 && source["reset_at"].is_null(), "{source}");
}

#[test]
fn a_folder_of_another_format_is_left_as_it_is_so_that_an_upgrade_can_be_undone() {
    let mut network = Network::start();
    network.log("d1", "t1", 4.0);
    let csv = export(&network, "");
    network.kill("d1");
    let (command, data) = (network.node("d1").command.clone(), network.node("d1").data.clone());
    let contents = || -> BTreeMap<_, _> {
        let paths = fs::read_dir(&data).unwrap().map(|entry| entry.unwrap().path());
        paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    };
    for file in ["note", "0000000000.log"].map(|name| data.join(name)) {
        let ours = fs::read(&file).unwrap();
        fs::write(&file, [&ours[..4], &[99], &ours[5..]].concat()).unwrap();
        let before = contents();
        let output = Command::new(&command[0]).args(&command[1..]).output().unwrap();
        let complaint = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && complaint.contains("version 99"), "{complaint}");
        assert_eq!(contents(), before);
        fs::write(&file, ours).unwrap();
    }
    network.restart("d1");
    network.await_ready("d1");
    assert_eq!(export(&network, ""), csv);
}

#[test]
fn generated_traces_take_under_two_bytes_a_reading_once_sealed() {
    for mut trace in Traces::new(&Shape::new(1, 1).fleet(), 1, Profile::Calm).depots.into_iter().step_by(12) {
        let dir = tempfile::tempdir().unwrap();
        let mut log = DiskLog::open(dir.path()).unwrap();
        let (mut time, mut sealed) = (1_798_963_200_000, 0);
        while !dir.path().join("0000000001.log").exists() {
            (time, sealed) = (time + 1000, log.tip().mark.count);
            let samples = trace.step(time).into_iter().zip(0..);
            let batch =
                samples.map(|(it, sensor)| Reading { sensor, time: it.time, value: (it.value * 1e3).round() as i64 });
            log.append(time + rand::random_range(1..20), 1, &batch.collect::<Vec<_>>()).unwrap();
        }
        let bytes = fs::metadata(dir.path().join("0000000000.log")).unwrap().len();
        println!("{}: {bytes} bytes for {sealed} readings", trace.depot());
        assert!(bytes <= 2 * sealed);
    }
}

#[test]
fn a_restart_waits_for_a_dying_process_to_let_go_of_the_log_and_the_port() {
    let mut network = Network::start();
    network.kill("d1");
    let log = DiskLog::open(&network.node("d1").data).unwrap();
    let port = std::net::TcpListener::bind(network.node("d1").http.trim_start_matches("http://")).unwrap();
    std::thread::spawn(move || {
        let pause = || std::thread::sleep(std::time::Duration::from_millis(700));
        pause();
        drop(log);
        pause();
        drop(port);
    });
    network.restart("d1");
    network.await_ready("d1");
}

#[test]
fn a_folder_that_is_put_back_in_an_outage_is_shown_if_it_lacks_a_reading() {
    let mut network = Network::start();
    let sensors = [("d1", "t1"), ("d2", "t2")];
    sensors.into_iter().for_each(|(depot, sensor)| _ = network.log(depot, sensor, 1.0));
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    for (depot, sensor) in sensors {
        network.log(depot, sensor, 2.0);
        let (data, copy) = (network.node(depot).data.clone(), network.path("copy"));
        network.kill(depot);
        assert!(Command::new("cp").arg("-a").args([&data, &copy]).status().unwrap().success());
        network.restart(depot);
        network.await_ready(depot);
        if depot == "d1" {
            network.log(depot, sensor, 3.0);
        }
        network.kill(depot);
        fs::remove_dir_all(&data).and_then(|()| fs::rename(&copy, &data)).unwrap();
        network.restart(depot);
    }
    ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
    let time = crate::common::now();
    let is_shown = sensors.map(|(depot, _)| {
        let source =
            network.await_source(depot, "is current", |source| source["covered_to"].as_i64() > Some(time + 2000));
        assert_eq!(source["readings"], 2);
        source["reset_at"].is_i64()
    });
    assert_eq!(is_shown, [true, false]);
}
