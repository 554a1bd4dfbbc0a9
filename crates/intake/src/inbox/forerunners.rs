//! Finds the messages without times that a shared broker sent for a sensor before that came here.
//!
//! They counted at the depot that had it then. Without their [marks](Stamp::as_mark), that depot would take new and equal ones for them.

use std::collections::{HashMap, HashSet, VecDeque};

use tiertrack_depot::KeptReading;
use tiertrack_query::{Layout, MessageId, SensorNo, Stamp, TWINS_WITHIN, Time};

use super::entry::Entry;
use crate::Form;
use crate::delivery::Places;
use crate::vocabulary::Vocabulary;

/// For each sensor. Mosquitto's queue holds as many, and they cost the uplink about 8 kB.
const MOST_MARKS: usize = 1000;

pub struct Forerunners {
    /// If any sensor has come from another depot.
    vocabulary: Option<Vocabulary>,
    by_name: HashMap<String, Newcomer>,
}

struct Newcomer {
    number: SensorNo,
    came: Time,
    marks: VecDeque<Stamp>,
}

impl Forerunners {
    /// For the stays that begin with these numbers, in order.
    pub fn new(layout: &Layout, stays: impl Iterator<Item = SensorNo>) -> Forerunners {
        let newcomer = |number: SensorNo| {
            let newcomer = Newcomer { number, came: layout.stays.get(&number)?.came?, marks: VecDeque::new() };
            Some((layout.sensors[usize::from(number)].name.clone(), newcomer))
        };
        let by_name = HashMap::from_iter(stays.filter_map(newcomer));
        let vocabulary = (!by_name.is_empty()).then(|| Vocabulary::as_of(layout, layout.fleet));
        Forerunners { vocabulary: vocabulary.filter(|it| it.mappings.may_date_on_arrival()), by_name }
    }

    pub fn are_wanted(&self) -> bool {
        self.vocabulary.is_some()
    }

    /// Call for each message, in order.
    pub fn read(&mut self, entry: &Entry) {
        let (Some(vocabulary), Form::Published(..), [part]) = (&self.vocabulary, &entry.form, &entry.parts[..]) else {
            return;
        };
        if entry.is_ageless || entry.ids.may_be_copy {
            return;
        }
        let is_meant = |name: &str, _| self.by_name.contains_key(name);
        let batch = entry.form.read(part.text.as_bytes(), entry.arrival, vocabulary, &is_meant).unwrap_or_default();
        for (index, sent) in entry.ids.of_items(&batch, 0..batch.iter().len(), &mut Places::new()).enumerate() {
            let name =
                batch.reading(index).map(|it| it.sensor).filter(|&name| part.taken.iter().all(|it| it.0 != name));
            let newcomer = name.and_then(|name| self.by_name.get_mut(name));
            let Some(Newcomer { number, marks, .. }) = newcomer.filter(|it| entry.arrival <= it.came + TWINS_WITHIN)
            else {
                continue;
            };
            let stamp = Stamp {
                id: sent.id,
                sensors: (*number, *number),
                place: sent.place,
                time: entry.arrival,
                ..Stamp::default()
            };
            marks.extend(stamp.as_mark());
            marks.drain(..marks.len().saturating_sub(MOST_MARKS));
        }
    }

    /// Leaves out those that have readings after all.
    pub fn leave_out(&mut self, layout: &Layout, readings: impl Iterator<Item = KeptReading>) {
        let own = |it: KeptReading| (layout.sensors[usize::from(it.sensor)].name.as_str(), it.sent.id);
        let taken = HashSet::<(&str, MessageId)>::from_iter(readings.map(own));
        self.by_name.iter_mut().for_each(|(name, it)| it.marks.retain(|mark| !taken.contains(&(name, mark.id))));
    }

    pub fn marks(&self) -> Vec<Stamp> {
        let mut marks = Vec::from_iter(self.by_name.values().flat_map(|it| &it.marks).copied());
        marks.sort_by_key(|it| (it.sensors, it.time));
        marks
    }
}
