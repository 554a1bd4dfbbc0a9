//! Releases of moved sensors, which a restore must not undo.
//!
//! Once a release is covered, the new depot counts whatever the old one's log lacks. Restored roots may be offered another disk's log
//! that fits their cursor and has those readings. So the history names the log that was released, and the depot is held to it.
//!
//! A retired depot may never report a release. So when another depot asks about one that is away, the root **imposes** it at the cursor.
//! So it does for any depot, once an operator has accepted readings that wait for that.
//! If that depot turns up, whatever it has logged for those sensors since is passed on.

use std::collections::BTreeSet;

use tiertrack_protocol::history::Act;
use tiertrack_protocol::{CoveredRelease, Cursor};
use tiertrack_query::{Departure, DepotId, SensorNo, Time, Version};

use super::State;

impl State {
    /// Call when a report has raised a depot's [`Cursor::released`]. Hubs are sent the entry before any question that rests on it.
    pub(super) fn record_release(&mut self, depot: DepotId) {
        let Cursor { released: version, time, .. } = self.cursor(depot);
        let (last, time) = (version.min(self.last_departure(depot)), time.max(self.ticked_at.unwrap_or(0)));
        self.depots[depot as usize].released_at.entry(last).or_insert(time);
        if self.forgotten_release(depot).is_none() && version <= self.catalog.fleet_version {
            self.enter_release(depot, version);
        }
    }

    /// A time by which a depot had reported that it had released the stays which this version ended.
    pub(super) fn released_at(&self, depot: DepotId, version: Version) -> Option<Time> {
        let recorded = self.depots[depot as usize].released_at.range(version..).next().map(|it| *it.1);
        // Earlier releases kept no such time.
        recorded.or(self.unsigned_to).filter(|_| self.cursor(depot).released >= version)
    }

    /// Call when an operator accepts what is pending at a depot, of one sensor or of all. The depots that those came from are parked,
    /// since a release can be imposed only where no report can move the cursor.
    pub(super) fn order_releases(&mut self, at: DepotId, sensor: Option<SensorNo>) {
        let entry = &self.catalog.depots[at as usize];
        let name = |no: SensorNo| &entry.sensors[usize::from(no)].name;
        let stays = entry.stays.iter().filter(|(no, _)| sensor.is_none_or(|it| name(it) == name(**no)));
        let stays = stays.filter(|(_, stay)| stay.left.as_ref().is_none_or(|left| !self.is_released(at, left.version)));
        for id in BTreeSet::from_iter(stays.flat_map(|(_, stay)| stay.earlier.keys().copied())) {
            let last = self.last_departure(id);
            if id == at || self.is_released(id, last) {
                continue;
            }
            let has_hub = self.hub_of(id).is_some();
            let depot = &mut self.depots[id as usize];
            depot.release_ordered = last;
            if let Some(cohort) = depot.cohort.filter(|_| has_hub && !std::mem::replace(&mut depot.evicted, true)) {
                self.fence(cohort);
            }
        }
    }

    /// Releases all the stays that have ended at a depot, if no hub speaks for it and nobody is to wait for it.
    pub(super) fn impose_release(&mut self, depot: DepotId) {
        let is_retired = self.catalog.depots[depot as usize].retired_at.is_some();
        // More than a restored cursor covers may have counted there.
        let is_gone = is_retired && !self.awaits_arrears(depot) && self.forgotten_to(depot).is_none();
        let is_ordered = self.depots[depot as usize].release_ordered >= self.last_departure(depot);
        // A hub that is down parks nothing, and may yet come back and report.
        let dead_hub = self.hub_of(depot).filter(|&hub| self.hubs[hub as usize].is_down());
        if let Some(hub) = dead_hub.filter(|_| is_ordered && !self.is_as_release_0_6())
            && !self.is_released(depot, self.last_departure(depot))
        {
            self.orphan(hub);
        }
        let may_impose = (is_gone || is_ordered) && self.hub_of(depot).is_none();
        if may_impose && !self.is_as_release_0_4 && !self.is_released(depot, self.last_departure(depot)) {
            let release = self.enter_release(depot, self.last_departure(depot));
            self.recall_release(depot, release);
        }
    }

    fn enter_release(&mut self, depot: DepotId, version: Version) -> CoveredRelease {
        let release = self.release_at_cursor(depot, version);
        self.record(self.entry(String::new(), self.ticked_at.unwrap_or(0), Act::Released { depot, release }));
        release
    }

    pub(super) fn release_at_cursor(&self, depot: DepotId, version: Version) -> CoveredRelease {
        let cursor @ Cursor { time, broke_at, .. } = self.cursor(depot);
        CoveredRelease { version, time, mark: cursor.mark(), broke_at }
    }

    /// Whether all that will ever count is covered, in the stays at a depot that had ended by this version.
    pub(super) fn is_released(&self, depot: DepotId, version: Version) -> bool {
        let is_imposed = |it: CoveredRelease| it.version >= version && it == self.release_at_cursor(depot, it.version);
        self.cursor(depot).released >= version || self.forgotten_release(depot).is_some_and(is_imposed)
    }

    pub(super) fn departures(&self, depot: DepotId) -> impl Iterator<Item = &Departure> {
        self.catalog.depots[depot as usize].stays.values().filter_map(|stay| stay.left.as_ref())
    }

    pub(super) fn last_departure(&self, depot: DepotId) -> Version {
        self.departures(depot).map(|left| left.version).max().unwrap_or(0)
    }

    /// Holds a depot to a release that its cursor lacks. A hub that lacked it may have welcomed the depot already, and has to do so again.
    pub(super) fn recall_release(&mut self, depot: DepotId, release: CoveredRelease) {
        // Release 0.5.0 may have merged it into the history after a later one.
        if self.depots[depot as usize].release.as_ref().is_some_and(|known| known.version > release.version) {
            return;
        }
        self.depots[depot as usize].release = Some(release.into());
        if self.forgotten_release(depot).is_some() {
            self.depots[depot as usize].ownership.forget_places();
            self.hub_of(depot).into_iter().for_each(|hub| self.orphan(hub));
        }
    }

    pub(super) fn forgotten_release(&self, depot: DepotId) -> Option<CoveredRelease> {
        let release = self.depots[depot as usize].release.as_deref().copied();
        release.filter(|it| it.version > self.cursor(depot).released)
    }
}
