//! The audit log: who changed what, when and why.
//!
//! A change's fields are worked out as it is made, from the catalog before and after. Restored roots make it again from the catalog's
//! history, and so get the same ones. Only the reason has to be entered there too.

mod fields;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::history::Act;
use tiertrack_query::Time;

pub use self::fields::FieldChange;
pub(super) use self::fields::FieldChanges;
use super::State;
use super::fair_shares::over_fair_shares;
use crate::Command;

/// Years of changes at any human rate. Acknowledgements and maintenance do not count towards it, since a lesser token makes them.
const MOST_CHANGES: usize = 100_000;
/// The room for changes' fields. The oldest go first, and their entries stay. The newest is whole, however large.
const FIELD_BYTES: usize = 64 << 20;
/// A longer account of a change is cut, since its fields say it all in less room.
const LONGEST_WHAT: usize = 64 << 10;
/// The room for what staff do: over 100,000 acknowledgements with a sentence each.
const STAFF_BYTES: usize = 32 << 20;
/// What an entry takes beside its text.
const ENTRY_BYTES: usize = 100;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuditRecord {
    pub time: Time,
    pub who: String,
    pub what: String,
    #[serde(default)]
    pub reason: String,
    #[serde(default)]
    fields: FieldChanges,
}

impl AuditRecord {
    pub fn entry(&self) -> AuditEntry {
        AuditEntry { time: self.time, who: self.who.clone(), what: self.what.clone() }
    }

    /// Its fields, some thousands at a time. One that has none gives a single row: its first word as the action, and all of it as the new value.
    pub fn parts(&self) -> impl Iterator<Item = Vec<FieldChange>> + use<> {
        let verb = self.what.split(' ').next().unwrap_or_default();
        let whole = (self.fields.bytes() == 0).then(|| vec![[verb, "", "", "", &self.what].map(String::from)]);
        self.fields.parts().chain(whole)
    }

    /// Whether it is of a kind that a site's staff can make.
    fn is_of_staff(&self) -> bool {
        ["acknowledged ", "added maintenance ", "ended maintenance "].iter().any(|kind| self.what.starts_with(kind))
    }
}

/// Oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct AuditLog(VecDeque<Arc<AuditRecord>>);

impl AuditLog {
    pub fn record(&mut self, AuditEntry { time, who, mut what }: AuditEntry, fields: FieldChanges) {
        if what.len() > LONGEST_WHAT && fields.bytes() > 0 {
            what = format!("{}… (`tiertrack audit` has it all)", String::from_iter(what.chars().take(1000)));
        }
        self.0.push_back(AuditRecord { time, who, what, reason: String::new(), fields }.into());
    }

    /// Gives the newest entry its reason, if it is of that author and time. Returns whether it was.
    pub fn explain(&mut self, (who, time): (&str, Time), reason: &str) -> bool {
        let last = self.0.back_mut().filter(|it| it.who == who && it.time == time);
        last.map(|it| Arc::make_mut(it).reason = reason.into()).is_some()
    }

    /// Call after a command that has recorded something.
    pub fn trim(&mut self) {
        if self.0.back().is_some_and(|it| it.is_of_staff()) {
            self.bound_staff_entries();
        } else {
            let changes = self.0.iter().filter(|it| !it.is_of_staff()).count();
            let mut excess = 0..changes.saturating_sub(MOST_CHANGES);
            self.0.retain(|entry| entry.is_of_staff() || excess.next().is_none());
            self.bound_fields(FIELD_BYTES);
        }
    }

    fn bound_fields(&mut self, room: usize) {
        let mut used = 0;
        for (age, entry) in self.0.iter_mut().rev().filter(|it| it.fields.bytes() > 0).enumerate() {
            used += entry.fields.bytes();
            if used > room && age > 0 {
                let AuditRecord { what, fields, .. } = Arc::make_mut(entry);
                (*what, *fields) =
                    (format!("{what} (its fields have been dropped, for room)"), FieldChanges::default());
            }
        }
    }

    /// Drops the oldest of whoever takes the most room, so that no token can push out what another did.
    fn bound_staff_entries(&mut self) {
        let size = |entry: &Arc<AuditRecord>| ENTRY_BYTES + entry.what.len();
        let all = || self.0.iter().filter(|it| it.is_of_staff());
        if all().map(size).sum::<usize>() <= STAFF_BYTES {
            return;
        }
        let mut held = BTreeMap::<&str, usize>::new();
        all().for_each(|entry| *held.entry(&entry.who).or_default() += size(entry));
        let mut excess = over_fair_shares(held.into_iter().map(|(who, bytes)| (who.to_owned(), bytes)), STAFF_BYTES);
        self.0.retain(|entry| match excess.get_mut(&entry.who) {
            Some(excess @ 1..) if entry.is_of_staff() => {
                *excess = excess.saturating_sub(size(entry));
                false
            }
            _ => true,
        });
    }
}

impl State {
    /// Oldest first.
    pub fn audit(&self) -> impl DoubleEndedIterator<Item = &Arc<AuditRecord>> + ExactSizeIterator {
        self.access.audit.0.iter()
    }

    /// Obeys an operator, and keeps the reason with whatever that has changed.
    pub(super) fn obey_because(&mut self, command: Command, reason: String) {
        let (who, time) = match &command {
            Command::Admin { who, time, .. } if !reason.is_empty() => (who.clone(), *time),
            _ => return self.obey(command),
        };
        let (audited, entered) = (self.audit().len(), self.history_head());
        self.obey(command);
        if self.audit().len() > audited
            && self.access.audit.explain((&who, time), &reason)
            && self.history_head() != entered
        {
            self.record(self.entry(who, time, Act::Reason(reason)));
        }
    }
}
