//! Finds a reading's **twin**: the one that this depot made of the same message, from a broker or a gateway that two depots share.
//!
//! A message without a time is dated by each depot that takes it, and both do while its sensor moves. The two readings then differ by
//! a few milliseconds, so the log would not know them for duplicates.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;

use tiertrack_protocol::relay::Point;
use tiertrack_query::{Log, Millis, Time, Version, gap_in};

use crate::Depot;

/// Each depot's clock is within 250 ms of the truth.
const APART: Millis = 500;
/// A question is asked again within a minute, if its answer is lost. By then far fewer than this many others have been.
const MOST_REMEMBERED: usize = 1 << 16;

#[derive(Default)]
pub struct Twins {
    /// By sensor, for those whose messages come without times.
    undated: HashMap<String, Undated>,
    /// See [`Depot::note_kept_logged`].
    kept_logged: Option<BTreeMap<String, Vec<Time>>>,
    all_kept_logged: Option<Version>,
}

#[derive(Default)]
struct Undated {
    since: Time,
    /// The times of other depots' readings that have a twin here.
    matched: HashSet<Time>,
    /// The times of readings here that are another's twin already, or that another depot has passed on. Two pulses are two readings.
    spent: HashSet<Time>,
}

impl<L: Log> Depot<L> {
    /// Call when a sensor's messages begin to come without times, with the first one's date, and when they cease to.
    pub fn note_undated(&mut self, sensor: String, since: Option<Time>) {
        match since {
            Some(since) => _ = self.twins.undated.entry(sensor).or_insert(Undated { since, ..Undated::default() }),
            None => _ = self.twins.undated.remove(&sensor),
        }
    }

    /// Call if readings are kept aside for sensors that may have been moved here: with nothing at the start, and then with the times of
    /// each sensor's moves here whose kept readings have been logged. `all` is the version of the fleet, once none waits for an addition's time either.
    pub fn note_kept_logged(&mut self, moves: BTreeMap<String, Vec<Time>>, all: Option<Version>) {
        (self.twins.kept_logged, self.twins.all_kept_logged) = (Some(moves), all);
    }

    /// Whether its last sensor has gone, and readings may still be kept aside. It would be let go as soon as it had reported that.
    pub(crate) fn closes_on_kept(&self) -> bool {
        let layout = &self.numbering.layout;
        self.twins.kept_logged.is_some()
            && self.twins.all_kept_logged != Some(layout.fleet)
            && layout.sensors.iter().all(|it| it.retired.is_some())
            && layout.sensors.iter().any(|it| it.added > 0)
            && self.check_ready().is_ok()
    }

    /// Whether twins of the sensor's readings may still be kept aside, where no search finds them.
    pub(super) fn awaits_kept(&self, sensor: &str) -> bool {
        let came = self.latest_stay(sensor).and_then(|stay| stay.came);
        came.zip(self.twins.kept_logged.as_ref())
            .is_some_and(|(came, logged)| logged.get(sensor).is_none_or(|moves| !moves.contains(&came)))
    }

    /// Whether the log has the twin of another depot's reading.
    pub(super) fn has_twin(&mut self, sensor: &str, Point { time, value }: Point) -> io::Result<bool> {
        let Some(Undated { since, matched, spent }) = self.twins.undated.get_mut(sensor) else { return Ok(false) };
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
