//! Plans in which a depot loses its disk and the roots are restored before they hear of it. Only hubs and the archive still have
//! what followed its image, and each of those readings must count.

use tiertrack_query::{Millis, Time};

use super::{HOME, after, calm};
use crate::action::Action;
use crate::clock::{DAY, EPOCH};
use crate::hub_disks::DiskFault;
use crate::plan::Plan;
use crate::roster::Node;
use crate::trial::come_to_rest;
use crate::world::World;

const DEPOT: Node = Node::Depot(0);
const START: Action = Action::Start { node: DEPOT };
const BACKUP: Action = Action::Backup { depot: 0 };
const RESTORE: Action = Action::Restore { depot: 0 };
const REBOOT: Action = Action::Reboot { depot: 0, error: 0 };

/// Its roots were backed up a while ago.
fn network(hubs: usize) -> World {
    let plan = Plan { has_archive: true, true_clocks: false, retention: 30 * DAY, ..calm(hubs, 2) };
    let mut world = World::new(plan, false).unwrap();
    world.run_for(30_000).unwrap();
    after(&mut world, Action::BackupRoots, 10_000);
    world
}

fn play(world: &mut World, actions: &[(Action, Millis)]) {
    actions.iter().for_each(|&(action, millis)| after(world, action, millis));
}

fn give_up_home(world: &mut World) {
    world.control.give_up(world.now, &[HOME]);
}

fn take_image(world: &mut World) -> Time {
    after(world, BACKUP, 0);
    EPOCH + world.now
}

fn assert_reset_at(world: &mut World, copied_at: Time) {
    let source = &world.shown.0.sources[0];
    let is_at_hole = |at| (copied_at - 2000..=copied_at + 1000).contains(&at);
    assert!(
        source.reset_at.is_some_and(is_at_hole),
        "the disk that was copied at {copied_at} is not shown: {source:?}"
    );
    assert!(source.lost.is_empty() && !source.stale, "{source:?}");
    let mut times = world.oracle.truths[0].facts.iter().map(|fact| fact.logged.reading.time);
    assert!(
        times.any(|time| (copied_at + 1000..copied_at + 3000).contains(&time)),
        "the lost disk's readings do not count"
    );
}

#[test]
fn roots_that_are_restored_before_an_old_copy_reports_show_where_its_disk_was_lost() {
    for meanwhile in [&[][..], &[(REBOOT, 10_000)], &[(REBOOT, 10_000); 2]] {
        let mut world = network(1);
        play(&mut world, meanwhile);
        let copied_at = take_image(&mut world);
        play(&mut world, meanwhile);
        world.run_for(20_000).unwrap();
        play(&mut world, &[(RESTORE, 0), (Action::RestoreRoots, 0), (START, 45_000)]);
        assert_reset_at(&mut world, copied_at);
        come_to_rest(&mut world).unwrap();
    }
}

#[test]
fn an_old_copy_hears_of_its_lost_disk_from_a_hub_that_it_only_stands_by_at() {
    let mut world = network(3);
    after(&mut world, Action::Kill { node: HOME }, 15_000);
    let copied_at = take_image(&mut world);
    world.run_for(20_000).unwrap();
    play(
        &mut world,
        &[(RESTORE, 0), (Action::RestoreRoots, 0), (Action::Start { node: HOME }, 15_000), (START, 45_000)],
    );
    assert_reset_at(&mut world, copied_at);
    come_to_rest(&mut world).unwrap();
}

/// It has dialled them all in vain just before, and so would not dial them again for some seconds.
#[test]
fn an_old_copy_hears_of_its_lost_disk_from_a_hub_far_down_its_list() {
    let mut world = network(4);
    (0..3).for_each(|hub| after(&mut world, Action::Kill { node: Node::Hub(hub) }, 10_000));
    let copied_at = take_image(&mut world);
    world.run_for(20_000).unwrap();
    play(&mut world, &[(RESTORE, 0), (Action::RestoreRoots, 0)]);
    (0..3).for_each(|hub| after(&mut world, Action::Start { node: Node::Hub(hub) }, 5000));
    play(&mut world, &[(Action::cut(DEPOT, None), 0), (START, 8000), (Action::Mend { node: DEPOT }, 45_000)]);
    assert_reset_at(&mut world, copied_at);
}

