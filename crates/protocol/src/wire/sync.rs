//! Syncs, coded against the one before.
//!
//! A sync is the root's whole copy of a cohort, 10 to 30 KB, and every move or change of query causes one. The hub's
//! acknowledgements of them count as ingress. But most intervals are where they were, so only the rest are sent.

use std::collections::BTreeMap;
use std::mem::take;

use tiertrack_query::{Allowance, Cell, DepotId, MeasureNo};

use super::coder::Coder;
use crate::Tracks;
use crate::message::{Place, Sync};

/// Depots that are remembered from one sync to the next for having been looked up.
const MOST_DEPOTS: usize = 4096;

/// The rows that differ between two maps. `None` is one that has gone.
type Patch<K, V> = Vec<(K, Option<V>)>;

#[derive(Default)]
pub(super) struct LastSync {
    tracks: Tracks<Cell>,
    grants: BTreeMap<Cell, Allowance>,
    direct: BTreeMap<DepotId, Tracks<MeasureNo>>,
}

impl LastSync {
    /// A depot that has been looked up is likely to be in the next sync, just as it was.
    pub fn expect(&mut self, place: &Place) {
        if !place.direct.is_empty() && self.direct.len() < MOST_DEPOTS {
            self.direct.insert(place.depot, place.direct.clone().into_iter().collect());
        }
    }

    pub fn code(&mut self, coder: &mut Coder, sync: &mut Sync) {
        let (tracks, grants) = (take(&mut sync.tracks), take(&mut sync.grants));
        let direct: Vec<_> = sync.members.values_mut().map(|member| take(&mut member.standing.direct)).collect();
        coder.plain(sync);

        let direct_of = |depot: &DepotId| self.direct.get(depot).map(Tracks::rows).unwrap_or_default();
        let (old_direct, old_tracks) = (sync.members.keys().map(direct_of).collect::<Vec<_>>(), self.tracks.rows());
        let direct: Vec<_> = old_direct.iter().zip(direct).map(|(old, new)| diff(old, new.rows())).collect();
        let mut patches = (direct, diff(&old_tracks, tracks.rows()), diff(&self.grants, grants));
        coder.plain(&mut patches);

        let (direct, tracks, grants) = patches;
        for ((member, old), changes) in sync.members.values_mut().zip(old_direct).zip(direct) {
            member.standing.direct = Tracks::from(patch(coder, old, changes));
        }
        sync.tracks = Tracks::from(patch(coder, old_tracks, tracks));
        sync.grants = patch(coder, take(&mut self.grants), grants);
        let direct = sync.members.iter().map(|(&depot, member)| (depot, member.standing.direct.clone())).collect();
        *self = LastSync { tracks: sync.tracks.clone(), grants: sync.grants.clone(), direct };
    }
}

fn diff<K: Ord + Copy, V: PartialEq>(old: &BTreeMap<K, V>, new: BTreeMap<K, V>) -> Patch<K, V> {
    let mut patch: Patch<K, V> = old.keys().filter(|key| !new.contains_key(key)).map(|&key| (key, None)).collect();
    patch.extend(new.into_iter().filter(|(key, row)| old.get(key) != Some(row)).map(|(key, row)| (key, Some(row))));
    patch
}

/// The rows that are carried over are paid for too, or short frames could stand for any amount of memory.
fn patch<K: Ord, V>(coder: &mut Coder, mut rows: BTreeMap<K, V>, patch: Patch<K, V>) -> BTreeMap<K, V> {
    if !coder.afford(rows.len()) {
        return BTreeMap::new();
    }
    for (key, row) in patch {
        match row {
            Some(row) => rows.insert(key, row),
            None => rows.remove(&key),
        };
    }
    rows
}
