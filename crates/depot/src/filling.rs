//! Paces the filling in of new queries' [past](tiertrack_query::Filled).
//!
//! The log is read in slices, as for a look back. What that finds goes up in ordinary reports, so the depot stays current. It sends the
//! windows that its hub has granted.
//!
//! An open window may rest on log that hubs have dropped. With no archive, a lost disk could then not work out what it had reported. So
//! totals that have that window go to the hub first.

use std::io;

use tiertrack_protocol::message::DepotToHub;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::{Cursor, Filling};
use tiertrack_query::{Evaluator, FillPass, Filled, Layout, Log, MeasureNo, Spans, Time, Version, gap_in};

use super::Depot;
use super::look_back::Pace;
use super::session::Session;

/// What outlasts a session, so that a flaky link does not make the depot read the same month again and again.
pub(super) struct Filler {
    pace: Pace,
    pass: Option<FillPass>,
    /// `None` just after a slice. The rest is timed from the depot's next step.
    due_at: Option<Mono>,
}

/// A session's part.
pub(super) struct Owed {
    /// As the next report's cursor will have it.
    pub filling: Filling,
    /// For that report.
    entries: Spans<MeasureNo>,
    pub granted: Filled,
    /// There is nothing to do until it has gone.
    is_ready: bool,
    backing: Backing,
    /// The query, by the version of its birth, that it has begun to fill in.
    begun: Option<Version>,
    /// The time of a report that had the last portion of a query whose windows were passed over.
    passed_over_at: Option<Time>,
}

/// How far a hub is from having totals with the open windows of the query that was born in this version.
enum Backing {
    None,
    /// The hub may have been given others of this log time, and keeps only one for each.
    Due(Version, Time),
    Offered(Box<(Evaluator, Cursor)>),
    Taken(Version),
}

impl Owed {
    pub fn new(filling: Filling, layout: &Layout, granted: Filled) -> Owed {
        let filling = Filling { is_owed: layout.first_to_fill(filling.filled).is_some(), ..filling };
        // A session's first report must be quick.
        Owed {
            filling,
            entries: Spans::new(),
            granted,
            is_ready: true,
            backing: Backing::None,
            begun: None,
            passed_over_at: None,
        }
    }

    /// A grant comes just after a report. Unless a portion is waiting, one is made for the very next, if the depot `is_current`.
    pub fn hear(&mut self, granted: Filled, is_current: bool) {
        let is_idle = is_current && self.entries.is_empty() && matches!(self.backing, Backing::None);
        self.is_ready &= !(is_idle && granted > self.granted);
        self.granted = granted;
    }

    /// What a hub that asks for totals is to get, if not those of a report.
    pub fn offered(&self) -> Option<&(Evaluator, Cursor)> {
        if let Backing::Offered(totals) = &self.backing { Some(totals) } else { None }
    }

    pub fn note_totals_taken(&mut self, born: Version) {
        if self.offered().is_some_and(|it| it.1.filling.filled.born == born) {
            self.end_offer();
        }
    }

    /// Lets the portion go whose totals are on offer.
    pub fn end_offer(&mut self) {
        if let Some((_, cursor)) = self.offered() {
            self.backing = Backing::Taken(cursor.filling.filled.born);
        }
    }

    /// Returns whether the first portion of a query's past has to wait. The depot would be at `cursor` with it.
    fn offer(&mut self, evaluator: &Evaluator, cursor: Cursor) -> bool {
        let born = cursor.filling.filled.born;
        self.backing = match self.backing {
            Backing::Taken(taken) if taken == born => return false,
            Backing::Due(due, time) if due == born && time == cursor.time => return true,
            Backing::None | Backing::Taken(_) => Backing::Due(born, cursor.time),
            Backing::Due(..) | Backing::Offered(_) => Backing::Offered((evaluator.clone(), cursor).into()),
        };
        true
    }

    /// Forgets what log an earlier query lacked, and returns whether it has. The roots hold that one's windows by [`Filling::lacks_before`], and
    /// a hub may merge reports. So they must first have `confirmed` one that has its last portion.
    fn forget_lack(&mut self, cursor: Cursor, confirmed: Time) -> bool {
        let is_reported = cursor.filling == self.filling && self.filling.lacks_before > 0;
        if is_reported && *self.passed_over_at.get_or_insert(cursor.time) <= confirmed {
            (self.filling.lacks_before, self.passed_over_at) = (0, None);
        }
        self.filling.lacks_before == 0
    }

    /// Call for each report. A depot that is catching up does that first.
    pub fn take_entries(&mut self, is_behind: bool) -> Spans<MeasureNo> {
        self.is_ready = is_behind;
        std::mem::take(&mut self.entries)
    }
}

