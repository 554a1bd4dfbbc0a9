//! Which hubs to ask about the log of a depot that is away.
//!
//! A hub reaches its own store, what its watchers have from it, and the archive. So once it is down, only its watchers themselves can
//! read what it had. Any other hub's word that it lacks the log shows nothing.

use tiertrack_protocol::watching::watchers_of;
use tiertrack_query::{DepotId, HubId};

use super::State;

/// A hub has two watchers. Those from before the last change of plan may still have its copies.
const WATCHERS_KNOWN: usize = 4;

impl State {
    pub(super) fn note_watcher(&mut self, hub: HubId, watched: &[String]) {
        for &other in watched.iter().filter_map(|name| self.index.hubs.get(name)) {
            let watchers = &mut self.hubs[other as usize].watchers;
            watchers.retain(|&it| it != hub);
            watchers.insert(0, hub);
            watchers.truncate(WATCHERS_KNOWN);
        }
    }

    /// The hubs that are up and should hold some of a depot's log, the likeliest first: its last and its home, and those that watch them.
    pub(super) fn hubs_with_copy(&self, depot: DepotId) -> Vec<HubId> {
        let (last, home) = (self.depots[depot as usize].via, self.catalog.depots[depot as usize].home);
        let mut hubs = Vec::new();
        for hub in last.into_iter().chain([home]).flat_map(|hub| [hub].into_iter().chain(self.watchers_of(hub))) {
            if self.hubs[hub as usize].is_up() && !hubs.contains(&hub) {
                hubs.push(hub);
            }
        }
        hubs
    }

    /// The same, followed by every other hub that is up. Those can read the archive, and the depot may once have been their guest.
    pub(crate) fn hubs_to_search(&self, depot: DepotId) -> Vec<HubId> {
        let first = self.hubs_with_copy(depot);
        let is_other = |hub: &HubId| self.hubs[*hub as usize].is_up() && !first.contains(hub);
        first.iter().copied().chain((0..self.hubs.len() as HubId).filter(is_other)).collect()
    }

    /// Those that have said so, and, since they may have yet to, those that a plan of this fleet makes so.
    fn watchers_of(&self, hub: HubId) -> impl Iterator<Item = HubId> {
        let is_planned = |&it: &HubId| it == hub || !self.catalog.hubs[it as usize].retired;
        let ring = Vec::from_iter((0..self.hubs.len() as HubId).filter(is_planned));
        let planned = watchers_of(ring.partition_point(|&it| it < hub), ring.len()).map(move |place| ring[place]);
        self.hubs[hub as usize].watchers.iter().copied().chain(planned)
    }
}
