//! Takes back the sensors that a restore has forgotten. See [`tiertrack_query::Claim`].
//!
//! A claim adds groups to queries on a depot's word alone. So a depot is heard only until it has been reporting for a few
//! minutes, after the roots were founded or restored, and only through a hub that it has been placed at.
//! One that revives a sensor can only bring back a group that the fleet once had, and is heard at any time.

use tiertrack_query::{Claim, Claims, DepotId, HubId};

use super::State;
use super::cohort::Depot;
use crate::answers::AuditEntry;
use crate::message::{Offer, RootToHub};
use crate::timing::{CLOCKS_AGREE, TICK};

/// Reports and offers together. It is five minutes of beats, or offers of about 10,000 sensors.
const MOST_TURNS: u8 = 150;
/// Each try costs as much as a change of fleet. So of offers that cannot all be granted, this many are tried one by one, and the
/// rest are made again.
const MOST_TRIES: usize = 4;
/// An offer of revived sensors has about 700. So many bring back all that a depot has, and one more is heard each hour.
const REVIVALS_AT_ONCE: u64 = 100;
const REVIVAL_TICKS: u64 = 7200;

fn is_revival(claim: &Claim) -> bool {
    matches!(claim, Claim::Revived { .. })
}

impl State {
    /// Moves the ends of rules in logs that have started again since the root last heard how far ahead they are.
    fn hear_log_times(&mut self, offers: &[(String, Offer)]) {
        let before = self.catalog.clone();
        for (name, offer) in offers {
            let Some((depot, times)) = self.working_depot(name).zip(offer.log_times) else { continue };
            // Delay makes this too little, and the horizon is not taken back by a step of the root's clock.
            let (least, most) = (times.now - self.horizon.0, times.most_lead.as_millis());
            let lead = least.min(most) - TICK.as_millis()..=most + CLOCKS_AGREE.as_millis();
            let ends = self.catalog.rules.misplaced_ends(depot, self.cursor(depot).time, times.began..=times.now, lead);
            if !ends.is_empty() {
                self.catalog.move_ends(depot, ends);
            }
        }
        if self.catalog.version != before.version {
            self.revise(&before, false);
        }
    }

    pub(super) fn hear_offers(&mut self, hub: HubId, offers: Vec<(String, Offer)>) {
        let (mut heard, mut declined) = (Vec::<Claims>::new(), Vec::<DepotId>::new());
        self.hear_log_times(&offers);
        for (name, offer) in offers.iter().filter(|(_, it)| it.restore_id == self.restore_id && it.log_times.is_none())
        {
            let Some(depot) = self.working_depot(name) else { continue };
            if self.hub_of(depot) != Some(hub) && !self.depots[depot as usize].ownership.may_be_adopted_by(hub) {
                continue;
            }
            let entry = &self.catalog.depots[depot as usize];
            // One that was made of an earlier layout is made again of the present one.
            let basis = (self.catalog.fleet_version, entry.sensors.len(), entry.ended.len());
            if offer.basis != basis || heard.iter().any(|it| it.depot == depot) {
                continue;
            }
            let Depot { turns_since_restore: turns, revivals_paid_at: paid_at, .. } = &mut self.depots[depot as usize];
            let may_revive =
                offer.claims.iter().all(is_revival) && *paid_at <= self.ticks + REVIVALS_AT_ONCE * REVIVAL_TICKS;
            if may_revive {
                *paid_at = self.ticks.max(*paid_at) + REVIVAL_TICKS;
            }
            *turns = turns.saturating_add(1);
            match may_revive || *turns <= MOST_TURNS {
                true => heard.push(Claims { depot, covered_to: self.cursor(depot).time, claims: &offer.claims }),
                false => declined.push(depot),
            }
        }

        let before = self.catalog.clone();
        if !heard.is_empty() && !self.catalog.reclaim(&heard) {
            for untried in heard.drain(MOST_TRIES.min(heard.len())..) {
                self.depots[untried.depot as usize].turns_since_restore -= 1;
            }
            let refused = heard.extract_if(.., |claims| !self.catalog.reclaim(std::slice::from_ref(claims)));
            declined.extend(refused.map(|claims| claims.depot));
        }
        if !heard.is_empty() {
            for Claims { depot, claims, .. } in heard {
                let (time, who) = (self.ticked_at.unwrap_or(0), self.catalog.depots[depot as usize].name.clone());
                let what = match claims.iter().all(is_revival) {
                    true => format!("told of {} retired sensors that it had gone on logging for", claims.len()),
                    false => format!("told of {} changes of its sensors that a restore had undone", claims.len()),
                };
                self.access.record(AuditEntry { time, who, what });
            }
            self.revise(&before, true);
        }
        let answer = |(name, offer): (String, Offer)| {
            let is_declined = self.working_depot(&name).is_some_and(|depot| declined.contains(&depot));
            (name, offer.log_times.map(|it| it.boot).or(is_declined.then_some(self.restore_id)))
        };
        let answers = offers.into_iter().map(answer).collect();
        self.tell(hub, RootToHub::Answered(answers));
    }
}
