//! Has the rules read a part of a sensor's past again, so that the list has its true runs. An operator asks for that where a release up to
//! 0.5.0 may have listed others.

use tiertrack_protocol::Now;
use tiertrack_query::{Log, RECHECKED_AT_ONCE, Record, Time, gap_in};

use super::judging::Draft;
use super::{Depot, IntakeError, Receipt};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rechecked {
    /// The list is right once the depot is covered to this log time.
    pub through: Time,
    /// Where the rest of the range begins.
    pub next: Option<Time>,
    /// Readings up to this time were passed over, since nobody in reach has their log.
    pub lacks_to: Option<Time>,
}

impl<L: Log> Depot<L> {
    /// Logs that for the first day of a range that has readings. It is `None` if no such sensor works here.
    pub fn recheck(
        &mut self,
        now: Now,
        name: &str,
        (from, to): (Time, Time),
    ) -> Result<Option<Rechecked>, IntakeError> {
        self.check_ready()?;
        let Some(sensor) = self.numbering.working(name) else { return Ok(None) };
        let first = self.log.reading_after(self.numbering.relabels.stay(&sensor), from.saturating_sub(1), Time::MAX);
        let (mut draft, mut lacks_to) = (Draft::default(), None);
        let done_to = match first {
            Ok(first) => first.filter(|it| it.time <= to).map_or(to, |first| {
                let to = to.min(first.time + RECHECKED_AT_ONCE);
                draft.others.push(Record::Recheck { sensor, from: first.time, to });
                to
            }),
            Err(error) => {
                let gap = gap_in(&error, &self.log).ok_or(error)?;
                if self.fetch_gap(gap) {
                    return Err(IntakeError::Fetching);
                }
                *lacks_to.insert(gap.newest.max(from))
            }
        };
        let Receipt { through, .. } = self.log_draft(now, None, draft, Receipt::default())?;
        Ok(Some(Rechecked { through, next: (done_to < to).then(|| done_to + 1), lacks_to }))
    }
}
