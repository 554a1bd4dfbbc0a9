//! What an export of this depot's log lacks, though the log is whole.

use tiertrack_query::{Log, Time};

use super::Depot;

impl<L: Log> Depot<L> {
    /// The first and last log time of each stretch that damage or a lost disk may have taken readings from, if it reaches into a period.
    pub fn losses_within(&self, from: Time, to: Time) -> Vec<(Time, Time)> {
        let facts = &self.log.tip().facts;
        let all = facts.lost.iter().copied().chain(facts.resets.iter().map(|&(at, noticed_at)| (at + 1, noticed_at)));
        all.filter(|&(first, last)| first <= to && from <= last).collect()
    }

    /// Whether a move has brought this sensor here, or taken it away.
    pub fn has_been_elsewhere(&self, sensor: &str) -> bool {
        self.latest_stay(sensor).is_some()
    }
}
