//! The log's one writer.
//!
//! What is read is what is in memory, and memory changes only after a sync has succeeded. A write that fails may have
//! left anything in the file, and after a failed sync the kernel's cache can no longer be trusted to match the disk.
//! So the sync is never simply tried again: the file is cut back to its last synced length, and nothing more is
//! appended until that cut is itself synced.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use tiertrack_query::{BatchVisitor, Gap, KeptBatch, Log, Reading, Remnant, SensorNo, Time, Tip, Visitor, gone};

use crate::checkpoint::Checkpoint;
use crate::cut::Cuts;
use crate::disk::is_out_of_room;
use crate::length::{self, Length};
use crate::lookup::{self, Index, Lookup};
use crate::mirror::{self, Mirror};
use crate::recent::Recent;
use crate::reserve::{Reserve, with_room};
use crate::segment::{self, Head, Segment};
use crate::{
    Batch, Damage, Directory, Disk, DiskFile, Fault, MAX_BATCH, Reader, Scan, copies, folder, frame, recovery,
    remnants, sealed,
};

/// A segment is full at this size, which is about 35 minutes of a 40-sensor depot. It bounds what opening the log
/// reads, what a reader holds in memory, and how long compressing a segment keeps the writer.
pub const SEGMENT_BYTES: usize = 512 << 10;

/// The evaluator asks about one reading time for each length of window.
const MAX_FIRSTS: usize = 64;

/// A [`Log`] on disk. It keeps four files open, and its memory does not grow with its length.
pub struct DiskLog {
    synced: Reader,
    /// The last segment, unless the next append has to start a new one.
    active: Option<Active>,
    segment_bytes: usize,
    /// The oldest segment that may still need compressing.
    unpacked: u64,
    recent: Recent,
    /// Serves one batch's calls to `contains`, and is dropped at the next append.
    index: RefCell<Option<Index>>,
    /// Likewise.
    primed: Option<Lookup>,
    /// For reading times that `before` was asked about, the log time of the first batch to reach each.
    firsts: RefCell<BTreeMap<Time, Time>>,
    note: Option<Vec<u8>>,
    /// See [`DiskLog::stand_in`].
    unsaved_totals: Option<Vec<u8>>,
    gaps: Vec<Gap>,
    /// A replay passes over gaps in silence, so there is none unless `gaps` is up to date.
    knows_its_gaps: bool,
    damaged_files: u16,
    cuts: Cuts,
    /// How far the log may have got before the damage that opened a cut.
    former_end: Option<Time>,
    /// There is one once the log is [guarded](DiskLog::guarded).
    reserve: Option<Reserve>,
    /// Likewise.
    length: Option<Length>,
    /// A write has found the disk full. Under a quota nothing else shows that room is short.
    has_run_out: bool,
    /// The time of the seal that is only a [name](sealed), if there is one.
    sealed: Option<Time>,
}

struct Active {
    file: Box<dyn DiskFile>,
    salt: u64,
    /// Where the frames start and where the synced ones end.
    start: usize,
    end: usize,
    /// Whether there may be bytes past `end`.
    dirty: bool,
    /// The last frame, if it may be only in the kernel's cache and there has been no room to write it again.
    unsure: Vec<u8>,
    mirror: Option<Mirror>,
    /// Whether some file may still say that its mirror has every frame.
    may_be_vouched_for: bool,
}

impl Active {
    fn append(&mut self, disk: &dyn Disk, payload: &[u8]) -> io::Result<()> {
        self.make_sure()?;
        let frame = frame::encode(self.salt, self.end, payload);
        let written = self.file.write(self.end, &frame).and_then(|()| self.file.sync());
        if let Err(error) = written.and_then(|()| self.mirror(disk, &frame)) {
            self.dirty = true;
            // If this fails too, the next append tries again.
            drop(self.clean());
            return Err(error);
        }
        self.end += frame.len();
        Ok(())
    }

