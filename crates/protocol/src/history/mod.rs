//! The catalog's history: every change of fleet, query, rule, token or revocation, and every note, in order. `docs/formats/history.md` has the bytes.
//!
//! Each [`Entry`] is deflated and cut into [`Block`]s, and each block has the hash of the one before. So a hub keeps, sends and compares
//! a history without reading it, and a fleet of any size travels in parts that can each be checked as they come.

mod encoding;
mod entry;

use std::sync::Arc;

use ring::digest::{Context, SHA256};
use serde::{Deserialize, Serialize};

pub use self::entry::{Act, Beginning, Entry, KeyHolder, Revocations, StoredToken, as_json};
pub use crate::signing::Hash;
use crate::signing::{Purpose, Signature};

/// A seventh of what the least of hubs may send in a minute.
pub const BLOCK_BYTES: usize = 4096;
/// In one message to a root. Each block may be a change of its own, and reports wait while those are made.
pub const BLOCKS_AT_ONCE: usize = 16;
/// Of a [`History::proof`], with its signatures. That is room for about a hundred revocations.
pub const PROOF_BYTES: usize = 64 << 10;
/// What a root signs of each block's hash.
pub const BLOCK: Purpose = Purpose("history 1");

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// All zeros in the first.
    pub previous: Hash,
    /// It ends an entry.
    pub is_last: bool,
    pub bytes: Arc<[u8]>,
    /// Of its hash, by the root that gave it to a hub. Roots keep none.
    pub signature: Option<Signature>,
}

impl Block {
    pub fn hash(&self) -> Hash {
        let mut context = Context::new(&SHA256);
        [&self.previous[..], &[self.is_last.into()], &self.bytes].into_iter().for_each(|part| context.update(part));
        context.finish().as_ref().try_into().expect("it has 32 bytes")
    }

    /// A part of its hash.
    pub fn tag(&self) -> u64 {
        u64::from_le_bytes(*self.hash().first_chunk().expect("it has 32 bytes"))
    }
}

/// Names a history by its length, and by parts of its first and last hashes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Head {
    pub blocks: usize,
    pub first: u64,
    pub last: u64,
}

/// It may end within an entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History(Vec<Block>);

impl History {
    pub fn blocks(&self) -> &[Block] {
        &self.0
    }

    pub fn head(&self) -> Head {
        head_of(&self.0)
    }

    /// Whether it begins with that history.
    pub fn has(&self, head: Head) -> bool {
        self.0.get(..head.blocks).is_some_and(|start| head_of(start) == head)
    }

    /// Adds a block if it is the next, and says whether it was.
    pub fn push(&mut self, block: Block) -> bool {
        let is_next = block.previous == self.last_hash();
        self.0.extend(is_next.then_some(block));
        is_next
    }

    /// Whether it has that block, whoever has signed it.
    pub fn holds(&self, block: &Block) -> bool {
        self.0.iter().rfind(|own| own.previous == block.previous).is_some_and(|own| own.hash() == block.hash())
    }

    pub fn truncate(&mut self, blocks: usize) {
        self.0.truncate(blocks);
    }

    /// Drops any unfinished entry first.
    pub fn append(&mut self, entry: &Entry) {
        self.truncate(self.whole().len());
        let plain = entry.to_bytes();
        let deflated = miniz_oxide::deflate::compress_to_vec(&plain, 3);
        let mut parts = deflated.chunks(BLOCK_BYTES).peekable();
        while let Some(part) = parts.next() {
            let (previous, is_last) = (self.last_hash(), parts.peek().is_none());
            self.0.push(Block { previous, is_last, bytes: part.into(), signature: None });
        }
    }

    /// Its blocks, but for those of an unfinished entry.
    pub fn whole(&self) -> &[Block] {
        &self.0[..self.0.iter().rposition(|block| block.is_last).map_or(0, |last| last + 1)]
    }

    /// `None` stands for one that this release cannot read.
    pub fn entries(&self) -> impl DoubleEndedIterator<Item = Option<Entry>> {
        entries_in(self.whole())
    }

    /// The same without the first, which is as large as the fleet.
    pub fn changes(&self) -> impl DoubleEndedIterator<Item = Option<Entry>> {
        entries_in(&self.whole()[self.beginning().len()..])
    }

    /// The blocks of its first entry, once that is whole.
    pub fn beginning(&self) -> &[Block] {
        self.whole().split_inclusive(|block| block.is_last).next().unwrap_or_default()
    }

    /// All that it revokes.
    pub fn revocations(&self) -> Revocations {
        self.entries().flatten().map(|entry| entry.act.revocations()).fold(Revocations::default(), Revocations::with)
    }

    /// What roots need of a history that they lack: its entries after so many blocks that revoke a token or a certificate, and its last block.
    /// If those do not fit, the oldest are left out, which other nodes are likeliest to have.
    pub fn proof(&self, from: usize) -> Vec<Block> {
        let revokes = |blocks: &&[Block]| {
            let revoked = entries_in(blocks).flatten().map(|entry| entry.act.revocations()).next().unwrap_or_default();
            !revoked.tokens.is_empty() || !revoked.certificates.is_empty()
        };
        let later = self.whole().get(from.max(self.beginning().len())..).unwrap_or_default();
        let last = &self.0[self.0.len().saturating_sub(1)..];
        let mut room = Some(PROOF_BYTES);
        let fits = |blocks: &&[Block]| {
            room = room.and_then(|room| room.checked_sub(postcard::to_stdvec(blocks).ok()?.len()));
            room.is_some()
        };
        let newest_first = [last].into_iter().chain(later.split_inclusive(|block| block.is_last).rev().filter(revokes));
        Vec::from_iter(newest_first.take_while(fits)).into_iter().rev().flatten().cloned().collect()
    }

    fn last_hash(&self) -> Hash {
        self.0.last().map(Block::hash).unwrap_or_default()
    }
}

/// `blocks` must begin and end with an entry.
pub fn entries_in(blocks: &[Block]) -> impl DoubleEndedIterator<Item = Option<Entry>> {
    blocks.split_inclusive(|block| block.is_last).map(|blocks| {
        let deflated = Vec::from_iter(blocks.iter().map(|block| &block.bytes[..])).concat();
        Entry::from_bytes(&miniz_oxide::inflate::decompress_to_vec(&deflated).ok()?)
    })
}

pub fn head_of(blocks: &[Block]) -> Head {
    let [first, last] = [blocks.first(), blocks.last()].map(|block| block.map_or(0, Block::tag));
    Head { blocks: blocks.len(), first, last }
}
