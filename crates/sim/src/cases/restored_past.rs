//! What has counted must be the same after a restore of the roots. Each story is told with its trigger, and without it.

use tiertrack_depot::Pace;
use tiertrack_protocol::END_OF_TIME;
use tiertrack_protocol::pending::{Chosen, PendingAction};
use tiertrack_protocol::time::Duration;
use tiertrack_query::{Millis, Profile, Reading, RuleText, Time};
use tiertrack_root::{Change, Command};

use super::fixtures::{
    self, COLD, CUT, DEPOT, MEND, WARM, WIPE, all_rows, change, count, have_excursion, hushed, now, play, put_query,
    put_rule, read, source,
};
use super::loans::{self, dump, move_truck};
use crate::action::Action::{self, BackupRoots, RestoreRoots};
use crate::clock::{DAY, HOUR};
use crate::oracle::Edit;
use crate::plan::Plan;
use crate::question::{Aggregate, Column, Question};
use crate::world::World;

/// How much a depot looks back over at a time.
const SLICES: [u64; 3] = [1000, 24, 8];
const RETIRE: Action = Action::Retire { node: DEPOT };

/// It has a rule and a backup. The oracle is off, so that each story fails by its own demand.
fn backed_up() -> World {
    let by_kind = Question { group_by: [Column::Sensor, Column::Kind].into(), ..count(DAY) };
    let mut plan = Plan { questions: [("q0".into(), by_kind)].into(), has_archive: true, ..loans::plan() };
    plan.roster.add_sensor(1);
    let mut world = hushed(plan);
    world.has_own_checker = true;
    put_rule(&mut world, 5000);
    play(&mut world, &[(MEND, 10_000), (BackupRoots, 1000)]);
    world
}

fn counts(world: &mut World) -> Vec<String> {
    let rows = all_rows(world, 0).into_iter().filter(|row| row.value > Some(0.0));
    rows.map(|row| format!("{:?}: {:?}", row.group, row.value)).collect()
}

/// Each excursion's start and end.
fn spans(world: &World) -> Vec<(Time, Option<Time>)> {
    world.control.state.excursions().newest_first(None, false).map(|(id, it)| (id.start, it.end)).collect()
}

/// The depot is cut off, so it takes one more reading of the van. It links again only after a restore.
fn move_van_and_restore(world: &mut World, is_moved: bool) {
    is_moved.then(|| play(world, &[(Action::MoveSensor { depot: 1, sensor: 1, to: 2 }, 10_000)]));
    world.send(1, &[Reading { sensor: 1, time: now(world), value: COLD }]).unwrap();
    play(world, &[(RestoreRoots, 20_000), (MEND, 90_000)]);
}

fn an_outages_readings_keep_their_labels(has_old_reading: bool) {
    let mut world = backed_up();
    move_truck(&mut world, (0, 1), 20_000);
    let old = (now(&world) - 600_000, COLD);
    has_old_reading.then(|| loans::send(&mut world, 1, &[old]));
    play(&mut world, &[(MEND, 20_000), (Action::MoveSensor { depot: 1, sensor: 2, to: 2 }, 20_000), (CUT, 1000)]);
    have_excursion(&mut world);
    play(&mut world, &[0, 3].map(|sensor| (Action::Relabel { depot: 1, sensor }, 1000)));
    move_van_and_restore(&mut world, true);
    let rows = all_rows(&mut world, 0);
    let fridge = rows.iter().find(|row| row.group["sensor"] == "s1-0" && row.value == Some(4.0)).unwrap();
    assert_eq!(fridge.group["kind"], world.plan.roster.depots[1].sensors[0].labels.kind, "they have later labels");
}

#[test]
fn a_restore_relabels_nothing_that_a_cut_off_depot_logged() {
    an_outages_readings_keep_their_labels(true);
}

fn a_moved_loggers_memory_keeps_its_labels(is_van_moved: bool) {
    let mut world = backed_up();
    move_truck(&mut world, (0, 1), 20_000);
    let memory = dump(&world);
    loans::send(&mut world, 1, &memory);
    play(&mut world, &[(MEND, 30_000), (Action::Relabel { depot: 1, sensor: 3 }, 20_000), (CUT, 1000)]);
    let [before] = &counts(&mut world)[..] else { panic!("only the logger has read") };
    move_van_and_restore(&mut world, is_van_moved);
    let after = counts(&mut world);
    assert!(after.contains(before), "they have later labels: {before} is not in {after:?}");
}

