//! `tiertrack fleet apply` on a running network.

use std::fs;

use serde_json::{Value, json};
use tiertrack::client::Error;

use crate::common::{DEPOTS, Network, SENSORS, eventually, now, refusal, succeeded, until};

pub fn apply(network: &Network, depots: &str, sensors: &str, options: &[&str]) -> std::process::Output {
    fs::write(network.path("fleet/depots.csv"), depots).unwrap();
    fs::write(network.path("fleet/sensors.csv"), sensors).unwrap();
    network.cli("r1", &[&["fleet", "apply", "fleet"], options].concat())
}

pub fn without(text: &str, word: &str) -> String {
    text.lines().filter(|line| !line.contains(word)).map(|line| format!("{line}\n")).collect()
}

/// Every window of the query that counts readings.
fn windows(network: &Network) -> Vec<Value> {
    let answers = network.api("r1").get("/api/v1/answers?query=readings&from=0").unwrap();
    answers["answers"][0]["rows"].as_array().unwrap().clone()
}

/// The readings counted, once every window up to now has settled.
fn counted(network: &Network) -> u64 {
    let start = now();
    eventually("the windows have settled", || {
        let rows = windows(network);
        let ended = rows.iter().filter(|row| row["window"].as_i64() <= Some(start));
        ended.map(|row| row["value"].as_u64().filter(|_| row["settled"] == true)).sum()
    })
}

#[test]
fn sensors_come_and_go_and_a_depot_that_was_away_picks_it_up() {
    let mut network = Network::start();
    network.log("d1", "t1", 1.0);
    assert_eq!(network.await_value("total", network.log("d2", "t2", 20.0)), Some(21.0));
    network.kill("d3");

    let (depots, sensors) = (DEPOTS.replace("d1,h1", "d1,h2"), without(SENSORS, "t2") + "t4,d3,temperature\n");
    let unconfirmed = apply(&network, &depots, &sensors, &[]);
    let diff = "~ rehome depots: d1 (h1 -> h2)\n+ add sensors: t4\n- retire sensors: t2\n";
    assert_eq!((unconfirmed.status.success(), String::from_utf8(unconfirmed.stdout).unwrap().as_str()), (false, diff));
    assert_eq!(succeeded(apply(&network, &depots, &sensors, &["--yes"])), format!("{diff}applied as version 1\n"));
    assert_eq!(succeeded(apply(&network, &depots, &sensors, &[])), "nothing to change; the fleet is at version 1\n");
    assert!(!apply(&network, &depots.replace("region", "area"), &sensors, &["--yes"]).status.success());

    network.restart("d3");
    let logged_at = eventually("d3 knows its new sensor", || {
        let batch = json!([{ "sensor": "t4", "time": now(), "value": 300 }]);
        network.api("d3").post("/api/v1/readings", &batch).ok()?["logged_at"].as_i64()
    });
    assert_eq!(network.await_value("total", logged_at), Some(301.0));
    network.await_source("d1", "is at its new home", |source| source["hub"] == "h2");
    assert_eq!(counted(&network), 3);
}

#[test]
fn edits_of_the_rules_and_queries_files_are_named_and_made_when_asked_for() {
    let network = Network::start();
    let queries = fs::read_to_string(network.path("fleet/queries.toml")).unwrap();
    fs::write(network.path("fleet/queries.toml"), queries.replace("[total]", "[sum]")).unwrap();
    let rule = |limit| format!("[freeze]\nwhen = \"kind = 'temperature' AND value < {limit}\"\nfor = '1m'\n");
    fs::write(network.path("fleet/rules.toml"), rule(0)).unwrap();
    let said = "queries.toml differs from the running queries, and is not applied. --queries would:\n  \
                + add queries: sum\n  - delete queries: total\n\
                rules.toml differs from the running rules, and is not applied. --rules would:\n  + add rules: freeze\n\
                nothing was applied; the fleet is at version 0\n";
    assert_eq!(succeeded(apply(&network, DEPOTS, SENSORS, &["--yes"])), said);
    assert!(network.api("r1").get("/api/v1/rules/freeze").is_err());

    succeeded(apply(&network, DEPOTS, SENSORS, &["--yes", "--rules", "--queries"]));
    assert!(network.api("r1").get("/api/v1/queries/total").is_err());
    let as_a_spreadsheet = SENSORS.replace(',', " ;").replace("sensor", "Sensor");
    assert!(succeeded(apply(&network, DEPOTS, &as_a_spreadsheet, &[])).starts_with("nothing to change"));

    fs::write(network.path("fleet/rules.toml"), rule(2)).unwrap();
    let output = apply(&network, DEPOTS, &format!("{SENSORS}t9,d1,Temperature\n"), &["--yes", "--rules"]);
    let (line, warnings) = (SENSORS.lines().count() + 1, String::from_utf8(output.stderr.clone()).unwrap());
    assert!(warnings.contains(&format!("sensors.csv:{line}: `kind` is 'Temperature' for sensor `t9`")), "{warnings}");
    assert!(succeeded(output).starts_with("+ add sensors: t9\n~ change rules: freeze\n"));
    assert_eq!(network.api("r1").get("/api/v1/rules/freeze").unwrap()["when"], "kind = 'temperature' AND value < 2");

    let refused = apply(&network, DEPOTS, &format!("{SENSORS}t9,D1,door\n"), &["--yes"]);
    assert!(String::from_utf8(refused.stderr).unwrap().contains(&format!("sensors.csv:{line}: sensor `t9`")));
}

