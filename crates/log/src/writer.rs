//! The log's one writer.
//!
//! What is read is what is in memory, and memory changes only after a write has succeeded.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::sync::Arc;

use tiertrack_query::{
    Base, BatchVisitor, Cut, Facts, Filling, Gap, Log, Logged, Mark, OwnTimeIndex, Reading, Rebased, RecordVisitor,
    SensorNo, Sought, Time, Tip, gone,
};

use crate::active::Active;
use crate::checkpoint::Checkpoint;
use crate::length::Length;
use crate::lookup::Lookup;
use crate::names::{self, Listing, SegmentId};
use crate::recent::Recent;
use crate::reserve::Reserve;
use crate::segment::{self, Head};
use crate::{Batch, Directory, Disk, Reader, branches, cut, folder, frame, recovery, sealed, switch};

/// A segment is full at this size, which is about 35 minutes of a 40-sensor depot. It bounds what opening the log
/// reads, what a reader holds in memory, and how long compressing a segment keeps the writer.
pub const SEGMENT_BYTES: usize = 512 << 10;
/// It has that size for each so many sensors, whose part of its head is then an eighth of it.
const SENSORS_PER_SEGMENT: usize = 4096;

/// The evaluator asks about one reading time for each length of window.
const MAX_FIRSTS: usize = 64;

/// A [`Log`] on disk. It keeps four files open, and about 100 bytes for each segment.
pub struct DiskLog {
    pub(crate) synced: Reader,
    /// The last segment, unless the next append has to start a new one.
    pub(crate) active: Option<Active>,
    pub(crate) next_number: u64,
    segment_bytes: usize,
    /// The oldest segment that may still need compressing.
    pub(crate) unpacked: u64,
    pub(crate) recent: Recent,
    /// The last segment's readings, while there are searches.
    index: OnceCell<OwnTimeIndex>,
    primed: Option<Lookup>,
    /// Whether there has been a search since [`DiskLog::rest_if_idle`].
    has_searched: Cell<bool>,
    /// For reading times that `before` was asked about, the log time of the first batch to reach each.
    firsts: RefCell<BTreeMap<Time, Time>>,
    note: Option<Vec<u8>>,
    /// See [`DiskLog::stand_in`].
    pub(crate) unsaved_totals: Option<Vec<u8>>,
    /// A replay passes over gaps in silence, so there is none unless they are up to date.
    pub(crate) knows_its_gaps: bool,
    /// A rebase has been made, but its files may not have their names yet.
    pub(crate) is_switching: bool,
    defers_syncs: bool,
    /// Those that have yet to be offered.
    pub(crate) branches: Vec<u64>,
    pub(crate) damaged_files: u16,
    /// The segments that the last check could not read, each with whether the one before could not either.
    pub(crate) unreadable: BTreeMap<SegmentId, bool>,
    /// Those that have been written again for that in this run.
    pub(crate) rewritten: BTreeSet<SegmentId>,
    cuts: Vec<Cut>,
    /// There is one once the log is [guarded](DiskLog::guarded).
    pub(crate) reserve: Option<Reserve>,
    /// Likewise.
    pub(crate) length: Option<Length>,
    /// A write has found the disk full. Under a quota nothing else shows that room is short.
    pub(crate) has_run_out: bool,
    /// The time of the seal that is only a [name](sealed), if there is one.
    pub(crate) sealed: Option<Time>,
}

impl DiskLog {
    /// Opens or creates the log in a folder, and locks it.
    pub fn open(path: &Path) -> io::Result<DiskLog> {
        DiskLog::recovering(Arc::new(Directory::lock(path)?), SEGMENT_BYTES).map(DiskLog::guarded)
    }

