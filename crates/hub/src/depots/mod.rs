//! A hub's links to depots. A link lies idle until the root places its depot here, or a member asks to resume.
//!
//! Each part of a [`DepotLink`] has a file, and keeps its fields to itself. `messages` takes what a depot says to `welcomes` and
//! `reports`, and `presence` tells the root of idle links.

pub mod accounts;
mod amendments;
mod application;
mod batches;
mod channel;
mod heartbeats;
pub mod heavy_frames;
mod held;
mod homes;
pub mod index;
pub mod leads;
mod liveness;
mod messages;
pub mod presence;
pub mod quiet;
mod reports;
pub mod review;
pub mod rivals;
mod session;
pub mod warrants;
mod welcomes;

use std::sync::Arc;

use tiertrack_query::{DepotId, Time};

use self::application::Application;
use self::channel::Channel;
use self::heartbeats::Heartbeats;
use self::index::Members;
use self::liveness::Liveness;
use self::session::{Session, Stage};
use super::Hub;
use tiertrack_protocol::archival::Legend;
use tiertrack_protocol::message::{Home, HubToDepot, Need, ProcessId};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{GIVE_UP, KEEPALIVE};
use tiertrack_protocol::{Conn, DepotConfig, Digest, Peer};

/// Enough for 3,000 depots and the standbys of four more such hubs. An idle link takes about 50 kB.
pub(crate) const MOST_LINKS: usize = 16_384;

pub(crate) struct DepotLink {
    peer: Peer,
    hello: Hello,
    channel: Channel,
    liveness: Liveness,
    application: Application,
    session: Session,
    heartbeats: Heartbeats,
    /// The depot's config, which is kept after it leaves since it may well come again.
    config: Option<Arc<DepotConfig>>,
    /// The hub that it was last told to go to, since this one is retired.
    sent_to: Option<Home>,
    /// It has been told that it is retired, and has this number. Then comes its answer, until that has been passed up.
    retired: Option<(DepotId, Option<Time>)>,
    /// The last time that it has signed for, less the hub's clock then.
    lead: Option<tiertrack_protocol::time::ClockOffset>,
    /// For the opening that follows it.
    pub legend: Option<Legend>,
    /// It has asked what is held under its name, since it was last told that there may be more.
    pub has_fetched: bool,
}

/// As in the link's first message.
#[derive(Clone, Copy, Default)]
struct Hello {
    process: ProcessId,
    serial: u64,
    rank: u8,
    has_waiting: bool,
}

impl DepotLink {
    fn retired_as(&self) -> Option<DepotId> {
        self.retired.filter(|_| self.stage() == Stage::Unknown).map(|it| it.0)
    }

    pub fn name(&self) -> &str {
        &self.peer.name
    }

    pub fn depot(&self) -> Option<DepotId> {
        self.session.depot()
    }

    pub fn session(&self) -> u32 {
        self.session.number()
    }

    fn stage(&self) -> Stage {
        self.session.stage()
    }

    pub fn is_flowing(&self) -> bool {
        self.stage() == Stage::Flowing
    }

    pub fn was_welcomed(&self) -> bool {
        self.session() > 0
    }

    /// Whether the root has placed it here, or does not know it. Either way there is nothing new to say of it.
    pub fn is_arriving(&self, members: &Members) -> bool {
        let is_unadopted =
            self.depot().and_then(|depot| members.get(&depot)).is_some_and(|member| !member.is_adopted());
        self.session.place().is_some() || is_unadopted || self.stage() == Stage::Unknown
    }

    pub fn is_unknown(&self) -> bool {
        self.stage() == Stage::Unknown
    }

    pub fn speaks_for(&self, depot: DepotId) -> bool {
        self.depot() == Some(depot)
    }

    pub fn is_reporting(&self) -> bool {
        matches!(self.stage(), Stage::Opened | Stage::Flowing)
    }

    /// Ends the session, if any, of a depot that is here and is to be welcomed again.
    pub fn invite(&mut self) {
        self.session.end();
        self.application.invite(self.has());
    }

