//! What SQLite says each kept row should be.
//!
//! One table of a whole run would have a hundred million rows, and each row of each snapshot covers a different part
//! of it. So the query's own text runs over small pieces: for `latest`, one depot at one coverage; for `readings`, the
//! stretch of one depot's log between two coverages that some row states, window by window. Every reading is then
//! scanned once per query however many snapshots there are. All that is left to do here is to add the pieces' counts
//! and sums, in whole thousandths, and to take the least and greatest of their extremes.

use std::collections::{BTreeMap, HashMap};
use std::sync::Mutex;

use anyhow::{Context, Result};
use rusqlite::{Connection, Statement};

use super::Ms;
use super::fleet::Fleet;
use super::history::{History, Reading};
use super::questions::{Aggregate, Question, also_select, sensor_table};
use super::record::{Key, Snapshot};

/// An aggregate over some of a row's readings.
#[derive(Clone, Copy, Default)]
pub struct Piece {
    readings: i64,
    /// The count, sum, least or greatest value, in thousandths.
    amount: i128,
}

impl Piece {
    fn add(&mut self, other: Piece, aggregate: Aggregate) {
        self.amount = match aggregate {
            _ if other.readings == 0 => self.amount,
            _ if self.readings == 0 => other.amount,
            Aggregate::Min => self.amount.min(other.amount),
            Aggregate::Max => self.amount.max(other.amount),
            Aggregate::Count | Aggregate::Sum | Aggregate::Avg => self.amount + other.amount,
        };
        self.readings += other.readings;
    }

    pub fn value(self, aggregate: Aggregate) -> Option<f64> {
        let amount = self.amount as f64 / 1000.0;
        match aggregate {
            Aggregate::Count | Aggregate::Sum => Some(amount),
            _ if self.readings == 0 => None,
            Aggregate::Avg => Some(amount / self.readings as f64),
            Aggregate::Min | Aggregate::Max => Some(amount),
        }
    }
}

pub struct Truth<'a> {
    fleet: &'a Fleet,
    questions: &'a [Question],
    snapshots: &'a [Snapshot],
    /// One for each row of each snapshot.
    totals: Mutex<Vec<Vec<Piece>>>,
}

/// A row of a snapshot that needs a depot's piece.
struct Want {
    key: Key,
    snapshot: usize,
    row: usize,
}

/// A reading with its sensor's previous value.
type Paired = (Reading, Option<f64>);

impl<'a> Truth<'a> {
    pub fn new(fleet: &'a Fleet, questions: &'a [Question], snapshots: &'a [Snapshot]) -> Self {
        let totals = snapshots.iter().map(|snapshot| vec![Piece::default(); snapshot.rows.len()]).collect();
        Truth { fleet, questions, snapshots, totals: Mutex::new(totals) }
    }

    pub fn finish(self) -> Vec<Vec<Piece>> {
        self.totals.into_inner().expect("no thread panicked")
    }

    /// Adds one depot's part to every row, at the coverage that the row states for it, in the snapshots that were taken
    /// after one of these numbers of restores.
    pub fn add(&self, depot: usize, history: &History, restores: &[usize]) -> Result<()> {
        let db = sensor_table(self.fleet, self.fleet.depots[depot].sensors.iter().copied())?;
        let mut tables = Tables::new(&db, self.questions, depot as u32)?;
        let mut latest: HashMap<usize, Paired> = HashMap::new();
        let mut windows: HashMap<Key, Piece> = HashMap::new();
        let (mut done, mut was_afresh) = (0, false);
        let mut pieces = Vec::new();
        let wants = self.wants(depot as u32, history, restores);
        let oldest_window = wants.values().flatten().filter_map(|want| want.key.window).min().unwrap_or(Ms::MAX);
        for ((batches, afresh), wants) in wants {
            let mut stretch = Vec::new();
            let mut start_afresh = |now: bool, latest: &mut HashMap<_, _>| {
                if now && !std::mem::replace(&mut was_afresh, true) {
                    latest.clear();
                }
            };
            for (logged_at, readings) in &history.batches[done..batches] {
                start_afresh(history.is_afresh(Some(*logged_at)), &mut latest);
                for &reading in readings {
                    let paired = (reading, latest.get(&reading.sensor).map(|last| last.0.value));
                    latest.insert(reading.sensor, paired);
                    stretch.extend((reading.time >= oldest_window).then_some(paired));
                }
            }
            start_afresh(afresh, &mut latest);
            done = batches;

            tables.add_stretch(stretch, &mut windows)?;
            let mut asked: Vec<u32> =
                wants.iter().filter(|it| it.key.window.is_none()).map(|it| it.key.query).collect();
            asked.sort_unstable();
            asked.dedup();
            let now = tables.ask_latest(latest.values(), &asked)?;
            pieces.extend(
                wants.into_iter().filter_map(|want| Some((*now.get(&want.key).or(windows.get(&want.key))?, want))),
            );
        }
        let mut totals = self.totals.lock().expect("no thread panicked");
        for (piece, want) in pieces {
            totals[want.snapshot][want.row].add(piece, self.questions[want.key.query as usize].aggregate);
        }
        Ok(())
    }

