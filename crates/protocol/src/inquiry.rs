//! Drill-down: questions that only depots can answer, asked on demand through the tree.
//!
//! None of this is replicated or retried, and none of it touches a cursor. A hub sends its responses only out of spare
//! budget, so asking cannot delay a report or break the traffic limit. Whoever did not answer is named.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Cell, DepotId, Millis, SensorNo, Time};
use utoipa::ToSchema;

use crate::Selector;
use crate::pending::{Chosen, PendingAction, PendingList};
use crate::rejections::Rejections;
use crate::unarchived::{DepotRead, Unarchived};

/// The most samples in any answer.
pub const MOST_SAMPLES: u16 = 500;
/// The longest stretch of history in one question. A depot reads it in a few seconds.
pub const LONGEST_HISTORY: Millis = 31 * 86_400_000;
/// For a maximum or minimum, only the depots that lead it are asked.
pub const LEADING_DEPOTS: usize = 20;

/// What an operator asks the leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Inquiry {
    /// Which sensors are in this row over `latest`?
    Units {
        query: String,
        group: BTreeMap<String, String>,
    },
    History {
        sensor: String,
        from: Time,
        to: Time,
        points: u16,
        only: Selector,
    },
    Rejections {
        depot: String,
    },
    /// What did each of this depot's sensors last read?
    Latest {
        depot: String,
        only: Selector,
    },
    Pending {
        depot: String,
        action: PendingAction,
        chosen: Chosen<String>,
    },
    /// Which readings of a period have counted, beyond what has been read of the archive?
    Unarchived {
        from: Time,
        to: Time,
        depots: Vec<DepotRead>,
        /// The furthest log time that any depot has been read to.
        furthest: Time,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum InquiryError {
    #[error("there is no {0}")]
    NotFound(String),
    #[error("{0}")]
    Invalid(String),
    #[error("too many questions are waiting for depots; try again in a few seconds")]
    Busy,
}

/// The same question, in the numbers that hubs and depots know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// The highest values first, or the lowest.
    Units {
        cell: Cell,
        most: u16,
        lowest: bool,
    },
    History {
        sensor: SensorNo,
        from: Time,
        to: Time,
        points: u16,
    },
    Rejections,
    Latest,
    Pending(PendingAction, Chosen),
    /// Hubs answer this from their copies. A depot's readings are told apart by sensor if there are at most `most` sensors.
    Unarchived {
        from: Time,
        to: Time,
        most: u16,
    },
}

/// A sensor's last reading, or the range of its readings over a stretch that starts at `time`. In thousandths.
/// For [`Question::Unarchived`], the range is that of the readings' times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    pub sensor: SensorNo,
    pub time: Time,
    pub least: i64,
    pub greatest: i64,
}

/// The answer to a [`Question::History`], as it is gathered from a log or the archive or both.
#[derive(Clone, Debug)]
pub struct Stretches {
    sensor: SensorNo,
    period: Range<Time>,
    length: Millis,
    samples: BTreeMap<Time, Sample>,
}

impl Stretches {
    pub fn of(question: Question) -> Option<Stretches> {
        let Question::History { sensor, from, to, points } = question else { return None };
        let length = (to.saturating_sub(from).max(0) / Time::from(points.clamp(1, MOST_SAMPLES))).saturating_add(1);
        Some(Stretches { sensor, period: from..to.saturating_add(1), length, samples: BTreeMap::new() })
    }

    pub fn period(&self) -> Range<Time> {
        self.period.clone()
    }

    /// Adding a reading twice changes nothing, and one outside the period is ignored.
    pub fn add(&mut self, time: Time, value: i64) {
        if self.period.contains(&time) {
            let time = time - time.saturating_sub(self.period.start) % self.length;
            let first = Sample { sensor: self.sensor, time, least: value, greatest: value };
            let sample = self.samples.entry(time).or_insert(first);
            (sample.least, sample.greatest) = (sample.least.min(value), sample.greatest.max(value));
        }
    }

    pub fn merge(&mut self, samples: Vec<Sample>) {
        samples.iter().for_each(|it| [it.least, it.greatest].into_iter().for_each(|value| self.add(it.time, value)));
    }

    pub fn samples(&self) -> impl Iterator<Item = Sample> {
        self.samples.values().copied()
    }
}

/// What some depots said.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Responses {
    pub samples: Vec<(DepotId, Sample)>,
    /// The depots that were asked and did not answer.
    pub missing: Vec<DepotId>,
    pub truncated: bool,
    pub rejections: Option<Box<Rejections>>,
    #[serde(default)]
    pub pending: Option<Box<PendingList>>,
}

impl Question {
    /// Puts `samples` in order and keeps as many as were asked for. Returns whether there were more.
    pub fn select<T>(self, samples: &mut Vec<T>, sample: impl Fn(&T) -> Sample) -> bool {
        let most = match self {
            Question::Units { most, lowest, .. } => {
                samples.sort_by_key(|item| if lowest { sample(item).least } else { !sample(item).greatest });
                most
            }
            Question::History { points, .. } => points,
            Question::Rejections | Question::Pending(..) => 0,
            Question::Latest => MOST_SAMPLES,
            Question::Unarchived { .. } => return false,
        };
        let (most, found) = (most.min(MOST_SAMPLES).into(), samples.len());
        samples.truncate(most);
        found > most
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum InquiryResult {
    Units(Units),
    History(History),
    /// `None` if the depot could not be reached within the traffic limit.
    Rejections(Option<Box<Rejections>>),
    Pending(Option<Box<PendingList>>),
    Unarchived(Unarchived),
}

/// The sensors in a row, as their depots see them now. The row itself may be up to a beat older, and approximate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Units {
    /// The highest first, or for a minimum, the lowest.
    pub units: Vec<Unit>,
    /// Depots that may have more, and could not be reached within the traffic limit.
    pub unreachable: Vec<String>,
    /// There are more than these.
    pub truncated: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Unit {
    pub depot: String,
    pub sensor: String,
    pub value: f64,
    pub time: i64,
}

/// A sensor's readings, folded into equal stretches. A stretch with no readings is left out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct History {
    pub depot: String,
    pub points: Vec<Point>,
    /// The depot, if it could not be reached within the traffic limit. Any points are then from the archive alone.
    pub unreachable: Vec<String>,
    /// The depot's log does not have all of the period, and no archive could make up for that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub incomplete: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Point {
    pub time: i64,
    pub min: f64,
    pub max: f64,
}
