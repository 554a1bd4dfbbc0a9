//! What lost disks, old images and clones do to rows and to single readings.

use tiertrack_query::{Millis, Reading, Time};

use super::fixtures::{
    BACKUP, CUT, MEND, RESTORE, START, WIPE, all_rows, count, hushed, now, plan, play, put_query, read, running, source,
};
use super::{HOME, after};
use crate::action::Action;
use crate::clock::HOUR;
use crate::plan::Plan;
use crate::question::{Aggregate, Bound, Column, Condition, Question};
use crate::roster::REGIONS;
use crate::world::World;

#[test]
fn an_old_copy_counts_a_reading_that_is_just_newer_than_the_last_covered_one() {
    [0, 60_000].into_iter().for_each(|off_for| demand_a_reading_just_newer_than_the_last(&[(CUT, off_for)]));
}

#[test]
fn a_reading_just_newer_than_the_last_covered_one_counts_though_the_hub_restarts_too() {
    let (kill, start) = (Action::Kill { node: HOME }, Action::Start { node: HOME });
    demand_a_reading_just_newer_than_the_last(&[(CUT, 0), (kill, 0), (start, 0)]);
}

fn demand_a_reading_just_newer_than_the_last(loss: &[(Action, Millis)]) {
    let mut world = hushed(plan());
    after(&mut world, BACKUP, 0);
    for _ in 0..20 {
        world.run_for(1000).unwrap();
        let batch = [(0, now(&world) - 500), (1, now(&world))].map(|(sensor, time)| Reading { sensor, time, value: 1 });
        world.send(1, &batch).unwrap();
    }
    play(&mut world, loss);
    play(&mut world, &[(RESTORE, 0), (START, 15_000)]);
    let last = world.oracle.truths[1].chain(0, Time::MAX).next().unwrap().logged.reading.time;
    let (ahead, before) = (last + 250 - now(&world), source(&mut world).readings);
    read(&mut world, ahead, 2, 0);
    after(&mut world, MEND, 40_000);
    assert!(source(&mut world).reset_at.is_some());
    assert_eq!(source(&mut world).readings, before + 1, "an acknowledged reading does not count");
}

#[test]
fn a_depot_counts_its_readings_of_a_sensor_that_a_copy_has_heard_since() {
    let mut world = hushed(plan());
    play(&mut world, &[(BACKUP, 0), (CUT, 5000)]);
    let copy = world.sites[1].backup.clone();
    read(&mut world, 0, 1, 10_000);
    after(&mut world, BACKUP, 0);
    let original = std::mem::replace(&mut world.sites[1].backup, copy);
    play(&mut world, &[(RESTORE, 0), (START, 0), (MEND, 40_000)]);
    read(&mut world, 0, 2, 10_000);
    world.sites[1].backup = original;
    play(&mut world, &[(RESTORE, 15_000), (START, 40_000)]);
    assert!(!source(&mut world).stale);
    assert_eq!(source(&mut world).readings, 2, "an acknowledged reading does not count");
}

#[test]
fn a_query_added_after_a_relabel_counts_what_an_old_copy_logs() {
    let mut world = hushed(plan());
    play(&mut world, &[(BACKUP, 0), (Action::Relabel { depot: 1, sensor: 0 }, 20_000)]);
    let time = world.control.time(world.now);
    put_query(&mut world, time, count(10_000));
    play(&mut world, &[(MEND, 20_000), (CUT, 0), (RESTORE, 0), (START, 15_000)]);
    read(&mut world, 0, 1, 0);
    after(&mut world, MEND, 60_000);
    assert_eq!(source(&mut world).readings, 1);
    let total: f64 = all_rows(&mut world, 1).iter().filter_map(|row| row.value).sum();
    assert_eq!(total, 1.0, "a reading that counts is in no row");
}

#[test]
fn a_new_querys_window_that_was_on_a_lost_disk_is_answered() {
    let mut world = hushed(plan());
    read(&mut world, 50_000, 1, 5000);
    play(&mut world, &[(WIPE, 0), (START, 15_000)]);
    let time = world.control.time(world.now);
    put_query(&mut world, time, count(10_000));
    world.run_for(120_000).unwrap();
    assert!(world.shown.1.current_rows);
    assert!(all_rows(&mut world, 1).iter().all(|row| !row.held), "a row is held for good");
}

