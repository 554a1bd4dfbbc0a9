//! Changes that people make: queries, rules, the fleet, tokens and revocations.
//!
//! None of them voids a report: [`super::revisions`] takes each to the hubs that it touches. A depot that is away picks it
//! up with its next welcome.

use tiertrack_query::{Catalog, DepotId, HubId, LONGEST_FOR, Problems, Time};

use crate::{Acknowledgement, Change, Outcome, State};
use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::RULE_NOTICE;
use tiertrack_protocol::{Role, Token, TokenHash, Tuning};

impl State {
    pub(super) fn found(&mut self, catalog: Catalog, tuning: Tuning, admin: TokenHash, time: Time) {
        if !self.is_founded() {
            (self.founded_at, self.catalog, self.tuning) = (Some(time), catalog.into(), tuning);
            self.restore_id = time as u64;
            self.catalog.enter_branch(self.restore_id);
            self.catalog.note_applied(self.restore_id, time);
            self.registry.moves.note_founding();
            self.keep_rule_numbers();
            self.horizon.advance(Duration::ZERO, time);
            let token = Token { hash: admin, role: Role::Admin };
            self.access.add_token("admin".to_owned(), token, time);
            self.revise(&Catalog::default(), true);
            self.timeline.fleet_changed(self.catalog.version, time);
            self.backlog.follow(&self.catalog, time);
        }
    }

    /// For a state that has been migrated.
    pub fn begin_history(&mut self) {
        self.catalog.extend_lineages();
        self.catalog.enter_branch(self.restore_id);
    }

    pub(super) fn administer(&mut self, who: String, time: Time, change: Change) -> Outcome {
        if let Change::Acknowledge { ids, note } = change {
            return self.acknowledge(&ids, Acknowledgement { by: who, at: time, note });
        }
        if let Change::CallItARestore = change {
            return self.call_it_a_restore(who, time);
        }
        if let Change::AcceptClock { root } = change {
            return self.accept_clock(who, time, root);
        }
        if let Change::SettlePending { depot, action, chosen } = change {
            return self.record_settling((who, time), &depot, action, &chosen);
        }
        let before = self.catalog.clone();
        let (version, access) = (before.version, self.access.counts());
        self.catalog.enter_branch(self.restore_id);
        let (what, outcome) = match self.make(change, time) {
            Ok(done) => done,
            Err(outcome) => return outcome,
        };
        // A request that is repeated, perhaps after its reply was lost, leaves no second trace.
        if self.catalog.version == version && self.access.counts() == access {
            return outcome;
        }
        self.access.record(AuditEntry { time, who, what });

        let is_new_fleet = matches!(outcome, Outcome::Fleet(_));
        if is_new_fleet {
            self.catalog.pin_ended_rules(&before);
        }
        self.revise(&before, is_new_fleet);
        if self.catalog.version != version {
            (0..self.depots.len() as DepotId).for_each(|depot| self.hold_forgotten_windows(depot, version + 1));
            self.backlog.follow(&self.catalog, time);
            self.forget_reports_of_edited(&before, time);
        }
        if is_new_fleet {
            self.timeline.fleet_changed(self.catalog.version, time);
            self.readmit_depots(&before);
            for hub in (0..before.hubs.len() as HubId).filter(|&hub| !before.hubs[hub as usize].retired) {
                if self.catalog.hubs[hub as usize].retired {
                    self.disconnect(hub);
                    self.declare_down(hub, "it has left the fleet");
                }
            }
        }
        outcome
    }

    /// Makes the change itself, and says what it was.
    fn make(&mut self, change: Change, time: Time) -> Result<(String, Outcome), Outcome> {
        let refuse = |why: String| Err(Outcome::Refused(Problems(vec![why])));
        let what = match change {
            Change::PutQuery { name, text } => {
                // Its windows would start in the past, and depots need keep only a day of that.
                if text.every.is_some() && time < self.depots_today() - LONGEST_FOR / 2 {
                    return refuse("the root's clock has gone back by over 12 hours; correct it first".to_owned());
                }
                self.note_retirements_heard();
                let kept = self.catalog.reword_query(&name, &text);
                let id =
                    kept.map_or_else(|| self.catalog.put_query(&name, &text, time), Ok).map_err(Outcome::Refused)?;
                let text = serde_json::to_string(&text).expect("a query can be serialised");
                let since = self.catalog.queries[&id].since;
                return Ok((format!("put query {name}: {text}"), Outcome::Query { id, since }));
            }
            Change::DeleteQuery { name } => {
                self.catalog.delete_query(&name).ok_or(Outcome::NotFound)?;
                format!("deleted query {name}")
            }
            Change::PutRule { name, text } => {
                let (version, old) = (self.catalog.version, self.catalog.rules.named(&name).map(|(id, _)| id));
                self.note_retirements_heard();
                let kept = self.catalog.reword_rule(&name, &text);
                let put = || self.catalog.put_rule(&name, &text, time + RULE_NOTICE);
                let id = kept.map_or_else(put, Ok).map_err(Outcome::Refused)?;
                if old != Some(id) {
                    self.catalog.rules.start(id, self.depots.iter().map(|it| it.reported.cursor.time).collect());
                }
                if self.catalog.version != version {
                    self.follow_rules();
                }
                let since = self.catalog.rules.get(id).and_then(|rule| rule.terms.since);
                let text = serde_json::to_string(&text).expect("a rule can be serialised");
                return Ok((format!("put rule {name}: {text}"), Outcome::Rule { id, since }));
            }
            Change::DeleteRule { name } => {
                self.catalog.delete_rule(&name, time).ok_or(Outcome::NotFound)?;
                self.follow_rules();
                format!("deleted rule {name}")
            }
            Change::Acknowledge { .. }
            | Change::CallItARestore
            | Change::AcceptClock { .. }
            | Change::SettlePending { .. } => {
                unreachable!("it changes no config, and is made apart")
            }
            Change::ApplyFleet(fleet) => {
                let mut diff = self.catalog.apply(&fleet, time).map_err(Outcome::Refused)?;
                if !diff.is_empty() {
                    self.catalog.note_applied(self.restore_id, time);
                    self.fix_moved_at(&mut diff, time);
                }
                self.tell_of_new_addresses(&diff.hubs_readdressed);
                let text = serde_json::to_string(&diff).expect("names can be serialised");
                let what = format!("applied a fleet: {text}");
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
                let revoked = self.access.revoke_token(&name).ok_or(Outcome::NotFound)?;
                self.access.revoked_tokens.insert(revoked.token.hash);
                format!("revoked token {name}")
            }
            Change::RevokeAgain(revocations) => {
                let serials = &revocations.certificates - self.access.revoked();
                self.recall_joins(&revocations.joins);
                let names = self.access.revoke_again(revocations, time);
                format!("revoked again, after a restore: tokens {names:?} and certificates {serials:?}")
            }
            Change::RevokeCertificate { serial } => {
                self.access.revoke_certificate(serial);
                format!("revoked certificate {serial}")
            }
        };
        Ok((what, Outcome::Done))
    }

    /// Lets what is added next leave out the sensors that can have no more readings.
    fn note_retirements_heard(&mut self) {
        for (id, depot) in (0..).zip(&self.depots).filter(|(_, depot)| depot.reported.cursor.fleet > 0) {
            self.catalog.note_coverage(id, depot.reported.cursor.fleet, depot.reported.cursor.newest);
        }
    }
}
