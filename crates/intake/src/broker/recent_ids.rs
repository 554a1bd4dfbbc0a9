//! Keeps the messages whose acknowledgements are in doubt to a quarter of all packet ids, so that an id names only one of them.
//!
//! A broker with no window sends its whole queue at once, and answers a ping only behind that. Its ids would go round meanwhile, and after a
//! drop nothing would show which round it had begun again in. So the depot takes at most [`MOST_IN_DOUBT`] with no ping answered, and then
//! connects anew. The broker begins with the first that it lacks an acknowledgement of. Any message that so many new ones have followed has
//! therefore been acknowledged, and is settled.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiertrack_query::Time;

pub const MOST_IN_DOUBT: usize = 1 << 14;
/// A crash forgets about so many ids, whose repeats then pass for new. Each such crash takes as many from the 43,000 that are to spare.
const SAVED_EVERY: usize = 2048;
const KEPT: usize = MOST_IN_DOUBT + 2 * SAVED_EVERY;

#[derive(Default, Serialize, Deserialize)]
pub struct RecentIds {
    /// When the message that has each first came.
    came_at: BTreeMap<u16, Time>,
    #[serde(skip)]
    unsaved: usize,
}

impl RecentIds {
    /// A broker may mark a message as a repeat that never left it.
    pub fn came(&mut self, id: u16, is_marked: bool, at: Time) {
        if !is_marked || !self.came_at.contains_key(&id) {
            self.came_at.insert(id, at);
            self.unsaved += 1;
        }
    }

    /// All that had come by this time have been followed by too many to be in doubt.
    pub fn outrun_to(&self) -> Option<Time> {
        let surplus = self.came_at.len().checked_sub(KEPT).filter(|&it| it >= SAVED_EVERY)?;
        Some(*Vec::from_iter(self.came_at.values().copied()).select_nth_unstable(surplus).1 - 1)
    }

    pub fn forget_to(&mut self, settled_to: Time) {
        self.came_at.retain(|_, at| *at > settled_to);
        self.unsaved = self.unsaved.min(self.came_at.len());
    }

    pub fn is_due(&self) -> bool {
        self.unsaved >= SAVED_EVERY
    }

    pub fn note_saved(&mut self) {
        self.unsaved = 0;
    }
}
