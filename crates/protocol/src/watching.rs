//! Which hubs watch which, and so hold copies of their depots' logs. Hubs are numbered in the fleet's order.

use std::collections::BTreeSet;

/// The hubs that this one of `count` should watch: the one before it, whose depots stand by here, and one far
/// from it in the list, in case neighbours fail together.
pub fn to_watch(hub: usize, count: usize) -> impl Iterator<Item = usize> {
    BTreeSet::from([count - 1, count / 2]).into_iter().filter(|&step| step > 0).map(move |step| (hub + step) % count)
}

pub fn watchers_of(hub: usize, count: usize) -> impl Iterator<Item = usize> {
    (0..count).filter(move |&other| to_watch(other, count).any(|watched| watched == hub))
}
