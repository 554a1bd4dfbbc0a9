//! Depots that cannot report until the archive or a hub's disk works again, since only that may have their logs.

use serde::{Deserialize, Serialize};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::UNSURE_EVERY;
use tiertrack_query::{HubId, Time};

use super::State;

/// A hub's last word that it could not look everywhere for a depot's log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FailedSearch {
    hub: HubId,
    at: Mono,
    /// The wait is over once the depot is covered further.
    covered_to: Time,
}

impl State {
    pub(super) fn hear_unsure(&mut self, hub: HubId, depot: &str) {
        if let Some(&id) = self.index.depots.get(depot) {
            let search = FailedSearch { hub, at: self.now, covered_to: self.cursor(id).time };
            self.depots[id as usize].failed_search = Some(search.into());
        }
    }

    /// Each such depot, with a hub whose search for its log is failing.
    pub fn depots_awaiting_a_holder(&self) -> impl Iterator<Item = (&str, &str)> {
        (0..).zip(&self.catalog.depots).filter_map(|(id, entry)| {
            let &FailedSearch { hub, at, covered_to } = self.depots[id as usize].failed_search.as_deref()?;
            let waits = self.now - at < 3 * UNSURE_EVERY && self.cursor(id).time == covered_to && self.is_absent(id);
            waits.then(|| (&*entry.name, &*self.catalog.hubs[hub as usize].name))
        })
    }
}
