//! Counts what a thread looks at, so that tests can hold costs without timing them. No decision may read it.
//!
//! Count in what is walked, and not in its callers: readings, segments, excursions, maintenances, depots and cells.

use std::cell::Cell;

thread_local! {
    static STEPS: Cell<usize> = const { Cell::new(0) };
}

#[inline]
pub fn count(steps: usize) {
    STEPS.set(STEPS.get().wrapping_add(steps));
}

/// The steps since this was last called.
pub fn take() -> usize {
    STEPS.take()
}
