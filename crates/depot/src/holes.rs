//! A miss is a fetch, and a fetch that nobody can answer is a **hole**.
//!
//! The disk is only a cache of the covered log. Whatever needs one of its gaps has it fetched, and recent gaps are fetched anyway while
//! hubs still have them. A hole is tried again whenever more copies come within reach.
//!
//! The hole is crude on purpose. Any reading that it may hold is pending, and if the values at the root's cursor need it, counting
//! starts afresh at a **break**. Nothing guesses what it held.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::ControlFlow;

use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{HOLE_AFTER, RELAY_RETRY, RELAY_TIMEOUT};
use tiertrack_protocol::{Cursor, Now};
use tiertrack_query::{Base, Batch, Facts, Gap, Log, Mark, Millis, Record, Time, Tip, is_gone};

use super::fetch::{FetchId, Want};
use super::offering::without_resolved;
use super::rebase::Switch;
use super::rebase::replayable;
use super::{Depot, IntakeError};

/// What hubs keep. With no archive, a depot that waited for a miss would by then be too late to become the last copy.
pub(super) const REFILLED: Millis = 7 * 86_400_000;
/// In case a copy has come back with no word of it. A try costs the link about 2 KB.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(300);
/// What the disk did not take is fetched again once it has room, but no sooner than this.
const WRITE_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// How long one old reading may hold up the live ones in its batch. It outlasts a fetch that finds nothing.
const LONGEST_REFUSAL: Duration = HOLE_AFTER.plus(Duration::from_secs(3));
/// Log that was fetched may have expired, and whoever needed it has yet to ask again. The slowest to do so is another depot, with a
/// moved sensor's readings. This outlasts two of its tries.
const FETCHED_IS_KEPT: Duration = RELAY_TIMEOUT.plus(RELAY_RETRY.1).times(2);

/// Each gap is named by the mark at its end.
#[derive(Default)]
pub(super) struct Holes {
    fetching: BTreeMap<Mark, FetchId>,
    /// Those that nobody has supplied, each with the time from which it may be tried again.
    unsupplied: BTreeMap<Mark, Mono>,
    /// Those of them that were supplied, and that the disk did not take. They are no reason for a break.
    unwritten: BTreeSet<Mark>,
    /// Those of them that a hub or the archive may have, since it gave errors.
    unsure: BTreeSet<Mark>,
    /// Those whose last fetch waits, or has waited, for every hub. A session ends that.
    insisted: BTreeSet<Mark>,
    filled_at: Option<Mono>,
    /// When intake was first refused for the fetches that are running.
    refusing_since: Option<Mono>,
    /// As in the last welcome.
    pub boot_ends: Vec<Mark>,
}

impl Holes {
    /// Whether trimming has to wait.
    pub fn keeps_what_was_fetched(&self, mono: Mono) -> bool {
        self.filled_at.is_some_and(|at| mono - at < FETCHED_IS_KEPT)
    }

    pub fn is_fetching(&self, end: Mark) -> bool {
        self.fetching.contains_key(&end)
    }

    /// Whether nobody has supplied the log that ends there, and nothing has come within reach since.
    pub fn has(&self, end: Mark) -> bool {
        self.unsupplied.get(&end).is_some_and(|&again_at| again_at != Mono::LONG_AGO)
    }

    /// The same, though it may be worth another try.
    pub fn has_had(&self, end: Mark) -> bool {
        self.unsupplied.contains_key(&end)
    }

    /// Whether every hub has said that it lacks the log that ends there, or has been excused.
    pub fn is_certain(&self, end: Mark) -> bool {
        self.has(end) && self.insisted.contains(&end)
    }

    pub fn add(&mut self, mono: Mono, end: Mark) {
        self.unsupplied.insert(end, mono + TRY_AGAIN_AFTER);
        self.unwritten.remove(&end);
    }

    pub fn is_unwritten(&self, end: Mark) -> bool {
        self.unwritten.contains(&end)
    }

    /// Whether only a failing disk or store has kept that log from coming.
    pub fn is_held_up(&self, end: Mark) -> bool {
        self.is_unwritten(end) || self.unsure.contains(&end)
    }

