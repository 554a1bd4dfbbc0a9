//! The store's state: opening it, writing to it, and loading its blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use tiertrack_query::Stretch;
use tiertrack_records::fetch::Totals;

use crate::block::{Block, is_sound};
use crate::disk::{DRAFT, Disk, FileNo, JOURNAL, TABLE, damage, file_name, is_damage, parse_name};
use crate::index::{Index, Kind, Shelf};
use crate::journal::{Group, Item, Journal};
use crate::table::{Table, read_frame};
use crate::upkeep::Upkeep;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Its files never take more. On a smaller disk it makes do with what there is.
    pub bytes: u64,
    /// How long records are kept after they come, in time for which the store has been open. So no clock can cut it short.
    pub keep: Duration,
}

impl Limits {
    pub const DEFAULT: Limits = Limits { bytes: 64 << 30, keep: Duration::from_hours(7 * 24) };
}

/// The log times that some of a depot's records span, and the mark of the last. There may be gaps between.
#[derive(Clone, Debug, PartialEq)]
pub struct Holding {
    pub depot: String,
    pub end: tiertrack_query::Mark,
    pub after: tiertrack_query::Time,
    pub to: tiertrack_query::Time,
}

/// Records to keep.
#[derive(Clone, Debug, PartialEq)]
pub struct Write {
    pub depot: String,
    /// The watched hub that passed them on.
    pub origin: Option<String>,
    pub stretches: Vec<Stretch>,
    pub totals: Option<Totals>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Health {
    /// Why the last write failed, or else the last upkeep.
    pub failure: Option<String>,
    /// The rest of these count from its opening. Files and blocks that could not be read.
    pub damaged: u64,
    /// Writes that were turned away for want of room.
    pub refused: u64,
    /// Bytes that were dropped for room before their time.
    pub evicted: u64,
    pub bytes: u64,
    /// The most that it may use of this disk.
    pub room: u64,
    pub blocks: usize,
}

pub struct Store {
    pub(crate) disk: Box<dyn Disk>,
    pub(crate) limits: Limits,
    pub(crate) index: Index,
    /// Oldest first.
    pub(crate) tables: Vec<Table>,
    pub(crate) journal: Journal,
    /// The one before, until it is a table.
    pub(crate) full_journal: Option<Journal>,
    /// The last frames of an earlier run, until they have been written again.
    unproven: Group,
    pub(crate) next_file: FileNo,
    /// How long it has been open, over all its runs: at this opening, and now.
    opened_at: Duration,
    pub(crate) age: Duration,
    pub(crate) upkeep: Upkeep,
    /// The depots that have lost records for room.
    pub(crate) over_share: BTreeSet<String>,
    pub(crate) health: Health,
    /// How many reads of a block have failed by the disk's own fault.
    pub(crate) failed_loads: u64,
}

impl Store {
    /// Fails only where trying again may help. What is damaged is left out, and counted.
    pub fn open(mut disk: Box<dyn Disk>, limits: Limits) -> io::Result<Store> {
        let mut files = BTreeMap::new();
        for (name, bytes) in disk.list()? {
            files.extend(parse_name(&name).map(|(no, kind)| ((no, kind.to_owned()), (name.clone(), bytes))));
        }
        let next_file = files.last_key_value().map_or(0, |((no, _), _)| no + 1);
        let mut store = Store {
            disk,
            limits,
            index: Index::default(),
            tables: Vec::new(),
            journal: Journal::new(next_file),
            full_journal: None,
            unproven: Group::new(),
            next_file: next_file + 1,
            opened_at: Duration::ZERO,
            age: Duration::ZERO,
            upkeep: Upkeep::default(),
            over_share: BTreeSet::new(),
            health: Health::default(),
            failed_loads: 0,
        };
        for ((no, kind), (name, bytes)) in files {
            let outcome = match &kind[..] {
                TABLE => store.open_table(no, bytes),
                JOURNAL => store.replay(no, &name, bytes),
                _ => Ok(()),
            };
            match outcome {
                Err(error) if !is_damage(&error) => return Err(error),
                Err(error) => store.note_damage(&name, &error),
                Ok(()) if kind != DRAFT => continue,
                Ok(()) => {}
            }
            store.upkeep.garbage.push(name);
        }
        // A file's last frame may be the one in which its run wrote those of the earlier files again.
        let mut seen = BTreeSet::new();
        store.unproven.retain(|item| seen.insert(postcard::to_stdvec(item).expect("records can be serialised")));
        store.tables.sort_by_key(|table| table.ages);
        let ages = store.tables.iter().map(|table| table.ages).chain(store.journal.ages);
        store.opened_at = ages.map(|ages| ages.1).max().unwrap_or_default();
        store.age = store.opened_at;
        store.measure_room();
        // Its health shows a failure, and the next write tries again.
        store.write(Vec::new());
        Ok(store)
    }

