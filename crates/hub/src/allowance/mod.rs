//! How a hub divides its grants between itself and its depots.
//!
//! A depot's slice spares its cellular link. What the hub keeps spares the root's link, and does more there, because
//! depots' changes cancel. The hub's own part needs no books: it is whatever its members' intervals leave unused.
//!
//! Slices move as grants do at the root: shrink, confirm, grow. A depot that runs out sends a report, never a request.
//! What each slice should be comes from [`self::planning`], or else from an even split.

pub mod ceilings;
pub mod planning;

use std::collections::BTreeMap;

use foldhash::HashMap;
use tiertrack_query::{Allowance, Cell, DepotId, Layout, Measure, MeasureNo, QueryId, Rule, Shared};

use self::planning::Planner;
use super::cohort::member::Member;
use crate::depots::index::Members;
use tiertrack_protocol::Tuning;
use tiertrack_protocol::amendment::Succession;
use tiertrack_protocol::rebalance::Motion;
use tiertrack_protocol::time::Mono;

/// One depot's slices, by measure. They end with its session.
#[derive(Clone, Debug)]
pub(crate) struct Loan {
    pub number: u32,
    slices: Vec<Allowance>,
    /// The most that it may still be using.
    reserves: Shared<Vec<Allowance>>,
    motions: Vec<Motion>,
}

impl Loan {
    pub fn none(layout: &Layout, tuning: Tuning) -> Loan {
        let slices: Vec<_> = layout.measures.iter().map(|measure| tuning.own_slice(measure)).collect();
        Loan { number: 0, reserves: slices.clone().into(), motions: vec![Motion::default(); slices.len()], slices }
    }

    pub fn reserves(&self) -> &Shared<Vec<Allowance>> {
        &self.reserves
    }

    pub fn reserve(&self, measure: MeasureNo) -> Allowance {
        self.reserves[measure as usize]
    }

    pub fn note(&mut self, measure: MeasureNo, jump: f32) {
        self.motions[measure as usize].note(jump, self.slices[measure as usize]);
    }

    /// Ends a period of measurement.
    pub fn age(&mut self) {
        self.slices.iter().zip(&mut self.motions).for_each(|(&slice, motion)| motion.age(slice));
    }

    pub fn usage(&self, measure: MeasureNo) -> (Allowance, Motion) {
        (self.slices[measure as usize], self.motions[measure as usize])
    }

    pub fn confirm(&mut self, number: u32) {
        if number == self.number && *self.reserves != self.slices {
            self.reserves = self.slices.clone().into();
        }
    }

    /// The next loan of a session that goes on under another layout. The depot may use the last until it has confirmed this.
    pub fn amended(&self, succession: &Succession, layout: &Layout, tuning: Tuning) -> Loan {
        let (slices, ancestors) = (succession.slices(layout, &self.slices, tuning), succession.ancestors.iter());
        let reserves =
            ancestors.clone().zip(&slices).map(|(no, &slice)| no.map_or(0, |no| self.reserve(no)).max(slice));
        let motions = ancestors.map(|no| no.map_or_else(Motion::default, |no| self.motions[no as usize])).collect();
        Loan { number: self.number + 1, reserves: Vec::from_iter(reserves).into(), motions, slices }
    }

    pub fn renumbered(&self, ancestors: &[Option<MeasureNo>]) -> Loan {
        let reserves: Vec<_> = ancestors.iter().map(|ancestor| ancestor.map_or(0, |no| self.reserve(no))).collect();
        Loan {
            number: self.number,
            slices: reserves.clone(),
            reserves: reserves.into(),
            motions: vec![Motion::default(); ancestors.len()],
        }
    }
}

#[derive(Clone, Copy)]
struct Account {
    rule: Rule,
    /// How many members have a part in it, and are not quiet.
    borrowers: u64,
    /// Their reserves: the sum if they share one width, or else the greatest.
    lent: Allowance,
}

impl Account {
    fn with(&self, old: Allowance, new: Allowance) -> Allowance {
        if self.rule.is_shared() { self.lent - old + new } else { self.lent.max(new) }
    }

    fn add_to(self, accounts: &mut HashMap<Cell, Account>, cell: Cell) {
        let add = |it: &mut Account| (it.borrowers, it.lent) = (it.borrowers + self.borrowers, it.with(0, self.lent));
        accounts.entry(cell).and_modify(add).or_insert(self);
    }
}

/// Of the cells that some members have a part in.
#[derive(Default)]
pub(crate) struct Accounts(HashMap<Cell, Account>);

impl Accounts {
    pub fn add(&mut self, member: &Member, tuning: Tuning) {
        let borrowers = u64::from(!member.is_quiet());
        for (measure, &lent) in member.config().layout.measures.iter().zip(member.loan.reserves.iter()) {
            for feed in measure.feeds.iter().filter(|_| !tuning.is_per_depot(measure.rule)) {
                Account { rule: measure.rule, borrowers, lent }.add_to(&mut self.0, feed.cell);
            }
        }
    }

    pub fn append(&mut self, other: &Accounts) {
        other.0.iter().for_each(|(&cell, account)| account.add_to(&mut self.0, cell));
    }
}

/// The hub's grants, and what it has lent of them.
#[derive(Default)]
pub(crate) struct Allowances {
    grants: HashMap<Cell, Allowance>,
    /// The number of the root's latest grant, and of the latest that every member has been within.
    granted: u64,
    honoured: u64,
    /// The cells that adopted members have a part in.
    accounts: HashMap<Cell, Account>,
    planner: Planner,
}

