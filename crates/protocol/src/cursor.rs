//! A place in a depot's log.
//!
//! The open values at a cursor, and the entries between two cursors, are pure functions of the log. So the cursor
//! that the root holds settles every question of what did or did not arrive: a depot restarts from there.

use std::collections::BTreeMap;
use std::fmt;

use compact_str::{CompactString, ToCompactString};
use serde::{Deserialize, Serialize};
use tiertrack_query::{Departure, Mark, RuleTerms, SensorNo, Time, Version};

use crate::debt::Debt;
use crate::rejections::Reasons;
use crate::time::Duration;
use crate::timing::{FRESHNESS_STEP, LEAST_FRESHNESS, SENSOR_QUIET};
use crate::unread::UnreadRuns;
use crate::{Archival, LeftOut};

/// Times from peers are refused beyond this (the year 10889), so that arithmetic on them cannot overflow.
pub const END_OF_TIME: Time = 1 << 48;

/// The first and the last log time of some readings that were destroyed before they counted.
pub type LostRange = (Time, Time);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// Covers exactly the batches logged at or before this. It rises with every report, so it names the cursor.
    pub time: Time,
    /// Covers the queries and sensors of this catalog version.
    pub version: Version,
    /// While the depot reads its past for a new rule or `for` query: it covers those only up to this earlier version.
    pub looking_back: Option<Version>,
    #[serde(default)]
    pub filling: crate::Filling,
    /// The first version to end a rule, of those that the depot has heard of only after `time`.
    pub ending: Option<Version>,
    /// The version of the fleet that was in force at the depot at `time`. Sensors that it had retired are out of `latest`.
    pub fleet: Version,
    /// How many readings count. It carries on across a break.
    pub readings: u64,
    /// The newest reading time among them.
    pub newest: Time,
    /// Which log this is a place in.
    pub mark: Option<Mark>,
    /// Of the process that made it.
    #[serde(default)]
    pub log: LogId,
    pub freshness: FreshnessLimit,
    /// Why the depot has been rejecting readings lately.
    pub rejecting: Reasons,
    /// By how many seconds its system clock is ahead of the network's time, or zero if that is within the tolerance.
    #[serde(default)]
    pub clock_error: i32,
    pub archival: Archival,
    /// What is covered up to this log time is on a hub's disk. `None` until a hub has been seeded. Hubs set it, and not the depot.
    pub copied_to: Option<Time>,
    /// The time of the last cursor at which counting started afresh. Values depend only on the log after it. Only the root sets it.
    #[serde(default)]
    pub broke_at: Option<Time>,
    /// The time of the last cursor that the depot's disk did not fit. Readings that were logged after that may be gone.
    #[serde(default)]
    pub reset_at: Option<Time>,
    /// The first and the last log time of covered log that the depot needs, and that nobody has supplied.
    #[serde(default)]
    pub hole: Option<(Time, Time)>,
    /// How many damaged files the depot has set aside, and nobody has yet removed.
    #[serde(default)]
    pub damaged_files: u16,
    /// How many readings the depot has acknowledged, and cannot judge yet.
    #[serde(default)]
    pub pending: u32,
    /// The depot has released every stay that a fleet up to this version ended.
    #[serde(default)]
    pub released: Version,
    /// The roots have been restored, so more of its log may have counted. Only the root sets it, and it lasts until the depot has caught up.
    #[serde(default)]
    pub is_restored: bool,
    /// Only the root sets it, and only as an epoch begins.
    pub left_out: Option<LeftOut>,
    #[serde(default)]
    pub unread: UnreadRuns,
    /// The windows and excursions that do not yet hold all that it covers.
    #[serde(default)]
    pub debt: Debt,
}

impl Default for Cursor {
    fn default() -> Cursor {
        Cursor::START
    }
}

