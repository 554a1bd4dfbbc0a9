//! A depot's links: an active one to the hub that it reports to, and idle ones to the next hubs on its list.
//!
//! The depot does not choose among them. The root does, and the depot follows whichever hub welcomes it. All that it
//! does here is keep links in place for the root to use, and say on them when it has no hub that works.

mod quiet;

use std::collections::BTreeMap;
use std::sync::Arc;

use tiertrack_protocol::clock::PeerClock;
use tiertrack_protocol::io::{Outbox, PART_BYTES};
use tiertrack_protocol::message::{DepotReport, DepotToHub, Home, HubHeartbeat, HubToDepot, Need, ProcessId, Welcome};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{
    ANSWER, DIAL_EVERY, DIAL_LIFE, GIVE_UP, HOME_FIRST, HUB_DOUBTED, KEEPALIVE, LEADERLESS, PATIENT_DIALS,
    REDIAL_EVERY, STALE_AFTER, TIMELY,
};
use tiertrack_protocol::wire::{Decoder, Encoder};
use tiertrack_protocol::{Conn, DepotConfig, Digest, Route, Tuning};

pub(super) use self::quiet::Leeway;

/// Idle links that a depot keeps. The second spares it a dial when its first fallback fails with its hub, or soon after.
pub(super) const STANDBYS: usize = 2;
/// A depot that has a hub looks no further down its list than this for standbys.
pub(super) const NEAREST: usize = 8;
/// Links that are kept to hubs that cannot help at present. Such a hub speaks up once it can.
const MOST_IN_RESERVE: usize = 4;
/// Homes that it remembers beside the hubs that it was started with. Any hub can name one, so they must leave those among the
/// [`NEAREST`].
const MOST_LEARNED: usize = 4;
/// A host's name has at most 253 bytes. Nothing longer is worth a place in the note.
const LONGEST_ROUTE: usize = 1000;
/// A depot with a longer list than this dials several at a time, so that it still goes round in 24 s.
const TURNS_A_ROUND: usize = 40;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Dialling,
    Handshaking,
    Open,
}

struct HubLink {
    /// An index into [`Parents::hubs`].
    hub: usize,
    address: String,
    stage: Stage,
    is_patient: bool,
    dialled_at: Mono,
    heard_at: Mono,
    /// When the oldest unanswered question was sent, and how long an answer may take.
    asked_at: Option<Mono>,
    answer_within: Duration,
    /// When that question had certainly left, which for some is known only at the next step.
    left_at: Option<Mono>,
    has_no_root: bool,
    /// It was the active link, and its hub has said nothing since it was told that the session is over.
    is_being_left: bool,
    /// What the hub was last told, and the last session that it offered.
    told: Need,
    session: u32,
    /// A heartbeat may have waited out a pause, and would make reports look old. One that came promptly cannot have.
    clock: Option<PeerClock>,
    is_timed: bool,
    /// The last one sent on this link.
    config: Option<Arc<DepotConfig>>,
    encoder: Encoder<DepotToHub>,
    decoder: Decoder<HubToDepot>,
}

struct Hub {
    route: Route,
    /// Its address before the fleet gave it another, which may be early or mistyped. Both are dialled until the new one has answered.
    former: Option<String>,
    dials: usize,
    dialled_at: Mono,
    /// Handshakes cost real bytes, so one that came to nothing is not repeated at once.
    not_before: Mono,
    /// Its last handshake was broken off, as by a proxy whose hub is gone. So reaching it says nothing of the hub.
    has_hung_up: bool,
    is_learned: bool,
    /// The address that the depot was started with, once the fleet has named that very one. So it is no proxy's, and may be followed.
    given: Option<String>,
}

pub(super) struct Parents {
    process: ProcessId,
    tuning: Tuning,
    /// Home first, then the fallbacks in order.
    hubs: Vec<Hub>,
    links: BTreeMap<Conn, HubLink>,
    active: Option<Conn>,
    /// While the depot is seeking: the next fallback to dial. And in any case, when the next dial to a fallback is due.
    turn: Option<usize>,
    turn_at: Mono,
    /// When it last heard from a hub that it was reporting to.
    served_at: Mono,
    /// It is fetching from hubs that it has no other use for, and keeps those links until then.
    fetches_until: Mono,
    /// The hub that its covered data last came through, if that is another than welcomed it.
    came_through: Option<String>,
    /// It has yet to answer its last welcome, as while it fetches. It says often that it is alive, so that it is left where it is.
    owes_answer: bool,
    pub leeway: Leeway,
    /// When it last began to seek a hub, and when it was last doing so.
    sought: Option<(Mono, Mono)>,
    /// The root would like it to have a link to its home.
    is_wanted_home: bool,
}

