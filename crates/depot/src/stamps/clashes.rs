//! Two disks of one depot, or two depots of one sensor, can give the same millisecond to two messages.
//!
//! In the log the first value for a time stands. But that time was only the depot's choice, so the second message is given another.

use std::io;

use tiertrack_query::{Found, Log, MessageId, SensorNo, Stamp, Time};
use xxhash_rust::xxh3::xxh3_64;

use super::marks::is_passed;
use super::{Dater, Stamping};
use crate::Incoming;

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
            if matches!(stamp.id, MessageId::None | MessageId::Passed { .. }) {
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
            _ => self.fitted.get(&(name, time)).copied().or_else(|| self.depot.pending_value(sensor, time)),
        })
    }

    /// Whether the reading that has a stamp's time here is known to be of another message.
    pub(super) fn has_other_message(&mut self, sensor: &str, stamp: Stamp) -> io::Result<bool> {
        let (depot, time) = (self.depot, stamp.time);
        let mut pending =
            depot.numbering.all_of_name(sensor).iter().flat_map(|&no| depot.pending.within(no, time..=time));
        let own = self.own_stamps.of(depot, sensor, time)?.or_else(|| depot.pending.stamp_of(&pending.next()?));
        // A reading that is passed on loses its message's id. But one that stands for a mark is of no message that has a reading here.
        let is_other = |own: Stamp| match stamp.id {
            MessageId::Passed { came_at, .. } => came_at.is_some(),
            _ => own.id != stamp.id && !own.is_of_same(&stamp),
        };
        Ok(own.is_some_and(|own| !is_passed(&own) && is_other(own)))
    }
}

fn id_of_its_own(stamp: Stamp, value: i64) -> MessageId {
    let number = xxh3_64([stamp.time, value].map(i64::to_le_bytes).as_flattened()) as u32;
    match stamp.stated {
        Some(_) => MessageId::Packet { id: number as u16, hash: (number >> 16) as u16 },
        None => MessageId::drawn(number, stamp.time),
    }
}
