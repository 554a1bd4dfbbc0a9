//! A depot is destroyed before all of its readings are archived, and the hub that knew of them restarts.

use tiertrack_protocol::time::Duration;

use super::fixtures::{DEPOT, START, WIPE, play, running, source};
use super::{HOME, after, calm};
use crate::action::Action;
use crate::hub_disks::DiskFault;
use crate::plan::Plan;
use crate::trial::come_to_rest;
use crate::world::World;

const KILL_HOME: Action = Action::Kill { node: HOME };
const START_HOME: Action = Action::Start { node: HOME };

/// Its last readings are under two fleets. The archive is down for 30 s more.
fn with_unarchived_readings(end: Action) -> World {
    let mut plan = Plan { has_archive: true, ..calm(3, 2) };
    plan.tuning.archive_every = Duration::from_secs(5);
    let mut world = running(plan);
    let relabel = Action::Relabel { depot: 1, sensor: 0 };
    play(&mut world, &[(Action::ArchiveDown { millis: 80_000 }, 20_000), (relabel, 20_000), (end, 10_000)]);
    assert!(world.unstored(1) > 0);
    world
}

#[test]
fn a_dead_depots_copy_is_archived_whatever_becomes_of_its_hub() {
    let lose_disk = Action::HubDisk { hub: 0, fault: DiskFault::Lost };
    for actions in [
        &[KILL_HOME, START_HOME][..],
        &[KILL_HOME],
        &[KILL_HOME, lose_disk, START_HOME],
        &[KILL_HOME, START_HOME, Action::Retire { node: DEPOT }],
    ] {
        let mut world = with_unarchived_readings(WIPE);
        actions.iter().for_each(|&action| after(&mut world, action, 500));
        world.run_for(120_000).unwrap();
        let cursor = world.control.state.cursor(1);
        assert_eq!((world.unstored(1), cursor.archival.to), (0, cursor.time), "{actions:?}");
    }
}

#[test]
fn a_depot_carries_on_wherever_in_that_it_comes_back() {
    for away in (10_000..70_000).step_by(3000) {
        let mut world = with_unarchived_readings(Action::Kill { node: DEPOT });
        play(&mut world, &[(KILL_HOME, 0), (START_HOME, away), (START, 30_000)]);
        come_to_rest(&mut world).unwrap();
        assert_eq!((world.unstored(1), source(&mut world).unarchived), (0, None));
    }
}

/// Three roots see the hub die at once, and place the depot at a hub that has yet to miss it.
#[test]
fn a_dead_depots_copy_is_archived_though_it_was_placed_after_its_death() {
    for gap in (0..10_000).step_by(2500) {
        let mut plan = Plan { has_archive: true, roots: 3, ..calm(3, 2) };
        plan.tuning.archive_every = Duration::from_secs(5);
        let mut world = running(plan);
        let steps = [(Action::ArchiveDown { millis: 60_000 }, 30_000), (WIPE, gap), (KILL_HOME, 500), (START_HOME, 0)];
        play(&mut world, &steps);
        assert!(world.unstored(1) > 0);
        world.run_for(150_000).unwrap();
        assert_eq!(world.unstored(1), 0, "its hub died {gap} ms after it");
    }
}
