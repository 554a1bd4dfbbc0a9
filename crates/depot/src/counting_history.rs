//! Which of a log's readings counted, where the cursor no longer says.
//!
//! A cursor is small, so it has only the last four lost ranges, and only the present floor. The depot keeps the earlier
//! ones in its note. Without them it would have to start afresh whenever it needed a reading from an old gap, and could not
//! archive what was covered before a reset.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Floor, Time};

use super::settlement::Held;
use super::{LogOrder, Settlement};
use tiertrack_protocol::past::{MOST_ERAS, MOST_MARKS};
use tiertrack_protocol::{Cursor, LostRange, ReportedMark};

/// As many lost ranges as the root lists. Beyond them the depot no longer knows, and the note stays small.
const MOST_RANGES: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct CountingHistory {
    restore_id: u64,
    /// Every range above the floor that has been pushed out of a cursor, in order. `None` if some may be missing.
    older_losses: Option<Vec<LostRange>>,
    /// For each reset under release 0.2.0 that this disk's readings outlasted, the floors before and after it.
    resets: Vec<(Floor, Floor)>,
    /// The stretches with readings of sensors that these roots cannot be told of. They are left out as if they were gaps.
    pub unplaced: Vec<LostRange>,
    /// Oldest first. They outlast a restore, since restored roots may be at any of their floors.
    settlements: Vec<Arc<Settlement>>,
    /// The time of the first cursor that these roots welcomed it at.
    first_welcomed_at: Option<Time>,
    /// For each boot of which a hub remembers more than this disk has, where this disk parted from it. They outlast a restore too.
    partings: Vec<(u64, Time)>,
    /// The floor at the first of those that these roots had been told past already, and the empty log time that follows it.
    pub late_parting: Option<(Floor, LostRange)>,
}

