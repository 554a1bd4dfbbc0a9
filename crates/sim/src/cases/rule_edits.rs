//! Runs whose rule is edited while a value stands, or before a late reading of them comes.

use tiertrack_query::{Extent, Profile, Reading, Time};

use super::fixtures::{COLD, CUT, DEPOT, WARM, delete_rule, hushed, now, plan, play, put_rule, read};
use super::listings::put;
use crate::clock::EPOCH;
use crate::plan::Plan;
use crate::question::Condition;
use crate::trial::come_to_rest;
use crate::world::World;

/// The first sensor's excursions, on which its depot and the roots must agree. Each dates a cut by its own clock, so those are left out.
fn uncut(world: &World) -> Vec<Extent> {
    let record = world.control.state.excursions();
    let listed = record.newest_first(None, false);
    let at_roots = listed.filter(|it| (it.0.depot, it.0.sensor) == (1, 0)).map(|(id, it)| it.extent(id));
    let listing = world.sites[1].listing().unwrap();
    let at_depot = listing.excursions().filter(|it| it.sensor == 0).map(|it| it.extent);
    let [at_depot, at_roots] = [Vec::from_iter(at_depot), Vec::from_iter(at_roots)].map(|mut list| {
        list.retain(|it| !it.is_cut);
        list.sort_by_key(|it| (it.start, it.end));
        list
    });
    assert_eq!(at_depot, at_roots, "the depot and the roots differ");
    at_roots
}

/// In the second round the old rule has listed the run, and the edit cuts that excursion.
#[test]
fn a_door_that_is_open_when_its_rule_is_tightened_has_an_open_excursion() {
    for open_for in [12_000, 40_000] {
        let mut plan = Plan { has_staff: true, ..plan() };
        let profile = Profile { period: Some(3_600_000), ..Profile::default() };
        plan.roster.depots[1].sensors[0].profiles = vec![(Some(0), profile)];
        let mut world = hushed(plan);
        put_rule(&mut world, 30_000);
        read(&mut world, 0, COLD, 10_000);
        let opened = now(&world);
        read(&mut world, 0, WARM, open_for);
        put_rule(&mut world, 5000);
        world.run_for(10_000).unwrap();
        let spans = |world: &World| Vec::from_iter(uncut(world).iter().map(|it| (it.start, it.end)));
        assert_eq!(spans(&world), [(opened, None)]);
        let shut = now(&world);
        read(&mut world, 0, COLD, 10_000);
        assert_eq!(spans(&world), [(opened, Some(shut))]);
        come_to_rest(&mut world).unwrap();
    }
}

/// A run ends, its rule is edited, and readings come from so long after the run's start. Returns each start, from that, and maximum.
fn after_late_readings(late: &[(Time, i64)]) -> Vec<(Time, i64)> {
    let mut world = hushed(Plan { has_staff: true, ..plan() });
    put_rule(&mut world, 10_000);
    read(&mut world, 0, COLD, 10_000);
    let start = now(&world);
    [WARM, WARM, WARM, COLD].into_iter().for_each(|value| read(&mut world, 0, value, 10_000));
    put_rule(&mut world, 12_000);
    world.run_for(10_000).unwrap();
    let late = Vec::from_iter(late.iter().map(|&(offset, value)| Reading { sensor: 0, time: start + offset, value }));
    world.send(1, &late).and_then(|()| world.run_for(40_000)).unwrap();
    let listed = uncut(&world);
    come_to_rest(&mut world).unwrap();
    listed.iter().map(|it| (it.start - start, it.extremes.max)).collect()
}

#[test]
fn a_late_reading_after_an_edit_is_in_its_excursion() {
    assert_eq!(after_late_readings(&[(5000, 30_000)]), [(0, 30_000)]);
}

#[test]
fn a_late_reading_after_an_edit_widens_its_excursion() {
    assert_eq!(after_late_readings(&[(-1000, WARM)]), [(-1000, WARM)], "the run is listed again");
}

/// The frost ends at the same reading as the warm run did.
#[test]
fn a_late_run_of_another_condition_is_listed_by_itself() {
    let mut world = hushed(Plan { has_staff: true, ..plan() });
    put(&mut world, Condition::Between(5, 100), 5000);
    read(&mut world, 0, WARM, 10_000);
    let start = now(&world);
    [9000, 9000, WARM].into_iter().for_each(|value| read(&mut world, 0, value, 10_000));
    put(&mut world, Condition::Between(-100, -2), 5000);
    world.run_for(10_000).unwrap();
    let late = [12_000, 18_000].map(|offset| Reading { sensor: 0, time: start + offset, value: -5000 });
    world.send(1, &late).and_then(|()| world.run_for(40_000)).unwrap();
    let listed = Vec::from_iter(uncut(&world).iter().map(|it| (it.start - start, it.extremes.min)));
    assert_eq!(listed, [(0, 9000), (12_000, -5000)]);
}

