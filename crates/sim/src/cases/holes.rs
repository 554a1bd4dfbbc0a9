//! A depot loses its disk, and nobody in reach has what it had reported.

use tiertrack_depot::Receipt;
use tiertrack_protocol::time::Duration;
use tiertrack_query::{Log, Reading, Time};

use super::fixtures::{
    BACKUP, COLD, CUT, DEPOT, MEND, RESTORE, START, WARM, WIPE, give_up_on, hushed, now, plan, play, put_rule, read,
    running, source,
};
use super::{HOME, after, calm};
use crate::action::Action;
use crate::clock::HOUR;
use crate::hub_disks::DiskFault;
use crate::plan::Plan;
use crate::roster::Node;
use crate::trial::come_to_rest;
use crate::world::World;

const HOME_RETURNS: Action = Action::Start { node: HOME };

fn send(world: &mut World, time: Time) -> Option<Receipt> {
    world.send_to(DEPOT, &[Reading { sensor: 0, time, value: 1 }]).unwrap()
}

/// Two readings have counted, and only the hub that is now off has a copy. Returns the time of the first.
pub(super) fn with_the_only_copy_away() -> (World, Time) {
    let mut world = hushed(Plan { questions: plan().questions, true_clocks: false, ..calm(2, 2) });
    after(&mut world, Action::cut(HOME, Some(Node::Hub(1))), 5000);
    let first = now(&world);
    (0..2).for_each(|_| read(&mut world, 0, 1, 5000));
    play(&mut world, &[(BACKUP, 0), (WIPE, 0), (Action::Kill { node: HOME }, 0), (Action::Mend { node: HOME }, 0)]);
    (world, first)
}

/// After the break, the first is sent again, with one between the two and a new one.
fn with_readings_in_doubt() -> World {
    let (mut world, first) = with_the_only_copy_away();
    after(&mut world, START, 30_000);
    give_up_on(&mut world, HOME, 10_000);
    let times = [first, first + 1, now(&world)];
    assert_eq!(
        times.map(|time| send(&mut world, time).map(|it| (it.accepted, it.pending))),
        [(0, 1), (0, 1), (1, 0)].map(Some)
    );
    world.run_for(10_000).unwrap();
    let source = source(&mut world);
    assert!(source.broke_at.is_some() && source.hole.is_some() && !source.stale, "{source:?}");
    assert_eq!((source.readings, source.pending), (3, 2));
    world
}

fn assert_judged(mut world: World) {
    come_to_rest(&mut world).unwrap();
    let source = source(&mut world);
    assert_eq!((source.readings, source.pending, source.hole), (4, 0, None));
}

#[test]
fn readings_that_a_hole_may_hold_are_pending_until_the_hub_that_has_it_is_back() {
    let reboot = Action::Reboot { depot: 1, error: 0 };
    for meanwhile in [&[][..], &[(reboot, 30_000)], &[(WIPE, 0), (START, 40_000)]] {
        let mut world = with_readings_in_doubt();
        let broke_at = source(&mut world).broke_at;
        play(&mut world, meanwhile);
        let shown = source(&mut world);
        assert!(shown.hole.is_some() && (shown.pending, shown.broke_at) == (2, broke_at), "{meanwhile:?}: {shown:?}");
        after(&mut world, HOME_RETURNS, 60_000);
        assert_judged(world);
    }
}

#[test]
fn a_backup_fills_a_hole() {
    let mut world = with_readings_in_doubt();
    play(&mut world, &[(RESTORE, 0), (START, 60_000)]);
    let source = source(&mut world);
    assert_eq!((source.readings, source.pending, source.hole), (4, 0, None));
    after(&mut world, HOME_RETURNS, 0);
    assert_judged(world);
}

