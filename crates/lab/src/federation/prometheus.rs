//! Hierarchical federation: one Prometheus for each hub, and one on top that scrapes only their recorded aggregates.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::exporter::Exporter;
use super::promql::{OPERATOR, Style, Translation};
use super::system::Shown;
use crate::bench::client::{Api, Nodes, Role};
use crate::bench::firewall::namespace;
use crate::bench::network::Network;
use crate::bench::workload::Workload;
use tiertrack_check::Ms;
use tiertrack_check::questions::Question;

const PORT: u16 = 9090;
const TOP: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);
/// Federated beside the aggregates: when the hub evaluated its rules, and how many of its depots were up.
const EVALUATED: &str = "qt";
const DEPOTS_UP: &str = "qu";

#[derive(Clone, Copy, clap::Args, Serialize)]
pub struct Options {
    /// Prometheus: how often the top scrapes the hubs. This decides ingress.
    #[arg(long, default_value_t = 15_000)]
    federate_ms: u32,
    /// Prometheus: how often a hub scrapes its depots and evaluates its rules. This decides uplink.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(500..))]
    scrape_ms: u32,
    #[command(flatten)]
    #[serde(flatten)]
    style: Style,
}

/// The Prometheus on top.
pub struct Top {
    api: Api,
    /// For each question.
    expressions: Vec<String>,
    /// For each depot, its region and its exporter.
    depots: Vec<(String, Exporter)>,
}

fn address(role: u8, index: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(Ipv4Addr::new(127, role, 0, 1).to_bits() + index as u32)
}

/// Writes every configuration under `dir/data`, and starts the servers and the exporters.
pub async fn start(
    options: Options,
    dir: &Path,
    workload: &Arc<Workload>,
    questions: &[Question],
) -> Result<(Network, Top)> {
    let (fleet, data) = (&workload.fleet, dir.join("data"));
    let (hub_address, depot_address) = (|hub| address(2, hub), |depot| address(3, depot));
    let region = |depot: usize| fleet.label(fleet.depots[depot].sensors[0], "region").unwrap_or_default();
    let mut translation = Translation::new(options.style);
    let expressions = questions.iter().map(|question| translation.add(question)).collect::<Result<_>>()?;

    // JSON is YAML.
    std::fs::create_dir_all(&data)?;
    let write = |file: &str, content: Value| std::fs::write(data.join(file), format!("{content:#}"));
    let health = [(EVALUATED.into(), "vector(time())".into()), (DEPOTS_UP.into(), "sum(up)".into())];
    let rules =
        translation.rules().into_iter().chain(health).map(|(name, expr)| json!({ "record": name, "expr": expr }));
    write("rules.yml", json!({ "groups": [{ "name": "partials", "rules": rules.collect::<Vec<_>>() }] }))?;

    let (mut nodes, mut hubs, mut depots, mut routes) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for (hub, name) in fleet.hubs.iter().enumerate() {
        let every = format!("{}ms", options.scrape_ms);
        // A depot's own labels cost no uplink, since its hub attaches them.
        let target = |depot: usize| {
            let it = &fleet.depots[depot];
            let labels =
                json!({ "depot": it.name, OPERATOR: fleet.label(it.sensors[0], OPERATOR).unwrap_or_default() });
            json!({ "targets": [format!("{}:{PORT}", depot_address(depot))], "labels": labels })
        };
        let targets: Vec<_> = fleet.region(hub).map(target).collect();
        let config = json!({
            "global": { "scrape_interval": every, "evaluation_interval": every },
            "rule_files": ["rules.yml"],
            "scrape_configs": [{ "job_name": "depots", "static_configs": targets }],
        });
        write(&format!("{name}.yml"), config)?;
        nodes.push(node(&data, name, Role::Hub, hub_address(hub)));
        routes.push((TOP, hub_address(hub)));
        // The top tells hubs apart by a label of its own. An external label would be sent with every sample.
        let labels = json!({ "region": fleet.region(hub).next().map(region) });
        hubs.push(json!({ "targets": [format!("{}:{PORT}", hub_address(hub))], "labels": labels }));
    }
    for (depot, it) in fleet.depots.iter().enumerate() {
        let exporter = Exporter::start(workload.clone(), depot, (depot_address(depot), PORT).into()).await?;
        depots.push((region(depot).to_owned(), exporter));
        nodes.push(node(&data, &it.name, Role::Depot, depot_address(depot)));
        routes.push((hub_address(it.home), depot_address(depot)));
    }
    let federate = json!({
        "job_name": "federate",
        "scrape_interval": format!("{}ms", options.federate_ms),
        "honor_labels": true,
        "honor_timestamps": !options.style.sparse,
        "metrics_path": "/federate",
        "params": { "match[]": ["{__name__=~\"q.+\"}"] },
        "static_configs": hubs,
    });
    write("top.yml", json!({ "scrape_configs": [federate] }))?;
    nodes.push(node(&data, "top", Role::Root, TOP));
    write("nodes.json", json!({ "token": "", "nodes": nodes }))?;

    namespace::dial_from(&routes)?;
    let nodes = Nodes::load(&data.join("nodes.json"))?;
    let api = nodes.api(nodes.of(Role::Root).next().context("there is no top")?).1;
    let network = Network::of_commands(nodes).context("starting `prometheus`")?;
    Ok((network, Top { api, expressions, depots }))
}

