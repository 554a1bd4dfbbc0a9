//! Readings that come when no row can show them: their window is too old to be kept, or has slid out of its row.
//!
//! The judge reads only rows, so these are judged here, as they are applied. What others gave to their window is gone, so they
//! raise a breach only if they prove it by themselves. If they might have been part of one, they raise [`Trouble::TooLate`].

use std::collections::BTreeMap;
use std::ops::Range;

use tiertrack_protocol::retention::kept_for;
use tiertrack_protocol::timing::GRACE;
use tiertrack_query::{Alarm, Cell, Fold, Key, Millis, Query, QueryId, Span, Time};

use super::{Breach, RowName, Side, Trouble, Verdicts};
use crate::State;

/// What enters a row this soon before it slides out may fall between two rounds of the judge.
const JUDGED_WITHIN: Millis = 5000;

/// What one report's entries come to.
#[derive(Default)]
pub(in crate::state) struct Expired {
    /// One for each row is enough to page.
    breaches: BTreeMap<Cell, Breach>,
    /// From the first such window's start to the last one's end.
    unjudged: BTreeMap<QueryId, Range<Time>>,
}

fn breached(query: &Query, alarm: Alarm, cell: Cell, side: Side) -> Option<Trouble> {
    let group = query.columns.iter().cloned().zip(query.groups.get(cell.group as usize)?.iter().cloned());
    let limit = alarm.above.and(alarm.below).map(|_| side);
    Some(Trouble::Breached(RowName { query: query.name.clone(), group: group.collect(), limit }))
}

impl State {
    pub(in crate::state) fn judge_if_expired(&self, key: Key<Cell>, span: Span, found: &mut Expired) {
        let Some(part) = self.catalog.queries.get(&key.id.query).map(|it| it.part) else { return };
        let (id, query) = (key.id.query - part, &self.catalog.queries[&(key.id.query - part)]);
        let Some(alarm) = query.alarm.filter(|_| query.is_judged_by(part)) else { return };
        let Some((times, may_have_shown)) = self.expired_window(query, key) else { return };
        let seen = query.is_judged_by_one_cell().then(|| query.estimate(&[Some(span)])).flatten();
        // The limit that it is past for good, and whether nothing that is gone could have put it past one.
        let (passed, is_all) = match (query.row_fold(), seen) {
            (fold @ (Fold::Count | Fold::Max), Some(seen)) => {
                let passed = alarm.above.filter(|&limit| seen.low > limit);
                let reason = passed.map(|limit| format!("at least {}, with an alarm above {limit}", seen.low));
                (reason.map(|it| (Side::Above, it)), fold == Fold::Max && alarm.below.is_none())
            }
            (Fold::Min, Some(seen)) => {
                let passed = alarm.below.filter(|&limit| seen.high < limit);
                let reason = passed.map(|limit| format!("at most {}, with an alarm below {limit}", seen.high));
                (reason.map(|it| (Side::Below, it)), alarm.above.is_none())
            }
            _ => (None, false),
        };
        let is_news = |&(side, _): &(Side, String)| {
            let episode = breached(query, alarm, key.id, side).and_then(|it| self.alarms.latest.get(&it));
            episode.is_none_or(|it| it.cleared_at.is_some_and(|at| at < times.start))
        };
        if may_have_shown && !passed.as_ref().is_some_and(is_news) {
            return;
        }
        // A sliding row has no windows for an alarm to stand for.
        if !is_all || (passed.is_some() && query.over.is_some()) {
            let known = found.unjudged.entry(id).or_insert(times.clone());
            *known = known.start.min(times.start)..known.end.max(times.end);
        }
        if let Some(passed) = passed.filter(|_| query.over.is_none()) {
            found.breaches.extend(self.breach(query, alarm, key.id, times, passed).map(|breach| (key.id, breach)));
        }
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

    pub(in crate::state) fn raise_expired(&mut self, Expired { breaches, unjudged }: Expired) {
        let Some(time) = self.ticked_at else { return };
        let with_possible = |breach: Breach| {
            let Trouble::Breached(row) = &breach.trouble else { unreachable!("only certain breaches are found") };
            let trouble = Trouble::PossiblyBreached(RowName { limit: None, ..row.clone() });
            [Breach { trouble, ..breach.clone() }, breach]
        };
        let breaches = Vec::from_iter(breaches.into_values().flat_map(with_possible));
        if !breaches.is_empty() {
            self.alarms.apply(Verdicts { time, breaches, ..Verdicts::default() });
        }
        // More of them widen the alarm that stands, and do not page. A gateway may send a week in a thousand batches.
        for (query, times) in unjudged {
            let (trouble, mut news) =
                (Trouble::TooLate(RowName::whole(&self.catalog.queries[&query].name)), BTreeMap::new());
            let episode = self.alarms.raise(&trouble, String::new(), time, true, &mut news);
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
