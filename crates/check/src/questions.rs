//! Standing queries, and the rows that each must have.
//!
//! The checker has no SQL parser. To learn which sensors *can contribute* to which row, it gives SQLite one made-up
//! reading for every sensor and every value at or beside a number in the query's text. A WHERE only compares columns
//! with constants, so if it can hold for any value, it holds for one of those. The least and greatest of all values are
//! tried too, which does the same for a limit in a label.
//!
//! A query with several aggregates makes one question for each.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, bail};
use rayon::prelude::*;
use rusqlite::{Connection, params_from_iter};
use serde::{Deserialize, Serialize};

use super::Ms;
use super::fleet::Fleet;
use super::ranking::Ranking;

/// The one zone that the checker knows, and how far ahead of UTC it always is.
pub const ZONE: (&str, Ms) = ("Asia/Kolkata", 19_800_000);

/// A query as its user wrote it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Definition {
    pub name: String,
    pub sql: String,
    pub within: Within,
    pub every: Option<String>,
    pub over: Option<String>,
    /// Only [`ZONE`].
    pub zone: Option<String>,
    pub from: Option<Ms>,
    /// Which of its aggregates is judged, counting back from the last.
    #[serde(default)]
    pub judged: usize,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Within {
    Absolute(f64),
    Percent(f64),
}

impl Default for Within {
    fn default() -> Within {
        Within::Absolute(0.0)
    }
}

impl Definition {
    /// Reads a fleet folder's `queries.toml`.
    pub fn load_all(dir: &Path) -> Result<Vec<Definition>> {
        let tables: BTreeMap<String, toml::Table> =
            toml::from_str(&std::fs::read_to_string(dir.join("queries.toml"))?)?;
        let define = |(name, table): (String, toml::Table)| {
            let text = |key| table.get(key).and_then(toml::Value::as_str).map(String::from);
            let within = match table.get("within") {
                Some(toml::Value::Integer(bound)) => Within::Absolute(*bound as f64),
                Some(toml::Value::Float(bound)) => Within::Absolute(*bound),
                Some(toml::Value::String(bound)) => Within::Percent(bound.trim_end_matches('%').parse()?),
                _ => bail!("query {name} has no bound"),
            };
            let sql = text("sql").context("a query has no sql")?;
            Ok(Definition {
                sql,
                within,
                every: text("every"),
                over: text("over"),
                zone: text("zone"),
                name,
                ..Definition::default()
            })
        };
        tables.into_iter().map(define).collect()
    }

    /// One for each of its aggregates.
    pub(super) fn by_aggregate(self) -> impl Iterator<Item = Definition> {
        let list = self.sql.split_once(" FROM ").unwrap_or_default().0;
        let count = items(list).filter(|item| item.contains('(')).count();
        (0..count.max(1)).map(move |judged| Definition { judged, ..self.clone() })
    }

    /// The query as the API takes it, which is also its table in `queries.toml`.
    pub fn body(&self) -> serde_json::Value {
        let mut body = serde_json::json!({ "sql": self.sql });
        body["within"] = match self.within {
            Within::Absolute(bound) => bound.into(),
            Within::Percent(bound) => format!("{bound}%").into(),
        };
        for (key, length) in [("every", &self.every), ("over", &self.over), ("zone", &self.zone)] {
            length.iter().for_each(|length| body[key] = length.as_str().into());
        }
        self.from.into_iter().for_each(|from| body["from"] = from.into());
        body
    }
}

impl Within {
    /// How far an answer may be from `truth`.
    pub fn of(self, truth: f64) -> f64 {
        match self {
            Within::Absolute(bound) => bound,
            Within::Percent(bound) => truth.abs() * bound / 100.0,
        }
    }

