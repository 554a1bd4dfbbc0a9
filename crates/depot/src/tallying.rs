//! A depot's part in a [tally](tiertrack_protocol::tally): it names the first readings that it counts after it has taken over, or after
//! its log has forgotten some.

use std::collections::VecDeque;
use std::io;
use std::ops::ControlFlow;

use tiertrack_query::{Log, Time};

use super::counted::Counted;
use super::numbering::Numbering;
use super::settlement::Search;
use tiertrack_protocol::tally::{MOST_TALLIED, check};
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::OWNER_HOLD;
use tiertrack_protocol::{Cursor, Times};

/// Slow sensors would take months to fill a tally, and the root would keep it for years.
const LONGEST: Time = 86_400_000;
/// A beat of 250 sensors. A longer list would use up the hub's ration, which tallies need more.
const MOST_WITH_AN_ARRIVAL: u64 = 500;

#[derive(Default)]
pub(super) struct Tallying {
    /// How many more readings it may name.
    left: usize,
    /// It names none of so many first readings of its log, which any disk that it displaced has too.
    after: u64,
    /// When it took over.
    since: Time,
    /// The time of the latest cursor that this process has been welcomed with, or has reported.
    reached: Option<Time>,
    /// The time of a report whose list a hub has left out. The tally is over, unless the root never gets that report.
    cut_at: Option<Time>,
}

impl Tallying {
    /// Call with each welcome that this process carries on from. Its log had `inherited` readings when it started.
    pub fn welcomed(&mut self, cursor: Cursor, (boot, inherited): (u64, u64), wall: Time) {
        // A process that is still running keeps its place for longer than this.
        let is_restart = Duration::between(cursor.time, wall).as_millis().abs() < OWNER_HOLD.as_millis() / 2;
        // The mark is another boot's until one of this process's readings is covered, so it cannot show who had the place last.
        let has_kept_place = self.reached >= Some(cursor.time);
        let is_newcomer = cursor.mark.is_some_and(|mark| mark.boot != boot) && !has_kept_place;
        self.cut_at.take_if(|at| cursor.time < *at);
        if cursor.is_at_floor() {
            (self.left, self.after, self.since, self.cut_at) = (MOST_TALLIED, 0, cursor.time.max(wall), None);
        } else if is_newcomer && !is_restart && (self.left == 0 || self.cut_at.is_some()) {
            (self.left, self.after, self.since, self.cut_at) = (MOST_TALLIED, inherited, cursor.time.max(wall), None);
        }
        self.reached = self.reached.max(Some(cursor.time));
    }

    /// Comes before that. If damage that has yet to be reported made the log forget readings, then any start since may have taken
    /// them again. So it names what those logged too, if there is room.
    pub fn follow_damage(&mut self, log: &dyn Log, cursor: Cursor, inherited: u64, wall: Time) -> io::Result<()> {
        if self.reached.is_some() {
            return Ok(());
        }
        let (search, mut ends) =
            (Search { log, gaps: log.gaps() }, Vec::from_iter(log.cut_ends().iter().map(|cut| cut.to)));
        for &gap in search.gaps.iter().filter(|gap| gap.after >= 0 && gap.to > cursor.time) {
            ends.extend(search.takes_for_empty(gap)?.then_some(gap.to));
        }
        if let Some(end) = ends.into_iter().max().filter(|&end| end > cursor.time) {
            let after = search.near(search.end_of_boot(end)?)?.1.mark.count.min(inherited);
            let has_room = log.tip().mark.count - after <= MOST_TALLIED as u64 / 2;
            (self.left, self.since) = (MOST_TALLIED, cursor.time.max(wall));
            self.after = if has_room { after } else { inherited };
        } else if let Some(covered) = covered_soon_after_damage(&search, cursor)? {
            let has_room = log.tip().mark.count.saturating_sub(covered) <= MOST_TALLIED as u64 / 2;
            (self.left, self.since) = (MOST_TALLIED, cursor.time.max(wall));
            self.after = if has_room { covered.min(inherited) } else { inherited };
        }
        Ok(())
    }

    pub fn cut(&mut self, at: Time) {
        self.cut_at = self.cut_at.or(Some(at));
    }

