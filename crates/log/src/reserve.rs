//! Room that is kept back for the few writes that a full disk needs before it can be trimmed.

use std::io;

use crate::disk::is_out_of_room;
use crate::names::SegmentId;
use crate::{Disk, copies};

const NAME: &str = "reserve";
/// Beside the note: a new segment's head and some seals, each of which may begin a block.
const SPARE_BYTES: usize = 64 << 10;

/// A file of no meaning. It is given up for one write, and then takes back all the room that it can.
pub struct Reserve {
    bytes: usize,
}

impl Reserve {
    pub fn find(disk: &dyn Disk) -> Reserve {
        Reserve { bytes: disk.read(NAME, usize::MAX).map_or(0, |file| file.len()) }
    }

    /// Returns whether there was any.
    pub fn release(&mut self, disk: &dyn Disk) -> bool {
        let had_any = std::mem::take(&mut self.bytes) > 0;
        // Some file systems hand out freed blocks only after a sync.
        had_any && disk.remove(NAME).and_then(|()| disk.sync()).is_ok()
    }

    /// Grows until a note twice the size of this one would fit, or the disk is full. It fails only in that case.
    pub fn fill(&mut self, disk: &dyn Disk, note_bytes: usize) -> io::Result<()> {
        const BLOCK: usize = 4096;
        let wanted = SPARE_BYTES + 2 * note_bytes;
        let mut grow = || -> io::Result<()> {
            let mut file = disk.open(NAME)?;
            file.truncate(self.bytes)?;
            while self.bytes < wanted {
                // Zeros would take no room on a file system that compresses.
                let noise = (self.bytes..self.bytes + BLOCK).step_by(4).map(|at| crc32fast::hash(&at.to_le_bytes()));
                let block = Vec::from_iter(noise.flat_map(|word| word.wrapping_mul(word | 1).to_le_bytes()));
                file.write(self.bytes, &block)?;
                self.bytes += BLOCK;
            }
            Ok(())
        };
        grow().or_else(|error| if is_out_of_room(&error) { Err(error) } else { Ok(()) })
    }

    pub fn is_short(&self, note_bytes: usize) -> bool {
        self.bytes < SPARE_BYTES + 2 * note_bytes
    }
}

/// Tries a write that recovers a segment, giving up the copies of others for it and then the reserve.
pub fn with_room<T>(disk: &dyn Disk, id: SegmentId, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    loop {
        match write() {
            Err(error)
                if is_out_of_room(&error)
                    && (copies::give_up_some(disk, Some(id))? || Reserve::find(disk).release(disk)) => {}
            outcome => return outcome,
        }
    }
}
