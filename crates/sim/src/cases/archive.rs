//! Plans in which the archive is down for longer than a depot means to keep its readings.

use tiertrack_protocol::answers::Source;
use tiertrack_query::{Log, Millis, Time};
use tiertrack_root::{Change, Command};

use super::{after, calm};
use crate::action::Action;
use crate::clock::{EPOCH, HOUR};
use crate::hub_disks::DiskFault;
use crate::oracle::Edit;
use crate::plan::Plan;
use crate::question::{Aggregate, Bound, Question};
use crate::roster::Node;
use crate::sensors::Temper;
use crate::trial::come_to_rest;
use crate::truth::Fact;
use crate::world::World;

/// Its first depot keeps readings for no time at all, and the archive has been down for ten minutes.
fn in_an_outage() -> World {
    in_an_outage_from(100_000)
}

fn in_an_outage_from(start: Millis) -> World {
    let (condition, group_by, bound) = (None, Vec::new(), Bound::Absolute(0.0));
    let count = Question {
        aggregate: Aggregate::Count,
        every: Some(60_000),
        held_for: None,
        over: None,
        ranking: None,
        forms: crate::forms::Forms::NONE,
        condition,
        group_by,
        bound,
    };
    let plan = Plan { retention: 0, has_archive: true, questions: [("count".into(), count)].into(), ..calm(1, 2) };
    let mut world = World::new(plan, false).unwrap();
    world.run_for(start).unwrap();
    after(&mut world, Action::ArchiveDown { millis: HOUR }, 600_000);
    world
}

fn trimmed_to(world: &mut World) -> Time {
    world.sites[0].disk().gaps().first().map_or(-1, |gap| gap.to)
}

fn heal(world: &mut World) -> Source {
    after(world, Action::Heal, 130_000);
    come_to_rest(world).unwrap();
    world.shown.0.sources[0].clone()
}

#[test]
fn a_depot_trims_nothing_until_it_is_archived() {
    let mut world = in_an_outage();
    assert!(trimmed_to(&mut world) <= EPOCH + 100_000 && !world.shown.0.sources[0].stale);
    assert_eq!((heal(&mut world).unarchived, world.store.excused), (None, 0));
    assert!(trimmed_to(&mut world) > EPOCH + 400_000);
}

#[test]
fn a_full_disk_gives_up_a_little_of_what_is_not_archived_and_its_hub_archives_that() {
    let mut world = in_an_outage();
    after(&mut world, Action::FillDisk { depot: 0 }, 3000);
    after(&mut world, Action::FreeDisk { depot: 0 }, 60_000);
    let trimmed_to = trimmed_to(&mut world);
    assert!((EPOCH + 120_000..EPOCH + 250_000).contains(&trimmed_to), "{trimmed_to}");
    assert_eq!((heal(&mut world).unarchived, world.store.excused, world.unstored(0)), (None, 0, 0));
}

#[test]
fn what_it_gave_up_is_lost_only_if_the_hub_loses_its_copy_too() {
    let mut world = in_an_outage();
    after(&mut world, Action::FillDisk { depot: 0 }, 3000);
    after(&mut world, Action::FreeDisk { depot: 0 }, 60_000);
    let trimmed_to = trimmed_to(&mut world);
    lose_hub_disk(&mut world);
    assert_eq!(heal(&mut world).unarchived.map(|it| it.to), Some(trimmed_to));
    assert!(world.store.excused > 0);
}

#[test]
fn what_the_archive_did_without_is_stored_when_a_disk_that_has_it_turns_up() {
    let (depot, hub) = (Node::Depot(0), Node::Hub(0));
    let old_hub_disk = [Action::Kill { node: hub }, Action::HubDisk { hub: 0, fault: DiskFault::Old }];
    for turns_up in [&[Action::Restore { depot: 0 }][..], &old_hub_disk] {
        let mut world = in_an_outage();
        after(&mut world, Action::Kill { node: depot }, 5000);
        after(&mut world, Action::Backup { depot: 0 }, 0);
        after(&mut world, Action::HubDisk { hub: 0, fault: DiskFault::Backup }, 0);
        after(&mut world, Action::Wipe { depot: 0 }, 0);
        lose_hub_disk(&mut world);
        after(&mut world, Action::Heal, 130_000);
        assert!(world.shown.0.sources[0].unarchived.is_some() && world.unstored(0) > 0);

        turns_up.iter().for_each(|&action| after(&mut world, action, 0));
        assert_eq!((heal(&mut world).unarchived, world.unstored(0)), (None, 0), "{turns_up:?}");
    }
}

