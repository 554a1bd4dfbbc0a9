//! Hashes and signatures do not compress. All the rest of a proof is nearly always as in the last, certificate included.

use tiertrack_query::{CutOff, Names, Proof, SensorNo, Signature};
use tiertrack_range::RangeCoder;
use tiertrack_range::adaptive::Odds;

use crate::{Field, Malformed, spend};

/// Of links, of hashes, and of the bytes in a certificate.
const LONGEST_LIST: usize = 4096;

#[derive(Default)]
pub struct ProofCoder {
    chain: Field,
    link: Field,
    cut_off: [Field; 2],
    serial: Field,
    lengths: [Field; 5],
    signer: std::sync::Arc<[u8]>,
    is_same_signer: Odds,
    names: Names,
    are_same_names: Odds,
    name_counts: [Field; 2],
}

impl ProofCoder {
    pub fn code(&mut self, coder: &mut RangeCoder, given: &Proof, allowance: &mut usize) -> Result<Proof, Malformed> {
        let chain = self.chain.code(coder, given.chain as i64) as u64;
        let serial = self.serial.code(coder, given.signature.serial as i64) as u64;
        let prior = given.prior.map(|byte| coder.byte(byte));
        let [of_links, of_signer, of_bytes, of_hashes @ ..] = &mut self.lengths;
        let links =
            list(coder, of_links, allowance, &given.links, |coder, it| self.link.code(coder, it.into()) as u32)?;
        let [before, after] = [(0, &given.before), (1, &given.after)].map(|(side, given)| {
            let records = self.cut_off[side].code(coder, given.records as i64) as u64;
            list(coder, &mut of_hashes[side], allowance, &given.hashes, |coder, it| it.map(|byte| coder.byte(byte)))
                .map(|hashes| CutOff { records, hashes })
        });
        if !self.is_same_signer.code(coder, given.signature.signer == self.signer) {
            self.signer = list(coder, of_signer, allowance, &given.signature.signer, RangeCoder::byte)?.into();
        }
        let bytes = list(coder, of_bytes, allowance, &given.signature.bytes, RangeCoder::byte)?.into();
        let signature = Signature { serial, signer: self.signer.clone(), bytes };
        if !self.are_same_names.code(coder, given.names == self.names) {
            let [of_count, of_digests] = &mut self.name_counts;
            let count = of_count.code(coder, given.names.count.into()) as u32;
            let (hash, given) = (given.names.hash.map(|byte| coder.byte(byte)), &given.names.digests);
            let length = spend(allowance, of_digests.code(coder, given.len() as i64), 1 << SensorNo::BITS)?;
            let digest = |place| given.get(place).copied().unwrap_or([0; 8]).map(|byte| coder.byte(byte));
            self.names = Names { count, hash, digests: (0..length).map(digest).collect() };
        }
        Ok(Proof { chain, prior, links, before: before?, after: after?, names: self.names.clone(), signature })
    }
}

fn list<'a, T: Copy + Default>(
    coder: &mut RangeCoder<'a>,
    length: &mut Field,
    allowance: &mut usize,
    given: &[T],
    mut item: impl FnMut(&mut RangeCoder<'a>, T) -> T,
) -> Result<Vec<T>, Malformed> {
    let length = spend(allowance, length.code(coder, given.len() as i64), LONGEST_LIST)?;
    Ok((0..length).map(|place| item(coder, given.get(place).copied().unwrap_or_default())).collect())
}
