//! Which hub a depot talks to.
//!
//! It makes before it breaks: a link in doubt is kept while others are tried, and the first welcome wins. So a false
//! alarm costs a handshake and no coverage, and the doubt can start early. Going home is the same move.
//!
//! A link that works is left only for one that proves quick, or a depot would go home to a slow hub, and one whose own
//! link is slow would wander for ever.

use std::collections::BTreeMap;
use std::sync::Arc;

use tiertrack_query::Millis;

use super::search::{ANSWER_WITHIN, DIAL_LIFE, FALLBACK_EVERY, Search};
use super::vigil::Vigil;
use crate::io::Outbox;
use crate::message::{DepotToHub, Home, HubPulse, HubToDepot, ProcessId, Welcome};
use crate::wire::{Decoder, Encoder};
use crate::{Charter, Conn, Digest, Route};

/// How long a silent link is kept at all.
const ABANDON: Millis = 20_000;
/// A home with no root may have been in the same outage as its depots, and has this long to find one. Otherwise they
/// would scatter, and all come back. A depot that had a link as lately as this has been in no outage, and does not wait.
const ROOTING: Millis = 1200;
/// Fallbacks kept waiting at once, when none of them has a root.
const MOST_ASKED: usize = 2;
/// No more homes are learned once the depot knows of this many hubs.
const MOST_HUBS: usize = 1024;
const LONGEST_BACKOFF: Millis = 20_000;
/// A home that fails again this soon after a return is flapping, and the next return waits.
const FLAP: Millis = 120_000;
const LONGEST_EXILE: Millis = 60_000;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// For this long at most.
    Dialing(Millis),
    /// Connected to a fallback, and giving home until this time to connect too.
    Ready(Millis),
    Asked,
    Active,
}

struct Link {
    hub: usize,
    stage: Stage,
    /// When it was dialled, or last heard from.
    heard: Millis,
    /// How long its handshake took, and when it was sent a hello.
    handshake: Millis,
    asked: Millis,
    /// How long it then has to answer, before a later hub is asked too.
    patience: Millis,
    adrift: bool,
    stalled: bool,
    /// The last one sent on this link. The hub will not send it again.
    charter: Option<Arc<Charter>>,
    encoder: Encoder<DepotToHub>,
    decoder: Decoder<HubToDepot>,
}

struct Hub {
    route: Route,
    not_before: Millis,
    /// Grows while handshakes with it come to nothing, since those cost real bytes.
    backoff: Millis,
}

pub(super) struct Dialer {
    process: ProcessId,
    hubs: Vec<Hub>,
    home: usize,
    links: BTreeMap<Conn, Link>,
    search: Option<Search>,
    /// The search is only for a quicker hub, and the active link has worked all through it.
    is_choosy: bool,
    vigil: Vigil,
    /// The hub of the last welcome.
    last: Option<usize>,
    returned_at: Option<Millis>,
    exile: Millis,
    exiled_until: Millis,
}

impl Dialer {
    /// No fallback is tried before `fall_back_at`.
    pub fn new(process: ProcessId, routes: Vec<Route>, fall_back_at: Millis) -> Dialer {
        assert!(!routes.is_empty(), "a depot needs a hub");
        let mut hubs: Vec<Hub> = routes.into_iter().map(Hub::new).collect();
        hubs.iter_mut().skip(1).for_each(|hub| hub.not_before = fall_back_at);
        Dialer {
            process,
            hubs,
            home: 0,
            links: BTreeMap::new(),
            search: None,
            is_choosy: false,
            vigil: Vigil::new(),
            last: None,
            returned_at: None,
            exile: 0,
            exiled_until: Millis::MIN,
        }
    }

    pub fn active(&self) -> Option<Conn> {
        self.links.iter().find(|(_, link)| link.stage == Stage::Active).map(|(&conn, _)| conn)
    }

    pub fn has(&self, conn: Conn) -> bool {
        self.links.contains_key(&conn)
    }

    pub fn active_hub(&self) -> Option<&str> {
        self.active().map(|conn| self.hubs[self.links[&conn].hub].route.name.as_str())
    }

    /// The time since the hello on this link.
    pub fn waited(&self, mono: Millis, conn: Conn) -> Millis {
        self.links.get(&conn).map_or(0, |link| mono - link.asked)
    }

