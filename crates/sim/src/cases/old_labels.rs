//! Plans in which a disk that has not heard of a relabel has excursions under the old labels.

use tiertrack_query::{Batch, Heard, Log, Millis, Profile, Reading, Record, Time, Version};
use tiertrack_root::{Change, Command};

use super::calm;
use super::fixtures::{self, COLD, WARM, WIPE, change, have_excursion, hushed, plan, read};
use super::resets::{BACKUP, CUT, MEND, RESTORE, START, play};
use crate::action::Action;
use crate::clock::{DAY, EPOCH, YEAR};
use crate::excursions::Rule;
use crate::oracle::Edit;
use crate::plan::Plan;
use crate::question::{Aggregate, Column, Condition, Question};
use crate::roster::Node;
use crate::trial::come_to_rest;
use crate::world::World;

pub(super) const RELABEL: Action = Action::Relabel { depot: 1, sensor: 0 };

/// It reads the labels that the first sensor began with, so that a change of either cuts a run.
pub(super) fn put_rule(world: &mut World, held_for: Millis) {
    let labels = &world.plan.roster.depots[1].sensors[0].labels;
    let own =
        Condition::And([Condition::Is(Column::Kind, labels.kind), Condition::Is(Column::Region, labels.region)].into());
    let parts = [Condition::Between(-100, 100), own];
    let (time, rule) = (world.control.time(world.now), Rule { condition: Condition::And(parts.into()), held_for });
    change(world, time, Change::PutRule { name: "x".into(), text: rule.text() }, Edit::Rule("x".into(), Some(rule)));
}

/// The first sensor has this period, and has read since its depot was backed up if it `has_read`.
fn with_an_image(period: Option<Millis>, has_read: bool) -> World {
    let mut plan = plan();
    plan.roster.depots[1].sensors[0].profiles = vec![(Some(0), Profile { period, ..Profile::default() })];
    let mut world = hushed(plan);
    put_rule(&mut world, 5000);
    play(&mut world, &[(MEND, 10_000), (BACKUP, 0)]);
    if has_read {
        read(&mut world, 0, -900_000, 5000);
    }
    world
}

/// The image has a whole excursion before it reaches a hub, and begins another. Its readings keep their labels, and
/// both must be listed by a rule that reads none, and the second goes on.
fn run_the_image(world: &mut World) {
    play(world, &[(CUT, 0), (RESTORE, 0), (START, 5000)]);
    let first = EPOCH + world.now + 10_000;
    have_excursion(world);
    let second = EPOCH + world.now;
    (0..2).for_each(|_| read(world, 0, WARM, 10_000));
    play(world, &[(MEND, 60_000)]);
    let listed = listed(world);
    assert_eq!(listed.len(), 2, "an excursion is never listed: {listed:?}");
    assert_eq!(listed[1], (first, Some(first + 20_000), false));
    assert_eq!(listed[0], (second, None, false));
}

fn restore_roots(world: &mut World) {
    let version = world.control.state.catalog().version;
    play(world, &[(Action::RestoreRoots, 30_000)]);
    assert_eq!(world.control.state.catalog().version, version);
}

/// Each excursion's start and end, and whether it was cut.
type Listed = Vec<(Time, Option<Time>, bool)>;

fn listed(world: &World) -> Listed {
    let record = world.control.state.excursions();
    record.newest_first(None, false).map(|(id, it)| (id.start, it.end, it.is_cut)).collect()
}

fn variants() -> impl Iterator<Item = (Option<Millis>, bool)> {
    [None, Some(60_000)].into_iter().flat_map(|period| [(period, true), (period, false)])
}

#[test]
fn a_rule_that_came_after_a_relabel_lists_an_old_copys_excursions() {
    for (period, has_read) in variants() {
        let mut world = with_an_image(period, has_read);
        play(&mut world, &[(RELABEL, 20_000)]);
        fixtures::put_rule(&mut world, 6000);
        world.run_for(10_000).unwrap();
        run_the_image(&mut world);
        come_to_rest(&mut world).unwrap();
    }
}

#[test]
fn an_old_copys_excursions_are_listed_at_a_sensor_that_was_relabelled_before_a_restore() {
    for ((period, has_read), is_applied_again) in variants().flat_map(|it| [(it, true), (it, false)]) {
        let mut world = with_an_image(period, has_read);
        fixtures::put_rule(&mut world, 5000);
        play(&mut world, &[(Action::BackupRoots, 0), (RELABEL, 20_000)]);
        restore_roots(&mut world);
        if is_applied_again {
            play(&mut world, &[(RELABEL, 20_000)]);
        }
        run_the_image(&mut world);
    }
}

#[test]
fn a_period_confirms_no_run_after_a_relabel_that_restored_roots_make_again() {
    let mut world = with_an_image(Some(60_000), true);
    play(&mut world, &[(Action::BackupRoots, 0)]);
    read(&mut world, 0, WARM, 100);
    play(&mut world, &[(RELABEL, 20_000)]);
    assert_eq!(listed(&world), []);
    restore_roots(&mut world);
    assert_eq!(listed(&world), []);
}

/// A door opens at a depot that is cut off and logs nothing else. It stays open for longer than the rule's `for`.
fn demand_an_open_door(world: &mut World, meanwhile: &[(Action, Millis)]) {
    let opened = EPOCH + world.now;
    read(world, 0, WARM, 15_000);
    play(world, meanwhile);
    let mended = EPOCH + world.now;
    play(world, &[(MEND, 60_000)]);
    let listed = listed(world);
    assert_eq!(listed.len(), 1, "an excursion is never listed after {meanwhile:?}");
    assert!(listed[0].0 == opened && listed[0].1 >= Some(mended) && listed[0].2, "{listed:?}");
    come_to_rest(world).unwrap();
}

