//! A standing query: as its author wrote it, and as the catalog keeps it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::aggregate::Aggregate;
use crate::condition::{Condition, Label};
use crate::histogram::Histogram;
use crate::sql::{self, Parsed, Schema};
use crate::{
    Allowance, Estimate, Fold, MAX_GROUPS, MAX_VALUE, Millis, Predicate, Problems, Ranking, Rule, Scale, Span, Time,
    Version,
};

const DAY: Millis = 86_400_000;
/// Depots keep this much of each sensor's readings, so that a `for` can be added at any time.
pub const LONGEST_FOR: Millis = DAY;
const SHORTEST_WINDOW: Millis = 10_000;
/// The most windows that a sliding row may cover.
pub const MAX_SLIDING_WINDOWS: Millis = 1_000;
/// A percentile's range of values is at most this many times its bound, which makes about half as many buckets.
const MAX_BOUNDS_IN_RANGE: f64 = 1_000.0;
/// A wider absolute bound is kept as this many of the span's units, so that allowances can be added without overflow.
const WIDEST: f64 = 1e12;

/// A standing query as its author wrote it, in `queries.toml` or the API. Fit for self-describing formats only.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QueryText {
    pub sql: String,
    pub within: Within,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub every: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub over: Option<String>,
    #[serde(default, rename = "for", skip_serializing_if = "Option::is_none")]
    pub held_for: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub alarm: Option<AlarmText>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(untagged, expecting = "`within` must be a number, or a percentage such as \"0.5%\"")]
pub enum Within {
    Absolute(f64),
    /// Such as `"0.5%"`.
    Text(String),
}

/// When a row of a query raises an alarm.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AlarmText {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub above: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub below: Option<f64>,
}

pub type Queries = BTreeMap<String, QueryText>;

/// [`AlarmText`] in a form that any serde format can hold. At least one limit is set, and both are finite.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Alarm {
    pub above: Option<f64>,
    pub below: Option<f64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Query {
    pub name: String,
    pub born: Version,
    /// The first window, for a windowed query that was added later: the next one to start.
    pub since: Option<Time>,
    /// How its cells are merged.
    pub rule: Rule,
    /// How wide each cell may be, in `rule.scale`. That is twice the bound, rounded down to the span's units, or zero where a
    /// row is made from several cells whose errors would add up.
    pub allowance: Allowance,
    /// The `GROUP BY` columns.
    pub columns: Vec<String>,
    /// Every group that a sensor can, or once could, contribute to. Without `GROUP BY`, always the one empty group.
    pub groups: crate::Shared<Vec<Vec<String>>>,
    /// Its `for`.
    pub held_for: Option<Millis>,
    /// The length of time that a sliding row covers.
    pub over: Option<Millis>,
    pub ranking: Option<Ranking>,
    pub alarm: Option<Alarm>,
    pub(crate) aggregate: Aggregate,
    histogram: Option<Histogram>,
    pub(crate) condition: Condition,
    pub(crate) group_by: Vec<Label>,
    pub(crate) source: Source,
}

/// The author's own words, for giving back.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Source {
    sql: String,
    within: Bound,
    every: Option<String>,
    over: Option<String>,
    held_for: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Bound {
    Absolute(f64),
    Relative(String),
}

/// What is wrong with a query, and the key of its text that is to blame.
#[derive(Debug)]
pub(crate) struct Flaw {
    pub key: &'static str,
    pub message: String,
}

impl Flaw {
    pub fn describe(&self, query: &str) -> String {
        format!("query `{query}`: {}", self.message)
    }

    pub fn problems(&self, query: &str) -> Problems {
        Problems(vec![self.describe(query)])
    }
}

