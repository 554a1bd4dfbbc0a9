//! A note stays with the run that its author saw, through an outage that is owed.

use tiertrack_query::{Reading, Time};
use tiertrack_root::Acknowledgement;

use super::fixtures::{COLD, CUT, MEND, WARM, demand_promises, have_excursion, now, play, read};
use super::on_site::{at_depot, staffed};
use crate::trial::come_to_rest;
use crate::world::World;

/// Its depot is cut off, and has had enough runs for a debt. It has no reading in the last 100 s, whose start is returned.
fn in_an_outage() -> (World, Time) {
    let mut world = staffed();
    read(&mut world, 0, COLD, 10_000);
    play(&mut world, &[(CUT, 1000)]);
    (0..20).for_each(|_| have_excursion(&mut world));
    let start = now(&world);
    demand_promises(&mut world, 100_000);
    (world, start)
}

fn send(world: &mut World, start: Time, seconds: &[Time], value: i64) {
    let batch = Vec::from_iter(seconds.iter().map(|it| Reading { sensor: 0, time: start + 1000 * it, value }));
    world.send(1, &batch).unwrap();
    demand_promises(world, 2000);
}

fn write_on(world: &mut World, start: Time) {
    let id = at_depot(world).into_iter().find(|it| it.extent.start == start).unwrap().id;
    let given = Acknowledgement { by: "day-shift".into(), at: now(world), note: "stock kept".into() };
    world.write_note(1, &id, &given).unwrap();
}

fn come_back(world: &mut World) {
    play(world, &[(MEND, 0)]);
    let mut has_owed = false;
    for _ in 0..600 {
        demand_promises(world, 200);
        has_owed |= world.control.state.cursor(1).debt.runs(0).next().is_some();
    }
    assert!(has_owed);
}

/// From `start` on, the second that each excursion's id has, and how many notes the staff have written on it.
fn noted(mut world: World, start: Time) -> Vec<(Time, usize)> {
    come_to_rest(&mut world).unwrap_or_else(|error| panic!("{error:#}"));
    let record = world.control.state.excursions();
    let own = record.newest_first(None, false).filter(|it| it.0.start >= start);
    own.map(|(id, it)| ((id.start - start) / 1000, it.notes().filter(|it| it.by == "day-shift").count())).collect()
}

#[test]
fn a_note_on_a_run_that_late_readings_withdraw_is_not_put_on_the_thaw_that_they_show() {
    let (mut world, start) = in_an_outage();
    world.control.shift.is_away = true;
    send(&mut world, start, &[20, 90], WARM);
    send(&mut world, start, &[95], COLD);
    write_on(&mut world, start + 20_000);
    send(&mut world, start, &[21, 80], COLD);
    send(&mut world, start, &[50, 60, 70], WARM + 50_000);
    come_back(&mut world);
    assert_eq!(noted(world, start), [(50, 0), (20, 1)]);
}

#[test]
fn a_note_stays_with_its_first_reading_though_its_run_is_widened_in_the_outage_and_split_afterwards() {
    let (mut world, start) = in_an_outage();
    send(&mut world, start, &[40, 50], WARM);
    send(&mut world, start, &[60], COLD);
    write_on(&mut world, start + 40_000);
    send(&mut world, start, &[20, 30], WARM + 50_000);
    come_back(&mut world);
    send(&mut world, start, &[35], COLD);
    assert_eq!(noted(world, start), [(40, 1), (20, 0)]);
}
