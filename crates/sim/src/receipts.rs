//! Holds a depot to its receipts. Once a source has a receipt's `log` and is covered to its `through`, a gateway forgets that batch.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Result, ensure};
use tiertrack_depot::Receipt;
use tiertrack_protocol::answers::Source;
use tiertrack_query::Time;

/// A device, a time and a value.
pub type Key = (usize, Time, i64);

/// By `log`, each reading that was taken, with its `through` and whether it was a duplicate.
#[derive(Clone, Default)]
pub struct Receipts(BTreeMap<String, VecDeque<(Time, Key, bool)>>);

impl Receipts {
    pub fn note(&mut self, receipt: &Receipt, taken: impl Iterator<Item = (Key, bool)>) {
        let open = self.0.entry(receipt.log.to_string()).or_default();
        open.extend(taken.map(|(key, is_duplicate)| (receipt.through, key, is_duplicate)));
    }

    /// A duplicate may be of a reading that the source has listed as lost.
    pub fn check(
        &mut self,
        source: &Source,
        has_counted: impl Fn(&Key) -> bool,
        is_listed: impl Fn(&Key) -> bool,
    ) -> Result<()> {
        let Some(open) = source.log.as_ref().and_then(|log| self.0.get_mut(log.as_str())) else { return Ok(()) };
        while let Some((through, key, is_duplicate)) = open.pop_front_if(|it| Some(it.0) <= source.covered_to) {
            ensure!(
                has_counted(&key) || is_duplicate && is_listed(&key),
                "a receipt is covered, but has not counted: {key:?} through {through}, {is_duplicate}, at {source:?}"
            );
        }
        Ok(())
    }
}
