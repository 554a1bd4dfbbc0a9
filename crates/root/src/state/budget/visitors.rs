//! Hubs that are not in the fleet and go on dialling, such as one that was retired and left running.
//!
//! They have no share of the limit, and need no credit. So each visit is entered in the minute, and room is kept for the next.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::minute::Evidence::Counted;
use super::{Budget, Limit};
use tiertrack_protocol::packets::{HANDSHAKE_BYTES, REFUSAL_BYTES};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{ANSWER, REFUSED_WAIT};

/// However many there are, they are kept no more than this part of a minute.
const MOST_KEPT_PART: u64 = 3;

/// When each last came.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Visitors(BTreeMap<String, Mono>);

fn cost_of(visits: u64, limit: Limit) -> u64 {
    (visits * (limit.kept_for_dials(HANDSHAKE_BYTES) + REFUSAL_BYTES)).min(limit.usable() / MOST_KEPT_PART)
}

impl Visitors {
    /// One that has missed two turns has been stopped, or has joined.
    pub fn expire(&mut self, now: Mono) {
        self.0.retain(|_, at| now - *at < 3 * REFUSED_WAIT);
    }

    /// What a visit from each costs.
    pub fn one_round(&self, limit: Limit) -> u64 {
        cost_of(self.0.len() as u64, limit)
    }

    /// What they may send in so much time from now.
    pub fn expected(&self, now: Mono, time: Duration, limit: Limit) -> u64 {
        let visits = |&at: &Mono| ((now - at + ANSWER).min(REFUSED_WAIT) + time).max(Duration::ZERO) / REFUSED_WAIT;
        cost_of(self.0.values().map(visits).sum::<i64>() as u64, limit)
    }
}

impl Budget {
    pub fn charge_visit(&mut self, now: Mono, name: String, limit: Limit) {
        self.minute.enter(now, Counted, cost_of(1, limit));
        self.visitors.0.insert(name, now);
    }
}
