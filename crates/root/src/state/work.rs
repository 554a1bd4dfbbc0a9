//! Counts the depots, cells and accounts that commands look at, so that tests can hold costs without timing them.

#[cfg(test)]
thread_local! {
    static STEPS: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// Does nothing outside this crate's tests.
#[inline]
pub(super) fn count(_steps: usize) {
    #[cfg(test)]
    STEPS.set(STEPS.get() + _steps);
}

/// The steps since this was last called.
#[cfg(test)]
pub(super) fn take() -> usize {
    STEPS.take()
}
