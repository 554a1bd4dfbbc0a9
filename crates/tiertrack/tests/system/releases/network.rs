//! Upgrades of a whole network, on the samples that `recording` made.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::process::Signal;
use serde_json::{Value, json};
use tiertrack::cli::launch::Node;

use super::{
    ALL, DEPOTS, Expected, HUBS, ROOTS, copy, log_one_more, migrate_backup, samples, sources, wipe_for_sample,
};
use crate::common::{Network, eventually, now, succeeded, tiertrack, write_fleet, wrong_clock};

pub const OPTIONS: [&str; 3] = ["--no-sensors", "--roots", "3"];

fn find_samples(has_copies: bool) -> Vec<PathBuf> {
    let all = samples().into_iter().map(|it| it.join("network")).filter(|it| it.exists());
    all.filter(|it| it.join("h1/store").exists() == has_copies).collect()
}

/// Those of releases before 0.4.0, which need a migration.
pub fn network_samples() -> Vec<PathBuf> {
    let found = find_samples(false);
    assert!(found.len() >= 2);
    found
}

/// Those in which hubs keep their depots' logs and the catalog's history.
pub fn samples_with_copies() -> Vec<PathBuf> {
    let found = find_samples(true);
    assert!(!found.is_empty(), "run packaging/freeze");
    found
}

/// A stopped network with keys and ports of its own, and a sample's files.
pub struct Upgrade {
    pub network: Network,
    pub expected: Expected,
    error: i64,
}

impl Upgrade {
    pub fn of(sample: &Path) -> Upgrade {
        let (mut network, expected) = (Network::start_with(write_fleet, &OPTIONS), Expected::of(sample));
        network.down(Signal::TERM);
        network.empty_vault();
        for node in ROOTS.into_iter().chain(HUBS).chain(DEPOTS) {
            network.node_mut(node).pid = None;
            wipe_for_sample(&mut network, node);
            let Node { data, tls, .. } = network.node(node);
            for (from, to) in [(sample.join(node), data), (sample.join(format!("{node}.tls")), tls)] {
                if from.exists() {
                    copy(&from, to);
                }
            }
            // A sample has no keys, but the hubs' histories are signed under its authority.
            if let Ok(authority) = fs::read_to_string(sample.join("ca.pem")) {
                fs::write(tls.join("ca.pem"), fs::read_to_string(tls.join("ca.pem")).unwrap() + &authority).unwrap();
            }
        }
        let archive = network.folder().path().join("archive");
        fs::remove_dir_all(&archive).ok();
        copy(&sample.join("archive"), &archive);
        copy(&sample.join("fleet"), &network.path("fleet"));
        fs::write(network.folder().token_file(), &expected.token).unwrap();
        network.token = expected.token.clone();
        Upgrade { error: expected.clock_error(), network, expected }
    }

    pub fn start(&mut self, nodes: &[&str]) {
        nodes.iter().for_each(|node| self.network.restart_with_clock(node, self.error));
    }

    /// For a node that may not serve its API at once.
    pub fn start_unchecked(&mut self, node: &str) {
        let command = self.network.node(node).command.clone();
        let settings = self.environment().into_iter().map(|(name, value)| format!("{name}={value}"));
        self.network.node_mut(node).command.splice(..0, ["env".to_owned()].into_iter().chain(settings));
        self.network.restart(node);
        self.network.node_mut(node).command = command;
    }

    fn environment(&self) -> Vec<(&'static str, String)> {
        [wrong_clock::shim(), vec![("FAKETIME", format!("{:+}", self.error / 1000))]].concat()
    }

    pub fn assert_whole(&self, root: &str) {
        self.expected.assert_kept(&self.network, root);
        DEPOTS.into_iter().for_each(|depot| self.expected.assert_log_kept(&self.network, depot));
        self.expected.assert_carries_on(&self.network, root, log_one_more(&self.network, self.error));
    }

