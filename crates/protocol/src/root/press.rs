//! Turns the gate's messages into bytes, and has helpers do it where that is slow.
//!
//! A hub's charters take 50 ms to encode, and after a new query every hub wants them at once. So a link's
//! encoder is lent out with its bulky messages, as a [`Job`]. Messages keep their order, except that pulses pass those
//! that are still waiting for a helper. A hub thus hears from its root however long the queue is, and a pulse promises
//! nothing about the messages before it.

use std::collections::BTreeMap;

use crate::io::Outbox;
use crate::message::{RootPulse, RootToHub};
use crate::packets::ack_bytes;
use crate::wire::Encoder;
use crate::{Conn, Traffic};

/// A message with more grants than this takes about as long as handing it over.
const FEW_GRANTS: usize = 100;
/// Some milliseconds of work at each end.
const PLACES_AT_ONCE: usize = 6;
/// Messages that may wait on one link. An honest hub waits for each answer before it asks again.
const MOST_UNSENT: usize = 1000;

/// Work for another thread. Give it back to [`super::Gate::finish`] once it has been run.
pub struct Job {
    conn: Conn,
    encoder: Encoder<RootToHub>,
    messages: Vec<RootToHub>,
    bytes: Vec<u8>,
    /// How many of the bytes are grants.
    rebalance: usize,
}

impl Job {
    pub fn run(mut self) -> Job {
        for message in std::mem::take(&mut self.messages) {
            let bytes = self.encoder.encode(&message);
            self.rebalance += if matches!(message, RootToHub::Grants { .. }) { bytes.len() } else { 0 };
            self.bytes.extend(bytes);
        }
        self
    }
}

/// A place in the queue for helpers. Charters go last, since a hub without a sync sends its depots away. Among them, those
/// for a move go first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    has_places: bool,
    can_wait: bool,
    ticket: u64,
}

#[derive(Default)]
struct Line {
    /// `None` while it is lent.
    encoder: Option<Encoder<RootToHub>>,
    unsent: Vec<RootToHub>,
    /// Depots are moving to its hub, and may be seconds from stale.
    is_urgent: bool,
    turn: Option<Turn>,
    /// What the hub has spent on acknowledging, and has not been charged for.
    acknowledgements: u64,
}

#[derive(Default)]
pub(super) struct Press {
    /// With none, everything is encoded at once.
    pub helpers: usize,
    busy: usize,
    lines: BTreeMap<Conn, Line>,
    /// The links that have their encoders, and something unsent.
    queue: BTreeMap<Turn, Conn>,
    tickets: u64,
    pub traffic: Traffic,
    pub out: Outbox,
}

impl Press {
    pub fn open(&mut self, conn: Conn) {
        self.lines.insert(conn, Line { encoder: Some(Encoder::default()), ..Line::default() });
    }

    pub fn set_urgent(&mut self, conn: Conn, is_urgent: bool) {
        self.lines.entry(conn).and_modify(|line| line.is_urgent = is_urgent);
        self.requeue(conn);
    }

    pub fn forget(&mut self, conn: Conn) {
        if let Some(turn) = self.lines.remove(&conn).and_then(|line| line.turn) {
            self.queue.remove(&turn);
        }
    }

    pub fn take_acknowledgements(&mut self, conn: Conn) -> u64 {
        self.lines.get_mut(&conn).map_or(0, |line| std::mem::take(&mut line.acknowledgements))
    }

    pub fn is_overfull(&self, conn: Conn) -> bool {
        self.lines.get(&conn).is_some_and(|line| line.unsent.len() > MOST_UNSENT)
    }

    /// Returns whether the pulse went. One that cannot go now is dropped, since it would be out of date.
    pub fn send(&mut self, conn: Conn, pulse: RootPulse, is_behind: bool, messages: Vec<RootToHub>) -> bool {
        let Some(line) = self.lines.get_mut(&conn) else { return false };
        let was_queued = !line.unsent.is_empty();
        line.unsent.extend(messages);
        // Each packet costs an acknowledgement, so the pulse shares theirs unless they have to wait for a helper.
        if line.encoder.is_some() && !was_queued && !is_behind && self.busy + self.queue.len() < self.helpers.max(1) {
            line.unsent.insert(0, RootToHub::Pulse(pulse));
            self.attend(conn);
            return true;
        }
        let Some(encoder) = line.encoder.take() else { return false };
        let mut messages = vec![RootToHub::Pulse(pulse)];
        // An empty answer, since a hub gives up on a root that pulses but never answers.
        messages.extend((was_queued || is_behind).then(|| RootToHub::Places(Vec::new())));
        self.deliver(Job { conn, encoder, messages, bytes: Vec::new(), rebalance: 0 }.run());
        if was_queued {
            self.requeue(conn)
        } else {
            self.attend(conn)
        }
        true
    }

    pub fn next_job(&mut self) -> Option<Job> {
        let conn = self.queue.first_entry().filter(|_| self.busy < self.helpers)?.remove();
        self.busy += 1;
        let mut job = self.lend(conn)?;
        // The hub can decode one piece while the next is encoded. But not if a piece might wait for long, which would part
        // the hub's crowd of depots, nor after a sync, whose charters the hub would ask for again.
        if let [earlier @ .., RootToHub::Places(places)] = &mut job.messages[..]
            && !earlier.iter().any(|message| matches!(message, RootToHub::Sync(_)))
            && places.len() > PLACES_AT_ONCE
            && self.queue.is_empty()
        {
            self.lines.get_mut(&conn)?.unsent.push(RootToHub::Places(places.split_off(PLACES_AT_ONCE)));
        }
        Some(job)
    }

