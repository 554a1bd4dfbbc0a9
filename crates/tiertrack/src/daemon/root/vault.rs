//! Carries out what [`tiertrack_root::vault`] asks of the store.
//!
//! A request to a share that hangs keeps its thread, whatever the timeout. So every request goes through [`Vault::ask`], to threads
//! that do nothing else.

use std::fs::DirBuilder;
use std::future::ready;
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::stream::{BoxStream, FuturesUnordered};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use tiertrack_archive::{Error, Location, WriteOnce};
use tiertrack_group::Witness;
use tiertrack_root::vault::{Earlier, LOG, Name, Object, Position, Reply, Request, STATES, Shelf};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::Root;
use super::handle::{blocking, joined};

/// A write of the log that has not been answered is sent again after this long, since a store's slowest replies are
/// unrelated to one another. All its tries fit in the two seconds that commands may wait.
const TRY_AGAIN: Duration = Duration::from_millis(500);
const TRIES: u32 = 3;
/// For a page of a listing, or an object of the log.
const PATIENCE: Duration = Duration::from_secs(15);
/// For a state, which may have hundreds of megabytes.
const PATIENCE_WITH_A_STATE: Duration = Duration::from_secs(300);
/// How long a root that has its state puts off its work for the vault: as it starts, as it first leads, and as it stops.
pub(super) const BRIEFLY: Duration = Duration::from_secs(1);
const AT_A_STOP: Duration = Duration::from_secs(5);
/// At 100 ms each, the log since a state is read in two seconds.
const READS_AT_ONCE: usize = 64;
const NAMES_IN_A_PAGE: usize = 1000;
/// Few enough to leave the store to the log's writes.
const DELETES_AT_ONCE: usize = 8;
/// The write of a state keeps its bytes for as long as a folder hangs. One that never ends leaves room for the next.
const STATES_AT_ONCE: usize = 2;
/// The folder of the notes that it keeps as a [`Witness`].
const PLEDGES: &str = "pledges";

#[derive(Clone)]
pub(super) struct Vault {
    pub location: Location,
    store: Arc<WriteOnce>,
    /// Not that of consensus, which TLS and checksums for a large state would hold up.
    runtime: Handle,
    /// The only one that touches the store.
    apart: Handle,
    room_for_states: Arc<Semaphore>,
}

struct StateBytes {
    bytes: Vec<u8>,
    _room: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for StateBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Fails if whoever can write the archive could write the vault, or the other way round.
pub fn keep_apart(vault: Option<&Location>, archive: Option<&Location>) -> anyhow::Result<()> {
    let overlap =
        vault.zip(archive).is_some_and(|(vault, archive)| vault.is_within(archive) || archive.is_within(vault));
    ensure!(!overlap, "--vault and --archive must not be one within the other, since hubs must not reach the vault");
    Ok(())
}

/// Only for the command that sets a vault up. To a root, a folder that is missing may be in a share that is not mounted.
pub fn make_folder(vault: &Location) {
    let make = |folder| DirBuilder::new().recursive(true).mode(0o700).create(folder);
    if let Some(Err(error)) = vault.folder().map(make) {
        tracing::warn!(%error, "cannot make the vault's folder");
    }
}

impl Vault {
    /// Refuses a store that overwrites. One that is away is checked before its first write.
    pub async fn open(location: Location, apart: Handle) -> anyhow::Result<Vault> {
        let unusable = || format!("cannot use the vault at {location}");
        let store = Arc::new(WriteOnce::open(&location).with_context(unusable)?);
        let room_for_states = Arc::new(Semaphore::new(STATES_AT_ONCE));
        let vault = Vault { location: location.clone(), store, runtime: Handle::current(), apart, room_for_states };
        let check = vault.ask(async |store| store.check().await);
        if let Ok(Err(error @ Error::Overwrites)) = timeout(2 * BRIEFLY, check).await {
            bail!(anyhow::Error::from(error).context(unusable()));
        }
        Ok(vault)
    }

    /// Whoever gives up on the request drops it, unless it is in a call to a folder by then.
    async fn ask<F>(&self, request: impl FnOnce(Arc<WriteOnce>) -> F) -> F::Output
    where
        F: Future<Output: Send> + Send + 'static,
    {
        joined(AbortOnDropHandle::new(self.apart.spawn(request(self.store.clone()))).await).await
    }

    async fn create(&self, name: String, bytes: Bytes) -> Result<(), Error> {
        self.ask(async move |store| store.create(&name, bytes).await).await
    }

    async fn remove(&self, name: String) -> Result<(), Error> {
        self.ask(async move |store| store.delete(&name).await).await
    }

