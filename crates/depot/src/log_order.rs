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
    part: Part,
    /// The settlement after that, which shows the readings that it revives.
    next: Option<Arc<Settlement>>,
}

/// What a settlement makes of a reading, in the order in which they are shown.
#[derive(Clone, Copy, PartialEq)]
enum Part {
    /// It counted from another disk, and so by the floor.
    Elsewhere,
    InDoubt,
    Rest,
}

impl LogOrder {
    /// The scans that, one after another, show what is in `after < time <= to`.
    pub fn passes(&self, after: Time, to: Time) -> Vec<Pass> {
        let end_before = |next: usize| self.0.get(next).map_or(Time::MAX, |it| it.shared_to);
        let mut passes = vec![Pass {
            after,
            to: to.min(end_before(0)),
            settlement: None,
            part: Part::Rest,
            next: self.0.first().cloned(),
        }];
        for (settlement, next) in self.0.iter().zip(1..) {
            let mut pass = |after: Time, to: Time, part| {
                let (after, to) = (after.max(settlement.shared_to.min(settlement.after)), to.min(end_before(next)));
                passes.push(Pass {
                    after,
                    to,
                    settlement: Some(settlement.clone()),
                    part,
                    next: self.0.get(next).cloned(),
                });
            };
            let floor = settlement.floor.logged_at;
            if let Some(end) = settlement.elsewhere.end().filter(|_| after < floor && floor <= to) {
                pass(Time::MIN, end.min(floor), Part::Elsewhere);
            }
            if let Some(doubt) = settlement.doubt.filter(|doubt| after < doubt.to && doubt.after < to) {
                pass(if after > doubt.after { after } else { Time::MIN }, to.min(doubt.to), Part::InDoubt);
            }
            pass(settlement.logged_by(after), settlement.logged_by(to), Part::Rest);
        }
        passes.retain(|pass| pass.after < pass.to);
        passes
    }
}

impl Pass {
    /// The log time to show a reading at, if this pass shows it.
    pub fn shown_at(&self, logged_at: Time, Reading { sensor, time, .. }: Reading) -> Option<Time> {
        if self.next.as_ref().is_some_and(|next| next.revives(logged_at, sensor, time)) {
            return None;
        }
        let Some(settlement) = &self.settlement else { return Some(logged_at) };
        if logged_at <= settlement.shared_to && !settlement.revives(logged_at, sensor, time) {
            return None;
        }
        let floor = settlement.floor.logged_at;
        let doubt =
            settlement.doubt.filter(|doubt| logged_at <= doubt.to && !settlement.admits(logged_at, sensor, time));
        let (part, shown_at) = match doubt {
            _ if logged_at <= floor && settlement.has_counted_elsewhere(sensor, time) => (Part::Elsewhere, floor),
            Some(doubt) => (Part::InDoubt, logged_at.max(doubt.after + 1)),
            None => (Part::Rest, settlement.counted_at(logged_at)),
        };
        (part == self.part).then_some(shown_at)
    }
}
