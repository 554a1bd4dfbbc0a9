//! The pending readings of a log, by sensor and time.
//!
//! It follows the log, and nothing else changes it. So it needs no file, and nobody has to tell it of a rebase or a fetch.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::{ControlFlow, Range, RangeInclusive};

use tiertrack_query::{
    Batch, Doubt, Gap, Log, Millis, PendingSpans, Record, Resolved, SensorNo, Stamp, StampFinder, Time,
};

/// A pending reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Kept {
    pub sensor: SensorNo,
    pub time: Time,
    /// The log time of its record.
    pub kept_at: Time,
    pub value: i64,
    /// What it was kept for. It may wait for something else by now.
    pub doubt: Doubt,
}

/// A sensor and a time.
pub type Position = (SensorNo, Time);

#[derive(Default)]
pub struct PendingIndex {
    kept: BTreeSet<Kept>,
    /// Those that may be a thief's, or a copy. They wait for an operator, and stand in no other reading's way.
    suspect: BTreeSet<Kept>,
    /// For each of the two, those of any that have one.
    stamps: BTreeMap<Kept, Stamp>,
    suspect_stamps: BTreeMap<Kept, Stamp>,
    /// By sensor, the furthest that any of the first has reached across moves, since it last had none.
    reaches: BTreeMap<SensorNo, Millis>,
    /// The same for the latest time of any that has a key, and was kept for a move.
    keyed_to: BTreeMap<SensorNo, Time>,
    /// `None` until it has read a log, and after a failure.
    seen: Option<Seen>,
}

/// What the log was when it was last followed.
struct Seen {
    /// Within one boot a log only grows, but for its gaps.
    boot: u64,
    gaps: Vec<Gap>,
    spans: PendingSpans,
    records: u64,
    last_time: Time,
}

impl PendingIndex {
    pub fn follow(&mut self, log: &dyn Log, boot: u64) -> io::Result<()> {
        let (tip, last_time) = (log.tip(), log.last_time().unwrap_or(-1));
        let (spans, records) = (&tip.facts.pending, tip.mark.count);
        let Some(since) = spans.since() else {
            *self = PendingIndex::default();
            return Ok(());
        };
        let gaps = Vec::from_iter(log.gaps().into_iter().filter(|gap| gap.to >= since));
        match self.seen.take().filter(|seen| seen.boot == boot && seen.gaps == gaps) {
            Some(seen) if seen.records == records => {}
            Some(seen) if seen.spans == *spans && tip.facts.last_at < Some(seen.last_time) => {}
            Some(seen) => self.read(log, seen.last_time..=last_time, seen.records)?,
            None => {
                (self.kept, self.suspect, self.stamps, self.suspect_stamps, self.reaches, self.keyed_to) =
                    Default::default();
                spans.to_read().into_iter().try_for_each(|(from, to)| self.read(log, from..=to, 0))?;
            }
        }
        self.seen = Some(Seen { boot, gaps, spans: spans.clone(), records, last_time });
        Ok(())
    }

    /// Takes in the batches of these log times, but for the log's first `skip` records.
    fn read(&mut self, log: &dyn Log, times: RangeInclusive<Time>, skip: u64) -> io::Result<()> {
        let mut finder = StampFinder::default();
        log.batches(times.start() - 1, *times.end(), &mut |before, batch| {
            finder.take(batch.logged_at, batch.stamps());
            if before.count >= skip {
                self.take(batch, &mut finder, log.tip().facts.pending.may_hold(batch.logged_at));
            }
            ControlFlow::Continue(())
        })
    }

    fn take(&mut self, batch: &Batch, finder: &mut StampFinder, may_be_pending: bool) {
        for record in &batch.others {
            match *record {
                Record::Pending { reading, doubt } if may_be_pending => {
                    let (sensor, time, value) = (reading.sensor, reading.time, reading.value);
                    let (set, stamps) = match doubt.awaits_operator() {
                        true => (&mut self.suspect, &mut self.suspect_stamps),
                        false => (&mut self.kept, &mut self.stamps),
                    };
                    let kept = Kept { sensor, time, kept_at: batch.logged_at, value, doubt };
                    set.insert(kept);
                    if let Some(stamp) = finder.of(reading) {
                        stamps.insert(kept, stamp);
                        if doubt == Doubt::Move && stamp.is_dated_under_a_key() {
                            self.keyed_to.entry(sensor).and_modify(|it| *it = time.max(*it)).or_insert(time);
                        }
                        if !doubt.awaits_operator() {
                            let reach = self.reaches.entry(sensor).or_default();
                            *reach = stamp.reach_across_moves().max(*reach);
                        }
                    }
                }
                Record::Resolved(it) => {
                    for (set, stamps) in
                        [(&mut self.kept, &mut self.stamps), (&mut self.suspect, &mut self.suspect_stamps)]
                    {
                        let range = bounds(it.sensor, it.first..=it.last);
                        set.extract_if(range, |kept| kept.kept_at == it.kept_at).for_each(|it| _ = stamps.remove(&it));
                    }
                    if self.stamps.range(bounds(it.sensor, Time::MIN..=Time::MAX)).next().is_none() {
                        self.reaches.remove(&it.sensor);
                        self.keyed_to.remove(&it.sensor);
                    }
                }
                _ => {}
            }
        }
    }

    pub fn has(&self, kept: &Kept) -> bool {
        self.kept.contains(kept) || self.suspect.contains(kept)
    }

    pub fn stamp_of(&self, kept: &Kept) -> Option<Stamp> {
        self.stamps.get(kept).or_else(|| self.suspect_stamps.get(kept)).copied()
    }

