//! A token for one customer. Every name that belongs to another has "zeta" in it, so a leak is found by looking for that word.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use serde_json::{Value, json};
use tiertrack::client::Client;

use crate::common::{Network, bare_client, events, eventually, now, refusal, succeeded, until};
use crate::on_site::await_excursion;

/// The reading of every sensor that is another's.
const OTHERS_READING: f64 = 77.125;
const SENSORS: &str = "sensor,depot,customer,period\n\
    own,d1,acme,1h\nown-mute,d1,acme,1h\nzeta-near,d1,zeta,1h\nzeta-mute,d1,zeta,1h\nzeta-far,zeta-depot,zeta,1h\n";
const QUERIES: &str = r#"
    [warmest]
    sql = "SELECT customer, max(value) FROM latest WHERE sensor != 'zeta-mute' GROUP BY customer"
    within = 0
    alarm = { above = 8 }
    [by_site]
    sql = "SELECT depot, customer, max(value) FROM readings GROUP BY depot, customer"
    every = "1h"
    within = 0
    [zeta_by_depot]
    sql = "SELECT depot, max(value) FROM latest GROUP BY depot"
    within = 0
    alarm = { above = 8 }
    [zeta_ranking]
    sql = "SELECT customer, max(value) FROM latest GROUP BY customer ORDER BY 2 DESC LIMIT 2"
    within = 0
    [zeta_alone]
    sql = "SELECT customer, sensor, max(value) FROM latest WHERE customer = 'zeta' GROUP BY customer, sensor"
    within = 0
"#;

fn fleet(folder: &Path) {
    let rules =
        "[warm]\nwhen = 'value > 8'\nfor = '5s'\n[zeta_rule]\nwhen = \"customer = 'zeta' AND value > 9\"\nfor = '5s'";
    let depots = "depot,hub\nd1,h1\nzeta-depot,zeta-hub\n";
    fs::create_dir_all(folder).unwrap();
    for (name, text) in
        [("depots.csv", depots), ("sensors.csv", SENSORS), ("queries.toml", QUERIES), ("rules.toml", rules)]
    {
        fs::write(folder.join(name), text).unwrap();
    }
}

/// Both customers have excursions, alarms, silent sensors and maintenance. The token is acme's.
pub fn two_customers() -> (Network, String) {
    let network = Network::start_with(fleet, &["--no-sensors"]);
    let token =
        succeeded(network.cli("r1", &["token", "create", "acme", "--role", "acknowledge", "--only", "customer=acme"]));
    for (depot, sensor, value) in
        [("d1", "own", 12.5), ("d1", "zeta-near", OTHERS_READING), ("zeta-depot", "zeta-far", OTHERS_READING)]
    {
        let batch = [6000, 1].map(|ago| json!({"sensor": sensor, "time": now() - ago, "value": value}));
        network.api(depot).post("/api/v1/readings", &json!(batch)).unwrap();
        await_excursion(&network, "r1", &format!("sensor={sensor}"));
        succeeded(
            network.cli("r1", &["maintenance", "add", &format!("sensor={sensor}"), "--for", "1h", "--note", sensor]),
        );
    }
    let is_breach = |it: &&Value| it["kind"] == "breached" && it["query"] == "warmest";
    until("both have alarms", || {
        network.api("r1").get("/api/v1/alarms").unwrap()["active"].as_array().unwrap().iter().filter(is_breach).count()
            == 2
    });
    let token = token.trim().to_owned();
    until("the depots have the token", || {
        ["d1", "zeta-depot"].iter().all(|it| ask(&network, it, &token, "get", "/api/v1/whoami", &[]).0 != 401)
    });
    (network, token)
}

#[track_caller]
pub fn assert_no_leak(what: &str, text: &str) {
    assert!(!text.to_lowercase().contains("zeta") && !text.contains("77.1"), "{what} shows another's: {text}");
}

/// The status and the body, or a stream's first two events.
fn ask(network: &Network, node: &str, token: &str, method: &str, path: &str, pairs: &[(&str, &str)]) -> (u16, String) {
    let url = reqwest::Url::parse_with_params(&format!("{}{path}", network.node(node).http), pairs).unwrap();
    let request = bare_client().request(method.to_uppercase().parse().unwrap(), url).bearer_auth(token);
    let reply = request.send().unwrap();
    match reply.status().as_u16() {
        200 if path.ends_with("/stream") => (200, events(reply).take(2).map(|it| it.1.to_string()).collect()),
        status => (status, reply.text().unwrap()),
    }
}

