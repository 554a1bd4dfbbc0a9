//! A change of fleet as the catalog's history keeps it. Its size follows what changed, and not the fleet's.

use std::collections::BTreeSet;

use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use tiertrack_mapping::Definition;

use crate::{Catalog, Fleet, FleetDiff, FleetSensor, Problems, Time};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetEdit {
    /// Every column, the rows that changed, and the depots and hubs that those name. It has no mappings.
    pub rows: Fleet,
    /// Hubs and depots.
    pub retired_nodes: BTreeSet<String>,
    pub retired_sensors: BTreeSet<String>,
    /// All of them, if any has changed.
    pub mappings: Option<Vec<Definition>>,
    pub moved_at: Option<Time>,
    /// Its other rows of hubs and depots are as they were.
    pub changed_nodes: BTreeSet<String>,
    /// Those that were added or dropped.
    pub changed_columns: Vec<String>,
}

impl Catalog {
    /// Call when `fleet` has just been applied as it stands, and has made this `diff`.
    pub fn edit_of(&self, mut fleet: Fleet, diff: &FleetDiff) -> FleetEdit {
        // A row that is left out has no text in a new column.
        let new_columns = |header: &[String]| Vec::from_iter(header.iter().map(|it| diff.columns_added.contains(it)));
        let (of_depots, of_sensors) = (new_columns(&fleet.depot_labels), new_columns(&fleet.sensor_labels));
        let fills = |is_new: &[bool], row: &[String]| is_new.iter().zip(row).any(|it| *it.0 && !it.1.is_empty());

        let (sensors, nodes) = (HashSet::from_iter(diff.sensors()), BTreeSet::from_iter(diff.nodes().cloned()));
        let mut depots = HashSet::from_iter(&diff.depots_relabelled);
        let is_changed = |it: &FleetSensor| sensors.contains(&it.name) || depots.contains(&it.depot);
        fleet.sensors.retain(|it| is_changed(it) || fills(&of_sensors, &it.labels));
        depots.extend(fleet.sensors.iter().map(|it| &it.depot));
        fleet
            .depots
            .retain(|it| nodes.contains(&it.name) || depots.contains(&it.name) || fills(&of_depots, &it.labels));
        let hubs = HashSet::from_iter(fleet.depots.iter().map(|it| &it.hub));
        fleet.hubs.retain(|it| nodes.contains(&it.name) || hubs.contains(&it.name));
        FleetEdit {
            rows: Fleet { mappings: String::new(), ..fleet },
            retired_nodes: diff.hubs_retired.iter().chain(&diff.depots_retired).cloned().collect(),
            retired_sensors: diff.sensors_retired.iter().cloned().collect(),
            mappings: (!diff.mappings_changed.is_empty())
                .then(|| self.mappings.iter().filter(|it| it.is_mapping()).cloned().collect()),
            moved_at: diff.moved_at,
            changed_nodes: nodes,
            changed_columns: diff.columns().cloned().collect(),
        }
    }

    /// Makes a change again, on the catalog that it was first made on, with the time that it had then.
    pub fn apply_edit(&mut self, edit: &FleetEdit, time: Time) -> Result<FleetDiff, Problems> {
        let (mut changed, mut diff) = self.merged(&edit.rows, Some(edit), time)?;
        changed.note_moves(&mut diff, |_| edit.moved_at.unwrap_or(time));
        changed.pin_ended_rules(self);
        *self = changed;
        Ok(diff)
    }
}
