//! Hubs' disks, and the copies on them.

use super::{HOME, after, assert_all_fresh_through, calm, network};
use crate::action::Action;
use crate::clock::EPOCH;
use crate::hub_disks::DiskFault;
use crate::plan::Plan;
use crate::roster::Node;
use crate::world::World;

fn hit_all(world: &mut World, fault: DiskFault) {
    (0..world.relays.len()).for_each(|hub| after(world, Action::HubDisk { hub, fault }, 0));
}

/// How far the first depot's copy is behind its coverage.
fn lag(world: &World) -> i64 {
    let source = &world.shown.0.sources[0];
    source.covered_to.unwrap() - source.copied_to.unwrap()
}

/// Its reports come 200 to 400 ms into a gathering of 500, and a watcher takes as long again to answer.
fn far_network() -> World {
    let mut plan = Plan { commit_delay: 300, ..calm(2, 6) };
    (plan.tuning.beat, plan.weather.latency) = (tiertrack_protocol::time::Duration::from_secs(1), 200);
    let mut world = World::new(plan, false).unwrap();
    world.run_for(40_000).unwrap();
    world
}

#[test]
#[should_panic(expected = "copied_to trails")]
fn known_issue_copied_to_trails_between_hubs_that_are_far_apart() {
    assert_copied_to_keeps_up(far_network());
}

fn assert_copied_to_keeps_up(mut world: World) {
    for _ in 0..120 {
        world.run_for(1000).unwrap();
        assert_eq!(lag(&world), 0, "copied_to trails");
    }
}

#[test]
fn waiting_for_disks_makes_no_far_depot_miss_its_beat() {
    for fault in [DiskFault::Well, DiskFault::Slow] {
        let mut world = far_network();
        hit_all(&mut world, fault);
        for _ in 0..120 {
            world.run_for(1000).unwrap();
            assert_all_fresh_through(&world, HOME);
            assert!(lag(&world) < 1500 || fault == DiskFault::Slow);
            world.check_copied_twice(0, EPOCH + 40_000, world.shown.0.sources[0].copied_to.unwrap()).unwrap();
        }
    }
}

#[test]
fn copied_to_goes_on_while_either_disk_works_and_answers_go_on_with_neither() {
    for fault in [DiskFault::Full, DiskFault::Hung] {
        let mut world = network(2, 2);
        after(&mut world, Action::HubDisk { hub: 0, fault }, 20_000);
        assert_eq!(lag(&world), 0);
        after(&mut world, Action::HubDisk { hub: 1, fault: DiskFault::Full }, 0);
        let mut longest = 0;
        for _ in 0..60 {
            world.run_for(1000).unwrap();
            assert_all_fresh_through(&world, HOME);
            longest = longest.max(lag(&world));
        }
        assert!(longest > 10_000);
        hit_all(&mut world, DiskFault::Well);
        world.run_for(8000).unwrap();
        assert_eq!(lag(&world), 0);
        crate::trial::come_to_rest(&mut world).unwrap();
    }
}

#[test]
fn a_watcher_that_was_away_gets_the_log_of_a_depot_that_is_gone_from_a_hub_that_has_restarted() {
    let mut world = network(2, 1);
    after(&mut world, Action::Unplug { node: Node::Hub(1) }, 0);
    after(&mut world, Action::HubDisk { hub: 1, fault: DiskFault::Lost }, 30_000);
    after(&mut world, Action::Unplug { node: Node::Depot(0) }, 5000);
    after(&mut world, Action::Unplug { node: HOME }, 0);
    after(&mut world, Action::Start { node: HOME }, 5000);
    after(&mut world, Action::Start { node: Node::Hub(1) }, 10_000);
    world.check_all_copied().unwrap();
}

