//! The records that are not yet in a table: in journal files for safety, and in memory for reading.
//!
//! A frame is one group of writes, and is begun only once the frame before it is synced. A file takes no more after a failure
//! or a restart. So only the last frame of a file can be torn, and a bad frame with a good one after it proves damage.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Batch, Mark, Stretch};
use tiertrack_records::fetch::Totals;

use crate::block::{Block, FULL_BLOCK, Place};
use crate::disk::{Disk, FileNo, JOURNAL, file_name, is_damage};
use crate::frame;
use crate::index::{Index, Shelf};

/// Its files are checked for damage in pieces of about this many bytes.
const PIECE: u32 = 256 << 10;

pub type Group = Vec<(Shelf, Item)>;

#[derive(Clone, Serialize, Deserialize)]
pub enum Item {
    Records(Stretch),
    Totals(Totals),
}

/// What will become one table.
pub struct Journal {
    /// What its blocks give as their file.
    pub no: FileNo,
    pub files: Vec<FileNo>,
    /// The length of the last file, while that takes writes.
    open: Option<u64>,
    pub bytes: u64,
    /// The store's age at its first write and its last.
    pub ages: Option<(Duration, Duration)>,
    /// Its files have been damaged, so only memory has all of it.
    pub is_damaged: bool,
    /// All of its files' bytes, with their checksums, and how many pieces have been checked.
    pieces: Vec<(Place, u32)>,
    checked: usize,
    /// Each block's batches, one after another in postcard.
    slots: Vec<Vec<u8>>,
    by_shelf: BTreeMap<Shelf, u64>,
    by_hub: BTreeMap<String, u64>,
}

/// What reading a journal file found.
pub struct Replay {
    pub is_damaged: bool,
    /// Nothing shows that this was synced. It may be only in the kernel's cache, even after another sync.
    pub last: Group,
}

impl Journal {
    pub fn new(no: FileNo) -> Journal {
        let (files, pieces, slots, by_shelf, by_hub) = Default::default();
        Journal {
            no,
            files,
            open: None,
            bytes: 0,
            ages: None,
            is_damaged: false,
            pieces,
            checked: 0,
            slots,
            by_shelf,
            by_hub,
        }
    }

    /// Makes a group durable, or else starts another file next time.
    pub fn write(&mut self, disk: &mut dyn Disk, next: &mut FileNo, age: Duration, group: &Group) -> io::Result<()> {
        let offset = self.open.take().unwrap_or_else(|| {
            self.files.push(std::mem::replace(next, *next + 1));
            0
        });
        let file = *self.files.last().expect("one is open");
        let payload = postcard::to_stdvec(&(age, group)).expect("records can be serialised");
        let (name, frame) = (file_name(file, JOURNAL), frame::encode(file, offset, &payload));
        let mut outcome = disk.append(&name, &frame).and_then(|()| disk.sync(&name));
        if offset == 0 {
            outcome = outcome.and_then(|()| disk.sync_names());
            // A disk that stays full must not collect a file for each attempt.
            if outcome.is_err() && !disk.remove(&name).is_err_and(|error| error.kind() != io::ErrorKind::NotFound) {
                self.files.pop();
            }
        }
        outcome?;
        self.open = Some(offset + frame.len() as u64);
        self.note_written(file, offset, &frame);
        Ok(())
    }

    fn note_written(&mut self, file: FileNo, offset: u64, bytes: &[u8]) {
        self.bytes += bytes.len() as u64;
        if !self.pieces.last().is_some_and(|(place, _)| place.file == file && place.len < PIECE) {
            self.pieces.push((Place { file, len: 0, offset }, 0));
        }
        let (place, sum) = self.pieces.last_mut().expect("there is one now");
        let mut hasher = crc32fast::Hasher::new_with_initial(*sum);
        hasher.update(bytes);
        (place.len, *sum) = (place.len + bytes.len() as u32, hasher.finalize());
    }

    /// Reads the next piece of its files. Returns the name of one that is newly found to be damaged.
    pub fn scrub(&mut self, disk: &mut dyn Disk) -> Option<String> {
        self.checked += 1;
        let (place, sum) = self.pieces[self.checked.checked_rem(self.pieces.len()).filter(|_| !self.is_damaged)?];
        let name = file_name(place.file, JOURNAL);
        let read = disk.read(&name, place.offset, place.len as usize);
        self.is_damaged = read.map_or_else(|error| is_damage(&error), |bytes| crc32fast::hash(&bytes) != sum);
        self.is_damaged.then_some(name)
    }

