//! Which version of the fleet was in force at each log time.
//!
//! A version comes into force at a depot when its note is saved, and every later batch is logged under it. A depot that is
//! catching up reports times from before then, and its cursors must still name the version that those were logged under.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Time, Version};

/// Forgetting one only brings the next into force early.
const MOST_VERSIONS: usize = 64;

/// The versions before the present one, oldest first, each with the last log time that it was in force.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct FleetHistory(Vec<(Version, Time)>);

impl FleetHistory {
    /// `version` is in force to `time` and no further. No cursor will be made at or before `confirmed`.
    pub fn end(&mut self, version: Version, time: Time, confirmed: Time) {
        self.0.retain(|&(_, until)| until > confirmed);
        self.0.drain(..(self.0.len() + 1).saturating_sub(MOST_VERSIONS));
        self.0.push((version, time));
    }

    /// Has the last version that ended stay in force to `time`.
    pub fn put_off(&mut self, time: Time) {
        self.0.last_mut().into_iter().for_each(|last| last.1 = time.max(last.1));
    }

    /// Nothing more may be logged at or before this.
    pub fn last_change(&self) -> Time {
        self.0.last().map_or(-1, |&(_, until)| until)
    }

    /// The last log time before `version` was in force, or else a later one if that has been forgotten. It says which.
    pub fn before(&self, version: Version) -> Option<(Time, bool)> {
        let exact = self.0.iter().rfind(|it| it.0 < version).map(|it| (it.1, true));
        exact.or(self.0.first().map(|it| (it.1, false)))
    }

    /// Roots that were restored from a backup know nothing of versions after their `present` one.
    pub fn at(&self, time: Time, present: Version) -> Version {
        self.0.iter().find(|&&(_, until)| time <= until).map_or(present, |&(version, _)| version.min(present))
    }
}
