//! Releases of moved sensors, which a restore must not undo.
//!
//! Once a release is covered, the new depot counts whatever the old one's log lacks. Restored roots may be offered another disk's log
//! that fits their cursor and has those readings. So the history names the log that was released, and the depot is held to it.

use tiertrack_protocol::history::Act;
use tiertrack_protocol::{CoveredRelease, Cursor};
use tiertrack_query::DepotId;

use super::State;

impl State {
    /// Call when a report has raised a depot's [`Cursor::released`]. Hubs are sent the entry before any question that rests on it.
    pub(super) fn record_release(&mut self, depot: DepotId) {
        let cursor @ Cursor { released: version, time, broke_at, .. } = self.cursor(depot);
        let release = CoveredRelease { version, time, mark: cursor.mark(), broke_at };
        if self.forgotten_release(depot).is_none() && version <= self.catalog.fleet_version {
            self.record(self.entry(String::new(), self.ticked_at.unwrap_or(0), Act::Released { depot, release }));
        }
    }

    /// Takes up an entry that earlier roots made. A hub that lacked it may have welcomed the depot already, and has to do so again.
    pub(super) fn recall_release(&mut self, depot: DepotId, release: CoveredRelease) {
        self.depots[depot as usize].release = Some(release.into());
        if self.forgotten_release(depot).is_some() {
            self.depots[depot as usize].ownership.forget_places();
            self.hub_of(depot).into_iter().for_each(|hub| self.orphan(hub));
        }
    }

    pub(super) fn forgotten_release(&self, depot: DepotId) -> Option<CoveredRelease> {
        let release = self.depots[depot as usize].release.as_deref().copied();
        release.filter(|it| it.version > self.cursor(depot).released)
    }
}
