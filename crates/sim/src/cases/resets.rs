//! Plans in which a depot rebases while its disk holds readings that have never counted. The oracle demands each of them, once.

use fastrand::Rng;
use tiertrack_protocol::answers::Source;
use tiertrack_query::{Log, Millis, Profile, Reading};

use super::{HOME, after, calm};
use crate::action::Action;
use crate::clock::{DAY, EPOCH, HOUR};
use crate::excursions::Rule;
use crate::hub_disks::DiskFault;
use crate::plan::Plan;
use crate::roster::Node;
use crate::trial::come_to_rest;
use crate::world::World;

pub(super) const DEPOT: Node = Node::Depot(1);
pub(super) const CUT: Action = Action::Cut { node: DEPOT, other: None, delay: None, deaf: false, mute: false };
pub(super) const MEND: Action = Action::Mend { node: DEPOT };
pub(super) const START: Action = Action::Start { node: DEPOT };
pub(super) const BACKUP: Action = Action::Backup { depot: 1 };
pub(super) const RESTORE: Action = Action::Restore { depot: 1 };

/// A network with an archive and some rules, whose second depot has just been backed up.
pub(super) fn network(is_fed: bool) -> World {
    network_with(is_fed, None)
}

/// While their disks are full, hubs keep no copy, and so can archive only what depots supply.
pub(super) fn set_hubs_disks(world: &mut World, fault: DiskFault) {
    (0..world.relays.len()).for_each(|hub| after(world, Action::HubDisk { hub, fault }, 0));
}

/// Its first sensor has this period.
fn network_with(is_fed: bool, period: Option<Millis>) -> World {
    let mut plan = Plan { has_archive: true, true_clocks: false, retention: 30 * DAY, ..calm(1, 2) };
    plan.questions.insert("q1".into(), Plan::history_question());
    plan.rules.extend((0..6).map(|seed| (format!("x{seed}"), Rule::random(&mut Rng::with_seed(seed)))));
    if period.is_some() {
        plan.roster.depots[1].sensors[0].profiles = vec![(Some(0), Profile { period, ..Profile::default() })];
    }
    let mut world = World::new(plan, false).unwrap();
    world.feeding = is_fed;
    world.run_for(20_000).unwrap();
    after(&mut world, BACKUP, 0);
    world
}

pub(super) fn play(world: &mut World, actions: &[(Action, Millis)]) {
    actions.iter().for_each(|&(action, millis)| after(world, action, millis));
}

/// Sends readings of one sensor that are so long before now, and lets a moment pass.
pub(super) fn send(world: &mut World, sensor: u16, ages: impl IntoIterator<Item = Millis>) {
    let batch =
        Vec::from_iter(ages.into_iter().map(|age| Reading { sensor, time: EPOCH + world.now - age, value: 9000 }));
    world.send(1, &batch).unwrap();
    world.run_for(100).unwrap();
}

fn buffer() -> impl Iterator<Item = Millis> {
    (1..=30).rev().map(|minutes| minutes * 60_000)
}

/// The depot's source at rest, and how many of its readings were logged again.
fn outcome(mut world: World) -> (Source, usize) {
    come_to_rest(&mut world).unwrap();
    (world.shown.0.sources[1].clone(), world.oracle.ledger.logged_again())
}

fn run_ahead_and_restore(world: &mut World) {
    play(world, &[(Action::Reboot { depot: 1, error: 300_000 }, 20_000), (CUT, 0), (RESTORE, 0)]);
    play(world, &[(Action::SetClock { node: DEPOT, error: 0 }, 0), (START, 15_000)]);
}

#[test]
fn an_old_copy_logs_again_what_it_took_in_time_that_its_lost_log_had_covered() {
    let mut world = network(true);
    run_ahead_and_restore(&mut world);
    after(&mut world, MEND, 30_000);
    let (source, logged_again) = outcome(world);
    assert!(logged_again >= 20 && source.lost.is_empty(), "{logged_again}, {source:?}");
}

/// The alarm for a lost disk stands for a day from then.
#[test]
fn the_root_notes_when_a_depot_came_back_with_a_new_disk() {
    let mut world = network(true);
    for _ in 0..2 {
        after(&mut world, Action::Wipe { depot: 1 }, 120_000);
        let started = EPOCH + world.now;
        after(&mut world, START, 40_000);
        let source = &world.shown.0.sources[1];
        assert!(source.reset_at < Some(started - 100_000) && source.resumed_at > Some(started - 5000), "{source:?}");
    }
}

