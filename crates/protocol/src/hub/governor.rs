//! Keeps a hub within its own budget, over every sliding minute and whatever it has to say. Bytes that the root refunds
//! from its pool no longer count.
//!
//! The **envelope** is the hard rule, and applies to bytes rather than messages, so even one huge report cannot break
//! it: no stretch of `t` seconds holds more than `BURST + t * REFILL` seconds of budget, and for a minute that is the
//! whole budget. The burst is large, so that a recovery goes up at once.
//!
//! The **pace** keeps the hub away from that wall, since an account that is spent to the end stays empty for most of a
//! minute. Once half of the burst is gone, reports may use what is left only at a rate that would make it last
//! [`LASTING`]. The less there is, the further apart they go, so there is always something left for a recovery.

use std::collections::VecDeque;

use tiertrack_query::Millis;

use crate::packets::ACK_BYTES;

/// What a hub sends to finish a TLS handshake, and to close the connection later.
pub(super) const HANDSHAKE_BYTES: u64 = 1000;

/// The same with the hello, and the acknowledgements of the sync that answers it.
pub(super) const GREETING_BYTES: u64 = HANDSHAKE_BYTES + 8 * ACK_BYTES;

/// A minute, and the time that a packet may take to get there.
const WINDOW: Millis = 61_000;
/// In milliseconds of budget.
const BURST: Millis = 40_000;
const REFILL: Millis = 60_000 - BURST;
const LASTING: Millis = 15_000;
/// Kept back for what cannot wait: acknowledgements, a hello, and word that the hub is throttled.
const RESERVE: i64 = 700;
/// Until the root says otherwise: the least that it gives a hub under the usual limit.
const FIRST_BUDGET: u64 = 260;

pub(super) struct Governor {
    /// Bytes a second.
    budget: i64,
    /// Times and bytes within the window, oldest first.
    spent: VecDeque<(Millis, i64)>,
    pub refunded: u64,
}

impl Governor {
    pub fn new() -> Governor {
        Governor { budget: FIRST_BUDGET as i64, spent: VecDeque::new(), refunded: 0 }
    }

    pub fn set_budget(&mut self, bytes_per_s: u64) {
        self.budget = bytes_per_s.clamp(1, 1 << 32) as i64;
    }

    /// Also for what could not be avoided, and for what an earlier run spent.
    pub fn spend(&mut self, at: Millis, bytes: u64) {
        let index = self.spent.partition_point(|spent| spent.0 <= at);
        self.spent.insert(index, (at, bytes.min(1 << 40) as i64));
        while self.spent.front().is_some_and(|oldest| oldest.0 < at - WINDOW) {
            self.spent.pop_front();
        }
    }

    /// Forgets the newest `bytes` that were spent.
    pub fn refund(&mut self, bytes: u64) {
        let mut left = bytes.min(1 << 40) as i64;
        self.refunded += left as u64;
        for (_, spent) in self.spent.iter_mut().rev() {
            let part = left.min(*spent);
            (*spent, left) = (*spent - part, left - part);
        }
    }

    /// The most that is ever available.
    pub fn burst(&self) -> u64 {
        (self.budget * BURST / 1000 - self.reserve()) as u64
    }

    fn reserve(&self) -> i64 {
        RESERVE.min(self.budget * BURST / 3000)
    }

    /// How many IP bytes may go now, leaving enough to shake hands with a new leader.
    pub fn available(&self, now: Millis) -> u64 {
        self.available_to_dial(now).saturating_sub(GREETING_BYTES.min(self.burst() / 8))
    }

    /// All but the reserve.
    pub fn available_to_dial(&self, now: Millis) -> u64 {
        let (mut least, mut since) = (self.budget * BURST / 1000, 0);
        for &(at, bytes) in self.spent.iter().rev().take_while(|spent| spent.0 >= now - WINDOW) {
            since += bytes;
            least = least.min(self.budget * (BURST + REFILL * (now - at) / WINDOW) / 1000 - since);
        }
        (least - self.reserve()).max(0) as u64
    }

    /// Whether a report of about this size may start, this long after the last. One that will not fit in the burst starts
    /// when most of the burst is free, and the rest of it trickles.
    pub fn allows(&self, now: Millis, bytes: u64, since_last: Millis) -> bool {
        let (available, burst) = (self.available(now), self.burst());
        let earned = available * since_last.clamp(0, LASTING) as u64 / LASTING as u64;
        available >= bytes + burst / 2 || earned >= bytes.min(burst * 3 / 4)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_greedy_sender_gets_nearly_its_budget_and_never_more_in_any_minute() {
        let (mut governor, mut sent) = (Governor::new(), Vec::new());
        for now in (0..600_000).step_by(250) {
            let bytes = governor.available(now);
            governor.spend(now, bytes);
            sent.push(bytes);
        }
        let worst_minute = sent.windows(241).map(|minute| minute.iter().sum::<u64>()).max().unwrap();
        assert!(worst_minute <= 60 * FIRST_BUDGET, "{worst_minute}");
        assert!(sent.iter().sum::<u64>() >= 570 * FIRST_BUDGET - 10 * GREETING_BYTES);
    }
}
