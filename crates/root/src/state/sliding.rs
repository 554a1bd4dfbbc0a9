//! A sliding row as it stood at another time than now.

use std::ops::Range;

use tiertrack_query::{Every, Key, Millis, QueryId, Readout, RowShape, Span, Time};

use super::rows::merge_parts;
use crate::State;

impl State {
    /// The row that merges the windows from `first` to `last`.
    pub(super) fn merged_row(
        &self,
        shape: &RowShape,
        row: usize,
        every: Every,
        (first, last): (Time, Time),
    ) -> Readout {
        let spans = Vec::from_iter(shape.cells(row).map(|id| {
            let fold = self.catalog.queries[&id.query].rule.fold;
            let parts = every.starts(first, last).map(|window| self.row(Key { id, window: Some(window) }, fold));
            parts.fold(None, |whole, part| merge_parts(fold, whole, part))
        }));
        shape.read(row, &spans)
    }

    /// Visits each row whose last window starts within `lasts`, with that start. It costs the windows that they span, and not each row's.
    pub(super) fn each_past_row(
        &self,
        (shape, row): (&RowShape, usize),
        (every, over): (Every, Millis),
        lasts: Range<Time>,
        mut visit: impl FnMut(Time, Readout),
    ) {
        let cells = Vec::from_iter(shape.cells(row).map(|id| (id, self.catalog.queries[&id.query].rule.fold)));
        let add = |spans: &mut Vec<Option<Span>>, window: Time| {
            for (span, &(id, fold)) in spans.iter_mut().zip(&cells) {
                *span = merge_parts(fold, *span, self.row(Key { id, window: Some(window) }, fold));
            }
        };
        // The rows of one stretch all have its first window. So each is some windows before that, and some from it on.
        for pivot in lasts.clone().step_by(over as usize) {
            let mut before = vec![vec![None; cells.len()]];
            for back in 1..over / every.length() {
                before.push(before[before.len() - 1].clone());
                add(&mut before[back as usize], every.shift(pivot, -back));
            }
            let mut after = vec![None; cells.len()];
            for (last, before) in every.starts(pivot, lasts.end - 1).zip(before.into_iter().rev()) {
                add(&mut after, last);
                let whole = before.into_iter().zip(&after).zip(&cells).map(|((a, &b), it)| merge_parts(it.1, a, b));
                visit(last, shape.read(row, &Vec::from_iter(whole)));
            }
        }
    }

    /// The one last row of each group that has lost its sensors: as it stood at `left_at`, or at the last reading if its depot was
    /// slow to hear. Only late readings change it, where the present row loses one window after another.
    pub(crate) fn last_rows(&self, id: QueryId, groups: &[(usize, Time)], now: Time) -> Option<Vec<Readout>> {
        let query = self.catalog.queries.get(&id)?;
        let (every, over, shape) = (query.rule.every?, query.over?, self.catalog.row_shape(id));
        let last_row = |&(row, left_at): &(usize, Time)| {
            let since = every.starts(left_at.max(every.slid_to(now, over)), every.start_of(now));
            let read = since.filter(|&window| !self.merged_row(&shape, row, every, (window, window)).is_empty);
            let last = read.last().unwrap_or(left_at);
            let first = every.slid_to(last, over).max(query.since.unwrap_or(0));
            self.merged_row(&shape, row, every, (first, every.start_of(last)))
        };
        Some(groups.iter().map(last_row).collect())
    }
}
