//! Keeps the meaning of an ended rule when a column that it reads is dropped.
//!
//! A depot that is offline has yet to judge its readings under that rule. The column's values go with the column, and another may
//! take its place. So the condition is worked out for each sensor one last time, and the results are kept in its stead.

use std::collections::BTreeMap;

use indexmap::IndexSet;
use serde::{Deserialize, Serialize};

use crate::condition::Condition;
use crate::residues::Residues;
use crate::{Catalog, DepotId, Predicate, SensorNo};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Pinned {
    predicates: Vec<Predicate>,
    /// The sensors for which it can hold, in order, each with an index into `predicates`. Later sensors were never under it.
    sensors: BTreeMap<DepotId, Vec<(SensorNo, u32)>>,
}

impl Pinned {
    fn new(catalog: &Catalog, condition: &Condition) -> Pinned {
        let (mut residues, mut predicates) = (Residues::new(catalog, condition), IndexSet::new());
        let sensors = catalog.depots.iter().zip(0..).map(|(entry, depot)| {
            (depot, residues.at(entry).map(|(sensor, it)| (sensor, predicates.insert_full(it).0 as u32)).collect())
        });
        Pinned { sensors: sensors.collect(), predicates: predicates.into_iter().collect() }
    }

    pub fn at(&self, depot: DepotId) -> impl Iterator<Item = (SensorNo, &Predicate)> {
        let sensors = self.sensors.get(&depot).into_iter().flatten();
        sensors.map(|&(sensor, predicate)| (sensor, &self.predicates[predicate as usize]))
    }

    pub fn of(&self, depot: DepotId, sensor: SensorNo) -> Predicate {
        let sensors = self.sensors.get(&depot).map_or(&[][..], Vec::as_slice);
        let found = sensors.binary_search_by_key(&sensor, |it| it.0);
        found.map_or_else(|_| Predicate::constant(false), |place| self.predicates[sensors[place].1 as usize].clone())
    }
}

impl Catalog {
    /// Call after a change of fleet, with the catalog as it was. A rule in force keeps its columns from being dropped.
    pub fn pin_ended_rules(&mut self, before: &Catalog) {
        let is_gone = |label| self.schema.name(label) != before.schema.name(label);
        if self.schema == before.schema {
            return;
        }
        for rule in self.rules.by_id.values_mut() {
            // What it has yet to list is then not explained, which can only page too much.
            rule.unless.take_if(|unless| unless.labels().any(is_gone));
            if rule.pinned.is_none() && rule.condition.labels().into_iter().any(is_gone) {
                rule.pinned = Some(Pinned::new(before, &rule.condition).into());
            }
        }
    }
}
