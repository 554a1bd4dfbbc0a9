//! What has been left off the line. Each branch is a segment under another name: `ID.branch`, and `ID.TIME.offered` once it has been
//! offered. That time is its last, by which it is trimmed.

use std::io;
use std::sync::Arc;

use tiertrack_query::{Batch, Facts, Time};

use crate::segment::{Head, Segment};
use crate::switch::Switch;
use crate::{Disk, folder, recovery};

const UNOFFERED: &str = ".branch";
const OFFERED: &str = ".offered";

pub fn name(id: u64) -> String {
    format!("{id:010}{UNOFFERED}")
}

/// In order.
pub fn unoffered(disk: &dyn Disk) -> io::Result<Vec<u64>> {
    let mut ids = Vec::from_iter(disk.list()?.iter().filter_map(|name| name.strip_suffix(UNOFFERED)?.parse().ok()));
    ids.sort_unstable();
    Ok(ids)
}

/// Each one's id, last log time and name, in order.
fn offered(disk: &dyn Disk) -> io::Result<Vec<(u64, Time, String)>> {
    let mut all = Vec::from_iter(disk.list()?.into_iter().filter_map(|name| {
        let (id, time) = name.strip_suffix(OFFERED)?.split_once('.')?;
        Some((id.parse().ok()?, time.parse().ok()?, name))
    }));
    all.sort_unstable();
    Ok(all)
}

pub fn next_id(disk: &dyn Disk) -> io::Result<u64> {
    Ok(unoffered(disk)?.pop().max(offered(disk)?.pop().map(|it| it.0)).map_or(0, |last| last + 1))
}

/// Makes a branch of a file that is in the folder.
pub fn leave(disk: &dyn Disk, file: &str) -> io::Result<()> {
    tracing::warn!(file, "a segment is not on the log's line, so its readings will be offered again");
    disk.rename(file, &name(next_id(disk)?)).and_then(|()| disk.sync())
}

/// Damage costs the rest of it, and raises the alarm. It was checked when it was left, so that is rare.
pub fn read(disk: &dyn Disk, id: u64) -> io::Result<Vec<Batch>> {
    read_file(disk, name(id))
}

/// It has none if its head is damaged, which reading it shows.
pub fn facts_before(disk: &dyn Disk, id: u64) -> io::Result<Arc<Facts>> {
    let file = recovery::repaired(folder::read_or_empty(disk, &name(id))?);
    Ok(Head::decode(&name(id), &file).map(|(head, _)| head.checkpoint.tip.facts).unwrap_or_default())
}

pub fn offered_times(disk: &dyn Disk, after: Time) -> io::Result<Vec<Time>> {
    let mut times = Vec::new();
    for (.., file) in offered(disk)?.into_iter().filter(|it| it.1 > after) {
        times.extend(read_file(disk, file)?.iter().map(|batch| batch.logged_at).filter(|&time| time > after));
    }
    Ok(times)
}

fn read_file(disk: &dyn Disk, name: String) -> io::Result<Vec<Batch>> {
    let mut batches = Vec::new();
    let file = recovery::repaired(folder::read_or_empty(disk, &name)?);
    let outcome = Segment::decode(&name, file).and_then(|mut segment| {
        while let Some(batch) = segment.next_records()? {
            batches.push(batch);
        }
        Ok(())
    });
    if let Err(error) = outcome {
        tracing::error!(%error, "some readings that were left behind cannot be offered again");
        folder::mark_damaged(disk, &name)?;
    }
    Ok(batches)
}

pub fn mark_offered(disk: &dyn Disk, id: u64) -> io::Result<()> {
    let time = read(disk, id)?.last().map_or(0, |batch| batch.logged_at);
    folder::if_there(disk.rename(&name(id), &format!("{id:010}.{time}{OFFERED}")))?;
    disk.sync()
}

/// Returns their ids.
pub fn offer_again(disk: &dyn Disk, switch: &mut Switch) -> io::Result<Vec<u64>> {
    let again = offered(disk)?.into_iter().map(|(id, _, file)| {
        switch.rename(file, name(id));
        id
    });
    Ok(again.collect())
}

/// Has all of them offered again, since a cut may have taken their readings. Returns the last log time among those that had been offered.
pub fn reopen_offered(disk: &dyn Disk) -> io::Result<Option<Time>> {
    let offered = offered(disk)?;
    offered.iter().try_for_each(|(id, _, file)| disk.rename(file, &name(*id)).and_then(|()| disk.sync()))?;
    Ok(offered.iter().map(|it| it.1).max())
}

/// Removes those that have been offered, and were logged before `time`.
pub fn trim(disk: &dyn Disk, time: Time) -> io::Result<()> {
    offered(disk)?.iter().filter(|it| it.1 < time).try_for_each(|(.., name)| disk.remove(name))
}

/// Removes the oldest that has been offered, and returns whether there was one.
pub fn give_up_one(disk: &dyn Disk) -> io::Result<bool> {
    offered(disk)?.first().map_or(Ok(false), |(.., name)| disk.remove(name).and_then(|()| disk.sync()).map(|()| true))
}
