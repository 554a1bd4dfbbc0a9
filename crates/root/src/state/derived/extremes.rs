//! The parts of those maxima and minima that would be slow to find again.
//!
//! When the part that was the maximum falls, the next has to be found. Asking 30,000 depots takes tens of milliseconds,
//! and asking every cohort, as each region's windows end, takes a second in all. But parts have few different values, so
//! this counts how many there are of each.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use tiertrack_query::{Cell, Key, QueryId, Span};

/// For each row, how many parts have each span. There are no more entries than parts.
#[derive(Clone, Debug, Default)]
pub(crate) struct Extremes(HashMap<Key<Cell>, HashMap<Span, u32>>);

impl Extremes {
    /// `old` is a part that this has been told of.
    pub fn part_moved(&mut self, key: Key<Cell>, old: Option<Span>, new: Option<Span>) {
        let parts = self.0.entry(key).or_default();
        if let Some(Entry::Occupied(mut count)) = old.map(|old| parts.entry(old)) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        match new {
            Some(new) => *parts.entry(new).or_default() += 1,
            None if parts.is_empty() => _ = self.0.remove(&key),
            None => {}
        }
    }

    pub fn parts(&self, key: Key<Cell>) -> impl Iterator<Item = Span> {
        self.0.get(&key).into_iter().flat_map(HashMap::keys).copied()
    }

    pub fn forget(&mut self, query: QueryId) {
        self.0.retain(|key, _| key.id.query != query);
    }
}
