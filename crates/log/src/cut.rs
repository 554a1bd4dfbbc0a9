//! Each [`Cut`] is an empty file, `lost.AFTER.TO` or `lost.AFTER.TO.open`, until the depot has logged what it cost.
//!
//! Recovery must leave a sign before it cuts anything off, but only the opened log can say where it then ends. So the file is first
//! `cut` or `cut.AFTER` for one that is open, and `cut-to.TO` for one that is not.

use std::io;

use tiertrack_query::{Cut, Time};

use crate::{Disk, branches, folder, length};

pub const OPEN: &str = "cut";
const CLOSED: &str = "cut-to";

/// Begins one that is open. It is `after` the end of the log, or else of a branch.
pub fn begin(disk: &dyn Disk, after: Option<Time>) -> io::Result<()> {
    let Some(after) = after else {
        // If a later segment has been given up already, its cut takes this one in.
        let has_end = disk.list()?.iter().any(|name| name.starts_with(CLOSED));
        return if has_end { Ok(()) } else { folder::mark(disk, OPEN) };
    };
    folder::mark(disk, &format!("{OPEN}.{after}"))?;
    folder::if_there(disk.remove(OPEN))
}

/// Begins one from the end of the log.
pub fn begin_to(disk: &dyn Disk, to: Time) -> io::Result<()> {
    folder::mark(disk, &format!("{CLOSED}.{to}"))
}

fn name(Cut { after, to, is_open }: Cut) -> String {
    format!("lost.{after}.{to}{}", if is_open { ".open" } else { "" })
}

/// Completes those that have begun, and returns all of them in order.
pub fn find(disk: &dyn Disk, last_time: Time) -> io::Result<Vec<Cut>> {
    let open = |after| length::cut_to_former_end(disk, after, after == last_time);
    let mut cuts = Vec::new();
    for file in disk.list()? {
        let mut words = file.split('.');
        let mut cut = match (words.next(), &Vec::from_iter(words.map(str::parse::<Time>))[..]) {
            (Some(OPEN), []) => open(last_time)?,
            (Some(OPEN), &[Ok(after)]) if after >= last_time => open(after)?,
            (Some(CLOSED), &[Ok(to)]) => Cut { after: last_time.min(to), to, is_open: false },
            (Some("lost"), &[Ok(after), Ok(to), ref rest @ ..]) => Cut { after, to, is_open: !rest.is_empty() },
            _ => continue,
        };
        if !cut.is_open && cut.to <= cut.after {
            disk.remove(&file)?;
            continue;
        }
        if file != name(cut) {
            // What they give back says nothing of where an open cut ends.
            let given_back_to = branches::reopen_offered(disk)?.filter(|_| cut.is_open);
            cut.to = cut.to.max(given_back_to.unwrap_or(cut.to));
            disk.rename(&file, &name(cut)).and_then(|()| disk.sync())?;
        }
        cuts.push(cut);
    }
    length::forget_former(disk);
    cuts.sort_unstable();
    cuts.dedup();
    Ok(cuts)
}

pub fn add(disk: &dyn Disk, cut: Cut) -> io::Result<()> {
    folder::mark(disk, &name(cut))
}

pub fn forget(disk: &dyn Disk, cuts: &[Cut]) -> io::Result<()> {
    cuts.iter().try_for_each(|&cut| folder::if_there(disk.remove(&name(cut))).and_then(|()| disk.sync()))
}
