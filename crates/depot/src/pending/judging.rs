//! Judges pending readings again, once nothing is left for them to wait for.
//!
//! What one waits for is worked out afresh each time, and not read from its record: a reading that a hole held back may meet a move next.
//! No clock rejects one: every node's may be wrong together, and its sender was told that it is kept.

use std::collections::HashMap;
use std::io;
use std::ops::{Bound, RangeInclusive};

use tiertrack_protocol::Now;
use tiertrack_protocol::pending::Wait;
use tiertrack_protocol::rejections::Reason;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_query::{Batch, Doubt, Gap, Log, Reading, Record, SensorNo, Stamp, Time};

use super::index::{Kept, Position};
use crate::judging::Draft;
use crate::{Depot, Incoming, IntakeError, Origin, Receipt};

/// So many readings share a sync, and hold up a report by only a few milliseconds.
pub const AT_ONCE: usize = 2048;
/// Between looks at the pending readings, while none can be judged. A look costs a few searches for each sensor that has any.
const REST: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Judging {
    due_at: Mono,
    /// Some may be left pending again, and must not hold up those behind them.
    next: Position,
    next_suspect: Option<Kept>,
    /// Those that were kept by this log time have been discarded at the roots.
    written_off_to: Option<Time>,
}

impl Judging {
    pub fn new(written_off_to: Option<Time>) -> Judging {
        Judging { written_off_to, ..Judging::default() }
    }

    pub fn written_off_to(&self) -> Option<Time> {
        self.written_off_to
    }
}

impl<L: Log> Depot<L> {
    /// Returns when to call again.
    pub(crate) fn tend_pending(&mut self, now: Now) -> Mono {
        if self.log.tip().facts.pending.count() == 0 {
            (self.pending, self.errands) = Default::default();
            return Mono::NEVER;
        }
        if now.mono >= self.judging.due_at {
            self.judging.due_at = now.mono + REST;
            match self.judge_some(now) {
                Ok(0) => {}
                Ok(_) => self.look_at_pending(now.mono),
                Err(IntakeError::Log(error)) => self.note_failure(&error, "cannot judge pending readings"),
                Err(_) => {}
            }
        }
        self.judging.due_at
    }

    pub(crate) fn look_at_pending(&mut self, at: Mono) {
        self.judging.due_at = self.judging.due_at.min(at);
    }

    pub(crate) fn note_write_off(&mut self, mono: Mono, to: Option<Time>) {
        if to > self.judging.written_off_to {
            self.judging.written_off_to = to;
            self.look_at_pending(mono);
        }
    }

    fn written_off(&self) -> Vec<Kept> {
        let to = self.judging.written_off_to;
        if to < self.log.tip().facts.pending.since() {
            return Vec::new();
        }
        self.pending.all().filter(|it| Some(it.kept_at) <= to).take(AT_ONCE).collect()
    }

    fn judge_some(&mut self, now: Now) -> Result<usize, IntakeError> {
        self.check_can_settle()?;
        self.follow_pending()?;
        let written_off = self.written_off();
        if !written_off.is_empty() {
            // Only a session shows that this is the log whose readings were meant.
            return Ok(if self.session.is_some() { self.resolve(now, &written_off)? } else { 0 });
        }
        // A rebuilt log may lack their records, which are wanted even if they are older than the retention.
        if self.session.is_some() && !self.log.is_short_of_room() {
            let spans = self.log.tip().facts.pending.to_read();
            for gap in self.log.gaps() {
                if spans.iter().any(|&(from, to)| gap.after < to && from <= gap.to) {
                    self.fetch_gap(gap);
                }
            }
        }
        self.run_errands(now);
        // Only intake can tell whether a gap matters to a reading, and it has that fetched.
        let free = self.all_waits(now).filter(|it| matches!(it.1, Wait::Hole | Wait::Judging));
        let free = Vec::from_iter(free.map(|it| (it.0, it.2)));
        let kept = self.pending.take_turn(&free, &mut self.judging.next, AT_ONCE);
        Ok(self.judge_again(now, &kept, Origin::Offered)? + self.judge_some_suspects(now)?)
    }

