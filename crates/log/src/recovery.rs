//! What is done with a damaged file: it is set aside, and replaced by what can be saved of it.
//!
//! Small damage is [repaired](crate::repair), and so is any in a segment that has a [mirror] or a [copy](copies). Otherwise the replacement has a [`Gap`] in its head, and keeps the batches
//! before the damage. The next segment's checkpoint says how the log goes on. The last segment is given a next one, if the
//! checkpoint that was saved with the totals is past the damage. Failing that, it keeps the batches after the damage too,
//! and goes on as if those between had never been logged.
//!
//! Each step leaves a folder from which the same steps can start again, so a power cut may come at any point.

use std::io;
use std::ops::Range;

use tiertrack_query::{Gap, Time};

use crate::checkpoint::Checkpoint;
use crate::disk::is_out_of_room;
use crate::reserve::with_room;
use crate::segment::{self, Head, Segment};
use crate::{Batch, Damage, Disk, Fault, copies, cut, folder, frame, length, mirror, repair};

/// Deals with the damage that would keep a log from being opened. Files of another format are left as they are.
pub fn prepare(disk: &dyn Disk) -> io::Result<()> {
    let segments = folder::span(disk)?;
    if let Some(last) = segments.clone().next_back() {
        refuse_other_formats(&folder::segment_name(last), &bytes_of(disk, last)?)?;
    }
    recover_note(disk)?;
    // Last segments that are missing leave no other trace than their mirrors.
    let mut end = folder::mirrors(disk)?.into_iter().fold(segments.end, |end, it| end + u64::from(it == end));
    let noted = length::check(disk, end.checked_sub(1))?;
    while end > segments.start && !recover_last(disk, segments.start..end, noted)? {
        end -= 1;
    }
    let absent = folder::absent(disk, segments.start..end)?;
    absent.into_iter().try_for_each(|number| recover_sealed(disk, segments.start..end, number).map(drop))
}

/// Whether a segment's checksums all match, which is far quicker than decoding it. Returns its head if so.
pub fn check(disk: &dyn Disk, number: u64) -> io::Result<Option<Head>> {
    let file = bytes_of(disk, number)?;
    let Ok((head, mut offset)) = Head::decode(number, &file) else { return Ok(None) };
    if head.packed && offset == file.len() {
        return Ok(None);
    }
    while offset < file.len() {
        let Ok((_, end)) = frame::decode(head.salt, &file, offset) else { return Ok(None) };
        offset = end;
    }
    Ok(Some(head))
}

/// Repairs a segment other than the last, if that can be done with no loss. Returns whether it did.
pub fn repair_sealed(disk: &dyn Disk, number: u64) -> io::Result<bool> {
    let (file, next) = (bytes_of(disk, number)?, head_or_copy(disk, number + 1)?);
    let joins_up = |file: &[u8]| {
        let (Some((head, end)), next) = (read_through(number, file), next.as_ref()) else { return false };
        head.gap.is_some() || next.is_none_or(|next| next.checkpoint.tip == end.tip)
    };
    let fixed = Some(repaired(number, file.clone())).filter(|fixed| *fixed != file && joins_up(fixed));
    // Only the next checkpoint can show that a mirror is whole. That too may be left only in a mirror.
    let mirrored_next = || Some(Head::decode(number + 1, &mirror::merged(disk, number + 1, &[])?).ok()?.0);
    let is_whole = |merged: &Vec<u8>| {
        let ends = read_through(number, merged).zip(next.clone().or_else(mirrored_next));
        ends.is_some_and(|((_, end), next)| next.checkpoint.tip == end.tip)
    };
    let whole = |own: &[u8]| mirror::merged(disk, number, own).filter(is_whole);
    // A packed file that has lost its head would pass for another history.
    let mirrored = || whole(&file).or_else(|| whole(&[])).filter(|_| !joins_up(&file));
    let copied = || {
        let copy = Some(copies::read(disk, number)).filter(|copy| !copy.is_empty() && !joins_up(&file))?;
        let spliced = copies::spliced(&file, &copy);
        [repaired(number, copy)].into_iter().chain(spliced).find(|it| joins_up(it))
    };
    match fixed.or_else(mirrored).or_else(copied) {
        Some(fixed) => replace(disk, number, &file, &fixed, None).map(|()| true),
        None => Ok(false),
    }
}

