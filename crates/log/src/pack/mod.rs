//! Compression of a full segment's batches, in log order, so that they stream back out in constant memory.

mod model;

use tiertrack_query::{Reading, Time};
use tiertrack_range::adaptive::{Coder, Integers, Odds};

use self::model::Model;
use crate::{Batch, Fault, MAX_BATCH};

/// Codes batches in either direction. A batch is its size, boot and log time, then its readings. Size 0 ends them.
struct Stream {
    coder: Coder,
    model: Box<Model>,
    size: Field,
    boot: Field,
    gap: Field,
    logged_at: Time,
}

/// A number that is often what it was before, and otherwise has its own distribution.
#[derive(Default)]
struct Field {
    last: i64,
    same: Odds,
    others: Integers,
}

impl Field {
    fn code(&mut self, coder: &mut Coder, value: i64) -> i64 {
        if !self.same.code(coder, value == self.last) {
            self.last = self.others.code(coder, value);
        }
        self.last
    }
}

impl Stream {
    fn new(coder: Coder) -> Stream {
        let (size, boot, gap) = Default::default();
        Stream { coder, model: Box::default(), size, boot, gap, logged_at: 0 }
    }

    /// A decoder ignores `given`.
    fn code(&mut self, given: &Batch) -> Result<Option<Batch>, Fault> {
        let coder = &mut self.coder;
        let size = self.size.code(coder, given.readings.len() as i64);
        let size = usize::try_from(size).ok().filter(|&size| size <= MAX_BATCH).ok_or(Fault::Malformed)?;
        let boot = self.boot.code(coder, given.boot as i64) as u64;
        let gap = self.gap.code(coder, given.logged_at.wrapping_sub(self.logged_at));
        self.logged_at = self.logged_at.wrapping_add(gap);
        let mut readings: Vec<Reading> = Vec::with_capacity(size);
        for place in 0..size {
            let anchor = readings.last().map_or(self.logged_at, |before| before.time);
            let given = given.readings.get(place).copied().unwrap_or(Reading { sensor: 0, time: 0, value: 0 });
            readings.push(self.model.code(coder, anchor, given));
        }
        if coder.overran() {
            return Err(Fault::Short);
        }
        Ok((size > 0).then_some(Batch { logged_at: self.logged_at, boot, readings }))
    }
}

const NOTHING: Batch = Batch { logged_at: 0, boot: 0, readings: Vec::new() };

pub struct Packer(Stream);

impl Default for Packer {
    fn default() -> Packer {
        Packer(Stream::new(Coder::writer()))
    }
}

impl Packer {
    /// The batch must not be a seal.
    pub fn push(&mut self, batch: &Batch) -> Result<(), Fault> {
        self.0.code(batch).map(drop)
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.push(&NOTHING).expect("an empty batch is not too large");
        self.0.coder.finish_in_full()
    }
}

pub struct Unpacker(Stream);

impl Unpacker {
    pub fn new(bytes: Vec<u8>) -> Unpacker {
        Unpacker(Stream::new(Coder::reader(bytes)))
    }

    /// Must not be called again after `None` or an error.
    pub fn next(&mut self) -> Result<Option<Batch>, Fault> {
        self.0.code(&NOTHING)
    }
}
