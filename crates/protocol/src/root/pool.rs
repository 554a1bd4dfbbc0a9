//! How the traffic limit is shared among hubs, whose needs differ tenfold from one minute to the next.
//!
//! Each hub has a fixed budget of its own, which it can spend with no root to ask. The rest of the limit is a **pool**,
//! which pays **afterwards**: the root moves bytes that a hub has already sent from the hub's account to the pool's, and
//! the hub may then send as many again. Every byte is thus in exactly one account, and no account goes over its part in
//! any minute. Nothing is ever lent ahead, so a hub that dies, pauses or misses a refund holds nothing that others need.
//!
//! Refunds keep each hub's account about as full as the pool is, so hubs run short only when the whole network does.
//! The pool pays out only a fraction of what it has left at each tick, so it slows down smoothly and never runs dry. That
//! fraction is far greater for depots that are moving between hubs. When it cannot pay everybody, most goes to the hubs
//! that have kept most depots waiting longest.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tiertrack_query::HubId;

use super::command::Mail;
use super::{State, TICK};
use crate::message::ROOT_PULSE;

/// Hubs can only estimate what the kernel adds, so this percentage of the limit is given out.
const GRANTED_PERCENT: u64 = 95;
/// How much of that is in hubs' own budgets.
const OWN_PERCENT: u64 = 60;
/// Under a tight limit a hub still gets this many bytes a second, if there are so many, since it must find a root unaided.
const LEAST_OWN: u64 = 250;
/// A refund can wait for a pulse, and the hub takes it off its newest bytes. So the pool's minute is a pulse longer.
const POOL_TICKS: usize = ((60_000 + ROOT_PULSE) / TICK) as usize;
/// What is left is divided by these, to give the most that one tick pays for moves and for all else.
const URGENT_TICKS: u64 = 4;
const ROUTINE_TICKS: u64 = 16;
/// The part of the pool that only moves can use.
const RESERVE_PERCENT: u64 = 8;
/// A hub weighs more as its last report ages, between these limits.
const PROMPT_TICKS: u64 = (2000 / TICK) as u64;
const LATEST_TICKS: u64 = (60_000 / TICK) as u64;
/// However full the pool is, it tries to keep a hub's account under this percentage, or the second during a recovery.
const FULLEST: u64 = 60;
const FULLEST_IN_RECOVERY: u64 = 45;
const RECOVERY_TICKS: u64 = (5000 / TICK) as u64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Pool {
    /// What was paid at each tick, newest first.
    paid: VecDeque<u64>,
}

/// Bytes that a hub could be refunded, and how much that matters.
#[derive(Clone, Copy, Debug)]
struct Want {
    hub: HubId,
    bytes: u64,
    weight: u64,
}

impl Pool {
    /// Lets a tick pass, and cuts the wants down to what is paid.
    fn pay(&mut self, bytes_per_s: u64, urgent: &mut [Want], routine: &mut [Want]) {
        self.paid.truncate(POOL_TICKS - 1);
        let room = (60 * bytes_per_s).saturating_sub(self.used());
        let first = divide(room / URGENT_TICKS, urgent);
        let spare = (room - first).saturating_sub(60 * bytes_per_s * RESERVE_PERCENT / 100);
        // Spent in one go, it would come free in one go, a minute later, and pay nothing in between.
        let steady = bytes_per_s * TICK as u64 / 1000;
        let most = if room >= 30 * bytes_per_s { spare } else { steady.saturating_sub(first) };
        self.paid.push_front(first + divide(most.min(spare / ROUTINE_TICKS), routine));
    }

    pub fn used(&self) -> u64 {
        self.paid.iter().sum()
    }
}

/// Shares `room` out by weight, passing on what any does not want. Returns what was used.
fn divide(room: u64, wants: &mut [Want]) -> u64 {
    let times = |a: u64, b: u64| u128::from(a) * u128::from(b);
    wants.sort_by(|a, b| times(a.bytes, b.weight).cmp(&times(b.bytes, a.weight)));
    let (mut left, mut weights) = (room, wants.iter().map(|want| want.weight).sum::<u64>());
    for want in wants {
        want.bytes = want.bytes.min((times(left, want.weight) / u128::from(weights)) as u64);
        (left, weights) = (left - want.bytes, weights - want.weight);
    }
    room - left
}

