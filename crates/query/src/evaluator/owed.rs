//! Reads from the log, in slices, what it gives to windows after some log time. That is what a depot owes after an outage.
//!
//! It needs nothing from before that time, since entries add. It keeps pace with the depot's evaluator, since a late reading may be anywhere.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Bound, ControlFlow};
use std::sync::Arc;

use super::excursions::ensure_readable;
use super::series::replay_numbered;
use super::{Evaluator, Plan, Windows, past_gap};
use crate::{Floor, Key, Log, MeasureNo, Span, Spans, Time};

#[derive(Debug)]
pub struct OwedPass {
    plan: Arc<Plan>,
    floor: Floor,
    windows: Windows,
    /// By the ends of their windows.
    entries: BTreeMap<Time, Vec<(Key<MeasureNo>, Span)>>,
    time: Time,
}

impl Evaluator {
    /// The entries that its open windows would give, if they ended now.
    pub fn open_entries(&self) -> Spans<MeasureNo> {
        self.windows.entries(&self.plan, Time::MIN..Time::MAX)
    }
}

impl OwedPass {
    pub fn new(present: &Evaluator, after: Time) -> OwedPass {
        let (plan, floor) = (present.plan.clone(), present.floor);
        OwedPass { windows: Windows::new(&plan), plan, floor, entries: BTreeMap::new(), time: after }
    }

    /// Whether it counts the same readings into the same measures as this evaluator.
    pub fn serves(&self, present: &Evaluator) -> bool {
        self.floor == present.floor && present.is_of(&self.plan.layout)
    }

    pub fn time(&self) -> Time {
        self.time
    }

    /// Works towards `time`, through about `aim` readings, and keeps the entries that are owed. It is [`gone`] if it needs a gap. After an
    /// error it must be dropped.
    pub fn work(
        &mut self,
        log: &dyn Log,
        (time, aim): (Time, u64),
        is_owed: impl Fn(Key<MeasureNo>) -> bool,
    ) -> io::Result<()> {
        let (OwedPass { plan, floor, windows, entries, time: reached }, mut ended) = (self, Spans::new());
        let after = *reached;
        if after >= time {
            return Ok(());
        }
        ensure_readable(log, (after, time))?;
        let firsts = Vec::from_iter(plan.rhythms.iter().map(|rhythm| rhythm.since));
        let (lasts, mut read, mut last) = (|| Ok(log.tip_at(past_gap(log, after))?.last), 0, after);
        *reached = time;
        replay_numbered(log, (&plan.relabels, *floor), lasts, (after, time), &mut |logged_at, batch, records| {
            if logged_at > last && read >= aim.max(1) {
                *reached = last;
                return ControlFlow::Break(());
            }
            (read, last) = (read + (batch.readings.len() + records.len()) as u64, logged_at);
            batch.iter().for_each(|(it, previous)| windows.add(plan, &firsts, it.reading, previous));
            windows.add_late(plan, &firsts, logged_at, records);
            windows.end(plan, logged_at, &mut ended);
            ControlFlow::Continue(())
        })?;
        windows.end(plan, *reached, &mut ended);
        for (key, span) in ended.into_iter().filter(|it| is_owed(it.0)) {
            let of_end = entries.entry(plan.layout.end_of(key).expect("an entry is of a window")).or_default();
            match of_end.binary_search_by_key(&key, |it| it.0) {
                Ok(at) => of_end[at].1 = plan.layout.measures[key.id as usize].rule.fold.merge(of_end[at].1, span),
                Err(at) => of_end.insert(at, (key, span)),
            }
        }
        Ok(())
    }

    /// How many entries the windows have that end by `before`.
    pub fn count(&self, before: Time) -> usize {
        self.entries.range(..=before).map(|(_, entries)| entries.len()).sum()
    }

    /// The entries of the windows that end by `before` and after `granted`, the newest first, until there are `enough`. With them, the time
    /// by which all the rest end, if there are any.
    pub fn portion(&self, (granted, before): (Time, Time), enough: usize) -> (Spans<MeasureNo>, Option<Time>) {
        let mut portion = Spans::new();
        for (&end, entries) in self.entries.range((Bound::Unbounded, Bound::Included(before))).rev() {
            if end <= granted || portion.len() >= enough {
                return (portion, Some(end.max(granted).min(before)));
            }
            portion.extend(entries.iter().copied());
        }
        (portion, None)
    }
}
