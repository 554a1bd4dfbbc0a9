//! How long a depot may go uncovered before it is stale: the column of `depots.csv` that is not a label.

use serde::{Deserialize, Serialize};

use crate::query::duration;
use crate::{Fleet, Millis};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "Millis", into = "Millis")]
pub struct StaleAfter(Millis);

impl StaleAfter {
    pub const COLUMN: &str = "stale_after";
    pub const DEFAULT: StaleAfter = StaleAfter(10_000);
    pub const LONGEST: StaleAfter = StaleAfter(15 * 60_000);

    pub const fn as_millis(self) -> Millis {
        self.0
    }

    /// How much longer it is than the default.
    pub const fn leeway(self) -> Millis {
        self.0 - StaleAfter::DEFAULT.0
    }

    /// A depot with any leeway is **quiet**: it reports at a pace of its own, and nobody waits for it.
    pub const fn is_quiet(self) -> bool {
        self.leeway() > 0
    }

    /// From the fields of one of a fleet's depots.
    pub fn read(fleet: &Fleet, fields: &[String]) -> Result<StaleAfter, String> {
        let found = fleet.depot_labels.iter().zip(fields).find(|(name, _)| StaleAfter::is_column(fleet, name));
        let Some(text) = found.map(|(_, text)| text.trim()).filter(|text| !text.is_empty()) else {
            return Ok(StaleAfter::DEFAULT);
        };
        let length = duration(text).and_then(|length| length.try_into().ok());
        length.ok_or_else(|| format!("`stale_after` is {text:?}; use a length from 10s to 15m, such as 5m"))
    }

    /// Whether this column of a fleet's `depots.csv` gives it, and so is no label.
    pub fn is_column(fleet: &Fleet, name: &str) -> bool {
        name.eq_ignore_ascii_case(StaleAfter::COLUMN) && !fleet.always_labels.iter().any(|label| label == name)
    }
}

impl Default for StaleAfter {
    fn default() -> StaleAfter {
        StaleAfter::DEFAULT
    }
}

impl TryFrom<Millis> for StaleAfter {
    type Error = &'static str;

    fn try_from(length: Millis) -> Result<StaleAfter, &'static str> {
        let is_allowed = (StaleAfter::DEFAULT.0..=StaleAfter::LONGEST.0).contains(&length);
        is_allowed.then_some(StaleAfter(length)).ok_or("`stale_after` must be from 10 s to 15 min")
    }
}

impl From<StaleAfter> for Millis {
    fn from(stale_after: StaleAfter) -> Millis {
        stale_after.0
    }
}
