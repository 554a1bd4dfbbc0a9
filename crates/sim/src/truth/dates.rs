//! When each cursor of a log that was ahead came to be covered. A cut excursion ends "at that event", and not at its log time.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tiertrack_protocol::Cursor;
use tiertrack_query::Time;

/// "`time` is within 5 s of the truth."
const TOLERANCE: Time = 5000;
/// The roots' state learns the time at each tick.
const GRAIN: Time = 1000;

/// By log time, the earliest and the latest that its date may be.
#[derive(Clone, Default)]
pub struct Dates(BTreeMap<Time, (Time, Time)>);

impl Dates {
    /// It was truly made at `made_at`, and the roots show it at their time `shown_at`. They may be slow, as its readings then show.
    pub fn note(&mut self, cursor: Cursor, made_at: Time, shown_at: Time) {
        let earliest = made_at.min(shown_at) - GRAIN;
        if cursor.time > earliest + TOLERANCE {
            self.0.entry(cursor.time).or_insert((earliest, shown_at.max(cursor.newest) + GRAIN));
        }
    }

    /// The times at which an excursion may end that is cut at this log time.
    pub fn of(&self, log_time: Time) -> RangeInclusive<Time> {
        let (earliest, latest) = self.0.get(&log_time).copied().unwrap_or((log_time, log_time));
        earliest..=if log_time - TOLERANCE > latest { latest } else { log_time }
    }

    /// The earliest of those, for any cursor from one log time to another.
    pub fn earliest(&self, from: Time, to: Time) -> Time {
        self.0.range(from..=to.max(from)).map(|it| it.1.0).fold(from, Time::min)
    }
}
