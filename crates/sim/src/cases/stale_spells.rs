//! Plans in which a depot with a path was stale for some seconds, or a row was late. Most are modelled on seeds.

use tiertrack_depot::Pace;
use tiertrack_protocol::time::Duration;
use tiertrack_query::Reading;
use tiertrack_root::Change;

use super::fixtures::{
    CUT, MEND, change, count, delete_rule, demand_promises, hushed, now, play, put_query, put_rule, running, source,
};
use super::{HOME, after, calm, network};
use crate::action::Action;
use crate::clock::{EPOCH, HOUR};
use crate::excursions::Rule;
use crate::net::Host;
use crate::oracle::Edit;
use crate::plan::Plan;
use crate::question::{Column, Condition, Question};
use crate::roster::Node;
use crate::sensors::Temper;
use crate::world::World;

fn sums_by_sensor(every: i64) -> Plan {
    let question = Question { every: Some(every), group_by: vec![Column::Sensor], ..Plan::history_question() };
    Plan::quiet(&[2, 2], 4, [("q0".to_owned(), question)].into())
}

/// Each piece uses up what ten seconds have to spare, though the minute has room for them all.
#[test]
fn a_backlog_of_a_few_pieces_does_not_make_its_depot_stale_under_a_low_limit() {
    [6000, 7000].into_iter().for_each(stays_current_through_a_short_backlog);
}

#[test]
fn a_backlog_of_a_few_pieces_does_not_make_its_depot_stale_under_the_default_limit() {
    stays_current_through_a_short_backlog(20_000);
}

fn stays_current_through_a_short_backlog(limit_ppm: u64) {
    for minutes in [160, 240] {
        let mut plan = sums_by_sensor(60_000);
        plan.tuning.limit_ppm = limit_ppm;
        let (mut world, mut rng) = (hushed(plan), fastrand::Rng::with_seed(0));
        world.run_for(80_000).unwrap();
        let places = (0..minutes).flat_map(|no| (0..4).map(move |sensor| (sensor, EPOCH - 6 * HOUR + no * 60_000)));
        let batch = places.map(|(sensor, time)| Reading { sensor, time, value: rng.i64(-800_000..800_000) });
        world.send(1, &Vec::from_iter(batch)).unwrap();
        for _ in 0..60 {
            demand_promises(&mut world, 500);
            assert!(world.shown.0.sources.iter().all(|it| !it.stale), "stale with {minutes} under {limit_ppm}");
        }
        assert_eq!(source(&mut world).readings, 4 * minutes as u64);
    }
}

/// The depot is current by the time that it has looked back, and then has all the runs of its outage to tell again.
#[test]
#[should_panic(expected = "a depot with a path is stale")]
fn known_issue_a_depot_is_stale_while_many_old_runs_wait_for_spare_budget() {
    for hours in [2, 4, 8] {
        let look_back = Pace { slice: 24, passes: 1, before_report: 1, rest: Duration::from_millis(300) };
        let mut plan = Plan { look_back, ..sums_by_sensor(HOUR) };
        plan.tuning.limit_ppm = 6000;
        let mut world = running(plan);
        play(&mut world, &[(Action::SetTemper { depot: 1, temper: Temper::Wild }, 0), (CUT, 10_000)]);
        after(&mut world, Action::Outage { millis: hours * HOUR }, 40_000);
        let (time, rule) =
            (world.control.time(world.now), Rule { condition: Condition::Between(-2, 100), held_for: 5000 });
        let put = Change::PutRule { name: "x".into(), text: rule.text() };
        change(&mut world, time, put, Edit::Rule("x".into(), Some(rule)));
        play(&mut world, &[(MEND, 0)]);
        demand_promises(&mut world, 600_000);
    }
}

#[test]
#[should_panic(expected = "a depot with a path is stale")]
fn known_issue_a_depot_on_a_slow_lossy_link_is_stale_for_a_moment_when_its_hub_fails() {
    for seed in 0..400 {
        let mut plan = Plan { seed, commit_delay: 60, ..calm(2, 8) };
        (plan.weather.latency, plan.weather.loss_percent, plan.tuning.beats_per_heartbeat) = (200, 20, 2);
        let mut world = World::new(plan, false).unwrap();
        if world.run_for(40_000 + seed as i64 * 130 % 2000).is_ok() {
            put_rule(&mut world, 5000);
            after(&mut world, Action::Unplug { node: HOME }, 0);
            demand_promises(&mut world, 12_000);
        }
    }
}

