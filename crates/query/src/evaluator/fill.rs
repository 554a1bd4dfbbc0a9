//! Reads a new query's [past](crate::Filled) from the log, in slices, while the depot goes on without it.
//!
//! One pass works out some of the windows, from where their first reading was logged up to the depot's evaluator, since a late reading may
//! be anywhere. It then keeps pace with that while it is handed over in portions. The first pass is short, so the newest windows come soon.

use std::io;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use super::series::replay_numbered;
use super::{Evaluator, Plan, Windows, past_gap};
use crate::{Every, Filled, Floor, Gap, Layout, Log, Measure, MeasureNo, Spans, Time, Version, gone};

/// A pass keeps a total of 32 bytes for each measure in each window.
const MOST_TOTALS: i64 = 100_000;
/// The first pass has the windows that are shown by default, and each later one this many times as many as there have been.
const FIRST_WINDOWS: i64 = 3;
const GROWTH: i64 = 32;

#[derive(Debug)]
pub struct FillPass {
    layout: Arc<Layout>,
    floor: Floor,
    filled: Filled,
    lacks_before: Time,
    born: Version,
    every: Every,
    since: Time,
    /// It is of a sliding query, and is handed over whole.
    is_whole: bool,
    /// The starts of the windows that it has yet to hand over.
    due: Range<Time>,
    /// No earlier window can be known.
    is_last: bool,
    /// Of just that query, and those measures' numbers in `layout`.
    plan: Plan,
    numbers: Vec<MeasureNo>,
    /// Those that are due, and all later ones that are open.
    windows: Windows,
    time: Time,
}

/// What goes into the next report.
pub struct Portion {
    /// In place of the one that was given.
    pub evaluator: Evaluator,
    pub entries: Spans<MeasureNo>,
    pub filled: Filled,
    /// Of the first window that it has.
    start: Time,
}

impl FillPass {
    /// The next that is due, if any. It passes over the windows that begin before `lacks_before`.
    pub fn next(
        log: &dyn Log,
        present: &Evaluator,
        layout: &Arc<Layout>,
        (filled, lacks_before): (Filled, Time),
    ) -> io::Result<Option<FillPass>> {
        let Some(first) = layout.first_to_fill(filled) else { return Ok(None) };
        let Some(((every, since), end)) = first.rule.every.zip(first.since).zip(first.filled_from(filled)) else {
            return Ok(None);
        };
        let is_of_it = |(_, it): &(MeasureNo, &Measure)| it.born() == first.born() && it.rule.every == Some(every);
        let (numbers, mut measures): (Vec<_>, Vec<_>) =
            (0..).zip(&layout.measures).filter(is_of_it).map(|(no, it)| (no, it.clone())).unzip();
        let (earliest, is_whole) =
            (every.end_of(since.max(lacks_before).saturating_sub(1)), first.live_from == Some(Time::MAX));
        let done = first.live_from.unwrap_or(end).saturating_sub(end) / every.length();
        let count = done.saturating_mul(GROWTH).max(FIRST_WINDOWS).min(MOST_TOTALS / numbers.len() as i64).max(1);
        let start = if is_whole { earliest } else { every.shift(end, -count).max(earliest).min(end) };
        measures
            .iter_mut()
            .for_each(|it| Arc::make_mut(&mut it.recipe).since = Some(if start < end { start } else { Time::MAX }));
        let plan =
            Plan::new(Layout::new(layout.sensors.clone(), measures, layout.predicates.clone(), Vec::new()).into())?;
        let (floor, due) = (present.floor, start..end);
        Ok(Some(FillPass {
            layout: layout.clone(),
            floor,
            filled,
            lacks_before,
            born: first.born(),
            every,
            since,
            is_whole,
            is_last: start <= earliest,
            windows: Windows::new(&plan),
            time: if due.is_empty() { present.time } else { log.before(start).max(floor.logged_at).min(present.time) },
            due,
            plan,
            numbers,
        }))
    }

    /// Whether it is still the next that is due, for this evaluator of this layout.
    pub fn serves(&self, present: &Evaluator, layout: &Arc<Layout>, (filled, lacks_before): (Filled, Time)) -> bool {
        (self.filled, self.lacks_before, self.floor) == (filled, lacks_before, present.floor)
            && (Arc::ptr_eq(&self.layout, layout) || self.layout == *layout)
    }

