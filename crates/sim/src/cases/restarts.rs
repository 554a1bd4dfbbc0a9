//! Processes that follow one another so closely that word of the earlier comes after word of the later.

use tiertrack_protocol::answers::Answers;
use tiertrack_protocol::timing::ROOT_SILENCE;

use super::{HOME, after, assert_all_fresh_through, calm, network};
use crate::action::Action;
use crate::plan::Plan;
use crate::roster::Node;
use crate::world::World;

/// While there is no leader, one root holds the hello of a run that has died, and another that of its successor.
#[test]
fn a_hub_is_not_shut_out_by_the_late_hello_of_a_run_that_the_roots_never_knew() {
    for (seed, first, second) in (0..27).map(|it| (it as u64, it % 3, it / 3 % 3)).filter(|it| it.1 != it.2) {
        let mut world = World::new(Plan { seed, roots: 3, ..calm(1, 2) }, false).unwrap();
        world.run_for(40_000).unwrap();
        after(&mut world, Action::Kill { node: HOME }, 60_000);
        after(&mut world, Action::Depose, 0);
        for reachable in [first, second] {
            after(&mut world, Action::Kill { node: HOME }, 0);
            after(&mut world, Action::Mend { node: HOME }, 0);
            for root in (0..3).filter(|&root| root != reachable) {
                after(&mut world, Action::cut(HOME, Some(Node::Root(root))), 0);
            }
            after(&mut world, Action::Start { node: HOME }, 300);
        }
        world.run_for(5000).unwrap();
        after(&mut world, Action::Mend { node: HOME }, 40_000);
        assert_all_fresh_through(&world, HOME);
    }
}

/// The copy is asking at the first fallback, and has not yet been shown to be one. The oracle sees that nobody is stale.
#[test]
fn a_copy_that_must_wait_does_not_keep_a_depot_at_a_failed_hub() {
    for wait in (0..8000).step_by(500) {
        let mut world = network(4, 2);
        after(&mut world, Action::StartCopy { depot: 0 }, wait);
        after(&mut world, Action::cut(HOME, Some(Node::Root(0))), 0);
        world.run_for(20_000).unwrap();
        assert!(world.shown.0.sources.iter().all(|source| !source.stale) && world.oracle.gaps.is_empty());
    }
}

/// The oracle checks the log time of each batch.
#[test]
fn an_empty_depot_that_is_paused_as_it_connects_does_not_take_an_old_heartbeat_for_the_time() {
    for millis in (0..3000).step_by(50) {
        let (mut plan, node) = (Plan { seed: millis as u64, ..calm(1, 2) }, Node::Depot(0));
        (plan.weather.latency, plan.weather.user_timeout) = (200, false);
        let mut world = World::new(plan, false).unwrap();
        world.run_for(millis).unwrap();
        after(&mut world, Action::Pause { node }, 100_000);
        after(&mut world, Action::Start { node }, 40_000);
    }
}

#[test]
fn a_hub_in_a_crash_loop_keeps_to_the_limit_though_it_has_a_new_disk_each_time() {
    for (hubs, life) in [1, 2].into_iter().flat_map(|hubs| [900, 3400, 4000, 6400, 8000].map(|life| (hubs, life))) {
        crash_with_new_disks(&mut World::new(Plan { roots: 3, ..calm(hubs, 2) }, false).unwrap(), life);
    }
}

fn crash_with_new_disks(world: &mut World, life: i64) {
    for _ in 0..60 {
        after(world, Action::Kill { node: HOME }, 100);
        world.relays[0].dial_debt = None;
        after(world, Action::Start { node: HOME }, life);
    }
}

/// The reserve for dials pays for a handshake every 21 s, and no hub could wait that long at each first start.
#[test]
#[should_panic(expected = "a minute is over the limit")]
fn known_issue_a_crash_loop_with_new_disks_breaks_the_limit_if_a_burst_has_just_spent_it() {
    let mut world = World::new(calm(1, 2), false).unwrap();
    world.run_for(70_000).unwrap();
    (0..14).for_each(|_| after(&mut world, Action::Reset { node: HOME }, 700));
    crash_with_new_disks(&mut world, 6400);
}

