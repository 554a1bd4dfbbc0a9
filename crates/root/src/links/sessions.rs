//! A root's end of its hubs' links. Every root has some, whether it leads or not.
//!
//! Bytes become numbered events, which are forwarded to the leader, and sent again until this root has seen them
//! applied. So a link loses nothing in an election, and keeps its coder. Every root applies every command and works out
//! the same replies, and each sends those that are for its own links.
//!
//! Credit bounds what can wait here. A root that is slow grants less, and hubs then send fewer, larger reports.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use rayon::prelude::*;
use tiertrack_query::HubId;

use super::encode_queue::{EncodeQueue, Job};
use super::history::{Signer, Supply};
use super::inquiries::PendingInquiry;
use super::outsiders::Outsiders;
use crate::command::{Forwarded, LinkEvent, Mail, RootId};
use crate::state::configs::Draft;
use crate::{Applied, Forward, LeaderClock, Receipt, State};
use tiertrack_protocol::clock::PeerClock;
use tiertrack_protocol::credit::{Credit, OVERDRAFT, Spacing};
use tiertrack_protocol::enrolment::{Reply, Request, RequestId};
use tiertrack_protocol::inquiry::{Inquiry, InquiryError, InquiryResult};
use tiertrack_protocol::message::{HubToRoot, RootHeartbeat, RootToHub};
use tiertrack_protocol::packets::{ACK_BYTES, HANDSHAKE_BYTES, ip_bytes};
use tiertrack_protocol::signing::{NoKey, Notary};
use tiertrack_protocol::time::{ClockOffset, Duration, Mono};
use tiertrack_protocol::timing::{
    ANSWER, CLOCK_TOLERANCE, GATHER, INQUIRY_TIMEOUT, LEADERLESS, PROBE_SILENCE, REVISE_EVERY, ROOT_TO_HUB_HEARTBEAT,
    SILENCE_WHILE_BEHIND, TICK, WIRED_LOSS, first_sync_answered,
};
use tiertrack_protocol::wire::{Decoder, Encoder, WireError};
use tiertrack_protocol::{Conn, Effects, Event, Now, Peer, Traffic, Tuning, validate};

/// Messages from one hub in one tick. An honest hub sends a handful.
const MOST_MESSAGES: u32 = 200;
/// Events that may wait for a leader before new links are turned away. Pings alone could otherwise grow without bound.
const MOST_UNAPPLIED: usize = 50_000;
/// Inquiries that may wait for depots at once.
const MOST_INQUIRIES: usize = 32;
/// After this many at once, one goes to the hubs in each gap.
const ASK_BURST: i64 = 8;
const ASK_GAP: Duration = Duration::from_millis(100);
/// Batches of joins and renewals that may wait for the driver. Beyond that they are dropped, and asked for again.
const MOST_ENROLMENTS: usize = 256;
/// Fewer bytes than this are decoded in less time than other threads spend on waking, and on looking for more work.
const WORTH_SHARING: usize = 4096;

/// Messages and their sizes.
type Decoded = Result<Vec<(HubToRoot, usize)>, WireError>;

struct Session {
    hub: HubId,
    peer: Peer,
    decoder: Decoder<HubToRoot>,
    has_said_hello: bool,
    /// A sync has gone out on it.
    is_active: bool,
    credit: Credit,
    repaid: u64,
    bulk: u64,
    /// What has been counted of an unfinished message. And what has yet to be forwarded, on credit and otherwise.
    partial: u64,
    unreported: (u64, u64),
    /// All that has been forwarded of its cost, and the kernel's count of the same if that is new.
    reported: i64,
    measured: Option<u64>,
    /// When the hub will have been silent for too long, unless it is waiting for credit.
    silent_at: Mono,
    /// When it last sent anything. And while a probe is unanswered, what `silent_at` was before that.
    heard_at: Mono,
    before_probe: Option<Mono>,
    /// Until when the hub may be late through this root's fault.
    excused_until: Mono,
    /// The number of its last event that the hub may be waiting for an answer to.
    awaited: u64,
    applied: (u64, u64),
    /// When a heartbeat was last sent, when the next is due, the time that the last gave, and whether it said that there is a leader.
    heartbeat_sent_at: Mono,
    heartbeat_due_at: Mono,
    told_time: Option<ClockOffset>,
    told_leader: bool,
    told_spacing: Spacing,
    /// It is catching up, and was last told that there is no budget to spare.
    awaits_spare: bool,
    /// Every packet makes the hub send one back, so what can wait rides with the next heartbeat.
    waiting: Vec<Draft>,
    /// When a revision last went, or the next will.
    revised_at: Mono,
    heard_this_tick: u32,
    supply: Supply,
    shortener: crate::steps::Shortener,
}