impl Cursor {
    pub const START: Cursor = Cursor {
        time: -1,
        version: 0,
        looking_back: None,
        filling: crate::Filling::NONE,
        ending: None,
        fleet: 0,
        readings: 0,
        newest: -1,
        mark: None,
        log: LogId::UNKNOWN,
        freshness: FreshnessLimit(0),
        rejecting: Reasons(0),
        clock_error: 0,
        archival: Archival::NONE,
        copied_to: None,
        broke_at: None,
        reset_at: None,
        hole: None,
        damaged_files: 0,
        pending: 0,
        released: 0,
        is_restored: false,
        left_out: None,
        unread: UnreadRuns::NONE,
        debt: Debt::NONE,
    };

    pub fn mark(self) -> Mark {
        self.mark.unwrap_or_default()
    }

    /// Where counting starts afresh, if nobody can work out the values at this cursor. It keeps the mark, so that the log before it
    /// is known if it turns up.
    pub fn after_break(self) -> Cursor {
        let (time, mut debt) = (self.time + 1, self.debt);
        Cursor {
            time,
            // It is a millisecond past what that log reported.
            log: LogId::UNKNOWN,
            broke_at: Some(time),
            reset_at: self.covered_to(),
            unread: self.unread.all_given_up().giving_up(debt.give_up_runs(|_| true)),
            debt,
            copied_to: self.copied_to.map(|to| if to == self.time { time } else { to }),
            ..self
        }
    }

    /// Whether counting starts afresh here. The depot has no values, and its next record must be a break.
    pub fn is_at_break(self) -> bool {
        self.broke_at == Some(self.time)
    }

    pub fn covered_to(self) -> Option<Time> {
        (self.time >= 0).then_some(self.time)
    }

    /// Whether a step here from `earlier` covers more, though the depot has not heard that this rule has begun, or has ended.
    pub fn outruns(self, rule: RuleTerms, earlier: Cursor) -> bool {
        rule.version() > self.version && earlier.time < self.time
    }

    /// Whether this may count a reading that is dated after its sensor left, since the depot had not heard of that.
    pub fn outruns_move(self, left: &Departure) -> bool {
        self.version < left.version && self.newest > left.moved_at
    }

    /// Whether the rule has ended, and this covers all that the depot had logged before it heard of that.
    pub fn is_past_end_of(self, rule: RuleTerms) -> bool {
        let is_reached = |ended| ended <= self.version && self.ending.is_none_or(|first| ended < first);
        rule.ended.is_some_and(is_reached) && rule.born <= self.looked_back()
    }

    /// Whether its break, its reset and its hole are at log times that it covers, and its unread runs at possible times.
    pub fn has_faults_in_its_past(self) -> bool {
        let times = self.hole.into_iter().flat_map(<[Time; 2]>::from).chain(self.broke_at).chain(self.reset_at);
        times.into_iter().all(|time| (0..=self.time).contains(&time)) && self.unread.is_possible()
    }

    pub fn can_follow(self, earlier: Cursor) -> bool {
        (earlier.time + 1..END_OF_TIME).contains(&self.time)
            && (earlier.newest..END_OF_TIME).contains(&self.newest)
            && self.version >= earlier.version
            && self.looking_back.is_none_or(|to| (earlier.looked_back()..self.version).contains(&to))
            && self.filling.filled >= earlier.filling.filled
            && self.filling.filled.born <= self.version
            && self.debt.can_follow(earlier.debt, (earlier.time, self.time))
            && self.fleet >= earlier.fleet
            && self.released >= earlier.released
            // Only a liar gets a count near the top. It then wraps, so that the true depot can carry on.
            && (self.readings >= earlier.readings || earlier.readings > u64::MAX / 2)
            && self.broke_at == earlier.broke_at
            && self.left_out == earlier.left_out_under(self.fleet)
            && self.has_faults_in_its_past()
            && self.archival.to >= earlier.archival.to
            && self.archival.fits(self.time)
            && self.mark().is_possible()
            // No hub would take a request for a log that ends there, so the true depot could never get past it.
            && self.mark().count < crate::validate::MOST_RECORDS
            && self.mark.is_some()
    }
}

