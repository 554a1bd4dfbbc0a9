//! A message may have counted where this log cannot see: at the depot that its sensor has just left, or in log that is out of reach.
//!
//! A reading with a stamp can be a repeat of one that is dated up to its [reach](Stamp::reach) earlier. So it is pending for that much
//! longer after either, until the other side has been searched by its id. A gateway may have been out of reach since a move, so for a key
//! that runs from the first reading of the stay.

use std::io;

use tiertrack_protocol::Now;
use tiertrack_query::{Age, Found, Gap, Log, MessageId, Millis, SensorNo, Stamp, Time};

use super::{Dater, StampReader};
use crate::{Depot, Incoming, IntakeError};

impl<L: Log> Depot<L> {
    /// Whether an earlier depot may have counted the same message under an earlier time.
    pub(crate) fn may_repeat_across_move(&self, Incoming { sensor, time, .. }: Incoming, stamp: Stamp) -> bool {
        let stay = self.open_stay(sensor, time).filter(|it| !it.1.earlier.is_empty());
        let Some((first, came)) = stay.and_then(|(numbers, it)| Some((numbers[0], it.came?))) else { return false };
        let began = self.stamps.stays_began.get(&first).filter(|_| stamp.is_dated_under_a_key());
        time <= began.map_or(came, |&it| it.max(came)).saturating_add(stamp.reach_across_moves())
    }

    /// Finds out when each of these sensors first read after it was moved here. One that has not does so at this time.
    pub(super) fn note_first_readings<'a>(
        &mut self,
        names: impl Iterator<Item = &'a str>,
        now: Time,
    ) -> io::Result<()> {
        for name in names {
            let stay = self.open_stay(name, now).and_then(|(numbers, it)| Some((numbers, it.came?)));
            let Some((numbers, came)) = stay.filter(|it| !self.stamps.stays_began.contains_key(&it.0[0])) else {
                continue;
            };
            let pending = numbers.iter().filter_map(|&no| Some(self.pending.within(no, came + 1..=now).next()?.time));
            // What is out of reach is old.
            let counted = self.next_counted(name, came)?.map_or(Some(came), |next| next.map(|it| it.time));
            let (first, began) = (numbers[0], pending.chain(counted).fold(now, Time::min));
            self.stamps.stays_began.insert(first, began);
        }
        Ok(())
    }

    /// The last gap that may have another sending of a message with this time.
    pub(crate) fn gap_within_reach(&self, time: Time, reach: Millis) -> Option<Gap> {
        self.log.gaps().into_iter().rfind(|&gap| gap.after < time + reach && time <= self.reach_of_gap(gap, reach))
    }

    /// The last time that a repeat of a reading in this gap is expected to have. A gateway's retries wait while its depot has no disk.
    pub(crate) fn reach_of_gap(&self, gap: Gap, reach: Millis) -> Time {
        let resets =
            self.log.tip().facts.resets.iter().filter(|it| reach > 0 && (gap.after..=gap.to + reach).contains(&it.0));
        resets.map(|it| it.1).fold(gap.newest, Time::max) + reach
    }

    /// Whether a reading with this stamp's id has counted, under whatever time.
    pub(crate) fn has_counted(&mut self, now: Now, mut reading: Incoming, stamp: Stamp) -> Result<bool, IntakeError> {
        self.search_for_stamped(now, [stamp].into_iter())?;
        let first = Dater::new(self, now).recognise(&mut reading, stamp)?.is_repeat.then_some(reading.time);
        let own = first.map(|time| StampReader::default().of(self, reading.sensor, time)).transpose()?;
        Ok(own.flatten().is_some_and(|it| it.is_of_same(&stamp)))
    }

    /// Looks for another depot's reading by its message's id. The stamp has a number of its sensor here.
    pub(crate) fn find_sending(&mut self, now: Now, mut reading: Incoming, stamp: Stamp) -> Result<Found, IntakeError> {
        self.follow_pending()?;
        self.search_for_stamped(now, [stamp].into_iter())?;
        let is_repeat = Dater::new(self, now).recognise(&mut reading, stamp)?.is_repeat;
        Ok(match self.log.find(self.numbering.all_of_name(reading.sensor), reading.time)? {
            // Another mapping may have made another value of it.
            Found::There(own) if is_repeat => Found::There(tiertrack_query::Logged { value: reading.value, ..own }),
            Found::Absent => self.gap_within_reach(stamp.time, stamp.reach()).map_or(Found::Absent, Found::Lacks),
            found => found,
        })
    }
}

impl<L: Log> Dater<'_, L> {
    /// A new disk or an old image does not know when its broker's queue began, and would doubt all of it for a move of long ago. But a message
    /// was published no earlier than its sensor's last, if that came before it. One from the inbox may have been overtaken.
    pub(super) fn with_shortest_wait(
        &mut self,
        name: SensorNo,
        sensor: &str,
        mut id: MessageId,
    ) -> io::Result<MessageId> {
        let MessageId::Delivery { age: Age::Since(from), at, .. } = &mut id else { return Ok(id) };
        let Some(last) =
            self.depot.last_time_of(sensor).filter(|last| last < at && self.depot.latest_stay(sensor).is_some())
        else {
            return Ok(id);
        };
        if !self.published_from.contains_key(&name) {
            let stamp = self.own_stamps.of(self.depot, sensor, last)?;
            self.published_from.insert(name, stamp.and_then(|it| it.age().waited_from()).unwrap_or(last));
        }
        *from = self.published_from[&name].max(*from);
        Ok(id)
    }
}
