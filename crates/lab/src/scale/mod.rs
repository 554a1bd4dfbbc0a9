//! `tiertrack-lab scale`: real roots under a fleet too large to run as processes on one machine.
//!
//! Hubs and depots are the real state machines, but all in this process (`pair`). When every depot is
//! covered, the measured time begins: hubs crash and come back, and depots drop out for long enough
//! to be parked. One screen reads the stream, and `tally` checks every count that it shows.
//!
//! The national workload has a rig of its own, with stores, delays and checked values: [`national`].

mod histogram;
mod national;
mod pair;
mod roots;
mod starve;
mod tally;

use std::collections::HashMap;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::FutureExt;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reqwest::Method;
use serde_json::{Value, json};
use tiertrack::clock::now;
use tiertrack::workload::generate::{Shape, Workload};
use tiertrack::workload::sensors::{Profile, Traces};
use tiertrack_query::{Fleet, Millis, Time};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::sleep;

use self::pair::{HubSite, Order, Pair};
use self::roots::Roots;
use self::tally::{Tally, lock};
use crate::bench::usage;

/// How long the fleet may take to start, and the last readings to be covered.
const START_WITHIN: Millis = 300_000;
const CLOSE_WITHIN: Millis = 60_000;
/// A hub crashes this often, and is down for this long.
const LOSS_EVERY: Millis = 10_000;
/// A depot is away for this long, which is enough to be parked.
const ABSENCE: Millis = 15_000;
/// As the contract defines lag, a depot must have had its path for this long, and keep it until it is covered.
const SETTLED_PATH: Millis = 30_000;
const IN_FLIGHT: Millis = 4000;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    shape: Shape,
    /// [default: 1, or 3 for the national workload]
    #[arg(long)]
    roots: Option<NonZeroUsize>,
    /// Spread the hubs' starts, or a national fleet's depots', over this many seconds. A large fleet that starts at once swamps this process.
    #[arg(long, default_value_t = 0)]
    stagger: u16,
    /// How long to wait between the fleet's start and the measured time.
    #[arg(long, default_value_t = 20)]
    warm_up: u16,
    /// The measured time.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u16).range(1..))]
    seconds: u16,
    /// How often each depot drops out, in an hour.
    #[arg(long, default_value_t = 0.5)]
    absences: f64,
    // Measures an edit: a new query covered all in 1.4 s at 40 hubs, and 8.8 s at 200. Off because the edit stalls a
    // large root and lengthens the run. Turn it on after changing how layouts are compiled. See journal/runs/nation.md.
    /// Afterwards, add a query and time how long it takes until every depot is covered again.
    #[arg(long)]
    add_query: bool,
    /// Before anything else, give each root half the processor time that it used while warming up, for this many seconds.
    #[arg(long, value_name = "SECONDS")]
    starve: Option<u16>,
    /// Before the measured time, cut every depot off for this many seconds, and time their return.
    #[arg(long, value_name = "SECONDS", conflicts_with = "starve")]
    outage: Option<u16>,
    /// A query for the screen to show. Repeat it for several, or leave it out for all.
    #[arg(long)]
    screen: Vec<String>,
    /// A protocol option for the roots. May be repeated.
    #[arg(long, value_name = "KEY=VALUE")]
    tune: Vec<String>,
    /// Keep the roots' files and logs in this folder.
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    #[command(flatten)]
    national: national::Options,
}

impl Args {
    fn is_national(&self) -> bool {
        self.shape.workload == Workload::National
    }

    fn roots(&self) -> usize {
        self.roots.map_or(if self.is_national() { 3 } else { 1 }, NonZeroUsize::get)
    }
}

/// The simulated part of the network.
struct Country {
    pairs: Vec<UnboundedSender<Order>>,
    /// For each depot, its home hub, and its number within that hub's pair.
    depots: Vec<(usize, usize)>,
}

