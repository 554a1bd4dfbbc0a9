//! Readings in any order, against SQLite's `LAG` and the definition of a run.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use tiertrack_query::{
    Batch, ByOwnTime, Catalog, Cell, Finding, Floor, Key, LateEvaluator, LateEvent, LateStep, Layout, Log, Logged,
    MemoryLog, Monitor, Queries, Reading, Record, RuleText, RunEnd, SensorNo, Span, Stage, Time,
};

use crate::against_sqlite::{Cells, add_parts, compare, database};
use crate::random::{self, DEPOTS, History, SENSORS_EACH};
use crate::{exact, fleet};

/// A log as intake is to write it, and its readings by own time.
#[derive(Default)]
struct Depot {
    log: MemoryLog,
    sorted: BTreeMap<(SensorNo, Time), Logged>,
    /// The log time of each sensor's first late reading.
    late_from: BTreeMap<SensorNo, Time>,
}

impl Depot {
    fn of(history: &History) -> Depot {
        let mut depot = Depot::default();
        history.0.iter().for_each(|(logged_at, readings)| depot.take(*logged_at, readings.clone()));
        depot
    }

    fn take(&mut self, logged_at: Time, mut readings: Vec<Reading>) {
        readings.sort_by_key(|reading| reading.time);
        let newest = |it: &Reading| self.before(it.sensor, Time::MAX, Time::MAX).unwrap().map(|it| it.time);
        let (in_order, late): (Vec<_>, Vec<_>) = readings.into_iter().partition(|it| newest(it) < Some(it.time));
        let mut batch = Batch::of_readings(logged_at, 1, in_order.clone());
        for (reading, is_late) in
            in_order.into_iter().map(|it| (it, false)).chain(late.into_iter().map(|it| (it, true)))
        {
            let Reading { sensor, time, value } = reading;
            if is_late {
                let as_reading = |it: Logged| Reading { sensor, time: it.time, value: it.value };
                let before = self.before(sensor, time, Time::MAX).unwrap().map(as_reading);
                let after = as_reading(self.after(sensor, time, Time::MAX).unwrap().unwrap());
                batch.others.push(Record::Late { reading, before, after });
                self.late_from.entry(sensor).or_insert(logged_at);
            }
            self.sorted.insert((sensor, time), Logged { logged_at, time, value });
        }
        self.log.append_batch(batch).unwrap();
    }

    /// Each step, in turn. At some of them it forgets everything, and starts from the log.
    fn steps(&self, layout: &Arc<Layout>, steps: &[(Time, bool)]) -> (Vec<LateStep>, LateEvaluator) {
        let mut evaluator = LateEvaluator::at(&self.log, self, layout.clone(), 0).unwrap();
        let step = |&(time, forgets): &(Time, bool)| {
            let step = evaluator.advance(&self.log, self, time, usize::MAX, u64::MAX).unwrap();
            let fresh = LateEvaluator::at(&self.log, self, layout.clone(), time).unwrap();
            assert_eq!(fresh.evaluator().open(0), evaluator.evaluator().open(0));
            if forgets {
                evaluator = fresh;
            }
            step
        };
        (steps.iter().map(step).collect(), evaluator)
    }
}

impl ByOwnTime for Depot {
    fn before(&self, sensor: SensorNo, time: Time, logged_by: Time) -> io::Result<Option<Logged>> {
        Ok(self.sorted.range((sensor, Time::MIN)..(sensor, time)).map(|it| *it.1).rfind(|it| it.logged_at <= logged_by))
    }

    fn after(&self, sensor: SensorNo, time: Time, logged_by: Time) -> io::Result<Option<Logged>> {
        Ok(self
            .sorted
            .range((sensor, time + 1)..(sensor, Time::MAX))
            .map(|it| *it.1)
            .find(|it| it.logged_at <= logged_by))
    }

    fn sensors_with_late(&self, logged_by: Time) -> io::Result<BTreeSet<SensorNo>> {
        Ok(self.late_from.iter().filter(|it| *it.1 <= logged_by).map(|it| *it.0).collect())
    }
}

