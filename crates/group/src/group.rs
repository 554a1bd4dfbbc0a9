//! The handle to a member, and the task that runs it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::ClientWriteError;
use openraft::impls::ProgressResponder;
use openraft::{RaftMetrics, SnapshotPolicy};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::data_dir::FOLDER;
use crate::health::{Fault, Health};
use crate::log::Log;
use crate::peers::{Peers, patience_for};
use crate::pledge::Pledges;
use crate::rollback_marker::Disk;
use crate::room::Room;
use crate::shared::{Barrier, Leader, Question, Raft, Running, Shared, Start, THINKING, is_settled_voter};
use crate::types::{Batch, Id, LogId, Member, Types};
use crate::wire::{MAX_BATCH, Reply, Request};
use crate::{
    Config, Error, Machine, Stream, Unavailable, admission, barrier, checkup, pairing, recovery, roster, serve, stopped,
};

const HEARTBEAT_MS: u64 = 75;
/// A follower stands after the longest of these (the leader's lease) plus a random one: 0.7 to 0.9 s of
/// silence, or nine heartbeats. Pre-vote makes a follower that was merely slow harmless.
const ELECTION_MS: (u64, u64) = (250, 450);
/// How often a member reconsiders whether it may stand.
const ELECTION_CHECK: Duration = Duration::from_millis(25);
const REPLAY_CHECK: Duration = Duration::from_millis(500);
/// Questions that may wait for the leader. More are told that it is busy.
const QUESTIONS: usize = 64;

/// One member's view of the group, which may be out of date.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Status {
    pub leader: Option<String>,
    pub term: u64,
    pub applied: Option<u64>,
    pub snapshot: Option<u64>,
    pub log_entries: u64,
    pub members: Vec<MemberStatus>,
    /// The member whose pledge this one holds, so that it could vouch for either other after a reboot.
    pub vouches_by: Option<String>,
    #[serde(skip)]
    pub is_pledged: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct MemberStatus {
    pub name: String,
    /// Changes when the member's disk does.
    pub id: String,
    /// A newcomer is one only once the change that gave it the vote is committed to its end.
    pub voter: bool,
    /// The last entry that it holds. Only the leader knows.
    pub matched: Option<u64>,
}

/// A member of a group. Clones share it.
pub struct Group<M: Machine>(Arc<Shared<M>>);

impl<M: Machine> Clone for Group<M> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<M: Machine> Group<M> {
    /// Gives the member, the questions that it gets while it leads, and the future that runs it.
    /// That ends after [`Group::stop`] or with an [`Error`], and has then let go of its files. A disk that is full or fails is waited for.
    pub fn new(config: Config) -> (Self, mpsc::Receiver<Question>, impl Future<Output = Result<(), Error>> + Send) {
        let (config, room, health) = (Arc::new(config), Room::default(), Health::default());
        let (barriers, callers) = mpsc::channel(barrier::WAITING);
        let (questions, asked) = mpsc::channel(QUESTIONS);
        // A new leader must not take a member for well just because it has yet to ask.
        let troubles =
            config.peers.keys().map(|peer| (peer.clone(), Some("it has not been heard from".into()))).collect();
        let pledges = Arc::<Mutex<Pledges>>::default();
        let shared = Arc::new(Shared {
            peers: Peers::new(config.clone(), room.clone(), health.clone(), pledges.clone()),
            pledges,
            room,
            health,
            config,
            machine: Arc::default(),
            store: Mutex::default(),
            leader: watch::Sender::new(None),
            last_refusal: Mutex::new(Unavailable::Joining),
            is_serving: AtomicBool::new(false),
            wanted_comparison: watch::Sender::new(None),
            last_look: Mutex::default(),
            set_aside: Mutex::default(),
            troubles: Mutex::new(troubles),
            running: OnceLock::new(),
            watcher: Arc::default(),
            barriers,
            questions,
            consultant: OnceLock::new(),
            stop: watch::Sender::new(false),
        });
        let group = Self(shared.clone());
        let run = async move {
            let mut stop = shared.stop.subscribe();
            let result = tokio::select! {
                result = take_part(&shared) => result,
                () = barrier::run(&shared, callers) => Ok(()),
                () = checkup::run(&shared) => Ok(()),
                () = shared.health.failed() => Ok(()),
                _ = stop.wait_for(|stop| *stop) => Ok(()),
            };
            if let Err(error @ Error::Damaged { .. }) = &result {
                shared.health.fail(Fault::DamagedAtStart(error.to_string()));
            }
            shared.room.give_up();
            shared.leader.send_replace(None);
            if let Some(running) = shared.running.get() {
                running.raft.shutdown().await.ok();
            }
            let store = shared.store.lock().take();
            if let Some(store) = store {
                if let Some(running) =
                    shared.running.get().filter(|_| result.is_ok() && shared.health.fault().is_none())
                {
                    let applied = running.raft.metrics().borrow_watched().last_applied;
                    let look = shared.last_look.lock().take().zip(applied);
                    save_at_stop::<M>(&shared.config, &store.log, look).await;
                }
                store.log.close().await;
            }
            shared.room.close().await;
            let Some(fault) = shared.health.fault() else { return result };
            tokio::select! {
                biased;
                error = recovery::recover(&shared, fault, shared.running.get().map(|running| running.start)) => Err(error),
                _ = stop.wait_for(|stop| *stop) => Ok(()),
            }
        };
        (group, asked, run)
    }