#[test]
fn a_hub_that_has_restarted_still_knows_how_far_a_lost_disk_was_covered() {
    let mut world = network(1);
    let copied_at = take_image(&mut world);
    world.run_for(20_000).unwrap();
    play(&mut world, &[(RESTORE, 0), (Action::Kill { node: HOME }, 0), (Action::RestoreRoots, 0)]);
    play(&mut world, &[(Action::Start { node: HOME }, 0), (START, 45_000)]);
    assert_reset_at(&mut world, copied_at);
}

#[test]
fn a_second_restore_shows_the_same_loss_though_the_hub_has_forgotten_it() {
    let mut world = network(1);
    let copied_at = take_image(&mut world);
    world.run_for(20_000).unwrap();
    play(
        &mut world,
        &[(RESTORE, 0), (Action::RestoreRoots, 0), (START, 45_000), (REBOOT, 0), (Action::Kill { node: HOME }, 0)],
    );
    play(&mut world, &[(Action::RestoreRoots, 0), (Action::Start { node: HOME }, 45_000)]);
    assert_reset_at(&mut world, copied_at);
}

/// The lost log ran ahead, so what the hub remembers of it stays newer than any backup.
#[test]
fn what_a_hub_remembers_resets_a_depot_only_once() {
    let mut world = network(1);
    let copied_at = take_image(&mut world);
    play(&mut world, &[(Action::Reboot { depot: 0, error: 900_000 }, 20_000), (RESTORE, 0), (Action::RestoreRoots, 0)]);
    play(
        &mut world,
        &[(Action::SetClock { node: DEPOT, error: 0 }, 0), (START, 45_000), (Action::BackupRoots, 10_000)],
    );
    play(&mut world, &[(REBOOT, 10_000), (Action::RestoreRoots, 0), (REBOOT, 45_000)]);
    assert_reset_at(&mut world, copied_at);
}

#[test]
fn a_restore_from_a_vault_keeps_the_coverage_of_a_lost_disk_whose_log_was_ahead() {
    let mut world = network(1);
    world.add_vault();
    take_image(&mut world);
    after(&mut world, Action::Reboot { depot: 0, error: 900_000 }, 20_000);
    let before = world.control.state.cursor(0).time;
    play(&mut world, &[(RESTORE, 0), (Action::RestoreRoots, 0)]);
    play(&mut world, &[(Action::SetClock { node: DEPOT, error: 0 }, 0), (START, 45_000)]);
    let state = &world.control.state;
    assert!(!state.withholds_answers() && state.cursor(0).time >= before, "coverage has moved back");
}

#[test]
fn a_depot_that_only_restarts_around_a_restore_is_not_reset() {
    let mut world = network(3);
    play(&mut world, &[(REBOOT, 10_000), (Action::Kill { node: HOME }, 15_000), (REBOOT, 10_000)]);
    play(&mut world, &[(Action::Start { node: HOME }, 0), (Action::RestoreRoots, 0), (REBOOT, 45_000)]);
    assert_eq!(world.shown.0.sources[0].reset_at, None);
    come_to_rest(&mut world).unwrap();
}

#[test]
fn a_lost_disk_is_shown_in_time_though_its_hub_has_forgotten_it_or_is_away() {
    for (hubs, is_away) in [2, 3, 12].into_iter().flat_map(|hubs| [(hubs, false), (hubs, true)]) {
        let mut world = network(hubs);
        let copied_at = take_image(&mut world);
        world.run_for(6000).unwrap();
        play(&mut world, &[(RESTORE, 0), (Action::Kill { node: HOME }, 0), (Action::RestoreRoots, 0)]);
        match is_away {
            true => give_up_home(&mut world),
            false => after(&mut world, Action::Start { node: HOME }, 0),
        }
        after(&mut world, START, 45_000);
        assert_reset_at(&mut world, copied_at);
        after(&mut world, Action::Heal, 0);
        come_to_rest(&mut world).unwrap();
    }
}

