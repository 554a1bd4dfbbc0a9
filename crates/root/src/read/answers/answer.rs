//! Makes a query's rows from its cells.
//!
//! Most rows are one cell. A percentile is read from its group's buckets, a sliding row from the merge of its panes, and a
//! ranking from every group. The cells behind one row always have the same coverage, since they are held together or not
//! at all.

use std::ops::Range;

use tiertrack_query::{Cell, Key, Query, QueryId, Ranked, Ranking, Span, Time};

use super::{View, numbers};
use crate::read::snapshot::QueryView;
use crate::state::derived::index::labels;
use crate::state::rows::{Coverage, merge_parts};
use tiertrack_protocol::answers::{Answer, Row};

impl View<'_> {
    /// The rows of some of a sheet's windows. A sliding query needs them all.
    pub(super) fn answer(&self, query_view: &QueryView, part: Range<usize>) -> Answer {
        let (id, query) = (query_view.query, &self.snapshot.catalog.queries[&query_view.query]);
        let rows = match (query.ranking, query.over.zip(query.rule.every)) {
            (Some(ranking), _) => self.ranked_rows(query_view, query, ranking),
            (None, Some((over, every))) => {
                self.sliding_rows(query_view, query, self.snapshot.time.div_euclid(every) * every + every - over)
            }
            (None, None) => self.plain_rows(query_view, query, part),
        };
        Answer {
            query: query.name.clone(),
            id,
            since: query.since,
            over: query.over,
            ranked: query.ranking.is_some(),
            rows,
        }
    }

    fn plain_rows(&self, query_view: &QueryView, query: &Query, part: Range<usize>) -> Vec<Row> {
        let (groups, size) = (&self.snapshot.index.groups[&query_view.query], query.cells_per_group());
        let mut spans = self.gather(query_view, part.clone(), part.len(), |window| window);
        let row = |(at, cells): (usize, &mut [Option<Span>])| {
            let (window, first) = (query_view.windows[part.start + at * size / groups.len()], at * size % groups.len());
            let key = key(query_view.query, first, window);
            let held = self.recall(key, cells);
            self.row(query, &groups[first], key, cells, held)
        };
        spans.chunks_mut(size).enumerate().map(row).collect()
    }

    fn sliding_rows(&self, query_view: &QueryView, query: &Query, start: Time) -> Vec<Row> {
        let (groups, size) = (&self.snapshot.index.groups[&query_view.query], query.cells_per_group());
        let mut spans = self.gather(query_view, 0..query_view.windows.len(), 1, |_| 0);
        let row = |(group, cells): (usize, &mut [Option<Span>])| {
            // Panes are held only for good, from the query's first to the last that had anything in it. So the row is held
            // if its oldest pane is, and the panes that were not held with that one were empty then.
            let first = group * size;
            let held = self.recall(key(query_view.query, first, Some(start).max(query.since)), cells);
            for (cell, span) in (first..).zip(cells.iter_mut()).filter(|_| held.is_some()) {
                let panes = query_view
                    .windows
                    .iter()
                    .filter_map(|&pane| self.snapshot.holds.get(key(query_view.query, cell, pane)));
                let alike = panes.filter(|(_, then)| held.is_some_and(|held| std::ptr::eq(held, &***then)));
                *span = alike.fold(None, |whole, (pane, _)| merge_parts(query.rule.fold, whole, pane));
            }
            self.row(query, &groups[first], key(query_view.query, first, Some(start)), cells, held)
        };
        spans.chunks_mut(size).enumerate().map(row).collect()
    }

    fn ranked_rows(&self, query_view: &QueryView, query: &Query, ranking: Ranking) -> Vec<Row> {
        let (groups, size) = (&self.snapshot.index.groups[&query_view.query], query.cells_per_group());
        let (mut spans, first) = (self.gather(query_view, 0..1, 1, |_| 0), key(query_view.query, 0, None));
        let held = self.recall(first, &mut spans);
        let common = self.row(query, &self.snapshot.index.rankings[&query_view.query], first, &[None], held);

        let candidates = (0..).zip(spans.chunks(size)).filter_map(|(number, cells)| {
            // A count or sum over retired sensors is zero rather than null, and must not take a place for ever.
            let (estimate, group) = (query.estimate(cells)?, &groups[number as usize * size]);
            (held.is_some() || !self.has_retired(group)).then_some((number, estimate))
        });
        let row = |Ranked { group, estimate, certain }| {
            let [low, value, high] = numbers(Some(estimate));
            Row { group: labels(query, group as usize), low, value, high, certain: Some(certain), ..common.clone() }
        };
        ranking.places(candidates.collect()).into_iter().map(row).collect()
    }

    /// Every cell's span, for each of `slots` in turn. `slot_of` says where each window of `part` is merged.
    fn gather(
        &self,
        query_view: &QueryView,
        part: Range<usize>,
        slots: usize,
        slot_of: impl Fn(usize) -> usize,
    ) -> Vec<Option<Span>> {
        let (windows, pages) = (&query_view.windows[part.clone()], &query_view.pages[part]);
        let fold = self.snapshot.catalog.queries[&query_view.query].rule.fold;
        let cells = self.snapshot.index.groups[&query_view.query].len();
        let mut spans = vec![None; slots * cells];
        let mut add = |window: usize, cell: u32, span| {
            let whole = &mut spans[slot_of(window) * cells + cell as usize];
            *whole = merge_parts(fold, *whole, Some(span));
        };
        for &(key, span) in &query_view.open {
            windows.binary_search(&key.window).into_iter().for_each(|window| add(window, key.id.group, span));
        }
        for (window, page) in pages.iter().enumerate().filter_map(|(window, page)| Some((window, page.as_ref()?))) {
            page.spans().iter().for_each(|(&cell, &span)| add(window, cell, span));
        }
        spans
    }

    /// If the cells from `first` on are held, puts them back as they were, and returns the coverage of that moment.
    fn recall(&self, first: Key<Cell>, cells: &mut [Option<Span>]) -> Option<&Coverage> {
        let (_, coverage) = self.snapshot.holds.get(first)?;
        for (cell, span) in (first.id.group as usize..).zip(cells) {
            *span = self.snapshot.holds.get(key(first.id.query, cell, first.window)).and_then(|(span, _)| span);
        }
        Some(coverage)
    }
}

fn key(query: QueryId, cell: usize, window: Option<Time>) -> Key<Cell> {
    Key { id: Cell { query, group: cell as u32 }, window }
}
