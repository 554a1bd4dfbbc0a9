//! Signing what goes to the hubs, and judging what comes back by who signed it.

use std::collections::BTreeMap;

use tiertrack_protocol::authorship::{Authorship, sign_records};
use tiertrack_protocol::signing::Notary;
use tiertrack_query::{Batch, Doubt, Extract, Log, Record, Stretch, Time};
use tiertrack_records::proof::{Chain, runs, strip};

use super::Depot;
use super::supply::Purpose;

#[derive(Default)]
pub(super) struct Signer {
    /// That of the reports is under `None`.
    chains: BTreeMap<Option<Purpose>, Chain>,
    signed: u64,
    /// The log times up to which the roots, and an operator, say that copies need no signature.
    pub unsigned_to: Option<Time>,
    believed_to: Option<Time>,
}

impl Signer {
    pub fn sign(&mut self, notary: &dyn Notary, boot: u64, purpose: Option<Purpose>, records: &mut Extract) {
        for stretch in &mut records.stretches {
            self.signed += 1;
            sign_records(notary, self.chains.entry(purpose).or_default(), boot.wrapping_add(self.signed), stretch);
        }
    }
}

impl<L: Log> Depot<L> {
    /// Has it take copies up to this log time for its own, though it cannot know their signatures.
    pub fn believing_unsigned_to(mut self, time: Option<Time>) -> Depot<L> {
        self.signer.believed_to = time;
        self
    }

    pub(super) fn authorship(&self) -> Authorship {
        let unsigned_to = self.signer.unsigned_to.max(self.signer.believed_to).unwrap_or(-1);
        Authorship { notary: self.notary.clone(), depot: self.notary.name(), unsigned_to }
    }

    /// Records that hubs hold off this log. Those under a revoked key may be a lost machine's last, or a thief's. Only an operator
    /// can tell, so their readings are made pending, and nothing else in them is heeded.
    pub(super) fn take_stranded(&mut self) -> Vec<Stretch> {
        let mut stretches = self.fetcher.take_stranded();
        let is_revoked = |serial| self.config().is_some_and(|config| config.revoked.contains(&serial));
        for stretch in &mut stretches {
            let doubted = runs(stretch).filter(|run| run.proof.is_some_and(|it| is_revoked(it.signature.serial)));
            for place in Vec::from_iter(doubted.flat_map(|run| run.places)) {
                put_in_doubt(&mut stretch.batches[place]);
            }
        }
        strip(&mut stretches);
        stretches
    }
}

fn put_in_doubt(batch: &mut Batch) {
    let pending = batch
        .others
        .iter()
        .filter_map(|it| if let Record::Pending { reading, .. } = it { Some(*reading) } else { None });
    let readings = Vec::from_iter(batch.counted().chain(pending));
    batch.readings.clear();
    // It says which sensors their numbers mean.
    batch.others.retain(|record| matches!(record, Record::Heard(_)));
    batch.others.extend(readings.into_iter().map(|reading| Record::Pending { reading, doubt: Doubt::Key }));
}
