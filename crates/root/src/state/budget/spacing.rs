//! How far apart all hubs' routine reports are.
//!
//! Under faults a report at every beat does not fit the limit, and one at every second beat does. Credit alone would slow some hubs
//! by much and others not at all, and only once the minute was full. This slows all a little, while there is still room for a failure.

use super::{Budget, Limit};
use tiertrack_protocol::credit::Spacing;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::MINUTE;

/// Of the last minute's limit. Two beats cost about two thirds of one, so what is under the second does not pass the first again at once.
const SPACED_FROM_PERCENT: u64 = 70;
const SPACED_UNTIL_PERCENT: u64 = 50;

impl Budget {
    pub fn spacing(&self) -> Spacing {
        self.spacing
    }

    pub(super) fn choose_spacing(&mut self, now: Mono, limit: Limit) {
        let keeps_fresh = Spacing::TwoBeats.time(limit.beat) <= limit.fresh_spacing();
        let runs_at = |percent| self.runs_at(now, limit, MINUTE, percent);
        // A burst shows at once that the minute will be full.
        let is_short = runs_at(SPACED_UNTIL_PERCENT)
            && (self.spacing == Spacing::TwoBeats || runs_at(SPACED_FROM_PERCENT) || self.surplus(now, limit) == 0);
        self.spacing = if is_short && keeps_fresh { Spacing::TwoBeats } else { Spacing::OneBeat };
    }
}
