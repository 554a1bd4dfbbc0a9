//! Passes what depots say to each other about moved sensors. See [`tiertrack_protocol::relay`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tiertrack_protocol::message::{Delivery, HubToDepot, HubToRoot};
use tiertrack_protocol::notes::BUNDLE_BYTES;
use tiertrack_protocol::relay::{Body, CoveredLog, Outcome, Parcel, Point, Relayed};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{READING_AHEAD, RELAY_TIMEOUT, WIRED_LOSS};
use tiertrack_protocol::twins::{Among, Arrival, Fate, Untimed, are_twins, is_of_another, pair};
use tiertrack_query::{DepotId, MessageId, Millis, Reading, SensorNo, Stamp, StampFinder, TWINS_WITHIN, Time};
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
/// Notes may stop a page, so they do not queue for that trickle: they have one part in this many to themselves.
const NOTES_PART: u64 = 2;
/// A parcel that has not gone up by now would be answered too late. Its depot is told, and sends a small one next.
const PATIENCE: Duration = Duration::from_secs(8);

/// A depot searches a day for a key. A hub has no index of them, and reads this much of the log for each parcel.
const KEYS_SOUGHT: Millis = 3_600_000;
/// And this much for a message from a broker's queue. It cannot answer for one that may have waited longer.
const QUEUE_SOUGHT: Millis = 86_400_000;

#[derive(Default)]
pub(super) struct Relay {
    /// On their way up, each with when it came and whom it is from.
    waiting: VecDeque<(Mono, DepotId, Relayed)>,
    /// When the last message that was no reply went up, and when the next may.
    sent_at: Mono,
    next_at: Mono,
    /// And the next parcel, if the budget has nothing to spare. A reply does not wait for this, since its question has.
    next_trickle_at: Mono,
    /// And the next note.
    next_note_at: Mono,
    /// Questions that have come down, each with when, whom it is for, and its id. Any other reply waits as a parcel does.
    asked: VecDeque<(Mono, DepotId, u64)>,
    lookups: Vec<Lookup>,
}

/// A check that the hub answers from the copy of a depot that is away or retired.
struct Lookup {
    walk: WalkId,
    depot: DepotId,
    question: Relayed,
    readings: Vec<(usize, Point)>,
    /// A name is in the parcel once for each number under which the sender has such readings. For each place, and by sensor, its last.
    places: Vec<usize>,
    names: BTreeMap<SensorNo, usize>,
    if_lacking: Outcome,
}