    pub fn scaled(self, by: f64) -> Within {
        let scale = |bound: f64| (bound * by * 1000.0).round() / 1000.0;
        match self {
            Within::Absolute(bound) => Within::Absolute(scale(bound)),
            Within::Percent(bound) => Within::Percent(scale(bound)),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Aggregate {
    Count,
    Sum,
    Avg,
    Min,
    Max,
    Percentile(f64),
    Kinetic,
    Distinct,
    /// `max(x) - min(x)`.
    Spread,
}

/// A query with its groups worked out for one fleet.
pub struct Question {
    pub definition: Definition,
    pub every: Option<Ms>,
    pub over: Option<Ms>,
    pub(super) ranking: Option<Ranking>,
    /// Its SQL without `ORDER BY` and `LIMIT`, which gives every group, and without the `mkt` that SQLite lacks.
    pub unranked: String,
    pub aggregate: Aggregate,
    /// If it is one of several: its alias, and that of the first, whose numbers are the row's own.
    pub aliases: Option<[String; 2]>,
    /// What the aggregate is of, such as `*` or `value > 8`.
    pub argument: String,
    /// Where the aggregate stands among the selected columns.
    pub aggregate_column: usize,
    /// The grouping columns in order of name, each with its place among the selected columns.
    pub group_columns: Vec<(String, usize)>,
    /// In order of `labels`.
    pub groups: Vec<Group>,
    /// For a ranking, all of them as one.
    whole: Option<Group>,
}

/// One row of an answer, and who can contribute to it. Both lists are sorted.
pub struct Group {
    pub labels: Vec<String>,
    pub sensors: Vec<u32>,
    pub depots: Vec<u32>,
}

impl Group {
    fn new(fleet: &Fleet, labels: Vec<String>, mut sensors: Vec<u32>) -> Group {
        sensors.sort_unstable();
        let depots: BTreeSet<_> = sensors.iter().map(|&id| fleet.sensors[id as usize].depot as u32).collect();
        Group { labels, sensors, depots: depots.into_iter().collect() }
    }
}

impl Question {
    pub fn compile_all(fleet: &Fleet, definitions: &[Definition]) -> Result<Vec<Question>> {
        let compile_some = |definitions: &[Definition]| -> Result<Vec<Question>> {
            let db = sensor_table(fleet, 0..fleet.sensors.len())?;
            db.execute_batch(
                "CREATE TABLE trials (value REAL, previous REAL, elapsed REAL, local_hour REAL);
                 CREATE VIEW latest AS SELECT * FROM sensors CROSS JOIN trials;
                 CREATE VIEW readings AS SELECT * FROM latest;",
            )?;
            let compile = |one: &Definition| Question::compile(&db, fleet, one).context(one.name.clone());
            definitions.iter().map(compile).collect()
        };
        let each = definitions.len().div_ceil(rayon::current_num_threads()).clamp(1, 20);
        let chunks: Vec<_> = definitions.par_chunks(each).map(compile_some).collect::<Result<_>>()?;
        Ok(chunks.into_iter().flatten().collect())
    }

    fn compile(db: &Connection, fleet: &Fleet, definition: &Definition) -> Result<Question> {
        use Aggregate::*;
        let (sql, ranking) = Ranking::split(&definition.sql)?;
        let (list, rest) = sql.trim_start()["SELECT".len()..].split_once(" FROM ").context("there is no FROM")?;
        let (mut aggregates, mut group_columns, mut selected) = (Vec::new(), Vec::new(), Vec::new());
        for (place, item) in items(list).enumerate() {
            let (name, named) = item.split_once(" AS ").map_or((item, None), |(name, alias)| (name, Some(alias)));
            let Some((function, arguments)) = name.strip_suffix(')').and_then(|call| call.split_once('(')) else {
                group_columns.push((name.to_owned(), place));
                selected.push(name);
                continue;
            };
            let (kind, argument) = match (function.trim().to_lowercase().as_str(), arguments.split_once(',')) {
                ("mkt", _) => (Kinetic, arguments),
                ("count", _) if let Some(column) = arguments.strip_prefix("DISTINCT ") => (Distinct, column),
                ("max", _) if let Some((of, _)) = arguments.split_once(") - min(").filter(|it| it.0 == it.1) => {
                    (Spread, of)
                }
                ("sum", _) if arguments == "value) / count(*" => (Avg, "value"),
                ("count", _) => (Count, arguments),
                ("sum", _) => (Sum, arguments),
                ("avg", _) => (Avg, arguments),
                ("min", _) => (Min, arguments),
                ("max", _) => (Max, arguments),
                ("percentile_disc", Some((argument, fraction))) => (Percentile(fraction.trim().parse()?), argument),
                _ => bail!("{name} is not one of the contract's aggregates"),
            };
            selected.push(if kind == Kinetic { "count(*)" } else { name });
            aggregates.push((kind, argument, place, named.unwrap_or(name)));
        }
        let sql = &*format!("SELECT {} FROM {rest}", selected.join(", "));
        anyhow::ensure!(
            definition.zone.as_ref().is_none_or(|zone| zone == ZONE.0),
            "the checker knows only {}",
            ZONE.0
        );
        group_columns.sort();
        let &(aggregate, argument, aggregate_column, alias) =
            aggregates.iter().nth_back(definition.judged).context("no aggregate is selected under its own name")?;
        let mut question = Question {
            definition: definition.clone(),
            every: definition.every.as_deref().map(duration).transpose()?,
            over: definition.over.as_deref().map(duration).transpose()?,
            ranking,
            unranked: sql.to_owned(),
            aggregate,
            argument: argument.to_owned(),
            aliases: (aggregates.len() > 1).then(|| [alias, aggregates[0].3].map(String::from)),
            aggregate_column,
            group_columns,
            groups: Vec::new(),
            whole: None,
        };

        fill_trials(db, sql)?;
        let ungrouped = &sql[..sql.to_ascii_uppercase().rfind(" GROUP BY ").unwrap_or(sql.len())];
        let mut by_sensor = db.prepare(&format!("{} GROUP BY _id", also_select("_id", ungrouped)))?;
        let mut members: BTreeMap<Vec<String>, Vec<u32>> = BTreeMap::new();
        let mut rows = by_sensor.query([])?;
        while let Some(row) = rows.next()? {
            members.entry(question.labels(row)?).or_default().push(row.get(0)?);
        }
        question.whole = ranking.map(|_| Group::new(fleet, Vec::new(), members.values().flatten().copied().collect()));
        question.groups = members.into_iter().map(|(labels, sensors)| Group::new(fleet, labels, sensors)).collect();
        Ok(question)
    }

    /// Those whom a group's row speaks for. In a ranking, that is everyone who can contribute to any group.
    pub fn sources(&self, group: u32) -> &Group {
        self.whole.as_ref().unwrap_or(&self.groups[group as usize])
    }

    /// Whether it is a window's extreme of terms that a late reading can replace.
    pub fn can_be_superseded(&self) -> bool {
        matches!(self.aggregate, Aggregate::Min | Aggregate::Max)
            && self.every.is_some()
            && words(&self.unranked).any(|word| ["previous", "elapsed"].contains(&word))
    }

    /// The length of its windows, if they end and settle.
    pub fn tumbles_every(&self) -> Option<Ms> {
        self.every.filter(|_| self.over.is_none())
    }

    /// The start of the window that a time is in. Weeks begin on Monday.
    pub fn window_of(&self, time: Ms) -> Option<Ms> {
        let local = time + self.definition.zone.as_ref().map_or(0, |_| ZONE.1);
        self.every.map(|every| time - (local + 3 * 86_400_000) % every)
    }

    /// Where its rows start at `time`, if they slide.
    pub fn slid_to(&self, time: Ms) -> Option<Ms> {
        self.every.zip(self.over).map(|(every, over)| (time / every + 1) * every - over)
    }

    /// The group of a row that this query gave after [`also_select`].
    pub fn labels(&self, row: &rusqlite::Row) -> rusqlite::Result<Vec<String>> {
        self.group_columns.iter().map(|(_, place)| row.get(place + 1)).collect()
    }

    pub fn group<'a>(&'a self, labels: impl Iterator<Item = &'a String> + Clone) -> Option<usize> {
        self.groups.binary_search_by(|group| group.labels.iter().cmp(labels.clone())).ok()
    }

    /// Names a row, for evidence.
    pub(super) fn describe(&self, group: u32, window: Option<Ms>) -> String {
        let window = window.map(|start| format!(" window {start}")).unwrap_or_default();
        format!("{} {:?}{window}", self.definition.name, self.groups[group as usize].labels)
    }
}

/// What a list has between its outermost commas.
fn items(list: &str) -> impl Iterator<Item = &str> {
    let mut depth = 0;
    let is_between = move |it| {
        depth += i32::from(it == '(') - i32::from(it == ')');
        it == ',' && depth == 0
    };
    list.split(is_between).map(str::trim)
}

/// The query's own text with one more column selected first.
pub fn also_select(column: &str, sql: &str) -> String {
    format!("SELECT {column},{}", &sql.trim_start()["SELECT".len()..])
}

/// A database whose table `sensors` has the given sensors' numbers, as `_id`, and their labels.
pub fn sensor_table(fleet: &Fleet, sensors: impl Iterator<Item = usize>) -> Result<Connection> {
    let db = Connection::open_in_memory()?;
    let columns: String = fleet.columns.iter().map(|name| format!(", \"{name}\" TEXT")).collect();
    db.execute_batch(&format!(
        "PRAGMA temp_store = MEMORY; PRAGMA journal_mode = OFF; BEGIN;
         CREATE TABLE sensors (_id INTEGER PRIMARY KEY{columns})"
    ))?;
    let mut insert = db.prepare(&format!("INSERT INTO sensors VALUES (?{})", ", ?".repeat(fleet.columns.len())))?;
    for id in sensors {
        insert.execute(params_from_iter(std::iter::once(&id.to_string()).chain(&fleet.sensors[id].labels)))?;
    }
    drop(insert);
    Ok(db)
}

/// The names and numbers in some SQL.
pub fn words(sql: &str) -> impl Iterator<Item = &str> {
    let outside_quotes = sql.split('\'').step_by(2);
    outside_quotes.flat_map(|text| text.split(|c: char| !(c.is_alphanumeric() || "._-".contains(c))))
}

fn fill_trials(db: &Connection, sql: &str) -> Result<()> {
    let mut thousandths = BTreeSet::from([-1_000_000_000_000, 1_000_000_000_000]);
    for number in words(sql).filter_map(|word| word.parse::<f64>().ok()) {
        let nearest = (number * 1000.0).round() as i64;
        thousandths.extend([nearest - 1, nearest, nearest + 1]);
    }
    let values: Vec<f64> = thousandths.into_iter().map(|value| value as f64 / 1000.0).collect();
    let mut previous = vec![None];
    if sql.to_lowercase().contains("previous") {
        previous.extend(values.iter().map(Some));
    }
    db.execute("DELETE FROM trials", [])?;
    for value in &values {
        for previous in &previous {
            db.execute("INSERT INTO trials VALUES (?, ?, NULL, NULL)", (value, previous))?;
        }
    }
    Ok(())
}

pub(super) fn duration(text: &str) -> Result<Ms> {
    for (unit, length) in [('s', 1000), ('m', 60_000), ('h', 3_600_000), ('d', 86_400_000), ('w', 604_800_000)] {
        if let Some(count) = text.strip_suffix(unit) {
            return Ok(count.parse::<Ms>()? * length);
        }
    }
    bail!("{text:?} is not a window's length")
}