#[test]
fn a_period_confirms_a_run_at_a_quiet_depot_that_has_yet_to_hear_of_an_edit() {
    let (retire, kill) = (Action::RetireSensor { depot: 1, sensor: 0 }, Action::Kill { node: Node::Depot(1) });
    for edit in [RELABEL, retire, Action::RelabelDepot { depot: 1 }] {
        for meanwhile in [&[(edit, 2000)][..], &[(kill, 0), (edit, 2000), (START, 5000)]] {
            let mut world = with_an_image(Some(60_000), true);
            play(&mut world, &[(CUT, 2000)]);
            demand_an_open_door(&mut world, meanwhile);
        }
    }
}

/// A door opens at a depot that is cut off, and is relabelled before the depot hears of that, with this done to the depot meanwhile.
fn demand_an_open_door_despite(trouble: impl Fn(&mut World), relief: impl Fn(&mut World)) {
    let mut world = with_an_image(Some(60_000), true);
    world.has_own_checker = true;
    play(&mut world, &[(CUT, 2000)]);
    let opened = EPOCH + world.now;
    read(&mut world, 0, WARM, 15_000);
    play(&mut world, &[(RELABEL, 2000)]);
    trouble(&mut world);
    play(&mut world, &[(MEND, 30_000)]);
    relief(&mut world);
    world.run_for(30_000).unwrap();
    let listed = listed(&world);
    assert!(matches!(listed[..], [(start, Some(_), true)] if start == opened), "it is never listed: {listed:?}");
}

#[test]
fn a_period_confirms_a_run_though_the_depot_hears_of_an_edit_after_damage_to_the_end_of_its_log() {
    demand_an_open_door_despite(|world| world.sites[1].disk().cut_at_end(), |_| ());
}

/// Nothing may be reported on the strength of a seal that a restart would forget.
#[test]
fn a_period_confirms_a_run_though_the_depot_hears_of_an_edit_when_it_cannot_seal_its_log() {
    for (is_full, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let trouble = |world: &mut World| {
            let disk = world.sites[1].disk();
            (disk.refuses_seals, disk.full, disk.has_reserve) = (true, is_full, false);
        };
        demand_an_open_door_despite(trouble, |world| {
            let (covered, disk) = (world.control.state.cursor(1).time, world.sites[1].disk());
            assert!(!is_full || Some(covered - 1200) <= disk.last_time(), "a seal in memory is reported");
            (disk.refuses_seals, disk.full) = (false, false);
            play(world, &[(Action::Reboot { depot: 1, error: 0 }, 0)][..usize::from(restarts)]);
        });
    }
}

/// The depot boots two days on. The root boots with no time beside a hub, and waits for a hub that is off. It does so again when the depot has
/// held out for as long as it will.
#[test]
fn a_period_confirms_a_run_though_the_depot_hears_of_an_edit_from_a_root_that_lacks_the_time() {
    let mut plan = Plan { true_clocks: false, ..calm(2, 2) };
    plan.roster.depots[1].sensors[0].profiles = vec![(Some(0), Profile { period: Some(60_000), ..Profile::default() })];
    let mut world = hushed(plan);
    world.has_own_checker = true;
    put_rule(&mut world, 5000);
    play(&mut world, &[(MEND, 10_000), (CUT, 2000)]);
    read(&mut world, 0, WARM, 100);
    let boot_root_and_hub = |world: &mut World| {
        let (root, node) = (Action::BootYearsOut { node: Node::Root(0), error: -3 * YEAR }, Node::Hub(0));
        play(world, &[(Action::Kill { node }, 0), (root, 0), (Action::Start { node }, 0), (MEND, 0)]);
    };
    play(&mut world, &[Node::Depot(1), Node::Hub(1)].map(|node| (Action::Kill { node }, 0)));
    play(&mut world, &[(RELABEL, 10_000)]);
    boot_root_and_hub(&mut world);
    play(
        &mut world,
        &[(Action::Reboot { depot: 1, error: 2 * DAY }, 3000), (CUT, 0), (Action::Kill { node: Node::Hub(0) }, 30_000)],
    );
    boot_root_and_hub(&mut world);
    world.run_for(90_000).unwrap();
    assert!(world.control.state.cursor(1).time > EPOCH + DAY, "the depot has heard the time after all");
    assert_eq!(listed(&world).len(), 1, "it is never listed");
}

#[test]
fn a_period_confirms_a_run_at_a_quiet_depot_though_restored_roots_give_its_fleets_version_to_a_relabel() {
    // An edit at another depot changes only the version of this one's fleet.
    for (depot, is_quiet) in [(0, true), (0, false), (1, true), (1, false)] {
        let mut world = with_an_image(Some(60_000), true);
        world.has_own_checker = true;
        // A depot goes on sealing until it has given up its link, and such a seal would confirm the run.
        let cut = (CUT, if is_quiet { 30_000 } else { 2000 });
        play(&mut world, &[(Action::BackupRoots, 0), (Action::Relabel { depot, sensor: 1 }, 20_000), cut]);
        read(&mut world, 0, WARM, 15_000);
        let fleet = world.control.state.cursor(1).fleet;
        let hub = Node::Hub(0);
        (world.histories.may_be_lost, world.control.next_file) = (true, Some(Default::default()));
        play(&mut world, &[(Action::Kill { node: hub }, 0), (Action::RestoreRoots, 30_000)]);
        let change = Change::GiveUpOnHubs(vec![hub.to_string()]);
        world.control.administer(world.now, Command::Admin { who: "operator".into(), time: 0, change }, None);
        play(&mut world, &[(Action::Mend { node: hub }, 1000), (RELABEL, 2000), (Action::Start { node: hub }, 0)]);
        assert_eq!(world.control.state.catalog().compiler().layout(1).fleet, fleet);
        let mended = EPOCH + world.now;
        play(&mut world, &[(MEND, 60_000)]);
        // The lost edit was of this depot's own sensors.
        if depot == 1 {
            assert!(world.control.state.is_held(1) && listed(&world).is_empty());
            continue;
        }
        let listed = listed(&world);
        assert_eq!(listed.len(), 1, "it is never listed");
        assert!(listed[0].1 >= Some(mended) && listed[0].2, "{listed:?}");
    }
}