pub struct Sessions {
    id: RootId,
    links: BTreeMap<Conn, Session>,
    outsiders: Outsiders,
    /// The events that this root has yet to see applied, each with when it happened. The first `forwarded` of them have
    /// been sent to the present leader.
    unapplied: VecDeque<(Mono, Forwarded)>,
    forwarded: usize,
    numbered: u64,
    /// The leader's epoch and clock, and when this root was last in touch with it and keeping up.
    leader: Option<(u64, PeerClock)>,
    led_at: Mono,
    /// As of the last receipt, it was applying ticks over a second after the leader.
    is_lagging: bool,
    /// The leader has failed to answer, and no tick has come since.
    has_lost_leader: bool,
    /// The leader's wall time less this root's monotonic clock. Every hub hears the one time, whichever root it is at.
    wall_offset: Option<ClockOffset>,
    /// The version of the last command that was applied, and the leader's clock in the last tick.
    version: Option<u64>,
    ticked: LeaderClock,
    tick_at: Mono,
    tuning: Tuning,
    inquiries: BTreeMap<u64, PendingInquiry>,
    /// The inquiries that have gone to the hubs have used up their gaps until this time.
    asked_until: Mono,
    enrolments: VecDeque<(Conn, Vec<(RequestId, Request)>)>,
    encoder: EncodeQueue,
    signer: Signer,
    /// The length of the catalog's history, when the last command was applied.
    blocks: usize,
}

impl Sessions {
    /// `id` is random.
    pub fn new(id: RootId, now: Now) -> Sessions {
        Sessions {
            id,
            links: BTreeMap::new(),
            outsiders: Outsiders::default(),
            unapplied: VecDeque::new(),
            forwarded: 0,
            numbered: 0,
            leader: None,
            led_at: now.mono,
            is_lagging: false,
            has_lost_leader: false,
            wall_offset: None,
            version: None,
            ticked: LeaderClock::default(),
            tick_at: now.mono,
            tuning: Tuning::default(),
            inquiries: BTreeMap::new(),
            asked_until: now.mono,
            enrolments: VecDeque::new(),
            encoder: EncodeQueue::default(),
            signer: Signer::default(),
            blocks: 0,
        }
    }

    /// Names this root's links in the state. It changes if the leader gives up on them.
    pub fn id(&self) -> RootId {
        self.id
    }

    /// Leaves slow encoding to this many other threads. Call [`Sessions::next_job`] whenever anything else has been called.
    pub fn with_helpers(mut self, helpers: usize) -> Sessions {
        self.encoder.helpers = helpers;
        self
    }

    pub fn with_notary(mut self, notary: impl Notary + 'static) -> Sessions {
        self.signer.notary = Some(Arc::new(notary));
        self.encoder.notary.clone_from(&self.signer.notary);
        self
    }

    pub fn next_job(&mut self) -> Option<Job> {
        self.encoder.next_job()
    }

    pub fn finish(&mut self, job: Job) -> Effects {
        self.encoder.finish(job);
        self.effects()
    }

    pub fn traffic(&self) -> Traffic {
        self.encoder.traffic
    }

    /// Give it a tick only when nothing is waiting to be read, since hubs are judged by their silence then.
    pub fn step(&mut self, now: Now, state: &State, event: Event) -> Effects {
        self.tuning = state.tuning;
        match event {
            Event::Tick => self.tick(now, state),
            Event::Reached(_) | Event::Connected(_) => {}
            Event::Accepted(conn, peer) => self.accept(now, state, conn, peer),
            Event::Received(conn, bytes) => {
                self.receive(now, &[(conn, bytes.to_vec())]);
                self.answer(now, state);
            }
            Event::Closed(conn) => self.forget(now, conn),
        }
        self.effects()
    }

    /// Takes bytes that have arrived. It needs no state, so it can decode while commands are being applied. Different
    /// links are decoded side by side, since 800 hubs' reports take more than one core. Returns whether a hub is
    /// waiting for [`Sessions::answer`].
    pub fn receive(&mut self, now: Now, chunks: &[(Conn, Vec<u8>)]) -> bool {
        let mut by_link: BTreeMap<Conn, Vec<u8>> = BTreeMap::new();
        chunks.iter().for_each(|(conn, bytes)| by_link.entry(*conn).or_default().extend(bytes));
        let has_outsider = by_link.extract_if(.., |&conn, bytes| self.outsiders.receive(conn, bytes)).count() > 0;
        let Some((&first, &last)) = by_link.keys().next().zip(by_link.keys().next_back()) else { return has_outsider };
        let links = self.links.range_mut(first..=last);
        let work = links.filter_map(|(conn, link)| Some((*conn, link, by_link.get(conn)?)));
        let decode = |(conn, link, bytes): (Conn, &mut Session, &Vec<u8>)| (conn, link.decoder.decode(bytes));
        let decoded: Vec<_> = match by_link.len() > 1 && by_link.values().map(Vec::len).sum::<usize>() >= WORTH_SHARING
        {
            false => work.map(decode).collect(),
            true => work.collect::<Vec<_>>().into_par_iter().map(decode).collect(),
        };
        for (conn, decoded) in decoded {
            if let Err(why) = self.take_in(now, conn, decoded) {
                tracing::error!(hub = self.links[&conn].peer.name, why, "closing the link");
                self.hang_up(now, conn);
            }
        }
        has_outsider
            || by_link.keys().any(|conn| self.links.get(conn).is_some_and(|link| link.heartbeat_due_at <= now.mono))
    }

