//! A standing query: as its author wrote it, and as the catalog keeps it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::condition::{Condition, Label};
use crate::sql::{self, Schema};
use crate::{Allowance, Fold, Millis, Problems, Rule, Scale, Time, Version};

const DAY: Millis = 86_400_000;
/// Depots keep this much of each sensor's readings, so that a `for` can be added at any time.
pub const LONGEST_FOR: Millis = DAY;
const SHORTEST_WINDOW: Millis = 10_000;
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
    pub rule: Rule,
    /// The whole bound as a width in `rule.scale`. Always even: twice the bound, rounded down to the span's units.
    pub allowance: Allowance,
    /// The `GROUP BY` columns.
    pub columns: Vec<String>,
    /// Every group that a sensor can, or once could, contribute to. Without `GROUP BY`, always the one empty group.
    pub groups: Vec<Vec<String>>,
    /// Its `for`.
    pub held_for: Option<Millis>,
    pub alarm: Option<Alarm>,
    pub(crate) condition: Condition,
    pub(crate) group_by: Vec<Label>,
    source: Source,
}

/// The author's own words, for giving back.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Source {
    sql: String,
    within: Bound,
    every: Option<String>,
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
        let (scale, allowance) = allowance(parsed.fold, &text.within).map_err(blame("within"))?;
        let within = match &text.within {
            Within::Absolute(bound) => Bound::Absolute(*bound),
            Within::Text(bound) => Bound::Relative(bound.clone()),
        };
        Ok(Query {
            name: name.into(),
            born: 0,
            since: None,
            rule: Rule { fold: parsed.fold, scale, every },
            allowance,
            columns: parsed.group_by.iter().map(|&label| schema.name(label).into()).collect(),
            groups: if parsed.group_by.is_empty() { vec![Vec::new()] } else { Vec::new() },
            held_for: held_for.transpose().map_err(blame("for"))?,
            alarm: text.alarm.as_ref().map(alarm).transpose().map_err(blame("alarm"))?,
            condition: parsed.condition,
            group_by: parsed.group_by,
            source: Source {
                sql: text.sql.clone(),
                within,
                every: text.every.clone(),
                held_for: text.held_for.clone(),
            },
        })
    }

    /// Whether nothing but the alarm differs.
    pub(crate) fn asks_the_same(&self, other: &Query) -> bool {
        self.source == other.source
    }

    pub fn text(&self) -> QueryText {
        let Source { sql, within, every, held_for } = self.source.clone();
        let within = match within {
            Bound::Absolute(bound) => Within::Absolute(bound),
            Bound::Relative(bound) => Within::Text(bound),
        };
        let alarm = self.alarm.map(|Alarm { above, below }| AlarmText { above, below });
        QueryText { sql, within, every, held_for, alarm }
    }
}

fn duration(text: &str) -> Option<Millis> {
    humantime::parse_duration(text)
        .ok()
        .filter(|length| length.subsec_nanos() % 1_000_000 == 0)?
        .as_millis()
        .try_into()
        .ok()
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
