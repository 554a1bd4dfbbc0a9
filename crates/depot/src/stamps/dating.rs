//! Gives each reading of a batch its time: the one that it had before if it is a repeat, and otherwise the first that is free.

use std::collections::{BTreeSet, HashMap};
use std::io;

use tiertrack_protocol::Now;
use tiertrack_protocol::timing::READING_AHEAD;
use tiertrack_query::{FRAME_REPEATS_WITHIN, Found, Log, MAX_BATCH, MessageId, SensorNo, Stamp, Time};

use super::clashes::is_depots;
use super::index::Heading;
use super::replays::Weighed;
use super::sightings::{Sighting, Sightings, Standing};
use super::{Dating, Sent, StampReader};
use crate::intake::Item;
use crate::{Depot, Incoming, IntakeError};

/// The stamp that a reading is to be logged with.
#[derive(Clone, Copy)]
pub struct Stamping {
    pub stamp: Stamp,
    /// An earlier sending has one like it.
    pub is_repeat: bool,
    /// See [`Sent::may_be_copy`].
    pub may_be_copy: bool,
}

impl Stamping {
    /// Whether it is worth logging though its reading is not. A later sending might otherwise be given another time.
    pub fn is_news(&self) -> bool {
        !self.is_repeat && matches!(self.stamp.id, MessageId::Key { .. } | MessageId::Packet { .. })
    }
}

/// A name is known here by its first number.
pub struct Dater<'a, L> {
    pub(super) depot: &'a Depot<L>,
    now: Now,
    /// Its readings cannot then repeat each other, and may be many.
    is_one_request: bool,
    /// Its readings were made by another disk or depot, which may have had other mappings.
    is_from_elsewhere: bool,
    pub(super) sightings: Sightings<'a, L>,
    /// By name, the last time that the batch has taken, and the last that it has given to a reading without one.
    taken: HashMap<SensorNo, Time>,
    pub(super) given: HashMap<SensorNo, Time>,
    /// The values of the readings that it has [fitted in](Dater::fit_in), by name and time.
    pub(super) fitted: HashMap<(SensorNo, Time), i64>,
    /// By name, what the log shows of when its next message from a broker can have been published.
    pub(super) published_from: HashMap<SensorNo, Time>,
    /// By name, the packet id of its last reading, if that came from a broker without a time.
    pub(super) last_ids: HashMap<SensorNo, Option<u16>>,
    pub(super) own_stamps: StampReader,
    /// By name, the time and the value of the batch's newest reading whose time may repeat.
    pub(super) newest: HashMap<SensorNo, (Time, i64)>,
}

impl<'a, L: Log> Dater<'a, L> {
    pub fn new(depot: &'a Depot<L>, now: Now) -> Self {
        let (taken, given, fitted, published_from, last_ids, own_stamps, newest) = Default::default();
        let (is_one_request, is_from_elsewhere, sightings) = (false, false, Sightings::new(depot));
        Dater {
            depot,
            now,
            is_one_request,
            is_from_elsewhere,
            sightings,
            taken,
            given,
            fitted,
            published_from,
            last_ids,
            own_stamps,
            newest,
        }
    }

    /// For readings that another disk or depot has made.
    pub fn for_others(depot: &'a Depot<L>, now: Now) -> Self {
        Dater { is_from_elsewhere: true, ..Dater::new(depot, now) }
    }

    /// Call if the batch is one request, with its key.
    pub fn is_new_key(&mut self, id: MessageId) -> Result<bool, IntakeError> {
        let MessageId::Key { key, body } = id else { return Ok(false) };
        self.is_one_request = true;
        match self.sightings.bodies(key)? {
            [] => Ok(true),
            bodies if bodies.contains(&body) => Ok(false),
            _ => Err(IntakeError::KeyTaken),
        }
    }