    /// A frame can do without its mirror, but not while that passes for whole: a start would take it for a torn write.
    fn mirror(&mut self, disk: &dyn Disk, frame: &[u8]) -> io::Result<()> {
        self.mirror = self.mirror.take().and_then(|mirror| mirror.append(self.end, frame));
        if self.mirror.is_none() && self.may_be_vouched_for {
            mirror::vouch_for_none(disk)?;
            self.may_be_vouched_for = false;
        }
        Ok(())
    }

    /// Comes before anything follows the last frame, which a hole in its place would take with it.
    fn make_sure(&mut self) -> io::Result<()> {
        self.clean()?;
        if !self.unsure.is_empty() {
            self.file.write(self.end - self.unsure.len(), &self.unsure).and_then(|()| self.file.sync())?;
            self.unsure = Vec::new();
        }
        Ok(())
    }

    fn clean(&mut self) -> io::Result<()> {
        if self.dirty {
            self.file.truncate(self.end)?;
            self.file.sync()?;
            self.dirty = false;
        }
        Ok(())
    }
}

impl DiskLog {
    /// Opens or creates the log in a folder, and locks it.
    pub fn open(path: &Path) -> io::Result<DiskLog> {
        DiskLog::recovering(Arc::new(Directory::lock(path)?), SEGMENT_BYTES).map(DiskLog::guarded)
    }

    /// From now on keeps a mirror of its newest segments, a copy of the others, its length, and some room in reserve.
    pub fn guarded(mut self) -> DiskLog {
        self.reserve = Some(Reserve::find(&*self.synced.disk));
        self.start_guards();
        self
    }

    /// Gives these in place of the note and totals on disk, which must mean the same, until there is room to save any.
    pub fn stand_in(&mut self, note: Option<Vec<u8>>, totals: Option<Vec<u8>>) {
        (self.note, self.unsaved_totals) = (note.or(self.note.take()), totals);
    }

    pub(crate) fn is_guarded(&self) -> bool {
        self.reserve.is_some()
    }

    /// Starts whichever of the mirror and the note of its length is missing.
    fn start_guards(&mut self) {
        let Reader { disk, segments, .. } = &self.synced;
        if let Some(active) = self.active.as_mut().filter(|active| active.mirror.is_none()) {
            let number = segments.end - 1;
            let contents = segment::read_file(&**disk, number, active.end);
            active.mirror = contents.and_then(|contents| Mirror::start(&**disk, number, &contents)).ok();
            active.may_be_vouched_for = true;
        }
        self.length = self.length.take().or_else(|| Length::open(&**disk).ok());
        self.note_length();
    }

    /// Takes up again what a full disk or a recovery has put an end to, and gives up copies if room is short.
    pub(crate) fn renew_guards(&mut self) -> io::Result<()> {
        let disk = self.synced.disk.clone();
        if self.is_guarded() && !disk.has_room_to_spare() {
            copies::give_up_some(&*disk, None)?;
        }
        let lacks_mirror = self.active.as_ref().is_some_and(|active| active.mirror.is_none());
        // A damaged segment must not take the place of what is left of its mirror.
        let is_sound = || recovery::check(&*disk, self.synced.segments.end - 1).is_ok_and(|head| head.is_some());
        if self.is_guarded() && lacks_mirror && disk.has_room_to_spare() && is_sound() {
            self.start_guards();
        }
        Ok(())
    }

    fn note_length(&mut self) {
        if let Some((length, active)) = self.length.as_mut().zip(self.active.as_ref()) {
            length.note(self.synced.segments.end - 1, active.end, self.synced.end.last_time.unwrap_or(-1));
        }
    }

