//! Keeps what the hubs that this one watches push to it, and asks them for what it has missed, one depot at a time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tiertrack_protocol::Conn;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::validate::{check_extract, check_totals, is_name};
use tiertrack_query::{Extract, Mark, Stretch, Time};
use tiertrack_records::fetch::TotalsPart;
use tiertrack_store::{Query, Request, RequestId, Trace, Write};

use super::packing::Signers;
use super::watchers::Tip;
use super::{Purpose, Push, SEED};
use crate::Hub;

pub(super) const MOST_DEPOTS: usize = 2 * crate::depots::MOST_LINKS;
/// A watched hub may never push again to show that the store works, so it is tried this long after it has failed.
const RESUME_AFTER: Duration = Duration::from_secs(20);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Ack {
    Kept {
        id: RequestId,
        is_kept: bool,
    },
    /// Answered with pushes, and then [`Push::Supplied`].
    Want(Want),
    /// What it has that the other has passed on. See [`super::recall`].
    Holds(Vec<Want>),
}

/// The records with `after < logged_at <= to`, of the log that ends at `end`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Want {
    pub depot: String,
    pub end: Mark,
    pub after: Time,
    pub to: Time,
}

#[derive(Default)]
pub(super) struct Watched {
    tips: BTreeMap<String, Tip>,
    /// The depots of which something may be lacking.
    unchecked: BTreeSet<String>,
    /// The one that the store is looking at. Then what it lacks of that, of which the first has been asked for.
    checking: Option<String>,
    wants: VecDeque<Want>,
    /// When the store last failed, unless it has worked since. There is no use in asking just then.
    failed_at: Option<Mono>,
    signers: Signers,
}

impl Hub {
    pub(super) fn hear_push(&mut self, conn: Conn, hub: String, push: Push) {
        let forged = match &push {
            Push::Totals { id, depot, totals } => (!self.authorship(depot).has_saved(totals)).then_some(*id),
            Push::Records { id, depot, stretches } => (!self.authorship(depot).has_made(stretches)).then_some(*id),
            Push::Tip { .. } | Push::Supplied(_) | Push::Packed { .. } => None,
        };
        if let Some(id) = forged {
            return self.out.send(conn, Ack::Kept { id, is_kept: false }.frame());
        }
        let watched = self.copy.watched.entry(conn).or_default();
        match push {
            Push::Packed { id, depot, is_signer_known, packet } => {
                return match watched.signers.unpack(&depot, is_signer_known, &packet) {
                    Some(stretches) => self.hear_push(conn, hub, Push::Records { id, depot, stretches }),
                    None => self.out.send(conn, Ack::Kept { id, is_kept: false }.frame()),
                };
            }
            Push::Tip { depot, tip } => watched.note_tip(depot, tip, false),
            Push::Supplied(to) => {
                watched.wants.front_mut().into_iter().for_each(|want| want.after = want.after.max(to));
                watched.wants.pop_front_if(|want| want.after >= want.to);
                watched.wants.retain(|_| watched.failed_at.is_none());
                watched.wants.front().into_iter().for_each(|want| self.out.send(conn, Ack::Want(want.clone()).frame()));
            }
            Push::Totals { id, depot, totals } => {
                if !is_name(&depot) || check_totals(&TotalsPart { id: totals.id(), ..TotalsPart::default() }).is_err() {
                    return self.out.send(conn, Ack::Kept { id, is_kept: false }.frame());
                }
                let write =
                    Write { depot: depot.clone(), origin: Some(hub), stretches: Vec::new(), totals: Some(totals) };
                self.copy.request(self.clock, Purpose::KeepWatched(conn, id, depot), Request::Write(write));
            }
            Push::Records { id, depot, stretches } => {
                let Some(stretches) = checked(stretches).filter(|_| is_name(&depot)) else {
                    return self.out.send(conn, Ack::Kept { id, is_kept: false }.frame());
                };
                stretches.iter().for_each(|stretch| watched.follow(&depot, stretch));
                self.pass_on_if_own(&depot, stretches[0].batches[0].logged_at);
                self.copy.recalls.note_held(&hub);
                let write = Write { depot: depot.clone(), origin: Some(hub), stretches, totals: None };
                self.copy.request(self.clock, Purpose::KeepWatched(conn, id, depot), Request::Write(write));
            }
        }
        self.check_next(conn);
    }

