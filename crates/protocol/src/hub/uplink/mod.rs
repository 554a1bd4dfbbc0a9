//! A hub's links to the roots. Every byte that goes up passes the governor here.
//!
//! The hub says hello to every root, and only the leader answers. The other links lie idle and cost nothing. When another
//! root becomes leader it answers the hello that it has been holding, so the hub moves the moment that an election ends:
//! with no timeout to wait out, even if the old leader was only paused, and with no rush of handshakes.

mod dialling;

use std::sync::Arc;

use tiertrack_query::Millis;

use self::dialling::STAGGER;
use super::governor::Governor;
use crate::charter::joint_digest;
use crate::io::Outbox;
use crate::message::{HubToRoot, ROOT_PULSE, RootToHub};
use crate::packets::{ACK_BYTES, GREETING_BYTES, HANDSHAKE_BYTES, ack_bytes, ip_bytes, is_continuation};
use crate::wire::{Decoder, Queue};
use crate::{Charter, Conn, Route};

const OVERDUE: Millis = ROOT_PULSE + 750;
/// How often to look again, while the governor is holding something back.
pub(super) const RETRY: Millis = 250;

struct Link {
    conn: Conn,
    /// When it was dialled, or last heard from.
    heard: Millis,
    /// How often it has been probed, and when it last was or connected.
    probes: (u32, Millis),
    decoder: Decoder<RootToHub>,
    /// What is waiting for the governor, once it has connected. The hub starts no report until this is empty.
    queue: Option<Queue<HubToRoot>>,
}

impl Link {
    fn is_connected(&self) -> bool {
        self.queue.is_some()
    }
}

struct Root {
    route: Route,
    link: Option<Link>,
    /// A dial that was replaced, and is still trying.
    slow_dial: Option<Link>,
    /// When another may be kept. Roots take turns, so that more of them cost no more.
    slow_dial_at: Millis,
    /// When its last link ended. Backoff counts from here.
    failed_at: Millis,
    /// Since it last led, or held a link for long.
    failures: u32,
    /// It has had a handshake since a leader last spoke.
    greeted: bool,
    /// Its last dial met silence, which costs ten times what a refusal does.
    is_silent: bool,
}

pub(super) struct Uplink {
    roots: Vec<Root>,
    leader: Option<usize>,
    last_leader: Option<usize>,
    /// When the last leader's link ended.
    lost_at: Millis,
    /// Since when bytes to the leader have gone unanswered. It outlasts the link, unless that was closed in plain words.
    stalled_at: Option<Millis>,
    /// Handshakes since a leader last spoke.
    handshakes: usize,
    /// What dials and handshakes have cost since the last claim.
    unclaimed: u64,
    /// When any root was last dialled, and when a silent one was. Cheap dials to one that refuses must not use up its turns.
    dialled_at: Millis,
    tried_silence_at: Millis,
    pub governor: Governor,
}

impl Uplink {
    pub fn new(routes: Vec<Route>, mono: Millis) -> Uplink {
        assert!(!routes.is_empty(), "a hub needs a root");
        let root = |(route, turn): (Route, Millis)| Root {
            route,
            link: None,
            slow_dial: None,
            slow_dial_at: mono,
            failed_at: mono + turn * STAGGER,
            failures: 0,
            greeted: false,
            is_silent: false,
        };
        let roots = routes.into_iter().zip(0..).map(root).collect();
        Uplink {
            roots,
            leader: None,
            last_leader: None,
            lost_at: 0,
            stalled_at: None,
            handshakes: 0,
            unclaimed: 0,
            dialled_at: 0,
            tried_silence_at: 0,
            governor: Governor::new(),
        }
    }

    pub fn has(&self, conn: Conn) -> bool {
        self.find(conn).is_some()
    }

    /// The link to the leader.
    pub fn conn(&self) -> Option<Conn> {
        self.link().map(|link| link.conn)
    }

