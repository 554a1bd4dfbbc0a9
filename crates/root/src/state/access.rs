//! Who may do what, and who did what: API tokens, revoked certificates and the audit log.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tiertrack_query::Time;

use super::State;
use super::fair_shares::over_fair_shares;
use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::history::Revocations;
use tiertrack_protocol::{Role, Token, TokenHash};

/// Years of changes at any human rate. Acknowledgements and maintenance do not count towards it, since a lesser token makes them.
const AUDIT_ENTRIES: usize = 100_000;
/// The room for those: over 100,000 with a sentence each.
const STAFF_BYTES: usize = 32 << 20;
/// What an entry takes beside its text.
const ENTRY_BYTES: usize = 100;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenEntry {
    pub token: Token,
    pub created_at: Time,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Access {
    tokens: BTreeMap<String, TokenEntry>,
    /// The serial numbers of certificates.
    revoked: BTreeSet<u64>,
    audit: VecDeque<AuditEntry>,
    pub(super) revoked_tokens: BTreeSet<TokenHash>,
}

impl Access {
    pub fn tokens(&self) -> &BTreeMap<String, TokenEntry> {
        &self.tokens
    }

    pub fn revoked(&self) -> &BTreeSet<u64> {
        &self.revoked
    }

    /// How many tokens and revocations there are. Any one change to either alters it.
    pub(super) fn counts(&self) -> (usize, usize) {
        (self.tokens.len(), self.revoked.len() + self.revoked_tokens.len())
    }

    /// Grows with each token that is made or revoked, and each certificate that is revoked.
    pub(super) fn changes(&self) -> u64 {
        (self.tokens.len() + 2 * self.revoked_tokens.len() + self.revoked.len()) as u64
    }

    pub(super) fn add_token(&mut self, name: String, token: Token, created_at: Time) {
        self.tokens.insert(name, TokenEntry { token, created_at });
    }

    /// Returns the names of the tokens that this ends.
    pub(super) fn revoke(&mut self, Revocations { tokens, certificates, .. }: Revocations) -> Vec<String> {
        let ended = self.tokens.extract_if(.., |_, entry| tokens.contains(&entry.token.hash)).map(|it| it.0).collect();
        self.revoked_tokens.extend(tokens);
        self.revoked.extend(certificates);
        ended
    }

    /// A depot with no token takes itself for retired.
    pub(super) fn keep_an_administrator(&mut self, time: Time) {
        if self.tokens.values().all(|entry| !entry.token.administers_for_good()) {
            tracing::error!("every administrator's token that does not end has been revoked; restore again, with --new-admin-token");
            self.add_token("(nobody)".to_owned(), Token::new([0; 32], Role::Admin), time);
        }
    }

    pub(super) fn revoke_certificate(&mut self, serial: u64) {
        self.revoked.insert(serial);
    }

    pub(super) fn record(&mut self, entry: AuditEntry) {
        self.audit.push_back(entry);
    }

    /// Call after a command that has recorded something.
    pub(super) fn trim_audit(&mut self) {
        if self.audit.back().is_some_and(is_of_staff) {
            self.bound_staff_entries();
        } else {
            let changes = self.audit.iter().filter(|it| !is_of_staff(it)).count();
            let mut excess = 0..changes.saturating_sub(AUDIT_ENTRIES);
            self.audit.retain(|entry| is_of_staff(entry) || excess.next().is_none());
        }
    }

    /// Drops the oldest of whoever takes the most room, so that no token can push out what another did.
    fn bound_staff_entries(&mut self) {
        let size = |entry: &AuditEntry| ENTRY_BYTES + entry.what.len();
        let all = || self.audit.iter().filter(|it| is_of_staff(it));
        if all().map(size).sum::<usize>() <= STAFF_BYTES {
            return;
        }
        let mut held = BTreeMap::<&str, usize>::new();
        all().for_each(|entry| *held.entry(&entry.who).or_default() += size(entry));
        let mut excess =
            over_fair_shares(held.into_iter().map(|(who, bytes)| (who.to_owned(), bytes)), STAFF_BYTES);
        self.audit.retain(|entry| match excess.get_mut(&entry.who) {
            Some(excess @ 1..) if is_of_staff(entry) => {
                *excess = excess.saturating_sub(size(entry));
                false
            }
            _ => true,
        });
    }
}

/// Whether it is of a kind that a site's staff can make.
fn is_of_staff(entry: &AuditEntry) -> bool {
    ["acknowledged ", "added maintenance ", "ended maintenance "].iter().any(|kind| entry.what.starts_with(kind))
}

impl State {
    /// A token, and its name. It may have [ended](Token::ended_by).
    pub fn authorize(&self, hash: &TokenHash) -> Option<(&str, &Token)> {
        self.tokens().find(|(_, entry)| entry.token.hash == *hash).map(|(name, entry)| (name, &entry.token))
    }

    pub fn tokens(&self) -> impl Iterator<Item = (&str, &TokenEntry)> {
        self.access.tokens.iter().map(|(name, entry)| (name.as_str(), entry))
    }

    pub fn is_revoked(&self, serial: u64) -> bool {
        self.access.revoked.contains(&serial)
    }

    /// The serial numbers of revoked certificates.
    pub fn revoked(&self) -> impl Iterator<Item = u64> {
        self.access.revoked.iter().copied()
    }

    pub fn revocations(&self) -> Revocations {
        Revocations {
            tokens: self.access.revoked_tokens.clone(),
            certificates: self.access.revoked.clone(),
            joins: self.joins(),
        }
    }

    /// Oldest first.
    pub fn audit(&self) -> impl DoubleEndedIterator<Item = &AuditEntry> + ExactSizeIterator {
        self.access.audit.iter()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_acknowledgements_takes_bounded_room_and_pushes_out_only_its_own() {
        let entry = |time, who: &str, what: String| AuditEntry { time, who: who.into(), what };
        let mut access = Access::default();
        access.audit.extend((0..AUDIT_ENTRIES).map(|_| entry(0, "admin", "deleted query q".into())));
        access.record(entry(0, "ann", "acknowledged 1-0-0-0 (warm of t1): stock destroyed".into()));
        for time in 1..=80 {
            access.record(entry(time, "thief", format!("acknowledged {}", "x".repeat(1 << 20))));
            access.trim_audit();
        }
        let times = |who| Vec::from_iter(access.audit.iter().filter(|it| it.who == who).map(|it| it.time));
        assert_eq!((times("admin").len(), times("ann").len()), (AUDIT_ENTRIES, 1));
        assert_eq!(times("thief"), Vec::from_iter(50..=80));
    }
}
