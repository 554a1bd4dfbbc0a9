//! A [`Log`] in memory, for tests and the simulator.
//!
//! Each reading is kept with its sensor's reading before it, so an earlier tip is found by undoing batches from the end.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use crate::{Gap, Log, Logged, Mark, Reading, Remnant, Replayed, SensorNo, Time, Tip, Visitor, gone};

/// A clone stands for a copy of the disk.
#[derive(Clone, Debug, Default)]
pub struct MemoryLog {
    batches: Vec<Batch>,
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
struct Batch {
    logged_at: Time,
    mark_before: Mark,
    /// The newest reading time in this batch or any before it.
    newest: Time,
    readings: Arc<[Replayed]>,
}

impl MemoryLog {
    pub fn new() -> MemoryLog {
        MemoryLog::default()
    }

    /// Loses the kept batches with `after < logged_at <= to`, as if their file had been set aside. Returns the gap, which
    /// ends at the last of them, unless there are none.
    pub fn damage(&mut self, after: Time, to: Time) -> Option<Gap> {
        let last = self.after(after).iter().rfind(|batch| batch.logged_at <= to && self.is_sound(batch))?;
        let gap = Gap { after, to: last.logged_at, newest: last.newest };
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
        let boots = Vec::from_iter(later.iter().skip(1).map(|it| it.mark_before.boot).chain([self.tip.mark.boot]));
        (self.tip, self.last_time) = (tip, None);
        for (batch, boot) in later.iter().zip(boots).filter(|(batch, _)| batch.logged_at > gap.to) {
            let readings = Vec::from_iter(batch.readings.iter().map(|it| it.reading));
            self.append(batch.logged_at, boot, &readings).ok()?;
        }
        self.last_time = last_time;
        Some(gap)
    }

    fn is_sound(&self, batch: &Batch) -> bool {
        !self.damaged.iter().any(|gap| gap.holds(batch.logged_at))
    }

    fn after(&self, time: Time) -> &[Batch] {
        &self.batches[self.batches.partition_point(|batch| batch.logged_at <= time)..]
    }

    /// The kept batches that may hold a reading of `reading_time` or later.
    fn reaching(&self, reading_time: Time) -> &[Batch] {
        &self.batches[self.batches.partition_point(|batch| batch.newest < reading_time)..]
    }
}

impl Log for MemoryLog {
    fn append(&mut self, logged_at: Time, boot: u64, readings: &[Reading]) -> io::Result<()> {
        assert!(self.last_time <= Some(logged_at), "log time fell from {:?} to {logged_at}", self.last_time);
        self.last_time = Some(logged_at);
        let times = readings.iter().map(|reading| reading.time);
        let Some(newest) = times.max() else { return Ok(()) };
        let newest = self.batches.last().map_or(newest, |batch| batch.newest.max(newest));
        let last = &mut self.tip.last;
        let replayed = readings.iter().map(|&reading| {
            let sensor = usize::from(reading.sensor);
            last.resize(last.len().max(sensor + 1), None);
            let previous = last[sensor].replace(Logged { logged_at, time: reading.time, value: reading.value });
            assert!(previous.is_none_or(|previous| previous.time < reading.time), "sensor {sensor}'s times must rise");
            Replayed { reading, previous }
        });
        self.batches.push(Batch { logged_at, mark_before: self.tip.mark, newest, readings: replayed.collect() });
        self.tip.mark = Mark { count: self.tip.mark.count + readings.len() as u64, boot };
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
        for batch in self.after(time).iter().rev() {
            tip.mark = batch.mark_before;
            for replayed in batch.readings.iter().rev() {
                tip.last[usize::from(replayed.reading.sensor)] = replayed.previous;
            }
        }
        while tip.last.pop_if(|last| last.is_none()).is_some() {}
        Ok(tip)
    }

    fn replay(&self, after: Time, to: Time, visit: &mut Visitor) -> io::Result<()> {
        let batches = self.after(after).iter().take_while(|batch| batch.logged_at <= to);
        let _ =
            batches.filter(|batch| self.is_sound(batch)).try_for_each(|batch| visit(batch.logged_at, &batch.readings));
        Ok(())
    }

    fn before(&self, reading_time: Time) -> Time {
        self.reaching(reading_time).first().map(|batch| batch.logged_at).or(self.last_time).unwrap_or(0) - 1
    }

    fn contains(&self, reading: Reading) -> io::Result<bool> {
        let batches = self.reaching(reading.time).iter().filter(|batch| self.is_sound(batch));
        let mut readings = batches.flat_map(|batch| batch.readings.iter());
        let first = readings.find(|kept| kept.reading.sensor == reading.sensor && kept.reading.time >= reading.time);
        Ok(first.is_some_and(|kept| kept.reading == reading))
    }

    fn trim(&mut self, time: Time) -> io::Result<()> {
        let old = self.batches.partition_point(|batch| batch.logged_at < time);
        if let Some(last) = self.batches.drain(..old).next_back() {
            self.trimmed = Some(Gap { after: -1, to: last.logged_at, newest: last.newest });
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
