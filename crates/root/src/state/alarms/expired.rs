//! Readings that come when no row can show them: their window is too old to be kept, or has slid out of its row.
//!
//! The judge reads only rows, so these are judged here, as they are applied. What others gave to their window is gone, so they
//! raise a breach only if they prove it by themselves. If they might have been part of one, they raise [`Trouble::TooLate`].

use std::collections::BTreeMap;
use std::ops::Range;

use tiertrack_protocol::retention::kept_for;
use tiertrack_protocol::timing::GRACE;
use tiertrack_query::{Alarm, Cell, Fold, Key, Query, QueryId, Span, Time};

use super::{Breach, RowName, Side, Trouble, Verdicts};
use crate::State;

/// What one report's entries come to.
#[derive(Default)]
pub(in crate::state) struct Expired {
    /// One for each row is enough to page.
    breaches: BTreeMap<Cell, Breach>,
    /// From the first such window's start to the last one's end.
    unjudged: BTreeMap<QueryId, Range<Time>>,
}

impl State {
    pub(in crate::state) fn judge_if_expired(&self, key: Key<Cell>, span: Span, found: &mut Expired) {
        let Some(query) = self.catalog.queries.get(&key.id.query) else { return };
        let Some((alarm, times)) = query.alarm.zip(self.expired_window(query, key)) else { return };
        let seen = (query.cells_per_group() == 1).then(|| query.estimate(&[Some(span)])).flatten();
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
        // A sliding row has no windows for an alarm to stand for.
        if !is_all || (passed.is_some() && query.over.is_some()) {
            let known = found.unjudged.entry(key.id.query).or_insert(times.clone());
            *known = known.start.min(times.start)..known.end.max(times.end);
        }
        if let Some(passed) = passed.filter(|_| query.over.is_none()) {
            found.breaches.extend(self.breach(query, alarm, key.id, times, passed).map(|breach| (key.id, breach)));
        }
    }

    fn expired_window(&self, query: &Query, key: Key<Cell>) -> Option<Range<Time>> {
        let (every, window, now) = (query.rule.every?, key.window?, self.ticked_at?);
        let oldest = match query.over {
            Some(over) => every.slid_to(now - GRACE, over),
            None => self.ledger.horizon(every).max(now - kept_for(every)),
        };
        (window < oldest && Some(window) >= query.news_from()).then_some(window..every.end_of(window))
    }

    fn breach(
        &self,
        query: &Query,
        alarm: Alarm,
        cell: Cell,
        times: Range<Time>,
        (side, seen): (Side, String),
    ) -> Option<Breach> {
        let group = query.columns.iter().cloned().zip(query.groups.get(cell.group as usize)?.iter().cloned());
        let limit = alarm.above.and(alarm.below).map(|_| side);
        let trouble = Trouble::Breached(RowName { query: query.name.clone(), group: group.collect(), limit });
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
