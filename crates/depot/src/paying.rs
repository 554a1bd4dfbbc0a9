//! Pays a [debt](tiertrack_protocol::debt) in portions that ride on ordinary reports, each by its hub's leave.
//!
//! Nothing of it is saved: whoever welcomes the depot names what is still owed, and the log has the rest.
//!
//! A rule's runs can be told only up to the report that passes its end, so that report pays them all. Runs whose log is gone by then, or for
//! a week, are given up, and shown for good.

use std::io;

use tiertrack_protocol::Cursor;
use tiertrack_protocol::backlog::Quota;
use tiertrack_protocol::debt::{Debt, ENTRIES_IN_A_ROUND, EVENTS_A_RUN, Grant, Outage, RUNS_AT_ONCE};
use tiertrack_protocol::time::Mono;
use tiertrack_query::{
    EndedRuns, Evaluator, Gap, Log, MeasureNo, Monitor, OwedPass, RuleId, Spans, Step, Time, Told, gap_in,
};

use super::Depot;
use super::holes::REFILLED;
use super::look_back::Pace;
use super::session::Session;

/// What one report does about its depot's debt. None of it holds unless that is sent.
#[derive(Default)]
pub(super) struct Payment {
    /// As in [`Depot::owing_readily`].
    pub owes_readily: bool,
    pub debt: Debt,
    pub entries: Spans<MeasureNo>,
    /// As of the cursor before the report.
    pub runs: Told,
    /// How many events the hub has made room for.
    pub granted_events: usize,
    /// As in the report.
    pub offer: Option<u32>,
    /// The times of runs that will never be told, and a log time for want of which they are not.
    pub given_up: Vec<((Time, Time), Time)>,
}

/// What is being read from the log for the last outage.
enum Pass {
    Runs(EndedRuns),
    Windows(OwedPass),
}

impl Pass {
    fn time(&self) -> Time {
        match self {
            Pass::Runs(it) => it.time(),
            Pass::Windows(it) => it.time(),
        }
    }
}

/// It outlasts a session, so that a flaky link does not make the depot read the same outage again and again.
pub(super) struct Payer {
    owes_readily: bool,
    pace: Pace,
    /// With the debt that it began for.
    pass: Option<(Pass, Debt)>,
    /// The time of the cursor at which the last slice failed. There is no other until the next report.
    failed_at: Option<Time>,
    /// `None` just after a slice. The rest is timed from the depot's next step.
    due_at: Option<Mono>,
}

fn is_owed_under(cursor: Cursor, outage: Outage, monitor: &Monitor) -> bool {
    monitor.terms.born <= outage.version && !cursor.is_past_end_of(monitor.terms)
}

fn owed_monitors(session: &Session, outage: Outage) -> impl Iterator<Item = &Monitor> {
    session.numbering.layout.monitors.iter().filter(move |it| is_owed_under(session.cursor, outage, it))
}

fn begin_runs<'a>(
    (log, session): (&dyn Log, &Session),
    outage: Outage,
    monitors: impl Iterator<Item = &'a Monitor>,
) -> io::Result<EndedRuns> {
    EndedRuns::new((log, &session.evaluator), &Vec::from_iter(monitors.cloned()), outage.after, outage.runs)
}

/// One that keeps an outage from being paid.
pub(super) fn gap_since(log: &dyn Log, outage: Outage) -> Option<Gap> {
    log.gaps().into_iter().rfind(|gap| gap.to > outage.after)
}

impl Payer {
    pub fn new(pace: Pace) -> Payer {
        Payer { owes_readily: false, pace, pass: None, failed_at: None, due_at: None }
    }

    pub fn abandon(&mut self) {
        self.pass = None;
    }

