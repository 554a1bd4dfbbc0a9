//! Finds a reading's **twin**: the one that this depot made of the same message, from a broker or a gateway that two depots share.
//!
//! A message without a time is dated by each depot that takes it, and both do while its sensor moves. The two readings then differ by
//! a few milliseconds, so the log would not know them for duplicates. If it waited in either depot's queue they can differ by any time, and
//! are only [alike](tiertrack_protocol::twins).

use std::collections::{HashMap, HashSet};
use std::io;
use std::ops::Range;

use tiertrack_protocol::Now;
use tiertrack_protocol::relay::Point;
use tiertrack_protocol::twins::{Among, Earlier, Fate, Untimed, are_twins, pair};
use tiertrack_query::{Age, DepotId, Log, Millis, Stamp, TWINS_WITHIN, Time};

use crate::stamps::StampReader;
use crate::{Depot, IntakeError};

/// A broker is pinged four times in this long.
const BEHIND_AFTER: Millis = 60_000;
/// A question is asked again within a minute, if its answer is lost. By then far fewer than this many others have been.
const MOST_REMEMBERED: usize = 1 << 16;

#[derive(Default)]
pub struct Twins {
    /// By the other depot too, since each may have taken the same message.
    by_sensor: HashMap<(DepotId, String), Matches>,
    /// See [`Depot::note_undated_before_stamps`].
    unstamped: HashMap<String, Range<Time>>,
    /// See [`Depot::note_caught_up`] and [`Depot::awaits_broker_to`].
    caught_up_to: Time,
    wanted_to: Time,
}

/// Of the readings that have no hashes in common. A gateway that posts to both depots has no queue, so the nearest in time is the twin.
#[derive(Default)]
struct Matches {
    /// The times of other depots' readings that have twins here.
    matched: HashSet<Time>,
    /// The times of readings here that are another's twin already, or that another depot has passed on. Two pulses are two readings.
    spent: HashSet<Time>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Twin {
    Same,
    Alike,
    /// The message came here too, and has not counted. This is its mark.
    Uncounted(Stamp),
}

/// What a depot has of another's readings of one sensor. See [`tiertrack_protocol::twins::Pairs`].
#[derive(Default)]
pub(super) struct Findings {
    pub twins: Vec<Option<Twin>>,
    pub earlier: Vec<u16>,
    pub wants_more: bool,
}

/// One sensor's search.
struct Search<'a, L> {
    depot: &'a Depot<L>,
    peer: DepotId,
    sensor: &'a str,
    among: Among,
    stamps: StampReader,
    paired: HashSet<Time>,
    matches: &'a mut Matches,
}

impl<L: Log> Depot<L> {
    /// Says between which times an earlier release dated each of these sensors' readings. Those have no stamps.
    pub fn note_undated_before_stamps(&mut self, sensors: impl IntoIterator<Item = (String, Range<Time>)>) {
        self.twins.unstamped.extend(sensors);
    }

    /// The time past which it must have taken all that its broker was sent, before it takes what another depot has offered to pass on.
    pub fn awaits_broker_to(&self) -> Option<Time> {
        Some(self.twins.wanted_to).filter(|&it| it > self.twins.caught_up_to)
    }

    /// Says that it has taken all that its broker had been sent by this time.
    pub fn note_caught_up(&mut self, to: Time) {
        self.twins.caught_up_to = to;
    }

    /// Whether its broker may have a queue for it. If it does not know, it finds out.
    pub fn is_behind_broker(&mut self, now: Now) -> bool {
        self.may_yet_be_sent(self.date(now) - BEHIND_AFTER)
    }

    /// Whether its own broker may yet bring a message that another depot's has brought at this time.
    pub(super) fn may_yet_be_sent(&mut self, time: Time) -> bool {
        let is_behind = self.releasing.has_broker() && self.twins.caught_up_to < time + TWINS_WITHIN;
        if is_behind {
            self.twins.wanted_to = self.twins.wanted_to.max(time + TWINS_WITHIN);
        }
        is_behind
    }

    pub(super) fn find_twins(
        &mut self,
        (peer, sensor): (DepotId, &str),
        (points, earlier): (&[(Point, Option<Untimed>)], &Earlier),
        among: Among,
    ) -> Result<Findings, IntakeError> {
        self.follow_pending()?;
        let (mut findings, paired) = self.pair_by_count((peer, sensor), (points, earlier), among)?;
        let key = (peer, sensor.to_owned());
        let mut matches =
            self.twins.by_sensor.remove(&key).filter(|it| it.spent.len() < MOST_REMEMBERED).unwrap_or_default();
        let stamps = StampReader::default();
        let mut search = Search { depot: self, peer, sensor, among, stamps, paired, matches: &mut matches };
        let mut rest = points.iter().zip(&mut findings.twins).filter(|it| it.1.is_none());
        let outcome =
            rest.try_for_each(|(it, twin)| search.has_same(it.0, it.1).map(|has| *twin = has.then_some(Twin::Same)));
        // Any other is logged with a stamp that says whose it is, and perhaps under another time.
        let unstamped = points.iter().zip(&findings.twins).filter(|(it, twin)| twin.is_none() && it.1.is_none());
        matches.spent.extend(unstamped.map(|it| it.0.0.time));
        self.twins.by_sensor.insert(key, matches);
        Ok(outcome.map(|()| findings)?)
    }

