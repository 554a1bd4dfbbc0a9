//! A query's `within`, and what it makes of each part's cells.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::aggregate::Aggregate;
use crate::condition::Label;
use crate::figure::Tolerance;
use crate::histogram::Histogram;
use crate::query::Flaw;
use crate::sql::{Parsed, Part};
use crate::{Allowance, Fold, MAX_VALUE, Scale};

/// A percentile's range of values is at most this many times its bound, which makes about half as many buckets.
const MAX_BOUNDS_IN_RANGE: f64 = 1_000.0;
/// A wider absolute bound is kept as this many of the span's units, so that allowances can be added without overflow.
const WIDEST: f64 = 1e12;
/// For a count of which it matters only whether it is zero. Any relative bound shows that.
const ZERO_OR_NOT: Tolerance = Tolerance::Percent(50.0);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(untagged, expecting = "`within` must be a number, or a percentage such as \"0.5%\"")]
pub enum Within {
    Absolute(f64),
    /// Such as `"0.5%"`.
    Text(String),
    /// One of those for each aggregate, by its alias.
    #[schema(no_recursion)]
    Each(BTreeMap<String, Within>),
}

/// Exact.
impl Default for Within {
    fn default() -> Within {
        Within::Absolute(0.0)
    }
}

/// As on a command line: `0.5`, `2%`, or `least=0.1,total=2%`.
impl std::fmt::Display for Within {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Within::Absolute(bound) => bound.fmt(formatter),
            Within::Text(bound) => bound.fmt(formatter),
            Within::Each(all) => {
                Vec::from_iter(all.iter().map(|(alias, it)| format!("{alias}={it}"))).join(",").fmt(formatter)
            }
        }
    }
}

/// Reads the same.
impl From<&str> for Within {
    fn from(text: &str) -> Within {
        let each = text.split(',').map(|it| it.split_once('=').map(|(alias, it)| (alias.trim().into(), it.into())));
        let single = || text.trim().parse().map_or(Within::Text(text.into()), Within::Absolute);
        each.collect::<Option<_>>().map_or_else(single, Within::Each)
    }
}

/// [`Within`] in a form that any serde format can hold.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Bound {
    Absolute(f64),
    Relative(String),
    Each(BTreeMap<String, Bound>),
}

impl From<Within> for Bound {
    fn from(within: Within) -> Bound {
        match within {
            Within::Absolute(bound) => Bound::Absolute(bound),
            Within::Text(bound) => Bound::Relative(bound),
            Within::Each(all) => Bound::Each(all.into_iter().map(|(alias, it)| (alias, it.into())).collect()),
        }
    }
}

impl From<Bound> for Within {
    fn from(bound: Bound) -> Within {
        match bound {
            Bound::Absolute(bound) => Within::Absolute(bound),
            Bound::Relative(bound) => Within::Text(bound),
            Bound::Each(all) => Within::Each(all.into_iter().map(|(alias, it)| (alias, it.into())).collect()),
        }
    }
}

impl Within {
    /// For each of these aliases.
    pub(crate) fn tolerances(&self, aliases: &[&str]) -> Result<Vec<Tolerance>, String> {
        let Within::Each(all) = self else { return Ok(vec![self.tolerance()?; aliases.len()]) };
        let wrong = || format!("`within` must have one bound for each of {}, and no other", aliases.join(", "));
        let of_alias = |alias: &&str| {
            let found = all.iter().find(|(name, _)| name.eq_ignore_ascii_case(alias));
            found.filter(|_| all.len() == aliases.len()).ok_or_else(wrong)?.1.tolerance()
        };
        aliases.iter().map(of_alias).collect()
    }

