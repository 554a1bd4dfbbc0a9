//! Restores without a vault. Roots then raise an alarm, and give no answer until an operator has let their coverage go back.
//!
//! The checker is told of an epoch only by that alarm, so one that begins in silence is judged as any answer that goes back. Counts, rows
//! and excursions are judged as ever.

use serde::{Deserialize, Serialize};

use super::faults::{Fault, Faults, Node, Outage};
use super::record::{Source, Watched};
use super::violation::{Kind, Violations};
use super::{GRACE, Ms};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Epoch {
    /// When its alarm was seen.
    pub noticed: Ms,
    /// When it was about to be accepted.
    pub accepted: Option<Ms>,
}

impl Epoch {
    /// No answer is owed while the operator waits.
    pub fn outages(self, roots: &[String]) -> impl Iterator<Item = Outage> {
        let (from, to) = (self.noticed, self.accepted.unwrap_or(self.noticed));
        roots.iter().map(move |root| Outage { node: root.clone(), fault: Fault::Cut, from, to })
    }
}

/// "A node that lacks a fact which another node may hold waits for that node." A depot that has restarted before it is covered again cannot
/// tell that its disk has all that had counted, and the archive may hold the rest.
pub(super) fn may_await_archive(
    watched: &Watched,
    faults: &Faults,
    (depot, source): (usize, &Source),
    time: Ms,
) -> bool {
    let Some(epoch) = watched.epochs.iter().rfind(|it| it.noticed <= time) else { return false };
    let mut outages = watched.archive.iter().flat_map(|it| &it.outages);
    source.covered_to < Some(epoch.noticed)
        && outages.any(|it| (it.start..it.end + GRACE).contains(&time))
        && faults.of(Node::Depot(depot)).any(|it| it.fault.kills() && it.from < time && Some(it.to) > source.covered_to)
}

pub(super) fn check(watched: &Watched, faults: &Faults, found: &mut Violations) {
    let mut since = Ms::MIN;
    for &Epoch { noticed, accepted } in &watched.epochs {
        if !faults.of(Node::Root).any(|it| it.fault == Fault::Restore && (since..noticed).contains(&it.from)) {
            found.add(Kind::Backward, noticed, || "an epoch has begun with no restore".into());
        }
        since = accepted.unwrap_or(watched.end);
        let Some(alerts) = watched.excursions.alerts.as_ref().filter(|_| !watched.excursions.rules.is_empty()) else {
            continue;
        };
        if !alerts.values().any(|at| (noticed..since).contains(at)) {
            found.add(Kind::Alarm, noticed, || "no new excursion paged while an epoch awaited its operator".into());
        }
    }
}
