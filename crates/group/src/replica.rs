//! The [`Machine`] as openraft drives it. All work on it is done off the async threads.

use std::fs::File;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use parking_lot::{Mutex, RwLock};
use tokio::task::spawn_blocking;

use crate::digests::Digests;
use crate::health::{Fault, Health};
use crate::replay::Replay;
use crate::room::Room;
use crate::snapshot::{self, Snapshots};
use crate::types::{Batch, Contents, Id, LogId, Membership, Meta, Outputs, Snapshot, Types};
use crate::{Error, Machine};

/// Where every output goes, if anyone has asked for them.
pub(crate) type Watcher<M> = Arc<std::sync::OnceLock<tokio::sync::mpsc::UnboundedSender<<M as Machine>::Output>>>;

pub(crate) struct Replica<M: Machine> {
    pub watcher: Watcher<M>,
    machine: Arc<RwLock<M>>,
    applied: Meta,
    snapshots: Arc<Snapshots>,
    pub replay: Arc<Mutex<Replay>>,
    pub digests: Arc<Mutex<Digests>>,
    health: Health,
}

impl<M: Machine> Replica<M> {
    /// Sets `machine` to the snapshot at `path`, or to its default if there is none. Blocks.
    pub fn open(path: std::path::PathBuf, machine: Arc<RwLock<M>>, room: Room, health: Health) -> Result<Self, Error> {
        let (snapshots, state) = Snapshots::open(path, room)?;
        let restored = state.map(|state| M::restore(&state)).transpose().map_err(Error::at(snapshots.path()))?;
        *machine.write() = restored.unwrap_or_default();
        let applied = snapshots.meta().unwrap_or_default();
        Ok(Self {
            watcher: Arc::default(),
            machine,
            applied,
            snapshots: Arc::new(snapshots),
            replay: Arc::default(),
            digests: Arc::default(),
            health,
        })
    }

    pub fn applied(&self) -> Option<LogId> {
        self.applied.last_log_id
    }

    pub fn members(&self) -> impl Iterator<Item = Id> {
        self.applied.last_membership.nodes().map(|(id, _)| *id)
    }

    async fn apply_batch(&self, at: LogId, batch: Batch) -> io::Result<Vec<M::Output>> {
        let (machine, replay, health) = (self.machine.clone(), self.replay.clone(), self.health.clone());
        let watcher = self.watcher.clone();
        spawn_blocking(move || {
            let contents = batch.contents::<M>();
            let mut machine = machine.write();
            let began = Instant::now();
            // The fault is noted before the lock is released, so a reader can tell that the state is half changed.
            let outputs: Vec<_> = guarded(&health, at, || match contents? {
                Contents::Commands(commands) => Ok(commands.into_iter().map(|it| machine.apply(it)).collect()),
                Contents::State(state) => {
                    *machine = state;
                    Ok(Vec::new())
                }
            })?;
            replay.lock().applying += began.elapsed() + machine.take_work_done_ahead();
            if let Some(watcher) = watcher.get() {
                outputs.iter().for_each(|output| drop(watcher.send(output.clone())));
            }
            Ok(outputs)
        })
        .await?
    }

    /// Returns once the state is captured. The digest follows later.
    async fn begin_digest(&self, at: LogId) -> io::Result<()> {
        if !self.digests.lock().begin() {
            return Ok(());
        }
        let (machine, health) = (self.machine.clone(), self.health.clone());
        let capture = move || Ok(Box::new(machine.read().digest()) as Box<dyn FnOnce() -> u64 + Send>);
        let digest = spawn_blocking(move || guarded(&health, at, capture)).await??;
        let (digests, health) = (self.digests.clone(), self.health.clone());
        spawn_blocking(move || guarded(&health, at, || Ok(digest())).map(|digest| digests.lock().end(at, digest)));
        Ok(())
    }
}

/// Does the machine's work for one entry. An error or a panic in it is a fault.
fn guarded<T>(health: &Health, at: LogId, work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let outcome = catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| Err(io::Error::other("it panicked")));
    outcome.inspect_err(|error| {
        tracing::error!("the machine failed at entry {}: {error}", at.index);
        health.fail(Fault::CannotApply(at));
    })
}

