//! Random histories with late readings and breaks, their forks, and the check of a log against the whole of its line.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use fastrand::Rng;
use tiertrack_query::{Base, Batch, Found, Log, Logged, Mark, Reading, Record, SensorNo, Time, is_gone};

use crate::workload::written;

const SENSORS: SensorNo = 4;

/// Every batch of one line, with no gaps and no seals.
#[derive(Clone, Default)]
pub struct Line(pub Vec<Batch>);

impl Line {
    pub fn end(&self) -> Time {
        self.0.last().map_or(0, |batch| batch.logged_at)
    }

    pub fn between(&self, after: Time, to: Time) -> &[Batch] {
        let place = |time| self.0.partition_point(|batch| batch.logged_at <= time);
        &self.0[place(after)..place(to.max(after))]
    }

    pub fn base_at(&self, time: Time) -> Base {
        let mut base = Base::default();
        base.advance(self.between(-1, time)).unwrap();
        Base { time, ..base }
    }

    /// The mark after each batch.
    pub fn marks(&self) -> Vec<Mark> {
        self.0.iter().scan(Mark::default(), |mark, batch| (*mark = mark.after(batch), Some(*mark)).1).collect()
    }

    fn readings(&self, after: Time, to: Time) -> BTreeMap<(SensorNo, Time), Logged> {
        let logged = |logged_at, Reading { sensor, time, value }| ((sensor, time), Logged { logged_at, time, value });
        self.between(after, to)
            .iter()
            .flat_map(|batch| batch.counted().map(move |it| logged(batch.logged_at, it)))
            .collect()
    }

    /// A sensor's readings on each side of a time, among those since the last break.
    fn neighbours(&self, sensor: SensorNo, time: Time, logged_by: Time) -> [Option<Logged>; 2] {
        let breaks = |batch: &&Batch| matches!(batch.others[..], [Record::Break { .. }]);
        let since = self.between(-1, logged_by).iter().rfind(breaks).map_or(-1, |batch| batch.logged_at - 1);
        let all = self.readings(since, logged_by);
        [all.range((sensor, 0)..(sensor, time)).next_back(), all.range((sensor, time + 1)..(sensor + 1, 0)).next()]
            .map(|it| it.map(|it| *it.1))
    }

    /// Adds batches of a new boot, which are logged after `after`, and returns them.
    pub fn grow(&mut self, rng: &mut Rng, after: Time, count: usize) -> &[Batch] {
        let (first, boot, mut logged_at) = (self.0.len(), rng.u64(1..), self.end().max(after + 1).max(1));
        for _ in 0..count {
            logged_at += rng.i64(0..3) * rng.i64(1..20);
            let (mut batch, known) = (Batch { logged_at, boot, ..Batch::default() }, self.readings(-1, Time::MAX));
            for sensor in 0..SENSORS {
                let time = if rng.u8(..3) == 0 { rng.i64(1..=logged_at) } else { logged_at };
                let (reading, is_due) = (Reading { sensor, time, value: rng.i64(0..1000) }, rng.u16(..=sensor) == 0);
                let as_reading = |Logged { time, value, .. }| Reading { sensor, time, value };
                match self.neighbours(sensor, time, Time::MAX).map(|it| it.map(as_reading)) {
                    _ if !is_due || known.contains_key(&(sensor, time)) => {}
                    [before, Some(after)] => batch.others.push(Record::Late { reading, before, after }),
                    [_, None] => batch.readings.push(reading),
                }
            }
            self.0.extend(Some(batch).filter(|batch| !batch.is_empty()));
        }
        &self.0[first..]
    }

    /// Adds a break, and returns the end of the hole that it follows.
    pub fn break_off(&mut self, rng: &mut Rng) -> Base {
        let Base { time, tip, .. } = self.base_at(self.end() + rng.i64(0..5));
        let newest = tip.newest().unwrap_or(-1);
        let others = vec![Record::Break { newest }];
        self.0.push(Batch { logged_at: time + rng.i64(1..5), boot: rng.u64(1..), readings: Vec::new(), others });
        Base::of_hole(tip.mark, time, newest)
    }

