//! Links that end at hubs, with the timing of TCP and TLS but no sockets. The fleet would need 180,000 of those.
//!
//! A stream stays whole and in order, so a lost packet is a delay: of its own write, and of those behind it.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use tiertrack::link::Arrival;
use tiertrack_protocol::io::PART_BYTES;
use tiertrack_protocol::{Conn, Effect, Peer, Route};
use tokio::time::Instant;

use super::mailbox::Sender;
use super::{depots, hub};

/// Linux sends a packet again after a round trip and 200 ms, and a SYN after a second. Each further loss doubles that.
const RESEND: Duration = Duration::from_millis(350);
const RESEND_SYN: Duration = Duration::from_secs(1);
/// The daemons' time-outs for a dial, and for bytes that are not acknowledged.
const DIAL_TIMEOUT: Duration = Duration::from_secs(10);
const SILENCE: Duration = Duration::from_millis(2500);

/// One way. These are the lines of `bench --cellular`.
pub struct Line {
    delay_us: RangeInclusive<u64>,
    loss: f64,
}

const CELLULAR: Line = Line { delay_us: 67_500..=82_500, loss: 0.01 };
const BACKBONE: Line = Line { delay_us: 10_000..=10_000, loss: 0.0 };
pub const TO_ROOTS: Duration = Duration::from_micros(*BACKBONE.delay_us.start());

impl Line {
    /// Until the last of so many packets has arrived.
    fn delay(&self, packets: usize, resend: Duration, rng: &mut fastrand::Rng) -> Duration {
        let one = |_| {
            let losses = (0..).take_while(|_| rng.f64() < self.loss).count();
            Duration::from_micros(rng.u64(self.delay_us.clone())) + resend * ((1 << losses) - 1)
        };
        (0..packets.max(1)).map(one).max().unwrap_or_default()
    }
}

/// Each is numbered in the fleet's order.
#[derive(Clone, Copy)]
pub enum Node {
    Hub(usize),
    Depot(usize),
}

pub struct Packet {
    from: Node,
    /// Unique in the run, and even, so that it is also the accepting machine's name for the link.
    link: Conn,
    content: Content,
}

enum Content {
    SynAck,
    ClientHello,
    ServerHello,
    Finished(Peer),
    Bytes(Vec<u8>),
    Reset,
}

/// How any thread reaches any node.
pub struct Network {
    pub hubs: Vec<Sender<hub::Input>>,
    /// The kernel answers a SYN, however busy its hub is.
    pub is_listening: Vec<AtomicBool>,
    /// Depots are dealt among these threads in turn.
    depot_threads: Vec<Sender<(usize, depots::Input)>>,
    hub_numbers: HashMap<String, usize>,
    links_made: AtomicU64,
}

impl Network {
    pub fn new(hubs: Vec<(String, Sender<hub::Input>)>, depot_threads: Vec<Sender<(usize, depots::Input)>>) -> Self {
        let (names, hubs): (Vec<_>, Vec<_>) = hubs.into_iter().unzip();
        let is_listening = hubs.iter().map(|_| AtomicBool::new(false)).collect();
        let hub_numbers = names.into_iter().zip(0..).collect();
        Network { hubs, is_listening, depot_threads, hub_numbers, links_made: AtomicU64::new(1) }
    }

    pub fn tell_depot(&self, depot: usize, due: Instant, input: depots::Input) {
        let threads = self.depot_threads.len();
        self.depot_threads[depot % threads].send_at(due, (depot / threads, input));
    }

    fn deliver(&self, to: Node, due: Instant, packet: Packet) {
        match to {
            Node::Hub(hub) => self.hubs[hub].send_at(due, hub::Input::Packet(packet)),
            Node::Depot(depot) => self.tell_depot(depot, due, depots::Input::Packet(packet)),
        }
    }
}

struct Link {
    conn: Conn,
    to: Node,
    /// When all that has been sent on it will have arrived.
    clear_at: Instant,
}

/// One node's ends of its links.
pub struct Endpoint {
    network: Arc<Network>,
    node: Node,
    name: String,
    rng: fastrand::Rng,
    links: HashMap<Conn, Link>,
    /// The keys of `links`, by the machine's names for them.
    by_conn: HashMap<Conn, Conn>,
    is_cut: bool,
}

impl Endpoint {
    pub fn new(network: Arc<Network>, node: Node, name: &str, rng: fastrand::Rng) -> Endpoint {
        let (links, by_conn) = Default::default();
        Endpoint { network, node, name: name.into(), rng, links, by_conn, is_cut: false }
    }

    pub fn has(&self, conn: Conn) -> bool {
        self.by_conn.contains_key(&conn)
    }

    pub fn carry(&mut self, effect: Effect) {
        match effect {
            Effect::Dial(conn, route) => self.dial(conn, &route),
            Effect::Send(conn, bytes) => self.send(conn, Content::Bytes(bytes)),
            Effect::Close(conn) => {
                self.send(conn, Content::Reset);
                self.forget(conn);
            }
        }
    }

