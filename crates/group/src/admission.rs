//! What a member must establish at start before it may take part. The rollback marker judges its disk:
//!
//! - **Intact:** an ordinary restart, which Raft already handles.
//! - **New or wiped:** it has a new id, so it has no vote until `roster` gives it one. A group is
//!   founded only by the first name, and only if every named member says that it is new.
//! - **Old:** it stays silent until it finds a leader that a majority confirms without it. Then it
//!   sets its data aside and joins as if wiped.
//! - **Unproven:** it may have forgotten a vote or an entry that others relied on. It stays silent
//!   until it has a [`Floor`]: the vote and last entry of such a leader or, when there is none because
//!   all restarted together, the highest of *every* other member's. Whatever was decided is on a
//!   majority, so if only a minority has forgotten, it is at or below the floor. The member then
//!   helps no leader or candidate below the floor, and does not stand until its own log has reached it.
//!
//! A member that was restored from a backup is a group by itself, and needs nobody's vote. So until a majority of the
//! names has joined it, it keeps making sure that the others do not still have the old group.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::task::spawn_blocking;

use crate::data_dir::{FOLDER, LOG, SNAPSHOT, SetAside, Store, set_aside};
use crate::log::Log;
use crate::peers::PATIENCE;
use crate::replica::Replica;
use crate::rollback_marker::{self, Disk, RollbackMarker};
use crate::shared::{Running, Shared};
use crate::snapshot::sync_parent;
use crate::types::{Id, Member};
use crate::wire::{DiskReport, Floor, Reply, Request};
use crate::{Error, Machine, Unavailable, barrier};

const RETRY: Duration = Duration::from_millis(100);

/// Returns once this member may start Raft.
pub(crate) async fn admit<M: Machine>(shared: &Arc<Shared<M>>) -> Result<(Store, Replica<M>, Floor), Error> {
    loop {
        let (store, replica) = match open(shared).await {
            Err(error @ Error::Damaged { .. }) if !shared.config.peers.is_empty() => {
                set_aside(&shared.config.data, &error.to_string())?;
                open(shared).await?
            }
            opened => opened?,
        };
        *shared.set_aside.lock() = SetAside::find(&shared.config.data);
        *shared.store.lock() = Some(store.clone());
        *shared.last_refusal.lock() = match store.disk {
            Disk::New | Disk::Intact => Unavailable::Joining,
            Disk::Wiped | Disk::Old => Unavailable::DataLost,
            Disk::Unproven => Unavailable::Unproven,
        };
        if let Some(floor) = find_floor(shared, &store).await {
            return Ok((store, replica, floor));
        }
        store.log.close().await;
        set_aside(&shared.config.data, "it may be older than it once was")?;
    }
}

async fn open<M: Machine>(shared: &Arc<Shared<M>>) -> Result<(Store, Replica<M>), Error> {
    let folder = shared.config.data.join(FOLDER);
    let (shared, path) = (shared.clone(), folder.clone());
    let opened = spawn_blocking(move || {
        let (room, health) = (&shared.room, &shared.health);
        room.wait_for(|| fs::create_dir_all(&folder)).map_err(Error::at(&folder))?;
        let replica = Replica::open(folder.join(SNAPSHOT), shared.machine.clone(), room.clone(), health.clone())?;
        let proven = Arc::new(AtomicBool::new(false));
        let rollback_marker = RollbackMarker::new(shared.config.rollback_marker.clone(), proven.clone());
        let log = Log::open(&folder.join(LOG), rollback_marker, room.clone(), health.clone())?;
        if log.purged() > replica.applied() {
            let why = "it is missing, or older than the start of the log".into();
            return Err(Error::Damaged { path: folder.join(SNAPSHOT), why });
        }
        folder.join(LOG).ancestors().take(3).try_for_each(sync_parent).map_err(Error::at(&folder))?;
        let disk = match (shared.config.trust_disk, log.writes_at_open()) {
            (true, 0) => Disk::New,
            (true, _) => Disk::Intact,
            (false, writes) => rollback_marker::judge(&shared.config.rollback_marker, log.id(), writes)?,
        };
        Ok((Store { log, disk, proven }, replica))
    });
    // redb can panic on a file that was copied while it was being written.
    opened.await.unwrap_or_else(|panic| Err(Error::Damaged { path, why: panic.to_string() }))
}

