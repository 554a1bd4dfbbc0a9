//! A depot's log on a disk that can fill up, fail to read, or lose power in the middle of a write.

use std::cell::Cell;
use std::io;
use std::ops::Range;

use tiertrack_query::{
    Base, Batch, BatchVisitor, Cut, Gap, Log, Logged, Mark, MemoryLog, RecordVisitor, SensorNo, Sought, Time, Tip,
};

#[derive(Clone, Debug, Default)]
pub struct Disk {
    log: MemoryLog,
    pub full: bool,
    pub side_files: super::staff::Files,
    /// It is no longer full once something has been trimmed. Otherwise something else takes that room.
    pub is_freed_by_trimming: bool,
    pub is_nearly_full: bool,
    /// It has no room for a seal, whatever else fits.
    pub refuses_seals: bool,
    /// For want of room it has refused its last note, or the first seal of an empty log.
    pub has_refused: bool,
    /// Whether it keeps room in reserve, and whether the next write may use that.
    pub has_reserve: bool,
    is_reserve_released: bool,
    /// The power fails in the next write, after it is durable if this is true.
    pub fails_in_write: Option<bool>,
    /// So many writes work before it is full, or the power fails.
    pub spared_writes: usize,
    /// The power has failed, so the process must be killed and what it last did thrown away.
    pub failed: bool,
    pub trimmed: bool,
    /// The log time of its saved totals.
    pub saved_to: Option<Time>,
    /// Damaged files that are not its own, as when a backup is copied over a damaged folder. Negative if its own have been removed.
    pub stray_files: i16,
    /// The reads that its process has made in its steps, and which of them fail. The judges' reads never do.
    pub reads: Cell<usize>,
    pub failing_reads: Range<usize>,
    pub is_in_step: bool,
}

impl Disk {
    /// A backup, on a disk that has nothing wrong with it.
    pub fn copy(&self) -> Disk {
        Disk {
            log: self.log.clone(),
            trimmed: self.trimmed,
            saved_to: self.saved_to,
            side_files: self.side_files.clone(),
            ..Disk::default()
        }
    }

    pub fn copy_without_note(&self, or_totals: bool) -> Disk {
        Disk { log: self.log.clone().without_note(or_totals), ..self.copy() }
    }

    pub fn damage(&mut self, after: Time, to: Time) -> Option<Gap> {
        self.log.damage(after, to)
    }

    pub fn damage_at_end(&mut self, after: Time, to: Time) -> Option<Gap> {
        self.log.damage_at_end(after, to)
    }

    pub fn cut_at_end(&mut self) {
        self.log.cut_at_end();
    }

    #[cfg(test)]
    pub fn destroy_branches(&mut self) {
        self.log.destroy_branches();
    }

    fn read(&self) -> io::Result<&MemoryLog> {
        let fails = self.is_in_step && self.failing_reads.contains(&self.reads.replace(self.reads.get() + 1));
        if fails { Err(io::Error::other("the disk failed to read")) } else { Ok(&self.log) }
    }

    fn write(&mut self, write: impl FnOnce(&mut Disk) -> io::Result<()>) -> io::Result<()> {
        self.check_power()?;
        if self.spared_writes > 0 {
            self.spared_writes -= 1;
            return write(self);
        }
        if self.full && !std::mem::take(&mut self.is_reserve_released) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let Some(durable) = self.fails_in_write.take() else { return write(self) };
        self.failed = true;
        if durable {
            write(self)?;
        }
        self.check_power()
    }

    /// The process runs to the end of its step, but nothing that it does after the power has failed reaches the disk.
    fn check_power(&self) -> io::Result<()> {
        if self.failed { Err(io::Error::other("the power failed")) } else { Ok(()) }
    }
}

impl Log for Disk {
    fn append_batch(&mut self, batch: Batch) -> io::Result<()> {
        if self.refuses_seals && batch.is_empty() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.write(|disk| disk.log.append_batch(batch))
    }

    fn save_note(&mut self, note: &[u8]) -> io::Result<()> {
        let outcome = self.write(|disk| disk.log.save_note(note));
        self.has_refused = outcome.is_err();
        outcome
    }

