//! A real Prometheus can scrape every kind of node.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tiertrack::cli::launch::{Folder, Node, Ports};
use tiertrack::client::Client;

use crate::common::{DEPOTS, Group, Network, PROGRAM, Sensors, eventually, outside, until, write_fleet};
use crate::documents::repository;

/// It scrapes every node as a job of its own, and has the rules that we ship.
struct Prometheus {
    api: Client,
    _process: Group,
    _ports: Ports,
}

impl Prometheus {
    fn start(folder: &Path, token: &str, nodes: &[Node]) -> Prometheus {
        let job = |node: &Node| {
            let targets = [node.http.trim_start_matches("http://")];
            let name = format!("tiertrack-{}", node.name);
            json!({"job_name": name, "authorization": {"credentials": token}, "static_configs": [{"targets": targets}]})
        };
        // JSON is YAML.
        let config = json!({
            "global": {"scrape_interval": "2s", "evaluation_interval": "1s"},
            "rule_files": [repository().join("monitoring/prometheus-rules.yml")],
            "scrape_configs": Vec::from_iter(nodes.iter().map(job)),
        });
        fs::write(folder.join("prometheus.yml"), config.to_string()).unwrap();
        let mut ports = Ports::default();
        let address = format!("127.0.0.1:{}", ports.take(1).unwrap());
        let mut command = outside(&["prometheus"]);
        command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", "--web.listen-address", &address]);
        let process = Group::spawn(command.current_dir(folder).stderr(Stdio::null()));
        Prometheus { api: Client::new(&format!("http://{address}"), "none"), _process: process, _ports: ports }
    }

    /// Waits until an expression gives a series with a number.
    #[track_caller]
    fn holds(&self, expression: &str) {
        let query = percent_encoding::utf8_percent_encode(expression, percent_encoding::NON_ALPHANUMERIC);
        let path = format!("/api/v1/query?query={query}");
        let has_number = |reply: Value| reply["data"]["result"][0]["value"][1].as_str().is_some_and(|it| it != "NaN");
        until(expression, || self.api.get(&path).is_ok_and(has_number));
    }

    fn rules(&self) -> Vec<Value> {
        let reply = eventually("the rules are loaded", || self.api.get("/api/v1/rules").ok());
        reply["data"]["groups"]
            .as_array()
            .unwrap()
            .iter()
            .flat_map(|it| it["rules"].as_array().unwrap().clone())
            .collect()
    }

    /// The alerts that are pending or firing. Each must have made a summary from its template.
    fn active(&self) -> BTreeSet<String> {
        let rules = self.rules().into_iter().filter(|rule| rule["alerts"][0].is_object());
        let name = |rule: Value| {
            let summary = rule["alerts"][0]["annotations"]["summary"].as_str().unwrap();
            assert!(!summary.contains('<') && !summary.contains("  ") && !summary.starts_with(' '), "{summary}");
            rule["name"].as_str().unwrap().trim_start_matches("Tiertrack").to_owned()
        };
        rules.map(name).collect()
    }
}

#[test]
fn nodes_and_answers_are_scraped_with_prometheus() {
    let fleet = |folder: &Path| {
        write_fleet(folder);
        fs::write(folder.join("depots.csv"), DEPOTS.replace("south", r#""sou\th ""x""""#)).unwrap();
    };
    let mut network = Network::start_with(fleet, &["--no-sensors"]);
    let sensors = Sensors::start(&network);
    sensors.set("t3", 9.0);
    let prometheus = Prometheus::start(&network.path(""), &network.token, &network.nodes);
    let holds = |expression: &str| prometheus.holds(expression);
    holds("sum(up) == 6");
    holds("tiertrack_root_is_leader{job='tiertrack-r1'} == 1");
    holds("tiertrack_hub_members{job='tiertrack-h1'} == 2");
    holds("tiertrack_depot_ingest_seconds_count{job='tiertrack-d1'} > 0");
    for figure in ["value", "low", "high"] {
        holds(&format!(r#"tiertrack_answer_{figure}{{query='warm_units', region=`sou\th "x"`}} == 1"#));
    }
    holds("tiertrack_answer_stale_sources{query='total'} == 0");
    network.kill("d3");
    holds("tiertrack_answer_stale_sources{query='total'} == 1");
    holds("tiertrack_source_stale{depot='d3'} == 1");
}

#[test]
fn the_dashboard_and_the_rules_work_on_the_demo_with_prometheus() {
    let scratch = tempfile::tempdir().unwrap();
    let mut command = Command::new(PROGRAM);
    let _demo = Group::spawn(command.args(["demo", "--hubs", "2"]).current_dir(scratch.path()).stdout(Stdio::null()));
    let folder = Folder::new(&scratch.path().join("demo")).unwrap();
    let demo = eventually("the demo has started", || folder.network().unwrap());
    let prometheus = Prometheus::start(scratch.path(), &demo.token, &demo.nodes);

    let dashboard = fs::read_to_string(repository().join("monitoring/grafana-dashboard.json")).unwrap();
    let dashboard: Value = serde_json::from_str(&dashboard).unwrap();
    let variable = dashboard["templating"]["list"][1]["query"].as_str().unwrap();
    let (metric, label) = variable.trim_start_matches("label_values(").trim_end_matches(')').split_once(", ").unwrap();
    for query in ["warm_units", "ten_warmest_freezers", "median_of_dairy_by_minute", "seconds_over_own_limit_last_day"]
    {
        prometheus.holds(&format!("{metric}{{{label}='{query}'}}"));
        for target in dashboard["panels"].as_array().unwrap().iter().flat_map(|it| it["targets"].as_array().unwrap()) {
            prometheus
                .holds(&target["expr"].as_str().unwrap().replace("$query", query).replace("$__rate_interval", "20s"));
        }
    }

    // Each rule compares something with a constant. That something must exist, or the rule could never fire.
    let rules = prometheus.rules();
    assert!(rules.len() > 10);
    for expression in rules.iter().map(|rule| rule["query"].as_str().unwrap()).filter(|it| !it.starts_with("absent(")) {
        prometheus.holds(expression.rsplitn(3, ' ').last().unwrap());
    }
    assert!(prometheus.rules().iter().all(|rule| rule["health"] == "ok"));
    until("a healthy network has no alerts", || prometheus.active().is_empty());

    let kill = |name: &str| {
        let pid = demo.nodes.iter().find(|node| node.name == name).and_then(|node| node.pid).unwrap();
        kill_process(Pid::from_raw(pid.cast_signed()).unwrap(), Signal::KILL).unwrap();
    };
    ["h01", "d0075"].into_iter().for_each(kill);
    let expected = ["NodeDown", "HubDisconnected", "DepotBehind", "AnswerIncomplete"].map(String::from).into();
    until("the faults have raised their alerts", || prometheus.active().is_superset(&expected));
    kill("r1");
    until("the lack of answers has raised its alert", || prometheus.active().contains("NoAnswers"));
}

#[test]
fn the_rule_for_traffic_goes_by_the_fleets_own_limit() {
    let network = Network::start();
    let rules = fs::read_to_string(repository().join("monitoring/prometheus-rules.yml")).unwrap();
    assert!(rules.contains("/ max(tiertrack_ingress_share_limit) > 0.75"));
    let limit: f64 = eventually("the limit is exported", || {
        let metrics = std::io::read_to_string(network.api("r1").stream("/metrics").ok()?).ok()?;
        metrics
            .lines()
            .find_map(|line| line.strip_prefix("tiertrack_ingress_share_limit")?.rsplit(' ').next()?.parse().ok())
    });
    assert!(limit > 0.02, "{limit}");
}
