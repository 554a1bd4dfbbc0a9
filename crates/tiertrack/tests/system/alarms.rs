//! Alarms on a real network, at the API and at a real Alertmanager.

mod paging_with_alertmanager;

use std::fs;
use std::path::Path;
use std::process::Stdio;

use serde_json::{Value, json};
use tiertrack::cli::launch::Ports;
use tiertrack::client::Client;

use crate::common::{DEPOTS, Group, Network, Sensors, eventually, now, outside, succeeded, until, write_fleet};

const WARM: &str = "SELECT region, count(*) FROM latest WHERE kind = 'temperature' AND value > 8 GROUP BY region";
/// Twice the stretch of coverage that clears an alarm, and longer than a repeat of its delivery.
const LONG_ENOUGH: i64 = 12_000;

fn set_alarm(root: &Client, name: &str, sql: &str, within: f64, alarm: Value) {
    root.put(&format!("/api/v1/queries/{name}"), &json!({"sql": sql, "within": within, "alarm": alarm})).unwrap();
}

/// Each standing alarm's kind and subject, or nothing if the root is unsure.
fn standing(root: &Client) -> Option<Vec<String>> {
    let name = |alarm: &Value| {
        let parts = [&alarm["kind"], &alarm["query"], &alarm["group"]["region"], &alarm["depot"]];
        parts.into_iter().filter_map(Value::as_str).collect::<Vec<_>>().join(" ")
    };
    Some(root.get("/api/v1/alarms").ok()?["active"].as_array()?.iter().map(name).collect())
}

#[track_caller]
fn await_alarms(root: &Client, expected: &[&str]) {
    until(&format!("the alarms are {expected:?}"), || standing(root).is_some_and(|alarms| alarms == expected));
}

/// Checks again and again, for [`LONG_ENOUGH`].
fn throughout(mut check: impl FnMut()) {
    let end = now() + LONG_ENOUGH;
    until("long enough has passed", || {
        check();
        now() > end
    });
}

#[test]
fn the_bound_decides_between_possibly_and_certainly_breached() {
    let network = Network::start();
    let (sensors, root) = (Sensors::start(&network), network.api("r1"));
    let sql = "SELECT sum(value) FROM latest WHERE kind = 'temperature'";
    set_alarm(&root, "total", sql, 5.0, Value::Null);
    let interval = || {
        // A sum is reported exactly until it has shown that it keeps moving.
        sensors.set("t1", 4.0 + (now() / 1000 % 5) as f64 / 10.0);
        let row = &root.get("/api/v1/answers?query=total").unwrap()["answers"][0]["rows"][0];
        row["low"].as_f64().zip(row["high"].as_f64()).filter(|(low, high)| row["stale_sources"] == 0 && low < high)
    };
    let (low, high) = eventually("the answer is current and not exact", interval);
    set_alarm(&root, "total", sql, 5.0, json!({"above": (low + high) / 2.0}));
    await_alarms(&root, &["possibly_breached total"]);
    sensors.set("t3", 100.0);
    await_alarms(&root, &["breached total"]);
    sensors.set("t3", -100.0);
    await_alarms(&root, &[]);
    set_alarm(&root, "total", sql, 5.0, json!({"below": 0}));
    await_alarms(&root, &["breached total"]);
    root.delete("/api/v1/queries/total").unwrap();
    await_alarms(&root, &[]);
}

#[test]
fn a_relabel_clears_no_alarm_until_its_depot_has_reported_under_the_new_labels() {
    let mut network = Network::start();
    let root = network.api("r1");
    set_alarm(&root, "warm_units", WARM, 0.0, json!({"above": 0}));
    network.log("d3", "t3", 9.0);
    let has = |region: &str| standing(&root).map(|alarms| alarms.contains(&format!("breached warm_units {region}")));
    until("it is raised", || has("south") == Some(true));
    network.kill("d3");
    fs::write(network.path("fleet/depots.csv"), DEPOTS.replace("south", "east")).unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    throughout(|| assert_ne!(has("south"), Some(false)));
    set_alarm(&root, "warm_units", &WARM.replace("region", "region, kind"), 0.0, json!({"above": 0}));
    throughout(|| assert_ne!(has("south"), Some(false)));
    network.restart("d3");
    until("it has gone with its group", || has("south") == Some(false));
    network.log("d3", "t3", 9.0);
    until("the new group has one", || has("east") == Some(true));
}

