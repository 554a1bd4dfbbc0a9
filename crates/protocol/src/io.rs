//! The whole vocabulary between a state machine and whatever drives it.

use serde::{Deserialize, Serialize};

use crate::time::{ClockOffset, Mono, Wall};
use crate::wire::FILLER;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    /// Never steps, and keeps counting while the process is paused.
    pub mono: Mono,
    /// May be wrong, and may step.
    pub wall: Wall,
}

impl Now {
    pub const fn from_millis(mono: i64, wall: i64) -> Now {
        Now { mono: Mono::from_millis(mono), wall: Wall::from_millis(wall) }
    }

    /// A clock that agrees with the wall clock now, and will not step with it.
    pub fn wall_offset(self) -> ClockOffset {
        ClockOffset::new(self.wall.to_time(), self.mono)
    }
}

/// One ordered, authenticated byte stream. A machine gives odd numbers to those it dials; its driver gives even numbers
/// to those it accepts. Neither reuses one.
pub type Conn = u64;

/// Who the certificate at the other end says it is. The driver has checked its role.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    pub name: String,
    pub serial: u64,
    /// A hub admits other hubs as well as depots.
    pub is_hub: bool,
}

/// A parent node, and where to dial it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    pub name: String,
    pub address: String,
}

/// Events about a connection that the machine has closed are ignored.
#[derive(Clone, Debug)]
pub enum Event<'a> {
    /// Due at [`Effects::wake_at`], and once at the start. Extra ticks are harmless.
    Tick,
    /// A child connected and finished its handshake.
    Accepted(Conn, Peer),
    /// A dial has reached the other machine, and its handshake has begun. A driver that cannot tell says nothing.
    Reached(Conn),
    /// A dial finished its handshake, with the node that the route names.
    Connected(Conn),
    Received(Conn, &'a [u8]),
    /// A dial failed, or a connection ended.
    Closed(Conn),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    Dial(Conn, Route),
    /// One write, so that it becomes one record and as few packets as possible.
    Send(Conn, Vec<u8>),
    /// Also cancels a dial. What was sent before should still arrive, but need not.
    Close(Conn),
}

#[derive(Debug, Default)]
#[must_use]
pub struct Effects {
    /// In order. All of it rests only on what is already durable.
    pub actions: Vec<Effect>,
    /// The monotonic time of the next [`Event::Tick`]. It replaces any earlier one.
    pub wake_at: Mono,
}

/// Payload bytes on a node's links to its children, both ways, by purpose.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    pub report: u64,
    pub rebalance: u64,
    pub other: u64,
}

/// What fits in one packet, with the headers of TLS.
pub const PART_BYTES: usize = 1400;

/// Collects a step's effects.
#[derive(Debug, Default)]
pub struct Outbox {
    actions: Vec<Effect>,
    dialled: u64,
    tail_probes: Vec<Conn>,
}

impl Outbox {
    pub fn dial(&mut self, route: &Route) -> Conn {
        let conn = self.dialled * 2 + 1;
        self.dialled += 1;
        self.actions.push(Effect::Dial(conn, route.clone()));
        conn
    }

    /// Joins consecutive sends, since a packet costs more than most messages.
    pub fn send(&mut self, conn: Conn, bytes: Vec<u8>) {
        match self.actions.last_mut() {
            Some(Effect::Send(last, earlier)) if *last == conn => earlier.extend(bytes),
            _ => self.actions.push(Effect::Send(conn, bytes)),
        }
    }

    /// The same, but a long message is written a packet at a time. Nothing of one write can be read until all of it has arrived,
    /// and on a slow link the other end must be able to see that it is coming.
    pub fn send_in_parts(&mut self, conn: Conn, bytes: Vec<u8>) {
        if bytes.len() <= PART_BYTES {
            return self.send(conn, bytes);
        }
        self.actions.extend(bytes.chunks(PART_BYTES).map(|part| Effect::Send(conn, part.to_vec())));
    }

    /// Follows what this step sends with a packet that says nothing. TCP takes three round trips to miss the last packet
    /// of a flight, and little more than one to miss any other. A burst has recovered only when its unluckiest depot has.
    pub fn send_tail_probe(&mut self, conn: Conn) {
        self.tail_probes.push(conn);
    }

    pub fn close(&mut self, conn: Conn) {
        self.tail_probes.retain(|&tail_probes| tail_probes != conn);
        self.actions.push(Effect::Close(conn));
    }

    pub fn finish(&mut self, wake_at: Mono) -> Effects {
        self.actions.extend(self.tail_probes.drain(..).map(|conn| Effect::Send(conn, vec![FILLER])));
        Effects { actions: std::mem::take(&mut self.actions), wake_at }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::HubToDepot;
    use crate::wire::{Decoder, Encoder};

    #[test]
    fn a_chaser_goes_last_and_alone_and_says_nothing() {
        let (mut out, mut encoder, mut decoder) =
            (Outbox::default(), Encoder::default(), Decoder::<HubToDepot>::default());
        let mut heard = Vec::new();
        for _ in 0..2 {
            out.send(1, encoder.encode(&HubToDepot::Hurry));
            out.send_tail_probe(1);
            out.send(1, encoder.encode(&HubToDepot::Hurry));
            for action in out.finish(Mono::ZERO).actions {
                let Effect::Send(1, bytes) = action else { panic!("{action:?}") };
                heard.push(decoder.decode(&bytes).unwrap().len());
            }
        }
        assert_eq!(heard, [2, 0, 2, 0]);
    }
}
