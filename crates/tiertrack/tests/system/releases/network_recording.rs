//! Makes a release's sample of a whole network: three roots whose folders differ, and depots that have come to harm.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};

use super::recording::ALL;
use super::{DEPOTS, Expected, HUBS, ROOTS, copy, log_checksum, only, samples_folder};
use crate::common::{self, Network, QUERIES, eventually, now, succeeded, until};

/// More than a segment holds.
const SEGMENT: i64 = 100_000;
const DAY: i64 = 86_400_000;

/// Its last two labels have names that a later release gave a meaning to.
const DEPOTS_CSV: &str = "depot,hub,region,stale_after\nd1,h1,north,lunch\nd2,h1,north,5m\nd3,h2,south,\n";
const SENSORS_CSV: &str = "sensor,depot,kind,uploads_every\n\
    t1,d1,temperature,weekday\ndoor1,d1,door,1h\nt2,d2,temperature,1h\ndoor2,d2,door,\nt3,d3,temperature,\n";

const MORE_QUERIES: &str = r#"
[by_depot]
sql = "SELECT depot, count(*) FROM readings GROUP BY depot"
every = "1d"
within = 0

[by_new_names]
sql = "SELECT uploads_every, stale_after, sum(value) FROM readings GROUP BY uploads_every, stale_after"
every = "10s"
within = 1

[dropped]
sql = "SELECT max(value) FROM latest"
within = 0
"#;

fn found(fleet: &Path) {
    let write = |name: &str, text: &str| fs::write(fleet.join(name), text).unwrap();
    write("depots.csv", &format!("{DEPOTS_CSV}d4,h2,west,\n"));
    write("sensors.csv", &format!("{SENSORS_CSV}t4,d4,temperature,\n"));
    write("queries.toml", &[QUERIES, MORE_QUERIES].concat());
    write("rules.toml", "[warm]\nwhen = \"kind = 'temperature' AND value > 8\"\nfor = \"5s\"\n");
}

