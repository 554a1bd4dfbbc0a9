//! What SQLite says each kept row should be.
//!
//! One table of a whole run would have a hundred million rows, and each row of each snapshot covers a different part
//! of it. So the query's own text runs over small pieces: for `latest`, one depot at one coverage; for `readings`, the
//! stretch of one depot's log between two coverages that some row states, window by window. Every reading is then
//! scanned once per query however many snapshots there are. All that is left to do here is to add the pieces' counts
//! and sums, in whole thousandths, and to take the least and greatest of their extremes. A percentile's pieces are its
//! values, a sliding row's are those of several windows, and a ranking's are found for every group, listed or not.
//!
//! A late reading gives the one after it another `previous`. That one's piece is then taken back, and added as it is now.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Mutex;

use anyhow::{Context, Result};
use rusqlite::{Connection, Statement};

use super::Ms;
use super::corrections::Step;
use super::fleet::Fleet;
use super::history::History;
use super::questions::{Aggregate, Question, ZONE, also_select, sensor_table, words};
use super::record::{Key, Snapshot, Timeline, Watched};
use super::sent::Reading;

/// An aggregate over some of a row's readings.
#[derive(Clone, Default)]
pub struct Piece {
    readings: i64,
    /// The count, sum, least or greatest value, in thousandths.
    amount: i128,
    /// For what cannot be added up or taken back, how many readings have each value, or each text's hash.
    values: BTreeMap<i64, i64>,
}

impl Piece {
    /// From a row whose first column counts the aggregate's terms, or lists them.
    fn of(row: &rusqlite::Row, question: &Question) -> Result<Piece> {
        let mut piece = Piece::default();
        if lists_values(question) {
            for value in row.get::<_, Option<String>>(0)?.unwrap_or_default().split_terminator(',') {
                let value = match question.aggregate {
                    Aggregate::Distinct => BuildHasherDefault::<DefaultHasher>::new().hash_one(value) as i64,
                    _ => (value.parse::<f64>()? * 1000.0).round() as i64,
                };
                *piece.values.entry(value).or_default() += 1;
                piece.readings += 1;
            }
        } else {
            piece.readings = row.get(0)?;
            let value = row.get::<_, Option<f64>>(question.aggregate_column + 1)?.unwrap_or(0.0);
            let weight = if question.aggregate == Aggregate::Avg { piece.readings as f64 } else { 1.0 };
            piece.amount = (value * weight * 1000.0).round() as i128;
        }
        Ok(piece)
    }

    /// What takes this piece back. An extreme that has no `values` is only ever added again as it was, so it can stay.
    fn negated(mut self, aggregate: Aggregate) -> Piece {
        self.values.values_mut().for_each(|count| *count = -*count);
        let amount = if matches!(aggregate, Aggregate::Min | Aggregate::Max) { self.amount } else { -self.amount };
        Piece { readings: -self.readings, amount, ..self }
    }

    fn add(&mut self, other: &Piece, aggregate: Aggregate) {
        other.values.iter().for_each(|(&value, count)| *self.values.entry(value).or_default() += count);
        self.amount = match aggregate {
            Aggregate::Min | Aggregate::Max if other.readings == 0 => self.amount,
            Aggregate::Min | Aggregate::Max if self.readings == 0 => other.amount,
            Aggregate::Min => self.amount.min(other.amount),
            Aggregate::Max => self.amount.max(other.amount),
            _ => self.amount + other.amount,
        };
        self.readings += other.readings;
    }

    pub fn value(&self, aggregate: Aggregate) -> Option<f64> {
        let amount = self.amount as f64 / 1000.0;
        let mut listed = self.values.iter().filter(|(_, count)| **count > 0).map(|(&value, _)| value as f64 / 1000.0);
        match aggregate {
            Aggregate::Count | Aggregate::Sum => Some(amount),
            Aggregate::Distinct => Some(listed.count() as f64),
            _ if self.readings == 0 => None,
            Aggregate::Spread => Some(listed.clone().next_back()? - listed.next()?),
            Aggregate::Kinetic => {
                let rates = self
                    .values
                    .iter()
                    .map(|(&it, &count)| count as f64 * (-10_000.0 / (it as f64 / 1000.0 + 273.15)).exp());
                Some(-10_000.0 / (rates.sum::<f64>() / self.readings as f64).ln() - 273.15)
            }
            Aggregate::Avg => Some(amount / self.readings as f64),
            Aggregate::Min => listed.next().or(Some(amount)),
            Aggregate::Max => listed.next_back().or(Some(amount)),
            Aggregate::Percentile(fraction) => {
                let mut sorted =
                    self.values.iter().flat_map(|(&value, &count)| std::iter::repeat_n(value, count as usize));
                Some(sorted.nth((fraction * (self.readings - 1) as f64) as usize)? as f64 / 1000.0)
            }
        }
    }
}

