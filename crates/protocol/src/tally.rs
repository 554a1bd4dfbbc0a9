//! Exactly which readings a process counts just after it has taken a depot's place.
//!
//! It may be a copy, and the disk that it displaced may come back with some of the same readings and with others between them.
//! Bounds cannot tell those apart. So for a while each report names the readings that it counts, and the root keeps the names.
//!
//! A report names the **last** so many readings that its cursor counts, and the cursor says how many have counted in all. So the
//! root sees for itself whether a list follows on from the one before. One that is dropped on the way ends the tally, and can
//! never pass for a stretch in which nothing counted.

use serde::{Deserialize, Serialize};
use tiertrack_query::{SensorNo, Time};

use crate::Cursor;

/// Eight minutes of a Coldway depot, in about 70 kB at the root.
pub const MOST_TALLIED: usize = 20_000;
/// A reading mostly takes three or four.
const MOST_BYTES: usize = 5 * MOST_TALLIED;
/// No tally begins, or grows by another page, while the root's tallies take this much between them.
pub const MOST_BYTES_IN_ALL: usize = 32 << 20;
pub const PAGE: usize = 4096;
pub const CHECK_BITS: u32 = 4;
/// Once this many more have counted, a tally would settle little of what is in doubt, and is dropped.
const OUTWEIGHED: u64 = 10 * MOST_TALLIED as u64;

/// The sensor and time of each of some readings, and a check of its value, in order.
pub type Times = Vec<(SensorNo, Time, u8)>;

/// A few bits that show most cases of two disks that were sent different values for one time.
pub fn check(value: i64) -> u8 {
    (xxhash_rust::xxh3::xxh3_64(&value.to_le_bytes()) % (1 << CHECK_BITS)) as u8
}

/// Every reading that counted in one stretch of an era.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Any that counted in the era before the stretch is among so many first readings of the era's log.
    pub after: u64,
    /// The cursor's `readings` at the stretch's start and end.
    readings: (u64, u64),
    /// It runs to the end of an era that is over.
    pub is_to_the_end: bool,
    /// Each sensor, its time less the one before, and its check.
    packed: Vec<u8>,
    last: Time,
}

impl Tally {
    /// An empty tally that `times` can begin, which they can if they are all that has counted in an era or been logged by a process.
    pub fn begin(times: &Times, cursor: Cursor, readings_before_era: u64) -> Option<Tally> {
        let (count, before) = (times.len() as u64, cursor.readings.checked_sub(times.len() as u64)?);
        let after = if before == readings_before_era { 0 } else { cursor.mark?.count.checked_sub(count)? };
        let is_start = after <= cursor.losses.start.map_or(0, |start| start.count);
        let tally = Tally { after, readings: (before, before), is_to_the_end: false, packed: Vec::new(), last: 0 };
        (is_start && tally.is_followed_by(times, cursor)).then_some(tally)
    }

    pub fn is_followed_by(&self, times: &Times, cursor: Cursor) -> bool {
        let (start, end) = self.readings;
        cursor.readings.checked_sub(times.len() as u64) == Some(end) && cursor.readings - start <= MOST_TALLIED as u64
    }

    /// Takes all of them, or else none, which ends it.
    pub fn extend(&mut self, times: &Times, has_room: impl FnOnce() -> bool) {
        let (mut packed, mut last) = (Vec::new(), self.last);
        for &(sensor, time, check) in times {
            let entry = (sensor, time.wrapping_sub(std::mem::replace(&mut last, time)), check);
            postcard::to_io(&entry, &mut packed).expect("numbers can be serialised");
        }
        let (old, new) = (self.bytes(), self.bytes() + packed.len());
        if new <= MOST_BYTES && (old.div_ceil(PAGE) == new.div_ceil(PAGE) || has_room()) {
            self.packed.extend(packed);
            (self.readings.1, self.last) = (self.readings.1 + times.len() as u64, last);
        }
    }

    pub fn bytes(&self) -> usize {
        self.packed.len()
    }

    pub fn ending_at(self, cursor: Cursor) -> Tally {
        Tally { is_to_the_end: self.readings.1 == cursor.readings, ..self }
    }

    pub fn is_outweighed_at(&self, cursor: Cursor) -> bool {
        cursor.readings.saturating_sub(self.readings.1) > OUTWEIGHED
    }

    pub fn fits(&self) -> bool {
        self.packed.len() <= MOST_BYTES
    }

    /// `None` if it is malformed.
    pub fn times(&self) -> Option<Times> {
        let (mut times, mut rest, mut time) = (Vec::new(), &self.packed[..], 0_i64);
        while !rest.is_empty() {
            let ((sensor, step, check), after) = postcard::take_from_bytes(rest).ok()?;
            (time, rest) = (time.wrapping_add(step), after);
            times.push((sensor, time, check));
        }
        Some(times)
    }
}

/// Guesses each of a report's times from those before it. Sensors tend to read together, and at a steady pace.
pub struct TimeGuesser {
    sensor: Option<SensorNo>,
    first: Time,
    last: Time,
    step: Time,
}

impl TimeGuesser {
    pub fn new(cursor: Cursor) -> TimeGuesser {
        TimeGuesser { sensor: None, first: cursor.newest, last: 0, step: 0 }
    }

    pub fn guess(&self, sensor: SensorNo) -> Time {
        if self.sensor == Some(sensor) { self.last.wrapping_add(self.step) } else { self.first }
    }

    pub fn learn(&mut self, sensor: SensorNo, time: Time) {
        match self.sensor.replace(sensor) == Some(sensor) {
            true => self.step = time.wrapping_sub(self.last),
            false => self.first = time,
        }
        self.last = time;
    }
}

/// About how many bytes these take on the wire.
pub fn cost(times: &Times, cursor: Cursor) -> i64 {
    let mut guesser = TimeGuesser::new(cursor);
    let bits = times.iter().map(|&(sensor, time, _)| {
        let miss = time.abs_diff(guesser.guess(sensor));
        guesser.learn(sensor, time);
        i64::from(2 + CHECK_BITS + miss.checked_ilog2().map_or(0, |bits| bits + 2))
    });
    bits.sum::<i64>() / 8
}

#[cfg(test)]
mod tests {
    use tiertrack_query::Mark;

    use super::*;
    use crate::Losses;

    /// Of a process that started on a log of 100 readings, all of which count.
    fn cursor(readings: u64) -> Cursor {
        let losses = Losses { start: Some(Mark { count: 100, boot: 1 }), ..Losses::NONE };
        Cursor { readings, mark: Some(Mark { count: readings, boot: 2 }), losses, ..Cursor::START }
    }

    #[test]
    fn a_list_that_was_dropped_on_the_way_ends_a_tally_and_no_later_one_begins_another() {
        let (first, second) = (vec![(0, 7000, 1), (3, 5000, 2)], vec![(0, 8000, 3)]);
        let mut tally = Tally::begin(&first, cursor(102), 0).unwrap();
        assert_eq!(Tally::begin(&second, cursor(104), 0), None);
        [&first, &second].into_iter().for_each(|times| tally.extend(times, || true));
        assert!(tally.is_followed_by(&second, cursor(104)) && !tally.is_followed_by(&second, cursor(105)));
        assert_eq!((tally.after, tally.times()), (100, Some([first, second].concat())));
        assert_eq!([103, 104].map(|readings| tally.clone().ending_at(cursor(readings)).is_to_the_end), [true, false]);
    }
}