    /// Fails if the root answers meanwhile.
    fn await_refusal(&self, root: &str, depots: &str) {
        eventually(&format!("{root} waits for just {depots}"), || {
            let refusal = self.network.api(root).get(ALL).expect_err("coverage has moved back").to_string();
            refusal.contains(&format!("the migration: {depots}.")).then_some(())
        });
        self.network.await_ready(root);
    }

    fn value_of(&self, query: &str, group: Value) -> f64 {
        let answers = self.network.api("r1").get(&format!("{ALL}&query={query}")).unwrap();
        let rows = answers["answers"][0]["rows"].as_array().unwrap().iter().filter(|row| row["group"] == group);
        rows.map(|row| row["value"].as_f64().unwrap()).sum()
    }
}

#[test]
fn up_migrates_an_earlier_releases_network_by_itself() {
    for sample in network_samples() {
        let mut upgrade = Upgrade::of(&sample);
        upgrade.network.environment = upgrade.environment();
        upgrade.network.up(&OPTIONS);
        upgrade.assert_whole("r3");
        upgrade.network.down(Signal::TERM);
    }
}

#[test]
fn a_stored_label_keeps_its_meaning_though_its_name_has_been_given_another() {
    for sample in network_samples() {
        let mut upgrade = Upgrade::of(&sample);
        upgrade.start(&[&ROOTS[..], &HUBS, &DEPOTS].concat());
        upgrade.expected.assert_kept(&upgrade.network, "r1");
        let sensors = upgrade.network.path("fleet/sensors.csv");
        fs::write(&sensors, fs::read_to_string(&sensors).unwrap() + "t5,d2,temperature,full moon\n").unwrap();
        // Migrated roots take no change until every hub has linked, as after a restore.
        succeeded(eventually("the hubs have linked", || {
            let output = upgrade.network.cli("r1", &["fleet", "apply", "fleet", "--yes"]);
            (!String::from_utf8_lossy(&output.stderr).contains("these hubs may hold")).then_some(output)
        }));
        let batch = json!([{ "sensor": "t5", "time": now() + upgrade.error, "value": 7 }]);
        let logged_at = eventually("d2 has the sensor", || {
            upgrade.network.api("d2").post("/api/v1/readings", &batch).unwrap()["logged_at"].as_i64()
        });
        upgrade.network.await_value("total", logged_at + 10_000);
        let group = json!({ "uploads_every": "full moon", "stale_after": "5m" });
        assert_eq!(upgrade.value_of("by_new_names", group), 7.0);
    }
}

/// `r3` was down for the last changes, which only the other two hold.
#[test]
fn any_majority_of_migrated_roots_has_every_change_and_waits_for_the_last_depot() {
    for (sample, [first, second, last]) in network_samples().into_iter().zip([["r3", "r1", "r2"], ["r3", "r2", "r1"]]) {
        let mut upgrade = Upgrade::of(&sample);
        upgrade.start(&[first, second]);
        // A root whose disk has been copied takes part only once it has heard from every other.
        upgrade.start(&[last]);
        upgrade.await_refusal(first, "d1, d2, d3");
        upgrade.network.kill(last);
        upgrade.start(&["h1", "h2", "d1", "d2"]);
        upgrade.await_refusal(first, "d3");
        upgrade.start(&["d3"]);
        upgrade.assert_whole(first);
        let tokens = upgrade.network.api(first).get("/api/v1/tokens").unwrap().to_string();
        assert!(tokens.contains("gateway") && !tokens.contains("leaver"), "{tokens}");
    }
}

