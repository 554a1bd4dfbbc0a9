//! Each page that is owed is an alert of its own, and no other is left firing.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde_json::{Value, json};

use super::{Alertmanager, EXCURSION, ROUTE, is};
use crate::common::{Network, RUNTIME, Sensors, now, succeeded, until};

impl Alertmanager {
    fn has_paged_again(&self) -> bool {
        let paged = self.paged.lock().unwrap();
        paged.iter().any(|it| is(it, EXCURSION.0, EXCURSION.1) && it["labels"]["noticed_at"].is_string())
    }
}

fn serve(routes: Router) -> String {
    let listener = RUNTIME.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    RUNTIME.spawn(axum::serve(listener, routes).into_future());
    url
}

/// Returns the window's path.
fn hold_t1(network: &Network, from: i64) -> String {
    let window = json!({"labels": {"sensor": "t1"}, "from": from, "to": now() + 3_600_000, "note": "repair"});
    let window = network.api("r1").post("/api/v1/maintenance", &window).unwrap();
    format!("/api/v1/maintenance/{}", window["id"].as_str().unwrap())
}

/// Another unit keeps the group firing, and the receiver hears of no end. So Alertmanager remembers the first page.
#[test]
fn what_is_still_warm_after_its_maintenance_pages_again() {
    let route = "route: {receiver: pager, group_by: [alertname], group_wait: 1s, group_interval: 1s}";
    let mut alertmanager = Alertmanager::start(route);
    alertmanager.receivers = alertmanager.receivers.replace("{url:", "{send_resolved: false, url:");
    let network = alertmanager.network();
    alertmanager.reconfigure(route);
    let sensors = Sensors::start(&network);
    ["t1", "t3"].into_iter().for_each(|sensor| sensors.set(sensor, 12.0));
    until("both have paged", || ["t1", "t3"].iter().all(|it| alertmanager.has_paged(EXCURSION.0, ("sensor", it))));
    let window = hold_t1(&network, now());
    until("it is held", || !alertmanager.has(EXCURSION.0, EXCURSION.1));
    network.api("r1").delete(&window).unwrap();
    until("it pages again", || alertmanager.has_paged_again());
}

#[test]
fn restored_roots_resolve_an_excursions_alert_that_has_other_labels_than_they_give_it() {
    let alertmanager = Alertmanager::start(&format!("{ROUTE}}}"));
    let mut network = alertmanager.network();
    let sensors = Sensors::start(&network);
    // One that has never reported would be missed only after a minute.
    network.await_source("d1", "is current", |source| source["stale"] == false);
    succeeded(network.cli("r1", &["backup", "roots.backup"]));
    sensors.set("t1", 12.0);
    until("it has paged", || alertmanager.has_paged(EXCURSION.0, ("severity", "critical")));
    let rule = json!({"when": "kind = 'temperature' AND value > 8", "for": "5s", "severity": "warning"});

    // The excursion is listed again only after the roots have first looked at Alertmanager's list.
    network.kill("d1");
    network.wipe("r1");
    network.empty_vault();
    let (data, tls) = (network.node("r1").data.to_str().unwrap(), network.node("r1").tls.to_str().unwrap());
    succeeded(network.cli("r1", &["restore", "roots.backup", "--name", "r1", "--data", data, "--tls", tls]));
    network.restart("r1");
    until("the rule is changed", || network.api("r1").put("/api/v1/rules/warm", &rule).is_ok());
    until("the depot is missed", || alertmanager.has("TiertrackDepotStale", ("depot", "d1")));
    network.restart("d1");
    until("it has its new alert", || alertmanager.has(EXCURSION.0, ("severity", "warning")));
    until("the old one is resolved", || !alertmanager.has(EXCURSION.0, ("severity", "critical")));
}

#[test]
fn undelivered_clears_when_the_page_that_failed_is_no_longer_due() {
    let has_refused = Arc::new(AtomicBool::new(false));
    let noted = has_refused.clone();
    let take = async move |alerts: String| {
        let refuses = alerts.contains(EXCURSION.0);
        noted.fetch_or(refuses, Ordering::Relaxed);
        if refuses { StatusCode::BAD_GATEWAY } else { StatusCode::OK }
    };
    let url = serve(Router::new().route("/api/v2/alerts", post(take)));
    let network = Network::start_with(crate::excursions::fleet_with_rule, &["--no-sensors", "--alertmanager", &url]);
    let is_undelivered = || {
        let alarms = network.api("r1").get("/api/v1/alarms").ok()?;
        Some(alarms["active"].as_array()?.iter().any(|it| it["kind"] == "undelivered"))
    };
    super::thaw(&network, 1);
    until("it is raised", || has_refused.load(Ordering::Relaxed) && is_undelivered() == Some(true));
    hold_t1(&network, now() - 3_600_000);
    until("it clears", || is_undelivered() == Some(false));
}

#[test]
fn a_windows_length_is_counted_from_the_roots_time() {
    let add = async |asked: String| {
        let to = &serde_json::from_str::<Value>(&asked).unwrap()["to"];
        Json(json!({"id": "w", "labels": {}, "from": 0, "to": to, "note": "x", "by": "", "at": 0, "warnings": []}))
    };
    let whoami = get(Json(json!({"time": 1_000_000_000_000_i64})));
    let url = serve(Router::new().route("/api/v1/whoami", whoami).route("/api/v1/maintenance", post(add)));
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_tiertrack"));
    command.args(["maintenance", "add", "depot=d1", "--for", "1h", "--note", "x", "--json"]);
    let printed = succeeded(command.env("TIERTRACK_URL", url).env("TIERTRACK_TOKEN", "none").output().unwrap());
    assert_eq!(serde_json::from_str::<Value>(&printed).unwrap()["to"], 1_000_003_600_000_i64);
}
