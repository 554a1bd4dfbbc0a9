//! A chain's last signature speaks for all its links, so those who keep a copy drop nearly all the others. That takes no key and no hashing.

use tiertrack_query::{Batch, Proof, Record};

/// A proof that is cut has a hash for each link after the cut, and a slow link's piece is only a kilobyte.
const MOST_LINKS: usize = 64;
/// To cut a proof is to hash all its records, which for so many takes a few milliseconds.
const MOST_RECORDS: u64 = 8192;

/// Joins the proofs in a run of batches that is seen one batch at a time. `T` is whatever else a batch has.
pub struct Joiner<T> {
    /// From the batch with the last proof on, while that may yet be joined to the next.
    waiting: Vec<(T, Vec<Record>)>,
    records_since: u64,
}

impl<T> Default for Joiner<T> {
    fn default() -> Joiner<T> {
        Joiner { waiting: Vec::new(), records_since: 0 }
    }
}

impl<T> Joiner<T> {
    /// Takes a batch of so many records, and its other records. Returns those that are final.
    pub fn push(&mut self, records: usize, batch: T, mut others: Vec<Record>) -> Vec<(T, Vec<Record>)> {
        self.records_since += records as u64;
        let mut done = Vec::new();
        if let Some(Record::Proof(next)) = others.last_mut() {
            if let Some((_, earlier)) = self.waiting.first_mut().filter(|_| next.records() == self.records_since)
                && let Some(both) = Proof::ending(earlier).and_then(|first| joined(first, next))
            {
                earlier.pop();
                **next = both;
            }
            (done, self.records_since) = (self.finish(), 0);
        } else if self.records_since > MOST_RECORDS {
            done = self.finish();
        }
        self.waiting.push((batch, others));
        done
    }

    pub fn finish(&mut self) -> Vec<(T, Vec<Record>)> {
        std::mem::take(&mut self.waiting)
    }
}

/// Of consecutive batches.
pub fn join_proofs(batches: Vec<Batch>) -> Vec<Batch> {
    let (mut joiner, mut done) = (Joiner::default(), Vec::with_capacity(batches.len()));
    for mut batch in batches {
        let (records, others) = (batch.len(), std::mem::take(&mut batch.others));
        done.extend(joiner.push(records, batch, others));
    }
    done.into_iter().chain(joiner.finish()).map(|(batch, others)| Batch { others, ..batch }).collect()
}

fn joined(first: &Proof, next: &Proof) -> Option<Proof> {
    if (first.chain, first.signature.serial) != (next.chain, next.signature.serial) {
        return None;
    }
    // The links that both have a part of, or a hash for.
    let (mut links, mut shared) = (first.links.clone(), first.after.records.checked_add(next.before.records)?);
    while shared > 0 {
        shared = shared.checked_sub(links.pop()?.into())?;
    }
    links.extend(&next.links);
    let both = Proof { prior: first.prior, links, before: first.before.clone(), ..next.clone() };
    (both.links.len() <= MOST_LINKS && both.records() <= MOST_RECORDS).then_some(both)
}
