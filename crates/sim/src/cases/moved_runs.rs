//! Runs of a sensor that moves while a depot is cut off, or that brings its memory with it.

use super::after;
use super::fixtures::{COLD, WARM, delete_rule, excursion_starts, hushed, now, put_rule};
use super::loans::{NEW, OLD, at_rest, move_truck, plan, send};
use crate::action::Action;
use crate::clock::DAY;
use crate::plan::Plan;
use crate::world::World;

fn network(has_period: bool) -> World {
    let mut plan = plan();
    let profile = tiertrack_query::Profile { period: has_period.then_some(3_600_000), ..Default::default() };
    plan.roster.depots[0].sensors[0].profiles = vec![(Some(0), profile)];
    let mut world = hushed(plan);
    put_rule(&mut world, 15_000);
    world.run_for(10_000).unwrap();
    world
}

fn stay_warm(world: &mut World) {
    for _ in 0..30 {
        let reading = (now(world), WARM);
        send(world, 0, &[reading]);
        world.run_for(1000).unwrap();
    }
}

/// Every other reading is warm, so some parcel ends with one.
#[test]
fn a_moved_loggers_one_batch_lists_no_lone_warm_reading() {
    for phase in 0..2 {
        let mut world = network(true);
        move_truck(&mut world, (0, 1), 10_000);
        let reading = |age: i64| {
            (now(&world) - age * 1000, if age > 0 && age % 2 == phase { WARM } else { COLD - age * age % 977 })
        };
        let memory = Vec::from_iter((0..5000).rev().map(reading));
        send(&mut world, 1, &memory);
        world.run_for(120_000).unwrap();
        assert_eq!((at_rest(&mut world)[1], excursion_starts(&world)), ((5000, 0), vec![]));
    }
}

#[test]
fn a_run_is_listed_past_an_edit_of_its_rule_though_its_sensor_moves_in_the_same_outage() {
    let mut world = network(false);
    stay_warm(&mut world);
    after(&mut world, Action::cut(OLD, None), 0);
    put_rule(&mut world, 16_000);
    stay_warm(&mut world);
    let last = now(&world) - 1000;
    move_truck(&mut world, (0, 1), 5000);
    after(&mut world, Action::Mend { node: OLD }, 40_000);
    at_rest(&mut world);
    assert!(world.control.state.excursions().newest_first(None, false).any(|(_, it)| it.end >= Some(last)));
}

#[test]
fn a_value_does_not_stand_if_a_reading_that_was_passed_on_had_ended_it() {
    let mut world = network(true);
    after(&mut world, Action::cut(OLD, None), 1000);
    let opened = now(&world);
    send(&mut world, 0, &[(opened, WARM)]);
    move_truck(&mut world, (0, 1), 4000);
    send(&mut world, 0, &[(opened + 4000, COLD)]);
    world.run_for(25_000).unwrap();
    after(&mut world, Action::Mend { node: OLD }, 40_000);
    assert!(excursion_starts(&world).is_empty(), "a run that had ended is listed");
}

#[test]
fn a_value_stands_through_a_move_if_no_reading_ends_it_in_time() {
    for (wait, value) in [(4000, WARM), (16_000, COLD)] {
        let mut world = network(true);
        after(&mut world, Action::cut(OLD, None), 1000);
        let opened = now(&world);
        send(&mut world, 0, &[(opened, WARM)]);
        move_truck(&mut world, (0, 1), wait);
        send(&mut world, 0, &[(opened + wait, value)]);
        world.run_for(25_000).unwrap();
        after(&mut world, Action::Mend { node: OLD }, 40_000);
        assert!(excursion_starts(&world).contains(&opened));
    }
}

/// The ids and notes in that release's log rest on what it listed.
#[test]
fn a_replay_of_release_0_4_lists_no_run_for_the_first_of_two_edits_in_an_outage() {
    let listed = [false, true].map(|is_replay| {
        let mut world = network(false);
        if is_replay {
            world.control.state.act_as_release_0_4();
        }
        stay_warm(&mut world);
        after(&mut world, Action::cut(OLD, None), 0);
        for lasts in [5000, 6000] {
            put_rule(&mut world, lasts);
            stay_warm(&mut world);
        }
        after(&mut world, Action::Mend { node: OLD }, 0);
        stay_warm(&mut world);
        stay_warm(&mut world);
        world.control.state.excursions().newest_first(None, false).count()
    });
    assert_eq!(listed, [3, 2]);
}

/// At the old depot its readings are passed on, and at the new they are pending. The longer run takes two parcels.
#[test]
fn a_run_that_a_move_holds_up_is_listed_once_though_its_rule_has_ended_since() {
    let edits: [&[Option<i64>]; 4] = [&[Some(600_000)], &[None], &[Some(600_000), None], &[Some(6000)]];
    for (depot, seconds) in [(0, 8), (0, 50), (1, 8), (1, 50)] {
        for (edits, reads_on) in edits.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let mut world = hushed(Plan { has_staff: true, ..plan() });
            put_rule(&mut world, 5000);
            world.run_for(10_000).unwrap();
            after(&mut world, Action::cut(OLD, None), 70_000);
            move_truck(&mut world, (0, 1), 4000);
            let start = now(&world) - if depot == 0 { 0 } else { 65_000 };
            for second in 0..=seconds {
                send(&mut world, depot, &[(start + 1000 * second, if second < seconds { WARM } else { COLD })]);
                world.run_for(1000).unwrap();
            }
            for &edit in edits {
                match edit {
                    Some(held_for) => put_rule(&mut world, held_for),
                    None => delete_rule(&mut world),
                }
                world.run_for(10_000).unwrap();
            }
            let newest = (now(&world), COLD);
            reads_on.then(|| send(&mut world, 1, &[newest]));
            after(&mut world, Action::Mend { node: OLD }, 60_000);
            at_rest(&mut world);
            let record = world.control.state.excursions();
            let listed = Vec::from_iter(record.newest_first(None, false).map(|(id, it)| (it.start(id), it.end)));
            // Behind a newer reading they are late, and a second parcel of those never shortens what the first has listed.
            let ends = [Some(start + 1000 * seconds), (reads_on && seconds > 8).then_some(newest.0)];
            let is_right = ends.into_iter().flatten().any(|end| listed == [(start, Some(end))]);
            assert!(is_right, "{listed:?} from {start}: {depot}, {seconds}, {edits:?}, {reads_on}");
            assert_eq!(record.notices().count(), 1);
        }
    }
}

