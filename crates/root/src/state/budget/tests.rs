use std::collections::BTreeSet;

use super::*;
use tiertrack_protocol::message::HubToRoot;
use tiertrack_protocol::packets::ACK_BYTES;

pub const LIMIT: Limit = Limit { bytes_per_s: 4 * 480, hubs: 4, beat: Duration::from_secs(2) };
const STEP: usize = 100;

fn at(seconds: i64) -> Mono {
    Mono::from_millis(1000 * seconds)
}

/// Model hubs, each of which reports at every beat that it has credit for.
struct Fleet {
    budget: Budget,
    limit: Limit,
    /// What each hub's reports cost, and how many depots it has.
    costs: Vec<u64>,
    depots: Vec<usize>,
    due: Vec<Mono>,
    /// Whether they keep to the spacing, and by how much their reports vary, in percent.
    is_spaced: bool,
    noise: u64,
    /// What each asks for whenever its last bulk has been spent, and what it has spent.
    bulk: Vec<(u64, u64)>,
    /// What is left of a large message at each.
    held: Vec<u64>,
    now: Mono,
    sent: Vec<(Mono, u64)>,
    reports: Vec<(Mono, HubId)>,
}

impl Fleet {
    fn new(limit: Limit, costs: &[u64]) -> Fleet {
        let (mut budget, hubs) = (Budget::default(), costs.len());
        (0..hubs).for_each(|hub| budget.open(Mono::ZERO, hub as HubId));
        let due = (0..hubs as i64).map(|hub| Mono::from_millis(500 * hub % 2000)).collect();
        let (costs, depots, held, (now, sent, reports)) =
            (costs.to_vec(), vec![1; hubs], vec![0; hubs], Default::default());
        Fleet {
            budget,
            limit,
            costs,
            depots,
            due,
            is_spaced: false,
            noise: 0,
            bulk: vec![(0, 0); hubs],
            held,
            now,
            sent,
            reports,
        }
    }

    fn credit(&mut self, hub: HubId) -> &mut Credit {
        self.budget.accounts.get_mut(&hub).unwrap().credit.as_mut().unwrap()
    }

    fn hold(&mut self, hub: HubId, bytes: u64) {
        self.held[hub as usize] = bytes;
        self.credit(hub).note(&HubToRoot::Want(bytes), 0);
    }

    fn serve(&mut self) {
        if self.now.round_down(TICK) == self.now {
            self.budget.tick(self.now, TICK, self.limit, |hub| self.depots[hub as usize]);
        }
        for _ in self.budget.serve(self.now, self.limit, 0, &BTreeSet::new(), false, |_| false) {
            self.budget.charge(self.now, ACK_BYTES as i64);
            self.sent.push((self.now, ACK_BYTES));
        }
    }

    fn spend_bulk(&mut self, hub: HubId) {
        let ((ask, spent), granted) = (self.bulk[hub as usize], self.budget.accounts[&hub].bulk);
        if granted > spent {
            self.budget.spend(self.now, hub, granted - spent);
            self.sent.push((self.now, granted - spent));
            self.bulk[hub as usize].1 = granted;
        }
        if ask > 0 {
            self.budget.want_bulk(hub, ask, self.limit);
        }
    }

    /// A report for two beats costs a third more.
    fn cost_of_a_report(&self, no: usize) -> u64 {
        let thirds = if self.is_spaced { 2 + self.budget.spacing().beats() as u64 } else { 3 };
        let draw = xxhash_rust::xxh3::xxh3_64_with_seed(&self.now.as_millis().to_le_bytes(), no as u64);
        self.costs[no] * thirds / 3 * (100 - self.noise + draw % (2 * self.noise + 1)) / 100
    }

    fn run_until(&mut self, seconds: i64) -> &mut Fleet {
        for now in (self.now.as_millis()..1000 * seconds).step_by(STEP).map(Mono::from_millis) {
            self.now = now;
            self.serve();
            for (no, hub) in (0..self.costs.len()).zip(0..) {
                self.spend_bulk(hub);
                let (credit, cost) = (*self.credit(hub), self.cost_of_a_report(no));
                if self.held[no] == 0 && now >= self.due[no] && !credit.is_blocked() {
                    self.hold(hub, cost);
                    self.budget.note(now, hub, &HubToRoot::Idle(None), cost);
                    self.reports.push((now, hub));
                    self.due[no] = now
                        + if self.is_spaced { self.budget.spacing().time(self.limit.beat) } else { self.limit.beat };
                }
                let part = self.held[no].min(credit.balance());
                self.held[no] -= part;
                self.budget.spend(now, hub, part);
                self.sent.extend((part > 0).then_some((now, part)));
            }
        }
        self.now = at(seconds);
        self
    }