impl State {
    /// Bytes a second that each hub has of its own.
    pub(super) fn budget(&self) -> u64 {
        let even = self.limit() * GRANTED_PERCENT / 100 / self.working_hubs();
        (even * OWN_PERCENT / 100).max(LEAST_OWN.min(even))
    }

    pub(super) fn pool_budget(&self) -> u64 {
        self.limit() * GRANTED_PERCENT / 100 - self.budget() * self.working_hubs()
    }

    fn fullness(&self) -> u64 {
        (self.pool.used() * 100).checked_div(60 * self.pool_budget()).unwrap_or(100)
    }

    pub(super) fn is_ample(&self) -> bool {
        self.fullness() < FULLEST && self.pool_budget() >= self.budget() / 2
    }

    /// Depots are moving to this hub.
    pub(super) fn note_recovery(&mut self, hub: HubId) {
        self.seats[hub as usize].recovering_until = self.ticks + RECOVERY_TICKS;
    }

    pub(super) fn refund(&mut self) {
        let fullness = self.fullness().min(FULLEST);
        let (minute, mut urgent, mut routine) = (60 * self.budget(), Vec::new(), Vec::new());
        for (hub, seat) in (0..).zip(&self.seats).filter(|(_, seat)| seat.link.is_some()) {
            let depots = seat.cohort.map_or(0, |id| self.cohorts[&id].members.len() as u64);
            let weight = (1 + depots) * (self.ticks - seat.reported_at).clamp(PROMPT_TICKS, LATEST_TICKS).pow(2);
            let owed = self.meter.owed(hub);
            let beyond = |percent: u64| Want { hub, bytes: owed.saturating_sub(minute * percent / 100), weight };
            if self.ticks < seat.recovering_until && beyond(FULLEST_IN_RECOVERY).bytes > 0 {
                urgent.push(beyond(FULLEST_IN_RECOVERY));
            } else {
                routine.push(beyond(if seat.throttled { 0 } else { fullness }));
            }
        }
        self.pool.pay(self.pool_budget(), &mut urgent, &mut routine);
        for Want { hub, bytes, .. } in urgent.into_iter().chain(routine).filter(|want| want.bytes > 0) {
            self.meter.refund(hub, bytes);
            self.applied.mail.extend(self.seats[hub as usize].link.map(|link| (link, Mail::Refund(bytes))));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: usize = (60_000 / TICK) as usize;

    #[test]
    fn greedy_hubs_share_by_weight_and_starve_no_move_and_no_minute_is_over() {
        let want = |hub, bytes, weight| Want { hub, bytes, weight };
        let (mut pool, mut ticks, mut hubs) = (Pool::default(), Vec::new(), [0; 4]);
        for tick in 1..=10 * MINUTE {
            let mut urgent = [want(0, if tick % MINUTE == 0 { 10_000 } else { 0 }, 1)];
            let mut routine = [want(1, 1 << 30, 1), want(2, 1 << 30, 3), want(3, 10, 1)];
            pool.pay(10_000, &mut urgent, &mut routine);
            urgent.iter().chain(&routine).for_each(|paid| hubs[paid.hub as usize] += paid.bytes);
            ticks.push(urgent.iter().chain(&routine).map(|paid| paid.bytes).sum::<u64>());
        }
        assert!(ticks.windows(POOL_TICKS).all(|minute| minute.iter().sum::<u64>() <= 600_000));
        assert_eq!(hubs[0], 100_000);
        assert!(hubs[2].abs_diff(3 * hubs[1]) < hubs[2] / 100, "{hubs:?}");
        assert!(hubs[3] >= 9000 && hubs.iter().sum::<u64>() >= 4_500_000, "{hubs:?}");
    }
}
