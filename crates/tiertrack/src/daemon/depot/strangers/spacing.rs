//! Gives each kept reading that came without a time the first millisecond that is free, from its message's time on.
//! It also tells which have come again, of those that intake would not know by their times.
//!
//! It goes only by the order of the file, so a second try gives the same times.

use std::collections::{BTreeMap, HashMap, HashSet};

use tiertrack_intake::parse::Dating;
use tiertrack_query::Time;

use super::{Message, Stranger};

#[derive(Default)]
pub struct Spacing {
    /// By sensor, the first and the last of each run of times that are taken.
    taken: HashMap<String, BTreeMap<Time, Time>>,
    seen: HashSet<Sending>,
}

/// A sensor, a time and a message's id, which are the same if that is sent again.
type Sending = (String, Option<Time>, u64);

fn sending(stranger: &Stranger, message: &Message) -> Option<Sending> {
    let time = match stranger.dating {
        Dating::Stated => return None,
        Dating::Repeatable => Some(stranger.time),
        Dating::OnArrival => message.time,
    };
    Some((stranger.sensor.clone(), time, message.id?))
}

impl Spacing {
    /// Whether an earlier sending of its message has had it.
    pub fn is_repeat(&self, stranger: &Stranger, message: &Message) -> bool {
        !message.is_new && sending(stranger, message).is_some_and(|it| self.seen.contains(&it))
    }

    pub fn place(&mut self, stranger: &mut Stranger, message: &Message) {
        self.seen.extend(sending(stranger, message));
        let runs = self.taken.entry(stranger.sensor.clone()).or_default();
        let before = runs.range(..=stranger.time).next_back().filter(|run| run.1.saturating_add(1) >= stranger.time);
        let (first, free) = before.map_or((stranger.time, stranger.time), |run| (*run.0, run.1.saturating_add(1)));
        if stranger.is_undated() {
            stranger.time = free;
        }
        if stranger.time == free {
            let last = runs.remove(&free.saturating_add(1)).unwrap_or(free);
            runs.insert(first, last);
        }
    }
}