    pub(super) fn hear_kept_for_watched(&mut self, conn: Conn, id: RequestId, depot: String, is_kept: bool) {
        let Some(watched) = self.copy.watched.get_mut(&conn) else { return };
        self.out.send(conn, Ack::Kept { id, is_kept }.frame());
        watched.failed_at = (!is_kept).then_some(self.clock);
        if !is_kept && watched.tips.contains_key(&depot) {
            watched.unchecked.insert(depot);
        }
        self.check_next(conn);
    }

    /// Call in each step. A hub that watches another steps several times a second.
    pub(super) fn resume_checks(&mut self) {
        let clock = self.clock;
        let due =
            |(&conn, it): (&Conn, &mut Watched)| it.failed_at.take_if(|at| clock - *at >= RESUME_AFTER).map(|_| conn);
        Vec::from_iter(self.copy.watched.iter_mut().filter_map(due)).into_iter().for_each(|conn| self.check_next(conn));
    }

    /// Call when the store has lost something.
    pub(super) fn check_all_again(&mut self, conn: Conn) {
        self.copy.watched.entry(conn).and_modify(|watched| watched.unchecked = watched.tips.keys().cloned().collect());
        self.check_next(conn);
    }

    fn check_next(&mut self, conn: Conn) {
        let is_free = |it: &&mut Watched| it.checking.is_none() && it.wants.is_empty() && it.failed_at.is_none();
        let Some(watched) = self.copy.watched.get_mut(&conn).filter(is_free) else { return };
        let Some(depot) = watched.unchecked.pop_first() else { return };
        let Tip { mark, time } = watched.tips[&depot];
        let query = Query { most: 0, ..Query::new(&depot, mark, time.saturating_sub(SEED).max(-1), time) };
        watched.checking = Some(depot);
        self.copy.request(self.clock, Purpose::Check(conn), Request::Read(query));
    }

    pub(super) fn hear_check(&mut self, conn: Conn, trace: Option<Trace>) {
        let Some(watched) = self.copy.watched.get_mut(&conn) else { return };
        let Some(depot) = watched.checking.take() else { return };
        match trace {
            // What was dropped for room would only be dropped again.
            Some(trace) if trace.is_over_share => {}
            Some(Trace { lacks, .. }) => {
                let want =
                    |it: tiertrack_store::Lack| Want { depot: depot.clone(), end: it.end, after: it.after, to: it.to };
                watched.wants = lacks.into_iter().rev().map(want).collect();
                watched.wants.front().into_iter().for_each(|want| self.out.send(conn, Ack::Want(want.clone()).frame()));
            }
            None => {
                watched.unchecked.insert(depot);
                watched.failed_at = Some(self.clock);
            }
        }
        self.check_next(conn);
    }
}

impl Watched {
    /// A stretch that neither carries on from the tip nor is older shows that something was missed.
    fn follow(&mut self, depot: &str, stretch: &Stretch) {
        let time = stretch.batches.last().map_or(stretch.after, |batch| batch.logged_at);
        let (known, tip) = (self.tips.get(depot), Tip { mark: stretch.end(), time });
        let is_next = known.is_some_and(|known| known.mark == stretch.parent);
        if is_next || known.is_none_or(|known| known.time < time) {
            self.note_tip(depot.to_owned(), tip, is_next);
        }
    }

    fn note_tip(&mut self, depot: String, tip: Tip, is_next: bool) {
        if is_name(&depot) && (self.tips.len() < MOST_DEPOTS || self.tips.contains_key(&depot)) {
            self.unchecked.extend((!is_next).then(|| depot.clone()));
            self.tips.insert(depot, tip);
        }
    }
}

/// Another hub's word gets the checks that a depot's does.
fn checked(stretches: Vec<Stretch>) -> Option<Vec<Stretch>> {
    let times = || stretches.iter().flat_map(|stretch| &stretch.batches).map(|batch| batch.logged_at);
    let extract = Extract { after: -1, to: times().max()?, stretches };
    check_extract(&extract).ok().map(|()| extract.stretches)
}
