//! The log as it is shown to people: each reading once, at the log time where it counts or is listed as lost.

use std::sync::Arc;

use tiertrack_query::{Reading, Time};

use super::Settlement;

/// The settlements that a log has been counted by, oldest first.
#[derive(Clone, Default)]
pub struct LogOrder(pub(super) Vec<Arc<Settlement>>);

/// One scan of the batches that were logged in `after < time <= to`.
pub struct Pass {
    pub after: Time,
    pub to: Time,
    settlement: Option<Arc<Settlement>>,
    /// It shows the readings in doubt, which come before those that were logged again.
    is_of_doubt: bool,
}

impl LogOrder {
    /// The scans that, one after another, show what is in `after < time <= to`.
    pub fn passes(&self, after: Time, to: Time) -> Vec<Pass> {
        let end_before = |next: usize| self.0.get(next).map_or(Time::MAX, |it| it.shared_to);
        let mut passes = vec![Pass { after, to: to.min(end_before(0)), settlement: None, is_of_doubt: false }];
        for (settlement, next) in self.0.iter().zip(1..) {
            let mut pass = |after: Time, to: Time, is_of_doubt| {
                let (after, to) = (after.max(settlement.shared_to), to.min(end_before(next)));
                passes.push(Pass { after, to, settlement: Some(settlement.clone()), is_of_doubt });
            };
            if let Some(doubt) = settlement.doubt.filter(|doubt| after < doubt.to && doubt.after < to) {
                pass(if after > doubt.after { after } else { Time::MIN }, to.min(doubt.to), true);
            }
            pass(settlement.logged_by(after), settlement.logged_by(to), false);
        }
        passes.retain(|pass| pass.after < pass.to);
        passes
    }
}

impl Pass {
    /// The log time to show a reading at, if this pass shows it.
    pub fn shown_at(&self, logged_at: Time, Reading { sensor, time, .. }: Reading) -> Option<Time> {
        let Some(settlement) = &self.settlement else { return Some(logged_at) };
        match settlement.doubt.filter(|doubt| logged_at <= doubt.to && !settlement.admits(logged_at, sensor, time)) {
            Some(doubt) => self.is_of_doubt.then_some(logged_at.max(doubt.after + 1)),
            None => (!self.is_of_doubt).then(|| settlement.counted_at(logged_at)),
        }
    }
}
