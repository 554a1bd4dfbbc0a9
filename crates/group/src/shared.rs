//! What the tasks of one member share. Each task is in a module of its own, and `group` starts them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use openraft::RaftMetrics;
use openraft::async_runtime::WatchReceiver;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;

use crate::data_dir::{SetAside, Store};
use crate::digests::Digests;
use crate::health::Health;
use crate::log::Log;
use crate::peers::Peers;
use crate::pledge::Pledges;
use crate::replica::Replica;
use crate::room::Room;
use crate::types::{Id, LogId, Member, Membership, Types};
use crate::wire::Floor;
use crate::{Config, Machine, Unavailable};

pub(crate) type Raft<M> = openraft::Raft<Types, Replica<M>>;

/// How long the leader may think about a question.
pub(crate) const THINKING: Duration = Duration::from_secs(20);

/// One member's time as leader.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Leader {
    pub name: String,
    pub term: u64,
    pub is_self: bool,
    pub(crate) id: Id,
}

/// What some member passed to [`Group::ask`](crate::Group::ask) or [`Group::consult`](crate::Group::consult).
pub struct Question {
    pub body: Bytes,
    pub reply: oneshot::Sender<Bytes>,
}

/// Proof that the local machine is at least as new as any that was read before the barrier was asked for.
#[derive(Clone, Debug)]
pub struct Barrier {
    /// What the leader's `Config::stamp` gave, at some moment after `asked`.
    pub stamp: Vec<u8>,
    pub asked: Instant,
}

/// How this run of the member began.
#[derive(Clone, Copy)]
pub(crate) struct Start {
    pub id: Id,
    pub last_entry: Option<LogId>,
}

/// What exists only once the member has been admitted and has started Raft.
pub(crate) struct Running<M: Machine> {
    pub raft: Raft<M>,
    pub floor: Floor,
    pub digests: Arc<Mutex<Digests>>,
    pub start: Start,
}

impl<M: Machine> Running<M> {
    pub fn membership(&self) -> Arc<Membership> {
        self.raft.metrics().borrow_watched().membership_config.clone()
    }
}

/// Whether `id` votes, and the change that gave it the vote is known to have ended. A membership is in force once it is
/// logged, but until the last entry of a change is committed, the others may still need a majority of the old ids to elect.
pub(crate) fn is_settled_voter(metrics: &RaftMetrics<Types>, id: Id) -> bool {
    let committed = &metrics.committed_membership_config;
    let is_newcomer =
        committed.get_node(&id).is_some() && committed.get_joint_config().first().is_some_and(|old| !old.contains(&id));
    !is_newcomer && metrics.membership_config.voter_ids().any(|voter| voter == id)
}

pub(crate) struct Shared<M: Machine> {
    pub config: Arc<Config>,
    pub peers: Peers,
    pub pledges: Arc<Mutex<Pledges>>,
    pub room: Room,
    pub health: Health,
    pub machine: Arc<RwLock<M>>,
    pub store: Mutex<Option<Store>>,
    pub leader: watch::Sender<Option<Leader>>,
    /// Why the last attempt to serve failed.
    pub last_refusal: Mutex<Unavailable>,
    /// Whether the last attempt succeeded.
    pub is_serving: AtomicBool,
    /// The last entry after which any member has wanted states to be compared.
    pub wanted_comparison: watch::Sender<Option<LogId>>,
    pub last_look: Mutex<Option<crate::stopped::Look<M>>>,
    pub set_aside: Mutex<Option<SetAside>>,
    /// What the last checkup found, by member.
    pub troubles: Mutex<BTreeMap<String, Option<String>>>,
    pub running: OnceLock<Running<M>>,
    pub watcher: crate::replica::Watcher<M>,
    pub barriers: mpsc::Sender<oneshot::Sender<Barrier>>,
    pub questions: mpsc::Sender<Question>,
    pub consultant: OnceLock<mpsc::Sender<Question>>,
    pub stop: watch::Sender<bool>,
}

impl<M: Machine> Shared<M> {
    pub fn running(&self) -> Result<&Running<M>, Unavailable> {
        self.health.may_take_part().and(self.room.check())?;
        self.running.get().ok_or_else(|| self.refusal())
    }

    /// Why this member cannot serve.
    pub fn refusal(&self) -> Unavailable {
        let awaited = self.pledges.lock().awaited(&self.others()).map(str::to_owned);
        let last = || awaited.map_or_else(|| self.last_refusal.lock().clone(), Unavailable::Pledged);
        self.health.may_answer().and(self.room.check()).err().unwrap_or_else(last)
    }

    /// All that this member has helped to decide, once its disk is proven. That may have forgotten a vote.
    pub fn floor(&self, log: &Log) -> Floor {
        let votes = log.vote().into_iter().chain(self.running.get().and_then(|running| running.floor.vote));
        Floor { vote: votes.max_by_key(|vote| vote.leader_id), last: log.last().max(log.floor()) }
    }

    pub fn others(&self) -> Vec<&str> {
        self.config.peers.keys().map(String::as_str).collect()
    }

    /// What an operator should know about this member, if anything.
    pub fn trouble(&self) -> Option<String> {
        let works = self.is_serving.load(Ordering::Relaxed) && self.running().and(self.health.may_answer()).is_ok();
        let set_aside = self.set_aside.lock().as_ref().and_then(SetAside::report);
        set_aside.or_else(|| (!works).then(|| self.refusal().to_string()))
    }

    /// Who to call for the leader, or `None` if it is this member.
    pub fn leading_member(&self) -> Result<Option<Member>, Unavailable> {
        let membership = self.running()?.membership();
        if membership.log_id().is_none() {
            // It has never heard from a group, so the reason found at start still stands.
            return Err(self.last_refusal.lock().clone());
        }
        let leader = self.leader.borrow().clone().ok_or(Unavailable::NoLeader)?;
        let member = membership.get_node(&leader.id).ok_or(Unavailable::NoLeader)?;
        Ok((!leader.is_self).then(|| member.clone()))
    }

    pub async fn answer(&self, body: Bytes) -> Result<Bytes, Unavailable> {
        if self.leading_member()?.is_some() {
            return Err(Unavailable::Deposed);
        }
        put(&self.questions, body).await
    }

    pub async fn consult(&self, body: Bytes) -> Result<Bytes, Unavailable> {
        put(self.consultant.get().ok_or(Unavailable::Busy)?, body).await
    }
}

async fn put(to: &mpsc::Sender<Question>, body: Bytes) -> Result<Bytes, Unavailable> {
    let (reply, answer) = oneshot::channel();
    to.try_send(Question { body, reply }).map_err(|_| Unavailable::Busy)?;
    timeout(THINKING, answer).await.map_err(|_| Unavailable::Busy)?.map_err(|_| Unavailable::Deposed)
}
