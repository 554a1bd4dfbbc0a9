//! `tiertrack-lab rehearse`: a scenario of `bench` in virtual time, to see what it asks of the traffic limit.
//!
//! The fleet, the readings, the changes of queries and the times of the faults are those of `bench` with the same seed. But a cut
//! goes both ways, a depot keeps its disk through any kill, and there are no wrong clocks, clones or archive. No answer is checked.
//! A restore from a whole vault is a restart of every root.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

use anyhow::Result;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tiertrack_check::faults::{Fault, Faults, Outage};
use tiertrack_depot::{Depot, Incoming};
use tiertrack_hub::{self as hub, Hub};
use tiertrack_protocol::signing::PretendKey;
use tiertrack_protocol::time::Duration;
use tiertrack_query::{Catalog, MemoryLog, Millis};
use tiertrack_root::{Change, Command, State};

use super::control_room::ControlRoom;
use super::network::{LATENCY, Network};
use super::node::{Feed, Machine, Node, START, depot_config, now, route};
use super::recovery::LongOutage;
use super::tally::Tally;
use super::vault::Scales;
use crate::bench::edits::{PAST_BEFORE_RUN, random_edits};
use crate::bench::gateway::Gateway;
use crate::bench::plan::{Dice, Scenario};
use crate::bench::schedule::{Planned, Target};
use crate::bench::workload::Workload;
use crate::bench::{self, write_fleet};

#[derive(clap::Args)]
#[group(id = "rehearsal")]
pub struct Args {
    #[command(flatten)]
    bench: bench::Args,
    // Shows why a stretch was throttled. Off because it prints every message. Turn it on for one run. See journal/rations.md.
    /// Print each fault, and each message that reaches a root.
    #[arg(long)]
    trace: bool,
    // Gives the figures in docs/vault.md. Off because it applies every command twice. Turn it on to price a store. See journal/vault.md.
    /// Print what the roots would write to a vault. It needs a run of over a minute.
    #[arg(long)]
    weigh_vault: bool,
    // Leaves out nearly all the work and memory of a long outage. Off because the others then have no past. Turn it on for an outage of
    // over an hour. See journal/twelve-hours.md.
    /// In `storm --variant long`, switch on the depots that are not cut off only a quarter of an hour before the rest return, and end once those owe nothing.
    #[arg(long)]
    others_start_late: bool,
}

/// How long before a return the other depots start, if that is late, and how much of that is left out of the figures.
const OTHERS_LEAD: Millis = 900_000;
const OTHERS_SETTLE: Millis = 300_000;
/// Such a run ends this long after the last debt has been paid.
const AFTER_SETTLING: Millis = 60_000;
/// Fewer nodes take less time to step than other threads take to wake.
const WORTH_THREADS: usize = 8;
/// A depot that has been cut off for so long has no link left.
const ALONE_AFTER: Millis = 60_000;

/// Nodes are numbered depots first, then hubs, then roots.
struct World {
    workload: &'static Workload,
    nodes: Vec<Node>,
    network: Network,
    room: Arc<Mutex<ControlRoom>>,
    rng: ChaCha8Rng,
    /// When each node that has been killed starts again, and for how long it will then have been down.
    restarts: BTreeMap<usize, (Millis, Millis)>,
    outages: Vec<Outage>,
    /// The faults that have yet to begin.
    to_come: VecDeque<&'static Planned>,
}

