//! A standing query: as its author wrote it, and as the catalog keeps it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::aggregate::Aggregate;
use crate::bounds::{Bound, Cells, cells};
use crate::compound::Compound;
use crate::condition::{Condition, Label};
use crate::histogram::Histogram;
use crate::sql::{self, Parsed, Part, Schema};
use crate::{
    Allowance, Estimate, Every, MAX_GROUPS, Millis, Predicate, Problems, Ranking, Rule, Span, Time, Version, When,
    Within, Zone,
};

const DAY: Millis = 86_400_000;
/// Depots keep this much of each sensor's readings, so that a `for` can be added at any time.
pub const LONGEST_FOR: Millis = DAY;
/// The most windows that a sliding row may cover.
pub const MAX_SLIDING_WINDOWS: Millis = 1_000;
/// And the longest time.
pub const LONGEST_OVER: Millis = MAX_SLIDING_WINDOWS * DAY;

/// A standing query as its author wrote it, in `queries.toml` or the API. Fit for self-describing formats only.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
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
    /// Of its windows, `local_hour` and `local_weekday`, such as `"Europe/London"`. By default, UTC.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// For a windowed query that is added while the network runs: a time in the first window that it is to cover.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from: Option<When>,
    /// What that name meant to the root that was given the query. If it is here, the name is not looked up again.
    #[serde(skip)]
    pub zone_rules: Option<Zone>,
}

impl QueryText {
    /// The time that its `from` stands for.
    pub fn start(&self) -> Result<Option<Time>, String> {
        match &self.from {
            Some(_) if self.every.is_none() => Err("`latest` takes no `from`; drop it, or select FROM readings".into()),
            from => from.as_ref().map(|from| from.time(self.zone()?)).transpose(),
        }
    }

    pub fn zone(&self) -> Result<Zone, String> {
        self.zone_rules.map(Ok).or_else(|| self.zone.as_deref().map(Zone::named)).unwrap_or(Ok(Zone::UTC))
    }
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

/// A plain query, or one part of a [compound](crate::RowShape) one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Query {
    pub name: String,
    pub born: Version,
    /// The first window, for a windowed query that was added later.
    pub since: Option<Time>,
    /// As in a [`crate::Recipe`].
    pub live_from: Option<Time>,
    pub(crate) added_at: Option<Time>,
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
    /// How many parts come before it. The first stands for the whole, and only that has an alarm.
    #[serde(default)]
    pub part: u32,
    pub(crate) compound: Option<Compound>,
    /// It is also grouped by a last column, whose different texts are what its rows count.
    #[serde(default)]
    pub counts_distinct: bool,
}

/// The author's own words, for giving back.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Source {
    sql: String,
    within: Bound,
    every: Option<String>,
    over: Option<String>,
    held_for: Option<String>,
    zone: Option<String>,
    from: Option<String>,
}

