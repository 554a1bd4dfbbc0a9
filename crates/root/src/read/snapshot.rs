//! One moment of the state, taken out of it for operators. Staleness is judged here, at the moment of asking, and
//! nothing is fresh without proof.
//!
//! Reports wait while the state is read, so this only copies. The rows are made from the copy, by [`ReadSnapshot::answers`].

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::HashSet;
use tiertrack_query::{Catalog, Cell, DepotId, HubId, Key, Query, QueryId, Span, Time};

use super::depots::{DepotTable, DepotViews};
use super::scope::Scope;
use super::sources::Sources;
use crate::state::derived::index::Index;
use crate::state::ledger::Page;
use crate::state::rows::Holds;
use crate::state::timeline::Timeline;
use crate::{LeaderClock, State};
use tiertrack_protocol::Shared;
use tiertrack_protocol::retention::KEPT_WINDOWS;
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::{COVERAGE_SKEW, TICK};

/// About 300 MB of JSON.
pub const MOST_ROWS: usize = 2_000_000;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Selection {
    /// `None` for all.
    pub queries: Option<Vec<String>>,
    /// Only these sources, and the rows that they can contribute to. All queries are then those that group by `depot`.
    pub depots: Option<Vec<String>>,
    /// Windows that start at this time or later. By default, the current one and the two before.
    pub from: Option<Time>,
    /// And at this time or earlier. By default, up to the current one.
    pub to: Option<Time>,
    /// Whatever is outside this is treated as if it did not exist.
    pub scope: Option<Arc<Scope>>,
}

