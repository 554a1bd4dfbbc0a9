//! Follows a log back over many asks, for this hub's own use. It does not wait for holders that are out of reach.

use std::collections::{BTreeMap, VecDeque};

use tiertrack_protocol::Conn;
use tiertrack_protocol::fetch::{Walk, Want};
use tiertrack_protocol::message::WantValues;
use tiertrack_query::{Batch, Mark, Record, SensorNo, Time};
use tiertrack_records::fetch::{Answer, Filter};
use tiertrack_store::Lack;

use super::search::{Client, Tier};
use super::values::Rebuild;
use crate::Hub;

/// Each has a few megabytes in flight. So a hub that has lost its disk refills at the pace of that disk, and not all at once.
const MOST_RUNNING: usize = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WalkId(u64);

#[derive(Default)]
pub(super) struct Walks {
    last_id: WalkId,
    running: BTreeMap<WalkId, Errand>,
    waiting: VecDeque<(WalkId, Errand)>,
    looked_up: BTreeMap<WalkId, LookedUp>,
}

struct Errand {
    depot: String,
    walk: Walk,
    purpose: Purpose,
}

pub(super) enum Purpose {
    /// For the store, from other hubs. This link's session, or else a recall, waits for it and for these further walks.
    Refill(Option<(Conn, u32)>, Vec<Want>),
    /// For a recall, the totals that the log rests on.
    Totals,
    /// For these sensors, of which it has found so much, newest first.
    Lookup(Vec<SensorNo>, Vec<Batch>),
    Values(Box<WantValues>),
    /// For the archive, the log's mark at this time.
    Mark(Time),
    /// For the archive, the legend of the log that ends here.
    Legend(Mark),
}

#[derive(Debug, Default, PartialEq)]
pub struct LookedUp {
    /// In log order. They have only the records that are of one of the sensors.
    pub batches: Vec<Batch>,
    /// No part of the log was out of reach.
    pub is_whole: bool,
}

impl Hub {
    /// Gets what it can of these from other hubs, which costs no depot anything. It then calls [`Hub::hear_refilled`], or with
    /// no `session` [`Hub::hear_recalled`].
    pub(crate) fn refill(&mut self, depot: String, session: Option<(Conn, u32)>, lacks: &[Lack]) {
        let want = |&Lack { after, to, end }: &Lack| Want::Records { end, after, to, own_times: None };
        let mut wants = Vec::from_iter(lacks.iter().map(want));
        let first = wants.pop().expect("something is lacking");
        self.walk(depot, first, Purpose::Refill(session, wants));
    }

    /// It then calls [`Hub::end_recall`].
    pub(crate) fn find_totals(&mut self, depot: String, end: Mark, time: Time) {
        self.walk(depot, Want::Rebuild { end, time }, Purpose::Totals);
    }

    /// Finds some sensors' records in the log that ends at a mark, wherever that is held. The outcome must be taken.
    pub fn look_up(&mut self, depot: &str, end: Mark, filter: Filter, sensors: Vec<SensorNo>) -> WalkId {
        let Filter { after, to, own_times } = filter;
        self.walk(depot.to_owned(), Want::Records { end, after, to, own_times }, Purpose::Lookup(sensors, Vec::new()))
    }

    /// It then calls [`Hub::hear_mark`].
    pub(crate) fn find_mark(&mut self, depot: String, end: Mark, time: Time) {
        self.walk(depot, Want::Records { end, after: time - 1, to: time, own_times: None }, Purpose::Mark(time));
    }

    /// It then calls [`Hub::hear_copied_legend`].
    pub(crate) fn find_legend(&mut self, depot: String, end: Mark, time: Time) {
        self.fetching.walks.waiting.retain(|(_, it)| !matches!(it.purpose, Purpose::Legend(_)) || it.depot != depot);
        self.walk(depot, Want::Rebuild { end, time }, Purpose::Legend(end));
    }

    pub fn take_looked_up(&mut self, id: WalkId) -> Option<LookedUp> {
        self.fetching.walks.looked_up.remove(&id)
    }

    pub(super) fn walk(&mut self, depot: String, want: Want, purpose: Purpose) -> WalkId {
        let walks = &mut self.fetching.walks;
        walks.last_id.0 += 1;
        let place = if matches!(purpose, Purpose::Refill(..) | Purpose::Legend(_) | Purpose::Totals) {
            walks.waiting.len()
        } else {
            0
        };
        walks.waiting.insert(place, (walks.last_id, Errand { depot, walk: Walk::new(want), purpose }));
        walks.last_id
    }