    /// `arrival` gives that of a reading without a time.
    pub fn date_all(
        &mut self,
        items: &mut [Item],
        sent: &[Sent],
        arrival: impl Fn(Incoming) -> Time,
    ) -> io::Result<Vec<Option<Stamping>>> {
        let (mut all, horizon) = (Vec::with_capacity(sent.len()), self.depot.date(self.now) + READING_AHEAD);
        for (item, &Sent { id, place, dating, may_be_copy, handing }) in items.iter_mut().zip(sent) {
            let named =
                item.as_mut().ok().and_then(|it| Some((*self.depot.numbering.all_of_name(it.sensor).first()?, it)));
            let Some((name, reading)) = named else {
                all.push(None);
                continue;
            };
            let stated = (dating != Dating::OnArrival).then_some(reading.time);
            let id = self.with_shortest_wait(name, reading.sensor, self.depot.stamps.narrowed(id))?;
            let stamp = Stamp { id, place, count: 1, time: reading.time, stated, ..Stamp::default() };
            let may_repeat = dating != Dating::Repeatable
                || matches!(id, MessageId::Key { .. })
                || self.newest.contains_key(&name)
                || self.depot.may_be_a_change(*reading);
            let first = if may_repeat { self.first_sending(name, stamp, *reading)? } else { None };
            let Weighed { first, id, is_twin } = self.weigh((name, *reading), (stamp, first), handing)?;
            let may_be_copy = may_be_copy || is_twin;
            reading.time = match (first, dating) {
                (Some(first), _) => first,
                (None, Dating::Stated) => reading.time,
                (None, Dating::Repeatable) if reading.time > self.depot.takes_readings_to(self.now) => reading.time,
                (None, Dating::Repeatable) => self.time_of_change(name, *reading)?.0,
                (None, Dating::OnArrival) => self.free_time(name, reading.sensor, arrival(*reading), horizon),
            };
            if reading.time < horizon || dating == Dating::OnArrival {
                let taken = self.taken.entry(name).or_insert(reading.time);
                *taken = reading.time.max(*taken);
            }
            if dating == Dating::Repeatable && reading.time <= self.depot.takes_readings_to(self.now) {
                let newest = self.newest.entry(name).or_insert((reading.time, reading.value));
                *newest = if newest.0 < reading.time { (reading.time, reading.value) } else { *newest };
            }
            let stamp = Stamp { id, time: reading.time, ..stamp };
            let is_plain = id == MessageId::None && stated == Some(reading.time);
            if first.is_none() && !is_plain && (stated.is_some() || !self.is_one_request) {
                self.sightings.add(name, stamp, reading.value);
            }
            all.push((!is_plain).then_some(Stamping { stamp, is_repeat: first.is_some(), may_be_copy }));
        }
        Ok(all)
    }

    /// For a reading that has been dated and stamped before, here or elsewhere. It keeps that time, unless another sending's has gone further.
    pub fn recognise(&mut self, reading: &mut Incoming, stamp: Stamp) -> io::Result<Stamping> {
        let name = self.depot.numbering.first_of_name(stamp.sensors.0);
        let first = self.first_sending(name, Stamp { time: reading.time, ..stamp }, *reading)?;
        reading.time = first.unwrap_or(reading.time);
        Ok(self.stamping(name, *reading, stamp, first.is_some()))
    }

    pub(super) fn stamping(&mut self, name: SensorNo, reading: Incoming, stamp: Stamp, is_repeat: bool) -> Stamping {
        let stamp = Stamp { time: reading.time, ..stamp };
        self.sightings.add(name, stamp, reading.value);
        Stamping { stamp, is_repeat, may_be_copy: false }
    }

    /// Those of another line's stamps that this one lacks, though it has their readings or they have none.
    pub fn news_among(&mut self, stamps: &[Stamp]) -> io::Result<Vec<Stamp>> {
        let mut news = Vec::new();
        for stamp in stamps.iter().flat_map(|it| it.each()).take(MAX_BATCH) {
            let sensor = self.depot.name_of(stamp.sensors.0);
            let value = match self.depot.log.find(self.depot.numbering.all_of_name(sensor), stamp.time)? {
                Found::There(logged) => Some(logged.value),
                Found::Absent | Found::Lacks(_) => self.depot.pending_value(sensor, stamp.time),
            };
            // Its reading may be of another message than the one that has that time here. It is then offered, with this stamp.
            if let Some(value) = value
                && !(is_depots(&stamp) && self.has_other_message(sensor, stamp)?)
            {
                let stamping = self.recognise(&mut Incoming { sensor, time: stamp.time, value }, stamp)?;
                news.extend(stamping.is_news().then_some(stamp));
            }
        }
        let mut news = Stamp::joined(news);
        let mut marks = BTreeSet::new();
        for own in stamps.chunk_by(|a, b| a.sensors == b.sensors) {
            if let Some(from) = own.iter().filter(|it| it.is_mark()).map(|it| it.time).min() {
                marks.extend(self.depot.indexed_marks(self.depot.numbering.first_of_name(own[0].sensors.0), from)?);
            }
        }
        for stamp in stamps.iter().filter(|it| it.count == 0) {
            news.extend((stamp.is_mark() && !marks.contains(stamp)).then_some(stamp));
            if let MessageId::Key { key, body } = stamp.id {
                news.extend((!self.sightings.bodies(key)?.contains(&body)).then_some(stamp));
            }
        }
        Ok(news)
    }

