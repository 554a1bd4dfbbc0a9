//! Promise 7 on a real network: at the API, the command line, and a real Alertmanager.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};
use tiertrack::cli::launch::Ports;
use tiertrack::client::{Client, Error};

use crate::alarms::start_alertmanager;
use crate::common::{Flow, Network, SENSORS, Sensors, eventually, now, succeeded, until, write_fleet};

const WARM: &str = "kind = 'temperature' AND value > 8";

/// The small fleet, with a rule named `warm` for 5 s above 8 °C.
pub fn fleet_with_rule(folder: &Path) {
    write_fleet(folder);
    fs::write(folder.join("rules.toml"), format!("[warm]\nwhen = \"{WARM}\"\nfor = \"5s\"\nunit = \"°C\"\n")).unwrap();
}

/// Every page of the list, or nothing if the root is unsure.
fn list(root: &Client, filter: &str) -> Option<Vec<Value>> {
    let (mut all, mut after) = (Vec::new(), String::new());
    loop {
        let mut page = root.get(&format!("/api/v1/excursions?{filter}{after}")).ok()?;
        all.append(page["excursions"].as_array_mut().unwrap());
        let Some(next) = page["next"].as_str() else { return Some(all) };
        after = format!("&after={next}");
    }
}

#[track_caller]
fn await_list(root: &Client, filter: &str, count: usize) -> Vec<Value> {
    eventually(&format!("{count} excursions have {filter}"), || list(root, filter).filter(|all| all.len() == count))
}

/// Logs one reading a second from `start`, and returns their `logged_at`.
#[track_caller]
fn log_series(network: &Network, sensor: &str, start: i64, values: &[f64]) -> i64 {
    let reading = |(second, value)| json!({"sensor": sensor, "time": start + 1000_i64 * second, "value": value});
    let depot = network.api(&format!("d{}", &sensor[1..]));
    let receipt = depot.post("/api/v1/readings", &(0..).zip(values).map(reading).collect()).unwrap();
    assert_eq!(receipt["accepted"], values.len(), "{receipt}");
    receipt["logged_at"].as_i64().unwrap()
}

fn status<T: std::fmt::Debug>(outcome: Result<T, Error>) -> u16 {
    match outcome {
        Err(Error::Refused { status, .. }) => status,
        other => panic!("not refused: {other:?}"),
    }
}

#[test]
fn an_excursion_is_listed_as_soon_as_it_is_covered_and_pages_follow_one_another() {
    let network = Network::start_with(fleet_with_rule, &["--no-sensors"]);
    let (root, start) = (network.api("r1"), now() - 100_000);
    // The first run is a second too short. The second is just long enough, and the third is still open.
    let values = [[9.0; 5].as_slice(), &[8.0], &[8.1, 11.4, 9.0, 9.0, 9.0, 9.0], &[4.0], &[12.0; 7]].concat();
    let logged_at = log_series(&network, "t1", start, &values);
    network.await_source("d1", "is covered", |source| source["covered_to"].as_i64() >= Some(logged_at));

    let all = list(&root, "limit=1").unwrap();
    let fields = ["rule", "sensor", "depot", "start", "end", "cut", "min", "max", "acknowledged", "above"];
    let shown: Vec<_> = all.iter().map(|it| json!(fields.map(|field| &it[field]))).collect();
    let open = json!(["warm", "t1", "d1", start + 13_000, null, false, 12.0, 12.0, null, 8.0]);
    assert_eq!(shown, [open, json!(["warm", "t1", "d1", start + 6000, start + 12_000, false, 8.1, 11.4, null, 8.0])]);
    assert_eq!(list(&root, "open=true").unwrap(), all[..1]);
    assert_eq!(list(&root, &format!("from={}&to={}", start + 7000, start + 8000)).unwrap(), all[1..]);
    assert_eq!(list(&root, &format!("from={}", start + 12_500)).unwrap(), all[..1]);
    assert!(list(&root, "sensor=t2").unwrap().is_empty());
    for arguments in [["excursions", "--sensor", "t2", "export"], ["excursions", "export", "--sensor", "t2"]] {
        assert_eq!(succeeded(network.cli("r1", &arguments)).lines().count(), 1, "{arguments:?}");
    }
}

