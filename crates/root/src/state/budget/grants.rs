//! Who is granted what: handshakes and bulk come first, then rations, and then the surplus is shared out.

use std::collections::BTreeSet;

use tiertrack_query::HubId;

use super::minute::Evidence::Counted;
use super::{Account, Budget, Limit, SHORT_WINDOW, over};
use tiertrack_protocol::credit::{Credit, Spacing};
use tiertrack_protocol::packets::{
    ACK_BYTES, DIAL_BURST_BYTES, DIAL_BYTES_PER_S, HANDSHAKE_BYTES, IN_USE_PERCENT, ip_bytes,
};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{MINUTE, TICK};

/// The acknowledgement of a grant adds a twentieth or more to this.
const SMALL_REPORT: u64 = 20 * ACK_BYTES;
/// And under a fiftieth to this, so a hub with larger reports may as well have a grant for each.
const LARGE_GRANT: u64 = 60 * ACK_BYTES;
/// A message that needs more than this part of a minute is granted in parts, each once the last has come.
const LARGEST_PART: u64 = 4;
/// Each part costs two packets, so none comes out of the surplus that is under this part of a hub's share.
const SMALLEST_PART: u64 = 32;

/// Totals for a hub's active link.
#[derive(Clone, Copy, Debug)]
pub struct Grant {
    pub credit: u64,
    pub repaid: u64,
    pub bulk: u64,
}

/// The least grant that lets a hub get on, or nothing if it needs none.
fn need(credit: &Credit) -> u64 {
    match credit.shortfall() {
        // A hub that has stopped must not be left holding the whole network's budget.
        _ if credit.owes_a_part() => 0,
        0 if !credit.is_blocked() => 0,
        0 => (credit.spent + with_slack(credit.usual())).saturating_sub(credit.granted),
        shortfall => shortfall,
    }
}

/// A hub is given credit for two reports and four beats more, so that grants can stand in for heartbeats. More would save a few requests, but
/// credit that lies unspent is of no use to another hub, and has to be taken as spent if this one fails.
fn float(credit: &Credit, spacing: Spacing) -> u64 {
    let usual = credit.usual();
    2 * usual + (4 * usual / spacing.beats() as u64).min(usual.max(LARGE_GRANT))
}

fn is_low(credit: &Credit) -> bool {
    credit.balance() < 2 * credit.usual()
}

/// A report is as often larger than the last as smaller.
pub(super) fn with_slack(report: u64) -> u64 {
    report * 5 / 4
}

/// What is left to grant, and who has been granted something.
pub(super) struct Round {
    room: u64,
    pub surplus: u64,
    served: BTreeSet<HubId>,
}

impl Round {
    /// Keeps what is left for the next round.
    pub fn close(&mut self) {
        (self.room, self.surplus) = (0, 0);
    }

    /// Grants up to `most`, unless there is no room for `least`. A grant also costs its acknowledgement, and the header of one
    /// more packet if a message has to go in parts.
    pub fn grant(&mut self, hub: HubId, credit: &mut Credit, least: u64, most: u64) -> Option<u64> {
        let overhead = if self.served.contains(&hub) { 0 } else { ACK_BYTES + ip_bytes(1) };
        let bytes = self.room.checked_sub(overhead).map(|room| room.min(most)).filter(|&bytes| bytes >= least)?;
        (self.room, self.surplus) = (self.room - overhead - bytes, self.surplus.saturating_sub(overhead + bytes));
        credit.granted += bytes;
        self.served.insert(hub);
        Some(bytes)
    }
}

impl Budget {
    /// Call at each tick. `depots` says how many a hub speaks for.
    pub fn tick(&mut self, now: Mono, elapsed: Duration, limit: Limit, depots: impl Fn(HubId) -> usize) {
        self.make_up_time(now, limit);
        self.minute.expire(now);
        self.visitors.expire(now);
        self.choose_spacing(now, limit);
        self.earn_bulk(now, elapsed, limit);

        self.set_rations(now, limit, depots);
        for account in self.accounts.values_mut() {
            let needed = account.credit.map_or(0, |credit| need(&credit) + ACK_BYTES);
            let most = needed + 2 * over(limit.fresh_spacing(), account.ration);
            account.saved = (account.saved + over(elapsed, account.ration).max(1)).min(most);
            account.dial_debt = account.dial_debt.saturating_sub(over(elapsed, DIAL_BYTES_PER_S).div_ceil(8));
        }

        let is_in_use = |window| self.minute.within(now, window, Counted) >= limit.part(IN_USE_PERCENT, window);
        if is_in_use(SHORT_WINDOW) || is_in_use(MINUTE) {
            self.in_use_at = Some(now);
        }
        let is_idle = self.in_use_at < Some(now - SHORT_WINDOW);
        self.beyond_surplus = if is_idle { limit.part(IN_USE_PERCENT, SHORT_WINDOW) } else { 0 };
    }

