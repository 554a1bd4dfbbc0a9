//! Hubs store only in the network's one archive.

use std::fs;
use std::path::Path;

use crate::archive::{QUICK, await_past};
use crate::common::{Network, now, succeeded, tiertrack, until, write_fleet};

fn url(folder: &Path) -> String {
    format!("file://{}", folder.display())
}

/// Restarts both hubs, so that no depot has a better one to go to.
fn restart_hubs(network: &mut Network, archive: Option<&Path>) {
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    for hub in ["h1", "h2"] {
        let command = &mut network.node_mut(hub).command;
        if let Some(place) = command.iter().position(|word| word == "--archive") {
            command.drain(place..place + 2);
        }
        command.extend(archive.into_iter().flat_map(|folder| ["--archive".into(), url(folder)]));
        network.restart(hub);
    }
}

/// Logs a reading, and checks that it is still waiting for the archive after several pieces would have been stored.
fn assert_outage(network: &Network) -> i64 {
    let logged_at = network.log("d1", "t1", 1.0);
    await_past(network, "d1", "covered_to", logged_at);
    let source = await_past(network, "d1", "covered_to", now() + 5000);
    assert!(source["archived_to"].as_i64() < Some(logged_at) && source["archiving"] == true, "{source}");
    logged_at
}

#[test]
fn another_archive_or_none_is_an_outage_and_a_moved_one_is_not() {
    let mut network = Network::start_with(write_fleet, &QUICK);
    await_past(&network, "d1", "archived_to", network.log("d1", "t1", 1.0));
    let (other, moved) = (network.path("other"), network.path("moved"));
    fs::create_dir(&other).unwrap();
    restart_hubs(&mut network, Some(&other));
    assert_outage(&network);
    assert_eq!(fs::read_dir(&other).unwrap().count(), 0);
    restart_hubs(&mut network, None);
    let logged_at = assert_outage(&network);

    fs::rename(network.path("network/archive"), &moved).unwrap();
    restart_hubs(&mut network, Some(&moved));
    await_past(&network, "d1", "archived_to", logged_at);
    assert_eq!(succeeded(tiertrack(["record", "t1", "--archive", &url(&moved)])).lines().count(), 1 + 3);
}

#[test]
fn a_folder_that_up_cannot_make_at_first_is_made_once_it_can_be() {
    let scratch = tempfile::tempdir().unwrap();
    let (obstacle, folder) = (scratch.path().join("share"), scratch.path().join("share/archive"));
    fs::write(&obstacle, "").unwrap();
    let network = Network::start_with(write_fleet, &[&QUICK[..], &["--archive", &url(&folder)]].concat());
    let logged_at = network.log("d1", "t1", 1.0);
    fs::remove_file(obstacle).unwrap();
    await_past(&network, "d1", "archived_to", logged_at);
}

/// All is lost but the object that names the archive, which docs/archive.md says to make again.
#[test]
fn an_archive_that_is_started_again_gets_the_fleet() {
    let mut network = Network::start_with(write_fleet, &QUICK);
    let (old, new) = (network.path("network/archive"), network.path("new"));
    let archive_through_each_hub = |network: &Network| {
        for _ in 0..2 {
            let logged = [("d1", "t1"), ("d3", "t3")].map(|(depot, sensor)| (depot, network.log(depot, sensor, 1.0)));
            logged.into_iter().for_each(|(depot, at)| drop(await_past(network, depot, "archived_to", at)));
        }
    };
    archive_through_each_hub(&network);
    until("the fleet is archived", || old.join("fleet").exists());
    archive_through_each_hub(&network);

    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    fs::create_dir(&new).unwrap();
    fs::rename(old.join("id"), new.join("id")).unwrap();
    restart_hubs(&mut network, Some(&new));
    archive_through_each_hub(&network);
    until("its readings have labels", || new.join("fleet").exists());
}

#[test]
fn changes_of_fleet_that_vanish_between_two_writes_are_stored_again() {
    let network = Network::start_with(write_fleet, &QUICK);
    let (fleet, away) = (network.path("network/archive/fleet"), network.path("away"));
    let archive_through_each_hub = || {
        let logged = [("d1", "t1"), ("d3", "t3")].map(|(depot, sensor)| (depot, network.log(depot, sensor, 1.0)));
        logged.into_iter().for_each(|(depot, at)| drop(await_past(&network, depot, "archived_to", at)));
    };
    archive_through_each_hub();
    until("the fleet is archived", || fleet.exists());
    (0..2).for_each(|_| archive_through_each_hub());

    fs::rename(&fleet, away).unwrap();
    archive_through_each_hub();
    until("its readings have labels", || fleet.exists());
}
