//! Where a depot with an empty disk finds its log, and what that costs. Run with `--nocapture` for the figures.

use fastrand::Rng;
use tiertrack_protocol::time::Duration;
use tiertrack_query::{Log, Millis, Reading};

use super::fixtures::{count, now};
use super::{HOME, after, calm};
use crate::action::Action;
use crate::clock::HOUR;
use crate::hub_disks::DiskFault;
use crate::plan::Plan;
use crate::roster::Node;
use crate::trial::come_to_rest;
use crate::world::World;

const DEPOT: Node = Node::Depot(0);

fn run(plan: Plan, millis: Millis) -> World {
    let mut world = World::new(plan, false).unwrap();
    world.run_for(millis).unwrap();
    world
}

fn lose_hub_disk(world: &mut World, hub: usize) {
    after(world, Action::Kill { node: Node::Hub(hub) }, 0);
    after(world, Action::HubDisk { hub, fault: DiskFault::Lost }, 0);
}

/// Starts the depot, which has been wiped. Returns how long it takes to be current again, which it must be with no break.
fn rebuild(world: &mut World) -> Millis {
    let (began, time) = (world.now, now(world));
    after(world, Action::Start { node: DEPOT }, 0);
    while world.shown.0.sources[0].covered_to < Some(time) || world.shown.0.sources[0].stale {
        assert!(world.now < began + 600_000, "it is still stale");
        world.run_for(100).unwrap();
    }
    let source = &world.shown.0.sources[0];
    assert_eq!((source.reset_at.is_some(), source.broke_at, source.hole), (true, None, None));
    world.now - began
}

/// All but reports and loans, both ways.
fn bytes_with_depots(world: &World) -> u64 {
    world.relays[0].process.as_ref().unwrap().traffic().other
}

/// The second hub watches its home, and the third watches the second.
#[test]
fn a_log_is_fetched_through_a_hub_that_has_lost_it_from_a_watcher_that_the_depot_cannot_reach() {
    let mut world = run(calm(3, 1), 60_000);
    after(&mut world, Action::Wipe { depot: 0 }, 3000);
    lose_hub_disk(&mut world, 0);
    (1..3).for_each(|hub| after(&mut world, Action::cut(DEPOT, Some(Node::Hub(hub))), 0));
    after(&mut world, Action::Start { node: HOME }, 0);
    assert!(rebuild(&mut world) < 20_000);
}

/// Neither that hub nor its watchers are among those that the depot would dial anyway.
#[test]
fn a_log_is_fetched_from_the_far_hub_that_it_last_came_through() {
    let (mut world, far) = (World::new(calm(20, 1), false).unwrap(), 9);
    world.plan.tolerated = vec![crate::gap::Gap::StaleInDoubleFault];
    world.sites[0].hubs = (0..20).collect();
    after(&mut world, Action::Reboot { depot: 0, error: 0 }, 40_000);
    (0..20).filter(|&hub| hub != far).for_each(|hub| after(&mut world, Action::cut(DEPOT, Some(Node::Hub(hub))), 0));
    world.run_for(90_000).unwrap();
    assert_eq!(world.shown.0.sources[0].hub, "h9");
    after(&mut world, Action::Wipe { depot: 0 }, 3000);
    after(&mut world, Action::Mend { node: DEPOT }, 0);
    assert!(rebuild(&mut world) < 20_000);
}

#[test]
fn with_every_hubs_disk_lost_totals_and_the_log_after_them_come_from_the_archive() {
    let mut plan = Plan { has_archive: true, ..calm(2, 1) };
    plan.tuning.archive_every = Duration::from_secs(2);
    let mut world = run(plan, 200_000);
    after(&mut world, Action::Wipe { depot: 0 }, 30_000);
    (0..2).for_each(|hub| lose_hub_disk(&mut world, hub));
    (0..2).for_each(|hub| after(&mut world, Action::Start { node: Node::Hub(hub) }, 0));
    rebuild(&mut world);
    assert_eq!(world.sites[0].disk().gaps().len(), 1, "it has fetched the log before its totals too");
    come_to_rest(&mut world).unwrap();
}

/// The depot is rebuilt from totals while the archive is down, and keeps no log from before them.
#[test]
fn a_hub_whose_disk_is_full_archives_what_a_rebuilt_depot_lacks_and_a_watcher_has() {
    let mut plan = Plan { has_archive: true, retention: 0, ..calm(2, 1) };
    plan.tuning.archive_every = Duration::from_secs(2);
    let mut world = run(plan, 20_000);
    after(&mut world, Action::ArchiveDown { millis: 220_000 }, 180_000);
    after(&mut world, Action::Wipe { depot: 0 }, 3000);
    lose_hub_disk(&mut world, 0);
    after(&mut world, Action::HubDisk { hub: 0, fault: DiskFault::Full }, 0);
    after(&mut world, Action::Start { node: HOME }, 0);
    rebuild(&mut world);
    assert_eq!(world.sites[0].disk().gaps().len(), 1);
    let rebuilt_at = now(&world);
    world.run_for(180_000).unwrap();
    let source = &world.shown.0.sources[0];
    assert!(source.archived_to > Some(rebuilt_at) && source.unarchived.is_none(), "{source:?}");
    assert_eq!(source.hub, "h0");
}