    /// Like [`DiskLog::on`], but first repairs or sets aside any damaged file that opening needs.
    pub fn recovering(disk: Arc<dyn Disk>, segment_bytes: usize) -> io::Result<DiskLog> {
        recovery::prepare(&*disk)?;
        let mut log = DiskLog::unsurveyed(disk.clone(), segment_bytes)?;
        log.cuts = cut::find(&*disk, log.last_time().unwrap_or(-1))?;
        log.branches = branches::unoffered(&*disk)?;
        log.survey()?;
        // This comes last, since a cut begins where the segment ends. With no segment it is left from a log that is gone.
        log.sealed = sealed::find(&*disk)?;
        let last_time = &mut log.synced.end.last_time;
        *last_time = last_time.and((*last_time).max(log.sealed));
        Ok(log)
    }

    /// Opens a log on any disk, with segments of at most [`SEGMENT_BYTES`] for a small depot. Cuts off a torn tail.
    pub fn on(disk: Arc<dyn Disk>, segment_bytes: usize) -> io::Result<DiskLog> {
        switch::finish(&*disk)?;
        let mut log = DiskLog::unsurveyed(disk, segment_bytes)?;
        log.find_gaps()?;
        Ok(log)
    }

    fn unsurveyed(disk: Arc<dyn Disk>, segment_bytes: usize) -> io::Result<DiskLog> {
        let listing = Listing::read(&*disk)?;
        let synced = Reader::listed(disk.clone(), &listing)?;
        let next_number = listing.next_number(synced.ids().next_back());
        let plain = (0..synced.len()).rev().take_while(|&place| synced.is_plain(place) == Some(true));
        let mut log = DiskLog {
            unpacked: plain.last().map_or(next_number, |place| synced.id(place).number),
            recent: Recent::starting_after(None),
            synced,
            active: None,
            next_number,
            segment_bytes: segment_bytes.min(SEGMENT_BYTES),
            index: OnceCell::new(),
            primed: None,
            has_searched: Cell::new(false),
            firsts: RefCell::default(),
            note: folder::read_note(&*disk, folder::NOTE)?,
            unsaved_totals: None,
            knows_its_gaps: false,
            is_switching: false,
            defers_syncs: false,
            branches: Vec::new(),
            damaged_files: 0,
            unreadable: BTreeMap::new(),
            rewritten: BTreeSet::new(),
            cuts: Vec::new(),
            reserve: None,
            length: None,
            has_run_out: false,
            sealed: None,
        };
        log.resume()?;
        // This also makes durable any rename that the last process died before syncing.
        names::sweep(&*disk).map(|()| log)
    }

    pub(crate) fn resume(&mut self) -> io::Result<()> {
        let Some(last) = self.synced.ids().next_back() else { return Ok(()) };
        (self.active, self.synced.end) = Active::resume(&*self.synced.disk, last)?;
        self.recent = Recent::starting_after(self.synced.end.last_time);
        self.start_guards();
        Ok(())
    }

    /// Gives these in place of the note and totals on disk, which must mean the same, until there is room to save any.
    pub fn stand_in(&mut self, note: Option<Vec<u8>>, totals: Option<Vec<u8>>) {
        (self.note, self.unsaved_totals) = (note.or(self.note.take()), totals);
    }

    /// Records damage that this log's own files do not show. It needs no room.
    pub fn note_cut(&mut self, after: Time, to: Time) -> io::Result<()> {
        let new = Cut { after, to, is_open: false };
        let Err(place) = self.cuts.binary_search(&new) else { return Ok(()) };
        cut::add(&*self.synced.disk, new).map(|()| self.cuts.insert(place, new))
    }

    /// The log as it is now, for reading on another thread.
    pub fn reader(&self) -> Reader {
        self.synced.clone()
    }

    /// The searches that intake would need for these readings, if any, to be run on another thread.
    pub fn lookup(&self, readings: impl Iterator<Item = Reading>) -> Option<Lookup> {
        Lookup::new(self.files().ok()?, readings)
    }

    /// Takes a lookup's word for the segments that it went through, for as long as those stay as they are, or are only trimmed.
    pub fn prime(&mut self, lookup: Lookup) {
        self.primed = Some(lookup);
    }

    /// Frees what searches keep in memory, unless there has been one since the last call.
    pub(crate) fn rest_if_idle(&mut self) {
        if !self.has_searched.take() {
            (self.index, self.primed, self.synced.cache) = Default::default();
        }
    }