    pub fn send(&mut self, mono: Millis, conn: Conn, message: &DepotToHub, out: &mut Outbox) {
        let Some(link) = self.links.get_mut(&conn) else { return };
        let bytes = link.encoder.encode(message);
        match message {
            DepotToHub::Opening { .. } => self.vigil.reported(mono, bytes.len(), Millis::MIN),
            DepotToHub::Report(report) => self.vigil.reported(mono, bytes.len(), report.confirmed),
            _ => {}
        }
        out.send(conn, bytes);
    }

    pub fn receive(&mut self, mono: Millis, conn: Conn, bytes: &[u8], out: &mut Outbox) -> Vec<HubToDepot> {
        let Some(link) = self.links.get_mut(&conn) else { return Vec::new() };
        link.heard = mono;
        match link.decoder.decode(bytes) {
            Ok(messages) => messages.into_iter().map(|(message, _)| message).collect(),
            Err(error) => {
                tracing::error!(hub = self.hubs[link.hub].route.name, %error, "closing the link");
                self.hang_up(mono, conn, out);
                Vec::new()
            }
        }
    }

    /// The newest charter that came over `conn`.
    pub fn charter(&mut self, conn: Conn, sent: Option<Arc<Charter>>) -> Option<Arc<Charter>> {
        let link = self.links.get_mut(&conn)?;
        link.charter = sent.or(link.charter.take());
        link.charter.clone()
    }

    pub fn connected(&mut self, mono: Millis, conn: Conn, out: &mut Outbox) {
        let Some(&Link { hub, heard: dialled, .. }) = self.links.get(&conn) else { return };
        tracing::debug!(hub = self.hubs[hub].route.name, after_ms = mono - dialled, "connected");
        self.close_where(out, |other, link| other != conn && link.hub == hub && link.stage != Stage::Active);
        let is_twin = |link: &Link| link.hub == self.home && link.is_dialing() && link.heard == dialled;
        let has_twin = self.links.values().any(is_twin);
        let mut ask_at = mono;
        if let Some(search) = &mut self.search {
            if hub != self.home {
                search.fallback_connected(mono, mono - dialled);
            }
            if hub == self.home {
                self.links.values_mut().for_each(|link| link.stop_waiting(mono));
            } else if !self.links.values().any(|link| link.hub == self.home && link.is_waiting()) {
                let (wait, redials) = search.wait_for_home(mono, dialled, has_twin);
                if redials {
                    self.hubs[self.home].not_before = mono;
                }
                ask_at += wait;
            }
            let mut dials = self.links.values().filter(|link| link.is_dialing() && link.hub != self.home);
            if hub != self.home && dials.any(|link| search.rank(link.hub) < search.rank(hub)) {
                ask_at = ask_at.max(search.yields_until(mono, dialled));
            }
        }
        let link = self.links.get_mut(&conn).expect("it was not closed");
        (link.stage, link.heard, link.asked) = (Stage::Ready(ask_at), mono, mono);
        link.handshake = mono - dialled;
    }

    pub fn closed(&mut self, mono: Millis, conn: Conn) {
        let Some(link) = self.links.remove(&conn) else { return };
        tracing::debug!(hub = self.hubs[link.hub].route.name, "a link or a dial ended");
        match link.stage {
            Stage::Dialing(_) => self.hubs[link.hub].not_before = mono + FALLBACK_EVERY,
            Stage::Ready(_) | Stage::Asked => self.hubs[link.hub].back_off(mono),
            Stage::Active => return,
        }
        if let Some(search) = &mut self.search {
            if link.hub == self.home {
                search.home_refused(mono, self.hubs[self.home].not_before);
                self.links.values_mut().for_each(|link| link.stop_waiting(mono));
            }
            let others_pending = self.links.values().any(|link| link.hub != self.home && link.stage != Stage::Active);
            if link.is_waiting() && link.hub != self.home {
                search.slow_down();
            } else if !others_pending {
                search.hurry(mono);
            }
        }
    }

    pub fn stalled(&mut self, conn: Conn, stalled: bool) {
        self.links.entry(conn).and_modify(|link| link.stalled = stalled);
    }

    /// The hub pulses only while it hears reports, so its silence means nothing once one has been left out.
    pub fn skipped_report(&mut self, mono: Millis, conn: Conn) {
        self.links.entry(conn).and_modify(|link| link.heard = mono);
    }

