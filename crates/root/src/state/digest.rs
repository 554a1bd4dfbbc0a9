//! A digest of the state, by which roots check that they agree.
//!
//! It covers all that a snapshot holds, the totals, since every answer is read from those, and each config's digest. The
//! outlines of layouts are large, so each comparison reads only some of them, chosen by the version.

use std::io::{BufWriter, Write};

use tiertrack_query::{Cell, DepotId, Key, Span};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use super::State;
use super::derived::totals::Totals;

/// One outline in this many is read at each comparison.
const OUTLINE_STRIDE: usize = 16;

impl State {
    /// Works out the digest of this moment, later. Commands wait as they do for a snapshot.
    pub fn digest(&self) -> impl FnOnce() -> u64 + Send + use<> {
        let (saved, totals) = (self.saved(), self.totals.clone());
        let index = self.index.clone();
        move || {
            let digests = Vec::from_iter((0..index.outlines.len() as DepotId).map(|depot| index.digest(depot)));
            let first = xxh3_64(&saved.version.to_le_bytes()) as usize % OUTLINE_STRIDE;
            let sample = index.outlines.iter().skip(first).step_by(OUTLINE_STRIDE);
            let read = sample.map(|it| {
                (it.version, Vec::from_iter(it.measures().map(|no| (Vec::from_iter(it.feeds(no)), it.sensors(no)))))
            });
            let sample = Vec::from_iter(read);
            // The state may be gigabytes, so it is hashed as it is encoded.
            let mut hasher = Xxh3Default::new();
            let encoded = postcard::to_io(&(saved, digest_of(&totals), digests, sample), BufWriter::new(&mut hasher));
            encoded.expect("the state can be serialised").flush().expect("hashing cannot fail");
            hasher.digest()
        }
    }
}

/// A sum, because the totals are kept in no particular order.
fn digest_of(totals: &Totals) -> u64 {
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
    totals.iter().map(of_row).fold(0, u64::wrapping_add)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor, Outline};

    use super::*;
    use crate::state::derived::index::Index;

    #[test]
    fn an_outline_that_changed_by_itself_is_noticed() {
        let fleet = Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: vec![] }],
            sensors: vec![FleetSensor { name: "s".into(), depot: "d".into(), labels: vec![] }],
            ..Fleet::default()
        };
        let text = serde_json::from_str(r#"{"sql": "SELECT count(*) FROM latest", "within": 0}"#).unwrap();
        let layout = Catalog::found(&fleet, &[("q".into(), text)].into()).unwrap().compiler().layout(0);
        let digest = |version, outline: &Outline| {
            let mut index = Index::default();
            index.outlines.push(Arc::new(outline.clone()));
            State { version, index: index.into(), ..State::default() }.digest()()
        };
        assert_ne!(digest(0, &Outline::of(&layout)), digest(0, &Outline::default()));

        // Only a sample can show damage that leaves the config's digest as it was.
        let (sound, mut changed) = (Outline::of(&layout), Outline::of(&layout));
        changed.version += 1;
        assert!((0..100).any(|version| digest(version, &sound) != digest(version, &changed)));
    }
}
