//! The leader's end of every hub's link: bytes become commands, and applied commands become bytes.
//!
//! A gate holds nothing that matters after a crash. It speaks only when a command has been applied, pulses included, so
//! a leader that has lost its majority falls silent and hubs go looking for the new one.

use std::collections::BTreeMap;
use std::ops::Range;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tiertrack_query::{DepotId, HubId, Millis, Time};

use super::command::Mail;
use super::inquiries::Case;
use super::press::{Job, Press};
use super::thrift::Thrift;
use super::{Applied, Command, LinkId, State, TICK};
use crate::clock::Lateness;
use crate::inquiry::{Findings, Inquiry, InquiryError, PATIENCE};
use crate::message::{HubToRoot, ROOT_PULSE, RootPulse, RootToHub};
use crate::packets::ip_bytes;
use crate::wire::{Decoder, Encoder, WireError};
use crate::{Conn, Digest, Effects, Event, Now, Peer, SteadyClock, Traffic, Voter};

/// How long a hub must have been connected before its depots are sent back to it.
const STEADY_TICKS: u64 = (15_000 / TICK) as u64;
/// Messages from one hub in one tick. An honest hub sends a handful.
const MOST_MESSAGES: u32 = 200;
/// An operator's change voids every report in flight, and costs each hub packets that its governor cannot hold back. So
/// hubs hear of a lone change at once, but those that follow within this time are gathered, and go as one.
const GATHER_CHANGES: Millis = 1000;
/// No more are then taken for this long, in which hubs fetch their charters and report.
const LULL: Millis = 2 * TICK;
/// A smaller refund waits for a pulse, since a packet of its own would cost too much of it.
const WORTH_A_PACKET: u64 = 1200;
/// Inquiries that may wait for depots at once.
const MOST_CASES: usize = 32;

/// The clock that confirmations are judged by. Another root may add its own elapsed time to `mono`, counted from before
/// it asked, and so err towards stale.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderClock {
    pub epoch: u64,
    pub mono: Millis,
}

/// Messages and their sizes.
type Decoded = Result<Vec<(HubToRoot, usize)>, WireError>;

struct Link {
    hub: HubId,
    peer: Peer,
    decoder: Decoder<HubToRoot>,
    applied: (u64, u64),
    /// `None` until its hello has been answered.
    pulse_at: Option<Millis>,
    /// From when a report is answered with a pulse at once, and when one last was. A hub is cut off just after a pulse at
    /// worst, and if that pulse followed a report, its depots still have a beat more in which to move.
    answer_from: Millis,
    answered_at: Millis,
    lateness: Lateness,
    /// Every packet makes the hub send one back, so what can wait rides with the next pulse.
    waiting: Vec<RootToHub>,
    refund: u64,
    /// What the last sync gave as each member's charter.
    charters: BTreeMap<DepotId, Digest>,
    /// The joint digest of the charters that the hub has from before, until that has been answered.
    holding: Option<Digest>,
    heard_this_tick: u32,
}

/// Make a new one on becoming leader, once the state is founded and has every earlier entry applied. Drop it, and close
/// its connections, on ceasing to lead or if any proposal fails. Give it [`crate::SteadyClock`] time.
pub struct Gate {
    epoch: u64,
    links: BTreeMap<Conn, Link>,
    tick_at: Millis,
    /// It starts when hubs last heard of a change, or will next.
    lull: Range<Millis>,
    /// Until when hubs' messages may be waiting unread.
    behind_until: Millis,
    /// Estimated IP bytes from each hub since the last tick.
    ingress: BTreeMap<HubId, u64>,
    thrift: Thrift,
    cases: BTreeMap<u64, Case>,
    last_case: u64,
    press: Press,
    /// While the root doubts its clock, the hubs' answers that it has yet to be given.
    wall_clocks: Option<BTreeMap<HubId, Time>>,
}

impl Gate {
    /// `epoch` is random, and not zero.
    pub fn new(epoch: u64, now: Now) -> Gate {
        let (links, ingress, thrift, cases, press) = Default::default();
        let (lull, behind_until) = (Millis::MIN..Millis::MIN, Millis::MIN);
        Gate {
            epoch,
            links,
            tick_at: now.mono,
            lull,
            behind_until,
            ingress,
            thrift,
            cases,
            last_case: 0,
            press,
            wall_clocks: None,
        }
    }

    /// Leaves slow encoding to this many other threads. Call [`Gate::next_job`] whenever anything else has been called.
    pub fn with_helpers(mut self, helpers: usize) -> Gate {
        self.press.helpers = helpers;
        self
    }

    pub fn next_job(&mut self) -> Option<Job> {
        self.press.next_job()
    }