/// The same batches, with all the readings dealt out among them anew, or only some.
fn shuffled() -> impl Strategy<Value = History> {
    (random::history(), select(&[0.15, 1.0][..])).prop_flat_map(|(history, share)| {
        let places = 0..history.0.len().max(1);
        let moves = vec(
            proptest::option::weighted(f64::min(share, 0.99), places),
            history.0.iter().map(|it| it.1.len()).sum::<usize>(),
        );
        moves.prop_map(move |moves| {
            let mut dealt = Vec::from_iter(history.0.iter().map(|it| (it.0, Vec::new())));
            let all =
                history.0.iter().enumerate().flat_map(|(place, it)| it.1.iter().map(move |&reading| (place, reading)));
            all.zip(moves).for_each(|((place, reading), to)| dealt[to.unwrap_or(place)].1.push(reading));
            History(dealt)
        })
    })
}

fn steps() -> impl Strategy<Value = Vec<(Time, bool)>> {
    vec((random::time(), any::<bool>()), 1..6).prop_map(|mut steps| {
        steps.sort_unstable();
        steps
    })
}

/// Its start, its end or `Time::MAX`, and whether it is cut.
type Listed = (Time, Time, bool);

/// What the root is to do with a run: see [`Finding::Run`].
fn merge(listed: &mut Vec<Listed>, start: Time, end: Time) {
    let mut overlapped = listed.iter_mut().filter(|it| !it.2 && it.0 < end && start < it.1);
    let Some(first) = overlapped.next() else { return listed.push((start, end, false)) };
    (first.0, first.1) = (first.0.min(start), first.1.max(end));
    for other in overlapped {
        (first.0, first.1, other.2) = (first.0.min(other.0), first.1.max(other.1), true);
    }
}

fn end_open(listed: &mut [Listed], end: Time) {
    listed.iter_mut().filter(|it| !it.2 && it.1 == Time::MAX && it.0 < end).for_each(|it| it.1 = end);
}

/// One sensor's, after these steps.
fn listed(steps: &[LateStep], sensor: SensorNo) -> Vec<Listed> {
    let mut listed = Vec::new();
    for LateStep { step, events, .. } in steps {
        let own = step.excursions.iter().filter(|it| it.sensor == sensor).map(|it| (it.at, Ok(it.stage)));
        let mut all = Vec::from_iter(
            own.chain(events.iter().filter(|it| it.sensor == sensor).map(|it| (it.at, Err(it.finding)))),
        );
        all.sort_by_key(|it| it.0);
        for (_, event) in all {
            match event {
                Ok(Stage::Confirmed(start)) | Err(Finding::Run { start, end: RunEnd::Open, .. }) => {
                    merge(&mut listed, start, Time::MAX)
                }
                Err(Finding::Run { start, end: RunEnd::At(end), .. }) => merge(&mut listed, start, end),
                Err(Finding::Run { start, end: RunEnd::After(last), .. }) => merge(&mut listed, start, last + 1),
                Ok(Stage::Ended(end) | Stage::Cut(end)) | Err(Finding::Failed(end)) => end_open(&mut listed, end),
                Ok(Stage::Continuing) => {}
            }
        }
    }
    listed
}

/// By own times alone: the first and the last reading of each that is an excursion, and the one that ends it.
fn true_runs(depot: &Depot, monitor: &Monitor, sensor: SensorNo, logged_by: Time) -> Vec<(Time, Time, Time)> {
    let own = depot.sorted.range((sensor, 0)..(sensor, Time::MAX)).map(|it| it.1);
    let own = Vec::from_iter(own.filter(|it| it.logged_at <= logged_by));
    let holds = |at: &usize| monitor.predicate.holds(own[*at].value, at.checked_sub(1).map(|at| own[at].value));
    let places = Vec::from_iter((0..own.len()).filter(holds));
    let runs = places.chunk_by(|a, b| a + 1 == *b).map(|run| {
        let (first, last) = (run[0], run[run.len() - 1]);
        (own[first].time, own[last].time, own.get(last + 1).map_or(Time::MAX, |it| it.time))
    });
    let length = |&(first, last, end): &(Time, Time, Time)| if monitor.is_periodic && end < Time::MAX { end } else { last } - first;
    runs.filter(|run| length(run) >= monitor.terms.held_for).collect()
}

