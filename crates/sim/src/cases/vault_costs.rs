//! What a vault adds to lag and to recovery, in virtual time. `journal/vault.md` has the figures.
//!
//! `cargo test -p tiertrack-sim --lib vault_costs -- --ignored --nocapture` prints them.

use tiertrack_query::Millis;

use super::{after, calm};
use crate::action::Action;
use crate::clock::EPOCH;
use crate::plan::Plan;
use crate::roster::Node;
use crate::world::World;

const STEP: Millis = 10;

fn settled(seed: u64, vault: Option<Millis>) -> World {
    let plan = Plan { seed, vault, roots: 3, ..Plan::quiet(&[8; 4], 2, calm(1, 1).questions) };
    let mut world = World::new(plan, false).unwrap();
    world.run_for(70_000 + 83 * seed as Millis).unwrap();
    world
}

/// How far each depot's coverage is behind.
fn ages(world: &World) -> impl Iterator<Item = Millis> {
    (0..32).map(|depot| EPOCH + world.now - world.control.state.cursor(depot).time)
}

fn calm_ages(mut world: World) -> Vec<Millis> {
    let sample = |_| world.run_for(STEP).map(|()| Vec::from_iter(ages(&world))).unwrap();
    (0..10_000 / STEP).flat_map(sample).collect()
}

/// Until the roots answer, with every depot covered past the fault and to within 3 s.
fn recovery(mut world: World, fault: fn(&World) -> Action) -> Vec<Millis> {
    let (began, action) = (world.now, fault(&world));
    after(&mut world, action, STEP);
    while world.control.state.withholds_answers() || ages(&world).any(|age| age > 3000.min(world.now - began - 1)) {
        world.run_for(STEP).unwrap();
    }
    vec![world.now - began]
}

#[test]
#[ignore = "it measures, and checks nothing"]
fn print_vault_costs() {
    type Measure = fn(World) -> Vec<Millis>;
    let measures: [(&str, Measure); 4] = [
        ("coverage's age", calm_ages),
        ("a hub is killed", |world| recovery(world, |_| Action::Kill { node: Node::Hub(0) })),
        ("the leader is killed", |world| {
            recovery(world, |it| Action::Kill { node: Node::Root(it.control.leader.unwrap()) })
        }),
        ("every root is lost", |world| recovery(world, |_| Action::LoseRoots)),
    ];
    // A request takes from half of this to all of it.
    for (store, vault) in [("none", None), ("2 ms", Some(3)), ("100 ms", Some(133))] {
        for (name, measure) in measures.iter().take(if vault.is_some() { 4 } else { 3 }) {
            let mut all = Vec::from_iter((0..24).flat_map(|seed| measure(settled(seed, vault))));
            all.sort_unstable();
            let (mean, p99) = (all.iter().sum::<Millis>() / all.len() as Millis, all[all.len() * 99 / 100]);
            println!("vault {store}, {name}: mean {mean} ms, p99 {p99} ms");
        }
    }
}
