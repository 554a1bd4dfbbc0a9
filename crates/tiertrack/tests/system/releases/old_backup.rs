//! A backup of 0.2.0 that is older than the changes of the fleet which its depots have heard of. That release kept no history of them.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};

use super::{DEPOTS, HUBS, copy, migrate_backup, samples_folder, wipe_for_sample};
use crate::common::{self, Network, eventually, now, succeeded, until};

const TOTAL: &str = "[total]\nsql = 'SELECT sum(value) FROM latest'\nwithin = 0\n";
const BY_LINE: &str =
    "[by_line]\nsql = 'SELECT line, count(*) FROM readings GROUP BY line'\nevery = '1d'\nwithin = 0\n";
/// The backup has the first. Then `t1` is relabelled and `d2` gains a sensor, a column is dropped, and that comes back with another text.
const FLEETS: [&str; 4] = [
    "sensor,depot,kind,line\nt1,d1,a,old\nt2,d2,a,old\nt3,d3,a,old\n",
    "sensor,depot,kind,line\nt1,d1,b,old\nt2,d2,a,old\nt3,d3,a,old\nt4,d2,a,old\n",
    "sensor,depot,kind\nt1,d1,b\nt2,d2,a\nt3,d3,a\nt4,d2,a\n",
    "sensor,depot,kind,line\nt1,d1,b,new\nt2,d2,a,new\nt3,d3,a,new\nt4,d2,a,new\n",
];

fn sample() -> PathBuf {
    samples_folder().join("0.2.0/old-backup")
}

fn write_fleet(fleet: &Path, sensors: &str) {
    fs::write(fleet.join("depots.csv"), common::DEPOTS).unwrap();
    fs::write(fleet.join("sensors.csv"), sensors).unwrap();
    fs::write(fleet.join("queries.toml"), [TOTAL, if sensors.contains("line") { BY_LINE } else { "" }].concat())
        .unwrap();
}

/// Each sensor read once under each fleet that it was in.
#[test]
fn depots_that_a_backup_of_an_earlier_release_cannot_account_for_are_held_and_lose_nothing() {
    let (time, token): (i64, String) =
        serde_json::from_slice(&fs::read(sample().join("expected.json")).unwrap()).unwrap();
    let mut network = Network::start_with(|fleet| write_fleet(fleet, FLEETS[0]), &["--no-sensors"]);
    let nodes = || ["r1"].into_iter().chain(HUBS).chain(DEPOTS);
    nodes().for_each(|node| wipe_for_sample(&mut network, node));
    migrate_backup(&network, &sample());
    DEPOTS.into_iter().for_each(|depot| copy(&sample().join(depot), &network.node(depot).data));
    let error = time + 5000 - now();
    network.token = token;
    nodes().for_each(|node| network.restart_with_clock(node, error));

    network.await_source("d3", "counts all of its own", |source| source["readings"] == 4);
    for depot in ["d1", "d2"] {
        until("it is held", || {
            let alarms = eventually("r1 lists the alarms", || network.api("r1").get("/api/v1/alarms").ok());
            alarms["active"].as_array().unwrap().iter().any(|it| it["kind"] == "held" && it["depot"] == depot)
        });
    }

    // These are the steps of the operations guide.
    write_fleet(&network.path("fleet"), FLEETS[3]);
    until("it is applied", || network.cli("r1", &["fleet", "apply", "fleet", "--yes"]).status.success());
    for depot in ["d1", "d2"] {
        network.kill(depot);
        let dump = succeeded(network.cli("r1", &["log", "dump", network.node(depot).data.to_str().unwrap()]));
        fs::write(network.path(&format!("{depot}.csv")), dump).unwrap();
        network.wipe(depot);
        network.restart_with_clock(depot, error);
    }
    for (depot, readings) in [("d1", 4), ("d2", 7)] {
        network.await_source(depot, "is current", |source| source["stale"] == false);
        succeeded(network.cli(depot, &["log", "send", &format!("{depot}.csv")]));
        let source = network.await_source(depot, "counts them", |source| source["readings"].as_u64() >= Some(readings));
        assert_eq!((&source["readings"], source.get("lost").unwrap_or(&json!([]))), (&json!(readings), &json!([])));
    }
}

/// `SAMPLE_PROGRAM` is the program of 0.2.0.
#[test]
#[ignore = "it writes into the repository"]
fn record_a_backup_that_is_older_than_its_depots_fleet() {
    let program = std::env::var("SAMPLE_PROGRAM").unwrap();
    let mut network = Network::start_program(&program, |fleet| write_fleet(fleet, FLEETS[0]), &["--no-sensors"]);
    let mut fleet = json!(null);
    for sensors in FLEETS {
        if !sensors.contains("line") {
            network.api("r1").delete("/api/v1/queries/by_line").unwrap();
        }
        write_fleet(&network.path("fleet"), sensors);
        succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
        let has_it = |source: &Value| source["fleet"] != fleet && source["stale"] == false;
        [fleet, ..] = DEPOTS.map(|depot| network.await_source(depot, "has the fleet", has_it)["fleet"].take());
        for line in sensors.lines().skip(1) {
            network.await_value("total", network.log(&line[3..5], &line[..2], 1.0));
        }
        if sensors == FLEETS[0] {
            succeeded(network.cli("r1", &["backup", "roots.backup"]));
        }
    }
    fs::create_dir(sample()).expect("a sample is never replaced");
    fs::write(sample().join("expected.json"), json!([now(), network.token]).to_string()).unwrap();
    fs::copy(network.path("roots.backup"), sample().join("roots.backup")).unwrap();
    for depot in DEPOTS {
        network.kill(depot);
        copy(&network.node(depot).data, &sample().join(depot));
    }
}
