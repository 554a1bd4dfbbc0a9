//! Takes the notes that were made at depots.
//!
//! A depot sends each until it hears that the roots have it, and again after a restore. They enter it in the history too, since that depot may
//! have gone by then. Only it knows who wrote a note, so it is trusted
//! for that, on its own excursions and those that it took for its own before it heard of a move. The audit log names the depot.
//!
//! A note may be on a run that is not listed, as when its sensor had moved and its readings have yet to count at the new depot. The
//! audit log shows it, and it is kept until its run is listed. So is one that was written just after an edit of a rule, on a run that
//! the new version has yet to confirm. Meanwhile it is on the excursion that the edit has cut.
//!
//! **A note stays with the reading that its excursion began at.** If the roots lack its id, it goes to the excursion that holds that reading, and
//! answers its page only if it begins there too. Its author has seen no other.
//!
//! **Under each version of a rule, a note is placed once.** Late readings may change which excursion its id and times lead to, so where it went is kept.

use std::collections::BTreeSet;
use std::sync::Arc;

use tiertrack_protocol::Cursor;
use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::history::Act;
use tiertrack_protocol::notes::DepotNote;
use tiertrack_protocol::relay::Outcome;
use tiertrack_protocol::signing::hash_of;
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::CLOCK_TOLERANCE;
use tiertrack_query::{DepotId, ExcursionEvent};

use super::answers::{Arrival, Weight};
use super::{Acknowledgement, Excursion, ExcursionId};
use crate::State;

/// A depot may add this much at once, and gets it back over a day. It is some 5,000 notes of a sentence each.
const BYTES_A_DAY: i64 = 1 << 20;
/// Of one depot's notes that match no excursion. It keeps any more itself.
const MOST_UNMATCHED_BYTES: usize = 1 << 16;
const DAY: Duration = Duration::from_secs(86_400);
/// What a note's entry in the audit log takes beside its words.
const ENTRY_BYTES: usize = 100;

/// Of what is the same each time that it is sent.
fn digest_of(note: &DepotNote) -> u64 {
    let hash = hash_of(&(&note.excursion, note.rule_id, &note.acknowledgement));
    u64::from_le_bytes(*hash.first_chunk().expect("it has 32 bytes"))
}

impl Excursion {
    /// Whether a depot showed it as explained or as over, and late readings have since undone that.
    fn is_worse_than_seen(&self, note: &DepotNote) -> bool {
        let went_on = self.end.is_none_or(|end| end > note.to && !self.is_cut);
        note.sight.was_explained && !self.is_explained || note.sight.was_over && went_on
    }
}

impl State {
    /// One excursion's are taken in the order in which they were written, so none is taken after one that has to wait.
    pub(in crate::state) fn take_depot_notes(&mut self, depot: DepotId, notes: &[DepotNote]) -> Vec<Outcome> {
        let (mut outcomes, mut waiting) = (Vec::new(), BTreeSet::new());
        for note in notes {
            let is_behind = waiting.contains(&note.excursion);
            let outcome = if is_behind { Outcome::Unknown } else { self.take_depot_note(depot, note) };
            waiting.extend((outcome == Outcome::Unknown).then_some(&note.excursion));
            outcomes.push(outcome);
        }
        outcomes
    }

    /// [`Outcome::Unknown`] has the depot try again later.
    pub(super) fn take_depot_note(&mut self, depot: DepotId, note: &DepotNote) -> Outcome {
        let is_recalled = self.catch_up.depot_notes.get(&depot).is_some_and(|notes| notes.contains(note));
        self.list_depot_note(depot, note, is_recalled)
    }

    /// Takes a note that earlier roots took, as if its depot were sending it again.
    pub(in crate::state) fn recall_depot_note(&mut self, depot: DepotId, note: DepotNote) {
        if (depot as usize) < self.depots.len() {
            self.catch_up.depot_notes.entry(depot).or_default().push(note);
        }
    }

