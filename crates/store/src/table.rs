//! Tables: files that are written once, with each depot's blocks together, and then an index of them.

use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::block::{Block, Place};
use crate::disk::{DRAFT, Disk, FileNo, TABLE, damage, file_name};
use crate::frame;
use crate::index::Shelf;

/// A draft is synced after so many bytes, so that no sync holds up a journal's for long.
const SYNC_EVERY: usize = 1 << 20;
/// A frame with the offset of the index.
const FOOTER: u64 = frame::HEADER as u64 + 8;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Table {
    #[serde(skip)]
    pub no: FileNo,
    #[serde(skip)]
    pub bytes: u64,
    /// Its index is damaged, or lists a block that has been forgotten.
    #[serde(skip)]
    pub is_damaged: bool,
    /// How many merges it has been through.
    pub level: u8,
    /// The store's age when its first records came, and its last.
    pub ages: (Duration, Duration),
}

pub type Contents = Vec<(Shelf, Vec<Block>)>;

impl Table {
    pub fn open(disk: &mut dyn Disk, no: FileNo, bytes: u64) -> io::Result<(Table, Contents)> {
        let index = read_index(disk, no, bytes)?;
        let (table, contents) = postcard::from_bytes(&index).map_err(|_| damage("its index is malformed"))?;
        Ok((Table { no, bytes, ..table }, contents))
    }
}

pub fn read_index(disk: &mut dyn Disk, file: FileNo, bytes: u64) -> io::Result<Vec<u8>> {
    let footer = bytes.checked_sub(FOOTER).ok_or(damage("it is cut short"))?;
    let offset = read_frame(disk, Place { file, len: FOOTER as u32, offset: footer })?;
    let offset = u64::from_le_bytes(offset.try_into().map_err(|_| damage("its footer is malformed"))?);
    read_frame(disk, Place { file, len: footer.saturating_sub(offset) as u32, offset })
}

pub fn read_frame(disk: &mut dyn Disk, Place { file, len, offset }: Place) -> io::Result<Vec<u8>> {
    let bytes = disk.read(&file_name(file, TABLE), offset, len as usize)?;
    Ok(frame::decode(file, offset, &bytes).ok_or(damage("a checksum is wrong"))?.to_vec())
}

/// A table that is being written.
pub struct Draft {
    table: Table,
    contents: Contents,
    unwritten: Vec<u8>,
}

impl Draft {
    pub fn new(no: FileNo, level: u8, ages: (Duration, Duration)) -> Draft {
        let table = Table { no, bytes: 0, is_damaged: false, level, ages };
        Draft { table, contents: Contents::new(), unwritten: Vec::new() }
    }

    pub fn no(&self) -> FileNo {
        self.table.no
    }

    /// A shelf's blocks must come together.
    pub fn push(&mut self, disk: &mut dyn Disk, shelf: &Shelf, block: Block, packed: &[u8]) -> io::Result<()> {
        let block = Block { place: self.frame(packed), ..block };
        match self.contents.last_mut().filter(|last| last.0 == *shelf) {
            Some((_, blocks)) => blocks.push(block),
            None => self.contents.push((shelf.clone(), vec![block])),
        }
        if self.unwritten.len() >= SYNC_EVERY { self.sync(disk) } else { Ok(()) }
    }

    /// Makes it durable under a table's name. One with no blocks leaves no file.
    pub fn finish(&mut self, disk: &mut dyn Disk) -> io::Result<Option<(Table, Contents)>> {
        if self.contents.is_empty() {
            return Ok(None);
        }
        let index = postcard::to_stdvec(&(self.table, &self.contents)).expect("an index can be serialised");
        let index = self.frame(&index);
        self.frame(&index.offset.to_le_bytes());
        self.sync(disk)?;
        disk.rename(&file_name(self.table.no, DRAFT), &file_name(self.table.no, TABLE))?;
        disk.sync_names()?;
        Ok(Some((self.table, std::mem::take(&mut self.contents))))
    }

    fn frame(&mut self, payload: &[u8]) -> Place {
        let (file, offset) = (self.table.no, self.table.bytes);
        let frame = frame::encode(file, offset, payload);
        self.table.bytes += frame.len() as u64;
        self.unwritten.extend(&frame);
        Place { file, len: frame.len() as u32, offset }
    }

    fn sync(&mut self, disk: &mut dyn Disk) -> io::Result<()> {
        let name = file_name(self.table.no, DRAFT);
        disk.append(&name, &std::mem::take(&mut self.unwritten))?;
        disk.sync(&name)
    }
}
