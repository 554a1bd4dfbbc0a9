//! What releases up to 0.5.0 made of notes. They worked that out from each note's date whenever it was asked.
//!
//! An excursion keeps those dates while its state is being converted and its log replayed. The last verdict on them becomes its
//! [`Answer`], so an upgrade neither silences a page nor brings back one that had been taken.

use serde::{Deserialize, Serialize};
use tiertrack_protocol::timing::CLOCK_TOLERANCE;
use tiertrack_query::Time;

use super::answers::{Answer, Weight};
use super::{Excursion, ExcursionId};
use crate::State;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct NoteDates {
    /// By a note's own date, the one that it is judged by, where those differ. One that has none counts for nothing.
    seen_at: Vec<(Time, Option<Time>)>,
    /// When a root was last sent one of the notes again.
    repeated_at: Option<Time>,
}

impl Excursion {
    /// For each note that can count: when its author saw the excursion, when it was made, and the most that it can do.
    fn dated_notes(&self) -> impl Iterator<Item = (Time, Time, Weight)> {
        self.note_dates.iter().flat_map(|dates| {
            let seen_at = |at| dates.seen_at.iter().find(|it| it.0 == at).map_or(Some(at), |it| it.1);
            let listed = self.notes().filter_map(move |note| Some((seen_at(note.at)?, note.at, Weight::Taken)));
            listed.chain(dates.repeated_at.map(|at| (at, at, Weight::Repeated)))
        })
    }

    pub(super) fn earliest_note_date(&self) -> Time {
        self.dated_notes().map(|(seen_at, made_at, _)| seen_at.min(made_at)).min().unwrap_or(Time::MAX)
    }

    /// The first time at which a page can begin that no note so far answers.
    pub(super) fn past_note_dates(&self, now: Time) -> Time {
        self.dated_notes().filter(|it| it.0 <= now + CLOCK_TOLERANCE).map(|it| it.0 + 1).fold(now, Time::max)
    }

    /// For the page that follows the maintenance which ended at `freed_at`. A note that is dated far ahead stopped no page yet.
    pub(super) fn answer_by_dates(
        &self,
        freed_at: Option<Time>,
        was_held: impl Fn(Time) -> bool,
        now: Time,
    ) -> Option<Answer> {
        let could_page = |at: Time| Some(at) >= self.explained_until && at - CLOCK_TOLERANCE <= now;
        let notes = self.dated_notes().filter(|it| Some(it.0) >= self.alerts.renewed_at.max(freed_at));
        let weights = notes.map(|(seen_at, made_at, most)| {
            if could_page(seen_at) && !was_held(seen_at) && !was_held(made_at) { most } else { Weight::Noted }
        });
        weights.max().map(|weight| Answer { after: freed_at, weight })
    }
}

impl State {
    /// Stands in for [`State::judge_note`], once a note that was `made_at` is listed.
    pub(super) fn date_note(&mut self, id: ExcursionId, made_at: Time, seen_at: Option<Time>, is_repeat: bool) {
        self.excursions.recounting(id, |it| {
            let dates = it.note_dates.get_or_insert_default();
            match is_repeat {
                true => dates.repeated_at = dates.repeated_at.max(seen_at),
                false => dates.seen_at.extend((seen_at != Some(made_at)).then_some((made_at, seen_at))),
            }
        });
    }

    pub(in crate::state) fn judge_by_note_dates(&mut self) {
        let (pages, now) = (self.pages(), self.ticked_at.unwrap_or(0));
        let dated = pages.record.newest_first(None, false).filter(|(_, it)| it.note_dates.is_some());
        let judged = Vec::from_iter(dated.map(|(id, it)| {
            let holds = |at: Time| pages.holds(id, at..at.saturating_add(1)).unwrap_or_default();
            let freed_at = if pages.record.notice(id).is_some() { holds(now).0 } else { it.alerts.freed_at };
            (id, freed_at, it.answer_by_dates(freed_at, |at| holds(at).1, now))
        }));
        drop(pages);
        for (id, freed_at, answer) in judged {
            self.excursions.recounting(id, |it| {
                (it.alerts.freed_at, it.alerts.answer, it.note_dates) = (freed_at, answer, None);
            });
        }
    }
}