    /// The output of every command that this member applies, in order, whoever proposed it. A snapshot has none. Call it
    /// once, before the member runs, and keep reading.
    pub fn outputs(&self) -> mpsc::UnboundedReceiver<M::Output> {
        let (watcher, outputs) = mpsc::unbounded_channel();
        assert!(self.0.watcher.set(watcher).is_ok(), "outputs go to one watcher");
        outputs
    }

    pub fn stop(&self) {
        self.0.stop.send_replace(true);
    }

    /// [`Group::stop`], with a look at the last state that was applied, unless the stop is not clean. No other member may be left to
    /// compare it with, so it is made afresh from the disk.
    pub fn stop_and_look(&self, look: impl FnOnce(&M) + Send + 'static) {
        *self.0.last_look.lock() = Some(Box::new(look));
        self.stop();
    }

    /// Answers a stream that the member called `peer` opened, until it ends.
    pub async fn serve(&self, peer: &str, stream: impl Stream) -> std::io::Result<()> {
        serve::serve(&self.0, peer, stream).await
    }

    /// Who leads, as far as this member knows.
    pub fn leader(&self) -> watch::Receiver<Option<Leader>> {
        self.0.leader.subscribe()
    }

    /// Looks at the local machine, which is current only after a [`Group::barrier`]. Applying waits meanwhile.
    pub fn read<T>(&self, look: impl FnOnce(&M) -> T) -> T {
        look(&self.0.machine.read())
    }

    /// [`Group::read`], unless that would wait.
    pub fn try_read<T>(&self, look: impl FnOnce(&M) -> T) -> Option<T> {
        self.0.machine.try_read().map(|machine| look(&machine))
    }

    /// Whether this member has found a fault in itself. If so, whatever it has just read may be wrong.
    pub fn is_faulty(&self) -> bool {
        self.0.health.fault().is_some()
    }

    /// Call after a [`Group::read`] whose result is to outlive this member. Waits until a majority has had the same state since, and fails if
    /// this member is outvoted.
    pub async fn confirmed(&self) -> Result<(), Unavailable> {
        let metrics = self.0.running()?.raft.metrics().borrow_watched().clone();
        let next = metrics.last_applied.map(|at| LogId::new(at.leader_id, metrics.last_log_index.unwrap_or(0) + 1));
        self.0.health.confirmed(next).await
    }

    /// Whether its disk was known, as it was opened, to be no old copy.
    pub fn had_proven_disk(&self) -> bool {
        self.0.store.lock().as_ref().is_some_and(|store| matches!(store.disk, Disk::New | Disk::Intact))
    }

    /// Whether its data has been opened, so that the state is at least that of its last snapshot.
    pub fn is_open(&self) -> bool {
        self.0.store.lock().is_some()
    }

    /// Every member, with the reason if it is not doing its job or has just had to rebuild.
    pub fn troubles(&self) -> BTreeMap<String, Option<String>> {
        self.0.troubles.lock().clone()
    }

    /// Waits until the local machine holds all that any member had applied before this call.
    pub async fn barrier(&self, patience: Duration) -> Result<Barrier, Unavailable> {
        self.0.health.may_take_part()?;
        let (caller, passed) = oneshot::channel();
        self.0.barriers.try_send(caller).map_err(|_| Unavailable::Busy)?;
        timeout(patience, passed).await.ok().and_then(Result::ok).ok_or_else(|| self.0.refusal())
    }

