//! What is left of a gap that cannot be filled, for the archive.
//!
//! A gap is filled from its end, so a hole there keeps out all that hubs hold of the rest. The hub that archives reads only its own copy
//! and its neighbours'. So the depot, which can ask every hub, passes those records on from memory.

use tiertrack_protocol::fetch::Hole;
use tiertrack_query::{Batch, Gap, Mark, Time};
use tiertrack_records::fetch::placed;

use super::fetch::{FetchId, Fetcher, Want};

/// A batch, after the mark and the log time that it follows.
pub(super) type Placed = (Mark, Time, Batch);

pub(super) struct Salvage {
    gap: Gap,
    /// It has only later log times than this.
    after: Time,
    fetch: Option<FetchId>,
    /// In log order.
    batches: Vec<Placed>,
}

/// What it has of the log times that come next.
pub(super) struct Part<'a> {
    pub to: Time,
    pub batches: &'a [Placed],
    /// Otherwise records of these times may be missing, and any batches are of just one.
    pub is_whole: bool,
}

impl Salvage {
    pub fn begin(fetcher: &mut Fetcher, gap: Gap, after: Time) -> Salvage {
        let mut salvage = Salvage { gap, after, fetch: None, batches: Vec::new() };
        salvage.fetch_back_from(fetcher, gap.end);
        salvage
    }

    fn fetch_back_from(&mut self, fetcher: &mut Fetcher, end: Mark) {
        let want = Want::Records { end, after: self.after, to: self.gap.to, own_times: None };
        self.fetch = Some(fetcher.start_within_reach(want));
    }

    pub fn serves(&self, gap: Gap, after: Time) -> bool {
        self.gap == gap && self.after <= after
    }

    /// An archive that goes back to mend a loss is past it already, so one that is being fetched is kept.
    pub fn ends_by(&self, archived_to: Time) -> bool {
        self.fetch.is_none() && self.gap.to <= archived_to
    }

    pub fn abandon(self, fetcher: &mut Fetcher) {
        self.fetch.into_iter().for_each(|fetch| fetcher.cancel(fetch));
    }

    /// Takes what has come. No copy leads back past a hole that has the start of a boot, so it then goes on from the end of the one before.
    pub fn is_fetching(&mut self, fetcher: &mut Fetcher, boot_ends: &[Mark]) -> bool {
        if let Some(fetched) = self.fetch.and_then(|fetch| fetcher.take(fetch)) {
            self.batches.splice(..0, fetched.stretches.into_iter().flat_map(placed));
            self.fetch = None;
            let is_in = |hole: &Hole, it: &Mark| {
                (hole.earlier.map_or(0, |it| it.mark.count) + 1..hole.end.count).contains(&it.count)
            };
            let passed_over = boot_ends.iter().filter(|end| fetched.holes.iter().any(|hole| is_in(hole, end)));
            if let Some(&end) = passed_over.max_by_key(|it| it.count) {
                self.batches.retain(|(parent, ..)| parent.count >= end.count);
                self.fetch_back_from(fetcher, end);
            }
        }
        self.fetch.is_some()
    }

    /// Records may share a log time, so one that borders on a hole is not whole.
    pub fn part(&self, after: Time, to: Time) -> Part<'_> {
        let (rest, to) =
            (&self.batches[self.batches.partition_point(|it| it.2.logged_at <= after)..], to.min(self.gap.to));
        let run = rest.chunk_by(|one, next| one.0.after(&one.2) == next.0).next().unwrap_or_default();
        let Some(((_, whole_after, first), (parent, _, last))) = run.first().zip(run.last()) else {
            return Part { to, batches: &[], is_whole: false };
        };
        let whole_to = if parent.after(last) == self.gap.end { self.gap.to } else { last.logged_at - 1 };
        let is_whole = (*whole_after..whole_to).contains(&after);
        let to = to.min(if is_whole { whole_to } else { (first.logged_at - 1).min(*whole_after).max(after + 1) });
        Part { to, batches: &run[..run.partition_point(|it| it.2.logged_at <= to)], is_whole }
    }
}
