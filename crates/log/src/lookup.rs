//! Finds out whether readings are in the log, to tell a duplicate from a conflict.
//!
//! A sensor's times rise, so the checkpoints say which one segment could hold a reading. A batch that is sent again
//! asks about thousands of neighbours, so that segment is decoded once into an [`Index`]. A batch that
//! is scattered over history could still take seconds, so a [`Lookup`] does the work ahead, away from the writer.
//! It knows what will be asked, and keeps only that: sending a small batch again does not cost a segment's memory.

use std::collections::HashMap;
use std::io;

use tiertrack_query::{Reading, SensorNo, Time};

use crate::Reader;
use crate::checkpoint::Checkpoint;
use crate::segment::{Head, Segment};

type Key = (SensorNo, Time, i64);

pub(crate) fn key(reading: &Reading) -> Key {
    (reading.sensor, reading.time, reading.value)
}

/// Readings between two checkpoints: at most one segment's, about 2 MB.
pub struct Index {
    from: Checkpoint,
    to: Checkpoint,
    sorted: Vec<Key>,
}

impl Index {
    /// Indexes the stretch of the log in which `reading` would be. It must be no newer than its sensor's last.
    /// The index answers only for readings that are `wanted`.
    pub fn around(reader: &Reader, reading: Reading, wanted: impl Fn(&Reading) -> bool) -> io::Result<Index> {
        let Some(head) = reader.last_segment_where(|checkpoint| checkpoint.precedes(reading))? else {
            let to = Head::read(&*reader.disk, reader.segments.start)?.checkpoint;
            return Ok(Index { from: Checkpoint::default(), to, sorted: Vec::new() });
        };
        let to = match head.number + 1 {
            next if next == reader.segments.end => reader.end.clone(),
            next => Head::read(&*reader.disk, next)?.checkpoint,
        };
        let mut segment = Segment::read(&*reader.disk, head.number)?;
        let (mut sorted, mut count) = (Vec::new(), head.checkpoint.tip.mark.count);
        while count < to.tip.mark.count {
            let batch = match segment.next()? {
                None if head.gap.is_some() => break,
                batch => batch.ok_or_else(|| segment.damage(crate::Fault::Short))?,
            };
            count = count.saturating_add(batch.len() as u64);
            sorted.extend(batch.readings.iter().filter(|reading| wanted(reading)).map(key));
        }
        sorted.sort_unstable();
        Ok(Index { from: head.checkpoint, to, sorted })
    }

    /// `None` if the reading would be in another stretch of the log.
    pub fn contains(&self, reading: Reading) -> Option<bool> {
        (self.from.precedes(reading) && !self.to.precedes(reading))
            .then(|| self.sorted.binary_search(&key(&reading)).is_ok())
    }
}

/// Looks for many readings, decoding each segment at most once.
pub struct Lookup {
    reader: Reader,
    /// In the order of their keys.
    pending: Vec<Reading>,
    pub(crate) found: HashMap<Key, bool>,
}

impl Lookup {
    /// Takes on those readings that are older than their sensor's last. The tip alone answers for the others.
    pub(crate) fn new(reader: &Reader, readings: impl Iterator<Item = Reading>) -> Option<Lookup> {
        let is_old =
            |reading: &Reading| reader.end.last_of(reading.sensor).is_some_and(|last| last.time > reading.time);
        let mut pending: Vec<Reading> = readings.filter(is_old).collect();
        pending.sort_unstable_by_key(key);
        (!pending.is_empty()).then(|| Lookup { reader: reader.clone(), pending, found: HashMap::new() })
    }

    pub fn is_done(&self) -> bool {
        self.pending.is_empty()
    }

    /// Searches one segment.
    pub fn step(&mut self) -> io::Result<()> {
        let Some(&next) = self.pending.last() else { return Ok(()) };
        let is_pending = |reading: &Reading| self.pending.binary_search_by_key(&key(reading), key).is_ok();
        let index = Index::around(&self.reader, next, is_pending)?;
        self.pending.retain(|&reading| {
            // Settling `next` whatever the checkpoints say ensures progress.
            let found = index.contains(reading).or((reading == next).then_some(false));
            self.found.extend(found.map(|found| (key(&reading), found)));
            found.is_none()
        });
        Ok(())
    }
}