    /// Call when the line has changed other than at its end.
    pub(crate) fn forget_searches(&mut self) {
        (self.index, self.primed, self.firsts) = Default::default();
    }

    fn files(&self) -> io::Result<&Reader> {
        let is_settled = self.knows_its_gaps && !self.is_switching;
        is_settled.then_some(&self.synced).ok_or_else(|| io::Error::other("a change to the log's files is unfinished"))
    }

    /// How many bytes of frames fill a segment that has got to `end`, if the next has this log time.
    pub(crate) fn room_in_segment(&self, end: &Checkpoint, logged_at: Time) -> usize {
        // Batches of one log time stay together, since a gap can take a log time only whole.
        match end.last_time == Some(logged_at) {
            true => frame::MAX_PAYLOAD,
            false => self.segment_bytes * end.tip.last.len().div_ceil(SENSORS_PER_SEGMENT).max(1),
        }
    }

    fn write_frame(&mut self, batch: &Batch, payload: &[u8]) -> io::Result<()> {
        // Or readings would fill the rest of each block that a seal had begun with the reserve's room.
        if batch.counted().next().is_some() {
            self.fill_reserve()?;
        }
        let room = self.room_in_segment(&self.synced.end, batch.logged_at);
        if self.active.as_ref().is_none_or(|active| active.end - active.start >= room) {
            self.start_segment(batch.boot)?;
            self.pack_some();
        }
        let (active, disk) = (self.active.as_mut().expect("one has been started"), &*self.synced.disk);
        if self.defers_syncs { active.append_unsynced(disk, payload) } else { active.append(disk, payload) }
    }

    pub(crate) fn start_segment(&mut self, boot: u64) -> io::Result<()> {
        // A failed attempt may leave the new segment behind, so the old one is never written again.
        self.make_sure()?;
        self.harden();
        self.active = None;
        let active = Active::create(&*self.synced.disk, &Head::new(self.next_number, boot, self.synced.end.clone()))?;
        self.synced.push(active.id);
        (self.active, self.next_number, self.index) = (Some(active), self.next_number + 1, OnceCell::new());
        self.start_guards();
        Ok(())
    }

    /// Makes the files hold just what has been logged, durably.
    fn make_sure(&mut self) -> io::Result<()> {
        self.finish_switch()?;
        self.active.iter_mut().try_for_each(|active| active.make_sure(&*self.synced.disk))
    }
}

impl Log for DiskLog {
    fn append_batch(&mut self, batch: Batch) -> io::Result<()> {
        self.finish_switch()?;
        let (logged_at, payload, mut end) = (batch.logged_at, segment::payload(&batch)?, self.synced.end.clone());
        let room = Recent::room(end.tip.last.len());
        let kept =
            if batch.len() <= room { end.keep(&batch).map(Some) } else { end.apply(&batch, |_| ()).map(|()| None) };
        let kept = kept.map_err(|fault| io::Error::new(io::ErrorKind::InvalidInput, fault))?;

        let written = self.making_room(|log| log.write_frame(&batch, &payload));
        drop(self.fill_reserve());
        written?;

        self.synced.end = end;
        if !self.defers_syncs {
            self.note_length();
            self.length.iter_mut().filter(|_| !batch.is_empty()).for_each(|length| length.sync_if_due(logged_at));
            self.sealed.take_if(|_| sealed::remove(&*self.synced.disk).is_ok());
        }
        self.index.get_mut().into_iter().for_each(|index| index.add(std::slice::from_ref(&batch)));
        match kept {
            None => self.recent = Recent::starting_after(Some(logged_at)),
            Some(kept) if !batch.is_empty() => self.recent.push(kept, room),
            Some(_) => {}
        }
        Ok(())
    }

    fn last_time(&self) -> Option<Time> {
        self.synced.end.last_time
    }

    fn tip(&self) -> &Tip {
        self.synced.tip()
    }