#[test]
fn there_is_no_break_if_the_copy_is_back_within_seconds_or_while_the_depot_has_no_link() {
    for wait in [&[(START, 6000)][..], &[(START, 6000), (CUT, 120_000)]] {
        let (mut world, _) = with_the_only_copy_away();
        play(&mut world, wait);
        play(&mut world, &[(HOME_RETURNS, 0), (MEND, 40_000)]);
        let source = source(&mut world);
        assert!(source.broke_at.is_none() && source.hole.is_none() && !source.stale, "{source:?}");
    }
}

#[test]
fn an_empty_depot_takes_no_reading_until_it_knows_what_has_counted() {
    let (mut world, first) = with_the_only_copy_away();
    after(&mut world, START, 6000);
    assert_eq!(send(&mut world, first), None);
    after(&mut world, HOME_RETURNS, 20_000);
    assert_eq!(send(&mut world, first).map(|it| it.duplicate), Some(1));
    assert_eq!(world.sites[1].log().gaps(), []);
}

#[test]
fn a_second_break_keeps_what_was_pending_whichever_read_fails() {
    // Returns how many reads it took to get past the break.
    let run = |failing: std::ops::Range<usize>| {
        let mut world = with_readings_in_doubt();
        after(&mut world, Action::HubDisk { hub: 1, fault: DiskFault::Full }, 0);
        (0..6).for_each(|_| read(&mut world, 0, 1, 1500));
        play(&mut world, &[(CUT, 0), (Action::Damage { depot: 1, percent: 60, batches: 1 }, 15_000)]);
        let (before, began_at) = (world.sites[1].disk().reads.get(), world.now);
        world.sites[1].disk().failing_reads = before + failing.start..before + failing.end;
        after(&mut world, MEND, 0);
        while source(&mut world).stale {
            assert!(world.now < began_at + 80_000, "reads {failing:?}");
            // Promise 6 runs from the end of the last fault.
            world.progress.interrupt(world.now, |depot| depot == 1);
            give_up_on(&mut world, HOME, 500);
        }
        let reads = world.sites[1].disk().reads.get() - before;
        world.run_for(20_000).unwrap();
        assert_eq!((world.oracle.truths[1].breaks.len(), source(&mut world).pending), (2, 2), "reads {failing:?}");
        reads
    };
    (0..run(0..0)).for_each(|first| _ = run(first..first + 1));
}

/// The first gap was never covered, and the second is needed for the values at the cursor. The depot is cut off.
fn with_two_holes(hubs: usize, has_archive: bool) -> World {
    let mut world = hushed(Plan { questions: plan().questions, true_clocks: false, has_archive, ..calm(hubs, 2) });
    (0..hubs).for_each(|hub| after(&mut world, Action::HubDisk { hub, fault: DiskFault::Full }, 0));
    (0..3).for_each(|_| read(&mut world, 0, 1, 1500));
    after(&mut world, CUT, 0);
    (0..3).for_each(|_| read(&mut world, 0, 1, 1000));
    play(&mut world, &[0, 80].map(|percent| (Action::Damage { depot: 1, percent, batches: 1 }, 15_000)));
    world
}

#[test]
fn a_depot_with_two_holes_waits_for_only_one() {
    let mut world = with_two_holes(1, false);
    after(&mut world, MEND, 21_000);
    let source = source(&mut world);
    assert!(!source.stale && source.broke_at.is_some() && source.lost.len() == 1, "{source:?}");
}

#[test]
fn a_depot_with_two_holes_is_current_within_30_s_though_each_of_its_hubs_is_slow_to_answer() {
    let mut world = with_two_holes(5, false);
    (0..5).for_each(|hub| after(&mut world, Action::HubDisk { hub, fault: DiskFault::Slow }, 0));
    after(&mut world, MEND, 0);
    let began_at = world.now;
    while source(&mut world).stale {
        world.run_for(100).unwrap();
    }
    assert!(world.now - began_at < 30_000 && source(&mut world).broke_at.is_some());
}