    /// That of a sensor's stamps, as far as its first and last show. Any between become those in turn.
    pub fn reach(&self, sensor: SensorNo) -> Millis {
        let mut own = self.stamps.range(bounds(sensor, Time::MIN..=Time::MAX)).map(|it| it.1.reach());
        own.next().max(own.next_back()).unwrap_or(0)
    }

    /// None of a sensor's reaches further. A depot that a check leaves out is never asked later, so this must hold for all.
    /// The sensor `came` here at that time.
    pub fn reach_across_moves(&self, sensor: SensorNo, came: Option<Time>) -> Millis {
        let keyed = self.keyed_to.get(&sensor).zip(came).map(|(to, came)| to - came);
        self.reaches.get(&sensor).copied().max(keyed).unwrap_or(0)
    }

    /// The suspect ones too.
    pub fn all(&self) -> impl Iterator<Item = Kept> {
        self.kept.iter().chain(&self.suspect).copied()
    }

    /// No other list here has these.
    pub fn suspect(&self) -> &BTreeSet<Kept> {
        &self.suspect
    }

    pub fn suspect_at(&self, sensor: SensorNo, time: Time) -> Option<Kept> {
        self.suspect.range(bounds(sensor, time..=time)).next().copied()
    }

    /// The last that has one of these times, so that a depot must give it to no other message. One that may be a thief's holds none.
    pub fn last_to_hold(&self, sensor: SensorNo, times: RangeInclusive<Time>) -> Option<Kept> {
        let twin = self.suspect.range(bounds(sensor, times.clone())).rfind(|it| it.doubt == Doubt::Twin);
        twin.copied().max(self.within(sensor, times).next_back())
    }

    /// Those that have any, in order.
    pub fn sensors(&self) -> impl Iterator<Item = SensorNo> {
        let next = |&sensor: &SensorNo| {
            self.kept.range(bounds(sensor, Time::MIN..=Time::MAX).end..).next().map(|it| it.sensor)
        };
        std::iter::successors(self.kept.first().map(|it| it.sensor), next)
    }

    /// At `most` so many of those in `ranges`, which are in order. It begins at `next`, or else at their start, and moves that on.
    pub fn take_turn(
        &self,
        ranges: &[(SensorNo, RangeInclusive<Time>)],
        next: &mut Position,
        most: usize,
    ) -> Vec<Kept> {
        let from = |start: Position| {
            let rest = ranges.iter().filter(|it| it.0 >= start.0);
            let rest = rest.flat_map(|(no, times)| self.within(*no, start.max((*no, *times.start())).1..=*times.end()));
            Vec::from_iter(rest.take(most))
        };
        let kept = Some(from(*next)).filter(|kept| !kept.is_empty()).unwrap_or_else(|| from((0, Time::MIN)));
        *next = kept.last().map_or(*next, |last| (last.sensor, last.time + 1));
        kept
    }

    /// The same, but the last so many before `next`, or else before their end. It moves that back.
    pub fn take_turn_backwards(
        &self,
        ranges: &[(SensorNo, RangeInclusive<Time>)],
        next: &mut Position,
        most: usize,
    ) -> Vec<Kept> {
        let before = |end: Position| {
            let rest = ranges.iter().filter(|it| it.0 <= end.0);
            let rest = rest.flat_map(|(no, times)| self.within(*no, *times.start()..=end.min((*no, *times.end())).1));
            Vec::from_iter(rest.rev().take(most))
        };
        let mut kept =
            Some(before(*next)).filter(|kept| !kept.is_empty()).unwrap_or_else(|| before((SensorNo::MAX, Time::MAX)));
        kept.reverse();
        *next = kept.first().map_or(*next, |first| (first.sensor, first.time - 1));
        kept
    }

    /// The fewest records that end the wait of just these readings.
    pub fn resolutions(&self, ended: &[Kept]) -> Vec<Resolved> {
        let (mut ended, mut records) = (ended.to_vec(), Vec::new());
        ended.sort_unstable();
        for (own, set) in
            ended.chunk_by(|a, b| a.sensor == b.sensor).flat_map(|it| [(it, &self.kept), (it, &self.suspect)])
        {
            let mut open = BTreeMap::<Time, Resolved>::new();
            for &kept in set.range(bounds(own[0].sensor, own[0].time..=own[own.len() - 1].time)) {
                let Kept { sensor, time, kept_at, .. } = kept;
                // A record cannot tell two values apart that were kept together for one time.
                if own.binary_search_by_key(&(time, kept_at), |it| (it.time, it.kept_at)).is_ok() {
                    let record =
                        open.entry(kept_at).or_insert(Resolved { sensor, kept_at, first: time, last: time, count: 0 });
                    (record.last, record.count) = (time, record.count + 1);
                } else {
                    records.extend(open.remove(&kept_at));
                }
            }
            records.extend(open.into_values());
        }
        records
    }

    /// One sensor's, in order of time.
    pub fn within(
        &self,
        sensor: SensorNo,
        times: RangeInclusive<Time>,
    ) -> impl DoubleEndedIterator<Item = Kept> + use<'_> {
        self.kept.range(bounds(sensor, times)).copied()
    }
}

fn bounds(sensor: SensorNo, times: RangeInclusive<Time>) -> Range<Kept> {
    let (first, last) = times.into_inner();
    let from = Kept { sensor, time: first, kept_at: Time::MIN, value: i64::MIN, doubt: Doubt::Hole };
    let to = Kept { sensor, time: last, kept_at: Time::MAX, value: i64::MAX, doubt: Doubt::Hole };
    from..to.max(from)
}
