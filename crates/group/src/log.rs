//! The Raft log and vote: read from memory, and made durable in redb by a thread of their own.
//!
//! Snapshots keep the log short, so all of it fits in memory. Changes reach the thread in order,
//! and it commits whatever has queued in one transaction. So a slow disk delays acknowledgements but
//! not heartbeats, and a crash loses only a suffix of changes that nobody had been told were durable.
//!
//! redb checks its pages' checksums when the file is opened, but not when it copies a page in order to change it. A page
//! that was damaged in between would get a fresh checksum. So each row also ends in a CRC-32 of its own.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::fs::File;
use std::io;
use std::ops::RangeBounds;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Instant, SystemTime};

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogState, RaftLogReader};
use parking_lot::{Mutex, RwLock};
use redb::backends::FileBackend;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use crate::Error;
use crate::health::{Fault, Health};
use crate::pace::Pace;
use crate::pledge::Pledge;
use crate::rewrite::rewrite;
use crate::rollback_marker::RollbackMarker;
use crate::room::Room;
use crate::types::{Entry, Id, LogId, Types, Vote, decode, encode};

/// Entries mean what the machine makes of them, so this rises when that changes too. Replayed by another machine, they
/// could lead to a state that was never served.
pub(crate) const VERSION: u64 = 16;
const CHECKSUMS_SINCE: u64 = 11;
const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
/// One row: the format's version, and the `Header`.
const HEADER: TableDefinition<u64, &[u8]> = TableDefinition::new("header");
/// Changes waiting for the disk. When it is full, Raft waits.
const QUEUE: usize = 256;
/// A message to a follower stops growing at this size.
const MESSAGE_BYTES: usize = 1 << 20;
/// Nothing is read back while running, so redb needs little cache.
const CACHE_BYTES: usize = 4 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Header {
    pub version: u64,
    pub id: Id,
    /// Transactions committed so far, for the rollback marker.
    pub writes: u64,
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
    /// See `conversion`. Earlier formats ended before it.
    #[serde(deserialize_with = "unless_ended")]
    pub floor: Option<LogId>,
    /// When this disk was begun, by its machine's clock.
    #[serde(deserialize_with = "unless_ended")]
    pub begun: Option<SystemTime>,
    /// One that may still be held. It is here so that the rollback marker counts it among the writes.
    #[serde(deserialize_with = "unless_ended")]
    pub pledge: Option<Pledge>,
}

fn unless_ended<'de, D: serde::Deserializer<'de>, T: Deserialize<'de>>(from: D) -> Result<Option<T>, D::Error> {
    Ok(Option::deserialize(from).unwrap_or_default())
}

pub(crate) struct Memory {
    pub header: Header,
    pub entries: BTreeMap<u64, Entry>,
}

enum Change {
    Append(Vec<Entry>, IOFlushed<Types>),
    Vote(Vote, oneshot::Sender<()>),
    TruncateFrom(u64, oneshot::Sender<()>),
    Purge(LogId),
    Pledge(Option<Pledge>, oneshot::Sender<()>),
    Close(oneshot::Sender<()>),
}

#[derive(Clone)]
pub(crate) struct Log {
    memory: Arc<RwLock<Memory>>,
    disk: mpsc::Sender<Change>,
    pace: Arc<Mutex<Pace>>,
}

impl Log {
    /// Opens the log, or makes an empty one with a new id. Blocks.
    pub fn open(path: &Path, rollback_marker: RollbackMarker, room: Room, health: Health) -> Result<Self, Error> {
        let occupant = room.enter().map_err(Error::at(path))?;
        let is_new = !room.wait_for(|| path.try_exists().map_err(Error::at(path)))?;
        // Half of a new file would pass for a damaged log.
        let discard = |_: &Error| drop(is_new.then(|| std::fs::remove_file(path)));
        let (database, memory) = room.wait_for(|| load(path, VERSION).inspect_err(discard))?;
        room.wait_for(|| make_durable(path).map_err(plain).map_err(Error::reading(path)))?;
        let (disk, changes) = mpsc::channel(QUEUE);
        let pace = Arc::<Mutex<Pace>>::default();
        let (database, header) = (Some(database), memory.header.clone());
        let writer = Writer { path: path.into(), database, header, rollback_marker, pace: pace.clone() };
        std::thread::Builder::new()
            .name("raft-log".into())
            .spawn(|| {
                writer.run(changes, room, health);
                drop(occupant);
            })
            .map_err(Error::at(path))?;
        Ok(Self { memory: Arc::new(RwLock::new(memory)), disk, pace })
    }

