//! The kinds of time, kept apart so that the compiler refuses to compare one clock with another.
//!
//! | Type | What it is | How far it is trusted |
//! |---|---|---|
//! | [`Mono`] | A reading of a monotonic clock | It never steps, but means nothing on another machine |
//! | [`Wall`] | A reading of a machine's own wall clock | It may be years out, and may step |
//! | [`Time`] | A time in the data: a log time, a reading's time or a window's start | All nodes share it |
//! | [`Duration`] | The difference between two times of one kind | |
//!
//! All count milliseconds, and are serialised as a plain number. A monotonic time becomes a [`Time`] only through a
//! [`ClockOffset`], and a wall time only through [`Wall::to_time`].

use std::ops::{Add, AddAssign, Div, Mul, Neg, Sub};

use serde::{Deserialize, Serialize};
use tiertrack_query::Time;

/// A length of time. It may be negative.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Duration(i64);

/// A reading of one node's monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Mono(i64);

/// A reading of one machine's wall clock, in Unix milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Wall(i64);

/// A [`Time`] less a [`Mono`]. It is a clock that tells the date, and yet cannot step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ClockOffset(i64);

/// What all four have: the plain number, and adding or subtracting a [`Duration`].
macro_rules! counts_millis {
    ($($kind:ident),*) => {$(
        impl $kind {
            pub const fn from_millis(millis: i64) -> $kind {
                $kind(millis)
            }

            pub const fn as_millis(self) -> i64 {
                self.0
            }
        }

        impl Add<Duration> for $kind {
            type Output = $kind;
            fn add(self, length: Duration) -> $kind {
                $kind(self.0 + length.0)
            }
        }

        impl AddAssign<Duration> for $kind {
            fn add_assign(&mut self, length: Duration) {
                self.0 += length.0;
            }
        }

        impl Sub<Duration> for $kind {
            type Output = $kind;
            fn sub(self, length: Duration) -> $kind {
                $kind(self.0 - length.0)
            }
        }
    )*};
}

/// Two readings of one kind of clock differ by a [`Duration`].
macro_rules! is_a_clock {
    ($($kind:ident),*) => {$(
        impl Sub for $kind {
            type Output = Duration;
            fn sub(self, earlier: $kind) -> Duration {
                Duration(self.0 - earlier.0)
            }
        }
    )*};
}

counts_millis!(Duration, Mono, Wall, ClockOffset);
is_a_clock!(Mono, Wall, ClockOffset);

impl Duration {
    pub const ZERO: Duration = Duration(0);
    pub const MAX: Duration = Duration(i64::MAX);

    pub const fn from_secs(seconds: i64) -> Duration {
        Duration(seconds * 1000)
    }

    pub const fn between(earlier: Time, later: Time) -> Duration {
        Duration(later - earlier)
    }

    /// `+`, for constants.
    pub const fn plus(self, other: Duration) -> Duration {
        Duration(self.0 + other.0)
    }

    /// `-`, for constants.
    pub const fn minus(self, other: Duration) -> Duration {
        Duration(self.0 - other.0)
    }

    /// `*`, for constants.
    pub const fn times(self, factor: i64) -> Duration {
        Duration(self.0 * factor)
    }

    pub const fn abs(self) -> Duration {
        Duration(self.0.abs())
    }

    /// As one clock's lead on another, to the nearest of the largest unit that it has two of: "3 days ahead of", "40 seconds behind".
    pub fn as_lead(self) -> String {
        let units = [
            ("years", 365 * 86_400_000),
            ("days", 86_400_000),
            ("hours", 3_600_000),
            ("minutes", 60_000),
            ("seconds", 1000),
        ];
        let side = if self.0 < 0 { "behind" } else { "ahead of" };
        let counts = units
            .into_iter()
            .map(|(name, length)| (name, length, self.0.saturating_abs().saturating_add(length / 2) / length));
        let mut counts = counts.filter(|&(_, length, _)| self.0.saturating_abs() >= 2 * length - length / 100);
        counts.next().map_or("level with".to_owned(), |(name, _, count)| format!("{count} {name} {side}"))
    }

