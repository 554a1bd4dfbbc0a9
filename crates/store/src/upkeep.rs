//! What keeps the store small and sound: making tables, merging them, dropping what is old or over its share, and looking for damage.
//!
//! The room is used in sixteenths. One is for journals and one for a table that is being written. Once tables take 12, those who
//! are over their shares of 11 lose their oldest records. If that cannot keep up, they are refused at 13, and everybody is at 14.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Bound;
use std::time::Duration;

use crate::Store;
use crate::disk::{DRAFT, JOURNAL, TABLE, damage, file_name, is_damage};
use crate::expiry::REMNANT;
use crate::index::Shelf;
use crate::journal::Journal;
use crate::rewrite::{Rewrite, unless_damaged};
use crate::shares::excesses;
use crate::table::{Draft, Table, read_index};

/// A start reads a journal or two, in a few tenths of a second each.
const LARGEST_JOURNAL: u64 = 16 << 20;
/// Each restart and failure begins another file.
const MOST_JOURNAL_FILES: usize = 16;
/// So many tables of one level are merged.
const MERGE: usize = 8;
/// A disk that something else has filled is no reason to drop records, if they take less than this.
const LEAST_ROOM: u64 = 64 << 20;
const RETRY: Duration = Duration::from_secs(10);
/// Each second it checks about so many bytes, or blocks. A week of 3,000 depots is read in a day.
const SCRUB: (u64, usize) = (512 << 10, 32);

#[derive(Default)]
pub struct Upkeep {
    /// Of the full journal, which must not wait for a long merge.
    sealing: Option<Rewrite>,
    merging: Option<Rewrite>,
    /// Files to remove.
    pub garbage: Vec<String>,
    pub failure: Option<String>,
    /// When a rewrite first failed, since there was last nothing to do.
    failing_since: Option<Duration>,
    retry_at: Duration,
    /// As of the last change to the tables, if they are near their limit.
    excesses: BTreeMap<Shelf, u64>,
    /// When it last checked blocks, and the last that it checked.
    scrubbed_at: Duration,
    scrubbed: Option<(Shelf, usize)>,
    indexes_scrubbed: usize,
}