    fn longest_gap(&self, hub: HubId) -> Duration {
        let times = Vec::from_iter(self.reports.iter().filter(|it| it.1 == hub).map(|it| it.0).chain([self.now]));
        times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
    }

    /// How much of the limit each sliding minute has used.
    fn percents(&self) -> impl Iterator<Item = u64> {
        (0..(self.now - MINUTE).as_millis()).step_by(500).map(Mono::from_millis).map(|from| {
            let bytes: u64 = self.sent.iter().filter(|it| (from..from + MINUTE).contains(&it.0)).map(|it| it.1).sum();
            100 * bytes / self.limit.part(100, MINUTE)
        })
    }
}

#[test]
fn greedy_hubs_get_most_of_the_limit_and_never_more_in_any_minute_and_none_starves() {
    let mut fleet = Fleet::new(LIMIT, &[3000, 3000, 1500, 200]);
    fleet.run_until(600).percents().for_each(|percent| assert!((70..=87).contains(&percent), "{percent}%"));
    let gaps = [0, 1, 2, 3].map(|hub| fleet.longest_gap(hub));
    assert!(gaps.iter().all(|&gap| gap <= Duration::from_secs(10)), "{gaps:?}");
}

#[test]
fn one_hub_may_use_what_the_others_do_not_and_nobody_waits() {
    let mut fleet = Fleet::new(LIMIT, &[2300, 100, 100, 100]);
    fleet.run_until(600);
    assert!((0..4).all(|hub| fleet.longest_gap(hub) <= LIMIT.beat + Duration::from_millis(STEP as i64)));
}

#[test]
fn no_burst_or_overload_spends_what_other_hubs_routine_reports_need() {
    for (cost, burst) in [(300, 20_000), (300, 500_000), (30_000, 0)] {
        let mut fleet = Fleet::new(LIMIT, &[300; 4]);
        fleet.run_until(70).costs[0] = cost;
        fleet.hold(0, burst);
        assert!(fleet.run_until(400).percents().all(|percent| percent <= 87));
        let gaps = [1, 2, 3].map(|hub| fleet.longest_gap(hub));
        assert!(gaps.iter().all(|&gap| gap <= LIMIT.fresh_spacing() + TICK), "{cost}, {burst}: {gaps:?}");
    }
}

/// Of 100 hubs with 10 to 3,000 depots, whose reports come to 80 kB/s, the second largest has a day's backlog in one message.
#[test]
fn rations_fit_hubs_of_very_different_sizes() {
    let depots = Vec::from_iter((1..=100).map(|rank| if rank > 90 { 10 } else { 12_000 / (rank + 3) }));
    let costs = Vec::from_iter(depots.iter().map(|&depots| 100 + 4 * depots as u64));
    let mut fleet = Fleet { depots, ..Fleet::new(Limit { bytes_per_s: 200_000, hubs: 100, ..LIMIT }, &costs) };
    assert!(!fleet.run_until(70).budget.was_any_refused(at(10)));
    fleet.hold(1, 50_000_000);
    assert!(fleet.run_until(200).percents().all(|percent| percent < 95));
    assert!((0..100).all(|hub| hub == 1 || fleet.longest_gap(hub) <= LIMIT.fresh_spacing() + TICK));
}

/// Of 100 hubs with 10 to 3,000 depots, every tenth has warehouses, which make its reports four times the size.
fn national(percent: u64) -> Fleet {
    let depots = Vec::from_iter((1..=100).map(|rank| if rank > 90 { 10 } else { 12_000 / (rank + 3) }));
    let weights =
        Vec::from_iter((1..).zip(&depots).map(|(rank, &it)| (20 + it as u64) * if rank % 10 == 0 { 4 } else { 1 }));
    let costs = Vec::from_iter(weights.iter().map(|it| 4000 * percent * it / weights.iter().sum::<u64>()));
    let limit = Limit { bytes_per_s: 200_000, hubs: 100, ..LIMIT };
    Fleet { depots, is_spaced: true, noise: 50, ..Fleet::new(limit, &costs) }
}