#[test]
fn an_exported_folder_can_be_edited_again_and_again_but_undoes_nobody_elses_change() {
    let network = Network::start();
    let (export, sensors) = (|| network.cli("r1", &["fleet", "export", "copy"]), network.path("copy/sensors.csv"));
    let apply_copy = |more: &[&str]| network.cli("r1", &[&["fleet", "apply", "copy", "--yes"], more].concat());
    let edit = |old, new| fs::write(&sensors, fs::read_to_string(&sensors).unwrap().replace(old, new)).unwrap();
    let assert_undoes = |options: &[&str], what: &str| {
        let output = apply_copy(options);
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && said.contains(&format!("so nothing was changed: {what};")), "{said}");
    };
    succeeded(export());
    assert!(succeeded(apply_copy(&["--queries", "--rules"])).starts_with("nothing to change"));
    for (old, new) in [("t1,d1,temperature", "t1,d1,door"), ("t1,d1,door", "t1,d1,temperature")] {
        edit(old, new);
        assert!(succeeded(apply_copy(&[])).starts_with("~ relabel sensors: t1\n"));
    }

    succeeded(apply(&network, DEPOTS, &format!("{SENSORS}t4,d3,door\n"), &["--yes"]));
    network.api("r1").delete("/api/v1/queries/total").unwrap();
    edit("t1,d1,temperature", "t1,d1,door");
    assert_undoes(&[], "sensor t4 (version 3)");
    edit("t1,d1,door", "t1,d1,door\nt4,d3,door");
    assert!(succeeded(apply_copy(&[])).ends_with("applied as version 5\n"));
    assert_undoes(&["--queries"], "query total (version 4)");
    let stale = network.api("r1").patch_if("/api/v1/fleet", br#"{"retired_sensors": ["t4"]}"#.into(), "3");
    assert!(matches!(stale, Err(Error::Refused { status: 412, .. })), "{stale:?}");

    assert!(succeeded(export()).contains("queries.toml.bak"));
    assert!(succeeded(apply_copy(&["--queries"])).starts_with("nothing to change"));
}

#[test]
fn retiring_a_lost_depot_and_its_hub_releases_the_windows_that_waited() {
    let mut network = Network::start();
    network.log("d1", "t1", 1.0);
    assert_eq!(network.await_value("total", network.log("d3", "t3", 20.0)), Some(21.0));
    network.kill("d3");
    network.kill("h2");
    network.await_source("d3", "is stale", |source| source["stale"] == true);

    let said = succeeded(apply(&network, &without(DEPOTS, "d3"), &without(SENSORS, "d3"), &["--yes"]));
    assert!(said.contains("- retire hubs: h2\n- retire depots: d3\n"), "{said}");
    assert_eq!(network.await_value("total", network.log("d2", "t2", 300.0)), Some(301.0));
    assert_eq!(counted(&network), 3);
    assert!(windows(&network).iter().any(|row| row["lacks"] == json!(["d3"])));
    assert_eq!(network.snapshot().unwrap()["retired"][0]["depot"], "d3");
}

