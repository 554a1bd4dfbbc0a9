//! One stay's readings in the order of their own times, whenever they came and under whichever labels.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::{ControlFlow, Deref, Range};

use super::latest::admitted;
use crate::{
    Floor, Gap, Heard, Log, Logged, Predicate, Reading, Record, RecordVisitor, Relabels, Replayed, Sample, SensorNo,
    Time, gap_in,
};

/// A reading, and the number that it was logged under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Numbered {
    pub sensor: SensorNo,
    pub logged: Logged,
}

impl Numbered {
    pub fn new(Reading { sensor, time, value }: Reading, logged_at: Time) -> Numbered {
        Numbered { sensor, logged: Logged { logged_at, time, value } }
    }

    pub fn reading(self) -> Reading {
        Reading { sensor: self.sensor, time: self.time, value: self.value }
    }
}

impl Deref for Numbered {
    type Target = Logged;

    fn deref(&self) -> &Logged {
        &self.logged
    }
}

/// A stay's readings as they stood at one log time.
pub(super) struct Series<'a> {
    log: &'a dyn Log,
    stay: &'a [SensorNo],
    pub(super) logged_by: Time,
    pub(super) searches: Cell<u64>,
    /// Each that has stopped one.
    pub(super) gaps: RefCell<BTreeSet<Gap>>,
}

impl<'a> Series<'a> {
    pub fn new(log: &'a dyn Log, stay: &'a [SensorNo], logged_by: Time) -> Series<'a> {
        Series { log, stay, logged_by, searches: Cell::new(0), gaps: RefCell::default() }
    }

    /// The newest that is older than `time`.
    pub fn before(&self, time: Time) -> io::Result<Option<Numbered>> {
        self.note(self.log.reading_before(self.stay, time, self.logged_by))
    }

    /// The oldest that is newer than `time`.
    pub fn after(&self, time: Time) -> io::Result<Option<Numbered>> {
        self.note(self.log.reading_after(self.stay, time, self.logged_by))
    }

    /// When the log heard of the number that follows this one in the stay, if it had and still knows that.
    pub fn relabelled_at(&self, sensor: SensorNo) -> Option<Time> {
        let next = *self.stay.iter().find(|&&no| no > sensor)?;
        let has_next = |heard: Heard| heard.sensors > next.into();
        let tip = self.log.tip();
        let pair = tip.facts.heard.windows(2).rfind(|pair| !has_next(pair[0].1) && has_next(pair[1].1))?;
        Some(pair[1].0).filter(|&at| at <= self.logged_by)
    }

    fn note(&self, found: io::Result<Option<Numbered>>) -> io::Result<Option<Numbered>> {
        self.searches.update(|count| count + 1);
        found.inspect_err(|error| self.gaps.borrow_mut().extend(gap_in(error, self.log)))
    }
}

/// What the late readings of one log time have changed, by the first number of each stay.
#[derive(Debug, Default)]
pub(super) struct LateNews(pub BTreeMap<SensorNo, Changed>);

#[derive(Debug, Default)]
pub(super) struct Changed {
    /// By time, each reading that is new or has a new `previous`, with that.
    pub readings: BTreeMap<Time, (Reading, Option<Sample>)>,
    /// Those of them that are not new, each with the `previous` that it had.
    pub former: BTreeMap<Time, Option<Sample>>,
    /// The time of the newest that the finder of excursions has been given, if newer ones were [held back](LateNews::holds_back).
    pub held_after: Option<Time>,
    /// The times that are to be restated, whether or not they have changed.
    pub rechecks: Vec<Range<Time>>,
    /// It has a [`Record::Backdated`], so the run in progress is not open in the list.
    pub is_backdated: bool,
}

impl LateNews {
    /// Returns how many of the records are late readings.
    pub fn take(&mut self, relabels: &Relabels, records: &[Record]) -> u64 {
        let mut count = 0;
        for record in records {
            if let &Record::Recheck { sensor, from, to } = record {
                self.0.entry(relabels.stay(&sensor)[0]).or_default().rechecks.push(from..to.saturating_add(1));
            } else if let Record::Backdated(sensor) = record {
                self.0.entry(relabels.stay(sensor)[0]).or_default().is_backdated = true;
            }
            let &Record::Late { reading, before, after } = record else { continue };
            let changed = self.0.entry(relabels.stay(&reading.sensor)[0]).or_default();
            if changed.readings.insert(after.time, (after, Some(reading.into()))).is_none() && after != reading {
                changed.former.insert(after.time, before.map(Sample::from));
            }
            changed.readings.insert(reading.time, (reading, before.map(Sample::from)));
            count += 1;
        }
        count
    }