/// Repairs a segment other than the last, or gives it a gap. Returns whether it had damage of its own.
pub fn recover_sealed(disk: &dyn Disk, segments: Range<u64>, number: u64) -> io::Result<bool> {
    if repair_sealed(disk, number)? {
        return Ok(true);
    }
    let (file, next) = (bytes_of(disk, number)?, head_of(disk, number + 1)?);
    let adds_up = |file: &[u8]| match (read_through(number, file), &next) {
        // Fewer readings mean that the file was cut short. Any other mismatch may be the next segment's fault.
        (Some((head, end)), Some(next)) if head.gap.is_none() => end.tip.mark.count >= next.checkpoint.tip.mark.count,
        (read, _) => read.is_some(),
    };
    if check(disk, number)?.is_some() && adds_up(&file) {
        return Ok(false);
    }

    let mut later = (number + 1..segments.end).filter_map(|later| head_or_copy(disk, later).transpose());
    let after = later.next().ok_or_else(|| Fault::Missing.at(&folder::segment_name(segments.end - 1), 0))??.checkpoint;
    let (head, mut batches) = (head_of(disk, number)?, good_start(number, &file));
    let head = head.map_or_else(|| new_head(disk, segments.start, number), Ok)?;
    drop_last_time(&mut batches);
    let gap = Gap {
        after: last_time(&head, &batches),
        to: after.last_time.unwrap_or(-1),
        newest: after.newest.unwrap_or(-1),
        end: Default::default(),
    };
    rewrite(disk, &file, head, &batches, gap).map(|()| true)
}

/// Returns whether the last segment is still there. If nothing in it is readable, the log ends before it, like an old copy.
fn recover_last(disk: &dyn Disk, segments: Range<u64>, noted: Option<(u64, u64)>) -> io::Result<bool> {
    let number = segments.end - 1;
    let noted = noted.filter(|it| it.0 == number).map(|it| it.1);
    let mut file = bytes_of(disk, number)?;
    // Only a copy of a live folder ends in a packed segment, and that segment is whole.
    let is_packed = read_through(number, &file).is_some_and(|(head, _)| head.packed);
    if let Some(merged) = mirror::merged_last(disk, number, &file, noted).filter(|merged| *merged != file && !is_packed)
    {
        match merged.starts_with(&file) {
            // A copy of a live folder may have taken the mirror a moment after the segment.
            true => mend(disk, number, &file, &merged)?,
            false => replace(disk, number, &file, &merged, None)?,
        }
        file = merged;
    }
    let opens = |file: &[u8]| Segment::decode(number, file.to_vec()).and_then(|mut it| it.recover()).is_ok();
    // This comes first, since a flipped bit in the last frame would pass for a torn write.
    let fixed = repaired(number, file.clone());
    if fixed != file && opens(&fixed) {
        return replace(disk, number, &file, &fixed, None).map(|()| true);
    }
    if let Ok((head, (_, end))) =
        Segment::decode(number, file.clone()).and_then(|mut it| Ok((it.head.clone(), it.recover()?)))
    {
        if head.packed || is_only_torn(disk, &head, &file, end) {
            return Ok(true);
        }
        return cut::begin(disk).and_then(|()| replace(disk, number, &file, &file[..end], None)).map(|()| true);
    }

    let (own_head, mut batches) = (head_of(disk, number)?, good_start(number, &file));
    let head = own_head.clone().map_or_else(|| new_head(disk, segments.start, number), Ok)?;
    if frame::survivors(&file).last().is_none_or(|(_, payload)| payload.as_ptr_range().end != file.as_ptr_range().end) {
        cut::begin(disk)?;
    }
    let mut later = good_end(&file, batches.len());
    // A next segment must begin past the damage, and past all that stays in this one, or both would hold the same readings.
    let edge = batches.last().into_iter().chain(later.first()).max_by_key(|batch| batch.logged_at);
    let saved =
        edge.zip(folder::read_totals(disk)).filter(|(edge, (saved, _))| saved.last_time >= Some(edge.logged_at));
    if let Some((&Batch { boot, .. }, (checkpoint, _))) = saved {
        let rest = Vec::from_iter(later.iter().filter(|batch| Some(batch.logged_at) > checkpoint.last_time).cloned());
        let next =
            encode(&Head { number: number + 1, salt: boot ^ head.salt, packed: false, checkpoint, gap: None }, &rest);
        if read_through(number + 1, &next).is_some() {
            with_room(disk, number, || folder::replace(disk, &folder::segment_name(number + 1), &next))?;
            return recover_sealed(disk, segments.start..number + 2, number).map(|_| true);
        }
    }
    let Some(&Batch { logged_at: to, boot, .. }) = later.first() else {
        if own_head.is_none() && (number > segments.start || number == 0) {
            tracing::error!(file = folder::segment_name(number), "set aside the last segment, which is unreadable");
            return folder::remove_to_aside(disk, number).map(|()| false);
        }
        // Nothing says how far the damage runs, so it can only be cut off.
        return replace(disk, number, &file, &encode(&head, &batches), head.gap).map(|()| true);
    };
    drop_last_time(&mut batches);
    let after = last_time(&head, &batches);
    let to = to.max(after);
    later.retain(|batch| batch.logged_at > to);
    batches.extend([Batch::of_readings(to, boot, Vec::new())].into_iter().chain(later));
    // A depot takes no reading that is more than a minute ahead of it.
    let newest = head.checkpoint.newest.unwrap_or(-1).max(to.saturating_add(60_000));
    rewrite(disk, &file, head, &batches, Gap { after, to, newest, end: Default::default() }).map(|()| true)
}