/// Damage takes one uncovered reading before a run begins. The run is covered, and 20 s short of its rule's time when the depot's
/// backup, which has every reading, is put back, if it is. Returns how many excursions are listed.
fn listed_after_damage(is_put_back: bool) -> usize {
    let mut world = with_an_image(Some(600_000), false);
    world.has_own_checker = true;
    put_rule(&mut world, 50_000);
    play(&mut world, &[(MEND, 10_000), (CUT, 15_000)]);
    (0..2).for_each(|_| read(&mut world, 0, -900_000, 1000));
    let damaged = world.sites[1].disk().tip().last[0].as_ref().unwrap().logged_at;
    read(&mut world, 0, -900_000, 1000);
    read(&mut world, 0, WARM, 100);
    play(&mut world, &[(BACKUP, 0), (Action::Kill { node: Node::Depot(1) }, 0)]);
    world.sites[1].disk().damage(damaged - 1, damaged).unwrap();
    play(&mut world, &[(MEND, 0), (START, 30_000)]);
    play(&mut world, if is_put_back { &[(RESTORE, 0), (START, 120_000)] } else { &[(MEND, 120_000)] });
    assert_eq!(world.control.state.cursor(1).readings, 3 + u64::from(is_put_back));
    listed(&world).len()
}

#[test]
fn a_backup_that_brings_back_lost_readings_drops_no_run_that_had_yet_to_be_confirmed() {
    assert_eq!(listed_after_damage(false), 1);
    assert_eq!(listed_after_damage(true), 1, "the excursion is never listed");
}

#[test]
fn a_period_confirms_a_run_only_if_it_had_lasted_when_its_depot_heard_that_it_was_retired() {
    let cases = [(0, 0, 1000), (0, 0, 15_000), (40_000, 1, 1000), (40_000, 1, 15_000)];
    for ((open_for, count, away_for), restarts) in cases.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut world, node) = (with_an_image(Some(60_000), true), Node::Depot(1));
        world.has_own_checker = true;
        put_rule(&mut world, 30_000);
        play(&mut world, &[(MEND, 10_000), (CUT, 2000)]);
        read(&mut world, 0, WARM, open_for);
        play(&mut world, &[(Action::Retire { node }, away_for), (MEND, 90_000)]);
        assert!(world.sites[1].process.as_ref().unwrap().config().unwrap().is_retired());
        play(&mut world, &[(Action::Reboot { depot: 1, error: 0 }, 5000)][..usize::from(restarts)]);
        play(&mut world, &[(Action::BringBack { node }, 60_000)]);
        assert_eq!(listed(&world).len(), count, "{open_for} {away_for} {restarts}");
    }
}

/// A door stays open at a depot that is cut off. The depot is retired, hears of that with an open cut in its log, and is brought back.
fn retire_after_damage(restarts: bool) {
    let (mut world, node) = (with_an_image(Some(60_000), true), Node::Depot(1));
    world.has_own_checker = true;
    play(&mut world, &[(CUT, 30_000)]);
    read(&mut world, 0, WARM, 15_000);
    world.sites[1].disk().cut_at_end();
    play(&mut world, &[(Action::Retire { node }, 15_000), (MEND, 90_000)]);
    assert!(world.sites[1].process.as_ref().unwrap().config().unwrap().is_retired());
    play(&mut world, &[(Action::Reboot { depot: 1, error: 0 }, 5000)][..usize::from(restarts)]);
    play(&mut world, &[(Action::BringBack { node }, 60_000)]);
    assert_eq!(listed(&world).len(), 1, "it is never listed");
}

#[test]
fn a_period_confirms_a_run_though_the_depot_hears_of_its_retirement_after_damage_to_the_end_of_its_log() {
    retire_after_damage(false);
}

#[test]
fn a_period_confirms_a_run_at_a_damaged_depot_that_restarts_while_it_is_retired() {
    retire_after_damage(true);
}

/// A run's first reading is covered. Its depot is cut off, logs the rest of the excursion, and is perhaps retired and brought back.
fn finish_a_covered_run_in_an_outage(is_retired: bool) {
    let (mut world, node) = (with_an_image(None, true), Node::Depot(1));
    world.has_own_checker = true;
    let opened = EPOCH + world.now;
    read(&mut world, 0, WARM, 3000);
    assert_eq!(world.control.state.cursor(1).readings, 2);
    play(&mut world, &[(CUT, 20_000)]);
    read(&mut world, 0, WARM, 2000);
    read(&mut world, 0, -900_000, 2000);
    if is_retired {
        play(&mut world, &[(Action::Retire { node }, 15_000), (MEND, 90_000), (Action::BringBack { node }, 0)]);
    }
    play(&mut world, &[(MEND, 60_000)]);
    assert_eq!(world.control.state.cursor(1).readings, 4);
    assert_eq!(listed(&world), [(opened, Some(opened + 25_000), false)], "it is never listed");
}

#[test]
fn a_run_that_begins_before_an_outage_and_ends_in_it_is_listed() {
    finish_a_covered_run_in_an_outage(false);
}

#[test]
fn a_run_that_began_before_an_outage_is_listed_if_its_depot_is_retired_and_brought_back() {
    finish_a_covered_run_in_an_outage(true);
}

