//! Random work for a log, and the comparison of a log with its model.

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use fastrand::Rng;
use tiertrack_log::DiskLog;
use tiertrack_query::{Batch, Found, Heard, Log, MAX_VALUE, Mark, MemoryLog, Reading, Record, Replayed, Time};

use crate::faulty_disk::FaultyDisk;

#[derive(Clone, Debug)]
pub enum Op {
    Append(Time, u64, Vec<Reading>),
    /// A batch with other records too.
    Mixed(Batch),
    Trim(Time),
    Note(Vec<u8>),
}

impl Op {
    pub fn apply(&self, log: &mut dyn Log) -> io::Result<()> {
        match self {
            Op::Append(logged_at, boot, readings) => log.append(*logged_at, *boot, readings),
            Op::Mixed(batch) => log.append_batch(batch.clone()),
            Op::Trim(time) => log.trim(*time),
            Op::Note(note) => log.save_note(note),
        }
    }
}

/// With segments of a few batches each, so that short tests cross many.
pub fn open(disk: &FaultyDisk) -> io::Result<DiskLog> {
    DiskLog::on(Arc::new(disk.clone()), 150)
}

/// Seals, shared log times, late readings, changes of boot and of fleet, trims and notes.
pub fn ops(rng: &mut Rng, count: usize, largest_batch: usize) -> Vec<Op> {
    let (mut now, mut boot, mut times) = (1000, 1, [0; 6]);
    let op = |_| match rng.u8(..12) {
        0 => Op::Trim(now - rng.i64(100..1500)),
        1 => Op::Note(vec![rng.u8(..); rng.usize(..20)]),
        kind => {
            now += rng.i64(0..3) * rng.i64(1..100);
            boot = if rng.u8(..10) == 0 { rng.u64(1..) } else { boot };
            let size = if kind < 4 { 0 } else { rng.usize(1..=largest_batch) };
            let reading = |_| {
                let sensor = rng.usize(..times.len());
                times[sensor] += rng.i64(1..200);
                let value = [0, rng.i64(-50..50) * 100, rng.i64(-MAX_VALUE..=MAX_VALUE)][rng.usize(..3)];
                Reading { sensor: sensor as u16 * 3, time: times[sensor], value }
            };
            let readings = (0..size).map(reading).collect();
            if now % 5 > 0 {
                return Op::Append(now, boot, readings);
            }
            let heard = Record::Heard(Heard { version: now as u32, fleet: kind.into(), sensors: 18, lineage: 9 });
            let others = vec![Record::Periods(vec![(kind.into(), 15)]), heard];
            Op::Mixed(Batch { logged_at: now, boot, readings, others })
        }
    };
    (0..count).map(op).collect()
}

/// A log that has had these appends and notes. It forgets nothing; `kept_from` is how far a log may have.
#[derive(Clone, Default)]
pub struct Model {
    pub log: MemoryLog,
    pub kept_from: Time,
}

pub fn replayed(log: &dyn Log, after: Time, to: Time) -> io::Result<Vec<(Time, Vec<Replayed>)>> {
    let mut batches = Vec::new();
    log.replay(after, to, &mut |logged_at, readings| {
        batches.push((logged_at, readings.to_vec()));
        ControlFlow::Continue(())
    })?;
    Ok(batches)
}

pub fn contains(log: &dyn Log, reading: Reading) -> bool {
    matches!(log.find(&[reading.sensor], reading.time).unwrap(), Found::There(it) if it.value == reading.value)
}

pub fn written(log: &dyn Log, after: Time, to: Time) -> Vec<(Mark, Batch)> {
    let mut batches = Vec::new();
    let visit = &mut |mark, batch: &Batch| {
        batches.push((mark, batch.clone()));
        ControlFlow::Continue(())
    };
    log.batches(after, to, visit).unwrap();
    batches
}

impl Model {
    pub fn of(ops: &[Op]) -> Model {
        let mut model = Model::default();
        ops.iter().for_each(|op| model.apply(op));
        model
    }

    pub fn apply(&mut self, op: &Op) {
        match op {
            Op::Trim(time) => self.kept_from = self.kept_from.max(*time),
            _ => op.apply(&mut self.log).unwrap(),
        }
    }

    /// Whether the log got as far as this model and no further.
    pub fn is_level_with(&self, log: &dyn Log) -> bool {
        (log.tip(), log.last_time(), log.note()) == (self.log.tip(), self.log.last_time(), self.log.note())
    }

    #[track_caller]
    pub fn check(&self, log: &dyn Log, rng: &mut Rng) {
        assert!(self.is_level_with(log), "{:?} is not {:?}", log.tip(), self.log.tip());
        let kept = replayed(log, -1, Time::MAX).unwrap();
        let all = replayed(&self.log, -1, Time::MAX).unwrap();
        let (forgotten, rest) = all.split_at(all.len() - kept.len());
        assert_eq!(kept, rest);
        assert!(forgotten.iter().all(|(logged_at, _)| *logged_at < self.kept_from), "too much was trimmed");

        for _ in 0..rest.len().min(6) {
            let (logged_at, readings) = &rest[rng.usize(..rest.len())];
            let time = (logged_at + rng.i64(-1..=1)).max(self.kept_from);
            let to = time + rng.i64(0..500);
            assert_eq!(log.tip_at(time).unwrap(), self.log.tip_at(time).unwrap());
            assert_eq!(replayed(log, time, to).unwrap(), replayed(&self.log, time, to).unwrap());
            assert_eq!(written(log, time, to), written(&self.log, time, to));

            let reading = readings[rng.usize(..readings.len())].reading;
            assert!(contains(log, reading));
            assert!(!contains(log, Reading { value: reading.value + 1, ..reading }));
            let earlier = Reading { time: reading.time - 1, ..reading };
            assert!(!contains(log, earlier) || contains(&self.log, earlier));

            let first = rest.iter().find(|(_, batch)| batch.iter().any(|r| r.reading.time >= reading.time));
            assert_eq!(log.before(reading.time), first.unwrap().0 - 1);
        }
    }
}
