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
    hash_of_bytes(&postcard::to_stdvec(value).expect("what is hashed can be serialised"))
}

fn hash_of_bytes(bytes: &[u8]) -> Hash {
    digest(&SHA256, bytes).as_ref().try_into().expect("it has 32 bytes")
}

fn half_hash_of(value: &impl Serialize) -> HalfHash {
    *hash_of(value).first_chunk().expect("it has 32 bytes")
}

/// What is hashed of a whole layout: its versions, the hash of its head, and its measures, as postcard would write them. A root
/// does this for 40 million measures at each change of the catalog.
struct Hashed(Vec<u8>);

impl Hashed {
    fn new(versions: (Version, Version), head: Hash, measures: usize) -> Hashed {
        let mut hashed = Hashed(Vec::with_capacity(48 * (1 + measures)));
        hashed.write(&(versions, head, measures));
        hashed
    }

    fn add_measure(&mut self, form: HalfHash, sensors: HalfHash, tightest: Allowance, feeds: &[Feed]) {
        self.0.extend_from_slice([form, sensors].as_flattened());
        self.write(&(tightest, feeds));
    }

    fn write(&mut self, value: &impl Serialize) {
        self.0 = postcard::to_extend(value, std::mem::take(&mut self.0)).expect("what is hashed can be serialised");
    }

    fn finish(self) -> Hash {
        hash_of_bytes(&self.0)
    }
}

impl Layout {
    pub fn content_hash(&self) -> Hash {
        let (form_of, mut lists) = (self.form_hasher(), HashMap::new());
        let mut hashed = Hashed::new((self.version, self.fleet), hash_of(&self.head()), self.measures.len());
        for measure in &self.measures {
            let sensors = *lists.entry(Arc::as_ptr(&measure.sensors)).or_insert_with(|| half_hash_of(&measure.sensors));
            hashed.add_measure(form_of(measure), sensors, measure.tightest, &measure.feeds);
        }
        hashed.finish()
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
        let queries = HashMap::from_iter(catalog.queries.iter().map(|(&id, it)| (id, (it.born, it.allowance))));
        let mut hashed = Hashed::new((self.version, self.fleet), self.head.hash, self.measures().len());
        let (mut lists, mut feeds) = (HashMap::new(), Vec::new());
        for no in self.measures() {
            let (([list, form], cells), mut tightest) = (self.body.measures.get(no), Allowance::MAX);
            feeds.clear();
            for cell in cells {
                let (born, allowance) = queries[&cell.query];
                tightest = tightest.min(allowance);
                feeds.push(Feed { cell, born });
            }
            let sensors = *lists.entry(list).or_insert_with(|| half_hash_of(&self.sensors(no)));
            hashed.add_measure(self.body.form_hashes[form as usize], sensors, tightest, &feeds);
        }
        hashed.finish()
    }
}