    /// Drops every link after a local failure that a new welcome might repeat.
    pub fn give_up(&mut self, mono: Millis, out: &mut Outbox) {
        self.close_where(out, |_, _| true);
        for hub in &mut self.hubs {
            hub.not_before = mono + LONGEST_BACKOFF / 2;
        }
    }

    pub fn pulsed(&mut self, mono: Millis, conn: Conn, HubPulse { clock, adrift, slow, .. }: HubPulse) {
        let Some(link) = self.links.get_mut(&conn) else { return };
        if link.stage == Stage::Active {
            self.vigil.pulsed(mono, clock, slow);
        }
        let newly_adrift = adrift && !link.adrift;
        link.adrift = adrift;
        if newly_adrift && let Some(search) = &mut self.search {
            if link.hub == self.home {
                search.home_is_out = true;
            } else {
                search.slow_down();
            }
        }
    }

    /// Hangs up on a hub that is no improvement on one that works, and returns whether it did.
    pub fn declines(&mut self, mono: Millis, conn: Conn, welcome: &Welcome, out: &mut Outbox) -> bool {
        let hub_of = |conn| self.links.get(&conn).map(|link| link.hub);
        let has_choice =
            self.active().and_then(hub_of) != hub_of(conn) && self.works_until().is_some_and(|until| mono < until);
        let declines = has_choice && (welcome.pulse.slow || !self.vigil.is_prompt(self.waited(mono, conn)));
        if declines {
            self.hang_up(mono, conn, out);
        }
        declines
    }

    pub fn hang_up(&mut self, mono: Millis, conn: Conn, out: &mut Outbox) {
        out.close(conn);
        self.closed(mono, conn);
    }

    pub fn welcomed(&mut self, mono: Millis, conn: Conn, welcome: &Welcome, out: &mut Outbox) {
        self.close_where(out, |other, _| other != conn);
        self.learn_home(&welcome.home);
        let Some(link) = self.links.get_mut(&conn) else { return };
        if link.stage != Stage::Active {
            tracing::info!(
                hub = self.hubs[link.hub].route.name,
                search_ms = self.search.as_ref().map(|search| mono - search.began),
                handshake_ms = link.handshake,
                answer_ms = mono - link.asked,
                of_which_at_hub_ms = welcome.waited,
                new_charter = welcome.charter.is_some(),
                "welcomed"
            );
            if self.last.is_some() {
                out.chase(conn); // The opening and the first report.
            }
            self.vigil.linked(mono, link.handshake, (mono - link.asked).saturating_sub(welcome.waited).max(0));
        }
        self.vigil.welcomed(welcome.tuning);
        (link.stage, link.adrift, self.search) = (Stage::Active, false, None);
        self.hubs[link.hub].backoff = 0;
        match self.last.replace(link.hub) {
            Some(last) if last != link.hub && link.hub == self.home => self.returned_at = Some(mono),
            Some(last) if last != link.hub && last == self.home => {
                let flapping = self.returned_at.is_some_and(|at| mono - at < FLAP);
                self.exile = if flapping { (self.exile * 2).clamp(FLAP / 4, LONGEST_EXILE) } else { 0 };
                self.exiled_until = mono + self.exile;
            }
            _ => {}
        }
    }

    pub fn go_home(&mut self, mono: Millis, home: &Home, out: &mut Outbox) {
        if self.learn_home(home) && mono >= self.exiled_until && self.links.values().all(|link| link.hub != self.home) {
            self.dial(mono, self.home, DIAL_LIFE, out);
        }
    }

    /// Call before using any link. If this process was paused, the time that an old one tells is long past.
    pub fn expire(&mut self, mono: Millis, out: &mut Outbox) {
        let pulse = self.vigil.pulse();
        self.close_where(out, |_, link| mono >= link.expires_at(pulse));
    }

