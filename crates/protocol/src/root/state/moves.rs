//! Which depots a sensor has been at, for those who read its record.
//!
//! The archive learns that a sensor was at a depot from its readings. So it would know nothing of a stay at one that is away, and
//! the record would look whole. The roots therefore have a hub store each move, and ask one after another until that is done.
//!
//! A restore can take a sensor back to an earlier depot, and the roots cannot know that it has. So its next move is stored with its
//! **departure**: an arrival, one millisecond earlier, at the depot that it leaves.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiertrack_query::{DepotId, HubId, Time, Version};

use super::State;
use crate::message::{Arrival, RootToHub};
use crate::time::Mono;
use crate::timing::MOVES_RETRY;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Moves {
    /// The archive has those up to this version of the fleet.
    stored: Version,
    /// The hub that was last asked to store more, and when.
    asked: Option<(HubId, Mono)>,
    /// The time of the first tick after the last restore, which may have undone any move before that.
    restored_at: Option<Time>,
}

impl Moves {
    pub fn note_restore(&mut self) {
        self.restored_at = Some(Time::MAX);
    }
}

/// The version that put a sensor at a depot, its time, and the depot.
type Stay = (Version, Time, DepotId);

impl State {
    /// Call at each tick.
    pub(super) fn send_moves(&mut self) {
        if self.registry.moves.restored_at == Some(Time::MAX) && self.recorded_time().is_some() {
            self.registry.moves.restored_at = self.ticked_at;
        }
        let (Moves { stored, asked, restored_at }, fleet) = (self.registry.moves.clone(), self.catalog.fleet_version);
        let is_due = stored < fleet && asked.is_none_or(|(_, at)| self.now - at >= MOVES_RETRY);
        if !is_due || self.registry.archive.is_none() || self.is_replaying_older {
            return;
        }
        let count = self.hubs.len() as HubId;
        let turn = asked.map_or(0, |(last, _)| last + 1);
        let Some(hub) = (turn..count).chain(0..turn).find(|&hub| self.hubs[hub as usize].is_connected()) else {
            return;
        };
        // The first try is worth its acknowledgements. More may be for an archive that is down.
        if asked.is_some() && !self.has_spare_budget() {
            return;
        }
        let sensors = self.catalog.depots.iter().flat_map(|depot| &depot.sensors);
        let added = BTreeSet::from_iter(sensors.filter(|it| it.added > stored).map(|it| it.name.as_str()));
        let mut arrivals = Vec::new();
        for (sensor, stays) in self.stays(|name| added.contains(name)) {
            let news = stays[1..].iter().filter(|stay| stay.0 > stored);
            // Its first depot is news only once it has had another.
            let first = stays.first().filter(|_| stays.get(1).is_some_and(|second| second.0 > stored));
            let departures = stays.windows(2).filter(|pair| pair[1].0 > stored && Some(pair[0].1) <= restored_at);
            let departures = departures.map(|pair| (pair[1].0, (pair[1].1 - 1).max(0), pair[0].2));
            arrivals.extend(first.into_iter().chain(news).copied().chain(departures).map(|(_, time, depot)| Arrival {
                sensor: sensor.to_owned(),
                depot: self.catalog.depots[depot as usize].name.clone(),
                time,
            }));
        }
        if arrivals.is_empty() {
            return self.hear_moves_stored(fleet);
        }
        self.registry.moves.asked = Some((hub, self.now));
        self.tell(hub, RootToHub::Moves(fleet, arrivals));
    }

    pub(super) fn hear_moves_stored(&mut self, fleet: Version) {
        if fleet > self.registry.moves.stored && fleet <= self.catalog.fleet_version {
            (self.registry.moves.stored, self.registry.moves.asked) = (fleet, None);
        }
    }

    /// Whether the sensor was at another depot than its `present` one in this period, and that has not archived its part.
    pub(crate) fn has_unarchived_stay(&self, sensor: &str, present: DepotId, from: Time, to: Time) -> bool {
        let stays = self.stays(|name| name == sensor);
        let ended = stays.values().flat_map(|stays| stays.windows(2)).map(|pair| (pair[0].2, pair[0].1, pair[1].1));
        ended.chain(self.undone_stays(sensor)).any(|(depot, came, left)| {
            depot != present && came < to && left >= from && self.cursor(depot).archival.to < left.min(to - 1)
        })
    }

    /// Whether a restore may have undone a stay at another depot that lasted to this time. The `present` one cannot tell.
    pub(super) fn may_have_undone_stay(&self, sensor: &str, present: DepotId, from: Time) -> bool {
        self.registry.moves.restored_at.is_some_and(|restored_at| from <= restored_at)
            || self.undone_stays(sensor).any(|(depot, _, left)| depot != present && left >= from)
    }

    /// The depots that have given such a sensor back after a restore, each with a time before it came and the time when it left.
    fn undone_stays(&self, name: &str) -> impl Iterator<Item = (DepotId, Time, Time)> {
        (0..).zip(self.catalog.depots.iter()).flat_map(move |(id, depot)| {
            depot.ended.iter().filter_map(move |(&no, &left)| {
                let sensor = depot.sensors.get(usize::from(no)).filter(|sensor| sensor.name == name)?;
                Some((id, self.timeline.time_of(sensor.added), left))
            })
        })
    }

    /// Each one's stays, in order. A relabel does not begin another.
    fn stays(&self, is_wanted: impl Fn(&str) -> bool) -> BTreeMap<&str, Vec<Stay>> {
        let mut stays: BTreeMap<&str, Vec<Stay>> = BTreeMap::new();
        for (id, depot) in (0..).zip(self.catalog.depots.iter()) {
            for sensor in depot.sensors.iter().filter(|sensor| is_wanted(&sensor.name)) {
                if let Some(time) = self.timeline.applied_at(sensor.added) {
                    stays.entry(&sensor.name).or_default().push((sensor.added, time, id));
                }
            }
        }
        for stays in stays.values_mut() {
            stays.sort_unstable();
            stays.dedup_by_key(|stay| stay.2);
        }
        stays
    }
}
