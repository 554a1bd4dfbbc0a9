//! The hubs' port. A root that leads runs a [`Gate`] there, and one that does not a [`Lobby`].
//!
//! The leader has one batch of commands in flight at a time, which keeps them in order. What arrives
//! meanwhile is the next batch, so batches grow with the load. This task may block on the state's lock.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures_util::future::{Fuse, FusedFuture};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use parking_lot::Mutex;
use serde::Serialize;
use tiertrack_group::{Leader, Question, Unavailable};
use tiertrack_protocol::inquiry::{Findings, InquiryError};
use tiertrack_protocol::root::{Command, Gate, LeaderClock, Lobby};
use tiertrack_protocol::{SteadyClock, Traffic, Tuning};
use tiertrack_query::{Catalog, Time};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::Root;
use super::handle::{Errand, blocking};
use crate::clock;
use crate::http::hash_token;
use crate::link::{Arrival, Links};

/// The weight of the commands that may wait for the next batch. Beyond that the links are not read, and TCP holds hubs back.
/// Pulses wait for two batches, and the commands of a fleet that is starting take some milliseconds each.
const MOST_WAITING: usize = 128;
/// Enough to keep the cores busy, and no more: each may be the last piece of a report that is a hundred times its size.
const CHUNKS_AT_ONCE: usize = 16;
/// Routine reports are proposed no more often than this. Each entry costs a sync on every root, and snapshots are counted
/// in entries, so one for each of 400 reports a second would mean a snapshot every ten seconds.
const ROUTINE_SPACING: Duration = Duration::from_millis(25);
/// A leader that cannot commit for this long lets its hubs go. The slowest command takes a second or two.
const COMMIT_PATIENCE: Duration = Duration::from_secs(10);
const BARRIER_PATIENCE: Duration = Duration::from_secs(1);
/// Threads that encode charters and syncs. Two cores are left for reports.
const MOST_HELPERS: usize = 6;
const SHORTEST_TOKEN: usize = 16;

/// What the gate shows to the rest of the process.
#[derive(Default)]
pub(super) struct Office {
    /// Zero, which no gate has, while there is none.
    epoch: Mutex<u64>,
    pub traffic: Mutex<Traffic>,
}

impl Office {
    /// The leader's clocks, for a read barrier to carry back.
    pub fn stamp(&self, wall: &Mutex<SteadyClock>) -> Vec<u8> {
        let now = clock::now();
        let clock = LeaderClock { epoch: *self.epoch.lock(), mono: now.mono };
        postcard::to_stdvec(&(clock, wall.lock().known(now))).expect("numbers can be serialised")
    }
}

/// What to found the network with, if it falls to this root.
pub(super) struct Founding {
    pub fleet: PathBuf,
    pub token_file: PathBuf,
    pub tuning: Tuning,
}

impl Founding {
    fn command(&self, time: Time) -> anyhow::Result<Command> {
        let (fleet, queries) = tiertrack_query::load(&self.fleet)?;
        let path = self.token_file.display();
        let token = std::fs::read_to_string(&self.token_file).with_context(|| format!("cannot read {path}"))?;
        ensure!(token.trim().len() >= SHORTEST_TOKEN, "the token in {path} needs {SHORTEST_TOKEN} characters or more");
        let catalog = Box::new(Catalog::found(&fleet, &queries)?);
        Ok(Command::Found { catalog, tuning: self.tuning, admin: hash_token(token.trim()), time })
    }
}

pub(super) struct Hubs {
    root: Root,
    links: Links,
    questions: mpsc::Receiver<Question>,
    office: std::sync::Arc<Office>,
    founding: Option<Founding>,
    lobby: Lobby,
}

impl Hubs {
    pub fn new(
        root: Root,
        links: Links,
        questions: mpsc::Receiver<Question>,
        office: std::sync::Arc<Office>,
        founding: Option<Founding>,
    ) -> Self {
        Self { root, links, questions, office, founding, lobby: Lobby::default() }
    }

