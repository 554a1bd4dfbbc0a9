//! What was in force before the present fleet. A depot that was cut off hears many changes at once, and by this it reads each message
//! that it has kept as a linked depot would have.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_mapping::Definition;

use crate::{Catalog, DepotId, FleetDiff, Time, Version};

/// The sets of mappings that are kept, beside the present one. Each may go in every config.
pub const FORMER_MAPPINGS: usize = 16;

/// That a series has a sensor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// One of the series' lines, without its time. Only depots read it.
    pub line: String,
    /// How many have had the sensor before.
    pub turn: u32,
}

/// The whole fleet's. It follows from the changes that a catalog has had.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct FleetHistory {
    applied: BTreeMap<Version, Time>,
    /// Oldest first, each with the version that replaced it.
    mappings: Vec<(Version, Vec<Definition>)>,
    mappings_from: Version,
    /// As they stood when each sensor was last moved to each depot.
    claims: BTreeMap<DepotId, BTreeMap<String, Claim>>,
    /// The last version that a release before 0.4.0 made. See [`crate::Relabels`].
    pub stays_parted_to: Version,
    pub(crate) crowded_out: crate::crowding::CrowdedOut,
}

/// One depot's part of that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct SiteHistory {
    /// When each version was applied that changed its sensors or its mappings, in order.
    pub applied: Vec<(Version, Time)>,
    /// Its former mappings, oldest first, each with the version that replaced them.
    pub mappings: Vec<(Version, Vec<Arc<str>>)>,
    /// Those from before this version have been forgotten.
    pub mappings_from: Version,
    /// Of the sensors that have been moved here, by name.
    pub claims: Vec<(String, Claim)>,
    pub stays_parted_to: Version,
}

impl FleetHistory {
    /// For a catalog that has been read without its history.
    pub fn recall_times(&mut self, applied: &BTreeMap<Version, Time>) {
        self.applied.extend(applied);
    }
}

impl SiteHistory {
    /// The version that brought its present mappings.
    pub fn last_remapping(&self) -> Version {
        self.mappings.last().map_or(0, |it| it.0)
    }

    /// The founding, and a version whose time an earlier release did not keep, count as long ago.
    pub fn time_of(&self, version: Version) -> Time {
        self.applied.iter().rfind(|it| it.0 <= version).map_or(0, |it| it.1)
    }
}

impl Catalog {
    /// Call when the fleet has just been changed from that of `before`.
    pub(crate) fn note_change_of_fleet(&mut self, before: &Catalog, now: Time) {
        let history = &mut *self.history;
        history.applied.insert(self.version, now);
        if before.mappings != self.mappings {
            history.mappings.push((self.version, before.mappings.clone()));
        }
        if history.mappings.len() > FORMER_MAPPINGS {
            history.mappings_from = history.mappings.remove(0).0;
        }
    }

    /// Leaves it as if the change of fleet that has just made it of `before` had been made `now`. Call before [`Catalog::note_moves`].
    pub fn redate_change_of_fleet(&mut self, before: &Catalog, now: Time) {
        if self.version == before.version {
            return;
        }
        self.history.applied.insert(self.version, now);
        for (id, old) in before.depots.iter().enumerate() {
            if !old.is_shared_with(&self.depots[id]) && old.retired_at.is_none() && self.depots[id].retired_at.is_some()
            {
                self.depots[id].retired_at = Some(now);
            }
        }
    }

    /// Call when `diff` has just been applied. Tells each depot which series the sensors are that it has been given.
    pub fn pass_on_claims(&mut self, diff: &FleetDiff, claims: &BTreeMap<String, Claim>) {
        let names = diff.sensors_moved.iter().map(|it| &it.0).chain(&diff.sensors_brought_back);
        for (depot, no) in self.places_of(names.filter(|&name| claims.contains_key(name)).map(String::as_str)) {
            let sensor = &self.depots[depot as usize].sensors[usize::from(no)];
            if sensor.retired.is_none() {
                self.history.claims.entry(depot).or_default().insert(sensor.name.clone(), claims[&sensor.name].clone());
            }
        }
    }

