//! The notes on an excursion. Each is kept, oldest first. The roots' own are in the order in which they took them, whatever their clocks said.

use std::sync::Arc;

use itertools::Itertools;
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
        self.notes().map(|note| note.at).chain(self.alerts.repeated_at).any(|at| Some(at) >= self.alerts.renewed_at)
    }

    /// Whether it needs someone to acknowledge it.
    pub fn is_waiting(&self) -> bool {
        !self.is_acknowledged() && !self.is_explained
    }

    pub fn notes(&self) -> impl Iterator<Item = &Acknowledgement> {
        self.acknowledgements.iter().map(Arc::as_ref)
    }
}

impl ExcursionRecord {
    pub(super) fn add_note(&mut self, id: ExcursionId, given: Arc<Acknowledgement>) {
        self.recounting(id, |it| it.acknowledgements = it.acknowledgements.iter().cloned().chain([given]).collect());
    }

    pub(super) fn note_repeat(&mut self, id: ExcursionId, at: Time) {
        self.recounting(id, |it| it.alerts.repeated_at = it.alerts.repeated_at.max(Some(at)));
    }

    /// For one that may have been on its way while later ones were written.
    pub(super) fn insert_note(&mut self, id: ExcursionId, given: Arc<Acknowledgement>) {
        self.recounting(id, |it| {
            let mut notes = std::mem::take(&mut it.acknowledgements).into_vec();
            notes.insert(notes.iter().rposition(|it| it.at <= given.at).map_or(0, |place| place + 1), given);
            it.acknowledgements = notes.into();
        });
    }
}

impl State {
    /// Adds a note to all of these, or to none. The outcome has it as the first of them keeps it.
    pub(in crate::state) fn acknowledge(&mut self, ids: &[ExcursionId], given: Acknowledgement) -> Outcome {
        let (record, mut new) = (&self.excursions, Vec::new());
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
            self.record_note(&changed, &given);
        }
        ids.iter().filter(|id| !new.contains(id)).for_each(|&id| self.excursions.note_repeat(id, given.at));
        let given = Arc::new(given);
        new.into_iter().for_each(|id| self.excursions.add_note(id, given.clone()));
        Outcome::Acknowledged(kept)
    }

    pub(super) fn title_of(&self, id: ExcursionId) -> String {
        let sensor = &self.catalog.depots[id.depot as usize].sensors[usize::from(id.sensor)].name;
        format!("{} ({} of {sensor})", self.excursions.text_of(&self.catalog, id), self.excursions.rule(id.rule).name)
    }
}
