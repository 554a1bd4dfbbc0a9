//! The wait for hubs that may hold log which has counted, and have not said whether they do.
//!
//! To go on without that log makes a break, a loss or new labels, which nothing undoes. So no length of silence ends this wait. The depot
//! dials those hubs, and names them to the root, until each has answered or the root has **excused** it.

use std::collections::BTreeSet;

use tiertrack_protocol::fetch::{Awaited, Excuse};
use tiertrack_protocol::io::Outbox;
use tiertrack_protocol::message::DepotToHub;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{AWAITING_EVERY, FETCH_ELSEWHERE, REDIAL_EVERY};
use tiertrack_protocol::warrant::Nonce;

use crate::parents::Parents;

#[derive(Default)]
pub(super) struct Holders {
    awaited: BTreeSet<String>,
    excused: BTreeSet<String>,
    dial_at: Mono,
    /// `None` until any has been awaited.
    tell_at: Option<Mono>,
    /// What an excuse must have. `None` until the root has been told.
    nonce: Option<Nonce>,
}

impl Holders {
    /// Those of the first so many hubs that are in doubt, and have not been excused.
    pub fn among(&self, parents: &Parents, reach: usize, is_in_doubt: impl Fn(&str) -> bool) -> BTreeSet<String> {
        let hubs = parents.hub_names().take(reach);
        hubs.filter(|&hub| is_in_doubt(hub) && !self.excused.contains(hub)).map(str::to_owned).collect()
    }

    pub fn excuse(&mut self, Excuse { hubs, nonce, .. }: Excuse) {
        self.excused.extend(hubs.into_iter().filter(|hub| self.nonce == Some(nonce) && self.awaited.contains(hub)));
    }

    /// Returns whether it has told the root.
    pub fn tend(
        &mut self,
        mono: Mono,
        awaited: Awaited,
        draw_nonce: impl FnOnce() -> Nonce,
        parents: &mut Parents,
        out: &mut Outbox,
    ) -> bool {
        self.awaited = awaited.hubs;
        if self.awaited.is_empty() {
            self.tell_at.take_if(|at| mono >= *at);
            return false;
        }
        if mono >= self.dial_at {
            self.dial_at = mono + REDIAL_EVERY;
            let places = parents.hub_names().enumerate().filter(|it| self.awaited.contains(it.1)).map(|it| it.0);
            Vec::from_iter(places).into_iter().for_each(|hub| parents.look_at(mono, hub, out));
        }
        // Most answer as soon as they are dialled.
        let is_due = mono >= *self.tell_at.get_or_insert(mono + FETCH_ELSEWHERE);
        let Some(conn) = parents.active().filter(|_| is_due) else { return false };
        tracing::warn!(hubs = ?self.awaited, "waiting for hubs that may hold this depot's log");
        self.tell_at = Some(mono + AWAITING_EVERY);
        let hubs = self.awaited.iter().take(Awaited::MOST_HUBS).cloned().collect();
        let nonce = *self.nonce.get_or_insert_with(draw_nonce);
        parents.send(mono, conn, DepotToHub::Awaiting(Awaited { hubs, nonce, ..awaited }), out);
        true
    }
}
