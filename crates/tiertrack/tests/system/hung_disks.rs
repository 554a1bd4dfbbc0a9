//! Files that hang. Opening a pipe that nobody reads waits as a hung disk does, and needs no privileges.

use std::fs;
use std::path::Path;

use rustix::fs::{CWD, Mode, mkfifoat};
use serde_json::json;

use crate::common::{Network, now, until};

fn hang(path: &Path) {
    // The node may be writing a draft of that name just now.
    until("the pipe is made", || mkfifoat(CWD, path, Mode::RWXU).is_ok());
}

fn log_of(network: &Network, node: &str) -> String {
    fs::read_to_string(&network.node(node).log).unwrap()
}

#[test]
fn hubs_whose_small_files_hang_start_and_report() {
    let mut network = Network::start();
    for hub in ["h1", "h2"] {
        network.kill(hub);
        for draft in ["minute.new", "dials.new"].map(|name| network.node(hub).data.join(name)) {
            fs::remove_file(&draft).ok();
            hang(&draft);
        }
        network.restart(hub);
    }
    let logged_at = network.log("d1", "t1", 1.0);
    network.await_source("d1", "is covered", |source| source["covered_to"].as_i64() >= Some(logged_at));
}

/// It saves why it has rejected a reading in the name of a file, which has a bit for each reason.
fn stick_depot(network: &Network) -> Vec<std::path::PathBuf> {
    let pipes = Vec::from_iter((0..16).map(|bit| network.node("d1").data.join(format!("rejecting.{}", 1 << bit))));
    pipes.iter().for_each(|path| hang(path));
    let api = network.api("d1");
    std::thread::spawn(move || api.post("/api/v1/readings", &json!([{"sensor": "nobody", "time": now(), "value": 1}])));
    pipes
}

#[test]
fn a_depot_that_is_stuck_is_not_ready_and_says_where() {
    let network = Network::start();
    network.await_ready("d1");
    let pipes = stick_depot(&network);
    until("it is not ready", || !network.is_ready("d1"));
    until("it says where", || log_of(&network, "d1").contains("s in logging a batch"));
    let open = |path| fs::File::options().read(true).write(true).open(path);
    let _readers = Vec::from_iter(pipes.iter().flat_map(open));
    network.await_ready("d1");
    network.log("d1", "t1", 1.0);
}

#[test]
fn a_depot_that_stays_stuck_starts_again_with_twice_the_patience() {
    let mut network = Network::start();
    network.node_mut("d1").command.splice(..0, ["env".to_owned(), "TIERTRACK_STUCK_SECONDS=12".to_owned()]);
    network.restart("d1");
    network.await_ready("d1");
    let pipes = stick_depot(&network);
    until("it is not ready", || !network.is_ready("d1"));
    pipes.iter().for_each(|path| fs::remove_file(path).unwrap());
    network.await_ready("d1");
    network.log("d1", "t1", 1.0);
    let variables = fs::read(format!("/proc/{}/environ", network.node("d1").pid.unwrap())).unwrap();
    assert!(String::from_utf8_lossy(&variables).contains("TIERTRACK_STUCK_SECONDS=24"));
}
