//! Compression of a depot's records in log order, so that they stream back out in constant memory.
//!
//! One [`BatchCoder`] serves a packed segment, a block of a hub's copy, or one direction of a link. On a link it lives as long as the
//! connection, since a cold one for each report would cost ten times the bytes. Segments that release 0.3.0 packed are read with
//! it too, so what it writes for a batch of readings can never change. `docs/formats/records.md` draws the bytes.

pub mod fetch;
mod model;
mod packet;
pub mod proof;
mod stamps;

use tiertrack_query::{Batch, Doubt, MAX_BATCH, Proof, Reading, Record, Time};
use tiertrack_range::RangeCoder;
use tiertrack_range::adaptive::{Integers, Odds};

use self::model::Model;
pub use self::packet::Packet;
use self::proof::ProofCoder;
use self::stamps::StampCoder;

/// No record is longer in postcard: a list of every other sensor, or an inherited note.
const LONGEST_RECORD: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the records are malformed or cut short")]
pub struct Malformed;

/// A number that is often what it was before, and otherwise has its own distribution.
#[derive(Default)]
struct Field {
    last: i64,
    same: Odds,
    others: Integers,
}

impl Field {
    fn code(&mut self, coder: &mut RangeCoder, value: i64) -> i64 {
        if !self.same.code(coder, value == self.last) {
            self.last = self.others.code(coder, value);
        }
        self.last
    }
}

/// Codes batches in either direction, and learns from each. A batch is its size, boot and log time, then its records.
#[derive(Default)]
pub struct BatchCoder {
    model: Model,
    size: Field,
    boot: Field,
    gap: Field,
    logged_at: Time,
    others: Option<Box<Others>>,
}

impl BatchCoder {
    /// Writes `given` and returns it, or ignores it and returns the batch that was written. A reader gives up before it has made more than
    /// `allowance` records and bytes of rare records, and what is made is taken out of that.
    pub fn code(&mut self, coder: &mut RangeCoder, given: &Batch, allowance: &mut usize) -> Result<Batch, Malformed> {
        // A size that is negative says that other records follow the readings.
        let size = given.readings.len() as i64;
        let size = self.size.code(coder, if given.others.is_empty() { size } else { !size });
        let count = spend(allowance, if size < 0 { !size } else { size }, MAX_BATCH)?;
        let boot = self.boot.code(coder, given.boot as i64) as u64;
        let gap = self.gap.code(coder, given.logged_at.wrapping_sub(self.logged_at));
        self.logged_at = self.logged_at.wrapping_add(gap);

        let mut batch = Batch::of_readings(self.logged_at, boot, Vec::with_capacity(count));
        for place in 0..count {
            let anchor = batch.readings.last().map_or(self.logged_at, |before| before.time);
            batch.readings.push(self.model.code(coder, anchor, given.readings.get(place).copied().unwrap_or(BLANK)));
        }
        if size < 0 {
            let others = self.others.get_or_insert_default();
            for place in 0..spend(allowance, others.count.code(coder, given.others.len() as i64), MAX_BATCH - count)? {
                batch.others.push(others.code(coder, batch.logged_at, given.others.get(place), allowance)?);
            }
        }
        Ok(batch)
    }
}

const BLANK: Reading = Reading { sensor: 0, time: 0, value: 0 };

fn spend(allowance: &mut usize, count: i64, most: usize) -> Result<usize, Malformed> {
    let count = usize::try_from(count).ok().filter(|&count| count <= most.min(*allowance)).ok_or(Malformed)?;
    *allowance -= count;
    Ok(count)
}

/// Late and pending readings come by the thousand, in order of sensor and time, so they share a model. Stamps have one too. The other kinds are in postcard.
#[derive(Default)]
struct Others {
    count: Field,
    is_late: Odds,
    is_pending: Odds,
    /// That of the last pending reading. One with another is in postcard.
    doubt: Option<Doubt>,
    length: Integers,
    bytes: Integers,
    late: Model,
    /// The last late reading, and the one after it. Back-fill nearly always goes on between those two.
    last: Option<(Reading, Reading)>,
    has_before: Odds,
    is_as_last: [Odds; 2],
    distances: [Integers; 3],
    proofs: Option<Box<ProofCoder>>,
    /// The first stamp is in postcard, so that nothing changes for records without any.
    stamps: Option<Box<(Odds, StampCoder)>>,
}

