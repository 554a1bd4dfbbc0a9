//! Spreads the welcomes that follow a change over a few seconds, at a large hub.
//!
//! Thousands at once would keep it from answering its watchers and the root, which would then move all its depots. A member that
//! waits for its welcome is no different from one whose link is slow, so no answer rests on this.

use std::collections::BTreeMap;

use tiertrack_protocol::message::Need;
use tiertrack_protocol::time::Duration;
use tiertrack_query::DepotId;

use super::DepotLink;
use crate::Hub;

/// A hub with no more members than this welcomes them all in a tenth of a second.
const MOST_AT_ONCE: usize = 60;
/// A welcome, and the opening and report that answer it, take the hub's own thread about a third of this.
const EACH: Duration = Duration::from_millis(2);
/// A config whose sensors have changed is coded afresh, which takes a millisecond for so many.
const SENSORS_A_MILLISECOND: usize = 150;
/// Quiet members take no longer than this in all. The others go first, and take no more than a beat, so none misses two.
const QUIET_WITHIN: Duration = Duration::from_secs(4);

impl Hub {
    pub(crate) fn staggers_welcomes(&self) -> bool {
        self.members.len() > MOST_AT_ONCE
    }

    /// Call with the members that have just been given new configs, and whether each one's sensors have changed.
    pub(crate) fn stagger_welcomes(&mut self, depots: &BTreeMap<DepotId, bool>) {
        let mut start = self.clock;
        for (is_quiet, longest) in [(false, self.tuning.beat), (true, QUIET_WITHIN)] {
            let costs = Vec::from_iter(depots.iter().filter_map(|(depot, &has_new_sensors)| {
                let member = self.members.get(depot).filter(|it| it.is_adopted() && it.is_quiet() == is_quiet)?;
                let sensors = if has_new_sensors { member.config().layout.sensors.len() } else { 0 };
                Some((*depot, EACH.as_millis() + (sensors / SENSORS_A_MILLISECOND) as i64))
            }));
            let total: i64 = costs.iter().map(|it| it.1).sum();
            let (length, mut before) = (total.min(longest.as_millis()), 0);
            for (depot, cost) in costs {
                let turn = start + Duration::from_millis(before * length / total);
                let is_invited = |link: &DepotLink| matches!(link.application.need(), Need::Called(_));
                for conn in self.conns_named(self.members[&depot].name(), is_invited) {
                    self.links.modify(conn, |link| link.application.await_turn(turn));
                }
                before += cost;
            }
            start += Duration::from_millis(length);
        }
    }
}
