//! A [`Log`] in memory, for tests and the simulator.
//!
//! Each reading is kept with its sensor's reading before it, so an earlier tip is found by undoing batches from the end.

mod own_time_index;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

pub use self::own_time_index::OwnTimeIndex;
use crate::{
    Base, Batch, BatchVisitor, Cut, Facts, Filling, Gap, KeptBatch, Log, Logged, Mark, Rebased, RecordVisitor,
    SensorNo, Sought, Time, Tip, gone,
};

/// Few, so that a crash can come between the branches of one rebase.
const BATCHES_IN_A_BRANCH: usize = 16;

/// A clone stands for a copy of the disk.
#[derive(Clone, Debug)]
pub struct MemoryLog {
    /// The line. The first starts from the empty log, though it may have no batches.
    runs: Vec<Run>,
    by_own_time: OwnTimeIndex,
    branches: BTreeMap<u64, Branch>,
    cuts: Vec<Cut>,
    damaged_files: u16,
    totals: Option<Vec<u8>>,
    note: Option<Vec<u8>>,
    /// How many records replays have shown, in this log and its clones.
    replayed: Arc<AtomicU64>,
}

#[derive(Clone, Debug)]
struct Branch {
    facts_before: Arc<Facts>,
    batches: Vec<Batch>,
    is_offered: bool,
}

/// Consecutive batches: all that the line has from `start` up to the log time `to`.
#[derive(Clone, Debug)]
struct Run {
    start: Tip,
    to: Time,
    /// What a gap just before it would be, but for where that starts.
    behind: Gap,
    batches: Vec<Entry>,
    end: Tip,
}

#[derive(Clone, Debug)]
struct Entry {
    kept: KeptBatch,
    /// The newest reading time in this batch or any before it in its run.
    newest: Time,
}

impl Run {
    fn new(Base { time, tip, .. }: Base, batches: &[Batch]) -> Run {
        let mut run =
            Run { start: tip.clone(), to: time, behind: Gap::up_to(time, &tip), batches: Vec::new(), end: tip };
        batches.iter().for_each(|batch| run.push(batch));
        run
    }

    fn push(&mut self, batch: &Batch) {
        assert!(self.to <= batch.logged_at, "log time fell from {} to {}", self.to, batch.logged_at);
        self.to = batch.logged_at;
        if !batch.is_empty() {
            let earlier = self.batches.last().map_or(-1, |batch| batch.newest);
            let newest = batch.counted().map(|reading| reading.time).fold(earlier, Time::max);
            let kept = KeptBatch::apply(batch, &mut self.end).expect("each sensor's times must rise");
            self.batches.push(Entry { kept, newest });
        }
    }

    fn after(&self, time: Time) -> &[Entry] {
        &self.batches[self.batches.partition_point(|batch| batch.kept.logged_at <= time)..]
    }

    fn tip_at(&self, time: Time) -> Tip {
        let mut tip = self.end.clone();
        self.after(time).iter().rev().for_each(|batch| batch.kept.undo(&mut tip));
        tip
    }

    fn branches_after(&self, time: Time) -> Vec<Branch> {
        let mut tip = self.end.clone();
        let mut branches = Vec::from_iter(self.after(time).chunks(BATCHES_IN_A_BRANCH).rev().map(|entries| {
            entries.iter().rev().for_each(|it| it.kept.undo(&mut tip));
            let batches = entries.iter().map(|it| it.kept.as_written()).collect();
            Branch { facts_before: tip.facts.clone(), batches, is_offered: false }
        }));
        branches.reverse();
        branches
    }

    /// Ends at `time`, and returns the rest.
    fn split_off(&mut self, time: Time) -> Run {
        let (tip, kept) = (self.tip_at(time), self.batches.len() - self.after(time).len());
        let (behind, batches) = (Gap::up_to(time, &tip), self.batches.split_off(kept));
        let (to, end) = (std::mem::replace(&mut self.to, time), std::mem::replace(&mut self.end, tip.clone()));
        Run { start: tip, to, behind, batches, end }
    }
}

impl Default for MemoryLog {
    fn default() -> MemoryLog {
        MemoryLog {
            runs: vec![Run::new(Base::default(), &[])],
            by_own_time: OwnTimeIndex::default(),
            branches: BTreeMap::new(),
            cuts: Vec::new(),
            damaged_files: 0,
            totals: None,
            note: None,
            replayed: Arc::default(),
        }
    }
}

impl MemoryLog {
    pub fn new() -> MemoryLog {
        MemoryLog::default()
    }

    /// Loses the kept batches with `after < logged_at <= to`, as if their file had been set aside. Returns that stretch, which
    /// ends at the last of them, unless there are none.
    pub fn damage(&mut self, after: Time, to: Time) -> Option<Gap> {
        let gap = self.remove(after, to)?;
        self.damaged_files = self.damaged_files.saturating_add(1);
        Some(gap)
    }

