//! A change of fleet as an operator sends it: only what differs.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use crate::fleet_rows::lacking;
use crate::folder::spelling::trimmed;
use crate::{
    Catalog, DepotEntry, Fleet, FleetDepot, FleetDiff, FleetEdit, FleetHub, FleetSensor, Problems, StaleAfter, Time,
};

/// Each row is added, or replaces the one of its name. All that it does not name stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FleetPatch {
    pub hubs: Vec<FleetHub>,
    /// Every column of `depots.csv` after `depot` and `hub`. It is needed with `depots`, or to add or drop a column.
    pub depot_labels: Option<Vec<String>>,
    pub depots: Vec<FleetDepot>,
    /// The same for `sensors.csv`, after `sensor` and `depot`.
    pub sensor_labels: Option<Vec<String>>,
    pub sensors: Vec<FleetSensor>,
    /// Hubs and depots. A depot's sensors are retired with it, unless they are moved.
    pub retired_nodes: BTreeSet<String>,
    pub retired_sensors: BTreeSet<String>,
    /// The whole text of `mappings.toml`.
    pub mappings: Option<String>,
}

impl FleetPatch {
    /// `mappings` is the text that the edit's were read from.
    pub(crate) fn of(edit: FleetEdit, mappings: String) -> FleetPatch {
        let Fleet { hubs, depot_labels, depots, sensor_labels, sensors, .. } = edit.rows;
        FleetPatch {
            hubs,
            depot_labels: Some(depot_labels),
            depots,
            sensor_labels: Some(sensor_labels),
            sensors,
            retired_nodes: edit.retired_nodes,
            retired_sensors: edit.retired_sensors,
            mappings: edit.mappings.and(Some(mappings)),
        }
    }
}

impl Catalog {
    /// What would make `fleet` the fleet.
    pub fn patch_to(&self, fleet: &Fleet) -> Result<FleetPatch, Problems> {
        let (fleet, mut after) = (self.tidy(fleet.clone())?, self.clone());
        let (diff, mappings) = (after.apply_verbatim(&fleet, 0)?, fleet.mappings.clone());
        Ok(FleetPatch::of(after.edit_of(fleet, &diff), mappings))
    }

    /// Also returns its rows, with those that they imply. One that changes nothing leaves the version as it is.
    pub fn apply_patch(&mut self, patch: FleetPatch, now: Time) -> Result<(Fleet, FleetDiff), Problems> {
        let edit = self.edit_for(patch)?;
        let (changed, diff) = self.merged(&edit.rows, Some(&edit), now)?;
        if !diff.is_empty() {
            *self = changed;
        }
        Ok((edit.rows, diff))
    }

    /// Its rows have every hub and depot, so that they can be checked as a whole fleet is.
    fn edit_for(&self, patch: FleetPatch) -> Result<FleetEdit, Problems> {
        Problems::check(self.flaws_of(&patch))?;
        let FleetPatch { mut hubs, depots, sensors, retired_nodes, mut retired_sensors, mappings, .. } = patch;
        let given = HashSet::from_iter(hubs.iter().flat_map(|hub| [hub.name.clone(), trimmed(&hub.name).to_owned()]));
        hubs.extend(self.hub_rows().filter(|hub| !given.contains(&hub.name) && !retired_nodes.contains(&hub.name)));
        let mut rows = self.tidy(Fleet {
            hubs,
            depot_labels: patch.depot_labels.unwrap_or_else(|| self.depot_label_columns()),
            depots,
            sensor_labels: patch.sensor_labels.unwrap_or_else(|| self.sensor_label_columns()),
            sensors,
            mappings: mappings.clone().unwrap_or_else(|| tiertrack_mapping::write_file(&self.mappings)),
            ..Fleet::default()
        })?;

        // The depots that it does not name must keep theirs.
        for column in lacking(&[StaleAfter::COLUMN], [&rows.sensor_labels, &rows.depot_labels]) {
            rows.depot_labels.push(column);
            rows.depots.iter_mut().for_each(|row| row.labels.push(String::new()));
        }
        let is_kept = |name: &&str| rows.depot_labels.iter().chain(&rows.sensor_labels).any(|it| it == name);
        let drops_a_column = !self.columns().iter().all(is_kept);
        let (mut relabelled, mut unchanged) = (Vec::new(), Vec::new());
        let depots = HashMap::from_iter(rows.depots.iter().map(|row| (&row.name, row)));
        let sensors = HashSet::from_iter(rows.sensors.iter().map(|row| row.name.clone()));
        for depot in self.working_depots() {
            if let Some(row) = depots.get(&depot.name) {
                relabelled.extend(self.relabels(depot, row, &rows.depot_labels, drops_a_column).then_some(depot));
            } else if retired_nodes.contains(&depot.name) {
                let staying = depot.sensors.iter().filter(|it| it.retired.is_none() && !sensors.contains(&it.name));
                retired_sensors.extend(staying.map(|sensor| sensor.name.clone()));
            } else {
                unchanged.push(self.depot_row(depot, &rows.depot_labels));
            }
        }
        rows.depots.append(&mut unchanged);
        Problems::check(rows.flaws().into_iter().map(|(_, flaw)| flaw))?;

        // The sensors of a relabelled depot start afresh, and must keep their profiles.
        let more = lacking(&self.other_sensor_columns(), [&rows.sensor_labels, &rows.depot_labels]);
        rows.sensor_labels.extend(more.into_iter().filter(|_| !relabelled.is_empty()));
        rows.sensors.iter_mut().for_each(|row| row.labels.resize(rows.sensor_labels.len(), String::new()));
        let implied = relabelled.into_iter().flat_map(|depot| self.sensor_rows(depot, &rows.sensor_labels));
        rows.sensors.extend(implied.filter(|row| !sensors.contains(&row.name) && !retired_sensors.contains(&row.name)));
        let mappings = mappings.map(|_| self.mappings_in(&rows)).transpose()?;
        Ok(FleetEdit { rows, retired_nodes, retired_sensors, mappings, ..FleetEdit::default() })
    }

