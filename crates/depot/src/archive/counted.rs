//! Which of a disk's readings count, for the archive.
//!
//! That is all of them, but around a reset or damage. There a hub's copy of the log does not say, so the hub asks for the log as
//! the evaluator reads it.

use std::collections::HashSet;
use std::io;
use std::ops::ControlFlow;

use tiertrack_protocol::Cursor;
use tiertrack_protocol::archival::SensorKeys;
use tiertrack_query::{Batch, Floor, Log, Mark, Reading, SensorNo, Time, Tip};
use tiertrack_series::{Fleets, MOST_STRETCHES, PIECE_RECORDS, Piece, Ranges, Records};

use crate::counted::Counted;
use crate::counting_history::CountingHistory;
use crate::numbering::Numbering;
use crate::settled::Settled;
use crate::settlement::Settlement;

/// A depot's log, as it counts at a cursor.
pub(super) struct Disk<'a> {
    pub log: &'a dyn Log,
    pub history: &'a CountingHistory,
    pub numbering: &'a Numbering,
    /// The root's numbers for the log's sensors, where those are not the numbering's.
    pub keys: Option<&'a [Option<SensorNo>]>,
    pub cursor: Cursor,
    /// A time by which, as hubs remember, the depot had logged a reading.
    pub had_read_by: Option<Time>,
}