    /// The same, as if they had been in the last file at a start. The line is cut there, and the later batches are left behind.
    pub fn damage_at_end(&mut self, after: Time, to: Time) -> Option<Gap> {
        if self.gaps().iter().any(|gap| gap.to >= after) || self.tip_at(after).is_err() {
            return None;
        }
        let (earlier, gap) = (self.gaps().pop(), self.damage(after, to)?);
        let is_open = self.between(gap.to, Time::MAX).next().is_none();
        let offered = self.branches.values().filter(|it| it.is_offered && is_open).filter_map(|it| it.batches.last());
        let to = offered.map(|last| last.logged_at).fold(gap.to, Time::max);
        // If only seals lay between it and an earlier gap, the two are now one.
        let after = earlier.filter(|it| self.gaps().iter().all(|gap| gap.end != it.end)).map_or(after, |it| it.after);
        self.rebase(after, None, &[]).expect("a line can always be cut back");
        self.cuts.push(Cut { after, to, is_open });
        self.cuts.sort_unstable();
        Some(gap)
    }

    /// As if damage had run to the end of the last file, and nothing showed whether it took any batch.
    pub fn cut_at_end(&mut self) {
        let after = self.last_run().to;
        self.cuts.push(Cut { after, to: after, is_open: true });
    }

    pub fn destroy_branches(&mut self) {
        self.branches.clear();
    }

    /// As if its note, and perhaps its totals, had been deleted.
    pub fn without_note(self, or_totals: bool) -> MemoryLog {
        MemoryLog { note: None, totals: self.totals.filter(|_| !or_totals), ..self }
    }

    /// How many records have been read out of it since this was last called.
    pub fn take_replayed(&self) -> u64 {
        self.replayed.swap(0, Relaxed)
    }

    fn remove(&mut self, after: Time, to: Time) -> Option<Gap> {
        let to = self.between(after, to).last()?.logged_at;
        let gap = Gap::up_to(after, &self.tip_at(to).ok()?);
        let (later, _) = (self.split_off(to), self.split_off(after));
        self.runs.extend(later);
        // Only the batches of a run, or its being at either end, give it a place on a disk.
        let (mut place, last) = (0.., self.runs.len() - 1);
        self.runs
            .retain(|run| place.next().is_some_and(|place| place == 0 || place == last) || !run.batches.is_empty());
        self.by_own_time.remove(after, to);
        Some(gap)
    }

    /// Ends the line at `time`, and returns the rest.
    fn split_off(&mut self, time: Time) -> Vec<Run> {
        let mut later = self.runs.split_off(self.runs.partition_point(|run| run.behind.to <= time).max(1));
        later.splice(..0, self.runs.last_mut().filter(|last| time <= last.to).map(|last| last.split_off(time)));
        later
    }

    fn last_run(&self) -> &Run {
        self.runs.last().expect("there is always a run")
    }

    fn between(&self, after: Time, to: Time) -> impl Iterator<Item = &KeptBatch> {
        let batches = self.runs.iter().flat_map(move |run| run.after(after)).map(|batch| &batch.kept);
        batches.take_while(move |batch| batch.logged_at <= to)
    }
}

impl Log for MemoryLog {
    fn append_batch(&mut self, batch: Batch) -> io::Result<()> {
        self.runs.last_mut().expect("there is always a run").push(&batch);
        self.by_own_time.add(&[batch]);
        Ok(())
    }

    fn last_time(&self) -> Option<Time> {
        Some(self.last_run().to).filter(|&time| time >= 0)
    }

    fn tip(&self) -> &Tip {
        &self.last_run().end
    }

    fn tip_at(&self, time: Time) -> io::Result<Tip> {
        for (place, run) in self.runs.iter().enumerate().rev() {
            let tip = (time >= run.behind.to).then(|| run.tip_at(time));
            if let Some(tip) = tip.filter(|tip| !tip.is_of_hole()) {
                return Ok(tip);
            }
            if self.runs[..place].last().is_some_and(|before| before.end.mark != run.behind.end && time > before.to) {
                return Err(gone(time));
            }
        }
        Ok(Tip::default())
    }

    fn replay_all(&self, after: Time, to: Time, visit: &mut RecordVisitor) -> io::Result<()> {
        let _ = self.between(after, to).try_for_each(|batch| {
            self.replayed.fetch_add((batch.readings.len() + batch.others.len()) as u64, Relaxed);
            visit(batch.logged_at, &batch.readings, &batch.others)
        });
        Ok(())
    }

    fn batches(&self, after: Time, to: Time, visit: &mut BatchVisitor) -> io::Result<()> {
        let _ = self.between(after, to).try_for_each(|batch| {
            self.replayed.fetch_add((batch.readings.len() + batch.others.len()) as u64, Relaxed);
            visit(batch.before.0, &batch.as_written())
        });
        Ok(())
    }

