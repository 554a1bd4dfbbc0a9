//! A sliding row as it stood at another time than now.

use tiertrack_query::{Every, Key, QueryId, Readout, RowShape, Time};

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
