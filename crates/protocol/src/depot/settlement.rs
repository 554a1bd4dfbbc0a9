//! Which of a disk's readings count after a reset, and when.
//!
//! Each sensor gets a floor that is no lower than any of its readings that has ever counted, and only what is newer counts from
//! then on. So nothing counts twice, however often it is sent. For an era that this disk holds whole, the floors come from
//! its own log and are exact. For any other they are the root's bounds.
//!
//! A reading above its floor that was logged in time that is already covered is **logged again**: it counts just after that
//! time. A reading at or below its floor that this disk logged by itself is **in doubt**, since the lost disk may have counted
//! it. It stays in the log, and its log time is listed as lost. What shares that range and does count is logged again after it.
//!
//! A disk that comes back after others have had its place lacks their eras altogether. What it has that is older than all that
//! they counted is **early**, and counts though it is under its floor.
//!
//! The log is never rewritten. A settlement is worked out once for each floor, and saved before anything rests on it. So values
//! at a cursor are still a pure function of what is on the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Floor, Gap, Log, Logged, Mark, Millis, Reading, Replayed, SensorNo, Time, Tip};

use super::counting_history::CountingHistory;
use super::numbering::Numbering;
use crate::{Era, LostRange};

/// No cursor can fall inside one log time, so what is logged again is spread over several. Each takes about this many readings,
/// and readings whose own times are about this far apart.
const AT_ONE_TIME: (usize, Millis) = (50_000, 3_600_000);
/// Finding each of a log's boots takes a search. This many are enough for any copy that the root still has a mark of.
pub(super) const MOST_BOOTS: usize = 32;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settlement {
    pub(super) floor: Floor,
    pub(super) restore_id: u64,
    /// Cursors of earlier eras have accounted for the log up to this time.
    pub(super) shared_to: Time,
    /// By the log's numbers. Sensors that came later have logged nothing that intake had not checked against these.
    floors: Vec<Time>,
    /// For each sensor that has early readings, a time before the first, and the last.
    early: BTreeMap<SensorNo, (Time, Logged)>,
    /// Nothing that was logged by this time counts again.
    pub(super) after: Time,
    /// The log times that are listed for the readings in doubt.
    pub(super) doubt: Option<Gap>,
    /// What was logged up to the nth of `ends`, and after the one before, counts at `start` + n. The last is its own time.
    start: Time,
    ends: Vec<Time>,
    pub(super) eras: Vec<Held>,
}

/// How much of an era a disk has.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Held {
    pub floor: Floor,
    /// It has every reading that counted from the floor to this log time.
    pub to: Time,
    /// The last of those counted at this time. If a copy ran on in the depot's place, this log has others after it.
    pub last: Time,
    pub end: Time,
    pub archived_to: Time,
}

