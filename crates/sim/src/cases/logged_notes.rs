//! Notes that are made at a depot, as records of its log and as bundles on their way to the roots.

use tiertrack_depot::SideFiles;
use tiertrack_query::{Log, Millis, Reading};
use tiertrack_root::Acknowledgement;

use super::HOME;
use super::fixtures::{
    BACKUP, COLD, CUT, DEPOT, MEND, RESTORE, ROOT, START, WARM, WIPE, hushed, now, plan, play, put_rule, read,
};
use super::on_site::{at_depot, at_root, staffed, warm_up, write};
use crate::action::Action;
use crate::plan::Plan;
use crate::world::World;

const WORDS: &str = "stock destroyed";
const STOP: Action = Action::Kill { node: DEPOT };
const ROOTS_GO: Action = Action::Kill { node: ROOT };
const ROOTS_RETURN: Action = Action::Start { node: ROOT };

fn with_an_excursion(stale_after: Millis) -> World {
    let mut plan = Plan { has_staff: true, ..plan() };
    plan.roster.depots[1].stale_after = stale_after.try_into().unwrap();
    let mut world = hushed(plan);
    (world.sites[1].staff.is_busy, world.control.shift.is_away) = (false, true);
    put_rule(&mut world, 5000);
    world.run_for(10_000).unwrap();
    warm_up(&mut world);
    world.run_for(10_000).unwrap();
    world
}

fn shown(world: &World, id: &str) -> Vec<String> {
    world.sites[1].listing().unwrap().notes_on(id).map(|it| it.note.clone()).collect()
}

#[test]
fn a_note_that_only_a_hub_has_a_copy_of_outlasts_its_depots_disk() {
    let losses = [(10_000, WIPE), (10_000, RESTORE), (300_000, WIPE)];
    for (away_for, (stale_after, loss)) in
        [0, 120_000, 3_600_000].into_iter().flat_map(|away| losses.map(|it| (away, it)))
    {
        let mut world = with_an_excursion(stale_after);
        play(&mut world, &[(BACKUP, 0), (ROOTS_GO, away_for)]);
        let id = write(&mut world, WORDS);
        play(
            &mut world,
            &[(MEND, 4000), (loss, 0), (Action::Kill { node: HOME }, 0), (Action::Start { node: HOME }, 0)],
        );
        play(&mut world, &[(ROOTS_RETURN, 0), (START, 90_000)]);
        assert_eq!(shown(&world, &id), [WORDS], "{away_for}, {stale_after}, {loss:?}");
        assert_eq!(at_root(world), [(id, WORDS.into())]);
    }
}

#[test]
fn a_rebuilt_depot_shows_its_notes_again_and_the_roots_list_each_once() {
    let mut world = with_an_excursion(10_000);
    let id = write(&mut world, WORDS);
    // Hubs are given saved totals meanwhile, so the note is in log that is fetched last.
    (0..20).for_each(|_| read(&mut world, 0, WARM, 300_000));
    play(&mut world, &[(WIPE, 0), (START, 90_000)]);
    assert_eq!(shown(&world, &id), [WORDS]);
    let listing = world.sites[1].listing().unwrap();
    assert!(listing.excursions().all(|it| listing.is_acknowledged(it)), "the siren is no longer hushed");
    assert_eq!(at_root(world), [(id, WORDS.into())]);
}

#[test]
fn the_log_gives_back_a_note_if_the_saved_list_is_lost() {
    let mut world = with_an_excursion(10_000);
    play(&mut world, &[(CUT, 1000)]);
    let id = write(&mut world, WORDS);
    play(&mut world, &[(STOP, 0)]);
    world.sites[1].disk().side_files.remove("excursions").unwrap();
    play(&mut world, &[(START, 5000)]);
    assert_eq!(shown(&world, &id), [WORDS]);
    play(&mut world, &[(MEND, 30_000)]);
    assert_eq!(at_root(world), [(id, WORDS.into())]);
}

/// The other run has no note, and leaves every other disk with the same bytes.
#[test]
fn a_note_that_has_not_left_a_depot_that_is_cut_off_is_lost_with_its_disk() {
    let mut world = with_an_excursion(10_000);
    play(&mut world, &[(CUT, 1000)]);
    let id = write(&mut world, WORDS);
    play(&mut world, &[(CUT, 20_000), (WIPE, 0), (MEND, 0), (START, 60_000)]);
    let state = &world.control.state;
    assert!(state.excursions().newest_first(None, false).all(|it| it.1.is_waiting()));
    assert_eq!(at_root(world), [(id, String::new())]);
}

#[test]
fn the_notes_of_release_0_5_0_go_into_the_log_if_the_roots_lack_them_and_its_file_goes() {
    let mut world = with_an_excursion(10_000);
    let (it, at) = (at_depot(&world).remove(0), now(&world));
    let roots = world.sites[1].process.as_ref().unwrap().restore_id();
    let kept = [("sent", Some(roots)), (WORDS, None)].map(|(words, taken_by)| {
        serde_json::json!({"taken_by": taken_by, "said_again": null, "lead": 0, "note": {
            "excursion": it.id, "sensor": "s1-0", "rule": "x", "from": it.extent.start, "to": at, "listed_to": at, "rule_id": 0,
            "acknowledgement": {"by": "day-shift", "at": at, "note": words}, "sight": {"age": 0, "was_explained": false, "was_over": false}}})
    });
    play(&mut world, &[(STOP, 0), (CUT, 0)]);
    let (before, file) = (world.sites[1].log().tip().mark.count, serde_json::json!({&it.id: kept}).to_string());
    world.sites[1].disk().side_files.replace("notes.json", file.as_bytes()).unwrap();
    play(&mut world, &[(START, 5000), (STOP, 0), (START, 5000)]);
    assert_eq!(world.sites[1].log().side_files.read("notes.json").unwrap(), None);
    assert_eq!(shown(&world, &it.id), ["sent", WORDS]);
    assert_eq!(world.sites[1].log().tip().mark.count, before + 1);
    play(&mut world, &[(MEND, 60_000)]);
    let record = world.control.state.excursions();
    let notes = record.newest_first(None, false).flat_map(|it| it.1.notes().map(|it| it.note.clone()));
    assert_eq!(Vec::from_iter(notes), [WORDS]);
}

