//! A depot that is cut off: its own list, its notes and its siren.

use std::fs;
use std::path::Path;
use std::sync::{Arc, Mutex};

use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use serde_json::{Value, json};
use tiertrack::client::Client;
use tiertrack::relay::Relay;

use crate::common::{Flow, Network, RUNTIME, Sensors, eventually, now, refusal, succeeded, until, write_fleet};

/// The small fleet. Its doors stand in for defrost sensors.
pub fn fleet_with_defrosts(folder: &Path) {
    write_fleet(folder);
    let rule = r#"
        [warm]
        when = "kind = 'temperature' AND value > 8"
        for = "5s"
        unit = "°C"
        severity = "warning"
        unless = { when = "kind = 'door' AND value = 1", same = "depot", grace = "3s" }
    "#;
    fs::write(folder.join("rules.toml"), rule).unwrap();
}

/// The newest that a node lists under a filter.
#[track_caller]
pub fn await_excursion(network: &Network, node: &str, filter: &str) -> Value {
    let (api, path) = (network.api(node), format!("/api/v1/excursions?{filter}"));
    eventually(&format!("{node} lists {filter}"), || api.get(&path).ok()?["excursions"].get(0).cloned())
}

/// `d1` has its rules, and no uplink.
pub fn cut_off(network: &mut Network) -> [Relay; 2] {
    let uplink = network.relay("d1", ["h1", "h2"]);
    uplink.iter().for_each(|relay| relay.set(Flow::Cut));
    uplink
}

/// Makes `t1` an excursion at once.
pub fn warm_up(network: &Network) -> i64 {
    let batch = [6000, 1].map(|ago| json!({"sensor": "t1", "time": now() - ago, "value": 25}));
    network.api("d1").post("/api/v1/readings", &json!(batch)).unwrap()["logged_at"].as_i64().unwrap()
}

/// Each probe warms once its unit's defrost has begun.
pub fn defrosting(network: &Network) -> Sensors {
    let sensors = Sensors::start(network);
    for no in 1..=3 {
        sensors.set(&format!("door{no}"), 1.0);
        sensors.set(&format!("t{no}"), 25.0);
    }
    sensors
}

/// It notes each body with when it came, and answers with `reply`, or never.
#[derive(Default)]
struct Siren {
    heard: Vec<(i64, Value)>,
    reply: Option<StatusCode>,
}

fn start_siren(reply: Option<StatusCode>) -> (String, Arc<Mutex<Siren>>) {
    let siren = Arc::new(Mutex::new(Siren { reply, ..Siren::default() }));
    let (listener, own) = (RUNTIME.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap(), siren.clone());
    let hear = async move |Json(mut body): Json<Value>| {
        own.lock().unwrap().heard.push((now(), body["open"].take()));
        let Some(status) = own.lock().unwrap().reply else { return std::future::pending().await };
        status
    };
    let url = format!("http://{}/{{depot}}", listener.local_addr().unwrap());
    RUNTIME.spawn(axum::serve(listener, Router::new().route("/d1", post(hear)).fallback(StatusCode::OK)).into_future());
    (url, siren)
}

/// The first post from a time on that has so many open.
#[track_caller]
fn await_post(siren: &Mutex<Siren>, since: i64, open: usize) -> (i64, Value) {
    let is_it = |it: &&(i64, Value)| it.0 >= since && it.1.as_array().unwrap().len() == open;
    eventually("the siren is told", || siren.lock().unwrap().heard.iter().find(is_it).cloned())
}

#[test]
fn a_siren_is_told_within_two_seconds_and_after_a_restart_whatever_another_does() {
    let [(url, siren), (hung_url, hung), (broken_url, broken)] =
        [Some(StatusCode::NO_CONTENT), None, Some(StatusCode::BAD_GATEWAY)].map(start_siren);
    let hooks = [&hung_url, &broken_url, &url].map(|url| ["--alarm-webhook", url]).concat();
    let mut network = Network::start_with(fleet_with_defrosts, &[&["--no-sensors"], &hooks[..]].concat());
    let _uplink = cut_off(&mut network);
    await_post(&siren, 0, 0);

    let warm_at = warm_up(&network);
    let [(told_at, open), (hung_told_at, _)] = [&siren, &hung].map(|it| await_post(it, 0, 1));
    assert!(told_at.max(hung_told_at) <= warm_at + 2000, "{warm_at}, {told_at}, {hung_told_at}");
    assert_eq!(open, json!([await_excursion(&network, "d1", "open=true")]));
    assert!(network.metrics("d1").contains("tiertrack_depot_open_excursions 1"));
    broken.lock().unwrap().reply = Some(StatusCode::OK);
    await_post(&broken, now() - 100, 1);

    network.kill("d1");
    let killed_at = now();
    network.restart("d1");
    assert_eq!(await_post(&siren, killed_at, 1).1, open);
    network.await_ready("d1");
    let cold_at = network.log("d1", "t1", 4.0);
    let (silenced_at, _) = await_post(&siren, told_at, 0);
    assert!((cold_at - 250..=cold_at + 2000).contains(&silenced_at), "{cold_at}, {silenced_at}");
}

