//! Passes records on to the hubs that watch this one, so that they are on a second disk.
//!
//! It pushes whatever it is itself given, while the watcher keeps up. It remembers nothing of what a watcher has missed but the
//! depot's name. The watcher is told how far that depot has reported, finds from its own store what it lacks, and asks.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::{Conn, Cursor};
use tiertrack_query::{Mark, Stretch, Time};
use tiertrack_records::Packet;
use tiertrack_records::fetch::Totals;
use tiertrack_records::proof::join_proofs;
use tiertrack_store::{Query, Request, RequestId, Trace};

use super::packing::{Frames, Signers};
use super::{Ack, COPY_WAIT, LONGEST_WRITE, Purpose, Want};
use crate::Hub;

/// A watcher that has yet to answer for so many bytes is pushed only what `copied_to` waits for. That is half a minute at the largest hub.
const WINDOW: usize = 4 << 20;
/// And then nothing at all. It is what 3,000 depots with backlogs can have on the way at once.
const MOST_UNANSWERED: usize = 48 << 20;
/// Records in one answer to a watcher that is catching up: a few milliseconds of either hub's loop.
const SUPPLY: usize = 16_384;

/// The mark at which a depot's log stood at some time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tip {
    pub mark: Mark,
    pub time: Time,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Push {
    /// Answered with [`Ack::Kept`].
    Records { id: RequestId, depot: String, stretches: Vec<Stretch> },
    /// The same, though any that are missed are not sent again.
    Totals { id: RequestId, depot: String, totals: Totals },
    /// The watcher may have missed some of this depot's records.
    Tip { depot: String, tip: Tip },
    /// Ends the answer to a [`Want`]: all that this hub has of it has been pushed, up to this log time.
    Supplied(Time),
    /// [`Push::Records`], [packed](super::packing).
    Packed { id: RequestId, depot: String, is_signer_known: bool, packet: Packet },
}

#[derive(Default)]
pub(super) struct Watcher {
    /// When each push was made, and its bytes.
    unanswered: BTreeMap<RequestId, (Mono, usize)>,
    bytes: usize,
    /// The depots of which it may have missed something.
    missed: BTreeSet<String>,
    /// Those that it asked for while the store could not be read.
    unsupplied: BTreeSet<String>,
    /// What it has asked for, until there is room to answer, and whether an answer is being read.
    want: Option<Want>,
    is_supplied: bool,
    signers: Signers,
}

impl Hub {
    pub(super) fn note_tip(&mut self, conn: Conn, cursor: Cursor) {
        let Some((mark, depot)) = cursor.mark.map(|mark| (mark, self.links[&conn].name())) else { return };
        let tip = Tip { mark, time: cursor.time };
        match self.copy.tips.get_mut(depot) {
            Some(known) => *known = tip,
            None => {
                self.copy.tips.insert(depot.to_owned(), tip);
            }
        }
    }

    /// A depot that comes here may have records that this hub holds, from a hub that it watches, and its own watchers do not.
    pub(super) fn introduce(&mut self, conn: Conn, cursor: Cursor) {
        self.note_tip(conn, cursor);
        let depot = self.links[&conn].name().to_owned();
        self.have_watchers_check(&depot);
    }

    /// The same if such records come later. Call with the first log time of what a watched hub has pushed.
    pub(super) fn pass_on_if_own(&mut self, depot: &str, time: Time) {
        if self.copy.tips.get(depot).is_some_and(|tip| time <= tip.time) {
            self.have_watchers_check(depot);
        }
    }

    pub(super) fn have_watchers_check(&mut self, depot: &str) {
        self.copy.watchers.values_mut().for_each(|watcher| watcher.missed.extend([depot.to_owned()]));
        self.catch_all_up();
    }

    /// Call when the store has shown that it works.
    pub(super) fn offer_unsupplied(&mut self) {
        if self.copy.watchers.values().any(|watcher| !watcher.unsupplied.is_empty()) {
            self.copy.watchers.values_mut().for_each(|watcher| watcher.missed.append(&mut watcher.unsupplied));
            self.catch_all_up();
        }
    }

    /// What an earlier run was sent. Those depots may never be heard from again.
    pub(super) fn hear_tips(&mut self, tips: Vec<(String, Mark, Time)>) {
        for (depot, mark, time) in tips {
            self.copy.watchers.values_mut().for_each(|watcher| watcher.missed.extend([depot.clone()]));
            self.copy.tips.entry(depot).or_insert(Tip { mark, time });
        }
        self.catch_all_up();
    }

    fn catch_all_up(&mut self) {
        Vec::from_iter(self.copy.watchers.keys().copied()).into_iter().for_each(|conn| self.catch_up(conn));
    }

    pub(super) fn greet_watcher(&mut self, conn: Conn) {
        self.copy
            .watchers
            .insert(conn, Watcher { missed: self.copy.tips.keys().cloned().collect(), ..Watcher::default() });
        self.catch_up(conn);
    }

