//! How soon a new query covers each depot.

use serde::{Deserialize, Serialize};

use super::Ms;
use super::faults::Faults;
use super::record::{Key, Watched};
use super::view::View;

/// A query that was put while the network ran.
#[derive(Serialize, Deserialize)]
pub struct Uptake {
    query: u32,
    /// When a root confirmed it.
    pub put_at: Ms,
    /// Its first window. If that has yet to begin, the query has no row until then.
    since: Option<Ms>,
    /// For each depot, when it was first seen covered in every row. Empty until the query has a row.
    covered_at: Vec<Option<Ms>>,
}

impl Uptake {
    pub(super) fn new(query: u32, put_at: Ms) -> Uptake {
        Uptake { query, put_at, since: None, covered_at: Vec::new() }
    }

    pub(super) fn note(&mut self, view: &View, at: Ms) {
        let first_key = |query| Key { query, group: 0, window: None };
        let mut rows = view.rows.range(first_key(self.query)..first_key(self.query + 1)).peekable();
        if rows.peek().is_none() || !self.covered_at.is_empty() && self.covered_at.iter().all(Option::is_some) {
            return;
        }
        self.since = view.since.get(&self.query).copied().flatten();
        let mut is_covered: Vec<_> = view.sources.iter().map(|source| source.covered_to.is_some()).collect();
        for &(depot, to) in rows.flat_map(|(_, row)| row.coverage.iter()) {
            is_covered[depot as usize] &= to.is_some();
        }
        self.covered_at.resize(is_covered.len(), None);
        for (covered_at, is_covered) in self.covered_at.iter_mut().zip(is_covered) {
            *covered_at = covered_at.or(is_covered.then_some(at));
        }
    }

    /// The time from `sent`, or from the start of its first window if that is later, until the query covered every depot
    /// that was not stale then, and kept its path. A depot that was never covered is charged the rest of the run.
    pub fn took(&self, sent: Ms, watched: &Watched, faults: &Faults) -> Option<Ms> {
        let sent = self.since.map_or(sent, |since| since.max(sent));
        let took = |(depot, covered_at): (usize, &Option<Ms>)| {
            let covered_at = covered_at.unwrap_or(watched.end);
            let was_current = watched.depots[depot].source_at(sent).is_some_and(|source| !source.stale);
            (was_current && faults.has_path(depot, sent, covered_at)).then_some(covered_at - sent)
        };
        self.covered_at.iter().enumerate().filter_map(took).max()
    }
}
