//! Up to release 0.5.0, restored roots gathered the history from every hub, and then waited for every depot.

use std::collections::BTreeMap;

use tiertrack_protocol::history::Head;
use tiertrack_query::HubId;

use super::{Step, Steps};
use crate::{Error, Value};

pub const STEPS: Steps = &[
    ("State", Step::Rewrite(name_the_phase)),
    ("CatchUp", Step::Drop(&["restored_at", "unheard"])),
    ("Registry", Step::Drop(&["new_keys", "former_root_keys"])),
];

fn name_the_phase(state: &mut Value) -> Result<(), Error> {
    let Ok(mut old) = state.take("gathering") else { return Ok(()) };
    let unit = |name| Value::variant(name, Value::UNIT);
    let is_waiting = state.copy::<Option<i64>>("catch_up.restored_at").is_ok_and(|at| at.is_some());
    let origin = match is_waiting {
        true => Value::variant("Epoch", Value::record([("blocks", 0.into()), ("is_accepted", false.into())])),
        false => unit(if old.copy("is_upgrade").unwrap_or(false) { "Upgrade" } else { "Founding" }),
    };
    if is_waiting {
        state.set("catch_up.reached", Value::Map(Vec::new()))?;
    }
    let wait = unit(if old.copy("bars_changes")? { "History" } else { "None" });
    let head = |it: Head| {
        Value::record([("blocks", (it.blocks as u64).into()), ("first", it.first.into()), ("last", it.last.into())])
    };
    let heads: BTreeMap<HubId, (Head, Standing)> = old.copy("heads")?;
    let parted = heads.iter().filter(|(_, it)| it.1 == Standing::Parted).map(|(&hub, _)| hub.into());
    let mut gathering = vec![("parted", Value::List(parted.collect()))];
    gathering.extend(["asked", "turned_up", "abandoned"].into_iter().filter_map(|it| Some((it, old.take(it).ok()?))));
    gathering.extend(state.take("history.forks").ok().map(|forks| ("forks", forks)));
    let witnesses = old.get("witnesses").ok().and_then(|it| it.items().next());
    gathering.push(("witnesses", witnesses.map(|it| it.get("roots").cloned()).transpose()?.into()));
    let heads = heads
        .into_iter()
        .map(|(hub, it)| (hub.into(), Value::List(vec![head(it.0), (it.1 != Standing::Unheard).into()])));
    let mut fields = vec![("origin", origin), ("wait", wait), ("heads", Value::Map(heads.collect()))];
    for (field, was) in [("shown", "settled"), ("given_up", "given_up"), ("put_off", "put_off")] {
        fields.extend(old.take(was).ok().map(|value| (field, value)));
    }
    fields.push(("gathering", Value::record(gathering)));
    state.set("restore", Value::record(fields))
}

#[derive(PartialEq, serde::Deserialize)]
enum Standing {
    Unheard,
    Ahead,
    Parted,
}
