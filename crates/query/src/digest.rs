//! Names a layout by its content.
//!
//! The digest is a sum, with one term for each measure and one for each feed. So the root can follow a change of queries
//! by the terms that come and go, though it keeps only an [`crate::Outline`]. A sum says nothing of order, but a sound
//! layout's order follows from what is in it.

use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Allowance, Feed, Layout};

impl Layout {
    pub fn digest(&self) -> u64 {
        self.head_digest().wrapping_add(self.measures_digest(&self.identities()))
    }

    /// Of everything but the measures.
    pub(crate) fn head_digest(&self) -> u64 {
        let Layout {
            version,
            fleet,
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
        } = self;
        let of_ended = if ended.is_empty() { 0 } else { hash(&mut Vec::new(), ended) };
        let of_revived = if revived.is_empty() { 0 } else { hash(&mut Vec::new(), &(0, revived)) };
        hash(&mut Vec::new(), &(version, fleet, mappings, sensors, lineage, monitors, stays, site))
            .wrapping_add(of_ended)
            .wrapping_add(of_revived)
            .wrapping_add(if stale_after.is_quiet() { hash(&mut Vec::new(), stale_after) } else { 0 })
    }

    pub(crate) fn measures_digest(&self, identities: &[u64]) -> u64 {
        let measures = self.measures.iter().zip(identities);
        let terms = measures.map(|(it, &identity)| measure_term(identity, it.tightest, it.feeds.iter().copied()));
        terms.fold(0, u64::wrapping_add)
    }

    /// For each measure, a hash of all that twins agree on.
    pub(crate) fn identities(&self) -> Vec<u64> {
        let mut buffer = Vec::new();
        let predicates: Vec<u64> = self.predicates.iter().map(|predicate| hash(&mut buffer, predicate)).collect();
        let mut filter = Vec::new();
        let identities = self.measures.iter().map(|measure| {
            filter.clear();
            filter.extend(measure.filter.iter().map(|&no| predicates.get(no as usize).map(|it| it.to_le_bytes())));
            let born = measure.rule.every.and(measure.feeds.first()).map(|feed| feed.born);
            hash(&mut buffer, &(&measure.recipe, born, &measure.sensors, &filter))
        });
        identities.collect()
    }
}

/// What a measure with these feeds adds to the digest.
pub(crate) fn measure_term(identity: u64, tightest: Allowance, feeds: impl Iterator<Item = Feed>) -> u64 {
    let term = |words: &[u64]| words.iter().fold(identity, |sum, word| mix(sum, *word));
    let of_feed = |Feed { cell, born }| term(&[cell.query.into(), cell.group.into(), born.into()]);
    feeds.map(of_feed).fold(term(&[tightest]), u64::wrapping_add)
}

fn mix(a: u64, b: u64) -> u64 {
    xxh3_64([a.to_le_bytes(), b.to_le_bytes()].as_flattened())
}

fn hash(buffer: &mut Vec<u8>, value: &impl Serialize) -> u64 {
    buffer.clear();
    *buffer = postcard::to_extend(value, std::mem::take(buffer)).expect("a layout can be serialised");
    xxh3_64(buffer)
}
