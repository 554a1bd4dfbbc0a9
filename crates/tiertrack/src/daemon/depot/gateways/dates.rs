//! The times that a request's readings were given, in a form that is short for nearly every request.
//!
//! They are kept for the readings whose times may come out otherwise in a repeat: those that the depot dates, and all that a mapping read.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use tiertrack_intake::parse::{Batch, Dating};
use tiertrack_query::{DatedRun, Time};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Dates {
    /// See [`tiertrack_query::KeyedRequest`]. Release 0.4.0 kept no names, and only the times of what it dated.
    pub names: Option<u32>,
    pub time: Time,
    pub runs: Vec<DatedRun>,
}

pub fn hash_of(name: &str) -> u32 {
    crc32fast::hash(name.as_bytes())
}

/// Each reading's index, the hash of its name, and how many before it have that.
fn places(batch: &Batch, has_stated: bool) -> Vec<(usize, u32, u32)> {
    let mut counts = HashMap::<u32, u32>::new();
    let readings = batch.iter().enumerate().filter(|(index, _)| has_stated || batch.dating(*index) != Dating::Stated);
    let place = |(index, name)| {
        let count = counts.entry(name).or_default();
        *count += 1;
        (index, name, *count - 1)
    };
    readings.filter_map(|(index, item)| Some((index, hash_of(item.ok()?.sensor)))).map(place).collect()
}

fn names_of(places: &[(usize, u32, u32)]) -> u32 {
    crc32fast::hash(&Vec::from_iter(places.iter().flat_map(|it| it.1.to_be_bytes())))
}

impl Dates {
    pub fn of(as_sent: &Batch, dated: &Batch, arrival: Time) -> Dates {
        let places = places(dated, dated.is_mapped);
        // What is kept of it for another fleet is dated by the same time.
        let first =
            places.first().filter(|_| !dated.may_keep_undated && places.iter().all(|it| !dated.is_undated(it.0)));
        let time = first.map_or(arrival, |it| as_sent.time_of(it.0));
        let (mut runs, mut last_of) = (Vec::<DatedRun>::new(), HashMap::<u32, usize>::new());
        for &(index, name, place) in &places {
            let offset = dated.time_of(index).wrapping_sub(time);
            match last_of.get(&name).map(|&last| &mut runs[last]) {
                Some(run) if (run.place + run.count, run.offset.wrapping_add(run.count.into())) == (place, offset) => {
                    run.count += 1;
                }
                _ if offset == 0 && (dated.is_undated(index) || as_sent.time_of(index) == time) => {}
                _ => {
                    last_of.insert(name, runs.len());
                    runs.push(DatedRun { name, place, count: 1, offset });
                }
            }
        }
        Dates { names: Some(names_of(&places)), time, runs }
    }

    /// If a change of the fleet has given the batch other readings than it had, those with times of their own keep them.
    pub fn give(&self, batch: &mut Batch) {
        let places = places(batch, batch.is_mapped && self.names.is_some());
        let is_as_it_was = self.names == Some(names_of(&places));
        let mut runs = self.runs.clone();
        runs.sort_unstable();
        batch.date(self.time, |_| None);
        for (index, name, place) in places {
            let run = runs[..runs.partition_point(|run| (run.name, run.place) <= (name, place))].last();
            let time = match run.filter(|run| run.name == name && place - run.place < run.count) {
                _ if !is_as_it_was && batch.dating(index) == Dating::Stated => continue,
                Some(run) => self.time_in(run, place - run.place),
                None if is_as_it_was => self.time,
                None => batch.time_of(index),
            };
            batch.fix_date(index, time);
        }
    }

    pub fn time_in(&self, run: &DatedRun, place: u32) -> Time {
        self.time.wrapping_add(run.offset).wrapping_add(place.into())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde_json::json;

    use super::*;
    use tiertrack_intake::parse::json_with_optional_times;

    const NOW: Time = 1_700_000_000_000;

    proptest! {
        #[test]
        fn a_repeat_is_given_the_times_of_the_first(
            items in prop::collection::vec(("[abc]", prop::option::of(-5..5_i64)), 0..20),
            lead in -2..5_i64,
        ) {
            let item = |(sensor, time): &(String, Option<i64>)| match time {
                Some(time) => json!({"sensor": sensor, "time": NOW + time, "value": 1}),
                None => json!({"sensor": sensor, "value": 1}),
            };
            let body = serde_json::to_vec(&Vec::from_iter(items.iter().map(item))).unwrap();
            let mut repeat = json_with_optional_times(&body).unwrap();
            let mut first = repeat.clone();
            first.date(NOW, |name| (name == "a").then_some(NOW + lead));
            Dates::of(&repeat, &first, NOW).give(&mut repeat);
            prop_assert_eq!(Vec::from_iter(repeat.iter()), Vec::from_iter(first.iter()));
        }
    }
}