impl Parents {
    /// No fallback is tried before `fall_back_at`.
    pub fn new(process: ProcessId, routes: Vec<Route>, fall_back_at: Mono) -> Parents {
        assert!(!routes.is_empty(), "a depot needs a hub");
        let (hubs, links) = (routes.into_iter().map(Hub::new).collect(), BTreeMap::new());
        Parents {
            process,
            tuning: Tuning::default(),
            hubs,
            links,
            active: None,
            turn: Some(1),
            turn_at: fall_back_at,
            served_at: Mono::LONG_AGO,
            fetches_until: Mono::LONG_AGO,
            came_through: None,
            owes_answer: false,
            leeway: Leeway::default(),
            sought: None,
            is_wanted_home: false,
        }
    }

    pub fn active(&self) -> Option<Conn> {
        self.active
    }

    pub fn has(&self, conn: Conn) -> bool {
        self.links.contains_key(&conn)
    }

    /// Whether the active hub's clock is known too roughly to confirm in by, as after a long pause. It is being asked again.
    pub fn is_out_of_touch(&self, mono: Mono) -> bool {
        self.active.is_some_and(|conn| mono - self.links[&conn].heard_at >= KEEPALIVE)
    }

    pub fn active_hub(&self) -> Option<&str> {
        self.hub_at(self.active?)
    }

    pub fn hub_at(&self, conn: Conn) -> Option<&str> {
        Some(&self.hubs[self.links.get(&conn)?.hub].route.name)
    }

    /// The links whose hubs have answered.
    pub fn open(&self) -> Vec<Conn> {
        self.links.iter().filter(|(_, link)| link.clock.is_some()).map(|(&conn, _)| conn).collect()
    }

    /// Dials one more hub that may hold what the linked ones lack, unless all have been tried `since` then.
    pub fn look_further(&mut self, mono: Mono, since: Mono, out: &mut Outbox) {
        let is_connecting = |link: &HubLink| match link.stage {
            Stage::Dialling => mono < link.dialled_at + DIAL_EVERY,
            _ => link.clock.is_none() && mono < link.dialled_at + 2 * DIAL_LIFE,
        };
        let is_untried =
            |&hub: &usize| self.hubs[hub].dialled_at < since && self.links.values().all(|link| link.hub != hub);
        let last = self.hubs.iter().position(|hub| Some(&hub.route.name) == self.came_through.as_ref());
        if let Some(hub) = last.into_iter().chain(0..self.hubs.len().min(NEAREST)).find(is_untried)
            && !self.links.values().any(|link| link.hub > 0 && is_connecting(link))
        {
            self.dial(mono, hub, out);
        }
        self.fetches_until = mono + GIVE_UP;
    }

    pub fn hub_names(&self) -> impl Iterator<Item = &str> {
        self.hubs.iter().map(|hub| &*hub.route.name)
    }

    /// Has a link for a few seconds to the hub at this place in its list.
    pub fn look_at(&mut self, mono: Mono, hub: usize, out: &mut Outbox) {
        self.fetches_until = mono + GIVE_UP;
        if mono >= self.hubs[hub].not_before && self.links.values().all(|link| link.hub != hub) {
            self.dial(mono, hub, out);
        }
    }

    /// Call while a fetch goes on, so that no link which was dialled for it is closed.
    pub fn keep_further_links(&mut self, mono: Mono) {
        if mono < self.fetches_until {
            self.fetches_until = mono + GIVE_UP;
        }
    }

    /// The hub's clock, and whether it is known well enough to confirm in by.
    pub fn clock(&self, conn: Conn) -> Option<(PeerClock, bool)> {
        let link = self.links.get(&conn)?;
        Some((link.clock?, link.is_timed))
    }

    /// The config that a welcome names, if it has come over this link.
    pub fn config(&mut self, conn: Conn, welcome: &Welcome) -> Option<Arc<DepotConfig>> {
        let link = self.links.get_mut(&conn)?;
        (link.config, link.session) = (welcome.config.clone().or(link.config.take()), welcome.session);
        link.config.clone().filter(|config| config.digest == welcome.digest)
    }

    /// The last config that a welcome has brought over this link.
    pub fn last_config(&self, conn: Conn) -> Option<&Arc<DepotConfig>> {
        self.links.get(&conn)?.config.as_ref()
    }

