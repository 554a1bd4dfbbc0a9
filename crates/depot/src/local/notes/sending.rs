//! A note's way to the roots.
//!
//! A message costs a signature and two certificates, so notes go in bundles. Few are on their way at once, and notes that are written meanwhile
//! gather into the next. Each excursion's first goes before any second, since one is enough to stop a page.

use std::iter::repeat_n;
use std::sync::Arc;

use tiertrack_protocol::Conn;
use tiertrack_protocol::message::DepotToHub;
use tiertrack_protocol::notes::{DepotNote, Sight, can_go_together};
use tiertrack_protocol::relay::{Body, Outcome, Relayed};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::RELAY_TIMEOUT;
use tiertrack_query::{Log, Time};

use super::{Kept, Notes};
use crate::Depot;
use crate::local::record::Record;

/// So that a long note, which may wait at the hub, does not hold up the rest.
const MOST_ON_THE_WAY: usize = 2;
/// The wait after the roots have said that they do not list a note's excursion yet. It doubles each time, up to about an hour.
const FIRST_RETRY: Duration = Duration::from_secs(2);
const MOST_DOUBLINGS: u32 = 11;
/// One that its hub could not pass on has cost the roots nothing.
const MOST_UNHEARD_DOUBLINGS: u32 = 3;

pub(super) struct Attempt {
    /// The id of its bundle and its place in that, until that is answered.
    awaited: Option<(u64, usize)>,
    again_at: Mono,
    failures: u32,
    /// The end of the log at the first attempt. A rebase logs an excursion's readings again, and perhaps later than it was listed.
    logged_to: Time,
}

pub(super) struct Reply {
    /// The restore id of the roots that gave it.
    roots: u64,
    /// There are none if the hub could not pass the bundle on.
    runs: Vec<(Outcome, u16)>,
}

impl Kept {
    fn as_sent(&self, filed_under: &str, logged_to: Time, record: &Record) -> DepotNote {
        let note = &self.note;
        let sight = note.sight.allowing_for(self.lead, note.acknowledgement.at);
        let listed = record.all().find(|it| it.id == filed_under);
        let is_outdated =
            listed.is_some_and(|it| it.extent.withdrawn.is_some() || it.was_renewed_since(note.listed_to, note.sight));
        let sight = Sight { was_explained: sight.was_explained || is_outdated, ..sight };
        DepotNote { listed_to: note.listed_to.max(logged_to), sight, ..note.clone() }
    }
}

impl Notes {
    pub(super) fn take_replies<L: Log>(&mut self, depot: &mut Depot<L>, mono: Mono) {
        let replies = std::mem::take(&mut depot.note_mail.replies);
        let mut taken = Vec::new();
        self.attempts.retain(|&id, attempt| {
            let Some((bundle, place)) = attempt.awaited else { return true };
            let Some(Some(Reply { roots, runs })) = replies.get(&bundle) else { return true };
            let outcome = runs.iter().flat_map(|&(outcome, count)| repeat_n(outcome, count.into())).nth(place);
            attempt.failures =
                attempt.failures.min(if outcome.is_some() { MOST_DOUBLINGS } else { MOST_UNHEARD_DOUBLINGS });
            (attempt.awaited, attempt.again_at) = (None, mono + (1 << attempt.failures) * FIRST_RETRY);
            let is_taken = outcome.is_some_and(|it| it != Outcome::Unknown);
            taken.extend(is_taken.then_some((id, *roots)));
            !is_taken
        });
        if taken.is_empty() {
            return;
        }
        for kept in Arc::make_mut(&mut self.book.all).values_mut().flatten() {
            kept.taken_by = taken.iter().find(|it| it.0 == kept.id).map(|it| it.1).or(kept.taken_by);
        }
        self.is_unsaved = true;
    }

    pub(super) fn send<L: Log>(&mut self, depot: &mut Depot<L>, mono: Mono, record: &Record) {
        let is_current = depot.session.as_ref().is_none_or(|session| session.is_current());
        let Some(conn) = depot.link_for_notes().filter(|_| is_current) else { return self.attempts.clear() };
        let awaited = self.attempts.values().filter(|it| mono < it.again_at).filter_map(|it| it.awaited);
        depot.note_mail.replies.extend(awaited.map(|(bundle, _)| (bundle, None)));
        let (all, roots) = (self.all(), depot.roots_for_notes());
        while depot.note_mail.replies.len() < MOST_ON_THE_WAY {
            // One excursion's go in order, so that the roots list them as they were made.
            let is_due = |kept: &&Kept| self.attempts.get(&kept.id).is_none_or(|it| it.again_at <= mono);
            let due = all.iter().rev().flat_map(|(under, own)| {
                let unsent = own.iter().enumerate().filter(|it| it.1.is_unsent(roots));
                unsent.take_while(|it| is_due(&it.1)).map(move |(place, kept)| (place, under, kept))
            });
            let mut due = Vec::from_iter(due);
            if due.is_empty() {
                return;
            }
            due.sort_by_key(|it| it.0);
            let (id, mut bundle) = (depot.next_relay_id(), Vec::new());
            for (_, under, kept) in due {
                bundle.push(kept.note.clone());
                if !can_go_together(&bundle) {
                    bundle.pop();
                    break;
                }
                let (earlier, place) = (self.attempts.get(&kept.id), bundle.len() - 1);
                let failures = earlier.map_or(0, |it| (it.failures + 1).min(MOST_DOUBLINGS));
                let logged_to = earlier.map(|it| it.logged_to).or(depot.log.last_time()).unwrap_or(0);
                bundle[place] = kept.as_sent(under, logged_to, record);
                let attempt =
                    Attempt { awaited: Some((id, place)), again_at: mono + RELAY_TIMEOUT, failures, logged_to };
                self.attempts.insert(kept.id, attempt);
            }
            depot.note_mail.replies.insert(id, None);
            let message = Relayed { peer: 0, id, body: Body::Notes(bundle) }.signed_by(&*depot.notary);
            depot.parents.send(mono, conn, DepotToHub::Relayed(message), &mut depot.out);
        }
    }
}

impl<L: Log> Depot<L> {
    /// A retired depot has no session once its readings have counted, and needs none for its notes.
    fn link_for_notes(&self) -> Option<Conn> {
        self.session.as_ref().map(|it| it.conn).or(self.farewell.map(|it| it.conn).filter(|&it| self.parents.has(it)))
    }

    /// The restore id of the roots that must have them.
    pub(in crate::local) fn roots_for_notes(&self) -> u64 {
        let is_retired = self.session.is_none() && self.config().is_some_and(|it| it.is_retired());
        self.farewell.filter(|_| is_retired).map_or(self.restore_id(), |it| it.restore_id)
    }

    /// Keeps a message for [`Notes::take_replies`], and says so, if it is the reply to a bundle.
    pub(crate) fn hear_of_note(&mut self, conn: Conn, message: &Relayed) -> bool {
        let (Body::Reply(runs), true) = (&message.body, self.link_for_notes() == Some(conn)) else { return false };
        let reply = || Some(Reply { roots: self.roots_for_notes(), runs: runs.clone() });
        let Some(reply) = self.note_mail.replies.contains_key(&message.id).then(reply) else { return false };
        self.note_mail.replies.insert(message.id, reply).is_some()
    }
}
