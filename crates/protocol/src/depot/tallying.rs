//! A depot's part in a [tally](crate::tally): it names the first readings that it counts after it has taken over.

use std::collections::VecDeque;
use std::io;
use std::ops::ControlFlow;

use tiertrack_query::Time;

use super::counted::Counted;
use super::numbering::Numbering;
use crate::tally::{MOST_TALLIED, check};
use crate::time::Duration;
use crate::timing::OWNER_HOLD;
use crate::{Cursor, Times};

/// Slow sensors would take months to fill a tally, and the root would keep it for years.
const LONGEST: Time = 86_400_000;

#[derive(Default)]
pub(super) struct Tallying {
    /// How many more readings it may name.
    left: usize,
    /// It names none of so many first readings of its log, which any disk that it displaced has too.
    after: u64,
    /// When it took over.
    since: Time,
}

impl Tallying {
    /// Call with each welcome that this process carries on from. Its log had `inherited` readings when it started.
    pub fn welcomed(&mut self, cursor: Cursor, (boot, inherited): (u64, u64), wall: Time) {
        // A process that is still running keeps its place for longer than this.
        let is_restart = Duration::between(cursor.time, wall).as_millis().abs() < OWNER_HOLD.as_millis() / 2;
        if cursor.is_at_floor() {
            *self = Tallying { left: MOST_TALLIED, after: 0, since: cursor.time.max(wall) };
        } else if cursor.mark.is_some_and(|mark| mark.boot != boot) && !is_restart && self.left == 0 {
            *self = Tallying { left: MOST_TALLIED, after: inherited, since: cursor.time.max(wall) };
        }
    }

    /// What to name in the report that moves from `old` to `new`.
    pub fn times(&mut self, log: &Counted, numbering: &Numbering, old: Cursor, new: Cursor) -> io::Result<Times> {
        let counted = new.readings.wrapping_sub(old.readings);
        let wanted = counted.min(new.mark.map_or(0, |mark| mark.count.saturating_sub(self.after))) as usize;
        let has_room = wanted <= self.left && old.time < self.since.saturating_add(LONGEST);
        self.left = if has_room { self.left - wanted } else { 0 };
        if wanted == 0 || !has_room {
            return Ok(Times::new());
        }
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
}