pub fn run(Args { bench: args, trace, weigh_vault, others_start_late }: Args) -> Result<()> {
    let (dir, plan) = (tempfile::tempdir()?, &args.plan);
    plan.validate()?;
    write_fleet(&args, dir.path())?;
    let (fleet, queries) = tiertrack_query::load(dir.path())?;
    let rules = toml::from_str(&std::fs::read_to_string(dir.path().join("rules.toml")).unwrap_or_default())?;
    let (catalog, mut state) = (Box::new(Catalog::found(&fleet, &queries)?.with_rules(&rules)?), State::default());
    state.apply(Command::Found {
        catalog,
        tuning: super::tuning(&args.tune().join(","))?,
        admin: [0; 32],
        time: START,
    });
    let fleet = Arc::new(tiertrack_check::fleet::Fleet::load(dir.path())?);
    let workload = Box::leak(Box::new(Workload::new(dir.path(), fleet.clone(), plan.clone(), START)?));
    let mut scales = weigh_vault.then(|| Scales::new(&state));
    let outage = LongOutage::of(workload);
    let late = outage.as_ref().filter(|it| others_start_late && it.during.end - it.during.start > OTHERS_LEAD);
    let others_at = late.map_or(0, |it| (it.during.end - OTHERS_LEAD) / 1000 * 1000);
    let counted_from = late.map_or(0, |_| others_at + OTHERS_SETTLE);
    let starts_at = |depot| if late.is_some_and(|it| it.away.contains(&depot)) { 0 } else { others_at };
    let mut world = World::new(workload, state, args.roots.unwrap_or(plan.roots()), starts_at)?;

    let mut edits = VecDeque::from(random_edits(plan, queries.into_keys().collect()));
    edits.retain(|_| plan.scenario == Scenario::Chaos);
    let mut tally = Tally::new(&fleet, trace, counted_from, outage.clone());
    for at in (0..plan.length()).step_by(LATENCY as usize) {
        world.inject(at, trace)?;
        if let Some(outage) = outage.as_ref().filter(|it| (at..at + LATENCY).contains(&(it.during.start + ALONE_AFTER)))
        {
            world.run_alone(outage);
        }
        world.run_until(at + LATENCY);
        let room = &mut *world.room();
        while let Some(edit) = edits.pop_front_if(|edit| edit.at <= at && room.has_leader()) {
            let change = match edit.definition {
                Some(mut query) => {
                    query.from = query.from.map(|_| START - PAST_BEFORE_RUN);
                    Change::PutQuery { name: edit.name, text: serde_json::from_value(query.body())? }
                }
                None => Change::DeleteQuery { name: edit.name },
            };
            room.commit(at, Command::Admin { who: "lab".to_owned(), time: START + at, change });
        }
        if let Some(scales) = &mut scales {
            room.commands.iter().for_each(|(at, command)| scales.note(*at, command));
        }
        tally.note(at + LATENCY, room, world.network.ingress);
        if others_start_late && tally.settled_at.is_some_and(|settled_at| at >= settled_at + AFTER_SETTLING) {
            break;
        }
    }
    let roots = Vec::from_iter(world.nodes[world.network.first_root..].iter().map(|root| root.name.clone()));
    scales.iter().for_each(Scales::print);
    tally.print(world.workload, &Faults::new(&fleet, &roots, 0, world.outages.clone())?, &world.room().state);
    Ok(())
}

impl World {
    fn new(
        workload: &'static Workload,
        state: State,
        roots: usize,
        starts_at: impl Fn(usize) -> Millis,
    ) -> Result<World> {
        let (fleet, mut rng, mut nodes) = (&workload.fleet, workload.plan.dice(Dice::Sample, 0), Vec::new());
        for (number, depot) in fleet.depots.iter().enumerate() {
            let (at, second) = (starts_at(number), (starts_at(number) / 1000) as u32);
            let machine =
                Depot::new(depot_config(ring(&fleet.hubs, depot.home), rng.random()), MemoryLog::new(), now(at))?
                    .with_notary(PretendKey::depot(&depot.name));
            let machine = Machine::Depot(
                machine.into(),
                feed(workload, number, second),
                workload.time_of(number, second) - START,
            );
            nodes.push(Node::new(&depot.name, machine, false));
            nodes[number].paused_until = at;
        }
        for (number, name) in fleet.hubs.iter().enumerate() {
            let machine = Hub::new(hub_config(&fleet.hubs, number, roots, rng.random()), now(0))
                .with_notary(PretendKey::hub(name));
            nodes.push(Node::new(name, Machine::Hub(machine.into()), false));
        }
        let room = Arc::new(Mutex::new(ControlRoom::new(state, roots)));
        nodes.extend((0..roots).map(|no| Node::new(&format!("r{no}"), Machine::OneOfRoots(no, room.clone()), false)));
        let (network, (restarts, outages)) = (Network::new(&nodes, roots), Default::default());
        let mut to_come = Vec::from_iter(&workload.schedule);
        to_come.sort_by_key(|it| it.during.start / LATENCY);
        Ok(World { workload, nodes, network, room, rng, restarts, outages, to_come: to_come.into() })
    }

