//! What the replicated state knows of the network's time. [`crate::Timekeeper`] decides what that is.

use serde::{Deserialize, Serialize};
use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::CLOCK_TOLERANCE;
use tiertrack_protocol::{Now, YEAR_2000};
use tiertrack_query::{Problems, Time};

use crate::{Outcome, State, TimeSet, Timekeeper, Trouble};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClockRecord {
    /// What the time was last set to, which names the stretch since. A time that a root has kept from another is out of date.
    pub era: Option<Time>,
    /// Whether the recorded time is the last at which the network ran. After a founding or a restore it is not, so it bounds no step.
    pub is_unbroken: bool,
}

impl ClockRecord {
    pub fn set_to(time: Time) -> ClockRecord {
        ClockRecord { era: Some(time), is_unbroken: true }
    }
}

impl State {
    /// The last time at which the network is known to have run.
    pub fn recorded_time(&self) -> Option<Time> {
        self.ticked_at.or(self.founded_at).filter(|&time| time >= YEAR_2000)
    }

    pub(super) fn set_time(&mut self, time: Time, accepted_from: Option<String>) {
        (self.clock, self.ticked_at) = (ClockRecord::set_to(time), Some(time));
        self.applied.time_set = Some(TimeSet { time, accepted_from });
    }

    /// `time` is by the clock of `root`.
    pub(super) fn accept_clock(&mut self, who: String, time: Time, root: String) -> Outcome {
        if time < YEAR_2000 {
            return Outcome::Refused(Problems(vec![format!("the clock of {root} has not been set; set it first")]));
        }
        let step = Duration::between(self.recorded_time().unwrap_or(time), time).as_lead();
        let what = format!("accepted the clock of {root}, which was {step} the network's time");
        self.access.record(AuditEntry { time, who, what });
        self.set_time(time, Some(root));
        Outcome::Done
    }
}

/// Whether a node's system clock is within [`CLOCK_TOLERANCE`] of the network's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClockVerdict {
    Right,
    /// It is this far ahead.
    Wrong(Duration),
    /// The node is out of touch, or has yet to say.
    Unknown,
}

impl ClockVerdict {
    fn of(error: Option<Duration>) -> ClockVerdict {
        match error {
            Some(error) if error.abs() > CLOCK_TOLERANCE => ClockVerdict::Wrong(error),
            Some(_) => ClockVerdict::Right,
            None => ClockVerdict::Unknown,
        }
    }
}

impl State {
    /// On the leader, a verdict on each hub and depot of the fleet, and on each root that is in touch.
    pub fn judge_clocks(&self, now: Now, keeper: &Timekeeper) -> Vec<(Trouble, ClockVerdict)> {
        let roots =
            keeper.errors_of_roots(now).into_iter().map(|(name, error)| (Trouble::RootClock(name), Some(error)));
        let hubs = (0..).zip(&self.catalog.hubs).filter(|(_, hub)| !hub.retired).map(|(id, hub)| {
            // Its silence means nothing unless it is free to speak.
            let is_free = self.hubs[id as usize].is_connected() && !self.is_throttled(id);
            let error = keeper.error_of_hub(now, id).filter(|error| is_free || *error != Duration::ZERO);
            (Trouble::HubClock(hub.name.clone()), error)
        });
        let depots =
            (0..self.depots.len() as u32).zip(&self.catalog.depots).filter(|(_, entry)| entry.retired_at.is_none());
        let depots = depots.map(|(depot, entry)| {
            let verdict = match self.cursor(depot).clock_error {
                _ if self.is_absent(depot) => ClockVerdict::Unknown,
                0 => ClockVerdict::Right,
                seconds => ClockVerdict::Wrong(Duration::from_secs(seconds.into())),
            };
            (Trouble::DepotClock(entry.name.clone()), verdict)
        });
        roots.chain(hubs).map(|(trouble, error)| (trouble, ClockVerdict::of(error))).chain(depots).collect()
    }
}
