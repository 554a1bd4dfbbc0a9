//! Entries and events that a hub has sent ahead of the cursor that covers them. They are in no answer until that cursor arrives.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Cell, DepotId, ExcursionEvent, Shared, Spans};

use crate::message::{BacklogId, CohortId, HubReport, Staging};
use crate::root::State;
use crate::validate::{MOST_STAGED, are_sane_events, most_staged};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Staged {
    id: BacklogId,
    pieces: Vec<Shared<Spans<Cell>>>,
    entries: usize,
    /// As the hub counts them, with any whose query has since been deleted.
    sent: usize,
    #[serde(with = "tiertrack_query::format::added")]
    events: Vec<Shared<Vec<ExcursionEvent>>>,
}

impl Staged {
    /// Which backlog it is, and how much of it has come.
    pub fn progress(&self) -> (BacklogId, usize) {
        (self.id, self.sent)
    }

    fn events(&self) -> Vec<ExcursionEvent> {
        self.events.iter().flat_map(|piece| piece.iter().copied()).collect()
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
                let events: usize = kept(id).iter().flat_map(|staged| &staged.events).map(|piece| piece.len()).sum();
                cohort.members.contains(&id.depot)
                    && self.horizon.for_hubs().admits_log_time(id.through)
                    && size + report.entries.len() <= most_staged(self.index.outline(id.depot).cells().len())
                    && events + report.excursions.len() <= MOST_STAGED
            }
            Staging::Publish(id) => {
                let member = report.members.iter().find(|it| it.depot == id.depot && it.cursor.time >= id.through);
                kept(id).zip(member).is_some_and(|(staged, member)| {
                    let sensors = self.catalog.depots[id.depot as usize].sensors.len();
                    are_sane_events(&staged.events(), member.cursor, sensors)
                })
            }
        }
    }

    /// Enters a report's entries and any that it publishes, or else keeps them aside. The events that it publishes are put
    /// ahead of their depot's others in the report.
    pub(super) fn take_entries(&mut self, cohort: CohortId, report: &mut HubReport) {
        let (staging, entries) = (report.staging, std::mem::take(&mut report.entries));
        let staged = &mut self.cohort(cohort).staged;
        if let Staging::Keep(id, sent) = staging {
            staged.take_if(|other| other.id != id);
            let staged = staged.get_or_insert(Staged { id, pieces: Vec::new(), entries: 0, sent, events: Vec::new() });
            staged
                .events
                .extend((!report.excursions.is_empty()).then(|| std::mem::take(&mut report.excursions).into()));
            staged.sent = sent;
            staged.entries += entries.len();
            return staged.pieces.push(entries.into());
        }
        let published = staged.take_if(|_| staging != Staging::None);
        let pieces = published.iter().flat_map(|staged| &staged.pieces);
        for (&key, &span) in pieces.flat_map(|piece| piece.iter()).chain(&entries) {
            self.enter(key, span);
        }
        if let Some(staged) = published
            && let Some(member) = report.members.iter_mut().find(|member| member.depot == staged.id.depot)
        {
            member.excursions.splice(..0, staged.events());
        }
    }

    /// Forgets a depot's backlog if it can no longer be published: the depot is leaving, or has been covered past it.
    pub(super) fn drop_staged(&mut self, depot: DepotId, is_leaving: bool) {
        let (Some(cohort), time) = (self.depots[depot as usize].cohort, self.cursor(depot).time) else { return };
        self.cohort(cohort).staged.take_if(|it| it.id.depot == depot && (is_leaving || time >= it.id.through));
    }
}
