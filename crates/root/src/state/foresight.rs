//! Lets a change of fleet be worked out once, and before it is committed.
//!
//! Reports wait while a command is applied. But nearly all the work of such a change follows from the catalog and the change alone,
//! and every root has [tried it](super::vetting) on a copy of the state. So the state and its copies share what they find.
//!
//! **Invariant: a finding depends on nothing but its [`Basis`].** A root that lacks one works out the same, so none is saved.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use tiertrack_protocol::{Renumbering, Shared};
use tiertrack_query::{Catalog, Edition, FleetDiff, FleetEdit, Hash, Problems, UndatedOutline, hash_of};

use super::State;
use super::audit::FieldChanges;
use super::derived::index::Index;
use crate::Change;

/// A minute, after which a change that was tried is not coming.
const KEPT_FOR_TICKS: u64 = 120;

/// Each is found by whoever needs it first. Another who needs it meanwhile waits for that.
#[derive(Default)]
pub(super) struct Findings {
    /// Its times are those of the first try, and it has no moves.
    pub merged: OnceLock<Result<(Catalog, FleetEdit, FleetDiff), Problems>>,
    pub fields: OnceLock<FieldChanges>,
    /// Of the depots whose sensors have changed, in order.
    pub outlines: OnceLock<Vec<(UndatedOutline, Option<Renumbering>)>>,
    /// Its outlines, tokens and compilers are those of the first try.
    pub index: OnceLock<Shared<Index>>,
}

struct Basis {
    catalog: Shared<Catalog>,
    edition: Edition,
    change: Hash,
}

struct Kept {
    basis: Basis,
    since_tick: u64,
    findings: Arc<Findings>,
}

/// The findings for the last change of fleet that was tried.
#[derive(Clone, Default)]
pub(super) struct Foresight(Arc<Mutex<Option<Kept>>>);

impl Foresight {
    fn kept(&self) -> MutexGuard<'_, Option<Kept>> {
        self.0.lock().expect("nothing panics while it is locked")
    }
}

impl std::fmt::Debug for Foresight {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("Foresight")
    }
}

impl State {
    /// For a change that is about to be made. Queries and rules start at their time, so nothing is kept of them.
    pub(super) fn findings_for(&self, change: &Change) -> Arc<Findings> {
        if !change.is_of_the_fleet() {
            return Arc::default();
        }
        let basis = Basis { catalog: self.catalog.clone(), edition: self.edition(), change: hash_of(change) };
        let is_other = |Kept { basis: old, .. }: &mut Kept| {
            !old.catalog.is_shared_with(&basis.catalog) || (old.edition, old.change) != (basis.edition, basis.change)
        };
        let mut kept = self.foresight.kept();
        discard(kept.take_if(is_other));
        kept.get_or_insert_with(|| Kept { basis, since_tick: self.ticks, findings: Arc::default() }).findings.clone()
    }

    /// Call at each tick.
    pub(super) fn forget_findings(&self) {
        let is_over = |it: &mut Kept| {
            !it.basis.catalog.is_shared_with(&self.catalog) || self.ticks > it.since_tick + KEPT_FOR_TICKS
        };
        discard(self.foresight.kept().take_if(is_over));
    }
}

/// It may have the last copy of a million sensors.
fn discard(kept: Option<Kept>) {
    kept.into_iter().for_each(|kept| rayon::spawn(|| drop(kept)));
}
