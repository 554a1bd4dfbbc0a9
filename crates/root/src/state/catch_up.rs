//! Waits for depots to send again what the roots had covered, and have forgotten.
//!
//! A state that was made from an earlier release's folder lacks the reports since its last snapshot. Until each depot is
//! covered as far as those took it, an answer would move coverage back, so none is given.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiertrack_protocol::Cursor;
use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_query::{DepotId, Time};

use super::State;
use crate::{Acknowledgement, Change, Command, ExcursionId, Outcome};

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
    /// Each of those depots' `reset_at`, as the wait began.
    resets: BTreeMap<DepotId, Option<Time>>,
    /// Since when only rows have been waited for.
    covered_at: Option<Mono>,
    /// In order. Each waits for its excursions to be listed again.
    acknowledgements: Vec<(Vec<ExcursionId>, Acknowledgement)>,
}

impl State {
    /// Applies a command again, though the reports before it are missing. `None` stands for one of those.
    pub fn apply_without_reports(&mut self, command: Option<Command>) -> Outcome {
        let Some(command) = command else { return self.pass_over() };
        let is_allowed = match &command {
            Command::Vetted { token, tried_on, .. } => self.objection(token, *tried_on).is_none(),
            _ => true,
        };
        if let Command::Admin { who, time, change: Change::Acknowledge { ids, note } } = command.inner()
            && is_allowed
        {
            let given = Acknowledgement { by: who.clone(), at: *time, note: note.clone() };
            self.catch_up.acknowledgements.push((ids.clone(), given));
            return self.pass_over();
        }
        self.apply(command).outcome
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
        self.catch_up.resets = reached.keys().map(|&it| (it, self.cursor(it).reset_at)).collect();
        reached.retain(|&depot, &mut it| !self.has_reached(depot, it));
        self.catch_up.reached = reached;
        self.review_catch_up();
    }

    pub fn is_catching_up(&self) -> bool {
        !self.catch_up.reached.is_empty()
    }

    /// The names of the depots that have yet to send again all that had been covered.
    pub fn depots_to_catch_up(&self) -> impl Iterator<Item = &str> {
        let awaited = self.catch_up.reached.iter().filter(|&(&depot, &reached)| !self.has_reached(depot, reached));
        awaited.map(|(&depot, _)| self.catalog.depots[depot as usize].name.as_str())
    }

    /// Gives up the wait, so that coverage moves back as it does in a restore.
    pub(super) fn call_it_a_restore(&mut self, who: String, time: Time) -> Outcome {
        if self.is_catching_up() {
            let awaited = Vec::from_iter(self.depots_to_catch_up()).join(", ");
            let what = format!("called the migration a restore, without waiting for: {awaited}");
            self.access.record(AuditEntry { time, who, what });
            self.catch_up.reached.clear();
        }
        Outcome::Done
    }

    /// Call after each command.
    pub(super) fn review_catch_up(&mut self) {
        if self.is_catching_up() && self.depots_to_catch_up().next().is_none() {
            let since = *self.catch_up.covered_at.get_or_insert(self.now);
            if self.now - since >= ROWS_WAIT || !self.holds_a_row_back() {
                self.catch_up.reached.clear();
            }
        }
        if self.is_catching_up() {
            return;
        }
        for (ids, given) in std::mem::take(&mut self.catch_up.acknowledgements) {
            let (listed, unlisted): (Vec<_>, Vec<_>) = ids.iter().partition(|&&id| self.excursions.get(id).is_some());
            self.acknowledge(&listed, given.clone());
            self.catch_up.acknowledgements.extend((!unlisted.is_empty()).then_some((unlisted, given)));
        }
    }

    /// One that has lost its disk on the way never does, since answers would lack readings that they had counted.
    fn has_reached(&self, depot: DepotId, reached: Reached) -> bool {
        let cursor @ Cursor { reset_at, .. } = self.cursor(depot);
        let is_whole = reset_at == self.catch_up.resets[&depot] || reset_at >= Some(reached.covered_to);
        is_whole && cursor.time >= reached.covered_to && cursor.archival.to >= reached.archived_to
    }

    fn holds_a_row_back(&self) -> bool {
        self.holds.keys().filter_map(|key| self.holds.get(key)).any(|(_, coverage)| {
            let covered_to = |depot: DepotId| coverage.get(depot as usize).map_or(-1, |it| it.time);
            self.catch_up.reached.iter().any(|(&depot, reached)| covered_to(depot) < reached.covered_to)
        })
    }
}
