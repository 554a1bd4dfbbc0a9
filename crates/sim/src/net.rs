//! TCP as a process sees it: ordered byte streams that are split anywhere, late, stalled, reset or silently gone.
//!
//! A cut loses packets, not connections. The sender repeats them with growing pauses, so they arrive late if the path
//! returns, even after the sender's death. Only where there is a user timeout does the sender learn of the cut.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use fastrand::Rng;
use tiertrack_protocol::{Conn, Effect, Event, Peer};
use tiertrack_query::Millis;

use super::clock::{Instant, NEVER};
use super::roster::Node;

const USER_TIMEOUT: Millis = 2500;
const FIRST_RETRY: Millis = 200;
const DIAL_RETRY: Millis = 1000;
/// A link that adds this much each way is still a path, in the sense of promise 6.
const SLIGHT_DELAY: Millis = 600;
const LONGEST_RETRY: Millis = 120_000;
/// A carrier forgets a connection that has been idle for this long, and tells neither end.
const CARRIER_FORGETS: Millis = 300_000;
/// How long the kernel keeps trying for a socket that its process has closed.
const LINGER: Millis = 50_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Host {
    Up,
    Paused,
    /// The process is gone, and the kernel refuses for it.
    #[default]
    Dead,
    Off,
}

/// What happens to packets from some nodes to others. `None` is any node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trouble {
    pub from: Option<Node>,
    pub to: Option<Node>,
    /// `None` loses them.
    pub delay: Option<Millis>,
}

impl Trouble {
    fn applies(&self, from: Node, to: Node) -> bool {
        self.from.is_none_or(|node| node == from) && self.to.is_none_or(|node| node == to)
    }
}

/// An [`Event`] that owns its bytes.
#[derive(Clone, Debug)]
pub enum Arrival {
    Tick,
    Accepted(Conn, Node),
    Reached(Conn),
    Connected(Conn),
    Received(Conn, Vec<u8>),
    Closed(Conn),
}

impl Arrival {
    pub fn event(&self) -> Event<'_> {
        match self {
            Arrival::Tick => Event::Tick,
            Arrival::Accepted(conn, node) => {
                Event::Accepted(*conn, Peer { name: node.name(), serial: 1, is_hub: matches!(node, Node::Hub(_)) })
            }
            Arrival::Reached(conn) => Event::Reached(*conn),
            Arrival::Connected(conn) => Event::Connected(*conn),
            Arrival::Received(conn, bytes) => Event::Received(*conn, bytes),
            Arrival::Closed(conn) => Event::Closed(*conn),
        }
    }
}

#[derive(Debug, PartialEq)]
enum Segment {
    Dial,
    /// The kernel's part of the answer, which comes before the handshake's.
    Reached,
    Answer,
    Finish,
    Data(Vec<u8>),
    /// Something that has arrived, sent again because its acknowledgement was lost.
    Repeat,
    End,
}

/// One end of a connection, and what it has sent that has yet to arrive.
struct End {
    node: Node,
    conn: Conn,
    open: bool,
    /// Its process has been told of the connection.
    known: bool,
    sent: VecDeque<(Instant, Segment)>,
    scheduled: bool,
    unacknowledged_since: Option<Instant>,
    /// When something that it sent last arrived.
    carried_at: Option<Instant>,
}

impl End {
    fn new(node: Node, conn: Conn, known: bool) -> End {
        End {
            node,
            conn,
            open: known,
            known,
            sent: VecDeque::new(),
            scheduled: false,
            unacknowledged_since: None,
            carried_at: None,
        }
    }
}

/// A link's number, and which end: the dialler is 0.
type Side = (u64, usize);

#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct Weather {
    /// The most that a healthy path takes one way.
    pub latency: Millis,
    pub user_timeout: bool,
    /// The percentage of writes that arrive in pieces, and that lose a packet on the way.
    pub split_percent: u32,
    pub loss_percent: u32,
}

