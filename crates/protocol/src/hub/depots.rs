//! A hub's links to its depots: from hello, through a lookup at the root, to a welcome and a flow of reports.
//!
//! A depot has one link at a time, and a welcome starts a numbered session on it. Reports count only after that
//! session's opening, so nothing from an older link or an older welcome can be added to a newer one.

mod applicants;

use std::sync::Arc;

use tiertrack_query::{DepotId, Millis, Time};

use super::Hub;
use super::member::Member;
use crate::clock::Lateness;
use crate::message::{DepotToHub, Home, HubPulse, HubToDepot, HubToRoot, Lookup, Place, ProcessId, Verdict, Welcome};
use crate::validate::Fault;
use crate::wire::{Decoder, Encoder};
use crate::{Charter, Conn, Digest, Peer, Tuning};

/// Enough for a whole country to fall back on one hub.
const MOST_LINKS: usize = 4096;
/// Messages from one depot in one beat. An honest one sends one, or a few dozen while it catches up.
const MOST_MESSAGES: u32 = 500;
const HELLO_WITHIN: Millis = 10_000;
/// Lookups are gathered for this long, since depots arrive in crowds. While one is unanswered, or budget is short, the next
/// waits for the longer time.
const GATHER_LOOKUPS: Millis = 20;
const LOOKUPS_EVERY: Millis = 200;
/// Depots that have never had a charter are not recovering from anything, and a whole fleet may be starting.
const NEWCOMERS_EVERY: Millis = 600;
/// How often to ask again about a lost depot that has to wait for others.
const LOST_RETRY: Millis = 5000;
/// After the root itself was away, guests wait this long, so that their own hubs can call them back first.
const GUEST_WAIT: Millis = 2000;
/// A pulse normally answers a report, and so carries its acknowledgement. This long after it is due, it goes anyway.
const PULSE_GRACE: Millis = 500;
const PULSE_GRAIN: Millis = 25;
/// A long catch-up goes out of spare budget, but takes a step this often even if there is none.
const LONGEST_HOLD: Millis = 60_000;
/// The least that an election takes.
const ELECTION: Millis = 250;
const GO_HOME_EVERY: Millis = 10_000;
const LEND_EVERY: Millis = 30_000;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// No hello yet.
    New,
    /// To be welcomed if it is a member, or else looked up, from this time on.
    Waiting(Millis),
    LookedUp,
    /// Not in the fleet. It is looked up again after the next sync, which any change to the fleet causes.
    Unknown,
    Welcomed,
    /// Its opening has come, or it has been hurried, and the report that follows has not.
    Opened,
    Flowing,
}

pub(super) struct Link {
    peer: Peer,
    stage: Stage,
    guest: bool,
    process: ProcessId,
    /// The charter that the depot has.
    has: Option<Digest>,
    /// The root's answer to its lookup, and the charter that goes with it.
    place: Option<(Place, Arc<Charter>)>,
    depot: Option<DepotId>,
    session: u32,
    /// The cursor that it last said is not in its log, and how often it has said so.
    lost: Option<(Time, u32)>,
    /// When it was last told anything, and what [`Hub::news`] was then.
    pulsed_at: Millis,
    told: (bool, bool, bool),
    /// When its hello came, and its last message; and whether that is still to be answered with a pulse.
    hello_at: Millis,
    heard_at: Millis,
    is_owed_pulse: bool,
    lateness: Lateness,
    /// The beat of its last report, and how many messages came in that beat.
    beat: i64,
    messages: (i64, u32),
    recalled_at: Millis,
    lent_at: Millis,
    /// Encoded, and waiting for the next pulse.
    unsent: Vec<u8>,
    encoder: Encoder<HubToDepot>,
    decoder: Decoder<DepotToHub>,
}

impl Link {
    pub fn name(&self) -> &str {
        &self.peer.name
    }

    pub fn is_looked_up(&self) -> bool {
        self.stage == Stage::LookedUp
    }

