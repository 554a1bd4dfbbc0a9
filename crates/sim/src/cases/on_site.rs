//! A depot's own list of excursions, and the notes that are made on it.

use tiertrack_depot::{Config, Depot, Incoming, LocalExcursion, LocalExcursions, Pace};
use tiertrack_protocol::message::{HubHeartbeat, Welcome};
use tiertrack_protocol::signing::PretendKey;
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::wire::Encoder;
use tiertrack_protocol::{Event, Now};
use tiertrack_query::{Millis, Reading};
use tiertrack_root::{Acknowledgement, Change, Command, Maintenance, MaintenanceWindow};

use super::HOME;
use super::fast_clocks::{BOOT_FAST, BOOT_TRUE};
use super::fixtures::{
    BACKUP, COLD, CUT, DEPOT, MEND, RESTORE, START, WARM, WIPE, change, delete_rule, hushed, now, plan, play, put_rule,
    read,
};
use crate::action::Action;
use crate::clock::HOUR;
use crate::excursions::Rule;
use crate::oracle::Edit;
use crate::plan::Plan;
use crate::question::Condition;
use crate::staff::Files;
use crate::trial::come_to_rest;
use crate::world::World;

const REBOOT: Action = Action::Reboot { depot: 1, error: 0 };

pub(super) fn staffed() -> World {
    let mut world = hushed(Plan { has_staff: true, ..plan() });
    put_rule(&mut world, 5000);
    world.run_for(10_000).unwrap();
    world
}

pub(super) fn warm_up(world: &mut World) {
    [6000, 2000].into_iter().for_each(|millis| read(world, 0, WARM, millis));
}

pub(super) fn at_depot(world: &World) -> Vec<LocalExcursion> {
    world.sites[1].listing().unwrap().excursions().cloned().collect()
}

/// On the depot's only excursion, whose id it returns.
pub(super) fn write(world: &mut World, note: &str) -> String {
    let [LocalExcursion { id, .. }] = &at_depot(world)[..] else { panic!("{:?}", at_depot(world)) };
    let given = Acknowledgement { by: "day-shift".into(), at: now(world), note: note.into() };
    world.write_note(1, id, &given).unwrap();
    id.clone()
}

/// Each excursion's id and notes, at rest.
pub(super) fn at_root(mut world: World) -> Vec<(String, String)> {
    come_to_rest(&mut world).unwrap();
    assert_eq!(world.sites[1].listing().unwrap().unsent_notes(), 0);
    let (catalog, record) = (world.control.state.catalog(), world.control.state.excursions());
    let listed = record.newest_first(None, false);
    listed
        .map(|(id, it)| {
            (
                record.text_of(catalog, id),
                it.notes().filter(|it| crate::staff::is_staffs(it)).map(|it| &*it.note).collect(),
            )
        })
        .collect()
}

#[test]
fn notes_that_are_made_in_an_outage_outlast_a_restart_and_reach_the_roots_once_and_in_order() {
    let mut world = staffed();
    play(&mut world, &[(CUT, 1000)]);
    warm_up(&mut world);
    let [id, ..] = ["a", "b", "a"].map(|note| write(&mut world, note));
    play(&mut world, &[(REBOOT, 5000)]);
    assert_eq!(["b", "c"].map(|note| write(&mut world, note)), [id.clone(), id.clone()]);
    play(&mut world, &[(MEND, 2500), (REBOOT, 20_000)]);
    assert_eq!(at_root(world), [(id, "abc".into())]);
}

