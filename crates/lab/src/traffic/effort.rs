//! How long a hub's steps take, for runs in which work is to take time.
//!
//! The costs are those of the national fleet's largest hub, whose main thread was 36% busy: see `journal/where-the-time-goes.md`.

use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiertrack_query::Millis;

/// In nanoseconds, to code or decode a byte, and to add a member to a report.
const BYTE: u64 = 1000;
const MEMBER: u64 = 110_000;
/// A shared host takes cores away for a second at a time, in one of this many, and work then takes so much longer.
const STOLEN: (u32, u64) = (8, 3);
/// The same for a hub that is overloaded.
const OVERLOADED: u64 = 3;

pub struct Effort {
    /// Of the measured costs.
    percent: u64,
    seed: u64,
    pub overloaded: Range<Millis>,
    /// The nanoseconds that have yet to add up to a millisecond.
    owed: u64,
}

impl Effort {
    pub fn new(percent: u64, seed: u64) -> Effort {
        Effort { percent, seed, overloaded: 0..0, owed: 0 }
    }

    /// For a step that began `at` this time, coded or decoded so many `bytes`, and reported for so many `members`.
    pub fn takes(&mut self, at: Millis, bytes: u64, members: usize) -> Millis {
        let is_stolen = || ChaCha8Rng::seed_from_u64(self.seed ^ (at / 1000) as u64).random_ratio(1, STOLEN.0);
        let times = match self.overloaded.contains(&at) {
            true => OVERLOADED,
            false if is_stolen() => STOLEN.1,
            false => 1,
        };
        self.owed += (BYTE * bytes + MEMBER * members as u64) * times * self.percent / 100;
        let millis = self.owed / 1_000_000;
        self.owed %= 1_000_000;
        millis as Millis
    }
}
