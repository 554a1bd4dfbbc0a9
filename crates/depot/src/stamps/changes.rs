//! Dates a changed value that comes under the time of its sensor's last message, as Zigbee2MQTT's can.
//!
//! In the log the first value for a time stands. So the changed one is moved to a millisecond after the sensor's newest, and its stamp has
//! the time that it stated. That is how the depot later knows which time its newest reading came under.
//!
//! Open, shut and open under one time are three readings. So the first of them looks like a change if it is sent again with no id.
//!
//! A depot that a sensor has come to lacks the earlier values under a time. It dates its own from that time on, and then
//! [moves them on together](Depot::shift_changes) until they fit what the earlier depot has.

use std::collections::BTreeSet;
use std::io;
use std::ops::RangeInclusive;

use tiertrack_protocol::Now;
use tiertrack_protocol::timing::READING_AHEAD;
use tiertrack_query::{Found, Log, MessageId, SensorNo, Stamp, Stay, Time};

use super::Dater;
use super::index::Heading;
use crate::pending::Kept;
use crate::{Depot, Incoming, IntakeError};

impl<L: Log> Depot<L> {
    /// Whether its sensor has a reading at its time or later, or may have had one that a move has taken. Nearly all need no search.
    pub(super) fn may_be_a_change(&self, Incoming { sensor, time, .. }: Incoming) -> bool {
        let has_moved_since = |stay: &Stay| stay.came.max(stay.left.as_ref().map(|it| it.moved_at)) >= Some(time);
        self.last_time_of(sensor) >= Some(time)
            || self.pending_value(sensor, time).is_some()
            || self.latest_stay(sensor).is_some_and(has_moved_since)
    }

    fn pending_of(&self, name: &str, times: RangeInclusive<Time>) -> impl Iterator<Item = Kept> {
        self.numbers_of(name).iter().flat_map(move |&no| self.pending.within(no, times.clone()))
    }

    /// That of a pending reading whose time may repeat.
    fn stamp_of_change(&self, kept: &Kept) -> Option<Stamp> {
        let may_repeat =
            |it: &Stamp| matches!(it.id, MessageId::Packet { .. }) || it.stated.is_some_and(|at| at < it.time);
        self.pending.stamp_of(kept).filter(|it| may_repeat(it) && !matches!(it.id, MessageId::Frame { .. }))
    }

    /// Whether it has given this time to another changed value, which it has yet to pass on.
    pub(crate) fn holds_other_change(&self, Incoming { sensor, time, value }: Incoming) -> bool {
        self.pending_of(sensor, time..=time).any(|it| it.value != value && self.stamp_of_change(&it).is_some())
    }

    /// An earlier depot has other values under the times of these pending readings. For each that is a change, all that came under its stated
    /// time move on by as little as fits this log. Returns how many have new times, which that depot is then asked about.
    pub(crate) fn shift_changes(&mut self, now: Now, refused: &[Kept]) -> Result<usize, IntakeError> {
        self.follow_pending()?;
        let chain_of = |it: &Kept| Some((self.name_of(it.sensor), self.stamp_of_change(it)?.stated?));
        let mut moved = Vec::new();
        for chain @ (name, stated) in BTreeSet::from_iter(refused.iter().filter_map(chain_of)) {
            let kept = |from, to| self.pending_of(name, from..=to);
            let own = Vec::from_iter(kept(stated, stated + READING_AHEAD).filter(|it| chain_of(it) == Some(chain)));
            let clashes = |it: &Kept, time: Time| -> io::Result<bool> {
                let has_counted = matches!(self.log.find(self.numbers_of(name), time)?, Found::There(other) if other.value != it.value);
                Ok(has_counted
                    || kept(time, time).any(|other| other.value != it.value && chain_of(&other) != Some(chain)))
            };
            let mut shift = 1;
            while own.iter().try_fold(false, |any, it| io::Result::Ok(any || clashes(it, it.time + shift)?))? {
                shift += 1;
            }
            let later = |it: &Kept| Some((*it, Stamp { time: it.time + shift, ..self.stamp_of_change(it)? }, it.doubt));
            moved.extend(own.iter().filter_map(later));
        }
        self.keep_anew(now, &moved)
    }
}

impl<L: Log> Dater<'_, L> {
    /// Also returns whether that makes it a change of its sensor's newest value.
    pub(super) fn time_of_change(&mut self, name: SensorNo, reading: Incoming) -> io::Result<(Time, bool)> {
        let (Incoming { sensor, time: stated, value }, heading) = (reading, Heading::of_changes(name));
        let pending = (stated..).map_while(|time| Some((time, self.depot.pending_value(sensor, time)?))).last();
        // These may be pending, or have been passed on.
        let mut changes = self.sightings.find(heading, (name, 0), stated..=stated)?;
        changes.retain(|it| it.stamp.stated == Some(stated));
        let newest = [self.newest.get(&name).copied(), self.depot.newest_of(sensor), pending].into_iter().flatten();
        let newest = changes.iter().map(|it| (it.stamp.time, it.value)).chain(newest);
        let Some((last, last_value)) = newest.max_by_key(|it| it.0).filter(|it| it.0 >= stated) else {
            return Ok((stated, false));
        };
        let of_last = self.sightings.find(heading, (name, 0), last..=last)?;
        let last_stated = of_last.iter().filter(|it| it.stamp.time == last).filter_map(|it| it.stamp.stated).min();
        let last_stated = last_stated.unwrap_or(last);
        if stated < last_stated {
            let same = changes.iter().filter(|it| it.value == value);
            return Ok((same.map(|it| it.stamp.time).max().unwrap_or(stated), false));
        }
        // A new message's own time may have gone to a changed value.
        let is_same = stated == last_stated && value == last_value;
        Ok(if is_same { (last, false) } else { (last + 1, stated == last_stated) })
    }
}
