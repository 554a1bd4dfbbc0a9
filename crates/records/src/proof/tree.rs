//! The hashes that lead from records to what their depot has signed. Archives keep proofs for good, so none of this may ever change.

use std::ops::Range;
use std::slice;

use ring::digest::{SHA256, digest};
use tiertrack_query::{Batch, CutOff, Mark, Names, Proof, Reading, ShortHash};

/// The first byte of what is hashed, so that no kind can pass for another.
const NODE: u8 = 0;
const READING: u8 = 1;
const OTHER: u8 = 2;
const NAMED: u8 = 3;

fn hash(bytes: &[u8]) -> ShortHash {
    *digest(&SHA256, bytes).as_ref().first_chunk().expect("it has 32 bytes")
}

fn node(left: ShortHash, right: ShortHash) -> ShortHash {
    let mut bytes = [NODE; 33];
    bytes[1..].copy_from_slice([left, right].as_flattened());
    hash(&bytes)
}

/// One for each record. It has the mark before the record, so no record can be put in another place or behind another boot.
pub fn leaves(mut mark: Mark, batches: &[Batch]) -> Vec<ShortHash> {
    let (mut leaves, mut bytes) = (Vec::with_capacity(batches.iter().map(Batch::len).sum()), Vec::new());
    for batch @ Batch { logged_at, boot, readings, others } in batches {
        for place in 0..batch.len() {
            bytes.clear();
            bytes.push(if place < readings.len() { READING } else { OTHER });
            bytes.extend_from_slice(&mark.count.to_le_bytes());
            bytes.extend_from_slice(&mark.boot.to_le_bytes());
            bytes.extend_from_slice(&boot.to_le_bytes());
            bytes.extend_from_slice(&logged_at.to_le_bytes());
            if let Some(Reading { sensor, time, value }) = readings.get(place) {
                bytes.extend_from_slice(&sensor.to_le_bytes());
                bytes.extend_from_slice(&time.to_le_bytes());
                bytes.extend_from_slice(&value.to_le_bytes());
            } else {
                bytes = postcard::to_extend(&others[place - readings.len()], bytes).expect("records can be serialised");
            }
            leaves.push(hash(&bytes));
            mark = Mark { count: mark.count.saturating_add(1), boot: *boot };
        }
    }
    leaves
}

/// What a depot signs for a chain that ends in this hash.
pub fn signed_hash(end: ShortHash, names: &Names) -> ShortHash {
    hash(&[&[NAMED][..], &end, &names.hash].concat())
}

/// `None` if the proof does not fit so many records.
pub fn chain_end(proof: &Proof, leaves: &[ShortHash]) -> Option<ShortHash> {
    climb(proof, leaves, 0..leaves.len() as u64).map(|it| it.0)
}

/// The proof of only those at these places.
pub fn narrowed(proof: &Proof, leaves: &[ShortHash], part: Range<u64>) -> Option<Proof> {
    climb(proof, leaves, part).map(|it| it.1)
}

fn climb(proof: &Proof, leaves: &[ShortHash], part: Range<u64>) -> Option<(ShortHash, Proof)> {
    if leaves.is_empty() || proof.records() != leaves.len() as u64 || proof.links.contains(&0) {
        return None;
    }
    let first = proof.before.records;
    let kept = first + part.start..first + part.end;
    let given = [&proof.before, &proof.after].map(|side| side.hashes.iter());
    let mut climber =
        Climber { leaves, held: first..first + proof.records(), given, kept, cut_off: Default::default() };
    let (mut chain, mut start) = (proof.prior, 0);
    let (mut prior, mut passed_links, mut passed_records) = (proof.prior, 0, 0);
    for &link in &proof.links {
        let end = start + u64::from(link);
        (chain, start) = (node(chain, climber.subtree(start..end, false)?), end);
        if end <= climber.kept.start {
            (prior, passed_links, passed_records) = (chain, passed_links + 1, end);
            climber.cut_off[0].clear();
        }
    }
    let Climber { cut_off: [before, after], kept, .. } = climber;
    let before = CutOff { records: kept.start - passed_records, hashes: before };
    let after = CutOff { records: start - kept.end, hashes: after };
    let (links, signature) = (proof.links[passed_links..].to_vec(), proof.signature.clone());
    Some((chain, Proof { chain: proof.chain, prior, links, before, after, names: proof.names.clone(), signature }))
}

/// Places count from the start of the first link. Each pair is for what lies before a range, and after it.
struct Climber<'a> {
    leaves: &'a [ShortHash],
    held: Range<u64>,
    given: [slice::Iter<'a, ShortHash>; 2],
    kept: Range<u64>,
    cut_off: [Vec<ShortHash>; 2],
}

impl Climber<'_> {
    fn subtree(&mut self, Range { start, end }: Range<u64>, is_within_cut_off: bool) -> Option<ShortHash> {
        let side_of = |range: &Range<u64>| if end <= range.start { Some(0) } else { (start >= range.end).then_some(1) };
        let cut_off = side_of(&self.kept);
        let hash = match side_of(&self.held) {
            Some(side) => *self.given[side].next()?,
            None if end - start == 1 => self.leaves[(start - self.held.start) as usize],
            None => {
                let middle = start.midpoint(end);
                node(self.subtree(start..middle, cut_off.is_some())?, self.subtree(middle..end, cut_off.is_some())?)
            }
        };
        if let Some(side) = cut_off.filter(|_| !is_within_cut_off) {
            self.cut_off[side].push(hash);
        }
        Some(hash)
    }
}
