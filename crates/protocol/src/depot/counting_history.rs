//! Which of a log's readings counted, where the cursor no longer says.
//!
//! A cursor is small, so it has only the last four lost ranges, and only the present floor. The depot keeps the earlier
//! ones in its note. Without them it would have to start afresh whenever it needed a reading from an old gap, and could not
//! archive what was covered before a reset.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Floor, Time};

use crate::{Cursor, LostRange};

/// As many lost ranges as the root lists. Beyond them the depot no longer knows, and the note stays small.
const MOST_RANGES: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct CountingHistory {
    restore_id: u64,
    /// Every range above the floor that has been pushed out of a cursor, in order. `None` if some may be missing.
    older_losses: Option<Vec<LostRange>>,
    /// For each reset that this disk's readings outlasted, the floors before and after it.
    resets: Vec<(Floor, Floor)>,
    /// A stretch with readings of sensors that these roots cannot be told of. It is left out as if it were a gap.
    #[serde(with = "tiertrack_query::format::added")]
    pub unplaced: Option<LostRange>,
}

impl CountingHistory {
    pub fn welcomed(&mut self, cursor: Cursor, restore_id: u64) {
        // Restored roots may count other readings.
        if restore_id != self.restore_id {
            *self = CountingHistory { restore_id, ..CountingHistory::default() };
        }
        if cursor.losses.oldest_if_full().is_none_or(|oldest| oldest.0 <= cursor.floor.logged_at) {
            self.older_losses.get_or_insert_default();
        }
    }

    /// Takes in the ranges that a report pushes out of the cursor, and returns whether there were any. The root has confirmed
    /// those, so they are final.
    pub fn cursor_moved(&mut self, old: Cursor, new: Cursor) -> bool {
        let Some((older, oldest)) = self.older_losses.as_mut().zip(new.losses.oldest_if_full()) else { return false };
        let (known, last) = (older.len(), older.last().map_or(-1, |range| range.1));
        older.extend(old.losses.ranges().filter(|range| last < range.0 && range.0 < oldest.0));
        let has_grown = older.len() > known;
        self.older_losses.take_if(|older| older.len() > MOST_RANGES);
        has_grown
    }

    /// The ranges that were lost before those that `cursor` lists, if they are known.
    pub fn losses_before(&self, cursor: Cursor) -> Option<&[LostRange]> {
        let Some(oldest) = cursor.losses.oldest_if_full() else { return Some(&[]) };
        self.older_losses.as_deref().map(|older| &older[..older.partition_point(|range| range.1 < oldest.0)])
    }

    /// This disk holds just the readings that counted between two floors. Those up to `archived_to` are needed no more.
    pub fn outlasted(&mut self, before: Floor, after: Floor, archived_to: Time) {
        if self.resets.iter().all(|known| known.1 != after) {
            self.resets.retain(|known| known.1.logged_at > archived_to);
            self.resets.push((before, after));
        }
    }

    /// The floor that was in force at a log time, or else the earliest of which this disk has every reading since.
    pub fn floor_at(&self, logged_at: Time, cursor: Cursor) -> Floor {
        let mut floor = cursor.floor;
        let before = |floor: Floor| self.resets.iter().find(|it| it.1 == floor && it.0.logged_at < floor.logged_at);
        while let Some(&(earlier, _)) = before(floor).filter(|_| logged_at < floor.logged_at) {
            floor = earlier;
        }
        floor
    }
}
