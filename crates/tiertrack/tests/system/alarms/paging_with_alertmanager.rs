//! Whether a person is paged, as seen by the receiver behind a real Alertmanager.

mod identities;
mod restores;
mod workflow;

use std::fs;
use std::path::Path;
use std::process::Stdio;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;
use tiertrack::client::Client;
use tiertrack::utc::rfc3339;

use crate::common::{Group, Network, RUNTIME, Sensors, eventually, free_address, now, outside, succeeded, until};

/// An excursion's alert fires for a minute at least. This is that, and two of the roots' looks at Alertmanager.
const LONGER_THAN_IT_WOULD_FIRE: Duration = Duration::from_secs(85);
const ROUTE: &str = "route: {receiver: pager, group_by: ['...'], group_wait: 1s, group_interval: 2s";

/// Its receivers note the alerts that fire, each with the `receiver` that had it. But `broken` refuses them, and `nobody` drops them.
struct Alertmanager {
    url: String,
    api: Client,
    paged: Arc<Mutex<Vec<Value>>>,
    receivers: String,
    process: Group,
    folder: TempDir,
}

impl Alertmanager {
    fn start(config: &str) -> Alertmanager {
        Self::start_with(config, |_| Vec::new())
    }

    fn start_with(config: &str, options: impl FnOnce(&Path) -> Vec<String>) -> Alertmanager {
        let (folder, address, paged) =
            (tempfile::tempdir().unwrap(), free_address(), Arc::<Mutex<Vec<Value>>>::default());
        let noted = paged.clone();
        let page = async move |Json(mut message): Json<Value>| {
            let receiver = message["receiver"].take();
            message["alerts"].as_array_mut().unwrap().iter_mut().for_each(|it| it["receiver"] = receiver.clone());
            let firing = message["alerts"].as_array_mut().unwrap().drain(..).filter(|it| it["status"] == "firing");
            noted.lock().unwrap().extend(firing);
        };
        let routes = Router::new().route("/{receiver}", post(page)).route("/broken", post(StatusCode::BAD_REQUEST));
        let listener = RUNTIME.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let hooks = listener.local_addr().unwrap();
        RUNTIME.spawn(axum::serve(listener, routes).into_future());
        let receiver = |name| format!("{{name: {name}, webhook_configs: [{{url: 'http://{hooks}/{name}'}}]}}");
        let receivers = format!(
            "\nreceivers: [{}, {{name: nobody}}]\n",
            ["pager", "broken", "operators", "managers"].map(receiver).join(", ")
        );

        let file = folder.path().join("alertmanager.yml");
        fs::write(&file, format!("{config}{receivers}")).unwrap();
        let mut command = outside(&["prometheus-alertmanager", "alertmanager"]);
        command.arg("--config.file").arg(file).arg("--storage.path").arg(folder.path()).stderr(Stdio::null());
        command.arg("--cluster.listen-address=").arg(format!("--web.listen-address={address}"));
        let process = Group::spawn(command.args(options(folder.path())));
        until("it listens", || std::net::TcpStream::connect(address).is_ok());
        let url = format!("http://{address}");
        Alertmanager { api: Client::new(&url, "none"), url, paged, receivers, process, folder }
    }

    fn reconfigure(&self, config: &str) {
        fs::write(self.folder.path().join("alertmanager.yml"), format!("{config}{}", self.receivers)).unwrap();
        kill_process(Pid::from_child(&self.process.0), Signal::HUP).unwrap();
    }

    fn network(&self) -> Network {
        Network::start_with(crate::excursions::fleet_with_rule, &["--no-sensors", "--alertmanager", &self.url])
    }

    fn has(&self, name: &str, label: (&str, &str)) -> bool {
        eventually("it answers", || self.api.get("/api/v2/alerts").ok())
            .as_array()
            .unwrap()
            .iter()
            .any(|it| is(it, name, label))
    }

    fn has_paged(&self, name: &str, label: (&str, &str)) -> bool {
        self.paged.lock().unwrap().iter().any(|it| is(it, name, label))
    }

    /// Waits for these alerts to come, and then for longer than they would fire if they had paged.
    #[track_caller]
    fn keeps(&self, alerts: &[(&str, (&str, &str))]) {
        let has_all = || alerts.iter().all(|&(name, label)| self.has(name, label));
        until("they have come", has_all);
        let since = Instant::now();
        while since.elapsed() < LONGER_THAN_IT_WOULD_FIRE {
            assert!(has_all(), "resolved after {:?}, with nobody paged", since.elapsed());
            std::thread::sleep(Duration::from_millis(500));
        }
    }
}

fn is(alert: &Value, name: &str, (label, text): (&str, &str)) -> bool {
    alert["labels"]["alertname"] == name && alert["labels"][label] == text
}