impl Allowances {
    pub fn rule(&self, cell: Cell) -> Option<Rule> {
        self.accounts.get(&cell).map(|account| account.rule)
    }

    pub fn grant(&self, cell: Cell) -> Allowance {
        self.grants.get(&cell).copied().unwrap_or(0)
    }

    /// The number of the latest grant that the hub and all its members have been within.
    pub fn honoured(&self) -> u64 {
        self.honoured
    }

    pub fn is_within_latest(&self) -> bool {
        self.honoured == self.granted
    }

    /// Takes the grants that have changed.
    pub fn amend(&mut self, number: u64, grants: Vec<(Cell, Allowance)>) {
        self.granted = number;
        self.grants.extend(grants);
    }

    /// Takes all the grants, from a sync.
    pub fn replace(&mut self, number: u64, grants: BTreeMap<Cell, Allowance>) {
        self.grants = grants.into_iter().collect();
        self.granted = number;
        self.honoured = 0;
    }

    /// A member has gone back to a time when it may have had more.
    pub fn reconsider(&mut self) {
        self.honoured = 0;
    }

    pub fn forget(&mut self, deleted: &[QueryId]) {
        self.grants.retain(|cell, _| !deleted.contains(&cell.query));
    }

    /// Depots' messages pay for rebalancing.
    pub fn earn(&mut self, bytes: u64) {
        self.planner.rebalance_budget.earn(bytes);
    }

    pub fn review_if_due(&mut self, clock: Mono, tuning: Tuning, members: &mut Members) {
        self.planner.review_if_due(clock, tuning, &self.grants, members);
    }

    /// The hub is reporting a change.
    pub fn note(&mut self, cell: Cell, jump: f32) {
        if let Some(own) = self.accounts.get(&cell).map(|account| self.grant(cell).saturating_sub(account.lent)) {
            self.planner.note(cell, jump, own);
        }
    }

    /// Takes what is lent, and confirms the latest grant if that is within it.
    pub fn tally(&mut self, accounts: Accounts) {
        self.accounts = accounts.0;
        if self.accounts.iter().all(|(&cell, account)| account.lent <= self.grant(cell)) {
            self.honoured = self.granted;
        }
    }

    /// The slices that one member should have in place of its own. A message costs a packet, so they shrink only when they must, and grow
    /// only if `may_grow` and they can double or a plan says so.
    pub fn offers(
        &self,
        depot: DepotId,
        member: &Member,
        tuning: Tuning,
        may_grow: bool,
    ) -> Vec<(MeasureNo, Allowance)> {
        let mut offers = Vec::new();
        for ((no, measure), &slice) in (0..).zip(&member.config().layout.measures).zip(&member.loan.slices) {
            let (offer, ceiling) = self.offer(depot, measure, tuning);
            let is_worthwhile = offer > slice && (offer >= 2 * slice || offer == ceiling);
            offers.extend((slice > ceiling || (may_grow && is_worthwhile)).then_some((no, offer)));
        }
        offers
    }

    /// Lends those of [`Allowances::offers`] for which there is room, and leaves just those in the list.
    pub fn relend(&mut self, member: &mut Member, offers: &mut Vec<(MeasureNo, Allowance)>) {
        let (layout, loan) = (member.config().layout.clone(), &mut member.loan);
        offers.retain(|&(no, offer)| {
            let (slice, reserve) = (&mut loan.slices[no as usize], &mut loan.reserves[no as usize]);
            let is_lent = offer <= *slice || self.take(&layout.measures[no as usize], *reserve, offer);
            if is_lent {
                (*slice, *reserve) = (offer, offer.max(*reserve));
            }
            is_lent
        });
        loan.number += u32::from(!offers.is_empty());
    }

    /// The slice that a measure should have, and the most that it may keep.
    fn offer(&self, depot: DepotId, measure: &Measure, tuning: Tuning) -> (Allowance, Allowance) {
        if !tuning.lends_grants(measure.rule) {
            return (tuning.own_slice(measure), tuning.own_slice(measure));
        }
        let of_cell = |cell| {
            let (account, grant) = (&self.accounts[&cell], self.grant(cell));
            let share = grant / if account.rule.is_shared() { account.borrowers } else { 1 };
            let even = (u128::from(share) * u128::from(tuning.lend_percent) / 100) as Allowance;
            self.planner.slice(cell, depot, grant).map_or((even, share.min(2 * even + 1)), |slice| (slice, slice))
        };
        let offers = measure.feeds.iter().map(|feed| of_cell(feed.cell));
        offers.reduce(|a, b| (a.0.min(b.0), a.1.min(b.1))).unwrap_or_default()
    }

    /// Reserves a larger slice, if every cell that it feeds has that much free.
    fn take(&mut self, measure: &Measure, reserve: Allowance, slice: Allowance) -> bool {
        let slice = slice.max(reserve);
        let cells = || measure.feeds.iter().map(|feed| feed.cell);
        let fits =
            cells().all(|cell| self.accounts.get(&cell).is_none_or(|a| a.with(reserve, slice) <= self.grant(cell)));
        for cell in cells().filter(|_| fits) {
            self.accounts.entry(cell).and_modify(|account| account.lent = account.with(reserve, slice));
        }
        fits
    }
}
