//! Waits for depots to send again what the roots had covered, and have forgotten.
//!
//! A backup lacks the reports since it was taken, and a state that was made from an earlier release's folder may lack those since its last
//! snapshot. Until each depot is covered as far as those took it, an answer would move coverage back, so none is given.
//!
//! A folder says how far that was. A backup cannot, but no cursor from before a restore is as far as one that was sealed after it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiertrack_protocol::Cursor;
use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::notes::{DepotNote, GivenNote};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_query::{DepotId, Time};

use super::State;
use super::excursions::{RecalledNotes, RecalledPages};
use super::last_reports::LastReport;
use crate::{Change, Command, Outcome};

/// Rows are current this long after their depots are. One that is still held was held before, and for good.
const ROWS_WAIT: Duration = Duration::from_secs(30);
/// How much older than it is a slow link can make a cursor seem.
const AGE_ERROR: Duration = Duration::from_secs(3);

/// How far a depot may have been shown as covered, and as archived.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reached {
    pub covered_to: Time,
    pub archived_to: Time,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct CatchUp {
    /// Empty once the wait is over.
    reached: BTreeMap<DepotId, Reached>,
    /// Each of those depots' `reset_at`, as the wait began.
    resets: BTreeMap<DepotId, Option<Time>>,
    /// Since when only rows have been waited for.
    covered_at: Option<Mono>,
    /// When the roots were restored, until the wait is over.
    #[serde(default)]
    restored_at: Option<Mono>,
    /// The depots that have yet to be covered past that moment. Each is then taken to have `reached` that cursor before.
    #[serde(default)]
    unheard: BTreeSet<DepotId>,
    /// Notes from a folder, which the audit log has yet to have, and from the history.
    pub acknowledgements: RecalledNotes,
    #[serde(default)]
    pub audited_notes: RecalledNotes,
    #[serde(default)]
    pub pages: RecalledPages,
    /// Those from the history that were made at each depot.
    #[serde(default)]
    pub depot_notes: BTreeMap<DepotId, Vec<DepotNote>>,
    /// While a folder is being replayed, the depots whose reports have been left out.
    #[serde(skip)]
    pub left_out: BTreeSet<DepotId>,
    #[serde(default)]
    pub last_reports: BTreeMap<DepotId, LastReport>,
}

impl CatchUp {
    /// Notes go on waiting for their excursions, and last reports for their neighbours.
    pub fn end(&mut self) {
        let CatchUp { acknowledgements, audited_notes, pages, depot_notes, last_reports, .. } = std::mem::take(self);
        *self = CatchUp { acknowledgements, audited_notes, pages, depot_notes, last_reports, ..CatchUp::default() };
    }

    /// Call for depots that earlier roots may have covered further.
    pub fn expect(&mut self, depots: impl Iterator<Item = DepotId>) {
        self.unheard.extend(depots.filter(|_| self.restored_at.is_some()));
    }
}

impl State {
    /// Applies a command again, though the reports before it are missing. `None` stands for one of those.
    pub fn apply_without_reports(&mut self, command: Option<Command>) -> Outcome {
        let Some(command) = command else { return self.pass_over() };
        let is_allowed = match &command {
            Command::Vetted { token, tried_on, .. } => self.objection(token, *tried_on).is_none(),
            _ => true,
        };
        if let Command::Admin { who, time, change: Change::Acknowledge { ids, note, seen_at } } = command.inner()
            && is_allowed
        {
            let given = GivenNote { by: who.clone(), at: *time, note: note.clone(), seen_at: *seen_at };
            self.catch_up.acknowledgements.push((ids.clone(), given));
            return self.pass_over();
        }
        let (first_new, outcome) = (self.catalog.next_query(), self.apply(command).outcome);
        if self.catalog.queries.range(first_new..).any(|(_, query)| query.live_from.is_some()) {
            self.catalog.queries.range_mut(first_new..).for_each(|(_, query)| query.drop_past());
            *self = std::mem::take(self).rederived();
        }
        outcome
    }

    /// Makes a move of each change of depot under an earlier release, dated after all that has counted. `newest` has the
    /// last reading of each depot whose reports have been left out.
    pub fn note_earlier_moves(&mut self, newest: &BTreeMap<DepotId, Time>) {
        let (now, depots) = (self.ticked_at.unwrap_or(0), &self.depots);
        self.catalog.note_earlier_moves(|left| {
            depots[left as usize].reported.cursor.newest.max(now).max(newest.get(&left).map_or(-1, |&it| it))
        });
    }

    /// Passes over more commands than the roots of 40 hubs apply in a day, at under 100 a second.
    pub fn skip_unrecorded_versions(&mut self) {
        self.version = self.version.saturating_add(1 << 24);
    }

    fn pass_over(&mut self) -> Outcome {
        self.version += 1;
        Outcome::Done
    }

