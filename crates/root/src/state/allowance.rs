//! How the root divides each cell's allowance among cohorts.
//!
//! There are three cases.
//! - **Shared.** An absolute bound on a count or sum is one width, and the cohorts' grants add up to it.
//! - **Scaled.** A mean's bound, or a relative one, grows with what it is over. Each cohort gets the same rate, applied
//!   to its own part. The rate falls when parts differ in sign, or an orphan is left wider than its part deserves.
//! - **Extreme.** A maximum errs by no more than its worst input, so every cohort gets it all.
//!
//! A shared grant moves in three steps: shrink, confirm, grow. Each account's *reserve* is the most that its cohort may
//! be using. It falls only when a report confirms the smaller grant, never on silence, and reserves never add up to
//! more than the bound. So no loss, crash or move in mid-transfer can make a row too wide.
//!
//! Targets start in proportion to the number of depots, and then follow [`tiertrack_protocol::rebalance`].

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiertrack_query::{Allowance, Cell, DepotId, Key, Query, Rule, Span};

use crate::State;
use crate::command::Mail;
use tiertrack_protocol::Shared;
use tiertrack_protocol::message::{CohortId, HubReport, RootToHub};
use tiertrack_protocol::rebalance::{Motion, Party, improve};
use tiertrack_protocol::timing::{GRACE, REBALANCE_EVERY, TICK};
use tiertrack_protocol::{Intervals, Split};

/// One move is as nothing in a cell that more cohorts than this may share, so its review is not urgent. It is also slow.
const MANY_HOLDERS: usize = 128;
/// A scaled rate is a number of sixteenths. The two that are never granted absorb the orphans of a few hubs, so that
/// losing one does not make every other hub narrow.
const SIXTEENTHS: i128 = 16;
const TOP_LEVEL: i128 = 14;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Account {
    /// Where the grant is heading.
    target: Allowance,
    grant: Allowance,
    reserve: Allowance,
    /// The number of the grant that last changed it.
    changed: u64,
    motion: Motion,
    /// The number of the last period that was measured.
    period: u32,
    /// Its target is low because it was measured not to need more.
    is_donor: bool,
}

/// What one cohort has been granted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Grants {
    accounts: Shared<BTreeMap<Cell, Account>>,
    /// The number of the latest grant, and of the latest that the hub has confirmed.
    granted: u64,
    honoured: u64,
}

impl Grants {
    /// The number of the latest grant.
    pub fn latest(&self) -> u64 {
        self.granted
    }

    pub fn amounts(&self) -> impl Iterator<Item = (Cell, Allowance)> {
        self.accounts.iter().map(|(&cell, account)| (cell, account.grant))
    }

    /// A report says that its cohort is within grant `number`.
    pub(super) fn honour(&mut self, number: u64) {
        if (self.honoured + 1..=self.granted).contains(&number) {
            self.honoured = number;
            self.accounts.values_mut().filter(|a| a.changed <= number).for_each(|a| a.reserve = a.grant);
        }
    }

    pub(super) fn retain(&mut self, keep: impl Fn(Cell) -> bool) {
        self.accounts.retain(|&cell, _| keep(cell));
    }
}

/// The cohorts that have a part in a cell, each with how many of its members do. `None` is the depots in no cohort.
type Holders = BTreeMap<Option<CohortId>, u64>;

impl State {
    /// Call before a report is applied.
    pub(super) fn measure(&mut self, id: CohortId, report: &HubReport, bytes: u32) {
        self.rebalance_budget.earn(bytes.into());
        let cohort = self.cohort(id);
        for (cell, jump) in cohort.intervals.jumps(report.beats, &report.changes) {
            cohort.grants.accounts.entry(cell).and_modify(|account| account.motion.note(jump, account.grant));
        }
    }