#[test]
fn an_operator_may_call_it_a_restore_and_the_missing_depot_still_counts_once_it_is_back() {
    for sample in network_samples() {
        let mut upgrade = Upgrade::of(&sample);
        upgrade.start(&[&ROOTS[..], &HUBS, &["d1", "d2"]].concat());
        upgrade.await_refusal("r1", "d3");
        let said = succeeded(upgrade.network.cli("r1", &["migrate", "--call-it-a-restore"]));
        assert!(said.contains("moved back for d3"), "{said}");
        let covered_to = |answers: &Value| sources(answers)[2]["covered_to"].as_i64();
        let root = upgrade.network.api("r1");
        assert!(covered_to(&root.get(ALL).unwrap()) < covered_to(&upgrade.expected.answers));
        assert!(root.get("/api/v1/audit").unwrap().to_string().contains("without waiting for: d3"));

        upgrade.start(&["d3"]);
        upgrade.network.await_value("total", upgrade.expected.time + 10_000);
        upgrade.expected.answers["sources"][2]["archived_to"].take();
        upgrade.assert_whole("r1");
    }
}

#[test]
fn a_depot_that_loses_its_disk_before_it_has_caught_up_is_still_waited_for() {
    let mut upgrade = Upgrade::of(&network_samples()[0]);
    upgrade.network.wipe("d3");
    upgrade.start(&[&ROOTS[..], &HUBS, &DEPOTS].concat());
    upgrade.network.await_ready("d3");
    let until = now() + 15_000;
    while now() < until {
        upgrade.await_refusal("r1", "d3");
    }
    succeeded(upgrade.network.cli("r1", &["migrate", "--call-it-a-restore"]));
    upgrade.network.await_source("d3", "was reset", |source| source["reset_at"].is_i64() && source["stale"] == false);
}

#[test]
fn a_backup_of_three_roots_is_answered_from_at_once_with_every_depot_away() {
    for sample in network_samples() {
        let mut upgrade = Upgrade::of(&sample);
        ROOTS.into_iter().for_each(|root| upgrade.network.wipe(root));
        migrate_backup(&upgrade.network, &sample);
        upgrade.start(&ROOTS);
        let version = |answers: &Value| answers["version"].as_u64().unwrap();
        let first = upgrade.expected.assert_kept(&upgrade.network, "r2");
        // The old roots may have run on for an hour after the backup, at four ticks a second.
        assert!(version(&first) > version(&upgrade.expected.answers) + 4 * 3600);
        upgrade.start(&[&HUBS[..], &DEPOTS].concat());
        upgrade.assert_whole("r3");
    }
}

#[test]
fn a_depot_that_is_upgraded_on_a_full_disk_becomes_current() {
    for sample in network_samples() {
        let mut upgrade = Upgrade::of(&sample);
        upgrade.start(&[&ROOTS[..], &["d2", "d3"]].concat());
        let (command, note) =
            (upgrade.network.node("d1").command.clone(), upgrade.network.node("d1").data.join("note"));
        let no_room = ["sh", "-c", "trap '' XFSZ; ulimit -f 0; exec \"$@\"", "sh"].map(String::from);
        upgrade.network.node_mut("d1").command.splice(..0, no_room);
        upgrade.start(&["d1"]);
        upgrade.start(&HUBS);
        let time = Some(now() + upgrade.error + 5000);
        upgrade.network.await_source("d1", "is current", |source| source["covered_to"].as_i64() > time);
        assert_eq!(fs::read(note).unwrap(), fs::read(sample.join("d1/note")).unwrap());
        upgrade.network.node_mut("d1").command = command;
        upgrade.start(&["d1"]);
        upgrade.assert_whole("r1");
    }
}

#[test]
fn migrate_says_what_it_did_to_each_node_and_does_nothing_a_second_time() {
    let upgrade = Upgrade::of(&network_samples()[0]);
    let folder = upgrade.network.folder();
    for outcome in ["has been migrated", "needs no migration"] {
        let said = succeeded(tiertrack(["migrate".as_ref(), folder.path().as_os_str()]));
        assert_eq!(said.lines().filter(|line| line.ends_with(outcome)).count(), 6, "{said}");
    }
}
