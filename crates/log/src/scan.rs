//! Goes through the line in order. Each time it crosses into another segment it checks that what it has read adds up to that
//! segment's checkpoint, unless the log has a gap there, so nothing is skipped unseen.

use std::io;

use tiertrack_query::{Batch, Mark, Replayed, Time};

use crate::checkpoint::Checkpoint;
use crate::segment::Segment;
use crate::{Fault, Reader};

/// A range of batches, without seals. It holds one segment's bytes at a time, and ends at its first error.
pub struct Scan {
    reader: Reader,
    segment: Option<Segment>,
    place: usize,
    at: Checkpoint,
    /// The mark before the last batch.
    pub(crate) parent: Mark,
    after: Time,
    to: Time,
}

impl Scan {
    pub(crate) fn new(reader: &Reader, place: usize, after: Time, to: Time) -> io::Result<Scan> {
        let segment = (place < reader.len()).then(|| reader.read(place)).transpose()?;
        let at = segment.as_ref().map(|segment| segment.head.checkpoint.clone()).unwrap_or_default();
        Ok(Scan { reader: reader.clone(), segment, place, parent: at.tip.mark, at, after, to })
    }

    /// The next batch, whose readings in order are first shown to `each` with their predecessors.
    pub(crate) fn advance(&mut self, mut each: impl FnMut(Replayed)) -> io::Result<Option<Batch>> {
        let Some(mut segment) = self.segment.take() else { return Ok(None) };
        while self.at.tip.mark.count < self.reader.tip().mark.count {
            let Some(batch) = segment.next()? else {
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
        self.place += 1;
        if self.place == self.reader.len() {
            return Err(ended.damage(Fault::Short));
        }
        let next = self.reader.read(self.place)?;
        let (read, start) = (std::mem::replace(&mut self.at, next.head.checkpoint.clone()).tip, &self.at.tip);
        let adds_up = read.mark == start.mark && (read.last == start.last || start.is_of_hole());
        let follows_gap = self.reader.gaps.iter().any(|gap| gap.end == start.mark);
        let is_whole = adds_up || (follows_gap && read.mark == self.reader.summary(self.place - 1)?.end);
        if is_whole { Ok(next) } else { Err(ended.damage(Fault::Discontinuous)) }
    }
}

impl Iterator for Scan {
    type Item = io::Result<Batch>;

    fn next(&mut self) -> Option<io::Result<Batch>> {
        self.advance(|_| ()).transpose()
    }
}