    /// After an adoption, allowance follows the cells that `from` no longer has a part in. The rest has to be shrunk
    /// out of it, if it is live, or stays with it.
    pub(super) fn hand_over_allowance(&mut self, from: CohortId, to: CohortId, remaining: &BTreeSet<Cell>) {
        let freed: Vec<_> =
            self.cohort(from).grants.accounts.extract_if(.., |cell, _| !remaining.contains(cell)).collect();
        self.cohort(to).grants.granted += 1;
        let changed = self.cohort(to).grants.granted;
        for (cell, old) in freed {
            let shared = self.rule(cell).is_some_and(Rule::is_shared);
            let new = self.cohort(to).grants.accounts.entry(cell).and_modify(|account| {
                if shared {
                    account.target += old.target;
                    account.grant += old.grant;
                    account.reserve += old.reserve;
                }
            });
            let account = new.or_insert(old);
            account.changed = changed;
            let Account { target, grant, .. } = *account;
            // A rate has no target, and a review could only raise one that is below its top.
            if target != grant && (shared || !self.is_wide(cell) || self.is_below_top(cell, grant)) {
                self.unsettled.insert(cell);
            }
        }
        // The adopter's next report must not spend again what the source still holds, so this cannot wait for a tick.
        let (wide, narrow): (Vec<Cell>, _) = remaining.iter().copied().partition(|&cell| self.is_wide(cell));
        self.review(narrow, usize::MAX);
        // A rate is the same for every cohort, so there is no need to consult them all.
        for cell in wide {
            let is_rate = self.rule(cell).is_some_and(|rule| !rule.is_shared());
            if let Some(&rate) = self.cohorts[&from].grants.accounts.get(&cell).filter(|_| is_rate) {
                self.cohort(to).grants.accounts.entry(cell).or_insert(Account { changed, ..rate });
            }
        }
    }

    fn is_wide(&self, cell: Cell) -> bool {
        self.index.contributors(cell).len().min(self.hubs.len()) > MANY_HOLDERS
    }

    fn is_below_top(&self, cell: Cell, rate: Allowance) -> bool {
        self.index.terms(cell).is_some_and(|terms| rate < at_level(terms.allowance, TOP_LEVEL))
    }

    /// A parked depot takes with it the allowance that its intervals use.
    pub(super) fn split_allowance(&mut self, from: CohortId, to: CohortId, depot: DepotId) {
        for cell in self.index.outline(depot).clone().cells() {
            let (used, is_shared) =
                (widest(&self.cohorts[&to].intervals, cell), self.rule(cell).is_some_and(Rule::is_shared));
            let Some(account) = self.cohort(from).grants.accounts.get_mut(&cell) else { continue };
            let mut taken = *account;
            if is_shared {
                let take = |amount: &mut Allowance| std::mem::replace(amount, amount.saturating_sub(used)) - *amount;
                taken.target = take(&mut account.target);
                taken.grant = take(&mut account.grant);
                taken.reserve = take(&mut account.reserve);
            }
            self.cohort(to).grants.accounts.insert(cell, taken);
        }
    }

    /// Frees what a cohort has of the cells that it no longer has a part in. Nobody would count it as reserved, and yet
    /// the cohort would spend it again if a depot returned.
    pub(super) fn close_accounts(&mut self, id: CohortId, remaining: &BTreeSet<Cell>) {
        let closed = self.cohort(id).grants.accounts.extract_if(.., |cell, _| !remaining.contains(cell));
        let cells: Vec<Cell> = closed.map(|(cell, _)| cell).collect();
        self.unsettled.extend(cells);
    }

