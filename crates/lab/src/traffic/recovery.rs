//! How the depots that `storm --variant long` cuts off come back, and what that does to the others.
//!
//! A depot whose own link then has an everyday drop is left out from that moment.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use tiertrack_check::faults::{Fault, Faults};
use tiertrack_query::{Catalog, Millis};

use super::tally::Sighting;
use crate::bench::schedule::Target;
use crate::bench::workload::Workload;

/// A depot is current once it is not stale, and is covered past its return and to within a beat and a second.
pub(super) const CURRENT_WITHIN: Millis = 3000;

/// A time is null if the run ended first.
pub(super) fn figures(
    (workload, catalog): (&Workload, &Catalog),
    faults: &Faults,
    sightings: &[Sighting],
) -> [(&'static str, Value); 4] {
    let cuts = workload.schedule.iter().filter(|it| it.fault == Fault::Cut);
    let returned_at = cuts.clone().map(|it| it.during.end).max().unwrap_or(0);
    let away =
        BTreeSet::from_iter(cuts.filter_map(|it| if let Target::Depot(no) = it.target { Some(no) } else { None }));
    let quiet = catalog.depots.iter().filter(|it| it.stale_after.is_quiet());
    let quiet = BTreeSet::from_iter(quiet.filter_map(|it| workload.fleet.depot(&it.name)));
    let since = &sightings[sightings.partition_point(|it| it.at <= returned_at)..];
    // In order, with those that it never held for at the end.
    let times_until = |mut waiting: BTreeSet<usize>, holds: &dyn Fn(&Sighting) -> bool| {
        let mut took = Vec::new();
        for it in since {
            let has_dropped = !faults.has_path(it.depot, returned_at + 1, it.at);
            if (has_dropped || it.at - it.age >= returned_at && holds(it)) && waiting.remove(&it.depot) {
                took.extend((!has_dropped).then_some(Some(it.at - returned_at)));
            }
        }
        took.extend(waiting.iter().map(|_| None));
        took
    };
    let current = times_until(&away - &quiet, &|it| !it.is_stale && it.age <= CURRENT_WITHIN);
    let settled = times_until(away.clone(), &|it| !it.owes);
    let others = since.iter().filter(|it| it.is_stale && !away.contains(&it.depot) && faults.is_owed(it.depot, it.at));
    [
        ("recovery_median_ms", json!(current.get(current.len() / 2))),
        ("recovery_ms", json!(current.last())),
        ("settled_ms", json!(settled.last())),
        ("others_turned_stale", json!(BTreeSet::from_iter(others.map(|it| it.depot)).len())),
    ]
}
