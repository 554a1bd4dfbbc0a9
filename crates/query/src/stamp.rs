//! What a log keeps of the message that a reading came in.
//!
//! A reading is its sensor and its time, so a repeat is harmless if it has the first one's time. Where the depot chose that time, or might
//! choose another for a repeat, the reading has a **stamp**. That is logged just before it, under the same log time, and goes wherever the
//! reading goes.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use crate::{Batch, DepotId, MAX_BATCH, Millis, Reading, Record, SensorNo, SensorRun, Time};

/// A device counts afresh when it joins again, so a frame that is alike and further off may be a new one.
pub const FRAME_REPEATS_WITHIN: Millis = 60_000;
/// Two depots date one message so far apart at most, since each one's clock is within 250 ms of the truth.
pub const TWINS_WITHIN: Millis = 500;
/// For so long a gateway is expected to go on sending a request again.
pub const KEY_REPEATS_WITHIN: Millis = 600_000;

/// What is the same in each sending of one message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum MessageId {
    /// Nothing tells a repeat from an equal message.
    #[default]
    None,
    /// Hashes of its `Idempotency-Key` and of its body.
    Key { key: u64, body: u32 },
    /// A LoRaWAN frame's count, and a hash of its bytes.
    Frame { count: u32, bytes: u32 },
    /// A broker's packet id and a hash of the message, where that states a time.
    Packet { id: u16, hash: u16 },
    /// The same where it states none. It came at `at`, when the broker was known to be done with all that had come by `settled_to`. If it
    /// `is_marked` as a repeat, its first sending may have come at any time between.
    Delivery { id: u16, hash: u16, is_marked: bool, settled_to: Time, at: Time, age: Age },
    /// A message that another depot dated `at`, and whose reading has been passed on. A third depot may have taken the message too.
    /// If this depot's broker sent it as well, `came_at` is the time of its [mark](Stamp::as_mark).
    Passed { from: DepotId, hash: u16, at: Time, age: Age, came_at: Option<Time> },
    /// One that was left to an operator, who alone can say whether it is like another. It was first dated `at`, and `since` is the
    /// last bits of when it began to wait.
    Twin { hash: u16, since: u16, at: Time },
}

/// When a broker's message was published.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Age {
    /// Just as it came.
    Fresh,
    /// At any time from this until then. It came from a queue.
    Since(Time),
    /// The same, though nothing shows that it waited. The link to the broker may have stalled.
    Unsure(Time),
}

impl Age {
    pub fn waited_from(self) -> Option<Time> {
        match self {
            Age::Fresh => None,
            Age::Since(from) | Age::Unsure(from) => Some(from),
        }
    }

    pub fn is_queued(self) -> bool {
        matches!(self, Age::Since(_))
    }

    pub fn map(self, change: impl FnOnce(Time) -> Time) -> Age {
        match self {
            Age::Fresh => Age::Fresh,
            Age::Since(from) => Age::Since(change(from)),
            Age::Unsure(from) => Age::Unsure(change(from)),
        }
    }

    /// The earliest time that another depot can have given to a message which was dated at this one.
    pub fn earliest(self, time: Time) -> Time {
        self.waited_from().map_or(time, |from| from.min(time)).saturating_sub(TWINS_WITHIN)
    }
}

impl MessageId {
    /// For a message without a time to which its sender gave no id. `number` must tell it from any other that came `at` this time.
    pub fn drawn(number: u32, at: Time) -> MessageId {
        let (id, hash) = (number as u16, (number >> 16) as u16);
        MessageId::Delivery { id, hash, is_marked: false, settled_to: 0, at, age: Age::Fresh }
    }

    /// Whether it tells a repeat that another mapping has made another value of. A frame's does only if its bytes were given.
    pub fn outlasts_mappings(self) -> bool {
        const HASH_OF_NO_BYTES: u32 = 0x2d06_8005;
        !matches!(self, MessageId::None | MessageId::Frame { bytes: HASH_OF_NO_BYTES, .. })
    }

    /// Whether it is the same at every depot. A packet id is only one session's.
    pub fn is_shared(self) -> bool {
        matches!(self, MessageId::Key { .. } | MessageId::Frame { .. } | MessageId::Twin { .. })
    }

    /// When the first sending of a broker's message without a time may have come.
    pub fn span(self) -> Option<(Time, Time)> {
        let MessageId::Delivery { is_marked, settled_to, at, .. } = self else { return None };
        Some((if is_marked { settled_to.saturating_add(1).min(at) } else { at }, at))
    }
}