    /// Those that sort after `start`. A long listing may take long, as long as each page comes.
    fn names_in(&self, folder: &'static str, start: String) -> impl Stream<Item = Result<String, String>> {
        let first = within(PATIENCE, self.ask(async move |store| store.list(folder, &start).await));
        let next = move |names: BoxStream<'static, _>| async move {
            let page = self.ask(|_| async {
                let mut pages = names.ready_chunks(NAMES_IN_A_PAGE);
                let page: Result<Option<Vec<String>>, Error> = pages.next().await.map(Result::from_iter).transpose();
                Ok(page?.map(|page| (stream::iter(page).map(Ok), pages.into_inner())))
            });
            within(PATIENCE, page).await
        };
        stream::once(first).map_ok(move |names| stream::try_unfold(names, next).try_flatten()).try_flatten()
    }

    fn objects_in(&self, folder: &'static str, start: String) -> impl Stream<Item = Result<Name, String>> {
        self.names_in(folder, start).try_filter_map(|name| ready(Ok(Name::parse(&name))))
    }

    fn log_from(&self, start: Option<Position>) -> impl Stream<Item = Result<Name, String>> {
        self.objects_in(LOG, start.unwrap_or_default().start_of_listing())
    }

    async fn states(&self) -> Result<Vec<Name>, String> {
        self.objects_in(STATES, STATES.into()).try_collect().await
    }

    pub fn serve(&self, root: &Root, request: Request) -> impl Future<Output = Reply> + use<> {
        let (vault, root) = (self.clone(), root.clone());
        let work = self.runtime.spawn(async move {
            match request {
                Request::Write(object) => vault.write_promptly(object).await.map(|()| Reply::Done),
                Request::WriteState => vault.write_state(confirmed_state(&root).await?).await.map(|()| Reply::Done),
                Request::List => vault.list().await.map(Reply::Listed),
                Request::Trim(kept) => vault.trim(kept).await.map(|()| Reply::Done),
            }
        });
        async move { work.await.map_err(|panic| panic.to_string()).flatten().unwrap_or_else(Reply::Failed) }
    }

    /// What has been deleted, or should have been, costs it no time.
    pub async fn list(&self) -> Result<Vec<Name>, String> {
        let states = self.states().await?;
        let log: Vec<Name> = self.log_from(Name::oldest_kept(&states)).try_collect().await?;
        Ok([states, log].concat())
    }

    /// Call once the last leader has stopped cleanly. A later release then has no log of this one's to replay.
    pub async fn write_last_state(&self, state: Object) {
        if !matches!(timeout(AT_A_STOP, self.write_state(state)).await, Ok(Ok(()))) {
            tracing::warn!("the last state has not reached the vault, which has its log instead");
        }
    }

    async fn write_promptly(&self, object: Object) -> Result<(), String> {
        let (name, bytes) = encode(object).await;
        let bytes = Bytes::from(bytes);
        let one_try = async |number: u32| {
            if number > 0 {
                sleep(number * TRY_AGAIN).await;
            }
            within(PATIENCE, self.create(name.clone(), bytes.clone())).await
        };
        let (mut tries, mut outcome) = (FuturesUnordered::from_iter((0..TRIES).map(one_try)), Err(String::new()));
        while outcome.is_err()
            && let Some(next) = tries.next().await
        {
            outcome = next;
        }
        outcome
    }

    async fn write_state(&self, object: Object) -> Result<(), String> {
        let room = self.room_for_states.clone().try_acquire_owned();
        let room = room.map_err(|_| "it has yet to answer earlier writes of the roots' state")?;
        let (name, bytes) = encode(object).await;
        // A store that has hung is given up on sooner, if the state is small. This allows for a megabyte a second.
        let patience = PATIENCE + Duration::from_micros(bytes.len() as u64);
        let bytes = Bytes::from_owner(StateBytes { bytes, _room: room });
        within(patience.min(PATIENCE_WITH_A_STATE), self.create(name, bytes)).await
    }

    /// States go last. So the oldest shows how far the log has been trimmed, and this need not list the log from its start.
    async fn trim(&self, kept: Position) -> Result<(), String> {
        let states = self.states().await?;
        let trimmed_to = states.iter().map(|it| it.end()).min().filter(|&oldest| oldest < kept);
        let trimmed_to = trimmed_to.or(Some(Position { group: kept.group, ..Position::default() }));
        let delete = |name: Name| async move {
            if name.is_expired_by(kept) { within(PATIENCE, self.remove(name.to_string())).await } else { Ok(()) }
        };
        self.log_from(trimmed_to).try_for_each_concurrent(DELETES_AT_ONCE, delete).await?;
        stream::iter(states).map(Ok).try_for_each_concurrent(DELETES_AT_ONCE, delete).await
    }
}

