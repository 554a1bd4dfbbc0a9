//! Codes each stamp against the one before it. What is left is mostly the hashes in its id.

use tiertrack_query::{Age, MessageId, Stamp, Time};
use tiertrack_range::RangeCoder;
use tiertrack_range::adaptive::{Integers, Odds};

use crate::Field;

#[derive(Default)]
pub(crate) struct StampCoder {
    last: Stamp,
    is_same_id: Odds,
    kind: Field,
    packet_step: Field,
    last_packet: u16,
    frame_count: Integers,
    /// From a delivery's log time to its `at`, and from there to its `settled_to`.
    span: [Field; 2],
    may_have_waited: Odds,
    is_queued: Odds,
    /// A whole queue has one age.
    wait_step: Field,
    waited_from: Time,
    sender: Field,
    /// From the last stamp's time to the one that a reading was passed on under, or left to an operator.
    first_time: Field,
    has_come: Odds,
    /// These two by whether the id is the last one's.
    sensor: [Field; 2],
    time: [Field; 2],
    width: Field,
    place: Field,
    count: Field,
    is_stated: Odds,
    stated: Field,
}

impl StampCoder {
    pub fn code(&mut self, coder: &mut RangeCoder, logged_at: Time, given: Stamp) -> Stamp {
        let last = self.last;
        let is_same = self.is_same_id.code(coder, given.id == last.id);
        let id = if is_same { last.id } else { self.code_id(coder, logged_at, given.id) };
        let (anchor, context) = match id {
            MessageId::Passed { at, .. } | MessageId::Twin { at, .. } => (at, 1),
            _ if is_same && id != MessageId::None => (last.time, 1),
            _ => (logged_at, 0),
        };
        let first = against(&mut self.sensor[context], coder, last.sensors.1.into(), given.sensors.0.into());
        let sensors = (first as u16, against(&mut self.width, coder, first, given.sensors.1.into()) as u16);
        let place = self.place.code(coder, given.place.into()) as u32;
        let count = self.count.code(coder, given.count.into()) as u32;
        let time = against(&mut self.time[context], coder, anchor, given.time);
        let is_stated = self.is_stated.code(coder, given.stated.is_some());
        let stated = is_stated.then(|| against(&mut self.stated, coder, time, given.stated.unwrap_or(0)));
        self.last = Stamp { id, sensors, place, count, time, stated };
        self.last
    }

    fn code_id(&mut self, coder: &mut RangeCoder, logged_at: Time, given: MessageId) -> MessageId {
        let (kind, number, hash, (settled_to, at)) = match given {
            MessageId::None => (0, 0, 0, (0, 0)),
            MessageId::Key { key, body } => (1, key, body, (0, 0)),
            MessageId::Frame { count, bytes } => (2, count.into(), bytes, (0, 0)),
            MessageId::Packet { id, hash } => (3, id.into(), hash.into(), (0, 0)),
            MessageId::Delivery { id, hash, is_marked, settled_to, at, .. } => {
                // One that cannot come again has nothing to say of what is settled.
                let kind = if is_marked {
                    5
                } else if settled_to == 0 {
                    7
                } else {
                    4
                };
                (kind, id.into(), hash.into(), (settled_to, at))
            }
            MessageId::Passed { from, hash, at, .. } => (6, from.into(), hash.into(), (0, at)),
            MessageId::Twin { hash, since, at } => (8, since.into(), hash.into(), (0, at)),
        };
        let (age, came_at) = match given {
            MessageId::Delivery { age, .. } => (age, None),
            MessageId::Passed { age, came_at, .. } => (age, came_at),
            _ => (Age::Fresh, None),
        };
        match self.kind.code(coder, kind) {
            1 => MessageId::Key { key: plain(coder, number, 8), body: plain(coder, hash.into(), 4) as u32 },
            2 => {
                let count = self.frame_count.code(coder, number as i64) as u32;
                MessageId::Frame { count, bytes: plain(coder, hash.into(), 4) as u32 }
            }
            kind @ (3..=5 | 7) => {
                let id = against(&mut self.packet_step, coder, self.last_packet.into(), number as i64) as u16;
                let hash = plain(coder, hash.into(), 2) as u16;
                self.last_packet = id;
                if kind == 3 {
                    return MessageId::Packet { id, hash };
                }
                let at = against(&mut self.span[0], coder, logged_at, at);
                let settled_to = if kind == 7 { 0 } else { against(&mut self.span[1], coder, at, settled_to) };
                MessageId::Delivery { id, hash, is_marked: kind == 5, settled_to, at, age: self.code_age(coder, age) }
            }
            6 => MessageId::Passed {
                from: self.sender.code(coder, number as i64) as u32,
                hash: plain(coder, hash.into(), 2) as u16,
                at: against(&mut self.first_time, coder, self.last.time, at),
                age: self.code_age(coder, age),
                came_at: self
                    .has_come
                    .code(coder, came_at.is_some())
                    .then(|| against(&mut self.span[0], coder, logged_at, came_at.unwrap_or(0))),
            },
            8 => MessageId::Twin {
                hash: plain(coder, hash.into(), 2) as u16,
                since: plain(coder, number, 2) as u16,
                at: against(&mut self.first_time, coder, self.last.time, at),
            },
            _ => MessageId::None,
        }
    }

