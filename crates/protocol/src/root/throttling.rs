//! Which hubs an answer names as `throttled`.
//!
//! A stale depot is excused from progress only if the hub that it is shown under is named. That is the hub that its last
//! report came through, which need not be the one that keeps it waiting now. So [`State::throttled`] names a hub for
//! its own sake, or for that of a stale depot. The rest of this file gathers the evidence. No value or coverage rests on it.

use tiertrack_query::{DepotId, HubId};

use super::cohort::{Depot, SILENT_TICKS, Seat};
use super::{State, TICK};
use crate::Tuning;
use crate::envelope::Envelope;
use crate::message::Initials;
use crate::packets::{GREETING_BYTES, RESERVE_BYTES};

/// A depot that a throttled hub kept waiting may have to move again, and that takes a while too.
const SLOWED_TICKS: u64 = (20_000 / TICK) as u64;

/// Two handshakes, since the first root to answer may not lead, and what a hub always keeps back.
const REDIAL_BYTES: i64 = (2 * GREETING_BYTES + RESERVE_BYTES) as i64;

/// A depot that confirmed in this lately has time for a move before it is stale.
const CURRENT_TICKS: u64 = (2000 / TICK) as u64;

impl State {
    /// By hub id. A hub is named if it is throttled itself, or if a `stale` depot that is shown under it may be late because
    /// some hub is throttled, or lately was.
    pub(super) fn throttled(&self, stale: impl Iterator<Item = DepotId>) -> Vec<bool> {
        let seat = |hub: HubId| &self.seats[hub as usize];
        let is_slowing = |hub: HubId| seat(hub).throttled || self.ticks < seat(hub).slowing_until;
        let mut named: Vec<bool> = self.seats.iter().map(|seat| seat.throttled).collect();
        for id in stale {
            let depot = &self.depots[id as usize];
            // A hub that has caught up has passed on all that it had, so a depot that has tried no other is simply away.
            let is_away = |hub: HubId| seat(hub).has_caught_up && depot.handled_by.is_empty();
            let slowed_by_its_own = depot.via.is_some_and(|hub| is_slowing(hub) && !is_away(hub));
            let slowed_by_another = depot.handled_by.iter().any(|&(hub, _)| is_slowing(hub));
            let awaits_a_lookup = self.ticks < depot.waiting_until;
            if !depot.released && (slowed_by_its_own || slowed_by_another || awaits_a_lookup) {
                named[depot.via.unwrap_or(self.catalog.depots[id as usize].home) as usize] = true;
            }
        }
        named
    }

    /// Under a limit tighter than the default, a hub that has lost its link may have to save up for the next, and cannot say
    /// so. The root's copy of its account says it instead.
    pub(super) fn note_stranded(&mut self) {
        if self.tuning.limit_ppm < Tuning::default().limit_ppm {
            let (now, own) = (self.tick_time(), Envelope::of_hub(self.budget()));
            for seat in self.seats.iter_mut().filter(|it| it.link.is_none() && it.spent.room(now, own) < REDIAL_BYTES) {
                seat.hear_throttled(true, seat.heard_at);
            }
        }
    }

    /// A throttled hub has depots waiting that it cannot afford to look up.
    pub(super) fn note_waiting(&mut self, hub: HubId, names: Initials) {
        self.seats[hub as usize].heard_at = self.ticks;
        for (depot, _) in self.depots.iter_mut().zip(&self.catalog.depots).filter(|(_, it)| names.may_have(&it.name)) {
            depot.waiting_until = self.ticks + SLOWED_TICKS;
        }
    }
}

impl Seat {
    pub fn hear_throttled(&mut self, throttled: bool, ticks: u64) {
        (self.throttled, self.has_caught_up, self.heard_at) = (throttled, !throttled, ticks);
    }

    /// A throttled hub may be slow to find a new leader too, so it is named for a while after its link ends.
    /// One that is paused or cut off keeps its link, and never says that it has stopped being throttled.
    pub fn tick(&mut self, ticks: u64) {
        self.throttled &= ticks - self.heard_at < if self.link.is_some() { 10 } else { 3 } * SILENT_TICKS;
        if self.throttled {
            self.slowing_until = ticks + SLOWED_TICKS;
        }
    }
}

impl Depot {
    /// A hub has asked about it, or adopted it.
    pub fn note_handler(&mut self, hub: HubId, ticks: u64) {
        self.handled_by.retain(|handler| handler.0 != hub);
        self.handled_by.push((hub, ticks));
    }

    /// A report of it has come through `hub`, of when it confirmed in `age` ticks ago.
    pub fn note_report(&mut self, hub: HubId, ticks: u64, age: u64) {
        if let Some(old) = self.via.replace(hub).filter(|&old| old != hub) {
            self.note_handler(old, 0);
        }
        // One that has asked since may have it now. So may one that asked just before, as it reports on until its welcome.
        let is_recent = |at: u64| at + age + CURRENT_TICKS >= ticks;
        self.handled_by.retain(|&(other, at)| other != hub && (age > CURRENT_TICKS || is_recent(at)));
    }
}
