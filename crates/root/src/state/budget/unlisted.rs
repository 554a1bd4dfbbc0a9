//! Depots with a new excursion whose report is waiting for credit, or for the roots to count again. Each has an alarm until that arrives.

use tiertrack_query::{DepotId, HubId, Time};

use crate::State;
use tiertrack_protocol::credit::OVERDRAFT;

impl State {
    /// A message that has news is paid for ahead of all others. Each depot is news only once for each report that covers it.
    pub(in crate::state) fn hear_unlisted(&mut self, hub: HubId, depots: Vec<(DepotId, Time)>, cost: u32) {
        let known = self.budget.unlisted.len();
        for (depot, at) in depots {
            if (depot as usize) < self.depots.len() && self.hubs_of_holder(depot).any(|it| it == hub) {
                self.note_unlisted(depot, at);
            }
        }
        if self.budget.unlisted.len() > known {
            self.budget.accounts.entry(hub).and_modify(|account| account.owed += u64::from(cost).min(OVERDRAFT));
        }
    }

    /// To count would risk a fork, or give up a vault that has more. A warm freezer must page someone all the same.
    pub(in crate::state) fn hear_unplaced(&mut self, depots: Vec<(String, Time)>) {
        for (name, at) in depots {
            if let Some(&depot) = self.index.depots.get(&name).filter(|_| self.counts_nothing()) {
                self.note_unlisted(depot, at);
            }
        }
    }

    fn note_unlisted(&mut self, depot: DepotId, at: Time) {
        let at = at.min(self.ticked_at.unwrap_or(at));
        if self.cursor(depot).time < at {
            self.budget.unlisted.entry(depot).or_insert(at);
        }
    }

    pub(in crate::state) fn forget_listed(&mut self) {
        let mut unlisted = std::mem::take(&mut self.budget.unlisted);
        unlisted.retain(|&depot, at| self.cursor(depot).time < *at && self.may_report(depot));
        self.budget.unlisted = unlisted;
    }

    /// Each with the time at which its excursion was confirmed.
    pub fn depots_with_unlisted_excursions(&self) -> impl Iterator<Item = (&str, Time)> {
        self.budget.unlisted.iter().map(|(&depot, &at)| (&*self.catalog.depots[depot as usize].name, at))
    }
}
