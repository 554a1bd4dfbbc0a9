//! Passes what depots say to each other about moved sensors. See [`tiertrack_protocol::relay`].

use std::collections::VecDeque;

use tiertrack_protocol::message::{HubToDepot, HubToRoot};
use tiertrack_protocol::relay::{CoveredLog, Parcel, Relayed};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{RELAY_TIMEOUT, WIRED_LOSS};
use tiertrack_query::DepotId;

use super::Hub;

/// Beyond this many, or 8 MB, messages are dropped, and their depots ask again.
const MOST_WAITING: usize = 2048;
/// So that one depot cannot keep the others waiting.
const MOST_OF_ONE_DEPOT: usize = 64;
/// While the budget has room, messages go up at this many times the hub's even share of it.
const SHARES: u64 = 4;

#[derive(Default)]
pub(super) struct Relay {
    /// On their way up, each with when it came and whom it is from.
    waiting: VecDeque<(Mono, DepotId, Relayed)>,
    next_at: Mono,
}

impl Hub {
    pub(super) fn relay_up(&mut self, from: DepotId, message: Relayed) {
        let waiting = &mut self.relay.waiting;
        let has_room =
            waiting.len() < MOST_WAITING && waiting.iter().filter(|it| it.1 == from).count() < MOST_OF_ONE_DEPOT;
        if has_room && message.is_bounded() {
            waiting.push_back((self.clock, from, message));
        }
    }

    pub(super) fn relay_down(&mut self, to: DepotId, message: Relayed, _log: Option<Box<CoveredLog>>) {
        match self.reporting_link(to) {
            Some(conn) => self.send(conn, &HubToDepot::Relayed(message)),
            None if message.is_reply() => {}
            None => self.relay_up(to, message.reply(&[])),
        }
    }

    /// Returns when to call again.
    pub(super) fn relay_if_due(&mut self) -> Mono {
        let (clock, has_spare, relay) = (self.clock, self.has_spare_budget() && self.uplink.is_free(), &mut self.relay);
        while relay.waiting.pop_front_if(|it| clock - it.0 > RELAY_TIMEOUT).is_some() {}
        if has_spare && clock >= relay.next_at && !relay.waiting.is_empty() {
            let (mut messages, mut size) = (Vec::new(), 0);
            while messages.len() < Relayed::MOST_AT_ONCE
                && let Some((_, from, it)) = relay.waiting.pop_front_if(|it| size + it.2.size() <= Parcel::MOST_BYTES)
            {
                size += it.size();
                messages.push((from, it));
            }
            let cost = self.uplink.send(&HubToRoot::Relayed(messages), &mut self.out);
            relay.next_at = clock
                + Duration::from_millis((cost * 60_000 / (SHARES * self.share).max(1)) as i64).max(WIRED_LOSS / 4);
        }
        if relay.waiting.is_empty() { Mono::NEVER } else { relay.next_at.max(clock + WIRED_LOSS / 4) }
    }
}