    pub(super) fn attach_recalled_depot_notes(&mut self) {
        for (depot, mut notes) in std::mem::take(&mut self.catch_up.depot_notes) {
            notes.retain(|note| self.list_depot_note(depot, note, true) == Outcome::Unknown);
            self.catch_up.depot_notes.extend((!notes.is_empty()).then_some((depot, notes)));
        }
    }

    /// Enters a note in the history, unless its depot has written too much.
    fn enter_depot_note(&mut self, depot: DepotId, note: &DepotNote, audit_entries: usize) -> bool {
        let fits = self.charge_for_note(depot, note.size() + audit_entries * ENTRY_BYTES);
        if fits {
            self.record_new(
                String::new(),
                self.ticked_at.unwrap_or(0),
                Act::DepotNote { depot, note: note.clone().into() },
            );
        }
        fits
    }

    fn list_depot_note(&mut self, depot: DepotId, note: &DepotNote, is_recalled: bool) -> Outcome {
        // The one that it names may be yet to come.
        let cursor = self.cursor(depot);
        let is_owed = cursor.debt.runs(0).any(|(after, to)| after < note.to.max(note.from) && note.from <= to);
        let has_all =
            note.listed_to <= cursor.time && cursor.looking_back.is_none() && !is_owed || !self.may_report(depot);
        let found = self.subject_of(depot, note).filter(|&(_, is_named)| is_named || has_all);
        let Some((id, excursion)) = found.and_then(|(id, _)| Some((id, self.excursions.get(id)?))) else {
            return if has_all && !self.is_as_release_0_4 {
                self.keep_unmatched(depot, note, is_recalled)
            } else {
                Outcome::Unknown
            };
        };
        if self.has_copy(excursion, note) {
            if !self.is_as_release_0_5() {
                self.judge_depot_note(id, note, Weight::Repeated);
            }
            self.keep_for_its_version(depot, id, note);
            return Outcome::Taken;
        } else if note.acknowledgement.lacks_room(excursion.notes()).is_some() {
            return Outcome::Conflict;
        }
        // The end, the explanation or the end of that which its author saw may be yet to come, too.
        let is_still_explained = excursion.is_explained && !note.sight.was_explained && !self.is_as_release_0_5();
        let is_early = !has_all && (excursion.is_worse_than_seen(note) || is_still_explained);
        if is_early || !(is_recalled || self.enter_depot_note(depot, note, 1)) {
            return Outcome::Unknown;
        }
        self.add_depot_note(depot, id, note);
        self.keep_for_its_version(depot, id, note);
        Outcome::Taken
    }

    fn keep_for_its_version(&mut self, depot: DepotId, id: ExcursionId, note: &DepotNote) {
        if self.awaits_its_version(id, note)
            && !self.is_unmatched(depot, note)
            && self.has_room_for_unmatched(depot, note)
        {
            self.excursions.unmatched_notes.entry(note.sensor.clone()).or_default().push((depot, note.clone()));
        }
    }

    fn is_unmatched(&self, depot: DepotId, note: &DepotNote) -> bool {
        let is_same = |(at, kept): &(DepotId, DepotNote)| {
            (*at, &kept.excursion) == (depot, &note.excursion) && note.is_copy_of(&kept.acknowledgement)
        };
        self.excursions.unmatched_notes.get(&note.sensor).is_some_and(|kept| kept.iter().any(is_same))
    }

    /// Whether a note that has gone to this excursion is for a later version of its rule, which may yet list the run.
    fn awaits_its_version(&self, id: ExcursionId, note: &DepotNote) -> bool {
        let is_in_force = |rule| self.catalog.rules.get(rule).is_some_and(|it| it.terms.ended.is_none());
        !self.is_as_release_0_5()
            && note.rule_id.is_some_and(|rule| id.rule < rule && is_in_force(rule))
            && self.excursions.get(id).is_some_and(|it| it.is_cut)
    }

