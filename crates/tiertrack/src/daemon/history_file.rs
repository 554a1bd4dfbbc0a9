//! The file in which a root or a hub keeps the catalog's history. It is with the node's keys, and so outlives its data.
//!
//! ```text
//! | "tiertrack history 1\n" | a block, in postcard | its CRC-32: 4 bytes | the next block | …
//! ```
//!
//! It only grows. If the node is given a history that does not begin with the file's, the file is set aside whole. So is a
//! copy of one that is damaged, before it is mended.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use tiertrack_protocol::history::{Block, Head, History, head_of};

use crate::files::{self, Readers};

const HEADING: &[u8] = b"tiertrack history 1\n";
pub(super) const AT_STAKE: &str = "restored roots cannot get the latest changes here";
const RETRY: Duration = Duration::from_secs(5);

pub(super) struct HistoryFile {
    path: PathBuf,
    /// What it has, its last block, and the bytes that those take.
    head: Head,
    last: Option<Block>,
    length: u64,
    /// It has more than those, which could not be read.
    is_damaged: bool,
    /// When a history of so many blocks could not be written.
    failed: Option<(Instant, usize)>,
}

impl HistoryFile {
    pub fn path_in(tls: &Path) -> PathBuf {
        tls.join("history")
    }

    /// Also returns what it has, up to any damage. The rest comes back from the roots.
    pub fn open(tls: &Path) -> io::Result<(HistoryFile, History)> {
        let path = HistoryFile::path_in(tls);
        let mut history = History::default();
        let bytes = super::kept_file::read(&path)?.unwrap_or_default();
        let mut rest = bytes.strip_prefix(HEADING).unwrap_or_default();
        while let Some((block, after)) = take_block(rest, history.blocks().last())
            && history.push(block)
        {
            rest = after;
        }
        let (head, last) = (history.head(), history.blocks().last().cloned());
        let (length, is_damaged) =
            ((bytes.len() - rest.len()) as u64, !rest.is_empty() || !bytes.is_empty() && !bytes.starts_with(HEADING));
        Ok((HistoryFile { path, head, last, length, is_damaged, failed: None }, history))
    }

    /// Returns once it is on disk, or could not be written. It costs next to nothing if there is no news.
    pub fn save(&mut self, blocks: &[Block]) -> bool {
        if blocks.last() == self.last.as_ref() {
            return true;
        }
        if self.failed.is_some_and(|(at, count)| at.elapsed() < RETRY && count == blocks.len()) {
            return false;
        }
        let outcome = self.write(blocks).inspect_err(|error| {
            tracing::error!(%error, "cannot write {}, so {AT_STAKE}", self.path.display());
        });
        self.failed = outcome.is_err().then(|| (Instant::now(), blocks.len()));
        outcome.is_ok()
    }

    pub fn write(&mut self, blocks: &[Block]) -> io::Result<()> {
        if let Some(bytes) = self.is_damaged.then(|| super::kept_file::read(&self.path)).transpose()?.flatten() {
            files::replace(&self.path.with_extension("damaged"), bytes, Readers::Owner)?;
        }
        self.is_damaged = false;
        let carries_on = blocks.get(..self.head.blocks).is_some_and(|start| head_of(start) == self.head);
        let file = File::options().write(true).open(&self.path).ok();
        let is_there = |file: &File| file.metadata().is_ok_and(|it| it.len() >= self.length);
        if let Some(file) = file.filter(|file| carries_on && self.head.blocks > 0 && is_there(file)) {
            let bytes = encode(blocks, self.head.blocks);
            file.set_len(self.length)?;
            file.write_all_at(&bytes, self.length)?;
            file.sync_all()?;
            self.length += bytes.len() as u64;
        } else {
            if !carries_on && self.path.exists() {
                let aside = self.path.with_extension(format!("{:016x}.old", self.head.last));
                tracing::warn!("the roots have another history of the catalog; this node's is now {}", aside.display());
                fs::rename(&self.path, aside)?;
            }
            let bytes = [HEADING, &encode(blocks, 0)].concat();
            files::replace(&self.path, &bytes, Readers::Owner)?;
            self.length = bytes.len() as u64;
        }
        (self.head, self.last) = (head_of(blocks), blocks.last().cloned());
        Ok(())
    }
}

fn signer_of(block: Option<&Block>) -> Option<&std::sync::Arc<[u8]>> {
    Some(&block?.signature.as_ref()?.signer)
}

