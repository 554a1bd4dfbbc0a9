//! Depots with a `stale_after`: their place in `chaos`, and `tiertrack-lab clinics`, which counts a month of their bytes on real sockets.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reqwest::Method;
use serde_json::json;
use tiertrack::workload::generate::{Shape, Workload};
use tiertrack::workload::sensors::{DepotTrace, Profile, Traces};
use tiertrack_check::api::Frame;
use tiertrack_check::fleet::Fleet;
use tiertrack_protocol::timing::LONGEST_PACE;
use tokio::task::JoinSet;
use tokio::time::{interval, sleep};

use super::client::{Api, Nodes, Role};
use super::clock::now;
use super::firewall::namespace::{self, Namespace};
use super::firewall::{Firewall, Flow};
use super::network::{Network, own_program};
use super::{national, until_signalled};

const SENSORS: usize = 10;
/// Each has so many clinics, with its seconds between a sensor's readings.
const KINDS: [(usize, u64); 2] = [(20, 600), (10, 60)];
const PACE: Duration = Duration::from_millis(LONGEST_PACE.as_millis() as u64);
const MONTH: Duration = Duration::from_secs(30 * 86_400);
const MOST_MB: f64 = 10.0;

/// Gives one depot in five a `stale_after` that is short enough for faults to meet many of its reports.
pub(super) fn add_column(dir: &Path) -> Result<()> {
    let (path, fields) =
        (dir.join("depots.csv"), ["stale_after"].into_iter().chain(["", "", "40s", "", ""].into_iter().cycle()));
    let text = std::fs::read_to_string(&path)?;
    Ok(std::fs::write(
        path,
        String::from_iter(text.lines().zip(fields).map(|(row, field)| format!("{row},{field}\n"))),
    )?)
}

#[derive(clap::Args)]
pub struct Args {
    /// How many of each clinic's reports to count, 104 s apart. The run takes four more.
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u32).range(1..))]
    reports: u32,
}

/// Returns whether the slowest kind of clinic is within its 10 MB.
pub fn run(args: Args) -> Result<bool> {
    namespace::enter()?;
    let scratch = tempfile::Builder::new().prefix("tiertrack-clinics-").tempdir()?;
    let fleet = write_fleet(&scratch.path().join("fleet"))?;
    let [routine, with_drop] = until_signalled(measure(&args, scratch.path(), &fleet))?;
    let (mut first, mut monthly) = (0, Vec::new());
    for (clinics, period) in KINDS {
        let mean = |bytes: &[u64]| bytes[first..][..clinics].iter().sum::<u64>() as f64 / clinics as f64;
        let report = mean(&routine) / f64::from(args.reports);
        let (drop, mb) = (mean(&with_drop) - 3.0 * report, report * MONTH.div_duration_f64(PACE) / 1e6);
        let figures = json!({"period_s": period, "report_bytes": report.round(), "drop_bytes": drop.round(), "mb_a_month": mb,
                             "with_hourly_drops": mb + drop * 30.0 * 24.0 / 1e6});
        println!("{figures}");
        first += clinics;
        monthly.push(mb);
    }
    Ok(monthly[0] <= MOST_MB)
}

/// The national workload's queries and rules, and its first sensors, which read as at its peak.
fn write_fleet(dir: &Path) -> Result<Fleet> {
    let shape = Shape { workload: Workload::National, queries: national::QUERIES, ..Shape::new(1, 1) };
    shape.write(dir)?;
    let (national, mut depots) = (shape.fleet(), "depot,hub,region,stale_after\n".to_owned());
    let mut sensors = format!("sensor,depot,{}\n", national.sensor_labels.join(","));
    let periods = KINDS.into_iter().flat_map(|(clinics, period)| std::iter::repeat_n(period, clinics));
    for (no, (period, own)) in periods.zip(national.sensors.chunks(SENSORS)).enumerate() {
        depots += &format!("d{no:02},h{0},r{0},5m\n", no % 2);
        for sensor in own {
            let (_, labels) = sensor.labels.split_last().context("the period comes last")?;
            sensors += &format!("{},d{no:02},{},{period}s\n", sensor.name, labels.join(","));
        }
    }
    std::fs::write(dir.join("depots.csv"), depots)?;
    std::fs::write(dir.join("sensors.csv"), sensors)?;
    Fleet::load(dir)
}

/// Each clinic's IP bytes, both ways: in the routine reports, and in the time of three more after its link has been dropped.
async fn measure(args: &Args, dir: &Path, fleet: &Fleet) -> Result<[Vec<u64>; 2]> {
    let network = Network::up(&own_program()?, dir, 1, &[], None, &[]).await?;
    let (nodes, mut gateways) = (&network.nodes, JoinSet::new());
    let firewall = Namespace::new(nodes)?;
    let (written, _) = tiertrack_query::load(&dir.join("fleet"))?;
    for trace in Traces::of_workload(Workload::National, &written, 1, Profile::Peak).depots {
        let depot = nodes.of(Role::Depot).find(|it| it.name == trace.depot()).context("no such node")?;
        gateways.spawn(feed(nodes.api(depot).1, trace));
    }
    let totals = || -> Result<Vec<u64>> {
        let mut totals = vec![0; fleet.depots.len()];
        for (flow, bytes) in firewall.counts()? {
            if let Flow::Uplink(node) = flow {
                totals[fleet.depot(&nodes.nodes[node].name).context("no such depot")?] += bytes;
            }
        }
        Ok(totals)
    };
    let count = async |reports: u32| -> Result<Vec<u64>> {
        let before = totals()?;
        sleep(PACE * reports).await;
        ensure_current(nodes).await?;
        Ok(totals()?.into_iter().zip(before).map(|(after, before)| after - before).collect())
    };
    count(1).await?;
    let routine = count(args.reports).await?;
    namespace::forget_connections(&BTreeSet::from_iter(nodes.of(Role::Depot).map(|it| it.host.as_str())))?;
    let with_drop = count(3).await?;
    gateways.try_join_next().transpose()?.transpose()?;
    Ok([routine, with_drop])
}

async fn ensure_current(nodes: &Nodes) -> Result<()> {
    let root = nodes.api(nodes.of(Role::Root).next().context("no root")?).1;
    for source in serde_json::from_str::<Frame>(&root.get("/api/v1/answers").await?)?.sources {
        let is_archived = source.archived_to >= source.covered_to.map(|to| to - 120_000);
        ensure!(source.covered_to > Some(now() - 120_000) && is_archived, "a clinic is behind: {source:?}");
    }
    Ok(())
}

async fn feed(depot: Api, mut trace: DepotTrace) -> Result<()> {
    let (mut samples, mut seconds) = (trace.last_before(now()), interval(Duration::from_secs(1)));
    loop {
        if !samples.is_empty() {
            depot.call(Method::POST, "/api/v1/readings").json(&samples).send().await?.error_for_status()?;
        }
        seconds.tick().await;
        samples = trace.step(now());
    }
}
