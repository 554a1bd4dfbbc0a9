//! When the fleet changed, and when each depot began to report.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tiertrack_protocol::timing::CLOCKS_AGREE;
use tiertrack_query::{DepotId, Query, Time, Version};

use super::State;
use super::derived::index::Group;
use super::restore::Wait;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Timeline {
    /// The catalog versions that founded or changed the fleet.
    pub(crate) fleets: BTreeMap<Version, Time>,
    /// For those that were applied some time after they were dated, the latest end of a window that could have settled by then.
    #[serde(default)]
    ended: BTreeMap<Version, Time>,
    /// How far each depot's first report covered it.
    first_covered: BTreeMap<DepotId, Time>,
    /// For each column of labels that has been added or dropped, the times at which the fleet lacked it.
    #[serde(default)]
    absences: BTreeMap<String, Vec<(Time, Time)>>,
}

impl Timeline {
    pub(super) fn fleet_changed(&mut self, version: Version, time: Time) {
        self.fleets.insert(version, time);
    }

    pub(super) fn columns_changed(&mut self, before: &BTreeSet<&str>, after: &BTreeSet<&str>, time: Time) {
        for &name in before.symmetric_difference(after) {
            let absences = self.absences.entry(name.into()).or_default();
            match absences.last_mut() {
                _ if before.contains(name) => absences.push((time, Time::MAX)),
                Some(last) => last.1 = time,
                None => absences.push((Time::MIN, time)),
            }
        }
    }

    pub(super) fn absences_of(&self, column: &str) -> impl Iterator<Item = Range<Time>> {
        let named = self.absences.iter().filter(move |it| it.0.eq_ignore_ascii_case(column));
        named.flat_map(|it| it.1).map(|&(from, to)| from..to).filter(|it| !it.is_empty())
    }

    /// Only a depot's first call has any effect.
    pub(super) fn covered(&mut self, depot: DepotId, time: Time) {
        self.first_covered.entry(depot).or_insert(time);
    }

    pub fn first_covered(&self, depot: DepotId) -> Option<Time> {
        self.first_covered.get(&depot).copied()
    }

    /// The earliest of these depots', or `Time::MAX` if none has reported.
    pub fn first_covered_of(&self, depots: &[DepotId]) -> Time {
        depots.iter().filter_map(|&id| self.first_covered(id)).min().unwrap_or(Time::MAX)
    }

    /// See [`crate::Presence::times`]. `first_covered` is that of the group's depots.
    pub fn lifetime(&self, query: &Query, group: &Group, first_covered: Time) -> Range<Time> {
        let slides_from = query.over.and(query.since).unwrap_or(Time::MIN);
        first_covered.max(self.time_of(group.versions.added)).max(slides_from)..self.retired_at(group)
    }

    pub fn retired_at(&self, group: &Group) -> Time {
        if group.versions.retired == Version::MAX { Time::MAX } else { self.time_of(group.versions.retired) }
    }

    /// When a version was applied as a fleet. Not one that only took back sensors after a restore.
    pub fn applied_at(&self, version: Version) -> Option<Time> {
        if version == 0 { Some(0) } else { self.fleets.get(&version).copied() }
    }

    /// Only a window that ends by this can have settled before the fleet of this catalog version came into force.
    pub fn ended_before(&self, version: Version) -> Time {
        let fleet = self.fleets.range(..=version).next_back();
        fleet.map_or(0, |(version, time)| *self.ended.get(version).unwrap_or(time))
    }

    /// When the fleet of this catalog version came into force.
    pub fn time_of(&self, version: Version) -> Time {
        self.fleets.range(..=version).next_back().map_or(0, |(_, &time)| time)
    }
}

impl State {
    /// The time by which windows that no depot counts in have ended. It is the last tick's, but does not follow a clock's small steps back.
    /// Setting the time does not move it on, since a tick that was made before that may be applied after it.
    pub(crate) fn committed_time(&self) -> Time {
        self.recorded_time().map_or(0, |time| self.ended_to.min(time + CLOCKS_AGREE))
    }

    /// Call when a fleet that was asked for at this `time` has just been applied. Nothing settles while a restore makes changes again.
    pub(super) fn date_fleet(&mut self, time: Time) {
        let version = self.catalog.version;
        self.timeline.fleet_changed(version, time);
        if self.restore.wait == Wait::None && !self.is_as_release_0_6() {
            let covered =
                self.depots.iter().map(|it| it.reported.cursor.time.min(it.dating.lived_to.unwrap_or(Time::MAX)));
            let ended = covered.chain([self.committed_time()]).max().filter(|&ended| ended > time);
            self.timeline.ended.extend(ended.map(|ended| (version, ended)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Command, LeaderClock};

    #[test]
    fn a_tick_that_was_made_before_the_time_was_set_opens_no_window_again() {
        const T: Time = 1_800_000_000_000;
        let tick = |time, lacks_time| {
            let clock = LeaderClock { epoch: 1, ..LeaderClock::default() };
            Command::Tick { clock, root: 1, time, is_behind: false, lacks_time }
        };
        let mut state = State::default();
        let catalog = tiertrack_query::Catalog::default().into();
        state.apply(Command::Found { catalog, tuning: Default::default(), admin: [0; 32], time: T });
        let commands = [tick(T, false), Command::SetTime(T + 60_000), tick(T, true), tick(T + 60_500, false)];
        let ended = commands.map(|command| {
            state.apply(command);
            state.committed_time()
        });
        assert_eq!(ended, [T, T, T, T + 60_500]);
    }
}