    fn seal_without_room(&mut self, time: Time) -> io::Result<()> {
        self.is_reserve_released = self.log.last_time().is_some();
        self.has_refused |= !self.is_reserve_released;
        let outcome = self.append(time, 0, &[]);
        self.is_reserve_released = false;
        outcome
    }

    fn is_short_of_room(&self) -> bool {
        self.is_nearly_full
    }

    fn release_reserve(&mut self) -> bool {
        self.is_reserve_released = self.has_reserve && !self.failed;
        self.is_reserve_released
    }

    fn trim(&mut self, time: Time) -> io::Result<()> {
        self.check_power()?;
        let gaps = self.log.gaps();
        self.log.trim(time)?;
        self.full &= !self.is_freed_by_trimming || self.log.gaps() == gaps;
        self.trimmed = self.log.tip_at(0).is_err();
        Ok(())
    }

    fn last_time(&self) -> Option<Time> {
        self.log.last_time()
    }

    fn tip(&self) -> &Tip {
        self.log.tip()
    }

    fn tip_at(&self, time: Time) -> io::Result<Tip> {
        self.read()?.tip_at(time)
    }

    fn replay_all(&self, after: Time, to: Time, visit: &mut RecordVisitor) -> io::Result<()> {
        self.read()?.replay_all(after, to, visit)
    }

    fn nearest_kept(&self, sought: Sought) -> io::Result<Option<Logged>> {
        self.read()?.nearest_kept(sought)
    }

    fn last_before_end_of(&self, gap: Gap, sensor: SensorNo) -> io::Result<Option<Logged>> {
        self.read()?.last_before_end_of(gap, sensor)
    }

    fn last_mark_of(&self, boots: &[u64]) -> io::Result<Option<Mark>> {
        self.read()?.last_mark_of(boots)
    }

    fn rebase(&mut self, shared: Time, base: Option<&Base>, batches: &[Batch]) -> io::Result<()> {
        self.write(|disk| disk.log.rebase(shared, base, batches))
    }

    fn fill(&mut self, base: &Base, batches: &[Batch]) -> io::Result<bool> {
        let mut has_filled = false;
        self.write(|disk| disk.log.fill(base, batches).map(|it| has_filled = it)).map(|()| has_filled)
    }

    fn branches(&self) -> Vec<u64> {
        self.log.branches()
    }

    fn branch(&self, id: u64) -> io::Result<Vec<Batch>> {
        self.read()?.branch(id)
    }

    fn facts_before(&self, branch: u64) -> io::Result<std::sync::Arc<tiertrack_query::Facts>> {
        self.read()?.facts_before(branch)
    }

    fn offered_times(&self, after: Time) -> io::Result<Vec<Time>> {
        self.read()?.offered_times(after)
    }

    fn mark_offered(&mut self, id: u64) -> io::Result<()> {
        self.check_power().and_then(|()| self.log.mark_offered(id))
    }

    fn cuts(&self) -> Vec<Cut> {
        self.log.cuts()
    }

    fn forget_cuts(&mut self) -> io::Result<()> {
        self.check_power().and_then(|()| self.log.forget_cuts())
    }

    fn batches(&self, after: Time, to: Time, visit: &mut BatchVisitor) -> io::Result<()> {
        self.read()?.batches(after, to, visit)
    }

    fn before(&self, reading_time: Time) -> Time {
        self.log.before(reading_time)
    }

    fn note(&self) -> Option<&[u8]> {
        self.log.note()
    }

    fn gaps(&self) -> Vec<Gap> {
        self.log.gaps()
    }

    fn damaged_files(&self) -> u16 {
        self.log.damaged_files().saturating_add_signed(self.stray_files)
    }

    fn save_totals(&mut self, time: Time, totals: &[u8]) -> io::Result<()> {
        self.check_power()?;
        if self.full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.saved_to = Some(time);
        self.log.save_totals(time, totals)
    }

    fn totals(&self) -> io::Result<Option<Vec<u8>>> {
        self.read()?.totals()
    }
}
