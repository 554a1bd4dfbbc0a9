//! Adds and drops label columns.
//!
//! Compiled queries name a label by its place in the schema. So a column that is dropped leaves its place vacant, with an
//! empty name and empty values, until another is added.
//!
//! A sensor keeps the text of a column that is dropped, and has it again if that column comes back. Where the fleet then gives
//! another, that is a relabel. So no number ever stands for readings that were logged under two texts. `new_columns` gives the other texts.

use std::collections::BTreeSet;

use indexmap::{IndexMap, IndexSet};

use crate::condition::Label;
use crate::sql::Schema;
use crate::{Catalog, DepotId, Edition, Fleet, FleetDiff, FleetEdit, Problems, Profile, SensorNo};

/// For each sensor.
const MOST_DROPPED: usize = 16;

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
        is_label: impl Fn(&str) -> bool,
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

    /// The place of each new column among the labels, and in the file.
    pub fn added(&self) -> impl Iterator<Item = (usize, usize)> {
        let in_file = |column: &Column| if let Column::Added(place) = *column { Some(place) } else { None };
        self.0.iter().enumerate().filter_map(move |(place, column)| Some((place, in_file(column)?)))
    }

    /// Whether two sets of old labels differ only in columns that are kept. Releases 0.5.0 and 0.6.0 gave both the same new texts then.
    fn drops_alike(&self, a: &[String], b: &[String]) -> bool {
        a.iter().zip(b).zip(&self.0).all(|((a, b), column)| a == b || matches!(column, Column::Kept(_)))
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
    /// Gives the catalog the fleet's columns, and returns those of depots and of sensors.
    pub(crate) fn merge_columns(
        &mut self,
        (fleet, sent_by): (&Fleet, Option<usize>),
        edit: Option<&FleetEdit>,
        diff: &mut FleetDiff,
    ) -> Result<[Columns; 2], Problems> {
        let schema = self.schema.clone();
        let is_label = |name: &str| !crate::StaleAfter::is_column(fleet, name);
        let (of_depots, from_depots) =
            Columns::update(&mut self.schema.depot_labels, &fleet.depot_labels, is_label, diff);
        let is_label = |name: &str| {
            (!Profile::has_column(name) || fleet.always_labels.iter().any(|it| it == name))
                && sent_by.is_none_or(|place| fleet.sensor_labels[place] != name)
        };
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
            let mut before = self.clone();
            before.schema = schema;
            let (fills_apart, no_rows) = (self.edition == Edition::Present, &Fleet::default());
            self.carry_labels(if fills_apart { no_rows } else { fleet }, &of_depots, &of_sensors);
            if !diff.columns_dropped.is_empty() || self.depots.iter().any(|depot| !depot.dropped_labels.is_empty()) {
                self.keep_texts(&before);
            }
            if fills_apart && !diff.columns_added.is_empty() && !self.depots.is_empty() {
                self.fill_new_columns(&before, (fleet, edit), [&of_depots, &of_sensors]);
            }
        }
        Ok([of_depots, of_sensors])
    }

    /// The names of the labels that sensors and depots have.
    pub fn columns(&self) -> BTreeSet<&str> {
        let names = self.schema.sensor_labels.iter().chain(&self.schema.depot_labels);
        names.map(String::as_str).filter(|name| !name.is_empty()).collect()
    }

    /// The name and text of each label that a sensor had in a column that has been dropped.
    pub fn dropped_labels(&self, depot: DepotId, sensor: SensorNo) -> impl Iterator<Item = (&str, &str)> {
        let own = self.depots[depot as usize].dropped_labels.iter().find(|it| it.1.binary_search(&sensor).is_ok());
        own.into_iter().flat_map(|it| &it.0).map(|(name, text)| (&**name, &**text))
    }

    fn user_of(&self, label: Label) -> Option<String> {
        let query = self.queries.values().find(|it| it.group_by.contains(&label) || it.labels().contains(&label));
        let rule = self.rules.by_id.values().find(|rule| rule.is_in_force() && rule.reads(label));
        query.map(|query| format!("query `{}`", query.name)).or(rule.map(|rule| format!("rule `{}`", rule.name)))
    }

    /// Only earlier editions give it rows, to fill the new columns from.
    fn carry_labels(&mut self, fleet: &Fleet, of_depots: &Columns, of_sensors: &Columns) {
        let depot_rows: foldhash::HashMap<_, _> = fleet.depots.iter().map(|it| (&it.name, &it.labels)).collect();
        let sensor_rows = fleet.sensors.iter().take_while(|_| !self.depots.is_empty());
        let sensor_rows: foldhash::HashMap<_, _> = sensor_rows.map(|it| (&it.name, &it.labels)).collect();
        let (mut sets, mut without_row) = (IndexSet::new(), vec![None; self.label_sets.len()]);
        let all = || self.depots.iter().flat_map(|depot| depot.sensors.iter().zip(&depot.label_sets));
        let retired = all().filter(|it| it.0.retired.is_some());
        let mut newest: foldhash::HashMap<_, _> =
            retired.map(|(it, &set)| (it.name.clone(), (it.added, set))).collect();
        for (sensor, &set) in all() {
            newest.get_mut(&sensor.name).into_iter().for_each(|it| *it = (sensor.added, set).max(*it));
        }
        let fills_all = self.edition == Edition::Release0_4;
        for depot in self.depots.iter_mut().map(|depot| &mut **depot) {
            let row = depot_rows.get(&depot.name).copied();
            for (_, former) in &mut depot.former_labels {
                *former = of_depots
                    .carried(former, row.filter(|_| fills_all || of_depots.drops_alike(former, &depot.labels)));
            }
            depot.labels = of_depots.carried(&depot.labels, row);
            for (sensor, set) in depot.sensors.iter().zip(&mut depot.label_sets) {
                let (old, row) = (*set as usize, sensor_rows.get(&sensor.name).copied());
                let last = newest.get(&sensor.name).map_or(old, |it| it.1 as usize);
                let row =
                    row.filter(|_| fills_all || of_sensors.drops_alike(&self.label_sets[old], &self.label_sets[last]));
                let mut carry = || sets.insert_full(of_sensors.carried(&self.label_sets[old], row)).0 as u32;
                *set = if row.is_some() { carry() } else { *without_row[old].get_or_insert_with(carry) };
            }
        }
        self.label_sets = sets.into_iter().collect();
    }

    /// Gives each sensor back the texts that it has had in the columns that are new, and sets aside those of the ones that are gone.
    fn keep_texts(&mut self, before: &Catalog) {
        let (mut sets, mut outcomes) = (IndexSet::new(), IndexMap::<_, _, foldhash::fast::RandomState>::default());
        let mut rows = IndexSet::<_, foldhash::fast::RandomState>::default();
        for ((depot, id), old) in self.depots.iter_mut().map(|depot| &mut **depot).zip(0..).zip(&before.depots) {
            let mut dropped_at = vec![None; depot.sensors.len()];
            for (place, (_, sensors)) in old.dropped_labels.iter().enumerate() {
                sensors.iter().for_each(|&no| dropped_at[usize::from(no)] = Some(place));
            }
            // What becomes of a sensor is worked out once for all that are alike, whichever depot they are at.
            let mut own_rows = foldhash::HashMap::default();
            let of_sensor = Vec::from_iter(dropped_at.into_iter().enumerate().map(|(number, dropped_at)| {
                let earlier = dropped_at.map_or(&[][..], |place| &old.dropped_labels[place].0);
                let era = depot.era_of(number);
                let row = || rows.insert_full((earlier, old.labels_of(number), depot.labels_of(number).to_vec())).0;
                let row = *own_rows.entry((dropped_at, era)).or_insert_with(row);
                let outcome = outcomes.entry((row, old.label_sets[number], depot.label_sets[number]));
                let place = outcome.index();
                outcome.or_insert_with(|| {
                    let mut own = self.label_sets[depot.label_sets[number] as usize].clone();
                    let mut shared = depot.labels_of(number).to_vec();
                    let texts = earlier.iter().map(|it| (&*it.0, &*it.1)).chain(before.labels(id, number as SensorNo));
                    let gone = put_back((&self.schema, self.edition), [&mut own, &mut shared], texts);
                    (sets.insert_full(own).0 as u32, shared, gone)
                });
                place
            }));
            let (mut dropped, mut places) = (IndexMap::<_, Vec<_>>::new(), foldhash::HashMap::default());
            for (no, &place) in (0..=SensorNo::MAX).zip(&of_sensor).filter(|it| !outcomes[*it.1].2.is_empty()) {
                let gone = &outcomes[place].2;
                let add =
                    || dropped.get_index_of(gone).unwrap_or_else(|| dropped.insert_full(gone.clone(), Vec::new()).0);
                let place = *places.entry(place).or_insert_with(add);
                dropped[place].push(no);
            }
            depot.label_sets = of_sensor.iter().map(|&place| outcomes[place].0).collect();
            depot.dropped_labels = dropped.into_iter().collect();
            depot.set_labels_of_all(&Vec::from_iter(of_sensor.iter().map(|&place| &outcomes[place].1)));
        }
        self.label_sets = sets.into_iter().collect();
    }
}

/// Puts each column's text in a sensor's own labels or its depot's, and returns the last few that have no place there.
fn put_back<'a>(
    (Schema { sensor_labels, depot_labels }, edition): (&Schema, Edition),
    [own, shared]: [&mut [String]; 2],
    texts: impl Iterator<Item = (&'a str, &'a str)>,
) -> Vec<(String, String)> {
    let mut gone = Vec::new();
    for (column, text) in texts {
        let mut places = sensor_labels.iter().zip(&mut *own).chain(depot_labels.iter().zip(&mut *shared));
        match places
            .find(|(name, _)| *name == column || edition == Edition::Present && name.eq_ignore_ascii_case(column))
        {
            Some((_, place)) => text.clone_into(place),
            None => gone.push((column.to_owned(), text.to_owned())),
        }
    }
    gone.split_off(gone.len().saturating_sub(MOST_DROPPED))
}
