//! The definition of right: what SQLite returns for the same text.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use proptest::collection::vec;
use proptest::prelude::*;
use rusqlite::{Connection, params};
use tiertrack_query::{
    Catalog, Cell, Estimate, Evaluator, Fleet, Floor, Layout, MeasureNo, Query, QueryId, Readout, Span, Spans, Time,
};

use crate::random::{self, Asked, DEPOTS, History, SENSORS_EACH};

/// By group.
type Rows<T> = BTreeMap<Vec<String>, T>;
/// By cell and window.
pub type Cells = BTreeMap<(Cell, Option<Time>), Span>;

/// To 0.001, with a true half away from zero. SQLite's own `round` first cuts a number to 18 or 19 digits, so it takes some that are just short
/// of a half for one, such as 0.998 / 4.
fn round(number: f64) -> f64 {
    let exact = format!("{number:.80}");
    let Some(end) = exact.find('.').map(|point| point + 4) else { return number };
    let is_half = exact[end..].trim_end_matches('0') == "5";
    format!("{:.3}", if is_half { number + 0.0005_f64.copysign(number) } else { number }).parse().unwrap()
}

pub fn database(fleet: &Fleet, histories: &[History], floor: Floor, time: Time) -> rusqlite::Result<Connection> {
    let db = Connection::open_in_memory()?;
    for (name, function) in [("exp", f64::exp as fn(f64) -> f64), ("ln", f64::ln)] {
        db.create_scalar_function(name, 1, Default::default(), move |it| Ok(it.get::<Option<f64>>(0)?.map(function)))?;
    }
    db.create_scalar_function("round", 2, Default::default(), |it| Ok(it.get::<Option<f64>>(0)?.map(round)))?;
    db.create_scalar_function("size", 2, Default::default(), |it| {
        Ok(it.get::<Option<f64>>(1)?.map(|term| term.abs().min(it.get(0).unwrap())))
    })?;
    db.execute_batch(
        "CREATE TABLE log (sensor TEXT, depot TEXT, region TEXT, kind TEXT, line TEXT, time INT, value REAL,
                           previous REAL, elapsed REAL, local_hour REAL, local_weekday REAL)",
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
                    "INSERT INTO log VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, NULL, NULL, NULL, NULL)",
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

/// Over `latest`, or else over the readings of these `times`. Each row has every aggregate.
fn truth(db: &Connection, asked: &Asked, times: Option<Range<Time>>) -> rusqlite::Result<Rows<Vec<Option<f64>>>> {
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
    let (mut statement, mut truth) = (db.prepare(&asked.unranked)?, Rows::new());
    let is_group = |&column: &usize| statement.column_name(column).is_ok_and(|name| name.starts_with('g'));
    let (labels, numbers): (Vec<_>, Vec<_>) = (0..statement.column_count()).partition(is_group);
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let group =
            labels.iter().map(|&column| row.get(column).map(Option::unwrap_or_default)).collect::<Result<_, _>>()?;
        truth.insert(group, numbers.iter().map(|&column| row.get(column)).collect::<Result<_, _>>()?);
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

/// By group number, over `latest` or over the windows that start at these `times`.
fn readouts(cells: &Cells, catalog: &Catalog, id: QueryId, times: Option<Range<Time>>) -> Vec<Readout> {
    let (shape, span) =
        (catalog.row_shape(id), |cell: Cell| span_of(cells, cell, &catalog.queries[&cell.query], &times));
    let rows = 0..catalog.queries[&id].groups.len();
    rows.map(|row| shape.read(row, &Vec::from_iter(shape.cells(row).map(span)))).collect()
}

/// `size` is what the truth would be if no terms of a sum of arithmetic cancelled.
fn agrees(ours: Option<Estimate>, [truth, size]: [Option<f64>; 2], asked: &Asked, is_superseded: bool) -> bool {
    let Some(Estimate { low, value, high }) = ours else { return truth.is_none() };
    // A superseded term is at the row's extreme. The truth may then be anything that is no further out.
    let is_in_doubt = is_superseded && (high - low).is_infinite();
    truth.map_or(is_in_doubt, |truth| {
        // Rounding in SQLite's own sums grows with their terms, and in a mean kinetic temperature, with its square.
        let is_kinetic = asked.text.sql.contains("mkt");
        let slack = 1e-6 + 1e-15 * size.unwrap().abs() + if is_kinetic { 1e-18 * truth * truth } else { 0.0 };
        let bound = asked.bound.max(if is_kinetic { 0.01 } else { 0.0 });
        let to_proved_end = if is_in_doubt { f64::min } else { f64::max }(value - low, high - value);
        (low - slack..=high + slack).contains(&truth) && to_proved_end <= bound + slack
    })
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
    for (id, query) in catalog.standing() {
        let asked = &asked[query.name.parse::<usize>()?];
        let local = if asked.text.zone.is_some() { "time / 1000 - 8 * 3600" } else { "time / 1000" };
        db.execute_batch(&format!(
            "UPDATE log SET local_hour = strftime('%H', {local}, 'unixepoch'), local_weekday = strftime('%u', {local}, 'unixepoch')"
        ))?;
        let ungrouped = format!("{} WHERE 0", asked.unranked.split(" WHERE ").next().unwrap());
        let over_nothing = truth(db, &Asked { unranked: ungrouped, ..asked.clone() }, query.rule.every.map(|_| 0..0))?;
        let over_nothing = over_nothing.into_values().next().unwrap();
        let of_sizes = |sql: String, sum| sql.replace(&format!("{sum}(max(-"), &format!("{sum}(size("));
        let of_sizes =
            Asked { unranked: ["total", "avg"].into_iter().fold(asked.unranked.clone(), of_sizes), ..asked.clone() };
        for times in query.rule.every.map_or(Ok(vec![None]), |every| stretches(db, cells, every.length()))? {
            let sizes = truth(db, &of_sizes, times.clone())?;
            let (readouts, truth) = (readouts(cells, catalog, id, times.clone()), truth(db, asked, times.clone())?);
            prop_assert!(truth.keys().all(|group| query.groups.contains(group)), "{:?}", query.text());
            for (group, ours) in query.groups.iter().zip(&readouts) {
                let [truth, sizes] = [&truth, &sizes].map(|rows| rows.get(group).unwrap_or(&over_nothing));
                let all = Vec::from_iter([ours.estimate].into_iter().chain(ours.values.iter().skip(1).copied()));
                let agree = all.len() == truth.len()
                    && (0..all.len()).all(|at| agrees(all[at], [truth[at], sizes[at]], asked, ours.is_superseded));
                prop_assert!(agree, "{:?}, {group:?} in {times:?}: ours {ours:?}, SQLite's {truth:?}", query.text());
            }

            let estimates = Vec::from_iter((0..).zip(&readouts).filter_map(|(row, it)| Some((row, query.merit(it)?))));
            let name = |group: u32| &query.groups[group as usize];
            let ours: Rows<_> = estimates.iter().map(|&(group, estimate)| (name(group).clone(), estimate)).collect();
            let truth_of = |group: &Vec<String>| truth.get(group).unwrap_or(&over_nothing)[0];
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
