//! A seal is a promise that nothing more will be logged at or before a log time. A report covers only what has been sealed.

use std::collections::HashSet;
use std::io;

use tiertrack_protocol::timing::SEAL_LEASE;
use tiertrack_protocol::{Cursor, Now};
use tiertrack_query::{Layout, Log, Time, Version};

use super::Depot;
use super::standing::Standing;

impl<L: Log> Depot<L> {
    /// Ensures that nothing is ever logged at or before `time` again, even after a crash.
    pub(super) fn seal(&mut self, time: Time) -> io::Result<()> {
        assert!(!self.standing.is_offering(), "a seal would take the log times of readings that are being offered");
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
    /// So it is if the `next` retires a sensor, whose readings may still be queued at a broker or kept aside.
    pub(super) fn seal_old_fleet(&mut self, now: Now, next: Option<(Cursor, &Layout)>) {
        let layout = &self.numbering.layout;
        let retires_any = next.is_some_and(|(_, next)| retires_a_sensor(next, layout.fleet));
        let has_period = layout.sensors.iter().any(|it| it.retired.is_none() && it.profile().period.is_some());
        let is_over = next.is_some_and(|(cursor, _)| self.has_left_behind(layout.fleet, cursor));
        // The fleet of a depot that is being brought back ended when it heard of its retirement.
        let is_retired = self.config().is_some_and(|config| config.is_retired());
        if !(has_period || retires_any) || is_over || is_retired || self.log.last_time().is_none() {
            return;
        }
        self.seal_to_present(now);
    }

    pub(super) fn seal_to_present(&mut self, now: Now) {
        // The welcome is about to commit it to this clock anyway.
        self.clock.commit();
        let time = self.clock.at(now) - 1;
        if self.standing.is_offering() {
            return self.seal_without_write(time);
        }
        if let Err(error) = self.seal(time) {
            // The change is taken all the same, since it may be what makes room.
            tracing::error!(%error, "cannot seal the log before a change of the fleet");
        }
        self.seal_without_write(time);
    }

    pub(super) fn seal_without_write(&mut self, time: Time) {
        if let Standing::Offering(offering) = &mut self.standing {
            offering.promised = offering.promised.max(time);
        } else if time > self.sealed {
            let firm = self.unwritten_seal.map_or(self.sealed, |it| it.0);
            (self.sealed, self.unwritten_seal) = (time, Some((firm, time)));
        }
    }

    /// How far the log is sealed for a process that starts after a crash.
    pub(super) fn firmly_sealed(&self) -> Time {
        let last = self.log.last_time().unwrap_or(-1);
        self.unwritten_seal.filter(|it| last < it.1).map_or(self.sealed, |it| it.0.max(last))
    }
}

/// Whether a name has ceased to work at a depot since this version of the fleet. A relabel leaves it working.
fn retires_a_sensor(layout: &Layout, since: Version) -> bool {
    let working = HashSet::<_>::from_iter(layout.sensors.iter().filter(|it| it.retired.is_none()).map(|it| &it.name));
    layout.sensors.iter().any(|it| it.retired > Some(since) && !working.contains(&it.name))
}