#[test]
#[should_panic(expected = "a depot with a path is stale")]
fn known_issue_a_depot_with_two_holes_is_stale_for_over_30_s_if_its_hubs_disks_hang() {
    // It takes about 30 s, by when its links open.
    for wait in (0..5000).step_by(500) {
        let mut world = with_two_holes(5, true);
        world.run_for(wait).unwrap();
        (0..5).for_each(|hub| after(&mut world, Action::HubDisk { hub, fault: DiskFault::Hung }, 0));
        after(&mut world, MEND, 40_000);
    }
}

/// The judge of the archive sees to the fleets. The hub that archives has not seen the log's start, and the depot has lost it.
#[test]
fn readings_on_both_sides_of_a_break_are_archived_with_their_fleet() {
    for is_relabelled in [false, true] {
        let mut world =
            hushed(Plan { questions: plan().questions, true_clocks: false, has_archive: true, ..calm(2, 2) });
        if is_relabelled {
            after(&mut world, Action::Relabel { depot: 1, sensor: 1 }, 5000);
        }
        read(&mut world, 0, 1, 130_000);
        after(&mut world, Action::cut(HOME, Some(Node::Hub(1))), 5000);
        read(&mut world, 0, 1, 5000);
        play(
            &mut world,
            &[(WIPE, 0), (Action::Kill { node: HOME }, 0), (Action::Mend { node: HOME }, 0), (START, 30_000)],
        );
        give_up_on(&mut world, HOME, 10_000);
        assert_eq!(world.unstored(1), 1);
        read(&mut world, 0, 1, 5000);
        after(&mut world, HOME_RETURNS, 200_000);
        come_to_rest(&mut world).unwrap();
        assert!(source(&mut world).broke_at.is_some());
        assert_eq!(world.store.without_fleet, 0);
    }
}

#[test]
fn log_that_a_full_disk_cannot_take_back_is_no_reason_for_a_break() {
    let mut world = running(plan());
    let damage = Action::Damage { depot: 1, percent: 50, batches: 3 };
    play(
        &mut world,
        &[(Action::FillDisk { depot: 1 }, 0), (damage, 0), (Action::Reboot { depot: 1, error: 0 }, 20_000)],
    );
    after(&mut world, Action::FreeDisk { depot: 1 }, 30_000);
    come_to_rest(&mut world).unwrap();
    let source = source(&mut world);
    assert_eq!((source.broke_at, source.hole), (None, None));
}

#[test]
fn log_that_a_full_disk_cannot_take_back_is_not_shown_as_a_hole() {
    let mut world = running(Plan { retention: 0, ..plan() });
    play(&mut world, &[(MEND, 200_000), (Action::FillDisk { depot: 1 }, 5000)]);
    let trimmed = now(&world) - 200_000;
    assert_eq!(send(&mut world, trimmed), None);
    world.run_for(150_000).unwrap();
    assert!(source(&mut world).hole.is_none() && !world.sites[1].log().gaps().is_empty());
}

/// The image is from an earlier boot than the cursor's, and its last reading may be one that only the next boot reported.
#[test]
fn an_old_disks_readings_are_archived_though_a_hole_hides_the_restarts_since() {
    for (is_reported, restarts, is_put_back_again) in [(true, 1, false), (false, 3, false), (true, 2, true)] {
        let mut world = hushed(Plan { has_archive: true, ..plan() });
        after(&mut world, Action::ArchiveDown { millis: 120_000 }, 0);
        read(&mut world, 0, 1, 5000);
        after(&mut world, if is_reported { MEND } else { CUT }, 0);
        read(&mut world, 0, 1, 5000);
        after(&mut world, BACKUP, 0);
        for _ in 0..restarts {
            after(&mut world, Action::Reboot { depot: 1, error: 0 }, 3000);
            read(&mut world, 0, 1, 1000);
        }
        let lose = Action::HubDisk { hub: 0, fault: DiskFault::Lost };
        play(&mut world, &[(MEND, 15_000), (RESTORE, 0), (Action::Kill { node: HOME }, 0), (lose, 0)]);
        play(&mut world, &[(HOME_RETURNS, 0), (START, 40_000)]);
        if is_put_back_again {
            play(&mut world, &[(RESTORE, 0), (START, 0)]);
        }
        world.run_for(200_000).unwrap();
        let source = source(&mut world);
        assert!(source.broke_at.is_some() && source.pending == 0, "{source:?}");
        assert_eq!(world.unstored(1), restarts, "only those of the later boots are gone");
    }
}