    pub fn send(&mut self, mono: Mono, conn: Conn, mut message: DepotToHub, out: &mut Outbox) {
        let Some(link) = self.links.get_mut(&conn) else { return };
        let is_question = match &mut message {
            DepotToHub::Report(report) => {
                report.wants_heartbeat =
                    report.behind || mono - link.heard_at >= self.tuning.heartbeat() - self.tuning.beat / 2;
                report.wants_heartbeat
            }
            DepotToHub::Hello { need, .. } | DepotToHub::Ping { need, .. } => {
                link.told = *need;
                true
            }
            DepotToHub::Alive
            | DepotToHub::Piece { .. }
            | DepotToHub::Opening { .. }
            | DepotToHub::Lost { .. }
            | DepotToHub::Held { .. } => true,
            DepotToHub::Relayed(_) | DepotToHub::WantWarrant(_) | DepotToHub::Lead(_) | DepotToHub::Pending { .. } => {
                false
            }
            DepotToHub::LoggedTo(_) | DepotToHub::Legend(_) | DepotToHub::Records(_) => false,
            DepotToHub::Fetch(_) | DepotToHub::Totals(_) | DepotToHub::MoreRecords | DepotToHub::Awaiting(_) => false,
            DepotToHub::Tell { .. }
            | DepotToHub::Rejections { .. }
            | DepotToHub::ForArchive(_)
            | DepotToHub::Unlisted(_)
            | DepotToHub::OffersTotals(_)
            | DepotToHub::Amended
            | DepotToHub::Echo(_) => false,
        };
        self.owes_answer &= !matches!(message, DepotToHub::Opening { .. } | DepotToHub::Lost { .. });
        // These come after much reading of the log, so they leave later than `mono` by an unknown time.
        let is_late = matches!(
            message,
            DepotToHub::Piece { .. }
                | DepotToHub::Opening { .. }
                | DepotToHub::Report(DepotReport { behind: true, .. })
        );
        if is_question && link.asked_at.is_none() {
            link.left_at = Some(mono).filter(|_| !is_late);
        }
        link.asked_at = link.asked_at.or(is_question.then_some(mono));
        out.send_in_parts(conn, link.encoder.encode(&message));
    }

    pub fn ping(&mut self, mono: Mono, conn: Conn, need: Need, out: &mut Outbox) {
        let Some(link) = self.links.get(&conn) else { return };
        self.send(mono, conn, DepotToHub::Ping { session: link.session, need }, out);
        self.active.take_if(|active| *active == conn);
    }

    pub fn receive(&mut self, mono: Mono, conn: Conn, bytes: &[u8], out: &mut Outbox) -> Vec<HubToDepot> {
        let Some(link) = self.links.get_mut(&conn) else { return Vec::new() };
        // After a pause, nothing would tell how old the time in a first answer is.
        if link.clock.is_none() && link.expires_at().is_some_and(|at| at <= mono) {
            self.close_where(out, |other, _| other == conn);
            return Vec::new();
        }
        let decoded = link.decoder.decode(bytes);
        // A slow link can take longer over a welcome than an answer may take, and the answer is behind it.
        if link.clock.is_some() && link.decoder.buffered() >= PART_BYTES / 2 {
            link.left_at = link.left_at.and(Some(mono));
        }
        match decoded {
            Ok(messages) => messages.into_iter().map(|(message, _)| message).collect(),
            Err(error) => {
                tracing::error!(hub = self.hubs[link.hub].route.name, %error, "closing the link");
                self.hang_up(mono, conn, out);
                Vec::new()
            }
        }
    }

    /// When the question left that the active hub is failing to answer, if that is at this link.
    pub fn doubted_since(&self, mono: Mono, conn: Conn) -> Option<Mono> {
        self.links.get(&conn).filter(|link| self.active == Some(conn) && !link.is_answering(mono))?.left_at
    }

    /// A welcome shows that the hub can be heard, but not that it hears. So the depot goes on seeking until its opening is answered.
    pub fn go_on_doubting(&mut self, conn: Conn, since: Mono) {
        self.links.entry(conn).and_modify(|link| (link.asked_at, link.left_at) = (Some(since), Some(since)));
    }

    /// Declines a welcome that the last hub sent before it heard that the depot had left. Returns whether it did.
    pub fn declines_as_crossed(&mut self, mono: Mono, conn: Conn, welcome: &Welcome, out: &mut Outbox) -> bool {
        let has_other = self.active.is_some_and(|active| active != conn && self.links[&active].works(mono));
        let Some(link) = self.links.get_mut(&conn).filter(|link| has_other && link.is_being_left) else { return false };
        (link.config, link.session) = (welcome.config.clone().or(link.config.take()), welcome.session);
        self.ping(mono, conn, Need::Standby, out);
        true
    }

    pub fn on_heartbeat(&mut self, mono: Mono, conn: Conn, heartbeat: HubHeartbeat) {
        self.served_at = if self.active == Some(conn) { mono } else { self.served_at };
        let Some(link) = self.links.get_mut(&conn) else { return };
        link.clock.get_or_insert(PeerClock::new(heartbeat.clock, mono)).hear(heartbeat.clock, mono);
        if let Some(left_at) = link.asked_at.and(link.left_at).filter(|_| self.active == Some(conn)) {
            link.expect_round_trip(mono - left_at);
        }
        link.is_timed |= link.asked_at.take().is_some_and(|at| mono - at <= TIMELY);
        (link.heard_at, link.has_no_root, link.is_being_left) = (mono, heartbeat.no_root, false);
    }

