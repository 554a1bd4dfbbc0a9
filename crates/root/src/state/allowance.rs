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

use tiertrack_query::{Allowance, Cell, DepotId, Key, Rule, Span};

use super::derived::index::Terms;
use super::grants::Account;
use super::holders::Counts as Holders;
use crate::State;
use crate::command::Mail;
use tiertrack_protocol::message::{CohortId, HubReport, RootToHub};
use tiertrack_protocol::rebalance::{Party, improve};
use tiertrack_protocol::timing::{GRACE, REBALANCE_EVERY, TICK};
use tiertrack_protocol::{Intervals, Split};

/// One move is as nothing in a cell that more cohorts than this share, so its review is not urgent. It is also slow.
const MANY_HOLDERS: usize = 64;
/// A scaled rate is a number of sixteenths. The two that are never granted absorb the orphans of a few hubs, so that
/// losing one does not make every other hub narrow.
const SIXTEENTHS: i128 = 16;
const TOP_LEVEL: i128 = 14;

impl State {
    /// Call before a report is applied.
    pub(super) fn measure(&mut self, id: CohortId, report: &HubReport, bytes: u32) {
        self.rebalance_budget.earn(bytes.into());
        let cohort = self.cohorts.get_mut(&id).expect("it has reported");
        // Only a shared cell's allowance follows its motion.
        let is_shared = |(key, _): &&(Key<Cell>, _)| {
            self.index.terms(key.id).is_some_and(|it| it.allowance > 0 && it.rule.is_shared())
        };
        let shared = report.changes.iter().filter(is_shared).copied().collect();
        for (cell, jump) in cohort.intervals.jumps(report.beats, &shared) {
            cohort.grants.note_jump(cell, jump);
        }
    }

    /// After an adoption, allowance follows the cells that are `gone` from the source. That of those which the two have `in_common` has
    /// to be shrunk out of it, if it is live, or stays with it.
    pub(super) fn hand_over_allowance(
        &mut self,
        from: CohortId,
        to: CohortId,
        gone: &[Cell],
        mut in_common: Vec<Cell>,
    ) {
        let changed = self.cohort(to).grants.issue();
        for (cell, old) in self.cohort(from).grants.close(gone) {
            let shared = self.rule(cell).is_some_and(Rule::is_shared);
            let grants = &mut self.cohort(to).grants;
            let account @ Account { target, grant, .. } = match grants.get(cell) {
                Some(own) if shared => Account {
                    target: own.target + old.target,
                    grant: own.grant + old.grant,
                    reserve: own.reserve + old.reserve,
                    ..own
                },
                own => own.unwrap_or(old),
            };
            grants.set(cell, Account { changed, ..account });
            // A rate has no target, and a review could only raise one that is below its top.
            if target != grant && (shared || self.is_below_top(cell, grant) || !self.is_wide(cell)) {
                self.unsettled.insert(cell);
            }
        }
        // A source that is down can give up none of a shared cell, and its last adopter gets it all. So there is nothing to hurry for.
        if !self.is_live(&self.cohorts[&from]) {
            let shared =
                Vec::from_iter(in_common.extract_if(.., |&mut cell| self.rule(cell).is_some_and(Rule::is_shared)));
            self.unsettled.extend(shared);
        }
        // The adopter's next report must not spend again what the source still holds, so this cannot wait for a tick.
        let (wide, narrow): (Vec<Cell>, _) = in_common.into_iter().partition(|&cell| self.is_wide(cell));
        self.review(narrow, usize::MAX);
        // A rate is the same for every cohort, so there is no need to consult them all.
        for cell in wide {
            let lacks_rate =
                self.rule(cell).is_some_and(|rule| !rule.is_shared()) && self.cohorts[&to].grants.get(cell).is_none();
            if let Some(rate) = lacks_rate.then(|| self.cohorts[&from].grants.get(cell)).flatten() {
                self.cohort(to).grants.set(cell, Account { changed, ..rate });
            }
        }
    }

    pub(super) fn holders_of(&mut self, cell: Cell) -> Holders {
        self.index.group(cell).map(|group| group.set).map(|set| self.holders(set)).unwrap_or_default()
    }

    fn is_wide(&mut self, cell: Cell) -> bool {
        self.holders_of(cell).len() > MANY_HOLDERS
    }

    fn is_below_top(&self, cell: Cell, rate: Allowance) -> bool {
        self.index.terms(cell).is_some_and(|terms| rate < at_level(terms.allowance, TOP_LEVEL))
    }

    /// A parked depot takes with it the allowance that its intervals use.
    pub(super) fn split_allowance(&mut self, from: CohortId, to: CohortId, depot: DepotId) {
        for cell in self.index.outline(depot).clone().cells() {
            let (used, is_shared) =
                (widest(&self.cohorts[&to].intervals, cell), self.rule(cell).is_some_and(Rule::is_shared));
            let Some(mut account) = self.cohorts[&from].grants.get(cell) else { continue };
            let mut taken = account;
            if is_shared {
                let take = |amount: &mut Allowance| std::mem::replace(amount, amount.saturating_sub(used)) - *amount;
                taken.target = take(&mut account.target);
                taken.grant = take(&mut account.grant);
                taken.reserve = take(&mut account.reserve);
                self.cohort(from).grants.set(cell, account);
            }
            self.cohort(to).grants.set(cell, taken);
        }
    }

