//! Carries out a state machine's [`Effects`] on real sockets, and turns what happens there into its [`Event`]s.
//!
//! ```text
//! loop {
//!     let arrival = links.next().await;
//!     links.apply(machine.step(clock::now(), arrival.event()));
//! }
//! ```
//!
//! Each connection is a task of its own, so [`Links::apply`] never waits for a peer. Each may have one chunk waiting
//! for the machine, so a peer that floods gets one turn in each round like any other, and TCP holds back the rest.

pub mod protocols;
mod pump;
mod remote;
mod tls;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::{Conn, Effect, Effects, Event, Peer, Route};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tokio_util::task::AbortOnDropHandle;

use self::pump::{News, Outgoing, Pump};
pub use self::remote::Remote;
pub use self::tls::{Dialer, Listener, Stream, connect};
use crate::clock::now;
use crate::pki::Role;

/// Unsent bytes on one link, beyond which it is closed. A root sends a hub some 20 KB for each of its depots, and one
/// hub may be left with all 1,500.
const MAX_BACKLOG: usize = 64 << 20;
/// Open links of one child, beyond which its oldest is closed. It needs one, and a second while it replaces that.
const LINKS_PER_CHILD: usize = 4;
/// Failed dials are logged at most this often.
const COMPLAINT_GAP: Duration = Duration::from_millis(30_000);
const REVOKED: &str = "its certificate is revoked";

/// An [`Event`] that owns its bytes.
#[derive(Debug)]
pub enum Arrival {
    Tick,
    Accepted(Conn, Peer),
    Connected(Conn),
    Received(Conn, Vec<u8>),
    Reached(Conn),
    Closed(Conn),
}

impl Arrival {
    pub fn event(&self) -> Event<'_> {
        match self {
            Self::Tick => Event::Tick,
            Self::Accepted(conn, peer) => Event::Accepted(*conn, peer.clone()),
            Self::Connected(conn) => Event::Connected(*conn),
            Self::Received(conn, bytes) => Event::Received(*conn, bytes),
            Self::Reached(conn) => Event::Reached(*conn),
            Self::Closed(conn) => Event::Closed(*conn),
        }
    }
}

/// All of one node's links to its parents and children. Dropping it closes them.
pub struct Links {
    runtime: Handle,
    parents: Option<(Dialer, Role)>,
    /// The addresses that are other hubs', and not parents'.
    watched: Vec<Route>,
    children: Option<Listener>,
    open: BTreeMap<Conn, Connection>,
    /// Those of them that are children's, by name.
    of_children: BTreeSet<(String, Conn)>,
    revoked: Vec<u64>,
    /// The removals of authorities that the open links have come after.
    removals: u64,
    /// The last parent that answered a dial and was shunned, with its serial number.
    shunned: Option<(Remote, u64)>,
    last_accepted: Conn,
    /// Bounded by the links: each has at most its opening, one chunk and its end in here.
    news: Queue,
    /// The same of links to parents, which goes first. A root takes a hub for dead if its probe waits behind thousands of reports.
    from_above: Queue,
    wake_at: Mono,
    complain_at: Mono,
    meters: Meters,
}

struct Queue {
    tell: mpsc::UnboundedSender<(Conn, News)>,
    told: mpsc::UnboundedReceiver<(Conn, News)>,
}

impl Queue {
    fn new() -> Queue {
        let (tell, told) = mpsc::unbounded_channel();
        Queue { tell, told }
    }
}

struct Connection {
    /// Into the queue that has all its news, in order.
    tell: mpsc::UnboundedSender<(Conn, News)>,
    child: Option<Peer>,
    /// The serial number of a parent's certificate, once it has been shown.
    parent: Option<u64>,
    dialled: Option<Remote>,
    counted: Option<u64>,
    outgoing: mpsc::UnboundedSender<Outgoing>,
    room: Arc<Semaphore>,
    task: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct Meters {
    open: Gauge,
    sent: Counter,
    received: Counter,
    failed_dials: Counter,
}

impl Links {
    /// Dials parents of the given role, and accepts children from the listener. Must be made inside a runtime, which
    /// then runs the connections. The first arrival is a tick.
    pub fn new(parents: Option<(Dialer, Role)>, children: Option<Listener>) -> Self {
        Self {
            runtime: Handle::current(),
            parents,
            watched: Vec::new(),
            children,
            open: BTreeMap::new(),
            of_children: BTreeSet::new(),
            revoked: Vec::new(),
            removals: 0,
            shunned: None,
            last_accepted: 0,
            news: Queue::new(),
            from_above: Queue::new(),
            wake_at: Mono::ZERO,
            complain_at: Mono::ZERO,
            meters: Meters::default(),
        }
    }

    /// Expects hubs at the ends of these routes, whatever its parents are.
    pub fn watching(self, watched: Vec<Route>) -> Self {
        Self { watched, ..self }
    }

    /// Starts to accept children from this listener.
    pub fn listen(&mut self, listener: Listener) {
        self.children = Some(listener);
    }