    pub fn was_welcomed(&self) -> bool {
        self.session > 0
    }

    fn is_reporting(&self) -> bool {
        matches!(self.stage, Stage::Opened | Stage::Flowing)
    }

    /// When to pulse with no news. Never while the depot's own word is overdue: bytes may be lost one way only, and
    /// silence is what makes it look for another path.
    fn pulse_at(&self, tuning: Tuning) -> Option<Millis> {
        let at = self.pulsed_at + tuning.pulse() + PULSE_GRACE;
        let owes_word = (self.is_reporting() || self.stage == Stage::Welcomed) && !self.told.0;
        (!owes_word || at - self.heard_at <= tuning.beat + PULSE_GRACE / 2).then_some(at)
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
        let unspoken = |link: &Link| link.peer.name == peer.name && link.stage == Stage::New;
        let previous = self.links.iter().rfind(|(_, link)| unspoken(link)).map(|(&conn, _)| conn);
        self.hang_up_on(|other, link| unspoken(link) && Some(other) != previous);
        if self.links.len() >= MOST_LINKS {
            return self.out.close(conn);
        }
        let (encoder, decoder) = Default::default();
        let link = Link {
            peer,
            stage: Stage::New,
            guest: false,
            process: 0,
            has: None,
            place: None,
            depot: None,
            session: 0,
            lost: None,
            pulsed_at: self.clock,
            told: (false, false, false),
            hello_at: self.clock,
            heard_at: self.clock,
            is_owed_pulse: false,
            lateness: Lateness::default(),
            beat: -1,
            messages: (0, 0),
            recalled_at: 0,
            lent_at: 0,
            unsent: Vec::new(),
            encoder,
            decoder,
        };
        self.links.insert(conn, link);
    }

    pub(super) fn receive(&mut self, conn: Conn, bytes: &[u8]) {
        let Some(link) = self.links.get_mut(&conn) else { return };
        let heard = link.decoder.decode(bytes).map_err(|error| error.to_string()).and_then(|messages| {
            messages.into_iter().try_for_each(|(message, size)| {
                let is_report = matches!(message, DepotToHub::Report(_));
                *(if is_report { &mut self.traffic.report } else { &mut self.traffic.other }) += size as u64;
                self.book.planner.credit.earn(size as u64);
                self.hear_depot(conn, message).map_err(str::to_owned)
            })
        });
        if let Err(why) = heard {
            tracing::warn!(depot = self.links[&conn].peer.name, why, "closing the link");
            self.hang_up_on(|other, _| other == conn);
        }
    }

    pub(super) fn forget_link(&mut self, conn: Conn) {
        // A depot that left before its adoption was even asked for is none of this hub's business.
        if let Some(depot) = self.links.remove(&conn).and_then(|link| link.depot)
            && self.members.get(&depot).is_some_and(|member| member.quote.as_ref().is_some_and(|quote| !quote.sent))
        {
            self.members.remove(&depot);
        }
    }

    fn hang_up_on(&mut self, unwanted: impl Fn(Conn, &Link) -> bool) {
        let conns = self.links.iter().filter(|(conn, link)| unwanted(**conn, link)).map(|(&conn, _)| conn);
        for conn in conns.collect::<Vec<_>>() {
            self.out.close(conn);
            self.forget_link(conn);
        }
    }