    /// Takes the kernel's count of the IP bytes that have come on a link. Without it, every message is taken to have had a
    /// packet of its own, and so is every acknowledgement, which leaves a tenth of the limit unused.
    pub fn measured(&mut self, conn: Conn, total: u64) {
        self.links.entry(conn).and_modify(|link| link.measured = Some(total));
    }

    /// Sends the heartbeats that are due.
    pub fn answer(&mut self, now: Now, state: &State) {
        for (proof, size) in self.outsiders.answer(now.mono, state, &self.signer, &mut self.encoder.out) {
            self.push(now, HubId::MAX, 0, (0, ip_bytes(size) as i32), LinkEvent::Outsider(proof.into()));
        }
        let (has_leader, has_spare) = (self.has_leader(now), state.has_spare_budget());
        let has_stepped = |told: Option<ClockOffset>| match told.zip(self.wall_offset) {
            Some((told, present)) => (present - told).abs() > CLOCK_TOLERANCE,
            None => told != self.wall_offset,
        };
        let has_news = |link: &Session| {
            (link.awaits_spare && has_spare)
                || link.told_leader != has_leader
                || (link.is_active && (has_stepped(link.told_time) || link.told_spacing != state.spacing()))
        };
        let is_due = |link: &Session| link.has_said_hello && (link.heartbeat_due_at <= now.mono || has_news(link));
        for conn in self.links.iter().filter(|(_, link)| is_due(link)).map(|(&conn, _)| conn).collect::<Vec<_>>() {
            self.flush(now, state, conn);
        }
    }

    /// What has to be done on the links, since this was last called.
    pub fn effects(&mut self) -> Effects {
        let watched = self.links.values().filter(|link| link.is_active && link.credit.can_speak());
        self.encoder.out.finish(watched.map(|link| link.silent_at).fold(self.tick_at, Mono::min))
    }

    /// The events to send to the leader, if there are any. Give the outcome to [`Sessions::forwarded`] before asking again.
    pub fn forward(&mut self, now: Now) -> Option<Forward> {
        let (epoch, clock) = self.leader.filter(|_| self.forwarded < self.unapplied.len())?;
        let stamp = |(at, event): &(Mono, Forwarded)| {
            let age = now.mono - *at;
            (
                LeaderClock { epoch, mono: clock.at(now.mono) - age - age / tiertrack_protocol::clock::DRIFT },
                event.clone(),
            )
        };
        let events = self.unapplied.range(self.forwarded..).map(stamp).collect();
        self.forwarded = self.unapplied.len();
        let is_lagging = self.is_lagging && self.has_leader(now) && self.links.values().any(|link| link.is_active);
        Some(Forward { root: self.id, events, is_lagging, clocks: None })
    }

    /// Takes the leader's answer to events or to a heartbeat, or `None` if there was none.
    pub fn forwarded(&mut self, now: Now, receipt: Option<Receipt>) {
        let Some(Receipt { clock: LeaderClock { epoch, mono }, applied, wall }) = receipt else {
            // Hubs have their depots report during the election, so that the next leader starts with fresh news.
            if self.leader.is_some() && !std::mem::replace(&mut self.has_lost_leader, true) {
                self.links.values_mut().filter(|link| link.is_active).for_each(|link| link.heartbeat_due_at = now.mono);
                self.tick_at = now.mono;
            }
            return (self.leader, self.forwarded) = (None, 0);
        };
        match &mut self.leader {
            Some((known, clock)) if *known == epoch => clock.hear(mono, now.mono),
            _ => (self.leader, self.forwarded) = (Some((epoch, PeerClock::new(mono, now.mono))), 0),
        }
        // A receipt can only be late, so the greater of two close readings is the better.
        let offset = wall.map(|wall| ClockOffset::new(wall, now.mono));
        let is_late = |(old, new): (ClockOffset, ClockOffset)| old > new && old - new < LEADERLESS;
        self.wall_offset = if self.wall_offset.zip(offset).is_some_and(is_late) {
            self.wall_offset.map(|old| old - Duration::from_millis(1))
        } else {
            offset
        };
        self.is_lagging = self.ticked.epoch == epoch && applied - self.ticked.mono > ANSWER;
        // A root that is far behind the leader could not answer its hubs, so they had better use another.
        if self.ticked.epoch == epoch && applied - self.ticked.mono < LEADERLESS {
            self.led_at = now.mono;
        }
    }