/// The hub is left with totals, and without the second reading.
#[test]
fn an_old_disks_last_batch_is_archived_though_a_hole_follows_it() {
    let mut plan = Plan { has_archive: true, questions: [].into(), ..plan() };
    plan.tuning.archive_every = Duration::from_secs(2);
    let mut world = hushed(plan);
    after(&mut world, Action::ArchiveDown { millis: 500_000 }, 0);
    read(&mut world, 0, 1, 5000);
    after(&mut world, BACKUP, 0);
    (0..2).for_each(|_| read(&mut world, 0, 1, 10_000));
    let lose = Action::HubDisk { hub: 0, fault: DiskFault::Lost };
    play(
        &mut world,
        &[(Action::Kill { node: HOME }, 0), (lose, 0), (Action::Damage { depot: 1, percent: 50, batches: 1 }, 0)],
    );
    play(&mut world, &[(HOME_RETURNS, 400_000), (RESTORE, 0), (START, 200_000)]);
}

/// The judge of excursions sees that the run is listed. Only its first readings are in the gap, and they are over `for` before the late one.
#[test]
fn a_late_reading_has_the_run_of_its_far_neighbour_fetched() {
    let mut world = hushed(Plan { retention: 20_000, ..plan() });
    put_rule(&mut world, 5000);
    world.run_for(20_000).unwrap();
    [COLD, WARM, WARM].into_iter().for_each(|value| read(&mut world, 0, value, 1000));
    world.run_for(10_000).unwrap();
    let late = now(&world) + 10_000;
    play(&mut world, &[(Action::Reboot { depot: 1, error: HOUR }, 17_000), (WIPE, 0), (START, 10_000)]);
    read(&mut world, 0, COLD, 3000);
    while send(&mut world, late).is_none() {
        world.run_for(1000).unwrap();
    }
    world.run_for(10_000).unwrap();
    assert_eq!(source(&mut world).readings, 5);
}

/// The backup is from before the depot had reported, so the roots know as little as if they were founded anew.
#[test]
fn a_restore_lists_as_lost_only_the_part_of_a_hole_that_the_archive_lacks() {
    let mut world = World::new(Plan { has_archive: true, ..plan() }, false).unwrap();
    (world.feeding, world.has_own_checker) = (false, true);
    play(&mut world, &[(CUT, 10_000), (Action::BackupRoots, 0), (MEND, 30_000)]);
    (0..3).for_each(|_| read(&mut world, 0, 1, 5000));
    let archived = world.sites[1].log().tip().last_logged_at().unwrap();
    while source(&mut world).archived_to < Some(archived) {
        world.run_for(1000).unwrap();
    }
    let unarchived = now(&world);
    read(&mut world, 0, 1, 3000);
    super::fixtures::wipe(&mut world, 1, true);
    after(&mut world, START, 60_000);
    assert!(source(&mut world).broke_at.is_some());
    read(&mut world, 0, 1, 10_000);
    after(&mut world, Action::RestoreRoots, 120_000);
    let source = source(&mut world);
    assert!(source.lost.iter().all(|lost| lost.0 > archived), "archived readings are called lost: {source:?}");
    assert!(source.lost.iter().any(|lost| lost.0 <= unarchived + 1000 && unarchived <= lost.1), "{source:?}");
    assert_eq!((source.readings, source.pending, source.stale), (4, 0, false));
}