    /// Readings matter more than copies and mirrors, so a full disk gives up all but the newest mirror, as far as it has to.
    fn making_room(&mut self, write: impl Fn(&mut DiskLog) -> io::Result<()>) -> io::Result<()> {
        loop {
            let Err(error) = write(self) else { return Ok(()) };
            self.has_run_out |= is_out_of_room(&error);
            let Reader { disk, segments, .. } = &self.synced;
            let has_made_room = is_out_of_room(&error)
                && (mirror::forget_before(&**disk, segments.end.saturating_sub(1)).is_ok_and(|count| count > 0)
                    || copies::give_up_some(&**disk, None).unwrap_or(false));
            if !has_made_room {
                return Err(error);
            }
        }
    }

    /// Follows each write that the reserve may have been given up for, whether or not that worked.
    fn fill_reserve(&mut self) -> io::Result<()> {
        let note_bytes = self.note.as_ref().map_or(0, Vec::len);
        let short = self.reserve.as_mut().filter(|reserve| reserve.is_short(note_bytes));
        short.map_or(Ok(()), |reserve| reserve.fill(&*self.synced.disk, note_bytes))
    }

    /// Like [`DiskLog::on`], but first repairs or sets aside any damaged file that opening needs.
    pub fn recovering(disk: Arc<dyn Disk>, segment_bytes: usize) -> io::Result<DiskLog> {
        recovery::prepare(&*disk)?;
        let mut log = DiskLog::unsurveyed(disk, segment_bytes)?;
        log.survey()?;
        let last_time = log.last_time().unwrap_or(-1);
        log.cuts = Cuts::find(&*log.synced.disk, last_time)?;
        if let Some(after) = log.cuts.open.filter(|&after| after < last_time) {
            let next = log.synced.scan(after, last_time).ok().and_then(|mut scan| scan.next()?.ok());
            log.cuts.end(&*log.synced.disk, next.map_or(last_time, |batch| batch.logged_at) - 1);
        }
        // If the segment after a gap has been lost too, nothing may be logged into that gap.
        if let Some(end) = log.gaps.iter().map(|gap| gap.to).max().filter(|&end| Some(end) > log.last_time()) {
            log.append(end, log.tip().mark.boot, &[])?;
        }
        // This comes last, since a cut begins where the segment ends. With no segment it is left from a log that is gone.
        log.sealed = sealed::find(&*log.synced.disk)?;
        match log.cuts.open {
            Some(_) => log.former_end = length::former_end(&*log.synced.disk),
            None => length::forget_former(&*log.synced.disk),
        }
        let last_time = &mut log.synced.end.last_time;
        *last_time = last_time.and((*last_time).max(log.sealed));
        Ok(log)
    }

    /// Opens a log on any disk, with segments of at most [`SEGMENT_BYTES`]. Cuts off a torn tail.
    pub fn on(disk: Arc<dyn Disk>, segment_bytes: usize) -> io::Result<DiskLog> {
        let mut log = DiskLog::unsurveyed(disk, segment_bytes)?;
        log.find_gaps()?;
        Ok(log)
    }

    fn unsurveyed(disk: Arc<dyn Disk>, segment_bytes: usize) -> io::Result<DiskLog> {
        let segments = folder::segments(&*disk)?;
        let note = folder::read_note(&*disk, folder::NOTE)?;
        let (active, end) = match segments.clone().next_back() {
            Some(last) => resume(&*disk, last)?,
            None => (None, Checkpoint::default()),
        };
        // This also makes durable any rename that the last process died before syncing.
        folder::sweep(&*disk, segments.start)?;
        let plain = segments.clone().rev().take_while(|&number| Head::read(&*disk, number).is_ok_and(|h| !h.packed));
        Ok(DiskLog {
            unpacked: plain.last().unwrap_or(segments.end),
            recent: Recent::starting_after(end.last_time),
            synced: Reader { disk, segments, end },
            active,
            segment_bytes: segment_bytes.min(SEGMENT_BYTES),
            index: RefCell::default(),
            primed: None,
            firsts: RefCell::default(),
            note,
            unsaved_totals: None,
            gaps: Vec::new(),
            knows_its_gaps: false,
            damaged_files: 0,
            cuts: Cuts::default(),
            former_end: None,
            reserve: None,
            length: None,
            has_run_out: false,
            sealed: None,
        })
    }

