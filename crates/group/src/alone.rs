//! Has an earlier release replay its own log, for a member whose entries this release cannot make sense of.
//!
//! That release applies nothing without a majority, and saves its state only after many entries. So it is given a copy of the member's
//! data in which that is the only member, and whose log ends in enough blank entries. It then elects itself, and takes a snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use openraft::{EntryPayload, Membership};

use crate::data_dir::{FOLDER, LOG, SNAPSHOT};
use crate::types::{Entry, LogId, Member};
use crate::{Error, log, snapshot};

/// A copy of a stopped member's data, which is a group by itself.
pub struct LoneCopy {
    folder: PathBuf,
    /// The index of the last entry that the member had.
    last: u64,
}

impl LoneCopy {
    /// Writes it to the data folder `to`, for a member of this name that takes a snapshot after so many entries. Blocks.
    pub fn of(data: &Path, to: &Path, name: &str, snapshot_every: u64) -> Result<LoneCopy, Error> {
        let (from, folder) = (data.join(FOLDER), to.join(FOLDER));
        let (_lock, mut memory) = log::load(&from.join(LOG), 0)?;
        let last = memory.entries.values().next_back().map(|entry| entry.log_id).or(memory.header.purged);
        let last = last.ok_or_else(|| Error::Unconvertible { path: from.clone(), why: "its log is empty".into() })?;
        let (id, member) = (memory.header.id, Member { name: name.into(), ..Member::default() });
        let alone = Membership::new(vec![BTreeSet::from([id])], BTreeMap::from([(id, member)]));
        let first = EntryPayload::Membership(alone.expect("its voter is a member"));
        let payloads = [first].into_iter().chain((0..snapshot_every).map(|_| EntryPayload::Blank));
        for (index, payload) in (last.index + 1..).zip(payloads) {
            memory.entries.insert(index, Entry { log_id: LogId::new(last.leader_id, index), payload });
        }
        let write = || {
            fs::create_dir_all(&folder)?;
            if from.join(SNAPSHOT).try_exists()? {
                fs::copy(from.join(SNAPSHOT), folder.join(SNAPSHOT))?;
            }
            log::create(&folder.join(LOG), &memory)
        };
        write().map_err(Error::at(&folder))?;
        Ok(LoneCopy { folder, last: last.index })
    }

    /// Its snapshot, once that has all of the member's entries. Blocks.
    pub fn state(&self) -> Result<Option<Vec<u8>>, Error> {
        let snapshot = snapshot::read_if_any(&self.folder.join(SNAPSHOT))?;
        Ok(snapshot.filter(|(meta, _)| meta.last_log_id.is_some_and(|it| it.index > self.last)).map(|it| it.1))
    }
}
