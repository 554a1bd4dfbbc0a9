//! Warns of the cells that would leave a sensor unwatched, though the files are sound: those that were merged or left empty, and those
//! that a spreadsheet has [converted](super::damage).

use foldhash::{HashMap, HashSet};
use indexmap::IndexMap;

use super::damage::{Originals, appearance, is_digits, width_of_serials};
use crate::condition::{Condition, Label};
use crate::fleet::Place;
use crate::warnings::collect_constants;
use crate::{Catalog, Fleet, FleetDiff, SensorNo};

pub(super) type Finding = (Place, String);

/// The conditions by which rules and queries pick their sensors, each with its name.
pub(super) struct Watchers<'a> {
    pub rules: Vec<(&'a str, &'a Condition)>,
    pub queries: Vec<(&'a str, &'a Condition)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Watch {
    Nothing,
    Query,
    Rule,
}

impl<'a> Watchers<'a> {
    fn all(&self) -> impl Iterator<Item = &(&'a str, &'a Condition)> {
        self.rules.iter().chain(&self.queries)
    }

    /// The best that watches a sensor with these labels, and its name.
    fn of<'b>(&self, text: &impl Fn(Label) -> &'b str) -> (Watch, &'a str) {
        let first = |all: &[(&'a str, &Condition)]| Some(all.iter().find(|it| it.1.residue(text).can_hold())?.0);
        let by_rule = first(&self.rules).map(|name| (Watch::Rule, name));
        by_rule.or_else(|| Some((Watch::Query, first(&self.queries)?))).unwrap_or((Watch::Nothing, ""))
    }
}

/// A fleet's files, and the catalog that they make.
pub(super) struct Sheets<'a> {
    fleet: &'a Fleet,
    catalog: &'a Catalog,
    depot_rows: HashMap<&'a str, usize>,
    /// Where the files have each label.
    columns: HashMap<Label, usize>,
}

