//! Hand-written plans, for trouble that random ones are too small or too brief to meet. The oracle checks these as it
//! does any other.
//!
//! A test whose name begins with `known_issue_` is of a bug that is still open. It ends by asserting what is promised, and is expected
//! to fail just there. If it passes, `./test` only says so, since a change of timing can hide a bug.
//! Once its bug is fixed, take away its `should_panic`, its prefix and its file in `docs/known-issues`.

mod absent_neighbours;
mod alarms;
mod amendments;
mod answers;
mod archive;
mod arrears;
mod backlogs;
mod budget;
mod busy_hubs;
mod changes;
mod clocks;
mod closures;
mod coincidences;
mod compounds;
mod copies;
mod corrections;
mod cuts;
mod damage;
mod damaged_twice;
mod dead_depots;
mod debts;
mod defrosts;
mod depot_clocks;
mod displacements;
mod fast_clocks;
mod fetching;
mod fixtures;
mod forged_notes;
mod freshness;
mod full_disks;
mod future_readings;
mod holes;
mod hub_disks;
mod judges;
mod keyed_requests;
mod large_hubs;
mod last_copies;
mod last_reports;
mod listings;
mod loans;
mod logged_notes;
mod looking_back;
mod lost_disks;
mod lost_notes;
mod lost_twice;
mod many_hubs;
mod messages;
mod misjudged_runs;
mod moved_runs;
mod moves;
mod old_labels;
mod old_states;
mod on_site;
mod on_time_or_late;
mod one_list;
mod overloads;
mod passing_errors;
mod past;
mod pending;
mod quiet;
mod rebuilds;
mod releases;
mod resets;
mod restarts;
mod restored_past;
mod restores;
mod retirements;
mod richer_queries;
mod root_clocks;
mod rule_edits;
mod rule_ends;
mod rule_times;
mod runs_across_stays;
mod shared_log_times;
mod short_budgets;
mod sights;
mod silent_holders;
mod slow_copies;
mod spacing;
mod stale_spells;
mod storage;
mod strays;
mod survivors;
mod totals;
mod traces;
mod true_runs;
mod unkept_notes;
mod unlisted_runs;
mod unsettled;
mod unsigned;
mod uplink_status;
mod values_before_a_relabel;
mod vault_costs;

use std::collections::BTreeMap;

use fastrand::Rng;
use tiertrack_protocol::{Now, Tuning};

use super::action::Action;
use super::clock::{EPOCH, HOUR};
use super::gap::Gap;
use super::net::Weather;
use super::plan::Plan;
use super::question::{Aggregate, Question};
use super::roster::Node;
use super::world::World;

const HOME: Node = Node::Hub(0);

/// A network at rest, whose depots are all at home on the first hub. Its kernels never report a dead path, as when a
/// proxy acknowledges bytes and then drops them.
fn network(hubs: usize, depots: usize) -> World {
    let mut world = World::new(calm(hubs, depots), false).unwrap();
    world.run_for(40_000).unwrap();
    world
}

fn calm(hubs: usize, depots: usize) -> Plan {
    let mut homes = vec![0; hubs];
    homes[0] = depots;
    let questions = BTreeMap::from([("q0".to_owned(), Question::random(&mut Rng::with_seed(1)))]);
    let plan = Plan::quiet(&homes, 2, questions);
    Plan { weather: Weather { latency: 5, ..plan.weather }, ..plan }
}

/// Acts, and lets time pass.
fn after(world: &mut World, action: Action, millis: i64) {
    world.act(action).and_then(|()| world.run_for(millis)).unwrap();
}

#[track_caller]
fn assert_all_fresh_through(world: &World, hub: Node) {
    for source in &world.shown.0.sources {
        assert!(!source.stale && source.hub == hub.to_string(), "{source:?}");
    }
}

#[test]
fn depots_leave_a_hub_that_speaks_to_them_but_cannot_hear_them() {
    let mut world = network(2, 8);
    for node in (0..8).map(Node::Depot) {
        world.act(Action::Cut { node, other: Some(HOME), delay: None, deaf: false, mute: true }).unwrap();
    }
    world.run_for(12_000).unwrap();
    assert_all_fresh_through(&world, Node::Hub(1));
}