#[test]
fn neither_a_silent_sensor_nor_a_stale_depot_nor_a_restart_clears_an_alarm() {
    let mut network = Network::start();
    let (sensors, root) = (Sensors::start(&network), network.api("r1"));
    set_alarm(&root, "warm_units", WARM, 0.0, json!({"above": 0}));
    sensors.set("t1", 9.0);
    await_alarms(&root, &["breached warm_units north"]);

    // The row falls to zero at the moment that its other sensor, which might now be the warm one, goes quiet.
    let stands = || assert!(standing(&root).is_none_or(|alarms| alarms.contains(&"breached warm_units north".into())));
    let first = root.get("/api/v1/alarms").unwrap()["active"][0].take();
    sensors.silence("t2");
    sensors.set("t1", 4.0);
    await_alarms(&root, &["breached warm_units north", "silent d2"]);
    assert_eq!(network.await_value("warm_units", now()), Some(0.0));
    throughout(stands);

    network.kill("d2");
    network.restart("r1");
    await_alarms(&root, &["breached warm_units north", "stale d2", "silent d2"]);
    throughout(stands);
    assert_eq!(root.get("/api/v1/alarms").unwrap()["active"][0], first);

    sensors.set("t2", 4.0);
    network.restart("d2");
    await_alarms(&root, &[]);
}

pub fn start_alertmanager(folder: &Path, port: u16) -> Group {
    let config = folder.join("alertmanager.yml");
    fs::write(&config, "route: {receiver: nobody, group_wait: 1s, group_interval: 5s}\nreceivers: [{name: nobody}]\n")
        .unwrap();
    let mut command = outside(&["prometheus-alertmanager", "alertmanager"]);
    command.arg("--config.file").arg(config).arg("--storage.path").arg(folder).stderr(Stdio::null());
    Group::spawn(command.arg("--cluster.listen-address=").arg(format!("--web.listen-address=127.0.0.1:{port}")))
}

#[test]
fn delivery_outlasts_a_failover_and_the_loss_of_every_root_with_alertmanager() {
    let (folder, mut ports) = (tempfile::tempdir().unwrap(), Ports::default());
    let port = ports.take(1).unwrap();
    let url = format!("http://127.0.0.1:{port}");
    let alertmanager = start_alertmanager(folder.path(), port);
    let mut network = Network::start_with(write_fleet, &["--no-sensors", "--roots", "3", "--alertmanager", &url]);
    let (sensors, api) = (Sensors::start(&network), Client::new(&url, "none"));
    let firing = |name: &str, label: &str, value: &str| {
        let alerts = api.get("/api/v2/alerts").ok()?;
        alerts.as_array()?.iter().find(|it| it["labels"]["alertname"] == name && it["labels"][label] == value).cloned()
    };
    let breached = |region| firing("TiertrackBreached", "region", region);

    set_alarm(&network.api("r1"), "warm_units", WARM, 0.0, json!({"above": 0}));
    sensors.set("t1", 9.0);
    let north = eventually("north is firing", || breached("north"));
    let labels =
        json!({"alertname": "TiertrackBreached", "severity": "critical", "query": "warm_units", "region": "north"});
    assert_eq!(north["labels"], labels);
    let is_unchanged = || assert_eq!(breached("north").expect("north fires")["startsAt"], north["startsAt"]);

    // From here on north looks well, but one of its depots is missing, and the root that saw the breach is dead.
    network.kill("d2");
    sensors.set("t1", 4.0);
    let leader = network.api("r1").get("/api/v1/status").unwrap()["group"]["leader"].as_str().unwrap().to_owned();
    network.kill(&leader);
    sensors.set("t3", 9.0);
    until("the new leader has delivered new alarms", || {
        is_unchanged();
        breached("south").and(firing("TiertrackDepotStale", "depot", "d2")).is_some()
    });
    throughout(is_unchanged);

    drop(alertmanager);
    let _alertmanager = start_alertmanager(folder.path(), port);
    eventually("an Alertmanager that lost its memory has been told again", || breached("north"));

    let others: Vec<_> = ["r1", "r2", "r3"].into_iter().filter(|name| *name != leader).collect();
    network.kill(others[0]);
    eventually("the last root says that it is unsure", || firing("TiertrackRootUnsure", "root", others[1]));
    network.kill(others[1]);
    is_unchanged();
    let ends = tiertrack::utc::parse(breached("north").unwrap()["endsAt"].as_str().unwrap()).unwrap();
    assert!(ends > now() + 86_400_000, "it would lapse while the roots are down");

    ["r1", "r2", "r3", "d2"].into_iter().for_each(|name| network.restart(name));
    until("north and d2 are resolved", || breached("north").or(firing("TiertrackDepotStale", "depot", "d2")).is_none());
    assert!(breached("south").is_some());
}
