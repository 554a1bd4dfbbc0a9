//! Starts every hub and depot, and says what they, the roots and the rig have cost.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::FutureExt;
use serde_json::{Value, json};
use tiertrack::daemon::hub::{Driver, Storage};
use tiertrack::node::block_on;
use tiertrack::workload::sensors::Traces;
use tiertrack_hub::{hubs_in_order, watchers_of};
use tiertrack_protocol::Route;
use tiertrack_protocol::signing::PretendKey;
use tiertrack_query::Fleet;
use tiertrack_store::Limits;
use tokio::time::Instant;

use super::depots::{self, DepotSite};
use super::gateway::{Gateway, Ledger, Totals};
use super::hub::{self, HubSite};
use super::links::{Endpoint, Network, Node};
use super::mailbox::mailbox;
use super::meter::{Meter, Spent, ThreadTimes, thread_times};
use super::{rounded, spawn};
use crate::bench::usage;
use crate::scale::Args;
use crate::scale::histogram::Histogram;
use crate::scale::roots::Roots;
use crate::scale::tally::Tally;

/// As `tiertrack up` and `deploy` give each depot.
const MOST_HUBS: usize = 48;
/// A hub's depots all report at once, and wait for one another. With 300 on a thread the last was 130 ms late.
const DEPOTS_PER_THREAD: usize = 40;
const PROBE_EVERY: Duration = Duration::from_millis(20);

pub struct Country {
    pub network: Arc<Network>,
    /// For each depot.
    pub homes: Vec<usize>,
    pub ledgers: Vec<Arc<Ledger>>,
    pub totals: Arc<Totals>,
    hubs: Vec<Arc<Meter>>,
    depot_threads: Vec<Arc<Meter>>,
    screen: Arc<Meter>,
    /// At the last look: when, this process's seconds, the readings sent, and each root process's seconds.
    last: (Instant, f64, u64, HashMap<i32, f64>),
    threads: HashMap<PathBuf, ThreadTimes>,
}

impl Country {
    pub fn start(fleet: &Fleet, args: &Args, dir: &Path, roots: &Roots, tally: &mut Tally) -> Result<Country> {
        let threads = fleet.depots.len().div_ceil(DEPOTS_PER_THREAD).min(std::thread::available_parallelism()?.get());
        let (to_hubs, hub_boxes): (Vec<_>, Vec<_>) = fleet.hubs.iter().map(|_| mailbox()).unzip();
        let (to_depots, depot_boxes): (Vec<_>, Vec<_>) = (0..threads).map(|_| mailbox()).unzip();
        let names = fleet.hubs.iter().map(|hub| hub.name.clone());
        let network = Arc::new(Network::new(names.clone().zip(to_hubs).collect(), to_depots));
        let routes = Vec::from_iter(names.map(|name| Route { name, address: String::new() }));
        let mut rng = fastrand::Rng::with_seed(args.shape.seed);
        let mut country = Country {
            network: network.clone(),
            homes: Vec::new(),
            ledgers: fleet.depots.iter().map(|_| Arc::default()).collect(),
            totals: Arc::default(),
            hubs: fleet.hubs.iter().map(|_| Arc::default()).collect(),
            depot_threads: (0..threads).map(|_| Arc::default()).collect(),
            screen: Arc::default(),
            last: (Instant::now(), 0.0, 0, HashMap::new()),
            threads: HashMap::new(),
        };

        let mut at_home = HashMap::<_, usize>::new();
        fleet.depots.iter().for_each(|depot| *at_home.entry(&depot.hub).or_default() += 1);
        let mut shares = Vec::from_iter((0..threads).map(|_| Vec::new()));
        let identity = Arc::new(roots.dialer(0)?.identity);
        let traces = Traces::new(fleet, args.shape.seed, args.national.profile).depots;
        for (number, (depot, trace)) in fleet.depots.iter().zip(traces).enumerate() {
            let home = routes.iter().position(|hub| hub.name == depot.hub).context("a depot has no home")?;
            let ledger = country.ledgers[number].clone();
            let gateway = Gateway::new(trace, tally.add_depot(&depot.name), ledger, country.totals.clone());
            let endpoint = Endpoint::new(network.clone(), Node::Depot(number), &depot.name, rng.fork());
            let order = hubs_in_order(&depot.name, home, at_home[&depot.hub], routes.len());
            let hubs = order.take(MOST_HUBS).map(|hub| routes[hub].clone()).collect();
            let key = PretendKey::depot(&depot.name).under_roots_of(identity.clone());
            let site = DepotSite::new(number, key, hubs, network.clone(), endpoint, gateway);
            shares[number % threads].push(site);
            country.homes.push(home);
        }
        country.costs(roots)?;

        std::fs::create_dir_all(dir.join("archive"))?;
        let archive = format!("file://{}", dir.join("archive").canonicalize()?.display());
        let archive = (!args.national.no_archive).then(|| archive.parse()).transpose()?;
        let limits = Limits { bytes: Limits::DEFAULT.bytes / routes.len() as u64, ..Limits::DEFAULT };
        for (number, (Route { name, .. }, mailbox)) in routes.iter().zip(hub_boxes).enumerate() {
            let site = HubSite {
                number,
                name: name.clone(),
                roots: roots.routes(),
                watched: tiertrack_hub::to_watch(number, routes.len()).map(|hub| routes[hub].clone()).collect(),
                dialer: roots.dialer(number)?,
                watchers: watchers_of(number, routes.len()).map(|hub| routes[hub].name.clone()).collect(),
                storage: Storage { folder: dir.join("stores").join(name), limits, archive: archive.clone() },
                network: network.clone(),
                endpoint: Endpoint::new(network.clone(), Node::Hub(number), name, rng.fork()),
                meter: country.hubs[number].clone(),
            };
            network.hubs[number].send(hub::Input::Start);
            spawn("hub", move || drop(block_on(site.run(mailbox).map(Ok))));
        }
        for ((share, mailbox), meter) in shares.into_iter().zip(depot_boxes).zip(country.depot_threads.clone()) {
            spawn("depots", move || drop(block_on(depots::run(share, mailbox, meter).map(Ok))));
        }
        let (now, stagger) = (Instant::now(), Duration::from_secs(args.stagger.max(1).into()));
        for depot in 0..fleet.depots.len() {
            let wait = stagger.mul_f64(rng.f64());
            network.tell_depot(depot, now + wait, depots::Input::Start);
            tally.set_path_since(depot, Some(tiertrack::clock::now().wall.to_time() + wait.as_millis() as i64));
        }
        tokio::spawn(probe(country.screen.clone()));
        Ok(country)
    }

