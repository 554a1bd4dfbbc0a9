//! A depot's part in a reset: it settles what its disk holds against what has counted, and from then on goes by that.

use std::collections::BTreeSet;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use tiertrack_query::{Floor, Log, Time};

use super::numbering::Numbering;
use super::settled::Settled;
use super::{Depot, LogOrder, Settlement};
use tiertrack_protocol::message::Welcome;
use tiertrack_protocol::{Cursor, DepotConfig};

impl<L: Log> Depot<L> {
    /// What counts on this disk above a floor.
    pub fn settlement(&self, floor: Floor) -> Option<&Settlement> {
        self.history.settlement(floor)
    }

    /// Whether this disk has heard of a floor.
    pub fn was_ever_reset(&self) -> bool {
        self.note.as_ref().is_some_and(|note| note.floor != Floor::NONE)
    }

    pub fn log_order(&self) -> LogOrder {
        self.note.as_ref().map(|note| self.history.log_order(note.floor)).unwrap_or_default()
    }

    /// No reading of this name is taken unless it is newer. `None` until the root has been reached.
    pub(super) fn floor_of(&self, name: &str) -> Option<Time> {
        let (floor, numbers) = (self.note.as_ref()?.floor, self.numbering.all_of_name(name).iter());
        let own = self.settlement(floor).map(|it| numbers.map(|&no| it.floor_of(no)).fold(-1, Time::max));
        Some(own.unwrap_or(floor.time))
    }

    /// A welcome may be from a hub that is out of date, so it lowers the floor only if the roots have been restored.
    pub(super) fn raised_floor(&self, floor: Floor, restore_id: u64) -> Floor {
        let own = self.note.as_ref().filter(|note| note.restore_id == restore_id).map(|note| note.floor);
        own.filter(|own| own.logged_at > floor.logged_at || own.time > floor.time).unwrap_or(floor)
    }

    /// Whether it has yet to report a reading that a floor with no settlement would leave out, as one of release 0.2.0 does
    /// without a word. Only an image from before that floor logs one. Another reset then counts it, or lists it as lost.
    pub(super) fn has_read_under_floor(&self, welcome: &Welcome) -> bool {
        let (cursor, floor) = (welcome.cursor, welcome.cursor.floor);
        if floor.time < 0 || cursor.mark.is_none() || self.settlement(floor).is_some() {
            return false;
        }
        // A sensor's times rise, so only its first reading since the cursor is looked for.
        let covered = self.log.tip_at(cursor.time).unwrap_or_default().last;
        let is_above = |no: usize| covered.get(no).copied().flatten().is_some_and(|last| last.time >= floor.time);
        let lasts = self.log.tip().last.iter().enumerate();
        let with_news = lasts.filter(|(_, last)| last.is_some_and(|last| last.logged_at > cursor.time));
        let mut sought = BTreeSet::from_iter(with_news.map(|it| it.0).filter(|&no| !is_above(no)));
        let mut is_under = false;
        // Damage is dealt with when the log is next read.
        let _ = self.log.replay(cursor.time, self.log.last_time().unwrap_or(-1).max(cursor.time), &mut |_, batch| {
            for it in batch {
                sought.remove(&usize::from(it.reading.sensor));
                is_under |= it.reading.time <= floor.time;
            }
            if is_under || sought.is_empty() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        is_under
    }

    /// Whether reports from this cursor would list sound readings as lost, along with damaged ones that were logged again with them.
    pub(super) fn must_settle_again(&self, cursor: Cursor) -> bool {
        Settled { log: &self.log, settlement: self.settlement(cursor.floor) }.is_partly_damaged_after(cursor.time)
    }

    /// Whether this is a backup with readings that the cursor lists as lost to damage. It may fit the cursor all the same, if nothing
    /// has been logged since it was made. But only a reset [revives](super::revival) them.
    pub(super) fn can_revive(&self, cursor: Cursor) -> bool {
        if cursor.mark.is_none() || cursor.losses.ranges().next().is_none() {
            return false;
        }
        // This disk has forgotten what it listed for its own reasons to earlier roots, so for that only the files can speak of damage,
        // or its having revived the same readings for those roots.
        let lacks_files = cursor.losses.damaged_files > self.log.damaged_files();
        let has_revived =
            cursor.losses.ranges().any(|it| it.0 > cursor.floor.logged_at && self.history.has_revived(it));
        let forgotten_to = self.history.restored().filter(|_| !lacks_files && !has_revived).map(|it| it.1);
        let ends = self
            .log
            .gaps()
            .into_iter()
            .chain(self.log.cut_ends())
            .map(|gap| gap.to)
            .chain(self.settlement(cursor.floor).map(Settlement::end));
        let start = ends
            .chain(self.history.unplaced.iter().map(|it| it.1))
            .chain(forgotten_to)
            .fold(cursor.floor.logged_at, Time::max);
        let mut has_readings = false;
        for (from, to) in cursor.losses.ranges().filter(|range| range.0 > start) {
            // Damage is dealt with when the log is next read.
            let _ = self.log.replay(from - 1, to, &mut |_, batch| {
                has_readings |= !batch.is_empty();
                if has_readings { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            });
        }
        has_readings
    }

    /// Saves a settlement for `floor`, unless there is one: a report that rests on it may be on its way.
    pub(super) fn settle(
        &mut self,
        welcome: &Welcome,
        floor: Floor,
        config: &Arc<DepotConfig>,
        numbering: &Arc<Numbering>,
    ) -> io::Result<()> {
        let is_settled = self.history.settlement(floor).is_some_and(|it| it.restore_id == welcome.restore_id);
        let Some(past) = welcome.past.as_deref().filter(|_| !is_settled) else { return Ok(()) };
        let mut history = self.history.clone();
        let trail = welcome.trail.as_ref().filter(|trail| trail.restore_id == welcome.restore_id);
        let settlement = loop {
            match Settlement::new(&self.log, numbering, &mut history, (floor, welcome.restore_id), (&past.0, trail)) {
                Err(error) if self.log.recover(&error)? => {}
                outcome => break outcome?,
            }
        };
        if let Some((from, to)) = settlement.in_doubt() {
            tracing::error!(
                from,
                to,
                "some readings may have counted before the reset, so they are kept and listed as lost"
            );
        }
        self.sealed = self.sealed.max(settlement.end());
        self.inherited = self.inherited.max(settlement.end());
        history.add(settlement);
        let before = std::mem::replace(&mut self.history, history);
        self.snapshots.forget_floor(floor);
        let floor = self.raised_floor(floor, welcome.restore_id);
        let saved = self.save_note(config.clone(), numbering.clone(), floor, welcome.restore_id);
        saved.inspect_err(|_| self.history = before)
    }
}
