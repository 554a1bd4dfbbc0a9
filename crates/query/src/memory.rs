//! A [`Log`] in memory, for tests and the simulator.
//!
//! Each reading is kept with its sensor's reading before it, so an earlier tip is found by undoing batches from the end.

use std::collections::BTreeMap;
use std::io;

use crate::{Batch, BatchVisitor, Gap, KeptBatch, Log, Reading, Remnant, SensorNo, Time, Tip, Visitor, gone};

/// A clone stands for a copy of the disk.
#[derive(Clone, Debug, Default)]
pub struct MemoryLog {
    batches: Vec<Entry>,
    tip: Tip,
    last_time: Option<Time>,
    trimmed: Option<Gap>,
    /// Their batches stay in `batches`, to give later tips as a checkpoint would, but are never shown.
    damaged: Vec<Gap>,
    totals: Option<Vec<u8>>,
    note: Option<Vec<u8>>,
    remnants: BTreeMap<SensorNo, Remnant>,
}

#[derive(Clone, Debug)]
struct Entry {
    kept: KeptBatch,
    /// The newest reading time in this batch or any before it.
    newest: Time,
}

impl MemoryLog {
    pub fn new() -> MemoryLog {
        MemoryLog::default()
    }

    /// Loses the kept batches with `after < logged_at <= to`, as if their file had been set aside. Returns the gap, which
    /// ends at the last of them, unless there are none.
    pub fn damage(&mut self, after: Time, to: Time) -> Option<Gap> {
        let last = self.after(after).iter().rfind(|batch| batch.kept.logged_at <= to && self.is_sound(batch))?;
        let gap = Gap { after, to: last.kept.logged_at, newest: last.newest };
        self.damaged.push(gap);
        Some(gap)
    }

    /// The same, as if they had been in the last file: the log then goes on as if it had never had them.
    pub fn damage_at_end(&mut self, after: Time, to: Time) -> Option<Gap> {
        let (tip, last_time) = (self.tip_at(after).ok()?, self.last_time);
        if self.damaged.iter().any(|gap| gap.to > after) {
            return None;
        }
        let gap = self.damage(after, to)?;
        let later = self.batches.split_off(self.batches.len() - self.after(after).len());
        (self.tip, self.last_time) = (tip, None);
        for batch in later.iter().filter(|batch| batch.kept.logged_at > gap.to) {
            self.append_batch(batch.kept.as_written()).ok()?;
        }
        self.last_time = last_time;
        Some(gap)
    }

    /// As if its note, and perhaps its totals, had been deleted.
    pub fn without_note(self, or_totals: bool) -> MemoryLog {
        MemoryLog { note: None, totals: self.totals.filter(|_| !or_totals), ..self }
    }

    fn is_sound(&self, batch: &Entry) -> bool {
        !self.damaged.iter().any(|gap| gap.holds(batch.kept.logged_at))
    }

    fn after(&self, time: Time) -> &[Entry] {
        &self.batches[self.batches.partition_point(|batch| batch.kept.logged_at <= time)..]
    }

    fn between(&self, after: Time, to: Time) -> impl Iterator<Item = &KeptBatch> {
        let batches = self.after(after).iter().take_while(move |batch| batch.kept.logged_at <= to);
        batches.filter(|batch| self.is_sound(batch)).map(|batch| &batch.kept)
    }

    /// The kept batches that may hold a reading of `reading_time` or later.
    fn reaching(&self, reading_time: Time) -> &[Entry] {
        &self.batches[self.batches.partition_point(|batch| batch.newest < reading_time)..]
    }
}

impl Log for MemoryLog {
    fn append_batch(&mut self, batch: Batch) -> io::Result<()> {
        let logged_at = batch.logged_at;
        assert!(self.last_time <= Some(logged_at), "log time fell from {:?} to {logged_at}", self.last_time);
        self.last_time = Some(logged_at);
        if !batch.is_empty() {
            let earlier = self.batches.last().map_or(-1, |batch| batch.newest);
            let newest = batch.readings.iter().map(|reading| reading.time).fold(earlier, Time::max);
            let kept = KeptBatch::apply(&batch, &mut self.tip).expect("each sensor's times must rise");
            self.batches.push(Entry { kept, newest });
        }
        Ok(())
    }

    fn last_time(&self) -> Option<Time> {
        self.last_time
    }

    fn tip(&self) -> &Tip {
        &self.tip
    }

    fn tip_at(&self, time: Time) -> io::Result<Tip> {
        let is_trimmed = self.trimmed.is_some_and(|gap| time < gap.to);
        if is_trimmed || self.damaged.iter().any(|gap| gap.after < time && time < gap.to) {
            return Err(gone(time));
        }
        let mut tip = self.tip.clone();
        self.after(time).iter().rev().for_each(|batch| batch.kept.undo(&mut tip));
        Ok(tip)
    }

    fn replay(&self, after: Time, to: Time, visit: &mut Visitor) -> io::Result<()> {
        let mut batches = self.between(after, to).filter(|batch| !batch.readings.is_empty());
        let _ = batches.try_for_each(|batch| visit(batch.logged_at, &batch.readings));
        Ok(())
    }

    fn batches(&self, after: Time, to: Time, visit: &mut BatchVisitor) -> io::Result<()> {
        let _ = self.between(after, to).try_for_each(|batch| visit(batch.before.0, &batch.as_written()));
        Ok(())
    }

    fn before(&self, reading_time: Time) -> Time {
        self.reaching(reading_time).first().map(|batch| batch.kept.logged_at).or(self.last_time).unwrap_or(0) - 1
    }

    fn contains(&self, reading: Reading) -> io::Result<bool> {
        let batches = self.reaching(reading.time).iter().filter(|batch| self.is_sound(batch));
        let mut readings = batches.flat_map(|batch| batch.kept.readings.iter());
        let first = readings.find(|kept| kept.reading.sensor == reading.sensor && kept.reading.time >= reading.time);
        Ok(first.is_some_and(|kept| kept.reading == reading))
    }

    fn trim(&mut self, time: Time) -> io::Result<()> {
        let old = self.batches.partition_point(|batch| batch.kept.logged_at < time);
        if let Some(last) = self.batches.drain(..old).next_back() {
            self.trimmed = Some(Gap { after: -1, to: last.kept.logged_at, newest: last.newest });
        }
        Ok(())
    }

    fn save_remnant(&mut self, sensor: SensorNo, remnant: &Remnant) -> io::Result<()> {
        self.remnants.insert(sensor, remnant.clone());
        Ok(())
    }

    fn remnant(&self, sensor: SensorNo) -> io::Result<Option<Remnant>> {
        Ok(self.remnants.get(&sensor).cloned())
    }

    fn save_note(&mut self, note: &[u8]) -> io::Result<()> {
        self.note = Some(note.to_vec());
        Ok(())
    }

    fn note(&self) -> Option<&[u8]> {
        self.note.as_deref()
    }

    fn gaps(&self) -> Vec<Gap> {
        let mut gaps: Vec<Gap> = self.trimmed.iter().chain(&self.damaged).copied().collect();
        gaps.sort_unstable();
        gaps
    }

    fn damaged_files(&self) -> u16 {
        u16::try_from(self.damaged.len()).unwrap_or(u16::MAX)
    }

    fn save_totals(&mut self, _: Time, totals: &[u8]) -> io::Result<()> {
        self.totals = Some(totals.to_vec());
        Ok(())
    }

    fn totals(&self) -> Option<Vec<u8>> {
        self.totals.clone()
    }
}