#[test]
fn a_note_at_a_depot_that_is_cut_off_outlasts_a_restart_and_reaches_the_roots_once() {
    let mut network = Network::start_with(fleet_with_defrosts, &["--no-sensors"]);
    let [porter, visitor] = [("porter", "acknowledge"), ("visitor", "view")].map(|(name, role)| {
        let token = succeeded(network.cli("r1", &["token", "create", name, "--role", role]));
        Client::new(&network.node("d1").http, token.trim())
    });
    until("the depot has the tokens", || visitor.get("/api/v1/whoami").is_ok());
    let uplink = cut_off(&mut network);
    warm_up(&network);
    let id = await_excursion(&network, "d1", "open=true")["id"].take();
    let (path, note) =
        (format!("/api/v1/excursions/{}/acknowledge", id.as_str().unwrap()), json!({"note": "moved <it>"}));
    assert_eq!(refusal(visitor.post(&path, &note)), 403);
    assert_eq!(refusal(porter.post(&path, &json!({"note": " "}))), 400);
    assert_eq!(refusal(porter.post("/api/v1/excursions/1-0-0-0/acknowledge", &note)), 404);
    let given = porter.post(&path, &note).unwrap();
    assert_eq!(given["by"], "porter");

    network.kill("d1");
    network.restart("d1");
    let mut at_depot = await_excursion(&network, "d1", "open=true");
    assert_eq!((&at_depot["acknowledgements"], &porter.post(&path, &note).unwrap()), (&json!([given]), &given));
    let standing = || porter.get("/api/v1/uplink").map(|it| json!([it["is_heard"], it["unsent_notes"]])).unwrap();
    assert_eq!(standing(), json!([false, 1]));

    uplink.iter().for_each(|relay| relay.set(Flow::Open));
    until("the roots have it", || standing() == json!([true, 0]));
    let at_root = await_excursion(&network, "r1", "open=true");
    at_depot["listed_at"] = at_root["listed_at"].clone();
    assert_eq!(at_depot, at_root);
    assert_eq!(network.api("r1").get("/api/v1/audit").unwrap()[0]["who"], "depot d1");
}

/// The hub restarts too, so the note is in no message that it still has to send.
#[test]
fn a_note_that_only_a_hub_has_a_copy_of_outlasts_its_depots_disk_and_is_no_repeat_of_the_control_rooms() {
    let mut network = Network::start_with(fleet_with_defrosts, &["--no-sensors"]);
    warm_up(&network);
    let ids = [await_excursion(&network, "r1", "open=true")["id"].take()];
    let write = |network: &Network, node| {
        let note = json!({"ids": ids, "note": "checked", "seen_at": now()});
        network.api(node).post("/api/v1/excursions/acknowledge", &note).unwrap();
        await_excursion(network, node, "open=true")["acknowledged"].take()
    };
    let first = write(&network, "r1");
    await_excursion(&network, "d1", "open=true");
    network.kill("r1");
    let second = write(&network, "d1");
    // Nothing shows how far a hub's copy reaches while the roots are away, but each report with records is a write.
    let writes = || {
        network.metrics("h1").lines().find(|it| it.starts_with("tiertrack_store_sync_seconds_count")).map(String::from)
    };
    for _ in 0..3 {
        let before = writes();
        network.log("d1", "door1", 0.0);
        until("the hub has stored a report", || writes() != before);
    }
    ["d1", "h1"].into_iter().for_each(|node| network.kill(node));
    network.wipe("d1");
    ["h1", "r1", "d1"].into_iter().for_each(|node| network.restart(node));
    until("the roots have both", || {
        await_excursion(&network, "r1", "open=true")["acknowledgements"] == json!([first, second])
    });
    assert_eq!(await_excursion(&network, "d1", "open=true")["acknowledgements"], json!([second]));
}