/// Each `percent` of the limit is what a report at every beat would take. Then every hub sends three reports' worth at once.
#[test]
fn no_hub_of_an_uneven_fleet_waits_while_a_quarter_of_the_limit_is_unused() {
    for percent in [30, 50, 65, 80, 100] {
        let mut fleet = national(percent);
        fleet.run_until(130);
        (0..100).for_each(|hub| fleet.hold(hub, 3 * fleet.costs[hub as usize]));
        let used = fleet.run_until(260).percents().skip(140).max().unwrap();
        let throttled = (0..100).filter(|&hub| fleet.budget.was_refused(hub, at(70))).count();
        assert!(throttled == 0, "{throttled} hubs at {percent}%, which used {used}%");
    }
}

#[test]
fn reports_are_spaced_before_any_hub_has_to_wait_and_only_while_that_is_needed() {
    let mut fleet = Fleet { is_spaced: true, ..Fleet::new(LIMIT, &[550; 4]) };
    assert_eq!(fleet.run_until(200).budget.spacing(), Spacing::OneBeat);
    fleet.costs = vec![900; 4];
    assert_eq!(fleet.run_until(400).budget.spacing(), Spacing::TwoBeats);
    fleet.costs = vec![550; 4];
    assert_eq!(fleet.run_until(500).budget.spacing(), Spacing::OneBeat);
    assert!(!fleet.budget.was_any_refused(at(10)));

    let long_beat = Limit { beat: Duration::from_secs(3), ..LIMIT };
    assert_eq!(Fleet::new(long_beat, &[3000; 4]).run_until(100).budget.spacing(), Spacing::OneBeat);
}

/// What each hub has had in four minutes, in thousandths of the limit.
fn bulk_beside(report: u64, asks: [u64; 4]) -> (Vec<u64>, Fleet) {
    let mut fleet = Fleet::new(LIMIT, &[report; 4]);
    fleet.run_until(60).bulk = asks.map(|ask| (ask, 0)).into();
    let before = fleet.run_until(120).bulk.clone();
    let parts = fleet.run_until(360).bulk.iter().zip(before).map(|(now, then)| now.1 - then.1);
    (Vec::from_iter(parts.map(|bytes| 1000 * bytes / LIMIT.part(400, MINUTE))), fleet)
}

#[test]
fn bulk_takes_what_reports_leave_and_slows_none_of_them() {
    let (parts, fleet) = bulk_beside(150, [3000, 0, 0, 0]);
    assert!((400..500).contains(&parts[0]), "{parts:?}");
    assert!(fleet.percents().all(|percent| percent < 70), "{:?}", fleet.percents().max());
    assert!(!fleet.budget.was_any_refused(at(10)));
}

#[test]
fn bulk_has_its_least_share_under_any_load_and_a_hub_gains_nothing_by_asking_for_more() {
    let (parts, fleet) = bulk_beside(3000, [800, 3000, 1_000_000, 0]);
    assert!(parts[..3].iter().all(|part| (11..=19).contains(part)), "{parts:?}");
    assert!(fleet.percents().all(|percent| percent <= 87));
}

/// Acknowledgements, which need no credit, leave the small reports a little less than they need.
#[test]
fn bulk_is_not_starved_by_reports_that_take_each_byte_as_it_is_freed() {
    let mut fleet = Fleet::new(LIMIT, &[90; 4]);
    for second in 1..400 {
        fleet.budget.charge(at(second - 1), LIMIT.part(76, ANSWER) as i64);
        fleet.run_until(second).bulk[0].0 = if second < 100 { 0 } else { 3000 };
    }
    assert!(fleet.bulk[0].1 > LIMIT.part(3, 5 * MINUTE), "{:?}", fleet.bulk);
}

#[test]
fn a_hub_that_stops_in_the_middle_of_a_large_message_holds_little_and_can_be_judged_silent() {
    let mut fleet = Fleet::new(LIMIT, &[90; 4]);
    fleet.hold(0, 5 * LIMIT.usable());
    for now in (0..180).step_by(2).map(at) {
        fleet.now = now;
        fleet.serve();
        assert!(fleet.credit(0).can_speak() && fleet.budget.has_much_credit(0, LIMIT));
        assert!((1..4).all(|hub| !fleet.credit(hub).is_blocked()), "at {now:?}");
        (1..4).for_each(|hub| fleet.budget.spend(now, hub, 90));
    }
}

