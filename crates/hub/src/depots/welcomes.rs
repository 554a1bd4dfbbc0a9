//! Starting and ending sessions.

use super::index::LinkIndex;
use super::{DepotLink, Stage};
use crate::Hub;
use crate::chores::work_to_send;
use crate::cohort::member::Member;
use std::sync::Arc;
use tiertrack_protocol::Silent;
use tiertrack_protocol::authorship::Unsigned;
use tiertrack_protocol::message::{HubToDepot, Welcome};
use tiertrack_protocol::timing::{ANSWER, BURST_WAIT, GATHER};
use tiertrack_protocol::validate::Fault;
use tiertrack_protocol::warrant::Warrant;
use tiertrack_protocol::{Conn, DepotConfig};
use tiertrack_query::DepotId;
use tiertrack_query::{MeasureNo, Spans};

impl Hub {
    /// Has a member welcomed that asks to resume. The root need not be asked, since it has it here already.
    pub(super) fn resume_if_member(&mut self, conn: Conn) {
        if self.resumable(conn).is_some() {
            let link = &self.links[&conn];
            self.chores.queue_welcome(conn, link.is_quiet() && !link.application.is_seeking());
        }
    }

    pub(crate) fn resumable(&self, conn: Conn) -> Option<DepotId> {
        let link = self.links.get(&conn).filter(|link| link.stage() == Stage::Idle && link.application.is_due())?;
        let (depot, member) = self.member_run_by(link.name(), link.hello.process)?;
        (self.uplink.active().is_some() && member.can_resume()).then_some(depot)
    }

    /// Tells a depot to restart from a member's cursor, or else from the place that the root gave.
    pub(crate) fn welcome(&mut self, conn: Conn, depot: Option<DepotId>) {
        let link = self.links.get_mut(&conn).expect("the caller found it");
        let has = link.has();
        // One that has never had a config, or only needs a new one, is not recovering from anything.
        let is_quiet = depot.and_then(|it| self.members.get(&it)).map_or(link.is_quiet(), Member::is_quiet);
        if has.is_some() && !is_quiet && (depot.is_none() || link.application.is_seeking()) {
            self.out.send_tail_probe(conn);
        }
        link.session.welcome(self.clock, depot);
        link.application.note_welcome();
        let (cursor, per_depot, home) = match (depot.and_then(|it| self.members.get_mut(&it)), link.session.place()) {
            (Some(member), _) => {
                member.resume(self.clock);
                link.config = Some(member.config().clone());
                let latest = member.latest();
                (latest.cursor(), latest.spans(self.tuning, true).collect(), member.home().clone())
            }
            (None, Some(place)) => (place.cursor, place.per_depot.clone(), place.home.clone()),
            (None, None) => unreachable!("a depot is welcomed as a member or from a place"),
        };
        let member = depot.and_then(|it| self.members.get(&it));
        let came_through = link.session.place().and_then(|place| place.came_through.clone());
        let has_untold_reset = member.is_some_and(|it| it.told_reset_at() != cursor.reset_at);
        let release = member.map(|it| it.release).or(link.session.place().map(|it| it.release)).flatten();
        let latest_from = member.map(|it| it.latest_from).or(link.session.place().map(|it| it.latest_from));
        let ends = link.session.place().map(|it| &it.boot_ends).or(member.map(|it| &it.boot_ends));
        let boot_ends = tiertrack_protocol::boot_ends::before(cursor, ends.into_iter().flatten().copied());
        let staged_through = member.map(|it| it.staged_through).or(link.session.place().map(|it| it.staged_through));
        let staged_through = staged_through.flatten().filter(|&time| time > cursor.time);
        let warrant = member.map(|it| &it.warrant).or(link.session.place().map(|it| &it.warrant)).cloned().flatten();
        if let Some(warrant) = &warrant {
            self.copy.unsigned_to = Some(warrant.terms.unsigned_to.clone().unwrap_or(Unsigned::NONE));
        }
        let config = link.config.clone().expect("a member and a place each come with a config");
        let (digest, config) = (config.digest, Some(config).filter(|config| has != Some(config.digest)));
        let (session, tuning, restore_id) = (link.session(), self.tuning, self.restore_id);
        let received = depot.or(link.session.place().map(|place| place.depot)).and_then(|it| self.offer_pieces(it));
        let (has_archive, heartbeat) = (self.archive.is_some(), self.make_heartbeat(conn));
        let welcome = Welcome {
            session,
            cursor,
            per_depot,
            digest,
            config,
            home,
            tuning,
            restore_id,
            has_archive,
            heartbeat,
            received,
            is_staging: depot.and_then(|depot| self.members.get(&depot)).is_some_and(Member::is_staging),
            came_through,
            staged_through,
            has_untold_reset,
            boot_ends,
            latest_from: latest_from.unwrap_or(0),
            warrant,
            release: release.filter(|it| it.version > cursor.released),
        };
        self.chores.counts.welcomes += 1;
        self.chores.charge(work_to_send(welcome.config.as_deref()));
        self.send_bulky(conn, HubToDepot::Welcome(Box::new(welcome)));
    }

