//! When a depot last confirmed in. The root keeps that twice, since it serves two ends.
//!
//! What an answer shows needs proof, so it rests on a lower bound on one leader's monotonic clock. A move needs only a
//! fair guess, so it goes by the state's own clock, which stands still while there is no leader.

use serde::{Deserialize, Serialize};
use tiertrack_query::Time;

use crate::LeaderClock;
use tiertrack_protocol::time::{Duration, Mono};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Liveness {
    /// When it last confirmed in or was adopted, on the state's clock.
    heard_at: Mono,
    /// That was too long ago when its hub last reported.
    is_overdue: bool,
    confirmed: Option<LeaderClock>,
    /// How far its coverage was ahead of the root's time when it last moved.
    lead: Duration,
    /// The epoch of the leader whose time that was.
    lead_epoch: u64,
}

impl Liveness {
    pub fn is_overdue(&self) -> bool {
        self.is_overdue
    }

    /// A guess at its log time when the root's is `time`, which is after `covered`. A slow report spoils one way of working it
    /// out, and a new leader with another time the other.
    pub fn log_time(&self, covered: Time, now: Mono, time: Time) -> Time {
        (covered + (now - self.heard_at)).min(time + self.lead).max(covered + 1)
    }

    pub(super) fn note_lead(&mut self, covered: Time, roots: Time, epoch: u64) {
        (self.lead, self.lead_epoch) = (Duration::between(roots, covered), epoch);
    }

    /// This leader's time has stepped. A lead on an earlier leader's is left alone, since the step may be back to that.
    pub(super) fn follow_step(&mut self, step: Duration, epoch: u64) {
        if epoch == self.lead_epoch {
            self.lead = self.lead - step;
        }
    }

    pub fn is_older(&self, now: Mono, age: Duration) -> bool {
        now - self.heard_at > age
    }

    /// A lower bound on when it last confirmed in.
    pub fn confirmed(&self) -> Option<LeaderClock> {
        self.confirmed
    }

    /// A report says that it confirmed in `age` ago.
    pub(super) fn hear(&mut self, now: Mono, age: Duration, overdue_after: Duration) {
        self.heard_at = self.heard_at.max(now - age);
        self.is_overdue &= age > overdue_after;
    }

    /// It confirmed in no more than `age` before the leader's clock read `clock`.
    pub(super) fn confirm(&mut self, clock: LeaderClock, age: Duration) {
        let earlier = self.confirmed.filter(|it| it.epoch == clock.epoch).map_or(Mono::LONG_AGO, |it| it.mono);
        self.confirmed = Some(LeaderClock { mono: (clock.mono - age).max(earlier), ..clock });
    }

    /// Call only when its hub has just spoken, so that the hub's silence is not blamed on the depot.
    pub(super) fn judge(&mut self, now: Mono, overdue_after: Duration) {
        self.is_overdue = now - self.heard_at > overdue_after;
    }

    /// It has answered another hub's welcome, so its own hub no longer serves it, however lately it did.
    pub(super) fn has_left(&mut self) {
        self.is_overdue = true;
    }

    pub(super) fn adopted(&mut self, now: Mono) {
        self.heard_at = now;
        self.is_overdue = false;
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor};

    use super::*;
    use crate::{Command, State};
    use tiertrack_protocol::Tuning;

    /// A leader whose clock was wrong at boot carries on from the recorded time, until the hubs have voted.
    #[test]
    fn a_log_is_not_taken_to_be_ahead_of_a_time_that_has_been_corrected() {
        let fleet = Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: vec![] }],
            sensors: vec![FleetSensor { name: "s".into(), depot: "d".into(), labels: vec![] }],
            ..Fleet::default()
        };
        let (catalog, time) = (Catalog::found(&fleet, &Default::default()).unwrap().into(), 1_800_000_000_000);
        let tick = |millis, time| {
            let clock = LeaderClock { epoch: 7, mono: Mono::ZERO + Duration::from_millis(millis) };
            Command::Tick { clock, root: 0, time, is_behind: false }
        };
        let mut state = State::default();
        state.apply(Command::Found { catalog, tuning: Tuning::default(), admin: [0; 32], time });
        state.apply(tick(0, time - 3000));
        state.depots[0].liveness.note_lead(time, time - 3000, 7);
        state.apply(tick(500, time + 500));
        let after_a_slow_report = state.now + Duration::from_secs(3);
        assert_eq!(state.depots[0].liveness.log_time(time, after_a_slow_report, time + 500), time + 500);
    }
}
