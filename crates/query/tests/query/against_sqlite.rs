//! The definition of right: what SQLite returns for the same text.

use std::collections::{BTreeMap, BTreeSet};

use proptest::collection::vec;
use proptest::prelude::*;
use rusqlite::{Connection, params};
use tiertrack_query::{Catalog, Evaluator, Fleet, Floor, Fold, Span, Time};

use crate::random::{self, Asked, DEPOTS, History, SENSORS_EACH};

/// By window and group.
type Rows = BTreeMap<(Option<Time>, Vec<String>), f64>;

fn database(fleet: &Fleet, histories: &[History], floor: Floor, time: Time) -> rusqlite::Result<Connection> {
    let db = Connection::open_in_memory()?;
    db.execute_batch(
        "CREATE TABLE log (sensor TEXT, depot TEXT, region TEXT, kind TEXT, line TEXT, time INT, value REAL, previous REAL)",
    )?;
    for (d, history) in histories.iter().enumerate() {
        for (logged_at, readings) in &history.0 {
            for reading in
                readings.iter().filter(|reading| *logged_at <= time && floor.admits(*logged_at, reading.time))
            {
                let (depot, sensor) =
                    (&fleet.depots[d], &fleet.sensors[d * SENSORS_EACH + usize::from(reading.sensor)]);
                let (labels, value) = (&sensor.labels, reading.value as f64 / 1000.0);
                db.execute(
                    "INSERT INTO log SELECT ?1, ?2, ?3, ?4, ?5, ?6, ?7,
                        (SELECT value FROM log WHERE sensor = ?1 ORDER BY time DESC LIMIT 1)",
                    params![sensor.name, depot.name, depot.labels[0], labels[0], labels[1], reading.time, value],
                )?;
            }
        }
    }
    Ok(db)
}

fn truth(db: &Connection, asked: &Asked, every: Option<Time>) -> rusqlite::Result<Rows> {
    let is_last = "time = (SELECT max(time) FROM log WHERE sensor = last.sensor)";
    let views = match (every, asked.held_for) {
        (None, None) => vec![(None, format!("latest AS SELECT * FROM log last WHERE {is_last}"))],
        (None, Some(held_for)) => {
            let broken = format!(
                "SELECT 1 FROM log t WHERE sensor = last.sensor AND time >= first.time AND ({}) IS NOT TRUE",
                asked.filter
            );
            let run = format!(
                "SELECT 1 FROM log first
                 WHERE sensor = last.sensor AND time <= last.time - {held_for} AND NOT EXISTS ({broken})"
            );
            vec![(None, format!("latest AS SELECT * FROM log last WHERE {is_last} AND EXISTS ({run})"))]
        }
        (Some(every), _) => {
            let mut starts = db.prepare("SELECT DISTINCT time - time % ?1 FROM log")?;
            let view = |start| format!("readings AS SELECT * FROM log WHERE time - time % {every} = {start}");
            starts
                .query_map([every], |row| row.get(0).map(|start| (Some(start), view(start))))?
                .collect::<Result<_, _>>()?
        }
    };
    let mut truth = Rows::new();
    for (window, view) in views {
        db.execute_batch(&format!("DROP VIEW IF EXISTS latest; DROP VIEW IF EXISTS readings; CREATE VIEW {view}"))?;
        let mut statement = db.prepare(&asked.text.sql)?;
        let columns = statement.column_count();
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            let group = (1..columns).map(|column| row.get(column)).collect::<Result<_, _>>()?;
            truth.extend(row.get::<_, Option<f64>>(0)?.map(|value| ((window, group), value)));
        }
    }
    Ok(truth)
}

/// Every query's rows, by name, merged from what each depot would send.
fn answers(catalog: &Catalog, histories: &[History], floor: Floor, time: Time) -> BTreeMap<String, Rows> {
    let mut cells = BTreeMap::<_, Span>::new();
    for (layout, history) in catalog.layouts().into_iter().zip(histories) {
        let log = history.log();
        let mut evaluator = Evaluator::at(&log, layout.clone(), floor, 0).unwrap();
        let step = evaluator.advance(&log, time, usize::MAX, u64::MAX).unwrap();
        for (key, span) in step.entries.into_iter().chain(evaluator.open(0)) {
            let measure = &layout.measures[key.id as usize];
            for feed in &measure.feeds {
                let merge = |earlier: &mut Span| *earlier = measure.rule.fold.merge(*earlier, span);
                cells.entry((feed.cell, key.window)).and_modify(merge).or_insert(span);
            }
        }
    }
    let mut answers = BTreeMap::<_, Rows>::new();
    for ((cell, window), span) in cells {
        let query = &catalog.queries[&cell.query];
        let value = match query.rule.fold {
            Fold::Count => span.low as f64,
            Fold::Sum | Fold::Max => span.low as f64 / 1000.0,
            Fold::Min => -span.low as f64 / 1000.0,
            Fold::Mean if span.count == 0 => continue,
            Fold::Mean => span.low as f64 / 1000.0 / span.count as f64,
        };
        answers
            .entry(query.name.clone())
            .or_default()
            .insert((window, query.groups[cell.group as usize].clone()), value);
    }
    answers
}

proptest! {
    #[test]
    fn answers_are_what_sqlite_returns(
        fleet in random::fleet(),
        asked in vec(random::query(), 1..12),
        histories in vec(random::history(), DEPOTS),
        floor in random::floor(),
        time in random::time(),
    ) {
        let queries = asked.iter().enumerate().map(|(n, asked)| (n.to_string(), asked.text.clone())).collect();
        let catalog = Catalog::found(&fleet, &queries)?;
        let catalog: Catalog = postcard::from_bytes(&postcard::to_stdvec(&catalog)?)?;
        let mut answers = answers(&catalog, &histories, floor, time);
        let db = database(&fleet, &histories, floor, time)?;
        for query in catalog.queries.values() {
            let ours = answers.remove(&query.name).unwrap_or_default();
            let truth = truth(&db, &asked[query.name.parse::<usize>()?], query.rule.every)?;
            let over_nothing = matches!(query.rule.fold, Fold::Count | Fold::Sum).then_some(&0.0);
            for row in ours.keys().chain(truth.keys()).collect::<BTreeSet<_>>() {
                let (ours, truth) = (ours.get(row).or(over_nothing), truth.get(row).or(over_nothing));
                let agree = ours.zip(truth).is_some_and(|(a, b)| (a - b).abs() <= 1e-6 + 1e-15 * b.abs());
                prop_assert!(agree, "{:?}, row {row:?}: ours {ours:?}, SQLite's {truth:?}", query.text());
            }
        }
    }
}
