//! A depot **owes a recheck** for each run that it has reported without a [gap](super::rule_gaps) of its log.
//!
//! The debt is in the [cursor](tiertrack_protocol::unread), and nowhere else. Whichever disk has that cursor seeks the gap. Once it has come,
//! a **round** restates those runs, a slice in each report. What the round meets in its turn is the new debt. A session that ends takes its
//! round with it, and the next begins again.
//!
//! A rule's runs can be restated only up to the report that passes its end. What is still owed after that is given up, and shown for good.

use std::collections::BTreeSet;
use std::io;

use tiertrack_protocol::Cursor;
use tiertrack_protocol::unread::{OwedRecheck, UnreadRuns};
use tiertrack_query::{Evaluator, ExcursionEvent, Facts, Gap, Log, Monitor, RuleId, SensorNo, Time, Unread};

use super::Depot;
use super::holes::REFILLED;
use super::numbering::Numbering;

/// One slice of a round ends with the day that passes either: a tenth of a second's searches, or a kilobyte or two of events.
const SLICE: (u64, usize) = (100_000, 200);

#[derive(Clone, Copy, Debug)]
pub(super) struct Round {
    debt: OwedRecheck,
    /// The stay that it has come to, and the time.
    next: (SensorNo, Time),
    /// All that has been done without since it began.
    met: Option<OwedRecheck>,
}

/// What one report does about the debt. None of it holds unless that is sent.
pub(super) struct Settlement {
    pub unread: UnreadRuns,
    pub round: Option<Round>,
    pub events: Vec<ExcursionEvent>,
    /// The log times for want of which something is given up, that this report could yet have made good.
    pub last_chances: Vec<Time>,
}

/// A report that is being made.
#[derive(Clone, Copy)]
pub(super) struct Stride<'a> {
    pub log: &'a dyn Log,
    pub numbering: &'a Numbering,
    pub facts: &'a Facts,
    pub old: Cursor,
    /// Only its time, and which rules it covers, are known.
    pub new: Cursor,
}

