//! When the archive cannot vouch for a sensor. It knows that only by log time, which is the readings' own unless they came late.
//! What was lost of a late upload is newer than all that its sensor had logged before.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use futures_util::TryStreamExt;
use tiertrack_series::Ranges;

use crate::names::{RETIRED, folder, segment};
use crate::stays::Stay;
use crate::{Coverage, Result, Selection};

/// The log times of a period for which the archive cannot vouch at one depot.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Shortfall {
    /// They were lost before they were archived.
    pub lost: Ranges,
    /// No object accounts for them.
    pub missing: Ranges,
    /// The last log time that its objects are known to account for, or its date if the log is ahead, or -1.
    pub known_to: i64,
}

impl Shortfall {
    /// `due` has the log times at which the depot may have taken readings that are wanted. If its log is ahead,
    /// nothing after the `date` of `known_to` is accounted for.
    pub(crate) fn new(coverage: &Coverage, due: &Ranges, known_to: i64, date: Option<i64>) -> Shortfall {
        let accounted = coverage.all().within(&Ranges::of(i64::MIN, date.unwrap_or(i64::MAX)));
        let lost = coverage.lost.within(due);
        Shortfall { missing: due.without(&accounted).without(&lost), lost, known_to: date.unwrap_or(known_to) }
    }
}

/// Within a selection's period.
#[derive(Debug, PartialEq, Eq)]
pub struct Doubts {
    /// A depot lost what it logged then, before that was archived.
    pub lost: Ranges,
    /// Readings of these times were lost too, if they had come late. See [`Selection::with_later_losses`].
    pub lost_if_late: Ranges,
    /// No object accounts for these times.
    pub missing: Ranges,
    /// Nor does any for what the sensor's last depot logged after this. It is not archived yet, or is missing.
    pub reach: i64,
    /// Where one depot is in doubt while the sensor has readings at another, or that is in doubt too. Readings then excuse nothing.
    pub beside_others: Ranges,
}

impl Doubts {
    /// Whether a late upload may have left a gap among readings of these times, which are in order. It goes by their usual wait.
    pub fn may_lack_late_upload(&self, times: &[i64]) -> bool {
        self.lost_if_late.iter().any(|(after, to)| {
            let times = &times[times.partition_point(|&it| it <= after)..times.partition_point(|&it| it <= to)];
            let Some((first, last)) = times.first().zip(times.last()) else { return true };
            let mut waits = Vec::from_iter(times.windows(2).map(|pair| pair[1] - pair[0]));
            waits.sort_unstable();
            let usual = waits.get(waits.len().saturating_sub(1) / 2).copied().unwrap_or(0);
            waits.into_iter().chain([first - after, to - last]).any(|wait| wait > 2 * usual + 10_000)
        })
    }
}

impl Selection {
    /// The depot of a sensor's last readings here, or with none, all that it has been at.
    pub fn last_depots(&self, sensor: &str) -> Vec<String> {
        let stays = self.times_by_depot(sensor);
        let last = stays.values().map(|stay| stay.1).max();
        let depots = self.coverage_of(sensor).map(|it| it.0);
        depots.filter(|depot| stays.get(depot).map(|stay| stay.1) == last).map(String::from).collect()
    }

    /// The times within which a sensor's readings have a gap that a lost late upload may explain.
    pub async fn lost_upload(&self, sensor: &str) -> Result<Option<(i64, i64)>> {
        let (doubts, mut times, mut readings) = (self.doubts(sensor), Vec::new(), pin!(self.readings(sensor)));
        let Some((after, to)) = doubts.lost_if_late.span() else { return Ok(None) };
        while let Some(points) = readings.try_next().await? {
            times.extend(points.iter().map(|it| it.time).filter(|time| (after + 1..=to).contains(time)));
        }
        Ok(doubts.may_lack_late_upload(&times).then_some((after, to)))
    }

    /// The same as a scan finds for this sensor alone, by depot.
    pub async fn shortfalls(&self, sensor: &str) -> Result<BTreeMap<Arc<str>, Shortfall>> {
        self.shortfalls_of_stays(sensor, |_, _| true).await
    }

