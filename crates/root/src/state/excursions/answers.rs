//! Whether a note answers a page.
//!
//! **A note is judged once, when it arrives.** It answers the excursion's present page or none, and that is stored. So no clock has to be
//! believed afterwards, and no maintenance has to be kept for its sake. Whatever begins a new page leaves the answer behind.

use serde::{Deserialize, Serialize};
use tiertrack_protocol::timing::{CLOCK_TOLERANCE, TICK};
use tiertrack_query::Time;

use super::{Excursion, ExcursionId};
use crate::State;

/// The best that notes have done for one page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Answer {
    /// The end of the maintenance that the page followed, if any.
    pub after: Option<Time>,
    pub weight: Weight,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Weight {
    /// It may have been written while the page was held. The list asks for no other, but the page goes out.
    Noted,
    /// It is in an earlier note's words, and may be only a late retry. So it stops the page only once that has been sent.
    Repeated,
    Taken,
}

/// What is known of a note as it arrives.
pub(super) struct Arrival {
    /// Its author saw the excursion no earlier than this.
    pub seen_from: Time,
    /// It says by itself whether its author saw the excursion as explained, so no clock need.
    pub has_sight: bool,
    pub most: Weight,
}

impl Excursion {
    /// Whether a note has come since it last paged afresh.
    pub fn is_acknowledged(&self) -> bool {
        let answer = self.alerts.answer.or_else(|| self.answer_by_dates(self.alerts.freed_at, |_| false, Time::MAX));
        answer.is_some_and(|it| it.after >= self.alerts.freed_at)
    }
}

impl State {
    /// `dated` is the note's own date, by some root's clock. It is believed only as far as it tells the time since the last tick.
    pub(super) fn judge_note(&mut self, id: ExcursionId, dated: Time, Arrival { seen_from, has_sight, most }: Arrival) {
        let now = self.ticked_at.filter(|&at| !(at..=at + 2 * TICK).contains(&dated)).unwrap_or(dated);
        let (pages, written) = (self.pages(), seen_from.min(now)..now + 1);
        let Some((it, (freed_at, was_held))) = pages.record.get(id).zip(pages.holds(id, written.clone())) else {
            return;
        };
        // A depot knows of late readings before the roots do, and says whether its note's author saw them.
        let (renewed_at, worsened_at) = (it.alerts.renewed_at, it.alerts.worsened_at);
        let began_at = [freed_at, if has_sight { worsened_at.min(renewed_at) } else { worsened_at.max(renewed_at) }];
        // The roots' time may have stepped back since.
        let is_of_this_page =
            began_at.into_iter().flatten().all(|at| at <= written.start || at > now + CLOCK_TOLERANCE);
        // No clock says how long after the tick it came, and a maintenance may have begun meanwhile.
        let came_before = |at: Time| (dated + 1).clamp(at + 2 * TICK, at + CLOCK_TOLERANCE).max(now + 1);
        let may_be_held = |at| pages.holds(id, now..came_before(at)).is_some_and(|it| it.1);
        let was_held = was_held || self.ticked_at.is_some_and(may_be_held);
        let answer =
            is_of_this_page.then_some(Answer { after: freed_at, weight: if was_held { Weight::Noted } else { most } });
        drop(pages);
        self.excursions.recounting(id, |it| {
            (it.alerts.freed_at, it.alerts.answer) = (freed_at, answer.max(it.alerts.answer));
        });
    }
}