    /// Commits `commands` as one entry, only during this member's time as `leader`, and gives their
    /// outputs. Await each call before the next to keep order, and batch whatever gathers meanwhile.
    pub async fn propose(&self, leader: &Leader, commands: &[M::Command]) -> Result<Vec<M::Output>, Unavailable> {
        let raft = &self.0.running()?.raft;
        let batch = Batch::of(commands);
        if batch.0.len() > MAX_BATCH {
            return Err(Unavailable::TooLarge);
        }
        let reign = crate::types::Vote::new(leader.term, leader.id).leader_id;
        while raft.as_leader().is_ok_and(|now| *now.leader_id() == reign) {
            let (responder, outcome) = ProgressResponder::complete_only();
            raft.write(batch.clone())
                .with_leader(reign)
                .responder(responder)
                .await
                .map_err(|_| Unavailable::Deposed)?;
            match outcome.await {
                Ok(Ok(written)) => {
                    let outputs = written.data.list.and_then(|outputs| outputs.downcast().ok());
                    return Ok(*outputs.expect("a batch gives its machine's outputs"));
                }
                // A leader that has not heard from a majority lately turns writes away unlogged. If
                // it was deposed instead, `with_leader` turns the next try away too.
                Ok(Err(ClientWriteError::ForwardToLeader(_))) => sleep(Duration::from_millis(HEARTBEAT_MS)).await,
                _ => break,
            }
        }
        Err(Unavailable::Deposed)
    }

    /// Puts a [`Question`] to the leader, at most once.
    pub async fn ask(&self, body: Bytes) -> Result<Bytes, Unavailable> {
        let Some(leader) = self.0.leading_member()? else { return self.0.answer(body).await };
        let patience = patience_for(body.len() as u64) + THINKING;
        let (request, mut changes) = (Request::Ask(body), self.leader());
        tokio::select! {
            reply = self.0.peers.call(&leader, &request, patience) => match reply {
                Ok(Reply::Answer(answer)) => Ok(answer),
                Ok(Reply::Refused(why)) => Err(why),
                _ => Err(Unavailable::NoLeader),
            },
            _ = changes.changed() => Err(Unavailable::Deposed),
        }
    }

    /// Puts a [`Question`] to every other member, and waits until each has answered or failed.
    pub async fn consult(&self, body: Bytes) {
        let Ok(running) = self.0.running() else { return };
        let (patience, request) = (patience_for(body.len() as u64) + THINKING, Request::Consult(body));
        let membership = running.membership();
        let others = membership.nodes().filter(|(_, member)| member.name != self.0.config.name);
        join_all(others.map(|(_, member)| self.0.peers.call(member, &request, patience))).await;
    }

    /// What others [`consult`](Group::consult) this member on. One may wait, and more are turned away. Call it once.
    pub fn consultations(&self) -> mpsc::Receiver<Question> {
        let (consultant, questions) = mpsc::channel(1);
        assert!(self.0.consultant.set(consultant).is_ok(), "consultations go to one receiver");
        questions
    }

    pub fn status(&self) -> Status {
        let Ok(running) = self.0.running() else { return Status::default() };
        let metrics = running.raft.metrics().borrow_watched().clone();
        let membership = &metrics.membership_config;
        let describe = |(id, member): (&Id, &Member)| MemberStatus {
            name: member.name.clone(),
            id: format!("{id:016x}"),
            voter: is_settled_voter(&metrics, *id),
            matched: metrics.replication.as_ref().and_then(|matched| Some((*matched.get(id)?)?.index)),
        };
        let mut members: Vec<MemberStatus> = membership.nodes().map(describe).collect();
        members.sort_by(|a, b| a.name.cmp(&b.name));
        let pledges = self.0.pledges.lock();
        Status {
            leader: leader_in(&metrics).map(|leader| leader.name),
            term: metrics.current_term,
            applied: metrics.last_applied.map(|at| at.index),
            snapshot: metrics.snapshot.map(|at| at.index),
            log_entries: metrics.last_log_index.unwrap_or(0).saturating_sub(metrics.purged.map_or(0, |at| at.index)),
            members,
            is_pledged: pledges.own().is_some(),
            vouches_by: pledges.held_from().map(str::to_owned),
        }
    }
}

/// If this fails, a later release replays the log, as after a crash.
async fn save_at_stop<M: Machine>(config: &Config, log: &Log, look: Option<(stopped::Look<M>, LogId)>) {
    let (folder, entries) = (config.data.join(FOLDER), log.entries());
    let saved = spawn_blocking(move || stopped::save::<M>(&folder, entries, look)).await;
    if let Err(error) = saved.unwrap_or_else(|panic| Err(panic.into())) {
        tracing::warn!("cannot save the state for a later release: {error}");
    }
}

