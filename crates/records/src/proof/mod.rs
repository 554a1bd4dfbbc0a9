//! Making, cutting and joining the [`Proof`]s in a copy of a depot's log.
//!
//! **Every stretch proves itself,** so it can be checked as it comes, whoever held it and whatever else is lost. Whoever cuts a stretch
//! must first [`part_at`] that place, which takes no key.

mod coder;
mod joining;
mod tree;

use std::ops::Range;
use std::sync::Arc;

use tiertrack_query::{Batch, Mark, NameDigest, Names, Proof, ShortHash, Signature, Stretch, Time};

pub(crate) use self::coder::ProofCoder;
pub use self::joining::{Joiner, join_proofs};

/// Signs the stretches that a depot sends, as one chain for as long as each follows the last in one boot.
#[derive(Default)]
pub struct Chain {
    number: u64,
    end: Option<(Mark, ShortHash)>,
    sensors: Arc<[NameDigest]>,
    /// As few of those as its links need, so that a hub which has yet to hear of a later sensor can spell them out.
    names: Names,
}

impl Chain {
    /// Says which sensor each number is from now on.
    pub fn name(&mut self, sensors: &Arc<[NameDigest]>) {
        if !Arc::ptr_eq(&self.sensors, sensors) && std::mem::replace(&mut self.sensors, sensors.clone()) != *sensors {
            self.end = None;
        }
    }

    /// `fresh` is for a new chain, and must never have been given before.
    pub fn prove(&mut self, stretch: &mut Stretch, fresh: u64, sign: impl FnOnce(ShortHash) -> Signature) {
        // Whoever joins proofs must never make one that reaches over two stretches.
        let prior = self.end.filter(|end| end.0 == stretch.parent && end.0.boot == stretch.boot()).map(|end| end.1);
        self.number = prior.map_or(fresh, |_| self.number);
        let links = vec![stretch.len() as u32];
        let needed = stretch.batches.iter().flat_map(Batch::sensors).max().map_or(0, |last| usize::from(last) + 1);
        if prior.is_none() || needed > self.names.count as usize {
            self.names = Names::of(&self.sensors[..needed.min(self.sensors.len())]);
        }
        let (chain, prior, names) = (self.number, prior.unwrap_or_default(), self.names.clone());
        let proof = Proof { chain, prior, links, names, ..Proof::default() };
        let hash = tree::chain_end(&proof, &tree::leaves(stretch.parent, &stretch.batches));
        self.end = hash.map(|hash| (stretch.end(), hash));
        if let Some((last, hash)) = stretch.batches.last_mut().zip(hash) {
            last.set_proof(Some(Proof { signature: sign(tree::signed_hash(hash, &proof.names)), ..proof }));
        }
    }
}

/// Consecutive batches of a stretch: all that one proof is for, or some that have none.
pub struct Run<'a> {
    parent: Mark,
    /// Among the stretch's batches.
    pub places: Range<usize>,
    pub batches: &'a [Batch],
    pub proof: Option<&'a Proof>,
}

impl Run<'_> {
    /// What its proof's signature must be of, if these records are true.
    pub fn signed_hash(&self) -> Option<ShortHash> {
        let end = tree::chain_end(self.proof?, &tree::leaves(self.parent, self.batches))?;
        Some(tree::signed_hash(end, &self.proof?.names))
    }
}

/// All of a stretch, the last run first.
pub fn runs(stretch: &Stretch) -> impl Iterator<Item = Run<'_>> {
    let (mut start, mut count) = (stretch.batches.len(), stretch.end().count);
    std::iter::from_fn(move || {
        let (end, mut records) = (start, 0);
        let proof = stretch.batches[..end].last()?.proof();
        let claimed = proof.map_or(u64::MAX, Proof::records);
        while start == end || (start > 0 && records < claimed && stretch.batches[start - 1].proof().is_none()) {
            start -= 1;
            records += stretch.batches[start].len() as u64;
        }
        count = count.saturating_sub(records);
        let parent = if start == 0 { stretch.parent } else { Mark { count, boot: stretch.boot() } };
        let proof = proof.filter(|_| records == claimed);
        Some(Run { parent, places: start..end, batches: &stretch.batches[start..end], proof })
    })
}

/// Makes two of any proof that reaches across the mark with this count.
pub fn part_at(stretch: &mut Stretch, count: u64) {
    let Some(Run { parent, places, batches, proof: Some(proof) }) = runs(stretch).find(|run| run.parent.count < count)
    else {
        return;
    };
    let (mut kept, all) = (count - parent.count, proof.records());
    if kept >= all {
        return;
    }
    let leaves = tree::leaves(parent, batches);
    let [head, tail] = [0..kept, kept..all].map(|part| tree::narrowed(proof, &leaves, part));
    stretch.batches[places.end - 1].set_proof(tail);
    let mut place = places.start;
    while kept > stretch.batches[place].len() as u64 {
        kept -= stretch.batches[place].len() as u64;
        place += 1;
    }
    let batch = &stretch.batches[place];
    let mut parts = [batch.part(0, kept as usize), batch.part(kept as usize, batch.len())];
    parts[0].set_proof(head);
    stretch.batches.splice(place..=place, parts.into_iter().filter(|part| !part.is_empty()));
}

/// The count of the stretch's mark at the end of this log time.
pub fn count_at(stretch: &Stretch, time: Time) -> u64 {
    stretch.batches.iter().take_while(|batch| batch.logged_at <= time).fold(stretch.parent, Mark::after).count
}

/// The same as [`part_at`], at the end of a log time.
pub fn part_at_time(stretch: &mut Stretch, time: Time) {
    part_at(stretch, count_at(stretch, time));
}

/// Leaves the records as they are in their depot's log.
pub fn strip(stretches: &mut [Stretch]) {
    stretches.iter_mut().flat_map(|stretch| &mut stretch.batches).for_each(|batch| batch.set_proof(None));
}

#[cfg(test)]
mod tests;
