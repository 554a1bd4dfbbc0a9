//! What a hub keeps of a depot's reports until they are archived. By it, an old copy can prove that readings which it is sent again
//! have counted, and so may archive them.
//!
//! Each report gives every sensor's last time, and a sum of hashes of the readings that it counts. A sensor's times rise, so the
//! last times of two reports pick out those readings from any log. If their hashes have that sum, they are the very same.
//!
//! The hub may restart or fail too. So its driver saves its trails, and it passes each step to the hubs that watch it. A step that is
//! missing leaves two reports unproven, since the next no longer has its sum.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tiertrack_query::{Floor, Mark, Reading, SensorNo, Time};

use crate::{Archival, Cursor, Last, Lasts};

/// Five minutes of a Coldway depot whose sensors keep no step.
const MOST_BYTES: usize = 32 << 10;
/// A report that counts more readings has no sum.
pub const MOST_SUMMED: u64 = 20_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail {
    pub restore_id: u64,
    pub floor: Floor,
    /// Oldest first.
    pub steps: VecDeque<Footprint>,
}

/// One report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footprint {
    pub time: Time,
    pub newest: Time,
    pub mark: Mark,
    pub sum: Option<u32>,
    /// Each sensor whose last time is not `newest`, and how much older it is.
    packed: Vec<u8>,
}

/// A trail's last step, for a watcher.
#[derive(Serialize, Deserialize)]
pub struct LastStep {
    restore_id: u64,
    floor: Floor,
    /// The time of the first that is still needed.
    from: Time,
    step: Footprint,
}

/// Drops the trail that ended first, if there are more than this.
pub fn keep_at_most(trails: &mut BTreeMap<String, Trail>, most: usize) {
    if trails.len() > most {
        let oldest = trails.iter().min_by_key(|(_, trail)| trail.end()).map(|(name, _)| name.clone());
        oldest.into_iter().for_each(|name| _ = trails.remove(&name));
    }
}

pub fn hash(sensor: &str, Reading { time, value, .. }: Reading) -> u32 {
    let bytes = (i128::from(time) << 64 | i128::from(value as u64)).to_le_bytes();
    xxhash_rust::xxh3::xxh3_64_with_seed(&bytes, xxhash_rust::xxh3::xxh3_64(sensor.as_bytes())) as u32
}

impl Default for Trail {
    fn default() -> Trail {
        Trail { restore_id: 0, floor: Floor::NONE, steps: VecDeque::new() }
    }
}

impl Trail {
    pub fn note(&mut self, restore_id: u64, cursor: Cursor, lasts: &Lasts, sum: Option<u32>) {
        let Cursor { time, newest, floor, mark: Some(mark), archival: Archival { is_on: true, .. }, .. } = cursor
        else {
            return;
        };
        if (self.restore_id, self.floor) != (restore_id, floor) {
            *self = Trail { restore_id, floor, steps: VecDeque::new() };
        }
        // The root may have sent the depot back to an earlier cursor.
        self.steps.retain(|step| step.time < time);
        if sum.is_none() && self.steps.back().is_some_and(|last| last.mark == mark) {
            return;
        }
        let mut packed = Vec::new();
        for (&sensor, &last) in lasts.0.iter().take(MOST_BYTES) {
            postcard::to_io(&(sensor, newest.abs_diff(Last::at(Some(last), cursor))), &mut packed)
                .expect("numbers can be serialised");
        }
        packed.shrink_to_fit();
        self.steps.push_back(Footprint { time, newest, mark, sum, packed });
        // The first is there only to say where the second begins.
        while !self.fits() || self.steps.get(1).is_some_and(|second| second.time <= cursor.archival.to) {
            self.steps.pop_front();
        }
    }

    pub fn last_step(&self) -> Option<LastStep> {
        let (from, step) = (self.steps.front()?.time, self.steps.back()?.clone());
        Some(LastStep { restore_id: self.restore_id, floor: self.floor, from, step })
    }

    /// Adds what another hub has noted.
    pub fn follow(&mut self, LastStep { restore_id, floor, from, step }: LastStep) {
        if (self.restore_id, self.floor) != (restore_id, floor) {
            *self = Trail { restore_id, floor, steps: VecDeque::new() };
        }
        self.steps.retain(|known| (from..step.time).contains(&known.time));
        self.steps.push_back(step);
        while !self.fits() {
            self.steps.pop_front();
        }
    }

    /// Of two hubs' trails of one depot, the one that ends later, led by what the other has from before it.
    pub fn joined(self, other: Trail) -> Trail {
        let (earlier, mut later) = if self.end() < other.end() { (self, other) } else { (other, self) };
        if (earlier.restore_id, earlier.floor) == (later.restore_id, later.floor) {
            let start = later.steps.front().map(|first| first.time);
            earlier
                .steps
                .into_iter()
                .rev()
                .filter(|it| Some(it.time) < start)
                .for_each(|it| later.steps.push_front(it));
        }
        while !later.fits() {
            later.steps.pop_front();
        }
        later
    }

    pub fn end(&self) -> Option<Time> {
        self.steps.back().map(|last| last.time)
    }

    pub fn fits(&self) -> bool {
        self.steps.iter().map(|step| size_of::<Footprint>() + step.packed.len()).sum::<usize>() <= MOST_BYTES
    }
}

impl Footprint {
    /// The last times that are not `newest`, by the root's numbers.
    pub fn lasts(&self) -> BTreeMap<SensorNo, Time> {
        let (mut lasts, mut rest) = (BTreeMap::new(), &self.packed[..]);
        while let Ok(((sensor, older), after)) = postcard::take_from_bytes(rest) {
            lasts.insert(sensor, self.newest.saturating_sub_unsigned(older));
            rest = after;
        }
        lasts
    }
}
