//! "A note stops a page only for what its author saw." What is more than that, from the guide's words.

use tiertrack_query::{Extent, Limit};

/// An excursion as it was shown to a note's author.
#[derive(Clone, Debug)]
pub struct Seen {
    pub id: String,
    pub extent: Extent,
}

impl Seen {
    /// Whether it covers the excursion that has this id, and is past this limit.
    pub fn covers(&self, id: &str, now: Extent, limit: Option<Limit>) -> bool {
        let then = self.extent;
        let is_same_run = then.withdrawn.is_none() && (self.id == id || then.start == now.start);
        // Whoever takes one that is open takes all that it comes to. Each list cuts a run when it hears of the edit.
        let Some(end) = then.end.filter(|_| !then.is_cut) else { return is_same_run };
        let is_longer = now.end.is_none_or(|it| it - now.start > end - then.start);
        let (is_higher, is_lower) = (now.extremes.max > then.extremes.max, now.extremes.min < then.extremes.min);
        let is_further = limit.map_or(is_higher || is_lower, |it| if it.is_upper { is_higher } else { is_lower });
        is_same_run && !is_longer && !is_further
    }
}
