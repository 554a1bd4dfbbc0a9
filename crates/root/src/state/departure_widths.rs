//! Takes out of the ledger the width that depots left there when they were let go, once they are back. Their windows can then settle.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Cell, DepotId, Key, Span, Spans};

use super::State;

/// Depots whose values nobody could part. Each brings its own exact ones, so the width is known to be nobody's only when the last has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct LeftTogether {
    away: BTreeSet<DepotId>,
    /// What they entered for their open windows, less the sums of those that are back.
    rest: Spans<Cell>,
}

impl LeftTogether {
    pub fn has(&self, depot: DepotId) -> bool {
        self.away.contains(&depot)
    }
}

impl State {
    /// Call when these depots' merged `parts` have been entered.
    pub(super) fn leave_together(&mut self, depots: &[DepotId], parts: &Spans<Cell>) {
        let inexact = parts.iter().filter(|(key, span)| key.window.is_some() && span.width() > 0);
        let rest = Spans::from_iter(inexact.map(|(&key, &span)| (key, span)));
        if !rest.is_empty() && !self.is_as_release_0_6() {
            self.left_together.push(LeftTogether { away: depots.iter().copied().collect(), rest });
        }
    }

    /// Call when one such depot's exact `values` have been taken out of the ledger.
    pub(super) fn note_taken_back(&mut self, depot: DepotId, values: &Spans<Cell>) {
        let Some(mut group) = self.left_together.extract_if(.., |it| it.has(depot)).next() else { return };
        group.away.remove(&depot);
        for (key, rest) in &mut group.rest {
            if let Some(&own) = values.get(key).filter(|_| self.rule(key.id).is_some_and(|it| !it.fold.is_extreme())) {
                *rest = rest.minus(own);
            }
        }
        match group.away.is_empty() {
            true => group.rest.into_iter().for_each(|(key, rest)| self.withdraw_entered(key, rest)),
            false => self.left_together.push(group),
        }
    }

    /// Undoes the entry of a part of a window. A maximum may stay where it was entered, since its depots will only raise it. But the
    /// width must go, and that can be told from another's only if no other has left any.
    pub(super) fn withdraw_entered(&mut self, key: Key<Cell>, span: Span) {
        let Some(rule) = self.rule(key.id) else { return };
        if !rule.fold.is_extreme() {
            self.enter(key, Span::ZERO.minus(span));
        } else if self.index.contributors(key.id).iter().all(|&other| self.has_left_no_width(other, key)) {
            self.narrow_entered(key, rule.fold, span);
        }
    }

    fn has_left_no_width(&self, id: DepotId, key: Key<Cell>) -> bool {
        let depot = &self.depots[id as usize];
        let left_exact = depot.retirement.values().is_some_and(|it| it.is_exact_in(key)) && !self.is_as_release_0_6();
        (left_exact || !depot.retirement.is_let_go())
            && !depot.retirement.is_in_ledger()
            && depot.losses.last_words().is_empty()
    }
}
