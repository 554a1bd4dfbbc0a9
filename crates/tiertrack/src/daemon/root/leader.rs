//! What a root does while it leads: it runs a [`Sequencer`], and proposes the commands that come out of it.
//!
//! It has one batch of commands in flight at a time, which keeps them in order. What arrives meanwhile is the next
//! batch, so batches grow with the load. A [`Shipper`] makes them, and holds each until the vault has it.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Fuse, FusedFuture};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use parking_lot::Mutex;
use serde::Serialize;
use tiertrack_group::{Leader, Question};
use tiertrack_protocol::Traffic;
use tiertrack_root::vault::Shipper;
use tiertrack_root::{Change, Command, LeaderClock, Sequencer, Timekeeper};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use super::Root;
use super::handle::LeaderRequest;
use super::leaders::Leaders;
use super::succession::Succession;
use crate::clock;

/// Operators' changes that may wait their turn.
const MOST_CHANGES: usize = 64;
/// A leader that cannot commit for this long starts again. The slowest command takes a second or two.
pub(super) const COMMIT_PATIENCE: Duration = Duration::from_secs(10);
const BARRIER_PATIENCE: Duration = Duration::from_secs(1);

/// What the hubs' port and the leader show to each other, and to the rest of the process.
pub(super) struct SharedStatus {
    /// Zero, which no sequencer has, while there is none.
    epoch: Mutex<u64>,
    /// Names this root's links to hubs.
    pub id: AtomicU64,
    pub traffic: Mutex<Traffic>,
    pub leaders: Arc<Mutex<Leaders>>,
    /// Why no root may answer if this one is elected: the vault may have a later state, or there is none yet. Any leader ends that.
    pub not_leading_yet: Mutex<Option<String>>,
    /// Whether any root has led since this one started.
    has_had_a_leader: AtomicBool,
}

impl SharedStatus {
    pub fn new(vault: Option<&tiertrack_archive::Location>) -> SharedStatus {
        SharedStatus {
            not_leading_yet: Mutex::new(vault.map(|at| format!("reading the vault at {at}"))),
            has_had_a_leader: AtomicBool::new(false),
            epoch: Mutex::new(0),
            id: AtomicU64::new(rand::random()),
            traffic: Mutex::default(),
            leaders: Arc::default(),
        }
    }

    pub fn note_a_leader(&self) {
        self.has_had_a_leader.store(true, Ordering::Relaxed);
        *self.not_leading_yet.lock() = None;
    }

    pub fn has_had_a_leader(&self) -> bool {
        self.has_had_a_leader.load(Ordering::Relaxed)
    }

    pub fn is_leading(&self) -> bool {
        *self.epoch.lock() != 0
    }

    /// The leader's clocks, and `not_leading_yet`, for a read barrier to carry back.
    pub fn stamp(&self, wall: &Mutex<Timekeeper>) -> Vec<u8> {
        let now = clock::now();
        let clock = LeaderClock { epoch: *self.epoch.lock(), mono: now.mono };
        let earlier = self.leaders.lock().at(std::time::Instant::now());
        let stamp = (clock, wall.lock().told(now), earlier, self.not_leading_yet.lock().clone());
        postcard::to_stdvec(&stamp).expect("plain data can be serialised")
    }
}

/// Who waits for a command's outcome.
type Asker = oneshot::Sender<Bytes>;
type Proposal = (Command, Option<Asker>);

pub(super) struct Leadership {
    pub root: Root,
    pub questions: mpsc::Receiver<Question>,
    pub shared_status: Arc<SharedStatus>,
    pub succession: Succession,
}