    /// The rows that the depot can contribute to, by how many of its batches they cover and whether that is past a reset.
    fn wants(&self, depot: u32, history: &History, restores: &[usize]) -> BTreeMap<(usize, bool), Vec<Want>> {
        let mut wants: BTreeMap<_, Vec<Want>> = BTreeMap::new();
        let groups = self.questions.iter().zip(0..).flat_map(|(question, query)| {
            let own = question.groups.iter().zip(0..).filter(|(group, _)| group.depots.binary_search(&depot).is_ok());
            own.map(move |(_, group)| (query, group))
        });
        for id in groups {
            let taken_then = self.snapshots.iter().enumerate().filter(|(_, it)| restores.contains(&it.restores));
            for (snapshot, Snapshot { rows, sources, .. }) in taken_then {
                let first = rows.partition_point(|(key, _)| (key.query, key.group) < id);
                let same_group = rows[first..].iter().take_while(|(key, _)| (key.query, key.group) == id);
                for ((key, shown), row) in same_group.zip(first..) {
                    let to = shown.covers(depot, sources);
                    let cut = (history.batches_to(to), history.is_afresh(to));
                    wants.entry(cut).or_default().push(Want { key: *key, snapshot, row });
                }
            }
        }
        wants
    }
}

/// One depot's `latest` and `readings`, and the queries that it can contribute to, prepared over them.
struct Tables<'a> {
    db: &'a Connection,
    questions: &'a [Question],
    prepared: BTreeMap<u32, Statement<'a>>,
}

impl<'a> Tables<'a> {
    fn new(db: &'a Connection, questions: &'a [Question], depot: u32) -> Result<Self> {
        // Views keep labels out of the big table, and let SQLite skip a sensor by its labels without reading its rows.
        for table in ["latest", "readings"] {
            db.execute_batch(&format!(
                "CREATE TABLE _{table} (_of INTEGER, _n INTEGER, value REAL, previous REAL, PRIMARY KEY (_of, _n)) WITHOUT ROWID;
                 CREATE VIEW {table} AS SELECT * FROM sensors CROSS JOIN _{table} ON _of = _id;"
            ))?;
        }
        let mut prepared = BTreeMap::new();
        for (question, query) in questions.iter().zip(0..) {
            if question.groups.iter().any(|group| group.depots.binary_search(&depot).is_ok()) {
                prepared.insert(query, db.prepare(&also_select("count(*)", &question.definition.sql))?);
            }
        }
        Ok(Tables { db, questions, prepared })
    }

    fn ask_latest<'r>(
        &mut self,
        rows: impl Iterator<Item = &'r Paired>,
        queries: &[u32],
    ) -> Result<HashMap<Key, Piece>> {
        self.fill("_latest", rows)?;
        let mut pieces = HashMap::new();
        for &query in queries {
            self.ask(query, None, &mut pieces)?;
        }
        Ok(pieces)
    }

    /// Adds a stretch of the log to the running totals of its windows.
    fn add_stretch(&mut self, mut stretch: Vec<Paired>, windows: &mut HashMap<Key, Piece>) -> Result<()> {
        let windowed = self.prepared.keys().filter_map(|&query| Some((query, self.questions[query as usize].every?)));
        let windowed: Vec<(u32, Ms)> = windowed.collect();
        let Some(grain) = windowed.iter().map(|entry| entry.1).reduce(common_divisor) else { return Ok(()) };
        stretch.sort_by_key(|(reading, _)| (reading.time / grain, reading.sensor));
        for part in stretch.chunk_by(|a, b| a.0.time / grain == b.0.time / grain) {
            self.fill("_readings", part.iter())?;
            for &(query, every) in &windowed {
                self.ask(query, Some(part[0].0.time / every * every), windows)?;
            }
        }
        Ok(())
    }

    fn fill<'r>(&self, table: &str, rows: impl Iterator<Item = &'r Paired>) -> Result<()> {
        self.db.prepare_cached(&format!("DELETE FROM {table}"))?.execute([])?;
        let mut insert = self.db.prepare_cached(&format!("INSERT INTO {table} VALUES (?, ?, ?, ?)"))?;
        for ((reading, previous), place) in rows.zip(0_i64..) {
            insert.execute((reading.sensor as i64, place, reading.value, previous))?;
        }
        Ok(())
    }

    fn ask(&mut self, query: u32, window: Option<Ms>, pieces: &mut HashMap<Key, Piece>) -> Result<()> {
        let question = &self.questions[query as usize];
        let mut rows = self.prepared.get_mut(&query).context("the depot cannot contribute")?.query([])?;
        while let Some(row) = rows.next()? {
            let readings: i64 = row.get(0)?;
            if readings > 0 {
                let value: f64 = row.get(question.aggregate_column + 1)?;
                let weight = if question.aggregate == Aggregate::Avg { readings as f64 } else { 1.0 };
                let piece = Piece { readings, amount: (value * weight * 1000.0).round() as i128 };
                let group = question.group(question.labels(row)?.iter()).context("a group was not foreseen")? as u32;
                pieces.entry(Key { query, group, window }).or_default().add(piece, question.aggregate);
            }
        }
        Ok(())
    }
}

fn common_divisor(a: Ms, b: Ms) -> Ms {
    if b == 0 { a } else { common_divisor(b, a % b) }
}
