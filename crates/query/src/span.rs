//! Intervals that contain a true value, and the arithmetic that keeps them true.

use serde::{Deserialize, Serialize};

/// An interval that contains the true value of a partial aggregate: a count, or thousandths.
///
/// What a reading contributes is within 2^50 and nobody logs 2^50 of them, so honest sums stay within [`Span::LIMIT`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[repr(Rust, packed(8))] // Aligning to 16 bytes would pad every row that holds one by a third.
pub struct Span {
    pub low: i128,
    pub high: i128,
    /// For a mean, exactly how many readings the sum is over. For an extreme that [is superseded](Span::is_superseded), how far the
    /// term that makes it so is above the floor. Otherwise zero.
    pub count: i64,
}

impl Span {
    pub const ZERO: Span = Span::exact(0);
    pub const LIMIT: i128 = 1 << 100;
    /// Below all that a reading can contribute.
    const FLOOR: i128 = -2 * crate::MAX_TERM as i128;

    /// All that is known of a maximum is that it is no greater than `ceiling`.
    pub const fn at_most(ceiling: i128) -> Span {
        Span { low: Span::FLOOR, high: ceiling, count: 0 }
    }

    pub fn is_ceiling(self) -> bool {
        self == Span::at_most(self.high)
    }

    pub const fn exact(value: i128) -> Span {
        Span { low: value, high: value, count: 0 }
    }

    /// A window's maximum whose greatest term no longer holds, since a late reading has given that reading another `previous`.
    pub const fn superseded(term: i128) -> Span {
        Span { low: term, high: term, count: (term - Span::FLOOR) as i64 }
    }

    /// Of an extreme: whether its `low` may rest on such a term, so that the truth may be anywhere below `high`, or null.
    pub fn is_superseded(self) -> bool {
        self.count > 0 && Span::FLOOR + i128::from(self.count) >= self.low
    }

    pub fn width(self) -> i128 {
        self.high - self.low
    }

    pub fn middle(self) -> i128 {
        self.low + self.width() / 2
    }

    pub fn contains(self, other: Span) -> bool {
        self.low <= other.low && other.high <= self.high && self.count == other.count
    }

    pub fn plus(self, other: Span) -> Span {
        Span { low: self.low + other.low, high: self.high + other.high, count: self.count.wrapping_add(other.count) }
    }

    /// Undoes [`Span::plus`]. This is interval subtraction only if `other` is exact.
    pub fn minus(self, other: Span) -> Span {
        Span { low: self.low - other.low, high: self.high - other.high, count: self.count.wrapping_sub(other.count) }
    }
}

/// How readings fold into a value. A minimum is kept as the maximum of negated values, and a mean as a sum with an
/// exact count, so there are only two ways to merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Fold {
    Count,
    Sum,
    Mean,
    Max,
    Min,
}

impl Fold {
    pub fn is_extreme(self) -> bool {
        matches!(self, Fold::Max | Fold::Min)
    }

    /// What one reading of `value` thousandths contributes.
    pub fn of(self, value: i64) -> Span {
        match self {
            Fold::Count => Span::exact(1),
            Fold::Sum | Fold::Max => Span::exact(value.into()),
            Fold::Mean => Span { count: 1, ..Span::exact(value.into()) },
            Fold::Min => Span::exact(-i128::from(value)),
        }
    }

    /// The aggregate over two disjoint sets of readings.
    pub fn merge(self, a: Span, b: Span) -> Span {
        if !self.is_extreme() {
            return a.plus(b);
        }
        let both = Span { low: a.low.max(b.low), high: a.high.max(b.high), count: a.count.max(b.count) };
        if both.is_superseded() { both } else { Span { count: 0, ..both } }
    }
}

/// The unit in which a query's allowance, and every slice of it, is counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Scale {
    /// Width, in the span's own units.
    Flat,
    /// Width per reading in the span: an absolute bound on a mean.
    PerReading,
    /// Width in millionths of the span's least magnitude: a relative bound.
    Relative,
}

/// An amount of allowance, in some [`Scale`]. It is a whole width, so a bound of ±2 is an allowance of 4.
pub type Allowance = u64;

impl Scale {
    /// How wide `allowance` lets `span` be.
    pub fn room(self, allowance: Allowance, span: Span) -> i128 {
        let allowance = i128::from(allowance);
        match self {
            Scale::Flat => allowance,
            Scale::PerReading => allowance.saturating_mul(span.count.max(0).into()),
            // Even, so that the middle is within half of it from both ends.
            Scale::Relative => allowance.saturating_mul(span.low.max(-span.high).max(0)) / 2_000_000 * 2,
        }
    }
}