    fn code_age(&mut self, coder: &mut RangeCoder, given: Age) -> Age {
        if !self.may_have_waited.code(coder, given != Age::Fresh) {
            return Age::Fresh;
        }
        self.waited_from = against(&mut self.wait_step, coder, self.waited_from, given.waited_from().unwrap_or(0));
        let is_queued = self.is_queued.code(coder, given.is_queued());
        if is_queued { Age::Since(self.waited_from) } else { Age::Unsure(self.waited_from) }
    }
}

fn against(field: &mut Field, coder: &mut RangeCoder, anchor: i64, given: i64) -> i64 {
    anchor.wrapping_add(field.code(coder, given.wrapping_sub(anchor)))
}

/// The lowest `bytes` of a hash.
fn plain(coder: &mut RangeCoder, given: u64, bytes: u32) -> u64 {
    (0..bytes).fold(0, |all, no| all | u64::from(coder.byte((given >> (8 * no)) as u8)) << (8 * no))
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Batch, Reading, Record};

    use super::*;
    use crate::BatchCoder;

    const MESSAGES: u16 = 2000;

    /// What a stamp adds to each of some messages of one reading, which are logged one at a time.
    fn bytes_for_each(id_of: impl Fn(u16, Time, u64) -> MessageId, is_stated: bool) -> f64 {
        let (mut rng, mut logged_at, mut batches) = (fastrand::Rng::with_seed(1), 1_800_000_000_000, Vec::new());
        for no in 1..=MESSAGES {
            logged_at += rng.i64(1..2000);
            let time = logged_at - if is_stated { rng.i64(0..200) } else { 0 };
            let reading = Reading { sensor: rng.u16(0..40), time, value: 100 * rng.i64(30..50) };
            let (id, stated) = (id_of(no, logged_at - rng.i64(0..3), rng.u64(..)), is_stated.then_some(time));
            let stamp = Stamp { id, count: 1, stated, ..Stamp::default() }.of(reading);
            batches.push(Batch { others: vec![Record::Stamp(stamp)], ..Batch::of_readings(logged_at, 1, Vec::new()) });
            batches.push(Batch::of_readings(logged_at, 1, vec![reading]));
        }
        let size = |batches: &[Batch]| {
            let (mut writer, mut coder) = (RangeCoder::writer(), BatchCoder::default());
            batches.iter().for_each(|it| drop(coder.code(&mut writer, it, &mut { usize::MAX }).unwrap()));
            let bytes = writer.finish();
            let (mut reader, mut coder) = (RangeCoder::reader(&bytes[..]), BatchCoder::default());
            let mut read = || coder.code(&mut reader, &Batch::default(), &mut { usize::MAX }).unwrap();
            assert!(batches.iter().all(|it| *it == read()));
            bytes.len() as f64
        };
        let plain = Vec::from_iter(batches.iter().filter(|it| it.others.is_empty()).cloned());
        (size(&batches) - size(&plain)) / f64::from(MESSAGES)
    }

    #[test]
    fn each_kind_of_stamp_is_read_back_and_costs_under_sixteen_bytes() {
        let costs = [
            bytes_for_each(|_, _, _| MessageId::None, false),
            bytes_for_each(|_, _, key| MessageId::Key { key, body: (key >> 7) as u32 }, false),
            bytes_for_each(|no, _, hash| MessageId::Frame { count: no.into(), bytes: hash as u32 }, true),
            bytes_for_each(|id, _, hash| MessageId::Packet { id, hash: hash as u16 }, true),
            bytes_for_each(
                |id, at, hash| MessageId::Delivery {
                    id,
                    hash: hash as u16,
                    is_marked: false,
                    settled_to: at - 1 - (hash >> 53) as Time,
                    at,
                    age: match id % 1000 {
                        0..100 => Age::Since(1_800_000_000_000 + Time::from(id / 1000)),
                        100..500 => Age::Unsure(at - 501 - (hash >> 54) as Time),
                        _ => Age::Fresh,
                    },
                },
                false,
            ),
            bytes_for_each(|no, at, hash| MessageId::drawn(u32::from(no) | (hash as u32) << 16, at), false),
            bytes_for_each(
                |no, at, hash| MessageId::Passed {
                    from: 900,
                    hash: hash as u16,
                    at,
                    age: Age::Since(7),
                    came_at: (no > 1000).then_some(at - 9000),
                },
                false,
            ),
            bytes_for_each(|_, at, hash| MessageId::Twin { hash: hash as u16, since: 7, at }, false),
        ];
        println!("{costs:.1?}");
        assert!(costs.iter().all(|&bytes| bytes < 16.0), "{costs:?}");
    }
}
