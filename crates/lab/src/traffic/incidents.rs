//! How long each fault of a rehearsal took to recover from, as `bench` counts that, but to the second and by sources and not rows.

use tiertrack_check::faults::{Fault, Faults, Node, Outage};
use tiertrack_check::fleet::Fleet;
use tiertrack_query::{Catalog, Millis};

use super::recovery::CURRENT_WITHIN;
use super::tally::Sighting;

pub(super) struct Recovery<'a> {
    pub outage: &'a Outage,
    pub from: Millis,
    /// The depot that took longest, of those that had a path throughout.
    pub slowest: &'a str,
    pub took: Millis,
}

/// The quickest first. Everyday drops, and depots with a `stale_after`, are left out.
pub(super) fn recoveries<'a>(
    (fleet, catalog): (&'a Fleet, &Catalog),
    faults: &'a Faults,
    sightings: &[Sighting],
) -> Vec<Recovery<'a>> {
    let mut by_depot = vec![Vec::new(); fleet.depots.len()];
    sightings.iter().for_each(|it| by_depot[it.depot].push(it));
    let quiet = catalog.depots.iter().filter(|it| it.stale_after.is_quiet());
    quiet.filter_map(|it| fleet.depot(&it.name)).for_each(|depot| by_depot[depot].clear());

    let recovery = |(node, outage): &'a (Node, Outage)| {
        let from = match node {
            Node::Hub(_) => outage.from,
            Node::Root if faults.roots_work(outage.from, outage.from) => outage.from,
            _ => outage.to,
        };
        let of_depot = |(depot, seen): (usize, &Vec<&Sighting>)| {
            let (before, after) = seen.split_at(seen.partition_point(|it| it.at <= from));
            let is_affected = match *node {
                Node::Depot(other) => other == depot,
                Node::Hub(hub) => before.last()?.hub == Some(hub),
                Node::Root => true,
            };
            let is_current = |it: &&&Sighting| !it.is_stale && it.at - it.age > from && it.age <= CURRENT_WITHIN;
            let at = is_affected.then(|| after.iter().find(is_current).or(after.last()))??.at;
            faults.has_path(depot, from, at).then_some((at - from, depot))
        };
        let (took, depot) = by_depot.iter().enumerate().filter_map(of_depot).max()?;
        Some(Recovery { outage, from, slowest: &fleet.depots[depot].name, took })
    };
    let mut all = Vec::from_iter(faults.outages.iter().filter(|it| it.1.fault != Fault::Drop).filter_map(recovery));
    all.sort_by_key(|it| it.took);
    all
}