    pub fn reached(&mut self, mono: Mono, conn: Conn, out: &mut Outbox) {
        let Some(link) = self.links.get_mut(&conn) else { return };
        link.stage = Stage::Handshaking;
        let (hub, dialled_at) = (link.hub, link.dialled_at);
        // After an outage of its own link every hub answers, and each handshake would hold up the one that matters.
        let is_first = self.links.iter().all(|(&other, link)| other == conn || link.stage == Stage::Dialling);
        let is_back = (hub == 0 || is_first) && self.is_long_without_hub(mono) && !self.hubs[hub].has_hung_up;
        let is_needless = |other: &HubLink| other.hub == hub || (is_back && other.hub != 0);
        self.close_where(out, |_, other| match other.stage {
            Stage::Dialling => is_needless(other),
            // It was dialled together with home, and merely answered first.
            Stage::Handshaking => is_back && hub == 0 && other.hub != 0 && other.dialled_at == dialled_at,
            Stage::Open => false,
        });
        if is_back {
            self.turn_at = self.turn_at.max(mono + HOME_FIRST);
        }
    }

    /// `config` is the one that the depot has, and `has_waiting` is as in its hello.
    pub fn connected(&mut self, mono: Mono, conn: Conn, config: Option<Digest>, has_waiting: bool, out: &mut Outbox) {
        let Some(hub) = self.links.get(&conn).map(|link| link.hub) else { return };
        (self.hubs[hub].not_before, self.hubs[hub].has_hung_up) = (mono + LEADERLESS, false);
        if self.links[&conn].address == self.hubs[hub].route.address {
            self.hubs[hub].former = None;
        }
        // A hub keeps only a depot's newest link, and the older one may have recovered since this was dialled.
        if self.links.values().any(|link| link.hub == hub && link.is_answering(mono)) {
            return self.close_where(out, |other, _| other == conn);
        }
        self.close_where(out, |other, link| other != conn && link.hub == hub);
        let need = self.need(mono, config);
        let link = self.links.get_mut(&conn).expect("it was not closed");
        (link.stage, link.heard_at) = (Stage::Open, mono);
        link.expect_round_trip(mono - link.dialled_at);
        let (process, rank) = (self.process, hub.try_into().unwrap_or(u8::MAX));
        self.send(mono, conn, DepotToHub::Hello { process, serial: conn, rank, need, has_waiting }, out);
        if matches!(need, Need::Seeking(Some(_))) {
            out.send_tail_probe(conn);
        }
    }

    pub fn closed(&mut self, conn: Conn) {
        if let Some(link) = self.links.remove(&conn) {
            tracing::debug!(hub = self.hubs[link.hub].route.name, "a link or a dial ended");
            self.hubs[link.hub].has_hung_up |= link.stage == Stage::Handshaking;
            self.active.take_if(|active| *active == conn);
        }
    }

    /// Closes a link after a failure that a new one might repeat.
    pub fn hang_up(&mut self, mono: Mono, conn: Conn, out: &mut Outbox) {
        if let Some(link) = self.links.get(&conn) {
            self.hubs[link.hub].not_before = mono + REDIAL_EVERY;
        }
        self.close_where(out, |other, _| other == conn);
    }

    /// The same for every hub and `until` some time, after a failure of the depot's own.
    pub fn give_up(&mut self, until: Mono, out: &mut Outbox) {
        self.close_where(out, |_, _| true);
        self.hubs.iter_mut().for_each(|hub| hub.not_before = until);
    }

    /// Makes a link the active one. The hub of the last is told that its session is over.
    pub fn welcomed(&mut self, mono: Mono, conn: Conn, welcome: &Welcome, out: &mut Outbox) {
        (self.tuning, self.owes_answer) = (welcome.tuning, true);
        self.came_through = welcome.came_through.clone().or(self.came_through.take());
        self.learn_home(&welcome.home, Some(conn));
        let last = self.active.replace(conn);
        self.links.entry(conn).and_modify(|link| link.told = Need::Standby);
        if last == Some(conn) {
            return;
        }
        tracing::info!(hub = self.active_hub(), new_config = welcome.config.is_some(), "welcomed");
        last.into_iter().for_each(|last| _ = self.links.entry(last).and_modify(|link| link.is_being_left = true));
        // The opening and the first report.
        out.send_tail_probe(conn);
        self.close_where(out, |_, link| link.stage == Stage::Dialling);
        let is_expecting = |(&other, link): (&Conn, &HubLink)| {
            (other != conn && (Some(other) == last || link.told != Need::Standby)).then_some(other)
        };
        for other in self.links.iter().filter_map(is_expecting).collect::<Vec<_>>() {
            self.ping(mono, other, Need::Standby, out);
        }
        // A whole fleet may be arriving at once, and its standby links should not get in the way of that.
        let spread = Duration::from_millis(i64::from(self.process) % (3 * REDIAL_EVERY).as_millis());
        let wait = if self.is_long_without_hub(mono) { REDIAL_EVERY + spread } else { ANSWER };
        (self.turn, self.turn_at, self.served_at) = (None, mono + wait, mono);
    }

    /// Finds out which idle links still work. Those that do not are then replaced.
    pub fn check_links(&mut self, mono: Mono, conn: Conn, home: Option<&Home>, out: &mut Outbox) {
        home.into_iter().for_each(|home| self.learn_home(home, Some(conn)));
        self.turn_at = self.turn_at.min(mono);
        self.is_wanted_home |= home.is_some();
        for (conn, need) in self.idle().map(|(conn, link)| (conn, link.told)).collect::<Vec<_>>() {
            self.ping(mono, conn, need, out);
        }
    }

