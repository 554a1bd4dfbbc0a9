//! The hub's requests to the archive, carried out on a thread of their own so that no store can delay a report.

mod fleet;

use std::cell::Cell;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures_util::{StreamExt, TryStreamExt, stream};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tiertrack_archive::{Archive, Compactor, Dated, Error, Location, LoggedVersions, Stored, Upload, Wanted};
use tiertrack_hub::{ArchiveReply, ArchiveRequest, Recorded};
use tiertrack_protocol::inquiry::Stretches;
use tiertrack_protocol::share::Share;
use tiertrack_protocol::timing::SECOND_ARCHIVE_OFFER;
use tiertrack_records::fetch::Answer;
use tokio::sync::{Notify, Semaphore, mpsc, watch};

use self::fleet::FleetArchiver;
use crate::node;

/// A hub stores about one object a minute, so it merges about once an hour.
const MERGE_AFTER: usize = 60;
const RETRY: Duration = Duration::from_secs(2);
/// An offer is made again after this, since the link that carried it may have ended.
const OFFER_ANSWERED_WITHIN: Duration = Duration::from_secs(5);
/// The roots have a change of fleet stored at once, and ask another hub within seconds if that fails.
const FLEET_WITHIN: Duration = Duration::from_secs(30);
const FIRST_LOOK_AGAIN: Duration = Duration::from_millis(100);
/// The root has stopped waiting for a history by then.
const HISTORY_WITHIN: Duration = Duration::from_secs(7);
/// A depot is told sooner that nothing has been found yet, but a late answer is kept for its next ask.
const FETCH_WITHIN: Duration = Duration::from_secs(120);
/// Each may hold a day of one depot in memory.
const MOST_FETCHES: usize = 4;

/// The hub has one batch of uploads and a few fetches for each depot out at most, and the root limits its questions, so neither channel grows.
pub struct Archiver {
    pub requests: mpsc::UnboundedSender<ArchiveRequest>,
    pub replies: mpsc::UnboundedReceiver<ArchiveReply>,
    /// Of the network's archive, once the roots have one.
    pub id: watch::Sender<Option<u64>>,
}

struct Worker {
    archive: Option<Archive>,
    id: watch::Receiver<Option<u64>>,
    /// For an archive that has none yet.
    new_id: u64,
    outbox: mpsc::UnboundedSender<ArchiveReply>,
    hub: String,
    /// Objects stored since the last merge.
    unmerged: Cell<usize>,
    merge_is_due: Notify,
    fetches: Semaphore,
    fleet: FleetArchiver,
    /// False from a wait that was in vain until the archive lacks no change.
    awaits_fleet: Cell<bool>,
    bytes: Counter,
    failures: Counter,
    damaged: Gauge,
}

impl Archiver {
    /// It succeeds while the store is down.
    pub fn start(location: Option<&Location>, hub: &str, registry: &mut Registry) -> anyhow::Result<Archiver> {
        let (bytes, failures, damaged) = <(Counter, Counter, Gauge)>::default();
        registry.register("archive_stored_bytes", "Readings that this hub has put in the archive", bytes.clone());
        registry.register("archive_failures", "Attempts to use the archive that failed", failures.clone());
        registry.register("archive_damaged_objects", "Objects that the last merge had to leave alone", damaged.clone());
        let ((requests, mut inbox), (outbox, replies)) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let (archive, (id, known)) = (location.map(Archive::open).transpose()?, watch::channel(None));
        let (hub, new_id, (unmerged, merge_is_due)) = (hub.into(), rand::random(), Default::default());
        let worker = Worker {
            archive,
            id: known,
            new_id,
            outbox,
            hub,
            unmerged,
            merge_is_due,
            fetches: Semaphore::new(MOST_FETCHES),
            fleet: FleetArchiver::default(),
            awaits_fleet: Cell::new(true),
            bytes,
            failures,
            damaged,
        };

        std::thread::Builder::new().name("archive".into()).spawn(move || {
            node::block_on(async {
                let serve = stream::poll_fn(|context| inbox.poll_recv(context))
                    .for_each_concurrent(None, |request| worker.serve(request));
                tokio::select! {
                    () = serve => Ok(()),
                    () = worker.merge() => Ok(()),
                }
            })
        })?;
        Ok(Archiver { requests, replies, id })
    }
}