/// The oracle sees to it that nobody is stale meanwhile.
#[test]
fn depots_leave_a_slow_hub_and_go_home_only_when_it_is_quick_again() {
    for other in [None, Some(Node::Root(0))] {
        let mut world = network(2, 4);
        after(&mut world, Action::Cut { node: HOME, other, delay: Some(3000), deaf: false, mute: false }, 15_000);
        for _ in 0..20 {
            assert_all_fresh_through(&world, Node::Hub(1));
            world.run_for(5000).unwrap();
        }
        after(&mut world, Action::Mend { node: HOME }, 45_000);
        assert_all_fresh_through(&world, HOME);
    }
}

/// The oracle sees to it that nobody is stale once there has been a hub to move to for 30 s.
#[test]
fn a_search_for_a_quicker_hub_asks_one_that_comes_after_a_dead_one() {
    for spell in [5000, 20_000, 50_000] {
        let mut world = network(3, 2);
        (1..3).for_each(|hub| after(&mut world, Action::Unplug { node: Node::Hub(hub) }, 0));
        after(&mut world, Action::Cut { node: HOME, other: None, delay: Some(3000), deaf: false, mute: false }, spell);
        after(&mut world, Action::Start { node: Node::Hub(2) }, 90_000);
    }
}

#[test]
fn a_depot_whose_own_link_is_slow_stays_where_it_is() {
    let mut world = network(3, 1);
    let slow = Action::Cut { node: Node::Depot(0), other: None, delay: Some(2000), deaf: false, mute: false };
    after(&mut world, slow, 0);
    for _ in 0..100 {
        world.run_for(3000).unwrap();
        assert_all_fresh_through(&world, HOME);
    }
}

#[test]
fn depots_move_before_they_are_stale_whenever_their_hub_falls_silent() {
    for phase in (0..4000).step_by(250) {
        let cut = |deaf, mute| Action::Cut { node: HOME, other: Some(Node::Root(0)), delay: None, deaf, mute };
        for fault in [Action::Pause { node: HOME }, cut(false, false), cut(true, false), cut(false, true)] {
            let mut world = network(2, 4);
            world.run_for(phase).unwrap();
            // A hub that only cannot hear the root is of use until it gives up on that link.
            after(&mut world, fault, if matches!(fault, Action::Cut { deaf: true, .. }) { 20_000 } else { 10_000 });
            assert_all_fresh_through(&world, Node::Hub(1));
            assert!(world.oracle.gaps.is_empty());
        }
    }
}

#[test]
fn a_hub_reaches_a_root_that_is_seconds_away() {
    let mut world = network(1, 2);
    // This slows what the hub sends by at least 2.1 s.
    let slow = Action::Cut { node: HOME, other: Some(Node::Root(0)), delay: Some(4200), deaf: false, mute: true };
    after(&mut world, slow, 0);
    after(&mut world, Action::Kill { node: HOME }, 10_000);
    let before = world.shown.0.sources[0].covered_to;
    after(&mut world, Action::Start { node: HOME }, 60_000);
    assert!(world.shown.0.sources[0].covered_to > before);
}

/// A network at rest on links that are as slow as the simulation's slowest, with a kernel that helps.
fn cellular(plan: Plan) -> World {
    let weather = Weather { latency: 200, user_timeout: true, ..plan.weather };
    let mut world = World::new(Plan { weather, ..plan }, false).unwrap();
    world.run_for(40_000).unwrap();
    world
}

#[test]
fn a_depot_that_misses_its_hubs_report_does_not_wait_for_the_next_beat() {
    let mut world = network(1, 2);
    let node = Node::Depot(0);
    after(&mut world, Action::Cut { node, other: Some(HOME), delay: Some(1400), deaf: false, mute: true }, 0);
    for _ in 0..400 {
        world.run_for(50).unwrap();
        let age = EPOCH + world.now - world.shown.0.sources[0].covered_to.unwrap();
        assert!(age < 3900, "{age}");
    }
}

