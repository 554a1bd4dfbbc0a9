//! Passes what depots say to each other about moved sensors. See [`tiertrack_protocol::relay`].

use std::collections::{BTreeMap, HashMap, VecDeque};

use tiertrack_protocol::message::{HubToDepot, HubToRoot};
use tiertrack_protocol::relay::{Body, CoveredLog, Outcome, Parcel, Point, Relayed};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{RELAY_TIMEOUT, WIRED_LOSS};
use tiertrack_query::{DepotId, SensorNo};
use tiertrack_records::fetch::Filter;

use super::{Hub, LookedUp, WalkId};

/// Beyond this many, or 8 MB, messages are dropped, and their depots ask again.
const MOST_WAITING: usize = 2048;
/// So that one depot cannot keep the others waiting.
const MOST_OF_ONE_DEPOT: usize = 64;
const MOST_LOOKUPS: usize = 8;
/// While the budget has room, messages go up at this many times the hub's even share of it.
const SHARES: u64 = 4;
/// While it has none, small ones go up at one part in this many of that share. A busy network may have none for days.
const TRICKLE: u64 = 8;
/// A large parcel then goes back after this long, so that its depot sends a small one.
const PATIENCE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Relay {
    /// On their way up, each with when it came and whom it is from.
    waiting: VecDeque<(Mono, DepotId, Relayed)>,
    /// When the last went up, and what it cost.
    sent: (Mono, u64),
    lookups: Vec<Lookup>,
}

/// A check that the hub answers from the copy of a depot that is away or retired.
struct Lookup {
    walk: WalkId,
    depot: DepotId,
    question: Relayed,
    readings: Vec<(usize, Point)>,
    /// By sensor, the place of its name in the parcel.
    names: BTreeMap<SensorNo, usize>,
}

impl Lookup {
    fn reply(&self, found: &LookedUp) -> Relayed {
        let counted = found.batches.iter().flat_map(|batch| batch.counted());
        let counted = HashMap::<_, _>::from_iter(
            counted.filter_map(|it| Some(((*self.names.get(&it.sensor)?, it.time), it.value))),
        );
        let outcome = |&(name, point): &(usize, Point)| match counted.get(&(name, point.time)) {
            None if !found.is_whole => Outcome::Unknown,
            counted => Outcome::of(point.value, counted.copied()),
        };
        self.question.reply(&Vec::from_iter(self.readings.iter().map(outcome)))
    }
}

impl Hub {
    pub(super) fn relay_up(&mut self, from: DepotId, message: Relayed) {
        let waiting = &mut self.relay.waiting;
        let has_room =
            waiting.len() < MOST_WAITING && waiting.iter().filter(|it| it.1 == from).count() < MOST_OF_ONE_DEPOT;
        if has_room && message.is_bounded() {
            waiting.push_back((self.clock, from, message));
        }
    }

    pub(super) fn relay_down(&mut self, to: DepotId, message: Relayed, log: Option<Box<CoveredLog>>) {
        let is_heard = self.members.get(&to).is_some_and(|it| self.clock - it.heard_at() < self.tuning.depot_overdue());
        if let Some(conn) = self.reporting_link(to).filter(|_| is_heard) {
            self.send(conn, &HubToDepot::Relayed(message));
        } else if let Some(lookup) = log.and_then(|log| self.start_lookup(to, &message, &log)) {
            self.relay.lookups.push(lookup);
        } else if !message.is_reply() {
            self.relay_up(to, message.reply(&[]));
        }
    }

    fn start_lookup(&mut self, depot: DepotId, question: &Relayed, log: &CoveredLog) -> Option<Lookup> {
        let Body::Check(_, parcel) = &question.body else { return None };
        let readings = parcel.unpack().filter(|_| self.relay.lookups.len() < MOST_LOOKUPS)?;
        let times = readings.iter().map(|it| it.1.time);
        let (first, last) = times.clone().min().zip(times.max())?;
        let numbers =
            log.numbers.iter().enumerate().flat_map(|(name, numbers)| numbers.iter().map(move |&no| (no, name)));
        let names = BTreeMap::from_iter(numbers);
        let filter = Filter { after: -1, to: log.cursor.time, own_times: Some((first, last)) };
        let walk = self.look_up(&log.name, log.cursor.mark(), filter, names.keys().copied().collect());
        Some(Lookup { walk, depot, question: question.clone(), readings, names })
    }

    fn finish_lookups(&mut self) {
        for lookup in std::mem::take(&mut self.relay.lookups) {
            match self.take_looked_up(lookup.walk) {
                Some(found) => self.relay_up(lookup.depot, lookup.reply(&found)),
                None => self.relay.lookups.push(lookup),
            }
        }
    }

    /// Returns when to call again.
    pub(super) fn relay_if_due(&mut self) -> Mono {
        self.finish_lookups();
        let (clock, has_spare) = (self.clock, self.has_spare_budget());
        while self.relay.waiting.pop_front_if(|it| clock - it.0 > RELAY_TIMEOUT).is_some() {}
        let (per_minute, most) = if has_spare {
            (SHARES * self.share, Parcel::MOST_BYTES)
        } else {
            (self.share / TRICKLE, Parcel::SMALL_BYTES)
        };
        let next_at = |(at, cost): (Mono, u64)| {
            at + Duration::from_millis((cost * 60_000 / per_minute.max(1)) as i64).max(WIRED_LOSS / 4)
        };
        let may_send = clock >= next_at(self.relay.sent) && self.uplink.is_free();
        let (mut messages, mut size) = (Vec::new(), 0);
        for (at, from, message) in std::mem::take(&mut self.relay.waiting) {
            if may_send && messages.len() < Relayed::MOST_AT_ONCE && size + message.size() <= most {
                size += message.size();
                messages.push((from, message));
            } else if message.size() <= most || message.is_reply() || clock - at < PATIENCE {
                self.relay.waiting.push_back((at, from, message));
            } else if let Some(conn) = self.reporting_link(from) {
                self.send(conn, &HubToDepot::Relayed(message.reply(&[])));
            }
        }
        if !messages.is_empty() {
            self.relay.sent = (clock, self.uplink.send(&HubToRoot::Relayed(messages), &mut self.out));
        }
        if self.relay.waiting.is_empty() && self.relay.lookups.is_empty() {
            Mono::NEVER
        } else {
            next_at(self.relay.sent).max(clock + WIRED_LOSS / 4)
        }
    }
}
