//! Tells the root how far ahead this log is, before anything is reported past the end of a rule.
//!
//! The root places that end by the lead that the log had when it was last heard. A start can change the lead: a fast clock
//! adds to it, and time spent switched off takes from it.

use std::io;

use tiertrack_query::{Log, Starts, Time};

use super::Depot;
use super::settlement::{MOST_BOOTS, Search};
use tiertrack_protocol::clock::PeerClock;
use tiertrack_protocol::message::{DepotToHub, LogTimes, Offer, Welcome};
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::CLOCK_TOLERANCE;
use tiertrack_protocol::{Conn, Now};

impl<L: Log> Depot<L> {
    /// Answers a welcome with an offer of its log times, if a rule may end in the wrong place, and returns whether it did.
    pub(super) fn offers_log_times(&mut self, now: Now, conn: Conn, hub: PeerClock, welcome: &Welcome) -> bool {
        let Some(((began, started), root)) = self.untold_start.zip(welcome.heartbeat.wall_offset) else { return false };
        let log_time = self.clock.at(now);
        let lead = Duration::between(root.at(hub.at(now.mono)), log_time);
        let is_in_doubt =
            |until: Time| until > welcome.cursor.time && (lead > CLOCK_TOLERANCE || until > log_time + CLOCK_TOLERANCE);
        // Once the root has confirmed a report, it knows the lead.
        if self.confirmed >= 0
            || !self.numbering.layout.monitors.iter().filter_map(|it| it.terms.until).any(is_in_doubt)
        {
            return false;
        }
        // A clock that has been set forward since has not had this lead all along.
        let (began, starts) = match log_time > began + (now.mono - started) {
            true => (log_time, Starts::default()),
            false => (began, self.starts(welcome.cursor.time, began).unwrap_or_default()),
        };
        let (last_round, config) = self.offer_round;
        let round = last_round + u32::from(config != Some(welcome.digest));
        self.offer_round = (round, Some(welcome.digest));
        let log_times = Some(LogTimes { boot: self.boot, round, began, now: log_time, most_lead: lead, starts });
        let offer = Offer { log_times, ..Offer::default() };
        self.parents.send(now.mono, conn, DepotToHub::Offer { session: welcome.session, offer }, &mut self.out);
        true
    }

    /// The answer to an earlier round will not do, since the last may yet move an end that a report would have passed.
    pub(super) fn answers_last_offer(&self, id: u64) -> bool {
        id == LogTimes::answer_to(self.boot, self.offer_round.0)
    }

    /// What the log shows of the starts after the time that is `covered`, of which this one `began` at some log time.
    fn starts(&self, covered: Time, began: Time) -> io::Result<Starts> {
        let search = Search { log: &self.log, gaps: self.log.gaps() };
        let (mut earlier, mut from, end) = (Vec::new(), covered, self.inherited);
        let last_reading = |from, by| {
            let count = search.near(by)?.1.mark.count;
            search.first(from, by, |tip| tip.mark.count >= count)
        };
        while from < end {
            let boot = search.near(from)?.1.mark.boot;
            // The rest of a great many are taken as one.
            let next = match earlier.len() < MOST_BOOTS {
                true => search.first(from + 1, end + 1, |tip| tip.mark.boot != boot)?,
                false => last_reading(from, end)?,
            };
            if next > end || next == from {
                break;
            }
            earlier.push((if earlier.len() < MOST_BOOTS { last_reading(from, next - 1)? } else { from }, next));
            from = next;
        }
        Ok(Starts { earlier, last: (last_reading(from.min(end), end)?, began), is_carried_on: began <= end })
    }
}
