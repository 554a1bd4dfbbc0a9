//! The catalog's history on a root's links: it signs what it sends, and checks what comes back.
//!
//! Its first entry is as large as the fleet, and every hub gets it. Where acknowledging all that would use up the traffic limit, it **trickles**
//! to one hub at a time, and nothing waits for it.

use std::sync::Arc;

use tiertrack_protocol::Conn;
use tiertrack_protocol::history::{BLOCK, BLOCK_BYTES, Block};
use tiertrack_protocol::message::RootToHub;
use tiertrack_protocol::packets::ack_bytes;
use tiertrack_protocol::signing::{Author, Hash, Notary, Signature};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::ROOT_TO_HUB_HEARTBEAT;

use crate::State;

/// A megabyte.
const SENT_AT_ONCE: usize = 256;
/// A quarter of what may wait on a link.
const MOST_UNSENT: usize = 16 * SENT_AT_ONCE;
/// So many blocks, so often, from each root. Acknowledging them takes 2.4 kB/s at most.
const TRICKLE: (usize, Duration) = (32, Duration::from_secs(1));
/// Of the blocks that can wait, in one packet to a hub. Each goes with a signature of about this size.
const UNHURRIED_BYTES: usize = 2000;
const SIGNATURE_BYTES: usize = 100;
const HURRIED_AT_ONCE: i64 = 5;
/// The seconds of the traffic limit that hubs may spend on acknowledging the first entry all at once.
const MOST_SECONDS: u64 = 15;

/// What a link's hub is to be sent of the history.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Supply {
    /// The state has yet to say, so no config may go either. If the hub has named a history of its own, it `is_waiting` to hear.
    Unknown {
        is_waiting: bool,
    },
    After(usize),
    Nothing,
}

#[derive(Default)]
pub(super) struct Signer {
    /// Without one, nothing is signed, and so nothing is taken back.
    pub notary: Option<Arc<dyn Notary>>,
    /// By each block's hash. Every hub is sent the same.
    signed: foldhash::HashMap<Hash, Signature>,
    /// The link whose turn it is in the trickle, and when the last turn was.
    turn: Option<Conn>,
    turned_at: Option<Mono>,
    /// When the packets that were sent for notes alone will have been made up for.
    repaid_at: Option<Mono>,
}

impl Signer {
    /// Call after each command. Returns a link that now has news. The hub that has most goes first, so that some soon have it all.
    pub fn take_turn(&mut self, now: Mono, state: &State, links: impl Iterator<Item = (Conn, Supply)>) -> Option<Conn> {
        if self.turned_at.is_some_and(|at| now - at < TRICKLE.1) {
            return None;
        }
        let sent = links.filter_map(|(conn, it)| if let Supply::After(sent) = it { Some((sent, conn)) } else { None });
        let behind = sent.filter(|it| it.0 < state.history().whole().len() && trickles(state, it.0)).max();
        (self.turn, self.turned_at) = (behind.filter(|_| state.has_spare_budget()).map(|it| it.1), Some(now));
        self.turn
    }

    /// Whether blocks that could wait for the next heartbeat are to go now. A few may at once, and then one for each heartbeat.
    pub fn may_hurry(&mut self, now: Mono, state: &State) -> bool {
        let repaid_at = self.repaid_at.map_or(now, |at| at.max(now)) + ROOT_TO_HUB_HEARTBEAT;
        let may = repaid_at - now <= HURRIED_AT_ONCE * ROOT_TO_HUB_HEARTBEAT && state.has_spare_budget();
        self.repaid_at = may.then_some(repaid_at).or(self.repaid_at);
        may
    }

