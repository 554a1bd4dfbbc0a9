//! The root's API: queries, the stream, tokens, revocations and the audit log.

use serde_json::{Value, json};
use tiertrack::client::Client;

use crate::common::{Network, bare_client, events, eventually, now, refusal, succeeded, until, write_fleet};

fn with_token(network: &Network, node: &str, token: &str) -> Client {
    Client::new(&network.node(node).http, token.trim())
}

fn hottest() -> Value {
    json!({"sql": "SELECT max(value) FROM latest WHERE kind = 'temperature'", "within": 0})
}

#[test]
fn queries_are_managed_through_any_root_and_audited() {
    let network = Network::start_with(write_fleet, &["--no-sensors", "--roots", "3"]);
    let logged_at = network.log("d3", "t3", 4.25);
    for root in ["r1", "r2", "r3"] {
        assert_eq!(network.api(root).put(&format!("/api/v1/queries/by_{root}"), &hottest()).unwrap()["within"], 0.0);
    }
    let (api, other) = (network.api("r1"), network.api("r2"));
    assert_eq!(api.get("/api/v1/queries/by_r3").unwrap()["sql"], hottest()["sql"]);
    assert_eq!(network.await_value("by_r2", logged_at), Some(4.25));

    api.delete("/api/v1/queries/by_r2").unwrap();
    assert_eq!(refusal(other.get("/api/v1/queries/by_r2")), 404);
    assert_eq!(refusal(other.get("/api/v1/answers?query=by_r2")), 404);
    assert_eq!(refusal(other.delete("/api/v1/queries/by_r2")), 404);
    assert_eq!(other.get("/api/v1/queries").unwrap()["queries"].as_array().unwrap().len(), 5);
    let unsupported = json!({"sql": "SELECT count(*) FROM latest LIMIT 1", "within": 0});
    assert!(api.put("/api/v1/queries/bad", &unsupported).unwrap_err().to_string().contains("LIMIT"));
    assert_eq!(refusal(api.put("/api/v1/queries/bad", &json!({"within": 0}))), 400);
    assert_eq!(refusal(api.get("/api/v1/answers?from=yesterday")), 400);

    let audit = other.get("/api/v1/audit").unwrap();
    let is_own = |entry: &&Value| !entry["what"].as_str().unwrap().starts_with("created token reader-");
    assert_eq!(audit.as_array().unwrap().iter().filter(is_own).count(), 4);
    assert_eq!((&audit[0]["who"], &audit[0]["what"]), (&json!("admin"), &json!("deleted query by_r2")));
    assert!((logged_at - 250..=now() + 250).contains(&audit[0]["time"].as_i64().unwrap()));

    let two = api.get("/api/v1/answers?query=total&query=readings&from=0").unwrap();
    assert_eq!(two["answers"].as_array().unwrap().len(), 2);
    assert!(network.metrics("r1").contains("tiertrack_answer_high{query=\"by_r1\"} 4.25"));
}

#[test]
fn the_stream_sends_what_changed_and_what_went() {
    let network = Network::start();
    let api = network.api("r1");
    let mut stream = events(api.stream("/api/v1/answers/stream").unwrap()).take(600);
    let (name, snapshot) = stream.next().unwrap();
    assert_eq!((name.as_str(), snapshot["sources"].as_array().unwrap().len()), ("snapshot", 3));
    let mut await_change = |what: &str, holds: &dyn Fn(&Value) -> bool| {
        assert!(stream.any(|(name, change)| name == "change" && holds(&change)), "no change {what}");
    };
    let total = |change: &Value| {
        change["answers"]
            .as_array()
            .unwrap()
            .iter()
            .find(|answer| answer["query"] == "total")
            .cloned()
            .unwrap_or_default()
    };

    network.log("d1", "t1", 7.0);
    await_change("has the reading", &|change| total(change)["rows"][0]["value"] == 7);
    await_change("is empty", &|change| change["sources"] == json!([]) && change["answers"] == json!([]));
    api.put("/api/v1/queries/total", &hottest()).unwrap();
    await_change("replaces the query", &|change| total(change)["replaced"] == true);
    api.delete("/api/v1/queries/total").unwrap();
    await_change("deletes the query", &|change| change["deleted"] == json!(["total"]));
    network.pause("d3");
    await_change("shows staleness", &|change| {
        change["sources"].as_array().unwrap().iter().any(|source| source["depot"] == "d3" && source["stale"] == true)
    });
}

