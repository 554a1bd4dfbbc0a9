//! Changes a catalog's fleet.
//!
//! What was counted for a sensor must keep its meaning, so a sensor's number keeps its labels and its depot for ever. To
//! relabel or move one is to retire that number and add another with the same name. A change is made to a copy, which
//! replaces the catalog only if nothing was refused.

use std::sync::Arc;

use foldhash::fast::RandomState;
use foldhash::{HashMap, HashMapExt, HashSet};
use indexmap::IndexSet;
use serde::{Deserialize, Serialize};

use crate::catalog::too_many_groups;
use crate::columns::Columns;
use crate::fleet::{MAX_SENSORS, check_size, too_many_sensors};
use crate::{
    Catalog, DepotEntry, DepotId, Edition, Fleet, FleetEdit, FleetSensor, HubEntry, HubId, Problems, Profile, Sensor,
    SensorNo, StaleAfter, Time,
};

/// How many of a depot's sensors may have left the file together, before its later rows have to be looked up by name.
const NEARBY: usize = 16;

/// What applying a fleet would do, by name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct FleetDiff {
    /// The fleet's version afterwards. Versions rise, but not by one.
    pub version: u32,
    pub hubs_added: Vec<String>,
    pub hubs_retired: Vec<String>,
    pub hubs_readdressed: Vec<String>,
    pub depots_added: Vec<String>,
    pub depots_retired: Vec<String>,
    /// Depot, old home, new home.
    pub depots_rehomed: Vec<(String, String, String)>,
    pub sensors_added: Vec<String>,
    pub sensors_retired: Vec<String>,
    /// Retired hubs, depots and sensors that are in the fleet again.
    pub hubs_brought_back: Vec<String>,
    pub depots_brought_back: Vec<String>,
    pub sensors_brought_back: Vec<String>,
    /// All their sensors start afresh.
    pub depots_relabelled: Vec<String>,
    pub sensors_relabelled: Vec<String>,
    /// Sensor, old depot, new depot.
    pub sensors_moved: Vec<(String, String, String)>,
    /// Readings of the moved sensors that are dated later than this count only at their new depots. It is fixed when the fleet is applied.
    #[serde(default)]
    #[schema(value_type = Option<i64>)]
    pub moved_at: Option<Time>,
    /// Those with another `period`, `uploads_every`, `sent_by` or valid range.
    pub sensors_reconfigured: Vec<String>,
    /// Those with another `stale_after`.
    #[serde(default)]
    pub depots_reconfigured: Vec<String>,
    pub columns_added: Vec<String>,
    pub columns_dropped: Vec<String>,
    /// The mappings that are added, changed, dropped or put in another order.
    pub mappings_changed: Vec<String>,
}

impl FleetDiff {
    pub fn is_empty(&self) -> bool {
        *self == FleetDiff { version: self.version, ..FleetDiff::default() }
    }

    /// Every hub and depot that it names.
    pub fn nodes(&self) -> impl Iterator<Item = &String> {
        let hubs = [&self.hubs_added, &self.hubs_brought_back, &self.hubs_readdressed, &self.hubs_retired];
        let depots = [&self.depots_added, &self.depots_brought_back, &self.depots_relabelled, &self.depots_retired];
        hubs.into_iter()
            .chain(depots)
            .flatten()
            .chain(&self.depots_reconfigured)
            .chain(self.depots_rehomed.iter().map(|it| &it.0))
    }

    pub fn sensors(&self) -> impl Iterator<Item = &String> {
        let come = [&self.sensors_added, &self.sensors_brought_back];
        let others = [&self.sensors_relabelled, &self.sensors_reconfigured, &self.sensors_retired];
        come.into_iter().chain(others).flatten().chain(self.sensors_moved.iter().map(|it| &it.0))
    }

    pub fn columns(&self) -> impl Iterator<Item = &String> {
        self.columns_added.iter().chain(&self.columns_dropped)
    }
}

impl Catalog {
    pub fn diff(&self, fleet: &Fleet) -> Result<FleetDiff, Problems> {
        self.changed(&self.tidy(fleet.clone())?, 0).map(|(_, diff)| diff)
    }

    /// Makes `fleet` the fleet, less any padding that is new. A fleet that changes nothing leaves the version as it is.
    pub fn apply(&mut self, fleet: &Fleet, now: Time) -> Result<FleetDiff, Problems> {
        self.apply_verbatim(&self.tidy(fleet.clone())?, now)
    }

    /// The same, but it keeps all padding.
    pub fn apply_verbatim(&mut self, fleet: &Fleet, now: Time) -> Result<FleetDiff, Problems> {
        let (changed, diff) = self.changed(fleet, now)?;
        if !diff.is_empty() {
            *self = changed;
        }
        Ok(diff)
    }