#[test]
fn a_period_confirms_a_run_at_a_quiet_old_copy_that_has_yet_to_hear_of_a_relabel() {
    for has_read in [false, true] {
        let mut world = with_an_image(Some(60_000), has_read);
        fixtures::put_rule(&mut world, 5000);
        play(&mut world, &[(RELABEL, 20_000), (CUT, 0), (RESTORE, 0), (START, 5000)]);
        let opened = EPOCH + world.now;
        read(&mut world, 0, WARM, 15_000);
        play(&mut world, &[(MEND, 60_000)]);
        assert_eq!(listed(&world), [(opened, None, false)]);
        come_to_rest(&mut world).unwrap();
    }
}

#[test]
fn an_old_copy_confirms_no_run_that_a_relabel_has_cut_short() {
    let mut world = with_an_image(Some(60_000), true);
    put_rule(&mut world, 19_000);
    world.run_for(10_000).unwrap();
    read(&mut world, 0, WARM, 2000);
    play(&mut world, &[(BACKUP, 0), (RELABEL, 10_000), (CUT, 0), (RESTORE, 0), (START, 60_000), (MEND, 60_000)]);
    assert_eq!(listed(&world), []);
}

#[test]
fn an_old_copy_that_reads_another_sensor_confirms_no_run_that_a_relabel_has_cut_short() {
    let mut world = with_an_image(Some(60_000), true);
    put_rule(&mut world, 19_000);
    world.run_for(10_000).unwrap();
    read(&mut world, 0, WARM, 2000);
    play(&mut world, &[(BACKUP, 0), (RELABEL, 10_000), (CUT, 0), (RESTORE, 0), (START, 30_000)]);
    let batch = [Reading { sensor: 1, time: EPOCH + world.now, value: -900_000 }];
    world.send(1, &batch).unwrap();
    world.has_own_checker = true;
    play(&mut world, &[(MEND, 60_000)]);
    assert_eq!(listed(&world), [], "a run that was cut short is listed");
}

/// The roots are backed up, and then the depot. The first sensor then has an excursion, is relabelled, and reads on. A query counts each kind.
fn relabelled_since_a_backup(plan: Plan) -> World {
    let by_kind = Question { group_by: [Column::Kind].into(), ..fixtures::count(DAY) };
    let mut world = hushed(Plan { questions: [("q0".into(), by_kind)].into(), ..plan });
    put_rule(&mut world, 5000);
    world.run_for(10_000).unwrap();
    read(&mut world, 0, COLD, 10_000);
    play(&mut world, &[(Action::BackupRoots, 5000)]);
    play(&mut world, &[(BACKUP, 0)]);
    have_excursion(&mut world);
    play(&mut world, &[(RELABEL, 20_000)]);
    (0..3).for_each(|_| read(&mut world, 0, COLD, 10_000));
    world
}

fn shown(world: &mut World) -> (Vec<String>, Listed) {
    let counts = fixtures::all_rows(world, 0).into_iter().map(|row| format!("{:?}: {:?}", row.group, row.value));
    (Vec::from_iter(counts), listed(world))
}

/// Demands the same counts and excursions after these actions as before.
fn demand_the_same_labels(world: &mut World, actions: &[(Action, Millis)]) {
    let before = shown(world);
    assert_eq!(before.1.len(), 1);
    play(world, actions);
    assert_eq!(shown(world), before, "readings count under other labels");
    come_to_rest(world).unwrap();
}

#[test]
fn readings_keep_their_labels_after_a_restore_and_a_lost_disk() {
    let mut world = relabelled_since_a_backup(plan());
    demand_the_same_labels(&mut world, &[(WIPE, 0), (Action::RestoreRoots, 0), (START, 60_000)]);
}

#[test]
fn readings_keep_their_labels_after_a_restore_between_lost_disks() {
    let mut world = relabelled_since_a_backup(plan());
    let both = [(WIPE, 0), (Action::RestoreRoots, 0), (START, 60_000)];
    demand_the_same_labels(&mut world, &[&[(WIPE, 0), (START, 40_000)][..], &both, &both].concat());
}

#[test]
fn readings_keep_their_labels_after_a_restore_and_an_image_that_fits_it() {
    let mut world = relabelled_since_a_backup(plan());
    demand_the_same_labels(&mut world, &[(RESTORE, 0), (Action::RestoreRoots, 0), (START, 60_000)]);
}

#[test]
fn readings_keep_their_labels_after_a_restore_and_an_image_whenever_the_depot_crashes() {
    for millis in (0..6000).step_by(150) {
        let mut world = relabelled_since_a_backup(plan());
        let crash = (Action::Reboot { depot: 1, error: 0 }, 60_000);
        demand_the_same_labels(&mut world, &[(RESTORE, 0), (Action::RestoreRoots, 0), (START, millis), crash]);
    }
}

#[test]
fn readings_keep_their_labels_after_a_restore_and_damage_to_the_end_of_an_image() {
    let mut world = relabelled_since_a_backup(plan());
    play(&mut world, &[(RESTORE, 0)]);
    world.sites[1].disk().cut_at_end();
    let before = shown(&mut world);
    world.has_own_checker = true;
    play(&mut world, &[(Action::RestoreRoots, 0), (START, 60_000)]);
    assert_eq!(shown(&mut world), before);
}

#[test]
fn readings_keep_their_labels_after_a_lost_disk_and_a_restore_to_before_the_first_report() {
    let by_kind = Question { group_by: [Column::Kind].into(), ..fixtures::count(DAY) };
    let mut world = World::new(Plan { questions: [("q0".into(), by_kind)].into(), ..plan() }, false).unwrap();
    world.feeding = false;
    play(&mut world, &[(CUT, 20_000)]);
    put_rule(&mut world, 5000);
    play(&mut world, &[(Action::BackupRoots, 5000), (MEND, 30_000)]);
    have_excursion(&mut world);
    play(&mut world, &[(RELABEL, 20_000)]);
    read(&mut world, 0, COLD, 10_000);
    demand_the_same_labels(&mut world, &[(WIPE, 0), (Action::RestoreRoots, 0), (START, 60_000)]);
}

