//! What depots and hubs agree on about a **backlog**: the entries and events of one report that are history, and so must not
//! go ahead of other depots' reports.
//!
//! It travels in pieces, first to the hub and then to the root. Each leg names what has arrived by a digest of its content, so
//! it carries on after a new welcome only if the very same items would be sent again.

use std::ops::Range;

use serde::Serialize;
use tiertrack_query::{ExcursionEvent, Key, Layout, MeasureNo, Span, Stage, Time};
use xxhash_rust::xxh3::Xxh3;

use crate::message::DepotReport;
use crate::time::Duration;
use crate::timing::{LONG_BACKLOG, MINUTE, OLD_ENTRY_EVERY};

/// One step of a catch-up: about 45 minutes of Coldway's windows, which a hub can forward without pausing.
pub const STEP_ENTRIES: usize = 1200;
/// Entries that are over an hour late, beyond which a small depot's report is a backlog.
pub const MOST_OLD: usize = STEP_ENTRIES / 2;
/// The same for entries that are over a minute late.
pub const MOST_LATE: usize = 4 * STEP_ENTRIES;
/// And for rows and events of any age. This is an eighth of what a frame may hold.
const MOST_AT_ONCE: usize = 1 << 18;
/// An event takes about this many bytes, and an entry about three.
const EVENT_BYTES: usize = 9;
/// So the two events of an excursion weigh as much as this many entries.
const EXCURSION_WEIGHT: usize = 2 * EVENT_BYTES / 3;

/// A logger's memory gives a store of 1,200 sensors up to 3,000 entries. See journal/small-backlogs.md.
const OLD_FOR_A_SENSOR: usize = 4;
/// Each sensor earns one in this long. That is three times what the national fleet's loggers need at peak.
const SENSOR_EARNS_EVERY: Duration = Duration::from_secs(120);

/// How much history a depot's ordinary reports may hold. It grows with the depot, as its part of the traffic limit does.
#[derive(Clone, Copy)]
pub struct Quota {
    /// Entries that are over an hour late, at once.
    pub old: usize,
    /// In how long it earns another.
    pub earns_every: Duration,
    /// The entries and events in one step of a catch-up.
    pub step: usize,
}

impl Quota {
    pub fn of(layout: &Layout) -> Quota {
        let sensors = layout.sensors.iter().filter(|it| it.retired.is_none()).count().max(1);
        let old = (OLD_FOR_A_SENSOR * sensors).clamp(MOST_OLD, MOST_LATE);
        let earns_every = (SENSOR_EARNS_EVERY / sensors as i64).clamp(Duration::from_millis(1), OLD_ENTRY_EVERY);
        Quota { old, earns_every, step: old.max(STEP_ENTRIES) }
    }
}

/// The entries of windows that had ended `by` this long at `since`.
pub fn late_entries<'a>(
    layout: &'a Layout,
    report: &'a DepotReport,
    (since, by): (Time, Duration),
) -> impl Iterator<Item = Key<MeasureNo>> + 'a {
    report.entries.keys().copied().filter(move |key| {
        let every = layout.measures.get(key.id as usize).and_then(|measure| measure.rule.every);
        key.window.zip(every).is_some_and(|(start, every)| every.end_of(start) < since - by)
    })
}

/// The same for excursions, as a number of entries. A hub has made room for those that pay a debt.
pub fn late_excursions(report: &DepotReport, (since, by): (Time, Duration)) -> usize {
    let is_late = |event: &&ExcursionEvent| match event.stage {
        Stage::Ended(end) | Stage::Cut(end) => end < since - by,
        Stage::Found { end, .. } | Stage::Run { end, .. } => end.time().is_some_and(|end| end < since - by),
        Stage::Explained { to, .. } | Stage::ExplainedAtMost { to, .. } => to < since - by,
        _ => false,
    };
    EXCURSION_WEIGHT * report.excursions.iter().filter(is_late).count().saturating_sub(report.paid_events as usize)
}

