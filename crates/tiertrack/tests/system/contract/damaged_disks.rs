//! A depot whose log is damaged beyond repair, or whose disk refuses writes.

use std::path::PathBuf;
use std::{fs, io};

use serde_json::{Value, json};

use super::{covering, list, log, post, rows, source, start};
use crate::common::{DEPOTS, Flow, Network, SENSORS, eventually, now, until};

const QUERIES: &str = "[day]\nsql = 'SELECT count(*) FROM readings'\nevery = '1d'\nwithin = 0\n\
                       [total]\nsql = 'SELECT sum(value) FROM latest'\nwithin = 0\n\
                       [rises]\nsql = 'SELECT count(*) FROM latest WHERE previous = 1'\nwithin = 0\n";
/// More than fills a segment, so that the next write starts another.
const SEGMENT: i64 = 100_000;

/// Logs a segment's worth of readings of `t1`, starting at `from`.
fn fill(network: &Network, from: i64, value: f64) -> i64 {
    log(network, "d1", &Vec::from_iter((from..from + SEGMENT).map(|time| ("t1", time, value))))
}

/// Zeroes the second half of a segment, and takes away its mirror and its copy. Returns where the depot will set it aside.
fn ruin(network: &Network, number: u32) -> PathBuf {
    let path = ruin_segment(network, number);
    ["mirror", "copy"].into_iter().for_each(|it| drop(fs::remove_file(path.with_extension("").with_extension(it))));
    path
}

fn ruin_segment(network: &Network, number: u32) -> PathBuf {
    let path = network.node("d1").data.join(format!("{number:010}.log"));
    let mut bytes = fs::read(&path).unwrap();
    let half = bytes.len() / 2;
    bytes[half..].fill(0);
    fs::write(&path, bytes).unwrap();
    path.with_extension("log.damaged")
}

/// Waits until all that `d1` has logged is covered. Returns its source, and the sum of each query's rows.
fn state(network: &Network) -> (Value, [i64; 3]) {
    let snapshot = covering(network, now());
    let sum = |name| rows(&snapshot, name).iter().map(|row| row["value"].as_i64().unwrap()).sum();
    (source(&snapshot, "d1").clone(), ["day", "total", "rises"].map(sum))
}

fn export(network: &Network) -> String {
    eventually("the log can be read", || io::read_to_string(network.api("d1").stream("/api/v1/readings").ok()?).ok())
}

fn await_alarm(network: &Network, stands: bool) {
    until(&format!("it is {stands} that the alarm stands"), || {
        let Ok(reply) = network.api("r1").get("/api/v1/alarms") else { return false };
        let is_it = |alarm: &Value| alarm["kind"] == "damaged" && alarm["depot"] == "d1";
        list(&reply["active"]).iter().any(is_it) == stands
    });
}

#[test]
fn damage_to_covered_readings_changes_no_answer_and_raises_an_alarm() {
    let mut network = start(DEPOTS, SENSORS, QUERIES);
    let (from, totals) = (now() - 3 * SEGMENT, network.node("d1").data.join("totals"));
    fill(&network, from, 1.0);
    state(&network);
    let saved = || fs::metadata(&totals).and_then(|file| file.modified()).ok();
    // The first save may be of the first segment alone. The second is past its end for certain.
    for round in [1, 2] {
        let before = saved();
        fill(&network, from + round * SEGMENT, 1.0);
        until("the depot has saved its totals", || saved() > before);
    }
    network.kill("d1");
    let aside = ruin(&network, 0);
    network.restart("d1");
    network.await_ready("d1");
    log(&network, "d1", &[("t1", now(), 5.0)]);

    await_alarm(&network, true);
    network.kill("d1");
    network.restart("d1");
    let (d1, values) = state(&network);
    assert_eq!((&d1["lost"], &d1["reset_at"], values), (&json!([]), &Value::Null, [3 * SEGMENT + 1, 5, 1]));
    fs::remove_file(aside).unwrap();
    await_alarm(&network, false);
}