async fn take_part<M: Machine>(shared: &Arc<Shared<M>>) -> Result<(), Error> {
    let (store, mut replica, floor) = admission::admit(shared).await?;
    stopped::discard(&shared.config.data.join(FOLDER));
    shared.health.set_has_peers(!shared.config.peers.is_empty());
    shared.pledges.lock().resume(store.log.pledge_at_open());
    replica.watcher = shared.watcher.clone();
    let reached_floor = || store.log.last() >= floor.last;
    store.proven.store(reached_floor(), Ordering::Release);
    let settings = openraft::Config {
        heartbeat_interval: HEARTBEAT_MS,
        election_timeout_min: ELECTION_MS.0,
        election_timeout_max: ELECTION_MS.1,
        enable_pre_vote: Some(true),
        enable_elect: false,
        // A former leader that stood at once would depose its successor.
        enable_leader_restore: Some(false),
        // An unproven member's log may be shorter than the leader remembers. Its floor makes that safe.
        allow_log_reversion: Some(true),
        snapshot_policy: SnapshotPolicy::LogsSinceLast(shared.config.snapshot_every),
        max_in_snapshot_log_to_keep: shared.config.snapshot_every / 2,
        install_snapshot_timeout: 3_600_000,
        backoff: Some("50ms 100ms 100ms 100ms".into()),
        ..Default::default()
    };
    let settings = Arc::new(settings.validate().map_err(Error::stopped)?);
    let (replay, digests) = (replica.replay.clone(), replica.digests.clone());
    let start = Start { id: store.log.id(), last_entry: store.log.last() };
    let raft = Raft::new(store.log.id(), settings, shared.peers.clone(), store.log.clone(), replica);
    let raft = raft.await.map_err(Error::stopped)?;
    // Until Raft has answered once, its metrics show no members, and this one would ask to join whoever leads.
    raft.is_initialized().await.map_err(Error::stopped)?;
    let running = shared.running.get_or_init(|| Running { raft, floor, digests, start });

    let follow = async {
        let (mut metrics, mut room) = (running.raft.metrics(), shared.room.changes());
        loop {
            let leader = {
                let metrics = metrics.borrow_watched();
                metrics.running_state.clone().map_err(Error::stopped)?;
                shared.health.set_has_peers(metrics.membership_config.voter_ids().ne([metrics.id]));
                leader_in(&metrics).filter(|_| shared.room.check().is_ok())
            };
            shared.leader.send_if_modified(|known| std::mem::replace(known, leader.clone()) != leader);
            tokio::select! {
                changed = metrics.changed() => changed.map_err(Error::stopped)?,
                _ = room.changed() => {}
            }
        }
    };
    let permit_elections = async {
        loop {
            let proven = store.proven.fetch_or(reached_floor(), Ordering::AcqRel);
            let is_voter = running.membership().voter_ids().any(|voter| voter == store.log.id());
            if is_voter && admission::has_rival(shared, running).await {
                return shared.health.fail(Fault::Rivalled);
            }
            let may_stand = proven && store.log.is_calm() && shared.room.check().is_ok();
            running.raft.runtime_config().elect(may_stand);
            // Raft ignores this until the leader's lease is over.
            if may_stand && has_just_lost_its_leader(shared) {
                running.raft.trigger().elect(true).await.ok();
            }
            sleep(ELECTION_CHECK).await;
        }
    };
    let limit_replay = async {
        loop {
            sleep(REPLAY_CHECK).await;
            if shared.health.take_suspicion_of_snapshot() || replay.lock().is_too_long() {
                running.raft.trigger().snapshot().await.map_err(Error::stopped)?;
            }
        }
    };
    tokio::select! {
        result = follow => result,
        result = limit_replay => result,
        result = pairing::run(shared, running, &store) => result,
        () = permit_elections => Ok(()),
        () = checkup::call_for_digests(shared, running) => Ok(()),
        () = admission::await_replacement(shared, running) => {
            shared.health.fail(Fault::Replaced);
            Ok(())
        }
        () = roster::run(shared, running) => Ok(()),
    }
}

/// A leader whose process has ended fails a checkup at once, and is not waited for as a silent one is. That holds only until the lease must be
/// over, since each new pre-vote ends the last, and the links may be slow.
fn has_just_lost_its_leader<M: Machine>(shared: &Shared<M>) -> bool {
    let leader = shared.leader.borrow().clone();
    let since = leader.and_then(|leader| shared.pledges.lock().absent_since(&leader.name));
    since.is_some_and(|since| since.elapsed() <= Duration::from_millis(ELECTION_MS.1) + 3 * ELECTION_CHECK)
}

fn leader_in(metrics: &RaftMetrics<Types>) -> Option<Leader> {
    let id = metrics.current_leader?;
    let is_self = id == metrics.id;
    if is_self && !metrics.state.is_leader() {
        return None;
    }
    let name = metrics.membership_config.get_node(&id)?.name.clone();
    Some(Leader { name, term: metrics.current_term, is_self, id })
}
