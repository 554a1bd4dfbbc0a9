//! Takes retired sensors back into the queries and rules that left them out, before more of their readings count.
//!
//! A depot asks for that, and holds its reports until its config has it. For a retired depot that has yet to report its retirement, the root does so unasked.

use std::collections::BTreeMap;

use tiertrack_protocol::history::Act;
use tiertrack_query::{DepotId, Millis, SensorNo, Time};

use super::State;
use super::depots::List;
use super::restore::Wait;

/// A revival reaches this far ahead, so that a depot can cause only one for each sensor in that time.
const AHEAD: Millis = 86_400_000;

impl State {
    /// Returns `false` if the depot is to report without it.
    pub(super) fn revive(&mut self, depot: DepotId, wanted: &[(SensorNo, Time)]) -> bool {
        let (entry, now) = (&self.catalog.depots[depot as usize], self.ticked_at.unwrap_or(0));
        let is_news = |&&(no, newest): &&(SensorNo, Time)| {
            entry.sensors.get(usize::from(no)).is_some_and(|it| it.retired.is_some())
                && entry.revived.get(&no) < Some(&newest)
        };
        let reach = |newest| if newest <= now + AHEAD / 2 { now + AHEAD } else { Time::MAX };
        let sensors = BTreeMap::from_iter(wanted.iter().filter(is_news).map(|&(no, newest)| (no, reach(newest))));
        sensors.is_empty()
            || self.restore.wait != Wait::None
            || self.change_unasked(now, Act::Revived { depot, sensors: sensors.into_iter().collect() })
    }

    pub(super) fn gone_with(&self, depot: DepotId) -> Vec<(SensorNo, Time)> {
        let now = self.ticked_at.unwrap_or(0);
        self.catalog.gone_with(depot, self.cursor(depot).fleet, now).into_iter().map(|no| (no, now)).collect()
    }

    /// Call before a query or a rule is put. It would leave out retired depots, but one that has yet to hear of that logs on.
    pub(super) fn revive_unheard(&mut self) {
        let now = self.ticked_at.unwrap_or(0);
        self.file_depots();
        for depot in self.depots.list(List::Leaving) {
            let (entry, fleet) = (&self.catalog.depots[depot as usize], self.cursor(depot).fleet);
            if entry.retired_at.is_some() && !self.is_as_release_0_5() {
                let unheard = (0..=SensorNo::MAX).zip(&entry.sensors).filter(|it| !it.1.is_retired_by(fleet));
                self.revive(depot, &Vec::from_iter(unheard.map(|it| (it.0, now))));
            }
        }
    }

    /// Call before a retired depot that was let go is placed again.
    pub(super) fn revive_with_depot(&mut self, depot: DepotId) {
        if !self.is_as_release_0_4 && !self.puts_off_revival(depot) {
            self.revive(depot, &self.gone_with(depot));
        }
    }
}
