//! Clocks, and where rules start and end.

use std::collections::{BTreeMap, BTreeSet};

use tiertrack_query::{DepotId, Time, Version};

use super::{Step, Steps};
use crate::{Error, Value};

pub const STEPS: Steps = &[
    ("State", Step::Rewrite(keep_ended_rules_for_those_that_owe)),
    ("Catalog", Step::Rewrite(place_rules)),
    ("ExcursionRule", Step::Drop(&["later_until", "moved_by", "late_retired"])),
    ("RuleTerms", Step::Drop(&["until"])),
    ("ExcursionRecord", Step::Drop(&["late_starts", "clocks_at_end"])),
    ("Repeat", Step::Drop(&["until"])),
    ("Liveness", Step::Drop(&["lead", "lead_epoch"])),
    ("Depot", Step::Drop(&["log_times_heard"])),
];

/// A rule ended at a log time, and now ends where a depot hears. So it must not come back for one that had been covered past that time.
fn keep_ended_rules_for_those_that_owe(state: &mut Value) -> Result<(), Error> {
    let place = |depot: &Value| Ok((depot.copy("reported.cursor.time")?, depot.copy("reported.cursor.version")?));
    let cursors: Vec<(Time, Version)> = state.get("depots")?.items().map(place).collect::<Result<_, Error>>()?;
    let Value::Map(rules) = state.get_mut("catalog.rules.by_id")? else { return Ok(()) };
    for (id, mut rule) in std::mem::take(rules) {
        if let Some(until) = rule.copy::<Option<Time>>("terms.until")? {
            let (later, born): (BTreeMap<DepotId, Time>, Version) =
                (rule.copy("later_until")?, rule.copy("terms.born")?);
            let kept_for: BTreeSet<DepotId> = rule.copy("kept_for")?;
            let owes = |&(depot, &(time, version)): &(DepotId, &(Time, Version))| {
                (kept_for.is_empty() || kept_for.contains(&depot))
                    && (time < later.get(&depot).map_or(until, |&own| own.max(until)) || version < born)
            };
            let owing = Vec::from_iter((0..).zip(&cursors).filter(owes).map(|(depot, _)| depot));
            if owing.is_empty() {
                continue;
            }
            rule.set("kept_for", Value::from_iter(owing))?;
        }
        rules.push((id, rule));
    }
    Ok(())
}

/// A rule keeps its start in each log. Those that have ended do so in one new version, which no depot has heard of.
fn place_rules(catalog: &mut Value) -> Result<(), Error> {
    let (depots, mut version) = (catalog.get("depots")?.items().count(), catalog.copy::<Version>("version")?);
    let ended = version.saturating_add(1);
    for rule in catalog.get_mut("rules.by_id")?.items_mut() {
        let (since, later): (Option<Time>, BTreeMap<DepotId, Time>) =
            (rule.copy("terms.since")?, rule.take("later_since")?.read()?);
        let start = |depot| since.max(later.get(&(depot as DepotId)).copied());
        rule.set("starts", Value::from_iter((0..depots).map_while(start)))?;
        if let Some(until) = rule.copy::<Option<Time>>("terms.until")? {
            rule.set("ended_at", Value::Option(Some(Box::new(until.into()))))?;
            rule.set("terms.ended", Value::Option(Some(Box::new(ended.into()))))?;
            version = ended;
        }
    }
    catalog.set("version", version)
}
