//! Which alarms stand. They are part of the replicated state because the answers alone cannot say: a row that was
//! breached and then lost its data looks like one that never was. So no restart or change of leader forgets one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Millis, Time};

use super::State;

/// How long a cleared alarm is remembered, so that its end can still be delivered.
pub const ALARM_MEMORY: Millis = 7 * 86_400_000;

/// What an alarm is about. The gravest sorts first.
///
/// A new kind needs a variant here, a line in [`Trouble::describe`], and a sign in the daemon's `alarms::signs`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Trouble {
    /// The whole of the row's interval is past its limit.
    Breached(RowName),
    /// Some of it is. This stands whenever `Breached` does.
    PossiblyBreached(RowName),
    /// The named depot is stale.
    Stale(String),
    /// The named depot has silent sensors.
    Silent(String),
    /// A second process is running under the named depot's key, and is being refused.
    Copied(String),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowName {
    pub query: String,
    pub group: BTreeMap<String, String>,
}

/// How a trouble is shown in the API and sent to Alertmanager.
pub struct Description<'a> {
    /// Its `kind` in the API.
    pub kind: &'static str,
    pub alert_name: &'static str,
    pub severity: &'static str,
    /// Follows the subject's name, to make a sentence.
    pub summary: &'static str,
    pub subject: Subject<'a>,
}

/// The row that an alarm is about, or the name of the node.
#[derive(Clone, Copy)]
pub enum Subject<'a> {
    Row(&'a RowName),
    Depot(&'a str),
    Hub(&'a str),
    Root(&'a str),
}

impl Trouble {
    pub fn describe(&self) -> Description<'_> {
        use Subject::*;
        let (kind, alert_name, severity, summary, subject) = match self {
            Self::Breached(row) => ("breached", "TiertrackBreached", "critical", "is past its limit", Row(row)),
            Self::PossiblyBreached(row) => {
                ("possibly_breached", "TiertrackPossiblyBreached", "warning", "may be past its limit", Row(row))
            }
            Self::Stale(depot) => ("stale", "TiertrackDepotStale", "warning", "is stale", Depot(depot)),
            Self::Silent(depot) => ("silent", "TiertrackSensorsSilent", "warning", "has silent sensors", Depot(depot)),
            Self::Copied(depot) => ("copied", "TiertrackDepotCopied", "critical", "has a copy running", Depot(depot)),
        };
        Description { kind, alert_name, severity, summary, subject }
    }
}

/// The latest time that a trouble raised an alarm.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Episode {
    pub raised_at: Time,
    pub cleared_at: Option<Time>,
    /// What was seen when it was raised.
    pub reason: String,
}

/// At most a few entries for each depot and each row with a limit, present or gone within [`ALARM_MEMORY`].
pub type Alarms = BTreeMap<Trouble, Episode>;

/// Changes to the alarms. Applying them twice is the same as once.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Verdicts {
    pub time: Time,
    /// Each with its reason.
    pub raise: Vec<(Trouble, String)>,
    pub clear: Vec<Trouble>,
}

impl Episode {
    pub fn stands(&self) -> bool {
        self.cleared_at.is_none()
    }
}

impl Verdicts {
    pub fn is_empty(&self) -> bool {
        self.raise.is_empty() && self.clear.is_empty()
    }

    pub fn apply(self, alarms: &mut Alarms) {
        for (trouble, reason) in self.raise {
            if !alarms.get(&trouble).is_some_and(Episode::stands) {
                alarms.insert(trouble, Episode { raised_at: self.time, cleared_at: None, reason });
            }
        }
        for trouble in &self.clear {
            if let Some(episode) = alarms.get_mut(trouble) {
                // The leader that raised it may have had a faster clock.
                episode.cleared_at.get_or_insert(self.time.max(episode.raised_at + 1));
            }
        }
        alarms.retain(|_, episode| episode.cleared_at.is_none_or(|time| self.time - time < ALARM_MEMORY));
    }
}

impl State {
    pub fn alarms(&self) -> &Alarms {
        &self.alarms
    }
}
