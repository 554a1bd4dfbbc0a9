//! The catalog's history on a root's links: it signs what it sends, and checks what comes back.

use std::sync::Arc;

use tiertrack_protocol::history::{Block, Hash, Notary, Signature};
use tiertrack_protocol::message::RootToHub;

use crate::State;

/// A megabyte.
const SENT_AT_ONCE: usize = 256;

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
}

impl Signer {
    /// The messages that bring a hub up to date.
    pub fn news(&mut self, state: &State, supply: &mut Supply) -> Vec<RootToHub> {
        let (Supply::After(sent), all) = (supply, state.history().whole()) else { return Vec::new() };
        let rest = all.get(*sent..).unwrap_or_default();
        let message = |blocks: &[Block]| {
            let kept = std::mem::replace(sent, *sent + blocks.len());
            RootToHub::History(kept, blocks.iter().map(|block| self.sign(block)).collect())
        };
        rest.chunks(SENT_AT_ONCE).map(message).collect()
    }

    fn sign(&mut self, block: &Block) -> Block {
        let sign =
            |notary: &Arc<dyn Notary>| self.signed.entry(block.hash()).or_insert_with_key(|it| notary.sign(it)).clone();
        Block { signature: self.notary.as_ref().map(sign), ..block.clone() }
    }

    /// Drops all from the first block that no root has signed.
    pub fn check(&self, blocks: &mut Vec<Block>) {
        let is_signed = |block: &&Block| {
            self.notary
                .as_ref()
                .zip(block.signature.as_ref())
                .is_some_and(|(notary, it)| notary.has_signed(&block.hash(), it))
        };
        blocks.truncate(blocks.iter().take_while(is_signed).count());
    }
}
