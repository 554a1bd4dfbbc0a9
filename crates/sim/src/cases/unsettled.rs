//! Windows that wait for what will never come, or for what they do not need.

use super::fixtures::{START, all_rows, count, hushed, plan, play, put_query, read, running, source, wipe};
use crate::action::Action;
use crate::roster::Node;
use crate::world::World;

#[test]
fn adding_a_depot_leaves_the_windows_from_before_it_settled() {
    let mut world = running(plan());
    let settled = |world: &mut World| all_rows(world, 0)[..2].iter().all(|row| row.settled);
    play(&mut world, &[(Action::cut(Node::Hub(0), Some(Node::Depot(2))), 120_000)]);
    assert!(settled(&mut world));
    play(&mut world, &[(Action::AddDepot { hub: 0 }, 60_000)]);
    assert!(settled(&mut world), "they are settled no longer");
}

/// A reading that was dated ahead has counted, and is now in a hole. A later query has a window for its time.
#[test]
#[should_panic(expected = "a row is held for good")]
fn known_issue_a_new_querys_window_that_has_a_reading_in_a_hole_is_held_for_good() {
    let mut world = hushed(plan());
    read(&mut world, 55_000, 1, 5000);
    wipe(&mut world, 1, true);
    let time = world.control.time(world.now);
    put_query(&mut world, time, count(10_000));
    play(&mut world, &[(START, 600_000)]);
    let source = source(&mut world);
    assert!(!source.stale && source.broke_at.is_some(), "{source:?}");
    assert_eq!(all_rows(&mut world, 1).iter().find(|row| row.held), None, "a row is held for good");
}
