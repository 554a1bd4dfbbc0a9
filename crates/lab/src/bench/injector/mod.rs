//! Carries out a schedule of faults, and writes down when each really began and ended.
//!
//! Each fault must also [prove](proof) that it took effect. One that cannot is a violation, and fails the run.

mod proof;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rand::seq::IndexedRandom;
use rustix::process::Signal;
use serde_json::Value;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::task::block_in_place;

use self::proof::{Canary, ClockProbe, Contents, Drops};
use super::client::Role;
use super::clock::{Stopwatch, now};
use super::feeder::Feed;
use super::firewall::{Cuts, Firewall};
use super::network::Network;
use super::plan::{Dice, Plan};
use super::schedule::{COPY_AGE, Planned, Target};
use crate::check::Ms;
use crate::check::faults::{Fault, Outage};
use crate::check::fleet::Fleet;
use crate::check::violation::{Kind, Violations};

/// How long a healthy depot may take to finish the batch that it has in hand.
const BATCH_WITHIN: Duration = Duration::from_secs(15);
/// Shorter than an election, so that two machines cannot each find a leader for one fault.
const STATUS_WITHIN: Duration = Duration::from_millis(500);
/// A fault of the leader follows at least 20 s in which every root was well, so there must be one.
const LEADER_WITHIN: Duration = Duration::from_secs(5);
/// How far a wrong clock is ahead, in seconds.
const CLOCK_ERRORS: [f64; 9] = [-86_400.0, -3600.0, -90.0, -5.0, -1.5, 1.5, 5.0, 90.0, 3600.0];

#[derive(Clone, Copy)]
enum Step {
    CopyDisk,
    Begin,
    End,
}

/// A fault that is in force, with what is needed to prove it.
#[derive(Default)]
struct Active {
    node: usize,
    from: Option<Ms>,
    /// The process that was running when it began.
    pid: Option<i32>,
    /// How many of the node's bytes had been dropped by then.
    dropped: u64,
    /// Whether the node was dead or paused for some of the time.
    was_stopped: bool,
    clock: Option<ClockProbe>,
    canary: Option<Canary>,
}

pub struct Injector<'a> {
    pub fleet: &'a Fleet,
    pub plan: &'a Plan,
    pub network: &'a Network,
    pub firewall: &'a dyn Firewall,
    pub feeds: &'a BTreeMap<usize, Arc<Mutex<Feed>>>,
    pub clock: Stopwatch,
}

