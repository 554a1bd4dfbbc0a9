//! What the names in a log's folder say about its line.
//!
//! Segments that were appended to are numbered, and each joins the one numbered before it. A number may be absent only if a marker
//! excuses it, so one that is lost is noticed. Fetched records, and what stays of a segment that was cut, are **pieces**, which sort
//! between the numbers. So opening a log reads only the heads on each side of an absent number or a piece.

use std::collections::BTreeSet;
use std::io;
use std::ops::RangeInclusive;

use crate::Disk;

const SEGMENT: &str = ".log";
const MIRROR: &str = ".mirror";
const COPY: &str = ".copy";
/// Excuses its number and all before it. It is made by a rename, which needs no room on a full disk.
const TOMBSTONE: &str = ".trimmed";
/// Excuses a segment that was damaged. Release 0.3.0 kept what it could save of that under its number.
const GAP: &str = ".gap";
/// Excuses the numbers that a rebase left behind, and keeps them off the line if a backup brings them back.
const LEFT: &str = ".left";

/// They sort in the order of the line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SegmentId {
    /// A piece comes before the segment with this number.
    pub number: u64,
    /// The counts of the marks at a piece's ends.
    counts: (u64, u64),
}

impl SegmentId {
    const WHOLE: (u64, u64) = (u64::MAX, u64::MAX);

    pub fn numbered(number: u64) -> SegmentId {
        SegmentId { number, counts: SegmentId::WHOLE }
    }

    pub fn piece(before: u64, from: u64, to: u64) -> SegmentId {
        SegmentId { number: before, counts: (from, to) }
    }

    pub fn is_piece(self) -> bool {
        self.counts != SegmentId::WHOLE
    }

    /// Whether the names show that no gap lies between them.
    pub fn joins(self, next: SegmentId) -> bool {
        if self.is_piece() { self.counts.1 == next.counts.0 } else { next == SegmentId::numbered(self.number + 1) }
    }

    pub fn name(self) -> String {
        self.with(SEGMENT)
    }

    pub fn mirror(self) -> String {
        self.with(MIRROR)
    }

    pub fn copy(self) -> String {
        self.with(COPY)
    }

    pub fn gap_marker(self) -> String {
        self.with(GAP)
    }

    pub fn of(name: &str) -> Option<SegmentId> {
        SegmentId::parse(name, SEGMENT)
    }

    fn with(self, suffix: &str) -> String {
        let SegmentId { number, counts: (from, to) } = self;
        if self.is_piece() { format!("{number:010}.{from}-{to}{suffix}") } else { format!("{number:010}{suffix}") }
    }

    fn parse(name: &str, suffix: &str) -> Option<SegmentId> {
        let (number, counts) = name.strip_suffix(suffix)?.split_at_checked(10)?;
        let counts = if counts.is_empty() { SegmentId::WHOLE } else { pair(counts.strip_prefix('.')?)? };
        Some(SegmentId { number: number.parse().ok()?, counts })
    }
}

fn pair(text: &str) -> Option<(u64, u64)> {
    let (first, second) = text.split_once('-')?;
    first.parse().ok().zip(second.parse().ok())
}

pub fn tombstone(number: u64) -> String {
    SegmentId::numbered(number).with(TOMBSTONE)
}

/// What one rebase left behind: the segments with these numbers, and any piece before them that goes past this count.
pub struct Left {
    pub numbers: RangeInclusive<u64>,
    pub kept: u64,
}

impl Left {
    pub fn marker(&self) -> String {
        format!("{:010}-{:010}.{}{LEFT}", self.numbers.start(), self.numbers.end(), self.kept)
    }

    fn of(name: &str) -> Option<Left> {
        let (numbers, kept) = name.strip_suffix(LEFT)?.split_once('.')?;
        Some(Left { numbers: pair(numbers).map(|(first, last)| first..=last)?, kept: kept.parse().ok()? })
    }

    fn last(&self) -> u64 {
        *self.numbers.end()
    }