    /// Has each be sought afresh when it is next needed.
    pub fn try_again(&mut self) {
        self.unsupplied.values_mut().for_each(|at| *at = Mono::LONG_AGO);
    }
}

impl<L: Log> Depot<L> {
    /// Has a gap fetched, unless it is a hole. Returns whether there is reason to wait.
    pub(super) fn fetch_gap(&mut self, gap: Gap) -> bool {
        let want = Want::Gap { end: gap.end, time: gap.to };
        if !self.holes.has(gap.end) && !self.holes.fetching.contains_key(&gap.end) {
            self.holes.insisted.remove(&gap.end);
            self.holes.fetching.insert(gap.end, self.fetcher.start(want));
        }
        self.holes.fetching.contains_key(&gap.end)
    }

    /// The same for a gap that has counted and is about to be given up for good. It is no hole while any hub may hold it.
    pub(super) fn fetch_vital_gap(&mut self, gap: Gap) -> bool {
        if !self.holes.is_certain(gap.end) && !self.holes.is_unwritten(gap.end) {
            self.holes.unsupplied.entry(gap.end).and_modify(|again_at| *again_at = Mono::LONG_AGO);
        }
        self.fetch_gap(gap);
        self.holes.fetching.get(&gap.end).copied().inspect(|&fetch| self.insist_on(gap.end, fetch)).is_some()
    }

    pub(super) fn insist_on(&mut self, end: Mark, fetch: FetchId) {
        self.holes.insisted.insert(end);
        self.fetcher.insist(fetch);
    }

    /// Has the gaps with `from <= logged_at <= to` fetched for a reader, unless they have expired. Returns whether there is reason to wait.
    pub fn fetch_log(&mut self, now: Now, from: Time, to: Time) -> bool {
        self.fetch_even_if_expired(from.max(self.clock.at(now).saturating_sub(self.retention)), to)
    }

    /// As [`Depot::fetch_gap`], if hubs may still have it and there is room for it.
    pub(super) fn fetch_from_hubs(&mut self, now: Now, gap: Gap) -> bool {
        gap.to >= self.clock.at(now).saturating_sub(REFILLED) && !self.log.is_short_of_room() && self.fetch_gap(gap)
    }

    pub(crate) fn fetch_even_if_expired(&mut self, from: Time, to: Time) -> bool {
        let is_wanted = |gap: &Gap| gap.after < to && from <= gap.to && !self.holes.has(gap.end);
        let gap = self.log.gaps().into_iter().rfind(is_wanted).filter(|_| !self.log.is_short_of_room());
        self.is_rebasing() || (gap.is_some_and(|gap| self.fetch_gap(gap)) && !self.parents.open().is_empty())
    }

    /// For a reading that cannot be judged without this gap. It is to be kept as pending, unless its batch can come again shortly.
    pub(super) fn lacks(&mut self, now: Now, gap: Gap) -> Result<(), IntakeError> {
        let may_come = self.fetch_gap(gap) && !self.holes.has_had(gap.end) && !self.parents.open().is_empty();
        match may_come && now.mono < *self.holes.refusing_since.get_or_insert(now.mono) + LONGEST_REFUSAL {
            true => Err(IntakeError::Fetching),
            false => Ok(()),
        }
    }

