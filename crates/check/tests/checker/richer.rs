//! Rankings, percentiles, sliding rows and shares: their part of the honest run, and the ways to doctor it.

use rusqlite::Connection;
use tiertrack_check::Ms;
use tiertrack_check::api::{Answer, Row};
use tiertrack_check::questions::{Definition, Within};
use tiertrack_check::violation::Kind::{Bound, Coverage, HiddenStale, Malformed};

use crate::honest::{Run, at};
use crate::{LAST, found, shift};

const EVERY: Ms = 20;
/// Name, what is selected, from where, what follows the WHERE, and how many windows each row covers.
const QUERIES: [(&str, &str, &str, &str, Option<Ms>); 4] = [
    ("top", "max(value), sensor", "latest", "GROUP BY sensor ORDER BY max(value) DESC LIMIT 2", None),
    ("share", "avg(previous > 6)", "latest", "", None),
    ("median", "percentile_disc(value, 0.5)", "readings", "AND value BETWEEN 0 AND 20", Some(1)),
    ("time_warm", "sum(elapsed)", "readings", "AND value > 8", Some(3)),
];

pub fn definitions() -> impl Iterator<Item = Definition> {
    QUERIES.into_iter().map(|(name, selected, table, rest, windows)| Definition {
        judged: 0,
        name: name.into(),
        sql: format!("SELECT {selected} FROM {table} WHERE kind = 'temperature' {rest}"),
        within: Within::Absolute(0.1),
        zone: None,
        from: None,
        every: windows.map(|_| format!("{EVERY}s")),
        over: windows.filter(|&windows| windows > 1).map(|windows| format!("{}s", windows * EVERY)),
    })
}

/// Exact answers, whose rows have the coverage of `like`.
pub fn answers(db: &Connection, like: &Row, second: Ms, closing: bool) -> Vec<Answer> {
    let answer = |(Definition { name, sql, .. }, (.., windows)): (_, (_, _, _, _, Option<Ms>))| {
        let current = second / EVERY;
        let starts = match windows {
            None => vec![None],
            Some(1) => (if closing { 0 } else { current - 2 }..=current).map(Some).collect(),
            Some(windows) => vec![Some(current + 1 - windows)],
        };
        let mut rows = Vec::new();
        for window in starts.into_iter().map(|start| start.map(|start| at(start * EVERY))) {
            db.execute("UPDATE shown SET start = ?, length = ?", (window, windows.map(|it| it * EVERY * 1000)))
                .unwrap();
            let row = |row: &rusqlite::Row| {
                let value = row.get::<_, Option<f64>>(0)?.or((name == "time_warm").then_some(0.0));
                let group = row.get("sensor").map(|sensor| ("sensor".to_owned(), sensor)).into_iter().collect();
                let settled = windows == Some(1) && like.covered_to >= window.map(|start| start + EVERY * 1000);
                Ok(Row { group, window, value, low: value, high: value, settled, ..like.clone() })
            };
            rows.extend(db.prepare(&sql).unwrap().query_map([], row).unwrap().map(Result::unwrap));
        }
        Answer { query: name, since: None, rows, dropped_windows: Vec::new() }
    };
    definitions().zip(QUERIES).map(answer).collect()
}

fn ranking(run: &mut Run, second: usize) -> &mut Vec<Row> {
    &mut run.frames[second].answers.iter_mut().find(|answer| answer.query == "top").unwrap().rows
}

/// Gives the last place of the closing ranking to the coldest thermometer, with its true value.
fn rank_the_coldest(run: &mut Run) {
    let last = run.sent.iter().flat_map(|sent| &sent.batches.last().unwrap().taken);
    let thermometers = last.map(|it| (["t1", "", "t2", "u2", "t3", "", "t4", ""][it.sensor], it.value));
    let (name, value) = thermometers.filter(|it| !it.0.is_empty()).min_by(|a, b| a.1.total_cmp(&b.1)).unwrap();
    let row = &mut ranking(run, LAST)[1];
    shift(row, value - row.value.unwrap());
    row.group.insert("sensor".into(), name.into());
}

#[test]
fn rejects_a_ranking_that_leaves_out_a_better_group() {
    assert_eq!(found(rank_the_coldest), [Bound]);
    assert_eq!(found(|run| ranking(run, LAST).truncate(1)), [Bound]);
    assert_eq!(found(|run| ranking(run, LAST).clear()), [Bound]);
    assert_eq!(found(|run| shift(&mut ranking(run, LAST)[0], 0.11)), [Bound]);
}

#[test]
fn rejects_a_ranking_that_is_out_of_order_or_speaks_for_too_few() {
    assert_eq!(found(|run| ranking(run, 33).reverse()), [Bound]);
    assert_eq!(found(|run| ranking(run, 55).iter_mut().for_each(|row| row.stale_sources = 0)), [HiddenStale]);
    assert_eq!(found(|run| run.frames[30].answers.retain(|answer| answer.query != "top")), [Coverage]);
}

#[test]
fn accepts_a_settled_percentile_that_is_only_within_bound() {
    let blur = |by: f64| {
        move |run: &mut Run| {
            for row in run.rows("median", 0..=LAST) {
                let truth = row.low;
                shift(row, by);
                row.low = truth;
            }
        }
    };
    assert_eq!(found(blur(0.1)), []);
    assert_eq!(found(|run| run.rows("median", LAST..=LAST).for_each(|row| shift(row, 0.11))), [Bound]);
}

#[test]
fn rejects_a_wrong_share_and_a_sliding_row_that_is_wrong_settled_or_misplaced() {
    assert_eq!(found(|run| run.rows("share", LAST..=LAST).for_each(|row| shift(row, 0.11))), [Bound]);
    assert_eq!(found(|run| run.rows("time_warm", LAST..=LAST).for_each(|row| shift(row, 1.0))), [Bound]);
    assert_eq!(found(|run| run.rows("time_warm", 33..=33).for_each(|row| row.settled = true)), [Bound]);
    let misplace = |row: &mut Row| row.window = row.window.map(|start| start - EVERY * 1000);
    assert!(found(|run| run.rows("time_warm", 33..=33).for_each(misplace)).contains(&Malformed));
}