#[test]
fn a_ruined_segment_that_a_hub_has_is_fetched_back() {
    let mut network = start(DEPOTS, SENSORS, QUERIES);
    let from = now() - 3 * SEGMENT;
    let last = [0, 1].map(|round| fill(&network, from + round * SEGMENT, 1.0))[1];
    network.await_source("d1", "is copied", |source| source["copied_to"].as_i64() >= Some(last));
    let logged = export(&network);
    network.kill("d1");
    ruin(&network, 0);
    network.restart("d1");
    await_alarm(&network, true);
    until("its readings are fetched", || export(&network) == logged);
    assert_eq!(post(&network, "d1", &[("t1", from + 5, 1.0)])["duplicate"], 1);
}

#[test]
fn readings_that_are_damaged_before_they_are_covered_are_listed_as_lost_and_left_out() {
    let mut network = start(DEPOTS, SENSORS, QUERIES);
    let (relays, from) = (network.relay("d1", ["h1", "h2"]), now() - 3 * SEGMENT);
    state(&network);
    relays.iter().for_each(|relay| relay.set(Flow::Cut));
    let kept = fill(&network, from, 1.0);
    log(&network, "d1", &[("door1", from, 70.0)]);
    let lost = fill(&network, from + SEGMENT, 2.0);
    log(&network, "d1", &[("t1", from + 2 * SEGMENT, 5.0)]);
    network.kill("d1");
    ruin(&network, 1);
    relays.iter().for_each(|relay| relay.set(Flow::Open));
    network.restart("d1");

    for _ in 0..2 {
        let (d1, values) = state(&network);
        assert_eq!((&d1["lost"], &d1["reset_at"]), (&json!([[kept + 1, lost]]), &Value::Null));
        assert_eq!((&d1["readings"], values), (&json!(SEGMENT + 1), [SEGMENT + 1, 5, 1]));
        await_alarm(&network, true);
        network.kill("d1");
        network.restart("d1");
    }
}

#[test]
fn damage_to_readings_that_were_covered_a_moment_ago_changes_no_answer() {
    damage_what_was_just_covered(ruin_segment);
}

#[test]
fn covered_readings_that_are_destroyed_with_their_mirror_come_back_from_a_hub() {
    damage_what_was_just_covered(ruin);
}

fn damage_what_was_just_covered(ruin: fn(&Network, u32) -> PathBuf) {
    let mut network = start(DEPOTS, SENSORS, QUERIES);
    log(&network, "d1", &[("door1", now(), 70.0)]);
    let from = now() - 1000;
    (0..50).for_each(|n| _ = log(&network, "d1", &[("t1", from + n, 1.0)]));
    let (_, before) = state(&network);
    let logged = export(&network);
    network.kill("d1");
    ruin(&network, 0);
    network.restart("d1");
    let (d1, after) = state(&network);
    assert_eq!((&d1["lost"], &d1["reset_at"], after), (&json!([]), &Value::Null, before));
    assert_eq!(export(&network), logged);
    await_alarm(&network, true);
}

#[test]
fn damage_that_runs_to_the_end_of_the_log_is_listed_but_a_torn_write_is_not() {
    let mut network = start(DEPOTS, SENSORS, QUERIES);
    let (relays, from) = (network.relay("d1", ["h1", "h2"]), now() - 1000);
    let segment = network.node("d1").data.join("0000000000.log");
    log(&network, "d1", &[("t1", from, 1.0)]);
    network.kill("d1");
    fs::write(&segment, [fs::read(&segment).unwrap(), vec![0; 100]].concat()).unwrap();
    network.restart("d1");
    assert_eq!(state(&network).0["lost"], json!([]));

    relays.iter().for_each(|relay| relay.set(Flow::Cut));
    let kept = now();
    until("no report can have covered what follows", || now() > kept + 3000);
    log(&network, "d1", &[("t1", from + 1, 1.0)]);
    let mut bytes = fs::read(&segment).unwrap();
    let lost = Vec::from_iter((2..10).map(|n| {
        std::thread::sleep(std::time::Duration::from_millis(5));
        log(&network, "d1", &[("t1", from + n, 1.0)])
    }));
    network.kill("d1");
    bytes.resize(fs::read(&segment).unwrap().len(), 0);
    fs::write(&segment, bytes).and_then(|()| fs::remove_file(segment.with_extension("mirror"))).unwrap();
    relays.iter().for_each(|relay| relay.set(Flow::Open));
    network.restart("d1");
    network.await_ready("d1");
    log(&network, "d1", &[("t1", now(), 5.0)]);

    let (d1, values) = state(&network);
    let [[first, last]]: [[i64; 2]; 1] = serde_json::from_value(d1["lost"].clone()).unwrap();
    assert!(lost.iter().all(|at| (first..=last).contains(at)), "{lost:?}: {d1}");
    assert_eq!((&d1["reset_at"], values[0]), (&Value::Null, 3));
}