    pub fn finish(&mut self, job: Job) -> Effects {
        self.press.finish(job);
        self.press.out.finish(self.tick_at)
    }

    pub fn clock(&self, now: Now) -> LeaderClock {
        LeaderClock { epoch: self.epoch, mono: now.mono }
    }

    /// Asks the hubs for the time for as long as `clock` wants it. Call before the first step, and after each.
    pub fn consult(&mut self, now: Now, clock: &mut SteadyClock) {
        for (hub, wall) in self.wall_clocks.take().into_iter().flatten() {
            clock.hear(now, Voter::Hub(hub), wall);
        }
        self.wall_clocks = clock.is_asking().then(BTreeMap::new);
    }

    /// Whether to propose a [`Command::Admin`] now. Without the pauses, a script could keep every report void.
    pub fn takes_changes(&self, now: Now) -> bool {
        !self.lull.contains(&now.mono)
    }

    /// Call on ceasing to read the links for lack of room. Hubs are then asked for patience, since one that gave up
    /// would only send everything again.
    pub fn fall_behind(&mut self, now: Now) {
        self.behind_until = now.mono + ROOT_PULSE;
    }

    pub fn traffic(&self) -> Traffic {
        self.press.traffic
    }

    /// The commands must be proposed in order, with none left out.
    pub fn step(&mut self, now: Now, state: &State, event: Event) -> (Vec<Command>, Effects) {
        let mut commands = Vec::new();
        match event {
            Event::Tick | Event::Connected(_) | Event::Stalled(..) => {}
            Event::Accepted(conn, peer) => match state.index.hubs.get(&peer.name) {
                Some(&hub) if !state.is_revoked(peer.serial) && !state.catalog.hubs[hub as usize].retired => {
                    // One link a hub bounds what any certificate can make the root hold.
                    if let Some((&older, _)) = self.links.iter().find(|(_, link)| link.hub == hub) {
                        commands.extend(self.hang_up(older));
                    }
                    let (decoder, applied, pulse_at, waiting, heard_this_tick) = Default::default();
                    let (answer_from, answered_at, lateness) = Default::default();
                    let link = Link {
                        hub,
                        peer,
                        decoder,
                        applied,
                        pulse_at,
                        answer_from,
                        answered_at,
                        lateness,
                        waiting,
                        refund: 0,
                        charters: BTreeMap::new(),
                        holding: None,
                        heard_this_tick,
                    };
                    self.links.insert(conn, link);
                    self.press.open(conn);
                }
                _ => {
                    tracing::warn!(hub = peer.name, "refusing a hub that is revoked or not in the fleet");
                    self.press.out.send(conn, Encoder::default().encode(&RootToHub::Refused));
                    self.press.out.close(conn);
                }
            },
            Event::Received(conn, bytes) => {
                self.meter(conn, bytes);
                let decoded = self.links.get_mut(&conn).map(|link| link.decoder.decode(bytes));
                decoded.into_iter().for_each(|decoded| self.hear(conn, decoded, &mut commands));
            }
            Event::Closed(conn) => commands.extend(self.forget(conn)),
        }
        if now.mono >= self.tick_at {
            self.tick_at = now.mono + TICK;
            for (&conn, link) in &self.links {
                *self.ingress.entry(link.hub).or_default() += self.press.take_acknowledgements(conn);
            }
            self.ingress.retain(|_, bytes| *bytes > 0);
            let traffic = std::mem::take(&mut self.ingress).into_iter().collect();
            commands.push(Command::Tick { epoch: self.epoch, time: now.wall, traffic });
            self.links.values_mut().for_each(|link| link.heard_this_tick = 0);
            let is_unwelcome = |conn, link: &Link| state.is_revoked(link.peer.serial) || self.press.is_overfull(conn);
            let unwelcome = self.links.iter().filter(|&(&conn, link)| is_unwelcome(conn, link));
            for conn in unwelcome.map(|(&conn, _)| conn).collect::<Vec<_>>() {
                commands.extend(self.hang_up(conn));
            }
        }
        (commands, self.press.out.finish(self.tick_at))
    }

    /// [`Gate::step`] for bytes that have arrived. It needs no state, so it can decode while commands are being applied.
    /// Different links are decoded side by side, since 800 hubs' reports take more than one core.
    pub fn receive(&mut self, chunks: &[(Conn, Vec<u8>)]) -> (Vec<Command>, Effects) {
        let mut by_link: BTreeMap<Conn, Vec<u8>> = BTreeMap::new();
        for (conn, bytes) in chunks {
            self.meter(*conn, bytes);
            by_link.entry(*conn).or_default().extend(bytes);
        }
        let work = self.links.iter_mut().filter_map(|(conn, link)| Some((*conn, link, by_link.get(conn)?)));
        let work = work.collect::<Vec<_>>().into_par_iter();
        let decoded: Vec<_> = work.map(|(conn, link, bytes)| (conn, link.decoder.decode(bytes))).collect();
        let mut commands = Vec::new();
        decoded.into_iter().for_each(|(conn, decoded)| self.hear(conn, decoded, &mut commands));
        (commands, self.press.out.finish(self.tick_at))
    }