    fn has(&self, id: SegmentId) -> bool {
        if id.is_piece() {
            id.number <= self.last() && id.counts.1 > self.kept
        } else {
            self.numbers.contains(&id.number)
        }
    }
}

/// A folder's names at one moment.
pub struct Listing {
    names: BTreeSet<String>,
    /// The numbers before this were trimmed.
    first: u64,
    left: Vec<Left>,
}

impl Listing {
    pub fn read(disk: &dyn Disk) -> io::Result<Listing> {
        let names = BTreeSet::from_iter(disk.list()?);
        let left = names.iter().filter_map(|name| Left::of(name)).collect();
        let listing = Listing { names, first: 0, left };
        Ok(Listing { first: listing.ids(TOMBSTONE).map(|it| it.number + 1).max().unwrap_or(0), ..listing })
    }

    pub fn has(&self, name: &str) -> bool {
        self.names.contains(name)
    }

    /// The segments that the line should have, whether or not their files are there.
    pub fn line(&self) -> Vec<SegmentId> {
        let pieces = self.ids(SEGMENT).chain(self.ids(COPY)).filter(|id| id.is_piece() && id.number >= self.first);
        // A segment follows each marker.
        let markers = self.left.iter().map(|it| it.last() + 1).chain((self.first > 0).then_some(self.first));
        let mut end = self.ids(SEGMENT).map(|id| id.number).chain(markers).max().map_or(0, |last| last + 1);
        while self.has(&SegmentId::numbered(end).mirror()) || self.has(&SegmentId::numbered(end).copy()) {
            end += 1;
        }
        let is_excused = |id: SegmentId| self.is_left(id) || !self.has(&id.name()) && self.has(&id.gap_marker());
        let numbered = (self.first..end).map(SegmentId::numbered);
        Vec::from_iter(BTreeSet::from_iter(numbered.chain(pieces).filter(|&id| !is_excused(id))))
    }

    /// The least number that a segment after `last` may have.
    pub fn next_number(&self, last: Option<SegmentId>) -> u64 {
        let excused = self.left.iter().map(Left::last).chain(self.ids(GAP).map(|id| id.number));
        excused
            .map(|number| number + 1)
            .chain(last.map(|id| id.number + u64::from(!id.is_piece())))
            .fold(self.first, u64::max)
    }

    /// The segments that are back, though a rebase left them behind.
    pub fn strays(&self) -> impl Iterator<Item = SegmentId> {
        self.ids(SEGMENT).filter(|&id| id.number >= self.first && self.is_left(id))
    }

    pub fn mirrors(&self) -> impl Iterator<Item = SegmentId> {
        self.ids(MIRROR)
    }

    pub fn copies(&self) -> impl Iterator<Item = SegmentId> {
        self.ids(COPY)
    }

    fn is_left(&self, id: SegmentId) -> bool {
        self.left.iter().any(|left| left.has(id))
    }

    fn ids(&self, suffix: &str) -> impl Iterator<Item = SegmentId> {
        self.names.iter().filter_map(move |name| SegmentId::parse(name, suffix))
    }
}

/// Frees the space of everything that was trimmed, once the tombstone that excuses it is durable.
pub fn sweep(disk: &dyn Disk) -> io::Result<()> {
    disk.sync()?;
    let Listing { names, first, .. } = Listing::read(disk)?;
    let Some(last) = first.checked_sub(1).map(tombstone) else { return Ok(()) };
    disk.open(&last)?.truncate(0)?;
    let number = |name: &str| {
        let id = [SEGMENT, MIRROR, COPY, TOMBSTONE, GAP].iter().find_map(|suffix| SegmentId::parse(name, suffix));
        id.map(|id| id.number).or_else(|| Some(Left::of(name)?.last()))
    };
    let mut trimmed = names.iter().filter(|&name| *name != last && number(name).is_some_and(|it| it < first));
    trimmed.try_for_each(|name| disk.remove(name))
}
