//! When a hub reports.
//!
//! Depots report on the hub's beat, and the hub follows as soon as the last of them is in, so the two waits do not add.
//! When the governor holds a report back, nothing queues up: the report is thrown away, and a later one covers more.

use tiertrack_query::{DepotId, Millis};

use super::Hub;
use super::uplink::RETRY;
use crate::message::{Home, HubReport, HubToRoot};
use crate::packets::ip_bytes;

/// The longest wait for a depot's report: a round trip and one retransmission on a cellular link.
const GATHER: Millis = 650;
/// A depot that misses the gathering waits for the next beat, unless the root's word of it would then be this old.
const NEARLY_STALE: Millis = 5500;
/// A hub calls itself throttled after a report is this late, and until none has been for this long.
const LATE: Millis = 500;
const THROTTLE_LINGERS: Millis = 15_000;
/// Or for this long, if the pool is ample.
const BRIEF_THROTTLE: Millis = 4000;
/// A report with this many values shows what values cost in bulk. Until there has been one, they are taken to cost two
/// bytes each.
const BULK: usize = 500;
/// What a value costs on a new link.
const DEAREST_VALUE: usize = 3;

#[derive(Default)]
pub(super) struct Rhythm {
    /// The last beat that was reported.
    beat: i64,
    /// The last beat in which it could not be, and the link was tried instead.
    probed: i64,
    sent_at: Millis,
    /// The root's pool has plenty left, so there is no need to save up for a report.
    pub is_ample: bool,
    /// A report is wanted ahead of the beat.
    hurried: bool,
    /// Depots have been adopted, and the root has had no report of them yet.
    pub has_newcomers: bool,
    /// The bytes and values of the last bulky report.
    bulk: Option<(u64, usize)>,
    /// The same for the last few ordinary ones on this link, whose values are mostly well guessed.
    recent: Option<(u64, usize)>,
    /// About how large the report was that the governor last held back.
    refused: u64,
    blocked_since: Option<Millis>,
    throttled_until: Option<Millis>,
    /// Guests to send home after the next routine report, when their cursors at the root are least likely to move.
    pub recall: Vec<(Home, Vec<DepotId>)>,
}

impl Rhythm {
    pub fn hurry(&mut self) {
        self.hurried = true;
    }

    pub fn is_throttled(&self) -> bool {
        self.throttled_until.is_some()
    }

    /// Carries on from what a new leader believes.
    pub fn resume(&mut self, clock: Millis, throttled: bool) {
        (self.recent, self.bulk) = (None, None);
        self.throttled_until = throttled.then_some(self.throttled_until.unwrap_or(clock).max(clock + 2 * LATE));
    }

    /// Encoding cannot be undone, so a report's size has to be guessed.
    fn estimate(&self, values: usize) -> u64 {
        let (bytes, of) = self.recent.filter(|_| values < BULK).or(self.bulk).unwrap_or((2, 1));
        ip_bytes(values * bytes as usize / of + 1)
    }

    fn learn(&mut self, ip_total: u64, values: usize) {
        let bytes = ip_total.saturating_sub(ip_bytes(1));
        if values >= BULK {
            self.bulk = Some((bytes, values));
        } else if values > 0 {
            let (earlier, of) = self.recent.unwrap_or_default();
            self.recent = Some((earlier * 3 / 4 + bytes, of * 3 / 4 + values));
        }
    }
}

impl Hub {
    pub(super) fn beat(&self) -> i64 {
        self.clock / self.tuning.beat
    }

    /// Whether there is room for what can wait: parking, drill-down, and the steps of a long catch-up.
    pub(super) fn has_spare_budget(&self) -> bool {
        let governor = &self.uplink.governor;
        self.rhythm.refused == 0 && governor.available(self.clock) >= governor.burst() / 2
    }

