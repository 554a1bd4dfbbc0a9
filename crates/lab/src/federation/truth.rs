//! What SQLite answers over all that the sensors have read, whether or not it could have reached anyone.

use std::ops::Range;

use anyhow::{Context, Result};
use rusqlite::Connection;
use serde::Serialize;

use super::system::Shown;
use crate::bench::workload::{Trace, Workload};
use tiertrack_check::Ms;
use tiertrack_check::questions::{Aggregate, Question, also_select, sensor_table};

/// Follows the workload, forward only.
pub struct Truth<'a> {
    workload: &'a Workload,
    db: Connection,
    /// For each depot, its readings and the second that comes next.
    traces: Vec<(Trace<'a>, u32)>,
    latest: Vec<Option<f64>>,
}

/// How the rows of some answers compare with the truth.
#[derive(Default, Serialize)]
pub struct Score {
    rows: usize,
    /// Rows that were not there. An absent count is taken for zero, and is missing only if that is out of bounds.
    missing: usize,
    /// Rows further from the truth than their bound.
    off: usize,
    /// Those of them that carried no warning.
    off_unmarked: usize,
    exact: usize,
    /// All the counts added up, as shown and in truth.
    counted: f64,
    true_count: f64,
}

impl<'a> Truth<'a> {
    pub fn new(workload: &'a Workload) -> Result<Truth<'a>> {
        let fleet = &workload.fleet;
        let db = sensor_table(fleet, 0..fleet.sensors.len())?;
        db.execute_batch(
            "CREATE TABLE _rows (_of INTEGER, _n INTEGER, value REAL, previous REAL, PRIMARY KEY (_of, _n)) WITHOUT ROWID;
             CREATE VIEW latest AS SELECT * FROM sensors CROSS JOIN _rows ON _of = _id;
             CREATE VIEW readings AS SELECT * FROM latest;",
        )?;
        let traces = (0..fleet.depots.len()).map(|depot| (workload.trace(depot), 0)).collect();
        Ok(Truth { workload, db, traces, latest: vec![None; fleet.sensors.len()] })
    }

    /// Makes `readings` those of one window.
    pub fn load_window(&mut self, window: Range<Ms>) -> Result<()> {
        self.db.execute("DELETE FROM _rows", [])?;
        let mut insert = self.db.prepare("INSERT INTO _rows VALUES (?, ?, ?, ?)")?;
        for (depot, (trace, second)) in self.traces.iter_mut().enumerate() {
            while self.workload.time_of(depot, *second) < window.end {
                for reading in trace.readings(*second..*second + 1) {
                    let previous = self.latest[reading.sensor].replace(reading.value);
                    if window.contains(&reading.time) {
                        insert.execute((reading.sensor as i64, reading.time, reading.value, previous))?;
                    }
                }
                *second += 1;
            }
        }
        Ok(())
    }

    /// Makes `latest` what it was at `time`.
    pub fn load_latest(&mut self, time: Ms) -> Result<()> {
        self.load_window(time..time)?;
        let mut insert = self.db.prepare("INSERT INTO _rows VALUES (?, 0, ?, NULL)")?;
        for (value, sensor) in self.latest.iter().zip(0_i64..).filter(|(value, _)| value.is_some()) {
            insert.execute((sensor, value))?;
        }
        Ok(())
    }

    /// The value of each of the question's groups, over what was loaded last.
    pub fn answer(&self, question: &Question) -> Result<Vec<Option<f64>>> {
        let nothing = matches!(question.aggregate, Aggregate::Count | Aggregate::Sum).then_some(0.0);
        let mut values = vec![nothing; question.groups.len()];
        let mut statement = self.db.prepare(&also_select("0", &question.definition.sql))?;
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            if let Some(value) = row.get(question.aggregate_column + 1)?
                && !values.is_empty()
            {
                values[question.group(question.labels(row)?.iter()).context("a group was not foreseen")?] = Some(value);
            }
        }
        Ok(values)
    }
}

impl Score {
    /// `truths` has a value for each of the question's groups.
    pub fn add(&mut self, question: &Question, shown: &[Shown], truths: &[Option<f64>]) {
        const ROUNDING: f64 = 1e-6;
        let is_count = question.aggregate == Aggregate::Count;
        for (group, &truth) in question.groups.iter().zip(truths) {
            let Some(truth) = truth else { continue };
            let row = shown.iter().find(|row| row.group.values().eq(&group.labels));
            let value = row.and_then(|row| row.value).or(is_count.then_some(0.0));
            let error = value.map_or(f64::INFINITY, |value| (value - truth).abs());
            let is_off = error > question.definition.within.of(truth) + ROUNDING;
            self.rows += 1;
            self.exact += usize::from(error <= ROUNDING);
            self.missing += usize::from(is_off && row.is_none());
            self.off += usize::from(is_off && row.is_some());
            self.off_unmarked += usize::from(is_off && row.is_some_and(|row| !row.marked));
            if is_count {
                self.counted += value.unwrap_or_default();
                self.true_count += truth;
            }
        }
    }
}