/// Asks every route that a node describes, for its own things and for each of another's. Returns those that are not refused outright.
fn walk(network: &Network, node: &str, token: &str) -> BTreeSet<String> {
    let others_id = await_excursion(network, node, "sensor=zeta-near")["id"].take();
    let own = [("query", "warmest"), ("group", r#"{"customer":"acme"}"#), ("depot", "d1"), ("sensor", "own")];
    #[rustfmt::skip]
    let tries = [
        ("query", "zeta_by_depot"), ("query", "zeta_ranking"), ("query", "zeta_alone"), ("query", "by_site"), ("group", r#"{"customer":"zeta"}"#),
        ("depot", "zeta-depot"), ("depot", "d1"), ("sensor", "zeta-near"), ("sensor", "zeta-far"), ("search", "zeta"), ("home", "zeta-hub"),
        ("rule", "zeta_rule"), ("id", others_id.as_str().unwrap()), ("open", "true"), ("summary", "true"), ("format", "csv"), ("from", "0"),
    ];
    let (description, mut served) = (network.api(node).get("/api/v1/openapi.json").unwrap(), BTreeSet::new());
    for (route, methods) in description["paths"].as_object().unwrap() {
        for (method, operation) in methods.as_object().unwrap() {
            let path = route.replace("{name}", "warmest").replace("{id}", others_id.as_str().unwrap());
            let takes = |it: &(&str, &str)| {
                operation["parameters"].as_array().into_iter().flatten().any(|known| known["name"] == it.0)
            };
            let own = Vec::from_iter(own.into_iter().filter(takes));
            let mut requests = BTreeSet::from([Vec::new(), own.clone()]);
            for pair in tries.into_iter().filter(takes) {
                requests.extend([vec![pair], own.iter().copied().filter(|it| it.0 != pair.0).chain([pair]).collect()]);
            }
            for pairs in requests {
                let (status, text) = eventually("a sure answer", || {
                    Some(ask(network, node, token, method, &path, &pairs)).filter(|it| it.0 != 503)
                });
                // A refusal may repeat what was asked.
                let echoes = pairs.iter().filter(|it| status >= 400 && it.1.contains("zeta"));
                assert_no_leak(
                    &format!("{method} {path} with {pairs:?}"),
                    &echoes.fold(text, |text, it| text.replace(it.1, "")),
                );
                assert!(status < 500 && status != 401, "{method} {path} with {pairs:?}: {status}");
                served.extend((status != 403).then(|| format!("{method} {}", route.trim_start_matches("/api/v1/"))));
            }
        }
    }
    served
}

/// A route that is added to either list must be one whose data `two_customers` sets up.
#[test]
fn no_route_of_a_root_or_a_depot_shows_anything_of_another_customer() {
    let (network, token) = two_customers();
    #[rustfmt::skip]
    let (at_both, at_root) = (
        ["get excursions", "get excursions/counts", "post excursions/acknowledge", "post excursions/{id}/acknowledge", "get history", "get latest", "get sensors", "get whoami"],
        ["get alarms", "get answers", "get answers/stream", "get maintenance", "post maintenance", "delete maintenance/{id}", "get queries", "get sources", "get trend", "get units", "post limits", "post unarchived"],
    );
    let and = |more: &[&str]| BTreeSet::from_iter(at_both.iter().chain(more).map(|it| it.to_string()));
    assert_eq!(walk(&network, "r1", &token), and(&at_root));
    assert_eq!(walk(&network, "d1", &token), and(&["get /ping", "get uplink"]));
    let acme = Client::new(&network.node("r1").http, &token);
    let everything = json!({"from": 0, "to": now(), "sensors": ["own", "zeta-near", "zeta-far"], "depots": ["d1", "zeta-depot"], "changed_after": 0});
    let unarchived = eventually("a sure answer", || acme.post("/api/v1/unarchived", &everything).ok());
    assert_no_leak("what is not archived", &unarchived.to_string());
    let limits = |sensor: &str, customer: &str| {
        let asked = json!({"sensor": sensor, "labels": {"customer": customer}, "from": 0, "to": now()});
        eventually("a sure answer", || match acme.post("/api/v1/limits", &asked) {
            Err(tiertrack::client::Error::Refused { status: 503, .. }) => None,
            outcome => Some(outcome),
        })
    };
    assert_no_leak("its own limits", &limits("own", "acme").unwrap().to_string());
    assert_eq!([("zeta-near", "acme"), ("own", "zeta")].map(|it| refusal(limits(it.0, it.1))), [404; 2]);
    assert_eq!(ask(&network, "r1", &token, "get", "/metrics", &[]).0, 403);
    assert_eq!(ask(&network, "zeta-depot", &token, "get", "/api/v1/uplink", &[]).0, 403);
}

#[test]
fn a_customer_sees_all_that_is_its_own_and_acknowledges_nothing_else() {
    let (mut network, token) = two_customers();
    let column =
        |list: &Value, name: &str| Value::from_iter(list.as_array().unwrap().iter().map(|it| it[name].clone()));
    for node in ["r1", "d1"] {
        let acme = Client::new(&network.node(node).http, &token);
        let get = |path: &str| acme.get(&format!("/api/v1/{path}")).unwrap();
        assert_eq!(get("whoami")["only"], json!({"customer": "acme"}));
        assert_eq!(column(&get("sensors")["sensors"], "sensor"), json!(["own", "own-mute"]));
        assert_eq!((&get("sensors")["total"], &get("excursions/counts")["open"]), (&json!(2), &json!(1)));
        assert_eq!(get("excursions/counts")["ended_unacknowledged"], 0);
        assert_eq!(column(&get("latest?depot=d1")["units"], "value"), json!([12.5]));
        assert_eq!(get("history?sensor=own")["points"][0]["max"], 12.5);

        let [own, others] =
            ["own", "zeta-near"].map(|it| await_excursion(&network, node, &format!("sensor={it}"))["id"].take());
        assert_eq!(column(&get("excursions")["excursions"], "id"), json!([own]));
        let acknowledge = |ids: Value| acme.post("/api/v1/excursions/acknowledge", &json!({"ids": ids, "note": node}));
        assert_eq!(refusal(acknowledge(json!([own, others]))), 404);
        assert_eq!(network.api(node).get("/api/v1/excursions?acknowledged=true").unwrap()["excursions"], json!([]));
        acknowledge(json!([own])).unwrap();
    }
    for refused in [["--role", "admin", "--only", "customer=acme"], ["--role", "view", "--only", "customer="]] {
        assert!(!network.cli("r1", &[&["token", "create", "refused"], &refused[..]].concat()).status.success());
    }
    let misspelt = network.cli("r1", &["token", "create", "misspelt", "--role", "view", "--only", "custmer=acme"]);
    assert!(String::from_utf8_lossy(&misspelt.stderr).contains("no sensor has custmer=acme"));
    let nothing = Client::new(&network.node("r1").http, succeeded(misspelt).trim()).get("/api/v1/answers").unwrap();
    assert_eq!([&nothing["sources"], &nothing["answers"]], [&json!([]); 2]);
    assert!(succeeded(network.cli("r1", &["token", "list"])).contains("acknowledge, only customer=acme"));

    network.kill("r1");
    network.restart("r1");
    network.token = token;
    let shown = eventually("the root is back", || network.snapshot());
    assert_eq!(column(&shown["answers"], "query"), json!(["by_site", "warmest"]));
    assert_eq!(column(&shown["answers"][1]["rows"], "value"), json!([12.5]));
    assert_eq!(column(&shown["sources"], "silent"), json!([{"own-mute": null}]));
    let get = |path: &str| eventually(path, || network.api("r1").get(&format!("/api/v1/{path}")).ok());
    assert_eq!(get("alarms")["active"][0]["group"], json!({"customer": "acme"}));
    assert_eq!(column(&get("maintenance")["maintenance"], "note"), json!(["own"]));
    for command in [&["answers"][..], &["excursions"], &["excursions", "export"]] {
        assert!(succeeded(network.cli("r1", command)).contains("12.5"), "{command:?}");
    }
}

#[test]
fn a_sensor_that_changes_hands_takes_none_of_its_past_along() {
    let (network, token) = two_customers();
    let acme = Client::new(&network.node("r1").http, &token);
    let stream = events(acme.stream("/api/v1/answers/stream").unwrap());
    let folder = network.path("changed");
    fleet(&folder);
    let sensors = SENSORS.replace(",acme,", ",beta,").replace("zeta-depot,zeta", "zeta-depot,acme");
    fs::write(folder.join("sensors.csv"), sensors).unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", folder.to_str().unwrap(), "--yes"]));
    assert!(stream.take(30).count() < 30, "the stream outlasted its depots");

    let fleet = |at: &Value| at["sources"][0]["fleet"].as_u64();
    until("the depot has heard", || acme.get("/api/v1/answers").is_ok_and(|it| fleet(&it) > Some(0)));
    network.log("d1", "own", 31.5);
    let at = network.log("zeta-depot", "zeta-far", 4.5);
    network.await_source("zeta-depot", "it is covered", |it| it["covered_to"].as_i64() >= Some(at));
    let points = acme.get("/api/v1/history?sensor=zeta-far&points=1").unwrap()["points"].take();
    assert_eq!((&points[0]["min"], &points[0]["max"]), (&json!(4.5), &json!(4.5)));
    let at_depot =
        Client::new(&network.node("zeta-depot").http, &token).get("/api/v1/history?sensor=zeta-far&points=1");
    let points = at_depot.unwrap()["points"].take();
    assert_eq!((&points[0]["min"], &points[0]["max"]), (&json!(4.5), &json!(4.5)));
    for path in ["history?sensor=own", "latest?depot=d1"] {
        assert_eq!(refusal(acme.get(&format!("/api/v1/{path}"))), 404);
    }
    let all = ["answers", "excursions"].map(|path| acme.get(&format!("/api/v1/{path}")).unwrap().to_string()).concat();
    assert!(all.contains("12.5") && all.contains("4.5") && !all.contains("77.1") && !all.contains("31.5"), "{all}");
}

#[test]
fn a_customers_note_is_no_formula_in_an_export() {
    let (network, token) = two_customers();
    let note = json!({"ids": [await_excursion(&network, "r1", "sensor=own")["id"]], "note": "=1+1"});
    Client::new(&network.node("r1").http, &token).post("/api/v1/excursions/acknowledge", &note).unwrap();
    let export = succeeded(network.cli("r1", &["excursions", "export"]));
    assert!(export.contains(",'=1+1,"), "{export}");
}

#[test]
fn a_customer_is_given_no_count_of_a_shared_depots_pending_readings_or_of_anothers_notes() {
    let (mut network, token) = two_customers();
    let as_customer = |network: &Network, node, path| {
        eventually("it is answered", || Client::new(&network.node(node).http, &token).get(path).ok())
    };
    let source = &as_customer(&network, "r1", "/api/v1/answers")["sources"][0];
    assert!(source["depot"] == "d1" && source.get("pending").is_none(), "{source}");

    network.kill("r1");
    let id = await_excursion(&network, "d1", "sensor=zeta-near")["id"].as_str().unwrap().to_owned();
    network.api("d1").post(&format!("/api/v1/excursions/{id}/acknowledge"), &json!({"note": "moved"})).unwrap();
    until("the note waits", || network.api("d1").get("/api/v1/uplink").unwrap()["unsent_notes"] == 1);
    assert_eq!(as_customer(&network, "d1", "/api/v1/uplink")["unsent_notes"], 0);
}

#[test]
fn a_labels_name_may_be_in_any_case_in_every_command_and_token() {
    let fleet = |folder: &std::path::Path| {
        fleet(folder);
        fs::write(folder.join("sensors.csv"), SENSORS.replacen("customer", "Customer", 1)).unwrap();
    };
    let network = Network::start_with(fleet, &crate::archive::QUICK);
    let create = ["token", "create", "acme", "--role", "view", "--only", "CUSTOMER=acme", "--only", "Depot=d1"];
    let made = network.cli("r1", &create);
    assert!(!String::from_utf8_lossy(&made.stderr).contains("spelling"));
    let narrow = succeeded(made);
    let token = succeeded(network.cli("r1", &["token", "create", "all", "--role", "view", "--only", "customer=acme"]));
    succeeded(network.cli("r1", &["maintenance", "add", "customer=acme", "--for", "1h", "--note", "seals"]));
    let batch = [6000, 1].map(|ago| json!({"sensor": "own", "time": now() + 6000 - ago, "value": 12.5}));
    let logged_at = network.api("d1").post("/api/v1/readings", &json!(batch)).unwrap()["logged_at"].as_i64().unwrap();
    assert!(await_excursion(&network, "r1", "maintenance=true")["maintenance"].is_string());
    let routes = [
        ("r1", &narrow, "excursions"),
        ("r1", &narrow, "latest?depot=d1"),
        ("d1", &narrow, "history?sensor=own"),
        ("r1", &token, "answers?query=warmest"),
        ("r1", &token, "units?query=warmest&group=%7B%22cusTomer%22:%22acme%22%7D"),
    ];
    for (node, token, route) in routes {
        until(route, || ask(&network, node, token.trim(), "get", &format!("/api/v1/{route}"), &[]).1.contains("12.5"));
    }
    crate::archive::await_past(&network, "d1", "archived_to", logged_at);
    let report = ["report", "--label", "customer=acme", "--label", "DEPOT=d1"];
    assert!(succeeded(crate::archive::with_archive(&network, &report)).contains("12.5"));
    assert!(
        !network.cli("r1", &["maintenance", "add", "unit=a", "Unit=b", "--for", "1h", "--note", "x"]).status.success()
    );
}