    fn changed(&self, fleet: &Fleet, now: Time) -> Result<(Catalog, FleetDiff), Problems> {
        Problems::check(fleet.flaws().into_iter().map(|(_, flaw)| flaw))?;
        self.merged(fleet, None, now)
    }

    /// With an `edit`, `fleet` is its rows, and only what it names is retired.
    pub(crate) fn merged(
        &self,
        fleet: &Fleet,
        edit: Option<&FleetEdit>,
        now: Time,
    ) -> Result<(Catalog, FleetDiff), Problems> {
        let mut changed = self.clone();
        changed.version += 1;
        let mut diff = changed.merge(fleet, edit, now)?;
        diff.version = if diff.is_empty() { self.fleet_version } else { changed.version };
        changed.fleet_version = diff.version;
        if !diff.is_empty() {
            changed.note_change_of_fleet(self, now);
        }
        let overfull = changed.find_groups(self);
        Problems::check(overfull.iter().map(|id| too_many_groups().describe(&self.queries[id].name)))?;
        Ok((changed, diff))
    }

    /// Brings in a sound fleet under the present version. After an error the catalog must be dropped.
    pub(crate) fn merge(&mut self, fleet: &Fleet, edit: Option<&FleetEdit>, now: Time) -> Result<FleetDiff, Problems> {
        let (mut diff, size) = (FleetDiff::default(), (self.depots.len(), self.sensor_count()));
        let sent_by = self.column_of_senders(fleet, edit);
        let [of_depots, of_sensors] = self.merge_columns((fleet, sent_by), edit, &mut diff)?;
        let mut merge = Merge { catalog: self, fleet, edit, diff, refusals: Vec::new() };
        let hubs = merge.hubs();
        let depots = merge.depots(&hubs, &of_depots, now);
        merge.sensors(&depots, &of_sensors);
        let senders = Vec::from_iter(merge.catalog.mappings.extract_if(.., |it| !it.is_mapping()));
        merge.mappings()?;
        merge.catalog.mappings.extend(crate::senders::merged(&senders, (fleet, sent_by), &mut merge.diff));
        merge.names_keep_their_roles();
        Problems::check(merge.refusals)?;
        let diff = merge.diff;
        // An earlier release may have let in more.
        let grown = |old: usize, new: usize| if new > old { new } else { 0 };
        Problems::check(check_size(grown(size.0, self.depots.len()), grown(size.1, self.sensor_count())).err())?;
        self.extend_lineages();
        self.review_name_index();
        Ok(diff)
    }
}

/// Splits numbered names into those that `wanted` has, by its own strings, and the numbers of the rest.
fn split<'a, 'b, N>(
    known: impl Iterator<Item = (N, &'b String)>,
    wanted: impl Iterator<Item = &'a String>,
) -> (HashMap<&'a String, N>, Vec<N>) {
    let wanted: HashSet<_> = wanted.collect();
    let (mut kept, mut gone) = (HashMap::new(), Vec::new());
    for (number, name) in known {
        match wanted.get(name) {
            Some(&name) => drop(kept.insert(name, number)),
            None => gone.push(number),
        }
    }
    (kept, gone)
}

struct Merge<'a> {
    catalog: &'a mut Catalog,
    fleet: &'a Fleet,
    edit: Option<&'a FleetEdit>,
    diff: FleetDiff,
    refusals: Vec<String>,
}

