//! Changes that people make: queries, rules, the fleet, tokens and revocations.
//!
//! Each becomes an entry of the catalog's history, which restored roots make again. None of them voids a report:
//! [`super::revisions`] takes each to the hubs that it touches. A depot that is away picks it up with its next welcome.

use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::history::{Act, Entry};
use tiertrack_protocol::notes::GivenNote;
use tiertrack_protocol::timing::RULE_NOTICE;
use tiertrack_protocol::{Role, Token};
use tiertrack_query::{Catalog, Coverage, DepotId, Fleet, FleetDiff, FleetEdit, HubId, LONGEST_FOR, Problems, Time};

use super::audit::FieldChanges;
use super::foresight::Findings;
use crate::{Change, Outcome, State};

impl State {
    pub(super) fn administer(&mut self, who: String, time: Time, change: Change) -> Outcome {
        match change {
            Change::AcceptClock { root } => self.accept_clock(who, time, root),
            Change::GiveUpOnHubs(names) => self.give_up_on_hubs(who, time, names),
            // The vault would not have it, and nothing would say so.
            _ if self.is_resuming() => Outcome::Awaiting(self.awaited_hubs().map(|it| it.0.into()).collect()),
            Change::Acknowledge { ids, note, seen_at } => {
                self.acknowledge(&ids, GivenNote { by: who, at: time, note, seen_at })
            }
            Change::Maintain(change) => self.maintain(who, time, change),
            Change::Maintenance(change) => self.change_maintenance(who, time, change),
            Change::NoGoingBack => self.give_up_way_back(who, time),
            Change::BelieveUnsignedTo(to) => self.believe_unsigned(who, time, to),
            Change::CallItARestore => self.call_it_a_restore(who, time),
            Change::SettlePending { depot, action, chosen } => {
                let written_off = self.written_off_by(&depot, action, &chosen);
                let outcome = self.record_settling((who, time), &depot, action, &chosen);
                written_off.filter(|_| outcome == Outcome::Done).map_or(outcome, Outcome::WrittenOff)
            }
            Change::RevokeAgain(_) => self.change_at_once(who, time, change),
            Change::RevokeCertificate { .. } if !self.is_as_release_0_4 => self.change_at_once(who, time, change),
            // It may have been stolen, and a revocation conflicts with nothing.
            Change::RevokeToken { .. } if !self.is_as_release_0_5 => self.change_at_once(who, time, change),
            _ if self.bars_changes() => Outcome::Awaiting(self.awaited_hubs().map(|it| it.0.into()).collect()),
            Change::PutQuery { .. } | Change::PutRule { .. } if self.revival_would_bar_way_back() => Outcome::MayGoBack,
            Change::PutQuery { .. } | Change::PutRule { .. } => {
                self.revive_unheard();
                self.change_at_once(who, time, change)
            }
            change => self.change_at_once(who, time, change),
        }
    }

    /// Does not wait for hubs. After a restore that is safe only for a revocation, or a token whose name is new.
    pub fn change_at_once(&mut self, who: String, time: Time, change: Change) -> Outcome {
        let (before, access) = (self.catalog.clone(), self.access.counts());
        let (edition, findings) = (self.edition(), self.findings_for(&change));
        let usual = self.catalog.set_edition(edition);
        let decided = self.decide(change, time, &findings);
        self.catalog.set_edition(usual);
        let made = decided.and_then(|(act, diff)| {
            let entry = self.entry(who, time, act);
            let diff =
                if diff.is_some() { diff } else { entry.apply_to(&mut self.catalog).map_err(Outcome::Refused)? };
            if self.catalog.version != before.version && self.would_bar_way_back(&entry)
                || self.would_be_lost_on_the_way_back(&entry)
            {
                return Err(Outcome::MayGoBack);
            }
            Ok((self.enact(&entry, diff), entry))
        });
        match made {
            Ok(((what, outcome), entry))
                if self.catalog.version != before.version || self.access.counts() != access =>
            {
                self.conclude(&before, &entry, (what, &outcome), &findings);
                self.record(entry);
                outcome
            }
            // A request that is repeated, perhaps after its reply was lost, leaves no second trace.
            Ok(((_, outcome), _)) | Err(outcome) => {
                self.catalog = before;
                outcome
            }
        }
    }

