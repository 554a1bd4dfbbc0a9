//! Answering a welcome. It is **held** until the log can go on from its cursor, which may take a fetch, a rebase and an offering.

use std::io;
use std::sync::Arc;

use tiertrack_protocol::message::{DepotToHub, HubHeartbeat, Welcome};
use tiertrack_protocol::timing::SEAL_LEASE;
use tiertrack_protocol::{Conn, CoveredRelease, Cursor, Now};
use tiertrack_query::{Evaluator, Floor, Gap, Log, MemoryLog, Record, gap_in, gone, is_gone};

use super::Depot;
use super::numbering::Numbering;
use super::rebase::{Rebuilding, Switch};
use super::session::Session;
use super::standing::Standing;

pub(super) struct HeldWelcome {
    pub conn: Conn,
    pub welcome: Welcome,
    /// How often the log has been rebased for it.
    pub rebases: u8,
}

/// A rebuild, a loss and a move may each take one or two. No number brings a log to a false cursor, and each leaves a branch on the disk.
const MOST_REBASES: u8 = 12;

/// What comes of trying to bring the log to a cursor.
enum Fit {
    /// The cursor is in the line, and nothing after it is amiss.
    Fits,
    /// Something is being fetched or offered.
    NotYet,
    Hole,
}

impl<L: Log> Depot<L> {
    pub(super) fn answer_welcome_if_able(&mut self, now: Now) -> io::Result<()> {
        let Some(mut held) = self.held_welcome.take() else { return Ok(()) };
        if held.rebases > MOST_REBASES {
            return Err(io::Error::other("no rebase brings the log to the hub's cursor"));
        }
        let boot = self.boot;
        let is_answered = loop {
            self.follow_cuts(now);
            match self.try_to_answer(now, &held) {
                Err(error) if self.log.recover(&error)? => {}
                outcome => break outcome?,
            }
        };
        held.rebases += u8::from(self.boot != boot);
        self.held_welcome = (!is_answered).then_some(held);
        Ok(())
    }

    /// Returns whether it did.
    fn try_to_answer(&mut self, now: Now, held: &HeldWelcome) -> io::Result<bool> {
        match self.bring_log_to(now, &held.welcome)? {
            Fit::NotYet => return Ok(false),
            Fit::Hole => {}
            Fit::Fits => match self.open_session(now, held) {
                Err(error) if is_gone(&error) => {
                    if gap_in(&error, &self.log).is_some_and(|gap| self.may_get_back(gap, held.welcome.cursor)) {
                        return Ok(false);
                    } else if self.fall_back_on_doubted_totals()? {
                        return self.try_to_answer(now, held);
                    }
                }
                outcome => return outcome.map(|()| true),
            },
        }
        let HeldWelcome { conn, welcome, .. } = held;
        tracing::error!(covered_to = welcome.cursor.time, "nobody in reach has the log that the root's values rest on");
        self.enter(Standing::AwaitingBreak);
        self.seal_without_write(welcome.cursor.time);
        self.parents.send(now.mono, *conn, DepotToHub::Lost { session: welcome.session }, &mut self.out);
        Ok(true)
    }

    fn bring_log_to(&mut self, now: Now, welcome: &Welcome) -> io::Result<Fit> {
        let (cursor, release) = (welcome.cursor, self.missing_release(welcome)?);
        if self.standing.is_offering() {
            return Ok(Fit::NotYet);
        }
        self.fetcher.revoked = self.config().map(|config| config.revoked.clone()).unwrap_or_default();
        self.holes.boot_ends.clone_from(&welcome.boot_ends);
        self.forget_other_sequel(Some(cursor));
        let is_inside = |gap: &Gap| gap.after < cursor.time && cursor.is_at_break();
        // Copies are made in order, so only the first gap is waited for. Whatever is held past a hole comes back as a stray.
        let ahead = self.log.gaps().into_iter().find(|gap| gap.to > cursor.time && !is_inside(gap));
        if ahead.is_some_and(|gap| self.may_get_back(gap, cursor)) {
            return Ok(Fit::NotYet);
        }
        let has_place = self.has_place(cursor)?;
        let break_ahead = self.log.tip().facts.broke.map(|it| it.logged_at).filter(|&at| at > cursor.time);
        let has_break = has_place && break_ahead == Some(cursor.time + 1);
        // This log has the newest end, which would stop the search. Once the break is undone, what copies have of its hole is found.
        let has_hole_ahead = break_ahead.is_some() && ahead.is_some();
        if (has_break || has_place && !cursor.is_at_break() && !has_hole_ahead) && self.awaits_sequel(now, cursor)? {
            return Ok(Fit::NotYet);
        }
        let switch = if cursor.is_at_break() {
            let is_sound = has_break && self.switch_past_losses(now, cursor.time)?.is_none();
            match is_sound.then(|| self.switch_for_moves(cursor, release)).transpose()? {
                Some(None) => return self.fit_past_cursor(welcome, release),
                Some(Some(switch)) if switch.shared > cursor.time => switch,
                _ => {
                    let mut switch = self.switch_to_break(now, cursor)?;
                    switch.records.extend(release.map(|it| Record::Release(it.version)));
                    switch
                }
            }
        } else if !has_place {
            return Ok(if matches!(self.rebuild(now, cursor)?, Rebuilding::Impossible) {
                Fit::Hole
            } else {
                Fit::NotYet
            });
        } else if break_ahead.is_some() {
            // Restored roots know nothing of it.
            Switch { records: self.losses_after(now, cursor.time)?, ..Switch::at(cursor.time) }
        } else if let Some(switch) = self.switch_past_losses(now, cursor.time)? {
            switch
        } else if release.map_or(Ok(false), |release| self.rebuild_to_release(now, cursor, release))? {
            return Ok(Fit::NotYet);
        } else if let Some(switch) = self.switch_for_moves(cursor, release)? {
            switch
        } else {
            return self.fit_past_cursor(welcome, release);
        };
        self.rebase(switch, cursor)?;
        Ok(Fit::NotYet)
    }

