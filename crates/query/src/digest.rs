//! Names a layout by its content.
//!
//! The digest is a sum, with one term for each measure and one for each feed. So the root can follow a change of queries
//! by the terms that come and go, though it keeps only an [`crate::Outline`]. A sum says nothing of order, but a sound
//! layout's order follows from what is in it.

use std::sync::Arc;

use foldhash::{HashMap, HashMapExt};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Allowance, Feed, Layout, SensorNo, Version};

/// Hashes of all that twins agree on.
#[derive(Clone, Copy)]
pub(crate) struct Identity {
    /// Of the recipe and the predicates, which many measures of a depot have alike.
    pub form: u64,
    pub sensors: u64,
}

impl Layout {
    pub fn digest(&self) -> u64 {
        whole_digest(
            (self.version, self.fleet),
            hash(&mut Vec::new(), &self.head()),
            self.measures_digest(&self.identities()),
        )
    }

    /// Everything but the measures and which of them slide, the branches and the two versions.
    /// The first part is the bulk, and does not depend on when the fleet was changed.
    pub(crate) fn head(&self) -> (impl Serialize, impl Serialize) {
        let Layout {
            version: _,
            fleet: _,
            mappings,
            sensors,
            monitors,
            ended,
            revived,
            measures: _,
            predicates: _,
            lineage,
            branches: _,
            stays,
            stale_after,
            site,
            history,
            sliding: _,
        } = self;
        ((mappings, sensors, lineage, monitors), (stays, ended, revived, stale_after, site, history))
    }

    pub(crate) fn measures_digest(&self, identities: &[Identity]) -> u64 {
        let measures = self.measures.iter().zip(identities);
        let terms = measures.map(|(it, &identity)| measure_term(identity, it.tightest, it.feeds.iter().copied()));
        terms.fold(0, u64::wrapping_add)
    }

    /// By measure. What measures share in memory is hashed once.
    pub(crate) fn identities(&self) -> Vec<Identity> {
        let (mut buffer, mut recipes, mut lists) =
            (Vec::new(), HashMap::new(), HashMap::with_capacity(self.measures.len() / 4));
        let predicates = Vec::from_iter(self.predicates.iter().map(|predicate| hash(&mut buffer, predicate)));
        let identities = self.measures.iter().map(|measure| {
            let recipe =
                *recipes.entry(Arc::as_ptr(&measure.recipe)).or_insert_with(|| hash(&mut buffer, &measure.recipe));
            let born = measure.rule.every.and(measure.feeds.first()).map_or(0, |feed| feed.born);
            let filter = measure.filter.iter().map(|&no| predicates.get(no as usize).copied().unwrap_or(0));
            let sensors = *lists
                .entry(Arc::as_ptr(&measure.sensors))
                .or_insert_with(|| hash_of_list(&mut buffer, &measure.sensors));
            Identity { form: filter.fold(recipe.wrapping_add(born.into()), |sum, it| mix([sum, it])), sensors }
        });
        identities.collect()
    }
}

pub(crate) fn whole_digest((version, fleet): (Version, Version), head: u64, measures: u64) -> u64 {
    mix([version.into(), fleet.into(), head]).wrapping_add(measures)
}

/// What a measure with these feeds adds to the digest.
pub(crate) fn measure_term(identity: Identity, tightest: Allowance, feeds: impl Iterator<Item = Feed>) -> u64 {
    let identity = mix([identity.form, identity.sensors]);
    let of_feed = |Feed { cell, born }| {
        mix([identity.wrapping_add(born.into()), u64::from(cell.query) << 32 | u64::from(cell.group)])
    };
    feeds.map(of_feed).fold(mix([tightest, identity]), u64::wrapping_add)
}

pub(crate) fn hash_of_list(buffer: &mut Vec<u8>, sensors: &[SensorNo]) -> u64 {
    buffer.clear();
    buffer.extend(sensors.iter().flat_map(|no| no.to_le_bytes()));
    xxh3_64(buffer)
}

fn mix<const N: usize>(words: [u64; N]) -> u64 {
    xxh3_64(words.map(u64::to_le_bytes).as_flattened())
}

fn hash(buffer: &mut Vec<u8>, value: &impl Serialize) -> u64 {
    buffer.clear();
    *buffer = postcard::to_extend(value, std::mem::take(buffer)).expect("a layout can be serialised");
    xxh3_64(buffer)
}