/// Whether what follows the last good frame cannot have been acknowledged. It is then too short for a batch, or stops short of
/// the length in its own header, or is missing from a mirror that has every frame.
fn is_only_torn(disk: &dyn Disk, head: &Head, file: &[u8], end: usize) -> bool {
    /// A header, six bytes of log time, a boot, a count, and one byte for each part of a reading.
    const SHORTEST_BATCH: usize = frame::HEADER + 11;
    file.len() - end < SHORTEST_BATCH
        || frame::header(head.salt, file, end).is_ok_and(|(wanted, _)| wanted > file.len())
        || mirror::whole_length(disk, head.number) == Some(end)
}

/// Repairs the note, or else puts its copy in its place. With neither, the depot asks the root for a new one.
pub fn recover_note(disk: &dyn Disk) -> io::Result<()> {
    match folder::read_note(disk, folder::NOTE) {
        Err(error) if Damage::of(&error).is_some() => tracing::error!(%error, "setting the note aside"),
        outcome => return outcome.map(drop),
    }
    let file = or_empty(folder::read(disk, folder::NOTE, 2 * frame::MAX_PAYLOAD))?;
    refuse_other_formats(folder::NOTE, &file)?;
    folder::set_aside(disk, folder::NOTE, &file)?;
    let mut fixed = file;
    repair::first(&mut fixed);
    let note = folder::decode_note(folder::NOTE, &fixed).ok();
    match note.or_else(|| folder::read_note(disk, folder::NOTE_COPY).ok().flatten()) {
        Some(note) => folder::write_note(disk, folder::NOTE, &note),
        None if disk.list()?.iter().any(|name| name == folder::NOTE) => {
            disk.remove(folder::NOTE).and_then(|()| disk.sync())
        }
        None => Ok(()),
    }
}

fn refuse_other_formats(name: &str, file: &[u8]) -> io::Result<()> {
    match frame::first(name, file) {
        Err(error) => match Damage::of(&error).map(|damage| damage.fault) {
            Some(Fault::Version(other)) if !frame::is_flipped_version(other) => Err(error),
            _ => Ok(()),
        },
        Ok(_) => Ok(()),
    }
}

fn bytes_of(disk: &dyn Disk, number: u64) -> io::Result<Vec<u8>> {
    or_empty(segment::read_file(disk, number, segment::MAX_FILE))
}

