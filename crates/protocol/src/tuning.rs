//! The protocol's few choices. The root is founded with them, and they flow down the tree.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Allowance, Measure, Millis, Rule, Scale};

use crate::time::Duration;
use crate::timing::ARCHIVE_EVERY;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tuning {
    /// The rhythm of reports.
    pub beat: Duration,
    /// A hub answers a depot once in this many beats. The root finds a failed hub by itself, so this matters only
    /// when a depot's standby hubs have failed too.
    pub beats_per_heartbeat: i64,
    /// The limit on ingress, in millionths of raw volume.
    pub limit_ppm: u64,
    /// Whether cells that grow steadily are extrapolated.
    pub predict: bool,
    pub split: Split,
    // Zero, which is off. Lending all of it, in an even split, took a depot's uplink from 87.5 to 85.0 bytes/s, but the
    // root's ingress from 0.319% of raw volume to 0.384%. Raise it only where uplinks cost more than ingress does. See
    // journal/dividing-allowances.md.
    /// The percentage of its allowance that a hub lends to its depots, until it has measured better.
    pub lend_percent: u64,
    /// How much of its log a depot sends to the archive at a time. Promise 8 allows for up to a minute.
    pub archive_every: Duration,
}

/// How allowance is divided. The first two use none, and are there to be compared with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Split {
    /// Every value goes up at every beat.
    Everything,
    /// Every change goes up.
    Exact,
    /// By the number of depots.
    Even,
    /// Evenly at first, and then by measured savings.
    Adaptive,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            beat: Duration::from_secs(2),
            beats_per_heartbeat: 2,
            limit_ppm: 20_000,
            predict: true,
            split: Split::Adaptive,
            lend_percent: 0,
            archive_every: ARCHIVE_EVERY,
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("cannot use `{0}`; the settings are {SETTINGS}")]
pub struct TuningError(String);

const BEATS: RangeInclusive<Millis> = 500..=4000;
const HEARTBEATS: RangeInclusive<i64> = 1..=4;
const SETTINGS: &str = "beat=500..4000 (ms), pulse=1..4 (beats), limit=0.1..100 (percent of raw), \
                        predict=true|false, split=everything|exact|even|adaptive, lend=0..100 (percent), \
                        archive=1..60 (s)";

impl Tuning {
    /// Applies one `key=value`.
    pub fn set(&mut self, setting: &str) -> Result<(), TuningError> {
        fn within<T: std::str::FromStr + PartialOrd>(text: &str, least: T, most: T) -> Option<T> {
            text.parse().ok().filter(|value| (least..=most).contains(value))
        }
        let mut apply = || {
            match setting.split_once('=')? {
                ("beat", value) => self.beat = Duration::from_millis(within(value, *BEATS.start(), *BEATS.end())?),
                ("pulse", value) => self.beats_per_heartbeat = within(value, *HEARTBEATS.start(), *HEARTBEATS.end())?,
                ("limit", value) => self.limit_ppm = (within(value, 0.1, 100.0)? * 10_000.0_f64) as u64,
                ("predict", value) => self.predict = value.parse().ok()?,
                ("lend", value) => self.lend_percent = within(value, 0, 100)?,
                ("archive", value) => {
                    self.archive_every = Duration::from_secs(within(value, 1, ARCHIVE_EVERY.as_millis() / 1000)?)
                }
                ("split", "everything") => self.split = Split::Everything,
                ("split", "exact") => self.split = Split::Exact,
                ("split", "even") => self.split = Split::Even,
                ("split", "adaptive") => self.split = Split::Adaptive,
                _ => return None,
            }
            Some(())
        };
        apply().ok_or_else(|| TuningError(setting.to_owned()))
    }

    /// Whether every number is one that [`Tuning::set`] allows.
    pub fn is_valid(self) -> bool {
        BEATS.contains(&self.beat.as_millis())
            && HEARTBEATS.contains(&self.beats_per_heartbeat)
            && self.lend_percent <= 100
            && (Duration::from_secs(1)..=ARCHIVE_EVERY).contains(&self.archive_every)
    }

    pub fn heartbeat(self) -> Duration {
        self.beats_per_heartbeat * self.beat
    }

    pub fn uses_allowance(self) -> bool {
        matches!(self.split, Split::Even | Split::Adaptive)
    }

    /// Whether a hub lends out part of its grant for such a cell. Depots' sums can differ in sign, and then fractions
    /// of them do not add up to a fraction of the whole.
    pub fn lends_grants(self, rule: Rule) -> bool {
        !self.is_per_depot(rule) && (rule.scale != Scale::Relative || rule.fold.is_extreme())
    }

    pub fn predicts(self, rule: Rule) -> bool {
        self.predict && rule.every.is_some() && !rule.fold.is_extreme()
    }

    /// The slice that a measure has without borrowing. Nobody above needs any of a per-depot one's allowance.
    pub fn own_slice(self, measure: &Measure) -> Allowance {
        if self.is_per_depot(measure.rule) { measure.tightest } else { 0 }
    }

    /// A hub has at least twice this much of a depot's log, which is a day. A rebuild needs totals for anything older.
    pub fn surely_copied(self) -> Duration {
        24 * 60 * self.archive_every
    }

    /// Whether the root keeps each depot's part of such a cell, rather than each cohort's. A maximum over `latest` cannot
    /// be subtracted, so a depot that left a cohort would leave its row unprovable.
    pub fn is_per_depot(self, rule: Rule) -> bool {
        rule.every.is_none() && rule.fold.is_extreme()
    }
}
