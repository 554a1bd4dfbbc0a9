//! Runs whose rule is edited while a value stands, or before a late reading of them comes.

use tiertrack_query::{Extent, Profile, Reading, Time};

use super::fixtures::{COLD, WARM, hushed, now, plan, put_rule, read};
use super::listings::put;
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
