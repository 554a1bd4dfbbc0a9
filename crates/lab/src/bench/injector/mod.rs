//! Carries out a schedule of faults, and writes down when each really began and ended.
//!
//! Each fault must also [prove](proof) that it took effect. One that cannot is a violation, and fails the run.

mod alarms;
mod clone;
mod files;
mod proof;
mod rebases;
mod restore;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rand::Rng;
use rand::seq::IndexedRandom;
use rustix::process::Signal;
use serde_json::Value;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::task::{JoinSet, block_in_place};

use self::clone::DepotClone;
use self::files::Bit;
use self::proof::{Canary, ClockProbe, Contents, Drops, Process};
use self::rebases::Rebases;
use self::restore::Restore;
use super::client::{Node, Role};
use super::clock::{Stopwatch, now};
use super::feed::Feed;
use super::firewall::{Cuts, Firewall};
use super::harsh;
use super::network::Network;
use super::plan::{Dice, Plan, Variant};
use super::schedule::{self, COPY_AGE, LULL_EVERY, Planned, Target};
use tiertrack_check::faults::{Fault, Outage};
use tiertrack_check::fleet::Fleet;
use tiertrack_check::losses::Damage;
use tiertrack_check::violation::{Kind, Violations};
use tiertrack_check::{GRACE, Ms};

/// How long a healthy depot may take to finish the batch that it has in hand.
const BATCH_WITHIN: Duration = Duration::from_secs(15);
/// Shorter than an election, so that two machines cannot each find a leader for one fault.
const STATUS_WITHIN: Duration = Duration::from_millis(500);
/// A fault of the leader follows at least 20 s in which every root was well, so there must be one.
const LEADER_WITHIN: Duration = Duration::from_secs(5);
/// A depot trims only what is archived, once a minute from its start. Faults can put off both, so in a run with no
/// lull it is owed one turn after the last of them.
const TRIM_WITHIN: Duration = Duration::from_secs(62);
/// How far a wrong clock is ahead.
const CLOCK_ERRORS: [Ms; 9] = [-86_400_000, -3_600_000, -90_000, -5000, -1500, 1500, 5000, 90_000, 3_600_000];
/// The same for one that must raise the alarm.
const LASTING_CLOCK_ERRORS: [Ms; 4] = [-3_600_000, -8000, 8000, 90_000];
const YEAR: Ms = 365 * 86_400_000;
const ROOT_SAYS_READY_WITHIN: Ms = 2000;
const ROOT_REBUILDS_WITHIN: Duration = Duration::from_secs(30);
/// The root that is given the backup. The others join it.
const FIRST_ROOT: Target = Target::Root(0);

#[derive(Clone, Copy)]
enum Step {
    CopyDisk,
    BackUp,
    Begin,
    End,
}

/// A fault that is in force, with what is needed to prove it.
#[derive(Default)]
struct Active {
    node: usize,
    from: Option<Ms>,
    /// The process that was running when it began.
    process: Option<Process>,
    /// How many of the node's bytes had been dropped by then.
    dropped: u64,
    /// Whether the node was dead or paused for some of the time.
    was_stopped: bool,
    clock: Option<ClockProbe>,
    canary: Option<Canary>,
    clone: Option<DepotClone>,
}

/// What outlasts one step of the schedule.
#[derive(Default)]
struct Books {
    restores: BTreeMap<usize, Restore>,
    found: Violations,
    /// Checks that must wait for a root to answer.
    later: JoinSet<Violations>,
}

