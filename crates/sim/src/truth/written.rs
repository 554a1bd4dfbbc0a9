//! Every record that any of one depot's disks has had, by its mark. They make a tree, since each boot goes on from one record.

use std::ops::ControlFlow;

use anyhow::{Context, Result, ensure};
use foldhash::{HashMap, HashSet};
use tiertrack_query::{Batch, Log, Mark, Reading, Record, Time, Version};

use crate::clock::{EPOCH, Instant};

#[derive(Clone, Debug)]
pub struct Line {
    pub record: Result<Reading, Record>,
    pub logged_at: Time,
    /// When it was first written with that log time.
    pub at: Instant,
    /// The last version of the fleet that its log had heard of.
    pub fleet: Version,
    /// Which wrote it: the depot's own is 0, and a clone has its disk's number.
    pub machine: usize,
    /// The plan has given the depot a disk without it, or has damaged it.
    pub was_taken_away: bool,
}

impl Line {
    /// Whether in order, late or pending.
    pub fn reading(&self) -> Option<Reading> {
        match self.record {
            Ok(reading) | Err(Record::Late { reading, .. } | Record::Pending { reading, .. }) => Some(reading),
            Err(_) => None,
        }
    }

    /// Whether its log time is further behind than a clock that is called true can be.
    pub fn was_dated_slow(&self) -> bool {
        self.logged_at < EPOCH + self.at - 1000
    }

    pub fn is_pending(&self) -> bool {
        matches!(self.record, Err(Record::Pending { .. }))
    }
}

#[derive(Clone)]
struct Boot {
    parent: Mark,
    lines: Vec<Line>,
}

#[derive(Clone, Default)]
pub struct Written {
    boots: HashMap<u64, Boot>,
    /// By a reading's log time and own time.
    first_at: HashMap<(Time, Time), Instant>,
}

/// A log's batches after a log time, each with the mark before it.
fn batches(log: &dyn Log, after: Time) -> Result<Vec<(Mark, Batch)>> {
    let mut all = Vec::new();
    log.batches(after, Time::MAX, &mut |parent, batch| {
        all.push((parent, batch.clone()));
        ControlFlow::Continue(())
    })?;
    Ok(all)
}

fn marks(parent: Mark, batch: &Batch) -> impl Iterator<Item = Mark> + use<> {
    let boot = batch.boot;
    (parent.count + 1..=parent.count + batch.len() as u64).map(move |count| Mark { count, boot })
}

impl Written {
    pub fn get(&self, mark: Mark) -> Option<&Line> {
        let boot = self.boots.get(&mark.boot)?;
        boot.lines.get(mark.count.checked_sub(boot.parent.count + 1)? as usize)
    }

    /// In no order.
    pub fn lines(&self) -> impl Iterator<Item = &Line> {
        self.all().map(|it| it.1)
    }

    pub fn all(&self) -> impl Iterator<Item = (Mark, &Line)> {
        self.boots
            .iter()
            .flat_map(|(&boot, it)| (it.parent.count + 1..).map(move |count| Mark { count, boot }).zip(&it.lines))
    }

    fn knows(&self, mark: Mark) -> bool {
        mark == Mark::default() || self.get(mark).is_some()
    }

    fn parent(&self, mark: Mark) -> Option<Mark> {
        let (boot, _) = self.boots.get(&mark.boot).zip(self.get(mark))?;
        Some(if mark.count - 1 == boot.parent.count { boot.parent } else { Mark { count: mark.count - 1, ..mark } })
    }

    /// The marks after `from`, in the log that ends at `to`.
    pub fn between(&self, from: Mark, mut to: Mark) -> Result<Vec<Mark>> {
        let mut marks = Vec::new();
        while to.count > from.count {
            marks.push(to);
            to = self.parent(to).with_context(|| format!("a mark is of no record: {to:?}"))?;
        }
        ensure!(to == from, "two logs were mixed: one has {to:?}, and the covered one {from:?}");
        marks.reverse();
        Ok(marks)
    }

    /// The mark at a log time, in the log that ends at `end`.
    pub fn mark_at(&self, end: Mark, time: Time) -> Option<Mark> {
        let mut marks = std::iter::successors(Some(end), |&mark| self.parent(mark));
        marks.find(|&mark| self.get(mark).is_none_or(|line| line.logged_at <= time))
    }

    /// Takes in a log that was last read when it ended at `seen`, and returns the marks that are new. A record that it has fetched must be
    /// the one that first had its mark.
    pub fn read(&mut self, log: &dyn Log, seen: Mark, machine: usize, now: Instant) -> Result<Vec<Mark>> {
        let mut all = batches(log, self.get(seen).map_or(-1, |line| line.logged_at - 1))?;
        if seen != Mark::default() && all.iter().all(|it| it.0 != seen) {
            all = batches(log, -1)?;
        }
        let mut new = Vec::new();
        for (parent, batch) in all {
            ensure!(self.knows(parent), "a batch follows no record: {parent:?}, {batch:?}");
            let (logged_at, mut fleet) = (batch.logged_at, self.get(parent).map_or(0, |line| line.fleet));
            let (marks, mut before) = (marks(parent, &batch), parent);
            for (mark, record) in marks.zip(batch.readings.into_iter().map(Ok).chain(batch.others.into_iter().map(Err)))
            {
                match &record {
                    Err(Record::Heard(heard)) => fleet = heard.fleet,
                    Err(Record::Inherited(facts)) => fleet = facts.last_heard().map_or(fleet, |heard| heard.fleet),
                    _ => {}
                }
                if let Some(line) = self.get(mark) {
                    let is_same = (line.logged_at, &line.record) == (logged_at, &record);
                    ensure!(is_same, "a mark has two meanings: {mark:?} is {line:?}, and {record:?} at {logged_at}");
                } else {
                    let boot = self.boots.entry(mark.boot).or_insert(Boot { parent, lines: Vec::new() });
                    let line = Line { record, logged_at, at: now, fleet, machine, was_taken_away: false };
                    let at = line.reading().map_or(now, |it| *self.first_at.entry((logged_at, it.time)).or_insert(now));
                    boot.lines.push(Line { at, ..line });
                    new.push(mark);
                }
                ensure!(self.parent(mark) == Some(before), "a mark has two meanings: {mark:?} also follows {before:?}");
                before = mark;
            }
        }
        Ok(new)
    }

    /// The records that a log has now, by boot and count.
    pub fn held_by(log: &dyn Log) -> Result<HashSet<(u64, u64)>> {
        let all = batches(log, -1)?;
        Ok(all.iter().flat_map(|(parent, batch)| marks(*parent, batch)).map(|it| (it.boot, it.count)).collect())
    }

    /// The log time of each of its batches that has readings of any kind.
    pub fn times_of_readings(log: &dyn Log) -> Result<Vec<Time>> {
        let is_reading = |record: &Record| matches!(record, Record::Late { .. } | Record::Pending { .. });
        let all = batches(log, -1)?.into_iter().map(|it| it.1);
        Ok(all
            .filter(|it| !it.readings.is_empty() || it.others.iter().any(is_reading))
            .map(|it| it.logged_at)
            .collect())
    }

    /// Call when the plan has left the depot with only these records.
    pub fn take_away_all_but(&mut self, held: &HashSet<(u64, u64)>) {
        for (&id, boot) in &mut self.boots {
            let lines = (boot.parent.count + 1..).zip(&mut boot.lines);
            lines.for_each(|(count, line)| line.was_taken_away |= !held.contains(&(id, count)));
        }
    }
}