    fn hear_depot(&mut self, conn: Conn, message: DepotToHub) -> Result<(), Fault> {
        let (clock, beat, horizon) = (self.clock, self.beat(), self.horizon());
        let link = self.links.get_mut(&conn).expect("a link outlives the reading of its messages");
        link.heard_at = clock;
        link.messages = (beat, if link.messages.0 == beat { link.messages.1 + 1 } else { 1 });
        if link.messages.1 > MOST_MESSAGES {
            return Err("it is flooding");
        }
        let member = link.depot.and_then(|depot| self.members.get_mut(&depot));
        match (message, link.stage) {
            (DepotToHub::Hello { charter, guest, process }, Stage::New) => {
                (link.has, link.guest, link.stage, link.hello_at) = (charter, guest, Stage::Waiting(clock), clock);
                link.process = process;
                // A member's link gives way to another process only when the root says so.
                let name = link.peer.name.clone();
                let gives_way =
                    |link: &Link| link.stage != Stage::New && (link.process == process || link.depot.is_none());
                self.hang_up_on(|other, link| other != conn && link.peer.name == name && gives_way(link));
            }
            (DepotToHub::Hello { .. }, _) | (_, Stage::New) => return Err("its hello is out of turn"),
            (DepotToHub::Opening { session, values, silent }, Stage::Welcomed) if session == link.session => {
                if let Some(member) = member {
                    member.open(values, silent, self.tuning, horizon)?;
                } else if let Some((place, charter)) = link.place.take() {
                    let depot = place.depot;
                    let mut member = Member::new(link.peer.name.clone(), place, charter, self.tuning, clock);
                    member.open(values, silent, self.tuning, horizon)?;
                    self.members.insert(depot, member);
                    link.depot = Some(depot);
                }
                (link.stage, link.lost, link.lent_at, link.is_owed_pulse) = (Stage::Opened, None, 0, true);
            }
            (DepotToHub::Lost { session }, Stage::Welcomed) if session == link.session => {
                let time = member
                    .as_ref()
                    .map(|member| member.cursor.time)
                    .or(link.place.as_ref().map(|(place, _)| place.cursor.time));
                let times = link.lost.filter(|lost| Some(lost.0) == time).map_or(0, |lost| lost.1) + 1;
                link.lost = time.map(|time| (time, times));
                link.stage = Stage::Waiting(if times <= 2 { clock } else { (clock / LOST_RETRY + 1) * LOST_RETRY });
                if let Some(member) = member {
                    member.leaving = true;
                    self.arrivals.note(clock);
                }
            }
            (DepotToHub::Report(report), Stage::Opened | Stage::Flowing) => {
                let member = member.ok_or("it is not a member")?;
                let (was_behind, told_confirmed) = (member.behind, member.told_confirmed);
                link.lateness.note(clock, if report.behind { clock } else { report.confirmed });
                member.absorb(report, self.tuning, horizon, clock)?;
                // One that was welcomed again only for a new charter has missed nothing.
                let can_wait =
                    self.rhythm.is_thrifty() && link.session > 1 && told_confirmed.is_some() && !member.behind;
                let is_routine = (link.stage == Stage::Flowing || can_wait) && !was_behind;
                if !is_routine {
                    tracing::debug!(depot = link.peer.name, "reported out of turn");
                    self.arrivals.note(clock);
                }
                link.told.0 |= member.behind;
                (link.stage, link.beat) = (Stage::Flowing, beat);
                let is_turn = beat % self.tuning.pulse_beats == 0 && clock - link.pulsed_at > self.tuning.beat / 4;
                if is_turn || self.tuning.pulse_beats == 1 {
                    self.send_pulse(conn);
                }
                if is_routine {
                    self.note_report(told_confirmed);
                }
            }
            (DepotToHub::Tell { id, samples, truncated }, _) => {
                link.depot
                    .into_iter()
                    .zip([samples])
                    .for_each(|(d, samples)| self.hear_witness(d, id, samples, truncated));
            }
            _ => {} // From before the latest welcome.
        }
        Ok(())
    }

