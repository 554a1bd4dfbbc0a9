//! The hub's store, on a thread of its own so that no disk can delay a report.

use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tiertrack_store::{Folder, Health, Limits, Reply, Request, RequestId, Store};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

/// How often an idle store does its upkeep, and one that cannot be opened is tried again.
const IDLE: Duration = Duration::from_secs(1);
/// Syncs begin no more often, so that a busy hub's writes share them and its loop takes their replies together.
const SYNC_EVERY: Duration = Duration::from_millis(5);

type Requests = Vec<(RequestId, Request)>;
type Replies = (Vec<(RequestId, Reply)>, Health);

/// The hub bounds what it has asked and not been answered, so neither channel grows.
pub(super) struct Keeper {
    requests: mpsc::Sender<Requests>,
    pub replies: UnboundedReceiver<Replies>,
}

struct Worker {
    folder: PathBuf,
    limits: Limits,
    /// With when it was opened.
    store: Option<(Store, Instant)>,
    /// When opening it last failed, and why.
    unopened: Option<(Instant, std::io::Error)>,
    meters: Meters,
}

impl Keeper {
    /// It succeeds whatever the state of the disk.
    pub fn start(folder: PathBuf, limits: Limits, registry: &mut Registry) -> anyhow::Result<Keeper> {
        let ((requests, inbox), (outbox, replies)) = (mpsc::channel(), unbounded_channel());
        let worker = Worker { folder, limits, store: None, unopened: None, meters: Meters::register(registry) };
        std::thread::Builder::new().name("store".into()).spawn(move || worker.run(&inbox, &outbox))?;
        Ok(Keeper { requests, replies })
    }

    pub fn ask(&self, requests: Requests) {
        if !requests.is_empty() {
            // Should its thread have died, the replies show that.
            self.requests.send(requests).ok();
        }
    }
}

impl Worker {
    fn run(mut self, inbox: &mpsc::Receiver<Requests>, outbox: &UnboundedSender<Replies>) {
        let (mut told, mut has_work) = (Health::default(), true);
        loop {
            let mut requests = match inbox.recv_timeout(if has_work { Duration::ZERO } else { IDLE }) {
                Err(RecvTimeoutError::Disconnected) => return,
                received => received.unwrap_or_default(),
            };
            requests.extend(inbox.try_iter().flatten());
            let (began, is_asked) = (Instant::now(), !requests.is_empty());
            let (replies, health) = self.serve(requests);
            match (&told.failure, &health.failure) {
                (None, Some(error)) => {
                    tracing::error!(error, "cannot keep depots' records in {}", self.folder.display())
                }
                (Some(_), None) => tracing::info!("depots' records are being kept again"),
                _ => {}
            }
            self.meters.show(&health, is_asked.then(|| began.elapsed()));
            if std::mem::replace(&mut told, health.clone()) != health || is_asked {
                outbox.send((replies, health)).ok();
            }
            // Upkeep has as long as the writes took, so that it keeps up however busy the disk is.
            let until = Instant::now() + began.elapsed().clamp(SYNC_EVERY, 10 * SYNC_EVERY);
            has_work = true;
            while has_work && Instant::now() < until {
                has_work = self.store.as_mut().is_some_and(|(store, _)| store.tend());
            }
            if is_asked {
                std::thread::sleep(SYNC_EVERY.saturating_sub(began.elapsed()));
            }
        }
    }

    fn serve(&mut self, requests: Requests) -> Replies {
        if self.store.is_none() && self.unopened.as_ref().is_none_or(|(at, _)| at.elapsed() >= IDLE) {
            match Store::open(Box::new(Folder::new(&self.folder)), self.limits) {
                Ok(store) => self.store = Some((store, Instant::now())),
                Err(error) => self.unopened = Some((Instant::now(), error)),
            }
        }
        let Some((store, opened_at)) = &mut self.store else {
            return Store::fail(requests, &self.unopened.as_ref().expect("it has been tried").1);
        };
        store.set_uptime(opened_at.elapsed());
        (store.serve(requests), store.health())
    }
}

struct Meters {
    failing: Gauge,
    bytes: Gauge,
    room: Gauge,
    damaged: Counter,
    refused: Counter,
    evicted: Counter,
    seconds: Histogram,
}

impl Meters {
    fn register(registry: &mut Registry) -> Meters {
        let (failing, bytes, room, damaged, refused, evicted) = Default::default();
        let seconds = Histogram::new(exponential_buckets(0.001, 4.0, 7));
        let it = Meters { failing, bytes, room, damaged, refused, evicted, seconds };
        registry.register(
            "store_failing",
            "Whether the disk for depots' records is full or gives errors",
            it.failing.clone(),
        );
        registry.register("store_bytes", "What this hub's copy of depots' records takes on its disk", it.bytes.clone());
        registry.register("store_room_bytes", "The most that the copy may take", it.room.clone());
        registry.register("store_damaged", "Blocks and files of the copy that could not be read", it.damaged.clone());
        registry.register("store_refused_writes", "Writes that were turned away for want of room", it.refused.clone());
        registry.register(
            "store_evicted_bytes",
            "What was dropped for room before it was 7 days old",
            it.evicted.clone(),
        );
        registry.register("store_sync_seconds", "How long each group of writes and reads took", it.seconds.clone());
        it
    }

    fn show(&self, health: &Health, took: Option<Duration>) {
        self.failing.set(health.failure.is_some().into());
        self.bytes.set(health.bytes as i64);
        self.room.set(health.room as i64);
        for (counter, total) in
            [(&self.damaged, health.damaged), (&self.refused, health.refused), (&self.evicted, health.evicted)]
        {
            counter.inc_by(total - counter.get());
        }
        took.into_iter().for_each(|took| self.seconds.observe(took.as_secs_f64()));
    }
}
