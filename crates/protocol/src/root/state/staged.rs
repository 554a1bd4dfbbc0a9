//! Entries that a hub has sent ahead of the cursor that covers them. They are in no answer until that cursor arrives.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Cell, DepotId, Shared, Spans};

use crate::message::{BacklogId, CohortId, HubReport, Staging};
use crate::root::State;
use crate::validate::MOST_STAGED;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Staged {
    id: BacklogId,
    pieces: Vec<Shared<Spans<Cell>>>,
    entries: usize,
    /// As the hub counts them, with any whose query has since been deleted.
    sent: usize,
}

impl Staged {
    /// Which backlog it is, and how much of it has come.
    pub fn progress(&self) -> (BacklogId, usize) {
        (self.id, self.sent)
    }
}

impl State {
    pub(super) fn can_stage(&self, cohort: CohortId, report: &HubReport) -> bool {
        let cohort = &self.cohorts[&cohort];
        let kept = |id| cohort.staged.as_ref().filter(|staged| staged.id == id);
        match report.staging {
            Staging::None => true,
            Staging::Keep(id, _) => {
                // A piece may have been emptied by the deletion of its query, and still takes room.
                let size = kept(id).map_or(0, |staged| staged.entries.max(staged.pieces.len()));
                cohort.members.contains(&id.depot)
                    && self.horizon.for_hubs().admits_log_time(id.through)
                    && size + report.entries.len() <= MOST_STAGED
            }
            Staging::Publish(id) => {
                kept(id).is_some()
                    && report.members.iter().any(|it| it.depot == id.depot && it.cursor.time >= id.through)
            }
        }
    }

    /// Enters a report's entries and any that it publishes, or else keeps them aside.
    pub(super) fn take_entries(&mut self, cohort: CohortId, staging: Staging, entries: Spans<Cell>) {
        let staged = &mut self.cohort(cohort).staged;
        if let Staging::Keep(id, sent) = staging {
            staged.take_if(|other| other.id != id);
            let staged = staged.get_or_insert(Staged { id, pieces: Vec::new(), entries: 0, sent });
            staged.sent = sent;
            staged.entries += entries.len();
            return staged.pieces.push(entries.into());
        }
        let published = staged.take_if(|_| staging != Staging::None).map(|it| it.pieces).unwrap_or_default();
        for (&key, &span) in published.iter().flat_map(|piece| piece.iter()).chain(&entries) {
            self.enter(key, span);
        }
    }

    /// Forgets a depot's backlog if it can no longer be published: the depot is leaving, or has been covered past it.
    pub(super) fn drop_staged(&mut self, depot: DepotId, is_leaving: bool) {
        let (Some(cohort), time) = (self.depots[depot as usize].cohort, self.cursor(depot).time) else { return };
        self.cohort(cohort).staged.take_if(|it| it.id.depot == depot && (is_leaving || time >= it.id.through));
    }
}