fn lists_values(question: &Question) -> bool {
    matches!(
        question.aggregate,
        Aggregate::Percentile(_) | Aggregate::Kinetic | Aggregate::Distinct | Aggregate::Spread
    ) || question.can_be_superseded()
}

pub struct Truth<'a> {
    fleet: &'a Fleet,
    questions: &'a [Question],
    snapshots: &'a [Snapshot],
    /// By depot, the least coverage that was shown with each step after the first.
    step_changes: Vec<Vec<(Option<Ms>, Step)>>,
    /// Whether the last snapshot is the closing one.
    closed: bool,
    /// One for each snapshot.
    totals: Mutex<Vec<Truths>>,
}

/// The truth behind one snapshot.
pub struct Truths {
    /// One for each row. Those of rankings are left empty.
    pub rows: Vec<Piece>,
    /// One for each group of each ranking.
    pub ranked: HashMap<Key, Piece>,
}

/// A row of a snapshot that needs a depot's piece.
struct Want {
    key: Key,
    snapshot: usize,
    /// `None` for a group of a ranking.
    row: Option<usize>,
}

/// A reading with its sensor's previous one.
type Paired = (Reading, Option<Reading>);

/// A depot's readings so far, by their sensor's name and their own times.
struct Stays<'a> {
    fleet: &'a Fleet,
    by_name: HashMap<usize, BTreeMap<Ms, Reading>>,
    /// The sensors that have had their name's newest reading. That is in `latest` under their labels, whichever it was logged under.
    were_newest: HashSet<usize>,
}

impl Stays<'_> {
    fn new(fleet: &Fleet) -> Stays<'_> {
        Stays { fleet, by_name: HashMap::new(), were_newest: HashSet::new() }
    }

    fn insert(&mut self, reading: Reading, added: &mut Vec<Paired>, replaced: &mut Vec<Paired>) {
        let stay = self.by_name.entry(self.fleet.name_of(reading.sensor)).or_default();
        let before = stay.range(..reading.time).next_back().map(|(_, it)| *it);
        added.push((reading, before));
        if let Some((_, &after)) = stay.range(reading.time..).next() {
            added.push((after, Some(reading)));
            replaced.push((after, before));
        } else {
            self.were_newest.insert(reading.sensor);
        }
        stay.insert(reading.time, reading);
    }

    fn latest(&self, step: Step) -> Vec<Paired> {
        let newest = |stay: &BTreeMap<Ms, Reading>| {
            let mut newest_first = stay.values().rev().copied();
            Some((newest_first.next()?, newest_first.next()))
        };
        let working = self.were_newest.iter().filter(|&&it| self.fleet.sensors[it].steps.contains(&step));
        let under_its_labels = |&sensor: &usize| {
            let (reading, previous) = newest(&self.by_name[&self.fleet.name_of(sensor)])?;
            Some((Reading { sensor, ..reading }, previous))
        };
        working.filter_map(under_its_labels).collect()
    }
}

impl<'a> Truth<'a> {
    pub fn new(
        fleet: &'a Fleet,
        questions: &'a [Question],
        Watched { snapshots, closed, depots, .. }: &'a Watched,
    ) -> Self {
        let empty = |it: &Snapshot| Truths { rows: vec![Piece::default(); it.rows.len()], ranked: HashMap::new() };
        Truth {
            fleet,
            questions,
            snapshots,
            closed: *closed,
            step_changes: depots.iter().map(Timeline::step_changes).collect(),
            totals: Mutex::new(snapshots.iter().map(empty).collect()),
        }
    }

    pub fn finish(self) -> Vec<Truths> {
        self.totals.into_inner().expect("no thread panicked")
    }