    pub fn need(&self, mono: Mono, config: Option<Digest>) -> Need {
        let has_hub = self.active.is_some_and(|conn| self.links[&conn].works(mono));
        if has_hub { Need::Standby } else { Need::Seeking(config) }
    }

    /// Asks, dials and closes whatever is due, and returns when to call again.
    pub fn tend(&mut self, mono: Mono, config: Option<Digest>, out: &mut Outbox) -> Mono {
        for link in self.links.values_mut().filter(|link| link.asked_at.is_some_and(|at| at < mono)) {
            link.left_at.get_or_insert(mono);
        }
        self.close_where(out, |_, link| link.expires_at().is_some_and(|at| at <= mono));

        let need = self.need(mono, config);
        let is_seeking = need != Need::Standby;
        let (mut wake_at, mut due) = (Mono::NEVER, Vec::new());
        // Standbys are tried as soon as an answer is late, so that those that are dead too are known before they are needed.
        let late_at = self.active.and_then(|conn| self.links[&conn].late_at());
        for (&conn, link) in self.links.iter().filter(|(_, link)| link.stage == Stage::Open) {
            let (is_active, was_seeking) = (Some(conn) == self.active, matches!(link.told, Need::Seeking(_)));
            let ask_at = match link.asked_at {
                _ if !is_active && is_seeking != was_seeking => mono,
                Some(_) => continue,
                None if is_active && self.owes_answer => link.heard_at + ANSWER,
                None if is_active => link.heard_at + self.tuning.heartbeat() + self.tuning.beat / 2 + self.leeway.rest,
                None if !is_seeking => late_at.filter(|&at| link.heard_at < at).unwrap_or(link.heard_at + KEEPALIVE),
                None if link.has_no_root => link.heard_at + 2 * REDIAL_EVERY + self.leeway.spare() / 10,
                None => link.heard_at + ANSWER,
            };
            if ask_at <= mono { due.push(conn) } else { wake_at = wake_at.min(ask_at) }
        }
        for conn in due {
            match Some(conn) == self.active {
                true => self.send(mono, conn, DepotToHub::Alive, out),
                false => self.ping(mono, conn, need, out),
            }
        }

        let dial_at = match (is_seeking, self.leeway.is_quiet()) {
            (true, _) => self.seek(mono, out),
            (false, false) => self.keep_standbys(mono, out),
            (false, true) => self.keep_no_standbys(mono, out),
        };
        let deadlines = self.links.values().flat_map(|link| {
            [
                link.expires_at(),
                link.asked_at
                    .map(|at| link.left_at.map_or(at + Duration::from_millis(1), |left| left + link.patience())),
            ]
        });
        deadlines.flatten().filter(|&at| at > mono).fold(wake_at.min(dial_at), Mono::min)
    }

    /// Dials home again and again, and the fallbacks in turn, until there are links on which the root can answer.
    fn seek(&mut self, mono: Mono, out: &mut Outbox) -> Mono {
        if self.turn.is_none() {
            tracing::info!(
                hub = self.active_hub(),
                "the hub is gone, silent or cut off from the root; seeking another"
            );
            (self.turn, self.turn_at) = (Some(1), mono);
        }
        let (falls_back_at, dial_every) = (self.falls_back_at(mono), self.leeway.dial_every());
        if self.may_dial(mono, 0) && mono >= self.hubs[0].dialled_at + dial_every {
            self.dial(mono, 0, out);
        }
        let is_hoped_for = |link: &&HubLink| match link.stage {
            Stage::Handshaking => mono < link.dialled_at + DIAL_LIFE,
            _ => link.works(mono),
        };
        let working = self.links.values().filter(is_hoped_for).count();
        let is_due = mono >= self.turn_at.max(falls_back_at) && working < STANDBYS;
        for _ in (0..(self.hubs.len() - 1).div_ceil(TURNS_A_ROUND)).filter(|_| is_due) {
            let (turn, count) = (self.turn.unwrap_or(1), self.hubs.len());
            // A hub that has just failed to answer on its link is less likely to help than one that has not been tried.
            let is_silent = |hub: &usize| self.links.values().any(|link| link.hub == *hub && link.stage == Stage::Open);
            let hubs = (turn..count).chain(1..turn).filter(|&hub| self.may_dial(mono, hub));
            if let Some(hub) = hubs.clone().find(|hub| !is_silent(hub)).or(hubs.clone().next()) {
                self.dial(mono, hub, out);
                // In a long outage the dials fall into step, so that home answers as soon as any other hub does.
                let home_at = self.hubs[0].dialled_at + dial_every;
                let is_in_step = home_at > mono && self.is_long_without_hub(mono);
                (self.turn, self.turn_at) = (Some(hub + 1), if is_in_step { home_at } else { mono + dial_every });
            }
        }
        let mut reserve: Vec<_> = self.idle().filter(|(_, link)| link.has_no_root).map(|it| (it.1.hub, it.0)).collect();
        reserve.sort_unstable();
        for (_, conn) in reserve.into_iter().skip(MOST_IN_RESERVE) {
            self.hang_up(mono, conn, out);
        }
        let due = [self.hubs[0].dialled_at + dial_every, self.turn_at, falls_back_at];
        due.into_iter().filter(|&at| at > mono).fold(mono + DIAL_EVERY, Mono::min)
    }