    pub fn id(&self) -> Id {
        self.memory.read().header.id
    }

    pub fn begun(&self) -> Option<SystemTime> {
        self.memory.read().header.begun
    }

    pub fn writes_at_open(&self) -> u64 {
        self.memory.read().header.writes
    }

    pub fn pledge_at_open(&self) -> Option<Pledge> {
        self.memory.read().header.pledge.clone()
    }

    pub async fn save_pledge(&self, pledge: Option<Pledge>) -> io::Result<()> {
        self.commit(|done| Change::Pledge(pledge, done)).await
    }

    pub fn vote(&self) -> Option<Vote> {
        self.memory.read().header.vote
    }

    pub fn floor(&self) -> Option<LogId> {
        self.memory.read().header.floor
    }

    pub fn purged(&self) -> Option<LogId> {
        self.memory.read().header.purged
    }

    pub fn last(&self) -> Option<LogId> {
        let memory = self.memory.read();
        memory.entries.values().next_back().map(|entry| entry.log_id).or(memory.header.purged)
    }

    pub fn entries(&self) -> Vec<Entry> {
        self.memory.read().entries.values().cloned().collect()
    }

    /// The ids of every membership among its entries.
    pub fn members(&self) -> Vec<Id> {
        let memory = self.memory.read();
        let memberships = memory.entries.values().filter_map(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => Some(membership),
            _ => None,
        });
        memberships.flat_map(|membership| membership.nodes().map(|(id, _)| *id)).collect()
    }

    pub fn is_calm(&self) -> bool {
        self.pace.lock().is_calm(Instant::now())
    }

    /// Returns once the file is released. Later changes fail.
    pub async fn close(&self) {
        let (done, closed) = oneshot::channel();
        if self.submit(Change::Close(done)).await.is_ok() {
            closed.await.ok();
        }
    }

    /// Returns once the change is durable.
    async fn commit(&self, change: impl FnOnce(oneshot::Sender<()>) -> Change) -> io::Result<()> {
        let (done, saved) = oneshot::channel();
        self.submit(change(done)).await?;
        saved.await.map_err(|_| writer_stopped())
    }

    async fn submit(&self, change: Change) -> io::Result<()> {
        self.disk.send(change).await.map_err(|_| writer_stopped())
    }
}

fn writer_stopped() -> io::Error {
    io::Error::other("the log can no longer be written")
}

fn settings() -> redb::Builder {
    let mut builder = Database::builder();
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
    builder
}

/// Call once the database is open and idle, so that its lock keeps others out. The last to have it may have failed to sync it.
fn make_durable(path: &Path) -> Result<(), redb::Error> {
    Ok(rewrite(&FileBackend::new(File::options().read(true).write(true).open(path)?))?)
}

/// Keeps the kind of an I/O error, by which a full disk is known. This program always uses redb in the same way, so any
/// complaint about the file's contents means damage.
fn plain(error: redb::Error) -> io::Error {
    match error {
        redb::Error::Io(error) => error,
        error @ (redb::Error::DatabaseAlreadyOpen | redb::Error::LockProtocolMismatch | redb::Error::PreviousIo) => {
            io::Error::other(error)
        }
        error => io::Error::new(io::ErrorKind::InvalidData, error),
    }
}

fn to_row(value: &impl Serialize) -> Vec<u8> {
    let mut row = encode(value);
    row.extend(crc32fast::hash(&row).to_le_bytes());
    row
}

fn from_row<T: DeserializeOwned>(row: &[u8]) -> io::Result<T> {
    match row.split_last_chunk() {
        Some((value, checksum)) if crc32fast::hash(value) == u32::from_le_bytes(*checksum) => decode(value),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "a row's checksum does not match")),
    }
}

/// Writes a new log, durably.
pub(crate) fn create(path: &Path, Memory { header, entries }: &Memory) -> io::Result<()> {
    let write = || -> Result<(), redb::Error> {
        let database = settings().create(path)?;
        let transaction = database.begin_write()?;
        transaction.open_table(HEADER)?.insert(header.version, to_row(header).as_slice())?;
        for (index, entry) in entries {
            transaction.open_table(ENTRIES)?.insert(index, to_row(entry).as_slice())?;
        }
        Ok(transaction.commit()?)
    };
    write().map_err(plain)
}

