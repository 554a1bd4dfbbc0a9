//! A real Prometheus can scrape every kind of node.

use std::fs;
use std::process::Stdio;

use serde_json::json;
use tiertrack::cli::launch::Ports;
use tiertrack::client::Client;

use crate::common::{DEPOTS, Group, Network, Sensors, outside, until, write_fleet};

#[test]
fn nodes_and_answers_are_scraped_with_prometheus() {
    let fleet = |folder: &std::path::Path| {
        write_fleet(folder);
        fs::write(folder.join("depots.csv"), DEPOTS.replace("south", r#""sou\th ""x""""#)).unwrap();
    };
    let mut network = Network::start_with(fleet, &["--no-sensors"]);
    let sensors = Sensors::start(&network);
    sensors.set("t3", 9.0);
    let job = |node: &tiertrack::cli::launch::Node| {
        let targets = [node.http.trim_start_matches("http://")];
        json!({"job_name": node.name, "authorization": {"credentials": network.token}, "static_configs": [{"targets": targets}]})
    };
    // JSON is YAML.
    let config =
        json!({"global": {"scrape_interval": "2s"}, "scrape_configs": Vec::from_iter(network.nodes.iter().map(job))});
    fs::write(network.path("prometheus.yml"), config.to_string()).unwrap();
    let mut ports = Ports::default();
    let address = format!("127.0.0.1:{}", ports.take(1).unwrap());
    let mut command = outside(&["prometheus"]);
    command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", "--web.listen-address", &address]);
    let _prometheus = Group::spawn(command.current_dir(network.path("")).stderr(Stdio::null()));

    let api = Client::new(&format!("http://{address}"), "none");
    let holds = |expression: &str| {
        let query = percent_encoding::utf8_percent_encode(expression, percent_encoding::NON_ALPHANUMERIC);
        let path = format!("/api/v1/query?query={query}");
        until(expression, || api.get(&path).is_ok_and(|reply| reply["data"]["result"][0].is_object()));
    };
    holds("sum(up) == 6");
    holds("tiertrack_root_is_leader{job='r1'} == 1");
    holds("tiertrack_hub_members{job='h1'} == 2");
    holds("tiertrack_depot_ingest_seconds_count{job='d1'} > 0");
    for figure in ["value", "low", "high"] {
        holds(&format!(r#"tiertrack_answer_{figure}{{query='warm_units', region=`sou\th "x"`}} == 1"#));
    }
    holds("tiertrack_answer_stale_sources{query='total'} == 0");
    network.kill("d3");
    holds("tiertrack_answer_stale_sources{query='total'} == 1");
    holds("tiertrack_source_stale{depot='d3'} == 1");
}