/// The cursor by which the roots first covered a release. Other depots have since been told what that log lacks, so no other log may
/// count a reading in the stays that it ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoveredRelease {
    /// As in [`Cursor::released`].
    pub version: Version,
    pub time: Time,
    pub mark: Mark,
    pub broke_at: Option<Time>,
}

/// Names one unbroken run of a depot's log, in receipts and in sources. A log time alone cannot tell a gateway that its batch has counted,
/// since another disk may be covered past it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogId(pub u32);

impl LogId {
    pub const UNKNOWN: LogId = LogId(0);

    pub fn shown(self) -> Option<CompactString> {
        (self != LogId::UNKNOWN).then(|| self.to_compact_string())
    }
}

impl fmt::Display for LogId {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:08x}", self.0)
    }
}

/// How long a depot stays fresh after a cursor, in steps above the least.
///
/// A sensor must be shown as silent or stale 10 s after its last covered reading, but may not be listed if that was within
/// 3 s of the cursor. So the depot turns stale when its quietest unlisted sensor needs it to, and no sooner: all the time
/// until then is time in which to move to another hub.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FreshnessLimit(pub u8);

impl FreshnessLimit {
    /// At about 9.3 s, a screen that is a little behind still hears in time of a depot that is gone.
    const MOST_STEPS: u8 = 10;

    /// Given how long before the cursor each sensor last logged, less twice its period.
    pub fn of(quiet_for: impl Iterator<Item = Duration>) -> FreshnessLimit {
        let longest = quiet_for.filter(|&quiet| quiet <= SENSOR_QUIET).fold(Duration::ZERO, Duration::max);
        FreshnessLimit((((SENSOR_QUIET - longest) / FRESHNESS_STEP) as u8).min(Self::MOST_STEPS))
    }

    pub fn fresh_for(self) -> Duration {
        LEAST_FRESHNESS + i64::from(self.0.min(Self::MOST_STEPS)) * FRESHNESS_STEP
    }
}

/// A sensor that has been quiet, or whose readings say nothing of the present.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Silence {
    /// When its last reading was logged, if ever.
    pub since: Option<Time>,
    /// That reading was long out of date when it came.
    #[serde(default)]
    pub is_behind: bool,
}

/// A depot's quiet sensors at some cursor.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Silent(pub BTreeMap<SensorNo, Silence>);

impl Silent {
    /// What turns `self` into `newer`, in order. `None` is a sensor that speaks again.
    pub fn changes_to(&self, newer: &Silent) -> Vec<(SensorNo, Option<Silence>)> {
        let woken = self.0.keys().filter(|sensor| !newer.0.contains_key(sensor)).map(|&sensor| (sensor, None));
        let quiet = newer.0.iter().filter(|(sensor, silence)| self.0.get(sensor) != Some(silence));
        let mut changes: Vec<_> = woken.chain(quiet.map(|(&sensor, &silence)| (sensor, Some(silence)))).collect();
        changes.sort_unstable_by_key(|change| change.0);
        changes
    }

    pub fn apply(&mut self, changes: &[(SensorNo, Option<Silence>)]) {
        for &(sensor, silence) in changes {
            match silence {
                Some(silence) => self.0.insert(sensor, silence),
                None => self.0.remove(&sensor),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timing::CURSOR_ROUNDING;

    #[test]
    fn a_depot_stays_fresh_until_just_before_an_unlisted_sensor_is_ten_seconds_old() {
        for quiet in 500..=3000 {
            // The cursor trails the moment of the report, and a log clock that is ahead loses one part in twenty.
            let true_age = (quiet + CURSOR_ROUNDING.as_millis()) as f64 / 0.95;
            let stale_at = true_age
                + FreshnessLimit::of([0, quiet, 3001].into_iter().map(Duration::from_millis)).fresh_for().as_millis()
                    as f64;
            assert!((9600.0..=10_000.0).contains(&stale_at), "{quiet}: {stale_at}");
        }
        assert!(FreshnessLimit(u8::MAX).fresh_for().as_millis() <= 9300);
    }
}
