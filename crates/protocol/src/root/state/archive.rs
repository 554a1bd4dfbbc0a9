//! What the roots know of the archive, which they never read or write: which one it is.

use tiertrack_query::HubId;

use super::State;
use crate::message::RootToHub;

impl State {
    /// The first offer stands. Every hub is told, since one that has no archive must know that it lacks one.
    pub(super) fn hear_archive_offer(&mut self, from: HubId, id: u64) {
        if let Some(id) = self.registry.archive {
            return self.tell(from, RootToHub::Archive(id));
        }
        self.registry.archive = Some(id);
        (0..self.hubs.len() as HubId).for_each(|hub| self.tell(hub, RootToHub::Archive(id)));
    }
}
