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

/// "A node that lacks a fact which another node may hold waits for that node." A depot that has not reported since it restarted cannot
/// tell that its disk has all that had counted, and the archive may hold the rest. One that has reported, even to the lost roots, can.
pub(super) fn may_await_archive(
    watched: &Watched,
    faults: &Faults,
    (depot, source): (usize, &Source),
    time: Ms,
) -> bool {
    let Some(epoch) = watched.epochs.iter().rfind(|it| it.noticed <= time) else { return false };
    let Some(restart) =
        faults.of(Node::Depot(depot)).filter(|it| it.fault.kills() && it.from < time).map(|it| it.to).max()
    else {
        return false;
    };
    let sightings = &watched.depots[depot].sightings;
    let covered_by =
        |time| sightings.iter().filter(|seen| seen.from <= time).filter_map(|it| it.source.covered_to).max();
    let mut outages = watched.archive.iter().flat_map(|it| &it.outages);
    source.covered_to < Some(epoch.noticed)
        && outages.any(|it| (it.start..it.end + GRACE).contains(&time))
        && covered_by(time) <= covered_by(restart).max(Some(restart))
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

#[test]
fn only_a_depot_that_has_not_reported_since_it_restarted_may_await_the_archive() {
    use super::archive::Archive;
    use super::fleet::Fleet;
    use super::record::{Sighting, Timeline};

    let fleet = Fleet::parse("depot,hub\nd1,h1\n", "sensor,depot\nt1,d1\n").unwrap();
    let source = |second: Ms| Source { covered_to: Some(second * 1000), ..Source::default() };
    let shown = |(at, to): (Ms, Ms)| {
        let at = at * 1000;
        Sighting { source: source(to), first: at, last: at, from: at, until: at, received: [at; 2] }
    };
    // It is covered to 90 s. An epoch at 100 s takes that back to 10 s, and the archive is away from 95 s to 200 s.
    let is_excused = |(fault, at): (Fault, Ms), noticed: &[Ms], covered_to: Ms, time: Ms| {
        let outage = Outage { node: "d1".into(), fault, from: at * 1000 - 500, to: at * 1000 };
        let faults = Faults::new(&fleet, &["r1".into()], 0, vec![outage]).unwrap();
        let sightings = [(11, 10), (91, 90), (110, covered_to)].map(shown).into();
        let watched = Watched {
            depots: vec![Timeline { sightings, ..Timeline::default() }],
            epochs: noticed.iter().map(|at| Epoch { noticed: at * 1000, accepted: Some(at * 1000) }).collect(),
            archive: Some(Archive { outages: Vec::from_iter(Some(95_000..200_000)), ..Archive::default() }),
            ..Watched::default()
        };
        may_await_archive(&watched, &faults, (0, &source(covered_to)), time * 1000)
    };
    let kill = |at| (Fault::Kill, at);
    assert!(is_excused(kill(92), &[100], 10, 150) && is_excused(kill(120), &[100], 10, 229));
    assert!(!is_excused(kill(50), &[100], 10, 150), "it has reported to the lost roots");
    assert!(!is_excused(kill(120), &[100], 109, 150), "it has reported to the new ones");
    assert!(!is_excused(kill(160), &[100], 10, 150), "it has yet to restart");
    assert!(!is_excused((Fault::Pause, 92), &[100], 10, 150), "it has only paused");
    assert!(!is_excused(kill(92), &[], 10, 150), "there is no epoch");
    assert!(!is_excused(kill(92), &[100], 10, 230), "the archive has been back for 30 s");
}
