//! Keeps room under the limit for the next change of leader, while such changes are happening.
//!
//! One costs up to a quarter of a minute's limit at a stroke. If routine reports have used that room, every hub runs dry
//! together, and depots are stale until the minute has passed. So near the limit, hubs give way early and by a little:
//! first what can wait for the beat, and then every other beat, starting where that delays fewest depots.
//!
//! A network whose roots are steady is asked for nothing. No bound rests on any of this.

use tiertrack_query::HubId;

use super::{State, TICK};
use crate::message::Strain;

/// The percentages of the limit at which hubs become thrifty, and at which the smallest and the largest halve their reports.
const THRIFTY: u64 = 55;
const HALVED: (u64, u64) = (66, 78);
/// How long a leader expects to go the way of the last.
const WARY_TICKS: u64 = (180_000 / TICK) as u64;
/// A leader that starts before this tick is part of the network's own start.
const FOUNDING_TICKS: u64 = (10_000 / TICK) as u64;

/// One leader's.
#[derive(Default)]
pub(super) struct Thrift {
    first_tick: Option<u64>,
    /// Zero unless it is wary.
    used_percent: u64,
}

impl Thrift {
    pub fn tick(&mut self, state: &State) {
        let first = *self.first_tick.get_or_insert(state.ticks);
        let is_wary = first > FOUNDING_TICKS && state.ticks - first < WARY_TICKS;
        self.used_percent = if is_wary { state.used_percent() } else { 0 };
    }

    pub fn strain(&self, state: &State, hub: HubId) -> Strain {
        let depots = state.seats[hub as usize].cohort.map_or(0, |id| state.cohorts[&id].members.len() as u64);
        let large = (2 * state.depots.len() as u64 / state.working_hubs()).max(1);
        let halved = HALVED.0 + (HALVED.1 - HALVED.0) * depots.min(large) / large;
        match self.used_percent {
            // It will be named as throttled, so it must really have used up its own part.
            used if used >= halved && state.sent_in_minute(hub) >= 60 * state.budget() => Strain::Halved,
            THRIFTY.. => Strain::Thrifty,
            _ => Strain::Easy,
        }
    }
}