    fn tip_at(&self, time: Time) -> io::Result<Tip> {
        let files = self.files()?;
        if files.gaps.iter().any(|gap| gap.after < time && time < gap.to) {
            return Err(gone(time));
        }
        self.recent.tip_at(self.tip(), time).map_or_else(|| files.tip_at(time), Ok)
    }

    fn replay_all(&self, after: Time, to: Time, visit: &mut RecordVisitor) -> io::Result<()> {
        if let Some(batches) = self.recent.since(after) {
            let mut batches = batches.take_while(|batch| batch.logged_at <= to);
            let _ = batches.try_for_each(|batch| visit(batch.logged_at, &batch.readings, &batch.others));
            return Ok(());
        }
        let (mut scan, mut readings) = (self.files()?.scan(after, to)?, Vec::new());
        while let Some(batch) = scan.advance(|replayed| readings.push(replayed))? {
            if visit(batch.logged_at, &readings, &batch.others).is_break() {
                break;
            }
            readings.clear();
        }
        Ok(())
    }

    fn batches(&self, after: Time, to: Time, visit: &mut BatchVisitor) -> io::Result<()> {
        if let Some(batches) = self.recent.since(after) {
            let mut batches = batches.take_while(|batch| batch.logged_at <= to);
            let _ = batches.try_for_each(|batch| visit(batch.before.0, &batch.as_written()));
            return Ok(());
        }
        let mut scan = self.files()?.scan(after, to)?;
        while let Some(batch) = scan.advance(|_| ())? {
            if visit(scan.parent, &batch).is_break() {
                break;
            }
        }
        Ok(())
    }

    fn before(&self, reading_time: Time) -> Time {
        if self.synced.end.newest < Some(reading_time) {
            return self.last_time().unwrap_or(-1);
        }
        let mut found = self.firsts.borrow_mut();
        if let Some(first) = found.get(&reading_time) {
            return first - 1;
        }
        if let Some(first) = self.recent.first_with(self.tip(), reading_time) {
            return first - 1;
        }
        // An earlier answer is always right, and the replay that follows it reports whatever went wrong here.
        let Ok(first) = self.files().and_then(|files| files.first_with(reading_time)) else { return -1 };
        let Some(first) = first else { return self.last_time().unwrap_or(-1) };
        if found.len() == MAX_FIRSTS {
            found.clear();
        }
        found.insert(reading_time, first);
        first - 1
    }

    fn nearest_kept(&self, sought: Sought) -> io::Result<Option<Logged>> {
        let files = self.files()?;
        let Some(last) = files.len().checked_sub(1) else { return Ok(None) };
        self.has_searched.set(true);
        let index = match self.index.get() {
            Some(index) => index,
            None => files.index(last).map(|(index, _)| self.index.get_or_init(|| index))?,
        };
        let (found, unsearched) = self.primed.as_ref().and_then(|it| it.answer(sought, files)).unwrap_or((None, 0));
        files.search(sought, unsearched, sought.nearer(found, sought.among(index.of(sought.sensor))))
    }

    fn last_before_end_of(&self, gap: Gap, sensor: SensorNo) -> io::Result<Option<Logged>> {
        let files = self.files()?;
        Ok(files.checkpoint(files.segment_after(gap)?)?.last_of(sensor))
    }

    fn last_mark_of(&self, boots: &[u64]) -> io::Result<Option<Mark>> {
        self.files()?.last_mark_of(boots)
    }

    fn rebase(&mut self, shared: Time, base: Option<&Base>, batches: &[Batch]) -> io::Result<()> {
        self.make_sure()?;
        let switched = self.switch_line(&Rebased::plan(self, shared, base, batches)?, base, batches);
        drop(self.fill_reserve());
        switched
    }

    fn fill(&mut self, base: &Base, batches: &[Batch]) -> io::Result<bool> {
        self.finish_switch()?;
        let fillings = Filling::plan(self, base, batches)?;
        let is_any = !fillings.is_empty();
        let filled = fillings.into_iter().try_for_each(|filling| self.fill_gap(filling));
        self.survey().and(filled).map(|()| is_any)
    }

    fn branches(&self) -> Vec<u64> {
        self.branches.clone()
    }

