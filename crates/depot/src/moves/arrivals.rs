//! What a depot knows of the messages without times that its broker has sent it for one sensor, whether or not they count here.
//!
//! One that counts or is pending has its reading's stamp. Any other has a **mark**: a stamp of no readings. Marks are logged for those that
//! came before their sensor did, and for pending ones that another depot has dealt with. A reading that is passed on takes the place of
//! its message's mark.

use std::collections::{BTreeSet, HashMap};
use std::io;

use tiertrack_protocol::Now;
use tiertrack_protocol::relay::Point;
use tiertrack_protocol::twins::{Arrival, Earlier, Fate, Untimed};
use tiertrack_query::{Age, DepotId, Log, MessageId, Millis, SensorNo, Stamp, TWINS_WITHIN, Time, gap_in};

use crate::pending::Kept;
use crate::stamps::StampReader;
use crate::{Depot, IntakeError};

/// So many of a sensor's readings are read for one parcel, in some tens of milliseconds.
const MOST_COMPARED: usize = 1 << 16;
/// An inbox keeps a message for at least this long, and for twice as long at most.
const INBOX_KEEPS: Millis = 600_000;

/// How far before its readings a parcel tells of equal messages.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Depth {
    /// Enough, unless the other depot had a queue then.
    #[default]
    Moments,
    /// As far as the inbox keeps messages.
    All,
}

impl Depth {
    fn millis(self) -> Millis {
        if self == Depth::All { 2 * INBOX_KEEPS } else { 6 * TWINS_WITHIN }
    }
}

#[derive(Default)]
pub(super) struct Arrivals {
    /// In the order in which they came, and the stamp of each.
    pub all: Vec<Arrival>,
    pub stamps: Vec<Stamp>,
    /// No reading that counts has been left out.
    pub is_whole: bool,
}

/// What a parcel can tell of one sensor's messages.
pub(super) struct Past {
    arrivals: Vec<Arrival>,
    from: Time,
    depth: Depth,
}

impl Past {
    /// Leaves out any queue that may have messages from both sides of this time.
    pub fn without_queue_at(mut self, time: Time) -> Past {
        self.arrivals.retain(|it| !it.untimed.age.is_queued() || !(it.earliest()..it.came_at()).contains(&time));
        self
    }

    pub fn before(&self, readings: &[(Time, Option<Untimed>)]) -> Earlier {
        Earlier::of(&self.arrivals, readings, (self.from, self.depth == Depth::All))
    }
}

impl<L: Log> Depot<L> {
    /// For these pending readings of one sensor. `None` if its broker sent none of them without a time.
    pub(super) fn past_of(&mut self, peer: DepotId, kept: &[Kept], depth: Depth) -> Result<Option<Past>, IntakeError> {
        let untimed = |it: &Kept| Untimed::of(&self.pending.stamp_of(it)?, peer).filter(|it| it.lag.is_some());
        let spans = kept.iter().filter_map(|it| Some((untimed(it)?.span(it.time).0, it.time)));
        let Some((first, last)) = spans.reduce(|all, it| (all.0.min(it.0), all.1.max(it.1))) else { return Ok(None) };
        let (sensor, mut from) = (self.name_of(kept[0].sensor).to_owned(), first - depth.millis());
        loop {
            let arrivals = self.arrivals((peer, &sensor), (from, last))?;
            // A queue is told from its start.
            let queued = arrivals.all.iter().filter(|it| it.untimed.age.is_queued() && it.time <= last);
            match queued.map(Arrival::earliest).min().filter(|&it| it < from && first - from < Depth::All.millis()) {
                Some(start) => from = start - Depth::Moments.millis(),
                None => {
                    let from = from.max(self.marked_from(kept[0].sensor));
                    let is_whole = arrivals.is_whole && self.has_marks_from(from);
                    let (from, depth) = if is_whole { (from, depth) } else { (last, Depth::All) };
                    return Ok(Some(Past { arrivals: arrivals.all, from, depth }));
                }
            }
        }
    }

    /// From when the log knows of each message for this number's stay. The inbox is read for marks only after a move.
    fn marked_from(&self, sensor: SensorNo) -> Time {
        let (first, layout) = (self.first_of_stay(sensor), &self.numbering.layout);
        let added_at = layout.history.time_of(layout.sensors[usize::from(first)].added);
        if self.has_moved_here(first) { added_at.saturating_sub(INBOX_KEEPS) } else { added_at }
    }

    fn has_moved_here(&self, sensor: SensorNo) -> bool {
        self.numbering.layout.stays.get(&self.first_of_stay(sensor)).is_some_and(|it| it.came.is_some())
    }

