//! What the roots know of the archive, which they never read or write: which one it is, and what retired depots owe it.

use tiertrack_query::{DepotId, HubId, Time};

use super::State;
use crate::answers::Unarchived;
use crate::message::{Drain, RootToHub};

impl State {
    /// The first offer stands. Every hub is told, since one that has no archive must know that it lacks one.
    pub(super) fn hear_archive_offer(&mut self, from: HubId, id: u64) {
        if let Some(id) = self.registry.archive {
            return self.tell(from, RootToHub::Archive(id));
        }
        self.registry.archive = Some(id);
        (0..self.hubs.len() as HubId).for_each(|hub| self.tell(hub, RootToHub::Archive(id)));
    }

    /// Call when a hub has been told that this depot is retired.
    pub(super) fn ask_to_drain(&mut self, hub: HubId, depot: DepotId) {
        let (cursor, entry) = (self.cursor(depot), &self.catalog.depots[depot as usize]);
        if cursor.archival.is_on && cursor.archival.to < cursor.time && !self.is_replaying_older {
            let sensors = entry.sensors.iter().map(|sensor| sensor.name.clone()).collect();
            self.tell(hub, RootToHub::Drain(Box::new(Drain { name: entry.name.clone(), depot, cursor, sensors })));
        }
    }

    /// A retired depot makes no more reports, so its hub says what its next cursor would have.
    pub(super) fn hear_drained(&mut self, depot: DepotId, to: Time, lost: Option<(Time, Time)>) {
        let is_retired = self.catalog.depots.get(depot as usize).is_some_and(|entry| entry.retired_at.is_some());
        // A hub that still speaks for it has a copy of the cursor. It is asked again once that has let it go.
        if !is_retired || self.hub_of(depot).is_some() {
            return;
        }
        let cursor = &mut self.depots[depot as usize].reported.cursor;
        let (mut archival, noticed_at) = (cursor.archival, cursor.time);
        let news = lost.filter(|lost| archival.missed.is_none_or(|known| known.to < lost.1));
        let missed = news.map(|(after, to)| Unarchived { from: after.saturating_add(1), to, noticed_at });
        (archival.to, archival.missed) = (archival.to.max(to), missed.or(archival.missed));
        if archival.fits(cursor.time) {
            cursor.archival = archival;
        }
    }
}