/// The alarm for a lost disk goes by these.
#[test]
fn a_depot_that_is_brought_back_is_known_to_have_lost_its_disk_only_if_it_has() {
    let (retire, wipe) = (Action::Retire { node: DEPOT }, Action::Wipe { depot: 1 });
    let after_return = |actions: &[(Action, Millis)]| {
        let mut world = network(true);
        play(&mut world, actions);
        after(&mut world, Action::BringBack { node: DEPOT }, 40_000);
        let source = &world.shown.0.sources[1];
        assert!(source.broke_at.is_none() && source.unarchived.is_none() && !source.stale, "{source:?}");
        source.reset_at.is_some()
    };
    assert!(!after_return(&[(retire, 120_000)]));
    assert!(after_return(&[(retire, 120_000), (wipe, 0), (START, 0)]));
    assert!(after_return(&[(wipe, 0), (START, 30_000), (retire, 120_000)]));
}

#[test]
fn a_lost_disk_keeps_out_no_reading_that_is_older_than_another_sensors() {
    for loss in [RESTORE, Action::Wipe { depot: 1 }] {
        let mut world = network(false);
        send(&mut world, 0, [-50_000]);
        send(&mut world, 1, [HOUR]);
        world.run_for(10_000).unwrap();
        play(&mut world, &[(loss, 0), (if loss == RESTORE { CUT } else { MEND }, 0), (START, 15_000)]);
        send(&mut world, 1, buffer());
        after(&mut world, MEND, 30_000);
        let (source, _) = outcome(world);
        assert_eq!((source.readings, source.lost.len()), (32, 0));
    }
}

#[test]
fn what_is_sent_again_to_an_old_copy_counts_once() {
    let mut world = network(true);
    world.run_for(20_000).unwrap();
    play(&mut world, &[(CUT, 0), (RESTORE, 0), (START, 0), (Action::Resend { depot: 1 }, 10_000), (MEND, 30_000)]);
    after(&mut world, Action::Resend { depot: 1 }, 5000);
    let (source, logged_again) = outcome(world);
    assert!(
        logged_again > 0 && source.lost.is_empty() && source.pending == 0 && source.unarchived.is_none(),
        "{source:?}"
    );
}

#[test]
fn a_late_reading_on_a_disk_that_was_not_lost_counts_after_damage_or_a_return() {
    let damage = [(Action::Damage { depot: 1, percent: 50, batches: 1 }, 0)];
    let retirement = [(Action::Retire { node: DEPOT }, 40_000), (Action::BringBack { node: DEPOT }, 5000)];
    for fault in [&damage[..], &retirement] {
        let mut world = network(false);
        (0..2).for_each(|_| send(&mut world, 0, [0]));
        play(&mut world, &[(MEND, 5000), (CUT, 5000)]);
        send(&mut world, 1, buffer());
        play(&mut world, fault);
        after(&mut world, MEND, 40_000);
        assert_eq!(outcome(world).0.readings, 32);
    }
}

/// The root hears of the image's last readings only together with those of the next start.
#[test]
fn an_image_that_was_made_at_a_restart_has_nothing_in_doubt() {
    let mut world = network(true);
    play(&mut world, &[(CUT, 12_000), (BACKUP, 0), (Action::Reboot { depot: 1, error: 0 }, 5000), (MEND, 30_000)]);
    play(&mut world, &[(RESTORE, 0), (START, 40_000)]);
    let (source, _) = outcome(world);
    assert!(source.reset_at.is_some() && source.lost.is_empty(), "{source:?}");
}

#[test]
fn an_image_from_two_starts_before_a_report_has_nothing_in_doubt() {
    let mut world = network(true);
    let reboot = (Action::Reboot { depot: 1, error: 0 }, 5000);
    play(&mut world, &[(CUT, 12_000), (BACKUP, 0), reboot, reboot, (MEND, 30_000), (RESTORE, 0), (START, 40_000)]);
    let (source, _) = outcome(world);
    assert!(source.lost.is_empty() && source.pending == 0, "readings that counted are listed: {source:?}");
}

/// The hub passes on only the last of the reports of those starts.
#[test]
fn an_image_from_between_starts_that_only_its_hub_heard_has_nothing_in_doubt() {
    let mut world = network(true);
    let (reboot, root) = ((Action::Reboot { depot: 1, error: 0 }, 3000), Node::Root(0));
    play(&mut world, &[(Action::cut(root, None), 0), reboot, (BACKUP, 0), reboot, reboot]);
    play(&mut world, &[(Action::Mend { node: root }, 30_000), (RESTORE, 0), (START, 40_000)]);
    let (source, _) = outcome(world);
    assert!(source.lost.is_empty() && source.pending == 0, "readings that counted are listed: {source:?}");
}