    /// Call with the result of every command, in order. `state` may have moved on since.
    pub fn applied(&mut self, now: Now, state: &State, applied: Applied) -> Effects {
        // A snapshot has taken the place of commands whose replies the hubs are waiting for.
        let has_gap =
            self.version.replace(applied.version).is_some_and(|last| !(last..=last + 1).contains(&applied.version));
        if (has_gap && self.numbered > 0) || applied.disowned == Some(self.id) {
            self.start_afresh();
        }
        if let Some((_, number)) = applied.heard.filter(|heard| heard.0 == self.id) {
            while self.unapplied.pop_front_if(|oldest| oldest.1.number <= number).is_some() {
                self.forwarded = self.forwarded.saturating_sub(1);
            }
        }
        if let Some((id, hub, responses)) = applied.responses {
            self.inquiries.entry(id).and_modify(|pending| pending.hear(hub, responses));
        }
        let mut due = BTreeSet::new();
        self.has_lost_leader &= applied.ticked.is_none();
        if let Some(clock) = applied.ticked
            && std::mem::replace(&mut self.ticked, clock).epoch != clock.epoch
        {
            due.extend(self.links.iter().filter(|(_, link)| link.is_active).map(|(&conn, _)| conn));
        }
        let id = self.id;
        for (conn, mail) in applied.mail.into_iter().filter(|it| it.0.root == id).map(|(link, mail)| (link.conn, mail))
        {
            let Some(link) = self.links.get_mut(&conn) else { continue };
            match mail {
                Mail::Close => self.hang_up(now, conn),
                Mail::Acknowledge { applied, now: is_awaited, awaits_spare } => {
                    (link.applied, link.awaits_spare) = (applied, link.awaits_spare || awaits_spare);
                    due.extend(is_awaited.then_some(conn));
                }
                Mail::History(kept) => {
                    let before = std::mem::replace(&mut link.supply, kept.map_or(Supply::Nothing, Supply::After));
                    if before == (Supply::Unknown { is_waiting: true }) {
                        link.waiting.push(RootToHub::HistoryTaken.into());
                    }
                    let is_behind = kept.is_some_and(|kept| kept < state.history().whole().len());
                    due.extend((is_behind || !link.waiting.is_empty()).then_some(conn));
                }
                Mail::Credit(grant) => {
                    // A link that has just become active has to answer its sync, with credit or without.
                    if link.credit.is_blocked() && link.credit.spent > 0 {
                        link.silent_at = link.silent_at.max(now.mono + self.tuning.hub_overdue(link.told_spacing));
                        link.excused_until = now.mono + ANSWER;
                    }
                    (link.credit.granted, link.repaid, link.bulk) = (grant.credit, grant.repaid, grant.bulk);
                    due.insert(conn);
                }
                // Every move changes the grants of many hubs. One that reports less often has less use for each change.
                Mail::Send(message @ Draft { message: RootToHub::Grants { urgent, .. }, .. }) => {
                    link.waiting.push(message);
                    let gap = match (link.told_spacing, urgent) {
                        (Spacing::OneBeat, true) => Duration::ZERO,
                        (Spacing::OneBeat, false) => ROOT_TO_HUB_HEARTBEAT / 2,
                        (Spacing::TwoBeats, true) => Spacing::TwoBeats.time(self.tuning.beat),
                        (Spacing::TwoBeats, false) => ROOT_TO_HUB_HEARTBEAT,
                    };
                    link.heartbeat_due_at = link.heartbeat_due_at.min(link.heartbeat_sent_at + gap);
                    due.extend((urgent && link.heartbeat_due_at <= now.mono).then_some(conn));
                }
                Mail::Send(message @ Draft { message: RootToHub::Revise(_) | RootToHub::AmendStandbys(_), .. }) => {
                    link.waiting.push(message);
                    if link.revised_at <= now.mono {
                        link.revised_at = now.mono.max(link.revised_at + REVISE_EVERY);
                    }
                    link.heartbeat_due_at = link.heartbeat_due_at.min(link.revised_at);
                    due.extend((link.heartbeat_due_at <= now.mono).then_some(conn));
                }
                // It must not wait behind a revision, which waits for the answer.
                Mail::Send(ask @ Draft { message: RootToHub::WantHistory(_), .. }) => {
                    link.waiting.insert(0, ask);
                    due.insert(conn);
                }
                Mail::Send(probe @ Draft { message: RootToHub::Probe, .. }) => {
                    let is_quiet = now.mono - link.heard_at >= PROBE_SILENCE && now.mono >= link.excused_until;
                    if is_quiet && link.before_probe.is_none() && !link.credit.is_blocked() {
                        link.before_probe = Some(link.silent_at);
                        link.silent_at = link.silent_at.min(now.mono + PROBE_SILENCE);
                        link.waiting.push(probe);
                        due.insert(conn);
                    }
                }
                Mail::Send(message) => {
                    if let (RootToHub::Sync(sync), false) = (&message.message, link.is_active) {
                        (link.is_active, link.silent_at) = (true, now.mono + first_sync_answered(sync.members.len()));
                    }
                    link.waiting.push(message);
                    due.insert(conn);
                }
            }
        }
        due.extend(self.signer.take_turn(now.mono, state, self.links.iter().map(|(&conn, it)| (conn, it.supply))));
        // A change that touches none of a hub's depots brings it no revision.
        let blocks = state.history().whole().len();
        let known = std::mem::replace(&mut self.blocks, blocks);
        if known != blocks && (known < state.urgent_blocks() || self.signer.may_hurry(now.mono, state)) {
            for link in self.links.values_mut().filter(|link| matches!(link.supply, Supply::After(_))) {
                link.heartbeat_due_at = link.heartbeat_due_at.min(link.heartbeat_sent_at + REVISE_EVERY);
            }
        }
        due.into_iter().for_each(|conn| self.flush(now, state, conn));
        self.effects()
    }

