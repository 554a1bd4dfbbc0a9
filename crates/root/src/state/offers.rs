//! Takes back the sensors that a restore has forgotten. See [`tiertrack_query::Claim`].
//!
//! A claim adds groups to queries on a depot's word alone. So a depot is heard only until it has been reporting for a few
//! minutes, after the roots were founded or restored, and only through a hub that it has been placed at.
//! One that revives a sensor can only bring back a group that the fleet once had, and is heard at any time. So is one that a new
//! column calls for, until the depot has reported under that.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Claim, Claims, DepotId, HubId, RuleId, Time};

use super::State;
use super::cohort::Depot;
use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::message::{LogTimes, Offer, RootToHub};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{CLOCKS_AGREE, TICK};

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

/// How the root's time stood when a rule ended. A log's lead is measured later, and that time may have stepped meanwhile.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ClocksAtEnd {
    time: Time,
    now: Mono,
}

impl State {
    pub(super) fn note_clocks_at_end(&mut self, rule: RuleId, time: Time) {
        let clocks = ClocksAtEnd { time, now: self.now };
        self.excursions.clocks_at_end.retain(|&id, _| self.catalog.rules.get(id).is_some());
        self.excursions.clocks_at_end.insert(rule, clocks);
    }

    /// The depot that an offer names, if this hub may speak for it.
    fn offering_depot(&self, hub: HubId, name: &str) -> Option<DepotId> {
        self.working_depot(name).filter(|&depot| {
            self.hub_of(depot) == Some(hub) || self.depots[depot as usize].ownership.may_be_adopted_by(hub)
        })
    }

