//! Who may do what, and who did what: API tokens, revoked certificates and the [audit log](super::audit).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiertrack_query::Time;

use super::State;
use super::audit::{AuditLog, FieldChanges};
use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::history::Revocations;
use tiertrack_protocol::{Role, Token, TokenHash};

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
    pub(super) audit: AuditLog,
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
            tracing::error!(
                "every administrator's token that does not end has been revoked; restore again, with --new-admin-token"
            );
            self.add_token("(nobody)".to_owned(), Token::new([0; 32], Role::Admin), time);
        }
    }

    pub(super) fn revoke_certificate(&mut self, serial: u64) {
        self.revoked.insert(serial);
    }

    pub(super) fn record(&mut self, entry: AuditEntry) {
        self.audit.record(entry, FieldChanges::default());
    }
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
}
