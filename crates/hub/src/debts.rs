//! Paces members as they pay their [debts](tiertrack_protocol::debt). **Each payment has a grant, and all come out of one purse.**
//!
//! Runs go first, since each is a page, and members take turns at them.
//!
//! Entries for one cell and window are merged if they come in one beat. So members go in step: in each round, all that are waiting pay back
//! to the same time. One that is slow to use its grant is left out until it has, and the others then wait for it to catch up. Only a depot
//! knows how much it owes in some windows, so each round is sized by what the last one cost. It is never priced above all that its members owe.
//! Rounds that fill grow until they take all that the roots will give.

use std::collections::{BTreeMap, BTreeSet};

use tiertrack_protocol::backlog::Quota;
use tiertrack_protocol::debt::{ENTRIES_IN_A_ROUND, EVENTS_A_RUN, Grant, Outage, RUNS_AT_ONCE};
use tiertrack_protocol::message::DepotReport;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::MINUTE;
use tiertrack_query::{Cell, DepotId, Key, Layout, Time};

/// About what a run adds to a hub's report.
const RUN_BYTES: i64 = 11;
/// The least and the most that a thousand entries are taken to add. Credit that is asked for and not spent is of no use to other hubs.
const PRICES: [i64; 2] = [100, 3000];
/// A round moves every payer's cursor, at a byte or two each. So it aims at this many entries for each.
const ENTRIES_FOR_EACH: usize = 8;
/// A round adds no more rows than this to a hub's report, unless its members are very many.
const MOST_ROWS: usize = 32_000;
/// No window is shorter than the first, or kept for as long as the second.
const STRIDES: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(1 << 26)];

/// A member whose last report offered a payment.
struct Debtor {
    outage: Outage,
    /// How many runs are in its next payment, or else how many entries it has left.
    offer: usize,
    grant: Option<Grant>,
    /// Of its last grant, or else of its first offer.
    since: Mono,
}

struct Round {
    at: Mono,
    members: usize,
    aim: usize,
    /// The entries that were paid for in advance.
    priced: usize,
    price: i64,
    /// What it has brought so far.
    rows: BTreeSet<Key<Cell>>,
}

impl Round {
    /// The most that the next should aim at. A straggler's round is nearly empty, and the crowd's goes on after it.
    fn next_aim(&self) -> usize {
        let times = if 4 * self.rows.len() >= 3 * self.aim { 2 } else { 1 };
        MOST_ROWS.min(times * self.aim)
    }
}

fn bytes_of(rows: usize, price: i64) -> i64 {
    rows as i64 * price / 1000
}

pub(crate) struct DebtPacer {
    debtors: BTreeMap<DepotId, Debtor>,
    /// In bytes. A grant is paid for by what it is likely to cost, and the difference follows.
    purse: i64,
    /// The likely cost of the payments that the hub's next report has, and that of a report with none.
    heard: i64,
    usual_report: i64,
    /// How many of those payments' rows are of windows, and what a thousand have lately cost.
    heard_rows: i64,
    price: i64,
    /// How far back the next round goes.
    stride: Duration,
    round: Option<Round>,
    due_at: Mono,
}

impl Default for DebtPacer {
    fn default() -> DebtPacer {
        DebtPacer {
            debtors: BTreeMap::new(),
            purse: 0,
            heard: 0,
            usual_report: 0,
            heard_rows: 0,
            price: PRICES[1],
            stride: MINUTE,
            round: None,
            due_at: Mono::ZERO,
        }
    }
}

impl DebtPacer {
    pub fn grant_of(&self, depot: DepotId) -> Option<Grant> {
        self.debtors.get(&depot)?.grant
    }

    /// Call with each of a member's reports. Returns whether its payment is within a grant.
    pub fn hear(&mut self, clock: Mono, depot: DepotId, layout: &Layout, report: &DepotReport) -> bool {
        let (outage, known) = (report.cursor.paying(), self.debtors.remove(&depot));
        let (unused, used) = match known.as_ref().and_then(|it| it.grant) {
            Some(grant) if outage.is_some_and(|it| it.is_granted(grant)) => (Some(grant), None),
            used => (None, used),
        };
        let (runs, since) = known.map_or((0, clock), |it| (it.offer, it.since));
        if let Some((outage, offer)) = outage.zip(report.offer) {
            let most = if outage.owed_runs().is_some() { RUNS_AT_ONCE } else { ENTRIES_IN_A_ROUND };
            self.debtors.insert(depot, Debtor { outage, offer: most.min(offer as usize), grant: unused, since });
        }
        match (used, &mut self.round) {
            (Some(Grant::Runs { .. }), _) => {
                self.heard += RUN_BYTES * runs as i64;
                report.paid.is_empty() && report.paid_events as usize <= EVENTS_A_RUN * runs
            }
            (Some(Grant::Windows { .. }), Some(round)) => {
                let feeds = |key: &Key<_>| layout.measures.get(key.id as usize).into_iter().flat_map(|it| &it.feeds);
                let rows =
                    report.paid.keys().flat_map(|key| feeds(key).map(|it| Key { id: it.cell, window: key.window }));
                let known = round.rows.len();
                round.rows.extend(rows);
                self.heard += bytes_of(round.rows.len(), round.price) - bytes_of(known, round.price);
                self.heard_rows += (round.rows.len() - known) as i64;
                report.paid_events == 0 && report.paid.len() <= Quota::of(layout).step + layout.measures.len()
            }
            _ => false,
        }
    }