    /// Takes a reading in order too, if its stay has news, since it may not carry on the run that it seems to. Returns whether it did.
    #[inline]
    pub fn holds_back(&mut self, relabels: &Relabels, &Replayed { reading, previous }: &Replayed) -> bool {
        let Some(changed) = self.0.get_mut(&relabels.stay(&reading.sensor)[0]) else { return false };
        changed.readings.entry(reading.time).or_insert((reading, previous.map(Sample::from)));
        changed.former.remove(&reading.time);
        changed.held_after.get_or_insert(previous.map_or(-1, |it| it.time));
        true
    }
}

impl Changed {
    /// Whether the finder of excursions has yet to be given the reading of this time.
    pub fn is_new(&self, time: Time) -> bool {
        self.readings.contains_key(&time) && !self.former.contains_key(&time)
    }

    /// Whether the run that ends at the stay's newest reading may now begin elsewhere. It is known to reach back to `since`, and if
    /// that makes it `is_long` enough, nothing earlier matters.
    pub fn may_move(&self, since: Option<Time>, is_long: bool, predicate: &Predicate) -> bool {
        let mut within = self.readings.range(since.unwrap_or(Time::MAX)..).map(|it| it.1);
        match is_long {
            true if predicate.is_apart_from_any() => within.next().is_some(),
            true => within.any(|&(reading, previous)| !predicate.holds(reading, previous)),
            false => within.next().is_some() || predicate.reads_previous(),
        }
    }
}

/// [`Log::replay_all`] above a floor, where a reading's `previous` is its stay's, even across a relabel. `last` gives each number's
/// last reading at `after`.
pub(super) fn replay_stays(
    log: &dyn Log,
    (relabels, floor): (&Relabels, Floor),
    last: impl FnOnce() -> io::Result<Vec<Option<Logged>>>,
    (after, to): (Time, Time),
    visit: &mut RecordVisitor,
) -> io::Result<()> {
    replay_numbered(log, (relabels, floor), last, (after, to), &mut |logged_at, batch, records| {
        visit(logged_at, batch.readings, records)
    })
}

/// The readings in order of one batch.
#[derive(Clone, Copy)]
pub(super) struct Joined<'a> {
    pub readings: &'a [Replayed],
    /// The number that each one's `previous` was logged under. There are none if that is always its own.
    earlier: &'a [SensorNo],
}

impl<'a> Joined<'a> {
    /// Each with its `previous`.
    #[inline]
    pub fn iter(self) -> impl Iterator<Item = (&'a Replayed, Option<Numbered>)> {
        self.readings.iter().enumerate().map(move |(place, it)| {
            let sensor = self.earlier.get(place).copied().unwrap_or(it.reading.sensor);
            (it, it.previous.map(|logged| Numbered { sensor, logged }))
        })
    }
}

/// The same, for what must know whose each `previous` is.
pub(super) fn replay_numbered(
    log: &dyn Log,
    (relabels, floor): (&Relabels, Floor),
    last: impl FnOnce() -> io::Result<Vec<Option<Logged>>>,
    (after, to): (Time, Time),
    visit: &mut impl FnMut(Time, Joined, &[Record]) -> ControlFlow<()>,
) -> io::Result<()> {
    if relabels.is_empty() && floor == Floor::NONE {
        return log
            .replay_all(after, to, &mut |at, readings, records| visit(at, Joined { readings, earlier: &[] }, records));
    }
    let mut earlier = Vec::new();
    // Nothing from before the floor is a `previous`, and at a break the log has no tip.
    let (mut last, mut joined) =
        (if relabels.is_empty() || after <= floor.logged_at { Vec::new() } else { last()? }, Vec::new());
    log.replay_all(after.max(floor.logged_at).min(to), to, &mut |logged_at, batch, records| {
        joined.clear();
        earlier.clear();
        for &Replayed { reading, mut previous } in batch.iter().filter(|it| floor.admits(logged_at, it.reading.time)) {
            let mut newest = None;
            if relabels.stay(&reading.sensor).len() > 1 {
                let no = usize::from(reading.sensor);
                last.resize(last.len().max(no + 1), None);
                last[no] = previous;
                newest = relabels.newest(reading.sensor, &last);
                previous = newest.map(|it| it.logged);
                last[no] = Some(Numbered::new(reading, logged_at).logged);
            }
            earlier.push(newest.map_or(reading.sensor, |it| it.sensor));
            joined.push(Replayed { reading, previous: admitted(previous, floor) });
        }
        visit(logged_at, Joined { readings: &joined, earlier: &earlier }, records)
    })
}
