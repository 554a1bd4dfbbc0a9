//! When the archive cannot vouch for a sensor. It knows that only by log time, which is the readings' own unless they came late.
//! What was lost of a late upload is newer than all that its sensor had logged before.

use tiertrack_series::Ranges;

use crate::Selection;
use crate::names::segment;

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
        let stays = self.stays(sensor);
        let last = stays.values().map(|stay| stay.1).max();
        let depots = self.coverage_of(sensor).map(|it| it.0);
        depots.filter(|depot| stays.get(depot).map(|stay| stay.1) == last).map(String::from).collect()
    }

    /// A depot's troubles do not count for the times at which the sensor was reading at another.
    pub fn doubts(&self, sensor: &str) -> Doubts {
        let (stays, start, end) = (self.stays(sensor), self.period.start - 1, self.period.end - 1);
        let (mut lost, mut missing, mut reach) = (Ranges::default(), Ranges::default(), None::<i64>);
        let (mut lost_if_late, reached) = (Ranges::default(), self.reached.get(&segment(sensor)));
        let reached_by = |time| reached.into_iter().flatten().filter(|it| it.0 <= time).map(|it| it.1).max();
        // Its present depot has a stay that is yet to show here, unless that has its last readings.
        let last_of = |depot: &str| stays.get(depot).map(|stay| stay.1);
        let newest = stays.values().map(|stay| stay.1).max();
        let arrivals = self.arrivals.get(&segment(sensor)).map_or(&[][..], Vec::as_slice);
        let home = self.homes.get(sensor).map(|home| segment(home));
        let home = home.as_ref().or(arrivals.last().filter(|last| last.0 <= end).map(|last| &last.1));
        let is_awaited = |depot: &str| home == Some(&segment(depot)) && (newest.is_none() || last_of(depot) < newest);
        let earlier = self.coverage_of(sensor).filter(|it| stays.contains_key(it.0) || !is_awaited(it.0));
        // With no readings here, a restore may have taken it back to a depot that it had left.
        let former = self.former_depots.get(sensor).filter(|_| newest.is_some());
        let earlier = earlier.filter(|it| former.is_none_or(|former| !former.contains(&segment(it.0))));
        let awaited = self.coverage_of(sensor).filter(|it| is_awaited(it.0));
        let mut by_depot = Vec::new();
        for ((depot, coverage), has_moved_here) in earlier.map(|it| (it, false)).chain(awaited.map(|it| (it, true))) {
            // Any other depot that has none of its readings here may have had it before the others.
            let unknown = if has_moved_here { i64::MAX } else { i64::MIN };
            let (first, last) = stays.get(depot).copied().filter(|_| !has_moved_here).unwrap_or((unknown, unknown));
            let came = stays.values().filter(|other| other.0 < first).map(|other| other.1.min(first)).max();
            let left = stays.values().filter(|other| other.1 > last).map(|other| other.0.max(last)).min();
            let stay = Ranges::of(came.unwrap_or(start).max(start), left.unwrap_or(end).min(end));
            let (all, known_to) = (coverage.all(), coverage.known_to());
            let due = if left.is_some() { stay.clone() } else { stay.within(&Ranges::of(-1, known_to)) };
            (lost, missing) = (lost.union(&coverage.lost.within(&stay)), missing.union(&due.without(&all)));
            by_depot.push((depot, coverage.lost.within(&stay).union(&due.without(&all))));
            let mut with_later = coverage.clone();
            self.later_coverage.get(depot).into_iter().for_each(|later| with_later.add(later));
            let before = with_later.lost.iter().map(|(after, _)| (reached_by(after).unwrap_or(-1), after));
            lost_if_late = lost_if_late.union(&Ranges::from_iter(before).within(&stay));
            if left.is_none() {
                let known_to =
                    self.elsewhere_until(sensor, depot).filter(|_| has_moved_here).unwrap_or(-1).max(known_to);
                reach = Some(reach.map_or(known_to, |other| other.min(known_to)));
            }
        }
        let mut beside_others = Ranges::default();
        for (came, at, left) in recorded_stays(arrivals) {
            let Some((depot, coverage)) = self.coverage_of(sensor).find(|it| segment(it.0) == *at) else { continue };
            let is_last = left.is_none();
            let left = match left {
                None if came > end => continue,
                // Readings elsewhere do not end it, since a depot that the sensor has left may have gone on taking some.
                None => {
                    reach = Some(reach.unwrap_or(i64::MAX).min(coverage.known_to().max(came)));
                    coverage.known_to()
                }
                Some(left) if self.unaware.contains(&(at.to_owned(), came, left)) => end,
                Some(left) if left <= start => continue,
                Some(left) if Ranges::of(left, left.saturating_add(1)).without(&coverage.kept).is_empty() => left,
                // It may not have heard of the move, and nothing more is to come from it. To doubt it for ever would spoil the
                // record of every sensor that was moved from a dead depot.
                Some(left) => self.elsewhere_from(sensor, depot, left).unwrap_or(end),
            };
            let stay = Ranges::of(start.max(came), end.min(left));
            (lost, missing) = (lost.union(&coverage.lost.within(&stay)), missing.union(&stay.without(&coverage.all())));
            let owed = if is_last { Ranges::of(start.max(came), end) } else { stay };
            // Readings on either side of this depot's doubt are no late uploads, though another's doubt encloses them.
            let others = by_depot.iter().filter(|it| it.0 != depot);
            let others = others.fold(self.elsewhere(sensor, depot), |all, it| all.union(&it.1));
            beside_others = beside_others.union(&owed.without(&coverage.kept).within(&others));
        }
        Doubts { lost, lost_if_late, missing, reach: reach.unwrap_or(-1), beside_others }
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

/// When a sensor came to each depot, and when it was next put at another.
pub(crate) fn recorded_stays(arrivals: &[(i64, String)]) -> impl Iterator<Item = (i64, &str, Option<i64>)> {
    // Roots that are founded anew give their first depot the time 0 too.
    let left = |came: i64, at: &str| arrivals.iter().find(|next| next.0 > came && next.1 != at).map(|next| next.0);
    arrivals.iter().map(move |(came, at)| (*came, at.as_str(), left(*came, at)))
}
