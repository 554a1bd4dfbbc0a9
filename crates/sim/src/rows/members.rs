//! Which depots a row's `covered_to` and `stale_sources` are over, from the words of the manual. Whether it may settle without the others is
//! for [`super::settled`] to say, by their logs.

use tiertrack_protocol::answers::Row;
use tiertrack_query::{Time, Version};

use super::{Scene, Watch};
use crate::clock::EPOCH;

/// When a sensor was added.
#[derive(Clone, Copy)]
pub struct Addition {
    pub version: Version,
    pub asked_at: Time,
    /// No log's time, nor the roots', was later than this when it was committed.
    pub made_by: Time,
}

/// Whether a depot counts in a row.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Counts {
    No,
    /// Only if no other does, and the row has readings. Its sensors had left, but it may have read into the window before it heard.
    AsLast,
    /// It depends on the very moment at which a change was made.
    Perhaps,
    Yes,
}

impl Watch {
    /// For a depot with these sensors in a row, which covers it to `covered`. `end` is that of a tumbling window.
    pub(super) fn counts(
        &self,
        (depot, sensors): (usize, &[usize]),
        (row, end): (&Row, Option<Time>),
        covered: Time,
        scene: &Scene,
    ) -> Counts {
        let truth = &scene.truths[depot];
        let is_back_too_late = end.is_some() && end <= truth.events.brought_back_by;
        let is_named = row.lacks.iter().any(|it| *it == scene.sources[depot].depot);
        if scene.released >> depot & 1 == 1 || is_named && is_back_too_late {
            return Counts::No;
        }
        let each = |&sensor: &usize| {
            let left = scene.retirements.get(&(depot, sensor));
            let left = left.filter(|it| row.window.is_none_or(|start| it.1 <= start));
            match (left.and_then(|it| truth.first_under(it.0)), row.window) {
                (Some(_), None) if !row.held => Counts::No,
                (Some(heard), Some(start)) if heard.newest < start => Counts::No,
                (Some(heard), Some(_)) if heard.time <= covered => Counts::AsLast,
                _ => end.map_or(Counts::Yes, |end| self.counts_if_late((depot, sensor), end, covered, scene)),
            }
        };
        sensors.iter().map(each).max().unwrap_or(Counts::No)
    }

    /// "A depot that joined the row after its window had ended is no part of its `covered_to` until it is covered past that end."
    fn counts_if_late(&self, sensor @ (depot, _): (usize, usize), end: Time, covered: Time, scene: &Scene) -> Counts {
        let truth = &scene.truths[depot];
        let (may_be_late, is_late) = match scene.additions.get(&sensor) {
            _ if self.revived.contains(&sensor) => (true, false),
            Some(added) => {
                let is_news = added.version > self.born || self.had_reported >> depot & 1 == 0;
                let may_be_news = is_news || truth.events.roots_were_restored;
                (may_be_news && end <= added.made_by, is_news && end <= added.asked_at)
            }
            None => (false, false),
        };
        // A log that is ahead is covered past windows that it has not lived through.
        let is_past = covered > end && truth.reached_at.is_some_and(|at| EPOCH + at > end + 2000);
        match (may_be_late && !is_past, is_late && covered <= end) {
            (false, _) => Counts::Yes,
            (true, false) => Counts::Perhaps,
            (true, true) => Counts::No,
        }
    }
}
