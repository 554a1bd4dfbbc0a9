//! How long a restart would spend replaying the log, and so when the next snapshot is due.
//!
//! Entries differ a thousandfold in what they cost to apply, so their number says little. But replaying them takes as
//! long as applying them did, and that can be measured.

use std::time::Duration;

const LONGEST: Duration = Duration::from_millis(400);
/// A large state or a slow disk may have a longer replay, so that snapshots take no more than this part of the work.
const APPLYING_PER_SNAPSHOT: u32 = 5;

#[derive(Default)]
pub(crate) struct Replay {
    /// Spent applying since the state was last captured.
    pub applying: Duration,
    /// What it took to encode and save the last snapshot.
    pub snapshot: Duration,
}

impl Replay {
    pub fn is_too_long(&self) -> bool {
        self.applying >= LONGEST.max(APPLYING_PER_SNAPSHOT * self.snapshot)
    }
}
