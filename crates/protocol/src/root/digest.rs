//! A digest of the state, by which roots check that they agree.
//!
//! It covers all that a snapshot holds, and the totals, since every answer is read from those. The rest of what is
//! derived is left out: the layouts alone are most of a root's memory.

use std::io::{BufWriter, Write};

use tiertrack_query::{Cell, Key, Span};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use super::State;

impl State {
    /// Works out the digest of this moment, later. Commands wait as they do for a snapshot, and for a pass over the totals.
    pub fn digest(&self) -> impl FnOnce() -> u64 + Send + use<> {
        let (saved, totals) = (self.saved(), self.digest_of_totals());
        move || {
            // The state may be gigabytes, so it is hashed as it is encoded.
            let mut hasher = Xxh3Default::new();
            let encoded = postcard::to_io(&(saved, totals), BufWriter::new(&mut hasher));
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
