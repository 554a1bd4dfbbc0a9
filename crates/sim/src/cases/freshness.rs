//! When rows settle, and who is shown as silent, stale or throttled.

use tiertrack_protocol::answers::Row;
use tiertrack_query::{Log, Profile, Reading};
use tiertrack_root::{Change, Command};

use super::budget::costly;
use super::fixtures::{
    BACKUP, CUT, DEPOT, MEND, RESTORE, ROOT, all_rows, cut_off_under_a_rule, demand_promises, hushed, now, plan, play,
    read, running, source,
};
use super::{HOME, after, calm};
use crate::action::Action;
use crate::clock::HOUR;
use crate::excursions::Rule;
use crate::gap::Gap;
use crate::plan::Plan;
use crate::question::Condition;
use crate::roster::Node;
use crate::world::World;

#[test]
fn a_depot_that_boots_hours_ahead_settles_no_window_early() {
    assert_no_window_settles_early(running(plan()));
}

#[test]
fn a_root_that_once_booted_fast_does_not_let_windows_settle_early_for_good() {
    let mut world = running(Plan { true_clocks: false, ..plan() });
    for (error, millis) in [(100_000, 1500), (0, 2_200_000)] {
        let (set, start) = (Action::SetClock { node: ROOT, error }, Action::Start { node: ROOT });
        play(&mut world, &[(Action::Kill { node: ROOT }, 0), (set, 0), (start, millis)]);
    }
    assert_no_window_settles_early(world);
}

fn assert_no_window_settles_early(mut world: World) {
    (0..2).for_each(|depot| after(&mut world, Action::Reboot { depot, error: HOUR }, 20_000));
    let time = world.shown.0.time;
    let is_early = |row: &Row| row.settled && row.window > Some(time - 60_000);
    assert!(!all_rows(&mut world, 0).iter().any(is_early), "a window has settled before its end");
}

#[test]
fn a_slow_sensor_in_a_log_that_is_ahead_is_silent_by_log_time() {
    let mut plan = plan();
    plan.roster.depots[1].sensors[0].profiles = vec![(Some(0), Profile { period: Some(60_000), ..Profile::default() })];
    let mut world = hushed(plan);
    after(&mut world, Action::Reboot { depot: 1, error: HOUR }, 20_000);
    read(&mut world, 0, 1, 5000);
    play(&mut world, &[(Action::Unplug { node: DEPOT }, 300_000), (Action::Reboot { depot: 1, error: 0 }, 20_000)]);
    assert!(!source(&mut world).stale);
    assert!(!source(&mut world).silent.contains_key("s1-0"), "it is silent before twice its period after `logged_at`");
    world.run_for(120_000).unwrap();
    assert!(source(&mut world).silent.contains_key("s1-0"), "a quiet sensor is not silent");
}

/// An old image with a fast clock takes a sensor's last reading. Its power fails once it has rebased, and before it has logged that again.
#[test]
fn a_reading_that_is_logged_again_after_a_restart_does_not_make_its_sensor_active() {
    let back_in_touch = || {
        let mut world = hushed(plan());
        play(&mut world, &[(BACKUP, 0)]);
        read(&mut world, 0, 1, 10_000);
        play(&mut world, &[(CUT, 0), (RESTORE, 0), (Action::Reboot { depot: 1, error: 45_000 }, 10_000)]);
        read(&mut world, 0, 2, 15_000);
        play(&mut world, &[(MEND, 0)]);
        world
    };
    let (mut trial, mut world) = (back_in_touch(), back_in_touch());
    while trial.sites[1].disk().tip().readings() < 2 && trial.now < HOUR {
        trial.run_for(1).unwrap();
    }
    world.run_for(trial.now - 1 - world.now).unwrap();
    after(&mut world, Action::Tear { depot: 1, durable: true }, 15_000);
    assert!(!world.sites[1].disk().branches().is_empty(), "the power did not fail in the middle of the rebase");
    after(&mut world, Action::Reboot { depot: 1, error: 0 }, 0);
    demand_promises(&mut world, 20_000);
    let source = source(&mut world);
    assert!(source.readings == 2 && !source.stale && source.silent.contains_key("s1-0"), "{source:?}");
}

/// An old image's clock starts where its log ends. That is just short of what has been covered, so it logs its first reading ahead.
#[test]
fn a_reading_that_is_logged_ahead_of_the_clock_keeps_its_sensor_active_no_longer() {
    for (phase, cut_after) in (0..2000).step_by(200).flat_map(|it| [1000, 3000, 5000].map(|cut| (it, cut))) {
        let mut world = hushed(plan());
        after(&mut world, Action::Reboot { depot: 1, error: 300_000 }, 20_000 + phase);
        read(&mut world, 0, 1, 0);
        after(&mut world, BACKUP, 10);
        read(&mut world, 0, 2, 2200);
        play(&mut world, &[(RESTORE, 15_000), (Action::Reboot { depot: 1, error: 0 }, 0)]);
        while world.sites[1].disk().tip().readings() < 3 {
            assert!(world.now < HOUR, "it takes no reading");
            world.run_for(10).unwrap();
            if world.sites[1].disk().tip().readings() == 2 {
                world.send(1, &[Reading { sensor: 0, time: now(&world), value: 3 }]).unwrap();
            }
        }
        demand_promises(&mut world, cut_after);
        after(&mut world, CUT, 0);
        demand_promises(&mut world, 15_000);
    }
}

