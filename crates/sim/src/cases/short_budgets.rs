//! Failures that meet a budget which is nearly spent. The oracle holds each minute to the limit, and `throttled` to its terms.

use super::budget::{costly, network_of};
use super::fixtures::{give_up_on, play, put_rule};
use super::{HOME, after, assert_all_fresh_through, calm};
use crate::action::Action;
use crate::clock::EPOCH;
use crate::hub_disks::DiskFault;
use crate::plan::Plan;
use crate::roster::Node;
use crate::sensors::Temper;
use crate::world::World;

/// Hubs once filled their dial buckets again whenever they had last heard that under 80% was in use.
#[test]
fn handshakes_in_a_row_during_an_overload_keep_to_the_limit() {
    for phase in (0..24_000).step_by(2000) {
        let plan = Plan { roots: 3, ..Plan::quiet(&[4, 2], 40, calm(1, 1).questions) }.overloaded(10, 0);
        let mut world = World::new(plan, false).unwrap();
        (0..6).for_each(|depot| after(&mut world, Action::SetTemper { depot, temper: Temper::Walk }, 0));
        world.run_for(20_000 + phase).unwrap();
        for _ in 0..8 {
            after(&mut world, Action::Reset { node: HOME }, 0);
            after(&mut world, Action::Reset { node: Node::Hub(1) }, 700);
        }
    }
}

/// Its request waits for the hub's handshakes to leave the minute. It then looks for its log for 12 s more.
#[test]
fn a_hub_is_named_while_a_depot_whose_welcome_waited_for_budget_waits_out_a_hole() {
    for down_for in [2000, 10_000, 18_000] {
        let mut plan = Plan { roots: 3, ..calm(1, 4) };
        plan.tuning.limit_ppm = 6000;
        let mut world = World::new(plan, false).unwrap();
        world.run_for(53_000).unwrap();
        after(&mut world, Action::Unplug { node: HOME }, 400);
        after(&mut world, Action::Start { node: HOME }, 3000);
        after(&mut world, Action::Unplug { node: HOME }, down_for);
        after(&mut world, Action::HubDisk { hub: 0, fault: DiskFault::Lost }, 0);
        after(&mut world, Action::Wipe { depot: 1 }, 0);
        after(&mut world, Action::Heal, 120_000);
    }
}

/// With the next beat's report, it would have been two beats old.
#[test]
fn a_report_that_misses_the_gathering_is_passed_on_though_there_is_no_budget_to_spare() {
    let (mut world, node) = (network_of(1, 60, 16_800, Temper::Walk, costly()), Node::Depot(0));
    world.run_for(150_000).unwrap();
    let reports = world.oracle.truths[0].reports().len();
    while world.oracle.truths[0].reports().len() == reports {
        world.run_for(10).unwrap();
    }
    world.run_for(1900).unwrap();
    after(&mut world, Action::Pause { node }, 1000);
    let before = world.shown.0.sources[0].covered_to;
    assert!(world.ingress.percent(world.now) > 65.0);
    after(&mut world, Action::Start { node }, 800);
    assert!(world.shown.0.sources[0].covered_to > before);
}

/// It is placed at the second hub, and is slow to answer there. The first parks it meanwhile.
#[test]
fn a_depot_that_is_parked_while_it_answers_a_welcome_need_not_be_welcomed_again() {
    let node = Node::Depot(1);
    let cut_from_home = || {
        let mut world = World::new(Plan::quiet(&[2, 0], 2, calm(1, 1).questions), false).unwrap();
        world.run_for(30_000).unwrap();
        after(&mut world, Action::cut(node, Some(HOME)), 0);
        world
    };
    let adoptions = |world: &mut World| {
        Vec::from_iter((0..8000).filter(|_| {
            let last = world.progress.moved_at;
            world.run_for(1).unwrap();
            world.progress.moved_at != last
        }))
    };
    let adopted_after = adoptions(&mut cut_from_home())[0];
    for early in (20..200).step_by(20) {
        let mut world = cut_from_home();
        world.run_for(adopted_after - early).unwrap();
        after(&mut world, Action::Pause { node }, 5500);
        after(&mut world, Action::Start { node }, 0);
        assert!(adoptions(&mut world).len() <= 1, "paused {early} ms before its adoption");
        assert!(!world.shown.0.sources[1].stale);
    }
}