    pub(crate) fn history_of(&self, id: DepotId) -> SiteHistory {
        let (history, depot) = (&*self.history, &self.depots[id as usize]);
        let (mut mappings, mut next) = (Vec::new(), self.mappings_of(depot));
        for (until, all) in history.mappings.iter().rev() {
            let own = depot.mappings_among(all);
            if own != next {
                mappings.insert(0, (*until, own.clone()));
                next = own;
            }
        }
        let of_sensors = depot.sensors.iter().flat_map(|it| [it.added, it.retired.unwrap_or(0)]);
        let versions = of_sensors.chain(mappings.iter().map(|it| it.0)).chain([history.mappings_from]);
        let mut versions = Vec::from_iter(versions.filter(|&version| version > 0));
        versions.sort_unstable();
        versions.dedup();
        SiteHistory {
            applied: versions.into_iter().filter_map(|it| Some((it, *history.applied.get(&it)?))).collect(),
            mappings,
            mappings_from: history.mappings_from,
            claims: history.claims.get(&id).cloned().into_iter().flatten().collect(),
            stays_parted_to: history.stays_parted_to,
        }
    }
}

/// For `#[serde(with)]`. A catalog is stored without its history, since the first entry of the roots' own history holds one, and is never
/// rewritten.
pub mod with_fleet_history {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::FleetHistory;
    use crate::{Catalog, Shared};

    #[derive(Serialize, Deserialize)]
    struct CatalogWithHistory {
        catalog: Shared<Catalog>,
        history: Shared<FleetHistory>,
    }

    pub fn serialize<S: Serializer>(catalog: &Shared<Catalog>, to: S) -> Result<S::Ok, S::Error> {
        CatalogWithHistory { catalog: catalog.clone(), history: catalog.history.clone() }.serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Shared<Catalog>, D::Error> {
        let CatalogWithHistory { mut catalog, history } = CatalogWithHistory::deserialize(from)?;
        catalog.history = history;
        Ok(catalog)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Fleet, FleetDepot, FleetHub, FleetSensor};

    /// The sensor `s` is at `depot`, and a mapping that is only for `a` has this `scale`.
    fn fleet(depot: &str, scale: usize) -> Fleet {
        let site = |name: &str| FleetDepot { name: name.into(), hub: "h".into(), labels: vec![] };
        let values = format!("values = [{{ path = 'v', sensor = 's', scale = {scale} }}]");
        Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![site("a"), site("b"), site("c")],
            sensors: vec![FleetSensor { name: "s".into(), depot: depot.into(), labels: vec![] }],
            mappings: format!("m = {{ webhook = true, depots = ['a'], {values} }}"),
            ..Fleet::default()
        }
    }

    #[test]
    fn a_depot_is_told_only_of_its_own_changes_and_of_the_last_sixteen_sets_of_mappings() {
        let mut catalog = Catalog::found(&fleet("a", 2), &[].into()).unwrap();
        let first = catalog.layouts()[0].mappings.clone();
        catalog.apply(&fleet("a", 3), 100).unwrap();
        let (diff, claim) = (catalog.apply(&fleet("b", 3), 200).unwrap(), Claim { line: "s value=0".into(), turn: 0 });
        catalog.pass_on_claims(&diff, &[("s".to_owned(), claim.clone())].into());
        let of = |catalog: &Catalog, depot: usize| catalog.layouts()[depot].history.clone();
        let (applied, mappings) = (vec![(1, 100), (2, 200)], vec![(1, first)]);
        assert_eq!(of(&catalog, 0), SiteHistory { applied, mappings, ..SiteHistory::default() });
        let (applied, claims) = (vec![(2, 200)], vec![("s".to_owned(), claim)]);
        assert_eq!(of(&catalog, 1), SiteHistory { applied, claims, ..SiteHistory::default() });
        assert_eq!(of(&catalog, 2), SiteHistory::default());

        (0..FORMER_MAPPINGS).for_each(|no| drop(catalog.apply(&fleet("b", 4 + no), 300).unwrap()));
        let history = of(&catalog, 0);
        assert_eq!((history.mappings.len(), history.mappings_from, history.time_of(1)), (FORMER_MAPPINGS, 1, 100));
    }
}
