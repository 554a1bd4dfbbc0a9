//! Where in a log its pending readings are.
//!
//! Every checkpoint has this, so a depot that starts, or is rebuilt, reads only those parts of its log, however old they are.

use serde::{Deserialize, Serialize};

use crate::{Reading, SensorNo, Time};

/// At about 20 bytes each, in every segment's head. Beyond this the two that are closest become one.
const MOST_SPANS: usize = 16;

/// Ends the wait of the `count` readings of a sensor that were logged as pending at `kept_at`, are dated from `first` to `last`,
/// and were still pending.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resolved {
    pub sensor: SensorNo,
    pub kept_at: Time,
    pub first: Time,
    pub last: Time,
    pub count: u32,
}

impl Resolved {
    pub fn covers(self, kept_at: Time, reading: Reading) -> bool {
        (self.sensor, self.kept_at) == (reading.sensor, kept_at) && (self.first..=self.last).contains(&reading.time)
    }
}

/// In order, and apart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingSpans(Vec<PendingSpan>);

/// So many readings that were logged between these log times, ends included, are still pending.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct PendingSpan {
    from: Time,
    to: Time,
    count: u32,
    /// No record that has resolved others of that time was logged after this.
    resolved_by: Time,
}

impl PendingSpans {
    /// The ranges of log time, ends included, whose records show just which readings are pending. They are in order, and apart.
    pub fn to_read(&self) -> Vec<(Time, Time)> {
        let mut ranges = Vec::from_iter(self.0.iter().map(|it| (it.from, it.resolved_by)));
        ranges.dedup_by(|next, range| {
            let overlaps = next.0 <= range.1;
            range.1 = if overlaps { range.1.max(next.1) } else { range.1 };
            overlaps
        });
        ranges
    }

    /// Whether a reading that was logged as pending at this log time may still be.
    pub fn may_hold(&self, logged_at: Time) -> bool {
        self.0.iter().any(|span| (span.from..=span.to).contains(&logged_at))
    }

    pub fn count(&self) -> u32 {
        self.0.iter().fold(0, |sum, span| sum.saturating_add(span.count))
    }

    /// No reading that is still pending was logged before this.
    pub fn since(&self) -> Option<Time> {
        self.0.first().map(|span| span.from)
    }

    /// Nor after this.
    pub fn until(&self) -> Option<Time> {
        self.0.last().map(|span| span.to)
    }

    pub(crate) fn keep(&mut self, logged_at: Time) {
        match self.0.last_mut().filter(|last| logged_at <= last.to) {
            Some(last) => last.count = last.count.saturating_add(1),
            None => self.0.push(PendingSpan { from: logged_at, to: logged_at, count: 1, resolved_by: logged_at }),
        }
        if self.0.len() > MOST_SPANS {
            let joined_length = |&at: &usize| self.0[at].to.saturating_sub(self.0[at - 1].from);
            let at = (1..self.0.len()).min_by_key(joined_length).expect("there are several");
            let (later, earlier) = (self.0.remove(at), &mut self.0[at - 1]);
            (earlier.to, earlier.count) = (later.to, earlier.count.saturating_add(later.count));
            earlier.resolved_by = logged_at;
        }
    }

    pub(crate) fn resolve(&mut self, logged_at: Time, Resolved { kept_at, count, .. }: Resolved) {
        for span in self.0.iter_mut().filter(|span| (span.from..=span.to).contains(&kept_at)) {
            span.count = span.count.saturating_sub(count);
            span.resolved_by = logged_at;
        }
        self.0.retain(|span| span.count > 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_reading_keeps_a_span_of_its_own_while_many_newer_ones_come_and_go() {
        let mut spans = PendingSpans::default();
        spans.keep(5);
        (1_000_000..1_001_000).for_each(|time| spans.keep(time));
        assert_eq!((spans.count(), spans.0.len()), (1001, MOST_SPANS));
        for kept_at in 1_000_000..1_001_000 {
            spans.resolve(2_000_000, Resolved { sensor: 0, kept_at, first: 0, last: 0, count: 1 });
        }
        assert_eq!(spans.0, [PendingSpan { from: 5, to: 5, count: 1, resolved_by: 5 }]);
    }
}