impl Others {
    fn code(
        &mut self,
        coder: &mut RangeCoder,
        logged_at: Time,
        given: Option<&Record>,
        allowance: &mut usize,
    ) -> Result<Record, Malformed> {
        if let Some((is_stamp, stamps)) = self.stamps.as_deref_mut() {
            let stamp = if let Some(&Record::Stamp(it)) = given { Some(it) } else { None };
            if is_stamp.code(coder, stamp.is_some()) {
                return Ok(Record::Stamp(stamps.code(coder, logged_at, stamp.unwrap_or_default())));
            }
        }
        let late = match given {
            Some(&Record::Late { reading, before, after }) => Some((reading, before, after)),
            _ => None,
        };
        if self.is_late.code(coder, late.is_some()) {
            let (reading, before, after) = late.unwrap_or((BLANK, None, BLANK));
            let reading = self.late.code(coder, self.last.map_or(0, |last| last.0.time), reading);
            let has_before = self.has_before.code(coder, before.is_some());
            let before = has_before.then(|| self.neighbour(coder, 0, reading, before.unwrap_or(BLANK)));
            let after = self.neighbour(coder, 1, reading, after);
            self.last = Some((reading, after));
            return Ok(Record::Late { reading, before, after });
        }
        if let Some(doubt) = self.doubt {
            let pending = match given {
                Some(&Record::Pending { reading, doubt: own }) if own == doubt => Some(reading),
                _ => None,
            };
            if self.is_pending.code(coder, pending.is_some()) {
                let (last, after) = self.last.unwrap_or((BLANK, BLANK));
                let reading = self.late.code(coder, last.time, pending.unwrap_or(BLANK));
                self.last = Some((reading, after));
                return Ok(Record::Pending { reading, doubt });
            }
        }
        let proof = given.and_then(|it| Proof::ending(std::slice::from_ref(it)));
        let given = given.filter(|_| proof.is_none());
        let mut bytes = given.map_or(Vec::new(), |it| postcard::to_stdvec(it).expect("records can be serialised"));
        bytes.resize(spend(allowance, self.length.code(coder, bytes.len() as i64), LONGEST_RECORD)?, 0);
        // No record is empty in postcard, so that length stands for a proof.
        if bytes.is_empty() {
            let proof =
                self.proofs.get_or_insert_default().code(coder, proof.unwrap_or(&Proof::default()), allowance)?;
            return Ok(Record::Proof(proof.into()));
        }
        bytes.iter_mut().for_each(|byte| *byte = self.bytes.code(coder, (*byte).into()) as u8);
        let record = postcard::from_bytes(&bytes).map_err(|_| Malformed)?;
        match record {
            Record::Pending { doubt, .. } => self.doubt = Some(doubt),
            Record::Stamp(_) => self.stamps = Some(Box::default()),
            _ => {}
        }
        Ok(record)
    }

    fn neighbour(&mut self, coder: &mut RangeCoder, side: usize, of: Reading, given: Reading) -> Reading {
        let last = self.last.map_or(BLANK, |last| [last.0, last.1][side]);
        if self.is_as_last[side].code(coder, given == last) {
            return last;
        }
        let mut code = |field: usize, from: i64, to: i64| {
            from.wrapping_add(self.distances[field].code(coder, to.wrapping_sub(from)))
        };
        let sensor = code(0, of.sensor.into(), given.sensor.into()) as u16;
        Reading { sensor, time: code(1, of.time, given.time), value: code(2, of.value, given.value) }
    }
}

