//! Changes that people make: queries, the fleet, tokens and revocations.
//!
//! Each one ends by reissuing configs and fencing every cohort. So a report is always read under the layouts that it
//! was written under, and a depot that is away picks the change up with its next welcome.

use std::sync::Arc;

use rayon::prelude::*;

use tiertrack_query::{Catalog, DepotId, HubId, LONGEST_FOR, Layout, Problems, Reviser, Time};

use super::cohort::Depot;
use super::derived::index::{DEPOTS_AT_ONCE, Index};
use super::hubs::HubRecord;
use crate::answers::AuditEntry;
use crate::depot_config::ancestors;
use crate::root::{Change, Outcome, State};
use crate::time::Duration;
use crate::{Role, Token, TokenHash, Tuning};

impl State {
    pub(super) fn found(&mut self, catalog: Catalog, tuning: Tuning, admin: TokenHash, time: Time) {
        if !self.is_founded() {
            (self.founded_at, self.catalog, self.tuning) = (Some(time), catalog.into(), tuning);
            self.restore_id = time as u64;
            self.horizon.advance(Duration::ZERO, time);
            let token = Token { hash: admin, role: Role::Admin };
            self.access.add_token("admin".to_owned(), token, time);
            self.reindex(self.catalog.layouts());
            self.timeline.fleet_changed(self.catalog.version, time);
            self.backlog.follow(&self.catalog, time);
        }
    }

    pub(super) fn administer(&mut self, who: String, time: Time, change: Change) -> Outcome {
        let (version, access) = (self.catalog.version, self.access.counts());
        let (what, outcome) = match self.make(change, time) {
            Ok(done) => done,
            Err(outcome) => return outcome,
        };
        // A request that is repeated, perhaps after its reply was lost, leaves no second trace.
        if self.catalog.version == version && self.access.counts() == access {
            return outcome;
        }
        self.access.record(AuditEntry { time, who, what });

        if self.catalog.version != version {
            if matches!(outcome, Outcome::Fleet(_)) {
                self.timeline.fleet_changed(self.catalog.version, time);
                self.recompile();
                self.recount();
            } else {
                self.revise();
            }
            (0..self.depots.len() as DepotId).for_each(|depot| self.hold_forgotten_windows(depot, version + 1));
            self.backlog.follow(&self.catalog, time);
        } else {
            let layouts = self.index.layouts();
            self.index.issue_configs(&self.catalog, layouts, self.access.tokens(), self.access.revoked());
        }
        for hub in 0..self.hubs.len() as HubId {
            if self.catalog.hubs[hub as usize].retired {
                self.dismiss(hub);
                self.declare_down(hub, "it has left the fleet");
            }
            self.void(hub);
        }
        outcome
    }

    /// Makes the change itself, and says what it was.
    fn make(&mut self, change: Change, time: Time) -> Result<(String, Outcome), Outcome> {
        let refuse = |why: String| Err(Outcome::Refused(Problems(vec![why])));
        let what = match change {
            Change::PutQuery { name, text } => {
                // Its windows would start in the past, and depots need keep only a day of that.
                if text.every.is_some() && time < self.ledger.today() - LONGEST_FOR / 2 {
                    return refuse("the root's clock has gone back by over 12 hours; correct it first".to_owned());
                }
                let id = self.catalog.put_query(&name, &text, time).map_err(Outcome::Refused)?;
                let text = serde_json::to_string(&text).expect("a query can be serialised");
                let since = self.catalog.queries[&id].since;
                return Ok((format!("put query {name}: {text}"), Outcome::Query { id, since }));
            }
            Change::DeleteQuery { name } => {
                self.catalog.delete_query(&name).ok_or(Outcome::NotFound)?;
                format!("deleted query {name}")
            }
            Change::ApplyFleet(fleet) => {
                let diff = self.catalog.apply(&fleet, time).map_err(Outcome::Refused)?;
                let what =
                    format!("applied a fleet: {}", serde_json::to_string(&diff).expect("names can be serialised"));
                return Ok((what, Outcome::Fleet(Box::new(diff))));
            }
            Change::CreateToken { name, token } => {
                if self.access.tokens().contains_key(&name) {
                    return refuse(format!("there is already a token named {name}; revoke it or choose another name"));
                }
                if let Role::Send(depot) = &token.role
                    && !self.index.depots.contains_key(depot)
                {
                    return refuse(format!("there is no depot named {depot}; add it to the fleet first"));
                }
                let what = format!("created token {name} with role {:?}", token.role);
                self.access.add_token(name, token, time);
                what
            }
            Change::RevokeToken { name } => {
                if !self.tokens().any(|(other, entry)| other != name && entry.token.role == Role::Admin) {
                    return refuse(format!("{name} is the last token that can administer; create another first"));
                }
                self.access.revoke_token(&name).ok_or(Outcome::NotFound)?;
                format!("revoked token {name}")
            }
            Change::RevokeCertificate { serial } => {
                self.access.revoke_certificate(serial);
                format!("revoked certificate {serial}")
            }
        };
        Ok((what, Outcome::Done))
    }

    /// After a change of fleet.
    fn recompile(&mut self) {
        let layouts = self.catalog.layouts();
        let depots = self.depots.par_iter_mut().zip(&self.index.configs).zip(&layouts).with_min_len(DEPOTS_AT_ONCE);
        depots.for_each(|((depot, old), new)| depot.renumber(&old.layout, new));
        self.reindex(layouts);
    }

    /// After a change of queries. Layouts are half of a root's memory, so each goes as soon as it has been replaced.
    fn revise(&mut self) {
        let before: Vec<_> = self.index.groups.keys().copied().collect();
        let old = std::mem::take(&mut self.index.configs);
        let depots = self.depots.par_iter_mut().zip(old).enumerate().with_min_len(DEPOTS_AT_ONCE);
        let layouts = depots.map_init(
            || Reviser::new(&self.catalog, &before),
            |reviser, (id, (depot, old))| {
                let new = reviser.layout(id as DepotId, &old.layout);
                depot.renumber(&old.layout, &new);
                new
            },
        );
        let layouts = layouts.collect();
        self.reindex(layouts);
    }

    /// Brings everything else into line with a changed catalog and its layouts. No surviving row's interval changes.
    fn reindex(&mut self, layouts: Vec<Arc<Layout>>) {
        let index = Index::of(&self.catalog, layouts, self.access.tokens(), self.access.revoked());
        let old = std::mem::replace(&mut self.index, index.into());
        self.depots.resize_with(self.catalog.depots.len(), Default::default);
        self.hubs.resize(self.catalog.hubs.len(), HubRecord::new(self.now));

        let exists = |query| self.catalog.queries.contains_key(&query);
        for &query in old.groups.keys().filter(|&&query| !exists(query)) {
            self.ledger.forget(query);
            self.totals.forget(query);
            self.extremes.forget(query);
        }
        self.holds.retain(|key| exists(key.id.query));
        for cohort in self.cohorts.values_mut() {
            cohort.grants.retain(|cell| exists(cell.query));
            cohort.intervals.retain(|key| exists(key.id.query));
        }
        self.unsettled.extend(self.index.cells().filter(|&cell| old.group(cell).is_none()));
    }
}

impl Depot {
    fn renumber(&mut self, old: &Arc<Layout>, new: &Arc<Layout>) {
        if old != new {
            self.reported.per_depot = self.reported.per_depot.renumbered(&ancestors(old, new));
        }
    }
}