    /// Call with the result of every command, whoever proposed it, in order. `state` may have moved on since.
    pub fn applied(&mut self, now: Now, state: &State, applied: Applied) -> Effects {
        if applied.administered && self.lull.end <= now.mono {
            let at = self.lull.end + GATHER_CHANGES;
            self.lull = if at <= now.mono { now.mono..now.mono } else { at..at + LULL };
        }
        let (mut due, epoch) = (std::collections::BTreeSet::new(), self.epoch);
        for (LinkId { conn, .. }, mail) in applied.mail.into_iter().filter(|(link, _)| link.epoch == epoch) {
            let Some(link) = self.links.get_mut(&conn) else { continue };
            let at_once = match mail {
                Mail::Close => {
                    self.hang_up(conn);
                    continue;
                }
                Mail::Acknowledge { applied, now: is_awaited } => {
                    (link.applied, link.answered_at) = (applied, now.mono);
                    is_awaited || now.mono >= link.answer_from || link.lateness.is_slow(now.mono)
                }
                Mail::Refund(bytes) => {
                    link.refund += bytes;
                    link.refund >= WORTH_A_PACKET && link.waiting.iter().all(|it| !matches!(it, RootToHub::Sync(_)))
                }
                Mail::Send(message) if applied.administered => {
                    // A sync is whole, so it replaces any that is still waiting.
                    link.waiting.retain(|earlier| !matches!(earlier, RootToHub::Sync(_)));
                    link.waiting.push(message);
                    link.pulse_at = link.pulse_at.map(|at| at.min(self.lull.start));
                    self.lull.start <= now.mono
                }
                Mail::Send(message) => {
                    let is_short = state.seats[link.hub as usize].throttled;
                    let can_wait = matches!(message, RootToHub::Grants { urgent, .. } if !urgent || is_short);
                    link.waiting.push(message);
                    !can_wait
                }
            };
            if at_once {
                due.insert(conn);
            }
        }
        if applied.ticked {
            self.thrift.tick(state);
            let overdue = self.links.iter().filter(|(_, link)| link.pulse_at.is_some_and(|at| at <= now.mono));
            due.extend(overdue.map(|(&conn, _)| conn));
        }
        for conn in due {
            self.flush(now, state, conn);
        }
        self.press.out.finish(self.tick_at)
    }

    /// Puts a question to the depots. Its findings come out of [`Gate::findings`], under the number returned.
    pub fn inquire(&mut self, now: Now, state: &State, inquiry: &Inquiry) -> Result<(u64, Effects), InquiryError> {
        if self.cases.len() >= MOST_CASES {
            return Err(InquiryError::Busy);
        }
        let case = Case::new(state, inquiry, now.mono + PATIENCE + 1000)?;
        self.last_case += 1;
        let (id, question, mut asked) = (self.last_case, case.question_for_hubs(), Vec::new());
        for (&conn, link) in self.links.iter_mut().filter(|(_, link)| link.pulse_at.is_some()) {
            if let Some(depots) = case.awaited.get(&link.hub) {
                link.waiting.push(RootToHub::Ask { id, question, depots: depots.clone() });
                asked.push(conn);
            }
        }
        asked.into_iter().for_each(|conn| self.flush(now, state, conn));
        self.cases.insert(id, case);
        Ok((id, self.press.out.finish(self.tick_at)))
    }

    /// The inquiries that have been answered, or have waited long enough. Call after each step.
    pub fn findings(&mut self, now: Now, state: &State) -> Vec<(u64, Findings)> {
        let over = self.cases.extract_if(.., |_, case| case.awaited.is_empty() || now.mono >= case.deadline);
        over.map(|(id, case)| (id, case.close(state))).collect()
    }

    fn meter(&mut self, conn: Conn, bytes: &[u8]) {
        if let Some(link) = self.links.get(&conn) {
            *self.ingress.entry(link.hub).or_default() += ip_bytes(bytes.len());
        }
    }

    fn hear(&mut self, conn: Conn, decoded: Decoded, commands: &mut Vec<Command>) {
        if let Err(why) = self.take_in(conn, decoded, commands) {
            tracing::error!(hub = self.links[&conn].peer.name, why, "closing the link");
            commands.extend(self.hang_up(conn));
        }
    }

