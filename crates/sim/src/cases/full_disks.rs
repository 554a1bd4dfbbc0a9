//! Trimming, and depots whose disks have no room.

use tiertrack_query::Log;

use super::after;
use super::fixtures::{
    BACKUP, COLD, CUT, MEND, RESTORE, START, all_rows, count, hushed, now, plan, play, put_query, put_rule, read,
    running, source, wipe,
};
use crate::action::Action;
use crate::clock::{EPOCH, HOUR};
use crate::gap::Gap;
use crate::plan::Plan;
use crate::question::{Condition, Question};
use crate::world::World;

/// Its last readings go up and then stand still, and queries that are added after the trim still see that.
#[test]
fn a_dead_sensor_does_not_keep_a_disk_that_is_short_of_room_from_being_trimmed() {
    let held = |held_for| (Some(held_for), Some(Condition::Between(1, 100)));
    let previous = (None, Some(Condition::Previous(std::cmp::Ordering::Greater, 0)));
    for ((held_for, condition), expected) in [(held(12_000), 1.0), (held(18_000), 0.0), (previous, 1.0)] {
        let mut world = hushed(Plan { retention: 0, ..plan() });
        [COLD, COLD, COLD, 5000, 5000, 5000, 5000].into_iter().for_each(|value| read(&mut world, 0, value, 5000));
        let died_at = now(&world);
        let trimmed_to = |world: &mut World| world.sites[1].disk().gaps().first().map_or(-1, |gap| gap.to);
        world.run_for(200_000).unwrap();
        assert!(trimmed_to(&mut world) < died_at - 20_000, "with room, its last readings stay in the log");
        world.sites[1].disk().is_nearly_full = true;
        world.run_for(130_000).unwrap();
        assert!(trimmed_to(&mut world) >= died_at - 6000, "the log is not trimmed");

        after(&mut world, Action::Reboot { depot: 1, error: 0 }, 20_000);
        let time = world.control.time(world.now);
        put_query(&mut world, time, Question { every: None, held_for, condition, ..count(0) });
        world.run_for(20_000).unwrap();
        assert_eq!((all_rows(&mut world, 1)[0].value, source(&mut world).reset_at), (Some(expected), None));
    }
}

/// A hub's copy would give them back, and so hides their loss from most worlds. Here every copy is lost too.
#[test]
fn a_depot_keeps_the_readings_of_its_open_windows_however_short_its_retention() {
    let mut world = running(Plan { retention: 0, questions: [("q0".into(), count(600_000))].into(), ..plan() });
    let is_trimmed = |world: &mut World| world.sites[1].disk().gaps().iter().any(|gap| gap.newest >= EPOCH);
    world.run_for(400_000).unwrap();
    assert!(!is_trimmed(&mut world), "an open window's readings are trimmed");
    wipe(&mut world, 0, true);
    play(&mut world, &[(Action::Reboot { depot: 1, error: 0 }, 0), (Action::Heal, 400_000)]);
    assert_eq!((source(&mut world).broke_at, is_trimmed(&mut world)), (None, true));
}

#[test]
fn a_depot_that_never_runs_for_a_minute_still_trims_its_log() {
    let mut world = running(Plan { retention: 0, ..plan() });
    (0..20).for_each(|_| after(&mut world, Action::Reboot { depot: 1, error: 0 }, 35_000));
    assert!(world.sites[1].disk().gaps().first().is_some_and(|gap| gap.to > EPOCH + 400_000), "the log is not trimmed");
}

#[test]
fn a_dead_sensor_does_not_keep_a_disk_that_fills_at_once_from_being_trimmed() {
    let mut world = running(Plan { retention: 0, ..plan() });
    world.sites[1].sensors.kill_first();
    world.run_for(400_000).unwrap();
    after(&mut world, Action::FillDisk { depot: 1 }, 130_000);
    let trimmed_to = world.sites[1].disk().gaps().first().map_or(-1, |gap| gap.to);
    assert!(trimmed_to > EPOCH + 200_000, "the log is not trimmed");
}

#[test]
fn a_sensor_that_dies_as_the_disk_fills_does_not_keep_the_log_from_being_trimmed() {
    [true, false].into_iter().for_each(die_as_the_disk_fills);
}

fn die_as_the_disk_fills(has_reserve: bool) {
    let mut world = running(Plan { retention: 0, ..plan() });
    world.sites[1].disk().has_reserve = has_reserve;
    world.sites[1].sensors.kill_first();
    let died_at = now(&world);
    world.run_for(10_000).unwrap();
    after(&mut world, Action::FillDisk { depot: 1 }, 400_000);
    let trimmed_to = world.sites[1].disk().gaps().first().map_or(-1, |gap| gap.to);
    assert!(trimmed_to > died_at - 6000, "the log is not trimmed");
}

