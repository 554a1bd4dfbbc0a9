//! Flips a bit in a stopped node's files, and works out which part of a depot's log that may cost.
//!
//! All that it knows of a depot's folder is in `docs/formats/log.md`: how segments are named, and how one begins.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::proof::files;
use tiertrack_check::Ms;

/// The magic word, the version, and the first frame's header.
const HEAD_AT: usize = 4 + 1 + 12;
/// A few seconds of a depot's readings.
const TAIL_BYTES: usize = 1500;

/// One bit of a file.
#[derive(Debug)]
pub struct Bit {
    pub file: PathBuf,
    offset: usize,
    mask: u8,
}

impl Bit {
    /// A bit of any file, or more often of a segment. `in_tail` chooses among a depot's newest readings instead.
    /// Zero bytes are passed over, because most of them are room that a file has not used yet.
    pub fn choose(folder: &Path, in_tail: bool, rng: &mut impl Rng) -> Result<Bit> {
        let (segments, mut all) = (segments(folder)?, files(folder)?);
        // What a root has moved aside is never read again.
        all.retain(|file| !file.parent().is_some_and(|dir| dir != folder && dir.to_string_lossy().contains(".old")));
        all.retain(|file| file.metadata().is_ok_and(|file| file.len() > 0));
        let file = match segments.last() {
            Some(newest) if in_tail => Some(newest),
            Some(_) if rng.random_bool(0.5) => segments.choose(rng),
            _ => all.choose(rng),
        };
        let file = file.with_context(|| format!("{} has no file", folder.display()))?.clone();
        let bytes = fs::read(&file)?;
        let used = (0..bytes.len()).rev().filter(|&offset| bytes[offset] != 0);
        let offset = used.take(if in_tail { TAIL_BYTES } else { usize::MAX }).choose(rng).unwrap_or(0);
        Ok(Bit { file, offset, mask: 1 << rng.random_range(0..8) })
    }

    /// Fails unless the file then reads back with that bit changed, and no other.
    pub fn flip(&self) -> Result<()> {
        let mut wanted = fs::read(&self.file)?;
        wanted[self.offset] ^= self.mask;
        let file = File::options().write(true).open(&self.file)?;
        file.write_all_at(&wanted[self.offset..=self.offset], self.offset as u64)?;
        file.sync_all()?;
        ensure!(fs::read(&self.file)? == wanted, "{self:?} did not change");
        Ok(())
    }
}

fn segments(folder: &Path) -> Result<Vec<PathBuf>> {
    let is_segment = |file: &PathBuf| file.parent() == Some(folder) && file.extension().is_some_and(|it| it == "log");
    Ok(files(folder)?.into_iter().filter(is_segment).collect())
}

/// The last log time before a segment.
fn time_before(segment: &Path) -> Result<Option<Ms>> {
    let bytes = fs::read(segment)?;
    let head = bytes.get(HEAD_AT..).context("a segment has no head")?;
    let ((_number, _salt, _packed, time), _): ((u64, u64, bool, Option<Ms>), _) = postcard::take_from_bytes(head)?;
    Ok(time)
}

/// If a file is a segment: the log time that it comes after, and the one that it ends at unless it is the newest.
pub fn span(folder: &Path, file: &Path) -> Result<Option<[Option<Ms>; 2]>> {
    let segments = segments(folder)?;
    let Some(place) = segments.iter().position(|segment| segment == file) else { return Ok(None) };
    let until = segments.get(place + 1).map(|next| time_before(next)).transpose()?.flatten();
    Ok(Some([time_before(file)?, until]))
}

/// The log time up to which a depot has dropped its log. Fails if it has dropped nothing.
pub fn trimmed_to(folder: &Path) -> Result<Ms> {
    let oldest = segments(folder)?.into_iter().next().context("it has no segment")?;
    time_before(&oldest)?.context("it still has its first segment")
}
