//! Hubs that have a good certificate, and are not in the fleet.
//!
//! One may have joined it by a change that restored roots lack, and be the only node that has that. So before it is turned away it is asked
//! how its history ends, and once for each such end, to prove that.

use std::collections::BTreeMap;

use tiertrack_protocol::history::{Block, Head, PROOF_BYTES};
use tiertrack_protocol::io::Outbox;
use tiertrack_protocol::message::{HubToRoot, RootToHub};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::wire::{Decoder, Encoder};
use tiertrack_protocol::{Conn, Peer};

use super::history::Signer;
use crate::State;
use crate::state::restore::Proof;

/// For each of its two answers. One that misses that is asked again when it next dials.
const PATIENCE: Duration = Duration::from_secs(3);
/// The longest proof, however badly it compresses.
const MOST_BYTES: usize = PROOF_BYTES + PROOF_BYTES / 4;

struct Interview {
    peer: Peer,
    encoder: Encoder<RootToHub>,
    decoder: Decoder<HubToRoot>,
    unread: Vec<u8>,
    received: usize,
    /// Once its proof has been asked for.
    head: Option<Head>,
    ends_at: Mono,
}

#[derive(Default)]
pub(super) struct Outsiders(BTreeMap<Conn, Interview>);

impl Outsiders {
    /// A hub that has been retired is first given its `signposts`.
    pub fn greet(&mut self, now: Mono, conn: Conn, peer: Peer, signposts: Option<RootToHub>, out: &mut Outbox) {
        self.0.extract_if(.., |_, older| older.peer.name == peer.name).for_each(|(conn, _)| out.close(conn));
        let (mut encoder, decoder) = (Encoder::default(), Decoder::default());
        out.send(conn, signposts.into_iter().chain([RootToHub::WantHead]).flat_map(|it| encoder.encode(&it)).collect());
        let ends_at = now + PATIENCE;
        self.0.insert(conn, Interview { peer, encoder, decoder, unread: Vec::new(), received: 0, head: None, ends_at });
    }

    /// Returns whether the link is one of these.
    pub fn receive(&mut self, conn: Conn, bytes: &[u8]) -> bool {
        let Some(interview) = self.0.get_mut(&conn) else { return false };
        interview.received += bytes.len();
        interview.unread.extend(bytes.iter().take_while(|_| interview.received <= MOST_BYTES));
        true
    }

    pub fn forget(&mut self, conn: Conn) {
        self.0.remove(&conn);
    }

    /// Reads what has come, and turns away those that have no more to say. Returns their proofs, each with the bytes that it took.
    pub fn answer(&mut self, now: Mono, state: &State, signer: &Signer, out: &mut Outbox) -> Vec<(Proof, usize)> {
        let mut proofs = Vec::new();
        self.0.retain(|&conn, interview| {
            let decoded = interview.decoder.decode(&std::mem::take(&mut interview.unread));
            let mut is_over = decoded.is_err() || interview.received > MOST_BYTES || now >= interview.ends_at;
            for (message, size) in decoded.unwrap_or_default() {
                match (message, interview.head) {
                    (HubToRoot::HasHistory(head), None) => match state.proof_wanted(&interview.peer.name, head) {
                        Some(from) => {
                            (interview.head, interview.ends_at) = (Some(head), now + PATIENCE);
                            out.send(conn, interview.encoder.encode(&RootToHub::WantProof(from)));
                        }
                        None => is_over = true,
                    },
                    (HubToRoot::History(mut blocks), Some(head)) if is_short(&blocks) => {
                        signer.check(&mut blocks);
                        let Peer { name, serial, .. } = interview.peer.clone();
                        proofs.push((Proof { name, serial, head, blocks }, size));
                        is_over = true;
                        break;
                    }
                    _ => {}
                }
            }
            if is_over {
                out.send(conn, interview.encoder.encode(&RootToHub::Refused));
                out.close(conn);
            }
            !is_over
        });
        proofs
    }
}

fn is_short(proof: &[Block]) -> bool {
    proof.iter().map(|block| block.previous.len() + block.bytes.len()).sum::<usize>() <= PROOF_BYTES
}
