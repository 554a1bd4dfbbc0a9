//! What is done with a damaged file: it is set aside, and replaced by what can be saved of it.
//!
//! Small damage is [repaired](crate::repair), and so is any in a segment that has a [mirror] or a [copy](copies). Otherwise the
//! batches before the damage stay as a piece, and the line has a gap up to the next checkpoint. For the last segment that may be the
//! one which was saved with the totals. Failing that, nothing says what marks the later batches had. So the line is [cut] at the
//! damage, and they become a branch.
//!
//! Each step leaves a folder from which the same steps can start again, so a power cut may come at any point.

use std::io;

use crate::checkpoint::Checkpoint;
use crate::disk::is_out_of_room;
use crate::names::{Listing, SegmentId};
use crate::rebase::packed;
use crate::reserve::with_room;
use crate::segment::{self, Head, Segment};
use crate::{
    Batch, Damage, Disk, Fault, branches, copies, cut, folder, frame, length, mirror, repair, switch, unreadable,
    unsynced,
};

/// Deals with the damage that would keep a log from being opened. Files of another format are left as they are.
pub fn prepare(disk: &dyn Disk) -> io::Result<()> {
    if let Some(last) = Listing::read(disk)?.line().pop() {
        unreadable::prepare(disk, last)?;
        refuse_other_formats(&last.name(), &bytes_of(disk, last)?)?;
    }
    recover_note(disk)?;
    switch::finish(disk)?;
    let listing = Listing::read(disk)?;
    listing.strays().try_for_each(|id| branches::leave(disk, &id.name()))?;
    let mut line = listing.line();
    let noted = length::check(disk, line.last().map(|last| last.number))?;
    while let Some(last) = line.pop() {
        if recover_last(disk, last, noted)? {
            let line = [line, vec![last]].concat();
            let mut absent = line.windows(2).rev().filter(|pair| !listing.has(&pair[0].name()));
            absent.try_for_each(|pair| recover_sealed(disk, pair[0], pair[1]).map(drop))?;
            break;
        }
    }
    // A marker that a segment must follow has lost that segment, so it gets one that goes on from whatever is left.
    let listing = Listing::read(disk)?;
    let (present, absent): (Vec<_>, Vec<_>) = listing.line().into_iter().partition(|id| listing.has(&id.name()));
    if let Some((last, others)) = absent.split_last() {
        others.iter().try_for_each(|id| folder::mark(disk, &id.gap_marker()))?;
        let end = present.last().map(|&id| Segment::read(disk, id)?.recover()).transpose()?.unwrap_or_default().0;
        let head = Head::new(last.number, end.tip.mark.boot, end).encode();
        with_room(disk, *last, || folder::replace(disk, &last.name(), &head))?;
    }
    unsynced::end(disk)
}

/// Whether a segment's checksums all match, which is far quicker than decoding it. Returns its head if so.
pub fn check(disk: &dyn Disk, id: SegmentId) -> io::Result<Option<Head>> {
    let file = bytes_of(disk, id)?;
    let Ok((head, start)) = Head::decode(&id.name(), &file) else { return Ok(None) };
    let end = end_of_good_frames(&head, &file, start);
    Ok((end == file.len() && !(head.packed && end == start)).then_some(head))
}

fn end_of_good_frames(head: &Head, file: &[u8], start: usize) -> usize {
    std::iter::successors(Some(start), |&at| Some(frame::decode(head.salt, file, at).ok()?.1)).last().unwrap_or(start)
}

/// Repairs a segment that is no longer appended to, if that can be done with no loss. Returns whether it did.
pub fn repair_sealed(disk: &dyn Disk, id: SegmentId, next: Option<SegmentId>) -> io::Result<bool> {
    let (file, next) = (bytes_of(disk, id)?, joined_checkpoint(disk, id, next)?);
    let is_whole = |file: &[u8]| adds_up(id, file, next.as_ref());
    let is_sound = |file: &[u8]| is_whole(file) != Some(false);
    let fixed = Some(repaired(file.clone())).filter(|fixed| *fixed != file && is_sound(fixed));
    // A mirror may be short, so something must show that it is not.
    let merged = |own: &[u8]| Ok(mirror::merged(disk, id, own)?.filter(|merged| is_whole(merged) == Some(true)));
    let copied = || {
        let Some(copy) = Some(copies::read(disk, id)?).filter(|copy| !copy.is_empty()) else { return Ok(None) };
        let spliced = copies::spliced(&file, &copy);
        Ok([repaired(copy)].into_iter().chain(spliced).find(|it| is_sound(it)))
    };
    let mut attempts: Vec<io::Result<_>> = vec![Ok(fixed)];
    if !is_sound(&file) {
        // A packed file that has lost its head would pass for another history.
        attempts.extend([merged(&file), merged(&[]), copied()]);
    }
    match attempts.iter().flatten().flatten().next() {
        Some(fixed) => replace(disk, id, &file, fixed).map(|()| true),
        // One that could not be read may yet make it good.
        None => attempts.into_iter().try_for_each(|attempt| attempt.map(drop)).map(|()| false),
    }
}

