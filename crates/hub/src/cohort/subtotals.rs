//! What a hub's members add up to, kept in groups from one report to the next.
//!
//! Most of a large hub's members are quiet, and have said nothing since the last. A group is added up again unless each of its members
//! still has the very same config, intervals and reserves. Those are copied on writing, so nobody has to say that one has changed.
//! Quiet members are grouped by when they reported, since they will next report together too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tiertrack_protocol::{Covered, DepotConfig, Intervals, Tuning};
use tiertrack_query::{Allowance, DepotId, MeasureNo, Millis, Shared};

use super::member::Member;
use super::sums::Merged;
use crate::allowance::Accounts;
use crate::allowance::ceilings::Leaders;
use crate::depots::index::Members;
use crate::workers;

/// A group's totals are about as long as three members' own.
const MOST_IN_A_GROUP: usize = 48;
/// So the slowest pace makes thirteen groups, of which only the first and last change.
const REPORTED_TOGETHER: Millis = 8000;
/// A large hub merges more groups than this in halves, side by side.
const MERGED_BY_ONE: usize = 10;

#[derive(Default)]
pub(crate) struct Totals {
    pub accounts: Accounts,
    /// These two are of the members that stay.
    pub leaders: Leaders,
    pub merged: Merged,
}

/// All that a member's part rests on.
struct Basis {
    is_staying: bool,
    covered: Covered,
    config: Arc<DepotConfig>,
    intervals: Intervals<MeasureNo>,
    reserves: Shared<Vec<Allowance>>,
}

impl PartialEq for Basis {
    fn eq(&self, other: &Basis) -> bool {
        (self.is_staying, self.covered) == (other.is_staying, other.covered)
            && Arc::ptr_eq(&self.config, &other.config)
            && self.intervals.is_shared_with(&other.intervals)
            && self.reserves.is_shared_with(&other.reserves)
    }
}

/// By each group's first member.
#[derive(Default)]
pub(crate) struct Subtotals {
    groups: BTreeMap<DepotId, (Vec<Basis>, Totals)>,
    /// How many times a member has been added up.
    pub work: u64,
}

impl Subtotals {
    /// Of the adopted members.
    pub fn totals(&mut self, members: &Members, leavers: &BTreeSet<DepotId>, tuning: Tuning) -> Totals {
        let mut by_time = BTreeMap::<_, Vec<_>>::new();
        for (&depot, member) in members.iter().filter(|(_, member)| member.is_adopted()) {
            let time = member.is_quiet().then(|| member.cursor().time / REPORTED_TOGETHER);
            by_time.entry(time).or_default().push((depot, member));
        }
        let (mut old, mut changed) = (std::mem::take(&mut self.groups), Vec::new());
        for group in by_time.values().flat_map(|members| members.chunks(MOST_IN_A_GROUP)) {
            let bases = Vec::from_iter(group.iter().map(|(depot, member)| Basis {
                is_staying: !leavers.contains(depot),
                covered: member.cursor().covered(),
                config: member.config().clone(),
                intervals: member.intervals().clone(),
                reserves: member.loan.reserves().clone(),
            }));
            match old.remove(&group[0].0).filter(|kept| kept.0 == bases) {
                Some(kept) => drop(self.groups.insert(group[0].0, kept)),
                None => changed.push((group, bases, Totals::default())),
            }
        }
        drop(old);

        let add_up = |(group, bases, totals): &mut (&[(DepotId, &Member)], Vec<Basis>, Totals)| {
            group.iter().zip(bases).for_each(|((_, member), basis)| totals.add(member, basis.is_staying, tuning));
        };
        let count = changed.iter().map(|it| it.0.len()).sum();
        match workers::is_large(count) {
            true => workers::for_each(&mut changed, add_up),
            false => changed.iter_mut().for_each(add_up),
        }
        self.work += count as u64;
        self.groups.extend(changed.into_iter().map(|(group, bases, totals)| (group[0].0, (bases, totals))));

        // A lone group would seldom be unchanged, so it is not worth its memory.
        let lone = (self.groups.len() == 1).then(|| self.groups.pop_first()).flatten();
        let groups = Vec::from_iter(self.groups.values().map(|(_, totals)| totals));
        lone.map_or_else(|| Totals::of(&groups, workers::is_large(members.len())), |(_, (_, totals))| totals)
    }
}

impl Totals {
    fn of(groups: &[&Totals], is_shared: bool) -> Totals {
        if is_shared && groups.len() > MERGED_BY_ONE {
            let (first, second) = groups.split_at(groups.len() / 2);
            let (mut all, rest) = workers::both(|| Totals::of(first, true), || Totals::of(second, true));
            all.append(&rest);
            return all;
        }
        let mut all = Totals::default();
        groups.iter().for_each(|totals| all.append(totals));
        all
    }

    fn add(&mut self, member: &Member, is_staying: bool, tuning: Tuning) {
        self.accounts.add(member, tuning);
        if is_staying {
            self.leaders.add_member(member, tuning);
            let parts = member.parts_at(member.cursor(), member.spans(tuning, false));
            parts.for_each(|(key, rule, span)| self.merged.add(key, rule.fold, span));
        }
    }

    fn append(&mut self, other: &Totals) {
        self.accounts.append(&other.accounts);
        self.leaders.append(&other.leaders);
        self.merged.append(&other.merged);
    }
}

impl crate::Hub {
    /// How many times it has added up a member's values. Tests hold this to the members that have changed.
    pub fn members_added_up(&self) -> u64 {
        self.subtotals.work
    }
}