    fn fit_past_cursor(&mut self, welcome: &Welcome, missing: Option<CoveredRelease>) -> io::Result<Fit> {
        Ok(if missing.is_none() && self.take_up_imposed_release(welcome)? { Fit::NotYet } else { Fit::Fits })
    }

    /// Has it fetched if need be. A full disk is waited out, since a break or a loss cannot be undone.
    fn may_get_back(&mut self, gap: Gap, cursor: Cursor) -> bool {
        let may_have_counted = gap.after < cursor.time || cursor.is_restored;
        let is_coming = if may_have_counted { self.fetch_vital_gap(gap) } else { self.fetch_gap(gap) };
        is_coming || self.holes.is_unwritten(gap.end)
    }

    /// Whether the cursor is known to be a place in this log.
    pub(super) fn has_place(&self, cursor: Cursor) -> io::Result<bool> {
        match self.log.tip_at(cursor.time) {
            _ if cursor.covered_to().is_none() => Ok(true),
            // Every report rests on a write, so an empty log is a lost one even if it never held a reading.
            _ if self.log.last_time().is_none() => Ok(false),
            Err(error) if is_gone(&error) => {
                let ends_there = |gap: &Gap| (gap.to, gap.end) == (cursor.time, cursor.mark());
                Ok(cursor.is_at_break() && self.log.gaps().iter().any(ends_there))
            }
            tip => tip.map(|tip| tip.mark == cursor.mark() && (cursor.is_at_break() || !tip.is_of_hole())),
        }
    }

    fn open_session(&mut self, now: Now, HeldWelcome { conn, welcome, .. }: &HeldWelcome) -> io::Result<()> {
        let (conn, cursor) = (*conn, welcome.cursor);
        let Some((hub, is_timely)) = self.parents.clock(conn) else { return Ok(()) };
        if !self.known_cuts.is_empty() {
            self.log.forget_cuts()?;
            (self.known_cuts, self.was_slow_at_cut) = (Vec::new(), false);
        }
        // What the root has covered must never be logged into.
        self.sealed = self.sealed.max(cursor.time);
        let time = if self.log.last_time().is_some() { cursor.time } else { self.clock.at(now) - SEAL_LEASE };
        self.seal(time.max(cursor.time).max(0))?;
        self.log_heard_if_possible()?;
        self.recall_former_waits(cursor.time)?;

        let numbering = self.numbering.clone();
        let evaluator = self.evaluator_at(cursor, &numbering)?;
        let (session, opening) =
            Session::open(conn, hub, welcome, numbering, evaluator, (&self.log, self.clock.lead(now)))?;
        self.enter(Standing::Fits);
        self.session = Some(session);
        // A clock that waited out a pause would make a new report look old. The opening fetches a better one.
        self.on_heartbeat(now, conn, HubHeartbeat { hold: welcome.heartbeat.hold || !is_timely, ..welcome.heartbeat });
        self.send_legend(now.mono);
        // Only now, or the welcome's own heartbeat would pass for the answer to it.
        self.parents.send(now.mono, conn, opening, &mut self.out);
        Ok(())
    }

    /// It is [`gone`] if that, or the report that follows, needs a gap.
    pub(super) fn evaluator_at(&self, cursor: Cursor, numbering: &Arc<Numbering>) -> io::Result<Evaluator> {
        let gaps = self.log.gaps();
        if let Some((_, gap)) = self.dead_end.filter(|(time, gap)| *time == cursor.time && gaps.contains(gap)) {
            return Err(gone(gap.to));
        }
        let layout = numbering.layout.looked_back_to(cursor.looked_back()).filled_to(cursor.filling.filled);
        let floor = Floor { logged_at: cursor.broke_at.unwrap_or(-1), time: -1 };
        if cursor.is_at_break() {
            return Evaluator::at(&MemoryLog::new(), layout, floor, cursor.time);
        }
        let rewound = self.snapshots.rewind(&self.log, &layout, cursor)?;
        // Totals say nothing of the runs of a rule that came after them.
        let needs_past = rewound.as_ref().map_or(!layout.monitors.is_empty(), Evaluator::has_met_gap);
        match self.gap_that_rules_read(cursor).filter(|_| needs_past) {
            Some(gap) => Err(gone(gap.to)),
            None => rewound.map_or_else(|| Evaluator::at(&self.log, layout, floor, cursor.time), Ok),
        }
    }
}
