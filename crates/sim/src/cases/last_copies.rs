//! Every hub's copy of a stretch is destroyed while its depot is away from home. The depot's disk is then the last to have it.

use tiertrack_query::Millis;

use super::fixtures::{START, WIPE, count, play, put_query, running, source};
use super::{HOME, after, calm};
use crate::action::Action;
use crate::hub_disks::DiskFault;
use crate::net::Weather;
use crate::plan::Plan;
use crate::roster::Node;
use crate::trial::come_to_rest;
use crate::world::World;

/// Its home is off, and its fallback's disk is full and then lost. The third hub's then has this fault. It has just gone home.
fn just_home(seed: u64, stale_after: Millis, fault: DiskFault, is_hung: bool) -> World {
    let mut plan = Plan { seed, has_archive: true, questions: [("q0".into(), count(60_000))].into(), ..calm(3, 4) };
    plan.weather = Weather { latency: 75, loss_percent: 1, user_timeout: true, ..plan.weather };
    plan.roster.depots[1].stale_after = stale_after.try_into().unwrap();
    let mut world = running(plan);
    after(&mut world, Action::ArchiveDown { millis: 200_000 }, 1000 * seed as i64);
    after(&mut world, Action::Unplug { node: HOME }, 35_000);
    let fallback = if source(&mut world).hub == "h1" { 1 } else { 2 };
    let disk = |hub, fault| Action::HubDisk { hub, fault };
    play(&mut world, &[(disk(fallback, DiskFault::Full), 5000), (Action::Start { node: HOME }, 0)]);
    after(&mut world, disk(0, if is_hung { DiskFault::Hung } else { DiskFault::Well }), 5000);
    after(&mut world, disk(fallback, DiskFault::Well), 12_000);
    for (hub, fault, down) in [(fallback, DiskFault::Lost, 5000), (3 - fallback, fault, 3000)] {
        play(&mut world, &[(Action::Kill { node: Node::Hub(hub) }, 0), (disk(hub, fault), down)]);
    }
    (1..3).for_each(|hub| after(&mut world, Action::Start { node: Node::Hub(hub) }, 0));
    while source(&mut world).hub != "h0" {
        world.run_for(500).unwrap();
    }
    world
}

#[test]
fn its_home_soon_has_that_stretch_again_so_that_the_depots_own_disk_may_be_lost() {
    for (seed, stale_after) in (0..4).flat_map(|seed| [(seed, 10_000), (seed, 40_000)]) {
        for fault in [DiskFault::Damaged, DiskFault::Lost] {
            let mut world = just_home(seed, stale_after, fault, false);
            world.run_for(10_000).unwrap();
            play(&mut world, &[(WIPE, 7000), (START, 200_000)]);
            come_to_rest(&mut world).unwrap();
            let source = source(&mut world);
            assert!(source.hole.is_none() && source.unarchived.is_none(), "{seed}, {fault:?}: {source:?}");
        }
    }
}

/// Its home's disk has hung since it started. The other two get totals for a new query, so there is no break.
#[test]
fn if_no_copy_is_left_its_source_names_the_hole_and_what_is_unarchived_and_still_counts_it() {
    let mut world = just_home(0, 10_000, DiskFault::Lost, true);
    let time = world.control.time(world.now);
    put_query(&mut world, time, count(30_000));
    world.run_for(10_000).unwrap();
    let counted = source(&mut world).readings;
    play(&mut world, &[(WIPE, 0), (Action::HubDisk { hub: 0, fault: DiskFault::Well }, 7000), (START, 200_000)]);
    come_to_rest(&mut world).unwrap();
    let source = source(&mut world);
    let ((from, to), unarchived) = source.hole.zip(source.unarchived).expect("it hides the hole");
    assert!(from <= unarchived.from && unarchived.to <= to && source.readings > counted, "{source:?}");
    assert_eq!(source.broke_at, None);
}

/// Refills begin 9 s after a hub's start. Each waits for the other hubs' disks, which hang, so the last would end 15 s after that.
#[test]
fn a_depot_is_asked_for_what_is_not_archived_without_waiting_for_a_queue_of_refills() {
    let mut world =
        running(Plan { has_archive: true, questions: [("q0".into(), count(60_000))].into(), ..calm(3, 40) });
    play(&mut world, &[(Action::ArchiveDown { millis: 200_000 }, 0), (Action::Kill { node: HOME }, 30_000)]);
    for hub in 1..3 {
        let (node, disk) = (Node::Hub(hub), |fault| Action::HubDisk { hub, fault });
        play(&mut world, &[(Action::Kill { node }, 0), (disk(DiskFault::Lost), 0)]);
        play(&mut world, &[(Action::Start { node }, 0), (disk(DiskFault::Hung), 0)]);
    }
    after(&mut world, Action::Start { node: HOME }, 0);
    while world.shown.0.sources.iter().any(|source| source.hub != "h0") {
        world.run_for(500).unwrap();
    }
    world.run_for(17_000).unwrap();
    (0..40).for_each(|depot| after(&mut world, Action::Wipe { depot }, 0));
    (1..3).for_each(|hub| after(&mut world, Action::HubDisk { hub, fault: DiskFault::Well }, 0));
    (0..40).for_each(|depot| after(&mut world, Action::Start { node: Node::Depot(depot) }, 0));
    world.run_for(200_000).unwrap();
    let holed =
        Vec::from_iter(world.shown.0.sources.iter().filter(|it| it.hole.is_some() || it.stale).map(|it| &it.depot));
    assert!(holed.is_empty(), "{holed:?}");
}