    /// Makes a change of the catalog that no operator has asked for, and that is never refused.
    pub(super) fn change_unasked(&mut self, time: Time, act: Act) {
        let (before, entry) = (self.catalog.clone(), self.entry("the roots".into(), time, act));
        entry.apply_to(&mut self.catalog).expect("it is never refused");
        let (what, outcome) = self.enact(&entry, None);
        self.conclude(&before, &entry, (what, &outcome), &Findings::default());
        self.record(entry);
    }

    /// Makes a change that other roots made first.
    pub(super) fn replay(&mut self, entry: Entry) {
        match entry.act {
            // Release 0.5.0 may have merged it in after the change that brought its depot back.
            Act::LetGo { depot, .. } if self.catalog.depots[depot as usize].retired_at.is_none() => return,
            Act::Unshipped => return self.vault.note_use(),
            Act::NewKey { .. } => return,
            Act::Reason(reason) => {
                self.access.audit.explain((&entry.who, entry.time), &reason);
                return;
            }
            Act::DepotNote { depot, note } => return self.recall_depot_note(depot, *note),
            Act::LetGo { depot, covered_to } => return self.owe(depot, covered_to, entry.time),
            Act::Maintenance(change) => return drop(self.change_maintenance(entry.who, entry.time, change)),
            Act::Released { depot, release } => return self.recall_release(depot, release),
            Act::Acknowledged { excursions, titles, note, seen_at } => {
                return self.recall_note(
                    excursions,
                    &titles,
                    GivenNote { by: entry.who, at: entry.time, note, seen_at },
                );
            }
            Act::Paged { excursion, noticed_at } => return self.recall_page(excursion, noticed_at, entry.time),
            Act::Settled { depot, what, written_off_to } => {
                return self.settle(depot, written_off_to, AuditEntry { time: entry.time, who: entry.who, what });
            }
            Act::Upgraded { unsigned_to, ahead } => return self.recall_upgrade(unsigned_to, ahead),
            Act::FleetShown { depot, fleet, at } => {
                self.note_date(depot, at, entry.time);
                return self.note_fleet_shown(depot, fleet, at);
            }
            _ => {}
        }
        let before = self.catalog.clone();
        let diff = entry.apply_to(&mut self.catalog).expect("a change that has been made can be made again");
        assert_eq!(self.catalog.version, entry.version, "a change that is made again has the version that it had");
        let (what, outcome) = self.enact(&entry, diff);
        self.conclude(&before, &entry, (what, &outcome), &Findings::default());
        self.mark_cursors_restored(before.depots.len());
    }

    /// Judges a change by the state, and gives it all that it takes from there. A fleet has to be applied for that, and comes with its diff.
    fn decide(&mut self, change: Change, time: Time, findings: &Findings) -> Result<(Act, Option<FleetDiff>), Outcome> {
        let refuse = |why: String| Err(Outcome::Refused(Problems(vec![why])));
        let act = match change {
            // Its windows would start in the past, and depots need keep only a day of that.
            Change::PutQuery { text, .. } if text.every.is_some() && time < self.depots_today() - LONGEST_FOR / 2 => {
                return refuse("the root's clock has gone back by over 12 hours; correct it first".to_owned());
            }
            Change::PutQuery { name, text } => {
                Act::PutQuery { text: self.clear_of_breaks(&name, text, time), name, covered: self.retirements_heard() }
            }
            Change::DeleteQuery { name } if self.catalog.query(&name).is_none() => return Err(Outcome::NotFound),
            Change::DeleteQuery { name } => Act::DeleteQuery { name },
            Change::PutRule { name, text } => {
                let since = time + RULE_NOTICE;
                let lags = self.depots.iter().map(|depot| since - depot.reported.cursor.time).collect();
                Act::PutRule { name, text, covered: self.retirements_heard(), since, lags }
            }
            Change::DeleteRule { name } if self.catalog.rules.named(&name).is_none() => return Err(Outcome::NotFound),
            Change::DeleteRule { name } => Act::DeleteRule { name },
            Change::ApplyFleet(fleet) => {
                return self.change_fleet(time, findings, |catalog| {
                    let fleet = catalog.tidy(*fleet)?;
                    catalog.apply_verbatim(&fleet, time).map(|diff| (fleet, diff))
                });
            }
            Change::PatchFleet(patch) => {
                return self.change_fleet(time, findings, |catalog| catalog.apply_patch(*patch, time));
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
                if !token.only.is_all() && !matches!(token.role, Role::View | Role::Acknowledge) {
                    return refuse("only a token that views or acknowledges can be limited to some sensors".into());
                }
                Act::create_token(name, token)
            }
            Change::RevokeToken { name } => {
                if !self.tokens().any(|(other, entry)| other != name && entry.token.administers_for_good()) {
                    return refuse(format!(
                        "{name} is the last token that can administer and does not end; create another first"
                    ));
                }
                Act::RevokeToken { hash: self.access.tokens().get(&name).ok_or(Outcome::NotFound)?.token.hash, name }
            }
            Change::RevokeAgain(revocations) => Act::RevokeAgain(revocations),
            Change::RevokeCertificate { serial } => Act::RevokeCertificate { serial },
            _ => unreachable!("it changes no config, and is made apart"),
        };
        Ok((act, None))
    }

