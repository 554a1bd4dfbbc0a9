//! Depots that leave the fleet, and come back.

use super::fixtures::{DEPOT, MEND, START, WIPE, all_rows, count, hushed, now, plan, play, put_query, read, running};
use super::{HOME, after};
use crate::action::Action;
use crate::hub_disks::DiskFault;
use crate::question::{Bound, Question};
use crate::roster::Node;

/// The root has only an interval for the hub's depots together. A copy of its log shows which part was this depot's.
#[test]
fn a_retired_depots_last_window_settles_though_its_hub_failed_with_it() {
    retire_a_depot_that_failed_with_its_hub(DiskFault::Well);
}

#[test]
#[should_panic(expected = "a window never settles")]
fn known_issue_a_retired_depots_last_window_does_not_settle_if_no_hub_has_its_log() {
    retire_a_depot_that_failed_with_its_hub(DiskFault::Full);
}

#[test]
fn a_maximum_that_a_retired_depot_left_open_settles_once_that_is_brought_back() {
    let mut world = running(plan());
    let (time, aggregate) = (world.control.time(world.now), crate::question::Aggregate::Max);
    put_query(&mut world, time, Question { aggregate, bound: Bound::Absolute(20.0), ..count(30_000) });
    world.run_for(45_000 - time % 30_000).unwrap();
    play(&mut world, &[(Action::Unplug { node: DEPOT }, 40_000), (Action::Retire { node: DEPOT }, 30_000)]);
    play(&mut world, &[(Action::BringBack { node: DEPOT }, 0), (START, 60_000)]);
    assert!(all_rows(&mut world, 1)[0].settled);
}

fn retire_a_depot_that_failed_with_its_hub(fault: DiskFault) {
    for phase in (0..30_000).step_by(5000) {
        let mut world = running(plan());
        let time = world.control.time(world.now);
        put_query(&mut world, time, Question { bound: Bound::Absolute(40.0), ..count(30_000) });
        (0..world.relays.len()).for_each(|hub| after(&mut world, Action::HubDisk { hub, fault }, 0));
        world.run_for(60_000 + phase).unwrap();
        play(&mut world, &[(Action::Unplug { node: DEPOT }, 3000), (Action::Kill { node: HOME }, 0)]);
        play(&mut world, &[(Action::Start { node: HOME }, 25_000), (Action::Retire { node: DEPOT }, 60_000)]);
        let rows = all_rows(&mut world, 1);
        assert!(
            rows.iter().all(|row| row.settled || row.lacks.is_empty() || row.window > Some(now(&world) - 50_000)),
            "a window never settles"
        );
    }
}

#[test]
fn a_depot_that_is_brought_back_twice_makes_up_a_new_querys_window_that_it_had_read_into() {
    let mut world = hushed(plan());
    read(&mut world, 59_000, 1, 3000);
    let (retire, back) = (Action::Retire { node: DEPOT }, Action::BringBack { node: DEPOT });
    play(&mut world, &[(retire, 15_000), (back, 8000), (retire, 15_000)]);
    let time = world.control.time(world.now);
    put_query(&mut world, time, count(10_000));
    world.run_for(2000).unwrap();
    after(&mut world, back, 120_000);
    assert!(all_rows(&mut world, 1).iter().all(|row| !row.held), "a row is held for good");
}

/// The query comes before that or after, and the reading's window is open then or has ended.
#[test]
fn a_depot_that_is_brought_back_makes_up_a_new_querys_window_that_it_had_read_into() {
    const BACK: Action = Action::BringBack { node: DEPOT };
    let restart = [(Action::Kill { node: HUB }, 1000), (Action::Start { node: HUB }, 0)];
    const HUB: Node = Node::Hub(0);
    let cases: [(&[_], &[_]); 7] = [
        (&[], &[(BACK, 0)]),
        (&[], &[(MEND, 60_000), (BACK, 0)]),
        (&[(BACK, 12_000)], &[]),
        (&[], &[(BACK, 12_000), restart[0], restart[1]]),
        (&[], &[(BACK, 12_000), (Action::Kill { node: DEPOT }, 1000), (START, 0)]),
        (&[], &[(BACK, 50_000), (Action::Retire { node: DEPOT }, 15_000), (BACK, 0)]),
        (&[], &[(WIPE, 0), (BACK, 0), (START, 0)]),
    ];
    for (case, (before, afterwards)) in cases.into_iter().enumerate() {
        let mut world = hushed(plan());
        read(&mut world, 50_000, 1, 5000);
        after(&mut world, Action::Retire { node: DEPOT }, 15_000);
        play(&mut world, before);
        let time = world.control.time(world.now);
        put_query(&mut world, time, count(10_000));
        world.run_for(2000).unwrap();
        play(&mut world, afterwards);
        world.run_for(120_000).unwrap();
        let rows = all_rows(&mut world, 1);
        assert!(rows.iter().all(|row| !row.held), "case {case}");
        assert_eq!(rows.iter().filter_map(|row| row.value).sum::<f64>(), 1.0, "case {case}");
    }
}

#[test]
fn a_new_rule_lists_a_run_that_an_old_image_brings_of_a_sensor_that_was_retired_before() {
    use super::fixtures::{COLD, CUT, MEND, START, WARM, excursion_starts, hushed, plan, play, put_rule, read};
    let (mut world, swap) = (hushed(plan()), Action::Swap { depot: 1 });
    play(&mut world, &[(CUT, 0), (Action::Backup { depot: 1 }, 0)]);
    [WARM, WARM, COLD].into_iter().for_each(|value| read(&mut world, 0, value, 6000));
    play(&mut world, &[(swap, 0), (MEND, 0), (START, 30_000), (Action::RetireSensor { depot: 1, sensor: 0 }, 15_000)]);
    put_rule(&mut world, 5000);
    play(&mut world, &[(MEND, 10_000), (swap, 0), (START, 40_000)]);
    assert_eq!(excursion_starts(&world).len(), 1);
}