    pub fn finish(&mut self, job: Job) {
        let conn = job.conn;
        self.busy -= 1;
        self.deliver(job);
        self.attend(conn);
    }

    /// Sends what a link has unsent, or queues it.
    fn attend(&mut self, conn: Conn) {
        let Some(line) = self.lines.get(&conn).filter(|line| !line.unsent.is_empty()) else { return };
        let is_bulky = |message: &RootToHub| match message {
            RootToHub::Grants { grants, .. } => grants.len() > FEW_GRANTS,
            message => matches!(message, RootToHub::Sync(_) | RootToHub::Places(_)),
        };
        if self.helpers == 0 || !line.unsent.iter().any(is_bulky) {
            self.lend(conn).into_iter().for_each(|job| self.deliver(job.run()));
        } else {
            self.tickets += 1;
            self.enqueue(conn, self.tickets);
        }
    }

    fn enqueue(&mut self, conn: Conn, ticket: u64) {
        let Some(line) = self.lines.get_mut(&conn) else { return };
        let has_places = line.unsent.iter().any(|message| matches!(message, RootToHub::Places(_)));
        self.queue.insert(*line.turn.insert(Turn { has_places, can_wait: !line.is_urgent, ticket }), conn);
    }

    /// Moves a link that is in the queue to where it now belongs.
    fn requeue(&mut self, conn: Conn) {
        if let Some(turn) = self.lines.get(&conn).and_then(|line| line.turn) {
            self.queue.remove(&turn);
            self.enqueue(conn, turn.ticket);
        }
    }

    fn lend(&mut self, conn: Conn) -> Option<Job> {
        let line = self.lines.get_mut(&conn)?;
        line.turn = None;
        let (encoder, messages) = (line.encoder.take()?, std::mem::take(&mut line.unsent));
        Some(Job { conn, encoder, messages, bytes: Vec::new(), rebalance: 0 })
    }

    fn deliver(&mut self, Job { conn, encoder, bytes, rebalance, .. }: Job) {
        if let Some(line) = self.lines.get_mut(&conn) {
            line.encoder = Some(encoder);
            line.acknowledgements += ack_bytes(bytes.len(), false);
            self.traffic.rebalance += rebalance as u64;
            self.traffic.other += (bytes.len() - rebalance) as u64;
            self.out.send(conn, bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Effect;
    use crate::wire::Decoder;

    #[test]
    fn a_lone_hubs_places_go_in_pieces_and_in_order() {
        let places = |names: std::ops::Range<usize>| RootToHub::Places(names.map(|n| (n.to_string(), None)).collect());
        let mut press = Press { helpers: 2, ..Press::default() };
        press.open(2);
        press.send(2, RootPulse::default(), false, vec![RootToHub::Refund(1), places(0..14)]);
        let (mut decoder, mut heard) = (Decoder::<RootToHub>::default(), Vec::new());
        while let Some(job) = press.next_job() {
            press.finish(job.run());
            let [Effect::Send(2, bytes)] = &press.out.finish(0).actions[..] else { panic!("a piece goes at once") };
            heard.extend(decoder.decode(bytes).unwrap().into_iter().map(|(message, _)| message));
        }
        assert_eq!(heard[2..], [places(0..6), places(6..12), places(12..14)]);
    }

    #[test]
    fn a_hub_that_depots_are_moving_to_gets_its_charters_first() {
        let mut press = Press { helpers: 1, ..Press::default() };
        for conn in [2, 4, 6] {
            press.open(conn);
            press.send(conn, RootPulse::default(), false, vec![RootToHub::Places(vec![("d".into(), None)])]);
        }
        press.set_urgent(6, true);
        let served = std::iter::from_fn(|| {
            let job = press.next_job()?;
            let conn = job.conn;
            press.finish(job.run());
            Some(conn)
        });
        assert_eq!(served.collect::<Vec<_>>(), [6, 2, 4]);
    }

    #[test]
    fn only_pulses_pass_a_message_that_waits_for_a_helper() {
        let pulse = |clock| RootPulse { clock, ..RootPulse::default() };
        let grants = |number| RootToHub::Grants { number, grants: Vec::new(), urgent: false };
        let places = || RootToHub::Places(vec![("d".into(), None)]);
        let mut press = Press { helpers: 1, ..Press::default() };
        [2, 4].into_iter().for_each(|conn| press.open(conn));
        assert!(press.send(2, pulse(0), false, vec![places()]) && press.send(4, pulse(1), false, vec![places()]));
        let other = press.next_job().unwrap();
        assert!(press.next_job().is_none() && press.send(4, pulse(2), false, vec![grants(1)]));
        press.forget(2);
        press.finish(other.run());
        let job = press.next_job().unwrap();
        assert!(!press.send(4, pulse(3), false, vec![grants(2)]));
        press.finish(job.run());

        let (mut decoder, mut heard) = (Decoder::<RootToHub>::default(), Vec::new());
        for action in press.out.finish(0).actions {
            if let Effect::Send(4, bytes) = action {
                heard.extend(decoder.decode(&bytes).unwrap().into_iter().map(|(message, _)| message));
            }
        }
        let passing = [RootToHub::Pulse(pulse(1)), RootToHub::Pulse(pulse(2)), RootToHub::Places(Vec::new())];
        assert_eq!(heard, [passing, [places(), grants(1), grants(2)]].concat());
    }
}