impl Worker {
    async fn serve(&self, request: ArchiveRequest) {
        let reply = match request {
            ArchiveRequest::Totals { depot, totals } => {
                let stored = async { self.checked().await?.store_totals(&depot, totals).await };
                return stored.await.unwrap_or_else(|error| self.note_failure(&error, "store a depot's totals"));
            }
            ArchiveRequest::Fetch { id, depot, ask } => {
                let fetched = async {
                    let _turn = self.fetches.acquire().await;
                    self.checked().await?.fetch(&depot, ask).await
                };
                let found = tokio::time::timeout(FETCH_WITHIN, fetched).await.ok();
                let answer =
                    found.and_then(|it| it.map_err(|error| self.note_failure(&error, "read a depot's log")).ok());
                ArchiveReply::Fetched { id, answer: answer.unwrap_or(Answer::UNSURE) }
            }
            ArchiveRequest::Store(uploads, dates) => {
                ArchiveReply::Stored { refused: self.store(uploads, &dates).await }
            }
            ArchiveRequest::Moves(mut moves, history, fleet) => {
                let stored = async {
                    self.fleet.add_homes(self.checked().await?, &history, fleet, &mut moves).await?;
                    let had_moves = self.checked().await?.store_moves(&moves).await?;
                    self.fleet.store(self.checked().await?, history, fleet).await?;
                    self.checked().await.map(|_| had_moves && moves.start.is_none())
                };
                let stored = stored.await.inspect_err(|error| self.note_failure(error, "store sensors' moves"));
                self.outbox.send(ArchiveReply::Moves { lacks_homes: stored.ok() }).ok();
                return self.fleet.forget_when_idle().await;
            }
            ArchiveRequest::History { id, sensor, stretches, share } => {
                let found = tokio::time::timeout(HISTORY_WITHIN, self.history(&sensor, stretches, &share)).await.ok();
                let recorded =
                    found.and_then(|it| it.map_err(|error| self.note_failure(&error, "read a history")).ok());
                ArchiveReply::History { id, recorded }
            }
        };
        self.outbox.send(reply).ok();
    }

    /// Tries until it works. Meanwhile the depots wait, with their readings on their own disks.
    async fn store(&self, uploads: Vec<Upload>, dates: &[Dated]) -> Vec<usize> {
        let uploads = Arc::from(uploads);
        loop {
            match self.try_to_store(&uploads, dates).await {
                Ok(stored) => {
                    self.bytes.inc_by(stored.bytes);
                    self.unmerged.update(|count| count + 1);
                    self.merge_is_due.notify_one();
                    return stored.refused;
                }
                Err(error) => self.note_failure(&error, "store readings"),
            }
            tokio::time::sleep(RETRY).await;
        }
    }

    /// Waits until the archive has the changes of fleet that these are under, so that a reader can tell when one is missing.
    ///
    /// An archive that is started again has the old one's id, so the roots must be told that it lacks what they have had stored. And a change
    /// may be gone from every disk, which must keep no readings out.
    async fn await_fleet(&self, archive: &Archive, uploads: &[Upload]) -> tiertrack_archive::Result<()> {
        let (logged, began, mut pause) = (LoggedVersions::of(uploads), Instant::now(), FIRST_LOOK_AGAIN);
        let mut has_told = false;
        loop {
            let stored = archive.stored_versions().await?;
            if !stored.is_empty() && stored.lack(&logged).is_empty() {
                self.awaits_fleet.set(true);
                return Ok(());
            }
            let gives_up = !self.awaits_fleet.get() || began.elapsed() >= FLEET_WITHIN;
            if (gives_up || began.elapsed() >= RETRY) && !std::mem::replace(&mut has_told, true) {
                self.outbox.send(ArchiveReply::LacksFleet).ok();
            }
            if gives_up {
                self.awaits_fleet.set(false);
                return Ok(());
            }
            tokio::time::sleep(pause).await;
            pause = RETRY.min(2 * pause);
        }
    }