    pub(super) fn forget_watcher(&mut self, conn: Conn) {
        let unanswered = self.copy.watchers.remove(&conn).map(|watcher| watcher.unanswered).unwrap_or_default();
        unanswered.into_keys().for_each(|id| self.hear_kept(id, Some(conn), false));
    }

    /// Returns the watchers that will answer, each with whether it has been prompt.
    pub(super) fn push_to_watchers(
        &mut self,
        id: RequestId,
        depot: &str,
        stretches: &[Stretch],
    ) -> Vec<(Option<Conn>, bool)> {
        let (mut frames, mut awaited) = (Frames::new(id, depot, stretches), Vec::new());
        for (&conn, watcher) in &mut self.copy.watchers {
            if watcher.bytes >= if self.clock < watcher.hung_at() { MOST_UNANSWERED } else { WINDOW } {
                watcher.missed.insert(depot.to_owned());
                continue;
            }
            let is_prompt = watcher.unanswered.values().next().is_none_or(|oldest| self.clock - oldest.0 < COPY_WAIT);
            let frame = frames.for_link(&mut watcher.signers);
            watcher.note_push(id, self.clock, frame.len());
            self.out.send(conn, frame);
            awaited.push((Some(conn), is_prompt));
        }
        awaited
    }

    pub(super) fn push_totals(&mut self, depot: &str, totals: &Totals) {
        let id = self.copy.next_id();
        let frame = Push::Totals { id, depot: depot.to_owned(), totals: totals.clone() }.frame();
        for (&conn, watcher) in self.copy.watchers.iter_mut().filter(|(_, watcher)| watcher.bytes < WINDOW) {
            watcher.note_push(id, self.clock, frame.len());
            self.out.send(conn, frame.clone());
        }
    }

    pub(super) fn hear_ack(&mut self, conn: Conn, ack: Ack) {
        let Some(watcher) = self.copy.watchers.get_mut(&conn) else { return };
        match ack {
            // The store also has the depots of the hubs that this one watches, which its own watchers may not read.
            Ack::Want(want) if !self.copy.tips.contains_key(&want.depot) => {
                self.out.send(conn, Push::Supplied(Time::MAX).frame())
            }
            Ack::Holds(holdings) => self.hear_holdings(holdings),
            Ack::Want(want) => watcher.want = Some(want),
            Ack::Kept { id, is_kept } => {
                let Some((_, bytes)) = watcher.unanswered.remove(&id) else { return };
                watcher.bytes -= bytes;
                if !is_kept {
                    // It may lack a certificate that it was thought to have.
                    watcher.signers = Signers::default();
                }
                self.hear_kept(id, Some(conn), is_kept);
            }
        }
        self.catch_up(conn);
    }

    fn catch_up(&mut self, conn: Conn) {
        let Some(watcher) = self.copy.watchers.get_mut(&conn).filter(|watcher| watcher.bytes < WINDOW / 4) else {
            return;
        };
        for depot in std::mem::take(&mut watcher.missed) {
            let Some(&tip) = self.copy.tips.get(&depot) else { continue };
            self.out.send(conn, Push::Tip { depot, tip }.frame());
        }
        if let Some(Want { depot, end, after, to }) = watcher.want.take_if(|_| !watcher.is_supplied) {
            watcher.is_supplied = true;
            let query = Query { most: SUPPLY as u64, ..Query::new(&depot, end, after, to) };
            self.copy.request(self.clock, Purpose::Supply(conn, depot), Request::Read(query));
        }
    }

    /// A store that cannot be read has nothing to give for now.
    pub(super) fn supply(&mut self, conn: Conn, depot: &str, trace: Option<Trace>) {
        if let Some(watcher) = self.copy.watchers.get_mut(&conn).filter(|_| trace.is_none()) {
            watcher.unsupplied.extend(self.copy.tips.contains_key(depot).then(|| depot.to_owned()));
        }
        let (to, stretches) = trace.map_or((Time::MAX, Vec::new()), |trace| (trace.to, trace.stretches));
        for piece in stretches.into_iter().flat_map(|stretch| tiertrack_store::split(stretch, 2 * SUPPLY)) {
            let id = self.copy.next_id();
            let Some(watcher) = self.copy.watchers.get_mut(&conn) else { return };
            let stretches = vec![Stretch { batches: join_proofs(piece.batches), ..piece }];
            let frame = Push::Records { id, depot: depot.to_owned(), stretches }.frame();
            watcher.note_push(id, self.clock, frame.len());
            self.out.send(conn, frame);
        }
        if let Some(watcher) = self.copy.watchers.get_mut(&conn) {
            watcher.is_supplied = false;
            self.out.send(conn, Push::Supplied(to).frame());
        }
    }
}

impl Watcher {
    pub fn hung_at(&self) -> Mono {
        self.unanswered.values().next().map_or(Mono::NEVER, |oldest| oldest.0 + LONGEST_WRITE)
    }

    fn note_push(&mut self, id: RequestId, clock: Mono, bytes: usize) {
        self.unanswered.insert(id, (clock, bytes));
        self.bytes += bytes;
    }
}