    /// Ends only if the network must be founded and cannot be.
    pub async fn run(mut self) -> anyhow::Result<()> {
        loop {
            let leader = self.follow().await;
            if !self.root.group.read(|state| state.0.is_founded()) {
                let founding = self.founding.as_ref().context("the network is new: give --fleet and --token-file")?;
                let command = founding.command(self.root.now().wall).context("cannot found the network")?;
                // Whether it worked otherwise shows on the next turn.
                let outcome = timeout(COMMIT_PATIENCE, self.root.group.propose(&leader, &[command])).await;
                ensure!(!matches!(outcome, Ok(Err(Unavailable::TooLarge))), "the fleet is too large to replicate");
                continue;
            }
            tracing::info!(term = leader.term, "leading");
            let why = self.lead(&leader).await;
            tracing::warn!("letting the hubs go: {why}");
            *self.office.epoch.lock() = 0;
            self.links.expel(|_| true);
        }
    }

    /// Holds callers until this root is the confirmed leader, with every earlier entry applied.
    async fn follow(&mut self) -> Leader {
        let group = self.root.group.clone();
        let mut leaders = group.leader();
        let mut barrier = pin!(Fuse::terminated());
        loop {
            let leads = leaders.borrow_and_update().as_ref().is_some_and(|leader| leader.is_self);
            if barrier.is_terminated() && leads {
                barrier.set(group.barrier(BARRIER_PATIENCE).fuse());
            }
            tokio::select! {
                arrival = self.links.next() => {
                    self.links.apply(self.lobby.step(arrival.event(), |hub| group.read(|state| state.0.credentials(hub))));
                }
                _ = leaders.changed() => {}
                // Dropping it tells the asker that this root does not lead.
                Some(_) = self.questions.recv(), if !leads => {}
                passed = &mut barrier => {
                    if let Some(leader) = leaders.borrow().clone().filter(|leader| leader.is_self && passed.is_ok()) {
                        return leader;
                    }
                }
            }
        }
    }

    /// Runs a gate until this root is deposed or a proposal fails, and says which.
    async fn lead(&mut self, leader: &Leader) -> String {
        let group = self.root.group.clone();
        let mut leaders = group.leader();
        let epoch = rand::random_range(1..=u64::MAX);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let recorded = group.read(|state| state.0.recorded_time());
        self.root.clock.lock().check(clock::now(), recorded);
        let mut gate = Gate::new(epoch, self.root.now()).with_helpers(cores.saturating_sub(2).clamp(1, MOST_HELPERS));
        *self.office.epoch.lock() = epoch;
        gate.consult(clock::now(), &mut self.root.clock.lock());

        let (mut batch, mut inquirers) = (Batch::default(), Inquirers::new());
        let (commands, effects) = group.read(|state| self.lobby.admit(self.root.now(), &state.0, &mut gate));
        batch.commands = commands;
        self.links.apply(effects);
        let commit =
            async |batch: Batch| (timeout(COMMIT_PATIENCE, group.propose(leader, &batch.commands)).await, batch.askers);
        let (mut in_flight, mut jobs) = (pin!(Fuse::terminated()), FuturesUnordered::new());
        let mut spacing = pin!(sleep(Duration::ZERO));
        loop {
            gate.consult(clock::now(), &mut self.root.clock.lock());
            jobs.extend(std::iter::from_fn(|| gate.next_job()).map(|job| blocking(|| job.run())));
            let could_propose = in_flight.is_terminated() && !batch.commands.is_empty();
            let lingers = could_propose && Instant::now() < spacing.deadline() && batch.can_wait();
            if could_propose && !lingers {
                in_flight.set(commit(std::mem::take(&mut batch)).fuse());
                spacing.as_mut().reset(Instant::now() + ROUTINE_SPACING);
            }
            if !inquirers.is_empty() {
                for (case, findings) in group.read(|state| gate.findings(self.root.now(), &state.0)) {
                    let findings = Ok::<_, InquiryError>(findings);
                    inquirers.remove(&case).into_iter().for_each(|asker| reply(asker, &findings));
                }
            }
            let has_room = batch.has_room();
            if !has_room {
                gate.fall_behind(self.root.now());
            }
            let takes_errands = has_room && batch.askers.is_empty() && gate.takes_changes(self.root.now());
            tokio::select! {
                arrival = self.links.next(), if has_room => self.take_arrivals(&mut gate, arrival, &mut batch),
                Some(question) = self.questions.recv(), if takes_errands => {
                    self.run_errand(&mut gate, question, &mut batch, &mut inquirers);
                }
                () = &mut spacing, if lingers => {}
                Some(job) = jobs.next() => self.links.apply(gate.finish(job)),
                _ = leaders.wait_for(|now| now.as_ref() != Some(leader)) => return "the leader has changed".into(),
                (outcome, mut askers) = &mut in_flight => {
                    let outputs = match outcome {
                        Ok(Ok(outputs)) => outputs,
                        Ok(Err(why)) => return why.to_string(),
                        Err(_) => return "no majority has been reached in time".into(),
                    };
                    for (at, applied) in outputs.into_iter().enumerate() {
                        if let Some(asker) = askers.remove(&at) {
                            reply(asker, &applied.outcome);
                        }
                        self.links.apply(group.read(|state| gate.applied(self.root.now(), &state.0, applied)));
                    }
                    *self.office.traffic.lock() = gate.traffic();
                }
            }
        }
    }