    /// Whether its row may relabel any of its sensors.
    fn relabels(&self, depot: &DepotEntry, row: &FleetDepot, columns: &[String], drops_a_column: bool) -> bool {
        let old = |column| self.schema.depot_labels.iter().zip(&depot.labels).find(|it| it.0 == column);
        // A column that comes back has its old texts, unless a row gives another.
        let dropped = || depot.dropped_labels.iter().flat_map(|(labels, _)| labels);
        columns.iter().zip(&row.labels).any(|(column, text)| match old(column) {
            Some((_, old)) => old != text,
            None if self.edition == crate::Edition::Release0_4 => false,
            None if self.edition == crate::Edition::Present && !text.is_empty() => {
                drops_a_column || !depot.dropped_labels.is_empty() || self.columns().contains(&**column)
            }
            None => dropped().any(|(name, old)| name.eq_ignore_ascii_case(column) && old != text),
        })
    }

    fn flaws_of(&self, patch: &FleetPatch) -> Vec<String> {
        let headers =
            [("depot", &patch.depot_labels, patch.depots.len()), ("sensor", &patch.sensor_labels, patch.sensors.len())];
        let headless = headers.into_iter().filter(|&(_, header, rows)| header.is_none() && rows > 0);
        let mut flaws = Vec::from_iter(
            headless.map(|(what, ..)| format!("`{what}s` has no header; list its columns in `{what}_labels`")),
        );

        let nodes = self.hubs.iter().map(|hub| &hub.name).chain(self.depots.iter().map(|depot| &depot.name));
        let nodes = HashSet::from_iter(nodes.filter(|name| patch.retired_nodes.contains(*name)));
        let places = self.places_of(patch.retired_sensors.iter().map(String::as_str)).into_iter();
        let sensors =
            HashSet::from_iter(places.map(|(id, no)| &self.depots[id as usize].sensors[usize::from(no)].name));
        let unknown = patch.retired_nodes.iter().filter(|name| !nodes.contains(name));
        let unknown = unknown.chain(patch.retired_sensors.iter().filter(|name| !sensors.contains(name)));
        flaws.extend(unknown.map(|name| format!("`{name}` cannot be retired, since the fleet has never had it")));

        let nodes = patch.hubs.iter().map(|hub| &hub.name).chain(patch.depots.iter().map(|depot| &depot.name));
        let sensors = patch.sensors.iter().map(|it| &it.name).filter(|name| patch.retired_sensors.contains(*name));
        let both = nodes.filter(|name| patch.retired_nodes.contains(*name)).chain(sensors);
        flaws.extend(both.map(|name| format!("`{name}` has a row and is also retired; leave out one of those")));
        flaws
    }
}
