//! Roots that are restored from before a rule have its depot find its runs again, and an id has the start that they hear of first. So the
//! depot first tells them of each run from the start that its id had before, which only its own list remembers.

use std::sync::Arc;

use tiertrack_query::{ExcursionEvent, RunEnd, RunProof, Stage, Time};

use super::record::Record;
use crate::numbering::Numbering;

/// A depot's own list, as far as it has got.
#[derive(Clone)]
pub(crate) struct FormerIds {
    pub(super) record: Arc<Record>,
    /// The list is of the line that this boot appends to.
    pub boot: u64,
}

impl FormerIds {
    /// For a report up to `time`, puts another event before each whose run had another id before the roots with this `restore_id`.
    /// Two ids of a run differ only if either came from a preview.
    pub fn recall(
        &self,
        numbering: &Numbering,
        (restore_id, time): (u64, Time),
        events: Vec<ExcursionEvent>,
        are_previews: bool,
    ) -> Vec<ExcursionEvent> {
        let as_before = |event: ExcursionEvent| {
            let former = |start, end: RunEnd| {
                let (former, listed) = self.record.run_at(numbering, (event.sensor, event.rule, start))?;
                let may_differ = listed.restore_id != restore_id && (are_previews || listed.is_named_by_roots);
                (may_differ && listed.listed_at <= time && former != start && former < end.limit()).then_some(former)
            };
            let stage = match event.stage {
                Stage::Confirmed(start) => Stage::Confirmed(former(start, RunEnd::Open)?),
                Stage::Found { start, end } => Stage::Found { start: former(start, end)?, end },
                Stage::Run { start, end, proof: RunProof::Sure | RunProof::Thin } => {
                    Stage::Found { start: former(start, end).filter(|&former| former > start)?, end }
                }
                _ => return None,
            };
            Some(ExcursionEvent { stage, ..event })
        };
        // Nothing may come between a restatement and its runs.
        let groups = events.chunk_by(|_, next| matches!(next.stage, Stage::Run { .. }));
        groups.flat_map(|group| group.iter().copied().filter_map(as_before).chain(group.iter().copied())).collect()
    }
}