    /// `merge` gives the rows that it has applied.
    fn change_fleet(
        &mut self,
        time: Time,
        findings: &Findings,
        merge: impl FnOnce(&mut Catalog) -> Result<(Fleet, FleetDiff), Problems>,
    ) -> Result<(Act, Option<FleetDiff>), Outcome> {
        let merged = findings.merged.get_or_init(|| {
            let mut catalog = Catalog::clone(&self.catalog);
            let (rows, diff) = merge(&mut catalog)?;
            let edit = catalog.edit_of(rows, &diff);
            catalog.index_names();
            Ok((catalog, edit, diff))
        });
        let (catalog, edit, mut diff) = merged.clone().map_err(Outcome::Refused)?;
        let before = std::mem::replace(&mut self.catalog, catalog.into());
        self.catalog.redate_change_of_fleet(&before, time);
        self.fix_moved_at(&mut diff, time);
        self.catalog.pin_ended_rules(&before);
        self.catalog.enter_branch(self.restore_id, before.version);
        Ok((Act::Fleet(FleetEdit { moved_at: diff.moved_at, ..edit }.into()), Some(diff)))
    }

    /// Lets what is added next leave out the sensors that can have no more readings.
    fn retirements_heard(&self) -> Vec<Coverage> {
        let cursors = (0..).zip(self.depots.iter().map(|depot| depot.reported.cursor));
        // A log may have heard of a change where it then ended, and yet take readings that are dated up to that change.
        let changed_at = |fleet| if self.is_as_release_0_6() { Time::MIN } else { self.timeline.time_of(fleet) };
        let all = cursors.map(|(depot, cursor)| Coverage {
            depot,
            fleet: cursor.fleet,
            newest: cursor.newest.max(cursor.time).max(changed_at(cursor.fleet)),
        });
        let has_retired =
            |id| self.index.outline(id).head.working_sensors < self.catalog.depots[id as usize].sensors.len();
        all.filter(|&coverage| has_retired(coverage.depot) && self.catalog.is_news(coverage)).collect()
    }

