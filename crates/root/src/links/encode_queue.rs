//! Turns a root's messages into bytes, and has helpers do it where that is slow.
//!
//! A hub's configs take 80 ms to compile and encode, and after a storm many hubs want them at once. So a link's
//! encoder is lent out with its bulky messages, as a [`Job`]. Messages keep their order, except that heartbeats pass those
//! that are still waiting for a helper. A hub thus hears from its root however long the queue is, and a heartbeat promises
//! nothing about the messages before it.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::state::configs::Draft;
use tiertrack_protocol::io::Outbox;
use tiertrack_protocol::message::{RootHeartbeat, RootToHub};
use tiertrack_protocol::packets::ack_bytes;
use tiertrack_protocol::signing::{NoKey, Notary};
use tiertrack_protocol::wire::Encoder;
use tiertrack_protocol::{Conn, Traffic};

/// A message with more grants than this takes about as long as handing it over.
const FEW_GRANTS: usize = 100;
/// The most places or revised members in a job, and the most configs. Either is some milliseconds of work at each end.
const PIECE: (usize, usize) = (48, 6);
/// Messages that may wait on one link. An honest hub waits for each answer before it asks again.
const MOST_UNSENT: usize = 1000;

/// Work for another thread. Give it back to [`crate::Sessions::finish`] once it has been run.
pub struct Job {
    conn: Conn,
    encoder: Encoder<RootToHub>,
    messages: Vec<Draft>,
    notary: Option<Arc<dyn Notary>>,
    bytes: Vec<u8>,
    /// How many of the bytes are grants.
    rebalance: usize,
}

impl Job {
    pub fn run(mut self) -> Job {
        let key = self.notary.as_deref().unwrap_or(&NoKey);
        for message in std::mem::take(&mut self.messages).into_iter().map(|draft| draft.finish(key)) {
            let bytes = self.encoder.encode(&message);
            self.rebalance += if matches!(message, RootToHub::Grants { .. }) { bytes.len() } else { 0 };
            self.bytes.extend(bytes);
        }
        self
    }
}

/// A place in the queue for helpers. Configs go last, since a hub without a sync sends its depots away. Among them, those
/// for a move go first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Priority {
    has_places: bool,
    can_wait: bool,
    ticket: u64,
}

#[derive(Default)]
struct LinkEncoder {
    /// `None` while it is lent.
    encoder: Option<Encoder<RootToHub>>,
    unsent: Vec<Draft>,
    /// A heartbeat that waits for the encoder to come back.
    heartbeat: Option<RootHeartbeat>,
    priority: Option<Priority>,
    /// That of its last job, if it keeps its turn.
    ticket: Option<u64>,
    /// What the hub has spent on acknowledging, and has not been charged for.
    acknowledgements: u64,
}

#[derive(Default)]
pub(crate) struct EncodeQueue {
    /// With none, everything is encoded at once.
    pub helpers: usize,
    pub notary: Option<Arc<dyn Notary>>,
    busy: usize,
    links: BTreeMap<Conn, LinkEncoder>,
    /// The links that have their encoders, and something unsent.
    queue: BTreeMap<Priority, Conn>,
    tickets: u64,
    pub traffic: Traffic,
    pub out: Outbox,
}

impl EncodeQueue {
    pub fn open(&mut self, conn: Conn) {
        self.links.insert(conn, LinkEncoder { encoder: Some(Encoder::default()), ..LinkEncoder::default() });
    }

    /// Whether anything but heartbeats has yet to go.
    pub fn is_busy(&self, conn: Conn) -> bool {
        self.links.get(&conn).is_some_and(|link| link.encoder.is_none() || !link.unsent.is_empty())
    }

    pub fn forget(&mut self, conn: Conn) {
        if let Some(priority) = self.links.remove(&conn).and_then(|link| link.priority) {
            self.queue.remove(&priority);
        }
    }

    pub fn take_acknowledgements(&mut self, conn: Conn) -> u64 {
        self.links.get_mut(&conn).map_or(0, |link| std::mem::take(&mut link.acknowledgements))
    }

    pub fn is_overfull(&self, conn: Conn) -> bool {
        self.links.get(&conn).is_some_and(|link| link.unsent.len() > MOST_UNSENT)
    }