    /// Opens, asks and closes whatever is due, and returns when to call again.
    pub fn tick(&mut self, mono: Millis, charter: Option<Digest>, out: &mut Outbox) -> Millis {
        // The last hub of a round must have its say too, or one that follows a dead hub would never be asked.
        let has_tried_all = self.search.as_ref().is_some_and(Search::has_been_round)
            && !self.links.values().any(|link| link.may_yet_welcome(mono));
        if self.vigil.is_slow(mono) && has_tried_all {
            self.vigil.rest(mono);
        }
        let active = self.links.values().find(|link| link.stage == Stage::Active);
        let doubt_at = self.works_until().filter(|_| !self.vigil.is_slow(mono)).unwrap_or(mono);
        if mono < doubt_at {
            // A hub that hears a second hello drops the first link, so there is no going back from that.
            let at = active.map(|link| link.hub);
            if self.search.take().is_some() {
                let replaces = |link: &Link| link.stage == Stage::Asked && Some(link.hub) == at;
                self.close_where(out, |_, link| link.stage != Stage::Active && !replaces(link));
            }
        } else {
            let home_is_out = active.is_some_and(|link| link.hub == self.home && self.is_answering(mono, link));
            let last = self.last.map(|hub| (hub, self.vigil.round_trip()));
            let works = self.works_until().is_some_and(|until| mono < until);
            let search = self.search.take().filter(|_| works || !self.is_choosy).unwrap_or_else(|| {
                let hub = last.map(|last| &self.hubs[last.0].route.name);
                tracing::info!(hub, "looking for a hub: {}", active.map_or("there is no link", |it| it.trouble(works)));
                let mut search = Search::new(mono, self.hubs.len(), last);
                (search.home_is_out, self.is_choosy) = (home_is_out, works);
                search
            });
            self.pursue(mono, search, out);
        }

        let ask_at = self.ask(mono, charter, out);
        let expiries = self.links.values().map(|link| link.expires_at(self.vigil.pulse()));
        let silent_at = self.works_until().filter(|&until| until > mono).unwrap_or(Millis::MAX);
        expiries.fold(ask_at.min(silent_at), Millis::min).min(self.search.as_ref().map_or(doubt_at, Search::due_at))
    }

    /// Says hello to the hubs that have connected: home first, and each once those before it have had time to answer.
    /// Returns when to call again.
    fn ask(&mut self, mono: Millis, charter: Option<Digest>, out: &mut Outbox) -> Millis {
        let mut waiting: Vec<_> = self.links.iter_mut().filter(|(_, link)| link.is_waiting()).collect();
        waiting.sort_by_key(|(_, link)| (link.hub != self.home, self.search.as_ref().map(|it| it.rank(link.hub))));
        // Order decides which hub is asked, but must not put off the asking.
        let ready_at = |link: &Link| if let Stage::Ready(at) = link.stage { at } else { Millis::MAX };
        let first_at = waiting.iter().map(|(_, link)| ready_at(link)).min().unwrap_or(mono);
        let has_just_lost = self.last.is_some() && self.search.as_ref().is_some_and(|it| mono - it.began < ROOTING);
        let mut free_at = mono;
        for (&conn, link) in waiting {
            let guest = link.hub != self.home;
            match link.stage {
                Stage::Ready(_) if first_at.max(free_at) > mono => return first_at.max(free_at),
                Stage::Ready(_) => {
                    tracing::debug!(hub = self.hubs[link.hub].route.name, "saying hello");
                    (link.stage, link.asked) = (Stage::Asked, mono);
                    link.patience = self.search.as_mut().map_or(ANSWER_WITHIN, |search| search.ask(link.handshake));
                    out.send(conn, link.encoder.encode(&DepotToHub::Hello { charter, guest, process: self.process }));
                    if self.last.is_some() {
                        out.chase(conn);
                    }
                }
                _ => {}
            }
            let rooting =
                if guest || has_just_lost || self.last.is_some_and(|last| last != self.home) { 0 } else { ROOTING };
            free_at = free_at.max(link.asked + if link.adrift { rooting } else { link.patience });
        }
        Millis::MAX
    }

    /// Until when the active link needs no further word to be trusted.
    fn works_until(&self) -> Option<Millis> {
        let link = self.links.values().find(|link| link.stage == Stage::Active && !link.adrift && !link.stalled)?;
        Some(self.vigil.silent_at(link.heard))
    }

