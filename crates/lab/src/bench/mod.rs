//! `tiertrack-lab bench`: starts a real network, loads it, injects faults, and has [`tiertrack_check`] judge it.
//!
//! The system is a black box here. The lab starts it with `tiertrack up`, speaks its HTTP API, signals its processes
//! and drops its packets. The only code shared with it is the model that makes up the fleet and its readings.

mod archive;
mod cascade;
mod cellular;
pub(crate) mod client;
pub(crate) mod clock;
mod copies;
mod corrections;
pub(crate) mod edits;
mod epochs;
mod evidence;
pub(crate) mod excursions;
mod feed;
mod feeder;
pub mod feeding;
pub(crate) mod firewall;
mod gates;
pub(crate) mod gateway;
mod harsh;
pub mod hosts;
mod injector;
pub(crate) mod load;
pub(crate) mod national;
pub(crate) mod network;
mod on_site;
mod overload;
pub(crate) mod plan;
pub mod quiet;
mod report;
mod resend;
mod rig;
pub(crate) mod schedule;
mod timeline;
mod traffic;
mod upload;
pub(crate) mod usage;
mod watcher;
pub(crate) mod workload;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tiertrack::workload::generate::{self, Shape};
use tokio::signal::unix::{SignalKind, signal};

use self::client::Role;
use self::clock::{Stopwatch, now};
use self::edits::Editor;
use self::evidence::Evidence;
use self::excursions::{AlertSink, Lister, RESTLESS_RULES};
use self::firewall::namespace::{self, Namespace};
use self::load::Load;
use self::network::Network;
use self::plan::{Plan, Scenario, Variant};
use self::workload::Workload;
use tiertrack_check::fleet::Fleet;
use tiertrack_check::questions::Definition;
use tiertrack_check::{Ms, Observer};

/// From every node being ready to the first reading.
const LEAD: Ms = 500;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub(crate) plan: Plan,
    /// Coldway is 40.
    #[arg(long, default_value_t = 3)]
    hubs: usize,
    /// [default: 3 for failover, chaos and cascade, else 1]
    #[arg(long)]
    pub(crate) roots: Option<usize>,
    // Off but for `chaos`, because Coldway's hubs are alike. Turn it on to test how allowance follows load: in
    // `traffic`, thrashing took 0.385% of raw volume on uneven hubs, against 0.373%. See
    // journal/dividing-allowances.md.
    /// Make a few hubs far busier: the n-th has depots in proportion to n^-SKEW. [default: 0; chaos 0.5]
    #[arg(long, num_args = 0..=1, default_missing_value = "1")]
    skew: Option<f64>,
    // Shows what loopback hides: a hub's crash took 0.55 s to recover from there, and 2.4 s on 50 machines. Off because
    // it needs a TUN device, and its one thread falls behind on a crowded machine. Turn it on for any figure about lag
    // or recovery. See journal/cellular-links.md.
    /// Give depots' links a round trip of 150 ms, jitter and 1% loss, and hubs' links 20 ms. Needs /dev/net/tun.
    #[arg(long)]
    cellular: bool,
    /// Multiply every query's bound. [default: 1; flood 0]
    #[arg(long)]
    bound_scale: Option<f64>,
    /// Which labels, queries and sensors the fleet has.
    #[arg(long, value_enum, default_value_t)]
    workload: generate::Workload,
    /// Run another build's `tiertrack`, on this build's workload. [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// A second `tiertrack`. Each node changes to it when it is first restarted, and back at the next restart.
    #[arg(long, value_name = "FILE")]
    upgrade_to: Option<PathBuf>,
    // Shows what the archive costs: `calm` took 0.284-0.289% of raw volume without it, and 0.287-0.291% with it. Off
    // because the archive then goes unchecked. Turn it on only for that comparison. See journal/runs/release-0.2.0.md.
    /// Run without an archive.
    #[arg(long)]
    no_archive: bool,
    // Without rules, `calm` took 0.285-0.288% of raw volume, against 0.287-0.291%. Off because excursions then go
    // unchecked. Turn it on only for that comparison. See journal/runs/release-0.2.0.md.
    /// Run without excursion rules, to see what they cost. A run of another build has none.
    #[arg(long)]
    no_rules: bool,
    /// A protocol option for the roots. May be repeated.
    #[arg(long, value_name = "KEY=VALUE")]
    tune: Vec<String>,
    #[command(flatten)]
    screens: watcher::Screens,
    // Lets a run pass though it is slow or over the traffic limit. Off because that once hid the limit from `./test`.
    // Turn it on only to explore. No gain was measured. See journal/runs/checker-audits.md.
    /// For exploring: report missed targets, but fail only on violations.
    #[arg(long)]
    no_gates: bool,
    /// Work in this new folder and keep it, with the nodes' disks, their log, and the run's record and faults.
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
}

