//! The keys of requests, as records of the log. So they are copied, fetched and offered wherever their readings are.
//!
//! A copy can end anywhere in a batch, and a batch's readings come first. So a key has a batch of its own, just before them.

use std::collections::BTreeSet;
use std::io;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use tiertrack_protocol::Now;
use tiertrack_query::{Batch, Found, Gap, KeyedRequest, Log, Mark, Millis, Reading, Record, Time};

use crate::intake::Item;
use crate::{Depot, IntakeError, Origin, Receipt};

/// A disk fetches so much of the log that it takes over, for its keys. Time for which the depot had no disk is not counted.
const KEPT_FOR: Millis = 86_400_000;
/// For so long after a lost disk, a new key waits while hubs are asked for what that disk sent them last.
const STRAYS_MATTER_FOR: Millis = 3_600_000;
/// A rebuilt depot has a session within so long, unless it is held or waits for an absent hub.
const SESSION_WITHIN: Millis = 60_000;
/// Some tens of milliseconds of work.
const RECORDS_AT_ONCE: usize = 200_000;
/// Older log is searched backward by so much, and by twice as much after each stretch that is empty.
const OLDER_AT_ONCE: Millis = 600_000;
const KEYS_IN_A_BATCH: usize = 256;

/// How much of a log has been searched for keys.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Searched {
    /// The log's last record, and its log time.
    end: Option<(Mark, Time)>,
    /// What is left before that, each as `after < logged_at <= to`.
    left: Vec<(Time, Time)>,
    /// The same, from before the day that the search began with. It is searched from the newest back, while there is room for its keys.
    #[serde(default)]
    older: Vec<(Time, Time)>,
}

impl Searched {
    /// Takes out the newest part of the older log that is in no gap.
    fn take_older(&mut self, gaps: &[Gap]) -> Option<(Time, Time)> {
        let mut rest = Searched { left: std::mem::take(&mut self.older), ..Searched::default() };
        let mut readable = Vec::from_iter(std::iter::from_fn(|| rest.take_readable(gaps)));
        readable.sort_unstable();
        let newest = readable.pop();
        self.older = [rest.left, readable].concat();
        newest
    }

    /// Takes out the first part of what is left that is in no gap.
    fn take_readable(&mut self, gaps: &[Gap]) -> Option<(Time, Time)> {
        let past_gaps = |after: Time| gaps.iter().fold(after, |at, gap| if gap.holds(at + 1) { gap.to } else { at });
        let (after, to) = self.left.remove(self.left.iter().position(|it| past_gaps(it.0) < it.1)?);
        let start = past_gaps(after);
        let end = gaps.iter().map(|gap| gap.after).find(|&at| at > start).map_or(to, |at| at.min(to));
        self.left.extend([(after, start), (end, to)].into_iter().filter(|it| it.0 < it.1));
        Some((start, end))
    }
}

/// Keys that are on offer. They wait for a reading that is new to the log, so to offer them twice logs nothing.
#[derive(Default)]
pub(super) struct Unlogged(BTreeSet<KeyedRequest>);

impl Unlogged {
    pub fn take_from(&mut self, batch: &Batch) {
        self.0.extend(requests_in(batch).cloned());
    }
}

fn requests_in(batch: &Batch) -> impl Iterator<Item = &KeyedRequest> {
    batch.others.iter().filter_map(|record| if let Record::Request(it) = record { Some(&**it) } else { None })
}

fn as_records<'a>(requests: impl IntoIterator<Item = &'a KeyedRequest>) -> Vec<Record> {
    requests.into_iter().map(|it| Record::Request(it.clone().into())).collect()
}

