//! The ended windows that the alarms have yet to judge.
//!
//! A window enters when it is [`GRACE`] past its end, and again whenever its rows change after that: by a late entry, or
//! because a depot that was away is now covered past it. It leaves only with the committed verdicts on it. Both are part
//! of the replicated state, so no window is missed for an outage, a failover or a slow judge.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeMap;
use serde::{Deserialize, Serialize};
use tiertrack_query::{Catalog, Cell, Every, Key, Millis, QueryId, Time};

use tiertrack_protocol::timing::GRACE;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Backlog {
    /// Every window that ends at or before this has entered once.
    swept_to: Time,
    /// The windowed queries that have a limit.
    queries: BTreeMap<QueryId, Watched>,
    /// The most that any depot has had. A window enters again after this much longer, since a quiet depot that it waited for may have
    /// turned stale.
    #[serde(default)]
    leeway: Millis,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Watched {
    every: Every,
    /// When it was given a limit.
    since: Time,
    /// Earlier windows had ended before the query was added, and raise no alarm.
    news_from: Option<Time>,
    /// Runs of whole windows, each with the state's version when it last entered.
    windows: RangeMap<Time, u64>,
}

/// A run of one query's windows, as they were at one version of the state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WindowRun {
    pub query: QueryId,
    /// From the first one's start to the last one's end.
    pub times: Range<Time>,
    pub version: u64,
}

impl Watched {
    /// Adds the windows that end after `after`, and no later than `until`.
    fn add(&mut self, after: Time, until: Time, version: u64) {
        let [start, end] = [after, until].map(|time| self.every.start_of(time));
        if start < end {
            self.windows.insert(start..end, version);
        }
    }
}

impl Backlog {
    /// Starts and stops watching queries as they gain and lose their limits.
    pub fn follow(&mut self, catalog: &Catalog, time: Time) {
        self.leeway = catalog.depots.iter().map(|depot| depot.stale_after.leeway()).fold(self.leeway, Millis::max);
        self.queries.retain(|id, _| catalog.queries.get(id).is_some_and(|query| query.alarm.is_some()));
        for (&id, query) in &catalog.queries {
            if let Some((every, _)) = query.tumbles_every().zip(query.alarm) {
                self.queries.entry(id).or_insert(Watched {
                    every,
                    since: time,
                    news_from: query.news_from(),
                    windows: RangeMap::new(),
                });
            }
        }
    }

    /// Adds the windows whose grace has run out. It follows a clock that steps back, since judging twice does no harm.
    pub fn sweep(&mut self, time: Time, version: u64) {
        let (after, until) = (self.swept_to, time - GRACE);
        for watched in self.queries.values_mut() {
            watched.since = watched.since.min(time);
            watched.add(after.max(watched.since), until, version);
            watched.add((after - self.leeway).max(watched.since), until - self.leeway, version);
        }
        self.swept_to = until;
    }

    /// The row that has this cell has changed, whichever part of its query that is in.
    pub fn amend(&mut self, catalog: &Catalog, Key { id, window }: Key<Cell>, version: u64) {
        if let Some((part, window)) = catalog.queries.get(&id.query).zip(window) {
            self.amend_window(id.query - part.part, window, version);
        }
    }

    fn amend_window(&mut self, query: QueryId, window: Time, version: u64) {
        if let Some(watched) = self.queries.get_mut(&query).filter(|it| it.news_from <= Some(window)) {
            watched.add(window, self.swept_to.min(watched.every.end_of(window)), version);
        }
    }

    /// A depot's coverage has moved over this stretch. That can complete a window without adding anything to it.
    pub fn cover(&mut self, after: Time, until: Time, version: u64) {
        if after < self.swept_to {
            let until = until.min(self.swept_to);
            self.queries.values_mut().for_each(|watched| watched.add(after.max(watched.since), until, version));
        }
    }

    /// Removes what has been judged, except where it has entered again since.
    pub fn remove(&mut self, run: &WindowRun) {
        let Some(Watched { windows, .. }) = self.queries.get_mut(&run.query) else { return };
        let unchanged = windows.overlapping(&run.times).filter(|(_, version)| **version <= run.version);
        let overlaps = unchanged.map(|(times, _)| times.start.max(run.times.start)..times.end.min(run.times.end));
        overlaps.filter(|times| !times.is_empty()).collect::<Vec<_>>().into_iter().for_each(|it| windows.remove(it));
    }

    /// Each query's runs of adjacent windows, oldest first.
    pub fn runs(&self, version: u64) -> Vec<WindowRun> {
        let mut runs = Vec::<WindowRun>::new();
        for (&query, watched) in &self.queries {
            for (times, _) in watched.windows.iter() {
                match runs.last_mut().filter(|last| last.query == query && last.times.end == times.start) {
                    Some(last) => last.times.end = times.end,
                    None => runs.push(WindowRun { query, times: times.clone(), version }),
                }
            }
        }
        runs
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One query with windows of 10 s, watched from 100 s, and swept to 135 s.
    fn backlog() -> Backlog {
        let watched = Watched { every: Every::of(10_000), since: 100_000, news_from: None, windows: RangeMap::new() };
        let mut backlog = Backlog { swept_to: 0, queries: [(0, watched)].into(), leeway: 0 };
        backlog.sweep(135_000 + GRACE, 1);
        backlog
    }

    fn seconds(backlog: &Backlog) -> Vec<(Time, Time)> {
        backlog.runs(0).iter().map(|run| (run.times.start / 1000, run.times.end / 1000)).collect()
    }

    #[test]
    fn a_window_enters_after_its_grace_and_again_when_it_is_filled_in() {
        let mut backlog = backlog();
        assert_eq!(seconds(&backlog), [(100, 130)]);
        backlog.remove(&backlog.runs(1)[0]);
        backlog.amend_window(0, 130_000, 2);
        backlog.cover(131_000, 150_000, 2);
        assert_eq!(seconds(&backlog), []);
        backlog.amend_window(0, 20_000, 3);
        backlog.cover(115_000, 150_000, 3);
        assert_eq!(seconds(&backlog), [(20, 30), (110, 130)]);
    }

    #[test]
    fn a_window_enters_again_once_no_quiet_depot_can_be_waited_for() {
        let mut backlog = Backlog { leeway: 50_000, ..backlog() };
        backlog.sweep(155_000 + GRACE, 1);
        backlog.remove(&backlog.runs(1)[0]);
        backlog.sweep(165_000 + GRACE, 2);
        assert_eq!(seconds(&backlog), [(100, 110), (150, 160)]);
    }

    #[test]
    fn a_window_that_changes_while_it_is_being_judged_is_judged_again() {
        let mut backlog = backlog();
        let judged = backlog.runs(1).remove(0);
        backlog.amend_window(0, 110_000, 2);
        backlog.remove(&judged);
        assert_eq!(seconds(&backlog), [(110, 120)]);
    }
}