    fn pass_for(&self, Session { cursor, evaluator, .. }: &Session) -> Option<&Pass> {
        let ((pass, debt), outage) = self.pass.as_ref().zip(cursor.paying())?;
        let serves = match pass {
            Pass::Runs(it) => outage.owed_runs().is_some() && it.serves(evaluator),
            Pass::Windows(it) => outage.owed_runs().is_none() && it.serves(evaluator),
        };
        let paid_so_far = debt.runs_paid_back_to(Some(outage.runs.1)).paid_back_to(Some(outage.before));
        (serves && paid_so_far == cursor.debt).then_some(pass)
    }

    fn ready_pass(&self, session: &Session) -> Option<&Pass> {
        self.pass_for(session).filter(|pass| pass.time() == session.cursor.time)
    }

    /// Whether the next report would offer a payment for the first time, or make one.
    pub fn has_news(&self, session: &Session) -> bool {
        self.ready_pass(session).is_some() && (!session.has_offered || session.grant().is_some())
    }

    pub fn due_at(&self, session: &Session) -> Option<Mono> {
        let cursor = &session.cursor;
        cursor.paying().filter(|_| session.has_reported && self.failed_at != Some(cursor.time))?;
        self.ready_pass(session).is_none().then(|| self.due_at.unwrap_or(Mono::ZERO))
    }

    /// For the session's next report.
    pub fn payment(&mut self, log: &dyn Log, session: &Session) -> io::Result<Payment> {
        let Cursor { debt, time, .. } = session.cursor;
        let mut payment = Payment { owes_readily: self.owes_readily, debt, ..Payment::default() };
        if debt == Debt::NONE {
            return Ok(payment);
        }
        self.carry_over(session);
        let expired = payment.debt.give_up_runs(|it| it.to + REFILLED < time && gap_since(log, it).is_some());
        payment.given_up.extend(expired.into_iter().map(|times| (times, -1)));
        for outage in payment.debt.outages().filter(|it| it.owed_runs().is_some()) {
            self.pay_ended_rules((log, session), outage, &mut payment)?;
        }
        match self.ready_pass(session).filter(|_| session.has_reported).zip(debt.last()) {
            Some((Pass::Runs(pass), outage)) => payment.of_runs((log, session), pass, outage)?,
            Some((Pass::Windows(pass), outage)) => payment.of_windows(session, pass, outage),
            None => {}
        }
        Ok(payment)
    }

    /// Most changes of layout leave the runs as they are.
    fn carry_over(&mut self, session: &Session) {
        if let (Some((Pass::Runs(pass), _)), Some(outage)) = (&mut self.pass, session.cursor.paying()) {
            pass.carry_over(&session.evaluator, owed_monitors(session, outage));
        }
    }

    fn pay_ended_rules(
        &self,
        (log, session): (&dyn Log, &Session),
        outage: Outage,
        payment: &mut Payment,
    ) -> io::Result<()> {
        let ended = || owed_monitors(session, outage).filter(|it| it.terms.ended.is_some());
        let has_ended = |rule: RuleId| ended().any(|it| it.rule == rule);
        match self.ready_pass(session) {
            _ if ended().next().is_none() => {}
            Some(Pass::Runs(pass)) if session.cursor.paying() == Some(outage) => {
                pass.tell(log, has_ended, outage.runs, &mut payment.runs)?
            }
            _ if let Some(gap) = gap_since(log, outage) => payment.given_up.push((outage.runs, gap.to)),
            _ => {
                let mut pass = begin_runs((log, session), outage, ended())?;
                pass.work(log, (session.cursor.time, u64::MAX))?;
                pass.tell(log, has_ended, outage.runs, &mut payment.runs)?
            }
        }
        Ok(())
    }

    fn work(&mut self, log: &dyn Log, session: &Session) -> io::Result<()> {
        let Some(outage) = session.cursor.paying() else { return Ok(()) };
        self.carry_over(session);
        let is_kept = self.pass_for(session).is_some();
        let (mut pass, debt) = match self.pass.take().filter(|_| is_kept) {
            Some(kept) => kept,
            None if outage.owed_runs().is_some() => {
                (Pass::Runs(begin_runs((log, session), outage, owed_monitors(session, outage))?), session.cursor.debt)
            }
            None => (Pass::Windows(OwedPass::new(&session.evaluator, outage.after)), session.cursor.debt),
        };
        let (layout, slice) = (&session.numbering.layout, (session.cursor.time, self.pace.slice));
        match &mut pass {
            Pass::Runs(it) => it.work(log, slice)?,
            Pass::Windows(it) => it.work(log, slice, |key| debt.of_entry(layout, key) == debt.last())?,
        }
        self.pass = Some((pass, debt));
        Ok(())
    }
}

