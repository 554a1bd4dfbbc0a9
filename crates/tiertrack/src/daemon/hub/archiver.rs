//! The hub's requests to the archive, carried out on a thread of their own so that no store can delay a report.

use std::cell::Cell;
use std::pin::pin;
use std::time::{Duration, SystemTime};

use futures_util::{StreamExt, TryStreamExt, stream};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tiertrack_archive::{Archive, Compactor, Location, Upload, Wanted};
use tiertrack_protocol::hub::{ArchiveReply, ArchiveRequest};
use tiertrack_protocol::inquiry::{Sample, Stretches};
use tokio::sync::{Notify, mpsc};

use crate::node;

/// A hub stores about one object a minute, so it merges about once an hour.
const MERGE_AFTER: usize = 60;
const RETRY: Duration = Duration::from_secs(2);
/// The root has stopped waiting for a history by then.
const HISTORY_WITHIN: Duration = Duration::from_secs(7);

/// The hub has one batch of uploads out at most, and the root limits its questions, so neither channel grows.
pub struct Archiver {
    pub requests: mpsc::UnboundedSender<ArchiveRequest>,
    pub replies: mpsc::UnboundedReceiver<ArchiveReply>,
}

struct Worker {
    archive: Archive,
    hub: String,
    /// Objects stored since the last merge.
    unmerged: Cell<usize>,
    merge_is_due: Notify,
    bytes: Counter,
    failures: Counter,
    damaged: Gauge,
}

impl Archiver {
    /// It succeeds while the store is down.
    pub fn start(location: &Location, hub: &str, registry: &mut Registry) -> anyhow::Result<Archiver> {
        let (bytes, failures, damaged) = <(Counter, Counter, Gauge)>::default();
        registry.register("archive_stored_bytes", "Readings that this hub has put in the archive", bytes.clone());
        registry.register("archive_failures", "Attempts to use the archive that failed", failures.clone());
        registry.register("archive_damaged_objects", "Objects that the last merge had to leave alone", damaged.clone());
        let (archive, hub, (unmerged, merge_is_due)) = (Archive::open(location)?, hub.into(), Default::default());
        let worker = Worker { archive, hub, unmerged, merge_is_due, bytes, failures, damaged };

        let ((requests, mut inbox), (outbox, replies)) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        std::thread::Builder::new().name("archive".into()).spawn(move || {
            node::block_on(async {
                let serve = stream::poll_fn(|context| inbox.poll_recv(context))
                    .for_each_concurrent(None, async |request| drop(outbox.send(worker.serve(request).await)));
                tokio::select! {
                    () = serve => Ok(()),
                    () = worker.merge() => Ok(()),
                }
            })
        })?;
        Ok(Archiver { requests, replies })
    }
}

impl Worker {
    async fn serve(&self, request: ArchiveRequest) -> ArchiveReply {
        match request {
            ArchiveRequest::Store(uploads) => ArchiveReply::Stored { refused: self.store(uploads).await },
            ArchiveRequest::History { id, sensor, stretches } => {
                let found = tokio::time::timeout(HISTORY_WITHIN, self.history(&sensor, stretches)).await.ok();
                let samples = found.and_then(|it| it.map_err(|error| self.note_failure(&error, "read a history")).ok());
                ArchiveReply::History { id, samples }
            }
        }
    }

    /// Tries until it works. Meanwhile the depots wait, with their readings on their own disks.
    async fn store(&self, uploads: Vec<Upload>) -> Vec<usize> {
        loop {
            match self.archive.store(&self.hub, uploads.clone()).await {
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

    async fn history(&self, sensor: &str, mut stretches: Stretches) -> tiertrack_archive::Result<Vec<Sample>> {
        let selection = self.archive.select(Wanted::Sensors([sensor.into()].into()), stretches.period()).await?;
        let mut readings = pin!(selection.unsorted(sensor));
        while let Some(points) = readings.try_next().await? {
            points.into_iter().for_each(|point| stretches.add(point.time, point.value));
        }
        Ok(stretches.samples().collect())
    }

    /// Never ends. It starts by counting what earlier runs left, or a hub that restarts often would never merge.
    async fn merge(&self) {
        let mut compactor = Compactor::new(self.archive.clone(), &self.hub);
        self.merge_is_due.notified().await;
        self.unmerged.set(compactor.waiting().await.unwrap_or(MERGE_AFTER));
        loop {
            if self.unmerged.get() >= MERGE_AFTER {
                self.unmerged.set(0);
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