#[test]
fn a_new_depot_under_a_new_hub_joins_with_nothing_restarted() {
    let mut network = Network::start();
    let (depots, sensors) = (format!("{DEPOTS}d4,h3,west\n"), format!("{SENSORS}t4,d4,temperature\n"));
    succeeded(apply(&network, &depots, &sensors, &["--yes"]));

    let free = || crate::common::free_address().to_string();
    let (root, hub) = (format!("r1={}", network.node("r1").listen.as_ref().unwrap()), free());
    let home = format!("h3={hub}");
    for (name, role, links) in
        [("h3", "hub", &["--listen", &hub, "--root", &root][..]), ("d4", "depot", &["--hub", &home])]
    {
        let paths = [network.folder().authority(), network.path(&format!("{name}.tls")), network.path(name)];
        let ([ca, tls, data], http) = (paths.each_ref().map(|path| path.to_str().unwrap()), free());
        succeeded(network.cli("r1", &["cert", "issue", "--ca", ca, "--tls", tls, "--role", role, "--name", name]));
        let mut node = network.node("d1").clone();
        node.command.truncate(1);
        let words = [role, "--name", name, "--data", data, "--tls", tls, "--http", &http];
        node.command.extend(words.iter().chain(links).map(|word| word.to_string()));
        (node.name, node.pid, node.http) = (name.into(), None, format!("http://{http}"));
        network.nodes.push(node);
        network.restart(name);
        network.await_ready(name);
    }
    network.log("d1", "t1", 1.0);
    assert_eq!(network.await_value("total", network.log("d4", "t4", 9.0)), Some(10.0));
    let answers = network.api("r1").get("/api/v1/answers?query=warm_units").unwrap();
    let row = &answers["answers"][0]["rows"][2];
    assert_eq!((&row["group"], &row["value"]), (&json!({"region": "west"}), &json!(1)));
}

#[test]
fn a_retired_depot_honours_no_token_even_if_it_was_away_or_restarts() {
    let mut network = Network::start();
    network.log("d1", "t1", 1.0);
    network.await_value("total", network.log("d3", "t3", 1.0));
    network.kill("d3");
    let [depots, sensors] = [DEPOTS, SENSORS].map(|file| without(&without(file, "d1"), "d3"));
    succeeded(apply(&network, &depots, &sensors, &["--yes"]));
    network.restart("d3");

    let refuses = |network: &Network, depot| {
        matches!(network.api(depot).stream("/api/v1/readings"), Err(Error::Refused { status: 403, .. }))
    };
    until("both refuse the token", || refuses(&network, "d1") && refuses(&network, "d3"));
    assert!(!network.is_ready("d1") && network.is_ready("d2"));
    network.kill("r1");
    network.restart("d1");
    until("it refuses the token with no root to tell it", || refuses(&network, "d1"));
}

#[test]
fn a_row_to_which_no_sensor_can_contribute_has_no_coverage() {
    let network = Network::start();
    let root = network.api("r1");
    for (name, sensor, every) in [("never", "t9", None), ("last", "t2", None), ("windows", "t2", Some("10s"))] {
        let table = if every.is_some() { "readings" } else { "latest" };
        let sql = format!("SELECT count(*) FROM {table} WHERE sensor = '{sensor}'");
        root.put(&format!("/api/v1/queries/{name}"), &json!({"sql": sql, "within": 0, "every": every})).unwrap();
    }
    let newest = |query: &str| {
        let answers = root.get(&format!("/api/v1/answers?query={query}")).ok()?;
        answers["answers"][0]["rows"].as_array()?.last().cloned()
    };
    assert_eq!(network.await_value("last", network.log("d2", "t2", 1.0)), Some(1.0));
    until("a window is covered", || newest("windows").is_some_and(|row| row["covered_to"].is_i64()));

    succeeded(apply(&network, DEPOTS, &without(SENSORS, "t2"), &["--yes"]));
    for query in ["never", "last", "windows"] {
        let row = eventually("it has no coverage", || newest(query).filter(|row| row["covered_to"].is_null()));
        assert_eq!([&row["value"], &row["stale_sources"]], [0, 0], "{query}");
    }
}

#[test]
fn a_change_that_is_refused_or_repeated_leaves_no_trace() {
    let network = Network::start();
    let root = network.api("r1");
    let query = json!({"sql": "SELECT count(*) FROM readings", "within": 0, "every": "10s", "alarm": {"above": 9}});
    let change = || {
        let put = root.put("/api/v1/queries/again", &query).unwrap();
        root.post("/api/v1/revocations", &json!({"serial": 7})).unwrap();
        succeeded(apply(&network, DEPOTS, &without(SENSORS, "t2"), &["--yes"]));
        put
    };
    let state = || ["audit", "queries", "tokens", "revocations"].map(|it| root.get(&format!("/api/v1/{it}")).unwrap());
    let (put, before) = (change(), state());
    assert_eq!(put, root.get("/api/v1/queries/again").unwrap());
    assert_eq!((change(), &state()), (put, &before));

    let refusals = [
        refusal(root.put("/api/v1/queries/again", &json!({"sql": "SELECT nonsense", "within": 0}))),
        refusal(root.delete("/api/v1/queries/missing")),
        refusal(root.delete("/api/v1/tokens/admin")),
        refusal(root.post("/api/v1/tokens", &json!({"name": "admin", "role": "view"}))),
    ];
    assert_eq!((refusals, state()), ([400, 404, 400, 400], before));
}
