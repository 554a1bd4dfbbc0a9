//! The date by which old things are forgotten.
//!
//! Forgetting cannot be undone, and every clock in a network can be wrong at once: they may share a time server, or a
//! machine. So this date follows no wall clock. It runs on the time that has been seen to pass, which leaves out whatever
//! the node was off for. That is made up later, once the clocks and the sensors have all been ahead of it for as long as
//! things are kept. By then all that was dated before the lead is old enough, even if the lead is false. Until then things
//! are kept longer than they need be.

use serde::{Deserialize, Serialize};
use tiertrack_query::Time;

use crate::YEAR_2000;
use crate::clock::DRIFT;
use crate::time::Duration;
use crate::timing::{LEAD_BELIEVED_AFTER, LONGEST_LEAP};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calendar {
    /// A time that has certainly passed. Zero until there is one.
    passed: Time,
    /// How long the clocks have been watched, and the least that they were ahead by meanwhile.
    watched: Duration,
    least_lead: Option<Duration>,
}

impl Calendar {
    pub fn passed(self) -> Time {
        self.passed
    }

    pub fn watched(self) -> Duration {
        self.watched
    }

    /// Gives it a time that was trusted before there was a calendar, unless it has one.
    pub fn start_from(&mut self, time: Time) {
        if self.passed == 0 && time >= YEAR_2000 {
            *self = Calendar { passed: time, ..Calendar::default() };
        }
    }

    /// `elapsed` is by a monotonic clock, `clock` is wall time, and `newest` is the time that readings have reached.
    /// What is forgotten by this calendar is kept for at most `kept_for`.
    pub fn advance(&mut self, elapsed: Duration, clock: Time, newest: Time, kept_for: Duration) {
        let shown = clock.min(newest);
        if self.passed > 0 {
            self.passed = self.passed + elapsed - elapsed / DRIFT;
        } else if Duration::between(clock, newest).abs() <= LONGEST_LEAP {
            self.start_from(shown);
        }
        let lead = Duration::between(self.passed, shown).max(Duration::ZERO);
        let least_lead = self.least_lead.map_or(lead, |least| least.min(lead));
        *self = match self.watched + elapsed {
            watched if watched < kept_for.max(LEAD_BELIEVED_AFTER) => {
                Calendar { watched, least_lead: Some(least_lead), ..*self }
            }
            _ => Calendar { passed: self.passed + least_lead, ..Calendar::default() },
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const T: Time = 1_800_000_000_000;
    const HOUR: i64 = 3_600_000;
    const YEAR: i64 = 8760 * HOUR;

    /// Whole hours by which it has gained on the time that it saw pass, after this many with these errors.
    fn gain(hours: i64, clock: i64, sensors: i64) -> i64 {
        let mut calendar = Calendar::default();
        calendar.advance(Duration::ZERO, T, T, Duration::ZERO);
        for now in (1..=hours).map(|hour| T + hour * HOUR) {
            calendar.advance(Duration::from_millis(HOUR), now + clock, now + sensors, Duration::ZERO);
        }
        (calendar.passed() - (T + hours * HOUR) + HOUR / 2) / HOUR
    }

    #[test]
    fn a_lead_is_believed_only_once_clocks_and_sensors_have_shown_it_for_a_week() {
        assert_eq!([gain(167, YEAR, YEAR), gain(1000, YEAR, 0), gain(1000, 0, YEAR), gain(100, -YEAR, 0)], [0; 4]);
        assert_eq!(gain(2 * 168, YEAR, YEAR), 8760);
    }

    #[test]
    fn it_does_not_start_from_a_clock_that_the_sensors_contradict() {
        let mut calendar = Calendar::default();
        calendar.advance(Duration::ZERO, T + YEAR, T, Duration::ZERO);
        assert_eq!(calendar.passed(), 0);
    }

    #[test]
    fn a_wrong_date_that_all_clocks_and_sensors_keep_lets_nothing_expire_early() {
        let (mut calendar, kept_for) = (Calendar::default(), 2000 * HOUR);
        calendar.start_from(T);
        for age in (1..=4000).map(|hour| hour * HOUR) {
            let wrong = T + age + YEAR;
            calendar.advance(Duration::from_millis(HOUR), wrong, wrong, Duration::from_millis(kept_for));
            assert_eq!(calendar.passed() - kept_for >= T, age >= kept_for);
        }
    }
}