    /// The same, for only the stays that are meant. Each is a depot and its times there. A depot that has none is left out.
    pub async fn shortfalls_of_stays(
        &self,
        sensor: &str,
        is_meant: impl Fn(&str, Range<i64>) -> bool,
    ) -> Result<BTreeMap<Arc<str>, Shortfall>> {
        let (stays, period) = (self.stays(sensor), Ranges::of(self.period.start - 1, self.period.end - 1));
        let mut found = BTreeMap::new();
        for (name, coverage) in self.coverage_of(sensor) {
            let depot = segment(name);
            let known_to = self.archived_to.get(&depot).copied().unwrap_or(-1);
            let date = self.leads.date_of(&depot, known_to);
            let closed = self.closed_to(sensor, name, date.unwrap_or(known_to)).await?;
            let own = stays.iter().filter(|stay| stay.depot == depot);
            let (own, others): (Vec<_>, Vec<_>) =
                own.partition(|it| is_meant(name, it.came..it.ended.unwrap_or(i64::MAX)));
            if own.is_empty() && !(others.is_empty() && is_meant(name, i64::MIN..i64::MAX)) {
                continue;
            }
            let due = Ranges::from_iter(
                own.into_iter().map(|stay| (stay.came - 1, stay.ended.unwrap_or(closed).min(closed))),
            );
            found.insert(name.into(), Shortfall::new(coverage, &due.within(&period), known_to, date));
        }
        Ok(found)
    }

    /// Where a retired depot's log ends, unless it has had the sensor since.
    async fn closed_to(&self, sensor: &str, depot: &str, known_to: i64) -> Result<i64> {
        let Some((_, ends)) = self.archive.ends(vec![folder(RETIRED, depot)]).await?.pop_first() else {
            return Ok(i64::MAX);
        };
        let history = self.archive.fleet_history(|name| name == sensor).await?;
        let there = history.values().flat_map(|life| life.working()).filter(|it| &*it.depot == depot);
        Ok(there.map(|it| it.since).max().map_or(i64::MAX, |since| ends.closed_after(since, known_to)))
    }

    /// A depot's troubles count only for the sensor's stays there.
    pub fn doubts(&self, sensor: &str) -> Doubts {
        let (start, end, reached) = (self.period.start - 1, self.period.end - 1, self.reached.get(&segment(sensor)));
        let reached_by = |time| reached.into_iter().flatten().filter(|it| it.0 <= time).map(|it| it.1).max();
        let [mut lost, mut lost_if_late, mut missing, mut beside_others] = <[Ranges; 4]>::default();
        let (mut reach, mut by_stay) = (None::<i64>, Vec::new());
        for Stay { depot, came, ended } in self.stays(sensor) {
            let found = self.coverage_of(sensor).find(|it| segment(it.0) == depot);
            let known_to = found.map_or(-1, |it| it.1.known_to());
            if ended.is_none() {
                reach = Some(reach.unwrap_or(i64::MAX).min(known_to.max(came)));
            }
            let Some((depot, coverage)) = found else { continue };
            let up_to = |time: i64| Ranges::of(came.max(start), time.min(end));
            let (stay, due) = (up_to(ended.unwrap_or(end)), up_to(ended.unwrap_or(known_to)));
            let (own_lost, own_missing) = (coverage.lost.within(&stay), due.without(&coverage.all()));
            (lost, missing) = (lost.union(&own_lost), missing.union(&own_missing));
            by_stay.push((depot, own_lost.union(&own_missing), stay.without(&coverage.kept)));
            let mut with_later = coverage.clone();
            self.later_coverage.get(depot).into_iter().for_each(|later| with_later.add(later));
            let during_stay = with_later.lost.iter().filter(|lost| ended.is_none_or(|ended| lost.0 < ended));
            let before = during_stay.map(|(after, _)| (reached_by(after).unwrap_or(-1), after));
            lost_if_late = lost_if_late.union(&Ranges::from_iter(before).within(&stay));
        }
        for (depot, _, unkept) in by_stay.iter().filter(|_| self.recorded_stays.contains_key(&segment(sensor))) {
            // Readings on either side of this depot's doubt are no late uploads, though another's doubt encloses them.
            let others = by_stay.iter().filter(|it| it.0 != *depot);
            let others = others.fold(self.elsewhere(sensor, depot), |all, it| all.union(&it.1));
            beside_others = beside_others.union(&unkept.within(&others));
        }
        Doubts { lost, lost_if_late, missing, reach: reach.unwrap_or(-1), beside_others }
    }

