//! Linearizable reads from any member, by Raft's ReadIndex. No clock is trusted.
//!
//! The leader notes its commit index, and has a majority confirm that it still leads. A member that
//! has applied up to that index holds everything that any member had applied when it asked. Callers
//! share a round, but only one that began after they all arrived.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use openraft::async_runtime::WatchReceiver;
use openraft::{LinearizerOption, ReadPolicy};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use crate::peers::PATIENCE;
use crate::shared::{Barrier, Shared, is_settled_voter};
use crate::types::Id;
use crate::wire::{Reply, Request};
use crate::{Machine, Unavailable};

/// Callers that may wait for a round. More are told that the member is busy.
pub(crate) const WAITING: usize = 4096;
const RETRY: Duration = Duration::from_millis(25);

/// Runs rounds for as long as anyone waits.
pub(crate) async fn run<M: Machine>(shared: &Shared<M>, mut callers: mpsc::Receiver<oneshot::Sender<Barrier>>) {
    let mut waiting: Vec<oneshot::Sender<Barrier>> = Vec::new();
    let mut leader = shared.leader.subscribe();
    loop {
        waiting.retain(|caller| !caller.is_closed());
        if waiting.is_empty() {
            callers.recv_many(&mut waiting, WAITING).await;
        }
        while waiting.len() < WAITING
            && let Ok(caller) = callers.try_recv()
        {
            waiting.push(caller);
        }
        leader.mark_unchanged();
        tokio::select! {
            outcome = round(shared) => match outcome {
                Ok(barrier) => {
                    shared.is_serving.store(true, Ordering::Relaxed);
                    // The reason to give if the next round hangs.
                    *shared.last_refusal.lock() = Unavailable::NoLeader;
                    waiting.drain(..).for_each(|caller| drop(caller.send(barrier.clone())));
                }
                Err(why) => {
                    shared.is_serving.store(false, Ordering::Relaxed);
                    *shared.last_refusal.lock() = why;
                    sleep(RETRY).await;
                }
            },
            _ = leader.changed() => {}
        }
    }
}

async fn round<M: Machine>(shared: &Shared<M>) -> Result<Barrier, Unavailable> {
    let asked = Instant::now();
    let raft = &shared.running()?.raft;
    let from = *raft.node_id();
    let (index, stamp) = match shared.leading_member()? {
        None => read_index(shared, from).await?,
        Some(leader) => match shared.peers.call(&leader, &Request::ReadIndex { from }, PATIENCE).await {
            Ok(Reply::ReadIndex { index, stamp }) => (index, stamp),
            Ok(Reply::Refused(why)) => return Err(why),
            _ => return Err(Unavailable::NoLeader),
        },
    };
    let wait = raft.wait(Some(PATIENCE));
    wait.applied_index_at_least(Some(index), "read barrier").await.map_err(|_| Unavailable::Behind)?;
    shared.health.may_answer()?;
    Ok(Barrier { stamp, asked })
}

/// The leader's half. An index means nothing outside this group, so only members are given one, and only
/// once their vote is settled: whoever sees a replaced member answer may take the group to be whole again.
pub(crate) async fn read_index<M: Machine>(shared: &Shared<M>, from: Id) -> Result<(u64, Vec<u8>), Unavailable> {
    let running = shared.running()?;
    let policy = LinearizerOption::from(ReadPolicy::ReadIndex).with_wait_timeout(PATIENCE);
    let Ok(Ok(read)) = timeout(PATIENCE, running.raft.ensure_linearizable(policy)).await else {
        return Err(Unavailable::NoLeader);
    };
    let is_settled = is_settled_voter(&running.raft.metrics().borrow_watched(), from);
    if !is_settled || !running.membership().get_joint_config().iter().all(|voters| voters.contains(&from)) {
        return Err(Unavailable::NotMember);
    }
    Ok((read.index(), (shared.config.stamp)()))
}
