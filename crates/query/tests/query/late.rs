//! Readings in any order, against SQLite's `LAG`. The root's tests have what they do to excursions.

use std::collections::BTreeMap;
use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use tiertrack_query::{
    Batch, Catalog, Cell, Evaluator, Floor, Key, Layout, Log, LookBack, MemoryLog, Queries, Reading, Record, SensorNo,
    Span, Step, Time,
};

use crate::against_sqlite::{Cells, add_parts, compare, database};
use crate::random::{self, DEPOTS, History, SENSORS_EACH};
use crate::{exact, fleet, look_back};

/// A log as intake writes it, and its readings by name and own time.
#[derive(Default)]
struct Depot {
    log: MemoryLog,
    sorted: BTreeMap<(SensorNo, Time), Reading>,
}

impl Depot {
    fn of(history: &History) -> Depot {
        Depot::relabelled_after(history, Time::MAX)
    }

    /// Each sensor has its second number in the batches after that log time.
    fn relabelled_after(history: &History, time: Time) -> Depot {
        let mut depot = Depot::default();
        for (logged_at, readings) in &history.0 {
            depot.take(*logged_at, readings.clone(), if *logged_at > time { SENSORS_EACH as SensorNo } else { 0 });
        }
        depot
    }

    fn take(&mut self, logged_at: Time, mut readings: Vec<Reading>, first_number: SensorNo) {
        readings.sort_by_key(|reading| reading.time);
        let mut batch = Batch::of_readings(logged_at, 1, Vec::new());
        for Reading { sensor: name, time, value } in readings {
            let reading = Reading { sensor: first_number + name, time, value };
            let before = self.sorted.range((name, Time::MIN)..(name, time)).next_back().map(|it| *it.1);
            match self.sorted.range((name, time)..(name, Time::MAX)).next() {
                Some((_, &after)) => batch.others.push(Record::Late { reading, before, after }),
                None => batch.readings.push(reading),
            }
            self.sorted.insert((name, time), reading);
        }
        self.log.append_batch(batch).unwrap();
    }

    /// Each step, in turn. At some of them it forgets everything, and starts from the log, and at the others from saved totals.
    fn steps(&self, layout: &Arc<Layout>, steps: &[(Time, bool)]) -> (Vec<Step>, Evaluator) {
        let mut evaluator = Evaluator::at(&self.log, layout.clone(), Floor::NONE, 0).unwrap();
        let step = |&(time, forgets): &(Time, bool)| {
            let step = evaluator.advance(&self.log, time, usize::MAX, u64::MAX).unwrap();
            let fresh = Evaluator::at(&self.log, layout.clone(), Floor::NONE, time).unwrap();
            assert_eq!(fresh.open(0), evaluator.open(0));
            let saved = postcard::from_bytes(&postcard::to_stdvec(&evaluator.save()).unwrap()).unwrap();
            evaluator = if forgets { fresh } else { Evaluator::load(saved).unwrap() };
            step
        };
        (steps.iter().map(step).collect(), evaluator)
    }

    fn cells(&self, layout: &Arc<Layout>, steps: &[(Time, bool)]) -> Cells {
        let ((steps, evaluator), mut cells) = (self.steps(layout, steps), Cells::new());
        let parts = steps.into_iter().map(|step| step.entries).chain([evaluator.open(0)]);
        parts.for_each(|parts| add_parts(&mut cells, layout, parts));
        cells
    }
}

