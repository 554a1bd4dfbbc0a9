//! One moment of the state, taken out of it for operators. Staleness is judged here, at the moment of asking, and
//! nothing is fresh without proof.
//!
//! Reports wait while the state is read, so this only copies. The rows are made from the copy, by [`ReadSnapshot::answers`].

use tiertrack_query::{Catalog, Cell, DepotId, HubId, Key, Query, QueryId, Span, Time};

use crate::state::cohort::Depot;
use crate::state::derived::index::Index;
use crate::state::ledger::Page;
use crate::state::rows::Holds;
use crate::state::timeline::Timeline;
use crate::{LeaderClock, State};
use tiertrack_protocol::Shared;
use tiertrack_protocol::retention::KEPT_WINDOWS;
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::{COVERAGE_SKEW, TICK};
use tiertrack_protocol::{Cursor, Silent};

/// About 300 MB of JSON.
const MOST_ROWS: usize = 2_000_000;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Selection {
    /// `None` for all.
    pub queries: Option<Vec<String>>,
    /// Windows that start at this time or later. By default, the current one and the two before.
    pub from: Option<Time>,
    /// And at this time or earlier. By default, up to the current one.
    pub to: Option<Time>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SelectionError {
    #[error("there is no query named {0}")]
    UnknownQuery(String),
    #[error("that is over {0} rows; name fewer queries, or narrow `from` and `to`")]
    TooManyRows(usize),
    #[error("there is a new leader, whose clock this root has yet to hear")]
    UnknownLeader,
}

pub struct ReadSnapshot {
    pub(super) version: u64,
    pub(super) time: Time,
    /// A window that ends after this is still open, even if logs that are ahead are covered past it. It never moves back.
    pub(super) latest_end: Time,
    pub(super) catalog: Shared<Catalog>,
    pub(super) index: Shared<Index>,
    pub(super) timeline: Shared<Timeline>,
    pub(super) holds: Shared<Holds>,
    /// By hub id, and by depot id.
    pub(super) throttled: Vec<bool>,
    pub(super) depots: Vec<DepotView>,
    /// In order of name.
    pub(super) query_views: Vec<QueryView>,
}

/// What can be seen of a [`Depot`].
pub(super) struct DepotView {
    pub cursor: Cursor,
    pub silent: Silent,
    pub stale: bool,
    pub via: Option<HubId>,
    pub resumed_at: Option<Time>,
    /// Of a depot that has been released, and only if it is past the cursor.
    pub uncounted: Option<(Time, Time)>,
    pub was_brought_back: bool,
    pub is_unheard: bool,
    pub last_words: Vec<(Time, Time)>,
    pub lost: Vec<tiertrack_protocol::LostRange>,
    pub released: bool,
}

/// The parts of one query's rows.
pub(super) struct QueryView {
    pub query: QueryId,
    /// In order, and what the ledger has of each. Those of a sliding query are the panes of its one window.
    pub windows: Vec<Option<Time>>,
    pub pages: Vec<Option<Shared<Page>>>,
    pub open: Vec<(Key<Cell>, Span)>,
    /// The same for each further part of a compound query, without the windows.
    pub parts: Vec<QueryView>,
}

impl ReadSnapshot {
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// How many rows [`ReadSnapshot::answers`] would make.
    pub fn rows(&self) -> usize {
        self.query_views
            .iter()
            .map(|query_view| most_rows(&self.catalog.queries[&query_view.query], &query_view.windows))
            .sum()
    }

    /// Roughly the bytes that it holds, apart from those that it shares with the state.
    pub fn size(&self) -> usize {
        let query_view = |it: &QueryView| size_of_val(&*it.windows) + size_of_val(&*it.pages) + size_of_val(&*it.open);
        let depot = |it: &DepotView| size_of::<DepotView>() + 32 * it.silent.0.len();
        let holds = self.holds.keys().len() * size_of::<(Key<Cell>, Option<Span>, u64)>();
        let parts = self.query_views.iter().flat_map(|it| &it.parts);
        self.query_views.iter().chain(parts).map(query_view).chain(self.depots.iter().map(depot)).sum::<usize>() + holds
    }
}

fn most_rows(query: &Query, windows: &[Option<Time>]) -> usize {
    query.rows() * if query.over.is_some() { 1 } else { windows.len() }
}

impl State {
    /// `time` is this root's steadied wall clock, and `leaders` upper bounds on recent leaders' monotonic clocks.
    pub fn read_snapshot(
        &self,
        selection: &Selection,
        time: Time,
        leaders: &[LeaderClock],
    ) -> Result<ReadSnapshot, SelectionError> {
        let mut queries: Vec<(QueryId, &Query)> = match &selection.queries {
            None => self.catalog.standing().collect(),
            Some(names) => {
                let find =
                    |name: &String| self.catalog.query(name).ok_or_else(|| SelectionError::UnknownQuery(name.clone()));
                names.iter().map(find).collect::<Result<_, _>>()?
            }
        };
        queries.sort_unstable_by_key(|(_, query)| &query.name);
        queries.dedup_by_key(|(id, _)| *id);
        let (mut windows, mut rows) = (Vec::new(), 0);
        for &(id, query) in &queries {
            let of_query = self.windows(id, query, selection, time);
            rows += most_rows(query, &of_query).max(of_query.len());
            if rows > MOST_ROWS {
                return Err(SelectionError::TooManyRows(MOST_ROWS));
            }
            windows.push(of_query);
        }

        let is_fresh = |id: DepotId, depot: &Depot| {
            let limit = depot.reported.cursor.freshness.fresh_for() + self.leeway(id);
            depot.reported.cursor.covered_to().is_some_and(|covered| Duration::between(covered, time) <= limit)
                && depot.liveness.confirmed().is_some_and(|LeaderClock { epoch, mono: at }| {
                    leaders.iter().any(|it| it.epoch == epoch && it.mono.saturating_since(at) <= limit)
                })
        };
        let view_of = |(id, depot): (DepotId, &Depot)| DepotView {
            cursor: depot.reported.cursor,
            silent: self.silent_at(id, time, leaders),
            stale: depot.released || !is_fresh(id, depot),
            via: depot.via,
            resumed_at: depot.losses.resumed_at,
            uncounted: depot.uncounted.filter(|it| depot.released && it.0 > depot.reported.cursor.time),
            was_brought_back: depot.losses.was_brought_back,
            is_unheard: depot.is_unheard && !depot.released,
            last_words: depot.losses.last_words().to_vec(),
            lost: depot.losses.ranges().to_vec(),
            released: depot.released,
        };
        let part = |query: QueryId, windows: &[Option<Time>]| {
            let pages = windows.iter().map(|&window| self.ledger.page(query, window?).cloned()).collect();
            let open = self.totals.of_query(query).collect();
            QueryView { query, windows: Vec::new(), pages, open, parts: Vec::new() }
        };
        let query_view = |(&(id, query), windows): (&(QueryId, &Query), Vec<Option<Time>>)| {
            let (first, parts) = (part(id, &windows), (id + 1..id + query.parts()).map(|id| part(id, &windows)));
            QueryView { parts: parts.collect(), windows, ..first }
        };
        let depots: Vec<_> = (0..).zip(self.depots.iter()).map(view_of).collect();
        // A depot that is moving is shown under the hub that it is leaving, so that one is named if the move has to wait.
        let mut throttled: Vec<_> = (0..self.hubs.len() as HubId).map(|hub| self.is_throttled(hub)).collect();
        for (id, depot) in
            (0..).zip(&depots).filter(|(id, it)| it.stale && !it.released && self.is_held_up_by_limit(*id))
        {
            throttled[depot.via.unwrap_or(self.catalog.depots[id as usize].home) as usize] = true;
        }
        Ok(ReadSnapshot {
            version: self.version,
            time,
            latest_end: self.ended_to.max(time) + tiertrack_protocol::timing::CLOCKS_AGREE,
            catalog: self.catalog.clone(),
            index: self.index.clone(),
            timeline: self.timeline.clone(),
            holds: self.holds.clone(),
            throttled,
            depots,
            query_views: queries.iter().zip(windows).map(query_view).collect(),
        })
    }

    /// The sensors that are shown as silent. A quiet depot lists them as soon as any other, and they have its leeway from then.
    /// But not if its log is ahead, since they would then seem more recent than they are.
    fn silent_at(&self, id: DepotId, time: Time, leaders: &[LeaderClock]) -> Silent {
        let (mut silent, entry) = (self.depots[id as usize].reported.silent.clone(), &self.catalog.depots[id as usize]);
        let is_ahead = |age| self.cursor(id).time + age > time + 3 * COVERAGE_SKEW;
        if entry.stale_after.is_quiet() && !self.depots[id as usize].liveness.age(leaders).is_some_and(is_ahead) {
            silent.0.retain(|&no, silence| {
                let patience = entry.sensors[usize::from(no)].profile().grace() + entry.stale_after.leeway();
                silence.since.is_none_or(|since| time - since > patience)
            });
        }
        silent
    }

    /// [`State::read_snapshot`] for an answer. A new leader's reports may have been applied since [`State::can_judge`] was asked.
    pub fn read_for_answer(
        &self,
        selection: &Selection,
        time: Time,
        leaders: &[LeaderClock],
    ) -> Result<ReadSnapshot, SelectionError> {
        match self.can_judge(time, leaders) {
            true => self.read_snapshot(selection, time, leaders),
            false => Err(SelectionError::UnknownLeader),
        }
    }

    /// False while a depot is too recently covered to be called stale, but confirmed in by a clock that is not among
    /// `leaders`, so that it cannot be called fresh either. Its next report ends that, and so does its turning stale at
    /// every other root. Answering sooner would take away the time that it has to move in.
    pub fn can_judge(&self, time: Time, leaders: &[LeaderClock]) -> bool {
        !self.depots.iter().filter(|depot| !depot.released).any(|depot| {
            let cursor = depot.reported.cursor;
            // Coverage by a clock that was ahead looks recent long after the depot has gone.
            let is_long_gone = depot.liveness.has_lapsed(self.now, cursor.freshness.fresh_for() + TICK);
            !is_long_gone
                && cursor.covered_to().is_some_and(|covered| {
                    (-COVERAGE_SKEW..=cursor.freshness.fresh_for()).contains(&Duration::between(covered, time))
                })
                && depot
                    .liveness
                    .confirmed()
                    .is_some_and(|LeaderClock { epoch, .. }| leaders.iter().all(|leader| leader.epoch != epoch))
        })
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
                let oldest = self.ledger.first_window(id).unwrap_or(recent).min(recent).min(founded);
                // The horizon is 1970 until depots have agreed on the date, and an unset clock can put a reading there.
                oldest.max(from).max(current - (KEPT_WINDOWS + 2) * length)
            }
        };
        let first = first.max(horizon).max(query.since.unwrap_or(0));
        every.starts(first, current.min(selection.to.unwrap_or(current))).take(MOST_ROWS + 1).map(Some).collect()
    }
}
