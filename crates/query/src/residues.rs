//! What is left of a condition once a sensor's labels are known. It is worked out once for each different row of them.

use foldhash::HashMap;
use foldhash::fast::RandomState;
use indexmap::IndexSet;

use crate::condition::{Condition, Label};
use crate::{Catalog, DepotEntry, Predicate, SensorNo};

/// In place of a predicate's number. Every sensor of the fleet is looked up under every rule, so the tables hold only numbers.
const UNKNOWN: u32 = u32::MAX;
const NEVER: u32 = u32::MAX - 1;

pub(crate) struct Residues<'a> {
    catalog: &'a Catalog,
    condition: &'a Condition,
    labels: Vec<Label>,
    /// Those that can hold.
    predicates: IndexSet<Predicate, RandomState>,
    by_texts: HashMap<Vec<&'a str>, u32>,
    texts: Vec<&'a str>,
    /// A quicker way, for a condition that reads only sensors' own labels. It is empty for any other.
    by_label_set: Vec<u32>,
}

impl<'a> Residues<'a> {
    pub fn new(catalog: &'a Catalog, condition: &'a Condition) -> Residues<'a> {
        let (labels, (predicates, by_texts, texts)) = (condition.labels(), Default::default());
        let is_by_set = labels.iter().all(|label| matches!(label, Label::OfSensor(_)));
        let by_label_set = vec![UNKNOWN; if is_by_set { catalog.label_sets.len() } else { 0 }];
        Residues { catalog, condition, labels, predicates, by_texts, texts, by_label_set }
    }

    pub fn reads(&self, label: Label) -> bool {
        self.labels.contains(&label)
    }

    /// Each of a depot's sensors that could satisfy the condition.
    pub fn at(&mut self, depot: &'a DepotEntry) -> impl Iterator<Item = (SensorNo, Predicate)> {
        (0..depot.sensors.len() as SensorNo).filter_map(move |no| {
            let number = self.number(depot, no);
            Some((no, self.predicates.get_index(number as usize)?.clone()))
        })
    }

    /// The same among some of them, each by its place there.
    pub fn among(&mut self, depot: &'a DepotEntry, sensors: impl Iterator<Item = SensorNo>) -> Vec<(u16, &Predicate)> {
        let numbers = (0..=u16::MAX).zip(sensors).map(|(place, no)| (place, self.number(depot, no)));
        let found = Vec::from_iter(numbers.filter(|it| it.1 != NEVER));
        found.into_iter().map(|(place, number)| (place, &self.predicates[number as usize])).collect()
    }

    #[inline]
    fn number(&mut self, depot: &'a DepotEntry, sensor: SensorNo) -> u32 {
        match self.by_label_set.get(depot.label_sets[usize::from(sensor)] as usize) {
            Some(&number) if number != UNKNOWN => number,
            _ => self.number_by_texts(depot, sensor.into()),
        }
    }

    fn number_by_texts(&mut self, depot: &'a DepotEntry, sensor: usize) -> u32 {
        crate::effort::check();
        let catalog = self.catalog;
        let text = |label| catalog.label(depot, sensor, label);
        self.texts.clear();
        self.texts.extend(self.labels.iter().copied().map(text));
        let number = self.by_texts.get(&self.texts).copied().unwrap_or_else(|| {
            let left = self.condition.residue(&text);
            let number = if left.can_hold() { self.predicates.insert_full(left).0 as u32 } else { NEVER };
            self.by_texts.insert(self.texts.clone(), number);
            number
        });
        self.by_label_set.get_mut(depot.label_sets[sensor] as usize).into_iter().for_each(|known| *known = number);
        number
    }
}
