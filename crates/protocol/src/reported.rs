//! What a hub remembers of the logs that a depot has reported from.
//!
//! Roots that are restored from a backup forget how far a depot was covered. If its disk goes back to an image at the same time,
//! their cursor may well be a place in that image, and neither of them can tell that anything is missing. Its hubs can. They
//! tell each new process of a depot what earlier ones reported, and the depot [looks for that](crate::depot) in its log.
//!
//! The hub may be away then, or have lost its own disk. So it passes what it remembers to the hubs that watch it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Floor, Mark, Time};

use crate::message::ProcessId;
use crate::past::MOST_MARKS;
use crate::{Cursor, Trail};

/// Of one other hub's depots. That hub may be making them up.
const MOST_HEARD: usize = 4096;

/// The furthest that one boot's log was reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportedMark {
    pub mark: Mark,
    /// The time of the first cursor that had it.
    pub seen_at: Time,
    /// The roots that it was reported to, and its cursor's floor there.
    pub restore_id: u64,
    pub floor: Floor,
    /// Those roots were told that the archive lacks nothing after the first of these log times, up to the second.
    pub archived: (Time, Time),
}

/// One for each of the last boots, oldest first. A boot that has outlasted a restore also keeps its last from before that, since
/// the restored roots may never hear of the later one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reported(pub Vec<ReportedMark>);

/// By a depot's name, with the process that reported last.
type ByDepot = BTreeMap<String, (ProcessId, Reported)>;

/// All that a hub remembers. It outlasts the depots' membership, and a restore.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memory {
    pub own: ByDepot,
    /// By the name of the watched hub that it was reported to. It is not passed on.
    heard: BTreeMap<String, ByDepot>,
    /// By the depots' names.
    pub trails: BTreeMap<String, Trail>,
}

impl Reported {
    fn merge(&mut self, marks: impl IntoIterator<Item = ReportedMark>) {
        for new in marks {
            if self.0.iter().all(|known| known.mark.boot != new.mark.boot || known.mark.count < new.mark.count) {
                let is_earlier = |it: &&ReportedMark| it.mark.boot == new.mark.boot && it.restore_id != new.restore_id;
                let earlier = self.0.iter().rfind(is_earlier).copied();
                self.0.retain(|known| known.mark.boot != new.mark.boot || Some(*known) == earlier);
                self.0.push(new);
            }
            self.0.drain(..self.0.len().saturating_sub(MOST_MARKS));
            for known in self.0.iter_mut().filter(|it| (it.restore_id, it.floor) == (new.restore_id, new.floor)) {
                known.archived = if new.archived.1 >= known.archived.1 { new.archived } else { known.archived };
            }
        }
    }
}

impl Memory {
    pub fn note(&mut self, depot: &str, process: ProcessId, cursor: Cursor, restore_id: u64) {
        let Cursor { time: seen_at, floor, archival, .. } = cursor;
        let archived = (archival.missed.map_or(-1, |missed| missed.to), archival.to);
        let marks = cursor.losses.start.into_iter().chain(cursor.mark);
        let entry = self.own.entry(depot.to_owned()).or_default();
        entry.0 = process;
        entry.1.merge(marks.map(|mark| ReportedMark { mark, seen_at, restore_id, floor, archived }));
    }

    pub fn hear(&mut self, hub: &str, depot: String, process: ProcessId, marks: Vec<ReportedMark>) {
        let heard = self.heard.entry(hub.to_owned()).or_default();
        if heard.len() < MOST_HEARD || heard.contains_key(&depot) {
            let entry = heard.entry(depot).or_default();
            entry.0 = process;
            entry.1.merge(marks);
        }
    }

    /// What to tell a process, which has all that it has reported itself.
    pub fn for_process(&self, depot: &str, process: ProcessId) -> Option<Reported> {
        let entries = self.heard.values().chain([&self.own]).filter_map(|by_depot| by_depot.get(depot));
        let mut marks = Vec::from_iter(entries.filter(|it| it.0 != process).flat_map(|it| it.1.0.iter().copied()));
        marks.sort_by_key(|it| it.seen_at);
        let mut reported = Reported::default();
        reported.merge(marks);
        (!reported.0.is_empty()).then_some(reported)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The depot may die before its hub has passed that on, and an image goes by the marks of earlier roots alone.
    #[test]
    fn a_report_that_is_meant_for_restored_roots_does_not_hide_what_the_earlier_ones_covered() {
        let mut memory = Memory::default();
        let mut report = |count, restore_id| {
            let cursor = Cursor { time: count as Time, mark: Some(Mark { count, boot: 7 }), ..Cursor::START };
            memory.note("d", 7, cursor, restore_id);
            Vec::from_iter(memory.for_process("d", 8).unwrap().0.iter().map(|it| (it.mark.count, it.restore_id)))
        };
        assert_eq!([30, 40].map(|count| report(count, 1)), [[(30, 1)], [(40, 1)]]);
        assert_eq!([42, 44].map(|count| report(count, 2)), [[(40, 1), (42, 2)], [(40, 1), (44, 2)]]);
        assert_eq!(report(50, 3), [(44, 2), (50, 3)]);
    }
}
