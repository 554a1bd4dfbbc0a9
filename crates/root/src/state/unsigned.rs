//! Releases up to 0.4.0 left copies that no depot has signed. Only the roots can say how far those go, or any hub could call its
//! forgery one of them.

use tiertrack_query::{Millis, Time};

use super::State;

/// Hubs of the earlier release may take reports for a while after the roots' data has been converted.
const UPGRADE_TAKES: Millis = 86_400_000;

impl State {
    /// Call when it has been converted from an earlier release's.
    pub fn allow_unsigned_copies(&mut self, now: Time) {
        self.unsigned_to = Some(self.ticked_at.map_or(now, |at| at.max(now)) + UPGRADE_TAKES);
    }

    pub fn unsigned_to(&self) -> Option<Time> {
        self.unsigned_to
    }
}