/// A run of 40 s has been listed under a `for` of 20 s, and `edit` is made. Readings then come from so long after its start. Returns each
/// uncut excursion's start and end, from that, and its maximum.
fn after_an_edit(edit: impl Fn(&mut World), late: &[(Time, i64)]) -> Vec<(Time, Time, i64)> {
    let mut world = hushed(Plan { has_staff: true, ..plan() });
    put_rule(&mut world, 20_000);
    read(&mut world, 0, COLD, 10_000);
    let start = now(&world);
    [WARM, WARM, WARM, WARM, COLD].into_iter().for_each(|value| read(&mut world, 0, value, 10_000));
    edit(&mut world);
    let late = Vec::from_iter(late.iter().map(|&(offset, value)| Reading { sensor: 0, time: start + offset, value }));
    world.send(1, &late).and_then(|()| world.run_for(40_000)).unwrap();
    come_to_rest(&mut world).unwrap();
    let listed = uncut(&world).into_iter().filter(|it| it.withdrawn.is_none() && !it.has_only_bounds);
    listed.map(|it| (it.start - start, it.end.unwrap() - start, it.extremes.max)).collect()
}

fn raise_for(world: &mut World, lengths: impl IntoIterator<Item = Time>) {
    for held_for in lengths {
        put_rule(world, held_for);
        world.run_for(6000).unwrap();
    }
}

#[test]
fn late_readings_correct_an_excursion_that_is_too_short_for_every_later_version() {
    for edits in [1, 3] {
        let edit = |world: &mut World| raise_for(world, (0..edits).map(|no| 60_000 + 1000 * no));
        assert_eq!(after_an_edit(edit, &[(32_000, 25_000), (35_000, COLD)]), [(0, 35_000, 25_000)]);
        assert_eq!(after_an_edit(edit, &[(3000, COLD), (5000, WARM)]), [(5000, 40_000, WARM)], "a part is lost");
    }
}

#[test]
fn a_rule_that_is_put_again_lists_no_old_run_twice() {
    let put_again = |world: &mut World| {
        delete_rule(world);
        world.run_for(6000).unwrap();
        raise_for(world, [20_000]);
    };
    assert_eq!(after_an_edit(put_again, &[(-500, WARM)]), [(-500, 40_000, WARM)]);
}

#[test]
fn a_reading_that_comes_just_after_an_edit_corrects_its_excursion() {
    for wait in [300, 800, 1300] {
        let edit = |world: &mut World| {
            put_rule(world, 19_000);
            world.run_for(wait).unwrap();
        };
        assert_eq!(after_an_edit(edit, &[(-500, WARM), (5000, 25_000)]), [(-500, 40_000, 25_000)]);
    }
}

/// Nothing newer has come, so the rest of the backlog is in order.
#[test]
fn the_rest_of_a_backlog_ends_the_excursion_that_the_end_of_its_rule_had_cut() {
    let mut world = hushed(Plan { has_staff: true, ..plan() });
    put_rule(&mut world, 20_000);
    world.run_for(100_000).unwrap();
    let start = now(&world) - 90_000;
    let send = |world: &mut World, readings: &[(Time, i64)]| {
        let batch = Vec::from_iter(readings.iter().map(|&(at, value)| Reading { sensor: 0, time: start + at, value }));
        world.send(1, &batch).and_then(|()| world.run_for(10_000)).unwrap();
    };
    send(&mut world, &[(0, WARM), (30_000, WARM)]);
    delete_rule(&mut world);
    world.run_for(10_000).unwrap();
    [(35_000, 25_000), (40_000, COLD)].into_iter().for_each(|reading| send(&mut world, &[reading]));
    come_to_rest(&mut world).unwrap();
    let listed = Vec::from_iter(uncut(&world).iter().map(|it| (it.start, it.end, it.extremes.max)));
    assert_eq!(listed, [(start, Some(start + 40_000), 25_000)]);
}

#[test]
fn a_plain_reading_ends_an_import_under_a_rule_that_has_been_edited() {
    let mut world = hushed(plan());
    put_rule(&mut world, 15_000);
    let at = |(second, value): (Time, i64)| Reading { sensor: 0, time: EPOCH - 100_000 + 1000 * second, value };
    read(&mut world, 0, COLD, 10_000);
    world.send_as(DEPOT, &[(0, WARM), (10, WARM), (20, WARM), (30, COLD)].map(at), true).unwrap();
    raise_for(&mut world, [15_000, 14_000]);
    assert_eq!(world.count_excursions(|it| it.is_imported), 1);
    world.send(1, &[at((15, 25_000))]).and_then(|()| world.run_for(10_000)).unwrap();
    assert_eq!([world.count_excursions(|_| true), world.count_excursions(|it| it.is_imported)], [1, 0]);
}

/// Only then can it tell the roots that a note is from before the change.
#[test]
fn a_depot_that_is_cut_off_corrects_an_ended_rules_excursion() {
    let mut world = hushed(Plan { has_staff: true, ..plan() });
    put_rule(&mut world, 10_000);
    read(&mut world, 0, COLD, 10_000);
    let start = now(&world);
    [WARM, WARM, COLD].into_iter().for_each(|value| read(&mut world, 0, value, 10_000));
    raise_for(&mut world, [60_000]);
    play(&mut world, &[(CUT, 2000)]);
    world
        .send(1, &[Reading { sensor: 0, time: start + 5000, value: 25_000 }])
        .and_then(|()| world.run_for(2000))
        .unwrap();
    let listed = world.sites[1].listing().unwrap().excursions();
    assert_eq!(Vec::from_iter(listed.map(|it| it.extent.extremes.max)), [25_000]);
}
