//! Reads the log as it was at one moment, without holding up its writer.
//!
//! A reader knows how many records the log had, and stops there: it never looks at a frame that may still be in
//! flight, and does not mind its segments being compressed meanwhile. It holds no file open. Each time it crosses into
//! another segment it checks that what it has read adds up to that segment's checkpoint, so nothing is skipped unseen.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use tiertrack_query::{Gap, Mark, Replayed, Time, Tip, gone};

use crate::checkpoint::Checkpoint;
use crate::segment::{Head, Segment};
use crate::{Batch, Damage, Disk, Fault, folder, length};

#[derive(Clone)]
pub struct Reader {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) segments: Range<u64>,
    /// The whole log.
    pub(crate) end: Checkpoint,
}

impl Reader {
    /// Looks at a log without changing it. A torn tail is left out, and left alone.
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Reader> {
        let segments = folder::segments(&*disk)?;
        let end = match segments.clone().next_back() {
            Some(last) => Segment::read(&*disk, last)?.recover()?.0,
            None => Checkpoint::default(),
        };
        Ok(Reader { disk, segments, end })
    }

    /// Fails if the folder shows that what is left out at the end was no torn write. A copy of a folder cannot show that.
    pub fn verify_end(&self) -> io::Result<()> {
        length::verify(&*self.disk)
    }

    /// The names of the files that have been set aside as damaged.
    pub fn damaged_files(&self) -> io::Result<Vec<String>> {
        Ok(self.disk.list()?.iter().filter_map(|name| Some(name.strip_suffix(folder::DAMAGED)?.to_owned())).collect())
    }

    /// The note as it is on disk now.
    pub fn note(&self) -> io::Result<Option<Vec<u8>>> {
        folder::read_note(&*self.disk, folder::NOTE)
    }

    /// What has been lost to damage, with the name of the segment that held it.
    pub fn damaged_gaps(&self) -> io::Result<Vec<(String, Gap)>> {
        let gap = |number| Ok(Head::read(&*self.disk, number)?.gap.map(|gap| (folder::segment_name(number), gap)));
        self.segments.clone().filter_map(|number| gap(number).transpose()).collect()
    }

    pub fn tip(&self) -> &Tip {
        &self.end.tip
    }

    /// The kept batches with `after < logged_at <= to`.
    pub fn scan(&self, after: Time, to: Time) -> io::Result<Scan> {
        let start = self.last_segment_where(|checkpoint| checkpoint.last_time <= Some(after))?;
        self.scan_from(start.map_or(self.segments.start, |head| head.number), after, to)
    }

    pub(crate) fn tip_at(&self, time: Time) -> io::Result<Tip> {
        let Some(head) = self.last_segment_where(|checkpoint| checkpoint.last_time <= Some(time))? else {
            return Err(gone(time));
        };
        if head.gap.is_some_and(|gap| gap.after < time && time < gap.to) {
            return Err(gone(time));
        }
        let mut scan = self.scan_from(head.number, time, time)?;
        scan.advance(|_| ())?;
        Ok(scan.at.tip)
    }

    /// The log time of the first kept batch with a reading at or after `reading_time`.
    pub(crate) fn first_with(&self, reading_time: Time) -> io::Result<Option<Time>> {
        let start = self.last_segment_where(|checkpoint| checkpoint.newest < Some(reading_time))?;
        for batch in self.scan_from(start.map_or(self.segments.start, |head| head.number), Time::MIN, Time::MAX)? {
            let batch = batch?;
            if batch.readings.iter().any(|reading| reading.time >= reading_time) {
                return Ok(Some(batch.logged_at));
            }
        }
        Ok(None)
    }

