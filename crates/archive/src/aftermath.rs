//! What a period lacks though its own log is whole: readings of it that are pending, and late uploads of it that were lost.
//!
//! An object's name tells of no loss, nor of pending readings if release 0.4.0 gave it. So besides those that are named for the period, this
//! opens the index of all that was logged in it, and for a week after.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::pin::pin;

use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use tiertrack_query::{Millis, Record, Resolved, SensorNo, Time};

use crate::names::{DAYS, HOURS, INCOMING, Name, segment};
use crate::section::Section;
use crate::store::{REQUESTS, unless_gone};
use crate::{Archive, Error, Result, Selection, Wanted};

const LATEST: Millis = 7 * 86_400_000;
/// No reading is logged longer before its own time, unless a clock is wrong.
const EARLIEST: Millis = 60_000;

#[derive(Debug, Default)]
pub struct Aftermath {
    /// By sensor and then by depot, the times of the readings that are still pending where the archive ends.
    pub pending: BTreeMap<String, BTreeMap<String, BTreeSet<Time>>>,
    /// The depots that have lost log in which there may have been readings of the period.
    pub with_losses: BTreeSet<String>,
}

/// By sensor and time, when each reading was last logged as pending, and whether it still is.
type Kept = BTreeMap<(SensorNo, Time), (Time, bool)>;

impl Selection {
    /// At every depot that its sensors have been at, even since the period.
    pub async fn aftermath(&self) -> Result<Aftermath> {
        let later = self.arrivals.values().flatten().map(|it| it.1.clone());
        self.archive.aftermath_at(self.coverage().map(|it| segment(it.0)).chain(later).collect(), &self.period).await
    }
}

impl Archive {
    pub async fn aftermath(&self, depots: impl Iterator<Item = &str>, period: &Range<Time>) -> Result<Aftermath> {
        self.aftermath_at(depots.map(segment).collect(), period).await
    }

    async fn aftermath_at(&self, depots: BTreeSet<String>, period: &Range<Time>) -> Result<Aftermath> {
        let (mut found, mut kept_from) = (Aftermath::default(), BTreeMap::<String, Time>::new());
        let logged = period.start - EARLIEST..period.end.saturating_add(LATEST);
        let may_tell = |name: &Name| touches(&name.logged, &logged) || touches(&name.read, period);
        self.each_section(&depots, may_tell, |_, section| {
            found.with_losses.extend((!section.coverage.lost.is_empty()).then(|| section.depot.clone()));
            if has_pending(&section, period) {
                let from = kept_from.entry(section.depot.clone()).or_insert(Time::MAX);
                *from = first_logged(&section).min(*from);
            }
        })
        .await?;
        let mut pending = Vec::new();
        for (depot, from) in &kept_from {
            let kept = self.follow_pending(depot, *from, period).await?;
            pending.extend(kept.into_iter().filter(|(_, it)| it.1).map(|(reading, _)| (depot, reading)));
        }
        if pending.is_empty() {
            return Ok(found);
        }
        let history = self.fleet_history(|_| true).await?;
        let numbers = history.iter().flat_map(|(name, life)| life.descriptions.iter().map(move |it| (it, name)));
        let names = BTreeMap::from_iter(numbers.map(|(it, name)| ((&*it.depot, it.number, it.founded), name)));
        for (depot, (number, time)) in pending {
            let name = names.range((&**depot, number, Time::MIN)..=(depot, number, Time::MAX)).next_back();
            let name = name.map_or_else(|| format!("sensor number {number}"), |it| it.1.to_string());
            found.pending.entry(name).or_default().entry(depot.clone()).or_default().insert(time);
        }
        self.without_counted(found).await
    }

    /// A reading may count at one depot before another has heard that its copy is settled.
    async fn without_counted(&self, mut found: Aftermath) -> Result<Aftermath> {
        let times = || found.pending.values().flat_map(BTreeMap::values).flatten().copied();
        let period = times().fold(Time::MAX, Time::min)..times().fold(0, Time::max) + 1;
        let selection = self.select(Wanted::Sensors(found.pending.keys().cloned().collect()), period).await?;
        for (sensor, depots) in &mut found.pending {
            let mut readings = pin!(selection.unsorted(sensor));
            while let Some(points) = readings.try_next().await? {
                depots.values_mut().for_each(|times| points.iter().for_each(|it| _ = times.remove(&it.time)));
            }
        }
        Ok(found)
    }

