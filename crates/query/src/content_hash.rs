//! A hash of a layout that is fit to be signed. Anybody can make a second layout with the same [digest](crate::digest), but not with this.
//!
//! A root works it out from an [`Outline`], in a small part of the time that compiling the layout would take. Like the digest, it leaves
//! out the branches.

use std::sync::Arc;

use foldhash::{HashMap, HashMapExt};
use ring::digest::{Context, SHA256, digest};
use serde::Serialize;
use smallvec::SmallVec;

use crate::{Allowance, Catalog, Feed, Layout, Measure, MeasureNo, Outline, QueryId, SensorNo, Version};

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

/// A layout's first measures, hashed so that more can follow. A change of fleet leaves most depots' as they are, and a new query adds to them.
#[derive(Clone)]
pub(crate) struct HashedMeasures {
    count: MeasureNo,
    context: Context,
}

impl Default for HashedMeasures {
    fn default() -> HashedMeasures {
        HashedMeasures { count: 0, context: Context::new(&SHA256) }
    }
}

impl std::fmt::Debug for HashedMeasures {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "HashedMeasures({})", self.count)
    }
}

impl HashedMeasures {
    /// `write` puts one measure's bytes after the others', by [`write_measure`].
    fn extended_to(mut self, count: MeasureNo, mut write: impl FnMut(MeasureNo, Vec<u8>) -> Vec<u8>) -> HashedMeasures {
        let room = Vec::with_capacity(48 * (count - self.count) as usize);
        self.context.update(&(self.count..count).fold(room, |bytes, no| write(no, bytes)));
        HashedMeasures { count, ..self }
    }

    fn hash_with(&self, versions: (Version, Version), head: Hash) -> Hash {
        hash_of(&(versions, head, self.context.clone().finish().as_ref()))
    }
}

fn write_measure(mut bytes: Vec<u8>, [form, sensors]: [HalfHash; 2], tightest: Allowance, feeds: &[Feed]) -> Vec<u8> {
    bytes.extend_from_slice([form, sensors].as_flattened());
    postcard::to_extend(&(tightest, feeds), bytes).expect("what is hashed can be serialised")
}

fn half_hash_of_list(sensors: &[SensorNo]) -> HalfHash {
    let bytes = Vec::from_iter(sensors.iter().map(|no| no.to_le_bytes()));
    *hash_of_bytes(bytes.as_flattened()).first_chunk().expect("it has 32 bytes")
}

impl Layout {
    pub fn content_hash(&self) -> Hash {
        let (form_of, mut lists) = (self.form_hasher(), HashMap::new());
        let hashed = HashedMeasures::default().extended_to(self.measures.len() as MeasureNo, |no, bytes| {
            let measure @ Measure { sensors, tightest, feeds, .. } = &self.measures[no as usize];
            let sensors = *lists.entry(Arc::as_ptr(sensors)).or_insert_with(|| half_hash_of_list(sensors));
            write_measure(bytes, [form_of(measure), sensors], *tightest, feeds)
        });
        hashed.hash_with((self.version, self.fleet), hash_of(&self.head()))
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
        let hashed = self.body.hashed.get_or_init(|| self.hash_measures(catalog));
        hashed.hash_with((self.version, self.fleet), self.head.hash)
    }

    /// How many measures [`Outline::content_hash`] would have to read.
    pub fn unhashed_measures(&self) -> usize {
        self.measures().len() - self.body.hashed_so_far().map_or(0, |it| it.count as usize)
    }

    /// A query's `born` and allowance never change, so any catalog that has these queries gives the same.
    fn hash_measures(&self, catalog: &Catalog) -> HashedMeasures {
        let start = self.body.hashed_so_far().cloned().unwrap_or_default();
        // Measures go by their first feeds, so none of the rest feeds an earlier query.
        let first = self.feeds(start.count).next().map_or(QueryId::MAX, |cell| cell.query);
        let queries = HashMap::from_iter(catalog.queries.range(first..).map(|(&id, it)| (id, (it.born, it.allowance))));
        let (mut lists, mut feeds) = (HashMap::new(), Vec::new());
        start.extended_to(self.measures().end, |no, bytes| {
            let (([list, form], cells), mut tightest) = (self.body.measures.get(no), Allowance::MAX);
            feeds.clear();
            for cell in cells {
                let (born, allowance) = queries[&cell.query];
                tightest = tightest.min(allowance);
                feeds.push(Feed { cell, born });
            }
            let sensors = *lists.entry(list).or_insert_with(|| half_hash_of_list(self.sensors(no)));
            write_measure(bytes, [self.body.form_hashes[form as usize], sensors], tightest, &feeds)
        })
    }
}