    /// Adds the links' metrics.
    pub fn register(&self, registry: &mut Registry) {
        let Meters { open, sent, received, failed_dials } = &self.meters;
        registry.register("links", "Links to other nodes, open or being dialled", open.clone());
        registry.register("link_sent_bytes", "Payload sent to other nodes, before TLS and TCP", sent.clone());
        registry.register("link_received_bytes", "Payload received from other nodes", received.clone());
        registry.register("link_failed_dials", "Dials that were refused or timed out", failed_dials.clone());
    }

    /// Waits for the next thing that the machine must hear of. Safe to cancel.
    pub async fn next(&mut self) -> Arrival {
        loop {
            self.meters.open.set(self.open.len() as i64);
            self.end_all_if_an_authority_is_gone();
            let wait = self.wake_at.saturating_since(now().mono).to_std();
            let accept = async {
                match &mut self.children {
                    Some(listener) => listener.accept().await,
                    None => std::future::pending().await,
                }
            };
            let tick = async {
                if !wait.is_zero() {
                    return tokio::time::sleep(wait).await;
                }
                // A machine that is always due must not starve the connections' tasks.
                tokio::task::yield_now().await;
            };
            tokio::select! {
                // Peers are judged by their silence, so what they have said goes first.
                biased;
                Some((conn, news)) = self.from_above.told.recv() => {
                    if let Some(arrival) = self.hear(conn, news) {
                        return arrival;
                    }
                }
                (stream, peer) = accept => {
                    let is_hub = peer.role == Role::Hub;
                    return self.admit(stream, Peer { name: peer.name, serial: peer.serial, is_hub });
                }
                Some((conn, news)) = self.news.told.recv() => {
                    if let Some(arrival) = self.hear(conn, news) {
                        return arrival;
                    }
                }
                () = tick => return Arrival::Tick,
            }
        }
    }

    /// What an open link has said already, if anything.
    pub fn try_next(&mut self) -> Option<Arrival> {
        loop {
            let (conn, news) = self.from_above.told.try_recv().or_else(|_| self.news.told.try_recv()).ok()?;
            if let Some(arrival) = self.hear(conn, news) {
                return Some(arrival);
            }
        }
    }

    /// Starts what a step asks for, and sets the time of the next tick. It never blocks, and works on any thread.
    pub fn apply(&mut self, effects: Effects) {
        self.wake_at = effects.wake_at;
        let mut just_sent = Vec::new();
        for action in effects.actions {
            match action {
                Effect::Dial(conn, route) => self.dial(conn, route),
                Effect::Send(conn, bytes) => {
                    just_sent.push(conn);
                    self.send(conn, bytes);
                }
                // Last words get a moment to leave. Otherwise dropping the link ends it at once, with one packet.
                Effect::Close(conn) => {
                    if let Some(link) = self.forget(conn).filter(|_| just_sent.contains(&conn)) {
                        self.runtime.spawn(tokio::time::timeout(pump::LAST_WORDS, link.task));
                    }
                }
            }
        }
    }

    /// What sends these few bytes on a link, from any thread, between whatever else is sent.
    pub fn sender(&self, conn: Conn, bytes: Vec<u8>) -> Option<impl Fn() + Send + use<>> {
        let link = self.open.get(&conn).filter(|_| !self.is_shunned(conn))?;
        let (outgoing, room) = (link.outgoing.clone(), link.room.clone());
        Some(move || drop(room.clone().try_acquire_owned().map(|room| outgoing.send((bytes.clone(), room)))))
    }

    /// The IP bytes that had come from a child when its last chunk was read, if the kernel tells.
    pub fn ip_bytes_received(&self, conn: Conn) -> Option<u64> {
        self.open.get(&conn)?.counted
    }

    /// Ends the links of every child for which `unwelcome` holds. The machine then hears that they have closed.
    pub fn expel(&mut self, mut unwelcome: impl FnMut(&Peer) -> bool) {
        for (&conn, link) in &self.open {
            if link.child.as_ref().is_some_and(&mut unwelcome) {
                self.end(conn, "expelled");
            }
        }
    }

    /// From now on, passes nothing to or from a parent whose certificate has one of these serial numbers.
    pub fn shun<'a>(&mut self, revoked: impl IntoIterator<Item = &'a u64> + Copy) {
        if !self.revoked.iter().copied().eq(revoked.into_iter().copied()) {
            self.revoked = revoked.into_iter().copied().collect();
            self.open.keys().for_each(|&conn| self.review(conn));
        }
    }

    /// A parent that has just answered a dial and been shunned, with its serial number. Call after each arrival.
    pub fn take_shunned(&mut self) -> Option<(Remote, u64)> {
        self.shunned.take()
    }

    /// A revoked hub is left at once, so that the depot tries another. The link to a revoked root is kept until that root
    /// speaks: an idle link costs nothing, while a hub would pay for a new handshake every few seconds.
    fn review(&self, conn: Conn) {
        if self.is_shunned(conn) {
            tracing::warn!("ignoring a parent whose certificate is revoked");
            if matches!(self.parents, Some((_, Role::Hub))) {
                self.end(conn, REVOKED);
            }
        }
    }

