//! A depot takes its hub's word for nothing that a root could have signed. Every message is **screened** here before it is heard.
//!
//! Nearly all pass at once: a welcome's [warrant](tiertrack_protocol::warrant) is no older than the last, and the hub's time is near the depot's own.
//! Anything else is a **doubt**. It need not be a lie, since clocks step and roots are put back. So the depot guesses nothing, and asks the
//! roots for a fresh warrant. A welcome waits for that, and a heartbeat is heard without its time.

mod lead;
mod orders;
mod time;
mod welcomes;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use tiertrack_protocol::message::{DepotToHub, HubToDepot, ProcessId};
use tiertrack_protocol::signing::{Author, Notary, Purpose, Signature, hash_of};
use tiertrack_protocol::time::{ClockOffset, Mono};
use tiertrack_protocol::timing::{GIVE_UP, ROOT_TIME_DELAY};
use tiertrack_protocol::warrant::{Edition, Nonce, Warrant, Word};
use tiertrack_protocol::{Conn, Now};
use tiertrack_query::{Log, Time};

use self::time::KnownTime;
use super::Depot;

/// A depot has no dice but its boot, which hubs know. Its own signature is what they cannot foresee.
const NONCE: Purpose = Purpose("nonce 1");
/// An honest hub welcomes a depot about once a beat, at most.
const MOST_WAITING: usize = 32;

pub(super) struct Trust {
    process: ProcessId,
    /// Of the config that the depot has.
    pub edition: Edition,
    time: KnownTime,
    /// How far its log may have got without a hub's help, less the monotonic time.
    reach: ClockOffset,
    doubts: BTreeMap<Conn, Doubt>,
    nonces_drawn: u64,
    /// The ids of the orders that this process has taken.
    obeyed: BTreeSet<u64>,
}

/// A fresh warrant has been asked for on this link.
struct Doubt {
    nonce: Nonce,
    asked_at: Mono,
    /// The depot's, at the time. If it has had another since, the answer may be older than that.
    edition: Edition,
    /// The messages that wait for it, in order, each with when it came.
    waiting: Vec<(Mono, HubToDepot)>,
}

impl Trust {
    pub fn new(now: Now, log_time: Time, process: ProcessId, edition: Edition) -> Trust {
        let (doubts, obeyed) = Default::default();
        Trust {
            process,
            edition,
            time: KnownTime::at_start(now),
            reach: ClockOffset::new(log_time, now.mono),
            doubts,
            nonces_drawn: 0,
            obeyed,
        }
    }

    pub fn draw_nonce(&mut self, key: &dyn Notary, boot: u64) -> Nonce {
        self.nonces_drawn += 1;
        let secret = key.sign(NONCE, &hash_of(&(boot, self.nonces_drawn)));
        Nonce::from_le_bytes(*hash_of(&secret.bytes).first_chunk().expect("it has 32 bytes"))
    }
}

/// Whether it begins or ends a session, and so must not pass another that does.
fn is_in_order(message: &HubToDepot) -> bool {
    use HubToDepot::{Copy, Drain, Released, Retired, Welcome};
    matches!(message, Welcome(_) | Released | Retired(..) | Drain { .. } | Copy)
}

impl<L: Log> Depot<L> {
    pub(super) fn screen(&mut self, now: Now, conn: Conn, mut message: HubToDepot) -> io::Result<()> {
        self.trust.doubts.retain(|&conn, _| self.parents.has(conn));
        let waiting = self.trust.doubts.get(&conn).map_or(&[][..], |doubt| &doubt.waiting);
        let must_queue = !waiting.is_empty() && is_in_order(&message);
        if waiting.len() >= MOST_WAITING || waiting.first().is_some_and(|first| now.mono - first.0 > 2 * GIVE_UP) {
            self.close_faulty(now.mono, conn, "no root has vouched for its welcome in time");
            return Ok(());
        }
        match &mut message {
            HubToDepot::Warrant(warrant) => return self.hear_warrant(now, conn, warrant),
            HubToDepot::Heartbeat(heartbeat) if !self.believes_time(now.mono, conn, heartbeat) => {
                heartbeat.wall_offset = None;
                if self.session.as_ref().is_none_or(|session| session.conn == conn) {
                    self.doubt(now.mono, conn);
                }
            }
            _ => {}
        }
        if !self.is_mandated(now.mono, &message) {
            tracing::error!(hub = self.parents.hub_at(conn), "a hub has passed on a word that no root has just signed");
            return Ok(());
        }
        if must_queue || !self.is_warranted(now, conn, &mut message, None) {
            self.doubt(now.mono, conn).waiting.push((now.mono, message));
            return Ok(());
        }
        self.hear(now, conn, message)
    }

    /// Asks for a fresh warrant, unless one is on its way that would still be of use.
    fn doubt(&mut self, mono: Mono, conn: Conn) -> &mut Doubt {
        let doubt = match self.trust.doubts.remove(&conn) {
            Some(doubt) if mono - doubt.asked_at <= ROOT_TIME_DELAY => doubt,
            earlier => {
                let nonce = self.trust.draw_nonce(&*self.notary, self.boot);
                self.parents.send(mono, conn, DepotToHub::WantWarrant(nonce), &mut self.out);
                let waiting = earlier.map(|it| it.waiting).unwrap_or_default();
                Doubt { nonce, asked_at: mono, edition: self.trust.edition, waiting }
            }
        };
        self.trust.doubts.entry(conn).or_insert(doubt)
    }

    fn hear_warrant(&mut self, now: Now, conn: Conn, warrant: &Arc<Warrant>) -> io::Result<()> {
        let Some(doubt) = self.trust.doubts.get(&conn).filter(|it| Some(it.nonce) == warrant.terms.nonce) else {
            return Ok(());
        };
        if !self.is_from_a_root(Word::Warrant(&warrant.terms), &warrant.signature) {
            self.close_faulty(now.mono, conn, "no root that this depot trusts has signed its warrant");
            return Ok(());
        }
        if now.mono - doubt.asked_at > ROOT_TIME_DELAY {
            self.doubt(now.mono, conn);
            return Ok(());
        }
        let Doubt { asked_at, edition, waiting, .. } = self.trust.doubts.remove(&conn).expect("it was just found");
        if let Some(wall) = warrant.terms.wall {
            self.trust.time.hear(wall, asked_at, now.mono);
        }
        // The log may follow this warrant with no welcome, and the depot must still be able to sign for it once the roots have gone back.
        let vouched = warrant.terms.wall.into_iter().fold(warrant.terms.reach, Ord::max);
        self.trust.reach = self.trust.reach.max(ClockOffset::new(vouched, now.mono));
        for (_, mut message) in waiting {
            if !self.parents.has(conn) {
                break;
            }
            let fresh = welcomes::Fresh { warrant, is_newest: edition == self.trust.edition };
            match self.is_warranted(now, conn, &mut message, Some(fresh)) {
                true => self.hear(now, conn, message)?,
                false => self.turn_down(now.mono, conn, &message),
            }
        }
        Ok(())
    }

    fn is_from_a_root(&self, word: Word, signature: &Signature) -> bool {
        self.config().is_none_or(|config| !config.revoked.contains(&signature.serial))
            && self.notary.has_signed(Author::Root, Word::PURPOSE, &word.hash_for(&self.notary.name()), signature)
    }
}