/// The hub answers the first piece before it has seen the report, and so without telling the depot to hold.
#[test]
fn a_depot_keeps_its_link_while_its_history_is_staged() {
    for seed in 0..60 {
        let mut plan = Plan { seed, ..calm(1, 2) };
        (plan.weather.latency, plan.weather.split_percent) = (100, 80);
        plan.questions.insert("history".to_owned(), Plan::history_question());
        let mut world = World::new(plan, false).unwrap();
        after(&mut world, Action::UploadHistory { depot: 0, minutes: 1000 }, 0);
        let is_linked = |world: &World| world.net.is_linked(Node::Depot(0), HOME);
        while !is_linked(&world) {
            world.run_for(1).unwrap();
        }
        for _ in 0..2000 {
            world.run_for(10).unwrap();
            assert!(is_linked(&world), "seed {seed} at {}", world.now);
        }
        assert!(world.shown.0.sources[0].readings > 1000 && !world.shown.0.sources[0].stale, "seed {seed}");
    }
}

/// The counts cost almost nothing, so the pieces have grown by the time that they reach the sums.
#[test]
fn a_history_that_turns_from_regular_to_irregular_makes_no_other_depot_stale() {
    for minutes in [10_000, 21_000, 30_000] {
        let count = Question { aggregate: Aggregate::Count, ..Plan::history_question() };
        let questions = [("a".to_owned(), count), ("b".to_owned(), Plan::history_question())];
        let mut world = World::new(Plan::quiet(&[3], 2, questions.into()), false).unwrap();
        after(&mut world, Action::UploadHistory { depot: 0, minutes }, 5000);
        for _ in 0..240 {
            world.run_for(1000).unwrap();
            assert!(!world.shown.0.sources[1].stale, "{minutes} minutes, at {}", world.now);
        }
        assert!(!world.shown.0.sources[0].stale, "{minutes} minutes");
    }
}

/// Commands take up to 3 s to commit, so the leader is nearly always behind. They are stale for a while, which is a known limit.
#[test]
fn depots_leave_a_paused_hub_though_the_leader_is_behind() {
    let mut world = network(3, 4);
    world.control.commit_delay = 3000;
    world.run_for(30_000).unwrap();
    world.progress.interrupt(world.now, |_| true);
    after(&mut world, Action::Pause { node: HOME }, 25_000);
    assert!(world.shown.0.sources.iter().all(|source| source.hub != "h0"));
}

/// It finds the new hub within 5 s, and is called there once a report is overdue.
#[test]
fn a_depot_that_is_welcomed_over_a_slow_path_goes_on_looking() {
    for phase in (0..4000).step_by(500) {
        let tuning = Tuning { beats_per_heartbeat: 2, ..Tuning::default() };
        let mut world = World::new(Plan { tuning, ..calm(3, 1) }, false).unwrap();
        world.run_for(40_000 + phase).unwrap();
        let (node, slow) = (Node::Depot(0), Node::Hub(1));
        after(&mut world, Action::Cut { node, other: Some(slow), delay: Some(3000), deaf: false, mute: true }, 0);
        after(&mut world, Action::Kill { node: Node::Hub(2) }, 0);
        after(&mut world, Action::Kill { node: HOME }, 0);
        let hub = |world: &World| world.sites[0].process.as_ref().unwrap().status(Now::from_millis(0, 0)).hub;
        while hub(&world) != Some(slow.to_string()) {
            world.run_for(10).unwrap();
        }
        after(&mut world, Action::Start { node: Node::Hub(2) }, 8000);
        for _ in 0..300 {
            world.run_for(200).unwrap();
            assert!(!world.shown.0.sources[0].stale, "{phase}");
        }
        assert_eq!(hub(&world), Some(Node::Hub(2).to_string()), "{phase}");
    }
}

