//! The definition of right: what SQLite returns for the same text.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use proptest::collection::vec;
use proptest::prelude::*;
use rusqlite::{Connection, params};
use tiertrack_query::{
    Catalog, Cell, Estimate, Evaluator, Fleet, Floor, Fold, Layout, MeasureNo, Query, QueryId, Span, Spans, Time,
};

use crate::random::{self, Asked, DEPOTS, History, SENSORS_EACH};

/// By group.
type Rows<T> = BTreeMap<Vec<String>, T>;
/// By cell and window.
pub type Cells = BTreeMap<(Cell, Option<Time>), Span>;

pub fn database(fleet: &Fleet, histories: &[History], floor: Floor, time: Time) -> rusqlite::Result<Connection> {
    let db = Connection::open_in_memory()?;
    db.execute_batch(
        "CREATE TABLE log (sensor TEXT, depot TEXT, region TEXT, kind TEXT, line TEXT, time INT, value REAL,
                           previous REAL, elapsed REAL)",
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
                    "INSERT INTO log VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, NULL, NULL)",
                    params![sensor.name, depot.name, depot.labels[0], labels[0], labels[1], reading.time, value],
                )?;
            }
        }
    }
    db.execute_batch(
        "UPDATE log SET previous = lagged.previous, elapsed = lagged.elapsed
         FROM (SELECT rowid AS id, lag(value) OVER own AS previous, (time - lag(time) OVER own) / 1000.0 AS elapsed
               FROM log WINDOW own AS (PARTITION BY sensor ORDER BY time)) lagged
         WHERE log.rowid = id",
    )?;
    Ok(db)
}

/// Over `latest`, or else over the readings of these `times`. Null rows are left out.
fn truth(db: &Connection, asked: &Asked, times: Option<Range<Time>>) -> rusqlite::Result<Rows<f64>> {
    let is_last = "time = (SELECT max(time) FROM log WHERE sensor = last.sensor)";
    let view = match (times, asked.held_for) {
        (None, None) => format!("latest AS SELECT * FROM log last WHERE {is_last}"),
        (None, Some(held_for)) => {
            let broken = format!(
                "SELECT 1 FROM log t WHERE sensor = last.sensor AND time >= first.time AND ({}) IS NOT TRUE",
                asked.filter
            );
            let run = format!(
                "SELECT 1 FROM log first
                 WHERE sensor = last.sensor AND time <= last.time - {held_for} AND NOT EXISTS ({broken})"
            );
            format!("latest AS SELECT * FROM log last WHERE {is_last} AND EXISTS ({run})")
        }
        (Some(Range { start, end }), _) => {
            format!("readings AS SELECT * FROM log WHERE time >= {start} AND time < {end}")
        }
    };
    db.execute_batch(&format!("DROP VIEW IF EXISTS latest; DROP VIEW IF EXISTS readings; CREATE VIEW {view}"))?;
    db.prepare(&asked.text.sql)?;
    let (mut statement, mut truth) = (db.prepare(&asked.unranked)?, Rows::new());
    let columns = statement.column_count();
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let group = (1..columns).map(|column| row.get(column)).collect::<Result<_, _>>()?;
        truth.extend(row.get::<_, Option<f64>>(0)?.map(|value| (group, value)));
    }
    Ok(truth)
}

/// Every query's cells, merged from what each depot would send.
fn cells(catalog: &Catalog, histories: &[History], floor: Floor, time: Time) -> Cells {
    let mut cells = Cells::new();
    for (layout, history) in catalog.layouts().into_iter().zip(histories) {
        let log = history.log();
        let mut evaluator = Evaluator::at(&log, layout.clone(), floor, 0).unwrap();
        let step = evaluator.advance(&log, time, usize::MAX, u64::MAX).unwrap();
        add_parts(&mut cells, &layout, step.entries);
        add_parts(&mut cells, &layout, evaluator.open(0));
    }
    cells
}

pub fn add_parts(cells: &mut Cells, layout: &Layout, parts: Spans<MeasureNo>) {
    for (key, span) in parts {
        let measure = &layout.measures[key.id as usize];
        for feed in &measure.feeds {
            let merge = |earlier: &mut Span| *earlier = measure.rule.fold.merge(*earlier, span);
            cells.entry((feed.cell, key.window)).and_modify(merge).or_insert(span);
        }
    }
}

fn span_of(cells: &Cells, cell: Cell, query: &Query, times: &Option<Range<Time>>) -> Option<Span> {
    let panes =
        cells.range((cell, times.as_ref().map(|it| it.start))..(cell, Some(times.as_ref().map_or(0, |it| it.end))));
    panes.map(|(_, &span)| span).reduce(|a, b| query.rule.fold.merge(a, b))
}

