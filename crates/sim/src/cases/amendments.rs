//! Edits that sessions take as they go. The oracle checks every row meanwhile.

use tiertrack_hub::SessionCounts;

use super::{HOME, after, assert_all_fresh_through, calm};
use crate::action::Action;
use crate::roster::Node;
use crate::world::World;

const DEPOTS: usize = 4;

fn counts(world: &World, hub: usize) -> SessionCounts {
    world.relays[hub].process.as_ref().unwrap().session_counts()
}

fn put(number: usize) -> Action {
    Action::PutQuery { number, seed: 20 + number as u64 }
}

/// It has five queries, and links on which a report can cross with an amendment.
fn network(seed: u64) -> World {
    let mut plan = calm(2, DEPOTS);
    (plan.seed, plan.weather.latency, plan.tuning.limit_ppm) = (seed, 120, 1_000_000);
    let mut world = World::new(plan, false).unwrap();
    world.run_for(15_000).unwrap();
    (1..5).for_each(|number| after(&mut world, put(number), 1500));
    world.run_for(15_000).unwrap();
    world
}

#[track_caller]
fn assert_all_have_the_roots_config(world: &World) {
    let catalog = world.control.state.catalog();
    for (depot, site) in (0..).zip(&world.sites) {
        let (own, layout) = (site.process.as_ref().unwrap().config().unwrap(), catalog.compiler().layout(depot));
        assert_eq!(own.layout.digest(), layout.digest(), "depot {depot}");
        let cursor = world.control.state.cursor(depot);
        assert!(cursor.version >= layout.version && cursor.fleet == layout.fleet, "depot {depot}: {cursor:?}");
    }
}

#[test]
fn an_edit_opens_no_session_at_a_depot_that_it_does_not_touch() {
    let mut world = network(0);
    let edits = [
        (put(5), 0),
        (Action::DeleteQuery { number: 0 }, 0),
        (Action::PutQuery { number: 1, seed: 7 }, 0),
        (Action::ToggleToken { depot: 1 }, 0),
        (Action::AddSensor { depot: 2 }, 1),
        (Action::Relabel { depot: 0, sensor: 0 }, 1),
    ];
    for (edit, touched) in edits {
        let before = counts(&world, 0);
        after(&mut world, edit, 6000);
        let now = counts(&world, 0);
        assert!(now.welcomes - before.welcomes == touched && now.amendments > before.amendments, "{edit:?}: {now:?}");
        assert_all_have_the_roots_config(&world);
        assert_all_fresh_through(&world, HOME);
    }
}

#[test]
fn a_report_that_crosses_with_amendments_is_read_under_the_config_that_it_was_written_under() {
    let mut rewritten = 0;
    for phase in 0..16 {
        let mut world = network(1);
        let welcomes = counts(&world, 0).welcomes;
        world.run_for(phase * 125).unwrap();
        after(&mut world, Action::DeleteQuery { number: 0 }, 0);
        after(&mut world, Action::DeleteQuery { number: 2 }, 2000);
        after(&mut world, Action::DeleteQuery { number: 1 }, 0);
        after(&mut world, put(0), 25_000);
        assert_eq!(counts(&world, 0).welcomes, welcomes);
        assert_all_have_the_roots_config(&world);
        rewritten += counts(&world, 0).rewritten;
    }
    assert!(rewritten >= DEPOTS as u64, "{rewritten}");
}

#[test]
fn a_fault_at_any_moment_of_an_amendment_costs_only_time() {
    let depot = Node::Depot(1);
    let faults = [
        &[Action::Reset { node: depot }][..],
        &[Action::Kill { node: depot }, Action::Start { node: depot }],
        &[Action::Kill { node: HOME }],
        &[Action::Reset { node: Node::Root(0) }],
        &[Action::UploadHistory { depot: 1, minutes: 600 }],
        &[Action::FillDisk { depot: 1 }, put(6), Action::FreeDisk { depot: 1 }],
    ];
    for (seed, fault) in (0..).zip(faults) {
        for delay in [0, 150, 300, 450, 1200] {
            let mut world = network(seed);
            after(&mut world, Action::DeleteQuery { number: 0 }, 0);
            after(&mut world, put(5), delay);
            fault.iter().for_each(|&action| after(&mut world, action, 200));
            after(&mut world, Action::AddSensor { depot: 0 }, 40_000);
            assert_all_have_the_roots_config(&world);
        }
    }
}

#[test]
fn quiet_depots_take_an_edit_at_once_and_only_a_few_in_a_beat_are_woken_for_it() {
    const QUIET: usize = 60;
    let mut plan = calm(1, QUIET + 1);
    plan.roster.depots[..QUIET].iter_mut().for_each(|depot| depot.stale_after = 300_000.try_into().unwrap());
    plan.tuning.limit_ppm = 1_000_000;
    let mut world = World::new(plan, false).unwrap();
    world.run_for(120_000).unwrap();
    let cursors = |world: &World| Vec::from_iter((0..QUIET as u32).map(|it| world.control.state.cursor(it).time));
    let config = |world: &World| world.sites[0].process.as_ref().unwrap().config().unwrap().digest;
    let edits =
        [(Action::ToggleToken { depot: 0 }, 0..8), (Action::AddSensor { depot: QUIET }, 8..40), (put(5), 8..40)];
    for (edit, expected) in edits {
        let before = (cursors(&world), config(&world));
        after(&mut world, edit, 4500);
        assert_ne!(config(&world), before.1);
        let reports = cursors(&world).iter().zip(before.0).filter(|(new, old)| *new != old).count();
        assert!(expected.contains(&reports), "{edit:?}: {reports}");
        world.run_for(20_000).unwrap();
        assert_all_have_the_roots_config(&world);
    }
}

#[test]
fn a_move_after_an_edit_needs_no_config_from_the_root() {
    let mut world = network(0);
    world.run_for(70_000).unwrap();
    for edit in [put(5), Action::DeleteQuery { number: 0 }, Action::PutRule { number: 0, seed: 1 }] {
        after(&mut world, edit, 3000);
    }
    let own = |depot: usize| world.sites[depot].process.as_ref().unwrap().config().map(|it| it.digest);
    let held = |depot| world.relays[1].process.as_ref().unwrap().standby_config(&Node::Depot(depot).name());
    assert!((0..DEPOTS).all(|depot| held(depot).map(|it| it.digest) == own(depot)));
    after(&mut world, Action::Kill { node: HOME }, 5000);
    assert_all_fresh_through(&world, Node::Hub(1));
}