    pub(super) fn hear_opening(&mut self, conn: Conn, values: Spans<MeasureNo>, silent: Silent) -> Result<(), Fault> {
        let (clock, horizon) = (self.clock, self.horizon());
        let link = self.links.get_mut(&conn).expect("the caller found it");
        let member = link.depot().and_then(|depot| self.members.get_mut(&depot));
        if let Some(member) = member {
            member.open(values, silent, self.tuning, horizon)?;
        } else if let Some((place, config)) = link.session.place().cloned().zip(link.config.clone()) {
            let depot = place.depot;
            let mut member = Member::new(link.peer.name.clone(), place, config, self.tuning, clock);
            member.open(values, silent, self.tuning, horizon)?;
            self.members.insert(depot, member);
            link.session.join();
            self.arrivals.burst.note(clock);
        }
        link.session.open();
        link.application.note_opening();
        self.open_copy(conn);
        self.open_archive(conn);
        Ok(())
    }

    pub(super) fn hear_lost(&mut self, conn: Conn) {
        let clock = self.clock;
        let link = self.links.get_mut(&conn).expect("the caller found it");
        let mut member = link.depot().and_then(|depot| self.members.get_mut(&depot));
        // It may still have the cursor from before its backlog, which is the one that the root could hold.
        if member.as_mut().is_some_and(|member| member.drop_backlog()) {
            link.invite();
            return;
        }
        let placed_at = link.session.take_place().map(|place| place.cursor.time);
        let time = member.as_ref().map(|member| member.cursor().time).or(placed_at);
        link.application.note_lost(clock, time);
        link.invite();
        if let Some(member) = member {
            member.leave();
            self.arrivals.burst.note(clock);
        }
    }

    /// How many depots that stand by here could be welcomed with no config from the root, unless that has changed.
    pub fn standbys_with_configs(&self) -> usize {
        self.conns(|link| link.depot().is_none() && link.config.is_some()).len()
    }

    /// Takes a config that a member lacked, or one to keep in case a depot that stands by here has to come.
    pub(super) fn hear_config(
        &mut self,
        name: &str,
        depot: DepotId,
        config: Arc<DepotConfig>,
        warrant: Option<Arc<Warrant>>,
    ) {
        if self.members.contains_key(&depot) {
            return self.reconfigure(depot, config, warrant);
        }
        self.announcer.note_config(name, config.digest);
        self.keep_for_standby(name, config);
    }

    pub(crate) fn keep_for_standby(&mut self, name: &str, config: Arc<DepotConfig>) {
        for conn in self.conns_named(name, |link| link.stage() == Stage::Idle) {
            self.links.modify(conn, |link| link.config = Some(config.clone()));
        }
    }

    /// What it holds in case this depot has to come.
    pub fn standby_config(&self, name: &str) -> Option<Arc<DepotConfig>> {
        self.links.named(name).filter(|(_, link)| link.stage() == Stage::Idle).find_map(|(_, link)| link.config.clone())
    }

    /// Takes a member's new config. The depot is then welcomed again, under it.
    pub(crate) fn reconfigure(&mut self, depot: DepotId, config: Arc<DepotConfig>, warrant: Option<Arc<Warrant>>) {
        if let Some(member) = self.members.get_mut(&depot).filter(|member| member.is_adopted()) {
            member.reconfigure(config);
            member.warrant = warrant;
            self.invite(depot);
        }
    }

    /// Has a member welcomed again, if it is here.
    pub(crate) fn invite(&mut self, depot: DepotId) {
        self.conns_of(depot).into_iter().for_each(|conn| self.links.modify(conn, DepotLink::invite));
    }

    /// A depot that leaves before its adoption was even asked for is none of this hub's business.
    pub(super) fn end_session(&mut self, conn: Conn) {
        let Some(link) =
            self.links.get_mut(&conn).filter(|link| link.stage() == Stage::Welcomed || link.is_reporting())
        else {
            return;
        };

        let depot = link.session.end().filter(|depot| self.members.get(depot).is_some_and(Member::is_adoption_unsent));
        if depot.and_then(|depot| self.members.remove(&depot)).is_some() || link.session.take_place().is_some() {
            self.announcer.repeat(&link.peer.name);
        }
    }

    /// Ends the session of a member that is leaving, so that the hub's last word of it stands.
    pub(crate) fn stop_hearing(&mut self, depot: DepotId) {
        for conn in self.conns_of(depot) {
            self.end_session(conn);
            self.send(conn, &HubToDepot::Released);
        }
    }

    /// Forgets a depot that the root says is not in this cohort.
    pub(crate) fn dismiss(&mut self, depot: DepotId) {
        self.follow_for_archive(depot);
        let Some(member) = self.members.get(&depot) else { return };
        if member.is_adopted() {
            self.stop_hearing(depot);
        } else {
            // Its adoption was refused, because its cursor had moved. It is still here, and has left its last hub.
            self.invite(depot);
        }
        let member = self.members.remove(&depot).expect("it was there a moment ago");
        let name = member.name().to_owned();
        if !member.is_adopted() {
            // Even if it has gone back, the root must hear that its link here can be tried again.
            self.announcer.repeat(&name);
            self.announcer.requests.note(self.clock);
        }
        if self.links.named(&name).any(|(_, link)| link.application.is_asking()) {
            self.announcer.requests.note(self.clock);
        }
    }

    /// Whether depots have been welcomed or hurried, and may yet report in time to go with the others.
    pub(crate) fn is_expecting(&self) -> bool {
        self.links.has_any_after(LinkIndex::PromptedAt, self.clock - (BURST_WAIT + GATHER / 4))
    }

    /// Whether a member has had time to answer its last welcome, and has not.
    pub(crate) fn ignores_welcome(&self, depot: DepotId) -> bool {
        let is_late = |link: &DepotLink| {
            link.stage() == Stage::Welcomed && self.clock - link.session.prompted_at() >= ANSWER + GATHER
        };
        self.conns_of(depot).iter().any(|conn| is_late(&self.links[conn]))
    }
}