    /// Those that may have been published between these times, and perhaps others.
    pub(super) fn arrivals(
        &mut self,
        (peer, sensor): (DepotId, &str),
        (first, last): (Time, Time),
    ) -> Result<Arrivals, IntakeError> {
        self.follow_pending()?;
        let (marks, passed): (Vec<_>, _) = self.marks_and_passed(sensor, first)?.into_iter().partition(Stamp::is_mark);
        let (mut stamps, is_whole) = self.counted_stamps(sensor, (first, last), &passed)?;
        let kept = self.numbers_of(sensor).iter().flat_map(|&no| self.pending.within(no, first..=Time::MAX));
        let pending =
            kept.filter_map(|it| Some((Stamp { time: it.time, ..self.pending.stamp_of(&it)? }, Fate::Pending)));
        stamps.extend(pending.filter(|it| it.0.age().earliest(it.0.time) <= last).take(MOST_COMPARED));
        // Two values for one time are one message's, under two mappings.
        let mut times = BTreeSet::new();
        stamps.retain(|it| times.insert(it.0.time));
        stamps.extend(marks.into_iter().map(|it| (it, Fate::Uncounted)));
        let has_marks = self.has_marks_from(first);
        let arrival = |(stamp, fate): (Stamp, Fate)| {
            let (first, layout) = (self.first_of_stay(stamp.sensors.0), &self.numbering.layout);
            // What came before a move has marks. What came while the sensor was in no fleet has none.
            let has_moved = has_marks && layout.stays.get(&first).is_some_and(|it| it.came.is_some());
            let joined_at =
                if has_moved { Time::MIN } else { layout.history.time_of(layout.sensors[usize::from(first)].added) };
            Some((Arrival { joined_at, ..Arrival::new(stamp.time, Untimed::of(&stamp, peer)?, fate) }, stamp))
        };
        let mut all = Vec::from_iter(stamps.into_iter().filter_map(arrival));
        drop_needless_marks(&mut all);
        all.sort_by_key(|it| it.0.came_at());
        let (all, stamps) = all.into_iter().unzip();
        Ok(Arrivals { all, stamps, is_whole })
    }

    /// And whether those are all. Only its own are dated in the order in which they were published, so it is told of any that were `passed` on.
    fn counted_stamps(
        &self,
        sensor: &str,
        (first, last): (Time, Time),
        passed: &[Stamp],
    ) -> io::Result<(Vec<(Stamp, Fate)>, bool)> {
        let (mut stamps, mut reader, mut after) = (Vec::new(), StampReader::default(), first.saturating_sub(1));
        let mut is_whole = false;
        for _ in 0..MOST_COMPARED {
            let Some(next) = self.next_counted(sensor, after)? else { break };
            let stamp = next.map(|it| reader.of(self, sensor, it.time)).transpose()?.flatten();
            let is_passed = stamp.is_some_and(|it| matches!(it.id, MessageId::Passed { .. }));
            let age = stamp.map_or(Age::Fresh, |it| it.age());
            let Some(Point { time, .. }) = next.filter(|it| is_passed || age.earliest(it.time) <= last) else {
                is_whole = true;
                break;
            };
            stamps.extend(stamp);
            after = time;
        }
        let later = passed.iter().filter(|it| it.time > after && it.age().earliest(it.time) <= last);
        for time in BTreeSet::from_iter(later.map(|it| it.time)) {
            stamps.extend(reader.of(self, sensor, time)?);
        }
        Ok((stamps.into_iter().map(|it| (it, Fate::Counted)).collect(), is_whole))
    }

    /// The sensor's next reading that counts, if it has one. `None` if that may be in a gap.
    pub(crate) fn next_counted(&self, sensor: &str, after: Time) -> io::Result<Option<Option<Point>>> {
        match self.log.reading_after(self.numbers_of(sensor), after, Time::MAX) {
            Err(error) if gap_in(&error, &self.log).is_some() => Ok(None),
            next => Ok(Some(next?.map(|it| Point { time: it.time, value: it.value }))),
        }
    }

    /// Call before the wait of these ends, unless they count here.
    pub(crate) fn mark_pending(&mut self, now: Now, kept: &[Kept]) -> io::Result<()> {
        let stamps = kept.iter().filter_map(|it| self.pending.stamp_of(it));
        self.log_marks(now, Vec::from_iter(stamps.filter_map(Stamp::as_mark)))
    }
}

/// A message may have been sent again or marked again, or a reading that was passed on may stand for it. The marks must come last.
fn drop_needless_marks(all: &mut Vec<(Arrival, Stamp)>) {
    let (mut sendings, mut stand_ins) = (HashMap::<_, Vec<Stamp>>::new(), HashMap::<_, usize>::new());
    all.retain(|&(Arrival { untimed, .. }, stamp)| match stamp.id {
        MessageId::Passed { came_at: Some(at), .. } => {
            *stand_ins.entry((untimed.hash, at)).or_default() += 1;
            true
        }
        MessageId::Delivery { id, hash, .. } => {
            let others = sendings.entry((id, hash)).or_default();
            let is_new = !others.iter().any(|it| it.is_of_same(&stamp));
            others.push(stamp);
            let left = stand_ins.get_mut(&(untimed.hash, stamp.time)).filter(|it| is_new && **it > 0);
            !stamp.is_mark() || is_new && left.map(|it| *it -= 1).is_none()
        }
        _ => true,
    });
}
