//! Sensors that move to another depot and back.

use tiertrack_query::Reading;

use super::after;
use super::fixtures::{COLD, DEPOT, ROOT, START, hushed, now, plan, play, read};
use crate::action::Action;

/// Lends a sensor to a depot that keeps no tally. Returns whether its own depot is then free to take what is older than its first
/// reading there. Another sensor reads in a later report.
fn may_take_its_queue_after_a_loan(is_root_down: bool) -> bool {
    let mut world = hushed(plan());
    read(&mut world, 0, COLD, 10_000);
    play(&mut world, &[(Action::Kill { node: DEPOT }, 0), (START, 10_000)]);
    let (queued, lent) = (now(&world), world.oracle.roster.depots[1].sensors.len());
    after(&mut world, Action::MoveSensor { depot: 0, sensor: 0, to: 1 }, 10_000);
    if is_root_down {
        after(&mut world, Action::Kill { node: ROOT }, 0);
    }
    let batch = [Reading { sensor: lent as u16, time: now(&world), value: COLD }];
    world.send(1, &batch).unwrap();
    world.run_for(2500).unwrap();
    read(&mut world, 0, COLD, 2500);
    after(&mut world, Action::Start { node: ROOT }, 20_000);
    after(&mut world, Action::MoveSensor { depot: 1, sensor: lent, to: 0 }, 10_000);
    let layout = world.sites[0].process.as_ref().unwrap().layout().unwrap();
    let ranges = Vec::from_iter(layout.read_elsewhere.values().flatten());
    assert_eq!(ranges.len(), 1);
    ranges[0].0 > queued
}

#[test]
#[should_panic(expected = "its queue is shut out")]
fn known_issue_a_lent_sensors_queue_is_shut_out_if_a_hub_merges_its_first_report_with_another() {
    assert!(may_take_its_queue_after_a_loan(false));
    assert!(may_take_its_queue_after_a_loan(true), "its queue is shut out");
}