#[test]
fn a_door_that_reports_only_changes_is_an_excursion_with_no_second_reading() {
    let fleet = |folder: &Path| {
        write_fleet(folder);
        let sensors = SENSORS.replace('\n', ",\n").replace("kind,", "kind,period").replace("d1,door,", "d1,door,1h");
        fs::write(folder.join("sensors.csv"), sensors).unwrap();
        fs::write(folder.join("rules.toml"), "[open]\nwhen = \"kind = 'door' AND value = 1\"\nfor = \"5s\"\n").unwrap();
    };
    let network = Network::start_with(fleet, &["--no-sensors"]);
    let (root, start) = (network.api("r1"), now());
    let logged_at = ["door1", "door2"].map(|door| {
        let (depot, reading) = (format!("d{}", &door[4..]), json!([{"sensor": door, "time": start, "value": 1}]));
        network.api(&depot).post("/api/v1/readings", &reading).unwrap()["logged_at"].as_i64().unwrap()
    });
    for (depot, logged_at) in ["d1", "d2"].into_iter().zip(logged_at) {
        network.await_source(depot, "is covered", |source| source["covered_to"].as_i64() >= Some(logged_at + 5000));
    }
    // The other door has no period, so its one reading says nothing about the seconds after it.
    let shown: Vec<_> =
        list(&root, "").unwrap().iter().map(|it| json!([it["sensor"], it["start"], it["end"]])).collect();
    assert_eq!(shown, [json!(["door1", start, null])]);
}

#[test]
fn a_logger_that_uploads_in_batches_is_neither_silent_nor_an_excursion_between_them() {
    let fleet = |folder: &Path| {
        write_fleet(folder);
        let sensors = "sensor,depot,kind,period,uploads_every\nlogger,d1,temperature,1s,1h\nlive,d1,temperature,1s,\n";
        fs::write(folder.join("sensors.csv"), sensors).unwrap();
        fs::write(folder.join("rules.toml"), "[warm]\nwhen = \"value > 8\"\nfor = \"5s\"\n").unwrap();
    };
    let network = Network::start_with(fleet, &["--no-sensors"]);
    let logged_at = ["logger", "live"].map(|sensor| network.log("d1", sensor, 9.0))[1];
    network.await_source("d1", "is covered", |source| source["covered_to"].as_i64() >= Some(logged_at + 5000));
    let listed = Vec::from_iter(list(&network.api("r1"), "").unwrap().iter().map(|it| it["sensor"].clone()));
    let silent = network.api("r1").get("/api/v1/answers").unwrap()["sources"][0]["silent"].take();
    assert_eq!((listed, silent), (vec![json!("live")], json!({ "live": logged_at })));
}

