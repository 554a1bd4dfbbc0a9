//! Readings that only one disk still holds: a backup, a clone or a hub.

use tiertrack_query::Log;

use super::fixtures::{BACKUP, CUT, DEPOT, MEND, RESTORE, ROOT, START, WIPE};
use super::fixtures::{excursion_starts, have_excursion, hushed, now, plan, play, put_rule, read, running, source};
use super::{HOME, after};
use crate::action::Action;
use crate::gap::Gap;
use crate::hub_disks::DiskFault;
use crate::plan::Plan;
use crate::trial::{self, come_to_rest};

const DISPLACE: Action = Action::Displace { depot: 1 };
const STOP_COPY: Action = Action::StopCopy { depot: 1 };

#[test]
fn a_reading_that_reached_only_its_hub_outlives_its_disk() {
    let mut world = hushed(plan());
    read(&mut world, 0, 1, 5000);
    after(&mut world, Action::cut(HOME, Some(ROOT)), 0);
    read(&mut world, 0, 2, 2500);
    play(&mut world, &[(WIPE, 0), (Action::Unplug { node: HOME }, 0), (Action::Reset { node: ROOT }, 5000)]);
    assert_eq!(source(&mut world).readings, 1);
    after(&mut world, Action::Heal, 0);
    come_to_rest(&mut world).unwrap();
    assert_eq!(source(&mut world).readings, 2);
}

#[test]
fn readings_that_went_to_a_clone_count_once_though_it_was_switched_off_before_it_linked() {
    let mut world = running(plan());
    let hide = Action::cut(crate::roster::Node::Copy(1), None);
    play(&mut world, &[(hide, 0), (DISPLACE, 0), (Action::FeedCopy { depot: 1 }, 30_000), (STOP_COPY, 30_000)]);
    assert!(world.copies[&1].site.holdings.first_owed(&world.oracle.ledger).is_some());
    after(&mut world, Action::Heal, 0);
    come_to_rest(&mut world).unwrap();
    assert!(world.oracle.ledger.logged_again() > 0 && source(&mut world).pending == 0);
}

/// An idle clone is covered past three readings that the depot takes while it is cut off. The clone is switched off, and the depot links.
fn assert_readings_count_after_an_idle_clones_coverage(is_restored: bool) {
    let mut world = hushed(Plan { vault: is_restored.then_some(100), ..plan() });
    read(&mut world, 0, 1, 5000);
    play(&mut world, &[(Action::BackupRoots, 5000), (CUT, 0), (DISPLACE, 45_000)]);
    (2..5).for_each(|value| read(&mut world, 0, value, 1000));
    let last_read_by = now(&world);
    world.run_for(10_000).unwrap();
    let before = source(&mut world);
    let covered_to = before.covered_to.unwrap();
    assert!(before.readings == 1 && covered_to > last_read_by, "{before:?}");

    after(&mut world, STOP_COPY, 0);
    is_restored.then(|| after(&mut world, Action::RestoreRoots, 0));
    after(&mut world, MEND, 90_000);
    assert_eq!(source(&mut world).readings, 4);
    let within = world.sites[1].disk().tip_at(covered_to).unwrap().readings();
    assert_eq!(within, 1, "readings are dated inside coverage that was published without them");
}

#[test]
fn readings_count_after_the_coverage_that_an_idle_clone_gave() {
    assert_readings_count_after_an_idle_clones_coverage(false);
}

#[test]
fn they_do_after_a_restore_from_a_vault_too() {
    assert_readings_count_after_an_idle_clones_coverage(true);
}

#[test]
fn an_epoch_does_not_move_the_version_back() {
    let mut world = running(plan());
    after(&mut world, Action::BackupRoots, 300_000);
    let (version, covered_to) = (world.control.state.version(), source(&mut world).covered_to);
    after(&mut world, Action::RestoreRoots, 40_000);
    assert!(source(&mut world).covered_to > covered_to);
    assert!(world.control.state.version() >= version, "a restore moved the version back");
}

/// The hub's disk is full, so only the depot can supply the archive.
#[test]
fn a_backup_fills_a_hole_that_damage_left_in_the_archive() {
    for hubs_disk in [DiskFault::Well, DiskFault::Full] {
        let mut world = hushed(Plan { has_archive: true, ..plan() });
        after(&mut world, Action::HubDisk { hub: 0, fault: hubs_disk }, 0);
        (0..10).for_each(|value| read(&mut world, 0, value, 1000));
        play(&mut world, &[(BACKUP, 3000), (Action::Damage { depot: 1, percent: 0, batches: 1 }, 150_000)]);
        play(&mut world, &[(RESTORE, 0), (Action::Heal, 180_000)]);
        come_to_rest(&mut world).unwrap();
        assert_eq!((source(&mut world).readings, world.unstored(1)), (10, 0), "{hubs_disk:?}");
    }
}

/// After the backup come all the faults that some seed has for one depot.
#[test]
fn nothing_that_follows_the_return_of_a_backup_counts_a_revived_reading_twice() {
    let is_suited =
        |plan: &Plan| !plan.roster.depots[1].sensors.is_empty() && plan.steps.iter().any(|it| it.1 == BACKUP);
    let plans = (0..).filter_map(|seed| Plan::random(seed).with_archive().with_everything()).filter(is_suited);
    for (case, mut plan) in plans.take(16).enumerate() {
        let (back, wait) = ([RESTORE, Action::Swap { depot: 1 }][case % 2], [0, 3000, 14_000, 30_000][case / 2 % 4]);
        let damage = Action::Damage { depot: 1, percent: 70, batches: 1 };
        let story = [(10, CUT), (25, BACKUP), (27, damage), (27, MEND), (47, back), (47, START)];
        plan.steps.iter_mut().for_each(|step| step.0 += 47_000 + wait);
        plan.steps.splice(..0, story.map(|(seconds, action)| (1000 * seconds, action)));
        let is_tight = plan.tuning.limit_ppm < tiertrack_protocol::Tuning::default().limit_ppm;
        plan.tolerated.extend(is_tight.then_some(Gap::ThrottledBelowThreeQuarters));
        trial::run(&plan, false).unwrap_or_else(|violation| panic!("seed {}: {}", plan.seed, violation.details));
    }
}

#[test]
fn an_old_images_excursion_is_listed_though_its_sensor_was_retired_and_a_clone_had_its_place() {
    let mut world = hushed(plan());
    put_rule(&mut world, 5000);
    play(&mut world, &[(MEND, 10_000), (BACKUP, 0), (Action::RetireSensor { depot: 1, sensor: 0 }, 20_000)]);
    play(&mut world, &[(CUT, 0), (RESTORE, 0), (START, 15_000), (DISPLACE, 0)]);
    have_excursion(&mut world);
    play(&mut world, &[(STOP_COPY, 0), (Action::Mend { node: DEPOT }, 0)]);
    come_to_rest(&mut world).unwrap();
    assert_eq!(source(&mut world).pending, 4);
    after(&mut world, Action::BringBackSensor { depot: 1, sensor: 0 }, 20_000);
    come_to_rest(&mut world).unwrap();
    assert_eq!((source(&mut world).readings, excursion_starts(&world).len()), (4, 1));
}