/// By group number, over `latest` or over the windows that start at these `times`. Null rows are left out.
fn estimates(cells: &Cells, id: QueryId, query: &Query, times: Option<Range<Time>>) -> Vec<(u32, Estimate)> {
    let size = query.cells_per_group() as u32;
    let span = |group| span_of(cells, Cell { query: id, group }, query, &times);
    let estimate = |group: u32| query.estimate(&(group * size..(group + 1) * size).map(span).collect::<Vec<_>>());
    (0..query.groups.len() as u32).filter_map(|group| Some((group, estimate(group)?))).collect()
}

/// Each window that either side has anything in, alone and as the last of three that slide.
fn stretches(db: &Connection, cells: &Cells, every: Time) -> rusqlite::Result<Vec<Option<Range<Time>>>> {
    let mut starts = db.prepare("SELECT time - time % ?1 FROM log")?;
    let mut starts = starts.query_map([every], |row| row.get(0))?.collect::<Result<BTreeSet<Time>, _>>()?;
    starts.extend(cells.keys().filter_map(|(_, window)| window.filter(|start| start % every == 0)));
    Ok(starts.into_iter().flat_map(|start| [0, 2].map(|before| Some(start - before * every..start + every))).collect())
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
        let cells = cells(&catalog, &histories, floor, time);
        let db = database(&fleet, &histories, floor, time)?;
        compare(&catalog, &asked, &db, &cells)?;
    }
}

pub fn compare(catalog: &Catalog, asked: &[Asked], db: &Connection, cells: &Cells) -> Result<(), TestCaseError> {
    for (&id, query) in &catalog.queries {
        let asked = &asked[query.name.parse::<usize>()?];
        let over_nothing = matches!(query.row_fold(), Fold::Count | Fold::Sum).then_some(0.0);
        for times in query.rule.every.map_or(Ok(vec![None]), |every| stretches(db, cells, every))? {
            let (estimates, truth) = (estimates(cells, id, query, times.clone()), truth(db, asked, times.clone())?);
            let name = |group: u32| &query.groups[group as usize];
            let ours: Rows<_> = estimates.iter().map(|&(group, estimate)| (name(group).clone(), estimate)).collect();
            let truth_of = |group: &Vec<String>| truth.get(group).copied().or(over_nothing);
            // A superseded term is at the row's extreme. The truth may then be anything that is no further out.
            let is_superseded = |&group: &u32| {
                query.rule.fold.is_extreme()
                    && span_of(cells, Cell { query: id, group }, query, &times).is_some_and(Span::is_superseded)
            };
            let in_doubt: BTreeSet<_> = estimates.iter().map(|it| it.0).filter(is_superseded).map(name).collect();
            for &group in &in_doubt {
                let sign = if query.rule.fold == Fold::Max { 1.0 } else { -1.0 };
                prop_assert!(truth_of(group).is_none_or(|it| sign * it <= sign * ours[group].value));
            }
            for group in ours.keys().chain(truth.keys()).filter(|group| !in_doubt.contains(group)) {
                let (ours, truth) = (ours.get(group), truth_of(group));
                let agree = ours.zip(truth).is_some_and(|(&Estimate { low, value, high }, truth)| {
                    let slack = 1e-6 + 1e-15 * truth.abs();
                    (low - slack..=high + slack).contains(&truth)
                        && (value - low).max(high - value) <= asked.bound + slack
                });
                prop_assert!(agree, "{:?}, {group:?} in {times:?}: ours {ours:?}, SQLite's {truth:?}", query.text());
            }

            let Some(ranking) = query.ranking else { continue };
            let (places, sign) = (ranking.places(estimates), if asked.text.sql.contains(" desc") { 1.0 } else { -1.0 });
            let merit = |group| sign * truth_of(group).unwrap();
            prop_assert_eq!(asked.text.sql.rsplit(' ').next(), Some(&*format!("{};", ranking.limit)));
            prop_assert_eq!(places.len(), ranking.limit.min(ours.len()));
            prop_assert!(places.is_sorted_by_key(|place| -sign * place.estimate.value));
            for place in &places {
                let ahead = |by: f64| ours.keys().filter(move |it| merit(it) > merit(name(place.group)) + by + 1e-6);
                prop_assert!(ahead(2.0 * asked.bound).all(|group| places.iter().any(|it| name(it.group) == group)));
                prop_assert!(!place.certain || ahead(0.0).count() < ranking.limit, "{:?}", query.text());
            }
        }
    }
    Ok(())
}