impl Settlement {
    pub(super) fn new(
        log: &dyn Log,
        numbering: &Numbering,
        history: &mut CountingHistory,
        (floor, restore_id): (Floor, u64),
        eras: &[Era],
    ) -> io::Result<Settlement> {
        let search = Search { log, gaps: log.gaps() };
        let mut floors = vec![-1; numbering.layout.sensors.len()];
        let (mut shared_to, mut held, mut opening) = (-1, Vec::new(), None::<(Vec<Time>, Time)>);
        for (place, era) in eras.iter().enumerate() {
            let shared = search.shared(era)?;
            let oldest = era.oldest.filter(|_| shared.as_ref().is_none_or(|it| it.0 <= shared_to));
            opening = oldest.map(|oldest| {
                opening.take().map_or_else(|| (floors.clone(), oldest), |(floors, before)| (floors, before.min(oldest)))
            });
            let whole = shared.as_ref().and_then(|shared| shared.1.as_ref());
            for (name, floor) in numbering.layout.sensors.iter().map(|sensor| &sensor.name).zip(&mut floors) {
                let numbers = numbering.all_of_name(name).iter();
                let bound = numbers.clone().filter_map(|&no| era.lasts.get(&numbering.at_root(no)?)).copied().min();
                let is_later = |&no: &SensorNo| numbering.layout.sensors[usize::from(no)].added > era.version;
                let bound = if numbers.clone().all(is_later) { Some(-1) } else { bound };
                let exact = whole.map(|tip| numbers.map(|&no| last_time(tip, no)).fold(-1, Time::max));
                *floor = bound.into_iter().chain(exact).fold(era.newest, Time::min).max(*floor);
            }
            // This disk is an image of the one that settled that era, from before it did. It comes to the same floors.
            if era.is_settled
                && history.settlement(era.floor).is_none()
                && shared.as_ref().is_some_and(|it| it.0 > shared_to)
            {
                let mut earlier = Settlement::new(log, numbering, history, (era.floor, restore_id), &eras[..place])?;
                shared.iter().for_each(|shared| earlier.part_at(shared.0));
                history.add(earlier);
            }
            let Era { floor, end, archived_to, .. } = *era;
            let counted_at = |time| history.settlement(floor).map_or(time, |it| it.counted_at(time));
            let last =
                shared.as_ref().filter(|it| it.0 > shared_to).map_or(-1, |it| counted_at(it.0)).max(floor.logged_at);
            // Readings that were logged again share their log times with others, which this disk may lack.
            let is_moved = shared.as_ref().is_some_and(|it| it.0 != last);
            let to = if whole.is_some() {
                end
            } else if is_moved {
                floor.logged_at
            } else {
                last.min(end)
            };
            held.push(Held { floor, to, last, end, archived_to });
            shared_to = shared.map_or(-1, |shared| shared.0).max(shared_to);
        }
        let (doubt, start, ends, early) = (None, floor.logged_at + 1, Vec::new(), BTreeMap::new());
        let mut settlement = Settlement {
            floor,
            restore_id,
            shared_to,
            floors,
            early,
            after: shared_to,
            doubt,
            start,
            ends,
            eras: held,
        };
        if let Some((floors, before)) = opening {
            settlement.find_early(log, &floors, before)?;
        }
        settlement.find_doubt(&search)?;
        settlement.find_moves(&search)?;
        Ok(settlement)
    }

    /// The time of the newest reading of this sensor that may have counted before the reset.
    pub fn floor_of(&self, sensor: SensorNo) -> Time {
        self.floors.get(usize::from(sensor)).copied().unwrap_or(-1)
    }

    /// Whether a reading that is in the log at `logged_at` counts from the reset on.
    pub fn admits(&self, logged_at: Time, sensor: SensorNo, time: Time) -> bool {
        logged_at > self.after && (time > self.floor_of(sensor) || self.is_early(sensor, time))
    }

    pub fn is_early(&self, sensor: SensorNo, time: Time) -> bool {
        self.early.get(&sensor).is_some_and(|&(after, last)| after < time && time <= last.time)
    }

    /// The last that counts of a sensor's reading and those before it.
    pub(super) fn last_admitted(&self, sensor: SensorNo, reading: Logged) -> Option<Logged> {
        let early = || Some(self.early.get(&sensor)?.1).filter(|last| last.time < reading.time);
        Some(reading).filter(|it| self.admits(it.logged_at, sensor, it.time)).or_else(early)
    }

    /// The log time at which such a reading counts.
    pub fn counted_at(&self, logged_at: Time) -> Time {
        let place = self.ends.partition_point(|&end| end < logged_at);
        if logged_at > self.after && place < self.ends.len() { self.start + place as Time } else { logged_at }
    }

    /// How far into the log the readings go that count by `time`.
    pub fn logged_by(&self, time: Time) -> Time {
        if self.ends.last().is_none_or(|&end| time >= end) || time <= self.after {
            return time;
        }
        usize::try_from(time - self.start).map_or(self.after, |place| self.ends[place])
    }

    /// The range that is listed as lost for the readings in doubt.
    pub fn in_doubt(&self) -> Option<LostRange> {
        self.doubt.map(|gap| (gap.after + 1, gap.to))
    }

    /// Nothing more may be logged at or before this.
    pub(super) fn end(&self) -> Time {
        self.after.max(self.start - 1 + self.ends.len() as Time)
    }