/// Prints the results as one JSON object. Returns whether every count was right and every depot caught up.
pub fn run(args: Args) -> Result<bool> {
    tiertrack::node::raise_file_limit();
    let scratch = tempfile::tempdir()?;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let dir = args.keep.as_deref().unwrap_or(scratch.path());
    if args.is_national() {
        runtime.block_on(national::measure(&args, dir))
    } else {
        runtime.block_on(measure(&args, dir))
    }
}

async fn measure(args: &Args, dir: &Path) -> Result<bool> {
    let (fleet, fleet_dir) = (args.shape.fleet(), dir.join("generated"));
    args.shape.write(&fleet_dir)?;
    let roots = Roots::start(dir, &fleet_dir, &fleet, args.roots(), &args.tune)?;
    let (began, tally) = (now().wall.to_time(), Arc::<Mutex<Tally>>::default());
    roots.status().await?;
    let founded = now().wall.to_time();
    eprintln!("founded in {} ms", founded - began);

    let country = Country::start(&fleet, args, &roots, &mut lock(&tally))?;
    tokio::spawn(roots::follow(roots.streams(&args.screen, 0), tally.clone()));
    tokio::spawn(narrate(tally.clone()));
    let unstarted = await_coverage(&tally, 0, START_WITHIN).await;
    anyhow::ensure!(unstarted == 0, "{unstarted} depots were not covered within {START_WITHIN} ms");
    let start_cpu: Vec<f64> = roots.usage()?.iter().map(|root| root.seconds).collect();
    let start_ms = now().wall.to_time() - founded;
    eprintln!("every depot covered in {start_ms} ms");
    let half = Duration::from_secs(args.warm_up.into()) / 2;
    sleep(half).await;
    let calm = roots.usage()?;
    sleep(half).await;
    let needs = roots.usage()?.into_iter().zip(calm).map(|(new, old)| (new.seconds - old.seconds) / half.as_secs_f64());
    let starved = match args.starve {
        Some(seconds) => Some(starve_roots(&roots, needs.collect(), seconds, fleet.depots.len(), &tally).await?),
        None => None,
    };

    let outage = match args.outage {
        Some(seconds) => Some(country.black_out(seconds, &roots, &tally).await?),
        None => None,
    };

    let own = || usage::read(std::process::id() as i32).context("cannot read /proc");
    let (start, before, own_before) = (now().wall.to_time(), roots.usage()?, own()?);
    let end = start + Millis::from(args.seconds) * 1000;
    lock(&tally).measured = start..end;
    country.disturb(args, start..end, &tally).await;
    let (after, own_after, seconds) = (roots.usage()?, own()?, (now().wall.to_time() - start) as f64 / 1000.0);
    let status = roots.status().await?;
    let mut behind = await_coverage(&tally, end, CLOSE_WITHIN).await;
    let mut add_query_ms = None;
    if args.add_query {
        let asked = now().wall.to_time();
        let query =
            json!({"sql": "SELECT region, count(*) FROM latest WHERE value > 7.5 GROUP BY region", "within": 2});
        let reply = roots.call(Method::PUT, "/api/v1/queries/added").json(&query).send().await?;
        eprintln!("the root answered {} after {} ms", reply.status(), now().wall.to_time() - asked);
        behind += await_coverage(&tally, now().wall.to_time(), START_WITHIN).await;
        add_query_ms = Some(now().wall.to_time() - asked);
    }

    let mut tally = lock(&tally);
    tally.lags.sort_unstable();
    let lag = |percent: usize| tally.lags.get(tally.lags.len().saturating_sub(1) * percent / 100);
    let most = |figures: &mut dyn Iterator<Item = f64>| (figures.fold(0.0, f64::max) * 100.0).round() / 100.0;
    let results = json!({
        "hubs": args.shape.hubs, "queries": args.shape.queries, "roots": args.roots(), "screen": args.screen,
        "found_ms": founded - began, "start_ms": start_ms, "root_start_cpu_s": most(&mut start_cpu.into_iter()),
        "add_query_ms": add_query_ms, "starved": starved, "outage": outage,
        "root_cores": most(&mut after.iter().zip(&before).map(|(new, old)| (new.seconds - old.seconds) / seconds)),
        "root_mb": most(&mut after.iter().map(|root| root.rss_mb.round())),
        "root_peak_mb": most(&mut after.iter().map(|root| root.peak_mb.round())),
        "ingress_bytes_per_s": status["ingress_bytes_per_s"].as_f64().map(f64::round), "share": status["share"],
        "lag_p50_ms": lag(50), "lag_p99_ms": lag(99), "lag_worst_ms": lag(100), "recovery_ms": tally.recoveries()[usize::from(args.starve.or(args.outage).is_some())..],
        "most_hubs_throttled": tally.most_throttled, "most_rows_held": tally.most_rows_behind,
        "counts_checked": tally.counts_checked, "wrong_counts": tally.wrong_counts, "depots_behind": behind,
        "lab_cores": most(&mut [(own_after.seconds - own_before.seconds) / seconds].into_iter()),
        "lab_mb": own_after.rss_mb.round(),
    });
    println!("{results}");
    Ok(tally.wrong_counts == 0 && behind == 0)
}

