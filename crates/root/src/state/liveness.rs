//! When a depot last confirmed in. The root keeps that twice, since it serves two ends.
//!
//! What an answer shows needs proof, so it rests on a lower bound on one leader's monotonic clock. A move needs only a
//! fair guess, so it goes by the state's own clock, which stands still while there is no leader.

use serde::{Deserialize, Serialize};
use tiertrack_query::DepotId;

use crate::{LeaderClock, State};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::STALE_AFTER;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Liveness {
    /// When it last confirmed in or was adopted, on the state's clock.
    heard_at: Mono,
    /// That was too long ago when its hub last reported.
    is_overdue: bool,
    confirmed: Option<LeaderClock>,
    /// The same moment on the state's clock.
    #[serde(default)]
    confirmed_at: Mono,
    #[serde(default)]
    adopted_at: Option<Mono>,
}

impl Liveness {
    pub fn is_overdue(&self) -> bool {
        self.is_overdue
    }

    pub(super) fn heard_at(&self) -> Mono {
        self.heard_at
    }

    pub fn is_older(&self, now: Mono, age: Duration) -> bool {
        now - self.heard_at > age
    }

    /// A lower bound on when it last confirmed in.
    pub fn confirmed(&self) -> Option<LeaderClock> {
        self.confirmed
    }

    /// An upper bound on how long ago that was, given upper bounds on recent leaders' clocks.
    pub fn age(&self, leaders: &[LeaderClock]) -> Option<Duration> {
        let LeaderClock { epoch, mono: at } = self.confirmed?;
        leaders.iter().find(|it| it.epoch == epoch).map(|it| it.mono.saturating_since(at))
    }

    /// Whether its last confirmation is older than this, even to a root that never knew that leader's clock.
    pub fn has_lapsed(&self, now: Mono, age: Duration) -> bool {
        self.unconfirmed_for(now) > age
    }

    pub(super) fn unconfirmed_for(&self, now: Mono) -> Duration {
        now - self.confirmed_at
    }

    /// A report says that it confirmed in `age` ago.
    pub(super) fn hear(&mut self, now: Mono, age: Duration, overdue_after: Duration) {
        self.heard_at = self.heard_at.max(now - age);
        self.is_overdue &= age > overdue_after;
    }

    /// It confirmed in no more than `age` before the leader's clock read `clock`.
    pub(super) fn confirm(&mut self, now: Mono, clock: LeaderClock, age: Duration, leeway: Duration) {
        // A report that confirms nothing must not replace what an earlier leader heard.
        if age >= STALE_AFTER + leeway && now - age < self.confirmed_at && self.confirmed.is_some() {
            return;
        }
        self.confirmed_at = self.confirmed_at.max(now - age);
        let earlier = self.confirmed.filter(|it| it.epoch == clock.epoch).map_or(Mono::LONG_AGO, |it| it.mono);
        self.confirmed = Some(LeaderClock { mono: (clock.mono - age).max(earlier), ..clock });
    }

    /// Call only when its hub has just spoken, so that the hub's silence is not blamed on the depot.
    pub(super) fn judge(&mut self, is_overdue: bool) {
        self.is_overdue = is_overdue;
    }

    /// It has answered another hub's welcome, so its own hub no longer serves it, however lately it did.
    pub(super) fn has_left(&mut self) {
        self.is_overdue = true;
    }

    pub(super) fn adopted(&mut self, now: Mono) {
        (self.heard_at, self.adopted_at) = (now, Some(now));
        self.is_overdue = false;
    }

    /// Whether it has been with its hub for so long.
    pub(super) fn has_stayed(&self, now: Mono, time: Duration) -> bool {
        self.adopted_at.is_none_or(|at| now - at >= time)
    }
}

impl State {
    /// How much longer than others a depot may go unheard.
    pub(crate) fn leeway(&self, depot: DepotId) -> Duration {
        Duration::from_millis(self.catalog.depots[depot as usize].stale_after.leeway())
    }

    pub(super) fn is_quiet(&self, depot: DepotId) -> bool {
        self.catalog.depots[depot as usize].stale_after.is_quiet()
    }

    /// How much longer than a beat it goes between reports.
    pub(super) fn rest(&self, depot: DepotId) -> Duration {
        self.tuning.rest(self.catalog.depots[depot as usize].stale_after)
    }

    pub(super) fn overdue_after(&self, depot: DepotId) -> Duration {
        self.tuning.depot_overdue() + self.rest(depot)
    }

    /// Whether a depot has not confirmed in for long enough to be stale.
    pub(super) fn is_absent(&self, depot: DepotId) -> bool {
        self.depots[depot as usize].liveness.is_older(self.now, STALE_AFTER + self.leeway(depot))
    }
}
