//! The roots' state of release 0.1.0, from before formats were frozen.
//!
//! It is not translated field by field. Its fleet and queries are compiled again, and a state is assembled around them.

mod catalog;
mod format4;

use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::{Cursor, FreshnessLimit, Role, Silence, Silent, Token, Tuning};
use tiertrack_query::{Key, Mark, Span, Time};
use tiertrack_root::{CohortParts, DepotParts, Parts, State};

use self::format4 as old;
use crate::Error;
use crate::depot::mark_of_cursor;

pub fn state(snapshot: &[u8]) -> Result<State, Error> {
    let old: old::State = postcard::from_bytes(snapshot).map_err(Error::new)?;
    let Some(founded_at) = old.founded_at else { return Ok(State::default()) };
    let last_ran = median(old.depots.iter().map(|depot| depot.cursor.time).collect()).max(founded_at);
    let (catalog, renumbering) = catalog::rebuild(&old.catalog)
        .map_err(|problems| Error::new(format!("this release cannot take its fleet and queries: {problems}")))?;
    let fleets = catalog::fleet_versions(&old.catalog);

    let depot = |old: old::Depot| {
        let fleet = fleets.range(..=old.cursor.version).next_back().copied().unwrap_or(0);
        DepotParts {
            cursor: Cursor { fleet, ..cursor(old.cursor) },
            silent: Silent(
                old.silent.into_iter().map(|(no, since)| (no, Silence { since, is_behind: false })).collect(),
            ),
            via: old.via,
            reset_at: old.reset_at,
            forgotten: old.forgotten,
            released: old.released,
        }
    };
    let interval = |(cell, window, interval): (_, _, old::MovingInterval)| {
        Some((Key { id: renumbering.cell(cell)?, window }, span(interval.span())))
    };
    let cohort = |old: old::Cohort| CohortParts {
        members: old.members,
        intervals: old.intervals.into_iter().filter_map(interval).collect(),
    };
    let (beat, limit_ppm) = (Duration::from_millis(old.tuning.beat), old.tuning.limit_ppm);
    let token = |(name, (hash, old, created_at))| (name, Token::new(hash, role(old)), created_at);
    let parts = Parts {
        version: old.version,
        founded_at,
        last_ran,
        catalog,
        tuning: Tuning { beat, limit_ppm, ..Tuning::default() },
        tokens: old.tokens.into_iter().map(token).collect(),
        revoked_certificates: old.revoked,
        audit: old.audit.into_iter().map(|(time, who, what)| AuditEntry { time, who, what }).collect(),
        depots: old.depots.into_iter().map(depot).collect(),
        cohorts: old.cohorts.into_values().map(cohort).collect(),
    };

    let mut damage = Ok(());
    let ledger = old.ledger.into_iter().map_while(|((query, window), page)| {
        let rows = page.spans().map_err(|error| damage = Err(Error::new(error))).ok()?.into_iter();
        Some((window, rows.filter_map(|(group, old)| Some((renumbering.cell((query, group))?, span(old)))).collect()))
    });
    let state = State::assemble(parts, ledger);
    damage.map(|()| state)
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
    let (mark, broke_at) = (
        Some(mark_of_cursor(mark.map(|(count, boot)| Mark { count, boot }), floor.0, None)),
        (floor.0 >= 0).then_some(floor.0),
    );
    Cursor { time, version, readings, newest, mark, broke_at, freshness: FreshnessLimit(freshness), ..Cursor::START }
}

fn role(old: old::Role) -> Role {
    match old {
        old::Role::Send(depot) => Role::Send(depot),
        old::Role::View => Role::View,
        old::Role::Admin => Role::Admin,
    }
}
