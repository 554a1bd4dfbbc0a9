//! Converts the data of an earlier release, by one member alone.
//!
//! Old entries cannot be replayed, so the machine makes a new state of a snapshot and the entries after it. Members differ
//! in both, and so in what they make. Raft chooses among them. Each member's new log holds just its own state, as an entry
//! that has not been committed, with an id that is ordered as its old last entry was. So whoever is elected had every entry
//! that was ever committed, and its state replaces the others'. Members can be converted one at a time, or never.
//!
//! A member that drops its own entry for the leader's must not vote for a worse one meanwhile, so the entry's id is its floor.

use std::path::Path;
use std::{fs, io};

use openraft::EntryPayload;
use openraft::vote::RaftLeaderId;

use crate::Error;
use crate::data_dir::{FOLDER, LOG, SNAPSHOT};
use crate::log::{self, Header, Memory};
use crate::snapshot::{self, sync_parent};
use crate::stopped;
use crate::types::{Batch, Entry, LogId, Vote};
use crate::wire::MAX_STATE;

const DRAFT: &str = "group.draft";
/// A draft that is whole.
const CONVERTED: &str = "group.converted";
/// The old data, which is never read again.
const OLDER: &str = "group.older";
/// A conversion begins a span of this many terms, so that every later entry is above every member's converted one.
const TERMS: u64 = 1 << 32;

/// What a member of an earlier release held.
pub struct Older {
    /// That of its log.
    pub version: u64,
    pub snapshot: Option<Vec<u8>>,
    /// The entries of commands that follow it, as that release encoded them. There are none after a clean stop of 0.6.0 or later.
    pub entries: Vec<Vec<u8>>,
}

/// Converts a stopped member's data if it is of an earlier release, and says whether it was. It may be interrupted anywhere,
/// and called again. `make` does what [`Machine::convert`](crate::Machine::convert) does. Blocks.
pub fn convert(data: &Path, make: impl FnOnce(Older) -> io::Result<Vec<u8>>) -> Result<bool, Error> {
    let (folder, draft) = (data.join(FOLDER), data.join(DRAFT));
    if finish(data)? {
        return Ok(true);
    }
    if !folder.join(LOG).try_exists().map_err(Error::at(&folder))? {
        return Ok(false);
    }
    let (_lock, old) = match log::load(&folder.join(LOG), 0) {
        Err(Error::Version { found, supported, .. }) if found < supported => {
            return Err(unconvertible(&folder, "take a backup with that release, and give it to `tiertrack migrate`"));
        }
        loaded => loaded?,
    };
    if old.header.version == log::VERSION {
        return Ok(false);
    }
    tracing::info!("converting the data of an earlier release in {}", folder.display());
    let new = converted(&folder, old, make)?;
    let write = || {
        remove(&draft)?;
        fs::create_dir(&draft)?;
        log::create(&draft.join(LOG), &new)?;
        sync_parent(&draft.join(LOG))?;
        fs::rename(&draft, data.join(CONVERTED))?;
        sync_parent(&folder)
    };
    write().inspect_err(|_| drop(remove(&draft))).map_err(Error::at(&draft))?;
    finish(data)
}

/// Puts data that has been converted in its place, and says whether there was any.
pub(crate) fn finish(data: &Path) -> Result<bool, Error> {
    let (folder, converted, older) = (data.join(FOLDER), data.join(CONVERTED), data.join(OLDER));
    if !converted.try_exists().map_err(Error::at(&converted))? {
        return Ok(false);
    }
    let swap = || {
        if folder.try_exists()? {
            remove(&older)?;
            fs::rename(&folder, &older)?;
        }
        fs::rename(&converted, &folder)?;
        sync_parent(&folder)
    };
    swap().map_err(Error::at(&folder))?;
    Ok(true)
}

fn unconvertible(folder: &Path, why: impl ToString) -> Error {
    Error::Unconvertible { path: folder.into(), why: why.to_string() }
}

fn remove(folder: &Path) -> io::Result<()> {
    if folder.try_exists()? { fs::remove_dir_all(folder) } else { Ok(()) }
}

fn converted(
    folder: &Path,
    Memory { header, entries }: Memory,
    make: impl FnOnce(Older) -> io::Result<Vec<u8>>,
) -> Result<Memory, Error> {
    let path = folder.join(SNAPSHOT);
    let (meta, snapshot) = snapshot::read_if_any(&path)?.unzip();
    let meta = meta.unwrap_or_default();
    if header.purged > meta.last_log_id {
        return Err(Error::Damaged { path, why: "it is missing, or older than the start of the log".into() });
    }
    let mut older = Older { version: header.version, snapshot, entries: Vec::new() };
    let (mut last, mut membership) = (meta.last_log_id, meta.last_membership.membership().clone());
    for entry in entries.into_values().filter(|it| Some(it.log_id.index) > meta.last_log_id.map(|it| it.index)) {
        last = Some(entry.log_id);
        match entry.payload {
            EntryPayload::Membership(newer) => membership = newer,
            EntryPayload::Normal(batch) if batch != Batch::COMPARE => older.entries.push(batch.0.into()),
            _ => {}
        }
    }
    if let Some(state) = stopped::load(folder, last) {
        (older.snapshot, older.entries) = (Some(state), Vec::new());
    }
    let state = make(older).map_err(|why| unconvertible(folder, why))?;
    let mut header = Header { version: log::VERSION, purged: None, ..header };
    let Some(last) = last else { return Ok(Memory { header, entries: Default::default() }) };
    if state.len() > MAX_STATE {
        return Err(unconvertible(folder, "its state is over 1 GiB, so take a backup, and migrate that"));
    }

    let rank = membership.nodes().position(|(&id, _)| id == header.id).map_or(0, |place| place as u64 + 1);
    let author = Vote::new(last.leader_id.term, place_of(last, rank)).leader_id.to_committed();
    let entries = [
        Entry { log_id: LogId::new(Vote::new(0, 0).leader_id.to_committed(), 0), payload: EntryPayload::Blank },
        Entry { log_id: LogId::new(author, 1), payload: EntryPayload::Membership(membership) },
        Entry { log_id: LogId::new(author, 2), payload: EntryPayload::Normal(Batch::of_state(&state)) },
    ];
    header.floor = Some(entries[2].log_id);
    header.vote = Some(Vote::new((last.leader_id.term / TERMS + 1) * TERMS, 0));
    Ok(Memory { header, entries: (0..).zip(entries).collect() })
}

/// Within a term, entries are ordered by their leader's random id, and then by index. `rank` tells apart members whose logs
/// ended alike, since their states may still differ.
fn place_of(last: LogId, rank: u64) -> u64 {
    (last.leader_id.node_id >> 44 << 44) | (last.index << 4) | rank
}
