//! The signs that the roots lack part of the catalog's history.

use tiertrack_query::Millis;
use tiertrack_root::{State, Trouble};

use super::signs::Sign;

/// Hubs that are running reach restored roots within a few dials.
const AWAITED_FOR: Millis = 60_000;

pub(super) fn signs(state: &State) -> Vec<(Trouble, Sign)> {
    let depots =
        (0..).zip(&state.catalog().depots).filter(|(id, depot)| state.is_held(*id) && depot.retired_at.is_none());
    let held = depots.map(|(_, depot)| {
        let reason =
            "it has heard of a change of its sensors that the roots lack. It logs on, and nothing new of it counts";
        (Trouble::Held(depot.name.clone()), Sign::Present { reason: reason.into(), patience: 0 })
    });
    let awaited = state.awaited_hubs().map(|(hub, differs)| {
        let (reason, patience) = match differs {
            true => ("it holds changes of the catalog that do not follow from the roots'", 0),
            false => ("it may hold changes of the catalog from before the roots were restored", AWAITED_FOR),
        };
        (Trouble::HistoryAwaited(hub.to_owned()), Sign::Present { reason: reason.into(), patience })
    });
    held.chain(awaited).collect()
}