/// A file that is missing, or that the disk cannot read, has no bytes.
fn or_empty(file: io::Result<Vec<u8>>) -> io::Result<Vec<u8>> {
    file.or_else(|error| if Damage::of(&error).is_some() { Ok(Vec::new()) } else { Err(error) })
}

pub fn repaired(number: u64, mut file: Vec<u8>) -> Vec<u8> {
    let mut offset = repair::first(&mut file);
    if let Ok((head, _)) = Head::decode(number, &file) {
        while let Some(start) = offset.filter(|&start| start < file.len()) {
            offset = repair::frame(head.salt, &mut file, start, head.packed);
        }
    }
    file
}

/// A segment's head, even if that needs repair.
fn head_of(disk: &dyn Disk, number: u64) -> io::Result<Option<Head>> {
    let mut file = bytes_of(disk, number)?;
    repair::first(&mut file);
    Ok(Head::decode(number, &file).ok().map(|(head, _)| head))
}

fn head_or_copy(disk: &dyn Disk, number: u64) -> io::Result<Option<Head>> {
    Ok(head_of(disk, number)?.or_else(|| Some(Head::decode(number, &copies::read(disk, number)).ok()?.0)))
}

/// A segment's head and the checkpoint at its end, if all of it can be read.
fn read_through(number: u64, file: &[u8]) -> Option<(Head, Checkpoint)> {
    let mut segment = Segment::decode(number, file.to_vec()).ok()?;
    let mut end = segment.head.checkpoint.clone();
    while let Some(batch) = segment.next().ok()? {
        end.apply(&batch, |_| ()).ok()?;
    }
    Some((segment.head, end))
}

/// A head for a segment that has lost its own, from as much as can be read before it.
fn new_head(disk: &dyn Disk, first: u64, number: u64) -> io::Result<Head> {
    let mut checkpoint = Checkpoint::default();
    if let Some(earlier) = (first..number).rev().find_map(|earlier| head_of(disk, earlier).transpose()).transpose()? {
        let file = bytes_of(disk, earlier.number)?;
        let fixed =
            Some(repaired(earlier.number, file.clone())).filter(|it| read_through(earlier.number, it).is_some());
        checkpoint = earlier.checkpoint;
        for batch in good_start(earlier.number, &fixed.unwrap_or(file)) {
            checkpoint.apply(&batch, |_| ()).expect("these batches were applied once already");
        }
    }
    Ok(Head { number, salt: checkpoint.tip.mark.boot.wrapping_add(number), packed: false, checkpoint, gap: None })
}

/// The batches before the first damage.
fn good_start(number: u64, file: &[u8]) -> Vec<Batch> {
    let Ok(mut segment) = Segment::decode(number, file.to_vec()) else { return Vec::new() };
    let mut end = segment.head.checkpoint.clone();
    std::iter::from_fn(|| segment.next().ok()?.filter(|batch| end.apply(batch, |_| ()).is_ok())).collect()
}

/// The last unbroken run of batches in a plain segment, leaving out the `before_damage` batches that it starts with.
fn good_end(file: &[u8], before_damage: usize) -> Vec<Batch> {
    let (mut run, mut end) = (Vec::new(), Checkpoint::default());
    for (follows, payload) in frame::survivors(file).into_iter().skip(before_damage) {
        let batch = segment::from_plain(payload).ok();
        if !follows || batch.is_none() {
            (run, end) = Default::default();
        }
        run.extend(batch.filter(|batch| end.apply(batch, |_| ()).is_ok()));
    }
    run
}

/// A lost batch may share its log time with the one before it, and a gap takes a log time whole or not at all.
fn drop_last_time(batches: &mut Vec<Batch>) {
    let last = batches.last().map(|batch| batch.logged_at);
    batches.retain(|batch| Some(batch.logged_at) < last);
}

fn last_time(head: &Head, batches: &[Batch]) -> Time {
    batches.last().map(|batch| batch.logged_at).or(head.checkpoint.last_time).unwrap_or(-1)
}

