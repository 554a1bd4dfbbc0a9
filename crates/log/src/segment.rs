//! One segment file: a head, then either a frame per batch (plain) or one compressed frame (packed).

use std::io;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tiertrack_query::{Batch, Gap, Reading, SensorNo, Time};
use tiertrack_records::{Packer, Unpacker};

use crate::checkpoint::Checkpoint;
use crate::{Disk, Fault, folder, frame};

/// No segment is longer: a head, what fills a segment, and the batch that overfills it.
pub const MAX_FILE: usize = 4 * frame::MAX_PAYLOAD;

/// A plain frame's payload: log time, boot, and each reading's sensor, age and value. Ages are shorter than times.
type Plain = (Time, u64, Vec<(SensorNo, Time, i64)>);

/// Any other records follow the readings.
pub(crate) fn to_plain(batch: &Batch) -> Vec<u8> {
    let readings = batch.readings.iter().map(|r| (r.sensor, batch.logged_at.wrapping_sub(r.time), r.value));
    let plain: Plain = (batch.logged_at, batch.boot, readings.collect());
    with_trailer(&plain, Some(&batch.others).filter(|others| !others.is_empty()))
}

pub(crate) fn from_plain(payload: &[u8]) -> Result<Batch, Fault> {
    let ((logged_at, boot, readings), rest): (Plain, _) =
        postcard::take_from_bytes(payload).map_err(|_| Fault::Malformed)?;
    let reading = |(sensor, age, value)| Reading { sensor, time: logged_at.wrapping_sub(age), value };
    let others = trailer(rest)?.0.unwrap_or_default();
    Ok(Batch { logged_at, boot, readings: readings.into_iter().map(reading).collect(), others })
}

/// Writes `trailer` after `body` only if there is one. That is how a payload gains a field, and older ones stay valid.
pub(crate) fn with_trailer(body: &impl Serialize, trailer: Option<impl Serialize>) -> Vec<u8> {
    let payload = trailer.map_or_else(|| postcard::to_stdvec(body), |trailer| postcard::to_stdvec(&(body, trailer)));
    payload.expect("integers always serialise")
}

/// Reads one from the `rest` of a payload, and returns what follows it.
pub(crate) fn trailer<T: DeserializeOwned>(rest: &[u8]) -> Result<(Option<T>, &[u8]), Fault> {
    if rest.is_empty() {
        return Ok((None, rest));
    }
    postcard::take_from_bytes(rest).map(|(trailer, rest)| (Some(trailer), rest)).map_err(|_| Fault::Malformed)
}

/// Stands in a head that has facts, and no gap to put before them.
const NO_GAP: Gap = Gap { after: 0, to: -1, newest: -1, end: tiertrack_query::Mark { count: 0, boot: 0 } };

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
        frame::begin_file(&match &self.checkpoint.tip.facts {
            facts if facts.count == 0 => with_trailer(self, self.gap),
            facts => with_trailer(self, Some((self.gap.unwrap_or(NO_GAP), facts))),
        })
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
        let (gap, rest) = trailer(rest).map_err(|fault| fault.at(&name, 0))?;
        head.gap = gap.filter(|&gap| gap != NO_GAP);
        head.checkpoint.tip.facts = trailer(rest).map_err(|fault| fault.at(&name, 0))?.0.unwrap_or_default();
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
            return unpacker.next_batch().map_err(|_| self.damage(Fault::Malformed));
        }
        self.offset = self.next;
        if self.offset == self.file.len() {
            return Ok(None);
        }
        let (payload, end) = frame::decode(self.head.salt, &self.file, self.offset).map_err(|f| self.damage(f))?;
        self.next = end;
        from_plain(payload).map(Some).map_err(|fault| self.damage(fault))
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
        while let Some(batch) = self.next_records()? {
            packer.push(&batch).map_err(|_| self.damage(Fault::Malformed))?;
        }
        let mut file = Head { packed: true, ..self.head.clone() }.encode();
        file.extend(frame::encode(self.head.salt, file.len(), &packer.finish()));

        let mut packed = Segment::decode(self.head.number, file)?;
        self.next = start;
        loop {
            let batch = self.next_records()?;
            if packed.next()? != batch {
                return Err(self.damage(Fault::Malformed));
            }
            if batch.is_none() {
                return Ok(packed.file);
            }
        }
    }

    fn next_records(&mut self) -> io::Result<Option<Batch>> {
        loop {
            match self.next()? {
                Some(seal) if seal.is_empty() => {}
                other => return Ok(other),
            }
        }
    }

    /// Places a fault at the frame last decoded.
    pub fn damage(&self, fault: Fault) -> io::Error {
        fault.at(&folder::segment_name(self.head.number), self.offset)
    }
}
