//! What a row comes to as its readings dwindle to none.
//!
//! If that is past an alarm's limit, missing readings may be the whole cause of a breach. So it is with a count that is below its
//! limit, and as much with `count(*) / 60`, or with `20 - count(DISTINCT sensor)` above one. It is not so with a mean.

use std::cmp::Ordering;

use crate::aggregate::Aggregate;
use crate::figure::Figure;
use crate::formula::Operator;
use crate::{Catalog, Fold, QueryId};

/// A number that goes as `factor` times the `power` of something which falls to zero with the readings.
#[derive(Clone, Copy)]
struct Trend {
    power: i32,
    /// `None` if that depends on the readings.
    factor: Option<f64>,
}

impl Catalog {
    /// What a query's first aggregate tends to. `None` if that depends on the readings that are left.
    pub fn value_without_readings(&self, id: QueryId) -> Option<f64> {
        let figure = self.queries[&id].compound.as_ref().map_or(&Figure::Part(0), |it| &it.figures[0].1);
        let Trend { power, factor } = self.trend(id, figure);
        match power.cmp(&0) {
            Ordering::Greater => Some(0.0),
            Ordering::Equal => factor,
            Ordering::Less => Some(f64::INFINITY),
        }
    }

    fn trend(&self, first: QueryId, figure: &Figure) -> Trend {
        let unknown = |power| Trend { power, factor: None };
        match figure {
            Figure::Part(place) => match &self.queries[&(first + *place as QueryId)] {
                // A sensor's readings dwindle long before the sensor drops out.
                part if part.counts_distinct => unknown(1),
                part if matches!(part.aggregate, Aggregate::Percentile(_)) => unknown(0),
                part if matches!(part.aggregate.fold(), Fold::Count | Fold::Sum) => unknown(2),
                _ => unknown(0),
            },
            Figure::Kinetic(_) => unknown(0),
            Figure::Constant(number) => Trend { power: 0, factor: Some(*number) },
            Figure::Abs(inner) => {
                let Trend { power, factor } = self.trend(first, inner);
                Trend { power, factor: factor.map(f64::abs) }
            }
            Figure::Arithmetic(operator, left, right) => {
                combine(*operator, self.trend(first, left), self.trend(first, right))
            }
        }
    }
}

fn combine(operator: Operator, left: Trend, right: Trend) -> Trend {
    let factors = left.factor.zip(right.factor);
    match operator {
        Operator::Multiply => Trend { power: left.power + right.power, factor: factors.map(|(a, b)| a * b) },
        Operator::Divide => Trend { power: left.power - right.power, factor: factors.map(|(a, b)| a / b) },
        Operator::Subtract => combine(Operator::Add, left, Trend { factor: right.factor.map(|it| -it), ..right }),
        Operator::Add => match left.power.cmp(&right.power) {
            Ordering::Less => left,
            Ordering::Equal => Trend { factor: factors.map(|(a, b)| a + b), ..left },
            Ordering::Greater => right,
        },
    }
}
