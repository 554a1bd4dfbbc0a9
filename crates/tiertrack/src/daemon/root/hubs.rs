//! The hubs' port. Every root runs [`Sessions`] there, and forwards what its hubs say to the leader.
//!
//! This task may block on the state's lock, so the heartbeats that keep this root's links alive are sent by another.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures_util::future::{Fuse, FusedFuture};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tiertrack_protocol::inquiry::{Inquiry, InquiryError, InquiryResult};
use tiertrack_protocol::time;
use tiertrack_protocol::timing::ROOT_TO_LEADER_HEARTBEAT;
use tiertrack_root::{Applied, Forward, Receipt, Sessions, State};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Root;
use super::handle::{LeaderRequest, blocking};
use super::leader::SharedStatus;
use crate::clock;
use crate::daemon::supervisor::Pulse;
use crate::link::{Arrival, Links, Listener};

/// Enough to keep the cores busy, and no more: each may be the last piece of a report that is a hundred times its size.
const CHUNKS_AT_ONCE: usize = 16;
/// Threads that encode configs and syncs. Two cores are left for reports.
const MOST_HELPERS: usize = 6;
/// Batches of joins and renewals being decided. Each mostly waits for a read barrier.
const ENROLMENTS_AT_ONCE: usize = 8;
/// The leader answers as soon as it has queued what was forwarded, so this is time for the largest batch to get there.
const FORWARD_PATIENCE: Duration = Duration::from_secs(3);
/// Of a drill-down's time, this is kept for noticing that the rest is up, and for sending the reply.
const TIME_TO_REPLY: Duration = Duration::from_millis(250);

/// A question for the depots, when its request came, and who is waiting for the answer.
pub(super) type Inquirer = (Inquiry, Instant, oneshot::Sender<Result<InquiryResult, InquiryError>>);

pub(super) struct Hubs {
    pub root: Root,
    pub links: Links,
    pub shared_status: Arc<SharedStatus>,
    pub outputs: mpsc::UnboundedReceiver<Applied>,
    pub inquirers: mpsc::Receiver<Inquirer>,
    /// The answers to this root's heartbeats.
    pub receipts: watch::Receiver<Option<Receipt>>,
}