impl<'a> Merge<'a> {
    fn hubs(&mut self) -> HashMap<&'a String, usize> {
        let hubs = &mut self.catalog.hubs;
        let known = hubs.iter().map(|hub| &hub.name).enumerate();
        let (mut ids, gone) = split(known, self.fleet.hubs.iter().map(|hub| &hub.name));
        for id in gone {
            let is_gone = self.edit.is_none_or(|edit| edit.retired_nodes.contains(&hubs[id].name));
            if is_gone && !std::mem::replace(&mut hubs[id].retired, true) {
                self.diff.hubs_retired.push(hubs[id].name.clone());
            }
        }
        for hub in &self.fleet.hubs {
            match ids.get(&hub.name).map(|&id| &mut hubs[id]) {
                None => {
                    ids.insert(&hub.name, hubs.len());
                    hubs.push(HubEntry { name: hub.name.clone(), address: hub.address.clone(), retired: false });
                    self.diff.hubs_added.push(hub.name.clone());
                }
                Some(old) if old.retired => {
                    (old.retired, old.address) = (false, hub.address.clone());
                    self.diff.hubs_brought_back.push(hub.name.clone());
                }
                Some(old) if old.address != hub.address => {
                    old.address.clone_from(&hub.address);
                    self.diff.hubs_readdressed.push(hub.name.clone());
                }
                Some(_) => {}
            }
        }
        ids
    }

    fn depots(
        &mut self,
        hub_ids: &HashMap<&String, usize>,
        columns: &Columns,
        now: Time,
    ) -> HashMap<&'a String, usize> {
        let Catalog { version, hubs, depots, .. } = &mut *self.catalog;
        let known = depots.iter().map(|depot| &depot.name).enumerate();
        let (mut ids, gone) = split(known, self.fleet.depots.iter().map(|depot| &depot.name));
        for id in gone {
            let is_gone = self.edit.is_none_or(|edit| edit.retired_nodes.contains(&depots[id].name));
            if is_gone && depots[id].retired_at.is_none() {
                depots[id].retired_at = Some(now);
                depots[id].retirements.retire_depot(*version);
                self.diff.depots_retired.push(depots[id].name.clone());
            }
        }
        for depot in &self.fleet.depots {
            let (name, home, labels) = (&depot.name, hub_ids[&depot.hub] as HubId, columns.labels(&depot.labels));
            let stale_after = StaleAfter::read(self.fleet, &depot.labels).expect("the fleet is sound");
            let Some(old) = ids.get(name).map(|&id| &mut depots[id]) else {
                ids.insert(name, depots.len());
                self.diff.depots_added.push(name.clone());
                depots
                    .push(DepotEntry { name: name.clone(), home, labels, stale_after, ..DepotEntry::default() }.into());
                continue;
            };
            if old.retired_at.is_some() {
                old.retired_at = None;
                old.retirements.bring_back_depot();
                self.diff.depots_brought_back.push(name.clone());
            }
            if old.labels != labels {
                let old = &mut **old;
                old.former_labels.push((old.sensors.len(), std::mem::replace(&mut old.labels, labels)));
                self.diff.depots_relabelled.push(name.clone());
            }
            if old.stale_after != stale_after {
                old.stale_after = stale_after;
                self.diff.depots_reconfigured.push(name.clone());
            }
            if old.home != home {
                self.diff.depots_rehomed.push((name.clone(), hubs[old.home as usize].name.clone(), depot.hub.clone()));
                old.home = home;
            }
        }
        ids
    }

    fn sensors(&mut self, depot_ids: &HashMap<&String, usize>, columns: &Columns) {
        let (before, fleet) = (self.catalog.depots.clone(), self.fleet);
        let (mut places, in_order) = (HashMap::new(), self.in_order(depot_ids));
        for place @ (id, number) in self.concerned(&in_order) {
            // A name's working sensor, if it has one, is the one that is kept.
            let sensor = &before[id].sensors[number];
            let kept = places.entry(&sensor.name).or_insert(place);
            *kept = if sensor.retired.is_none() { place } else { *kept };
        }
        let (Catalog { version, depots, label_sets, .. }, diff) = (&mut *self.catalog, &mut self.diff);
        let (mut sets, mut rows) = (IndexSet::<_, RandomState>::from_iter(label_sets.drain(..)), HashMap::new());
        let relabelled_depots: HashSet<_> = diff.depots_relabelled.iter().cloned().collect();
        for (row, sensor) in fleet.sensors.iter().enumerate() {
            crate::effort::check();
            let (name, id) = (&sensor.name, depot_ids[&sensor.depot]);
            let read = || {
                let profile = Profile::read(fleet, &sensor.labels).expect("the fleet is sound");
                let (set, _) = sets.insert_full(columns.labels(&sensor.labels));
                (set as u32, (profile != Profile::default()).then(|| Arc::new(profile)))
            };
            let (set, profile) = rows.entry(&sensor.labels).or_insert_with(read).clone();
            let place =
                in_order.get(row).copied().flatten().map(|(_, no)| (id, no.into())).or_else(|| places.remove(name));
            match place {
                None => diff.sensors_added.push(name.clone()),
                Some((old, number)) if depots[old].sensors[number].retired.is_some() => {
                    diff.sensors_brought_back.push(name.clone());
                }
                Some((old, _)) if old != id => {
                    diff.sensors_moved.push((name.clone(), depots[old].name.clone(), sensor.depot.clone()));
                }
                Some((_, number)) if depots[id].label_sets[number] != set => diff.sensors_relabelled.push(name.clone()),
                Some((_, number)) if depots[id].labels_of(number) != depots[id].labels => {
                    // A column has come back with another text, unless all of the depot's sensors start afresh anyway.
                    let is_own = !relabelled_depots.contains(&sensor.depot);
                    diff.sensors_relabelled.extend(is_own.then(|| name.clone()));
                }
                Some((_, number)) => {
                    if depots[id].sensors[number].profile != profile {
                        depots[id].sensors[number].profile = profile;
                        diff.sensors_reconfigured.push(name.clone());
                    }
                    continue;
                }
            }
            if let Some((old, number)) = place.filter(|&(old, number)| before[old].sensors[number].retired.is_none()) {
                depots[old].sensors[number].retired = Some(*version);
            }
            if depots[id].sensors.len() == MAX_SENSORS {
                self.refusals.push(too_many_sensors(&sensor.depot));
                continue;
            }
            depots[id].sensors.push(Sensor { name: name.clone(), added: *version, retired: None, profile });
            depots[id].label_sets.push(set);
        }
        label_sets.extend(sets);
        let mut gone = Vec::from_iter(places.into_values().filter(|it| before[it.0].sensors[it.1].retired.is_none()));
        gone.sort_unstable();
        for (id, number) in gone {
            depots[id].sensors[number].retired = Some(*version);
            diff.sensors_retired.push(before[id].sensors[number].name.clone());
        }
        for (id, depot) in depots.iter_mut().enumerate() {
            if before.get(id).is_none_or(|old| old.sensors.len() < depot.sensors.len()) {
                depot.sensors.shrink_to_fit();
                depot.label_sets.shrink_to_fit();
            }
        }
    }

    /// For each row of a whole fleet, its working sensor if that is its depot's next. Nearly all are, which spares a table of millions of names.
    fn in_order(&self, depot_ids: &HashMap<&String, usize>) -> Vec<Option<(DepotId, SensorNo)>> {
        if self.edit.is_some() || self.catalog.edition < Edition::Release0_6 {
            return Vec::new();
        }
        let mut passed = vec![0; self.catalog.depots.len()];
        let find = |row: &FleetSensor| {
            let id = depot_ids[&row.depot];
            let rest = &self.catalog.depots[id].sensors[passed[id]..];
            let skipped = rest.iter().take(NEARBY).position(|it| it.name == row.name)?;
            passed[id] += skipped + 1;
            rest[skipped].retired.is_none().then_some((id as DepotId, passed[id] as SensorNo - 1))
        };
        self.fleet.sensors.iter().map(find).collect()
    }

    /// The places of all the sensors that the change names, but for those that were found `in_order`. A whole fleet names every one,
    /// if only by leaving it out.
    fn concerned(&self, in_order: &[Option<(DepotId, SensorNo)>]) -> Vec<(usize, usize)> {
        let Some(edit) = self.edit else {
            let mut are_found = Vec::from_iter(self.catalog.depots.iter().map(|it| vec![false; it.sensors.len()]));
            in_order.iter().flatten().for_each(|&(id, no)| are_found[id as usize][usize::from(no)] = true);
            let others =
                |(id, all): (usize, Vec<bool>)| (0..all.len()).filter(move |&no| !all[no]).map(move |no| (id, no));
            return are_found.into_iter().enumerate().flat_map(others).collect();
        };
        let names = self.fleet.sensors.iter().map(|it| &it.name).chain(&edit.retired_sensors).map(String::as_str);
        self.catalog.places_of(names).into_iter().map(|(id, number)| (id as usize, number.into())).collect()
    }

    fn mappings(&mut self) -> Result<(), Problems> {
        let new = match self.edit {
            Some(edit) => edit.mappings.as_ref().unwrap_or(&self.catalog.mappings).clone(),
            None => self.catalog.mappings_in(self.fleet)?,
        };
        let old = std::mem::replace(&mut self.catalog.mappings, new);
        let new = &self.catalog.mappings;
        let changed = new.iter().filter(|it| !old.contains(it));
        let dropped = old.iter().filter(|it| new.iter().all(|other| other.name != it.name));
        let mut changed: Vec<_> = changed.chain(dropped).collect();
        if changed.is_empty() {
            changed.extend(new.iter().zip(&old).filter(|(new, old)| new != old).map(|(new, _)| new));
        }
        self.diff.mappings_changed.extend(changed.into_iter().map(|definition| definition.name.clone()));
        Ok(())
    }

    /// A retired hub's name must not come back as a depot's, nor the other way round.
    fn names_keep_their_roles(&mut self) {
        let hubs: HashSet<_> = self.catalog.hubs.iter().map(|hub| &hub.name).collect();
        let both = self.catalog.depots.iter().filter(|depot| hubs.contains(&depot.name)).map(|depot| &depot.name);
        self.refusals.extend(both.map(|name| format!("node `{name}` was retired in another role; give it a new name")));
    }
}
