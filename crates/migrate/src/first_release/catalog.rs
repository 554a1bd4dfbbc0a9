//! Rebuilds the fleet and the queries of an old state, by making the operators' changes again in their order.
//!
//! Cursors name catalog versions, and depots' logs name sensors by number, so both are kept. Queries and their groups get
//! new numbers, which only the roots' own state has to follow.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde_json::json;
use tiertrack_query::{Catalog, Cell, Fleet, FleetDepot, FleetHub, FleetSensor, Problems, QueryId, QueryText, Version};

use super::format4::{self as old, Bound, Fold};

/// For each old query whose rows are kept, its new id and each group's new number.
pub struct Renumbering(BTreeMap<u32, (QueryId, Vec<Option<u32>>)>);

impl Renumbering {
    pub fn cell(&self, (query, group): old::Cell) -> Option<Cell> {
        let (query, groups) = self.0.get(&query)?;
        Some(Cell { query: *query, group: (*groups.get(group as usize)?)? })
    }
}

pub fn rebuild(old: &old::Catalog) -> Result<(Catalog, Renumbering), Problems> {
    let (renewed, kept): (Vec<_>, Vec<_>) = old.queries.iter().partition(|(_, query)| starts_afresh(query));
    let founding = kept.iter().filter(|(_, query)| query.born == 0).map(|(_, query)| (query.name.clone(), text(query)));
    let mut catalog = Catalog::found(&fleet_at(old, 0), &founding.collect())?;

    let fleets = fleet_versions(old);
    let added: BTreeMap<Version, _> = kept.iter().map(|(_, query)| (query.born, query)).collect();
    for &version in fleets.iter().chain(added.keys()).filter(|&&version| version > 0).collect::<BTreeSet<_>>() {
        catalog.version = version - 1;
        match added.get(&version) {
            Some(query) => drop(catalog.put_query(&query.name, &text(query), query.since.map_or(0, |it| it - 1))?),
            None => drop(catalog.apply_verbatim(&fleet_at(old, version), 0)?),
        }
    }
    catalog.version = old.version;
    for (_, query) in renewed {
        catalog.put_query(&query.name, &text(query), 0)?;
    }
    catalog.hubs.iter_mut().zip(&old.hubs).for_each(|(hub, old)| hub.retired = old.retired);
    catalog.depots.iter_mut().zip(&old.depots).for_each(|(depot, old)| depot.retired_at = old.retired_at);

    let renumber = |(&old_id, old): (&u32, &old::Query)| {
        let (id, query) = catalog.query(&old.name).expect("it has just been put");
        let labels = |group| query.group(group).map(|(_, label)| label.to_string()).collect::<Vec<_>>();
        let numbers: HashMap<_, _> = (0..query.groups.len()).map(|group| (labels(group), group as u32)).collect();
        (old_id, (id, old.groups.iter().map(|labels| numbers.get(labels).copied()).collect()))
    };
    let renumbering = Renumbering(kept.into_iter().map(renumber).collect());
    Ok((catalog, renumbering))
}

/// The versions that added or retired a sensor.
pub fn fleet_versions(old: &old::Catalog) -> BTreeSet<Version> {
    let sensors = old.depots.iter().flat_map(|depot| &depot.sensors);
    sensors.flat_map(|sensor| [Some(sensor.added), sensor.retired]).flatten().collect()
}

/// A maximum or minimum over `latest` was kept for each depot, under numbers that only the old release could work out. It
/// has no history to lose, so it becomes a new query, which each depot answers in its first report.
fn starts_afresh(query: &old::Query) -> bool {
    query.every.is_none() && matches!(query.fold, Fold::Max | Fold::Min)
}

/// Every hub and depot is in every version, so that they keep their numbers.
fn fleet_at(old: &old::Catalog, version: Version) -> Fleet {
    let mut fleet =
        Fleet { depot_labels: old.depot_labels.clone(), sensor_labels: old.sensor_labels.clone(), ..Fleet::default() };
    fleet.always_labels = [&old.sensor_labels[..], &old.depot_labels].concat();
    fleet.hubs.extend(old.hubs.iter().map(|hub| FleetHub { name: hub.name.clone(), address: hub.address.clone() }));
    for depot in &old.depots {
        let (name, hub) = (&depot.name, old.hubs[depot.home as usize].name.clone());
        fleet.depots.push(FleetDepot { name: name.clone(), hub, labels: depot.labels.clone() });
        for (sensor, &labels) in depot.sensors.iter().zip(&depot.label_sets) {
            if sensor.added <= version && sensor.retired.is_none_or(|retired| retired > version) {
                let labels = old.label_sets[labels].clone();
                fleet.sensors.push(FleetSensor { name: sensor.name.clone(), depot: name.clone(), labels });
            }
        }
    }
    fleet
}

/// By way of the API's JSON, which never drops or renames a field.
fn text(query: &old::Query) -> QueryText {
    let within = match &query.within {
        Bound::Absolute(bound) => json!(bound),
        Bound::Relative(bound) => json!(bound),
    };
    let alarm = query.alarm.map(|(above, below)| json!({ "above": above, "below": below }));
    let text =
        json!({ "sql": query.sql, "within": within, "every": query.every, "for": query.held_for, "alarm": alarm });
    serde_json::from_value(text).expect("the API still takes a query in this form")
}