    /// Binary search. `holds` must be true of the checkpoints up to some point, and false from there on.
    pub(crate) fn last_segment_where(&self, holds: impl Fn(&Checkpoint) -> bool) -> io::Result<Option<Head>> {
        let (mut unknown, mut found) = (self.segments.clone(), None);
        // Most searches end in the last segment, so that is the first guess.
        let mut guess = unknown.end.saturating_sub(1);
        while !unknown.is_empty() {
            let head = Head::read(&*self.disk, guess)?;
            if holds(&head.checkpoint) {
                (unknown.start, found) = (guess + 1, Some(head));
            } else {
                unknown.end = guess;
            }
            guess = unknown.start.midpoint(unknown.end);
        }
        Ok(found)
    }

    fn scan_from(&self, number: u64, after: Time, to: Time) -> io::Result<Scan> {
        let segment = self.segments.contains(&number).then(|| Segment::read(&*self.disk, number)).transpose()?;
        let at = segment.as_ref().map(|segment| segment.head.checkpoint.clone()).unwrap_or_default();
        let segment_end = segment.as_ref().map_or(Ok(Time::MAX), |segment| self.end_of(&segment.head))?;
        Ok(Scan { reader: self.clone(), segment, segment_end, parent: at.tip.mark, at, after, to })
    }

    /// The last log time that a segment answers for. Release 0.2.0 could leave batches in one with a gap that it had also
    /// copied to the next. They count only there.
    fn end_of(&self, head: &Head) -> io::Result<Time> {
        if head.gap.is_none() || head.number + 1 == self.segments.end {
            return Ok(Time::MAX);
        }
        match Head::read(&*self.disk, head.number + 1) {
            Ok(next) => Ok(next.checkpoint.last_time.unwrap_or(Time::MIN)),
            // A scan meets that damage when it gets there.
            Err(error) if Damage::of(&error).is_some() => Ok(Time::MAX),
            Err(error) => Err(error),
        }
    }
}

/// A range of batches, without seals. It holds one segment's bytes at a time, and ends at its first error.
pub struct Scan {
    reader: Reader,
    segment: Option<Segment>,
    /// Batches of that segment that are later than this are passed over.
    segment_end: Time,
    at: Checkpoint,
    /// The mark before the last batch.
    pub(crate) parent: Mark,
    after: Time,
    to: Time,
}

impl Scan {
    /// The next batch, whose readings are first shown to `each` with their predecessors.
    pub(crate) fn advance(&mut self, mut each: impl FnMut(Replayed)) -> io::Result<Option<Batch>> {
        let Some(mut segment) = self.segment.take() else { return Ok(None) };
        while self.at.tip.mark.count < self.reader.end.tip.mark.count {
            let Some(batch) = segment.next()?.filter(|batch| batch.logged_at <= self.segment_end) else {
                if segment.head.gap.is_some_and(|gap| gap.to > self.to) {
                    break;
                }
                segment = self.cross(&segment)?;
                continue;
            };
            if batch.logged_at > self.to {
                break;
            }
            let wanted = batch.logged_at > self.after && !batch.is_empty();
            self.parent = self.at.tip.mark;
            let show = |replayed| {
                if wanted {
                    each(replayed);
                }
            };
            self.at.apply(&batch, show).map_err(|fault| segment.damage(fault))?;
            if wanted {
                self.segment = Some(segment);
                return Ok(Some(batch));
            }
        }
        Ok(None)
    }

    fn cross(&mut self, ended: &Segment) -> io::Result<Segment> {
        let number = ended.head.number + 1;
        if number == self.reader.segments.end {
            return Err(ended.damage(Fault::Short));
        }
        let next = Segment::read(&*self.reader.disk, number)?;
        self.segment_end = self.reader.end_of(&next.head)?;
        if ended.head.gap.is_some() {
            self.at = next.head.checkpoint.clone();
        }
        if next.head.checkpoint.tip == self.at.tip { Ok(next) } else { Err(ended.damage(Fault::Discontinuous)) }
    }
}

impl Iterator for Scan {
    type Item = io::Result<Batch>;

    fn next(&mut self) -> Option<io::Result<Batch>> {
        self.advance(|_| ()).transpose()
    }
}
