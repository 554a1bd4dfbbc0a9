//! The log that carries on from a cursor: its **sequel**.
//!
//! After a restore, hubs and the archive hold what had counted since the backup. As strays, those readings would get new log times, and so the labels of
//! the present fleet. So if that is not the cursor's, a depot that has to fetch its log anyway takes the sequel too.
//!
//! Only marks say what carries on from the cursor. Whatever is not taken here comes back as a stray, so no total rests on this.

use tiertrack_protocol::Now;
use tiertrack_query::{Base, Batch, Log, Mark, Record, Stretch, Time};
use tiertrack_records::fetch::End;

use super::Depot;
use super::fetch::{FetchId, Want};

/// Each takes a fetch while the depot is stale, and any hub can invent them.
const MOST_ENDS_TRIED: usize = 4;

/// A search for one.
pub(super) struct Search {
    /// The log as it is at the cursor.
    from: Base,
    /// Those that are still to be tried, newest last. `None` until hubs have named them.
    ends: Option<Vec<End>>,
}

impl Search {
    pub fn new(from: Base) -> Search {
        Search { from, ends: None }
    }
}

impl<L: Log> Depot<L> {
    /// Takes the next step, where `fetch` is the one that is running and `time` is the cursor's. Returns `None` until the search is over.
    pub(super) fn find_sequel(
        &mut self,
        now: Now,
        search: &mut Search,
        fetch: &mut FetchId,
        time: Time,
    ) -> Option<Vec<Batch>> {
        let mark = search.from.tip.mark;
        if search.ends.is_none() {
            let ends = self.fetcher.take_ends(now.mono, &self.parents.open())?;
            let mut ends = Vec::from_iter(ends.into_iter().filter(|it| it.mark.count > mark.count && it.time > time));
            search.ends = Some(ends.split_off(ends.len().saturating_sub(MOST_ENDS_TRIED)));
        } else {
            let mut batches = following(mark, self.fetcher.take(*fetch)?.stretches);
            batches.truncate(self.usable(now, search.from.clone(), time, &batches));
            if !batches.is_empty() {
                return Some(batches);
            }
        }
        let Some(end) = search.ends.as_mut().and_then(Vec::pop) else { return Some(Vec::new()) };
        let want = Want::Records { end: end.mark, after: time, to: end.time, own_times: None };
        *fetch = self.fetcher.start_within_reach(want);
        None
    }

    /// How many of these batches can be reported to the present roots as they are. That is always whole log times.
    fn usable(&self, now: Now, mut at: Base, after: Time, batches: &[Batch]) -> usize {
        let Some(config) = self.config() else { return 0 };
        let is_usable = |batches: &&[Batch]| {
            // Another disk's clock must not carry this log into the future, and restored roots know of no later break.
            (after + 1..self.clock.at(now)).contains(&batches[0].logged_at)
                && !batches.iter().flat_map(|batch| &batch.others).any(|it| matches!(it, Record::Break { .. }))
                && at.advance(batches).is_ok()
                && at.tip.facts.last_heard().is_none_or(|heard| config.layout.accounts_for(heard.lineage))
        };
        batches.chunk_by(|one, next| one.logged_at == next.logged_at).take_while(is_usable).map(<[Batch]>::len).sum()
    }
}

/// The batches that follow `mark` with nothing missing.
fn following(mut mark: Mark, stretches: Vec<Stretch>) -> Vec<Batch> {
    let joined = stretches.into_iter().take_while(|it| std::mem::replace(&mut mark, it.end()) == it.parent);
    joined.flat_map(|stretch| stretch.batches).collect()
}