    /// Looks at `cells` in turn, until it has consulted `effort` cohorts. Returns the last that it looked at.
    pub(super) fn review(&mut self, cells: Vec<Cell>, mut effort: usize) -> Option<Cell> {
        let mut last = None;
        let held: BTreeSet<Cell> = self.holds.keys().map(|key| key.id).collect();
        let (mut holders_by_set, mut urgent) = (BTreeMap::new(), BTreeSet::new());
        let mut news: BTreeMap<CohortId, Vec<(Cell, Allowance)>> = BTreeMap::new();
        for cell in cells {
            if effort == 0 {
                break;
            }
            last = Some(cell);
            self.unsettled.remove(&cell);
            let (Some(query), Some(group)) = (self.catalog.queries.get(&cell.query), self.index.group(cell)) else {
                continue;
            };
            if query.allowance == 0 || !self.tuning.uses_allowance() || self.tuning.is_per_depot(query.rule) {
                continue;
            }
            let holders: &Holders = holders_by_set.entry(group.set).or_insert_with(|| self.holders(cell));
            effort = effort.saturating_sub(holders.len() + 1);
            let is_shared = query.rule.is_shared();
            let grants = if is_shared {
                self.share_out(cell, query.allowance, holders)
            } else {
                let rate = self.rate(cell, query, holders);
                self.live(holders).map(|id| (id, rate)).collect()
            };
            for (id, grant) in grants {
                let cohort = self.cohort(id);
                let account = cohort.grants.accounts.entry(cell).or_default();
                if account.grant != grant {
                    // A rate has no reserve to wait on. It falls only when the row is about to be too wide.
                    urgent.extend((held.contains(&cell) || (!is_shared && grant < account.grant)).then_some(id));
                    (account.grant, account.reserve) = (grant, account.reserve.max(grant));
                    account.changed = cohort.grants.granted + 1;
                    news.entry(id).or_default().push((cell, grant));
                }
            }
        }
        for (id, grants) in news {
            self.cohort(id).grants.granted += 1;
            let (cohort, urgent) = (&self.cohorts[&id], urgent.contains(&id));
            let message = RootToHub::Grants { number: cohort.grants.granted, grants, urgent };
            self.applied.mail.extend(self.link_of(cohort).map(|link| (link, Mail::Send(message.into()))));
        }
        last
    }

    fn holders(&self, cell: Cell) -> Holders {
        let mut holders = Holders::new();
        let depot = |id: &DepotId| &self.depots[*id as usize];
        let place = |id: &DepotId| (depot(id).released, depot(id).cohort);
        // Neighbours are nearly always in one cohort.
        for run in self.index.contributors(cell).chunk_by(|a, b| place(a) == place(b)) {
            if let (false, cohort) = place(&run[0]) {
                *holders.entry(cohort).or_default() += run.len() as u64;
            }
        }
        holders
    }

    fn live<'a>(&'a self, holders: &'a Holders) -> impl Iterator<Item = CohortId> + 'a {
        holders.keys().flatten().copied().filter(|id| self.is_live(&self.cohorts[id]))
    }

    /// Sets the targets of a shared cell, and returns the grants that are safe now.
    fn share_out(&mut self, cell: Cell, bound: Allowance, holders: &Holders) -> Vec<(CohortId, Allowance)> {
        let live: Vec<CohortId> = self.live(holders).collect();
        let account = |id: &CohortId| self.cohorts[id].grants.accounts.get(&cell).copied().unwrap_or_default();
        let mut accounts: Vec<Account> = live.iter().map(account).collect();
        let reserved: Allowance = holders.keys().flatten().map(|id| account(id).reserve).sum();
        let frozen = reserved - accounts.iter().map(|account| account.reserve).sum::<Allowance>();
        // A depot that is brought back has its old intervals, and no grant for them.
        let orphans = holders.keys().flatten().filter(|id| self.cohorts[id].hub.is_none());
        let ungranted = orphans.filter(|id| self.cohorts[id].grants.accounts.is_empty());
        let ungranted = ungranted.map(|id| widest(&self.cohorts[id].intervals, cell));
        let usable = ungranted.fold(bound.saturating_sub(self.widest_unknown(cell)), Allowance::saturating_sub);
        let available = usable.saturating_sub(frozen);

        // Depots that have not arrived yet keep their part, so that the first hub to start does not take it all.
        let weights = live.iter().map(|&id| holders[&Some(id)]).chain(holders.get(&None).copied());
        let fair = apportion(available, &weights.collect::<Vec<_>>());
        retarget(&mut accounts, &fair[..live.len()], available);
        self.rebalance(&mut accounts);

        let mut free = usable.saturating_sub(reserved);
        let mut grants = Vec::new();
        for (id, account) in live.into_iter().zip(accounts) {
            let grant = account.target.min(account.reserve + free);
            free -= grant.saturating_sub(account.reserve);
            self.cohort(id).grants.accounts.insert(cell, account);
            if grant != account.target {
                self.unsettled.insert(cell);
            }
            grants.push((id, grant));
        }
        grants
    }

