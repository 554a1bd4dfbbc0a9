//! One run: builds the fleet, lets time pass, and takes a sample every second.

use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde_json::json;
use tiertrack::workload::sensors::Traces;
use tiertrack_depot as depot;
use tiertrack_hub as hub;
use tiertrack_protocol::Tuning;
use tiertrack_protocol::signing::PretendKey;
use tiertrack_query::{Catalog, Fleet, FleetHub, FleetPatch, MemoryLog, Millis, Queries, Within};
use tiertrack_root::{Change, Command, Solo, State};

use super::effort::Effort;
use super::lags::Lags;
use super::network::{LATENCY, Network};
use super::node::{Machine, Node, START, Work, depot_config, feed_from, now, route};
use super::parts::{self, Parts};
use super::tape::Tape;
use super::{Args, estimates};

const RAW_BYTES: f64 = 16.0;
const STORM: Millis = 1_200_000;
const COUNTRY: Millis = 60_000;
const OVERLOAD: Millis = 20_000;
/// A depot's coverage counts once it has had a path for this long, and is current within this.
const GRACE: Millis = 30_000;
const CURRENT: Millis = 3000;

#[derive(clap::ValueEnum, Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The first hub dies for good.
    Kill,
    /// It and every fourth hub after it die for good, and one depot of each stays away.
    Strand,
    /// The same, but those depots left long enough before to be parked.
    StrandParked,
    /// Its depots are cut off for twenty minutes, by which the run is longer.
    Storm,
    /// Every depot is cut off for a minute, by which the run is longer.
    Country,
    /// Every sixth hub is cut off for good.
    Sixth,
    /// A query is added.
    Query,
    /// One sensor in 7,000 is relabelled, which in the whole national fleet is 1,000.
    Relabel,
    /// The first hub's work takes three times as long for 20 s. The run is a minute longer.
    Overload,
}

#[derive(Default)]
pub struct Outcome {
    pub share: f64,
    /// Start-up included.
    pub worst_share: f64,
    pub uplink: f64,
    /// Payload at both levels, as a fraction of reports.
    pub rebalancing: f64,
    /// The fraction of the time that a hub is throttled.
    pub throttled: f64,
    /// The seconds for which rows were held, added up, and the oldest coverage of a depot that had a path.
    pub held: usize,
    pub oldest: Millis,
    /// Of readings at such depots, until the root's cursor covers them.
    pub lag_p99: Millis,
    /// How long the depots that the fault touched took to be current again, and the most uplink that one used meanwhile.
    pub recovery: Option<(Millis, i64)>,
    /// After the warm-up. A move is seen if it lasts for a second.
    pub moves: u64,
    /// How long before the end the last was.
    pub calm_for: Millis,
    pub hubs_work: Work,
    pub roots_work: Work,
    /// Sessions that hubs have begun since the warm-up.
    pub welcomes: u64,
    /// IP bytes, in the first 10 s after the fault or its end.
    pub ingress_after_fault: i64,
    /// The age of each depot's coverage at the end, if it has had a path.
    pub last_ages: Vec<Option<Millis>>,
    pub parts: Parts,
    pub estimates: Option<String>,
}

/// Running totals.
#[derive(Clone, Copy, Default)]
struct Sample {
    ingress: i64,
    uplink: i64,
    report: u64,
    rebalance: u64,
    throttled: usize,
    welcomes: u64,
}

/// Nodes are numbered depots first, in the catalog's order, then hubs, then the root.
struct World {
    nodes: Vec<Node>,
    network: Network,
    hubs: Range<usize>,
}

pub fn run(args: &Args, tuning: Tuning) -> anyhow::Result<Outcome> {
    run_on(&args.shape.fleet(), args, tuning)
}

