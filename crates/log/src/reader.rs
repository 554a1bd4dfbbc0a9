//! Reads the log as it was at one moment, without holding up its writer.
//!
//! A reader knows how many records the log had, and stops there: it never looks at a frame that may still be in
//! flight, and does not mind its segments being compressed meanwhile. It holds no file open. A rebase gives no name other records, so
//! a reader that one overtakes fails, and never mixes two lines.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock};

use tiertrack_query::{Gap, Mark, Time, Tip, gone, work};

use crate::checkpoint::Checkpoint;
use crate::names::{Listing, SegmentId};
use crate::search::Cache;
use crate::segment::{Head, Segment};
use crate::summary::{Summariser, Summary, Times};
use crate::{Damage, Disk, Fault, Scan, folder, length};

#[derive(Clone)]
pub struct Reader {
    pub(crate) disk: Arc<dyn Disk>,
    /// The line, in order. A segment's *place* is its index here.
    segments: Arc<Vec<Arc<Entry>>>,
    /// Of each block of segments, at the place of its middle. No two blocks share that.
    blocks: Arc<Vec<OnceLock<Times>>>,
    /// It changes whenever a place may come to mean another segment.
    pub(crate) generation: u64,
    /// How many of those changes only dropped its first segments, and how many they dropped.
    pub(crate) trims: (u64, usize),
    pub(crate) gaps: Arc<[Gap]>,
    /// The whole log.
    pub(crate) end: Checkpoint,
    pub(crate) cache: Arc<Mutex<Cache>>,
}

/// A segment, and what has been read about it so far.
struct Entry {
    id: SegmentId,
    /// Release 0.3.0 may have left it short of the next.
    may_be_short: bool,
    start: OnceLock<Start>,
    summary: OnceLock<Box<Summary>>,
}

/// Of the log before a segment.
#[derive(Clone, Copy)]
pub(crate) struct Start {
    pub mark: Mark,
    /// That of its last record, or -1.
    pub logged_at: Time,
    pub newest: Option<Time>,
}

impl Entry {
    fn new(id: SegmentId, may_be_short: bool) -> Arc<Entry> {
        Arc::new(Entry { id, may_be_short, start: OnceLock::new(), summary: OnceLock::new() })
    }
}

fn get_or_read<T>(cell: &OnceLock<T>, read: impl FnOnce() -> io::Result<T>) -> io::Result<&T> {
    cell.get().map_or_else(|| read().map(|value| cell.get_or_init(|| value)), Ok)
}

impl Reader {
    /// Looks at a log without changing it. A torn tail is left out, and left alone.
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Reader> {
        let mut reader = Reader::listed(disk.clone(), &Listing::read(&*disk)?)?;
        if let Some(last) = reader.len().checked_sub(1) {
            reader.end = reader.read(last)?.recover()?.0;
        }
        Ok(Reader { gaps: reader.find_gaps()?.into(), ..reader })
    }