impl Selection {
    /// Whether it is of only some depots.
    pub fn is_narrow(&self) -> bool {
        self.depots.is_some() || self.scope.is_some()
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SelectionError {
    #[error("there is no query named {0}")]
    UnknownQuery(String),
    #[error("there is no depot named {0}")]
    UnknownDepot(String),
    #[error("that is over {0} rows; name fewer queries, or narrow `from` and `to`")]
    TooManyRows(usize),
    #[error("there is a new leader, whose clock this root has yet to hear")]
    UnknownLeader,
}

pub struct ReadSnapshot {
    pub(super) sources: Sources,
    pub(super) time: Time,
    /// See [`State::committed_time`].
    pub(super) committed_time: Time,
    /// A window that ends after this is still open, even if logs that are ahead are covered past it. It never moves back.
    pub(super) latest_end: Time,
    pub(super) first_release_to: Option<Time>,
    pub(super) catalog: Shared<Catalog>,
    pub(super) index: Shared<Index>,
    pub(super) timeline: Shared<Timeline>,
    pub(super) holds: Shared<Holds>,
    pub(super) depots: DepotViews,
    pub(super) left_out: Shared<BTreeSet<DepotId>>,
    /// In order of name.
    pub(super) query_views: Vec<QueryView>,
}

/// The parts of one query's rows.
#[derive(Default)]
pub(super) struct QueryView {
    pub query: QueryId,
    /// If only some were asked for: the numbers of those rows, and of this part's cells behind them. In order.
    pub rows: Option<Vec<usize>>,
    pub cells: Option<Vec<u32>>,
    /// In order, and what the ledger has of each. Those of a sliding query are the panes of its one window.
    pub windows: Vec<Option<Time>>,
    pub pages: Vec<Option<Shared<Page>>>,
    pub open: Vec<(Key<Cell>, Span)>,
    /// The same for each further part of a compound query, without the rows and windows.
    pub parts: Vec<QueryView>,
}

impl ReadSnapshot {
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// Those that it has answers to.
    pub fn queries(&self) -> impl Iterator<Item = &Query> {
        self.query_views.iter().map(|it| -> &Query { &self.catalog.queries[&it.query] })
    }

    pub fn sources(&self) -> &Sources {
        &self.sources
    }

    /// How many rows [`ReadSnapshot::answers`] would make.
    pub fn rows(&self) -> usize {
        self.query_views.iter().map(|it| it.most_rows(&self.catalog.queries[&it.query])).sum()
    }

    /// Roughly the bytes that it holds, apart from those that it shares with the state.
    pub fn size(&self) -> usize {
        let query_view = |it: &QueryView| size_of_val(&*it.windows) + size_of_val(&*it.pages) + size_of_val(&*it.open);
        let holds = self.holds.keys().len() * size_of::<(Key<Cell>, Option<Span>, u64)>();
        let parts = self.query_views.iter().flat_map(|it| &it.parts);
        self.query_views.iter().chain(parts).map(query_view).sum::<usize>() + holds + self.sources.size()
    }
}

impl QueryView {
    pub fn row_numbers(&self, query: &Query) -> impl Iterator<Item = usize> {
        self.rows.iter().flatten().copied().chain(0..if self.rows.is_some() { 0 } else { query.groups.len() })
    }

    /// Among the cells that were read.
    pub fn place_of(&self, cell: u32) -> Option<usize> {
        self.cells.as_ref().map_or(Some(cell as usize), |cells| cells.binary_search(&cell).ok())
    }

    fn most_rows(&self, query: &Query) -> usize {
        self.rows.as_ref().map_or(query.rows(), Vec::len) * if query.over.is_some() { 1 } else { self.windows.len() }
    }
}

/// Takes snapshots of one root's state as it moves on. Each costs only the depots that have changed since the last.
#[derive(Default)]
pub struct Reader(DepotTable);

impl Reader {
    /// `time` is this root's steadied wall clock, and `leaders` upper bounds on recent leaders' monotonic clocks.
    pub fn snapshot(
        &mut self,
        state: &State,
        selection: &Selection,
        time: Time,
        leaders: &[LeaderClock],
    ) -> Result<ReadSnapshot, SelectionError> {
        // The catalog may have changed in the moment since.
        let renewed = |it: &Arc<Scope>| match it.is_of(&state.catalog) {
            true => it.clone(),
            false => Scope::new(&it.only, &state.catalog).into(),
        };
        let scope = selection.scope.as_ref().map(renewed);
        let find = |name: &String| {
            let is_own = |id: &DepotId| scope.as_ref().is_none_or(|it| it.depots.binary_search(id).is_ok());
            state
                .index
                .depots
                .get(name)
                .copied()
                .filter(is_own)
                .ok_or_else(|| SelectionError::UnknownDepot(name.clone()))
        };
        let only = selection.depots.as_ref().map(|names| names.iter().map(find).collect::<Result<BTreeSet<_>, _>>());
        let only = only.transpose()?.map(Vec::from_iter);
        let query_views = state.query_views(selection, only.as_deref(), scope.as_deref(), time)?;
        self.0.follow(state);
        let mut sources = Sources {
            version: state.version,
            time,
            leaders: leaders.into(),
            catalog: state.catalog.clone(),
            index: state.index.clone(),
            throttled: Vec::new(),
            spacing: state.spacing().time(state.tuning.beat).as_millis(),
            depots: self.0.views(),
            only: only.or_else(|| Some(scope.as_ref()?.depots.clone())),
            scope,
            most_silent: usize::MAX,
        };
        sources.throttled = state.throttled_hubs(&sources);
        Ok(ReadSnapshot {
            time,
            committed_time: state.committed_time(),
            first_release_to: state.first_release_to(),
            latest_end: state.ended_to.max(time) + tiertrack_protocol::timing::CLOCKS_AGREE,
            catalog: state.catalog.clone(),
            index: state.index.clone(),
            timeline: state.timeline.clone(),
            holds: state.holds.clone(),
            depots: sources.depots.clone(),
            left_out: self.0.left_out.clone(),
            sources,
            query_views,
        })
    }

    /// A snapshot for an answer. A new leader's reports may have been applied since [`Reader::can_judge`] was asked.
    pub fn for_answer(
        &mut self,
        state: &State,
        selection: &Selection,
        time: Time,
        leaders: &[LeaderClock],
    ) -> Result<ReadSnapshot, SelectionError> {
        match self.can_judge(state, time, leaders) {
            true => self.snapshot(state, selection, time, leaders),
            false => Err(SelectionError::UnknownLeader),
        }
    }

    /// False while a depot is too recently covered to be called stale, but confirmed in by a clock that is not among
    /// `leaders`, so that it cannot be called fresh either. Its next report ends that, and so does its turning stale at
    /// every other root. Answering sooner would take away the time that it has to move in.
    pub fn can_judge(&mut self, state: &State, time: Time, leaders: &[LeaderClock]) -> bool {
        self.0.follow(state);
        let unknown = self.0.by_leader.iter().filter(|&(&epoch, _)| leaders.iter().all(|it| it.epoch != epoch));
        !unknown.flat_map(|(_, depots)| depots).any(|&id| state.may_be_fresh(id, time))
    }
}

impl State {
    /// [`Reader::snapshot`] for one who will not read again.
    pub fn read_snapshot(
        &self,
        selection: &Selection,
        time: Time,
        leaders: &[LeaderClock],
    ) -> Result<ReadSnapshot, SelectionError> {
        Reader::default().snapshot(self, selection, time, leaders)
    }

    fn may_be_fresh(&self, id: DepotId, time: Time) -> bool {
        let depot = &self.depots[id as usize];
        let cursor = &depot.reported.cursor;
        // Coverage by a clock that was ahead looks recent long after the depot has gone.
        let is_long_gone = depot.liveness.has_lapsed(self.now, cursor.freshness.fresh_for() + TICK);
        !is_long_gone
            && cursor.covered_to().is_some_and(|covered| {
                (-COVERAGE_SKEW..=cursor.freshness.fresh_for()).contains(&Duration::between(covered, time))
            })
    }

    /// By hub id. A depot that is moving is shown under the hub that it is leaving, so that one is named if the move has to wait.
    fn throttled_hubs(&self, sources: &Sources) -> Vec<bool> {
        let mut throttled = Vec::from_iter((0..self.hubs.len() as HubId).map(|hub| self.is_throttled(hub)));
        for id in sources.ids().filter(|&id| sources.is_stale(id) && !sources.depots[id as usize].released) {
            let is_named = &mut throttled[sources.hub_and_home(id)[0] as usize];
            *is_named = *is_named || self.is_held_up_by_limit(id);
        }
        if sources.scope.is_some() {
            let own = HashSet::from_iter(sources.ids().map(|id| sources.hub_and_home(id)[0]));
            (0..=HubId::MAX).zip(&mut throttled).for_each(|(hub, is_named)| *is_named &= own.contains(&hub));
        }
        throttled
    }

    /// In order of name.
    fn query_views(
        &self,
        selection: &Selection,
        depots: Option<&[DepotId]>,
        scope: Option<&Scope>,
        time: Time,
    ) -> Result<Vec<QueryView>, SelectionError> {
        let is_wanted = |(_, query): &(_, &Query)| {
            depots.is_none() || (query.ranking.is_none() && query.columns.iter().any(|it| it == "depot"))
        };
        let is_own = |&(id, _): &(_, &Query)| scope.is_none_or(|it| it.rows_in(id) > 0);
        let find = |name: &String| {
            self.catalog.query(name).filter(is_own).ok_or_else(|| SelectionError::UnknownQuery(name.clone()))
        };
        let mut queries: Vec<(QueryId, &Query)> = match &selection.queries {
            None => self.catalog.standing().filter(is_wanted).filter(is_own).collect(),
            Some(names) => names.iter().map(find).collect::<Result<_, _>>()?,
        };
        queries.sort_unstable_by_key(|(_, query)| &query.name);
        queries.dedup_by_key(|(id, _)| *id);
        let fed = depots.map(|depots| {
            let shown = HashSet::from_iter(queries.iter().map(|(id, _)| *id));
            let cells = depots.iter().flat_map(|&depot| self.index.outline(depot).cells());
            BTreeSet::from_iter(cells.filter(|cell| shown.contains(&cell.query)))
        });
        let (mut views, mut total) = (Vec::new(), 0);
        for &(id, query) in &queries {
            let rows = fed.as_ref().filter(|_| query.ranking.is_none()).map(|fed| {
                let cells = fed.range(Cell { query: id, group: 0 }..=Cell { query: id, group: u32::MAX });
                Vec::from_iter(BTreeSet::from_iter(cells.map(|cell| cell.group as usize / query.cells_per_group())))
            });
            let rows = match (rows, scope.map(|it| &it.rows[&id])) {
                (Some(fed), Some(own)) => Some(fed.into_iter().filter(|row| own.binary_search(row).is_ok()).collect()),
                (fed, own) => fed.or_else(|| own.cloned()),
            };
            let view = QueryView {
                query: id,
                rows,
                windows: self.windows(id, query, selection, time),
                ..QueryView::default()
            };
            total += view.most_rows(query).max(view.windows.len());
            if total > MOST_ROWS {
                return Err(SelectionError::TooManyRows(MOST_ROWS));
            }
            views.push(view);
        }
        Ok(views.into_iter().map(|view| self.with_spans(view)).collect())
    }

    fn with_spans(&self, QueryView { query: first, rows, windows, .. }: QueryView) -> QueryView {
        let wanted = rows.as_ref().map(|rows| {
            let shape = self.catalog.row_shape(first);
            BTreeSet::from_iter(rows.iter().flat_map(|&row| shape.cells(row)))
        });
        let part = |query: QueryId| {
            let own = wanted.as_ref().map(|cells| cells.iter().filter(|cell| cell.query == query));
            let open = match own.clone() {
                Some(cells) => cells.flat_map(|&cell| self.totals.of_cell(cell)).collect(),
                None => self.totals.of_query(query).collect(),
            };
            let pages = windows.iter().map(|&window| self.ledger.page(query, window?).cloned()).collect();
            let cells = own.map(|cells| cells.map(|cell| cell.group).collect());
            QueryView { query, cells, pages, open, ..QueryView::default() }
        };
        let (own, parts) = (part(first), (first + 1..first + self.catalog.queries[&first].parts()).map(part).collect());
        QueryView { rows, windows, parts, ..own }
    }

    fn windows(&self, id: QueryId, query: &Query, selection: &Selection, time: Time) -> Vec<Option<Time>> {
        let Some(every) = query.rule.every else { return vec![None] };
        let (current, horizon) = (every.start_of(time), self.ledger.horizon(every));
        if let Some(over) = query.over {
            let first = every.slid_to(time, over).max(query.since.unwrap_or(0));
            return every.starts(first, current).map(Some).collect();
        }
        let (recent, length) = (every.shift(time, -2), every.length());
        let first = match selection.from.or(selection.to.map(|_| 0)) {
            None => recent,
            Some(from) if from >= horizon.max(current - KEPT_WINDOWS * length) => from.min(time + length),
            // From the beginning, but not thousands of empty windows from before there was any data.
            Some(from) => {
                let founded = every.start_of(self.founded_at.unwrap_or(time));
                let firsts = (id..id + query.parts()).filter_map(|part| self.ledger.first_window(part));
                // A new query's past may be in its depots' logs, and not yet in the ledger.
                let oldest = firsts.chain(query.since).min().unwrap_or(recent).min(recent).min(founded);
                // The horizon is 1970 until depots have agreed on the date, and an unset clock can put a reading there.
                oldest.max(from).max(current - (KEPT_WINDOWS + 2) * length)
            }
        };
        let first = first.max(horizon).max(query.since.unwrap_or(0));
        every.starts(first, current.min(selection.to.unwrap_or(current))).take(MOST_ROWS + 1).map(Some).collect()
    }
}
