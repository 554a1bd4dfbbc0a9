//! What shows that records in a copy are their depot's own. `docs/formats/records.md` has the scheme.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Batch, Record, SensorNo, hash_of};

/// The first half of a SHA-256. To forge a record takes a second preimage.
pub type ShortHash = [u8; 16];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature {
    /// Of the signer's certificate. It is for the reader to see that this is not revoked.
    pub serial: u64,
    /// That certificate, and then any issuer's, in DER.
    pub signer: Arc<[u8]>,
    pub bytes: Arc<[u8]>,
}

/// A depot's signature, with the hashes that lead to it from the records just before this.
///
/// Each stretch that a depot sends is a **link**: a hash tree of its records. Consecutive links make a chain, whose end it signs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    /// Proofs with the same number here can be joined.
    pub chain: u64,
    /// Of the chain before the first link.
    pub prior: ShortHash,
    /// How many records each has.
    pub links: Vec<u32>,
    /// What has been cut off the first link's start, and off the chain's end.
    pub before: CutOff,
    pub after: CutOff,
    pub names: Names,
    pub signature: Signature,
}

/// The start of the SHA-256 of a sensor's name.
pub type NameDigest = [u8; 8];

/// Which sensors a proof's records are of, since those have only numbers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Names {
    /// It speaks for the numbers below this.
    pub count: u32,
    /// Of their digests. It is signed with the records.
    pub hash: ShortHash,
    /// Empty outside the archive. Nodes know the names, and its readers do not.
    pub digests: Arc<[NameDigest]>,
}

impl Names {
    pub fn digest(name: &str) -> NameDigest {
        *hash_of(&name).first_chunk().expect("it has 32 bytes")
    }

    pub fn of(digests: &[NameDigest]) -> Names {
        let hash = *hash_of(&digests).first_chunk().expect("it has 32 bytes");
        Names { count: digests.len() as u32, hash, digests: Arc::default() }
    }

    /// With the digests of these names, which are by number.
    pub fn spelled_out(&self, names: &[String]) -> Names {
        Names { digests: names.iter().take(self.count as usize).map(|name| Names::digest(name)).collect(), ..*self }
    }

    pub fn has_true_digests(&self) -> bool {
        Names::of(&self.digests).hash == self.hash
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutOff {
    pub records: u64,
    /// Of the largest subtrees that have no others, in order.
    pub hashes: Vec<ShortHash>,
}

impl Proof {
    /// How many records it proves.
    pub fn records(&self) -> u64 {
        let all: u64 = self.links.iter().copied().map(u64::from).sum();
        all.saturating_sub(self.before.records).saturating_sub(self.after.records)
    }

    /// The one that ends a batch with these other records.
    pub fn ending(others: &[Record]) -> Option<&Proof> {
        if let Record::Proof(proof) = others.last()? { Some(proof) } else { None }
    }
}

impl Batch {
    pub fn proof(&self) -> Option<&Proof> {
        Proof::ending(&self.others)
    }

    /// The number of each sensor that it has a reading of, whether that counts or not.
    pub fn sensors(&self) -> impl Iterator<Item = SensorNo> {
        let others = self.others.iter().filter_map(|record| match *record {
            Record::Late { reading, .. } | Record::Pending { reading, .. } => Some(reading.sensor),
            Record::Rejected { sensor, .. } => Some(sensor),
            _ => None,
        });
        self.readings.iter().map(|reading| reading.sensor).chain(others)
    }

    pub fn set_proof(&mut self, proof: Option<Proof>) {
        self.others.pop_if(|last| matches!(last, Record::Proof(_)));
        self.others.extend(proof.map(|proof| Record::Proof(proof.into())));
    }
}
