//! Says that the last segment's frames past some length are being written without a sync for each.
//!
//! A power cut may leave holes anywhere among those, which would pass for damage. Nobody has been told of any of them, so a start
//! keeps those before the first hole and lists no loss.

use std::io;

use crate::{Disk, folder};

const PREFIX: &str = "unsynced.";

pub fn begin(disk: &dyn Disk, number: u64, length: usize) -> io::Result<()> {
    folder::mark(disk, &format!("{PREFIX}{number}.{length}"))
}

/// The length past which this segment may have holes.
pub fn from(disk: &dyn Disk, number: u64) -> io::Result<Option<usize>> {
    let prefix = format!("{PREFIX}{number}.");
    Ok(disk.list()?.iter().filter_map(|name| name.strip_prefix(&prefix)?.parse().ok()).min())
}

pub fn end(disk: &dyn Disk) -> io::Result<()> {
    disk.list()?.iter().filter(|name| name.starts_with(PREFIX)).try_for_each(|name| disk.remove(name))?;
    disk.sync()
}
