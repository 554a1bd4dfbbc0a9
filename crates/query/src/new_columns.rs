//! How far back a new column speaks.
//!
//! A token sees a reading by the labels of the number that it was logged under. So a text that is given to a number is given to all its
//! readings, and a new column may be the old column of owners under another name.
//!
//! - A number that had the column before has its own text back, from `columns`.
//! - Any number gets the new text if it had that text in the column which the new one copies.
//! - Otherwise only a sensor's last number does, if this change leaves it so, and if it has lost no column that the new one may be.
//!
//! The rest get no text. A working number then differs from its row, so its sensor is relabelled.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};
use indexmap::IndexSet;

use crate::columns::Columns;
use crate::condition::Label;
use crate::{Catalog, DepotId, Fleet, FleetEdit, FleetSensor, SensorNo, Version};

/// The rows of a change, by name. One that it leaves out has no text in a new column.
struct Rows<'a> {
    depots: HashMap<&'a str, &'a [String]>,
    sensors: HashMap<&'a str, &'a FleetSensor>,
}

struct NewColumn<'a> {
    name: &'a str,
    label: Label,
    in_file: usize,
    /// The columns that are gone, and that it may be under another name: those that this change drops, and earlier ones with a text in common,
    /// unless a column that stays agrees with it better.
    forebears: Vec<&'a str>,
    /// The forebears that agree with it most often, and the columns that stay and agree no less. None if it has forebears and no sensor agrees with one.
    sources: Vec<&'a str>,
    /// Not if it replaces nothing, and disagrees with its sources as often as not.
    is_a_copy: bool,
}

/// Each column that a number has had, with its text.
fn texts(catalog: &Catalog, id: DepotId, no: SensorNo) -> impl Iterator<Item = (&str, &str)> {
    catalog.labels(id, no).chain(catalog.dropped_labels(id, no))
}

fn text_in<'a>(texts: &[(&str, &'a str)], column: &str) -> Option<&'a str> {
    texts.iter().find(|it| it.0.eq_ignore_ascii_case(column)).map(|it| it.1)
}

impl<'a> NewColumn<'a> {
    fn offer<'r>(&self, of_depot: Option<&'r [String]>, of_sensor: Option<&'r FleetSensor>) -> &'r str {
        let row = if matches!(self.label, Label::OfDepot(_)) { of_depot } else { of_sensor.map(|it| &*it.labels) };
        row.map_or("", |row| &row[self.in_file])
    }

    /// Finds its forebears and sources, by the sensors that were working.
    fn trace(&mut self, before: &'a Catalog, rows: &Rows, is_gone: impl Fn(&str) -> bool) {
        let mut rows_with_a_text = 0;
        let (mut agreeing, mut offered) = (BTreeMap::<&str, usize>::new(), HashSet::default());
        for (depot, id) in before.depots.iter().zip(0..) {
            crate::effort::check();
            let of_depot = rows.depots.get(&*depot.name).copied();
            for (sensor, no) in depot.sensors.iter().zip(0..=SensorNo::MAX).filter(|it| it.0.retired.is_none()) {
                let offer = self.offer(of_depot, rows.sensors.get(&*sensor.name).copied());
                if !offer.is_empty() {
                    offered.insert(offer);
                    rows_with_a_text += 1;
                    let same = texts(before, id, no).filter(|it| it.1 == offer);
                    same.for_each(|(column, _)| *agreeing.entry(column).or_default() += 1);
                }
            }
        }
        let agreement = |column: &str| agreeing.get(column).copied().unwrap_or(0);
        let mut forebears = BTreeSet::from_iter(before.columns().into_iter().filter(|it| is_gone(it)));
        let kept = BTreeSet::from_iter(agreeing.keys().copied().filter(|it| !is_gone(it)));
        let most = |columns: &BTreeSet<&str>| columns.iter().map(|it| agreement(it)).max();
        let of_kept = most(&kept).unwrap_or(0);
        let earlier = before.depots.iter().flat_map(|it| &it.dropped_labels).flat_map(|it| &it.0);
        let earlier = earlier.filter(|it| offered.contains(&*it.1)).map(|it| &*it.0);
        forebears.extend(earlier.filter(|it| is_gone(it) && agreement(it) >= of_kept));
        let least = most(&forebears).unwrap_or(of_kept);
        let of_forebears = forebears.iter().filter(|it| agreement(it) == least);
        let all = of_forebears.chain(kept.iter().filter(|it| agreement(it) == of_kept && of_kept >= least));
        self.sources = all.copied().filter(|_| least > 0).collect();
        self.is_a_copy = 2 * least > rows_with_a_text || !forebears.is_empty();
        self.forebears = forebears.into_iter().collect();
    }

    fn is_copied_from(&self, had: &[(&str, &str)], offer: &str) -> bool {
        self.is_a_copy && !self.sources.is_empty() && self.sources.iter().all(|it| text_in(had, it) == Some(offer))
    }

