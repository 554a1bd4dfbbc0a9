//! The notes on an excursion. Each is kept, in the order in which the roots took them.
//!
//! A note is known by its author and its words, and by no time or number. So it may arrive any number of times, through any
//! root, with others' notes in between, and is listed once.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_protocol::answers::AuditEntry;
use tiertrack_query::Problems;

use super::{Excursion, ExcursionId, ExcursionRecord};
use crate::{Outcome, State};

/// On one excursion. At 1,000 characters each, that is under a megabyte.
const MOST_NOTES: usize = 200;
/// So no one token can leave the others without room.
const MOST_NOTES_A_TOKEN: usize = MOST_NOTES / 2;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Acknowledgement {
    /// The name of the token that was used.
    pub by: String,
    pub at: i64,
    pub note: String,
}

impl Excursion {
    /// The last note.
    pub fn acknowledged(&self) -> Option<&Acknowledgement> {
        self.acknowledgements.last().map(Arc::as_ref)
    }

    fn repeated_by(&self, given: &Acknowledgement) -> Option<&Acknowledgement> {
        self.acknowledgements.iter().map(Arc::as_ref).find(|it| (&it.by, &it.note) == (&given.by, &given.note))
    }

    /// Why it has no room for one more note from this token.
    fn is_full_for(&self, by: &str) -> Option<String> {
        if self.acknowledgements.iter().filter(|it| it.by == by).count() >= MOST_NOTES_A_TOKEN {
            return Some(format!("{MOST_NOTES_A_TOKEN} notes from {by}, which is the most from one token"));
        }
        (self.acknowledgements.len() >= MOST_NOTES).then(|| format!("{MOST_NOTES} notes, which is the most"))
    }
}

impl ExcursionRecord {
    pub(super) fn add_note(&mut self, id: ExcursionId, given: Arc<Acknowledgement>) {
        let notes = &mut self.amend(id).acknowledgements;
        let is_first = notes.is_empty();
        *notes = notes.iter().cloned().chain([given]).collect();
        self.page(id).unacknowledged -= usize::from(is_first);
    }
}

impl State {
    /// Adds a note to all of these, or to none. The outcome has it as the first of them keeps it.
    pub(in crate::state) fn acknowledge(&mut self, ids: &[ExcursionId], given: Acknowledgement) -> Outcome {
        let (record, mut new) = (&self.excursions, Vec::new());
        let Some(first) = ids.first().and_then(|&id| record.get(id)) else { return Outcome::NotFound };
        let kept = first.repeated_by(&given).unwrap_or(&given).clone();
        for &id in ids {
            let Some(excursion) = record.get(id) else { return Outcome::NotFound };
            if excursion.repeated_by(&given).is_some() || new.contains(&id) {
                continue;
            }
            if let Some(limit) = excursion.is_full_for(&given.by) {
                return Outcome::Refused(Problems(vec![format!(
                    "excursion {} already has {limit}",
                    self.title_of(id)
                )]));
            }
            new.push(id);
        }
        if !new.is_empty() {
            let titles = Vec::from_iter(new.iter().map(|&id| self.title_of(id))).join(", ");
            let what = format!("acknowledged {titles}: {}", given.note);
            self.access.record(AuditEntry { time: given.at, who: given.by.clone(), what });
        }
        let given = Arc::new(given);
        new.into_iter().for_each(|id| self.excursions.add_note(id, given.clone()));
        Outcome::Acknowledged(kept)
    }

    fn title_of(&self, id: ExcursionId) -> String {
        let sensor = &self.catalog.depots[id.depot as usize].sensors[usize::from(id.sensor)].name;
        format!("{} ({} of {sensor})", self.excursions.text_of(&self.catalog, id), self.excursions.rule(id.rule).name)
    }
}