    fn room(&self) -> std::sync::MutexGuard<'_, ControlRoom> {
        self.room.lock().expect("no root has panicked")
    }

    fn run_until(&mut self, end: Millis) {
        let (others, roots) = self.nodes.split_at_mut(self.network.first_root);
        let due = Vec::from_iter(others.iter_mut().filter(|node| node.due_at() < end));
        match due.len() < WORTH_THREADS {
            true => due.into_iter().for_each(|node| node.run_until(end)),
            false => due.into_par_iter().for_each(|node| node.run_until(end)),
        }
        while let Some(root) = roots.iter_mut().filter(|root| root.due_at() < end).min_by_key(|root| root.due_at()) {
            root.run_until(root.due_at() + 1);
        }
        self.network.deliver(&mut self.nodes);
    }

    /// Nothing reaches the depots that are away, so they need not wait for each other at every step.
    fn run_alone(&mut self, LongOutage { away, during }: &LongOutage) {
        let alone = self.nodes.par_iter_mut().enumerate().with_max_len(1).filter(|it| away.contains(&it.0));
        alone.for_each(|(_, node)| node.run_until(during.end - ALONE_AFTER));
    }

    /// Begins and ends the faults that are due in this step.
    fn inject(&mut self, at: Millis, is_traced: bool) -> Result<()> {
        while let Some(Planned { target, fault, during }) =
            self.to_come.pop_front_if(|it| it.during.start < at + LATENCY)
        {
            if fault.takes_out() {
                let node = self.number_of(*target);
                let outage = Outage { node: self.nodes[node].name.clone(), fault: *fault, from: at, to: during.end };
                is_traced.then(|| println!("{at} {outage:?}"));
                self.outages.push(outage);
                self.strike(node, *fault, at, during.end);
            }
        }
        for (node, (_, down_for)) in Vec::from_iter(self.restarts.extract_if(.., |_, restart| restart.0 <= at)) {
            self.restart(node, at, Duration::from_millis(down_for))?;
        }
        Ok(())
    }

    fn number_of(&self, target: Target) -> usize {
        let (first, leader) = (self.network.first_root, self.room().leader);
        let root = |number: usize| first + number % (self.nodes.len() - first);
        match target {
            Target::Depot(depot) => depot,
            Target::Hub(hub) => self.workload.fleet.depots.len() + hub,
            Target::Root(number) => root(number),
            Target::Leader => root(leader),
            Target::Follower(places) => root(leader + places),
        }
    }

    fn strike(&mut self, node: usize, fault: Fault, at: Millis, until: Millis) {
        match fault {
            Fault::Pause => self.nodes[node].paused_until = until,
            Fault::CutFromRoots => self.network.rootless_until[node] = until,
            _ if fault.cuts() => self.network.cut_until[node] = self.network.cut_until[node].max(until),
            _ => {
                self.network.kill(&mut self.nodes, at, node);
                self.restarts.insert(node, (until, until - at));
            }
        }
        if let Some(root) = node.checked_sub(self.network.first_root) {
            self.room().take_away(root, at, if fault.kills() { Millis::MAX } else { until });
        }
    }

    fn restart(&mut self, node: usize, at: Millis, down_for: Duration) -> Result<()> {
        let (fleet, roots) = (&self.workload.fleet, self.nodes.len() - self.network.first_root);
        match &mut self.nodes[node].machine {
            Machine::Depot(depot, _, read_at) => {
                let config = depot_config(ring(&fleet.hubs, fleet.depots[node].home), self.rng.random());
                **depot = Depot::new(config, std::mem::take(depot.log_mut()), now(at))?
                    .with_notary(PretendKey::depot(&fleet.depots[node].name));
                *read_at += (at + depot.warm_up(now(at)) - *read_at) / 1000 * 1000 + 1000;
            }
            Machine::Hub(hub) => {
                let (minute, age) = hub.minute();
                **hub = Hub::new(hub_config(&fleet.hubs, node - fleet.depots.len(), roots, self.rng.random()), now(at))
                    .with_notary(PretendKey::hub(&hub.notary().name()))
                    .with_history(hub.history().clone())
                    .with_dial_debt(hub.dial_debt(), down_for)
                    .with_minute(Some((minute, age + down_for)));
            }
            _ => self.room().restart(node - self.network.first_root, at),
        }
        self.nodes[node].revive(at);
        Ok(())
    }
}

fn hub_config(hubs: &[String], number: usize, roots: usize, run: u64) -> hub::Config {
    let watched = hub::to_watch(number, hubs.len()).map(|other| route(&hubs[other])).collect();
    hub::Config { roots: (0..roots).map(|no| route(&format!("r{no}"))).collect(), watched, run, has_archive: false }
}

/// A gateway that sends again what its depot has refused.
fn feed(workload: &'static Workload, number: usize, first_second: u32) -> Feed {
    let Workload { plan, fleet, .. } = workload;
    let (mut trace, mut gateway, mut rng) =
        (workload.trace(number).starting_at(first_second), Gateway::default(), plan.dice(Dice::Feeder, number));
    let (mut seconds, mut unsent) = (Vec::new(), Vec::new());
    gateway.next_second = first_second;
    Box::new(move |depot, at| {
        while workload.time_of(number, gateway.next_second) <= START + at {
            seconds.push(trace.readings(gateway.next_second..gateway.next_second + 1));
            if plan.scenario == Scenario::Chaos {
                gateway.try_radio((plan.restore_at() / 1000) as u32, &mut rng);
            }
            for part in [Some(gateway.live(1, &mut rng)), gateway.older(&mut rng)].into_iter().flatten() {
                for place in part.seconds.clone().map(|second| (second - first_second) as usize) {
                    unsent.extend(seconds[place].extract_if(.., |it| part.has(it.sensor)));
                    seconds[place].shrink_to_fit();
                }
            }
        }
        let batch = unsent.iter().map(|it| {
            let value = (it.value * 1000.0).round() as i64;
            Ok(Incoming { sensor: fleet.sensors[it.sensor].name(), time: it.time, value })
        });
        if depot.ingest(now(at), batch).is_ok() {
            unsent = Vec::new();
        }
    })
}

fn ring(hubs: &[String], home: usize) -> impl Iterator<Item = &String> {
    hubs[home..].iter().chain(&hubs[..home])
}