    /// Returns whether it did.
    pub(super) fn start_walk(&mut self) -> bool {
        let walks = &mut self.fetching.walks;
        let Some((id, errand)) = walks.waiting.pop_front_if(|_| walks.running.len() < MOST_RUNNING) else {
            return false;
        };
        walks.running.insert(id, errand);
        self.walk_on(id, true);
        true
    }

    /// Asks for the next piece, unless the store has failed to keep the last.
    pub(crate) fn walk_on(&mut self, id: WalkId, is_kept: bool) {
        let Some(Errand { depot, walk, purpose }) = self.fetching.walks.running.get_mut(&id) else { return };
        let (mut tiers, mut is_wanted) = (Tier::Store..=Tier::Archive, true);
        if let Purpose::Refill(session, wants) = purpose {
            while let Some(want) = wants.pop_if(|_| walk.ask().is_none()) {
                *walk = Walk::new(want);
            }
            (tiers, is_wanted) =
                (Tier::Peers..=Tier::Peers, is_kept && session.is_none_or(|it| self.links.contains_key(&it.0)));
        } else if let Purpose::Totals = purpose {
            tiers = Tier::Peers..=Tier::Peers;
        }
        if let Some((ask, depot)) = walk.ask().filter(|_| is_wanted).map(|ask| (ask, depot.clone())) {
            return self.search(depot, ask, Client::Walk(id), tiers);
        }
        let errand = self.fetching.walks.running.remove(&id).expect("it was there a moment ago");
        self.end_walk(id, errand, is_kept);
    }

    pub(super) fn hear_step(&mut self, id: WalkId, answer: Answer) {
        let Some(Errand { depot, walk, purpose }) = self.fetching.walks.running.get_mut(&id) else { return };
        let asked = walk.ask();
        if !walk.take(answer, None) && walk.ask() == asked {
            walk.do_without();
        }
        match purpose {
            Purpose::Refill(..) => {
                let (depot, stretches) = (depot.clone(), walk.take_stretches());
                if !stretches.is_empty() {
                    return self.keep_refilled(id, depot, stretches);
                }
            }
            Purpose::Lookup(sensors, found) => {
                let batches = walk.take_stretches().into_iter().flat_map(|stretch| stretch.batches);
                found.extend(batches.rev().map(|batch| only(sensors, batch)).filter(|batch| !batch.is_empty()));
            }
            Purpose::Values(_) | Purpose::Mark(_) | Purpose::Legend(_) | Purpose::Totals => {}
        }
        self.walk_on(id, true);
    }

    fn end_walk(&mut self, id: WalkId, Errand { depot, walk, purpose }: Errand, is_kept: bool) {
        let (reached, mut fetched) = (walk.reached(), walk.into_fetched());
        tiertrack_records::proof::strip(&mut fetched.stretches);
        match purpose {
            Purpose::Refill(Some((conn, session)), _) => self.hear_refilled(conn, session),
            Purpose::Refill(None, _) => self.hear_recalled(is_kept),
            Purpose::Totals => self.end_recall(fetched.totals),
            Purpose::Lookup(_, mut batches) => {
                batches.reverse();
                self.fetching.walks.looked_up.insert(id, LookedUp { batches, is_whole: fetched.holes.is_empty() });
            }
            Purpose::Mark(time) => {
                let mark = fetched.stretches.last().map_or(reached.mark, |last| last.end());
                self.hear_mark(&depot, time, fetched.holes.is_empty().then_some(mark));
            }
            Purpose::Legend(end) => self.hear_copied_legend(&depot, end, &fetched),
            Purpose::Values(want) => self.fetching.values.note_fetched(Rebuild { want, fetched }),
        }
    }
}

fn only(sensors: &[SensorNo], mut batch: Batch) -> Batch {
    batch.readings.retain(|reading| sensors.contains(&reading.sensor));
    batch.readings.shrink_to_fit();
    batch.others.retain(|record| match record {
        Record::Late { reading, .. } | Record::Pending { reading, .. } => sensors.contains(&reading.sensor),
        Record::Stamp(stamp) => sensors.iter().any(|no| (stamp.sensors.0..=stamp.sensors.1).contains(no)),
        Record::Resolved(resolved) => sensors.contains(&resolved.sensor),
        _ => false,
    });
    batch
}
