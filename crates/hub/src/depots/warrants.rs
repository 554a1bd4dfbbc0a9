//! Passes up depots' asks for fresh [warrants](tiertrack_protocol::warrant), many in one message, until a root has answered them.

use std::collections::BTreeMap;
use std::sync::Arc;

use tiertrack_protocol::Conn;
use tiertrack_protocol::message::{HubToDepot, HubToRoot, RootHeartbeat};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{REDIAL_EVERY, WARRANT_GAPS};
use tiertrack_protocol::warrant::{Nonce, Warrant};
use tiertrack_query::DepotId;

use super::Stage;
use crate::Hub;

#[derive(Default)]
pub(crate) struct WantedWarrants {
    by_link: BTreeMap<Conn, Want>,
    next_at: Mono,
}

struct Want {
    /// `None` once it has been answered.
    nonce: Option<Nonce>,
    is_sent: bool,
    /// When this or the link's last went up.
    sent_at: Mono,
}

impl Want {
    /// One that has been sent may have been lost with a link.
    fn due_at(&self) -> Mono {
        self.sent_at + if self.is_sent { REDIAL_EVERY } else { WARRANT_GAPS.0 }
    }
}

impl WantedWarrants {
    pub(super) fn note(&mut self, conn: Conn, nonce: Nonce) {
        let sent_at = self.by_link.get(&conn).map_or(Mono::LONG_AGO, |last| last.sent_at);
        self.by_link.insert(conn, Want { nonce: Some(nonce), is_sent: false, sent_at });
    }

    /// What went up on the last link will not be answered.
    pub fn relinked(&mut self) {
        self.by_link.values_mut().for_each(|want| want.is_sent = false);
    }
}

impl Hub {
    pub(super) fn roots_have_time(&self) -> bool {
        self.uplink.heartbeat().is_some_and(|it| it.wall != RootHeartbeat::NO_TIME)
    }

    /// Returns when to call again.
    pub(crate) fn ask_for_warrants(&mut self) -> Mono {
        let has_time = self.roots_have_time();
        let (clock, links, WantedWarrants { by_link, next_at }) = (self.clock, &self.links, &mut self.wanted_warrants);
        by_link.retain(|conn, want| links.contains_key(conn) && (want.nonce.is_some() || clock < want.due_at()));
        if !self.uplink.is_free() {
            return Mono::NEVER;
        }
        // A depot that has no welcome to answer wants only the time.
        let can_be_met = |conn: &Conn| match &links[conn] {
            link if link.is_unknown() => link.retired.is_some(),
            link => has_time || link.stage() == Stage::Welcomed,
        };
        let (mut wanted, mut wake_at) = (BTreeMap::new(), Mono::NEVER);
        for (conn, want) in by_link.iter_mut().filter(|(conn, _)| can_be_met(conn)) {
            let (Some(nonce), name) = (want.nonce, links[conn].name()) else { continue };
            if clock >= want.due_at().max(*next_at) && !wanted.contains_key(name) {
                wanted.insert(name.to_owned(), nonce);
                (want.is_sent, want.sent_at) = (true, clock);
            }
            wake_at = wake_at.min(want.due_at());
        }
        if !wanted.is_empty() {
            self.uplink.send(&HubToRoot::WantWarrants(wanted), &mut self.out);
            *next_at = clock + WARRANT_GAPS.1;
        }
        wake_at.max(*next_at)
    }

    pub(crate) fn hear_warrants(&mut self, warrants: Vec<(DepotId, Option<Arc<Warrant>>)>) {
        let warrants = BTreeMap::from_iter(warrants.into_iter().flat_map(|it| it.1).map(|it| (it.terms.nonce, it)));
        let answered = self.wanted_warrants.by_link.iter_mut().filter_map(|(&conn, want)| {
            let warrant = warrants.get(&want.nonce)?;
            (want.nonce, want.is_sent) = (None, false);
            Some((conn, warrant.clone()))
        });
        for (conn, warrant) in Vec::from_iter(answered) {
            self.post(conn, &HubToDepot::Warrant(warrant), true);
            self.links.modify(conn, |link| link.heartbeats.owe());
        }
    }
}