    /// Such a reading needs no operator once a gateway has sent its sensor and time again.
    fn judge_some_suspects(&mut self, now: Now) -> Result<usize, IntakeError> {
        let from = self.judging.next_suspect.map_or(Bound::Unbounded, Bound::Included);
        let mut rest = self.pending.suspect().range((from, Bound::Unbounded)).copied();
        let kept = Vec::from_iter(rest.by_ref().take(AT_ONCE));
        self.judging.next_suspect = rest.next();
        self.judge_again(now, &kept, Origin::Suspect(Doubt::Key))
    }

    pub(crate) fn reject_pending(&mut self, now: Now, why: (Reason, &str), kept: &[Kept]) -> io::Result<usize> {
        let count = self.resolve(now, kept)?;
        for &Kept { sensor, time, value, .. } in kept {
            let sensor = &self.name_of(sensor).to_owned();
            self.note_rejected(now, why, Incoming { sensor, time, value });
        }
        Ok(count)
    }

    /// Leaves these to an operator, since another depot has counted equal ones. They get ids of their own, so as not to be paired again.
    pub(crate) fn keep_as_twins(&mut self, now: Now, kept: &[Kept]) -> Result<usize, IntakeError> {
        self.follow_pending()?;
        let twins = kept.iter().filter_map(|it| Some((*it, self.pending.stamp_of(it)?.as_twin(), Doubt::Twin)));
        // A broker may have sent one again.
        let is_new = |(kept, stamp, _): &(Kept, Stamp, Doubt)| {
            self.pending.suspect_at(kept.sensor, kept.time).and_then(|it| self.pending.stamp_of(&it)) != Some(*stamp)
        };
        Ok(self.keep_anew(now, &Vec::from_iter(twins.filter(is_new)))? + self.resolve(now, kept)?)
    }

    /// Ends the wait of each, and in the same batch keeps its value under this stamp and its time, for this doubt. Returns how many.
    pub(crate) fn keep_anew(&mut self, now: Now, all: &[(Kept, Stamp, Doubt)]) -> Result<usize, IntakeError> {
        let (mut draft, old) = (Draft::default(), Vec::from_iter(all.iter().map(|it| it.0)));
        for &(Kept { sensor, value, kept_at, .. }, stamp, doubt) in all {
            let reading = Reading { sensor, time: stamp.time, value };
            draft.stamps.push(stamp.of(reading));
            draft.others.push(Record::Pending { reading, doubt });
            // The end of a wait goes by the log time at which that began.
            self.sealed = self.sealed.max(kept_at);
        }
        draft.others.extend(self.pending.resolutions(&old).into_iter().map(Record::Resolved));
        self.log_draft(now, None, draft, Receipt::default())?;
        self.follow_pending()?;
        Ok(all.len())
    }

    /// For each sensor that has pending readings, in order, the ranges of their times that wait for one thing.
    pub(crate) fn all_waits(&self, now: Now) -> impl Iterator<Item = (SensorNo, Wait, RangeInclusive<Time>)> {
        let (can_judge_to, gaps) = (self.can_judge_to(now), self.log.gaps());
        let ranges = self.pending.sensors().flat_map(move |no| {
            let mut after = -1;
            self.waits(no, can_judge_to, &gaps).map(|(wait, to)| {
                let from = after + 1;
                after = to.clamp(after, Time::MAX - 1);
                (no, wait, from..=after)
            })
        });
        ranges.filter(|(no, _, times)| self.pending.within(*no, times.clone()).next().is_some())
    }

    /// A sensor's reading waits for the first of these whose time it is not past.
    fn waits(&self, no: SensorNo, can_judge_to: Time, gaps: &[Gap]) -> [(Wait, Time); 7] {
        let (stay, reach) = (self.latest_stay(self.name_of(no)), self.pending.reach(no));
        let across = self.pending.reach_across_moves(no, self.came_at(no));
        let newest_in_gap = gaps.iter().map(|&gap| self.reach_of_gap(gap, reach)).max().unwrap_or(-1);
        let retired_at = self
            .worked_to(self.numbering.relabels.last(no))
            .filter(|_| self.numbering.working(self.name_of(no)).is_none());
        // No earlier depot's answer can make one count that is dated after its sensor was retired.
        let checked_to = |came: Time| came.saturating_add(across).min(retired_at.unwrap_or(Time::MAX).max(came));
        let has_left = stay.is_some_and(|it| it.left.is_some());
        // A stay that has ended checks the readings that came to it, which would otherwise go to the next owner.
        let ended = self.unreleased_stay(no).and_then(|(_, stay)| {
            let (came, left) = stay.came.zip(stay.left.as_ref()).filter(|_| !stay.earlier.is_empty())?;
            Some(came.saturating_add(across).min(left.moved_at).min(can_judge_to))
        });
        [
            (Wait::MovedHere, ended.unwrap_or(-1)),
            (Wait::MovedAway, if has_left { can_judge_to } else { -1 }),
            (Wait::MovedHere, stay.and_then(|it| it.came).map_or(-1, checked_to).min(can_judge_to)),
            (Wait::Hole, newest_in_gap.min(can_judge_to)),
            (Wait::Judging, retired_at.map_or(can_judge_to, |at| at.min(can_judge_to))),
            (Wait::Retired, can_judge_to),
            (Wait::Clock, Time::MAX),
        ]
    }

