//! Depots that came to harm under an earlier release, each in its own way. A sample's `harm` has their folders and a backup of the root.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{ALL, copy, includes, migrate_backup, only, samples, samples_folder, sources, wipe_for_sample};
use crate::common::{Network, eventually, now, succeeded, until};

const HUBS: [&str; 2] = ["h1", "h2"];
/// Each has one sensor, of the same name.
pub const DEPOTS: [&str; 9] = ["wiped", "imaged", "cut", "revived", "back", "away", "untold", "remnant", "absent"];

const QUERIES: &str = r#"
[total]
sql = "SELECT sum(value) FROM latest"
within = 0

[last]
sql = "SELECT depot, sum(value) FROM latest GROUP BY depot"
within = 0

[daily]
sql = "SELECT depot, count(*) FROM readings GROUP BY depot"
every = "1d"
within = 0
"#;

/// A sample's `expected.json`.
#[derive(Default, Serialize, Deserialize)]
struct Expected {
    time: i64,
    token: String,
    /// At the moment of the backup. Each depot that was running logged one more reading after that.
    answers: Value,
    /// Every reading that each depot acknowledged.
    sent: BTreeMap<String, Vec<Value>>,
}

pub fn found() -> Vec<PathBuf> {
    let found = Vec::from_iter(samples().into_iter().map(|it| it.join("harm")).filter(|it| it.exists()));
    assert!(!found.is_empty());
    found
}

fn write_fleet(fleet: &Path, depots: &[&str]) {
    let lines = |line: &dyn Fn(&str) -> String| String::from_iter(depots.iter().map(|depot| line(depot)));
    let home = |depot: &str| HUBS[usize::from(["remnant", "absent"].contains(&depot))];
    fs::write(fleet.join("depots.csv"), format!("depot,hub\n{}", lines(&|it| format!("{it},{}\n", home(it))))).unwrap();
    fs::write(fleet.join("sensors.csv"), format!("sensor,depot\n{}", lines(&|it| format!("{it},{it}\n")))).unwrap();
    fs::write(fleet.join("queries.toml"), QUERIES).unwrap();
}

fn source<'a>(answers: &'a Value, depot: &str) -> &'a Value {
    sources(answers).iter().find(|it| it["depot"] == depot).unwrap()
}

fn rows<'a>(answers: &'a Value, query: &str) -> &'a [Value] {
    answers["answers"].as_array().unwrap().iter().find(|it| it["query"] == query).unwrap()["rows"].as_array().unwrap()
}

fn sum_for(answers: &Value, query: &str, depot: &str) -> f64 {
    rows(answers, query).iter().filter(|row| row["group"]["depot"] == depot).filter_map(|it| it["value"].as_f64()).sum()
}

/// Once these depots are covered to the present.
fn current_answers(network: &Network, depots: &[&str], clock_error: i64) -> Value {
    let time = Some(now() + clock_error + 1000);
    eventually("every depot is current", || {
        let answers = network.api("r1").get(ALL).ok()?;
        depots.iter().all(|depot| source(&answers, depot)["covered_to"].as_i64() > time).then_some(answers)
    })
}

