//! Takes the notes that were made at depots.
//!
//! A depot sends each until it hears that the roots have it, and again after a restore. Only it knows who wrote a note, so it is trusted
//! for that, on its own excursions and those that it took for its own before it heard of a move. The audit log names the depot.

use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::notes::DepotNote;
use tiertrack_protocol::relay::Outcome;
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::CLOCK_TOLERANCE;
use tiertrack_query::DepotId;

use super::ExcursionId;
use crate::State;

/// A depot may add this much at once, and gets it back over a day. It is some 5,000 notes of a sentence each.
const BYTES_A_DAY: i64 = 1 << 20;
const DAY: Duration = Duration::from_secs(86_400);
/// What a note's entry in the audit log takes beside its words.
const ENTRY_BYTES: usize = 100;

impl State {
    /// [`Outcome::Unknown`] has the depot try again later.
    pub(in crate::state) fn take_depot_note(&mut self, depot: DepotId, note: &DepotNote) -> Outcome {
        let found = self.subject_of(depot, note).and_then(|id| Some((id, self.excursions.get(id)?)));
        let (Some((id, excursion)), given) = (found, &note.acknowledgement) else { return Outcome::Unknown };
        if excursion.notes().any(|it| it.repeats(given)) {
            return Outcome::Taken;
        } else if given.lacks_room(excursion.notes()).is_some() {
            return Outcome::Conflict;
        } else if !self.charge_for_note(depot, note.size() + ENTRY_BYTES) {
            return Outcome::Unknown;
        }
        let who = format!("depot {}", self.catalog.depots[depot as usize].name);
        let what = format!("acknowledged {} for {}: {}", self.title_of(id), given.by, given.note);
        self.access.record(AuditEntry { time: self.ticked_at.unwrap_or(given.at), who, what });
        self.excursions.insert_note(id, given.clone().into());
        Outcome::Taken
    }

    /// The excursion with a note's id, or else the one that has the same run. If the roots have that in parts, it is the part that has its start.
    fn subject_of(&self, depot: DepotId, note: &DepotNote) -> Option<ExcursionId> {
        let (record, places) = (&self.excursions, self.catalog.places_of([&*note.sensor]));
        let had_it_until = places.iter().filter(|it| it.0 == depot).filter_map(|it| record.retired_at.get(it)).max();
        let rules = || record.rules.iter().filter(|it| it.1.name == note.rule);
        let ids = places.iter().flat_map(|&(at, no)| rules().flat_map(move |(&rule, _)| record.of_track(at, no, rule)));
        let fits = ids.filter_map(|id| {
            let extent = record.get(id)?.extent(id);
            if id.depot != depot && had_it_until < Some(&extent.start.max(note.acknowledgement.at - CLOCK_TOLERANCE)) {
                return None;
            }
            let is_named = id.start <= note.to && record.text_of(&self.catalog, id) == note.excursion;
            (is_named || extent.overlaps(note.from, note.to.max(note.from + 1))).then_some((
                is_named,
                id.depot == depot,
                extent.overlaps(note.from, note.from + 1),
                !extent.is_cut,
                id,
            ))
        });
        // The one that it names may be yet to come.
        let has_all = note.listed_to <= self.cursor(depot).time && self.cursor(depot).looking_back.is_none();
        fits.max().filter(|&(is_named, ..)| is_named || has_all).map(|(.., id)| id)
    }

    fn charge_for_note(&mut self, depot: DepotId, bytes: usize) -> bool {
        let (now, repaid_at) = (self.now, &mut self.excursions.notes_repaid_at);
        repaid_at.retain(|_, at| *at > now);
        let cost = Duration::from_millis(DAY.as_millis() * bytes as i64 / BYTES_A_DAY);
        let at = repaid_at.get(&depot).copied().unwrap_or(now) + cost;
        let fits = at <= now + DAY;
        repaid_at.extend(fits.then_some((depot, at)));
        fits
    }
}