    /// Also returns the times of its own readings that are twins.
    fn pair_by_count(
        &mut self,
        (peer, sensor): (DepotId, &str),
        (points, earlier): (&[(Point, Option<Untimed>)], &Earlier),
        among: Among,
    ) -> Result<(Findings, HashSet<Time>), IntakeError> {
        let readings = Vec::from_iter(points.iter().map(|it| (it.0.time, it.1)));
        let Some((first, last)) = earlier.span_with(&readings) else {
            let (twins, earlier) = (vec![None; points.len()], vec![0; earlier.runs.len()]);
            return Ok((Findings { twins, earlier, wants_more: false }, HashSet::new()));
        };
        let arrivals = self.arrivals((peer, sensor), (first, last))?;
        // An earlier release kept no hashes.
        let is_whole =
            arrivals.is_whole && self.twins.unstamped.get(sensor).is_none_or(|it| it.end <= first || last < it.start);
        let pairs = pair(&readings, earlier, &arrivals.all, among);
        let twin = |(&(time, untimed), own): (&(Time, Option<Untimed>), &Option<usize>)| {
            let untimed = untimed?;
            let twin = own.map(|own| match (arrivals.all[own], arrivals.stamps[own]) {
                (own, mark) if own.fate == Fate::Uncounted => Twin::Uncounted(mark),
                (own, _) if own.is_same_as(time, untimed) => Twin::Same,
                _ => Twin::Alike,
            });
            twin.or((!is_whole && untimed.age != Age::Fresh && !untimed.is_yours).then_some(Twin::Alike))
        };
        let twins = readings.iter().zip(&pairs.twins).map(twin).collect();
        let paired = pairs.twins.iter().flatten().map(|&own| arrivals.all[own].time).collect();
        Ok((Findings { twins, earlier: pairs.earlier, wants_more: pairs.wants_more }, paired))
    }
}

impl<L: Log> Search<'_, L> {
    /// Takes the nearest. Parcels may come newest first, and must leave the earlier ones their own.
    fn has_same(&mut self, Point { time, value }: Point, untimed: Option<Untimed>) -> io::Result<bool> {
        if self.matches.matched.contains(&time) {
            return Ok(true);
        }
        let peer = self.peer;
        let is_twin = |own: Point, stamp: Option<Stamp>| {
            stamp.is_none_or(|it| it.may_have_twin())
                && are_twins((own.value, stamp.as_ref().and_then(|it| Untimed::of(it, peer))), (value, untimed))
        };
        let (first, last) = (time.saturating_sub(TWINS_WITHIN), time.saturating_add(TWINS_WITHIN));
        let pending = self.pending(first, last).filter(|it| is_twin(it.0, Some(it.1)));
        let (mut twins, mut after) = (Vec::from_iter(pending.map(|it| it.0.time)), first - 1);
        // The caller's own search meets a gap too, and has it fetched.
        while let Some(own) = self.depot.next_counted(self.sensor, after)?.flatten().filter(|it| it.time <= last) {
            if own.value == value && self.is_free(own.time) {
                let stamp = self.stamps.of(self.depot, self.sensor, own.time)?;
                let unstamped = self.depot.twins.unstamped.get(self.sensor);
                let was_dated = stamp.is_some() || unstamped.is_some_and(|it| it.contains(&own.time));
                twins.extend((was_dated && is_twin(own, stamp)).then_some(own.time));
            }
            after = own.time;
        }
        let twin = twins.into_iter().min_by_key(|own| own.abs_diff(time));
        self.matches.spent.extend(twin);
        self.matches.matched.extend(twin.map(|_| time));
        Ok(twin.is_some())
    }

    fn is_free(&self, time: Time) -> bool {
        !self.matches.spent.contains(&time) && !self.paired.contains(&time)
    }

    /// Those that are free, and have stamps.
    fn pending(&self, first: Time, last: Time) -> impl Iterator<Item = (Point, Stamp)> {
        let Depot { numbering, pending, .. } = self.depot;
        let numbers = numbering.all_of_name(self.sensor).iter().filter(|_| self.among == Among::All);
        let free = numbers.flat_map(move |&no| pending.within(no, first..=last)).filter(|it| self.is_free(it.time));
        free.filter_map(|it| Some((Point { time: it.time, value: it.value }, pending.stamp_of(&it)?)))
    }
}