#[test]
fn a_change_of_rule_and_a_retirement_each_cut_a_run_and_a_lost_disk_does_not() {
    let mut network = Network::start_with(fleet_with_rule, &["--no-sensors"]);
    let (root, start) = (network.api("r1"), now() - 20_000);
    ["t1", "t2", "t3"].into_iter().for_each(|sensor| _ = log_series(&network, sensor, start, &[12.0; 8]));
    await_list(&root, "open=true", 3);

    network.wipe("d2");
    network.restart("d2");
    network.await_source("d2", "is reset", |source| !source["reset_at"].is_null());
    let (kept, end) = (list(&root, "sensor=t2&open=true").unwrap().remove(0), now());
    log_series(&network, "t2", end, &[4.0]);
    let ended = await_list(&root, "sensor=t2&open=false", 1).remove(0);
    assert_eq!((&ended["id"], &ended["end"], &ended["cut"]), (&kept["id"], &json!(end), &json!(false)));

    fs::write(network.path("fleet/sensors.csv"), SENSORS.replace("t3,d3,temperature\n", "")).unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    assert_eq!(await_list(&root, "sensor=t3&open=false", 1)[0]["cut"], true);

    // The run goes on under the new rule, which looks back to its start.
    let since = root.put("/api/v1/rules/warm", &json!({"when": "value > 10", "for": "5s"})).unwrap()["since"].take();
    let old = await_list(&root, "sensor=t1&open=false", 1).remove(0);
    assert_eq!((&old["end"], &old["cut"]), (&since, &json!(true)));
    log_series(&network, "t1", now(), &[13.0]);
    let new = await_list(&root, "open=true", 1).remove(0);
    assert!(new["start"] == start && new["id"] != old["id"], "{new}");
    assert_eq!(root.get("/api/v1/rules/warm").unwrap()["since"], since);

    succeeded(network.cli("r1", &["rules", "delete", "warm"]));
    assert_eq!(await_list(&root, "open=false", 4).iter().filter(|it| it["rule"] == "warm").count(), 4);
    let typo = network.cli("r1", &["rules", "put", "typo", "--when", "kind = 'temp' AND value > 8", "--for", "5s"]);
    assert!(String::from_utf8_lossy(&typo.stderr).contains("matches no sensor"));
    assert_eq!(status(root.put("/api/v1/rules/quick", &json!({"when": WARM, "for": "4s"}))), 400);
}

#[test]
fn rewording_a_query_or_a_rule_keeps_its_past() {
    let sql = "SELECT max(value) FROM readings";
    let fleet = |folder: &Path| {
        fleet_with_rule(folder);
        let query = format!("[peak]\nsql = \"\"\"\n{sql}\n\"\"\"\nevery = \"1m\"\nwithin = 0\n");
        fs::write(folder.join("queries.toml"), query).unwrap();
    };
    let network = Network::start_with(fleet, &["--no-sensors"]);
    let (root, start) = (network.api("r1"), now() / 60_000 * 60_000 - 600_000);
    log_series(&network, "t1", start, &[12.0; 8]);
    let open = await_list(&root, "open=true", 1);

    let query = json!({"sql": sql, "every": "60s", "within": 0, "alarm": {"above": 20}});
    assert_eq!(root.put("/api/v1/queries/peak", &query).unwrap()["since"], Value::Null);
    assert_eq!(root.get("/api/v1/queries/peak").unwrap()["every"], "60s");
    let rows = root.get(&format!("/api/v1/answers?from={start}")).unwrap()["answers"][0]["rows"].take();
    assert_eq!((&rows[0]["window"], &rows[0]["value"]), (&json!(start), &json!(12)));

    let rule = json!({"when": "value > 8.0 and kind = 'temperature' ", "for": "5000ms", "unit": "°C"});
    assert_eq!(root.put("/api/v1/rules/warm", &rule).unwrap()["since"], Value::Null);
    assert_eq!(list(&root, "open=true").unwrap(), open);
}