    /// Welcomes the members that are waiting, and asks the root about the rest. Returns when to call again.
    pub(super) fn attend(&mut self) -> Millis {
        let clock = self.clock;
        self.hang_up_on(|_, link| link.stage == Stage::New && clock - link.pulsed_at >= HELLO_WITHIN);
        if !self.has_root() || self.is_adrift() {
            return Millis::MAX;
        }
        let (mut wake_at, mut strangers) = (Millis::MAX, Vec::new());
        let is_looking_up = self.is_looking_up();
        let waiting = self.links.iter().filter_map(|(&conn, link)| match link.stage {
            // A fleet that starts all at once keeps the root busy, and its depots then try other hubs too. Looking them
            // up twice would only make that worse.
            Stage::Waiting(at) if link.guest && link.has.is_none() => {
                let at = at.max(self.drifted_at + GUEST_WAIT).max(self.arrivals.busy_until);
                (!is_looking_up).then_some((conn, at))
            }
            Stage::Waiting(at) => Some((conn, if link.guest { at.max(self.drifted_at + GUEST_WAIT) } else { at })),
            _ => None,
        });
        for (conn, at) in waiting.collect::<Vec<_>>() {
            match self.members.iter().find(|(_, member)| member.name == self.links[&conn].peer.name) {
                _ if at > clock => wake_at = wake_at.min(at),
                Some((_, member)) if member.process != Some(self.links[&conn].process) => strangers.push((conn, at)),
                Some((_, member)) if member.leaving || member.parking || member.wanted != member.charter.digest => {}
                Some((&depot, _)) => self.welcome(conn, Some(depot)),
                None => strangers.push((conn, at)),
            }
        }

        let Some(first) = strangers.iter().map(|stranger| stranger.1).min() else { return wake_at };
        let spacing = if strangers.iter().all(|(conn, _)| self.links[conn].has.is_none()) {
            NEWCOMERS_EVERY
        } else if is_looking_up || !self.has_spare_budget() {
            LOOKUPS_EVERY
        } else {
            0
        };
        let due = (first + GATHER_LOOKUPS).max(self.arrivals.looked_up_at + spacing);
        if due > clock || !self.uplink.is_idle() {
            return wake_at.min(due.max(clock + GATHER_LOOKUPS));
        }
        let mut lookups = Vec::new();
        for (conn, _) in strangers {
            let applicant = Some(self.applicant(&self.links[&conn]));
            let link = self.links.get_mut(&conn).expect("it was there a moment ago");
            link.stage = Stage::LookedUp;
            let charter = link.place.as_ref().map(|(_, charter)| charter.digest);
            let lost_at = link.lost.map(|lost| lost.0);
            lookups.push(Lookup { name: link.peer.name.clone(), charter, lost_at, applicant });
        }
        lookups.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        tracing::debug!(
            depots = lookups.len(),
            waited_ms = clock - first,
            budget = self.uplink.governor.available(clock),
            "looking up"
        );
        self.arrivals.looked_up_at = clock;
        self.contact.iter_mut().for_each(|contact| contact.asked_at = contact.asked_at.or(Some(clock)));
        self.uplink.send(&HubToRoot::Lookup(lookups));
        wake_at
    }

    /// Takes the root's answer to a lookup.
    pub(super) fn place(&mut self, name: &str, place: Option<Place>) {
        let is_retired = place.as_ref().is_some_and(|place| place.retired);
        let place = place.filter(|_| !is_retired);
        let verdict = place.as_ref().and_then(|place| place.verdict);
        if let Some((process, verdict)) = verdict {
            self.heed(name, process, verdict);
            if verdict != Verdict::Admitted {
                return;
            }
        }
        let member = self.members.values_mut().find(|member| member.name == name);
        let process = verdict.map(|(process, _)| process).or(member.as_ref().and_then(|member| member.process));
        // A place with no verdict is only a member's charter. That there is no place is true for every process.
        let is_for = |link: &Link| if place.is_some() { process == Some(link.process) } else { link.is_looked_up() };
        let mut link = self.links.iter_mut().find(|(_, it)| it.name() == name && it.stage != Stage::New && is_for(it));
        if let Some(member) = member.filter(|_| place.is_some()) {
            link.iter_mut().filter(|it| it.1.is_looked_up()).for_each(|it| it.1.stage = Stage::Waiting(self.clock));
            if let Some(Place { charter: Some(charter), home, .. }) = place.filter(|_| member.is_adopted())
                && charter.digest != member.charter.digest
            {
                member.recharter(charter);
                member.home = home;
                link.into_iter().for_each(|(_, link)| link.stage = Stage::Waiting(self.clock));
            }
            return;
        }
        let Some((&conn, link)) = link.filter(|(_, link)| link.stage == Stage::LookedUp) else { return };
        let Some(mut place) = place else {
            link.stage = Stage::Unknown;
            if is_retired {
                // It drops its tokens, so a later welcome must bring the charter again.
                link.has = None;
                self.send(conn, &HubToDepot::Retired);
            }
            return tracing::warn!(depot = name, "this depot is not in the fleet");
        };
        let cached = link.place.take().map(|(_, charter)| charter);
        match place.charter.take().or(cached).filter(|charter| charter.digest == place.digest) {
            Some(charter) => {
                self.arrivals.peers.insert(place.cohort, place.peers);
                link.place = Some((place, charter));
                self.welcome(conn, None);
            }
            None => link.stage = Stage::Waiting(self.clock),
        }
    }

