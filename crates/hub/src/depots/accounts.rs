//! Keeps one depot's entries and events from taking the whole traffic limit.
//!
//! An honest depot marks its own history as a backlog. A stolen key need not, and can send a little less than a backlog at every
//! beat. So the hub keeps an account too, and stages whatever overdraws it. That then waits for spare budget, and is not refused.

use tiertrack_query::{DepotId, Layout};

use crate::Hub;
use tiertrack_protocol::backlog::{MOST_LATE, MOST_OLD, Quota};
use tiertrack_protocol::message::DepotReport;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::validate::Fault;

/// A made-up event can take as many bytes as this many ordinary entries.
const EVENT_WEIGHT: usize = 8;

/// In entries. It outlasts the depot's stay at this hub, or a move would fill it again.
pub(crate) struct Account {
    balance: usize,
    at: Mono,
}

/// More than live sensors can cause in a beat: an end and an amendment for each measure, an event for each sensor under each
/// rule, and the history that a depot allows itself in two seconds.
fn routine(layout: &Layout, quota: Quota) -> usize {
    let tracks: usize = layout.monitors.iter().map(|monitor| monitor.sensors.len()).sum();
    2 * layout.measures.len() + EVENT_WEIGHT * tracks + (Duration::from_secs(2) / quota.earns_every) as usize
}

impl Hub {
    /// Charges a member for a report, unless that would overdraw its account. Returns whether it did. A payment that has a grant is free. One
    /// that has none cannot be staged, so it must fit.
    pub(super) fn charge(&mut self, depot: DepotId, report: &mut DepotReport, is_whole: bool) -> Result<bool, Fault> {
        let layout = self.members.get(&depot).map(|member| &member.config().layout);
        let is_granted = layout.is_some_and(|layout| self.debts.hear(self.clock, depot, layout, report));
        let paid = if is_granted { 0 } else { report.paid.len() };
        report.paid_events *= u32::from(is_granted);
        let events = report.excursions.len().saturating_sub(report.paid_events as usize);
        if is_whole && self.withdraw(depot, report, paid + report.entries.len() + EVENT_WEIGHT * events) {
            return Ok(true);
        }
        self.withdraw(depot, report, paid).then_some(false).ok_or("it pays what it has no leave to")
    }

    fn withdraw(&mut self, depot: DepotId, report: &DepotReport, weight: usize) -> bool {
        let Some(member) = self.members.get(&depot).filter(|_| weight > 0) else { return true };
        let quota = Quota::of(&member.config().layout);
        let (routine, now) = (routine(&member.config().layout, quota), self.horizon().0);
        let beat = self.tuning.beat.as_millis() as usize;
        let earned = |time: Duration, rate: usize| (time.as_millis().max(0) as usize).saturating_mul(rate) / beat;
        // A catch-up earns for the log time that it covers, but no log that runs ahead does.
        let caught_up = Duration::between(member.latest().cursor().time.min(now), report.cursor.time.max(-1).min(now));
        let (most, from_spare) = (quota.step + 2 * routine, if self.has_spare_budget() { MOST_OLD } else { 0 });
        let account = self.accounts.entry(depot).or_insert(Account { balance: most, at: self.clock });
        let waited = self.clock - std::mem::replace(&mut account.at, self.clock);
        let balance = (account.balance + earned(waited, routine + from_spare)).min(most);
        let left = (balance + earned(caught_up - waited.min(self.tuning.beat), routine).min(MOST_LATE + 4 * routine))
            .checked_sub(weight);
        account.balance = left.unwrap_or(balance).min(most);
        left.is_some()
    }
}