/// Repairs a segment other than the last, or else takes it off the line. Returns what stands in its place, unless it had no damage of
/// its own.
pub fn recover_sealed(disk: &dyn Disk, id: SegmentId, next: SegmentId) -> io::Result<Option<Vec<SegmentId>>> {
    if repair_sealed(disk, id, Some(next))? {
        return Ok(Some(vec![id]));
    }
    let (file, joined) = (bytes_of(disk, id)?, joined_checkpoint(disk, id, Some(next))?);
    // Fewer records mean that the file was cut short. Any other mismatch may be the next segment's fault.
    let is_long_enough = |end: Checkpoint| joined.as_ref().is_none_or(|it| end.tip.mark.count >= it.tip.mark.count);
    if check(disk, id)?.is_some() && read_through(id, &file).is_some_and(|(_, end)| is_long_enough(end)) {
        return Ok(None);
    }
    let (mut batches, mut saved) = (good_start(id, &file), Vec::new());
    batches.retain(|batch| joined.as_ref().is_none_or(|next| Some(batch.logged_at) <= next.last_time));
    drop_last_time(&mut batches);
    // They could not make it good, and a full disk needs their room.
    forget_guards(disk, id)?;
    if let Some(Head { checkpoint, .. }) = head_in(id, file.clone()).filter(|_| batches.iter().any(|it| !it.is_empty()))
    {
        let from = checkpoint.tip.mark.count;
        let piece = SegmentId::piece(id.number, from, from + batches.iter().map(|it| it.len() as u64).sum::<u64>());
        let contents = packed(id.number, checkpoint, &batches)?;
        with_room(disk, id, || folder::replace(disk, &piece.name(), &contents))?;
        saved.push(piece);
    }
    folder::mark_damaged(disk, &id.name())?;
    if !id.is_piece() {
        folder::mark(disk, &id.gap_marker())?;
    }
    tracing::error!(file = id.name(), "set aside a damaged segment; what it held must be fetched, or is lost");
    folder::remove_to_aside(disk, &id.name()).map(|()| Some(saved))
}

/// Returns whether the line still reaches this far. If nothing in it is readable, the log ends before it, like an old copy.
fn recover_last(disk: &dyn Disk, id: SegmentId, noted: Option<(u64, u64)>) -> io::Result<bool> {
    // Only a copy of a live folder, or one that has lost its last segment, ends in a packed one.
    if !copies::read(disk, id)?.is_empty() {
        repair_sealed(disk, id, None)?;
    }
    let (name, noted) = (id.name(), noted.filter(|it| it.0 == id.number).map(|it| it.1));
    let mut file = bytes_of(disk, id)?;
    let is_packed = read_through(id, &file).is_some_and(|(head, _)| head.packed);
    if let Some(merged) = mirror::merged_last(disk, id, &file, noted)?.filter(|merged| *merged != file && !is_packed) {
        match merged.starts_with(&file) {
            // A copy of a live folder may have taken the mirror a moment after the segment.
            true => mend(disk, id, &file, &merged)?,
            false => replace(disk, id, &file, &merged)?,
        }
        file = merged;
    }
    if let Some(length) = unsynced::from(disk, id.number)?
        && let Ok((head, start)) = Head::decode(&name, &file)
        && let end = end_of_good_frames(&head, &file, start)
        && end >= length
    {
        return mend(disk, id, &file[..length], &file[..end]).map(|()| true);
    }
    let opened = |file: &[u8]| Segment::decode(&name, file.to_vec()).and_then(|mut it| Ok((it.recover()?.1, it.head)));
    // This comes first, since a flipped bit in the last frame would pass for a torn write.
    let fixed = repaired(file.clone());
    if fixed != file && opened(&fixed).is_ok() {
        replace(disk, id, &file, &fixed)?;
        file = fixed;
    }
    match opened(&file) {
        Ok((end, head)) if head.packed || is_only_torn(disk, id, &head, &file, end)? => Ok(true),
        Ok((end, _)) => cut::begin(disk, None).and_then(|()| replace(disk, id, &file, &file[..end])).map(|()| true),
        Err(_) => cut_at_damage(disk, id, &file),
    }
}

