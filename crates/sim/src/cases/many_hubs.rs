//! Depots that are away, in networks so large that most hubs can reach no copy of their logs.

use super::fixtures::{all_rows, count, hushed, play, running};
use super::loans::{self, OLD, at_rest, dump, move_truck, send};
use super::pending::accept;
use super::{after, calm};
use crate::action::Action;
use crate::hub_disks::DiskFault;
use crate::plan::Plan;
use crate::question::{Aggregate, Bound, Question};
use crate::roster::Node;
use crate::world::World;

const HUBS: usize = 12;

/// The depots are numbered in the order of their hubs, each of which has so many.
fn plan(depots: [(usize, usize); 3], questions: &[Question]) -> Plan {
    let mut homes = [0; HUBS];
    depots.into_iter().for_each(|(hub, count)| homes[hub] = count);
    let questions = questions.iter().enumerate().map(|(no, it)| (format!("q{no}"), it.clone())).collect();
    Plan { weather: calm(1, 1).weather, ..Plan::quiet(&homes, 2, questions) }
}

/// As each daemon does when it starts. These hubs were added one by one, so who watches whom fits no plan of the whole fleet.
fn tell_facts(mut world: World) -> World {
    for (no, relay) in world.relays.iter_mut().enumerate() {
        relay.process.as_mut().unwrap().note_facts(&Node::Hub(no).name(), Default::default());
    }
    world.run_for(20_000).unwrap();
    world
}

const THEIR_HUB: Node = Node::Hub(2);

/// Four of the ten have counted at the old depot.
fn accept_after(faults: &[Action]) {
    for seed in 0..6 {
        let mut world =
            tell_facts(hushed(Plan { seed, roster: plan([(2, 1), (10, 1), (11, 1)], &[]).roster, ..loans::plan() }));
        let dump = dump(&world);
        send(&mut world, 0, &dump[..4]);
        play(&mut world, &[(Action::Heal, 6000), (Action::Unplug { node: OLD }, 0)]);
        faults.iter().for_each(|&fault| after(&mut world, fault, 0));
        world.run_for(15_000).unwrap();
        move_truck(&mut world, (0, 1), 5000);
        send(&mut world, 1, &dump);
        world.run_for(1000 * seed as i64).unwrap();
        let list = accept(&mut world);
        assert_eq!((list.settled, list.unchecked, list.pending), (10, 0, 0), "seed {seed}");
        after(&mut world, Action::Heal, 30_000);
        assert_eq!(at_rest(&mut world), [(4, 0), (6, 0), (0, 0)], "seed {seed}");
    }
}

#[test]
fn accepted_readings_are_checked_at_a_hub_that_has_the_copy() {
    accept_after(&[]);
}

#[test]
fn they_are_checked_at_a_watcher_if_the_old_depots_hub_went_down_with_it() {
    accept_after(&[Action::Kill { node: THEIR_HUB }]);
}

#[test]
fn they_are_checked_at_another_watcher_if_the_first_has_lost_its_disk() {
    let (first, lose) = (Node::Hub(3), Action::HubDisk { hub: 3, fault: DiskFault::Lost });
    let kill = |node| Action::Kill { node };
    accept_after(&[kill(THEIR_HUB), kill(first), lose, Action::Start { node: first }]);
}

/// A hub and its depots go off in the middle of a window, and those are retired one by one, so some configs change as their values come.
fn close_a_region(depots: usize, fault: DiskFault) -> World {
    let bounded = |aggregate, bound| Question { aggregate, bound: Bound::Absolute(bound), ..count(60_000) };
    let questions = [bounded(Aggregate::Count, 400.0), bounded(Aggregate::Max, 20.0)];
    let mut world = tell_facts(running(plan([(0, 1), (2, depots), (11, 1)], &questions)));
    (0..HUBS).for_each(|hub| after(&mut world, Action::HubDisk { hub, fault }, 0));
    let time = world.control.time(world.now);
    world.run_for(90_000 - time % 60_000).unwrap();
    (1..=depots).for_each(|no| after(&mut world, Action::Unplug { node: Node::Depot(no) }, 0));
    after(&mut world, Action::Kill { node: THEIR_HUB }, 20_000);
    (1..=depots).for_each(|no| after(&mut world, Action::Retire { node: Node::Depot(no) }, 30));
    world.run_for(90_000).unwrap();
    assert_eq!(world.shown.0.retired.len(), depots);
    world
}

/// Leaves out the last two, which may not have ended.
fn have_settled(world: &mut World) -> [bool; 2] {
    [0, 1].map(|query| all_rows(world, query).iter().rev().skip(2).all(|row| row.settled))
}

#[test]
fn a_closed_regions_last_window_settles_from_its_watchers_copies() {
    for depots in [2, 40] {
        let mut world = close_a_region(depots, DiskFault::Well);
        world.run_for(60_000).unwrap();
        assert_eq!(have_settled(&mut world), [true; 2], "{depots} depots");
    }
}

#[test]
fn with_no_copies_it_settles_once_all_of_its_depots_have_turned_up() {
    let mut world = close_a_region(3, DiskFault::Full);
    world.run_for(60_000).unwrap();
    assert!(!have_settled(&mut world)[0]);
    (1..=3).for_each(|no| after(&mut world, Action::Start { node: Node::Depot(no) }, 60_000));
    assert_eq!(have_settled(&mut world), [true; 2]);
}