#[test]
fn an_acknowledgement_needs_its_role_and_outlasts_a_failover_and_a_restore() {
    let mut network = Network::start_with(fleet_with_rule, &["--no-sensors", "--roots", "3"]);
    log_series(&network, "t1", now() - 20_000, &[12.0; 8]);
    let id = await_list(&network.api("r1"), "", 1)[0]["id"].as_str().unwrap().to_owned();
    let (path, note) =
        (format!("/api/v1/excursions/{id}/acknowledge"), json!({"note": "moved the stock, \"all\" of it"}));
    let [ann, screen] = [("ann", "acknowledge"), ("screen", "view")].map(|(name, role)| {
        let token = succeeded(network.cli("r1", &["token", "create", name, "--role", role]));
        Client::new(&network.node("r2").http, token.trim())
    });
    assert_eq!(status(screen.post(&path, &note)), 403);
    assert_eq!(status(ann.delete("/api/v1/rules/warm")), 403);
    assert_eq!(status(ann.post(&path, &json!({"note": " "}))), 400);
    assert_eq!(status(ann.post("/api/v1/excursions/1-0-0-0/acknowledge", &note)), 404);
    let given = ann.post(&path, &note).unwrap();
    assert_eq!((&given["by"], &given["note"]), (&json!("ann"), &note["note"]));
    assert_eq!(ann.post(&path, &note).unwrap(), given);
    let audit = network.api("r3").get("/api/v1/audit").unwrap();
    assert!(audit[0]["who"] == "ann" && audit[0]["what"].as_str().unwrap().contains(&id) && audit[1]["who"] != "ann");

    succeeded(network.cli("r1", &["backup", "roots.backup"]));
    let leader = network.api("r1").get("/api/v1/status").unwrap()["group"]["leader"].as_str().unwrap().to_owned();
    network.kill(&leader);
    let other = if leader == "r1" { "r2" } else { "r1" };
    assert_eq!(await_list(&network.api(other), "", 1)[0]["acknowledged"], given);

    ["r1", "r2", "r3"].into_iter().for_each(|root| network.wipe(root));
    let (data, tls) = (network.node("r1").data.to_str().unwrap(), network.node("r1").tls.to_str().unwrap());
    succeeded(network.cli("r1", &["restore", "roots.backup", "--name", "r1", "--data", data, "--tls", tls]));
    ["r1", "r2", "r3"].into_iter().for_each(|root| network.restart(root));
    assert_eq!(await_list(&network.api("r1"), "", 1)[0]["acknowledged"], given);

    succeeded(network.cli("r1", &["excursions", "acknowledge", &id, "--note", "repaired, and restocked"]));
    assert!(succeeded(network.cli("r1", &["excursions", "--open"])).contains("12 °C   8 °C"));
    let csv = succeeded(network.cli("r1", &["excursions", "export"]));
    let row = csv.lines().nth(1).unwrap();
    assert!(row.starts_with(&format!("{id},warm,t1,d1,")) && row.contains(",\"repaired, and restocked\","), "{csv}");
    assert!(row.ends_with(" ann: moved the stock, \"\"all\"\" of it\",critical,false,false,,true,false"), "{csv}");
}

#[test]
fn every_note_is_kept_once_and_in_order_until_there_is_no_room() {
    let network = Network::start_with(fleet_with_rule, &["--no-sensors"]);
    ["t1", "t2"].into_iter().for_each(|sensor| _ = log_series(&network, sensor, now() - 20_000, &[12.0; 8]));
    let root = network.api("r1");
    let ids = Vec::from_iter(await_list(&root, "", 2).iter().map(|it| it["id"].as_str().unwrap().to_owned()));
    let [ann, bob] = ["ann", "bob"].map(|name| {
        Client::new(
            root.url(),
            succeeded(network.cli("r1", &["token", "create", name, "--role", "acknowledge"])).trim(),
        )
    });
    let note = |who: &Client, note: &str| {
        who.post(&format!("/api/v1/excursions/{}/acknowledge", ids[0]), &json!({"note": note}))
    };
    let listed = |no: usize| root.get(&format!("/api/v1/excursions?id={}", ids[no])).unwrap()["excursions"][0].take();

    let given = [note(&ann, "door ajar"), note(&bob, "door ajar"), note(&bob, "stock moved")].map(Result::unwrap);
    // Ann's reply was lost, and she sends hers again after Bob's.
    assert_eq!(note(&ann, "door ajar").unwrap(), given[0]);
    assert_eq!((&listed(0)["acknowledgements"], &listed(0)["acknowledged"]), (&json!(given), &given[2]));
    assert!(succeeded(network.cli("r1", &["excursions"])).contains("ann: door ajar; bob: door ajar; bob: stock moved"));

    (1..100).for_each(|no| drop(note(&ann, &format!("check {no}")).unwrap()));
    let both = ann.post("/api/v1/excursions/acknowledge", &json!({"ids": [ids[1], ids[0]], "note": "one more"}));
    assert!(both.unwrap_err().to_string().contains("already has 100 notes from ann"));
    assert_eq!((&listed(1)["acknowledgements"], &listed(1)["acknowledged"]), (&json!([]), &Value::Null));
    (2..100).for_each(|no| drop(note(&bob, &format!("check {no}")).unwrap()));
    assert!(note(&root, "and mine").unwrap_err().to_string().contains("already has 200 notes"));
    assert_eq!(note(&ann, "door ajar").unwrap(), given[0]);
    assert_eq!(listed(0)["acknowledgements"].as_array().unwrap().len(), 200);
}

