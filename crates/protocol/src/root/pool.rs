//! How the traffic limit is shared among hubs, whose needs differ tenfold from one minute to the next.
//!
//! Each hub has a fixed budget of its own, which it can spend with no root to ask. The rest of the limit is a **pool**,
//! which pays **afterwards**: the root moves bytes that a hub has already sent from the hub's account to the pool's, and
//! the hub may then send as many again. Every byte is thus in exactly one account, and no account goes over its part in
//! any minute. Nothing is ever lent ahead, so a hub that dies, pauses or misses a refund holds nothing that others need.
//!
//! What a hub holds unspent is lost to the others. So the root keeps a copy of each account, and refunds only enough to
//! leave the hub some **headroom**: nearly its whole burst while the pool is full, and just enough to go on from one refund
//! to the next when it is not. Hubs thus run short only when the whole network does. The pool then serves depots that are
//! moving between hubs, and beside them the **overdue** hub that has kept most depots waiting longest. Routine comes last.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use tiertrack_query::{HubId, Millis};

use super::command::Mail;
use super::{State, TICK};
use crate::envelope::{Envelope, Spending};
use crate::message::ROOT_PULSE;

/// Hubs can only estimate what the kernel adds, so this percentage of the limit is given out.
const GRANTED_PERCENT: u64 = 95;
/// How much of that is in hubs' own budgets.
const OWN_PERCENT: u64 = 60;
/// Under a tight limit a hub still gets this many bytes a second, if there are so many, since it must find a root unaided.
const LEAST_OWN: u64 = 250;
/// In milliseconds of the pool's budget: its burst, the part of that which only moves and overdue hubs can use, and how
/// much more makes it ample.
const BURST: Millis = 24_000;
const RESERVE: u64 = 2000;
const AMPLE: u64 = 2000;
/// One tick pays no more than what is left divided by this, so that the last of it is shared by weight.
const SHARES: u64 = 4;
/// The same for overdue hubs, which thus get two fifths of a dry pool however many moves there are.
const OVERDUE_SHARES: u64 = 6;
/// A hub weighs more as its last report ages, between these limits.
const PROMPT_TICKS: u64 = (2000 / TICK) as u64;
const LATEST_TICKS: u64 = (60_000 / TICK) as u64;
/// The least and the most headroom, as percentages of a hub's burst.
const HEADROOM: (u64, u64) = (40, 90);
/// A throttled hub that has not reported for this long is saving up, and not just resting for a beat.
const OVERDUE_TICKS: u64 = (4500 / TICK) as u64;
const RECOVERY_TICKS: u64 = (5000 / TICK) as u64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Pool {
    paid: Spending,
}

/// Bytes that a hub could be refunded, and how much that matters.
#[derive(Clone, Copy, Debug)]
struct Want {
    hub: HubId,
    bytes: u64,
    weight: u64,
}

impl Pool {
    /// Cuts one tick's wants down to what is paid.
    fn pay(&mut self, now: Millis, bytes_per_s: u64, [urgent, overdue, routine]: &mut [Vec<Want>; 3]) {
        let room = self.room(now, bytes_per_s);
        let first = divide(room / SHARES, urgent) + take_turns(room / OVERDUE_SHARES, overdue);
        let spare = (room - first).saturating_sub(bytes_per_s * RESERVE / 1000);
        self.paid.add(now, first + divide(spare / SHARES, routine));
    }