const EXCURSION: (&str, (&str, &str)) = ("TiertrackExcursion", ("sensor", "t1"));
const BREACH: (&str, (&str, &str)) = ("TiertrackBreached", ("query", "warmest"));

/// An excursion that is over when the roots learn of it.
fn thaw(network: &Network, no: u8) {
    let reading = |(ago, value)| json!({"sensor": format!("t{no}"), "time": now() - ago, "value": value});
    let batch = [(20_000, 12), (14_000, 12), (13_000, 4)].map(reading).into_iter().collect();
    assert_eq!(network.api(&format!("d{no}")).post("/api/v1/readings", &batch).unwrap()["accepted"], 3);
}

fn watch_warmest(network: &Network) {
    let text = json!({"sql": "SELECT max(value) FROM latest", "within": 0, "alarm": {"above": 20}});
    network.api("r1").put("/api/v1/queries/warmest", &text).unwrap();
}

fn has_breach(network: &Network) -> Option<bool> {
    let alarms = network.api("r1").get("/api/v1/alarms").ok()?;
    Some(alarms["active"].as_array()?.iter().any(|it| it["kind"] == "breached"))
}

/// An excursion and a breach are both over while they are muted. They must page when that ends, and then be resolved.
fn pages_after(alertmanager: &Alertmanager, unmute: impl FnOnce()) {
    let network = alertmanager.network();
    thaw(&network, 1);
    watch_warmest(&network);
    let sensors = Sensors::start(&network);
    sensors.set("door2", 25.0);
    until("it is breached", || has_breach(&network) == Some(true));
    sensors.set("door2", 0.0);
    alertmanager.keeps(&[EXCURSION, BREACH]);
    assert!(has_breach(&network) == Some(false) && alertmanager.paged.lock().unwrap().is_empty());
    unmute();
    until("both have paged", || [EXCURSION, BREACH].iter().all(|&(name, label)| alertmanager.has_paged(name, label)));
    until("both are resolved", || ![EXCURSION, BREACH].iter().any(|&(name, label)| alertmanager.has(name, label)));
}

#[test]
fn what_was_over_during_a_silence_pages_when_that_ends() {
    let alertmanager = Alertmanager::start(&format!("{ROUTE}}}"));
    let silence = json!({
        "matchers": [{"name": "alertname", "value": "Tiertrack.+", "isRegex": true}],
        "startsAt": rfc3339(now()), "endsAt": rfc3339(now() + 3_600_000), "createdBy": "test", "comment": "night",
    });
    let made = eventually("it is silenced", || alertmanager.api.post("/api/v2/silences", &silence).ok());
    let path = format!("/api/v2/silence/{}", made["silenceID"].as_str().unwrap());
    pages_after(&alertmanager, || drop(alertmanager.api.delete(&path).unwrap()));
}

#[test]
fn what_was_over_during_quiet_hours_pages_when_they_end() {
    let quiet =
        "time_intervals: [{name: night, time_intervals: [{times: [{start_time: '00:00', end_time: '24:00'}]}]}]";
    let alertmanager = Alertmanager::start(&format!("{ROUTE}, routes: [{{mute_time_intervals: [night]}}]}}\n{quiet}"));
    pages_after(&alertmanager, || alertmanager.reconfigure(&format!("{ROUTE}}}")));
}

#[test]
fn an_excursion_that_may_have_paged_nobody_fires_until_someone_acknowledges_it() {
    let alertmanager =
        Alertmanager::start(&format!("{ROUTE}, routes: [{{matchers: [sensor=t1], receiver: broken}}]}}"));
    let network = alertmanager.network();
    [1, 2].into_iter().for_each(|no| thaw(&network, no));
    alertmanager.keeps(&[EXCURSION]);
    assert!(alertmanager.has_paged(EXCURSION.0, ("sensor", "t2")) && !alertmanager.has_paged(EXCURSION.0, EXCURSION.1));
    let listed = network.api("r1").get("/api/v1/excursions?sensor=t1").unwrap();
    succeeded(
        network.cli(
            "r1",
            &["excursions", "acknowledge", listed["excursions"][0]["id"].as_str().unwrap(), "--note", "seen"],
        ),
    );
    until("it is resolved", || !alertmanager.has(EXCURSION.0, EXCURSION.1));
}

