//! A depot with no hub goes on folding its log, so that it has next to nothing to work out on its return.
//!
//! This is only a step that was taken early. A session uses it if it would have taken the very same, and otherwise reads the log.

use std::io;

use tiertrack_protocol::time::Duration;
use tiertrack_protocol::{Cursor, Now};
use tiertrack_query::{Evaluator, Log, Mark, SensorNo, Step, Time};

use super::Depot;

/// A first report takes in no more entries and events than this. They take about 100 MB.
pub(super) const MOST_AT_A_RETURN: usize = 1_000_000;
/// How much log time is folded at once: two beats, which is a millisecond of a store's work.
const FOLD_EVERY: Duration = Duration::from_secs(4);

pub(super) struct HeadStart {
    /// The depot's last cursor.
    from: Cursor,
    evaluator: Evaluator,
    /// All between those two.
    step: Step,
    /// The log's at the evaluator's time.
    mark: Mark,
}

impl HeadStart {
    pub fn from(&self) -> Time {
        self.from.time
    }

    /// The evaluator at its end and the step there, if `present` would take that step on its way to `to`.
    pub fn taken_by(self, present: &Evaluator, log: &dyn Log, to: Time) -> Option<(Evaluator, Step)> {
        let (layout, time, tip) = (present.layout(), self.evaluator.time(), log.tip());
        // The runs of a retired number are forgotten before a step if it has such a reading, and it may have come since.
        let mut retired = layout.sensors.iter().zip(0..=SensorNo::MAX).filter(|it| it.0.retired.is_some());
        let has_read = retired.any(|(_, no)| tip.last_of(no).is_some_and(|it| it.logged_at > self.from.time));
        let is_same = (present.time(), present.floor()) == (self.from.time, self.evaluator.floor())
            && (self.from.time + 1..=to).contains(&time)
            && layout == self.evaluator.layout()
            && log.tip_at(time).is_ok_and(|tip| tip.mark == self.mark);
        (is_same && !has_read && self.step.gaps.is_empty()).then_some((self.evaluator, self.step))
    }

    fn advance(&mut self, log: &dyn Log, to: Time, readings: u64) -> io::Result<()> {
        let rest = self.evaluator.advance(log, to, usize::MAX, readings)?;
        self.step.append(rest, self.evaluator.layout());
        self.mark = log.tip_at(self.evaluator.time())?.mark;
        Ok(())
    }
}

#[derive(Default)]
pub(super) enum Folding {
    #[default]
    NotBegun,
    Under(Box<HeadStart>),
    /// The log could not be read. A session will deal with that.
    GivenUp,
}

impl Folding {
    pub fn take(&mut self) -> Option<HeadStart> {
        if let Folding::Under(head_start) = std::mem::take(self) { Some(*head_start) } else { None }
    }
}

impl<L: Log> Depot<L> {
    /// Folds one slice. Returns whether another is due.
    pub(super) fn fold_if_away(&mut self, now: Now, slice: u64) -> bool {
        if self.session.is_some() || self.held_welcome.is_some() || self.standing.is_offering() {
            return false;
        }
        // Another batch may yet be logged at the last log time.
        let to = self.log.last_time().unwrap_or(0).min(self.clock.at(now)) - 1;
        if let (Folding::NotBegun, Some((evaluator, from))) = (&self.folding, self.snapshots.at_or_before(Time::MAX))
            && Duration::between(from.time, to) >= FOLD_EVERY
        {
            let (evaluator, step) = (evaluator.clone(), Step::default());
            self.folding = Folding::Under(HeadStart { from: *from, evaluator, step, mark: from.mark() }.into());
        }
        let Folding::Under(head_start) = &mut self.folding else { return false };
        let is_due = |it: &HeadStart| {
            Duration::between(it.evaluator.time(), to) >= FOLD_EVERY && it.step.len() < MOST_AT_A_RETURN
        };
        if is_due(head_start) && head_start.advance(&self.log, to, slice).is_err() {
            self.folding = Folding::GivenUp;
            return false;
        }
        is_due(head_start)
    }
}
