//! How much a token that may only acknowledge can add to the replicated state, by notes and by maintenance.
//!
//! Each excursion that it names takes a line of the audit log, and a copy of the note in every snapshot. Each root keeps its own
//! count, in memory.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use tiertrack_protocol::TokenHash;
use tiertrack_query::Time;
use tiertrack_root::{Change, ExcursionId, MOST_WINDOWS, Maintenance, MaintenanceWindow, Outcome};

use super::Root;
use super::vetting::Author;
use crate::http::ApiError;

/// A token may use this at once, and gets it back over [`PERIOD`]. It is 100,000 excursions, with a sentence for each thousand.
const BYTES: usize = 16 << 20;
const PERIOD: Duration = Duration::from_secs(24 * 3600);
/// What an entry of the audit log takes, and each excursion in it.
const ENTRY_BYTES: usize = 200;
const ID_BYTES: usize = 80;
/// A maintenance and its end stay in the catalog's history at every hub, so one counts as this much. That is 256 a day.
const WINDOW_BYTES: usize = BYTES / 256;
/// The windows that one token may have waiting or in force.
const OWN_WINDOWS: usize = 50;
/// Room that only administrators may use.
const SPARE_WINDOWS: usize = MOST_WINDOWS / 10;

/// For each token, when all that it has used will have come back.
#[derive(Default)]
pub(super) struct Allowances(HashMap<TokenHash, Instant>);

impl Allowances {
    fn spend(&mut self, token: TokenHash, bytes: usize, now: Instant) -> bool {
        self.0.retain(|_, whole_at| *whole_at > now);
        let whole_at = self.0.get(&token).copied().unwrap_or(now) + PERIOD.mul_f64(bytes as f64 / BYTES as f64);
        let fits = whole_at <= now + PERIOD;
        self.0.extend(fits.then_some((token, whole_at)));
        fits
    }
}

impl Root {
    pub(super) async fn acknowledge(
        &self,
        who: &Author,
        ids: Vec<ExcursionId>,
        note: String,
        seen_at: Option<Time>,
    ) -> Result<Outcome, ApiError> {
        let mut allowances = self.turns.acknowledgement.lock().await;
        let bytes = ENTRY_BYTES + ids.len() * (ID_BYTES + note.len());
        if !who.is_admin && !allowances.spend(who.token, bytes, Instant::now()) {
            let why = "this token has acknowledged more in a day than a person could; wait, or use another token";
            return Err(ApiError::new(StatusCode::TOO_MANY_REQUESTS, why));
        }
        self.change(who, Change::Acknowledge { ids, note, seen_at }).await
    }

    pub(super) async fn add_maintenance(&self, who: &Author, window: MaintenanceWindow) -> Result<Outcome, ApiError> {
        let add = |window: MaintenanceWindow| self.change(who, Change::Maintain(Maintenance::Add(window.into())));
        if who.is_admin {
            return add(window).await;
        }
        let mut allowances = self.turns.acknowledgement.lock().await;
        self.be_sure().await?;
        let record = self.glance(|state| state.excursions()).await;
        let others = || record.maintenance().iter().filter(|it| window.at < it.to && it.id != window.id);
        let why = if others().filter(|it| it.by == who.name).count() >= OWN_WINDOWS {
            format!("this token already has {OWN_WINDOWS} maintenance windows; end some")
        } else if others().count() >= MOST_WINDOWS - SPARE_WINDOWS {
            "there are so many maintenance windows that only an administrator can add one".into()
        } else if !allowances.spend(who.token, WINDOW_BYTES, Instant::now()) {
            "this token has added more maintenance in a day than a person could; wait, or use another token".into()
        } else {
            return add(window).await;
        };
        Err(ApiError::new(StatusCode::TOO_MANY_REQUESTS, why))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_that_has_used_its_allowance_waits_and_others_do_not() {
        let (mut allowances, now) = (Allowances::default(), Instant::now());
        assert_eq!((0..100).filter(|_| allowances.spend([1; 32], BYTES / 16, now)).count(), 16);
        assert!(allowances.spend([2; 32], BYTES / 16, now));
        assert!(allowances.spend([1; 32], BYTES / 16, now + PERIOD / 16));
    }
}
