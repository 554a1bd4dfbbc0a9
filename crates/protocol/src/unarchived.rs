//! What a reader of the archive may have missed: readings that have counted, and lie in a depot's log past what it has read.
//!
//! They may be of any age, so only the log can tell. A hub looks in its copy, which costs the depot's link nothing.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiertrack_query::{DepotId, Mark, SensorNo, SensorRun, Time};
use utoipa::ToSchema;

/// In a sample, it stands for more sensors than the answer has room for. No sensor has this number.
pub const SEVERAL_SENSORS: SensorNo = SensorNo::MAX;

/// Which of a depot's sensors are meant, and how far its log has been read, as far as that is known.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DepotRead {
    pub depot: DepotId,
    pub sensors: Vec<SensorRun>,
    pub to: Option<Time>,
    pub mark: Option<Mark>,
}

/// The part of a depot's log to look in: that with `after < logged_at <= to`, in the log that ends at `end`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tail {
    pub depot: DepotId,
    pub name: String,
    pub end: Mark,
    pub after: Time,
    pub to: Time,
    /// In order, by the root's numbers.
    pub sensors: Vec<SensorRun>,
}

impl Tail {
    pub fn has_sensor(&self, sensor: SensorNo) -> bool {
        self.sensors.get(self.sensors.partition_point(|run| run.1 < sensor)).is_some_and(|run| run.0 <= sensor)
    }
}

/// If both lists are empty, what was read has every reading of the period that has counted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Unarchived {
    pub found: Vec<UnarchivedReadings>,
    /// Depots that may have more, since no hub could look through their logs.
    pub unknown: Vec<UnknownTail>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UnarchivedReadings {
    pub depot: String,
    /// Null if they are of too many sensors to list.
    pub sensor: Option<String>,
    /// The times of the earliest and the latest.
    pub first: i64,
    pub last: i64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UnknownTail {
    pub depot: String,
    /// The log times in question are later than `after`, up to and including `to`.
    pub after: i64,
    pub to: i64,
}

/// What has been read of the archive, and for which readings.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ArchiveRead {
    /// The earliest and the latest time of a reading.
    pub from: i64,
    pub to: i64,
    /// These sensors are meant, at every depot that they have been at.
    #[serde(default)]
    pub sensors: BTreeSet<String>,
    /// So are all sensors of these depots.
    #[serde(default)]
    pub depots: BTreeSet<String>,
    /// So is every sensor that was added, moved or relabelled after this version of the fleet.
    #[serde(default)]
    pub changed_after: Option<u64>,
    /// By depot, the log time up to which the archive had its log.
    #[serde(default)]
    pub read_to: BTreeMap<String, i64>,
    /// By depot, the count and the boot of the last record that it had, if those are known.
    #[serde(default)]
    pub marks: BTreeMap<String, [u64; 2]>,
}
