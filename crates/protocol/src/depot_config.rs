//! Everything that the root tells a depot about itself.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Cell, Key, Layout, Measure, MeasureNo, Span, Time};

use crate::signing::{Hash, hash_of};

/// Names a config by its content. It is the sum of its parts' digests, so that each part can change by itself.
pub type Digest = u64;

/// The SHA-256 of an API token. The token itself is never stored or sent between nodes.
pub type TokenHash = [u8; 32];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// May send readings to the named depot, and read them back.
    Send(String),
    View,
    Admin,
    /// May view, and acknowledge excursions.
    Acknowledge,
    /// May view, and read the audit log.
    Audit,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub hash: TokenHash,
    pub role: Role,
    /// Only in a depot's config, where it signs the notes of a token that may make them.
    pub name: Option<String>,
    /// The sensors that it may see.
    #[serde(default)]
    pub only: crate::Selector,
    /// By the roots' time.
    pub ends_at: Option<Time>,
}

impl Token {
    pub fn new(hash: TokenHash, role: Role) -> Token {
        Token { hash, role, name: None, only: crate::Selector::default(), ends_at: None }
    }

    /// Returns its end, if that has come by `time`.
    pub fn ended_by(&self, time: Time) -> Option<Time> {
        self.ends_at.filter(|&end| end <= time)
    }

    /// A network always keeps one such, or nobody could make another.
    pub fn administers_for_good(&self) -> bool {
        self.role == Role::Admin && self.ends_at.is_none()
    }
}

impl Role {
    /// As in `--role`.
    pub fn name(&self) -> &'static str {
        match self {
            Role::Send(_) => "send",
            Role::View => "view",
            Role::Admin => "admin",
            Role::Acknowledge => "acknowledge",
            Role::Audit => "audit",
        }
    }

    pub fn may_acknowledge(&self) -> bool {
        matches!(self, Role::Admin | Role::Acknowledge)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepotConfig {
    pub digest: Digest,
    pub layout: Arc<Layout>,
    /// The tokens that are good at this depot.
    pub tokens: Vec<Token>,
    /// The serial numbers of revoked certificates, in order. All configs of one issue share them.
    pub revoked: Arc<[u64]>,
}

impl DepotConfig {
    pub fn new(layout: Arc<Layout>, tokens: Vec<Token>, revoked: Arc<[u64]>) -> DepotConfig {
        let digest = layout.digest().wrapping_add(digest_of_tokens(&tokens)).wrapping_add(digest_of_revoked(&revoked));
        DepotConfig { digest, layout, tokens, revoked }
    }

    /// What a [warrant](crate::warrant) names it by. The digest is too easily matched for that.
    pub fn content_hash(&self) -> Hash {
        content_hash(self.layout.content_hash(), &self.tokens, &self.revoked)
    }

    /// A working depot always has an administrator's token, and a retired one keeps none.
    pub fn is_retired(&self) -> bool {
        self.tokens.is_empty()
    }

    /// What the bearer of a token may do at this depot.
    pub fn authorize(&self, hash: &TokenHash) -> Option<&Role> {
        self.token(hash).map(|token| &token.role)
    }

    pub fn token(&self, hash: &TokenHash) -> Option<&Token> {
        self.tokens.iter().find(|token| token.hash == *hash)
    }
}

pub fn content_hash(layout: Hash, tokens: &[Token], revoked: &[u64]) -> Hash {
    hash_of(&(layout, tokens, revoked))
}

pub fn digest_of_tokens(tokens: &[Token]) -> Digest {
    tokens.iter().map(hash).fold(0, Digest::wrapping_add)
}

pub fn digest_of_revoked(serials: &[u64]) -> Digest {
    hash(&serials)
}

fn hash(value: &impl Serialize) -> Digest {
    xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(value).expect("a config can be serialised"))
}

/// For each measure of `new`, the measure of `old` that had the same value at every cursor reported under `old`.
///
/// Measures split when a sensor is added but never join, so any one shared cell identifies it.
pub fn ancestors(old: &Layout, new: &Layout) -> Vec<Option<MeasureNo>> {
    let fed_by = std::cell::LazyCell::new(|| {
        let cells = (0..).zip(&old.measures).flat_map(|(no, it)| it.feeds.iter().map(move |feed| (feed.cell, no)));
        foldhash::HashMap::from_iter(cells)
    });
    let first_cell = |measure: &Measure| measure.feeds.first().map(|feed| feed.cell);
    let last_query = old.measures.iter().flat_map(|it| &it.feeds).map(|feed| feed.cell.query).max();
    // After most changes each is where it was, or is of a new query.
    let ancestor = |(no, measure): (MeasureNo, &Measure)| {
        if first_cell(measure).is_some() && old.measures.get(no as usize).and_then(first_cell) == first_cell(measure) {
            return Some(no);
        }
        let mut known = measure.feeds.iter().filter(|feed| Some(feed.cell.query) <= last_query);
        known.find_map(|feed| fed_by.get(&feed.cell).copied())
    };
    (0..).zip(&new.measures).map(ancestor).collect()
}

/// Turns a depot's values by measure into its parts of the cells that it is `covered` in.
pub fn by_cell<'a>(
    layout: &'a Layout,
    covered: crate::Covered,
    spans: impl IntoIterator<Item = (Key<MeasureNo>, Span)> + 'a,
) -> impl Iterator<Item = (Key<Cell>, tiertrack_query::Rule, Span)> + 'a {
    spans.into_iter().flat_map(move |(key, span)| {
        layout.measures.get(key.id as usize).into_iter().flat_map(move |measure| {
            let feeds = measure.feeds.iter().filter(move |feed| covered.has_feed(feed, measure));
            feeds.map(move |feed| (Key { id: feed.cell, window: key.window }, measure.rule, span))
        })
    })
}