    /// The config that the depot has. One that was content with another hub most likely has the latest.
    fn has(&self) -> Option<Digest> {
        match self.application.need() {
            Need::Standby => self.config.as_ref().map(|config| config.digest),
            Need::Seeking(digest) | Need::Called(digest) => digest,
        }
    }

    fn expires_at(&self) -> Mono {
        let asked_at =
            self.application.called_at().or((self.stage() == Stage::New).then_some(self.liveness.heard_at()));
        asked_at.map_or(self.liveness.heard_at() + 2 * KEEPALIVE, |at| at + GIVE_UP)
    }
}

impl Hub {
    pub(super) fn accept(&mut self, conn: Conn, peer: Peer) {
        if self.revoked.contains(&peer.serial) {
            tracing::warn!(depot = peer.name, "refusing a revoked certificate");
            return self.out.close(conn);
        }
        // A dial that was given up on can still arrive late, so an older link goes only once this one says hello. Dials
        // overlap too, and the depot may have chosen the one before this.
        let mut unspoken = self.conns_named(&peer.name, |link| link.stage() == Stage::New);
        unspoken.pop();
        self.hang_up(unspoken);
        if self.links.len() >= MOST_LINKS {
            return self.out.close(conn);
        }
        let link = DepotLink {
            peer,
            hello: Hello::default(),
            channel: Channel::default(),
            liveness: Liveness::new(self.clock),
            application: Application::default(),
            session: Session::default(),
            heartbeats: Heartbeats::default(),
            config: None,
            sent_to: None,
            retired: None,
            lead: None,
            legend: None,
            has_fetched: false,
        };
        self.links.insert(conn, link);
    }

    pub(super) fn forget_link(&mut self, conn: Conn) {
        self.end_session(conn);
        self.close_copy(conn);
        // A process that was waiting for this one to go may now be alone.
        if let Some(gone) = self.links.remove(&conn)
            && self.links.named(gone.name()).any(|(_, link)| link.application.is_asking())
        {
            self.announcer.requests.note(self.clock);
        }
    }

    /// It looks at every link. [`index`] has the ways that do not.
    pub(super) fn conns(&self, is_wanted: impl Fn(&DepotLink) -> bool) -> Vec<Conn> {
        self.links.iter().filter(|(_, link)| is_wanted(link)).map(|(&conn, _)| conn).collect()
    }

    pub(super) fn hang_up(&mut self, conns: Vec<Conn>) {
        for conn in conns {
            self.out.close(conn);
            self.forget_link(conn);
        }
    }

    /// Acts on what a sync or a revision may have changed: revocations and the fleet.
    pub(super) fn review_links(&mut self) {
        self.hang_up(self.conns(|link| self.revoked.contains(&link.peer.serial)));
        for conn in self.conns(DepotLink::is_unknown) {
            self.links.modify(conn, |link| link.session.stand_by());
            self.announcer.forget(Some(self.links[&conn].name()));
            self.announcer.requests.note(self.clock);
        }
    }

    pub(super) fn reporting_link(&self, depot: DepotId) -> Option<Conn> {
        self.conns_of(depot).into_iter().find(|conn| self.links[conn].is_reporting())
    }

    pub(super) fn send(&mut self, conn: Conn, message: &HubToDepot) {
        self.post(conn, message, false);
    }

    pub(super) fn post(&mut self, conn: Conn, message: &HubToDepot, can_wait: bool) {
        if self.chores.is_uncoded(conn) {
            self.code_bulky();
        }
        let Some(link) = self.links.get_mut(&conn) else { return };
        let (bytes, is_loan) = (link.channel.queue(message), matches!(message, HubToDepot::Lend { .. }));
        *(if is_loan { &mut self.traffic.rebalance } else { &mut self.traffic.other }) += bytes as u64;
        if !can_wait {
            link.channel.flush(conn, &mut self.out);
        }
    }
}
