//! Waiting out a full disk.
//!
//! A write that finds no room is tried again until it does. To Raft that is only a slow disk: nothing is acknowledged
//! early and nothing is forgotten. Meanwhile the member neither calls nor answers the others, so they carry on as if it
//! were cut off, and nothing piles up behind the write.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::sync::watch;

use crate::Unavailable;

/// Each try at a snapshot writes as much of it as fits, so tries are not made often.
const RETRY: Duration = Duration::from_secs(1);

/// Whether one member's disk has room. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Room {
    /// How many writes are waiting.
    waiting: watch::Sender<usize>,
    given_up: Arc<AtomicBool>,
}

impl Room {
    pub fn check(&self) -> Result<(), Unavailable> {
        if *self.waiting.borrow() == 0 { Ok(()) } else { Err(Unavailable::DiskFull) }
    }

    /// Changes whenever [`Room::check`] may have.
    pub fn changes(&self) -> watch::Receiver<usize> {
        self.waiting.subscribe()
    }

    /// Lets waiting writes fail, so that the member can stop.
    pub fn give_up(&self) {
        self.given_up.store(true, Ordering::Relaxed);
    }

    /// Repeats `write` for as long as it fails for want of room. Blocks.
    pub fn wait_for<T, E: std::error::Error + 'static>(&self, mut write: impl FnMut() -> Result<T, E>) -> Result<T, E> {
        let mut outcome = write();
        let Some(error) = outcome.as_ref().err().filter(|error| is_full(*error)) else { return outcome };
        tracing::error!("the disk is full, so this member takes no part until there is room: {error}");
        self.waiting.send_modify(|waiting| *waiting += 1);
        while outcome.as_ref().is_err_and(|error| is_full(error)) && !self.given_up.load(Ordering::Relaxed) {
            std::thread::sleep(RETRY);
            outcome = write();
        }
        self.waiting.send_modify(|waiting| *waiting -= 1);
        outcome
    }
}

fn is_full(error: &(dyn std::error::Error + 'static)) -> bool {
    let kind = error.downcast_ref().map(io::Error::kind);
    matches!(kind, Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge))
        || error.source().is_some_and(is_full)
}
