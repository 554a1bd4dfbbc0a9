//! Readings that come when no row can show them: their window is too old to be kept, or has slid out of its row.
//!
//! The judge reads only rows, so these are judged here, as they are applied. What others gave to their window is gone, so they
//! raise a breach only if they prove it by themselves. If they might have been part of one, they raise [`Trouble::TooLate`].
//!
//! The usual end of a window can come just as that leaves a short sliding row, and looks the same. So the last row that had the window
//! is worked out again, and only one that is past a limit, for which no alarm has stood, makes it too late.
//!
//! A late entry that is still in its sliding row was also a part of earlier rows, which were judged without it. Those are worked out again likewise.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeSet;
use tiertrack_protocol::retention::kept_for;
use tiertrack_protocol::timing::GRACE;
use tiertrack_query::{Alarm, Cell, Drift, Estimate, Fold, Key, Millis, Query, QueryId, Span, Time};

use super::{Breach, RowName, Side, Trouble, Verdicts};
use crate::State;
use crate::state::derived::presence::Presences;

/// What enters a row this soon before it slides out may fall between two rounds of the judge.
const JUDGED_WITHIN: Millis = 5000;

/// What one report's entries come to.
#[derive(Default)]
pub(in crate::state) struct Expired {
    /// One for each row is enough to page.
    breaches: BTreeMap<Cell, Breach>,
    /// From the first such window's start to the last one's end.
    unjudged: BTreeMap<QueryId, Range<Time>>,
    /// Each query, row and window whose entries may be just the usual ones.
    just_left: BTreeSet<(QueryId, usize, Time)>,
    /// By sliding query, and a cell of any of its parts: the last windows of the rows that were judged without its entries.
    unseen: BTreeMap<QueryId, BTreeMap<Cell, RangeSet<Time>>>,
    /// The least time to which the report's depots were covered before it.
    covered_to: Option<Time>,
}

impl Expired {
    pub fn since(covered_to: Option<Time>) -> Expired {
        Expired { covered_to, ..Expired::default() }
    }
}

fn widen(unjudged: &mut BTreeMap<QueryId, Range<Time>>, query: QueryId, times: Range<Time>) {
    let known = unjudged.entry(query).or_insert(times.clone());
    *known = known.start.min(times.start)..known.end.max(times.end);
}

fn breached(query: &Query, alarm: Alarm, cell: Cell, side: Side) -> Option<Trouble> {
    let limit = alarm.above.and(alarm.below).map(|_| side);
    Some(Trouble::Breached(RowName { limit, ..name_of(query, cell.group as usize)? }))
}

fn name_of(query: &Query, row: usize) -> Option<RowName> {
    let group = query.columns.iter().cloned().zip(query.groups.get(row)?.iter().cloned());
    Some(RowName { query: query.name.clone(), group: group.collect(), limit: None })
}

impl State {
    pub(in crate::state) fn judge_if_expired(&self, key: Key<Cell>, span: Span, found: &mut Expired) {
        let Some(part) = self.catalog.queries.get(&key.id.query).map(|it| it.part) else { return };
        let (id, query) = (key.id.query - part, &self.catalog.queries[&(key.id.query - part)]);
        let Some(alarm) = query.alarm.filter(|_| query.is_judged_by(part)) else { return };
        let expired = self.expired_window(query, key);
        // One that has left its row pages for that, unless the alarm stands already.
        if expired.is_none() || self.is_too_late(query) {
            self.note_unseen((id, query), key, found);
        }
        let Some((times, may_have_shown)) = expired else { return };
        let seen = query.is_judged_by_one_cell().then(|| query.estimate(&[Some(span)])).flatten();
        // The limit that it is past for good, and whether nothing that is gone could have put it past one.
        let fold = query.rule.fold;
        let (passed, is_all) = match (self.catalog.drift(id), seen) {
            (Drift::UP, Some(seen)) => {
                let passed = alarm.above.filter(|&limit| seen.low > limit);
                let reason = passed.map(|limit| format!("at least {}, with an alarm above {limit}", seen.low));
                (reason.map(|it| (Side::Above, it)), fold == Fold::Max && alarm.below.is_none())
            }
            (Drift::DOWN, Some(seen)) => {
                let passed = alarm.below.filter(|&limit| seen.high < limit);
                let reason = passed.map(|limit| format!("at most {}, with an alarm below {limit}", seen.high));
                (reason.map(|it| (Side::Below, it)), fold == Fold::Min && alarm.above.is_none())
            }
            _ => (None, false),
        };
        let is_news = |it: &(Side, String)| self.has_missed(breached(query, alarm, key.id, it.0), times.start);
        if may_have_shown && !passed.as_ref().is_some_and(is_news) {
            found.just_left.insert((id, self.catalog.row_shape(id).row_of(key.id), times.start));
            return;
        }
        // A sliding row has no windows for an alarm to stand for.
        if !is_all || (passed.is_some() && query.over.is_some()) {
            widen(&mut found.unjudged, id, times.clone());
        }
        if let Some(passed) = passed.filter(|_| query.over.is_none()) {
            found.breaches.extend(self.breach(query, alarm, key.id, times, passed).map(|breach| (key.id, breach)));
        }
    }

