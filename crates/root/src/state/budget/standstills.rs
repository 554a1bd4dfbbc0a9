//! Lets the budget's minute pass while there is no leader.
//!
//! The state's clock stands still then, so bytes from before an outage would count for a whole minute after it. No wall clock can
//! say how long it lasted, since any may be wrong. But each heartbeat gives the *budget's clock*, and a hub that heard it read
//! T, and has since counted so many seconds, proves that it should read at least that much more. What it lacks was lost in
//! standstills after T, so whatever was spent before the first of those is older by that much.

use serde::{Deserialize, Serialize};

use tiertrack_query::HubId;

use super::{Budget, Limit, WINDOW};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::ANSWER;

/// What hubs may have spent on dials meanwhile is entered in steps of this length.
const STEP: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Standstills {
    /// The leader that was last heard of.
    epoch: u64,
    /// The budget's clock less the state's.
    made_up: Duration,
    /// For each in the last minute and the one before, the budget's clock then, and the time of the last entry that was made before it.
    recent: Vec<(Mono, Mono)>,
    /// What a hub heard the clock read, and what it should read now. That waits for a tick, when the state's is up to date.
    claim: Option<(Mono, Mono)>,
    /// When this leader first heard a hub.
    serving_since: Option<Mono>,
}

impl Standstills {
    /// Call when the entries that they held back have been replaced.
    pub fn forget(&mut self) {
        self.recent.clear();
    }
}

impl Budget {
    pub fn clock(&self, now: Mono) -> Mono {
        now + self.standstills.made_up
    }

    /// Call with the leader of each tick and event, before anything of it is entered.
    pub fn follow_leader(&mut self, now: Mono, epoch: u64) {
        if std::mem::replace(&mut self.standstills.epoch, epoch) != epoch {
            // That sets them apart from the entries that are made before the clock next moves.
            let (apart, clock) = (Duration::from_millis(1), self.clock(now));
            self.age(now, apart);
            // The last that is over stays. A hub that has heard nothing since cannot say how much the later ones took.
            let over = self.standstills.recent.iter().take_while(|it| now - it.1 > WINDOW).count();
            self.standstills.recent.drain(..over.saturating_sub(1));
            self.standstills.recent.push((clock, now - apart));
            self.standstills.serving_since = None;
        }
    }

    /// Call with each message from a hub.
    pub fn note_serving(&mut self, now: Mono) {
        self.standstills.serving_since.get_or_insert(now);
    }

    /// Whether other roots can have served the hubs in the last minute. Roots that were restored, or went back in any other
    /// way, have had a new leader since.
    pub fn may_have_had_predecessors(&self, now: Mono) -> bool {
        self.standstills.serving_since.is_none_or(|since| now - since <= WINDOW)
    }

    /// A hub heard the clock `read` so long ago.
    pub fn hear_elapsed(&mut self, read: Mono, ago: Duration) {
        // The state's clock is up to a tick behind the entries that it dates.
        let should_read = read + ago - ANSWER;
        if self.standstills.claim.is_none_or(|claim| claim.1 < should_read) {
            self.standstills.claim = Some((read, should_read));
        }
    }

    pub(super) fn make_up_time(&mut self, now: Mono, limit: Limit) {
        let Some((read, should_read)) = self.standstills.claim.take() else { return };
        let first = self.standstills.recent.iter().find(|it| it.0 >= read).filter(|it| now - it.1 <= WINDOW);
        let Some(&(_, last_entry)) = first.filter(|_| should_read > self.clock(now)) else { return };
        let lost = (should_read - self.clock(now)).min(2 * WINDOW);
        self.standstills.made_up += lost;
        self.age(last_entry, lost);
        let mut entered = Duration::ZERO;
        while entered < lost.min(WINDOW) {
            let step = STEP.min(lost - entered);
            (0..limit.hubs).for_each(|hub| self.assume_dials(last_entry - entered, hub as HubId, step, limit));
            entered += step;
        }
    }

    /// Makes the entries up to this time older.
    fn age(&mut self, up_to: Mono, by: Duration) {
        self.minute.age(up_to, by);
        let written_off = self.accounts.values_mut().flat_map(|account| &mut account.written_off);
        let entries = written_off.map(|entry| &mut entry.0);
        for at in entries.chain(self.standstills.recent.iter_mut().map(|it| &mut it.1)).filter(|at| **at <= up_to) {
            *at = *at - by;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::LIMIT;
    use super::super::{Assumed, Counted};
    use super::*;
    use tiertrack_protocol::timing::MINUTE;

    #[test]
    fn only_what_was_spent_before_a_standstill_grows_older_by_it_and_only_once() {
        let (mut budget, at) = (Budget::default(), |seconds: i64| Mono::from_millis(1000 * seconds));
        let certain = |budget: &Budget, now| budget.minute.within(at(now), MINUTE, Counted);
        budget.follow_leader(at(0), 1);
        budget.charge(at(10), 50_000);
        budget.charge(at(20), 4000);
        budget.follow_leader(at(20), 2);
        budget.charge(at(20), 300);
        for _ in 0..2 {
            budget.hear_elapsed(at(15), Duration::from_secs(47));
            budget.make_up_time(at(21), LIMIT);
        }
        assert_eq!([21, 29, 31, 41].map(|now| certain(&budget, now)), [54_300, 54_300, 4300, 300]);
        assert_eq!(budget.minute.within(at(21), MINUTE, Assumed), 40 * 4 * 60);
    }

    /// Only two minutes of the first standstill were made up, and the second hub has been cut off since before it.
    #[test]
    fn what_is_left_of_an_old_standstill_is_not_put_down_to_a_later_one() {
        let (mut budget, at) = (Budget::default(), |seconds: i64| Mono::from_millis(1000 * seconds));
        budget.follow_leader(at(0), 1);
        budget.follow_leader(at(20), 2);
        budget.hear_elapsed(at(15), Duration::from_secs(600));
        budget.make_up_time(at(21), LIMIT);
        budget.charge(at(50), 50_000);
        budget.follow_leader(at(51), 3);
        budget.hear_elapsed(at(15), Duration::from_secs(635));
        budget.make_up_time(at(52), LIMIT);
        assert_eq!(budget.minute.within(at(52), MINUTE, Counted), 50_000);
    }

    #[test]
    fn what_was_spent_between_two_standstills_keeps_its_age() {
        let (mut budget, at) = (Budget::default(), |seconds: i64| Mono::from_millis(1000 * seconds));
        for (epoch, now) in [(1, 0), (2, 5), (3, 10)] {
            budget.follow_leader(at(now), epoch);
            budget.charge(at(now + 1), 1000);
        }
        budget.hear_elapsed(at(2), Duration::from_secs(100));
        budget.make_up_time(at(11), LIMIT);
        assert_eq!(budget.minute.within(at(11), MINUTE, Counted), 2000);
    }
}
