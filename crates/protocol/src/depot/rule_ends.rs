//! Tells the root how far ahead this log is, before anything is reported past the end of a rule.
//!
//! The root places that end by the lead that the log had when it was last heard. A start can change the lead: a fast clock
//! adds to it, and time spent switched off takes from it.

use tiertrack_query::{Log, Time};

use super::Depot;
use crate::clock::PeerClock;
use crate::message::{DepotToHub, LogTimes, Offer, Welcome};
use crate::time::Duration;
use crate::timing::CLOCKS_SECOND;
use crate::{Conn, Now};

impl<L: Log> Depot<L> {
    /// Answers a welcome with an offer of its log times, if a rule may end in the wrong place, and returns whether it did.
    pub(super) fn offers_log_times(&mut self, now: Now, conn: Conn, hub: PeerClock, welcome: &Welcome) -> bool {
        let Some(((began, started), root)) = self.untold_start.zip(welcome.heartbeat.wall_offset) else { return false };
        let log_time = self.clock.at(now);
        let lead = Duration::between(root.at(hub.at(now.mono)), log_time);
        let is_in_doubt =
            |until: Time| until > welcome.cursor.time && (lead > CLOCKS_SECOND || until > log_time + CLOCKS_SECOND);
        // Once the root has confirmed a report, it knows the lead.
        if self.confirmed >= 0
            || !self.numbering.layout.monitors.iter().filter_map(|it| it.terms.until).any(is_in_doubt)
        {
            return false;
        }
        // A clock that has been set forward since has not had this lead all along.
        let began = if log_time > began + (now.mono - started) { log_time } else { began };
        let log_times = Some(LogTimes { boot: self.boot, began, now: log_time, most_lead: lead });
        let offer = Offer { log_times, ..Offer::default() };
        self.parents.send(now.mono, conn, DepotToHub::Offer { session: welcome.session, offer }, &mut self.out);
        true
    }
}