fn demand_nothing_in_doubt_after(starts: usize) {
    let mut world = network(true);
    play(&mut world, &vec![(Action::Reboot { depot: 1, error: 0 }, 5000); starts]);
    play(&mut world, &[(RESTORE, 0), (START, 40_000)]);
    let (source, _) = outcome(world);
    assert!(source.lost.is_empty() && source.pending == 0, "readings that counted are listed: {source:?}");
}

#[test]
fn an_image_from_before_a_hundred_starts_has_nothing_in_doubt() {
    demand_nothing_in_doubt_after(100);
}

#[test]
fn an_image_from_before_very_many_starts_has_nothing_in_doubt() {
    demand_nothing_in_doubt_after(300);
}

#[test]
fn what_an_image_logged_again_is_archived_though_its_disk_is_lost_first() {
    let mut world = network(false);
    send(&mut world, 0, [0]);
    play(&mut world, &[(MEND, 90_000), (CUT, 5000)]);
    send(&mut world, 0, [0]);
    play(&mut world, &[(BACKUP, 0), (Action::Wipe { depot: 1 }, 0), (MEND, 0), (START, 100_000)]);
    play(&mut world, &[(Action::ArchiveDown { millis: 60_000 }, 0), (RESTORE, 0), (START, 30_000)]);
    send(&mut world, 0, [0]);
    play(&mut world, &[(MEND, 10_000), (Action::Wipe { depot: 1 }, 0), (START, 200_000)]);
    assert_eq!((world.shown.0.sources[1].readings, world.unstored(1)), (3, 0));
    play(&mut world, &[(RESTORE, 0), (START, 150_000)]);
    come_to_rest(&mut world).unwrap();
    assert_eq!((world.shown.0.sources[1].readings, world.unstored(1)), (3, 0));
}

#[test]
fn an_image_from_between_the_starts_of_one_outage_has_nothing_in_doubt() {
    let mut world = network(true);
    let reboot = (Action::Reboot { depot: 1, error: 0 }, 5000);
    play(
        &mut world,
        &[(CUT, 12_000), reboot, (BACKUP, 0), reboot, reboot, (MEND, 30_000), (RESTORE, 0), (START, 40_000)],
    );
    let (source, _) = outcome(world);
    assert!(source.lost.is_empty() && source.pending == 0, "readings that counted are listed: {source:?}");
}

#[test]
fn a_disk_shows_that_it_was_not_lost_however_often_it_has_started_since_its_last_report() {
    let mut world = network(true);
    play(&mut world, &[(CUT, 0), (Action::Retire { node: DEPOT }, 40_000)]);
    play(&mut world, &[(Action::Reboot { depot: 1, error: 0 }, 5000); 40]);
    play(&mut world, &[(Action::BringBack { node: DEPOT }, 5000), (MEND, 40_000)]);
    let (source, _) = outcome(world);
    assert!(source.reset_at.is_none() && source.lost.is_empty(), "{source:?}");
}

/// The image holds readings that counted after a reset which it never heard of. What it takes later must not pass for those.
#[test]
fn an_image_from_just_before_a_reset_archives_only_what_counted() {
    let mut world = network(true);
    run_ahead_and_restore(&mut world);
    play(
        &mut world,
        &[(BACKUP, 0), (MEND, 20_000), (Action::ArchiveDown { millis: 60_000 }, 0), (CUT, 0), (RESTORE, 0)],
    );
    play(&mut world, &[(START, 3000)]);
    send(&mut world, 1, [10_000]);
    after(&mut world, MEND, 90_000);
    outcome(world);
}

/// The depot's own disk lost some of its outage to damage, and logged the rest again. The image has all of it.
#[test]
fn an_image_from_just_before_a_reset_brings_back_what_damage_kept_from_counting() {
    for archive_down in [0, 60_000] {
        let mut world = network(true);
        play(&mut world, &[(MEND, 10_000), (CUT, 15_000), (Action::Displace { depot: 1 }, 70_000)]);
        play(&mut world, &[(Action::StopCopy { depot: 1 }, 5000), (BACKUP, 2000)]);
        after(&mut world, Action::Damage { depot: 1, percent: 60, batches: 5 }, 2000);
        play(&mut world, &[(Action::ArchiveDown { millis: archive_down }, 0), (MEND, 40_000)]);
        world.feeding = false;
        world.run_for(10_000).unwrap();
        let damaged = world.shown.0.sources[1].readings;
        play(&mut world, &[(RESTORE, 0), (START, 150_000)]);
        assert!(outcome(world).0.readings >= damaged + 5);
    }
}