fn with_rule(when: &str, held_for: &str, is_periodic: bool) -> Arc<Layout> {
    let sensors = Vec::from_iter((0..SENSORS_EACH).map(|no| format!("s{no} d1 a a")));
    let rules = [("r".into(), RuleText { when: when.into(), held_for: held_for.into(), unit: None })].into();
    let catalog = Catalog::found(&fleet(&["d1 h1 a".to_owned()], &sensors), &Queries::new()).unwrap();
    let mut layout = catalog.with_rules(&rules).unwrap().compiler().layout(0);
    layout.monitors[0].is_periodic = is_periodic;
    layout.into()
}

proptest! {
    #[test]
    fn answers_in_any_order_are_what_sqlite_returns_unless_superseded(
        fleet in random::fleet(),
        asked in vec(random::query(), 1..12),
        histories in vec(shuffled(), DEPOTS),
        steps in steps(),
    ) {
        let queries = asked.iter().enumerate().map(|(n, asked)| (n.to_string(), asked.text.clone())).collect();
        let (catalog, time) = (Catalog::found(&fleet, &queries)?, steps[steps.len() - 1].0);
        let (mut cells, mut superseded) = (Cells::new(), Cells::new());
        for (layout, history) in catalog.layouts().into_iter().zip(&histories) {
            let (steps, evaluator) = Depot::of(history).steps(&layout, &steps);
            let logged = history.0.iter().filter(|it| it.0 <= time).map(|it| it.1.len() as u64);
            prop_assert_eq!(steps.iter().map(|it| it.step.counted).sum::<u64>(), logged.sum::<u64>());
            add_parts(&mut cells, &layout, evaluator.evaluator().open(0));
            for step in steps {
                add_parts(&mut cells, &layout, step.step.entries);
                add_parts(&mut superseded, &layout, step.superseded);
            }
        }
        compare(&catalog, &asked, &database(&fleet, &histories, Floor::NONE, time)?, &cells, &superseded)?;
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn each_true_run_lies_in_one_uncut_excursion_whatever_the_order(
        mut history in shuffled(),
        when in select(&["value > 0", "value <> 1", "previous >= 0", "value BETWEEN -3 AND 8 OR previous > 8"][..]),
        held_for in select(&["5s", "12s", "70s"][..]),
        is_periodic in any::<bool>(),
        mut steps in steps(),
    ) {
        // In the end each sensor has two readings, of which at least the second fails.
        const LAST: Time = 3_000_000;
        let value = if when == "value <> 1" { 1000 } else { -5000 };
        for time in [LAST - 1, LAST] {
            history.0.push((time, (0..SENSORS_EACH as SensorNo).map(|sensor| Reading { sensor, time, value }).collect()));
        }
        steps.push((LAST, false));
        let (depot, layout) = (Depot::of(&history), with_rule(when, held_for, is_periodic));
        let (all, _) = depot.steps(&layout, &steps);
        let at_once = depot.steps(&layout, &[(steps[steps.len() - 1].0, false)]).0.remove(0).events;
        prop_assert_eq!(Vec::<LateEvent>::from_iter(all.iter().flat_map(|it| it.events.clone())), at_once);
        for (done, &(time, _)) in steps.iter().enumerate() {
            for sensor in 0..SENSORS_EACH as SensorNo {
                let (listed, monitor) = (listed(&all[..=done], sensor), &layout.monitors[0]);
                let uncut = Vec::from_iter(listed.iter().filter(|it| !it.2));
                for (first, last, _) in true_runs(&depot, monitor, sensor, time) {
                    let overlapping = Vec::from_iter(uncut.iter().filter(|it| it.0 <= last && first < it.1));
                    prop_assert!(matches!(overlapping[..], [it] if it.0 <= first && last < it.1), "{first}..={last}: {listed:?}");
                }
                prop_assert!(time < LAST || uncut.iter().all(|it| it.1 < Time::MAX), "it never ends: {listed:?}");
            }
        }
    }

    /// The sensors' newest readings came first, and then all their history at once.
    #[test]
    fn history_that_comes_in_one_batch_gives_exactly_the_true_runs(
        history in random::history(),
        when in select(&["value > 0", "value <> 1", "previous >= 0"][..]),
        held_for in select(&["5s", "12s", "70s"][..]),
    ) {
        let newest = (0..SENSORS_EACH as SensorNo).map(|sensor| Reading { sensor, time: 3_000_000, value: 1000 });
        let late = history.0.into_iter().flat_map(|it| it.1).collect();
        let depot = Depot::of(&History(vec![(3_000_000, newest.collect()), (3_001_000, late)]));
        let layout = with_rule(when, held_for, false);
        let (all, _) = depot.steps(&layout, &[(4_000_000, false)]);
        for sensor in 0..SENSORS_EACH as SensorNo {
            let truth = true_runs(&depot, &layout.monitors[0], sensor, Time::MAX);
            prop_assert_eq!(listed(&all, sensor), Vec::from_iter(truth.iter().map(|run| (run.0, run.2, false))));
        }
    }
}

fn one_at_a_time(readings: &[(Time, i64)]) -> Depot {
    let batch =
        |(&(time, value), no): (&(Time, i64), Time)| (100_000_000 + no, vec![Reading { sensor: 0, time, value }]);
    Depot::of(&History(readings.iter().zip(0..).map(batch).collect()))
}

/// Minutes 100, 110 and 120 are warm, then 200 and 0 are filled in. To read only 30 minutes each way would list two.
#[test]
fn a_run_that_is_filled_in_at_both_ends_keeps_one_id() {
    let depot = one_at_a_time(
        &[(100, 9), (110, 9), (120, 9), (300, 4), (200, 9), (0, 9)].map(|it| (it.0 * 60_000, it.1 * 1000)),
    );
    let (steps, _) = depot.steps(&with_rule("value > 8", "30m", false), &[(200_000_000, false)]);
    assert_eq!(listed(&steps, 0), [(0, 300 * 60_000, false)]);
}

/// The window gains a 7 after a 0, and loses a 5 after a 0.
#[test]
fn a_term_that_is_replaced_in_an_ended_window_changes_a_mean_and_supersedes_a_minimum() {
    let query = |aggregate: &str| {
        let text = exact(&format!("SELECT {aggregate}(value) FROM readings WHERE previous = 0"));
        (aggregate.to_owned(), tiertrack_query::QueryText { every: Some("1m".into()), ..text })
    };
    let catalog = Catalog::found(&fleet(&["d1 h1 a"], &["s1 d1 a a"]), &[query("avg"), query("min")].into()).unwrap();
    let (layout, depot) = (catalog.layouts().remove(0), one_at_a_time(&[(1000, 0), (3000, 5000), (2000, 7000)]));
    let (steps, _) = depot.steps(&layout, &[(100_000_001, false), (100_000_002, false)]);
    let [mean, least] = [0, 1].map(|id| Key { id, window: Some(0) });
    assert_eq!(layout.measures[0].feeds[0].cell, Cell { query: 0, group: 0 });
    assert_eq!(steps[1].step.entries, [(mean, Span::exact(2000)), (least, Span::exact(-7000))].into());
    assert_eq!(steps[1].superseded, [(least, Span::exact(-5000))].into());
}

/// The door was dairy's when it opened at 3 s, and had been relabelled by the time that an earlier opening came.
#[test]
fn a_reading_is_taken_back_under_its_own_labels() {
    let sql = "SELECT line, count(*) FROM readings WHERE value = 1 AND previous = 0 GROUP BY line";
    let queries = [("q".into(), tiertrack_query::QueryText { every: Some("1m".into()), ..exact(sql) })].into();
    let mut catalog = Catalog::found(&fleet(&["d1 h1 a"], &["s1 d1 door dairy"]), &queries).unwrap();
    catalog.apply(&fleet(&["d1 h1 a"], &["s1 d1 door meat"]), 0).unwrap();
    let (mut depot, at) =
        (one_at_a_time(&[(1000, 0), (3000, 1000)]), |sensor, time, value| Reading { sensor, time, value });
    let late = Record::Late { reading: at(1, 2000, 1000), before: Some(at(0, 1000, 0)), after: at(0, 3000, 1000) };
    depot.log.append_batch(Batch { others: vec![late], ..Batch::of_readings(100_000_002, 1, Vec::new()) }).unwrap();
    let (steps, _) = depot.steps(&catalog.layouts()[0], &[(100_000_001, false), (100_000_002, false)]);
    let counts = |step: &LateStep| Vec::from_iter(step.step.entries.iter().map(|(key, span)| (key.id, span.low)));
    assert_eq!((counts(&steps[0]), counts(&steps[1])), (vec![(0, 1)], vec![(0, -1), (1, 1)]));
}
