//! Hubs' copies of the depots' logs, on real disks that are lost, damaged and full.

use std::fs;
use std::os::unix::fs::FileExt;

use serde_json::Value;
use tiertrack_query::{Mark, Time};
use tiertrack_store::{Limits, MemoryDisk, Query, Store};

use crate::common::{Network, eventually, until, write_fleet};

/// What a hub's folder holds now. A file may go while it is being read.
fn store_of(network: &Network, hub: &str) -> Option<Store> {
    let files = fs::read_dir(network.node(hub).data.join("store")).ok()?.map(|file| {
        let file = file.ok()?;
        Some((file.file_name().into_string().ok()?, fs::read(file.path()).ok()?))
    });
    Store::open(Box::new(MemoryDisk::holding(files.collect::<Option<Vec<_>>>()?)), Limits::DEFAULT).ok()
}

/// The mark of the last record that `d1` has sent to either hub.
fn last_mark(network: &Network) -> Option<Mark> {
    let tips = [store_of(network, "h1")?, store_of(network, "h2")?].into_iter().flat_map(|store| store.tips());
    tips.filter(|tip| tip.0 == "d1").map(|tip| tip.1).max_by_key(|mark| mark.count)
}

/// The log time and value of each of `d1`'s readings that a hub has, up to a mark.
fn copy_at(network: &Network, hub: &str, end: Mark) -> Option<Vec<(Time, i64)>> {
    let stretches = store_of(network, hub)?.read(&Query::new("d1", end, -1, Time::MAX)).stretches;
    let batches = stretches.iter().flat_map(|stretch| &stretch.batches);
    Some(batches.flat_map(|batch| batch.readings.iter().map(|reading| (batch.logged_at, reading.value))).collect())
}

fn await_both_copies(network: &Network, log: &[(Time, i64)]) {
    for hub in ["h1", "h2"] {
        until(&format!("{hub} has all of d1's log"), || {
            last_mark(network).and_then(|end| copy_at(network, hub, end)).as_deref() == Some(log)
        });
    }
}

/// Logs a reading at `d1`, waits until it is covered, and returns the source.
fn log_one(network: &Network, log: &mut Vec<(Time, i64)>) -> Value {
    let value = log.len() as i64;
    let logged_at = network.log("d1", "t1", value as f64);
    log.push((logged_at, 1000 * value));
    network.await_source("d1", "is covered", |source| source["covered_to"].as_i64() >= Some(logged_at))
}

fn await_copied(network: &Network) {
    network.await_source("d1", "is copied as far as it is covered", |it| it["copied_to"] == it["covered_to"]);
}

fn await_alarm(network: &Network, hub: &str, words: &str) {
    eventually(&format!("an alarm says of {hub} that {words}"), || {
        let alarms = network.api("r1").get("/api/v1/alarms").ok()?;
        let is_it =
            |it: &&Value| it["kind"] == "hub_disk" && it["hub"] == hub && it["reason"].to_string().contains(words);
        alarms["active"].as_array()?.iter().find(is_it).cloned()
    });
}

fn start() -> (Network, Vec<(Time, i64)>) {
    let (network, mut log) = (Network::start_with(write_fleet, &["--no-sensors", "--no-archive"]), Vec::new());
    log_one(&network, &mut log);
    await_copied(&network);
    await_both_copies(&network, &log);
    (network, log)
}

#[test]
fn what_is_copied_outlives_its_depot_and_its_hub() {
    let (mut network, mut log) = start();
    log_one(&network, &mut log);
    await_both_copies(&network, &log);
    let end = last_mark(&network).unwrap();
    ["d1", "h1"].into_iter().for_each(|node| network.wipe(node));
    network.kill("h2");
    assert_eq!(copy_at(&network, "h2", end), Some(log));
}

#[test]
fn hubs_that_have_all_lost_their_disks_get_the_log_again() {
    let (mut network, mut log) = start();
    ["h1", "h2"].into_iter().for_each(|hub| network.wipe(hub));
    ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
    assert_eq!(log_one(&network, &mut log)["readings"], 2);
    await_both_copies(&network, &log);
}

#[test]
fn a_damaged_copy_raises_an_alarm_and_is_mended() {
    let (mut network, mut log) = start();
    log_one(&network, &mut log);
    await_both_copies(&network, &log);
    network.kill("h1");
    for file in fs::read_dir(network.node("h1").data.join("store")).unwrap() {
        fs::File::options().write(true).open(file.unwrap().path()).unwrap().write_all_at(b"rot", 14).unwrap();
    }
    network.restart("h1");
    await_alarm(&network, "h1", "damage");
    assert_eq!(log_one(&network, &mut log)["readings"], 3);
    await_both_copies(&network, &log);
}

#[test]
fn full_disks_raise_alarms_and_hold_back_copied_to_but_no_answer() {
    let (network, mut log) = start();
    network.limit_file_size("h1", Some(1));
    log_one(&network, &mut log);
    // Its watcher has it.
    await_copied(&network);
    await_alarm(&network, "h1", "full");
    assert!(network.metrics("h1").contains("\ntiertrack_store_failing 1"));

    network.limit_file_size("h2", Some(1));
    log_one(&network, &mut log);
    let source = log_one(&network, &mut log);
    assert!(source["copied_to"].as_i64() < Some(log[2].0), "no disk has it: {source}");
    assert_eq!((&source["readings"], &source["stale"]), (&4.into(), &false.into()));

    ["h1", "h2"].into_iter().for_each(|hub| network.limit_file_size(hub, None));
    log_one(&network, &mut log);
    await_copied(&network);
    await_both_copies(&network, &log);
}
