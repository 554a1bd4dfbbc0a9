//! Finds a reading's **twin**: the one that this depot made of the same message, from a broker or a gateway that two depots share.
//!
//! A message without a time is dated by each depot that takes it, and both do while its sensor moves. The two readings then differ by
//! a few milliseconds, so the log would not know them for duplicates.

use std::collections::{HashMap, HashSet};
use std::io;
use std::ops::Range;

use tiertrack_protocol::relay::Point;
use tiertrack_query::{Log, TWINS_WITHIN, Time, gap_in};

use crate::Depot;

/// A question is asked again within a minute, if its answer is lost. By then far fewer than this many others have been.
const MOST_REMEMBERED: usize = 1 << 16;

#[derive(Default)]
pub struct Twins {
    by_sensor: HashMap<String, Matches>,
    /// See [`Depot::note_undated_before_stamps`].
    unstamped: HashMap<String, Range<Time>>,
}

#[derive(Default)]
struct Matches {
    /// The times of other depots' readings that have a twin here.
    matched: HashSet<Time>,
    /// The times of readings here that are another's twin already, or that another depot has passed on. Two pulses are two readings.
    spent: HashSet<Time>,
}

impl<L: Log> Depot<L> {
    /// Says between which times an earlier release dated each of these sensors' readings. Those have no stamps.
    pub fn note_undated_before_stamps(&mut self, sensors: impl IntoIterator<Item = (String, Range<Time>)>) {
        self.twins.unstamped.extend(sensors);
    }

    /// Whether the log has the twin of another depot's reading.
    pub(super) fn has_twin(&mut self, sensor: &str, point: Point) -> io::Result<bool> {
        let mut matches =
            self.twins.by_sensor.remove(sensor).filter(|it| it.spent.len() < MOST_REMEMBERED).unwrap_or_default();
        let has_twin = self.match_twin(sensor, point, &mut matches);
        self.twins.by_sensor.extend((!matches.spent.is_empty()).then(|| (sensor.to_owned(), matches)));
        match has_twin {
            // The caller's own search meets that gap too, and has it fetched.
            Err(error) if gap_in(&error, &self.log).is_some() => Ok(false),
            has_twin => has_twin,
        }
    }

    fn match_twin(&self, sensor: &str, Point { time, value }: Point, matches: &mut Matches) -> io::Result<bool> {
        let (mut after, unstamped) = (time.saturating_sub(TWINS_WITHIN) - 1, self.twins.unstamped.get(sensor));
        while !matches.matched.contains(&time) {
            let next = self.log.reading_after(self.numbering.all_of_name(sensor), after, Time::MAX)?;
            let Some(own) = next.filter(|it| it.time <= time.saturating_add(TWINS_WITHIN)) else {
                matches.spent.insert(time);
                return Ok(false);
            };
            if own.value == value
                && !matches.spent.contains(&own.time)
                && (unstamped.is_some_and(|it| it.contains(&own.time)) || self.was_dated_here(sensor, own.time)?)
            {
                matches.spent.insert(own.time);
                matches.matched.insert(time);
            }
            after = own.time;
        }
        Ok(true)
    }
}
