//! The bytes of the last minute, and how well each is known.
//!
//! The limit has to hold for all that may have been sent, but only what really was sent excuses a wait. So they are kept apart.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{ANSWER, MINUTE};

/// A byte counts for a minute, and for as long as it can have been on its way before it was entered.
pub const WINDOW: Duration = MINUTE.plus(ANSWER);

#[derive(Clone, Copy)]
pub enum Evidence {
    /// A root received them.
    Counted,
    /// Hubs say that they were sent before these roots were restored. That errs a little high.
    Inherited,
    /// A hub that no root could hear may have sent them.
    Assumed,
}

/// Times, each with its bytes by [`Evidence`], oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Minute(VecDeque<(Mono, [u64; 3])>);

impl Minute {
    pub fn enter(&mut self, at: Mono, evidence: Evidence, bytes: u64) {
        let place = self.0.partition_point(|entry| entry.0 < at);
        if self.0.get(place).is_none_or(|entry| entry.0 != at) {
            self.0.insert(place, (at, [0; 3]));
        }
        self.0[place].1[evidence as usize] += bytes;
    }

    /// Takes bytes off the latest entries up to this time.
    pub fn take_back(&mut self, up_to: Mono, evidence: Evidence, mut bytes: u64) {
        for (_, entry) in self.0.iter_mut().rev().filter(|entry| entry.0 <= up_to) {
            let part = bytes.min(entry[evidence as usize]);
            entry[evidence as usize] -= part;
            bytes -= part;
        }
    }

    pub fn expire(&mut self, now: Mono) {
        while self.0.pop_front_if(|oldest| now - oldest.0 > WINDOW).is_some() {}
    }

    pub fn forget_before(&mut self, time: Mono) {
        self.0.retain(|entry| entry.0 >= time);
    }

    /// Makes the entries up to this time older.
    pub fn age(&mut self, up_to: Mono, by: Duration) {
        self.0.iter_mut().filter(|entry| entry.0 <= up_to).for_each(|entry| entry.0 = entry.0 - by);
    }

    pub fn within(&self, now: Mono, window: Duration, evidence: Evidence) -> u64 {
        self.0.iter().rev().take_while(|entry| now - entry.0 < window).map(|entry| entry.1[evidence as usize]).sum()
    }

    /// The length of each stretch that ends now, and all that may have been sent in it. The shortest is first.
    pub fn stretches(&self, now: Mono) -> impl Iterator<Item = (Duration, u64)> {
        let entries = self.0.iter().rev().take_while(move |entry| now - entry.0 <= WINDOW);
        let sums = entries.scan(0, move |sum, (at, bytes)| {
            *sum += bytes.iter().sum::<u64>();
            Some((now - *at, *sum))
        });
        [(Duration::ZERO, 0)].into_iter().chain(sums)
    }
}