    pub fn into_last_dates(self) -> HashMap<SensorNo, Time> {
        self.given
    }

    /// The time that the same reading of the same message has had.
    pub(super) fn first_sending(
        &mut self,
        name: SensorNo,
        stamp: Stamp,
        reading: Incoming,
    ) -> io::Result<Option<Time>> {
        let Some((heading, time)) = Heading::of(&stamp, name) else { return Ok(None) };
        let times = match stamp.id {
            MessageId::Frame { .. } => {
                time.saturating_sub(FRAME_REPEATS_WITHIN - 1)..=time.saturating_add(FRAME_REPEATS_WITHIN - 1)
            }
            id => id.span().map_or(time..=time, |span| span.0..=Time::MAX),
        };
        let near = self.sightings.find(heading, (name, stamp.place), times)?;
        let is_same = |it: &&Sighting| {
            it.stamp.is_of_same(&stamp) && (it.value == reading.value || self.may_have_other_value(it, stamp))
        };
        let rank = |it: &&Sighting| (it.standing, it.stamp.time == stamp.time, it.value == reading.value);
        let Some(first) = near.iter().filter(is_same).max_by_key(rank) else { return Ok(None) };
        let is_doubted = first.stamp.time != stamp.time
            && match stamp.id {
                MessageId::Frame { .. } => {
                    near.iter().any(|it| !is_same(&it)) || self.follows_same_count(heading, first, &near, reading)?
                }
                // An edit of its mapping may have given the message more readings of this sensor, which have taken the first one's place.
                MessageId::Key { .. } => {
                    stamp.stated.is_some() && first.stamp.stated != stamp.stated && first.value != reading.value
                }
                _ => false,
            };
        Ok((!is_doubted).then_some(first.stamp.time))
    }

    /// A frame's readings are told apart by their values, unless a change of mapping may have come between two hearings of its bytes.
    fn may_have_other_value(&self, first: &Sighting, stamp: Stamp) -> bool {
        let (MessageId::Frame { .. }, layout) = (stamp.id, &self.depot.numbering.layout) else { return true };
        let earliest = first.stamp.time.min(stamp.time);
        let has_changed = layout.history.time_of(layout.fleet).saturating_add(FRAME_REPEATS_WITHIN) > earliest
            || self.depot.log.tip().facts.heard.last().is_some_and(|it| it.1.fleet > 0 && it.0 >= earliest)
            || self.is_from_elsewhere && !layout.history.mappings.is_empty();
        has_changed && stamp.id.outlasts_mappings() && first.standing != Standing::InBatch
    }

    /// A device that forgets its count in its sleep gives each frame the same, which then tells nothing.
    fn follows_same_count(
        &self,
        heading: Heading,
        first: &Sighting,
        near: &[Sighting],
        reading: Incoming,
    ) -> io::Result<bool> {
        let (log, numbers) = (&self.depot.log, self.depot.numbering.all_of_name(reading.sensor));
        let is_other = |it: &Sighting| it.standing == Standing::Counted && it.stamp.time != first.stamp.time;
        if near.iter().any(is_other) || matches!(log.find(numbers, reading.time)?, Found::There(_)) {
            return Ok(true);
        }
        match log.reading_before(numbers, first.stamp.time, Time::MAX) {
            Err(error) if tiertrack_query::is_gone(&error) => Ok(false),
            before => Ok(before?.is_some_and(|it| self.sightings.is_listed(heading, it.time))),
        }
    }

    /// A broker hands over its backlog in a burst. So where its arrival would not be after its sensor's reading before, a reading is dated a
    /// millisecond after that. One past the `horizon`, which a fast clock let in, must not carry all that follow it into the future.
    fn free_time(&mut self, name: SensorNo, sensor: &str, arrival: Time, horizon: Time) -> Time {
        let depot = self.depot;
        let earlier = || {
            let numbers = depot.numbering.all_of_name(sensor).iter();
            let pending = numbers.filter_map(|&no| Some(depot.pending.last_to_hold(no, arrival..=horizon)?.time));
            let taken = depot.last_time_of(sensor).into_iter().chain(depot.stamps.last_dates.get(&name).copied());
            taken.chain(pending).filter(|&time| time <= horizon).max()
        };
        let last = self.given.get(&name).copied().or_else(earlier).max(self.taken.get(&name).copied());
        let time = last.map_or(arrival, |last| arrival.max(last + 1));
        self.given.insert(name, time);
        time
    }
}
