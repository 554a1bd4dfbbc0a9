//! A hub's part in joins and renewals, and in telling the root what each node runs.
//!
//! All of it goes up in batches, on credit like any other message. With budget to spare it goes at once. Without, it is
//! paced, but never stopped: a busy network may have none to spare for weeks, and must still renew and take in depots.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::Hub;
use tiertrack_protocol::enrolment::{MOST_REQUESTS, NodeFacts, Reply, Request, RequestId};
use tiertrack_protocol::message::HubToRoot;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{
    ENROLMENT_GATHER, ENROLMENT_QUEUE, FACTS_GAP, FACTS_GATHER, FACTS_REFRESH, FACTS_WITHOUT_SPARE, JOIN_GAP,
};

/// Requests that may wait at one hub.
const MOST_WAITING: usize = 256;
/// Anyone can ask to join, and only the root can tell a stranger. After this many at once, one goes up each [`JOIN_GAP`].
const JOIN_BURST: i64 = 20;
/// A join takes 130 bytes beside its name. One with a longer name than this counts as several.
const NAME_BYTES_A_GAP: usize = 40;
/// The same for one certificate's renewals, which a stolen key could repeat. Even the shortest life needs no more than one a gap.
const RENEWAL_BURST: i64 = 10;
/// Requests in a message for which there is no spare budget: about 600 bytes.
const PACED_AT_ONCE: usize = 4;
/// The pace then. It is a third of the least that a hub is allowed, and renews a depot a second.
const PACED_BYTES_PER_S: u64 = 160;
/// Nodes in one message of facts: about 1 KB.
const FACTS_AT_ONCE: usize = 200;

/// The shortest life that such a fleet can renew with no budget to spare. A hub that has its neighbour's depots too then renews one
/// a second, and they may all ask with only a third of that life left.
pub fn least_certificate_life(depots: usize, hubs: usize) -> std::time::Duration {
    std::time::Duration::from_secs(3 * depots.min(2 * depots.div_ceil(hubs.max(1))) as u64)
}

#[derive(Default)]
pub(super) struct Enrolment {
    /// Each with when it came.
    waiting: VecDeque<(Mono, RequestId, Request)>,
    /// When the next message may go: with budget to spare, and without.
    next_at: (Mono, Mono),
    /// The joins so far have used up their allowance until this time.
    joins_paid_until: Mono,
    /// The same for the renewals of each certificate, by its serial number.
    renewals_paid_until: BTreeMap<u64, Mono>,
    replies: Vec<(RequestId, Reply)>,

    /// By name, each with when it was last queued for the root.
    facts: BTreeMap<String, (NodeFacts, Mono)>,
    unsent: BTreeSet<String>,
    /// Sent on the present link, and not acknowledged yet.
    in_flight: Vec<String>,
    facts_due_at: Mono,
}

impl Enrolment {
    pub fn hear_replies(&mut self, replies: Vec<(RequestId, Reply)>) {
        self.replies = replies.into_iter().chain(self.replies.drain(..)).take(MOST_WAITING).collect();
    }

    pub fn facts_taken(&mut self) {
        self.in_flight.clear();
    }

    /// Call at the first sync of a link. Roots that were restored have forgotten what they were told since their backup.
    pub fn relinked(&mut self, is_restored: bool) {
        self.unsent.extend(self.in_flight.drain(..));
        if is_restored {
            self.unsent.extend(self.facts.keys().cloned());
        }
    }
}

impl Hub {
    /// Queues a request for the root, unless there are too many. Its reply may never come. The hub's own renewal goes
    /// first, since no depot can reach a hub that has expired.
    pub fn relay(&mut self, id: RequestId, request: Request, is_own: bool) -> bool {
        let enrolment = &mut self.enrolment;
        if (enrolment.waiting.len() >= MOST_WAITING && !is_own) || !request.is_bounded() {
            return false;
        }
        if let Request::Join(join) = &request {
            let gaps = join.depot.len().div_ceil(NAME_BYTES_A_GAP).max(1) as i64;
            let paid_until = enrolment.joins_paid_until.max(self.clock) + gaps * JOIN_GAP;
            if paid_until > self.clock + JOIN_BURST * JOIN_GAP {
                return false;
            }
            enrolment.joins_paid_until = paid_until;
        }
        let place = if is_own { 0 } else { enrolment.waiting.len() };
        enrolment.waiting.insert(place, (self.clock, id, request));
        true
    }

    /// Whether a depot's certificate may ask for one more renewal, which is then counted.
    pub fn admits_renewal(&mut self, serial: u64) -> bool {
        let (clock, paid) = (self.clock, &mut self.enrolment.renewals_paid_until);
        paid.retain(|_, until| *until > clock);
        let until = paid.entry(serial).or_insert(clock);
        let fits = *until + JOIN_GAP <= clock + RENEWAL_BURST * JOIN_GAP;
        *until = if fits { *until + JOIN_GAP } else { *until };
        fits
    }