#[test]
fn readings_after_damage_in_an_outage_count_at_their_own_log_times_and_only_the_rest_are_listed() {
    let mut network = start(DEPOTS, SENSORS, QUERIES);
    let (relays, from) = (network.relay("d1", ["h1", "h2"]), now() - 1000);
    state(&network);
    relays.iter().for_each(|relay| relay.set(Flow::Cut));
    for n in 0..100 {
        let logged_at = log(&network, "d1", &[("t1", from + n, 1.0)]);
        until("the next has its own log time", || now() > logged_at);
    }
    let logged = export(&network);
    network.kill("d1");
    for file in ["log", "mirror"].map(|it| network.node("d1").data.join(format!("0000000000.{it}"))) {
        let mut bytes = fs::read(&file).unwrap();
        let half = bytes.len() / 2;
        bytes[half..half + 100].fill(0);
        fs::write(file, bytes).unwrap();
    }
    network.restart("d1");
    network.await_ready("d1");
    relays.iter().for_each(|relay| relay.set(Flow::Open));

    let (d1, _) = state(&network);
    let [[first, last]]: [[i64; 2]; 1] = serde_json::from_value(d1["lost"].clone()).unwrap();
    let is_lost = |line: &str| line.split(',').next().unwrap().parse().is_ok_and(|at| (first..=last).contains(&at));
    let due = Vec::from_iter(logged.lines().filter(|line| !is_lost(line)));
    assert_eq!(Vec::from_iter(export(&network).lines()), due);
    assert!(due.len() > 90 && d1["readings"] == due.len() - 1 && d1["reset_at"].is_null(), "{d1}");
}

#[test]
fn a_depot_that_cannot_write_is_not_ready_until_it_can() {
    let network = start(DEPOTS, SENSORS, QUERIES);
    network.limit_file_size("d1", Some(0));
    until("the depot is not ready", || !network.is_ready("d1"));
    network.limit_file_size("d1", None);
    network.await_ready("d1");
}

#[test]
fn damage_to_both_copies_of_a_logs_end_from_a_covered_seal_on_lists_the_loss() {
    let mut network = start(DEPOTS, SENSORS, QUERIES);
    let data = network.node("d1").data.clone();
    let files = ["log", "mirror"].map(|it| data.join(format!("0000000000.{it}")));
    covering(&network, log(&network, "d1", &[("t1", now(), 1.0)]) + 1500);
    let length = fs::metadata(&files[0]).unwrap().len();
    covering(&network, now() + 6000);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    let logged_at = log(&network, "d1", &[("t1", now(), 2.0)]);
    network.kill("d1");
    for file in files {
        fs::File::options().write(true).open(file).unwrap().set_len(length).unwrap();
    }
    ["d1", "h1", "h2"].into_iter().for_each(|node| network.restart(node));
    covering(&network, now() + 3000);
    let (source, _) = state(&network);
    let lost: Vec<[i64; 2]> = serde_json::from_value(source["lost"].clone()).unwrap();
    assert!(lost.iter().any(|&[from, to]| (from..=to).contains(&logged_at)), "the loss is not listed: {source}");
    assert_eq!((&source["readings"], &source["reset_at"]), (&json!(1), &Value::Null));
}
