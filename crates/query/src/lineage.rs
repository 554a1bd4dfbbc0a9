//! Proves that a layout means by each sensor's number what an earlier layout meant.
//!
//! It always does while the catalog's history survives. But roots that have lost the end of that give its numbers and versions out again.
//! So a depot takes a layout only if that **accounts for** its own: it has the same sensors, added and retired by the same versions, with
//! the same labels, and all else that it has came later. Nothing is ever matched by name.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::effort::in_shares;
use crate::{Catalog, DepotId, Layout, SensorNo, Version};

/// A depot that has been away for more takes none of the versions that it has heard to be the roots'.
const MOST_BRANCHES: usize = 16;

/// Stands for the labels of a depot's sensors, which layouts do not have. For each change that added sensors, it has how many there then
/// were, and a hash of those with the labels that they came with.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    changes: Vec<(usize, u64)>,
}

/// The versions that one set of roots gave out, between two restores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    /// Those roots' restore id.
    pub id: u64,
    /// Its versions are later than this.
    pub after: Version,
}

impl Layout {
    /// Names its sensors, as they stand.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprints().last().map_or(0, |[with_labels, _]| with_labels)
    }

    /// Whether its sensors once stood as they did in the layout that had this fingerprint.
    pub fn accounts_for(&self, fingerprint: u64) -> bool {
        fingerprint == 0 || self.fingerprints().any(|it| it.contains(&fingerprint))
    }

    /// Whether the first so many sensors of the two are the same, but perhaps for their retirements.
    pub fn begins_like(&self, other: &Layout, count: usize) -> bool {
        let [own, theirs] = [self, other].map(|layout| {
            let labels = layout.lineage.changes.iter().find(|it| it.0 >= count).filter(|_| count > 0);
            (labels, Vec::from_iter(layout.sensors.iter().take(count).map(|it| (&it.name, it.added))))
        });
        own == theirs
    }

    /// After each version that changed its sensors: the fingerprint, and what that would be with no lineage.
    fn fingerprints(&self) -> impl Iterator<Item = [u64; 2]> {
        let mut changes = BTreeMap::<Version, (usize, u64)>::new();
        for (no, sensor) in (0_u64..).zip(&self.sensors) {
            for (version, is_added) in [(sensor.added, true)].into_iter().chain(sensor.retired.map(|it| (it, false))) {
                let seed = u64::from(version) << 32 | no << 1 | u64::from(is_added);
                let (added, sum) = changes.entry(version).or_default();
                *added += usize::from(is_added);
                *sum = sum.wrapping_add(xxh3_64_with_seed(sensor.name.as_bytes(), seed));
            }
        }
        changes.into_values().scan((0, 0_u64), |(count, sum), change| {
            (*count, *sum) = (*count + change.0, sum.wrapping_add(change.1));
            let hashes = &self.lineage.changes;
            let labels = hashes.binary_search_by_key(count, |it| it.0).map_or(0, |at| hashes[at].1);
            Some([*sum ^ labels, *sum])
        })
    }

    /// The id of the branch that its latest versions are of.
    pub fn branch(&self) -> u64 {
        self.branches.last().map_or(0, |branch| branch.id)
    }

    /// The last version that is known to mean the same to it as it did in an earlier branch.
    pub fn shared_with(&self, branch: u64) -> Version {
        self.branches.windows(2).find(|pair| pair[0].id == branch).map_or(0, |pair| pair[1].after)
    }
}

impl Catalog {
    /// Call for each change, with the restore id of the roots that first made it, and the version that it came `after`.
    pub fn enter_branch(&mut self, id: u64, after: Version) {
        if self.branches.last().is_none_or(|last| last.id != id) {
            self.branches.push(Branch { id, after });
            self.branches.drain(..self.branches.len().saturating_sub(MOST_BRANCHES));
        }
    }

    /// Call after sensors may have been added.
    pub fn extend_lineages(&mut self) {
        let last = |depot: DepotId| self.depots[depot as usize].lineage.changes.last().copied().unwrap_or_default();
        let mut grown = self.depot_ids();
        grown.retain(|&depot| last(depot).0 < self.depots[depot as usize].sensors.len());
        let change = |&depot: &DepotId| {
            let ((known, before), sensors) = (last(depot), &self.depots[depot as usize].sensors);
            let labels = |no: usize| Vec::from_iter(self.labels(depot, no as SensorNo));
            let added = Vec::from_iter((known..sensors.len()).map(|no| (&sensors[no].name, labels(no))));
            (sensors.len(), xxh3_64(&postcard::to_stdvec(&(before, added)).expect("labels can be serialised")))
        };
        let changes = in_shares(&grown, |share| Vec::from_iter(share.iter().map(change)));
        for (depot, change) in grown.into_iter().zip(changes.concat()) {
            self.depots[depot as usize].lineage.changes.push(change);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Fleet, FleetDepot, FleetHub, FleetSensor};

    /// The layout after each of these fleets in turn. A fleet is its sensors' names, each followed by its kind.
    fn after(fleets: &[&str]) -> Layout {
        let sensor = |it: &str| FleetSensor { name: it[..1].into(), depot: "d".into(), labels: vec![it[1..].into()] };
        let mut fleets = fleets.iter().map(|sensors| Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
            sensor_labels: vec!["kind".into()],
            sensors: sensors.split(' ').map(sensor).collect(),
            ..Fleet::default()
        });
        let mut catalog = Catalog::found(&fleets.next().unwrap(), &Default::default()).unwrap();
        fleets.for_each(|fleet| drop(catalog.apply(&fleet, 0).unwrap()));
        catalog.compiler().layout(0)
    }

    #[test]
    fn a_layout_accounts_for_just_those_that_led_to_it() {
        let past = ["a1 b1", "a1 b1 c1", "a1 c1", "a2 c1", "a2 b1 c1"];
        for (own, later) in (1..=past.len()).flat_map(|own| (1..=past.len()).map(move |later| (own, later))) {
            assert_eq!(after(&past[..later]).accounts_for(after(&past[..own]).fingerprint()), own <= later);
        }
        for other in [&["a1 b1", "a1 b1 c2"][..], &["a1 b1", "a1 b1 d1"], &["a1 b1 c1"], &["a2 b1"], &["a1 b1", "a1"]] {
            assert!(!after(&past).accounts_for(after(other).fingerprint()), "{other:?}");
        }
    }

    #[test]
    fn versions_are_shared_up_to_where_the_next_branch_began() {
        let branches = [(7, 0), (8, 3), (9, 5)].map(|(id, after)| Branch { id, after }).into();
        let layout = Layout { branches, ..Layout::default() };
        assert_eq!((layout.branch(), [7, 8, 6].map(|id| layout.shared_with(id))), (9, [3, 5, 0]));
    }
}