#[test]
fn the_runs_of_a_deleted_rule_are_listed_again_after_a_restore_and_a_lost_disk() {
    for loss in [WIPE, RESTORE] {
        let mut world = hushed(Plan { questions: [("q0".into(), fixtures::count(DAY))].into(), ..plan() });
        put_rule(&mut world, 5000);
        read(&mut world, 0, COLD, 10_000);
        play(&mut world, &[(Action::BackupRoots, 5000), (BACKUP, 0)]);
        have_excursion(&mut world);
        fixtures::delete_rule(&mut world);
        world.run_for(10_000).unwrap();
        have_excursion(&mut world);
        demand_the_same_labels(&mut world, &[(loss, 0), (Action::RestoreRoots, 0), (START, 60_000)]);
    }
}

/// A step of a catch-up stops where a rule ends.
#[test]
fn readings_keep_their_labels_if_the_disk_is_lost_between_two_steps_of_a_catch_up() {
    let mut between = 0;
    for (millis, loss) in (0..9000).step_by(100).zip([WIPE, RESTORE].into_iter().cycle()) {
        let by_kind = Question { group_by: [Column::Kind].into(), ..fixtures::count(DAY) };
        let mut world = hushed(Plan { questions: [("q0".into(), by_kind)].into(), ..plan() });
        put_rule(&mut world, 6000);
        read(&mut world, 0, COLD, 10_000);
        play(&mut world, &[(Action::BackupRoots, 5000), (BACKUP, 0)]);
        read(&mut world, 0, COLD, 5000);
        put_rule(&mut world, 5000);
        world.run_for(10_000).unwrap();
        let rest_from = EPOCH + world.now;
        have_excursion(&mut world);
        play(&mut world, &[(RELABEL, 20_000)]);
        read(&mut world, 0, COLD, 10_000);
        let before = shown(&mut world);

        let slow = Action::Cut { node: Node::Depot(1), other: None, delay: Some(250), deaf: false, mute: false };
        play(&mut world, &[(slow, 0), (Action::RestoreRoots, 0)]);
        let restored_to = world.control.state.cursor(1).time;
        world.run_for(millis).unwrap();
        play(&mut world, &[(loss, 15_000)]);
        between += usize::from((restored_to + 1..rest_from).contains(&world.control.state.cursor(1).time));
        play(&mut world, &[(MEND, 0), (START, 60_000)]);
        assert_eq!(shown(&mut world), before, "readings count under other labels after {millis} ms");
        come_to_rest(&mut world).unwrap();
    }
    assert!(between >= 2, "only {between} disks were lost between the steps");
}

/// The readings between the two must take neither the first labels nor the last.
#[test]
fn readings_keep_their_labels_after_two_relabels_a_restore_and_a_lost_disk() {
    for loss in [WIPE, RESTORE] {
        let mut world = relabelled_since_a_backup(plan());
        play(&mut world, &[(RELABEL, 20_000)]);
        read(&mut world, 0, COLD, 10_000);
        demand_the_same_labels(&mut world, &[(loss, 0), (Action::RestoreRoots, 0), (START, 90_000)]);
    }
}

/// The hub that has the depot's log lacks the relabel, which the other brings back later.
#[test]
fn strays_of_a_fleet_that_restored_roots_lacked_count_once_it_is_back() {
    let mut world = relabelled_since_a_backup(Plan { true_clocks: false, ..calm(2, 2) });
    let (readings, [first, second]) = (world.control.state.cursor(1).readings, [0, 1].map(Node::Hub));
    play(&mut world, &[(WIPE, 0), (Action::Kill { node: first }, 0), (Action::Kill { node: second }, 0)]);
    world.histories.at_hubs.remove(&1);
    world.has_own_checker = true;
    play(&mut world, &[(Action::RestoreRoots, 0), (Action::Start { node: second }, 0), (START, 60_000)]);
    assert!(world.control.state.cursor(1).is_restored, "something has counted without the relabel");
    play(&mut world, &[(Action::Start { node: first }, 60_000)]);
    assert_eq!(world.control.state.cursor(1).readings, readings);
}

#[test]
fn readings_keep_their_labels_after_a_restore_though_their_hubs_are_down_at_first() {
    let mut world = relabelled_since_a_backup(Plan { true_clocks: false, has_archive: false, ..calm(2, 2) });
    let ([first, second], fault) = ([0, 1].map(Node::Hub), crate::hub_disks::DiskFault::Lost);
    let down = [WIPE, Action::Kill { node: first }, Action::Kill { node: second }, Action::HubDisk { hub: 0, fault }];
    let up = [(Action::RestoreRoots, 0), (Action::Start { node: first }, 0), (START, 60_000)];
    let last = [(Action::Start { node: second }, 60_000)];
    demand_the_same_labels(&mut world, &[&down.map(|action| (action, 0))[..], &up, &last].concat());
}

#[test]
fn a_reading_that_an_old_image_takes_before_it_links_keeps_its_labels_in_every_query() {
    let mut world = with_an_image(None, true);
    play(&mut world, &[(RELABEL, 20_000)]);
    let time = world.control.time(world.now);
    super::fixtures::put_query(&mut world, time, super::fixtures::count(10_000));
    world.run_for(20_000).unwrap();
    play(&mut world, &[(CUT, 0), (RESTORE, 0), (START, 5000)]);
    let batch = [Reading { sensor: 0, time: EPOCH + world.now, value: COLD }];
    let receipt = world.send_to(Node::Depot(1), &batch).unwrap().unwrap();
    play(&mut world, &[(MEND, 60_000)]);
    come_to_rest(&mut world).unwrap();
    let counted =
        world.oracle.truths[1].facts.iter().find(|it| it.logged.reading.time == batch[0].time).unwrap().logged;
    assert_eq!(Some(counted.logged_at), receipt.logged_at);
    assert_eq!(counted.reading, batch[0], "under other labels than its receipt's");
    assert!(world.control.state.catalog().depots[1].revived.contains_key(&0));
}

