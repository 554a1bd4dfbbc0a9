//! What a root does while it leads: it runs a [`Sequencer`], and proposes the commands that come out of it.
//!
//! It has one batch of commands in flight at a time, which keeps them in order. What arrives meanwhile is the next
//! batch, so batches grow with the load.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{Fuse, FusedFuture};
use parking_lot::Mutex;
use serde::Serialize;
use tiertrack_group::{Leader, Question};
use tiertrack_protocol::history::Revocations;
use tiertrack_protocol::{Traffic, Tuning};
use tiertrack_query::Time;
use tiertrack_root::Timekeeper;
use tiertrack_root::{Change, Command, LeaderClock, Sequencer};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::Root;
use super::handle::{LeaderRequest, blocking};
use super::leaders::Leaders;
use crate::clock;
use crate::http::hash_token;

/// Commands in one entry. Nothing can read the state while an entry is applied.
const MOST_IN_BATCH: usize = 64;
/// Operators' changes that may wait their turn.
const MOST_CHANGES: usize = 64;
/// Routine reports are proposed no more often than this. Each entry costs a sync on every root, and snapshots are counted
/// in entries, so one for each of 400 reports a second would mean a snapshot every ten seconds.
const ROUTINE_SPACING: Duration = Duration::from_millis(25);
/// A leader that cannot commit for this long starts again. The slowest command takes a second or two.
const COMMIT_PATIENCE: Duration = Duration::from_secs(10);
const BARRIER_PATIENCE: Duration = Duration::from_secs(1);
const SHORTEST_TOKEN: usize = 16;

/// What the hubs' port and the leader show to each other, and to the rest of the process.
pub(super) struct SharedStatus {
    /// Zero, which no sequencer has, while there is none.
    epoch: Mutex<u64>,
    /// Names this root's links to hubs.
    pub id: AtomicU64,
    pub traffic: Mutex<Traffic>,
    pub leaders: Arc<Mutex<Leaders>>,
}

impl SharedStatus {
    pub fn new() -> SharedStatus {
        SharedStatus {
            epoch: Mutex::new(0),
            id: AtomicU64::new(rand::random()),
            traffic: Mutex::default(),
            leaders: Arc::default(),
        }
    }

    /// The leader's clocks, for a read barrier to carry back.
    pub fn stamp(&self, wall: &Mutex<Timekeeper>) -> Vec<u8> {
        let now = clock::now();
        let clock = LeaderClock { epoch: *self.epoch.lock(), mono: now.mono };
        let earlier = self.leaders.lock().at(std::time::Instant::now());
        postcard::to_stdvec(&(clock, wall.lock().told(now), earlier)).expect("numbers can be serialised")
    }
}

/// What to found the network with, if it falls to this root.
#[derive(Clone)]
pub(super) struct Founding {
    pub fleet: PathBuf,
    pub token_file: PathBuf,
    pub tuning: Tuning,
}

impl Founding {
    /// It takes seconds for a large fleet.
    fn commands(&self, revoked: &Revocations, time: impl FnOnce() -> Time) -> anyhow::Result<Vec<Command>> {
        let path = self.token_file.display();
        let token = std::fs::read_to_string(&self.token_file).with_context(|| format!("cannot read {path}"))?;
        ensure!(token.trim().len() >= SHORTEST_TOKEN, "the token in {path} needs {SHORTEST_TOKEN} characters or more");
        let admin = hash_token(token.trim());
        ensure!(!revoked.tokens.contains(&admin), "the token in --token-file has been revoked; put a new one there");
        let catalog = {
            let folder = tiertrack_query::Founding::read(&self.fleet)?;
            folder.warnings().iter().for_each(|warning| tracing::warn!("{warning}"));
            Box::new(folder.catalog)
        };
        tiertrack_root::State::check_founding(&catalog)?;
        Ok(Command::Found { catalog, tuning: self.tuning, admin, time: time() }.founding_parts())
    }
}

/// A command, and who waits for its outcome.
type Proposal = (Command, Option<oneshot::Sender<Bytes>>);

pub(super) struct Leadership {
    pub root: Root,
    pub questions: mpsc::Receiver<Question>,
    pub shared_status: Arc<SharedStatus>,
    pub founding: Option<Founding>,
}

impl Leadership {
    /// Ends only if the network must be founded and cannot be.
    pub async fn run(mut self) -> anyhow::Result<()> {
        loop {
            let leader = self.follow().await;
            if !self.root.read(|state| state.is_founded()).await {
                let founding = self.founding.clone().context("the network is new: give --fleet and --token-file")?;
                let (revoked, root) = (self.root.history.revocations().await, self.root.clone());
                let parts = blocking(move || founding.commands(&revoked, || root.now().wall.to_time())).await;
                for part in parts.context("cannot found the network")? {
                    // Whether it worked shows on the next turn.
                    if !matches!(timeout(COMMIT_PATIENCE, self.root.group.propose(&leader, &[part])).await, Ok(Ok(_))) {
                        break;
                    }
                }
                continue;
            }
            tracing::info!(term = leader.term, "leading");
            let why = self.lead(&leader).await;
            tracing::warn!("no longer leading: {why}");
            *self.shared_status.epoch.lock() = 0;
        }
    }

