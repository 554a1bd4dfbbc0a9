//! Rewrites an earlier release's log as just what counted, so that nothing else is needed to read it.
//!
//! ```text
//! old  │ first era │ in doubt │ second era, less what did not count │
//! new  │ first era │ hole │ break │ second era, with voids in their places │     and a branch of all that did not count
//! ```
//!
//! The depot cannot know which cursor the root has, so every one of the last era must keep its place. A reading that did not count
//! therefore leaves a [`Record::Void`], and each mark is [`new_mark`] of the old. The branch is offered to intake, which counts a
//! reading only if it cannot be in a hole, and otherwise keeps it as pending.

use std::io;
use std::ops::ControlFlow;

use tiertrack_query::{
    Base, Batch, Doubt, Gap, Log, Logged, MAX_BATCH, Mark, Reading, Record, SensorNo, Time, is_gone,
};

use super::eras::{Era, Eras, new_mark};

/// Whether some reading of the log, or of one of its gaps, does not simply count where it is.
pub fn is_needed(log: &dyn Log, eras: &Eras) -> io::Result<bool> {
    let mut has_lost_readings = false;
    for &(from, to) in &eras.lost {
        has_lost_readings |= log.gaps().iter().any(|gap| (0..to).contains(&gap.after) && from <= gap.to);
        has_lost_readings |= log.gaps().iter().any(|gap| (from..=to).contains(&gap.to));
        log.replay(from - 1, to, &mut |_, _| {
            has_lost_readings = true;
            ControlFlow::Break(())
        })?;
    }
    Ok(eras.all.len() > 1 || has_lost_readings)
}

pub struct Rewriting<'a> {
    pub old: &'a dyn Log,
    pub new: &'a mut dyn Log,
    pub eras: &'a Eras,
    /// By sensor, its last reading that had counted when the totals were saved.
    pub saved_lasts: &'a dyn Fn(SensorNo) -> Option<Logged>,
}