/// A new disk logs this if it is rebuilt to the restored cursor, and the old disk's last report then turns up.
#[test]
fn an_image_that_hears_of_a_restore_does_not_make_its_log_forget_the_relabels_since() {
    let mut world = with_an_image(None, true);
    play(&mut world, &[(Action::BackupRoots, 0), (Action::RestoreRoots, 30_000), (RELABEL, 10_000)]);
    read(&mut world, 0, COLD, 10_000);
    let (relabelled, facts) = (EPOCH + world.now, world.sites[1].log().tip().facts.clone());
    play(&mut world, &[(RESTORE, 15_000), (Action::PutQuery { number: 3, seed: 1 }, 1000)]);
    let heard = facts.last_heard().unwrap();
    let others = vec![
        Record::NewRoots { id: facts.roots, shared: heard.fleet - 1 },
        Record::Heard(Heard { version: heard.version + 1, ..heard }),
    ];
    let batch = Batch { logged_at: relabelled + 10_000, boot: 7, readings: Vec::new(), others };
    world.sites[1].disk().append_batch(batch).unwrap();
    play(&mut world, &[(START, 40_000)]);
    assert_eq!(world.sites[1].log().tip().facts.fleet_at(relabelled), Some(heard.fleet));
    come_to_rest(&mut world).unwrap();
}

#[test]
fn a_log_keeps_its_relabels_when_roots_that_cover_nothing_undo_its_break() {
    let mut world = with_an_image(None, true);
    let lose = |hub| {
        let (node, fault) = (Node::Hub(hub), crate::hub_disks::DiskFault::Lost);
        [Action::Kill { node }, Action::HubDisk { hub, fault }, Action::Start { node }].map(|action| (action, 0))
    };
    play(&mut world, &[&[(WIPE, 0), (RELABEL, 1000)][..], &lose(0), &[(START, 60_000)]].concat());
    read(&mut world, 0, COLD, 10_000);
    let (relabelled, cursor) = (EPOCH + world.now - 5000, world.control.state.cursor(1));
    assert!(cursor.broke_at.is_some());
    play(&mut world, &[(Action::RestoreRoots, 60_000)]);
    read(&mut world, 0, COLD, 10_000);
    assert_eq!(world.sites[1].log().tip().facts.fleet_at(relabelled), Some(cursor.fleet));
    come_to_rest(&mut world).unwrap();
}

/// The new disk logs how its roots follow the backup's, and only then takes back the log that other roots had counted in between.
#[test]
fn a_reading_that_a_new_disk_takes_before_its_sequel_changes_no_earlier_readings_fleet() {
    let mut world = hushed(plan());
    read(&mut world, 0, COLD, 5000);
    play(&mut world, &[(Action::BackupRoots, 0)]);
    restore_roots(&mut world);
    play(&mut world, &[(RELABEL, 10_000)]);
    read(&mut world, 0, COLD, 5000);
    let logged_by = EPOCH + world.now;
    let fleet_then = |world: &mut World| world.sites[1].disk().tip().facts.fleet_at(logged_by);
    let fleet = fleet_then(&mut world);
    assert!(fleet > Some(0));

    play(&mut world, &[(WIPE, 0)]);
    restore_roots(&mut world);
    play(&mut world, &[(RELABEL, 10_000), (START, 0)]);
    let has_no_log = |world: &mut World| world.run_for(1).map(|()| world.sites[1].disk().last_time().is_none());
    assert!((0..60_000).any(|_| !has_no_log(&mut world).unwrap()));
    world.run_for(1).unwrap();
    read(&mut world, 0, COLD, 30_000);
    assert_eq!(fleet_then(&mut world), fleet);
    come_to_rest(&mut world).unwrap();
}

#[test]
fn readings_that_are_passed_on_keep_the_labels_of_their_time() {
    let mut world = with_an_image(None, false);
    play(&mut world, &[(CUT, 0), (Action::MoveSensor { depot: 1, sensor: 0, to: 0 }, 10_000)]);
    let sensor = world.oracle.roster.depots[0].sensors.len() - 1;
    read(&mut world, 0, COLD, 10_000);
    play(&mut world, &[(Action::Relabel { depot: 0, sensor }, 10_000), (MEND, 60_000)]);
    come_to_rest(&mut world).unwrap();
    let numbers = Vec::from_iter(world.oracle.truths[0].facts.iter().map(|it| usize::from(it.logged.reading.sensor)));
    assert_eq!(numbers, [sensor]);
}

#[test]
fn readings_from_after_an_undone_move_count_for_the_owner_of_their_time() {
    let mut world = with_an_image(None, true);
    let [there, back] = [0, 1].map(|depot| world.oracle.roster.depots[depot].sensors.len());
    let moves =
        [Action::MoveSensor { depot: 1, sensor: 0, to: 0 }, Action::MoveSensor { depot: 0, sensor: there, to: 1 }];
    play(&mut world, &[(CUT, 0), (moves[0], 5000), (moves[1], 5000)]);
    read(&mut world, 0, COLD, 5000);
    play(&mut world, &[(Action::Relabel { depot: 1, sensor: back }, 5000), (MEND, 60_000)]);
    come_to_rest(&mut world).unwrap();
    let numbers = Vec::from_iter(world.oracle.truths[1].facts.iter().map(|it| usize::from(it.logged.reading.sensor)));
    assert_eq!(numbers, [0, back]);
}