/// An entry of `nodes.json`. Exporters run inside the lab, and have no command.
fn node(data: &Path, name: &str, role: Role, host: Ipv4Addr) -> Value {
    let folder = data.join(name);
    let command = [
        "prometheus".into(),
        format!("--config.file={}.yml", folder.display()),
        format!("--storage.tsdb.path={}", folder.display()),
        format!("--web.listen-address={host}:{PORT}"),
    ];
    json!({
        "name": name, "role": role, "host": host, "http": format!("http://{host}:{PORT}"),
        "data": folder, "log": folder.with_extension("log"),
        "command": if role == Role::Depot { &[][..] } else { &command },
    })
}

#[derive(Deserialize)]
struct Series {
    metric: BTreeMap<String, String>,
    value: (f64, String),
}

impl Top {
    /// Each series' labels and value, at `time` or now.
    async fn query(&self, expression: &str, time: Option<Ms>) -> Result<Vec<(BTreeMap<String, String>, f64)>> {
        let time = time.map(|time| ("time", (time as f64 / 1000.0).to_string()));
        let parameters: Vec<_> = time.into_iter().chain([("query", expression.into())]).collect();
        let reply = self.api.call(reqwest::Method::GET, "/api/v1/query").query(&parameters).send().await?;
        let mut reply: Value = reply.error_for_status()?.json().await?;
        let series: Vec<Series> = serde_json::from_value(reply["data"]["result"].take())?;
        series.into_iter().map(|series| Ok((series.metric, series.value.1.parse()?))).collect()
    }

    /// For each depot, its last scrape before the last evaluation that has reached the top.
    pub async fn coverage(&self) -> Result<Vec<Option<Ms>>> {
        let hubs = self.query(EVALUATED, None).await?;
        let covered = |(region, exporter): &(String, Exporter)| {
            let (_, evaluated) = hubs.iter().find(|(labels, _)| labels.get("region") == Some(region))?;
            exporter.scraped_by((evaluated * 1000.0) as Ms)
        };
        Ok(self.depots.iter().map(covered).collect())
    }

    /// How many depots a separate panel could show as down, counting all those of a hub that the top cannot scrape.
    pub async fn depots_down(&self) -> Result<usize> {
        let up = self.query(&format!("sum({DEPOTS_UP} and on (region) up == 1)"), None).await?;
        Ok(self.depots.len() - up.first().map_or(0, |(_, up)| *up as usize))
    }

    /// One question's rows, now or at the end of a window.
    pub async fn rows(&self, question: usize, time: Option<Ms>) -> Result<Vec<Shown>> {
        let rows = self.query(&self.expressions[question], time).await?;
        Ok(rows.into_iter().map(|(group, value)| Shown { group, value: Some(value), marked: false }).collect())
    }
}
