//! When a hub reports.
//!
//! Depots report on the hub's beat, and the hub follows as soon as the last of them is in, so the two waits do not add.
//! When the governor holds a report back, nothing queues up: a later one covers more.

use tiertrack_query::{DepotId, Millis};

use super::Hub;
use super::uplink::RETRY;
use crate::message::{Home, HubToRoot, Initials, Strain};

/// The longest wait for a depot's report: a round trip and one retransmission on a cellular link.
const GATHER: Millis = 650;
/// A depot that misses the gathering waits for the next beat, unless the root's word of it would then be this old. At the
/// lesser age it would have no time to move if this hub failed, but only one depot in a beat is worth a report for that.
const AT_RISK: Millis = 4000;
const NEARLY_STALE: Millis = 5500;
/// A hub calls itself throttled once something has waited this long, and until nothing has for a whole beat.
const LATE: Millis = 500;
/// It says so too when a depot has waited this long to be looked up, and then again before the root forgets.
const UNNAMED: Millis = 2000;
const UNNAMED_EVERY: Millis = 15_000;

#[derive(Default)]
pub(super) struct Rhythm {
    /// The last beat that was reported.
    beat: i64,
    /// The last beat in which it could not be, and the link was tried instead.
    probed: i64,
    /// The last beat in which a straggler was forwarded.
    straggled: i64,
    sent_at: Millis,
    /// A report is wanted ahead of the beat.
    hurried: bool,
    /// Depots have been adopted, and the root has had no report of them yet.
    pub has_newcomers: bool,
    /// The IP bytes of the report that the governor has refused. Another is drafted only once that much could go.
    draft_bytes: u64,
    pub strain: Strain,
    /// The governor is holding a report back.
    is_refused: bool,
    /// Since when the governor has been holding something back, and when that last went on for too long.
    blocked_since: Option<Millis>,
    late_at: Option<Millis>,
    /// When the root was last told of depots that are waiting, and of which.
    pleaded: (Millis, Initials),
    /// Guests to send home after the next routine report, when their cursors at the root are least likely to move.
    pub recall: Vec<(Home, Vec<DepotId>)>,
}

impl Rhythm {
    pub fn hurry(&mut self) {
        self.hurried = true;
    }

    /// A sync has voided the reports in flight, which may include the one that was to make up a delay.
    pub fn start_again(&mut self, clock: Millis, has_news: bool) {
        (self.hurried, self.late_at) = (self.hurried || has_news, self.late_at.and(Some(clock)));
    }

    pub fn is_thrifty(&self) -> bool {
        self.strain >= Strain::Thrifty
    }

    pub fn is_throttled(&self) -> bool {
        self.late_at.is_some()
    }

    /// Carries on from what a new leader believes.
    pub fn resume(&mut self, clock: Millis, throttled: bool) {
        self.late_at = throttled.then_some(self.late_at.unwrap_or(clock));
    }
}

impl Hub {
    pub(super) fn beat(&self) -> i64 {
        self.clock / self.tuning.beat
    }

    /// Whether there is room for what can wait: parking, drill-down, and the steps of a long catch-up.
    pub(super) fn has_spare_budget(&self) -> bool {
        let governor = &self.uplink.governor;
        self.uplink.is_idle() && !self.rhythm.is_refused && governor.available(self.clock) >= governor.cushion()
    }

    /// Takes note of a depot's report, given when the last one that the root was told of was confirmed.
    pub(super) fn note_report(&mut self, told_confirmed: Option<Millis>) {
        if self.rhythm.strain == Strain::Halved {
            return;
        }
        let next_report = (self.beat() + 1) * self.tuning.beat + GATHER;
        let oldest = if self.rhythm.straggled < self.beat() { AT_RISK } else { NEARLY_STALE };
        if self.rhythm.beat == self.beat() && told_confirmed.is_some_and(|at| next_report - at > oldest) {
            self.rhythm.straggled = self.beat();
            // After an outage this is true of every depot, and they must not have a report each.
            self.arrivals.note(self.clock);
        }
    }

