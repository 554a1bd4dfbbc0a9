//! Plans in which a clock is wrong by hours or years.

use tiertrack_protocol::answers::Answer;
use tiertrack_query::Millis;

use super::answers::put_windowed_query;
use super::fixtures::wipe;
use super::{HOME, after, calm};
use crate::action::Action;
use crate::clock::{DAY, EPOCH, HOUR, YEAR};
use crate::plan::Plan;
use crate::roster::Node;
use crate::trial;
use crate::world::World;

const ERRORS: [Millis; 4] = [-EPOCH, -3 * YEAR, YEAR, 20 * YEAR];
const DEPOT: Node = Node::Depot(0);

fn network(roots: usize) -> World {
    let mut world = World::new(Plan { roots, true_clocks: false, ..calm(2, 2) }, false).unwrap();
    world.run_for(40_000).unwrap();
    world
}

/// Every depot is fresh, and all times are true to within the error of the clocks that are right.
#[track_caller]
fn assert_current(world: &mut World) {
    world.look(true).unwrap();
    let ((answers, demands), now) = (&world.shown, EPOCH + world.now);
    assert!(demands.current_rows && (answers.time - now).abs() < 2000, "{} at {now}", answers.time);
    for source in &answers.sources {
        assert!(!source.stale && (-5000..2000).contains(&(source.covered_to.unwrap() - now)), "{source:?} at {now}");
    }
}

/// It has rebooted years out, and so has no time to give.
#[track_caller]
fn put_the_lone_root_right(world: &mut World) {
    assert!(world.control.why_no_time().is_some());
    after(world, Action::SetClock { node: Node::Root(0), error: 0 }, 31_000);
}

#[test]
fn any_node_may_boot_with_its_clock_years_out() {
    for node in [DEPOT, HOME, Node::Root(0)] {
        for (roots, error) in [1, 3].into_iter().flat_map(|roots| ERRORS.map(|error| (roots, error))) {
            let mut world = network(roots);
            after(&mut world, Action::Unplug { node }, 90_000);
            after(&mut world, Action::BootYearsOut { node, error }, 10_000);
            if let Node::Root(_) = node {
                while world.control.leader != Some(0) {
                    after(&mut world, Action::Depose, 5000);
                }
            }
            // Longer than a root takes to believe a step.
            world.run_for(700_000).unwrap();
            if (node, roots) == (Node::Root(0), 1) {
                put_the_lone_root_right(&mut world);
            }
            assert_current(&mut world);
            trial::come_to_rest(&mut world).unwrap();
        }
    }
}

#[test]
fn a_depot_that_is_cut_off_and_boots_years_out_writes_nothing_by_that_clock() {
    for error in ERRORS {
        let mut world = network(1);
        after(&mut world, Action::cut(DEPOT, None), 0);
        after(&mut world, Action::BootYearsOut { node: DEPOT, error }, 60_000);
        after(&mut world, Action::Reboot { depot: 0, error: 0 }, 5000);
        after(&mut world, Action::Mend { node: DEPOT }, 40_000);
        assert_current(&mut world);
    }
}

#[test]
fn a_root_that_boots_years_out_misleads_no_depot_that_has_no_clock_of_its_own() {
    for error in ERRORS {
        let mut world = network(1);
        after(&mut world, Action::Wipe { depot: 1 }, 0);
        for (node, error) in [(Node::Root(0), error), (DEPOT, -EPOCH), (Node::Depot(1), -EPOCH)] {
            after(&mut world, Action::BootYearsOut { node, error }, 0);
        }
        world.run_for(60_000).unwrap();
        put_the_lone_root_right(&mut world);
        assert_current(&mut world);
    }
}

/// A depot that has yet to agree with a root cannot tell a root that is ahead from its own clock having stood still. So it
/// is for the root to keep a wrong year to itself, whether its clock is wrong at boot or steps later.
#[test]
fn a_depot_that_has_just_started_with_a_true_clock_is_not_led_into_next_year() {
    let (node, error) = (Node::Root(0), YEAR);
    for fault in [Action::BootYearsOut { node, error }, Action::SetClock { node, error }] {
        let mut world = network(1);
        after(&mut world, fault, 0);
        // These span the time that a root takes to believe a step.
        for _ in 0..14 {
            after(&mut world, Action::Reboot { depot: 0, error: 0 }, 60_000);
            assert!(world.shown.0.sources[0].covered_to < Some(EPOCH + world.now + 2000));
            (fault == Action::SetClock { node, error }).then(|| assert_current(&mut world));
        }
        if fault != (Action::SetClock { node, error }) {
            put_the_lone_root_right(&mut world);
            assert_current(&mut world);
        }
    }
}