pub fn run_on(fleet: &Fleet, args: &Args, tuning: Tuning) -> anyhow::Result<Outcome> {
    let mut rng = ChaCha8Rng::seed_from_u64(args.shape.seed);
    let mut world = World::new(args, fleet, tuning, &mut rng)?;
    let depots = fleet.depots.len();
    let lost_hubs = (0..fleet.hubs.len()).step_by(if args.fault == Some(Fault::Sixth) { 6 } else { usize::MAX });
    let is_victim = |depot: &usize| {
        // An edit wakes no quiet depot.
        if matches!(args.fault, Some(Fault::Query | Fault::Relabel)) {
            return !world.state().catalog().depots[*depot].stale_after.is_quiet();
        }
        args.fault == Some(Fault::Country)
            || lost_hubs.clone().any(|hub| fleet.hubs[hub].name == fleet.depots[*depot].hub)
    };
    let victims: Vec<usize> = (0..depots).filter(is_victim).collect();
    let (warm, fault_at) = (args.warm_up * 1000, (args.warm_up + args.seconds / 2) * 1000);
    let outage = match args.fault {
        Some(Fault::Storm) => STORM,
        Some(Fault::Country | Fault::Overload) => COUNTRY,
        _ => 0,
    };
    let healed_at = fault_at + outage;
    let stranded_at = match args.fault {
        Some(Fault::Strand) => Some(fault_at),
        Some(Fault::StrandParked) => Some(fault_at - GRACE),
        _ => None,
    };

    // As in `bench`, about one depot in a hundred is offline, each for one to five minutes.
    let mut drops: Vec<Millis> = (0..((depots + 50) / 100).max(1)).map(|_| rng.random_range(5000..15_000)).collect();
    let (mut outcome, mut samples, mut at_healing) = (Outcome::default(), Vec::new(), Vec::new());
    let (mut lags, mut last_hubs) = (Lags::new(depots), vec![None; depots]);
    let end = warm + args.seconds * 1000 + outage;
    outcome.calm_for = end - warm;
    for at in (0..end).step_by(LATENCY as usize) {
        for next in drops.iter_mut().filter(|next| **next <= at) {
            *next += rng.random_range(60_000..=300_000);
            let until = &mut world.network.cut_until[rng.random_range(0..depots)];
            *until = (*until).max(*next);
        }
        if Some(at) == stranded_at {
            let first_of = |hub: &FleetHub| fleet.depots.iter().position(|depot| depot.hub == hub.name);
            for depot in fleet.hubs.iter().step_by(4).filter_map(first_of) {
                world.network.cut_until[depot] = Millis::MAX - GRACE;
            }
        }
        match args.fault.filter(|_| at == fault_at) {
            Some(Fault::Kill) => world.network.kill(&mut world.nodes, at, depots),
            Some(Fault::Storm | Fault::Country) => {
                victims.iter().for_each(|&it| world.network.cut_until[it] = healed_at)
            }
            Some(Fault::Sixth) => lost_hubs.clone().for_each(|hub| world.network.cut_until[depots + hub] = Millis::MAX),
            Some(Fault::Query) => world.nodes[world.hubs.end].administer(at, new_query()),
            Some(Fault::Relabel) => world.nodes[world.hubs.end].administer(at, relabel(fleet)),
            Some(Fault::Overload) => {
                world.nodes[depots].effort.iter_mut().for_each(|effort| effort.overloaded = at..at + OVERLOAD)
            }
            Some(Fault::Strand | Fault::StrandParked) => {
                world.hubs.clone().step_by(4).for_each(|hub| world.network.kill(&mut world.nodes, at, hub));
            }
            None => {}
        }
        if args.fault.is_some() && at == healed_at {
            at_healing = world.network.bytes.clone();
        }
        if !at_healing.is_empty() && outcome.recovery.is_none() {
            let reachable = victims.iter().copied().filter(|&depot| world.network.cut_until[depot] <= healed_at);
            let used = |depot: usize| world.network.bytes[depot] - at_healing[depot];
            let is_current = |depot: usize| {
                let cursor = world.state().cursor(depot as u32);
                cursor.version.max(cursor.fleet) == world.state().catalog().version
                    && world.covered_to(depot) > healed_at.max(at - CURRENT)
            };
            if reachable.clone().all(is_current) {
                outcome.recovery = Some((at - healed_at, reachable.map(used).max().unwrap_or(0)));
            }
        }
        if at % 1000 == 0 {
            samples.push(world.sample(samples.last().copied().unwrap_or_default()));
        }
        if at % 1000 == 0 && at >= warm {
            let connected = (0..depots).filter(|&depot| world.network.cut_until[depot] + GRACE <= at);
            outcome.oldest = connected.map(|depot| at - world.covered_to(depot)).fold(outcome.oldest, Millis::max);
            outcome.held += world.state().status().held_rows;
            for (last, hub) in last_hubs.iter_mut().zip(&world.nodes).filter_map(|(last, it)| Some((last, it.hub(at)?)))
            {
                if last.replace(hub.clone()).is_some_and(|last| last != hub) {
                    (outcome.moves, outcome.calm_for) = (outcome.moves + 1, end - at);
                }
            }
        }
        for depot in 0..depots {
            let counts = at >= warm && world.network.cut_until[depot] + GRACE <= at;
            lags.note(depot, world.covered_to(depot), counts.then_some(at));
        }
        if at == warm {
            world.nodes.iter_mut().flat_map(|node| &mut node.taps).for_each(|taps| taps.parts.clear());
            world.nodes.iter_mut().for_each(|node| node.work = Work::default());
            for hub in &mut world.nodes[world.hubs.clone()] {
                hub.effort = args.effort.map(|percent| Effort::new(percent, rng.random()));
            }
        }
        let due: Vec<_> = world.nodes.iter_mut().filter(|node| node.due_at() < at + LATENCY).collect();
        due.into_par_iter().for_each(|node| node.run_until(at + LATENCY));
        world.network.deliver(&mut world.nodes);
    }

    let (raw, steady) = (RAW_BYTES * fleet.sensors.len() as f64, &samples[warm as usize / 1000..]);
    let (first, last, seconds) = (steady[0], steady[steady.len() - 1], (steady.len() - 1) as f64);
    let worst_minute = samples.windows(61).map(|minute| minute[60].ingress - minute[0].ingress).max().unwrap_or(0);
    outcome.share = (last.ingress - first.ingress) as f64 / seconds / raw;
    outcome.lag_p99 = lags.p99();
    outcome.worst_share = worst_minute as f64 / 60.0 / raw;
    outcome.uplink = (last.uplink - first.uplink) as f64 / seconds / depots as f64;
    outcome.rebalancing = last.rebalance as f64 / last.report as f64;
    outcome.throttled = (last.throttled - first.throttled) as f64 / seconds / fleet.hubs.len() as f64;
    outcome.hubs_work = world.nodes[world.hubs.clone()].iter().map(|hub| hub.work).fold(Work::default(), Work::plus);
    outcome.welcomes = last.welcomes - first.welcomes;
    let after_fault = &samples[healed_at as usize / 1000..];
    outcome.ingress_after_fault = after_fault
        .iter()
        .take(11)
        .next_back()
        .zip(after_fault.first())
        .map_or(0, |(to, from)| to.ingress - from.ingress);
    outcome.roots_work = world.nodes[world.hubs.end].work;
    let age = |depot: usize| (world.network.cut_until[depot] + GRACE <= end).then(|| end - world.covered_to(depot));
    outcome.last_ages = (0..depots).map(age).collect();
    outcome.estimates = args.estimates.then(|| estimates::table(world.state(), tuning.beat.as_millis()));
    for (name, cost) in world.nodes.into_iter().flat_map(|node| node.taps).flat_map(|taps| taps.parts) {
        parts::add(&mut outcome.parts, name, cost);
    }
    Ok(outcome)
}

