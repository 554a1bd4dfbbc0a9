//! What `tiertrack up` promises to whoever runs it.

use std::fs;
use std::path::Path;

use rustix::process::Signal;
use tiertrack::pki::Role;

use crate::common::{Network, now, succeeded, tiertrack, until, write_fleet};

fn is_running(pid: Option<u32>) -> bool {
    Path::new(&format!("/proc/{}", pid.unwrap())).exists()
}

#[test]
fn readings_reach_the_root_through_both_hubs() {
    let network = Network::start();
    assert!(network.nodes.iter().all(|node| network.is_ready(&node.name)));
    network.log("d1", "t1", 4.25);
    network.log("d2", "t2", 9.0);
    let logged_at = network.log("d3", "t3", -1.5);
    assert_eq!(network.await_value("total", logged_at), Some(11.75));
    for node in &network.nodes {
        assert!(network.metrics(&node.name).contains("tiertrack_"));
    }
}

#[test]
fn simulated_sensors_run_unless_turned_off() {
    let network = Network::start_with(write_fleet, &[]);
    network.await_source("d3", "has readings", |source| source["readings"].as_u64() > Some(4));
}

#[test]
fn commands_name_every_address_and_no_secret() {
    let network = Network::start_with(write_fleet, &["--no-sensors", "--roots", "3", "--spread"]);
    let dialled = |name: &str, flag: &str| -> Vec<String> {
        network.node(name).command.windows(2).filter(|pair| pair[0] == flag).map(|pair| pair[1].clone()).collect()
    };
    let remote = |name: &str| format!("{name}={}", network.node(name).listen.as_ref().unwrap());
    assert_eq!(dialled("d1", "--hub"), ["h1", "h2"].map(remote));
    assert_eq!(dialled("d3", "--hub"), ["h2", "h1"].map(remote));
    assert_eq!(dialled("h1", "--root"), ["r1", "r2", "r3"].map(remote));

    network.await_value("total", network.log("d1", "t1", 1.0));
    for node in &network.nodes {
        assert!(!node.command.concat().contains(&network.token));
        assert!(!fs::read_to_string(&node.log).unwrap().contains(&network.token));
    }
}

#[test]
fn it_outlives_a_node_whose_command_brings_it_back_with_an_empty_disk() {
    let mut network = Network::start();
    network.await_value("total", network.log("d1", "t1", 2.0));
    for name in ["h1", "d2"] {
        network.wipe(name);
        assert!(!network.is_ready(name));
        network.restart(name);
        network.await_ready(name);
    }
    assert_eq!(network.await_value("total", network.log("d2", "t2", 3.0)), Some(5.0));
    assert!(network.down(Signal::INT).success());
}

#[test]
fn it_stops_every_node_and_a_second_run_carries_on() {
    let mut network = Network::start();
    network.log("d1", "t1", 2.0);
    let (token, before) = (network.token.clone(), network.nodes.clone());
    network.pause("h2");
    assert!(network.down(Signal::TERM).success());
    assert!(!before.iter().any(|node| is_running(node.pid)));

    network.up(&["--no-sensors"]);
    assert_eq!(network.token, token);
    assert!(network.nodes.iter().map(|node| &node.command).eq(before.iter().map(|node| &node.command)));
    assert_eq!(network.await_value("total", now()), Some(2.0));
}

#[test]
fn a_folder_in_use_is_left_alone() {
    let network = Network::start();
    let [fleet, data] = ["fleet", "network"].map(|name| network.path(name).display().to_string());
    let second = tiertrack(["up", "--fleet", &fleet, "--data", &data]);
    assert!(!second.status.success() && String::from_utf8_lossy(&second.stderr).contains("already running"));
    let published = network.folder().network().unwrap().unwrap();
    assert_eq!(published.nodes.iter().filter(|node| node.role == Role::Depot && is_running(node.pid)).count(), 3);
}

#[test]
fn a_node_that_cannot_start_is_reported_in_its_own_words() {
    let scratch = tempfile::tempdir().unwrap();
    write_fleet(scratch.path());
    let [fleet, data] = ["", "network"].map(|name| scratch.path().join(name).display().to_string());
    let failed = tiertrack(["up", "--fleet", &fleet, "--data", &data, "--tune", "no-such-setting=1"]);
    assert!(!failed.status.success() && String::from_utf8_lossy(&failed.stderr).contains("no-such-setting"));
    assert!(!scratch.path().join("network/nodes.json").exists());
}

#[test]
fn it_resumes_though_its_folder_still_has_a_depot_that_has_been_retired() {
    let mut network = Network::start();
    succeeded(network.cli("r1", &["fleet", "export", "export"]));
    for file in ["depots.csv", "sensors.csv"].map(|name| network.path("export").join(name)) {
        let text = fs::read_to_string(&file).unwrap();
        fs::write(file, String::from_iter(text.split_inclusive('\n').filter(|row| !row.contains("d2")))).unwrap();
    }
    succeeded(network.cli("r1", &["fleet", "apply", "export", "--yes"]));
    until("d2 has heard", || network.api("d2").stream("/-/ready").is_err());
    network.down(Signal::TERM);
    network.up(&["--no-sensors"]);
    assert_eq!(network.await_value("total", network.log("d1", "t1", 3.0)), Some(3.0));
}