impl Rewriting<'_> {
    pub fn run(mut self) -> io::Result<()> {
        for (place, era) in self.eras.all.iter().enumerate() {
            let end = self.eras.all.get(place + 1).map_or(Time::MAX, |next| next.floor.logged_at - 1);
            // An era that was all on other disks is part of the next one's hole.
            if place > 0 && (era.to <= era.after || end <= era.floor.logged_at) {
                self.copy_counted_elsewhere(era)?;
                continue;
            }
            if place > 0 {
                self.copy_counted_elsewhere(era)?;
                self.begin(era, end == Time::MAX)?;
            }
            let mut after = era.after;
            for gap in self.old.gaps().into_iter().filter(|gap| era.after < gap.to && gap.to <= era.to) {
                self.copy(era, (after, gap.after), end)?;
                self.cross(era, gap, end)?;
                after = gap.to;
            }
            self.copy(era, (after, era.to), end)?;
        }
        let sealed = self.old.last_time().unwrap_or(-1).max(self.eras.last().sealed()).max(self.last_time());
        self.new.append(sealed.max(0), self.new.tip().mark.boot, &[])?;
        self.set_aside_the_rest(sealed)
    }

    fn last_time(&self) -> Time {
        self.new.last_time().unwrap_or(-1)
    }

    /// Nothing says when the other disk logged them, so they go just before its hole.
    fn copy_counted_elsewhere(&mut self, era: &Era) -> io::Result<()> {
        let Some(times) = era.elsewhere() else { return Ok(()) };
        let (logged_at, boot) = (self.last_time().max(era.floor.logged_at - 1), new_mark(self.new.tip().mark, 0).boot);
        each_batch(self.old, times, |batch| {
            let is_newest = |it: &Reading| self.new.tip().last_of(it.sensor).is_none_or(|last| last.time < it.time);
            let readings = batch.readings.iter().copied().filter(|it| era.counted_elsewhere(*it) && is_newest(it));
            self.new.append_batch(Batch::of_readings(logged_at, boot, readings.collect()))
        })
    }

    /// Writes the hole and the break. Only in the last era do marks have to be those that the root has.
    fn begin(&mut self, era: &Era, is_last: bool) -> io::Result<()> {
        let start = match self.old.tip_at(era.after) {
            _ if era.after < 0 => Mark::default(),
            // The gap that it began in comes next.
            Err(error) if is_gone(&error) => Mark::default(),
            tip => tip?.mark,
        };
        let (Mark { count, boot }, floor) = (new_mark(start, era.floor.logged_at), era.floor);
        let count = if is_last { count - 1 } else { self.new.tip().mark.count + 1 };
        let others = vec![Record::Break { newest: floor.time }];
        let batch = Batch { logged_at: floor.logged_at + 1, boot, readings: Vec::new(), others };
        let hole = Base::of_hole(Mark { count, boot }, floor.logged_at, floor.time);
        self.new.rebase(self.last_time().min(floor.logged_at - 1), Some(&hole), &[batch])
    }

    /// The log time in the new log for one in the old. What does not count may have none of its own.
    fn place(&self, era: &Era, logged_at: Time, end: Time) -> Time {
        era.counted_at(logged_at).min(end).max(self.last_time())
    }

    fn copy(&mut self, era: &Era, times: (Time, Time), end: Time) -> io::Result<()> {
        each_batch(self.old, times, |batch| {
            let counts = |it: &Reading| self.eras.counts_at(era, batch.logged_at, *it).is_some();
            let readings = Vec::from_iter(batch.readings.iter().copied().filter(counts));
            let boot = new_mark(Mark { count: 0, boot: batch.boot }, era.floor.logged_at).boot;
            let others = vec![Record::Void; batch.len() - readings.len()];
            self.new.append_batch(Batch { logged_at: self.place(era, batch.logged_at, end), boot, readings, others })
        })
    }

    /// A gap that was listed as lost becomes voids, so that nothing waits for it. Any other stays a gap.
    fn cross(&mut self, era: &Era, gap: Gap, end: Time) -> io::Result<()> {
        let before = if gap.after < era.after.max(0) { 0 } else { self.old.tip_at(gap.after)?.mark.count };
        let (length, boot) = (gap.end.count - before, new_mark(gap.end, era.floor.logged_at).boot);
        let (from, to) = (era.counted_at(gap.after + 1), self.place(era, gap.to, end));
        if gap.after >= era.after && self.eras.is_lost(from, to) {
            for first in (0..length).step_by(MAX_BATCH) {
                let others = vec![Record::Void; MAX_BATCH.min((length - first) as usize)];
                self.new.append_batch(Batch { logged_at: to, boot, readings: Vec::new(), others })?;
            }
            return Ok(());
        }
        let (kept_to, mut tip) = (self.last_time(), self.new.tip().clone());
        let time = to.max(kept_to + 1);
        let lasts = self.old.tip_at(gap.to)?.last;
        tip.last.resize(tip.last.len().max(lasts.len()), None);
        for ((sensor, last), old) in (0..=SensorNo::MAX).zip(&mut tip.last).zip(lasts) {
            let counted = |it: Logged| {
                let logged_at =
                    self.eras.counts_at(era, it.logged_at, Reading { sensor, time: it.time, value: it.value })?;
                Some(Logged { logged_at, ..it })
            };
            let found = old.and_then(counted).or((self.saved_lasts)(sensor));
            *last = found.filter(|it| (kept_to..=time).contains(&it.logged_at)).or(*last);
        }
        while tip.last.pop_if(|last| last.is_none()).is_some() {}
        tip.mark = Mark { count: tip.mark.count + length, boot };
        if tip.last_logged_at() < Some(time) {
            std::sync::Arc::make_mut(&mut tip.facts).apply(time, &Record::Void);
        }
        // Cursors before the gap must keep their places.
        let sealed = kept_to.max(from.min(time) - 1);
        if sealed > kept_to && kept_to >= 0 {
            self.new.append(sealed, boot, &[])?;
        }
        self.new.rebase(sealed, Some(&Base { time, tip, totals: None }), &[])
    }

    /// Makes a branch of the readings that are not known to have counted.
    fn set_aside_the_rest(&mut self, sealed: Time) -> io::Result<()> {
        let end = self.new.tip().mark;
        each_batch(self.old, (-1, Time::MAX), |batch| {
            let rest = batch.readings.iter().filter(|it| self.eras.is_in_doubt(batch.logged_at, **it));
            let others = Vec::from_iter(rest.map(|&reading| Record::Pending { reading, doubt: Doubt::Hole }));
            // One log time cannot span segments, and these records are larger than readings.
            others.chunks(MAX_BATCH / 8).try_for_each(|others| {
                let logged_at = sealed + 1 + (self.new.tip().mark.count - end.count) as Time / (MAX_BATCH / 8) as Time;
                self.new.append_batch(Batch {
                    logged_at,
                    boot: !end.boot,
                    readings: Vec::new(),
                    others: others.to_vec(),
                })
            })
        })?;
        if self.new.tip().mark == end { Ok(()) } else { self.new.rebase(sealed, None, &[]) }
    }
}

/// Those with `after < logged_at <= to`.
fn each_batch(
    log: &dyn Log,
    (after, to): (Time, Time),
    mut take: impl FnMut(&Batch) -> io::Result<()>,
) -> io::Result<()> {
    let mut outcome = Ok(());
    log.batches(after, to.max(after), &mut |_, batch| {
        outcome = take(batch);
        if outcome.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    outcome
}