#[test]
fn a_fetch_carries_on_from_another_hub_when_its_own_dies() {
    let mut world = run(Plan::quiet(&[1, 0], 40, [("q0".into(), count(HOUR))].into()), 900_000);
    after(&mut world, Action::Wipe { depot: 0 }, 15_000);
    world.net.speeds.extend([HOME, Node::Hub(1)].map(|hub| (hub, 2000)));
    let before = bytes_with_depots(&world);
    after(&mut world, Action::Start { node: DEPOT }, 15_000);
    let from_home = bytes_with_depots(&world) - before;
    after(&mut world, Action::Unplug { node: HOME }, 0);
    rebuild(&mut world);
    let mut records = Vec::new();
    let mut note = |_, batch: &tiertrack_query::Batch| {
        records.push(batch.clone());
        std::ops::ControlFlow::Continue(())
    };
    world.sites[0].disk().batches(-1, i64::MAX, &mut note).unwrap();
    let (whole, from_other) =
        (tiertrack_records::pack(&records).len() as u64, world.relays[1].process.as_ref().unwrap().traffic().other);
    assert!(from_home > whole / 3 && from_other < whole, "{from_home} and {from_other}, of {whole}");
}

#[test]
fn a_hub_that_has_lost_its_disk_refills_from_its_watcher_and_not_over_its_depots_link() {
    let asked_of_depot = |has_watcher: bool| {
        let mut world = run(Plan::quiet(&[1, 0], 40, Default::default()), 600_000);
        (0..2).filter(|&hub| hub == 0 || !has_watcher).for_each(|hub| lose_hub_disk(&mut world, hub));
        after(&mut world, Action::Heal, 120_000);
        let bytes = bytes_with_depots(&world);
        after(&mut world, Action::Wipe { depot: 0 }, 0);
        lose_hub_disk(&mut world, 1);
        rebuild(&mut world);
        bytes
    };
    let (with, without) = (asked_of_depot(true), asked_of_depot(false));
    assert!(with < without / 5, "{with} bytes, and {without} with no watcher");
}

/// Forty sensors at 1 Hz, whose values change a step now and then. The disk is lost just before its next totals, which is the worst time.
fn rebuild_after_two_hours(jitter: Millis) {
    let mut world = run(Plan::quiet(&[1], 40, [("q0".into(), count(24 * HOUR))].into()), 0);
    let (rng, mut values) = (&mut Rng::with_seed(1), [4000; 40]);
    world.feeding = false;
    world.run_for(10_000).unwrap();
    for _ in 0..118 * 60 {
        let time = now(&world) - 1000;
        let read = |(value, sensor): (&mut i64, u16)| {
            *value += if rng.u8(..10) == 0 { 100 * rng.i64(-1..=1) } else { 0 };
            Reading { sensor, time: time + rng.i64(-jitter..=jitter), value: *value }
        };
        world.send(0, &Vec::from_iter(values.iter_mut().zip(0..).map(read))).unwrap();
        world.run_for(1000).unwrap();
    }
    for speed in [None, Some(2000)] {
        after(&mut world, Action::Wipe { depot: 0 }, 15_000);
        after(&mut world, Action::Cut { node: DEPOT, other: None, delay: Some(75), deaf: false, mute: false }, 0);
        world.net.speeds.extend(speed.into_iter().flat_map(|speed| [(DEPOT, speed), (HOME, speed)]));
        let (before, took) = (bytes_with_depots(&world), rebuild(&mut world));
        println!(
            "±{jitter} ms at {speed:?} B/s: current after {took} ms and {} bytes",
            bytes_with_depots(&world) - before
        );
        assert!(speed.is_some() || took < 10_000);
        assert!(world.sites[0].disk().gaps()[0].to > now(&world) - HOUR - 600_000, "it has fetched over an hour");
    }
}

#[test]
fn an_empty_disk_needs_its_totals_and_an_hour_of_log_at_most() {
    rebuild_after_two_hours(0);
}

#[test]
#[ignore = "it only measures"]
fn so_does_one_whose_times_jitter() {
    [5, 200].into_iter().for_each(rebuild_after_two_hours);
}
