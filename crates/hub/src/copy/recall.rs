//! Takes back from the watchers what this hub has passed on to them and no longer has, as after a lost disk.
//!
//! A depot that is linked here has its session see to that. One that is off has none, and a new disk does not even know its name. So
//! each watcher says what it holds when it links. Those depots are looked at one at a time: the store, the records, and then the totals.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tiertrack_protocol::Conn;
use tiertrack_protocol::validate::is_name;
use tiertrack_records::fetch::Totals;
use tiertrack_store::{Holding, Query, Request, Trace, Write};

use super::watched::MOST_DEPOTS;
use super::{Ack, Purpose, SEED, Tip, Want};
use crate::Hub;

/// So many fit a small frame, whatever their names.
const TOLD_AT_ONCE: usize = 16;

#[derive(Default)]
pub(super) struct Recalls {
    waiting: VecDeque<Want>,
    under_way: Option<Want>,
    /// The store has failed, so no more is tried until it has taken a write.
    is_stopped: bool,
    /// As a watcher: its last link to each hub that it watches, and those of which the store has records.
    links: BTreeMap<String, Conn>,
    held: BTreeSet<String>,
}

impl Recalls {
    pub fn note_held(&mut self, hub: &str) {
        if !self.held.contains(hub) {
            self.held.insert(hub.to_owned());
        }
    }
}

impl Hub {
    pub(super) fn greet_watched(&mut self, conn: Conn, hub: &str) {
        self.copy.recalls.links.insert(hub.to_owned(), conn);
        if self.copy.recalls.held.contains(hub) {
            self.read_holdings(hub);
        }
    }

    pub(super) fn read_holdings(&mut self, hub: &str) {
        self.copy.request(self.clock, Purpose::Holdings(hub.to_owned()), Request::Holdings(hub.to_owned()));
    }

    /// At a watcher, with what its store has from this hub.
    pub(super) fn tell_holdings(&mut self, hub: String, holdings: Vec<Holding>) {
        if !holdings.is_empty() {
            self.copy.recalls.note_held(&hub);
        }
        let Some(&conn) = self.copy.recalls.links.get(&hub).filter(|&&conn| self.watch.has(conn)) else { return };
        let held = |Holding { depot, end, after, to }| Want { depot, end, after, to };
        for some in Vec::from_iter(holdings.into_iter().map(held)).chunks(TOLD_AT_ONCE) {
            self.out.send(conn, Ack::Holds(some.to_vec()).frame());
        }
    }

    pub(super) fn hear_holdings(&mut self, holdings: Vec<Want>) {
        let waiting = &mut self.copy.recalls.waiting;
        let is_sound = |it: &Want| is_name(&it.depot) && (-1..it.to).contains(&it.after);
        waiting.extend(holdings.into_iter().filter(is_sound));
        waiting.truncate(2 * MOST_DEPOTS);
        self.recall_next();
    }

    /// Call when the store has taken a write.
    pub(super) fn resume_recalls(&mut self) {
        if std::mem::take(&mut self.copy.recalls.is_stopped) {
            self.recall_next();
        }
    }

    fn recall_next(&mut self) {
        let recalls = &mut self.copy.recalls;
        let Some(held) = recalls.waiting.pop_front_if(|_| recalls.under_way.is_none() && !recalls.is_stopped) else {
            return;
        };
        let query = Query { most: 0, ..Query::new(&held.depot, held.end, held.after.max(held.to - SEED), held.to) };
        recalls.under_way = Some(held);
        self.copy.request(self.clock, Purpose::Recall, Request::Read(query));
    }

    pub(super) fn hear_recall_survey(&mut self, trace: Option<Trace>) {
        let Some(held) = self.copy.recalls.under_way.clone() else { return };
        match trace {
            // What was dropped for room would only be dropped again.
            Some(trace) if trace.lacks.is_empty() || trace.is_over_share => self.end_recall(None),
            Some(trace) => self.refill(held.depot, None, &trace.lacks),
            None => self.hear_recalled(false),
        }
    }

    /// The watchers have given what they have of its records, unless the store has failed to keep that.
    pub(crate) fn hear_recalled(&mut self, is_kept: bool) {
        let Some(held) = self.copy.recalls.under_way.clone() else { return };
        if !is_kept {
            let recalls = &mut self.copy.recalls;
            (recalls.under_way, recalls.is_stopped) = (None, true);
            return recalls.waiting.push_front(held);
        }
        let tip = Tip { mark: held.end, time: held.to };
        let known = self.copy.tips.entry(held.depot.clone()).or_insert(tip);
        *known = if known.time < tip.time { tip } else { *known };
        self.have_watchers_check(&held.depot);
        self.mend_archive(&held.depot);
        self.find_totals(held.depot, held.end, held.to);
    }

    /// Call with any totals that a rebuild at the end of those records would start from.
    pub(crate) fn end_recall(&mut self, totals: Option<Totals>) {
        if let Some((Want { depot, .. }, totals)) = self.copy.recalls.under_way.take().zip(totals) {
            self.push_totals(&depot, &totals);
            let write = Write { depot: depot.clone(), origin: None, stretches: Vec::new(), totals: Some(totals) };
            self.copy.request(self.clock, Purpose::KeepTotals(depot), Request::Write(write));
        }
        self.recall_next();
    }
}
