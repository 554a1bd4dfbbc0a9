//! One fetch: how far back it has got, and what it must ask next.
//!
//! Totals under a revoked key are **doubted**: they may be a lost machine's or a thief's. A rebuild goes on past them until every open
//! window is in the records themselves, or a break is. It falls back on them only if those records cannot be had, since the other way is a break.

use std::sync::Arc;

use crate::authorship::{Authorship, signer_of};
use crate::cursor::END_OF_TIME;
use crate::timing::RECENT_TOTALS;
use tiertrack_query::{Log, Millis, Record, Stretch, Time};
use tiertrack_records::fetch::{Answer, Ask, End, Filter, Totals, TotalsId, TotalsPart, Traced};

use super::overlap::{drop_shared, marks_in_log, time_in_log};
use super::{Fetched, Hole, MOST_BETWEEN_TOTALS, Want};

/// With no recent totals, it looks again after each so many records: an hour of 40 sensors.
const SEEK_EVERY: usize = 150_000;
/// A fetch is held in memory, at about 25 bytes a record. What is beyond this many is a hole. It reaches totals well before
/// that, even if the last two were lost on their way.
const MOST_RECORDS: usize = 4 * MOST_BETWEEN_TOTALS as usize;
/// Totals that turn out to be of another log. Only a restore of the roots or a stolen key makes any.
const MOST_FALSE_TOTALS: u8 = 8;
/// The longest window, on the day when clocks go back, and an hour to spare.
const DOUBTED_FOR: Millis = 26 * 3_600_000;

pub struct Walk {
    filter: Filter,
    /// What is still to be fetched ends here.
    at: End,
    /// The nearest that anyone has said it holds before that.
    earlier: Option<End>,
    /// Its lists are newest first.
    fetched: Fetched,
    records: usize,
    goal: Goal,
    revoked: Arc<[u64]>,
    doubted: Option<Doubted>,
    /// What it has fetched has a break, and so can be replayed from there with no totals.
    has_break: bool,
}

/// The newest doubted totals, and how far the fetch had got when it reached them.
struct Doubted {
    totals: Totals,
    at: End,
    stretches: usize,
    records: usize,
}

enum Goal {
    /// All that the filter admits.
    Range,
    OnePiece,
    /// A place in this disk's log.
    OwnLog,
    /// A place that a log can go on from.
    Base(Base),
    Reached,
}

struct Base {
    /// This disk may already have the mark that the fetch starts from.
    may_have_end: bool,
    /// It starts from the end of a gap, whose mark this disk has without the records before it.
    is_gap: bool,
    /// No later totals are of use.
    by: Time,
    is_seeking: bool,
    /// The best so far, and what has come of them.
    totals: Option<TotalsPart>,
    false_totals: u8,
}

impl Base {
    fn has_recent_totals(&self) -> bool {
        self.totals.as_ref().is_some_and(|totals| totals.id.time >= self.by - RECENT_TOTALS)
    }

    fn reject_totals(&mut self) {
        self.by = self.totals.take().map_or(self.by, |totals| totals.id.time - 1);
        self.false_totals = self.false_totals.saturating_add(1);
        self.is_seeking = self.false_totals < MOST_FALSE_TOTALS;
    }
}

impl Walk {
    pub fn new(want: Want) -> Walk {
        let base = |may_have_end: bool, by| {
            Goal::Base(Base {
                may_have_end,
                is_gap: !may_have_end,
                by,
                is_seeking: true,
                totals: None,
                false_totals: 0,
            })
        };
        let mut walk = match want {
            Want::Rebuild { end, time } => Walk::from(End { mark: end, time }, base(true, time)),
            Want::Gap { end, time } => Walk::from(End { mark: end, time }, base(false, time - 1)),
            Want::Sequel { end, time, after } => {
                Walk { filter: Filter::between(after, time), ..Walk::from(End { mark: end, time }, Goal::OwnLog) }
            }
            Want::Records { end, after, to, own_times } => {
                let filter = Filter { after, to: to.min(END_OF_TIME - 1), own_times };
                Walk { filter, ..Walk::from(End { mark: end, time: END_OF_TIME - 1 }, Goal::Range) }
            }
        };
        walk.review();
        walk
    }

    /// For the last piece of the log that ends there.
    pub fn one_piece(end: End) -> Walk {
        Walk::from(end, Goal::OnePiece)
    }

    fn from(at: End, goal: Goal) -> Walk {
        Walk {
            filter: Filter::between(-1, at.time),
            at,
            earlier: None,
            fetched: Fetched::default(),
            records: 0,
            goal,
            revoked: Arc::default(),
            doubted: None,
            has_break: false,
        }
    }

    /// Has it doubt the totals that the keys with these serials have signed.
    pub fn doubting(self, revoked: Arc<[u64]>) -> Walk {
        Walk { revoked, ..self }
    }

