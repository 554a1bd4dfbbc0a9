//! When the fleet changed, and when each depot began to report.
//!
//! A query has a row for every group in every window, even in those from before the group's sensors existed. These times
//! tell such a row from one whose sensors were there and read nothing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiertrack_query::{DepotId, Time, Version};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Timeline {
    /// The catalog versions that founded or changed the fleet.
    pub fleets: BTreeMap<Version, Time>,
    /// How far each depot's first report covered it.
    pub first_covered: BTreeMap<DepotId, Time>,
}

impl Timeline {
    /// When the fleet of this catalog version came into force.
    pub fn time_of(&self, version: Version) -> Time {
        self.fleets.range(..=version).next_back().map_or(0, |(_, &time)| time)
    }
}
