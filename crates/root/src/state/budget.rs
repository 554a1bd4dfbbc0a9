//! The traffic limit: one sliding minute for the whole network, from which each hub is granted credit ahead.
//!
//! **What was sent in the last minute, all unspent credit and all hubs' dial buckets fit within the limit,** so it holds whenever hubs
//! choose to spend. Each hub has a **ration**: its part of what routine reports need to keep depots fresh, which is never under
//! a third of the limit. Word of a depot's first new excursion goes ahead even of that. What is left of every minute after the rations that
//! are still to come is the **surplus**. That pays for held messages, from the smallest, and then for more frequent reports.
//! The contract lets depots wait only while the limit is in use, so when it is not, the rations give way. Work that can
//! wait, such as a long backlog or a move home, is begun only while there is [spare](Budget::has_spare).
//!
//! The budget is replicated, and outlasts any leader. `minute` keeps the books, and `grants` serves the hubs.

mod bulk;
mod grants;
mod minute;
mod rations;
mod spacing;
mod standstills;
#[cfg(test)]
mod tests;
mod unlisted;
mod visitors;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiertrack_query::{DepotId, HubId, Time};

use self::bulk::Bulk;
pub use self::grants::Grant;
use self::minute::Evidence::{Assumed, Counted, Inherited};
use self::minute::{Minute, WINDOW};
use self::standstills::Standstills;
use self::visitors::Visitors;
use tiertrack_protocol::credit::{Credit, Spacing};
use tiertrack_protocol::message::{HubToRoot, Usage};
use tiertrack_protocol::packets::{DIAL_BURST_BYTES, DIAL_BYTES_PER_S, HANDSHAKE_BYTES, IN_USE_PERCENT, SPARE_PERCENT};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{ANSWER, LEAST_FRESHNESS, MINUTE, ROOT_TO_HUB_HEARTBEAT, TICK, WIRED_LOSS};

/// Rates are judged over no less than this.
const SHORT_WINDOW: Duration = Duration::from_secs(10);
/// Of the limit: the margin for resent packets, and the most that is kept for dials.
const MARGIN_PERCENT: u64 = 3;
const DIAL_PERCENT: u64 = 10;

/// The limit, and what it is shared among.
#[derive(Clone, Copy)]
pub(super) struct Limit {
    pub bytes_per_s: u64,
    pub hubs: u64,
    pub beat: Duration,
}

impl Limit {
    /// So much of the limit's rate, for so long.
    fn part(self, percent: u64, time: Duration) -> u64 {
        over(time, percent * self.bytes_per_s) / 100
    }

    /// What can be granted in a minute.
    fn usable(self) -> u64 {
        self.part(100 - MARGIN_PERCENT, MINUTE) - self.hubs * self.kept_for_dials(DIAL_BURST_BYTES)
    }

    /// What is kept for so much of one hub's dial bucket. That is all of it, unless the limit has been set below its default.
    fn kept_for_dials(self, bytes: u64) -> u64 {
        bytes * (self.part(DIAL_PERCENT, MINUTE) / self.hubs).min(DIAL_BURST_BYTES) / DIAL_BURST_BYTES
    }

    /// How far apart reports may be without making a depot stale. They cover it to a beat ago, and wait for a tick.
    fn fresh_spacing(self) -> Duration {
        (LEAST_FRESHNESS - self.beat - TICK - WIRED_LOSS).max(self.beat)
    }

    pub fn share(self) -> u64 {
        self.usable() / self.hubs
    }

    /// The share that a hub is told of, by which it sizes the pieces of a backlog. A lone hub's would take too much of the limit at once.
    pub fn told_share(self) -> u64 {
        self.usable() / self.hubs.max(2)
    }

    /// What a hub that has no root may be spending on dials that never arrive.
    fn dial_bytes_per_s(self) -> u64 {
        DIAL_BYTES_PER_S.min(self.bytes_per_s / self.hubs / 8)
    }
}

