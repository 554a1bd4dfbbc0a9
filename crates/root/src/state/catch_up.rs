//! After a migration, waits for depots to send again what the roots had covered.
//!
//! A state that was made from an earlier release's folder may lack the reports since its last snapshot. Until each depot is covered as
//! far as those took it, an answer would move coverage back, so none is given.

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
    /// The `reset_at` of each of those that was expected to report, as the wait began.
    resets: BTreeMap<DepotId, Option<Time>>,
    /// Since when only rows have been waited for.
    covered_at: Option<Mono>,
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
        let gone = Vec::from_iter(self.catch_up.resets.keys().copied().filter(|&depot| !self.is_expected(depot)));
        gone.iter().for_each(|depot| _ = self.catch_up.resets.remove(depot));
        self.review_catch_up();
    }

    /// Whether no answer is given, since it might cover less than one that has been.
    pub fn withholds_answers(&self) -> bool {
        self.is_catching_up()
            || self.awaits_an_operator()
            || self.is_resuming()
            || self.awaits_a_quorum()
            || self.doubts_its_disk()
    }

    pub fn is_catching_up(&self) -> bool {
        !self.catch_up.reached.is_empty()
    }

    /// The names of the depots that have yet to send again all that had been covered, while answers are withheld for that.
    pub fn depots_to_catch_up(&self) -> impl Iterator<Item = &str> {
        let behind = self
            .catch_up
            .reached
            .iter()
            .filter(|&(&depot, &to)| self.is_awaited(depot) && !self.has_reached(depot, to));
        let count = if self.awaits_an_operator() { self.depots.len() as DepotId } else { 0 };
        let unheard = (0..count).filter(|&depot| self.cursor(depot).is_restored && self.is_expected(depot));
        let awaited = behind.map(|it| *it.0).chain(unheard);
        awaited.map(|depot| self.catalog.depots[depot as usize].name.as_str())
    }

    /// Whether a depot is neither retired nor revoked.
    fn is_expected(&self, depot: DepotId) -> bool {
        self.catalog.depots[depot as usize].retired_at.is_none() && !self.is_shut_out(depot)
    }

    /// One that is retired or revoked during the wait still is, since what it had counted would leave the answers.
    fn is_awaited(&self, depot: DepotId) -> bool {
        self.catch_up.resets.contains_key(&depot) && (!self.is_as_release_0_6 || self.is_expected(depot))
    }

    /// Gives up the wait, so that coverage moves back.
    pub(super) fn call_it_a_restore(&mut self, who: String, time: Time) -> Outcome {
        self.accept_epoch(who.clone(), time);
        self.do_without_a_reboots_quorum();
        if self.is_catching_up() {
            let awaited = Vec::from_iter(self.depots_to_catch_up()).join(", ");
            let what = format!("called the migration a restore, without waiting for: {awaited}");
            self.access.record(AuditEntry { time, who, what });
            self.catch_up.end();
        }
        Outcome::Done
    }

    /// Call at each tick.
    pub(super) fn review_catch_up(&mut self) {
        let has_more_to_come = self.counts_nothing() || !self.catch_up.last_reports.is_empty();
        if !self.is_catching_up() || has_more_to_come || self.depots_to_catch_up().next().is_some() {
            return;
        }
        let since = *self.catch_up.covered_at.get_or_insert(self.now);
        if self.now - since >= ROWS_WAIT || !self.holds_a_row_back() {
            self.catch_up.end();
        }
    }

    /// One that has lost its disk during a migration never does, since answers would lack readings that they had counted.
    fn has_reached(&self, depot: DepotId, reached: Reached) -> bool {
        let cursor @ Cursor { reset_at, .. } = self.cursor(depot);
        let is_whole = reset_at == self.catch_up.resets[&depot] || reset_at >= Some(reached.covered_to);
        is_whole && cursor.time >= reached.covered_to && cursor.archival.to >= reached.archived_to
    }

    fn holds_a_row_back(&self) -> bool {
        self.holds.keys().filter_map(|key| self.holds.get(key)).any(|(_, coverage)| {
            let covered_to = |depot: DepotId| coverage.get(depot as usize).map_or(-1, |it| it.time);
            let mut reached = self.catch_up.reached.iter();
            reached.any(|(&depot, reached)| covered_to(depot) < reached.covered_to && self.is_awaited(depot))
        })
    }
}
