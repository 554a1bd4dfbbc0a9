//! Ends the runs of a depot whose values leave the answers.
//!
//! A retired depot may turn up, and hand over the rest of its log. Its runs are cut as far as it is covered, but each further report
//! finds them open. So they are never shown as open again, and page again only if they lose an explanation or an excuse.

use serde::{Deserialize, Serialize};
use tiertrack_protocol::Cursor;
use tiertrack_query::{DepotId, Time};

use super::ExcursionId;
use crate::State;
use crate::state::overlaps::Repeat;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Suspended {
    listed: Vec<ExcursionId>,
    repeats: Vec<(ExcursionId, Repeat)>,
}

impl State {
    /// Ends every excursion at a depot that has broken, or that has left the fleet and `may_go_on`.
    pub(in crate::state) fn cut_excursions(&mut self, depot: DepotId, end: Time, may_go_on: bool) {
        let (mut all, open) = (self.take_suspended(depot), Vec::from_iter(self.excursions.open_at(depot)));
        all.repeats.extend(self.excursions.take_repeats(depot));
        self.cut_all(&open, end);
        all.listed.extend(open);
        if may_go_on && !all.listed.is_empty() && !self.is_as_release_0_4 {
            self.excursions.suspended.insert(depot, all);
        }
    }

    fn cut_all(&mut self, ids: &[ExcursionId], end: Time) {
        for &id in ids {
            let own = if self.is_as_release_0_4 { end } else { self.or_by_rule(id, end) };
            self.excursions.end(id, own, true, self.ticked_at.unwrap_or(end));
        }
    }

    fn take_suspended(&mut self, depot: DepotId) -> Suspended {
        // A change copies what a reader holds.
        let has_any = self.excursions.suspended.contains_key(&depot);
        has_any.then(|| self.excursions.suspended.remove(&depot)).flatten().unwrap_or_default()
    }

    /// Call before the events of a report that follows `before`. What it returns is for [`State::suspend_again`].
    pub(super) fn resume_excursions(&mut self, depot: DepotId, before: Cursor) -> Vec<ExcursionId> {
        let Suspended { mut listed, repeats } = self.take_suspended(depot);
        listed.retain(|&id| self.excursions.get(id).is_some() && self.cut_by_rule(id, before).is_none());
        for &id in &listed {
            let it = self.excursions.amend(id);
            (it.end, it.is_cut) = (None, false);
            self.excursions.open.insert((depot, id.sensor, id.rule), id.start);
        }
        for (id, repeat) in repeats.into_iter().filter(|it| self.catalog.rules.get(it.0.rule).is_some()) {
            self.excursions.hold(id, repeat);
        }
        listed
    }

    pub(super) fn suspend_again(&mut self, depot: DepotId, mut listed: Vec<ExcursionId>) {
        listed.retain(|&id| self.excursions.get(id).is_some_and(|it| it.end.is_none()));
        if !listed.is_empty() {
            self.cut_all(&listed, self.cursor(depot).time);
            self.excursions.suspended.insert(depot, Suspended { listed, repeats: Vec::new() });
        }
    }
}