/// A cut-off depot starts 40 s fast as a maintenance of 30 s begins. Someone writes a note there after `wait`, and it then restarts so often.
fn is_taken_by_a_fast_clocks_note(wait: Millis, restarts: usize) -> bool {
    const LEAD: Millis = 40_000;
    let (mut world, boot) = (staffed(), (Action::Reboot { depot: 1, error: LEAD }, 2000));
    world.control.shift.is_away = true;
    warm_up(&mut world);
    let (from, [id, note, by]) = (now(&world), ["m", "seals", "operator"].map(String::from));
    let window = MaintenanceWindow { id, labels: Default::default(), from, to: from + 30_000, note, by, at: from };
    let change = Change::Maintain(Maintenance::Add(window.into()));
    world.control.administer(world.now, Command::Admin { who: "operator".into(), time: from, change }, None);
    play(&mut world, &[(CUT, 1000), boot]);
    world.run_for(wait).unwrap();
    let given = Acknowledgement { by: "day-shift".into(), at: now(&world) + LEAD, note: "door is off".into() };
    let id = at_depot(&world).remove(0).id;
    world.write_note(1, &id, &given).unwrap();
    play(&mut world, &vec![boot; restarts]);
    play(&mut world, &[(CUT, 50_000), (MEND, 90_000)]);
    let pages = world.control.state.pages();
    let (id, _, page) = pages.owed(now(&world)).next().unwrap();
    assert!(pages.record.get(id).unwrap().notes().any(|it| *it == given) && page.noticed_at.is_some());
    page.is_taken
}

#[test]
fn a_fast_clocks_note_answers_a_page_only_if_it_was_written_after_the_maintenance() {
    assert_eq!([10_000, 35_000].map(|wait| is_taken_by_a_fast_clocks_note(wait, 0)), [false, true]);
}

#[test]
fn a_note_that_a_second_restart_leaves_undated_answers_no_page_after_a_maintenance() {
    assert_eq!([10_000, 35_000].map(|wait| is_taken_by_a_fast_clocks_note(wait, 1)), [false; 2]);
}

#[test]
fn restored_roots_are_sent_a_depots_notes_again() {
    let mut world = staffed();
    play(&mut world, &[(Action::BackupRoots, 0)]);
    warm_up(&mut world);
    let id = write(&mut world, "a");
    play(&mut world, &[(MEND, 20_000), (Action::RestoreRoots, 40_000)]);
    assert_eq!(at_root(world), [(id, "a".into())]);
}

#[test]
fn a_retired_depot_hands_over_its_notes_with_or_without_readings_and_again_after_a_restore() {
    for has_readings in [false, true] {
        let mut world = staffed();
        warm_up(&mut world);
        play(&mut world, &[(MEND, 10_000), (CUT, 1000)]);
        let [id, _] = ["a", "b"].map(|note| write(&mut world, note));
        has_readings.then(|| read(&mut world, 0, COLD, 1000));
        play(&mut world, &[(Action::Retire { node: DEPOT }, 60_000), (Action::BackupRoots, 0), (MEND, 90_000)]);
        assert_eq!(world.sites[1].listing().unwrap().unsent_notes(), 0);
        play(&mut world, &[(Action::RestoreRoots, 90_000)]);
        assert_eq!(at_root(world), [(id, "ab".into())]);
    }
}

#[test]
fn an_edit_of_a_rule_gives_no_all_clear_while_a_warm_sensors_next_reading_is_due() {
    for (reads_again, is_log_ahead) in [(true, false), (false, false), (true, true)] {
        let mut world = staffed();
        if is_log_ahead {
            play(&mut world, &[(BOOT_FAST, 5000), (BOOT_TRUE, 10_000)]);
        }
        let open = |world: &World| Vec::from_iter(at_depot(world).into_iter().filter(|it| it.extent.end.is_none()));
        warm_up(&mut world);
        put_rule(&mut world, 6000);
        for _ in 0..24 {
            world.run_for(250).unwrap();
            assert_eq!(open(&world).len(), 1);
        }
        let id = open(&world).remove(0).id;
        assert_eq!(at_depot(&world).len(), 2);
        reads_again.then(|| read(&mut world, 0, WARM, 0));
        come_to_rest(&mut world).unwrap();
        assert_eq!(open(&world).pop().map(|it| it.id), reads_again.then_some(id));
    }
}