impl CountingHistory {
    pub fn welcomed(&mut self, cursor: Cursor, restore_id: u64) {
        // Restored roots may count other readings.
        if restore_id != self.restore_id {
            let settlements = std::mem::take(&mut self.settlements);
            let (first_welcomed_at, partings) = (Some(cursor.time), std::mem::take(&mut self.partings));
            *self =
                CountingHistory { restore_id, settlements, first_welcomed_at, partings, ..CountingHistory::default() };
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

    pub fn settlement(&self, floor: Floor) -> Option<&Settlement> {
        self.settlements.iter().find(|it| it.floor == floor).map(Arc::as_ref)
    }

    /// Those that the root's eras need go last, and some of the others may be of eras in which nothing counted.
    pub fn add(&mut self, settlement: Settlement) {
        self.settlements.retain(|it| it.floor != settlement.floor);
        if self.settlements.len() >= 2 * MOST_ERAS {
            let is_spare = |it: &Arc<Settlement>| settlement.eras.iter().all(|era| era.floor != it.floor);
            self.settlements.remove(self.settlements.iter().position(is_spare).unwrap_or(0));
        }
        self.settlements.push(settlement.into());
    }

    /// The floor for the evaluator. Under a settlement, each sensor's own has been applied already.
    pub fn counting_floor(&self, floor: Floor) -> Floor {
        self.settlement(floor).map_or(floor, |_| Floor { time: -1, ..floor })
    }

    /// The floors of the eras up to the one of `floor`, each with the last log time to which this disk has what counted in it.
    pub fn held(&self, mut floor: Floor) -> Vec<(Floor, Time)> {
        let mut held = vec![(floor, Time::MAX)];
        if let Some(settlement) = self.settlement(floor) {
            held.extend(settlement.eras.iter().rev().map(|era| (era.floor, era.last)));
        }
        let before = |floor: Floor| self.resets.iter().find(|it| it.1 == floor && it.0.logged_at < floor.logged_at);
        while let Some(&(earlier, _)) = before(floor).filter(|_| self.settlement(floor).is_none()) {
            held.push((earlier, floor.logged_at));
            floor = earlier;
        }
        held.reverse();
        held
    }

    /// The floor that followed the last era of which this disk lacks something, or -1.
    pub fn last_lost_disk(&self, floor: Floor) -> Time {
        self.lacking(floor).last().map_or(-1, |&(_, to)| to)
    }

    /// Whether any roots have told it of an earlier disk, of which it has nothing.
    pub fn has_replaced_first_disk(&self) -> bool {
        self.settlements.iter().filter_map(|it| it.eras.first()).any(|era| era.to < 0 && era.to < era.end)
    }

    /// Whether the first reading that it revived at some reset, for any roots, is in this range.
    pub fn has_revived(&self, (from, to): LostRange) -> bool {
        self.settlements.iter().filter_map(|it| it.revived_after()).any(|after| (from..=to).contains(&(after + 1)))
    }

    /// What it lacks by its settlements that are no part of the past of `floor`.
    pub fn lacking_under_other_floors(&self, floor: Floor) -> tiertrack_series::Ranges {
        let known = self.held(floor);
        let others =
            self.settlements.iter().filter(|it| !it.eras.is_empty() && known.iter().all(|era| era.0 != it.floor));
        others.flat_map(|it| self.lacking(it.floor)).collect()
    }

    /// The log times, each after one and to another, that were on other disks.
    pub fn lacking(&self, floor: Floor) -> Vec<(Time, Time)> {
        let Some(Settlement { eras, .. }) = self.settlement(floor).filter(|it| !it.eras.is_empty()) else {
            return vec![(-1, self.held(floor)[0].0.logged_at)];
        };
        let with_next_floors = eras.iter().zip(eras.iter().map(|era| era.floor).skip(1).chain([floor]));
        with_next_floors.filter(|(era, _)| era.to < era.end).map(|(era, next)| (era.to, next.logged_at)).collect()
    }

    /// Roots that were restored from before a reset have forgotten it. This is how far they may be told of the log, before they
    /// have to be told again that the rest of that era was lost.
    pub fn forgotten_reset(&self, cursor: Cursor) -> Option<Time> {
        let are_one_loss = |era: &Held, next: &Held| era.to < era.end && next.last <= next.floor.logged_at;
        let later =
            self.settlements.iter().filter(|it| it.floor != cursor.floor).flat_map(|it| it.eras.chunk_by(are_one_loss));
        // These roots need no reset for a stretch that they list as lost.
        let listed = || self.losses_before(cursor).into_iter().flatten().copied().chain(cursor.losses.ranges());
        let is_listed =
            |eras: &[Held]| listed().any(|(from, to)| from <= eras[0].to + 1 && eras[eras.len() - 1].end <= to);
        let lacking = later
            .filter(|eras| !is_listed(eras))
            .map(|eras| eras[0])
            .filter(|era| era.to < era.end && cursor.floor.logged_at < era.to.max(0));
        // A depot that was never covered cannot be reset.
        let partings = self.partings.iter().map(|it| it.1).filter(|&time| cursor.floor.logged_at < time);
        lacking.map(|era| if era.to.max(cursor.time) < 0 { era.end } else { era.to }).chain(partings).min()
    }

    /// The restore id of the present roots, and how far they covered the depot when this disk first met them.
    pub fn restored(&self) -> Option<(u64, Time)> {
        self.first_welcomed_at.map(|time| (self.restore_id, time))
    }

    /// Whether this disk has found out already if it lacks that mark.
    pub fn accounts_for(&self, known: &ReportedMark) -> bool {
        self.partings.iter().any(|it| it.0 == known.mark.boot)
            || self.settlements.iter().any(|it| it.floor.logged_at > known.seen_at)
    }

    /// What there is to list of that, once the reset that it caused has led to `floor`.
    pub fn missed(&self, floor: Floor) -> Option<LostRange> {
        let ((before, (from, to)), era) = (self.late_parting?, self.settlement(floor)?.eras.last()?);
        (era.floor == before && era.to >= era.end && from <= era.end).then_some((from, to.min(era.end)))
    }

    /// The log times after which another disk logged readings that this one lacks.
    pub fn parting_times(&self) -> impl Iterator<Item = Time> {
        self.partings.iter().map(|it| it.1)
    }

    pub fn add_parting(&mut self, boot: u64, time: Time) {
        self.partings.push((boot, time));
        self.partings.drain(..self.partings.len().saturating_sub(MOST_MARKS));
    }

    pub fn log_order(&self, floor: Floor) -> LogOrder {
        let of_era = |(floor, _)| self.settlements.iter().find(|it| it.floor == floor).cloned();
        LogOrder(self.held(floor).into_iter().filter_map(of_era).collect())
    }
}