    /// Certificates are checked only in the handshake, so honest peers must make a new one too.
    fn end_all_if_an_authority_is_gone(&mut self) {
        let own = self.parents.as_ref().map(|it| &it.0.identity).or(self.children.as_ref().map(|it| &it.identity));
        let removals = own.map_or(self.removals, |identity| identity.removals());
        if std::mem::replace(&mut self.removals, removals) != removals {
            self.open.keys().for_each(|&conn| self.end(conn, "an authority has been removed"));
        }
    }

    fn is_shunned(&self, conn: Conn) -> bool {
        self.open.get(&conn).and_then(|link| link.parent).is_some_and(|serial| self.revoked.contains(&serial))
    }

    fn end(&self, conn: Conn, reason: &str) {
        if let Some(link) = self.open.get(&conn).filter(|link| !link.room.is_closed()) {
            link.room.close();
            link.task.abort();
            link.tell.send((conn, News::Ended(std::io::Error::other(reason)))).ok();
        }
    }

    fn hear(&mut self, conn: Conn, news: News) -> Option<Arrival> {
        let ending = self.open.get(&conn)?.room.is_closed();
        match news {
            News::Connected(_) | News::Chunk(..) | News::Reached if ending => return None,
            News::Counted(total) => {
                self.open.get_mut(&conn)?.counted = Some(total);
                return None;
            }
            News::Reached => return Some(Arrival::Reached(conn)),
            News::Connected(serial) => {
                self.open.get_mut(&conn)?.parent = Some(serial);
                if self.is_shunned(conn) {
                    self.shunned = self.open[&conn].dialled.clone().map(|remote| (remote, serial));
                }
                self.review(conn);
                // Even if it is revoked, since the machine must count the handshake's bytes.
                return Some(Arrival::Connected(conn));
            }
            News::Chunk(..) if self.is_shunned(conn) => {
                self.end(conn, REVOKED);
                return None;
            }
            News::Chunk(bytes, _turn) => {
                self.meters.received.inc_by(bytes.len() as u64);
                return Some(Arrival::Received(conn, bytes));
            }
            News::DialFailed(remote, error) => {
                self.meters.failed_dials.inc();
                if self.complain_at <= now().mono {
                    self.complain_at = now().mono + COMPLAINT_GAP;
                    tracing::warn!("cannot reach {remote}: {error}");
                }
            }
            News::Ended(error) => match &self.open[&conn].child {
                Some(child) => tracing::debug!("the link from {} ended: {error}", child.name),
                None => tracing::info!("the link upward ended: {error}"),
            },
        }
        self.forget(conn);
        Some(Arrival::Closed(conn))
    }

    fn forget(&mut self, conn: Conn) -> Option<Connection> {
        let mut link = self.open.remove(&conn)?;
        link.child.take().map(|child| self.of_children.remove(&(child.name, conn)));
        Some(link)
    }

    fn admit(&mut self, stream: Stream, peer: Peer) -> Arrival {
        let theirs = self.of_children.range((peer.name.clone(), 0)..=(peer.name.clone(), Conn::MAX));
        for &(_, conn) in theirs.rev().skip(LINKS_PER_CHILD - 1) {
            self.end(conn, "it has too many links");
        }
        self.last_accepted += 2;
        self.of_children.insert((peer.name.clone(), self.last_accepted));
        self.spawn(self.last_accepted, Some(peer.clone()), false, |pump| pump.serve_child(stream));
        Arrival::Accepted(self.last_accepted, peer)
    }

    fn dial(&mut self, conn: Conn, route: Route) {
        let (dialer, role) = self.parents.clone().expect("only a node with parents dials");
        let is_parent = !self.watched.contains(&route);
        let (role, Route { name, address }) = (if is_parent { role } else { Role::Hub }, route);
        let remote = Remote { name, address };
        self.spawn(conn, None, is_parent, |pump| pump.call_parent(dialer, role, remote.clone()));
        self.open.entry(conn).and_modify(|link| link.dialled = Some(remote));
    }

    fn spawn<F>(&mut self, conn: Conn, child: Option<Peer>, is_parent: bool, run: impl FnOnce(Pump) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (outgoing, to_send) = mpsc::unbounded_channel();
        let tell = if is_parent { &self.from_above } else { &self.news }.tell.clone();
        let task = self.runtime.spawn(run(Pump { conn, to_send, news: tell.clone() }));
        let room = Arc::new(Semaphore::new(MAX_BACKLOG));
        self.open.insert(
            conn,
            Connection {
                tell,
                child,
                parent: None,
                dialled: None,
                counted: None,
                outgoing,
                room,
                task: AbortOnDropHandle::new(task),
            },
        );
    }

    fn send(&mut self, conn: Conn, bytes: Vec<u8>) {
        let Some(link) = self.open.get(&conn).filter(|_| !self.is_shunned(conn)) else { return };
        self.meters.sent.inc_by(bytes.len() as u64);
        match link.room.clone().try_acquire_many_owned(bytes.len().try_into().unwrap_or(u32::MAX)) {
            Ok(room) => drop(link.outgoing.send((bytes, room))),
            Err(_) => self.end(conn, "the other end is too slow"),
        }
    }
}
