//! A depot signs the records and totals that it gives to hubs, and nobody believes a copy that it has not signed.
//!
//! Any key that the network has issued under the depot's name will do, since a machine that replaces a lost one has a new key.
//! That includes a revoked key: what it signed may well be true, and may have counted.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Batch, Mark, Stretch, Time};
use tiertrack_records::fetch::{Answer, Ask, Totals};
use tiertrack_records::proof::{Chain, Run, runs};

use crate::signing::{Author, Hash, Notary, Purpose, Signature, hash_of};
use crate::timing::READING_AHEAD;

const RECORDS: Purpose = Purpose("records 1");
const TOTALS: Purpose = Purpose("totals 1");

/// `fresh` is as for [`Chain::prove`].
pub fn sign_records(notary: &dyn Notary, chain: &mut Chain, fresh: u64, stretch: &mut Stretch) {
    chain.prove(stretch, fresh, |hash| notary.sign(RECORDS, &hash_of(&hash)));
}

/// Adds a signature and its length to their bytes. Whoever reads those stops before it.
pub fn sign_totals(notary: &dyn Notary, mut totals: Totals) -> Totals {
    let signature = notary.sign(TOTALS, &hash_of_totals(totals.time, totals.mark, &totals.bytes));
    let signature = postcard::to_stdvec(&signature).expect("a signature can be serialised");
    totals.bytes.extend(&signature);
    totals.bytes.extend((signature.len() as u16).to_le_bytes());
    totals
}

fn hash_of_totals(time: Time, mark: Mark, bytes: &[u8]) -> Hash {
    hash_of(&(time, mark, bytes))
}

/// What was signed, and the signature.
fn parts_of(totals: &Totals) -> Option<(&[u8], Signature)> {
    let (rest, length) = totals.bytes.split_last_chunk()?;
    let (signed, signature) = rest.split_at(rest.len().checked_sub(u16::from_le_bytes(*length).into())?);
    Some((signed, postcard::from_bytes(signature).ok()?))
}

/// The serial of the key that they say they are signed with.
pub fn signer_of(totals: &Totals) -> Option<u64> {
    parts_of(totals).map(|(_, signature)| signature.serial)
}

/// The log times up to which hubs and the archive may have copies from an earlier release, which signed nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unsigned {
    pub to: Time,
    /// Later times for the few depots whose logs were ahead, by name. A hub needs them all, since it may keep a copy of any log.
    pub ahead: BTreeMap<String, Time>,
}

impl Unsigned {
    pub const NONE: Unsigned = Unsigned { to: -1, ahead: BTreeMap::new() };

    pub fn at(&self, depot: &str) -> Time {
        self.ahead.get(depot).map_or(self.to, |&own| own.max(self.to))
    }
}

/// Tells what one depot has made from what others say that it has.
pub struct Authorship {
    pub notary: Arc<dyn Notary>,
    pub depot: String,
    /// What was logged by this time needs no signature, since an earlier release may have copied it.
    pub unsigned_to: Time,
}

impl Authorship {
    pub fn has_made(&self, stretches: &[Stretch]) -> bool {
        stretches.iter().flat_map(runs).all(|run| self.has_made_run(&run))
    }

    pub fn has_made_run(&self, run: &Run) -> bool {
        self.needs_no_signature(run) || self.has_signed_run(run)
    }

    pub fn needs_no_signature(&self, run: &Run) -> bool {
        let latest = self.unsigned_to.saturating_add(READING_AHEAD.as_millis());
        let is_old = |batch: &Batch| batch.logged_at <= self.unsigned_to && batch.counted().all(|it| it.time <= latest);
        run.batches.iter().all(is_old)
    }

    pub fn has_signed_run(&self, run: &Run) -> bool {
        run.proof.zip(run.signed_hash()).is_some_and(|it| self.has_signed(RECORDS, &hash_of(&it.1), &it.0.signature))
    }

    pub fn has_saved(&self, totals: &Totals) -> bool {
        let is_signed = |(bytes, it)| self.has_signed(TOTALS, &hash_of_totals(totals.time, totals.mark, bytes), &it);
        totals.time <= self.unsigned_to || parts_of(totals).is_some_and(is_signed)
    }

    /// Whether a holder's answer has nothing that is known not to be the depot's. Totals can be judged only when they are whole,
    /// and a choice of batches by their readings' own times has no proof.
    pub fn allows(&self, ask: Ask, answer: &Answer) -> bool {
        match (ask, answer) {
            (Ask::Records { filter, .. }, _) if filter.own_times.is_some() => true,
            (_, Answer::Records(traced)) => self.has_made(&traced.stretches),
            (_, Answer::Totals(part)) if part.is_last() => {
                part.clone().into_totals().is_none_or(|it| self.has_saved(&it))
            }
            _ => true,
        }
    }

    fn has_signed(&self, purpose: Purpose, hash: &Hash, signature: &Signature) -> bool {
        self.notary.has_signed(Author::Depot(&self.depot), purpose, hash, signature)
    }
}
