//! What an operator asks a depot about its pending readings, and what it answers.

use serde::{Deserialize, Serialize};
use tiertrack_query::{MAX_NAME, SensorNo, Time};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PendingAction {
    List,
    Accept,
    Discard,
}

/// The pending readings that are dated from `from` to `to`, ends included. `S` names a sensor, and without one it is all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chosen<S = SensorNo> {
    pub sensor: Option<S>,
    pub from: Time,
    pub to: Time,
}

/// The chosen readings that are pending at a depot now.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PendingList {
    /// How many this request has accepted or discarded.
    pub settled: u32,
    /// How many of those it has counted though nobody in reach has the log in which they may have counted already.
    #[serde(default)]
    pub unchecked: u32,
    /// It stopped at its limit. Send it again for the rest.
    pub more: bool,
    /// How many are pending.
    pub pending: u32,
    /// How many more are pending at this depot, which were not chosen.
    pub others: u32,
    /// They, by sensor and reason. At most 100.
    pub groups: Vec<PendingGroup>,
    /// The first 500, if one sensor was chosen.
    pub readings: Vec<PendingReading>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PendingGroup {
    pub sensor: String,
    pub reason: Wait,
    pub count: u32,
    /// The readings' own times.
    pub first: i64,
    pub last: i64,
    pub min: f64,
    pub max: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PendingReading {
    pub time: i64,
    pub value: f64,
    pub reason: Wait,
}

/// What a pending reading is waiting for now. It may have been kept for another reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    Hole,
    MovedHere,
    MovedAway,
    Clock,
    Judging,
    Retired,
    Suspect,
    Twin,
}

impl Wait {
    pub fn describe(self) -> &'static str {
        match self {
            Wait::Hole => "may have counted in log that is out of reach",
            Wait::MovedHere => "may have counted at a depot that the sensor has come from",
            Wait::MovedAway => "to be passed on to the sensor's new depot",
            Wait::Retired => "dated after the sensor was retired",
            Wait::Suspect => {
                "came under a revoked key, or from a depot that the sensor had long left, where it may be a twin"
            }
            Wait::Twin => "has no time, and may be the same message as an equal one that has counted",
            Wait::Clock => "ahead of a clock that has yet to be confirmed",
            Wait::Judging => "about to be judged",
        }
    }
}

impl PendingList {
    pub const MOST_GROUPS: usize = 100;
    pub const MOST_READINGS: usize = 500;

    pub fn is_bounded(&self) -> bool {
        self.groups.len() <= Self::MOST_GROUPS
            && self.readings.len() <= Self::MOST_READINGS
            && self.groups.iter().all(|group| group.sensor.len() <= MAX_NAME)
    }
}
