//! While a long look back goes on, the roots are told of a run from as far back as it has been read. Their id has the start that they
//! hear of first, so a depot's own list must know which of its reports that was.

use std::collections::BTreeMap;

use tiertrack_protocol::Cursor;
use tiertrack_query::{ExcursionEvent, RuleId, SensorNo, Stage, Time, Version};

use super::record::MOST_KEPT;

#[derive(Clone, Copy)]
pub(super) struct Sent {
    pub rule: RuleId,
    pub sensor: SensorNo,
    pub start: Time,
    /// Of its report.
    pub time: Time,
    version: Version,
    pub is_lost: bool,
}

/// Oldest first, until the roots have confirmed a later time.
#[derive(Default)]
pub(crate) struct Previewed(Vec<Sent>);

impl Previewed {
    pub fn add(&mut self, Cursor { time, version, .. }: Cursor, events: impl Iterator<Item = ExcursionEvent>) {
        for ExcursionEvent { rule, sensor, stage, .. } in events.take(MOST_KEPT - self.0.len()) {
            if let Stage::Confirmed(start) | Stage::Found { start, .. } = stage {
                self.0.push(Sent { rule, sensor, start, time, version, is_lost: false });
            }
        }
    }

    /// During a move, a report that seemed lost may still arrive through the old hub, in place of those that followed.
    pub fn welcomed(&mut self, cursor: Cursor) {
        let is_passed = |it: &Sent| it.time <= cursor.time && it.version <= cursor.version;
        let last_arrived = self.0.iter().rposition(|it| !it.is_lost && is_passed(it));
        for (place, it) in self.0.iter_mut().enumerate() {
            it.is_lost = !is_passed(it)
                || it.is_lost && (it.time, it.version) != (cursor.time, cursor.version) && Some(place) < last_arrived;
        }
    }

    /// For each rule and sensor, in that order, the first that is not known to be lost, or else one that is.
    pub(super) fn take_firsts(&mut self, confirmed: Time) -> impl Iterator<Item = Sent> + use<> {
        let (lost, others): (Vec<Sent>, Vec<_>) = self.0.iter().rev().partition(|it| it.is_lost);
        self.0.retain(|it| it.time >= confirmed);
        BTreeMap::from_iter(lost.into_iter().chain(others).map(|it| ((it.rule, it.sensor), it))).into_values()
    }
}
