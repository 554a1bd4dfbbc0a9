//! A message as the inbox keeps it: its own bytes, and which of its values the depot took.

use std::collections::HashSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tiertrack_depot::Incoming;
use tiertrack_mapping::{Place, unmarked};
use tiertrack_query::Time;

use crate::delivery::{Delivery, Form, Ids, Message};
use crate::is_among;
use crate::parse::Batch;
use crate::vocabulary::Vocabulary;

#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub arrival: Time,
    /// The later of that and the latest time that it was seen to state.
    pub latest: Time,
    pub ids: Ids,
    /// Its readings without times are to be left out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_ageless: bool,
    pub form: Form,
    /// Some of its lines, or the whole of any other message.
    pub parts: Vec<Part>,
}

#[derive(Serialize, Deserialize)]
pub struct Part {
    pub text: String,
    /// Those that the depot has logged, or has told the sender that it will not.
    #[serde(alias = "judged")]
    pub taken: Vec<Value>,
}

/// A sensor, its value, and where that was. The depot's own JSON has no places.
#[derive(Clone, Serialize, Deserialize)]
pub struct Value(pub String, pub i64, #[serde(default)] pub Option<Place>);

/// The indexes of a delivery's items that were rejected, and of those that were unused, both in order.
pub type Verdicts<'a> = (&'a [(usize, String)], &'a [usize]);

impl Entry {
    /// `None` if no other fleet could read more in the message. `is_sensor` says whether a name is working here.
    pub fn of(
        (delivery, message): (&Delivery, &Message),
        arrival: Time,
        (rejected, unused): Verdicts,
        is_sensor: impl Fn(&str) -> bool,
    ) -> Option<Entry> {
        let ((form, text), batch) = (message.source.as_ref()?, &delivery.batch);
        let is_unused = |index: &usize| unused.binary_search(index).is_ok();
        let is_stranger =
            |index| is_among(rejected, index) && batch.reading(index).is_some_and(|it| !is_sensor(it.sensor));
        let part = |text: &[u8], items: Range<usize>| {
            // A publisher is not told of a rejection, so that value may yet count under another name.
            let taken =
                items.filter(|index| !is_unused(index) && (delivery.is_request() || !is_among(rejected, *index)));
            let value =
                |index| batch.reading(index).map(|it| Value(it.sensor.to_owned(), it.value, batch.place_of(index)));
            Part { text: String::from_utf8_lossy(text).into_owned(), taken: taken.filter_map(value).collect() }
        };
        let parts = if let Form::Lines(_) = form {
            let has_rest = |line: &crate::parse::Line, items: &Range<usize>| {
                line.has_rest || items.clone().any(|it| is_unused(&it))
            };
            if message.passed_over.count == 0 && unused.is_empty() || !batch.lines().any(|it| has_rest(it.0, &it.1)) {
                return None;
            }
            // A repeat is known by each reading's place among its sensor's, and those that were rejected have places too.
            let has_places = |items: &Range<usize>| delivery.key().is_some() && items.clone().any(is_stranger);
            let lines = batch.lines().filter(|(line, items)| has_rest(line, items) || has_places(items));
            lines.map(|(line, items)| part(&text[line.text()], items)).collect()
        } else if message.passed_over.count > 0
            || message.items.clone().any(|it| is_unused(&it) || !delivery.is_request() && is_stranger(it))
        {
            vec![part(&unmarked(text), message.items.clone())]
        } else {
            return None;
        };
        let stated = message.items.clone().filter(|&it| !batch.is_undated(it)).map(|index| batch.time_of(index));
        let latest = stated.chain(message.passed_over.times.map(|it| it.1)).fold(arrival, Time::max);
        Some(Entry { arrival, latest, ids: message.ids, is_ageless: message.is_retained, form: form.clone(), parts })
    }
}

/// Which readings of a message, as some fleet reads it, are of values that have been taken.
pub struct Spent<'a> {
    taken: HashSet<(&'a str, Option<Place>)>,
    names: HashSet<&'a str>,
    values: HashSet<(&'a str, i64)>,
    /// The places and the values of those whose names have given way. Each value is with whether it had a place.
    given_up: (HashSet<Place>, HashSet<(i64, bool)>),
}

impl<'a> Spent<'a> {
    pub fn among(taken: impl Iterator<Item = &'a Value> + Clone, read: &Batch, vocabulary: &Vocabulary) -> Spent<'a> {
        let placed = HashSet::<_>::from_iter(read.readings().map(|(index, it)| (it.sensor, read.place_of(index))));
        let names = HashSet::<_>::from_iter(placed.iter().map(|it| it.0));
        let is_retired = |name| vocabulary.retired.contains_key(name) && !vocabulary.moved_at.contains_key(name);
        let still_takes = |Value(name, _, place): &Value| match place {
            Some(_) => placed.contains(&(name, *place)) || placed.contains(&(name, None)),
            None => names.contains(name.as_str()),
        };
        let gave_way = Vec::from_iter(taken.clone().filter(|it| !still_takes(it) || is_retired(&it.0)));
        Spent {
            taken: taken.clone().map(|it| (it.0.as_str(), it.2)).collect(),
            names: taken.clone().map(|it| it.0.as_str()).collect(),
            values: taken.map(|it| (it.0.as_str(), it.1)).collect(),
            given_up: (
                gave_way.iter().filter_map(|it| it.2).collect(),
                gave_way.iter().map(|it| (it.1, it.2.is_some())).collect(),
            ),
        }
    }

    /// Whether it has been taken under its own name. A reading without a time could not be told from any other of its sensor's.
    pub fn has(&self, Incoming { sensor, value, .. }: Incoming, place: Option<Place>, is_undated: bool) -> bool {
        let is_placeless = place.is_none() || self.taken.contains(&(sensor, None));
        is_undated && self.names.contains(sensor)
            || if is_placeless { self.values.contains(&(sensor, value)) } else { self.taken.contains(&(sensor, place)) }
    }

    /// Whether any value of its sensor has been taken.
    pub fn has_any_of(&self, sensor: &str) -> bool {
        self.names.contains(sensor)
    }

    /// Whether it has been taken under a name that has since given way. The depot's own JSON names each sensor, so two values of that are two.
    pub fn has_as_another(&self, value: i64, place: Option<Place>) -> bool {
        let (places, values) = &self.given_up;
        place.is_some_and(|it| places.contains(&it)) || values.contains(&(value, place.is_none()))
    }
}