impl<L: Log> Depot<L> {
    /// As [`Depot::ingest_what_fits`], for a request with these records. They are logged unless all of it is rejected, or it `is_repeat`
    /// and adds nothing.
    pub fn ingest_request<'a>(
        &mut self,
        now: Now,
        (parts, is_repeat): (&[KeyedRequest], bool),
        batch: impl IntoIterator<Item = Item<'a>>,
        may_leave_rest: bool,
    ) -> Result<Receipt, IntakeError> {
        self.follow_cuts(now);
        self.check_ready()?;
        let (draft, receipt) = self.judge_batch(now, Origin::Gateway, (&Vec::from_iter(batch), &[]), may_leave_rest)?;
        if !draft.is_empty() || !is_repeat && receipt.duplicate + receipt.pending > 0 {
            self.log_records(now, as_records(parts))?;
        }
        self.log_draft(now, None, draft, receipt)
    }

    /// Logs keys whose readings are in the log already, or follow.
    pub fn log_requests(&mut self, now: Now, requests: &[KeyedRequest]) -> Result<(), IntakeError> {
        for some in requests.chunks(KEYS_IN_A_BATCH) {
            self.follow_cuts(now);
            self.check_ready()?;
            self.log_records(now, as_records(some))?;
        }
        Ok(())
    }

    /// Call before these readings are offered at this log time.
    pub(super) fn log_requests_again(
        &mut self,
        logged_at: Time,
        keys: &mut Unlogged,
        readings: &[Reading],
    ) -> io::Result<()> {
        if keys.0.is_empty() || self.has_all(readings)? {
            return Ok(());
        }
        for some in as_records(&keys.0).chunks(KEYS_IN_A_BATCH) {
            self.log.append_batch(Batch { logged_at, boot: self.boot, readings: Vec::new(), others: some.to_vec() })?;
        }
        keys.0.clear();
        Ok(())
    }

    fn has_all(&mut self, readings: &[Reading]) -> io::Result<bool> {
        self.follow_pending()?;
        for reading in readings {
            let name = self.name_of(reading.sensor);
            let found = self.log.find(self.numbering.all_of_name(name), reading.time)?;
            if !matches!(found, Found::There(_)) && self.pending_value(name, reading.time).is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns the next keys, some perhaps again, and whether the search is over for now.
    pub fn search_requests(&self, now: Now, searched: &mut Searched) -> io::Result<(Vec<KeyedRequest>, bool)> {
        let (mut next, tip) = (searched.clone(), self.log.tip());
        let end = (tip.mark, tip.last_logged_at().unwrap_or(-1));
        match next.end.replace(end) {
            Some(known) if known == end => {}
            Some((mark, time)) if mark.count > 0 && self.log.last_mark_of(&[mark.boot])? >= Some(mark) => {
                next.left.push((time - 1, end.1));
            }
            known => {
                let time = known.filter(|it| it.0.count > 0).map_or(Time::MAX, |it| it.1);
                let after = self.keys_matter_after(time.min(end.1).min(self.clock.at(now)));
                next.left.push((after, end.1));
                next.older = vec![(-1, after)];
            }
        }
        let (mut found, mut records, gaps) = (Vec::new(), 0, self.log.gaps());
        while records < RECORDS_AT_ONCE
            && let Some((mut after, to)) = next.take_readable(&gaps)
        {
            self.log.batches(after, to, &mut |_, batch| {
                if records >= RECORDS_AT_ONCE && batch.logged_at > after {
                    next.left.insert(0, (after, to));
                    return ControlFlow::Break(());
                }
                (after, records) = (batch.logged_at, records + batch.len());
                found.extend(requests_in(batch).cloned());
                ControlFlow::Continue(())
            })?;
        }
        *searched = next;
        Ok((found, records < RECORDS_AT_ONCE))
    }

    pub fn has_older_requests(&self, searched: &Searched) -> bool {
        searched.clone().take_older(&self.log.gaps()).is_some()
    }

    /// Returns the next keys from before those that [`Depot::search_requests`] began with.
    pub fn search_older_requests(&self, searched: &mut Searched) -> io::Result<Vec<KeyedRequest>> {
        let (mut next, mut found, gaps) = (searched.clone(), Vec::new(), self.log.gaps());
        let (mut records, mut step) = (0, OLDER_AT_ONCE);
        while records < RECORDS_AT_ONCE
            && let Some((start, to)) = next.take_older(&gaps)
        {
            let (after, before) = (start.max(to.saturating_sub(step)), records);
            next.older.extend((start < after).then_some((start, after)));
            self.log.batches(after, to, &mut |_, batch| {
                records += batch.len();
                found.extend(requests_in(batch).cloned());
                ControlFlow::Continue(())
            })?;
            step = if records == before { step.saturating_mul(2) } else { OLDER_AT_ONCE };
        }
        *searched = next;
        Ok(found)
    }

    /// Whether a hub in reach may hold keys that the log lacks. They are then being fetched.
    pub fn awaits_requests(&mut self, now: Now) -> bool {
        let (clock, links) = (self.clock.at(now), self.parents.open());
        let is_new_disk = self.log.tip().facts.resets.last().is_some_and(|it| clock < it.1 + STRAYS_MATTER_FOR);
        self.fetch_log(now, self.keys_matter_after(clock), Time::MAX)
            || is_new_disk
                && !links.is_empty()
                && (self.fetcher.seeks_strays(now.mono, &links) || !self.strays.is_empty())
                && (self.session.is_some() || !self.has_stalled(now))
    }

    /// Whether it is long since the last lost disk was noticed. A depot that has no session by then looks for no strays, and must log on.
    fn has_stalled(&self, now: Now) -> bool {
        self.log.tip().facts.resets.last().is_some_and(|it| self.clock.at(now) > it.1 + SESSION_WITHIN)
    }

    fn keys_matter_after(&self, time: Time) -> Time {
        let resets = self.log.tip().facts.resets.iter().rev();
        let after = resets.fold(time - KEPT_FOR, |after, &(at, noticed_at)| match noticed_at > after {
            true => after - (noticed_at - at).max(0),
            false => after,
        });
        after.max(-1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_in_a_gap_is_left_until_that_is_filled() {
        let gap = |after, to| Gap { after, to, newest: 0, end: Mark::default() };
        let mut searched = Searched { left: vec![(10, 100)], ..Searched::default() };
        let mut read = |gaps: &[Gap]| Vec::from_iter(std::iter::from_fn(|| searched.take_readable(gaps)));
        assert_eq!(read(&[gap(-1, 20), gap(40, 50), gap(50, 60)]), [(20, 40), (60, 100)]);
        assert_eq!(read(&[gap(-1, 15), gap(40, 50)]), [(15, 20), (50, 60)]);
        assert_eq!(read(&[]), [(10, 15), (40, 50)]);
        assert_eq!(searched.left, []);
    }
}
