//! Random standing queries, as structures that can be both written as SQL and evaluated directly.
//!
//! The product sees only the SQL and the checker only the structure, so they share no parser and no evaluator.

use std::cmp::Ordering;
use std::fmt;

use fastrand::Rng;
use tiertrack_query::{Millis, QueryText, Within};

use super::pick;
use super::roster::{KINDS, Labels, REGIONS};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Aggregate {
    Count,
    Sum,
    Avg,
    Min,
    Max,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Column {
    Region,
    Kind,
    Depot,
}

impl Column {
    pub fn name(self) -> &'static str {
        match self {
            Column::Region => "region",
            Column::Kind => "kind",
            Column::Depot => "depot",
        }
    }

    fn of(self, labels: &Labels) -> &str {
        match self {
            Column::Region => labels.region,
            Column::Kind => labels.kind,
            Column::Depot => &labels.depot,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bound {
    Absolute(f64),
    Percent(f64),
}

/// Seconds where the product has a day, so that logs are trimmed within a run.
pub const LONGEST_FOR: Millis = 19_000;

/// Every constant in a condition is a whole number in this range.
const CONSTANTS: std::ops::RangeInclusive<i64> = -2..=6;

#[derive(Clone, Debug, PartialEq)]
pub enum Condition {
    Is(Column, &'static str),
    Value(Ordering, i64),
    Previous(Ordering, i64),
    Between(i64, i64),
    Not(Box<Condition>),
    And(Box<[Condition; 2]>),
    Or(Box<[Condition; 2]>),
}

impl Condition {
    fn random(rng: &mut Rng, depth: u32) -> Condition {
        let (order, constant) = (pick(rng, &[Ordering::Less, Ordering::Equal, Ordering::Greater]), rng.i64(CONSTANTS));
        let mut inner = Rng::with_seed(rng.u64(..));
        let mut part = || Condition::random(&mut inner, depth - 1);
        match rng.u32(0..if depth == 0 { 7 } else { 12 }) {
            0 | 1 => Condition::Is(Column::Kind, pick(rng, &KINDS)),
            2 => Condition::Is(Column::Region, pick(rng, &REGIONS)),
            3 | 4 => Condition::Value(order, constant),
            5 => Condition::Previous(order, constant),
            6 => Condition::Between(constant, rng.i64(constant..=*CONSTANTS.end())),
            7 => Condition::Not(Box::new(part())),
            8 | 9 => Condition::And(Box::new([part(), part()])),
            _ => Condition::Or(Box::new([part(), part()])),
        }
    }

    /// SQL's three-valued logic, over thousandths. `None` is NULL.
    fn holds(&self, labels: &Labels, value: i64, previous: Option<i64>) -> Option<bool> {
        let both = |parts: &[Condition; 2], decisive| {
            let [a, b] = parts.each_ref().map(|part| part.holds(labels, value, previous));
            if a == Some(decisive) || b == Some(decisive) { Some(decisive) } else { a.and(b) }
        };
        match self {
            Condition::Is(column, text) => Some(column.of(labels) == *text),
            Condition::Value(order, constant) => Some(value.cmp(&(constant * 1000)) == *order),
            Condition::Previous(order, constant) => previous.map(|previous| previous.cmp(&(constant * 1000)) == *order),
            Condition::Between(low, high) => Some((low * 1000..=high * 1000).contains(&value)),
            Condition::Not(inner) => inner.holds(labels, value, previous).map(|holds| !holds),
            Condition::And(parts) => both(parts, false),
            Condition::Or(parts) => both(parts, true),
        }
    }
}

impl fmt::Display for Condition {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let sign = |order: &Ordering| ["<", "=", ">"][(*order as i8 + 1) as usize];
        match self {
            Condition::Is(column, text) => write!(f, "{} = '{text}'", column.name()),
            Condition::Value(order, constant) => write!(f, "value {} {constant}", sign(order)),
            Condition::Previous(order, constant) => write!(f, "previous {} {constant}", sign(order)),
            Condition::Between(low, high) => write!(f, "value BETWEEN {low} AND {high}"),
            Condition::Not(inner) => write!(f, "NOT ({inner})"),
            Condition::And(parts) => write!(f, "({} AND {})", parts[0], parts[1]),
            Condition::Or(parts) => write!(f, "({} OR {})", parts[0], parts[1]),
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Question {
    pub aggregate: Aggregate,
    /// `None` over `latest`.
    pub every: Option<Millis>,
    pub held_for: Option<Millis>,
    pub condition: Option<Condition>,
    pub group_by: Vec<Column>,
    pub bound: Bound,
}

impl Question {
    pub fn random(rng: &mut Rng) -> Question {
        use Aggregate::{Avg, Count, Max, Min, Sum};
        use Column::{Depot, Kind, Region};
        let every = rng.bool().then(|| pick(rng, &[10_000, 10_000, 20_000, 30_000, 60_000]));
        let groupings: [&[Column]; 7] = [&[], &[], &[], &[Region], &[Kind], &[Region, Kind], &[Depot]];
        Question {
            aggregate: pick(rng, &[Count, Count, Sum, Sum, Avg, Min, Max]),
            every,
            held_for: (every.is_none() && rng.u32(0..5) == 0).then(|| rng.i64(1..LONGEST_FOR / 1000 + 1) * 1000),
            condition: (rng.u32(0..3) > 0).then(|| Condition::random(rng, 2)),
            group_by: pick(rng, &groupings).to_vec(),
            bound: match rng.u32(0..8) {
                0 => Bound::Absolute(0.0),
                1 | 2 => Bound::Percent(pick(rng, &[0.5, 5.0, 20.0, 60.0])),
                _ => Bound::Absolute(pick(rng, &[0.001, 0.5, 1.0, 2.0, 3.0, 8.0, 25.0, 200.0])),
            },
        }
    }

    pub fn text(&self) -> QueryText {
        let columns: Vec<&str> = self.group_by.iter().map(|column| column.name()).collect();
        let aggregate = ["count(*)", "sum(value)", "avg(value)", "min(value)", "max(value)"][self.aggregate as usize];
        let table = if self.every.is_some() { "readings" } else { "latest" };
        let mut sql = format!("SELECT {} FROM {table}", [&columns[..], &[aggregate]].concat().join(", "));
        if let Some(condition) = &self.condition {
            sql += &format!(" WHERE {condition}");
        }
        if !columns.is_empty() {
            sql += &format!(" GROUP BY {}", columns.join(", "));
        }
        let within = match self.bound {
            Bound::Absolute(bound) => Within::Absolute(bound),
            Bound::Percent(percent) => Within::Text(format!("{percent}%")),
        };
        let seconds = |length: Millis| format!("{}s", length / 1000);
        QueryText {
            sql,
            within,
            every: self.every.map(seconds),
            over: None,
            held_for: self.held_for.map(seconds),
            alarm: None,
        }
    }

    pub fn passes(&self, labels: &Labels, value: i64, previous: Option<i64>) -> bool {
        self.condition.as_ref().is_none_or(|condition| condition.holds(labels, value, previous) == Some(true))
    }

    /// The group that a sensor is in, if the WHERE could hold for some value of it.
    pub fn group_of(&self, labels: &Labels) -> Option<Vec<String>> {
        let values = || (CONSTANTS.start() * 2 - 1..=CONSTANTS.end() * 2 + 1).map(|halves| halves * 500);
        let can_pass = |value| values().map(Some).chain([None]).any(|previous| self.passes(labels, value, previous));
        values().any(can_pass).then(|| self.group_by.iter().map(|column| column.of(labels).to_owned()).collect())
    }
}

/// Enough about some readings to work out any aggregate over them.
#[derive(Clone, Copy, Debug)]
pub struct Tally {
    count: i64,
    sum: i128,
    min: i64,
    max: i64,
}

impl Tally {
    pub const EMPTY: Tally = Tally { count: 0, sum: 0, min: i64::MAX, max: i64::MIN };

    pub fn of(value: i64) -> Tally {
        Tally { count: 1, sum: value.into(), min: value, max: value }
    }

    pub fn and(self, other: Tally) -> Tally {
        let (count, sum) = (self.count + other.count, self.sum + other.sum);
        Tally { count, sum, min: self.min.min(other.min), max: self.max.max(other.max) }
    }

    pub fn result(self, aggregate: Aggregate) -> Option<f64> {
        match aggregate {
            Aggregate::Count => Some(self.count as f64),
            Aggregate::Sum => Some(self.sum as f64 / 1000.0),
            _ if self.count == 0 => None,
            Aggregate::Avg => Some(self.sum as f64 / self.count as f64 / 1000.0),
            Aggregate::Min => Some(self.min as f64 / 1000.0),
            Aggregate::Max => Some(self.max as f64 / 1000.0),
        }
    }
}
