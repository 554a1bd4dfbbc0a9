//! A welcome names a cursor and a config. The depot takes up the config, and opens a session at the cursor.

use std::io;
use std::sync::Arc;

use tiertrack_protocol::clock::PeerClock;
use tiertrack_protocol::message::{DepotToHub, HubHeartbeat, Need, Welcome};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{ROOT_TIME_WAIT, SEAL_LEASE};
use tiertrack_protocol::{Conn, Cursor, Now};
use tiertrack_query::{Layout, Log, is_gone};

use super::Depot;
use super::numbering::Numbering;
use super::session::Session;

impl<L: Log> Depot<L> {
    /// A welcome commits the depot to its clock. One without the root's time could not overrule a clock that has leapt,
    /// or a slow one that is to end a cut.
    fn awaits_root_time(&mut self, mono: Mono, welcome: &Welcome) -> bool {
        (self.clock.is_tentative() || self.log.has_open_cut())
            && welcome.heartbeat.wall_offset.is_none()
            && mono < *self.awaits_time_until.get_or_insert(mono + ROOT_TIME_WAIT)
    }

    pub(super) fn welcomed(&mut self, now: Now, conn: Conn, welcome: Welcome) -> io::Result<()> {
        if self.parents.declines_as_crossed(now.mono, conn, &welcome, &mut self.out) {
            return Ok(());
        }
        self.parents.on_heartbeat(now.mono, conn, welcome.heartbeat);
        let Some((hub, is_timely)) = self.parents.clock(conn) else { return Ok(()) };
        let own = self.config().cloned();
        let sent = self.parents.config(conn, &welcome);
        let Some(config) = sent.or(own.clone().filter(|own| own.digest == welcome.digest)) else {
            self.parents.ping(now.mono, conn, Need::Called(self.digest()), &mut self.out);
            return Ok(());
        };
        // An open cut must end at the present, so a depot that cannot tell that comes again until the root can.
        let lacks_time = !self.clock.is_set() && welcome.heartbeat.wall_offset.is_none();
        if lacks_time && self.log.has_open_cut()
            || self.awaits_root_time(now.mono, &welcome)
            || self.suspects(now, conn, &welcome, &config)
        {
            self.parents.hang_up(now.mono, conn, &mut self.out);
            return Ok(());
        }
        self.session = None;
        self.parents.welcomed(now.mono, conn, &welcome, &mut self.out);
        if self.holds(now.mono, conn, &welcome, &config) {
            return Ok(());
        }
        let config = self.with_known_branches(config);
        self.supplier.welcomed(conn);
        self.archiver.welcomed(conn, &welcome);
        let cursor = welcome.cursor;
        self.is_copy = false;
        // Restored roots cover less than they had confirmed.
        self.confirmed = self.confirmed.min(cursor.time);
        // Restored roots may have given its fleet's version to another.
        let is_news = |own: &Layout| {
            own.fleet != config.layout.fleet || own.last_to_be_heard() < config.layout.last_to_be_heard()
        };
        if own.is_some_and(|own| is_news(&own.layout) || own.layout.branch() != config.layout.branch()) {
            // The change is dated by this clock.
            self.set_clock(now, conn, welcome.heartbeat);
            self.seal_old_fleet(now, Some(cursor));
        } else if self.note.is_none() && self.ends_a_period_in_log(&config.layout, cursor) {
            self.set_clock(now, conn, welcome.heartbeat);
            self.seal_to_present(now);
        }
        let numbering = self.renumber(now, &config.layout)?;
        let numbering = self.with_periods(numbering.into());
        let mut resumed = loop {
            match self.resume(conn, hub, &welcome, numbering.clone()) {
                Err(error) if is_gone(&error) => break None,
                Err(error) if self.log.recover(&error)? => {}
                outcome => break outcome?,
            }
        };
        if resumed.is_some() {
            // What the root has covered must never be logged into.
            self.sealed = self.sealed.max(cursor.time);
            self.set_clock(now, conn, welcome.heartbeat);
            self.clock.reach(now, cursor.time);
            self.save_note(config, numbering.clone(), welcome.restore_id)?;
            self.end_open_cut(now, welcome.heartbeat)?;
            let time = if self.log.last_time().is_some() { cursor.time } else { self.clock.at(now) - SEAL_LEASE };
            self.seal(time.max(cursor.time).max(0))?;
            self.log_heard_if_possible()?;
            if self.numbering.period_changes != numbering.period_changes {
                resumed = self.resume(conn, hub, &welcome, self.numbering.clone())?;
            }
        }
        let Some((session, opening)) = resumed else {
            tracing::warn!(covered_to = cursor.time, "the root covers readings that this disk does not have");
            self.parents.send(now.mono, conn, DepotToHub::Lost { session: welcome.session }, &mut self.out);
            return Ok(());
        };

        self.session = Some(session);
        // A clock that waited out a pause would make a new report look old. The opening fetches a better one.
        self.on_heartbeat(now, conn, HubHeartbeat { hold: welcome.heartbeat.hold || !is_timely, ..welcome.heartbeat });
        self.send_legend(now.mono);
        // Only now, or the welcome's own heartbeat would pass for the answer to it.
        self.parents.send(now.mono, conn, opening, &mut self.out);
        Ok(())
    }

    /// A session from the welcome's cursor, and its opening. `None` if that is not a place in this log to carry on from.
    fn resume(
        &self,
        conn: Conn,
        hub: PeerClock,
        welcome: &Welcome,
        numbering: Arc<Numbering>,
    ) -> io::Result<Option<(Session, DepotToHub)>> {
        let (cursor, layout) = (welcome.cursor, numbering.layout.clone());
        if !self.has_place(cursor)? || self.dead_end == Some(cursor) {
            return Ok(None);
        }
        let evaluator = self.snapshots.rewind(&self.log, &layout.looked_back_to(cursor.looked_back()), cursor)?;
        Session::open(conn, hub, welcome, numbering, evaluator, &self.log).map(Some)
    }

    /// Whether the cursor is a place in this log.
    pub(super) fn has_place(&self, cursor: Cursor) -> io::Result<bool> {
        let Some(mark) = cursor.mark else { return Ok(true) };
        // Every report rests on a write, so an empty log is a lost one even if it never held a reading.
        Ok(self.log.last_time().is_some() && self.log.tip_at(cursor.time)?.mark == mark)
    }
}
