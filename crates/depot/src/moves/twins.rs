//! Finds a reading's **twin**: the one that this depot made of the same message, from a broker or a gateway that two depots share.
//!
//! A message without a time is dated by each depot that takes it, and both do while its sensor moves. The two readings then differ by
//! a few milliseconds, so the log would not know them for duplicates. If it waited in either depot's queue they can differ by any time, and
//! are only [alike](tiertrack_protocol::twins).

use std::collections::{HashMap, HashSet};
use std::io;
use std::ops::Range;

use tiertrack_protocol::relay::Point;
use tiertrack_protocol::twins::{Unpaired, Untimed, are_twins};
use tiertrack_query::{Age, DepotId, Log, MessageId, Stamp, TWINS_WITHIN, Time, gap_in};

use crate::Depot;
use crate::stamps::StampReader;

/// So many of a sensor's readings are read for one parcel, in some tens of milliseconds. If there are more, any may be alike.
const MOST_COMPARED: usize = 1 << 16;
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

#[derive(Default)]
struct Matches {
    /// By the times of other depots' readings, what each has here.
    matched: HashMap<Time, Twin>,
    /// The times of readings here that are another's twin already, or that another depot has passed on. Two pulses are two readings.
    spent: HashSet<Time>,
    /// Those that a message from a queue has been paired with. That is a guess, so each may yet prove to be a fresh one's twin.
    paired: HashSet<Time>,
}

impl Matches {
    fn is_free(&self, time: Time) -> bool {
        !self.spent.contains(&time) && !self.paired.contains(&time)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Twin {
    Same,
    Alike,
}

/// Which of its own readings a depot compares another's with.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Among {
    Counted,
    /// For readings that are passed on. Their sender will say that it has not counted them, when it is asked about these.
    PendingToo,
}

/// One sensor's search.
struct Search<'a, L> {
    depot: &'a Depot<L>,
    peer: DepotId,
    sensor: &'a str,
    among: Among,
    stamps: StampReader,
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

    /// Whether its own broker may yet bring a message that another depot's has brought at this time.
    pub(super) fn may_yet_be_sent(&mut self, time: Time) -> bool {
        let is_behind = self.releasing.has_broker() && self.twins.caught_up_to < time + TWINS_WITHIN;
        if is_behind {
            self.twins.wanted_to = self.twins.wanted_to.max(time + TWINS_WITHIN);
        }
        is_behind
    }

    /// What it has of each of another depot's readings of one sensor.
    pub(super) fn find_twins(
        &mut self,
        (peer, sensor): (DepotId, &str),
        points: &[(Point, Option<Untimed>)],
        among: Among,
    ) -> io::Result<Vec<Option<Twin>>> {
        self.follow_pending()?;
        let key = (peer, sensor.to_owned());
        let mut matches = self
            .twins
            .by_sensor
            .remove(&key)
            .filter(|it| it.spent.len() + it.paired.len() < MOST_REMEMBERED)
            .unwrap_or_default();
        let mut search =
            Search { depot: self, peer, sensor, among, stamps: StampReader::default(), matches: &mut matches };
        let outcome =
            points.iter().try_for_each(|it| search.match_same(it.0, it.1)).and_then(|()| search.match_alike(points));
        // One that an operator has accepted comes again as a plain reading.
        let twin = |(point, untimed): &(Point, Option<Untimed>)| {
            matches.matched.get(&point.time).copied().filter(|&it| it == Twin::Same || untimed.is_some())
        };
        let twins = Vec::from_iter(points.iter().map(twin));
        // Any other is logged with a stamp that says whose it is, and perhaps under another time.
        let unstamped = points.iter().zip(&twins).filter(|(it, twin)| twin.is_none() && it.1.is_none());
        matches.spent.extend(unstamped.map(|it| it.0.0.time));
        self.twins.by_sensor.insert(key, matches);
        outcome.map(|()| twins)
    }
}

