//! A depot's note and totals.

use tiertrack_query::{SensorNo, Time, Version};

use super::{Step, Steps};
use crate::{Error, Value};

pub const STEPS: Steps = &[("SavedConfig", Step::Rewrite(inherit_facts))];

/// The note had the last log time of each earlier fleet, and of each sensor's earlier periods. The depot logs these as one record.
/// What depends on the log's own numbers is filled in by [`tiertrack_depot::SavedConfig::converted`].
fn inherit_facts(note: &mut Value) -> Result<(), Error> {
    let ended: Vec<(Version, Time)> = note.take("fleets")?.read()?;
    let changes: Vec<(SensorNo, Time)> = note.take("period_changes")?.read()?;

    let fleets = ended.iter().map(|it| it.0).chain([note.copy("config.layout.fleet")?]);
    let starts = [-1].into_iter().chain(ended.iter().map(|it| it.1.saturating_add(1)));
    let heard = starts.zip(fleets).map(|(from, fleet)| {
        let heard = Value::record([("version", 0.into()), ("fleet", fleet.into()), ("sensors", 0.into())]);
        Value::List(vec![from.into(), heard])
    });
    let changes = changes
        .iter()
        .map(|&(no, until)| Value::List(vec![until.saturating_add(1).into(), Value::from_iter([no, no])]));
    let facts = Value::record([
        ("count", 0.into()),
        ("last_at", Value::Option(None)),
        ("roots", 0.into()),
        ("heard", heard.collect()),
        ("periods", Value::List(Vec::new())),
        ("period_changes", changes.collect()),
    ]);
    note.set("inherited", Some(facts))
}