#[test]
fn a_hub_can_afford_to_redial_under_a_tight_limit() {
    let tuning = Tuning { limit_ppm: 6000, ..Tuning::default() };
    let mut world = World::new(Plan { roots: 3, tuning, ..calm(1, 2) }, false).unwrap();
    world.run_for(10_000).unwrap();
    after(&mut world, Action::Reset { node: HOME }, 10_000);
    assert!(world.relays[0].process.as_ref().unwrap().status().root.is_some());
    assert!(world.shown.0.throttled == ["h0"] || world.shown.0.sources.iter().all(|source| !source.stale));
}

#[test]
fn probes_of_followers_do_not_use_up_what_a_hub_is_saving_to_dial_the_leader() {
    let tuning = Tuning { limit_ppm: 6000, ..Tuning::default() };
    let mut world = World::new(Plan { roots: 3, tuning, ..calm(1, 2) }, false).unwrap();
    world.run_for(7000).unwrap();
    let leader = Node::Root(world.control.leader.unwrap());
    after(&mut world, Action::cut(HOME, Some(leader)), 10_000);
    after(&mut world, Action::Mend { node: HOME }, 30_000);
    assert!(world.relays[0].process.as_ref().unwrap().status().root.is_some());
}

/// Its link is back for one report, just after a sensor's last reading. The oracle times that sensor by the true clock.
#[test]
fn a_clock_that_is_being_slowed_does_not_hide_a_quiet_sensor() {
    let (node, covered_to) = (Node::Depot(0), |world: &World| world.shown.0.sources[0].covered_to);
    for quiet in (0..3000).step_by(250) {
        let mut world = World::new(Plan { true_clocks: false, ..calm(1, 1) }, false).unwrap();
        world.run_for(10_000).unwrap();
        after(&mut world, Action::Reboot { depot: 0, error: HOUR }, 40_000);
        after(&mut world, Action::cut(node, None), 14_000);
        after(&mut world, Action::Silence { depot: 0, millis: 60_000 }, quiet);
        let before = covered_to(&world);
        after(&mut world, Action::Reset { node }, 0);
        after(&mut world, Action::Mend { node }, 0);
        while covered_to(&world) == before {
            world.run_for(20).unwrap();
        }
        after(&mut world, Action::cut(node, None), 12_000);
    }
}

#[test]
fn a_long_spell_without_a_leader_leaves_a_hub_the_budget_to_find_the_next() {
    for spell in (20_000..90_000).step_by(5000) {
        let mut world = cellular(Plan { roots: 3, ..calm(1, 2) });
        let leader = world.control.leader.unwrap();
        let lost = [leader, (leader + 1) % 3].map(Node::Root);
        lost.into_iter().for_each(|node| after(&mut world, Action::Pause { node }, 0));
        world.run_for(spell).unwrap();
        lost.into_iter().for_each(|node| after(&mut world, Action::Start { node }, 0));
        world.run_for(15_000).unwrap();
        assert_all_fresh_through(&world, HOME);
    }
}

#[test]
fn a_root_that_refuses_does_not_keep_a_hub_from_dialling_one_that_was_silent() {
    for seed in 0..8 {
        let mut world = cellular(Plan { roots: 3, seed, ..calm(1, 2) });
        after(&mut world, Action::Kill { node: Node::Root(2) }, 0);
        after(&mut world, Action::Unplug { node: Node::Root(1) }, 0);
        after(&mut world, Action::cut(HOME, None), 40_000);
        after(&mut world, Action::Mend { node: HOME }, 10_000);
        after(&mut world, Action::Start { node: Node::Root(1) }, 25_000);
        assert_all_fresh_through(&world, HOME);
    }
}

