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
    /// It has another beginning than the roots', and they have yet to replace it.
    pub is_foreign: bool,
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
        self.kept.is_foreign = self.kept.is_ahead && roots.first != self.uplink.history.first;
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
        (self.uplink.history, self.kept.is_foreign) = (history.head(), false);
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

#[test]
fn a_history_with_another_beginning_than_the_roots_is_not_stored_in_the_archive() {
    use tiertrack_protocol::time::{Mono, Wall};

    let roots = vec![tiertrack_protocol::Route { name: "r1".into(), address: String::new() }];
    let config = crate::Config { roots, watched: Vec::new(), run: 1, has_archive: true };
    let mut hub = Hub::new(config, tiertrack_protocol::Now { mono: Mono::ZERO, wall: Wall::from_millis(0) });
    let is_stored = |hub: &mut Hub| {
        hub.store_moves(1, Box::default());
        hub.archive_requests().iter().any(|it| matches!(it, crate::ArchiveRequest::Moves(..)))
    };
    let [own, roots] = [1, 2].map(|first| Head { first, blocks: 1, ..Head::default() });
    hub.uplink.history = own;
    hub.compare_history(roots);
    hub.hear_history_wanted(None);
    assert!(!is_stored(&mut hub));
    hub.hear_history(0, Vec::new());
    assert!(is_stored(&mut hub));
}