impl Disk<'_> {
    fn key_of(&self, sensor: SensorNo) -> Option<SensorNo> {
        self.keys.map_or_else(|| self.numbering.at_root(sensor), |keys| *keys.get(usize::from(sensor))?)
    }

    pub fn keys(&self) -> SensorKeys {
        let numbers = (0..=SensorNo::MAX).take(self.numbering.layout.sensors.len());
        numbers.clone().any(|no| self.key_of(no) != Some(no)).then(|| numbers.map(|no| self.key_of(no)).collect())
    }

    /// A log time after which, as far as the archive is yet to go, each reading counts where it was logged.
    pub fn last_uncounted(&self) -> io::Result<Time> {
        let (floor, settlement) = (self.cursor.floor, self.history.settlement(self.cursor.floor));
        let in_doubt = settlement.and_then(|it| it.in_doubt()).map_or(-1, |range| range.1);
        let mut last = settlement.map_or(-1, |it| it.end()).max(in_doubt).max(floor.logged_at);
        if floor != Floor::NONE {
            let counts = self.history.counting_floor(floor);
            self.log.replay(last.max(self.cursor.archival.to), Time::MAX, &mut |logged_at, batch| {
                let is_admitted = |Reading { sensor, time, .. }| {
                    counts.admits(logged_at, time) && settlement.is_none_or(|it| it.admits(logged_at, sensor, time))
                };
                last = if batch.iter().all(|it| is_admitted(it.reading)) { last } else { logged_at };
                ControlFlow::Continue(())
            })?;
        }
        Ok(last)
    }

    /// The log times at which readings counted that this disk cannot give, or were left out.
    pub fn gone(&self) -> Ranges {
        gone_at_reset(self.history, self.cursor).union(&gone_from_this_disk(self.log, self.history, self.cursor))
    }

    /// The log times from `after` to `to` at which another disk may have been logging.
    pub fn unvouched(&self, after: Time, to: Time) -> io::Result<Ranges> {
        let Disk { log, history, cursor, .. } = *self;
        let blind = blind_stretch(log, history.last_lost_disk(cursor.floor), after, to)?;
        let mut times = gone_at_reset(history, cursor).union(&blind).union(&self.before_this_disk(after, to)?);
        // These roots may know nothing of another disk that earlier ones have told it of.
        for (from, reset_at) in history.lacking_under_other_floors(cursor.floor).iter() {
            times = times.union(&Ranges::of(from, reset_at)).union(&blind_stretch(log, reset_at, after, to)?);
        }
        // Or only its hubs may have, if it is a copy from before those resets.
        for parted_at in history.parting_times() {
            times = times.union(&blind_stretch(log, parted_at, after, to)?);
        }
        Ok(times.within(&Ranges::of(after, to)))
    }

    /// Roots that have never covered the depot take any disk for its first. One that knows of an earlier disk cannot vouch for the
    /// time before its own first reading, and to do so would overrule what the archive lists as lost.
    fn before_this_disk(&self, after: Time, to: Time) -> io::Result<Ranges> {
        let is_unused_at = |time: Time| time < 0 || self.log.tip_at(time).is_ok_and(|tip| tip.readings() == 0);
        let is_successor = self.history.has_replaced_first_disk() || self.had_read_by.is_some_and(is_unused_at);
        if is_successor && is_unused_at(after) {
            until_first_reading(self.log, after, to)
        } else {
            Ok(Ranges::default())
        }
    }

    /// It may end before `to`.
    pub fn piece(&self, after: Time, mut to: Time, fleets: &Fleets) -> io::Result<Piece> {
        let Disk { log, history, numbering, cursor, .. } = *self;
        let (gone, key_of) = (self.gone().union(&self.unvouched(after, to)?), |sensor| self.key_of(sensor));
        to = gone.within(&Ranges::of(after, to)).iter().nth(MOST_STRETCHES).map_or(to, |excess| excess.0);
        let (mut batches, mut count, mut last) = (Vec::new(), 0, after);
        for (floor, held_to) in history.held(cursor.floor) {
            let settlement = history.settlement(cursor.floor);
            let unclear_to = settlement.and_then(|it| it.eras.iter().find(|era| era.floor == floor)?.unclear_to);
            let (from, counts) = (after.max(floor.logged_at), history.counting_floor(floor));
            let is_named = |it: Reading| settlement.is_some_and(|by| by.named.holding(it.sensor, it.time).is_some());
            let has_counted = |logged_at, it: Reading| {
                counts.admits(logged_at, it.time) && (Some(logged_at) > unclear_to || is_named(it))
            };
            if from >= to.min(held_to) {
                continue;
            }
            let era = Counted::new(log, &numbering.layout, Cursor { floor, ..cursor }, history);
            era.replay_readings(from, to.min(held_to), &mut |logged_at, batch| {
                if count >= PIECE_RECORDS && logged_at > last {
                    to = last;
                    return ControlFlow::Break(());
                }
                // A hub can name only the sensors that the root knows.
                let counts = |it: &Reading| has_counted(logged_at, *it) && key_of(it.sensor).is_some();
                batches.push(Batch::of_readings(
                    logged_at,
                    0,
                    batch.iter().map(|it| it.reading).filter(counts).collect(),
                ));
                (count, last) = (count + batch.len(), logged_at);
                ControlFlow::Continue(())
            })?;
        }

        let in_place = batches.len();
        for settlement in history.held(cursor.floor).into_iter().filter_map(|(floor, _)| history.settlement(floor)) {
            add_counted_elsewhere(&mut batches, log, settlement, key_of, (after, to))?;
        }
        let has_others = batches[in_place..].iter().any(|batch| !batch.is_empty());
        batches.retain(|batch| batch.logged_at <= to);
        batches.sort_by_key(|batch| batch.logged_at);
        let marks = if has_others { None } else { replace_by_log(&mut batches, log, after, to)? };

        let (lost, fleets) = (gone.within(&Ranges::of(after, to)), fleets.between(after, to));
        let records = Records::Packed(tiertrack_records::pack(&batches));
        Ok(Piece { after, to, lost, marks, fleets, records, totals: Vec::new() })
    }
}