    /// Puts a question to the depots. Its result comes out of [`Sessions::inquiry_results`], under `id`, which is random.
    /// It comes sooner by the time that the rest of the request has `spent`.
    pub fn inquire(
        &mut self,
        now: Now,
        state: &State,
        id: u64,
        inquiry: &Inquiry,
        spent: Duration,
    ) -> Result<(), InquiryError> {
        if self.inquiries.len() >= MOST_INQUIRIES {
            return Err(InquiryError::Busy);
        }
        let pending = PendingInquiry::new(state, inquiry, now.mono + INQUIRY_TIMEOUT + ANSWER - spent)?;
        self.inquiries.insert(id, pending);
        self.ask_hubs(now, state);
        Ok(())
    }

    /// A hub acknowledges each question in a packet that needs no credit. So questions wait here while there is no budget to
    /// spare, and are spaced so that the budget shows what some have cost before many more go.
    fn ask_hubs(&mut self, now: Now, state: &State) {
        while self.asked_until <= now.mono + ASK_BURST * ASK_GAP {
            let waiting = self.inquiries.iter_mut().filter(|(_, it)| !it.is_asked && it.deadline > now.mono + ANSWER);
            let next = waiting.min_by_key(|(_, it)| it.deadline).filter(|_| state.has_spare_budget());
            let Some((&id, pending)) = next else { return };
            pending.is_asked = true;
            for (hub, event) in pending.asks(id) {
                self.push(now, hub, 0, (0, 0), event);
            }
            self.asked_until = self.asked_until.max(now.mono) + ASK_GAP;
        }
    }

    /// The inquiries that have been answered, or have waited long enough. Call after each step.
    pub fn inquiry_results(&mut self, now: Now, state: &State) -> Vec<(u64, InquiryResult)> {
        self.ask_hubs(now, state);
        let over =
            self.inquiries.extract_if(.., |_, pending| pending.awaited.is_empty() || now.mono >= pending.deadline);
        over.map(|(id, pending)| (id, pending.close(state))).collect()
    }

    /// The next batch of joins and renewals that a hub has relayed. Give the replies to [`Sessions::enrolled`].
    pub fn next_enrolment(&mut self) -> Option<(Conn, Vec<(RequestId, Request)>)> {
        self.enrolments.pop_front()
    }

    pub fn enrolled(&mut self, now: Now, state: &State, conn: Conn, replies: Vec<(RequestId, Reply)>) {
        if let Some(link) = self.links.get_mut(&conn) {
            link.waiting.push(RootToHub::Enrolled(replies).into());
            self.flush(now, state, conn);
        }
    }

    fn has_leader(&self, now: Now) -> bool {
        now.mono - self.led_at < LEADERLESS
    }