#[test]
fn the_log_of_a_depot_that_is_off_outlasts_new_disks_at_each_hub_in_turn() {
    for hubs in [2, 3, 8] {
        let (mut world, depot) = (network(hubs, 1), Node::Depot(0));
        after(&mut world, Action::Unplug { node: depot }, 5000);
        for hub in (0..hubs).chain([0]) {
            after(&mut world, Action::Kill { node: Node::Hub(hub) }, 0);
            after(&mut world, Action::HubDisk { hub, fault: DiskFault::Lost }, 0);
            after(&mut world, Action::Start { node: Node::Hub(hub) }, 40_000);
        }
        world.check_all_copied().unwrap();
        after(&mut world, Action::Wipe { depot: 0 }, 0);
        after(&mut world, Action::Start { node: depot }, 60_000);
        let source = &world.shown.0.sources[0];
        assert!(!source.stale && source.hole.is_none() && source.broke_at.is_none(), "{hubs} hubs: {source:?}");
    }
}

#[test]
fn a_backlog_that_a_report_overtakes_is_copied_after_it() {
    let mut world = network(2, 1);
    after(&mut world, Action::cut(Node::Depot(0), None), 3 * 3_600_000);
    after(&mut world, Action::Mend { node: Node::Depot(0) }, 0);
    let lags = Vec::from_iter((0..400).map(|_| world.run_for(100).map(|()| lag(&world)).unwrap()));
    assert!(lags.iter().any(|&lag| lag > 3_600_000) && lags.ends_with(&[0]), "{lags:?}");
    crate::trial::come_to_rest(&mut world).unwrap();
}

#[test]
fn a_watcher_that_started_before_its_hub_has_the_first_records_that_are_said_to_be_copied() {
    for head_start in (50..3000).step_by(250) {
        let mut world = World::new(calm(2, 1), false).unwrap();
        after(&mut world, Action::Kill { node: HOME }, head_start);
        after(&mut world, Action::Start { node: HOME }, 0);
        let copied = (0..3000).find_map(|_| {
            world.run_for(10).unwrap();
            let cursor = world.cursor_of(0)?;
            cursor.mark.filter(|mark| mark.count > 0 && cursor.copied_to == Some(cursor.time))
        });
        let mark = copied.expect("some records are copied");
        let is_at_watcher = world.hub_copies.spared(1).any(|(_, boot, (_, to))| boot == mark.boot && to >= mark.count);
        assert!(is_at_watcher, "with a head start of {head_start} ms");
    }
}

#[test]
fn copied_to_waits_for_a_second_disk_that_is_slow_and_not_for_one_that_is_out_of_reach() {
    for hub in 0..2 {
        let mut world = network(2, 2);
        after(&mut world, Action::HubDisk { hub, fault: DiskFault::Slow }, 0);
        for _ in 0..1200 {
            world.run_for(50).unwrap();
            assert_all_fresh_through(&world, HOME);
            world.check_copied_twice(0, -1, world.shown.0.sources[0].copied_to.unwrap()).unwrap();
            assert!(lag(&world) < 2500);
        }
        after(&mut world, Action::HubDisk { hub, fault: DiskFault::Well }, 0);
        after(&mut world, Action::Pause { node: Node::Hub(1) }, 3500);
        assert_eq!(lag(&world), 0);
    }
}

#[test]
#[should_panic(expected = "copied_to trails")]
fn known_issue_copied_to_trails_by_a_beat_while_the_second_disk_is_slow() {
    let mut world = network(2, 2);
    after(&mut world, Action::HubDisk { hub: 1, fault: DiskFault::Slow }, 0);
    assert_copied_to_keeps_up(world);
}

#[test]
fn a_hub_that_becomes_the_home_of_its_guest_gets_all_of_its_log() {
    let mut world = network(2, 1);
    after(&mut world, Action::Unplug { node: HOME }, 0);
    after(&mut world, Action::Unplug { node: Node::Hub(1) }, 0);
    after(&mut world, Action::HubDisk { hub: 1, fault: DiskFault::Lost }, 0);
    after(&mut world, Action::Start { node: Node::Hub(1) }, 40_000);
    after(&mut world, Action::Rehome { depot: 0, hub: 1 }, 40_000);
    world.feeding = false;
    world.run_for(5000).unwrap();
    world.check_all_copied().unwrap();
}