#[test]
fn a_run_is_still_open_after_the_roots_are_restored_from_before_its_rule() {
    let mut world = hushed(Plan { has_staff: true, ..plan() });
    play(&mut world, &[(Action::BackupRoots, 1000)]);
    put_rule(&mut world, 5000);
    (0..3).for_each(|_| warm_up(&mut world));
    let id = write(&mut world, "a");
    play(&mut world, &[(Action::RestoreRoots, 40_000)]);
    warm_up(&mut world);
    assert_eq!(Vec::from_iter(at_depot(&world).iter().map(|it| it.extent.end)), [None]);
    assert_eq!(at_root(world), [(id, "a".into())]);
}

#[test]
fn an_open_excursion_keeps_its_id_on_an_empty_disk_or_an_old_one() {
    for fault in [WIPE, RESTORE] {
        let mut world = staffed();
        play(&mut world, &[(BACKUP, 0)]);
        warm_up(&mut world);
        let id = write(&mut world, "a");
        // It begins before the part of the log that a rebuild needs.
        (0..150).for_each(|_| read(&mut world, 0, WARM, 60_000));
        play(&mut world, &[(fault, 0), (START, 60_000)]);
        assert_eq!(write(&mut world, "b"), id);
        assert_eq!(at_root(world), [(id, "ab".into())]);
    }
}

#[test]
fn a_run_is_listed_on_an_empty_disk_though_what_it_needed_of_it_is_shorter_than_the_rule() {
    let mut world = hushed(Plan { has_staff: true, retention: 20_000, ..plan() });
    put_rule(&mut world, 60_000);
    (0..200).for_each(|_| read(&mut world, 0, WARM, 1000));
    let id = write(&mut world, "a");
    play(&mut world, &[(MEND, 10_000), (WIPE, 0), (START, 20_000)]);
    assert_eq!(write(&mut world, "b"), id);
    assert_eq!(at_root(world), [(id, "ab".into())]);
}

#[test]
fn a_late_reading_widens_an_excursion_at_its_depot_and_leaves_its_id_and_its_note() {
    let mut world = staffed();
    play(&mut world, &[(CUT, 1000)]);
    warm_up(&mut world);
    let id = write(&mut world, "a");
    let start = now(&world) - 9000;
    world.send(1, &[Reading { sensor: 0, time: start, value: WARM }]).and_then(|()| world.run_for(2000)).unwrap();
    read(&mut world, 0, COLD, 2000);
    let [it] = &at_depot(&world)[..] else { panic!() };
    assert_eq!((&it.id, it.extent.start, it.extent.end), (&id, start, Some(start + 11_000)));
    play(&mut world, &[(MEND, 20_000)]);
    assert_eq!(at_root(world), [(id, "a".into())]);
}

#[test]
fn a_run_has_the_roots_ids_when_its_rule_is_changed_with_or_without_an_uplink() {
    for link in [MEND, CUT] {
        let mut world = staffed();
        put_rule(&mut world, 10_000);
        play(&mut world, &[(MEND, 10_000), (link, 1000)]);
        warm_up(&mut world);
        warm_up(&mut world);
        let id = write(&mut world, "a");
        read(&mut world, 0, WARM, 5000);
        put_rule(&mut world, 5000);
        read(&mut world, 0, WARM, 5000);
        play(&mut world, &[(MEND, 20_000), (REBOOT, 10_000)]);
        let at_root = at_root(world);
        assert_eq!((at_root.len(), at_root.last()), (2, Some(&(id, "a".into()))));
    }
}

/// The roots then hear of it first under the old rule, though the new one confirms it sooner.
#[test]
fn a_run_has_the_roots_ids_when_a_quicker_rule_of_its_outage_is_previewed() {
    for seconds in [12, 20, 60] {
        let look_back = Pace { slice: 2, passes: 1, before_report: 1, rest: Duration::from_millis(300) };
        let mut world = hushed(Plan { has_staff: true, look_back, ..plan() });
        put_rule(&mut world, 10_000);
        (0..30).for_each(|_| read(&mut world, 0, COLD, 1000));
        play(&mut world, &[(CUT, 1000)]);
        (0..seconds).for_each(|_| read(&mut world, 0, WARM, 1000));
        let id = write(&mut world, "a");
        put_rule(&mut world, 5000);
        play(&mut world, &[(MEND, 60_000)]);
        let at_root = at_root(world);
        assert_eq!((at_root.len(), at_root.last()), (2, Some(&(id, "a".into()))), "{seconds}");
    }
}