impl Query {
    /// A founding query, with its groups still to be found.
    pub(crate) fn compile(name: &str, text: &QueryText, schema: &Schema) -> Result<Query, Flaw> {
        let blame = |key| move |message| Flaw { key, message };
        crate::fleet::check_name("query", name).map_err(blame("name"))?;
        let parsed = sql::parse(&text.sql, schema).map_err(blame("sql"))?;
        let every = window(parsed.windowed, text.every.as_deref()).map_err(blame("every"))?;
        let held_for = text.held_for.as_deref().map(|text| hold(parsed.windowed, text));
        let over = text.over.as_deref().map(|text| slide(every, text)).transpose().map_err(blame("over"))?;
        let Cells { fold, scale, allowance, histogram } = cells(&parsed, &text.within, over.is_some())?;
        if parsed.ranking.is_some() && text.alarm.is_some() {
            return Err(blame("alarm")("a ranking takes no `alarm`; set it on a query without LIMIT".into()));
        }
        let within = match &text.within {
            Within::Absolute(bound) => Bound::Absolute(*bound),
            Within::Text(bound) => Bound::Relative(bound.clone()),
        };
        Ok(Query {
            name: name.into(),
            born: 0,
            since: None,
            rule: Rule { fold, scale, every },
            allowance,
            columns: parsed.group_by.iter().map(|&label| schema.name(label).into()).collect(),
            groups: if parsed.group_by.is_empty() { vec![Vec::new()] } else { Vec::new() }.into(),
            held_for: held_for.transpose().map_err(blame("for"))?,
            over,
            ranking: parsed.ranking,
            aggregate: parsed.aggregate,
            histogram,
            alarm: text.alarm.as_ref().map(alarm).transpose().map_err(blame("alarm"))?,
            condition: parsed.condition,
            group_by: parsed.group_by,
            source: Source {
                sql: text.sql.clone(),
                within,
                every: text.every.clone(),
                over: text.over.clone(),
                held_for: text.held_for.clone(),
            },
        })
    }

    /// How many cells each group has. Those of group `g` are numbered from `g` times this.
    pub fn cells_per_group(&self) -> usize {
        self.histogram.map_or(1, Histogram::buckets)
    }

    /// One of its groups, by column.
    pub fn group(&self, group: usize) -> impl Iterator<Item = (&String, &String)> {
        self.columns.iter().zip(&self.groups[group])
    }

    /// The most rows that it has in one window.
    pub fn rows(&self) -> usize {
        self.ranking.map_or(usize::MAX, |ranking| ranking.limit).min(self.groups.len())
    }

    /// A row's numbers, from the cells of its group. `None` stands for SQL's NULL.
    pub fn estimate(&self, cells: &[Option<Span>]) -> Option<Estimate> {
        self.aggregate.estimate(self.rule.fold, self.histogram, cells)
    }

    /// Whether each cell is one sensor's latest reading, which depots report as a maximum although the query asks for
    /// something else. A sensor that is being moved can count at several depots, so see [`Query::merge_depots`].
    pub fn poses_as_maximum(&self) -> bool {
        self.rule.fold != self.aggregate.fold()
    }

    /// A cell over `latest`, from each depot's part of it.
    pub fn merge_depots(&self, parts: impl Iterator<Item = Span>) -> Option<Span> {
        if self.poses_as_maximum() {
            return self.aggregate.of_readings(&Vec::from_iter(parts));
        }
        parts.reduce(|a, b| self.rule.fold.merge(a, b))
    }

    /// How a row's value responds to more readings. A percentile can move either way, as a mean can. Elapsed time only grows,
    /// as a count does.
    pub fn row_fold(&self) -> Fold {
        match self.aggregate {
            _ if self.histogram.is_some() => Fold::Mean,
            Aggregate::Elapsed => Fold::Count,
            _ => self.aggregate.fold(),
        }
    }

    /// Whether its `WHERE` can hold for some of a sensor's readings, and not for others.
    pub fn tests_readings(&self) -> bool {
        self.condition.tests_readings()
    }

    /// The length of its windows, if each window has rows of its own.
    pub fn tumbles_every(&self) -> Option<Millis> {
        self.rule.every.filter(|_| self.over.is_none())
    }

