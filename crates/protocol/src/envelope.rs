//! An account of bytes that holds every sliding minute to a budget. Each hub has one, the root a copy of each, and the
//! pool another.
//!
//! No stretch of time may hold more than a **burst** and a steady refill, which together make a minute's budget. So the
//! whole rate can be kept up for ever, a recovery can go at once, and an account that has been emptied at a stroke still
//! has its refill. A plain sliding window would have nothing for a minute, and a token bucket would lose its burst from
//! the rate.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tiertrack_query::Millis;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Envelope {
    pub bytes_per_s: u64,
    /// In milliseconds of budget.
    pub burst: Millis,
    /// A minute, and however much later than it was entered a byte may count.
    pub window: Millis,
}

impl Envelope {
    /// A hub's own. Its packets may take a second to get there.
    pub fn of_hub(bytes_per_s: u64) -> Envelope {
        Envelope { bytes_per_s, burst: 40_000, window: 61_000 }
    }

    /// The most bytes in a stretch of this length.
    pub fn most(self, stretch: Millis) -> u64 {
        let budget = self.burst + (60_000 - self.burst) * stretch.max(0) / self.window;
        self.bytes_per_s * budget as u64 / 1000
    }
}

/// Times and bytes, oldest first, for as long as the longest window.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Spending(VecDeque<(Millis, u64)>);

impl Spending {
    const KEPT: Millis = 65_000;

    pub fn add(&mut self, at: Millis, bytes: u64) {
        let bytes = bytes.min(1 << 40);
        match self.0.binary_search_by_key(&at, |spent| spent.0) {
            Ok(index) => self.0[index].1 += bytes,
            Err(index) => self.0.insert(index, (at, bytes)),
        }
        while self.0.pop_front_if(|oldest| oldest.0 < at - Self::KEPT).is_some() {}
    }

    /// Forgets the newest bytes.
    pub fn refund(&mut self, mut left: u64) {
        for (_, spent) in self.0.iter_mut().rev() {
            let part = left.min(*spent);
            (*spent, left) = (*spent - part, left - part);
        }
    }

    /// The ages and bytes within the window, newest first.
    pub fn recent(&self, now: Millis, envelope: Envelope) -> impl Iterator<Item = (Millis, u64)> {
        let aged = self.0.iter().rev().map(move |&(at, bytes)| ((now - at).max(0), bytes));
        aged.take_while(move |spent| spent.0 <= envelope.window).filter(|spent| spent.1 > 0)
    }

    /// How much more may be spent now. It is negative after more was spent than that.
    pub fn room(&self, now: Millis, envelope: Envelope) -> i64 {
        let (mut least, mut since) = (envelope.most(0) as i64, 0);
        for (age, bytes) in self.recent(now, envelope) {
            since += bytes as i64;
            least = least.min(envelope.most(age) as i64 - since);
        }
        least
    }
}
