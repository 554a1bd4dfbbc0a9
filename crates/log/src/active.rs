//! The last segment, which is the only file that is appended to.
//!
//! A write that fails may have left anything in the file, and after a failed sync the kernel's cache can no longer be trusted to
//! match the disk. So the sync is never simply tried again: the file is cut back to its last synced length, and nothing more is
//! appended until that cut is itself synced.

use std::io;

use crate::checkpoint::Checkpoint;
use crate::mirror::{self, Mirror};
use crate::names::SegmentId;
use crate::segment::{Head, Segment};
use crate::{Disk, DiskFile, folder, frame, unsynced};

pub struct Active {
    pub id: SegmentId,
    file: Box<dyn DiskFile>,
    pub salt: u64,
    /// Where the frames start and where the good ones end.
    pub start: usize,
    pub end: usize,
    /// Whether there may be bytes past `end`.
    dirty: bool,
    /// The last frames, if they may be only in the kernel's cache.
    unsure: Vec<u8>,
    /// Whether those may have been through a sync that failed, so that no later one will write them.
    must_write_again: bool,
    /// Whether the folder may say that frames are [unsynced], and whether it durably does.
    is_marked_unsynced: Option<bool>,
    pub mirror: Option<Mirror>,
    /// Whether some file may still say that its mirror has every frame.
    may_be_vouched_for: bool,
}

impl Active {
    pub fn create(disk: &dyn Disk, head: &Head) -> io::Result<Active> {
        let (id, contents) = (SegmentId::numbered(head.number), head.encode());
        folder::replace(disk, &id.name(), &contents)?;
        Active::open(disk, id, head.salt, contents.len(), contents.len())
    }

    fn open(disk: &dyn Disk, id: SegmentId, salt: u64, start: usize, end: usize) -> io::Result<Active> {
        Ok(Active {
            id,
            file: disk.open(&id.name())?,
            salt,
            start,
            end,
            dirty: false,
            unsure: Vec::new(),
            must_write_again: false,
            is_marked_unsynced: None,
            mirror: None,
            may_be_vouched_for: true,
        })
    }

    /// Takes up the last segment where its good frames end, unless it is packed.
    pub fn resume(disk: &dyn Disk, id: SegmentId) -> io::Result<(Option<Active>, Checkpoint)> {
        let (mut segment, name) = (Segment::read(disk, id)?, id.name());
        let ((checkpoint, end), start, salt) = (segment.recover()?, segment.start, segment.head.salt);
        if segment.head.packed {
            return Ok((None, checkpoint));
        }
        if end < segment.bytes().len() {
            tracing::warn!(file = name, offset = end, bytes = segment.bytes().len() - end, "cutting off a torn write");
        }
        // The last frame may be whole only in the kernel's cache, and if its sync failed no later sync will write it. It
        // is about to be relied on, so the segment is written afresh. With no room for that, it is written where it lies.
        let (good, mut unsure) = (&segment.bytes()[..end], Vec::new());
        match folder::replace(disk, &name, good).or_else(|error| match error.kind() {
            io::ErrorKind::StorageFull => folder::write_over(disk, &name, &good[..start], good),
            _ => Err(error),
        }) {
            Err(error) if error.kind() != io::ErrorKind::StorageFull => return Err(error),
            // Even that may need room. A frame that a whole mirror lacks was never synced, so nobody was told of it.
            Err(_) => {
                let next = |&at: &usize| Some(frame::decode(salt, good, at).ok()?.1).filter(|&it| it < end);
                let last_frame = std::iter::successors(Some(start), next).last().unwrap_or(start);
                match mirror::whole_length(disk, id)? {
                    Some(length) if length == last_frame && length < end => {
                        folder::write_over(disk, &name, good, &good[..length])?;
                        return Active::resume(disk, id);
                    }
                    _ => unsure = good[last_frame..].to_vec(),
                }
            }
            Ok(()) => {}
        }
        let must_write_again = !unsure.is_empty();
        let mut active = Active { dirty: true, unsure, must_write_again, ..Active::open(disk, id, salt, start, end)? };
        active.clean()?;
        Ok((Some(active), checkpoint))
    }

    pub fn append(&mut self, disk: &dyn Disk, payload: &[u8]) -> io::Result<()> {
        self.make_sure(disk)?;
        let frame = frame::encode(self.salt, self.end, payload);
        let written = self.file.write(self.end, &frame).and_then(|()| self.file.sync());
        let written = written.and_then(|()| self.mirror(disk, &frame));
        self.advance(written, &frame)
    }

    /// It is durable only after [`Active::make_sure`], and until then the mirror stands still.
    pub fn append_unsynced(&mut self, disk: &dyn Disk, payload: &[u8]) -> io::Result<()> {
        if self.is_marked_unsynced != Some(true) || self.dirty {
            self.make_sure(disk)?;
            self.mirror = None;
            self.mirror(disk, &[])?;
            self.is_marked_unsynced = Some(false);
            unsynced::begin(disk, self.id.number, self.end)?;
            self.is_marked_unsynced = Some(true);
        }
        let frame = frame::encode(self.salt, self.end, payload);
        let written = self.file.write(self.end, &frame);
        self.advance(written, &frame).map(|()| self.unsure.extend(frame))
    }

    fn advance(&mut self, written: io::Result<()>, frame: &[u8]) -> io::Result<()> {
        self.dirty = written.is_err();
        // If this fails too, the next append tries again.
        drop(self.clean());
        written.map(|()| self.end += frame.len())
    }

    pub fn is_synced(&self) -> bool {
        self.is_marked_unsynced.is_none()
    }

    pub fn start_mirror(&mut self, disk: &dyn Disk) {
        let contents = folder::read_needed(disk, &self.id.name(), self.end);
        self.mirror = contents.and_then(|contents| Mirror::start(disk, self.id, &contents)).ok();
        self.may_be_vouched_for = true;
    }

    /// A frame can do without its mirror, but not while that passes for whole: a start would take it for a torn write.
    fn mirror(&mut self, disk: &dyn Disk, frame: &[u8]) -> io::Result<()> {
        self.mirror = self.mirror.take().and_then(|mirror| mirror.append(self.end, frame));
        if self.mirror.is_none() && self.may_be_vouched_for {
            mirror::vouch_for_none(disk)?;
            self.may_be_vouched_for = false;
        }
        Ok(())
    }

    /// Comes before anything follows the last frame, which a hole in its place would take with it.
    pub fn make_sure(&mut self, disk: &dyn Disk) -> io::Result<()> {
        self.clean()?;
        if !self.unsure.is_empty() {
            if std::mem::replace(&mut self.must_write_again, true) {
                self.file.write(self.end - self.unsure.len(), &self.unsure)?;
            }
            self.file.sync()?;
        }
        (self.unsure, self.must_write_again) = (Vec::new(), false);
        if !self.is_synced() {
            self.is_marked_unsynced = Some(false);
            unsynced::end(disk)?;
            self.is_marked_unsynced = None;
        }
        Ok(())
    }

    pub fn clean(&mut self) -> io::Result<()> {
        if self.dirty {
            self.file.truncate(self.end)?;
            self.file.sync().inspect_err(|_| self.must_write_again = true)?;
            self.dirty = false;
        }
        Ok(())
    }
}
