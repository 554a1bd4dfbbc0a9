//! Makes a query's rows from its cells.
//!
//! Most rows are one cell. A percentile is read from its group's buckets, a sliding row from the merge of its panes, and a
//! ranking from every group. A compound query has cells in each of its parts. The cells behind one row always have the same coverage,
//! since they are held together or not at all.

use std::ops::Range;

use tiertrack_query::{Cell, Key, Query, QueryId, Ranked, Ranking, Readout, RowShape, Span, Time};

use super::{View, values};
use crate::read::snapshot::QueryView;
use crate::state::derived::index::labels;
use crate::state::rows::{Coverage, merge_parts};
use tiertrack_protocol::answers::{Answer, Numbers, Row};

/// For each part of a query, each cell's span in each of some slots.
struct Gathered<'a> {
    first: QueryId,
    slots: usize,
    parts: Vec<(&'a QueryView, Vec<Option<Span>>)>,
}

impl Gathered<'_> {
    fn span(&self, slot: usize, cell: Cell) -> Option<Span> {
        let (part, spans) = &self.parts[(cell.query - self.first) as usize];
        spans[part.place_of(cell.group)? * self.slots + slot]
    }
}

impl View<'_> {
    /// The rows of some of a sheet's windows. A sliding query needs them all.
    pub(super) fn answer(&self, query_view: &QueryView, part: Range<usize>) -> Answer {
        let (id, query) = (query_view.query, &self.snapshot.catalog.queries[&query_view.query]);
        let shape = self.snapshot.catalog.row_shape(id);
        let rows = match (query.ranking, query.over.zip(query.rule.every)) {
            (Some(ranking), _) => self.ranked_rows(query_view, (query, &shape), ranking),
            (None, Some((over, every))) => {
                self.sliding_rows(query_view, (query, &shape), every.slid_to(self.snapshot.time, over))
            }
            (None, None) => self.plain_rows(query_view, (query, &shape), part),
        };
        Answer {
            query: query.name.clone(),
            id,
            since: query.since,
            over: query.over,
            ranked: query.ranking.is_some(),
            aliases: query.aliases().map(String::from).collect(),
            rows,
        }
    }

    fn plain_rows(&self, query_view: &QueryView, (query, shape): (&Query, &RowShape), part: Range<usize>) -> Vec<Row> {
        let (groups, size) = (&self.snapshot.index.groups[&query_view.query], query.cells_per_group());
        let gathered = self.gather(query_view, part.clone(), part.len(), |window| window);
        let (mut rows, mut spans) =
            (Vec::with_capacity(part.len() * query_view.row_numbers(query).size_hint().0), Vec::new());
        for (slot, &window) in query_view.windows[part].iter().enumerate() {
            for row in query_view.row_numbers(query) {
                let first = key(query_view.query, row * size, window);
                let held = self.held_at(first);
                spans.clear();
                spans.extend(shape.cells(row).map(|id| match held {
                    Some(_) => self.recall(Key { id, window }),
                    None => gathered.span(slot, id),
                }));
                rows.push(self.row(query, &groups[row * size], first, &shape.read(row, &spans), held));
            }
        }
        rows
    }

    fn sliding_rows(&self, query_view: &QueryView, (query, shape): (&Query, &RowShape), start: Time) -> Vec<Row> {
        let (groups, size) = (&self.snapshot.index.groups[&query_view.query], query.cells_per_group());
        let gathered = self.gather(query_view, 0..query_view.windows.len(), 1, |_| 0);
        let row = |row: usize| {
            // Panes are held only for good, from the query's first to the last that had anything in it. So the row is held
            // if its oldest pane is, and the panes that were not held with that one were empty then.
            let first = row * size;
            let held = self.held_at(key(query_view.query, first, Some(start).max(query.since)));
            let spans = Vec::from_iter(shape.cells(row).map(|id| {
                let Some(held) = held else { return gathered.span(0, id) };
                let fold = self.snapshot.catalog.queries[&id.query].rule.fold;
                let panes = query_view.windows.iter().filter_map(|&window| self.snapshot.holds.get(Key { id, window }));
                let alike = panes.filter(|(_, then)| std::ptr::eq(held, &***then));
                alike.fold(None, |whole, (pane, _)| merge_parts(fold, whole, pane))
            }));
            self.row(query, &groups[first], key(query_view.query, first, Some(start)), &shape.read(row, &spans), held)
        };
        query_view.row_numbers(query).map(row).collect()
    }

    fn ranked_rows(&self, query_view: &QueryView, (query, shape): (&Query, &RowShape), ranking: Ranking) -> Vec<Row> {
        let (groups, size) = (&self.snapshot.index.groups[&query_view.query], query.cells_per_group());
        let (gathered, first) = (self.gather(query_view, 0..1, 1, |_| 0), key(query_view.query, 0, None));
        let (held, mut spans) = (self.held_at(first), Vec::new());
        let common =
            self.row(query, &self.snapshot.index.rankings[&query_view.query], first, &Readout::default(), held);
        let mut read = |row: usize| {
            spans.clear();
            spans.extend(shape.cells(row).map(|id| match held {
                Some(_) => self.recall(Key { id, window: None }),
                None => gathered.span(0, id),
            }));
            shape.read(row, &spans)
        };

        let candidates = Vec::from_iter((0..query.groups.len()).filter_map(|row| {
            // A count or sum over retired sensors is zero rather than null, and must not take a place for ever.
            let estimate = query.merit(&read(row))?;
            let has_left = || self.has_no_sensors(query, &groups[row * size], key(query_view.query, row * size, None));
            (held.is_some() || !has_left()).then_some((row as u32, estimate))
        }));
        let row = |Ranked { group, certain, .. }| {
            let readout = read(group as usize);
            let (Numbers { low, value, high }, values) = (readout.estimate.into(), values(query, &readout));
            let group = labels(query, group as usize);
            Row { group, low, value, high, values, certain: Some(certain), ..common.clone() }
        };
        ranking.places(candidates).into_iter().map(row).collect()
    }

    /// `slot_of` says in which of the `slots` each window of `part` is merged.
    fn gather<'a>(
        &self,
        query_view: &'a QueryView,
        part: Range<usize>,
        slots: usize,
        slot_of: impl Fn(usize) -> usize,
    ) -> Gathered<'a> {
        let (windows, all) = (&query_view.windows[part.clone()], [query_view].into_iter().chain(&query_view.parts));
        let parts = all.map(|it| (it, self.gather_part(it, (windows, part.clone()), slots, &slot_of)));
        Gathered { first: query_view.query, slots, parts: parts.collect() }
    }

    fn gather_part(
        &self,
        query_view: &QueryView,
        (windows, places): (&[Option<Time>], Range<usize>),
        slots: usize,
        slot_of: impl Fn(usize) -> usize,
    ) -> Vec<Option<Span>> {
        let pages = &query_view.pages[places];
        let fold = self.snapshot.catalog.queries[&query_view.query].rule.fold;
        let cells = query_view.cells.as_ref().map_or(self.snapshot.index.groups[&query_view.query].len(), Vec::len);
        let mut spans = vec![None; slots * cells];
        let mut add = |window: usize, cell: u32, span| {
            let whole =
                &mut spans[query_view.place_of(cell).expect("only its own cells are read") * slots + slot_of(window)];
            *whole = merge_parts(fold, *whole, Some(span));
        };
        for &(key, span) in &query_view.open {
            windows.binary_search(&key.window).into_iter().for_each(|window| add(window, key.id.group, span));
        }
        for (window, page) in pages.iter().enumerate().filter_map(|(window, page)| Some((window, page.as_ref()?))) {
            match &query_view.cells {
                None => page.spans().iter().for_each(|(&cell, &span)| add(window, cell, span)),
                Some(cells) => page.each_of(cells, &mut |cell, span| add(window, cell, span)),
            }
        }
        spans
    }

    /// If a row is held, the coverage of that moment.
    fn held_at(&self, first: Key<Cell>) -> Option<&Coverage> {
        self.snapshot.holds.get(first).map(|(_, coverage)| &**coverage)
    }

    /// A cell of a held row, as it was.
    fn recall(&self, key: Key<Cell>) -> Option<Span> {
        self.snapshot.holds.get(key)?.0
    }
}

fn key(query: QueryId, cell: usize, window: Option<Time>) -> Key<Cell> {
    Key { id: Cell { query, group: cell as u32 }, window }
}
