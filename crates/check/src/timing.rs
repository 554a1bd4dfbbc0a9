//! Lag and recovery, as the contract defines them, from what a client saw. Depots with a `stale_after` are left out of both.

use std::collections::BTreeMap;

use super::faults::{Fault, Faults, Node, Outage, clear_of};
use super::history::History;
use super::record::{Reach, Watched};
use super::{GRACE, Ms};

/// A depot has recovered once its slowest row is this near to the present.
const CURRENT_WITHIN: Ms = 3000;

/// Failures this close together are one cascade. They are planned at most 5 s apart, and finding a leader can take 5 s more.
const CASCADE_GAP: Ms = 12_000;

/// When the clock starts for a failure of a hub or a root.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RecoveryFrom {
    EachFailure,
    /// At the last failure of the cascade that it is part of.
    LastFailure,
}

/// How many readings had each lag.
#[derive(Default)]
pub struct Lags(BTreeMap<Ms, u64>);

impl Lags {
    pub(super) fn add(&mut self, lag: Ms, readings: u64) {
        *self.0.entry(lag).or_default() += readings;
    }

    pub(super) fn merge(&mut self, other: Lags) {
        other.0.into_iter().for_each(|(lag, readings)| self.add(lag, readings));
    }

    pub fn quantile(&self, fraction: f64) -> Option<Ms> {
        let rank = self.0.values().sum::<u64>() as f64 * fraction;
        let mut seen = 0;
        let reaches_rank = |(_, readings): &(&Ms, &u64)| {
            seen += **readings;
            seen as f64 >= rank
        };
        self.0.iter().find(reaches_rank).map(|(lag, _)| *lag)
    }
}

/// Faults of one kind that began, or ended, at one moment.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Incident {
    pub moment: Ms,
    pub fault: Fault,
    /// The node that failed. None when depots came back from their own outage.
    pub node: Option<String>,
}

#[derive(Default)]
pub struct Timing {
    pub lag: Lags,
    /// The same, over the depots that had no backlog, and that no fault but an everyday drop affected.
    pub lag_elsewhere: Lags,
    /// For each 10 s of the run, or each fiftieth if that is longer, by its start. Only a depot whose hub has failed in the
    /// last 30 s is left out, so this shows one fault after another.
    pub lag_elsewhere_over_time: BTreeMap<Ms, Lags>,
    /// The oldest that the slowest row ever was while a depot was owed progress, throttled or not, with that depot and the time.
    pub oldest: (Ms, usize, Ms),
    /// For each incident, each depot that it affected and how long that took to recover.
    pub recoveries: BTreeMap<Incident, Vec<(usize, Ms)>>,
}