impl Args {
    pub(crate) fn tune(&self) -> Vec<String> {
        if self.workload == generate::Workload::National { national::tune(&self.tune) } else { self.tune.clone() }
    }
}

/// Runs one benchmark, and returns whether it passed.
pub fn run(args: Args) -> Result<bool> {
    args.plan.validate()?;
    if args.workload == generate::Workload::National {
        national::validate(&args.plan)?;
    }
    // Other programs' namespaces would keep copies of shared mounts, and a disk that has a copy never comes back on.
    namespace::enter_with((args.plan.variant == Some(Variant::Harsh)).then_some("--mount"))?;
    if args.cellular {
        cellular::lay(args.plan.seed)?;
    }
    let scratch = tempfile::Builder::new().prefix("tiertrack-bench-").tempdir()?;
    let dir = args.keep.as_deref().unwrap_or(scratch.path());
    ensure!(!dir.join("data").exists(), "{} holds an earlier run", dir.display());
    let fleet_dir = dir.join("fleet");
    write_fleet(&args, &fleet_dir)?;

    let evidence = until_signalled(measure(&args, dir, &fleet_dir))?;
    if args.keep.is_some() {
        evidence.save(&dir.join("record"))?;
        let mut faults = csv::Writer::from_path(dir.join("faults.csv"))?;
        evidence.outages.iter().try_for_each(|outage| faults.serialize(outage))?;
    }
    eprintln!("checking");
    report::conclude(&fleet_dir, evidence, !args.no_gates, false, 0)
}

pub(crate) fn write_fleet(args: &Args, dir: &Path) -> Result<()> {
    let skew = args.skew.unwrap_or(if args.plan.scenario == Scenario::Chaos { 0.5 } else { 0.0 });
    ensure!(args.hubs > 0 && (0.0..=4.0).contains(&skew), "use at least one hub, and a skew from 0 to 4");
    let mut shape = Shape { skew, workload: args.workload, ..Shape::new(args.hubs, args.plan.seed) };
    if args.workload == generate::Workload::National {
        shape.queries = national::QUERIES;
    }
    if args.plan.scenario == Scenario::Chaos { shape.write_with_richer_queries(dir) } else { shape.write(dir) }?;
    if args.plan.scenario == Scenario::Chaos {
        let queries = dir.join("queries.toml");
        std::fs::write(&queries, std::fs::read_to_string(&queries)? + gateway::SUPERSEDED_QUERY)?;
    }
    let is_own_build = args.program.is_none() && args.upgrade_to.is_none();
    if args.plan.scenario == Scenario::Chaos && args.workload != generate::Workload::National && is_own_build {
        quiet::add_column(dir)?;
    }
    if args.plan.variant == Some(Variant::Corrections) {
        corrections::write(dir, &args.plan)?;
    }

    let rules = dir.join("rules.toml");
    if args.no_rules || args.program.is_some() {
        std::fs::remove_file(rules)?;
    } else if args.plan.variant == Some(plan::Variant::FullThaw) {
        std::fs::write(&rules, excursions::thaw_rules())?;
    } else if matches!(args.plan.scenario, Scenario::Chaos | Scenario::Thrash) {
        let unless = if is_own_chaos(args) { on_site::RULE_WITH_UNLESS } else { "" };
        std::fs::write(&rules, std::fs::read_to_string(&rules)? + RESTLESS_RULES + unless)?;
    }
    let is_exact = args.plan.scenario == Scenario::Flood && args.plan.variant.is_none();
    if let Some(scale) = args.bound_scale.or(is_exact.then_some(0.0)) {
        let rescale =
            |query: Definition| (query.name.clone(), Definition { within: query.within.scaled(scale), ..query }.body());
        let tables: BTreeMap<_, _> = Definition::load_all(dir)?.into_iter().map(rescale).collect();
        std::fs::write(dir.join("queries.toml"), toml::to_string(&tables)?)?;
    }
    Ok(())
}

/// Runs `work` to its end. On SIGINT or SIGTERM it is dropped instead, which stops whatever it started.
pub(crate) fn until_signalled<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    // There is a connection to every depot.
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            outcome = work => outcome,
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
        }
    })
}