async fn starve_roots(
    roots: &Roots,
    needs: Vec<f64>,
    seconds: u16,
    depots: usize,
    tally: &Mutex<Tally>,
) -> Result<Value> {
    let rations: Vec<_> = roots.pids().zip(&needs).map(|(pid, cores)| (pid, cores / 2.0)).collect();
    let moves = lock(tally).moves;
    let turned_stale = lock(tally).turned_stale;
    let length = Duration::from_secs(seconds.into());
    let stopped = tokio::task::spawn_blocking(move || starve::starve(&rations, length)).await??;
    lock(tally).await_recovery(now().wall.to_time(), (0..depots).collect());
    sleep(Duration::from_millis(SETTLED_PATH as u64)).await;
    let tally = lock(tally);
    Ok(json!({
        "calm_cores": needs, "stopped_fraction": stopped, "recovery_ms": tally.recoveries()[0],
        "moves": tally.moves - moves, "turned_stale": tally.turned_stale - turned_stale,
    }))
}

async fn narrate(tally: Arc<Mutex<Tally>>) {
    for seconds in (5..).step_by(5) {
        sleep(Duration::from_secs(5)).await;
        eprintln!("{seconds:4} s: {}", lock(&tally).summary());
    }
}

/// Waits for every depot to be covered to `time`, and returns how many are not.
async fn await_coverage(tally: &Mutex<Tally>, time: Time, patience: Millis) -> usize {
    let deadline = now().mono.as_millis() + patience;
    loop {
        let short = lock(tally).short_of(time);
        if short == 0 || now().mono.as_millis() > deadline {
            return short;
        }
        sleep(Duration::from_millis(250)).await;
    }
}

impl Country {
    fn start(fleet: &Fleet, args: &Args, roots: &Roots, tally: &mut Tally) -> Result<Self> {
        let mut pairs = Vec::new();
        for (first, hubs) in (0..).step_by(2).zip(fleet.hubs.chunks(2)) {
            let sites = (first..).zip(hubs).map(|(number, hub)| Ok(HubSite::new(&hub.name, roots.dialer(number)?)));
            pairs.push(Pair::new(roots.routes(), sites.collect::<Result<_>>()?));
        }
        let hubs: HashMap<&str, usize> = fleet.hubs.iter().map(|hub| hub.name.as_str()).zip(0..).collect();
        let traces = fleet.depots.iter().zip(Traces::new(fleet, args.shape.seed, Profile::Calm).depots);
        let depots = traces.map(|(depot, trace)| {
            let home = hubs[depot.hub.as_str()];
            (home, pairs[home / 2].add_depot(&depot.name, home % 2, trace, tally.add_depot(&depot.name)))
        });
        let depots = depots.collect();
        let gap = Duration::from_secs(args.stagger.into()) / pairs.len() as u32;
        let launch = |(pair, turn): (Pair, u32)| {
            let (orders, inbox) = unbounded_channel();
            // A thread each. As tasks of one pool they queued behind each other for every chunk that a root sent.
            std::thread::spawn(move || {
                std::thread::sleep(gap * turn);
                tiertrack::node::block_on(pair.run(inbox).map(Ok))
            });
            orders
        };
        Ok(Country { pairs: pairs.into_iter().zip(0..).map(launch).collect(), depots })
    }

