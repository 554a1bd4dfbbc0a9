//! Keeps a hub within its own budget, over every sliding minute and whatever it has to say. Bytes that the root refunds
//! from its pool no longer count.
//!
//! The **envelope** is the hard rule, and applies to bytes rather than messages, so even one huge report cannot break it.
//!
//! The **pace** keeps the hub away from that wall while the pool is short too. Once half of the burst is gone, reports may
//! use what is left only at a rate that would make it last until the next refund. The less there is, the further apart they go, so
//! there is always something left for a recovery.

use tiertrack_query::Millis;

use crate::envelope::{Envelope, Spending};
use crate::message::ROOT_PULSE;
use crate::packets::{GREETING_BYTES, RESERVE_BYTES};

/// Until the root says otherwise: the least that it gives a hub under the usual limit.
const FIRST_BUDGET: u64 = 260;

pub(super) struct Governor {
    envelope: Envelope,
    spent: Spending,
    pub refunded: u64,
    /// The leader's pool has room, so whatever is sent will soon be refunded.
    pub is_ample: bool,
}

impl Governor {
    pub fn new() -> Governor {
        Governor { envelope: Envelope::of_hub(FIRST_BUDGET), spent: Spending::default(), refunded: 0, is_ample: false }
    }

    pub fn set_budget(&mut self, bytes_per_s: u64) {
        self.envelope = Envelope::of_hub(bytes_per_s.clamp(1, 1 << 32));
    }

    /// Also for what could not be avoided, and for what an earlier run spent.
    pub fn spend(&mut self, at: Millis, bytes: u64) {
        self.spent.add(at, bytes);
    }

    pub fn refund(&mut self, bytes: u64) {
        self.refunded = self.refunded.saturating_add(bytes);
        self.spent.refund(bytes);
    }

    /// How much more room the root's `copy` of this account has than the account itself.
    pub fn shortfall(&self, now: Millis, copy: &[(Millis, u64)]) -> u64 {
        let mut copied = Spending::default();
        copy.iter().for_each(|&(age, bytes)| copied.add(now.saturating_sub(age), bytes));
        (copied.room(now, self.envelope) - self.spent.room(now, self.envelope)).max(0) as u64
    }

    /// The most that is ever available.
    pub fn burst(&self) -> u64 {
        self.envelope.most(0) - self.reserve()
    }

    fn reserve(&self) -> u64 {
        RESERVE_BYTES.min(self.envelope.most(0) / 3)
    }

    /// What anything that can wait must leave available.
    pub fn cushion(&self) -> u64 {
        self.burst() / if self.is_ample { 8 } else { 2 }
    }

    /// How many IP bytes may go now, leaving enough to shake hands with a new leader.
    pub fn available(&self, now: Millis) -> u64 {
        self.available_to_dial(now).saturating_sub(GREETING_BYTES.min(self.burst() / 8))
    }

    /// All but the reserve.
    pub fn available_to_dial(&self, now: Millis) -> u64 {
        (self.spent.room(now, self.envelope) - self.reserve() as i64).max(0) as u64
    }

    /// Whether a report of this size may start, this long after the last.
    pub fn allows(&self, now: Millis, bytes: u64, since_last: Millis) -> bool {
        self.lasts(now, bytes, since_last, ROOT_PULSE)
    }

    /// Whether what is available would be `lasting` at this pace. What will not fit in the burst starts when most of the
    /// burst is free, and the rest of it trickles.
    pub fn lasts(&self, now: Millis, bytes: u64, since_last: Millis, lasting: Millis) -> bool {
        let (available, burst) = (self.available(now), self.burst());
        let earned = available * since_last.clamp(0, lasting) as u64 / lasting as u64;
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