    /// Tells a depot to restart from a member's cursor, or else from the place that the root gave.
    fn welcome(&mut self, conn: Conn, depot: Option<DepotId>) {
        let link = self.links.get_mut(&conn).expect("the caller found it");
        // One that has never had a charter is not recovering from anything.
        if link.session == 0 && link.has.is_some() {
            self.out.chase(conn);
        }
        (link.stage, link.depot, link.session) = (Stage::Welcomed, depot, link.session + 1);
        let member = depot.and_then(|depot| self.members.get_mut(&depot));
        let (cursor, frozen, direct, home, charter) = match (member, link.place.clone()) {
            (Some(member), _) => {
                (member.heard, member.behind) = (self.clock, false);
                (
                    member.cursor,
                    false,
                    member.spans(self.tuning, true).collect(),
                    member.home.clone(),
                    member.charter.clone(),
                )
            }
            (None, Some((place, charter))) => (place.cursor, place.frozen, place.direct, place.home, charter),
            (None, None) => unreachable!("a depot is welcomed as a member or from a place"),
        };
        let charter = Some(charter).filter(|charter| link.has.replace(charter.digest) != Some(charter.digest));
        let (session, tuning, lineage, waited) = (link.session, self.tuning, self.lineage, self.clock - link.hello_at);
        let mut pulse = self.make_pulse(conn);
        pulse.slow |= self.is_remote();
        let welcome = Welcome { session, cursor, frozen, direct, charter, home, tuning, lineage, waited, pulse };
        self.send(conn, &HubToDepot::Welcome(Box::new(welcome)));
    }

    /// Forgets a depot that the root says is not in this cohort.
    pub(super) fn dismiss(&mut self, depot: DepotId) {
        let Some(member) = self.members.remove(&depot) else { return };
        // One that another hub has adopted, or that was parked for being away, is no longer at the other end.
        let is_there = !member.is_adopted() || member.leaving;
        for link in self.links.values_mut().filter(|link| link.depot == Some(depot)) {
            if is_there || matches!(link.stage, Stage::Waiting(_)) {
                (link.stage, link.depot) = (Stage::Waiting(self.clock), None);
            }
        }
        self.hang_up_on(|_, link| link.depot == Some(depot));
    }

    /// Acts on what a sync may have changed: revocations and the fleet.
    pub(super) fn review_links(&mut self, is_new_link: bool) {
        let revoked = std::mem::take(&mut self.revoked);
        self.hang_up_on(|_, link| revoked.contains(&link.peer.serial));
        self.revoked = revoked;
        for link in self.links.values_mut() {
            if link.stage == Stage::Unknown || (link.stage == Stage::LookedUp && is_new_link) {
                link.stage = Stage::Waiting(self.clock);
            }
        }
    }

