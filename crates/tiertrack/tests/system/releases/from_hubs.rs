//! The samples of release 0.4.0 and later, whose hubs can give back what depots and roots have lost.
//!
//! If these fail before a release is published, a stored format has changed: run `packaging/freeze --again`.

use std::fs;
use std::io::read_to_string;

use serde_json::Value;

use super::network::{Upgrade, samples_with_copies};
use super::{DEPOTS, HUBS, ROOTS, entries, includes, sources, wipe_for_sample};
use crate::common::{eventually, refusal, succeeded, tiertrack, until};

#[test]
fn a_network_whose_hubs_keep_copies_carries_on_from_its_folders() {
    for sample in samples_with_copies() {
        let mut upgrade = Upgrade::of(&sample);
        upgrade.start(&[&ROOTS[..], &HUBS, &DEPOTS].concat());
        upgrade.assert_whole("r3");
    }
}

#[test]
fn the_hubs_stores_give_a_depot_back_all_that_was_covered() {
    for sample in samples_with_copies() {
        let mut upgrade = Upgrade::of(&sample);
        upgrade.network.wipe("d1");
        let archived = entries(&upgrade.network.folder().path().join("archive"));
        archived.iter().filter(|it| !it.ends_with("id")).for_each(|folder| fs::remove_dir_all(folder).unwrap());
        upgrade.start(&[&ROOTS[..], &HUBS, &DEPOTS].concat());

        let (network, old) = (&upgrade.network, &sources(&upgrade.expected.answers)[0]);
        let new = network
            .await_source("d1", "has been rebuilt", |it| it["covered_to"].as_i64() > Some(upgrade.expected.time));
        assert_eq!((&new["readings"], &new["broke_at"]), (&old["readings"], &Value::Null), "{new}");
        let to = old["covered_to"].to_string();
        let covered = succeeded(tiertrack(["log", "dump", sample.join("d1").to_str().unwrap(), "--to", &to]));
        until("it has fetched its whole log", || {
            let log = network.api("d1").stream(&format!("/api/v1/readings?from=0&to={to}"));
            log.ok().and_then(|log| read_to_string(log).ok()).is_some_and(|log| log == covered)
        });
    }
}

#[test]
fn the_hubs_histories_roll_an_early_backup_forward() {
    for sample in samples_with_copies() {
        let mut upgrade = Upgrade::of(&sample);
        ROOTS.into_iter().for_each(|root| wipe_for_sample(&mut upgrade.network, root));
        let (root, file) = (upgrade.network.node("r1"), sample.join("early.backup"));
        let [file, data, tls] = [&file, &root.data, &root.tls].map(|path| path.to_str().unwrap());
        fs::copy(upgrade.network.node("h1").tls.join("history"), root.tls.join("history")).unwrap();
        succeeded(tiertrack(["restore", file, "--name", "r1", "--data", data, "--tls", tls, "--let-coverage-go-back"]));
        upgrade.start(&[&ROOTS[..], &HUBS].concat());

        let root = upgrade.network.api("r1");
        let is_of_catalog =
            |path: &str| ["tokens", "revocations", "queries", "rules"].iter().any(|it| path.contains(it));
        for (path, old) in upgrade.expected.replies.iter().filter(|(path, _)| is_of_catalog(path)) {
            until(&format!("{path} has {old}"), || root.get(path).is_ok_and(|new| includes(&new, old)));
        }
        let dropped = eventually("the root is sure", || {
            Some(refusal(root.get("/api/v1/queries/dropped"))).filter(|&status| status != 503)
        });
        assert_eq!(dropped, 404);
    }
}

#[test]
fn an_operator_can_give_up_going_back_to_0_4_and_believe_more_of_its_copies() {
    let mut upgrade = Upgrade::of(&samples_with_copies()[0]);
    upgrade.start(&[&ROOTS[..], &HUBS].concat());
    let network = &upgrade.network;
    let mappings = network.path("fleet/mappings.toml");
    fs::write(&mappings, fs::read_to_string(&mappings).unwrap() + "[lora]\npreset = 'the-things-stack'\n").unwrap();
    let apply = || network.cli("r1", &["fleet", "apply", "fleet", "--yes"]);
    until("the change is refused for that reason", || {
        let output = apply();
        assert!(!output.status.success(), "release 0.4.0 would stop at it");
        String::from_utf8_lossy(&output.stderr).contains("--no-going-back")
    });
    succeeded(network.cli("r1", &["migrate", "--no-going-back"]));
    succeeded(apply());

    let unsigned_to = || network.api("r1").get("/api/v1/status").unwrap()["unsigned_to"].as_i64().unwrap();
    let later = unsigned_to() + 1000;
    succeeded(network.cli("r1", &["migrate", "--believe-unsigned-to", &later.to_string()]));
    assert_eq!(unsigned_to(), later);
}