    /// Makes a group readable.
    pub fn remember(&mut self, index: &mut Index, age: Duration, group: Group) {
        self.ages = Some(self.ages.map_or((age, age), |(first, last)| (first.min(age), last.max(age))));
        for (shelf, item) in group {
            let next = Place { file: self.no, len: 0, offset: self.slots.len() as u64 };
            let (block, bytes) = match item {
                Item::Records(stretch) => self.remember_records(index, &shelf, &stretch, next),
                Item::Totals(totals) => (Block::of_totals(&totals, next), self.slots.push_mut(totals.bytes).len()),
            };
            let bytes = (bytes + size_of::<Mark>() + shelf.depot.len()) as u64;
            *self.by_shelf.entry(shelf.clone()).or_default() += bytes;
            shelf.origin.iter().for_each(|hub| *self.by_hub.entry(hub.clone()).or_default() += bytes);
            index.insert(shelf, [block]);
        }
    }

    /// A stretch that carries on from a block of this journal joins it. Returns the block, and how many bytes it has gained.
    fn remember_records(&mut self, index: &mut Index, shelf: &Shelf, stretch: &Stretch, next: Place) -> (Block, usize) {
        let is_open = |it: &Block| it.place.file == self.no && it.end.boot == stretch.boot() && it.count() < FULL_BLOCK;
        let mut block = Block::of(stretch, next);
        match index.take(shelf, stretch.parent, is_open) {
            Some(Block { parent, after, own_times: (least, most), place, .. }) => {
                let own_times = (least.min(block.own_times.0), most.max(block.own_times.1));
                block = Block { parent, after, own_times, place, ..block };
            }
            None => self.slots.push(Vec::new()),
        }
        let slot = &mut self.slots[block.place.offset as usize];
        let before = slot.len();
        for batch in &stretch.batches {
            postcard::to_io(batch, &mut *slot).expect("records can be serialised");
        }
        (block, slot.len() - before)
    }

    /// Takes in a file that an earlier run wrote.
    pub fn replay(&mut self, index: &mut Index, file: FileNo, bytes: &[u8]) -> Replay {
        let (mut replay, mut offset, mut good_to) = (Replay { is_damaged: false, last: Group::new() }, 0, 0);
        let mut last = None;
        while offset < bytes.len() {
            let payload = frame::decode(file, offset as u64, &bytes[offset..]);
            let Some((payload, (age, group))) = payload.and_then(|it| Some((it, postcard::from_bytes(it).ok()?)))
            else {
                offset += 1;
                continue;
            };
            replay.is_damaged |= offset > good_to;
            offset += frame::HEADER + payload.len();
            good_to = offset;
            last.replace((age, group)).into_iter().for_each(|(age, group)| self.remember(index, age, group));
        }
        if let Some((age, group)) = last {
            replay.last.clone_from(&group);
            self.remember(index, age, group);
        }
        self.files.push(file);
        for (piece, offset) in bytes.chunks(PIECE as usize).zip((0..).step_by(PIECE as usize)) {
            self.note_written(file, offset, piece);
        }
        self.is_damaged |= replay.is_damaged;
        replay
    }

    pub fn bytes_of(&self, shelf: &Shelf) -> u64 {
        self.by_shelf.get(shelf).copied().unwrap_or(0)
    }

    /// Of all that came by the same watched hub, if this did.
    pub fn bytes_from_hub(&self, shelf: &Shelf) -> u64 {
        shelf.origin.as_ref().and_then(|hub| self.by_hub.get(hub)).copied().unwrap_or(0)
    }

    pub fn slot(&self, place: Place) -> &[u8] {
        &self.slots[place.offset as usize]
    }

    pub fn batches(&self, place: Place) -> Vec<Batch> {
        let (mut rest, mut batches) = (self.slot(place), Vec::new());
        while let Ok((batch, more)) = postcard::take_from_bytes(rest) {
            batches.push(batch);
            rest = more;
        }
        batches
    }
}
