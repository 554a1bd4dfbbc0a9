//! Takes back the sensors that a restore has forgotten. See [`tiertrack_query::Claim`].
//!
//! A claim adds groups to queries on a depot's word alone. So a depot is heard only until it has been reporting for a few
//! minutes, after the roots were founded or restored, and only through a hub that it has been placed at.
//! One that revives a sensor can only bring back a group that the fleet once had, and is heard at any time. So is one that a new
//! column calls for, until the depot has reported under that.

use tiertrack_query::{Claim, Claims, DepotId, HubId};

use super::State;
use super::cohort::Depot;
use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::message::{Offer, RootToHub};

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
    /// The depot that an offer names, if this hub may speak for it.
    fn offering_depot(&self, hub: HubId, name: &str) -> Option<DepotId> {
        self.working_depot(name).filter(|&depot| {
            self.hub_of(depot) == Some(hub) || self.depots[depot as usize].ownership.may_be_adopted_by(hub)
        })
    }

    pub(super) fn hear_offers(&mut self, hub: HubId, offers: Vec<(String, Offer)>) {
        let (mut heard, mut declined) = (Vec::<Claims>::new(), Vec::<DepotId>::new());
        for (name, offer) in offers.iter().filter(|(_, it)| it.restore_id == self.restore_id) {
            let Some(depot) = self.offering_depot(hub, name) else { continue };
            if offer.is_empty() {
                if self.catalog.fleet_version == 0 && !self.catalog.is_restored {
                    self.catalog.is_restored = true;
                }
                continue;
            }
            let entry = &self.catalog.depots[depot as usize];
            // One that was made of an earlier layout is made again of the present one.
            let basis = (self.catalog.fleet_version, entry.sensors.len(), entry.ended.len());
            if offer.basis != basis || heard.iter().any(|it| it.depot == depot) {
                continue;
            }
            let cursor = self.cursor(depot);
            let is_timeless = |claim| is_revival(claim) || self.catalog.is_for_new_column(depot, cursor.fleet, claim);
            let are_timeless = offer.claims.iter().all(is_timeless);
            let Depot { turns_since_restore: turns, revivals_paid_at: paid_at, .. } = &mut self.depots[depot as usize];
            let may_revive = are_timeless && *paid_at <= self.ticks + REVIVALS_AT_ONCE * REVIVAL_TICKS;
            if may_revive {
                *paid_at = self.ticks.max(*paid_at) + REVIVAL_TICKS;
            }
            *turns = turns.saturating_add(1);
            match may_revive || *turns <= MOST_TURNS {
                true => heard.push(Claims {
                    depot,
                    covered_to: cursor.time,
                    version: cursor.version,
                    claims: &offer.claims,
                }),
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
            let noted = (offer.is_empty() && offer.restore_id == self.restore_id).then_some(!self.restore_id);
            let taken = noted.filter(|_| self.offering_depot(hub, &name).is_some());
            (name, taken.or(is_declined.then_some(self.restore_id)))
        };
        let answers = offers.into_iter().map(answer).collect();
        self.tell(hub, RootToHub::Answered(answers));
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_protocol::Tuning;
    use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor, RuleText, Time};

    use super::*;
    use crate::{Change, Command};

    const T: Time = 1_800_000_000_000;

    /// A depot is covered to [`T`], and its rule is deleted 100 s later.
    fn with_a_deleted_rule() -> State {
        let fleet = Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: vec![] }],
            sensors: vec![FleetSensor { name: "s".into(), depot: "d".into(), labels: vec![] }],
            ..Fleet::default()
        };
        let rules = [("x".into(), RuleText { when: "value > 8".into(), held_for: "5s".into(), unit: None })].into();
        let catalog = Catalog::found(&fleet, &Default::default()).unwrap().with_rules(&rules).unwrap().into();
        let mut state = State::default();
        state.apply(Command::Found { catalog, tuning: Tuning::default(), admin: [0; 32], time: T });
        state.depots[0].reported.cursor.time = T;
        let change = Change::DeleteRule { name: "x".into() };
        state.apply(Command::Admin { who: "operator".into(), time: T + 100_000, change });
        state
    }

    #[test]
    fn an_event_is_taken_at_a_sensor_that_a_restore_has_ended_if_it_is_new() {
        use tiertrack_query::{ExcursionEvent, Extremes, Stage};
        let listed = |claims: &[Claim]| {
            let mut state = with_a_deleted_rule();
            assert!(state.catalog.reclaim(&[Claims { depot: 0, covered_to: T, version: 0, claims }]));
            let (stage, extremes) = (Stage::Confirmed(T + 10_000), Some(Extremes { min: 9000, max: 9000 }));
            let event = ExcursionEvent { rule: 0, sensor: 0, at: T + 15_000, stage, extremes };
            state.take_excursions(0, state.cursor(0), &[event]);
            state.excursions().newest_first(None, false).count()
        };
        assert_eq!(listed(&[]), 1);
        let claims = [Claim::Ended { sensor: 0, ended: T }, Claim::Revived { sensor: 0, newest: T + 15_000 }];
        assert_eq!(listed(&claims), 1, "it is not listed");
    }
}