    /// Keeps links to the first hubs on the list that work, and tries again those before them that do not.
    fn keep_standbys(&mut self, mono: Mono, out: &mut Outbox) -> Mono {
        self.turn = None;
        let active = self.active;
        let (mut proven, mut hoped_for, mut wake_at) = (0, 0, Mono::NEVER);
        for hub in 0..self.hubs.len() {
            let links = || self.links.iter().filter(|(_, link)| link.hub == hub);
            if links().any(|(&conn, _)| Some(conn) == active) {
                continue;
            }
            // There is always a way home.
            if hub > 0 && proven >= STANDBYS && mono >= self.fetches_until {
                self.close_where(out, |_, link| link.hub == hub);
                continue;
            }
            let dialled_at = self.hubs[hub].dialled_at;
            if let Some((_, link)) = links().next() {
                let is_connecting = link.stage != Stage::Open && mono < dialled_at + ANSWER;
                wake_at = wake_at.min(if is_connecting { dialled_at + ANSWER } else { Mono::NEVER });
                hoped_for += usize::from(link.works(mono) || is_connecting);
                proven += usize::from(link.works(mono) && link.asked_at.is_none());
            } else if hub == 0 || (hoped_for < STANDBYS && hub < NEAREST) {
                let due = (dialled_at + REDIAL_EVERY).max(self.hubs[hub].not_before).max(self.turn_at);
                if due <= mono {
                    self.dial(mono, hub, out);
                }
                hoped_for += usize::from(due <= mono);
                wake_at = wake_at.min(if due <= mono { mono + ANSWER } else { due });
            }
        }
        wake_at
    }

    /// Whether a dial could find out anything that a link or a handshake in progress will not. A handshake costs both ends
    /// real work, so slowness must not cause more of them.
    fn may_dial(&self, mono: Mono, hub: usize) -> bool {
        let is_enough = |link: &HubLink| match link.stage {
            Stage::Dialling => false,
            Stage::Handshaking => mono < link.dialled_at + 2 * DIAL_LIFE,
            Stage::Open => link.asked_at.and(link.left_at).is_none_or(|at| mono < at + link.patience() + DIAL_LIFE),
        };
        mono >= self.hubs[hub].not_before && !self.links.values().any(|link| link.hub == hub && is_enough(link))
    }

    fn dial(&mut self, mono: Mono, hub: usize, out: &mut Outbox) {
        tracing::debug!(hub = self.hubs[hub].route.name, "dialling");
        (self.hubs[hub].dialled_at, self.hubs[hub].dials) = (mono, self.hubs[hub].dials + 1);
        let Hub { route, former, dials, .. } = &self.hubs[hub];
        // The patient dials take turns too.
        let former = former.as_ref().filter(|_| (dials + dials / PATIENT_DIALS).is_multiple_of(2));
        let route = Route { name: route.name.clone(), address: former.unwrap_or(&route.address).clone() };
        let link = HubLink {
            hub,
            address: route.address.clone(),
            stage: Stage::Dialling,
            is_patient: self.hubs[hub].dials.is_multiple_of(PATIENT_DIALS),
            dialled_at: mono,
            heard_at: mono,
            asked_at: None,
            answer_within: ANSWER,
            left_at: None,
            has_no_root: false,
            is_being_left: false,
            told: Need::Standby,
            session: 0,
            clock: None,
            is_timed: false,
            config: None,
            encoder: Encoder::default(),
            decoder: Decoder::default(),
        };
        self.links.insert(out.dial(&route), link);
    }

    /// What a later start needs to find the hubs that it has learned of, in the same order. Without any, nothing.
    pub fn homes(&self) -> Vec<Home> {
        let length = self.hubs.iter().rposition(Hub::follows_the_fleet).map_or(0, |last| last + 1);
        let homes = |hub: &Hub| {
            let others = [&hub.former, &hub.given].into_iter().filter(|it| it.is_some()).cloned();
            let addresses = [hub.follows_the_fleet().then(|| hub.route.address.clone())].into_iter().chain(others);
            Vec::from_iter(addresses.map(|address| Home { name: hub.route.name.clone(), address }))
        };
        self.hubs[..length].iter().flat_map(homes).collect()
    }