fn displace(world: &mut World) {
    play(world, &[(MEND, 50_000), (CUT, 15_000), (Action::Displace { depot: 1 }, 70_000)]);
    after(world, Action::StopCopy { depot: 1 }, 12_000);
}

#[test]
fn all_that_a_displaced_depot_logged_counts_and_is_archived_when_it_returns() {
    for hubs_have_room in [false, true] {
        let mut world = network(true);
        set_hubs_disks(&mut world, if hubs_have_room { DiskFault::Well } else { DiskFault::Full });
        displace(&mut world);
        set_hubs_disks(&mut world, DiskFault::Well);
        after(&mut world, MEND, 30_000);
        come_to_rest(&mut world).unwrap();
        assert_eq!(world.unstored(1), 0, "{hubs_have_room}: {:?}", world.shown.0.sources[1]);
        let (source, logged_again) = outcome(world);
        assert!(logged_again > 100 && source.lost.is_empty(), "{logged_again}, {source:?}");
    }
}

#[test]
fn a_copy_that_is_on_for_a_moment_costs_no_reading() {
    let mut world = network(true);
    play(&mut world, &[(MEND, 10_000), (CUT, 15_000), (Action::Displace { depot: 1 }, 11_000)]);
    play(&mut world, &[(Action::StopCopy { depot: 1 }, 0), (MEND, 30_000)]);
    let (source, _) = outcome(world);
    assert!(source.lost.is_empty() && source.pending == 0 && source.broke_at.is_none(), "{source:?}");
}

#[test]
fn a_depot_that_restarts_while_a_copy_has_its_place_gets_it_back_once_the_copy_is_off() {
    for meanwhile in [MEND, Action::RestoreRoots] {
        let mut world = network(true);
        after(&mut world, Action::BackupRoots, 0);
        play(&mut world, &[(MEND, 10_000), (CUT, 15_000), (Action::Displace { depot: 1 }, 30_000)]);
        play(&mut world, &[(Action::Reboot { depot: 1, error: 0 }, 5000), (MEND, 30_000)]);
        play(&mut world, &[(Action::StopCopy { depot: 1 }, 0), (meanwhile, 45_000)]);
        assert!(!outcome(world).0.stale);
    }
}

/// Weeks of history go up in many steps, so a fault finds the cursor among the readings that were logged again.
#[test]
fn readings_that_were_logged_again_count_once_through_a_second_fault() {
    let faults: [&[_]; 3] = [
        &[(Action::Reboot { depot: 1, error: 0 }, 0)],
        &[
            (BACKUP, 0),
            (CUT, 15_000),
            (Action::Displace { depot: 1 }, 3000),
            (Action::StopCopy { depot: 1 }, 0),
            (MEND, 0),
        ],
        &[(Action::BackupRoots, 20_000), (Action::RestoreRoots, 0)],
    ];
    for fault in faults {
        let mut world = network(false);
        send(&mut world, 0, [0]);
        play(&mut world, &[(MEND, 5000), (CUT, 15_000)]);
        (0..60)
            .rev()
            .for_each(|part| send(&mut world, 1, (1..=120).rev().map(|minutes| (part * 120 + minutes) * 60_000)));
        play(&mut world, &[(Action::Displace { depot: 1 }, 30_000), (Action::StopCopy { depot: 1 }, 0), (MEND, 0)]);
        while world.shown.0.sources[1].readings == 1 {
            world.run_for(20).unwrap();
        }
        assert!(world.shown.0.sources[1].readings < 7201);
        play(&mut world, fault);
        world.run_for(60_000).unwrap();
        assert_eq!(outcome(world).0.readings, 7201);
    }
}

#[test]
fn restored_roots_learn_again_of_a_reset_that_they_had_forgotten() {
    let mut world = network(true);
    play(&mut world, &[(Action::BackupRoots, 10_000), (BACKUP, 20_000), (RESTORE, 0), (START, 30_000)]);
    let reset_at = world.shown.0.sources[1].reset_at;
    after(&mut world, Action::RestoreRoots, 45_000);
    let (source, _) = outcome(world);
    assert!(reset_at.is_some() && source.reset_at == reset_at, "{source:?}");
}