    fn tolerance(&self) -> Result<Tolerance, String> {
        let is_bound = |bound: &f64| bound.is_finite() && *bound >= 0.0;
        let tolerance = match self {
            Within::Absolute(bound) => Some(*bound).filter(is_bound).map(Tolerance::Absolute),
            Within::Text(text) => {
                let percent = text.trim().strip_suffix('%').and_then(|number| number.trim().parse().ok());
                percent.filter(is_bound).map(Tolerance::Percent)
            }
            Within::Each(_) => None,
        };
        let wrong = "`within` is not a bound; use a number that is zero or more, or a percentage such as \"0.5%\"";
        tolerance.ok_or_else(|| wrong.into())
    }
}

/// How one part's cells are kept.
pub(crate) struct Cells {
    pub fold: Fold,
    pub scale: Scale,
    pub allowance: Allowance,
    pub histogram: Option<Histogram>,
}

/// By part.
pub(crate) fn cells(parsed: &Parsed, within: &Within, slides: bool) -> Result<Vec<Cells>, Flaw> {
    let aliases = Vec::from_iter(parsed.figures.iter().map(|(alias, _)| alias.as_str()));
    let wholes = within.tolerances(&aliases).map_err(|message| Flaw { key: "within", message })?;
    if parsed.limit.is_some() && wholes.iter().any(|it| matches!(it, Tolerance::Percent(_))) {
        return Err(blame("within", "a ranking needs an absolute `within`; use a number, such as 0.5"));
    }
    let mut shares = vec![None; parsed.parts.len()];
    parsed.figures.iter().zip(wholes).for_each(|((_, figure), whole)| figure.share_out(whole, &mut shares));
    let of_part = |(Part { aggregate, distinct }, share): (&Part, Option<Tolerance>)| {
        cells_of(parsed, aggregate, share.filter(|_| distinct.is_none()).unwrap_or(ZERO_OR_NOT), slides)
    };
    parsed.parts.iter().zip(shares).map(of_part).collect()
}

fn blame(key: &'static str, message: &str) -> Flaw {
    Flaw { key, message: message.into() }
}

fn cells_of(parsed: &Parsed, aggregate: &Aggregate, tolerance: Tolerance, slides: bool) -> Result<Cells, Flaw> {
    let is_percentile = matches!(aggregate, Aggregate::Percentile(_));
    // Over one reading every aggregate is a maximum, which needs no buckets, and no allowance to be shared out.
    let is_one_reading = !parsed.windowed && parsed.group_by.contains(&Label::Sensor);
    let as_maximum = is_one_reading && (parsed.limit.is_some() && parsed.is_plain() || is_percentile);
    let fold = Some(aggregate.fold()).filter(|fold| fold.is_extreme() || !as_maximum).unwrap_or(Fold::Max);
    let (scale, allowance) = allowance(if is_percentile { Fold::Max } else { fold }, tolerance);
    if is_percentile {
        let Tolerance::Absolute(bound @ f64::MIN_POSITIVE..) = tolerance else {
            let fix = if parsed.is_plain() { "" } else { ", and do not multiply or divide it by another aggregate" };
            let problem = "a percentile needs an absolute `within` above zero";
            return Err(blame("within", &format!("{problem}; use one such as 0.5{fix}")));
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

fn allowance(fold: Fold, tolerance: Tolerance) -> (Scale, Allowance) {
    let (scale, bound, units, widest) = match (tolerance, fold) {
        (Tolerance::Absolute(bound), Fold::Count) => (Scale::Flat, bound, 1.0, WIDEST),
        (Tolerance::Absolute(bound), Fold::Mean) => (Scale::PerReading, bound, 1e3, WIDEST),
        (Tolerance::Absolute(bound), _) => (Scale::Flat, bound, 1e3, WIDEST),
        (Tolerance::Percent(bound), _) => (Scale::Relative, bound, 1e4, 1e6),
    };
    // Rounding down the product would turn 1.001 into 1,000 thousandths. Round to nearest, and check by dividing.
    let nearest = (bound * units).round().min(widest);
    (scale, 2 * (nearest as Allowance - Allowance::from(nearest / units > bound)))
}