fn lose_hub_disk(world: &mut World) {
    after(world, Action::Kill { node: Node::Hub(0) }, 0);
    after(world, Action::HubDisk { hub: 0, fault: DiskFault::Lost }, 0);
    after(world, Action::Start { node: Node::Hub(0) }, 10_000);
}

/// Each of these leaves the hub something to archive that it was not sent as it was logged.
#[test]
fn no_reading_crosses_a_depots_link_again_for_the_archive() {
    let mut world = World::new(Plan { has_archive: true, ..calm(2, 2) }, false).unwrap();
    let (depot, hub) = (Node::Depot(0), Node::Hub(0));
    world.run_for(100_000).unwrap();
    for (fault, repair) in [
        (Action::cut(depot, None), Action::Mend { node: depot }),
        (Action::Kill { node: hub }, Action::Start { node: hub }),
        (Action::Kill { node: depot }, Action::Start { node: depot }),
        (Action::ArchiveDown { millis: HOUR }, Action::Heal),
    ] {
        after(&mut world, fault, 200_000);
        after(&mut world, repair, 100_000);
    }
    lose_hub_disk(&mut world);
    heal(&mut world);
    assert!(world.store.found > 1000 && world.store.supplied == 0, "{} were asked for", world.store.supplied);
}

/// The judge holds them to promise 8 meanwhile.
#[test]
fn a_hub_whose_disk_does_not_work_archives_what_its_depots_supply() {
    for fault in [DiskFault::Full, DiskFault::Hung] {
        let mut world = World::new(Plan { has_archive: true, ..calm(1, 2) }, false).unwrap();
        world.run_for(100_000).unwrap();
        after(&mut world, Action::HubDisk { hub: 0, fault }, 400_000);
        assert!(world.store.supplied > 0 && world.shown.0.sources[0].archived_to > Some(EPOCH + 400_000), "{fault:?}");
    }
}

#[test]
fn all_that_was_covered_of_a_lost_disk_is_archived_from_the_copy() {
    for is_archive_down in [false, true] {
        let mut world = in_an_outage();
        if !is_archive_down {
            after(&mut world, Action::Heal, 95_000);
        }
        after(&mut world, Action::Wipe { depot: 0 }, 0);
        after(&mut world, Action::Start { node: Node::Depot(0) }, 30_000);
        let source = heal(&mut world);
        assert_eq!((source.reset_at.is_some(), source.unarchived, world.unstored(0)), (true, None, 0));
    }
}

/// The hub's disk is full for the depot's last seconds, so those are a hole.
#[test]
fn all_that_was_copied_before_a_hole_is_archived() {
    for (is_archive_down, full_for) in [(true, 5000), (true, 70_000), (false, 5000)] {
        let mut world = World::new(Plan { has_archive: true, ..calm(1, 2) }, false).unwrap();
        world.run_for(100_000).unwrap();
        if is_archive_down {
            after(&mut world, Action::ArchiveDown { millis: HOUR }, 90_000);
        }
        after(&mut world, Action::HubDisk { hub: 0, fault: DiskFault::Full }, full_for);
        after(&mut world, Action::Wipe { depot: 0 }, 3000);
        let source = &world.shown.0.sources[0];
        let (copied_to, covered_to) = source.copied_to.zip(source.covered_to).unwrap();
        after(&mut world, Action::HubDisk { hub: 0, fault: DiskFault::Well }, 0);
        let source = heal(&mut world);
        let is_uncopied = |it: &&Fact| (copied_to + 1..=covered_to).contains(&it.logged.logged_at);
        let uncopied = world.oracle.truths[0].facts.iter().filter(is_uncopied).count();
        assert!(uncopied > 0 && source.unarchived.is_some());
        assert_eq!(world.unstored(0), uncopied, "{is_archive_down} {full_for}");
    }
}

