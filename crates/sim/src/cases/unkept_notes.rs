//! Notes that were confirmed, and that a restore, a lost disk or an upgrade then loses. Each story is also told without its trigger.

use tiertrack_root::{Change, Command, ExcursionId};

use super::fixtures::{COLD, DEPOT, MEND, ROOT, START, WIPE, now, play, read, source};
use super::on_site::{staffed, warm_up, write};
use crate::action::Action::{self, BackupRoots, RestoreRoots};
use crate::world::World;

const WORDS: &str = "stock destroyed";

fn with_an_excursion() -> (World, ExcursionId) {
    let mut world = staffed();
    warm_up(&mut world);
    world.run_for(10_000).unwrap();
    let (id, _) = world.control.state.excursions().newest_first(None, false).next().unwrap();
    (world, id)
}

fn note_on(world: &World, id: ExcursionId) -> Command {
    let change = Change::Acknowledge { ids: vec![id], note: WORDS.into(), seen_at: None };
    Command::Admin { who: "day-shift".into(), time: now(world), change }
}

fn is_listed(world: &World) -> bool {
    let record = world.control.state.excursions();
    record.newest_first(None, false).any(|(_, excursion)| excursion.notes().any(|it| it.note == WORDS))
}

fn a_note_outlasts_a_restore(is_backup_older: bool) {
    let (mut world, id) = with_an_excursion();
    play(&mut world, &[(BackupRoots, 0)]);
    world.control.administer(world.now, note_on(&world, id), None);
    world.run_for(30_000).unwrap();
    assert!(is_listed(&world));
    play(&mut world, &[(if is_backup_older { MEND } else { BackupRoots }, 0), (RestoreRoots, 60_000)]);
    assert!(is_listed(&world), "the note is gone");
}

#[test]
fn a_restore_keeps_a_note_that_was_made_at_the_roots_since_the_backup() {
    a_note_outlasts_a_restore(true);
}

#[test]
fn a_restore_keeps_a_note_that_was_made_at_a_depot_which_cannot_send_it_again() {
    for (fault, then) in [(WIPE, START), (Action::Retire { node: DEPOT }, MEND), (MEND, MEND)] {
        let (mut world, _) = with_an_excursion();
        read(&mut world, 0, COLD, 10_000);
        play(&mut world, &[(BackupRoots, 0)]);
        write(&mut world, WORDS);
        play(&mut world, &[(MEND, 30_000), (fault, 0), (then, 60_000)]);
        for _ in 0..2 {
            play(&mut world, &[(RestoreRoots, 60_000)]);
            assert!(is_listed(&world), "the note is gone: {fault:?}");
            let state = &world.control.state;
            let entries = state.history().entries().filter(|it| format!("{it:?}").contains(WORDS));
            assert_eq!((entries.count(), state.audit().filter(|it| it.what.contains(WORDS)).count()), (1, 1));
        }
    }
}

#[test]
fn a_note_that_has_been_sent_outlasts_its_depots_disk() {
    let (mut world, _) = with_an_excursion();
    write(&mut world, WORDS);
    play(&mut world, &[(MEND, 20_000), (WIPE, 0), (START, 60_000)]);
    assert!(is_listed(&world), "the note is gone");
}

/// An upgrade from 0.3.0 leaves a note waiting until its depot reports that excursion again. There a relabel began a second one.
fn a_note_on_a_second_excursion_outlasts_an_upgrade(is_parted_by_a_relabel: bool) {
    let (mut world, first) = with_an_excursion();
    match is_parted_by_a_relabel {
        true => play(&mut world, &[(Action::Relabel { depot: 1, sensor: 0 }, 10_000)]),
        false => read(&mut world, 0, COLD, 10_000),
    }
    let second = ExcursionId { start: now(&world), sensor: if is_parted_by_a_relabel { 2 } else { 0 }, ..first };
    let note = note_on(&world, second);
    world.control.state.apply_without_reports(Some(note));
    warm_up(&mut world);
    read(&mut world, 0, COLD, 60_000);
    assert!(is_listed(&world), "the note is gone");
}

#[test]
fn an_upgrade_keeps_the_note_on_an_excursion_that_a_relabel_began() {
    a_note_on_a_second_excursion_outlasts_an_upgrade(true);
}

#[test]
fn without_their_triggers_these_notes_are_kept() {
    a_note_outlasts_a_restore(false);
    a_note_on_a_second_excursion_outlasts_an_upgrade(false);
}

/// Release 0.3.0 cut a run at any relabel. No program of it runs here: the relabel is applied as a conversion applies it.
#[test]
fn an_upgrade_neither_opens_an_excursion_that_a_relabel_had_cut_nor_joins_the_next_to_it() {
    let (mut world, id) = with_an_excursion();
    world.has_own_checker = true;
    let mut roster = world.oracle.roster.clone();
    roster.correct(Action::Relabel { depot: 1, sensor: 0 }).unwrap();
    let change = Change::ApplyFleet(roster.fleet().into());
    let relabel = Command::Admin { who: "operator".into(), time: now(&world), change };
    world.control.state.apply_without_reports(Some(relabel));
    world.control.state.part_stays_at_relabels();
    let converted = world.control.state.snapshot();
    play(&mut world, &[(Action::Kill { node: ROOT }, 0)]);
    world.control.restore(world.now, &converted, None).unwrap();
    play(&mut world, &[(Action::Start { node: ROOT }, 60_000)]);
    assert_eq!(source(&mut world).fleet, world.control.state.catalog().fleet_version);
    assert!(world.control.state.excursions().get(id).unwrap().is_cut, "it is open again");

    let second = ExcursionId { start: now(&world), sensor: 2, ..id };
    warm_up(&mut world);
    read(&mut world, 0, COLD, 60_000);
    assert!(world.control.state.excursions().get(second).is_some(), "the second is not listed");
}