    /// The root's replies since the last call.
    pub fn take_replies(&mut self) -> Vec<(RequestId, Reply)> {
        std::mem::take(&mut self.enrolment.replies)
    }

    /// Notes what a handshake showed of a depot, or what this hub itself runs. The root is told if it is news.
    pub fn note_facts(&mut self, name: &str, mut facts: NodeFacts) {
        if self.copy.is_named(name) {
            facts.watches = self.watch.names().take(NodeFacts::MOST_WATCHED).map(str::to_owned).collect();
        }
        let enrolment = &mut self.enrolment;
        // Another hub may have said something else meanwhile, so old news counts as news.
        let is_known = |(known, at): &(NodeFacts, Mono)| *known == facts && self.clock - *at < FACTS_REFRESH;
        if enrolment.facts.get(name).is_some_and(is_known) || !facts.is_bounded() {
            return;
        }
        if enrolment.unsent.is_empty() {
            enrolment.facts_due_at = enrolment.facts_due_at.max(self.clock + FACTS_GATHER);
        }
        enrolment.facts.insert(name.to_owned(), (facts, self.clock));
        enrolment.unsent.insert(name.to_owned());
    }

    /// None of it is urgent, so it waits for the hub's next step, which is at most a beat away.
    pub(super) fn send_enrolment(&mut self) {
        let (clock, has_spare) = (self.clock, self.has_spare_budget());
        let enrolment = &mut self.enrolment;
        enrolment.waiting.retain(|(since, ..)| clock - *since < ENROLMENT_QUEUE);
        let next_at = if has_spare { enrolment.next_at.0 } else { enrolment.next_at.1 };
        if clock < next_at || self.stream.is_none() || !self.uplink.is_free() {
            return;
        }
        let has_facts = enrolment.in_flight.is_empty() && !enrolment.unsent.is_empty();
        // Facts are usually news because of a restart, and can let the recovery from that go first.
        let facts_at = enrolment.facts_due_at + if has_spare { Duration::ZERO } else { FACTS_WITHOUT_SPARE };
        let message = if has_facts && clock >= facts_at {
            enrolment.in_flight = std::iter::from_fn(|| enrolment.unsent.pop_first()).take(FACTS_AT_ONCE).collect();
            enrolment.facts_due_at = clock + FACTS_GAP;
            let facts = enrolment.in_flight.iter().map(|name| (name.clone(), enrolment.facts[name].0.clone()));
            HubToRoot::Facts(facts.collect())
        } else if enrolment.waiting.is_empty() {
            return;
        } else {
            let count = enrolment.waiting.len().min(if has_spare { MOST_REQUESTS } else { PACED_AT_ONCE });
            HubToRoot::Enrol(enrolment.waiting.drain(..count).map(|(_, id, request)| (id, request)).collect())
        };
        let cost = self.uplink.send(&message, &mut self.out);
        let paid_for = Duration::from_millis((1000 * cost / PACED_BYTES_PER_S) as i64);
        enrolment.next_at = (clock + ENROLMENT_GATHER, clock + paid_for.max(ENROLMENT_GATHER));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;
    use tiertrack_protocol::enrolment::Join;
    use tiertrack_protocol::time::Wall;
    use tiertrack_protocol::{Now, Route};

    fn hub() -> Hub {
        let roots = vec![Route { name: "r1".into(), address: String::new() }];
        let config = Config { roots, watched: Vec::new(), run: 1, has_archive: false };
        Hub::new(config, Now { mono: Mono::ZERO, wall: Wall::from_millis(0) })
    }

    #[test]
    fn one_certificate_cannot_renew_without_end_or_use_up_anothers_turns() {
        let mut hub = hub();
        assert_eq!((0..100).filter(|_| hub.admits_renewal(1)).count(), 10);
        assert!(hub.admits_renewal(2));
        hub.clock += JOIN_GAP;
        assert_eq!((0..100).filter(|_| hub.admits_renewal(1)).count(), 1);
    }

    #[test]
    fn strangers_joins_are_rationed_by_their_size() {
        let relayed = |name_bytes| {
            let mut hub = hub();
            let join =
                Join { depot: "d".repeat(name_bytes), key: [0; 32], invitation: [0; 32], signature: [[0; 32]; 2] };
            (0..100).filter(|&id| hub.relay(id, Request::Join(join.clone()), false)).count()
        };
        assert_eq!([5, 200, 1024].map(relayed), [20, 4, 0]);
    }
}