    /// Finds the gaps, and counts the files that are set aside. It deals with any damage that is in the way.
    pub(crate) fn survey(&mut self) -> io::Result<()> {
        while let Err(error) = self.find_gaps() {
            if !self.damaged_segment(&error).map_or(Ok(false), |number| self.replace_segment(number))? {
                return Err(error);
            }
        }
        // A recovery may have used it.
        self.reserve = self.reserve.take().map(|_| Reserve::find(&*self.synced.disk));
        Ok(())
    }

    fn damaged_segment(&self, error: &io::Error) -> Option<u64> {
        folder::segment_number(&Damage::of(error)?.file).filter(|number| self.synced.segments.contains(number))
    }

    fn find_gaps(&mut self) -> io::Result<()> {
        let Reader { disk, segments, .. } = &self.synced;
        let head = |number| Head::read(&**disk, number);
        let mut gaps = Vec::new();
        if segments.start > 0 {
            let Checkpoint { last_time, newest, tip } = head(segments.start)?.checkpoint;
            gaps.push(Gap { after: -1, to: last_time.unwrap_or(-1), newest: newest.unwrap_or(-1), end: tip.mark });
        }
        for number in folder::marked_with_gaps(&**disk)?.into_iter().filter(|number| segments.contains(number)) {
            // A new head may have been made without the one before it, and a search would then pass over that damage.
            head(number.saturating_sub(1).max(segments.start))?;
            gaps.extend(head(number)?.gap);
        }
        gaps.retain(|gap| gap.after < gap.to);
        gaps.sort_unstable();
        if gaps != self.gaps {
            // Memory must forget what the disk has, or answers would depend on which of them gave it.
            self.recent = Recent::starting_after(self.synced.end.last_time);
            (*self.index.get_mut(), self.primed) = (None, None);
            self.firsts.get_mut().clear();
        }
        (self.gaps, self.knows_its_gaps, self.damaged_files) = (gaps, true, folder::damaged_files(&**disk)?);
        Ok(())
    }

    /// Ends the last segment early, so that a checkpoint from memory follows it.
    pub(crate) fn seal_last_segment(&mut self) -> io::Result<()> {
        let seed = self.active.as_ref().map_or(self.tip().mark.boot, |active| active.salt);
        let (disk, last) = (self.synced.disk.clone(), self.synced.segments.end - 1);
        self.active = Some(with_room(&*disk, last, || self.start_segment(seed))?);
        self.note_length();
        Ok(())
    }

    /// Returns whether the segment had damage of its own.
    pub(crate) fn recover_segment(&mut self, number: u64) -> io::Result<bool> {
        let replaced = self.replace_segment(number);
        self.survey().and(replaced)
    }

    fn replace_segment(&mut self, number: u64) -> io::Result<bool> {
        if number + 1 == self.synced.segments.end {
            self.seal_last_segment()?;
        }
        self.knows_its_gaps = false;
        recovery::recover_sealed(&*self.synced.disk, self.synced.segments.clone(), number)
    }

    fn scan(&self, after: Time, to: Time) -> io::Result<Scan> {
        if !self.knows_its_gaps {
            return Err(io::Error::other("setting aside a damaged segment has not been finished"));
        }
        self.synced.scan(after, to)
    }

    /// The log as it is now, for reading on another thread.
    pub fn reader(&self) -> Reader {
        self.synced.clone()
    }

    /// The search that [`Log::contains`] would need for these readings, if any, to be run on another thread.
    pub fn lookup(&self, readings: impl Iterator<Item = Reading>) -> Option<Lookup> {
        Lookup::new(&self.synced, readings)
    }

    /// Answers [`Log::contains`] from a lookup until the next append. Its answers cannot have gone out of date, since
    /// no reading is ever logged behind its sensor's last.
    pub fn prime(&mut self, lookup: Lookup) {
        self.primed = Some(lookup);
    }