#[test]
fn each_excursion_pages_once_even_if_it_was_over_before_the_uplink_came_back_with_alertmanager() {
    let (folder, mut ports) = (tempfile::tempdir().unwrap(), Ports::default());
    let port = ports.take(1).unwrap();
    let url = format!("http://127.0.0.1:{port}");
    let mut network = Network::start_with(fleet_with_rule, &["--no-sensors", "--roots", "3", "--alertmanager", &url]);
    let uplink = network.relay("d1", ["h1", "h2"]);
    uplink.iter().for_each(|relay| relay.set(Flow::Cut));
    log_series(&network, "t1", now() - 30_000, &[[25.0; 14].as_slice(), &[4.0]].concat());
    network.await_source("d1", "is stale", |source| source["stale"] == true);
    uplink.iter().for_each(|relay| relay.set(Flow::Open));
    let missed = await_list(&network.api("r1"), "open=false", 1).remove(0);

    // The root that learned of it dies before there is anyone to tell.
    let leader = network.api("r1").get("/api/v1/status").unwrap()["group"]["leader"].as_str().unwrap().to_owned();
    network.kill(&leader);
    let (_alertmanager, api) = (start_alertmanager(folder.path(), port), Client::new(&url, "none"));
    let firing = || {
        let alerts = api.get("/api/v2/alerts?filter=alertname=TiertrackExcursion").unwrap_or_default();
        alerts.as_array().cloned().unwrap_or_default()
    };
    let late = eventually("it is firing", || firing().pop());
    let labels = json!({"alertname": "TiertrackExcursion", "severity": "critical", "excursion": missed["id"],
        "rule": "warm", "sensor": "t1", "depot": "d1", "kind": "temperature", "region": "north"});
    assert_eq!(late["labels"], labels);
    assert_eq!(late["annotations"]["summary"], "t1 at d1 reached 25 °C, above the limit of 8 °C: warm (over)");
    assert_eq!(tiertrack::utc::parse(late["startsAt"].as_str().unwrap()).ok(), missed["start"].as_i64());
    assert!(late["generatorURL"].as_str().unwrap().contains("/#/sensors?sensor=t1&excursion="), "{late}");

    // A second failure at the same depot pages too, and goes on firing when the first has been resolved.
    let sensors = Sensors::start(&network);
    sensors.set("t1", 9.5);
    until("both are firing", || firing().len() == 2);
    std::thread::sleep(std::time::Duration::from_secs(15));
    let is_only_second = || firing().iter().map(|it| &it["annotations"]["value"]).eq([&json!("9.5")]);
    until("only the second is firing", is_only_second);

    // Whichever root leads next knows that the first has paged.
    ["r1", "r2", "r3"].into_iter().filter(|root| *root != leader).for_each(|root| network.kill(root));
    ["r1", "r2", "r3"].into_iter().for_each(|root| network.restart(root));
    sensors.set("t1", 10.5);
    until("the new leader has spoken", || firing().iter().any(|it| it["annotations"]["value"] == "10.5"));
    assert_eq!(firing().len(), 1);
}