/// Reads a log of any format from `oldest` on. Its rows are laid out alike in all that have checksums.
pub(crate) fn load(path: &Path, oldest: u64) -> Result<(Database, Memory), Error> {
    let damaged = |why: String| Error::Damaged { path: path.into(), why };
    let read = || -> Result<_, redb::Error> {
        let database = settings().create(path)?;
        let transaction = database.begin_write()?;
        transaction.open_table(ENTRIES)?;
        let mut table = transaction.open_table(HEADER)?;
        let found = table.first()?.map(|(version, header)| (version.value(), header.value().to_vec()));
        let fresh = || {
            (
                VERSION,
                to_row(&Header {
                    version: VERSION,
                    id: rand::random(),
                    writes: 0,
                    vote: None,
                    purged: None,
                    floor: None,
                    begun: Some(SystemTime::now()),
                    pledge: None,
                }),
            )
        };
        let (version, header) = found.unwrap_or_else(fresh);
        table.insert(version, header.as_slice())?;
        drop(table);
        transaction.commit()?;
        let mut entries = Vec::new();
        for row in database.begin_read()?.open_table(ENTRIES)?.iter()? {
            entries.push(row.map(|(index, entry)| (index.value(), entry.value().to_vec()))?);
        }
        Ok((database, version, header, entries))
    };
    let (database, version, header, rows) = read().map_err(plain).map_err(Error::reading(path))?;
    let header = from_row::<Header>(&header);
    // Earlier formats had no checksums of their own. The version is a key, which no row's checksum covers.
    if header
        .as_ref()
        .map_or(version < CHECKSUMS_SINCE, |it| it.version == version && !(oldest..=VERSION).contains(&version))
    {
        return Err(Error::Version { path: path.into(), found: version, supported: VERSION });
    }
    let header = header.map_err(Error::reading(path))?;
    if version != header.version {
        return Err(damaged("its header is misplaced".into()));
    }
    let mut entries = BTreeMap::new();
    let first = header.purged.map(|purged| purged.index + 1).or(rows.first().map(|row| row.0)).unwrap_or(0);
    for (expected, (index, row)) in (first..).zip(rows) {
        let entry: Entry = from_row(&row).map_err(|error| damaged(format!("at entry {index}, {error}")))?;
        if index != expected || entry.log_id.index != expected {
            return Err(damaged(format!("entry {expected} is missing")));
        }
        entries.insert(index, entry);
    }
    Ok((database, Memory { header, entries }))
}

struct Writer {
    path: PathBuf,
    /// `None` after a failed write, since redb must then be opened again.
    database: Option<Database>,
    header: Header,
    rollback_marker: RollbackMarker,
    pace: Arc<Mutex<Pace>>,
}

impl Writer {
    fn run(mut self, mut queue: mpsc::Receiver<Change>, room: Room, health: Health) {
        let mut changes = Vec::new();
        while queue.blocking_recv_many(&mut changes, QUEUE) > 0 {
            self.pace.lock().begin(Instant::now());
            // redb trusts the pages that it reads back, and may panic on a damaged one.
            let commit = || self.commit(&changes).map_err(|error| Error::reading(&self.path)(plain(error)));
            let written = catch_unwind(AssertUnwindSafe(|| room.wait_for(commit)))
                .unwrap_or_else(|_| Err(Error::Damaged { path: self.path.clone(), why: "redb panicked".into() }));
            if let Err(error @ Error::Damaged { .. }) = &written {
                health.fail(Fault::DamagedLog(error.to_string()));
            }
            let written = written.map_err(|error| error.to_string());
            self.pace.lock().end(Instant::now());
            for change in changes.drain(..) {
                match change {
                    Change::Append(_, flushed) => flushed.io_completed(written.clone().map_err(io::Error::other)),
                    Change::Vote(_, done) | Change::TruncateFrom(_, done) | Change::Pledge(_, done)
                        if written.is_ok() =>
                    {
                        done.send(()).ok();
                    }
                    Change::Close(done) => {
                        drop(self);
                        return done.send(()).unwrap_or_default();
                    }
                    _ => {}
                }
            }
            if let Err(error) = written {
                return tracing::error!("cannot write the Raft log: {error}");
            }
        }
    }

