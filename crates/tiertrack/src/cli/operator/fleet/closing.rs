//! What `fleet apply` says before it retires a depot. A depot's name is its identity, so a new name in the files is another depot.

use anyhow::bail;
use tiertrack_query::FleetDiff;

use super::{NAMES_SHOWN, up_to};

/// Refuses a change that would leave sensors with no machine to take their readings.
pub fn check(diff: &FleetDiff) -> anyhow::Result<()> {
    let is_stranded = |(_, old, new): &&(String, String, String)| {
        diff.depots_retired.contains(old) && diff.depots_added.contains(new)
    };
    let Some((_, old, new)) = diff.sensors_moved.iter().find(is_stranded) else { return Ok(()) };
    bail!(
        "a depot cannot be renamed, so nothing was changed: this would retire `{old}`, whose machine would then refuse every reading, \
         and move its sensors to `{new}`, which has no machine yet. To show another name, put that in a label. To replace the depot, \
         first add `{new}` and apply, let its machine join, and then move the sensors and retire `{old}`"
    )
}

pub fn warning(diff: &FleetDiff) -> Option<String> {
    let names = (!diff.depots_retired.is_empty()).then(|| up_to(NAMES_SHOWN, &diff.depots_retired))?;
    Some(format!("a retired depot's machine refuses every reading from then on, and its excursions end: {names}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sensors_may_leave_a_retired_depot_only_for_one_that_was_there_before() {
        let closing = FleetDiff {
            depots_retired: vec!["Bath".into()],
            sensors_moved: vec![("fridge".into(), "Bath".into(), "York".into())],
            ..FleetDiff::default()
        };
        assert!(check(&closing).is_ok() && warning(&closing).is_some_and(|it| it.contains("Bath")));
        let renaming = FleetDiff { depots_added: vec!["York".into()], ..closing };
        assert!(check(&renaming).is_err_and(|it| it.to_string().contains("first add `York`")));
        assert!(check(&FleetDiff { depots_retired: Vec::new(), ..renaming }).is_ok());
    }
}