/// What has gone over one depot's links, both ways.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Usage {
    pub dials: u64,
    pub writes: u64,
    pub bytes: u64,
}

pub struct Net {
    rng: Rng,
    weather: Weather,
    pub troubles: Vec<Trouble>,
    /// The bytes a second that some nodes can send on each link. A write arrives whole, as a TLS record does.
    pub speeds: BTreeMap<Node, i64>,
    /// Whether depots' links are behind a carrier that forgets them.
    pub drops_idle_links: bool,
    /// Of the nodes that have an entry.
    pub usage: BTreeMap<Node, Usage>,
    hosts: BTreeMap<Node, Host>,
    links: BTreeMap<u64, [End; 2]>,
    sides: BTreeMap<(Node, Conn), Side>,
    due: BinaryHeap<Reverse<(Instant, Side)>>,
    dialled: u64,
}

impl Net {
    pub fn new(rng: Rng, weather: Weather) -> Net {
        let (troubles, speeds, drops_idle_links, usage, hosts, links, sides, due) = Default::default();
        Net { rng, weather, troubles, speeds, drops_idle_links, usage, hosts, links, sides, due, dialled: 0 }
    }

    pub fn host(&self, node: Node) -> Host {
        self.hosts.get(&node).copied().unwrap_or_default()
    }

    /// Whether both nodes run, and nothing troubles the path between them.
    pub fn is_clear(&self, a: Node, b: Node) -> bool {
        !self.is_troubled(a, b) && self.host(a) == Host::Up && self.host(b) == Host::Up
    }

    /// Either way. A slight delay on a wide link is no trouble.
    pub fn is_troubled(&self, a: Node, b: Node) -> bool {
        let is_narrow = [a, b].iter().any(|node| self.speeds.contains_key(node));
        let mut troubles = self.troubles.iter().filter(|it| is_narrow || it.delay.is_none_or(|it| it > SLIGHT_DELAY));
        troubles.any(|trouble| trouble.applies(a, b) || trouble.applies(b, a))
    }

    /// Those of the links from a hub to these nodes, either way, however slight.
    pub fn troubles_between(&self, hub: usize, others: &[Node]) -> impl Iterator<Item = &Trouble> {
        let hub = Node::Hub(hub);
        self.troubles
            .iter()
            .filter(move |it| others.iter().any(|&other| it.applies(hub, other) || it.applies(other, hub)))
    }

    /// The number that this connection has at its other end.
    pub fn other_end(&self, node: Node, conn: Conn) -> Option<Conn> {
        self.sides.get(&(node, conn)).map(|&(link, side)| self.links[&link][1 - side].conn)
    }

    /// Whether `node` thinks that it has a connection to `other`, or is dialling one.
    pub fn is_linked(&self, node: Node, other: Node) -> bool {
        self.sides_of(node).iter().any(|&(link, side)| self.links[&link][1 - side].node == other)
    }

    pub fn set_host(&mut self, now: Instant, node: Node, host: Host) {
        self.hosts.insert(node, host);
        if matches!(host, Host::Dead | Host::Off) {
            for side in self.sides_of(node) {
                // What a dead machine had already put on the wire may still arrive.
                self.lose_some(side);
                self.shut(now, side, host == Host::Dead);
            }
        }
        let waiting = self.links.iter().flat_map(|(&link, ends)| {
            (0..2).filter(move |&side| ends[1 - side].node == node).map(move |side| (link, side))
        });
        waiting.collect::<Vec<_>>().into_iter().for_each(|side| self.schedule(now, side));
    }

    /// Breaks a node's connections. Each end loses some of what it had sent, and is then told.
    pub fn reset(&mut self, now: Instant, node: Node) {
        for (link, side) in self.sides_of(node) {
            for side in [(link, side), (link, 1 - side)] {
                self.lose_some(side);
                self.push(now, side, Segment::End);
            }
        }
    }