impl Lookup {
    fn reply(&self, found: &LookedUp) -> Relayed {
        let Body::Check(_, parcel) = &self.question.body else { return self.question.reply(&[]) };
        // By name and time, with its stamp.
        let (mut counted, mut finder) = (BTreeMap::new(), StampFinder::default());
        for batch in &found.batches {
            finder.take(batch.logged_at, batch.stamps());
            let own = batch.counted().filter_map(|it| Some(((*self.names.get(&it.sensor)?, it.time), it)));
            counted.extend(own.map(|(key, it)| (key, (it.value, finder.of(it)))));
        }
        let (mut paired, mut earlier, mut spent) = (Vec::new(), Vec::new(), BTreeSet::new());
        for own in self.readings.chunk_by(|a, b| a.0 == b.0) {
            let readings =
                Vec::from_iter((paired.len()..).zip(own).map(|(index, it)| (it.1.time, parcel.untimed(index))));
            let (no, name) = (own[0].0, self.places[own[0].0]);
            let stamps =
                counted.range((name, Time::MIN)..=(name, Time::MAX)).filter_map(|(key, it)| Some((key.1, it.1?)));
            let arrival =
                |(time, stamp)| Some(Arrival::new(time, Untimed::of(&stamp, self.question.peer)?, Fate::Counted));
            let mut arrivals = Vec::from_iter(stamps.filter_map(arrival));
            arrivals.sort_by_key(Arrival::came_at);
            // It reads no marks, so it answers only where those make no difference.
            let pairs = pair(&readings, parcel.earlier_of(no), &arrivals, Among::Counted);
            let lately = Vec::from_iter(arrivals.iter().map(|&it| Arrival { joined_at: Time::MAX, ..it }));
            let others = pair(&readings, parcel.earlier_of(no), &lately, Among::Counted);
            for (((time, untimed), twin), other) in readings.into_iter().zip(pairs.twins).zip(others.twins) {
                spent.extend(twin.map(|it| (name, arrivals[it].time)));
                paired.push(match twin.zip(untimed) {
                    _ if pairs.wants_more => Some(Outcome::TellMore),
                    Some((twin, untimed)) if arrivals[twin].is_same_as(time, untimed) => Some(Outcome::Taken),
                    Some(_) => Some(Outcome::Alike),
                    None => other.map(|_| Outcome::Unknown),
                });
            }
            earlier.extend(pairs.earlier);
        }
        let outcome = |(index, &(name, Point { time, value })): (usize, &(usize, Point))| {
            let (stamp, untimed) = (parcel.stamp_of(index, Reading { sensor: 0, time, value }), parcel.untimed(index));
            let name = self.places[name];
            let near = counted.range((name, time - reach(stamp))..=(name, time + reach(stamp)));
            // Two pulses are two readings, so each here is the twin of only one without an id.
            let is_twin = |(key, own, it): (_, i64, Stamp)| match stamp {
                Some(stamp) => stamp.is_of_same(&it) && (own == value || it.id.outlasts_mappings()),
                None => {
                    it.may_have_twin()
                        && are_twins((own, Untimed::of(&it, self.question.peer)), (value, untimed))
                        && spent.insert(key)
                }
            };
            let as_twin = untimed.map(|it| it.as_twin(Reading { sensor: 0, time, value }));
            if near.clone().any(|(_, own)| own.1.zip(as_twin).is_some_and(|(own, it)| own.is_of_same(&it))) {
                return Outcome::Taken;
            }
            paired[index].unwrap_or_else(|| match counted.get(&(name, time)) {
                _ if near.filter_map(|(&key, &(own, it))| Some((key, own, it?))).any(is_twin) => Outcome::Taken,
                None if !found.is_whole => self.if_lacking,
                None if untimed.is_some_and(|it| it.age.earliest(time) < time - QUEUE_SOUGHT) => Outcome::Unknown,
                Some(&(_, Some(own))) if is_of_another(own, stamp, untimed) => Outcome::Conflict,
                counted => Outcome::of(value, counted.map(|it| it.0)),
            })
        };
        self.question.reply_to_check(&Vec::from_iter(self.readings.iter().enumerate().map(outcome)), &earlier)
    }
}

