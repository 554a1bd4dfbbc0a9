//! Alarms for windows that are filled in late or never, for very many rows, and for nodes.

use std::fs;
use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use serde_json::{Value, json};
use tiertrack::client::Client;

use crate::common::{DEPOTS, Network, SENSORS, Sensors, eventually, now, succeeded, until, write_fleet};

const WINDOW: i64 = 10_000;

/// The small fleet, with one query over windows of 10 s, named `watched`.
fn fleet_watching(sql: &str, alarm: &str) -> impl FnOnce(&Path) {
    let query = format!("[watched]\nsql = \"{sql}\"\nevery = \"10s\"\nwithin = 0\nalarm = {{ {alarm} }}\n");
    move |folder| {
        write_fleet(folder);
        fs::write(folder.join("queries.toml"), query).unwrap();
    }
}

/// The alarms in one list, `active` or `cleared`, that have all these fields.
fn listed(root: &Client, list: &str, fields: &Value) -> Vec<Value> {
    let alarms = root.get("/api/v1/alarms").unwrap_or_default();
    let matches = |alarm: &&Value| fields.as_object().unwrap().iter().all(|(key, value)| alarm[key] == *value);
    alarms[list].as_array().into_iter().flatten().filter(matches).cloned().collect()
}

#[track_caller]
fn await_alarm(root: &Client, fields: Value) -> Value {
    eventually(&format!("there is an alarm with {fields}"), || listed(root, "active", &fields).pop())
}

#[track_caller]
fn log_at(network: &Network, depot: &str, sensor: &str, readings: &[(i64, f64)]) {
    let batch = readings.iter().map(|(time, value)| json!({"sensor": sensor, "time": time, "value": value}));
    assert_eq!(network.api(depot).post("/api/v1/readings", &batch.collect()).unwrap()["accepted"], readings.len());
}

#[test]
fn a_window_that_is_filled_in_an_hour_late_raises_an_alarm_even_while_the_root_restarts() {
    let sql = "SELECT depot, max(value) FROM readings WHERE kind = 'temperature' GROUP BY depot";
    let mut network = Network::start_with(fleet_watching(sql, "above = 8"), &["--no-sensors"]);
    let (root, window) = (network.api("r1"), now() / WINDOW * WINDOW - 3_600_000);
    network.kill("r1");
    log_at(&network, "d1", "t1", &[(window - 1, 4.0), (window, 25.0), (window + WINDOW, 4.0)]);
    log_at(&network, "d2", "t2", &[(window, 4.0)]);
    network.restart("r1");

    let alarm = await_alarm(&root, json!({"kind": "breached", "group": {"depot": "d1"}}));
    assert_eq!(alarm["windows"], json!([window, window + WINDOW]));
    assert!(alarm["reason"].as_str().unwrap().contains("it was 25"), "{alarm}");

    // The same window is amended for another depot. It is judged again, and only that depot's alarm is new.
    log_at(&network, "d2", "t2", &[(window + 1, 30.0)]);
    await_alarm(&root, json!({"kind": "breached", "group": {"depot": "d2"}}));
    assert_eq!(listed(&root, "active", &json!({"kind": "breached", "group": {"depot": "d1"}})), [alarm]);
}

/// Only 10,000 windows are kept, which here is under 28 hours. So many readings go up as a backlog, and so few in a report.
#[test]
fn a_breach_in_a_window_that_is_too_old_to_be_kept_raises_an_alarm() {
    for (aggregate, limit, value, count) in [("max", "above = 8", 25.0, 3), ("min", "below = 2", -5.0, 3000)] {
        let sql = format!("SELECT depot, {aggregate}(value) FROM readings GROUP BY depot");
        let network = Network::start_with(fleet_watching(&sql, limit), &["--no-sensors"]);
        let (root, start) = (network.api("r1"), now() / WINDOW * WINDOW - 50 * 3_600_000);
        let mut readings = Vec::from_iter((0..count).map(|no| (start + no * WINDOW, 4.0)));
        log_at(&network, "d2", "t2", &readings);
        network.await_source("d2", "has counted them", |source| source["readings"] == count);
        readings[1].1 = value;
        log_at(&network, "d1", "t1", &readings);
        let alarm = await_alarm(&root, json!({"kind": "breached", "group": {"depot": "d1"}}));
        assert_eq!(alarm["windows"], json!([start + WINDOW, start + 2 * WINDOW]));
        assert_eq!(listed(&root, "active", &json!({"kind": "breached"})), [alarm]);
    }
}

