//! Runs go by stay, and a reading counts in the stay that it is logged in. So late readings can make a second excursion over the hours of
//! one that an earlier stay has. The oracle sees to it that each stay has at most one that is uncut for each of its own true runs.

use tiertrack_query::{Reading, SensorNo, Time};

use super::fixtures::{BACKUP, COLD, RESTORE, START, WARM, hushed, now, plan, play, put_rule, read, source, wipe};
use crate::action::Action;
use crate::trial::come_to_rest;
use crate::world::World;

/// A run of 10 s has been listed, and has ended. Returns its start.
fn after_a_run() -> (World, Time) {
    let mut world = hushed(plan());
    put_rule(&mut world, 5000);
    world.run_for(5000).unwrap();
    let start = now(&world);
    [WARM, WARM, COLD].into_iter().for_each(|value| read(&mut world, 0, value, 5000));
    (world, start)
}

/// Two readings of that run turn up, which its gateway had held back, and then a cold one.
fn assert_each_stay_has_its_run(mut world: World, start: Time, sensor: SensorNo) {
    let end = now(&world);
    let late = [(start + 1000, WARM), (start + 8000, WARM), (end, COLD)];
    world.send(1, &late.map(|(time, value)| Reading { sensor, time, value })).unwrap();
    world.run_for(30_000).and_then(|()| come_to_rest(&mut world)).unwrap();
    let record = world.control.state.excursions();
    let listed = Vec::from_iter(record.newest_first(None, false).map(|(id, it)| (id.start, it.end, it.is_cut)));
    assert_eq!(listed, [(start + 1000, Some(end), false), (start, Some(start + 10_000), false)]);
}

#[test]
fn readings_that_count_after_a_hole_are_a_run_of_the_stay_that_began_there() {
    let (mut world, start) = after_a_run();
    play(&mut world, &[(BACKUP, 0)]);
    wipe(&mut world, 1, true);
    play(&mut world, &[(START, 40_000), (RESTORE, 0), (START, 60_000)]);
    let source = source(&mut world);
    assert!(source.broke_at.is_some() && source.hole.is_none(), "{source:?}");
    assert_each_stay_has_its_run(world, start, 0);
}

#[test]
fn readings_that_count_after_a_move_there_and_back_are_a_run_of_the_second_stay() {
    let (mut world, start) = after_a_run();
    let moves = [Action::MoveSensor { depot: 1, sensor: 0, to: 0 }, Action::MoveSensor { depot: 0, sensor: 2, to: 1 }];
    play(&mut world, &moves.map(|action| (action, 15_000)));
    assert_eq!(world.oracle.roster.depots[1].sensors[2].name, "s1-0");
    assert_each_stay_has_its_run(world, start, 2);
}

#[test]
fn within_one_stay_the_same_readings_add_nothing() {
    let (mut world, start) = after_a_run();
    world.send(1, &[1000, 8000].map(|after| Reading { sensor: 0, time: start + after, value: WARM })).unwrap();
    come_to_rest(&mut world).unwrap();
    assert_eq!(super::fixtures::excursion_starts(&world), [start]);
}