    pub fn recall_homes(&mut self, homes: &[Home]) {
        for of_one_hub in homes.chunk_by(|one, other| one.name == other.name).rev() {
            let mut of_one_hub = of_one_hub.iter().rev();
            of_one_hub.next().into_iter().for_each(|home| self.learn_home(home, None));
            if self.hubs.first().is_some_and(|hub| hub.given.is_some())
                && let Some(home) = of_one_hub.next()
            {
                self.learn_home(home, None);
                self.hubs[0].former = None;
            }
            of_one_hub.for_each(|home| self.learn_home(home, None));
        }
    }

    /// Puts the home first. An address that the depot was started with outranks the fleet's, unless it has been the fleet's. One that
    /// works is changed only on that hub's own word.
    fn learn_home(&mut self, home: &Home, told_on: Option<Conn>) {
        let known = self.hubs.iter().position(|hub| hub.route.name == home.name);
        let address = home.address.as_ref().filter(|address| home.name.len() + address.len() <= LONGEST_ROUTE);
        if let Some(hub) = known.map(|known| &mut self.hubs[known]).filter(|hub| !hub.follows_the_fleet()) {
            hub.given = address.filter(|&address| *address == hub.route.address).cloned();
        }
        if let Some((known, address)) = known.filter(|&known| self.hubs[known].follows_the_fleet()).zip(address) {
            let mut open = self.links.iter().filter(|(_, link)| link.hub == known && link.stage == Stage::Open);
            if open.all(|(&conn, _)| Some(conn) == told_on) {
                let Hub { route, former, .. } = &mut self.hubs[known];
                let old = std::mem::replace(&mut route.address, address.clone());
                *former = Some(former.take().unwrap_or(old)).filter(|former| former != address);
            }
        }
        let place = match (known, address) {
            (Some(known), _) => known,
            (None, Some(address)) => {
                let route = Route { name: home.name.clone(), address: address.clone() };
                let Some(place) = self.add_hub(Hub { is_learned: true, ..Hub::new(route) }) else { return };
                place
            }
            (None, None) => return,
        };
        self.hubs[..=place].rotate_right(1);
        for link in self.links.values_mut().filter(|link| link.hub <= place) {
            link.hub = (link.hub + 1) % (place + 1);
        }
    }

    /// Returns its place, which may have been that of an earlier home that the depot has no link to.
    fn add_hub(&mut self, hub: Hub) -> Option<usize> {
        let mut learned = (0..self.hubs.len()).filter(|&place| self.hubs[place].is_learned);
        if learned.clone().count() < MOST_LEARNED {
            self.hubs.push(hub);
            return Some(self.hubs.len() - 1);
        }
        let place = learned.rfind(|&place| self.links.values().all(|link| link.hub != place))?;
        self.hubs[place] = hub;
        Some(place)
    }

    fn is_long_without_hub(&self, mono: Mono) -> bool {
        mono.saturating_since(self.served_at) >= STALE_AFTER
    }

    fn idle(&self) -> impl Iterator<Item = (Conn, &HubLink)> {
        let open = self.links.iter().filter(|(_, link)| link.stage == Stage::Open);
        open.map(|(&conn, link)| (conn, link)).filter(|(conn, _)| Some(*conn) != self.active)
    }

    fn close_where(&mut self, out: &mut Outbox, unwanted: impl Fn(Conn, &HubLink) -> bool) {
        for (conn, _) in self.links.extract_if(.., |&conn, link| unwanted(conn, link)) {
            self.active.take_if(|active| *active == conn);
            out.close(conn);
        }
    }
}

impl Hub {
    fn new(route: Route) -> Hub {
        Hub {
            route,
            former: None,
            dials: 0,
            dialled_at: Mono::LONG_AGO,
            not_before: Mono::LONG_AGO,
            has_hung_up: false,
            is_learned: false,
            given: None,
        }
    }

    fn follows_the_fleet(&self) -> bool {
        self.is_learned || self.given.is_some()
    }
}

impl HubLink {
    /// The next answer may take as long as the handshake or the last answer did, and a little more.
    fn expect_round_trip(&mut self, last: Duration) {
        self.answer_within = (last + DIAL_EVERY).clamp(ANSWER, GIVE_UP / 2);
    }

    /// A depot is slow to start doubting. Once it is seeking it has no time to wait as long again for each standby.
    fn patience(&self) -> Duration {
        if matches!(self.told, Need::Seeking(_)) { self.answer_within } else { self.answer_within.max(HUB_DOUBTED) }
    }

    fn late_at(&self) -> Option<Mono> {
        Some(self.asked_at.and(self.left_at)? + self.answer_within)
    }

    fn is_answering(&self, mono: Mono) -> bool {
        self.stage == Stage::Open && self.asked_at.and(self.left_at).is_none_or(|at| mono < at + self.patience())
    }

    fn works(&self, mono: Mono) -> bool {
        self.is_answering(mono) && !self.has_no_root
    }