    /// What the machine must hear of it, if anything.
    pub fn receive(&mut self, Packet { from, link, content }: Packet) -> Option<Arrival> {
        let is_listening = matches!(self.node, Node::Hub(hub) if self.network.is_listening[hub].load(Relaxed));
        if matches!(content, Content::ClientHello) {
            self.open(link, link, from);
            if !is_listening {
                self.carry(Effect::Close(link));
            }
        }
        let conn = self.links.get(&link)?.conn;
        match content {
            Content::Reset => {
                self.forget(conn);
                Some(Arrival::Closed(conn))
            }
            _ if self.is_cut => None,
            Content::SynAck => {
                self.send(conn, Content::ClientHello);
                Some(Arrival::Reached(conn))
            }
            Content::ClientHello => {
                self.send(conn, Content::ServerHello);
                None
            }
            Content::ServerHello => {
                let peer = Peer { name: self.name.clone(), serial: 0, is_hub: matches!(self.node, Node::Hub(_)) };
                self.send(conn, Content::Finished(peer));
                Some(Arrival::Connected(conn))
            }
            Content::Finished(peer) => Some(Arrival::Accepted(conn, peer)),
            Content::Bytes(bytes) => Some(Arrival::Received(conn, bytes)),
        }
    }

    /// As when its process is killed.
    pub fn close_all(&mut self) {
        Vec::from_iter(self.by_conn.keys().copied()).into_iter().for_each(|conn| self.carry(Effect::Close(conn)));
    }

    /// Nothing passes, and both ends of each link time out. It must last longer than that takes.
    pub fn cut(&mut self) {
        self.is_cut = true;
        for (&link, &Link { to, .. }) in &self.links {
            for (from, to) in [(self.node, to), (to, self.node)] {
                self.network.deliver(to, Instant::now() + SILENCE, Packet { from, link, content: Content::Reset });
            }
        }
    }

    pub fn reconnect(&mut self) {
        self.is_cut = false;
    }

    fn dial(&mut self, conn: Conn, route: &Route) {
        let (hub, link) = (self.network.hub_numbers[&route.name], 2 * self.network.links_made.fetch_add(1, Relaxed));
        let from = Node::Hub(hub);
        self.open(link, conn, from);
        let round_trip = (0..2).map(|_| line(self.node, from).delay(1, RESEND_SYN, &mut self.rng)).sum();
        let (wait, content) = match (self.is_cut, self.network.is_listening[hub].load(Relaxed)) {
            (true, _) => (DIAL_TIMEOUT, Content::Reset),
            (false, false) => (round_trip, Content::Reset),
            (false, true) => (round_trip, Content::SynAck),
        };
        self.network.deliver(self.node, Instant::now() + wait, Packet { from, link, content });
    }

    fn send(&mut self, conn: Conn, content: Content) {
        let Some(&link) = self.by_conn.get(&conn).filter(|_| !self.is_cut) else { return };
        let Link { to, clear_at, .. } = self.links.get_mut(&link).expect("the two maps agree");
        let packets = if let Content::Bytes(bytes) = &content { bytes.len().div_ceil(PART_BYTES) } else { 1 };
        *clear_at = (Instant::now() + line(self.node, *to).delay(packets, RESEND, &mut self.rng)).max(*clear_at);
        self.network.deliver(*to, *clear_at, Packet { from: self.node, link, content });
    }

    fn open(&mut self, link: Conn, conn: Conn, to: Node) {
        self.links.insert(link, Link { conn, to, clear_at: Instant::now() });
        self.by_conn.insert(conn, link);
    }

    fn forget(&mut self, conn: Conn) {
        self.by_conn.remove(&conn).map(|link| self.links.remove(&link));
    }
}

fn line(from: Node, to: Node) -> &'static Line {
    if matches!((from, to), (Node::Hub(_), Node::Hub(_))) { &BACKBONE } else { &CELLULAR }
}

#[cfg(test)]
mod tests {
    use super::super::mailbox::mailbox;
    use super::*;

    #[test]
    fn one_cellular_packet_in_a_hundred_waits_to_be_sent_again() {
        let mut rng = fastrand::Rng::with_seed(1);
        let delays = Vec::from_iter((0..100_000).map(|_| CELLULAR.delay(1, RESEND, &mut rng).as_millis()));
        let count = |range: RangeInclusive<u128>| delays.iter().filter(|ms| range.contains(ms)).count();
        assert!(count(67..=82) > 98_800 && (900..1100).contains(&count(417..=432)) && count(1117..=1132) > 0);
    }

    #[tokio::test]
    async fn a_stream_stays_in_order_through_jitter_and_loss() {
        let (sender, mut inbox) = mailbox();
        let network = Arc::new(Network::new(vec![("h".into(), sender)], Vec::new()));
        let mut depot = Endpoint::new(network, Node::Depot(0), "d", fastrand::Rng::with_seed(1));
        depot.open(2, 1, Node::Hub(0));
        (0..=255).for_each(|byte| depot.carry(Effect::Send(1, vec![byte])));
        for byte in 0..=255 {
            let hub::Input::Packet(packet) = inbox.next().await.0 else { panic!("only packets were sent") };
            assert!(matches!(packet.content, Content::Bytes(bytes) if bytes == [byte]));
        }
    }
}