    /// Fills the gaps that have come, and asks for those that are due.
    pub(super) fn tend_gaps(&mut self, now: Now) {
        if self.session.is_some() {
            self.holes.insisted.clear();
        }
        // A welcome that waited for every new try might never be answered.
        if self.held_welcome.is_none() {
            let has_news = self.fetcher.take_news();
            let due = self.holes.unsupplied.values_mut().filter(|at| has_news || **at <= now.mono);
            due.for_each(|at| *at = Mono::LONG_AGO);
        }
        let Holes { unwritten, unsupplied, .. } = &mut self.holes;
        for end in unwritten.iter().filter(|_| !self.log.is_short_of_room()) {
            let again_at = unsupplied.get_mut(end).filter(|at| **at <= now.mono + TRY_AGAIN_AFTER - WRITE_AGAIN_AFTER);
            again_at.into_iter().for_each(|at| *at = Mono::LONG_AGO);
        }
        for (end, fetch) in self.holes.fetching.clone() {
            let is_unsure = self.fetcher.is_unsure(fetch);
            let Some(fetched) = self.fetcher.take(fetch) else { continue };
            self.holes.fetching.remove(&end);
            _ = if is_unsure { self.holes.unsure.insert(end) } else { self.holes.unsure.remove(&end) };
            let gaps = self.log.gaps().len();
            match replayable(&self.log, fetched, self.convert_totals)
                .and_then(|it| it.map_or(Ok(false), |it| self.fill(&it.0, it.1)))
            {
                Ok(true) => {
                    self.holes.filled_at = Some(now.mono);
                    // A hub passes over what a depot lacks, and looks again only in a new session.
                    if self.log.gaps().len() < gaps {
                        self.end_session(now.mono);
                    }
                    continue;
                }
                Ok(false) => tracing::warn!(?end, "nobody in reach has a part of the log"),
                Err(error) => {
                    self.note_if_full(&error);
                    self.note_failure(&error, "cannot put back a part of the log");
                    self.holes.add(now.mono, end);
                    self.holes.unwritten.insert(end);
                    continue;
                }
            }
            self.holes.add(now.mono, end);
        }
        let gaps = self.log.gaps();
        let is_gap = |end: &Mark| gaps.iter().any(|gap| gap.end == *end);
        self.holes.fetching.extract_if(.., |end, _| !is_gap(end)).for_each(|(_, fetch)| self.fetcher.cancel(fetch));
        if self.session.as_ref().is_some_and(|session| session.is_current()) {
            self.holes.unsupplied.retain(|end, _| is_gap(end));
            self.holes.unwritten.retain(is_gap);
            self.holes.unsure.retain(is_gap);
            let next = gaps.iter().rfind(|gap| self.is_worth_refilling(now, gap) && !self.holes.has(gap.end));
            if let Some(&gap) = next.filter(|_| self.holes.fetching.is_empty() && !self.log.is_short_of_room()) {
                self.fetch_gap(gap);
            }
        }
        self.holes.refusing_since.take_if(|_| self.holes.fetching.is_empty());
    }

    /// The hole before a break was never trimmed, and may never have been copied or archived. So the retention says nothing of it.
    fn is_worth_refilling(&self, now: Now, gap: &Gap) -> bool {
        let age = if self.is_before_break(gap) { REFILLED } else { REFILLED.min(self.retention) };
        gap.to >= self.clock.at(now).saturating_sub(age)
    }

    fn is_before_break(&self, gap: &Gap) -> bool {
        self.log.tip().facts.broke.is_some_and(|it| it.logged_at == gap.to + 1)
    }

    /// The end of such a hole, while it is still shown and sought. To trim past that would make it pass for trimmed.
    pub(super) fn hole_to_keep_apart(&self, now: Now) -> Option<Time> {
        let mut gaps = self.log.gaps().into_iter();
        gaps.find(|gap| self.is_before_break(gap) && self.is_worth_refilling(now, gap)).map(|gap| gap.to)
    }

    fn fill(&mut self, base: &Base, mut batches: Vec<Batch>) -> io::Result<bool> {
        if !self.log.fill(base, &batches)? {
            return Ok(false);
        }
        // A break has forgotten what was pending in its hole.
        let broke_at = self.log.tip().facts.broke.map_or(-1, |it| it.logged_at);
        batches.retain(|batch| batch.logged_at < broke_at);
        self.strays.add(still_pending(batches));
        Ok(true)
    }

