//! The roots' own notes, which no depot sends again after an epoch or a migration. So they are entered in the history, and wait for
//! their excursions to be listed again.

use itertools::Itertools;
use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::history::Act;
use tiertrack_protocol::notes::GivenNote;
use tiertrack_protocol::timing::STALE_AFTER;
use tiertrack_query::{DepotId, RuleId, SensorNo, Time};

use super::ExcursionId;
use crate::State;

/// In order. Each waits for its excursions to be listed again.
pub(in crate::state) type RecalledNotes = Vec<(Vec<ExcursionId>, GivenNote)>;

impl State {
    pub(super) fn record_note(&mut self, ids: &[ExcursionId], given: &GivenNote) {
        let titles = ids.iter().map(|&id| self.title_of(id)).join(", ");
        self.audit_note(&titles, given);
        let excursions = ids.iter().map(|id| (id.start, id.depot, id.sensor, id.rule)).collect();
        let GivenNote { by, at, note, seen_at } = given.clone();
        self.record_new(by, at, Act::Acknowledged { excursions, titles, note, seen_at });
    }

    fn audit_note(&mut self, titles: &str, given: &GivenNote) {
        let what = format!("acknowledged {titles}: {}", given.note);
        self.access.record(AuditEntry { time: given.at, who: given.by.clone(), what });
    }

    /// Takes a note that earlier roots confirmed.
    pub(in crate::state) fn recall_note(
        &mut self,
        excursions: Vec<(Time, DepotId, SensorNo, RuleId)>,
        titles: &str,
        given: GivenNote,
    ) {
        self.audit_note(titles, &given);
        let ids = excursions.into_iter().map(|(start, depot, sensor, rule)| ExcursionId { start, depot, sensor, rule });
        // Histories that have parted may have given these numbers to other sensors and rules.
        let is_same = |&id: &ExcursionId| {
            self.names_of(id).is_some_and(|(rule, sensor)| titles.contains(&format!("({rule} of {sensor})")))
        };
        let waiting = self.attach(vec![(ids.filter(is_same).collect(), given)], State::add_note);
        self.catch_up.audited_notes.extend(waiting);
    }

    /// Call in the command that lists an excursion, so that one which had been taken does not page again, and at each tick.
    pub(in crate::state) fn attach_recalled_notes(&mut self) {
        let notes = std::mem::take(&mut self.catch_up.audited_notes);
        self.catch_up.audited_notes = self.attach(notes, State::add_note);
        self.attach_recalled_depot_notes();
        self.attach_recalled_pages();
        // A migration's wait until its end, so that a note on several depots' excursions is one entry of the audit log.
        if !self.is_catching_up() {
            let notes = std::mem::take(&mut self.catch_up.acknowledgements);
            self.catch_up.acknowledgements =
                self.attach(notes, |state, ids, it| _ = state.acknowledge(ids, it.clone()));
        }
    }

    /// Returns what must still wait.
    fn attach(&mut self, mut notes: RecalledNotes, add: fn(&mut State, &[ExcursionId], &GivenNote)) -> RecalledNotes {
        notes.retain_mut(|(ids, given)| {
            let mut listed = Vec::new();
            ids.retain(|&id| self.listed_again(id, given.at).map(|found| listed.push(found)).is_none());
            if !listed.is_empty() {
                add(self, &listed, given);
            }
            !ids.is_empty()
        });
        notes
    }

    /// Those of its rule and its sensor.
    fn names_of(&self, id: ExcursionId) -> Option<(&String, &String)> {
        let rule = self.catalog.rules.get(id.rule).map(|it| &it.name);
        let sensor = self.catalog.depots.get(id.depot as usize)?.sensors.get(usize::from(id.sensor))?;
        Some((rule.or_else(|| Some(&self.excursions.rules.get(&id.rule)?.name))?, &sensor.name))
    }

    /// The excursion with this id. Once its depot has told of all that it had when the note was made, any that has the start of that run will do.
    pub(super) fn listed_again(&self, id: ExcursionId, noted_at: Time) -> Option<ExcursionId> {
        let (record, sensors) = (&self.excursions, &self.catalog.depots.get(id.depot as usize)?.sensors);
        let cursor = self.cursor(id.depot);
        if record.get(id).is_some() {
            return Some(id);
        } else if cursor.is_restored
            || cursor.time < noted_at
            || cursor.looking_back.or(cursor.ending).is_some()
            || self.is_absent(id.depot)
            // One that is still catching up is not absent, and a note's time is only some root's clock.
            || Some(cursor.time + STALE_AFTER + self.leeway(id.depot)) < self.ticked_at
        {
            return None;
        }
        let (rule, sensor) = self.names_of(id)?;
        let numbers = (0..=SensorNo::MAX).zip(sensors).filter(|(_, it)| it.name == *sensor).map(|it| it.0);
        let rules = record.rules.iter().filter(|(_, it)| it.name == *rule).map(|it| *it.0);
        let namesakes = numbers.cartesian_product(rules).flat_map(|(no, rule)| record.of_track(id.depot, no, rule));
        let has_start =
            |it: &ExcursionId| record.get(*it).is_some_and(|run| run.extent(*it).overlaps(id.start, id.start + 1));
        namesakes.filter(has_start).max_by_key(|it| (it.rule == id.rule, it.rule))
    }
}