/// Those after the first so many. A signer is left empty if it is that of the block before.
fn encode(blocks: &[Block], first: usize) -> Vec<u8> {
    let frames = (first..blocks.len()).flat_map(|at| {
        let mut block = blocks[at].clone();
        let repeated = block.signature.iter_mut().filter(|it| Some(&it.signer) == signer_of(blocks[..at].last()));
        repeated.for_each(|signature| signature.signer = Default::default());
        let bytes = postcard::to_stdvec(&block).expect("a block can be serialised");
        let checksum = crc32fast::hash(&bytes).to_le_bytes();
        bytes.into_iter().chain(checksum)
    });
    frames.collect()
}

fn take_block<'a>(bytes: &'a [u8], before: Option<&Block>) -> Option<(Block, &'a [u8])> {
    let (mut block, rest) = postcard::take_from_bytes::<Block>(bytes).ok()?;
    let (checksum, after) = rest.split_first_chunk()?;
    for signature in block.signature.iter_mut().filter(|it| it.signer.is_empty()) {
        signature.signer = signer_of(before).cloned().unwrap_or_default();
    }
    (crc32fast::hash(&bytes[..bytes.len() - rest.len()]).to_le_bytes() == *checksum).then_some((block, after))
}

#[cfg(test)]
mod tests {
    use tiertrack_protocol::history::{Act, Entry};
    use tiertrack_protocol::signing::Signature;

    use super::*;

    /// Each pair of entries has one signer.
    fn revoking(serials: &[u64]) -> History {
        let (mut plain, mut signed) = (History::default(), History::default());
        for &serial in serials {
            plain.append(&Entry {
                version: 0,
                time: 0,
                who: "ann".into(),
                branch: 0,
                act: Act::RevokeCertificate { serial },
                edition: tiertrack_query::Edition::Release0_4,
            });
        }
        for (at, block) in (0..).zip(plain.blocks()) {
            let signature = Signature { serial: 1, signer: [at / 2; 9].into(), bytes: [at].into() };
            signed.push(Block { signature: Some(signature), ..block.clone() });
        }
        signed
    }

    #[test]
    fn a_file_that_is_cut_or_damaged_anywhere_gives_a_start_of_the_history_and_is_mended() {
        let (tls, history) = (tempfile::tempdir().unwrap(), revoking(&[1, 2, 3]));
        let (mut file, path) = (HistoryFile::open(tls.path()).unwrap().0, HistoryFile::path_in(tls.path()));
        (1..=3).for_each(|count| assert!(file.save(&history.blocks()[..count])));
        let whole = fs::read(&path).unwrap();
        for at in 0..whole.len() {
            let flipped = [&whole[..at], &[whole[at] ^ 1], &whole[at + 1..]].concat();
            for bytes in [&whole[..at], &flipped] {
                fs::write(&path, bytes).unwrap();
                let (mut file, start) = HistoryFile::open(tls.path()).unwrap();
                assert!(history.blocks().starts_with(start.blocks()) && start != history, "at {at}");
                assert!(file.save(history.blocks()));
                assert_eq!(HistoryFile::open(tls.path()).unwrap().1, history);
            }
        }
    }

    #[test]
    fn a_file_that_cannot_be_read_is_not_taken_for_empty_and_a_damaged_one_is_kept() {
        let tls = tempfile::tempdir().unwrap();
        let path = HistoryFile::path_in(tls.path());
        std::os::unix::fs::symlink(&path, &path).unwrap();
        assert!(HistoryFile::open(tls.path()).is_err());
        fs::remove_file(&path).unwrap();
        let damaged = [b"T", &HEADING[1..], &encode(revoking(&[1, 2]).blocks(), 0)].concat();
        fs::write(&path, &damaged).unwrap();
        assert!(HistoryFile::open(tls.path()).unwrap().0.save(revoking(&[1]).blocks()));
        assert_eq!(fs::read(path.with_extension("damaged")).unwrap(), damaged);
    }

    #[test]
    fn a_history_that_is_replaced_is_set_aside_and_one_that_is_deleted_is_written_again() {
        let tls = tempfile::tempdir().unwrap();
        let mut file = HistoryFile::open(tls.path()).unwrap().0;
        for serials in [&[1, 2][..], &[1, 3]] {
            file.save(revoking(serials).blocks());
        }
        fs::remove_file(HistoryFile::path_in(tls.path())).unwrap();
        file.save(revoking(&[1, 3, 4]).blocks());
        assert_eq!(HistoryFile::open(tls.path()).unwrap().1, revoking(&[1, 3, 4]));
        let aside = tls.path().join(format!("history.{:016x}.old", revoking(&[1, 2]).head().last));
        fs::rename(aside, HistoryFile::path_in(tls.path())).unwrap();
        assert_eq!(HistoryFile::open(tls.path()).unwrap().1, revoking(&[1, 2]));
    }
}
