//! Gathers each member's own news, for one report. A large hub does that in parts, side by side.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use tiertrack_protocol::Tuning;
use tiertrack_protocol::message::MemberReport;
use tiertrack_protocol::time::Mono;
use tiertrack_query::{Allowance, Cell, DepotId, Fold, Key, MeasureNo, Span, Spans};

use super::member::Member;
use crate::allowance::Allowances;
use crate::allowance::ceilings::Leaders;
use crate::depots::index::Members;
use crate::workers::in_parts;

pub(super) struct Summing<'a> {
    pub allowances: &'a Allowances,
    pub tuning: Tuning,
    pub clock: Mono,
    pub leaders: Leaders,
    /// Those that the report parks.
    pub leavers: BTreeSet<DepotId>,
}

#[derive(Default)]
pub(super) struct Sums {
    pub members: Vec<MemberReport>,
    pub parked: Vec<(DepotId, Spans<MeasureNo>)>,
    pub entries: Merged,
    /// A parked depot takes with it the allowance that its intervals use. The root does the same sum.
    pub set_aside: BTreeMap<Cell, Allowance>,
}

#[derive(Default)]
pub(crate) struct Merged(HashMap<Key<Cell>, (Fold, Span)>);

impl Merged {
    pub fn add(&mut self, key: Key<Cell>, fold: Fold, span: Span) {
        self.0.entry(key).and_modify(|old| old.1 = fold.merge(old.1, span)).or_insert((fold, span));
    }

    pub fn append(&mut self, other: &Merged) {
        other.0.iter().for_each(|(&key, &(fold, span))| self.add(key, fold, span));
    }

    pub fn into_spans(self) -> Spans<Cell> {
        self.0.into_iter().map(|(key, (_, span))| (key, span)).collect()
    }
}

impl Sums {
    fn join(mut self, later: Sums) -> Sums {
        self.members.extend(later.members);
        self.parked.extend(later.parked);
        self.entries.append(&later.entries);
        later.set_aside.into_iter().for_each(|(cell, used)| *self.set_aside.entry(cell).or_default() += used);
        self
    }
}

impl Summing<'_> {
    pub fn of_all(&self, members: &Members) -> Sums {
        let parts = in_parts(&mut Vec::from_iter(members.iter().filter(|it| it.1.is_adopted())), |part| {
            let mut sums = Sums::default();
            part.iter().for_each(|&(&depot, member)| self.add(depot, member, &mut sums));
            sums
        });
        parts.into_iter().reduce(Sums::join).unwrap_or_default()
    }

    fn add(&self, depot: DepotId, member: &Member, sums: &mut Sums) {
        // A query that has been deleted is in nobody's layout.
        for (&key, &span) in member.untold_entries() {
            self.allowances.rule(key.id).into_iter().for_each(|rule| sums.entries.add(key, rule.fold, span));
        }
        let (layout, spans) = (&member.config().layout, || member.spans(self.tuning, false));
        let per_depot = if self.leavers.contains(&depot) {
            let parts = member.parts_at(member.cursor(), spans());
            let mut used: BTreeMap<Cell, i128> = BTreeMap::new();
            for (key, _, span) in parts.filter(|(_, rule, _)| rule.is_shared()) {
                used.entry(key.id).and_modify(|used| *used = span.width().max(*used)).or_insert(span.width());
            }
            used.into_iter().for_each(|(cell, used)| *sums.set_aside.entry(cell).or_default() += used as Allowance);
            let is_extreme = |no: MeasureNo| layout.measures[no as usize].rule.fold.is_extreme();
            sums.parked
                .push((depot, spans().filter(|(key, span)| *span != Span::ZERO || is_extreme(key.id)).collect()));
            // Nobody could lower a parked depot's ceilings, so it is given none.
            Leaders::default().changes(member, self.tuning)
        } else {
            self.leaders.changes(member, self.tuning)
        };
        sums.members.extend(member.news(depot, per_depot, self.clock));
    }
}