    /// Cuts every depot off and lets them all back at once. Says what the busiest root spent on each half.
    async fn black_out(&self, seconds: u16, roots: &Roots, tally: &Mutex<Tally>) -> Result<Value> {
        let order_all = |order: fn(usize) -> Order| {
            self.depots.iter().for_each(|&(home, number)| _ = self.pairs[home / 2].send(order(number)));
            roots.usage()
        };
        let (moves, cut) = (lock(tally).moves, order_all(Order::Cut)?);
        sleep(Duration::from_secs(seconds.into())).await;
        let back = order_all(Order::Reconnect)?;
        eprintln!("every depot is back");
        lock(tally).await_recovery(now().wall.to_time(), (0..self.depots.len()).collect());
        sleep(Duration::from_millis(SETTLED_PATH as u64)).await;
        let spent = |before: &[usage::Process], after: &[usage::Process]| {
            before.iter().zip(after).map(|(old, new)| (new.seconds - old.seconds).round()).fold(0.0, f64::max)
        };
        let (settled, tally) = (roots.usage()?, lock(tally));
        Ok(json!({
            "recovery_ms": tally.recoveries()[0], "moves": tally.moves - moves,
            "root_cpu_s_during": spent(&cut, &back), "root_cpu_s_after": spent(&back, &settled),
        }))
    }

    /// Injects the faults, and returns at the end of `during`. No pair has two kinds of fault.
    async fn disturb(&self, args: &Args, during: std::ops::Range<Time>, tally: &Mutex<Tally>) {
        let mut rng = ChaCha8Rng::seed_from_u64(args.shape.seed);
        let mut script = Vec::new();
        let times = (during.start..during.end - LOSS_EVERY + 1).step_by(LOSS_EVERY as usize);
        let losses = times.zip(0..args.shape.hubs / 2).inspect(|&(at, pair)| {
            let at = at + rng.random_range(0..LOSS_EVERY / 2);
            script.extend([(at, pair, Order::Crash(0)), (at + LOSS_EVERY / 2, pair, Order::Restart(0))]);
        });
        let losses = losses.count();
        let chance = (args.absences * (during.end - during.start) as f64 / 3_600_000.0).clamp(0.0, 1.0);
        for (depot, &(home, number)) in self.depots.iter().enumerate().filter(|(_, depot)| depot.0 / 2 >= losses) {
            if rng.random_bool(chance) {
                let at = rng.random_range(during.clone());
                let back = (at + ABSENCE).min(during.end);
                lock(tally).excuse(depot, at - IN_FLIGHT..back + SETTLED_PATH);
                script.extend([(at, home / 2, Order::Cut(number)), (back, home / 2, Order::Reconnect(number))]);
            }
        }
        script.sort_by_key(|step| step.0);

        let reach = |time: Time| sleep(Duration::from_millis((time - now().wall.to_time()).max(0) as u64));
        for (at, pair, order) in script {
            reach(at).await;
            if let Order::Crash(hub) = order {
                let homeless = (0..self.depots.len()).filter(|&depot| self.depots[depot].0 == 2 * pair + hub);
                lock(tally).await_recovery(now().wall.to_time(), homeless.collect());
            }
            // A pair that has panicked shows as depots that fall behind.
            let _ = self.pairs[pair].send(order);
        }
        reach(during.end).await;
    }
}
