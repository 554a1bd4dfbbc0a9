//! Finds a reading's **twin**: the one that this depot made of the same message, at a broker that two depots share.
//!
//! A message without a time is dated by each depot that takes it, and both do while its sensor moves. The two readings then differ by
//! a few milliseconds, so the log would not know them for duplicates.

use std::collections::{HashMap, HashSet};
use std::io;

use tiertrack_protocol::relay::Point;
use tiertrack_query::{Log, Millis, Time, gap_in};

use crate::Depot;

/// Each depot's clock is within 250 ms of the truth.
const APART: Millis = 500;
/// A question is asked again within a minute, if its answer is lost. By then far fewer than this many others have been.
const MOST_REMEMBERED: usize = 1 << 16;

/// By sensor, for those whose messages come from the broker without times.
#[derive(Default)]
pub struct Twins(HashMap<String, Undated>);

#[derive(Default)]
struct Undated {
    since: Time,
    /// The times of other depots' readings that have a twin here.
    matched: HashSet<Time>,
    /// The times of readings here that are another's twin already, or that another depot has passed on. Two pulses are two readings.
    spent: HashSet<Time>,
}

impl<L: Log> Depot<L> {
    /// Call when a sensor's messages begin to come from the broker without times, with the first one's date, and when they cease to.
    pub fn note_undated(&mut self, sensor: String, since: Option<Time>) {
        match since {
            Some(since) => _ = self.twins.0.entry(sensor).or_insert(Undated { since, ..Undated::default() }),
            None => _ = self.twins.0.remove(&sensor),
        }
    }

    /// Whether the log has the twin of another depot's reading.
    pub(super) fn has_twin(&mut self, sensor: &str, Point { time, value }: Point) -> io::Result<bool> {
        let Some(Undated { since, matched, spent }) = self.twins.0.get_mut(sensor) else { return Ok(false) };
        if spent.len() >= MOST_REMEMBERED {
            (*matched, *spent) = Default::default();
        }
        let mut after = time.saturating_sub(APART).max(*since) - 1;
        while !matched.contains(&time) {
            let next = match self.log.reading_after(self.numbering.all_of_name(sensor), after, Time::MAX) {
                // The caller's own search meets that gap too, and has it fetched.
                Err(error) if gap_in(&error, &self.log).is_some() => return Ok(false),
                next => next?.map(|it| it.logged).filter(|it| it.time <= time.saturating_add(APART)),
            };
            match next {
                Some(own) if own.value == value && spent.insert(own.time) => _ = matched.insert(time),
                Some(own) => after = own.time,
                None => {
                    spent.insert(time);
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}
