//! How long the last segment is, noted in a file of its own.
//!
//! A segment that has been cut short at a frame is a valid older log, and so is its mirror. Only something else can show that
//! there was more. The note is written over after each frame is synced, so it never claims too much. It is seldom synced itself.
//!
//! A copy of a live folder may take the note later than the segment. So the note names its own file, and gives no length in another.
//!
//! It also has the last log time. The stretch that is listed for a lost end must run that far, and a slow clock would end it sooner.
//! If the machine has run since, the note is exact, and then its last record shows just where the loss ends.

use std::io;

use tiertrack_query::{Cut, Millis, Time};

use crate::checkpoint::Checkpoint;
use crate::names::SegmentId;
use crate::segment::{Head, Segment};
use crate::{Disk, DiskFile, Fault, copies, cut, folder, frame, mirror, sealed};

pub const NAME: &str = "length";
/// Its name from the start of a recovery, which may shorten the segment, until any cut is complete.
const FORMER: &str = "length.former";
/// No reading is logged longer than this after the time that a power cut would leave in the note. A reboot takes longer, so
/// allowing for that does not put the log ahead of a true clock.
const MOST_UNSYNCED: Millis = 5000;

pub struct Length {
    file: Box<dyn DiskFile>,
    identity: u64,
    machine_boot: u64,
    synced_to: Option<Time>,
}

impl Length {
    pub fn open(disk: &dyn Disk) -> io::Result<Length> {
        let file = disk.open(NAME)?;
        drop(disk.sync());
        Ok(Length { file, identity: disk.identity(NAME)?, machine_boot: machine_boot(disk), synced_to: None })
    }

    /// A note that could not be written must not pass for exact, so it is removed.
    pub fn note(mut self, disk: &dyn Disk, number: u64, bytes: usize, end: &Checkpoint) -> Option<Length> {
        let [time, last_record] = [end.last_time, end.tip.last_logged_at()].map(|time| time.unwrap_or(-1) as u64);
        let payload = [self.identity, number, bytes as u64, time, self.machine_boot, last_record].map(u64::to_le_bytes);
        let written = self.file.write(0, &frame::begin_file(payload.as_flattened()));
        written.inspect_err(|_| drop(disk.remove(NAME))).ok().map(|()| self)
    }

    /// Call once a batch of readings has been noted.
    pub fn sync_if_due(&mut self, time: Time) {
        if self.synced_to.is_none_or(|synced| time - synced > MOST_UNSYNCED) {
            drop(self.file.sync());
            self.synced_to = Some(time);
        }
    }
}

fn machine_boot(disk: &dyn Disk) -> u64 {
    disk.machine_boot().map_or(0, |boot| crc32fast::hash(boot.as_bytes()).into())
}

fn words(disk: &dyn Disk, name: &str) -> io::Result<Option<[u64; 5]>> {
    Ok(all_words(disk, name)?.first_chunk().copied())
}

/// Release 0.3.0 wrote five, and this one six. A note that is missing or damaged has none.
fn all_words(disk: &dyn Disk, name: &str) -> io::Result<Vec<u64>> {
    let file = folder::read_or_empty(disk, name)?;
    let (payload, _) = frame::first(name, &file).unwrap_or_default();
    Ok(payload.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
}

fn read(disk: &dyn Disk) -> io::Result<Option<(u64, u64)>> {
    let Some([identity, number, bytes, ..]) = words(disk, NAME)? else { return Ok(None) };
    Ok((disk.identity(NAME)? == identity).then_some((number, bytes)))
}

/// Whether nothing is noted of the log past this length of this segment.
pub fn reaches(disk: &dyn Disk, id: SegmentId, length: usize) -> io::Result<bool> {
    Ok(read(disk)? <= Some((id.number, length as u64)))
}

/// The cut from `after` to where the log ended before the recovery. If that is known exactly, its last seal is put back.
pub fn cut_to_former_end(disk: &dyn Disk, after: Time, is_end_of_line: bool) -> io::Result<Cut> {
    let to = match all_words(disk, FORMER)?[..] {
        [identity, _, _, time, boot @ (1..), last_record]
            if is_end_of_line && boot == machine_boot(disk) && disk.identity(FORMER)? == identity =>
        {
            sealed::make(disk, None, time as Time)?;
            return Ok(Cut { after, to: after.max(last_record as Time), is_open: false });
        }
        [_, _, _, time, boot, ..] => {
            (time as Time).saturating_add(if boot == machine_boot(disk) { 0 } else { MOST_UNSYNCED })
        }
        _ => after,
    };
    Ok(Cut { after, to: to.max(after), is_open: true })
}

pub fn forget_former(disk: &dyn Disk) {
    drop(disk.remove(FORMER));
}

/// Fails unless the segment has good frames as far as was noted.
pub fn verify(disk: &dyn Disk) -> io::Result<()> {
    let Some((number, bytes)) = read(disk)? else { return Ok(()) };
    let mut segment = Segment::read(disk, SegmentId::numbered(number))?;
    let is_whole = segment.head.packed || segment.recover()?.1 as u64 >= bytes;
    if is_whole { Ok(()) } else { Err(segment.damage(Fault::Short)) }
}

/// Begins a cut if neither the `last` segment nor what its mirror makes of it is as long as was noted. Call before either is changed.
/// Returns the number and the length that were noted.
pub fn check(disk: &dyn Disk, last: Option<u64>) -> io::Result<Option<(u64, u64)>> {
    let Some((number, bytes)) = read(disk)? else {
        return if words(disk, NAME)?.is_some() { put_aside(disk).map(|()| None) } else { Ok(None) };
    };
    let id = SegmentId::numbered(number);
    let name = id.name();
    let file = folder::read_or_empty(disk, &name)?;
    let reaches = |file: &[u8]| file.len() as u64 >= bytes;
    let is_plain_last =
        last.is_some_and(|last| last <= number) && !Head::decode(&name, &file).is_ok_and(|it| it.0.packed);
    let merged = || mirror::merged_last(disk, id, &file, Some(bytes));
    if is_plain_last
        && !reaches(&file)
        && copies::read(disk, id)?.is_empty()
        && !merged()?.is_some_and(|it| reaches(&it))
    {
        tracing::error!(file = name, bytes, "the end of the log is missing");
        cut::begin(disk, None)?;
        folder::mark_damaged(disk, &name)?;
    }
    // Recovery may shorten the segment, and lists what that costs.
    put_aside(disk).map(|()| Some((number, bytes)))
}

/// Of two notes, the one with the later time stays. On a full disk, even a new name may find no room.
fn put_aside(disk: &dyn Disk) -> io::Result<()> {
    let time_in = |name| words(disk, name).map(|words| words.map(|[.., time, _]| time as Time));
    let is_renamed = time_in(NAME)? > time_in(FORMER)? && disk.rename(NAME, FORMER).is_ok();
    if is_renamed { disk.sync() } else { disk.remove(NAME).and_then(|()| disk.sync()) }
}
