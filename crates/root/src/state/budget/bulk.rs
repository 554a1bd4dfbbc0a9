//! The bytes for work that can wait: backlogs, and history that is owed.
//!
//! A pool fills at the rate that all other traffic leaves under [`SPARE_PERCENT`] of the limit, and never more slowly than
//! [`LEAST_PERCENT`] but in the minute after a restore. Hubs that have such work ask for it a piece at a time, and each gets as many bytes as
//! any other that is asking.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiertrack_query::HubId;

use super::grants::Round;
use super::minute::Evidence::Counted;
use super::minute::Minute;
use super::{Budget, Limit, SHORT_WINDOW, over};
use tiertrack_protocol::credit::bulk_pieces;
use tiertrack_protocol::packets::{ACK_BYTES, SPARE_PERCENT, ip_bytes};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::MINUTE;

const LEAST_PERCENT: u64 = 5;
/// A piece also costs its ask and two acknowledgements, so it may overdraw the pool by what that earns in this time.
const PIECE_EVERY: Duration = Duration::from_secs(8);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Bulk {
    /// The last grant may have overdrawn it.
    pool: i64,
    /// The bytes a second that it is filling at.
    rate: u64,
    granted: Minute,
    /// What each hub that is waiting has asked for.
    asks: BTreeMap<HubId, u64>,
    /// What each has had, and what the last to be served had had before. One that has been idle starts from there.
    had: BTreeMap<HubId, u64>,
    level: u64,
}

impl Bulk {
    pub fn withdraw(&mut self, hub: HubId) {
        self.asks.remove(&hub);
    }

    pub fn can_serve(&self, hub: HubId) -> bool {
        self.pool > 0 && self.asks.contains_key(&hub)
    }

    pub fn can_serve_any(&self) -> bool {
        self.pool > 0 && !self.asks.is_empty()
    }

    /// The hub that would have had least after a piece of this size, so that a small ask does not wait for large ones.
    fn next(&self, piece: u64) -> Option<(HubId, u64)> {
        let asks = self.asks.iter().map(|(&hub, &bytes)| (hub, bytes));
        asks.min_by_key(|&(hub, bytes)| self.had[&hub] + bytes.min(piece)).filter(|_| self.pool > 0)
    }
}

impl Budget {
    pub fn want_bulk(&mut self, hub: HubId, bytes: u64, limit: Limit) {
        let Bulk { asks, had, level, .. } = &mut self.bulk;
        asks.insert(hub, bytes.clamp(1, limit.usable()));
        had.entry(hub).and_modify(|had| *had = (*level).max(*had)).or_insert(*level);
    }

    pub(super) fn earn_bulk(&mut self, now: Mono, elapsed: Duration, limit: Limit) {
        self.bulk.granted.expire(now);
        let free_rate = |window: Duration| {
            let others = self.sent_within(now, window).saturating_sub(self.bulk.granted.within(now, window, Counted));
            1000 * limit.part(SPARE_PERCENT, window).saturating_sub(others) / window.as_millis() as u64
        };
        let sent = self.sent_within(now, MINUTE) + self.uncounted(now, limit);
        let headroom = limit.part(SPARE_PERCENT, MINUTE).saturating_sub(sent);
        // A minute that is nearly empty has room for whatever burst it holds.
        let shortest = if self.is_nearly_empty(now, limit) { MINUTE } else { SHORT_WINDOW };
        // The minute before a restore may have been mostly bulk, and hubs do not say. The restore needs what is left.
        let least = if self.follows_a_restore(now) { 0 } else { limit.bytes_per_s * LEAST_PERCENT / 100 };
        let rate = free_rate(MINUTE).min(free_rate(shortest)).min(headroom).max(least);
        self.bulk.rate = rate;
        let most = (headroom / 2).max(over(limit.beat, rate));
        let is_unused = self.bulk.pool >= 0 && self.bulk.granted.within(now, MINUTE, Counted) == 0;
        let earned = if is_unused { most } else { over(elapsed, rate).max(1) };
        self.bulk.pool = (self.bulk.pool + earned as i64).min(most as i64);
    }

    /// A root that `is_behind` gives the least pieces.
    pub(super) fn grant_bulk(&mut self, now: Mono, limit: Limit, is_behind: bool, round: &mut Round) {
        let (bulk, [least, whole]) = (&mut self.bulk, bulk_pieces(limit.told_share()));
        let its_part = bulk.pool.max(0) as u64 / bulk.asks.len().max(1) as u64;
        let plenty = if is_behind { 0 } else { its_part.max(over(PIECE_EVERY, bulk.rate).min(whole)) };
        while let Some((hub, asked)) = bulk.next(least.max(plenty)) {
            let piece = least.max(plenty.min(round.surplus));
            let account = self.accounts.get_mut(&hub).expect("a hub asks on its active link");
            let credit = account.credit.as_mut().expect("an ask ends with its link");
            let Some(bytes) = round.grant(hub, credit, asked.min(least), asked.min(piece)) else {
                // Reports take what a full minute frees a few bytes at a time, so there would never be room for a piece.
                return round.close();
            };
            let cost = bytes + ip_bytes(4) + ACK_BYTES;
            account.bulk += bytes;
            bulk.asks.remove(&hub);
            bulk.level = bulk.level.max(bulk.had[&hub]);
            bulk.had.entry(hub).and_modify(|had| *had += cost);
            bulk.pool -= cost as i64;
            bulk.granted.enter(now, Counted, cost);
        }
    }
}
