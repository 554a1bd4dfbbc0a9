//! Makes a release's sample: a small network with as varied a history as its files can hold.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};

use super::{DEPOTS, Expected, HUBS, copy, log_checksum, only, samples_folder};
use crate::common::{self, Network, QUERIES, SENSORS, now, succeeded, write_fleet};

pub const ALL: &str = "/api/v1/answers?from=0";

const MORE_QUERIES: &str = r#"
[dropped]
sql = "SELECT sum(value) FROM readings"
every = "10s"
within = 0

[hottest]
sql = "SELECT max(value) FROM latest"
within = 0

[mean]
sql = "SELECT region, avg(value) FROM readings WHERE kind = 'temperature' AND previous > -50 GROUP BY region"
every = "1d"
within = "5%"

[of_d1]
sql = "SELECT count(*) FROM readings WHERE depot = 'd1'"
every = "10s"
within = 50

[peaks]
sql = "SELECT sensor, max(value) FROM readings WHERE value > 1 OR kind IN ('door') GROUP BY sensor"
every = "10s"
within = 0.5
"#;

fn found(fleet: &Path) {
    write_fleet(fleet);
    fs::write(fleet.join("depots.csv"), format!("{}d4,h2,west\n", common::DEPOTS)).unwrap();
    fs::write(fleet.join("sensors.csv"), format!("{SENSORS}t4,d4,temperature\n")).unwrap();
    fs::write(fleet.join("queries.toml"), [QUERIES, MORE_QUERIES].concat()).unwrap();
}

/// Logs ten minutes of earlier readings, so quickly that they fill a segment of the log and it is packed.
fn fill_a_segment(network: &Network) -> u64 {
    let (start, mut count) = (now() - 600_000, 0);
    while !network.node("d1").data.join("0000000001.log").exists() {
        let reading =
            |number: i64| json!({ "sensor": "t1", "time": start + 5 * number, "value": 2 + number / 1000 % 7 });
        network.api("d1").post("/api/v1/readings", &(count..count + 1000).map(reading).collect()).unwrap();
        count += 1000;
    }
    count as u64
}

/// A new release adds here whatever new state it saves.
fn use_what_the_first_release_lacked(network: &Network) {
    let root = network.api("r1");
    let ranking = "SELECT sensor, max(value) FROM latest GROUP BY sensor ORDER BY max(value) DESC LIMIT 2";
    let median = "SELECT percentile_disc(value, 0.5) FROM latest WHERE value BETWEEN -10 AND 50";
    let sliding = json!({ "sql": "SELECT sum(elapsed) FROM readings", "every": "10s", "over": "1m", "within": 5 });
    root.put("/api/v1/queries/ranking", &json!({ "sql": ranking, "within": 1 })).unwrap();
    root.put("/api/v1/queries/median", &json!({ "sql": median, "within": 1 })).unwrap();
    root.put("/api/v1/queries/sliding", &sliding).unwrap();
    root.put("/api/v1/rules/warm", &json!({ "when": "kind = 'temperature' AND value > 8", "for": "5s" })).unwrap();
    succeeded(network.cli("r1", &["invite", "d3"]));
}

/// `SAMPLE` names the release, and `SAMPLE_PROGRAM` is its program if that is not this one.
#[test]
#[ignore = "it writes into the repository; run it with packaging/freeze"]
fn record_a_sample() {
    let sample = samples_folder().join(std::env::var("SAMPLE").unwrap());
    let program = std::env::var("SAMPLE_PROGRAM").ok();
    let mut network = Network::start_program(program.as_deref().unwrap_or(common::PROGRAM), found, &["--no-sensors"]);
    let backlog = fill_a_segment(&network);
    network.log("d2", "t2", 30.0);
    network.await_value("total", network.log("d4", "t4", 40.0));

    let root = network.api("r1");
    root.delete("/api/v1/queries/dropped").unwrap();
    let later = json!({ "sql": "SELECT kind, sum(value) FROM readings GROUP BY kind", "every": "10s", "within": 1,
                        "alarm": { "above": 100 } });
    root.put("/api/v1/queries/later", &later).unwrap();
    fs::write(network.path("fleet/depots.csv"), common::DEPOTS).unwrap();
    let sensors = SENSORS.replace("door3,d3,door\n", "").replace("t1,", "a1,d1,temperature\nt1,");
    fs::write(network.path("fleet/sensors.csv"), sensors).unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    root.post("/api/v1/tokens", &json!({ "name": "gateway", "role": { "send": "d1" } })).unwrap();
    root.post("/api/v1/revocations", &json!({ "serial": 77 })).unwrap();
    if program.is_none() {
        use_what_the_first_release_lacked(&network);
    }
    network.wipe("d2");
    network.restart("d2");
    network.await_source("d2", "has been reset", |source| source["reset_at"].is_i64());
    network.await_ready("d2");

    // Two rounds end up in settled windows, and the last in an open one.
    for round in 0..3 {
        let readings = [("d1", "a1", 1.5), ("d1", "t1", 9.0), ("d2", "t2", -3.25), ("d3", "t3", 12.0)];
        let times = readings.map(|(depot, sensor, value)| network.log(depot, sensor, value + f64::from(round)));
        network.await_value("total", if round < 2 { times[3] / 10_000 * 10_000 + 10_000 } else { times[3] });
    }
    HUBS.into_iter().for_each(|hub| network.kill(hub));
    succeeded(network.cli("r1", &["backup", "roots.backup"]));
    let answers = root.get(ALL).unwrap();
    let mut replies: Vec<(String, Value)> = ["tokens", "revocations", "audit"]
        .map(|it| format!("/api/v1/{it}"))
        .map(|it| (it.clone(), root.get(&it).unwrap()))
        .into();
    if program.is_none() {
        let excursions = root.get("/api/v1/excursions").unwrap();
        let excursions = only(excursions["excursions"].as_array().unwrap(), &["id", "rule", "sensor", "start"]);
        assert!(excursions[0].is_object(), "the sample has no excursion");
        replies.push(("/api/v1/excursions".into(), json!({ "excursions": excursions })));
    }
    for query in ["later", "mean", "hottest"].map(|query| format!("/api/v1/queries/{query}")) {
        let text = only([&root.get(&query).unwrap()], &["sql", "within", "every", "alarm"])[0].take();
        replies.push((query, text));
    }

    network.log("d1", "t1", 20.0);
    let time = network.log("d3", "t3", 0.5).max(now());
    let logs =
        DEPOTS.into_iter().zip([backlog + 7, 4, 4]).map(|(depot, count)| (log_checksum(&network, depot, time), count));
    let values = vec![("total".into(), 3.5 + 20.0 - 1.25 + 0.5), ("hottest".into(), 20.0), ("warm_units".into(), 1.0)];
    let expected = Expected { time, token: network.token.clone(), answers, replies, logs: logs.collect(), values };

    fs::create_dir(&sample).expect("a release has one sample, which is never replaced");
    fs::write(sample.join("expected.json"), serde_json::to_vec(&expected).unwrap()).unwrap();
    fs::copy(network.path("roots.backup"), sample.join("roots.backup")).unwrap();
    copy(&network.path("fleet"), &sample.join("fleet"));
    for node in DEPOTS.into_iter().chain(program.is_none().then_some("r1")) {
        network.kill(node);
        copy(&network.node(node).data, &sample.join(node));
    }
    if program.is_none() {
        for file in ["witness", "revocations"] {
            fs::copy(network.node("r1").tls.join(file), sample.join(file)).unwrap();
        }
    }
}
