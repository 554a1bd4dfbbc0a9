//! A depot that loses its disk or is retired while another of its hub's is away. The oracle holds every row to the coverage that it states.

use tiertrack_protocol::answers::Row;

use super::{HOME, after, calm};
use crate::action::Action;
use crate::gap::Gap;
use crate::hub_disks::DiskFault;
use crate::plan::Plan;
use crate::question::{Aggregate, Bound, Column, Question};
use crate::roster::Node;
use crate::sensors::Temper;
use crate::trial::come_to_rest;
use crate::world::World;

const WIPED: Node = Node::Depot(0);
const ABSENT: Node = Node::Depot(1);

/// Two depots of one hub, with an exact sum over `latest` of both, one of each, and one of each hour.
fn network() -> World {
    let (aggregate, bound) = (Aggregate::Sum, Bound::Absolute(0.0));
    let (every, over, held_for, ranking, condition, group_by) = Default::default();
    let both =
        Question { aggregate, every, over, held_for, ranking, condition, group_by, bound, forms: Default::default() };
    let each = Question { group_by: vec![Column::Depot], ..both.clone() };
    let hourly = Question { every: Some(3_600_000), ..both.clone() };
    let questions = [("q0".into(), both), ("q1".into(), each), ("q2".into(), hourly)].into();
    let mut world = World::new(Plan { questions, ..calm(2, 2) }, false).unwrap();
    (0..2).for_each(|depot| after(&mut world, Action::SetTemper { depot, temper: Temper::Walk }, 0));
    world.run_for(40_000).unwrap();
    world
}

/// By query, whether the first depot's row covers it as far as its source says.
fn rows_cover_it(world: &World) -> Vec<bool> {
    let source = &world.shown.0.sources[0];
    assert!(!source.stale && source.reset_at.is_some(), "{source:?}");
    let covers_it = |row: &Row| !row.coverage.contains_key("d0");
    world.shown.0.answers.iter().map(|answer| answer.rows.iter().all(covers_it)).collect()
}

/// Both depots go down together, so neither is parked. One is back with a new disk while their hub is out.
fn lose_a_disk_and_a_neighbour(mut world: World, hub_fault: Action) -> World {
    after(&mut world, Action::Unplug { node: ABSENT }, 0);
    after(&mut world, Action::Wipe { depot: 0 }, 45_000);
    after(&mut world, hub_fault, 0);
    after(&mut world, Action::Start { node: WIPED }, 40_000);
    world
}

fn bring_back_the_hub(world: &mut World) {
    after(world, Action::Mend { node: HOME }, 0);
    after(world, Action::Start { node: HOME }, 40_000);
}

/// No hub keeps what is logged from now on.
fn without_copies(mut world: World) -> World {
    (0..2).for_each(|hub| after(&mut world, Action::HubDisk { hub, fault: DiskFault::Full }, 0));
    world.run_for(10_000).unwrap();
    world
}

#[test]
fn a_new_disk_waits_for_neither_its_hub_nor_an_absent_neighbour() {
    for fault in [Action::Pause { node: HOME }, Action::cut(HOME, None), Action::Kill { node: HOME }] {
        let mut world = lose_a_disk_and_a_neighbour(network(), fault);
        assert_eq!((rows_cover_it(&world), world.control.state.awaited_depots().count()), (vec![true; 3], 0));
        bring_back_the_hub(&mut world);
        assert_eq!((rows_cover_it(&world), world.shown.0.sources[0].broke_at), (vec![true; 3], None));
    }
}

#[test]
fn a_break_waits_only_until_the_hub_is_back_with_its_memory() {
    for fault in [Action::Pause { node: HOME }, Action::cut(HOME, None)] {
        let mut world = lose_a_disk_and_a_neighbour(without_copies(network()), fault);
        super::fixtures::give_up_on(&mut world, HOME, 10_000);
        assert_eq!(Vec::from_iter(world.control.state.awaited_depots()), [("d0", vec!["d1"])]);
        bring_back_the_hub(&mut world);
        assert_eq!((rows_cover_it(&world), world.control.state.awaited_depots().count()), (vec![true; 3], 0));
        assert!(world.shown.0.sources[0].broke_at.is_some());
    }
}

#[test]
fn a_break_whose_hub_was_lost_too_names_the_neighbour_that_it_waits_for_until_that_is_back_or_retired() {
    for end in [Action::Retire { node: ABSENT }, Action::Start { node: ABSENT }] {
        let mut world = lose_a_disk_and_a_neighbour(without_copies(network()), Action::Kill { node: HOME });
        bring_back_the_hub(&mut world);
        assert_eq!(Vec::from_iter(world.control.state.awaited_depots()), [("d0", vec!["d1"])]);
        after(&mut world, end, if matches!(end, Action::Retire { .. }) { 4500 } else { 10_000 });
        assert_eq!(world.control.state.awaited_depots().count(), 0);
        world.run_for(3000).unwrap();
        assert_eq!(rows_cover_it(&world), [true; 3]);
    }
}

#[test]
#[should_panic(expected = "a depot with a path is stale")]
fn known_issue_a_break_waits_for_an_absent_neighbour_whose_log_no_hub_has() {
    let mut world = lose_a_disk_and_a_neighbour(without_copies(network()), Action::Kill { node: HOME });
    bring_back_the_hub(&mut world);
    assert!(!world.oracle.gaps.contains(&Gap::BreakAwaitsNeighbour), "a depot with a path is stale");
}

