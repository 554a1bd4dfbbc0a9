//! What the work of a hub, and of a move, grows with. It is counted, so a busy machine cannot disturb it.

use super::{HOME, after, assert_all_fresh_through, calm, network};
use crate::action::Action;
use crate::roster::Node;
use crate::world::World;

/// For each depot, the looks that hubs take at links and members: to start, when calm, and to adopt them all.
fn work_for_each_depot(depots: usize) -> [u64; 3] {
    let mut plan = calm(2, depots);
    plan.tuning.limit_ppm = 1_000_000;
    let mut world = World::new(plan, false).unwrap();
    let work = |world: &World, hub: usize| world.relays[hub].process.as_ref().unwrap().work_done();
    world.run_for(30_000).unwrap();
    let start = work(&world, 0);
    world.run_for(10_000).unwrap();
    let (calm, before) = (work(&world, 0) - start, work(&world, 1));
    after(&mut world, Action::Kill { node: HOME }, 6000);
    assert_all_fresh_through(&world, Node::Hub(1));
    [start, calm, work(&world, 1) - before].map(|work| work / depots as u64)
}

#[test]
fn a_hubs_work_for_each_depot_does_not_grow_with_their_number() {
    let [small, large] = [8, 64].map(work_for_each_depot);
    println!("{small:?} {large:?}");
    assert!(small.iter().zip(large).all(|(small, large)| large <= small * 3 / 2), "{small:?} {large:?}");
}

#[test]
fn the_hub_that_depots_would_move_to_is_given_their_configs_beforehand() {
    let mut world = network(3, 20);
    let prepared = |world: &World, hub: usize| world.relays[hub].process.as_ref().unwrap().standbys_with_configs();
    assert_eq!([1, 2].map(|hub| prepared(&world, hub)), [20, 0]);
    after(&mut world, Action::Kill { node: HOME }, 20_000);
    assert_eq!(prepared(&world, 2), 20);
    after(&mut world, Action::Start { node: HOME }, 14_000);
    assert_all_fresh_through(&world, Node::Hub(1));
    assert_eq!(prepared(&world, 0), 20);
}
