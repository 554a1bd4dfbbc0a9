//! Has the rules read a part of a sensor's past again, so that the list has its true runs. An operator asks for that where a release up to
//! 0.5.0 may have listed others.
//!
//! A depot **owes** one itself for each run that it has reported without a [gap](super::rule_gaps) of its log. That is saved before the report
//! leaves. It goes on seeking the gap, and logs the recheck when that has come.

use std::collections::BTreeMap;
use std::io;

use serde::{Deserialize, Serialize};
use tiertrack_protocol::Now;
use tiertrack_query::{Gap, Log, Millis, Record, SensorNo, Time, Unread, gap_in};

use super::holes::REFILLED;
use super::judging::Draft;
use super::{Depot, IntakeError, Receipt};

/// Of readings' time, in one record. A step reads all of that, which is 86,400 readings at one a second.
const AT_ONCE: Millis = 86_400_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rechecked {
    /// The list is right once the depot is covered to this log time.
    pub through: Time,
    /// Where the rest of the range begins.
    pub next: Option<Time>,
    /// Readings up to this time were passed over, since nobody in reach has their log.
    pub lacks_to: Option<Time>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct OwedRechecks {
    /// By the log time at the gap's end.
    by_gap: BTreeMap<Time, Owed>,
    /// The log time of the last that was logged.
    #[serde(skip)]
    logged_at: Time,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Owed {
    /// The times of readings to begin at, and to end at. The first reading after the gap is the last that it bears on.
    from: BTreeMap<SensorNo, Time>,
    to: Time,
    /// Hubs have dropped the gap by this log time, and it is sought no longer.
    sought_until: Time,
}

impl OwedRechecks {
    fn add(&mut self, Unread { gap, sensor, from }: Unread, now: Time) {
        let new = Owed { from: BTreeMap::new(), to: gap.newest + 1, sought_until: now + REFILLED };
        let owed = self.by_gap.entry(gap.to).or_insert(new);
        let earliest = owed.from.entry(sensor).or_insert(gap.newest);
        *earliest = from.min(*earliest);
    }

    /// The records for the next day of each that is owed for this gap.
    fn take(&mut self, gap: Time) -> Vec<Record> {
        let Some(Owed { from, to, .. }) = self.by_gap.get_mut(&gap) else { return Vec::new() };
        let day = |(&sensor, from): (&SensorNo, &mut Time)| {
            let from = std::mem::replace(from, *from + AT_ONCE + 1);
            Record::Recheck { sensor, from, to: (from + AT_ONCE).min(*to) }
        };
        let records = from.iter_mut().map(day).collect();
        from.retain(|_, from| from <= to);
        self.by_gap.retain(|_, it| !it.from.is_empty());
        records
    }
}

impl<L: Log> Depot<L> {
    /// Call before each report is sent.
    pub(super) fn owe_rechecks(&mut self, now: Now) -> io::Result<()> {
        for unread in self.session.as_mut().map(|it| std::mem::take(&mut it.unread)).unwrap_or_default() {
            self.rechecks.add(unread, self.clock.at(now));
        }
        if self.note.as_ref().is_some_and(|it| it.rechecks != self.rechecks) { self.save_note_again() } else { Ok(()) }
    }

    /// Seeks the gaps that rechecks are owed for, and logs some that are due. A step reads one day at most, so the next waits for the report.
    pub(super) fn recheck_if_due(&mut self, now: Now) {
        let is_current = self.session.as_ref().is_some_and(|it| it.is_current());
        if self.rechecks.by_gap.is_empty() || !is_current || self.check_ready().is_err() || self.log.is_short_of_room()
        {
            return;
        }
        let (gaps, broke_at) = (self.log.gaps(), self.log.tip().facts.broke.map(|it| it.logged_at));
        self.rechecks.by_gap.retain(|&end, it| Some(end) > broke_at && self.clock.at(now) < it.sought_until);
        let is_owed_for = |gap: &Gap| self.rechecks.by_gap.keys().any(|&end| gap.holds(end));
        let sought = gaps.iter().rfind(|gap| is_owed_for(gap) && !self.holes.has(gap.end));
        sought.into_iter().for_each(|&gap| _ = self.fetch_gap(gap));
        let filled = self.rechecks.by_gap.keys().copied().find(|&end| !gaps.iter().any(|gap| gap.holds(end)));
        let Some(gap) =
            filled.filter(|_| self.session.as_ref().map(|it| it.reported()) >= Some(self.rechecks.logged_at))
        else {
            return;
        };
        let mut rest = self.rechecks.clone();
        match self.log_draft(now, None, Draft { others: rest.take(gap), ..Draft::default() }, Receipt::default()) {
            Ok(receipt) => self.rechecks = OwedRechecks { logged_at: receipt.through, ..rest },
            Err(error) => tracing::warn!(%error, "cannot have runs read again"),
        }
    }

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
                let to = to.min(first.time + AT_ONCE);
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