    fn accept(&mut self, now: Now, state: &State, conn: Conn, peer: Peer) {
        // Until it has caught up, this root cannot tell who is in the fleet.
        let is_current = state.is_founded() && self.leader.is_some_and(|leader| leader.0 == self.ticked.epoch);
        let hub = state.index.hubs.get(&peer.name).copied().filter(|&hub| !state.catalog.hubs[hub as usize].retired);
        let Some(hub) = hub.filter(|_| !state.is_revoked(peer.serial) && self.unapplied.len() < MOST_UNAPPLIED) else {
            if is_current {
                tracing::warn!(hub = peer.name, "refusing a hub that is revoked or not in the fleet");
                if !state.is_revoked(peer.serial) && self.unapplied.len() < MOST_UNAPPLIED {
                    let signposts = state.index.hubs.get(&peer.name).and_then(|&hub| state.signposts(hub));
                    self.push(now, HubId::MAX, 0, (0, 0), LinkEvent::TurnedAway(peer.name.clone()));
                    return self.outsiders.greet(now.mono, conn, peer, signposts, &mut self.encoder.out);
                }
                self.encoder.out.send(conn, Encoder::default().encode(&RootToHub::Refused));
            }
            return self.encoder.out.close(conn);
        };
        // One link a hub bounds what any certificate can make the root hold.
        if let Some((&older, _)) = self.links.iter().find(|(_, link)| link.hub == hub) {
            self.hang_up(now, older);
        }
        let link = Session {
            hub,
            peer,
            decoder: Decoder::default(),
            has_said_hello: false,
            is_active: false,
            credit: Credit::default(),
            repaid: 0,
            bulk: 0,
            partial: 0,
            unreported: (0, HANDSHAKE_BYTES),
            reported: 0,
            measured: None,
            silent_at: Mono::NEVER,
            heard_at: now.mono,
            before_probe: None,
            excused_until: now.mono,
            awaited: 0,
            applied: (0, 0),
            heartbeat_sent_at: now.mono,
            heartbeat_due_at: Mono::NEVER,
            told_time: self.wall_offset,
            told_leader: true,
            told_spacing: Spacing::OneBeat,
            awaits_spare: false,
            waiting: Vec::new(),
            revised_at: now.mono - REVISE_EVERY,
            heard_this_tick: 0,
            supply: Supply::Unknown { is_waiting: false },
            shortener: Default::default(),
        };
        self.links.insert(conn, link);
        self.encoder.open(conn);
    }

    fn tick(&mut self, now: Now, state: &State) {
        let due_at = self.links.values().filter(|it| it.is_active && it.credit.can_speak()).map(|it| it.silent_at);
        let was_held_up = now.mono - due_at.fold(self.tick_at, Mono::min) > WIRED_LOSS;
        let applied_to = self.unapplied.front().map_or(now.mono, |oldest| oldest.0);
        let is_routine = now.mono >= self.tick_at;
        if is_routine {
            self.tick_at = now.mono + TICK;
        }
        for conn in self.links.keys().copied().collect::<Vec<_>>() {
            let link = self.links.get_mut(&conn).expect("it was there a moment ago");
            if state.is_revoked(link.peer.serial) || self.encoder.is_overfull(conn) {
                self.hang_up(now, conn);
                continue;
            }
            // If this root was paused or starved, the hub's bytes may be waiting unread. If the hub's first sync is still
            // being encoded, it cannot answer yet.
            let is_held_up = was_held_up || self.encoder.is_busy(conn);
            // A hub may be waiting for a leader that is behind, but not long after its last message has been applied.
            if is_held_up || (state.is_behind() && applied_to - link.heard_at < SILENCE_WHILE_BEHIND) {
                link.silent_at = link.silent_at.max(now.mono + ANSWER + WIRED_LOSS);
                link.excused_until = now.mono + self.tuning.beat;
            }
            link.heard_this_tick = if is_routine { 0 } else { link.heard_this_tick };
            link.unreported.1 += self.encoder.take_acknowledgements(conn);
            if link.is_active && link.credit.can_speak() && now.mono >= link.silent_at {
                link.silent_at = now.mono + ROOT_TO_HUB_HEARTBEAT;
                self.report(now, conn, LinkEvent::Silent);
            } else if link.has_said_hello && (link.unreported.0 > 0 || link.unreported.1 > 4 * ACK_BYTES) {
                self.report(now, conn, LinkEvent::Metered);
            }
        }
        self.answer(now, state);
    }