    fn is_too_late(&self, query: &Query) -> bool {
        self.alarms.latest.get(&Trouble::TooLate(RowName::whole(&query.name))).is_some_and(|it| it.stands())
    }

    /// Notes the sliding rows that have been and gone without an entry, if that is late or its depot was away.
    fn note_unseen(&self, (id, query): (QueryId, &Query), key: Key<Cell>, found: &mut Expired) -> Option<()> {
        let (every, over, window, now) = (query.rule.every?, query.over?, key.window?, self.ticked_at?);
        let is_late = every.end_of(window).min(found.covered_to.unwrap_or(Time::MAX)) + GRACE <= now;
        let lasts = window..(window + over).min(every.start_of(now));
        let is_kept = Some(window) >= query.news_from() && window >= self.ledger.horizon(every);
        let is_due = is_late && is_kept && !lasts.is_empty() && !self.is_as_release_0_6();
        is_due.then(|| found.unseen.entry(id).or_default().entry(key.id).or_default().insert(lasts))
    }

    /// By row, the last windows of those among some earlier rows that are now past a limit, though nobody was told or is about to be.
    fn unseen_breaches(
        &self,
        id: QueryId,
        cells: BTreeMap<Cell, RangeSet<Time>>,
        now: Time,
    ) -> BTreeMap<usize, RangeSet<Time>> {
        let (query, shape) = (&self.catalog.queries[&id], self.catalog.row_shape(id));
        let (every, over) = query.rule.every.zip(query.over).expect("only a sliding query has any");
        let mut rows = BTreeMap::<usize, RangeSet<Time>>::new();
        cells.into_iter().for_each(|(cell, lasts)| rows.entry(shape.row_of(cell)).or_default().extend(lasts));
        for (&row, lasts) in &mut rows {
            let first = every.slid_to(now, over);
            let present = self.merged_row(&shape, row, every, (first, every.start_of(now)));
            let shown = present.estimate.and_then(|it| self.side_passed((id, row), first..now, it));
            for run in std::mem::take(lasts) {
                self.each_past_row((&shape, row), (every, over), run, |last, readout| {
                    let times = every.slid_to(last, over)..every.end_of(last);
                    let side = readout.estimate.and_then(|it| self.side_passed((id, row), times.clone(), it));
                    if side != shown && side.is_some_and(|side| self.has_missed_side((id, row), side, last)) {
                        lasts.insert(last..times.end);
                    }
                });
            }
        }
        rows.retain(|_, lasts| !lasts.is_empty());
        rows
    }

    /// Whether this alarm has not stood at any time `since` then.
    fn has_missed(&self, trouble: Option<Trouble>, since: Time) -> bool {
        let episode = trouble.and_then(|it| self.alarms.latest.get(&it));
        episode.is_none_or(|it| it.cleared_at.is_some_and(|at| at < since))
    }

    /// The window's times, if the sliding row that began with it is now past a limit, and nobody was told.
    fn missed_breach(&self, (id, row, window): (QueryId, usize, Time)) -> Option<Range<Time>> {
        let (query, shape) = (&self.catalog.queries[&id], self.catalog.row_shape(id));
        let (every, over) = (query.rule.every?, query.over?);
        let windows = (window, every.shift(window, over / every.length() - 1));
        let estimate = self.merged_row(&shape, row, every, windows).estimate?;
        let side = self.side_passed((id, row), window..window + over, estimate)?;
        self.has_missed_side((id, row), side, window).then(|| window..every.end_of(window))
    }

    fn has_missed_side(&self, (id, row): (QueryId, usize), side: Side, since: Time) -> bool {
        let (query, cell) = (&self.catalog.queries[&id], Cell { query: id, group: row as u32 });
        self.has_missed(query.alarm.and_then(|alarm| breached(query, alarm, cell, side)), since)
    }

    /// The limit that a sliding row of these times is surely past, unless that may be for want of sensors or of windows that are kept.
    fn side_passed(
        &self,
        (id, row): (QueryId, usize),
        times: Range<Time>,
        Estimate { low, high, .. }: Estimate,
    ) -> Option<Side> {
        let query = &self.catalog.queries[&id];
        let (alarm, horizon) = (query.alarm?, self.ledger.horizon(query.rule.every?));
        let empty = || {
            let is_partial = || times.start < horizon || self.missed_part_of(id, row, times.clone());
            self.catalog.value_without_readings(id).filter(|_| is_partial())
        };
        let above = alarm.above.filter(|&limit| low > limit && !empty().is_some_and(|it| it > limit));
        let below = alarm.below.filter(|&limit| high < limit && !empty().is_some_and(|it| it < limit));
        above.map(|_| Side::Above).or(below.map(|_| Side::Below))
    }

