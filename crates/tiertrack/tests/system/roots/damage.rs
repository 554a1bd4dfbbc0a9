//! Roots whose files are damaged, or whose state is wrong under valid checksums.

use std::fs;
use std::path::Path;

use super::{ROOTS, is_unsure, ranks, start};
use crate::common::{Network, eventually, succeeded, until};

const VALUE: f64 = 123_456.789;

/// Flips the same bit wherever the file holds an exact interval at [`VALUE`].
fn flip_value(bytes: &mut [u8]) {
    let pattern = postcard::to_stdvec(&[(VALUE * 1000.0).round() as i128; 2]).unwrap();
    let places: Vec<usize> = (0..bytes.len()).filter(|&at| bytes[at..].starts_with(&pattern)).collect();
    assert!(!places.is_empty(), "the value is not there");
    places.into_iter().for_each(|at| [at, at + pattern.len() / 2].into_iter().for_each(|end| bytes[end + 3] ^= 0x10));
}

fn edit(path: &Path, change: impl FnOnce(&mut [u8])) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

fn total_at(network: &Network, root: &str) -> Option<f64> {
    let answers = eventually("it answers", || network.api(root).get("/api/v1/answers?query=total").ok());
    answers["answers"][0]["rows"][0]["value"].as_f64()
}

/// Logs the value, and waits until every root has it.
fn log_value(network: &Network, roots: &[&str]) {
    assert_eq!(network.await_value("total", network.log("d1", "t1", VALUE)), Some(VALUE));
    roots.iter().for_each(|root| assert_eq!(total_at(network, root), Some(VALUE)));
}

/// The reason of the alarm that stands about `root`.
fn fault_of(network: &Network, asked: &str, root: &str) -> Option<String> {
    let alarms = eventually("it lists the alarms", || network.api(asked).get("/api/v1/alarms").ok());
    let alarm = alarms["active"].as_array()?.iter().find(|it| it["kind"] == "root_fault" && it["root"] == root)?;
    alarm["reason"].as_str().map(String::from)
}

fn await_rebuild(network: &Network, root: &str, reason: &str) {
    let note = network.node(root).data.join("group.old/reason.txt");
    let why = eventually("it sets its data aside", || fs::read_to_string(&note).ok().filter(|why| !why.is_empty()));
    assert!(why.contains(reason), "{why}");
    until("an alarm says so", || fault_of(network, root, root).is_some_and(|fault| fault.ends_with(&why)));
}

#[test]
fn a_root_with_a_damaged_log_rebuilds_and_serves_nothing_from_it() {
    let mut network = start();
    log_value(&network, &ROOTS);
    let victim = ranks(&network, "r1")[1];
    network.kill(victim);
    edit(&network.node(victim).data.join("group/log.redb"), flip_value);
    network.restart(victim);
    assert_eq!(total_at(&network, victim), Some(VALUE));
    await_rebuild(&network, victim, "");
}

#[test]
fn a_lone_root_with_a_damaged_log_says_so_and_keeps_it() {
    let mut network = Network::start();
    log_value(&network, &["r1"]);
    // Damage to the very last write would look like a crash during it.
    network.await_value("total", network.log("d2", "t2", 0.0));
    network.kill("r1");
    let log = network.node("r1").data.join("group/log.redb");
    edit(&log, flip_value);
    network.restart("r1");
    assert!(is_unsure(&network, "r1"));
    let why = network.api("r1").get("/-/ready").unwrap_err().to_string();
    assert!(why.contains("log.redb is damaged") && why.contains("tiertrack restore"), "{why}");
    assert!(log.exists());
}

#[test]
fn a_root_whose_state_differs_under_valid_checksums_rebuilds_by_itself() {
    let mut network = start();
    log_value(&network, &ROOTS);
    // Roots that start from a backup all have a snapshot.
    succeeded(network.cli("r1", &["backup", "saved"]));
    // A hub would have the depots adopted anew. That can drop the value before the states are first compared.
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    ROOTS.into_iter().for_each(|root| network.wipe(root));
    network.empty_vault();
    let (data, tls) = (network.node("r1").data.to_str().unwrap(), network.node("r1").tls.to_str().unwrap());
    succeeded(
        network
            .cli("r1", &["restore", "saved", "--name", "r1", "--data", data, "--tls", tls, "--let-coverage-go-back"]),
    );
    ROOTS.into_iter().for_each(|root| network.restart(root));
    ROOTS.into_iter().for_each(|root| network.await_ready(root));

    network.kill("r2");
    edit(&network.node("r2").data.join("group/snapshot"), |bytes| {
        flip_value(bytes);
        let checksum = crc32fast::hash(&[&bytes[4..8], &bytes[12..]].concat());
        bytes[8..12].copy_from_slice(&checksum.to_le_bytes());
    });
    network.restart("r2");
    await_rebuild(&network, "r2", "differs from the other members");
    ROOTS.into_iter().for_each(|root| assert_eq!(total_at(&network, root), Some(VALUE)));
}

#[test]
fn a_root_that_cannot_work_has_an_alarm_until_it_can() {
    let network = start();
    let [leader, full, third] = ranks(&network, "r1");
    network.limit_file_size(full, Some(0));
    let fault = eventually("an alarm is raised", || fault_of(&network, leader, full));
    assert!(fault.contains("disk is full"), "{fault}");
    assert_eq!([leader, third].map(|root| fault_of(&network, leader, root)), [None, None]);
    network.limit_file_size(full, None);
    until("it is cleared", || fault_of(&network, leader, full).is_none());
}
