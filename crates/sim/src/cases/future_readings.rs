//! Readings that a wrong clock lets in, or keeps out.

use tiertrack_protocol::rejections::Reason;
use tiertrack_query::{Millis, Reading};

use super::after;
use super::fixtures::{CUT, DEPOT, MEND, START, WIPE, hushed, now, plan, play, read, rejects_a_true_reading, source};
use crate::action::Action;
use crate::clock::{DAY, HOUR};
use crate::world::World;

/// The depot is cut off, and boots with a clock that is fast. So is the gateway's.
fn with_a_reading_from(ahead: Millis) -> World {
    let mut world = hushed(plan());
    world.has_own_checker = true;
    play(&mut world, &[(CUT, 0), (Action::Reboot { depot: 1, error: ahead }, 15_000)]);
    read(&mut world, ahead, 1, 0);
    play(&mut world, &[(Action::SetClock { node: DEPOT, error: 0 }, 0), (MEND, 40_000)]);
    assert_eq!(source(&mut world).readings, 1);
    world
}

#[test]
fn a_reading_that_a_fast_clock_let_in_shuts_out_no_true_one_and_raises_an_alarm() {
    counts_a_true_reading_and_tells(with_a_reading_from(3 * HOUR));
}

fn counts_a_true_reading_and_tells(mut world: World) {
    assert!(!rejects_a_true_reading(&mut world), "a true reading is rejected");
    world.run_for(5000).unwrap();
    let source = source(&mut world);
    assert_eq!((source.readings, source.rejecting), (2, vec![Reason::OnlyLate]));
}

/// Its clock is set back an hour. A logger that only sends its memory raises nothing.
#[test]
fn a_sensor_that_sends_only_late_readings_is_told_of_until_it_reads_in_order() {
    let mut world = hushed(plan());
    read(&mut world, 0, 1, 0);
    for minute in 0..8 {
        let reading = Reading { sensor: 0, time: now(&world) - HOUR, value: 1 };
        world.send(1, &[reading]).unwrap();
        world.run_for(59_000).unwrap();
        assert_eq!(source(&mut world).rejecting, Vec::from_iter((minute > 5).then_some(Reason::OnlyLate)));
    }
    read(&mut world, 0, 1, 310_000);
    let source = source(&mut world);
    assert_eq!((source.readings, source.rejecting), (10, vec![]));
}

/// As when they share a time server. The sensors keep true time, and so are "more than a minute ahead of a clock that the depot has confirmed".
#[test]
fn a_slow_clock_that_every_node_shares_rejects_true_readings_and_says_so() {
    let mut world = hushed(plan());
    world.nodes().into_iter().for_each(|node| after(&mut world, Action::Unplug { node }, 0));
    world.now += HOUR;
    for node in world.nodes() {
        play(&mut world, &[(Action::SetClock { node, error: -HOUR / 2 }, 0), (Action::Start { node }, 0)]);
    }
    world.run_for(60_000).unwrap();
    assert!(rejects_a_true_reading(&mut world), "the limit in docs/known-issues/limits.md no longer holds");
    world.run_for(10_000).unwrap();
    assert_eq!(source(&mut world).rejecting.len(), 1);
}

/// The thief runs a depot of their own with its key. The real one is then given a new disk.
#[test]
fn a_false_reading_from_next_week_shuts_out_no_true_one_on_a_new_disk() {
    let mut world = with_a_reading_from(6 * DAY);
    play(&mut world, &[(WIPE, 0), (START, 60_000)]);
    counts_a_true_reading_and_tells(world);
}

#[test]
#[should_panic(expected = "a depot with a path is stale")]
fn known_issue_a_depot_whose_readings_are_over_eight_days_ahead_is_stale() {
    let mut world = hushed(plan());
    world.has_own_checker = true;
    after(&mut world, CUT, 0);
    for error in [6 * DAY, 12 * DAY] {
        after(&mut world, Action::Reboot { depot: 1, error }, 15_000);
        read(&mut world, error, 1, 0);
    }
    after(&mut world, MEND, 120_000);
    assert!(!source(&mut world).stale, "a depot with a path is stale");
}