impl Source {
    fn of(text: &QueryText) -> Source {
        let QueryText { sql, within, every, over, held_for, zone, from, alarm: _, zone_rules: _ } = text.clone();
        Source { sql, within: within.into(), every, over, held_for, zone, from: from.map(|it| it.to_string()) }
    }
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
    /// The parts of a founding query, with their groups still to be found.
    pub(crate) fn compile(name: &str, text: &QueryText, schema: &Schema) -> Result<Vec<Query>, Flaw> {
        let blame = |key| move |message| Flaw { key, message };
        crate::fleet::check_name("query", name).map_err(blame("name"))?;
        let zone = text.zone().map_err(blame("zone"))?;
        let parsed = sql::parse(&text.sql, schema, zone).map_err(blame("sql"))?;
        let (ranking, ranked_by) = check_aliases(&parsed).and(parsed.ranking()).map_err(blame("sql"))?.unzip();
        let every = window(parsed.windowed, text.every.as_deref(), zone).map_err(blame("every"))?;
        let held_for = text.held_for.as_deref().map(|text| hold(parsed.windowed, text));
        let held_for = held_for.transpose().map_err(blame("for"))?;
        let over = text.over.as_deref().map(|text| slide(every, text)).transpose().map_err(blame("over"))?;
        text.start().map_err(blame("from"))?;
        let cells = cells(&parsed, &text.within, over.is_some())?;
        if ranking.is_some() && text.alarm.is_some() {
            return Err(blame("alarm")("a ranking takes no `alarm`; set it on a query without LIMIT".into()));
        }
        let mut alarm = text.alarm.as_ref().map(alarm).transpose().map_err(blame("alarm"))?;
        let mut compound = (!parsed.is_plain()).then(|| Compound {
            parts: parsed.parts.len() as u32,
            figures: parsed.figures.clone(),
            ranked_by: ranked_by.unwrap_or(0),
        });
        let parts =
            parsed.parts.into_iter().zip(cells).zip(0..).map(|((Part { aggregate, distinct }, cells), part)| {
                let Cells { fold, scale, allowance, histogram } = cells;
                let is_distinct = distinct.is_some() && parsed.condition.reads_previous();
                let aggregate = if is_distinct { Aggregate::Distinct } else { aggregate };
                let group_by = Vec::from_iter(parsed.group_by.iter().copied().chain(distinct));
                Query {
                    name: name.into(),
                    born: 0,
                    since: None,
                    live_from: None,
                    added_at: None,
                    rule: Rule { fold, scale, every },
                    allowance,
                    columns: group_by.iter().map(|&label| schema.name(label).into()).collect(),
                    groups: if group_by.is_empty() { vec![Vec::new()] } else { Vec::new() }.into(),
                    held_for,
                    over,
                    ranking,
                    aggregate,
                    histogram,
                    alarm: alarm.take(),
                    condition: parsed.condition.clone(),
                    group_by,
                    source: Source::of(text),
                    part,
                    compound: compound.take(),
                    counts_distinct: distinct.is_some(),
                }
            });
        Ok(parts.collect())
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

    /// Its windows, if each window has rows of its own.
    pub fn tumbles_every(&self) -> Option<Every> {
        self.rule.every.filter(|_| self.over.is_none())
    }

    /// The labels that its predicates depend on, in order.
    pub(crate) fn labels(&self) -> Vec<Label> {
        let inner = self.aggregate.conditions();
        let conditions = inner.iter().chain([&self.condition]);
        conditions.flat_map(Condition::labels).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// The labels whose change takes a sensor to another of its rows, where its reading's `previous` would come from the last.
    pub(crate) fn parts_stays_by(&self) -> Vec<Label> {
        let inner = self.aggregate.conditions();
        let reads_previous = self.aggregate == Aggregate::Elapsed
            || inner.iter().chain([&self.condition]).any(Condition::reads_previous);
        let own = &self.group_by[..self.group_by.len() - usize::from(self.aggregate == Aggregate::Distinct)];
        own.iter()
            .copied()
            .filter(|label| reads_previous && matches!(label, Label::OfSensor(_) | Label::OfDepot(_)))
            .collect()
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
        if is_by(Label::Sensor) && self.ranking.is_some() && self.rule.fold.is_extreme()
            || is_by(Label::Depot) && !splits_depots
        {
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
        let Source { sql, within, every, over, held_for, zone, from } = self.source.clone();
        let alarm = self.alarm.map(|Alarm { above, below }| AlarmText { above, below });
        QueryText {
            sql,
            within: within.into(),
            every,
            over,
            held_for,
            alarm,
            zone,
            from: from.map(When::from),
            zone_rules: None,
        }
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

fn check_aliases(Parsed { figures, unnamed, .. }: &Parsed) -> Result<(), String> {
    let different = BTreeSet::from_iter(figures.iter().map(|(alias, _)| alias.to_ascii_lowercase()));
    match unnamed {
        Some(text) if figures.len() > 1 => {
            Err(format!("each of several aggregates needs an alias, and `{text}` has none; write {text} AS name"))
        }
        _ if different.len() < figures.len() => Err("two aggregates have the same alias; rename one".into()),
        _ => Ok(()),
    }
}

fn window(windowed: bool, every: Option<&str>, zone: Zone) -> Result<Option<Every>, String> {
    match (windowed, every) {
        (false, None) => Ok(None),
        (false, Some(_)) => Err("`latest` takes no `every`; drop it, or select FROM readings".into()),
        (true, None) => Err("`readings` needs `every`; add one, such as every = \"1h\"".into()),
        (true, Some(text)) => Every::parse(text, zone).map(Some),
    }
}

fn hold(windowed: bool, text: &str) -> Result<Millis, String> {
    if windowed {
        return Err("`readings` takes no `for`; drop it, or select FROM latest".into());
    }
    let length = duration(text).filter(|&length| length <= LONGEST_FOR);
    length.ok_or_else(|| format!("`for` is {text:?}; use a length of up to \"1d\", such as \"30m\""))
}

fn slide(every: Option<Every>, text: &str) -> Result<Millis, String> {
    let every = every.ok_or("`latest` takes no `over`; drop it, or select FROM readings with an `every`")?;
    if every.is_monthly() {
        return Err("months differ in length, so they do not slide; use every = \"1d\" and over = \"30d\"".into());
    }
    let (every, most) = (every.length(), MAX_SLIDING_WINDOWS.min(LONGEST_OVER / every.length()));
    let length = duration(text).filter(|length| length % every == 0 && (1..=most).contains(&(length / every)));
    length.ok_or_else(|| format!("`over` is {text:?}; use a multiple of `every`, up to {most} times it"))
}

fn alarm(&AlarmText { above, below }: &AlarmText) -> Result<Alarm, String> {
    if above.or(below).is_none() || above.iter().chain(&below).any(|limit| !limit.is_finite()) {
        return Err("`alarm` needs a number for `above` or `below`; write, say, alarm = { above = 0 }".into());
    }
    Ok(Alarm { above, below })
}