#[test]
fn a_root_that_refuses_does_not_keep_a_hub_from_one_whose_handshakes_came_to_nothing() {
    for (seed, resets, gap) in [(42, 7, 2721), (58, 11, 2903), (67, 6, 3863), (291, 5, 3513)] {
        let mut world = cellular(Plan { roots: 3, seed, ..calm(1, 2) });
        after(&mut world, Action::Kill { node: Node::Root(2) }, 5000);
        after(&mut world, Action::Pause { node: Node::Root(1) }, 0);
        (0..resets).for_each(|_| after(&mut world, Action::Reset { node: Node::Root(0) }, gap));
        after(&mut world, Action::Start { node: Node::Root(1) }, 25_000);
        assert_all_fresh_through(&world, HOME);
    }
}

#[test]
fn a_hub_that_is_back_from_a_cut_dials_every_root_at_once() {
    for cut in (20_000..50_000).step_by(1500) {
        let mut world = cellular(Plan { roots: 3, seed: cut as u64, ..calm(1, 2) });
        after(&mut world, Action::cut(HOME, None), cut);
        after(&mut world, Action::Mend { node: HOME }, 5500);
        assert!(world.relays[0].process.as_ref().unwrap().status().root.is_some(), "after {cut} ms");
    }
}

#[test]
fn depots_leave_in_time_when_their_hubs_reports_are_held_up_on_the_way() {
    for phase in (0..4000).step_by(250) {
        let mut world = cellular(calm(2, 2));
        world.run_for(phase).unwrap();
        let slow = Action::Cut { node: HOME, other: Some(Node::Root(0)), delay: Some(15_000), deaf: false, mute: true };
        after(&mut world, slow, 12_000);
        assert!(world.oracle.gaps.is_empty());
    }
}

#[test]
fn a_link_to_the_root_that_times_out_is_not_taken_for_an_election() {
    for phase in (0..4000).step_by(250) {
        let plan = calm(2, 2);
        let weather = Weather { latency: 200, user_timeout: true, ..plan.weather };
        let mut world = World::new(Plan { weather, ..plan }, false).unwrap();
        world.run_for(40_000 + phase).unwrap();
        let mute = Action::Cut { node: HOME, other: Some(Node::Root(0)), delay: None, deaf: false, mute: true };
        after(&mut world, mute, 12_000);
        assert_all_fresh_through(&world, Node::Hub(1));
    }
}

/// A guest arrives just after the cut, so what the kernel gives up on may be a lookup or a report.
#[test]
fn depots_move_within_three_seconds_of_their_hub_being_cut_off_from_the_root() {
    for phase in (0..4000).step_by(250) {
        let plan = Plan::quiet(&[2, 1], 2, calm(1, 1).questions);
        let weather = Weather { latency: 5, user_timeout: true, ..plan.weather };
        let mut world = World::new(Plan { weather, ..plan }, false).unwrap();
        world.run_for(40_000 + phase).unwrap();
        after(&mut world, Action::cut(HOME, Some(Node::Root(0))), 0);
        after(&mut world, Action::cut(Node::Depot(2), Some(Node::Hub(1))), 0);
        after(&mut world, Action::Reset { node: Node::Depot(2) }, 0);
        world.run_for(3100).unwrap();
        assert!(world.shown.0.sources[..2].iter().all(|source| source.hub == "h1"), "{phase}");
    }
}

/// Fails the home and its first `fallbacks` at once, in many ways. For each way in which a depot was stale, returns whether the
/// home had a report then that the root lacked.
fn stale_after_a_failure_with(fallbacks: usize, beats_per_heartbeat: i64) -> Vec<bool> {
    let (tuning, mut found) = (Tuning { beats_per_heartbeat, ..Tuning::default() }, Vec::new());
    // An odd seed would shuffle the fallbacks.
    for (seed, phase) in (0..10).step_by(2).flat_map(|seed| (0..2000).step_by(250).map(move |phase| (seed, phase))) {
        for fault in [|node| Action::Pause { node }, |node| Action::Unplug { node }] {
            let mut world = cellular(Plan { seed, tuning, tolerated: vec![Gap::StaleInDoubleFault], ..calm(4, 4) });
            world.run_for(phase).unwrap();
            let age = EPOCH + world.now - (0..4).map(|depot| world.control.state.cursor(depot).time).min().unwrap();
            (1..=fallbacks).for_each(|hub| after(&mut world, fault(Node::Hub(hub)), 0));
            after(&mut world, fault(HOME), 10_000);
            assert_all_fresh_through(&world, Node::Hub(fallbacks + 1));
            assert!(world.oracle.gaps.iter().all(|&gap| gap == Gap::StaleInDoubleFault), "{seed}, {phase}");
            found.extend(world.oracle.gaps.first().map(|_| age > tuning.beat.as_millis()));
        }
    }
    found
}