    /// Adds one depot's part to every row, at the coverage that the row states for it.
    pub fn add(&self, depot: usize, history: &History) -> Result<()> {
        let db = sensor_table(self.fleet, self.fleet.depots[depot].sensors.iter().copied())?;
        let mut tables = Tables::new(&db, self.questions, depot as u32)?;
        let mut stays = Stays::new(self.fleet);
        let mut windows: HashMap<Key, Piece> = HashMap::new();
        let mut done = 0;
        let mut pieces = Vec::new();
        let wants = self.wants(depot as u32, history);
        let oldest_window = wants.values().flatten().filter_map(|want| want.key.window).min().unwrap_or(Ms::MAX);
        for ((batches, step), wants) in wants {
            let (mut added, mut replaced) = (Vec::new(), Vec::new());
            for (logged_at, readings) in &history.batches[done..batches] {
                if history.breaks.iter().any(|it| it.at == *logged_at) {
                    stays = Stays::new(self.fleet);
                }
                readings.iter().for_each(|&reading| stays.insert(reading, &mut added, &mut replaced));
            }
            done = batches;

            for (mut stretch, is_taken_back) in [(added, false), (replaced, true)] {
                stretch.retain(|(reading, _)| reading.time >= oldest_window);
                tables.add_stretch(stretch, is_taken_back, &mut windows)?;
            }
            let mut asked: Vec<u32> =
                wants.iter().filter(|it| it.key.window.is_none()).map(|it| it.key.query).collect();
            asked.sort_unstable();
            asked.dedup();
            let now = tables.ask_latest(stays.latest(step).iter(), &asked)?;
            for want in wants {
                let mut piece = Piece::default();
                for key in self.parts(&want) {
                    let part = now.get(&key).or(windows.get(&key));
                    part.into_iter().for_each(|part| piece.add(part, self.questions[key.query as usize].aggregate));
                }
                pieces.push((piece, want));
            }
        }
        let mut totals = self.totals.lock().expect("no thread panicked");
        for (piece, Want { key, snapshot, row }) in pieces {
            let Truths { rows, ranked } = &mut totals[snapshot];
            let total = row.map_or_else(|| ranked.entry(key).or_default(), |row| &mut rows[row]);
            total.add(&piece, self.questions[key.query as usize].aggregate);
        }
        Ok(())
    }

    /// The row itself, or the windows that it slides over.
    fn parts(&self, &Want { key, snapshot, .. }: &Want) -> Vec<Key> {
        let question = &self.questions[key.query as usize];
        let (Some(start), Some(every), Some(over)) = (key.window, question.every, question.over) else {
            return vec![key];
        };
        let since = self.snapshots[snapshot].since.get(&key.query).copied().flatten();
        let windows = (start..start + over).step_by(every as usize).map(Some).filter(|window| *window >= since);
        windows.map(|window| Key { window, ..key }).collect()
    }

    /// A row that is behind its source was once level with it, so some answer has nearly always shown the step there.
    fn step_at(&self, depot: u32, time: Option<Ms>, history: &History) -> Step {
        let shown = self.step_changes[depot as usize].iter().filter(|change| change.0 <= time).map(|change| change.1);
        shown.fold(history.steps_at(time).0, Step::max)
    }