    fn open_table(&mut self, no: FileNo, bytes: u64) -> io::Result<()> {
        let (table, contents) = Table::open(&mut *self.disk, no, bytes)?;
        self.tables.push(table);
        contents.into_iter().for_each(|(shelf, blocks)| self.index.insert(shelf, blocks));
        Ok(())
    }

    fn replay(&mut self, no: FileNo, name: &str, bytes: u64) -> io::Result<()> {
        let replay = self.journal.replay(&mut self.index, no, &self.disk.read(name, 0, bytes as usize)?);
        if replay.is_damaged {
            self.note_damage(name, &damage("a checksum is wrong"));
        }
        self.unproven.extend(replay.last);
        Ok(())
    }

    /// Makes them durable, with one sync. Returns whether each was kept, whole.
    pub fn write(&mut self, writes: Vec<Write>) -> Vec<bool> {
        let (mut group, mut kept) = (self.unproven.clone(), Vec::new());
        for Write { depot, origin, stretches, totals } in writes {
            let (is_sound, before) = (stretches.iter().all(is_sound), group.len());
            let shelf = |kind| Shelf { depot: depot.clone(), kind, origin: origin.clone() };
            group.extend(stretches.into_iter().map(|stretch| (shelf(Kind::Records), Item::Records(stretch))));
            group.extend(totals.map(|totals| (shelf(Kind::Totals), Item::Totals(totals))));
            let has_room = group[before..].iter().all(|(shelf, _)| self.has_room_for(shelf));
            self.health.refused += u64::from(!has_room);
            if !*kept.push_mut(has_room && is_sound) {
                group.truncate(before);
            }
        }
        if group.is_empty() {
            return kept;
        }
        let outcome = self.journal.write(&mut *self.disk, &mut self.next_file, self.age, &group);
        self.health.failure = outcome.as_ref().err().map(io::Error::to_string);
        if outcome.is_err() {
            return vec![false; kept.len()];
        }
        group.drain(..std::mem::take(&mut self.unproven).len());
        self.journal.remember(&mut self.index, self.age, group);
        kept
    }

    /// Whether all that it holds is known to be durable. That may not be so after a restart, until a write has worked.
    pub fn is_proven(&self) -> bool {
        self.unproven.is_empty()
    }

    /// Tells it how long it has been open.
    pub fn set_uptime(&mut self, uptime: Duration) {
        self.age = self.age.max(self.opened_at + uptime);
    }

    pub fn health(&self) -> Health {
        Health {
            failure: self.health.failure.clone().or_else(|| self.upkeep.failure.clone()),
            bytes: self.table_bytes() + self.journal_bytes(),
            blocks: self.index.blocks(),
            ..self.health
        }
    }

    pub(crate) fn table_bytes(&self) -> u64 {
        self.tables.iter().map(|table| table.bytes).sum()
    }

    pub(crate) fn journal_bytes(&self) -> u64 {
        self.journals().map(|journal| journal.bytes).sum()
    }

    pub(crate) fn journals(&self) -> impl Iterator<Item = &Journal> {
        self.full_journal.iter().chain([&self.journal])
    }

    pub(crate) fn is_packed(&self, block: &Block) -> bool {
        self.journals().all(|journal| journal.no != block.place.file)
    }

    /// A block that is damaged is forgotten.
    pub(crate) fn load(&mut self, block: &Block) -> io::Result<Stretch> {
        if let Some(journal) = self.journals().find(|journal| journal.no == block.place.file) {
            return Ok(block.stretch(journal.batches(block.place)));
        }
        let packed = self.load_packed(block)?;
        let batches = tiertrack_records::unpack(&packed).map_err(|_| damage("a block is malformed"));
        Ok(block.stretch(batches.inspect_err(|error| self.forget(block, error))?))
    }

    pub(crate) fn load_totals(&mut self, block: &Block) -> io::Result<Totals> {
        let journal = self.journals().find(|journal| journal.no == block.place.file);
        let bytes = journal.map(|it| it.slot(block.place).to_vec()).map_or_else(|| self.load_packed(block), Ok)?;
        Ok(Totals { time: block.last, mark: block.end, bytes })
    }

    pub(crate) fn load_packed(&mut self, block: &Block) -> io::Result<Vec<u8>> {
        read_frame(&mut *self.disk, block.place).inspect_err(|error| self.forget(block, error))
    }

    fn forget(&mut self, Block { place, .. }: &Block, error: &io::Error) {
        if is_damage(error) {
            let is_file_gone = error.kind() == io::ErrorKind::NotFound;
            self.index.forget(|block| block.place == *place || (is_file_gone && block.place.file == place.file));
            self.tables.iter_mut().filter(|table| table.no == place.file).for_each(|table| table.is_damaged = true);
            self.note_damage(&file_name(place.file, TABLE), error);
        } else {
            self.failed_loads += 1;
        }
    }

    pub(crate) fn note_damage(&mut self, file: &str, error: &io::Error) {
        self.health.damaged += 1;
        if self.health.damaged.is_power_of_two() {
            tracing::error!(file, %error, times = self.health.damaged, "part of the copy is damaged, and will be asked for again");
        }
    }
}