#[test]
fn a_restore_relabels_nothing_that_a_moved_logger_uploaded() {
    a_moved_loggers_memory_keeps_its_labels(true);
}

/// Restored roots know nothing of the break, so all that follows it has to be logged again.
#[test]
fn a_moved_loggers_memory_keeps_its_labels_though_a_restore_undoes_a_break() {
    let mut world = backed_up();
    read(&mut world, 0, COLD, 3000);
    fixtures::wipe(&mut world, 1, true);
    play(&mut world, &[(fixtures::START, 60_000)]);
    assert!(source(&mut world).broke_at.is_some());
    let (memory, earlier) = ([(now(&world), COLD)], counts(&mut world));
    move_truck(&mut world, (0, 1), 20_000);
    loans::send(&mut world, 1, &memory);
    play(&mut world, &[(MEND, 30_000), (Action::Relabel { depot: 1, sensor: 3 }, 20_000)]);
    let before = counts(&mut world).into_iter().find(|it| !earlier.contains(it)).unwrap();
    play(&mut world, &[(RestoreRoots, 120_000)]);
    let after = counts(&mut world);
    assert!(after.contains(&before), "they have later labels: {before} is not in {after:?}");
}

fn a_row_has_the_reopened_depot_that_it_covers(is_added_while_closed: bool) {
    let mut world = backed_up();
    read(&mut world, 0, 25_000, 10_000);
    play(&mut world, &[(BackupRoots, 0), (RETIRE, 90_000)]);
    for is_closed in [true, false] {
        if is_closed == is_added_while_closed {
            let time = world.control.time(world.now);
            put_query(&mut world, time, Question { aggregate: Aggregate::Max, every: None, ..count(DAY) });
        }
        play(&mut world, &[(Action::BringBack { node: DEPOT }, 20_000)]);
    }
    play(&mut world, &[(CUT, 0), (RestoreRoots, 60_000)]);
    let (row, source) = (all_rows(&mut world, 1).remove(0), source(&mut world));
    assert_eq!((source.fleet, source.readings), (0, 1));
    assert!(row.value == Some(25.0) || row.coverage.contains_key("d1"), "a covered reading is left out: {row:?}");
}

#[test]
fn a_restored_row_does_not_claim_to_cover_a_reopened_depot_that_it_leaves_out() {
    a_row_has_the_reopened_depot_that_it_covers(true);
}

fn an_excursion_ends_at_the_move_that_cut_it(is_backup_older: bool) {
    let mut world = backed_up();
    is_backup_older.then(|| world.add_vault());
    (0..8).for_each(|_| read(&mut world, 0, WARM, 1000));
    play(&mut world, &[(Action::MoveSensor { depot: 1, sensor: 0, to: 2 }, 20_000)]);
    let [(_, Some(before))] = spans(&world)[..] else { panic!("the move has cut nothing") };
    play(&mut world, &[(if is_backup_older { MEND } else { BackupRoots }, 60_000), (RestoreRoots, 60_000)]);
    let [(_, Some(after))] = spans(&world)[..] else { panic!("it is not listed again") };
    assert_eq!(after, before, "its end has moved");
}

#[test]
fn a_restore_keeps_the_end_of_an_excursion_that_a_move_had_cut() {
    an_excursion_ends_at_the_move_that_cut_it(true);
}

/// The peak comes before the last checkpoint or after it.
#[test]
fn an_excursion_that_a_change_of_fleet_cuts_keeps_its_peak_and_so_does_a_restore() {
    let (relabel, moving) =
        (Action::Relabel { depot: 1, sensor: 0 }, Action::MoveSensor { depot: 1, sensor: 0, to: 2 });
    for (cut, is_read_again) in [(relabel, false), (relabel, true), (moving, false)] {
        for seconds in [3, 40] {
            let mut world = backed_up();
            fixtures::delete_rule(&mut world);
            let labels = &world.oracle.roster.depots[1].sensors[0].labels;
            let when = format!("value > 8 AND kind = '{}'", labels.kind);
            let text = RuleText { when, held_for: "5s".into(), ..RuleText::default() };
            let change = Change::PutRule { name: "hot".into(), text };
            world.control.administer(
                world.now,
                Command::Admin { who: "operator".into(), time: now(&world), change },
                None,
            );
            world.run_for(10_000).unwrap();
            (0..8).for_each(|_| read(&mut world, 0, 9000, 1000));
            (0..seconds).for_each(|_| read(&mut world, 0, 30_000, 1000));
            play(&mut world, &[(cut, 6000)]);
            is_read_again.then(|| read(&mut world, 0, 50_000, 4000));
            let peaks = |world: &World| {
                let record = world.control.state.excursions();
                Vec::from_iter(record.newest_first(None, false).map(|(_, it)| (it.is_cut, it.extremes.max)))
            };
            let before = peaks(&world);
            play(&mut world, &[(RestoreRoots, 60_000)]);
            assert_eq!([before, peaks(&world)], [[(true, 30_000)]; 2], "{cut:?} after {seconds} s: {is_read_again}");
        }
    }
}