/// The times of some readings of one message: `count` of each of these sensors', a millisecond apart. Logs keep it for good, so it can
/// gain only variants.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    pub id: MessageId,
    pub sensors: SensorRun,
    /// How many readings of the sensor come before the first in the message. It is zero if the id has no use for it.
    pub place: u32,
    /// With none, it only says that the key has been used, or is [a mark](Stamp::as_mark).
    pub count: u32,
    pub time: Time,
    /// The time that the message gave the first, if any.
    pub stated: Option<Time>,
}

impl Stamp {
    /// The same stamp, of one reading.
    pub fn of(self, Reading { sensor, time, .. }: Reading) -> Stamp {
        Stamp { sensors: (sensor, sensor), time, ..self }
    }

    /// A stamp of no readings, which says only that a broker has sent this message without a time. It is for one of one reading.
    pub fn as_mark(self) -> Option<Stamp> {
        Some(Stamp { count: 0, ..self }).filter(Stamp::is_mark)
    }

    pub fn is_mark(&self) -> bool {
        self.count == 0 && matches!(self.id, MessageId::Delivery { .. })
    }

    /// What the stamp of a message from a broker or another depot becomes, once its reading is left to an operator. It is then like no other.
    pub fn as_twin(self) -> Stamp {
        // One message becomes the same twin at whatever depot, since a pass whose reply is lost may be made again to another.
        let (hash, at) = match self.id {
            MessageId::Delivery { hash, .. } => (hash.wrapping_add(self.place as u16), self.time),
            MessageId::Passed { hash, at, .. } => (hash, at),
            _ => return self,
        };
        let since = self.age().waited_from().unwrap_or(0) as u16;
        Stamp { id: MessageId::Twin { hash, since, at }, place: 0, ..self }
    }

    pub fn is_dated_under_a_key(&self) -> bool {
        self.stated.is_none() && matches!(self.id, MessageId::Key { .. })
    }

    /// Whether another depot may have made a reading of the same message, which only its nearness would show.
    pub fn may_have_twin(&self) -> bool {
        self.stated.is_none() && !matches!(self.id, MessageId::Twin { .. })
    }

    /// One for each of its readings.
    pub fn each(self) -> impl Iterator<Item = Stamp> {
        let places = u32::from(self.id != MessageId::None);
        (self.sensors.0..=self.sensors.1).take(if self.count == 0 { 0 } else { usize::MAX }).flat_map(move |sensor| {
            (0..self.count).map(move |no| Stamp {
                sensors: (sensor, sensor),
                place: self.place.wrapping_add(no * places),
                count: 1,
                time: self.time.wrapping_add(no.into()),
                ..self
            })
        })
    }

    /// As few as stand for these, which are each of one reading, and have each message's together.
    pub fn joined(mut all: Vec<Stamp>) -> Vec<Stamp> {
        for own in all.chunk_by_mut(|a, b| a.id == b.id) {
            own.sort_unstable_by_key(|it| (it.sensors, it.place, it.time));
        }
        all.dedup_by(|next, run| {
            let place = run.place + if run.id == MessageId::None { 0 } else { run.count };
            let goes_on = run.stated.is_none()
                && *next == Stamp { place, count: 1, time: run.time.wrapping_add(run.count.into()), ..*run };
            run.count += u32::from(goes_on);
            goes_on
        });
        all.dedup_by(|next, run| {
            let goes_on = run.sensors.1.checked_add(1).is_some_and(|no| *next == Stamp { sensors: (no, no), ..*run });
            run.sensors.1 += SensorNo::from(goes_on);
            goes_on
        });
        all
    }

    /// How much later than its reading a repeat is expected to be dated, by a log that lacks this stamp.
    pub fn reach(&self) -> Millis {
        match (self.id, self.stated) {
            (MessageId::Frame { .. }, _) => FRAME_REPEATS_WITHIN,
            (_, Some(_)) | (MessageId::Twin { .. }, _) => 0,
            (MessageId::Key { .. }, None) => KEY_REPEATS_WITHIN,
            (_, None) => TWINS_WITHIN,
        }
    }

    /// That of its message when it was dated, which may have waited in the depot too. Any but a broker's is fresh.
    pub fn age(&self) -> Age {
        let age = match self.id {
            MessageId::Delivery { at, age, .. } if self.time.saturating_sub(at) > TWINS_WITHIN => {
                Age::Since(age.waited_from().unwrap_or(at))
            }
            MessageId::Delivery { age, .. } | MessageId::Passed { age, .. } => age,
            _ => Age::Fresh,
        };
        age.map(|it| it.clamp(0, self.time.max(0)))
    }

