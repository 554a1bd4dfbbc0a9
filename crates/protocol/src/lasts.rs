//! How new each sensor's last covered reading can be.
//!
//! If a depot loses its disk, a reading may count only if it is newer than every reading of its sensor that has counted.
//! Sending each sensor's last time would cost more than all the answers do. So the root keeps an upper bound, which moves in
//! the same command as the cursor. A sensor that keeps step with the rest is bounded by the cursor's `newest`, at no cost.
//!
//! A hub is told the exact times as well. It passes them on only when it parks a depot, as it does before a reset.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Millis, SensorNo, Time};

use crate::Cursor;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Last {
    /// It is no later than this, which is -1 for a sensor that has had no reading since the floor.
    By(Time),
    /// It is no later than this long after the cursor's time, wherever that moves to.
    Within(Millis),
}

/// What turns one [`Lasts`] into another, in order. `None` is a sensor that goes by `newest` again.
pub type LastChanges = Vec<(SensorNo, Option<Last>)>;

/// The last times of the sensors whose bounds are not exact, in order.
pub type ExactLasts = Vec<(SensorNo, Time)>;

/// A report has no more of those, so that a slow link is not filled with them.
pub const MOST_EXACT: usize = 256;

/// An entry speaks for every sensor that has had its sensor's name at this depot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lasts(pub BTreeMap<SensorNo, Last>);

impl Last {
    /// The bound at `cursor`, for a sensor with this entry or none.
    pub fn at(last: Option<Last>, cursor: Cursor) -> Time {
        let own = last.map_or(Time::MAX, |last| match last {
            Last::By(time) => time,
            Last::Within(lead) => cursor.time.saturating_add(lead),
        });
        own.min(cursor.newest).max(-1)
    }
}

impl Lasts {
    pub fn with(&self, exact: &ExactLasts) -> Lasts {
        let mut lasts = self.clone();
        lasts.0.extend(exact.iter().map(|&(sensor, time)| (sensor, Last::By(time))));
        lasts
    }

    pub fn changes_to(&self, newer: &Lasts) -> LastChanges {
        let gone = self.0.keys().filter(|sensor| !newer.0.contains_key(sensor)).map(|&sensor| (sensor, None));
        let changed = newer.0.iter().filter(|(sensor, last)| self.0.get(sensor) != Some(last));
        let mut changes: Vec<_> = gone.chain(changed.map(|(&sensor, &last)| (sensor, Some(last)))).collect();
        changes.sort_unstable_by_key(|change| change.0);
        changes
    }

    /// Call with each report that moves the cursor. One with no list at all came through release 0.2.0, which vouches only
    /// for `newest`.
    pub fn apply(&mut self, changes: Option<&LastChanges>) {
        let Some(changes) = changes else { return self.0.clear() };
        for &(sensor, last) in changes {
            match last {
                Some(last) => self.0.insert(sensor, last),
                None => self.0.remove(&sensor),
            };
        }
    }
}