/// The roots await the depot, so an operator closes it. Its logger then sends a reading again elsewhere.
#[test]
fn closing_a_depot_that_restored_roots_await_leaves_its_readings_where_they_had_counted() {
    let mut world = backed_up();
    move_truck(&mut world, (0, 1), 20_000);
    play(&mut world, &[(BackupRoots, 10_000)]);
    let memory = [2000, 1000].map(|ago| (now(&world) - ago, COLD));
    loans::send(&mut world, 1, &memory);
    play(&mut world, &[(MEND, 20_000), (Action::Kill { node: DEPOT }, 0), (RestoreRoots, 30_000)]);
    move_truck(&mut world, (1, 2), 10_000);
    play(&mut world, &[(RETIRE, 60_000)]);
    loans::send(&mut world, 2, &memory[1..]);
    play(&mut world, &[(MEND, 30_000), (fixtures::START, 120_000)]);
    let cursors = [1, 2].map(|depot| world.control.state.cursor(depot));
    assert_eq!(cursors.map(|it| (it.readings, it.pending)), [(2, 0), (0, 0)]);
}

/// In an epoch, three changes may give them other ids.
fn each_rule_keeps_its_excursion(is_changed_thrice: bool, has_vault: bool, slice: u64) {
    let mut world = backed_up();
    has_vault.then(|| world.add_vault());
    // Every real depot keeps a list of its own.
    world.plan.has_staff = true;
    world.sites[1].look_back = Pace { slice, passes: 1, before_report: 1, rest: Duration::from_millis(300) };
    play(&mut world, &[(Action::Reboot { depot: 1, error: 0 }, 20_000), (BackupRoots, 0)]);
    let stay_warm = |world: &mut World, seconds| (0..seconds).for_each(|_| read(world, 0, WARM, 1000));
    stay_warm(&mut world, 12);
    for held_for in [5001, 5002, 5003].into_iter().take(if is_changed_thrice { 3 } else { 1 }) {
        put_rule(&mut world, held_for);
        stay_warm(&mut world, 12);
    }
    let ids = |World { control, .. }: &World| {
        let (record, catalog) = (control.state.excursions(), control.state.catalog());
        Vec::from_iter(
            record
                .newest_first(None, false)
                .map(|(id, it)| ((has_vault || !is_changed_thrice).then(|| record.text_of(catalog, id)), it.is_cut)),
        )
    };
    let before = ids(&world);
    assert_eq!(before.len(), if is_changed_thrice { 4 } else { 2 });
    for _ in 0..5 {
        play(&mut world, &[(RestoreRoots, 0)]);
        stay_warm(&mut world, 60);
        assert_eq!(ids(&world), before, "other excursions are listed");
    }
}

#[test]
fn a_restore_keeps_excursions_ids_after_three_changes_of_their_rule() {
    for has_vault in [true, false] {
        SLICES.into_iter().for_each(|slice| each_rule_keeps_its_excursion(true, has_vault, slice));
    }
}