    /// Has depots report out of turn after a change of leader, unless a beat has just passed or is about to come. What
    /// they said last is from before the old leader failed, so waiting for the beat would be most of the recovery.
    pub(super) fn hurry_depots(&mut self) {
        let (beat, into_beat) = (self.tuning.beat, self.clock % self.tuning.beat);
        if !(ELECTION..beat - ELECTION).contains(&into_beat) || self.rhythm.is_throttled() || self.rhythm.is_thrifty() {
            return;
        }
        let flowing = self.links.iter().filter(|(_, link)| link.stage == Stage::Flowing && !link.told.0);
        for conn in flowing.map(|(&conn, _)| conn).collect::<Vec<_>>() {
            self.links.entry(conn).and_modify(|link| link.stage = Stage::Opened);
            self.send(conn, &HubToDepot::Hurry);
        }
    }

    /// Asks for the charters that have changed, once all that came with a sync has been read: they may be among it.
    pub(super) fn renew_charters(&mut self) {
        let outdated = self.members.values().filter(|it| it.wanted != it.charter.digest && !it.is_promised);
        let lookup = |member: &Member| Lookup { name: member.name.clone(), ..Lookup::default() };
        let lookups: Vec<_> = outdated.map(lookup).collect();
        if !lookups.is_empty() {
            self.uplink.send(&HubToRoot::Lookup(lookups));
        }
    }

    /// Whether the root has been asked about a depot or its charter, and has yet to answer.
    pub(super) fn is_looking_up(&self) -> bool {
        self.links.values().any(Link::is_looked_up)
            || self.members.values().any(|member| member.wanted != member.charter.digest)
    }

    /// The depots that said hello by then, and have yet to be welcomed for the first time.
    pub(super) fn strangers_since(&self, clock: Millis) -> impl Iterator<Item = &str> {
        let waiting = self.links.values().filter(|link| matches!(link.stage, Stage::Waiting(_) | Stage::LookedUp));
        waiting.filter(move |link| link.session == 0 && link.hello_at <= clock).map(Link::name)
    }

    /// Whether depots are on their way in.
    pub(super) fn is_expecting(&self) -> bool {
        let is_coming = |link: &Link| !matches!(link.stage, Stage::Flowing | Stage::Unknown) && link.lost.is_none();
        self.links.values().any(is_coming)
    }

    /// Whether every depot that reported in the last beat has reported in this one.
    pub(super) fn has_gathered(&self) -> bool {
        !self.links.values().any(|link| link.stage == Stage::Flowing && link.beat == self.beat() - 1)
    }

    /// Sends the pulses that are due or have news. Returns when to call again.
    pub(super) fn pulse(&mut self) -> Millis {
        let is_time = |link: &Link| link.pulse_at(self.tuning).is_some_and(|at| at <= self.clock);
        let greeted = self.links.iter().filter(|(_, link)| link.stage != Stage::New);
        let due = greeted.filter(|(_, link)| link.is_owed_pulse || is_time(link) || link.told != self.news(link));
        for conn in due.map(|(&conn, _)| conn).collect::<Vec<_>>() {
            self.send_pulse(conn);
        }
        let adrift_at = Some(self.adrift_at()).filter(|&at| at > self.clock);
        let next = |link: &Link| match link.stage {
            Stage::New => Some(link.pulsed_at + HELLO_WITHIN),
            _ => link.pulse_at(self.tuning),
        };
        self.links.values().filter_map(next).chain(adrift_at).min().unwrap_or(Millis::MAX)
    }

    /// Whether the depot must hold, and whether it should look for any other hub, or for a quicker one.
    fn news(&self, link: &Link) -> (bool, bool, bool) {
        let adrift = self.is_adrift() || link.stage == Stage::Unknown;
        let member = link.depot.and_then(|depot| self.members.get(&depot));
        let is_its_turn = |member: &Member| self.has_spare_budget() || self.clock - member.reported_at >= LONGEST_HOLD;
        let waits = |member: &Member| member.must_hold() || (member.behind && !is_its_turn(member));
        (adrift || member.is_some_and(waits), adrift, self.is_far() || link.lateness.is_slow(self.clock))
    }