    /// Call with the cost of each of the hub's reports. Regular values take a fraction of the likely bytes, and noisy ones a multiple.
    pub fn note_report(&mut self, bytes: u64) {
        let rows = std::mem::take(&mut self.heard_rows);
        if 2 * rows >= ENTRIES_IN_A_ROUND as i64 {
            self.price =
                (1000 * (bytes as i64 - self.usual_report) / rows).max(self.price / 2).clamp(PRICES[0], PRICES[1]);
        }
        match std::mem::take(&mut self.heard) {
            0 => self.usual_report += (bytes as i64 - self.usual_report) / 4,
            likely => self.purse += likely - (bytes as i64 - self.usual_report).clamp(likely / 8, 4 * likely),
        }
    }

    /// Whether it is time for [`DebtPacer::grant`], which is once in a beat while any member offers to pay.
    pub fn is_due(&mut self, clock: Mono, beat: Duration) -> bool {
        let is_due = !self.debtors.is_empty() && self.due_at <= clock;
        if is_due || self.debtors.is_empty() {
            self.due_at = clock + beat;
        }
        is_due
    }

    pub fn keep_only(&mut self, is_member: impl Fn(DepotId) -> bool) {
        self.debtors.retain(|&depot, _| is_member(depot));
    }

    /// Returns the members that it has given grants. It calls `fund` with the bytes that it lacks, for as many as may be had.
    pub fn grant(&mut self, clock: Mono, beat: Duration, mut fund: impl FnMut(u64) -> u64) -> Vec<DepotId> {
        let mut waiting = Vec::from_iter(self.debtors.iter().filter(|it| it.1.grant.is_none()));
        waiting.sort_by_key(|it| it.1.since);
        let (of_runs, of_windows): (Vec<_>, Vec<_>) =
            waiting.into_iter().partition(|it| it.1.outage.owed_runs().is_some());
        let of_runs =
            Vec::from_iter(of_runs.into_iter().map(|(&depot, it)| (depot, it.outage.runs.1, it.offer.max(1))));
        // So no member that pays slowly, or only pretends to, holds up the others for good.
        let is_overdue = |since: Mono| clock - self.round.as_ref().map_or(since, |it| it.at.max(since)) >= MINUTE;
        let overdue = of_windows.first().filter(|it| is_overdue(it.1.since)).map(|it| it.1.outage.before);
        let has_runs = self.debtors.values().any(|it| it.outage.owed_runs().is_some() && clock - it.since < MINUTE);
        let newest = of_windows.iter().map(|it| it.1.outage.before).max().filter(|_| !has_runs && of_runs.is_empty());
        let is_awaited = |it: &Debtor| matches!(it.grant, Some(Grant::Windows { .. })) && clock - it.since < 2 * beat;
        let lead = overdue.or(newest).filter(|_| !self.debtors.values().any(is_awaited));
        let of_windows = of_windows.into_iter().map(|(&depot, it)| (it.outage.before, depot));
        let of_windows = Vec::from_iter(of_windows.filter(|it| Some(it.0) <= lead));

        let least = ENTRIES_IN_A_ROUND.max(ENTRIES_FOR_EACH * of_windows.len());
        let lately = self.round.as_ref().filter(|it| clock - it.at < MINUTE);
        let most = lately.map_or(0, Round::next_aim).max(least);
        self.price = lately.map_or(PRICES[1], |_| self.price);
        let offers = of_windows.iter().map(|it| self.debtors[&it.1].offer);
        let owed = if offers.clone().any(|it| it == ENTRIES_IN_A_ROUND) { usize::MAX } else { offers.sum() };
        let overrun =
            self.round.as_ref().map_or(0, |it| bytes_of(it.rows.len(), it.price) - bytes_of(it.priced, it.price));
        let each_thousand = self.price;
        let price = |aim: usize| if lead.is_some() { bytes_of(aim.min(owed), each_thousand) + overrun } else { 0 };
        let for_runs = of_runs.iter().map(|it| RUN_BYTES * it.2 as i64).sum::<i64>();
        self.purse += u64::try_from(price(most) + for_runs - self.purse).map_or(0, &mut fund) as i64;

        let mut grants = Vec::new();
        if lead.is_some() && self.purse >= price(least) {
            let aim = (1000 * (self.purse - for_runs - overrun) / self.price).clamp(least as i64, most as i64) as usize;
            self.purse -= price(aim);
            grants = self.begin_round(clock, of_windows, (aim, aim.min(owed)));
        } else if lead.is_some() {
            return Vec::new();
        }
        for (depot, before, runs) in of_runs {
            if self.purse < RUN_BYTES * runs as i64 {
                break;
            }
            self.purse -= RUN_BYTES * runs as i64;
            grants.push((depot, Grant::Runs { before }));
        }
        for &(depot, grant) in &grants {
            self.debtors.entry(depot).and_modify(|it| (it.grant, it.since) = (Some(grant), clock));
        }
        grants.into_iter().map(|it| it.0).collect()
    }

