//! A benchmark over many machines: `host` on each, `watch` on one, and then `check` over their records.
//!
//! The machines never talk to each other. Each is given the same plan, fleet and starting time, draws the same
//! schedule of faults from them, and carries out its own nodes' part.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rand::seq::SliceRandom;

use super::client::{Nodes, Role};
use super::clock::{Stopwatch, now};
use super::edits::Editor;
use super::evidence::Evidence;
use super::excursions::Lister;
use super::firewall::machine::Machine;
use super::load::Load;
use super::network::Network;
use super::plan::{Dice, Plan, Scenario};
use super::traffic::Traffic;
use super::workload::Workload;
use super::{archive, report, timeline, until_signalled, watcher};
use tiertrack_check::faults::Outage;
use tiertrack_check::fleet::Fleet;
use tiertrack_check::questions::Definition;
use tiertrack_check::{Ms, Observer};

/// The watcher cannot know when the last batch was acknowledged, and allows this long for it.
const LAST_BATCH: Ms = 1000;

/// What every machine of a run must be given alike, and where each puts its record.
#[derive(clap::Args)]
struct Run {
    #[command(flatten)]
    plan: Plan,
    #[arg(long, value_name = "DIR")]
    fleet: PathBuf,
    /// The nodes.json that `tiertrack deploy --open-http` wrote.
    #[arg(long, value_name = "FILE")]
    nodes: PathBuf,
    /// When the load begins, in Unix milliseconds. Leave time for every node to become ready.
    #[arg(long, value_name = "MS")]
    start: Ms,
    #[arg(long, value_name = "FILE")]
    record: PathBuf,
}

#[derive(clap::Args)]
pub struct HostArgs {
    #[command(flatten)]
    run: Run,
    /// This machine's name in the hosts file.
    #[arg(long)]
    host: String,
    // Keeps the lab's record off a machine that will lose it. Off because the run then has less to check. Turn it on
    // for a machine whose power is to be cut. No gain was measured. See journal/runs/many-machines.md.
    /// Only run and meter the nodes: for a machine that is to lose power, and the lab's memory with it.
    #[arg(long)]
    nodes_only: bool,
    /// Also feed the depots of a machine that has --nodes-only. May be repeated.
    #[arg(long, value_name = "HOST")]
    feed_for: Vec<String>,
}

#[derive(clap::Args)]
pub struct WatchArgs {
    #[command(flatten)]
    run: Run,
    #[command(flatten)]
    screens: watcher::Screens,
    /// Follow only this many queries, drawn by the seed: for a fleet with more rows than one machine can check.
    #[arg(long, value_name = "N")]
    sample_queries: Option<usize>,
    /// Where `check` will be able to read the hubs' archive. Without this, only its pace is checked.
    #[arg(long, value_name = "URL")]
    archive: Option<String>,
}

#[derive(clap::Args)]
pub struct CheckArgs {
    #[arg(long, value_name = "DIR")]
    fleet: PathBuf,
    /// Faults made by other means, as CSV with the header `node,fault,from,to`.
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// With this nodes.json, a fault may name a machine, and so every node on it.
    #[arg(long, value_name = "FILE", requires = "faults")]
    nodes: Option<PathBuf>,
    /// Ingress at a root whose machine kept no record, as CSV with the header `at,bytes`. May be repeated.
    #[arg(long, value_name = "FILE")]
    ingress: Vec<PathBuf>,
    // Lets a run pass though it is slow or over the traffic limit. Off because that once hid the limit from `./test`.
    // Turn it on only to explore. No gain was measured. See journal/runs/checker-audits.md.
    /// For exploring: report missed targets, but fail only on violations.
    #[arg(long)]
    no_gates: bool,
    // Saves a run whose machines were lost: seven went unchecked before there was this. Off because it checks less.
    // Turn it on only for such a run. See journal/runs/many-machines.md.
    /// Check what can be checked although some depots' machines were lost, and their records with them.
    #[arg(long)]
    allow_lost: bool,
    /// Judge nothing, but print how this depot was shown, among the faults that could bear on it.
    #[arg(long, value_name = "DEPOT")]
    timeline: Option<String>,
    /// Every record of the run.
    #[arg(required = true)]
    records: Vec<PathBuf>,
}