    /// Frees what a cohort has of the cells that it no longer has a part in. Nobody would count it as reserved, and yet
    /// the cohort would spend it again if a depot returned.
    pub(super) fn close_accounts(&mut self, id: CohortId, gone: &[Cell]) {
        let closed = self.cohort(id).grants.close(gone);
        self.unsettled.extend(closed.into_iter().map(|(cell, _)| cell));
    }

    /// Looks at `cells` in turn, until it has consulted `effort` cohorts. Returns the last that it looked at.
    pub(super) fn review(&mut self, cells: Vec<Cell>, mut effort: usize) -> Option<Cell> {
        let mut last = None;
        let mut urgent = BTreeSet::new();
        let mut news: BTreeMap<CohortId, Vec<(Cell, Allowance)>> = BTreeMap::new();
        for cell in cells {
            if effort == 0 {
                break;
            }
            last = Some(cell);
            self.unsettled.remove(&cell);
            let Some(query) = self.index.terms(cell) else { continue };
            if query.allowance == 0 || !self.tuning.uses_allowance() || self.tuning.is_per_depot(query.rule) {
                continue;
            }
            let holders = &self.holders_of(cell);
            effort = effort.saturating_sub(holders.len() + 1);
            let is_shared = query.rule.is_shared();
            let grants = if is_shared {
                self.share_out(cell, query.allowance, holders)
            } else {
                let rate = self.rate(cell, query, holders);
                self.live(holders).map(|id| (id, rate)).collect()
            };
            for (id, grant) in grants {
                let known = self.cohorts[&id].grants.get(cell);
                let mut account = known.unwrap_or_default();
                if account.grant != grant {
                    // A rate has no reserve to wait on. It falls only when the row is about to be too wide.
                    urgent.extend((self.holds.has_cell(cell) || (!is_shared && grant < account.grant)).then_some(id));
                    (account.grant, account.reserve) = (grant, account.reserve.max(grant));
                    account.changed = self.cohorts[&id].grants.latest() + 1;
                    news.entry(id).or_default().push((cell, grant));
                } else if known.is_some() {
                    continue;
                }
                self.cohort(id).grants.set(cell, account);
            }
        }
        for (id, grants) in news {
            let number = self.cohort(id).grants.issue();
            let (cohort, urgent) = (&self.cohorts[&id], urgent.contains(&id));
            let message = RootToHub::Grants { number, grants, urgent };
            self.applied.mail.extend(self.link_of(cohort).map(|link| (link, Mail::Send(message.into()))));
        }
        last
    }

    fn live<'a>(&'a self, holders: &'a Holders) -> impl Iterator<Item = CohortId> + 'a {
        holders.keys().flatten().copied().filter(|id| self.is_live(&self.cohorts[id]))
    }

    /// Sets the targets of a shared cell, and returns the grants that are safe now.
    fn share_out(&mut self, cell: Cell, bound: Allowance, holders: &Holders) -> Vec<(CohortId, Allowance)> {
        let live: Vec<CohortId> = self.live(holders).collect();
        let account = |id: &CohortId| self.cohorts[id].grants.get(cell).unwrap_or_default();
        let mut accounts: Vec<Account> = live.iter().map(account).collect();
        let others = || holders.keys().flatten().filter(|id| live.binary_search(id).is_err());
        let frozen: Allowance = others().map(|id| account(id).reserve).sum();
        let reserved = frozen + accounts.iter().map(|account| account.reserve).sum::<Allowance>();
        // A depot that is brought back has its old intervals, and no grant for them.
        let orphans = others().filter(|id| self.cohorts[id].hub.is_none());
        let ungranted = orphans.filter(|id| self.cohorts[id].grants.is_empty());
        let ungranted = ungranted.map(|id| widest(&self.cohorts[id].intervals, cell));
        let usable = ungranted.fold(bound.saturating_sub(self.widest_unknown(cell)), Allowance::saturating_sub);
        let available = usable.saturating_sub(frozen);

        // Depots that have not arrived yet keep their part, so that the first hub to start does not take it all.
        let weights = live.iter().map(|&id| holders[&Some(id)]).chain(holders.get(&None).copied());
        let fair = apportion(available, &weights.map(u64::from).collect::<Vec<_>>());
        retarget(&mut accounts, &fair[..live.len()], available);
        self.rebalance(&mut accounts);

        let mut free = usable.saturating_sub(reserved);
        let mut grants = Vec::new();
        for (id, account) in live.into_iter().zip(accounts) {
            let grant = account.target.min(account.reserve + free);
            free -= grant.saturating_sub(account.reserve);
            self.cohort(id).grants.set(cell, account);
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
    fn rate(&self, cell: Cell, query: Terms, holders: &Holders) -> Allowance {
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
        for (cell, account) in self.cohorts.values().flat_map(|cohort| cohort.grants.iter()) {
            let sums = reserved.entry(cell).or_default();
            *sums = (sums.0 + account.reserve, sums.1 + account.grant);
        }
        for cell in self.index.cells() {
            let query = &self.catalog.queries[&cell.query];
            let (reserve, grant) = reserved.get(&cell).copied().unwrap_or_default();
            let leaked = || {
                let is_used = self.count_holders(self.index.contributors(cell)).keys().any(Option::is_some);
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
