//! What a [`DiskLog`] does beside appending: keeping its guards up, making room, compressing, and dealing with damage.

use std::io;

use tiertrack_query::{Log, Time};

use crate::disk::is_out_of_room;
use crate::length::Length;
use crate::names::{self, SegmentId};
use crate::recent::Recent;
use crate::reserve::{Reserve, with_room};
use crate::segment::Segment;
use crate::{Damage, DiskLog, Fault, branches, copies, folder, mirror, recovery};

impl DiskLog {
    /// From now on keeps a mirror of its last segment, a copy of the others, its length, and some room in reserve.
    pub fn guarded(mut self) -> DiskLog {
        self.reserve = Some(Reserve::find(&*self.synced.disk));
        self.start_guards();
        self
    }

    pub(crate) fn is_guarded(&self) -> bool {
        self.reserve.is_some()
    }

    /// Starts whichever of the mirror and the note of its length is missing.
    pub(crate) fn start_guards(&mut self) {
        let disk = &*self.synced.disk;
        if !self.is_guarded() {
            return;
        }
        // A damaged segment must not take the place of what is left of its mirror.
        if let Some(active) = self.active.as_mut().filter(|active| active.mirror.is_none() && active.is_synced())
            && recovery::check(disk, active.id).is_ok_and(|head| head.is_some())
        {
            active.start_mirror(disk);
        }
        self.length = self.length.take().or_else(|| Length::open(disk).ok());
        self.note_length();
    }

    /// Takes up again what a full disk or a recovery has put an end to, and gives up copies if room is short.
    pub(crate) fn renew_guards(&mut self) -> io::Result<()> {
        if self.is_guarded() && !self.synced.disk.has_room_to_spare() {
            copies::give_up_some(&*self.synced.disk, None)?;
        } else if self.length.is_none() || self.active.as_ref().is_some_and(|active| active.mirror.is_none()) {
            self.start_guards();
        }
        Ok(())
    }

    pub(crate) fn note_length(&mut self) {
        if let Some(active) = self.active.as_ref().filter(|it| it.is_synced()) {
            let (disk, end) = (&*self.synced.disk, &self.synced.end);
            self.length = self.length.take().and_then(|length| length.note(disk, active.id.number, active.end, end));
        }
    }

    /// A full disk gives up what it holds twice, as far as it has to: all mirrors but the last, copies, and then branches that have
    /// been offered.
    pub(crate) fn making_room<T>(&mut self, write: impl Fn(&mut DiskLog) -> io::Result<T>) -> io::Result<T> {
        loop {
            let error = match write(self) {
                Err(error) if is_out_of_room(&error) => error,
                outcome => return outcome,
            };
            self.has_run_out = true;
            let disk = &*self.synced.disk;
            let has_made_room = mirror::forget_before(disk, self.next_number.saturating_sub(1)).unwrap_or(false)
                || copies::give_up_some(disk, None).unwrap_or(false)
                || (!self.is_switching && branches::give_up_one(disk).unwrap_or(false));
            if !has_made_room {
                return Err(error);
            }
        }
    }

    /// Follows each write that the reserve may have been given up for, whether or not that worked.
    pub(crate) fn fill_reserve(&mut self) -> io::Result<()> {
        let note_bytes = self.note().map_or(0, <[u8]>::len);
        let short = self.reserve.as_mut().filter(|reserve| reserve.is_short(note_bytes));
        short.map_or(Ok(()), |reserve| reserve.fill(&*self.synced.disk, note_bytes))
    }

    /// Compresses the segment that just filled, or two older ones if that has been failing. A segment is as safe
    /// plain as packed, so failure here fails no append.
    pub(crate) fn pack_some(&mut self) {
        let (reader, disk) = (&self.synced, &*self.synced.disk);
        let (Ok(first) | Err(first)) = reader.place_of(SegmentId::numbered(self.unpacked));
        for place in (first..reader.len() - 1).filter(|&place| reader.is_plain(place) != Some(false)).take(2) {
            let (id, pack) = (reader.id(place), || reader.read(place).and_then(Segment::pack));
            // Its mirror is about to go.
            let repair = || recovery::repair_sealed(disk, id, Some(reader.id(place + 1)));
            let packed =
                reader.summary(place).and_then(|_| pack()).or_else(|error| if repair()? { pack() } else { Err(error) });
            match packed.and_then(|file| folder::replace(disk, &id.name(), &file).map(|()| file)) {
                Ok(file) if self.is_guarded() => {
                    copies::keep(disk, id, &file);
                    drop(mirror::forget_before(disk, id.number + 1));
                }
                Ok(_) => {}
                Err(error) if Damage::of(&error).is_some() => tracing::error!(%error, "left a segment as it is"),
                Err(error) => return tracing::warn!(%error, "will compress a segment later"),
            }
            self.unpacked = id.number + u64::from(!id.is_piece());
        }
    }