fn cut_at_damage(disk: &dyn Disk, id: SegmentId, file: &[u8]) -> io::Result<bool> {
    let mut batches = good_start(id, file);
    let later = good_end(file, batches.len());
    let is_last = |(_, payload): &(bool, &[u8])| payload.as_ptr_range().end == file.as_ptr_range().end;
    let is_end_lost = later.is_empty() || !frame::survivors(file).last().is_some_and(is_last);
    let after = |time| Vec::from_iter(later.iter().filter(|batch| Some(batch.logged_at) > time).cloned());

    // A next segment must begin past the damage, and past all that stays in this one, or both would hold the same readings.
    let edge = batches.last().into_iter().chain(later.first()).max_by_key(|batch| batch.logged_at);
    let saved =
        edge.zip(folder::read_totals(disk)?).filter(|(edge, (saved, _))| saved.last_time >= Some(edge.logged_at));
    if let Some((edge, (checkpoint, _))) = saved {
        let (next, rest) =
            (SegmentId::numbered(Listing::read(disk)?.next_number(Some(id))), after(checkpoint.last_time));
        let contents = segment::encode(&Head::new(next.number, edge.boot, checkpoint), &rest)?;
        if read_through(next, &contents).is_some() {
            if is_end_lost {
                cut::begin(disk, None)?;
            }
            with_room(disk, id, || folder::replace(disk, &next.name(), &contents))?;
            return recover_sealed(disk, id, next).map(|_| true);
        }
    }

    if let Some(first) = later.first() {
        let left = after(Some(first.logged_at));
        if left.iter().any(|batch| !batch.is_empty()) {
            let (branch, contents) =
                (branches::name(branches::next_id(disk)?), packed(0, Checkpoint::default(), &left)?);
            with_room(disk, id, || folder::replace(disk, &branch, &contents))?;
        }
        cut::begin_to(disk, first.logged_at)?;
    }
    if is_end_lost || disk.list()?.iter().any(|name| name == cut::OPEN) {
        cut::begin(disk, later.last().map(|last| last.logged_at))?;
    }
    forget_guards(disk, id)?;
    let Some(head) = head_in(id, file.to_vec()).filter(|_| !id.is_piece()) else {
        tracing::error!(file = id.name(), "set aside the last segment, which is unreadable");
        folder::mark_damaged(disk, &id.name())?;
        return folder::remove_to_aside(disk, &id.name()).map(|()| false);
    };
    if !later.is_empty() {
        drop_last_time(&mut batches);
    }
    replace(disk, id, file, &segment::encode(&head, &batches)?).map(|()| true)
}

/// Whether what follows the last good frame cannot have been acknowledged. It is then too short for a batch, or stops short of
/// the length in its own header, or is missing from a mirror that has every frame.
fn is_only_torn(disk: &dyn Disk, id: SegmentId, head: &Head, file: &[u8], end: usize) -> io::Result<bool> {
    /// A header, six bytes of log time, a boot, a count, and one byte for each part of a reading.
    const SHORTEST_BATCH: usize = frame::HEADER + 11;
    Ok(file.len() - end < SHORTEST_BATCH
        || frame::header(head.salt, file, end).is_ok_and(|(wanted, _)| wanted > file.len())
        || mirror::whole_length(disk, id)? == Some(end))
}