/// What the other depots gave to it is gone, so it cannot be judged.
#[test]
fn readings_that_are_too_late_to_judge_raise_an_alarm_that_says_so() {
    let fleet = |folder: &Path| {
        write_fleet(folder);
        let query = |(name, aggregate, over): (&str, &str, &str)| {
            let sql = format!("SELECT {aggregate} FROM readings WHERE value BETWEEN 0 AND 50");
            format!("[{name}]\nsql = '{sql}'\nevery = '10s'\nwithin = 1\nalarm = {{ above = 8 }}\n{over}\n")
        };
        let queries = [
            ("mean", "avg(value)", ""),
            ("median", "percentile_disc(value, 0.5)", ""),
            ("peak", "max(value)", ""),
            ("sliding", "max(value)", "over = '1h'"),
        ];
        fs::write(folder.join("queries.toml"), queries.map(query).concat()).unwrap();
    };
    let network = Network::start_with(fleet, &["--no-sensors"]);
    let (root, [older, newer]) = (network.api("r1"), [30, 20].map(|hours| now() / WINDOW * WINDOW - hours * 3_600_000));
    log_at(&network, "d1", "t1", &[(older, 25.0), (newer, 25.0)]);
    let too_late = |query| await_alarm(&root, json!({"kind": "too_late", "query": query}));
    for query in ["mean", "median"] {
        assert_eq!(too_late(query)["windows"], json!([older, older + WINDOW]));
    }
    assert_eq!(too_late("sliding")["windows"], json!([older, newer + WINDOW]));
    // The newer window is kept and judged, which takes a round of the judge. A maximum is judged however late.
    await_alarm(&root, json!({"kind": "breached", "query": "mean"}));
    await_alarm(&root, json!({"kind": "breached", "query": "peak"}));
    assert_eq!(listed(&root, "active", &json!({"kind": "too_late"})).len(), 3);
    assert!(too_late("mean")["reason"].as_str().unwrap().contains("up to 31 h late"));
    root.delete("/api/v1/queries/mean").unwrap();
    until("it has gone with its query", || listed(&root, "active", &json!({"kind": "too_late"})).len() == 2);
}

#[test]
fn a_root_refuses_a_page_url_that_alertmanager_would_refuse() {
    let mut root = std::process::Command::new(env!("CARGO_BIN_EXE_tiertrack"));
    let refusal = root.args(["root", "--page-url", "control.example.net"]).output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&refusal).contains("give a URL such as"));
}

#[test]
fn one_absent_depot_does_not_mute_the_mean_of_the_others() {
    let sql = "SELECT region, avg(value) FROM readings WHERE kind = 'temperature' GROUP BY region";
    let mut network = Network::start_with(fleet_watching(sql, "above = 8"), &["--no-sensors"]);
    let (sensors, root) = (Sensors::start(&network), network.api("r1"));
    network.await_source("d1", "is current", |source| source["stale"] == false);
    network.kill("d1");
    network.await_source("d1", "is stale", |source| source["stale"] == true);
    sensors.set("t2", 25.0);
    let alarm = await_alarm(&root, json!({"kind": "breached", "group": {"region": "north"}}));
    assert!(alarm["reason"].as_str().unwrap().contains("some of its depots were missing"), "{alarm}");
}

#[test]
fn too_few_readings_raise_an_alarm_only_for_the_time_that_a_sensor_was_in_the_fleet() {
    let sql = "SELECT sensor, count(*) FROM readings WHERE kind = 'temperature' GROUP BY sensor";
    let network = Network::start_with(fleet_watching(sql, "below = 1"), &["--no-sensors"]);
    let (sensors, root) = (Sensors::start(&network), network.api("r1"));
    network.await_source("d3", "has read", |source| source["readings"].as_u64() > Some(0));

    // `t4` is added and never reads. `t2` is retired.
    let added_at = now();
    fs::write(network.path("fleet/sensors.csv"), SENSORS.replace("t2,", "t4,")).unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    sensors.silence("t2");
    let alarm = await_alarm(&root, json!({"kind": "breached", "group": {"sensor": "t4"}}));
    assert!(alarm["windows"][0].as_i64().unwrap() >= added_at, "{alarm}");
    for list in ["active", "cleared"] {
        let others = listed(&root, list, &json!({"query": "watched"}));
        assert!(others.iter().all(|alarm| alarm["group"]["sensor"] == "t4"), "{others:?}");
    }
}