    /// The segment to append to, which is a new one if the last is full.
    fn active(&mut self, logged_at: Time, boot: u64) -> io::Result<&mut Active> {
        // Batches of one log time stay together, since a gap can take a log time only whole.
        let room = if self.last_time() == Some(logged_at) { frame::MAX_PAYLOAD } else { self.segment_bytes };
        let active = match self.active.take_if(|active| active.end - active.start < room) {
            Some(active) => active,
            None => {
                let active = self.start_segment(boot)?;
                self.pack_some();
                active
            }
        };
        Ok(self.active.insert(active))
    }

    fn start_segment(&mut self, boot: u64) -> io::Result<Active> {
        // A failed attempt may leave the new segment behind, so the old one is never written again.
        self.active.iter_mut().try_for_each(Active::make_sure)?;
        self.harden();
        self.active = None;
        let Reader { disk, segments, end } = &mut self.synced;
        let number = segments.end;
        // Boot ids are random, so a sender of readings cannot know the salt.
        let salt = boot.wrapping_add(number);
        let head = Head { number, salt, packed: false, checkpoint: end.clone(), gap: None }.encode();
        let name = folder::segment_name(number);
        folder::replace(&**disk, &name, &head)?;
        let file = disk.open(&name)?;
        segments.end += 1;
        let mirror = self.reserve.as_ref().and_then(|_| Mirror::start(&**disk, number, &head).ok());
        let (start, unsure) = (head.len(), Vec::new());
        Ok(Active { file, salt, start, end: start, dirty: false, unsure, mirror, may_be_vouched_for: true })
    }

    /// Compresses the segment that just filled, or two older ones if that has been failing. A segment is as safe
    /// plain as packed, so failure here fails no append.
    fn pack_some(&mut self) {
        let Reader { disk, segments, .. } = &self.synced;
        for number in (self.unpacked.max(segments.start)..segments.end - 1).take(2) {
            let pack = || Segment::read(&**disk, number).and_then(Segment::pack);
            // Its mirror may be about to go.
            let packed =
                pack().or_else(|error| if recovery::repair_sealed(&**disk, number)? { pack() } else { Err(error) });
            match packed.and_then(|file| folder::replace(&**disk, &folder::segment_name(number), &file).map(|()| file))
            {
                Ok(file) if self.is_guarded() => copies::keep(&**disk, number, &file),
                Ok(_) => {}
                Err(error) if Damage::of(&error).is_some() => tracing::error!(%error, "left a segment as it is"),
                Err(error) => return tracing::warn!(%error, "will compress a segment later"),
            }
            self.unpacked = number + 1;
        }
    }
}

/// Takes up the last segment where its good frames end.
fn resume(disk: &dyn Disk, number: u64) -> io::Result<(Option<Active>, Checkpoint)> {
    let mut segment = Segment::read(disk, number)?;
    let name = folder::segment_name(number);
    let start = segment.head.encode().len();
    let (checkpoint, end) = segment.recover()?;
    if segment.head.packed {
        // Only a copy can end so: one that listed the folder just before this segment filled.
        return Ok((None, checkpoint));
    }
    if end < segment.bytes().len() {
        tracing::warn!(file = name, offset = end, bytes = segment.bytes().len() - end, "cutting off a torn write");
    }
    // The last frame may be whole only in the kernel's cache, and if its sync failed no later sync will write it. It
    // is about to be relied on, so the segment is written afresh. With no room for that, it is written where it lies.
    let (good, mut unsure) = (&segment.bytes()[..end], Vec::new());
    match folder::replace(disk, &name, good).or_else(|error| match error.kind() {
        io::ErrorKind::StorageFull => folder::write_over(disk, &name, &good[..start], good),
        _ => Err(error),
    }) {
        Err(error) if error.kind() != io::ErrorKind::StorageFull => return Err(error),
        // Even that may need room. A frame that a whole mirror lacks was never synced, so nobody was told of it.
        Err(_) => {
            let next = |&at: &usize| Some(frame::decode(segment.head.salt, good, at).ok()?.1).filter(|&it| it < end);
            let last_frame = std::iter::successors(Some(start), next).last().unwrap_or(start);
            match mirror::whole_length(disk, number) {
                Some(length) if length == last_frame => {
                    folder::write_over(disk, &name, good, &good[..length])?;
                    return resume(disk, number);
                }
                _ => unsure = good[last_frame..].to_vec(),
            }
        }
        Ok(()) => {}
    }
    let (file, salt) = (disk.open(&name)?, segment.head.salt);
    let mut active = Active { file, salt, start, end, dirty: true, unsure, mirror: None, may_be_vouched_for: true };
    active.clean()?;
    Ok((Some(active), checkpoint))
}