fn log(network: &Network, depot: &str, readings: impl IntoIterator<Item = (&'static str, i64, f64)>) -> i64 {
    let reading = |(sensor, time, value)| json!({ "sensor": sensor, "time": time, "value": value });
    let receipt = network.api(depot).post("/api/v1/readings", &readings.into_iter().map(reading).collect()).unwrap();
    assert_eq!(receipt["rejected"], json!([]));
    receipt["logged_at"].as_i64().unwrap()
}

/// Fills a segment with readings from two days ago, so that no open window needs them.
fn fill(network: &Network, depot: &str, sensor: &'static str, round: i64) -> i64 {
    let from = now() - 2 * DAY + round * 10 * SEGMENT;
    log(network, depot, (from..from + SEGMENT).map(|time| (sensor, time, 1.0)))
}

/// Zeroes the second half of a stopped depot's segment, and takes away its mirror and its copy.
fn ruin(network: &Network, depot: &str, number: u32) {
    let path = network.node(depot).data.join(format!("{number:010}.log"));
    let mut bytes = fs::read(&path).unwrap();
    let half = bytes.len() / 2;
    bytes[half..].fill(0);
    fs::write(&path, bytes).unwrap();
    ["mirror", "copy"].into_iter().for_each(|it| drop(fs::remove_file(path.with_extension(it))));
}

fn restart(network: &mut Network, nodes: &[&str]) {
    nodes.iter().for_each(|node| network.restart(node));
    nodes.iter().for_each(|node| network.await_ready(node));
}

/// Has a sensor warm for long enough, and acknowledges that. Gives the path that does so.
fn acknowledge_an_excursion(network: &Network, depot: &str, sensor: &'static str) -> String {
    let start = now() + 1;
    log(network, depot, [(sensor, start, 9.0)]);
    until("the rule's time has passed", || now() > start + 5000);
    network.log(depot, sensor, 11.0);
    let id = eventually("the excursion is listed", || {
        let listed = network.api("r1").get(&format!("/api/v1/excursions?sensor={sensor}")).ok()?;
        Some(listed["excursions"][0]["id"].as_str()?.to_owned())
    });
    let path = format!("/api/v1/excursions/{id}/acknowledge");
    network.api("r1").post(&path, &json!({ "note": format!("moved the stock from {sensor}") })).unwrap();
    path
}

/// `d1` loses covered readings, `d2` its disk, and `d3` readings that were not yet covered. `d4` is retired.
fn come_to_harm(network: &mut Network) {
    network.log("d2", "t2", 3.0);
    network.log("d4", "t4", 4.0);
    let totals = network.node("d1").data.join("totals");
    let saved = || fs::metadata(&totals).and_then(|file| file.modified()).ok();
    for round in 0..3 {
        let before = saved();
        network.await_value("total", fill(network, "d1", "t1", round));
        until("the depot has saved its totals", || saved() > before);
    }
    HUBS.into_iter().for_each(|hub| network.kill(hub));
    (0..2).for_each(|round| _ = fill(network, "d3", "t3", round));
    network.log("d3", "t3", 2.0);
    ["d1", "d3"].into_iter().for_each(|depot| network.kill(depot));
    ruin(network, "d1", 0);
    ruin(network, "d3", 1);
    network.wipe("d2");
    restart(network, &["h1", "h2", "d1", "d2", "d3"]);
    network.await_source("d2", "has been reset", |source| source["reset_at"].is_i64());
    network.await_source("d3", "has lost readings", |source| source["lost"][0].is_array());

    fs::write(network.path("fleet/depots.csv"), DEPOTS_CSV).unwrap();
    fs::write(network.path("fleet/sensors.csv"), SENSORS_CSV).unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    network.await_snapshot("d4 is gone", |answers| answers["sources"].as_array().unwrap().len() == 3);
    network.kill("d4");
}

fn change_everything(network: &Network) {
    let root = network.api("r1");
    root.delete("/api/v1/queries/dropped").unwrap();
    let later = json!({ "sql": "SELECT kind, sum(value) FROM readings GROUP BY kind", "every": "10s", "within": 1 });
    root.put("/api/v1/queries/later", &later).unwrap();
    root.put("/api/v1/rules/open", &json!({ "when": "kind = 'door' AND value > 0", "for": "5s" })).unwrap();
    let sensors = SENSORS_CSV.replace("door1,d1,door,1h", "door1,d1,door,never") + "door3,d3,door,2h\n";
    fs::write(network.path("fleet/sensors.csv"), sensors).unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    root.post("/api/v1/revocations", &json!({ "serial": 77 })).unwrap();
    network.await_value("total", now() + 2000);
}

/// `SAMPLE` names the release, and `SAMPLE_PROGRAM` is its program if that is not this one.
#[test]
#[ignore = "it writes into the repository; run it with packaging/freeze"]
fn record_a_sample_of_a_network() {
    let sample = samples_folder().join(std::env::var("SAMPLE").unwrap()).join("network");
    let program = std::env::var("SAMPLE_PROGRAM").unwrap_or(common::PROGRAM.into());
    let mut network = Network::start_program(&program, found, &["--no-sensors", "--roots", "3"]);
    let root = network.api("r1");
    come_to_harm(&mut network);
    root.post("/api/v1/tokens", &json!({ "name": "leaver", "role": "view" })).unwrap();
    let acknowledgement = acknowledge_an_excursion(&network, "d1", "t1");

    // A request that changes nothing is an entry all the same, and enough of those bring on a snapshot.
    let applied = root.get("/api/v1/status").unwrap()["group"]["applied"].as_u64();
    let has_snapshot = |name| network.api(name).get("/api/v1/status").unwrap()["group"]["snapshot"].as_u64() > applied;
    while !ROOTS.into_iter().all(has_snapshot) {
        (0..50).for_each(|_| drop(root.post(&acknowledgement, &json!({ "note": "moved the stock from t1" })).unwrap()));
    }

    change_everything(&network);
    acknowledge_an_excursion(&network, "d3", "door3");
    // What follows is on only two of the roots.
    network.kill("r3");
    until("the other roots answer", || root.get("/api/v1/tokens").is_ok());
    eventually("the token is revoked", || root.delete("/api/v1/tokens/leaver").ok());
    root.post("/api/v1/tokens", &json!({ "name": "gateway", "role": { "send": "d1" } })).unwrap();
    acknowledge_an_excursion(&network, "d2", "t2");
    let times = [("d1", "door1", 0.0), ("d2", "t2", 1.5), ("d3", "t3", 2.25)].map(|it| network.log(it.0, it.1, it.2));
    network.await_value("total", times[2] / 10_000 * 10_000 + 10_000);
    network.await_value("total", network.log("d1", "t1", 12.0));

    HUBS.into_iter().for_each(|hub| network.kill(hub));
    succeeded(network.cli("r1", &["backup", "roots.backup"]));
    let answers = root.get(ALL).unwrap();
    let mut replies =
        Vec::from_iter(["tokens", "revocations", "audit"].map(|it| format!("/api/v1/{it}")).map(|path| {
            let reply = root.get(&path).unwrap();
            (path, reply)
        }));
    let listed = root.get("/api/v1/excursions").unwrap();
    let fields = ["id", "rule", "sensor", "depot", "start", "end", "acknowledged"];
    replies.push((
        "/api/v1/excursions".into(),
        json!({ "excursions": only(listed["excursions"].as_array().unwrap(), &fields) }),
    ));

    // Each depot has one reading that no root has heard of.
    let unheard = [("d1", "t1", 20.0), ("d2", "t2", 0.5), ("d3", "t3", 0.25)].map(|it| network.log(it.0, it.1, it.2));
    let time = unheard[2].max(now());
    let counted = |source: &Value| source["readings"].as_u64().unwrap() + 1;
    let logs = DEPOTS.into_iter().zip(answers["sources"].as_array().unwrap());
    let logs = logs.map(|(depot, source)| (log_checksum(&network, depot, time), counted(source))).collect();
    let values = vec![("total".into(), 20.75), ("warm_units".into(), 1.0)];
    let expected = Expected { time, token: network.token.clone(), answers, replies, logs, values };

    fs::create_dir(&sample).expect("a release has one sample, which is never replaced");
    fs::write(sample.join("expected.json"), serde_json::to_vec(&expected).unwrap()).unwrap();
    fs::copy(network.path("roots.backup"), sample.join("roots.backup")).unwrap();
    copy(&network.path("fleet"), &sample.join("fleet"));
    for node in ROOTS.into_iter().chain(DEPOTS) {
        network.kill(node);
    }
    for root in ROOTS {
        let keys = sample.join(format!("{root}.tls"));
        fs::create_dir(&keys).unwrap();
        for file in ["witness", "revocations"].into_iter().filter(|it| network.node(root).tls.join(it).exists()) {
            fs::copy(network.node(root).tls.join(file), keys.join(file)).unwrap();
        }
    }
    ROOTS.into_iter().chain(HUBS).chain(DEPOTS).for_each(|node| copy(&network.node(node).data, &sample.join(node)));
    copy(&network.folder().path().join("archive"), &sample.join("archive"));
}