    pub fn leader(&self) -> Option<&str> {
        self.leader.map(|root| self.roots[root].route.name.as_str())
    }

    pub fn is_idle(&self) -> bool {
        self.waiting() == Some(0)
    }

    /// From when it looks as if this hub cannot reach the leader, rather than that there is none.
    pub fn doubt_at(&self) -> Option<Millis> {
        self.stalled_at.or(self.link().map(|link| link.heard + OVERDUE))
    }

    pub fn stalled(&mut self, mono: Millis, conn: Conn, stalled: bool) {
        if self.conn() == Some(conn) {
            self.stalled_at = stalled.then_some(mono);
        }
    }

    /// A link that ends after a silence, or with an answer overdue, has timed out, and that is no sign of an election. Its
    /// depots have already waited that long, so the doubt dates from the root's last word.
    pub fn closed(&mut self, mono: Millis, conn: Conn, is_unanswered: bool, out: &mut Outbox) {
        if let Some(link) = self.link().filter(|link| link.conn == conn)
            && (is_unanswered || mono - link.heard > ROOT_PULSE + RETRY)
        {
            self.stalled_at = self.doubt_at().map(|at| at.min(link.heard));
        }
        self.find(conn).into_iter().for_each(|root| self.fail(mono, root, out));
    }

    pub fn close_all(&mut self, mono: Millis, out: &mut Outbox) {
        (0..self.roots.len()).for_each(|root| self.fail(mono, root, out));
    }

    /// Gives up on a leader that has stopped answering.
    pub fn abandon(&mut self, mono: Millis, out: &mut Outbox) {
        self.stalled_at = self.doubt_at().map(|at| at.min(mono));
        self.leader.into_iter().for_each(|root| self.fail(mono, root, out));
    }

    /// Queues a message for the leader, and returns the IP bytes that it will take.
    pub fn send(&mut self, message: &HubToRoot) -> u64 {
        self.queue().map_or(0, |queue| ip_bytes(queue.push(message)))
    }

    /// The same for a report, unless the governor would hold it back this long after the last.
    pub fn offer(&mut self, mono: Millis, report: &HubToRoot, since_last: Millis) -> Result<u64, u64> {
        let Some(queue) = link_to(&mut self.roots, self.leader).and_then(|link| link.queue.as_mut()) else {
            return Ok(0);
        };
        queue
            .offer(report, |size| self.governor.allows(mono, ip_bytes(size), since_last))
            .map(ip_bytes)
            .map_err(ip_bytes)
    }

    /// Sends a rare, short message with the next flush, ahead of all that waits and even if the budget is spent.
    pub fn insist(&mut self, message: &HubToRoot) {
        self.queue().into_iter().for_each(|queue| queue.push_aside(message));
    }

    /// Tells a new leader which charters it need not send whole.
    pub fn hold(&mut self, charters: Vec<Arc<Charter>>) {
        self.insist(&HubToRoot::Holding(joint_digest(charters.iter().map(|charter| charter.digest))));
        if let Some(link) = link_to(&mut self.roots, self.leader) {
            link.decoder.offer(charters);
        }
    }

    /// Tells the leader of the bytes that it could not see, so that its pool can pay for them too.
    pub fn claim(&mut self) {
        if self.unclaimed >= HANDSHAKE_BYTES {
            let claim = HubToRoot::Claim(std::mem::take(&mut self.unclaimed));
            self.insist(&claim);
        }
    }

    /// Refunds and claims are lost with their link. The root would then think that this hub had room, and not pay it. It has
    /// yet to count the acknowledgements of the sync that brought this `copy`.
    pub fn reconcile(&mut self, mono: Millis, copy: &[(Millis, u64)]) {
        let unknown = self.governor.shortfall(mono, copy).saturating_sub(GREETING_BYTES - HANDSHAKE_BYTES);
        self.unclaimed = self.unclaimed.max(unknown);
    }

