//! One segment file: a head, then either a frame per batch (plain) or one compressed frame (packed).

use std::io;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Gap, Reading, SensorNo, Time};

use crate::checkpoint::Checkpoint;
use crate::pack::{Packer, Unpacker};
use crate::{Disk, Fault, folder, frame};

/// The most readings in one batch.
pub const MAX_BATCH: usize = 250_000;
/// No segment is longer: a head, what fills a segment, and the batch that overfills it.
pub const MAX_FILE: usize = 4 * frame::MAX_PAYLOAD;

/// Readings that were logged together. One with none is a seal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    pub logged_at: Time,
    pub boot: u64,
    pub readings: Vec<Reading>,
}

/// A plain frame's payload: log time, boot, and each reading's sensor, age and value. Ages are shorter than times.
type Plain = (Time, u64, Vec<(SensorNo, Time, i64)>);

impl Batch {
    pub(crate) fn to_plain(&self) -> Vec<u8> {
        let readings = self.readings.iter().map(|r| (r.sensor, self.logged_at.wrapping_sub(r.time), r.value));
        let plain: Plain = (self.logged_at, self.boot, readings.collect());
        postcard::to_stdvec(&plain).expect("integers always serialise")
    }

    pub(crate) fn from_plain(payload: &[u8]) -> Result<Batch, Fault> {
        let (logged_at, boot, readings): Plain = postcard::from_bytes(payload).map_err(|_| Fault::Malformed)?;
        let reading = |(sensor, age, value)| Reading { sensor, time: logged_at.wrapping_sub(age), value };
        Ok(Batch { logged_at, boot, readings: readings.into_iter().map(reading).collect() })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Head {
    pub number: u64,
    pub salt: u64,
    pub packed: bool,
    /// Everything before this segment.
    pub checkpoint: Checkpoint,
    /// What it lost to damage. This follows the other fields only if there is one.
    #[serde(skip)]
    pub gap: Option<Gap>,
}

impl Head {
    pub fn encode(&self) -> Vec<u8> {
        let payload = self.gap.map_or_else(|| postcard::to_stdvec(self), |gap| postcard::to_stdvec(&(self, gap)));
        frame::begin_file(&payload.expect("integers always serialise"))
    }

    /// Reads no more of the segment than its head, or one page.
    pub fn read(disk: &dyn Disk, number: u64) -> io::Result<Head> {
        let mut start = read_file(disk, number, 4096)?;
        if let Some(end) = frame::first_end(&start).filter(|&end| end > start.len()) {
            start = read_file(disk, number, end)?;
        }
        Ok(Head::decode(number, &start)?.0)
    }

    pub fn decode(number: u64, file: &[u8]) -> io::Result<(Head, usize)> {
        let name = folder::segment_name(number);
        let (payload, end) = frame::first(&name, file)?;
        let malformed = |_| Fault::Malformed.at(&name, 0);
        let (mut head, rest): (Head, _) = postcard::take_from_bytes(payload).map_err(malformed)?;
        head.gap = (!rest.is_empty()).then(|| postcard::from_bytes(rest)).transpose().map_err(malformed)?;
        if head.number == number { Ok((head, end)) } else { Err(Fault::Discontinuous.at(&name, 0)) }
    }
}

pub fn read_file(disk: &dyn Disk, number: u64, limit: usize) -> io::Result<Vec<u8>> {
    let name = folder::segment_name(number);
    folder::read(disk, &name, limit)
        .map_err(|e| if e.kind() == io::ErrorKind::NotFound { Fault::Missing.at(&name, 0) } else { e })
}

/// A segment's bytes, decoded a batch at a time.
pub struct Segment {
    pub head: Head,
    file: Vec<u8>,
    /// Where the frame starts that was last decoded, or failed to be.
    offset: usize,
    /// Where the next plain frame starts.
    next: usize,
    unpacker: Option<Unpacker>,
}

impl Segment {
    pub fn read(disk: &dyn Disk, number: u64) -> io::Result<Segment> {
        Segment::decode(number, read_file(disk, number, MAX_FILE)?)
    }

    pub fn decode(number: u64, file: Vec<u8>) -> io::Result<Segment> {
        let (head, offset) = Head::decode(number, &file)?;
        let mut segment = Segment { head, file, offset, next: offset, unpacker: None };
        if segment.head.packed {
            let (body, _) = frame::decode(segment.head.salt, &segment.file, offset).map_err(|f| segment.damage(f))?;
            segment.unpacker = Some(Unpacker::new(body.to_vec()));
        }
        Ok(segment)
    }

    /// The next batch or seal. Packed segments have no seals.
    pub fn next(&mut self) -> io::Result<Option<Batch>> {
        if let Some(unpacker) = &mut self.unpacker {
            return unpacker.next().map_err(|fault| self.damage(fault));
        }
        self.offset = self.next;
        if self.offset == self.file.len() {
            return Ok(None);
        }
        let (payload, end) = frame::decode(self.head.salt, &self.file, self.offset).map_err(|f| self.damage(f))?;
        self.next = end;
        Batch::from_plain(payload).map(Some).map_err(|fault| self.damage(fault))
    }

    /// Reads the last segment of a log to its end, or to a torn frame. Returns the checkpoint and the offset there.
    pub fn recover(&mut self) -> io::Result<(Checkpoint, usize)> {
        let mut checkpoint = self.head.checkpoint.clone();
        loop {
            match self.next() {
                Ok(Some(batch)) => checkpoint.apply(&batch, |_| ()).map_err(|fault| self.damage(fault))?,
                Ok(None) => break,
                Err(_) if self.is_torn() => break,
                Err(error) => return Err(error),
            }
        }
        Ok((checkpoint, self.offset))
    }

    /// A packed file was synced before it got its name, and a frame that passed its checksums was written whole.
    fn is_torn(&self) -> bool {
        !self.head.packed && self.next == self.offset && frame::is_torn(self.head.salt, &self.file, self.offset)
    }

    pub fn bytes(&self) -> &[u8] {
        &self.file
    }

    /// The same batches as a packed file. It is about to replace their only copy, so it is read back first.
    pub fn pack(mut self) -> io::Result<Vec<u8>> {
        let start = self.next;
        let mut packer = Packer::default();
        while let Some(batch) = self.next_readings()? {
            packer.push(&batch).map_err(|fault| self.damage(fault))?;
        }
        let mut file = Head { packed: true, ..self.head.clone() }.encode();
        file.extend(frame::encode(self.head.salt, file.len(), &packer.finish()));

        let mut packed = Segment::decode(self.head.number, file)?;
        self.next = start;
        loop {
            let batch = self.next_readings()?;
            if packed.next()? != batch {
                return Err(self.damage(Fault::Malformed));
            }
            if batch.is_none() {
                return Ok(packed.file);
            }
        }
    }

    fn next_readings(&mut self) -> io::Result<Option<Batch>> {
        loop {
            match self.next()? {
                Some(seal) if seal.readings.is_empty() => {}
                other => return Ok(other),
            }
        }
    }

    /// Places a fault at the frame last decoded.
    pub fn damage(&self, fault: Fault) -> io::Error {
        fault.at(&folder::segment_name(self.head.number), self.offset)
    }
}
