//! The operands of an `AND` or an `OR`. An `IN` list is thousands of them, so those that name a text are looked up in a set.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use crate::condition::{Comparison, Condition, Label};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct Parts {
    parts: Vec<Condition>,
    #[serde(skip)]
    lookup: Arc<OnceLock<Lookup>>,
}

#[derive(Debug, Default)]
struct Lookup {
    /// The texts that decide the whole: those of `label = text` under `OR`, and of `label <> text` under `AND`.
    listed: BTreeMap<Label, BTreeSet<String>>,
    /// The places of the other parts.
    others: Vec<usize>,
}

impl Parts {
    /// `None` if one of a sensor's labels decides the whole, and otherwise the parts that still may. `all` is for an `AND`.
    pub fn unless_listed<'a>(
        &self,
        all: bool,
        text: &impl Fn(Label) -> &'a str,
    ) -> Option<impl Iterator<Item = &Condition>> {
        let Lookup { listed, others } = self.lookup.get_or_init(|| {
            let mut lookup = Lookup::default();
            for (place, part) in self.parts.iter().enumerate() {
                match part {
                    Condition::Text(label, comparison, text) if *comparison == Comparison::EQ.negated_if(all) => {
                        lookup.listed.entry(*label).or_default().insert(text.clone());
                    }
                    _ => lookup.others.push(place),
                }
            }
            lookup
        });
        let is_listed = listed.iter().any(|(&label, texts)| texts.contains(text(label)));
        (!is_listed).then(|| others.iter().map(|&place| &self.parts[place]))
    }
}

impl From<Vec<Condition>> for Parts {
    fn from(parts: Vec<Condition>) -> Parts {
        Parts { parts, lookup: Arc::default() }
    }
}

impl Deref for Parts {
    type Target = [Condition];

    fn deref(&self) -> &[Condition] {
        &self.parts
    }
}

impl PartialEq for Parts {
    fn eq(&self, other: &Parts) -> bool {
        self.parts == other.parts
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_long_list_reads_a_sensors_label_once() {
        for outside in [false, true] {
            let item = |no| Condition::Text(Label::Sensor, Comparison::EQ.negated_if(outside), format!("s{no}"));
            let parts = Vec::from_iter((0..4000).map(item)).into();
            let list = if outside { Condition::All(parts) } else { Condition::Any(parts) };
            for (name, is_listed) in [("s3999", true), ("s4000", false)] {
                let reads = Cell::new(0);
                let residue = list.residue(&|_| {
                    reads.set(reads.get() + 1);
                    name
                });
                assert_eq!((residue.is_constant(is_listed != outside), reads.get()), (true, 1));
            }
        }
    }
}
