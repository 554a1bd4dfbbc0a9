//! Where a hub departs from the even split, because it has measured that this saves bytes.
//!
//! The parties to a cell are the hub and its borrowers. A plan is in absolute slices, and the hub's own part is what is
//! left of the grant. So a change of grant is absorbed by the hub, and a change of plan is invisible to the root.

use std::collections::BTreeMap;

use tiertrack_query::{Allowance, Cell, DepotId, MeasureNo, Rule};

use crate::depots::index::Members;
use tiertrack_protocol::rebalance::{Motion, Party, RebalanceBudget, improve};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::REBALANCE_EVERY;
use tiertrack_protocol::{Split, Tuning};

/// The targets for a hub's link and for a depot's are about equal, and a hub has about this many depots.
const HUB_CHANGE_COSTS: f32 = 40.0;

struct Plan {
    lent: Allowance,
    /// How a shared cell's loan is divided. Every borrower of any other has all of it.
    slices: Option<BTreeMap<DepotId, Allowance>>,
}

#[derive(Default)]
pub(crate) struct Planner {
    plans: BTreeMap<Cell, Plan>,
    /// Of the hub's own reports.
    motions: BTreeMap<Cell, Motion>,
    pub rebalance_budget: RebalanceBudget,
    due_at: Mono,
}

/// One measure of one depot, as a party to one of the cells that it feeds.
struct Borrower {
    depot: DepotId,
    slice: Allowance,
    motion: Motion,
    /// A measure is sent once, so its cells share the saving.
    weight: f32,
}

impl Planner {
    /// The hub is reporting a change, having had `width` of its own.
    pub fn note(&mut self, cell: Cell, jump: f32, width: Allowance) {
        self.motions.entry(cell).and_modify(|motion| motion.note(jump, width));
    }

    /// What the plan for `cell` gives `depot`, if there is one and it fits in `grant`.
    pub fn slice(&self, cell: Cell, depot: DepotId, grant: Allowance) -> Option<Allowance> {
        let plan = self.plans.get(&cell).filter(|plan| plan.lent <= grant)?;
        Some(plan.slices.as_ref().map_or(plan.lent, |slices| slices.get(&depot).copied().unwrap_or(0)))
    }

    pub fn review_if_due(
        &mut self,
        clock: Mono,
        tuning: Tuning,
        grants: &foldhash::HashMap<Cell, Allowance>,
        members: &mut Members,
    ) {
        if tuning.split != Split::Adaptive || clock < self.due_at {
            return;
        }
        self.due_at = clock + REBALANCE_EVERY;
        // Only places are listed for all cells at once, since a crowded hub has a hundred thousand borrowers.
        let mut cells: BTreeMap<Cell, (Rule, Vec<(DepotId, MeasureNo)>)> = BTreeMap::new();
        for (&depot, member) in members.iter_mut().filter(|(_, member)| member.is_adopted() && !member.is_quiet()) {
            member.loan.age();
            for (no, measure) in (0..).zip(&member.config().layout.measures) {
                for feed in measure.feeds.iter().filter(|_| tuning.lends_grants(measure.rule)) {
                    cells.entry(feed.cell).or_insert((measure.rule, Vec::new())).1.push((depot, no));
                }
            }
        }
        self.plans.retain(|cell, _| cells.contains_key(cell));
        self.motions.retain(|cell, _| cells.contains_key(cell));
        let borrower = |(depot, no): (DepotId, MeasureNo)| {
            let member = &members[&depot];
            let ((slice, motion), measure) = (member.loan.usage(no), &member.config().layout.measures[no as usize]);
            Borrower { depot, slice, motion, weight: 1.0 / measure.feeds.len() as f32 }
        };
        for (cell, (rule, places)) in cells {
            let borrowers: Vec<_> = places.into_iter().map(borrower).collect();
            self.review(cell, rule, grants.get(&cell).copied().unwrap_or(0), &borrowers, tuning.beat);
        }
    }

    fn review(&mut self, cell: Cell, rule: Rule, grant: Allowance, borrowers: &[Borrower], beat: Duration) {
        let slice = |borrower: &Borrower| self.slice(cell, borrower.depot, grant).unwrap_or(borrower.slice);
        let groups: Vec<&[Borrower]> = borrowers.chunks(if rule.is_shared() { 1 } else { borrowers.len() }).collect();
        let party = |group: &&[Borrower]| Party {
            share: group.iter().map(slice).max().unwrap_or(0),
            grants: group.len() as u64,
        };
        let mut parties: Vec<Party> = groups.iter().map(party).collect();
        let Some(own) = grant.checked_sub(parties.iter().map(|party| party.share).sum()) else { return };
        parties.push(Party { share: own, grants: 0 });

        let motion = self.motions.entry(cell).or_default();
        motion.age(own);
        let cost = |party: usize, share| match groups.get(party) {
            Some(group) => group.iter().map(|borrower| borrower.weight * borrower.motion.rate(share, beat)).sum(),
            None => HUB_CHANGE_COSTS * motion.rate(share, beat),
        };
        if motion.is_measured() && improve(&mut parties, &mut self.rebalance_budget, cost) {
            let slices = borrowers.iter().zip(&parties).map(|(borrower, party)| (borrower.depot, party.share));
            let lent = grant - parties[groups.len()].share;
            self.plans.insert(cell, Plan { lent, slices: rule.is_shared().then(|| slices.collect()) });
        }
    }
}
