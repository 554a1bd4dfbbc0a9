//! A depot's log on a disk that can fill up, or lose power in the middle of a write.

use std::io;

use tiertrack_query::{
    Base, Batch, BatchVisitor, Cut, Gap, Log, Logged, Mark, MemoryLog, Reading, RecordVisitor, Remnant, SensorNo,
    Sought, Time, Tip,
};

#[derive(Clone, Debug, Default)]
pub struct Disk {
    log: MemoryLog,
    pub full: bool,
    pub is_nearly_full: bool,
    /// It has no room for a remnant, whatever else fits.
    pub refuses_remnants: bool,
    /// The same for a seal.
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
    /// A batch that reached the disk, but whose sender was never told.
    pub unacknowledged: Option<(Time, Vec<Reading>)>,
    pub trimmed: bool,
    /// The log time of its saved totals.
    pub saved_to: Option<Time>,
    /// Damage has taken the end of its log. The stretch for that ends with the next write, whose log time is then noted.
    pub has_open_cut: bool,
    pub cut_ended_at: Option<Time>,
    /// Damaged files that are not its own, as when a backup is copied over a damaged folder. Negative if its own have been removed.
    pub stray_files: i16,
    /// Of each record that is not a reading: its log time, its mark, and the boot of the last reading before it.
    others: Vec<(Time, Mark, u64)>,
}

impl Disk {
    /// A backup, on a disk that has nothing wrong with it.
    pub fn copy(&self) -> Disk {
        Disk {
            log: self.log.clone(),
            trimmed: self.trimmed,
            saved_to: self.saved_to,
            others: self.others.clone(),
            ..Disk::default()
        }
    }

    pub fn copy_without_note(&self, or_totals: bool) -> Disk {
        Disk { log: self.log.clone().without_note(or_totals), ..self.copy() }
    }

    pub fn damage(&mut self, after: Time, to: Time) -> Option<Gap> {
        self.log.damage(after, to)
    }

    #[cfg(test)]
    pub fn damage_at_end(&mut self, after: Time, to: Time) -> Option<Gap> {
        let before = self.log.tip().mark.count;
        let gap = self.log.damage_at_end(after, to)?;
        self.others.retain(|it| !gap.holds(it.0));
        let later = self.others.iter_mut().filter(|it| it.0 > gap.to);
        later.for_each(|it| it.1.count -= before - self.log.tip().mark.count);
        Some(gap)
    }

    /// What one of its marks would be if the log had only its readings, which are all that the truth follows.
    pub fn of_readings(&self, mark: Mark) -> Mark {
        let others = &self.others[..self.others.partition_point(|it| it.1.count <= mark.count)];
        let boot = others.last().filter(|last| last.1 == mark).map_or(mark.boot, |last| last.2);
        Mark { count: mark.count - others.len() as u64, boot }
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
        let (logged_at, readings) = (batch.logged_at, &batch.readings);
        if self.refuses_seals && batch.is_empty() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.write(|disk| {
            disk.unacknowledged = (disk.failed && !readings.is_empty()).then(|| (logged_at, readings.to_vec()));
            disk.cut_ended_at = std::mem::take(&mut disk.has_open_cut).then_some(logged_at).or(disk.cut_ended_at);
            let last = disk.log.tip().mark.after(&batch.part(0, readings.len()));
            let boot = disk.of_readings(last).boot;
            let marks =
                (1..=batch.others.len() as u64).map(|place| Mark { count: last.count + place, boot: batch.boot });
            disk.others.extend(marks.map(|mark| (logged_at, mark, boot)));
            disk.log.append_batch(batch.clone())
        })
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

    fn save_remnant(&mut self, sensor: SensorNo, remnant: &Remnant) -> io::Result<()> {
        if self.refuses_remnants {
            self.is_reserve_released = false;
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.write(|disk| disk.log.save_remnant(sensor, remnant))
    }

    fn remnant(&self, sensor: SensorNo) -> io::Result<Option<Remnant>> {
        self.log.remnant(sensor)
    }

    fn release_reserve(&mut self) -> bool {
        self.is_reserve_released = self.has_reserve && !self.failed;
        self.is_reserve_released
    }

    fn trim(&mut self, time: Time) -> io::Result<()> {
        self.check_power()?;
        self.log.trim(time)?;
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
        self.log.tip_at(time)
    }

    fn replay_all(&self, after: Time, to: Time, visit: &mut RecordVisitor) -> io::Result<()> {
        self.log.replay_all(after, to, visit)
    }

    fn nearest_kept(&self, sought: Sought) -> io::Result<Option<Logged>> {
        self.log.nearest_kept(sought)
    }

    fn last_before_end_of(&self, gap: Gap, sensor: SensorNo) -> io::Result<Option<Logged>> {
        self.log.last_before_end_of(gap, sensor)
    }

    fn last_mark_of(&self, boots: &[u64]) -> io::Result<Option<Mark>> {
        self.log.last_mark_of(boots)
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
        self.log.branch(id)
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
        self.log.batches(after, to, visit)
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

    fn has_open_cut(&self) -> bool {
        self.has_open_cut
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

    fn totals(&self) -> Option<Vec<u8>> {
        self.log.totals()
    }
}
