//! Finds sensors by name without a pass over the fleet.
//!
//! A depot's sensors are only ever added to. So an index is never changed: later catalogs share it, and search the few sensors that it lacks.

use foldhash::HashSet;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Catalog, DepotId, SensorNo, effort};

/// It is made again once it lacks one sensor in this many.
const RENEWED_AT: usize = 32;
/// Of an entry. The hash has the rest, which is about two values for each sensor of the largest fleet.
const PLACE_BITS: u32 = 40;

#[derive(Debug)]
pub(crate) struct NameIndex {
    /// By depot, how many of its sensors are in it.
    counts: Vec<SensorNo>,
    /// In order. Each is the top of a name's hash, a depot, and a number there.
    entries: Vec<u64>,
}

fn hash(name: &str) -> u64 {
    xxh3_64(name.as_bytes()) >> PLACE_BITS
}

impl Catalog {
    /// Does now what the first search by name would have to.
    pub fn index_names(&self) {
        self.name_index();
    }

    fn name_index(&self) -> &NameIndex {
        self.names.get_or_init(|| {
            let mut entries = Vec::with_capacity(self.sensor_count());
            for (id, depot) in (0_u64..).zip(&self.depots) {
                effort::check();
                let numbered = (id << SensorNo::BITS..).zip(&depot.sensors);
                entries.extend(numbered.map(|(place, sensor)| hash(&sensor.name) << PLACE_BITS | place));
            }
            entries.sort_unstable();
            NameIndex { counts: self.depots.iter().map(|it| it.sensors.len() as SensorNo).collect(), entries }.into()
        })
    }

    /// Call after sensors may have been added.
    pub(crate) fn review_name_index(&mut self) {
        let count = self.sensor_count();
        if self.names.get().is_some_and(|index| count - index.entries.len() > count / RENEWED_AT) {
            self.names.take();
        }
    }

    /// Retired ones included.
    pub fn sensor_count(&self) -> usize {
        self.depots.iter().map(|depot| depot.sensors.len()).sum()
    }

    /// Every number that any of these names has had, at any depot, in order.
    pub fn places_of<'a>(&self, names: impl IntoIterator<Item = &'a str>) -> Vec<(DepotId, SensorNo)> {
        let (names, mut places) = (HashSet::from_iter(names), Vec::new());
        if names.is_empty() {
            return places;
        }
        let NameIndex { counts, entries } = self.name_index();
        for wanted in names.iter().map(|name| hash(name)) {
            let from_first = entries[entries.partition_point(|entry| entry >> PLACE_BITS < wanted)..].iter();
            let alike = from_first.take_while(|&entry| entry >> PLACE_BITS == wanted).map(|it| it % (1 << PLACE_BITS));
            places.extend(alike.map(|place| ((place >> SensorNo::BITS) as DepotId, place as SensorNo)));
        }
        for (id, depot) in (0..).zip(&self.depots) {
            let indexed = counts.get(id as usize).copied().unwrap_or(0);
            places.extend((indexed..depot.sensors.len() as SensorNo).map(|no| (id, no)));
        }
        places.retain(|&(id, no)| {
            effort::check();
            names.contains(&*self.depots[id as usize].sensors[usize::from(no)].name)
        });
        places.sort_unstable();
        places.dedup();
        places
    }
}