    pub fn time(&self) -> Time {
        self.time
    }

    /// Works towards `time`, through about `aim` readings. It is [`gone`] if it needs a gap. After an error it must be dropped.
    pub fn work(&mut self, log: &dyn Log, time: Time, aim: u64) -> io::Result<()> {
        let FillPass { plan, floor, windows, due, .. } = self;
        // It began at the first reading that is kept, so a gap may matter even if there is nothing to read.
        let is_needed = |gap: &Gap| gap.after < time && gap.newest >= due.start && floor.admits(gap.to, gap.newest);
        if let Some(gap) = log.gaps().into_iter().rfind(is_needed).filter(|_| !due.is_empty()) {
            return Err(gone(gap.to));
        }
        if due.is_empty() || self.time >= time {
            self.time = self.time.max(time);
            return Ok(());
        }
        let (firsts, after) = (vec![due.start; plan.rhythms.len()], self.time);
        let (mut read, mut last, mut reached) = (0, after, time);
        let lasts = || Ok(log.tip_at(past_gap(log, after))?.last);
        replay_numbered(log, (&plan.relabels, *floor), lasts, (after, time), &mut |logged_at, batch, records| {
            if logged_at > last && read >= aim.max(1) {
                reached = last;
                return ControlFlow::Break(());
            }
            (read, last) = (read + (batch.readings.len() + records.len()) as u64, logged_at);
            batch.iter().for_each(|(it, previous)| windows.add(plan, &firsts, it.reading, previous));
            windows.add_late(plan, &firsts, logged_at, records);
            // Those that the depot's evaluator has sent.
            windows.forget(due.end..self.every.start_of(logged_at));
            ControlFlow::Continue(())
        })?;
        self.time = reached;
        Ok(())
    }

    /// Whether it has nothing more to hand over.
    pub fn is_done(&self) -> bool {
        self.filled >= Filled { born: self.born, from: if self.is_last { self.since } else { self.due.start } }
    }

    /// The windows that are due, as far as they are `granted` or open, or all if the rest are empty. `None` if there are none, or it is not just
    /// where `present` is.
    pub fn next_portion(&self, log: &dyn Log, present: &Evaluator, granted: Filled) -> io::Result<Option<Portion>> {
        let first_open = self.every.start_of(present.time);
        let granted = if granted.born == self.born { granted.from.max(self.due.start) } else { Time::MAX };
        let first = self.every.start_of(granted.min(first_open)).min(self.due.end).max(self.due.start);
        let must_stop = self.windows.has_entries(&self.plan, self.due.start..first);
        let start = if must_stop { first } else { self.due.start };
        // Windows that cannot be known are passed over, but not while one is open: the evaluator would have to work that out.
        let from = if self.is_last && start == self.due.start && start <= first_open { self.since } else { start };
        if self.time != present.time || from >= self.due.end || self.is_whole && must_stop {
            return Ok(None);
        }
        let filled = Filled { born: self.born, from };
        let layout = present.plan.layout.with_windows_of(&self.layout.filled_to(filled));
        let evaluator = present.under_with(log, &layout, &[present], Some((&self.plan, &self.windows)))?;
        let entries = self.windows.entries(&self.plan, start..self.due.end.min(first_open));
        let entries =
            entries.into_iter().map(|(key, span)| (crate::Key { id: self.numbers[key.id as usize], ..key }, span));
        Ok(Some(Portion { evaluator, entries: entries.collect(), filled, start }))
    }

    /// Call with its next portion, if that is to be reported.
    pub fn hand_over(&mut self, portion: &Portion) {
        (self.filled, self.due.end) = (portion.filled, portion.start);
    }
}

impl Layout {
    /// `other` must have the same measures, but for where they begin.
    fn with_windows_of(&self, other: &Layout) -> Arc<Layout> {
        let mut layout = self.clone();
        layout.measures.iter_mut().zip(&other.measures).for_each(|(own, other)| own.recipe = other.recipe.clone());
        layout.into()
    }
}