    /// Waits until this root is the confirmed leader, with every earlier entry applied.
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

    /// Runs a sequencer until this root is deposed or a proposal fails, and says which.
    async fn lead(&mut self, leader: &Leader) -> String {
        let (root, group) = (self.root.clone(), self.root.group.clone());
        let (epoch, own) = (rand::random_range(1..=u64::MAX), self.shared_status.id.load(Ordering::Relaxed));
        let mut sequencer = self
            .root
            .read(move |state| Sequencer::with_timekeeper(epoch, own, clock::now(), state, &mut root.clock.lock()))
            .await;
        *self.shared_status.epoch.lock() = epoch;

        let (mut queue, mut changes) = (VecDeque::<Proposal>::new(), VecDeque::<Proposal>::new());
        let commit = async |batch: Vec<Proposal>| {
            let (commands, askers): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
            (timeout(COMMIT_PATIENCE, group.propose(leader, &commands)).await, askers)
        };
        let (mut in_flight, mut leaders, mut proposed_at) = (pin!(Fuse::terminated()), group.leader(), Instant::now());
        loop {
            while let Ok(question) = self.questions.try_recv() {
                self.hear(&mut sequencer, question, &mut queue, &mut changes);
            }
            queue.extend(sequencer.consult(clock::now(), &mut self.root.clock.lock()).map(|command| (command, None)));
            let now = self.root.now();
            if sequencer.due_at() <= now.mono {
                queue.extend(sequencer.tick(now).into_iter().map(|command| (command, None)));
            }
            // Operators' changes are slow, so they are taken one at a time.
            if in_flight.is_terminated() && queue.iter().all(|it| it.1.is_none()) {
                queue.extend(changes.pop_front());
            }
            let mut wait = (sequencer.due_at() - now.mono).to_std();
            if in_flight.is_terminated() && !queue.is_empty() {
                let rest = ROUTINE_SPACING.saturating_sub(proposed_at.elapsed());
                if rest.is_zero() || queue.len() >= MOST_IN_BATCH || !queue.iter().all(|it| it.0.is_routine()) {
                    in_flight.set(commit(queue.drain(..queue.len().min(MOST_IN_BATCH)).collect()).fuse());
                    proposed_at = Instant::now();
                } else {
                    wait = wait.min(rest);
                }
            }
            tokio::select! {
                Some(question) = self.questions.recv() => self.hear(&mut sequencer, question, &mut queue, &mut changes),
                () = sleep(wait) => {}
                _ = leaders.wait_for(|now| now.as_ref() != Some(leader)) => return "the leader has changed".into(),
                (outcome, askers) = &mut in_flight => {
                    let outputs = match outcome {
                        Ok(Ok(outputs)) => outputs,
                        Ok(Err(why)) => return why.to_string(),
                        Err(_) => return "no majority has been reached in time".into(),
                    };
                    for (applied, asker) in outputs.into_iter().zip(askers) {
                        sequencer.applied(&applied);
                        // So a clock that has been accepted is in use before its operator hears that.
                        queue.extend(sequencer.consult(clock::now(), &mut self.root.clock.lock()).map(|command| (command, None)));
                        asker.into_iter().for_each(|asker| reply(asker, &applied.outcome));
                    }
                }
            }
        }
    }

    /// A question that is dropped tells its asker to try again.
    fn hear(
        &self,
        sequencer: &mut Sequencer,
        question: Question,
        queue: &mut VecDeque<Proposal>,
        changes: &mut VecDeque<Proposal>,
    ) {
        match postcard::from_bytes(&question.body) {
            Ok(LeaderRequest::Forward(forward)) => {
                let (commands, receipt) = sequencer.take(self.root.now(), forward);
                queue.extend(commands.into_iter().map(|command| (command, None)));
                reply(question.reply, &receipt);
            }
            Ok(LeaderRequest::Commit(command @ Command::Vetted { .. })) if changes.len() < MOST_CHANGES => {
                changes.push_back((command, Some(question.reply)));
            }
            // No token asks for this, but a root's own record.
            Ok(LeaderRequest::Commit(command @ Command::Admin { change: Change::RevokeAgain(_), .. })) => {
                queue.push_back((command, Some(question.reply)));
            }
            Ok(LeaderRequest::Commit(
                command @ (Command::Alarms(_)
                | Command::Registry(_)
                | Command::Delivered(_)
                | Command::HistoryOf(..)
                | Command::HistoryShown { .. }),
            )) => queue.push_back((command, Some(question.reply))),
            _ => {}
        }
    }
}

/// The asker may have given up.
fn reply(asker: oneshot::Sender<Bytes>, answer: &impl Serialize) {
    asker.send(postcard::to_stdvec(answer).expect("plain data").into()).ok();
}