    /// Reads a depot's log from a log time on, wherever readings of the period are pending. Most are so for only a moment.
    async fn follow_pending(&self, depot: &str, from: Time, period: &Range<Time>) -> Result<Kept> {
        let (mut kept, mut seen) = (Kept::new(), BTreeSet::new());
        'merged: loop {
            let mut sections = Vec::new();
            self.each_section(
                &[segment(depot)].into(),
                |name| *name.logged.end() >= from,
                |path, it| sections.push((path.clone(), it)),
            )
            .await?;
            sections.sort_by_key(|it| first_logged(&it.1));
            for (path, section) in sections {
                let matters = has_pending(&section, period) || kept.values().any(|it| it.1);
                let Some(order) = section.order.filter(|_| matters) else { continue };
                let Some(bytes) = unless_gone(self.get_range(&path, order.part.range()).await)? else {
                    // What it had is now one level down.
                    if seen.insert(path) { continue 'merged } else { continue }
                };
                order.read(&path, &bytes, |batch| {
                    batch.others.iter().for_each(|record| note(&mut kept, record, batch.logged_at, period));
                    Ok(())
                })?;
            }
            return Ok(kept);
        }
    }

    /// Those of some depots, in the objects that are wanted. A damaged object is passed over: one that the period needs
    /// has failed the read already.
    async fn each_section(
        &self,
        depots: &BTreeSet<String>,
        is_wanted: impl Fn(&Name) -> bool,
        mut visit: impl FnMut(&Path, Section),
    ) -> Result<()> {
        let of_depots = |level: &str| Vec::from_iter(depots.iter().map(|depot| Path::from_iter([level, depot])));
        for folders in [vec![INCOMING.into()], of_depots(HOURS), of_depots(DAYS)] {
            let lists = stream::iter(folders).map(|folder| self.objects(folder)).buffer_unordered(REQUESTS).map_ok(
                |mut all| {
                    all.retain(|(_, name)| is_wanted(name));
                    all
                },
            );
            let opened = stream::iter(lists.try_concat().await?)
                .map(async |(meta, _)| (self.get_index(&meta).await, meta.location));
            let mut opened = opened.buffer_unordered(REQUESTS);
            while let Some((index, path)) = opened.next().await {
                if !matches!(index, Err(Error::Damaged { .. })) {
                    let sections = unless_gone(index)?.into_iter().flat_map(|index| index.0);
                    sections
                        .filter(|it| !it.is_forged && depots.contains(&segment(&it.depot)))
                        .for_each(|it| visit(&path, it));
                }
            }
        }
        Ok(())
    }
}

fn touches(named: &RangeInclusive<Time>, period: &Range<Time>) -> bool {
    *named.start() < period.end && *named.end() >= period.start
}

fn first_logged(section: &Section) -> Time {
    section.coverage.all().span().map_or(0, |(after, _)| after + 1)
}

fn has_pending(section: &Section, period: &Range<Time>) -> bool {
    let times = section.order.as_ref().and_then(|order| order.pending);
    times.is_some_and(|(first, last)| first < period.end && last >= period.start)
}

/// A record that was stored twice changes nothing the second time.
fn note(kept: &mut Kept, record: &Record, logged_at: Time, period: &Range<Time>) {
    match *record {
        Record::Pending { reading, .. } if period.contains(&reading.time) => {
            let own = kept.entry((reading.sensor, reading.time)).or_insert((logged_at, true));
            *own = if own.0 < logged_at { (logged_at, true) } else { *own };
        }
        Record::Resolved(Resolved { sensor, kept_at, first, last, .. }) if first <= last => {
            kept.range_mut((sensor, first)..=(sensor, last)).for_each(|(_, it)| it.1 &= it.0 != kept_at);
        }
        _ => {}
    }
}
