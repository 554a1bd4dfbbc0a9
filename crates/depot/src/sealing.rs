//! A seal is a promise that nothing more will be logged at or before a log time. A report covers only what has been sealed.

use std::io;

use tiertrack_protocol::message::HubHeartbeat;
use tiertrack_protocol::timing::{LONGEST_LEAP, SEAL_LEASE};
use tiertrack_protocol::{Cursor, Now};
use tiertrack_query::{Log, Time};

use super::Depot;

impl<L: Log> Depot<L> {
    /// Ensures that nothing is ever logged at or before `time` again, even after a crash.
    pub(super) fn seal(&mut self, time: Time) -> io::Result<()> {
        if time > self.sealed {
            self.save_note_for_seal()?;
            self.log_heard_if_possible()?;
        }
        if self.log.last_time().is_none_or(|last| time > last + SEAL_LEASE) {
            self.write_seal(time)?;
        }
        self.sealed = self.sealed.max(time);
        Ok(())
    }

    /// A change of the fleet, or the end of a rule, is dated by the last seal, and a depot that is cut off makes none. But a period goes on confirming
    /// runs while nothing is logged, so the old fleet is sealed to the present, as a report would have done.
    pub(super) fn seal_old_fleet(&mut self, now: Now, cursor: Option<Cursor>) {
        let layout = &self.numbering.layout;
        let has_period = layout.sensors.iter().any(|it| it.retired.is_none() && it.profile().period.is_some());
        let is_over = cursor.is_some_and(|cursor| self.has_left_behind(layout.fleet, cursor));
        // The fleet of a depot that is being brought back ended when it heard of its retirement.
        let is_retired = self.config().is_some_and(|config| config.is_retired());
        if !has_period || is_over || is_retired || self.log.last_time().is_none() {
            return;
        }
        self.seal_to_present(now);
    }

    pub(super) fn seal_to_present(&mut self, now: Now) {
        // The welcome is about to commit it to this clock anyway.
        self.clock.commit();
        let time = self.clock.at(now) - 1;
        // A write would end an open cut, which has to wait until the cursor has been looked for.
        if !self.log.has_open_cut()
            && let Err(error) = self.seal(time)
        {
            // The change is taken all the same, since it may be what makes room.
            tracing::error!(%error, "cannot seal the log before a change of the fleet");
        }
        self.seal_without_write(time);
    }

    pub(super) fn seal_without_write(&mut self, time: Time) {
        if time > self.sealed {
            let firm = self.unwritten_seal.map_or(self.sealed, |it| it.0);
            (self.sealed, self.unwritten_seal) = (time, Some((firm, time)));
        }
    }

    /// How far the log is sealed for a process that starts after a crash.
    pub(super) fn firmly_sealed(&self) -> Time {
        let last = self.log.last_time().unwrap_or(-1);
        self.unwritten_seal.filter(|it| last < it.1).map_or(self.sealed, |it| it.0.max(last))
    }

    /// What damage took off the end of the log may have been logged at any time until now. So the stretch that is listed for it
    /// must not be ended by a seal in the past, nor be passed by a report that needs no seal.
    /// A clock that is behind the root's would follow that in seconds anyway, so it does now.
    pub(super) fn end_open_cut(&mut self, now: Now, heartbeat: HubHeartbeat) -> io::Result<()> {
        if self.log.has_open_cut() {
            let own = self.clock.at(now);
            let root = heartbeat.wall_offset.map_or(own, |offset| offset.at(heartbeat.clock));
            let time = root.clamp(own, own + LONGEST_LEAP).max(self.sealed + 2);
            self.save_note_for_seal()?;
            self.write_seal(time)?;
            self.sealed = time;
            self.clock.reach(now, time);
        }
        Ok(())
    }
}
