//! Plans in which a depot is retired between a backup of the roots and its restore.

use tiertrack_protocol::answers::Source;
use tiertrack_query::Time;

use super::fixtures::{CUT, DEPOT, MEND, START, all_rows, plan, play, running};
use crate::action::Action;
use crate::trial::come_to_rest;
use crate::world::World;

/// It is cut off when it is retired, and reports its last readings afterwards.
fn retired() -> World {
    let mut world = running(plan());
    play(
        &mut world,
        &[(Action::BackupRoots, 70_000), (CUT, 20_000), (Action::Retire { node: DEPOT }, 10_000), (MEND, 120_000)],
    );
    world
}

fn source(world: &mut World) -> Source {
    world.control.answers(world.now, None).unwrap().retired.remove(0)
}

/// How far it is covered of the time up to `at_most`, its readings, and the settled windows that it has a part in.
fn outcome(world: &mut World, at_most: Option<Time>) -> (Option<Time>, u64, Vec<Option<f64>>) {
    let Source { covered_to, readings, .. } = source(world);
    (
        covered_to.min(at_most),
        readings,
        all_rows(world, 0)[..3].iter().filter(|row| row.settled).map(|row| row.value).collect(),
    )
}

#[test]
fn restored_roots_count_just_the_same_readings_of_a_retired_depot_again() {
    let mut world = retired();
    let before = outcome(&mut world, Some(Time::MAX));
    play(&mut world, &[(Action::RestoreRoots, 45_000)]);
    assert_eq!(outcome(&mut world, before.0), before);
    come_to_rest(&mut world).unwrap();
}

#[test]
fn what_a_retired_depot_had_reported_is_listed_as_lost_until_it_is_switched_on() {
    let mut world = retired();
    let before = outcome(&mut world, Some(Time::MAX));
    play(&mut world, &[(Action::Kill { node: DEPOT }, 0), (Action::RestoreRoots, 120_000)]);
    let Source { covered_to, lost, .. } = source(&mut world);
    assert_eq!(lost, [(covered_to.unwrap() + 1, before.0.unwrap())]);
    play(&mut world, &[(Action::BringBack { node: DEPOT }, 5000), (Action::Retire { node: DEPOT }, 20_000)]);
    assert_eq!(source(&mut world).lost, lost);
    play(&mut world, &[(START, 45_000)]);
    assert_eq!(outcome(&mut world, before.0), before);
    come_to_rest(&mut world).unwrap();
}

#[test]
fn a_depot_that_is_brought_back_at_any_moment_of_its_arrears_becomes_current() {
    for millis in (0..12_000).step_by(250) {
        let mut world = retired();
        play(&mut world, &[(Action::RestoreRoots, 0)]);
        while !world.control.takes_changes() {
            world.run_for(10).unwrap();
        }
        play(&mut world, &[(MEND, millis), (Action::BringBack { node: DEPOT }, 45_000)]);
        come_to_rest(&mut world).unwrap();
    }
}

/// Says what is listed as lost.
fn retire_a_depot_that_never_ran(is_restored: bool) -> Vec<(Time, Time)> {
    let mut world = World::new(plan(), false).unwrap();
    (world.feeding, world.has_own_checker) = (false, true);
    play(&mut world, &[(Action::Kill { node: DEPOT }, 20_000), (Action::BackupRoots, 10_000)]);
    world.add_vault();
    is_restored.then(|| play(&mut world, &[(Action::RestoreRoots, 30_000)]));
    play(&mut world, &[(Action::Retire { node: DEPOT }, 120_000)]);
    let Source { covered_to, lost, .. } = source(&mut world);
    assert_eq!(covered_to, None);
    lost
}

#[test]
fn a_depot_that_never_ran_has_lost_nothing_when_it_is_retired() {
    assert_eq!(retire_a_depot_that_never_ran(false), []);
}

#[test]
fn a_depot_that_never_ran_has_lost_nothing_when_it_is_retired_after_a_restore_from_a_vault() {
    assert_eq!(retire_a_depot_that_never_ran(true), [], "it is listed as lost");
}
