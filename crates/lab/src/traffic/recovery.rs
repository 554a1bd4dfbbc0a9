//! How the depots that `storm --variant long` cuts off come back, and what that does to the others.
//!
//! A depot whose own link then has an everyday drop is left out of the time to be current.

use std::collections::BTreeSet;
use std::ops::Range;

use serde_json::{Value, json};
use tiertrack_check::faults::{Fault, Faults};
use tiertrack_protocol::message::HubReport;
use tiertrack_query::{Catalog, Cell, HubId, Key, Millis};

use super::node::START;
use super::tally::Sighting;
use crate::bench::plan::Variant;
use crate::bench::schedule::Target;
use crate::bench::workload::Workload;

/// A depot is current once it is not stale, and is covered past its return and to within a beat and a second.
pub(super) const CURRENT_WITHIN: Millis = 3000;

#[derive(Clone)]
pub(super) struct LongOutage {
    pub away: BTreeSet<usize>,
    pub during: Range<Millis>,
}

impl LongOutage {
    pub fn of(workload: &Workload) -> Option<LongOutage> {
        let cuts = workload.schedule.iter().filter(|it| it.fault == Fault::Cut);
        let during = cuts.clone().next().filter(|_| workload.plan.variant == Some(Variant::Long))?.during.clone();
        let away = cuts.filter_map(|it| if let Target::Depot(no) = it.target { Some(no) } else { None });
        Some(LongOutage { away: away.collect(), during })
    }
}

/// What has reached the roots of an outage's history.
#[derive(Default)]
pub(super) struct History {
    events: usize,
    entries: usize,
    /// So few entries would do, if each hub merged all its members'.
    rows: BTreeSet<(HubId, Key<Cell>)>,
}

impl History {
    pub fn note(&mut self, outage: &LongOutage, hub: HubId, report: &HubReport) {
        let before = START + outage.during.end;
        let keys = report.entries.keys().filter(|key| key.window < Some(before));
        self.entries += keys.clone().count();
        self.rows.extend(keys.map(|&key| (hub, key)));
        let members = report.members.iter().filter(|it| outage.away.contains(&(it.depot as usize)));
        let events = members.flat_map(|it| &it.excursions).chain(&report.excursions);
        self.events += events.filter(|it| it.at <= START + outage.during.end).count();
    }
}

/// A time is null if the run ended first.
pub(super) fn figures(
    (workload, catalog): (&Workload, &Catalog),
    faults: &Faults,
    sightings: &[Sighting],
    (LongOutage { away, during }, history): (&LongOutage, &History),
) -> [(&'static str, Value); 8] {
    let returned_at = during.end;
    let quiet = catalog.depots.iter().filter(|it| it.stale_after.is_quiet());
    let quiet = BTreeSet::from_iter(quiet.filter_map(|it| workload.fleet.depot(&it.name)));
    let since = &sightings[sightings.partition_point(|it| it.at <= returned_at)..];
    // In order, with those that it never held for at the end.
    let times_until = |mut waiting: BTreeSet<usize>, drops_excuse: bool, holds: &dyn Fn(&Sighting) -> bool| {
        let mut took = Vec::new();
        for it in since {
            let has_dropped = drops_excuse && !faults.has_path(it.depot, returned_at + 1, it.at);
            if (has_dropped || it.at - it.age >= returned_at && holds(it)) && waiting.remove(&it.depot) {
                took.extend((!has_dropped).then_some(Some(it.at - returned_at)));
            }
        }
        took.extend(waiting.iter().map(|_| None));
        took
    };
    let current = times_until(away - &quiet, true, &|it| !it.is_stale && it.age <= CURRENT_WITHIN);
    let settled = times_until(away.clone(), false, &|it| !it.owes);
    let listed = times_until(away.clone(), false, &|it| !it.owes_runs);
    let others = since.iter().filter(|it| it.is_stale && !away.contains(&it.depot) && faults.is_owed(it.depot, it.at));
    [
        ("recovery_median_ms", json!(current.get(current.len() / 2))),
        ("recovery_ms", json!(current.last())),
        ("runs_listed_ms", json!(listed.last())),
        ("history_events", json!(history.events)),
        ("history_entries", json!(history.entries)),
        ("history_rows", json!(history.rows.len())),
        ("settled_ms", json!(settled.last())),
        ("others_turned_stale", json!(BTreeSet::from_iter(others.map(|it| it.depot)).len())),
    ]
}