    /// Moves the ends of rules in logs that have started again since the root last heard how far ahead they are.
    fn hear_log_times(&mut self, offers: &[(DepotId, &LogTimes)]) {
        let before = self.catalog.clone();
        for &(depot, times) in offers {
            // Once a round has been answered, reports under the ends as they then were may be waiting at a hub.
            let heard = &mut self.depots[depot as usize].log_times_heard;
            if heard.is_some_and(|(boot, round)| boot == times.boot && round >= times.round) {
                continue;
            }
            *heard = Some((times.boot, times.round));
            let lead = |rule| {
                let then = self.excursions.clocks_at_end.get(&rule);
                // A step forward has taken as much off the lead. Time without a leader looks the same.
                let step = then.zip(self.ticked_at).map_or(0, |(it, time)| time - (it.time + (self.now - it.now)));
                // Delay makes this too little. A step back is left out, since the rule ended by the time before it.
                let least = times.now - then.and(self.ticked_at).map_or(self.horizon.0, |time| time - step.min(0));
                let most = times.most_lead.as_millis();
                // The depot goes by the quickest word of the root's time, and no wait on the way up alters that.
                let likeliest = then.map_or(least.min(most) - TICK.as_millis(), |_| most + step.min(0));
                (least.min(most) - TICK.as_millis()..=most + step.max(0) + CLOCKS_AGREE.as_millis(), likeliest)
            };
            let (covered, run) = (self.cursor(depot).time, times.began..=times.now);
            let ends = self.catalog.rules.misplaced_ends(depot, covered, (&times.starts, run), lead);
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
        let timed = offers.iter().filter_map(|(name, it)| self.offering_depot(hub, name).zip(it.log_times.as_ref()));
        self.hear_log_times(&Vec::from_iter(timed));
        for (name, offer) in offers.iter().filter(|(_, it)| it.restore_id == self.restore_id && it.log_times.is_none())
        {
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
            let taken = offer.log_times.map(|it| LogTimes::answer_to(it.boot, it.round)).or(noted);
            let taken = taken.filter(|_| self.offering_depot(hub, &name).is_some());
            (name, taken.or(is_declined.then_some(self.restore_id)))
        };
        let answers = offers.into_iter().map(answer).collect();
        self.tell(hub, RootToHub::Answered(answers));
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor, Millis, RuleText};

    use super::*;
    use crate::{Change, Command, LeaderClock};
    use tiertrack_protocol::Tuning;
    use tiertrack_protocol::time::Duration;

    const T: Time = 1_800_000_000_000;

    /// The leader's time is off by `error`, this long after [`T`].
    fn tick(state: &mut State, after: Millis, error: Millis) {
        let clock = LeaderClock { epoch: 7, mono: Mono::ZERO + Duration::from_millis(after) };
        state.apply(Command::Tick { clock, root: 0, time: T + after + error, is_behind: false });
    }

    /// A depot with a true clock is last heard at [`T`], and its rule is deleted 100 s later. The leader's time has these errors
    /// until then, and none 100 s after that.
    fn with_a_deleted_rule(at_first: Millis, at_deletion: Millis) -> State {
        let fleet = Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: vec![] }],
            sensors: vec![FleetSensor { name: "s".into(), depot: "d".into(), labels: vec![] }],
            ..Fleet::default()
        };
        let rules = [("x".into(), RuleText { when: "value > 8".into(), held_for: "5s".into(), unit: None })].into();
        let catalog = Catalog::found(&fleet, &Default::default()).unwrap().with_rules(&rules).unwrap().into();
        let mut state = State::default();
        state.apply(Command::Found { catalog, tuning: Tuning::default(), admin: [0; 32], time: T + at_first });
        tick(&mut state, 0, at_first);
        state.depots[0].reported.cursor.time = T;
        state.depots[0].liveness.note_lead(T, T + at_first, 7);
        tick(&mut state, 100_000, at_deletion);
        let change = Change::DeleteRule { name: "x".into() };
        state.apply(Command::Admin { who: "operator".into(), time: T + 100_000 + at_deletion, change });
        tick(&mut state, 200_000, 0);
        state
    }

    /// It started again 10 s after it was last heard, with a clock that was this fast.
    fn log_times(lead: Millis) -> LogTimes {
        let (began, most_lead) = (T + 10_000 + lead, Duration::from_millis(lead));
        LogTimes { boot: 1, round: 1, began, now: T + 200_000 + lead, most_lead, starts: Default::default() }
    }

    fn end_in_log(state: &State) -> Time {
        state.catalog.rules.get(0).unwrap().terms_at(0).until.unwrap() - T
    }

    #[test]
    fn a_rules_end_is_not_moved_back_by_a_later_correction_of_a_slow_root() {
        let mut state = with_a_deleted_rule(-50_000, -50_000);
        assert_eq!(end_in_log(&state), 100_000);
        state.hear_log_times(&[(0, &log_times(10_000))]);
        assert!((100_000..=110_000).contains(&end_in_log(&state)), "{}", end_in_log(&state));
    }

    /// The first offer has so small a lead that the rule seems to have ended before the start.
    #[test]
    fn a_rules_end_is_moved_only_by_the_first_offer_of_a_round() {
        for (round, is_moved) in [(1, false), (2, false), (3, true)] {
            let (mut state, times) = (with_a_deleted_rule(0, 0), log_times(600_000));
            let starts = tiertrack_query::Starts { last: (T + 150_000, times.began), ..Default::default() };
            let most_lead = Duration::from_millis(410_000);
            state.hear_log_times(&[(0, &LogTimes { round: 2, now: times.began, most_lead, starts, ..times.clone() })]);
            assert_eq!(end_in_log(&state), 100_000);
            state.hear_log_times(&[(0, &LogTimes { round, ..times })]);
            assert_eq!(end_in_log(&state) > 100_000, is_moved);
        }
    }

    #[test]
    fn a_rules_end_is_moved_on_though_the_root_was_once_fast() {
        let mut state = with_a_deleted_rule(3_600_000, 0);
        state.hear_log_times(&[(0, &log_times(600_000))]);
        assert!((699_000..=700_000).contains(&end_in_log(&state)), "{}", end_in_log(&state));
    }

    #[test]
    fn a_rules_end_is_moved_on_though_the_root_has_been_fast_since() {
        let mut state = with_a_deleted_rule(0, 0);
        [3_600_000, 0].into_iter().for_each(|error| tick(&mut state, 200_000, error));
        state.hear_log_times(&[(0, &log_times(600_000))]);
        assert!((699_000..=700_000).contains(&end_in_log(&state)), "{}", end_in_log(&state));
    }

    #[test]
    fn an_event_is_taken_at_a_sensor_that_a_restore_has_ended_if_it_is_new() {
        use tiertrack_query::{ExcursionEvent, Extremes, Stage};
        let listed = |claims: &[Claim]| {
            let mut state = with_a_deleted_rule(0, 0);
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

    #[test]
    fn a_hub_cannot_keep_a_deleted_rule_at_a_depot_that_is_not_placed_there() {
        let mut state = with_a_deleted_rule(0, 0);
        state.hear_offers(0, vec![("d".into(), Offer { log_times: Some(log_times(600_000)), ..Offer::default() })]);
        assert_eq!(end_in_log(&state), 100_000);
    }
}