    fn may_replace_one_of(&self, had: &[(&str, &str)]) -> bool {
        self.forebears.iter().any(|it| text_in(had, it).is_some())
    }
}

impl Catalog {
    /// Call when it has the fleet's columns, and the new ones have only the texts that came back.
    pub(crate) fn fill_new_columns(
        &mut self,
        before: &Catalog,
        (fleet, edit): (&Fleet, Option<&FleetEdit>),
        [of_depots, of_sensors]: [&Columns; 2],
    ) {
        let rows = Rows {
            depots: fleet.depots.iter().map(|it| (&*it.name, &*it.labels)).collect(),
            sensors: fleet.sensors.iter().map(|it| (&*it.name, it)).collect(),
        };
        let new = |name, label, in_file| NewColumn {
            name,
            label,
            in_file,
            forebears: vec![],
            sources: vec![],
            is_a_copy: false,
        };
        let shared = of_depots.added().map(|(at, it)| new(&*fleet.depot_labels[it], Label::OfDepot(at), it));
        let own = of_sensors.added().map(|(at, it)| new(&*fleet.sensor_labels[it], Label::OfSensor(at), it));
        let mut columns = Vec::from_iter(shared.chain(own));
        let present = self.columns();
        let is_gone = |name: &str| !present.iter().any(|it| it.eq_ignore_ascii_case(name));
        columns.iter_mut().for_each(|column| column.trace(before, &rows, is_gone));
        // One that copies no forebear is simply new, if other columns have taken the place of each.
        let renamed = Vec::from_iter(columns.iter().flat_map(|it| it.sources.clone()));
        for column in columns.iter_mut().filter(|it| it.sources.is_empty()) {
            column.forebears.retain(|it| !renamed.contains(it));
        }

        let (last_added, mut sets) = (before.last_added_of_retired_names(), IndexSet::new());
        for (depot, id) in self.depots.iter_mut().map(|depot| &mut **depot).zip(0..) {
            crate::effort::check();
            let of_depot = rows.depots.get(&*depot.name).copied();
            let (depots_row, mut of_numbers) = (of_depot.map(|row| of_depots.labels(row)), Vec::new());
            for (number, sensor) in depot.sensors.iter().enumerate() {
                let of_sensor = rows.sensors.get(&*sensor.name).copied();
                let leaves = edit.map_or(of_sensor.is_none(), |edit| edit.retired_sensors.contains(&sensor.name));
                let had = Vec::from_iter(texts(before, id, number as SensorNo));
                let filled = |is_last: bool| {
                    let mut own = self.label_sets[depot.label_sets[number] as usize].clone();
                    let mut shared = depot.labels_of(number).to_vec();
                    for column in columns.iter().filter(|it| text_in(&had, it.name).is_none()) {
                        let offer = column.offer(of_depot, of_sensor);
                        // A retired sensor has no row to say that it differs from what the column copies.
                        let is_described = sensor.retired.is_none() && !leaves || column.sources.is_empty();
                        if is_last && is_described && !column.may_replace_one_of(&had)
                            || column.is_copied_from(&had, offer)
                        {
                            match column.label {
                                Label::OfDepot(place) => offer.clone_into(&mut shared[place]),
                                Label::OfSensor(place) => offer.clone_into(&mut own[place]),
                                Label::Sensor | Label::Depot => unreachable!("those are never added"),
                            }
                        }
                    }
                    (own, shared)
                };
                let stays = |(own, shared): &(Vec<String>, Vec<String>)| {
                    let fits = |row: &FleetSensor| row.depot == depot.name && of_sensors.labels(&row.labels) == *own;
                    depots_row.as_ref().is_none_or(|row| row == shared)
                        && of_sensor.is_none_or(|row| sensor.retired.is_none() && fits(row))
                };
                let is_last = sensor.retired.is_none() || last_added[&*sensor.name] == sensor.added;
                let (own, shared) = is_last.then(|| filled(true)).filter(stays).unwrap_or_else(|| filled(false));
                depot.label_sets[number] = sets.insert_full(own).0 as u32;
                of_numbers.push(shared);
            }
            for (place, in_file) in of_depots.added() {
                depot.labels[place] = of_depot.map_or_else(String::new, |row| row[in_file].clone());
            }
            depot.set_labels_of_all(&Vec::from_iter(&of_numbers));
        }
        self.label_sets = sets.into_iter().collect();
    }

    /// For each name that a retired number has, the version that added its last number.
    fn last_added_of_retired_names(&self) -> HashMap<&str, Version> {
        let all = || self.depots.iter().flat_map(|depot| &depot.sensors);
        let mut last = HashMap::from_iter(all().filter(|it| it.retired.is_some()).map(|it| (&*it.name, it.added)));
        for sensor in all() {
            last.get_mut(&*sensor.name).into_iter().for_each(|added| *added = sensor.added.max(*added));
        }
        last
    }
}