impl Payment {
    /// Tells first of the owed runs that a `step` from `old` restates, and has it answer for the gaps that any were read without.
    pub fn make_way_for(
        &mut self,
        log: &dyn Log,
        old: Cursor,
        evaluator: &Evaluator,
        step: &mut Step,
    ) -> io::Result<()> {
        for outage in old.debt.outages().filter(|it| it.owed_runs().is_some()) {
            let monitors = || evaluator.layout().monitors.iter().filter(|it| is_owed_under(old, outage, it));
            let events = step.excursions.iter().filter(|event| monitors().any(|it| it.rule == event.rule));
            evaluator.tell_what_is_touched((log, old.time), events, outage.runs, &mut self.runs)?;
        }
        step.gaps.append(&mut self.runs.gaps);
        Ok(())
    }

    fn of_runs(&mut self, (log, session): (&dyn Log, &Session), pass: &EndedRuns, outage: Outage) -> io::Result<()> {
        let in_force = Vec::from_iter(owed_monitors(session, outage).filter(|it| it.terms.ended.is_none()));
        let is_owed = |rule: RuleId| in_force.iter().any(|it| it.rule == rule);
        let (mut count, rest) = pass.count(is_owed, outage.runs.1, RUNS_AT_ONCE);
        if session.grant().is_some() || count == 0 {
            pass.tell(log, is_owed, (rest.unwrap_or(outage.runs.0), outage.runs.1), &mut self.runs)?;
            (self.debt, self.granted_events) =
                (self.debt.runs_paid_back_to(rest), EVENTS_A_RUN * count.min(RUNS_AT_ONCE));
            count = rest.map_or(0, |rest| pass.count(is_owed, rest, RUNS_AT_ONCE).0);
        }
        self.offer = (count > 0).then_some(count.min(RUNS_AT_ONCE) as u32);
        Ok(())
    }

    fn of_windows(&mut self, session: &Session, pass: &OwedPass, outage: Outage) {
        let back_to = if let Some(Grant::Windows { back_to, .. }) = session.grant() { back_to } else { Time::MAX };
        let (entries, rest) = pass.portion((back_to, outage.before), Quota::of(&session.numbering.layout).step);
        (self.entries, self.debt) = (entries, self.debt.paid_back_to(rest));
        self.offer = rest.map(|rest| pass.count(rest).min(ENTRIES_IN_A_ROUND) as u32);
    }
}

impl<L: Log> Depot<L> {
    // Off, since a debt costs more than a short catch-up does, and the contract allows none for one. The simulator turns it on, to put debts
    // among all its other faults. See journal/owed-history.md.
    /// Has it owe whatever it has missed in two beats.
    #[must_use]
    pub fn owing_readily(mut self, is_on: bool) -> Self {
        self.payer.owes_readily = is_on;
        self
    }

    pub(super) fn read_debt_if_due(&mut self, mono: Mono) -> io::Result<()> {
        let (payer, Some(session)) = (&mut self.payer, &self.session) else { return Ok(()) };
        if session.cursor.debt.last().is_none() {
            payer.abandon();
        }
        if payer.due_at(session).is_none() || mono < *payer.due_at.get_or_insert(mono + payer.pace.rest) {
            return Ok(());
        }
        payer.due_at = None;
        let Err(error) = payer.work(&self.log, session) else { return Ok(()) };
        payer.failed_at = Some(session.cursor.time);
        let gap = gap_in(&error, &self.log).ok_or(error)?;
        self.fetch_gap(gap);
        Ok(())
    }
}