/// Two roots stop hearing it, though it hears them. It reaches the third just after the second has given up on it.
#[test]
fn a_hub_that_is_down_is_tried_on_its_next_link_at_once() {
    for phase in (0..2000).step_by(250) {
        let mut world = World::new(Plan { roots: 3, ..calm(1, 2) }, false).unwrap();
        world.run_for(40_000 + phase).unwrap();
        for root in (0..3).map(Node::Root) {
            let delay = (!world.net.is_linked(HOME, root)).then_some(600);
            after(&mut world, Action::Cut { node: HOME, other: Some(root), delay, deaf: false, mute: true }, 0);
        }
        world.run_for(12_000).unwrap();
        assert_all_fresh_through(&world, HOME);
    }
}

/// Every sensor has an excursion at once, while one report needs most of a minute.
fn thaw_during_an_overload(at: i64) {
    let plan = Plan { has_staff: true, ..Plan::quiet(&[4], 200, calm(1, 1).questions) }.overloaded(16, 0);
    let mut world = World::new(plan, false).unwrap();
    (0..4).for_each(|depot| after(&mut world, Action::SetTemper { depot, temper: Temper::Walk }, 0));
    put_rule(&mut world, at);
    world.run_for(at).unwrap();
    let unlisted = |world: &World| world.control.state.depots_with_unlisted_excursions().count();
    assert_eq!(unlisted(&world), 0);
    world.run_for(16_000).unwrap();
    assert_eq!(unlisted(&world), 4, "the root has not heard");
    // Coverage falls ever further behind while the overload lasts.
    (100..116).filter(|_| at > 60_000).for_each(|number| after(&mut world, Action::DeleteQuery { number }, 1000));
    while unlisted(&world) > 0 {
        world.run_for(1000).unwrap();
        assert!(world.now < 500_000);
    }
    assert!(world.shown.0.sources.iter().all(|source| source.covered_to > Some(EPOCH + at)));
}

#[test]
fn every_depots_first_excursion_is_heard_of_while_its_report_waits() {
    thaw_during_an_overload(24_000);
}

#[test]
fn a_depot_that_has_been_told_to_hold_tells_of_a_new_excursion() {
    thaw_during_an_overload(120_000);
}

/// Routine reports leave no budget to spare, and the roots have just been backed up.
fn with_nothing_to_spare() -> World {
    let mut plan = calm(1, 2);
    plan.tuning.limit_ppm = 2700;
    let mut world = World::new(plan, false).unwrap();
    world.run_for(120_000).unwrap();
    assert!(world.ingress.percent(world.now) > 65.0, "{}", world.ingress.percent(world.now));
    after(&mut world, Action::BackupRoots, 0);
    world
}

#[test]
fn the_roots_hear_of_a_held_depot_though_there_is_never_budget_to_spare() {
    let mut world = with_nothing_to_spare();
    (world.has_own_checker, world.histories.may_be_lost) = (true, true);
    world.control.next_file = Some(Default::default());
    play(&mut world, &[(Action::Relabel { depot: 1, sensor: 1 }, 60_000), (Action::Kill { node: HOME }, 0)]);
    after(&mut world, Action::RestoreRoots, 5000);
    give_up_on(&mut world, HOME, 1000);
    play(&mut world, &[(Action::cut(Node::Depot(1), None), 0), (Action::Relabel { depot: 1, sensor: 0 }, 2000)]);
    play(&mut world, &[(Action::Start { node: HOME }, 120_000), (Action::Mend { node: Node::Depot(1) }, 60_000)]);
    assert!(world.control.state.is_held(1));
}

#[test]
fn a_history_that_is_waiting_for_credit_is_not_asked_for_again() {
    let mut world = with_nothing_to_spare();
    world.has_own_checker = true;
    (0..8).for_each(|seed| after(&mut world, Action::PutRule { number: 0, seed }, 20_000));
    world.control.next_file = Some(Default::default());
    after(&mut world, Action::RestoreRoots, 0);
    let mut wanted = Vec::new();
    while world.control.state.awaited_hubs().next().is_none() {
        assert!(world.now < 3_600_000, "it has not been read");
        let before = world.movements.largest_held();
        world.run_for(10).unwrap();
        wanted.extend(Some(world.movements.largest_held()).filter(|&it| it != before));
    }
    world.run_for(1000).unwrap();
    assert!(world.movements.largest_held() < 500, "it is sent again: {wanted:?}");
}