    fn has_room_for_unmatched(&self, depot: DepotId, note: &DepotNote) -> bool {
        let kept = self.excursions.unmatched_notes.values().flatten().filter(|it| it.0 == depot);
        kept.map(|it| it.1.size()).sum::<usize>() + note.size() <= MOST_UNMATCHED_BYTES
    }

    fn add_depot_note(&mut self, depot: DepotId, id: ExcursionId, note: &DepotNote) {
        self.audit_depot_note(depot, &self.title_of(id), note);
        // It may have been on its way while later ones were written.
        let given = &note.acknowledgement;
        let place =
            |notes: &[Arc<Acknowledgement>]| notes.iter().rposition(|it| it.at <= given.at).map_or(0, |it| it + 1);
        self.excursions.list_note(id, given.clone().into(), place);
        let is_named =
            note.rule_id.is_none_or(|it| it == id.rule) && self.excursions.text_of(&self.catalog, id) == note.excursion;
        if !is_named && !self.is_as_release_0_5() {
            self.excursions.placed_notes.insert(digest_of(note), id);
        }
        self.judge_depot_note(id, note, Weight::Taken);
    }

    fn judge_depot_note(&mut self, id: ExcursionId, note: &DepotNote, most: Weight) {
        let (at, seen_from) = (note.acknowledgement.at, note.acknowledgement.at - note.sight.age);
        let is_as_seen = |it: &Excursion| {
            let is_longer = note.sight.was_over && !it.is_cut && it.end > Some(it.start(id) + note.to - note.from);
            !is_longer && (it.start(id) == note.from || self.excursions.text_of(&self.catalog, id) == note.excursion)
        };
        let counts = |it: &Excursion| !it.is_worse_than_seen(note) && (self.is_as_release_0_6() || is_as_seen(it));
        let counts = self.excursions.get(id).is_some_and(counts);
        if self.is_as_release_0_5() {
            self.date_note(id, at, counts.then_some(seen_from), false);
        } else if counts {
            self.judge_note(id, at, Arrival { seen_from, has_sight: true, most });
        }
    }

    fn has_copy(&self, it: &Excursion, note: &DepotNote) -> bool {
        it.notes()
            .any(|listed| note.is_copy_of(listed) || self.is_as_release_0_5() && listed.repeats(&note.acknowledgement))
    }

    fn audit_depot_note(&mut self, depot: DepotId, title: &str, DepotNote { acknowledgement: given, .. }: &DepotNote) {
        let who = format!("depot {}", self.catalog.depots[depot as usize].name);
        let what = format!("acknowledged {title} for {}: {}", given.by, given.note);
        self.access.record(AuditEntry { time: self.ticked_at.unwrap_or(given.at), who, what });
    }

    fn keep_unmatched(&mut self, depot: DepotId, note: &DepotNote, is_recalled: bool) -> Outcome {
        if self.is_unmatched(depot, note) {
            return Outcome::Taken;
        }
        let has_room = self.has_room_for_unmatched(depot, note);
        // A depot shows a run for a while after it has heard that the sensor has left. A note from then stops no page, but must be on record.
        let since =
            if self.is_as_release_0_5() { note.acknowledgement.at } else { note.from.min(note.acknowledgement.at) };
        let was_there = |place| self.excursions.retired_at.get(place).is_none_or(|&at| at >= since - CLOCK_TOLERANCE);
        let places = self.catalog.places_of([&*note.sensor]);
        let has_had_it = places.iter().any(|place| place.0 == depot && was_there(place));
        if !(is_recalled || has_room && has_had_it && self.enter_depot_note(depot, note, 2)) {
            return Outcome::Unknown;
        }
        let title = format!("{} of {} under {}, which is not listed,", note.excursion, note.sensor, note.rule);
        self.audit_depot_note(depot, &title, note);
        self.excursions.unmatched_notes.entry(note.sensor.clone()).or_default().push((depot, note.clone()));
        Outcome::Taken
    }