/// The first sensor leaves its depot, which is cut off, and uploads a reading of that time to the first depot. That is pending when
/// `meanwhile` is done to it there. Returns the depot and the number that it counts under, and those that it was first given.
fn after_a_pending_upload(meanwhile: impl Fn(usize) -> Vec<Action>) -> [(usize, usize); 2] {
    let mut world = hushed(Plan { true_clocks: true, ..calm(1, 3) });
    let (time, first) = (EPOCH + world.now, world.oracle.roster.depots[0].sensors.len());
    play(&mut world, &[(CUT, 5000), (Action::MoveSensor { depot: 1, sensor: 0, to: 0 }, 10_000)]);
    world.send(0, &[Reading { sensor: first as u16, time, value: WARM }]).unwrap();
    meanwhile(first).into_iter().for_each(|action| play(&mut world, &[(action, 10_000)]));
    play(&mut world, &[(MEND, 60_000)]);
    come_to_rest(&mut world).unwrap();
    let (depot, truth) = world.oracle.truths.iter().enumerate().find(|it| !it.1.facts.is_empty()).unwrap();
    [(depot, truth.facts[0].logged.reading.sensor.into()), (0, first)]
}

#[test]
fn a_pending_upload_keeps_its_labels_though_its_sensor_changes_hands_meanwhile() {
    let stories: [fn(usize) -> Vec<Action>; 4] = [
        |sensor| vec![Action::MoveSensor { depot: 0, sensor, to: 2 }],
        |sensor| vec![Action::MoveSensor { depot: 0, sensor, to: 1 }],
        |sensor| {
            vec![Action::MoveSensor { depot: 0, sensor, to: 2 }, Action::MoveSensor { depot: 2, sensor: 2, to: 0 }]
        },
        |sensor| vec![Action::RetireSensor { depot: 0, sensor }, Action::BringBackSensor { depot: 0, sensor }],
    ];
    for (no, story) in stories.into_iter().enumerate() {
        let [counted, given] = after_a_pending_upload(story);
        assert_eq!(counted, given, "story {no}");
    }
}

#[test]
fn log_that_is_ahead_keeps_its_labels_after_a_restore_and_a_lost_disk() {
    let mut world = with_an_image(None, false);
    let boot = |error| (Action::Reboot { depot: 1, error }, 20_000);
    play(&mut world, &[(Action::BackupRoots, 1000), boot(900_000), boot(0)]);
    read(&mut world, 0, COLD, 10_000);
    play(&mut world, &[(RELABEL, 20_000), (WIPE, 0), (Action::RestoreRoots, 0), (START, 90_000)]);
    let tip = world.sites[1].log().tip().clone();
    assert!(tip.readings() == 1 && tip.last_of(0).is_some(), "it has other labels: {:?}", tip.last);
}

#[test]
fn an_old_images_reading_leaves_a_relabelled_sensor_in_latest() {
    let latest = Question { every: None, ..fixtures::count(DAY) };
    let mut world = hushed(Plan { questions: [("q0".into(), latest)].into(), ..plan() });
    play(&mut world, &[(MEND, 10_000), (BACKUP, 0), (RELABEL, 20_000)]);
    read(&mut world, 0, WARM, 60_000);
    let before = shown(&mut world);
    play(&mut world, &[(CUT, 0), (RESTORE, 0), (START, 5000)]);
    read(&mut world, 0, WARM, 1000);
    play(&mut world, &[(MEND, 60_000)]);
    assert_eq!(shown(&mut world), before, "the sensor has left `latest`");
}

/// The oracle checks each row. The query comes last in one run, so that the depot has to search for `previous`.
#[test]
fn an_old_images_reading_is_a_relabelled_sensors_latest_with_its_own_previous() {
    let condition = Some(Condition::Previous(std::cmp::Ordering::Greater, 1));
    let question = Question { every: None, aggregate: Aggregate::Sum, condition, ..fixtures::count(DAY) };
    for is_added_last in [false, true] {
        let mut world = hushed(plan());
        let add = |world: &mut World| fixtures::put_query(world, EPOCH + world.now, question.clone());
        (!is_added_last).then(|| add(&mut world));
        play(&mut world, &[(MEND, 10_000), (BACKUP, 0), (RELABEL, 20_000)]);
        read(&mut world, 0, 0, 60_000);
        play(&mut world, &[(CUT, 0), (RESTORE, 0), (START, 5000)]);
        [5000, 7000].into_iter().for_each(|value| read(&mut world, 0, value, 1000));
        play(&mut world, &[(MEND, 60_000)]);
        is_added_last.then(|| add(&mut world));
        world.run_for(30_000).unwrap();
        assert_eq!(fixtures::all_rows(&mut world, 1)[0].value, Some(7.0));
    }
}

#[test]
fn a_restore_keeps_the_ends_of_an_old_images_runs_under_old_labels() {
    let (relabel, back_up) = ((RELABEL, 20_000), (Action::BackupRoots, 1000));
    for (first, is_warm) in
        [[relabel, back_up], [back_up, relabel]].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut world = with_an_image(None, true);
        world.has_own_checker = true;
        world.add_vault();
        // The relabel itself then cuts a run.
        (0..2).filter(|_| is_warm).for_each(|_| read(&mut world, 0, WARM, 10_000));
        play(&mut world, &first);
        if is_warm {
            read(&mut world, 0, COLD, 5000);
        }
        play(&mut world, &[(CUT, 0), (RESTORE, 0), (START, 5000)]);
        (0..3).for_each(|_| read(&mut world, 0, WARM, 10_000));
        play(&mut world, &[(MEND, 60_000)]);
        let before = listed(&world);
        assert!(matches!(before[..], [(_, Some(_), true), ..]), "{before:?}");
        assert_eq!(before.len(), 1 + usize::from(is_warm));
        for _ in 0..2 {
            play(&mut world, &[(Action::RestoreRoots, 90_000)]);
            assert_eq!(listed(&world), before, "its end has moved: {first:?}, {is_warm}");
        }
    }
}

