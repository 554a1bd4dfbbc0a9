//! A depot at the limits that the documents state keeps its promises.
//!
//! These take minutes and gigabytes, so they are run before a release: see `docs/formats/releases.md`.

use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, thread};

use serde_json::{Value, json};

use crate::common::{Flow, Network, now};

const QUERIES: &str = r#"
    warm_units = { sql = "SELECT count(*) FROM latest WHERE value > 8", within = 0 }
    total = { sql = "SELECT sum(value) FROM readings", every = "1d", within = 0 }
"#;
/// Promise 6, and then promise 8.
const CURRENT: Duration = Duration::from_secs(30);
const ARCHIVED: Duration = Duration::from_secs(120);

fn one_depot(sensors: i64) -> Network {
    let rows = String::from_iter((0..sensors).map(|no| format!("s{no},d1\n")));
    let fleet = |folder: &Path| {
        for (name, text) in [
            ("depots.csv", "depot,hub\nd1,h1\n"),
            ("sensors.csv", &format!("sensor,depot\n{rows}")),
            ("queries.toml", QUERIES),
            ("rules.toml", "warm = { when = 'value > 8', for = '5s' }"),
        ] {
            fs::write(folder.join(name), text).unwrap();
        }
    };
    Network::start_with(fleet, &["--no-sensors"])
}

/// Logs one value for every sensor at each of the times. Returns the log time.
fn log(network: &Network, sensors: i64, times: impl IntoIterator<Item = i64>, value: i64) -> i64 {
    let round = |time| (0..sensors).map(move |no| json!({"sensor": format!("s{no}"), "time": time, "value": value}));
    let batch = Value::from_iter(times.into_iter().flat_map(round));
    let receipt = network.api("d1").post("/api/v1/readings", &batch).unwrap();
    assert_eq!(receipt["accepted"], batch.as_array().unwrap().len());
    receipt["logged_at"].as_i64().unwrap()
}

/// Waits until a number in a node's reply has reached `least`, and returns it.
#[track_caller]
fn reaches(network: &Network, node: &str, (path, pointer): (&str, &str), least: i64, within: Duration) -> i64 {
    let began = Instant::now();
    loop {
        let reply = network.api(node).get(&format!("/api/v1/{path}"));
        let number = reply.ok().and_then(|it| Some(it.pointer(pointer)?.as_f64()? as i64));
        assert!(began.elapsed() < within, "{node}'s {pointer} is {number:?}, and not {least}, after {within:?}");
        if let Some(number) = number.filter(|&it| it >= least) {
            println!("{node}'s {pointer} took {:.1?}", began.elapsed());
            return number;
        }
        thread::sleep(Duration::from_millis(250));
    }
}

fn await_copies(network: &Network, logged_at: i64) {
    for pointer in ["/sources/0/copied_to", "/sources/0/archived_to"] {
        reaches(network, "r1", ("answers?summary=true", pointer), logged_at, ARCHIVED);
    }
}

#[test]
#[ignore = "it is slow"]
fn all_of_the_most_sensors_that_a_depot_may_have_turn_warm_at_once_and_cool_again() {
    const SENSORS: i64 = 65_535;
    let network = one_depot(SENSORS);
    let logged_at = log(&network, SENSORS, [now() - 6000, now()], 9);
    assert_eq!(reaches(&network, "d1", ("excursions/counts", "/open"), SENSORS, CURRENT), SENSORS);
    assert_eq!(reaches(&network, "r1", ("excursions/counts", "/open"), SENSORS, CURRENT), SENSORS);
    let warm_units = ("answers?query=warm_units&summary=true", "/answers/0/rows/0/value");
    assert_eq!(reaches(&network, "r1", warm_units, SENSORS, CURRENT), SENSORS);
    await_copies(&network, logged_at);

    let logged_at = log(&network, SENSORS, [now()], 4);
    reaches(&network, "r1", ("answers?summary=true", "/sources/0/covered_to"), logged_at, CURRENT);
    for node in ["r1", "d1"] {
        assert_eq!(network.api(node).get("/api/v1/excursions/counts").unwrap()["open"], 0, "{node}");
    }
}

#[test]
#[ignore = "it is slow"]
fn a_backlog_of_ten_million_readings_counts_once_and_is_copied_and_archived() {
    const SENSORS: i64 = 100;
    const SECONDS: i64 = 100_000;
    let mut network = one_depot(SENSORS);
    let [uplink] = network.relay("d1", ["h1"]);
    network.await_source("d1", "is current", |it| it["stale"] == false);
    uplink.set(Flow::Cut);
    let times = Vec::from_iter((now() - 1000 * SECONDS..).step_by(1000).take(SECONDS as usize));
    let logged_at = times.chunks(1000).map(|times| log(&network, SENSORS, times.to_vec(), 1)).max().unwrap();
    uplink.set(Flow::Open);
    let readings = ("answers?summary=true", "/sources/0/readings");
    assert_eq!(reaches(&network, "r1", readings, SENSORS * SECONDS, CURRENT), SENSORS * SECONDS);
    let answers = network.api("r1").get("/api/v1/answers?query=total&from=0").unwrap();
    let values = answers["answers"][0]["rows"].as_array().unwrap().iter().map(|row| row["value"].as_f64().unwrap());
    assert_eq!(values.sum::<f64>() as i64, SENSORS * SECONDS);
    await_copies(&network, logged_at);
}