impl Books {
    fn check_later(
        &mut self,
        (kind, what): (Kind, String),
        within: Ms,
        check: impl Future<Output = Result<()>> + Send + 'static,
    ) {
        self.later.spawn(async move {
            let outcome = tokio::time::timeout(Duration::from_millis(within as u64), check).await;
            let mut found = Violations::default();
            if let Err(flaw) = outcome.with_context(|| format!("after {within} ms")).flatten() {
                found.add(kind, now(), || format!("{what}: {flaw:#}"));
            }
            found
        });
    }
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
        for (id, Planned { target, fault, during }) in schedule.iter().enumerate() {
            let mut add = |at, step| steps.entry(at).or_default().push((id, step));
            match fault {
                Fault::OldCopy | Fault::Clone => add(during.start - COPY_AGE, Step::CopyDisk),
                Fault::Restore if *target == FIRST_ROOT => add(harsh::backup_time(during.start), Step::BackUp),
                _ => {}
            }
            add(during.start, Step::Begin);
            add(during.end, Step::End);
        }
        let mut active: BTreeMap<usize, Active> = BTreeMap::new();
        let (mut outages, mut in_force, mut drops) = (Vec::new(), Cuts::default(), Drops::default());
        let (mut books, mut rebases) = (Books::default(), Rebases::default());
        while let Some(&at) = steps.keys().next() {
            if let Some(cut) = rebases.next(self.clock, at).await {
                self.bring_forward(cut, &schedule[cut], &mut steps).await;
                continue;
            }
            let steps = steps.remove(&at).unwrap_or_default();
            // Proofs come first, so that the time they take is not charged to the recovery.
            let ending = steps.iter().filter(|(_, step)| matches!(step, Step::End));
            let ending: Vec<_> = ending.filter_map(|(id, _)| Some((&schedule[*id], active.get(id)?))).collect();
            if ending.iter().any(|(planned, _)| planned.fault.cuts()) {
                drops = block_in_place(|| Drops::read(self.firewall))?;
            }
            for (planned, it) in ending {
                self.require(self.prove(planned, it, &drops).await, it.node, planned.fault, &mut books.found);
            }

            let to = now();
            for (id, step) in steps {
                let Planned { target, fault, .. } = schedule[id];
                match step {
                    Step::CopyDisk => {
                        let Some(node) = self.node(target).await else { continue };
                        self.copy_disk(target, node, fault).await?;
                    }
                    Step::BackUp => {
                        drop(books.restores.insert(id, Restore::back_up(&self.network.nodes, id, self.plan.no_vault)?))
                    }
                    Step::Begin => {
                        let Some(node) = self.node(target).await else {
                            if matches!(target, Target::Leader | Target::Follower(_)) && self.has_every_root() {
                                let found = &mut books.found;
                                found.add(Kind::Progress, now(), || format!("no root leads, to be given {fault:?}"));
                            }
                            continue;
                        };
                        rebases.forget(id);
                        let begun = self.begin(schedule, id, node, &mut books).await?;
                        active.insert(id, Active { dropped: drops.of(node), ..begun });
                    }
                    Step::End => {
                        let Some(it) = active.remove(&id) else { continue };
                        if let Some(cut) = harsh::cut_in_rebase_after(schedule, id) {
                            rebases.expect(cut, &self.network.nodes.nodes[it.node].log);
                        }
                        self.end(id, (target, fault), &it, &mut books).await?;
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
        let wrong_clocks = Vec::from_iter(outages.iter().filter(|it| it.fault.is_clock()).map(|it| it.node.clone()));
        if !wrong_clocks.is_empty() && self.has_every_root() {
            let failure = (Kind::Alarm, "the alarm `clock` is not only for wrong clocks".to_owned());
            books.check_later(failure, GRACE, alarms::only_for(&self.network.nodes, "clock", wrong_clocks));
        }
        let Books { mut found, later, .. } = books;
        later.join_all().await.into_iter().for_each(|more| found.merge(more));
        Ok((outages, found))
    }

    /// Moves a power cut into the rebase that has just begun.
    async fn bring_forward(&self, id: usize, cut: &Planned, steps: &mut BTreeMap<Ms, Vec<(usize, Step)>>) {
        let delay = self.plan.dice(Dice::Steps, id).random_range(0..harsh::REBASE_TAKES);
        let from = self.clock.elapsed() + delay;
        steps.values_mut().for_each(|steps| steps.retain(|step| step.0 != id));
        steps.entry(from).or_default().push((id, Step::Begin));
        steps.entry(from + cut.during.end - cut.during.start).or_default().push((id, Step::End));
        if let Some(node) = self.node(cut.target).await {
            let name = &self.network.nodes.nodes[node].name;
            eprintln!("{:7.1} s  PowerLoss {name}, {delay} ms into its rebase", from as f64 / 1000.0);
        }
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

    /// Holds a depot's feeder between two batches, or after one was refused, so that it is known exactly which ones a disk has.
    async fn hold_feeder(&self, target: Target) -> Result<Option<OwnedMutexGuard<Feed>>> {
        let Target::Depot(depot) = target else { return Ok(None) };
        let feed = tokio::time::timeout(BATCH_WITHIN, self.feeds[&depot].clone().lock_owned()).await;
        Ok(Some(feed.with_context(|| {
            let faults =
                Vec::from_iter(schedule::draw(self.fleet, self.plan).into_iter().filter(|it| it.target == target));
            format!(
                "{} takes no readings. If it is stuck, its log says where. Its faults are {faults:?}",
                self.fleet.depots[depot].name
            )
        })?))
    }

    async fn copy_disk(&self, target: Target, node: usize, fault: Fault) -> Result<()> {
        let mut feed = self.hold_feeder(target).await?;
        feed.iter_mut().filter(|_| fault == Fault::OldCopy).for_each(|feed| feed.disk_copied());
        block_in_place(|| self.network.copy_disk(node))
    }

    /// The plan leaves a root time to rebuild before the next loses its disk. A busy machine can use that up, and two lost disks are more
    /// than the promises allow for. So the run goes on once the others are ready, but any long wait for that fails it.
    async fn await_other_roots(&self, node: usize, is_excused: bool, found: &mut Violations) {
        let nodes = &self.network.nodes;
        let all_ready = async {
            for other in nodes.of(Role::Root).filter(|it| it.name != nodes.nodes[node].name) {
                while nodes.api(other).1.get("/-/ready").await.is_err() {
                    tokio::time::sleep(Duration::from_millis(200)).await;
                }
            }
        };
        let began = now();
        let _ = tokio::time::timeout(ROOT_REBUILDS_WITHIN, all_ready).await;
        let (waited, name) = (now() - began, &nodes.nodes[node].name);
        if waited > ROOT_SAYS_READY_WITHIN {
            let what = format!("another root was not ready for {waited} ms when {name} was to lose its disk");
            eprintln!("{what}");
            if !is_excused {
                found.add(Kind::Progress, began, || what);
            }
        }
    }

    async fn begin(&self, schedule: &[Planned], id: usize, node: usize, books: &mut Books) -> Result<Active> {
        let Planned { target, fault, ref during } = schedule[id];
        let mut active = Active { node, process: proof::running(self.network.pid(node)), ..Active::default() };
        let (nodes, mut dice, mut detail) = (&self.network.nodes, self.plan.dice(Dice::Steps, id), String::new());
        let (Node { name, data, .. }, resends) = (&nodes.nodes[node], self.plan.variant == Some(Variant::Resend));
        if nodes.nodes[node].role == Role::Root && matches!(fault, Fault::Wipe | Fault::OldCopy | Fault::Damage) {
            // Roots whose clocks disagree may rightly be unready.
            let is_of_clock = |it: &Planned| matches!(it.target, Target::Root(_)) && it.fault.is_clock();
            let is_excused = schedule.iter().any(|it| is_of_clock(it) && it.during.contains(&during.start));
            self.await_other_roots(node, is_excused, &mut books.found).await;
        }
        match fault {
            Fault::Clock | Fault::WrongYear => {
                // A machine whose clock has no battery boots in the first minutes of 1970.
                let years = [60_000 - now() / 1000 * 1000, -3 * YEAR, YEAR, 10 * YEAR];
                let is_lasting = during.end - during.start >= harsh::CLOCK_NAMED_WITHIN;
                let errors = match fault {
                    Fault::Clock if is_lasting => &LASTING_CLOCK_ERRORS[..],
                    Fault::Clock => &CLOCK_ERRORS,
                    _ => &years,
                };
                if is_lasting {
                    let failure = (Kind::Alarm, format!("no alarm says that the clock of {name} is wrong"));
                    books.check_later(failure, during.end - during.start, alarms::raised(nodes, "clock", name));
                }
                let error = *errors.choose(&mut dice).expect("there are some");
                self.network.rig(node)?.set_clock(error as f64 / 1000.0)?;
                active.clock = Some(ClockProbe::start(nodes.api(&nodes.nodes[node]).1, error));
                detail = format!(" {:+} s", error as f64 / 1000.0);
            }
            // The node goes first, so that it never sees its disk fail. Dying syncs nothing.
            Fault::PowerLoss => {
                self.network.signal(node, Signal::KILL);
                active.canary = Some(Canary::write(data)?);
                // The machine's boot id stays the same, so this is how a root comes to have rebooted.
                std::fs::remove_file(tiertrack::daemon::root::kept_time::file(&nodes.nodes[node].tls)).ok();
                block_in_place(|| self.network.rig(node)?.cut_power())?;
            }
            Fault::Pause => self.network.signal(node, Signal::STOP),
            Fault::Kill => self.network.signal(node, Signal::KILL),
            Fault::Wipe | Fault::OldCopy => {
                let mut feed = self.hold_feeder(target).await?;
                self.network.signal(node, Signal::KILL);
                feed.iter_mut().for_each(|feed| feed.disk_lost(now()));
                feed.iter_mut().filter(|_| resends).for_each(|feed| feed.gateway.send_again_from(0));
            }
            Fault::Restore => {
                if let Some(restore) = books.restores.get_mut(&id) {
                    restore.begin().await?;
                }
                self.network.signal(node, Signal::KILL);
            }
            Fault::FullStore => self.network.fill_disk(node, true)?,
            Fault::Damage if matches!(target, Target::Hub(_)) => {
                self.network.signal(node, Signal::KILL);
                let _ = block_in_place(|| proof::dead(active.process));
                let bit = block_in_place(|| Bit::choose(&data.join("store"), false, &mut dice))?;
                self.require(block_in_place(|| bit.flip()), node, fault, &mut books.found);
                detail = format!(" {bit:?}");
            }
            Fault::Damage => {
                let mut feed = self.hold_feeder(target).await?;
                self.network.signal(node, Signal::KILL);
                // A process that is still dying may write. If it does not die, the proof at the end says so.
                let _ = block_in_place(|| proof::dead(active.process));
                let offline = |it: &Planned| (it.target, it.fault, it.during.end) == (target, Fault::Drop, during.end);
                let bit = block_in_place(|| Bit::choose(data, schedule.iter().any(offline), &mut dice))?;
                if let Some((feed, [after, until])) = feed.as_mut().zip(files::span(data, &bit.file)?) {
                    feed.damage = Some(Damage { at: now(), batches: feed.posts.len(), after, until });
                }
                self.require(block_in_place(|| bit.flip()), node, fault, &mut books.found);
                detail = format!(" {bit:?}");
            }
            Fault::Clone => {
                let clone = active.clone.insert(DepotClone::start(self.network, node)?);
                if let Some(mut feed) = self.hold_feeder(target).await? {
                    feed.was_cloned = true;
                    if resends {
                        feed.clone = Some(clone.api.clone());
                        feed.gateway.send_again_from(0);
                    }
                }
                let failure = (Kind::Alarm, format!("no alarm says that there is a copy of {name}"));
                books.check_later(failure, during.end - during.start + GRACE, alarms::raised(nodes, "copied", name));
            }
            // The firewall makes the cuts, and a depot that has a short retention trims by itself.
            Fault::Drop | Fault::Cut | Fault::Mute | Fault::Deaf | Fault::CutFromRoots | Fault::Trim => {}
            Fault::FullDisk => bail!("the lab cannot fill a disk"),
        }
        if !matches!(target, Target::Depot(_)) || !fault.takes_out() || fault == Fault::Damage {
            eprintln!("{:7.1} s  {fault:?} {name}{detail}", self.clock.elapsed() as f64 / 1000.0);
        }
        Ok(active)
    }

    /// Looks for a fault's effect while it is still in force. A new kind of fault does not compile until it has a proof.
    async fn prove(&self, &Planned { target, fault, .. }: &Planned, active: &Active, drops: &Drops) -> Result<()> {
        match fault {
            Fault::Drop | Fault::Cut | Fault::Mute | Fault::Deaf | Fault::CutFromRoots => {
                let ran = active.from.filter(|_| !active.was_stopped).map_or(0, |from| now() - from);
                let rest = if let Target::Depot(depot) = target { self.fleet.depots[depot].leeway() } else { 0 };
                drops.prove(active.node, fault, active.dropped, ran - rest)
            }
            Fault::Pause => block_in_place(|| proof::paused(active.process)),
            Fault::Kill | Fault::Wipe | Fault::OldCopy | Fault::PowerLoss | Fault::Restore | Fault::Damage => {
                block_in_place(|| proof::dead(active.process))
            }
            Fault::Clock | Fault::WrongYear => active.clock.as_ref().context("its clock was not set")?.saw_it(),
            Fault::FullStore => {
                let nodes = &self.network.nodes;
                let failing = nodes.api(&nodes.nodes[active.node]).1.metric("tiertrack_store_failing").await;
                (failing == Some(1.0)).then_some(()).context("no write failed")
            }
            Fault::Clone => active.clone.as_ref().context("no copy was started")?.prove().await,
            Fault::Trim => {
                let patience = if self.plan.restore_at() < LULL_EVERY { TRIM_WITHIN } else { Duration::ZERO };
                let (data, deadline) = (&self.network.nodes.nodes[active.node].data, Instant::now() + patience);
                while files::trimmed_to(data).is_err() && Instant::now() < deadline {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
                let mut feed = self.hold_feeder(target).await?.context("only depots trim")?;
                feed.trimmed_to = Some(files::trimmed_to(data)?);
                Ok(())
            }
            Fault::FullDisk => bail!("the lab cannot fill a disk"),
        }
    }

    /// What became of a disk can be seen only here, between putting it back and starting its node.
    async fn end(&self, id: usize, (target, fault): (Target, Fault), active: &Active, books: &mut Books) -> Result<()> {
        let (node, listing) = (active.node, &self.network.nodes.nodes[active.node]);
        match fault {
            Fault::Pause => self.network.signal(node, Signal::CONT),
            Fault::Clone => self.hold_feeder(target).await?.iter_mut().for_each(|feed| feed.clone = None),
            Fault::FullStore => self.network.fill_disk(node, false)?,
            Fault::Clock | Fault::WrongYear => self.network.rig(node)?.set_clock(0.0)?,
            Fault::PowerLoss => block_in_place(|| self.network.rig(node)?.restore_power())?,
            Fault::Wipe | Fault::OldCopy | Fault::Restore => {
                let copy = self.network.copy_path(node);
                let is_right = copy.exists() == (fault == Fault::OldCopy);
                let proof = is_right.then_some(()).context("the copy of its disk is missing, or should not be there");
                let contents = block_in_place(|| Contents::of(&copy))?;
                block_in_place(|| self.network.lose_disk(node))?;
                let proof = proof.and_then(|()| block_in_place(|| contents.are_in(&listing.data)));
                self.require(proof, node, fault, &mut books.found);
            }
            _ => {}
        }
        if let Some(canary) = &active.canary {
            self.require(canary.is_lost(), node, fault, &mut books.found);
        }
        if let Some(restore) = books.restores.remove(&id) {
            let failure =
                (Kind::Ineffective, "nothing shows that the roots were restored and have rolled forward".into());
            // Wrong clocks may keep the roots waiting. The checker knows of those, and judges how soon they answer.
            let within = (self.plan.length() - self.clock.elapsed()).max(GRACE);
            books.check_later(failure, within, restore.end(listing)?);
        }
        if fault.kills() { block_in_place(|| self.network.start(node)) } else { Ok(()) }
    }
}
