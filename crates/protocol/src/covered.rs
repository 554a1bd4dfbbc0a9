//! How much of a depot's log, and of the catalog, a cursor covers.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Time, Version};

use crate::Cursor;

/// These fields of a [`Cursor`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Covered {
    pub time: Time,
    pub version: Version,
    pub looking_back: Option<Version>,
}

impl Covered {
    /// Whether the depot is a part of a query that was `born` in some version.
    pub fn has_query(self, born: Version, has_for: bool) -> bool {
        born <= self.looking_back.filter(|_| has_for).unwrap_or(self.version)
    }
}

impl Cursor {
    pub fn covered(self) -> Covered {
        Covered { time: self.time, version: self.version, looking_back: self.looking_back }
    }

    /// It covers the rules, and the queries that have a `for`, of this version of the catalog.
    pub fn looked_back(self) -> Version {
        self.looking_back.unwrap_or(self.version)
    }
}