/// The depot is off by then, and reports nothing more.
#[test]
fn a_watcher_that_was_away_is_told_all_that_a_hub_remembers() {
    let (mut world, node) = (network(2), Node::Hub(1));
    after(&mut world, Action::Kill { node }, 0);
    let copied_at = take_image(&mut world);
    play(&mut world, &[(REBOOT, 10_000); 3]);
    play(&mut world, &[(RESTORE, 0), (Action::Start { node }, 15_000), (Action::Kill { node: HOME }, 0)]);
    after(&mut world, Action::RestoreRoots, 0);
    give_up_home(&mut world);
    after(&mut world, START, 45_000);
    assert_reset_at(&mut world, copied_at);
}

/// No other node ever heard of the lost readings, so this is just like a depot that was off since the image.
#[test]
fn a_lost_disk_is_not_shown_if_the_copy_has_all_that_it_had_reported() {
    let mut world = network(1);
    after(&mut world, Action::cut(DEPOT, None), 0);
    let copied_at = take_image(&mut world);
    world.run_for(20_000).unwrap();
    play(&mut world, &[(RESTORE, 0), (Action::Mend { node: DEPOT }, 0), (START, 45_000)]);
    assert!(world.shown.0.sources[0].covered_to > Some(copied_at + 60_000));
    assert_taken_to_have_been_off(&world, copied_at);
}

/// A limit that docs/known-issues/limits.md states.
#[track_caller]
fn assert_taken_to_have_been_off(world: &World, copied_at: Time) {
    let source = &world.shown.0.sources[0];
    assert!(source.covered_to > Some(copied_at + 50_000) && !source.stale && source.reset_at.is_none(), "{source:?}");
}

/// There is no other hub, so no node has any trace of the lost readings.
#[test]
fn a_lost_disk_is_not_shown_if_its_hub_and_the_roots_forget_it_too() {
    let mut world = network(1);
    let copied_at = take_image(&mut world);
    world.run_for(20_000).unwrap();
    play(&mut world, &[(RESTORE, 0), (Action::Kill { node: HOME }, 0), (Action::RestoreRoots, 0)]);
    after(&mut world, Action::HubDisk { hub: 0, fault: DiskFault::Lost }, 0);
    play(&mut world, &[(Action::Start { node: HOME }, 0), (START, 45_000)]);
    assert_taken_to_have_been_off(&world, copied_at);
}

/// No other hub could watch it, and an operator gives it up.
fn with_the_hub_that_knows_away() -> (World, Time) {
    let mut world = network(2);
    after(&mut world, Action::cut(HOME, Some(Node::Hub(1))), 0);
    let copied_at = take_image(&mut world);
    world.run_for(8000).unwrap();
    after(&mut world, REBOOT, 12_000);
    play(&mut world, &[(RESTORE, 0), (Action::Kill { node: HOME }, 0), (Action::RestoreRoots, 0)]);
    give_up_home(&mut world);
    after(&mut world, START, 40_000);
    (world, copied_at)
}

#[test]
fn a_lost_disk_is_shown_late_if_its_hub_is_away_after_a_restore() {
    let (world, copied_at) = with_the_hub_that_knows_away();
    assert_taken_to_have_been_off(&world, copied_at);
}

#[test]
fn a_lost_disks_readings_count_when_the_only_hub_that_holds_them_is_back() {
    let (mut world, copied_at) = with_the_hub_that_knows_away();
    after(&mut world, Action::Start { node: HOME }, 45_000);
    assert_reset_at(&mut world, copied_at);
    after(&mut world, Action::Heal, 0);
    come_to_rest(&mut world).unwrap();
}

#[test]
fn a_folder_that_is_put_back_is_shown_though_no_other_node_knows_what_it_lacks() {
    for (logs_for, restarts) in [(20_000, 0), (20_000, 2), (0, 0)] {
        let mut world = network(1);
        world.sites[0].keeps_witness = true;
        after(&mut world, Action::cut(DEPOT, None), 5000);
        let copied_at = take_image(&mut world);
        world.run_for(logs_for).unwrap();
        play(&mut world, &[(RESTORE, 0), (START, 5000)]);
        (0..restarts).for_each(|_| after(&mut world, REBOOT, 5000));
        after(&mut world, Action::Mend { node: DEPOT }, 45_000);
        come_to_rest(&mut world).unwrap();
        let is_at_the_copy = world.shown.0.sources[0].reset_at.map(|at| (at - copied_at).abs() <= 2000);
        assert_eq!(is_at_the_copy, (logs_for > 0).then_some(true), "after {logs_for} ms and {restarts} restarts");
    }
}
