//! Tells the root of depots that its catalog cannot account for. Each is welcomed again now and then, in case it has come to.

use super::index::LinkIndex;
use crate::Hub;
use crate::indexed::ALL_TIME;
use tiertrack_protocol::Conn;
use tiertrack_protocol::message::{HubToRoot, tag};
use tiertrack_protocol::timing::HELD_RETRY;

impl Hub {
    pub(super) fn hear_held(&mut self, conn: Conn) {
        let link = self.links.get_mut(&conn).expect("the caller found it");
        let depot = link.depot().or(link.session.take_place().map(|place| place.depot));
        self.held.extend(depot.zip(link.config.as_ref().map(|config| tag(config.digest))));
        link.application.note_held(self.clock);
        link.invite();
    }

    /// An alarm waits for this. So with no budget to spare it still goes, once for each round of tries.
    pub(crate) fn send_held(&mut self) {
        let is_its_turn = self.has_spare_budget() || self.clock >= self.held_told_at + HELD_RETRY;
        if !self.held.is_empty() && self.uplink.is_free() && is_its_turn {
            self.held_told_at = self.clock;
            let held = std::mem::take(&mut self.held);
            self.uplink.send(&HubToRoot::Held(held.into_iter().collect()), &mut self.out);
        }
    }

    /// Call when the catalog has changed.
    pub(crate) fn retry_held(&mut self) {
        for conn in self.links.find(LinkIndex::RetryAt, ALL_TIME) {
            self.links.modify(conn, |link| link.application.retry_if_held(self.clock));
        }
    }
}
