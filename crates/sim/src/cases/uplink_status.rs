//! What a depot tells its own staff about whether the control room hears it.

use super::fixtures::{CUT, ROOT, plan, running};
use super::{HOME, after};
use crate::action::Action;
use crate::world::World;

fn is_heard(world: &World) -> bool {
    let site = &world.sites[1];
    site.process.as_ref().unwrap().status(site.clock.now(world.now)).is_heard
}

#[test]
fn a_current_depot_always_says_that_it_is_heard() {
    for millis in [10_000, 15_000, 120_000] {
        let mut world = running(plan());
        after(&mut world, Action::SetStaleAfter { depot: 1, millis }, 20_000);
        for _ in 0..3000 {
            world.run_for(100).unwrap();
            assert!(is_heard(&world), "{millis} at {}", world.now);
        }
    }
}

#[test]
fn one_that_has_lost_its_hub_or_the_roots_soon_says_that_it_is_not() {
    let faults = [(CUT, 15_000), (Action::Kill { node: ROOT }, 15_000), (Action::cut(HOME, Some(ROOT)), 30_000)];
    for (fault, millis) in faults {
        for phase in (0..12_000).step_by(1500) {
            let mut world = running(plan());
            world.run_for(phase).unwrap();
            after(&mut world, fault, millis);
            assert!(!is_heard(&world), "{fault:?} at {phase}");
        }
    }
}
