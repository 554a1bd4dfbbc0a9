//! How the traffic limit is shared among hubs, whose needs differ tenfold from one minute to the next.
//!
//! Each hub has a fixed budget of its own, which it can spend with no root to ask. The rest of the limit is a **pool**,
//! which pays **afterwards**: the root moves bytes that a hub has already sent from the hub's account to the pool's, and
//! the hub may then send as many again. Every byte is thus in exactly one account, and no account goes over its part in
//! any minute. Nothing is ever lent ahead, so a hub that dies, pauses or misses a refund holds nothing that others need.
//!
//! Refunds keep each hub's account about as full as the pool is, so hubs run short only when the whole network does.
//! The pool pays out only a fraction of what it has left at each tick, so it slows down smoothly and never runs dry. That
//! fraction is far greater for depots that are moving between hubs.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tiertrack_query::HubId;

use super::command::Mail;
use super::{State, TICK};
use crate::message::ROOT_PULSE;

/// Hubs can only estimate what the kernel adds, so this percentage of the limit is given out.
const GRANTED_PERCENT: u64 = 92;
/// How much of that is in hubs' own budgets.
const OWN_PERCENT: u64 = 60;
/// A refund can wait for a pulse, and the hub takes it off its newest bytes. So the pool's minute is a pulse longer.
const POOL_TICKS: usize = ((60_000 + ROOT_PULSE) / TICK) as usize;
/// What is left is divided by these, to give the most that one tick pays for moves and for all else.
const URGENT_TICKS: u64 = 4;
const ROUTINE_TICKS: u64 = 30;
/// However full the pool is, it tries to keep a hub's account under this percentage, or the second during a recovery.
const FULLEST: u64 = 60;
const FULLEST_IN_RECOVERY: u64 = 25;
const RECOVERY_TICKS: u64 = (5000 / TICK) as u64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Pool {
    /// What was paid at each tick, newest first.
    paid: VecDeque<u64>,
}

impl Pool {
    /// Lets a tick pass, and pays what it can of what is wanted for recoveries and then for routine traffic.
    fn pay(&mut self, bytes_per_s: u64, urgent: &mut [(HubId, u64)], routine: &mut [(HubId, u64)]) {
        self.paid.truncate(POOL_TICKS - 1);
        let room = (60 * bytes_per_s).saturating_sub(self.used());
        let first = divide(room / URGENT_TICKS, urgent);
        let second = divide((room - first) / ROUTINE_TICKS, routine);
        self.paid.push_front(first + second);
    }

    pub fn used(&self) -> u64 {
        self.paid.iter().sum()
    }
}

/// Cuts the greatest wants down, evenly, until all fit in `room`. Returns their sum.
fn divide(room: u64, wants: &mut [(HubId, u64)]) -> u64 {
    wants.sort_unstable_by_key(|&(hub, want)| (want, hub));
    let mut left = room;
    for (others, (_, want)) in (1..=wants.len() as u64).rev().zip(wants) {
        *want = (*want).min(left / others);
        left -= *want;
    }
    room - left
}

impl State {
    /// Bytes a second that each hub has of its own.
    pub(super) fn budget(&self) -> u64 {
        self.limit() * GRANTED_PERCENT * OWN_PERCENT / 10_000 / self.working_hubs()
    }

    pub(super) fn pool_budget(&self) -> u64 {
        self.limit() * GRANTED_PERCENT * (100 - OWN_PERCENT) / 10_000
    }

    /// Depots are moving to this hub.
    pub(super) fn note_recovery(&mut self, hub: HubId) {
        self.seats[hub as usize].recovering_until = self.ticks + RECOVERY_TICKS;
    }

    pub(super) fn refund(&mut self) {
        let fullness = (self.pool.used() * 100 / (60 * self.pool_budget()).max(1)).min(FULLEST);
        let (minute, mut urgent, mut routine) = (60 * self.budget(), Vec::new(), Vec::new());
        for (hub, seat) in (0..).zip(&self.seats).filter(|(_, seat)| seat.link.is_some()) {
            let beyond = |percent: u64| self.meter.owed(hub).saturating_sub(minute * percent / 100);
            if self.ticks < seat.recovering_until && beyond(FULLEST_IN_RECOVERY) > 0 {
                urgent.push((hub, beyond(FULLEST_IN_RECOVERY)));
            } else {
                routine.push((hub, beyond(if seat.throttled { 0 } else { fullness })));
            }
        }
        self.pool.pay(self.pool_budget(), &mut urgent, &mut routine);
        for (hub, bytes) in urgent.into_iter().chain(routine).filter(|&(_, bytes)| bytes > 0) {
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
    fn a_greedy_hub_starves_neither_a_modest_one_nor_a_recovery_and_no_minute_is_over() {
        let (mut pool, mut paid, mut modest) = (Pool::default(), Vec::new(), 0);
        for tick in 1..=10 * MINUTE {
            let recovery = if tick % (2 * MINUTE) == 0 { 2000 } else { 0 };
            let (mut urgent, mut routine) = ([(0, recovery)], [(1, 1_000_000), (2, 100)]);
            pool.pay(1000, &mut urgent, &mut routine);
            assert_eq!(urgent[0].1, recovery);
            modest += routine.iter().find(|paid| paid.0 == 2).unwrap().1;
            paid.push(urgent[0].1 + routine[0].1 + routine[1].1);
        }
        assert!(paid.windows(POOL_TICKS).all(|minute| minute.iter().sum::<u64>() <= 60_000));
        assert!(modest >= 100 * 7 * MINUTE as u64, "{modest}");
        assert!(paid.iter().sum::<u64>() >= 10 * 45_000);
    }
}
