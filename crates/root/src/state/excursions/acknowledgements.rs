//! The notes on an excursion. Each is kept, oldest first. The roots' own are in the order in which they took them, whatever their clocks said.

use std::sync::Arc;

use itertools::Itertools;
use tiertrack_protocol::notes::GivenNote;
use tiertrack_query::Problems;

use super::answers::{Arrival, Weight};
use super::{Acknowledgement, Excursion, ExcursionId, ExcursionRecord};
use crate::{Outcome, State};

impl Excursion {
    /// The last note.
    pub fn acknowledged(&self) -> Option<&Acknowledgement> {
        self.acknowledgements.last().map(Arc::as_ref)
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
    /// `place` is given the notes that it has.
    pub(super) fn list_note(
        &mut self,
        id: ExcursionId,
        note: Arc<Acknowledgement>,
        place: impl FnOnce(&[Arc<Acknowledgement>]) -> usize,
    ) {
        self.recounting(id, |it| {
            let (earlier, later) = it.acknowledgements.split_at(place(&it.acknowledgements));
            it.acknowledgements = [earlier, &[note], later].concat().into();
        });
    }
}

impl State {
    /// Adds a note to all of these, or to none. The outcome has it as the first of them keeps it.
    pub(in crate::state) fn acknowledge(&mut self, ids: &[ExcursionId], note: GivenNote) -> Outcome {
        let (record, given, mut new) = (&self.excursions, note.as_listed(), Vec::new());
        let Some(first) = ids.first().and_then(|&id| record.get(id)) else { return Outcome::NotFound };
        let kept = self.earlier_copy(first, &note).unwrap_or(&given).clone();
        for &id in ids {
            let Some(excursion) = record.get(id) else { return Outcome::NotFound };
            if self.earlier_copy(excursion, &note).is_some() || new.contains(&id) {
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

    /// Release 0.5.0 listed no author's words twice.
    fn earlier_copy<'a>(&self, it: &'a Excursion, given: &GivenNote) -> Option<&'a Acknowledgement> {
        let is_copy = |listed: &&Acknowledgement| match self.is_as_release_0_5() {
            true => listed.repeats(&given.as_listed()),
            false => given.is_copy_of(listed),
        };
        it.notes().filter(is_copy).last()
    }

    pub(super) fn add_note(&mut self, ids: &[ExcursionId], given: &GivenNote) {
        let note = Arc::new(given.as_listed());
        for &id in ids.iter().unique() {
            let is_copy = self.excursions.get(id).is_some_and(|it| self.earlier_copy(it, given).is_some());
            if !is_copy {
                self.excursions.list_note(id, note.clone(), <[_]>::len);
            }
            if self.is_as_release_0_5() {
                self.date_note(id, given.at, Some(given.counts_at()), is_copy);
                continue;
            }
            // A retry has the `seen_at` of its first, and so can answer nothing more than that did.
            let may_be_late = is_copy && !given.is_dated_by_author();
            let most = if may_be_late { Weight::Repeated } else { Weight::Taken };
            self.judge_note(id, given.at, Arrival { seen_from: given.counts_at(), has_sight: false, most });
        }
    }

    pub(super) fn title_of(&self, id: ExcursionId) -> String {
        let sensor = &self.catalog.depots[id.depot as usize].sensors[usize::from(id.sensor)].name;
        format!("{} ({} of {sensor})", self.excursions.text_of(&self.catalog, id), self.excursions.rule(id.rule).name)
    }
}
