//! What the records other than readings amount to, over a prefix of a log.
//!
//! Values can depend on such a record however old it is. So these are part of every checkpoint, and outlast trimming and damage.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Break, Heard, Mark, PendingSpans, Record, SensorNo, SensorRun, Time, Version};

/// Forgetting the oldest only brings the next into force early. They take about 10 bytes each, in every segment's head.
const MOST_HEARD: usize = 256;
/// In runs of sensors, at about 11 bytes each. A rule looks back a day, so only the last few matter.
const MOST_PERIOD_CHANGES: usize = 16_384;
/// A cursor names only the last few, and the root keeps the rest.
const MOST_LOST: usize = 64;
/// At about 14 bytes each. An older image only has more to fetch and offer.
const MOST_BOOTS: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Facts {
    /// How many records were not readings in order, and the log time of the last.
    pub count: u64,
    pub last_at: Option<Time>,
    /// The id of the [`crate::Branch`] whose versions these are.
    pub roots: u64,
    #[serde(default)]
    pub numbers: LogNumbers,
    /// Each with the log time from which it was in force, oldest first.
    pub heard: Vec<(Time, Heard)>,
    /// The same for the fleets from before a break, as far back as they are known. Only the archive needs them.
    #[serde(default)]
    pub earlier_fleets: Vec<(Time, Version)>,
    /// The sensors that have a period now, in order.
    pub periods: Vec<SensorRun>,
    /// Each log time from which some sensors had gained or lost one, oldest first.
    pub period_changes: Vec<(Time, SensorRun)>,
    #[serde(default)]
    pub pending: PendingSpans,
    /// The stays that moves had ended by this version are released.
    #[serde(default)]
    pub released: Version,
    /// For each sensor that has had a late reading, the log time of the last.
    #[serde(default)]
    pub late: BTreeMap<SensorNo, Time>,
    /// The first and last log time of each range that was destroyed before it counted, in the order of their records.
    #[serde(default)]
    pub lost: Vec<(Time, Time)>,
    /// All other facts are of the log since then.
    #[serde(default)]
    pub broke: Option<Break>,
    /// As in the last [`Record::Reset`].
    #[serde(default)]
    pub reset_at: Option<Time>,
    /// Both times of each of the last few.
    #[serde(default)]
    pub resets: Vec<(Time, Time)>,
    /// The last mark of each earlier boot, oldest first. So a checkpoint shows an old image how much of this log it has.
    #[serde(default)]
    pub boot_ends: Vec<Mark>,
}

/// How the numbers of a log's first sensors differ from the catalog's. It never changes, and only a migrated log has one that is not empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogNumbers {
    /// The log's number for each of the catalog's first sensors.
    pub in_log: Vec<SensorNo>,
    /// The names of the sensors that the catalog lacks, in the log's order. The catalog's later sensors come after all of these.
    pub strays: Vec<String>,
}

impl Facts {
    pub fn apply(&mut self, logged_at: Time, record: &Record) {
        match record {
            Record::Heard(heard) => self.heard.push((logged_at, *heard)),
            Record::Periods(runs) => {
                self.period_changes.extend(self.among_known(runs).into_iter().map(|run| (logged_at, run)));
                self.periods = runs_of(sensors_in(&self.periods).symmetric_difference(&sensors_in(runs)).copied());
            }
            Record::Inherited(facts) => {
                let Facts { roots, heard, earlier_fleets, periods, period_changes, numbers, .. } = Facts::clone(facts);
                *self =
                    Facts { roots, heard, earlier_fleets, periods, period_changes, numbers, ..std::mem::take(self) };
            }
            // A branch may bring the same news again, after versions that these roots gave.
            &Record::NewRoots { id, shared } if id != self.roots => {
                self.roots = id;
                for (_, heard) in &mut self.heard {
                    (heard.version, heard.fleet) = (heard.version.min(shared), heard.fleet.min(shared));
                }
            }
            Record::Pending { .. } => self.pending.keep(logged_at),
            &Record::Resolved(resolved) => self.pending.resolve(logged_at, resolved),
            &Record::Release(version) => self.released = version,
            Record::Late { reading, .. } => drop(self.late.insert(reading.sensor, logged_at)),
            &Record::Lost { from, to } => self.lost.push((from, to)),
            &Record::Break { newest } => self.broke = Some(Break { logged_at, newest }),
            &Record::Reset { at, noticed_at } => {
                self.reset_at = self.reset_at.max(Some(at));
                self.resets.push((at, noticed_at));
            }
            _ => {}
        }
        self.lost.drain(..self.lost.len().saturating_sub(MOST_LOST));
        self.resets.drain(..self.resets.len().saturating_sub(MOST_LOST));
        self.heard.drain(..self.heard.len().saturating_sub(MOST_HEARD));
        self.period_changes.drain(..self.period_changes.len().saturating_sub(MOST_PERIOD_CHANGES));
        (self.count, self.last_at) = (self.count.saturating_add(1), Some(logged_at));
    }

    pub(crate) fn end_boot(&mut self, last: Mark) {
        self.boot_ends.push(last);
        self.boot_ends.drain(..self.boot_ends.len().saturating_sub(MOST_BOOTS));
    }

    /// What was in force up to this log time may have been forgotten. It is -1 if nothing has.
    pub fn forgotten_to(&self) -> Time {
        self.heard.first().filter(|_| self.heard.len() >= MOST_HEARD).map_or(-1, |it| it.0 - 1)
    }

