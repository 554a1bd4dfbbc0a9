//! How much of a depot's log, and of the catalog, a cursor covers.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Filled, Time, Version};

use crate::Cursor;

/// These fields of a [`Cursor`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Covered {
    pub time: Time,
    pub version: Version,
    pub looking_back: Option<Version>,
    #[serde(default)]
    pub filled: Filled,
}

/// How far a depot has got with new queries' past.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Filling {
    pub filled: Filled,
    /// It passes over the windows that begin before this, since nobody could supply its log for them.
    pub lacks_before: Time,
    /// It has more to fill in.
    pub is_owed: bool,
}

impl Filling {
    pub const NONE: Filling = Filling { filled: Filled::NONE, lacks_before: 0, is_owed: false };
}

impl Covered {
    /// Whether the depot is a part of a query that was `born` in some version.
    pub fn has_query(self, born: Version, has_for: bool) -> bool {
        born <= self.looking_back.filter(|_| has_for).unwrap_or(self.version)
    }
}

impl Cursor {
    pub fn covered(self) -> Covered {
        Covered { time: self.time, version: self.version, looking_back: self.looking_back, filled: self.filling.filled }
    }

    /// Whether it has yet to look back for something, or to fill it in.
    pub fn reads_the_past(self) -> bool {
        self.looking_back.is_some() || self.filling.is_owed
    }

    /// It covers the rules, and the queries that have a `for`, of this version of the catalog.
    pub fn looked_back(self) -> Version {
        self.looking_back.unwrap_or(self.version)
    }
}