    pub fn apply(&mut self, now: Instant, node: Node, effect: Effect) {
        match effect {
            Effect::Dial(conn, route) => {
                self.dialled += 1;
                // A hostile hub can name any address, and nothing listens there.
                let target = route.address.parse().unwrap_or(Node::Hub(usize::MAX));
                self.links
                    .insert(self.dialled, [End::new(node, conn, true), End::new(target, self.dialled * 2, false)]);
                assert!(
                    self.sides.insert((node, conn), (self.dialled, 0)).is_none(),
                    "{node} reused connection {conn}"
                );
                self.push(now, (self.dialled, 0), Segment::Dial);
            }
            Effect::Send(conn, mut bytes) => {
                let Some(&side) = self.sides.get(&(node, conn)) else { return };
                while bytes.len() > 1 && self.rng.u32(0..100) < self.weather.split_percent {
                    let rest = bytes.split_off(self.rng.usize(1..bytes.len()));
                    self.push(now, side, Segment::Data(std::mem::replace(&mut bytes, rest)));
                }
                self.push(now, side, Segment::Data(bytes));
            }
            Effect::Close(conn) => {
                if let Some(&side) = self.sides.get(&(node, conn)) {
                    self.shut(now, side, true);
                }
            }
        }
    }

    pub fn next_due(&self) -> Instant {
        self.due.peek().map_or(NEVER, |next| next.0.0)
    }

    /// Moves the segment that is due, which some process may notice.
    pub fn advance(&mut self, now: Instant) -> Option<(Node, Arrival)> {
        let Reverse((_, side)) = self.due.pop()?;
        self.end(side).scheduled = false;
        let arrival = self.carry(now, side);
        if self.links[&side.0].iter().all(|end| !end.open && !end.scheduled && end.sent.is_empty()) {
            self.links.remove(&side.0);
        }
        arrival
    }

    fn carry(&mut self, now: Instant, side: Side) -> Option<(Node, Arrival)> {
        let other = (side.0, 1 - side.1);
        let (from, to) = (self.end(side).node, self.end(other).node);
        let is_dial = self.end(side).sent.front()?.1 == Segment::Dial;
        let carried_at = self.end(side).carried_at.max(self.end(other).carried_at);
        let is_forgotten = self.drops_idle_links
            && from.depot().or(to.depot()).is_some()
            && carried_at.is_some_and(|at| now - at >= CARRIER_FORGETS);
        let (is_lost, is_unheard) = (is_forgotten || self.is_lost(from, to), self.is_lost(to, from));
        let times_out = self.weather.user_timeout && self.host(from) == Host::Up;
        let is_data = matches!(self.end(side).sent.front(), Some((_, Segment::Data(_) | Segment::Repeat)));

        let end = self.end(side);
        end.unacknowledged_since = (is_lost || is_unheard).then(|| end.unacknowledged_since.unwrap_or(now));
        let waited = end.unacknowledged_since.map_or(0, |since| now - since);
        if end.open && end.known && times_out && waited >= USER_TIMEOUT {
            let conn = end.conn;
            end.sent.clear();
            self.shut(now, side, false);
            return Some((from, Arrival::Closed(conn)));
        }
        if is_lost {
            let longest = if times_out && end.open { (USER_TIMEOUT - waited).max(FIRST_RETRY) } else { LONGEST_RETRY };
            if !end.open && (is_dial || waited >= LINGER) {
                end.sent.clear();
            }
            self.schedule(now + if is_dial { DIAL_RETRY } else { (waited + FIRST_RETRY).min(longest) }, side);
            return None;
        }
        if self.host(to) == Host::Paused {
            return None; // It is scheduled again when the host changes.
        }
        let (_, segment) = self.end(side).sent.pop_front()?;
        let end = self.end(side);
        end.carried_at = Some(now);
        if is_unheard && is_data && end.open && end.sent.is_empty() {
            end.sent.push_back((now + waited.clamp(FIRST_RETRY, DIAL_RETRY), Segment::Repeat));
        }
        self.schedule(now, side);
        self.receive(now, other, segment, from).map(|arrival| (to, arrival))
    }