#[test]
fn a_run_that_ends_in_an_outage_and_goes_on_under_a_quicker_rule_has_the_roots_ids() {
    let mut world = hushed(Plan { has_staff: true, ..plan() });
    put_rule(&mut world, 10_000);
    play(&mut world, &[(MEND, 10_000), (CUT, 1000)]);
    [WARM, WARM, WARM, COLD].into_iter().for_each(|value| read(&mut world, 0, value, 6000));
    let (time, rule) =
        (world.control.time(world.now), Rule { condition: Condition::Between(-1000, 100), held_for: 5000 });
    change(
        &mut world,
        time,
        Change::PutRule { name: "x".into(), text: rule.text() },
        Edit::Rule("x".into(), Some(rule)),
    );
    play(&mut world, &[(MEND, 30_000)]);
    assert_eq!(at_root(world).len(), 2);
}

/// None of its reports arrives, so each welcome has the same cursor, and the roots will cut the run where the depot first heard.
#[test]
fn a_run_is_cut_at_its_rules_end_though_it_ended_under_a_hub_that_had_not_heard_of_that() {
    let mut world = staffed();
    warm_up(&mut world);
    play(&mut world, &[(CUT, 1000)]);
    let config = |world: &World| world.sites[1].process.as_ref().unwrap().config().unwrap().clone();
    let (old, cursor, disk) = (config(&world), world.control.state.cursor(1), world.sites[1].log().copy());
    delete_rule(&mut world);
    while config(&world).digest == old.digest {
        play(&mut world, &[(MEND, 1)]);
    }
    let (new, restore_id) = (config(&world), world.sites[1].process.as_ref().unwrap().restore_id());

    let (hubs, look_back, start) = (vec![HOME.route()], Pace::default(), Now::from_millis(0, now(&world)));
    let mut depot = Depot::new(Config { hubs, boot: 1, retention: HOUR, longest_for: 0, look_back }, disk, start)
        .unwrap()
        .with_notary(PretendKey::depot("d1"));
    let (mut files, mut encoder) = (Files::default(), Encoder::default());
    let mut list = LocalExcursions::open("d1", &mut files).unwrap();
    [Event::Tick, Event::Connected(1)].into_iter().for_each(|event| drop(depot.step(start, event)));
    let mut are_cut = Vec::new();
    for (session, (config, value)) in (1..).zip([(&new, WARM), (&old, COLD), (&new, COLD)]) {
        let at = |millis| Now::from_millis(millis, now(&world) + millis);
        let (early, late) = (at(200 * are_cut.len() as i64 + 100), at(200 * are_cut.len() as i64 + 200));
        let heartbeat = HubHeartbeat {
            clock: early.mono,
            wall_offset: Some(early.wall_offset()),
            confirmed: -1,
            ..Default::default()
        };
        let (digest, config) = (config.digest, Some(config.clone()));
        let welcome = Welcome { session, cursor, digest, restore_id, config, heartbeat, ..Welcome::default() };
        let welcome = encoder.encode(&crate::without_note::warranted(&depot, welcome));
        drop(depot.step(early, Event::Received(1, &welcome)));
        let reading = Incoming { sensor: "s1-0", time: depot.status(early).log_time, value };
        assert!(depot.ingest(early, [Ok(reading)]).unwrap().rejected.is_empty());
        // The second welcome comes before the list is next tended.
        while session > 1 && list.tend(&mut depot, late, &mut files).unwrap() {}
        are_cut.push(
            list.listing()
                .and_then(|it| it.excursions().next())
                .and_then(|it| it.extent.end.and(Some(it.extent.is_cut))),
        );
    }
    assert_eq!(are_cut[..2], [None, Some(false)]);

    // The judges know nothing of these readings.
    world.has_own_checker = true;
    play(&mut world, &[(Action::Kill { node: DEPOT }, 0)]);
    *world.sites[1].disk() = depot.log().copy();
    world.sites[1].disk().side_files = files;
    play(&mut world, &[(MEND, 2000), (START, 30_000)]);
    let listed = Vec::from_iter(world.control.state.excursions().newest_first(None, false).map(|it| it.1.extent(it.0)));
    assert!(listed.len() == 1 && listed[0].is_cut, "{listed:?}");
    assert_eq!(Vec::from_iter(at_depot(&world).iter().map(|it| it.extent)), listed);
}

