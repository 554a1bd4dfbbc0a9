//! The traffic limit: one sliding minute for the whole network, from which each hub is granted credit ahead.
//!
//! **Invariant:** what was spent in the last minute, and all credit that is not yet spent, fit within the limit. So the
//! limit holds whenever hubs choose to spend. The budget is replicated, and outlasts any leader.
//!
//! While demand fits, each hub is topped up before it runs out, and nobody waits. When it does not, reports are spaced so
//! that what is left of the minute lasts, and the hub that has waited longest goes first. Work that can wait, such as a
//! long backlog or a move home, is allowed only while there is [spare](Budget::has_spare).
//!
//! The count errs high after failures, since bytes that may have been sent have to be taken as sent. But depots may be left stale
//! only while the limit is really in use. So reports are spaced that far apart only by what is [certain](Budget::is_in_use). Until
//! then a hub that would have to wait may also *borrow* half of its reserve for dials, which it then no longer dials with.

mod standstills;

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tiertrack_query::HubId;

use self::standstills::Standstills;
use tiertrack_protocol::credit::Credit;
use tiertrack_protocol::message::Usage;
use tiertrack_protocol::packets::{
    ACK_BYTES, DIAL_BURST_BYTES, DIAL_BYTES_PER_S, DIAL_LOAN_BYTES, IN_USE_PERCENT, ip_bytes,
};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{ANSWER, LEAST_FRESHNESS, MINUTE, ROOT_TO_HUB_HEARTBEAT, TICK, WIRED_LOSS};

/// A byte counts for a minute, and for as long as it can have been on its way before it was entered.
const WINDOW: Duration = MINUTE.plus(ANSWER);
/// Rates are judged over no less than this.
const SHORT_WINDOW: Duration = Duration::from_secs(10);
/// Of the limit: the margin for resent packets, the most that is kept for dials, and how far spare work may fill it.
const MARGIN_PERCENT: u64 = 3;
const DIAL_PERCENT: u64 = 10;
pub(super) const SPARE_PERCENT: u64 = 65;
/// How far spare work may always fill it. A long backlog may be stale from half, and the rest is for estimates that are too high.
const BURST_PERCENT: u64 = 56;
/// A hub is given credit for this many reports, so that grants can ride on heartbeats. More would save a few requests, but
/// credit that lies unspent is of no use to another hub, and has to be taken as spent if this one fails.
const FLOAT_REPORTS: u64 = 6;
/// It is less than that if it would be over this part of the hub's even share of a minute.
const FLOAT_SHARE: u64 = 12;
/// A message that needs more than this part of a minute is granted in parts, each once the last has come.
const LARGEST_PART: u64 = 4;
/// Routine reports overtake a large message if the fewest that keep depots fresh need less than this much of the limit.
const LIGHT_PERCENT: u64 = 40;

/// The limit, and what it is shared among.
#[derive(Clone, Copy)]
pub(super) struct Limit {
    pub bytes_per_s: u64,
    pub hubs: u64,
    pub beat: Duration,
}

impl Limit {
    /// What can be granted in a minute.
    fn usable(self) -> u64 {
        let minute = 60 * self.bytes_per_s;
        minute - minute * MARGIN_PERCENT / 100 - (self.hubs * DIAL_BURST_BYTES).min(minute * DIAL_PERCENT / 100)
    }

    /// What one hub may borrow.
    fn loan(self) -> u64 {
        DIAL_LOAN_BYTES.min(60 * self.bytes_per_s * DIAL_PERCENT / 100 / self.hubs / 2)
    }

    /// How far apart reports may be without making a depot stale. They cover it to a beat ago, and wait for a tick.
    fn fresh_spacing(self) -> Duration {
        (LEAST_FRESHNESS - self.beat - TICK - WIRED_LOSS).max(self.beat)
    }

    fn usage_unit(self) -> u64 {
        (60 * self.bytes_per_s / 200).max(1)
    }

    pub fn share(self) -> u64 {
        self.usable() / self.hubs
    }

    /// The share that a hub is told of. It saves up a quarter of that before it starts a large report, and that room lies unused
    /// meanwhile. Only 12% of the limit lies between what can be granted and what excuses a stale depot, so a lone hub is told of half.
    pub fn told_share(self) -> u64 {
        self.usable() / self.hubs.max(2)
    }