    /// As [`Stamp::reach`], at another depot. That may have been sent the message at once, while it waited for this one.
    pub fn reach_across_moves(&self) -> Millis {
        self.reach().saturating_add(self.age().waited_from().map_or(0, |from| self.time.saturating_sub(from)))
    }

    /// Whether the two are of the same reading in one message, given that they are of one sensor.
    pub fn is_of_same(&self, other: &Stamp) -> bool {
        use MessageId::{Delivery, Frame, Key, Packet, Passed, Twin};
        let is_same_message = match (self.id, other.id) {
            (Key { .. }, Key { .. }) => self.id == other.id,
            (Passed { from, hash, at, .. }, Passed { from: other_from, hash: other_hash, at: other_at, .. })
                if (from, hash, at) == (other_from, other_hash, other_at) =>
            {
                true
            }
            (Passed { .. } | Twin { .. }, Passed { .. } | Twin { .. }) => self.as_twin().id == other.as_twin().id,
            (Frame { .. }, Frame { .. }) => {
                let apart = self.stated.zip(other.stated).map(|(a, b)| a.abs_diff(b));
                self.id == other.id && apart.is_some_and(|it| it < FRAME_REPEATS_WITHIN as u64)
            }
            (Packet { .. }, Packet { .. }) => (self.id, self.stated) == (other.id, other.stated),
            (Delivery { id, hash, .. }, Delivery { id: other_id, hash: other_hash, .. }) => {
                let spans = self.id.span().zip(other.id.span());
                (id, hash) == (other_id, other_hash) && spans.is_some_and(|(a, b)| a.0.max(b.0) <= a.1.min(b.1))
            }
            _ => false,
        };
        is_same_message && self.place == other.place
    }
}

impl Batch {
    pub fn stamps(&self) -> impl Iterator<Item = Stamp> {
        self.others.iter().filter_map(|record| if let Record::Stamp(it) = *record { Some(it) } else { None })
    }
}

/// Finds the stamps of a log's readings, as its batches go by.
#[derive(Default)]
pub struct StampFinder {
    logged_at: Time,
    /// Most are never asked for.
    unsorted: Vec<Stamp>,
    by_reading: HashMap<(SensorNo, Time), Stamp>,
}

impl StampFinder {
    /// Call for each batch, in order, with its stamps.
    pub fn take(&mut self, logged_at: Time, stamps: impl IntoIterator<Item = Stamp>) {
        if std::mem::replace(&mut self.logged_at, logged_at) != logged_at {
            self.unsorted.clear();
            self.by_reading.clear();
        }
        self.unsorted.extend(stamps);
    }

    /// That of a reading in the last batch.
    pub fn of(&mut self, Reading { sensor, time, .. }: Reading) -> Option<Stamp> {
        let each = self.unsorted.drain(..).flat_map(Stamp::each).take(MAX_BATCH);
        self.by_reading.extend(each.map(|it| ((it.sensors.0, it.time), it)));
        self.by_reading.get(&(sensor, time)).copied()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn stamp(id: MessageId, sensor: SensorNo, place: u32, time: Time) -> Stamp {
        Stamp { id, sensors: (sensor, sensor), place, count: 1, time, stated: None }
    }

    #[test]
    fn a_request_for_every_sensor_takes_one_stamp() {
        let id = MessageId::Key { key: 1, body: 2 };
        let all = (0..3).flat_map(|place| (0..40).rev().map(move |no| stamp(id, no, place, 7 + Time::from(place))));
        assert_eq!(Stamp::joined(all.collect()), [Stamp { sensors: (0, 39), count: 3, ..stamp(id, 0, 0, 7) }]);
    }

    proptest! {
        #[test]
        fn joined_stamps_stand_for_the_same_readings(
            drawn in prop::collection::vec((0..3_u64, 0..3_u16, 0..3_u32, 0..3_i64, prop::option::of(0..2_i64)), 0..40),
        ) {
            let mut all = Vec::from_iter(drawn.into_iter().map(|(key, sensor, place, time, stated)| match key {
                0 => Stamp { stated, ..stamp(MessageId::None, sensor, 0, time) },
                _ => Stamp { stated, ..stamp(MessageId::Key { key, body: 0 }, sensor, place, time) },
            }));
            all.sort();
            let mut again = Vec::from_iter(Stamp::joined(all.clone()).into_iter().flat_map(Stamp::each));
            again.sort();
            prop_assert_eq!(again, all);
        }
    }
}
