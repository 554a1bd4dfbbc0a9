//! Changes a catalog's fleet.
//!
//! What was counted under a name must keep its meaning, so the only changes are to add, to retire and to rehome. A
//! change is made to a copy, which replaces the catalog only if nothing was refused.

use std::collections::{HashMap, HashSet};

use indexmap::IndexSet;
use serde::{Deserialize, Serialize};

use crate::catalog::too_many_groups;
use crate::fleet::{MAX_SENSORS, too_many_sensors};
use crate::{Catalog, DepotEntry, Fleet, HubEntry, HubId, Problems, Sensor, Time};

/// What applying a fleet would do, by name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct FleetDiff {
    pub hubs_added: Vec<String>,
    pub hubs_retired: Vec<String>,
    pub hubs_readdressed: Vec<String>,
    pub depots_added: Vec<String>,
    pub depots_retired: Vec<String>,
    /// Depot, old home, new home.
    pub depots_rehomed: Vec<(String, String, String)>,
    pub sensors_added: Vec<String>,
    pub sensors_retired: Vec<String>,
}

impl Catalog {
    pub fn diff(&self, fleet: &Fleet) -> Result<FleetDiff, Problems> {
        self.changed(fleet, 0).map(|(_, diff)| diff)
    }

    /// Makes `fleet` the fleet. Refuses to relabel or move a sensor, to relabel a depot, or to reuse a retired name.
    /// A fleet that changes nothing leaves the version as it is.
    pub fn apply(&mut self, fleet: &Fleet, now: Time) -> Result<FleetDiff, Problems> {
        let (changed, diff) = self.changed(fleet, now)?;
        if diff != FleetDiff::default() {
            *self = changed;
        }
        Ok(diff)
    }

    fn changed(&self, fleet: &Fleet, now: Time) -> Result<(Catalog, FleetDiff), Problems> {
        Problems::check(fleet.flaws().into_iter().map(|(_, flaw)| flaw))?;
        let mut changed = self.clone();
        changed.version += 1;
        let diff = changed.merge(fleet, now)?;
        let overfull = changed.find_groups(self);
        Problems::check(overfull.iter().map(|id| too_many_groups().describe(&self.queries[id].name)))?;
        Ok((changed, diff))
    }

    /// Brings in a sound fleet under the present version. After an error the catalog must be dropped.
    pub(crate) fn merge(&mut self, fleet: &Fleet, now: Time) -> Result<FleetDiff, Problems> {
        let depot_order = column_order("depots.csv", &self.schema.depot_labels, &fleet.depot_labels)?;
        let sensor_order = column_order("sensors.csv", &self.schema.sensor_labels, &fleet.sensor_labels)?;
        let mut merge = Merge { catalog: self, fleet, diff: FleetDiff::default(), refusals: Vec::new() };
        let hubs = merge.hubs();
        let depots = merge.depots(&hubs, &depot_order, now);
        merge.sensors(&depots, &sensor_order);
        merge.names_keep_their_roles();
        Problems::check(merge.refusals)?;
        Ok(merge.diff)
    }
}

/// Where each of the catalog's labels stands in a file.
fn column_order(file: &str, ours: &[String], theirs: &[String]) -> Result<Vec<usize>, Problems> {
    let order: Option<Vec<_>> = ours.iter().map(|label| theirs.iter().position(|other| other == label)).collect();
    let refusal = || format!("{file}: labels cannot be added, dropped or renamed; keep them as `{}`", ours.join(","));
    order.filter(|_| ours.len() == theirs.len()).ok_or_else(|| Problems(vec![refusal()]))
}

fn reordered(labels: &[String], order: &[usize]) -> Vec<String> {
    order.iter().map(|&column| labels[column].clone()).collect()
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

fn reused(what: &str, name: &str) -> String {
    format!("{what} `{name}` was retired, and its name cannot be used again; give it a new one")
}

fn altered(what: &str, name: &str, change: &str) -> String {
    format!("{what} `{name}` cannot {change}; drop it, and add it again under a new name")
}

struct Merge<'a> {
    catalog: &'a mut Catalog,
    fleet: &'a Fleet,
    diff: FleetDiff,
    refusals: Vec<String>,
}