    pub fn last_heard(&self) -> Option<Heard> {
        self.heard.last().map(|it| it.1)
    }

    /// What was in force at a log time. `None` if the log has heard nothing.
    pub fn heard_by(&self, time: Time) -> Option<Heard> {
        let later = self.heard.partition_point(|it| it.0 <= time);
        self.heard.get(later.saturating_sub(1)).map(|it| it.1)
    }

    pub fn fleet_at(&self, time: Time) -> Option<Version> {
        self.heard_by(time).map(|heard| heard.fleet)
    }

    /// Leaves out the sensors that the log has yet to hear of. Those begin with their periods, which is no change.
    pub fn among_known(&self, runs: &[SensorRun]) -> Vec<SensorRun> {
        let Some(last) = self.last_heard().and_then(|heard| heard.sensors.checked_sub(1)) else { return Vec::new() };
        let last = SensorNo::try_from(last).unwrap_or(SensorNo::MAX);
        runs.iter().filter(|run| run.0 <= last).map(|run| (run.0, run.1.min(last))).collect()
    }

    /// The log time from which the depot has known of this version of the catalog. `None` if it has yet to hear of it.
    pub fn heard_at(&self, version: Version) -> Option<Time> {
        self.heard.iter().rev().take_while(|it| it.1.version >= version).last().map(|it| it.0)
    }
}

/// `sensors` must be in order.
pub fn runs_of(sensors: impl IntoIterator<Item = SensorNo>) -> Vec<SensorRun> {
    let mut runs = Vec::<SensorRun>::new();
    for sensor in sensors {
        match runs.last_mut().filter(|run| run.1.checked_add(1) == Some(sensor)) {
            Some(run) => run.1 = sensor,
            None => runs.push((sensor, sensor)),
        }
    }
    runs
}

pub fn sensors_in(runs: &[SensorRun]) -> BTreeSet<SensorNo> {
    runs.iter().flat_map(|&(first, last)| first..=last).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Hears of a fleet of so many sensors, in which these gain or lose their periods.
    fn hear(facts: &mut Facts, time: Time, (fleet, sensors): (Version, u32), periods: &[SensorRun]) {
        facts.apply(time, &Record::Periods(periods.to_vec()));
        facts.apply(time, &Record::Heard(Heard { version: fleet, fleet, sensors, lineage: 0 }));
    }

    /// The door loses its period, the fleet changes again, and a backup from before both is restored.
    #[test]
    fn a_change_of_period_is_kept_for_restored_roots_though_the_fleet_has_changed_since() {
        let mut facts = Facts::default();
        hear(&mut facts, 1, (0, 1), &[(0, 0)]);
        hear(&mut facts, 20, (1, 1), &[(0, 0)]);
        hear(&mut facts, 40, (2, 1), &[]);
        facts.apply(60, &Record::NewRoots { id: 7, shared: 0 });
        hear(&mut facts, 60, (0, 1), &[(0, 0)]);
        assert_eq!((facts.period_changes, facts.periods), (vec![(20, (0, 0)), (60, (0, 0))], vec![(0, 0)]));
    }

    #[test]
    fn a_version_that_another_branch_gives_out_again_has_yet_to_be_heard() {
        let mut facts = Facts::default();
        (1..=3).for_each(|fleet| hear(&mut facts, 10 * Time::from(fleet), (fleet, 1), &[]));
        facts.apply(40, &Record::NewRoots { id: 7, shared: 2 });
        assert_eq!([2, 3].map(|version| facts.heard_at(version)), [Some(20), None]);
        hear(&mut facts, 40, (3, 1), &[]);
        assert_eq!([10, 20, 30, 40].map(|time| facts.fleet_at(time).unwrap()), [1, 2, 2, 3]);
        assert_eq!(facts.heard_at(3), Some(40));
    }

    #[test]
    fn a_new_sensors_period_is_no_change() {
        let mut facts = Facts::default();
        hear(&mut facts, 1, (0, 2), &[]);
        hear(&mut facts, 2, (1, 20_000), &[(1, 19_999)]);
        assert_eq!((facts.period_changes, facts.periods), (vec![(2, (1, 1))], vec![(1, 19_999)]));
    }

    #[test]
    fn only_the_oldest_changes_are_dropped() {
        let (mut facts, last) = (Facts::default(), MOST_PERIOD_CHANGES as Time + 10);
        (0..=last).for_each(|time| hear(&mut facts, time, (time as Version, 1), &[(0, 0)]));
        assert!(facts.period_changes.iter().map(|it| it.0).eq(11..=last));
        let oldest = last + 1 - MOST_HEARD as Time;
        assert_eq!([0, oldest, last].map(|time| Time::from(facts.fleet_at(time).unwrap())), [oldest, oldest, last]);
    }

    #[test]
    fn the_same_roots_twice_take_back_no_version_of_their_own() {
        let (mut facts, roots) = (Facts::default(), Record::NewRoots { id: 7, shared: 1 });
        let heard = Record::Heard(Heard { version: 2, fleet: 2, ..Heard::default() });
        [&roots, &heard, &roots].into_iter().for_each(|record| facts.apply(10, record));
        assert_eq!(facts.fleet_at(10), Some(2));
    }
}
