//! A retired depot's last values, worked out from the copy of its log, since the depot may never speak again.
//!
//! The hub fetches what an empty disk would. Its driver then does what that depot would do with it, on another thread.

use std::collections::{BTreeMap, BTreeSet};

use tiertrack_protocol::fetch::Fetched;
use tiertrack_protocol::message::{HubToRoot, WantValues};
use tiertrack_protocol::{Effects, Event, Now};
use tiertrack_query::{DepotId, MeasureNo, Spans};

use super::walks::Purpose;
use crate::Hub;

/// Each holds an hour of a depot's log. Any other waits, since the root may not ask again.
const MOST_AT_ONCE: usize = 16;

#[derive(Default)]
pub(super) struct Values {
    under_way: BTreeSet<DepotId>,
    waiting: BTreeMap<DepotId, Box<WantValues>>,
    fetched: Vec<Rebuild>,
    unsent: Vec<(DepotId, HubToRoot)>,
}

/// Work for the driver, which must answer each with [`Hub::rebuilt`].
pub struct Rebuild {
    pub want: Box<WantValues>,
    pub fetched: Fetched,
}

impl Values {
    pub fn note_fetched(&mut self, rebuild: Rebuild) {
        self.fetched.push(rebuild);
    }
}

impl Hub {
    pub(crate) fn hear_values_wanted(&mut self, want: Box<WantValues>) {
        if !self.fetching.values.under_way.contains(&want.depot) {
            self.fetching.values.waiting.insert(want.depot, want);
        }
    }

    pub(super) fn start_on_values(&mut self) {
        while self.fetching.values.under_way.len() < MOST_AT_ONCE
            && let Some((depot, want)) = self.fetching.values.waiting.pop_first()
        {
            self.fetching.values.under_way.insert(depot);
            let log = tiertrack_protocol::fetch::Want::Rebuild { end: want.cursor.mark(), time: want.cursor.time };
            self.walk(want.name.clone(), log, Purpose::Values(want));
        }
    }

    /// Call after each step.
    pub fn next_rebuild(&mut self) -> Option<Rebuild> {
        self.fetching.values.fetched.pop()
    }

    /// Takes what the depot's opening at that cursor would have, if that could be worked out.
    pub fn rebuilt(&mut self, now: Now, want: &WantValues, values: Option<Spans<MeasureNo>>) -> Effects {
        let (depot, time, digest) = (want.depot, want.cursor.time, want.config.digest);
        match values {
            Some(values) => {
                self.fetching.values.unsent.push((depot, HubToRoot::Values { depot, time, digest, values }))
            }
            None => drop(self.fetching.values.under_way.remove(&depot)),
        }
        self.step(now, Event::Tick)
    }

    pub(crate) fn send_values(&mut self) {
        while self.stream.is_some()
            && self.uplink.is_free()
            && let Some((depot, message)) = self.fetching.values.unsent.pop()
        {
            self.fetching.values.under_way.remove(&depot);
            self.uplink.send(&message, &mut self.out);
        }
    }
}