    pub fn send(&mut self, conn: Conn, heartbeat: RootHeartbeat, messages: Vec<Draft>) {
        let Some(link) = self.links.get_mut(&conn) else { return };
        let was_queued = !link.unsent.is_empty();
        link.unsent.extend(messages);
        // Each packet costs an acknowledgement, so the heartbeat shares theirs unless they have to wait for a helper.
        if link.encoder.is_some() && !was_queued && self.busy + self.queue.len() < self.helpers.max(1) {
            link.unsent.insert(0, RootToHub::Heartbeat(heartbeat).into());
            return self.attend(conn);
        }
        link.heartbeat = Some(heartbeat);
        self.send_heartbeat(conn);
        if was_queued { self.requeue(conn) } else { self.attend(conn) }
    }

    fn send_heartbeat(&mut self, conn: Conn) {
        if let Some(link) = self.links.get_mut(&conn).filter(|link| link.heartbeat.is_some() && link.encoder.is_some())
            && let Some((encoder, heartbeat)) = link.encoder.take().zip(link.heartbeat.take())
        {
            let messages = vec![RootToHub::Heartbeat(heartbeat).into()];
            self.deliver(
                Job { conn, encoder, messages, notary: self.notary.clone(), bytes: Vec::new(), rebalance: 0 }.run(),
            );
        }
    }

    pub fn next_job(&mut self) -> Option<Job> {
        let (Priority { ticket, .. }, conn) =
            self.queue.first_entry().filter(|_| self.busy < self.helpers)?.remove_entry();
        self.busy += 1;
        let (mut job, link) = (self.lend(conn)?, self.links.get_mut(&conn)?);
        // A job is short, since no heartbeat passes it. And the hub can decode one piece while the next is encoded.
        let mut room = PIECE;
        let fills = |(at, draft): (usize, &mut Draft)| {
            let rest = draft.fit_in(&mut room);
            (rest.is_some() || room.0 == 0).then_some((at, rest))
        };
        if let Some((last, rest)) = job.messages.iter_mut().enumerate().find_map(fills) {
            link.unsent.extend(rest.into_iter().chain(job.messages.split_off(last + 1)));
            // To wait behind other hubs would part its burst of depots. Revisions take turns, and begin with what is urgent.
            link.ticket = link.unsent.first().filter(|it| matches!(it.message, RootToHub::Places(_))).and(Some(ticket));
        }
        Some(job)
    }

    pub fn finish(&mut self, job: Job) {
        let conn = job.conn;
        self.busy -= 1;
        self.deliver(job);
        self.send_heartbeat(conn);
        self.attend(conn);
    }

    /// Sends what a link has unsent, or queues it.
    fn attend(&mut self, conn: Conn) {
        let Some(link) = self.links.get_mut(&conn).filter(|link| link.encoder.is_some() && !link.unsent.is_empty())
        else {
            return;
        };
        let is_bulky = |draft: &Draft| match &draft.message {
            RootToHub::Grants { grants, .. } => grants.len() > FEW_GRANTS,
            RootToHub::History(_, blocks) => blocks.len() > 1,
            RootToHub::Warrants(warrants) => warrants.len() > 1,
            message => matches!(
                message,
                RootToHub::Sync(_) | RootToHub::Places(_) | RootToHub::Revise(_) | RootToHub::AmendStandbys(_)
            ),
        };
        if self.helpers == 0 || !link.unsent.iter().any(is_bulky) {
            self.lend(conn).into_iter().for_each(|job| self.deliver(job.run()));
        } else {
            self.tickets += 1;
            let ticket = link.ticket.take().unwrap_or(self.tickets);
            self.enqueue(conn, ticket);
        }
    }

    fn enqueue(&mut self, conn: Conn, ticket: u64) {
        let Some(link) = self.links.get_mut(&conn) else { return };
        let has_places = link.unsent.iter().any(|draft| matches!(draft.message, RootToHub::Places(_)));
        let is_move = |draft: &Draft| matches!(&draft.message, RootToHub::Places(places) if places.iter().flat_map(|it| &it.1).any(|it| it.verdict.is_some()));
        self.queue.insert(
            *link.priority.insert(Priority { has_places, can_wait: !link.unsent.iter().any(is_move), ticket }),
            conn,
        );
    }

    /// Moves a link that is in the queue to where it now belongs.
    fn requeue(&mut self, conn: Conn) {
        if let Some(priority) = self.links.get(&conn).and_then(|link| link.priority) {
            self.queue.remove(&priority);
            self.enqueue(conn, priority.ticket);
        }
    }

    fn lend(&mut self, conn: Conn) -> Option<Job> {
        let link = self.links.get_mut(&conn)?;
        link.priority = None;
        let (encoder, messages) = (link.encoder.take()?, std::mem::take(&mut link.unsent));
        Some(Job { conn, encoder, messages, notary: self.notary.clone(), bytes: Vec::new(), rebalance: 0 })
    }