impl Hubs {
    /// The port is opened only once this root knows the fleet. Until then it would have to hang up on hubs after their
    /// handshakes, of which they can afford only two at a time. A refused dial costs a twentieth as much.
    pub async fn run(mut self, pulse: Pulse, listen: impl FnOnce() -> anyhow::Result<Listener>) -> anyhow::Result<()> {
        let mut listen = Some(listen);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let helpers = cores.saturating_sub(2).clamp(1, MOST_HELPERS);
        let mut sessions = Sessions::new(self.shared_status.id.load(Ordering::Relaxed), clock::now())
            .with_helpers(helpers)
            .with_notary(self.root.registrar.identity.clone());
        let (mut in_flight, mut jobs) = (pin!(Fuse::terminated()), FuturesUnordered::new());
        let mut waiting: BTreeMap<u64, oneshot::Sender<_>> = BTreeMap::new();
        let mut enrolments = JoinSet::new();
        loop {
            pulse.enter("serving hubs, or waiting for a command to be applied");
            if let Some(listen) = listen.take_if(|_| self.read(State::is_founded)) {
                self.links.listen(listen()?);
            }
            while enrolments.len() < ENROLMENTS_AT_ONCE
                && let Some((conn, requests)) = sessions.next_enrolment()
            {
                enrolments.spawn(self.root.clone().enrol_all(requests).map(move |replies| (conn, replies)));
            }
            self.links.apply(sessions.effects());
            self.shared_status.id.store(sessions.id(), Ordering::Relaxed);
            *self.shared_status.traffic.lock() = sessions.traffic();
            jobs.extend(std::iter::from_fn(|| sessions.next_job()).map(|job| blocking(|| job.run())));
            if !waiting.is_empty() {
                for (id, findings) in self.read(|state| sessions.inquiry_results(clock::now(), state)) {
                    // The asker may have given up.
                    waiting.remove(&id).map(|asker| asker.send(Ok(findings)));
                }
            }
            if in_flight.is_terminated()
                && let Some(forward) = sessions.forward(clock::now())
            {
                in_flight.set(send(self.root.clone(), forward).fuse());
            }
            tokio::select! {
                arrival = self.links.next() => self.take_arrivals(&mut sessions, arrival),
                Some(first) = self.outputs.recv() => {
                    let more = std::iter::from_fn(|| self.outputs.try_recv().ok()).take(CHUNKS_AT_ONCE * CHUNKS_AT_ONCE);
                    let (outputs, links) = ([first].into_iter().chain(more), &mut self.links);
                    self.root.group.read(|state| {
                        outputs.for_each(|applied| links.apply(sessions.applied(clock::now(), &state.0, applied)));
                    });
                }
                receipt = &mut in_flight => sessions.forwarded(clock::now(), receipt),
                Ok(()) = self.receipts.changed() => sessions.forwarded(clock::now(), *self.receipts.borrow_and_update()),
                Some(job) = jobs.next() => self.links.apply(sessions.finish(job)),
                Some(Ok((conn, replies))) = enrolments.join_next() => {
                    self.read(|state| sessions.enrolled(clock::now(), state, conn, replies));
                }
                Some((inquiry, since, asker)) = self.inquirers.recv() => {
                    let id = rand::random();
                    let spent = time::Duration::from_millis((since.elapsed() + TIME_TO_REPLY).as_millis() as i64);
                    match self.read(|state| sessions.inquire(clock::now(), state, id, &inquiry, spent)) {
                        Ok(()) => drop(waiting.insert(id, asker)),
                        Err(error) => drop(asker.send(Err(error))),
                    }
                }
            }
        }
    }

    /// Takes the chunks that are already waiting together, so that they can be decoded side by side.
    fn take_arrivals(&mut self, sessions: &mut Sessions, first: Arrival) {
        let (mut next, mut chunks) = (Some(first), Vec::new());
        while let Some(Arrival::Received(conn, bytes)) = next.take_if(|it| matches!(it, Arrival::Received(..))) {
            self.links.ip_bytes_received(conn).into_iter().for_each(|total| sessions.measured(conn, total));
            chunks.push((conn, bytes));
            if chunks.len() < CHUNKS_AT_ONCE {
                next = self.links.next().now_or_never();
            }
        }
        if !chunks.is_empty() && sessions.receive(clock::now(), &chunks) {
            self.read(|state| sessions.answer(clock::now(), state));
        }
        if let Some(arrival) = next {
            let effects = self.read(|state| sessions.step(clock::now(), state, arrival.event()));
            self.links.apply(effects);
        }
    }

    fn read<T>(&self, look: impl FnOnce(&State) -> T) -> T {
        self.root.group.read(|state| look(&state.0))
    }
}

/// Tells the leader that this root is there, for as long as it runs.
pub(super) async fn send_heartbeats(
    root: Root,
    shared_status: Arc<SharedStatus>,
    receipts: watch::Sender<Option<Receipt>>,
) {
    let mut leaders = root.group.leader();
    loop {
        leaders.mark_unchanged();
        let heartbeat = Forward::heartbeat(shared_status.id.load(Ordering::Relaxed));
        let clocks = root.clock.lock().reading(clock::now());
        if let Some(receipt) = send(root.clone(), heartbeat.with_clocks(clocks)).await {
            shared_status.note_a_leader();
            receipts.send_replace(Some(receipt));
        }
        tokio::select! {
            () = sleep(ROOT_TO_LEADER_HEARTBEAT.to_std()) => {}
            Ok(()) = leaders.changed() => {}
        }
    }
}

async fn send(root: Root, forward: Forward) -> Option<Receipt> {
    timeout(FORWARD_PATIENCE, root.ask_leader(&LeaderRequest::Forward(forward))).await.ok()?.ok()
}