    /// The messages that bring a hub up to date, or that are its turn.
    pub fn news(&mut self, state: &State, conn: Conn, supply: &mut Supply) -> Vec<RootToHub> {
        let (Supply::After(sent), all) = (supply, state.history().whole()) else { return Vec::new() };
        let mut rest = all.get(*sent..).unwrap_or_default();
        if !rest.is_empty() && trickles(state, *sent) {
            rest = &rest[..self.turn.take_if(|turn| *turn == conn).map_or(0, |_| TRICKLE.0.min(rest.len()))];
        }
        // Nothing paces notes, so each packet takes only so many as add one acknowledgement.
        let (urgent, mut room) = (state.urgent_blocks().saturating_sub(*sent).min(rest.len()), UNHURRIED_BYTES);
        let fits = |block: &&Block| {
            let had_room = room > 0;
            room = room.saturating_sub(block.bytes.len() + SIGNATURE_BYTES);
            had_room
        };
        rest = &rest[..urgent + rest[urgent..].iter().take_while(fits).count()];
        let message = |blocks: &[Block]| {
            let kept = std::mem::replace(sent, *sent + blocks.len());
            RootToHub::History(kept, blocks.iter().map(|block| self.sign(block)).collect())
        };
        rest.chunks(SENT_AT_ONCE).map(message).collect()
    }

    fn sign(&mut self, block: &Block) -> Block {
        let sign = |notary: &Arc<dyn Notary>| {
            self.signed.entry(block.hash()).or_insert_with_key(|it| notary.sign(BLOCK, it)).clone()
        };
        Block { signature: self.notary.as_ref().map(sign), ..block.clone() }
    }

    /// Drops all from the first block that no root has signed.
    pub fn check(&self, blocks: &mut Vec<Block>) {
        let is_signed = |block: &&Block| {
            self.notary
                .as_ref()
                .zip(block.signature.as_ref())
                .is_some_and(|(notary, it)| notary.has_signed(Author::Root, BLOCK, &block.hash(), it))
        };
        blocks.truncate(blocks.iter().take_while(is_signed).count());
    }
}

/// For a hub that has so many blocks.
fn trickles(state: &State, sent: usize) -> bool {
    let (first, all) = (state.history().beginning().len(), state.urgent_blocks());
    let acknowledgements = ack_bytes(first * BLOCK_BYTES) * state.index.working_hubs;
    let is_costly = first > 2 * TRICKLE.0 && acknowledgements > MOST_SECONDS * state.index.limit(state.tuning);
    is_costly && sent < first || all.saturating_sub(sent) > MOST_UNSENT
}

#[cfg(test)]
mod tests {
    use tiertrack_protocol::Tuning;
    use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor};
    use xxhash_rust::xxh3::xxh3_128;

    use super::*;
    use crate::Command;

    /// How many blocks each of two hubs has after each second.
    fn progress(sensors: u32) -> (usize, Vec<[usize; 2]>) {
        let name = |no: u32| format!("{:x}", xxh3_128(&no.to_le_bytes()));
        let fleet = Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
            sensors: (0..sensors)
                .map(|no| FleetSensor { name: name(no), depot: "d".into(), labels: Vec::new() })
                .collect(),
            ..Fleet::default()
        };
        let (catalog, mut state) = (Catalog::found(&fleet, &Default::default()).unwrap().into(), State::default());
        state.apply(Command::Found {
            catalog,
            tuning: Tuning { limit_ppm: 1000, ..Tuning::default() },
            admin: [0; 32],
            time: 1,
        });
        let (mut signer, mut links) = (Signer::default(), [0, 1].map(|conn| (conn, Supply::After(0))));
        let seconds = (0..10).map(|second| {
            signer.take_turn(Mono::from_millis(1000 * second), &state, links.into_iter());
            links.iter_mut().for_each(|(conn, supply)| drop(signer.news(&state, *conn, supply)));
            links.map(|(_, supply)| if let Supply::After(sent) = supply { sent } else { 0 })
        });
        (state.history().whole().len(), seconds.collect())
    }

    #[test]
    fn a_small_beginning_goes_to_every_hub_at_once_and_a_costly_one_to_each_in_turn() {
        let (all, seconds) = progress(1000);
        assert_eq!(seconds[0], [all, all]);
        let (all, seconds) = progress(20_000);
        assert_eq!(seconds[..2], [[0, 32], [0, 64]]);
        assert!(seconds.contains(&[0, all]) && seconds[9] == [all, all], "{seconds:?}");
    }
}
