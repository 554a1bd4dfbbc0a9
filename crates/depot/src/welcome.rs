//! A welcome names a cursor and a config. The depot takes up the config, and then [opens](super::opening) a session at the cursor.

use std::io;
use std::sync::Arc;

use tiertrack_protocol::message::{HubHeartbeat, Need, Welcome};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{CLOCKS_AGREE, LONGEST_LEAP, ROOT_TIME_WAIT};
use tiertrack_protocol::warrant::Warrant;
use tiertrack_protocol::{Conn, Now};
use tiertrack_query::{Evaluator, Floor, Layout, Log, MemoryLog};

use super::Depot;
use super::numbering::Numbering;
use super::opening::HeldWelcome;
use super::standing::Standing;

impl<L: Log> Depot<L> {
    /// A welcome commits the depot to its clock. One without the root's time could not overrule a clock that has leapt,
    /// or a slow one that is to end a cut.
    fn awaits_root_time(&mut self, mono: Mono, welcome: &Welcome) -> bool {
        (self.clock.is_tentative() || self.has_open_cut())
            && welcome.heartbeat.wall_offset.is_none()
            && mono < *self.awaits_time_until.get_or_insert(mono + ROOT_TIME_WAIT)
    }

    pub(super) fn welcomed(&mut self, now: Now, conn: Conn, welcome: Welcome) -> io::Result<()> {
        if self.parents.declines_as_crossed(now.mono, conn, &welcome, &mut self.out) {
            return Ok(());
        }
        self.parents.on_heartbeat(now.mono, conn, welcome.heartbeat);
        if self.parents.clock(conn).is_none() {
            return Ok(());
        }
        let sent = self.parents.config(conn, &welcome);
        let Some(config) = sent.or(self.config().cloned().filter(|own| own.digest == welcome.digest)) else {
            self.parents.ping(now.mono, conn, Need::Called(self.digest()), &mut self.out);
            return Ok(());
        };
        // An open cut must end at the present, so a depot that cannot tell that comes again until the root can.
        let lacks_time = !self.clock.is_set() && welcome.heartbeat.wall_offset.is_none();
        if lacks_time && self.has_open_cut() || self.awaits_root_time(now.mono, &welcome) {
            self.parents.hang_up(now.mono, conn, &mut self.out);
            return Ok(());
        }
        (self.session, self.held_welcome) = (None, None);
        self.parents.welcomed(now.mono, conn, &welcome, &mut self.out);
        if self.holds(now.mono, conn, &welcome, &config) {
            return Ok(());
        }
        let config = self.with_known_branches(config);
        self.take_terms(now.mono, welcome.warrant.as_deref());
        self.supplier.welcomed(conn);
        self.archiver.welcomed(&welcome);
        let cursor = welcome.cursor;
        if self.is_copy() {
            self.enter(Standing::Unchecked);
        }
        if self.is_admitted() && self.restore_id() != welcome.restore_id {
            self.fetcher.rebased(cursor.time);
        }
        // Restored roots cover less than they had confirmed.
        self.confirmed = self.confirmed.min(cursor.time);
        if self.is_news_to_the_log(&config.layout) {
            // The change is dated by this clock.
            self.set_clock(now, conn, welcome.heartbeat);
            self.seal_old_fleet(now, Some((cursor, &config.layout)));
        } else if self.note.is_none() && self.ends_a_period_in_log(&config.layout, cursor) {
            self.set_clock(now, conn, welcome.heartbeat);
            self.seal_to_present(now);
        }
        let numbering = self.numbering_for(now, &config.layout)?;
        self.set_clock(now, conn, welcome.heartbeat);
        self.clock.reach(now, cursor.time);
        welcome.warrant.iter().for_each(|warrant| self.clock.note_warrant(now, warrant.terms.edition.time));
        self.hurry_clock_for_open_cut(now, conn, welcome.heartbeat);
        self.save_note(config, numbering, welcome.restore_id)?;
        // Kept messages are compared with the roots' times of changes, so the error of the clock that dated them must be known first.
        if self.has_unread_kept()
            && self.clock.checked_date(now).is_none()
            && let Some(time) = self.root_time_by(now.mono, conn, &welcome.heartbeat)
        {
            self.steer_clock(now, time, self.parents.clock(conn).is_some_and(|(_, is_timely)| is_timely));
        }
        self.offer_any_branches(now.mono);
        self.sign_any_lead(now, conn, &welcome);
        self.held_welcome = Some(HeldWelcome { conn, welcome, rebases: 0 });
        Ok(())
    }

    /// Takes what a warrant says beside its config. Call before that is saved.
    pub(super) fn take_terms(&mut self, mono: Mono, warrant: Option<&Warrant>) {
        self.note_edition(warrant);
        if let Some(warrant) = warrant {
            self.signer.unsigned_to = warrant.terms.unsigned_to.as_ref().map(|it| it.at(&self.notary.name()));
        }
        self.note_write_off(mono, warrant.and_then(|it| it.terms.written_off_to));
    }

    /// Whether the log will have to hear of a new layout. Restored roots may have given its fleet's version to another.
    pub(super) fn is_news_to_the_log(&self, new: &Layout) -> bool {
        self.config().map(|own| &own.layout).is_some_and(|own| {
            own.fleet != new.fleet || own.last_to_be_heard() < new.last_to_be_heard() || own.branch() != new.branch()
        })
    }

    /// It fails for a layout that cannot be evaluated, which must not get into the note.
    pub(super) fn numbering_for(&mut self, now: Now, layout: &Arc<Layout>) -> io::Result<Arc<Numbering>> {
        let numbering = self.renumber(now, layout)?;
        let numbering = self.with_periods(numbering.into());
        Evaluator::at(&MemoryLog::new(), numbering.layout.clone(), Floor::NONE, -1)?;
        Ok(numbering)
    }

    /// An open cut must not be ended in the past. A clock that is behind the root's would follow that in seconds anyway.
    fn hurry_clock_for_open_cut(&mut self, now: Now, conn: Conn, heartbeat: HubHeartbeat) {
        let own = self.clock.at(now);
        if let Some(time) = self.root_time_by(now.mono, conn, &heartbeat).filter(|_| self.has_open_cut()) {
            let time = time.clamp(own, own + LONGEST_LEAP);
            self.was_slow_at_cut |= time > own + CLOCKS_AGREE;
            self.clock.reach(now, time);
        }
    }
}
