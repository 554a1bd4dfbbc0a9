//! Who may do what, and who did what: API tokens, revoked certificates and the audit log.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tiertrack_query::Time;

use super::State;
use crate::answers::AuditEntry;
use crate::{Role, Token, TokenHash};

/// Years of changes at any human rate.
const AUDIT_ENTRIES: usize = 100_000;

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
        (self.tokens.len(), self.revoked.len())
    }

    pub(super) fn add_token(&mut self, name: String, token: Token, created_at: Time) {
        self.tokens.insert(name, TokenEntry { token, created_at });
    }

    pub(super) fn revoke_token(&mut self, name: &str) -> Option<TokenEntry> {
        self.tokens.remove(name)
    }

    pub(super) fn revoke_certificate(&mut self, serial: u64) {
        self.revoked.insert(serial);
    }

    pub(super) fn record(&mut self, entry: AuditEntry) {
        if self.audit.len() == AUDIT_ENTRIES {
            self.audit.pop_front();
        }
        self.audit.push_back(entry);
    }
}

impl State {
    /// The name and role of a token.
    pub fn authorize(&self, hash: &TokenHash) -> Option<(&str, &Role)> {
        self.tokens().find(|(_, entry)| entry.token.hash == *hash).map(|(name, entry)| (name, &entry.token.role))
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

    /// Oldest first.
    pub fn audit(&self) -> impl DoubleEndedIterator<Item = &AuditEntry> {
        self.access.audit.iter()
    }
}