    /// The labels that its predicates depend on, in order.
    pub(crate) fn labels(&self) -> Vec<Label> {
        let conditions = self.aggregate.conditions().into_iter().chain([&self.condition]);
        conditions.flat_map(Condition::labels).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// What is left to decide for a sensor with these labels.
    pub(crate) fn predicate<'a>(&self, text: &impl Fn(Label) -> &'a str) -> Predicate {
        self.aggregate.terms(self.rule.fold, &self.condition.residue(text), text)
    }

    /// A sensor's predicate in each cell of its group.
    pub(crate) fn by_cell(&self, predicate: &Predicate) -> Vec<Predicate> {
        let of_cell = |cell| self.histogram.map_or_else(|| predicate.clone(), |it| it.restrict(predicate, cell));
        (0..self.cells_per_group()).map(of_cell).collect()
    }

    pub(crate) fn max_groups(&self) -> usize {
        let is_by = |label| self.group_by.contains(&label);
        let splits_depots = self.group_by.iter().any(|label| matches!(label, Label::Sensor | Label::OfSensor(_)));
        // A ranking shows few of its groups, so it may have one for every sensor.
        if is_by(Label::Sensor) && self.ranking.is_some() || is_by(Label::Depot) && !splits_depots {
            usize::MAX
        } else if is_by(Label::Sensor) || is_by(Label::Depot) {
            crate::MAX_LOCAL_GROUPS
        } else {
            MAX_GROUPS
        }
    }

    /// Whether nothing but the alarm differs.
    pub(crate) fn asks_the_same(&self, other: &Query) -> bool {
        self.source == other.source
    }

    pub fn text(&self) -> QueryText {
        let Source { sql, within, every, over, held_for } = self.source.clone();
        let within = match within {
            Bound::Absolute(bound) => Within::Absolute(bound),
            Bound::Relative(bound) => Within::Text(bound),
        };
        let alarm = self.alarm.map(|Alarm { above, below }| AlarmText { above, below });
        QueryText { sql, within, every, over, held_for, alarm }
    }
}

/// Reads a length of time such as `1h 30m`, from text that anybody may have written.
pub fn parse_duration(text: &str) -> Option<std::time::Duration> {
    // The parser panics when a fraction of a second carries into the greatest number of seconds.
    std::panic::catch_unwind(|| humantime::parse_duration(text)).ok()?.ok()
}

pub(crate) fn duration(text: &str) -> Option<Millis> {
    parse_duration(text).filter(|length| length.subsec_nanos() % 1_000_000 == 0)?.as_millis().try_into().ok()
}

fn window(windowed: bool, every: Option<&str>) -> Result<Option<Millis>, String> {
    match (windowed, every) {
        (false, None) => Ok(None),
        (false, Some(_)) => Err("`latest` takes no `every`; drop it, or select FROM readings".into()),
        (true, None) => Err("`readings` needs `every`; add one, such as every = \"1h\"".into()),
        (true, Some(text)) => match duration(text) {
            Some(every) if every >= SHORTEST_WINDOW && DAY % every == 0 => Ok(Some(every)),
            _ => Err(format!("`every` is {text:?}; use a length from \"10s\" to \"1d\" that divides a day")),
        },
    }
}

fn hold(windowed: bool, text: &str) -> Result<Millis, String> {
    if windowed {
        return Err("`readings` takes no `for`; drop it, or select FROM latest".into());
    }
    let length = duration(text).filter(|&length| length <= LONGEST_FOR);
    length.ok_or_else(|| format!("`for` is {text:?}; use a length of up to \"1d\", such as \"30m\""))
}

fn slide(every: Option<Millis>, text: &str) -> Result<Millis, String> {
    let every = every.ok_or("`latest` takes no `over`; drop it, or select FROM readings with an `every`")?;
    let length =
        duration(text).filter(|length| length % every == 0 && (1..=MAX_SLIDING_WINDOWS).contains(&(length / every)));
    length.ok_or_else(|| format!("`over` is {text:?}; use a multiple of `every`, up to {MAX_SLIDING_WINDOWS} times it"))
}

/// How a query's cells are kept.
struct Cells {
    fold: Fold,
    scale: Scale,
    allowance: Allowance,
    histogram: Option<Histogram>,
}