    /// The rows that the depot can contribute to, by how many of its batches they cover, and the fleet that was then in force.
    fn wants(&self, depot: u32, history: &History) -> BTreeMap<(usize, Step), Vec<Want>> {
        let mut wants: BTreeMap<_, Vec<Want>> = BTreeMap::new();
        let groups = self.questions.iter().zip(0..).flat_map(|(question, query)| {
            let own = question.groups.iter().zip(0..).filter(|(group, _)| group.depots.binary_search(&depot).is_ok());
            own.map(move |(_, group)| (query, group))
        });
        for id in groups {
            for (snapshot, taken @ Snapshot { rows, sources, since, .. }) in self.snapshots.iter().enumerate() {
                let mut want = |to, key, row| {
                    let cut = (history.batches_to(to), self.step_at(depot, to, history));
                    wants.entry(cut).or_default().push(Want { key, snapshot, row });
                };
                if self.questions[id.0 as usize].ranking.is_some() {
                    // A ranking with no rows states no coverage. In the closing snapshot it must be current.
                    let is_closing = self.closed && snapshot + 1 == self.snapshots.len() && since.contains_key(&id.0);
                    let stated = taken.rows_of(id.0).first().map(|(_, row)| row.covers(depot, sources));
                    let to = stated.or(is_closing.then_some(sources[depot as usize].covered_to));
                    to.into_iter().for_each(|to| want(to, Key { query: id.0, group: id.1, window: None }, None));
                    continue;
                }
                let first = rows.partition_point(|(key, _)| (key.query, key.group) < id);
                let same_group = rows[first..].iter().take_while(|(key, _)| (key.query, key.group) == id);
                same_group
                    .zip(first..)
                    .for_each(|((key, shown), row)| want(shown.covers(depot, sources), *key, Some(row)));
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
                "CREATE TABLE _{table} (_of INTEGER, _n INTEGER, value REAL, previous REAL, elapsed REAL, local_hour REAL,
                                        _before INTEGER, PRIMARY KEY (_of, _n)) WITHOUT ROWID;
                 CREATE VIEW {table} AS SELECT * FROM sensors CROSS JOIN _{table} ON _of = _id;"
            ))?;
        }
        let mut prepared = BTreeMap::new();
        for (question, query) in questions.iter().zip(0..) {
            if question.groups.iter().any(|group| group.depots.binary_search(&depot).is_ok()) {
                let function = if lists_values(question) { "group_concat" } else { "count" };
                let terms = format!("{function}({})", question.argument);
                prepared.insert(query, db.prepare(&(own_table(question) + &also_select(&terms, &question.unranked)))?);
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
            self.ask(query, None, false, &mut pieces)?;
        }
        Ok(pieces)
    }

    /// Adds a stretch of the log to the running totals of its windows.
    fn add_stretch(
        &mut self,
        mut stretch: Vec<Paired>,
        is_taken_back: bool,
        windows: &mut HashMap<Key, Piece>,
    ) -> Result<()> {
        let windowed = self.prepared.keys().filter_map(|&query| Some((query, self.questions[query as usize].every?)));
        let windowed: Vec<(u32, Ms)> = windowed.collect();
        let Some(grain) = windowed.iter().map(|entry| entry.1).reduce(common_divisor) else { return Ok(()) };
        let is_local = windowed.iter().any(|it| self.questions[it.0 as usize].definition.zone.is_some());
        let grain = common_divisor(grain, if is_local { ZONE.1 } else { 86_400_000 });
        stretch.sort_by_key(|(reading, _)| (reading.time / grain, reading.sensor));
        for part in stretch.chunk_by(|a, b| a.0.time / grain == b.0.time / grain) {
            self.fill("_readings", part.iter())?;
            for &(query, _) in &windowed {
                self.ask(query, self.questions[query as usize].window_of(part[0].0.time), is_taken_back, windows)?;
            }
        }
        Ok(())
    }

    fn fill<'r>(&self, table: &str, rows: impl Iterator<Item = &'r Paired>) -> Result<()> {
        self.db.prepare_cached(&format!("DELETE FROM {table}"))?.execute([])?;
        let mut insert = self.db.prepare_cached(&format!("INSERT INTO {table} VALUES (?, ?, ?, ?, ?, ?, ?)"))?;
        for ((reading, previous), place) in rows.zip(0_i64..) {
            let elapsed = previous.map(|previous| (reading.time - previous.time) as f64 / 1000.0);
            insert.execute((
                reading.sensor as i64,
                place,
                reading.value,
                previous.map(|it| it.value),
                elapsed,
                (reading.time + ZONE.1) / 3_600_000 % 24,
                previous.map(|it| it.sensor as i64),
            ))?;
        }
        Ok(())
    }

    fn ask(
        &mut self,
        query: u32,
        window: Option<Ms>,
        is_taken_back: bool,
        pieces: &mut HashMap<Key, Piece>,
    ) -> Result<()> {
        let question = &self.questions[query as usize];
        let mut rows = self.prepared.get_mut(&query).context("the depot cannot contribute")?.query([])?;
        while let Some(row) = rows.next()? {
            let piece = Piece::of(row, question)?;
            if piece.readings > 0 {
                let group = question.group(question.labels(row)?.iter()).context("a group was not foreseen")? as u32;
                let piece = if is_taken_back { piece.negated(question.aggregate) } else { piece };
                pieces.entry(Key { query, group, window }).or_default().add(&piece, question.aggregate);
            }
        }
        Ok(())
    }
}

/// "`previous` starts afresh at a relabel, in a query that groups by the changed label." This goes before such a query.
fn own_table(question: &Question) -> String {
    if question.group_columns.is_empty() || !words(&question.unranked).any(|it| ["previous", "elapsed"].contains(&it)) {
        return String::new();
    }
    let table = if question.every.is_some() { "readings" } else { "latest" };
    let alike = Vec::from_iter(question.group_columns.iter().map(|(name, _)| format!("other.{name} = own.{name}")))
        .join(" AND ");
    let is_own = format!("_before = _of OR (SELECT {alike} FROM sensors other WHERE other._id = _before)");
    format!(
        "WITH {table} AS (SELECT own.*, _of, _n, value, local_hour, CAST(iif({is_own}, previous, NULL) AS REAL) AS previous,
                                 CAST(iif({is_own}, elapsed, NULL) AS REAL) AS elapsed FROM sensors own CROSS JOIN _{table} ON _of = own._id) "
    )
}

fn common_divisor(a: Ms, b: Ms) -> Ms {
    if b == 0 { a } else { common_divisor(b, a % b) }
}
