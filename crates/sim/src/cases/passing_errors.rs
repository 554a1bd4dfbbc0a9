//! Disks and an archive that give errors for a while. That costs time, and never makes a break or a loss.

use tiertrack_protocol::time::Duration;
use tiertrack_query::Log;

use super::fixtures::{BACKUP, CUT, DEPOT, MEND, RESTORE, START, WIPE, plan, play, running, source, wipe};
use super::{HOME, after};
use crate::action::Action;
use crate::hub_disks::DiskFault;
use crate::plan::Plan;
use crate::trial::come_to_rest;
use crate::world::World;

#[track_caller]
fn assert_rebuilt(mut world: World) {
    come_to_rest(&mut world).unwrap();
    let source = source(&mut world);
    assert_eq!((source.reset_at.is_some(), source.broke_at, source.hole), (true, None, None));
}

#[test]
fn an_empty_disk_waits_for_an_archive_that_is_down_if_no_hub_has_its_log() {
    let mut plan = Plan { has_archive: true, ..plan() };
    plan.tuning.archive_every = Duration::from_secs(2);
    let mut world = running(plan);
    play(&mut world, &[(WIPE, 30_000), (Action::ArchiveDown { millis: 90_000 }, 0)]);
    wipe(&mut world, 1, true);
    after(&mut world, START, 30_000);
    assert!(world.sites[1].log().tip().readings() > 0 && source(&mut world).stale, "it logs on meanwhile");
    for (millis, named) in [(0, 1), (55_000, 1), (15_000, 0), (20_000, 0)] {
        world.run_for(millis).unwrap();
        let waiting = Vec::from_iter(world.control.state.depots_awaiting_a_holder());
        assert_eq!(waiting, vec![("d1", vec!["h0"]); named]);
    }
    assert_rebuilt(world);
}

#[test]
fn it_does_not_if_a_hub_has() {
    let mut world = running(Plan { has_archive: true, ..plan() });
    play(&mut world, &[(WIPE, 3000), (Action::ArchiveDown { millis: 90_000 }, 0), (START, 20_000)]);
    assert!(!source(&mut world).stale);
    assert_rebuilt(world);
}

#[test]
fn an_empty_disk_waits_for_a_hub_whose_store_cannot_be_opened() {
    let (mut world, disk) = (running(plan()), |fault| Action::HubDisk { hub: 0, fault });
    play(&mut world, &[(WIPE, 3000), (Action::Kill { node: HOME }, 0), (disk(DiskFault::Failing), 0)]);
    play(&mut world, &[(Action::Start { node: HOME }, 0), (START, 24_000), (disk(DiskFault::Well), 20_000)]);
    assert_rebuilt(world);
}

/// Each of the first reads after the depot's link returns is tried as the first of those that fail.
#[test]
fn reads_that_fail_at_a_depot_change_nothing_that_it_reports() {
    let (kill, damage) = (Action::Kill { node: DEPOT }, Action::Damage { depot: 1, percent: 90, batches: 1 });
    let damage_end = Action::DamageEnd { depot: 1, batches: 1, spared: 3 };
    for fault in [kill, RESTORE, WIPE, damage, damage_end] {
        let run = |first: usize, count: usize| {
            let mut world = running(plan());
            play(&mut world, &[(BACKUP, 10_000), (CUT, 15_000), (fault, 0), (START, 10_000)]);
            let disk = world.sites[1].disk();
            let before = disk.reads.get();
            disk.failing_reads = before + first..before + first + count;
            let outcome = world.act(MEND).and_then(|()| world.run_for(20_000));
            // Promise 6 runs from the end of the last fault.
            world.sites[1].disk().failing_reads = 0..0;
            world.progress.interrupt(world.now, |depot| depot == 1);
            let outcome = outcome.and_then(|()| come_to_rest(&mut world).map(drop));
            outcome.unwrap_or_else(|error| panic!("{fault:?}, {count} reads from {first}: {error:#}"));
            let source = source(&mut world);
            (source.reset_at.is_some(), source.broke_at, source.hole, source.lost.len(), source.pending)
        };
        let expected = run(0, 0);
        for (first, count) in (0..50).flat_map(|first| [(first, 1), (first, 3)]) {
            assert_eq!(run(first, count), expected, "{fault:?}, {count} reads from {first}");
        }
    }
}
