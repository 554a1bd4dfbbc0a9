//! One machine's clocks, as functions of true time.

use fastrand::Rng;
use tiertrack_protocol::Now;
use tiertrack_protocol::time::Mono;
use tiertrack_query::{Millis, Time};

/// True time, in milliseconds since the run began.
pub type Instant = i64;
pub const NEVER: Instant = Instant::MAX;

pub const HOUR: Millis = 3_600_000;
pub const DAY: Millis = 24 * HOUR;
pub const YEAR: Millis = 365 * DAY;

/// The Unix time at which every run begins.
pub const EPOCH: Time = 1_800_000_000_000;

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    origin: Millis,
    drift_ppm: i64,
    pub wall_error: Millis,
}

impl Clock {
    pub fn new(rng: &mut Rng, is_true: bool) -> Clock {
        let (drift_ppm, wall_error) = if is_true { (0, 0) } else { (rng.i64(-200..=200), rng.i64(-900..=900)) };
        Clock { origin: rng.i64(0..1_000_000), drift_ppm, wall_error }
    }

    /// Its monotonic clock counts from a new origin.
    pub fn restart(&mut self, rng: &mut Rng, at: Instant) {
        self.origin = rng.i64(0..1_000_000) - self.elapsed(at);
    }

    pub fn now(&self, at: Instant) -> Now {
        Now::from_millis(self.origin + self.elapsed(at), EPOCH + self.elapsed(at) + self.wall_error)
    }

    /// The first instant after `at` when the monotonic clock has reached `mono`.
    pub fn instant_of(&self, mono: Mono, at: Instant) -> Instant {
        let mono = mono.as_millis();
        if mono > Millis::MAX / 2_000_000 {
            return NEVER;
        }
        let guess = ((mono - self.origin) * 1_000_000 / (1_000_000 + self.drift_ppm) - 2).max(at + 1);
        (guess..).find(|&at| self.now(at).mono.as_millis() >= mono).expect("the clock runs forward")
    }

    fn elapsed(&self, at: Instant) -> Millis {
        at + at * self.drift_ppm / 1_000_000
    }
}
