//! Random standing queries, as structures that can be both written as SQL and evaluated directly.
//!
//! The product sees only the SQL and the checker only the structure, so they share no parser and no evaluator.

use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;

use fastrand::Rng;
use tiertrack_query::{Millis, QueryText, Reading, Within};

use super::forms::{self, Forms, MONTH};
use super::pick;
use super::roster::{KINDS, Labels, REGIONS};
use super::truth::Fact;

#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Aggregate {
    Count,
    Sum,
    Avg,
    Min,
    Max,
    Share(Condition),
    Elapsed,
    Percentile(f64),
    Weighted,
    Rise,
    Spread,
    Ratio,
    Kinetic,
    Distinct(Column),
}

impl FromStr for Aggregate {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Aggregate, Self::Err> {
        let mut plain = [Aggregate::Count, Aggregate::Sum, Aggregate::Avg, Aggregate::Min, Aggregate::Max].into_iter();
        plain.find(|it| it.to_string().split('(').next() == Some(name)).ok_or("use count, sum, avg, min or max")
    }
}

impl fmt::Display for Aggregate {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Aggregate::Count => write!(f, "count(*)"),
            Aggregate::Sum => write!(f, "sum(value)"),
            Aggregate::Avg => write!(f, "avg(value)"),
            Aggregate::Min => write!(f, "min(value)"),
            Aggregate::Max => write!(f, "max(value)"),
            Aggregate::Share(condition) => write!(f, "avg({condition})"),
            Aggregate::Elapsed => write!(f, "sum(elapsed)"),
            Aggregate::Percentile(fraction) => write!(f, "percentile_disc(value, {fraction})"),
            Aggregate::Weighted => write!(f, "sum(value * elapsed * 1000)"),
            Aggregate::Rise => write!(f, "max(value - previous)"),
            Aggregate::Spread => write!(f, "max(value) - min(value)"),
            Aggregate::Ratio => write!(f, "sum(value) / count(*)"),
            Aggregate::Kinetic => write!(f, "mkt(CASE WHEN abs(value) < 150 THEN value END)"),
            Aggregate::Distinct(column) => write!(f, "count(DISTINCT {})", column.name()),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Ranking {
    pub limit: usize,
    pub descending: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Column {
    Region,
    Kind,
    Depot,
    Sensor,
}

impl Column {
    pub fn name(self) -> &'static str {
        match self {
            Column::Region => "region",
            Column::Kind => "kind",
            Column::Depot => "depot",
            Column::Sensor => "sensor",
        }
    }

    fn of(self, labels: &Labels) -> &str {
        match self {
            Column::Region => labels.region,
            Column::Kind => labels.kind,
            Column::Depot => &labels.depot,
            Column::Sensor => &labels.sensor,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Bound {
    Absolute(f64),
    Percent(f64),
}

/// Seconds where the product has a day, so that logs are trimmed within a run.
pub const LONGEST_FOR: Millis = 19_000;

/// Every constant in a condition is a whole number in this range.
const CONSTANTS: std::ops::RangeInclusive<i64> = -2..=6;

#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Condition {
    Is(Column, #[serde(deserialize_with = "crate::kept::word")] crate::kept::Word),
    Value(#[serde(with = "crate::kept::Order")] Ordering, i64),
    Previous(#[serde(with = "crate::kept::Order")] Ordering, i64),
    /// `value` against the sensor's own limit.
    Limit(#[serde(with = "crate::kept::Order")] Ordering),
    Between(i64, i64),
    Not(Box<Condition>),
    And(Box<[Condition; 2]>),
    Or(Box<[Condition; 2]>),
}

impl Condition {
    pub fn random(rng: &mut Rng, depth: u32) -> Condition {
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

    /// Whether every label that it reads is the same in both.
    pub fn reads_alike(&self, a: &Labels, b: &Labels) -> bool {
        match self {
            Condition::Is(column, _) => column.of(a) == column.of(b),
            Condition::Limit(_) => a.limit == b.limit,
            Condition::Not(part) => part.reads_alike(a, b),
            Condition::And(parts) | Condition::Or(parts) => parts.iter().all(|part| part.reads_alike(a, b)),
            Condition::Value(..) | Condition::Previous(..) | Condition::Between(..) => true,
        }
    }

    /// SQL's three-valued logic, over thousandths. `None` is NULL.
    pub fn holds(&self, labels: &Labels, value: i64, previous: Option<i64>) -> Option<bool> {
        let both = |parts: &[Condition; 2], decisive| {
            let [a, b] = parts.each_ref().map(|part| part.holds(labels, value, previous));
            if a == Some(decisive) || b == Some(decisive) { Some(decisive) } else { a.and(b) }
        };
        match self {
            Condition::Is(column, text) => Some(column.of(labels) == *text),
            Condition::Value(order, constant) => Some(value.cmp(&(constant * 1000)) == *order),
            Condition::Previous(order, constant) => previous.map(|previous| previous.cmp(&(constant * 1000)) == *order),
            Condition::Limit(order) => {
                Some(value.cmp(&labels.limit.parse().map_or(i64::MAX, |limit: i64| limit * 1000)) == *order)
            }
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
            Condition::Limit(order) => write!(f, "value {} max_c", sign(order)),
            Condition::Between(low, high) => write!(f, "value BETWEEN {low} AND {high}"),
            Condition::Not(inner) => write!(f, "NOT ({inner})"),
            Condition::And(parts) => write!(f, "({} AND {})", parts[0], parts[1]),
            Condition::Or(parts) => write!(f, "({} OR {})", parts[0], parts[1]),
        }
    }
}

#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Question {
    pub aggregate: Aggregate,
    /// `None` over `latest`.
    pub every: Option<Millis>,
    pub over: Option<Millis>,
    pub held_for: Option<Millis>,
    pub ranking: Option<Ranking>,
    pub condition: Option<Condition>,
    pub group_by: Vec<Column>,
    pub bound: Bound,
    pub forms: Forms,
}

impl Question {
    pub fn random(rng: &mut Rng) -> Question {
        use Aggregate::{Avg, Count, Max, Min, Sum};
        use Column::{Depot, Kind, Region};
        let every = rng.bool().then(|| pick(rng, &[10_000, 10_000, 20_000, 30_000, 60_000]));
        let groupings: [&[Column]; 7] = [&[], &[], &[], &[Region], &[Kind], &[Region, Kind], &[Depot]];
        Question {
            aggregate: [Count, Count, Sum, Sum, Avg, Min, Max][rng.usize(0..7)].clone(),
            every,
            over: None,
            ranking: None,
            forms: Forms::NONE,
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
        let aggregate = &*self.aggregate.to_string();
        let table = if self.every.is_some() { "readings" } else { "latest" };
        let named = self.aggregates().zip(0..).map(|(it, place)| format!("{it} AS a{place}"));
        let selected = if self.forms.beside.is_empty() { aggregate.into() } else { Vec::from_iter(named).join(", ") };
        let mut sql = format!("SELECT {} FROM {table}", [&columns[..], &[&*selected]].concat().join(", "));
        let conditions =
            self.condition.iter().map(ToString::to_string).chain(self.forms.filter.map(|it| it.to_string()));
        if let Some(condition) = conditions.reduce(|a, b| format!("{a} AND {b}")) {
            sql += &format!(" WHERE {condition}");
        }
        if !columns.is_empty() {
            sql += &format!(" GROUP BY {}", columns.join(", "));
        }
        if let Some(Ranking { limit, descending }) = self.ranking {
            sql += &format!(" ORDER BY {aggregate}{} LIMIT {limit}", if descending { " DESC" } else { "" });
        }
        let within = match self.bound {
            Bound::Absolute(bound) => Within::Absolute(bound),
            Bound::Percent(percent) => Within::Text(format!("{percent}%")),
        };
        let seconds = |length: Millis| if length == MONTH { "1mo".into() } else { format!("{}s", length / 1000) };
        QueryText {
            sql,
            within,
            every: self.every.map(seconds),
            over: self.over.map(seconds),
            held_for: self.held_for.map(seconds),
            alarm: None,
            from: self.forms.from.map(tiertrack_query::When::Millis),
            zone: self.forms.is_local.then(|| "Made/Up".into()),
            zone_rules: self.forms.is_local.then(forms::zone),
        }
    }

    pub fn aggregates(&self) -> impl Iterator<Item = &Aggregate> {
        [&self.aggregate].into_iter().chain(&self.forms.beside)
    }

    /// "`previous` starts afresh at a relabel, in a query that groups by the changed label."
    pub fn groups_alike(&self, one: &Labels, other: &Labels) -> bool {
        self.group_by.iter().all(|column| column.of(one) == column.of(other))
    }

    pub fn accepts(&self, labels: &Labels, fact: &Fact) -> bool {
        self.admits(labels, fact.logged.reading, fact.previous)
    }

    fn admits(&self, labels: &Labels, reading: Reading, previous: Option<Reading>) -> bool {
        self.passes(labels, reading.value, previous.map(|it| it.value))
            && self.forms.filter.is_none_or(|filter| filter.holds(labels, reading, previous))
    }

    /// What a reading that it accepts gives to the aggregate, in thousandths. `None` is NULL.
    pub fn term(&self, labels: &Labels, fact: &Fact) -> Option<i64> {
        self.term_of(labels, fact.logged.reading, fact.previous)
    }

    /// The same for any reading. It is also `None` for one that is not accepted.
    pub fn gives(&self, labels: &Labels, reading: Reading, previous: Option<Reading>) -> Option<i64> {
        self.term_of(labels, reading, previous).filter(|_| self.admits(labels, reading, previous))
    }

    fn term_of(&self, labels: &Labels, reading: Reading, previous: Option<Reading>) -> Option<i64> {
        match &self.aggregate {
            Aggregate::Share(condition) => {
                Some(1000 * i64::from(condition.holds(labels, reading.value, previous.map(|it| it.value))?))
            }
            Aggregate::Elapsed => Some(reading.time - previous?.time),
            Aggregate::Weighted => {
                let product =
                    reading.value as f64 / 1000.0 * ((reading.time - previous?.time) as f64 / 1000.0) * 1000.0;
                Some(((product * 1000.0).round() as i64).clamp(-1 << 50, 1 << 50))
            }
            Aggregate::Rise => Some(reading.value - previous?.value),
            Aggregate::Kinetic => Some(reading.value).filter(|value| value.abs() < 150_000),
            Aggregate::Distinct(column) => Some(
                column.of(labels).bytes().fold(0, |code: i64, byte| code.wrapping_mul(257).wrapping_add(byte.into())),
            ),
            _ => Some(reading.value),
        }
    }

    /// The aggregate over some terms. Few need them one by one.
    pub fn result(&self, tally: Tally, terms: impl Iterator<Item = i64>) -> Option<f64> {
        let thousandths = match self.aggregate {
            Aggregate::Count => return Some(tally.count as f64),
            Aggregate::Distinct(_) => return Some(std::collections::BTreeSet::from_iter(terms).len() as f64),
            Aggregate::Sum | Aggregate::Elapsed | Aggregate::Weighted => tally.sum as f64,
            _ if tally.count == 0 => return None,
            Aggregate::Avg | Aggregate::Share(_) | Aggregate::Ratio => tally.sum as f64 / tally.count as f64,
            Aggregate::Min => tally.min as f64,
            Aggregate::Max | Aggregate::Rise => tally.max as f64,
            Aggregate::Spread => (tally.max - tally.min) as f64,
            Aggregate::Kinetic => {
                let rates: f64 = terms.map(|it| (-10_000.0 / (it as f64 / 1000.0 + 273.15)).exp()).sum();
                return Some(-10_000.0 / (rates / tally.count as f64).ln() - 273.15);
            }
            Aggregate::Percentile(fraction) => {
                let index = (fraction * (tally.count - 1) as f64) as usize;
                *terms.collect::<Vec<_>>().select_nth_unstable(index).1 as f64
            }
        };
        Some(thousandths / 1000.0)
    }

    pub fn passes(&self, labels: &Labels, value: i64, previous: Option<i64>) -> bool {
        self.condition.as_ref().is_none_or(|condition| condition.holds(labels, value, previous) == Some(true))
    }

    /// The group that a sensor is in, if the WHERE could hold for some value of it.
    pub fn group_of(&self, labels: &Labels) -> Option<Vec<String>> {
        let values = || (CONSTANTS.start() * 2 - 1..=CONSTANTS.end() * 2 + 1).map(|halves| halves * 500);
        let can_pass = |value| values().map(Some).chain([None]).any(|previous| self.passes(labels, value, previous));
        let can_count = values().any(can_pass) && self.forms.filter.is_none_or(|filter| filter.can_hold(labels));
        can_count.then(|| self.group_by.iter().map(|column| column.of(labels).to_owned()).collect())
    }
}

/// Enough about some readings to work out any aggregate over them but a percentile.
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
}
