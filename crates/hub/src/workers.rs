//! Spreads work that is the same for each member or frame over the machine's cores.
//!
//! The caller waits, and gets the results in order, so the outcome never depends on the threads. A small hub never starts any.

use std::sync::LazyLock;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

pub const WORKER_THREAD: &str = "hub-worker";
/// The parts' results are merged on one thread, so more would gain little.
const MOST_PARTS: usize = 8;
const LEAST_IN_A_PART: usize = 32;

static WORKERS: LazyLock<ThreadPool> = LazyLock::new(|| {
    ThreadPoolBuilder::new()
        .thread_name(|_| WORKER_THREAD.into())
        .build()
        .expect("the machine allows a thread for each core")
});

/// Whether a hub with so many members or links is worth any threads. Each spends a while looking for more work.
pub(crate) fn is_large(count: usize) -> bool {
    count > 12 * LEAST_IN_A_PART
}

pub(crate) fn in_parts<T: Send, R: Send>(items: &mut [T], work: impl Fn(&mut [T]) -> R + Sync) -> Vec<R> {
    let size = items.len().div_ceil(MOST_PARTS).max(LEAST_IN_A_PART);
    match is_large(items.len()) {
        true => WORKERS.install(|| items.par_chunks_mut(size).map(&work).collect()),
        false => items.chunks_mut(size).map(work).collect(),
    }
}

/// For items that each take a good part of a millisecond.
pub(crate) fn for_each<T: Send>(items: &mut [T], work: impl Fn(&mut T) + Sync) {
    let size = items.len().div_ceil(MOST_PARTS).max(1);
    WORKERS.install(|| items.par_chunks_mut(size).for_each(|part| part.iter_mut().for_each(&work)));
}

pub(crate) fn both<R: Send>(first: impl FnOnce() -> R + Send, second: impl FnOnce() -> R + Send) -> (R, R) {
    WORKERS.join(first, second)
}
