//! A hash of a layout that is fit to be signed. Anybody can make a second layout with the same [digest](crate::digest), but not with this.
//!
//! A root works it out from an [`Outline`], in a small part of the time that compiling the layout would take. Like the digest, it leaves
//! out the branches.

use std::sync::Arc;

use foldhash::{HashMap, HashMapExt};
use ring::digest::{SHA256, digest};
use serde::Serialize;
use smallvec::SmallVec;

use crate::{Allowance, Catalog, Feed, Layout, Measure, Outline, Version};

/// A SHA-256.
pub type Hash = [u8; 32];
/// Half of one, since a root keeps millions. That is enough for what a forger cannot choose both sides of.
pub(crate) type HalfHash = [u8; 16];

/// Of a value's bytes in postcard.
pub fn hash_of(value: &impl Serialize) -> Hash {
    let bytes = postcard::to_stdvec(value).expect("what is hashed can be serialised");
    digest(&SHA256, &bytes).as_ref().try_into().expect("it has 32 bytes")
}

fn half_hash_of(value: &impl Serialize) -> HalfHash {
    *hash_of(value).first_chunk().expect("it has 32 bytes")
}

#[derive(Serialize)]
struct HashedMeasure {
    form: HalfHash,
    sensors: HalfHash,
    tightest: Allowance,
    feeds: SmallVec<[Feed; 1]>,
}

fn whole_hash(versions: (Version, Version), head: Hash, measures: impl Iterator<Item = HashedMeasure>) -> Hash {
    hash_of(&(versions, head, Vec::from_iter(measures)))
}

impl Layout {
    pub fn content_hash(&self) -> Hash {
        let (form_of, mut lists) = (self.form_hasher(), HashMap::new());
        let measures = self.measures.iter().map(|measure| HashedMeasure {
            form: form_of(measure),
            sensors: *lists.entry(Arc::as_ptr(&measure.sensors)).or_insert_with(|| half_hash_of(&measure.sensors)),
            tightest: measure.tightest,
            feeds: measure.feeds.clone(),
        });
        whole_hash((self.version, self.fleet), hash_of(&self.head()), measures)
    }

    /// Hashes the recipe and the predicates of one of its measures.
    pub(crate) fn form_hasher(&self) -> impl Fn(&Measure) -> HalfHash {
        let predicates = Vec::from_iter(self.predicates.iter().map(half_hash_of));
        move |measure| {
            let filter = SmallVec::<[_; 4]>::from_iter(measure.filter.iter().map(|&no| predicates.get(no as usize)));
            half_hash_of(&(&measure.recipe, filter))
        }
    }
}

impl Outline {
    /// That of its layout, which is from this catalog.
    pub fn content_hash(&self, catalog: &Catalog) -> Hash {
        let mut lists = HashMap::new();
        let measures = self.measures().map(|no| {
            let ([list, form], cells) = self.body.measures.get(no);
            let queries = cells.map(|cell| (cell, &catalog.queries[&cell.query]));
            HashedMeasure {
                form: self.body.form_hashes[form as usize],
                sensors: *lists.entry(list).or_insert_with(|| half_hash_of(&self.sensors(no))),
                tightest: queries.clone().map(|(_, query)| query.allowance).min().unwrap_or(0),
                feeds: queries.map(|(cell, query)| Feed { cell, born: query.born }).collect(),
            }
        });
        whole_hash((self.version, self.fleet), self.head.hash, measures)
    }
}
