//! A report reaches a hub's disk and no further, and its depot's disk is then lost. The judges demand that its readings count.

use super::fixtures::{DEPOT, ROOT, START, WIPE, hushed, play, read, running, source};
use super::{HOME, after, calm};
use crate::action::Action;
use crate::hub_disks::DiskFault;
use crate::plan::Plan;
use crate::roster::Node;
use crate::trial::come_to_rest;
use crate::world::World;

const FALLBACK: Node = Node::Hub(1);

fn disk(hub: usize, fault: DiskFault) -> Action {
    Action::HubDisk { hub, fault }
}

fn quiet(hubs: usize) -> Plan {
    let mut plan = calm(hubs, 2);
    plan.roster.depots[1].stale_after = 300_000.try_into().unwrap();
    plan
}

fn strand_a_reading(world: &mut World, hub: usize) {
    read(world, 0, 1, 0);
    strand_a_report(world, hub);
    assert_eq!(source(world).readings, 0);
}

/// The depot is restarted, so that it reports at once. The root is deaf from the moment that the hub has that.
pub(super) fn strand_a_report(world: &mut World, hub: usize) {
    play(world, &[(Action::Kill { node: DEPOT }, 1000), (START, 0)]);
    let writes = |world: &World| world.hub_copies.spared(hub).filter(|write| write.0 == 1).count();
    let (before, until) = (writes(world), world.now + 120_000);
    while writes(world) == before {
        assert!(world.now < until, "it has not reported there");
        world.run_for(1).unwrap();
    }
    let node = Node::Hub(hub);
    play(world, &[(Action::Unplug { node }, 0), (Action::Kill { node: ROOT }, 0), (WIPE, 1000)]);
    play(world, &[(Action::Start { node }, 0), (Action::Start { node: ROOT }, 20_000)]);
}

/// Its home does not watch that hub, and it keeps no standby there.
#[test]
fn a_quiet_depot_finds_its_last_report_at_a_hub_that_it_has_no_link_to() {
    let mut world = hushed(quiet(4));
    after(&mut world, Action::Kill { node: HOME }, 150_000);
    strand_a_reading(&mut world, 1);
    play(&mut world, &[(Action::Start { node: HOME }, 20_000), (Action::cut(DEPOT, Some(FALLBACK)), 0)]);
    play(&mut world, &[(Action::cut(DEPOT, Some(Node::Hub(2))), 0), (START, 45_000), (Action::Heal, 90_000)]);
    assert_eq!(source(&mut world).readings, 1);
}

#[test]
fn a_hub_whose_disk_hung_while_it_was_asked_is_asked_again() {
    let mut world = hushed(calm(1, 2));
    after(&mut world, Action::Backup { depot: 1 }, 0);
    strand_a_reading(&mut world, 0);
    play(&mut world, &[(Action::Restore { depot: 1 }, 0), (disk(0, DiskFault::Hung), 0), (START, 8000)]);
    after(&mut world, disk(0, DiskFault::Well), 30_000);
    assert_eq!(source(&mut world).readings, 1);
}

#[test]
fn a_watcher_whose_disk_was_full_catches_up_on_a_depot_that_logs_no_more() {
    let mut world = running(Plan::quiet(&[1, 0], 2, Default::default()));
    play(&mut world, &[(disk(1, DiskFault::Full), 10_000), (Action::Kill { node: Node::Depot(0) }, 10_000)]);
    after(&mut world, disk(1, DiskFault::Well), 30_000);
    let newest = |hub| world.hub_copies.spared(hub).filter(|write| write.0 == 0).map(|write| write.2.1).max();
    assert_eq!(newest(1), newest(0));
}

/// Without the start of the new boot, neither hub can trace the log back to what the watcher has lost.
#[test]
fn a_watcher_looks_again_once_its_hub_has_the_start_of_a_boot() {
    let mut world = running(quiet(2));
    world.run_for(120_000).unwrap();
    play(&mut world, &[(Action::Unplug { node: FALLBACK }, 0), (disk(1, DiskFault::Lost), 0)]);
    play(&mut world, &[(disk(0, DiskFault::Full), 0), (Action::Kill { node: DEPOT }, 0), (START, 500)]);
    play(
        &mut world,
        &[(Action::Kill { node: Node::Depot(0) }, 3000), (Action::Kill { node: DEPOT }, 0), (START, 3000)],
    );
    play(&mut world, &[(disk(0, DiskFault::Well), 0), (Action::Start { node: FALLBACK }, 5000)]);
    after(&mut world, Action::Heal, 40_000);
    come_to_rest(&mut world).unwrap();
}

/// `copied_to` passes over a hole, so the source must show it.
#[test]
fn the_hole_before_a_break_is_shown_however_short_the_retention() {
    let mut world = running(Plan { retention: 0, ..calm(1, 2) });
    super::fixtures::wipe(&mut world, 1, true);
    after(&mut world, START, 60_000);
    let source = source(&mut world);
    assert!(source.broke_at.is_some() && source.hole.map(|hole| hole.1) == source.broke_at, "{source:?}");
}
