//! Gives each kept reading that came without a time the first millisecond that is free, from its message's time on.
//!
//! It goes only by the order of the file, so a second try gives the same times.

use std::collections::{BTreeMap, HashMap, HashSet};

use tiertrack_query::Time;

use super::{Message, Stranger};

#[derive(Default)]
pub struct Spacing {
    /// By sensor, the first and the last of each run of times that are taken.
    taken: HashMap<String, BTreeMap<Time, Time>>,
    seen: HashSet<(String, Option<Time>, u64)>,
}

impl Spacing {
    /// Whether an earlier sending of its message has had it.
    pub fn is_repeat(&self, stranger: &Stranger, message: &Message) -> bool {
        stranger.is_undated()
            && message.id.is_some_and(|id| self.seen.contains(&(stranger.sensor.clone(), message.time, id)))
    }

    pub fn place(&mut self, stranger: &mut Stranger, message: &Message) {
        let runs = self.taken.entry(stranger.sensor.clone()).or_default();
        let before = runs.range(..=stranger.time).next_back().filter(|run| run.1.saturating_add(1) >= stranger.time);
        let (first, free) = before.map_or((stranger.time, stranger.time), |run| (*run.0, run.1.saturating_add(1)));
        if stranger.is_undated() {
            stranger.time = free;
            self.seen.extend(message.id.map(|id| (stranger.sensor.clone(), message.time, id)));
        }
        if stranger.time == free {
            let last = runs.remove(&free.saturating_add(1)).unwrap_or(free);
            runs.insert(first, last);
        }
    }
}
