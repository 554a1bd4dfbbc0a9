//! Keeping one voter for each name. A newcomer asks to join, and the leader adds it as a learner.
//! Once it has caught up, one joint change gives it the vote of the id that it replaces.
//!
//! The leader's part is worked out afresh from the membership at every step, so a new leader
//! finishes whatever an old one began.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use openraft::async_runtime::WatchReceiver;
use openraft::{ChangeMembers, Instant, RaftMetrics};
use tokio::time::{sleep, timeout};

use crate::peers::PATIENCE;
use crate::shared::{Running, Shared};
use crate::types::{Id, Member, Types};
use crate::wire::Request;
use crate::{Machine, Unavailable, admission};

const STEP: Duration = Duration::from_millis(100);
/// An id that answered this recently is alive, and keeps its name. Two machines cannot fight over one.
const ALIVE: Duration = Duration::from_secs(1);
/// A learner this close to the commit index will not hold up commits once it votes.
const CAUGHT_UP: u64 = 64;

pub(crate) async fn run<M: Machine>(shared: &Shared<M>, running: &Running<M>) {
    loop {
        let id = *running.raft.node_id();
        if running.raft.is_leader() {
            let change = next_change(&running.raft.metrics().borrow_watched());
            if let Some(change) = change {
                tracing::info!("changing the group: {change:?}");
                if let Ok(Err(error)) = timeout(4 * PATIENCE, running.raft.change_membership(change, false)).await {
                    tracing::debug!("the change must wait: {error}");
                }
            }
        } else if running.membership().get_node(&id).is_none() {
            admission::found(shared, running).await;
            let request = Request::Join { id, address: shared.config.advertise.clone() };
            let peers: Vec<Member> = shared.peers.named().collect();
            join_all(peers.iter().map(|peer| shared.peers.call(peer, &request, PATIENCE))).await;
        }
        sleep(STEP).await;
    }
}

/// The leader's answer to a newcomer.
pub(crate) async fn admit<M: Machine>(shared: &Shared<M>, id: Id, member: Member) -> Result<(), Unavailable> {
    let running = shared.running()?;
    if !running.raft.is_leader() {
        return Err(Unavailable::NoLeader);
    }
    let membership = running.membership();
    if membership.get_node(&id).is_some() {
        return Ok(());
    }
    let holders = membership.nodes().filter(|(_, other)| other.name == member.name);
    let holders: BTreeSet<Id> = holders.map(|(id, _)| *id).collect();
    let taken = {
        let metrics = running.raft.metrics();
        let metrics = metrics.borrow_watched();
        holders
            .iter()
            .any(|holder| *holder == metrics.id || silence(&metrics, *holder).is_some_and(|time| time < ALIVE))
    };
    if taken || (holders.is_empty() && !shared.config.peers.contains_key(&member.name)) {
        return Err(Unavailable::NotMember);
    }
    tracing::info!("{} joins with a new disk", member.name);
    let abandoned = membership.membership().non_write_voter_ids().filter(|learner| holders.contains(learner)).collect();
    let change = vec![ChangeMembers::RemoveNodes(abandoned), ChangeMembers::AddNodes([(id, member)].into())];
    match timeout(PATIENCE, running.raft.change_membership(ChangeMembers::Batch(change), false)).await {
        Ok(Ok(_)) => Ok(()),
        _ => Err(Unavailable::Busy),
    }
}

/// How long ago the leader last heard from `id`.
pub(crate) fn silence(metrics: &RaftMetrics<Types>, id: Id) -> Option<Duration> {
    Some(metrics.heartbeat.as_ref()?.get(&id)?.as_ref()?.elapsed())
}

fn next_change(metrics: &RaftMetrics<Types>) -> Option<ChangeMembers<Id, Member>> {
    let membership = metrics.membership_config.membership();
    if let [_, .., goal] = membership.get_joint_config().as_slice() {
        return Some(ChangeMembers::ReplaceAllVoters(goal.clone()));
    }
    let committed = metrics.last_applied?.index;
    let matched = |id: &Id| *metrics.replication.as_ref()?.get(id)?;
    let learner =
        membership.non_write_voter_ids().find(|id| matched(id).is_some_and(|at| at.index + CAUGHT_UP >= committed))?;
    let name = |id: &Id| membership.get_node(id).map(|member| &member.name);
    let others = membership.voter_ids().filter(|voter| name(voter) != name(&learner));
    Some(ChangeMembers::ReplaceAllVoters(others.chain([learner]).collect()))
}