#[test]
fn alarms_ring_when_there_are_more_rows_than_one_snapshot_may_have() {
    let fleet = |folder: &Path| {
        write_fleet(folder);
        let idle: String = (0..5000).map(|number| format!("idle{number},d4,idle\n")).collect();
        fs::write(folder.join("depots.csv"), format!("{DEPOTS}d4,h3,west\n")).unwrap();
        fs::write(folder.join("sensors.csv"), format!("{SENSORS}{idle}")).unwrap();
        let query = |name: &str, sql: &str, rest: &str| {
            format!("[{name}]\nsql = \"{sql}\"\nwithin = 0\nalarm = {{ above = 0 }}\n{rest}\n")
        };
        let sql = "SELECT sensor, max(value) FROM readings WHERE kind = 'idle' GROUP BY sensor";
        let many: String = (0..134).map(|number| query(&format!("q{number}"), sql, "every = \"1d\"")).collect();
        let warm = query("warm", "SELECT count(*) FROM latest WHERE kind = 'temperature' AND value > 8", "");
        fs::write(folder.join("queries.toml"), many + &warm).unwrap();
    };
    let mut network = Network::start_with(fleet, &["--no-sensors", "--tune", "limit=100"]);
    network.kill("d4");
    let root = network.api("r1");
    // On a busy machine, a root that is taking in so large a depot may be unsure for a moment.
    let status = |path| root.get(path).map_or_else(|error| crate::common::refusal(Err::<(), _>(error)), |_| 200);
    let statuses = eventually("the root is sure twice in a row", || {
        Some(["/api/v1/answers", "/api/v1/answers?query=warm"].map(status)).filter(|it| !it.contains(&503))
    });
    assert_eq!(statuses, [400, 200], "one refusal spoils the next request");
    network.log("d1", "t1", 25.0);
    await_alarm(&root, json!({"kind": "breached", "query": "warm"}));
}

#[test]
fn a_dead_hub_raises_an_alarm_each_time_and_the_history_has_every_one() {
    let mut network = Network::start();
    let (root, down) = (network.api("r1"), json!({"kind": "hub_down", "hub": "h2"}));
    for times in 1..=2 {
        network.kill("h2");
        await_alarm(&root, down.clone());
        network.restart("h2");
        until("the alarm is in the history", || listed(&root, "cleared", &down).len() == times);
    }
    assert!(listed(&root, "cleared", &json!({"hub": "h1"})).is_empty());
}

#[test]
fn an_alertmanager_that_cannot_be_reached_raises_an_alarm() {
    let url = format!("http://127.0.0.1:{}", tiertrack::cli::launch::Ports::default().take(1).unwrap());
    let network = Network::start_with(write_fleet, &["--no-sensors", "--alertmanager", &url]);
    await_alarm(&network.api("r1"), json!({"kind": "undelivered", "root": "r1"}));
}

#[test]
fn a_failover_does_not_clear_the_alarm_for_an_alertmanager_that_cannot_be_reached() {
    let mut ports = tiertrack::cli::launch::Ports::default();
    let url = format!("http://127.0.0.1:{}", ports.take(1).unwrap());
    let mut network = Network::start_with(write_fleet, &["--no-sensors", "--roots", "3", "--alertmanager", &url]);
    let undelivered = json!({"kind": "undelivered"});
    let first = await_alarm(&network.api("r1"), undelivered.clone());
    let gone = first["root"].as_str().unwrap();
    network.kill(gone);
    let root = network.api(if gone == "r1" { "r2" } else { "r1" });
    await_alarm(&root, json!({"kind": "root_fault", "root": gone}));
    assert_eq!(await_alarm(&root, undelivered.clone())["raised_at"], first["raised_at"]);
    assert!(listed(&root, "cleared", &undelivered).is_empty());
}

#[test]
fn what_was_over_still_fires_when_alertmanager_is_back_whatever_the_clocks_say() {
    const AHEAD: Duration = Duration::from_secs(30 * 86_400);
    let mut ports = tiertrack::cli::launch::Ports::default();
    let address = format!("127.0.0.1:{}", ports.take(1).unwrap());
    let fleet = |folder: &Path| {
        crate::excursions::fleet_with_rule(folder);
        fleet_watching("SELECT max(value) FROM readings", "above = 8")(folder);
    };
    let network = Network::start_with(fleet, &["--no-sensors", "--alertmanager", &format!("http://{address}")]);
    let (root, start) = (network.api("r1"), now() / WINDOW * WINDOW - 600_000);
    log_at(&network, "d1", "t1", &[(start, 25.0), (start + 5000, 25.0), (start + 6000, 4.0)]);
    await_alarm(&root, json!({"kind": "breached"}));
    root.delete("/api/v1/queries/watched").unwrap();
    until("the alarm has cleared", || !listed(&root, "cleared", &json!({"kind": "breached"})).is_empty());

    // It stands in for an Alertmanager whose clock is a month ahead of the root's.
    let (heard, alerts) = mpsc::channel();
    let take = async move |body: Bytes| {
        serde_json::from_slice::<Vec<Value>>(&body).into_iter().flatten().for_each(|alert| _ = heard.send(alert));
        [("date", httpdate::fmt_http_date(SystemTime::now() + AHEAD))]
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind(address)).unwrap();
    runtime.spawn(axum::serve(listener, axum::Router::new().fallback(take)).into_future());
    let mut unheard = vec!["TiertrackExcursion", "TiertrackBreached"];
    until("both are set to fire for longer than a group's interval", || {
        for alert in alerts.try_iter() {
            let ends = tiertrack::utc::parse(alert["endsAt"].as_str().unwrap()).unwrap();
            let is_firing = ends > now() + AHEAD.as_millis() as i64 + 300_000;
            unheard.retain(|name| !(is_firing && alert["labels"]["alertname"] == *name));
        }
        unheard.is_empty()
    });
}