    fn spend_unseen(&mut self, mono: Millis, bytes: u64) {
        self.governor.spend(mono, bytes);
        self.unclaimed = (self.unclaimed + bytes).min(self.governor.burst());
    }

    /// A root speaks only while it leads, so whichever spoke last is the leader.
    pub fn receive(&mut self, mono: Millis, conn: Conn, bytes: &[u8], out: &mut Outbox) -> Vec<RootToHub> {
        let Some(root) = self.find(conn) else { return Vec::new() };
        if self.leader != Some(root) {
            self.leader.into_iter().for_each(|old| self.fail(mono, old, out));
            (self.leader, self.stalled_at, self.roots[root].failures) = (Some(root), None, 0);
        }
        (self.handshakes, self.last_leader) = (0, Some(root));
        self.roots.iter_mut().for_each(|root| root.greeted = false);
        let link = self.roots[root].link.as_mut().expect("it was found by its link");
        let gap = mono - std::mem::replace(&mut link.heard, mono);
        self.governor.spend(mono, ack_bytes(bytes.len(), is_continuation(bytes.len(), gap)));
        match link.decoder.decode(bytes) {
            Ok(messages) => {
                for (message, _) in &messages {
                    if let (RootToHub::Sync(sync), Some(queue)) = (message, &mut link.queue) {
                        queue.note(sync);
                    }
                }
                messages.into_iter().map(|(message, _)| message).collect()
            }
            Err(error) => {
                tracing::error!(root = self.leader(), %error, "closing the link");
                self.fail(mono, root, out);
                Vec::new()
            }
        }
    }

    /// How much of what is waiting the governor lets go now.
    fn room(&self, mono: Millis) -> usize {
        let available = self.governor.available(mono).saturating_sub(self.committed());
        let fits = available.saturating_sub(ip_bytes(available as usize) - available) as usize;
        // A trickle of tiny packets would spend the budget on headers.
        let worthwhile = (12 * ACK_BYTES).min(self.governor.burst() / 4) as usize;
        if fits >= self.waiting().unwrap_or(0).min(worthwhile) { fits } else { 0 }
    }

    /// Whether something will still be waiting after a flush.
    pub fn is_backed_up(&self, mono: Millis) -> bool {
        self.waiting().is_some_and(|waiting| waiting > 0 && waiting > self.room(mono))
    }

    /// Sends what the governor allows, and returns when the links next need attention.
    pub fn flush(&mut self, mono: Millis, out: &mut Outbox) -> Millis {
        let room = if self.is_idle() { 0 } else { self.room(mono) };
        if let Some((conn, bytes)) = self.conn().zip(self.queue().map(|queue| queue.take(room)))
            && !bytes.is_empty()
        {
            self.governor.spend(mono, ip_bytes(bytes.len()));
            out.send(conn, bytes);
        }
        let retry_if_past = |at| if at > mono { at } else { mono + RETRY };
        let due_at =
            (0..self.roots.len()).map(|root| retry_if_past(self.due_at(mono, root))).fold(Millis::MAX, Millis::min);
        if self.waiting() > Some(0) { due_at.min(mono + RETRY) } else { due_at }
    }

    fn link(&self) -> Option<&Link> {
        self.roots[self.leader?].link.as_ref()
    }

    fn waiting(&self) -> Option<usize> {
        Some(self.link()?.queue.as_ref()?.waiting())
    }

    fn queue(&mut self) -> Option<&mut Queue<HubToRoot>> {
        link_to(&mut self.roots, self.leader)?.queue.as_mut()
    }

    fn find(&self, conn: Conn) -> Option<usize> {
        self.roots.iter().position(|root| root.link.as_ref().is_some_and(|link| link.conn == conn))
    }
}

fn link_to(roots: &mut [Root], leader: Option<usize>) -> Option<&mut Link> {
    roots[leader?].link.as_mut()
}
