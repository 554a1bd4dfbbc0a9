//! The stamps that one batch is compared with: those in the log, read as they are needed, and its own so far.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;
use std::ops::{ControlFlow, RangeInclusive};

use tiertrack_query::{Found, Log, MAX_BATCH, MessageId, Record, SensorNo, Stamp, Time};

use super::index::{Heading, Kind};
use crate::Depot;

/// Under one heading, so many are looked at. Only a broker that gives equal messages one packet id has more, and the nearest come first.
const MOST_CANDIDATES: usize = 64;

/// A stamp of one reading that holds.
#[derive(Clone, Copy)]
pub(super) struct Sighting {
    pub stamp: Stamp,
    pub value: i64,
    pub standing: Standing,
}

/// What has become of its reading. The last is the surest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    /// It is pending, or was.
    Uncounted,
    InBatch,
    Counted,
}

#[derive(Clone, Copy)]
enum Source {
    /// At this log time, with its reading's value if that was logged with it.
    Log(Time, Option<i64>),
    Batch(i64),
}

/// A heading, the first number of a name, a place if the heading goes by those, a time, and a number that tells equals apart.
type Order = (Heading, SensorNo, u32, Time, usize);

pub(super) struct Sightings<'a, L> {
    depot: &'a Depot<L>,
    all: BTreeMap<Order, (Stamp, Source)>,
    /// The log times that have been read, and the keys there with their bodies.
    read: HashSet<Time>,
    keys: HashMap<u64, Vec<u32>>,
}

impl<'a, L: Log> Sightings<'a, L> {
    pub fn new(depot: &'a Depot<L>) -> Self {
        Sightings { depot, all: BTreeMap::new(), read: HashSet::new(), keys: HashMap::new() }
    }

    /// Those of a name under a heading, within some times.
    pub fn find(
        &mut self,
        heading: Heading,
        (name, place): (SensorNo, u32),
        times: RangeInclusive<Time>,
    ) -> io::Result<Vec<Sighting>> {
        // Every change under one time matters.
        let most = if heading.0 == Kind::Change { usize::MAX } else { MOST_CANDIDATES };
        self.read_all(heading, times.clone(), most)?;
        let order = |time: &Time, no| (heading, name, place_under(heading, place), *time, no);
        let candidates = self.all.range(order(times.start(), 0)..=order(times.end(), usize::MAX)).take(most);
        candidates.filter_map(|(_, &(stamp, source))| self.check(stamp, source).transpose()).collect()
    }

    /// The hashes of the bodies that a key has come with.
    pub fn bodies(&mut self, key: u64) -> io::Result<&[u32]> {
        self.read_all(Heading(Kind::Key, key), 0..=0, MOST_CANDIDATES)?;
        Ok(self.keys.get(&key).map_or(&[], Vec::as_slice))
    }

    /// Whether the index lists anything there.
    pub fn is_listed(&self, heading: Heading, time: Time) -> bool {
        self.depot.stamps.within(heading, time..=time).next().is_some()
    }

    /// Adds one of the batch's own.
    pub fn add(&mut self, name: SensorNo, stamp: Stamp, value: i64) {
        self.insert(name, stamp, Source::Batch(value));
    }

    fn insert(&mut self, name: SensorNo, stamp: Stamp, source: Source) {
        for (heading, time) in Heading::all_of(&stamp, name) {
            self.all.insert((heading, name, place_under(heading, stamp.place), time, self.all.len()), (stamp, source));
        }
    }

    fn read_all(&mut self, heading: Heading, times: RangeInclusive<Time>, most: usize) -> io::Result<()> {
        for (_, logged_at) in self.depot.stamps.within(heading, times).take(most) {
            if self.read.insert(logged_at) && !self.depot.log.gaps().iter().any(|gap| gap.holds(logged_at)) {
                self.read_at(logged_at)?;
            }
        }
        Ok(())
    }

    fn read_at(&mut self, logged_at: Time) -> io::Result<()> {
        let (depot, mut stamps, mut values) = (self.depot, Vec::new(), HashMap::new());
        depot.log.batches(logged_at - 1, logged_at, &mut |_, batch| {
            stamps.extend(depot.stamps_in(batch));
            let pending = batch.others.iter().filter_map(|record| match *record {
                Record::Pending { reading, .. } => Some(reading),
                _ => None,
            });
            values.extend(batch.counted().chain(pending).map(|it| ((it.sensor, it.time), it.value)));
            ControlFlow::Continue(())
        })?;
        for stamp in &stamps {
            if let MessageId::Key { key, body } = stamp.id {
                let bodies = self.keys.entry(key).or_default();
                bodies.extend((!bodies.contains(&body)).then_some(body));
            }
        }
        for stamp in stamps.into_iter().flat_map(Stamp::each).take(MAX_BATCH) {
            let (sensor, time) = (stamp.sensors.0, stamp.time);
            let source = Source::Log(logged_at, values.get(&(sensor, time)).copied());
            self.insert(depot.numbering.first_of_name(sensor), stamp, source);
        }
        Ok(())
    }

    fn check(&self, stamp: Stamp, source: Source) -> io::Result<Option<Sighting>> {
        let (stamped_at, beside) = match source {
            Source::Batch(value) => return Ok(Some(Sighting { stamp, value, standing: Standing::InBatch })),
            Source::Log(logged_at, beside) => (logged_at, beside),
        };
        let numbers = self.depot.numbering.all_of_name(self.depot.name_of(stamp.sensors.0));
        let (earlier, standing) = match self.depot.log.find(numbers, stamp.time)? {
            Found::There(it) => (Some((it.logged_at, it.value)), Standing::Counted),
            Found::Absent | Found::Lacks(_) => {
                let mut pending = numbers.iter().flat_map(|&no| self.depot.pending.within(no, stamp.time..=stamp.time));
                (pending.next().map(|it| (it.kept_at, it.value)), Standing::Uncounted)
            }
        };
        // One that counts later is stamped again then. This one may have been given another time, and left its own to another message.
        let has_waited = beside.is_some() && earlier.is_some_and(|it| it.0 > stamped_at);
        let standing = if has_waited { Standing::Uncounted } else { standing };
        let value = beside.or(earlier.filter(|it| it.0 <= stamped_at).map(|it| it.1));
        Ok(value.map(|value| Sighting { stamp, value, standing }))
    }
}

fn place_under(heading: Heading, place: u32) -> u32 {
    if matches!(heading.0, Kind::Key | Kind::Delivery) { place } else { 0 }
}
