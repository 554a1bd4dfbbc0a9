//! Where in the log to look for a message's stamps.
//!
//! It has only log times, and a lookup reads what is logged there. So an entry that a rebase has made wrong costs a read, and misleads
//! nobody. It reads the log back only as far as it has been asked to, so a depot that is sent no such messages pays nothing.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::ops::{ControlFlow, RangeInclusive};

use serde::{Deserialize, Serialize};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_query::{Batch, Gap, Log, MAX_BATCH, Mark, MessageId, Millis, Record, SensorNo, Stamp, Time};
use xxhash_rust::xxh3::xxh3_64;

use super::marks::is_passed;
use crate::numbering::Numbering;

/// Of each kind. That is over a day of one key a second, or a week of a hundred devices that send a frame every ten minutes. Each takes
/// about 40 bytes.
const MOST_ENTRIES: usize = 100_000;
/// Some tens of milliseconds of work.
const RECORDS_AT_ONCE: u64 = 200_000;
/// The log is read back by so much at first, and by twice as much after each stretch that is short.
const FIRST_STEP: Millis = 2000;
const FORMAT: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    Key,
    Frame,
    Change,
    Delivery,
    Mark,
}

/// What some stamps are listed under. They are in order of a time within it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Heading(pub Kind, pub u64);

impl Heading {
    /// The headings and times of a stamp. `name` is the first number of its sensor's name. A stamp with a stated time that is not a frame's
    /// may be of a changed value, which is sought by either time.
    pub fn all_of(stamp: &Stamp, name: SensorNo) -> impl Iterator<Item = (Heading, Time)> + use<> {
        let is_frame = matches!(stamp.id, MessageId::Frame { .. });
        let stated = stamp.stated.filter(|_| !is_frame);
        let times = stated.into_iter().chain(stated.filter(|&it| it != stamp.time).map(|_| stamp.time));
        let own = Heading::of(stamp, name).filter(|it| it.0.0 != Kind::Change);
        let last_time = stamp.time.saturating_add(stamp.count.into()) - 1;
        let passed = is_passed(stamp).then_some((Heading::of_marks(name), last_time));
        own.into_iter().chain(passed).chain(times.map(move |time| (Heading::of_changes(name), time)))
    }

    /// Where its id has it listed.
    pub fn of(stamp: &Stamp, name: SensorNo) -> Option<(Heading, Time)> {
        Some(match stamp.id {
            _ if stamp.is_mark() => (Heading::of_marks(name), stamp.time),
            MessageId::None => return None,
            MessageId::Passed { hash, at, .. } | MessageId::Twin { hash, at, .. } => {
                (Heading(Kind::Delivery, 1 << 32 | u64::from(hash)), at)
            }
            MessageId::Key { key, .. } => (Heading(Kind::Key, key), 0),
            MessageId::Frame { count, .. } => {
                (Heading(Kind::Frame, u64::from(count) << 16 | u64::from(name)), stamp.stated?)
            }
            MessageId::Packet { .. } => (Heading::of_changes(name), stamp.stated?),
            MessageId::Delivery { id, hash, at, .. } => {
                (Heading(Kind::Delivery, u64::from(id) << 16 | u64::from(hash)), at)
            }
        })
    }

    pub fn of_changes(name: SensorNo) -> Heading {
        Heading(Kind::Change, name.into())
    }

    pub fn of_marks(name: SensorNo) -> Heading {
        Heading(Kind::Mark, name.into())
    }
}

/// A heading's number, a time, and a log time.
type Entry = (u64, Time, Time);

#[derive(Default, Serialize, Deserialize)]
pub struct StampIndex {
    /// By [`Kind`].
    entries: [BTreeSet<Entry>; 5],
    /// The log's last record when it was last looked at, and its log time. `None` until a stamp has been sought.
    end: Option<(Mark, Time)>,
    /// What has yet to be read before that, in order, each as `after < logged_at <= to`.
    unread: Vec<(Time, Time)>,
    /// The log time of the last delivery, and how far its broker was then known to be done.
    settled: (Time, Time),
    /// All after this has been asked for.
    wanted_after: Time,
    /// By the first number of its name, the last time that each sensor's readings were given. That may be late, and so not its newest.
    #[serde(skip)]
    pub(crate) last_dates: HashMap<SensorNo, Time>,
    /// By the first number of a stay that a move began, the time of its first reading, once that has been sought.
    #[serde(skip)]
    pub(super) stays_began: HashMap<SensorNo, Time>,
    /// The records that it has read since it was last saved, and when that was.
    #[serde(skip)]
    unsaved: (u64, Option<Mono>),
    #[serde(skip)]
    is_catching_up: bool,
}