impl<M: Machine> RaftStateMachine<Types> for Replica<M> {
    type SnapshotData = File;
    type SnapshotBuilder = Builder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Membership)> {
        Ok((self.applied.last_log_id, self.applied.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let mut outputs = Outputs::default();
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Membership(membership) => {
                    self.applied.last_membership = Membership::new(Some(entry.log_id), membership);
                }
                EntryPayload::Normal(batch) if batch == Batch::COMPARE => self.begin_digest(entry.log_id).await?,
                EntryPayload::Normal(batch) => {
                    outputs.list = Some(Box::new(self.apply_batch(entry.log_id, batch).await?))
                }
            }
            self.applied.last_log_id = Some(entry.log_id);
            if let Some(responder) = responder {
                responder.send(outputs);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Builder {
        let machine = self.machine.clone();
        let capture = spawn_blocking(move || Box::new(machine.read().snapshot()) as Encoder);
        self.replay.lock().applying = Duration::ZERO;
        let (snapshots, replay, health) = (self.snapshots.clone(), self.replay.clone(), self.health.clone());
        Builder { meta: self.applied.clone(), encoder: capture.await.ok(), snapshots, replay, health }
    }

    async fn install_snapshot(&mut self, meta: &Meta, file: File) -> io::Result<()> {
        let (machine, snapshots, saved) = (self.machine.clone(), self.snapshots.clone(), meta.clone());
        spawn_blocking(move || -> io::Result<()> {
            let (_, state) = snapshot::read(file, "the leader's snapshot".as_ref()).map_err(io::Error::other)?;
            let mut other = M::restore(&state)?;
            snapshots.save(&saved, &state)?;
            std::mem::swap(&mut *machine.write(), &mut other);
            Ok(())
        })
        .await??;
        self.applied = meta.clone();
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let snapshots = self.snapshots.clone();
        spawn_blocking(move || snapshots.current()).await?
    }
}

type Encoder = Box<dyn FnOnce() -> Vec<u8> + Send + Sync>;

/// A captured state, to be encoded and saved while applying goes on.
///
/// It is saved only once other members have had the same. One that went wrong in memory would otherwise replace the log that is right, and
/// the first member to copy it would make it the majority's.
pub(crate) struct Builder {
    meta: Meta,
    encoder: Option<Encoder>,
    snapshots: Arc<Snapshots>,
    replay: Arc<Mutex<Replay>>,
    health: Health,
}

impl RaftSnapshotBuilder<Types> for Builder {
    type SnapshotData = File;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let encoder = self.encoder.take().ok_or_else(|| io::Error::other("the state was not captured"))?;
        self.health.confirmed(self.meta.last_log_id).await.map_err(io::Error::other)?;
        let (meta, snapshots, replay) = (self.meta.clone(), self.snapshots.clone(), self.replay.clone());
        spawn_blocking(move || {
            let began = Instant::now();
            snapshots.save(&meta, &encoder())?;
            replay.lock().snapshot = began.elapsed();
            Ok(Snapshot { meta, snapshot: snapshots.file()? })
        })
        .await?
    }
}

#[cfg(test)]
mod tests {
    use openraft::StorageError;
    use openraft::testing::log::{StoreBuilder, Suite};
    use tempfile::TempDir;

    use super::*;
    use crate::log::Log;
    use crate::rollback_marker::RollbackMarker;

    #[derive(Default)]
    struct Nothing;

    impl Machine for Nothing {
        type Command = ();
        type Output = ();

        fn apply(&mut self, (): ()) {}

        fn snapshot(&self) -> impl FnOnce() -> Vec<u8> + Send + Sync + 'static {
            Vec::new
        }

        fn restore(_: &[u8]) -> io::Result<Self> {
            Ok(Self)
        }

        fn digest(&self) -> impl FnOnce() -> u64 + Send + 'static {
            || 0
        }
    }

    impl StoreBuilder<Types, Log, Replica<Nothing>, TempDir> for Nothing {
        async fn build(&self) -> Result<(TempDir, Log, Replica<Nothing>), StorageError<Types>> {
            let dir = tempfile::tempdir().unwrap();
            let rollback_marker = RollbackMarker::new(dir.path().join("witness"), Arc::default());
            let log = Log::open(&dir.path().join("log"), rollback_marker, Room::default(), Health::default()).unwrap();
            let replica =
                Replica::open(dir.path().join("snapshot"), Arc::default(), Room::default(), Health::default()).unwrap();
            Ok((dir, log, replica))
        }
    }

    #[tokio::test]
    async fn storage_passes_openrafts_suite() {
        Suite::test_all(Nothing).await.unwrap();
    }
}
