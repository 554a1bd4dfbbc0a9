//! Where windows begin and end.
//!
//! A window begins where local clocks enter another multiple of its length, another week or another month. So the day on which clocks go
//! back is one window of 25 hours. Windows of up to an hour also begin wherever the clocks change, so the hour that comes twice is two.

use std::num::NonZeroU32;
use std::ops::Range;

use jiff::Timestamp;
use jiff::tz::Offset;
use serde::{Deserialize, Serialize};

use crate::query::duration;
use crate::{LONGEST_OVER, MAX_SLIDING_WINDOWS, Millis, Time, Zone};

const HOUR: Millis = 3_600_000;
const DAY: Millis = 24 * HOUR;
const WEEK: Millis = 7 * DAY;
/// Stands for a month of any length.
const MONTH: Millis = 31 * DAY;
/// 5 January 1970.
const A_MONDAY: Time = 4 * DAY;
const SHORTEST: Millis = 10_000;
pub const KEPT_WINDOWS: i64 = 10_000;
const KEPT_TIME: Millis = 400 * DAY;

/// A way to cut time into windows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Every {
    length: NonZeroU32,
    #[serde(default)]
    zone: Zone,
}

impl Every {
    /// Windows in UTC, of a length from a millisecond to a week.
    pub const fn of(length: Millis) -> Every {
        assert!(0 < length && length <= WEEK);
        Every { length: NonZeroU32::new(length as u32).unwrap(), zone: Zone::UTC }
    }

    pub fn parse(text: &str, zone: Zone) -> Result<Every, String> {
        let is_month = ["1mo", "1month"].contains(&&*text.replace(' ', ""));
        let fixed = duration(text).filter(|&length| length == WEEK || length >= SHORTEST && DAY % length == 0);
        match is_month.then_some(MONTH).or(fixed).and_then(|length| NonZeroU32::new(length as u32)) {
            Some(length) => Ok(Every { length, zone }),
            None => Err(format!(
                "`every` is {text:?}; use a length from \"10s\" to \"1d\" that divides a day, or \"1w\" or \"1mo\""
            )),
        }
    }

    /// That of a usual window, or of a long month. It is for rough sums only.
    pub fn length(self) -> Millis {
        self.length.get().into()
    }

    /// How long the root keeps such windows, at least. The longest sliding row can reach back further than 400 days.
    pub fn kept_for(self) -> Millis {
        (KEPT_WINDOWS * self.length()).min(KEPT_TIME).max((MAX_SLIDING_WINDOWS * self.length()).min(LONGEST_OVER))
    }

    pub fn is_monthly(self) -> bool {
        self.length() == MONTH
    }

    /// Whether every window has just that length.
    pub fn is_regular(self) -> bool {
        self.zone == Zone::UTC && !self.is_monthly()
    }

    /// The start of the window that a time is in.
    #[inline]
    pub fn start_of(self, mut time: Time) -> Time {
        loop {
            let (offset, stretch) = self.zone.offset_at(time);
            let start = self.on_the_clock(time.saturating_add(offset)).start.saturating_sub(offset);
            if start > stretch.start || self.begins_at_change(stretch.start) {
                return start.max(stretch.start);
            }
            time = stretch.start - 1;
        }
    }

    /// The start of the next one.
    #[inline]
    pub fn end_of(self, mut time: Time) -> Time {
        loop {
            let (offset, stretch) = self.zone.offset_at(time);
            let end = self.on_the_clock(time.saturating_add(offset)).end.saturating_sub(offset);
            if end < stretch.end || self.begins_at_change(stretch.end) {
                return end.min(stretch.end);
            }
            time = stretch.end;
        }
    }

    /// The start of the window that is so many after the one that a time is in, or before it.
    pub fn shift(self, time: Time, windows: i64) -> Time {
        let step = |start, _| if windows > 0 { self.end_of(start) } else { self.start_of(start - 1) };
        match self.is_regular() {
            true => self.start_of(time) + windows * self.length(),
            false => (0..windows.abs()).fold(self.start_of(time), step),
        }
    }

    /// The starts of the windows from `from` on, up to and including `to`.
    pub fn starts(self, from: Time, to: Time) -> impl Iterator<Item = Time> {
        let all = std::iter::successors(Some(self.end_of(from.saturating_sub(1))), move |&it| Some(self.end_of(it)));
        all.take_while(move |&start| start <= to && start < Time::MAX)
    }