    fn room(&self, now: Millis, bytes_per_s: u64) -> u64 {
        // A refund can wait for a pulse, and the hub takes it off its newest bytes. So the pool's minute is a pulse longer.
        self.paid.room(now, Envelope { bytes_per_s, burst: BURST, window: 60_000 + ROOT_PULSE }).max(0) as u64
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

/// Gives `room` to the weightiest first, since half a report is of no use to anyone. Returns what was used.
fn take_turns(room: u64, wants: &mut [Want]) -> u64 {
    wants.sort_by_key(|want| Reverse(want.weight));
    let mut left = room;
    for want in wants {
        want.bytes = want.bytes.min(left);
        left -= want.bytes;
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

    /// Ticks stop while there is no leader, so this clock is never fast.
    pub(super) fn tick_time(&self) -> Millis {
        self.ticks as Millis * TICK
    }

    /// What the pool could pay now, in milliseconds of its budget.
    fn plenty(&self) -> u64 {
        (self.pool.room(self.tick_time(), self.pool_budget()) * 1000).checked_div(self.pool_budget()).unwrap_or(0)
    }

    pub(super) fn is_ample(&self) -> bool {
        self.plenty() >= RESERVE + AMPLE && self.pool_budget() >= self.budget() / 2
    }

    /// What is in a hub's own account, as ages and bytes.
    pub(super) fn spent(&self, hub: HubId) -> Vec<(Millis, u64)> {
        self.seats[hub as usize].spent.recent(self.tick_time(), Envelope::of_hub(self.budget())).collect()
    }

    /// Depots are moving to this hub.
    pub(super) fn note_recovery(&mut self, hub: HubId) {
        self.seats[hub as usize].recovering_until = self.ticks + RECOVERY_TICKS;
    }

    pub(super) fn is_recovering(&self, hub: HubId) -> bool {
        self.ticks < self.seats[hub as usize].recovering_until
    }

    pub(super) fn refund(&mut self) {
        let (now, own) = (self.tick_time(), Envelope::of_hub(self.budget()));
        let mut wants: [Vec<Want>; 3] = Default::default();
        let [urgent, overdue, routine] = &mut wants;
        let usual = HEADROOM.0 + (HEADROOM.1 - HEADROOM.0) * self.plenty() / BURST as u64;
        for (hub, seat) in (0..).zip(&self.seats).filter(|(_, seat)| seat.link.is_some()) {
            let depots = seat.cohort.map_or(0, |id| self.cohorts[&id].members.len() as u64);
            let weight = (1 + depots) * (self.ticks - seat.reported_at).clamp(PROMPT_TICKS, LATEST_TICKS).pow(2);
            let room = seat.spent.room(now, own);
            let up_to =
                |percent| Want { hub, bytes: ((own.most(0) * percent / 100) as i64 - room).max(0) as u64, weight };
            let is_recovering = self.is_recovering(hub);
            if is_recovering && up_to(HEADROOM.0).bytes > 0 {
                urgent.push(up_to(usual));
            } else if seat.throttled && depots > 0 && self.ticks - seat.reported_at > OVERDUE_TICKS {
                overdue.push(up_to(HEADROOM.1));
            } else {
                routine.push(up_to(if is_recovering { HEADROOM.1 } else { usual }));
            }
        }
        self.pool.pay(now, self.pool_budget(), &mut wants);
        for Want { hub, bytes, .. } in wants.into_iter().flatten().filter(|want| want.bytes > 0) {
            self.seats[hub as usize].spent.refund(bytes);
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
            let urgent = vec![want(0, if tick % MINUTE == 0 { 5000 } else { 0 }, 1)];
            let mut wants = [urgent, vec![], vec![want(1, 1 << 30, 1), want(2, 1 << 30, 3), want(3, 10, 1)]];
            pool.pay(tick as Millis * TICK, 10_000, &mut wants);
            wants.iter().flatten().for_each(|paid| hubs[paid.hub as usize] += paid.bytes);
            ticks.push(wants.iter().flatten().map(|paid| paid.bytes).sum::<u64>());
        }
        assert!(
            ticks.windows(MINUTE + (ROOT_PULSE / TICK) as usize).all(|minute| minute.iter().sum::<u64>() <= 600_000)
        );
        assert_eq!(hubs[0], 50_000);
        assert!(hubs[2].abs_diff(3 * hubs[1]) < hubs[2] / 100, "{hubs:?}");
        assert!(hubs[3] >= 9000 && hubs.iter().sum::<u64>() >= 5_200_000, "{hubs:?}");
    }

    #[test]
    fn endless_moves_leave_a_share_for_overdue_hubs_and_it_goes_to_one_at_a_time() {
        let want = |hub, weight| Want { hub, bytes: 1 << 30, weight };
        let (mut pool, mut hubs) = (Pool::default(), [0; 4]);
        for tick in 1..=2 * MINUTE {
            let mut wants = [vec![want(0, 1)], vec![want(1, 2), want(2, 3)], vec![want(3, 1)]];
            pool.pay(tick as Millis * TICK, 10_000, &mut wants);
            wants.iter().flatten().for_each(|paid| hubs[paid.hub as usize] += paid.bytes);
        }
        assert!(hubs[1] == 0 && 3 * hubs[2] > hubs.iter().sum(), "{hubs:?}");
    }
}
