//! A member's data directory: what is in it, setting it aside, and making one from a backup.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use openraft::storage::RaftLogStorage;
use openraft::vote::RaftLeaderId;

use crate::Error;
use crate::health::Health;
use crate::log::Log;
use crate::rollback_marker::{Disk, RollbackMarker};
use crate::room::Room;
use crate::snapshot::{Snapshots, sync_parent};
use crate::types::{Id, LogId, Member, Membership, Meta, Vote};

pub(crate) const FOLDER: &str = "group";
pub(crate) const LOG: &str = "log.redb";
pub(crate) const SNAPSHOT: &str = "snapshot";
/// The last data that was set aside. Only one is kept.
const SET_ASIDE: &str = "group.old";
/// A sentence for the operator, kept with that data. No decision rests on it.
const REASON: &str = "reason.txt";
/// How long a member reports that it set its data aside. Rebuilding may take only a second, and the disk needs looking at.
const REPORTED_FOR: Duration = Duration::from_secs(60);

/// The opened data directory.
#[derive(Clone)]
pub(crate) struct Store {
    pub log: Log,
    pub disk: Disk,
    /// Set once the log has reached its floor.
    pub proven: Arc<AtomicBool>,
    /// The ids of every membership that it held when it was opened.
    pub kin: BTreeSet<Id>,
}

pub(crate) fn set_aside(data: &Path, why: &str) -> Result<(), Error> {
    let aside = data.join(SET_ASIDE);
    tracing::error!("moving this member's data to {} and joining afresh, because {why}", aside.display());
    if aside.exists() {
        fs::remove_dir_all(&aside).map_err(Error::at(&aside))?;
    }
    fs::rename(data.join(FOLDER), &aside).and_then(|()| sync_parent(&aside)).map_err(Error::at(&aside))?;
    if let Err(error) = fs::write(aside.join(REASON), why) {
        tracing::warn!("cannot note the reason in {}: {error}", aside.display());
    }
    Ok(())
}

/// Why data was set aside a moment ago, by this process or the one before it.
pub(crate) struct SetAside {
    why: String,
    found: Instant,
}

impl SetAside {
    pub fn find(data: &Path) -> Option<Self> {
        let path = data.join(SET_ASIDE).join(REASON);
        let age = fs::metadata(&path).ok()?.modified().ok()?.elapsed().unwrap_or_default();
        let why = String::from_utf8_lossy(&fs::read(path).ok()?).into_owned();
        (age < REPORTED_FOR).then(|| Self { why, found: Instant::now() })
    }

    pub fn report(&self) -> Option<String> {
        (self.found.elapsed() < REPORTED_FOR).then(|| format!("it set its data aside, because {}", self.why))
    }
}

/// Makes `data` the only member of a new group that holds `state`, a [`Machine`](crate::Machine)'s snapshot.
/// The members that it is then started with join it, from empty disks.
pub async fn restore(name: &str, data: &Path, rollback_marker: &Path, state: &[u8]) -> Result<(), Error> {
    let folder = data.join(FOLDER);
    if folder.try_exists().map_err(Error::at(&folder))? {
        return Err(Error::Occupied(folder));
    }
    fs::create_dir_all(&folder).map_err(Error::at(&folder))?;
    // Somebody is waiting at a terminal, so a full disk is an error.
    let room = Room::default();
    room.give_up();
    let rollback_marker = RollbackMarker::for_restore(rollback_marker.into());
    let mut log = Log::open(&folder.join(LOG), rollback_marker, room.clone(), Health::default())?;
    let id = log.id();
    let vote = Vote::new(1, id);
    let last = LogId::new(vote.leader_id.to_committed(), 1);
    let members = BTreeMap::from([(id, Member { name: name.into(), address: None })]);
    let meta = Meta { last_log_id: Some(last), last_membership: Membership::new(Some(last), members.into()) };
    Snapshots::open(folder.join(SNAPSHOT), room)?.0.save(&meta, state).map_err(Error::at(&folder))?;
    log.purge(last).await.map_err(Error::at(&folder))?;
    log.save_vote(&vote).await.map_err(Error::at(&folder))?;
    log.close().await;
    sync_parent(&folder).map_err(Error::at(&folder))
}