    pub(crate) fn trim_segments(&mut self, time: Time) -> io::Result<()> {
        let (disk, mut line) = (self.synced.disk.clone(), Vec::from_iter(self.synced.ids()));
        let Some(first @ 1..) = self.synced.last_segment_where(|start| start.logged_at < time)? else { return Ok(()) };
        let (first, number) = (line[first], line[first].number);
        let mut drop_all = || {
            if let buried @ 1.. = line.partition_point(|id| id.number < number) {
                disk.rename(&line[buried - 1].name(), &names::tombstone(number - 1))?;
                line.drain(..buried);
            }
            // No tombstone reaches the pieces just before the first segment that stays. A copy would bring one back.
            while line[0] != first {
                folder::if_there(disk.remove(&line[0].copy())).and_then(|()| disk.sync())?;
                disk.remove(&line[0].name())?;
                line.remove(0);
            }
            names::sweep(&*disk)
        };
        let (dropped, (trims, trimmed)) = (drop_all(), self.synced.trims);
        self.synced.trims = (trims + 1, trimmed + self.synced.len() - line.len());
        self.set_line(line);
        self.survey().and(dropped)
    }

    /// Nothing is read until the next [survey](DiskLog::survey).
    pub(crate) fn set_line(&mut self, line: Vec<SegmentId>) {
        self.synced.set_line(line);
        self.knows_its_gaps = false;
    }

    /// Finds the gaps and the branches, and counts the files that are set aside. It deals with any damage that is in the way.
    pub(crate) fn survey(&mut self) -> io::Result<()> {
        // A segment is read again, replaced by its copy, salvaged or left out, each once at most.
        let mut turns = 0..4 * (self.synced.len() + 1);
        while let Err(error) = self.find_gaps() {
            tiertrack_query::ensure_progress(turns.next().is_some())?;
            if self.replace_unreadable(&error)? {
                continue;
            }
            let Some(id) = self.damaged_segment(&error) else { return Err(error) };
            if Damage::of(&error).is_some_and(|damage| damage.fault == Fault::Overlap) {
                let disk = &*self.synced.disk;
                folder::if_there(disk.remove(&id.copy())).and_then(|()| branches::leave(disk, &id.name()))?;
                if !id.is_piece() {
                    folder::mark(disk, &id.gap_marker())?;
                }
                self.set_line(self.synced.ids().filter(|&other| other != id).collect());
            } else if !self.replace_segment(id)? {
                return Err(error);
            }
        }
        // A recovery may have used it.
        self.reserve = self.reserve.take().map(|_| Reserve::find(&*self.synced.disk));
        Ok(())
    }

    pub(crate) fn find_gaps(&mut self) -> io::Result<()> {
        let gaps = self.synced.find_gaps()?;
        // Memory must forget what the disk has, or answers would depend on which of them gave it.
        if gaps.iter().any(|gap| !self.synced.gaps.contains(gap) && self.recent.since(gap.to - 1).is_some()) {
            self.recent = Recent::starting_after(self.synced.end.last_time);
        }
        if *gaps != *self.synced.gaps {
            self.forget_searches();
        }
        (self.synced.gaps, self.knows_its_gaps) = (gaps.into(), true);
        self.damaged_files = u16::try_from(self.synced.damaged_files()?.len()).unwrap_or(u16::MAX);
        self.branches = branches::unoffered(&*self.synced.disk)?;
        Ok(())
    }

    pub(crate) fn damaged_segment(&self, error: &io::Error) -> Option<SegmentId> {
        SegmentId::of(&Damage::of(error)?.file).filter(|&id| self.synced.place_of(id).is_ok())
    }

    /// Ends the last segment early if this is it, so that a checkpoint from memory follows it. Returns the segment after it.
    pub(crate) fn seal(&mut self, id: SegmentId) -> io::Result<SegmentId> {
        if self.synced.ids().next_back() == Some(id) {
            let seed = self.active.as_ref().map_or(self.tip().mark.boot, |active| active.salt);
            with_room(&*self.synced.disk.clone(), id, || self.start_segment(seed))?;
        }
        Ok(self.synced.ids().find(|&other| other > id).expect("it is not the last"))
    }

    /// Returns whether the segment had damage of its own.
    pub(crate) fn recover_segment(&mut self, id: SegmentId) -> io::Result<bool> {
        let replaced = self.replace_segment(id);
        self.survey().and(replaced)
    }

    fn replace_segment(&mut self, id: SegmentId) -> io::Result<bool> {
        let next = self.seal(id)?;
        let Some(saved) = recovery::recover_sealed(&*self.synced.disk, id, next)? else { return Ok(false) };
        let line = self.synced.ids().flat_map(|other| if other == id { saved.clone() } else { vec![other] });
        self.set_line(line.collect());
        Ok(true)
    }
}
