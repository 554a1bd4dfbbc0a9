//! A change of fleet as the catalog's history keeps it. Its size follows what changed, and not the fleet's.

use std::collections::{BTreeSet, HashSet};

use serde::{Deserialize, Serialize};
use tiertrack_mapping::Definition;

use crate::{Catalog, Fleet, FleetDiff, Problems, Time};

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
}

impl Catalog {
    /// Call when `fleet` has just been applied as it stands, and has made this `diff`.
    pub fn edit_of(&self, mut fleet: Fleet, diff: &FleetDiff) -> FleetEdit {
        // A new column has a text in every row.
        if diff.columns_added.is_empty() {
            let sensors = [&diff.sensors_added, &diff.sensors_brought_back, &diff.sensors_relabelled];
            let sensors = sensors.into_iter().flatten().chain(&diff.sensors_reconfigured);
            let sensors: HashSet<_> = sensors.chain(diff.sensors_moved.iter().map(|it| &it.0)).collect();
            let mut depots: HashSet<_> = diff.depots_relabelled.iter().collect();
            fleet.sensors.retain(|it| sensors.contains(&it.name) || depots.contains(&it.depot));

            depots.extend(diff.depots_added.iter().chain(&diff.depots_brought_back).chain(&diff.depots_reconfigured));
            depots.extend(diff.depots_rehomed.iter().map(|it| &it.0).chain(fleet.sensors.iter().map(|it| &it.depot)));
            fleet.depots.retain(|it| depots.contains(&it.name));

            let hubs = [&diff.hubs_added, &diff.hubs_brought_back, &diff.hubs_readdressed].into_iter().flatten();
            let hubs: HashSet<_> = hubs.chain(fleet.depots.iter().map(|it| &it.hub)).collect();
            fleet.hubs.retain(|it| hubs.contains(&it.name));
        }
        FleetEdit {
            rows: Fleet { mappings: String::new(), ..fleet },
            retired_nodes: diff.hubs_retired.iter().chain(&diff.depots_retired).cloned().collect(),
            retired_sensors: diff.sensors_retired.iter().cloned().collect(),
            mappings: (!diff.mappings_changed.is_empty()).then(|| self.mappings.clone()),
            moved_at: diff.moved_at,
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
