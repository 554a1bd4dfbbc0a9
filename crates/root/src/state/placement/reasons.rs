//! Says in the log why depots move.

use itertools::Itertools;
use tiertrack_protocol::message::Verdict;
use tiertrack_query::{DepotId, HubId};

use crate::State;
use crate::state::handover::Decision;

/// A line names so many depots, and counts the rest.
const NAMED: usize = 8;

impl State {
    /// A depot that has had no hub, or is parked, is only arriving.
    pub(super) fn log_moves(&self, to: HubId, decisions: &[Decision]) {
        let moves = decisions.iter().filter(|it| it.verdict.1 == Verdict::Admitted).filter_map(|it| {
            let from = self.hub_of(it.depot).filter(|&from| from != to)?;
            Some((from, self.reason_to_move(it.depot, from, to), it.depot))
        });
        let name = |hub: HubId| &self.catalog.hubs[hub as usize].name;
        for ((from, why), moves) in &moves.sorted().chunk_by(|&(from, why, _)| (from, why)) {
            let names = Vec::from_iter(moves.map(|(_, _, id)| &self.catalog.depots[id as usize].name));
            let (count, depots) = (names.len(), names.iter().take(NAMED).join(","));
            tracing::info!(from = name(from), to = name(to), count, depots, "moving depots: {why}");
        }
    }

    fn reason_to_move(&self, id: DepotId, from: HubId, to: HubId) -> &'static str {
        let (record, is_overdue) = (&self.hubs[from as usize], self.depots[id as usize].liveness.is_overdue());
        if !record.is_up() {
            "their hub is down"
        } else if is_overdue && self.is_hub_busy(from) {
            "their hub is too busy to keep them current"
        } else if is_overdue && record.is_slow() {
            "their hub's link to the roots is slow"
        } else if is_overdue {
            "their hub has stopped hearing from them"
        } else if to == self.catalog.depots[id as usize].home {
            "they are going home"
        } else {
            "they have asked for another hub"
        }
    }
}