/// The image is put back, and takes these readings before it reaches a hub.
fn read_as_the_image(world: &mut World, values: &[i64]) {
    play(world, &[(CUT, 0), (RESTORE, 0), (START, 5000)]);
    values.iter().for_each(|&value| read(world, 0, value, 10_000));
    play(world, &[(MEND, 60_000)]);
}

/// A run that began after the image was taken is listed, and is open.
fn with_an_image_and_a_run() -> World {
    let mut world = with_an_image(None, true);
    world.has_own_checker = true;
    (0..2).for_each(|_| read(&mut world, 0, WARM, 10_000));
    assert!(matches!(listed(&world)[..], [(_, None, false)]));
    world
}

#[test]
fn an_old_images_warm_readings_are_in_an_excursion_though_a_relabel_has_cut_a_run() {
    let mut world = with_an_image_and_a_run();
    play(&mut world, &[(RELABEL, 20_000)]);
    let (counted, put_back) = (world.sites[1].log().tip().readings(), EPOCH + world.now);
    read_as_the_image(&mut world, &[WARM; 3]);
    assert_eq!(world.sites[1].log().tip().readings(), counted + 3);
    let listed = listed(&world);
    assert!(listed.iter().any(|it| it.1 > Some(put_back + 5000)), "warm readings are in no excursion: {listed:?}");
}

#[test]
fn a_restore_from_a_vault_keeps_two_runs_of_an_old_image_apart() {
    let mut world = with_an_image(None, true);
    world.has_own_checker = true;
    play(&mut world, &[(RELABEL, 20_000), (Action::BackupRoots, 1000)]);
    for _ in 0..2 {
        read_as_the_image(&mut world, &[COLD, WARM, WARM, WARM]);
        read(&mut world, 0, COLD, 5000);
    }
    let before = listed(&world);
    assert!(matches!(before[..], [(_, Some(_), true), (_, Some(_), true)]), "{before:?}");
    world.add_vault();
    play(&mut world, &[(Action::RestoreRoots, 90_000)]);
    assert_eq!(listed(&world), before, "a restore has changed an old image's runs");
}

#[test]
fn a_restore_from_a_vault_keeps_a_relabels_cut_before_an_old_images_cold_reading() {
    let mut world = with_an_image_and_a_run();
    play(&mut world, &[(Action::BackupRoots, 1000), (RELABEL, 20_000)]);
    read_as_the_image(&mut world, &[COLD]);
    let before = listed(&world);
    assert!(matches!(before[..], [(_, Some(_), true)]), "{before:?}");
    world.add_vault();
    play(&mut world, &[(Action::RestoreRoots, 90_000)]);
    assert_eq!(listed(&world), before, "a restore has moved the relabel's cut");
}

/// The fleet that the archive gives for each of the second depot's readings that is dated from `since`.
fn fleets_of_readings(world: &World, since: Time) -> Vec<Version> {
    let (log, mut fleets) = (world.sites[1].log(), Vec::new());
    let mut visit = |_, batch: &Batch| {
        let said = batch
            .others
            .iter()
            .find_map(|it| if let Record::TakenUnder { fleet, .. } = it { Some(*fleet) } else { None });
        let fleet = said.or(log.tip().facts.fleet_at(batch.logged_at));
        fleets.extend(batch.counted().filter(|it| it.time >= since).filter_map(|_| fleet));
        std::ops::ControlFlow::Continue(())
    };
    log.batches(-1, Time::MAX, &mut visit).unwrap();
    fleets
}

/// Returns the time of a reading that an image took, after two changes of another sensor that it had not heard of.
fn take_a_reading_as_an_old_image(world: &mut World) -> Time {
    let another = (Action::Relabel { depot: 1, sensor: 1 }, 20_000);
    play(world, &[(MEND, 10_000), (BACKUP, 0), another, another]);
    read(world, 0, COLD, 10_000);
    play(world, &[(CUT, 0), (RESTORE, 0), (START, 5000)]);
    let batch = [Reading { sensor: 0, time: EPOCH + world.now, value: COLD }];
    assert_eq!(world.send_to(Node::Depot(1), &batch).unwrap().unwrap().fleet, 0);
    batch[0].time
}

#[test]
fn an_old_images_reading_keeps_the_fleet_of_its_receipt() {
    let mut world = hushed(Plan { has_archive: true, ..plan() });
    let since = take_a_reading_as_an_old_image(&mut world);
    play(&mut world, &[(MEND, 60_000)]);
    read(&mut world, 0, COLD, 10_000);
    assert_eq!(fleets_of_readings(&world, since), [0, 2]);
    come_to_rest(&mut world).unwrap();
}

#[test]
#[should_panic(expected = "it has a later owner's labels")]
fn known_issue_an_upload_after_a_move_has_the_labels_that_its_sensor_came_with() {
    let mut world = hushed(plan());
    let (time, [there, relabelled]) =
        (EPOCH + world.now, [0, 1].map(|it| world.oracle.roster.depots[it].sensors.len()));
    play(
        &mut world,
        &[(MEND, 5000), (RELABEL, 10_000), (Action::MoveSensor { depot: 1, sensor: relabelled, to: 0 }, 10_000)],
    );
    world.send(0, &[Reading { sensor: there as u16, time, value: WARM }]).unwrap();
    come_to_rest(&mut world).unwrap();
    let (depots, counted) = (&world.oracle.roster.depots, world.oracle.truths[0].facts[0].logged.reading.sensor);
    let kinds = [&depots[0].sensors[usize::from(counted)], &depots[1].sensors[0]].map(|it| it.labels.kind);
    assert_eq!(kinds[0], kinds[1], "it has a later owner's labels");
}
