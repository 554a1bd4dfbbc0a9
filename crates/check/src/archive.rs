//! Promise 8: `archived_to` keeps up with `covered_to`, and the archive holds just the readings that count up to it.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Ms;
use super::fleet::{Depot, Fleet};
use super::history::History;
use super::record::{Sighting, Watched};
use super::violation::{Kind, Violations};

/// How far `archived_to` may trail `covered_to`.
const MOST_LAG: Ms = 120_000;
/// A backlog is archived at least this many times as fast as it built up.
const CATCH_UP: Ms = 10;
/// A write that was finished as an outage began may take this long to show.
const IN_FLIGHT: Ms = 30_000;

/// What was seen of the archive during a run that had one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Archive {
    pub url: String,
    /// When it could not be reached.
    pub outages: Vec<Range<Ms>>,
    /// Each depot's `archived_to` just before the nodes were stopped.
    pub last: Vec<Option<Ms>>,
    /// The run waited for every reading to be archived.
    pub was_awaited: bool,
}

/// What the archive holds of one depot, once the run is over.
#[derive(Clone, Debug, Default)]
pub struct Holdings {
    /// Each sensor's name, with its times and its values in thousandths.
    pub sensors: Vec<(String, Vec<(Ms, i64)>)>,
    /// By a sensor's name and a reading's time, the log time that it gives.
    pub log_times: HashMap<String, HashMap<Ms, Ms>>,
}

/// What [`check`] measured.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outcome {
    /// The readings that had to be in the archive, and were.
    pub readings: u64,
    /// The most that `archived_to` trailed, outside backlogs.
    pub worst_lag: Ms,
}

impl Outcome {
    pub fn merge(&mut self, other: Outcome) {
        (self.readings, self.worst_lag) = (self.readings + other.readings, self.worst_lag.max(other.worst_lag));
    }
}

/// A run on many machines has no archive that the checker can read, but still shows `archived_to`.
pub fn check(
    fleet: &Fleet,
    depot: usize,
    history: &History,
    holdings: Option<&Holdings>,
    watched: &Watched,
    found: &mut Violations,
) -> Outcome {
    let (name, sightings) = (&fleet.depots[depot].name, &watched.depots[depot].sightings);
    for seen in sightings.iter().filter(|seen| seen.source.archived_to > seen.source.covered_to) {
        found.add(Kind::Archive, seen.from, || format!("{name} is archived past its coverage: {:?}", seen.source));
    }
    let mut outcome = Outcome::default();
    if watched.archive.is_some() || sightings.iter().any(|seen| seen.source.archived_to.is_some()) {
        outcome.worst_lag = check_pace(&fleet.depots[depot], sightings, watched, found);
    }
    if let Some((archive, holdings)) = watched.archive.as_ref().zip(holdings) {
        let case = Case { fleet, name, history, holdings, at: watched.end };
        outcome.readings = case.check(archive.last[depot], archive.was_awaited, found);
    }
    outcome
}

