//! Keeps the catalog's history, for roots that lose theirs.
//!
//! A root sends each block before any config that rests on it, and the driver saves [`Hub::history`] before it carries out a step's
//! effects. So whatever a depot has been told is on a hub's disk. A hub that has more than its roots asks for no depots until they have
//! taken that, since it would be given configs from the past.

use tiertrack_protocol::history::{BLOCK_BYTES, BLOCKS_AT_ONCE, Block, Head, History};
use tiertrack_protocol::message::HubToRoot;

use super::Hub;

#[derive(Default)]
pub(crate) struct KeptHistory {
    history: History,
    /// The roots lack some of it, and have yet to say that they want no more.
    pub is_ahead: bool,
    /// They have asked for the blocks after so many.
    wanted: Option<usize>,
}

impl Hub {
    /// The driver must sync it to disk before it carries out a step's effects, and give it to the next run.
    pub fn history(&self) -> &History {
        &self.kept.history
    }

    pub fn with_history(mut self, history: History) -> Hub {
        (self.uplink.history, self.kept.history) = (history.head(), history);
        self
    }

    /// Call at a link's first sync.
    pub(super) fn compare_history(&mut self, roots: Head) {
        (self.kept.is_ahead, self.kept.wanted) = (roots != self.uplink.history && self.uplink.history.blocks > 0, None);
    }

    pub(super) fn hear_history(&mut self, kept: usize, blocks: Vec<Block>) {
        let history = &mut self.kept.history;
        history.truncate(kept);
        for mut block in blocks {
            // Nearly all have the same signer.
            let last = history.blocks().last().and_then(|last| last.signature.as_ref());
            if let Some((own, last)) = block.signature.as_mut().zip(last).filter(|it| it.0.signer == it.1.signer) {
                own.signer = last.signer.clone();
            }
            history.push(block);
        }
        self.uplink.history = history.head();
    }

    pub(super) fn hear_history_wanted(&mut self, from: Option<usize>) {
        (self.kept.is_ahead, self.kept.wanted) = (from.is_some(), from);
    }

    /// No message takes over an eighth of the hub's share of a minute, unless one block does.
    pub(super) fn send_history(&mut self) {
        let Some(from) = self.kept.wanted.take_if(|_| self.uplink.is_free()) else { return };
        let mut room = Some((self.share as usize / 8).max(BLOCK_BYTES));
        let fits = |block: &&Block| {
            room = room.and_then(|room| room.checked_sub(block.bytes.len()));
            room.is_some()
        };
        let blocks = self.kept.history.blocks().iter().skip(from).take(BLOCKS_AT_ONCE).take_while(fits);
        self.uplink.send(&HubToRoot::History(blocks.cloned().collect()), &mut self.out);
    }
}
