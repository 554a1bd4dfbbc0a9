//! Tells the root which hubs a depot waits for, since it cannot report that, and tells the depot which of them the root excuses.

use std::collections::BTreeMap;

use tiertrack_protocol::Conn;
use tiertrack_protocol::fetch::{Awaited, Excuse};
use tiertrack_protocol::message::{HubToDepot, HubToRoot};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::AWAITING_EVERY;
use tiertrack_protocol::validate::Fault;

use crate::Hub;

#[derive(Default)]
pub(super) struct Doubts {
    untold: BTreeMap<String, Awaited>,
    /// By depot, when its word was last taken. No depot can have the root told much more often than an honest one.
    heard_at: BTreeMap<String, Mono>,
}

impl Hub {
    pub(crate) fn hear_awaiting(&mut self, conn: Conn, awaited: Awaited) -> Result<(), Fault> {
        if !awaited.is_bounded() {
            return Err("it waits for too many hubs");
        }
        let (clock, depot, doubts) = (self.clock, self.links[&conn].name(), &mut self.fetching.doubts);
        doubts.heard_at.retain(|_, at| clock - *at < AWAITING_EVERY / 2);
        if !doubts.heard_at.contains_key(depot) {
            doubts.heard_at.insert(depot.into(), clock);
            doubts.untold.insert(depot.into(), awaited);
        }
        Ok(())
    }

    pub(crate) fn send_awaiting(&mut self) {
        let untold = &mut self.fetching.doubts.untold;
        if !untold.is_empty() && self.stream.is_some() && self.uplink.is_free() {
            self.uplink.send(&HubToRoot::Awaiting(std::mem::take(untold).into_iter().collect()), &mut self.out);
        }
    }

    pub(crate) fn hear_excused(&mut self, excused: Vec<(String, Excuse)>) {
        for (depot, excuse) in excused {
            let message = HubToDepot::Excused(excuse);
            self.conns_named(&depot, |link| link.was_welcomed()).into_iter().for_each(|conn| self.send(conn, &message));
        }
    }
}
