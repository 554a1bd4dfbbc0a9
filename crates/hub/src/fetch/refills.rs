//! Refills this hub's store from other hubs, whose links cost nothing, before depots are asked.

use std::collections::{BTreeMap, VecDeque};

use tiertrack_protocol::Conn;
use tiertrack_query::Stretch;
use tiertrack_records::fetch::{Answer, Ask, End, Filter};
use tiertrack_store::Lack;

use super::search::{Client, Tier};
use crate::Hub;

/// Each has a few megabytes in flight. So a hub that has lost its disk refills at the pace of that disk, and not all at once.
const MOST_REFILLS: usize = 4;

#[derive(Default)]
pub(super) struct Refills {
    last_id: u64,
    running: BTreeMap<u64, Refill>,
    waiting: VecDeque<Refill>,
}

struct Refill {
    depot: String,
    /// The link and session that wait for it.
    session: (Conn, u32),
    /// The next is last.
    asks: Vec<(End, Filter)>,
}

impl Hub {
    /// Gets what it can of these from other hubs, which costs no depot anything. It then calls [`Hub::hear_refilled`].
    pub(crate) fn refill(&mut self, depot: String, session: (Conn, u32), lacks: &[Lack]) {
        let ask = |lack: &Lack| (End { mark: lack.end, time: lack.to }, Filter::between(lack.after, lack.to));
        self.fetching.refills.waiting.push_back(Refill { depot, session, asks: lacks.iter().map(ask).collect() });
    }

    pub(super) fn start_refill(&mut self) {
        let refills = &mut self.fetching.refills;
        if let Some(refill) = refills.waiting.pop_front_if(|_| refills.running.len() < MOST_REFILLS) {
            refills.last_id += 1;
            refills.running.insert(refills.last_id, refill);
            self.refill_on(self.fetching.refills.last_id, true);
        }
    }

    /// Asks for the next piece, unless the store has failed to keep the last.
    pub(crate) fn refill_on(&mut self, id: u64, is_kept: bool) {
        let Some(refill) = self.fetching.refills.running.get_mut(&id) else { return };
        let (depot, (conn, session)) = (refill.depot.clone(), refill.session);
        match refill.asks.pop().filter(|_| is_kept && self.links.contains_key(&conn)) {
            Some((end, filter)) => {
                self.search(depot, Ask::Records { end, filter }, Client::Refill(id), Tier::Peers..=Tier::Peers)
            }
            None => {
                self.fetching.refills.running.remove(&id);
                self.hear_refilled(conn, session);
                self.start_refill();
            }
        }
    }

    pub(super) fn hear_refill(&mut self, id: u64, ask: Ask, answer: Answer) {
        let (Some(refill), Ask::Records { filter, .. }) = (self.fetching.refills.running.get_mut(&id), ask) else {
            return;
        };
        let (next, stretches): (_, Vec<Stretch>) = match answer {
            Answer::Records(traced) => (Some(traced.back_to), traced.stretches),
            Answer::Lacking { earlier } => (earlier, Vec::new()),
            _ => (None, Vec::new()),
        };
        refill.asks.extend(next.filter(|end| end.is_after(filter.after)).map(|end| (end, filter)));
        let depot = refill.depot.clone();
        if stretches.is_empty() { self.refill_on(id, true) } else { self.keep_refilled(id, depot, stretches) }
    }
}