#[test]
fn each_true_run_of_a_backlog_pages_and_a_false_one_is_withdrawn_with_alertmanager() {
    let (folder, mut ports) = (tempfile::tempdir().unwrap(), Ports::default());
    let port = ports.take(1).unwrap();
    let url = format!("http://127.0.0.1:{port}");
    let (_alertmanager, api) = (start_alertmanager(folder.path(), port), Client::new(&url, "none"));
    let network = Network::start_with(fleet_with_rule, &["--no-sensors", "--alertmanager", &url]);
    let (root, start) = (network.api("r1"), now() - 100_000);
    let firing = |name: &str, excursion: &Value| {
        let alerts = api.get(&format!("/api/v2/alerts?filter=alertname={name}")).unwrap_or_default();
        alerts.as_array().into_iter().flatten().any(|it| it["labels"]["excursion"] == excursion["id"])
    };
    // Each backlog pauses at a warm reading. Only the first has been warm for long enough.
    for (sensor, warm, live) in [("t1", 8, 4.0), ("t2", 2, 9.0)] {
        log_series(&network, sensor, start + 90_000, &[live]);
        log_series(&network, sensor, start, &vec![9.0; warm]);
    }
    let [first, doubtful] = ["sensor=t1", "sensor=t2"].map(|filter| await_list(&root, filter, 1).remove(0));
    until("both are firing", || [&first, &doubtful].iter().all(|it| firing("TiertrackExcursion", it)));
    root.post("/api/v1/excursions/acknowledge", &json!({"ids": [first["id"]], "note": "only 9"})).unwrap();

    log_series(&network, "t1", start + 8000, &[[4.0; 20], [25.0; 20], [4.0; 20]].concat());
    log_series(&network, "t2", start + 2000, &[4.0; 60]);
    let (all, withdrawn) = (await_list(&root, "sensor=t1", 2), await_list(&root, "withdrawn=true", 1));
    let shown = Vec::from_iter(all.iter().map(|it| json!([it["start"], it["end"], it["max"]])));
    assert_eq!(shown, [json!([start + 28_000, start + 48_000, 25.0]), json!([start, start + 8000, 9.0])]);
    assert_eq!((&all[1]["id"], &withdrawn[0]["id"]), (&first["id"], &doubtful["id"]));
    until("only the thaw pages", || firing("TiertrackExcursion", &all[0]) && !firing("TiertrackExcursion", &doubtful));
    assert!(!firing("TiertrackAcknowledged", &all[0]));
    assert_eq!(root.get("/api/v1/excursions/counts").unwrap()["ended_unacknowledged"], 1);
}

#[test]
fn ten_thousand_units_that_fail_at_once_are_all_listed_and_can_be_acknowledged_with_chromium() {
    const EACH: usize = 2500;
    let fleet = |folder: &Path| {
        fleet_with_rule(folder);
        fs::write(folder.join("depots.csv"), "depot,hub,region\nd0,h1,a\nd1,h1,a\nd2,h2,b\nd3,h2,b\n").unwrap();
        let sensors: String = (0..4 * EACH).map(|no| format!("s{no},d{},temperature\n", no / EACH)).collect();
        fs::write(folder.join("sensors.csv"), format!("sensor,depot,kind\n{sensors}")).unwrap();
    };
    let (network, start) = (Network::start_with(fleet, &["--no-sensors"]), now() - 10_000);
    for (depot, time) in (0..4).flat_map(|depot| [(depot, start), (depot, start + 5000)]) {
        let reading = |no| json!({"sensor": format!("s{no}"), "time": time, "value": 9.0 + (no % 97) as f64 / 10.0});
        let batch = (depot * EACH..(depot + 1) * EACH).map(reading).collect();
        assert_eq!(network.api(&format!("d{depot}")).post("/api/v1/readings", &batch).unwrap()["accepted"], EACH);
    }
    let root = network.api("r1");
    until("all are open", || root.get("/api/v1/excursions/counts").unwrap()["open"] == 4 * EACH);
    let sensors: std::collections::HashSet<_> =
        await_list(&root, "", 4 * EACH).into_iter().map(|mut it| it["sensor"].take()).collect();
    assert_eq!(sensors.len(), 4 * EACH);

    let mut page = crate::common::Browser::start();
    page.open(&format!("{}/#token={}", network.node("r1").http, network.token));
    page.see(".headline", "10,000 open excursions");
    page.click("button", "Acknowledge these 100");
    page.fill("[name=note]", "the grid is down");
    page.click("button", "Save for 100");
    page.see(".headline", "9,900 to acknowledge");
    page.check_layout("desktop-ten-thousand");
    assert_eq!(page.errors, [""; 0]);
}