/// `None` if the data must be given up.
async fn find_floor<M: Machine>(shared: &Shared<M>, store: &Store) -> Option<Floor> {
    if !matches!(store.disk, Disk::Old | Disk::Unproven) {
        return Some(Floor::default());
    }
    loop {
        let heard = ask_about_disks(shared).await;
        if let Some((ids, floor)) = heard.values().find_map(|peer| Some((peer.leads.as_ref()?, peer.floor))) {
            return (store.disk == Disk::Unproven && ids.contains(&store.log.id())).then_some(floor);
        }
        let peers = shared.config.peers.len();
        let forgetful = heard.values().filter(|peer| matches!(peer.disk, Disk::Wiped | Disk::Old)).count();
        if store.disk == Disk::Unproven && heard.len() == peers && forgetful <= peers / 2 {
            let floors = || heard.values().filter(|peer| peer.disk != Disk::Old).map(|peer| peer.floor);
            let vote = floors().filter_map(|floor| floor.vote).max_by_key(|vote| vote.leader_id);
            return Some(Floor { vote, last: floors().filter_map(|floor| floor.last).max() });
        }
        tokio::time::sleep(RETRY).await;
    }
}

/// Returns once a majority that does not include the stopped member `id` has confirmed a leader of its group. That leader
/// has applied every entry that was committed before.
pub(crate) async fn await_leader_elsewhere<M: Machine>(shared: &Shared<M>, id: Id) {
    while !ask_about_disks(shared).await.values().filter_map(|peer| peer.leads.as_ref()).any(|ids| ids.contains(&id)) {
        tokio::time::sleep(RETRY).await;
    }
}

/// Whether other members have a group of their own that works, or could. Only a group that has a minority of the names asks.
pub(crate) async fn has_rival<M: Machine>(shared: &Shared<M>, running: &Running<M>) -> bool {
    let is_majority = |count: usize| 2 * count > shared.config.peers.len() + 1;
    if is_majority(running.membership().voter_ids().count()) {
        return false;
    }
    let heard = ask_about_disks(shared).await;
    // Read afterwards, since one that was joining may have been written to meanwhile.
    let ours = running.membership();
    let holds_other_data =
        |peer: &&DiskReport| matches!(peer.disk, Disk::Intact | Disk::Unproven) && ours.get_node(&peer.id).is_none();
    heard.values().filter_map(|peer| peer.leads.as_ref()).any(|ids| !ids.contains(running.raft.node_id()))
        || is_majority(heard.values().filter(holds_other_data).count())
}

/// Asks every named member, but waits for no more once a leader has answered.
async fn ask_about_disks<M: Machine>(shared: &Shared<M>) -> BTreeMap<String, DiskReport> {
    let ask =
        |peer: Member| async move { (shared.peers.call(&peer, &Request::DescribeDisk, PATIENCE).await, peer.name) };
    let mut replies: FuturesUnordered<_> = shared.peers.named().map(ask).collect();
    let mut heard = BTreeMap::new();
    while let Some((reply, name)) = replies.next().await {
        if let Ok(Reply::DiskReport(report)) = reply {
            let leads = report.leads.is_some();
            heard.insert(name, report);
            if leads {
                break;
            }
        }
    }
    heard
}

pub(crate) async fn describe_disk<M: Machine>(shared: &Shared<M>) -> Result<DiskReport, Unavailable> {
    let Store { log, disk, .. } = shared.store.lock().clone().ok_or(Unavailable::Joining)?;
    let mut leads = None;
    if let Ok(running) = shared.running()
        && barrier::read_index(shared, log.id()).await.is_ok()
    {
        leads = Some(running.membership().nodes().map(|(id, _)| *id).collect());
    }
    let floor = Floor { vote: log.vote(), last: log.last() };
    // A disk that started empty stops being so once it is written to.
    let disk = if matches!(disk, Disk::New | Disk::Wiped) && floor.vote.is_some() { Disk::Intact } else { disk };
    Ok(DiskReport { id: log.id(), disk, floor, leads })
}

/// Founds the group, if it falls to this member and every member is new.
pub(crate) async fn found<M: Machine>(shared: &Shared<M>, running: &Running<M>) {
    let config = &shared.config;
    let first = config.peers.keys().all(|peer| *peer > config.name);
    if !first || !describe_disk(shared).await.is_ok_and(|own| own.disk == Disk::New) {
        return;
    }
    let heard = ask_about_disks(shared).await;
    if heard.len() < config.peers.len() || heard.values().any(|peer| peer.disk != Disk::New) {
        return;
    }
    let names = heard.into_iter().map(|(name, peer)| (peer.id, name));
    let names = names.chain([(*running.raft.node_id(), config.name.clone())]);
    let members: BTreeMap<Id, Member> = names.map(|(id, name)| (id, Member { name, address: None })).collect();
    tracing::info!("founding a group of {}", members.len());
    if let Err(error) = running.raft.initialize(members).await {
        tracing::warn!("the group was not founded: {error}");
    }
}