impl Timing {
    pub(super) fn of_depot(
        depot: usize,
        history: &History,
        watched: &Watched,
        faults: &Faults,
        recovery_from: RecoveryFrom,
        had_backlog: bool,
    ) -> Timing {
        let reaches = &watched.depots[depot].reaches;
        let wrong_clocks = faults.wrong_clocks(Some(depot));
        let counts = |from: Ms, to: Ms| faults.has_path(depot, from, to) && clear_of(&wrong_clocks, from, to);
        // What never happened is charged the rest of the run.
        let never = watched.answers.last().map_or(watched.end, |answer| answer.received.max(watched.end));
        let mut timing = Timing::default();

        let (mut affected, mut hub_failures) = (had_backlog, Vec::new());
        for (node, outage) in &faults.outages {
            let Some(incident) = incident(depot, *node, outage, watched, faults) else { continue };
            let in_cascade = recovery_from == RecoveryFrom::LastFailure && incident.node.is_some();
            let incident = if in_cascade { last_of_cascade(incident, faults) } else { incident };
            let current = |it: &&Reach| it.fresh && it.to > incident.moment && it.at - it.to <= CURRENT_WITHIN;
            let recovered = reaches.iter().find(current).map_or(never, |reach| reach.at);
            affected |= incident.fault != Fault::Drop;
            if matches!(node, Node::Hub(_)) {
                hub_failures.push(incident.moment - CURRENT_WITHIN..incident.moment + GRACE);
            }
            if counts(incident.moment, recovered) {
                timing.recoveries.insert(incident.clone(), vec![(depot, recovered - incident.moment)]);
            }
        }
        let stretch = ((watched.end - watched.start) / 50_000 * 1000).max(10_000);
        for (logged_at, readings) in &history.batches {
            let covered = reaches.get(reaches.partition_point(|reach| reach.to < *logged_at)).map_or(never, |it| it.at);
            if counts(logged_at - GRACE, covered) {
                timing.lag.add(covered - logged_at, readings.len() as u64);
                if clear_of(&hub_failures, *logged_at, *logged_at) {
                    let lags = timing.lag_elsewhere_over_time.entry((logged_at - watched.start) / stretch * stretch);
                    lags.or_default().add((covered - logged_at + 9) / 10 * 10, readings.len() as u64);
                }
                if !affected {
                    timing.lag_elsewhere.add(covered - logged_at, readings.len() as u64);
                }
            }
        }
        // Coverage is oldest just before it advances, or just before a fault ends what the depot is owed.
        let advances = reaches.iter().zip(reaches.iter().skip(1).map(|next| next.at).chain([never]));
        let mut faults_begin: Vec<_> = faults.outages.iter().map(|(_, outage)| outage.from - 1).collect();
        faults_begin.dedup();
        let faults_begin = faults_begin.into_iter().filter(|&at| at < never);
        let reach_at = |at: Ms| Some((reaches[..reaches.partition_point(|reach| reach.at <= at)].last()?, at));
        for (reach, at) in advances.chain(faults_begin.filter_map(reach_at)).filter(|&(_, at)| counts(at - GRACE, at)) {
            timing.oldest = timing.oldest.max((at - reach.to, depot, at));
        }
        timing
    }

    /// The oldest that the slowest row ever was, for a depot that had had a path for 30 s, whatever its excuse.
    pub fn coverage_age(&self) -> Ms {
        self.oldest.0
    }

    pub(super) fn merge(&mut self, other: Timing) {
        self.lag.merge(other.lag);
        self.lag_elsewhere.merge(other.lag_elsewhere);
        for (at, lags) in other.lag_elsewhere_over_time {
            self.lag_elsewhere_over_time.entry(at).or_default().merge(lags);
        }
        self.oldest = self.oldest.max(other.oldest);
        for (incident, depots) in other.recoveries {
            self.recoveries.entry(incident).or_default().extend(depots);
        }
    }
}

fn last_of_cascade(mut incident: Incident, faults: &Faults) -> Incident {
    let failures = || faults.outages.iter().map(|(_, outage)| outage).filter(|outage| outage.fault != Fault::Drop);
    while let Some(next) = failures().find(|next| (1..=CASCADE_GAP).contains(&(next.from - incident.moment))) {
        incident = Incident { moment: next.from, fault: next.fault, node: Some(next.node.clone()) };
    }
    incident
}

/// What `depot` has to recover from because of this outage, if anything.
fn incident(depot: usize, node: Node, outage: &Outage, watched: &Watched, faults: &Faults) -> Option<Incident> {
    let Outage { fault, from, to, .. } = *outage;
    let failed = || Some(outage.node.clone());
    match node {
        _ if !fault.takes_out() => None,
        Node::Depot(other) => (other == depot).then_some(Incident { moment: to, fault, node: None }),
        Node::Hub(hub) => (watched.depots[depot].hub_at(from) == Some(hub)).then_some(Incident {
            moment: from,
            fault,
            node: failed(),
        }),
        Node::Root => {
            Some(Incident { moment: if faults.roots_work(from, from) { from } else { to }, fault, node: failed() })
        }
    }
}