    /// For sleeping. A negative length becomes zero.
    pub const fn to_std(self) -> std::time::Duration {
        std::time::Duration::from_millis(if self.0 < 0 { 0 } else { self.0 as u64 })
    }
}

impl Mono {
    /// A deadline that never comes.
    pub const NEVER: Mono = Mono(i64::MAX);
    /// When something that has yet to happen last happened.
    pub const LONG_AGO: Mono = Mono(i64::MIN);
    pub const ZERO: Mono = Mono(0);

    /// `self - earlier`, where either may be [`Mono::NEVER`], [`Mono::LONG_AGO`] or a peer's unchecked word.
    pub const fn saturating_since(self, earlier: Mono) -> Duration {
        Duration(self.0.saturating_sub(earlier.0))
    }

    pub const fn saturating_add(self, length: Duration) -> Mono {
        Mono(self.0.saturating_add(length.0))
    }

    /// The last multiple of `period` at or before this.
    pub const fn round_down(self, period: Duration) -> Mono {
        Mono(self.0.div_euclid(period.0) * period.0)
    }

    /// The first multiple of `period` after this.
    pub const fn next_multiple(self, period: Duration) -> Mono {
        Mono(self.round_down(period).0 + period.0)
    }

    /// For a coder that reads and writes in place.
    pub fn millis_mut(&mut self) -> &mut i64 {
        &mut self.0
    }
}

impl Wall {
    /// Takes this clock at its word.
    pub const fn to_time(self) -> Time {
        self.0
    }
}

impl ClockOffset {
    /// The clock that shows `time` at `mono`.
    pub const fn new(time: Time, mono: Mono) -> ClockOffset {
        ClockOffset(time - mono.0)
    }

    /// It saturates, since either number may be a peer's unchecked word.
    pub const fn at(self, mono: Mono) -> Time {
        mono.0.saturating_add(self.0)
    }
}

impl Neg for Duration {
    type Output = Duration;
    fn neg(self) -> Duration {
        Duration(-self.0)
    }
}

impl Mul<Duration> for i64 {
    type Output = Duration;
    fn mul(self, length: Duration) -> Duration {
        length.times(self)
    }
}

impl Div<i64> for Duration {
    type Output = Duration;
    fn div(self, divisor: i64) -> Duration {
        Duration(self.0 / divisor)
    }
}

/// How many whole times one length fits in another.
impl Div for Duration {
    type Output = i64;
    fn div(self, unit: Duration) -> i64 {
        self.0 / unit.0
    }
}

impl Add<Duration> for Time {
    type Output = Time;
    fn add(self, length: Duration) -> Time {
        self + length.0
    }
}

impl Sub<Duration> for Time {
    type Output = Time;
    fn sub(self, length: Duration) -> Time {
        self - length.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kind_is_stored_as_the_plain_number() {
        let typed = (Duration(-5), Mono::NEVER, Wall(1_800_000_000_000), ClockOffset(7));
        let plain = (-5_i64, i64::MAX, 1_800_000_000_000_i64, 7_i64);
        assert_eq!(postcard::to_stdvec(&typed).unwrap(), postcard::to_stdvec(&plain).unwrap());
        assert_eq!(serde_json::to_string(&typed).unwrap(), serde_json::to_string(&plain).unwrap());
    }

    #[test]
    fn a_lead_is_put_in_round_figures() {
        let leads = [0, -40_200, 3_599_900, 3 * 86_400_000 - 900, -(1 << 41)].map(|millis| Duration(millis).as_lead());
        assert_eq!(
            leads,
            ["level with", "40 seconds behind", "60 minutes ahead of", "3 days ahead of", "70 years behind"]
        );
    }

    #[test]
    fn rounding_goes_down_on_both_sides_of_zero() {
        let period = Duration(25);
        assert_eq!([-1, 0, 49].map(|at| Mono(at).round_down(period).0), [-25, 0, 25]);
        assert_eq!([-1, 0, 49].map(|at| Mono(at).next_multiple(period).0), [0, 25, 50]);
    }
}
