//! The column `sent_by` of `sensors.csv`, which names the device that a sensor's messages must come from. It is no label.

use std::collections::BTreeMap;

use foldhash::HashMap;
use tiertrack_mapping::{Definition, Senders};

use crate::{Catalog, DepotEntry, Edition, Fleet, FleetDiff, FleetEdit};

pub(crate) const SENT_BY: &str = "sent_by";

impl Catalog {
    /// Where a fleet that is about to be merged has it. A label of that name from before 0.6.0 stays one until it is dropped.
    pub(crate) fn column_of_senders(&self, fleet: &Fleet, edit: Option<&FleetEdit>) -> Option<usize> {
        let added = edit.into_iter().flat_map(|edit| &edit.changed_columns);
        let mut labels = self.schema.sensor_labels.iter().chain(&fleet.always_labels).chain(added);
        let is_label = self.edition < Edition::Release0_6 || labels.any(|name| is_sent_by(name));
        fleet.sensor_labels.iter().position(|name| is_sent_by(name)).filter(|_| !is_label)
    }

    /// Whether the change has that column, and not as a label.
    pub fn takes_senders_from(&self, edit: &FleetEdit) -> bool {
        self.column_of_senders(&edit.rows, Some(edit)).is_some()
    }

    pub(crate) fn has_senders(&self) -> bool {
        self.mappings.iter().any(|it| !it.is_mapping())
    }

    pub(crate) fn senders_at(&self, depot: &DepotEntry) -> Senders {
        let own = Definition::part_senders(&self.mappings, &depot.name).1;
        own.and_then(Definition::senders).map(|it| it.1).unwrap_or_default()
    }
}

pub(crate) fn is_sent_by(column: &str) -> bool {
    column.eq_ignore_ascii_case(SENT_BY)
}

/// What `old` becomes under these rows, in order of depot. Call once the rest of `diff` is known.
pub(crate) fn merged(
    old: &[Definition],
    (fleet, column): (&Fleet, Option<usize>),
    diff: &mut FleetDiff,
) -> Vec<Definition> {
    if old.is_empty() && column.is_none() {
        return Vec::new();
    }
    let mut all = HashMap::default();
    for (depot, senders) in old.iter().filter_map(Definition::senders) {
        all.extend(senders.into_iter().map(|(sensor, device)| (sensor, (depot, device))));
    }
    diff.sensors_retired.iter().for_each(|name| drop(all.remove(name)));
    let (mut by_depot, mut changed) = (BTreeMap::<&str, Senders>::new(), Vec::new());
    let named = foldhash::HashSet::from_iter(diff.sensors());
    for row in &fleet.sensors {
        let device = column.map(|column| row.labels[column].trim()).filter(|it| !it.is_empty());
        if all.remove(&row.name).as_ref().map(|it| &*it.1) != device && !named.contains(&row.name) {
            changed.push(row.name.clone());
        }
        if let Some(device) = device {
            by_depot.entry(&row.depot).or_default().insert(row.name.clone(), device.to_owned());
        }
    }
    diff.sensors_reconfigured.append(&mut changed);
    for (sensor, (depot, device)) in all {
        by_depot.entry(depot).or_default().insert(sensor, device);
    }
    by_depot.into_iter().map(|(depot, senders)| Definition::of_senders(depot, senders)).collect()
}
