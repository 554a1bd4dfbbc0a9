//! How a depot learns the roots' list of its excursions, which is the one that counts.
//!
//! The two nearly always agree, so the depot sends only digests of a few parts of its own. The roots name the first part that differs, and
//! give their entries for it once it is small. They keep nothing between two questions.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Extent, Limit, RuleCaption, RuleId, SensorNo, Time};

use crate::Cursor;
use crate::share::Reach;
use crate::signing::hash_of;

/// An excursion of one depot: its sensor, its rule and the start that its id has.
pub type Key = (SensorNo, RuleId, Time);

pub const BEFORE_ALL: Key = (0, 0, -1);
pub const AFTER_ALL: Key = (SensorNo::MAX, RuleId::MAX, 0);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// How often its run had been listed before, under rules of the same name.
    pub ordinal: u32,
    pub extent: Extent,
    pub limit: Option<Limit>,
    pub listed_at: Time,
    pub is_before_break: bool,
    /// The newest of its sensor's numbers whose values it may have.
    pub last_told: Option<SensorNo>,
    pub reach: Option<Reach>,
}

impl Entry {
    /// What both lists must have alike. The extremes of an open excursion change without notice.
    pub fn essence(&self) -> (u32, Extent) {
        let extremes = self.extent.end.map(|_| self.extent.extremes).unwrap_or_default();
        (self.ordinal, Extent { extremes, ..self.extent })
    }
}

/// The entries after the part before it, up to a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListPart {
    pub through: Key,
    pub count: u16,
    digest: [u8; 8],
}

impl ListPart {
    pub const MOST_ENTRIES: usize = 1024;
    /// One that differs is sent if the depot has no more than this, and is otherwise only named.
    pub const FEW_ENTRIES: usize = 32;

    pub fn of(entries: &[(Key, Entry)], through: Key) -> ListPart {
        let hash = hash_of(&Vec::from_iter(entries.iter().map(|(key, entry)| (key, entry.essence()))));
        ListPart { through, count: entries.len() as u16, digest: *hash.first_chunk().expect("it has 32 bytes") }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListDigests {
    /// Those with an earlier start in their ids are left out, unless they are open.
    pub oldest: Time,
    pub after: Key,
    pub parts: Vec<ListPart>,
}

impl ListDigests {
    pub const MOST_PARTS: usize = 8;
}

/// The lists agree up to `after`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListDifference {
    /// The roots', for this depot.
    pub cursor: Cursor,
    pub after: Key,
    pub through: Key,
    /// All that the roots have between those two, or `None` if the depot is to ask about that in smaller parts.
    pub entries: Option<Vec<(Key, Entry)>>,
    /// Those that the entries are under.
    pub rules: BTreeMap<RuleId, RuleCaption>,
}

impl ListDifference {
    /// About 3 kB.
    pub const MOST_ENTRIES: usize = 64;
}