#[test]
fn one_behind_a_private_authority_is_reached_if_that_is_given_or_is_the_systems() {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let alertmanager = Alertmanager::start_with(&format!("{ROUTE}}}"), |folder| {
        fs::write(folder.join("cert.pem"), made.cert.pem()).unwrap();
        fs::write(folder.join("key.pem"), made.signing_key.serialize_pem()).unwrap();
        fs::write(folder.join("web.yml"), "tls_server_config: {cert_file: cert.pem, key_file: key.pem}").unwrap();
        vec![format!("--web.config.file={}", folder.join("web.yml").display())]
    });
    let (url, authority) = (alertmanager.url.replace("http", "https"), alertmanager.folder.path().join("cert.pem"));
    let (options, authority) = (["--no-sensors", "--alertmanager", &url], authority.to_str().unwrap());
    let environment = vec![("SSL_CERT_FILE", authority.into())];
    let mut network =
        Network::start_in(environment, crate::common::PROGRAM, crate::excursions::fleet_with_rule, &options);
    thaw(&network, 1);
    until("the system's authority is trusted", || alertmanager.has_paged(EXCURSION.0, ("sensor", "t1")));

    // A node that the test starts does not have that variable.
    network.restart("r1");
    let undelivered =
        |alarm: &Value| alarm["kind"] == "undelivered" && alarm["reason"].to_string().contains("--alertmanager-ca");
    until("it says what is wrong", || {
        network.api("r1").get("/api/v1/alarms").is_ok_and(|it| it["active"].as_array().unwrap().iter().any(undelivered))
    });
    network.node_mut("r1").command.extend(["--alertmanager-ca".into(), authority.into()]);
    network.restart("r1");
    thaw(&network, 2);
    until("the one that is given is trusted", || alertmanager.has_paged(EXCURSION.0, ("sensor", "t2")));
}

#[test]
fn one_that_only_a_proxy_can_reach_is_reached_through_it() {
    let alertmanager = Alertmanager::start(&format!("{ROUTE}}}"));
    // Go's server takes a request that names another host as it would its own, so it can be its own proxy.
    let unreachable = format!("http://{}", free_address());
    let mut network =
        Network::start_with(crate::excursions::fleet_with_rule, &["--no-sensors", "--alertmanager", &unreachable]);
    network.node_mut("r1").command.extend(["--alertmanager-proxy".into(), alertmanager.url.clone()]);
    network.restart("r1");
    thaw(&network, 1);
    until("it has paged", || alertmanager.has_paged(EXCURSION.0, EXCURSION.1));
}

#[test]
fn an_alert_from_after_a_backup_is_resolved_by_the_restored_roots_once_its_trouble_is_over() {
    let alertmanager = Alertmanager::start(&format!("{ROUTE}}}"));
    let mut network = alertmanager.network();
    let sensors = Sensors::start(&network);
    watch_warmest(&network);
    succeeded(network.cli("r1", &["backup", "roots.backup"]));
    sensors.set("door2", 25.0);
    until("it has paged", || alertmanager.has_paged(BREACH.0, BREACH.1));
    let strangers = json!({"alertname": "TiertrackDepotStale", "severity": "warning", "depot": "far"});
    let link = r#"http://elsewhere/?network=1&about={"Stale":"far"}"#;
    let stranger = json!([{"labels": strangers, "endsAt": rfc3339(now() + 3_600_000), "generatorURL": link, "annotations": {"description": "theirs"}}]);
    alertmanager.api.post("/api/v2/alerts", &stranger).unwrap();

    // The restored roots cannot tell that it is over until its depot is back.
    network.kill("d2");
    network.wipe("r1");
    network.empty_vault();
    sensors.set("door2", 0.0);
    let (data, tls) = (network.node("r1").data.to_str().unwrap(), network.node("r1").tls.to_str().unwrap());
    succeeded(network.cli("r1", &["restore", "roots.backup", "--name", "r1", "--data", data, "--tls", tls]));
    network.restart("r1");
    until("the restored roots have the alarm", || has_breach(&network) == Some(true));
    assert!(alertmanager.has(BREACH.0, BREACH.1));
    network.restart("d2");
    until("the alarm has cleared", || has_breach(&network) == Some(false));
    until("its alert is resolved", || !alertmanager.has(BREACH.0, BREACH.1));
    assert!(alertmanager.has("TiertrackDepotStale", ("depot", "far")), "another network's alert was ended");
}

#[test]
fn a_row_that_goes_from_one_limit_to_the_other_while_a_depot_is_away_pages_for_each() {
    let alertmanager = Alertmanager::start(&format!("{ROUTE}}}"));
    let fleet = |folder: &Path| {
        crate::common::write_fleet(folder);
        let query = "[mean]\nsql = 'SELECT avg(value) FROM readings'\nevery = '10s'\nwithin = 0\nalarm = { above = 8, below = 2 }\n";
        fs::write(folder.join("queries.toml"), query).unwrap();
    };
    let mut network = Network::start_with(fleet, &["--no-sensors", "--alertmanager", &alertmanager.url]);
    network.kill("d2");
    let window = now() / 10_000 * 10_000 - 600_000;
    for (time, value, limit) in [(window, 9, "above"), (window + 10_000, -3, "below")] {
        network.api("d1").post("/api/v1/readings", &json!([{"sensor": "t1", "time": time, "value": value}])).unwrap();
        until(&format!("{limit} has paged"), || alertmanager.has_paged(BREACH.0, ("past_limit", limit)));
    }
}