    /// Call once a depot's events have been taken.
    pub(super) fn attach_unmatched_notes(&mut self, depot: DepotId, before: Cursor, events: &[ExcursionEvent]) {
        let sensors = &self.catalog.depots[depot as usize].sensors;
        let names = events.iter().filter_map(|event| Some(&sensors.get(usize::from(event.sensor))?.name));
        // Pending readings may go on with an open run, which is no event.
        let may_have_counted = before.pending > 0 && !self.excursions.unmatched_notes.is_empty();
        let names = names.chain(sensors.iter().take_while(|_| may_have_counted).map(|it| &it.name));
        for name in BTreeSet::from_iter(names.filter(|&it| self.excursions.unmatched_notes.contains_key(it)).cloned()) {
            let mut kept = self.excursions.unmatched_notes.remove(&name).unwrap_or_default();
            kept.retain(|(made_at, note)| {
                let Some((id, _)) = self.subject_of(*made_at, note) else { return true };
                let Some(it) = self.excursions.get(id) else { return true };
                let (is_new, has_room) =
                    (!self.has_copy(it, note), note.acknowledgement.lacks_room(it.notes()).is_none());
                if is_new && has_room {
                    self.add_depot_note(*made_at, id, note);
                }
                is_new && !has_room || self.awaits_its_version(id, note)
            });
            self.excursions.unmatched_notes.extend((!kept.is_empty()).then_some((name, kept)));
        }
    }

    /// The excursion that a note has been put on, or else the one with its id, or else the one that holds its first reading.
    /// Also whether it is one of the first two, under the note's version of the rule. No later report can then change it.
    fn subject_of(&self, depot: DepotId, note: &DepotNote) -> Option<(ExcursionId, bool)> {
        let (record, places) = (&self.excursions, self.catalog.places_of([&*note.sensor]));
        let had_it_until = places.iter().filter(|it| it.0 == depot).filter_map(|it| record.retired_at.get(it)).max();
        let rules = || record.rules.iter().filter(|it| it.1.name == note.rule);
        let ids = places.iter().flat_map(|&(at, no)| rules().flat_map(move |(&rule, _)| record.of_track(at, no, rule)));
        let placed_on = record.placed_notes.get(&digest_of(note));
        let fits = ids.filter_map(|id| {
            let it = record.get(id)?;
            let (extent, is_placed) = (it.extent(id), placed_on == Some(&id));
            let began_after_it_left = had_it_until < Some(&extent.start.max(note.acknowledgement.at - CLOCK_TOLERANCE));
            if id.depot != depot && began_after_it_left && !is_placed {
                return None;
            }
            let is_named = id.start <= note.to && record.text_of(&self.catalog, id) == note.excursion;
            let has_its_rule = note.rule_id.is_none_or(|rule| rule == id.rule);
            // One that no reading has ended may only seem to reach the note's run, since that reading is pending too.
            // A depot shows a run of pending readings only while it is open.
            let cursor = self.cursor(id.depot);
            let may_end_first = extent.start < note.from && (it.end.is_none() || it.is_cut) && !note.sight.was_over;
            let is_uncounted =
                cursor.pending > 0 && (cursor.newest < note.from || may_end_first) && !self.is_as_release_0_5();
            let limit = if self.is_as_release_0_6() { note.to.max(note.from + 1) } else { note.from + 1 };
            let has_its_run = extent.overlaps(note.from, limit) && !is_uncounted;
            (is_placed || is_named || has_its_run).then_some((
                (is_placed || is_named) && has_its_rule,
                has_its_rule,
                is_placed,
                is_named,
                !self.is_as_release_0_5() && it.notes().any(|listed| *listed == note.acknowledgement),
                id.depot == depot,
                extent.overlaps(note.from, note.from + 1),
                !extent.is_cut,
                id,
            ))
        });
        fits.max().map(|(is_named, .., id)| (id, is_named))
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