/// The date that readings expire by was once saved only every hour.
#[test]
fn a_depot_that_never_runs_for_an_hour_still_trims_its_log() {
    let mut world = running(Plan { retention: 0, ..plan() });
    for _ in 0..5 {
        play(&mut world, &[(Action::Reboot { depot: 1, error: 0 }, 130_000)]);
    }
    let mut trimmed_to = |depot: usize| world.sites[depot].disk().gaps().first().map_or(-1, |gap| gap.to);
    assert!(trimmed_to(0) > EPOCH + 400_000);
    assert!(trimmed_to(1) > EPOCH + 400_000, "the log is not trimmed");
}

/// It may vouch for no time that it has not first written to its log.
#[test]
fn a_depot_with_a_full_disk_stays_current() {
    let mut world = running(plan());
    world.sites[1].disk().has_reserve = true;
    after(&mut world, Action::FillDisk { depot: 1 }, 60_000);
    assert!(!source(&mut world).stale);
    let time = world.control.time(world.now);
    put_query(&mut world, time, count(10_000));
    play(&mut world, &[(MEND, 40_000), (Action::Reboot { depot: 1, error: -20_000 }, 60_000)]);
    assert!(!source(&mut world).stale && !world.oracle.gaps.contains(&Gap::StaleWithFullDisk));
}

/// Its reserve is of no use, as under a limit on the size of files.
#[test]
fn a_depot_that_has_no_room_for_a_new_query_stays_current() {
    let mut world = running(plan());
    after(&mut world, Action::FillDisk { depot: 1 }, 5000);
    let time = world.control.time(world.now);
    put_query(&mut world, time, count(10_000));
    world.run_for(60_000).unwrap();
    assert!(!world.oracle.gaps.contains(&Gap::StaleWithFullDisk), "a depot with a path is stale");
    // It logs under the config on its disk for a while, though it has reported under the new one.
    play(&mut world, &[(CUT, 0), (Action::Reboot { depot: 1, error: -20_000 }, 5000)]);
    world.sites[1].disk().full = false;
    world.run_for(20_000).unwrap();
    after(&mut world, MEND, 0);
    crate::trial::come_to_rest(&mut world).unwrap();
    assert_eq!(source(&mut world).reset_at, None);
}

/// The change comes into force when there is room, whatever the depot has been through meanwhile.
#[test]
fn a_depot_that_has_no_room_for_a_change_of_its_sensors_stays_current() {
    let (retire, relabel) = (Action::RetireSensor { depot: 1, sensor: 0 }, Action::Relabel { depot: 1, sensor: 1 });
    let reboot = (Action::Reboot { depot: 1, error: -20_000 }, 5000);
    for then in [&[][..], &[(relabel, 30_000)], &[reboot, (MEND, 30_000)], &[(CUT, 0), reboot]] {
        let mut world = running(plan());
        put_rule(&mut world, 5000);
        play(&mut world, &[(MEND, 20_000), (Action::FillDisk { depot: 1 }, 5000), (retire, 60_000)]);
        play(&mut world, then);
        assert!(!world.oracle.gaps.contains(&Gap::StaleWithFullDisk), "a depot with a path is stale: {then:?}");
        world.sites[1].disk().full = false;
        world.run_for(20_000).unwrap();
        after(&mut world, MEND, 0);
        crate::trial::come_to_rest(&mut world).unwrap();
        assert_eq!(source(&mut world).reset_at, None);
    }
}

#[test]
fn a_full_disk_gives_up_a_little_of_what_is_archived_to_rebase() {
    let mut world = running(Plan { retention: HOUR, has_archive: true, ..plan() });
    world.run_for(200_000).unwrap();
    play(&mut world, &[(BACKUP, 20_000), (RESTORE, 0), (Action::FillDisk { depot: 1 }, 0)]);
    world.sites[1].disk().is_freed_by_trimming = true;
    after(&mut world, START, 0);
    let mut trimmed_to = None;
    for _ in 0..3000 {
        world.run_for(10).unwrap();
        trimmed_to = trimmed_to.max(world.sites[1].disk().gaps().first().map(|gap| gap.to));
    }
    assert!(!source(&mut world).stale && trimmed_to.is_some_and(|to| to < EPOCH + 30_000), "{trimmed_to:?}");
    crate::trial::come_to_rest(&mut world).unwrap();
}

#[test]
#[should_panic(expected = "a depot with a path is stale")]
fn known_issue_a_new_depot_whose_disk_is_full_is_stale() {
    let mut world = World::new(plan(), false).unwrap();
    after(&mut world, Action::FillDisk { depot: 1 }, 60_000);
    assert!(!world.oracle.gaps.contains(&Gap::StaleWithFullDisk), "a depot with a path is stale");
}

#[test]
#[should_panic(expected = "a depot with a path is stale")]
fn known_issue_a_depot_that_has_no_room_for_a_rebase_is_stale() {
    let mut world = running(plan());
    play(&mut world, &[(BACKUP, 20_000), (RESTORE, 0), (Action::FillDisk { depot: 1 }, 0), (START, 0)]);
    world.run_for(60_000).unwrap();
    assert!(!world.oracle.gaps.contains(&Gap::StaleWithFullDisk), "a depot with a path is stale");
}