    /// Whether a hub has more credit in hand than its routine reports need.
    pub fn has_much_credit(&self, hub: HubId, limit: Limit) -> bool {
        let credit = self.accounts.get(&hub).and_then(|account| account.credit);
        credit.is_some_and(|credit| credit.owes_a_part() || credit.balance() > limit.share() / LARGEST_PART)
    }

    pub fn needs_credit(&self, hub: HubId) -> bool {
        let account = self.accounts.get(&hub);
        account.is_some_and(|it| {
            it.credit.is_some_and(|credit| {
                need(&credit) > 0
                    || is_low(&credit)
                    || it.dial_debt > DIAL_BURST_BYTES / 2
                    || (it.dial_debt > 0 && self.spacing == Spacing::OneBeat)
            })
        }) || self.bulk.can_serve(hub)
    }

    /// Grants what can be granted, out of all but the `reserved` bytes. The `addressed` hubs are being sent a packet anyway, so they
    /// are topped up early. A root that `is_behind` grants one report at a time, so that its queue cannot grow.
    pub fn serve(
        &mut self,
        now: Mono,
        limit: Limit,
        reserved: u64,
        addressed: &BTreeSet<HubId>,
        is_behind: bool,
        has_standby: impl Fn(HubId) -> bool,
    ) -> Vec<(HubId, Grant)> {
        let mut queue = Vec::new();
        for (&hub, account) in &mut self.accounts {
            let is_waiting = account.credit.is_some_and(|credit| need(&credit) > 0 || credit.shortfall() > 0);
            let goes_on = account.ends_a_long_wait(now, limit);
            account.waiting_since = account.waiting_since.or(Some(now)).filter(|_| is_waiting || goes_on);
            let is_due = |credit| is_waiting || is_low(&credit) || account.dial_debt > 0 || addressed.contains(&hub);
            if account.credit.is_some_and(is_due) {
                queue.push((account.turn(now), hub));
            }
        }
        if queue.is_empty() && !self.bulk.can_serve_any() {
            return Vec::new();
        }
        queue.sort_unstable();
        let kept_back = self.rations(limit).max(1);
        let (room, surplus) = (self.room(now, limit), self.surplus(now, limit));
        let [room, surplus] = [room, surplus].map(|bytes| bytes.saturating_sub(reserved));
        let mut round = Round { room, surplus, served: BTreeSet::new() };

        let follows_a_restore = self.follows_a_restore(now);
        for (_, hub) in &queue {
            let Some(account) = self.accounts.get_mut(hub) else { continue };
            // A hub that cannot afford its next root loses its depots, and their move costs as much as ten handshakes. But after a
            // restore every depot is waiting for a place, and that comes before standby links.
            // One that has both its links needs only one handshake in hand, and the room for the rest is better spent on reports.
            let can_wait = self.spacing == Spacing::TwoBeats && has_standby(*hub);
            if !can_wait && (!follows_a_restore || round.surplus > limit.kept_for_dials(account.dial_debt)) {
                account.repay(*hub, account.dial_debt, limit, &mut round);
            }
            account.draw_dues(*hub, limit, &mut round);
        }
        self.grant_bulk(now, limit, is_behind, &mut round);
        for (_, hub) in &queue {
            self.accounts.entry(*hub).and_modify(|account| account.draw_ration(*hub, limit, &mut round));
        }
        for (_, hub) in &queue {
            let Some(Account { credit: Some(credit), ration, saved, waiting_since, refused_at, .. }) =
                self.accounts.get_mut(hub)
            else {
                continue;
            };
            // One that is late waits for two reports' credit. With less, it would be a little late at every beat.
            let is_small = credit.usual() <= SMALL_REPORT.min(2 * limit.share() / SMALLEST_PART);
            let is_late = is_small && credit.shortfall() == 0 && credit.is_blocked() && *refused_at >= Some(now - TICK);
            let needed = (need(credit) + if is_late { credit.usual() } else { 0 }).min(limit.usable() / LARGEST_PART);
            if needed > 0 {
                let is_held = credit.shortfall() > 0;
                let has_waited = *waiting_since < Some(now - limit.fresh_spacing());
                let is_overdue = self.beyond_surplus > 0 && (is_held || has_waited);
                let slack = if is_held { 0 } else { with_slack(credit.usual()) - credit.usual() };
                let least = needed
                    .saturating_sub(slack)
                    .max(needed / 2)
                    .min(limit.share() / if is_held || is_overdue { SMALLEST_PART } else { LARGEST_PART });
                // Rations are drawn a report at a time, so a burst must leave them a beat's worth more.
                let surplus = round.surplus.saturating_sub(if is_held {
                    over(limit.beat, kept_back.saturating_sub(*ration))
                } else {
                    0
                });
                let available = surplus.max(if is_overdue { self.beyond_surplus.max(least) } else { 0 });
                let Some(bytes) = round.grant(*hub, credit, least, needed.min(available)) else {
                    // Nobody else has any until this one has had its turn.
                    round.surplus = 0;
                    continue;
                };
                self.beyond_surplus = self.beyond_surplus.saturating_sub(bytes);
                // The report that has waited behind a held message will need them.
                *saved = saved.saturating_sub(if is_held { 0 } else { bytes });
            }
            let float = float(credit, self.spacing).saturating_sub(credit.left_over());
            let its_part = round.surplus * (*ration).max(limit.dial_bytes_per_s()) / kept_back / 2;
            // A grant for every report would add a tenth to their cost, and so keep the surplus small.
            let least = if round.surplus > 0 { (2 * credit.usual()).min(round.room / limit.hubs / 2) } else { 0 };
            if credit.shortfall() == 0 && !is_behind {
                let is_free = round.served.contains(hub) || addressed.contains(hub);
                round.grant(
                    *hub,
                    credit,
                    if is_free { 1 } else { (2 * credit.usual()).min(credit.usual().max(LARGE_GRANT)) },
                    float.min(its_part.max(least)),
                );
            }
        }
        for (_, hub) in &queue {
            let Some(account) = self.accounts.get_mut(hub) else { continue };
            account.note_wait(now, limit, self.spacing);
        }
        let grant = |hub| {
            let account = &self.accounts[&hub];
            Some((hub, Grant { credit: account.credit?.granted, repaid: account.repaid, bulk: account.bulk }))
        };
        round.served.into_iter().filter_map(grant).collect()
    }
}

