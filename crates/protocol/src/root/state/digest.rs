//! A digest of the state, by which roots check that they agree.
//!
//! It covers all that a snapshot holds, the totals, since every answer is read from those, and each config's digest. The
//! configs themselves are most of a root's memory, so each comparison reads only some of them, chosen by the version.

use std::io::{BufWriter, Write};

use tiertrack_query::{Cell, Key, Span};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use super::State;

/// One config in this many is read at each comparison.
const CONFIG_STRIDE: usize = 16;

impl State {
    /// Works out the digest of this moment, later. Commands wait as they do for a snapshot, and for a pass over the totals.
    pub fn digest(&self) -> impl FnOnce() -> u64 + Send + use<> {
        let (saved, totals) = (self.saved(), self.digest_of_totals());
        let configs = self.index.configs.clone();
        move || {
            let digests = Vec::from_iter(configs.iter().map(|config| config.digest));
            let first = xxh3_64(&saved.version.to_le_bytes()) as usize % CONFIG_STRIDE;
            let sample = Vec::from_iter(configs.iter().skip(first).step_by(CONFIG_STRIDE));
            // The state may be gigabytes, so it is hashed as it is encoded.
            let mut hasher = Xxh3Default::new();
            let encoded = postcard::to_io(&(saved, totals, digests, sample), BufWriter::new(&mut hasher));
            encoded.expect("the state can be serialised").flush().expect("hashing cannot fail");
            hasher.digest()
        }
    }

    /// A sum, because the totals are kept in no particular order.
    fn digest_of_totals(&self) -> u64 {
        let of_row = |(key, span): (Key<Cell>, Span)| {
            let words = [
                span.low,
                span.high,
                span.count.into(),
                key.window.unwrap_or(-1).into(),
                key.id.query.into(),
                key.id.group.into(),
            ];
            xxh3_64(words.map(i128::to_le_bytes).as_flattened())
        };
        self.totals.iter().map(of_row).fold(0, u64::wrapping_add)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::DepotConfig;
    use crate::root::state::derived::index::Index;

    #[test]
    fn a_config_that_changed_by_itself_is_noticed_within_a_few_comparisons() {
        let digest = |version, config: &DepotConfig| {
            let mut index = Index::default();
            index.configs.push(Arc::new(config.clone()));
            State { version, index: index.into(), ..State::default() }.digest()()
        };
        let (sound, changed) = (DepotConfig::default(), DepotConfig { revoked: [1].into(), ..DepotConfig::default() });
        assert!((0..100).any(|version| digest(version, &sound) != digest(version, &changed)));
        assert_ne!(digest(0, &sound), digest(0, &DepotConfig { digest: 1, ..DepotConfig::default() }));
    }
}
