//! Made-up logs, and what a store should give back of them.

use std::time::Duration;

use fastrand::Rng;
use tiertrack_query::{Batch, Mark, Reading, Record, Stretch, Time};
use tiertrack_store::{Limits, MemoryDisk, Query, Store, Trace, Write};

pub const HOUR: Duration = Duration::from_hours(1);
/// A journal is then full at 4 kB.
pub const SMALL: Limits = Limits { bytes: 256 << 10, ..Limits::DEFAULT };

pub fn open(disk: &MemoryDisk, limits: Limits) -> Store {
    Store::open(Box::new(disk.clone()), limits).unwrap()
}

pub fn tidy(store: &mut Store) {
    while store.tend() {}
}

/// One record, with its mark and log time. It does not show where batches were split.
pub type Line = (Mark, Time, Result<Reading, Record>);

pub fn lines(stretches: &[Stretch]) -> Vec<Line> {
    let mut lines = Vec::new();
    for stretch in stretches {
        let mut count = stretch.parent.count;
        for Batch { logged_at, boot, readings, others } in stretch.batches.iter().cloned() {
            for record in readings.into_iter().map(Ok).chain(others.into_iter().map(Err)) {
                count += 1;
                lines.push((Mark { count, boot }, logged_at, record));
            }
        }
    }
    lines
}

#[derive(Clone)]
pub struct Log {
    pub depot: String,
    pub stretches: Vec<Stretch>,
    pub boot: u64,
    pub time: Time,
}

impl Log {
    pub fn new(depot: &str) -> Log {
        Log { depot: depot.into(), stretches: Vec::new(), boot: 1, time: 0 }
    }

    pub fn end(&self) -> Mark {
        self.stretches.last().map_or(Mark::default(), Stretch::end)
    }

    /// Logs a report's worth, in batches of up to `size` readings, and returns the write that carries it.
    pub fn grow(&mut self, rng: &mut Rng, size: u16) -> Write {
        let (parent, after) = (self.end(), if self.stretches.is_empty() { -1 } else { self.time });
        let mut batches = Vec::new();
        for step in 0..rng.u32(1..4) {
            self.time += if step > 0 && rng.u8(..4) == 0 { 0 } else { rng.i64(900..1100) };
            let reading =
                |sensor| Reading { sensor, time: self.time - i64::from(sensor), value: rng.clone().i64(..) % 9999 };
            let readings = (0..rng.clone().u16(1..=size)).map(reading).collect();
            let others = Vec::from_iter((rng.u8(..8) == 0).then(|| Record::Release(rng.u32(..))));
            batches.push(Batch { logged_at: self.time, boot: self.boot, readings, others });
        }
        self.stretches.push(Stretch { parent, after, batches });
        self.write(self.stretches.len() - 1)
    }

    pub fn write(&self, place: usize) -> Write {
        Write { depot: self.depot.clone(), origin: None, stretches: vec![self.stretches[place].clone()], totals: None }
    }

    pub fn query(&self) -> Query {
        Query::new(&self.depot, self.end(), -1, self.time)
    }

    /// Asserts that a read gives only this log's records, and names all that it leaves out.
    pub fn check(&self, store: &mut Store, query: &Query) -> Trace {
        let trace = store.read(query);
        let (given, mut all) = (lines(&trace.stretches), lines(&self.stretches));
        all.retain(|line| query.after < line.1 && line.1 <= trace.to && line.0.count <= query.end.count);
        let mut rest = given.iter().peekable();
        for line in &all {
            let is_named = trace.lacks.iter().any(|lack| lack.after < line.1 && line.1 <= lack.to);
            assert!(rest.next_if_eq(&line).is_some() || is_named, "{line:?} is left out in silence: {:?}", trace.lacks);
        }
        assert_eq!(rest.next(), None, "that is not of this log");
        trace
    }

    pub fn assert_whole(&self, store: &mut Store) {
        assert_eq!(self.check(store, &self.query()).lacks, [], "of {}", self.depot);
    }
}
