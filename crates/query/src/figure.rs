//! What a query selects, in terms of its *parts*: the plain aggregates that are tracked for it.

use serde::{Deserialize, Serialize};

use crate::formula::Operator;
use crate::{Estimate, Span, kinetic};

/// Each number is the place of a part.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Figure {
    Part(usize),
    /// `mkt`, whose bands are this part and those after it.
    Kinetic(usize),
    Constant(f64),
    Abs(Box<Figure>),
    Arithmetic(Operator, Box<Figure>, Box<Figure>),
}

/// What is known of one part of one row.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Known {
    /// `None` stands for SQL's NULL.
    pub estimate: Option<Estimate>,
    /// Of its first cell.
    pub span: Option<Span>,
}

/// How far a number may be from the truth.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Tolerance {
    Absolute(f64),
    Percent(f64),
}

impl Tolerance {
    pub const EXACT: Tolerance = Tolerance::Absolute(0.0);

    /// One that satisfies both.
    fn and(self, other: Tolerance) -> Tolerance {
        match (self, other) {
            (Tolerance::Absolute(a), Tolerance::Absolute(b)) => Tolerance::Absolute(a.min(b)),
            (Tolerance::Percent(a), Tolerance::Percent(b)) => Tolerance::Percent(a.min(b)),
            _ => Tolerance::EXACT,
        }
    }

    /// That of a number which is then multiplied by `factor`.
    fn before_scaling(self, factor: f64) -> Tolerance {
        match self {
            Tolerance::Absolute(bound) if factor.is_normal() => Tolerance::Absolute(bound / factor.abs()),
            other => other,
        }
    }

    /// The same as a number that holds whatever the truth is.
    fn absolute(self) -> f64 {
        if let Tolerance::Absolute(bound) = self { bound } else { 0.0 }
    }
}

impl Figure {
    /// Narrows each part's tolerance so that this is within `whole`. The parts of a product or a ratio have to be exact, since any
    /// error in them could be magnified without limit.
    pub fn share_out(&self, whole: Tolerance, parts: &mut [Option<Tolerance>]) {
        match self {
            Figure::Part(place) => parts[*place] = Some(parts[*place].map_or(whole, |other| other.and(whole))),
            Figure::Kinetic(first) => (0..kinetic::BANDS).zip(*first..).for_each(|(band, place)| {
                let own = Tolerance::Percent(100.0 * kinetic::tolerance(band, whole.absolute()));
                Figure::Part(place).share_out(own, parts);
            }),
            Figure::Constant(_) => {}
            Figure::Abs(inner) => inner.share_out(whole, parts),
            Figure::Arithmetic(operator, left, right) => {
                let each = match (operator, &**left, &**right) {
                    (Operator::Multiply, Figure::Constant(by), _) | (Operator::Multiply, _, Figure::Constant(by)) => {
                        whole.before_scaling(*by)
                    }
                    (Operator::Divide, _, Figure::Constant(by)) => whole.before_scaling(1.0 / by),
                    (Operator::Multiply | Operator::Divide, ..) => Tolerance::EXACT,
                    (_, Figure::Constant(_), _) | (_, _, Figure::Constant(_)) => Tolerance::Absolute(whole.absolute()),
                    _ => Tolerance::Absolute(whole.absolute() / 2.0),
                };
                [left, right].into_iter().for_each(|side| side.share_out(each, parts));
            }
        }
    }

    pub fn reads(&self, part: usize) -> bool {
        match self {
            Figure::Part(place) => *place == part,
            Figure::Kinetic(first) => (*first..first + usize::from(kinetic::BANDS)).contains(&part),
            Figure::Constant(_) => false,
            Figure::Abs(inner) => inner.reads(part),
            Figure::Arithmetic(_, left, right) => left.reads(part) || right.reads(part),
        }
    }

    /// `None` stands for SQL's NULL.
    pub fn estimate(&self, parts: &[Known]) -> Option<Estimate> {
        match self {
            Figure::Part(place) => parts[*place].estimate,
            Figure::Kinetic(first) => kinetic::temperature(parts[*first..].iter().map(|part| part.span)),
            Figure::Constant(number) => Some(Estimate::exact(*number)),
            Figure::Abs(inner) => inner.estimate(parts).map(|Estimate { low, value, high }| Estimate {
                low: low.max(-high).max(0.0),
                value: value.abs(),
                high: high.max(-low),
            }),
            Figure::Arithmetic(operator, left, right) => {
                let (left, right) = (left.estimate(parts)?, right.estimate(parts)?);
                let apply = |left, right| without_dust(operator.apply(left, right));
                let value = Some(apply(left.value, right.value)).filter(|value| value.is_finite())?;
                let corners = [left.low, left.high].map(|left| [right.low, right.high].map(|right| apply(left, right)));
                let corners = || corners.into_iter().flatten();
                let may_divide_by_zero = *operator == Operator::Divide && (right.low..=right.high).contains(&0.0);
                Some(match may_divide_by_zero || corners().any(f64::is_nan) {
                    true => Estimate { low: f64::NEG_INFINITY, value, high: f64::INFINITY },
                    false => {
                        Estimate { low: corners().fold(value, f64::min), value, high: corners().fold(value, f64::max) }
                    }
                })
            }
        }
    }
}

/// Makes 4.4 − 4.1 come to 0.3, and not 0.3000000000000007.
fn without_dust(number: f64) -> f64 {
    let nearest = (number * 1000.0).round() / 1000.0 + 0.0;
    if (nearest - number).abs() <= 1e-9 * number.abs().min(1.0) { nearest } else { number }
}
