//! Percentiles, from exact counts in buckets of equal width.
//!
//! Each bucket is an ordinary count, so it merges, moves between hubs and takes late readings as any count does. With exact
//! counts the root knows which bucket holds the value of a given rank, and a bucket is twice the bound wide. Approximate
//! counts would not do: one sensor too few can move a percentile from the chillers to the freezers.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::predicate::{Number, Term};
use crate::{Allowance, Estimate, Predicate, Span};

/// Values are in thousandths.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Histogram {
    least: i64,
    greatest: i64,
    /// Twice the bound. If it is zero, each value has a bucket of its own.
    width: i64,
}

impl Histogram {
    pub fn new(values: RangeInclusive<i64>, allowance: Allowance) -> Histogram {
        let (least, greatest) = values.into_inner();
        Histogram { least, greatest, width: allowance as i64 }
    }

    pub fn buckets(self) -> usize {
        let span = (self.greatest - self.least).cast_unsigned();
        (if self.width == 0 { span + 1 } else { span.div_ceil(self.width.cast_unsigned()).max(1) }) as usize
    }

    /// A bucket's least value. The last bucket also takes the greatest value, which would be the next one's least.
    fn start(self, bucket: usize) -> i64 {
        self.least + bucket as i64 * self.width.max(1)
    }

    /// `filter`, with the readings of other buckets contributing nothing. They still satisfy it, so every bucket has the
    /// same sensors, and a `for` is not broken by a move from one bucket to the next.
    pub fn restrict(self, filter: &Predicate, bucket: usize) -> Predicate {
        let end = if bucket + 1 == self.buckets() { i64::MAX } else { self.start(bucket + 1) };
        let inside = Predicate::range(Number::Value, self.start(bucket), end);
        filter.giving(Term::Null, &Predicate::constant(true)).giving(Term::Value, &inside)
    }

    /// The bucket of the sorted value at index floor(`fraction` × (n − 1)), which is worked out as SQLite does.
    pub fn percentile(self, fraction: f64, counts: &[Option<Span>]) -> Option<Estimate> {
        let counts = || counts.iter().map(|count| count.map_or(0, |count| count.low.max(0)));
        let last = Some(counts().sum::<i128>() - 1).filter(|&last| last >= 0)?;
        let mut index = ((fraction * last as f64) as i128).min(last);
        let bucket = counts().position(|count| {
            index -= count;
            index < 0
        })?;
        let (low, high) = (self.start(bucket), (self.start(bucket) + self.width).min(self.greatest));
        let [low, value, high] = [low, low.midpoint(high), high].map(|it| it as f64 / 1000.0);
        Some(Estimate { low, value, high })
    }
}