/// Restored roots know of the last minute only from hubs.
#[test]
fn a_hub_that_has_restarted_tells_restored_roots_what_its_last_run_had_used() {
    let mut world = World::new(calm(1, 2), false).unwrap();
    after(&mut world, Action::BackupRoots, 70_000);
    (0..12).for_each(|_| after(&mut world, Action::Reset { node: HOME }, 700));
    after(&mut world, Action::Kill { node: HOME }, 0);
    after(&mut world, Action::RestoreRoots, 0);
    after(&mut world, Action::Start { node: HOME }, 1000);
    (0..30).for_each(|_| after(&mut world, Action::Reset { node: HOME }, 700));
}

/// A rule ends while it is off. If it logs a reading between hearing of that and its first report, the report stops at the
/// rule's end, and does not confirm in. It restarts again before its second.
fn restart_a_depot_as_a_rule_ends(has_election: bool) {
    let node = Node::Depot(1);
    for seed in 0..20 {
        let mut world = World::new(Plan { seed, roots: 3, ..calm(1, 2) }, false).unwrap();
        world.run_for(20_000).unwrap();
        after(&mut world, Action::PutRule { number: 0, seed: 1 }, 20_000 + 100 * seed as i64);
        after(&mut world, Action::Unplug { node }, 0);
        after(&mut world, Action::PutRule { number: 0, seed: 2 }, 300);
        if has_election {
            after(&mut world, Action::Depose, 0);
        }
        let reports = world.oracle.truths[1].reports().len();
        after(&mut world, Action::Start { node }, 0);
        while world.oracle.truths[1].reports().len() == reports {
            world.run_for(1).unwrap();
        }
        after(&mut world, Action::Pause { node }, 300);
        after(&mut world, Action::Kill { node }, 0);
        after(&mut world, Action::Start { node }, 20_000);
        assert_all_fresh_through(&world, HOME);
    }
}

#[test]
fn a_depot_that_restarts_as_a_rule_ends_is_not_stale() {
    restart_a_depot_as_a_rule_ends(false);
}

#[test]
fn a_depot_that_restarts_during_an_election_is_not_stale() {
    restart_a_depot_as_a_rule_ends(true);
}

/// Hubs would leave it by themselves, but later. One report may be lost with it, and the next is not held up.
#[test]
fn the_leader_takes_the_hubs_from_a_follower_that_falls_silent() {
    for (follower, phase) in (0..8).map(|it| (1 + it % 2, 500 * (it / 2) as i64)) {
        let mut world = World::new(Plan { roots: 3, ..calm(3, 4) }, false).unwrap();
        world.run_for(40_000 + phase).unwrap();
        let node = Node::Root((world.control.leader.unwrap() + follower) % 3);
        after(&mut world, Action::Pause { node }, 0);
        let oldest = (ROOT_SILENCE + 2 * world.plan.tuning.beat).as_millis();
        for _ in 0..200 {
            world.run_for(100).unwrap();
            let Answers { time, sources, .. } = &world.shown.0;
            let late = sources.iter().find(|it| it.stale || it.covered_to < Some(time - oldest));
            assert!(late.is_none(), "with {node} paused, at {time}: {late:?}");
        }
    }
}

/// Two hubs of three are retired, and all depots but one. They go on running. The roots are backed up, and a fault then comes for a minute.
fn keep_striking_a_shrunken_fleet(sensors: usize, fault: Action, every: i64) {
    let Plan { weather, questions, .. } = calm(1, 2);
    let mut world = World::new(Plan { weather, ..Plan::quiet(&[2; 3], sensors, questions) }, false).unwrap();
    world.run_for(21_000).unwrap();
    let nodes = (1..6).map(Node::Depot).chain((1..3).map(Node::Hub));
    nodes.for_each(|node| after(&mut world, Action::Retire { node }, 5000));
    world.run_for(130_000).unwrap();
    after(&mut world, Action::BackupRoots, 0);
    for _ in 0..60_000 / every {
        world.act(fault).unwrap();
        super::fixtures::demand_promises(&mut world, every);
    }
}

#[test]
fn a_shrunken_fleet_keeps_to_the_limit_though_its_links_keep_breaking() {
    keep_striking_a_shrunken_fleet(2, Action::Reset { node: HOME }, 700);
}

#[test]
fn a_shrunken_fleet_keeps_to_the_limit_though_its_roots_keep_being_restored() {
    [7000, 8400, 10_000].into_iter().for_each(|every| keep_striking_a_shrunken_fleet(200, Action::RestoreRoots, every));
}