/// A head has room for one gap, so a second one is joined to the first.
fn rewrite(disk: &dyn Disk, old: &[u8], head: Head, batches: &[Batch], new: Gap) -> io::Result<()> {
    let join = |old: Gap| Gap {
        after: old.after.min(new.after),
        to: old.to.max(new.to),
        newest: old.newest.max(new.newest),
        ..new
    };
    let gap = head.gap.map_or(new, join);
    let kept = batches.iter().filter(|batch| !gap.holds(batch.logged_at) || batch.is_empty());
    let file = encode(&Head { gap: Some(gap), ..head.clone() }, &Vec::from_iter(kept.cloned()));
    replace(disk, head.number, old, &file, Some(gap))
}

fn encode(head: &Head, batches: &[Batch]) -> Vec<u8> {
    let mut file = Head { packed: false, ..head.clone() }.encode();
    for batch in batches {
        file.extend(frame::encode(head.salt, file.len(), &segment::to_plain(batch)));
    }
    file
}

fn replace(disk: &dyn Disk, number: u64, old: &[u8], new: &[u8], gap: Option<Gap>) -> io::Result<()> {
    let file = folder::segment_name(number);
    folder::set_aside(disk, &file, old)?;
    match gap {
        Some(Gap { after, to, .. }) => {
            folder::mark_gap(disk, number)?;
            tracing::error!(
                file,
                from = after + 1,
                to,
                "set aside a damaged segment; the readings logged in this range are gone"
            );
        }
        None => tracing::error!(file, "set aside a damaged segment, and repaired it"),
    }
    if gap.is_none() {
        return mend(disk, number, old, new);
    }
    let write = || with_room(disk, number, || folder::replace(disk, &file, new));
    // Its mirror could not make it good.
    write().or_else(|error| {
        let has_made_room = is_out_of_room(&error) && disk.remove(&folder::mirror_name(number)).is_ok();
        if has_made_room { disk.sync().and_then(|()| write()) } else { Err(error) }
    })
}

/// Gives a segment back the bytes that it should have. Whatever those were worked out from is still there if this stops
/// half way, so on a full disk it can be done in place.
fn mend(disk: &dyn Disk, number: u64, old: &[u8], new: &[u8]) -> io::Result<()> {
    let file = folder::segment_name(number);
    match folder::replace(disk, &file, new) {
        Err(error) if is_out_of_room(&error) => with_room(disk, number, || folder::write_over(disk, &file, old, new)),
        outcome => outcome,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tiertrack_query::Reading;

    use super::*;
    use crate::{Directory, DiskLog};

    #[test]
    fn readings_that_an_earlier_recovery_left_in_two_segments_are_read_once() {
        let batch = |time| Batch::of_readings(time, 7, vec![Reading { sensor: 0, time, value: time }]);
        let (batches, mut saved) = (Vec::from_iter((1..=9).map(batch)), Checkpoint::default());
        batches[..3].iter().for_each(|batch| saved.apply(batch, |_| ()).unwrap());
        // The gap ended before it began, unless it was joined to an earlier one.
        for (after, lost) in [(8, None), (2, Some(3))] {
            let path = tempfile::tempdir().unwrap();
            let disk = Arc::new(Directory::lock(path.path()).unwrap());
            let head = |number, checkpoint| Head { number, salt: 1, packed: false, checkpoint, gap: None };
            rewrite(
                &*disk,
                &[],
                head(0, Checkpoint::default()),
                &batches[..8],
                Gap { after, to: 3, newest: 3, end: Default::default() },
            )
            .unwrap();
            folder::replace(&*disk, &folder::segment_name(1), &encode(&head(1, saved.clone()), &batches[3..])).unwrap();
            let log = DiskLog::recovering(disk, 600).unwrap().reader();
            for (after, to) in (0..=9).flat_map(|after| (after..=9).map(move |to| (after, to))) {
                let read = Vec::from_iter(log.scan(after, to).unwrap().map(|batch| batch.unwrap().logged_at));
                assert_eq!(read, Vec::from_iter((after + 1..=to).filter(|&time| Some(time) != lost)));
            }
        }
    }
}