    /// Outside its gaps the log must have exactly this line, and it may refuse an answer only for the sake of one.
    #[track_caller]
    pub fn check(&self, log: &dyn Log, rng: &mut Rng) {
        let (gaps, end) = (log.gaps(), self.end());
        let is_kept = |time| !gaps.iter().any(|gap| gap.holds(time));
        let due = [Mark::default()].into_iter().chain(self.marks()).zip(self.0.clone());
        assert_eq!(written(log, -1, Time::MAX), Vec::from_iter(due.filter(|it| is_kept(it.1.logged_at))), "{gaps:?}");
        assert_eq!(*log.tip(), self.base_at(end).tip);
        for gap in &gaps {
            assert!(!self.between(gap.after, gap.to).is_empty() && gap.end == self.base_at(gap.to).tip.mark, "{gap:?}");
        }
        fn agree<T: PartialEq + std::fmt::Debug>(found: io::Result<T>, truth: T, may_be_gone: bool) {
            match found {
                Err(error) => assert!(is_gone(&error) && may_be_gone, "{error}"),
                Ok(found) => assert_eq!(found, truth),
            }
        }
        let all = self.readings(-1, end);
        for _ in 0..12 {
            let (sensor, time, by) = (rng.u16(..SENSORS), rng.i64(1..=end + 1), rng.i64(0..=2 * end));
            let next_record = |after| self.between(after, end).first().map_or(after, |batch| batch.logged_at);
            agree(
                log.tip_at(time),
                self.base_at(time).tip,
                gaps.iter().any(|it| it.after < time && time < next_record(it.to)),
            );
            let [before, after] = self.neighbours(sensor, time, by);
            let is_doubted = gaps.iter().any(|gap| gap.after < by && (time <= gap.newest || by < next_record(gap.to)));
            agree(log.reading_before(&[sensor], time, by).map(|it| it.map(|it| *it)), before, is_doubted);
            agree(log.reading_after(&[sensor], time, by).map(|it| it.map(|it| *it)), after, is_doubted);
            for (sensor, time) in rng.choice(all.keys().copied()).into_iter().chain([(sensor, time)]) {
                let truth = all.get(&(sensor, time)).copied();
                match log.find(&[sensor], time).unwrap() {
                    Found::Lacks(gap) => assert!(time <= gap.newest && truth.is_none_or(|it| !is_kept(it.logged_at))),
                    found => assert_eq!(found, truth.map_or(Found::Absent, Found::There)),
                }
            }
            let mut earlier = self.between(-1, log.before(time)).iter().filter(|batch| is_kept(batch.logged_at));
            assert!(earlier.all(|batch| batch.counted().all(|reading| reading.time < time)));
        }
    }
}

/// Each reading on a log's line or in a branch that has yet to be offered, with the boot that logged it.
pub fn held(log: &dyn Log) -> BTreeSet<(u64, SensorNo, Time)> {
    let left = log.branches().into_iter().flat_map(|id| log.branch(id).unwrap());
    let batches = Vec::from_iter(written(log, -1, Time::MAX).into_iter().map(|it| it.1).chain(left));
    batches.iter().flat_map(|batch| batch.counted().map(|it| (batch.boot, it.sensor, it.time))).collect()
}

#[derive(Clone)]
pub enum Change {
    Append(Vec<Batch>),
    Rebase(Time, Option<Base>, Vec<Batch>),
    Fill(Base, Vec<Batch>),
    Trim(Time),
}

impl Change {
    /// One that a depot with this log might make. `line` becomes what the log's line is after it.
    pub fn random(rng: &mut Rng, line: &mut Line, log: &dyn Log) -> Change {
        let (kind, count) = (rng.u8(..10), rng.usize(1..20));
        if let Some(gap) = rng.choice(log.gaps()).filter(|_| kind < 3) {
            let from = if rng.bool() { gap.after } else { rng.i64(-1..gap.to) };
            return Change::Fill(line.base_at(from), line.between(from, gap.to + rng.i64(0..2) * 200).to_vec());
        }
        match kind {
            ..6 => return Change::Append(line.grow(rng, log.last_time().unwrap_or(0), count).to_vec()),
            6 => return Change::Trim(rng.i64(0..=line.end())),
            _ => {}
        }
        // The lines may part between two batches of one log time.
        let (old, parting) = (line.clone(), rng.usize(..=line.0.len()).max(rng.usize(..=line.0.len())));
        line.0.truncate(parting);
        line.grow(rng, line.end() - 1, count - 1);
        let shared = log.shared_with(&line.marks()).unwrap();
        assert_eq!(old.between(-1, shared), line.between(-1, shared));
        let whole = old.0.get(parting).map_or(old.end(), |first| first.logged_at - 1);
        let whole = old.between(-1, whole).last().map_or(-1, |last| last.logged_at - 1);
        assert!(old.between(shared, whole).is_empty() || !log.gaps().is_empty());
        let base = match rng.u8(..4) {
            0 => Some(line.break_off(rng)),
            1 => Some(line.base_at(rng.i64(shared..=line.end().max(shared)))),
            _ => None,
        };
        let after = base.as_ref().map_or(shared, |base| base.time);
        Change::Rebase(shared, base, line.between(after, Time::MAX).to_vec())
    }

    pub fn apply(&self, log: &mut dyn Log) -> io::Result<()> {
        match self {
            Change::Append(batches) => batches.iter().try_for_each(|batch| log.append_batch(batch.clone())),
            Change::Rebase(shared, base, batches) => log.rebase(*shared, base.as_ref(), batches),
            Change::Fill(base, batches) => log.fill(base, batches).map(drop),
            Change::Trim(time) => log.trim(*time),
        }
    }
}