/// A backlog builds up while the depot is stale or the archive is out of reach, or at once if coverage leaps.
fn check_pace(
    Depot { name, stale_after, .. }: &Depot,
    sightings: &[Sighting],
    watched: &Watched,
    found: &mut Violations,
) -> Ms {
    let outages = watched.archive.as_ref().map_or(&[][..], |archive| &archive.outages);
    let (mut backlog_until, mut worst, mut before) = (Ms::MIN, 0, None::<&Sighting>);
    for seen @ Sighting { source, from, until, .. } in sightings {
        let Some(covered_to) = source.covered_to else { continue };
        let lag = covered_to - source.archived_to.unwrap_or(watched.start).max(watched.start);
        let leaps = before.is_some_and(|it| it.source.stale || it.source.covered_to < Some(covered_to - stale_after));
        if source.stale || leaps {
            backlog_until = backlog_until.max(from + lag / CATCH_UP);
        }
        for outage in outages.iter().filter(|outage| outage.start <= *until && *from <= outage.end) {
            backlog_until = backlog_until.max(outage.end + (lag + outage.end - from) / CATCH_UP);
            let is_deep = |it: &Sighting| it.from > outage.start + IN_FLIGHT;
            // A depot that was away brings word of what was stored before it left.
            let is_impossible = source.archived_to > Some(outage.start + IN_FLIGHT) && source.archived_to < Some(*from);
            if is_impossible && before.is_some_and(|it| is_deep(it) && it.source.archived_to < source.archived_to) {
                found.add(Kind::Archive, *from, || format!("{name} was archived during an outage: {source:?}"));
            }
        }
        if *from > backlog_until {
            worst = worst.max(lag);
            if lag > MOST_LAG {
                found.add(Kind::ArchiveLate, *from, || format!("{name} is archived {lag} ms behind: {source:?}"));
            }
        }
        before = Some(seen);
    }
    worst
}

struct Case<'a> {
    fleet: &'a Fleet,
    name: &'a str,
    history: &'a History,
    holdings: &'a Holdings,
    at: Ms,
}

impl Case<'_> {
    /// Each reading that counts, as its log time and what the archive should have for it.
    fn counted(&self) -> impl Iterator<Item = (Ms, (&str, Ms, i64))> {
        self.history.batches.iter().flat_map(|(logged_at, readings)| {
            let name = |sensor: usize| self.fleet.sensors[sensor].name();
            readings.iter().map(move |it| (*logged_at, (name(it.sensor), it.time, it.thousandths())))
        })
    }

    /// Returns how many readings were due and found.
    fn check(&self, archived_to: Option<Ms>, was_awaited: bool, found: &mut Violations) -> u64 {
        let (name, mut held) = (self.name, HashMap::new());
        for (sensor, readings) in &self.holdings.sensors {
            for &(time, value) in readings {
                if held.insert((sensor.as_str(), time, value), false).is_some() {
                    found.add(Kind::Archive, self.at, || format!("{sensor}'s record has its reading of {time} twice"));
                }
            }
        }
        for (_, reading) in self.counted() {
            held.entry(reading).and_modify(|counts| *counts = true);
        }
        let strays: BTreeSet<_> = held.iter().filter(|(_, counts)| !**counts).map(|(reading, _)| reading).collect();
        if let Some(first) = strays.first() {
            let count = strays.len();
            found.add(Kind::Archive, first.1, || format!("{name} has {count} archived that do not count: {first:?}"));
        }

        let given = |sensor: &str, time| self.holdings.log_times.get(sensor)?.get(&time).copied();
        let mut misdated = self.counted().filter(|it| held.contains_key(&it.1));
        if let Some((at, (sensor, time, _))) = misdated.find(|&(at, it)| given(it.0, it.1) != Some(at)) {
            let given = given(sensor, time);
            found.add(Kind::Archive, at, || format!("{sensor}'s reading of {time} was logged at {at}, not {given:?}"));
        }

        let (mut present, mut missing) = (0, Vec::new());
        for (logged_at, reading) in self.counted().filter(|it| was_awaited || Some(it.0) <= archived_to) {
            if held.contains_key(&reading) {
                present += 1;
            } else if !self.history.destroyed.contains(&logged_at) {
                missing.push((logged_at, reading));
            }
        }
        let (claimed, awaited): (Vec<_>, Vec<_>) = missing.into_iter().partition(|it| Some(it.0) <= archived_to);
        for (kind, missing) in [(Kind::Archive, claimed), (Kind::ArchiveLate, awaited)] {
            let Some((first, last)) = missing.first().zip(missing.last()) else { continue };
            let count = missing.len();
            found.add(kind, first.0, || {
                format!("{name} is archived to {archived_to:?}, but lacks {count} readings: {first:?} to {last:?}")
            });
        }
        present
    }
}