#[test]
fn a_lost_disks_last_minute_is_archived_though_its_depot_comes_back_through_another_hub() {
    for wait in [100_000, 80_000, 130_000] {
        let mut world = World::new(Plan { has_archive: true, ..calm(2, 1) }, false).unwrap();
        world.run_for(wait).unwrap();
        after(&mut world, Action::Wipe { depot: 0 }, 0);
        after(&mut world, Action::Pause { node: Node::Hub(0) }, 0);
        after(&mut world, Action::Start { node: Node::Depot(0) }, 20_000);
        after(&mut world, Action::Start { node: Node::Hub(0) }, 180_000);
        world.feeding = false;
        world.run_for(180_000).unwrap();
        assert_eq!(world.unstored(0), 0, "covered readings are not archived");
    }
}

#[test]
fn so_is_all_of_a_depot_that_never_comes_back() {
    let mut world = World::new(Plan { has_archive: true, ..calm(1, 2) }, false).unwrap();
    world.run_for(100_000).unwrap();
    after(&mut world, Action::Kill { node: Node::Depot(0) }, 90_000);
    assert_eq!(world.unstored(0), 0);
}

#[test]
fn a_full_disk_gives_up_as_little_when_nothing_has_ever_been_archived() {
    let mut world = in_an_outage_from(0);
    after(&mut world, Action::FillDisk { depot: 0 }, 3000);
    assert!((EPOCH..EPOCH + 100_000).contains(&trimmed_to(&mut world)));
}

#[test]
fn damage_to_what_was_covered_keeps_nothing_from_the_archive() {
    let mut world = in_an_outage();
    // The damage must fall in an open window, after the totals that were last saved.
    world.run_for(30_000).unwrap();
    after(&mut world, Action::Damage { depot: 0, percent: 99, batches: 1 }, 0);
    let source = heal(&mut world);
    assert_eq!((source.unarchived, world.store.excused, world.unstored(0)), (None, 0, 0));
}

#[test]
fn a_depot_that_is_brought_back_twice_and_restarted_archives_all_that_was_covered() {
    let (mut world, node) = (in_an_outage(), Node::Depot(1));
    let restart = [(Action::Kill { node }, 0), (Action::Start { node }, 30_000)];
    for _ in 0..2 {
        let away = [(Action::cut(node, None), 20_000), (Action::Retire { node }, 60_000)];
        let back = [(Action::BringBack { node }, 0), (Action::Mend { node }, 100_000)];
        for (action, millis) in away.into_iter().chain(restart).chain(back).chain(restart) {
            after(&mut world, action, millis);
        }
    }
    heal(&mut world);
    let source = &world.shown.0.sources[1];
    assert_eq!((source.unarchived, world.store.excused), (None, 0));
}

#[test]
fn a_retired_depot_archives_all_that_was_covered() {
    let node = Node::Depot(1);
    for is_restarted in [false, true] {
        let mut world = in_an_outage();
        after(&mut world, Action::Retire { node }, 60_000);
        if is_restarted {
            for node in [node, Node::Hub(0)] {
                after(&mut world, Action::Kill { node }, 0);
                after(&mut world, Action::Start { node }, 30_000);
            }
        }
        heal(&mut world);
        let source = &world.shown.0.retired[0];
        assert_eq!((source.archived_to, source.unarchived, world.store.excused), (source.covered_to, None, 0));
    }
}

