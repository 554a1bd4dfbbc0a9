//! The roots own the list of excursions, and a depot's own comes to be the same. The judge compares the two whenever a world is at rest.

use tiertrack_depot::Pace;
use tiertrack_protocol::time::Duration;
use tiertrack_query::Reading;

use super::fixtures::{
    COLD, CUT, DEPOT, MEND, START, WARM, WIPE, delete_rule, hushed, now, plan, play, put_rule, read,
};
use super::loans::{self, NEW, OLD, move_truck, send};
use super::on_site::{at_depot, at_root, staffed, warm_up, write};
use crate::action::Action;
use crate::plan::Plan;
use crate::world::World;

const SLOW: Pace = Pace { slice: 24, passes: 1, before_report: 1, rest: Duration::from_millis(300) };

fn stay_warm(world: &mut World, seconds: u32) {
    (0..seconds).for_each(|_| read(world, 0, WARM, 1000));
}

/// Has the depot log so many short excursions, all at once.
fn upload_excursions(world: &mut World, count: i64) {
    let first = now(world) - 18_000 * count;
    let reading = |no| Reading { sensor: 0, time: first + 6000 * no, value: if no % 3 == 2 { COLD } else { WARM } };
    world.send(1, &Vec::from_iter((0..3 * count).map(reading))).unwrap();
    while world.count_excursions(|it| it.end.is_some()) < count as u64 {
        assert!(world.now < 3_600_000);
        world.run_for(5000).unwrap();
    }
}

#[test]
fn an_empty_disk_gets_back_the_newest_excursions_of_a_rule_that_has_gone() {
    for (count, kept) in [(3, 3), (200, 200), (5100, 5000)] {
        let mut world = staffed();
        // The judges would read every excursion again after each command.
        world.has_own_checker = true;
        upload_excursions(&mut world, count);
        delete_rule(&mut world);
        play(&mut world, &[(MEND, 20_000), (WIPE, 0), (START, 400_000)]);
        let (record, catalog) = (world.control.state.excursions(), world.control.state.catalog());
        let newest =
            record.newest_first(None, false).take(kept).map(|(id, it)| (record.text_of(catalog, id), it.extent(id)));
        assert!(at_depot(&world).into_iter().rev().map(|it| (it.id, it.extent)).eq(newest), "{count}");
    }
}

#[test]
fn one_excursion_that_differs_is_found_in_a_long_list() {
    let mut world = staffed();
    world.has_own_checker = true;
    upload_excursions(&mut world, 700);
    put_rule(&mut world, 5500);
    world.run_for(60_000).unwrap();
    let late = Reading { sensor: 0, time: at_depot(&world)[345].extent.start + 1, value: 77_000 };
    world.send(1, &[late]).and_then(|()| world.run_for(60_000)).unwrap();
    assert_eq!((at_depot(&world).len(), at_depot(&world)[345].extent.extremes.max), (700, 77_000));
}

#[test]
fn an_id_that_the_roots_gave_outlasts_a_restart_and_its_siren_stops_with_no_uplink() {
    let mut world = hushed(Plan { has_staff: true, look_back: SLOW, ..plan() });
    stay_warm(&mut world, 200);
    put_rule(&mut world, 5000);
    stay_warm(&mut world, 60);
    let id = write(&mut world, "a");
    assert!(!id.starts_with(&at_depot(&world)[0].extent.start.to_string()), "it was not previewed");
    play(&mut world, &[(CUT, 0), (Action::Reboot { depot: 1, error: 0 }, 5000)]);
    warm_up(&mut world);
    read(&mut world, 0, COLD, 2000);
    assert_eq!(
        Vec::from_iter(at_depot(&world).into_iter().map(|it| (it.id, it.extent.end.is_some()))),
        [(id.clone(), true)]
    );
    play(&mut world, &[(MEND, 20_000)]);
    assert_eq!(at_root(world), [(id, "a".into())]);
}

#[test]
fn a_run_is_listed_though_its_depot_is_retired_before_it_has_read_back_far_enough() {
    let mut world = hushed(Plan { look_back: SLOW, true_clocks: true, ..plan() });
    stay_warm(&mut world, 1800);
    put_rule(&mut world, 1_500_000);
    stay_warm(&mut world, 6);
    assert_eq!(world.count_excursions(|_| true), 0);
    play(&mut world, &[(Action::Retire { node: DEPOT }, 200_000)]);
    assert_eq!(world.count_excursions(|it| it.is_cut), 1);
}

/// The old depot is lost before the new one has been heard from.
#[test]
fn a_note_on_a_moved_sensors_run_is_kept_by_the_roots_until_that_is_listed() {
    let mut world = hushed(Plan { has_staff: true, ..loans::plan() });
    put_rule(&mut world, 5000);
    play(&mut world, &[(MEND, 10_000), (Action::cut(OLD, None), 1000)]);
    move_truck(&mut world, (0, 1), 10_000);
    play(&mut world, &[(Action::cut(NEW, None), 1000)]);
    for _ in 0..3 {
        let reading = [(now(&world), WARM)];
        (0..2).for_each(|depot| _ = send(&mut world, depot, &reading));
        world.run_for(6000).unwrap();
    }
    let id = world.sites[0].listing().unwrap().excursions().next().unwrap().id.clone();
    let given = tiertrack_root::Acknowledgement { by: "day-shift".into(), at: now(&world), note: "iced".into() };
    world.write_note(0, &id, &given).unwrap();
    play(&mut world, &[(Action::Mend { node: OLD }, 60_000)]);
    assert!(world.control.state.audit().any(|it| it.what.contains("not listed") && it.what.ends_with("iced")));
    play(&mut world, &[(Action::Wipe { depot: 0 }, 0), (Action::Mend { node: NEW }, 30_000)]);
    assert_eq!(world.count_excursions(|it| it.notes().any(|it| *it == given)), 1);
}
