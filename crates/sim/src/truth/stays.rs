//! The covered readings of each *stay*, by their own times. A stay is a sensor's spell at one depot: a move, a retirement or a hole ends
//! it, and a relabel does not.

use tiertrack_query::{Reading, Time};

use super::{DepotTruth, Logged};

/// A reading that the root has covered, with the readings on each side of it in its stay, of those that were logged before it.
#[derive(Clone, Copy, Debug)]
pub struct Fact {
    pub logged: Logged,
    pub previous: Option<Reading>,
    /// It has one if it came late.
    pub next: Option<Reading>,
}

#[derive(Clone)]
pub struct Stay {
    pub first_number: usize,
    /// How many breaks came before it.
    pub breaks: usize,
    /// Indexes into its depot's facts, by the readings' own times.
    pub by_time: Vec<usize>,
    /// No reading came late, under labels that its depot had given up, or after the roots had let that go.
    pub came_in_order: bool,
}

impl DepotTruth {
    pub(super) fn add_fact(&mut self, logged: Logged, has_old_labels: bool) -> Fact {
        let (first_number, breaks) = (self.first_numbers[usize::from(logged.reading.sensor)], self.breaks.len());
        let stay = self.stay_of(first_number, breaks).unwrap_or_else(|| {
            self.stays.push(Stay { first_number, breaks, by_time: Vec::new(), came_in_order: true });
            self.stays.len() - 1
        });
        let (by_time, reading) = (&mut self.stays[stay].by_time, |&index: &usize| self.facts[index].logged.reading);
        let place = by_time.partition_point(|index| reading(index).time < logged.reading.time);
        let fact =
            Fact { logged, previous: by_time[..place].last().map(reading), next: by_time.get(place).map(reading) };
        by_time.insert(place, self.facts.len());
        self.stays[stay].came_in_order &= fact.next.is_none() && !has_old_labels;
        self.facts.push(fact);
        self.newest = self.newest.max(logged.reading.time);
        fact
    }

    fn stay_of(&self, sensor: usize, breaks: usize) -> Option<usize> {
        let first_number = *self.first_numbers.get(sensor)?;
        self.stays.iter().rposition(|stay| (stay.first_number, stay.breaks) == (first_number, breaks))
    }

    /// The readings of a sensor's stay that are covered to `time`, newest first, each with its `LAG` among those. There are none until
    /// one with this number has been the newest: a relabelled sensor "is out of `latest` until it has a newer reading".
    pub fn chain(&self, sensor: usize, time: Time) -> impl Iterator<Item = Fact> {
        let stay = self.stay_of(sensor, self.breaks.partition_point(|it| it.0 < time));
        let all = stay.map_or(&[][..], |stay| &self.stays[stay].by_time).iter().rev().map(|&index| &self.facts[index]);
        let mut covered = all.filter(move |fact| fact.logged.logged_at <= time).peekable();
        let number = |fact: &Fact| usize::from(fact.logged.reading.sensor);
        let is_its = covered.peek().is_some_and(|newest| number(newest) <= sensor)
            && covered.clone().any(|fact| number(fact) == sensor && fact.next.is_none());
        std::iter::from_fn(move || {
            let fact = covered.next().filter(|_| is_its)?;
            Some(Fact { previous: covered.peek().map(|it| it.logged.reading), ..*fact })
        })
    }
}