/// Repairs the note, or else puts its copy in its place. With neither, the depot asks the root for a new one.
pub fn recover_note(disk: &dyn Disk) -> io::Result<()> {
    match folder::read_note(disk, folder::NOTE) {
        Err(error) if Damage::of(&error).is_some() => tracing::error!(%error, "setting the note aside"),
        outcome => return outcome.map(drop),
    }
    let file = folder::read_or_empty(disk, folder::NOTE)?;
    refuse_other_formats(folder::NOTE, &file)?;
    let mut fixed = file.clone();
    repair::first(&mut fixed);
    let note = folder::decode_note(folder::NOTE, &fixed).map(Some);
    let note = note.or_else(|_| folder::read_spare_note(disk, folder::NOTE_COPY))?;
    folder::set_aside(disk, folder::NOTE, &file)?;
    match note {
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

fn bytes_of(disk: &dyn Disk, id: SegmentId) -> io::Result<Vec<u8>> {
    folder::read_or_empty(disk, &id.name())
}

pub fn repaired(mut file: Vec<u8>) -> Vec<u8> {
    let mut offset = repair::first(&mut file);
    if let Ok((head, _)) = Head::decode("", &file) {
        while let Some(start) = offset.filter(|&start| start < file.len()) {
            offset = repair::frame(head.salt, &mut file, start, head.packed);
        }
    }
    file
}

/// A segment's head, even if that needs repair.
fn head_in(id: SegmentId, mut file: Vec<u8>) -> Option<Head> {
    repair::first(&mut file);
    Head::decode(&id.name(), &file).ok().map(|(head, _)| head)
}

/// The checkpoint that a segment must add up to, from whichever of the next one's files has it.
pub fn joined_checkpoint(disk: &dyn Disk, id: SegmentId, next: Option<SegmentId>) -> io::Result<Option<Checkpoint>> {
    let Some(next) = next.filter(|&next| id.joins(next)) else { return Ok(None) };
    let head = |name: &String| folder::read_or_empty(disk, name).map(|file| head_in(next, file)).transpose();
    Ok([next.name(), next.copy(), next.mirror()].iter().find_map(head).transpose()?.map(|head| head.checkpoint))
}

/// Whether a segment can be read, and ends where it should. `None` if it can, and nothing says where that is.
pub fn adds_up(id: SegmentId, file: &[u8], next: Option<&Checkpoint>) -> Option<bool> {
    let Some((head, Checkpoint { tip, .. })) = read_through(id, file) else { return Some(false) };
    let by_next = next.filter(|_| !head.was_damaged()).map(|it| it.tip.mark == tip.mark && it.tip.last == tip.last);
    by_next.or(head.summary.map(|summary| summary.end == tip.mark))
}

/// A segment's head and the checkpoint at its end, if all of it can be read.
fn read_through(id: SegmentId, file: &[u8]) -> Option<(Head, Checkpoint)> {
    let mut segment = Segment::decode(&id.name(), file.to_vec()).ok()?;
    let mut end = segment.head.checkpoint.clone();
    while let Some(batch) = segment.next().ok()? {
        end.apply(&batch, |_| ()).ok()?;
    }
    Some((segment.head, end))
}

/// The batches before the first damage.
fn good_start(id: SegmentId, file: &[u8]) -> Vec<Batch> {
    let Ok(mut segment) = Segment::decode(&id.name(), file.to_vec()) else { return Vec::new() };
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

fn forget_guards(disk: &dyn Disk, id: SegmentId) -> io::Result<()> {
    [id.mirror(), id.copy()].iter().try_for_each(|name| folder::if_there(disk.remove(name)))?;
    disk.sync()
}

fn replace(disk: &dyn Disk, id: SegmentId, old: &[u8], new: &[u8]) -> io::Result<()> {
    folder::set_aside(disk, &id.name(), old)?;
    tracing::error!(file = id.name(), "set aside a damaged segment, and put what could be saved in its place");
    mend(disk, id, old, new)
}

/// Gives a segment back the bytes that it should have. Whatever those were worked out from is still there if this stops
/// half way, so on a full disk it can be done in place.
fn mend(disk: &dyn Disk, id: SegmentId, old: &[u8], new: &[u8]) -> io::Result<()> {
    match folder::replace(disk, &id.name(), new) {
        Err(error) if is_out_of_room(&error) => with_room(disk, id, || folder::write_over(disk, &id.name(), old, new)),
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
        for (after, lost) in [(8i64, None), (2, Some(3))] {
            let path = tempfile::tempdir().unwrap();
            let disk = Arc::new(Directory::lock(path.path()).unwrap());
            let [first, second] = [0, 1].map(SegmentId::numbered);
            let head = Head::new(0, 1, Checkpoint::default());
            let mut old = frame::begin_file(&segment::with_trailer(&head, Some([after, 3, 3])));
            for batch in batches[..8].iter().filter(|batch| Some(batch.logged_at) != lost) {
                old.extend(frame::encode(head.salt, old.len(), &segment::to_plain(batch)));
            }
            folder::replace(&*disk, &first.name(), &old)
                .and_then(|()| folder::mark(&*disk, &first.gap_marker()))
                .unwrap();
            let next = segment::encode(&Head::new(1, 0, saved.clone()), &batches[3..]).unwrap();
            folder::replace(&*disk, &second.name(), &next).unwrap();
            let log = DiskLog::recovering(disk, 600).unwrap().reader();
            for (after, to) in (0..=9).flat_map(|after| (after..=9).map(move |to| (after, to))) {
                let read = Vec::from_iter(log.scan(after, to).unwrap().map(|batch| batch.unwrap().logged_at));
                assert_eq!(read, Vec::from_iter((after + 1..=to).filter(|&time| Some(time) != lost)));
            }
        }
    }
}