/// The disk is lost and the roots go back to a backup, so only the hub and the archive have what followed that.
#[test]
fn restored_roots_do_not_take_archived_readings_for_lost() {
    let mut world = World::new(Plan { has_archive: true, ..calm(1, 2) }, false).unwrap();
    world.run_for(100_000).unwrap();
    after(&mut world, Action::BackupRoots, 200_000);
    after(&mut world, Action::Wipe { depot: 0 }, 0);
    after(&mut world, Action::RestoreRoots, 0);
    after(&mut world, Action::Start { node: Node::Depot(0) }, 150_000);
    assert_eq!(world.shown.0.sources[0].unarchived, None);
}

#[test]
fn a_retired_depot_archives_its_last_readings_after_a_restore() {
    let (mut world, node) = (in_an_outage(), Node::Depot(1));
    after(&mut world, Action::cut(node, None), 0);
    after(&mut world, Action::Retire { node }, 60_000);
    after(&mut world, Action::BackupRoots, 5000);
    after(&mut world, Action::RestoreRoots, 20_000);
    after(&mut world, Action::Heal, 300_000);
    let source = &world.shown.0.retired[0];
    assert_eq!((source.archived_to, source.unarchived), (source.covered_to, None));
}

/// It never hears that it was brought back.
#[test]
fn a_depot_that_is_retired_twice_while_it_is_away_archives_its_last_readings() {
    let node = Node::Depot(1);
    for meanwhile in [&[][..], &[Action::BackupRoots, Action::RestoreRoots]] {
        let mut world = in_an_outage();
        after(&mut world, Action::Unplug { node }, 0);
        after(&mut world, Action::Retire { node }, 60_000);
        after(&mut world, Action::BringBack { node }, 20_000);
        after(&mut world, Action::Retire { node }, 60_000);
        meanwhile.iter().for_each(|&action| after(&mut world, action, 20_000));
        after(&mut world, Action::Heal, 300_000);
        let source = &world.shown.0.retired[0];
        assert_eq!((source.archived_to, source.unarchived, world.unstored(1)), (source.covered_to, None, 0));
    }
}

/// Its own hub can tell it nothing, and it still has its session there when another says that it is retired.
#[test]
fn a_depot_that_is_retired_with_its_hub_hears_of_it_and_archives_its_last_readings() {
    retire_with_its_hub(&[1, 0]);
}

#[test]
fn so_does_one_that_knows_no_other_hub() {
    retire_with_its_hub(&[1]);
}

/// The last time, it is away for long, and the hub restarts meanwhile.
#[test]
fn a_depot_that_knows_only_its_own_hub_finds_its_new_home_when_that_is_retired() {
    let (depot, hub) = (Node::Depot(1), Node::Hub(1));
    for faults in [&[][..], &[Action::cut(hub, None)], &[Action::cut(depot, None), Action::Kill { node: hub }]] {
        let mut world = knowing_only(&[1]);
        faults.iter().for_each(|&fault| after(&mut world, fault, 1000));
        retire_hub(&mut world, false);
        after(&mut world, Action::Heal, 0);
        after(&mut world, Action::Start { node: hub }, 40_000);
        let source = &world.shown.0.sources[1];
        assert!(!source.stale && source.hub == "h0", "it is stranded after {faults:?}");
    }
}

/// The second depot is started with these hubs.
fn knowing_only(hubs: &[usize]) -> World {
    let mut world =
        World::new(Plan { has_archive: true, ..Plan::quiet(&[1, 1], 2, Default::default()) }, false).unwrap();
    if world.sites[1].hubs != hubs {
        world.sites[1].hubs = hubs.to_vec();
        world.act(Action::Reboot { depot: 1, error: 0 }).unwrap();
    }
    world.run_for(100_000).unwrap();
    world
}

/// One change retires the second hub, and rehomes or retires its depot.
fn retire_hub(world: &mut World, is_depot_retired: bool) {
    let mut roster = world.oracle.roster.clone();
    (roster.hubs[1], roster.depots[1].retired, roster.depots[1].home) = (false, is_depot_retired, 0);
    let (time, change) = (world.control.time(world.now), Change::ApplyFleet(roster.fleet().into()));
    world.control.administer(
        world.now,
        Command::Admin { who: "operator".into(), time, change },
        Some(Edit::Fleet(roster)),
    );
    world.run_for(60_000).unwrap();
}

