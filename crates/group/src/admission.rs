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
//!   Of three members, one that holds a [pledge](crate::pledge) has been in every majority, and its floor will do.
//!
//! A member that was restored from a backup is a group by itself, and needs nobody's vote. So until a majority of the
//! names has joined it, it keeps making sure that the others do not still have the old group. Nor does a
//! sound disk give way to it until then.
//!
//! A disk from before a restore is of another group, whose terms and entries mean nothing in this one. It has forgotten
//! all of this group's, just as a wiped one has. Such a disk, and one that the group has replaced, is set aside once a
//! leader with a majority of the names is found to lack its id. If most disks are such, they do not carry on with their group while
//! a member has a later one that a majority had joined. Later goes by when the disks were begun, so a wrong clock can make them wait for nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::task::spawn_blocking;

use crate::data_dir::{FOLDER, LOG, SNAPSHOT, SetAside, Store, set_aside};
use crate::health::Fault;
use crate::log::Log;
use crate::peers::PATIENCE;
use crate::replica::Replica;
use crate::rollback_marker::{self, Disk, RollbackMarker};
use crate::shared::{Running, Shared};
use crate::snapshot::sync_parent;
use crate::types::{Id, Member, Membership};
use crate::wire::{DiskReport, Floor, Reply, Request};
use crate::{Error, Machine, Unavailable, barrier, conversion, pairing};

const RETRY: Duration = Duration::from_millis(100);
/// A leader that has lost its majority takes `PATIENCE` to find that out.
const FOR_A_REPORT: Duration = PATIENCE.saturating_add(Duration::from_millis(500));
/// How often a member that cannot serve asks whether it has been replaced.
const REPLACEMENT_CHECK: Duration = Duration::from_secs(1);