impl Filler {
    pub fn new(pace: Pace) -> Filler {
        Filler { pace, pass: None, due_at: None }
    }

    pub fn abandon(&mut self) {
        self.pass = None;
    }

    pub fn due_at(&self, session: &Session) -> Option<Mono> {
        (session.owed.filling.is_owed && !session.owed.is_ready).then(|| self.due_at.unwrap_or(Mono::ZERO))
    }

    fn work(&mut self, log: &dyn Log, session: &mut Session) -> io::Result<()> {
        let copied_from = session.cursor.time.saturating_sub(session.tuning().surely_copied().as_millis());
        let (Session { evaluator, owed, numbering, cursor, .. }, slice) = (session, self.pace.slice);
        let (layout, Filling { filled, lacks_before, .. }) = (&numbering.layout, owed.filling);
        // A portion has all of the log, which an owed window must not. And the first report under a query has every window that the
        // evaluator covers, so it would have a portion's twice.
        if layout.first_to_fill(filled).is_some_and(|it| it.born() > cursor.version || cursor.debt.reaches(it.born())) {
            owed.is_ready = true;
            return Ok(());
        }
        let kept = self.pass.take().filter(|pass| pass.serves(evaluator, layout, (filled, lacks_before)));
        let pass =
            kept.map_or_else(|| FillPass::next(log, evaluator, layout, (filled, lacks_before)), |it| Ok(Some(it)))?;
        let Some(mut pass) = pass else { return Ok(()) };
        pass.work(log, evaluator.time(), slice)?;
        if pass.time() >= evaluator.time() {
            owed.is_ready = true;
            if let Some(portion) = pass.next_portion(log, evaluator, owed.granted)? {
                let is_owed = layout.first_to_fill(portion.filled).is_some();
                let filling = Filling { filled: portion.filled, lacks_before, is_owed };
                let needs_totals =
                    !cursor.archival.is_on && filling.filled.born > filled.born && filling.filled.from < copied_from;
                if !(needs_totals && owed.offer(&portion.evaluator, Cursor { filling, ..*cursor })) {
                    pass.hand_over(&portion);
                    // Windows in which nothing was read cost nothing, so the next pass need not wait for a report.
                    owed.is_ready = !(portion.entries.is_empty() && pass.is_done());
                    (*evaluator, owed.entries, owed.filling) = (portion.evaluator, portion.entries, filling);
                    owed.backing = Backing::None;
                }
            }
        }
        self.pass = Some(pass).filter(|pass| !pass.is_done());
        Ok(())
    }
}

impl<L: Log> Depot<L> {
    pub(super) fn fill_if_due(&mut self, mono: Mono) -> io::Result<()> {
        let filler = &mut self.filler;
        let Some(session) = self.session.as_mut().filter(|session| filler.due_at(session).is_some()) else {
            return Ok(());
        };
        if mono < *filler.due_at.get_or_insert(mono + filler.pace.rest) {
            return Ok(());
        }
        filler.due_at = None;
        let next = session.numbering.layout.first_to_fill(session.owed.filling.filled).map(|it| it.born());
        if session.owed.begun != next {
            if !session.owed.forget_lack(session.cursor, self.confirmed) {
                session.owed.is_ready = true;
                return Ok(());
            }
            session.owed.begun = next;
            self.holes.try_again();
        }
        let Err(error) = filler.work(&self.log, session) else {
            if let Some((_, cursor)) = session.owed.offered().filter(|_| session.owed.is_ready) {
                self.parents.send(
                    mono,
                    session.conn,
                    DepotToHub::OffersTotals(cursor.filling.filled.born),
                    &mut self.out,
                );
            }
            return Ok(());
        };
        session.owed.is_ready = true;
        let gap = gap_in(&error, &self.log).ok_or(error)?;
        let (layout, filled) = (&session.numbering.layout, session.owed.filling.filled);
        let Some((born, every)) = layout.first_to_fill(filled).and_then(|it| Some((it.born(), it.rule.every?))) else {
            return Ok(());
        };
        // An open window cannot be passed over. Nor is any for a fault that may pass, unless a later query or a retirement would wait as well.
        let is_open = every.start_of(session.evaluator.time()) <= gap.newest;
        let is_in_the_way =
            layout.first_to_fill(Filled { born: born + 1, from: Time::MAX }).is_some() || self.is_retired();
        let may_come = !self.log.is_short_of_room() && self.fetch_gap(gap);
        let may_come_later = self.log.is_short_of_room() || self.holes.is_held_up(gap.end);
        let waits = may_come || is_open || may_come_later && !is_in_the_way;
        if let Some(Session { owed: Owed { filling, .. }, .. }) = self.session.as_mut().filter(|_| !waits) {
            filling.lacks_before = filling.lacks_before.max(gap.newest + 1);
        }
        Ok(())
    }
}