#[test]
fn a_moved_sensor_sounds_its_siren_though_a_fast_clock_has_dated_its_move_tomorrow() {
    let mut world = hushed(Plan { has_staff: true, true_clocks: false, ..plan() });
    world.has_own_checker = true;
    put_rule(&mut world, 5000);
    after(&mut world, Action::cut(OLD, None), 0);
    after(&mut world, Action::Reboot { depot: 0, error: DAY }, 15_000);
    let door = tiertrack_query::Reading { sensor: 1, time: now(&world) + DAY, value: COLD };
    world.send(0, &[door]).unwrap();
    after(&mut world, Action::SetClock { node: OLD, error: 0 }, 0);
    after(&mut world, Action::Mend { node: OLD }, 40_000);
    move_truck(&mut world, (0, 1), 10_000);
    after(&mut world, Action::cut(NEW, None), 0);
    for (value, open) in [(WARM, 0), (WARM, 1), (COLD, 0)] {
        let reading = (now(&world), value);
        assert_eq!(send(&mut world, 1, &[reading]).pending, 1);
        world.run_for(6000).unwrap();
        assert_eq!(world.sites[1].listing().unwrap().excursions().filter(|it| it.extent.end.is_none()).count(), open);
    }
}

/// They are pending, since each may repeat one that the old depot has had.
#[test]
fn a_moved_sensors_first_requests_without_times_sound_its_siren_while_its_old_depot_is_away() {
    let mut world = hushed(Plan { has_staff: true, ..plan() });
    put_rule(&mut world, 5000);
    after(&mut world, Action::cut(OLD, None), 0);
    move_truck(&mut world, (0, 1), 10_000);
    for (key, (value, open)) in (1..).zip([(WARM, 0), (WARM, 1), (COLD, 0)]) {
        assert_eq!(super::keyed_requests::send_untimed(&mut world, key, ("s0-0", value)).pending, 1);
        world.run_for(6000).unwrap();
        assert_eq!(world.sites[1].listing().unwrap().excursions().filter(|it| it.extent.end.is_none()).count(), open);
    }
}

/// Every other reading of a memory is warm, and the new depot has a later one. Says how many excursions are listed.
fn upload_after_a_move(depot: usize, phase: i64) -> usize {
    let mut world = network(true);
    after(&mut world, Action::cut(OLD, None), 1000);
    move_truck(&mut world, (0, 1), 100_000);
    let reading = |age: i64| {
        (now(&world) - 30_000 - age * 10, if age > 0 && age % 2 == phase { WARM } else { COLD - age * age % 977 })
    };
    let (memory, live) = (Vec::from_iter((0..5000).rev().map(reading)), (now(&world), COLD));
    send(&mut world, depot, &memory);
    send(&mut world, 1, &[live]);
    after(&mut world, Action::Mend { node: OLD }, 120_000);
    assert_eq!(super::loans::tallies(&world)[1], (5001, 0));
    excursion_starts(&world).len()
}

#[test]
fn a_memory_that_goes_straight_to_the_new_depot_lists_no_lone_warm_reading() {
    assert_eq!([0, 1].map(|phase| upload_after_a_move(1, phase)), [0, 0]);
}

#[test]
fn a_memory_that_is_passed_on_in_parcels_lists_no_lone_warm_reading() {
    assert_eq!([0, 1].map(|phase| upload_after_a_move(0, phase)), [0, 0], "one warm reading is listed as an excursion");
}

/// A logger's run lasts 17 s, and its rule's `for` is then raised from 5 to 15 s. Only its first reading was uploaded before that.
fn listings_of_a_loggers_run(has_moved: bool) -> usize {
    let (mut plan, depot) = (plan(), usize::from(has_moved));
    let profile = tiertrack_query::Profile { period: Some(5000), uploads_every: Some(20_000), ..Default::default() };
    plan.roster.depots[0].sensors[0].profiles = vec![(Some(0), profile)];
    let mut world = hushed(plan);
    world.has_own_checker = true;
    put_rule(&mut world, 5000);
    world.run_for(10_000).unwrap();
    has_moved.then(|| move_truck(&mut world, (0, 1), 15_000));
    let start = now(&world);
    send(&mut world, depot, &[(start, WARM)]);
    world.run_for(18_000).unwrap();
    put_rule(&mut world, 15_000);
    world.run_for(12_000).unwrap();
    let upload = Vec::from_iter((1..30).map(|second| (start + second * 1000, if second < 17 { WARM } else { COLD })));
    send(&mut world, depot, &upload);
    world.run_for(15_000).unwrap();
    excursion_starts(&world).len()
}

#[test]
fn a_once_moved_loggers_run_is_listed_once_though_its_rule_is_edited_between_uploads() {
    assert_eq!(listings_of_a_loggers_run(false), 1);
    assert_eq!(listings_of_a_loggers_run(true), 1, "it is listed twice");
}
