//! Which depots a sensor has been at, for those who read its record.
//!
//! The archive learns that a sensor was at a depot from its readings. So it would know nothing of a stay at one that is away, and
//! the record would look whole. The roots therefore have a hub store each move, and ask one after another until that is done.
//!
//! A restore, or founding the roots anew, can take a sensor back to an earlier depot, and the roots cannot know that it has. So if
//! the archive has any moves, a hub looks up the **homes** of those sensors in the history, and stores an arrival for each that is elsewhere.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiertrack_query::{DepotId, FleetDiff, HubId, SensorNo, Time, Version};

use super::State;
use tiertrack_protocol::message::{self, Arrival, MemberReport, RootToHub};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{MOVE_NOTICE, MOVES_RETRY};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Moves {
    /// The archive has those up to this version of the fleet.
    stored: Version,
    /// The hub that was last asked to store more, and when.
    asked: Option<(HubId, Mono)>,
    /// The time of the first tick after the last restore, which may have undone any move before that.
    restored_at: Option<Time>,
    /// Until the archive has the homes that sensors had then, or at the founding, or needs none.
    start: Option<Start>,
    /// A hub has found no fleet in the archive, since one was last stored.
    #[serde(default)]
    is_lost: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Start {
    /// Of the first tick.
    time: Option<Time>,
    /// The first version that a hub was told of. No depot has heard of an earlier one from these roots.
    fleet: Option<Version>,
    /// The archive has moves. Most have none at a founding.
    needs_homes: bool,
}

impl Moves {
    pub fn note_founding(&mut self) {
        self.start = Some(Start::default());
    }

    pub fn note_restore(&mut self) {
        (self.restored_at, self.start, self.asked) = (Some(Time::MAX), Some(Start::default()), None);
    }

    pub fn note_loss(&mut self) {
        (self.stored, self.is_lost) = (0, true);
    }

    /// Call when a hub gets a link that depots can be placed through.
    pub fn note_link(&mut self, fleet: Version) {
        self.start.iter_mut().for_each(|start| start.fleet = start.fleet.or(Some(fleet)));
    }
}

/// The version that put a sensor at a depot, its time, and the depot.
type Stay = (Version, Time, DepotId);

impl State {
    /// Call at each tick.
    pub(super) fn send_moves(&mut self) {
        let (time, moves) = (self.recorded_time(), &mut self.registry.moves);
        if moves.restored_at == Some(Time::MAX) && time.is_some() {
            moves.restored_at = time;
        }
        moves.start.iter_mut().for_each(|start| start.time = start.time.or(time));
        let (Moves { stored, asked, start, is_lost, .. }, fleet) = (moves.clone(), self.catalog.fleet_version);
        let has_news = start.map_or(stored < fleet || is_lost, |start| start.time.is_some() && start.fleet.is_some());
        let is_due = has_news && asked.is_none_or(|(_, at)| self.now - at >= MOVES_RETRY);
        if !is_due || self.registry.archive.is_none() {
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
        let moves = self.unstored_moves();
        // The hub takes the homes from this version.
        let fleet = start.filter(|it| it.needs_homes).and_then(|it| it.fleet).unwrap_or(fleet);
        self.registry.moves.asked = Some((hub, self.now));
        self.tell(hub, RootToHub::Moves(fleet, moves.into()));
    }

    /// Call when a fleet has been applied. No reading that has counted at a depot is dated after a move from it.
    pub(super) fn fix_moved_at(&mut self, diff: &mut FleetDiff, now: Time) {
        let newest = |&depot: &DepotId| self.depots[depot as usize].reported.cursor.newest;
        self.catalog.note_moves(diff, |left| left.iter().map(newest).fold(now + MOVE_NOTICE, Time::max));
    }

    /// Whether a step might count a reading that belongs to its sensor's new depot.
    pub(super) fn outruns_a_move(&self, member: &MemberReport) -> bool {
        let stays = self.catalog.depots[member.depot as usize].stays.values();
        member.cursor.version < self.index.outline(member.depot).version
            && member.cursor.time > self.cursor(member.depot).time
            && stays.filter_map(|stay| stay.left.as_ref()).any(|left| member.cursor.outruns_move(left))
    }

    fn unstored_moves(&self) -> message::Moves {
        let (Moves { stored, restored_at, start, .. }, depots) = (self.registry.moves.clone(), &self.catalog.depots);
        let start = start.filter(|it| it.needs_homes).and_then(|it| it.time);
        let changed = depots.iter().zip(&self.index.outlines).filter(|(_, it)| it.head.sensors_version > stored);
        let sensors = changed.flat_map(|(depot, _)| &depot.sensors);
        let added = BTreeSet::from_iter(sensors.filter(|it| it.added > stored).map(|it| it.name.as_str()));
        let name = |depot: DepotId| depots[depot as usize].name.clone();
        let (mut arrivals, mut homes) = (Vec::new(), BTreeMap::<(Time, DepotId), Vec<String>>::new());
        for (sensor, stays) in self.stays(self.catalog.places_of(added)) {
            let news = stays[1..].iter().filter(|stay| stay.0 > stored);
            // Its first depot is news only once it has had another.
            let first = stays.first().filter(|_| stays.get(1).is_some_and(|second| second.0 > stored));
            let arrival = |&(_, time, depot): &Stay| Arrival { sensor: sensor.to_owned(), depot: name(depot), time };
            arrivals.extend(first.into_iter().chain(news).map(arrival));
            // One that is new to these roots may have been elsewhere under earlier ones.
            let new = stays.first().filter(|stay| stay.0 > stored && restored_at.is_some()).map(|it| (it.1, it.2));
            new.into_iter().for_each(|place| homes.entry(place).or_default().push(sensor.to_owned()));
        }
        // One that these roots have as retired may have been brought back under earlier ones.
        let in_fleet = depots.iter().filter(|it| it.retired_at.is_none());
        let left =
            depots.iter().flat_map(|it| it.stays.values().filter_map(|stay| Some((&it.name, stay.left.as_ref()?))));
        let departures = left.clone().filter(|it| it.1.version > stored);
        let departures = departures.map(|(name, it)| (name.clone(), it.version, self.timeline.time_of(it.version)));
        let closed = left
            .filter_map(|(name, it)| Some((name.clone(), self.timeline.time_of(it.closed.filter(|&it| it > stored)?))));
        let retired = depots.iter().filter_map(|it| Some((it.name.clone(), it.retired_at?)));
        message::Moves {
            arrivals,
            homes: homes.into_iter().map(|((time, depot), sensors)| (time, name(depot), sensors)).collect(),
            departures: BTreeSet::from_iter(departures).into_iter().collect(),
            retirements: BTreeSet::from_iter(retired.chain(closed)).into_iter().collect(),
            start: start.map(|time| (time, in_fleet.map(|it| it.name.clone()).collect())),
        }
    }

    pub(super) fn hear_moves_stored(&mut self, fleet: Version, lacks_homes: bool) {
        let moves = &mut self.registry.moves;
        match &mut moves.start {
            _ if fleet > self.catalog.fleet_version => {}
            Some(start) if lacks_homes && start.needs_homes => {}
            Some(start) if lacks_homes => {
                (start.needs_homes, moves.asked, moves.restored_at) = (true, None, moves.restored_at.or(start.time));
            }
            None if fleet <= moves.stored && !moves.is_lost => {}
            _ => (moves.stored, moves.asked, moves.start, moves.is_lost) = (fleet.max(moves.stored), None, None, false),
        }
    }

    /// Whether the sensor was at another depot than its `present` one in this period, and that has not archived its part.
    pub(crate) fn has_unarchived_stay(&self, sensor: &str, present: DepotId, from: Time, to: Time) -> bool {
        let (stays, moves) = (self.stays(self.catalog.places_of([sensor])), &self.registry.moves);
        // Restored roots have forgotten moves, and how far depots were archived. The archive knows both, and is asked.
        let is_stored = moves.start.is_none() && moves.stored >= self.catalog.fleet_version;
        let since = moves.restored_at.filter(|_| is_stored).unwrap_or(Time::MIN);
        let ended = stays.values().flat_map(|stays| stays.windows(2)).filter(|pair| pair[1].1 >= since);
        let ended = ended.map(|pair| {
            let ((_, came, depot), (version, left, _)) = (pair[0], pair[1]);
            // It goes on taking the sensor's readings until it hears of the move. The archive can tell that too.
            let is_in_fleet = self.catalog.depots[depot as usize].retired_at.is_none();
            let is_unaware = !is_stored && is_in_fleet && self.cursor(depot).fleet < version;
            (depot, came.max(since), if is_unaware { Time::MAX } else { left })
        });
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

    /// The stays of the sensors that have had these numbers, in order. A relabel does not begin another.
    fn stays(&self, places: Vec<(DepotId, SensorNo)>) -> BTreeMap<&str, Vec<Stay>> {
        let mut stays: BTreeMap<&str, Vec<Stay>> = BTreeMap::new();
        for (id, no) in places {
            let sensor = &self.catalog.depots[id as usize].sensors[usize::from(no)];
            if let Some(time) = self.timeline.applied_at(sensor.added) {
                stays.entry(&sensor.name).or_default().push((sensor.added, time, id));
            }
        }
        for stays in stays.values_mut() {
            stays.sort_unstable();
            stays.dedup_by_key(|stay| stay.2);
        }
        stays
    }
}