impl Store {
    /// Does a few milliseconds of work, and returns whether there is more. Call it between writes, and about once a second.
    pub fn tend(&mut self) -> bool {
        if self.age < self.upkeep.retry_at {
            return false;
        }
        self.try_to_tend().unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot tidy the copy");
            (self.upkeep.failure, self.upkeep.retry_at) = (Some(error.to_string()), self.age + RETRY);
            false
        })
    }

    fn try_to_tend(&mut self) -> io::Result<bool> {
        while let Some(name) = self.upkeep.garbage.last() {
            self.disk.remove(name).or_else(|it| if it.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(it) })?;
            self.upkeep.garbage.pop();
        }
        // These two may need no room, so they come before any work that could fail for want of it.
        let is_old = |table: &&Table| self.age - table.ages.1 >= self.limits.keep && table.level != REMNANT;
        if let Some(old) = self.tables.iter().find(is_old).filter(|_| self.upkeep.merging.is_none()).copied() {
            self.expire(old)?;
            return Ok(true);
        }
        if let Some(sealing) = self.upkeep.sealing.take().or_else(|| self.plan_sealing()) {
            self.upkeep.sealing = self.advance(sealing)?;
            // Otherwise a flood of writes would keep room from being made.
            if self.upkeep.excesses.is_empty() {
                return Ok(true);
            }
        }
        if let Some(merging) = self.upkeep.merging.take().or_else(|| self.plan_merging()) {
            self.upkeep.merging = self.advance(merging)?;
            return Ok(true);
        }
        if self.upkeep.sealing.is_none() {
            (self.upkeep.failure, self.upkeep.failing_since) = (None, None);
            self.scrub()?;
        }
        Ok(self.upkeep.sealing.is_some())
    }

    /// Begins to merge the old tables into the remnant. This one is dropped whole if there is no room for that, or if it has been
    /// failing for a day: the store must not fill up, and refuse what is new.
    fn expire(&mut self, oldest: Table) -> io::Result<()> {
        let (keep, free) = (self.limits.keep, self.disk.free_bytes()?);
        let old = self.tables_older_than(keep);
        let (spared, bytes) = self.spared_of(&old);
        let room = self.sixteenths(1).max(self.sixteenths(12).saturating_sub(self.table_bytes())).min(free);
        let is_stuck = self.upkeep.failing_since.is_some_and(|since| self.age - since >= keep / 7);
        if bytes == 0 || bytes > room || is_stuck {
            let draft = self.draft(0, oldest.ages);
            return self.finish(&mut Rewrite::new(vec![oldest.no], draft, BTreeMap::new()));
        }
        let mut merging = Rewrite::new(old, self.draft(REMNANT, oldest.ages), BTreeMap::new());
        merging.spared = Some(spared);
        self.upkeep.merging = Some(merging);
        Ok(())
    }

    /// Returns it, unless it is done.
    fn advance(&mut self, mut rewrite: Rewrite) -> io::Result<Option<Rewrite>> {
        let outcome = rewrite
            .step(self)
            .and_then(|has_more| if has_more { Ok(true) } else { self.finish(&mut rewrite).map(|()| false) });
        if outcome.is_err() {
            self.upkeep.failing_since.get_or_insert(self.age);
            self.upkeep.garbage.extend([DRAFT, TABLE].map(|kind| file_name(rewrite.draft.no(), kind)));
            // A full disk needs that room now.
            self.disk.remove(&file_name(rewrite.draft.no(), DRAFT)).ok();
        }
        Ok(outcome?.then_some(rewrite))
    }

    fn finish(&mut self, rewrite: &mut Rewrite) -> io::Result<()> {
        let made = rewrite.draft.finish(&mut *self.disk)?;
        self.index.forget(|block| rewrite.sources.contains(&block.place.file));
        let tables = self.tables.extract_if(.., |table| rewrite.sources.contains(&table.no));
        self.upkeep.garbage.extend(tables.map(|table| file_name(table.no, TABLE)));
        let journal = self.full_journal.take_if(|journal| rewrite.sources.contains(&journal.no));
        self.upkeep.garbage.extend(journal.into_iter().flat_map(|it| it.files).map(|no| file_name(no, JOURNAL)));
        if let Some((table, contents)) = made {
            self.tables.insert(self.tables.partition_point(|other| other.ages <= table.ages), table);
            contents.into_iter().for_each(|(shelf, blocks)| self.index.insert(shelf, blocks));
        }
        self.over_share.extend(rewrite.excesses.keys().map(|shelf| shelf.depot.clone()));
        self.health.evicted += rewrite.evicted;
        self.upkeep.failure = None;
        self.measure_room();
        Ok(())
    }

    /// The room never shrinks in one run, or a program that fills the disk would take the whole copy, a piece at a time.
    pub(crate) fn measure_room(&mut self) {
        let disk = self.disk.free_bytes().unwrap_or(0).saturating_add(self.table_bytes() + self.journal_bytes());
        self.health.room = self.health.room.max(disk).max(LEAST_ROOM).min(self.limits.bytes);
        let is_tight = self.table_bytes() >= self.sixteenths(12);
        self.upkeep.excesses = if is_tight { excesses(&self.index, self.sixteenths(11)) } else { BTreeMap::new() };
        self.index.overlong().for_each(|(shelf, bytes)| _ = self.upkeep.excesses.entry(shelf).or_insert(bytes));
    }

    fn sixteenths(&self, count: u64) -> u64 {
        self.health.room / 16 * count
    }

    fn full_journal_bytes(&self) -> u64 {
        LARGEST_JOURNAL.min(self.sixteenths(1) / 4)
    }

    pub(crate) fn has_room_for(&self, shelf: &Shelf) -> bool {
        let (tables, journals, full) = (self.table_bytes(), self.journal_bytes(), self.full_journal_bytes());
        let most_of =
            |bytes: fn(&Journal, &Shelf) -> u64, most| self.journals().map(|it| bytes(it, shelf)).sum::<u64>() >= most;
        // A watched hub can give each write another name.
        let is_flooding = || most_of(Journal::bytes_of, full / 4) || most_of(Journal::bytes_from_hub, full);
        let is_invented = || shelf.origin.is_some() && !self.index.shelves().contains_key(shelf);
        let is_greedy = (tables >= self.sixteenths(13) && (self.upkeep.excesses.contains_key(shelf) || is_invented()))
            || (journals >= 2 * full && is_flooding());
        !is_greedy && tables < self.sixteenths(14) && journals < 4 * full && self.index.has_room_for(shelf)
    }

    fn draft(&mut self, level: u8, ages: (Duration, Duration)) -> Draft {
        self.next_file += 1;
        Draft::new(self.next_file - 1, level, ages)
    }

    fn plan_sealing(&mut self) -> Option<Rewrite> {
        let Journal { bytes, files, ages, is_damaged, .. } = &self.journal;
        // An hour, of a week.
        let is_old = ages.is_some_and(|ages| self.age - ages.0 >= self.limits.keep / 168);
        let is_full = is_old || *is_damaged || *bytes >= self.full_journal_bytes() || files.len() > MOST_JOURNAL_FILES;
        if is_full && self.full_journal.is_none() && self.is_proven() {
            self.full_journal = Some(std::mem::replace(&mut self.journal, Journal::new(self.next_file)));
            self.next_file += 1;
        }
        let (no, ages) = self.full_journal.as_ref().map(|it| (it.no, it.ages.unwrap_or((self.age, self.age))))?;
        Some(Rewrite::new(vec![no], self.draft(0, ages), BTreeMap::new()))
    }

    fn plan_merging(&mut self) -> Option<Rewrite> {
        let blocks = self.upkeep.excesses.keys().flat_map(|shelf| self.index.shelves().get(shelf)).flatten();
        let over_share = BTreeSet::from_iter(blocks.map(|block| block.place.file));
        if let Some(&table) = self.tables.iter().find(|table| over_share.contains(&table.no)) {
            return Some(Rewrite::new(
                vec![table.no],
                self.draft(table.level, table.ages),
                self.upkeep.excesses.clone(),
            ));
        }
        let (sources, level) = match self.tables.iter().find(|table| table.is_damaged) {
            Some(table) => (vec![*table], table.level),
            None => self.mergeable().map(|tables| (tables.to_vec(), tables[0].level.saturating_add(1)))?,
        };
        let ages = (sources[0].ages.0, sources.iter().map(|table| table.ages.1).max()?);
        Some(Rewrite::new(sources.iter().map(|table| table.no).collect(), self.draft(level, ages), BTreeMap::new()))
    }

    /// A table is dropped whole for age, so none spans more than a day of the week.
    fn mergeable(&self) -> Option<&[Table]> {
        let fits = |tables: &&[Table]| {
            tables.iter().map(|table| table.bytes).sum::<u64>() <= self.sixteenths(1)
                && tables.iter().all(|table| table.ages.1 - tables[0].ages.0 <= self.limits.keep / 7)
        };
        let peers = self.tables.windows(MERGE).filter(|tables| tables.iter().all(|it| it.level == tables[0].level));
        peers.flat_map(|tables| (2..=MERGE).rev().map(|count| &tables[..count])).find(fits)
    }

    /// Memory has the index too, so rewriting the table saves all of it.
    fn scrub_an_index(&mut self) -> io::Result<()> {
        self.upkeep.indexes_scrubbed += 1;
        let Some(place) = self.upkeep.indexes_scrubbed.checked_rem(self.tables.len()) else { return Ok(()) };
        let Table { no, bytes, is_damaged, .. } = self.tables[place];
        match read_index(&mut *self.disk, no, bytes) {
            Err(error) if !is_damage(&error) => return Err(error),
            Err(error) if !is_damaged => {
                self.tables[place].is_damaged = true;
                self.note_damage(&file_name(no, TABLE), &error);
            }
            _ => {}
        }
        Ok(())
    }

    fn scrub(&mut self) -> io::Result<()> {
        if self.age < self.upkeep.scrubbed_at + Duration::from_secs(1) {
            return Ok(());
        }
        self.upkeep.scrubbed_at = self.age;
        if let Some(name) = self.journal.scrub(&mut *self.disk) {
            self.note_damage(&name, &damage("it is not as it was written"));
        }
        let index = self.scrub_an_index();
        let (from, done) = self.upkeep.scrubbed.take().unzip();
        let shelves =
            self.index.shelves().range((from.as_ref().map_or(Bound::Unbounded, Bound::Included), Bound::Unbounded));
        let blocks = shelves.flat_map(|(shelf, blocks)| {
            let skipped = done.filter(|_| Some(shelf) == from.as_ref()).unwrap_or(0);
            blocks.iter().enumerate().skip(skipped).map(move |(place, block)| (shelf, place + 1, *block))
        });
        let (mut chosen, mut bytes, mut last) = (Vec::new(), 0, None);
        for (shelf, done, block) in blocks.filter(|it| self.is_packed(&it.2)) {
            chosen.push(block);
            bytes += block.cost();
            if bytes >= SCRUB.0 || chosen.len() >= SCRUB.1 {
                last = Some((shelf.clone(), done));
                break;
            }
        }
        self.upkeep.scrubbed = last;
        // It stops at an error, since the index may then have changed.
        unless_damaged(chosen.iter().try_for_each(|block| self.load_packed(block).map(drop))).and(index)
    }
}