/// The first depot's copy has just been given its place.
fn at_a_change_of_hands(phase: i64) -> World {
    let mut world = network(2, 2);
    world.run_for(phase).unwrap();
    let original = world.control.state.holder_of(0);
    world.switch_on_copy(0, Some(world.now)).unwrap();
    after(&mut world, Action::FeedCopy { depot: 0 }, 0);
    while world.control.state.holder_of(0) == original {
        assert!(world.now < 200_000, "the copy is given no turn");
        world.run_for(1).unwrap();
    }
    world
}

#[test]
#[should_panic(expected = "a depot with a path is stale")]
fn known_issue_a_depot_is_stale_if_its_copy_stops_just_as_it_is_given_a_turn() {
    for phase in (0..2000).step_by(250) {
        let mut world = at_a_change_of_hands(phase);
        world.stop(Node::Copy(0), Host::Off);
        demand_promises(&mut world, 20_000);
    }
}

#[test]
#[should_panic(expected = "a depot with a path is stale")]
fn known_issue_a_depot_is_stale_if_its_hub_fails_just_as_its_copy_is_given_a_turn() {
    for phase in (0..2000).step_by(250) {
        let mut world = at_a_change_of_hands(phase);
        after(&mut world, Action::Unplug { node: HOME }, 0);
        demand_promises(&mut world, 20_000);
    }
}

#[test]
fn a_new_sliding_row_does_not_wait_for_budget_that_its_empty_windows_do_not_need() {
    add_a_sliding_row_after(60_000);
}

#[test]
#[should_panic(expected = "the new row is late")]
fn known_issue_a_new_sliding_row_of_many_windows_takes_over_30_s_to_cover_its_depots() {
    add_a_sliding_row_after(HOUR / 2);
}

fn add_a_sliding_row_after(millis: i64) {
    let mut plan = Plan::quiet(&[4], 6, [("q0".to_owned(), count(60_000))].into());
    plan.tuning.limit_ppm = 6000;
    let mut world = running(plan);
    world.run_for(millis).unwrap();
    let time = world.control.time(world.now);
    put_query(&mut world, time, Question { over: Some(10_000_000), group_by: vec![Column::Sensor], ..count(10_000) });
    world.has_own_checker = true;
    world.run_for(32_000).unwrap();
    let answers = world.control.answers(world.now, None).unwrap();
    assert!(answers.throttled.is_empty());
    assert!(answers.answers[1].rows.iter().all(|row| row.covered_to.is_some()), "the new row is late");
}

/// It hears of the rule's end on a brief link, 50 minutes before it is back for good.
#[test]
fn a_rules_end_in_a_long_outage_keeps_no_depot_stale() {
    let mut world = running(sums_by_sensor(10_000));
    put_rule(&mut world, 5000);
    play(&mut world, &[(MEND, 10_000), (CUT, 10_000), (Action::Outage { millis: 2 * HOUR }, 40_000)]);
    let digest = |world: &World| world.sites[1].process.as_ref().unwrap().config().unwrap().digest;
    let old = digest(&world);
    delete_rule(&mut world);
    while digest(&world) == old {
        play(&mut world, &[(MEND, 1)]);
    }
    play(&mut world, &[(CUT, 10_000), (Action::Outage { millis: 50 * 60_000 }, 40_000), (MEND, 0)]);
    let began = loop {
        demand_promises(&mut world, 100);
        if now(&world) - source(&mut world).covered_to.unwrap() < HOUR {
            break world.now;
        }
    };
    while source(&mut world).stale {
        assert!(world.now - began < 4000, "it is stale for two beats with under an hour to report");
        demand_promises(&mut world, 100);
    }
}

/// It has logged past the move, and so must rebase.
#[test]
#[should_panic(expected = "is stale")]
fn known_issue_a_full_depot_is_stale_if_a_sensor_left_it_during_an_outage() {
    let mut world = running(super::fixtures::plan());
    world.has_own_checker = true;
    play(&mut world, &[(CUT, 8000), (Action::MoveSensor { depot: 1, sensor: 1, to: 0 }, 17_000)]);
    play(&mut world, &[(Action::FillDisk { depot: 1 }, 3000), (MEND, 40_000)]);
    assert!(!source(&mut world).stale, "it is stale");
}
