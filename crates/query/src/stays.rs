//! The stays that moves begin and end.
//!
//! A move fixes one time, `moved_at`. Readings that are dated later count only at the new depot. Earlier ones count at the old depot
//! until it has released the stay, and after that at the new one, if they have not counted yet. `docs/moves.md` has the whole story.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Catalog, DepotId, FleetDiff, Layout, RuleTerms, Sensor, SensorNo, Time, Version};

/// By the first number of each stay that a move began or ended. A stay has all its name's numbers from that one until the next stay's.
pub type Stays = BTreeMap<SensorNo, Stay>;

/// A sensor's spell at one depot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stay {
    /// The `moved_at` of the move that began it.
    pub came: Option<Time>,
    /// The other depots that the sensor had been at when it began, each with the `moved_at` of its last move from there.
    pub earlier: BTreeMap<DepotId, Time>,
    pub left: Option<Departure>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Departure {
    pub version: Version,
    pub moved_at: Time,
    /// The depot that the sensor was last put at, by this move or a later one, and its name.
    pub now_at: (DepotId, String),
    /// The version by which this depot had been retired too. Readers of the archive do not wait for its release then.
    pub closed: Option<Version>,
}

impl RuleTerms {
    /// Whether a move had begun the stay with this `first` number when the rule ended. Its readings may then have been on their way.
    pub fn ended_after_arrival(self, first: SensorNo, stays: &Stays, sensors: &[Sensor]) -> bool {
        stays.get(&first).is_some_and(|stay| stay.came.is_some())
            && sensors.get(usize::from(first)).is_some_and(|sensor| Some(sensor.added) < self.ended)
    }
}

impl Layout {
    pub fn departures(&self) -> impl Iterator<Item = &Departure> {
        self.stays.values().filter_map(|stay| stay.left.as_ref())
    }
}

impl Catalog {
    /// Call when `diff` has been applied. `earliest` is given the depots that sensors have left, and returns the least that `moved_at` may be.
    pub fn note_moves(&mut self, diff: &mut FleetDiff, earliest: impl FnOnce(&BTreeSet<DepotId>) -> Time) {
        let (version, moves) = (self.version, self.new_moves(diff));
        if !moves.is_empty() {
            let last_moves = moves.iter().filter_map(|it| self.depots[it.from.0 as usize].stays.get(&it.from.1)?.came);
            let moved_at = last_moves.fold(earliest(&moves.iter().map(|it| it.from.0).collect()), Time::max);
            moves.iter().for_each(|it| self.note_move(it, version, moved_at));
            diff.moved_at = Some(moved_at);
        }
        let is_open = |stay: &Stay| stay.left.as_ref().is_some_and(|left| left.closed.is_none());
        for depot in self.depots.iter_mut().filter(|it| it.retired_at.is_some() && it.stays.values().any(is_open)) {
            for left in depot.stays.values_mut().filter_map(|stay| stay.left.as_mut()) {
                left.closed.get_or_insert(version);
            }
        }
    }

    /// A retired sensor that is brought back at another depot has moved too.
    fn new_moves(&self, diff: &FleetDiff) -> Vec<Move> {
        let names = diff.sensors_moved.iter().map(|it| &it.0).chain(&diff.sensors_brought_back);
        let mut places = BTreeMap::<&str, Vec<_>>::new();
        for (depot, no) in self.places_of(names.map(String::as_str)) {
            let sensor = &self.depots[depot as usize].sensors[usize::from(no)];
            places.entry(&sensor.name).or_default().push(((sensor.retired.is_none(), sensor.added), (depot, no)));
        }
        let last_move = |mut places: Vec<(_, Start)>| {
            places.sort_unstable();
            let mut stays = Vec::from_iter(places.into_iter().map(|it| it.1));
            let to = stays.pop()?;
            stays.dedup_by_key(|stay| stay.0);
            Some(Move { from: *stays.last().filter(|from| from.0 != to.0)?, to, ended: stays })
        };
        places.into_values().filter_map(last_move).collect()
    }

    pub(crate) fn note_move(&mut self, Move { from, to, ended }: &Move, version: Version, moved_at: Time) {
        let now_at = (to.0, self.depots[to.0 as usize].name.clone());
        let mut earlier = BTreeMap::new();
        for &(depot, no) in ended {
            let stay = self.depots[depot as usize].stays.entry(no).or_default();
            // A stay that an older release ended has no departure yet.
            let left = stay.left.take().filter(|_| (depot, no) != *from);
            let left = left.unwrap_or(Departure { version, moved_at, now_at: Default::default(), closed: None });
            earlier.extend((depot != to.0).then_some((depot, left.moved_at)));
            stay.left = Some(Departure { now_at: now_at.clone(), ..left });
        }
        self.depots[to.0 as usize].stays.insert(to.1, Stay { came: Some(moved_at), earlier, left: None });
    }
}

/// A stay's depot and first number.
type Start = (DepotId, SensorNo);

pub(crate) struct Move {
    pub from: Start,
    pub to: Start,
    /// All of the sensor's earlier stays, in order.
    pub ended: Vec<Start>,
}