/// How far from a reading's time a copy is searched for another sending of its message.
fn reach(stamp: Option<Stamp>) -> Millis {
    match stamp {
        Some(Stamp { id: MessageId::Key { .. }, stated: None, .. }) => KEYS_SOUGHT,
        Some(Stamp { id: MessageId::Twin { .. }, .. }) | None => TWINS_WITHIN,
        Some(stamp) => stamp.reach(),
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

    pub(super) fn relay_down(&mut self, Delivery { to, message, log, signature }: Delivery) {
        if !message.is_reply() {
            let (clock, asked) = (self.clock, &mut self.relay.asked);
            while asked.pop_front_if(|it| clock - it.0 > RELAY_TIMEOUT).is_some() {}
            asked.truncate(MOST_WAITING);
            asked.push_back((clock, to, message.id));
        }
        let is_heard = self
            .members
            .get(&to)
            .is_some_and(|it| self.clock - it.silent_from(self.tuning) < self.tuning.depot_overdue());
        if let Some(conn) = self.reporting_link(to).filter(|_| is_heard) {
            self.send(conn, &HubToDepot::Relayed(message, signature));
        } else if let Some(lookup) = log.and_then(|log| self.start_lookup(to, &message, &log)) {
            self.relay.lookups.push(lookup);
        } else if !message.is_reply() {
            self.relay_up(to, message.reply(&[]));
        } else if let Some(conn) = self.retired_link(to) {
            self.send(conn, &HubToDepot::Relayed(message, signature));
        }
    }

    fn start_lookup(&mut self, depot: DepotId, question: &Relayed, log: &CoveredLog) -> Option<Lookup> {
        let Body::Check(_, parcel) = &question.body else { return None };
        let readings = parcel.unpack().filter(|_| self.relay.lookups.len() < MOST_LOOKUPS)?;
        let places = BTreeMap::from_iter(parcel.names.iter().zip(0..));
        let places = parcel.names.iter().map(|it| places[it]).collect();
        let spans = readings.iter().enumerate().map(|(index, &(name, Point { time, value }))| {
            let reach = reach(parcel.stamp_of(index, Reading { sensor: 0, time, value }));
            // The other depot may be the one that it waited for. That counts none past the move, which is no further ahead than this.
            let of_broker = |(first, _): (Time, Time)| (first.max(time - QUEUE_SOUGHT), time + READING_AHEAD);
            parcel
                .earlier_of(name)
                .span_with(&[(time, parcel.untimed(index))])
                .map_or((time - reach, time + reach), of_broker)
        });
        let (first, last) = spans.reduce(|all, it| (all.0.min(it.0), all.1.max(it.1)))?;
        let numbers =
            log.numbers.iter().enumerate().flat_map(|(name, numbers)| numbers.iter().map(move |&no| (no, name)));
        let names = BTreeMap::from_iter(numbers);
        let filter = Filter { after: -1, to: log.cursor.time, own_times: Some((first, last)) };
        let walk = self.look_up(&log.name, log.cursor.mark(), filter, names.keys().copied().collect());
        Some(Lookup { walk, depot, question: question.clone(), readings, places, names, if_lacking: log.if_lacking })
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
        // A hub that is short of credit would otherwise spend each grant on parcels and notes, and never report.
        let is_its_turn = !self.schedule.is_throttled(clock) || self.schedule.has_reported_since(self.relay.sent_at);
        let may_send = clock >= self.relay.next_at && self.uplink.is_free();
        let room_from = |next_at: Mono, small: usize| match has_spare {
            true => Parcel::MOST_BYTES,
            false if clock >= next_at && is_its_turn => small,
            false => 0,
        };
        let for_parcels = room_from(self.relay.next_trickle_at, Parcel::SMALL_BYTES);
        let for_notes = room_from(self.relay.next_note_at, BUNDLE_BYTES);
        let (mut messages, mut size) = (Vec::new(), 0);
        for (at, from, message) in std::mem::take(&mut self.relay.waiting) {
            let is_owed = message.is_reply() && self.relay.asked.iter().any(|it| (it.1, it.2) == (from, message.id));
            let room = match is_owed {
                true => Parcel::MOST_BYTES,
                false if message.is_note() => for_notes,
                false => for_parcels,
            };
            if may_send && messages.len() < Relayed::MOST_AT_ONCE && size + message.size().max(1) <= room {
                size += message.size();
                self.relay.asked.retain(|it| !is_owed || (it.1, it.2) != (from, message.id));
                messages.push((from, message));
            } else if message.is_reply() || clock - at < PATIENCE {
                self.relay.waiting.push_back((at, from, message));
            } else if let Some(conn) = self.reporting_link(from) {
                self.send(conn, &HubToDepot::Relayed(message.reply(&[]), None));
            }
        }
        if !messages.is_empty() {
            let notes = messages.iter().filter(|it| it.1.is_note()).count();
            let (has_others, has_question) = (notes < messages.len(), messages.iter().any(|it| !it.1.is_reply()));
            let cost = self.uplink.send(&HubToRoot::Relayed(messages), &mut self.out);
            let paid_at = |per_minute: u64| clock + Duration::from_millis((cost * 60_000 / per_minute.max(1)) as i64);
            self.relay.sent_at = if has_question { clock } else { self.relay.sent_at };
            self.relay.next_at = paid_at(SHARES * self.share).max(clock + WIRED_LOSS / 4);
            if has_others && for_parcels == Parcel::SMALL_BYTES {
                self.relay.next_trickle_at = paid_at(self.share / TRICKLE);
            }
            if notes > 0 && !has_spare {
                self.relay.next_note_at = paid_at(self.share / NOTES_PART);
            }
        }
        if self.relay.waiting.is_empty() && self.relay.lookups.is_empty() {
            Mono::NEVER
        } else {
            self.relay.next_at.max(clock + WIRED_LOSS / 4)
        }
    }
}
