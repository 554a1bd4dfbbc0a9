//! What a depot whose clock is wrong does with readings.

use tiertrack_protocol::depot::{Incoming, IntakeError};
use tiertrack_query::{Millis, Time};

use super::{after, calm};
use crate::sim::action::Action;
use crate::sim::clock::{DAY, EPOCH, HOUR};
use crate::sim::plan::Plan;
use crate::sim::roster::Node;
use crate::sim::world::World;

const DEPOT: Node = Node::Depot(0);

fn network() -> World {
    let mut world = World::new(Plan { true_clocks: false, retention: HOUR, ..calm(2, 2) }, false).unwrap();
    world.run_for(40_000).unwrap();
    world
}

/// Whether a reading that is this far ahead of true time is rejected, or else is to be sent again. It must not be logged.
#[track_caller]
fn is_rejected(world: &mut World, ahead: Millis) -> bool {
    let (site, sensor) = (&mut world.sites[0], &world.oracle.roster.depots[0].sensors[0].name);
    let reading = Incoming { sensor, time: EPOCH + world.now + ahead, value: 0 };
    match site.process.as_mut().unwrap().ingest(site.clock.now(world.now), [Ok(reading)]) {
        Ok(receipt) if receipt.accepted == 0 => true,
        Err(IntakeError::ClockInDoubt) => false,
        other => panic!("{other:?}"),
    }
}

fn error_of_date(world: &World) -> Time {
    let site = &world.sites[0];
    site.process.as_ref().unwrap().date(site.clock.now(world.now)) - (EPOCH + world.now)
}

#[test]
fn a_clock_that_the_root_contradicts_vouches_for_no_reading() {
    for fault in [Action::SetClock { node: DEPOT, error: 3 * DAY }, Action::Reboot { depot: 0, error: 3 * HOUR }] {
        let mut world = network();
        after(&mut world, fault, 10_000);
        assert!(!is_rejected(&mut world, 3 * HOUR));
        after(&mut world, Action::SetClock { node: DEPOT, error: 0 }, 5000);
        assert!(is_rejected(&mut world, 3 * HOUR));
    }
}

#[test]
fn a_clock_that_stood_still_rejects_no_reading() {
    let mut world = network();
    after(&mut world, Action::cut(DEPOT, None), 0);
    after(&mut world, Action::Unplug { node: DEPOT }, 90_000);
    after(&mut world, Action::Reboot { depot: 0, error: -88_000 }, 5000);
    assert!(!is_rejected(&mut world, 0));
    after(&mut world, Action::Mend { node: DEPOT }, 40_000);
    assert!(is_rejected(&mut world, HOUR) && error_of_date(&world).abs() < 2000);
}

#[test]
fn readings_without_a_time_are_not_dated_by_a_log_that_is_ahead() {
    let mut world = network();
    for error in [HOUR, 0] {
        after(&mut world, Action::Reboot { depot: 0, error }, 15_000);
        assert!(world.shown.0.sources[0].covered_to > Some(EPOCH + HOUR));
        assert!(error_of_date(&world).abs() < 2000);
    }
}

#[test]
fn no_reading_expires_because_every_clock_is_ahead() {
    let mut world = network();
    world.run_for(200_000).unwrap();
    // The second start finds a log that ends at the wrong date.
    for _ in 0..2 {
        world.nodes().into_iter().for_each(|node| after(&mut world, Action::Unplug { node }, 0));
        world.nodes().into_iter().for_each(|node| after(&mut world, Action::SetClock { node, error: 40 * HOUR }, 0));
        world.nodes().into_iter().for_each(|node| after(&mut world, Action::Start { node }, 0));
        world.run_for(200_000).unwrap();
        assert!(world.control.time(world.now) > EPOCH + DAY && !world.sites[0].disk().trimmed);
    }
}
