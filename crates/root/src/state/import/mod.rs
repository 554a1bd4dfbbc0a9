//! Reading the state of a release from before formats were frozen.
//!
//! The old state is not translated field by field. A new network is founded with the same fleet and queries, and is then
//! given, as if by one command, each depot's cursor, the intervals at those cursors, and the ledger. Every cohort becomes an
//! orphan, just as if its hub had died, so depots are adopted and carry on from their cursors in the usual way. A row that
//! is too wide to show is held, like any other.
//!
//! Alarms are not imported. Those whose cause remains are raised again.

mod catalog;
mod format4;

use tiertrack_query::{Floor, Key, Mark, Span, Time};

use self::catalog::Renumbering;
use self::format4 as old;
use super::access::Access;
use super::loss_history::LossHistory;
use super::{SnapshotError, State};
use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::{Cursor, FreshnessLimit, Role, Silence, Silent, Token, Tuning};

/// The format of the last release before the freeze.
pub(super) const FORMAT: u8 = 4;
/// The ledger is packed after this many rows, so that a large one is never whole in its open form.
const ROWS_UNPACKED: usize = 1_000_000;

impl State {
    pub(super) fn import(snapshot: &[u8]) -> Result<State, SnapshotError> {
        let old: old::State = tiertrack_query::format::older(|| postcard::from_bytes(snapshot))?;
        let mut state = State { version: old.version, ..State::default() };
        let Some(founded_at) = old.founded_at else { return Ok(state) };
        let last_ran = old.depots.iter().map(|depot| depot.cursor.time).collect::<Vec<_>>();
        let last_ran = median(last_ran).max(founded_at);

        let (catalog, renumbering) = catalog::rebuild(&old.catalog).map_err(SnapshotError::Unfit)?;
        let tuning = Tuning {
            beat: Duration::from_millis(old.tuning.beat),
            limit_ppm: old.tuning.limit_ppm,
            ..Tuning::default()
        };
        state.found(catalog, tuning, Default::default(), last_ran);
        (state.founded_at, state.ticked_at) = (Some(founded_at), Some(last_ran));
        state.timeline.fleet_changed(0, founded_at);
        state.access = Access::default();
        for (name, (hash, old_role, created_at)) in old.tokens {
            state.access.add_token(name, Token { hash, role: role(old_role) }, created_at);
        }
        old.revoked.into_iter().for_each(|serial| state.access.revoke_certificate(serial));
        old.audit.into_iter().for_each(|(time, who, what)| state.access.record(AuditEntry { time, who, what }));

        let fleets = catalog::fleet_versions(&old.catalog);
        for (id, depot) in (0..).zip(old.depots) {
            state.touch_cursor(id);
            if depot.cursor.time >= 0 {
                state.timeline.covered(id, founded_at);
            }
            let new = &mut state.depots[id as usize];
            let fleet = fleets.range(..=depot.cursor.version).next_back().copied().unwrap_or(0);
            new.reported.cursor = Cursor { fleet, ..cursor(depot.cursor) };
            new.reported.silent = Silent(depot.silent.into_iter().map(|(no, since)| (no, Silence { since })).collect());
            new.losses = LossHistory::imported(depot.reset_at, depot.forgotten);
            (new.via, new.released) = (depot.via, depot.released);
        }
        old.cohorts.into_values().for_each(|cohort| state.import_cohort(cohort, &renumbering));
        state.import_ledger(old.ledger, &renumbering, last_ran)?;
        (0..state.depots.len()).for_each(|depot| state.hold_forgotten_windows(depot as _, 0));
        state.publish();
        // What is derived is made afresh, from the tokens and revocations too.
        State::restore(&state.snapshot())
    }

    fn import_cohort(&mut self, old: old::Cohort, renumbering: &Renumbering) {
        if old.members.is_empty() {
            return;
        }
        let id = self.new_cohort(None);
        old.members.iter().for_each(|&depot| self.depots[depot as usize].cohort = Some(id));
        self.cohort(id).members.extend(old.members);
        for (cell, window, interval) in old.intervals {
            if let Some(cell) = renumbering.cell(cell) {
                self.set_part(id, Key { id: cell, window }, Some(span(interval.span())));
                self.unsettled.insert(cell);
            }
        }
    }

    fn import_ledger(
        &mut self,
        pages: Vec<((u32, Time), old::Page)>,
        renumbering: &Renumbering,
        time: Time,
    ) -> postcard::Result<()> {
        let mut unpacked = 0;
        for ((query, window), page) in pages {
            for (group, old) in page.spans()? {
                let cell = renumbering.cell((query, group));
                let Some((cell, rule)) = cell.and_then(|cell| Some((cell, self.rule(cell)?))) else { continue };
                // Only a row that a lost disk left inexact can need holding.
                match old.low == old.high {
                    true => self.ledger.add(cell, window, rule.fold, span(old)),
                    false => self.enter(Key { id: cell, window: Some(window) }, span(old)),
                }
                unpacked += 1;
            }
            if unpacked >= ROWS_UNPACKED {
                self.tidy_ledger(time);
                unpacked = 0;
            }
        }
        self.tidy_ledger(time);
        Ok(())
    }
}

/// One depot with a wrong clock must not decide when the network last ran.
fn median(mut times: Vec<Time>) -> Time {
    times.sort_unstable();
    times.get(times.len() / 2).copied().unwrap_or(0)
}

fn span(old::Span { low, high, count }: old::Span) -> Span {
    Span { low, high, count }
}

fn cursor(old::Cursor { time, version, readings, newest, mark, floor, freshness }: old::Cursor) -> Cursor {
    let (mark, floor) = (mark.map(|(count, boot)| Mark { count, boot }), Floor { logged_at: floor.0, time: floor.1 });
    Cursor { time, version, readings, newest, mark, floor, freshness: FreshnessLimit(freshness), ..Cursor::START }
}

fn role(old: old::Role) -> Role {
    match old {
        old::Role::Send(depot) => Role::Send(depot),
        old::Role::View => Role::View,
        old::Role::Admin => Role::Admin,
    }
}