/// Packs batches with a cold model. An empty batch ends them.
pub struct Packer(RangeCoder<'static>, Box<BatchCoder>);

impl Default for Packer {
    fn default() -> Packer {
        Packer(RangeCoder::writer(), Box::default())
    }
}

impl Packer {
    /// Seals are left out. It fails if the batch is larger than a log takes.
    pub fn push(&mut self, batch: &Batch) -> Result<(), Malformed> {
        if batch.is_empty() { Ok(()) } else { self.1.code(&mut self.0, batch, &mut { usize::MAX }).map(drop) }
    }

    /// About how many bytes it has written.
    pub fn size(&self) -> usize {
        self.0.written()
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.1.code(&mut self.0, &Batch::default(), &mut 0).expect("an empty batch is not too large");
        self.0.finish_in_full()
    }
}

pub struct Unpacker(RangeCoder<'static>, Box<BatchCoder>);

impl Unpacker {
    pub fn new(bytes: Vec<u8>) -> Unpacker {
        Unpacker(RangeCoder::reader(bytes), Box::default())
    }

    /// Must not be called again after `None` or an error.
    pub fn next_batch(&mut self) -> Result<Option<Batch>, Malformed> {
        let batch = self.1.code(&mut self.0, &Batch::default(), &mut (MAX_BATCH + 8 * LONGEST_RECORD))?;
        if self.0.overran() { Err(Malformed) } else { Ok(Some(batch).filter(|batch| !batch.is_empty())) }
    }
}

/// No batch may be larger than a log takes.
pub fn pack<'a>(batches: impl IntoIterator<Item = &'a Batch>) -> Vec<u8> {
    let mut packer = Packer::default();
    batches.into_iter().for_each(|batch| packer.push(batch).expect("a batch is no larger than a log takes"));
    packer.finish()
}

/// A few bytes can stand for very many records, so this is for what a checksum vouches for.
pub fn unpack(bytes: &[u8]) -> Result<Vec<Batch>, Malformed> {
    let mut unpacker = Unpacker::new(bytes.to_vec());
    std::iter::from_fn(|| unpacker.next_batch().transpose()).collect()
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Facts, Heard};

    use super::*;

    fn reading(sensor: u16, time: Time, value: i64) -> Reading {
        Reading { sensor, time, value }
    }

    #[test]
    fn pending_readings_cost_little_more_than_any_others() {
        let readings = Vec::from_iter((0..40_000).map(|no| reading(3, 60_000 * no, 100 * (no * no % 7))));
        let pending = |&reading: &Reading| Record::Pending {
            reading,
            doubt: [Doubt::Move, Doubt::Hole][usize::from(reading.time > 1 << 30)],
        };
        let batch = Batch { others: readings.iter().map(pending).collect(), ..Batch::default() };
        let (bytes, in_order) = (pack([&batch]), pack([&Batch::of_readings(0, 0, readings)]).len());
        assert!(bytes.len() < in_order * 11 / 10, "{} against {in_order}", bytes.len());
        assert!(unpack(&bytes) == Ok(vec![batch]));
    }

    fn every_kind_of_record() -> [Batch; 3] {
        let (late, heard) = (reading(3, 50, -7), Heard { version: 9, fleet: 4, sensors: 40, lineage: 9 });
        let others = vec![
            Record::Late { reading: late, before: None, after: reading(3, 90, 1) },
            Record::Late { reading: reading(3, 60, 0), before: Some(late), after: reading(3, 90, 1) },
            Record::Late { reading: late, before: Some(reading(65_535, i64::MIN, i64::MAX)), after: BLANK },
            Record::Pending { reading: late, doubt: Doubt::Move },
            Record::Resolved(tiertrack_query::Resolved { sensor: 3, kept_at: 9, first: 50, last: 50, count: 1 }),
            Record::Heard(heard),
            Record::Periods(vec![(0, 19_999)]),
            Record::Release(7),
            Record::Lost { from: 1, to: 2 },
            Record::Break { newest: 80 },
            Record::Inherited(Box::new(Facts { heard: vec![(5, heard)], ..Facts::default() })),
            Record::Rejected { sensor: 1, reason: 2, count: 3, first: 4, last: 5, least: -6, greatest: 7 },
            Record::NewRoots { id: u64::MAX, shared: 3 },
        ];
        [
            Batch { logged_at: 100, boot: u64::MAX, readings: Vec::new(), others: others.clone() },
            Batch::of_readings(100, 1, vec![reading(0, 99, 4250)]),
            Batch { logged_at: 2000, boot: 1, readings: vec![reading(0, 1999, 4300)], others },
        ]
    }

    #[test]
    fn every_kind_of_record_comes_back_as_it_was() {
        let batches = every_kind_of_record();
        assert_eq!(unpack(&pack(&batches)).unwrap(), batches);
    }

    #[test]
    fn garbled_records_are_refused_or_can_be_packed_again() {
        let (good, mut read) = (pack(&every_kind_of_record()), 0);
        for mut choices in tiertrack_mutation::seeds(2000) {
            let mut unpacker = Unpacker::new(tiertrack_mutation::garble(&good, &mut choices));
            let batches = Vec::from_iter(std::iter::from_fn(|| unpacker.next_batch().ok()?).take(100));
            assert!(unpack(&pack(&batches)).as_ref() == Ok(&batches));
            read += batches.len();
        }
        assert!(read > 0);
    }

    #[test]
    fn records_with_any_numbers_come_back_as_they_were() {
        for mut choices in tiertrack_mutation::seeds(2000) {
            let batches = tiertrack_mutation::mutate(&every_kind_of_record(), &mut choices).into_iter().flatten();
            let batches = Vec::from_iter(batches.filter(|batch| !batch.is_empty()));
            assert_eq!(unpack(&pack(&batches)).unwrap(), batches);
        }
    }

    #[test]
    fn a_month_of_back_fill_costs_little_more_than_the_same_readings_in_order() {
        let mut random = fastrand::Rng::with_seed(1);
        let month =
            Vec::from_iter((0..43_200).map(|minute| reading(5, minute * 60_000, 4000 + 100 * random.i64(0..4))));
        let late = |(place, &reading): (usize, &Reading)| {
            let before = place.checked_sub(1).map(|place| month[place]);
            Record::Late { reading, before, after: Reading { sensor: 5, time: 1 << 40, value: 0 } }
        };
        let back_fill = Batch { others: month.iter().enumerate().map(late).collect(), ..Batch::default() };
        let (late, in_order) = (pack([&back_fill]), pack([&Batch::of_readings(0, 0, month.clone())]));
        assert!(late.len() < in_order.len() * 11 / 10, "{} against {}", late.len(), in_order.len());
        assert_eq!(unpack(&late).unwrap(), [back_fill]);
    }

    #[test]
    fn a_reader_makes_no_more_than_it_is_allowed() {
        let mut random = fastrand::Rng::with_seed(2);
        for _ in 0..2000 {
            let mut coder = RangeCoder::reader(Vec::from_iter((0..random.usize(0..40)).map(|_| random.u8(..))));
            let batch = BatchCoder::default().code(&mut coder, &Batch::default(), &mut 100);
            assert!(batch.map_or(0, |batch| batch.len()) <= 100);
        }
    }
}
