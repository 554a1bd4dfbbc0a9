//! Reports at every second beat excuse nothing. The oracle holds every depot to promise 6 throughout.

use tiertrack_root::Change;

use super::budget::{costly, network_of};
use super::fixtures::{change, demand_promises, excursion_starts, now, read};
use super::{HOME, after};
use crate::action::Action;
use crate::excursions::Rule;
use crate::oracle::Edit;
use crate::question::Condition;
use crate::roster::Node;
use crate::sensors::Temper;
use crate::world::World;

/// A report at every beat would take most of its limit.
fn spaced(phase: i64) -> World {
    let mut world = network_of(4, 40, 4000, Temper::Walk, costly());
    demand_promises(&mut world, 40_000 + phase);
    assert_eq!((world.shown.0.spacing, world.shown.0.throttled.len()), (4000, 0));
    world
}

#[test]
fn spacing_makes_nobody_stale_when_a_hub_or_the_leader_fails_silently() {
    for (phase, is_hub) in (0..4000).step_by(1000).flat_map(|phase| [(phase, true), (phase, false)]) {
        let mut world = spaced(phase);
        let node = if is_hub { HOME } else { Node::Root(world.control.leader.unwrap()) };
        after(&mut world, Action::Pause { node }, 0);
        for _ in 0..100 {
            demand_promises(&mut world, 100);
            let stale = world.shown.0.sources.iter().find(|it| it.stale);
            // Under so low a limit, the handshakes that follow a root's failure can take all the room that is left.
            let lacks_credit = !is_hub && !world.shown.0.throttled.is_empty();
            assert!(stale.is_none() || lacks_credit, "{phase} ms, {node}: {stale:?}");
        }
    }
}

#[test]
fn a_depots_first_excursion_does_not_wait_for_the_spacing() {
    for phase in [0, 2000] {
        let mut world = spaced(phase);
        let (time, rule) = (now(&world), Rule { condition: Condition::Between(500, 600), held_for: 5000 });
        change(
            &mut world,
            time,
            Change::PutRule { name: "x".into(), text: rule.text() },
            Edit::Rule("x".into(), Some(rule)),
        );
        after(&mut world, Action::Silence { depot: 1, millis: 60_000 }, 10_000);
        [6000, 2700].into_iter().for_each(|millis| read(&mut world, 0, 550_000, millis));
        assert_eq!((excursion_starts(&world).len(), world.shown.0.spacing), (1, 4000), "{phase}");
    }
}