impl Log for DiskLog {
    fn append_batch(&mut self, batch: Batch) -> io::Result<()> {
        let (logged_at, boot, payload) = (batch.logged_at, batch.boot, segment::to_plain(&batch));
        if batch.len() > MAX_BATCH || payload.len() > frame::MAX_PAYLOAD {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "the batch is too large"));
        }
        (*self.index.get_mut(), self.primed) = (None, None);
        let kept = Recent::fits(batch.len()).then(|| KeptBatch::apply(&batch, &mut self.tip().clone())).flatten();
        let mut end = self.synced.end.clone();
        end.apply(&batch, |_| ()).map_err(|fault: Fault| io::Error::new(io::ErrorKind::InvalidInput, fault))?;

        let disk = self.synced.disk.clone();
        let written = self.making_room(|log| {
            // Or readings would fill the rest of each block that a seal had begun with the reserve's room.
            if !batch.readings.is_empty() {
                log.fill_reserve()?;
            }
            log.active(logged_at, boot)?.append(&*disk, &payload)
        });
        drop(self.fill_reserve());
        written?;

        self.synced.end = end;
        self.note_length();
        self.length.iter_mut().filter(|_| !batch.is_empty()).for_each(|length| length.sync_if_due(logged_at));
        self.sealed.take_if(|_| sealed::remove(&*disk).is_ok());
        self.cuts.end(&*disk, logged_at - 1);
        match kept {
            None => self.recent = Recent::starting_after(Some(logged_at)),
            Some(kept) if !batch.is_empty() => self.recent.push(kept),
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
        if self.gaps.iter().any(|gap| gap.after < time && time < gap.to) {
            return Err(gone(time));
        }
        self.recent.tip_at(self.tip(), time).map_or_else(|| self.synced.tip_at(time), Ok)
    }

    fn replay(&self, after: Time, to: Time, visit: &mut Visitor) -> io::Result<()> {
        if let Some(batches) = self.recent.since(after) {
            let mut batches = batches.take_while(|batch| batch.logged_at <= to).filter(|it| !it.readings.is_empty());
            let _ = batches.try_for_each(|batch| visit(batch.logged_at, &batch.readings));
            return Ok(());
        }
        let mut scan = self.scan(after, to)?;
        let mut readings = Vec::new();
        while let Some(batch) = scan.advance(|replayed| readings.push(replayed))? {
            if !readings.is_empty() && visit(batch.logged_at, &readings).is_break() {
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
        let mut scan = self.scan(after, to)?;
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
        let Ok(first) = self.synced.first_with(reading_time) else { return -1 };
        let Some(first) = first else { return self.last_time().unwrap_or(-1) };
        if found.len() == MAX_FIRSTS {
            found.clear();
        }
        found.insert(reading_time, first);
        first - 1
    }

    fn contains(&self, reading: Reading) -> io::Result<bool> {
        match self.synced.end.last_of(reading.sensor) {
            Some(last) if last.time > reading.time => {}
            last => return Ok(last.is_some_and(|last| (last.time, last.value) == (reading.time, reading.value))),
        }
        let key = lookup::key(&reading);
        if let Some(&found) = self.primed.as_ref().and_then(|lookup| lookup.found.get(&key)) {
            return Ok(found);
        }
        let mut index = self.index.borrow_mut();
        if let Some(found) = index.as_ref().and_then(|index| index.contains(reading)) {
            return Ok(found);
        }
        *index = None;
        Ok(index.insert(Index::around(&self.synced, reading, |_| true)?).contains(reading) == Some(true))
    }

    fn trim(&mut self, time: Time) -> io::Result<()> {
        let head = self.synced.last_segment_where(|checkpoint| checkpoint.last_time < Some(time))?;
        let Reader { disk, segments, end } = &mut self.synced;
        let Some(Head { number: first, checkpoint, .. }) = head.filter(|head| head.number > segments.start) else {
            return Ok(());
        };
        folder::bury(&**disk, first - 1)?;
        segments.start = first;
        let trimmed = Gap {
            after: -1,
            to: checkpoint.last_time.unwrap_or(-1),
            newest: checkpoint.newest.unwrap_or(-1),
            end: checkpoint.tip.mark,
        };
        self.gaps.retain(|gap| gap.to > trimmed.to);
        self.gaps.insert(0, trimmed);
        // Memory must forget what the disk has, or answers would depend on which of them gave it.
        self.recent = Recent::starting_after(end.last_time);
        self.firsts.get_mut().clear();
        folder::sweep(&**disk, first)
    }

    fn seal_without_room(&mut self, time: Time) -> io::Result<()> {
        if self.last_time().is_none_or(|last| time < last) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let disk = self.synced.disk.clone();
        // A batch that failed must not come to light in time that has been sealed.
        self.active.iter_mut().try_for_each(Active::clean)?;
        sealed::make(&*disk, self.sealed, time)?;
        (self.sealed, self.synced.end.last_time) = (Some(time), Some(time));
        self.cuts.end(&*disk, time - 1);
        Ok(())
    }

    fn is_short_of_room(&self) -> bool {
        self.has_run_out || !self.synced.disk.has_room_to_spare()
    }

    fn save_remnant(&mut self, sensor: SensorNo, remnant: &Remnant) -> io::Result<()> {
        let written = self.making_room(|log| remnants::write(&*log.synced.disk, sensor, remnant));
        drop(self.fill_reserve());
        written
    }

    fn remnant(&self, sensor: SensorNo) -> io::Result<Option<Remnant>> {
        remnants::read(&*self.synced.disk, sensor)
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
        self.gaps.clone()
    }

    fn cut_ends(&self) -> Vec<Gap> {
        self.cuts.ended.clone()
    }

    fn has_open_cut(&self) -> bool {
        self.cuts.open.is_some()
    }

    fn open_cut_reaches(&self) -> Option<Time> {
        self.cuts.open.and(self.former_end)
    }

    fn add_cut(&mut self, time: Time) -> io::Result<()> {
        self.cuts.add(&*self.synced.disk, time)
    }

    fn recover(&mut self, error: &io::Error) -> io::Result<bool> {
        self.damaged_segment(error).map_or(Ok(false), |number| self.recover_segment(number))
    }

    fn damaged_files(&self) -> u16 {
        self.damaged_files
    }

    fn save_totals(&mut self, time: Time, totals: &[u8]) -> io::Result<()> {
        let tip = self.tip_at(time)?;
        let newest = tip.last.iter().flatten().map(|last| last.time).max();
        folder::write_totals(&*self.synced.disk, &Checkpoint { last_time: Some(time), newest, tip }, totals)?;
        self.unsaved_totals = None;
        let needed = self.synced.last_segment_where(|checkpoint| checkpoint.last_time <= Some(time))?;
        needed.map_or(Ok(()), |head| mirror::forget_before(&*self.synced.disk, head.number).map(drop))
    }

    fn totals(&self) -> Option<Vec<u8>> {
        self.unsaved_totals.clone().or_else(|| Some(folder::read_totals(&*self.synced.disk)?.1))
    }
}