fn over(time: Duration, bytes_per_s: u64) -> u64 {
    bytes_per_s * time.max(Duration::ZERO).as_millis() as u64 / 1000
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
struct Account {
    /// `None` while the hub has no active link.
    credit: Option<Credit>,
    /// Credit that was taken as spent because its link ended, and when.
    written_off: Vec<(Mono, u64)>,
    /// Its ration in bytes a second, and what it has yet to draw of that.
    ration: u64,
    saved: u64,
    /// What it has spent on word of new excursions, and has yet to be granted.
    owed: u64,
    /// What its dial bucket is known to lack, for handshakes that are in the minute; and what has been repaid on this link.
    dial_debt: u64,
    repaid: u64,
    /// The part of this link's credit that was for bulk work.
    bulk: u64,
    /// Its place in the queue for the surplus.
    waiting_since: Option<Mono>,
    /// When it last sent anything on credit, when it last had its say for a beat, and when it last had to wait.
    spent_at: Mono,
    reported_at: Mono,
    refused_at: Option<Mono>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Budget {
    minute: Minute,
    accounts: BTreeMap<HubId, Account>,
    /// The part of a minute that has been entered on hubs' word, in the units of a [`Usage`].
    inherited: u64,
    standstills: Standstills,
    /// When this state was loaded from the vault, until a hub has shown that there was a later one.
    loaded_at: Option<Mono>,
    /// What all hubs' routine reports need, in bytes a second.
    routine: u64,
    /// When the limit was last in use, and what may be granted beyond the surplus in this tick if that is long ago.
    in_use_at: Option<Mono>,
    beyond_surplus: u64,
    /// When the first excursion that is waiting for credit was confirmed.
    unlisted: BTreeMap<DepotId, Time>,
    visitors: Visitors,
    spacing: Spacing,
    bulk: Bulk,
}

impl Budget {
    /// Forgets the minute in which a backup was made, and the credit of links that ended long ago.
    pub fn forget(&mut self) {
        let reset =
            |account: &Account| Account { credit: account.credit.map(|_| Credit::default()), ..Account::default() };
        let accounts = self.accounts.iter().map(|(&hub, account)| (hub, reset(account))).collect();
        *self = Budget { accounts, visitors: std::mem::take(&mut self.visitors), ..Budget::default() };
    }

    /// Enters bytes that needed no credit: handshakes, acknowledgements and pings. A figure below zero corrects the latest.
    pub fn charge(&mut self, now: Mono, bytes: i64) {
        match u64::try_from(bytes) {
            Ok(bytes) => self.minute.enter(now, Counted, bytes),
            Err(_) => self.minute.take_back(now, Counted, bytes.unsigned_abs()),
        }
    }

    /// Call when a handshake has been charged.
    pub fn owe_handshake(&mut self, hub: HubId) {
        let account = self.accounts.entry(hub).or_default();
        account.dial_debt = (account.dial_debt + HANDSHAKE_BYTES).min(DIAL_BURST_BYTES);
    }

    /// A hub has been without a root for this much longer.
    pub fn assume_dials(&mut self, now: Mono, hub: HubId, time: Duration, limit: Limit) {
        self.accounts
            .entry(hub)
            .and_modify(|it| it.dial_debt = it.dial_debt.saturating_sub(over(time, DIAL_BYTES_PER_S)));
        self.minute.enter(now, Assumed, over(time, limit.dial_bytes_per_s()));
    }

    /// Enters bytes that a hub has sent on credit.
    pub fn spend(&mut self, now: Mono, hub: HubId, bytes: u64) {
        self.minute.enter(now, Counted, bytes);
        let Some(account) = self.accounts.get_mut(&hub) else { return };
        account.spent_at = if bytes > 0 { now } else { account.spent_at };
        account.credit.iter_mut().for_each(|credit| credit.spent += bytes);
    }

    /// Call with each message on a hub's active link, once its `cost` has been spent.
    pub fn note(&mut self, now: Mono, hub: HubId, message: &HubToRoot, cost: u64) {
        let Some(Account { credit: Some(credit), reported_at, .. }) = self.accounts.get_mut(&hub) else { return };
        credit.note(message, cost);
        *reported_at = if message.is_routine() { now } else { *reported_at };
    }

    pub fn open(&mut self, now: Mono, hub: HubId) {
        self.close(now, hub, false);
        let account = self.accounts.entry(hub).or_default();
        (account.credit, account.repaid, account.bulk) = (Some(Credit::default()), 0, 0);
    }

    pub fn is_open(&self, hub: HubId) -> bool {
        self.accounts.get(&hub).is_some_and(|account| account.credit.is_some())
    }

    /// The hub may go on spending until it finds that its link has ended. If that `was_closed`, one packet will tell it.
    pub fn close(&mut self, now: Mono, hub: HubId, was_closed: bool) {
        self.bulk.withdraw(hub);
        let Some(account) = self.accounts.get_mut(&hub) else { return };
        // A link that a backup had open has been granted nothing by these roots.
        let Some(credit) = account.credit.take().filter(|credit| credit.granted > 0) else { return };
        let bytes = if was_closed { credit.balance().min(credit.usual()) } else { credit.balance() };
        account.written_off.retain(|it| now - it.0 <= WINDOW);
        account.written_off.push((now, bytes));
        self.minute.enter(now, Assumed, bytes);
    }

    /// The hub says how much of its old credit it had left, which was therefore not spent after all.
    pub fn settle(&mut self, hub: HubId, mut unspent: u64) {
        let written_off = self.accounts.get_mut(&hub).map(|account| std::mem::take(&mut account.written_off));
        for (at, bytes) in written_off.into_iter().flatten() {
            let refund = bytes.min(unspent);
            unspent -= refund;
            self.minute.take_back(at, Assumed, refund);
        }
    }

    pub fn has_written_off(&self, hub: HubId) -> bool {
        self.accounts.get(&hub).is_some_and(|account| !account.written_off.is_empty())
    }

    /// How much more may be granted now. The rest of every minute must have room for each hub to lose its root, and dial.
    pub fn room(&self, now: Mono, limit: Limit) -> u64 {
        let unspent = self.unspent();
        self.room_beside(now, limit, MINUTE, |time| unspent + over(time, limit.hubs * limit.dial_bytes_per_s()))
    }

    /// How much of that leaves room for the rations that are still to come. Hubs spend the credit that they have in hand first.
    fn surplus(&self, now: Mono, limit: Limit) -> u64 {
        let rations = self.rations(limit);
        let in_hand = |it: &Account| Some(it.credit?.left_over().min(over(SHORT_WINDOW, it.ration)));
        let in_hand: u64 = self.accounts.values().filter_map(in_hand).sum();
        let spoken_for = self.unspent() - in_hand;
        self.room_beside(now, limit, WINDOW, |time| spoken_for + over(time, rations).max(in_hand))
    }

    /// How much can be granted now, given what is `to_come` in the time until each stretch is so long.
    fn room_beside(&self, now: Mono, limit: Limit, until: Duration, to_come: impl Fn(Duration) -> u64) -> u64 {
        let to_come = |time| to_come(time) + self.visitors.expected(now, time, limit);
        let minutes = self.minute.stretches(now).map(|(length, bytes)| bytes + to_come(until - length));
        let debts: u64 = self.accounts.values().map(|account| limit.kept_for_dials(account.dial_debt)).sum();
        (limit.usable() + debts).saturating_sub(self.uncounted(now, limit) + minutes.max().unwrap_or(0))
    }

    /// Restored roots never heard of the dials that found no root, and each hub acknowledges a sync and the catalog's history.
    /// That is kept out of the minute, or hubs would hand it on, and it would add up over a run of restores.
    fn uncounted(&self, now: Mono, limit: Limit) -> u64 {
        let dials = || limit.hubs * limit.kept_for_dials(HANDSHAKE_BYTES) + self.visitors.one_round(limit);
        if self.follows_a_restore(now) { dials() } else { 0 }
    }

    fn follows_a_restore(&self, now: Mono) -> bool {
        self.inherited > 0 && self.minute.within(now, WINDOW, Inherited) > 0
    }

    /// Whether even a burst of work that can wait is welcome.
    pub fn is_nearly_empty(&self, now: Mono, limit: Limit) -> bool {
        !self.runs_at(now, limit, MINUTE, SPARE_PERCENT / 2)
    }

    pub fn has_spare(&self, now: Mono, limit: Limit) -> bool {
        let is_under = |window, percent| !self.runs_at(now, limit, window, percent);
        let fits = self.is_nearly_empty(now, limit)
            || (is_under(MINUTE, SPARE_PERCENT) && is_under(SHORT_WINDOW, SPARE_PERCENT));
        // A hub that waits while it hears of spare takes its root to be deaf.
        fits && self.accounts.values().all(|account| account.waiting_since.is_none())
    }

    /// What a change costs is known only a second or two later, so changes slow down well before the limit is in use.
    pub fn gap_between_changes(&self, now: Mono, limit: Limit) -> Duration {
        let is_over = |window, percent| self.runs_at(now, limit, window, percent);
        match (is_over(MINUTE, IN_USE_PERCENT), is_over(MINUTE, SPARE_PERCENT) || is_over(SHORT_WINDOW, 150)) {
            (true, _) => 4 * ANSWER,
            (_, true) => ANSWER,
            _ => ANSWER / 20,
        }
    }

    /// It errs high. Hubs are told, so that the minute outlasts even the loss of every root.
    pub fn usage(&self, now: Mono, limit: Limit) -> Usage {
        let (unit, unspent, mut usage, mut so_far) = (usage_unit(limit), self.unspent(), Usage::default(), 0);
        for (length, bytes) in self.minute.stretches(now).take_while(|stretch| stretch.0 < MINUTE) {
            let units = (unspent + bytes).div_ceil(unit).min(200) as u8;
            usage.0[(length / Usage::PART) as usize] += units - std::mem::replace(&mut so_far, units);
        }
        usage
    }

    pub fn note_load(&mut self, now: Mono) {
        self.loaded_at = Some(now);
    }

    /// Takes a hub's word for the minute before these roots were restored. Later hubs may add what the first had not heard.
    pub fn inherit(&mut self, now: Mono, usage: Usage, age: Duration, limit: Limit) {
        // A vault that was behind has an earlier part of the same minute.
        if let Some(loaded_at) = self.loaded_at.take().filter(|_| !self.follows_a_restore(now)) {
            self.minute.forget_before(loaded_at);
            self.accounts.values_mut().for_each(|account| account.written_off.retain(|it| it.0 >= loaded_at));
            self.standstills.forget();
            self.inherited = 0;
        }
        let parts = usage.0.into_iter().zip(0..).map(|(part, no)| (now - age.min(MINUTE) - no * Usage::PART, part));
        let parts = Vec::from_iter(parts.filter(|part| now - part.0 < MINUTE && part.1 > 0));
        let total = parts.iter().map(|part| u64::from(part.1)).sum::<u64>().min(200);
        let mut more = total.saturating_sub(self.inherited);
        self.inherited += more;
        for (at, part) in parts {
            let part = more.min(part.into());
            more -= part;
            self.minute.enter(at, Inherited, part * usage_unit(limit));
        }
    }

    /// What a hub heard `age` ago counted its credit, of which it had this much left. Another hub's word may be a heartbeat older,
    /// so that comes off entries which expire no later than either.
    pub fn refund_inherited(&mut self, now: Mono, age: Duration, unspent: u64) {
        self.minute.take_back(now - age.clamp(Duration::ZERO, MINUTE) - ROOT_TO_HUB_HEARTBEAT, Inherited, unspent);
    }

    /// Whether a hub has had to wait for credit at any time `since`.
    pub fn was_refused(&self, hub: HubId, since: Mono) -> bool {
        self.accounts.get(&hub).is_some_and(|account| account.refused_at >= Some(since))
    }

    pub fn was_any_refused(&self, since: Mono) -> bool {
        self.accounts.values().any(|account| account.refused_at >= Some(since))
    }

    /// Whether this much of the limit's rate was sent in the last `window`.
    fn runs_at(&self, now: Mono, limit: Limit, window: Duration, percent: u64) -> bool {
        self.sent_within(now, window) >= limit.part(percent, window)
    }

    fn sent_within(&self, now: Mono, window: Duration) -> u64 {
        self.minute.within(now, window, Counted) + self.minute.within(now, window, Inherited)
    }

    fn unspent(&self) -> u64 {
        self.accounts.values().filter_map(|account| Some(account.credit?.balance())).sum()
    }
}

fn usage_unit(limit: Limit) -> u64 {
    (limit.part(100, MINUTE) / 200).max(1)
}