/// A part that was added and taken back leaves a zero.
fn without_zeros(cells: Cells) -> Cells {
    cells.into_iter().filter(|it| it.1 != Span::ZERO).collect()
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
        let mut cells = Cells::new();
        for (layout, history) in catalog.layouts().into_iter().zip(&histories) {
            let (steps, evaluator) = Depot::of(history).steps(&layout, &steps);
            let logged = history.0.iter().filter(|it| it.0 <= time).map(|it| it.1.len() as u64);
            prop_assert_eq!(steps.iter().map(|it| it.counted).sum::<u64>(), logged.sum::<u64>());
            add_parts(&mut cells, &layout, evaluator.open(0));
            for step in steps {
                add_parts(&mut cells, &layout, step.entries);
            }
        }
        compare(&catalog, &asked, &database(&fleet, &histories, Floor::NONE, time)?, &cells)?;
    }

    /// No query reads the label that changes. Version 0 of the fleet keeps a sensor in `latest` under either number.
    #[test]
    fn a_relabel_changes_no_answer_that_does_not_read_the_label(
        mut fleet in random::fleet(),
        asked in vec(random::query(), 1..12),
        (history, relabelled_at, steps) in (shuffled(), random::time(), steps()),
    ) {
        fleet.depot_labels.push("manager".into());
        fleet.depots.iter_mut().for_each(|depot| depot.labels.push("first".into()));
        let queries = asked.iter().enumerate().map(|(n, asked)| (n.to_string(), asked.text.clone())).collect();
        let mut catalog = Catalog::found(&fleet, &queries)?;
        let expected = Depot::of(&history).cells(&catalog.layouts()[0], &steps);
        fleet.depots[0].labels[1] = "second".into();
        catalog.apply(&fleet, 0)?;
        prop_assert_eq!(Depot::relabelled_after(&history, relabelled_at).cells(&catalog.layouts()[0], &steps), expected);
    }

    /// Only `for` goes on through such a relabel.
    #[test]
    fn no_row_of_the_group_that_a_sensor_has_come_to_rests_on_its_readings_in_another(
        mut fleet in random::fleet(),
        asked in vec(random::query(), 1..12),
        (history, relabelled_at, steps) in (shuffled(), random::time(), steps()),
    ) {
        let queries = asked.iter().enumerate().map(|(n, asked)| (n.to_string(), asked.text.clone())).collect();
        let mut catalog = Catalog::found(&fleet, &queries)?;
        fleet.depots[0].labels[0] = "elsewhere".into();
        catalog.apply(&fleet, 0)?;
        let mut other = History(history.0.clone());
        other.0.iter_mut().filter(|it| it.0 <= relabelled_at).flat_map(|it| &mut it.1).for_each(|it| it.value = 1000 - it.value / 2);
        let own = |history| {
            let mut cells = Depot::relabelled_after(history, relabelled_at).cells(&catalog.layouts()[0], &steps);
            cells.retain(|(cell, _), _| {
                let query = &catalog.queries[&cell.query];
                let group = &query.groups[cell.group as usize / query.cells_per_group()];
                // A text that is only counted is no row's.
                let group = &group[..group.len() - usize::from(query.counts_distinct)];
                query.text().held_for.is_none() && group.iter().any(|it| it == "elsewhere")
            });
            cells
        };
        prop_assert_eq!(own(&history), own(&other));
    }

    #[test]
    fn queries_that_are_added_after_late_readings_have_what_they_would_have_had(
        fleet in random::fleet(),
        asked in vec(random::query(), 1..12),
        (history, time, aim) in (shuffled(), random::time(), 1..40_u64),
    ) {
        let (depot, mut catalog) = (Depot::of(&history), Catalog::found(&fleet, &Queries::new())?);
        for (no, asked) in asked.iter().enumerate() {
            catalog.put_query(&no.to_string(), &asked.text, 0)?;
        }
        let (layout, log, mut cells) = (catalog.layouts().remove(0), &depot.log, Cells::new());
        let present = Evaluator::at(log, layout.looked_back_to(0), Floor::NONE, time)?;
        let (whole, _) = look_back::finish(&mut LookBack::new(log, &present, &layout, 0)?, log, (&present, &layout), aim);
        [whole.backfill(log, 0)?, whole.open(0)].into_iter().for_each(|parts| add_parts(&mut cells, &layout, parts));
        prop_assert_eq!(without_zeros(cells), without_zeros(depot.cells(&layout, &[(time, false)])));
    }
}

fn one_at_a_time(readings: &[(Time, i64)]) -> Depot {
    let batch =
        |(&(time, value), no): (&(Time, i64), Time)| (100_000_000 + no, vec![Reading { sensor: 0, time, value }]);
    Depot::of(&History(readings.iter().zip(0..).map(batch).collect()))
}

#[test]
fn late_readings_count_towards_the_limit_of_a_step() {
    let depot = one_at_a_time(&Vec::from_iter((0..100).rev().map(|time| (time, 0))));
    let layout = Catalog::found(&fleet(&["d1 h1 a"], &["s1 d1 a a"]), &Queries::new()).unwrap().layouts().remove(0);
    let mut evaluator = Evaluator::at(&depot.log, layout, Floor::NONE, 0).unwrap();
    assert!((1..=10).contains(&evaluator.advance(&depot.log, Time::MAX / 2, usize::MAX, 10).unwrap().counted));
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
    assert_eq!(steps[1].entries, [(mean, Span::exact(2000)), (least, Span::superseded(-5000))].into());
}

/// The door was dairy's when it opened at 3 s, and had been relabelled by the time that an earlier opening came.
#[test]
fn a_reading_is_taken_back_under_its_own_labels() {
    let sql = "SELECT line, count(*) FROM readings WHERE value = 1 AND (previous = 0 OR line = 'meat') GROUP BY line";
    let queries = [("q".into(), tiertrack_query::QueryText { every: Some("1m".into()), ..exact(sql) })].into();
    let mut catalog = Catalog::found(&fleet(&["d1 h1 a"], &["s1 d1 door dairy"]), &queries).unwrap();
    catalog.apply(&fleet(&["d1 h1 a"], &["s1 d1 door meat"]), 0).unwrap();
    let (mut depot, at) =
        (one_at_a_time(&[(1000, 0), (3000, 1000)]), |sensor, time, value| Reading { sensor, time, value });
    let late = Record::Late { reading: at(1, 2000, 1000), before: Some(at(0, 1000, 0)), after: at(0, 3000, 1000) };
    depot.log.append_batch(Batch { others: vec![late], ..Batch::of_readings(100_000_002, 1, Vec::new()) }).unwrap();
    let (steps, _) = depot.steps(&catalog.layouts()[0], &[(100_000_001, false), (100_000_002, false)]);
    let counts = |step: &Step| Vec::from_iter(step.entries.iter().map(|(key, span)| (key.id, span.low)));
    assert_eq!((counts(&steps[0]), counts(&steps[1])), (vec![(0, 1)], vec![(0, -1), (1, 1)]));
}