impl StampIndex {
    /// Times and log times, in order of time.
    pub(super) fn within(&self, heading: Heading, times: RangeInclusive<Time>) -> impl Iterator<Item = (Time, Time)> {
        let (Heading(kind, number), (first, last)) = (heading, times.into_inner());
        let entries = self.entries[kind as usize].range((number, first, Time::MIN)..=(number, last, Time::MAX));
        entries.map(|it| (it.1, it.2))
    }

    /// A new disk or an old image may know less than the log does of what the broker has done with. A repeat would then be taken for an old
    /// message that had its packet id.
    pub(super) fn narrowed(&self, mut id: MessageId) -> MessageId {
        if let MessageId::Delivery { is_marked: true, settled_to, at, .. } = &mut id
            && self.settled.1 < *at
        {
            *settled_to = self.settled.1.max(*settled_to);
        }
        id
    }

    pub(super) fn has_room_for_keys(&self) -> bool {
        self.entries[Kind::Key as usize].len() < MOST_ENTRIES
    }

    /// Whether it has forgotten none of the marks that were logged from this time on.
    pub(super) fn has_marks_from(&self, time: Time) -> bool {
        let marks = &self.entries[Kind::Mark as usize];
        marks.len() < MOST_ENTRIES || marks.iter().any(|it| it.2 < time)
    }

    /// Whether it is in use, and the log has gone on by so many records or is another.
    pub(super) fn is_behind(&self, mark: Mark, records: u64) -> bool {
        self.is_catching_up || self.end.is_some_and(|(own, _)| own.count.abs_diff(mark.count) >= records)
    }

    /// Does a slice of the work of reading all that has been asked for before.
    pub(super) fn catch_up(&mut self, log: &dyn Log, numbering: &Numbering) -> io::Result<()> {
        self.is_catching_up = false;
        self.is_catching_up = !self.search(log, numbering, self.wanted_after)?;
        Ok(())
    }

    /// Does a slice of the work of reading the log after this log time, but for its gaps. Returns whether that was all.
    pub(super) fn search(&mut self, log: &dyn Log, numbering: &Numbering, after: Time) -> io::Result<bool> {
        let end = (log.tip().mark, log.tip().last_logged_at().unwrap_or(-1));
        match self.end {
            Some(known) if known == end => {}
            Some((mark, time)) if mark.count > 0 && log.last_mark_of(&[mark.boot])? >= Some(mark) => {
                self.unread.push((time - 1, end.1));
            }
            _ => (self.unread, self.wanted_after) = (vec![(-1, end.1)], after),
        }
        (self.end, self.wanted_after) = (Some(end), self.wanted_after.min(after));
        let (mut records, mut step, gaps) = (0, FIRST_STEP, log.gaps());
        while let Some((start, to)) = newest_readable(&self.unread, &gaps, after) {
            if records >= RECORDS_AT_ONCE {
                return Ok(false);
            }
            let (from, before) = (start.max(to.saturating_sub(step)), records);
            log.batches(from, to, &mut |_, batch| {
                records += batch.len() as u64;
                self.add(batch, numbering);
                ControlFlow::Continue(())
            })?;
            let around = |&(first, last): &(Time, Time)| [(first, last.min(from)), (first.max(to), last)];
            self.unread = self.unread.iter().flat_map(around).filter(|it| it.0 < it.1).collect();
            self.unsaved.0 += records - before;
            step = if records - before < RECORDS_AT_ONCE / 4 { step.saturating_mul(2) } else { FIRST_STEP };
        }
        Ok(true)
    }

    fn add(&mut self, batch: &Batch, numbering: &Numbering) {
        let mut room = MAX_BATCH;
        for record in &batch.others {
            let stamp = match record {
                Record::Stamp(stamp) => *stamp,
                Record::Request(request) => Stamp { id: request.id(), ..Stamp::default() },
                _ => continue,
            };
            if let MessageId::Delivery { is_marked: false, settled_to: settled_to @ 1.., .. } = stamp.id
                && !stamp.is_mark()
            {
                self.settled = self.settled.max((batch.logged_at, settled_to));
            }
            // Only these are listed by sensor.
            let last = if stamp.stated.is_some() || is_passed(&stamp) { stamp.sensors.1 } else { stamp.sensors.0 };
            for sensor in (stamp.sensors.0..=last).take(room) {
                room -= 1;
                for (Heading(kind, number), time) in Heading::all_of(&stamp, numbering.first_of_name(sensor)) {
                    let entries = &mut self.entries[kind as usize];
                    entries.insert((number, time, batch.logged_at));
                    if entries.len() > MOST_ENTRIES + MOST_ENTRIES / 8 {
                        forget_oldest(entries);
                    }
                }
            }
        }
    }

