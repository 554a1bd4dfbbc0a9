//! What a depot has refused, as the control room sees it.
//!
//! A broken gateway can be refused thousands of times a second, so the news travels in two parts. Every cursor has one bit
//! for each [`Reason`] that is current, which costs nothing until it changes. Counts and samples stay at the depot, and are
//! fetched as an [inquiry](crate::inquiry), out of spare budget.

use serde::{Deserialize, Serialize};
use tiertrack_query::Time;
use utoipa::ToSchema;

/// For each reason.
pub const MOST_SAMPLES: usize = 3;
/// In each list of names.
pub const MOST_NAMES: usize = 40;
/// In bytes. With the two limits above, an answer is under 25 kB, and is usually under 2 kB.
pub const LONGEST_TEXT: usize = 200;
/// What a receipt says for [`Reason::BatchTooWide`].
pub const TOO_WIDE: &str = "the batch spans too many windows or excursions; send the rest of it again";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// The message or the item could not be read.
    Malformed,
    UnknownSensor,
    /// It was retired, or moved to another depot.
    RetiredSensor,
    /// Outside the sensor's valid range.
    InvalidValue,
    /// Before 2000, or in the future.
    WrongClock,
    /// Its sensor has another value at that time.
    Conflict,
    BatchTooWide,
    /// Another client seems to take turns at the depot's MQTT session, and so takes some of its messages.
    SharedSession,
    /// The MQTT broker has forgotten the depot's session, and any messages that waited in it.
    LostSession,
    /// Lines of two measurements name one sensor.
    TwoMeasurements,
    /// A sensor sends only readings that are older than its latest. They count, but never in `latest`.
    OnlyLate,
}

impl Reason {
    const ALL: [Reason; 11] = {
        use Reason::*;
        [
            Malformed,
            UnknownSensor,
            RetiredSensor,
            InvalidValue,
            WrongClock,
            Conflict,
            BatchTooWide,
            SharedSession,
            LostSession,
            TwoMeasurements,
            OnlyLate,
        ]
    };

    pub fn describe(self) -> &'static str {
        match self {
            Reason::Malformed => "messages that cannot be read",
            Reason::UnknownSensor => "unknown sensors",
            Reason::RetiredSensor => "retired or moved sensors",
            Reason::InvalidValue => "values outside their valid range",
            Reason::WrongClock => "times before 2000 or in the future",
            Reason::Conflict => "second values for a time that their sensor already has",
            Reason::BatchTooWide => "batches that span too many windows",
            Reason::SharedSession => "or missed MQTT messages, since a copy of it seems to keep taking its session",
            Reason::LostSession => "or missed MQTT messages, since its broker has lost its session",
            Reason::OnlyLate => "nothing, but a sensor sends only late readings",
            Reason::TwoMeasurements => "a second series or device for one sensor",
        }
    }
}

/// A set of reasons.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reasons(pub u16);

impl Reasons {
    pub fn iter(self) -> impl Iterator<Item = Reason> {
        Reason::ALL.into_iter().filter(move |&reason| self.0 >> reason as u8 & 1 == 1)
    }
}

impl FromIterator<Reason> for Reasons {
    fn from_iter<I: IntoIterator<Item = Reason>>(reasons: I) -> Reasons {
        Reasons(reasons.into_iter().fold(0, |bits, reason| bits | 1 << reason as u8))
    }
}

/// What a depot has refused since it started. Times are its log times.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Rejections {
    pub reasons: Vec<ReasonTally>,
    /// The latest names that readings were sent for, and that are not in the fleet at this depot.
    pub unknown_sensors: Vec<NameTally>,
    /// The latest fields that came beside the readings, such as `battery`, and that name no sensor. They are not errors.
    pub unused_fields: Vec<NameTally>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReasonTally {
    pub reason: Reason,
    pub count: u64,
    /// The latest few, oldest first.
    pub samples: Vec<RejectedSample>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RejectedSample {
    #[schema(value_type = i64)]
    pub at: Time,
    /// The reading, or the start of the message.
    pub what: String,
    pub why: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NameTally {
    pub name: String,
    pub count: u64,
    #[schema(value_type = i64)]
    pub last_at: Time,
}

impl Rejections {
    /// Whether it is no larger than an honest depot's.
    pub fn is_bounded(&self) -> bool {
        let samples = self.reasons.iter().flat_map(|tally| &tally.samples).flat_map(|it| [&it.what, &it.why]);
        let names = self.unknown_sensors.iter().chain(&self.unused_fields).map(|it| &it.name);
        self.reasons.is_sorted_by(|a, b| a.reason < b.reason)
            && self.reasons.iter().all(|tally| tally.samples.len() <= MOST_SAMPLES)
            && self.unknown_sensors.len().max(self.unused_fields.len()) <= MOST_NAMES
            && samples.chain(names).all(|text| text.len() <= LONGEST_TEXT)
    }
}
