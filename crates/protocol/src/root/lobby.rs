//! Where hubs wait at a root that does not lead. If it wins an election, its [`Gate`] hears each call from the beginning,
//! so hubs need neither a timeout nor a handshake to find it.
//!
//! A waiting link is idle, so it can outlive its hub unnoticed: the close is lost in a cut, or with the power. Its hello
//! then names a run that is over, and hearing it would part the present run from its cohort. So only a hub's last call is
//! kept, and it is turned away if the hub has begun another run since. That costs a living hub a redial at worst.

use std::collections::BTreeMap;

use tiertrack_query::Millis;

use super::{Command, Gate, State};
use crate::io::Outbox;
use crate::message::HubToRoot;
use crate::wire::Decoder;
use crate::{Conn, Effects, Event, Now, Peer};

/// A waiting hub only says hello, and probes.
const MOST_BYTES: usize = 4096;

/// What the state has on a hub at the moment when it calls.
pub struct Credentials {
    is_revoked: bool,
    run: Option<u64>,
}

struct Caller {
    peer: Peer,
    said: Vec<u8>,
    /// The hub's run when it called, as far as this root knew.
    known_run: Option<u64>,
}

impl Caller {
    fn is_superseded(&self, state: &State) -> bool {
        let Some(present) = state.run_of(&self.peer.name).filter(|&run| Some(run) != self.known_run) else {
            return false;
        };
        let said = Decoder::default().decode(&self.said).unwrap_or_default();
        matches!(said.first(), Some((HubToRoot::Hello { run }, _)) if *run != present)
    }
}

/// It holds at most one link for each name that has a certificate.
#[derive(Default)]
pub struct Lobby {
    callers: BTreeMap<Conn, Caller>,
    out: Outbox,
}

impl Lobby {
    /// It never asks for a tick. Only a new link needs `check`, so nothing else waits for the state.
    pub fn step(&mut self, event: Event, check: impl FnOnce(&Peer) -> Credentials) -> Effects {
        match event {
            Event::Accepted(conn, peer) => match check(&peer) {
                Credentials { is_revoked: true, .. } => self.out.close(conn),
                Credentials { run: known_run, .. } => {
                    for (older, _) in self.callers.extract_if(.., |_, caller| caller.peer.name == peer.name) {
                        self.out.close(older);
                    }
                    self.callers.insert(conn, Caller { known_run, peer, said: Vec::new() });
                }
            },
            Event::Received(conn, bytes) => match self.callers.get_mut(&conn) {
                Some(caller) if caller.said.len() + bytes.len() <= MOST_BYTES => caller.said.extend(bytes),
                _ => {
                    self.callers.remove(&conn);
                    self.out.close(conn);
                }
            },
            Event::Closed(conn) => drop(self.callers.remove(&conn)),
            Event::Tick | Event::Connected(_) | Event::Stalled(..) => {}
        }
        self.out.finish(Millis::MAX)
    }

    /// Hands every caller to a new gate. The result is as from [`Gate::step`].
    pub fn admit(&mut self, now: Now, state: &State, gate: &mut Gate) -> (Vec<Command>, Effects) {
        let (mut commands, mut effects) = gate.step(now, state, Event::Tick);
        for (conn, caller) in std::mem::take(&mut self.callers) {
            if caller.is_superseded(state) {
                self.out.close(conn);
                continue;
            }
            for event in [Event::Accepted(conn, caller.peer), Event::Received(conn, &caller.said)] {
                let (more, Effects { actions, .. }) = gate.step(now, state, event);
                commands.extend(more);
                effects.actions.extend(actions);
            }
        }
        effects.actions.extend(self.out.finish(Millis::MAX).actions);
        (commands, effects)
    }
}

impl State {
    pub fn credentials(&self, hub: &Peer) -> Credentials {
        Credentials { is_revoked: self.is_revoked(hub.serial), run: self.run_of(&hub.name) }
    }

    /// The run that speaks for a hub's cohort.
    fn run_of(&self, hub: &str) -> Option<u64> {
        let seat = self.seats.get(*self.index.hubs.get(hub)? as usize)?;
        seat.cohort.and(Some(seat.run))
    }
}
