//! Lets a caller stop compiling that has gone on too long.
//!
//! The work is that of a query's text times the fleet's size, and an operator chooses both. So the loops that multiply them
//! call [`check`], which does nothing unless this thread has been given a watch.

use std::cell::OnceCell;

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
