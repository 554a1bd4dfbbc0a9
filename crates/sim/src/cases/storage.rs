//! Plans in which a depot no longer has readings that the root may ask for.

use fastrand::Rng;
use tiertrack_protocol::answers::Source;
use tiertrack_protocol::timing::TRIM_EVERY;
use tiertrack_query::Log;

use super::{after, calm};
use crate::action::Action;
use crate::clock::{EPOCH, HOUR};
use crate::excursions::Rule;
use crate::hub_disks::DiskFault;
use crate::net::Host;
use crate::plan::Plan;
use crate::question::Question;
use crate::roster::Node;
use crate::trial::come_to_rest;
use crate::world::World;

const DEPOT: Node = Node::Depot(0);
const LOSE_THE_HUBS_DISK: [(Action, i64); 3] = [
    (Action::Kill { node: Node::Hub(0) }, 0),
    (Action::HubDisk { hub: 0, fault: DiskFault::Lost }, 0),
    (Action::Start { node: Node::Hub(0) }, 20_000),
];

/// Acts, lets the network come to rest, and returns the first depot's source.
fn outcome(mut world: World, actions: &[(Action, i64)]) -> Source {
    actions.iter().for_each(|&(action, millis)| after(&mut world, action, millis));
    come_to_rest(&mut world).unwrap();
    world.shown.0.sources[0].clone()
}

fn running(plan: Plan, millis: i64) -> World {
    let mut world = World::new(plan, false).unwrap();
    world.run_for(millis).unwrap();
    world
}

#[test]
fn damage_to_covered_readings_is_neither_a_loss_nor_a_reset() {
    let damage = Action::Damage { depot: 0, percent: 50, batches: 20 };
    let source = outcome(running(calm(1, 2), 200_000), &[(damage, 45_000)]);
    assert_eq!((source.damaged_files, source.lost.len(), source.reset_at), (1, 0, None));
}

#[test]
fn a_log_is_trimmed_once_the_sensor_that_pinned_it_is_retired() {
    let mut world = running(Plan { retention: 0, ..calm(1, 2) }, 20_000);
    let trimmed_to = |world: &mut World| world.sites[0].disk().gaps().first().map_or(-1, |gap| gap.to);
    world.sites[0].sensors.kill_first();
    world.run_for(400_000).unwrap();
    assert!(trimmed_to(&mut world) < EPOCH + 30_000);
    after(&mut world, Action::RetireSensor { depot: 0, sensor: 0 }, 40_000 + TRIM_EVERY.as_millis());
    assert!(trimmed_to(&mut world) > EPOCH + 200_000);
}

#[test]
fn a_full_disk_is_trimmed_past_a_dead_sensor_whether_or_not_that_is_retired() {
    for action in [Action::RetireSensor { depot: 0, sensor: 0 }, Action::Mend { node: DEPOT }] {
        let mut world = running(Plan { retention: 0, ..calm(1, 2) }, 20_000);
        let trimmed_to = |world: &mut World| world.sites[0].disk().gaps().first().map_or(-1, |gap| gap.to);
        world.sites[0].disk().has_reserve = true;
        world.sites[0].sensors.kill_first();
        world.run_for(400_000).unwrap();
        assert!(trimmed_to(&mut world) < EPOCH + 30_000);
        after(&mut world, Action::FillDisk { depot: 0 }, 0);
        after(&mut world, action, 40_000);
        assert!(world.sites[0].disk().full && trimmed_to(&mut world) > EPOCH + 200_000, "{action:?}");
    }
}

#[test]
fn a_disk_that_is_full_when_the_calendar_is_due_to_be_saved_still_reports_what_it_has() {
    let mut world = running(calm(1, 2), 20_000);
    after(&mut world, Action::cut(DEPOT, None), 15_000);
    after(&mut world, Action::FillDisk { depot: 0 }, 70_000);
    after(&mut world, Action::Mend { node: DEPOT }, 40_000);
    assert!(world.shown.0.sources[0].covered_to >= world.sites[0].disk().last_time());
}

#[test]
fn more_losses_in_one_outage_than_a_cursor_holds_are_all_listed() {
    let mut actions = vec![(Action::cut(DEPOT, None), 100_000)];
    actions.extend([40, 50, 60, 70, 80, 90].map(|percent| (Action::Damage { depot: 0, percent, batches: 2 }, 0)));
    actions.push((Action::Mend { node: DEPOT }, 60_000));
    let source = outcome(running(calm(1, 2), 20_000), &actions);
    assert_eq!((source.lost.len(), source.reset_at), (6, None));
}

/// A new rule that always holds looks back across every gap, and must know which of them had been counted.
#[test]
fn losses_that_a_cursor_no_longer_lists_cause_no_reset() {
    let damage = |percent| (Action::Damage { depot: 0, percent, batches: 2 }, 0);
    let always = |&seed: &u64| Rule::random(&mut Rng::with_seed(seed)).text().when == "region = 'north'";
    let mut actions = vec![(Action::cut(DEPOT, None), 100_000)];
    actions.extend([50, 58, 66, 74, 82, 90].map(damage));
    actions.extend([(Action::Mend { node: DEPOT }, 80_000), damage(10)]);
    actions.push((Action::PutRule { number: 0, seed: (0..).find(always).unwrap() }, 45_000));
    let source = outcome(running(Plan { retention: HOUR, ..calm(1, 2) }, 80_000), &actions);
    assert_eq!((source.lost.len(), source.reset_at), (6, None));
}