fn new_query() -> Change {
    let text = json!({"sql": "SELECT region, count(*) FROM latest WHERE value > 7.5 GROUP BY region", "within": 2});
    Change::PutQuery { name: "added".to_owned(), text: serde_json::from_value(text).expect("it is a query") }
}

fn relabel(fleet: &Fleet) -> Change {
    let mut sensors = Vec::from_iter(fleet.sensors.iter().step_by(7000).cloned());
    let unit = fleet.sensor_labels.iter().position(|label| label == "unit").expect("a generated fleet has that label");
    for label in sensors.iter_mut().map(|sensor| &mut sensor.labels[unit]) {
        *label = if label == "dock" { "reefer" } else { "dock" }.into();
    }
    let sensor_labels = Some(fleet.sensor_labels.clone());
    Change::PatchFleet(FleetPatch { sensor_labels, sensors, ..FleetPatch::default() }.into())
}

impl World {
    fn new(args: &Args, fleet: &Fleet, tuning: Tuning, rng: &mut impl Rng) -> anyhow::Result<World> {
        let mut queries = args.shape.queries();
        for query in queries.values_mut() {
            query.within = match &query.within {
                Within::Absolute(bound) => Within::Absolute(bound * args.bounds),
                Within::Each(_) => unreachable!("a generated query has one aggregate"),
                Within::Text(text) => {
                    Within::Text(format!("{}%", text.trim_end_matches('%').parse::<f64>()? * args.bounds))
                }
            };
        }
        if let Some(file) = &args.also {
            queries.extend(toml::from_str::<Queries>(&std::fs::read_to_string(file)?)?);
        }
        let rules = toml::from_str(&args.rules.as_ref().map(std::fs::read_to_string).transpose()?.unwrap_or_default())?;
        let catalog = Box::new(Catalog::found(fleet, &queries)?.with_rules(&rules)?);
        let mut state = Box::<State>::default();
        let found = Command::Found { catalog, tuning, admin: [0; 32], time: START };
        let mut tape = args.record.as_deref().map(Tape::create).transpose()?;
        tape.iter_mut().for_each(|tape| tape.note(0, &found));
        state.apply(found);

        let (mut nodes, hubs) = (Vec::new(), Vec::from_iter(fleet.hubs.iter().map(|hub| hub.name.clone())));
        let siblings = |hub: &String| fleet.depots.iter().filter(|depot| depot.hub == *hub).count();
        let siblings = Vec::from_iter(hubs.iter().map(siblings));
        // A new layout may need older readings, and these hubs keep no copies.
        let trims_logs = !matches!(args.fault, Some(Fault::Query | Fault::Relabel));
        for (depot, trace) in fleet.depots.iter().zip(Traces::new(fleet, args.shape.seed, args.profile).depots) {
            let home = hubs.iter().position(|hub| *hub == depot.hub).unwrap_or(0);
            let order = hub::hubs_in_order(&depot.name, home, siblings[home], hubs.len());
            let config = depot_config(order.map(|hub| &hubs[hub]), rng.random());
            let machine = Box::new(
                depot::Depot::new(config, MemoryLog::new(), now(0))?.with_notary(PretendKey::depot(&depot.name)),
            );
            nodes.push(Node::new(
                &depot.name,
                Machine::Depot(machine, feed_from(trace, trims_logs), rng.random_range(0..1000)),
                args.parts,
            ));
        }
        for hub in &fleet.hubs {
            let machine = hub::Hub::new(
                hub::Config { roots: vec![route("root")], watched: Vec::new(), run: rng.random(), has_archive: false },
                now(0),
            )
            .with_notary(PretendKey::hub(&hub.name));
            nodes.push(Node::new(&hub.name, Machine::Hub(Box::new(machine)), args.parts));
        }
        nodes.push(Node::new("root", Machine::Root(Box::new(Solo::new(1, now(0), &state)), state, tape), args.parts));
        Ok(World { network: Network::new(&nodes, 1), hubs: fleet.depots.len()..nodes.len() - 1, nodes })
    }

    fn state(&self) -> &State {
        match &self.nodes[self.hubs.end].machine {
            Machine::Root(_, state, _) => state,
            _ => unreachable!("the root is last"),
        }
    }

    /// Since the start.
    fn covered_to(&self, depot: usize) -> Millis {
        (self.state().cursor(depot as u32).time - START).max(0)
    }

    fn sample(&self, last: Sample) -> Sample {
        let traffic = || self.nodes[self.hubs.start..].iter().map(Node::traffic);
        Sample {
            ingress: self.network.ingress,
            welcomes: self.nodes[self.hubs.clone()].iter().map(Node::welcomes).sum(),
            uplink: self.network.bytes[..self.hubs.start].iter().sum(),
            report: traffic().map(|traffic| traffic.report).sum(),
            rebalance: traffic().map(|traffic| traffic.rebalance).sum(),
            throttled: last.throttled + self.state().status().hubs.iter().filter(|hub| hub.throttled).count(),
        }
    }
}