    fn run_errand(&mut self, gate: &mut Gate, question: Question, batch: &mut Batch, inquirers: &mut Inquirers) {
        match postcard::from_bytes(&question.body) {
            Ok(Errand::Commit(command @ (Command::Admin { .. } | Command::Alarms(_)))) => {
                batch.askers.insert(batch.commands.len(), question.reply);
                batch.commands.push(command);
            }
            Ok(Errand::Inquire(inquiry)) => {
                match self.root.group.read(|s| gate.inquire(self.root.now(), &s.0, &inquiry)) {
                    Ok((case, effects)) => {
                        inquirers.insert(case, question.reply);
                        self.links.apply(effects);
                    }
                    Err(error) => reply(question.reply, &Err::<Findings, _>(error)),
                }
            }
            _ => {}
        }
    }

    /// Takes the chunks that are already waiting together, so that the gate can decode them side by side.
    fn take_arrivals(&mut self, gate: &mut Gate, first: Arrival, batch: &mut Batch) {
        let (mut next, mut chunks) = (Some(first), Vec::new());
        while let Some(Arrival::Received(conn, bytes)) = next.take_if(|it| matches!(it, Arrival::Received(..))) {
            chunks.push((conn, bytes));
            if chunks.len() < CHUNKS_AT_ONCE {
                next = self.links.next().now_or_never();
            }
        }
        let (commands, effects) = gate.receive(&chunks);
        // Waiting bytes always win against the links' own tick, and pulses go out only on ticks.
        let tick = (effects.wake_at <= clock::now().mono).then_some(Arrival::Tick);
        batch.commands.extend(commands);
        self.links.apply(effects);
        next.iter().chain(&tick).for_each(|arrival| self.step(gate, arrival, batch));
    }

    fn step(&mut self, gate: &mut Gate, arrival: &Arrival, batch: &mut Batch) {
        let (commands, effects) = self.root.group.read(|state| gate.step(self.root.now(), &state.0, arrival.event()));
        batch.commands.extend(commands);
        self.links.apply(effects);
    }
}

#[derive(Default)]
struct Batch {
    commands: Vec<Command>,
    /// Who waits for the outcome of a command, by its place. Operators' changes are slow, so a batch takes one.
    askers: BTreeMap<usize, oneshot::Sender<Bytes>>,
}

impl Batch {
    fn can_wait(&self) -> bool {
        self.has_room() && self.commands.iter().all(Command::is_routine)
    }

    fn has_room(&self) -> bool {
        self.commands.iter().map(Command::weight).sum::<usize>() < MOST_WAITING
    }
}

/// Inquiries that are out with the depots, by the gate's number for them.
type Inquirers = BTreeMap<u64, oneshot::Sender<Bytes>>;

/// The asker may have given up.
fn reply(asker: oneshot::Sender<Bytes>, answer: &impl Serialize) {
    asker.send(postcard::to_stdvec(answer).expect("plain data").into()).ok();
}