    /// From now on it [`State::is_catching_up`], until every depot is back where it had been.
    pub fn await_depots(&mut self, mut reached: BTreeMap<DepotId, Reached>) {
        let reset_at =
            |it| self.catch_up.last_reports.get(&it).map(|last| last.cursor.time).or(self.cursor(it).reset_at);
        self.catch_up.resets = reached.keys().map(|&it| (it, reset_at(it))).collect();
        self.catch_up.left_out.clear();
        reached.retain(|&depot, &mut it| !self.has_reached(depot, it));
        self.catch_up.reached = reached;
        self.review_catch_up();
    }

    /// The same for a state that has just been restored, until every depot has reported again.
    pub fn await_reports(&mut self) {
        self.catch_up.restored_at = Some(self.now);
        self.catch_up.expect(0..self.depots.len() as DepotId);
    }

    pub fn is_catching_up(&self) -> bool {
        !self.catch_up.reached.is_empty() || self.catch_up.restored_at.is_some()
    }

    /// The names of the depots that have yet to send again all that had been covered.
    pub fn depots_to_catch_up(&self) -> impl Iterator<Item = &str> {
        let behind = self.catch_up.reached.iter().filter(|&(&depot, &reached)| !self.has_reached(depot, reached));
        let awaited = behind.map(|it| it.0).chain(&self.catch_up.unheard).filter(|&&depot| self.is_expected(depot));
        awaited.map(|&depot| self.catalog.depots[depot as usize].name.as_str())
    }

    /// Whether a depot is neither retired nor revoked.
    fn is_expected(&self, depot: DepotId) -> bool {
        self.catalog.depots[depot as usize].retired_at.is_none() && !self.is_shut_out(depot)
    }

    /// Gives up the wait, so that coverage moves back.
    pub(super) fn call_it_a_restore(&mut self, who: String, time: Time) -> Outcome {
        if self.is_catching_up() {
            let awaited = Vec::from_iter(self.depots_to_catch_up()).join(", ");
            let what = match self.catch_up.restored_at {
                Some(_) => format!("let coverage go back after a restore, without waiting for: {awaited}"),
                None => format!("called the migration a restore, without waiting for: {awaited}"),
            };
            self.access.record(AuditEntry { time, who, what });
            self.catch_up.end();
        }
        Outcome::Done
    }

    /// Call at each tick.
    pub(super) fn review_catch_up(&mut self) {
        let has_more_to_come = self.is_gathering() || !self.catch_up.last_reports.is_empty();
        if !self.is_catching_up() || has_more_to_come || self.depots_to_catch_up().next().is_some() {
            return;
        }
        let since = *self.catch_up.covered_at.get_or_insert(self.now);
        if self.now - since >= ROWS_WAIT || !(self.holds_a_row_back() || self.is_taking_arrears()) {
            self.catch_up.end();
        }
    }

    /// Call with the `age` of each cursor in a report. A depot is heard once it is covered, under every query, to one that it sealed after
    /// the restore.
    pub(super) fn hear_after_restore(&mut self, depot: DepotId, age: Duration, has_moved: bool) {
        let Some(restored_at) = self.catch_up.restored_at else { return };
        // The age is only a bound, and a quiet depot makes no second report to better it.
        let slack = if self.is_quiet(depot) { AGE_ERROR } else { Duration::ZERO };
        let cursor = self.cursor(depot);
        let is_new = has_moved || !cursor.is_restored;
        let is_past = age <= self.now - restored_at + slack && is_new && !cursor.reads_the_past();
        if is_past && self.catch_up.unheard.remove(&depot) {
            self.catch_up.resets.insert(depot, cursor.reset_at);
            self.catch_up.reached.insert(depot, Reached { covered_to: cursor.time, archived_to: Time::MIN });
        }
    }

    /// One that has lost its disk during a migration never does, since answers would lack readings that they had counted.
    fn has_reached(&self, depot: DepotId, reached: Reached) -> bool {
        let cursor @ Cursor { reset_at, .. } = self.cursor(depot);
        let is_whole = reset_at == self.catch_up.resets[&depot] || reset_at >= Some(reached.covered_to);
        (is_whole || self.catch_up.restored_at.is_some())
            && cursor.time >= reached.covered_to
            && cursor.archival.to >= reached.archived_to
    }

    /// Whether a retired depot is there, and is sending its last readings again. Nobody waits for one that is not.
    fn is_taking_arrears(&self) -> bool {
        let is_there = |depot| self.hub_of(depot).is_some() || self.placement.hubs_of(depot).next().is_some();
        self.catch_up.unheard.iter().any(|&depot| self.is_in_arrears(depot) && is_there(depot))
    }

    fn holds_a_row_back(&self) -> bool {
        self.holds.keys().filter_map(|key| self.holds.get(key)).any(|(_, coverage)| {
            let covered_to = |depot: DepotId| coverage.get(depot as usize).map_or(-1, |it| it.time);
            let mut reached = self.catch_up.reached.iter();
            reached.any(|(&depot, reached)| covered_to(depot) < reached.covered_to && self.is_expected(depot))
        })
    }
}
