//! Searches a log by its readings' own times. Each [`Log`] finds the nearest that it keeps, and this says whether a gap may hide another.
//!
//! A late reading is older than its stay's newest, which may be under another number. So a gap holds nothing newer than the stay's last in the checkpoint that ends
//! it, unless that was before a break, which says how new anything before it was. Nothing narrows the doubt further.

use std::cmp::Reverse;
use std::io;

use crate::{Gap, Log, Logged, Numbered, SensorNo, Time, gone};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found {
    There(Logged),
    Absent,
    /// It is not among what is kept, and this is the last gap that may have it.
    Lacks(Gap),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Side {
    Before,
    At,
    After,
}

/// A sensor's nearest reading on one side of a time, among those with `after < logged_at <= to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sought {
    pub sensor: SensorNo,
    pub time: Time,
    pub side: Side,
    pub after: Time,
    pub to: Time,
}

impl Sought {
    /// How far off the nearest of the times from `first` to `last` is. `None` if none is on the right side.
    pub fn distance(self, first: Time, last: Time) -> Option<u64> {
        match self.side {
            Side::Before => (first < self.time).then(|| self.time.abs_diff(last.min(self.time - 1))),
            Side::At => (first..=last).contains(&self.time).then_some(0),
            Side::After => (last > self.time).then(|| self.time.abs_diff(first.max(self.time + 1))),
        }
    }

    /// The nearest of the sensor's `readings`, which are in order of time.
    pub fn among(self, readings: &[Logged]) -> Option<Logged> {
        let is_logged = |it: &&Logged| self.after < it.logged_at && it.logged_at <= self.to;
        let (older, rest) = readings.split_at(readings.partition_point(|it| it.time < self.time));
        match self.side {
            Side::Before => older.iter().rfind(is_logged),
            Side::At => rest.iter().take_while(|it| it.time == self.time).find(is_logged),
            Side::After => rest.iter().skip_while(|it| it.time == self.time).find(is_logged),
        }
        .copied()
    }

    pub fn nearer(self, one: Option<Logged>, other: Option<Logged>) -> Option<Logged> {
        let both = [one, other].into_iter().flatten().filter_map(|it| Some((self.distance(it.time, it.time)?, it)));
        both.min_by_key(|it| it.0).map(|it| it.1)
    }
}

/// The reading that `of` gives for one of a stay's numbers, and that has the least `key`.
fn best_of<K: Ord>(
    stay: &[SensorNo],
    of: impl Fn(SensorNo) -> io::Result<Option<Logged>>,
    key: impl Fn(Time) -> K,
) -> io::Result<Option<Numbered>> {
    stay.iter().try_fold(None, |best: Option<Numbered>, &sensor| {
        let own = of(sensor)?.map(|logged| Numbered { sensor, logged });
        Ok(best.into_iter().chain(own).min_by_key(|it| key(it.time)))
    })
}

pub(super) fn find(log: &(impl Log + ?Sized), stay: &[SensorNo], time: Time) -> io::Result<Found> {
    let (last, broke) = (best_of(stay, |no| Ok(log.tip().last_of(no)), Reverse)?, log.tip().facts.broke);
    let may_precede_break = broke.is_some_and(|it| time <= it.newest);
    match last {
        Some(last) if last.time == time => return Ok(Found::There(*last)),
        _ if last.is_none_or(|last| last.time < time) && !may_precede_break => return Ok(Found::Absent),
        _ => {}
    }
    for &sensor in stay {
        if let Some(kept) = log.nearest_kept(Sought { sensor, time, side: Side::At, after: -1, to: Time::MAX })? {
            return Ok(Found::There(kept));
        }
    }
    let broke_at = broke.map_or(-1, |it| it.logged_at);
    for gap in log.gaps().into_iter().rev().filter(|gap| time <= gap.newest) {
        match if gap.to >= broke_at { best_of(stay, |no| log.last_before_end_of(gap, no), Reverse)? } else { None } {
            Some(last) if last.time == time => return Ok(Found::There(*last)),
            Some(last) if last.time > time => return Ok(Found::Lacks(gap)),
            _ if may_precede_break && gap.after < broke_at => return Ok(Found::Lacks(gap)),
            _ => {}
        }
    }
    Ok(Found::Absent)
}

pub(super) fn neighbour(
    log: &(impl Log + ?Sized),
    stay: &[SensorNo],
    time: Time,
    side: Side,
    logged_by: Time,
) -> io::Result<Option<Numbered>> {
    let earlier;
    let mut tip = log.tip();
    if tip.facts.broke.is_some_and(|it| it.logged_at > logged_by) {
        earlier = log.tip_at(logged_by)?;
        tip = &earlier;
    }
    match best_of(stay, |no| Ok(tip.last_of(no)), Reverse)? {
        None => return Ok(None),
        Some(last) if side == Side::After && last.time <= time => return Ok(None),
        Some(last) if side == Side::Before && last.time < time && last.logged_at <= logged_by => return Ok(Some(last)),
        Some(_) => {}
    }
    let after = tip.facts.broke.map_or(-1, |it| it.logged_at - 1);
    let sought = |sensor| Sought { sensor, time, side, after, to: logged_by };
    let kept = best_of(stay, |no| log.nearest_kept(sought(no)), |found| found.abs_diff(time))?;
    let Some(gap) = log.gaps().into_iter().rfind(|gap| gap.after < logged_by && gap.to > after) else {
        return Ok(kept);
    };
    if gap.to > logged_by {
        return Err(gone(gap.to));
    }
    let Some(last) = best_of(stay, |no| log.last_before_end_of(gap, no), Reverse)? else { return Ok(kept) };
    let distance = |it: &Numbered| sought(it.sensor).distance(it.time, it.time);
    let nearest = kept.into_iter().chain([last]).filter(|it| distance(it).is_some()).min_by_key(distance);
    let lower_end = if side == Side::Before { nearest.map(|it| it.time) } else { Some(time) };
    if lower_end >= Some(last.time) { Ok(nearest) } else { Err(gone(gap.to)) }
}