    /// Finds the readings that are above the `floors` of the eras that this disk had a part in, and `before` all of the rest.
    fn find_early(&mut self, log: &dyn Log, floors: &[Time], before: Time) -> io::Result<()> {
        log.replay(self.after, log.last_time().unwrap_or(-1), &mut |logged_at, batch| {
            for Reading { sensor, time, value } in batch.iter().map(|it| it.reading) {
                let after = floors.get(usize::from(sensor)).copied().unwrap_or(-1);
                if after < time && time < before && time <= self.floor_of(sensor) {
                    self.early.insert(sensor, (after, Logged { logged_at, time, value }));
                }
            }
            ControlFlow::Continue(())
        })
    }

    /// Has what was logged after `time` count later than what was logged by then.
    fn part_at(&mut self, time: Time) {
        if let Some(place) =
            self.ends.binary_search(&time).err().filter(|&it| time > self.after && it < self.ends.len())
        {
            self.ends.insert(place, time);
            self.ends.last_mut().into_iter().for_each(|last| *last += 1);
        }
    }

    /// Moves `after` on to the first reading that counts, by a search, since an old copy may have years before that.
    fn find_doubt(&mut self, search: &Search) -> io::Result<()> {
        let (log, shared_to) = (search.log, self.after);
        let end = log.last_time().unwrap_or(-1).max(shared_to);
        let lowest = |no| self.early.get(&no).map_or(self.floor_of(no), |early| early.0);
        let counts = |tip: &Tip| (0..tip.last.len() as SensorNo).any(|no| last_time(tip, no) > lowest(no));
        let count = search.near((search.first(shared_to, end + 1, counts)? - 1).max(shared_to))?.1.mark.count;
        let (shared, mut doubt) = (search.near(shared_to)?.1.mark.count, None);
        if count > shared {
            self.after = search.near(search.first(shared_to, end, |tip| tip.mark.count >= count)?)?.0;
            doubt = Some((search.first(shared_to, self.after, |tip| tip.mark.count > shared)?, self.after));
        }
        log.replay(self.after, end, &mut |logged_at, batch| {
            if batch.iter().any(|it| !self.admits(logged_at, it.reading.sensor, it.reading.time)) {
                doubt.get_or_insert((logged_at, logged_at)).1 = logged_at;
            }
            ControlFlow::Continue(())
        })?;
        // Time that is covered cannot be listed any more, so its readings are listed just after it.
        let gap = |(first, last): (Time, Time)| Gap {
            after: first.max(self.start) - 1,
            to: last.max(self.start),
            newest: -1,
        };
        self.doubt = doubt.map(gap);
        self.start = self.doubt.map_or(self.start, |gap| gap.to + 1);
        Ok(())
    }

    fn find_moves(&mut self, search: &Search) -> io::Result<()> {
        let (mut cuts, mut taken, mut last) = (BTreeSet::new(), None::<(usize, Time, Time)>, self.after);
        search.log.replay(self.after, self.start - 1, &mut |logged_at, batch| {
            let is_full =
                |&mut (count, oldest, newest): &mut _| count >= AT_ONE_TIME.0 || newest - oldest >= AT_ONE_TIME.1;
            if logged_at > last && taken.take_if(is_full).is_some() {
                cuts.insert(last);
            }
            for time in batch
                .iter()
                .map(|it| it.reading)
                .filter(|it| self.admits(logged_at, it.sensor, it.time))
                .map(|it| it.time)
            {
                let (count, oldest, newest) = taken.unwrap_or((0, time, time));
                taken = Some((count + 1, oldest.min(time), newest.max(time)));
            }
            last = logged_at;
            ControlFlow::Continue(())
        })?;
        let gaps = Vec::from_iter(search.gaps.iter().filter(|gap| gap.to > self.after));
        if taken.is_none() && cuts.is_empty() && gaps.iter().all(|gap| gap.to >= self.start) {
            return Ok(());
        }
        // A gap gets a log time to itself, which is then listed as lost.
        cuts.insert(last);
        for gap in gaps {
            if gap.after < self.start + cuts.len() as Time {
                cuts.extend([gap.after, gap.to]);
                self.start = self.start.max(gap.to + 1);
            }
        }
        self.ends = cuts.into_iter().filter(|&cut| cut > self.after).collect();
        self.ends.push(self.start + self.ends.len() as Time);
        Ok(())
    }
}