    fn take_in(&mut self, conn: Conn, decoded: Decoded, commands: &mut Vec<Command>) -> Result<(), String> {
        let Some(link) = self.links.get_mut(&conn) else { return Ok(()) };
        for (mut message, size) in decoded.map_err(|error| error.to_string())? {
            link.heard_this_tick += 1;
            if link.heard_this_tick > MOST_MESSAGES {
                return Err("it is flooding".to_owned());
            }
            crate::validate::from_hub_to_root(&message)?;
            // While this root is behind, lateness is its own doing.
            if let HubToRoot::Report(report) = &mut message {
                let ticked_at = self.tick_at - TICK;
                link.lateness.note(ticked_at, if ticked_at < self.behind_until { ticked_at } else { report.stamp });
                report.redate(ticked_at);
            }
            let is_report = matches!(message, HubToRoot::Report(_));
            *(if is_report { &mut self.press.traffic.report } else { &mut self.press.traffic.other }) += size as u64;
            let (hub, id) = (link.hub, LinkId { epoch: self.epoch, conn });
            match message {
                HubToRoot::Tell { id, testimony } => {
                    self.cases.entry(id).and_modify(|case| case.hear(hub, testimony));
                }
                HubToRoot::Holding(digest) => link.holding = Some(digest),
                HubToRoot::WallClock(wall) => self.wall_clocks.iter_mut().for_each(|all| _ = all.insert(hub, wall)),
                message => commands.push(Command::Heard { hub, link: id, message, bytes: size as u32 }),
            }
        }
        Ok(())
    }

    fn hang_up(&mut self, conn: Conn) -> Option<Command> {
        self.press.out.close(conn);
        self.forget(conn)
    }

    fn forget(&mut self, conn: Conn) -> Option<Command> {
        self.press.forget(conn);
        self.links.remove(&conn).map(|link| Command::Left { hub: link.hub, link: LinkId { epoch: self.epoch, conn } })
    }

    /// Sends a pulse, and then whatever was waiting.
    fn flush(&mut self, now: Now, state: &State, conn: Conn) {
        let Some(link) = self.links.get_mut(&conn) else { return };
        let (applied, slow) = (link.applied, link.lateness.is_slow(now.mono));
        let (ample, strain) = (state.is_ample(), self.thrift.strain(state, link.hub));
        let wall = if self.wall_clocks.is_some() { RootPulse::NO_TIME } else { now.wall };
        let pulse = RootPulse { clock: now.mono, wall, applied, slow, ample, strain, recall: state.recall(link.hub) };
        let mut messages =
            Vec::from_iter((link.refund > 0).then(|| RootToHub::Refund(std::mem::take(&mut link.refund))));
        messages.extend(link.holding.take().map(|holding| state.held_charters(holding, &link.charters)));
        for mut message in std::mem::take(&mut link.waiting) {
            let charters = match &mut message {
                RootToHub::Sync(sync) => {
                    link.decoder.note(sync);
                    state.new_charters(sync, &mut link.charters)
                }
                _ => Vec::new(),
            };
            messages.extend([message].into_iter().chain(charters));
        }
        self.press.set_urgent(conn, state.is_recovering(link.hub));
        let has_gone = self.press.send(conn, pulse, now.mono < self.behind_until, messages);
        let (beat, due) = (state.tuning.beat, now.mono + ROOT_PULSE);
        // A report is late. If it is lost or slow on the way, the hub can tell only from a pulse that still lacks it.
        let is_missed = (beat..2 * beat - TICK).contains(&(now.mono - link.answered_at))
            && !state.seats[link.hub as usize].throttled;
        (link.answer_from, link.pulse_at) = match (has_gone, link.answered_at == now.mono) {
            (false, _) => (now.mono, Some(now.mono)),
            (true, false) if is_missed => (now.mono, Some(now.mono + ROOT_PULSE / 2 - TICK / 2)),
            (true, true) => (due - beat / 2, Some(due + TICK / 4)),
            (true, false) => (due - beat - TICK / 2, Some(due - TICK / 2)),
        };
    }
}

impl State {
    /// A hub's guests whose own hubs have been back for a while.
    fn recall(&self, hub: HubId) -> Vec<(crate::message::Home, Vec<DepotId>)> {
        let mut by_home: BTreeMap<HubId, Vec<_>> = BTreeMap::new();
        for &depot in self.seats[hub as usize].cohort.iter().flat_map(|id| &self.cohorts[id].members) {
            let home = self.catalog.depots[depot as usize].home;
            let seat = &self.seats[home as usize];
            if home != hub && seat.link.is_some() && self.ticks - seat.linked_at >= STEADY_TICKS {
                by_home.entry(home).or_default().push(depot);
            }
        }
        by_home.into_values().map(|depots| (self.home(depots[0]), depots)).collect()
    }
}