#[test]
fn depots_that_an_earlier_release_had_reset_or_mended_carry_on_and_count_nothing_twice() {
    for sample in found() {
        let Expected { time, token, answers: old, sent } =
            serde_json::from_slice(&fs::read(sample.join("expected.json")).unwrap()).unwrap();
        let mut network = Network::start_with(|fleet| write_fleet(fleet, &DEPOTS), &["--no-sensors"]);
        HUBS.into_iter().chain(DEPOTS).chain(["r1"]).for_each(|node| wipe_for_sample(&mut network, node));
        migrate_backup(&network, &sample);
        DEPOTS.into_iter().for_each(|depot| copy(&sample.join(depot), &network.node(depot).data));
        network.token = token;
        let (error, present) = (time + 5000 - now(), &DEPOTS[..DEPOTS.len() - 1]);
        ["r1"].iter().chain(&HUBS).chain(present).for_each(|node| network.restart_with_clock(node, error));

        // The sum that has the remnant in it stays as it was shown, until its neighbour is back.
        let total = |answers: &Value| only(rows(answers, "total"), &["value", "covered_to"]);
        assert_eq!(total(&current_answers(&network, present, error)), total(&old));
        network.restart_with_clock("absent", error);
        let new = current_answers(&network, &DEPOTS, error);
        for depot in DEPOTS {
            let (before, after) = (source(&old, depot), source(&new, depot));
            let harm = |source| only([source], &["reset_at", "lost"]);
            assert!(includes(&harm(after), &harm(before)), "{before} has become {after}");
            let unheard = u64::from(!["away", "absent"].contains(&depot));
            assert_eq!(after["readings"], before["readings"].as_u64().unwrap() + unheard, "{after}");
            let last = if depot == "away" { 0.0 } else { sent[depot].last().unwrap()["value"].as_f64().unwrap() };
            assert_eq!(sum_for(&new, "last", depot), last, "{depot}");
        }
        assert_eq!(source(&new, "untold")["lost"].as_array().unwrap().len(), 1);
        assert!(source(&new, "imaged")["pending"].as_u64() > Some(0));
        let each = DEPOTS.into_iter().map(|depot| sum_for(&new, "last", depot));
        assert_eq!(rows(&new, "total")[0]["value"].as_f64(), Some(each.sum()));

        for (depot, readings) in &sent {
            let receipt =
                eventually("it is sent again", || network.api(depot).post("/api/v1/readings", &json!(readings)).ok());
            assert_eq!(receipt["rejected"], json!([]), "{depot}");
        }
        let new = current_answers(&network, &DEPOTS, error);
        for (depot, sent) in sent.iter().map(|(depot, sent)| (&**depot, sent.len() as u64)) {
            let source = source(&new, depot);
            let [counted, pending] = ["readings", "pending"].map(|it| source[it].as_u64().unwrap());
            assert!(counted <= sent && sent <= counted + pending, "{sent} were sent to {source}");
            assert!(counted == sent || source["reset_at"].is_i64(), "{sent} were sent to {source}");
            assert!(sum_for(&new, "daily", depot) == counted as f64 || depot == "remnant", "{source}");
        }
    }
}

struct Recording {
    network: Network,
    sent: BTreeMap<String, Vec<Value>>,
}

impl Recording {
    /// Logs so many readings, each in a batch of its own, and returns the last log time.
    fn log(&mut self, depot: &str, count: usize) -> i64 {
        let mut logged_at = 0;
        for _ in 0..count {
            until("the log time has moved on", || now() > logged_at + 1);
            let sent = self.sent.entry(depot.into()).or_default();
            let reading = json!({ "sensor": depot, "time": now(), "value": sent.len() + 1 });
            let receipt =
                eventually("it is logged", || self.network.api(depot).post("/api/v1/readings", &json!([reading])).ok());
            logged_at = receipt["logged_at"].as_i64().unwrap_or_else(|| panic!("{depot}: {receipt}"));
            sent.push(reading);
        }
        logged_at
    }

    fn log_and_cover(&mut self, depots: &[&str], count: usize) {
        for (depot, time) in Vec::from_iter(depots.iter().map(|depot| (depot, self.log(depot, count)))) {
            self.network.await_source(depot, "is covered", |it| it["covered_to"].as_i64() >= Some(time));
        }
    }

    fn back_up(&self, depot: &str) {
        self.network.pause(depot);
        copy(&self.network.node(depot).data, &self.network.path(depot));
        self.network.resume(depot);
    }

    fn put_back(&mut self, depot: &str) {
        self.network.wipe(depot);
        copy(&self.network.path(depot), &self.network.node(depot).data);
        self.network.restart(depot);
    }

    /// Zeroes some bytes in the middle of what `log` adds, in the segment and in its mirror.
    fn damage(&mut self, depot: &str, log: impl FnOnce(&mut Recording)) {
        let segment = self.network.node(depot).data.join("0000000000.log");
        let before = fs::read(&segment).unwrap().len();
        log(self);
        self.network.kill(depot);
        let mut bytes = fs::read(&segment).unwrap();
        let middle = before.midpoint(bytes.len());
        bytes[middle - 10..middle + 10].fill(0);
        [segment.with_extension("mirror"), segment].into_iter().for_each(|file| fs::write(file, &bytes).unwrap());
        self.network.restart(depot);
        self.network.await_ready(depot);
    }