/// The depot logs through an outage, in which an empty disk has its place for a while and is sent the same sensors' readings.
#[test]
fn what_a_depot_logged_before_all_that_another_disk_counted_in_its_place_counts_when_it_returns() {
    let mut world = network(true);
    play(&mut world, &[(CUT, 60_000), (BACKUP, 0), (Action::Wipe { depot: 1 }, 0), (MEND, 0), (START, 40_000)]);
    play(&mut world, &[(RESTORE, 0), (START, 30_000)]);
    let (source, logged_again) = outcome(world);
    assert!(logged_again >= 100 && source.lost.is_empty(), "{logged_again}, {source:?}");
}

/// The depot's own disk logs three readings, another disk has its place and counts those that are so old, and then comes a fourth.
fn readings_after_rival_counts(mut world: World, ages: &[Millis]) -> Source {
    play(&mut world, &[(CUT, 0)]);
    let logged_at = world.now;
    send(&mut world, 0, [3000, 2000, 1000]);
    play(&mut world, &[(BACKUP, 0), (Action::Wipe { depot: 1 }, 0), (MEND, 0), (START, 30_000)]);
    let since = world.now - logged_at;
    send(&mut world, 0, ages.iter().map(|age| since + age));
    play(&mut world, &[(MEND, 10_000), (RESTORE, 0), (START, 30_000)]);
    send(&mut world, 0, [0]);
    play(&mut world, &[(Action::Reboot { depot: 1, error: 0 }, 20_000)]);
    outcome(world).0
}

#[test]
fn what_was_sent_to_both_disks_counts_once_and_so_does_what_came_before() {
    let source = readings_after_rival_counts(network(false), &[2000, 1000]);
    assert_eq!((source.readings, source.lost.len()), (4, 0));
}

pub(super) fn with_a_rule_for_warmth(period: Option<Millis>) -> World {
    let is_warm = |&seed: &u64| Rule::random(&mut Rng::with_seed(seed)).text().when == "value > 5";
    let mut world = network_with(false, period);
    after(&mut world, Action::PutRule { number: 0, seed: (0..).find(is_warm).unwrap() }, 15_000);
    world
}

/// The depot's own three readings span two seconds, which is too short for any rule. Its next comes a minute later.
#[test]
fn a_run_carries_on_across_what_another_disk_counted() {
    let source = readings_after_rival_counts(with_a_rule_for_warmth(None), &[-5000]);
    assert_eq!((source.readings, source.lost.len()), (5, 0));
}

#[test]
fn a_reading_that_is_logged_again_does_not_displace_a_newer_one_from_latest() {
    let mut world = network(false);
    after(&mut world, CUT, 0);
    send(&mut world, 0, [0]);
    play(&mut world, &[(BACKUP, 0), (Action::Wipe { depot: 1 }, 0), (MEND, 0), (START, 30_000)]);
    send(&mut world, 0, [0]);
    let newest = EPOCH + world.now - 100;
    play(&mut world, &[(MEND, 10_000), (RESTORE, 0), (START, 40_000)]);
    let latest = world.oracle.truths[1].chain(0, i64::MAX).next().map(|fact| fact.logged.reading.time);
    assert_eq!((latest, outcome(world).0.readings), (Some(newest), 2));
}

#[test]
fn a_reading_between_two_that_another_disk_counted_counts() {
    let source = readings_after_rival_counts(network(false), &[3000, 1000]);
    assert_eq!((source.readings, source.lost.len()), (4, 0));
}

#[test]
fn a_backup_brings_back_readings_that_were_listed_as_lost() {
    let mut world = network(false);
    after(&mut world, CUT, 5000);
    (0..3).for_each(|_| send(&mut world, 0, [0]));
    play(&mut world, &[(BACKUP, 0), (Action::Damage { depot: 1, percent: 50, batches: 1 }, 0), (MEND, 30_000)]);
    send(&mut world, 0, [0]);
    play(&mut world, &[(MEND, 10_000), (RESTORE, 0), (START, 40_000)]);
    let source = &world.shown.0.sources[1];
    assert!(source.readings == 4, "a reading on the disk does not count: {source:?}");
    // Its log shows the reading once, where it counts.
    let (depot, mut shown) = (world.sites[1].process.as_ref().unwrap(), Vec::new());
    let mut show = |_, batch: &tiertrack_query::Batch| {
        shown.extend(batch.counted().map(|_| batch.logged_at));
        std::ops::ControlFlow::Continue(())
    };
    depot.log().batches(-1, i64::MAX, &mut show).unwrap();
    assert!(shown.len() == 4 && shown.is_sorted() && Some(shown[3]) > source.reset_at, "{shown:?}: {source:?}");
    for _ in 0..2 {
        send(&mut world, 0, [0]);
        play(&mut world, &[(MEND, 10_000), (RESTORE, 0), (START, 40_000)]);
    }
    assert_eq!(world.shown.0.sources[1].readings, 6, "it counts twice");
}

