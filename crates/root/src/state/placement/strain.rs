//! Whose fault it is that a depot is late. It is overdue, and so moved, only if another hub would be likely to do better.
//!
//! A move costs two hubs and the root work and bytes, and voids a report of the hub that is left. So if lateness that comes of those
//! were cause for a move, moves would feed themselves. Three things are therefore not held against a hub's depots:
//!
//! - the time that its word took to come and to be applied, up to a second, or all of it while the hub is throttled or busy;
//! - a report that crossed with the root's own sync, and so is void;
//! - a beat or more at a hub that says that it is busy. A hub that has failed cannot say that, so it is left as soon as ever.

use serde::{Deserialize, Serialize};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{ANSWER, MINUTE, OVERLOAD_REMEMBERED};
use tiertrack_query::{DepotId, HubId};

use crate::{LeaderClock, State};

/// A busy hub that goes on falling behind loses its depots in this many parts, half a beat of lateness apart. So it keeps what it can carry.
const PARTS: DepotId = 4;

/// What may be making a hub late, though it is well.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Strain {
    /// When it first and last said that it is busy, in its latest such spell.
    busy: Option<(Mono, Mono)>,
    /// When a spell was last more than a passing stall.
    overloaded_at: Option<Mono>,
    synced_at: Option<Mono>,
}

impl Strain {
    pub fn note_sync(&mut self, now: Mono) {
        self.synced_at = Some(now);
    }

    pub(super) fn was_overloaded(&self, now: Mono) -> bool {
        self.overloaded_at.is_some_and(|at| now - at < OVERLOAD_REMEMBERED)
    }
}

/// A hub's word for a beat, as evidence against the members that it has no news of.
#[derive(Clone, Copy)]
pub(in crate::state) struct Word {
    hub: HubId,
    /// When it arrived, and how much of its time on the way is excused.
    arrived: LeaderClock,
    excused: Duration,
    has_crossed_a_sync: bool,
}

impl State {
    pub(in crate::state) fn hear_busy(&mut self, hub: HubId) {
        let (now, goes_on) = (self.now, self.is_hub_busy(hub));
        let strain = &mut self.hubs[hub as usize].strain;
        if strain.busy.is_none_or(|(_, last)| now - last >= MINUTE) {
            tracing::info!(hub = self.catalog.hubs[hub as usize].name, "a hub is busy: it is short of processor time");
        }
        let since = strain.busy.filter(|_| goes_on).map_or(now, |(first, _)| first);
        strain.busy = Some((since, now));
        if now - since >= self.tuning.busy_for() {
            strain.overloaded_at = Some(now);
        }
    }

    pub(in crate::state) fn is_hub_busy(&self, hub: HubId) -> bool {
        let record = &self.hubs[hub as usize];
        record.is_up() && record.strain.busy.is_some_and(|(_, last)| self.now - last < self.tuning.busy_for())
    }

    /// Whether a depot's hub is busy, and an `other` is too.
    pub(super) fn is_busy_like(&self, id: DepotId, other: HubId) -> bool {
        self.is_hub_busy(other) && self.hub_of(id).is_some_and(|own| own != other && self.is_hub_busy(own))
    }

    /// `is_taken` is for a report that is not void.
    pub(in crate::state) fn weigh_word(&self, hub: HubId, arrival: (LeaderClock, Duration), is_taken: bool) -> Word {
        let (arrived, transit) = arrival;
        let excused = if self.is_throttled(hub) || self.is_hub_busy(hub) { transit } else { transit.min(ANSWER) };
        let is_recent = |at: Mono| self.now - at <= ANSWER + excused;
        let has_crossed_a_sync = !is_taken && self.hubs[hub as usize].strain.synced_at.is_some_and(is_recent);
        Word { hub, arrived, excused, has_crossed_a_sync }
    }

    /// Returns whether it is overdue. An excuse keeps it from becoming so, but only news of it ends that.
    pub(super) fn judge_member(&mut self, id: DepotId, word: Word) -> bool {
        let (liveness, limit) = (&self.depots[id as usize].liveness, self.overdue_after(id));
        let has_no_excuse = || {
            let limit = limit + word.excused + self.patience(id, word);
            // The state's own clock moves only at each tick, and runs on while a command waits to be applied.
            liveness.is_older(self.now, limit) && liveness.age(&[word.arrived]).is_none_or(|age| age > limit)
        };
        let is_overdue =
            liveness.is_older(self.now, limit) && (liveness.is_overdue() || self.is_as_release_0_5 || has_no_excuse());
        if is_overdue != liveness.is_overdue() {
            self.depots[id as usize].liveness.judge(is_overdue);
        }
        is_overdue
    }

    /// A busy hub's guests are the first to go.
    fn patience(&self, id: DepotId, word: Word) -> Duration {
        let (beat, is_at_home) = (self.tuning.beat, self.catalog.depots[id as usize].home == word.hub);
        match self.is_hub_busy(word.hub) {
            true if is_at_home => beat + i64::from(id % PARTS) * beat / 2,
            false if !word.has_crossed_a_sync => Duration::ZERO,
            _ => beat,
        }
    }
}