#[test]
fn a_screen_that_accepts_gzip_gets_each_change_as_it_happens() {
    let network = Network::start();
    let request = bare_client().get(format!("{}/api/v1/answers/stream?query=total", network.node("r1").http));
    let reply = request.bearer_auth(&network.token).header("accept-encoding", "gzip, br").send().unwrap();
    assert_eq!(reply.headers()["content-encoding"], "gzip");
    let mut stream = events(flate2::read::GzDecoder::new(reply)).take(600);
    assert_eq!(stream.next().unwrap().0, "snapshot");
    network.log("d1", "t1", 7.0);
    assert!(stream.any(|(name, change)| name == "change" && change["answers"][0]["rows"][0]["value"] == 7));
}

/// Goes through the API's own description, so that a new route cannot be left out.
#[test]
fn every_route_demands_its_role() {
    const FOR_VIEWERS: &[&str] = &[
        "answers",
        "queries",
        "status",
        "nodes",
        "alarms",
        "units",
        "history",
        "sensors",
        "trend",
        "rejections",
        "latest",
        "whoami",
        "rules",
        "excursions",
        "catalog",
        "maintenance",
        "sources",
        "pending",
    ];
    let network = Network::start();
    // Some routes ask the depot. It is ready for readings before its hub has adopted it.
    network.await_source("d1", "has reported", |source| source["covered_to"].is_i64());
    network.api("r1").put("/api/v1/rules/total", &json!({"when": "value > 8", "for": "5s"})).unwrap();
    let create = |args: &[&str]| succeeded(network.cli("r1", &[&["token", "create"], args].concat()));
    let viewer = with_token(&network, "r1", &create(&["screen", "--role", "view"]));
    let responder = with_token(&network, "r1", &create(&["ann", "--role", "acknowledge"]));
    let sender = with_token(&network, "r1", &create(&["gateway", "--role", "send", "--depot", "d1"]));
    let stranger = with_token(&network, "r1", "a guess");

    let description = stranger.get("/api/v1/openapi.json").unwrap();
    let paths = description["paths"].as_object().unwrap();
    assert!(paths.len() >= 12);
    for (path, methods) in paths {
        let url = path
            .replace("{name}", "total")
            .replace("units", "units?query=total")
            .replace("trend", "trend?query=total")
            .replace("rejections", "rejections?depot=d1")
            .replace("pending", if methods.get("get").is_some() { "pending?depot=d1" } else { "pending" })
            .replace("latest", "latest?depot=d1")
            .replace("history", "history?sensor=t1");
        for method in methods.as_object().unwrap().keys() {
            let call = |client: &Client| match method.as_str() {
                "get" => client.stream(&url).map(drop),
                "put" => client.put(&url, &hottest()).map(drop),
                "post" => client.post(&url, &json!({})).map(drop),
                "patch" => client.patch_if(&url, b"{}".into(), "any").map(drop),
                _ => client.delete(&url).map(drop),
            };
            assert_eq!((refusal(call(&stranger)), refusal(call(&sender))), (401, 403), "{method} {path}");
            if method == "get" && FOR_VIEWERS.contains(&path.split('/').nth(3).unwrap()) {
                call(&viewer).and(call(&responder)).unwrap();
            } else if ["/api/v1/limits", "/api/v1/unarchived"].contains(&&**path) {
                // These only read, and the body that is sent asks nothing.
                assert_eq!((refusal(call(&viewer)), refusal(call(&responder))), (400, 400), "{method} {path}");
            } else {
                assert_eq!(refusal(call(&viewer)), 403, "{method} {path}");
                // The body that is sent has no note.
                let expected = if path.ends_with("/acknowledge") { 400 } else { 403 };
                assert_eq!(refusal(call(&responder)), expected, "{method} {path}");
            }
        }
    }

    assert_eq!(refusal(stranger.stream("/metrics").map(drop)), 401);
    let anonymous = bare_client().get(format!("{}/metrics", network.node("r1").http)).send().unwrap();
    let figures = anonymous.error_for_status().unwrap().text().unwrap();
    assert!(figures.contains("tiertrack_root_is_leader 1") && !figures.contains("tiertrack_answer"), "{figures}");
}