    /// The start of a sliding row that ends with the window that a time is in.
    pub fn slid_to(self, time: Time, over: Millis) -> Time {
        self.shift(time, 1 - over / self.length())
    }

    /// Whether a window begins at a time at which the clocks change. So one does at each end of time.
    fn begins_at_change(self, time: Time) -> bool {
        let on_the_clock = |time| self.on_the_clock(self.zone.local(time));
        self.length() <= HOUR || [Time::MIN, Time::MAX].contains(&time) || on_the_clock(time - 1) != on_the_clock(time)
    }

    /// The window around a local time, if clocks never changed.
    #[inline]
    fn on_the_clock(self, local: Time) -> Range<Time> {
        let (into, length) = match self.length() {
            MONTH => into_month(local).unwrap_or((0, MONTH)),
            WEEK => (local.saturating_sub(A_MONDAY).rem_euclid(WEEK), WEEK),
            length => (local.rem_euclid(length), length),
        };
        local.saturating_sub(into)..local.saturating_add(length - into)
    }
}

/// How far a time is into its month, and how long that is. `None` after the year 9999.
fn into_month(time: Time) -> Option<(Millis, Millis)> {
    let date = Offset::UTC.to_datetime(Timestamp::from_millisecond(time).ok()?).date();
    Some((Millis::from(date.day() - 1) * DAY + time.rem_euclid(DAY), Millis::from(date.days_in_month()) * DAY))
}

impl Zone {
    /// From 0 to 23.
    pub(crate) fn hour(self, time: Time) -> i64 {
        self.local(time).rem_euclid(DAY) / HOUR
    }

    /// Monday is 1.
    pub(crate) fn weekday(self, time: Time) -> i64 {
        self.local(time).saturating_sub(A_MONDAY).rem_euclid(WEEK) / DAY + 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn time(text: &str) -> Time {
        text.parse::<Timestamp>().unwrap().as_millisecond()
    }

    #[test]
    fn windows_follow_changes_of_daylight_saving() {
        let cases = [
            ("1d", "Europe/London", "2026-03-29T00:00Z", "2026-03-29T23:00Z"),
            ("1d", "Europe/London", "2026-10-24T23:00Z", "2026-10-26T00:00Z"),
            ("1h", "Europe/London", "2026-10-25T00:00Z", "2026-10-25T01:00Z"),
            ("1h", "Europe/London", "2026-10-25T01:00Z", "2026-10-25T02:00Z"),
            ("8h", "Europe/London", "2026-10-24T23:00Z", "2026-10-25T08:00Z"),
            ("1w", "Europe/London", "2026-10-18T23:00Z", "2026-10-26T00:00Z"),
            ("1mo", "America/Los_Angeles", "2026-03-01T08:00Z", "2026-04-01T07:00Z"),
            ("1mo", "UTC", "2028-02-01T00:00Z", "2028-03-01T00:00Z"),
            ("1h", "Asia/Kolkata", "2026-07-01T00:30Z", "2026-07-01T01:30Z"),
            // Midnight is skipped, and then it comes twice.
            ("1d", "America/Havana", "2025-03-09T05:00Z", "2025-03-10T04:00Z"),
            ("1d", "America/Havana", "2025-11-02T04:00Z", "2025-11-03T05:00Z"),
            // The 30th was left out.
            ("1d", "Pacific/Apia", "2011-12-30T10:00Z", "2011-12-31T10:00Z"),
        ];
        for (length, zone, start, end) in cases {
            let every = Every::parse(length, Zone::named(zone).unwrap()).unwrap();
            for within in (time(start)..time(end)).step_by(600_000).chain([time(end) - 1]) {
                assert_eq!(every.start_of(within)..every.end_of(within), time(start)..time(end), "{zone} {start}");
            }
        }
    }

    #[test]
    fn windows_of_any_length_join_up() {
        for zone in ["Australia/Lord_Howe", "America/Santiago", "America/St_Johns", "Africa/Casablanca"] {
            for length in ["45m", "1h", "90m", "2h", "1d", "1w", "1mo"] {
                let every = Every::parse(length, Zone::named(zone).unwrap()).unwrap();
                for start in every.starts(time("2010-01-01T00:00Z"), time("2012-01-01T00:00Z")) {
                    assert_eq!([start, every.end_of(start) - 1].map(|it| every.start_of(it)), [start; 2]);
                }
            }
        }
    }
}
