//! The part of a new query's past that a depot can never fill in. Those windows are held for good, at a coverage that leaves it out.

use tiertrack_protocol::Filling;
use tiertrack_query::{Cell, DepotId, Filled, Query, QueryText, Time, When};

use crate::State;

impl State {
    /// Call when a depot's cursor has moved on from `was`.
    pub(super) fn hold_what_was_passed_over(&mut self, depot: DepotId, was: Filling) {
        let Filling { filled, lacks_before, .. } = self.cursor(depot).filling;
        if filled != was.filled && lacks_before > 0 {
            let has_moved = |query: &Query| query.filled_from(filled) != query.filled_from(was.filled);
            // A sliding row has been held already if the depot has joined it.
            let is_new = |query: &Query| query.over.is_none() || query.filled_from(was.filled) == query.live_from;
            self.hold_unfilled(depot, was.filled, lacks_before - 1, |query| has_moved(query) && is_new(query));
        }
    }

    /// Holds the windows that a depot had not `filled`, as far as they begin by `newest`.
    pub(super) fn hold_unfilled(
        &mut self,
        depot: DepotId,
        filled: Filled,
        newest: Time,
        is_due: impl Fn(&Query) -> bool,
    ) {
        for cell in Vec::from_iter(self.index.outline(depot).cells()) {
            let query = &self.catalog.queries[&cell.query];
            if let Some((since, first)) =
                query.since.zip(query.filled_from(filled)).filter(|it| it.0 <= newest && is_due(query))
            {
                self.hold_from_start(cell, since, newest.min(first - 1));
            }
        }
    }

    /// A sliding row needs all of its panes at one coverage, so every pane that has anything in it is held too.
    pub(super) fn hold_from_start(&mut self, cell: Cell, since: Time, newest: Time) {
        let slides = self.catalog.queries[&cell.query].over.is_some();
        let others = if slides { self.index.contributors(self.catalog.first_of_row(cell)) } else { &[] };
        let last = others.iter().map(|&other| self.cursor(other).newest).fold(newest, Time::max);
        self.hold_for_good(cell, since..=last);
    }

    /// Makes a new sliding query that names no `from` begin after the last break. Its rows would otherwise be held until that had slid out.
    pub(super) fn clear_of_breaks(&self, name: &str, text: QueryText, now: Time) -> QueryText {
        let breaks = self.depots.iter().filter(|it| !it.retirement.is_let_go()).flat_map(|it| it.losses.forgotten());
        let from = breaks.map(|it| it.1).max().filter(|_| text.from.is_none()).and_then(|newest| {
            let (every, over) = self.catalog.new_sliding_row(name, &text)?;
            (newest >= every.shift(now, -over / every.length())).then(|| When::Millis(every.end_of(newest.min(now))))
        });
        QueryText { from: from.or(text.from), ..text }
    }
}