impl<L: Log> Search<'_, L> {
    /// Takes the nearest. Parcels may come newest first, and must leave the earlier ones their own.
    fn match_same(&mut self, Point { time, value }: Point, untimed: Option<Untimed>) -> io::Result<()> {
        if self.matches.matched.contains_key(&time) {
            return Ok(());
        }
        let peer = self.peer;
        let is_twin = |own: Point, stamp: Option<Stamp>| {
            stamp.is_none_or(|it| it.stated.is_none())
                && are_twins((own.value, stamp.as_ref().and_then(|it| Untimed::of(it, peer))), (value, untimed))
        };
        let (first, last) = (time.saturating_sub(TWINS_WITHIN), time.saturating_add(TWINS_WITHIN));
        let pending = self.pending(first, last).filter(|it| is_twin(it.0, Some(it.1)));
        let (mut twins, mut after) = (Vec::from_iter(pending.map(|it| it.0.time)), first - 1);
        // The caller's own search meets a gap too, and has it fetched.
        while let Some(own) = self.next_after(after)?.flatten().filter(|it| it.time <= last) {
            if (own.value == value || untimed.is_some()) && !self.matches.spent.contains(&own.time) {
                let (stamp, unstamped) = (self.stamp_at(own.time)?, self.depot.twins.unstamped.get(self.sensor));
                let was_dated = stamp.is_some() || unstamped.is_some_and(|it| it.contains(&own.time));
                twins.extend((was_dated && is_twin(own, stamp)).then_some(own.time));
            }
            after = own.time;
        }
        if let Some(own) = twins.into_iter().min_by_key(|own| own.abs_diff(time)) {
            self.matches.spent.insert(own);
            self.matches.matched.insert(time, Twin::Same);
        }
        Ok(())
    }

    fn match_alike(&mut self, points: &[(Point, Option<Untimed>)]) -> io::Result<()> {
        let unmatched = points.iter().filter(|it| !self.matches.matched.contains_key(&it.0.time));
        let rest = Vec::from_iter(
            unmatched.filter_map(|&(point, untimed)| Some((point.time, untimed.filter(|it| !it.is_yours)?))),
        );
        let first = rest.iter().map(|(time, it)| it.age.earliest(*time)).min();
        let Some((first, last)) = first.zip(rest.iter().map(|it| it.0).max()) else { return Ok(()) };
        let (mut unpaired, is_whole) = self.unpaired(first, last)?;
        for (time, untimed) in rest {
            let own = unpaired.pair(time, untimed);
            self.matches.paired.extend(own);
            let is_alike = own.is_some() || !is_whole && untimed.age != Age::Fresh;
            self.matches.matched.extend(is_alike.then_some((time, Twin::Alike)));
        }
        Ok(())
    }

    /// Its broker's messages that may have been published between these times, and whether those are all.
    fn unpaired(&mut self, first: Time, last: Time) -> io::Result<(Unpaired, bool)> {
        let (mut unpaired, mut after) = (Unpaired::default(), first.saturating_sub(1));
        for (own, stamp) in
            self.pending(first, Time::MAX).filter(|it| self.matches.is_free(it.0.time)).take(MOST_COMPARED)
        {
            Untimed::of(&stamp, self.peer).into_iter().for_each(|it| unpaired.add(own.time, it));
        }
        // An earlier release kept no hashes.
        let is_stamped =
            self.depot.twins.unstamped.get(self.sensor).is_none_or(|it| it.end <= first || last < it.start);
        let mut published = after;
        for _ in 0..MOST_COMPARED {
            let Some(next) = self.next_after(after)? else { break };
            let Some(own) = next else { return Ok((unpaired, is_stamped)) };
            let stamp = self.stamp_at(own.time)?;
            // Only its own come in the order in which they were published.
            let is_passed = stamp.is_some_and(|it| matches!(it.id, MessageId::Passed { .. }));
            let untimed = stamp.and_then(|it| Untimed::of(&it, self.peer));
            (after, published) = (own.time, untimed.map_or(own.time, |it| it.age.earliest(own.time)));
            match untimed {
                Some(_) if published > last && !is_passed => break,
                Some(untimed) if self.matches.is_free(own.time) => unpaired.add(own.time, untimed),
                _ => {}
            }
        }
        Ok((unpaired, is_stamped && published > last))
    }

    /// Those that are not spent, and have stamps.
    fn pending(&self, first: Time, last: Time) -> impl Iterator<Item = (Point, Stamp)> {
        let Depot { numbering, pending, .. } = self.depot;
        let numbers = numbering.all_of_name(self.sensor).iter().filter(|_| self.among == Among::PendingToo);
        let kept = numbers.flat_map(move |&no| pending.within(no, first..=last));
        let free = kept.filter(|it| !self.matches.spent.contains(&it.time));
        free.filter_map(|it| Some((Point { time: it.time, value: it.value }, pending.stamp_of(&it)?)))
    }

    /// The sensor's next reading that counts, if it has one. `None` if that may be in a gap.
    fn next_after(&self, time: Time) -> io::Result<Option<Option<Point>>> {
        let Depot { numbering, log, .. } = self.depot;
        match log.reading_after(numbering.all_of_name(self.sensor), time, Time::MAX) {
            Err(error) if gap_in(&error, log).is_some() => Ok(None),
            next => Ok(Some(next?.map(|it| Point { time: it.time, value: it.value }))),
        }
    }

    fn stamp_at(&mut self, time: Time) -> io::Result<Option<Stamp>> {
        self.stamps.of(self.depot, self.sensor, time)
    }
}