    /// Offers those that are still pending to intake, and ends the wait of each that then counts, has counted or is rejected. Returns how many.
    pub(crate) fn judge_again(&mut self, now: Now, kept: &[Kept], origin: Origin) -> Result<usize, IntakeError> {
        self.follow_pending()?;
        let kept = Vec::from_iter(kept.iter().copied().filter(|it| self.pending.has(it)));
        let readings =
            Vec::from_iter(kept.iter().map(|&Kept { sensor, time, value, .. }| Reading { sensor, time, value }));
        let stamps = kept.iter().filter_map(|it| Some(((it.sensor, it.time), self.pending.stamp_of(it)?)));
        let are_judged = self.take_acknowledged(now, &readings, &stamps.collect(), origin)?;
        // One that is suspect no more has been kept anew, if it is still in some other doubt.
        let is_cleared = |kept| !matches!(origin, Origin::Suspect(_)) && self.pending.suspect().contains(&kept);
        let judged =
            Vec::from_iter(kept.into_iter().zip(are_judged).filter(|it| it.1 || is_cleared(it.0)).map(|it| it.0));
        Ok(self.resolve(now, &judged)?)
    }

    /// Returns for each whether it now counts, had counted or is rejected.
    pub(crate) fn take_acknowledged(
        &mut self,
        now: Now,
        readings: &[Reading],
        stamps: &HashMap<(SensorNo, Time), Stamp>,
        origin: Origin,
    ) -> Result<Vec<bool>, IntakeError> {
        let mut are_judged = Vec::with_capacity(readings.len());
        for some in readings.chunks(AT_ONCE) {
            let receipt = self
                .offer_stamped(now, origin, (None, None), some, &mut |it| stamps.get(&(it.sensor, it.time)).copied())?;
            // No report can end inside a log time, and each of these may be in windows of its own.
            self.sealed = self.sealed.max(receipt.logged_at.unwrap_or(-1));
            let first = are_judged.len();
            are_judged.resize(first + some.len(), true);
            receipt.pending_items.into_iter().for_each(|index| are_judged[first + index] = false);
        }
        Ok(are_judged)
    }

    /// Logs the end of these readings' wait, and returns how many were still pending. One that counts has been logged already, so a
    /// crash before this only has it found to be a duplicate.
    pub(crate) fn resolve(&mut self, now: Now, kept: &[Kept]) -> io::Result<usize> {
        self.follow_pending()?;
        let records = self.pending.resolutions(kept);
        let count = records.iter().map(|it| it.count as usize).sum();
        if count > 0 {
            self.log_records(now, records.into_iter().map(Record::Resolved).collect())?;
            self.follow_pending()?;
        }
        Ok(count)
    }

    pub(crate) fn log_records(&mut self, now: Now, others: Vec<Record>) -> io::Result<()> {
        let clock = self.clock.at(now);
        self.clock.commit();
        self.log_heard(clock)?;
        let logged_at = clock.max(self.sealed + 1).max(self.log.last_time().unwrap_or(0));
        let batch = Batch { logged_at, boot: self.boot, readings: Vec::new(), others };
        self.log.append_batch(batch).inspect_err(|error| self.note_if_full(error))
    }

    pub(crate) fn name_of(&self, no: SensorNo) -> &str {
        self.numbering.layout.sensors.get(usize::from(no)).map_or("", |sensor| &sensor.name)
    }
}
