//! Waiting out a disk that is full or gives errors.
//!
//! What fails so is tried again until it works. To Raft that is only a slow disk: nothing is acknowledged
//! early and nothing is forgotten. Meanwhile the member neither calls nor answers the others, so they carry on as if it
//! were cut off, and nothing piles up behind the write.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::sync::watch;

use crate::Unavailable;
use crate::error::is_of_the_disk;

/// Each try at a snapshot writes as much of it as fits, so tries are not made often.
const RETRY: Duration = Duration::from_secs(1);

/// Whether one member's disk works, and which threads are using it. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Room {
    /// Why each of those that are waiting is.
    waiting: watch::Sender<Vec<Unavailable>>,
    given_up: Arc<AtomicBool>,
    /// Whether the member has stopped. Each receiver is an [`Occupant`].
    is_closed: watch::Sender<bool>,
}

/// Held by a thread for as long as it may touch the member's files.
pub(crate) type Occupant = watch::Receiver<bool>;

impl Room {
    pub fn check(&self) -> Result<(), Unavailable> {
        self.waiting.borrow().first().cloned().map_or(Ok(()), Err)
    }

    /// Changes whenever [`Room::check`] may have.
    pub fn changes(&self) -> watch::Receiver<Vec<Unavailable>> {
        self.waiting.subscribe()
    }

    /// Lets waiting writes fail, so that the member can stop.
    pub fn give_up(&self) {
        self.given_up.store(true, Ordering::Relaxed);
    }

    pub fn enter(&self) -> io::Result<Occupant> {
        let occupant = self.is_closed.subscribe();
        if *self.is_closed.borrow() { Err(io::Error::other("the member has stopped")) } else { Ok(occupant) }
    }

    /// Returns once no thread will touch the files again. Dropping a task does not stop the thread that it was waiting for.
    pub async fn close(&self) {
        self.is_closed.send_replace(true);
        self.is_closed.closed().await;
    }

    /// Repeats `work` for as long as it fails by the disk's fault. Blocks.
    pub fn wait_for<T, E: std::error::Error + 'static>(&self, mut work: impl FnMut() -> Result<T, E>) -> Result<T, E> {
        let reason = |outcome: &Result<T, E>| outcome.as_ref().err().and_then(|error| reason_to_wait(error));
        let mut outcome = work();
        let (Some(why), Err(error)) = (reason(&outcome), &outcome) else { return outcome };
        tracing::error!(%error, "{why}");
        self.waiting.send_modify(|waiting| waiting.push(why.clone()));
        while reason(&outcome).is_some() && !self.given_up.load(Ordering::Relaxed) {
            std::thread::sleep(RETRY);
            outcome = work();
        }
        self.waiting.send_modify(|waiting| _ = waiting.extract_if(.., |it| *it == why).next());
        outcome
    }
}

fn reason_to_wait(error: &(dyn std::error::Error + 'static)) -> Option<Unavailable> {
    let causes = std::iter::successors(Some(error), |error| error.source());
    causes.filter_map(|cause| cause.downcast_ref::<io::Error>()).find_map(|cause| match cause.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => Some(Unavailable::DiskFull),
        _ => is_of_the_disk(cause).then(|| Unavailable::DiskFails(error.to_string())),
    })
}