    /// The time after which a sensor's readings may not be archived yet. That is before [`Doubts::reach`] if a log is ahead.
    pub fn date_of_reach(&self, sensor: &str, doubts: &Doubts) -> i64 {
        self.dates_ahead(sensor, |ended| ended.is_none_or(|ended| ended == i64::MAX)).fold(doubts.reach, i64::min)
    }

    /// Whether a depot that the sensor has left may not know that, and is archived past the period only since its log is ahead.
    pub fn may_lack_former_stay(&self, sensor: &str) -> bool {
        self.dates_ahead(sensor, |ended| ended == Some(i64::MAX)).any(|date| date < self.period.end - 1)
    }

    /// For the stays with such an end whose logs are ahead, the true times that they are archived to.
    fn dates_ahead(&self, sensor: &str, has_end: fn(Option<i64>) -> bool) -> impl Iterator<Item = i64> {
        let date = |it: Stay| Some(self.leads.date_of(&it.depot, *self.archived_to.get(&it.depot)?)?.max(it.came));
        self.stays(sensor).into_iter().filter(move |stay| has_end(stay.ended)).filter_map(date)
    }

    /// The recorded ones, and if those do not explain where the sensor is or has read, those that its readings show too.
    fn stays(&self, sensor: &str) -> Vec<Stay> {
        let mut stays = self.recorded_stays.get(&segment(sensor)).cloned().unwrap_or_default();
        let is_home = |last: &Stay| self.homes.get(sensor).is_none_or(|home| segment(home) == last.depot);
        let is_recorded = |depot: &str| stays.iter().any(|stay| stay.depot == segment(depot));
        if !stays.last().is_some_and(is_home) || !self.depots_of(sensor).into_iter().all(is_recorded) {
            stays.extend(self.apparent_stays(sensor));
        }
        stays
    }

    /// For a sensor that has never moved, or whose move has not been stored. Each lasts from its last reading at the depot before to its
    /// first at the next.
    fn apparent_stays(&self, sensor: &str) -> Vec<Stay> {
        let times = self.times_by_depot(sensor);
        let newest = times.values().map(|it| it.1).max();
        // Its present depot has a stay that is yet to show here, unless that has its last readings.
        let is_awaited = |depot: &str| {
            self.homes.get(sensor).is_some_and(|home| home == depot)
                && (newest.is_none() || times.get(depot).map(|it| it.1) < newest)
        };
        let depots = || self.coverage_of(sensor).map(|it| it.0);
        let earlier = depots().filter(|depot| times.contains_key(depot) || !is_awaited(depot)).map(|depot| {
            // Any other depot that has none of its readings here may have had it before the others.
            let (first, last) = times.get(depot).copied().unwrap_or((i64::MIN, i64::MIN));
            let came = times.values().filter(|other| other.0 < first).map(|other| other.1.min(first)).max();
            let ended = times.values().filter(|other| other.1 > last).map(|other| other.0.max(last)).min();
            Stay { depot: segment(depot), came: came.unwrap_or(-1), ended }
        });
        let came = newest.unwrap_or(-1);
        earlier
            .chain(depots().filter(|it| is_awaited(it)).map(|it| Stay { depot: segment(it), came, ended: None }))
            .collect()
    }

    /// From a sensor's first reading at another depot to its last, but for the stretches in which it read at this one alone.
    fn elsewhere(&self, sensor: &str, depot: &str) -> Ranges {
        let (own, others): (Vec<_>, Vec<_>) = self.spans(sensor).into_iter().partition(|span| span.0 == depot);
        let own = Ranges::from_iter(own.iter().map(|span| (span.1 - 1, span.2)));
        let whole = Ranges::from_iter(Ranges::from_iter(others.iter().map(|span| (span.1 - 1, span.2))).span());
        // A span may be wider than its readings, so each of the others keeps a part of the wait on either side of it.
        let between = whole.without(&others.iter().map(|span| (span.1 - 1, span.2 + 1)).collect());
        whole.without(&between.iter().filter_map(|(after, to)| own.within(&Ranges::of(after, to)).span()).collect())
    }
}
