//! What a member does about a [`Fault`], once it has stopped voting and answering.
//!
//! The remedy is always a fresh process, with or without the data, so that nothing derived from a bad state outlives it.
//! Data is given up only when the fault is known to be this member's own. An entry that no member can apply must not
//! make them all discard their disks.

use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, future};

use crate::admission::{self, FOLDER};
use crate::group::Shared;
use crate::health::Fault;
use crate::snapshot::sync_parent;
use crate::types::{Id, LogId};
use crate::{Error, Machine};

/// The last data that was set aside. Only one is kept.
const SET_ASIDE: &str = "group.old";
/// A sentence for the operator, kept with that data. No decision rests on it.
const REASON: &str = "reason.txt";
/// How long a member reports that it set its data aside. Rebuilding may take only a second, and the disk needs looking at.
const REPORTED_FOR: Duration = Duration::from_secs(60);

/// How this run of the member began.
#[derive(Clone, Copy)]
pub(crate) struct Start {
    pub id: Id,
    pub last_entry: Option<LogId>,
}

/// Gives the error that ends this run, or waits for an operator if no restart could help.
pub(crate) async fn recover<M: Machine>(shared: &Shared<M>, fault: Fault, start: Option<Start>) -> Error {
    tracing::error!("this member has stopped voting and answering: {fault}");
    match (&fault, start) {
        (Fault::Outvoted(_), _) => {}
        // Replaying has failed too, so the fault was not in memory alone.
        (Fault::CannotApply(entry), Some(start)) if Some(*entry) <= start.last_entry => {
            tracing::error!("its data will be kept unless the other members show that the entry can be applied");
            admission::await_leader_elsewhere(shared, start.id).await;
        }
        (Fault::CannotApply(_) | Fault::DamagedLog(_), _) => return Error::Restart(fault.to_string()),
        (Fault::DamagedAtStart(_), _) => {
            tracing::error!("there is no other member to rebuild from, so it must be restored from a backup");
            future::pending().await
        }
    }
    match set_aside(&shared.config.data, &fault.to_string()) {
        Ok(()) => Error::Restart(fault.to_string()),
        Err(error) => error,
    }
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