#[test]
fn a_backup_brings_back_readings_that_were_lost_before_an_earlier_reset() {
    for percent in [50, 100] {
        let mut world = network(false);
        after(&mut world, CUT, 5000);
        (0..3).for_each(|_| send(&mut world, 0, [0]));
        play(&mut world, &[(BACKUP, 0), (Action::Damage { depot: 1, percent, batches: 1 }, 0), (MEND, 30_000)]);
        for _ in 0..2 {
            send(&mut world, 0, [0]);
            play(&mut world, &[(MEND, 10_000), (Action::Wipe { depot: 1 }, 0), (START, 40_000)]);
            send(&mut world, 0, [0]);
            play(&mut world, &[(MEND, 10_000), (RESTORE, 0), (START, 40_000)]);
        }
        assert_eq!(outcome(world).0.readings, 7);
    }
}

#[test]
fn a_backup_that_ends_with_a_lost_reading_brings_it_back() {
    let mut world = network(false);
    after(&mut world, CUT, 5000);
    (0..3).for_each(|_| send(&mut world, 0, [0]));
    play(&mut world, &[(BACKUP, 0), (Action::Damage { depot: 1, percent: 100, batches: 1 }, 0), (MEND, 30_000)]);
    send(&mut world, 0, [0]);
    play(&mut world, &[(MEND, 10_000), (RESTORE, 0), (START, 40_000)]);
    let source = &world.shown.0.sources[1];
    assert!(source.readings == 4, "a reading on the disk does not count: {source:?}");
}

/// One gap takes a reading that counted where it was logged, and one that was logged again. The archive has neither yet.
#[test]
fn damaged_readings_are_archived_from_the_hubs_copy_where_they_were_logged_again() {
    let mut world = network(false);
    after(&mut world, Action::ArchiveDown { millis: 200_000 }, 0);
    send(&mut world, 0, [0]);
    play(&mut world, &[(MEND, 10_000), (CUT, 5000)]);
    send(&mut world, 0, [0]);
    play(&mut world, &[(BACKUP, 0), (Action::Wipe { depot: 1 }, 0), (MEND, 0), (START, 30_000)]);
    play(&mut world, &[(RESTORE, 0), (START, 30_000), (BACKUP, 0), (Action::Wipe { depot: 1 }, 0), (START, 30_000)]);
    play(&mut world, &[(RESTORE, 0), (Action::Damage { depot: 1, percent: 0, batches: 2 }, 0), (START, 150_000)]);
    let (source, logged_again) = outcome(world);
    assert_eq!((source.readings, logged_again), (2, 1), "{source:?}");
}

/// The depot has logged its readings again, but the root has heard of none of them.
#[test]
fn damage_to_some_readings_that_are_to_be_logged_again_costs_no_others() {
    let cases = [(0, 1), (50, 1), (40, 3), (100, 1)].into_iter();
    for ((percent, batches), wait) in cases.flat_map(|case| [0, 10, 50, 100, 200].map(|wait| (case, wait))) {
        let mut world = network(false);
        play(&mut world, &[(MEND, 5000), (CUT, 15_000)]);
        (0..10).for_each(|_| send(&mut world, 0, [0]));
        play(&mut world, &[(Action::Displace { depot: 1 }, 30_000), (Action::StopCopy { depot: 1 }, 0), (MEND, 0)]);
        let first_logged_to = world.sites[1].disk().tip().mark;
        while world.sites[1].disk().tip().mark == first_logged_to && world.now < HOUR {
            world.run_for(1).unwrap();
        }
        // The hub may or may not have adopted it by then.
        world.run_for(wait).unwrap();
        after(&mut world, Action::Unplug { node: Node::Hub(0) }, 1000);
        after(&mut world, Action::Damage { depot: 1, percent, batches }, 0);
        after(&mut world, Action::Start { node: Node::Hub(0) }, 60_000);
        assert_eq!(outcome(world).0.readings, 10, "the disk still has them where they were first logged");
    }
}

