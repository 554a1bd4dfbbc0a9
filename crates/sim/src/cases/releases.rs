//! A clone releases a moved sensor, and the roots are then restored from before that.

use super::after;
use super::fixtures::{COLD, demand_promises, hushed, now, play};
use super::loans::{OLD, at_rest, dump, move_truck, plan, send, tallies};
use crate::action::Action;
use crate::hub_disks::DiskFault;
use crate::plan::Plan;
use crate::roster::Node;
use crate::world::World;

/// The old depot's own disk is switched off with four readings that it never reported. An older image of it has released the
/// truck, so the new depot has counted those, and four more.
fn released_by_an_image(is_move_in_backup: bool) -> World {
    let mut world = hushed(Plan { true_clocks: false, ..plan() });
    let dump = dump(&world);
    after(&mut world, Action::BackupRoots, 1000);
    send(&mut world, 0, &dump[..2]);
    world.run_for(5000).unwrap();
    play(&mut world, &[(Action::cut(OLD, None), 1000), (Action::Backup { depot: 0 }, 1000)]);
    send(&mut world, 0, &dump[2..6]);
    move_truck(&mut world, (0, 1), 5000);
    is_move_in_backup.then(|| after(&mut world, Action::BackupRoots, 1000));
    play(&mut world, &[(SWAP, 0), (Action::Mend { node: OLD }, 0), (START, 30_000)]);
    send(&mut world, 1, &dump);
    world.run_for(10_000).unwrap();
    assert_eq!(tallies(&world), [(2, 0), (8, 0), (0, 0)]);
    world
}

const SWAP: Action = Action::Swap { depot: 0 };
const START: Action = Action::Start { node: OLD };

#[test]
fn a_moved_reading_counts_once_though_a_restore_forgets_a_clones_release() {
    for is_move_in_backup in [false, true] {
        let mut world = released_by_an_image(is_move_in_backup);
        play(&mut world, &[(SWAP, 0), (Action::RestoreRoots, 0), (START, 40_000)]);
        assert_eq!(at_rest(&mut world), [(2, 0), (8, 0), (0, 0)], "{is_move_in_backup}");
    }
}

#[test]
fn it_counts_once_though_nobody_has_the_log_that_was_released() {
    let mut world = released_by_an_image(true);
    play(&mut world, &[(SWAP, 0), (Action::RestoreRoots, 30_000)]);
    for hub in 0..3 {
        play(
            &mut world,
            &[(Action::Kill { node: Node::Hub(hub) }, 0), (Action::HubDisk { hub, fault: DiskFault::Lost }, 0)],
        );
    }
    (0..3).for_each(|hub| after(&mut world, Action::Start { node: Node::Hub(hub) }, 0));
    after(&mut world, START, 60_000);
    assert_eq!(at_rest(&mut world), [(2, 0), (8, 0), (0, 0)]);
}

/// The roots are restored while the only hub that runs is the old depot's, which has lost all its files. The others then come back.
fn restore_with_a_hub_that_knows_nothing(world: &mut World) {
    (0..3).for_each(|hub| after(world, Action::Kill { node: Node::Hub(hub) }, 0));
    world.histories.at_hubs.remove(&0);
    world.has_own_checker = true;
    play(world, &[(Action::HubDisk { hub: 0, fault: DiskFault::Lost }, 0), (Action::RestoreRoots, 0)]);
    play(world, &[(Action::Start { node: Node::Hub(0) }, 0), (Action::Mend { node: OLD }, 0), (START, 60_000)]);
    (1..3).for_each(|hub| after(world, Action::Start { node: Node::Hub(hub) }, 0));
    demand_promises(world, 120_000);
}

fn counted(world: &World) -> u64 {
    (0..3).map(|depot| world.control.state.cursor(depot).readings).sum()
}

#[test]
fn a_moved_reading_counts_once_though_restored_roots_first_hear_a_hub_that_missed_its_release() {
    let mut world = released_by_an_image(true);
    after(&mut world, SWAP, 0);
    restore_with_a_hub_that_knows_nothing(&mut world);
    assert!(counted(&world) == 10, "{} readings count", counted(&world));
}

/// Both depots are sent a reading from after the move, while the old one is cut off.
#[test]
fn a_moved_reading_counts_once_though_restored_roots_first_hear_a_hub_that_missed_the_move() {
    let mut world = hushed(Plan { true_clocks: false, ..plan() });
    play(&mut world, &[(Action::BackupRoots, 1000), (Action::cut(OLD, None), 1000)]);
    move_truck(&mut world, (0, 1), 20_000);
    let live = [(now(&world), COLD)];
    (0..2).for_each(|depot| drop(send(&mut world, depot, &live)));
    world.run_for(10_000).unwrap();
    restore_with_a_hub_that_knows_nothing(&mut world);
    assert!(counted(&world) == 1, "{} readings count", counted(&world));
}
