//! Finds the labels that are nearly, but not quite, what a condition asks for or what other sensors have.
//!
//! SQL compares text exactly, so `Temperature` is outside a rule for `temperature`. Both may be meant, and so it is a warning.

use std::borrow::Cow;
use std::collections::BTreeMap;

use foldhash::HashMap;

use crate::Catalog;
use crate::condition::{Condition, Label};
use crate::folder::spelling::{difference, likeness};

/// One text in one column, and who has it.
#[derive(Clone, Copy)]
pub(crate) struct Usage<'a> {
    pub label: Label,
    pub text: &'a str,
    /// The first sensor or depot that has it.
    pub owner: &'a str,
    pub count: usize,
}

impl Usage<'_> {
    pub fn is_of_depot(&self) -> bool {
        matches!(self.label, Label::Depot | Label::OfDepot(_))
    }

    pub fn describe(&self, catalog: &Catalog, other: &str) -> String {
        let Usage { label, text, owner, count } = *self;
        let (column, how) = (catalog.schema.name(label), difference(text, other));
        let kind = if self.is_of_depot() { "depot" } else { "sensor" };
        let others = if count > 1 { format!(" and {} more", count - 1) } else { String::new() };
        format!("`{column}` is '{text}' for {kind} `{owner}`{others}, which differs from '{other}' only in {how}")
    }
}

impl Catalog {
    /// Each reader is the conditions of one rule or query. Finds the texts that look like one of its constants and are none of
    /// them, each with the reader's place and that constant.
    pub(crate) fn near_misses<'a>(
        &'a self,
        readers: impl IntoIterator<Item = &'a [Condition]>,
    ) -> Vec<(usize, Usage<'a>, &'a str)> {
        // By label and likeness, the readers and their constants.
        let mut wanted = BTreeMap::<Label, HashMap<Cow<str>, Vec<(usize, &str)>>>::new();
        for (reader, conditions) in readers.into_iter().enumerate() {
            let mut constants = Vec::new();
            conditions.iter().for_each(|condition| collect_constants(condition, &mut constants));
            for (label, text) in constants {
                wanted.entry(label).or_default().entry(likeness(text)).or_default().push((reader, text));
            }
        }
        let mut found = Vec::new();
        for (label, alike) in wanted {
            let missed = |text: &str| {
                let by_reader = alike.get(&*likeness(text)).into_iter().flat_map(|it| it.chunk_by(|a, b| a.0 == b.0));
                Vec::from_iter(by_reader.filter(|constants| constants.iter().all(|it| it.1 != text)).map(|it| it[0]))
            };
            for usage in self.usages(label, |text| !missed(text).is_empty()) {
                found.extend(missed(usage.text).into_iter().map(|(reader, meant)| (reader, usage, meant)));
            }
        }
        found
    }

    /// The labels that look like a commoner one in their column, each with that.
    pub(crate) fn rarer_spellings(&self) -> Vec<(Usage<'_>, &str)> {
        let of_depots = (0..self.schema.depot_labels.len()).map(Label::OfDepot);
        let mut found = Vec::new();
        for label in of_depots.chain((0..self.schema.sensor_labels.len()).map(Label::OfSensor)) {
            let mut usages = self.usages(label, |_| true);
            usages.sort_by_key(|usage| std::cmp::Reverse(usage.count));
            let mut commonest = HashMap::<Cow<str>, &str>::default();
            for usage in usages {
                let usual = *commonest.entry(likeness(usage.text)).or_insert(usage.text);
                found.extend((usual != usage.text).then_some((usage, usual)));
            }
        }
        found
    }

    /// The wanted texts that working sensors or depots have in a column, in order of first use.
    fn usages(&self, label: Label, is_wanted: impl Fn(&str) -> bool) -> Vec<Usage<'_>> {
        if matches!(label, Label::OfSensor(column) if !self.label_sets.iter().any(|set| is_wanted(&set[column]))) {
            return Vec::new();
        }
        let (mut usages, mut by_set) = (Vec::<Usage>::new(), vec![None; self.label_sets.len()]);
        let mut places = HashMap::default();
        // A text is looked up once for each different row of labels, of which there are far fewer than sensors.
        let mut count = |text, owner, known: &mut Option<Option<usize>>| {
            let place = known.get_or_insert_with(|| {
                is_wanted(text).then(|| {
                    *places.entry(text).or_insert_with(|| {
                        usages.push(Usage { label, text, owner, count: 0 });
                        usages.len() - 1
                    })
                })
            });
            place.iter().for_each(|&place| usages[place].count += 1);
        };
        for depot in self.depots.iter().filter(|depot| depot.retired_at.is_none()) {
            crate::effort::check();
            let sensors = depot.sensors.iter().zip(&depot.label_sets).filter(|(sensor, _)| sensor.retired.is_none());
            match label {
                Label::Depot => count(&depot.name, &depot.name, &mut None),
                Label::OfDepot(column) => count(&depot.labels[column], &depot.name, &mut None),
                Label::Sensor => sensors.for_each(|(sensor, _)| count(&sensor.name, &sensor.name, &mut None)),
                Label::OfSensor(column) => sensors
                    .map(|(it, &set)| (it, set as usize))
                    .for_each(|(it, set)| count(&self.label_sets[set][column], &it.name, &mut by_set[set])),
            }
        }
        usages
    }
}

/// Those that a label is tested for being equal or unequal to.
pub(crate) fn collect_constants<'a>(condition: &'a Condition, found: &mut Vec<(Label, &'a str)>) {
    match condition {
        Condition::All(parts) | Condition::Any(parts) => parts.iter().for_each(|part| collect_constants(part, found)),
        Condition::Text(label, comparison, text) if comparison.less == comparison.greater => found.push((*label, text)),
        _ => {}
    }
}