/// Returns once this member may start Raft.
pub(crate) async fn admit<M: Machine>(shared: &Arc<Shared<M>>) -> Result<(Store, Replica<M>, Floor), Error> {
    loop {
        let (store, replica) = match open_or_convert(shared).await {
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
        if let Some((floor, heard)) = find_floor(shared, &store).await {
            // Its disk may have forgotten them.
            for pledge in heard.into_values().filter_map(|peer| peer.holds).filter(|it| it.by == shared.config.name) {
                pairing::end(shared, &pledge, &Membership::default()).await;
            }
            let last = floor.last.max(store.log.floor());
            return Ok((store, replica, Floor { last, ..floor }));
        }
        store.log.close().await;
        set_aside(&shared.config.data, "it may be older than it once was")?;
    }
}

/// Only data that cannot be opened is read a second time, to see whether an earlier release wrote it.
async fn open_or_convert<M: Machine>(shared: &Arc<Shared<M>>) -> Result<(Store, Replica<M>), Error> {
    let error = match open(shared).await {
        Err(error @ (Error::Version { .. } | Error::Io { .. })) => error,
        opened => return opened,
    };
    let converter = shared.clone();
    let convert = move || {
        let _occupant = converter.room.enter().map_err(Error::stopped)?;
        converter.room.wait_for(|| conversion::convert(&converter.config.data, M::convert))
    };
    if spawn_blocking(convert).await.map_err(Error::stopped)?? { open(shared).await } else { Err(error) }
}

/// A large log waits seconds for the disk, and a large state as long for the processors. No log is begun beside a state that cannot be read.
fn side_by_side<R>(
    open_state: impl FnOnce() -> Result<R, Error>,
    (path, open_log): (&Path, impl FnOnce(&Path) -> Result<Log, Error> + Send),
) -> Result<(R, Log), Error> {
    if !path.exists() {
        return Ok((open_state()?, open_log(path)?));
    }
    let (state, log) = std::thread::scope(|scope| {
        let log = scope.spawn(|| open_log(path));
        (open_state(), log.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    });
    if let (Err(_), Ok(log)) = (&state, &log) {
        tokio::runtime::Handle::current().block_on(log.close());
    }
    Ok((state?, log?))
}

async fn open<M: Machine>(shared: &Arc<Shared<M>>) -> Result<(Store, Replica<M>), Error> {
    let folder = shared.config.data.join(FOLDER);
    let (shared, path) = (shared.clone(), folder.clone());
    let opened = spawn_blocking(move || {
        let (room, health) = (&shared.room, &shared.health);
        let _occupant = room.enter().map_err(Error::stopped)?;
        room.wait_for(|| conversion::finish(&shared.config.data))?;
        room.wait_for(|| fs::create_dir_all(&folder).map_err(Error::at(&folder)))?;
        let proven = Arc::new(AtomicBool::new(false));
        let rollback_marker = RollbackMarker::new(shared.config.rollback_marker.clone(), proven.clone());
        let rollback_marker = rollback_marker.synced(shared.config.peers.is_empty());
        let (replica, log) = side_by_side(
            || Replica::open(folder.join(SNAPSHOT), shared.machine.clone(), room.clone(), health.clone()),
            (&folder.join(LOG), |path| Log::open(path, rollback_marker, room.clone(), health.clone())),
        )?;
        if log.purged() > replica.applied() {
            let why = "it is missing, or older than the start of the log".into();
            return Err(Error::Damaged { path: folder.join(SNAPSHOT), why });
        }
        room.wait_for(|| folder.join(LOG).ancestors().take(3).try_for_each(sync_parent).map_err(Error::at(&folder)))?;
        let disk = match (shared.config.trust_disk, log.writes_at_open()) {
            (true, 0) => Disk::New,
            (true, _) => Disk::Intact,
            (false, writes) => {
                room.wait_for(|| rollback_marker::judge(&shared.config.rollback_marker, log.id(), writes))?
            }
        };
        let kin = replica.members().chain(log.members()).collect();
        Ok((Store { log, disk, proven, kin }, replica))
    });
    // redb can panic on a file that was copied while it was being written.
    opened.await.unwrap_or_else(|panic| Err(Error::Damaged { path, why: panic.to_string() }))
}

/// With the reports that it rests on. `None` if the data must be given up.
async fn find_floor<M: Machine>(shared: &Shared<M>, store: &Store) -> Option<(Floor, BTreeMap<String, DiskReport>)> {
    if !matches!(store.disk, Disk::Old | Disk::Unproven) {
        return Some(Default::default());
    }
    loop {
        // An old disk is of no use to any group, so it has nothing to lose to a leader with few votes.
        let is_decisive = |peer: &DiskReport| {
            let has_us = |ids: &Vec<Id>| ids.contains(&store.log.id());
            peer.leads
                .as_ref()
                .is_some_and(|ids| has_us(ids) || is_majority(shared, peer.voters) || store.disk == Disk::Old)
        };
        let heard = ask_about_disks(shared, is_decisive).await;
        if let Some(DiskReport { leads: Some(ids), floor, .. }) = heard.values().find(|peer| is_decisive(peer)) {
            let floor = (store.disk == Disk::Unproven && ids.contains(&store.log.id())).then_some(*floor);
            return floor.map(|floor| (floor, heard));
        }
        let peers = shared.config.peers.len();
        let is_foreign =
            |peer: &DiskReport| !peer.kin.is_empty() && !store.kin.is_empty() && peer.kin.is_disjoint(&store.kin);
        let forgetful = heard.values().filter(|peer| matches!(peer.disk, Disk::Wiped | Disk::Old) || is_foreign(peer));
        let begun = heard
            .values()
            .filter(|peer| !peer.kin.is_disjoint(&store.kin))
            .map(|peer| peer.begun)
            .fold(store.log.begun(), Option::max);
        let is_superseded =
            heard.values().any(|peer| is_foreign(peer) && is_majority(shared, peer.kin.len()) && peer.begun > begun);
        if is_superseded {
            *shared.last_refusal.lock() = Unavailable::DataLost;
        } else if store.disk == Disk::Unproven && heard.len() == peers && forgetful.count() <= peers / 2 {
            let floors =
                || heard.values().filter(|peer| peer.disk != Disk::Old && !is_foreign(peer)).map(|peer| peer.floor);
            let vote = floors().filter_map(|floor| floor.vote).max_by_key(|vote| vote.leader_id);
            let last = floors().filter_map(|floor| floor.last).max();
            return Some((Floor { vote, last }, heard));
        } else if store.disk == Disk::Unproven
            && let Some(DiskReport { holds: Some(pledge), floor, .. }) =
                heard.values().find(|peer| peer.vouches_for.contains(&store.log.id()))
            && pairing::stands(shared, pledge).await
        {
            tracing::info!("{} vouches for this member's disk, by a pledge of {}", pledge.to, pledge.by);
            return Some((*floor, heard));
        }
        tokio::time::sleep(RETRY).await;
    }
}

/// Returns once a majority that does not include the stopped member `id` has confirmed a leader of its group. That leader
/// has applied every entry that was committed before.
pub(crate) async fn await_leader_elsewhere<M: Machine>(shared: &Shared<M>, id: Id) {
    let has_us = |peer: &DiskReport| peer.leads.as_ref().is_some_and(|ids| ids.contains(&id));
    while !ask_about_disks(shared, has_us).await.values().any(has_us) {
        tokio::time::sleep(RETRY).await;
    }
}

/// Returns once the group is known to have gone on without this member, though its own disk says that it belongs.
pub(crate) async fn await_replacement<M: Machine>(shared: &Shared<M>, running: &Running<M>) {
    let id = running.raft.node_id();
    let lacks_us = |peer: &DiskReport| {
        peer.leads.as_ref().is_some_and(|ids| !ids.contains(id)) && is_majority(shared, peer.voters)
    };
    loop {
        tokio::time::sleep(REPLACEMENT_CHECK).await;
        // Read first, since one that is joining may be added meanwhile. One that was restored is left to `has_rival`.
        let ours = running.membership();
        let belongs = ours.get_node(id).is_some() && is_majority(shared, ours.nodes().count());
        if belongs
            && !shared.is_serving.load(Ordering::Relaxed)
            && ask_about_disks(shared, lacks_us).await.values().any(lacks_us)
        {
            return;
        }
    }
}

fn is_majority<M: Machine>(shared: &Shared<M>, count: usize) -> bool {
    2 * count > shared.config.peers.len() + 1
}

/// Whether other members have a group of their own that works, or could. Only a group that has a minority of the names asks.
pub(crate) async fn has_rival<M: Machine>(shared: &Shared<M>, running: &Running<M>) -> bool {
    if is_majority(shared, running.membership().voter_ids().count()) {
        return false;
    }
    let heard = ask_about_disks(shared, |peer| peer.leads.is_some()).await;
    // Read afterwards, since one that was joining may have been written to meanwhile.
    let ours = running.membership();
    let holds_other_data =
        |peer: &&DiskReport| matches!(peer.disk, Disk::Intact | Disk::Unproven) && ours.get_node(&peer.id).is_none();
    heard.values().filter_map(|peer| peer.leads.as_ref()).any(|ids| !ids.contains(running.raft.node_id()))
        || is_majority(shared, heard.values().filter(holds_other_data).count())
}

/// Asks every named member, but waits for no more once one answer `is_enough`.
async fn ask_about_disks<M: Machine>(
    shared: &Shared<M>,
    is_enough: impl Fn(&DiskReport) -> bool,
) -> BTreeMap<String, DiskReport> {
    let ask =
        |peer: Member| async move { (shared.peers.call(&peer, &Request::DescribeDisk, FOR_A_REPORT).await, peer.name) };
    let mut replies: FuturesUnordered<_> = shared.peers.named().map(ask).collect();
    let mut heard = BTreeMap::new();
    while let Some((reply, name)) = replies.next().await {
        if let Ok(Reply::DiskReport(report)) = reply {
            let is_last = is_enough(&report);
            heard.insert(name, report);
            if is_last {
                break;
            }
        }
    }
    heard
}

pub(crate) async fn describe_disk<M: Machine>(shared: &Shared<M>) -> Result<DiskReport, Unavailable> {
    if let Some(Fault::Rivalled) = shared.health.fault() {
        // The others may be waiting to hear from every member, and to them its disk is as good as empty.
        let (floor, kin) = (Floor::default(), BTreeSet::new());
        return Ok(DiskReport {
            id: 0,
            disk: Disk::Wiped,
            floor,
            kin,
            leads: None,
            voters: 0,
            begun: None,
            holds: None,
            vouches_for: Vec::new(),
        });
    }
    let store = shared.store.lock().clone().ok_or(Unavailable::Joining)?;
    let Store { log, disk, mut kin, .. } = store.clone();
    let mut leads = None;
    if let Ok(running) = shared.running()
        && barrier::read_index(shared, log.id()).await.is_ok()
    {
        leads = Some(running.membership().nodes().map(|(id, _)| *id).collect());
    }
    let floor = shared.floor(&log);
    let (holds, is_covered) = shared.pledges.lock().report(floor).unzip();
    let vouches_for = if is_covered == Some(true) { pairing::trio(shared, &store) } else { Vec::new() };
    // A disk that started empty stops being so once it is written to.
    let disk = if matches!(disk, Disk::New | Disk::Wiped) && floor.vote.is_some() { Disk::Intact } else { disk };
    let membership = shared.running.get().map(Running::membership).unwrap_or_default();
    kin.extend(membership.nodes().map(|(id, _)| *id));
    let names: BTreeSet<_> = membership.voter_ids().filter_map(|id| Some(&membership.get_node(&id)?.name)).collect();
    Ok(DiskReport {
        id: log.id(),
        disk,
        floor,
        kin,
        leads,
        voters: names.len(),
        begun: log.begun(),
        holds,
        vouches_for,
    })
}

/// Founds the group, if it falls to this member and every member is new.
pub(crate) async fn found<M: Machine>(shared: &Shared<M>, running: &Running<M>) {
    let config = &shared.config;
    let first = config.peers.keys().all(|peer| *peer > config.name);
    if !first || !describe_disk(shared).await.is_ok_and(|own| own.disk == Disk::New) {
        return;
    }
    let heard = ask_about_disks(shared, |peer| peer.leads.is_some()).await;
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