    fn pursue(&mut self, mono: Millis, mut search: Search, out: &mut Outbox) {
        let hedge = search.next_hedge(mono, |hub| self.links.values().any(|link| link.hub == hub && link.is_dialing()));
        let fallback = search.next_fallback(mono, |hub| hub != self.home && self.is_worth_dialling(mono, hub));
        if let Some(life) = search.next_home(mono).filter(|_| self.is_worth_dialling(mono, self.home)) {
            self.dial(mono, self.home, life, out);
        }
        if let Some((hub, life)) = hedge.filter(|hedge| fallback.is_none_or(|next| next.0 != hedge.0)) {
            self.dial(mono, hub, life, out);
        }
        if let Some((hub, life)) = fallback {
            let asked = self.links.iter().filter(|(_, link)| link.hub != self.home && link.is_waiting());
            let surplus: Vec<Conn> = asked.map(|(&conn, _)| conn).rev().skip(MOST_ASKED - 1).collect();
            self.close_where(out, |conn, _| surplus.contains(&conn));
            self.dial(mono, hub, life, out);
        }
        self.search = Some(search);
    }

    /// A hub that has answered will speak up when it can help. One whose link went silent may be reachable afresh.
    fn is_worth_dialling(&self, mono: Millis, hub: usize) -> bool {
        let is_answering = |link: &Link| link.hub == hub && self.is_answering(mono, link);
        mono >= self.hubs[hub].not_before && !self.links.values().any(is_answering)
    }

    fn is_answering(&self, mono: Millis, link: &Link) -> bool {
        let speaks = link.stage == Stage::Active && (link.adrift || !link.stalled);
        link.is_waiting() || (speaks && mono < self.vigil.silent_at(link.heard))
    }

    fn dial(&mut self, mono: Millis, hub: usize, life: Millis, out: &mut Outbox) {
        tracing::debug!(hub = self.hubs[hub].route.name, "dialling");
        let (encoder, decoder) = Default::default();
        let link = Link {
            hub,
            stage: Stage::Dialing(life),
            heard: mono,
            handshake: 0,
            asked: mono,
            patience: ANSWER_WITHIN,
            adrift: false,
            stalled: false,
            charter: None,
            encoder,
            decoder,
        };
        self.links.insert(out.dial(&self.hubs[hub].route), link);
    }

    /// An address that the depot was started with outranks the fleet's. Returns whether home can be dialled.
    fn learn_home(&mut self, home: &Home) -> bool {
        match (self.hubs.iter().position(|hub| hub.route.name == home.name), &home.address) {
            (Some(known), _) => self.home = known,
            (None, Some(address)) if self.hubs.len() < MOST_HUBS => {
                self.home = self.hubs.len();
                self.hubs.push(Hub::new(Route { name: home.name.clone(), address: address.clone() }));
            }
            (None, _) => return false,
        }
        true
    }

    fn close_where(&mut self, out: &mut Outbox, unwanted: impl Fn(Conn, &Link) -> bool) {
        for (conn, _) in self.links.extract_if(.., |&conn, link| unwanted(conn, link)) {
            out.close(conn);
        }
    }
}

impl Hub {
    fn new(route: Route) -> Hub {
        Hub { route, not_before: Millis::MIN, backoff: 0 }
    }

    fn back_off(&mut self, mono: Millis) {
        self.backoff = (self.backoff * 2).clamp(FALLBACK_EVERY, LONGEST_BACKOFF);
        self.not_before = mono + self.backoff;
    }
}

impl Link {
    fn is_dialing(&self) -> bool {
        matches!(self.stage, Stage::Dialing(_))
    }

    /// Home has been heard from, one way or the other.
    fn stop_waiting(&mut self, mono: Millis) {
        if let Stage::Ready(at) = &mut self.stage {
            *at = mono;
        }
    }

    /// Why an active link is in doubt.
    fn trouble(&self, works: bool) -> &'static str {
        match (works, self.adrift) {
            (true, _) => "this one is slow",
            (_, true) => "this one has no root",
            _ => "this one is silent",
        }
    }

    fn is_waiting(&self) -> bool {
        matches!(self.stage, Stage::Ready(_) | Stage::Asked)
    }

    fn may_yet_welcome(&self, mono: Millis) -> bool {
        self.is_waiting() && !self.adrift && mono < self.asked + self.patience
    }

    fn expires_at(&self, pulse: Millis) -> Millis {
        self.heard
            + match self.stage {
                Stage::Dialing(life) => life,
                Stage::Ready(_) | Stage::Asked => 2 * pulse + ANSWER_WITHIN,
                Stage::Active => pulse + ABANDON,
            }
    }
}