    /// Whether a row's group was not there for all of these times.
    fn missed_part_of(&self, id: QueryId, row: usize, times: Range<Time>) -> bool {
        let cell = row * self.catalog.queries[&id].cells_per_group();
        self.index.groups.get(&id).and_then(|all| all.get(cell)).is_some_and(|group| {
            let first_covered = self.timeline.first_covered_of(&self.index.sets[group.set]);
            let presence =
                Presences::new(&self.catalog, &self.index, &self.timeline, id).of(cell, group, first_covered);
            !presence.was_there(Some(times.start), Some(times.end))
        })
    }

    /// Also whether the entry may be just the usual end of a window, which a short sliding row showed while it was open.
    fn expired_window(&self, query: &Query, key: Key<Cell>) -> Option<(Range<Time>, bool)> {
        let (every, window, now) = (query.rule.every?, key.window?, self.ticked_at?);
        let (oldest, may_have_shown) = match query.over {
            Some(over) => {
                let is_overdue = over > every.length() && window < every.slid_to(now, over);
                (every.slid_to(now + JUDGED_WITHIN, over), !is_overdue && now < every.end_of(window) + GRACE)
            }
            None => (self.ledger.horizon(every).max(now - kept_for(every)), false),
        };
        (window < oldest && Some(window) >= query.news_from()).then(|| (window..every.end_of(window), may_have_shown))
    }

    fn breach(
        &self,
        query: &Query,
        alarm: Alarm,
        cell: Cell,
        times: Range<Time>,
        (side, seen): (Side, String),
    ) -> Option<Breach> {
        let trouble = breached(query, alarm, cell, side)?;
        // A depot that comes back ends the window that it had open, for which an alarm may have stood already.
        let known = self.alarms.latest.get(&trouble).and_then(|episode| episode.windows.as_ref());
        let reason = format!("in a window that is too old to be kept, it was {seen}");
        let is_new = known.is_none_or(|known| known.end != times.end);
        is_new.then(|| Breach { trouble, reason, windows: std::iter::once(times).collect() })
    }

    pub(in crate::state) fn raise_expired(
        &mut self,
        Expired { breaches, mut unjudged, just_left, unseen, .. }: Expired,
    ) {
        let Some(time) = self.ticked_at else { return };
        for row in just_left {
            self.missed_breach(row).into_iter().for_each(|times| widen(&mut unjudged, row.0, times));
        }
        let mut has_new_breach = BTreeSet::new();
        for (id, cells) in unseen {
            for (row, lasts) in self.unseen_breaches(id, cells, time) {
                let query = &self.catalog.queries[&id];
                let (Some(name), Some(over)) = (name_of(query, row), query.over) else { continue };
                let known = self.alarms.reported.entry(Trouble::TooLate(name)).or_default();
                // Rows that overlap or adjoin are one breach going on.
                for times in lasts {
                    has_new_breach.extend((!known.overlaps(&(times.start - over..times.end + over))).then_some(id));
                    known.insert(times.clone());
                    widen(&mut unjudged, id, times);
                }
            }
        }
        let with_possible = |breach: Breach| {
            let Trouble::Breached(row) = &breach.trouble else { unreachable!("only certain breaches are found") };
            let trouble = Trouble::PossiblyBreached(RowName { limit: None, ..row.clone() });
            [Breach { trouble, ..breach.clone() }, breach]
        };
        let breaches = Vec::from_iter(breaches.into_values().flat_map(with_possible));
        if !breaches.is_empty() {
            self.alarms.apply(Verdicts { time, breaches, ..Verdicts::default() });
        }
        // More of them widen the alarm that stands, and page only if they show another breach. A gateway may send a week in a thousand batches.
        for (query, times) in unjudged {
            let (trouble, mut news) =
                (Trouble::TooLate(RowName::whole(&self.catalog.queries[&query].name)), BTreeMap::new());
            let episode = self.alarms.raise(&trouble, String::new(), time, true, &mut news);
            if has_new_breach.contains(&query) {
                news.entry(trouble.clone()).or_insert_with(|| Some(episode.clone()));
            }
            let known = episode.windows.get_or_insert(times.clone());
            *known = known.start.min(times.start)..known.end.max(times.end);
            let late = match (time - known.start) / 60_000 + 1 {
                minutes @ ..120 => format!("{minutes} min"),
                minutes => format!("{} h", minutes / 60 + 1),
            };
            episode.reason = format!(
                "readings came up to {late} late, when no row could show them, so a breach may have been missed"
            );
            news.into_iter().for_each(|(trouble, before)| self.alarms.renew_alert(&trouble, before, time));
        }
    }
}