impl Account {
    fn repay(&mut self, hub: HubId, bytes: u64, limit: Limit, round: &mut Round) {
        let cost = limit.kept_for_dials(bytes) + ACK_BYTES;
        if bytes > 0 && cost <= round.room {
            (round.room, round.surplus) = (round.room - cost, round.surplus.saturating_sub(cost));
            (self.dial_debt, self.repaid) = (self.dial_debt - bytes, self.repaid + bytes);
            round.served.insert(hub);
        }
    }

    /// What goes ahead of all else.
    fn draw_dues(&mut self, hub: HubId, limit: Limit, round: &mut Round) {
        // A hub that loses its root must be able to afford the next.
        if self.dial_debt > DIAL_BURST_BYTES / 2 {
            self.repay(hub, self.dial_debt - HANDSHAKE_BYTES, limit, round);
        }
        let Some(credit) = &mut self.credit else { return };
        self.owed -= round.grant(hub, credit, 1, self.owed).unwrap_or(0);
    }

    fn draw_ration(&mut self, hub: HubId, limit: Limit, round: &mut Round) {
        let Some(credit) = &mut self.credit else { return };
        let needed = need(credit).min((limit.share() / LARGEST_PART).max(over(limit.fresh_spacing(), self.ration)));
        if needed > 0 && needed + ACK_BYTES <= self.saved && round.grant(hub, credit, needed, needed).is_some() {
            self.saved -= needed + ACK_BYTES;
        }
    }

    /// Its place in the queue for the surplus. A held message keeps its hub's reports back, so those go first, from the smallest.
    /// Smaller ones may never stop coming, so ahead of all go those that have long waited and sent nothing.
    fn turn(&self, now: Mono) -> (u64, Mono) {
        let stalled_at = self.waiting_since.map(|since| since.max(self.spent_at));
        if let Some(at) = stalled_at.filter(|&at| now - at >= SHORT_WINDOW) {
            return (0, at);
        }
        let held = self.credit.map(|credit| credit.shortfall()).filter(|&bytes| bytes > 0);
        (held.unwrap_or(u64::MAX), self.waiting_since.unwrap_or(Mono::NEVER))
    }

    /// A hub that is given credit by its next report has not been slowed.
    fn note_wait(&mut self, now: Mono, limit: Limit, spacing: Spacing) {
        let Some(credit) = &self.credit else { return };
        let has_nothing = credit.granted == 0 || credit.shortfall() > 0;
        if credit.is_blocked() && (has_nothing || now - self.reported_at >= spacing.time(limit.beat)) {
            self.refused_at = Some(now);
        }
        let goes_on = self.ends_a_long_wait(now, limit);
        self.waiting_since.take_if(|_| need(credit) == 0 && credit.shortfall() == 0 && !goes_on);
    }

    /// Whether a message that was long held is on its way. The report behind it has waited as long.
    fn ends_a_long_wait(&self, now: Mono, limit: Limit) -> bool {
        self.credit.is_some_and(|credit| credit.left_over() < credit.balance())
            && self.waiting_since.is_some_and(|since| now - since > SHORT_WINDOW)
            && self.refused_at >= Some(now - limit.beat)
    }
}
