//! When a session's next report is due, and how far it may go.

use std::io;

use tiertrack_protocol::message::DepotToHub;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{MAY_BE_STALE, SEAL_LEASE, SENSOR_QUIET};
use tiertrack_protocol::{Now, boot_ends};
use tiertrack_query::{Log, Time, gap_in, is_gone};

use super::Depot;
use super::losses::lost_between;

impl<L: Log> Depot<L> {
    pub(super) fn report_if_due(&mut self, now: Now) -> io::Result<()> {
        let Some(session) = self
            .session
            .as_ref()
            .filter(|s| s.due_at(now.mono).is_some_and(|at| at <= now.mono) && !self.looking_back.holds_report(s))
        else {
            return Ok(());
        };
        if self.is_resting(now) {
            self.session.iter_mut().for_each(|session| session.await_beat(now.mono));
            return Ok(());
        }
        // The lease of a restart is waited out. Covering it early would put the next restart's further ahead.
        let clock = self.clock.at(now);
        let to = session.next_time(if self.sealed > clock + SEAL_LEASE { self.sealed } else { clock });
        self.tell_of_unsigned_copies(now.mono);
        let is_too_soon = self.parents.is_out_of_touch(now.mono)
            || self.awaits_revival(now.mono)?
            || self.leans_on_earlier_boot(to)?;
        let sealing = if is_too_soon { Ok(()) } else { self.seal(to) };
        let session = self.session.as_mut().expect("it was there a moment ago");
        if is_too_soon {
            session.postpone(now.mono);
            return Ok(());
        }
        let mut sealed = self.sealed;
        if let Err(error) = sealing {
            // On a full disk, what is already logged can still be reported. Another hub would be of no help.
            self.sealed = self.sealed.max(self.log.last_time().unwrap_or(-1));
            let reported = session.reported();
            sealed = self.firmly_sealed();
            let must_wait = sealed <= reported || (to < sealed + MAY_BE_STALE && self.leans_on_earlier_boot(sealed)?);
            if let Some(session) = self.session.as_mut().filter(|_| must_wait) {
                tracing::error!(%error, "cannot seal the log");
                self.fault = Some(error.to_string());
                session.await_beat(now.mono);
                session.is_held_up = true;
                return Ok(());
            }
        }
        let (facts, log_id, patience) = (self.facts(), self.log_id(), self.patience(now));
        let rule_end = self.session.as_ref().and_then(|it| self.next_rule_end(it.cursor)).unwrap_or(Time::MAX);
        let hole = self.session.as_ref().and_then(|it| self.hole_to_show(now, it.cursor.hole, it.cursor.time));
        let session = self.session.as_mut().expect("it was there a moment ago");
        let (conn, from, is_first) = (session.conn, session.cursor, !session.has_reported);
        if !session.has_periods_of(&self.numbering) {
            self.seek_again(now.mono, conn);
            return Ok(());
        }
        let limit = to.min(sealed).min(session.furthest()).min(rule_end);
        if limit <= from.time {
            session.await_beat(now.mono);
            return Ok(());
        }
        let longest_period = || self.numbering.layout.sensors.iter().filter_map(|it| it.profile().longest_wait()).max();
        self.rejections.inherit(from.rejecting, longest_period);
        let rejecting = self.rejections.report(to, self.confirmed);
        let is_timely = self.parents.clock(conn).is_some_and(|(_, is_timely)| is_timely);
        let clock_error = self.clock.wall_error(now, is_timely, from.clock_error);
        session.lead = self.clock.lead(now);
        let history = (self.payer.payment(&self.log, session)?, self.folding.take());
        let report = session.report(
            (now.mono, history),
            (&self.log, self.looking_back.so_far(), patience),
            &self.archiver,
            (to, limit),
            (log_id, hole),
            (&facts, rejecting, clock_error),
        );
        let mut report = match report? {
            Ok(report) => report,
            Err(gap) => {
                self.await_gap(now.mono, gap);
                return Ok(());
            }
        };
        // Damage that this meets is dealt with when the hub asks for those records.
        report.records = self.supplier.for_report(&self.log, (from, report.cursor), is_first).unwrap_or_default();
        self.snapshots.keep(&session.evaluator, session.cursor);
        match &mut report.records {
            Some(records) => self.sign(None, records),
            None => self.log.harden(),
        }
        assert!(report.cursor.time <= self.sealed, "a report covers only log time that has been sealed");
        self.note_unexplained(&report.excursions);
        self.begin_rest(now.mono);
        self.fault = None;
        report.lost = lost_between(&self.log.tip().facts, from.time, report.cursor.time);
        let ends = self.log.tip().facts.boot_ends.iter().rev().take_while(|end| end.count >= from.mark().count);
        report.boot_ends = boot_ends::before(report.cursor, ends.copied());
        if report.behind && self.leans_on_earlier_boot(report.cursor.time)? {
            report.confirmed = Mono::ZERO;
        }
        if let Some(report) = self.session.as_mut().and_then(|session| session.upload_if_backlog(now.mono, report)) {
            self.parents.send(now.mono, conn, DepotToHub::Report(report), &mut self.out);
        }
        Ok(())
    }

    /// Ends a session that has met a gap. The next welcome is held until that has been fetched.
    pub(super) fn fetch_if_gone(&mut self, mono: Mono, error: io::Error) -> io::Result<()> {
        let Some((session, gap)) = self.session.as_ref().zip(gap_in(&error, &self.log)) else { return Err(error) };
        self.dead_end = Some((session.cursor.time, gap));
        self.seek_again(mono, session.conn);
        self.fetch_gap(gap);
        Ok(())
    }

    pub(super) fn upload_if_due(&mut self, mono: Mono) {
        let Some(session) = &mut self.session else { return };
        for message in session.next_piece(mono) {
            self.parents.send(mono, session.conn, message, &mut self.out);
        }
    }

    /// Whether, at `time`, some sensor passes for active only by a reading from before this start. Log time may have left
    /// out the downtime, so that sensor could have been quiet for any length of time, and the depot cannot vouch for it.
    /// This ends when each sensor has spoken, or after 3 s.
    fn leans_on_earlier_boot(&self, time: Time) -> io::Result<bool> {
        let recent = time - SENSOR_QUIET..=self.inherited;
        if recent.is_empty() {
            return Ok(false);
        }
        match self.log.tip_at(time) {
            Err(error) if is_gone(&error) => Ok(true),
            tip => Ok(tip?.last.iter().flatten().any(|last| recent.contains(&last.logged_at))),
        }
    }

    pub(super) fn answer_inquiry(&mut self, mono: Mono) {
        let Some(session) = &mut self.session else { return };
        match session
            .answer_inquiry(&self.log, || self.rejections.summary(|name| self.numbering.working(name).is_some()))
        {
            Ok(Some(answer)) => self.parents.send(mono, session.conn, answer, &mut self.out),
            Ok(None) => {}
            Err(error) => self.note_failure(&error, "cannot answer a question"),
        }
    }
}