    /// What a hub that has no root may be spending on dials that never arrive.
    pub fn dial_bytes_per_s(self) -> u64 {
        DIAL_BYTES_PER_S.min(self.bytes_per_s / self.hubs / 8)
    }

    /// The most in a stretch of this length. The rest of the minute must have room for every hub to lose its root.
    fn most(self, stretch: Duration) -> u64 {
        self.usable()
            - self.hubs * self.dial_bytes_per_s() * (MINUTE - stretch).clamp(Duration::ZERO, MINUTE).as_millis() as u64
                / 1000
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Account {
    /// `None` while the hub has no active link.
    credit: Option<Credit>,
    /// Credit that was taken as spent because its link ended, and when.
    written_off: Vec<(Mono, u64)>,
    /// When it was last granted anything, and when last the credit to start a report.
    served_at: Mono,
    #[serde(default)]
    paced_at: Mono,
    /// When it last sent anything on credit, and when it last had to wait.
    spent_at: Mono,
    refused_at: Option<Mono>,
    borrowed_at: Option<Mono>,
}

impl Account {
    /// Its place in the queue, which other messages do not cost a report.
    fn waits_since(&self) -> Mono {
        if self.credit.is_some_and(|credit| credit.shortfall() > 0) { self.served_at } else { self.paced_at }
    }

    fn is_borrowing(&self, now: Mono) -> bool {
        self.credit.is_some() && self.borrowed_at.is_some_and(|at| now - at <= WINDOW)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Budget {
    /// Times and bytes, oldest first.
    spent: VecDeque<(Mono, u64)>,
    accounts: BTreeMap<HubId, Account>,
    /// The part of a minute that has been entered on hubs' word, in the units of a [`Usage`].
    inherited: u64,
    /// The part of `spent` that may never have been sent, or not so lately.
    in_doubt: VecDeque<(Mono, u64)>,
    standstills: Standstills,
    /// The part of `in_doubt` that is on hubs' word. Most of that was sent, so it leaves nothing to spare.
    on_hubs_word: VecDeque<(Mono, u64)>,
}

fn enter(entries: &mut VecDeque<(Mono, u64)>, at: Mono, bytes: u64) {
    let place = entries.partition_point(|entry| entry.0 < at);
    match entries.get_mut(place) {
        Some(entry) if entry.0 == at => entry.1 += bytes,
        _ => entries.insert(place, (at, bytes)),
    }
}

fn is_low(credit: &Credit) -> bool {
    credit.is_blocked() || 4 * credit.balance() < 5 * credit.threshold()
}

impl Budget {
    /// Forgets the minute in which a backup was made, and the credit of links that ended long ago.
    pub fn forget(&mut self) {
        (self.spent, self.in_doubt, self.inherited, self.standstills, self.on_hubs_word) = Default::default();
        for account in self.accounts.values_mut() {
            *account = Account { credit: account.credit.map(|_| Credit::default()), ..Account::default() };
        }
    }

    /// Enters bytes that needed no credit: handshakes, acknowledgements and pings.
    pub fn charge(&mut self, now: Mono, bytes: u64) {
        match self.spent.back_mut() {
            Some((at, spent)) if *at == now => *spent += bytes,
            _ => self.spent.push_back((now, bytes)),
        }
        while self.spent.pop_front_if(|oldest| now - oldest.0 > WINDOW).is_some() {}
    }

    /// The same for bytes that may not have been sent.
    pub fn assume(&mut self, now: Mono, bytes: u64) {
        self.charge(now, bytes);
        enter(&mut self.in_doubt, now, bytes);
        while self.in_doubt.pop_front_if(|oldest| now - oldest.0 > WINDOW).is_some() {}
    }

    fn enter_in_doubt(&mut self, at: Mono, bytes: u64) {
        [&mut self.spent, &mut self.in_doubt].into_iter().for_each(|entries| enter(entries, at, bytes));
    }

    /// Like [`Budget::charge`], but a figure below zero is taken off the latest entries.
    pub fn correct(&mut self, now: Mono, bytes: i64) {
        self.charge(now, bytes.max(0) as u64);
        let mut excess = bytes.min(0).unsigned_abs();
        for (_, spent) in self.spent.iter_mut().rev() {
            let part = excess.min(*spent);
            (*spent, excess) = (*spent - part, excess - part);
        }
    }

    /// Enters bytes that a hub has sent on credit, and gives its account.
    pub fn spend(&mut self, now: Mono, hub: HubId, bytes: u64) -> Option<&mut Credit> {
        self.charge(now, bytes);
        let account = self.accounts.get_mut(&hub)?;
        account.spent_at = if bytes > 0 { now } else { account.spent_at };
        let credit = account.credit.as_mut()?;
        credit.spent += bytes;
        Some(credit)
    }

    pub fn open(&mut self, now: Mono, hub: HubId, limit: Limit) {
        self.close(now, hub, false);
        self.accounts.entry(hub).or_default().credit.insert(Credit::default()).open(limit.told_share());
    }

    pub fn is_open(&self, hub: HubId) -> bool {
        self.accounts.get(&hub).is_some_and(|account| account.credit.is_some())
    }

    /// The hub may go on spending until it finds that its link has ended. If that `was_closed`, one packet will tell it.
    pub fn close(&mut self, now: Mono, hub: HubId, was_closed: bool) {
        let Some(account) = self.accounts.get_mut(&hub) else { return };
        let Some(credit) = account.credit.take() else { return };
        let bytes = if was_closed { credit.balance().min(credit.usual()) } else { credit.balance() };
        account.written_off.retain(|it| now - it.0 <= WINDOW);
        account.written_off.push((now, bytes));
        self.assume(now, bytes);
    }

    /// The hub says how much of its old credit it had left, which was therefore not spent after all.
    pub fn settle(&mut self, hub: HubId, mut unspent: u64) {
        let written_off = self.accounts.get_mut(&hub).map(|account| std::mem::take(&mut account.written_off));
        for (at, bytes) in written_off.into_iter().flatten() {
            let refund = bytes.min(unspent);
            unspent -= refund;
            for entries in [&mut self.spent, &mut self.in_doubt] {
                entries.iter_mut().rfind(|spent| spent.0 == at).into_iter().for_each(|it| it.1 -= refund.min(it.1));
            }
        }
    }

    /// How much more may be granted now.
    pub fn room(&self, now: Mono, limit: Limit) -> u64 {
        let mut since = self.unspent();
        let borrowed = limit.loan() * self.accounts.values().filter(|it| it.is_borrowing(now)).count() as u64;
        let mut room = (limit.most(Duration::ZERO) + borrowed).saturating_sub(since);
        for &(at, bytes) in self.spent.iter().rev().take_while(|spent| now - spent.0 <= WINDOW) {
            since += bytes;
            room = room.min((limit.most(now - at) + borrowed).saturating_sub(since));
        }
        room
    }

    /// Whether a hub must keep less in its dial bucket.
    pub fn is_borrowing(&self, now: Mono, hub: HubId) -> bool {
        self.accounts.get(&hub).is_some_and(|account| account.is_borrowing(now))
    }

    /// Whether so much has certainly been sent in the last minute that depots may be left stale.
    fn is_in_use(&self, now: Mono, limit: Limit) -> bool {
        100 * self.certainly_spent(now) >= IN_USE_PERCENT * 60 * limit.bytes_per_s
    }

    fn certainly_spent(&self, now: Mono) -> u64 {
        let in_doubt = self.in_doubt.iter().rev().take_while(|entry| now - entry.0 <= MINUTE);
        self.spent_within(now, MINUTE).saturating_sub(in_doubt.map(|entry| entry.1).sum())
    }

    pub fn has_spare(&self, now: Mono, limit: Limit) -> bool {
        let fits = |window| !self.runs_at(now, limit, window, SPARE_PERCENT);
        // A burst is welcome while the minute is nearly empty.
        let is_nearly_empty = 200 * self.spent_within(now, MINUTE) < SPARE_PERCENT * 60 * limit.bytes_per_s;
        // A backlog may be left waiting only while half the limit is really in use.
        let percent = |bytes: u64| 100 * bytes / (60 * limit.bytes_per_s).max(1);
        let on_hubs_word: u64 = self.on_hubs_word.iter().filter(|it| now - it.0 <= MINUTE).map(|it| it.1).sum();
        let is_mostly_doubt = percent(self.certainly_spent(now) + on_hubs_word) < BURST_PERCENT
            && (BURST_PERCENT..IN_USE_PERCENT).contains(&percent(self.spent_within(now, MINUTE)));
        is_nearly_empty
            || (is_mostly_doubt && fits(SHORT_WINDOW))
            || (fits(MINUTE) && fits(SHORT_WINDOW) && !self.is_promised(now, limit))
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

    /// Whether the routine reports that will come before a burst expires take up what is left. After an outage they are not in
    /// the minute yet.
    fn is_promised(&self, now: Mono, limit: Limit) -> bool {
        let percent = |bytes: u64| 100 * bytes / (60 * limit.bytes_per_s).max(1);
        let (demand, mut since) = (self.demand(), 0);
        let mut recent = self.spent.iter().rev().take_while(|spent| now - spent.0 <= MINUTE);
        recent.any(|&(at, bytes)| {
            since += bytes;
            let routine = demand * (at + MINUTE - now).as_millis() as u64 / limit.beat.as_millis() as u64;
            percent(since) >= BURST_PERCENT && percent(since + routine) >= SPARE_PERCENT
        })
    }

    /// What one beat's reports cost.
    fn demand(&self) -> u64 {
        let credits = self.accounts.values().filter_map(|account| account.credit.as_ref());
        credits.map(|credit| credit.usual() + ACK_BYTES / 2).sum()
    }

    /// It errs high. Hubs are told, so that the minute outlasts even the loss of every root.
    pub fn usage(&self, now: Mono, limit: Limit) -> Usage {
        let mut bytes = [self.unspent(), 0, 0, 0, 0, 0];
        for &(at, spent) in self.spent.iter().filter(|spent| now - spent.0 < MINUTE) {
            bytes[((now - at) / SHORT_WINDOW) as usize] += spent;
        }
        Usage(bytes.map(|bytes| bytes.div_ceil(limit.usage_unit()).min(200) as u8))
    }

    /// Takes a hub's word for the minute before these roots were restored. Later hubs may add what the first had not heard.
    pub fn inherit(&mut self, now: Mono, usage: Usage, age: Duration, limit: Limit) {
        let parts = usage.0.into_iter().zip(0..).map(|(part, no)| (now - age.min(MINUTE) - no * SHORT_WINDOW, part));
        let parts: Vec<_> = parts.filter(|part| now - part.0 < MINUTE).collect();
        let total = parts.iter().map(|part| u64::from(part.1)).sum::<u64>().min(200);
        let mut more = total.saturating_sub(self.inherited);
        self.inherited += more;
        for (at, part) in parts.into_iter().map(|(at, part)| (at, u64::from(part))) {
            let part = part.min(more);
            more -= part;
            if part > 0 {
                self.spent.insert(self.spent.partition_point(|spent| spent.0 < at), (at, part * limit.usage_unit()));
                enter(&mut self.in_doubt, at, part * limit.usage_unit());
                enter(&mut self.on_hubs_word, at, part * limit.usage_unit());
            }
        }
    }

    pub fn has_written_off(&self, hub: HubId) -> bool {
        self.accounts.get(&hub).is_some_and(|account| !account.written_off.is_empty())
    }

    /// What a hub heard `age` ago counted its credit, of which it had this much left. Another hub's word may be a heartbeat older,
    /// so that comes off entries which expire no later than either.
    pub fn refund_inherited(&mut self, now: Mono, age: Duration, mut unspent: u64) {
        let up_to = now - age.clamp(Duration::ZERO, MINUTE) - ROOT_TO_HUB_HEARTBEAT;
        for (at, in_doubt) in self.in_doubt.iter_mut().rev().filter(|entry| entry.0 <= up_to) {
            let refund = unspent.min(*in_doubt);
            (unspent, *in_doubt) = (unspent - refund, *in_doubt - refund);
            for entries in [&mut self.spent, &mut self.on_hubs_word] {
                entries.iter_mut().rfind(|spent| spent.0 == *at).into_iter().for_each(|it| it.1 -= refund.min(it.1));
            }
        }
    }

    /// Whether a hub has had to wait for credit at any time `since`.
    pub fn was_refused(&self, hub: HubId, since: Mono) -> bool {
        self.accounts.get(&hub).is_some_and(|account| account.refused_at >= Some(since))
    }

    pub fn was_any_refused(&self, since: Mono) -> bool {
        self.accounts.values().any(|account| account.refused_at >= Some(since))
    }

    /// Whether a hub has more credit in hand than its routine reports need.
    pub fn has_much_credit(&self, hub: HubId, limit: Limit) -> bool {
        let credit = self.accounts.get(&hub).and_then(|account| account.credit);
        credit.is_some_and(|credit| credit.owes_a_part() || credit.balance() > limit.share() / LARGEST_PART)
    }

    pub fn needs_credit(&self, hub: HubId) -> bool {
        self.accounts.get(&hub).and_then(|account| account.credit.as_ref()).is_some_and(is_low)
    }

    /// Grants what can be granted, out of all but the `reserved` bytes. Returns each hub's new total. A root that
    /// `is_behind` grants one report at a time, so that its queue cannot grow.
    pub fn serve(&mut self, now: Mono, limit: Limit, reserved: u64, is_behind: bool) -> Vec<(HubId, u64)> {
        let low = self.accounts.iter().filter(|(_, account)| account.credit.as_ref().is_some_and(is_low));
        let mut queue: Vec<_> = low.map(|(&hub, account)| (account.waits_since(), hub, account.served_at)).collect();
        if queue.is_empty() {
            return Vec::new();
        }
        queue.sort_unstable();
        let must_go_on = !self.is_in_use(now, limit);
        let (mut room, spacing) = (self.room(now, limit).saturating_sub(reserved), self.spacing(now, limit));
        let is_busy = self.is_in_use(now, limit) || self.runs_at(now, limit, SHORT_WINDOW, IN_USE_PERCENT);
        let fewest = 100_000 * self.demand() / limit.fresh_spacing().as_millis() as u64;
        let is_light = fewest < LIGHT_PERCENT * limit.bytes_per_s;
        // Each part costs a packet, but room that lies unused does not excuse the wait.
        let smallest_part = limit.share() / if must_go_on { 64 } else { 8 };
        // A grant's own acknowledgement, and the header of one more packet if the message has to go in parts.
        let overhead = ACK_BYTES + ip_bytes(1);
        let (mut grants, mut is_short) = (Vec::new(), false);
        for (_, hub, served_at) in queue {
            let report = self.accounts[&hub].credit.map_or(0, |credit| credit.threshold());
            if must_go_on && (is_short || room < smallest_part.max(report) + overhead) && self.borrow(now, hub) {
                // It hears of its loan with a grant, even if that is of nothing.
                let granted = self.accounts[&hub].credit.map_or(0, |credit| credit.granted);
                let unpaid = (grants.len() as u64 + 1) * overhead;
                room = self.room(now, limit).saturating_sub(reserved + unpaid);
                grants.push((hub, granted));
            }
            let account = self.accounts.get_mut(&hub).expect("it was there a moment ago");
            // Other messages, such as those of a move, put off a report. So does the spacing, which rests on what the last reports
            // cost. Either could hold it back for ever, so they may make a depot stale only while bytes are really being sent.
            let is_early = now - served_at < spacing && (is_busy || now - account.paced_at < limit.fresh_spacing());
            let credit = account.credit.as_mut().expect("only open accounts are low");
            let (balance, report, shortfall) = (credit.balance(), credit.threshold(), credit.shortfall());
            let float = (FLOAT_REPORTS * report)
                .min(limit.share() / FLOAT_SHARE)
                .min(room / limit.hubs / 2)
                .max(7 * report / 2);
            // The least that is of any use, and all that is wanted.
            let (least, wanted) = match (shortfall, spacing > limit.beat || is_behind) {
                (1.., true) => (shortfall.min(smallest_part), shortfall),
                (1.., false) => (shortfall.min(smallest_part), shortfall + float),
                (0, true) if balance >= report || (spacing > limit.beat && is_early) => (0, 0),
                (0, true) => (report - balance, credit.usual().min(room).max(report) * 5 / 4 - balance),
                (0, false) => (report.saturating_sub(balance).max(report / 2), float - balance),
            };
            // A hub that has stopped must not be left holding the whole network's budget.
            let wanted = match shortfall {
                _ if limit.hubs == 1 => wanted,
                1.. if credit.owes_a_part() => 0,
                1.. => wanted.min(limit.usable() / LARGEST_PART),
                0 => wanted,
            };
            is_short |= wanted > 0 && room < least + overhead;
            // One that is waiting for much keeps the others from saving up, but not from staying fresh.
            let one_report = if shortfall > 0 { shortfall } else { (report * 5 / 4).saturating_sub(balance) };
            let overtakes = is_short
                && is_light
                && credit.is_blocked()
                && (shortfall > 0 || now - served_at >= limit.fresh_spacing())
                && (1..=(2 * credit.usual()).min(room.saturating_sub(overhead))).contains(&one_report);
            if overtakes || (wanted > 0 && !is_short) {
                let grant = if overtakes { one_report } else { wanted.min(room - overhead) };
                (credit.granted, room) = (credit.granted + grant, room - overhead - grant);
                account.served_at = now;
                account.paced_at = if shortfall == 0 { now } else { account.paced_at };
                grants.push((hub, credit.granted));
            }
            // A hub sends a part of a large message only upon a grant. What it has in hand must not lie unused while it waits.
            if must_go_on && is_short && balance >= limit.share() / 8 && credit.is_waiting_to_begin() {
                credit.granted += 1;
                grants.push((hub, credit.granted));
            }
            // A hub that is given credit by its next beat has not been slowed.
            let has_nothing = credit.granted == 0 || credit.shortfall() > 0;
            if credit.is_blocked() && (has_nothing || now - account.spent_at >= limit.beat) {
                account.refused_at = Some(now);
            }
        }
        grants
    }

    /// Returns whether the loan is new.
    fn borrow(&mut self, now: Mono, hub: HubId) -> bool {
        let Some(account) = self.accounts.get_mut(&hub) else { return false };
        let is_new = !account.is_borrowing(now);
        account.borrowed_at = Some(now);
        is_new
    }

    /// How far apart each hub's reports must be, at the greatest rate that can be kept up for the coming minute.
    fn spacing(&self, now: Mono, limit: Limit) -> Duration {
        let demand = self.demand();
        // Credit in hand is what the next reports will be paid with, so it counts as free.
        let mut free = limit.usable() as i64 - self.spent_within(now, WINDOW) as i64;
        let mut spacing = Duration::ZERO;
        let expiries =
            self.spent.iter().map(|&(at, bytes)| (at + WINDOW - now, bytes)).filter(|it| it.0 >= Duration::ZERO);
        for (after, bytes) in expiries.chain([(WINDOW, 0)]) {
            if after >= SHORT_WINDOW {
                spacing = spacing.max(demand as i64 * after / free.max(1));
            }
            free += bytes as i64;
        }
        // Depots may be left to go stale only while the limit is in use, which a thin stream after a burst is not.
        let longest = if self.is_in_use(now, limit) {
            MINUTE
        } else {
            Duration::from_millis((100_000 * demand / (IN_USE_PERCENT * limit.bytes_per_s)) as i64)
        };
        spacing.min(longest.max(limit.fresh_spacing()))
    }

    /// Whether the last `window` has used at least this much of the limit's rate.
    fn runs_at(&self, now: Mono, limit: Limit, window: Duration, percent: u64) -> bool {
        100_000 * self.spent_within(now, window) >= percent * limit.bytes_per_s * window.as_millis() as u64
    }

    fn spent_within(&self, now: Mono, window: Duration) -> u64 {
        self.spent.iter().rev().take_while(|spent| now - spent.0 <= window).map(|spent| spent.1).sum()
    }

    fn unspent(&self) -> u64 {
        let of = |account: &Account| account.credit.map_or(0, |credit| credit.balance());
        self.accounts.values().map(of).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tiertrack_protocol::message::HubToRoot;

    pub const LIMIT: Limit = Limit { bytes_per_s: 4 * 480, hubs: 4, beat: Duration::from_secs(2) };

    /// Each hub reports at every beat that it has credit for. Returns every report's time, hub and cost.
    fn run(costs: [u64; 4]) -> Vec<(Mono, HubId, u64)> {
        let (mut budget, mut sent) = (Budget::default(), Vec::new());
        (0..4).for_each(|hub| budget.open(Mono::ZERO, hub, LIMIT));
        let mut due = [0, 500, 1000, 1500].map(Mono::from_millis);
        for now in (0..600_000).step_by(100).map(Mono::from_millis) {
            for (hub, _) in budget.serve(now, LIMIT, 0, false) {
                budget.charge(now, ACK_BYTES);
                sent.push((now, hub, ACK_BYTES));
            }
            for (hub, (cost, due)) in (0..).zip(costs.into_iter().zip(&mut due)).filter(|it| now >= *it.1.1) {
                let credit = budget.spend(now, hub, 0).unwrap();
                if credit.balance() >= cost {
                    budget.spend(now, hub, cost).unwrap().note(&HubToRoot::Idle(None), cost);
                    sent.push((now, hub, cost));
                    *due = now + LIMIT.beat;
                } else if !credit.is_blocked() {
                    credit.note(&HubToRoot::Want(cost), 0);
                }
            }
        }
        sent
    }

    fn longest_gap(sent: &[(Mono, HubId, u64)], hub: HubId) -> Duration {
        let times: Vec<_> = sent.iter().filter(|it| it.1 == hub && it.2 != ACK_BYTES).map(|it| it.0).collect();
        times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
    }

    #[test]
    fn greedy_hubs_get_most_of_the_limit_and_never_more_in_any_minute_and_none_starves() {
        let sent = run([3000, 3000, 1500, 200]);
        let in_minute = |from: Mono| sent.iter().filter(move |it| (from..from + MINUTE).contains(&it.0));
        for from in (0..540_000).step_by(500) {
            let percent =
                100 * in_minute(Mono::from_millis(from)).map(|it| it.2).sum::<u64>() / (60 * LIMIT.bytes_per_s);
            assert!((70..=87).contains(&percent), "{percent}% from {from}");
        }
        assert!((0..4).all(|hub| longest_gap(&sent, hub) <= Duration::from_secs(10)));
    }

    #[test]
    fn a_hub_that_stops_in_the_middle_of_a_large_message_holds_little_and_can_be_judged_silent() {
        let mut budget = Budget::default();
        (0..4).for_each(|hub| budget.open(Mono::ZERO, hub, LIMIT));
        budget.spend(Mono::ZERO, 0, 0).unwrap().note(&HubToRoot::Want(5 * LIMIT.usable()), 0);
        for now in (0..180_000).step_by(2000).map(Mono::from_millis) {
            budget.serve(now, LIMIT, 0, false);
            assert!(budget.spend(now, 0, 0).unwrap().can_speak() && budget.has_much_credit(0, LIMIT));
            assert!((1..4).all(|hub| !budget.spend(now, hub, 0).unwrap().is_blocked()), "at {now:?}");
            (1..4).for_each(|hub| _ = budget.spend(now, hub, 90));
        }
    }

    #[test]
    fn a_burst_after_a_quiet_spell_leaves_room_for_the_routine_reports_that_will_follow_it() {
        let mut budget = Budget::default();
        for hub in 0..4 {
            budget.open(Mono::ZERO, hub, LIMIT);
            (0..2).for_each(|_| budget.spend(Mono::ZERO, hub, 0).unwrap().note(&HubToRoot::Idle(None), 200));
        }
        let (minute, later) = (60 * LIMIT.bytes_per_s, Mono::from_millis(15_000));
        budget.charge(Mono::ZERO, minute / 2);
        assert!(budget.has_spare(later, LIMIT));
        budget.charge(Mono::ZERO, minute / 10);
        assert!(!budget.has_spare(later, LIMIT));
    }

    /// The root cannot tell a dead hub from one that is spending its credit and dialling, so it has to count both.
    #[test]
    #[should_panic(expected = "a hub is throttled")]
    fn known_issue_after_failures_reports_stop_a_little_below_three_quarters_of_the_limit() {
        let (mut budget, now) = (Budget::default(), Mono::from_millis(35_000));
        (0..4).for_each(|hub| budget.open(Mono::ZERO, hub, LIMIT));
        (0..8).for_each(|it| budget.spend(Mono::ZERO, it / 2, 0).unwrap().note(&HubToRoot::Idle(None), 400));
        budget.serve(Mono::ZERO, LIMIT, 0, false);
        budget.charge(Mono::ZERO, 60 * LIMIT.bytes_per_s * 74 / 100);
        for hub in [2, 3] {
            budget.close(Mono::ZERO, hub, false);
            budget.assume(now, 35 * LIMIT.dial_bytes_per_s());
        }
        budget.open(now, 0, LIMIT);
        budget.serve(now, LIMIT, 0, false);
        assert!(!budget.was_refused(0, now), "a hub is throttled");
    }

    /// Four hubs whose reports cost 100 bytes, after a burst of this many percent of the limit.
    fn after_a_burst(percent: u64) -> Budget {
        let mut budget = Budget::default();
        (0..4).for_each(|hub| budget.open(Mono::ZERO, hub, LIMIT));
        (0..8).for_each(|it| budget.spend(Mono::ZERO, it / 2, 0).unwrap().note(&HubToRoot::Idle(None), 100));
        budget.charge(Mono::ZERO, 60 * LIMIT.bytes_per_s * percent / 100);
        budget
    }

    #[test]
    fn routine_reports_do_not_wait_behind_a_large_message() {
        let mut budget = after_a_burst(80);
        budget.spend(Mono::ZERO, 0, 0).unwrap().note(&HubToRoot::Want(20_000), 0);
        let mut reported_at = [Mono::from_millis(28_000); 4];
        for now in (30_000..60_000).step_by(500).map(Mono::from_millis) {
            for (hub, _) in budget.serve(now, LIMIT, 0, false) {
                let balance = budget.spend(now, hub, 0).unwrap().balance();
                budget.spend(now, hub, balance + ACK_BYTES);
                reported_at[hub as usize] = now;
            }
            assert!(
                reported_at[1..].iter().all(|&at| now - at <= Duration::from_secs(5)),
                "{reported_at:?} at {now:?}"
            );
        }
    }

    #[test]
    fn reports_are_not_spaced_far_apart_for_bytes_that_may_never_have_been_sent() {
        let (mut budget, now) = (after_a_burst(72), Mono::from_millis(10_000));
        budget.assume(now, 60 * LIMIT.bytes_per_s * 14 / 100);
        assert!(budget.spacing(now, LIMIT) < tiertrack_protocol::timing::STALE_AFTER / 2);
    }

    #[test]
    fn a_backlog_does_not_wait_for_bytes_that_may_never_have_been_sent() {
        let mut budget = after_a_burst(48);
        budget.assume(Mono::ZERO, 60 * LIMIT.bytes_per_s * 25 / 100);
        assert!(budget.has_spare(Mono::from_millis(20_000), LIMIT));
    }

    #[test]
    fn restored_roots_do_not_count_the_credit_that_hubs_had_left() {
        let (mut budget, now, age) = (Budget::default(), Mono::from_millis(100_000), Duration::from_secs(2));
        budget.inherit(now, Usage([30, 20, 20, 20, 20, 20]), age, LIMIT);
        budget.refund_inherited(now, age, 10 * LIMIT.usage_unit());
        assert_eq!(budget.spent_within(now, MINUTE), 120 * LIMIT.usage_unit());
        assert_eq!(budget.spent_within(now, 2 * SHORT_WINDOW), 50 * LIMIT.usage_unit());
    }

    #[test]
    fn one_hub_may_use_what_the_others_do_not_and_nobody_waits() {
        let sent = run([2300, 100, 100, 100]);
        // Asking for more takes one step of this loop.
        assert!((0..4).all(|hub| longest_gap(&sent, hub) <= LIMIT.beat + Duration::from_millis(100)));
    }
}