impl<'a> Sheets<'a> {
    pub fn new(fleet: &'a Fleet, catalog: &'a Catalog) -> Sheets<'a> {
        let places = |names: &'a [String], header: &'a [String], label: fn(usize) -> Label| {
            (0..names.len()).filter_map(move |no| Some((label(no), header.iter().position(|it| *it == names[no])?)))
        };
        let own = places(&catalog.schema.sensor_labels, &fleet.sensor_labels, Label::OfSensor);
        let columns = own.chain(places(&catalog.schema.depot_labels, &fleet.depot_labels, Label::OfDepot)).collect();
        Sheets { fleet, catalog, depot_rows: fleet.depots.iter().map(|it| &*it.name).zip(0..).collect(), columns }
    }

    fn depot_of(&self, sensor: usize) -> usize {
        self.depot_rows[&*self.fleet.sensors[sensor].depot]
    }

    fn text(&self, sensor: usize, label: Label) -> &'a str {
        let row = &self.fleet.sensors[sensor];
        match (label, self.columns.get(&label)) {
            (Label::Sensor, _) => &row.name,
            (Label::Depot, _) => &row.depot,
            (Label::OfSensor(_), Some(&column)) => &row.labels[column],
            (Label::OfDepot(_), Some(&column)) => &self.fleet.depots[self.depot_of(sensor)].labels[column],
            (_, None) => "",
        }
    }

    fn place(&self, sensor: usize, label: Label) -> Place {
        match label {
            Label::Depot | Label::OfDepot(_) => Place::Depot(self.depot_of(sensor)),
            Label::Sensor | Label::OfSensor(_) => Place::Sensor(sensor),
        }
    }

    /// Says what the first sensor's cell has, and how many are like it.
    fn cell(&self, (sensor, count): (usize, usize), label: Label) -> String {
        let others = if count > 1 { format!(" and {} more", count - 1) } else { String::new() };
        let text =
            Some(self.text(sensor, label)).filter(|it| !it.is_empty()).map_or("empty".into(), |it| format!("'{it}'"));
        format!(
            "`{}` is {text} for sensor `{}`{others}",
            self.catalog.schema.name(label),
            self.fleet.sensors[sensor].name
        )
    }

    /// Empty cells that keep a sensor out of every rule and query, or out of every rule though the cell above would not.
    pub fn empty_cells(&self, watchers: &Watchers) -> Vec<Finding> {
        let mut tested = Vec::new();
        watchers.all().for_each(|it| collect_constants(it.1, &mut tested));
        let tested = HashSet::from_iter(tested.into_iter().map(|it| it.0));
        let mut labels = Vec::from_iter(tested.into_iter().filter(|label| self.columns.contains_key(label)));
        labels.sort_unstable();
        let rows = 0..self.fleet.sensors.len();
        let texts = |row| Vec::from_iter(labels.iter().map(|&label| self.text(row, label)));
        if !rows.clone().any(|row| labels.iter().any(|&label| self.text(row, label).is_empty())) {
            return Vec::new();
        }
        let in_use = HashSet::from_iter(rows.clone().map(texts));
        let picks_by_label = Vec::from_iter(watchers.queries.iter().filter(|it| !it.1.labels().is_empty()));
        let mut above = vec![""; labels.len()];
        let mut found = IndexMap::<_, (usize, usize)>::new();
        for row in rows {
            let own = texts(row);
            for ((above, &text), &label) in above.iter_mut().zip(&own).zip(&labels) {
                match label {
                    _ if !text.is_empty() => *above = text,
                    Label::OfDepot(_) => {
                        let cells =
                            self.fleet.depots[..self.depot_of(row)].iter().map(|it| &it.labels[self.columns[&label]]);
                        *above = cells.rev().find(|it| !it.is_empty()).map_or("", |it| it);
                    }
                    _ => {}
                }
            }
            let text = |label| self.text(row, label);
            let mut empty = (0..labels.len()).filter(|&no| own[no].is_empty()).peekable();
            let Some(&first) = empty.peek() else { continue };
            let watch = watchers.of(&text).0;
            if watch == Watch::Rule {
                continue;
            }
            let filled = |only: Option<usize>| {
                let is_filled = |no: &usize| only.is_none_or(|only| only == *no);
                watchers.of(&|label| {
                    labels.binary_search(&label).ok().filter(is_filled).map_or(text(label), |no| above[no])
                })
            };
            // One cell may do it alone, or they may only together.
            let alone = empty.map(|no| (no, filled(Some(no)))).find(|it| it.1.0 > watch);
            let (no, (better, by)) = alone.unwrap_or_else(|| (first, filled(None)));
            // A door beneath a fridge has no product on purpose: some query asks for it, and nothing else is a door with that product.
            let is_meant =
                || !in_use.contains(&above) && picks_by_label.iter().any(|it| it.1.residue(&text).can_hold());
            if watch == Watch::Nothing || better > watch && !is_meant() {
                found
                    .entry((labels[no], watch == Watch::Nothing, (better > watch).then_some((above[no], by))))
                    .or_insert((row, 0))
                    .1 += 1;
            }
        }
        let described = found.into_iter().map(|((label, is_in_none, cure), first)| {
            let what = if is_in_none { "no rule and no query" } else { "no rule" };
            let cure = cure.map_or("fill it in".into(), |(above, by)| {
                format!("{by} would, with the '{above}' above it. Merged cells are saved only in their first row, so fill in each")
            });
            (self.place(first.0, label), format!("{}, and {what} watches that; {cure}", self.cell(first, label)))
        });
        described.collect()
    }

    /// Cells that look like what a spreadsheet makes of a text that a rule or a query asks for.
    pub fn converted_cells(&self, watchers: &Watchers) -> Vec<Finding> {
        let mut asked = IndexMap::<Label, HashMap<&str, &str>>::new();
        for &(name, condition) in watchers.all() {
            let mut constants = Vec::new();
            collect_constants(condition, &mut constants);
            for (label, text) in constants {
                asked.entry(label).or_default().entry(text).or_insert(name);
            }
        }
        let mut findings = Vec::new();
        for (label, constants) in asked {
            let mut cells = IndexMap::<_, _, foldhash::fast::RandomState>::default();
            (0..self.fleet.sensors.len()).for_each(|row| cells.entry(self.text(row, label)).or_insert((row, 0)).1 += 1);
            // Where some have a date as it is asked for, other dates are just other dates.
            let is_intact_date = |text: &&str| appearance(text).is_some() && cells.contains_key(text);
            let originals = Originals::from_iter(constants.keys().copied().filter(|it| !is_intact_date(it)));
            for (text, &first) in cells.iter().filter(|it| !constants.contains_key(it.0)) {
                findings.extend(originals.converted(text).map(|(meant, how)| {
                    let (cell, by) = (self.cell(first, label), constants[meant]);
                    (self.place(first.0, label), format!("{cell}, but {by} asks for '{meant}'. That {how}{AS_TEXT}"))
                }));
            }
        }
        findings
    }

    /// Names under which nothing may ever be sent. Of a running fleet, only those that are new.
    pub fn odd_names(&self, diff: Option<&FleetDiff>) -> Vec<Finding> {
        let none = &FleetDiff::default();
        let FleetDiff { sensors_added, sensors_brought_back, sensors_retired, .. } = diff.unwrap_or(none);
        let FleetDiff { depots_added, depots_brought_back, depots_retired, .. } = diff.unwrap_or(none);
        let (sensors, depots) = (self.fleet.sensors.iter(), self.fleet.depots.iter());
        let kinds = [
            (
                "sensor",
                Place::Sensor as fn(_) -> _,
                Vec::from_iter(sensors.map(|it| &*it.name)),
                [sensors_added, sensors_brought_back],
                sensors_retired,
            ),
            (
                "depot",
                Place::Depot,
                Vec::from_iter(depots.map(|it| &*it.name)),
                [depots_added, depots_brought_back],
                depots_retired,
            ),
        ];
        let mut findings = Vec::new();
        for (kind, place, names, new, retired) in kinds {
            let new = HashSet::from_iter(new.into_iter().flatten().map(String::as_str));
            let originals = Originals::from_iter(retired.iter().map(String::as_str));
            let width = width_of_serials(names.iter().copied());
            for (row, name) in names.into_iter().enumerate().filter(|it| diff.is_none() || new.contains(it.1)) {
                let replaced =
                    (!retired.is_empty()).then(|| originals.retyped(name).or_else(|| originals.converted(name)));
                let is_short = width.filter(|&width| is_digits(name) && name.len() < width && !name.starts_with('0'));
                let finding = match (replaced.flatten(), appearance(name), is_short) {
                    (Some((old, how)), ..) => {
                        format!("{kind} `{old}` would be retired, and `{name}` added. That {how}")
                    }
                    (_, Some(looks), _) => format!("the name of {kind} `{name}` looks like {looks}"),
                    (.., Some(width)) => {
                        format!(
                            "{kind} `{name}` is shorter than the {width} digits of the others, as if its first zeros were dropped"
                        )
                    }
                    _ => continue,
                };
                findings.push((place(row), finding + AS_TEXT));
            }
        }
        findings
    }

    /// Changes of labels that take a sensor out of its last rule or query, or that look like a spreadsheet's work.
    pub fn relabels(&self, running: &Catalog, diff: &FleetDiff, [before, after]: [&Watchers; 2]) -> Vec<Finding> {
        let names = HashSet::from_iter(diff.sensors_relabelled.iter().chain(diff.sensors_moved.iter().map(|it| &it.0)));
        let depots = HashSet::from_iter(&diff.depots_relabelled);
        let rows =
            self.fleet.sensors.iter().zip(0..).filter(|(it, _)| names.contains(&it.name) || depots.contains(&it.depot));
        let rows = HashMap::from_iter(rows.map(|(it, row)| (&*it.name, row)));
        let sensor = |(id, no): (u32, SensorNo)| &running.depots[id as usize].sensors[usize::from(no)];
        let mut places = running.places_of(rows.keys().copied());
        places.retain(|&place| sensor(place).retired.is_none());
        places.sort_by_key(|&place| rows[&*sensor(place).name]);
        let labels = HashMap::from_iter(self.columns.keys().map(|&label| (self.catalog.schema.name(label), label)));

        let (mut dropped, mut changed) = (IndexMap::<_, (usize, usize)>::new(), IndexMap::<_, (usize, usize)>::new());
        for (id, no) in places {
            let row = rows[&*sensor((id, no)).name];
            let (was, by) = before.of(&|label| running.label(&running.depots[id as usize], no.into(), label));
            if after.of(&|label| self.text(row, label)).0 < was {
                dropped.entry((by, was == Watch::Rule)).or_insert((row, 0)).1 += 1;
            }
            for (label, old) in running.labels(id, no).filter_map(|(name, old)| Some((*labels.get(name)?, old))) {
                if old != self.text(row, label) {
                    changed.entry((label, old, self.text(row, label))).or_insert((row, 0)).1 += 1;
                }
            }
        }
        let dropped = dropped.into_iter().map(|((by, is_rule), (row, count))| {
            let others = if count > 1 { format!(" and {} more", count - 1) } else { String::new() };
            let (name, what) = (&self.fleet.sensors[row].name, if is_rule { "rule" } else { "query" });
            (Place::Sensor(row), format!("sensor `{name}`{others} would leave {by}, and be in no {what}"))
        });
        let converted = changed.into_iter().filter_map(|((label, old, new), first)| {
            let how = Originals::from_iter([old]).converted(new)?.1;
            Some((
                self.place(first.0, label),
                format!("{}, and was '{old}'. That {how}{AS_TEXT}", self.cell(first, label)),
            ))
        });
        dropped.chain(converted).collect()
    }
}

const AS_TEXT: &str = "; unless that is meant, type it again, in a column that is formatted as text";
