//! Adds and drops label columns.
//!
//! Compiled queries name a label by its place in the schema. So a column that is dropped leaves its place vacant, with an
//! empty name and empty values, until another is added.

use indexmap::IndexSet;

use crate::condition::Label;
use crate::{Catalog, Fleet, FleetDiff, Problems, Profile};

/// How to turn a row of a file into a row of labels.
pub(crate) struct Columns(Vec<Column>);

#[derive(Clone, Copy, PartialEq)]
enum Column {
    Vacant,
    /// Each holds the column's place in the file.
    Kept(usize),
    Added(usize),
}

impl Columns {
    /// Brings `names` into line with a file's `header`, and lists the places of the columns that it dropped.
    fn update(
        names: &mut Vec<String>,
        header: &[String],
        is_label: fn(&str) -> bool,
        diff: &mut FleetDiff,
    ) -> (Columns, Vec<(usize, String)>) {
        let in_file = |name: &String| header.iter().position(|other| other == name);
        let mut columns: Vec<_> = names.iter().map(|name| in_file(name).map_or(Column::Vacant, Column::Kept)).collect();
        let gone =
            names.iter_mut().enumerate().filter(|(place, name)| columns[*place] == Column::Vacant && !name.is_empty());
        let dropped: Vec<_> = gone.map(|(place, name)| (place, std::mem::take(name))).collect();
        diff.columns_dropped.extend(dropped.iter().map(|(_, name)| name.clone()));
        for (in_file, name) in header.iter().enumerate() {
            if is_label(name) && !names.contains(name) {
                let place = names.iter().position(String::is_empty).unwrap_or(names.len());
                names.resize(names.len().max(place + 1), String::new());
                columns.resize(names.len(), Column::Vacant);
                (names[place], columns[place]) = (name.clone(), Column::Added(in_file));
                diff.columns_added.push(name.clone());
            }
        }
        (Columns(columns), dropped)
    }

    pub fn labels(&self, row: &[String]) -> Vec<String> {
        let label = |column: &Column| match *column {
            Column::Vacant => String::new(),
            Column::Kept(place) | Column::Added(place) => row[place].clone(),
        };
        self.0.iter().map(label).collect()
    }

    /// Old labels under the new columns. Those that were added are filled from `row`, if the name is still in the file.
    fn carried(&self, old: &[String], row: Option<&Vec<String>>) -> Vec<String> {
        let label = |(at, column): (usize, &Column)| match (*column, row) {
            (Column::Kept(_), _) => old[at].clone(),
            (Column::Added(place), Some(row)) => row[place].clone(),
            _ => String::new(),
        };
        self.0.iter().enumerate().map(label).collect()
    }
}

impl Catalog {
    /// Gives the catalog the fleet's columns, and returns those of depots and of sensors. No sensor starts afresh.
    pub(crate) fn merge_columns(&mut self, fleet: &Fleet, diff: &mut FleetDiff) -> Result<[Columns; 2], Problems> {
        let (of_depots, from_depots) =
            Columns::update(&mut self.schema.depot_labels, &fleet.depot_labels, |_| true, diff);
        let is_label = |name: &str| !Profile::has_column(name);
        let (of_sensors, from_sensors) =
            Columns::update(&mut self.schema.sensor_labels, &fleet.sensor_labels, is_label, diff);

        let dropped = from_depots.into_iter().map(|(place, name)| (Label::OfDepot(place), name));
        let dropped = dropped.chain(from_sensors.into_iter().map(|(place, name)| (Label::OfSensor(place), name)));
        Problems::check(dropped.filter_map(|(label, name)| {
            let user = self.user_of(label)?;
            Some(format!(
                "column `{name}` cannot be dropped or renamed, because {user} uses it; delete or change that first"
            ))
        }))?;

        if !(diff.columns_added.is_empty() && diff.columns_dropped.is_empty()) {
            self.carry_labels(fleet, &of_depots, &of_sensors);
        }
        Ok([of_depots, of_sensors])
    }

    fn user_of(&self, label: Label) -> Option<String> {
        let query = self.queries.values().find(|it| it.group_by.contains(&label) || it.labels().contains(&label));
        let rule =
            self.rules.by_id.values().find(|rule| rule.is_in_force() && rule.condition.labels().contains(&label));
        query.map(|query| format!("query `{}`", query.name)).or(rule.map(|rule| format!("rule `{}`", rule.name)))
    }

    fn carry_labels(&mut self, fleet: &Fleet, of_depots: &Columns, of_sensors: &Columns) {
        let depot_rows: foldhash::HashMap<_, _> = fleet.depots.iter().map(|it| (&it.name, &it.labels)).collect();
        let sensor_rows: foldhash::HashMap<_, _> = fleet.sensors.iter().map(|it| (&it.name, &it.labels)).collect();
        let mut sets = IndexSet::new();
        for depot in self.depots.iter_mut() {
            let row = depot_rows.get(&depot.name).copied();
            let former = depot.former_labels.iter_mut().map(|(_, labels)| labels);
            former.chain([&mut depot.labels]).for_each(|labels| *labels = of_depots.carried(labels, row));
            for (sensor, set) in depot.sensors.iter().zip(&mut depot.label_sets) {
                let labels = of_sensors.carried(&self.label_sets[*set], sensor_rows.get(&sensor.name).copied());
                *set = sets.insert_full(labels).0;
            }
        }
        self.label_sets = sets.into_iter().collect();
    }
}