fn retire_with_its_hub(hubs: &[usize]) {
    let mut world = knowing_only(hubs);
    retire_hub(&mut world, true);
    assert!(world.sites[1].process.as_ref().unwrap().config().unwrap().is_retired(), "it has not heard");
    let source = &world.shown.0.retired[0];
    assert_eq!((source.archived_to, source.unarchived), (source.covered_to, None));
}

/// The oracle excuses a lag while a hub is throttled. The contract does so only while its depots are stale.
#[test]
fn the_archive_keeps_up_with_current_depots_whose_hub_is_throttled() {
    for down in [70_000, 130_000] {
        let questions = super::budget::costly().zip(0..).map(|(it, no)| (format!("q{no}"), it)).collect();
        let mut plan = Plan { has_archive: true, questions, ..calm(1, 60) };
        // This beat is too long to be doubled, which would end the throttling.
        (plan.tuning.limit_ppm, plan.tuning.beat) = (9000, tiertrack_protocol::time::Duration::from_millis(2100));
        let mut world = World::new(plan, false).unwrap();
        (0..60).for_each(|depot| after(&mut world, Action::SetTemper { depot, temper: Temper::Walk }, 0));
        world.run_for(100_000).unwrap();
        after(&mut world, Action::ArchiveDown { millis: down }, down);
        let lag = |source: &Source| source.covered_to.unwrap() - source.archived_to.unwrap_or(EPOCH);
        let (mut due, mut judged) = (world.now + lag(&world.shown.0.sources[0]) / 10, 0);
        for _ in 0..90 {
            world.run_for(1000).unwrap();
            let source = &world.shown.0.sources[0];
            due = if source.stale { due.max(world.now + lag(source) / 10) } else { due };
            assert!(world.now <= due || lag(source) <= 120_000, "the archive is behind: {source:?}");
            judged += usize::from(world.now > due && !world.shown.0.throttled.is_empty());
        }
        assert!(judged > 60, "{judged}");
    }
}

/// The depot reports to its second hub, restarts or not, and then has a hole. It goes on at its home, which has none of that in its copy.
#[test]
fn what_other_hubs_hold_before_a_hole_is_archived() {
    for restarts in [false, true] {
        let mut world = World::new(Plan { has_archive: true, ..calm(2, 1) }, false).unwrap();
        world.run_for(100_000).unwrap();
        after(&mut world, Action::ArchiveDown { millis: HOUR }, 0);
        after(&mut world, Action::Kill { node: Node::Hub(0) }, 90_000);
        after(&mut world, Action::HubDisk { hub: 1, fault: DiskFault::Full }, 0);
        if restarts {
            after(&mut world, Action::Reboot { depot: 0, error: 0 }, 0);
        }
        world.run_for(20_000).unwrap();
        after(&mut world, Action::Wipe { depot: 0 }, 3000);
        let source = &world.shown.0.sources[0];
        let (copied_to, covered_to) = source.copied_to.zip(source.covered_to).unwrap();
        after(&mut world, Action::HubDisk { hub: 1, fault: DiskFault::Well }, 0);
        after(&mut world, Action::cut(Node::Hub(0), Some(Node::Hub(1))), 0);
        after(&mut world, Action::Start { node: Node::Hub(0) }, 0);
        after(&mut world, Action::Start { node: Node::Depot(0) }, 120_000);
        after(&mut world, Action::ArchiveDown { millis: 0 }, 120_000);
        let is_uncopied = |it: &&Fact| (copied_to + 1..=covered_to).contains(&it.logged.logged_at);
        let is_archived = |it: &&Fact| world.store.has(0, it.logged);
        let facts = world.oracle.truths[0].facts.iter().filter(|it| it.logged.logged_at <= covered_to);
        let (uncopied, copied): (Vec<_>, Vec<_>) = facts.partition(is_uncopied);
        assert!(!uncopied.is_empty() && copied.iter().all(is_archived), "{restarts}");
        heal(&mut world);
    }
}