impl Leadership {
    /// Ends only if the network must be founded and cannot be.
    pub async fn run(mut self) -> anyhow::Result<()> {
        loop {
            let leader = self.follow().await;
            if !self.succession.take_over(&self.root, &leader, &self.shared_status).await? {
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
        let begin = move |state: &_| {
            let now = clock::now();
            (Sequencer::with_timekeeper(epoch, own, now, state, &mut root.clock.lock()), Shipper::new(now.mono, state))
        };
        let (mut sequencer, mut queue) = self.root.read(begin).await;
        *self.shared_status.epoch.lock() = epoch;

        let (mut changes, mut requests) = (VecDeque::<Proposal>::new(), FuturesUnordered::new());
        let commit = async |batch: Vec<Proposal>| {
            let (commands, askers): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
            (timeout(COMMIT_PATIENCE, group.propose(leader, &commands)).await, askers)
        };
        let (succession, doubter) = (self.succession.clone(), self.root.clone());
        let mut word_from_the_vault = pin!(succession.await_word_from_the_vault(&doubter));
        let (mut in_flight, mut leaders) = (pin!(Fuse::terminated()), group.leader());
        loop {
            while let Ok(question) = self.questions.try_recv() {
                self.hear(&mut sequencer, question, &mut queue, &mut changes);
            }
            // A write that has landed is not late, however late this task is.
            while let Some(Some((ticket, answer))) = requests.next().now_or_never() {
                queue.replied(clock::now().mono, ticket, answer);
            }
            queue.extend(sequencer.consult(clock::now(), &mut self.root.clock.lock()));
            let now = self.root.now();
            if sequencer.due_at() <= now.mono {
                queue.extend(sequencer.tick(now));
            }
            // Operators' changes are slow, so they are taken one at a time.
            if in_flight.is_terminated()
                && queue.held().all(|it| it.1.is_none())
                && let Some((change, asker)) = changes.pop_front()
            {
                queue.push(change, asker);
            }
            if in_flight.is_terminated()
                && let Some(batch) = queue.take_batch(now.mono)
            {
                in_flight.set(commit(batch).fuse());
            }
            for (ticket, request) in queue.requests(now.mono) {
                let vault = self.succession.vault.as_ref().expect("a reign without a vault ships nothing");
                requests.push(vault.serve(&self.root, request).map(move |answer| (ticket, answer)));
            }
            tokio::select! {
                Some(question) = self.questions.recv() => self.hear(&mut sequencer, question, &mut queue, &mut changes),
                Some((ticket, answer)) = requests.next() => queue.replied(clock::now().mono, ticket, answer),
                () = sleep((sequencer.due_at().min(queue.due_at()).max(now.mono) - now.mono).to_std()) => {}
                _ = leaders.wait_for(|now| now.as_ref() != Some(leader)) => return "the leader has changed".into(),
                () = &mut word_from_the_vault => return "the vault can be read again".into(),
                (outcome, askers) = &mut in_flight => {
                    let outputs = match outcome {
                        Ok(Ok(outputs)) => outputs,
                        Ok(Err(why)) => return why.to_string(),
                        Err(_) => return "no majority has been reached in time".into(),
                    };
                    for (applied, asker) in outputs.into_iter().zip(askers) {
                        sequencer.applied(&applied);
                        queue.applied(&applied);
                        // So a clock that has been accepted is in use before its operator hears that.
                        queue.extend(sequencer.consult(clock::now(), &mut self.root.clock.lock()));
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
        queue: &mut Shipper<Asker>,
        changes: &mut VecDeque<Proposal>,
    ) {
        match postcard::from_bytes(&question.body) {
            Ok(LeaderRequest::Forward(forward)) => {
                let (commands, receipt) = sequencer.take(self.root.now(), forward);
                queue.extend(commands);
                reply(question.reply, &receipt);
            }
            Ok(LeaderRequest::Commit(command @ Command::Vetted { .. })) if changes.len() < MOST_CHANGES => {
                changes.push_back((command, Some(question.reply)));
            }
            // No token asks for this, but a root's own record.
            Ok(LeaderRequest::Commit(command @ Command::Admin { change: Change::RevokeAgain(_), .. })) => {
                queue.push(command, Some(question.reply));
            }
            Ok(LeaderRequest::Commit(
                command @ (Command::Alarms(_)
                | Command::Registry(_)
                | Command::Delivered(_)
                | Command::LongerHistory(_)
                | Command::HistoryShown { .. }),
            )) => queue.push(command, Some(question.reply)),
            _ => {}
        }
    }
}

/// The asker may have given up.
fn reply(asker: Asker, answer: &impl Serialize) {
    asker.send(postcard::to_stdvec(answer).expect("plain data").into()).ok();
}