    /// Its bytes, if it has read so many records since it last gave them, and that is so long ago.
    pub(super) fn take_unsaved(&mut self, mono: Mono, (records, rest): (u64, Duration)) -> Option<Vec<u8>> {
        if self.unsaved.0 < records || self.is_catching_up || self.unsaved.1.is_some_and(|at| mono < at + rest) {
            return None;
        }
        self.unsaved = (0, Some(mono));
        let mut bytes = postcard::to_stdvec(&(FORMAT, &*self)).expect("numbers can be serialised");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        Some(bytes)
    }

    pub(super) fn from_bytes(bytes: &[u8]) -> Option<StampIndex> {
        let (bytes, _) = bytes.split_last_chunk().filter(|(bytes, hash)| xxh3_64(bytes).to_le_bytes() == **hash)?;
        let index = postcard::from_bytes(bytes.strip_prefix(&[FORMAT])?).ok()?;
        Some(StampIndex { is_catching_up: true, ..index })
    }
}

fn forget_oldest(entries: &mut BTreeSet<Entry>) {
    let mut ages = Vec::from_iter(entries.iter().map(|it| (it.2, it.1, it.0)));
    let first_kept = *ages.select_nth_unstable(entries.len() - MOST_ENTRIES).1;
    entries.retain(|it| (it.2, it.1, it.0) >= first_kept);
}

/// The newest part of `unread` that is after `after`, and in no gap.
fn newest_readable(unread: &[(Time, Time)], gaps: &[Gap], after: Time) -> Option<(Time, Time)> {
    unread.iter().rev().find_map(|&(first, last)| {
        let to = gaps.iter().rev().fold(last, |at, gap| if gap.holds(at) { gap.after } else { at });
        let start = gaps.iter().map(|gap| gap.to).filter(|&at| at < to).fold(first.max(after), Time::max);
        (start < to).then_some((start, to))
    })
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{MemoryLog, Reading};

    use super::*;

    #[test]
    fn what_is_in_a_gap_is_left_until_that_is_filled() {
        let gap = |after, to| Gap { after, to, newest: 0, end: Mark::default() };
        let gaps = [gap(-1, 20), gap(40, 50), gap(50, 60)];
        let parts = [100, 60, 20].map(|to| newest_readable(&[(10, to)], &gaps, 0));
        assert_eq!(parts, [Some((60, 100)), Some((20, 40)), None]);
        assert_eq!(newest_readable(&[(10, 20), (40, 60)], &gaps[1..], 15), Some((15, 20)));
    }

    #[test]
    fn it_reads_in_slices_only_what_is_asked_for_and_keeps_the_newest_keys_through_a_restart() {
        let (mut log, count) = (MemoryLog::new(), 2 * MOST_ENTRIES as Time);
        for time in 1..=count {
            let stamp = Stamp { id: MessageId::Key { key: time as u64, body: 0 }, ..Stamp::default() };
            log.append_batch(Batch { logged_at: time, boot: 1, readings: vec![], others: vec![Record::Stamp(stamp)] })
                .unwrap();
            log.append(time, 1, &[Reading { sensor: 0, time, value: 0 }]).unwrap();
        }
        let (mut index, numbering) = (StampIndex::default(), Numbering::default());
        let has = |index: &StampIndex, key: Time| index.within(Heading(Kind::Key, key as u64), 0..=0).eq([(0, key)]);
        assert!(index.search(&log, &numbering, count - 10).unwrap());
        assert!(has(&index, count - 9) && !has(&index, count - 10));
        assert!(!index.search(&log, &numbering, -1).unwrap());
        while !index.search(&log, &numbering, -1).unwrap() {}
        let mut bytes = index.take_unsaved(Mono::LONG_AGO, (1, Duration::ZERO)).unwrap();
        let mut index = StampIndex::from_bytes(&bytes).unwrap();
        assert!(index.search(&log, &numbering, -1).unwrap() && index.unsaved.0 == 0 && !index.has_room_for_keys());
        assert!((count / 2 + 1..=count).all(|key| has(&index, key)));
        bytes[9] ^= 1;
        assert!(StampIndex::from_bytes(&bytes).is_none());
    }
}