async fn measure(args: &Args, dir: &Path, fleet_dir: &Path) -> Result<Evidence> {
    let (plan, fleet) = (&args.plan, Arc::new(Fleet::load(fleet_dir)?));
    let observer = Observer::new(fleet.clone(), Definition::load_all(fleet_dir)?)?;
    let editor = Editor::new(plan, fleet_dir, fleet.clone())?;
    let program = args.program.clone().map_or_else(network::own_program, Ok)?;
    let (lister, sink) = (Lister::new(fleet_dir)?, AlertSink::start().await?);
    let flags = [(args.no_archive, "--no-archive"), (plan.no_vault, "--no-vault")];
    let (flags, launched) =
        (Vec::from_iter(flags.into_iter().filter_map(|(is_set, flag)| is_set.then_some(flag))), now());
    let mut network =
        Network::up(&program, dir, args.roots.unwrap_or(plan.roots()), &args.tune(), Some(&sink.url), &flags).await?;
    // Until it knows the depots, it counts each pair of addresses. Rigging stops every hub, so every depot dials them all.
    let firewall = Arc::new(Namespace::new(&network.nodes)?);
    let restarts = match plan.variant {
        Some(Variant::Harsh) => harsh::rig_up(&mut network, &fleet, plan).await?,
        _ => Vec::new(),
    };
    network.alternate_with(args.upgrade_to.clone());
    let network = Arc::new(network);
    let start = now() + LEAD;
    eprintln!("{} nodes were ready in {} ms; the load starts at {start}", network.nodes.nodes.len(), now() - launched);

    let (closing, closed) = tokio::sync::oneshot::channel();
    let last_counts = tokio::spawn(load::meter_closing(firewall.clone(), Stopwatch::new(start), plan.length(), closed));
    let load = Load {
        workload: Arc::new(Workload::new(fleet_dir, fleet.clone(), plan.clone(), start)?),
        network: network.clone(),
        firewall,
        depots: network.nodes.of(Role::Depot).map(|depot| network.nodes.api(depot)).collect(),
        with_faults: true,
        launched,
    };
    let archive = network.nodes.archive.clone().map(|url| {
        let roots = network.nodes.of(Role::Root).map(|root| network.nodes.api(root).1).collect();
        (url.clone(), tokio::spawn(archive::interrupt(url, roots, plan.clone(), Stopwatch::new(start))))
    });
    let visited = load.depots.iter().filter(|_| is_own_chaos(args)).map(|depot| depot.1.clone());
    let staff = tokio::spawn(on_site::write_notes(visited.collect()));
    let (loading, mut loaded) = (tokio::spawn(load.run_and_stand_by()), None);
    let load_done = async {
        let feeds = loaded.insert(loading.await).iter().flatten().flat_map(|(evidence, _)| &evidence.feeds);
        feeds.filter_map(|(&depot, feed)| Some((fleet.depots[depot].name.clone(), feed.last_logged_at?))).collect()
    };
    let mut evidence =
        watcher::watch((observer, lister), &[], &network.nodes, editor, args.screens, start, load_done).await?;
    staff.abort();
    drop(closing);
    let alerts = sink.finish().await;
    evidence.watched.as_mut().context("nothing was watched")?.excursions.alerts = Some(alerts);
    let (mut fed, feeders) = loaded.context("the load did not end")???;
    feeders.read_logs_again(&mut fed).await;
    evidence.merge(fed)?;
    evidence.outages.splice(..0, restarts);
    for (during, counts) in last_counts.await?? {
        evidence.traffic[0].sample(during, counts, &network.nodes.nodes, &fleet);
    }
    if let Some(((url, outages), watched)) = archive.zip(evidence.watched.as_mut()) {
        let (outages, unnoticed) = outages.await??;
        evidence.violations.merge(unnoticed);
        watched.archive = Some(archive::close(url, outages, &network.nodes, &fleet, plan).await);
    }
    if is_own_chaos(args) {
        evidence.violations.merge(on_site::check(&network.nodes).await?);
        evidence.violations.merge(copies::check(&network.nodes, &evidence.outages).await?);
    }
    Ok(evidence)
}

/// Whether depots' own lists and hubs' copies are checked. Another program may have neither.
fn is_own_chaos(args: &Args) -> bool {
    args.plan.scenario == Scenario::Chaos && args.program.is_none() && args.upgrade_to.is_none()
}
