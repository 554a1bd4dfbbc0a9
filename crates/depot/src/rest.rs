//! A **quiet** depot has a `stale_after` of over 10 s. It **rests** between reports, and says nothing at all meanwhile.
//!
//! It still wakes at each of its hub's beats, to see whether anything cannot wait. If so it reports as any other depot would. So
//! whatever takes several reports, such as a look back or a clone's turn, needs no slower version.

use tiertrack_protocol::Now;
use tiertrack_protocol::inquiry::Question;
use tiertrack_protocol::message::HubToDepot;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::COPY_GONE;
use tiertrack_query::{Log, Lookout};

use super::Depot;
use super::parents::Leeway;
use super::session::Session;

#[derive(Default)]
pub(super) struct Rest {
    /// When its next routine report is due.
    until: Mono,
    /// Until then it reports at every beat.
    awake_until: Mono,
    /// With the boot whose log it follows. `None` once there is news of an excursion since the last report, or may be.
    lookout: Option<(Lookout, u64)>,
}

impl<L: Log> Depot<L> {
    pub(super) fn is_quiet(&self) -> bool {
        self.numbering.layout.stale_after.is_quiet()
    }

    /// Call after each report. Each depot keeps a phase of its own, since a change of queries has them all report at once.
    pub(super) fn begin_rest(&mut self, mono: Mono) {
        let Some(session) = &self.session else { return };
        let stale_after = self.numbering.layout.stale_after;
        let pace = session.tuning().pace(stale_after);
        let phase = Duration::from_millis((self.boot % pace.as_millis() as u64) as i64);
        self.rest.until = (mono + phase).next_multiple(pace) - phase;
        self.rest.lookout = self.is_quiet().then(|| (session.evaluator.lookout(), self.boot));
        self.clock.set_rest(session.tuning().rest(stale_after));
    }

    pub(super) fn wake_for(&mut self, mono: Mono, message: &HubToDepot) {
        let (is_quiet, rest) = (self.is_quiet(), &mut self.rest);
        let Some(session) = self.session.as_mut().filter(|_| is_quiet) else { return };
        match message {
            HubToDepot::Hurry => rest.until = mono,
            // Another process is asking for its place. Only reports keep that, and end its turn.
            HubToDepot::Challenge(_) | HubToDepot::CheckLinks(None) => rest.awake_until = mono + COPY_GONE,
            // These are answered as of the cursor, later in this step.
            HubToDepot::Ask { question: Question::Latest | Question::Units { .. }, .. }
                if session.cursor.mark() != self.log.tip().mark =>
            {
                rest.until = mono;
                session.hurry(mono);
            }
            _ => {}
        }
    }

    /// A batch may yet be logged at the present log time, so that is left for the next step.
    pub(super) fn look_out(&mut self, now: Now) {
        let (log, boot, to) = (&self.log, self.boot, self.clock.at(now) - 1);
        self.rest.lookout.take_if(|(lookout, of_boot)| *of_boot != boot || lookout.advance(log, to).unwrap_or(true));
    }

    /// Whether it leaves out this beat's report.
    pub(super) fn is_resting(&self, now: Now) -> bool {
        self.session.as_ref().is_some_and(|session| {
            let (tuning, stale_after) = (session.tuning(), self.numbering.layout.stale_after);
            let has_leapt = self.clock.at(now) > session.cursor.time + tuning.pace(stale_after) + tuning.beat;
            tuning.rest(stale_after) > Duration::ZERO
                && (self.rest.awake_until..self.rest.until).contains(&now.mono)
                && self.rest.lookout.is_some()
                && session.is_current()
                && !session.is_held_up
                && !has_leapt
                && !self.is_in_the_middle(session)
                && !self.has_news(now, session)
        })
    }

    /// Whether something is under way that only further reports, or their answers, can finish.
    fn is_in_the_middle(&self, session: &Session) -> bool {
        let cursor = &session.cursor;
        cursor.reads_the_past()
            || self.payer.has_news(session)
            || cursor.ending.is_some()
            || self.has_a_recheck_to_report()
            // Nobody waits for word of a change that has left its sensors as they were.
            || cursor.fleet < self.numbering.layout.fleet.min(self.numbering.layout.head_version())
            || self.clock.is_undecided()
            || self.answering.awaits_the_root()
    }

    /// Whether its next cursor would say something that an operator or another depot may be waiting for.
    fn has_news(&self, now: Now, session: &Session) -> bool {
        let (cursor, tip) = (&session.cursor, self.log.tip());
        let is_timely = self.parents.clock(session.conn).is_some_and(|(_, is_timely)| is_timely);
        tip.facts.released > cursor.released
            || tip.facts.pending.count() != cursor.pending
            || self.note_mail.has_logged_since(cursor.time)
            || self.log_id() != cursor.log
            || self.log.damaged_files() != cursor.damaged_files
            || self.clock.wall_error(now, is_timely, cursor.clock_error) != cursor.clock_error
            || self.supplier.fills_a_report(tip.mark.count.saturating_sub(cursor.mark().count))
    }

    /// What its links may go without.
    pub(super) fn leeway(&self) -> Leeway {
        let stale_after = self.numbering.layout.stale_after;
        let session = self.session.as_ref().filter(|it| it.is_current() && !it.is_held_up);
        Leeway {
            length: Duration::from_millis(stale_after.leeway()),
            rest: session.map_or(Duration::ZERO, |it| it.tuning().rest(stale_after)),
            is_urgent: self.rest.lookout.is_none(),
        }
    }
}
