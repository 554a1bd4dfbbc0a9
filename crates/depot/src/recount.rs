//! What a later query needs of the time before a reset, from a disk that still has all of it.
//!
//! A reading that was covered before the reset may be dated in a window of a query that came after. The evaluator starts at the
//! floor, so such readings are **recounted** here, for those queries alone. They are part of a window's open value until it
//! ends, and then of its entry, so all that a depot says is still a function of its log and its cursor.
//!
//! The first report after a reset says whether the depot does this. If it does not, the root holds those windows for good.

use std::io;
use std::sync::Arc;

use tiertrack_query::{Evaluator, Key, Layout, Log, Measure, MeasureNo, Spans, Time, Version, gone, is_gone};

use super::counted::Counted;
use super::counting_history::CountingHistory;
use tiertrack_protocol::intervals::merge_into;
use tiertrack_protocol::{Cursor, Losses};

#[derive(Default)]
pub(super) struct Recount {
    /// It is for the queries that were born after this version.
    pub after: Option<Version>,
    /// What has yet to go in an entry.
    totals: Spans<MeasureNo>,
}

impl Recount {
    pub fn at(log: &dyn Log, layout: &Arc<Layout>, cursor: Cursor, history: &CountingHistory) -> io::Result<Recount> {
        let after = if cursor.is_at_floor() { Some(cursor.version) } else { cursor.losses.recounts_after };
        let Some(after) = after else { return Ok(Recount::default()) };
        match totals(log, layout, cursor, history, after) {
            Err(error) if is_gone(&error) && cursor.is_at_floor() => Ok(Recount::default()),
            totals => Ok(Recount { after: Some(after), totals: totals? }),
        }
    }

    /// Adds its part of the windows that are open at `time`.
    pub fn add_to_open(&self, layout: &Layout, time: Time, values: &mut Spans<MeasureNo>) {
        for (&key, &span) in self.totals.iter().filter(|(key, _)| !has_ended(layout, **key, time)) {
            merge_into(values, key, layout.measures[key.id as usize].rule, span);
        }
    }

    /// Gives up its part of those that have ended.
    pub fn add_to_entries(&mut self, layout: &Layout, time: Time, entries: &mut Spans<MeasureNo>) {
        for (key, span) in self.totals.extract_if(.., |key, _| has_ended(layout, *key, time)) {
            merge_into(entries, key, layout.measures[key.id as usize].rule, span);
        }
    }
}

fn has_ended(layout: &Layout, key: Key<MeasureNo>, time: Time) -> bool {
    key.window.zip(layout.measures[key.id as usize].rule.every).is_none_or(|(start, every)| start + every <= time)
}

fn totals(
    log: &dyn Log,
    layout: &Arc<Layout>,
    cursor: Cursor,
    history: &CountingHistory,
    after: Version,
) -> io::Result<Spans<MeasureNo>> {
    let is_sent = |measure: &Measure, window: Time| {
        let is_known = measure.feeds.first().is_some_and(|feed| feed.born <= cursor.version);
        is_known && measure.rule.every.is_none_or(|every| window - window % every + every <= cursor.time)
    };
    let is_owed = |measure: &Measure| {
        let is_later = measure.feeds.first().is_some_and(|feed| feed.born > after);
        is_later
            && measure.since.is_some_and(|since| since <= cursor.floor.time)
            && !is_sent(measure, cursor.floor.time)
    };
    let is_needed = layout.measures.iter().any(is_owed);
    if !is_needed && !cursor.is_at_floor() {
        return Ok(Spans::new());
    }
    let era = history.settlement(cursor.floor).and_then(|it| it.eras.last().copied()).filter(|era| {
        let is_whole = era.to >= era.end && era.unclear_to.is_none();
        let is_settled_here = era.floor.logged_at < 0 || history.settlement(era.floor).is_some();
        let lost_nothing = cursor.losses.ranges().all(|range| range.1 <= era.floor.logged_at || range.0 > era.end);
        is_whole && is_settled_here && lost_nothing
    });
    let era = era.ok_or_else(|| gone(cursor.floor.logged_at))?;
    if !is_needed {
        return Ok(Spans::new());
    }
    let end = Cursor { time: era.last.min(era.end), floor: era.floor, losses: Losses::NONE, ..cursor };
    let log = Counted::new(log, layout, end, history);
    let mut totals = Evaluator::all_windows(&log, layout.clone(), history.counting_floor(era.floor), end.time, after)?;
    totals.retain(|key, _| key.window.is_some_and(|window| !is_sent(&layout.measures[key.id as usize], window)));
    Ok(totals)
}
