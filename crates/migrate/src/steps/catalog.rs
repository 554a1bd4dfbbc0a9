//! Fleets, queries, mappings and layouts.

use super::{Step, Steps};
use crate::{Error, Value};

pub const STEPS: Steps = &[
    ("Fleet", Step::Rewrite(keep_labels)),
    ("DepotEntry", Step::Drop(&["read_elsewhere"])),
    ("Layout", Step::Drop(&["read_elsewhere"])),
    ("Layout", Step::Rewrite(keep_only_lineage)),
    ("Lineage", Step::Drop(&["older", "older_columns"])),
    ("Catalog", Step::Drop(&["is_restored", "applied"])),
    ("DepotEntry", Step::Drop(&["filled", "moved"])),
    ("Layout", Step::Drop(&["applied", "moved"])),
    ("Layout", Step::Rewrite(part_stays_at_relabels)),
    ("Depot", Step::Drop(&["turns_since_restore", "revivals_paid_at"])),
    ("Depot", Step::Rename("may_claim_sensors", "is_unheard")),
    ("Rule", Step::Rewrite(|rule| rule.get_mut("every").map(|every| every.items_mut().for_each(in_utc)))),
    ("Watched", Step::Rewrite(|watched| watched.get_mut("every").map(in_utc))),
];

/// So a depot judges its log alike before and after its first config.
fn part_stays_at_relabels(layout: &mut Value) -> Result<(), Error> {
    let fleet = layout.get("fleet")?.clone();
    layout.set("history", Value::record([("stays_parted_to", fleet)]))
}

/// Windows had only a length, from 10 s to a day.
fn in_utc(every: &mut Value) {
    if let Value::Int(length) = *every {
        *every = Value::record([("length", Value::Int(length.clamp(10_000, 86_400_000)))]);
    }
}

fn keep_only_lineage(layout: &mut Value) -> Result<(), Error> {
    let lineage = layout.take("labels")?.take("lineage")?;
    layout.set("lineage", lineage)
}

/// Every other column of `sensors.csv` and `depots.csv` was a label, whatever its name has since come to mean.
fn keep_labels(fleet: &mut Value) -> Result<(), Error> {
    let is_label = |name: &String| !["period", "valid_min", "valid_max"].iter().any(|it| it.eq_ignore_ascii_case(name));
    let columns: Vec<String> = fleet.copy("sensor_labels")?;
    let of_depots: Vec<String> = fleet.copy("depot_labels")?;
    fleet.set("always_labels", Value::from_iter(columns.into_iter().filter(is_label).chain(of_depots)))
}
