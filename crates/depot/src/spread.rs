//! How much one batch may add. No cursor can fall inside a batch, so all its entries and events are held by a hub and a root
//! at once, and count in one command.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashMapExt, HashSet, HashSetExt};
use tiertrack_query::{Every, Fold, Layout, Monitor, Predicate, Reading, SensorNo, Time};

use tiertrack_protocol::retention::kept_for;

/// It holds for the depot's measures, and for the rows that those feed. A root enters this many rows in a second or two, in
/// which it does nothing else.
const MOST_ENTRIES: usize = 1_000_000;
/// A root lists this many in less.
const MOST_EXCURSIONS: usize = 200_000;

/// An upper bound on the entries that a batch will make, and a count of the excursions that lie within it.
pub(super) struct Spread<'a> {
    layout: &'a Layout,
    /// By the length of their windows.
    measures: BTreeMap<Every, Measures>,
    windows: HashSet<(Every, i64)>,
    entries: usize,
    rows: usize,
    /// The rows that are buckets of percentiles, by their windows. A reading is also in at most one for each such query.
    buckets: usize,
    percentiles: usize,
    readings: usize,
    /// Each sensor's last value, and its run under each rule that applies to it.
    values: HashMap<SensorNo, Reading>,
    runs: HashMap<SensorNo, Vec<Run<'a>>>,
    excursions: usize,
    /// How many groups each sensor's spells may explain. Each of its readings may be news of a spell to each of those.
    groups: HashMap<SensorNo, usize>,
    spells: usize,
    /// The time of the reading after each sensor's last late one.
    followers: HashMap<SensorNo, Time>,
}

struct Measures {
    count: usize,
    rows: usize,
    /// These are in neither of those.
    buckets: usize,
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
        let (mut measures, mut percentiles) = (BTreeMap::new(), HashSet::new());
        for measure in &layout.measures {
            if let Some(every) = measure.rule.every {
                let alike = measures.entry(every).or_insert(Measures {
                    count: 0,
                    rows: 0,
                    buckets: 0,
                    kept: kept_for(every) / every.length(),
                });
                let has_nulls = |&no: &u32| layout.predicates.get(no as usize).is_some_and(Predicate::has_nulls);
                if measure.rule.fold == Fold::Count && measure.filter.iter().any(has_nulls) {
                    alike.buckets += measure.feeds.len();
                    percentiles.extend(measure.feeds.iter().map(|feed| feed.cell.query));
                } else {
                    (alike.count, alike.rows) = (alike.count + 1, alike.rows + measure.feeds.len());
                }
            }
        }
        let mut groups = HashMap::new();
        layout.site.unless.iter().flat_map(|it| &it.causes).for_each(|it| *groups.entry(it.0).or_default() += 1);
        let ((windows, values, runs), percentiles) = (Default::default(), percentiles.len());
        Spread {
            layout,
            measures,
            windows,
            entries: 0,
            rows: 0,
            buckets: 0,
            percentiles,
            readings: 0,
            values,
            runs,
            excursions: 0,
            groups,
            spells: 0,
            followers: HashMap::new(),
        }
    }

    fn touch_windows(&mut self, time: Time) {
        for (&every, alike) in &mut self.measures {
            if self.windows.insert((every, every.start_of(time))) {
                (self.entries, self.buckets) = (self.entries + alike.count, self.buckets + alike.buckets);
                self.rows += if alike.kept > 0 { alike.rows } else { 0 };
                alike.kept -= 1;
            }
        }
    }

    /// As [`Spread::admits`]. It also amends the windows of the reading `after` it. And the first between two that were logged earlier
    /// may widen an excursion by itself.
    pub fn admits_late(&mut self, reading: Reading, before: Option<Reading>, after: Reading) -> bool {
        if self.followers.insert(reading.sensor, after.time) != Some(after.time) {
            self.touch_windows(after.time);
            let holds = |run: &&Run| run.monitor.predicate.holds(reading, before);
            self.excursions += self.runs.get(&reading.sensor).into_iter().flatten().filter(holds).count();
        }
        self.admits(reading)
    }

    /// Takes in a reading, and returns whether the batch still fits. Once it does not, it never will.
    pub fn admits(&mut self, reading @ Reading { sensor, time, .. }: Reading) -> bool {
        self.readings += 1;
        self.spells += self.groups.get(&sensor).unwrap_or(&0);
        self.touch_windows(time);
        // Runs are followed from a sensor's second reading, since most batches have none.
        if let Some(previous) = self.values.insert(sensor, reading) {
            let monitors = self.layout.monitors.iter().filter(|it| it.sensors.contains(&sensor));
            let runs = self
                .runs
                .entry(sensor)
                .or_insert_with(|| monitors.map(|monitor| Run { monitor, start: None }).collect());
            for Run { monitor, start } in runs {
                if start.is_some_and(|start| time.saturating_sub(start) >= monitor.terms.held_for) {
                    (self.excursions, *start) = (self.excursions + 1, Some(Time::MAX));
                }
                *start = monitor.predicate.holds(reading, Some(previous)).then(|| start.unwrap_or(time));
            }
        }
        let buckets = self.buckets.min(self.readings * self.percentiles);
        // One reading cannot be divided, so the first is always taken.
        let is_narrow = self.readings == 1 || self.entries.max(self.rows) + buckets + self.spells <= MOST_ENTRIES;
        is_narrow && self.excursions <= MOST_EXCURSIONS
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tiertrack_protocol::fixtures::{layout, layout_under};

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
    fn a_reading_counts_as_one_bucket_of_each_percentile() {
        let sql = "SELECT percentile_disc(value, 0.5) FROM readings WHERE value BETWEEN -500 AND 500";
        assert_eq!(taken(&layout_under(sql, 1, "10s", 5, 0), |_| 0), 200_000);
    }

    #[test]
    fn a_batch_is_cut_short_by_the_rules_that_its_spells_may_explain() {
        let mut layout = layout(1, "10s", 0, 10);
        let group = |it: &Monitor| tiertrack_query::Unless {
            rule: it.rule,
            grace: 0,
            at_most: 1000,
            sensors: vec![0],
            causes: vec![(0, it.predicate.clone())],
        };
        layout.site.unless = layout.monitors.iter().map(group).collect();
        assert!((50_000..=100_000).contains(&taken(&layout, |_| 0)));
    }

    #[test]
    fn a_batch_is_cut_short_by_its_excursions_and_not_by_its_rules() {
        let layout = layout(1, "10s", 0, 10);
        assert_eq!([taken(&layout, |no| no % 2 * 1000), taken(&layout, |_| 1000)], [40_002, 250_000]);
    }
}