    /// It has yet to learn its end and its gaps.
    pub(crate) fn listed(disk: Arc<dyn Disk>, listing: &Listing) -> io::Result<Reader> {
        let entry = |id: SegmentId| match listing.has(&id.name()) {
            true => Ok(Entry::new(id, listing.has(&id.gap_marker()))),
            false => Err(Fault::Missing.at(&id.name(), 0)),
        };
        let segments: Arc<Vec<_>> = Arc::new(listing.line().into_iter().map(entry).collect::<io::Result<_>>()?);
        Ok(Reader {
            disk,
            blocks: Arc::new(vec![OnceLock::new(); segments.len()]),
            segments,
            generation: 0,
            trims: (0, 0),
            gaps: Arc::default(),
            end: Checkpoint::default(),
            cache: Arc::default(),
        })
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

    pub fn gaps(&self) -> &[Gap] {
        &self.gaps
    }

    pub fn tip(&self) -> &Tip {
        &self.end.tip
    }

    /// The kept batches with `after < logged_at <= to`.
    pub fn scan(&self, after: Time, to: Time) -> io::Result<Scan> {
        Scan::new(self, self.last_segment_where(|start| start.logged_at <= after)?.unwrap_or(0), after, to)
    }

    pub(crate) fn tip_at(&self, time: Time) -> io::Result<Tip> {
        let Some(place) = self.last_segment_where(|start| start.logged_at <= time)? else { return Ok(Tip::default()) };
        let tip = self.tip_in(place, time)?;
        match place.checked_sub(1) {
            _ if !tip.is_of_hole() => Ok(tip),
            Some(filled) if !self.gaps.iter().any(|gap| gap.end == tip.mark) => self.tip_in(filled, time),
            _ => Err(gone(time)),
        }
    }

    fn tip_in(&self, place: usize, time: Time) -> io::Result<Tip> {
        let (mut segment, end) = (self.read(place)?, self.mark_after(place)?);
        let mut at = segment.head.checkpoint.clone();
        while at.tip.mark.count < end.count {
            match segment.next_records()? {
                Some(batch) if batch.logged_at <= time => at.apply(&batch, |_| ()).map_err(|it| segment.damage(it))?,
                None if !self.may_precede_gap(place) => return Err(segment.damage(Fault::Short)),
                _ => break,
            }
        }
        Ok(at.tip)
    }

    /// The log time of the first kept batch with a reading at or after `reading_time`.
    pub(crate) fn first_with(&self, reading_time: Time) -> io::Result<Option<Time>> {
        let start = self.last_segment_where(|start| start.newest < Some(reading_time))?;
        for batch in Scan::new(self, start.unwrap_or(0), Time::MIN, Time::MAX)? {
            let batch = batch?;
            if batch.counted().any(|reading| reading.time >= reading_time) {
                return Ok(Some(batch.logged_at));
            }
        }
        Ok(None)
    }

    pub(crate) fn last_mark_of(&self, boots: &[u64]) -> io::Result<Option<Mark>> {
        let last_in = |it: &Summary| it.boot_ends.iter().copied().chain([it.end]).rfind(|it| boots.contains(&it.boot));
        let mut found = Some(self.tip().mark).filter(|mark| boots.contains(&mark.boot));
        let mut places = (0..self.len()).rev();
        while let (None, Some(place)) = (found, places.next()) {
            found =
                if place + 1 == self.len() { last_in(&self.summarise(place)?) } else { last_in(self.summary(place)?) };
        }
        Ok(found)
    }

    /// Fails if two segments overlap, and names the one that is more likely to be out of place.
    pub(crate) fn find_gaps(&self) -> io::Result<Vec<Gap>> {
        let mut gaps = Vec::new();
        for place in 0..self.len() {
            let (before, after) = match place.checked_sub(1) {
                None if self.id(place) != SegmentId::numbered(0) => (Mark::default(), -1),
                Some(before) if self.may_precede_gap(before) => self.summary(before).map(|it| (it.end, it.to))?,
                _ => continue,
            };
            let Start { mark: end, logged_at: to, newest } = self.start(place)?;
            if before.count < end.count {
                gaps.push(Gap { after: after.min(to - 1), to, newest: newest.unwrap_or(-1), end });
            } else if before != end {
                let stray = if self.id(place).is_piece() { place } else { place.saturating_sub(1) };
                return Err(Fault::Overlap.at(&self.id(stray).name(), 0));
            }
        }
        Ok(gaps)
    }

    /// Binary search. `holds` must be true of the segments up to some point, and false from there on.
    pub(crate) fn last_segment_where(&self, holds: impl Fn(Start) -> bool) -> io::Result<Option<usize>> {
        let mut unknown = 0..self.len();
        // Most searches end in the last segment, so that is the first guess.
        let mut guess = unknown.end.saturating_sub(1);
        while !unknown.is_empty() {
            if holds(self.start(guess)?) {
                unknown.start = guess + 1;
            } else {
                unknown.end = guess;
            }
            guess = unknown.start.midpoint(unknown.end);
        }
        Ok(unknown.start.checked_sub(1))
    }

    pub(crate) fn segment_after(&self, gap: Gap) -> io::Result<usize> {
        let place = self.last_segment_where(|start| start.mark.count < gap.end.count)?.map_or(0, |before| before + 1);
        if place < self.len() { Ok(place) } else { Err(gone(gap.to)) }
    }

    pub(crate) fn len(&self) -> usize {
        self.segments.len()
    }

    pub(crate) fn id(&self, place: usize) -> SegmentId {
        self.segments[place].id
    }

    pub(crate) fn ids(&self) -> impl DoubleEndedIterator<Item = SegmentId> {
        self.segments.iter().map(|entry| entry.id)
    }

    /// Its place, or else the one that it would have.
    pub(crate) fn place_of(&self, id: SegmentId) -> Result<usize, usize> {
        self.segments.binary_search_by_key(&id, |entry| entry.id)
    }

    pub(crate) fn push(&mut self, id: SegmentId) {
        Arc::make_mut(&mut self.segments).push(Entry::new(id, false));
        Arc::make_mut(&mut self.blocks).push(OnceLock::new());
    }

    pub(crate) fn set_line(&mut self, ids: Vec<SegmentId>) {
        let entry = |id| self.place_of(id).map_or_else(|_| Entry::new(id, false), |place| self.segments[place].clone());
        (self.segments, self.generation) = (Arc::new(ids.into_iter().map(entry).collect()), self.generation + 1);
        self.blocks = Arc::new(vec![OnceLock::new(); self.len()]);
    }

    /// `None` if its head cannot be read.
    pub(crate) fn is_plain(&self, place: usize) -> Option<bool> {
        Head::read(&*self.disk, self.id(place)).ok().map(|head| !head.packed)
    }

    pub(crate) fn may_precede_gap(&self, place: usize) -> bool {
        let Entry { id, may_be_short, .. } = *self.segments[place];
        self.segments.get(place + 1).is_some_and(|next| may_be_short || !id.joins(next.id))
    }

    /// Where the next segment starts, or the log ends.
    pub(crate) fn mark_after(&self, place: usize) -> io::Result<Mark> {
        if place + 1 == self.len() { Ok(self.tip().mark) } else { Ok(self.start(place + 1)?.mark) }
    }

    pub(crate) fn start(&self, place: usize) -> io::Result<Start> {
        let read = || {
            let Checkpoint { newest, tip, .. } = Head::read(&*self.disk, self.id(place))?.checkpoint;
            Ok(Start { mark: tip.mark, logged_at: tip.last_logged_at().unwrap_or(-1), newest })
        };
        get_or_read(&self.segments[place].start, read).copied()
    }

    /// Of any segment but the last.
    pub(crate) fn summary(&self, place: usize) -> io::Result<&Summary> {
        work::count(1);
        let read = || match Head::read(&*self.disk, self.id(place))? {
            Head { summary: Some(summary), .. } => Ok(summary),
            Head { packed: true, checkpoint, .. } if !self.may_precede_gap(place) => {
                Ok(Summary::between(&checkpoint, &Head::read(&*self.disk, self.id(place + 1))?.checkpoint))
            }
            _ => self.summarise(place),
        };
        get_or_read(&self.segments[place].summary, || read().map(Box::new)).map(|it| &**it)
    }

    /// Of a block of finished segments. Its length is a power of two, and divides its first place.
    pub(crate) fn times_in(&self, block: Range<usize>) -> io::Result<&Times> {
        work::count(1);
        let read = || Ok(Times::of(&block.clone().map(|place| self.summary(place)).collect::<io::Result<Vec<_>>>()?));
        get_or_read(&self.blocks[block.start.midpoint(block.end)], read)
    }

    fn summarise(&self, place: usize) -> io::Result<Summary> {
        let (mut segment, end) = (self.read(place)?, self.mark_after(place)?);
        let (mut summariser, mut mark) =
            (Summariser::after(&segment.head.checkpoint), segment.head.checkpoint.tip.mark);
        while (place + 1 < self.len() || mark != end)
            && let Some(batch) = segment.next()?
        {
            summariser.push(&batch);
            mark = mark.after(&batch);
        }
        if mark == end || self.may_precede_gap(place) {
            Ok(summariser.finish())
        } else {
            Err(segment.damage(Fault::Short))
        }
    }

    pub(crate) fn read(&self, place: usize) -> io::Result<Segment> {
        let mut segment = Segment::read(&*self.disk, self.id(place))?;
        // Release 0.2.0 could leave batches in a damaged segment that it had also copied to the next. They count only there.
        if segment.head.was_damaged() && place + 1 < self.len() {
            match self.start(place + 1) {
                Ok(next) => segment.end_at(next.logged_at),
                // A scan meets that damage when it gets there.
                Err(error) if Damage::of(&error).is_some() => {}
                Err(error) => return Err(error),
            }
        }
        Ok(segment)
    }
}