impl Stride<'_> {
    /// Call with the evaluator at the new cursor, and with what its step and any look back have done without.
    pub fn settle(
        self,
        evaluator: &mut Evaluator,
        round: Option<Round>,
        (of_step, of_look_back): (&BTreeSet<Unread>, &[Unread]),
    ) -> io::Result<Settlement> {
        let UnreadRuns { mut owed, given_up } = self.old.unread;
        let mut it = Settlement {
            unread: UnreadRuns { owed: None, given_up },
            round: round.or_else(|| Round::if_due(owed?, self.log)),
            events: Vec::new(),
            last_chances: Vec::new(),
        };
        let ending = Vec::from_iter(self.monitors().filter(|it| self.passes_end_of(it)));
        let ends_under = |debt: OwedRecheck| Vec::from_iter(ending.iter().filter(|it| self.is_owed(debt, it)));
        let (mut gaps, is_last) = (of_step.clone(), owed.is_some_and(|debt| !ends_under(debt).is_empty()));
        // The roots take nothing more under a rule whose end a report has passed unawares.
        let is_too_late = |it: &&&Monitor| {
            it.terms.ended.and_then(|ended| self.facts.heard_at(ended)).is_some_and(|end| end <= self.old.time)
        };
        if let Some(debt) = owed.filter(|&debt| ends_under(debt).iter().any(is_too_late)) {
            it.give_up(debt);
        }
        // One that began before the last of the debt was owed would not do.
        if is_last {
            it.round = owed.and_then(|debt| Round::if_due(debt, self.log));
        }
        if let Some(round) = &mut it.round
            && self.work(round, evaluator, is_last, (&mut it.events, &mut gaps))?
        {
            owed = it.round.take().and_then(|round| round.met);
        }
        if let Some(debt) = owed.filter(|&debt| !ends_under(debt).is_empty()) {
            it.give_up(debt);
            it.last_chances.push(debt.lacks);
        }
        if let Some(debt) = owed.take_if(|debt| it.round.is_none() && debt.until <= self.new.time) {
            it.give_up(debt);
        }
        for unread in gaps.iter().chain(of_look_back) {
            let (first, Gap { to, newest, .. }) = (self.numbering.relabels.stay(&unread.sensor)[0], unread.gap);
            // The first reading after a gap is the last that it bears on.
            let times = (unread.from.min(newest), newest.saturating_add(1));
            let debt = OwedRecheck::of(first, unread.rule, times, to, self.new.time + REFILLED);
            let Some(monitor) = self.monitors().find(|it| it.rule == unread.rule) else { continue };
            let layout = &self.numbering.layout;
            if !self.new.is_past_end_of(monitor.terms) {
                let add = |owed: &mut Option<OwedRecheck>| *owed = Some(owed.map_or(debt, |it| it.merge(debt)));
                add(&mut owed);
                it.round.iter_mut().for_each(|round| add(&mut round.met));
            } else if self.passes_end_of(monitor)
                || monitor.terms.ended_after_arrival(first, &layout.stays, &layout.sensors)
            {
                it.give_up(debt);
                it.last_chances.extend(gaps.contains(unread).then_some(to));
            }
        }
        it.unread.owed = owed;
        Ok(it)
    }

    fn monitors(&self) -> impl Iterator<Item = &Monitor> {
        self.numbering.layout.monitors.iter()
    }

    fn passes_end_of(self, monitor: &Monitor) -> bool {
        self.new.is_past_end_of(monitor.terms) && !self.old.is_past_end_of(monitor.terms)
    }

    fn is_owed(self, debt: OwedRecheck, monitor: &Monitor) -> bool {
        debt.has_rule(monitor.rule)
            && monitor.sensors.iter().any(|no| debt.has_stay(self.numbering.relabels.stay(no)[0]))
    }

    /// Does one slice of a round, or all of it if this `is_last`. Returns whether that has finished it.
    fn work(
        self,
        Round { debt, next, .. }: &mut Round,
        evaluator: &mut Evaluator,
        is_last: bool,
        (events, gaps): (&mut Vec<ExcursionEvent>, &mut BTreeSet<Unread>),
    ) -> io::Result<bool> {
        let monitors = || self.monitors().filter(|it| debt.has_rule(it.rule) && !self.old.is_past_end_of(it.terms));
        let rules = BTreeSet::<RuleId>::from_iter(monitors().map(|it| it.rule));
        let firsts = monitors().flat_map(|it| &it.sensors).map(|no| self.numbering.relabels.stay(no)[0]);
        let (stays, mut searches) = (BTreeSet::from_iter(firsts.filter(|&no| debt.has_stay(no))), 0);
        for &stay in stays.range(next.0..) {
            let mut rest = Some(if stay == next.0 { next.1 } else { debt.times.0 });
            while let Some(from) = rest {
                *next = (stay, from);
                if !is_last && (searches >= SLICE.0 || events.len() >= SLICE.1) {
                    return Ok(false);
                }
                let done = evaluator.recheck(self.log, (stay, &rules), (from, debt.times.1))?;
                events.extend(done.events);
                gaps.extend(done.gaps);
                (searches, rest) = (searches + done.searches, done.next);
            }
        }
        Ok(true)
    }
}

impl Settlement {
    fn give_up(&mut self, debt: OwedRecheck) {
        self.unread = UnreadRuns { owed: Some(debt), ..self.unread }.all_given_up();
    }
}

impl Round {
    fn if_due(debt: OwedRecheck, log: &dyn Log) -> Option<Round> {
        awaited_gap(debt, log).is_none().then_some(Round { debt, next: (0, debt.times.0), met: None })
    }
}

fn awaited_gap(debt: OwedRecheck, log: &dyn Log) -> Option<Gap> {
    log.gaps().into_iter().find(|gap| gap.holds(debt.lacks))
}

impl<L: Log> Depot<L> {
    fn owed_recheck(&self) -> Option<OwedRecheck> {
        self.session.as_ref().filter(|it| it.is_current())?.cursor.unread.owed
    }

    pub(super) fn has_a_recheck_to_report(&self) -> bool {
        self.owed_recheck().is_some_and(|debt| awaited_gap(debt, &self.log).is_none())
    }

    pub(super) fn seek_log_for_rechecks(&mut self) {
        let gap = self.owed_recheck().and_then(|debt| awaited_gap(debt, &self.log));
        if let Some(gap) = gap.filter(|_| !self.log.is_short_of_room()) {
            self.fetch_gap(gap);
        }
    }
}
