//! Tells the root of depots that its catalog cannot account for. Each is welcomed again now and then, in case it has come to.

use crate::Hub;
use tiertrack_protocol::Conn;
use tiertrack_protocol::message::{HubToRoot, tag};
use tiertrack_protocol::timing::HELD_RETRY;

impl Hub {
    pub(super) fn hear_held(&mut self, conn: Conn) {
        let link = self.links.get_mut(&conn).expect("the caller found it");
        let depot = link.depot.or(link.place.take().map(|place| place.depot));
        self.held.extend(depot.zip(link.config.as_ref().map(|config| tag(config.digest))));
        // All are tried at once, so that they share their messages.
        (link.is_held, link.retry_at) = (true, Some(self.clock.next_multiple(HELD_RETRY)));
        link.invite();
    }

    pub(crate) fn send_held(&mut self) {
        if !self.held.is_empty() && self.uplink.is_free() && self.has_spare_budget() {
            let held = std::mem::take(&mut self.held);
            self.uplink.send(&HubToRoot::Held(held.into_iter().collect()), &mut self.out);
        }
    }

    /// Call when the catalog has changed.
    pub(crate) fn retry_held(&mut self) {
        for link in self.links.values_mut().filter(|link| link.is_held) {
            (link.is_held, link.retry_at) = (false, link.retry_at.map(|_| self.clock));
        }
    }
}
