//! A depot's own list of excursions, and the notes that are made on it.

use tiertrack_depot::LocalExcursion;
use tiertrack_query::Reading;
use tiertrack_root::Acknowledgement;

use super::fixtures::{BACKUP, COLD, CUT, MEND, RESTORE, START, WARM, WIPE, hushed, now, plan, play, put_rule, read};
use crate::action::Action;
use crate::plan::Plan;
use crate::trial::come_to_rest;
use crate::world::World;

const REBOOT: Action = Action::Reboot { depot: 1, error: 0 };

fn staffed() -> World {
    let mut world = hushed(Plan { has_staff: true, ..plan() });
    put_rule(&mut world, 5000);
    world.run_for(10_000).unwrap();
    world
}

fn warm_up(world: &mut World) {
    [6000, 2000].into_iter().for_each(|millis| read(world, 0, WARM, millis));
}

fn at_depot(world: &World) -> Vec<LocalExcursion> {
    world.sites[1].listing().unwrap().excursions().cloned().collect()
}

/// On the depot's only excursion, whose id it returns.
fn write(world: &mut World, note: &str) -> String {
    let [LocalExcursion { id, .. }] = &at_depot(world)[..] else { panic!("{:?}", at_depot(world)) };
    let given = Acknowledgement { by: "day-shift".into(), at: now(world), note: note.into() };
    world.sites[1].write_note(id, &given).unwrap();
    id.clone()
}

/// Each excursion's id and notes, at rest.
fn at_root(mut world: World) -> Vec<(String, String)> {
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
    for (link, listed) in [(MEND, 2), (CUT, 1)] {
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
        assert_eq!((at_root.len(), at_root.last()), (listed, Some(&(id, "a".into()))));
    }
}
