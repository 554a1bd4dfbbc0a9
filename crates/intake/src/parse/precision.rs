//! The unit of a timestamp.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tiertrack_mapping::unix_millis;
use tiertrack_protocol::YEAR_2000;
use tiertrack_query::Time;

/// From 2000 to 2100. No number falls in it under two units.
const CENTURY: Range<Time> = YEAR_2000..4_102_444_800_000;

/// As any version of InfluxDB spells it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Precision {
    #[serde(alias = "n", alias = "", alias = "nanosecond")]
    Ns,
    #[serde(alias = "u", alias = "microsecond")]
    Us,
    #[serde(alias = "millisecond")]
    Ms,
    #[serde(alias = "second")]
    S,
    M,
    H,
    /// By the size of each.
    Auto,
}

impl Precision {
    pub(super) fn to_millis(self, stamp: i64) -> Time {
        match self {
            Precision::Ns => stamp.div_euclid(1_000_000),
            Precision::Us => stamp.div_euclid(1000),
            Precision::Ms => stamp,
            Precision::S => stamp.saturating_mul(1000),
            Precision::M => stamp.saturating_mul(60_000),
            Precision::H => stamp.saturating_mul(3_600_000),
            Precision::Auto => unix_millis(stamp),
        }
    }

    /// The unit in which a timestamp is of this century, if it is not in this one. It is only named, and never used: a clock
    /// that began at 1970 gives the same numbers.
    pub(super) fn better_for(self, stamp: i64) -> Option<Precision> {
        let fits = |unit: &Precision| CENTURY.contains(&unit.to_millis(stamp));
        if fits(&self) {
            None
        } else {
            [Precision::S, Precision::Ms, Precision::Us, Precision::Ns].into_iter().find(fits)
        }
    }

    pub(super) fn name(self) -> &'static str {
        self.words().0
    }

    /// As it goes in a URL.
    pub(super) fn code(self) -> &'static str {
        self.words().1
    }

    fn words(self) -> (&'static str, &'static str) {
        match self {
            Precision::Ns => ("nanoseconds", "ns"),
            Precision::Us => ("microseconds", "us"),
            Precision::Ms => ("milliseconds", "ms"),
            Precision::S => ("seconds", "s"),
            Precision::M => ("minutes", "m"),
            Precision::H => ("hours", "h"),
            Precision::Auto => ("any unit", "auto"),
        }
    }
}