    /// Returns when to call again.
    pub(super) fn report_if_due(&mut self) -> Millis {
        if !self.has_root() {
            return Millis::MAX;
        }
        let (beat, period) = (self.beat(), self.tuning.beat);
        let gathered_at = beat * period + GATHER.min(period / 2);
        let is_routine = beat > self.rhythm.beat && (self.clock >= gathered_at || self.has_gathered());
        let is_resting = self.rhythm.strain == Strain::Halved && !self.rhythm.hurried;
        let is_wanted = self.rhythm.hurried || (is_routine && !(is_resting && beat == self.rhythm.beat + 1));
        let is_outdated = self.members.values().any(|member| member.wanted != member.charter.digest);
        let is_ready = self.term().is_some() && !is_outdated && !self.awaits_clock();

        // A link with nothing in flight cannot be seen to stall, so a hub that is waiting for an answer says something.
        if is_routine && !is_ready && self.uplink.is_idle() && std::mem::replace(&mut self.rhythm.probed, beat) < beat {
            self.uplink.send(&HubToRoot::Claim(0));
        }
        // A catch-up that was held back is late until its last step has gone, and a report until it can be made again.
        let is_catching_up = self.members.values().any(|member| member.behind);
        if let Some(late_at) = self.rhythm.late_at.as_mut().filter(|_| is_catching_up || !is_ready) {
            *late_at = self.clock;
        }
        // A report that was refused is still late while the next beat is being gathered.
        let is_blocked = is_ready && if is_wanted { !self.try_report(is_routine) } else { self.rhythm.is_refused };
        let is_starving = is_catching_up && !self.has_spare_budget();
        let is_halved = self.rhythm.strain == Strain::Halved && !self.members.is_empty();
        self.note_blockage(is_blocked || is_starving || is_halved || self.uplink.is_backed_up(self.clock));
        let next = if beat > self.rhythm.beat && self.clock < gathered_at { gathered_at } else { (beat + 1) * period };
        if self.rhythm.blocked_since.is_some() { next.min(self.clock + RETRY) } else { next }
    }

    /// Returns false if the governor holds it back.
    fn try_report(&mut self, is_routine: bool) -> bool {
        self.rhythm.is_refused = !self.uplink.is_idle() || !self.send_report(is_routine);
        if self.rhythm.is_refused {
            return false;
        }
        (self.rhythm.hurried, self.rhythm.has_newcomers) = (false, false);
        self.lend();
        if is_routine {
            self.rhythm.beat = self.beat();
            // This passes the report, so it waits for the one after that which made up the delay.
            if self.rhythm.late_at.take_if(|at| self.clock - *at >= self.tuning.beat).is_some() {
                self.uplink.insist(&HubToRoot::Throttled(false));
            }
            std::mem::take(&mut self.rhythm.recall).iter().for_each(|(home, depots)| self.send_home(home, depots));
        }
        true
    }

    /// A report that cannot be paid for is thrown away rather than queued. One that trickled out would be old when it
    /// arrived, would keep lookups waiting, and would be wasted by any sync in between.
    fn send_report(&mut self, is_routine: bool) -> bool {
        let Rhythm { draft_bytes, sent_at, has_newcomers, .. } = self.rhythm;
        let (governor, since_last) = (&self.uplink.governor, self.clock - sent_at);
        // Depots that have just moved here are shown under their old hub until it goes, and the pool has a reserve for it.
        let is_paid = has_newcomers || governor.is_ample;
        if !is_paid && !governor.allows(self.clock, draft_bytes, since_last) {
            return false;
        }
        let beats = if is_routine { self.beat() - self.rhythm.beat } else { 0 };
        let Some(report) = self.compose(beats.try_into().unwrap_or(u32::MAX)) else { return true };
        let message = HubToRoot::Report(report);
        let sent =
            if is_paid { Ok(self.uplink.send(&message)) } else { self.uplink.offer(self.clock, &message, since_last) };
        self.rhythm.draft_bytes = sent.err().unwrap_or(0);
        let (Ok(ip_bytes), HubToRoot::Report(report)) = (sent, &message) else { return false };
        if has_newcomers {
            tracing::info!(ip_bytes, "reported the depots that the root has given");
        }
        self.take_as_sent(report);
        self.rhythm.sent_at = self.clock;
        true
    }

    fn note_blockage(&mut self, is_blocked: bool) {
        self.rhythm.blocked_since = is_blocked.then(|| self.rhythm.blocked_since.unwrap_or(self.clock));
        // After a spell without a root, depots may be stale before the usual wait is over.
        let is_short = self.uplink.is_idle() || self.uplink.is_backed_up(self.clock);
        let is_nearly_stale = !self.members.is_empty() && self.clock - self.rhythm.sent_at >= NEARLY_STALE;
        let patience = if is_short && is_nearly_stale { 0 } else { LATE };
        let is_late = self.rhythm.blocked_since.is_some_and(|since| self.clock - since >= patience);
        if is_late && self.rhythm.late_at.replace(self.clock).is_none() {
            self.uplink.insist(&HubToRoot::Throttled(true));
        }
        self.plead();
    }

    /// Depots that wait here are shown under their old hubs, which the root must name as throttled too.
    fn plead(&mut self) {
        let (pleaded_at, told) = self.rhythm.pleaded;
        if !self.rhythm.is_throttled() || self.uplink.is_idle() || self.clock - pleaded_at < UNNAMED {
            return;
        }
        let strangers = || self.strangers_since(self.clock - UNNAMED);
        if strangers().any(|name| !told.may_have(name) || self.clock - pleaded_at >= UNNAMED_EVERY) {
            let names = strangers().fold(Initials::default(), Initials::with);
            self.rhythm.pleaded = (self.clock, names);
            self.uplink.insist(&HubToRoot::Waiting(names));
        }
    }
}
