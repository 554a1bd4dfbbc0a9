//! Makes a release's sample of a whole network: three roots whose folders differ, and depots that have come to harm.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};
use tiertrack::daemon::root::kept_time;

use super::{ALL, DEPOTS, Expected, HUBS, ROOTS, copy, entries, files_beside_keys, log_checksum, only, samples_folder};
use crate::common::{Network, QUERIES, bare_client, eventually, now, succeeded, until};

/// More than a segment holds.
const SEGMENT: i64 = 100_000;
const DAY: i64 = 86_400_000;

const DEPOTS_CSV: &str = "depot,hub,region,stale_after\nd1,h1,north,\nd2,h1,north,\nd3,h2,south,\n";
pub const SENSORS_CSV: &str = "sensor,depot,kind,customer,period,uploads_every\n\
    t1,d1,temperature,acme,,\ndoor1,d1,door,acme,25h,1h\ndefrost1,d1,defrost,acme,1h,\n\
    t2,d2,temperature,acme,,\ntruck,d2,logger,,,\nt3,d3,temperature,,,\n";

const RULES: &str = r#"
[warm]
when = "kind = 'temperature' AND value > 8"
for = "5s"

[thawing]
when = "kind = 'temperature' AND value > 8.5"
for = "5s"
severity = "warning"
unless = { when = "kind = 'defrost' AND value = 1", same = "depot", grace = "20m" }
"#;

const MORE_QUERIES: &str = r#"
[by_depot]
sql = "SELECT depot, count(*) FROM readings GROUP BY depot"
every = "1d"
within = 0

[by_customer]
sql = "SELECT region, customer, sum(value) FROM readings GROUP BY region, customer"
every = "10s"
within = 1

[local]
sql = "SELECT mkt(value) AS mkt, max(value - previous) AS rise, count(DISTINCT sensor) AS units FROM readings"
every = "1mo"
zone = "Europe/London"
within = 0.5

[ranking]
sql = "SELECT sensor, max(value) FROM latest GROUP BY sensor ORDER BY max(value) DESC LIMIT 2"
within = 1

[median]
sql = "SELECT percentile_disc(value, 0.5) FROM latest WHERE value BETWEEN -10 AND 50"
within = 1

[sliding]
sql = "SELECT sum(elapsed) FROM readings"
every = "10s"
over = "1m"
within = 5

[dropped]
sql = "SELECT max(value) FROM latest"
within = 0
"#;

pub fn found(fleet: &Path) {
    let write = |name: &str, text: &str| fs::write(fleet.join(name), text).unwrap();
    write("depots.csv", &format!("{DEPOTS_CSV}d4,h2,west,30s\n"));
    write("sensors.csv", &format!("{SENSORS_CSV}t4,d4,temperature,,,\n"));
    write("queries.toml", &[QUERIES, MORE_QUERIES].concat());
    write("rules.toml", RULES);
    write("mappings.toml", "[zigbee]\npreset = 'zigbee2mqtt'\n");
}