fn last_time(tip: &Tip, sensor: SensorNo) -> Time {
    tip.last.get(usize::from(sensor)).copied().flatten().map_or(-1, |last| last.time)
}

/// Searches a log by its tips, so that a long one takes no longer than a short one.
pub(super) struct Search<'a> {
    pub log: &'a dyn Log,
    pub gaps: Vec<Gap>,
}

impl Search<'_> {
    /// The tip at `time`, or if that is in a gap, at the gap's end.
    pub fn near(&self, mut time: Time) -> io::Result<(Time, Tip)> {
        if time < 0 {
            return Ok((-1, Tip::default()));
        }
        while let Some(gap) = self.gaps.iter().find(|gap| gap.after < time && time < gap.to) {
            time = gap.to;
        }
        Ok((time, self.log.tip_at(time)?))
    }

    /// The first time from `from` on at which something `holds` that then goes on holding, or `to` if there is none before.
    pub fn first(&self, mut from: Time, mut to: Time, holds: impl Fn(&Tip) -> bool) -> io::Result<Time> {
        while from < to {
            let middle = from + (to - from) / 2;
            (from, to) = if holds(&self.near(middle)?.1) { (from, middle) } else { (middle + 1, to) };
        }
        Ok(to)
    }

    /// The era's mark of the last boot that this log has too, and a log time by which all of that boot that they share was logged.
    fn common_boot(&self, era: &Era) -> io::Result<Option<(Mark, Time)>> {
        // A boot that began after the era's last mark was seen is not one of its own, however many there have been.
        let mut end = era.marks.last().map_or(-1, |last| last.1).min(self.log.last_time().unwrap_or(-1));
        for _ in 0..MOST_BOOTS {
            let Mark { count: 1.., boot } = self.near(end)?.1.mark else { break };
            if let Some(&(mark, seen_at)) = era.marks.iter().find(|known| known.0.boot == boot) {
                return Ok(Some((mark, end.min(seen_at))));
            }
            end = self.first(0, end, |tip| tip.mark.boot == boot)? - 1;
        }
        Ok(None)
    }

    /// The last log time of what this log has in common with an era's, and the tip there if that is all of the era. A boot
    /// appends to only one log, so two logs that have a boot in common are the same as far as both have it.
    fn shared(&self, era: &Era) -> io::Result<Option<(Time, Option<Tip>)>> {
        let Some((mark, to)) = self.common_boot(era)? else { return Ok(None) };
        let count = self.near(to)?.1.mark.count.min(mark.count);
        let (mut time, mut tip) = self.near(self.first(0, to, |tip| tip.mark.count >= count)?)?;
        // An image may have been made between two batches of one log time.
        if tip.mark.count > count && !self.gaps.iter().any(|gap| gap.holds(time)) {
            (time, tip) = (time - 1, self.near(time - 1)?.1);
            self.log.replay(time, time + 1, &mut |logged_at, batch| {
                for &Replayed { reading: Reading { sensor, time, value }, .. } in batch {
                    if tip.mark.count < count {
                        tip.last.resize(tip.last.len().max(usize::from(sensor) + 1), None);
                        tip.last[usize::from(sensor)] = Some(Logged { logged_at, time, value });
                        tip.mark.count += 1;
                    }
                }
                ControlFlow::Continue(())
            })?;
        }
        let mut is_whole = count == mark.count && era.marks.last().is_some_and(|last| last.0 == mark);
        // After damage at its end a log goes on as if the gap had held nothing, and its tips do not know what that did hold.
        for gap in self.gaps.iter().filter(|gap| (0..time).contains(&gap.after)) {
            let (before, after) = (self.near(gap.after)?, self.near(gap.to)?);
            is_whole &= before.0 > gap.after || before.1.mark.count < after.1.mark.count;
        }
        Ok(Some((time, is_whole.then_some(tip))))
    }
}
