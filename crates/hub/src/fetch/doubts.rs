//! Tells the root of depots that keep asking for their logs while a holder fails to look. They wait for it, and cannot report that.

use std::collections::BTreeMap;

use tiertrack_protocol::message::HubToRoot;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{HOLE_AFTER, UNSURE_EVERY};

use crate::Hub;

/// By depot.
pub(super) type Doubts = BTreeMap<String, Doubt>;

pub(super) struct Doubt {
    answered_at: Mono,
    tell_at: Mono,
}

impl Hub {
    /// Call when a depot that is not reporting here is given an unsure answer. One that waits asks again within seconds.
    pub(super) fn note_doubt(&mut self, depot: &str) {
        let (clock, doubts) = (self.clock, &mut self.fetching.doubts);
        doubts.retain(|_, doubt| clock - doubt.answered_at <= HOLE_AFTER);
        let doubt = doubts.entry(depot.into()).or_insert(Doubt { answered_at: clock, tell_at: clock + UNSURE_EVERY });
        doubt.answered_at = clock;
        if clock >= doubt.tell_at && self.stream.is_some() && self.uplink.is_free() {
            doubt.tell_at = clock + UNSURE_EVERY;
            self.uplink.send(&HubToRoot::Unsure(depot.into()), &mut self.out);
        }
    }
}