    /// Once in a period, moves targets to where they have been measured to save most.
    fn rebalance(&mut self, accounts: &mut [Account]) {
        let period = (self.ticks / (REBALANCE_EVERY / TICK) as u64) as u32;
        if self.tuning.split != Split::Adaptive || accounts.iter().any(|account| account.period == period) {
            return;
        }
        for account in accounts.iter_mut() {
            account.motion.age(account.grant);
            account.period = period;
        }
        let is_ready = |account: &&mut Account| account.motion.is_measured() && account.reserve == account.target;
        let accounts: Vec<_> = accounts.iter_mut().filter(is_ready).collect();
        let mut parties: Vec<_> = accounts.iter().map(|account| Party { share: account.target, grants: 1 }).collect();
        improve(&mut parties, &mut self.rebalance_budget, |i, share| accounts[i].motion.rate(share, self.tuning.beat));
        for (account, party) in accounts.into_iter().zip(parties) {
            account.is_donor |= party.share < account.target;
            account.target = party.share;
        }
    }

    /// The rate for a scaled or extreme cell.
    fn rate(&self, cell: Cell, query: &Query, holders: &Holders) -> Allowance {
        if query.rule.fold.is_extreme() {
            return query.allowance;
        }
        let room = |span| query.rule.scale.room(query.allowance, span);
        let level = |key: Key<Cell>| {
            // What each live cohort uses and could use at the full rate, what the others use, and what all would deserve.
            let (mut uses, mut stuck, mut deserved, mut bloated) = (Vec::new(), 0, 0, false);
            let parts =
                holders.keys().flatten().map(|id| &self.cohorts[id]).map(|c| (c.intervals.get(key), self.is_live(c)));
            for (span, is_live) in parts.chain([(self.ledger.get(key), false)]) {
                let span = span.unwrap_or_default();
                let too_wide = span.width() > room(span) * TOP_LEVEL / SIXTEENTHS + 1;
                if is_live && !too_wide {
                    uses.push((span.width(), room(span)))
                } else {
                    stuck += span.width()
                }
                (deserved, bloated) = (deserved + room(span), bloated || too_wide);
            }
            let total = room(self.row(key, query.rule.fold).unwrap_or_default());
            // A cohort that is told to narrow may be throttled, so its width is not given to others until it has.
            let used = |level| uses.iter().map(|&(width, room)| width.max(room * level / SIXTEENTHS)).sum::<i128>();
            let level = || (0..SIXTEENTHS).rfind(|&level| stuck + used(level) <= total).unwrap_or(0);
            if deserved * (SIXTEENTHS - 1) > total * SIXTEENTHS {
                // Parts of both signs. Their sum can shrink much faster than any of them, so leave slack.
                if level() >= SIXTEENTHS / 2 { SIXTEENTHS / 4 } else { 0 }
            } else if bloated {
                (level() - 1).max(0)
            } else {
                TOP_LEVEL
            }
        };
        let level = self.open_keys(cell).map(level).min().unwrap_or(TOP_LEVEL);
        at_level(query.allowance, level)
    }