/// It blocks.
impl Shelf for Vault {
    fn read(&mut self, names: &[Name]) -> Result<Vec<Vec<u8>>, String> {
        let read = async |name: &Name| {
            let patience = if matches!(name, Name::State(_)) { PATIENCE_WITH_A_STATE } else { PATIENCE };
            let name = name.to_string();
            within(patience, self.ask(async move |store| store.get(&name).await)).await.map(Vec::from)
        };
        self.runtime.block_on(stream::iter(names).map(read).buffered(READS_AT_ONCE).try_collect())
    }

    fn earlier(&self) -> Option<&'static dyn Earlier> {
        Some(&tiertrack_migrate::root::EarlierVault)
    }
}

impl Witness for Vault {
    fn add(&self, note: String) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async move { self.create(format!("{PLEDGES}/{note}"), note.into()).await.map_err(io::Error::other) })
    }

    fn remove(&self, note: String) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async move { self.remove(format!("{PLEDGES}/{note}")).await.map_err(io::Error::other) })
    }

    fn list(&self) -> BoxFuture<'_, io::Result<Vec<String>>> {
        Box::pin(async {
            let names =
                self.names_in(PLEDGES, PLEDGES.into()).try_collect::<Vec<_>>().await.map_err(io::Error::other)?;
            Ok(names.iter().filter_map(|name| Some(name.split_once('/')?.1.to_owned())).collect())
        })
    }
}

/// A state replaces the log before it, so one that has gone wrong in memory must not be written.
async fn confirmed_state(root: &Root) -> Result<Object, String> {
    let state = root.read(Object::of_state).await;
    root.group.confirmed().await.map(|()| state).map_err(|why| why.to_string())
}

async fn encode(object: Object) -> (String, Vec<u8>) {
    (object.name.to_string(), blocking(|| object.to_bytes()).await)
}

async fn within<T>(patience: Duration, request: impl Future<Output = Result<T, Error>>) -> Result<T, String> {
    let outcome = timeout(patience, request).await.map_err(|_| format!("it has not answered in {patience:.0?}"))?;
    outcome.map_err(|error| if let Error::Store(error) = error { error.to_string() } else { error.to_string() })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rustix::fs::{CWD, Mode, mkfifoat};
    use tokio::runtime::{Builder, Runtime};

    use super::*;

    /// Opening a pipe that nobody writes to waits as a share does.
    fn hang(path: &std::path::Path) {
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        mkfifoat(CWD, path, Mode::RWXU).unwrap();
    }

    #[tokio::test]
    async fn the_log_before_the_last_two_states_is_not_listed_and_is_trimmed() {
        let folder = tempfile::tempdir().unwrap();
        let vault = Vault::open(Location::of_folder(folder.path()).unwrap(), Handle::current()).await.unwrap();
        let at = |commands| Position { group: 1, reign: 1, commands };
        let log = |ends: std::ops::Range<u64>| ends.map(move |end| Name::Log { to: at(end), from: at(end - 1) });
        let states = [2, 1500, 2800].map(|commands| Name::State(at(commands)));
        for name in log(3..3000).chain(states) {
            let path = folder.path().join(name.to_string());
            std::fs::create_dir_all(path.parent().unwrap()).and_then(|()| std::fs::write(path, "")).unwrap();
        }
        let listed = async || BTreeSet::from_iter(vault.list().await.unwrap());
        assert_eq!(listed().await, log(1500..3000).chain(states).collect());

        vault.trim(at(1500)).await.unwrap();
        assert_eq!(listed().await, log(1501..3000).chain(states.into_iter().skip(1)).collect());
        assert_eq!(std::fs::read_dir(folder.path().join(LOG)).unwrap().count(), 1499);

        std::fs::remove_file(folder.path().join(states[1].to_string())).unwrap();
        assert_eq!(listed().await, log(2800..3000).chain([states[2]]).collect());
    }

    #[test]
    fn a_folder_that_hangs_takes_no_thread_from_its_callers() {
        let (folder, apart) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
        hang(&folder.path().join("probe"));
        let callers = Builder::new_current_thread().max_blocking_threads(1).enable_all().build().unwrap();
        let is_free = callers.block_on(async {
            let vault = Vault::open(Location::of_folder(folder.path()).unwrap(), apart.handle().clone()).await.unwrap();
            assert!(timeout(BRIEFLY, vault.add("note".into())).await.is_err());
            timeout(PATIENCE, blocking(|| ())).await.is_ok()
        });
        [callers, apart].into_iter().for_each(Runtime::shutdown_background);
        assert!(is_free);
    }
}