    fn deliver(&mut self, Job { conn, encoder, bytes, rebalance, .. }: Job) {
        if let Some(link) = self.links.get_mut(&conn) {
            link.encoder = Some(encoder);
            link.acknowledgements += ack_bytes(bytes.len());
            self.traffic.rebalance += rebalance as u64;
            self.traffic.other += (bytes.len() - rebalance) as u64;
            self.out.send(conn, bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tiertrack_protocol::Effect;
    use tiertrack_protocol::message::{Place, Verdict};
    use tiertrack_protocol::time::Mono;
    use tiertrack_protocol::wire::Decoder;

    #[test]
    fn a_hubs_places_go_in_pieces_and_in_order_and_keep_their_turn() {
        let places = |names: std::ops::Range<usize>| RootToHub::Places(names.map(|n| (n.to_string(), None)).collect());
        let mut encoder = EncodeQueue { helpers: 1, ..EncodeQueue::default() };
        for conn in [2, 4] {
            encoder.open(conn);
            let messages = [RootToHub::CheckStandby, places(0..100), RootToHub::Probe];
            encoder.send(conn, RootHeartbeat::default(), messages.map(Draft::from).into());
        }
        let (mut decoder, mut heard, mut served) = (Decoder::<RootToHub>::default(), Vec::new(), Vec::new());
        while let Some(job) = encoder.next_job() {
            served.push(job.conn);
            encoder.finish(job.run());
            for action in encoder.out.finish(Mono::ZERO).actions {
                if let Effect::Send(2, bytes) = action {
                    heard.extend(decoder.decode(&bytes).unwrap().into_iter().map(|(message, _)| message));
                }
            }
        }
        assert_eq!(served, [2, 2, 2, 4, 4, 4]);
        assert_eq!(heard[2..], [places(0..48), places(48..96), places(96..100), RootToHub::Probe]);
    }

    #[test]
    fn a_hub_that_depots_are_moving_to_gets_its_configs_first() {
        let mut encoder = EncodeQueue { helpers: 1, ..EncodeQueue::default() };
        for conn in [2, 4, 6] {
            encoder.open(conn);
            encoder.send(
                conn,
                RootHeartbeat::default(),
                [RootToHub::Places(vec![("d".into(), None)])].map(Draft::from).into(),
            );
        }
        let place = Place { verdict: Some((0, Verdict::Admitted)), ..Place::default() };
        encoder.send(
            6,
            RootHeartbeat::default(),
            [RootToHub::Places(vec![("e".into(), Some(place))])].map(Draft::from).into(),
        );
        let served = std::iter::from_fn(|| {
            let job = encoder.next_job()?;
            let conn = job.conn;
            encoder.finish(job.run());
            Some(conn)
        });
        assert_eq!(served.collect::<Vec<_>>(), [6, 2, 4]);
    }

    #[test]
    fn only_heartbeats_pass_a_message_that_waits_for_a_helper() {
        let heartbeat = |clock| RootHeartbeat { clock: Mono::from_millis(clock), ..RootHeartbeat::default() };
        let grants = |number| RootToHub::Grants { number, grants: Vec::new(), urgent: false };
        let places = || RootToHub::Places(vec![("d".into(), None)]);
        let mut encoder = EncodeQueue { helpers: 1, ..EncodeQueue::default() };
        [2, 4].into_iter().for_each(|conn| encoder.open(conn));
        encoder.send(2, heartbeat(0), [places()].map(Draft::from).into());
        encoder.send(4, heartbeat(1), [places()].map(Draft::from).into());
        let other = encoder.next_job().unwrap();
        assert!(encoder.next_job().is_none());
        encoder.send(4, heartbeat(2), [grants(1)].map(Draft::from).into());
        encoder.forget(2);
        encoder.finish(other.run());
        let job = encoder.next_job().unwrap();
        encoder.send(4, heartbeat(3), [grants(2)].map(Draft::from).into());
        encoder.finish(job.run());

        let (mut decoder, mut heard) = (Decoder::<RootToHub>::default(), Vec::new());
        for action in encoder.out.finish(Mono::ZERO).actions {
            if let Effect::Send(4, bytes) = action {
                heard.extend(decoder.decode(&bytes).unwrap().into_iter().map(|(message, _)| message));
            }
        }
        let [one, two, three] = [1, 2, 3].map(|clock| RootToHub::Heartbeat(heartbeat(clock)));
        assert_eq!(heard, [one, two, places(), grants(1), three, grants(2)]);
    }
}