    fn receive(&mut self, now: Instant, side: Side, segment: Segment, from: Node) -> Option<Arrival> {
        let &mut End { node, conn, open, known, .. } = self.end(side);
        match segment {
            Segment::Dial if self.host(node) == Host::Up => {
                self.end(side).open = true;
                self.sides.insert((node, conn), side);
                self.push(now, side, Segment::Answer);
                None
            }
            Segment::End => {
                self.shut(now, side, false);
                (open && known).then_some(Arrival::Closed(conn))
            }
            Segment::Reached if open => Some(Arrival::Reached(conn)),
            Segment::Answer if open => {
                self.push(now, side, Segment::Finish);
                Some(Arrival::Connected(conn))
            }
            Segment::Finish if open => {
                self.end(side).known = true;
                Some(Arrival::Accepted(conn, from))
            }
            Segment::Repeat if open => None,
            Segment::Data(bytes) if open && known => Some(Arrival::Received(conn, bytes)),
            _ => {
                self.push(now, side, Segment::End);
                None
            }
        }
    }

    fn is_lost(&self, from: Node, to: Node) -> bool {
        self.host(to) == Host::Off || self.troubles.iter().any(|t| t.delay.is_none() && t.applies(from, to))
    }

    /// Half of the time, loses what has been sent from some point on.
    fn lose_some(&mut self, side: Side) {
        let sent = self.end(side).sent.len();
        let kept = self.rng.usize(0..=2 * sent);
        self.end(side).sent.truncate(kept);
    }

    fn shut(&mut self, now: Instant, side: Side, tell_peer: bool) {
        let &mut End { node, conn, open, .. } = self.end(side);
        if open {
            self.end(side).open = false;
            self.sides.remove(&(node, conn));
            if tell_peer {
                self.push(now, side, Segment::End);
            }
        }
    }

    fn push(&mut self, now: Instant, side: Side, segment: Segment) {
        let (from, to) = (self.end(side).node, self.end((side.0, 1 - side.1)).node);
        for (_, usage) in self.usage.iter_mut().filter(|(node, _)| [from, to].contains(node)) {
            usage.dials += u64::from(segment == Segment::Dial);
            if let Segment::Data(bytes) = &segment {
                (usage.writes, usage.bytes) = (usage.writes + 1, usage.bytes + bytes.len() as u64);
            }
        }
        let slowest = self.troubles.iter().filter(|t| t.applies(from, to)).filter_map(|t| t.delay).max();
        let mut delay = self.rng.i64(self.weather.latency / 2..=self.weather.latency);
        delay += slowest.map_or(0, |slowest| self.rng.i64(slowest / 2..=slowest));
        if self.rng.u32(0..100) < self.weather.loss_percent {
            delay += if segment == Segment::Dial { DIAL_RETRY } else { FIRST_RETRY + self.weather.latency };
        }
        if let (Some(&speed), Segment::Data(bytes)) = (self.speeds.get(&from), &segment) {
            let queued = self.end(side).sent.back().map_or(0, |last| last.0 - now);
            delay = delay.max(queued) + 1000 * bytes.len() as i64 / speed;
        }
        if segment == Segment::Answer {
            self.end(side).sent.push_back((now + delay / 2, Segment::Reached));
        }
        self.end(side).sent.push_back((now + delay, segment));
        self.schedule(now, side);
    }

    fn schedule(&mut self, not_before: Instant, side: Side) {
        let end = self.end(side);
        if let Some(&(due, _)) = end.sent.front().filter(|_| !end.scheduled) {
            end.scheduled = true;
            self.due.push(Reverse((due.max(not_before), side)));
        }
    }

    fn sides_of(&self, node: Node) -> Vec<Side> {
        self.sides.range((node, 0)..=(node, Conn::MAX)).map(|(_, &side)| side).collect()
    }

    fn end(&mut self, (link, side): Side) -> &mut End {
        &mut self.links.get_mut(&link).expect("a link stays while either end has a use for it")[side]
    }
}
