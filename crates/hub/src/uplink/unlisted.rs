//! Word of depots that have new excursions, ahead of a report that is waiting for credit, or behind a backlog.
//!
//! A report has every event up to its cursors, which in a wide thaw may be minutes of the traffic limit. This takes 20 bytes for each depot.
//!
//! Roots that wait for the vault, or for other hubs, place no depot and take no report. Word of a thaw then goes to them by name.

use std::collections::BTreeMap;

use tiertrack_query::{DepotId, Time};

use super::{RootLink, Uplink};
use crate::Hub;
use tiertrack_protocol::credit::OVERDRAFT;
use tiertrack_protocol::message::HubToRoot;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::STALE_AFTER;

/// As many as an aside is sure to have room for.
const DEPOTS_IN_AN_ASIDE: usize = 5;
/// In one beat. It is about a packet, so the first pages wait for little credit.
const MOST_BY_NAME: usize = 100;

/// For one link.
#[derive(Default)]
pub(super) struct Unlisted {
    looked_at: Mono,
    /// A depot is named again only once the root has covered it to the time that it was last named with.
    named: BTreeMap<DepotId, Time>,
    unsent: Vec<(DepotId, Time)>,
    /// The last word of each depot that has no place, and whether that has been passed on.
    unplaced: BTreeMap<String, (Time, bool)>,
}

impl Uplink {
    /// Roots that give their version are counting, and will hear of the excursion itself.
    pub fn hear_unplaced(&mut self, depot: &str, at: Time) {
        let is_waiting = |link: &&mut RootLink| link.heartbeat.as_ref().is_some_and(|it| it.version.is_none());
        if let Some(link) = self.links.iter_mut().find(|link| Some(link.conn) == self.active).filter(is_waiting)
            && link.unlisted.unplaced.get(depot).is_none_or(|it| it.0 < at)
        {
            link.unlisted.unplaced.insert(depot.into(), (at, false));
        }
    }
}

impl Hub {
    pub(crate) fn tell_of_unlisted(&mut self) {
        let (clock, is_free, uplink) = (self.clock, self.uplink.is_free(), &mut self.uplink);
        let Some(link) = uplink.links.iter_mut().find(|link| Some(link.conn) == uplink.active) else { return };
        let (Unlisted { looked_at, named, unsent, unplaced }, mut by_name) = (&mut link.unlisted, Vec::new());
        let is_long = |since: Option<Mono>| since.is_some_and(|at| clock - at >= STALE_AFTER);
        if clock - *looked_at >= self.tuning.beat {
            *looked_at = clock;
            named.retain(|depot, at| self.members.get(depot).is_some_and(|member| member.acknowledged() < *at));
            let others = self.members.iter().filter(|(depot, _)| !named.contains_key(depot));
            let others = others.filter(|(_, it)| is_long(uplink.blocked_at) || is_long(it.holds_excursion_since()));
            unsent.extend(others.filter_map(|(&depot, member)| Some((depot, member.first_unlisted()?))));
            named.extend(unsent.iter().copied());
            for (depot, (at, is_told)) in unplaced.iter_mut().filter(|it| is_free && !it.1.1).take(MOST_BY_NAME) {
                by_name.push((depot.clone(), *at));
                *is_told = true;
            }
        }
        // The root makes good each one at once.
        while !link.unlisted.unsent.is_empty() && link.credit.covers(0, OVERDRAFT) {
            let unsent = &mut link.unlisted.unsent;
            let depots = unsent.drain(..unsent.len().min(DEPOTS_IN_AN_ASIDE)).collect();
            link.say(&HubToRoot::Unlisted(depots), &mut self.out);
        }
        if !by_name.is_empty() {
            self.uplink.send(&HubToRoot::Unplaced(by_name), &mut self.out);
        }
    }
}
