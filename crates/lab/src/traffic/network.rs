//! Carries bytes between nodes, and counts what TCP, IP and TLS would add.

use std::collections::HashMap;

use tiertrack_protocol::{Conn, Effect, Peer};
use tiertrack_query::Millis;

use super::node::{Arrival, Machine, Node};

/// One way, on every link. Nothing sent can arrive sooner, so nodes can run this long side by side.
pub const LATENCY: Millis = 50;
const PACKET: i64 = 52;
const RECORD: i64 = 22;
const RECORD_PAYLOAD: usize = 16_384;
const SEGMENT_PAYLOAD: usize = 1448;
/// A reply within this time carries the acknowledgement.
const DELAYED_ACK: Millis = 40;
/// Each way, for TCP and TLS together. See `journal/handshake-bytes.md`.
const HANDSHAKE: i64 = 900;
const SYN: i64 = 60;
/// The kernel gives up on a link after this long without an acknowledgement.
const USER_TIMEOUT: Millis = 2500;

/// A node's number, and its name for a connection.
type End = (usize, Conn);

struct TcpEnd {
    peer: End,
    /// When data last arrived at this end, if the acknowledgement is still owed.
    owes_ack: Option<Millis>,
    received: u64,
}

pub struct Network {
    numbers: HashMap<String, usize>,
    links: HashMap<End, TcpEnd>,
    accepted: Conn,
    /// By node. Packets to or from a node are lost until this time.
    pub cut_until: Vec<Millis>,
    /// The same, for only those between it and the roots.
    pub rootless_until: Vec<Millis>,
    pub first_root: usize,
    /// The IP bytes that each node has sent and received, and those sent to the roots.
    pub bytes: Vec<i64>,
    pub ingress: i64,
}

impl Network {
    /// The `roots` are last.
    pub fn new(nodes: &[Node], roots: usize) -> Network {
        Network {
            numbers: nodes.iter().map(|node| node.name.clone()).zip(0..).collect(),
            links: HashMap::new(),
            accepted: 0,
            cut_until: vec![0; nodes.len()],
            rootless_until: vec![0; nodes.len()],
            first_root: nodes.len() - roots,
            bytes: vec![0; nodes.len()],
            ingress: 0,
        }
    }

    /// Carries out what the nodes have asked for.
    pub fn deliver(&mut self, nodes: &mut [Node]) {
        for from in 0..nodes.len() {
            for (at, effect) in std::mem::take(&mut nodes[from].effects) {
                match effect {
                    Effect::Dial(conn, route) => self.dial(nodes, at, (from, conn), self.numbers[&route.name]),
                    Effect::Send(conn, bytes) => self.send(nodes, at, (from, conn), bytes),
                    Effect::Close(conn) => self.close(nodes, at, (from, conn)),
                }
            }
        }
    }

    /// Ends a node's process, so that its peers are told at once.
    pub fn kill(&mut self, nodes: &mut [Node], at: Millis, node: usize) {
        nodes[node].is_dead = true;
        let mut ends: Vec<End> = self.links.keys().copied().filter(|end| end.0 == node).collect();
        ends.sort_unstable();
        ends.into_iter().for_each(|end| self.close(nodes, at, end));
    }

    fn is_cut(&self, at: Millis, a: usize, b: usize) -> bool {
        at < self.cut_until[a].max(self.cut_until[b])
            || (a.max(b) >= self.first_root && at < self.rootless_until[a.min(b)])
    }

    fn dial(&mut self, nodes: &mut [Node], at: Millis, end: End, to: usize) {
        self.count(end, (to, 0), SYN);
        if self.is_cut(at, end.0, to) || at < nodes[to].paused_until {
            return;
        }
        if nodes[to].is_dead {
            return nodes[end.0].expect(at + 2 * LATENCY, Arrival::Closed(end.1));
        }
        self.accepted += 2;
        let (peer, name) = ((to, self.accepted), nodes[end.0].name.clone());
        self.count(end, peer, HANDSHAKE);
        self.count(peer, end, HANDSHAKE);
        for (from, to) in [(end, peer), (peer, end)] {
            self.links.insert(from, TcpEnd { peer: to, owes_ack: None, received: HANDSHAKE as u64 });
        }
        let is_hub = matches!(nodes[end.0].machine, Machine::Hub(_));
        nodes[end.0].expect(at + 4 * LATENCY, Arrival::Connected(end.1));
        nodes[to].expect(at + 4 * LATENCY, Arrival::Accepted(peer.1, Peer { name, serial: end.0 as u64, is_hub }));
    }

    fn send(&mut self, nodes: &mut [Node], at: Millis, end: End, bytes: Vec<u8>) {
        let Some(link) = self.links.get_mut(&end) else { return };
        let (peer, carries_ack) = (link.peer, link.owes_ack.take().is_some_and(|since| at <= since + DELAYED_ACK));
        let is_cut = self.is_cut(at, end.0, peer.0);
        if is_cut || !self.is_open(peer, end) {
            // Cuts outlast any node's patience, so the stream never resumes.
            self.links.remove(&end);
            return nodes[end.0].expect(at + if is_cut { USER_TIMEOUT } else { 2 * LATENCY }, Arrival::Closed(end.1));
        }
        let size = bytes.len() as i64 + RECORD * bytes.len().div_ceil(RECORD_PAYLOAD) as i64;
        let segments = (size as usize).div_ceil(SEGMENT_PAYLOAD);
        self.count(end, peer, size + PACKET * (segments as i64 - i64::from(carries_ack)));
        self.count(peer, end, PACKET * segments.div_ceil(2) as i64);
        self.links.entry(peer).and_modify(|link| link.owes_ack = Some(at + LATENCY));
        if peer.0 >= self.first_root {
            nodes[peer.0].expect(at + LATENCY, Arrival::Counted(peer.1, self.links[&peer].received));
        }
        nodes[peer.0].expect(at + LATENCY, Arrival::Received(peer.1, bytes));
    }

    fn close(&mut self, nodes: &mut [Node], at: Millis, end: End) {
        let Some(TcpEnd { peer, .. }) = self.links.remove(&end) else { return };
        if !self.is_cut(at, end.0, peer.0) && self.is_open(peer, end) {
            self.links.remove(&peer);
            self.count(end, peer, PACKET);
            nodes[peer.0].expect(at + 4 * LATENCY, Arrival::Closed(peer.1));
        }
    }

    /// A node that has restarted uses its numbers again, for other peers.
    fn is_open(&self, end: End, peer: End) -> bool {
        self.links.get(&end).is_some_and(|link| link.peer == peer)
    }

    fn count(&mut self, from: End, to: End, bytes: i64) {
        self.ingress += if to.0 >= self.first_root { bytes } else { 0 };
        self.links.entry(to).and_modify(|link| link.received += bytes as u64);
        self.bytes[from.0] += bytes;
        self.bytes[to.0] += bytes;
    }
}