    /// Those that it has passed over. With any, to do without what it is asking for makes no hole.
    pub fn doubted(&self) -> Option<&Totals> {
        self.doubted.as_ref().map(|it| &it.totals)
    }

    /// Whoever has a log of its own calls this before the first ask. It may need none.
    pub fn begin(&mut self, log: &dyn Log) {
        if let Goal::Base(base) = &mut self.goal
            && std::mem::take(&mut base.may_have_end)
        {
            self.fetched.shared = time_in_log(log, self.at);
        }
        self.review();
    }

    /// `None` once it has finished.
    pub fn ask(&self) -> Option<Ask> {
        let (end, filter) = (self.at, self.filter);
        Some(match &self.goal {
            Goal::Reached => return None,
            Goal::Base(base) if base.is_seeking => {
                let first = self.fetched.stretches.last().and_then(|stretch| stretch.batches.first());
                Ask::NewestTotals { by: first.map_or(base.by, |first| base.by.min(first.logged_at - 1)) }
            }
            Goal::Base(Base { totals: Some(totals), .. }) => match totals.id {
                id if id.mark == end.mark => Ask::Totals { id, offset: totals.end() },
                id => Ask::Records { end, filter: Filter { after: id.time, ..filter } },
            },
            _ => Ask::Records { end, filter },
        })
    }

    /// The end of what it has yet to fetch, or did not need to.
    pub fn reached(&self) -> End {
        self.at
    }

    /// Call when another hub can be asked.
    pub fn seek_totals_again(&mut self) {
        if let Goal::Base(base) = &mut self.goal {
            base.is_seeking |= !base.has_recent_totals();
        }
    }

    /// Whether an answer may be taken. If it would complete totals that the depot did not save, it looks for others.
    pub fn believes(&mut self, answer: &Answer, authorship: &Authorship) -> bool {
        if let (Answer::Totals(part), Goal::Base(base)) = (answer, &mut self.goal)
            && let Some(mut whole) = base.totals.as_ref().filter(|_| part.is_last() && !base.is_seeking).cloned()
            && whole.append(part)
            && whole.into_totals().is_some_and(|totals| !authorship.has_saved(&totals))
        {
            base.reject_totals();
            return false;
        }
        // The ask may have changed since the one that this answers, but its filter's own times never do.
        authorship.allows(Ask::Records { end: self.at, filter: self.filter }, answer)
    }

    /// Takes an answer to [`Walk::ask`] that has been checked against it. Returns whether that is progress.
    pub fn take(&mut self, answer: Answer, log: Option<&dyn Log>) -> bool {
        let is_progress = match (answer, &mut self.goal) {
            (Answer::Records(traced), _) => {
                self.take_records(traced, log);
                true
            }
            (Answer::Totals(part), Goal::Base(base)) if base.is_seeking => {
                if base.totals.as_ref().is_none_or(|best| best.id.time < part.id.time) {
                    base.totals = Some(part);
                }
                base.is_seeking = !base.has_recent_totals();
                false
            }
            (Answer::Totals(part), Goal::Base(Base { totals: Some(totals), .. })) => totals.append(&part),
            (Answer::Lacking { earlier, .. }, _) => {
                self.earlier = self.earlier.into_iter().chain(earlier).max_by_key(|end| end.mark.count);
                false
            }
            _ => false,
        };
        self.review();
        is_progress
    }

    fn take_records(&mut self, Traced { back_to, mut stretches }: Traced, log: Option<&dyn Log>) {
        if let (Goal::Base(_) | Goal::OwnLog, Some(log)) = (&self.goal, log) {
            let is_gap = matches!(&self.goal, Goal::Base(base) if base.is_gap);
            let to = stretches.last().map_or(back_to, End::of).time;
            let mut marks = marks_in_log(log, back_to.time, to);
            marks.retain(|&time, _| !is_gap || time < self.filter.to);
            self.fetched.shared = drop_shared(&mut stretches, back_to, &marks);
        }
        let mut batches = stretches.iter().flat_map(|stretch| &stretch.batches);
        self.has_break |= batches.any(|batch| matches!(batch.others.first(), Some(Record::Break { .. })));
        let before = self.records;
        self.records += stretches.iter().map(Stretch::len).sum::<usize>();
        self.fetched.stretches.extend(stretches.into_iter().rev());
        (self.at, self.earlier) = (back_to, None);
        if matches!(self.goal, Goal::OnePiece) {
            self.goal = Goal::Reached;
        } else if self.records / SEEK_EVERY > before / SEEK_EVERY {
            self.seek_totals_again();
        }
    }

