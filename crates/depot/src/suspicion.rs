//! Welcomes that are well formed, but that a depot should not act on at one hub's first word.
//!
//! The depot cannot be sure that such a welcome is false, since its own clock or note may be what is wrong. So it hangs
//! up and asks other hubs. Any ordinary welcome ends the suspicion, and one that goes on coming with no other is believed.

use tiertrack_query::{Log, Time};

use super::Depot;
use tiertrack_protocol::message::Welcome;
use tiertrack_protocol::time::{ClockOffset, Mono};
use tiertrack_protocol::timing::{LONGEST_LEAP, SUSPECT_LAYOUT_WAIT, SUSPECT_LEAP_WAIT, SUSPICION_LAPSES};
use tiertrack_protocol::{Conn, DepotConfig, Now};

pub(super) struct Suspicion {
    /// The end of the log at this start, less the monotonic time then. No peer can move it.
    log_offset: Option<ClockOffset>,
    /// When the first and the last of a run of suspect welcomes came.
    run: Option<(Mono, Mono)>,
}

impl Suspicion {
    pub fn new(now: Now, last_logged: Option<Time>) -> Suspicion {
        Suspicion { log_offset: last_logged.map(|last| ClockOffset::new(last, now.mono)), run: None }
    }
}

impl<L: Log> Depot<L> {
    /// Whether to hang up on this welcome for now.
    pub(super) fn suspects(&mut self, now: Now, conn: Conn, welcome: &Welcome, config: &DepotConfig) -> bool {
        let (why, patience) = if self.has_older_fleet(config, welcome.restore_id) {
            ("it lacks a change of fleet that another hub brought", SUSPECT_LAYOUT_WAIT)
        } else if self.leaps(now, welcome) {
            ("it is over a day ahead of this depot's log and clock", SUSPECT_LEAP_WAIT)
        } else {
            self.suspicion.run = None;
            return false;
        };
        let has_other_hub = self.session.as_ref().is_some_and(|session| session.conn != conn);
        let run = self.suspicion.run.filter(|&(_, last)| now.mono - last <= SUSPICION_LAPSES && !has_other_hub);
        let since = run.map_or(now.mono, |(first, _)| first);
        self.suspicion.run = (now.mono - since < patience).then_some((since, now.mono));
        tracing::warn!(believed = self.suspicion.run.is_none(), "a welcome is suspect: {why}");
        self.suspicion.run.is_some()
    }

    /// Whether a hub has yet to hear of a change of fleet that another hub brought. Readings of new sensors may be in the log
    /// already, and a report under its layout would cover them without counting them. And later batches would be logged
    /// under an earlier version than one that may already be shown as in force.
    ///
    /// Roots that were restored from a backup may never hear of the change, so their word has to be taken.
    fn has_older_fleet(&self, config: &DepotConfig, restore_id: u64) -> bool {
        let note = self.note.as_ref().filter(|note| note.restore_id == restore_id);
        let (new, own) = (&config.layout, note.map(|note| &note.config.layout));
        own.is_some_and(|own| new.sensors.len() < own.sensors.len() || new.fleet < own.fleet)
    }

    /// Whether it would carry the log far beyond any time that the depot knows of. An empty log has nothing to lose.
    fn leaps(&self, now: Now, welcome: &Welcome) -> bool {
        let wall = now.wall.to_time();
        let known = self.suspicion.log_offset.map_or(wall, |offset| wall.max(offset.at(now.mono)));
        self.log.last_time().is_some() && welcome.cursor.time > (self.sealed + 1).max(known + LONGEST_LEAP)
    }
}