#[test]
fn a_backup_brings_back_readings_that_were_listed_as_lost_though_nothing_has_been_read_since() {
    let mut world = network(false);
    play(&mut world, &[(MEND, 5000), (CUT, 15_000)]);
    (0..5).for_each(|_| send(&mut world, 0, [0]));
    play(&mut world, &[(BACKUP, 0), (Action::Damage { depot: 1, percent: 50, batches: 1 }, 0), (MEND, 30_000)]);
    assert_eq!(world.shown.0.sources[1].readings, 4);
    play(&mut world, &[(RESTORE, 0), (START, 60_000)]);
    assert_eq!(outcome(world).0.readings, 5);
}

/// Of five readings of one sensor, damage has taken the one that is so far through, before any was covered. The backup has them all.
fn damaged_after_a_backup(percent: u8) -> World {
    let mut world = network(false);
    play(&mut world, &[(MEND, 5000), (CUT, 15_000)]);
    (0..5).for_each(|_| send(&mut world, 0, [0]));
    send(&mut world, 1, [0]);
    play(&mut world, &[(BACKUP, 0), (Action::Damage { depot: 1, percent, batches: 1 }, 0), (MEND, 30_000)]);
    assert_eq!(world.shown.0.sources[1].readings, 5);
    world
}

#[test]
fn a_backup_that_is_copied_over_the_damaged_folder_brings_back_readings_with_one_reset() {
    let mut world = damaged_after_a_backup(50);
    after(&mut world, RESTORE, 0);
    world.sites[1].disk().stray_files = 1;
    after(&mut world, START, 60_000);
    let Source { readings, reset_at, .. } = world.shown.0.sources[1];
    assert_eq!(readings, 6);
    after(&mut world, Action::Kill { node: DEPOT }, 0);
    world.sites[1].disk().stray_files = 0;
    after(&mut world, START, 60_000);
    assert_eq!(outcome(world).0.reset_at, reset_at);
}

#[test]
fn readings_that_a_backup_brought_back_still_count_after_a_restore_of_the_roots() {
    let mut world = damaged_after_a_backup(50);
    play(&mut world, &[(Action::BackupRoots, 0), (RESTORE, 0)]);
    world.sites[1].disk().stray_files = 1;
    after(&mut world, START, 60_000);
    assert_eq!(world.shown.0.sources[1].readings, 6);
    after(&mut world, Action::RestoreRoots, 60_000);
    let Source { readings, reset_at, .. } = world.shown.0.sources[1];
    assert_eq!(readings, 6);
    after(&mut world, Action::Kill { node: DEPOT }, 0);
    world.sites[1].disk().stray_files = 0;
    after(&mut world, START, 60_000);
    assert_eq!(outcome(world).0.reset_at, reset_at);
}

#[test]
fn a_backup_brings_back_readings_though_the_damaged_files_were_removed_before_the_loss_was_listed() {
    let mut world = network(false);
    play(&mut world, &[(MEND, 5000), (CUT, 15_000)]);
    (0..5).for_each(|_| send(&mut world, 0, [0]));
    play(&mut world, &[(BACKUP, 0), (Action::Damage { depot: 1, percent: 50, batches: 1 }, 0)]);
    after(&mut world, Action::Kill { node: DEPOT }, 0);
    world.sites[1].disk().stray_files = -1;
    play(&mut world, &[(START, 0), (MEND, 30_000)]);
    assert_eq!(world.shown.0.sources[1].readings, 4);
    play(&mut world, &[(RESTORE, 0), (START, 0)]);
    world.run_for(60_000).unwrap_or_else(|error| panic!("after the backup, {error}"));
    assert_eq!(outcome(world).0.readings, 5);
}

#[test]
fn a_backup_from_before_a_restore_of_the_roots_brings_its_readings_back_without_the_damaged_files() {
    let mut world = damaged_after_a_backup(50);
    play(&mut world, &[(Action::BackupRoots, 0), (Action::RestoreRoots, 40_000), (RESTORE, 0)]);
    world.sites[1].disk().stray_files = 1;
    after(&mut world, START, 60_000);
    assert!(world.shown.0.sources[1].readings == 6, "a reading on the disk does not count");
}