#[test]
fn tokens_are_stored_hashed_and_revoked_everywhere() {
    let network = Network::start();
    let token = |args: &[&str]| network.cli("r1", &[&["token"], args].concat());
    let sender = succeeded(token(&["create", "gateway", "--role", "send", "--depot", "d1"]));
    let viewer = succeeded(token(&["create", "screen", "--role", "view"]));
    let listed = succeeded(token(&["list"]));
    let rows = listed.lines().filter(|row| !row.starts_with("reader-"));
    let rows = Vec::from_iter(rows.map(|row| Vec::from_iter(row.split_whitespace()).join(" ")));
    assert_eq!(rows, ["admin admin", "gateway send to d1", "screen view"]);
    for refused in [
        &["create", "screen", "--role", "view"][..],
        &["create", "a/b", "--role", "view"],
        &["create", "lost", "--role", "send", "--depot", "nowhere"],
        &["revoke", "admin"],
    ] {
        assert!(!token(refused).status.success(), "{refused:?}");
    }
    for file in [network.node("r1").data.join("group/log.redb"), network.node("r1").log.clone()] {
        let text = String::from_utf8_lossy(&std::fs::read(file).unwrap()).into_owned();
        assert!([&sender, &viewer, &network.token].iter().all(|secret| !text.contains(secret.trim())));
    }

    let send = |depot| with_token(&network, depot, &sender).post("/api/v1/readings", &json!([]));
    until("the depot knows the token", || send("d1").is_ok());
    assert!([401, 403].contains(&refusal(send("d2"))));
    succeeded(token(&["revoke", "gateway"]));
    assert_eq!(refusal(Err::<(), _>(eventually("the depot forgets the token", || send("d1").err()))), 401);

    let screen = with_token(&network, "r1", &viewer);
    let stream = screen.stream("/api/v1/answers/stream").unwrap();
    succeeded(token(&["revoke", "screen"]));
    assert_eq!(refusal(screen.get("/api/v1/answers")), 401);
    assert!(events(stream).nth(300).is_none(), "the stream outlived its token");
}

#[test]
fn revoked_depots_and_hubs_are_cut_off() {
    let network = Network::start();
    let revoke =
        |node| succeeded(network.cli("r1", &["cert", "revoke", "--tls", network.node(node).tls.to_str().unwrap()]));
    network.await_source("d1", "is current", |source| source["stale"] == false);
    revoke("d1");
    revoke("h2");
    assert_eq!(network.api("r1").get("/api/v1/revocations").unwrap().as_array().unwrap().len(), 2);

    network.await_source("d3", "has left the revoked hub", |source| source["hub"] == "h1" && source["stale"] == false);
    let before = network.await_source("d1", "is stale", |source| source["stale"] == true);
    let later = now() + 5000;
    network.await_source("d2", "carries on", |source| source["covered_to"].as_i64() > Some(later));
    network.await_source("d1", "has not been heard since", |source| source["covered_to"] == before["covered_to"]);
}

#[test]
fn a_lone_root_keeps_its_state_and_does_not_start_afresh_unless_told() {
    let mut network = Network::start();
    network.api("r1").put("/api/v1/queries/hottest", &hottest()).unwrap();
    std::fs::remove_file(network.folder().fleet().join("queries.toml")).unwrap();
    network.restart("r1");
    assert_eq!(network.await_value("hottest", network.log("d1", "t1", 3.0)), Some(3.0));

    write_fleet(&network.folder().fleet());
    network.wipe("r1");
    network.restart("r1");
    until("it says how to go on", || {
        network.api("r1").stream("/-/ready").is_err_and(|why| why.to_string().contains("--trust-disk"))
    });
    network.node_mut("r1").command.push("--trust-disk".into());
    network.restart("r1");
    network.await_ready("r1");
    until("the hubs have given the query back", || network.api("r1").get("/api/v1/queries/hottest").is_ok());
    assert_eq!(network.await_value("hottest", network.log("d1", "t1", 4.0)), Some(4.0));
}