fn cells(parsed: &Parsed, within: &Within, slides: bool) -> Result<Cells, Flaw> {
    let blame = |key, message: &str| Flaw { key, message: message.into() };
    let is_percentile = matches!(parsed.aggregate, Aggregate::Percentile(_));
    // Over one reading every aggregate is a maximum, which needs no buckets, and no allowance to be shared out.
    let is_one_reading = !parsed.windowed && parsed.group_by.contains(&Label::Sensor);
    let as_maximum = is_one_reading && (parsed.ranking.is_some() || is_percentile);
    let fold = Some(parsed.aggregate.fold()).filter(|fold| fold.is_extreme() || !as_maximum).unwrap_or(Fold::Max);
    let (scale, allowance) =
        allowance(if is_percentile { Fold::Max } else { fold }, within).map_err(|it| blame("within", &it))?;
    if parsed.ranking.is_some() && scale == Scale::Relative {
        return Err(blame("within", "a ranking needs an absolute `within`; use a number, such as 0.5"));
    }
    if is_percentile {
        let &Within::Absolute(bound @ f64::MIN_POSITIVE..) = within else {
            return Err(blame("within", "a percentile needs an absolute `within` above zero; use one such as 0.5"));
        };
        let (least, greatest) = parsed.condition.values().into_inner();
        let values = if least <= greatest { least..=greatest } else { 0..=0 };
        let is_open = least == -MAX_VALUE || greatest == MAX_VALUE;
        // The slack is for a product such as 1,000 × 0.057, which falls just short in floating point.
        if (values.end() - values.start()) as f64 / 1000.0 > MAX_BOUNDS_IN_RANGE * bound * (1.0 + 1e-12) {
            let problem = if is_open { "has no range of values" } else { "has too wide a range of values" };
            let fix = format!(
                "put `value BETWEEN a AND b` in its WHERE, spanning at most {MAX_BOUNDS_IN_RANGE} times `within`"
            );
            return Err(blame("sql", &format!("this percentile {problem}; {fix}")));
        }
        if !as_maximum {
            return Ok(Cells { fold, scale, allowance: 0, histogram: Some(Histogram::new(values, allowance)) });
        }
    }
    // A sliding row merges every window that any depot still has open. Only an absolute bound on a maximum or minimum
    // survives that, however many there are.
    let is_exact = slides && !(fold.is_extreme() && scale == Scale::Flat);
    Ok(Cells { fold, scale, allowance: if is_exact { 0 } else { allowance }, histogram: None })
}

fn allowance(fold: Fold, within: &Within) -> Result<(Scale, Allowance), String> {
    let (scale, bound, units, widest) = match (within, fold) {
        (Within::Absolute(bound), Fold::Count) => (Scale::Flat, Some(*bound), 1.0, WIDEST),
        (Within::Absolute(bound), Fold::Mean) => (Scale::PerReading, Some(*bound), 1e3, WIDEST),
        (Within::Absolute(bound), _) => (Scale::Flat, Some(*bound), 1e3, WIDEST),
        (Within::Text(text), _) => {
            let percent = text.trim().strip_suffix('%').and_then(|number| number.trim().parse().ok());
            (Scale::Relative, percent, 1e4, 1e6)
        }
    };
    let Some(bound) = bound.filter(|bound: &f64| bound.is_finite() && *bound >= 0.0) else {
        return Err(
            "`within` is not a bound; use a number that is zero or more, or a percentage such as \"0.5%\"".into()
        );
    };
    // Rounding down the product would turn 1.001 into 1,000 thousandths. Round to nearest, and check by dividing.
    let nearest = (bound * units).round().min(widest);
    Ok((scale, 2 * (nearest as Allowance - Allowance::from(nearest / units > bound))))
}

fn alarm(&AlarmText { above, below }: &AlarmText) -> Result<Alarm, String> {
    if above.or(below).is_none() || above.iter().chain(&below).any(|limit| !limit.is_finite()) {
        return Err("`alarm` needs a number for `above` or `below`; write, say, alarm = { above = 0 }".into());
    }
    Ok(Alarm { above, below })
}
