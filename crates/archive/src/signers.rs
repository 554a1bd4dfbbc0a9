//! Whether a section has just what its depot has signed. Its checksums show nothing of that, since any hub can write any object.
//!
//! Every reader of readings opens objects by [`Archive::checked_index`]. An index has the SHA-256 of each part, so a part that is
//! fetched later is the one that was checked.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use object_store::ObjectMeta;
use tiertrack_query::{Batch, Names, Time};
use tiertrack_records::fetch::{End, by_boot};
use tiertrack_records::proof::{Run, runs};
use tokio::sync::Semaphore;

use crate::log::batches_of;
use crate::object::Object;
use crate::section::Section;
use crate::{Archive, Error, Result, compute};

/// A section is held whole while it is checked, which for a day of 40 sensors at one reading a second takes some 150 MB.
const CHECKED_AT_ONCE: usize = 4;

/// Knows the signatures of a network's depots.
pub trait Signers: Send + Sync {
    /// An earlier release archived what the depot logged by this time.
    fn unsigned_to(&self, depot: &str) -> Time;
    fn needs_no_signature(&self, depot: &str, run: &Run) -> bool;
    fn has_signed(&self, depot: &str, run: &Run) -> bool;
}

pub(crate) struct Checker {
    pub signers: Box<dyn Signers>,
    turns: Semaphore,
}

impl Archive {
    /// From now on it gives no reading that its depot has not signed, and fails instead.
    pub fn checked_by(mut self, signers: impl Signers + 'static) -> Archive {
        self.checker = Some(Arc::new(Checker { signers: Box::new(signers), turns: Semaphore::new(CHECKED_AT_ONCE) }));
        self
    }

    /// As [`Archive::get_index`], once each section that `is_read` has been checked.
    pub(crate) async fn checked_index(
        &self,
        meta: &ObjectMeta,
        is_read: impl Fn(&Section) -> bool,
    ) -> Result<(Vec<Section>, Bytes)> {
        let (sections, mut bytes) = self.get_index(meta).await?;
        let Some(checker) = &self.checker else { return Ok((sections, bytes)) };
        let read = Vec::from_iter(sections.iter().filter(|it| !it.is_forged && is_read(it)).cloned());
        if !read.is_empty() {
            let _turn = checker.turns.acquire().await;
            if (bytes.len() as u64) < meta.size {
                bytes = self.get_bytes(&meta.location).await?;
            }
            let (path, whole, checker) = (meta.location.clone(), bytes.clone(), checker.clone());
            compute(move || {
                let object = Object { path, sections: read, bytes: whole };
                object.sections.iter().try_for_each(|section| check(&object, section, &*checker.signers))
            })
            .await?;
        }
        Ok((sections, bytes))
    }
}

pub(crate) fn check(object: &Object, section: &Section, signers: &dyn Signers) -> Result<()> {
    let unsigned = || Error::Unsigned { name: object.path.to_string(), depot: section.depot.clone() };
    is_signed(object, section, signers)?.then_some(()).ok_or_else(unsigned)
}

fn is_signed(object: &Object, section: &Section, signers: &dyn Signers) -> Result<bool> {
    let depot = &section.depot;
    let Some(&mark) = section.order.as_ref().and_then(|order| order.marks.first()) else {
        let mut times = section.blocks.iter().map(|it| it.last).chain(section.rejected().iter().map(|it| it.last));
        return Ok(times.all(|time| time <= signers.unsigned_to(depot)));
    };
    let claimed = Vec::from_iter(section.names().map(|(number, name)| (number, Names::digest(name))));
    let (mut checked, mut misnamed) = (None, BTreeSet::new());
    for stretch in by_boot(End { mark, time: -1 }, batches_of(object, section)?) {
        for run in runs(&stretch).filter(|run| !signers.needs_no_signature(depot, run)) {
            let Some(names) = run.proof.map(|it| &it.names).filter(|_| signers.has_signed(depot, &run)) else {
                return Ok(false);
            };
            if checked.as_ref() != Some(names) {
                let digests = if names.has_true_digests() { &names.digests[..] } else { &[] };
                misnamed =
                    claimed.iter().filter(|it| digests.get(usize::from(it.0)) != Some(&it.1)).map(|it| it.0).collect();
                checked = Some(names.clone());
            }
            if run.batches.iter().flat_map(Batch::sensors).any(|number| misnamed.contains(&number)) {
                return Ok(false);
            }
        }
    }
    Ok(true)
}