    fn expires_at(&self) -> Option<Mono> {
        match self.stage {
            Stage::Dialling => Some(self.dialled_at + if self.is_patient { GIVE_UP } else { DIAL_LIFE }),
            Stage::Handshaking => Some(self.dialled_at + if self.is_patient { 2 * GIVE_UP } else { GIVE_UP }),
            Stage::Open => Some(self.asked_at.and(self.left_at)? + GIVE_UP),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tiertrack_protocol::Effect;

    /// Every address takes connections, but all except the last then hang up.
    #[test]
    fn a_depot_with_no_hub_finds_a_fallback_though_its_home_answers_and_hangs_up() {
        for hubs in [2, 5] {
            let routes = Vec::from_iter((0..hubs).map(|no| Route { name: format!("h{no}"), address: String::new() }));
            let last = routes[hubs - 1].clone();
            let (mut parents, mut out) = (Parents::new(1, routes, Mono::ZERO), Outbox::default());
            let is_found = (0..6000).step_by(50).map(Mono::from_millis).any(|mono| {
                parents.tend(mono, None, &mut out);
                for action in out.finish(mono).actions {
                    let Effect::Dial(conn, route) = action else { continue };
                    parents.reached(mono, conn, &mut out);
                    if route == last {
                        parents.connected(mono, conn, None, false, &mut out)
                    } else {
                        parents.closed(conn)
                    }
                }
                parents.idle().any(|(_, link)| link.hub == hubs - 1)
            });
            assert!(is_found, "of {hubs}, it never reached the last");
        }
    }

    #[test]
    fn a_learned_home_follows_the_fleet_to_a_new_address_and_is_recalled_in_its_place() {
        let start = || Parents::new(1, vec![Route { name: "h0".into(), address: "own".into() }], Mono::ZERO);
        let (mut parents, mut restarted) = (start(), start());
        for (name, address) in [("h1", "old"), ("h1", "new"), ("h0", "other")] {
            parents.learn_home(&Home { name: name.into(), address: Some(address.into()) }, None);
        }
        restarted.recall_homes(&parents.homes());
        assert_eq!(Vec::from_iter(restarted.hubs.iter().map(|hub| &*hub.route.address)), ["own", "new"]);
    }

    #[test]
    fn a_learned_homes_old_address_is_dialled_too_until_a_new_one_has_answered() {
        let start = || Parents::new(1, vec![Route { name: "h0".into(), address: "own".into() }], Mono::NEVER);
        let (mut parents, mut restarted, mut out) = (start(), start(), Outbox::default());
        for address in ["old", "mistyped", "new"] {
            parents.learn_home(&Home { name: "h1".into(), address: Some(address.into()) }, None);
        }
        restarted.recall_homes(&parents.homes());
        (0..2).for_each(|_| restarted.dial(Mono::ZERO, 0, &mut out));
        let (conns, addresses): (Vec<_>, Vec<_>) =
            restarted.links.iter().map(|(&conn, it)| (conn, &*it.address)).unzip();
        assert_eq!(addresses, ["new", "old"]);
        restarted.connected(Mono::ZERO, conns[0], None, false, &mut out);
        assert_eq!(restarted.homes(), [Home { name: "h1".into(), address: Some("new".into()) }]);
    }

    #[test]
    fn an_address_that_was_given_follows_the_fleet_once_it_has_been_the_fleets() {
        let start =
            |address: &str| Parents::new(1, vec![Route { name: "h".into(), address: address.into() }], Mono::NEVER);
        let restart = |address, last: &Parents| {
            let mut parents = start(address);
            parents.recall_homes(&last.homes());
            parents
        };
        let dialled = |it: &Parents| (it.hubs[0].route.address.clone(), it.hubs[0].former.clone());
        let (mut parents, mut out) = (start("first"), Outbox::default());
        let mut hear = |address: &str| {
            parents = restart("first", &parents);
            parents.learn_home(&Home { name: "h".into(), address: Some(address.into()) }, None);
            let heard = dialled(&restart("first", &parents));
            assert_eq!(dialled(&restart("proxy", &parents)), ("proxy".into(), None));
            parents.dial(Mono::ZERO, 0, &mut out);
            parents.connected(Mono::ZERO, *parents.links.keys().next().unwrap(), None, false, &mut out);
            assert_eq!(dialled(&restart("first", &parents)), (address.into(), None));
            heard
        };
        assert_eq!(hear("first"), ("first".into(), None));
        assert_eq!(hear("second"), ("second".into(), Some("first".into())));
        assert_eq!(hear("third"), ("third".into(), Some("second".into())));
    }

    #[test]
    fn made_up_homes_do_not_push_a_depots_own_hubs_out_of_reach() {
        let routes = Vec::from_iter((0..3).map(|no| Route { name: format!("h{no}"), address: String::new() }));
        let mut parents = Parents::new(1, routes, Mono::ZERO);
        (0..2000).for_each(|no| {
            parents.learn_home(&Home { name: format!("false{no}"), address: Some(String::new()) }, None)
        });
        let nearest = Vec::from_iter(parents.hubs.iter().take(NEAREST).map(|hub| &*hub.route.name));
        assert!(["h0", "h1", "h2", "false1999"].iter().all(|name| nearest.contains(name)), "{nearest:?}");
    }
}
