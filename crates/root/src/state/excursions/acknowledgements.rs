//! The notes on an excursion. Each is kept, oldest first. The roots' own are in the order in which they took them, whatever their clocks said.

use std::sync::Arc;

use itertools::Itertools;
use tiertrack_protocol::notes::GivenNote;
use tiertrack_query::{Problems, Time};

use super::{Acknowledgement, Excursion, ExcursionId, ExcursionRecord};
use crate::{Outcome, State};

impl Excursion {
    /// The last note.
    pub fn acknowledged(&self) -> Option<&Acknowledgement> {
        self.acknowledgements.last().map(Arc::as_ref)
    }

    /// A note from while it was shown as explained, or as over, does not count.
    pub fn is_acknowledged(&self) -> bool {
        self.notes_count_at()
            .map(|[seen_at, _]| seen_at)
            .chain(self.alerts.repeated_at)
            .any(|at| Some(at) >= self.alerts.renewed_at.max(self.alerts.noticed_at))
    }

    /// The time that each of its notes is judged by, if it can count at all, and the time at which it was made.
    pub(super) fn notes_count_at(&self) -> impl Iterator<Item = [Time; 2]> {
        let judged = |at| self.notes_seen_at.iter().find(|it| it.0 == at).map_or(Some(at), |it| it.1);
        self.notes().filter_map(move |note| Some([judged(note.at)?, note.at]))
    }

    fn insert_note(&mut self, place: usize, note: Arc<Acknowledgement>, counts_at: Option<Time>) {
        if counts_at != Some(note.at) {
            self.notes_seen_at = [&self.notes_seen_at[..], &[(note.at, counts_at)]].concat().into();
        }
        let (earlier, later) = self.acknowledgements.split_at(place);
        self.acknowledgements = [earlier, &[note], later].concat().into();
    }

    /// Whether it needs someone to acknowledge it.
    pub fn is_waiting(&self) -> bool {
        !self.is_acknowledged() && !self.is_explained && !self.is_withdrawn() && !self.is_imported
    }

    pub fn notes(&self) -> impl Iterator<Item = &Acknowledgement> {
        self.acknowledgements.iter().map(Arc::as_ref)
    }
}

impl ExcursionRecord {
    /// Of one that it has already, only the time is kept.
    pub(super) fn add_note(&mut self, id: ExcursionId, given: Arc<Acknowledgement>, counts_at: Time) {
        self.recounting(id, |it| {
            if it.notes().any(|it| it.repeats(&given)) {
                it.alerts.repeated_at = it.alerts.repeated_at.max(Some(counts_at));
            } else {
                it.insert_note(it.acknowledgements.len(), given, Some(counts_at));
            }
        });
    }

    /// For one that may have been on its way while later ones were written.
    pub(super) fn insert_note(&mut self, id: ExcursionId, given: Arc<Acknowledgement>, counts_at: Option<Time>) {
        self.recounting(id, |it| {
            let place = it.acknowledgements.iter().rposition(|it| it.at <= given.at).map_or(0, |place| place + 1);
            it.insert_note(place, given, counts_at);
        });
    }
}

impl State {
    /// Adds a note to all of these, or to none. The outcome has it as the first of them keeps it.
    pub(in crate::state) fn acknowledge(&mut self, ids: &[ExcursionId], note: GivenNote) -> Outcome {
        let (record, given, mut new) = (&self.excursions, note.as_listed(), Vec::new());
        let Some(first) = ids.first().and_then(|&id| record.get(id)) else { return Outcome::NotFound };
        let kept = first.notes().find(|it| it.repeats(&given)).unwrap_or(&given).clone();
        for &id in ids {
            let Some(excursion) = record.get(id) else { return Outcome::NotFound };
            if excursion.notes().any(|it| it.repeats(&given)) || new.contains(&id) {
                continue;
            }
            if let Some(limit) = given.lacks_room(excursion.notes()) {
                return Outcome::Refused(Problems(vec![format!(
                    "excursion {} already has {limit}",
                    self.title_of(id)
                )]));
            }
            new.push(id);
        }
        let is_changed =
            |id: &&ExcursionId| new.contains(id) || record.get(**id).is_some_and(|it| !it.is_acknowledged());
        let changed = Vec::from_iter(ids.iter().unique().filter(is_changed).copied());
        if !changed.is_empty() {
            self.record_note(&changed, &note);
        }
        self.add_note(ids, &note);
        changed.into_iter().for_each(|id| self.record_page_if_needed(id, note.at));
        Outcome::Acknowledged(kept)
    }

    pub(super) fn add_note(&mut self, ids: &[ExcursionId], given: &GivenNote) {
        let note = Arc::new(given.as_listed());
        ids.iter().unique().for_each(|&id| self.excursions.add_note(id, note.clone(), given.counts_at()));
    }

    pub(super) fn title_of(&self, id: ExcursionId) -> String {
        let sensor = &self.catalog.depots[id.depot as usize].sensors[usize::from(id.sensor)].name;
        format!("{} ({} of {sensor})", self.excursions.text_of(&self.catalog, id), self.excursions.rule(id.rule).name)
    }
}
