//! What the root has said, in order, until the hub has had time for it.
//!
//! Heartbeats and probes never wait. And a hub that has been held up may be about to read that a place has been withdrawn. So it reads on
//! for a moment before it acts on any.

use std::collections::VecDeque;

use tiertrack_protocol::Conn;
use tiertrack_protocol::amendment::ConfigAmendment;
use tiertrack_protocol::message::{Place, RootToHub, Verdict};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{BURST_LULL, WIRED_LOSS};

use crate::Hub;

enum Item {
    Place(String, Option<Box<Place>>),
    Standbys(Vec<(String, ConfigAmendment)>),
    Other(RootToHub),
}

#[derive(Default)]
pub(crate) struct Inbox {
    /// The link that the items came on. They end with it.
    conn: Option<Conn>,
    items: VecDeque<Item>,
    /// When the hub asked to be woken.
    due_at: Option<Mono>,
    /// While it is catching up: since when it was held up, and until when it reads on.
    stall: Option<(Mono, Mono)>,
}

impl Inbox {
    /// Call at the start of each step.
    pub fn note_time(&mut self, clock: Mono) {
        let stalled_at = self.due_at.filter(|&at| clock.saturating_since(at) > WIRED_LOSS);
        self.stall = self.stall.or(stalled_at.map(|at| (at, clock + BURST_LULL))).filter(|it| clock < it.1);
    }

    pub fn note_wake(&mut self, at: Mono) {
        self.due_at = Some(at);
    }

    /// Since when the hub has been held up, if it is catching up now.
    pub fn stalled_at(&self) -> Option<Mono> {
        self.stall.map(|it| it.0)
    }

    pub(super) fn held_until(&self) -> Mono {
        self.stall.map_or(Mono::NEVER, |it| it.1)
    }

    fn follow(&mut self, active: Option<Conn>) {
        if std::mem::replace(&mut self.conn, active) != active {
            self.items.clear();
        }
    }

    /// Any other message may rest on the places before it.
    fn has_only_places(&self) -> bool {
        self.items.iter().rev().all(|item| !matches!(item, Item::Other(_)))
    }
}

impl Hub {
    /// Takes a message that has come on the active link.
    pub(crate) fn queue_from_root(&mut self, conn: Conn, message: RootToHub) {
        let inbox = &mut self.chores.inbox;
        inbox.follow(Some(conn));
        match message {
            RootToHub::Places(places) => {
                inbox.items.extend(places.into_iter().map(|(name, place)| Item::Place(name, place.map(Box::new))))
            }
            RootToHub::AmendStandbys(amendments) => inbox.items.push_back(Item::Standbys(amendments)),
            RootToHub::Withdrawn(names) => inbox.items.retain(|item| match item {
                Item::Place(name, Some(place))
                    if names.contains(name) && matches!(place.verdict, Some((_, Verdict::Admitted))) =>
                {
                    self.announcer.repeat(name);
                    self.announcer.requests.note(self.clock);
                    false
                }
                _ => true,
            }),
            RootToHub::Heartbeat(_) | RootToHub::Probe => self.hear_root(conn, message),
            RootToHub::Grants { .. } if inbox.has_only_places() => self.hear_root(conn, message),
            _ => {
                inbox.items.push_back(Item::Other(message));
                self.hear_what_takes_no_work();
            }
        }
    }

    /// Whether the next item names members' configs, and so has to follow every revision that came before it.
    pub(crate) fn is_inbox_behind_revisions(&self) -> bool {
        !self.chores.revisions.is_empty()
            && match self.chores.inbox.items.front() {
                Some(Item::Other(RootToHub::Sync(_) | RootToHub::Warrants(_))) => true,
                Some(Item::Place(_, Some(place))) => place.verdict.is_none() && self.members.contains_key(&place.depot),
                _ => false,
            }
    }

    fn next_item_if(&mut self, is_wanted: impl FnOnce(&Item) -> bool) -> Option<Item> {
        self.chores.inbox.follow(self.uplink.active());
        let is_free = !self.is_inbox_behind_revisions();
        self.chores.inbox.items.pop_front_if(|item| is_free && is_wanted(item))
    }

    pub(super) fn hear_what_takes_no_work(&mut self) {
        while let Some(Item::Other(message)) = self.next_item_if(|item| matches!(item, Item::Other(_))) {
            self.hear_root(self.chores.inbox.conn.expect("an item came on the active link"), message);
        }
    }

    /// Returns whether there was one to take. So does the next.
    pub(super) fn place_next(&mut self) -> bool {
        let is_held = self.chores.inbox.stall.is_some() && self.chores.inbox.has_only_places();
        let Some(Item::Place(name, place)) = self.next_item_if(|item| !is_held && matches!(item, Item::Place(..)))
        else {
            return false;
        };
        self.chores.charge(super::LEAST);
        self.place(&name, place.map(|place| *place));
        true
    }

    pub(super) fn amend_next_standbys(&mut self) -> bool {
        let Some(Item::Standbys(amendments)) = self.next_item_if(|item| matches!(item, Item::Standbys(_))) else {
            return false;
        };
        self.amend_standbys(amendments);
        true
    }
}