    fn apply(&self, depots: &[&str]) {
        write_fleet(&self.network.path("fleet"), depots);
        succeeded(self.network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
        self.network.await_snapshot("the fleet has changed", |answers| sources(answers).len() == depots.len());
    }

    fn await_reset(&self, depot: &str, after: i64) {
        self.network
            .await_source(depot, "was reset", |it| it["reset_at"].as_i64() > Some(after) && it["stale"] == false);
    }
}

/// `SAMPLE` names the release, and `SAMPLE_PROGRAM` is its program. Only 0.3.0 does all that this waits for.
#[test]
#[ignore = "it writes into the repository, and needs the program of release 0.3.0"]
fn record_depots_that_came_to_harm() {
    let [sample, program] = ["SAMPLE", "SAMPLE_PROGRAM"].map(|name| std::env::var(name).unwrap());
    let network = Network::start_program(&program, |fleet| write_fleet(fleet, &DEPOTS), &["--no-sensors"]);
    let mut it = Recording { network, sent: BTreeMap::new() };
    it.log_and_cover(&DEPOTS, 3);
    it.back_up("imaged");
    it.log_and_cover(&["imaged"], 3);

    HUBS.into_iter().for_each(|hub| it.network.kill(hub));
    it.network.wipe("wiped");
    it.put_back("imaged");
    it.network.await_ready("imaged");
    it.network.api("imaged").post("/api/v1/readings", &json!(it.sent["imaged"][4..])).unwrap();
    it.log("imaged", 2);
    it.damage("cut", |it| _ = it.log("cut", 7));
    it.damage("revived", |it| {
        it.log("revived", 7);
        it.back_up("revived");
    });
    HUBS.into_iter().chain(["wiped"]).for_each(|node| it.network.restart(node));
    ["wiped", "imaged"].into_iter().for_each(|depot| it.await_reset(depot, 0));
    for depot in ["cut", "revived"] {
        it.network.await_source(depot, "has lost readings", |it| it["lost"][0].is_array() && it["stale"] == false);
    }
    it.log_and_cover(&["wiped", "imaged", "cut", "remnant", "absent"], 2);

    let time = now() - 2500;
    it.put_back("revived");
    it.network.wipe("wiped");
    it.network.restart("wiped");
    it.network.kill("away");
    it.apply(&Vec::from_iter(DEPOTS.into_iter().filter(|depot| !["back", "away"].contains(depot))));
    it.apply(&DEPOTS);
    ["revived", "wiped", "back"].into_iter().for_each(|depot| it.await_reset(depot, time));
    it.network.await_source("back", "has heard", |it| it["fleet"].as_u64() > Some(1));

    ["remnant", "absent"]
        .into_iter()
        .for_each(|depot| _ = it.network.await_source(depot, "is home", |it| it["hub"] == "h2"));
    ["absent", "remnant"].into_iter().for_each(|depot| it.network.pause(depot));
    ["h2", "absent"].into_iter().for_each(|node| it.network.kill(node));
    it.network.wipe("remnant");
    ["h2", "remnant"].into_iter().for_each(|node| it.network.restart(node));
    it.await_reset("remnant", 0);
    let running = Vec::from_iter(DEPOTS.into_iter().filter(|depot| !["away", "absent"].contains(depot)));
    it.log_and_cover(&running, 2);

    HUBS.into_iter().for_each(|hub| it.network.kill(hub));
    succeeded(it.network.cli("r1", &["backup", "roots.backup"]));
    let answers = it.network.api("r1").get(ALL).unwrap();
    // That release gives up all four.
    it.damage("untold", |it| _ = it.log("untold", 4));
    running.into_iter().for_each(|depot| _ = it.log(depot, 1));

    let (Recording { mut network, sent }, sample) = (it, samples_folder().join(sample).join("harm"));
    let expected = Expected { time: now() + 2000, token: network.token.clone(), answers, sent };
    fs::create_dir(&sample).expect("a release has one sample, which is never replaced");
    fs::write(sample.join("expected.json"), serde_json::to_vec(&expected).unwrap()).unwrap();
    fs::copy(network.path("roots.backup"), sample.join("roots.backup")).unwrap();
    fs::copy(network.node("r1").tls.join("revocations"), sample.join("revocations")).ok();
    for depot in DEPOTS {
        network.kill(depot);
        fs::remove_file(network.node(depot).data.join("reserve")).ok();
        copy(&network.node(depot).data, &sample.join(depot));
    }
}