    /// What to name in the report that moves from `old` to `new`.
    pub fn times(&mut self, log: &Counted, numbering: &Numbering, old: Cursor, new: Cursor) -> io::Result<Times> {
        self.reached = self.reached.max(Some(new.time));
        if self.cut_at.is_some() {
            return Ok(Times::new());
        }
        let counted = new.readings.wrapping_sub(old.readings);
        let wanted = counted.min(new.mark.map_or(0, |mark| mark.count.saturating_sub(self.after))) as usize;
        let has_room = wanted <= self.left && old.time < self.since.saturating_add(LONGEST);
        self.left = if has_room { self.left - wanted } else { 0 };
        if wanted == 0 || !has_room {
            return Ok(Times::new());
        }
        last_readings(log, numbering, (old, new), wanted)
    }
}

/// How many of the log's readings the cursor covers, if it lists damage that made the log forget some, and too few have counted since
/// to fill a tally. Some sensor may have yet to read, so the lists that an earlier start began have to go on.
fn covered_soon_after_damage(search: &Search, cursor: Cursor) -> io::Result<Option<u64>> {
    let listed = cursor.losses.ranges().next_back().filter(|range| range.1 > cursor.floor.logged_at);
    let Some(((from, to), mark)) = listed.zip(cursor.mark).filter(|_| cursor.losses.damaged_files > 0) else {
        return Ok(None);
    };
    let is_cut = search.log.cut_ends().iter().any(|cut| (from..=to).contains(&cut.to));
    let has_forgotten = is_cut || cursor.losses.short_at.is_some();
    let is_soon = has_forgotten && mark.count.saturating_sub(search.near(to)?.1.mark.count) < MOST_TALLIED as u64;
    Ok(is_soon.then_some(mark.count))
}

/// What to name in a report that has the first reading of a sensor that has come from another depot, so that the root learns its time.
pub(super) fn with_an_arrival(log: &Counted, numbering: &Numbering, old: Cursor, new: Cursor) -> io::Result<Times> {
    match new.readings.wrapping_sub(old.readings) {
        counted @ 1..=MOST_WITH_AN_ARRIVAL => last_readings(log, numbering, (old, new), counted as usize),
        _ => Ok(Times::new()),
    }
}

fn last_readings(
    log: &Counted,
    numbering: &Numbering,
    (old, new): (Cursor, Cursor),
    wanted: usize,
) -> io::Result<Times> {
    let counted = new.readings.wrapping_sub(old.readings);
    let (mut last, mut seen) = (VecDeque::new(), 0);
    log.replay_readings(old.time, new.time, &mut |_, batch| {
        last.extend(batch.iter().map(|it| it.reading));
        last.drain(..last.len().saturating_sub(wanted));
        seen += batch.len() as u64;
        ControlFlow::Continue(())
    })?;
    let times: Option<Times> =
        last.iter().map(|it| Some((numbering.at_root(it.sensor)?, it.time, check(it.value)))).collect();
    let mut times = times.filter(|_| seen == counted).unwrap_or_default();
    times.sort_unstable();
    Ok(times)
}

#[cfg(test)]
mod tests {
    use tiertrack_query::Mark;

    use super::*;

    /// Boot 2 started on a log that was empty, or whose last reading was boot 1's, and has logged nothing since.
    #[test]
    fn a_process_that_only_changes_hubs_before_its_first_reading_begins_no_tally() {
        for mark in [Mark::default(), Mark { count: 100, boot: 1 }] {
            let (mut tallying, log) = (Tallying::default(), (2, mark.count));
            let at = |time| Cursor { time, mark: Some(mark), ..Cursor::START };
            tallying.welcomed(at(10_000), log, 11_000);
            tallying.welcomed(at(10_000), log, 30_000);
            assert_eq!(tallying.left, 0);
            // Another process has moved the cursor meanwhile.
            tallying.welcomed(at(50_000), log, 70_000);
            assert_eq!(tallying.left, MOST_TALLIED);
        }
    }

    #[test]
    fn a_tally_that_was_cut_short_goes_on_only_from_a_cursor_before_the_cut() {
        for (time, goes_on) in [(19_999, true), (20_000, false)] {
            let (mut tallying, log) = (Tallying::default(), (2, 100));
            let at = |time| Cursor { time, mark: Some(Mark { count: 100, boot: 1 }), ..Cursor::START };
            tallying.welcomed(at(10_000), log, 18_000);
            tallying.reached = Some(20_000);
            tallying.cut(20_000);
            tallying.welcomed(at(time), log, 30_000);
            assert_eq!(tallying.cut_at.is_none(), goes_on);
        }
    }
}