    fn make_pulse(&mut self, conn: Conn) -> HubPulse {
        let (hold, adrift, slow) = self.news(&self.links[&conn]);
        let link = self.links.get_mut(&conn).expect("it was there a moment ago");
        let mut member = link.depot.and_then(|depot| self.members.get_mut(&depot));
        if let Some(member) = member.as_mut().filter(|_| hold || link.told.0) {
            member.heard = self.clock; // It is not absent for doing as it was told.
        }
        (link.pulsed_at, link.told, link.is_owed_pulse) = (self.clock, (hold, adrift, slow), false);
        let confirmed = member.map_or(-1, |member| member.acknowledged);
        HubPulse { clock: self.clock, wall_offset: self.wall_offset, confirmed, hold, adrift, slow }
    }

    fn send_pulse(&mut self, conn: Conn) {
        // The depot needs only a lower bound, and a round one is nearly free to send.
        let pulse = HubPulse { clock: self.clock - self.clock % PULSE_GRAIN, ..self.make_pulse(conn) };
        self.send(conn, &HubToDepot::Pulse(pulse));
    }

    /// Adjusts the slices of the depots that are reporting.
    pub(super) fn lend(&mut self) {
        self.book.planner.review_if_due(self.clock, self.tuning, &self.book.grants, &mut self.members);
        let mut messages = Vec::new();
        for (&conn, link) in self.links.iter_mut().filter(|(_, link)| link.is_reporting()) {
            let Some(depot) = link.depot else { continue };
            let member = self.members.get_mut(&depot).filter(|member| member.is_adopted() && !member.parking);
            let Some(member) = member else { continue };
            let slices = self.book.relend(depot, member, self.tuning, self.clock - link.lent_at >= LEND_EVERY);
            if !slices.is_empty() {
                link.lent_at = self.clock;
                messages.push((conn, HubToDepot::Lend { number: member.loan.number, slices }));
            }
        }
        // Unless the root is waiting for this hub to narrow, a loan can share the next pulse's packet.
        let can_wait = self.book.honoured == self.book.granted;
        for (conn, message) in messages {
            self.post(conn, &message, can_wait);
        }
    }

    pub(super) fn send_home(&mut self, home: &Home, depots: &[DepotId]) {
        let is_due = |link: &Link| link.is_reporting() && self.clock - link.recalled_at >= GO_HOME_EVERY;
        let guests =
            self.links.iter().filter(|(_, link)| link.depot.is_some_and(|d| depots.contains(&d)) && is_due(link));
        for conn in guests.map(|(&conn, _)| conn).collect::<Vec<_>>() {
            self.links.entry(conn).and_modify(|link| link.recalled_at = self.clock);
            self.send(conn, &HubToDepot::GoHome(home.clone()));
        }
    }

    /// Stops hearing a member that is being parked, so that what is parked is its last word.
    pub(super) fn stop_hearing(&mut self, depot: DepotId) {
        self.hang_up_on(|_, link| link.depot == Some(depot) && !matches!(link.stage, Stage::Waiting(_)));
    }

    pub(super) fn reporting_link(&self, depot: DepotId) -> Option<Conn> {
        self.links.iter().find(|(_, link)| link.depot == Some(depot) && link.is_reporting()).map(|(&conn, _)| conn)
    }

    pub(super) fn send(&mut self, conn: Conn, message: &HubToDepot) {
        self.post(conn, message, false);
    }

    fn post(&mut self, conn: Conn, message: &HubToDepot, can_wait: bool) {
        let Some(link) = self.links.get_mut(&conn) else { return };
        let (bytes, is_loan) = (link.encoder.encode(message), matches!(message, HubToDepot::Lend { .. }));
        *(if is_loan { &mut self.traffic.rebalance } else { &mut self.traffic.other }) += bytes.len() as u64;
        link.unsent.extend(bytes);
        if !can_wait {
            self.out.send(conn, std::mem::take(&mut link.unsent));
        }
    }
}