#[test]
fn a_reading_that_a_backup_brings_back_is_in_latest_only_if_no_newer_one_has_counted() {
    for (percent, reads_again, is_latest) in
        [(50, false, false), (50, true, false), (80, false, true), (80, true, false)]
    {
        let mut world = damaged_after_a_backup(percent);
        if reads_again {
            send(&mut world, 0, [0]);
        }
        play(&mut world, &[(MEND, 10_000), (RESTORE, 0), (START, 60_000)]);
        let name = world.oracle.roster.depots[1].sensors[0].name.clone();
        let (source, _) = outcome(world);
        assert_eq!(source.readings, 6 + u64::from(reads_again));
        // A silence is dated by the log time of the reading in `latest`.
        assert_eq!(source.silent[&name] > source.reset_at, is_latest, "{percent} {reads_again}");
    }
}

#[test]
fn a_backup_brings_back_readings_that_were_damaged_between_a_reset_and_its_report() {
    let mut world = network(false);
    play(&mut world, &[(MEND, 5000), (CUT, 15_000)]);
    (0..10).for_each(|_| send(&mut world, 0, [0]));
    play(&mut world, &[(Action::Displace { depot: 1 }, 30_000), (Action::StopCopy { depot: 1 }, 0), (BACKUP, 0)]);
    after(&mut world, MEND, 0);
    let first_logged_to = world.sites[1].disk().tip().mark;
    while world.sites[1].disk().tip().mark == first_logged_to && world.now < HOUR {
        world.run_for(1).unwrap();
    }
    play(&mut world, &[(Action::Unplug { node: HOME }, 0), (Action::HubDisk { hub: 0, fault: DiskFault::Lost }, 1000)]);
    play(&mut world, &[(Action::Kill { node: DEPOT }, 0)]);
    world.sites[1].disk().destroy_branches();
    play(&mut world, &[(Action::Damage { depot: 1, percent: 40, batches: 3 }, 0), (START, 0)]);
    after(&mut world, Action::Start { node: HOME }, 60_000);
    let source = &world.shown.0.sources[1];
    assert!(source.readings < 10 && source.lost.len() == 1, "the backup has nothing to bring back: {source:?}");
    play(&mut world, &[(RESTORE, 0), (START, 60_000)]);
    assert!(world.shown.0.sources[1].readings == 10, "a reading on the disk does not count");
}

/// An image starts so long after the depot was stopped with a reading that it had not reported, and takes a newer one. Then the
/// depot's own disk is put back. Returns how many count.
fn counted_after_an_image_has_stood_in(pause: Millis) -> u64 {
    let mut world = network(false);
    send(&mut world, 0, [0]);
    play(&mut world, &[(MEND, 10_000), (BACKUP, 0), (CUT, 0)]);
    send(&mut world, 0, [0]);
    let image = world.sites[1].backup.take();
    after(&mut world, BACKUP, 0);
    let original = std::mem::replace(&mut world.sites[1].backup, image);
    play(&mut world, &[(MEND, 0), (RESTORE, pause), (START, 20_000)]);
    send(&mut world, 0, [0]);
    world.run_for(10_000).unwrap();
    assert_eq!(world.shown.0.sources[1].readings, 2);
    world.sites[1].backup = original;
    play(&mut world, &[(RESTORE, 0), (START, 60_000)]);
    world.shown.0.sources[1].readings
}

#[test]
fn a_depots_uncovered_readings_count_though_an_image_has_started_at_once_in_its_place() {
    assert_eq!(counted_after_an_image_has_stood_in(15_000), 3);
    assert!(counted_after_an_image_has_stood_in(0) == 3, "a reading is in doubt");
}

#[test]
fn a_reading_that_is_owed_to_the_archive_is_stored_though_the_roots_are_restored() {
    let mut world = network(false);
    send(&mut world, 0, [0]);
    play(&mut world, &[(MEND, 5000), (CUT, 0), (Action::Kill { node: HOME }, 0)]);
    play(
        &mut world,
        &[(Action::HubDisk { hub: 0, fault: DiskFault::Lost }, 0), (Action::Start { node: HOME }, 15_000)],
    );
    after(&mut world, Action::Displace { depot: 1 }, 96_000);
    play(&mut world, &[(Action::ArchiveDown { millis: 40_000 }, 0), (Action::StopCopy { depot: 1 }, 0)]);
    play(&mut world, &[(MEND, 30_000), (Action::BackupRoots, 4000)]);
    assert!(world.unstored(1) == 1 && world.shown.0.sources[1].archived_to > Some(EPOCH + 20_000));
    after(&mut world, Action::RestoreRoots, 60_000);
    come_to_rest(&mut world).unwrap();
    assert_eq!(world.unstored(1), 0);
}