/// Stands in for an Alertmanager that says that it has these alerts. It passes on those that it is sent.
fn listen_as_alertmanager(address: &str, has: Value) -> (tokio::runtime::Runtime, mpsc::Receiver<Value>) {
    let (heard, alerts) = mpsc::channel();
    let take = async move |body: Bytes| {
        serde_json::from_slice::<Vec<Value>>(&body).into_iter().flatten().for_each(|alert| _ = heard.send(alert));
        has.to_string()
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind(address)).unwrap();
    runtime.spawn(axum::serve(listener, axum::Router::new().fallback(take)).into_future());
    (runtime, alerts)
}

#[test]
fn an_alertmanager_that_comes_back_with_an_alert_that_the_roots_have_forgotten_is_told_of_its_end() {
    let mut ports = tiertrack::cli::launch::Ports::default();
    let address = format!("127.0.0.1:{}", ports.take(1).unwrap());
    let fleet = fleet_watching("SELECT max(value) FROM readings", "above = 8");
    let network = Network::start_with(fleet, &["--no-sensors", "--alertmanager", &format!("http://{address}")]);
    log_at(&network, "d1", "t1", &[(now() / WINDOW * WINDOW - 600_000, 25.0)]);
    await_alarm(&network.api("r1"), json!({"kind": "breached"}));
    let labels =
        json!({"alertname": "TiertrackBreached", "severity": "critical", "query": "watched", "noticed_at": "x"});
    let (_runtime, alerts) = listen_as_alertmanager(&address, json!([{"labels": labels}]));
    let end = eventually("it is sent", || alerts.try_iter().find(|alert| alert["labels"] == labels));
    assert!(tiertrack::utc::parse(end["endsAt"].as_str().unwrap()).unwrap() <= now());
}

/// A root can lead before it has replayed its log, in most of which the excursion is open.
#[test]
fn roots_that_restart_do_not_tell_alertmanager_that_an_excursion_is_open_again() {
    let mut ports = tiertrack::cli::launch::Ports::default();
    let address = format!("127.0.0.1:{}", ports.take(1).unwrap());
    let flags = ["--no-sensors", "--alertmanager", &format!("http://{address}")];
    let mut network = Network::start_with(crate::excursions::fleet_with_rule, &flags);
    let ((_runtime, alerts), start) = (listen_as_alertmanager(&address, json!([])), now() - 60_000);
    let is_over = || {
        let excursion = |alert: &Value| alert["labels"]["alertname"] == "TiertrackExcursion";
        let alert = eventually("it is sent", || alerts.try_iter().find(excursion));
        alert["annotations"]["summary"].as_str().unwrap().ends_with("(over)")
    };
    log_at(&network, "d1", "t1", &[(start, 25.0), (start + 5000, 25.0)]);
    assert!(!is_over());
    // These are slow to replay.
    let sql = "SELECT depot, percentile_disc(value, 0.5) FROM readings WHERE value BETWEEN 0 AND 1000 GROUP BY depot";
    for no in 0..60 {
        let query = json!({"sql": sql, "within": 1, "every": "1h"});
        network.api("r1").put(&format!("/api/v1/queries/q{no}"), &query).unwrap();
    }
    log_at(&network, "d1", "t1", &[(start + 6000, 4.0)]);
    until("it is over", is_over);
    for _ in 0..5 {
        network.kill("r1");
        alerts.try_iter().for_each(drop);
        network.restart("r1");
        assert!(is_over());
    }
}

#[test]
fn a_hub_with_no_root_is_not_ready() {
    let mut network = Network::start();
    network.kill("r1");
    until("h1 says that it is not ready", || !network.is_ready("h1"));
    assert!(network.api("h1").stream("/-/healthy").is_ok());
    network.restart("r1");
    network.await_ready("h1");
}