/// No system can tell that from a report that is old, and the guide states it as a limit.
#[test]
fn a_link_that_is_always_slow_errs_towards_stale() {
    let mut is_early = false;
    for (node, delay) in [HOME, DEPOT].into_iter().flat_map(|node| [3000, 5000, 7000].map(|delay| (node, delay))) {
        let slow = Action::Cut { node, other: None, delay: Some(delay), deaf: true, mute: false };
        let mut world = World::new(Plan { steps: vec![(0, slow)], ..calm(1, 2) }, false).unwrap();
        after(&mut world, slow, 180_000);
        is_early |= world.oracle.gaps.contains(&Gap::StaleEarlyOnSlowLink);
    }
    assert!(is_early, "the limit in docs/api.md no longer holds");
}

/// The other hub is throttled meanwhile.
fn watch_a_dead_hub_whose_depot_is_off(limit_ppm: u64) {
    let mut plan = Plan::quiet(&[20, 1], 2, costly().zip(0..).map(|(it, no)| (format!("q{no}"), it)).collect());
    // This beat is too long to be doubled, which would end the throttling.
    (plan.tuning.limit_ppm, plan.tuning.beat) = (limit_ppm, tiertrack_protocol::time::Duration::from_millis(2100));
    let mut world = World::new(plan, false).unwrap();
    world.plan.tolerated = vec![Gap::ThrottledBelowThreeQuarters];
    world.run_for(40_000).unwrap();
    [Node::Depot(20), Node::Hub(1)].into_iter().for_each(|node| after(&mut world, Action::Kill { node }, 30_000));
    let mut is_other_named = false;
    for _ in 0..300 {
        world.run_for(1000).unwrap();
        assert!(world.shown.0.throttled.iter().all(|hub| hub != "h1"), "a hub that is not being slowed is named");
        is_other_named |= !world.shown.0.throttled.is_empty();
    }
    assert!(is_other_named);
}

#[test]
fn throttled_does_not_name_a_dead_hub_while_no_other_is_starved() {
    watch_a_dead_hub_whose_depot_is_off(2500);
}

/// The other hub has held a message for so long that a request of that depot's could be waiting behind it.
#[test]
fn throttled_does_not_name_a_dead_hub_while_another_is_starved() {
    watch_a_dead_hub_whose_depot_is_off(2000);
}

#[test]
fn a_depot_whose_standby_hubs_have_failed_looks_further_in_time() {
    for phase in (0..4000).step_by(500) {
        let mut world = running(calm(4, 2));
        world.run_for(phase).unwrap();
        (1..3).for_each(|hub| after(&mut world, Action::Unplug { node: Node::Hub(hub) }, 0));
        after(&mut world, Action::Cut { node: HOME, other: Some(ROOT), delay: None, deaf: false, mute: true }, 0);
        demand_promises(&mut world, 30_000);
        assert!(!world.oracle.gaps.contains(&Gap::StaleInDoubleFault), "a depot with a path is stale");
    }
}

#[test]
fn a_depot_with_a_hundred_fallbacks_finds_the_one_that_works_in_time() {
    for mended in [20, 50, 80, 99] {
        let mut world = running(calm(100, 2));
        (0..100).for_each(|hub| after(&mut world, Action::cut(Node::Hub(hub), Some(ROOT)), 0));
        world.run_for(60_000).unwrap();
        after(&mut world, Action::Mend { node: Node::Hub(mended) }, 0);
        demand_promises(&mut world, 35_000);
    }
}

#[test]
#[should_panic(expected = "a depot with a path is stale")]
fn known_issue_a_silent_hub_keeps_its_depots_while_commits_are_slow() {
    let mut world = running(calm(3, 4));
    world.control.commit_delay = 3000;
    world.progress.interrupt(world.now, |_| true);
    world.run_for(30_000).unwrap();
    after(&mut world, Action::Pause { node: HOME }, 0);
    demand_promises(&mut world, 25_000);
}

/// A hub needs no credit to acknowledge the packets that bring it each change.
#[test]
fn a_flood_of_changes_keeps_to_the_limit() {
    let mut world = cut_off_under_a_rule();
    world.has_own_checker = true;
    for no in 0..3000 {
        let text = Rule { condition: Condition::Between(-100, 100), held_for: HOUR + no }.text();
        let (time, change) = (world.control.time(world.now), Change::PutRule { name: "x".into(), text });
        world.control.administer(world.now, Command::Admin { who: "operator".into(), time, change }, None);
        // As a root does before it lets a change through.
        let gap = world.control.state.gap_between_changes().as_millis();
        demand_promises(&mut world, gap.max(15));
        if world.now > 240_000 {
            break;
        }
    }
}