    /// Takes note of a depot's report, given when the last one that the root was told of was confirmed.
    pub(super) fn note_report(&mut self, told_confirmed: Option<Millis>) {
        let next_report = (self.beat() + 1) * self.tuning.beat + GATHER;
        if self.rhythm.beat == self.beat() && told_confirmed.is_some_and(|at| next_report - at > NEARLY_STALE) {
            self.rhythm.hurry();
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
        let is_wanted = is_routine || self.rhythm.hurried;
        let is_outdated = self.members.values().any(|member| member.wanted != member.charter.digest);
        let is_ready = self.term().is_some() && !is_outdated && !self.awaits_clock();

        // A link with nothing in flight cannot be seen to stall, so a hub that is waiting for an answer says something.
        if is_routine && !is_ready && self.uplink.is_idle() && std::mem::replace(&mut self.rhythm.probed, beat) < beat {
            self.uplink.send(&HubToRoot::Throttled(self.rhythm.is_throttled()));
            return self.clock + RETRY;
        }
        let is_blocked = is_wanted && if is_ready { !self.try_report(is_routine) } else { !self.uplink.is_idle() };
        let is_starving = self.members.values().any(|member| member.behind) && !self.has_spare_budget();
        self.note_blockage(is_blocked || is_starving);
        if is_blocked {
            self.clock + RETRY
        } else if beat > self.rhythm.beat && self.clock < gathered_at {
            gathered_at
        } else {
            (beat + 1) * period
        }
    }

    /// Returns false if the governor holds it back.
    fn try_report(&mut self, is_routine: bool) -> bool {
        // Depots that have just moved here are shown under their old hub until it goes, and the pool has a reserve for it.
        let allows = |hub: &Hub, bytes| {
            let governor = &hub.uplink.governor;
            let can_borrow = hub.rhythm.is_ample && governor.available(hub.clock) >= bytes / 2;
            let is_paid = || can_borrow || governor.allows(hub.clock, bytes, hub.clock - hub.rhythm.sent_at);
            hub.uplink.is_idle() && (hub.rhythm.has_newcomers || is_paid())
        };
        if !allows(self, self.rhythm.refused) {
            return false;
        }
        let beats = if is_routine { self.beat() - self.rhythm.beat } else { 0 };
        if let Some(report) = self.compose(beats.try_into().unwrap_or(u32::MAX)) {
            let values = values_in(&report);
            self.rhythm.refused = self.rhythm.estimate(values);
            if !allows(self, self.rhythm.refused) {
                return false;
            }
            self.warn_of(values);
            self.take_as_sent(&report);
            let bytes = self.uplink.send(&HubToRoot::Report(report));
            self.rhythm.sent_at = self.clock;
            self.rhythm.learn(bytes, values);
        }
        (self.rhythm.hurried, self.rhythm.has_newcomers, self.rhythm.refused) = (false, false, 0);
        self.lend();
        if is_routine {
            self.rhythm.beat = self.beat();
            std::mem::take(&mut self.rhythm.recall).iter().for_each(|(home, depots)| self.send_home(home, depots));
        }
        true
    }

    fn note_blockage(&mut self, is_blocked: bool) {
        self.rhythm.blocked_since = is_blocked.then(|| self.rhythm.blocked_since.unwrap_or(self.clock));
        let relief = if self.rhythm.is_ample && self.uplink.is_idle() { THROTTLE_LINGERS - BRIEF_THROTTLE } else { 0 };
        if self.rhythm.blocked_since.is_some_and(|since| self.clock - since >= LATE) {
            self.throttle();
        } else if self.rhythm.throttled_until.take_if(|until| *until - relief <= self.clock).is_some() {
            self.uplink.send(&HubToRoot::Throttled(false));
        }
    }

    /// Call before sending this many values. If they will be a long time going, the root has to hear why first, since
    /// nothing can pass them.
    pub(super) fn warn_of(&mut self, values: usize) {
        if ip_bytes(values * DEAREST_VALUE) > self.uplink.governor.available(self.clock) {
            self.throttle();
        }
    }

    fn throttle(&mut self) {
        if self.rhythm.throttled_until.replace(self.clock + THROTTLE_LINGERS).is_none() {
            self.uplink.insist(self.clock, &HubToRoot::Throttled(true), &mut self.out);
        }
    }
}

fn values_in(report: &HubReport) -> usize {
    let per_depot = report.members.iter().map(|member| 1 + member.direct.len() + member.silent.len());
    let parked = report.parked.iter().map(|(_, spans)| spans.len());
    report.changes.len() + report.entries.len() + per_depot.chain(parked).sum::<usize>()
}