    async fn try_to_store(&self, uploads: &Arc<[Upload]>, dates: &[Dated]) -> tiertrack_archive::Result<Stored> {
        let began = Instant::now();
        while self.id.borrow().is_none() {
            if began.elapsed() > SECOND_ARCHIVE_OFFER.to_std() + OFFER_ANSWERED_WITHIN {
                let why = "the roots have not said which archive is the network's. They wait for most hubs to name the same \
                           one, so start the others, or give the roots this --archive too";
                return Err(Error::Location(why.into()));
            }
            let has_archived = uploads.iter().any(|upload| upload.piece.after >= 0);
            let offer = self.given()?.id_to_offer(self.new_id, has_archived).await?;
            self.outbox.send(ArchiveReply::Offer(offer)).ok();
            tokio::time::timeout(OFFER_ANSWERED_WITHIN, self.id.clone().wait_for(Option::is_some)).await.ok();
        }
        let archive = self.checked().await?;
        self.await_fleet(archive, uploads).await?;
        archive.store_dates(dates).await?;
        let stored = archive.store(&self.hub, uploads.clone()).await?;
        // A share that went away meanwhile may have left the object on this machine's own disk.
        self.checked().await?;
        Ok(stored)
    }

    fn given(&self) -> tiertrack_archive::Result<&Archive> {
        self.archive
            .as_ref()
            .ok_or_else(|| Error::Location("the network has one, but this hub has no --archive".into()))
    }

    /// This hub's archive, unless the network's is another.
    async fn checked(&self) -> tiertrack_archive::Result<&Archive> {
        let (archive, id) = (self.given()?, *self.id.borrow());
        if let Some(id) = id {
            archive.check_id(id).await?;
        }
        Ok(archive)
    }

    async fn history(
        &self,
        sensor: &str,
        mut stretches: Stretches,
        share: &Share,
    ) -> tiertrack_archive::Result<Recorded> {
        let archive = self.checked().await?;
        let selection = archive.select(Wanted::Sensors([sensor.into()].into()), stretches.period()).await?;
        let selection = selection.with_later_losses().await;
        let mut has_unlabelled = false;
        if share.others.is_empty() {
            let mut readings = pin!(selection.unsorted(sensor));
            while let Some(points) = readings.try_next().await? {
                points.into_iter().for_each(|point| stretches.add(point.time, point.value));
            }
        } else {
            let life = archive.fleet_history(|name| name == sensor).await?.remove(sensor);
            let life = life.unwrap_or_else(|| tiertrack_archive::Life::unknown(sensor));
            let mut rows = pin!(selection.unsorted_rows(sensor));
            while let Some(rows) = rows.try_next().await? {
                has_unlabelled |= rows.iter().any(|row| row.fleet.is_none());
                let own =
                    rows.iter().filter(|row| life.fleet_of(row).is_some_and(|fleet| share.has(&row.depot, fleet)));
                own.for_each(|row| stretches.add(row.point.time, row.point.value));
            }
        }
        let (doubts, samples) = (selection.doubts(sensor), Vec::from_iter(stretches.samples()));
        let lacks_some = has_unlabelled
            || selection.may_lack_former_stay(sensor)
            || !doubts.lost.union(&doubts.missing).is_empty()
            || doubts.may_lack_late_upload(&Vec::from_iter(samples.iter().map(|it| it.time)));
        let date = selection.date_of_reach(sensor, &doubts);
        Ok(Recorded { samples, lacks_some, reach: doubts.reach, date, depots: selection.last_depots(sensor) })
    }

    /// Never ends. It starts by counting what earlier runs left, or a hub that restarts often would never merge.
    async fn merge(&self) {
        self.merge_is_due.notified().await;
        let mut compactor = Compactor::new(self.archive.clone().expect("it has stored something"), &self.hub);
        self.unmerged.set(compactor.waiting().await.unwrap_or(MERGE_AFTER));
        let mut failures = self.failures.get();
        loop {
            if self.unmerged.get() >= MERGE_AFTER {
                // An archive that has been away may have come back without some of them.
                if std::mem::replace(&mut failures, self.failures.get()) != self.failures.get() {
                    compactor.forget_markers();
                }
                self.unmerged.set(0);
                compactor.id = *self.id.borrow();
                match compactor.run(SystemTime::now()).await {
                    Ok(damaged) => drop(self.damaged.set(damaged as i64)),
                    Err(error) => self.note_failure(&error, "merge its objects"),
                }
            }
            self.merge_is_due.notified().await;
        }
    }

    /// Ever more rarely, since an outage may last for days.
    fn note_failure(&self, error: &tiertrack_archive::Error, what: &str) {
        let times = self.failures.inc() + 1;
        if times.is_power_of_two() || times.is_multiple_of(1024) {
            tracing::error!(%error, times, "the archive failed to {what}");
        }
    }
}