#[test]
fn depots_move_before_they_are_stale_when_the_first_fallback_is_dead_too() {
    assert_eq!(stale_after_a_failure_with(1, Tuning::default().beats_per_heartbeat), [false; 0]);
}

#[test]
fn depots_move_before_they_are_stale_when_both_standbys_are_dead_too_unless_a_report_is_lost_with_their_hub() {
    assert!(!stale_after_a_failure_with(2, Tuning::default().beats_per_heartbeat).contains(&false));
}

#[test]
fn with_a_heartbeat_in_every_beat_depots_move_before_they_are_stale_when_both_standbys_are_dead_too() {
    assert_eq!(stale_after_a_failure_with(2, 1), [false; 0]);
}

/// The hub has just answered the depot, which then asks it nothing for two beats.
#[test]
#[should_panic(expected = "a depot with a path is stale")]
fn known_issue_a_depot_is_stale_if_both_standbys_fail_with_its_hub_and_a_report() {
    let found = stale_after_a_failure_with(2, Tuning::default().beats_per_heartbeat);
    assert!(found.is_empty(), "a depot with a path is stale");
}

/// The answer to a lookup that was made for one visit can make the next seem prompt.
#[test]
fn guests_do_not_go_home_to_a_hub_whose_lookups_are_slow() {
    for seed in (0..16).step_by(2) {
        let mut world = cellular(Plan { seed, ..calm(2, 4) });
        let slow = Action::Cut { node: HOME, other: Some(Node::Root(0)), delay: Some(4000), deaf: false, mute: false };
        after(&mut world, slow, 20_000);
        for _ in 0..100 {
            world.run_for(2000).unwrap();
            assert_all_fresh_through(&world, Node::Hub(1));
        }
    }
}

#[test]
fn depots_can_move_to_a_hub_that_has_spent_much_on_dials() {
    let tuning = Tuning { limit_ppm: 6000, ..Tuning::default() };
    let mut world = cellular(Plan { roots: 3, tuning, ..calm(2, 2) });
    after(&mut world, Action::cut(Node::Hub(1), None), 0);
    after(&mut world, Action::Kill { node: Node::Hub(1) }, 0);
    after(&mut world, Action::Start { node: Node::Hub(1) }, 10_000);
    after(&mut world, Action::Mend { node: Node::Hub(1) }, 10_000);
    after(&mut world, Action::Kill { node: HOME }, 15_000);
    assert_all_fresh_through(&world, Node::Hub(1));
}

/// The oracle sees to it that no report is dated by the first of the heartbeats that waited out the pause.
#[test]
fn configs_that_come_unasked_do_not_pass_for_a_fresh_reading_of_the_roots_clock() {
    for seed in 0..16 {
        let mut world = World::new(Plan { roots: 3, seed, ..calm(1, 2) }, false).unwrap();
        world.run_for(40_000).unwrap();
        after(&mut world, Action::Pause { node: HOME }, 0);
        after(&mut world, Action::Depose, 4000);
        after(&mut world, Action::PutQuery { number: 1, seed: 2 }, 12_000);
        after(&mut world, Action::Start { node: HOME }, 10_000);
        assert_all_fresh_through(&world, HOME);
    }
}

#[test]
fn depots_go_home_however_often_it_has_failed() {
    let mut world = network(2, 2);
    for _ in 0..5 {
        after(&mut world, Action::Kill { node: HOME }, 5000);
        after(&mut world, Action::Start { node: HOME }, 75_000);
        assert_all_fresh_through(&world, HOME);
    }
}

