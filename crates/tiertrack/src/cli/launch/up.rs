//! `tiertrack up`: a whole network on this machine, or this machine's share of a planned one.

use std::collections::HashMap;
use std::fs::{self, File};
use std::net::{IpAddr, Ipv4Addr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::FutureExt;
use futures_util::future::OptionFuture;
use tiertrack_archive::Location;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use super::folder::unless_missing;
use super::plan::{members, read_fleet};
use super::ports::Ports;
use super::supervisor::Supervisor;
use super::{Folder, Network, Plan, Reader, ReaderSite, Site};
use crate::daemon::root::vault::{keep_apart, make_folder};
use crate::daemon::root::{earlier, kept_time};
use crate::node;
use crate::pki::Role;
use crate::workload::generate::Workload;
use crate::workload::sensors::{self, Profile, Traces};

/// Options of `tiertrack up`.
#[derive(clap::Args, Default)]
pub struct Args {
    /// The fleet to run.
    #[arg(long, value_name = "DIR", required_unless_present = "plan")]
    pub fleet: Option<PathBuf>,
    /// The folder for keys, state, logs and nodes.json. A network that ran there before is resumed.
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,
    /// How many roots to run. The default is 1, or as many as before when resuming.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=9))]
    pub roots: Option<u8>,
    // Keeps made-up readings out of the logs. Off so that a first run has something to show. Turn it on to send
    // readings of your own. No gain was measured, and the journal has no entry for it.
    /// Do not simulate the sensors.
    #[arg(long)]
    pub no_sensors: bool,
    /// The seed of the simulated sensors.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How the simulated sensors behave. The default is the workload that the fleet was generated for.
    #[arg(long, value_enum)]
    pub workload: Option<Workload>,
    /// A protocol option for the roots. May be repeated.
    #[arg(long, value_name = "KEY=VALUE")]
    pub tune: Vec<String>,
    /// How long certificates last. Nodes renew them by themselves. The default is 825 days.
    #[arg(long, value_name = "DURATION", value_parser = crate::pki::parse_life)]
    pub certificate_life: Option<std::time::Duration>,
    /// Where hubs keep a second copy of every reading: file:///PATH or s3://BUCKET/PREFIX. The default is the folder
    /// `archive` in the data folder.
    #[arg(long, value_name = "URL")]
    pub archive: Option<Location>,
    // Needs no store, and saves next to no traffic: 0.284-0.289% against 0.287-0.291% (journal/runs/release-0.2.0.md).
    // Off because a lost disk then takes its history with it. Turn it on for a network that will be thrown away. See
    // journal/archive.md.
    /// Keep no archive, so that readings over 7 days old are only on their depot's disk.
    #[arg(long, conflicts_with = "archive")]
    pub no_archive: bool,
    /// Where the roots keep a copy of their log, so that losing them all loses nothing: file:///PATH or s3://BUCKET/PREFIX.
    /// The default is the folder `vault` in the data folder.
    #[arg(long, value_name = "URL")]
    pub vault: Option<Location>,
    // Spares each commit a write, which is a few milliseconds to a folder. Off because a restore then takes coverage back. Turn
    // it on for a network that will be thrown away. See journal/vault.md.
    /// Keep no vault, so that losing every root takes the network back to a backup.
    #[arg(long, conflicts_with = "vault")]
    pub no_vault: bool,
    // Lets a firewall tell the nodes apart. That gain was not measured. Off because not every system has loopback
    // addresses other than 127.0.0.1. Turn it on to count or cut a node's traffic, as the lab does. See
    // journal/checker.md.
    /// Give each node a loopback address of its own, so that a firewall can count or cut its traffic.
    #[arg(long)]
    pub spread: bool,
    /// Run one host's share of what `tiertrack deploy` wrote to this folder.
    #[arg(long, value_name = "DIR", requires = "host", conflicts_with_all = ["fleet", "roots", "tune", "Alerting", "archive", "no_archive", "vault", "no_vault", "spread"])]
    pub plan: Option<PathBuf>,
    /// This machine's name in the hosts file.
    #[arg(long, value_name = "NAME", requires = "plan")]
    pub host: Option<String>,
    #[command(flatten)]
    pub alerting: super::Alerting,
}

/// Runs `tiertrack up`.
pub fn run(args: Args) -> anyhow::Result<()> {
    Launch::run(&args, async |launch| {
        launch.start().await?;
        let (count, file) = (launch.supervisor.nodes.len(), launch.state.network_file());
        tracing::info!("all {count} nodes are ready: see {}", file.display());
        loop {
            tracing::warn!("{}", launch.supervisor.next_death().await.1);
        }
    })
}

/// A network that has its files and ports.
pub(super) struct Launch {
    pub supervisor: Supervisor,
    pub state: Folder,
    pub token: String,
    /// How the simulated sensors behave.
    pub profile: watch::Sender<Profile>,
    archive: Option<String>,
    vault: Option<String>,
    reader: Option<Reader>,
    reader_process: Option<tokio::process::Child>,
    reader_token: Option<AbortOnDropHandle<()>>,
    traces: Option<Traces>,
    feeder: Option<AbortOnDropHandle<()>>,
    _ports: Ports,
    _lock: File,
}

impl Launch {
    /// Prepares a network and hands it to `work`. Stops every node when that fails, or on SIGINT or SIGTERM.
    pub fn run(args: &Args, work: impl AsyncFnOnce(&mut Self) -> anyhow::Result<()>) -> anyhow::Result<()> {
        node::block_on(async {
            let stop = node::stop_signal()?;
            let mut launch = Self::prepare(args)?;
            let outcome = tokio::select! {
                // Ctrl-C reaches the nodes too, and their deaths are then no failure.
                biased;
                () = stop => Ok(()),
                outcome = work(&mut launch) => outcome,
            };
            launch.feeder = None;
            if let Some(mut reader) = launch.reader_process.take() {
                reader.kill().await.ok();
            }
            launch.supervisor.stop_all().await;
            outcome
        })
    }

    fn prepare(args: &Args) -> anyhow::Result<Self> {
        let state = Folder::new(&args.data)?;
        let folder = Folder::new(args.plan.as_ref().unwrap_or(&args.data))?;
        ensure!(args.plan.is_none() || folder.path() != state.path(), "--data and --plan must be different folders");
        let lock = state.lock()?;
        if let Some(program) = state.earlier_program() {
            let nodes = folder.plan()?.into_iter().flat_map(|plan| plan.nodes(&program, &folder, &state));
            nodes
                .filter(|it| it.role == Role::Root)
                .try_for_each(|it| earlier::convert(&it.data, &program).map(drop))?;
        }
        unless_missing(fs::remove_file(state.network_file()))?;
        let mut ports = Ports::default();
        let plan = match &args.fleet {
            Some(fleet) => {
                let plan = plan_here(args, fleet, folder.plan()?, &mut ports)?;
                folder.provision(&plan, fleet)?;
                plan
            }
            None => folder.plan()?.with_context(|| format!("{} is missing", folder.plan_file().display()))?,
        };
        let program = std::env::current_exe()?;
        let mut nodes = plan.nodes(&program, &folder, &state);
        let reader = plan.readers.iter().find(|site| args.host.as_ref().is_none_or(|host| *host == site.host));
        let reader = reader.map(|site| plan.reader(site, &program, &nodes, &state.reader_token_file()));
        if let Some(host) = &args.host {
            nodes.retain(|node| node.host == *host);
            ensure!(!nodes.is_empty() || reader.is_some(), "the plan has no nodes on {host}");
        }
        // Starting a whole network is as good as rebooting its machines. A laptop may have slept without its monotonic clock.
        for root in nodes.iter().filter(|node| node.role == Role::Root && args.plan.is_none()) {
            unless_missing(fs::remove_file(kept_time::file(&root.tls)))?;
        }
        let traces = match args.no_sensors {
            true => None,
            false => {
                let fleet = read_fleet(&folder.fleet(), &plan.sites)?;
                let workload = args.workload.unwrap_or(Workload::of(&fleet));
                Some(Traces::of_workload(workload, &fleet, args.seed, Profile::Calm))
            }
        };
        Ok(Self {
            supervisor: Supervisor::new(nodes),
            state,
            token: folder.token()?,
            profile: watch::Sender::default(),
            archive: plan.archive,
            vault: plan.vault,
            reader,
            reader_process: None,
            reader_token: None,
            traces,
            feeder: None,
            _ports: ports,
            _lock: lock,
        })
    }

    /// Starts the nodes and, once all are ready, their sensors. Then writes `nodes.json`.
    pub async fn start(&mut self) -> anyhow::Result<()> {
        // A token that is made now is in every depot's first config.
        let file = self.state.reader_token_file();
        let provision = self.reader.as_ref().map(|reader| reader.provide_token(self.token.clone(), file));
        let (first_try, tries) = provision.unzip();
        self.reader_token = tries;
        self.supervisor.start_all(&self.token, OptionFuture::from(first_try).map(drop)).await?;
        if let Some(reader) = &mut self.reader {
            // Readings and alarms do not need it.
            let started = reader.start(&self.state.reader_log()).await;
            self.reader_process =
                started.inspect_err(|error| tracing::warn!("the reader has not started: {error}")).ok();
        }
        if let Some(traces) = self.traces.take() {
            let depots = self.supervisor.nodes.iter().filter(|node| node.role == Role::Depot);
            let urls = depots.map(|depot| (depot.name.clone(), depot.http.clone())).collect();
            let (token, profile) = (self.token.clone(), self.profile.subscribe());
            let feeder = tokio::spawn(async move { sensors::feed(traces, urls, &token, profile).await });
            self.feeder = Some(AbortOnDropHandle::new(feeder));
        }
        self.publish()
    }

    pub fn publish(&self) -> anyhow::Result<()> {
        let (token, archive, vault) = (self.token.clone(), self.archive.clone(), self.vault.clone());
        self.state.publish(&Network {
            token,
            archive,
            vault,
            reader: self.reader.clone(),
            nodes: self.supervisor.nodes.clone(),
        })
    }
}

/// Places every node on loopback. Those of an earlier run stay where they were.
fn plan_here(args: &Args, fleet: &Path, earlier: Option<Plan>, ports: &mut Ports) -> anyhow::Result<Plan> {
    let (earlier, earlier_vault, mut readers) =
        earlier.map(|plan| (plan.sites, plan.vault, plan.readers)).unwrap_or_default();
    let fleet = read_fleet(fleet, &earlier)?;
    let roots_before = earlier.iter().filter(|site| site.role == Role::Root).count();
    let roots = args.roots.map_or(roots_before.max(1), usize::from);
    ensure!(
        roots_before == 0 || roots == roots_before,
        "{} was started with --roots {roots_before}; keep that, or use a new folder",
        args.data.display()
    );
    earlier.iter().try_for_each(|site| ports.reclaim(site.port))?;
    readers.iter().try_for_each(|site| ports.reclaim(site.port))?;
    let members = members(&fleet, roots, &earlier);
    let earlier: HashMap<_, _> = earlier.into_iter().map(|site| ((site.role, site.name.clone()), site)).collect();

    let mut sites = Vec::new();
    for (role, name, home) in members {
        let (ip, port) = match earlier.get(&(role, name.clone())) {
            Some(site) => (site.bind, site.port),
            None => {
                let port = ports.take(Site::ports(role))?;
                (loopback(role, port, args.spread), port)
            }
        };
        sites.push(Site { name, role, home, host: ip.to_string(), bind: ip, http_bind: ip, port });
    }
    let archive = store(args, &args.archive, args.no_archive, "archive")?;
    let vault = store(args, &args.vault, args.no_vault, "vault")?;
    keep_apart(vault.as_ref(), archive.as_ref())?;
    vault.iter().filter(|it| Some(it.to_string()) != earlier_vault).for_each(make_folder);
    if archive.is_none() {
        readers.clear();
    } else if readers.is_empty() {
        let ip = IpAddr::from(Ipv4Addr::LOCALHOST);
        readers.push(ReaderSite { host: ip.to_string(), http_bind: ip, port: ports.take(1)? });
    }
    Ok(Plan {
        readers,
        sites,
        tune: args.tune.clone(),
        alerting: args.alerting.clone(),
        certificate_life: args.certificate_life,
        archive: archive.map(make_archive),
        vault: vault.map(|it| it.to_string()),
    })
}

/// The store that was `given`, or else a folder of this name in the data folder.
fn store(args: &Args, given: &Option<Location>, is_off: bool, name: &str) -> anyhow::Result<Option<Location>> {
    match given {
        None if !is_off => Ok(Some(Location::of_folder(&Folder::new(&args.data)?.path().join(name))?)),
        given => Ok(given.clone()),
    }
}

/// Gives the archive's URL. A folder is made at once, so that it can be read before anything is in it.
fn make_archive(location: Location) -> String {
    if let Some(folder) = location.folder()
        && let Err(error) = fs::create_dir_all(&folder)
    {
        tracing::warn!(%error, "cannot make the archive's folder yet");
        // No hub will make it.
        std::thread::spawn(move || {
            while fs::create_dir_all(&folder).is_err() {
                std::thread::sleep(Duration::from_secs(1));
            }
        });
    }
    location.to_string()
}

/// When spread out, roots are in 127.1/16, hubs in 127.2/16 and depots in 127.3/16, told apart by their port.
fn loopback(role: Role, port: u16, spread: bool) -> IpAddr {
    let [high, low] = port.to_be_bytes();
    if spread { Ipv4Addr::new(127, 1 + role as u8, high, low) } else { Ipv4Addr::LOCALHOST }.into()
}
