//! Shares compiling out among threads, and lets a caller stop it once it has gone on too long.
//!
//! The work is that of a query's text times the fleet's size, and an operator chooses both. So the loops that multiply them
//! call [`check`], which does nothing unless this thread has been given a watch.

use std::cell::OnceCell;

use rayon::prelude::*;

use crate::DepotId;

/// A compiler's first depot takes about as long as the next hundred.
const LEAST_SHARE: usize = 100;

thread_local! {
    static WATCH: OnceCell<Box<dyn Fn()>> = const { OnceCell::new() };
}

/// From now on this thread calls `watch` often while it compiles. It stops the work by unwinding.
pub fn watch_this_thread(watch: impl Fn() + 'static) {
    WATCH.with(|slot| drop(slot.set(Box::new(watch))));
}

pub(crate) fn check() {
    WATCH.with(|watch| watch.get().into_iter().for_each(|watch| watch()));
}

/// Does the work for a few long runs of the depots, in parallel, and returns the results in order.
pub fn in_shares<T: Send>(depots: &[DepotId], work: impl Fn(&[DepotId]) -> T + Send + Sync) -> Vec<T> {
    if depots.len() <= LEAST_SHARE {
        return depots.chunks(LEAST_SHARE).map(work).collect();
    }
    let threads = rayon::current_num_threads();
    let shares = threads * (depots.len() / (10 * LEAST_SHARE * threads)).clamp(1, 4);
    depots.par_chunks(depots.len().div_ceil(shares).max(LEAST_SHARE)).map(work).collect()
}
