//! Signing what goes to the hubs, and judging what comes back by who signed it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use tiertrack_protocol::authorship::{Authorship, sign_records};
use tiertrack_protocol::relay::Body;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_query::{Base, Batch, Doubt, Extract, Log, NameDigest, Names, Record, SensorNo, Stretch, Time};
use tiertrack_records::proof::{Chain, runs, strip};

use super::Depot;
use super::numbering::Numbering;
use super::snapshots::Snapshots;
use super::supply::Purpose;

/// The roots' word comes only with a welcome, so the waits between tries grow from the first of these to the second.
const TELL_AGAIN: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(3600));

#[derive(Default)]
pub(super) struct Signer {
    /// That of the reports is under `None`.
    chains: BTreeMap<Option<Purpose>, Chain>,
    signed: u64,
    /// The digests of the sensors' names, and what they were worked out from.
    sensors: (Arc<[NameDigest]>, Arc<Numbering>),
    /// The log times up to which the roots, and an operator, say that copies need no signature.
    pub unsigned_to: Option<Time>,
    believed_to: Option<Time>,
    /// When the roots are next told that they believe too little, and how long the last wait was.
    tell: (Mono, Duration),
}

impl<L: Log> Depot<L> {
    pub(super) fn sign(&mut self, purpose: Option<Purpose>, records: &mut Extract) {
        let Depot { signer, numbering, .. } = self;
        if !Arc::ptr_eq(&signer.sensors.1, numbering) {
            // A hub knows no name for a sensor that the catalog lacks.
            let sensors = numbering.layout.sensors.iter().zip(0..=SensorNo::MAX);
            let names = sensors.map(|(sensor, no)| numbering.at_root(no).map_or("", |_| &sensor.name));
            signer.sensors = (names.map(Names::digest).collect(), numbering.clone());
        }
        let chain = signer.chains.entry(purpose).or_default();
        chain.name(&signer.sensors.0);
        for stretch in &mut records.stretches {
            signer.signed += 1;
            sign_records(&*self.notary, chain, self.boot.wrapping_add(signer.signed), stretch);
        }
    }

    /// Has it take copies up to this log time for its own, though it cannot know their signatures.
    pub fn believing_unsigned_to(mut self, time: Option<Time>) -> Depot<L> {
        self.signer.believed_to = time;
        self
    }

    /// Roots that were upgraded from an older backup cannot know that this log had gone ahead since. Call while there is a session.
    pub(super) fn tell_of_unsigned_copies(&mut self, mono: Mono) {
        let left = self.note.as_ref().and_then(|note| note.left_unsigned_to);
        if let Some(to) = left.filter(|&to| self.signer.unsigned_to.is_some_and(|it| it < to))
            && mono >= self.signer.tell.0
        {
            let wait = (2 * self.signer.tell.1).clamp(TELL_AGAIN.0, TELL_AGAIN.1);
            self.signer.tell = (mono + wait, wait);
            self.ask_roots(mono, Body::LeftUnsigned(to));
        }
    }

    pub(super) fn authorship(&self) -> Authorship {
        let unsigned_to = self.signer.unsigned_to.max(self.signer.believed_to).unwrap_or(-1);
        Authorship { notary: self.notary.clone(), depot: self.notary.name(), unsigned_to }
    }

    /// The older totals that a rebuild took in their place may lack a query whose past nobody holds. Returns whether there were any.
    pub(super) fn fall_back_on_doubted_totals(&mut self) -> io::Result<bool> {
        let base = self.fetcher.doubted.as_ref().and_then(|it| Base::from_bytes(&it.bytes));
        let Some(Base { time, totals: Some(totals), .. }) = base else { return Ok(false) };
        tracing::warn!(time, "starting from totals that a revoked key has signed, since the log before them is gone");
        self.log.save_totals(time, &totals)?;
        (self.snapshots, self.fetcher.doubted) = (Snapshots::load(&self.log), None);
        Ok(true)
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