/// The hub has heard more from the old disk than the root, whose cursor the new disk has been given.
#[test]
fn a_disk_that_is_lost_just_as_its_hub_is_cut_off_does_not_wait_for_an_absent_neighbour() {
    let mut world = network();
    after(&mut world, Action::Unplug { node: ABSENT }, 0);
    after(&mut world, Action::cut(WIPED, Some(Node::Hub(1))), 0);
    after(&mut world, Action::cut(HOME, Some(Node::Root(0))), 2500);
    after(&mut world, Action::Wipe { depot: 0 }, 0);
    after(&mut world, Action::Mend { node: WIPED }, 0);
    after(&mut world, Action::Start { node: WIPED }, 40_000);
    after(&mut world, Action::Mend { node: HOME }, 60_000);
    assert_eq!(rows_cover_it(&world), [true; 3]);
}

#[test]
fn a_damaged_depot_does_not_wait_for_an_absent_neighbour_though_their_hub_has_restarted() {
    let mut world = network();
    after(&mut world, Action::Unplug { node: ABSENT }, 0);
    after(&mut world, Action::Kill { node: HOME }, 0);
    after(&mut world, Action::Damage { depot: 0, percent: 80, batches: 1 }, 5000);
    after(&mut world, Action::Start { node: HOME }, 120_000);
    assert!(!world.shown.0.sources[0].stale);
}

const AWAY: Node = Node::Depot(2);
const RETIRED: Node = Node::Depot(1);

/// Both depots go down, their hub restarts before it has parked them, and the second is retired.
fn retire_beside_an_absent_neighbour(shares_latest: bool, has_copies: bool) -> World {
    let mut questions = network().plan.questions;
    let each = questions["q1"].clone();
    questions.insert("q2".into(), Question { every: Some(10_000), ..each });
    questions.retain(|name, _| shares_latest || name != "q0");
    let mut world = World::new(Plan { questions, ..calm(2, 3) }, false).unwrap();
    world.run_for(40_000).unwrap();
    let mut world = if has_copies { world } else { without_copies(world) };
    [RETIRED, AWAY].into_iter().for_each(|node| after(&mut world, Action::Unplug { node }, 0));
    after(&mut world, Action::Kill { node: HOME }, 0);
    after(&mut world, Action::Start { node: HOME }, 20_000);
    after(&mut world, Action::Retire { node: RETIRED }, 5000);
    world
}

#[test]
fn a_retired_depot_does_not_wait_for_an_absent_neighbour() {
    let ends = [Action::Heal, Action::BringBack { node: RETIRED }];
    for (shares_latest, end) in [false, true].into_iter().flat_map(|it| ends.map(|end| (it, end))) {
        let mut world = retire_beside_an_absent_neighbour(shares_latest, true);
        assert_eq!((world.shown.0.retired.len(), world.control.state.awaited_depots().count()), (1, 0));
        after(&mut world, end, 20_000);
        after(&mut world, Action::Heal, 0);
        come_to_rest(&mut world).unwrap();
    }
}

#[test]
fn a_retired_depot_whose_log_no_hub_has_names_the_neighbour_that_it_waits_for() {
    let mut world = retire_beside_an_absent_neighbour(true, false);
    assert_eq!(Vec::from_iter(world.control.state.awaited_depots()), [("d1", vec!["d2"])]);
    after(&mut world, Action::Start { node: AWAY }, 15_000);
    assert_eq!((world.shown.0.retired.len(), world.control.state.awaited_depots().count()), (1, 0));
}

#[test]
fn retired_depots_whose_values_nobody_could_part_carry_on_when_they_are_brought_back() {
    let mut world = retire_beside_an_absent_neighbour(true, false);
    after(&mut world, Action::Retire { node: AWAY }, 5000);
    assert_eq!(world.shown.0.retired.len(), 2);
    after(&mut world, Action::BringBack { node: RETIRED }, 0);
    after(&mut world, Action::Heal, 30_000);
    come_to_rest(&mut world).unwrap();
    assert!(
        world.shown.0.sources.iter().any(|source| source.depot == "d1" && source.broke_at.is_none() && !source.stale)
    );
}

/// The oracle demands that it is current 30 s after it has a path, which it has through the other hub throughout.
#[test]
fn a_new_disk_is_current_in_time_though_its_hub_falls_silent_just_as_it_is_given_its_place() {
    for (lead, back) in (9000..15_000).step_by(500).flat_map(|lead| [500, 1500, 3000].map(|back| (lead, back))) {
        let mut world = network();
        after(&mut world, Action::Unplug { node: ABSENT }, 0);
        after(&mut world, Action::Wipe { depot: 0 }, 0);
        after(&mut world, Action::Pause { node: HOME }, 0);
        after(&mut world, Action::Start { node: WIPED }, lead - back);
        after(&mut world, Action::Start { node: HOME }, back);
        after(&mut world, Action::Pause { node: HOME }, 40_000);
        assert!(!world.shown.0.sources[0].stale && world.oracle.gaps.is_empty(), "{lead}, {back}");
    }
}
