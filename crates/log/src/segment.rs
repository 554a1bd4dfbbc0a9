//! One segment file: a head, then either a frame per batch (plain) or one compressed frame (packed).

use std::io;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tiertrack_query::{Batch, MAX_BATCH, Reading, SensorNo, Time};
use tiertrack_records::{Packer, Unpacker};

use crate::checkpoint::Checkpoint;
use crate::names::SegmentId;
use crate::summary::{Summariser, Summary};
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

/// Release 0.3.0 noted in a head the log times that damage had taken from its segment. This stands for none.
const UNDAMAGED: [Time; 3] = [0, -1, -1];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Head {
    pub number: u64,
    pub salt: u64,
    pub packed: bool,
    /// Everything before this segment.
    pub checkpoint: Checkpoint,
    #[serde(skip)]
    damaged: Option<[Time; 3]>,
    /// A segment has one if this release packed it.
    #[serde(skip)]
    pub summary: Option<Summary>,
}

impl Head {
    /// Boot ids are random, so a sender of readings cannot know the salt.
    pub fn new(number: u64, boot: u64, checkpoint: Checkpoint) -> Head {
        Head { number, salt: boot.wrapping_add(number), packed: false, checkpoint, damaged: None, summary: None }
    }

    /// Whether it is what an earlier release could save of a damaged segment.
    pub fn was_damaged(&self) -> bool {
        self.damaged.is_some()
    }

    pub fn encode(&self) -> Vec<u8> {
        let later = (self.damaged.unwrap_or(UNDAMAGED), &self.checkpoint.tip.facts, &self.summary);
        frame::begin_file(&with_trailer(self, Some(later)))
    }

    /// Reads no more of the segment than its head, or one page.
    pub fn read(disk: &dyn Disk, id: SegmentId) -> io::Result<Head> {
        let mut start = folder::read_needed(disk, &id.name(), 4096)?;
        if let Some(end) = frame::first_end(&start).filter(|&end| end > start.len()) {
            start = folder::read_needed(disk, &id.name(), end)?;
        }
        Ok(Head::decode(&id.name(), &start)?.0)
    }

    /// With the offset after it. If `name` is a segment's, the head must have that number.
    pub fn decode(name: &str, file: &[u8]) -> io::Result<(Head, usize)> {
        let (payload, end) = frame::first(name, file)?;
        let decode = || {
            let (mut head, rest): (Head, _) = postcard::take_from_bytes(payload).map_err(|_| Fault::Malformed)?;
            let (damaged, rest) = trailer(rest)?;
            let (facts, rest) = trailer(rest)?;
            head.damaged = damaged.filter(|&it| it != UNDAMAGED);
            (head.checkpoint.tip.facts, head.summary) = (facts.unwrap_or_default(), trailer(rest)?.0.flatten());
            SegmentId::of(name).is_none_or(|id| id.number == head.number).then_some(head).ok_or(Fault::Discontinuous)
        };
        decode().map(|head| (head, end)).map_err(|fault| fault.at(name, 0))
    }
}

/// A frame's payload, unless the batch is too large for one.
pub fn payload(batch: &Batch) -> io::Result<Vec<u8>> {
    let payload = Some(to_plain(batch)).filter(|it| batch.len() <= MAX_BATCH && it.len() <= frame::MAX_PAYLOAD);
    payload.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidInput, "the batch is too large"))
}

/// A whole plain segment.
pub fn encode(head: &Head, batches: &[Batch]) -> io::Result<Vec<u8>> {
    let mut file = Head { packed: false, summary: None, ..head.clone() }.encode();
    for batch in batches {
        file.extend(frame::encode(head.salt, file.len(), &payload(batch)?));
    }
    Ok(file)
}

/// A segment's bytes, decoded a batch at a time.
pub struct Segment {
    pub head: Head,
    name: String,
    file: Vec<u8>,
    /// Where the frames start.
    pub start: usize,
    /// Where the frame starts that was last decoded, or failed to be.
    offset: usize,
    /// Where the next plain frame starts.
    next: usize,
    /// It has no batch that was logged after this.
    end: Time,
    unpacker: Option<Unpacker>,
}

impl Segment {
    pub fn read(disk: &dyn Disk, id: SegmentId) -> io::Result<Segment> {
        Segment::decode(&id.name(), folder::read_needed(disk, &id.name(), MAX_FILE)?)
    }

    pub fn decode(name: &str, file: Vec<u8>) -> io::Result<Segment> {
        let (head, start) = Head::decode(name, &file)?;
        let name = name.to_owned();
        let mut segment =
            Segment { head, name, file, start, offset: start, next: start, end: Time::MAX, unpacker: None };
        if segment.head.packed {
            let (body, _) = frame::decode(segment.head.salt, &segment.file, start).map_err(|f| segment.damage(f))?;
            segment.unpacker = Some(Unpacker::new(body.to_vec()));
        }
        Ok(segment)
    }

    /// Leaves out what was logged after `time`.
    pub fn end_at(&mut self, time: Time) {
        self.end = time;
    }

    /// The next batch or seal. Packed segments have no seals.
    pub fn next(&mut self) -> io::Result<Option<Batch>> {
        Ok(self.decode_next()?.filter(|batch| batch.logged_at <= self.end))
    }

    fn decode_next(&mut self) -> io::Result<Option<Batch>> {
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
        // Packing drops the seals.
        checkpoint.last_time =
            checkpoint.last_time.max(self.head.summary.as_ref().map(|it| it.to).filter(|&to| to >= 0));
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
        if self.head.packed {
            return Ok(self.file);
        }
        let (mut packer, mut summariser) = (Packer::default(), Summariser::after(&self.head.checkpoint));
        while let Some(batch) = self.next()? {
            summariser.push(&batch);
            packer.push(&batch).map_err(|_| self.damage(Fault::Malformed))?;
        }
        let mut file = Head { packed: true, summary: Some(summariser.finish()), ..self.head.clone() }.encode();
        file.extend(frame::encode(self.head.salt, file.len(), &packer.finish()));

        let mut packed = Segment::decode(&self.name, file)?;
        self.next = self.start;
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

    /// All the rest, without seals.
    pub fn records(&mut self) -> io::Result<Vec<Batch>> {
        std::iter::from_fn(|| self.next_records().transpose()).collect()
    }

    pub fn next_records(&mut self) -> io::Result<Option<Batch>> {
        loop {
            match self.next()? {
                Some(seal) if seal.is_empty() => {}
                other => return Ok(other),
            }
        }
    }

    /// Places a fault at the frame last decoded.
    pub fn damage(&self, fault: Fault) -> io::Error {
        fault.at(&self.name, self.offset)
    }
}