    /// Since the last call. Times are the product's only while no thread is starved, and the rig is not late.
    pub fn costs(&mut self, roots: &Roots) -> Result<Value> {
        let own = usage::read(std::process::id() as i32).context("cannot read /proc")?;
        let processes = Vec::from_iter(roots.pids().map(|pid| Some((pid, usage::read(pid)?))));
        let by_pid = processes.iter().flatten().map(|(pid, root)| (*pid, root.seconds)).collect();
        let sent = self.totals.sent.load(Relaxed);
        let (since, own_before, sent_before, before) =
            std::mem::replace(&mut self.last, (Instant::now(), own.seconds, sent, by_pid));
        let rate = |amount: f64| rounded(amount / since.elapsed().as_secs_f64());

        let [hubs, depots] =
            [&self.hubs, &self.depot_threads].map(|all| Vec::from_iter(all.iter().map(|it| it.take())));
        let cpu = |all: &[Spent]| all.iter().map(|spent| spent.cpu.as_secs_f64()).sum::<f64>();
        let lateness = |all: &[Spent]| all.iter().map(|spent| &spent.lateness).sum::<Histogram>().summary();
        let root = |(pid, root): &(i32, usage::Process)| json!({"cores": rate(root.seconds - before.get(pid).unwrap_or(&0.0)), "mb": root.rss_mb.round()});
        let earlier = std::mem::replace(&mut self.threads, thread_times(roots.pids()));
        let spent = |(thread, times): (_, &ThreadTimes)| times.since(earlier.get(thread));
        let threads = Vec::from_iter(self.threads.iter().map(spent));
        let starved = threads.iter().map(|thread| thread.starved);
        let is_helper = |thread: &&ThreadTimes| thread.is_own && Driver::THREADS.contains(&thread.name.as_str());
        let helpers: f64 = threads.iter().filter(is_helper).map(|thread| thread.running).sum();
        Ok(json!({
            "starved_fraction": starved.reduce(f64::max).map(rate),
            "readings_per_s": rate((sent - sent_before) as f64).round(),
            "product": {
                "roots": Vec::from_iter(processes.iter().map(|process| process.as_ref().map(root))),
                "hubs_cores": rate(cpu(&hubs) + helpers),
                "busiest_hub_loop_cores": hubs.iter().map(|hub| hub.cpu).max().map(|cpu| rate(cpu.as_secs_f64())),
                "hub_wait_ms": lateness(&hubs),
            },
            "rig": {
                "cores": rate(own.seconds - own_before - cpu(&hubs) - helpers),
                "depots_cores": rate(cpu(&depots)),
                "depots_late_ms": lateness(&depots),
                "screen_late_ms": lateness(&[self.screen.take()]),
                "mb_with_hubs": own.rss_mb.round(),
            },
        }))
    }
}

/// Measures how late the thread is that reads the screen's stream.
async fn probe(meter: Arc<Meter>) {
    let mut ticks = tokio::time::interval(PROBE_EVERY);
    loop {
        meter.note_lateness(ticks.tick().await.elapsed());
    }
}
