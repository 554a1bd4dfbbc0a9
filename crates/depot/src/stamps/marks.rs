//! Stamps that say only that a broker has sent a message without a time. [`crate::moves`] counts them, to tell which two messages are one.

use std::collections::BTreeSet;
use std::io;
use std::ops::ControlFlow;

use tiertrack_protocol::Now;
use tiertrack_query::{Log, MAX_BATCH, MessageId, Record, SensorNo, Stamp, Time};

use super::STAMPS_IN_A_BATCH;
use super::index::Heading;
use crate::{Depot, IntakeError};

impl<L: Log> Depot<L> {
    pub(crate) fn log_marks(&mut self, now: Now, marks: Vec<Stamp>) -> io::Result<()> {
        let mut batches = marks.chunks(STAMPS_IN_A_BATCH);
        batches.try_for_each(|some| self.log_records(now, some.iter().copied().map(Record::Stamp).collect()))
    }

    /// A sensor's marks from this time on, and a stamp for each reading that was passed on to it with a hash.
    pub(crate) fn marks_and_passed(&mut self, sensor: &str, from: Time) -> Result<Vec<Stamp>, IntakeError> {
        let Some(&name) = self.numbers_of(sensor).first() else { return Ok(Vec::new()) };
        self.search_stamps(self.searched_from(self.log.last_time().unwrap_or(0), from))?;
        Ok(self.indexed_marks(name, from)?)
    }

    /// Whether that leaves none out.
    pub(crate) fn has_marks_from(&self, from: Time) -> bool {
        self.searched_from(self.log.last_time().unwrap_or(0), from) <= from
            && self.stamps.has_marks_from(from)
            && self.log.gaps().iter().all(|gap| gap.to < from)
    }

    /// Those stamps, as far as the index has read the log. `name` is the sensor's first number.
    pub(super) fn indexed_marks(&self, name: SensorNo, from: Time) -> io::Result<Vec<Stamp>> {
        let (mut marks, gaps) = (Vec::new(), self.log.gaps());
        let is_wanted = |it: &Stamp| it.time >= from && self.numbering.first_of_name(it.sensors.0) == name;
        let log_times = self.stamps.within(Heading::of_marks(name), from..=Time::MAX).map(|it| it.1);
        for logged_at in BTreeSet::from_iter(log_times.filter(|&at| !gaps.iter().any(|gap| gap.holds(at)))) {
            self.log.batches(logged_at - 1, logged_at, &mut |_, batch| {
                marks.extend(batch.stamps().filter(Stamp::is_mark).filter(is_wanted));
                marks.extend(batch.stamps().filter(is_passed).flat_map(Stamp::each).take(MAX_BATCH).filter(is_wanted));
                ControlFlow::Continue(())
            })?;
        }
        Ok(marks)
    }
}

pub(super) fn is_passed(stamp: &Stamp) -> bool {
    matches!(stamp.id, MessageId::Passed { .. })
}