/// The edit cuts the run, and its sensor then says nothing for a while.
#[test]
fn a_note_on_a_run_that_an_edited_rule_has_yet_to_confirm_reaches_that_rules_excursion() {
    let mut world = staffed();
    warm_up(&mut world);
    read(&mut world, 0, WARM, 3000);
    put_rule(&mut world, 6000);
    let edited_at = world.now;
    while at_depot(&world).len() < 2 {
        assert!(world.now < edited_at + 7000, "the depot does not list it again: {:?}", at_depot(&world));
        world.run_for(100).unwrap();
    }
    let id = at_depot(&world).into_iter().find(|it| it.extent.end.is_none()).unwrap().id;
    let given = Acknowledgement { by: "day-shift".into(), at: now(&world), note: WORDS.into() };
    world.write_note(1, &id, &given).unwrap();
    world.run_for(30_000).unwrap();
    assert_eq!(world.control.state.excursions().newest_first(None, false).count(), 1);
    read(&mut world, 0, WARM, 10_000);
    assert!(at_root(world).contains(&(id, WORDS.into())));
}

/// How long the roots take to have a note on each of 60 excursions, and then to have all 180, that were written in an outage.
fn seconds_to_send_many_notes(limit_ppm: u32) -> [usize; 2] {
    let mut plan = Plan { has_staff: true, ..plan() };
    plan.tuning.limit_ppm = limit_ppm as _;
    let mut world = hushed(plan);
    (world.sites[1].staff.is_busy, world.control.shift.is_away) = (false, true);
    put_rule(&mut world, 5000);
    world.run_for(10_000).unwrap();
    for value in [WARM, WARM, COLD].repeat(60) {
        world.send(1, &[Reading { sensor: 0, time: now(&world), value }]).unwrap();
        world.run_for(5000).unwrap();
    }
    play(&mut world, &[(MEND, 120_000), (CUT, 1000)]);
    for (it, round) in at_depot(&world).iter().flat_map(|it| [0, 1, 2].map(|round| (it, round))) {
        let note = format!("{WORDS}, pallet {round}");
        world.write_note(1, &it.id, &Acknowledgement { by: "day-shift".into(), at: now(&world), note }).unwrap();
        world.run_for(100).unwrap();
    }
    play(&mut world, &[(MEND, 0)]);
    let counts = Vec::from_iter((0..900).map(|_| {
        world.run_for(1000).unwrap();
        [1, 3].map(|least| world.count_excursions(|it| it.notes().count() >= least))
    }));
    [0, 1].map(|place| counts.iter().take_while(|it| it[place] < 60).count())
}

#[test]
fn many_notes_reach_the_roots_soon_and_each_excursions_first_goes_first() {
    for (limit_ppm, most) in [(20_000, [15, 30]), (6000, [60, 240])] {
        let seconds = seconds_to_send_many_notes(limit_ppm);
        assert!(seconds[0] <= most[0] && seconds[1] <= most[1], "{seconds:?} s under {limit_ppm} ppm");
    }
}

/// A backlog comes newest first, so its run has the id of a reading in its middle. That run gets a note, and a late reading then splits it.
/// An old image is sent that backlog in one batch, and so has the whole run under the id that the roots have given to its first part.
#[test]
fn a_note_stays_on_its_own_part_of_a_split_run_though_an_old_image_files_it_under_the_other() {
    let mut world = staffed();
    (world.sites[1].staff.is_busy, world.control.shift.is_away) = (false, true);
    play(&mut world, &[(BACKUP, 200_000)]);
    let start = now(&world) - 150_000;
    let send = |world: &mut World, readings: &[(Millis, _)]| {
        let reading = |&(second, value): &(Millis, _)| Reading { sensor: 0, time: start + 1000 * second, value };
        world.send(1, &Vec::from_iter(readings.iter().map(reading))).unwrap();
        world.run_for(10_000).unwrap();
    };
    let backlog = [(0, WARM), (10, WARM), (50, WARM), (60, WARM), (70, WARM), (80, COLD)];
    backlog.rchunks(3).for_each(|batch| send(&mut world, batch));
    let id = write(&mut world, WORDS);
    send(&mut world, &[(20, COLD)]);
    play(&mut world, &[(CUT, 0), (RESTORE, 0), (START, 5000)]);
    send(&mut world, &backlog);
    let other = at_depot(&world).remove(0).id;
    play(&mut world, &[(MEND, 90_000)]);
    let at_its_depot = shown(&world, &id);
    assert_eq!(at_root(world), [(id, WORDS.into()), (other, String::new())]);
    assert_eq!(at_its_depot, [WORDS]);
}
