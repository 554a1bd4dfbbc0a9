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
fn a_large_hub_welcomes_its_depots_a_few_at_a_time_after_a_change_and_none_falls_behind() {
    let mut plan = calm(1, 64);
    plan.roster.depots[30..].iter_mut().for_each(|depot| depot.stale_after = 300_000.try_into().unwrap());
    plan.tuning.limit_ppm = 1_000_000;
    let mut world = World::new(plan, false).unwrap();
    world.relays[0].process = world.relays[0].process.take().map(|hub| hub.with_slice(1));
    world.run_for(16_000).unwrap();
    let digests = |world: &World| {
        Vec::from_iter(world.sites.iter().map(|site| site.process.as_ref().unwrap().config().unwrap().digest))
    };
    let (mut before, mut counts) = (digests(&world), Vec::new());
    after(&mut world, Action::ToggleColumn, 0);
    for _ in 0..500 {
        world.run_for(10).unwrap();
        let now = digests(&world);
        counts.push(now.iter().zip(&before).filter(|(new, old)| new != old).count());
        before = now;
        let answers = &world.shown.0;
        assert!(answers.sources.iter().filter(|source| source.covered_to > Some(answers.time - 3000)).count() >= 30);
    }
    assert!(counts.iter().sum::<usize>() == 64 && counts.iter().all(|&count| count <= 8), "{counts:?}");
    assert_all_fresh_through(&world, HOME);
}

#[test]
fn a_report_adds_up_few_of_the_quiet_members_that_have_said_nothing() {
    let mut plan = calm(1, 64);
    plan.roster.depots[1..].iter_mut().for_each(|depot| depot.stale_after = 300_000.try_into().unwrap());
    plan.tuning.limit_ppm = 1_000_000;
    let mut world = World::new(plan, false).unwrap();
    let [before, after] = [120_000, 100_000].map(|millis| {
        world.run_for(millis).unwrap();
        world.relays[0].process.as_ref().unwrap().members_added_up()
    });
    assert!(after - before < 50 * 64 / 3, "{before}, {after}");
    assert_all_fresh_through(&world, HOME);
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
