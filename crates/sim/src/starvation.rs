//! Whatever else excuses a depot with a path, its coverage must move, or else the backlog that it is waiting for.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use tiertrack_protocol::Tuning;
use tiertrack_protocol::message::HubToRoot;
use tiertrack_query::{DepotId, HubId, Millis, Time};
use tiertrack_root::Command;

use super::clock::Instant;
use super::world::World;

/// As docs/api.md states: at the default limit this long, and as long as a quarter of a hub's 480 bytes a second takes to carry
/// the largest message.
const MOVES_WITHIN: Millis = 120_000;
const LEAST_BYTES_PER_S: u64 = 120;

#[derive(Default)]
pub struct Movements {
    depots: BTreeMap<usize, Movement>,
    /// By hub, the size of the message that it last asked credit for, until its next report.
    held: BTreeMap<HubId, u64>,
}

impl Movements {
    pub fn largest_held(&self) -> u64 {
        self.held.values().copied().max().unwrap_or(0)
    }

    pub fn note(&mut self, command: &Command) {
        let Command::Link { event, .. } = command else { return };
        match command.message() {
            Some(&HubToRoot::Want(bytes)) => drop(self.held.insert(event.hub, bytes)),
            Some(HubToRoot::Report(_) | HubToRoot::Idle(_)) => drop(self.held.remove(&event.hub)),
            _ => {}
        }
    }
}

#[derive(Default)]
struct Movement {
    at: Instant,
    covered_to: Time,
    /// The most that has gone of each backlog since, by its digest. To send a piece again is no movement.
    sent: BTreeMap<u64, usize>,
    largest_message: u64,
}

impl World {
    pub fn check_starvation(&mut self) -> Result<()> {
        let largest_held = self.movements.largest_held();
        for depot in self.oracle.roster.working_depots().filter(|&it| it < self.control.state.catalog().depots.len()) {
            let (now, covered_to) = (self.now, self.control.state.cursor(depot as DepotId).time);
            let last = self.movements.depots.entry(depot).or_default();
            if covered_to != last.covered_to {
                *last = Movement { at: now, covered_to, ..Movement::default() };
            }
            last.largest_message = last.largest_message.max(largest_held);
            let hubs = self.relays.iter().filter_map(|relay| relay.process.as_ref());
            for (id, sent) in hubs.filter_map(|hub| hub.backlog_ahead_of(depot as DepotId)) {
                let most = last.sent.entry(id.digest).or_default();
                (last.at, *most) = if sent > *most { (now, sent) } else { (last.at, *most) };
            }
            let Some(path) = self.progress.has_had_path_since(depot, &self.sites[depot].hubs) else { continue };
            let since = last.at.max(path).max(self.progress.has_waited_until(depot).unwrap_or(0));
            let within = MOVES_WITHIN + (1000 * last.largest_message / LEAST_BYTES_PER_S) as Millis;
            let [limit, default] = [self.plan.tuning, Tuning::default()].map(|it| it.limit_ppm as i64);
            let patience =
                within * default / limit.min(default) + self.oracle.roster.depots[depot].stale_after.leeway();
            ensure!(
                now - since <= patience || self.progress.is_patient,
                "a depot with a path is starved: d{depot} has not moved since {since}"
            );
        }
        Ok(())
    }
}