    fn open_keys(&self, cell: Cell) -> impl Iterator<Item = Key<Cell>> + '_ {
        self.totals.of_cell(cell).map(|(key, _)| key)
    }

    /// An unknown part uses allowance for as long as others have its window open, or a new disk may yet open it.
    fn widest_unknown(&self, cell: Cell) -> Allowance {
        let every = self.rule(cell).and_then(|rule| rule.every);
        let unended = every.zip(self.ticked_at).into_iter().flat_map(|(every, now)| {
            let windows = self.ledger.windows(cell.query, every.start_of(now - GRACE - 1)..=now);
            windows.map(|window| Key { id: cell, window: Some(window) })
        });
        let unknowns = self.open_keys(cell).chain(unended).filter_map(|key| self.ledger.get(key));
        unknowns.map(width).max().unwrap_or(0)
    }

    /// Checks the books of every shared cell: reserves never exceed the bound, and at rest none of it is left unused.
    pub fn audit_allowances(&self, at_rest: bool) -> Result<(), String> {
        let mut reserved: BTreeMap<Cell, (Allowance, Allowance)> = BTreeMap::new();
        for (&cell, account) in self.cohorts.values().flat_map(|cohort| cohort.grants.accounts.iter()) {
            let sums = reserved.entry(cell).or_default();
            *sums = (sums.0 + account.reserve, sums.1 + account.grant);
        }
        for cell in self.index.cells() {
            let query = &self.catalog.queries[&cell.query];
            let (reserve, grant) = reserved.get(&cell).copied().unwrap_or_default();
            let leaked = || {
                let is_used = self.holders(cell).keys().any(Option::is_some);
                is_used && grant < query.allowance.saturating_sub(self.widest_unknown(cell))
            };
            if query.rule.is_shared() && (reserve > query.allowance || (at_rest && leaked())) {
                return Err(format!(
                    "{} {cell:?}: {grant} granted and {reserve} reserved of {}",
                    query.name, query.allowance
                ));
            }
        }
        match self.cohorts.values().find(|cohort| at_rest && !cohort.members.is_empty() && !self.is_live(cohort)) {
            Some(orphan) => Err(format!("an orphan still holds depots {:?}", orphan.members)),
            None => Ok(()),
        }
    }
}

fn at_level(allowance: Allowance, level: i128) -> Allowance {
    (i128::from(allowance) * level / SIXTEENTHS) as Allowance
}

fn width(span: Span) -> Allowance {
    span.width().try_into().unwrap_or(Allowance::MAX)
}

/// The allowance that a cell's intervals use, since each window is a row of its own.
fn widest(intervals: &Intervals<Cell>, cell: Cell) -> Allowance {
    intervals.of(cell).map(|(_, span)| width(span)).max().unwrap_or(0)
}

/// Moves targets towards `fair`. Taking allowance away costs messages, so it is done only when the split is far off.
fn retarget(accounts: &mut [Account], fair: &[Allowance], available: Allowance) {
    let promised: Allowance = accounts.iter().map(|account| account.target).sum();
    let lopsided =
        accounts.iter().zip(fair).any(|(account, &fair)| !account.is_donor && fair >= 2 * account.target + 2);
    let mut spare = fair.iter().sum::<Allowance>().saturating_sub(promised);
    for (account, &fair) in accounts.iter_mut().zip(fair) {
        if promised > available || lopsided {
            (account.target, account.is_donor) = (fair, false);
        } else {
            let extra = fair.saturating_sub(account.target).min(spare);
            (account.target, spare) = (account.target + extra, spare - extra);
        }
    }
}

/// Divides `total` into whole parts in proportion to `weights`.
fn apportion(total: Allowance, weights: &[u64]) -> Vec<Allowance> {
    let sum = u128::from(weights.iter().sum::<u64>().max(1));
    let (mut so_far, mut given) = (0, 0);
    let part = |&weight: &u64| {
        so_far += u128::from(weight);
        let due = (u128::from(total) * so_far / sum) as Allowance;
        due - std::mem::replace(&mut given, due)
    };
    weights.iter().map(part).collect()
}
