//! Which reports cannot wait, while the root has hubs report at only every second beat.
//!
//! A report costs about the same whatever it is for, and faults give a hub something new to say at nearly every beat. So one goes out
//! of turn only for a depot that would otherwise be shown as stale, or for a depot's first new excursion.

use std::collections::BTreeMap;

use tiertrack_query::DepotId;

use crate::Hub;
use crate::cohort::member::Member;
use tiertrack_protocol::credit::Spacing;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{ANSWER, MINUTE, WIRED_LOSS};

/// From a report's making until answers show it: a lost packet, and a commit.
const ON_ITS_WAY: Duration = WIRED_LOSS.times(2);
/// An excursion is a depot's first if it has had no other for this long.
const FIRST_IN: Duration = MINUTE.times(10);

/// When the root was last told of a new excursion at each depot.
#[derive(Default)]
pub(super) struct Excursions(BTreeMap<DepotId, Mono>);

impl Hub {
    pub(super) fn spacing(&self) -> Spacing {
        self.uplink.heartbeat().map(|heartbeat| heartbeat.spacing).unwrap_or_default()
    }

    /// Whether a report is needed before the next beat's has been gathered.
    pub(super) fn is_report_pressing(&self, is_on_a_beat: bool) -> bool {
        let is_gathering = !is_on_a_beat && !self.schedule.has_had_turn(self.beat());
        let next = self.gathered_at() + if is_gathering { Duration::ZERO } else { self.tuning.beat };
        let is_pressing = |(depot, member): (&DepotId, &Member)| {
            let lapses_by = |time: Mono| member.lapses_at().is_some_and(|at| at < time);
            let (lapses, is_stale) = (lapses_by(next + ON_ITS_WAY), lapses_by(self.clock - ANSWER));
            let is_first = || self.schedule.excursions.0.get(depot).is_none_or(|&at| self.clock - at >= FIRST_IN);
            // One that is stale already waits for a beat, since a crowd may be coming back with it.
            (lapses && (is_on_a_beat || !is_stale || member.is_behind()))
                || (member.has_untold_excursion() && is_first())
        };
        self.members.iter().filter(|(_, member)| member.is_adopted()).any(is_pressing)
    }

    /// Call before a report is taken as sent.
    pub(super) fn note_excursions(&mut self) {
        let told = &mut self.schedule.excursions.0;
        told.retain(|_, at| self.clock - *at < FIRST_IN);
        told.extend(
            self.members.iter().filter(|it| it.1.has_untold_excursion()).map(|(&depot, _)| (depot, self.clock)),
        );
    }
}