    /// Nobody in reach has what it is asking for.
    pub fn do_without(&mut self) {
        match (self.ask(), &mut self.goal) {
            (Some(Ask::NewestTotals { .. }), Goal::Base(base)) => base.is_seeking = false,
            (Some(Ask::Totals { .. }), Goal::Base(base)) => base.reject_totals(),
            (Some(_), Goal::Range) => self.pass_hole(),
            (Some(_), _) => self.stop_short(),
            (None, _) => {}
        }
        self.review();
    }

    fn stop_short(&mut self) {
        match self.doubted.take() {
            Some(Doubted { totals, at, stretches, .. }) => {
                self.fetched.stretches.truncate(stretches);
                (self.fetched.totals, self.at) = (Some(totals), at);
            }
            None => self.pass_hole(),
        }
        self.goal = Goal::Reached;
    }

    fn pass_hole(&mut self) {
        let earlier = self.earlier.take();
        let end = std::mem::replace(&mut self.at, earlier.unwrap_or(End::START));
        // Records may share a log time, so the hole may begin at that of the last one held.
        let (after, to) = ((self.at.time - 1).max(self.filter.after), end.time.min(self.filter.to));
        self.fetched.holes.extend((after < to).then_some(Hole { end: end.mark, after, to, earlier }));
    }

    fn review(&mut self) {
        if let Goal::Base(base) = &mut self.goal
            && let Some(totals) = &base.totals
        {
            let TotalsId { time, mark, .. } = totals.id;
            let is_complete = mark == self.at.mark && totals.is_last();
            self.fetched.totals = is_complete.then(|| totals.clone().into_totals()).flatten();
            if is_complete || (mark != self.at.mark && !self.at.is_after(time)) {
                base.reject_totals();
            }
            let trusted_by = self.filter.to - DOUBTED_FOR;
            let is_revoked = |totals: &mut Totals| signer_of(totals).is_some_and(|it| self.revoked.contains(&it));
            if let Some(totals) = self.fetched.totals.take_if(|totals| time > trusted_by && is_revoked(totals)) {
                let (at, stretches, records) = (self.at, self.fetched.stretches.len(), self.records);
                self.doubted.get_or_insert(Doubted { totals, at, stretches, records });
                base.by = trusted_by.max(-1);
            }
        }
        let most = self.doubted.as_ref().map_or(MOST_RECORDS, |it| it.records + MOST_BETWEEN_TOTALS as usize);
        if self.fetched.shared.is_some() || self.fetched.totals.is_some() || !self.at.is_after(self.filter.after) {
            self.goal = Goal::Reached;
        } else if self.doubted.take_if(|_| self.has_break).is_some()
            || (self.records >= most.min(MOST_RECORDS) && !matches!(self.goal, Goal::Reached))
        {
            self.stop_short();
        }
    }

    /// Those that have come since the last call, in log order, so that a long fetch need not be held whole.
    pub fn take_stretches(&mut self) -> Vec<Stretch> {
        self.records = 0;
        self.fetched.stretches.drain(..).rev().collect()
    }

    pub fn into_fetched(self) -> Fetched {
        let (mut fetched, mut end) = (self.fetched, None);
        fetched.holes.reverse();
        fetched.totals.take_if(|_| fetched.shared.is_some());
        for stretch in std::mem::take(&mut fetched.stretches).into_iter().rev() {
            let follows = end.replace(stretch.end()) == Some(stretch.parent) && stretch.parent.boot == stretch.boot();
            match fetched.stretches.last_mut().filter(|_| follows) {
                Some(last) => last.batches.extend(stretch.batches),
                None => fetched.stretches.push(stretch),
            }
        }
        fetched
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Batch, Mark, Reading};

    use super::*;

    #[test]
    fn a_rebuild_reaches_totals_that_were_just_about_to_be_renewed() {
        const BATCH: u64 = 1 << 16;
        let end_of = |no: u64| End { mark: Mark { count: no * BATCH, boot: 1 }, time: no as Time };
        let (first, last) = (end_of(1), end_of(2 + MOST_BETWEEN_TOTALS / BATCH));
        let totals = Totals { time: first.time, mark: first.mark, bytes: vec![1] };
        let mut walk = Walk::new(Want::Rebuild { end: last.mark, time: last.time });
        walk.take(Answer::Totals(TotalsPart::whole(totals.clone())), None);
        while let Some(Ask::Records { end, .. }) = walk.ask() {
            let readings = vec![Reading { sensor: 0, time: 0, value: 0 }; BATCH as usize];
            let batches = vec![Batch { logged_at: end.time, boot: 1, readings, others: Vec::new() }];
            let back_to = end_of(end.mark.count / BATCH - 1);
            let stretches = vec![Stretch { parent: back_to.mark, after: back_to.time, batches }];
            walk.take(Answer::Records(Traced { back_to, stretches }), None);
        }
        let fetched = walk.into_fetched();
        assert_eq!((fetched.holes, fetched.totals), (Vec::new(), Some(totals)));
    }
}