impl Injector<'_> {
    /// Faults of nodes on other machines are passed over.
    pub async fn run(self, schedule: &[Planned]) -> Result<(Vec<Outage>, Violations)> {
        let mut steps: BTreeMap<Ms, Vec<(usize, Step)>> = BTreeMap::new();
        for (id, Planned { fault, during, .. }) in schedule.iter().enumerate() {
            if *fault == Fault::OldCopy {
                steps.entry(during.start - COPY_AGE).or_default().push((id, Step::CopyDisk));
            }
            steps.entry(during.start).or_default().push((id, Step::Begin));
            steps.entry(during.end).or_default().push((id, Step::End));
        }
        let mut active: BTreeMap<usize, Active> = BTreeMap::new();
        let (mut outages, mut in_force, mut drops) = (Vec::new(), Cuts::default(), Drops::default());
        let mut found = Violations::default();
        for (at, steps) in steps {
            self.clock.reach(at).await;
            // Proofs come first, so that the time they take is not charged to the recovery.
            let ending = steps.iter().filter(|(_, step)| matches!(step, Step::End));
            let ending: Vec<_> = ending.filter_map(|(id, _)| Some((schedule[*id].fault, active.get(id)?))).collect();
            if ending.iter().any(|(fault, _)| fault.cuts()) {
                drops = block_in_place(|| Drops::read(self.firewall))?;
            }
            for (fault, it) in ending {
                self.require(block_in_place(|| prove(fault, it, &drops)), it.node, fault, &mut found);
            }

            let to = now();
            for (id, step) in steps {
                let Planned { target, fault, .. } = schedule[id];
                match step {
                    Step::CopyDisk => {
                        let Some(node) = self.node(target).await else { continue };
                        self.copy_disk(target, node).await?;
                    }
                    Step::Begin => {
                        let Some(node) = self.node(target).await else {
                            if matches!(target, Target::Leader | Target::Follower(_)) && self.has_every_root() {
                                found.add(Kind::Progress, now(), || format!("no root leads, to be given {fault:?}"));
                            }
                            continue;
                        };
                        active.insert(
                            id,
                            Active { dropped: drops.of(node), ..self.begin(id, target, node, fault).await? },
                        );
                    }
                    Step::End => {
                        let Some(it) = active.remove(&id) else { continue };
                        block_in_place(|| self.end(fault, &it, &mut found))?;
                        let node = self.network.nodes.nodes[it.node].name.clone();
                        outages.push(Outage { node, fault, from: it.from.unwrap_or(to), to });
                    }
                }
            }
            let faults = active.iter().map(|(&id, it)| (it.node, schedule[id].fault));
            let stopped: Vec<_> = faults.clone().filter(|it| it.1.stops()).map(|it| it.0).collect();
            let cuts = Cuts::of(faults);
            if cuts != in_force {
                block_in_place(|| self.firewall.apply(&cuts))?;
                in_force = cuts;
            }
            let begun = now();
            for it in active.values_mut() {
                it.from = it.from.or(Some(begun));
                it.was_stopped |= stopped.contains(&it.node);
            }
        }
        outages.sort_by_key(|outage| outage.from);
        Ok((outages, found))
    }

    fn require(&self, proof: Result<()>, node: usize, fault: Fault, found: &mut Violations) {
        if let Err(flaw) = proof {
            let name = &self.network.nodes.nodes[node].name;
            found.add(Kind::Ineffective, now(), || format!("{fault:?} of {name} did not take effect: {flaw:#}"));
        }
    }

    async fn node(&self, target: Target) -> Option<usize> {
        let nodes = &self.network.nodes;
        let name = match target {
            Target::Depot(depot) => &self.fleet.depots[depot].name,
            Target::Hub(hub) => &self.fleet.hubs[hub],
            Target::Root(root) => nodes.roots.get(root)?,
            Target::Leader => &self.await_leader().await?,
            Target::Follower(place) => {
                let leader = self.await_leader().await?;
                nodes.roots.iter().cycle().skip_while(|root| **root != leader).nth(place)?
            }
        };
        nodes.nodes.iter().position(|node| node.name == *name)
    }

    fn has_every_root(&self) -> bool {
        self.network.nodes.of(Role::Root).count() == self.network.nodes.roots.len()
    }

    /// One slow reply must not spare the leader its fault. With roots elsewhere, though, the leader may be one of those.
    async fn await_leader(&self) -> Option<String> {
        let deadline = Instant::now() + LEADER_WITHIN;
        loop {
            let leader = self.leader().await;
            if leader.is_some() || !self.has_every_root() || Instant::now() > deadline {
                return leader;
            }
            tokio::time::sleep(STATUS_WITHIN / 5).await;
        }
    }

    /// The root of this machine that calls itself the leader, and answers as only a root with a majority can.
    async fn leader(&self) -> Option<String> {
        let nodes = &self.network.nodes;
        for (name, api) in nodes.of(Role::Root).map(|root| nodes.api(root)) {
            if let Ok(Ok(status)) = tokio::time::timeout(STATUS_WITHIN, api.get("/api/v1/status")).await
                && serde_json::from_str(&status).is_ok_and(|status: Value| status["group"]["leader"] == name)
            {
                return Some(name);
            }
        }
        None
    }

    /// Holds a depot's feeder between two batches, so that it is known exactly which ones a disk has.
    async fn hold_feeder(&self, target: Target) -> Result<Option<OwnedMutexGuard<Feed>>> {
        let Target::Depot(depot) = target else { return Ok(None) };
        let feed = tokio::time::timeout(BATCH_WITHIN, self.feeds[&depot].clone().lock_owned()).await;
        Ok(Some(feed.with_context(|| format!("{} takes no readings", self.fleet.depots[depot].name))?))
    }

    async fn copy_disk(&self, target: Target, node: usize) -> Result<()> {
        let mut feed = self.hold_feeder(target).await?;
        feed.iter_mut().for_each(|feed| feed.disk_copied());
        block_in_place(|| self.network.copy_disk(node))
    }

    async fn begin(&self, id: usize, target: Target, node: usize, fault: Fault) -> Result<Active> {
        let mut active = Active { node, pid: proof::running(self.network.pid(node)), ..Active::default() };
        let (nodes, mut detail) = (&self.network.nodes, String::new());
        match fault {
            Fault::Clock => {
                let seconds = CLOCK_ERRORS.choose(&mut self.plan.dice(Dice::Steps, id)).expect("there are some");
                self.network.rig(node)?.set_clock(*seconds)?;
                active.clock = Some(ClockProbe::start(nodes.api(&nodes.nodes[node]).1, (seconds * 1000.0) as Ms));
                detail = format!(" {seconds:+} s");
            }
            // The node goes first, so that it never sees its disk fail. Dying syncs nothing.
            Fault::PowerLoss => {
                self.network.signal(node, Signal::KILL);
                active.canary = Some(Canary::write(&nodes.nodes[node].data)?);
                block_in_place(|| self.network.rig(node)?.cut_power())?;
            }
            Fault::Pause => self.network.signal(node, Signal::STOP),
            Fault::Kill => self.network.signal(node, Signal::KILL),
            Fault::Wipe | Fault::OldCopy => {
                let mut feed = self.hold_feeder(target).await?;
                self.network.signal(node, Signal::KILL);
                feed.iter_mut().for_each(|feed| feed.disk_lost(now()));
            }
            _ => {}
        }
        if !matches!(target, Target::Depot(_)) || fault == Fault::Clock {
            eprintln!(
                "{:7.1} s  {fault:?} {}{detail}",
                self.clock.elapsed() as f64 / 1000.0,
                self.network.nodes.nodes[node].name
            );
        }
        Ok(active)
    }

    /// What became of a disk can be seen only here, between putting it back and starting its node.
    fn end(&self, fault: Fault, active: &Active, found: &mut Violations) -> Result<()> {
        let (node, data) = (active.node, &self.network.nodes.nodes[active.node].data);
        match fault {
            Fault::Pause => self.network.signal(node, Signal::CONT),
            Fault::Clock => self.network.rig(node)?.set_clock(0.0)?,
            Fault::PowerLoss => self.network.rig(node)?.restore_power()?,
            Fault::Wipe | Fault::OldCopy => {
                let copy = self.network.copy_path(node);
                let is_right = copy.exists() == (fault == Fault::OldCopy);
                let proof = is_right.then_some(()).context("the copy of its disk is missing, or should not be there");
                let contents = Contents::of(&copy)?;
                self.network.lose_disk(node)?;
                self.require(proof.and_then(|()| contents.are_in(data)), node, fault, found);
            }
            _ => {}
        }
        if let Some(canary) = &active.canary {
            self.require(canary.is_lost(), node, fault, found);
        }
        if fault.kills() { self.network.start(node) } else { Ok(()) }
    }
}

/// Looks for a fault's effect while it is still in force. A new kind of fault does not compile until it has a proof.
fn prove(fault: Fault, active: &Active, drops: &Drops) -> Result<()> {
    match fault {
        Fault::Drop | Fault::Cut | Fault::Mute | Fault::Deaf | Fault::CutFromRoots => {
            let ran = active.from.filter(|_| !active.was_stopped).map_or(0, |from| now() - from);
            drops.prove(active.node, fault, active.dropped, ran)
        }
        Fault::Pause => proof::paused(active.pid),
        Fault::Kill | Fault::Wipe | Fault::OldCopy | Fault::PowerLoss => proof::dead(active.pid),
        Fault::Clock => active.clock.as_ref().context("its clock was not set")?.saw_it(),
        Fault::FullDisk => bail!("the lab cannot fill a disk"),
    }
}