impl<'a> Merge<'a> {
    fn hubs(&mut self) -> HashMap<&'a String, usize> {
        let hubs = &mut self.catalog.hubs;
        let known = hubs.iter().map(|hub| &hub.name).enumerate();
        let (mut ids, gone) = split(known, self.fleet.hubs.iter().map(|hub| &hub.name));
        for id in gone {
            if !std::mem::replace(&mut hubs[id].retired, true) {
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
                Some(old) if old.retired => self.refusals.push(reused("hub", &hub.name)),
                Some(old) if old.address != hub.address => {
                    old.address.clone_from(&hub.address);
                    self.diff.hubs_readdressed.push(hub.name.clone());
                }
                Some(_) => {}
            }
        }
        ids
    }

    fn depots(&mut self, hub_ids: &HashMap<&String, usize>, order: &[usize], now: Time) -> HashMap<&'a String, usize> {
        let Catalog { hubs, depots, .. } = &mut *self.catalog;
        let known = depots.iter().map(|depot| &depot.name).enumerate();
        let (mut ids, gone) = split(known, self.fleet.depots.iter().map(|depot| &depot.name));
        for id in gone {
            if depots[id].retired_at.is_none() {
                depots[id].retired_at = Some(now);
                self.diff.depots_retired.push(depots[id].name.clone());
            }
        }
        for depot in &self.fleet.depots {
            let (name, home, labels) =
                (depot.name.clone(), hub_ids[&depot.hub] as HubId, reordered(&depot.labels, order));
            match ids.get(&name).map(|&id| &mut depots[id]) {
                None => {
                    ids.insert(&depot.name, depots.len());
                    self.diff.depots_added.push(name.clone());
                    depots.push(DepotEntry {
                        name,
                        home,
                        retired_at: None,
                        sensors: vec![],
                        labels,
                        label_sets: vec![],
                    });
                }
                Some(old) if old.retired_at.is_some() => self.refusals.push(reused("depot", &name)),
                Some(old) if old.labels != labels => self.refusals.push(altered("depot", &name, "change its labels")),
                Some(old) if old.home != home => {
                    self.diff.depots_rehomed.push((name, hubs[old.home as usize].name.clone(), depot.hub.clone()));
                    old.home = home;
                }
                Some(_) => {}
            }
        }
        ids
    }

    fn sensors(&mut self, depot_ids: &HashMap<&String, usize>, order: &[usize]) {
        let Catalog { version, depots, label_sets, .. } = &mut *self.catalog;
        let known = depots.iter().enumerate().flat_map(|(id, depot)| {
            depot.sensors.iter().enumerate().map(move |(number, sensor)| ((id, number), &sensor.name))
        });
        let (places, gone) = split(known, self.fleet.sensors.iter().map(|sensor| &sensor.name));
        for (id, number) in gone {
            let sensor = &mut depots[id].sensors[number];
            if sensor.retired.is_none() {
                sensor.retired = Some(*version);
                self.diff.sensors_retired.push(sensor.name.clone());
            }
        }
        let mut sets: IndexSet<_> = label_sets.drain(..).collect();
        for sensor in &self.fleet.sensors {
            let (name, id) = (&sensor.name, depot_ids[&sensor.depot]);
            let (set, _) = sets.insert_full(reordered(&sensor.labels, order));
            let refusal = match places.get(name) {
                None if depots[id].sensors.len() == MAX_SENSORS => too_many_sensors(&sensor.depot),
                None => {
                    depots[id].sensors.push(Sensor { name: name.clone(), added: *version, retired: None });
                    depots[id].label_sets.push(set);
                    self.diff.sensors_added.push(name.clone());
                    continue;
                }
                Some(&(old, number)) if depots[old].sensors[number].retired.is_some() => reused("sensor", name),
                Some(&(old, _)) if old != id => altered("sensor", name, "move to another depot"),
                Some(&(_, number)) if depots[id].label_sets[number] != set => {
                    altered("sensor", name, "change its labels")
                }
                Some(_) => continue,
            };
            self.refusals.push(refusal);
        }
        label_sets.extend(sets);
    }

    /// A retired hub's name must not come back as a depot's, nor the other way round.
    fn names_keep_their_roles(&mut self) {
        let hubs: HashSet<_> = self.catalog.hubs.iter().map(|hub| &hub.name).collect();
        let both = self.catalog.depots.iter().filter(|depot| hubs.contains(&depot.name));
        self.refusals.extend(both.map(|depot| reused("node", &depot.name)));
    }
}