/// Whether the report that follows a cursor at `since` is a backlog, whatever came before it. Windows and excursions that
/// have just ended are routine, and so are those of an ordinary catch-up. They are better off in the hub's own report, where
/// they merge with its other members'.
pub fn is_backlog(layout: &Layout, report: &DepotReport, since: Time) -> bool {
    let late = |by| late_entries(layout, report, (since, by)).count() + late_excursions(report, (since, by));
    let rows = |key: &Key<MeasureNo>| layout.measures.get(key.id as usize).map_or(0, |measure| measure.feeds.len());
    late(LONG_BACKLOG) > Quota::of(layout).old
        || late(MINUTE) > MOST_LATE
        || report.entries.keys().map(rows).sum::<usize>() + report.excursions.len() > MOST_AT_ONCE
}

/// A backlog's entries and then its events, numbered as one list.
pub struct Items<I> {
    pub entries: Vec<(Key<I>, Span)>,
    pub events: Vec<ExcursionEvent>,
}

impl<I> Default for Items<I> {
    fn default() -> Self {
        Items { entries: Vec::new(), events: Vec::new() }
    }
}

impl Items<MeasureNo> {
    pub fn take_from(report: &mut DepotReport) -> Self {
        let entries = std::mem::take(&mut report.entries).into_iter().collect();
        Items { entries, events: std::mem::take(&mut report.excursions) }
    }
}

impl<I: Serialize> Items<I> {
    pub fn len(&self) -> usize {
        self.entries.len() + self.events.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn get(&self, Range { start, end }: Range<usize>) -> (&[(Key<I>, Span)], &[ExcursionEvent]) {
        let split = self.entries.len();
        let events = start.saturating_sub(split)..end.saturating_sub(split);
        (&self.entries[start.min(split)..end.min(split)], &self.events[events])
    }

    /// The piece that starts at `from`, of at most `most` items and about `bytes`. What the last piece cost says little where
    /// regular values give way to irregular ones, so each entry is reckoned as its difference from the last.
    pub fn piece(&self, from: usize, most: usize, bytes: usize) -> Range<usize> {
        let (entries, events) = self.get(from..self.len().min(from + most));
        let bits = |difference: u128| (u128::BITS - difference.leading_zeros()) as usize;
        let of_entries = entries.windows(2).map(|pair| {
            let (last, next) = (pair[0].1, pair[1].1);
            bits(next.low.abs_diff(last.low)) + bits(next.count.abs_diff(last.count).into())
        });
        let sizes = entries.first().map(|_| 0).into_iter().chain(of_entries);
        let sizes = sizes.chain(events.iter().map(|_| 8 * EVENT_BYTES));
        from..from + sizes.scan(8 * bytes, |room, size| room.checked_sub(size).map(|left| *room = left)).count()
    }

    /// Adds some of them to a digest, which comes out the same however they are divided.
    pub fn digest(&self, range: Range<usize>, digest: &mut Xxh3) {
        fn add(item: &impl Serialize, digest: &mut Xxh3) {
            digest.update(postcard::to_slice(item, &mut [0; 128]).expect("an item is a few numbers"));
        }
        let (entries, events) = self.get(range);
        entries.iter().for_each(|entry| add(entry, digest));
        events.iter().for_each(|event| add(event, digest));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{NOW, layout};

    #[test]
    fn windows_that_have_just_ended_are_no_backlog_however_many_or_long() {
        let layout = layout(5000, "1d", 1, 0);
        let entries = (0..5000).map(|id| (Key { id, window: Some(NOW - 86_400_000) }, Span::exact(1))).collect();
        let report = DepotReport { entries, ..DepotReport::default() };
        assert_eq!(
            [-2000, 30_000, 90_000].map(|since| is_backlog(&layout, &report, NOW + since)),
            [false, false, true]
        );
    }
}
