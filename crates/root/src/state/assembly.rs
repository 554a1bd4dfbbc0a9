//! Makes a state from its bare parts.
//!
//! A new network is founded, and is then given, as if by one command, each depot's cursor, the intervals at those cursors, and
//! the ledger. Every cohort is an orphan, just as if its hub had died, so depots are adopted and carry on from their cursors
//! in the usual way. A row that is too wide to show is held, like any other. Alarms whose cause remains are raised again.

mod remnants;

use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::{Cursor, Silent, Token, Tuning};
use tiertrack_query::{Catalog, Cell, DepotId, HubId, Key, Span, Time, Version};

pub use self::remnants::Remnant;
use super::State;
use super::access::Access;
use super::loss_history::LossHistory;

/// The ledger is packed after this many rows, so that a large one is never whole in its open form.
const ROWS_UNPACKED: usize = 1_000_000;

pub struct Parts {
    pub version: u64,
    pub founded_at: Time,
    pub last_ran: Time,
    pub catalog: Catalog,
    pub tuning: Tuning,
    /// With its name, and the time at which each was made.
    pub tokens: Vec<(String, Token, Time)>,
    pub revoked_certificates: Vec<u64>,
    pub audit: Vec<AuditEntry>,
    /// By depot id.
    pub depots: Vec<DepotParts>,
    pub cohorts: Vec<CohortParts>,
}

pub struct DepotParts {
    pub cursor: Cursor,
    pub silent: Silent,
    pub via: Option<HubId>,
    pub reset_at: Option<Time>,
    /// For each lost disk, the version that its cursor had, and the time up to which later queries' windows are unknown.
    pub forgotten: Vec<(Version, Time)>,
    pub released: bool,
}

pub struct CohortParts {
    pub members: Vec<DepotId>,
    pub intervals: Vec<(Key<Cell>, Span)>,
}

impl State {
    /// `ledger` has each ended window's rows, by the window's start.
    pub fn assemble(parts: Parts, ledger: impl Iterator<Item = (Time, Vec<(Cell, Span)>)>) -> State {
        let Parts { version, founded_at, last_ran, .. } = parts;
        let mut state = State { version, ..State::default() };
        state.found(parts.catalog, parts.tuning, Default::default(), last_ran);
        (state.founded_at, state.ticked_at, state.ended_to) = (Some(founded_at), Some(last_ran), last_ran);
        state.timeline.fleet_changed(0, founded_at);
        state.access = Access::default();
        parts.tokens.into_iter().for_each(|(name, token, time)| state.access.add_token(name, token, time));
        parts.revoked_certificates.into_iter().for_each(|serial| state.access.revoke_certificate(serial));
        parts.audit.into_iter().for_each(|entry| state.access.record(entry));

        for (id, depot) in (0..).zip(parts.depots) {
            state.touch_cursor(id);
            if depot.cursor.covered_to().is_some() {
                state.timeline.covered(id, founded_at);
            }
            let new = &mut state.depots[id as usize];
            (new.reported.cursor, new.reported.silent) =
                (Cursor { reset_at: depot.reset_at, ..depot.cursor }, depot.silent);
            new.losses = LossHistory::imported(depot.reset_at, depot.forgotten);
            new.via = depot.via;
            if depot.released {
                new.retirement.let_go(None);
            }
        }
        parts.cohorts.into_iter().filter(|it| !it.members.is_empty()).for_each(|it| state.add_orphan(it));
        state.fill_ledger(ledger, last_ran);
        (0..state.depots.len()).for_each(|depot| state.hold_forgotten_windows(depot as _, 0));
        state.note_earlier_moves(&Default::default());
        state.note_first_release();
        state.begin_history();
        state.publish();
        state.rederived()
    }

    fn add_orphan(&mut self, CohortParts { members, intervals }: CohortParts) {
        let id = self.new_cohort(None);
        members.iter().for_each(|&depot| self.depots[depot as usize].cohort = Some(id));
        self.cohort(id).members.extend(members);
        for (key, span) in intervals {
            self.set_part(id, key, Some(span));
            self.unsettled.insert(key.id);
        }
    }

    fn fill_ledger(&mut self, pages: impl Iterator<Item = (Time, Vec<(Cell, Span)>)>, time: Time) {
        let mut unpacked = 0;
        for (window, rows) in pages {
            unpacked += rows.len();
            for (cell, span) in rows {
                let Some(rule) = self.rule(cell) else { continue };
                // Only a row that a lost disk left inexact can need holding.
                match span.width() == 0 {
                    true => self.ledger.add(cell, window, rule.fold, span),
                    false => self.enter(Key { id: cell, window: Some(window) }, span),
                }
            }
            if unpacked >= ROWS_UNPACKED {
                self.tidy_ledger(time);
                unpacked = 0;
            }
        }
        self.tidy_ledger(time);
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Fleet, FleetDepot, FleetHub, FleetSensor, QueryText, Within};

    use super::*;
    use crate::{Reader, Selection};

    /// These are the parts that release 0.1.0 has for a cold reading in the first minute: a cursor past it, and nothing in the ledger.
    #[test]
    fn a_zero_from_the_first_release_does_not_say_whether_any_sensor_read() {
        let fleet = Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
            sensors: vec![FleetSensor { name: "s".into(), depot: "d".into(), labels: Vec::new() }],
            ..Fleet::default()
        };
        let (sql, every) = ("SELECT count(*) FROM readings WHERE value > 8".into(), Some("1m".into()));
        let text = QueryText { sql, within: Within::Absolute(0.0), every, ..QueryText::default() };
        let cursor = Cursor { time: 90_000, readings: 1, newest: 30_000, ..Cursor::START };
        let (silent, via, reset_at, forgotten, released) = Default::default();
        let parts = Parts {
            version: 1,
            founded_at: 0,
            last_ran: cursor.time,
            catalog: Catalog::found(&fleet, &[("warm".into(), text)].into()).unwrap(),
            tuning: Tuning::default(),
            tokens: Vec::new(),
            revoked_certificates: Vec::new(),
            audit: Vec::new(),
            depots: vec![DepotParts { cursor, silent, via, reset_at, forgotten, released }],
            cohorts: vec![CohortParts { members: vec![0], intervals: Vec::new() }],
        };
        let (state, all) =
            (State::assemble(parts, [].into_iter()), Selection { from: Some(0), ..Selection::default() });
        let answers = Reader::default().snapshot(&state, &all, cursor.time, &[]).unwrap().answers();
        let row = &answers.answers[0].rows[0];
        assert_eq!((row.window, row.value, row.settled), (Some(0), Some(0.0), true));
        assert_eq!(row.no_readings, None);
        assert!(serde_json::to_string(row).unwrap().contains(r#""no_readings":null"#));
    }
}