/// Nothing says when another disk counted such a reading, so they all go with each piece of the time that this disk lacks.
fn add_counted_elsewhere(
    batches: &mut Vec<Batch>,
    log: &dyn Log,
    settlement: &Settlement,
    key_of: impl Fn(SensorNo) -> Option<SensorNo>,
    (after, to): (Time, Time),
) -> io::Result<()> {
    let lacks_some = settlement.eras.iter().any(|era| era.to < era.end.min(to)) && after <= settlement.floor.logged_at;
    let Settlement { elsewhere, resent, .. } = settlement;
    let Some(end) = elsewhere.end().max(resent.end()).filter(|_| lacks_some) else { return Ok(()) };
    let has_counted = |sensor, time| elsewhere.holding(sensor, time).or(resent.holding(sensor, time)).is_some();
    let mut known = HashSet::<_>::from_iter(batches.iter().flat_map(|it| &it.readings).map(|it| (it.sensor, it.time)));
    log.replay(resent.end().map_or(settlement.after, |_| settlement.shared_to), end, &mut |_, batch| {
        let counted = batch.iter().map(|it| it.reading).filter(|it| has_counted(it.sensor, it.time));
        let new = counted.filter(|it| key_of(it.sensor).is_some() && known.insert((it.sensor, it.time)));
        batches.push(Batch::of_readings(to, 0, new.collect()));
        ControlFlow::Continue(())
    })
}

/// If the readings that count are just those of an unbroken run of the log, gives all its records instead, and returns its marks.
fn replace_by_log(counted: &mut Vec<Batch>, log: &dyn Log, after: Time, to: Time) -> io::Result<Option<(Mark, Mark)>> {
    let mut expected = counted.iter().flat_map(|batch| batch.readings.iter().map(|it| (batch.logged_at, it)));
    let (mut written, mut marks, mut is_same) = (Vec::new(), None, true);
    log.batches(after, to, &mut |parent, batch| {
        let (first, last) = marks.unwrap_or((parent, parent));
        is_same = last == parent && batch.readings.iter().all(|it| expected.next() == Some((batch.logged_at, it)));
        marks = Some((first, parent.after(batch)));
        written.push(batch.clone());
        if is_same { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    if !is_same || expected.next().is_some() {
        return Ok(None);
    }
    *counted = written;
    Ok(marks.or_else(|| log.tip_at(to).ok().map(|tip| (tip.mark, tip.mark))))
}

/// The log times whose readings this disk has had, and has lost or left out.
pub(super) fn gone_from_this_disk(log: &dyn Log, history: &CountingHistory, cursor: Cursor) -> Ranges {
    let gaps = history.held(cursor.floor).into_iter().flat_map(|(floor, to)| {
        let gaps = Settled { log, settlement: history.settlement(floor) }.gaps();
        gaps.into_iter().map(move |gap| (gap.after.max(floor.logged_at), gap.to.min(to)))
    });
    let left_out = cursor.losses.ranges().map(|(from, to)| (from - 1, to));
    gaps.chain(left_out).collect()
}

/// The log times that were on another disk, and those of the readings in doubt.
pub(super) fn gone_at_reset(history: &CountingHistory, cursor: Cursor) -> Ranges {
    let doubt = history.settlement(cursor.floor).and_then(|it| it.doubt).map(|gap| (gap.after, gap.to));
    history.lacking(cursor.floor).into_iter().chain(doubt).collect()
}

/// Whether this disk has no reading from a reset until `time`. The disk that was lost may then still have been logging, since
/// a reset is dated by the last report and not by the loss.
pub fn is_blind_at(log: &dyn Log, reset_at: Time, time: Time) -> bool {
    let has_read = |tip: Tip| tip.last.iter().flatten().any(|last| last.logged_at > reset_at);
    reset_at >= 0 && !log.tip_at(time).is_ok_and(has_read)
}

/// The log times from `after` to `to` at which that is so.
fn blind_stretch(log: &dyn Log, reset_at: Time, after: Time, to: Time) -> io::Result<Ranges> {
    if reset_at >= to || !is_blind_at(log, reset_at, after) {
        return Ok(Ranges::default());
    }
    until_first_reading(log, after.max(reset_at), to)
}

fn until_first_reading(log: &dyn Log, after: Time, to: Time) -> io::Result<Ranges> {
    let mut until = to;
    log.replay(after, to, &mut |logged_at, _| {
        until = logged_at - 1;
        ControlFlow::Break(())
    })?;
    Ok(Ranges::of(after, until))
}
