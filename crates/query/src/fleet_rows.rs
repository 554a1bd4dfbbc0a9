//! A running fleet as the rows of its files. Applying those changes nothing.

use crate::condition::Label;
use crate::profile::length_as_text;
use crate::senders::{SENT_BY, is_sent_by};
use crate::{Catalog, DepotEntry, FleetDepot, FleetHub, FleetSensor, StaleAfter};

impl Catalog {
    pub(crate) fn working_depots(&self) -> impl Iterator<Item = &DepotEntry> {
        self.depots.iter().map(|depot| &**depot).filter(|depot| depot.retired_at.is_none())
    }

    pub(crate) fn hub_rows(&self) -> impl Iterator<Item = FleetHub> {
        let working = self.hubs.iter().filter(|hub| !hub.retired);
        working.map(|hub| FleetHub { name: hub.name.clone(), address: hub.address.clone() })
    }

    pub(crate) fn depot_label_columns(&self) -> Vec<String> {
        self.schema.depot_labels.iter().filter(|name| !name.is_empty()).cloned().collect()
    }

    pub(crate) fn sensor_label_columns(&self) -> Vec<String> {
        self.schema.sensor_labels.iter().filter(|name| !name.is_empty()).cloned().collect()
    }

    /// Those of `sensors.csv` that are no labels, and that its rows may need.
    pub(crate) fn other_sensor_columns(&self) -> Vec<&'static str> {
        crate::Profile::COLUMNS.into_iter().chain(self.has_senders().then_some(SENT_BY)).collect()
    }

    /// It has no text in a column that the fleet lacks.
    pub(crate) fn depot_row(&self, depot: &DepotEntry, columns: &[String]) -> FleetDepot {
        let field = |column: &String| match self.schema.depot_labels.iter().position(|name| name == column) {
            Some(place) => depot.labels[place].clone(),
            None if column.eq_ignore_ascii_case(StaleAfter::COLUMN) && depot.stale_after.is_quiet() => {
                length_as_text(depot.stale_after.as_millis())
            }
            None => String::new(),
        };
        let (name, hub) = (depot.name.clone(), self.hubs[depot.home as usize].name.clone());
        FleetDepot { name, hub, labels: columns.iter().map(field).collect() }
    }

    /// Those of a depot's working sensors.
    pub(crate) fn sensor_rows(&self, depot: &DepotEntry, columns: &[String]) -> impl Iterator<Item = FleetSensor> {
        self.rows_of_sensors(depot, columns, |_| true)
    }

    /// The same, of those whose names are wanted.
    pub(crate) fn rows_of_sensors(
        &self,
        depot: &DepotEntry,
        columns: &[String],
        is_wanted: impl Fn(&str) -> bool,
    ) -> impl Iterator<Item = FleetSensor> {
        let working =
            depot.sensors.iter().enumerate().filter(move |(_, it)| it.retired.is_none() && is_wanted(&it.name));
        let senders = self.senders_at(depot);
        working.map(move |(number, sensor)| {
            let field = |column: &String| match self.schema.sensor_labels.iter().position(|name| name == column) {
                Some(place) => self.label(depot, number, Label::OfSensor(place)).to_owned(),
                None if is_sent_by(column) => senders.get(&sensor.name).cloned().unwrap_or_default(),
                None => sensor.profile().field(column),
            };
            let (name, depot) = (sensor.name.clone(), depot.name.clone());
            FleetSensor { name, depot, labels: columns.iter().map(field).collect() }
        })
    }
}

/// Those of some columns that neither header has. A label from before one of them had a meaning takes its place.
pub(crate) fn lacking(columns: &[&str], headers: [&[String]; 2]) -> Vec<String> {
    let is_had = |column: &str| headers.into_iter().flatten().any(|name| name.eq_ignore_ascii_case(column));
    columns.iter().filter(|column| !is_had(column)).map(|&column| column.to_owned()).collect()
}