    fn take_in(&mut self, now: Now, conn: Conn, decoded: Decoded) -> Result<(), String> {
        let link = self.links.get_mut(&conn).expect("the caller found it");
        link.heard_at = now.mono;
        link.silent_at = link.silent_at.max(link.before_probe.take().unwrap_or(Mono::LONG_AGO));
        // The kernel's count has all of these bytes, so it goes with each event that they make.
        let measured = link.measured;
        let shares_a_packet = decoded.as_ref().is_ok_and(|messages| !messages.is_empty());
        for (mut message, size) in decoded.map_err(|error| error.to_string())? {
            let first_unapplied = self.unapplied.front().map_or(u64::MAX, |oldest| oldest.1.number);
            let link = self.links.get_mut(&conn).expect("the caller found it");
            (link.heard_this_tick, link.measured) = (link.heard_this_tick + 1, measured);
            let (cost, is_hello) = (ip_bytes(size), matches!(message, HubToRoot::Hello { .. }));
            if link.heard_this_tick > MOST_MESSAGES || self.unapplied.len() >= 2 * MOST_UNAPPLIED {
                return Err("it is flooding".to_owned());
            }
            if is_hello == std::mem::replace(&mut link.has_said_hello, true) {
                return Err("its hello is out of turn".to_owned());
            }
            validate::from_hub_to_root(&message)?;
            match (&mut message, &mut link.supply) {
                (HubToRoot::Lead(depot, lead), _)
                    if self.signer.notary.as_ref().is_none_or(|it| !lead.is_from(depot, &**it)) =>
                {
                    return Err("it has forged a depot's lead".to_owned());
                }
                // The link stays open, since the hub may only have passed on what a depot's stolen key has made.
                (HubToRoot::Relayed(messages), _) => {
                    let notary = self.signer.notary.as_deref().unwrap_or(&NoKey);
                    if messages.extract_if(.., |(_, it)| !it.is_authentic(notary)).count() > 0 {
                        tracing::error!(
                            hub = link.peer.name,
                            "a hub has passed on a word that its depot has not signed"
                        );
                    }
                }
                (HubToRoot::History(blocks), _) => self.signer.check(blocks),
                (HubToRoot::HasHistory(head), Supply::Unknown { is_waiting }) => *is_waiting = head.blocks > 0,
                _ => {}
            }
            let is_report = matches!(message, HubToRoot::Report(_));
            *(if is_report { &mut self.encoder.traffic.report } else { &mut self.encoder.traffic.other }) +=
                size as u64;
            if let HubToRoot::Hello { .. } | HubToRoot::Ping { .. } = message {
                link.unreported.1 += if is_hello { 0 } else { cost };
                link.heartbeat_due_at = now.mono;
                if message == (HubToRoot::Ping { seeking: None }) {
                    continue;
                }
            } else if link.is_active {
                // An aside may come between the parts of another message.
                let counted = link.partial.saturating_sub(link.decoder.buffered() as u64).min(cost);
                let rest = cost - counted;
                link.partial -= counted;
                (link.credit.spent, link.unreported.0) = (link.credit.spent + rest, link.unreported.0 + rest);
                link.credit.note(&message, cost);
                let is_beat = matches!(message, HubToRoot::Report(_) | HubToRoot::Idle(_) | HubToRoot::Resumed { .. });
                let earned = if message == HubToRoot::Working { ANSWER } else { GATHER };
                link.silent_at = if is_beat {
                    now.mono + self.tuning.hub_overdue(link.told_spacing)
                } else {
                    link.silent_at.max(now.mono + earned)
                };
            } else {
                return Err("it spoke on a link that is not active".to_owned());
            }
            // Strangers can cause these, so only their cost goes into the replicated log.
            if let HubToRoot::Enrol(requests) = message {
                self.enrolments.push_back((conn, requests));
                self.enrolments.truncate(MOST_ENROLMENTS);
                self.report(now, conn, LinkEvent::Metered);
                continue;
            }
            // A hub cannot report while it waits for a sync or for configs. And a root that is late for its own tick has
            // probably left this message unread for as long.
            let is_timely = now.mono >= link.excused_until
                && now.mono - self.tick_at <= WIRED_LOSS
                && link.awaited < first_unapplied
                && !self.encoder.is_busy(conn);
            let (transit, awaits_sync) = match &message {
                HubToRoot::Report(it) => {
                    (now.mono.saturating_since(it.stamp).max(Duration::ZERO), !it.parked.is_empty())
                }
                HubToRoot::Idle(Some(stamp)) => (now.mono.saturating_since(*stamp).max(Duration::ZERO), false),
                message => (Duration::ZERO, matches!(message, HubToRoot::Adopt(_) | HubToRoot::Fetch(_))),
            };
            link.awaited = if awaits_sync { self.numbered + 1 } else { link.awaited };
            // Its reading of this root's clock may be out of date.
            link.heartbeat_due_at = if transit > ANSWER { now.mono } else { link.heartbeat_due_at };
            let steps = link.shortener.shorten(&mut message);
            self.report(now, conn, LinkEvent::Heard { message, steps, cost: cost as u32, transit, is_timely });
        }
        let link = self.links.get_mut(&conn).expect("the caller found it");
        let more = (link.decoder.buffered() as u64).saturating_sub(link.partial);
        if link.is_active && more > 0 {
            (link.partial, link.credit.spent) = (link.partial + more, link.credit.spent + more);
            link.unreported =
                (link.unreported.0 + more, link.unreported.1 + if shares_a_packet { 0 } else { ip_bytes(1) });
            (link.silent_at, link.measured) = (now.mono + self.tuning.hub_overdue(link.told_spacing), measured);
        }
        let spent = if link.is_active { link.credit.spent } else { link.decoder.buffered() as u64 };
        if spent > link.credit.granted + OVERDRAFT {
            return Err("it has sent more than its credit".to_owned());
        }
        // The next part is granted only once the state knows that this one has come.
        if link.is_active && more > 0 && !link.credit.can_speak() {
            self.report(now, conn, LinkEvent::Metered);
        }
        Ok(())
    }

