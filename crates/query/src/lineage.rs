//! Names a depot's list of sensors, so that the depot knows it again whichever backup is restored.
//!
//! Labels alone cannot do that. A column that is added is filled in for the sensors that are there already, and other roots
//! may fill it otherwise. So each change that adds sensors is named by a hash of those, with the labels that they came with, and
//! of all that went before. Two lists that share a hash are the same up to there.
//!
//! Release 0.2.0 kept no hashes. It matched sensors by name and position, so that is what its backups' counts mean.

use serde::{Deserialize, Serialize};

use crate::condition::Label;
use crate::{Catalog, DepotId, SensorNo, Version};

/// From further back than so many changes at one depot, sensors are known only by their labels.
const MOST_CHANGES: usize = 256;
const MOST_COLUMNS: usize = 1024;

fn hash_of(column: &str) -> u32 {
    xxhash_rust::xxh3::xxh3_64(column.as_bytes()) as u32
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// How many sensors a depot had after each change that added some, with the hash of them. Oldest first.
    changes: Vec<(usize, u64)>,
    /// How many it had under release 0.2.0.
    older: usize,
    /// A hash of each column's name that there was then. After a restore, only of those that the backup counted by.
    older_columns: Vec<u32>,
}

impl Lineage {
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    pub(crate) fn fits(&self) -> bool {
        self.changes.len() <= MOST_CHANGES && self.older_columns.len() <= MOST_COLUMNS
    }

    /// How many sensors the two lists are known to begin with alike.
    pub fn shared_with(&self, other: &Lineage) -> usize {
        let last = self.changes.iter().rfind(|change| other.changes.contains(change));
        last.map_or(0, |change| change.0)
    }

    /// How many both had under release 0.2.0. Those are alike as far as they agree in their names.
    pub fn older_with(&self, other: &Lineage) -> usize {
        self.older.min(other.older)
    }

    /// Whether a sensor has had its text in this column since release 0.2.0, under which its depot's number can have had others.
    pub fn is_older_text(&self, sensor: usize, column: &str) -> bool {
        sensor < self.older && self.older_columns.contains(&hash_of(column))
    }

    /// Whether a restored backup counts by a column that release 0.2.0 had. Nothing says so of a depot that had no sensors then.
    pub fn may_read_older(&self, column: &str) -> bool {
        self.older_columns.contains(&hash_of(column))
    }
}

impl Catalog {
    pub(crate) fn lineage(&self, depot: DepotId) -> Lineage {
        let entry = &self.depots[depot as usize];
        if !entry.lineage.is_empty() || entry.sensors.is_empty() {
            return self.extended_lineage(depot);
        }
        let older_columns = self.labels(depot, 0).take(MOST_COLUMNS).map(|it| hash_of(it.0)).collect();
        Lineage { older: entry.sensors.len(), older_columns, ..self.extended_lineage(depot) }
    }

    /// Call before a depot's sensors or their labels change, since those of release 0.2.0 have not been named yet.
    pub(crate) fn keep_lineage(&mut self, depot: DepotId) {
        self.depots[depot as usize].lineage = self.lineage(depot);
    }

    /// Call at a restore. Release 0.2.0 could change a sensor's text in place, by dropping a column and adding it again. A depot's
    /// claim corrects that, and only in a column that the backup reads does it matter if the claim is declined.
    pub fn forget_unread_older_columns(&mut self) {
        let own = (0..self.schema.sensor_labels.len()).map(Label::OfSensor);
        let all = own.chain((0..self.schema.depot_labels.len()).map(Label::OfDepot));
        let read = all.filter(|&label| self.is_read_by(label, Version::MAX));
        let read = Vec::from_iter(read.map(|label| hash_of(self.schema.name(label))));
        for depot in 0..self.depots.len() {
            let mut lineage = self.lineage(depot as DepotId);
            if lineage.older > 0 {
                lineage.older_columns.retain(|column| read.contains(column));
                self.depots[depot].lineage = lineage;
            }
        }
    }

    /// Call after sensors may have been added.
    pub(crate) fn extend_lineage(&mut self, depot: DepotId) {
        self.depots[depot as usize].lineage = self.extended_lineage(depot);
    }

    fn extended_lineage(&self, depot: DepotId) -> Lineage {
        let entry = &self.depots[depot as usize];
        let (Lineage { mut changes, older, older_columns }, count) = (entry.lineage.clone(), entry.sensors.len());
        let (known, before) = changes.last().copied().unwrap_or_default();
        if known < count {
            let sensor = |no: usize| (&entry.sensors[no].name, Vec::from_iter(self.labels(depot, no as SensorNo)));
            let bytes = postcard::to_stdvec(&(before, Vec::from_iter((known..count).map(sensor))));
            changes.drain(..(changes.len() + 1).saturating_sub(MOST_CHANGES));
            changes.push((count, xxhash_rust::xxh3::xxh3_64(&bytes.expect("labels can be serialised"))));
        }
        Lineage { changes, older, older_columns }
    }
}
