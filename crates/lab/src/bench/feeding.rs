//! `tiertrack-lab feed`: the lab's load for depots that something else has started, with no faults and no record.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use tiertrack::workload::sensors::Profile;
use tokio::task::JoinSet;

use super::client::{Nodes, Role};
use super::clock::{Stopwatch, now};
use super::feeder::Feeder;
use super::plan::Plan;
use super::until_signalled;
use super::workload::Workload;
use tiertrack_check::fleet::Fleet;
use tiertrack_check::violation::Violations;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    plan: Plan,
    /// The fleet, or any part of it that has the depots.
    #[arg(long, value_name = "DIR")]
    fleet: PathBuf,
    /// A nodes.json. Each of its depots that the fleet has is fed.
    #[arg(long, value_name = "FILE")]
    nodes: PathBuf,
    /// Send a national fleet its load of ordinary hours, and not its peak.
    #[arg(long)]
    off_peak: bool,
}

/// Returns whether every batch got a receipt that fits it.
pub fn run(Args { plan, fleet: folder, nodes, off_peak }: Args) -> Result<bool> {
    plan.validate()?;
    let (nodes, fleet) = (Nodes::load(&nodes)?, Arc::new(Fleet::load(&folder)?));
    let depots = Vec::from_iter(nodes.of(Role::Depot).filter_map(|it| Some((fleet.depot(&it.name)?, nodes.api(it).1))));
    ensure!(!depots.is_empty(), "{} has none of those depots", folder.display());
    let mut workload = Workload::with_profile(&folder, fleet, plan, 0, off_peak.then_some(Profile::Calm))?;
    // A large fleet takes seconds to load.
    workload.start = now();
    let (clock, workload) = (Stopwatch::new(workload.start), Arc::new(workload));
    println!("feeding {} depots from {}", depots.len(), workload.start);
    until_signalled(async {
        let feed = |(depot, api)| Feeder { workload: workload.clone(), depot, api, clock, feed: Arc::default() }.run();
        let (mut violations, mut slow_batches) = (Violations::default(), 0);
        for feeder in JoinSet::from_iter(depots.into_iter().map(feed)).join_all().await {
            let mut feed = feeder.feed.lock().await;
            violations.merge(std::mem::take(&mut feed.violations));
            slow_batches += feed.slow_batches;
        }
        println!("{}", serde_json::json!({"violations": violations, "slow_batches": slow_batches}));
        Ok(violations.total() == 0)
    })
}
