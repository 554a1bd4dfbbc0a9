//! How much one batch may add. No cursor can fall inside a batch, so all its entries and events are held by a hub and a root
//! at once, and count in one command.

use std::collections::{BTreeMap, HashMap, HashSet};

use tiertrack_query::{Layout, Millis, Monitor, Reading, SensorNo, Time};

use crate::root::kept_for;

/// It holds for the depot's measures, and for the rows that those feed. A root enters this many rows in a second or two, in
/// which it does nothing else.
const MOST_ENTRIES: usize = 1_000_000;
/// A root lists this many in less.
const MOST_EXCURSIONS: usize = 200_000;

/// An upper bound on the entries that a batch will make, and a count of the excursions that lie within it.
pub(super) struct Spread<'a> {
    layout: &'a Layout,
    /// By the length of their windows.
    measures: BTreeMap<Millis, Measures>,
    windows: HashSet<(Millis, i64)>,
    entries: usize,
    rows: usize,
    /// Each sensor's last value, and its run under each rule that applies to it.
    values: HashMap<SensorNo, i64>,
    runs: HashMap<SensorNo, Vec<Run<'a>>>,
    excursions: usize,
}

struct Measures {
    count: usize,
    rows: usize,
    /// How many more of their windows the roots would keep.
    kept: i64,
}

struct Run<'a> {
    monitor: &'a Monitor,
    /// The time of its first reading, or `Time::MAX` once it has been counted.
    start: Option<Time>,
}

impl<'a> Spread<'a> {
    pub fn new(layout: &'a Layout) -> Spread<'a> {
        let mut measures = BTreeMap::new();
        for measure in &layout.measures {
            if let Some(every) = measure.rule.every.filter(|&every| every > 0) {
                let alike =
                    measures.entry(every).or_insert(Measures { count: 0, rows: 0, kept: kept_for(every) / every });
                (alike.count, alike.rows) = (alike.count + 1, alike.rows + measure.feeds.len());
            }
        }
        let (windows, values, runs) = Default::default();
        Spread { layout, measures, windows, entries: 0, rows: 0, values, runs, excursions: 0 }
    }

    /// Takes in a reading, and returns whether the batch still fits. Once it does not, it never will.
    pub fn admits(&mut self, Reading { sensor, time, value }: Reading) -> bool {
        let is_first = self.windows.is_empty();
        for (&every, alike) in &mut self.measures {
            if self.windows.insert((every, time / every)) {
                self.entries += alike.count;
                self.rows += if alike.kept > 0 { alike.rows } else { 0 };
                alike.kept -= 1;
            }
        }
        // Runs are followed from a sensor's second reading, since most batches have none.
        if let Some(previous) = self.values.insert(sensor, value) {
            let monitors = self.layout.monitors.iter().filter(|it| it.sensors.contains(&sensor));
            let runs = self
                .runs
                .entry(sensor)
                .or_insert_with(|| monitors.map(|monitor| Run { monitor, start: None }).collect());
            for Run { monitor, start } in runs {
                if start.is_some_and(|start| time.saturating_sub(start) >= monitor.terms.held_for) {
                    (self.excursions, *start) = (self.excursions + 1, Some(Time::MAX));
                }
                *start = monitor.predicate.holds(value, Some(previous)).then(|| start.unwrap_or(time));
            }
        }
        // One reading cannot be divided, so the first is always taken.
        let is_narrow = is_first || self.entries.max(self.rows) <= MOST_ENTRIES;
        is_narrow && self.excursions <= MOST_EXCURSIONS
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::backlog::tests::layout;

    /// How many readings of one sensor, 10 s apart, a batch may have.
    fn taken(layout: &Layout, value: impl Fn(i64) -> i64) -> usize {
        let mut spread = Spread::new(layout);
        (0..250_000).take_while(|&no| spread.admits(Reading { sensor: 0, time: no * 10_000, value: value(no) })).count()
    }

    #[test]
    fn a_batch_is_cut_short_by_the_rows_that_its_measures_feed() {
        assert_eq!(taken(&layout(1, "10s", 400, 0), |_| 0), 2500);
        assert_eq!(taken(&layout(1, "10s", 100, 0), |_| 0), 250_000, "only the windows that are kept count");
    }

    #[test]
    fn a_batch_is_cut_short_by_its_excursions_and_not_by_its_rules() {
        let layout = layout(1, "10s", 0, 10);
        assert_eq!([taken(&layout, |no| no % 2 * 1000), taken(&layout, |_| 1000)], [40_002, 250_000]);
    }
}
