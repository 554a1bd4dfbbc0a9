//! One sensor's readings from several segments, in one list. Shuffled history makes every segment span every time, and without this
//! each search would go through them all.

use tiertrack_query::{Logged, Side, Sought};

/// How many readings a search passes over for having been logged too late, before it leaves the answer to the segments.
const REACH: usize = 1024;

#[derive(Clone, Default)]
pub(super) struct Merged {
    /// By place in the line.
    has: Vec<bool>,
    readings: Vec<Logged>,
}

impl Merged {
    pub fn has(&self, place: usize) -> bool {
        self.has.get(place) == Some(&true)
    }

    /// Takes all that the sensor has in each of these segments.
    pub fn extend<'a>(&mut self, segments: impl Iterator<Item = (usize, &'a [Logged])>) {
        for (place, readings) in segments {
            self.has.resize(self.has.len().max(place + 1), false);
            if !std::mem::replace(&mut self.has[place], true) {
                self.readings.extend(readings);
            }
        }
        self.readings.sort_by_key(|it| it.time);
    }

    /// What its segments would give, if that is quick to find.
    pub fn answer(&self, sought: Sought) -> Option<Option<Logged>> {
        let place = self.readings.partition_point(|it| it.time < sought.time);
        let (from, to) = (place.saturating_sub(REACH), self.readings.len().min(place + REACH));
        let is_all = match sought.side {
            Side::Before => from == 0,
            Side::At => true,
            Side::After => to == self.readings.len(),
        };
        Some(sought.among(&self.readings[from..to])).filter(|found| found.is_some() || is_all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_answers_as_its_segments_would_or_not_at_all() {
        let all = Vec::from_iter((0..3000).map(|no| Logged { logged_at: no.min(1), time: 2 * no, value: 0 }));
        let segments = [0, 1, 2].map(|first| Vec::from_iter(all.iter().copied().skip(first).step_by(3)));
        let mut merged = Merged::default();
        for places in [[2, 0], [0, 1]] {
            merged.extend(places.into_iter().map(|place| (place, &segments[place][..])));
        }
        for (time, to) in (-1..6002).flat_map(|time| [(time, 0), (time, 1)]) {
            for side in [Side::Before, Side::At, Side::After] {
                let sought = Sought { sensor: 0, time, side, after: -1, to };
                assert!(merged.answer(sought).map_or(to == 0, |found| found == sought.among(&all)), "{sought:?}");
            }
        }
    }
}