    /// Queues an event of a link, with whatever the link has cost since the last.
    fn report(&mut self, now: Now, conn: Conn, event: LinkEvent) {
        let link = self.links.get_mut(&conn).expect("the caller found it");
        let (hub, (on_credit, overhead)) = (link.hub, std::mem::take(&mut link.unreported));
        let overhead = overhead + self.encoder.take_acknowledgements(conn);
        let overhead =
            link.measured.take().map_or(overhead as i64, |total| total as i64 - link.reported - on_credit as i64);
        link.reported += on_credit as i64 + overhead;
        self.push(now, hub, conn, (on_credit as u32, overhead as i32), event);
    }

    fn push(&mut self, now: Now, hub: HubId, conn: Conn, (on_credit, overhead): (u32, i32), event: LinkEvent) {
        self.numbered += 1;
        self.unapplied
            .push_back((now.mono, Forwarded { number: self.numbered, hub, conn, on_credit, overhead, event }));
    }

    fn hang_up(&mut self, now: Now, conn: Conn) {
        self.encoder.out.close(conn);
        self.forget(now, conn);
    }

    fn forget(&mut self, now: Now, conn: Conn) {
        self.outsiders.forget(conn);
        if let Some(link) = self.links.get(&conn) {
            // The kernel may give up on a silent hub just before this does.
            if link.is_active && link.credit.can_speak() && now.mono >= link.silent_at - GATHER {
                self.report(now, conn, LinkEvent::Silent);
            }
            self.report(now, conn, LinkEvent::Closed);
            self.links.remove(&conn);
            self.encoder.forget(conn);
        }
    }

    /// Closes every link, and takes a new id, as a restart would.
    fn start_afresh(&mut self) {
        if !self.links.is_empty() {
            tracing::warn!(links = self.links.len(), "this root has been out of touch; letting its hubs go");
        }
        for conn in std::mem::take(&mut self.links).into_keys() {
            self.encoder.out.close(conn);
            self.encoder.forget(conn);
        }
        self.id = xxhash_rust::xxh3::xxh3_64(&self.id.to_le_bytes());
        (self.unapplied, self.forwarded, self.numbered) = (VecDeque::new(), 0, 0);
    }

    /// Sends a heartbeat, and then whatever was waiting.
    fn flush(&mut self, now: Now, state: &State, conn: Conn) {
        let has_leader = self.has_leader(now);
        let Some(link) = self.links.get_mut(&conn) else { return };
        let (applied, granted, has_spare, leaders) = (
            link.applied,
            link.credit.granted,
            state.has_spare_budget(),
            state.leader.count + u64::from(self.has_lost_leader),
        );
        let wall = self.wall_offset.map_or(RootHeartbeat::NO_TIME, |offset| offset.at(now.mono));
        let (usage, spacing) = (state.usage(), state.spacing());
        // Its next report may now be a beat later.
        if std::mem::replace(&mut link.told_spacing, spacing).beats() < spacing.beats() && link.is_active {
            let silent_at = link.before_probe.as_mut().unwrap_or(&mut link.silent_at);
            *silent_at += self.tuning.beat;
        }
        let heartbeat = RootHeartbeat {
            clock: now.mono,
            wall,
            applied,
            granted,
            bulk: link.bulk,
            spacing,
            has_spare,
            usage,
            today: state.ledger_today(),
            has_leader,
            leaders,
            budget_clock: Some(state.budget_clock()),
            repaid: link.repaid,
            version: state.version_for(link.hub).filter(|_| matches!(link.supply, Supply::After(_))),
        };
        let must_wait = |draft: &Draft| {
            matches!(
                (link.supply, &draft.message),
                (Supply::Unknown { .. }, RootToHub::Revise(_) | RootToHub::AmendStandbys(_))
            )
        };
        let ready = link.waiting.iter().position(must_wait).unwrap_or(link.waiting.len());
        let history = self.signer.news(state, conn, &mut link.supply).into_iter().map(Draft::from);
        let mut messages = Vec::from_iter(history.chain(link.waiting.drain(..ready)));
        for draft in &mut messages {
            if let Some(key) = &self.signer.notary {
                state.endorse(&mut draft.message, self.wall_offset.and(Some(wall)), &**key);
            }
            if let RootToHub::Sync(sync) = &draft.message {
                link.decoder.note(sync);
            }
        }
        self.encoder.send(conn, heartbeat, messages);
        (link.heartbeat_sent_at, link.told_time, link.told_leader) = (now.mono, self.wall_offset, has_leader);
        link.awaits_spare &= !has_spare;
        link.heartbeat_due_at = if link.is_active { now.mono + ROOT_TO_HUB_HEARTBEAT } else { Mono::NEVER };
    }
}