#[test]
fn a_relative_bound_that_shrinks_after_a_lost_disk_holds_no_row() {
    for seconds in [30, 100, 300] {
        let sum = Question { aggregate: Aggregate::Sum, bound: Bound::Percent(5.0), ..count(HOUR) };
        let mut plan = Plan { questions: [("q0".into(), sum)].into(), ..plan() };
        plan.tuning.predict = false;
        let mut world = running(plan);
        world.run_for(seconds * 1000).unwrap();
        world.feeding = false;
        play(&mut world, &[(WIPE, 0), (Action::Kill { node: HOME }, 0), (Action::Start { node: HOME }, 0)]);
        after(&mut world, START, 40_000);
        let facts = world.oracle.truths.iter().flat_map(|truth| &truth.facts);
        let total: i64 = facts.map(|fact| fact.logged.reading.value).sum();
        read(&mut world, 0, 1 - total, 120_000);
        assert!(world.shown.1.current_rows);
        assert!(all_rows(&mut world, 0).iter().all(|row| !row.held), "a row is held for good");
    }
}

/// The same when a relabel of the whole depot is what brings it into the query.
#[test]
fn a_lost_disk_holds_no_row_that_its_depot_joins_by_a_relabel_before_the_reset() {
    for region in REGIONS {
        let mut world = World::new(plan(), false).unwrap();
        world.run_for(8000).unwrap();
        let (time, condition) = (world.control.time(world.now), Some(Condition::Is(Column::Region, region)));
        put_query(&mut world, time, Question { condition, ..count(30_000) });
        world.run_for(70_000).unwrap();
        play(&mut world, &[(WIPE, 10_000), (Action::RelabelDepot { depot: 1 }, 0), (START, 120_000)]);
        assert!(all_rows(&mut world, 1).iter().all(|row| !row.held), "a row is held for good");
    }
}

/// The query has no sensor at the depot when its disk is lost, so the depot's last cursor is of an earlier version.
#[test]
fn a_lost_disk_holds_no_row_for_a_sensor_that_came_after_it() {
    let mut world = hushed(plan());
    let (time, condition) = (world.control.time(world.now), Some(Condition::Is(Column::Sensor, "s0-0")));
    put_query(&mut world, time, Question { condition, ..count(10_000) });
    read(&mut world, 50_000, 1, 5000);
    play(&mut world, &[(WIPE, 0), (Action::MoveSensor { depot: 0, sensor: 0, to: 1 }, 0), (START, 120_000)]);
    assert!(all_rows(&mut world, 1).iter().all(|row| !row.held), "a row is held for good");
}

/// The depot has not heard of the query, and its only sensor in the row came later, so the row covers it as far as its source says.
/// The oracle sees that this does not move back.
#[test]
fn a_revived_sensor_moves_no_rows_coverage_back() {
    let mut world = running(plan());
    play(&mut world, &[(BACKUP, 0), (Action::RetireSensor { depot: 1, sensor: 0 }, 20_000), (CUT, 5000)]);
    let time = world.control.time(world.now);
    put_query(&mut world, time, Question { condition: Some(Condition::Is(Column::Sensor, "s1-0")), ..count(30_000) });
    world.run_for(35_000).unwrap();
    play(&mut world, &[(Action::BringBackSensor { depot: 1, sensor: 0 }, 5000), (RESTORE, 0), (START, 10_000)]);
    after(&mut world, MEND, 60_000);
    crate::trial::come_to_rest(&mut world).unwrap();
}

#[test]
fn an_empty_depot_comes_to_take_readings_though_an_idle_copy_has_its_place() {
    let mut world = running(plan());
    play(&mut world, &[(Action::StartCopy { depot: 1 }, 10_000), (WIPE, 40_000), (START, 120_000)]);
    assert!(world.sites[1].process.as_ref().unwrap().check_ready().is_ok());
}
