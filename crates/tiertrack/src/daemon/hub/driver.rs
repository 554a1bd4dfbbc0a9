//! A [`Hub`] with the threads that work for it. The daemon and the lab's national rig both run this, each over its own links.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::PathBuf;

use prometheus_client::registry::Registry;
use tiertrack_archive::Location;
use tiertrack_hub::{Hub, Rebuild};
use tiertrack_protocol::{Effects, Now};
use tiertrack_store::Limits;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::archiver::Archiver;
use super::keeper::Keeper;
use crate::clock;
use crate::link::Arrival;

/// Nothing is sent until they have all been heard, which for so many reports takes about 10 ms.
const MOST_AT_ONCE: usize = 128;

type Step = dyn FnOnce(&mut Hub, Now) -> Effects + Send;

/// The outcome of some work that was done on another thread.
pub struct Finished(Box<Step>);

impl Finished {
    fn new(tell: impl FnOnce(&mut Hub, Now) -> Effects + Send + 'static) -> Finished {
        Finished(Box::new(tell))
    }
}

/// Where a hub keeps its depots' records.
pub struct Storage {
    pub folder: PathBuf,
    pub limits: Limits,
    pub archive: Option<Location>,
}

/// Its threads end when it is dropped.
pub struct Driver {
    pub hub: Hub,
    archiver: Archiver,
    keeper: Keeper,
    finished: (UnboundedSender<Finished>, UnboundedReceiver<Finished>),
}

impl Driver {
    /// The names of the threads that it starts.
    pub const THREADS: [&str; 4] = ["store", "archive", "hub-errand", tiertrack_hub::WORKER_THREAD];

    pub fn start(hub: Hub, name: &str, storage: &Storage, registry: &mut Registry) -> anyhow::Result<Driver> {
        let archiver = Archiver::start(storage.archive.as_ref(), name, registry)?;
        let keeper = Keeper::start(storage.folder.clone(), storage.limits, registry)?;
        let mut hub = hub.with_store(name);
        hub.hand_out_heavy_frames();
        Ok(Driver { hub, archiver, keeper, finished: unbounded_channel() })
    }

    /// Safe to cancel. It panics if one of the threads has.
    pub async fn next_finished(&mut self) -> Finished {
        tokio::select! {
            Some(finished) = self.finished.1.recv() => finished,
            reply = self.archiver.replies.recv() => {
                let reply = reply.expect("the archive's thread runs as long as the hub");
                Finished::new(|hub, now| hub.archive_replied(now, reply))
            }
            replies = self.keeper.replies.recv() => {
                let (replies, health) = replies.expect("the store's thread runs as long as the hub");
                Finished::new(move |hub, now| hub.store_replied(now, replies, &health))
            }
        }
    }

    pub fn finish(&mut self, finished: Finished) -> Effects {
        let effects = finished.0(&mut self.hub, clock::now());
        self.hand_out_work();
        effects
    }

    /// Takes an arrival together with those that are `waiting` behind it.
    pub fn hear(&mut self, first: Arrival, waiting: impl FnMut() -> Option<Arrival>) -> Effects {
        let arrivals = Vec::from_iter([first].into_iter().chain(std::iter::from_fn(waiting)).take(MOST_AT_ONCE));
        let effects = self.hub.step_all(clock::now(), arrivals.iter().map(Arrival::event).collect());
        self.hand_out_work();
        effects
    }

    fn hand_out_work(&mut self) {
        self.keeper.ask(self.hub.store_requests());
        while let Some(frame) = self.hub.next_heavy_frame() {
            self.run_errand(|| {
                let frame = frame.decode();
                Finished::new(|hub, now| hub.frame_decoded(now, frame))
            });
        }
        while let Some(Rebuild { want, fetched }) = self.hub.next_rebuild() {
            self.run_errand(|| {
                let work = AssertUnwindSafe(|| {
                    tiertrack_depot::values_from_copy(&want, fetched, tiertrack_migrate::depot::totals)
                });
                // The totals in the copy may be a thief's.
                let values = catch_unwind(work).ok().flatten();
                Finished::new(move |hub, now| hub.rebuilt(now, &want, values))
            });
        }
        self.archiver.id.send_if_modified(|id| std::mem::replace(id, self.hub.archive_id()) != *id);
        for request in self.hub.archive_requests() {
            self.archiver.requests.send(request).expect("the archive's thread runs as long as the hub");
        }
    }

    /// Each has a thread of its own, so that no depot's waits for another's. A panic in it carries on in the hub's next step.
    fn run_errand(&self, errand: impl FnOnce() -> Finished + Send + 'static) {
        let (finished, thread) = (self.finished.0.clone(), std::thread::Builder::new().name("hub-errand".into()));
        let run =
            || catch_unwind(AssertUnwindSafe(errand)).unwrap_or_else(|it| Finished::new(|_, _| resume_unwind(it)));
        thread.spawn(move || drop(finished.send(run()))).expect("the machine allows a thread for each depot");
    }
}
