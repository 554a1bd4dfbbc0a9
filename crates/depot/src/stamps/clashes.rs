//! Two disks of one depot, or two depots of one sensor, can give the same millisecond to two messages.
//!
//! In the log the first value for a time stands. But that time was only the depot's choice, so the second message is given another.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use tiertrack_protocol::Now;
use tiertrack_query::{Age, DepotId, Found, Log, MessageId, SensorNo, Stamp, Time};
use xxhash_rust::xxh3::xxh3_64;

use super::marks::is_passed;
use super::{Dater, Stamping};
use crate::pending::Kept;
use crate::{Depot, Incoming, IntakeError};

/// Whether a depot would have given its reading another time, had that one been taken.
pub(super) fn is_depots(stamp: &Stamp) -> bool {
    match stamp.id {
        MessageId::Frame { .. } => stamp.stated.is_none(),
        MessageId::Packet { .. } => true,
        _ => stamp.stated != Some(stamp.time),
    }
}

impl<L: Log> Dater<'_, L> {
    /// As [`Dater::recognise`], for a reading that is to be logged. If another message has its time, it gets the next that is free.
    pub fn fit_in(&mut self, reading: &mut Incoming, stamp: Stamp) -> io::Result<Stamping> {
        let (name, mut stamp) =
            (self.depot.numbering.first_of_name(stamp.sensors.0), Stamp { time: reading.time, ..stamp });
        let mut first = self.first_sending(name, stamp, *reading)?;
        if first.is_none() && is_depots(&stamp) && self.clashes(name, *reading, stamp)? {
            // It may be offered again, under its old time.
            if stamp.id == MessageId::None {
                stamp.id = id_of_its_own(stamp, reading.value);
                first = self.first_sending(name, stamp, *reading)?;
            }
            if first.is_none() {
                reading.time = self.given.get(&name).map_or(reading.time, |&it| it.max(reading.time));
                while self.value_at(name, reading.sensor, reading.time)?.is_some() {
                    reading.time += 1;
                }
                self.given.insert(name, reading.time);
            }
        }
        reading.time = first.unwrap_or(reading.time);
        self.fitted.insert((name, reading.time), reading.value);
        Ok(self.stamping(name, *reading, stamp, first.is_some()))
    }

    fn clashes(
        &mut self,
        name: SensorNo,
        Incoming { sensor, time, value }: Incoming,
        stamp: Stamp,
    ) -> io::Result<bool> {
        Ok(match self.value_at(name, sensor, time)? {
            None => false,
            Some(own) if own != value => true,
            // An equal value under a stated time is a duplicate, whichever message brings it.
            Some(_) if stamp.stated.is_some() => false,
            Some(_) => self.fitted.contains_key(&(name, time)) || self.has_other_message(sensor, stamp)?,
        })
    }

    fn value_at(&self, name: SensorNo, sensor: &str, time: Time) -> io::Result<Option<i64>> {
        Ok(match self.depot.log.find(self.depot.numbering.all_of_name(sensor), time)? {
            Found::There(logged) => Some(logged.value),
            _ => self.fitted.get(&(name, time)).copied().or_else(|| Some(self.depot.holder_of(sensor, time)?.value)),
        })
    }

    /// Whether the reading that has a stamp's time here is known to be of another message.
    pub(super) fn has_other_message(&mut self, sensor: &str, stamp: Stamp) -> io::Result<bool> {
        let (depot, time) = (self.depot, stamp.time);
        let own = self
            .own_stamps
            .of(depot, sensor, time)?
            .or_else(|| depot.pending.stamp_of(&depot.holder_of(sensor, time)?));
        // A reading that is passed on loses its message's id. But it has been compared with all that the depot's broker has sent.
        let is_other = |own: Stamp| match (stamp.id, own.id) {
            (MessageId::Passed { .. }, MessageId::Delivery { .. }) => true,
            (MessageId::Passed { came_at, .. }, _) => came_at.is_some() && !is_passed(&own),
            (MessageId::Twin { .. }, _) => own.id != stamp.id,
            _ => !is_passed(&own) && own.id != stamp.id && !own.is_of_same(&stamp),
        };
        Ok(own.is_some_and(is_other))
    }
}

impl<L: Log> Depot<L> {
    fn holder_of(&self, sensor: &str, time: Time) -> Option<Kept> {
        self.numbers_of(sensor).iter().find_map(|&no| self.pending.last_to_hold(no, time..=time))
    }

    /// Gives later times to those of these pending readings that came without any, since another depot has counted other messages under
    /// theirs. Any that they would overtake move on too. Returns how many have new times, which that depot is then asked about.
    pub(crate) fn date_anew(&mut self, now: Now, refused: &[Kept]) -> Result<usize, IntakeError> {
        self.follow_pending()?;
        let dated = |it: &Kept| self.pending.stamp_of(it).filter(|it| it.stated.is_none());
        let (mut by_name, mut moved) = (BTreeMap::<_, BTreeSet<_>>::new(), Vec::new());
        for it in refused.iter().filter(|it| dated(it).is_some()) {
            by_name.entry(self.name_of(it.sensor)).or_default().insert((it.time, *it));
        }
        for (name, mut due) in by_name {
            let (taken, mut time) = (BTreeSet::from_iter(due.iter().map(|it| it.0)), Time::MIN);
            while let Some((_, kept)) = due.pop_first() {
                time = time.max(kept.time);
                loop {
                    time += 1;
                    // One with no id would count twice, if another disk offered it under the time that it has now.
                    let can_move =
                        |it: &Kept| !it.doubt.awaits_operator() && dated(it).is_some_and(|it| it.id != MessageId::None);
                    let holder = self.holder_of(name, time);
                    due.extend(holder.filter(can_move).map(|it| (time, it)));
                    let has_counted = matches!(self.log.find(self.numbers_of(name), time)?, Found::There(_));
                    if holder.is_none() && !has_counted && !taken.contains(&time) {
                        break;
                    }
                }
                moved.extend(dated(&kept).map(|stamp| {
                    let id = if stamp.id == MessageId::None { id_of_its_own(stamp, kept.value) } else { stamp.id };
                    (kept, Stamp { id, time, ..stamp }, kept.doubt)
                }));
            }
        }
        self.keep_anew(now, &moved)
    }
}

/// The stamp that another depot is told of. A request with neither a time nor a key must not pass for one that stated its time.
pub(crate) fn as_told(stamp: Stamp, value: i64) -> Stamp {
    if stamp.id != MessageId::None || stamp.stated.is_some() {
        return stamp;
    }
    let (from, hash) = (DepotId::MAX, number_of(stamp, value) as u16);
    Stamp { id: MessageId::Passed { from, hash, at: stamp.time, age: Age::Fresh, came_at: None }, ..stamp }
}

fn number_of(stamp: Stamp, value: i64) -> u32 {
    xxh3_64([stamp.time, value].map(i64::to_le_bytes).as_flattened()) as u32
}

fn id_of_its_own(stamp: Stamp, value: i64) -> MessageId {
    let number = number_of(stamp, value);
    match stamp.stated {
        Some(_) => MessageId::Packet { id: number as u16, hash: (number >> 16) as u16 },
        None => MessageId::drawn(number, stamp.time),
    }
}