#[test]
fn a_stream_of_query_changes_costs_no_freshness() {
    let mut world = network(1, 4);
    for seed in 0..600 {
        while !world.control.takes_changes() {
            world.run_for(25).unwrap();
        }
        after(&mut world, Action::PutQuery { number: 1, seed }, 25);
    }
    world.run_for(8000).unwrap();
    assert_all_fresh_through(&world, HOME);
}

#[test]
fn depots_find_the_one_hub_that_has_a_root_after_a_long_outage() {
    for (hubs, mended) in (1..8).map(|hub| (8, hub)).chain([(40, 1), (40, 20), (40, 39)]) {
        let (mut world, mended) = (network(hubs, 2), Node::Hub(mended));
        (0..hubs).for_each(|hub| world.act(Action::cut(Node::Hub(hub), Some(Node::Root(0)))).unwrap());
        world.run_for(150_000).unwrap();
        after(&mut world, Action::Mend { node: mended }, 30_000);
        assert_all_fresh_through(&world, mended);
    }
}

/// A hub has to dial before any root can refuse it. The oracle holds every minute to the limit, and sees that it recovers.
#[test]
fn a_hub_in_a_crash_loop_keeps_to_the_limit() {
    for (hubs, life) in [(8, 1900), (2, 400), (1, 20), (1, 400), (1, 1900), (1, 11_000)] {
        let mut world = World::new(Plan { roots: 3, ..calm(hubs, 2) }, false).unwrap();
        while world.now < 150_000 {
            after(&mut world, Action::Kill { node: HOME }, 100);
            after(&mut world, Action::Start { node: HOME }, life);
        }
        world.run_for(100_000).unwrap();
        assert_all_fresh_through(&world, HOME);
    }
}

/// It starts with a full dial bucket each time, so the other hubs' shares must make up for that.
#[test]
fn one_hub_of_several_in_a_crash_loop_keeps_to_the_limit_with_a_new_disk_each_time() {
    let mut world = World::new(Plan { roots: 3, ..calm(8, 2) }, false).unwrap();
    for _ in 0..60 {
        after(&mut world, Action::Kill { node: HOME }, 100);
        world.relays[0].dial_debt = None;
        after(&mut world, Action::Start { node: HOME }, 1900);
    }
}

/// This needs a step that outlasts the ten minutes for which the root doubts it, and that its hub makes too.
#[test]
fn depots_stay_fresh_when_the_root_comes_to_believe_a_step() {
    let mut world = World::new(Plan { true_clocks: false, ..calm(1, 2) }, false).unwrap();
    world.run_for(40_000).unwrap();
    after(&mut world, Action::SetClock { node: HOME, error: HOUR }, 0);
    after(&mut world, Action::SetClock { node: Node::Root(0), error: HOUR }, 700_000);
    assert_all_fresh_through(&world, HOME);
    assert!(world.shown.0.time > EPOCH + HOUR && world.oracle.gaps.is_empty());
}

/// Prints the figures of journal/replaced/silent-hubs.md, for a region on lossy links with a round trip of 150 ms.
#[test]
#[ignore = "a measurement"]
fn recovery_on_cellular_links() {
    let region = |seed, beats_per_heartbeat| {
        let (weather, questions) = (calm(1, 1).weather, calm(1, 1).questions);
        let weather = Weather { latency: 100, loss_percent: 1, user_timeout: true, ..weather };
        let tuning = Tuning { beats_per_heartbeat, ..Tuning::default() };
        let plan = Plan { seed, roots: 3, weather, tuning, ..Plan::quiet(&[38, 1, 1], 2, questions) };
        let mut world = World::new(plan, false).unwrap();
        world.run_for(60_000 + 100 * seed as i64).unwrap();
        world
    };
    for beats_per_heartbeat in [2, 1] {
        for fault in ["hub killed", "hub cut off", "hub paused", "hub cut from roots", "leader paused"] {
            let recovery = |seed| {
                let mut world = region(seed, beats_per_heartbeat);
                let (leader, moment) = (Node::Root(world.control.leader.unwrap()), EPOCH + world.now);
                let action = match fault {
                    "hub killed" => Action::Kill { node: HOME },
                    "hub cut off" => Action::cut(HOME, None),
                    "hub paused" => Action::Pause { node: HOME },
                    "hub cut from roots" => Action::cut(HOME, Some(leader)),
                    _ => Action::Pause { node: leader },
                };
                after(&mut world, action, 0);
                while world.shown.0.sources.iter().any(|source| source.stale || source.covered_to <= Some(moment)) {
                    world.run_for(10).unwrap();
                }
                EPOCH + world.now - moment
            };
            let mut times: Vec<_> = (0..40).map(recovery).collect();
            times.sort_unstable();
            println!("pulse={beats_per_heartbeat}, {fault}: median {} ms, worst {} ms", times[20], times[39]);
        }
    }
}