#[test]
fn roots_that_are_restored_from_before_a_trim_count_what_was_trimmed_from_the_hubs_copy() {
    let actions = [(Action::BackupRoots, 400_000), (Action::RestoreRoots, 45_000)];
    let source = outcome(running(Plan { retention: 0, ..calm(1, 2) }, 20_000), &actions);
    assert!(source.lost.is_empty() && (source.reset_at, source.broke_at) == (None, None), "{source:?}");
}

#[test]
fn roots_that_are_restored_from_before_a_trim_list_what_no_hub_has_and_break_the_depot() {
    let actions =
        [&[(Action::BackupRoots, 400_000)][..], &LOSE_THE_HUBS_DISK, &[(Action::RestoreRoots, 45_000)]].concat();
    let source = outcome(running(Plan { retention: 0, ..calm(1, 2) }, 20_000), &actions);
    assert!(source.lost.len() == 1 && source.broke_at.is_some(), "{source:?}");
}

#[test]
fn roots_that_start_anew_count_all_that_a_hub_has_kept() {
    let source = outcome(running(Plan { retention: 0, ..calm(1, 2) }, 400_000), &[(Action::RestoreRoots, 45_000)]);
    assert!(source.lost.is_empty() && source.reset_at.is_none(), "{source:?}");
}

#[test]
fn roots_that_start_anew_count_all_that_a_depot_has_kept() {
    let actions = [&LOSE_THE_HUBS_DISK[..], &[(Action::RestoreRoots, 45_000)]].concat();
    let source = outcome(running(Plan { retention: 0, ..calm(1, 2) }, 400_000), &actions);
    assert!(matches!(source.lost[..], [(0, _)]) && source.reset_at.is_none(), "{source:?}");
}

/// The simulation fails as soon as a copy is welcomed. The hub is stopped directly, since an action would switch the copy off.
#[test]
fn a_copy_does_not_take_the_place_of_a_depot_whose_hub_fails_as_the_copy_starts() {
    let cases = [Host::Dead, Host::Off].map(|host| (0..2500).step_by(500).map(move |delay| (host, delay)));
    for (host, delay) in cases.into_iter().flatten() {
        let mut world = running(calm(3, 2), 20_000);
        after(&mut world, Action::Backup { depot: 0 }, 20_000);
        after(&mut world, Action::StartCopy { depot: 0 }, delay);
        world.stop(Node::Hub(0), host);
        world.run_for(20_000).unwrap_or_else(|error| panic!("{host:?} after {delay} ms: {error:#}"));
        assert_eq!(world.control.state.copied_depots().count(), 1, "{host:?} after {delay} ms");
    }
}

/// Damage takes a sensor's last reading before that is covered, and later the covered readings on both sides of it. The
/// sensor's next reading has one of those as its `previous`, which a restart must find again.
#[test]
fn damage_around_a_lost_range_causes_no_reset_when_a_quiet_sensor_next_reads() {
    let queries = (0..8).map(|seed| (format!("q{seed}"), Question::random(&mut Rng::with_seed(seed))));
    let plan = Plan { questions: queries.collect(), ..calm(2, 2) };
    for restart_after in [500, 3000, 10_000, 70_000] {
        let mut world = running(plan.clone(), 60_000);
        after(&mut world, Action::cut(DEPOT, None), 10_000);
        world.sites[0].sensors.kill_first();
        after(&mut world, Action::Damage { depot: 0, percent: 100, batches: 1 }, 0);
        after(&mut world, Action::Mend { node: DEPOT }, 80_000);
        while world.sites[0].disk().saved_to <= Some(crate::clock::EPOCH + 120_000) {
            assert!(world.now < 165_000, "no totals stand in for what is damaged");
            world.run_for(500).unwrap();
        }
        after(&mut world, Action::Damage { depot: 0, percent: 45, batches: 12 }, 45_000);
        after(&mut world, Action::Silence { depot: 0, millis: 0 }, restart_after);
        let source = outcome(world, &[(Action::Reboot { depot: 0, error: 0 }, 40_000)]);
        assert_eq!((source.lost.len(), source.reset_at), (1, None));
    }
}

/// Promise 6 excuses only a backlog of over an hour, and the rest may have to wait for its turn.
#[test]
fn many_lost_ranges_do_not_cut_the_last_step_of_a_long_backlog_in_two() {
    let mut world = running(calm(1, 2), 20_000);
    after(&mut world, Action::cut(DEPOT, None), 0);
    after(&mut world, Action::Outage { millis: 2 * HOUR }, 0);
    for percent in [60, 65, 70, 75, 80] {
        after(&mut world, Action::Damage { depot: 0, percent, batches: 2 }, 0);
    }
    after(&mut world, Action::Mend { node: DEPOT }, 0);
    for _ in 0..3000 {
        world.run_for(20).unwrap();
        let behind = EPOCH + world.now - world.shown.0.sources[0].covered_to.unwrap();
        assert!(!(60_000..HOUR).contains(&behind), "a short backlog is left");
    }
}
