//! A hub that is only busy keeps its depots, and one that has failed loses them as soon as ever. The oracle sees to it that nobody is stale.

use tiertrack_query::Millis;

use super::moves::at_each_phase;
use super::{HOME, after, assert_all_fresh_through, calm, network};
use crate::action::Action;
use crate::roster::Node;
use crate::world::World;

/// Lets time pass, while the first hub is told that its steps take three quarters of it.
fn run_busy(world: &mut World, millis: Millis) {
    for _ in 0..millis / 100 {
        world.relays[0].process.iter_mut().for_each(|hub| hub.worked_for(std::time::Duration::from_millis(75), 0));
        world.run_for(100).unwrap();
    }
}

fn at_home(world: &World) -> usize {
    world.shown.0.sources.iter().filter(|source| source.hub == "h0").count()
}

/// Its depots' reports come late, as they would if they were waiting to be read.
#[test]
fn a_busy_hub_keeps_depots_that_any_other_would_lose() {
    for is_busy in [true, false] {
        at_each_phase(&calm(2, 4), |world| {
            let run = |world: &mut World, millis| {
                if is_busy { run_busy(world, millis) } else { world.run_for(millis).unwrap() }
            };
            run(world, 4000);
            assert_eq!(world.control.state.status().hubs[0].busy, is_busy);
            let depots = || (0..4).map(Node::Depot);
            let covered = |world: &World| world.shown.0.sources[0].covered_to;
            let before = covered(world);
            while covered(world) == before {
                run(world, 100);
            }
            depots().for_each(|node| {
                after(world, Action::Cut { node, other: Some(HOME), delay: None, deaf: false, mute: true }, 0)
            });
            run(world, 4800);
            assert_eq!(at_home(world) == 4, is_busy);
        });
    }
}

#[test]
fn a_busy_hub_that_fails_is_left_as_soon_as_any_other() {
    let cut_off = Action::cut(HOME, Some(Node::Root(0)));
    for (fault, within) in [(Action::Kill { node: HOME }, 1000), (Action::Pause { node: HOME }, 2500), (cut_off, 4000)]
    {
        at_each_phase(&calm(3, 4), |world| {
            run_busy(world, 6000);
            world.act(fault).unwrap();
            run_busy(world, within);
            assert_all_fresh_through(world, Node::Hub(1));
        });
    }
}

#[test]
fn depots_go_home_a_few_at_a_time_to_a_hub_that_has_been_overloaded_and_not_while_it_is_busy() {
    let mut world = network(2, 24);
    after(&mut world, Action::Kill { node: HOME }, 2000);
    after(&mut world, Action::Start { node: HOME }, 0);
    run_busy(&mut world, 90_000);
    assert_eq!(at_home(&world), 0);
    let mut counts = Vec::new();
    for _ in 0..30 {
        world.run_for(1000).unwrap();
        counts.push(at_home(&world));
    }
    counts.dedup();
    assert_eq!(counts, [0, 8, 16, 24]);
}

#[test]
fn a_depot_that_has_left_a_hub_that_is_up_is_not_sent_straight_back() {
    let (mut world, node) = (network(2, 2), Node::Depot(0));
    world.act(Action::cut(node, Some(HOME))).unwrap();
    while at_home(&world) == 2 {
        world.run_for(100).unwrap();
    }
    after(&mut world, Action::Mend { node }, 13_000);
    assert_eq!(at_home(&world), 1);
    world.run_for(25_000).unwrap();
    assert_all_fresh_through(&world, HOME);
}