    /// `waiting` has at least one member, each with the time by which the windows end that it is to pay next.
    fn begin_round(
        &mut self,
        at: Mono,
        mut waiting: Vec<(Time, DepotId)>,
        (aim, priced): (usize, usize),
    ) -> Vec<(DepotId, Grant)> {
        waiting.sort_by(|a, b| b.cmp(a));
        let mut front = waiting[0].0;
        if let Some(last) = self.round.take() {
            self.scale_stride(aim, last.rows.len().clamp(aim / 4, 4 * aim));
            // A stride that suits a few stragglers is too long for the crowd that they have caught up with.
            let members = waiting.partition_point(|it| it.0 > front - self.stride);
            if members > 2 * last.members {
                self.scale_stride(last.members, members);
                front = waiting[last.members].0;
            }
        }
        let back_to = (front - self.stride).max(0);
        waiting.retain(|it| it.0 > back_to);
        self.round =
            Some(Round { at, members: waiting.len().max(1), aim, priced, price: self.price, rows: BTreeSet::new() });
        waiting.into_iter().map(|(before, depot)| (depot, Grant::Windows { before, back_to })).collect()
    }

    fn scale_stride(&mut self, by: usize, over: usize) {
        let stride = self.stride.as_millis() * by as i64 / over as i64;
        self.stride = Duration::from_millis(stride).clamp(STRIDES[0], STRIDES[1]);
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_protocol::Cursor;
    use tiertrack_protocol::debt::Debt;
    use tiertrack_protocol::fixtures::layout;
    use tiertrack_query::Span;

    use super::*;

    const BEAT: Duration = Duration::from_secs(2);
    const OUTAGE: Outage = Outage { after: 0, to: 9_000_000, before: 9_000_000, runs: (0, 0), version: 0 };

    fn at(second: i64) -> Mono {
        Mono::ZERO + Duration::from_secs(second)
    }

    /// Returns whether a report with so many entries, which leaves this owed, had leave for them.
    fn pay(pacer: &mut DebtPacer, (second, depot): (i64, DepotId), outage: Outage, entries: i64) -> bool {
        let report = DepotReport {
            cursor: Cursor { debt: Debt::NONE.with(outage), ..Cursor::START },
            paid: (0..entries).map(|no| (Key { id: 0, window: Some(no * 10_000) }, Span::exact(1))).collect(),
            offer: Some(if outage.owed_runs().is_some() { 100 } else { 1000 }),
            ..DepotReport::default()
        };
        pacer.hear(at(second), depot, &layout(1, "10s", 1, 0), &report)
    }

    fn windows_to(second: Time) -> Outage {
        Outage { before: 1000 * second, ..OUTAGE }
    }

    /// The second back to which each of three members may pay.
    fn round(pacer: &mut DebtPacer, second: i64) -> [Option<Time>; 3] {
        pacer.grant(at(second), BEAT, |wanted| wanted);
        [0, 1, 2].map(|depot| match pacer.grant_of(depot) {
            Some(Grant::Windows { back_to, .. }) => Some(back_to / 1000),
            _ => None,
        })
    }

    #[test]
    fn members_go_in_step_and_one_that_is_slow_holds_up_nobody() {
        let mut pacer = DebtPacer::default();
        (0..).zip([9000, 8990, 8995]).for_each(|(depot, to)| _ = pay(&mut pacer, (0, depot), windows_to(to), 0));
        assert_eq!(round(&mut pacer, 2), [Some(8940); 3]);
        assert!((0..2).all(|depot| pay(&mut pacer, (3, depot), windows_to(8940), 500)));
        assert_eq!(round(&mut pacer, 4), [None, None, Some(8940)]);
        assert_eq!(round(&mut pacer, 6), [Some(8820), Some(8820), Some(8940)]);
    }

    /// The rows that one member pays in each of ten rounds, if it has one for every 10 s, and the roots give so many bytes a beat.
    fn rows_by_round(bytes: u64) -> Vec<i64> {
        let (mut pacer, mut outage) = (DebtPacer::default(), Outage { before: 1 << 40, to: 1 << 40, ..OUTAGE });
        pay(&mut pacer, (0, 0), outage, 0);
        let round = |no: i64| {
            pacer.grant(at(2 * no), BEAT, |wanted| wanted.min(bytes));
            let Some(Grant::Windows { before, back_to }) = pacer.grant_of(0) else { return 0 };
            outage.before = back_to;
            pay(&mut pacer, (2 * no + 1, 0), outage, (before - back_to) / 10_000);
            (before - back_to) / 10_000
        };
        (1..=15).map(round).skip(5).collect()
    }

    #[test]
    fn rounds_grow_until_they_take_what_the_roots_give() {
        for (bytes, rows) in [(3000, 1000), (18_000, 6000), (1 << 20, MOST_ROWS as i64)] {
            let rounds = rows_by_round(bytes);
            assert!(rounds[7..].iter().all(|it| it.abs_diff(rows) <= rows as u64 / 20), "{bytes}: {rounds:?}");
        }
    }

    /// It would otherwise hold a quarter of a small fleet's minute as credit, and other hubs would be throttled.
    #[test]
    fn a_hub_asks_for_little_more_than_cheap_rows_take() {
        let (mut pacer, mut outage) = (DebtPacer::default(), Outage { before: 1 << 40, to: 1 << 40, ..OUTAGE });
        let (mut unspent, mut most_unspent, mut rows) = (0, 0, 0);
        pay(&mut pacer, (0, 0), outage, 0);
        for second in (2..60).step_by(2) {
            pacer.grant(at(second), BEAT, |wanted| {
                unspent += wanted as i64;
                wanted
            });
            let Some(Grant::Windows { before, back_to }) = pacer.grant_of(0) else { panic!("no grant at {second} s") };
            (outage.before, rows, most_unspent) = (back_to, (before - back_to) / 10_000, unspent.max(most_unspent));
            pay(&mut pacer, (second + 1, 0), outage, rows);
            pacer.note_report(rows as u64 / 6);
            unspent -= rows / 6;
        }
        assert!(rows > 30_000 && most_unspent < 12_000, "{rows} {most_unspent}");
    }

    #[test]
    fn a_small_debt_does_not_wait_for_the_price_of_a_whole_round() {
        let (mut pacer, cursor) = (DebtPacer::default(), Cursor { debt: Debt::NONE.with(OUTAGE), ..Cursor::START });
        pacer.hear(
            at(0),
            0,
            &layout(1, "10s", 1, 0),
            &DepotReport { cursor, offer: Some(5), ..DepotReport::default() },
        );
        assert!(pacer.grant(at(2), BEAT, |wanted| wanted.min(14)).is_empty());
        assert_eq!(pacer.grant(at(4), BEAT, |wanted| wanted.min(1)), [0]);
    }

    #[test]
    fn a_grant_is_good_for_one_payment_of_a_bounded_size() {
        let mut pacer = DebtPacer::default();
        assert!(!pay(&mut pacer, (0, 0), OUTAGE, 1));
        round(&mut pacer, 2);
        assert!(pay(&mut pacer, (3, 0), windows_to(8999), 1) && !pay(&mut pacer, (3, 0), windows_to(8998), 1));
        round(&mut pacer, 4);
        assert!(!pay(&mut pacer, (5, 0), windows_to(8997), 5000));
    }

    #[test]
    fn runs_go_first_in_turn_and_within_the_purse_but_starve_no_window() {
        let (mut pacer, mut turns, mut first_round) = (DebtPacer::default(), [0; 2], None);
        pay(&mut pacer, (0, 2), OUTAGE, 0);
        for second in (0..70).step_by(2) {
            for (depot, turn) in (0..).zip(&mut turns) {
                *turn += i64::from(pacer.grant_of(depot).is_some());
                pay(&mut pacer, (second, depot), Outage { runs: (0, 1000 - *turn), ..OUTAGE }, 0);
            }
            pacer.grant(at(second), BEAT, |wanted| wanted.min(100 * RUN_BYTES as u64));
            first_round = first_round.or(pacer.grant_of(2).map(|_| second));
        }
        assert!(turns[0].abs_diff(turns[1]) <= 1 && (30..=35).contains(&(turns[0] + turns[1])), "{turns:?}");
        assert_eq!(first_round, Some(64), "a minute, and then three beats to pay for it");
    }
}