    fn before(&self, reading_time: Time) -> Time {
        let first_in = |run: &Run| {
            // A batch's `newest` may be of a reading in a gap.
            let mut rest = run.batches[run.batches.partition_point(|it| it.newest < reading_time)..].iter();
            rest.find(|it| it.kept.as_written().counted().any(|it| it.time >= reading_time)).map(|it| it.kept.logged_at)
        };
        self.runs.iter().find_map(first_in).map(|first| first - 1).or(self.last_time()).unwrap_or(-1)
    }

    fn nearest_kept(&self, sought: Sought) -> io::Result<Option<Logged>> {
        Ok(sought.among(self.by_own_time.of(sought.sensor)))
    }

    fn last_before_end_of(&self, gap: Gap, sensor: SensorNo) -> io::Result<Option<Logged>> {
        Ok(self.runs.iter().find(|run| run.start.mark == gap.end).ok_or_else(|| gone(gap.to))?.start.last_of(sensor))
    }

    fn last_mark_of(&self, boots: &[u64]) -> io::Result<Option<Mark>> {
        let mut marks =
            self.runs.iter().flat_map(|run| run.batches.iter().map(|it| it.kept.before.0).chain([run.end.mark]));
        Ok(marks.rfind(|mark| boots.contains(&mark.boot)))
    }

    fn rebase(&mut self, shared: Time, base: Option<&Base>, batches: &[Batch]) -> io::Result<()> {
        let Rebased { kept, start, leaves_gap, .. } = Rebased::plan(self, shared, base, batches)?;
        self.branches.values_mut().for_each(|it| it.is_offered &= !leaves_gap);
        let left = Vec::from_iter(self.runs.iter().flat_map(|run| run.branches_after(kept.time)));
        let ids = self.branches.last_key_value().map_or(0, |(id, _)| id + 1)..;
        self.branches.extend(ids.zip(left));
        self.split_off(kept.time);
        self.by_own_time.remove(kept.time, Time::MAX);
        self.runs.push(Run::new(start, batches));
        self.by_own_time.add(batches);
        self.totals = base.and_then(|base| base.totals.clone()).or(self.totals.take());
        Ok(())
    }

    fn fill(&mut self, base: &Base, batches: &[Batch]) -> io::Result<bool> {
        let fillings = Filling::plan(self, base, batches)?;
        let is_any = !fillings.is_empty();
        for Filling { gap, start, batches } in fillings {
            let place = self.runs.partition_point(|run| run.behind.end.count < gap.end.count);
            self.runs.insert(place, Run::new(start, batches));
            self.by_own_time.add(batches);
        }
        Ok(is_any)
    }

    fn branches(&self) -> Vec<u64> {
        self.branches.iter().filter(|(_, it)| !it.is_offered).map(|(&id, _)| id).collect()
    }

    fn branch(&self, id: u64) -> io::Result<Vec<Batch>> {
        Ok(self.branches.get(&id).map(|it| it.batches.clone()).unwrap_or_default())
    }

    fn facts_before(&self, branch: u64) -> io::Result<Arc<Facts>> {
        Ok(self.branches.get(&branch).map(|it| it.facts_before.clone()).unwrap_or_default())
    }

    fn mark_offered(&mut self, id: u64) -> io::Result<()> {
        self.branches.entry(id).and_modify(|it| it.is_offered = true);
        Ok(())
    }

    fn offered_times(&self, after: Time) -> io::Result<Vec<Time>> {
        let batches = self.branches.values().filter(|it| it.is_offered).flat_map(|it| &it.batches);
        Ok(batches.map(|batch| batch.logged_at).filter(|&time| time > after).collect())
    }

    fn cuts(&self) -> Vec<Cut> {
        self.cuts.clone()
    }

    fn forget_cuts(&mut self) -> io::Result<()> {
        self.cuts.clear();
        Ok(())
    }

    fn trim(&mut self, time: Time) -> io::Result<()> {
        self.remove(-1, time - 1);
        self.branches.retain(|_, branch| !branch.is_offered || branch.batches.iter().any(|it| it.logged_at >= time));
        Ok(())
    }

    fn save_note(&mut self, note: &[u8]) -> io::Result<()> {
        self.note = Some(note.to_vec());
        Ok(())
    }

    fn note(&self) -> Option<&[u8]> {
        self.note.as_deref()
    }

    fn gaps(&self) -> Vec<Gap> {
        let apart = self.runs.iter().zip(&self.runs[1..]).filter(|(run, next)| run.end.mark != next.behind.end);
        apart.map(|(run, next)| Gap { after: run.to.min(next.behind.to - 1), ..next.behind }).collect()
    }

    fn damaged_files(&self) -> u16 {
        self.damaged_files
    }

    fn save_totals(&mut self, _: Time, totals: &[u8]) -> io::Result<()> {
        self.totals = Some(totals.to_vec());
        Ok(())
    }

    fn totals(&self) -> io::Result<Option<Vec<u8>>> {
        Ok(self.totals.clone())
    }
}
