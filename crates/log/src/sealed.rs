//! A seal that needs no room: the name of an empty file. It stands until something is appended again.

use std::io;

use tiertrack_query::Time;

use crate::Disk;

const PREFIX: &str = "sealed.";

fn all(disk: &dyn Disk) -> io::Result<Vec<Time>> {
    Ok(disk.list()?.iter().filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok()).collect())
}

pub fn find(disk: &dyn Disk) -> io::Result<Option<Time>> {
    Ok(all(disk)?.into_iter().max())
}

/// `old` is the last one that is known to have been made.
pub fn make(disk: &dyn Disk, old: Option<Time>, time: Time) -> io::Result<()> {
    let name = format!("{PREFIX}{time}");
    if old.is_none_or(|old| disk.rename(&format!("{PREFIX}{old}"), &name).is_err()) {
        disk.open(&name)?;
    }
    disk.sync()
}

pub fn names(disk: &dyn Disk) -> io::Result<Vec<String>> {
    Ok(all(disk)?.into_iter().map(|time| format!("{PREFIX}{time}")).collect())
}

pub fn remove(disk: &dyn Disk) -> io::Result<()> {
    names(disk)?.iter().try_for_each(|name| disk.remove(name))
}