    fn branch(&self, id: u64) -> io::Result<Vec<Batch>> {
        branches::read(&*self.files()?.disk, id)
    }

    fn facts_before(&self, branch: u64) -> io::Result<Arc<Facts>> {
        branches::facts_before(&*self.files()?.disk, branch)
    }

    fn defer_syncs(&mut self) {
        self.defers_syncs = true;
    }

    fn mark_offered(&mut self, id: u64) -> io::Result<()> {
        self.defers_syncs = false;
        self.make_sure()?;
        if self.branches.contains(&id) {
            let marked = branches::mark_offered(&*self.synced.disk, id);
            self.branches = branches::unoffered(&*self.synced.disk)?;
            marked?;
        }
        // Until the last, the branches stand in for the mirror.
        if self.branches.is_empty() {
            self.start_guards();
        }
        Ok(())
    }

    fn offered_times(&self, after: Time) -> io::Result<Vec<Time>> {
        branches::offered_times(&*self.files()?.disk, after)
    }

    fn cuts(&self) -> Vec<Cut> {
        self.cuts.clone()
    }

    fn forget_cuts(&mut self) -> io::Result<()> {
        self.make_sure()?;
        cut::forget(&*self.synced.disk, &self.cuts).map(|()| self.cuts.clear())
    }

    fn trim(&mut self, time: Time) -> io::Result<()> {
        self.finish_switch()?;
        self.trim_segments(time).and_then(|()| branches::trim(&*self.synced.disk, time))
    }

    fn seal_without_room(&mut self, time: Time) -> io::Result<()> {
        self.finish_switch()?;
        if self.last_time().is_none_or(|last| time < last) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        // A batch that failed must not come to light in time that has been sealed.
        self.active.iter_mut().try_for_each(Active::clean)?;
        sealed::make(&*self.synced.disk, self.sealed, time)?;
        (self.sealed, self.synced.end.last_time) = (Some(time), Some(time));
        Ok(())
    }

    fn is_short_of_room(&self) -> bool {
        self.has_run_out || !self.synced.disk.has_room_to_spare()
    }

    fn save_note(&mut self, note: &[u8]) -> io::Result<()> {
        let written = self.making_room(|log| folder::write_note(&*log.synced.disk, folder::NOTE, note));
        let written = written.map(|()| self.note = Some(note.to_vec()));
        drop(self.fill_reserve());
        written
    }

    fn harden(&mut self) {
        if let Some(active) = &mut self.active {
            active.mirror = active.mirror.take().and_then(|mirror| mirror.synced(&*self.synced.disk));
        }
    }

    fn release_reserve(&mut self) -> bool {
        self.reserve.as_mut().is_some_and(|reserve| reserve.release(&*self.synced.disk))
    }

    fn note(&self) -> Option<&[u8]> {
        self.note.as_deref()
    }

    fn gaps(&self) -> Vec<Gap> {
        self.synced.gaps.to_vec()
    }

    fn recover(&mut self, error: &io::Error) -> io::Result<bool> {
        self.finish_switch()?;
        match self.damaged_segment(error) {
            Some(id) => self.recover_segment(id),
            None => self.replace_unreadable(error),
        }
    }

    fn damaged_files(&self) -> u16 {
        let unreadable = self.unreadable.values().filter(|&&has_lasted| has_lasted).count();
        self.damaged_files.saturating_add(unreadable.try_into().unwrap_or(u16::MAX))
    }

    fn save_totals(&mut self, time: Time, totals: &[u8]) -> io::Result<()> {
        self.make_sure()?;
        let contents = folder::encode_totals(&(&self.base_at(time)?).into(), totals)?;
        folder::replace(&*self.synced.disk, folder::TOTALS, &contents).map(|()| self.unsaved_totals = None)
    }

    fn totals(&self) -> io::Result<Option<Vec<u8>>> {
        if self.unsaved_totals.is_some() {
            return Ok(self.unsaved_totals.clone());
        }
        Ok(folder::read_totals(&*self.files()?.disk)?.map(|(_, totals)| totals))
    }
}