/// Twenty units with a probe and a defrost sensor each, and a month of readings in which each defrosts every six hours.
#[test]
fn a_depot_of_forty_sensors_lists_a_month_of_defrosts_in_under_30_mb() {
    let fleet = |folder: &Path| {
        fleet_with_defrosts(folder);
        let units = (0..20).map(|no| format!("t{no},d1,temperature,u{no},10m\ndoor{no},d1,door,u{no},10m\n"));
        fs::write(folder.join("sensors.csv"), format!("sensor,depot,kind,unit,period\n{}", String::from_iter(units)))
            .unwrap();
        let rule = fs::read_to_string(folder.join("rules.toml")).unwrap();
        fs::write(folder.join("rules.toml"), rule.replace("\"depot\"", "\"unit\"").replace("3s", "20m")).unwrap();
    };
    let (url, siren) = start_siren(Some(StatusCode::OK));
    let network = Network::start_with(fleet, &["--no-sensors", "--alarm-webhook", &url]);
    let (depot, start) = (network.api("d1"), now() - 30 * 86_400_000);
    for first in (0..30 * 144).step_by(72) {
        let readings = (first..first + 72).flat_map(|step| (0..20).map(move |no| (step, no))).flat_map(|(step, no)| {
            // One unit stays warm after its last defrost.
            let is_warm = (31..34).contains(&(step % 36)) || no == 7 && step > 30 * 144 - 4;
            let values = [("t", if is_warm { 12 } else { 4 }), ("door", (30..33).contains(&(step % 36)).into())];
            values.map(|(kind, value)| json!({"sensor": format!("{kind}{no}"), "time": start + step * 600_000, "value": value}))
        });
        assert_eq!(depot.post("/api/v1/readings", &readings.collect()).unwrap()["accepted"], 2880);
    }
    let counts = json!({"open": 1, "open_explained": 0, "open_unacknowledged": 1, "ended_unacknowledged": 0, "open_by_rule": {"warm": 1}});
    until("only that one needs anyone", || depot.get("/api/v1/excursions/counts").unwrap() == counts);
    assert_eq!(await_post(&siren, 0, 1).1[0]["sensor"], "t7");
    assert_eq!(succeeded(network.cli("d1", &["excursions", "export"])).lines().count(), 1 + 20 * 120);
    let chart = depot.get(&format!("/api/v1/history?sensor=t7&from={start}&points=240")).unwrap();
    assert_eq!(chart["points"].as_array().unwrap().len(), 240);

    // The pages of its program are left out, since a test's build is several times the size of a release. See journal/footprint.md.
    let status = fs::read_to_string(format!("/proc/{}/status", network.node("d1").pid.unwrap())).unwrap();
    let own =
        status.lines().find_map(|it| it.strip_prefix("RssAnon:")?.trim().strip_suffix(" kB")?.parse::<u32>().ok());
    assert!(own.unwrap() < 18_000, "{status}");
}

#[test]
fn a_note_from_a_defrost_does_not_hush_the_siren_after_it_until_it_is_given_again() {
    let (url, siren) = start_siren(Some(StatusCode::OK));
    let network = Network::start_with(fleet_with_defrosts, &["--no-sensors", "--alarm-webhook", &url]);
    let sensors = defrosting(&network);
    let id = await_excursion(&network, "d1", "explained=true")["id"].take();
    let note = json!({"ids": [id], "note": "seen"});
    network.api("d1").post("/api/v1/excursions/acknowledge", &note).unwrap();
    sensors.set("door1", 0.0);
    assert_eq!(await_excursion(&network, "d1", "acknowledged=false")["needs_new_note"], true);
    assert_eq!(await_post(&siren, 0, 1).1[0]["acknowledged"], Value::Null);
    network.api("d1").post("/api/v1/excursions/acknowledge", &note).unwrap();
    until("it is hushed", || siren.lock().unwrap().heard.last().unwrap().1[0]["acknowledged"]["note"] == "seen");
}

#[test]
fn the_command_line_adds_a_later_note_in_the_same_words() {
    let network = Network::start_with(fleet_with_defrosts, &["--no-sensors"]);
    eventually("the depot has its rules", || network.api("d1").get("/api/v1/excursions").ok());
    warm_up(&network);
    let id = await_excursion(&network, "d1", "sensor=t1")["id"].take();
    let note =
        || succeeded(network.cli("d1", &["excursions", "acknowledge", id.as_str().unwrap(), "--note", "checked"]));
    let notes_at = |node| await_excursion(&network, node, "sensor=t1")["acknowledgements"].take();
    note();
    let first_at = notes_at("d1")[0]["at"].as_i64().unwrap();
    let time = || network.api("d1").get("/api/v1/uplink").unwrap()["time"].as_i64().unwrap();
    until("it is no longer taken for a retry", || time() > first_at + 2000);
    note();
    until("the roots have both", || notes_at("r1").as_array().unwrap().len() == 2);
}

/// The backlog pauses in a frost, behind a live reading that is too warm.
#[test]
fn both_lists_name_the_limit_that_a_split_excursion_is_past() {
    let fleet = |folder: &Path| {
        write_fleet(folder);
        fs::write(folder.join("rules.toml"), "[range]\nwhen = 'value < 2 OR value > 8'\nfor = '30m'\n").unwrap();
    };
    let (network, start) = (Network::start_with(fleet, &["--no-sensors"]), now() - 300 * 60_000);
    let send = |readings: &[(i64, i64)]| {
        let reading =
            |(minute, value): &(i64, i64)| json!({"sensor": "t1", "time": start + minute * 60_000, "value": value});
        let batch = readings.iter().map(reading).collect();
        eventually("the depot takes them", || network.api("d1").post("/api/v1/readings", &batch).ok());
    };
    let is_past = |above: Value, below: Value| {
        let limits = |node| await_excursion(&network, node, "sensor=t1");
        until("both lists have that limit", || {
            ["d1", "r1"].map(limits).iter().all(|it| (&it["above"], &it["below"]) == (&above, &below))
        });
    };
    send(&[(299, 9)]);
    send(&[(60, -3), (80, -3)]);
    is_past(json!(8.0), json!(null));
    send(&[(95, -3), (100, 5)]);
    is_past(json!(null), json!(2.0));
}