/// Runs one machine's nodes, with their sensors and their faults.
pub fn host(HostArgs { run, host, nodes_only, feed_for }: HostArgs) -> Result<()> {
    run.plan.validate()?;
    let mut nodes = Nodes::load(&run.nodes)?;
    let fed = nodes.of(Role::Depot).filter(|depot| feed_for.contains(&depot.host) || depot.host == host && !nodes_only);
    let depots: Vec<_> = fed.map(|depot| nodes.api(depot)).collect();
    nodes.nodes.retain(|node| node.host == host);
    ensure!(!nodes.nodes.is_empty() || !depots.is_empty(), "{} has no node on {host}", run.nodes.display());

    // The nodes go first: a large fleet takes seconds to load, and then makes every fork slow.
    let (firewall, launched) = (Arc::new(Machine::new(&nodes)?), now());
    let (network, end) = (Arc::new(Network::of_machine(nodes)?), run.plan.length());
    let workload = Arc::new(Workload::new(&run.fleet, Arc::new(Fleet::load(&run.fleet)?), run.plan, run.start)?);
    let load = Load { workload, network: network.clone(), firewall, depots, with_faults: !nodes_only, launched };
    until_signalled(async {
        let clock = Stopwatch::new(run.start);
        load.run().await?.save(&run.record)?;
        // The nodes must outlast the watcher's closing snapshot, and its wait for the archive.
        clock.reach(end + LAST_BATCH + watcher::CLOSE_THROTTLED_WITHIN + archive::LAST_ARCHIVED_WITHIN + 5000).await;
        Ok(())
    })
}

/// Records what the roots answer.
pub fn watch(WatchArgs { run, screens, sample_queries, archive }: WatchArgs) -> Result<()> {
    run.plan.validate()?;
    let (mut definitions, mut only) = (Definition::load_all(&run.fleet)?, Vec::new());
    if let Some(count) = sample_queries {
        ensure!(run.plan.scenario != Scenario::Chaos, "chaos changes the queries, so it must follow all of them");
        definitions.shuffle(&mut run.plan.dice(Dice::Sample, 0));
        definitions.truncate(count);
        only = definitions.iter().map(|query| query.name.clone()).collect();
        println!("following {}", only.join(" "));
    }
    ensure!(run.plan.variant != Some(super::plan::Variant::Corrections), "that variant runs only on one machine");
    let fleet = Arc::new(Fleet::load(&run.fleet)?);
    let observer = Observer::new(fleet.clone(), definitions)?;
    let editor = Editor::new(&run.plan, &run.fleet, fleet.clone())?;
    let (nodes, clock) = (Nodes::load(&run.nodes)?, Stopwatch::new(run.start));
    until_signalled(async {
        clock.reach(0).await;
        let load_done = async {
            clock.reach(run.plan.length() + LAST_BATCH).await;
            // Any log's time may be ahead by an unknown amount, so the close comes as late as it may.
            fleet.depots.iter().map(|depot| (depot.name.clone(), Ms::MAX)).collect()
        };
        let recorders = (observer, Lister::new(&run.fleet)?);
        let mut evidence = watcher::watch(recorders, &only, &nodes, editor, screens, run.start, load_done).await?;
        if let Some((url, watched)) = archive.zip(evidence.watched.as_mut()) {
            watched.archive = Some(archive::close(url, Vec::new(), &nodes, &fleet, &run.plan).await);
        }
        evidence.save(&run.record)
    })
}

/// Judges a run from its records, and returns whether it passed.
pub fn check(args: CheckArgs) -> Result<bool> {
    let mut evidence = Evidence::load(&args.records[0])?;
    for record in &args.records[1..] {
        evidence.merge(Evidence::load(record)?).with_context(|| record.display().to_string())?;
    }
    let nodes = args.nodes.as_deref().map(Nodes::load).transpose()?.map_or(Vec::new(), |nodes| nodes.nodes);
    if let Some(file) = &args.faults {
        for outage in csv::Reader::from_path(file)?.deserialize() {
            let outage: Outage = outage.with_context(|| file.display().to_string())?;
            let on_machine = nodes.iter().filter(|node| node.host == outage.node);
            let each: Vec<_> = on_machine.map(|node| Outage { node: node.name.clone(), ..outage }).collect();
            evidence.outages.extend(if each.is_empty() { vec![outage] } else { each });
        }
    }
    if let Some(depot) = &args.timeline {
        return timeline::print(&Fleet::load(&args.fleet)?, &evidence, depot).map(|()| true);
    }
    for file in &args.ingress {
        let counts = csv::Reader::from_path(file)?.deserialize().collect::<Result<_, _>>()?;
        evidence.traffic.push(Traffic::of_ingress(counts).with_context(|| format!("{} is empty", file.display()))?);
    }
    report::conclude(&args.fleet, evidence, !args.no_gates, args.allow_lost, args.ingress.len())
}
