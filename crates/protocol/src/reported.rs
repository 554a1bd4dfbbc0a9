//! What a hub remembers of the logs that a depot has reported from.
//!
//! Roots that are restored from a backup forget how far a depot was covered. If its disk goes back to an image at the same time,
//! their cursor may well be a place in that image, and neither of them can tell that anything is missing. Its hubs can. They
//! tell each new process of a depot what earlier ones reported, and the depot [looks for that](crate::depot) in its log.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Floor, Mark, Time};

use crate::Cursor;
use crate::past::MOST_MARKS;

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

/// One for each of the last boots, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reported(pub Vec<ReportedMark>);

impl Reported {
    pub(crate) fn note(&mut self, cursor: Cursor, restore_id: u64) {
        let Cursor { time: seen_at, floor, archival, .. } = cursor;
        let archived = (archival.missed.map_or(-1, |missed| missed.to), archival.to);
        for mark in cursor.losses.start.into_iter().chain(cursor.mark) {
            if self.0.iter().all(|known| known.mark.boot != mark.boot || known.mark.count < mark.count) {
                self.0.retain(|known| known.mark.boot != mark.boot);
                self.0.push(ReportedMark { mark, seen_at, restore_id, floor, archived });
            }
        }
        self.0.drain(..self.0.len().saturating_sub(MOST_MARKS));
        for known in self.0.iter_mut().filter(|known| (known.restore_id, known.floor) == (restore_id, floor)) {
            known.archived = archived;
        }
    }
}
