//! The rate that each hub may always draw: what its routine reports need to keep its depots fresh, as far as that is fair to the others.
//!
//! A hub's size says little of that need, since one warehouse can outweigh a thousand clinics. So size decides only among hubs that
//! together need more than there is.

use tiertrack_query::HubId;

use super::grants::with_slack;
use super::{Account, Budget, Limit, SHORT_WINDOW, WINDOW};
use tiertrack_protocol::packets::ACK_BYTES;
use tiertrack_protocol::time::{Duration, Mono};

/// Reports grow after a failure, so this part of the limit is rationed however small they are.
const LEAST_RATIONED_PART: u64 = 3;
/// What is left of that pays for moves and for credit in hand, however large they are.
const MOST_RATIONED_PERCENT: u64 = 80;
/// No ration is more than this many times the hub's share.
const MOST_SHARES: u64 = 2;

impl Budget {
    /// `depots` says how many a hub speaks for.
    pub(super) fn set_rations(&mut self, now: Mono, limit: Limit, depots: impl Fn(HubId) -> usize) {
        // Half of the limit is shared evenly, and half by depots.
        let sizes = Vec::from_iter(self.accounts.keys().map(|&hub| depots(hub) as u64));
        let (all_depots, rate) = (sizes.iter().sum::<u64>().max(1), limit.usable() / 60);
        let shares = sizes.iter().map(|size| (rate / limit.hubs + rate * size / all_depots) / 2);
        let need = |account: &Account| {
            let report = account.credit.map_or(0, |credit| with_slack(credit.usual()) + ACK_BYTES);
            1000 * report / limit.fresh_spacing().as_millis() as u64
        };
        let hubs = Vec::from_iter(
            self.accounts.values().zip(shares).map(|(it, share)| (need(it).min(MOST_SHARES * share), share)),
        );
        self.routine = hubs.iter().map(|hub| hub.0).sum::<u64>().min(rate * MOST_RATIONED_PERCENT / 100);
        // Handshakes need no credit, and reports may have grown since the surplus was spent. Rations that were then paid in full would
        // run out.
        let whole = self.rations(limit).min(self.pace(now, limit));
        self.accounts.values_mut().zip(divide(whole, &hubs)).for_each(|(account, ration)| account.ration = ration);
    }

    /// All hubs' rations, in bytes a second.
    pub(super) fn rations(&self, limit: Limit) -> u64 {
        self.routine.max(limit.usable() / 60 / LEAST_RATIONED_PART)
    }

    /// The greatest rate that can be kept up for the coming minute.
    fn pace(&self, now: Mono, limit: Limit) -> u64 {
        let until_it_expires = |(length, bytes): (Duration, u64)| {
            1000 * limit.usable().saturating_sub(bytes) / (WINDOW - length).as_millis() as u64
        };
        let stretches = self.minute.stretches(now).take_while(|stretch| stretch.0 <= WINDOW - SHORT_WINDOW);
        stretches.map(until_it_expires).min().unwrap_or(0)
    }
}

/// Divides a rate among hubs, each with its need and its share. Those that need least for their share are satisfied first, and
/// the others have the rest by their shares. So have all, of whatever nobody needs.
fn divide(whole: u64, hubs: &[(u64, u64)]) -> Vec<u64> {
    let mut order = Vec::from_iter(0..hubs.len());
    order.sort_by_key(|&no| (hubs[no].0 << 16) / hubs[no].1.max(1));
    let all_shares = hubs.iter().map(|hub| hub.1).sum::<u64>();
    let (mut rations, mut left, mut shares_left) = (vec![0; hubs.len()], whole, all_shares);
    for no in order {
        let (need, share) = hubs[no];
        rations[no] = need.min(left * share / shares_left.max(1));
        (left, shares_left) = (left - rations[no], shares_left - share);
    }
    rations.iter().zip(hubs).map(|(ration, hub)| ration + left * hub.1 / all_shares.max(1)).collect()
}