pub fn log(network: &Network, depot: &str, readings: impl IntoIterator<Item = (&'static str, i64, f64)>) -> i64 {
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

fn await_copies(network: &Network, time: i64) {
    for depot in DEPOTS {
        network.await_source(depot, "is copied", |source| source["copied_to"].as_i64() >= Some(time));
    }
}

/// Each start begins another journal, and enough of those become a table.
fn make_a_table(network: &mut Network, hub: &str) {
    let store = network.node(hub).data.join("store");
    let has = |kind: &str| entries(&store).iter().any(|file| file.extension().is_some_and(|it| it == kind));
    for _ in 0..20 {
        restart(network, &[hub]);
        await_copies(network, now() + 1000);
        until("no table is being written", || !has("draft"));
        if has("table") {
            return;
        }
    }
    panic!("{hub} has made no table");
}

fn restart(network: &mut Network, nodes: &[&str]) {
    nodes.iter().for_each(|node| network.restart(node));
    nodes.iter().for_each(|node| network.await_ready(node));
}

/// Has a sensor warm for long enough, and acknowledges that. Gives the path that does so.
pub fn acknowledge_an_excursion(network: &Network, depot: &str, sensor: &'static str) -> String {
    let start = now() + 1;
    log(network, depot, [(sensor, start, 9.0)]);
    until("the rule's time has passed", || now() > start + 5000);
    network.log(depot, sensor, 11.0);
    let id = eventually("the excursion is listed", || {
        let listed = network.api("r1").get(&format!("/api/v1/excursions?sensor={sensor}&explained=false")).ok()?;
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
    for round in 0..2 {
        await_copies(network, fill(network, "d1", "t1", round));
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
    retire_d4(network);
}

pub fn retire_d4(network: &mut Network) {
    fs::write(network.path("fleet/depots.csv"), DEPOTS_CSV).unwrap();
    fs::write(network.path("fleet/sensors.csv"), SENSORS_CSV).unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    network.await_snapshot("d4 is gone", |answers| answers["sources"].as_array().unwrap().len() == 3);
    network.kill("d4");
}

/// A new release adds here whatever new state it saves.
pub fn change_everything(network: &Network) {
    let root = network.api("r1");
    root.delete("/api/v1/queries/dropped").unwrap();
    let later = json!({ "sql": "SELECT kind, sum(value) FROM readings GROUP BY kind", "every": "10s", "within": 1 });
    root.put("/api/v1/queries/later", &later).unwrap();
    root.put("/api/v1/rules/open", &json!({ "when": "kind = 'door' AND value > 0", "for": "5s" })).unwrap();
    let sensors =
        SENSORS_CSV.replace("door,acme", "door,zenith").replace("truck,d2", "truck,d1") + "door3,d3,door,,,2h\n";
    let fleet = network.await_source("d1", "is current", |source| source["stale"] == false)["fleet"].take();
    let before_the_move = network.log("d2", "truck", 4.0);
    fs::write(network.path("fleet/sensors.csv"), sensors).unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    root.post("/api/v1/revocations", &json!({ "serial": 77 })).unwrap();
    succeeded(network.cli("r1", &["token", "create", "acme", "--role", "view", "--only", "customer=acme"]));
    succeeded(network.cli("r1", &["maintenance", "add", "depot=d3", "--for", "2h", "--note", "new door seals"]));
    succeeded(network.cli("r1", &["invite", "d3"]));

    // The first is pending until the depot that it left has answered, and the second is late.
    network.await_source("d1", "has the truck", |source| source["fleet"].as_u64() > fleet.as_u64());
    let logged_at = log(network, "d1", [("truck", before_the_move - 5000, 5.0), ("t1", now() - 3 * DAY, 3.0)]);
    network
        .await_source("d1", "has judged them", |it| it["covered_to"].as_i64() >= Some(logged_at) && it["pending"] == 0);
}

/// Leaves a note and a key of idempotency on the disk of `d1`.
pub fn use_the_depots_own_stores(network: &Network, acknowledgement: &str) {
    eventually("the depot takes a note", || {
        network.api("d1").post(acknowledgement, &json!({ "note": "seen on site" })).ok()
    });
    let request = bare_client().post(format!("{}/write", network.node("d1").http)).bearer_auth(&network.token);
    request.header("Idempotency-Key", "first").body("door1 value=0").send().unwrap().error_for_status().unwrap();
}

fn copy_file(file: &Path, folder: &Path) {
    fs::create_dir_all(folder).unwrap();
    fs::copy(file, folder.join(file.file_name().unwrap())).unwrap();
}

/// `SAMPLE` names the release.
#[test]
#[ignore = "it writes into the repository; run it with packaging/freeze"]
fn record_a_sample() {
    let sample = samples_folder().join(std::env::var("SAMPLE").unwrap()).join("network");
    let mut network = Network::start_with(found, &["--no-sensors", "--roots", "3"]);
    let root = network.api("r1");
    come_to_harm(&mut network);
    HUBS.into_iter().for_each(|hub| make_a_table(&mut network, hub));
    await_copies(&network, network.log("d1", "defrost1", 1.0));
    root.post("/api/v1/tokens", &json!({ "name": "leaver", "role": "view" })).unwrap();
    let acknowledgement = acknowledge_an_excursion(&network, "d1", "t1");
    use_the_depots_own_stores(&network, &acknowledgement);
    succeeded(network.cli("r1", &["backup", "early.backup"]));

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
    for depot in DEPOTS {
        network.await_source(depot, "is archived", |source| source["archived_to"].is_i64());
    }
    await_copies(&network, network.log("d1", "t1", 12.0));

    HUBS.into_iter().for_each(|hub| network.kill(hub));
    succeeded(network.cli("r1", &["backup", "roots.backup"]));
    let answers = root.get(ALL).unwrap();
    let mut replies = Vec::from_iter(
        ["tokens", "revocations", "audit", "maintenance"].map(|it| format!("/api/v1/{it}")).map(|path| {
            let reply = root.get(&path).unwrap();
            (path, reply)
        }),
    );
    for path in ["queries/later", "queries/local", "rules/open", "rules/thawing"].map(|it| format!("/api/v1/{it}")) {
        let text = only([&root.get(&path).unwrap()], &["sql", "zone", "when", "unless", "since", "revision"])[0].take();
        replies.push((path, text));
    }
    let listed = root.get("/api/v1/excursions").unwrap();
    let fields = ["id", "rule", "sensor", "depot", "start", "end", "acknowledgements", "explained", "severity"];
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

    save(&mut network, &expected, &sample);
    ["roots.backup", "early.backup"].into_iter().for_each(|name| copy_file(&network.path(name), &sample));
}

/// Kills the roots and depots, and copies every node's files. The hubs have been stopped.
pub(super) fn save(network: &mut Network, expected: &Expected, sample: &Path) {
    assert!(!sample.exists(), "a release has one sample, which is never replaced");
    fs::create_dir_all(sample).unwrap();
    fs::write(sample.join("expected.json"), serde_json::to_vec(expected).unwrap()).unwrap();
    copy_file(&network.node("r1").tls.join("ca.pem"), sample);
    copy(&network.path("fleet"), &sample.join("fleet"));
    for node in ROOTS.into_iter().chain(DEPOTS) {
        network.kill(node);
    }
    for node in ROOTS.into_iter().chain(HUBS).chain(DEPOTS) {
        copy(&network.node(node).data, &sample.join(node));
        // A root's kept time is good only until its machine reboots.
        let kept_time = kept_time::file(&network.node(node).tls);
        for file in files_beside_keys(network, node).into_iter().filter(|file| *file != kept_time) {
            copy_file(&file, &sample.join(format!("{node}.tls")));
        }
    }
    copy(&network.folder().path().join("archive"), &sample.join("archive"));
}