#[test]
fn a_depot_that_boots_days_ahead_with_a_hub_in_reach_keeps_true_time() {
    let mut world = network(1);
    after(&mut world, Action::Reboot { depot: 0, error: 3 * DAY }, 40_000);
    assert_current(&mut world);
}

#[test]
fn a_network_that_was_switched_off_for_a_month_takes_up_the_new_date() {
    for true_clocks in [true, false] {
        let mut world = World::new(Plan { true_clocks, ..calm(2, 2) }, false).unwrap();
        world.run_for(40_000).unwrap();
        world.nodes().into_iter().for_each(|node| after(&mut world, Action::Unplug { node }, 0));
        world.now += 30 * DAY;
        after(&mut world, Action::Heal, 60_000);
        // Clocks that are not true have all drifted by minutes, so the hubs' second no step.
        assert_eq!(world.control.has_time(), true_clocks);
        (!true_clocks).then(|| after(&mut world, Action::AcceptClock { root: 0 }, 60_000));
        let now = world.control.roots[0].clock.now(world.now).wall.to_time();
        assert!((world.control.time(world.now) - now).abs() < 2000);
        assert!(world.shown.1.current_rows && world.shown.0.sources.iter().all(|source| !source.stale));
        assert!(world.shown.0.sources.iter().all(|source| source.covered_to > Some(now - 5000)));
        if true_clocks {
            assert_current(&mut world);
        }
    }
}

/// The query starts four hours back, as it does when the root's clock is behind. That is 1,440 windows.
fn rows_from_before_a_lost_disk(makes_a_hole: bool) -> (Answer, i64) {
    let mut world = network(1);
    after(&mut world, Action::Outage { millis: 4 * HOUR }, 60_000);
    wipe(&mut world, 0, makes_a_hole);
    after(&mut world, Action::Start { node: DEPOT }, 30_000);
    let lost_at = world.shown.0.sources[0].reset_at.expect("the loss is known");
    put_windowed_query(&mut world, EPOCH);
    world.run_for(60_000).unwrap();
    world.control.recover(world.now).and_then(|()| world.look(true)).unwrap();
    (world.control.answers(world.now, Some(0)).unwrap().answers.remove(1), lost_at)
}

/// The oracle checks their values.
#[test]
fn a_lost_disk_makes_no_window_unknowable_while_a_hub_has_its_log() {
    let (Answer { rows, .. }, lost_at) = rows_from_before_a_lost_disk(false);
    let earlier = Vec::from_iter(rows.iter().filter(|row| row.window < Some(lost_at)));
    assert!(earlier.len() > 1400 && earlier.iter().all(|row| row.settled && !row.held));
}

#[test]
fn every_window_that_a_hole_makes_unknowable_stays_held() {
    let (answer, lost_at) = rows_from_before_a_lost_disk(true);
    let rows = &answer.rows;
    let with_lost_depot = |window| rows.iter().filter(move |row| row.window == Some(window) && row.held).count();
    let windows = (answer.since.unwrap()..lost_at - 2000).step_by(10_000);
    assert!(windows.clone().count() > 1400 && windows.clone().all(|window| with_lost_depot(window) > 0));
    assert!(rows.iter().all(|row| !(row.held && row.settled)));
    assert!(rows.iter().filter(|row| row.window > Some(lost_at)).all(|row| !row.held));
}

/// As when they share a time server. The sensors keep true time.
#[test]
fn minutes_with_every_clock_ahead_erase_no_window() {
    let mut world = network(1);
    let now = EPOCH + world.now;
    put_windowed_query(&mut world, now);
    world.run_for(90_000).unwrap();
    let settled = |world: &mut World| {
        let mut rows = world.control.answers(world.now, Some(0)).unwrap().answers.remove(1).rows;
        rows.retain(|row| row.window < Some(now + 60_000) && row.settled);
        Vec::from_iter(rows.into_iter().map(|row| (row.window, row.group, row.value)))
    };
    let before = settled(&mut world);
    for error in [40 * HOUR, 0] {
        world.nodes().into_iter().for_each(|node| after(&mut world, Action::Unplug { node }, 0));
        world.nodes().into_iter().for_each(|node| after(&mut world, Action::SetClock { node, error }, 0));
        world.nodes().into_iter().for_each(|node| after(&mut world, Action::Start { node }, 0));
        world.run_for(10_000).unwrap();
        // No step back of this size is taken without an operator.
        (error == 0).then(|| after(&mut world, Action::AcceptClock { root: 0 }, 0));
        world.run_for(120_000).unwrap();
        assert!((world.control.time(world.now) - (EPOCH + world.now + error)).abs() < 2000);
    }
    assert!(!before.is_empty() && settled(&mut world) == before);
    assert!(world.shown.0.answers[1].rows.iter().any(|row| row.window > Some(EPOCH + world.now - 20_000)));
}