#[test]
fn depots_that_resume_after_the_roots_were_away_share_a_few_reports() {
    let mut world = cellular(calm(2, 40));
    let roots = (0..world.control.roots.len()).map(Node::Root).collect::<Vec<_>>();
    roots.iter().for_each(|&node| after(&mut world, Action::Kill { node }, 0));
    world.run_for(12_000).unwrap();
    let before = world.control.state.version();
    roots.iter().for_each(|&node| after(&mut world, Action::Start { node }, 0));
    world.run_for(6000).unwrap();
    assert_all_fresh_through(&world, HOME);
    // Up to twelve of these are ticks.
    let commands = world.control.state.version() - before;
    assert!(commands < 28, "{commands}");
}

#[track_caller]
fn assert_the_first_depot_has_started_afresh_without_the_second(world: &World) {
    let sources = &world.shown.0.sources;
    assert!(!sources[0].stale && sources[0].reset_at.is_some() && sources[1].stale, "{sources:?}");
}

#[test]
fn a_new_leader_does_not_heed_the_hello_of_a_run_that_is_over() {
    for calls_again in [true, false] {
        let mut world = World::new(Plan { roots: 3, ..calm(1, 3) }, false).unwrap();
        world.run_for(40_000).unwrap();
        let leader = Node::Root(world.control.leader.unwrap());
        after(&mut world, Action::Unplug { node: HOME }, 1000);
        for follower in (0..3).map(Node::Root).filter(|&root| root != leader && !calls_again) {
            after(&mut world, Action::cut(HOME, Some(follower)), 0);
        }
        after(&mut world, Action::Start { node: HOME }, 40_000);
        after(&mut world, Action::Unplug { node: Node::Depot(0) }, 0);
        after(&mut world, Action::Unplug { node: Node::Depot(1) }, 0);
        after(&mut world, Action::Kill { node: leader }, 2000);
        after(&mut world, Action::Mend { node: HOME }, 4000);
        after(&mut world, Action::Wipe { depot: 0 }, 0);
        after(&mut world, Action::Start { node: Node::Depot(0) }, 25_000);
        assert_the_first_depot_has_started_afresh_without_the_second(&world);
    }
}

#[test]
fn a_hub_that_is_between_links_is_left_to_part_a_lost_depot_from_absent_ones() {
    let mut world = network(2, 3);
    after(&mut world, Action::Unplug { node: Node::Depot(1) }, 0);
    after(&mut world, Action::cut(Node::Depot(0), Some(HOME)), 0);
    after(&mut world, Action::cut(HOME, Some(Node::Root(0))), 0);
    // The root's restart ends its link to the hub, which cannot make another yet.
    after(&mut world, Action::Kill { node: Node::Root(0) }, 0);
    after(&mut world, Action::Start { node: Node::Root(0) }, 0);
    after(&mut world, Action::Wipe { depot: 0 }, 0);
    after(&mut world, Action::Start { node: Node::Depot(0) }, 8000);
    after(&mut world, Action::Mend { node: Node::Root(0) }, 20_000);
    assert_the_first_depot_has_started_afresh_without_the_second(&world);
}
