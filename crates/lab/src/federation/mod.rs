//! `tiertrack-lab federation`: Prometheus federation or tiertrack, on the same fleet, readings, faults and meter.
//!
//! One run measures one system. The seed decides everything that is done to it, so two runs with the same seed and
//! outage differ only in the system. Both are asked the same way, and both are judged against the truth *at the time
//! of asking*, since that is all that a Prometheus answer can be taken to mean. This is not the contract's check:
//! tiertrack promises its bounds over the data that it says it covers, which `bench` holds it to.

mod exporter;
mod observe;
mod prometheus;
mod promql;
mod system;
mod truth;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::{Value, json};
use tiertrack::workload::generate::{self, Shape};

use self::observe::Observer;
use self::system::System;
use crate::bench::client::Role;
use crate::bench::clock::now;
use crate::bench::firewall::namespace::{self, Namespace};
use crate::bench::load::Load;
use crate::bench::network::{Network, own_program};
use crate::bench::plan::{Plan, Scenario};
use crate::bench::schedule::{Planned, Target};
use crate::bench::until_signalled;
use crate::bench::workload::Workload;
use tiertrack_check::faults::Fault;
use tiertrack_check::fleet::Fleet;
use tiertrack_check::questions::{Definition, Question};
use tiertrack_check::{GRACE, Ms};

/// Nothing is measured before this, so start-up is left out and the slowest federation has had its first scrape.
const WARM_UP: Ms = 90_000;
/// An outage begins this long after the warm-up.
const CALM_BEFORE: Ms = 30_000;
/// The contract's raw volume.
const RAW_BYTES_PER_SENSOR_SECOND: f64 = 16.0;

#[derive(Clone, Copy, clap::ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
enum Contender {
    Prometheus,
    Tiertrack,
}

#[derive(Clone, Copy, clap::ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
enum Outage {
    /// The first hub's depots are cut off, and go on reading.
    Storm,
    /// The first hub is killed, and started again with its disk.
    HubDeath,
}

#[derive(clap::Args, Serialize)]
pub struct Args {
    system: Contender,
    #[arg(long, default_value_t = 3)]
    hubs: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Which labels, queries and sensors the fleet has.
    #[arg(long, value_enum, default_value_t)]
    workload: generate::Workload,
    /// How long to measure, after 90 s of warming up and besides any outage.
    #[arg(long, default_value_t = 180, value_parser = clap::value_parser!(u32).range(60..))]
    seconds: u32,
    /// A fault besides the everyday drops. It begins 30 s after the warm-up.
    #[arg(long)]
    outage: Option<Outage>,
    #[arg(long, default_value_t = 1200)]
    outage_seconds: u32,
    #[command(flatten)]
    prometheus: prometheus::Options,
    /// tiertrack: a protocol option. May be repeated.
    #[arg(long, value_name = "KEY=VALUE")]
    tune: Vec<String>,
    /// Work in this new folder and keep it, with every node's configuration and log.
    #[arg(long, value_name = "DIR")]
    #[serde(skip)]
    keep: Option<PathBuf>,
}

/// Prints what it measured as one line of JSON.
pub fn run(args: Args) -> Result<()> {
    namespace::enter()?;
    let scratch = tempfile::Builder::new().prefix("tiertrack-federation-").tempdir()?;
    let dir = args.keep.as_deref().unwrap_or(scratch.path());
    ensure!(!dir.join("data").exists(), "{} holds an earlier run", dir.display());
    Shape { workload: args.workload, ..Shape::new(args.hubs, args.seed) }.write(&dir.join("fleet"))?;
    println!("{}", until_signalled(measure(&args, dir))?);
    Ok(())
}

async fn measure(args: &Args, dir: &Path) -> Result<Value> {
    let fleet_dir = dir.join("fleet");
    let fleet = Arc::new(Fleet::load(&fleet_dir)?);
    let questions = Arc::new(Question::compile_all(&fleet, &Definition::load_all(&fleet_dir)?)?);
    let launched = now();
    let (network, workload, system, depots) = match args.system {
        Contender::Tiertrack => {
            let network = Network::up(&own_program()?, dir, 1, &args.tune, None, &[]).await?;
            let root = network.nodes.api(network.nodes.of(Role::Root).next().context("there is no root")?).1;
            let depots = network.nodes.of(Role::Depot).map(|depot| network.nodes.api(depot)).collect();
            let small = questions[observe::example(&questions)?].definition.name.clone();
            (network, workload(args, &fleet_dir, &fleet)?, System::Tiertrack { root, small }, depots)
        }
        Contender::Prometheus => {
            let workload = workload(args, &fleet_dir, &fleet)?;
            let (network, top) = prometheus::start(args.prometheus, dir, &workload, &questions).await?;
            (network, workload, System::Prometheus(top), Vec::new())
        }
    };
    let (firewall, network) = (Arc::new(Namespace::new(&network.nodes)?), Arc::new(network));
    let load =
        Load { workload: workload.clone(), network: network.clone(), firewall, depots, with_faults: true, launched };
    let loading = tokio::spawn(load.run());
    let observer = Observer { system, workload: workload.clone(), questions };
    let heard = observer.listen().await?;
    let evidence = loading.await??;
    anyhow::ensure!(evidence.violations.total() == 0, "the faults went wrong:\n{}", evidence.violations);
    drop(network);
    eprintln!("the network has stopped, and its answers are being judged");
    let seen = tokio::task::block_in_place(|| observer.judge(heard))?;

    let (traffic, usage) = (&evidence.traffic[0], &evidence.usage[0]);
    let (first, last) = (traffic.after(workload.start + WARM_UP), traffic.after(Ms::MAX));
    let per_second = |bytes: u64| bytes as f64 * 1000.0 / (last.at - first.at) as f64;
    let raw = fleet.sensors.len() as f64 * RAW_BYTES_PER_SENSOR_SECOND;
    Ok(json!({
        "run": args,
        "share": per_second(last.ingress - first.ingress) / raw,
        "uplink_bytes_per_s": per_second(last.all_uplink() - first.all_uplink()) / fleet.depots.len() as f64,
        "rss_mb": usage.peak_mb,
        "cores": usage.cores(),
        "seen": seen,
    }))
}

/// The `calm` benchmark's readings and drops, with the outage added.
fn workload(args: &Args, fleet_dir: &Path, fleet: &Arc<Fleet>) -> Result<Arc<Workload>> {
    let outage_seconds = args.outage.map_or(0, |_| args.outage_seconds);
    let seconds = Some(args.seconds + outage_seconds + ((WARM_UP - GRACE) / 1000) as u32);
    let plan = Plan {
        scenario: Scenario::Calm,
        variant: None,
        seed: args.seed,
        seconds,
        storm_seconds: 1,
        history_days: 1,
        period: 1,
        more_queries: 0,
        no_vault: false,
    };
    let mut workload = Workload::new(fleet_dir, fleet.clone(), plan, now() + 500)?;
    let from = WARM_UP + CALM_BEFORE;
    let planned = |target, fault| Planned { target, fault, during: from..from + Ms::from(outage_seconds) * 1000 };
    workload.schedule.extend(match args.outage {
        Some(Outage::Storm) => fleet.region(0).map(|depot| planned(Target::Depot(depot), Fault::Cut)).collect(),
        Some(Outage::HubDeath) => vec![planned(Target::Hub(0), Fault::Kill)],
        None => Vec::new(),
    });
    Ok(Arc::new(workload))
}