    /// Makes the part of a change that is not in the catalog, and says what the whole was.
    fn enact(&mut self, Entry { act, time, .. }: &Entry, diff: Option<FleetDiff>) -> (String, Outcome) {
        let revocations = act.revocations();
        self.recall_joins(&revocations.joins);
        let (serials, tokens) = (&revocations.certificates - self.access.revoked(), self.access.revoke(revocations));
        let what = match act {
            Act::Begin(_)
            | Act::Upgraded { .. }
            | Act::DepotNote { .. }
            | Act::Paged { .. }
            | Act::Unshipped
            | Act::Reason(_)
            | Act::LetGo { .. }
            | Act::Released { .. }
            | Act::NewKey { .. } => {
                unreachable!("nobody asks for it")
            }
            Act::Maintenance(_) | Act::Acknowledged { .. } | Act::Settled { .. } | Act::FleetShown { .. } => {
                unreachable!("it changes no catalog")
            }
            Act::Fleet(_) => {
                let diff = diff.unwrap_or_default();
                self.tell_of_new_homes(&diff);
                let what = json(&diff).replace(r#""moved_at":null,"#, "").replace(r#""depots_reconfigured":[],"#, "");
                return (format!("applied a fleet: {what}"), Outcome::Fleet(diff.into()));
            }
            Act::PutQuery { name, text, .. } => {
                let (id, query) = self.catalog.query(name).expect("it has just been put");
                return (format!("put query {name}: {}", json(text)), Outcome::Query { id, since: query.since });
            }
            Act::PutRule { name, text, .. } => {
                let (id, rule) = self.catalog.rules.named(name).expect("it has just been put");
                return (format!("put rule {name}: {}", json(text)), Outcome::Rule { id, since: rule.terms.since });
            }
            Act::Revived { depot, sensors } => {
                let name = &self.catalog.depots[*depot as usize].name;
                format!("took {} retired or relabelled sensors of {name} back into later queries", sensors.len())
            }
            Act::DeleteQuery { name } => format!("deleted query {name}"),
            Act::DeleteRule { name } => format!("deleted rule {name}"),
            Act::CreateToken { name, token } => self.enact_token(name, token.clone().until(None), *time),
            Act::Grant { name, token, ends_at } => self.enact_token(name, token.clone().until(*ends_at), *time),
            Act::RevokeToken { name, .. } => format!("revoked token {name}"),
            Act::RevokeCertificate { serial } => format!("revoked certificate {serial}"),
            Act::RevokeAgain(_) => {
                format!("revoked again, after a restore: tokens {tokens:?} and certificates {serials:?}")
            }
            Act::Join { serial, .. } => format!("joined with certificate {serial}"),
        };
        self.access.keep_an_administrator(*time);
        (what, Outcome::Done)
    }

    fn enact_token(&mut self, name: &str, token: Token, time: Time) -> String {
        let only = if token.only.is_all() { String::new() } else { format!(", only for {}", token.only) };
        let until = token.ends_at.map(|end| format!(", until {end}")).unwrap_or_default();
        let what = format!("created token {name} with role {:?}{only}{until}", token.role);
        if !self.access.revoked_tokens.contains(&token.hash) {
            self.access.add_token(name.into(), token, time);
        }
        what
    }

    /// Brings the rest of the state, and the hubs, into line with a change.
    fn conclude(&mut self, before: &Catalog, entry: &Entry, (what, outcome): (String, &Outcome), findings: &Findings) {
        let (time, is_new_fleet) = (entry.time, matches!(outcome, Outcome::Fleet(_)));
        let fields =
            findings.fields.get_or_init(|| FieldChanges::of(&entry.act, (before, &self.catalog), outcome)).clone();
        self.access.audit.record(AuditEntry { time, who: entry.who.clone(), what }, fields);
        // Ended rules are forgotten by these roots' own cursors, since restored ones have yet to hear what those found.
        if matches!(entry.act, Act::PutRule { .. } | Act::DeleteRule { .. }) {
            self.follow_rules();
        }
        if let Outcome::Fleet(diff) = outcome {
            self.catalog.pass_on_claims(diff, &self.claims);
        }
        if let Act::Revived { depot, .. } = entry.act {
            self.note_revival(depot);
        }
        self.revise_with(before, is_new_fleet || matches!(entry.act, Act::Revived { .. }), findings);
        if self.catalog.version != before.version {
            (0..self.depots.len() as DepotId).for_each(|depot| self.hold_forgotten_windows(depot, before.version + 1));
            self.backlog.follow(&self.catalog, time);
            self.forget_reports_of_edited(before, time);
        }
        if is_new_fleet {
            self.date_fleet(time);
            self.timeline.columns_changed(&before.columns(), &self.catalog.columns(), time);
            self.follow_retirements(before);
            for hub in (0..before.hubs.len() as HubId).filter(|&hub| !before.hubs[hub as usize].retired) {
                if self.catalog.hubs[hub as usize].retired {
                    self.disconnect(hub);
                    self.declare_down(hub, "it has left the fleet");
                }
            }
        }
    }
}

fn json(value: &impl serde::Serialize) -> String {
    serde_json::to_string(value).expect("it is plain data")
}
