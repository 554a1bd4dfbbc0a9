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
        self.alerts.answer.is_some_and(|it| it.after >= self.alerts.freed_at)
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
        let answer =
            is_of_this_page.then_some(Answer { after: freed_at, weight: if was_held { Weight::Noted } else { most } });
        drop(pages);
        self.excursions.recounting(id, |it| {
            (it.alerts.freed_at, it.alerts.answer) = (freed_at, answer.max(it.alerts.answer));
        });
    }

    /// A stored answer of an earlier release has its note's time, and has yet to be judged against maintenance.
    pub(in crate::state) fn judge_earlier_answers(&mut self) {
        let (pages, now) = (self.pages(), self.ticked_at.unwrap_or(0));
        let judged = Vec::from_iter(pages.record.notices().filter_map(|(id, _)| {
            let it = pages.record.get(id)?;
            let (Answer { after, weight }, (freed_at, _)) = (it.alerts.answer?, pages.holds(id, now..now + 1)?);
            let is_free = |at: Time| Some(at) >= freed_at && pages.holds(id, at..at + 1).is_some_and(|it| !it.1);
            let was_free =
                it.notes().map(|note| note.at).chain(after.filter(|_| weight == Weight::Repeated)).any(is_free);
            let weight = if was_free { weight } else { Weight::Noted };
            Some((id, freed_at, (after >= freed_at).then_some(Answer { after: freed_at, weight })))
        }));
        drop(pages);
        for (id, freed_at, answer) in judged {
            self.excursions.recounting(id, |it| (it.alerts.freed_at, it.alerts.answer) = (freed_at, answer));
        }
    }
}