    /// May be repeated after a failure: the same changes leave the same log, whether or not the first try got through.
    fn commit(&mut self, changes: &[Change]) -> Result<(), redb::Error> {
        if let [Change::Close(_)] = changes {
            return Ok(());
        }
        let database = match self.database.take() {
            Some(database) => database,
            None => {
                let database = settings().open(&self.path)?;
                make_durable(&self.path)?;
                database
            }
        };
        let transaction = database.begin_write()?;
        let mut table = transaction.open_table(ENTRIES)?;
        for change in changes {
            match change {
                Change::Append(entries, _) => {
                    for entry in entries {
                        table.insert(entry.log_id.index, to_row(entry).as_slice())?;
                    }
                }
                Change::Vote(vote, _) => self.header.vote = Some(*vote),
                Change::TruncateFrom(index, _) => table.retain_in(*index.., |_, _| false)?,
                Change::Purge(last) => {
                    self.header.purged = Some(*last);
                    table.retain_in(..=last.index, |_, _| false)?;
                }
                Change::Pledge(pledge, _) => self.header.pledge.clone_from(pledge),
                Change::Close(_) => break,
            }
        }
        drop(table);
        self.header.writes += 1;
        transaction.open_table(HEADER)?.insert(VERSION, to_row(&self.header).as_slice())?;
        transaction.commit()?;
        self.database = Some(database);
        Ok(self.rollback_marker.note(self.header.id, self.header.writes)?)
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        Ok(self.memory.read().entries.range(range).map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut entries = self.try_get_log_entries(start..end).await?;
        let mut bytes = 0;
        entries.retain(|entry| {
            let room = bytes < MESSAGE_BYTES;
            if let EntryPayload::Normal(batch) = &entry.payload {
                bytes += batch.0.len();
            }
            room
        });
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.vote())
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        Ok(LogState { last_purged_log_id: self.purged(), last_log_id: self.last() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.commit(|done| Change::Vote(*vote, done)).await?;
        self.memory.write().header.vote = Some(*vote);
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let entries: Vec<Entry> = entries.into_iter().collect();
        self.memory.write().entries.extend(entries.iter().map(|entry| (entry.log_id.index, entry.clone())));
        self.submit(Change::Append(entries, flushed)).await
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        let from = last.map_or(0, |last| last.index + 1);
        self.memory.write().entries.split_off(&from);
        // The leader's snapshot may be saved next, by another thread. A crash must not leave these entries to follow it.
        self.commit(|done| Change::TruncateFrom(from, done)).await
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        {
            let mut memory = self.memory.write();
            memory.header.purged = Some(last);
            memory.entries = memory.entries.split_off(&(last.index + 1));
        }
        self.submit(Change::Purge(last)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// redb's own header decides how the rest is read, and random flips seldom land in it.
    const HEADER_BYTES: usize = 320;

    #[tokio::test]
    async fn a_truncation_is_durable_when_it_returns() {
        let dir = tempfile::tempdir().unwrap();
        let (path, crashed) = (dir.path().join("log"), dir.path().join("crashed"));
        let rollback_marker = RollbackMarker::new(dir.path().join("witness"), Arc::default());
        let mut log = Log::open(&path, rollback_marker, Room::default(), Health::default()).unwrap();
        // The first write to the marker fails, and that holds up the log's thread for a second.
        std::os::unix::fs::symlink("/dev/full", dir.path().join("witness.new")).unwrap();
        let entry = Entry { log_id: LogId::new(Vote::new(1, 7).leader_id, 0), payload: EntryPayload::Blank };
        log.append([entry], IOFlushed::noop()).await.unwrap();
        while dir.path().join("witness.new").is_symlink() {
            tokio::task::yield_now().await;
        }
        log.truncate_after(None).await.unwrap();
        std::fs::copy(&path, &crashed).unwrap();
        assert!(load(&crashed, VERSION).unwrap().1.entries.is_empty());
    }

    #[tokio::test]
    async fn a_flip_in_the_head_of_the_file_is_harmless_or_damage_or_loses_a_write_that_the_rollback_marker_counted() {
        let dir = tempfile::tempdir().unwrap();
        let (path, rollback_marker) =
            (dir.path().join("log"), RollbackMarker::new(dir.path().join("witness"), Arc::default()));
        let mut log = Log::open(&path, rollback_marker, Room::default(), Health::default()).unwrap();
        for term in 1..=3 {
            log.save_vote(&Vote::new(term, 7)).await.unwrap();
        }
        let crashed = std::fs::read(&path).unwrap();
        log.close().await;
        for image in [std::fs::read(&path).unwrap(), crashed] {
            for bit in 0..8 * HEADER_BYTES {
                let mut damaged = image.clone();
                damaged[bit / 8] ^= 1 << (bit % 8);
                std::fs::write(&path, damaged).unwrap();
                match load(&path, VERSION).map(|(_, memory)| memory.header) {
                    Ok(header) => assert!(header.writes < 3 || header.vote == log.vote(), "bit {bit}"),
                    Err(error) => assert!(matches!(error, Error::Damaged { .. }), "bit {bit}: {error}"),
                }
            }
        }
    }
}