/// It looks back again, and has got further or less far by its first report.
#[test]
fn roots_that_are_restored_from_before_a_rule_give_a_run_its_note_and_with_a_vault_the_same_id() {
    let runs = [(200, 200), (0, 200), (10, 10), (30, 30), (50, 50), (400, 0)];
    let ways = [(false, None), (true, None), (false, Some(20)), (true, Some(20))];
    for ((before, after), (has_ended, vault)) in runs.into_iter().flat_map(|it| ways.map(|way| (it, way))) {
        let look_back = Pace { slice: 24, passes: 1, before_report: 1, rest: Duration::from_millis(500) };
        let mut world = hushed(Plan { has_staff: true, look_back, vault, ..plan() });
        let stay_warm = |world: &mut World, seconds| (0..seconds).for_each(|_| read(world, 0, WARM, 1000));
        stay_warm(&mut world, before);
        play(&mut world, &[(Action::BackupRoots, 0)]);
        stay_warm(&mut world, after);
        put_rule(&mut world, 5000);
        stay_warm(&mut world, 200);
        let id = write(&mut world, "a");
        if has_ended {
            read(&mut world, 0, COLD, 5000);
            play(&mut world, &[(REBOOT, 5000)]);
        }
        play(&mut world, &[(Action::RestoreRoots, 0)]);
        stay_warm(&mut world, 200);
        let (listed, note) = at_root(world).pop().unwrap();
        assert!(note == "a" && (listed == id || vault.is_none()), "{before} {after} {has_ended} {vault:?}");
    }
}

#[test]
fn a_rebuilt_depot_gives_a_run_from_before_its_rule_the_roots_id() {
    let look_back = Pace { slice: 24, passes: 1, before_report: 1, rest: Duration::from_millis(500) };
    let mut world = hushed(Plan { has_staff: true, look_back, ..plan() });
    let stay_warm = |world: &mut World| (0..200).for_each(|_| read(world, 0, WARM, 1000));
    stay_warm(&mut world);
    put_rule(&mut world, 5000);
    stay_warm(&mut world);
    let id = write(&mut world, "a");
    play(&mut world, &[(WIPE, 0), (START, 60_000)]);
    assert_eq!(write(&mut world, "b"), id, "the depot has another id");
}

#[test]
fn a_run_has_the_roots_ids_if_its_rule_changes_twice_in_an_outage() {
    let slow = Pace { slice: 2, passes: 1, before_report: 1, rest: Duration::from_millis(300) };
    let changes = [&[19_000, 5000][..], &[5000, 19_000], &[19_000, 8000, 5000], &[19_000, 5000, 8000]];
    for (look_back, held_for) in [slow, Pace::default()].into_iter().flat_map(|pace| changes.map(|it| (pace, it))) {
        for warm_for in [0, 30] {
            let mut world = hushed(Plan { has_staff: true, look_back, ..plan() });
            let stay_warm = |world: &mut World, seconds| (0..seconds).for_each(|_| read(world, 0, WARM, 1000));
            stay_warm(&mut world, warm_for);
            play(&mut world, &[(CUT, 0)]);
            for &held_for in held_for {
                put_rule(&mut world, held_for);
                stay_warm(&mut world, 12);
            }
            play(&mut world, &[(MEND, 0)]);
            stay_warm(&mut world, 60);
            at_root(world);
        }
    }
}