    /// The log times for the alarm, which the last cursor gave as `shown`. A hole is forgotten with age, unless readings or a debt wait for it.
    pub(super) fn hole_to_show(&self, now: Now, shown: Option<(Time, Time)>, covered_to: Time) -> Option<(Time, Time)> {
        let owed_after = self.session.as_ref().and_then(|it| it.cursor.debt.range()).map_or(Time::MAX, |it| it.0);
        let matters = |gap: &Gap| {
            self.log.tip().facts.pending.count() > 0 || gap.to > owed_after || self.is_worth_refilling(now, gap)
        };
        // After a restart it takes a fetch to know it again.
        let is_hole = |gap: &Gap| {
            (self.holes.has_had(gap.end) || shown.is_some_and(|it| it.1 == gap.to)) && !self.holes.is_unwritten(gap.end)
        };
        let holes = self.log.gaps().into_iter().filter(|gap| gap.to <= covered_to && matters(gap) && is_hole(gap));
        holes.map(|gap| (gap.after + 1, gap.to)).reduce(|first, last| (first.0, last.1))
    }

    /// The switch to a line that has this cursor's mark, and then a break.
    pub(super) fn switch_to_break(&self, now: Now, cursor: Cursor) -> io::Result<Switch> {
        let Cursor { time, newest, .. } = cursor;
        let base = (cursor.mark().count > 0).then(|| Base::of_hole(cursor.mark(), time, newest));
        let shared = base.as_ref().map_or(Ok(-1), |base| self.shared_with(&base.tip).map(|it| *it.start()))?.min(time);
        // What the log lacks of that mark needs a log time to be in, even if a stolen key has made it up.
        let lacks_some =
            shared == time && tip_unless_gone(&self.log, time)?.is_none_or(|tip| tip.mark != cursor.mark());
        let shared = shared - i64::from(lacks_some && !self.log.gaps().iter().any(|gap| gap.holds(time)));
        let first_lost = base.as_ref().map_or(Ok(None), |hole| self.first_lost_before_break(now, shared, hole))?;
        let mut records =
            [vec![Record::Break { newest }], self.losses_and_resets(now, time, first_lost, false)?].concat();
        records.extend((cursor.released > 0).then_some(Record::Release(cursor.released)));
        let earlier_fleets = self.fleets_before_break(cursor, shared);
        records.push(Record::Inherited(Facts { earlier_fleets, ..self.facts_at_break(cursor) }.into()));
        // A break forgets what was pending. That in the part which is left behind is offered anyway.
        let mut batches = Vec::new();
        for (from, to) in tip_unless_gone(&self.log, shared)?.map(|tip| tip.facts.pending.to_read()).unwrap_or_default()
        {
            self.log.batches(from - 1, to, &mut |_, batch| {
                batches.extend((!batch.others.is_empty()).then(|| batch.part(batch.readings.len(), batch.len())));
                ControlFlow::Continue(())
            })?;
        }
        let pending = Vec::from_iter(still_pending(batches).into_iter().flat_map(|batch| batch.others));
        // The rest are in the hole, and had no log time of their own to be missed at.
        let held = pending.iter().filter(|it| matches!(it, Record::Pending { .. })).count();
        records.extend((held < cursor.pending as usize).then_some(Record::Lost { from: time + 1, to: time + 1 }));
        records.extend(pending);
        Ok(Switch { shared, base, fetched: Vec::new(), sealed: time, records })
    }
}

/// `None` only in a gap. A disk that fails to read says nothing of what the log holds.
pub(super) fn tip_unless_gone(log: &dyn Log, time: Time) -> io::Result<Option<Tip>> {
    match log.tip_at(time) {
        Err(error) if is_gone(&error) => Ok(None),
        tip => tip.map(Some),
    }
}

pub(super) fn still_pending(batches: Vec<Batch>) -> Vec<Batch> {
    let mut batches = without_resolved(batches);
    let is_pending = |record: &Record| matches!(record, Record::Pending { .. });
    let times =
        BTreeSet::from_iter(batches.iter().filter(|it| it.others.iter().any(is_pending)).map(|it| it.logged_at));
    batches.retain_mut(|batch| {
        batch.readings.clear();
        let has_any = times.contains(&batch.logged_at);
        batch.others.retain(|record| is_pending(record) || has_any && matches!(record, Record::Stamp(_)));
        !batch.is_empty()
    });
    batches
}