/// The root cannot tell a dead hub from one that is spending its credit and dialling, so it has to count both.
#[test]
#[should_panic(expected = "a hub is throttled")]
fn known_issue_after_failures_reports_stop_a_little_below_three_quarters_of_the_limit() {
    let mut fleet = Fleet::new(LIMIT, &[400; 4]);
    (0..8).for_each(|it| fleet.credit(it / 2).note(&HubToRoot::Idle(None), 400));
    fleet.serve();
    fleet.budget.charge(Mono::ZERO, LIMIT.part(74, MINUTE) as i64);
    fleet.now = at(35);
    for hub in [2, 3] {
        fleet.budget.close(Mono::ZERO, hub, false);
        fleet.budget.assume_dials(fleet.now, hub, Duration::from_secs(35), LIMIT);
    }
    fleet.budget.open(fleet.now, 0);
    fleet.serve();
    assert!(!fleet.budget.was_refused(0, fleet.now), "a hub is throttled");
}

#[test]
fn a_handshake_is_repaid_only_once_the_minute_has_room_for_it() {
    let mut budget = Fleet::new(LIMIT, &[90]).budget;
    budget.charge(Mono::ZERO, LIMIT.part(88, MINUTE) as i64);
    budget.owe_handshake(0);
    let mut repaid =
        |now| budget.serve(now, LIMIT, 0, &BTreeSet::new(), false, |_| false).first().map_or(0, |it| it.1.repaid);
    assert_eq!([repaid(at(59)), repaid(at(62))], [0, HANDSHAKE_BYTES]);
}

#[test]
fn a_backlog_does_not_wait_for_bytes_that_may_never_have_been_sent() {
    let mut budget = Budget::default();
    budget.charge(Mono::ZERO, LIMIT.part(48, MINUTE) as i64);
    budget.minute.enter(Mono::ZERO, Assumed, LIMIT.part(25, MINUTE));
    assert!(budget.has_spare(at(20), LIMIT));
}

#[test]
fn restored_roots_do_not_count_the_credit_that_hubs_had_left() {
    let (mut budget, now, age, unit) = (Budget::default(), at(100), Duration::from_secs(2), usage_unit(LIMIT));
    budget.inherit(now, Usage(std::array::from_fn(|part| if part == 0 { 14 } else { 4 })), age, LIMIT);
    budget.refund_inherited(now, age, 10 * unit);
    assert_eq!(budget.minute.within(now, MINUTE, Inherited), 116 * unit);
    assert_eq!(budget.minute.within(now, SHORT_WINDOW, Inherited), 26 * unit);
}

#[test]
fn a_minute_that_a_vault_and_a_hub_both_have_counts_once() {
    let (mut budget, unit) = (Budget::default(), usage_unit(LIMIT));
    budget.follow_leader(at(0), 1);
    (41..=100).for_each(|second| budget.charge(at(second), unit as i64));
    budget.note_load(at(100));
    budget.follow_leader(at(100), 2);
    budget.charge(at(100), 7);
    budget.inherit(at(100), Usage([3; 30]), Duration::ZERO, LIMIT);
    // The time that another hub makes up for has passed for the first one's word already.
    budget.hear_elapsed(at(95), Duration::from_secs(30));
    budget.tick(at(100), TICK, LIMIT, |_| 1);
    assert_eq!(budget.sent_within(at(100), MINUTE), 90 * unit + 7);
}

#[test]
fn restored_roots_leave_room_for_dials_that_nobody_counted() {
    let (mut budget, now) = (Budget::default(), at(100));
    let usage = Usage(std::array::from_fn(|part| if part < 24 { 7 } else { 0 }));
    budget.inherit(now, usage, Duration::from_secs(2), LIMIT);
    assert_eq!((usage.percent(), budget.room(now, LIMIT)), (84, 0));
}

#[test]
fn a_standby_link_is_paid_for_while_another_hub_takes_all_of_the_surplus() {
    let mut fleet = Fleet::new(LIMIT, &[300; 4]);
    fleet.run_until(70).hold(0, 500_000);
    fleet.run_until(100).budget.owe_handshake(1);
    assert_eq!(fleet.run_until(103).budget.accounts[&1].dial_debt, 0);
}

#[test]
fn a_large_message_is_served_in_its_turn_though_smaller_ones_keep_coming() {
    let mut fleet = Fleet::new(LIMIT, &[300; 4]);
    fleet.run_until(70).hold(0, 500_000);
    let mut moved_at = 70;
    for second in 71..400 {
        let left = fleet.held.clone();
        (1..4).filter(|&hub| left[hub as usize] == 0).for_each(|hub| fleet.hold(hub, 3000));
        moved_at = if fleet.run_until(second).held[0] < left[0] { second } else { moved_at };
        assert!(second < 140 || second - moved_at <= 20, "it has had nothing from {moved_at} s to {second} s");
    }
}