fn a_destroyed_depots_readings_still_count(is_backup_older: bool) {
    let mut world = backed_up();
    have_excursion(&mut world);
    let logged_by = Some(now(&world));
    play(&mut world, &[(MEND, 600_000), (if is_backup_older { MEND } else { BackupRoots }, 0)]);
    let (before, source) = ((counts(&mut world), spans(&world)), source(&mut world));
    assert!(source.readings == 4 && source.copied_to.min(source.archived_to) >= logged_by, "{source:?}");
    if is_backup_older {
        world.add_vault();
    }
    play(&mut world, &[(WIPE, 0), (RestoreRoots, 30_000), (RETIRE, 300_000)]);
    let lost = world.control.answers(world.now, None).unwrap().retired.remove(0).lost;
    assert_eq!(
        lost.iter().any(|range| Some(range.1) >= logged_by),
        !is_backup_older,
        "only an epoch may have lost some"
    );
    assert_eq!((counts(&mut world), spans(&world)), before, "they no longer count");
}

#[test]
fn a_restore_from_a_vault_keeps_a_destroyed_depots_readings() {
    a_destroyed_depots_readings_still_count(true);
}

#[test]
fn an_empty_disk_takes_readings_in_an_epoch_though_a_hub_is_away() {
    let mut world = backed_up();
    let node = crate::roster::Node::Hub(usize::from(world.plan.roster.depots[1].home == 0));
    play(&mut world, &[(Action::Kill { node }, 0), (WIPE, 0), (RestoreRoots, 0), (fixtures::START, 45_000)]);
    world.sites[1].process.as_ref().unwrap().check_ready().expect("it takes no readings");
}

fn an_order_to_discard_stays_on_the_audit_log(is_backup_older: bool) {
    let mut world = backed_up();
    let chosen = Chosen { sensor: None, from: 0, to: END_OF_TIME };
    let change = Change::SettlePending { depot: "d1".into(), action: PendingAction::Discard, chosen };
    world.control.administer(world.now, Command::Admin { who: "operator".into(), time: now(&world), change }, None);
    play(&mut world, &[(MEND, 10_000), (if is_backup_older { MEND } else { BackupRoots }, 0)]);
    let is_audited = |world: &World| world.control.state.audit().any(|entry| entry.what.contains("discard"));
    assert!(is_audited(&world));
    play(&mut world, &[(RestoreRoots, 60_000)]);
    assert!(is_audited(&world), "the order is gone");
}

#[test]
fn a_restore_keeps_who_discarded_readings() {
    an_order_to_discard_stays_on_the_audit_log(true);
}

fn set_uploads_every(world: &mut World, uploads_every: Option<Millis>) {
    let (mut roster, time) = (world.oracle.roster.clone(), world.control.time(world.now));
    let profile = Profile { period: Some(2000), uploads_every, ..Profile::default() };
    roster.depots[1].sensors[0].profiles.push((None, profile));
    change(world, time, Change::ApplyFleet(roster.fleet().into()), Edit::Fleet(roster));
    world.run_for(20_000).unwrap();
}

/// A warm value stands for 9 s, until the next upload shows that it lasted for 2 s.
fn a_run_is_judged_as_it_was(then: Option<Millis>, later: Option<Millis>) {
    let mut world = backed_up();
    set_uploads_every(&mut world, then);
    play(&mut world, &[(BackupRoots, 0)]);
    read(&mut world, 0, WARM, 9000);
    read(&mut world, -7000, COLD, 10_000);
    set_uploads_every(&mut world, later);
    let before = fixtures::excursion_starts(&world);
    assert_eq!(before.len(), usize::from(then.is_none()));
    play(&mut world, &[(RestoreRoots, 60_000)]);
    assert_eq!(fixtures::excursion_starts(&world), before, "it is judged anew");
}

#[test]
fn a_restore_drops_no_excursion_from_before_its_sensor_had_an_uploads_every() {
    a_run_is_judged_as_it_was(None, Some(HOUR));
}

#[test]
fn a_restore_invents_no_excursion_from_when_its_sensor_had_an_uploads_every() {
    a_run_is_judged_as_it_was(Some(HOUR), None);
}

#[test]
fn without_their_triggers_a_restore_changes_none_of_these() {
    an_outages_readings_keep_their_labels(false);
    a_moved_loggers_memory_keeps_its_labels(false);
    a_row_has_the_reopened_depot_that_it_covers(false);
    an_excursion_ends_at_the_move_that_cut_it(false);
    SLICES.into_iter().for_each(|slice| each_rule_keeps_its_excursion(false, false, slice));
    a_destroyed_depots_readings_still_count(false);
    an_order_to_discard_stays_on_the_audit_log(false);
    [None, Some(HOUR)].into_iter().for_each(|always| a_run_is_judged_as_it_was(always, always));
}
